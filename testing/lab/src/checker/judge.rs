//! The rules that a visit is held against. No I/O and no clock: visits and notes carry their times.
//!
//! A rule errs on the node's side wherever the record leaves room for doubt, so a violation is
//! always one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use alloy_primitives::B256;
use larkspur_adversary::check_pieces;
use larkspur_state::Model;
use larkspur_wire::{Request, Response};
use serde_json::Value;

use super::claims::{Claims, Statement};
use super::reads::{At, Read};
use super::visit::{Answer, Probe, State, Visit};
use super::{Findings, Note, Violation};
use crate::scenario::{Action, Expect, Scenario};

/// How many root intervals a root is fresh, unless the scenario says otherwise.
const FRESH_INTERVALS: u32 = 8;

/// How long a running node may leave `/status` unanswered. A start on a crowded machine takes
/// seconds; a node that is frozen stays so for longer.
const MAX_SILENCE_MS: u64 = 15_000;

/// How far a node that has caught up may be behind the others: a root can be on its way.
const GOSSIP_LAG: u64 = 1;

/// How long the chain may have run before the checker started, on a machine that started late.
/// Numbers past that are nonsense, and the model must not try to reach them.
const HEAD_START_MS: u64 = 3_600_000;

/// One broken node breaks a promise at every visit. A few times tell the story.
const VIOLATIONS_KEPT: usize = 3;

/// The error code of a node that is syncing: EIP-1474's "resource unavailable".
const SYNCING: i64 = -32002;

/// What is known of one node.
#[derive(Default)]
struct Case {
    name: String,
    joiner: bool,
    /// When its process started, while it has one.
    started_ms: Option<u64>,
    /// The newest number that any node had shown by then.
    head_at_start: u64,
    /// Whether it has answered since.
    heard: bool,
    /// Whether it has been synced since. It then owes peers its roots, even once they are stale.
    serves: bool,
    /// Since when `/status` has gone unanswered, with no fault to blame.
    silent_ms: Option<u64>,
    /// The faults that it is under, and when they last changed.
    faults: Vec<Action>,
    noted_ms: u64,
    /// Whether its files have rotted, which entitles it to fail a read.
    rotted: bool,
    /// The blocks of its window that this process has said it holds. It cannot take that back.
    had: BTreeSet<u64>,
    /// Whether this process has been cut off, and so may lack the headers that lead back to those.
    was_cut_off: bool,
}

/// Judges the visits to all nodes.
pub(super) struct Judge {
    pub model: Model,
    /// The roots that nodes have said they hold.
    pub roots: BTreeMap<u64, B256>,
    expect: Expect,
    interval_ms: u64,
    fresh_ms: u64,
    began_ms: u64,
    cases: Vec<Case>,
    claims: Claims,
    findings: Findings,
}

impl Judge {
    /// A judge of `nodes`, each a name and whether it is a joiner. They are then known by index.
    pub(super) fn new(scenario: &Scenario, nodes: Vec<(String, bool)>, now_ms: u64) -> Self {
        let interval = scenario.chain.root_interval;
        let fresh = interval * scenario.node.fresh_intervals.unwrap_or(FRESH_INTERVALS);
        let case = |(name, joiner)| Case { name, joiner, ..Case::default() };
        let mut model = scenario.model();
        model.reach(model.past_blocks());
        Self {
            model,
            roots: BTreeMap::new(),
            expect: scenario.expect,
            interval_ms: interval.as_millis() as u64,
            fresh_ms: fresh.as_millis() as u64,
            began_ms: now_ms,
            cases: nodes.into_iter().map(case).collect(),
            claims: Claims::default(),
            findings: Findings::default(),
        }
    }

    pub(super) fn findings(&self) -> Findings {
        Findings { claims: self.claims.to_vec(), ..self.findings.clone() }
    }

    /// When a node's process started, if it has one.
    pub(super) fn started_ms(&self, node: usize) -> Option<u64> {
        self.cases[node].started_ms
    }

