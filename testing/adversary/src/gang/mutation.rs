//! Random strategies, and random changes to them. These are all that the search knows of attacks.

use std::ops::Range;

use rand::Rng;
use rand::seq::{IndexedMutRandom, IndexedRandom};

use super::strategy::{Answer, Between, Claim, Cue, Kind, Mark, Rule, Strategy, When};
use crate::{SeededRng, spread};

/// A longer list is slow to improve and hard to read.
const MAX_ENTRIES: usize = 6;

/// From less than any round trip to more than any timeout.
const WAITS_MS: Range<u32> = 5..40_000;

/// From less than any engine would put up with to a fast peer's uplink, in bytes a second.
const RATES: Range<u32> = 300..3_000_000;

/// Offsets reach past both ends of a short window.
const MAX_OFFSET: i32 = 20;

impl Strategy {
    /// A strategy of a few random claims and rules.
    pub fn draw(rng: &mut SeededRng) -> Self {
        Self {
            dialling: *[0, 50, 100].choose(rng).unwrap_or(&0),
            claims: (0..rng.random_range(0..2)).map(|_| Claim::draw(rng)).collect(),
            rules: (0..rng.random_range(1..4)).map(|_| Rule::draw(rng)).collect(),
        }
    }

    /// Makes one change, or with halving odds more. Some take an entry from `other`.
    pub fn mutate(&mut self, other: &Self, rng: &mut SeededRng) {
        loop {
            match rng.random_range(0..16) {
                0 => self.dialling = rng.random_range(0..=4) * 25,
                1..5 => mutate_list(&mut self.claims, &other.claims, rng),
                _ => mutate_list(&mut self.rules, &other.rules, rng),
            }
            if rng.random() {
                return;
            }
        }
    }

    /// Adds or changes a move that costs the victim without keeping a request waiting: late news, or
    /// bytes that prove nothing.
    pub fn freeload(&mut self, rng: &mut SeededRng) {
        if self.claims.is_empty() {
            self.claims.push(Claim::default());
        }
        let claim = self.claims.choose_mut(rng).expect("there is one");
        match rng.random_range(0..4) {
            0 => {
                vary(&mut claim.late_roots, rng, |old, rng| number(old, 1..MAX_OFFSET as u32, rng))
            }
            1 => vary(&mut claim.noise, rng, |old, rng| {
                let (every_ms, signatures) = old.unzip();
                (number(every_ms, 100..WAITS_MS.end, rng), number(signatures, 1..256, rng))
            }),
            2 => claim.when.following = Some(rng.random()),
            _ => {
                let kinds = Some(vec![if rng.random() { Kind::Nodes } else { Kind::Blocks }]);
                self.rules.insert(0, Rule { kinds, answer: Answer::Junk, ..Rule::default() });
                self.rules.truncate(MAX_ENTRIES);
            }
        }
    }

    /// The one kind of request that its rules are for, if there is just one.
    pub fn focus(&self) -> Option<Kind> {
        let kinds = self.rules.first()?.kinds.as_ref().filter(|kinds| kinds.len() == 1)?;
        self.rules.iter().all(|rule| rule.kinds.as_ref() == Some(kinds)).then_some(kinds[0])
    }

    /// Turns all its rules on one kind of request.
    pub fn focus_on(&mut self, kind: Kind) {
        self.rules.iter_mut().for_each(|rule| rule.kinds = Some(vec![kind]));
    }

    /// Every strategy that has one entry, condition or detail less.
    pub fn simpler(&self) -> Vec<Self> {
        let claims = simpler_lists(&self.claims).map(|claims| Self { claims, ..self.clone() });
        let rules = simpler_lists(&self.rules).map(|rules| Self { rules, ..self.clone() });
        claims.chain(rules).collect()
    }

    /// How many entries, conditions and details it has.
    pub fn complexity(&self) -> usize {
        self.simpler().len()
    }
}

/// A claim or a rule.
trait Entry: Clone + PartialEq {
    fn draw(rng: &mut SeededRng) -> Self;
    fn mutate(&mut self, rng: &mut SeededRng);
    /// Copies of it, each with one field at its default.
    fn cleared(&self) -> Vec<Self>;
}

fn mutate_list<T: Entry>(list: &mut Vec<T>, other: &[T], rng: &mut SeededRng) {
    let at = rng.random_range(0..list.len().max(1));
    let change = if list.is_empty() { rng.random_range(0..2) } else { rng.random_range(0..10) };
    let added = match change {
        0 => T::draw(rng),
        1 => other.choose(rng).cloned().unwrap_or_else(|| T::draw(rng)),
        2 => {
            let mut copy = list[at].clone();
            copy.mutate(rng);
            copy
        }
        3 => return drop(list.remove(at)),
        _ => return list[at].mutate(rng),
    };
    list.insert(rng.random_range(0..=list.len()), added);
    list.truncate(MAX_ENTRIES);
}

