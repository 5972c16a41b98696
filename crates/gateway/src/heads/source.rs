//! Where one source stands, and when it is asked next.

use std::time::Duration;

use alloy_primitives::{B256, U64};
use larkspur_chain::TrustedHeader;
use serde::Deserialize;
use serde_json::{Value, json};

use super::fetch::{BY_NUMBER, is_newer};
use super::throttle::Throttle;
use super::walk::{Origin, Own, Run, Walk};
use super::{
    Answer, BlockRef, Call, Canonical, FollowerConfig, LATE_POLLS, MIN_POLL_INTERVAL, ancestor,
};
use crate::SourceError;

const CHAIN_ID: &str = "eth_chainId";

/// A call for an ancestor that hangs or meets a pause costs as much time as so many rounds of a walk, and counts as those.
const ROUNDS_LIKE_A_TIMEOUT: u64 = 64;

/// Reads wait while a source names an older branch. So a balancer is asked again at once, so many times.
const QUICK_POLLS: u32 = 3;

/// A walk that has all the headers for the node may still take hours, and its head may be another chain's. So the source
/// is polled after each so many rounds of it.
const ROUNDS_BETWEEN_POLLS: u32 = 8;

/// A source may have pruned a header that the node needs only to compare chains. So many denials in a row, one right after
/// another, show that no backend has it.
const DENIALS: u32 = 40;

/// Each backend of a balancer may have a chain of its own, whose walk should go on where it stopped.
const MAX_RUNS: usize = 16;

/// What the calls on their way are for.
#[derive(Clone, Copy)]
pub(super) enum Round {
    Poll,
    /// What stands behind a URL can change without a failed call. So each head that matters is followed by this.
    Check,
    Link,
    /// Whether the head of its walk descends from this block of ours.
    Ancestor(BlockRef),
}

/// What a source's last head means for reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stance {
    Unheard,
    /// It has named our head, and at worst some late blocks since.
    Agrees,
    /// It keeps naming a block before our head. Roots up to that number may be read, if the block is known as ours.
    Behind(Option<u64>),
    /// It names a head that is not known to be of our branch.
    Differs,
}

pub(super) struct Source {
    pub round: Round,
    pub asked_at: Duration,
    /// When its next round is due, unless it is a standby.
    due_at: Duration,
    pub throttle: Throttle,
    pub needs_check: bool,
    is_genesis_checked: bool,
    /// Whether it has ever given the block 0 that the network file names, so that a walk should get there.
    has_genesis: bool,
    /// Why its last round was of no use.
    pub failure: Option<SourceError>,
    pub stance: Stance,
    /// The stance before the head that is being checked.
    checked_stance: Stance,
    /// Why its last head was not taken.
    pub complaint: Option<SourceError>,
    /// The last head that it named.
    pub named: Option<B256>,
    /// The last of our heads that it named.
    pub agreed: Option<BlockRef>,
    /// When it was last asked and gave our head.
    agreed_at: Option<Duration>,
    late_since: Option<Duration>,
    late_polls: u32,
    pub walk: Option<Walk>,
    pub walk_began_at: Duration,
    /// The rounds of its walks that the call for an ancestor could have spared, since it last named our head.
    far_rounds: u64,
    /// When a newer head of its first failed the check of the chain id, since it last named our head.
    pub unchecked_since: Option<Duration>,
    /// How far its last walks got, oldest first.
    pub runs: Vec<(Run, Origin)>,
    /// The block for want of which its last walk was given up.
    lacked: Option<BlockRef>,
    /// A head newer than ours that it has named, and that could be neither linked nor refused. It may not go back on that.
    pub claim: Option<TrustedHeader>,
    /// Whether a head of its has come to nothing, or has turned out to be far off, since it last named ours. Reads then wait for its heads only if no other
    /// source is well.
    pub is_suspect: bool,
    /// Whether a head of its has ever been refused. It then stays suspect, since one of its backends is on another chain.
    has_strayed: bool,
    /// When its last pause ends. Time in which it may not be asked does not count against it.
    paused_until: Duration,
}

impl Source {
    pub(super) fn new(claim: Option<TrustedHeader>, run: Option<(Run, Origin)>) -> Self {
        let stance = if claim.is_some() { Stance::Differs } else { Stance::Unheard };
        Self {
            round: Round::Poll,
            asked_at: Duration::ZERO,
            due_at: Duration::ZERO,
            throttle: Throttle::OPEN,
            needs_check: false,
            is_genesis_checked: false,
            has_genesis: false,
            failure: None,
            stance,
            checked_stance: stance,
            complaint: None,
            named: None,
            agreed: None,
            agreed_at: None,
            late_since: None,
            late_polls: 0,
            walk: None,
            walk_began_at: Duration::ZERO,
            far_rounds: 0,
            unchecked_since: None,
            runs: Vec::from_iter(run),
            lacked: None,
            claim,
            is_suspect: false,
            has_strayed: false,
            paused_until: Duration::ZERO,
        }
    }

