//! A joiner's operator, who gets it a new network file when its trust has ended, gives up its block when it
//! has halted, and checks that either was right.

use std::path::PathBuf;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{Distrust, Equivocation, Network, TrustedHeader, Verdict};
use larkspur_simfs::SimFs;
use larkspur_store::Error;

use crate::chain::Chain;
use crate::node::Process;
use crate::promises::{Violation, name, promise};
use crate::world::Env;

/// No passing read error of the simulator lasts this long.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct Operator {
    /// Since when every opening of the store has asked for a file of the block log to be deleted.
    asked_since: Option<Duration>,
    /// A newer network file than the first, if one has been needed.
    network: Option<Network>,
    /// The time of the root that the node was synced at when it last saved its history.
    synced_ms: Option<u64>,
    /// The node's highest block when it last halted, and its base if it then halted again. They stay in the settings, as they would
    /// in a unit file.
    pub(super) given_up: Vec<B256>,
}

impl Operator {
    pub(super) fn network_file(&self, chain: &Chain) -> Network {
        self.network.as_ref().unwrap_or(&chain.network).clone()
    }

    pub(super) fn on_data_destroyed(&mut self) {
        self.synced_ms = None;
    }

    /// The file that the operator deletes now. A store that can read none of its three records of where it stands
    /// names that file in its `failure`, and waits.
    pub(super) fn file_to_delete(
        &mut self,
        failure: &Error,
        disk: &SimFs,
        now: Duration,
    ) -> Option<PathBuf> {
        let is_log = |path: &PathBuf| {
            path.starts_with(SimFs::STORE) && path.extension().is_some_and(|it| it == "log")
        };
        let is_unreadable = |path: &PathBuf| !disk.is_readable(path);
        // Wrong advice is not taken, and so fails the run.
        let named = disk.block_log_files().pop().filter(|path| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            failure.to_string().contains(&format!("or delete {name}"))
                && is_unreadable(path)
                && disk.files().into_iter().rfind(is_log).as_ref().is_some_and(is_unreadable)
        });
        self.asked_since = named.as_ref().map(|_| self.asked_since.unwrap_or(now));
        self.asked_since.take_if(|since| now >= *since + PATIENCE).and(named)
    }

    /// Lets the node save its history of validators, and looks at its trust. Returns whether it is to
    /// be restarted with other settings.
    pub(super) fn tend(
        &mut self,
        process: &Process,
        synced: Option<TrustedHeader>,
        clock_ms: u64,
        env: &mut Env<'_>,
    ) -> Result<bool, Violation> {
        if process.store().is_some() {
            self.asked_since = None;
        }
        let (trust, known) = (process.trust(), process.engine().chain());
        let is_of_handovers =
            |it: &&Equivocation| it.first.is_handover() && it.second.is_handover();
        if let Some(proof) = known.validators().equivocation().filter(|it| !is_of_handovers(it)) {
            return self.give_up_block(proof, process, env);
        }
        if is_unlinked_on_a_second_chain(process, env.chain) {
            return Ok(self.name_own_block(process, env));
        }
        let (Some(period), Some(slack)) = (trust.network().trust_period, trust.save_interval())
        else {
            return Ok(false);
        };
        if trust.save(known, slack).is_ok() {
            self.synced_ms = self.synced_ms.max(synced.as_ref().map(|header| header.timestamp_ms));
        }
        let Some(distrust) = known.distrust(clock_ms) else { return Ok(false) };
        if let Distrust::Equivocated(pair @ Equivocation { first, second }) = &distrust {
            // It may wait to see which of two headers the chain goes on from.
            promise(4, are_conflicting(pair, env.chain), || {
                format!("it halts on {} and {}", name(first), name(second))
            })?;
            // Two handovers are two histories, and a person has to choose.
            let must_choose = first.is_handover() && second.is_handover();
            if must_choose {
                self.network = Some(env.chain.current_file.clone());
            }
            return Ok(must_choose);
        }
        let (period_ms, synced_ms) = (period.as_millis() as u64, self.synced_ms);
        let slack_ms = (slack + env.setup.clock_error()).as_millis() as u64;
        let is_due = clock_ms + slack_ms >= synced_ms.unwrap_or(0) + period_ms;
        let is_right = matches!(distrust, Distrust::Expired(_)) && is_due && synced.is_none();
        promise(4, is_right, || format!("{distrust:?}, after being synced at {synced_ms:?} ms"))?;
        if clock_ms >= env.chain.made_ms(env.chain.head()) + period_ms {
            return Ok(false);
        }
        self.network = Some(env.chain.current_file.clone());
        env.time.count("expired network files replaced", 1);
        Ok(true)
    }

    /// Answers a halt. Only a second chain is a reason for one.
    fn give_up_block(
        &mut self,
        proof @ Equivocation { first, second }: &Equivocation,
        process: &Process,
        env: &mut Env<'_>,
    ) -> Result<bool, Violation> {
        let chain = env.chain;
        let is_second_chain = first.is_handover()
            || second.is_handover()
            || chain.is_replaced(first)
            || chain.is_replaced_hash(second.parent);
        promise(4, are_conflicting(proof, chain) && is_second_chain, || {
            format!("it halts on {} and {}", name(first), name(second))
        })?;
        Ok(self.name_own_block(process, env))
    }

    /// Names one of the node's own blocks as given up, once its store is open. Returns whether it has.
    fn name_own_block(&mut self, process: &Process, env: &mut Env<'_>) -> bool {
        // A saved proof stands until the engine has compared the store's blocks with those that are given up.
        let is_settled = !process.has_writes() && !process.is_opening_unheard();
        let Some(store) = process.store().filter(|_| is_settled) else { return false };
        // As the manual says, the base under a lost block is named only if the node halts again.
        let own = [store.lost_base(), store.base()];
        let own = Vec::from_iter(own.iter().flatten().map(TrustedHeader::hash));
        self.given_up.retain(|hash| own.contains(hash));
        let next = own.into_iter().find(|hash| !self.given_up.contains(hash));
        self.given_up.extend(next);
        env.time.count("blocks given up after a halt", 1);
        true
    }
}

/// Whether the node says `unlinked` of a block that really is not in the chain, and that cannot halt it, since its
/// network file does not vouch for that block.
fn is_unlinked_on_a_second_chain(process: &Process, chain: &Chain) -> bool {
    let Some(store) = process.store() else { return false };
    let Some(anchor) = process.engine().report().unlinked_anchor else { return false };
    let validators = process.engine().chain().validators();
    let mut own = [store.lost_base(), store.base()].into_iter().flatten();
    own.find(|own| own.block_ref() == anchor).is_some_and(|own| {
        validators.verdict(&own) != Verdict::Vouched && !chain.leads_to(&own, chain.head())
    })
}

/// Whether two headers are a reason to halt. Two of the chain's own never are.
pub(super) fn are_conflicting(
    Equivocation { first, second }: &Equivocation,
    chain: &Chain,
) -> bool {
    let are_made = chain.has_made(first) && chain.has_made(second);
    let is_in_chain = |it: &TrustedHeader| chain.state_of(it).is_some() && !chain.is_replaced(it);
    let may_end_twice =
        first.epoch == second.epoch && (first.is_handover() || second.is_handover());
    let are_apart = !chain.leads_to(first, second) && !chain.leads_to(second, first);
    are_made
        && (first.contradicts(second) || may_end_twice || are_apart)
        && !(is_in_chain(first) && is_in_chain(second))
}
