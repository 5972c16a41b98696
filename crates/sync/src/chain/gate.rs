//! The gate: whether a node may read its newest state, build on it, or have a key sign the next block.
//!
//! [`Facts::allow`] has all the rules, and every interface asks it. A running node gathers the facts in
//! [`ChainReader::head_for`](super::ChainReader::head_for). `larkspur block` gathers them from the folder of a stopped one.

use larkspur_chain::{Distrust, TrustedHeader};

use super::reader::Snapshot;
use super::{CatchUp, Chain, Freshness};
use crate::config::LISTENING;

/// What a node's newest block is wanted for. The three ask ever more of the node's place in the chain, but only a read
/// needs a fresh root: a chain that has stood still must be able to go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To read, or propose on, a state that the caller names by its root.
    Build,
    /// To answer as the network's present state.
    Read,
    /// To be the parent of a header that keys will sign.
    Sign,
}

/// Why the gate is shut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Barred {
    /// The node has yet to join, or its store is closed.
    #[error(
        "this node holds no complete state: it has yet to join, or its store is closed, as while it makes room \
         on a full disk. Try again, or see `larkspur status`"
    )]
    NoState,
    /// The node has a proof of two chains.
    #[error(
        "this node has halted, since the validators have signed two chains, and its block may be on the one \
         that is given up. Choose a chain with `larkspur network restart`, or see `larkspur status`"
    )]
    Halted,
    /// The node has been at this number, and has lost that state.
    #[error(
        "damage has set this node back from block {0}, which it had confirmed or followed, so the validators \
         have signed the next number already. Start it and let it catch up, or restart the network"
    )]
    SetBack(u64),
    /// Its block, which has this number, may not be in the chain that the network file names.
    #[error(
        "the network file does not vouch for this node's block {0}: that block has been given up, or is from \
         before the file's validators. Let the node catch up"
    )]
    NotVouched(u64),
    /// The node would refuse any header.
    #[error(
        "this node trusts no validators any more, and would refuse the block. Give it a newer network file; \
         see `larkspur status`"
    )]
    Untrusted,
    /// Its root is not fresh, or another fresh header disputes it.
    #[error("this node's root is not fresh, or is disputed")]
    Stale,
    /// The node is at the first number, and the validators have got to the second.
    #[error(
        "this node is at block {0}, and the validators have signed block {1}. Let it catch up, or submit the \
         blocks that it lacks. If nobody has them any more, run `larkspur network restart`"
    )]
    Behind(u64, u64),
    /// A heal has begun over the block with this number.
    #[error(
        "this node was healing toward a block after {0}, so the validators have signed the next number \
         already. Let it catch up, submit the blocks that it lacks, or restart the network"
    )]
    Healing(u64),
    /// The node is at this number, and would not know if the chain had gone on.
    #[error(
        "this node has not caught up: it has not heard from a peer whose chain ends at its block since it \
         started, was paused or lost its peers. Start one of the peers that it names, or, if it names none, \
         one in its peers.txt. If none can answer, and you know that the chain has not gone past \
         block {0}, run `larkspur go-on --datadir DIR --from {0}`"
    )]
    NotHeard(u64),
}

/// All that the gate goes by, about a node and its newest block.
#[derive(Clone, Copy, Debug)]
pub struct Facts {
    /// The number of that block.
    pub number: u64,
    /// Whether the node has a proof of two chains.
    pub is_halted: bool,
    /// The later block that damage has cost it, if any.
    pub set_back_from: Option<u64>,
    /// Whether the network file or the root source vouches for the block, and the chain has not left it behind.
    pub is_vouched: bool,
    /// Whether the node still trusts its newest validators.
    pub is_trusted: bool,
    /// Whether the block is fresh, and no other fresh header disputes it.
    pub is_current: bool,
    /// Whether a heal has begun over it.
    pub is_healing: bool,
    /// How the node stands to the validators.
    pub catch_up: CatchUp,
}

impl Facts {
    /// Whether the block may be used for `purpose`.
    pub fn allow(&self, purpose: Purpose) -> Result<(), Barred> {
        if self.is_halted {
            return Err(Barred::Halted);
        }
        if let Some(lost) = self.set_back_from {
            return Err(Barred::SetBack(lost));
        }
        if !self.is_vouched {
            return Err(Barred::NotVouched(self.number));
        }
        match (purpose, self.catch_up) {
            (Purpose::Build, _) => Ok(()),
            _ if !self.is_trusted => Err(Barred::Untrusted),
            (Purpose::Read, _) if self.is_current => Ok(()),
            (Purpose::Read, _) => Err(Barred::Stale),
            (Purpose::Sign, CatchUp::Behind(signed)) => Err(Barred::Behind(self.number, signed)),
            (Purpose::Sign, _) if self.is_healing => Err(Barred::Healing(self.number)),
            (Purpose::Sign, CatchUp::NotHeard) => Err(Barred::NotHeard(self.number)),
            (Purpose::Sign, CatchUp::CaughtUp) => Ok(()),
        }
    }
}

/// The facts that only the engine can work out, as of the end of one of its steps.
#[derive(Clone, Copy, Debug)]
pub(super) struct LastStep {
    began_ms: u64,
    is_healing: bool,
    catch_up: CatchUp,
}

impl Snapshot {
    /// The facts at `unix_ms` about the store's newest block, `head`.
    pub(super) fn facts(&self, head: &TrustedHeader, freshness: Freshness, unix_ms: u64) -> Facts {
        let distrust = self.validators.distrust(unix_ms);
        // A process that has just woken from a pause has yet to read what its peers have sent.
        let is_recent =
            |step: &LastStep| u128::from(step.began_ms.abs_diff(unix_ms)) <= LISTENING.as_millis();
        let step = self.last_step.filter(is_recent);
        Facts {
            number: head.number,
            is_halted: matches!(distrust, Some(Distrust::Equivocated(_))),
            set_back_from: self.set_back_from(head),
            is_vouched: self.is_vouched(head),
            is_trusted: distrust.is_none(),
            is_current: freshness.admits(head, unix_ms)
                // It may have been taken in before the handover was known.
                && !self.validators.is_after_its_epoch(head, freshness.0)
                && self.validators.fresh_conflict(unix_ms, freshness.0).is_none(),
            is_healing: step.is_some_and(|step| step.is_healing),
            catch_up: step.map_or(CatchUp::NotHeard, |step| step.catch_up),
        }
    }
}

impl Chain {
    /// Lets other threads know how this step has left the node. `is_complete` is absent while the store is closed.
    pub(crate) fn end_step(&mut self, is_complete: Option<bool>) {
        // A restart of the network gives up whatever the heal was going to.
        let restarted_from = self.known.validators.epoch().restarted_from;
        let is_restart = self.base().is_some_and(|base| restarted_from == Some(base.hash()));
        self.known.last_step = is_complete.map(|is_complete| LastStep {
            began_ms: self.known.unix_ms,
            is_healing: !is_complete && !is_restart,
            catch_up: self.catch_up(),
        });
        self.reader.publish_step(self.known.last_step);
    }

    /// What the gate says of the store's base at this moment of a step, if the base is to be the parent of a submitted
    /// block. Such a block undoes a heal, so a heal is no bar.
    pub(crate) fn may_confirm(&self) -> Result<(), Barred> {
        let base = self.base().ok_or(Barred::NoState)?;
        let facts = self.known.facts(base, self.freshness, self.known.unix_ms);
        Facts { is_healing: false, catch_up: self.catch_up(), ..facts }.allow(Purpose::Sign)
    }
}
