//! Random strategies, and random changes to them. These are all that the search knows of attacks.

use std::ops::Range;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::strategy::{Answer, Between, Claim, Cue, Kind, Mark, Rule, Strategy, When};
use crate::{Dice, spread};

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
    pub(crate) fn draw(dice: &mut Dice) -> Self {
        Self {
            dialling: *[0, 50, 100].choose(dice).unwrap_or(&0),
            claims: (0..dice.random_range(0..2)).map(|_| Claim::draw(dice)).collect(),
            rules: (0..dice.random_range(1..4)).map(|_| Rule::draw(dice)).collect(),
        }
    }

    /// Makes one change, or with halving odds more. Some take an entry from `other`.
    pub(crate) fn mutate(&mut self, other: &Self, dice: &mut Dice) {
        loop {
            match dice.random_range(0..16) {
                0 => self.dialling = dice.random_range(0..=4) * 25,
                1..5 => mutate_list(&mut self.claims, &other.claims, dice),
                _ => mutate_list(&mut self.rules, &other.rules, dice),
            }
            if dice.random() {
                return;
            }
        }
    }

    /// The one kind of request that its rules are for, if there is just one.
    pub(crate) fn focus(&self) -> Option<Kind> {
        let kinds = self.rules.first()?.kinds.as_ref().filter(|kinds| kinds.len() == 1)?;
        self.rules.iter().all(|rule| rule.kinds.as_ref() == Some(kinds)).then_some(kinds[0])
    }

    /// Turns all its rules on one kind of request.
    pub(crate) fn focus_on(&mut self, kind: Kind) {
        self.rules.iter_mut().for_each(|rule| rule.kinds = Some(vec![kind]));
    }

    /// Every strategy that has one entry, condition or detail less.
    pub(crate) fn simpler(&self) -> Vec<Self> {
        let claims = simpler_lists(&self.claims).map(|claims| Self { claims, ..self.clone() });
        let rules = simpler_lists(&self.rules).map(|rules| Self { rules, ..self.clone() });
        claims.chain(rules).collect()
    }

    /// How many entries, conditions and details it has.
    pub(crate) fn complexity(&self) -> usize {
        self.simpler().len()
    }
}

/// A claim or a rule.
trait Entry: Clone + PartialEq {
    fn draw(dice: &mut Dice) -> Self;
    fn mutate(&mut self, dice: &mut Dice);
    /// Copies of it, each with one field at its default.
    fn cleared(&self) -> Vec<Self>;
}

fn mutate_list<T: Entry>(list: &mut Vec<T>, other: &[T], dice: &mut Dice) {
    let at = dice.random_range(0..list.len().max(1));
    let change = if list.is_empty() { dice.random_range(0..2) } else { dice.random_range(0..10) };
    let added = match change {
        0 => T::draw(dice),
        1 => other.choose(dice).cloned().unwrap_or_else(|| T::draw(dice)),
        2 => {
            let mut copy = list[at].clone();
            copy.mutate(dice);
            copy
        }
        3 => return drop(list.remove(at)),
        _ => return list[at].mutate(dice),
    };
    list.insert(dice.random_range(0..=list.len()), added);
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
    fn draw(dice: &mut Dice) -> Self {
        let mut claim = Self::default();
        (0..dice.random_range(1..4)).for_each(|_| claim.mutate(dice));
        claim
    }

    fn mutate(&mut self, dice: &mut Dice) {
        match dice.random_range(0..4) {
            0 => self.when.mutate(dice),
            1 => vary(&mut self.blocks, dice, marks),
            _ => vary(&mut self.roots, dice, marks),
        }
    }

    fn cleared(&self) -> Vec<Self> {
        let others = [Self { roots: None, ..*self }, Self { blocks: None, ..*self }];
        self.when.cleared().map(|when| Self { when, ..*self }).into_iter().chain(others).collect()
    }
}

impl Entry for Rule {
    fn draw(dice: &mut Dice) -> Self {
        let mut rule = Self {
            kinds: dice.random_ratio(3, 4).then(|| kinds(None, dice)),
            answer: answer(Answer::Whole, dice),
            wait_ms: number(None, WAITS_MS, dice),
            ..Self::default()
        };
        (0..dice.random_range(0..3)).for_each(|_| rule.mutate(dice));
        rule
    }

