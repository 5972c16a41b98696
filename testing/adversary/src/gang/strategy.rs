//! What a gang does, as plain data that can be printed, read back and mutated.
//!
//! A strategy is two lists in which the first entry that matches applies: claims say what a member
//! announces, and rules say what it does about a request. Where nothing matches, it is honest.
//! Conditions speak only of what a peer can see on the wire, so no strategy depends on how the
//! engine schedules. `docs/testing/gangs.md` describes the TOML form.

use std::fmt;
use std::str::FromStr;

use larkspur_wire::Request;
use serde::{Deserialize, Serialize};

/// All that a gang does to one victim.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Strategy {
    /// The percentage of the members that dial the victim as soon as it starts. The others wait to
    /// be dialled.
    pub(crate) dialling: u32,
    pub(crate) claims: Vec<Claim>,
    pub(crate) rules: Vec<Rule>,
}

/// The numbers from the first to the second, inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Between(pub(crate) u32, pub(crate) u32);

/// Which members an entry is for, and at what times. A condition that is left out always holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct When {
    /// The member's position in the gang, from 0 to 99.
    pub(crate) members: Option<Between>,
    /// The percentage of the state that the victim has.
    pub(crate) progress: Option<Between>,
    /// Whether the victim has ever announced a root of its own.
    pub(crate) following: Option<bool>,
    /// How many requests the member has had on this connection.
    pub(crate) requests: Option<Between>,
    /// A cycle: so many milliseconds on, and then so many off.
    pub(crate) cycle_ms: Option<(u32, u32)>,
}

/// What a member says that it has. What is left out, it announces honestly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Claim {
    pub(crate) when: When,
    /// The first and last root. If the last comes before the first, it claims none.
    pub(crate) roots: Option<(Mark, Mark)>,
    /// The first and last block, likewise.
    pub(crate) blocks: Option<(Mark, Mark)>,
    /// It poses as a joiner at this pivot, with every piece. A victim takes it for one while it claims no root.
    pub(crate) pieces: Option<Mark>,
    /// It then says only that it is fetching those pieces.
    pub(crate) fetching: bool,
    /// It passes headers on this many roots late, and says that it has nothing newer.
    pub(crate) late_roots: Option<u32>,
    /// Every so many milliseconds it sends a header of unknown validators, with so many signatures.
    pub(crate) noise: Option<(u32, u32)>,
}

/// A block number, as an offset from one that moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Mark {
    /// From the oldest root of the window.
    Oldest(i32),
    /// From the root that the victim last asked about.
    Pivot(i32),
    /// From the newest root.
    Newest(i32),
}

/// What a member does about the requests that match.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Rule {
    pub(crate) when: When,
    /// What the request is for.
    pub(crate) kinds: Option<Vec<Kind>>,
    /// How many storage trees, codes, nodes or blocks it names. A range of accounts counts as one.
    pub(crate) items: Option<Between>,
    /// Where among the accounts it starts, from 0 to 99. Only ranges match.
    pub(crate) keys: Option<Between>,
    /// How many recent requests have asked for the same work.
    pub(crate) repeats: Option<Between>,
    /// How many requests of its kind and root, but for other work, the gang is keeping waiting.
    pub(crate) holding: Option<Between>,
    /// The percentage of such requests that the rule is for, drawn at random.
    pub(crate) chance: Option<u32>,

    pub(crate) answer: Answer,
    /// Whether accounts come without the storage that lark/1 lets them bring along.
    pub(crate) bare: bool,
    /// How many true but needless nodes it adds to a range's proof.
    pub(crate) padding: Option<u32>,
    /// How long it waits before it does so.
    pub(crate) wait_ms: u32,
    /// It also waits as long as the answer would take at this many bytes a second.
    pub(crate) rate: Option<u32>,
    /// What ends the wait early.
    pub(crate) until: Option<Cue>,
}

/// The kinds of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A range of accounts.
    Accounts,
    /// Ranges of slots.
    Storage,
    /// Code blobs.
    Codes,
    /// Either of the requests with which a node heals.
    Nodes,
    /// Blocks or handovers.
    Blocks,
}

