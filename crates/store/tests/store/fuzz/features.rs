//! What one seed tries. About half of all features are off, and the rest have a random strength.

use larkspur_store::Options;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(super) fn pick<T: Copy>(rng: &mut ChaCha8Rng, choices: &[T]) -> T {
    *choices.choose(rng).unwrap()
}

/// How often something happens, of the times that it could.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Chance(f64);

impl Chance {
    fn draw(rng: &mut ChaCha8Rng, strengths: &[f64]) -> Self {
        Self(if rng.random() { pick(rng, strengths) } else { 0.0 })
    }

    pub(super) fn hits(self, rng: &mut ChaCha8Rng) -> bool {
        rng.random_bool(self.0)
    }
}

/// Where keys lie.
#[derive(Clone, Copy, Debug)]
pub(super) enum Keys {
    Hashed,
    /// Most share a prefix of any length with another.
    Clustered,
    /// They differ only in their last nibbles, so that nodes are embedded.
    Dense,
    /// Each of their first nibbles has one of two values.
    Binary,
    /// Nearly all have the same first nibble.
    Lopsided,
}

/// What blocks do.
#[derive(Clone, Debug)]
pub(super) struct Workload {
    pub keys: Keys,
    pub value_bytes: Vec<usize>,
    /// How many accounts have trees that grow large, and how often a block changes each.
    pub contracts: usize,
    pub contract_share: f64,
    /// About the most slots of a tree. The model hashes all of one for every change.
    pub max_leaves: usize,
    /// The most accounts that one block adds.
    pub new_accounts: usize,
    pub shrink: Chance,
    pub wipe: Chance,
    pub destroy: Chance,
    pub code: Chance,
    pub small_trees: Chance,
    pub purge_accounts: Chance,
    /// Rewrites one unrelated tree, which makes the store old.
    pub churn: Chance,
    /// Leaves a tree only what lies under one prefix. Only [`Features::draw_with_pruning`] has it.
    pub prune: Option<Chance>,
}

/// What happens to a store while it is closed.
#[derive(Clone, Copy, Debug)]
pub(super) enum Harm {
    FlipBit,
    ZeroSector,
    BadSector,
    Truncate,
    LoseFile,
    LoseSnapshot,
    LoseTailAndMark,
    SnapshotOfBackup,
}

#[derive(Clone, Debug)]
pub(super) struct Features {
    pub options: Options,
    pub workload: Workload,
    pub steps: usize,
    pub readers: usize,
    /// Whether nothing seems to be cached. Only [`Features::draw_cold`] has it.
    pub is_cold: bool,

    // At each step.
    pub heal: Chance,
    pub roll_forward: Chance,
    pub replay: Chance,
    pub batch_blocks: Chance,
    pub maintain_before_commit: Chance,
    pub idle: Chance,
    pub reclaim: Chance,
    pub backup: Chance,
    pub keep_view: Chance,
    pub scrub: Chance,
    pub restart: Chance,
    /// Harm to the files while the store is open. Only [`Features::draw_with_rot`] has it.
    pub rot: Option<Chance>,
    /// Blocks on trial, and heals that are rolled back. Only [`Features::draw_with_trials`] has them.
    pub trial: Option<Chance>,
    /// Blocks over a base that a heal has replaced. Only [`Features::draw_with_unchecked_blocks`] has them.
    pub unchecked: Option<Chance>,

    // At each opening.
    /// Another size for pages, for which those on disk are too large or too small. Only
    /// [`Features::draw_with_pruning`] has it.
    pub resize: Option<Chance>,
    /// It is opened from a copy that nobody has synced. Only [`Features::draw_with_restores`] has it.
    pub restore: Option<Chance>,
    pub power_cut: Chance,
    pub failing_call: Chance,
    pub read_outage: Chance,
    pub full_disk: Chance,
    pub skip_scrub: Chance,
    /// Whether damage that a step meets is mended, where otherwise the store is closed and repaired.
    pub mend: Chance,
    pub twin: Chance,
    pub harm: Chance,
    pub harms: Vec<Harm>,
}

pub(super) const PAGE_SIZES: &[usize] = &[300, 1_200, 4_096, 12_000, 32 << 10];

const RARE: &[f64] = &[0.02, 0.1];
const ANY: &[f64] = &[0.05, 0.2, 0.6];
const OFTEN: &[f64] = &[0.3, 0.9];

impl Features {
    pub(super) fn draw(seed: u64) -> Self {
        use Harm::*;
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let harms = [
            FlipBit,
            ZeroSector,
            BadSector,
            Truncate,
            LoseFile,
            LoseSnapshot,
            LoseTailAndMark,
            SnapshotOfBackup,
        ];
        let mut features = Self {
            options: options(rng),
            workload: Workload::draw(rng),
            steps: pick(rng, &[60, 200, 400]),
            readers: pick(rng, &[0, 0, 1, 2]),
            heal: Chance::draw(rng, ANY),
            roll_forward: Chance::draw(rng, ANY),
            replay: Chance::draw(rng, ANY),
            batch_blocks: Chance::draw(rng, ANY),
            maintain_before_commit: Chance::draw(rng, OFTEN),
            idle: Chance::draw(rng, ANY),
            reclaim: Chance::draw(rng, RARE),
            backup: Chance::draw(rng, RARE),
            keep_view: Chance::draw(rng, ANY),
            restart: Chance(pick(rng, &[0.0, 0.02, 0.05, 0.2])),
            is_cold: false,
            rot: None,
            trial: None,
            unchecked: None,
            resize: None,
            restore: None,
            power_cut: Chance::draw(rng, OFTEN),
            failing_call: Chance::draw(rng, ANY),
            read_outage: Chance::draw(rng, ANY),
            full_disk: Chance::draw(rng, ANY),
            skip_scrub: Chance::draw(rng, OFTEN),
            twin: Chance::draw(rng, ANY),
            harm: Chance::draw(rng, ANY),
            harms: some_of(rng, &harms),
            mend: Chance::draw(rng, &[1.0]),
            scrub: Chance::draw(rng, ANY),
        };
        if rng.random_ratio(1, 4) {
            features.options.write_bytes = features.options.page_bytes * pick(rng, &[1, 10]);
        }
        features
    }