    pub(super) fn is_well(&self) -> bool {
        self.failure.is_none() && self.stance == Stance::Agrees
    }

    pub(super) fn is_on_other_chain(&self) -> bool {
        matches!(self.failure, Some(SourceError::OtherChain { .. } | SourceError::OtherGenesis))
    }

    /// The heads that it has named which may mean that the chain has left ours. One that may yet turn out to be of
    /// another chain is left out, since it must not outlast a stop or a kill.
    pub(super) fn claims(&self) -> impl Iterator<Item = &TrustedHeader> {
        let linking = self
            .walk
            .iter()
            .filter(|it| !it.is_child && !self.needs_check && !it.may_prove_foreign())
            .map(|it| &it.head.header);
        linking.chain(&self.claim)
    }

    /// The time until its next round. A standby is polled once in a root interval, which shows if the others lag.
    pub(super) fn wait(
        &self,
        is_standby: bool,
        config: &FollowerConfig,
        now: Duration,
    ) -> Duration {
        let is_idle = self.walk.is_none() || self.failure.is_some();
        let rest = if is_standby && is_idle { config.patience() } else { Duration::ZERO };
        self.due_at.max(self.paused_until).max(self.asked_at + rest).saturating_sub(now)
    }

    pub(super) fn end_round(&mut self, pause: Duration, config: &FollowerConfig, now: Duration) {
        self.due_at = now + config.poll_interval();
        if !pause.is_zero() {
            self.paused_until = now + pause;
            self.throttle = Throttle::AFTER_A_PAUSE;
        }
    }

    /// Whether its walk should make way for a poll.
    pub(super) fn is_poll_due(&self) -> bool {
        self.walk.as_ref().is_none_or(|walk| walk.deep_rounds >= ROUNDS_BETWEEN_POLLS)
    }

    /// Ends its walk, and keeps what that has passed for the next.
    fn put_walk_aside(&mut self) -> Option<Walk> {
        let walk = self.walk.take()?;
        if walk.is_linked {
            // A walk that skipped this one would pass the node's block.
            return Some(walk);
        }
        self.runs.retain(|(run, _)| run.upper != walk.run().upper);
        if self.runs.len() == MAX_RUNS {
            self.runs.remove(0);
        }
        self.runs.push((walk.run(), walk.origin));
        Some(walk)
    }

    pub(super) fn on_our_head(&mut self, head: &TrustedHeader) {
        self.put_walk_aside();
        self.agree(head);
        self.throttle.note_poll(0);
    }

    /// Its head has become ours, which has moved by so many `blocks`.
    pub(super) fn on_taken(&mut self, head: &TrustedHeader, blocks: u64, config: &FollowerConfig) {
        self.agree(head);
        self.failure = None;
        let polls = 1 + self.throttle.note_poll(blocks);
        self.due_at = self.due_at.max(self.asked_at + config.poll_interval() * polls);
    }

    fn agree(&mut self, head: &TrustedHeader) {
        self.stance = Stance::Agrees;
        self.checked_stance = Stance::Agrees;
        self.named = Some(head.hash());
        self.complaint = None;
        self.agreed = Some(BlockRef::of(head));
        self.agreed_at = Some(self.asked_at);
        self.is_suspect = self.has_strayed;
        self.far_rounds = 0;
        self.unchecked_since = None;
        self.late_since = None;
        self.late_polls = 0;
    }

    /// Whether it named our head less than a root interval before the head of its last walk.
    pub(super) fn has_just_agreed(&self, config: &FollowerConfig) -> bool {
        self.agreed_at.is_some_and(|at| self.walk_began_at < at + config.patience())
    }

    /// Drops what it has named before our new `head`.
    pub(super) fn forget_up_to(&mut self, head: &TrustedHeader) {
        self.claim.take_if(|claim| !is_newer(claim, head));
        let is_past = self.walk.as_ref().is_some_and(|walk| !is_newer(&walk.head.header, head));
        let walk = if is_past { self.put_walk_aside() } else { None };
        if walk.is_some_and(|walk| walk.head.header.hash() == head.hash()) {
            self.agree(head);
        }
        // It may never answer again. If it does and still differs, that counts anew.
        if self.stance == Stance::Differs && self.claim.is_none() && self.walk.is_none() {
            self.stance = Stance::Unheard;
            self.checked_stance = Stance::Unheard;
        }
    }