    pub(super) fn note(&mut self, node: usize, note: Note, now_ms: u64) {
        let case = &mut self.cases[node];
        (case.noted_ms, case.silent_ms) = (now_ms, None);
        match note {
            Note::Started => {
                (case.started_ms, case.heard, case.serves) = (Some(now_ms), false, false);
                case.head_at_start = self.findings.head;
                (case.had, case.was_cut_off) = Default::default();
            }
            Note::Struck(action) if action.kills() => {
                case.started_ms = None;
                case.rotted |= action == Action::BitRot;
            }
            Note::Struck(action) => {
                case.was_cut_off |=
                    matches!(action, Action::Cut | Action::Partition | Action::Pause);
                case.faults.push(action);
            }
            Note::Lifted(action) => {
                if let Some(at) = case.faults.iter().position(|fault| *fault == action) {
                    case.faults.remove(at);
                }
            }
        }
    }

    /// Makes the model reach block `number`, unless the chain cannot have come so far.
    pub(super) fn reach(&mut self, number: u64, now_ms: u64) -> bool {
        let elapsed_ms = now_ms.saturating_sub(self.began_ms) + HEAD_START_MS;
        let possible = number <= self.model.past_blocks() + elapsed_ms / self.interval_ms + 1;
        if possible {
            self.model.reach(number);
        }
        possible
    }

    /// Judges a visit. Returns the block at which its first read was answered rightly, if it was.
    pub(super) fn hear(&mut self, node: usize, visit: &Visit) -> Option<u64> {
        // Answers from two processes say nothing about each other.
        let started_ms = self.cases[node].started_ms;
        if started_ms.is_some_and(|started_ms| started_ms > visit.sent_ms) {
            return None;
        }
        let mut check = VisitCheck { judge: self, node, visit };
        check.presence();
        check.statuses()?;
        check.completion();
        visit.probes.iter().for_each(|probe| check.probe(probe));
        visit.pieces.iter().for_each(|piece| check.piece(piece));
        let right: Vec<_> =
            visit.reads.iter().map(|(read, answer)| check.read(read, answer)).collect();
        *right.first()?
    }
}

/// One visit being judged.
struct VisitCheck<'a> {
    judge: &'a mut Judge,
    node: usize,
    visit: &'a Visit,
}