    /// The same for a store whose files rot while it is open, and which mends that.
    pub(super) fn draw_with_rot(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(3);
        let rot = Some(Chance(pick(rng, &[0.02, 0.1, 0.2])));
        Self { rot, mend: Chance(1.0), ..Self::draw(seed) }
    }

    /// Either of those, for a store that is given blocks on trial.
    pub(super) fn draw_with_trials(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(4);
        let rest =
            if rng.random_ratio(1, 4) { Self::draw_with_rot(seed) } else { Self::draw(seed) };
        Self { trial: Some(Chance(pick(rng, ANY))), ..rest }
    }

    /// The last, for a store whose heals often replace its base, and which is given blocks then.
    pub(super) fn draw_with_unchecked_blocks(seed: u64) -> Self {
        let mut features = Self::draw_with_trials(seed);
        (features.heal, features.reclaim) = (Chance(0.6), Chance(0.2));
        Self { unchecked: Some(Chance(0.5)), trial: Some(Chance(0.05)), steps: 100, ..features }
    }

    /// The same as the first, for a store in which branches that are small enough to merge lose all their
    /// siblings. Otherwise only compaction makes such a branch, and seldom.
    pub(super) fn draw_with_pruning(seed: u64) -> Self {
        let mut features = Self::draw(seed);
        features.workload.prune = Some(Chance(0.3));
        Self { resize: Some(Chance(1.0)), restart: Chance(0.3), steps: 100, ..features }
    }

    /// Any of those, for a store that is often moved by a plain copy, and loses its power soon after.
    pub(super) fn draw_with_restores(seed: u64) -> Self {
        let often = Chance(0.5);
        Self {
            restore: Some(often),
            power_cut: often,
            restart: Chance(0.3),
            steps: 60,
            ..Self::draw(seed)
        }
    }

    /// Any of those, for a store that holds deltas in memory, folds them, and gathers its pages.
    pub(super) fn draw_cold(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(9);
        let draws =
            [Self::draw, Self::draw_with_rot, Self::draw_with_trials, Self::draw_with_little_slack];
        let mut features = pick(rng, &draws)(seed);
        // Compaction has the first part.
        features.options.delta_bytes = 9 * features.options.file_bytes as usize
            + pick(rng, &[50_000, 200_000, 1 << 20, 1 << 30]);
        Self { is_cold: true, ..features }
    }

    /// Any of those, for a store that is at its size limit. Its blocks are sparing, its branches are joined
    /// before them, and it is repacked again and again.
    pub(super) fn draw_with_little_slack(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(5);
        let draws = [Self::draw_with_trials, Self::draw_with_pruning, Self::draw_with_rot];
        let mut features = pick(rng, &draws)(seed);
        features.options.slack_bytes = features.options.page_bytes as u64 * pick(rng, &[0, 1, 4]);
        features.workload.prune = Some(Chance(pick(rng, &[0.1, 0.3])));
        Self { steps: 100, ..features }
    }
}

impl Workload {
    fn draw(rng: &mut ChaCha8Rng) -> Self {
        use Keys::*;
        Self {
            keys: pick(rng, &[Hashed, Clustered, Dense, Binary, Lopsided]),
            value_bytes: some_of(rng, &[1, 2, 8, 20, 31, 32]),
            contracts: pick(rng, &[1, 3, 8]),
            contract_share: pick(rng, &[0.1, 0.3, 1.0]),
            max_leaves: pick(rng, &[100, 100, 300, 700, 2_000]),
            new_accounts: pick(rng, &[1, 1, 10, 100]),
            shrink: Chance(pick(rng, &[0.0, 0.2, 0.5, 0.7])),
            wipe: Chance::draw(rng, RARE),
            destroy: Chance::draw(rng, RARE),
            code: Chance::draw(rng, ANY),
            small_trees: Chance::draw(rng, ANY),
            purge_accounts: Chance::draw(rng, RARE),
            churn: Chance::draw(rng, OFTEN),
            prune: None,
        }
    }
}

fn options(rng: &mut ChaCha8Rng) -> Options {
    let (page_bytes, usual) = (pick(rng, PAGE_SIZES), Options::default());
    Options {
        network: 1,
        retained_roots: pick(rng, &[1, 2, 6, 24]),
        history_bytes: pick(rng, &[40_000, usual.history_bytes, usual.history_bytes]),
        page_bytes,
        file_bytes: (page_bytes as u64 * pick(rng, &[1, 4, 16])).max(2_000),
        slack_bytes: pick(rng, &[page_bytes as u64 * 50, usual.slack_bytes]),
        heal_bytes: pick(rng, &[0, 20_000, usual.heal_bytes]),
        ..usual
    }
}

/// At least one of `all`.
fn some_of<T: Copy>(rng: &mut ChaCha8Rng, all: &[T]) -> Vec<T> {
    let count = rng.random_range(1..=all.len());
    all.choose_multiple(rng, count).copied().collect()
}