fn simpler_lists<T: Entry>(list: &[T]) -> impl Iterator<Item = Vec<T>> {
    let with =
        |at: usize, entry: Option<T>| [&list[..at], entry.as_slice(), &list[at + 1..]].concat();
    let cleared = list.iter().enumerate().flat_map(move |(at, entry)| {
        let changed = entry.cleared().into_iter().filter(move |simpler| simpler != entry);
        changed.map(move |simpler| with(at, Some(simpler)))
    });
    (0..list.len()).map(move |at| with(at, None)).chain(cleared)
}

impl Entry for Claim {
    fn draw(rng: &mut SeededRng) -> Self {
        let mut claim = Self::default();
        (0..rng.random_range(1..4)).for_each(|_| claim.mutate(rng));
        claim
    }

    fn mutate(&mut self, rng: &mut SeededRng) {
        match rng.random_range(0..6) {
            0 => self.when.mutate(rng),
            4 => {
                vary(&mut self.pieces, rng, |old, rng| marks(old.map(|it| (it, it)), rng).1);
                self.roots = Some((Mark::Newest(1), Mark::Newest(0)));
            }
            5 => self.fetching = !self.fetching,
            1 => vary(&mut self.blocks, rng, marks),
            _ => vary(&mut self.roots, rng, marks),
        }
    }

    fn cleared(&self) -> Vec<Self> {
        let others = [
            Self { roots: None, ..*self },
            Self { blocks: None, ..*self },
            Self { late_roots: None, ..*self },
            Self { noise: None, ..*self },
            Self { pieces: None, ..*self },
            Self { fetching: false, ..*self },
        ];
        self.when.cleared().map(|when| Self { when, ..*self }).into_iter().chain(others).collect()
    }
}

impl Entry for Rule {
    fn draw(rng: &mut SeededRng) -> Self {
        let mut rule = Self {
            kinds: rng.random_ratio(3, 4).then(|| kinds(None, rng)),
            answer: answer(Answer::Whole, rng),
            wait_ms: number(None, WAITS_MS, rng),
            ..Self::default()
        };
        (0..rng.random_range(0..3)).for_each(|_| rule.mutate(rng));
        rule
    }

    fn mutate(&mut self, rng: &mut SeededRng) {
        match rng.random_range(0..19) {
            0..3 => self.when.mutate(rng),
            3 | 4 => vary(&mut self.kinds, rng, kinds),
            5 => vary(&mut self.items, rng, |old, rng| counts(old, 1_000, rng)),
            6 => vary(&mut self.repeats, rng, |old, rng| counts(old, 30, rng)),
            7 => vary(&mut self.chance, rng, |old, rng| number(old, 1..100, rng)),
            8 | 9 => self.answer = answer(self.answer, rng),
            10..13 => self.wait_ms = number(Some(self.wait_ms), WAITS_MS, rng),
            13 => vary(&mut self.rate, rng, |old, rng| number(old, RATES, rng)),
            14 => vary(&mut self.holding, rng, |old, rng| counts(old, 8, rng)),
            15 => vary(&mut self.keys, rng, percentages),
            16 => self.bare = !self.bare,
            17 => vary(&mut self.padding, rng, |old, rng| number(old, 1..100, rng)),
            _ => vary(&mut self.until, rng, cue),
        }
    }

    fn cleared(&self) -> Vec<Self> {
        let others = [
            Self { kinds: None, ..self.clone() },
            Self { items: None, ..self.clone() },
            Self { repeats: None, ..self.clone() },
            Self { holding: None, ..self.clone() },
            Self { keys: None, ..self.clone() },
            Self { chance: None, ..self.clone() },
            Self { answer: Answer::Whole, ..self.clone() },
            Self { bare: false, ..self.clone() },
            Self { padding: None, ..self.clone() },
            Self { wait_ms: 0, ..self.clone() },
            Self { rate: None, ..self.clone() },
            Self { until: None, ..self.clone() },
        ];
        let whens = self.when.cleared().map(|when| Self { when, ..self.clone() });
        whens.into_iter().chain(others).collect()
    }
}

impl When {
    fn mutate(&mut self, rng: &mut SeededRng) {
        match rng.random_range(0..8) {
            0 | 1 => vary(&mut self.members, rng, percentages),
            2 | 3 => vary(&mut self.progress, rng, percentages),
            4 => vary(&mut self.following, rng, |_, rng| rng.random()),
            5 | 6 => vary(&mut self.requests, rng, |old, rng| counts(old, 50, rng)),
            _ => vary(&mut self.cycle_ms, rng, |old, rng| {
                let (on, off) = old.unzip();
                (number(on, WAITS_MS, rng), number(off, WAITS_MS, rng))
            }),
        }
    }