/// What a member sends. None of these can be shown to be a lie on arrival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Answer {
    /// What an honest peer would.
    #[default]
    Whole,
    /// About this percentage of that, and at least one item. Over 100, a range goes on past its end.
    Percent(u32),
    /// It says that it lacks the data.
    Refuse,
    /// It never answers.
    Ignore,
    /// It disconnects, and dials the victim again.
    Leave,
    /// Diffs that cannot be judged, or handovers of another history. To other requests, the truth.
    Junk,
}

/// Something that the victim does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Cue {
    /// It has made no request for this many milliseconds, so all else may be waiting for this one.
    QuietMs(u32),
    /// It has repeated its request for this work so often. All who hold the work let go at once.
    Repeats(u32),
    /// It has asked an honest peer for the same work, and this many milliseconds have passed.
    EscapedMs(u32),
}

impl Strategy {
    /// What the lab's gangs do unless a scenario says otherwise.
    pub fn of_the_lab() -> Self {
        include_str!("../../strategies/lab.toml").parse().expect("a test reads it")
    }

    /// Keeps the gang honest for as long as its victim is joining.
    pub fn wait_until_following(&mut self) {
        self.claims.retain_mut(|claim| *claim.when.following.get_or_insert(true));
        self.rules.retain_mut(|rule| *rule.when.following.get_or_insert(true));
    }
}

impl Between {
    /// Whether `number` is within `bounds`, if there are any.
    pub(crate) fn admits(bounds: Option<Self>, number: u32) -> bool {
        bounds.is_none_or(|Self(least, most)| (least..=most).contains(&number))
    }
}

impl Kind {
    /// Every kind.
    pub const ALL: [Self; 5] =
        [Self::Accounts, Self::Storage, Self::Codes, Self::Nodes, Self::Blocks];

    /// The kind of `request`, and how many items it names.
    pub fn of(request: &Request) -> (Self, u32) {
        match request {
            Request::GetAccountRange { .. } => (Self::Accounts, 1),
            Request::GetStorageRanges { accounts, .. } => (Self::Storage, accounts.len() as u32),
            Request::GetPiece { node, .. } if node.tree.account().is_none() => (Self::Accounts, 1),
            Request::GetPiece { .. } => (Self::Storage, 1),
            Request::GetTrees { trees, .. } => (Self::Storage, trees.len() as u32),
            Request::GetNodes { nodes, .. } => (Self::Nodes, nodes.len() as u32),
            Request::GetOutlines { paths, .. } => (Self::Nodes, paths.len() as u32),
            Request::GetByteCodes { hashes, .. } => (Self::Codes, hashes.len() as u32),
            Request::GetTrieNodes { paths, .. } => (Self::Nodes, paths.len() as u32),
            Request::GetTrieDiffs { sketches, .. } | Request::GetNamedDiffs { sketches, .. } => {
                (Self::Nodes, sketches.len() as u32)
            }
            Request::GetBlocks { count, .. } => (Self::Blocks, *count),
            Request::GetAccessLists { hashes, .. } => (Self::Blocks, hashes.len() as u32),
            // A node that lacks a handover or a link can take no block, so a gang treats them alike.
            Request::GetChunks { .. }
            | Request::GetAncestors { .. }
            | Request::GetTip { .. }
            | Request::GetHandovers { .. } => (Self::Blocks, 1),
        }
    }
}

impl FromStr for Strategy {
    type Err = toml::de::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        toml::from_str(text)
    }
}

/// TOML with one line for each claim and rule, and without what has its default value.
impl fmt::Display for Strategy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "dialling = {}", self.dialling)?;
        write_list(f, "claims", &self.claims)?;
        write_list(f, "rules", &self.rules)
    }
}

fn write_list<T: Serialize + Default>(
    f: &mut fmt::Formatter<'_>,
    name: &str,
    entries: &[T],
) -> fmt::Result {
    if entries.is_empty() {
        return Ok(());
    }
    let table = |entry: &T| toml::Table::try_from(entry).map_err(|_| fmt::Error);
    let defaults = table(&T::default())?;
    writeln!(f, "{name} = [")?;
    for entry in entries {
        let mut fields = table(entry)?;
        fields.retain(|key, value| defaults.get(key) != Some(value));
        writeln!(f, "  {},", toml::Value::Table(fields))?;
    }
    writeln!(f, "]")
}