impl VisitCheck<'_> {
    fn case(&self) -> &Case {
        &self.judge.cases[self.node]
    }

    fn count(&mut self, what: &str) {
        *self.judge.findings.counts.entry(what.into()).or_default() += 1;
    }

    fn claim(&mut self, statement: Statement, fresh_at_ms: u64) {
        let Judge { claims, cases, fresh_ms, .. } = self.judge;
        claims.add(&cases[self.node].name, statement, fresh_at_ms.saturating_sub(*fresh_ms));
    }

    fn broke(&mut self, promise: u8, what: String) {
        self.count("violations");
        let node = self.case().name.clone();
        let violations = &mut self.judge.findings.violations;
        let alike = violations.iter().filter(|v| v.promise == promise && v.node == node);
        if alike.count() < VIOLATIONS_KEPT {
            violations.push(Violation { promise, node, what });
        }
    }

    /// A node that runs is visibly syncing or synced, also while its disk is stalled.
    fn presence(&mut self) {
        let Visit { sent_ms, status_ms, ref before, .. } = *self.visit;
        let case = &mut self.judge.cases[self.node];
        let steady = case.started_ms.is_some() && case.noted_ms <= sent_ms;
        let under = |action| case.faults.contains(&action);
        let stalled = under(Action::DiskStall);
        let cannot_start = !case.heard && (stalled || under(Action::DiskFull));
        let expected = steady && !under(Action::Pause) && !cannot_start;
        if expected && stalled {
            let slowest = &mut self.judge.findings.stalled_status_ms;
            *slowest = (*slowest).max(Some(status_ms));
        }
        if let Some(status) = before {
            case.heard = true;
            let most = &mut self.judge.findings.roots_given_up;
            *most =
                status.roots_given_up.saturating_sub(status.roots_skipped_after_absence).max(*most);
        }
        // A failed write closes the store, and opening it again is as good as a restart.
        let synced = before.as_ref().is_some_and(|status| status.state == State::Synced);
        case.serves = (case.serves || synced) && !case.faults.contains(&Action::DiskFull);
        case.silent_ms = (expected && before.is_none()).then(|| case.silent_ms.unwrap_or(sent_ms));
        if case.silent_ms.take_if(|since_ms| sent_ms >= *since_ms + MAX_SILENCE_MS).is_some() {
            self.broke(4, format!("has not answered /status for {} s", MAX_SILENCE_MS / 1_000));
        }
        self.count(match before.as_ref().map(|status| status.state) {
            Some(State::Synced) => "statuses_synced",
            Some(State::Syncing) => "statuses_syncing",
            None => "statuses_lost",
        });
    }

    /// The roots that it declares are the chain's, and it says why it is syncing. `None` if its
    /// numbers are such nonsense that nothing else can be judged.
    fn statuses(&mut self) -> Option<()> {
        let visit = self.visit;
        let newest = visit.newest().unwrap_or(0);
        if !self.judge.reach(newest, visit.sent_ms) {
            self.broke(2, format!("says that it is at block {newest}, which cannot exist yet"));
            return None;
        }
        self.judge.findings.head = self.judge.findings.head.max(newest);
        for status in visit.statuses() {
            if let (Some(number), Some(root)) = (status.number, status.root) {
                self.judge.roots.insert(number, root);
                let had = &mut self.judge.cases[self.node].had;
                had.extend(status.unbroken_from.unwrap_or(number)..=number);
                had.retain(|had| Some(*had) >= status.oldest);
                self.claim(Statement::Root { first: number, last: number, root }, 0);
            } else if status.state == State::Synced {
                self.broke(1, "says that it is synced, at no root".into());
            }
            if status.state == State::Syncing && status.reason.trim().is_empty() {
                self.broke(4, "is syncing, and does not say why".into());
            }
        }
        if let Some((number, hash)) = visit.named {
            self.claim(Statement::Hash(number, hash), 0);
        }
        Some(())
    }

    /// It acts as synced only when it says so, at a fresh root, and after catching up.
    fn completion(&mut self) {
        let visit = self.visit;
        let answered = visit.reads.iter().any(|(_, answer)| matches!(answer, Answer::Result(_)));
        let lowest = match (visit.synced_at().min(), &visit.after) {
            (Some(lowest), _) => {
                self.claim(Statement::Synced(lowest), visit.sent_ms);
                if let Some(number) = visit.after.as_ref().and(visit.newest()) {
                    self.claim(Statement::Synced(number), visit.answered_ms);
                }
                lowest
            }
            (None, Some(after)) if answered || visit.ready == Some(true) => {
                // A node that reaches a root just before it goes stale is synced for a moment.
                let before = visit.before.as_ref().and_then(|status| status.number);
                let Some(number) = after.number.filter(|number| Some(*number) > before) else {
                    return self.broke(4, "answered while it said that it is syncing".into());
                };
                let before_ms = visit.ended_ms.saturating_sub(self.judge.fresh_ms);
                self.claim(Statement::Lapsed { number, before_ms }, visit.answered_ms);
                number
            }
            (None, _) => return,
        };
        if self.case().joiner && self.judge.expect == Expect::Syncing {
            self.broke(4, format!("claimed completion at block {lowest}, and was not to"));
        }
        self.caught_up(lowest, "was synced");
    }

    fn caught_up(&mut self, number: u64, did: &str) {
        let head = self.case().head_at_start;
        if number + GOSSIP_LAG < head {
            self.broke(4, format!("started when others had block {head}, and {did} at {number}"));
        }
    }

    /// A peer gets what the root that it named proves, or a refusal if that root is not held.
    fn piece(&mut self, (request, response): &(Request, Response)) {
        if let Err(forgery) = check_pieces(request, response) {
            self.broke(5, format!("answered {request:?} wrongly: {forgery}"));
        }
        if !response.is_refusal() {
            let is_synced = self.visit.synced_at().next().is_some();
            self.count(if is_synced { "pieces_served" } else { "pieces_served_by_joiners" });
        }
    }

    fn probe(&mut self, probe: &Probe) {
        let (visit, root) = (self.visit, probe.root);
        let Some(number) = probe.number else {
            if probe.served() {
                self.broke(5, format!("served {root}, a root that we invented"));
            }
            return self.count("probes_invented");
        };
        if let Some(request) = probe.mismatch() {
            self.broke(5, format!("answered {request:?} with data of another root, or none"));
        }
        let Case { serves, rotted, had, .. } = self.case();
        let owed = *serves && !rotted && visit.surely_held(number, had);
        if owed && probe.refused() {
            self.broke(1, format!("holds block {number}, but refused its root"));
        }
        if !probe.served() {
            return self.count("probes_refused");
        }
        self.count("probes_served");
        if number < visit.oldest() {
            // Without a later status, nothing tells how far it had got.
            let last = visit.after.as_ref().and(visit.newest()).unwrap_or(u64::MAX);
            self.claim(Statement::Held { first: visit.oldest(), last, root }, 0);
        }
        if let (Some(started_ms), Some(_)) = (self.case().started_ms, &visit.after) {
            // Its status may trail its store by a moment, but never the root that it served.
            let reached = visit.newest().unwrap_or(0).max(number);
            self.claim(Statement::Served(reached), started_ms);
            self.caught_up(reached, "served a peer");
        }
    }

    /// A read gets the model's value, or an error that has a reason. Returns the block at which it
    /// was answered rightly.
    fn read(&mut self, read: &Read, answer: &Answer) -> Option<u64> {
        match answer {
            Answer::Result(value) => return self.value(read, value),
            Answer::Lost => self.count("reads_lost"),
            Answer::Error { code: SYNCING, .. } => self.count("reads_refused_syncing"),
            Answer::Error { message, .. } => {
                self.count("reads_refused_not_held");
                let owed = match read.at {
                    At::Latest => true,
                    At::Number(number) | At::Hash(_, number) => {
                        let (case, none) = (self.case(), BTreeSet::new());
                        let linked = if case.was_cut_off { &none } else { &case.had };
                        self.visit.surely_held(number, linked)
                    }
                    At::Invented(_) => false,
                };
                if owed && !self.case().rotted {
                    self.broke(1, format!("failed {}: {message}", self.call(read)));
                }
            }
        }
        None
    }

    fn value(&mut self, read: &Read, value: &Value) -> Option<u64> {
        let blocks = self.blocks(read)?;
        let (first, last) = blocks.clone().into_inner();
        if blocks.is_empty() {
            self.broke(5, format!("answered {}, a block that it does not hold", self.call(read)));
            return None;
        }
        self.judge.findings.reads_checked += 1;
        self.count(read.method.name());
        if let Some(root) = Read::root(value) {
            self.claim(Statement::Root { first, last, root }, 0);
        }
        let right = blocks.rev().find(|number| read.is_right(value, &self.judge.model, *number));
        if right.is_none() {
            let (call, value) = (self.call(read), value.to_string());
            self.broke(
                1,
                format!("answered {call} wrongly for blocks {first} to {last}: {value:.600}"),
            );
        }
        right
    }

    /// The blocks that an answer to `read` can be of: none if the node holds no such block, and
    /// `None` if the visit was cut off before that could be told.
    fn blocks(&self, read: &Read) -> Option<RangeInclusive<u64>> {
        let visit = self.visit;
        let newest = visit.last.or(visit.after.as_ref().and(visit.newest()))?;
        Some(match read.at {
            At::Latest => {
                let before = visit.before.as_ref().and_then(|status| status.number);
                visit.first.or(before).unwrap_or(0).min(newest)..=newest
            }
            At::Number(number) | At::Hash(_, number) => {
                number.max(visit.oldest())..=number.min(newest)
            }
            At::Invented(_) => RangeInclusive::new(1, 0),
        })
    }

    fn call(&self, read: &Read) -> String {
        format!("{}{}", read.method.name(), read.params(self.judge.model.genesis()))
    }
}