    fn mutate(&mut self, dice: &mut Dice) {
        match dice.random_range(0..19) {
            0..3 => self.when.mutate(dice),
            3 | 4 => vary(&mut self.kinds, dice, kinds),
            5 => vary(&mut self.items, dice, |old, dice| counts(old, 1_000, dice)),
            6 => vary(&mut self.repeats, dice, |old, dice| counts(old, 30, dice)),
            7 => vary(&mut self.chance, dice, |old, dice| number(old, 1..100, dice)),
            8 | 9 => self.answer = answer(self.answer, dice),
            10..13 => self.wait_ms = number(Some(self.wait_ms), WAITS_MS, dice),
            13 => vary(&mut self.rate, dice, |old, dice| number(old, RATES, dice)),
            14 => vary(&mut self.holding, dice, |old, dice| counts(old, 8, dice)),
            15 => vary(&mut self.keys, dice, percentages),
            16 => self.bare = !self.bare,
            17 => vary(&mut self.padding, dice, |old, dice| number(old, 1..100, dice)),
            _ => vary(&mut self.until, dice, cue),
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
    fn mutate(&mut self, dice: &mut Dice) {
        match dice.random_range(0..8) {
            0 | 1 => vary(&mut self.members, dice, percentages),
            2 | 3 => vary(&mut self.progress, dice, percentages),
            4 => vary(&mut self.following, dice, |_, dice| dice.random()),
            5 | 6 => vary(&mut self.requests, dice, |old, dice| counts(old, 50, dice)),
            _ => vary(&mut self.cycle_ms, dice, |old, dice| {
                let (on, off) = old.unzip();
                (number(on, WAITS_MS, dice), number(off, WAITS_MS, dice))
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
fn vary<T>(field: &mut Option<T>, dice: &mut Dice, new: impl FnOnce(Option<T>, &mut Dice) -> T) {
    let old = field.take();
    if old.is_none() || dice.random_ratio(3, 4) {
        *field = Some(new(old, dice));
    }
}

/// Mostly a number near `old`, and otherwise any in `range`, with each doubling equally likely.
fn number(old: Option<u32>, range: Range<u32>, dice: &mut Dice) -> u32 {
    match old.filter(|old| range.contains(old) && dice.random_ratio(2, 3)) {
        Some(old) => dice.random_range(old * 2 / 3..=old * 3 / 2 + 1),
        None => spread(range, dice),
    }
}

/// Bounds on a count that is seldom over `most`: an upper one, or a lower one.
fn counts(old: Option<Between>, most: u32, dice: &mut Dice) -> Between {
    const UNBOUNDED: u32 = 1_000_000;
    let old_bound = old.map(|Between(least, most)| if least == 0 { most + 1 } else { least });
    let bound = number(old_bound, 1..most, dice).max(1);
    let is_upper = old.map_or(dice.random(), |old| (old.0 == 0) == dice.random_ratio(7, 8));
    if is_upper { Between(0, bound - 1) } else { Between(bound, UNBOUNDED) }
}

/// Bounds on a percentage, which often reach one of its ends.
fn percentages(old: Option<Between>, dice: &mut Dice) -> Between {
    let Between(least, most) = old.unwrap_or(Between(0, 100));
    let moved = |bound: u32, dice: &mut Dice| match old.is_some() && dice.random() {
        true => bound.saturating_add_signed(dice.random_range(-8..=8)).min(100),
        false => dice.random_range(0..=100),
    };
    let (a, b) =
        if dice.random() { (moved(least, dice), most) } else { (least, moved(most, dice)) };
    Between(a.min(b), a.max(b))
}

/// The old kinds with one more or one less, and at least one.
fn kinds(old: Option<Vec<Kind>>, dice: &mut Dice) -> Vec<Kind> {
    let (old, toggled) = (old.unwrap_or_default(), dice.random_range(0..Kind::ALL.len()));
    let kept = |kind: &Kind| old.contains(kind) != (*kind == Kind::ALL[toggled]);
    let new: Vec<_> = Kind::ALL.into_iter().filter(kept).collect();
    if new.is_empty() { kinds(None, dice) } else { new }
}

fn answer(old: Answer, dice: &mut Dice) -> Answer {
    let percent = if let Answer::Percent(percent) = old { Some(percent) } else { None };
    match dice.random_range(0..10) {
        0 | 1 => Answer::Whole,
        2..6 => Answer::Percent(number(percent, 1..4_000, dice)),
        6 | 7 => Answer::Refuse,
        8 => Answer::Ignore,
        _ => Answer::Leave,
    }
}

fn cue(old: Option<Cue>, dice: &mut Dice) -> Cue {
    let kinds = [Cue::QuietMs(0), Cue::Repeats(0), Cue::EscapedMs(0)];
    match old.filter(|_| dice.random_ratio(2, 3)).unwrap_or(kinds[dice.random_range(0..3)]) {
        Cue::QuietMs(old) => Cue::QuietMs(number(Some(old), 10..3_000, dice)),
        Cue::Repeats(old) => Cue::Repeats(number(Some(old), 1..30, dice)),
        Cue::EscapedMs(old) => Cue::EscapedMs(number(Some(old), 1..1_000, dice)),
    }
}

fn marks(old: Option<(Mark, Mark)>, dice: &mut Dice) -> (Mark, Mark) {
    let (first, last) = old.unwrap_or((Mark::Oldest(0), Mark::Newest(0)));
    match dice.random_range(0..3) {
        0 => (mark(first, dice), last),
        1 => (first, mark(last, dice)),
        _ => (mark(first, dice), mark(last, dice)),
    }
}

fn mark(old: Mark, dice: &mut Dice) -> Mark {
    let step = dice.random_range(-2..=2);
    let offset = if dice.random() { step } else { dice.random_range(-MAX_OFFSET..=MAX_OFFSET) };
    match (dice.random_range(0..6), old) {
        (0, _) => Mark::Oldest(offset),
        (1, _) => Mark::Pivot(offset),
        (2, _) => Mark::Newest(offset),
        (_, Mark::Oldest(old)) => Mark::Oldest(old + step),
        (_, Mark::Pivot(old)) => Mark::Pivot(old + step),
        (_, Mark::Newest(old)) => Mark::Newest(old + step),
    }
}