    pub(super) fn on_older_head(
        &mut self,
        head: &TrustedHeader,
        ours: &TrustedHeader,
        canonical: &Canonical,
        config: &FollowerConfig,
        now: Duration,
    ) {
        let block = BlockRef::of(head);
        let is_other_branch = head.number >= ours.number
            || canonical.contradicts(block)
            || BlockRef::parent_of(head).is_some_and(|it| canonical.contradicts(it));
        let late_for = now - *self.late_since.get_or_insert(now);
        let has_lasted = late_for >= config.poll_interval() * LATE_POLLS;
        let is_new = self.named.replace(head.hash()) != Some(head.hash());
        self.late_polls += 1;
        if !is_other_branch && !has_lasted {
            return;
        }
        let stance = if is_other_branch {
            Stance::Differs
        } else {
            Stance::Behind(canonical.has(block).then_some(head.number))
        };
        if is_other_branch && self.late_polls <= QUICK_POLLS {
            self.due_at = now + MIN_POLL_INTERVAL;
        }
        if has_lasted {
            self.needs_check = is_new || self.complaint.is_none();
            self.complaint = Some(match stance {
                Stance::Differs => SourceError::OlderBranch { now: head.number, ours: ours.number },
                _ => SourceError::Behind { now: head.number, before: ours.number },
            });
        }
        self.stance = stance;
    }

    pub(super) fn begin_walk(&mut self, walk: Walk, now: Duration) {
        if !walk.is_child {
            self.stance = Stance::Differs;
        }
        // The reason for a refused head stays while the next one is linked.
        self.complaint.take_if(|it| !it.refuses_head());
        self.named = Some(walk.head.header.hash());
        if self.put_walk_aside().is_none() {
            self.walk_began_at = now;
        }
        self.walk = Some(walk);
        self.needs_check = true;
        self.due_at = now;
    }

    pub(super) fn check_calls(&self, config: &FollowerConfig) -> Vec<Call> {
        let mut calls = vec![(CHAIN_ID, json!([]))];
        if config.genesis.is_some() && !self.is_genesis_checked {
            calls.push((BY_NUMBER, json!(["0x0", false])));
        }
        calls
    }

    pub(super) fn on_check(
        &mut self,
        answers: Vec<Answer>,
        config: &FollowerConfig,
        now: Duration,
    ) -> Result<(), SourceError> {
        self.has_genesis |=
            matches!(answers.get(1), Some(Ok(it)) if it["hash"] == json!(config.genesis));
        let checked = ensure_is_our_chain(answers, config);
        self.is_genesis_checked = checked.is_ok();
        self.needs_check = false;
        match checked {
            Ok(()) => {
                self.checked_stance = self.stance;
                if let Some(walk) = &mut self.walk {
                    walk.moved_at = now;
                    self.go_on(now);
                }
            }
            // Another chain's head says nothing of ours.
            Err(SourceError::OtherChain { .. } | SourceError::OtherGenesis) => {
                self.needs_check = true;
                self.walk = None;
                self.stance = self.checked_stance;
                self.complaint = None;
            }
            Err(_) => {
                if self.walk.as_ref().is_some_and(|walk| !walk.is_child) {
                    self.unchecked_since.get_or_insert(now);
                }
                self.drop_walk();
            }
        }
        checked
    }

    /// The next round of its walk. The call for an ancestor may fail for a moment or for good, and a client may know only one
    /// of its two forms. So the forms take turns, and the walk's own rounds between two calls double.
    pub(super) fn next_link_round(&mut self, own: &Own, ours: Option<u64>) -> (Round, Vec<Call>) {
        let Some(walk) = &self.walk else { return (Round::Link, Vec::new()) };
        if let Some(block) = own.block_to_ask_for(walk) {
            self.far_rounds += 1;
            if self.far_rounds.is_power_of_two() {
                let is_renumbered = self.far_rounds.ilog2() % 2 == 1;
                let call = ancestor::call(walk.run().upper, block.number, is_renumbered);
                return (Round::Ancestor(block), vec![call]);
            }
        }
        (Round::Link, walk.calls(self.throttle.width, ours))
    }