    fn cleared(self) -> [Self; 5] {
        [
            Self { members: None, ..self },
            Self { progress: None, ..self },
            Self { following: None, ..self },
            Self { requests: None, ..self },
            Self { cycle_ms: None, ..self },
        ]
    }
}

/// Sets an optional field from its old value, or now and then clears it.
fn vary<T>(
    field: &mut Option<T>,
    rng: &mut SeededRng,
    new: impl FnOnce(Option<T>, &mut SeededRng) -> T,
) {
    let old = field.take();
    if old.is_none() || rng.random_ratio(3, 4) {
        *field = Some(new(old, rng));
    }
}

/// Mostly a number near `old`, and otherwise any in `range`, with each doubling equally likely.
fn number(old: Option<u32>, range: Range<u32>, rng: &mut SeededRng) -> u32 {
    match old.filter(|old| range.contains(old) && rng.random_ratio(2, 3)) {
        Some(old) => rng.random_range(old * 2 / 3..=old * 3 / 2 + 1),
        None => spread(range, rng),
    }
}

/// Bounds on a count that is seldom over `most`: an upper one, or a lower one.
fn counts(old: Option<Between>, most: u32, rng: &mut SeededRng) -> Between {
    const UNBOUNDED: u32 = 1_000_000;
    let old_bound = old.map(|Between(least, most)| if least == 0 { most + 1 } else { least });
    let bound = number(old_bound, 1..most, rng).max(1);
    let is_upper = old.map_or(rng.random(), |old| (old.0 == 0) == rng.random_ratio(7, 8));
    if is_upper { Between(0, bound - 1) } else { Between(bound, UNBOUNDED) }
}

/// Bounds on a percentage, which often reach one of its ends.
fn percentages(old: Option<Between>, rng: &mut SeededRng) -> Between {
    let Between(least, most) = old.unwrap_or(Between(0, 100));
    let moved = |bound: u32, rng: &mut SeededRng| match old.is_some() && rng.random() {
        true => bound.saturating_add_signed(rng.random_range(-8..=8)).min(100),
        false => rng.random_range(0..=100),
    };
    let (a, b) = if rng.random() { (moved(least, rng), most) } else { (least, moved(most, rng)) };
    Between(a.min(b), a.max(b))
}

/// The old kinds with one more or one less, and at least one.
fn kinds(old: Option<Vec<Kind>>, rng: &mut SeededRng) -> Vec<Kind> {
    let (old, toggled) = (old.unwrap_or_default(), rng.random_range(0..Kind::ALL.len()));
    let kept = |kind: &Kind| old.contains(kind) != (*kind == Kind::ALL[toggled]);
    let new: Vec<_> = Kind::ALL.into_iter().filter(kept).collect();
    if new.is_empty() { kinds(None, rng) } else { new }
}

fn answer(old: Answer, rng: &mut SeededRng) -> Answer {
    let percent = if let Answer::Percent(percent) = old { Some(percent) } else { None };
    match rng.random_range(0..10) {
        0 | 1 => Answer::Whole,
        2..6 => Answer::Percent(number(percent, 1..4_000, rng)),
        6 | 7 => Answer::Refuse,
        8 => Answer::Ignore,
        _ => Answer::Leave,
    }
}

fn cue(old: Option<Cue>, rng: &mut SeededRng) -> Cue {
    let kinds = [Cue::QuietMs(0), Cue::Repeats(0), Cue::EscapedMs(0)];
    match old.filter(|_| rng.random_ratio(2, 3)).unwrap_or(kinds[rng.random_range(0..3)]) {
        Cue::QuietMs(old) => Cue::QuietMs(number(Some(old), 10..3_000, rng)),
        Cue::Repeats(old) => Cue::Repeats(number(Some(old), 1..30, rng)),
        Cue::EscapedMs(old) => Cue::EscapedMs(number(Some(old), 1..1_000, rng)),
    }
}

fn marks(old: Option<(Mark, Mark)>, rng: &mut SeededRng) -> (Mark, Mark) {
    let (first, last) = old.unwrap_or((Mark::Oldest(0), Mark::Newest(0)));
    match rng.random_range(0..3) {
        0 => (mark(first, rng), last),
        1 => (first, mark(last, rng)),
        _ => (mark(first, rng), mark(last, rng)),
    }
}

fn mark(old: Mark, rng: &mut SeededRng) -> Mark {
    let step = rng.random_range(-2..=2);
    let offset = if rng.random() { step } else { rng.random_range(-MAX_OFFSET..=MAX_OFFSET) };
    match (rng.random_range(0..6), old) {
        (0, _) => Mark::Oldest(offset),
        (1, _) => Mark::Pivot(offset),
        (2, _) => Mark::Newest(offset),
        (_, Mark::Oldest(old)) => Mark::Oldest(old + step),
        (_, Mark::Pivot(old)) => Mark::Pivot(old + step),
        (_, Mark::Newest(old)) => Mark::Newest(old + step),
    }
}