    /// A failure of this call costs nothing but time.
    pub(super) fn on_ancestor(&mut self, mut answers: Vec<Answer>, block: BlockRef, now: Duration) {
        if self.paused_until > now || matches!(answers[..], [Err(SourceError::TimedOut(_))]) {
            self.far_rounds = self.far_rounds.max(ROUNDS_LIKE_A_TIMEOUT);
        }
        if let Some(walk) = &mut self.walk
            && let Some(answer) = answers.pop()
            && let Some((chain_id, is_ancestor)) = ancestor::shown_in(answer, block)
        {
            walk.origin = Origin::Chain(chain_id);
            walk.ancestor = is_ancestor.then_some(block);
        }
        self.go_on(now);
    }

    pub(super) fn on_blocks(
        &mut self,
        answers: Vec<Answer>,
        config: &FollowerConfig,
        now: Duration,
    ) -> Result<(), SourceError> {
        self.throttle.note_round((now - self.asked_at).div_duration_f64(config.patience()));
        if let Some(walk) = &mut self.walk {
            let outcome = walk.on_blocks(answers);
            let is_denied =
                matches!(outcome, Err(SourceError::Lacks(_) | SourceError::Refused(..)));
            walk.denials = if is_denied { walk.denials + 1 } else { 0 };
            if is_denied && !self.has_genesis {
                walk.call_at_head();
            }
            outcome?;
            if !walk.is_collecting {
                walk.deep_rounds += 1;
                self.throttle.note_deep_round();
            }
        }
        self.go_on(now);
        Ok(())
    }

    /// After a pause, each round of a walk takes the place of a poll.
    pub(super) fn go_on(&mut self, now: Duration) {
        if !self.throttle.is_slowing() {
            self.due_at = now;
        }
    }

    /// Ends a walk that has long failed to get `block`. Returns whether its head is to be taken without that: a gap costs
    /// every held root, so the source must first have named a head above the same missing block once before.
    pub(super) fn gives_up_on(
        &mut self,
        block: BlockRef,
        own: &Own,
        config: &FollowerConfig,
        now: Duration,
    ) -> bool {
        let (Some(walk), Some(failure)) = (&self.walk, &self.failure) else { return false };
        let may_be_pruned = !walk.is_collecting && own.may_leave_gap(walk) && walk.denials > 0;
        if may_be_pruned && !self.throttle.is_slowing() {
            self.due_at = self.due_at.min(now + MIN_POLL_INTERVAL);
        }
        let is_pruned = may_be_pruned && walk.denials >= DENIALS;
        if !is_pruned && now < walk.moved_at.max(self.paused_until) + config.patience() {
            return false;
        }
        let is_foreign = !walk.is_linked && own.shares_no_block_above(block);
        if own.may_leave_gap(walk) && !is_foreign && self.lacked == Some(block) {
            return true;
        }
        self.complaint = Some(own.cannot_link(walk, failure));
        self.is_suspect = true;
        self.lacked = Some(walk.run().lower);
        self.drop_walk();
        false
    }

    fn drop_walk(&mut self) {
        if let Some(walk) = self.put_walk_aside().filter(|it| !it.is_child) {
            self.claim = Some(walk.head.header);
            self.checked_stance = Stance::Differs;
        }
    }

    /// Ends a walk whose head does not descend from the floor or is of another chain, and returns that head's hash.
    pub(super) fn refuse_walk(&mut self, why: SourceError) -> Option<B256> {
        let walk = self.put_walk_aside()?;
        self.claim = None;
        self.is_suspect = true;
        self.has_strayed = true;
        self.stance = Stance::Differs;
        self.checked_stance = Stance::Differs;
        self.complaint = Some(why);
        self.due_at = self.due_at.max(self.asked_at + MIN_POLL_INTERVAL);
        Some(walk.head.header.hash())
    }
}

/// A source that has pruned block 0 does not contradict the genesis.
fn ensure_is_our_chain(answers: Vec<Answer>, config: &FollowerConfig) -> Result<(), SourceError> {
    let mut answers = answers.into_iter();
    let id = answers.next().unwrap_or(Ok(Value::Null))?;
    let theirs = U64::deserialize(id).map_err(|_| SourceError::Malformed(CHAIN_ID))?.to();
    if theirs != config.chain_id {
        return Err(SourceError::OtherChain { theirs, ours: config.chain_id });
    }
    match answers.next() {
        Some(Ok(block)) if block["number"] == "0x0" && block["hash"] != json!(config.genesis) => {
            Err(SourceError::OtherGenesis)
        }
        Some(Err(it @ (SourceError::Unreachable(_) | SourceError::TimedOut(_)))) => Err(it),
        _ => Ok(()),
    }
}
