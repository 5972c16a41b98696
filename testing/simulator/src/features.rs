//! Swarm testing: each seed switches on a random subset of all features, at random strengths.
//!
//! Defects lie between features that are only tested apart, and a feature that is always on hides the
//! states that only its absence reaches. So no feature excludes another, and each draws from a stream
//! of its own: leaving one out changes nothing else about a seed.

use std::time::Duration;

use clap::ValueEnum;
use larkspur_adversary::{Behaviour, SeededRng, spread};
use larkspur_simfs::Survives;
use larkspur_store::Options;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::millis;
use crate::setup::{BAD, Fault, Kind, PeerSetup, Setup, own_rng};
use crate::signers::Signers;

/// The streams below this belong to [`Setup::plain`].
const FIRST_STREAM: u64 = 100;

/// Something that a simulated network may have. New ones go at the end, to keep the others' streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum Feature {
    /// The run lasts hundreds of roots, so that its stores are compacted many times
    Aged,
    /// Some trees grow and shrink to ever new sizes
    Tides,
    /// Most values have one of two lengths
    ValueLengths,
    /// Some code is larger than a request
    LargeCodes,
    /// Joiners get unsigned headers from a root source, which may reorganise
    RootSource,
    /// The validators hand over, and sign second histories once they have retired
    Handovers,
    /// The validators sign headers with impossible times
    WrongTimes,
    /// The validators sign a second header for a number, and go on from that
    Equivocation,
    /// The first joiner is handed each block, as a validator's node is
    Submissions,
    /// No honest peer has blocks, so followers heal
    NoBlocks,
    /// Some peers play a random strategy together
    Gang,
    /// Some peers change the structure of true replies
    Reshapers,
    /// There is little memory for held roots and for blocks
    TightMemory,
    /// Joiners are killed, or stopped cleanly
    Restarts,
    /// Joiners lose power, also in the middle of writes
    PowerLosses,
    /// Single calls to the disk fail, or a few reads in a row
    IoErrors,
    /// Files rot, after a crash or at rest
    Rot,
    /// Joiners are backed up again and again
    Backups,
    /// Joiners' clocks are set wrongly for a while
    WrongClocks,
    /// The bound on a store's size is as near as it is for a large state
    TightDisk,
    /// There are dozens of peers, of which up to a third are bad, near and fast
    Crowd,
    /// Some peers pass news on late, or send bytes that prove nothing
    Freeloaders,
    /// Joiners have fewer places than there are peers
    FewPlaces,
    /// Sectors go bad under a running node
    BadSectors,
    /// Disks have little room left for a while
    NearlyFull,
    /// Joiners are started from their backups
    Restores,
    /// The state is large for the links, so that a download lasts many roots and meets the faults
    LongJoin,
    /// Some peers look for a lie that has the true hash, and tell no other
    Grinders,
    /// Pages have the size that a real node's have
    RealPages,
    /// Replies are large and come at once, so that writes bypass the page cache
    BulkWrites,
    /// The first joiner is backed up every few roots, from its start to the calm
    ScheduledBackups,
    /// The window has up to as many roots as a real network's
    LongWindow,
    /// The first joiner is stopped again and again from its start, each time after a few checkpoints
    StoppedJoin,
    /// There is little memory for messages, and bad peers fill it with ones that they never finish
    UnfinishedMessages,
    /// The gossip of bad peers takes long to check, and overdraws the budget of processor time
    CostlyGossip,
    /// The bad peers share a few subnets and hosts
    SharedAddresses,
    /// The chain stands still, or the honest peers are gone, for about as long as a root is fresh
    Standstills,
    /// Until the calm each block changes dozens of leaves, so that even a short run leaves much garbage
    BusyBlocks,
    /// One tree grows with every block, so that its pages split again and again
    Growth,
    /// Misdated headers turn up a few roots late, when their signers may have retired
    LateStrays,
    /// The validators go back a few blocks, as after a rollback of their machines, and sign a second chain
    GoingBack,
}

impl Setup {
    /// A plain network with the features that `seed` draws, except those that are `left_out`.
    pub(crate) fn draw(seed: u64, left_out: &[Feature]) -> Self {
        let mut setup = Self::plain(seed);
        (setup.root_source, setup.reorganises, setup.signers) = (false, false, Signers::ONE);
        setup.peers.retain(|peer| !peer.is_in_gang());
        setup.peers[0].lark = true;
        let rng = &mut own_rng(seed, FIRST_STREAM);
        let share = *[0.1, 0.25, 0.5].choose(rng).expect("there is a choice");
        if rng.random() {
            setup.faults.clear();
        }
        for (stream, feature) in (FIRST_STREAM + 1..).zip(Feature::value_variants()) {
            let rng = &mut own_rng(seed, stream);
            if rng.random_bool(share) && !left_out.contains(feature) {
                setup.features.push(*feature);
                setup.add(*feature, rng);
            }
        }
        if setup.is_distant() {
            setup.make_distant();
        }
        if setup.is_lonely() {
            setup.make_lonely();
        }
        if setup.is_courted() {
            setup.make_courted();
        }
        if setup.is_wide() {
            setup.make_wide();
        }
        // A source that renumbers its blocks needs peers that speak only snap/1, which has no numbers.
        setup.peers.iter_mut().for_each(|peer| peer.lark &= !setup.reorganises);
        setup
    }

    fn add(&mut self, feature: Feature, rng: &mut SeededRng) {
        match feature {
            Feature::Aged => {
                self.calm = self.calm.max(self.root_interval * spread(60..400, rng));
                self.shape.accounts = self.shape.accounts.min(200);
                self.shape.giant_slots = self.shape.giant_slots.min(400);
            }
            Feature::Tides => self.shape.tide_leaves = spread(20..800, rng),
            Feature::ValueLengths => self.shape.value_bytes = Some([(); 2].map(|()| length(rng))),
            Feature::LargeCodes => self.shape.code_bytes = spread(1_000..12_000, rng),
            Feature::RootSource => (self.root_source, self.reorganises) = (true, rng.random()),
            Feature::Handovers => self.signers.add_handovers(rng),
            Feature::WrongTimes => self.signers.misdate = true,
            Feature::Equivocation => {
                self.signers.equivocations = 1.0 / f64::from(spread(3..30, rng))
            }
            Feature::GoingBack => self.signers.rollbacks = 1.0 / f64::from(spread(8..60, rng)),
            Feature::Submissions => self.submits = true,
            Feature::NoBlocks => self.peers.iter_mut().for_each(|peer| peer.has_blocks = false),
            Feature::Gang => {
                self.add_gang(rng);
                (0..rng.random_range(0..3)).for_each(|_| self.gang.freeload(rng));
            }
            Feature::Reshapers => {
                self.peers
                    .extend(vec![self.fast_peer(Behaviour::Reshaper); spread(2..12, rng) as usize]);
            }
            Feature::TightMemory => {
                self.store.history_bytes = spread(1_000..200_000, rng) as usize;
                self.block_cache_bytes = spread(100_000..1_000_000, rng) as usize;
                self.store.write_bytes = spread(2_000..200_000, rng) as usize;
            }
            Feature::TightDisk => {
                // Smaller pages are mostly their own headers.
                self.store.page_bytes = self.store.page_bytes.max(4_000);
                self.store.heal_bytes = self.store.heal_bytes.min(50_000);
                self.store.slack_bytes =
                    self.store.file_bytes * 8 + u64::from(spread(100_000..400_000, rng));
            }
            Feature::Crowd => self.add_crowd(rng),
            Feature::Freeloaders => {
                let behaviour = either(Behaviour::Laggard, Behaviour::Waster, rng);
                self.peers.extend(vec![self.fast_peer(behaviour); spread(1..12, rng) as usize]);
            }
            Feature::FewPlaces => self.max_peers = spread(2..16, rng) as usize,
            Feature::Restarts => {
                self.add_faults(12, rng, |rng| either(Kind::Kill, Kind::Restart, rng))
            }
            Feature::PowerLosses => self.add_faults(12, rng, |rng| {
                let survives =
                    [Survives::None, Survives::Some, Survives::All][rng.random_range(0..3)];
                either(
                    Kind::PowerLoss,
                    Kind::CrashInWrite((spread(1..30, rng) - 1).into(), survives),
                    rng,
                )
            }),
            Feature::IoErrors => self.add_faults(20, rng, |rng| {
                let after = (spread(1..300, rng) - 1).into();
                either(Kind::IoError(after), Kind::ReadErrors(after, spread(1..4, rng).into()), rng)
            }),
            Feature::Rot => {
                self.add_faults(4, rng, |rng| either(Kind::BitRot, Kind::RotAtRest, rng))
            }
            Feature::BadSectors => self.add_faults(5, rng, |_| Kind::BadSector),
            Feature::NearlyFull => {
                self.add_faults(6, rng, |rng| Kind::NearlyFull(spread(1..100_000, rng).into()))
            }
            Feature::Restores => {
                self.add_faults(12, rng, |rng| either(Kind::Backup, Kind::Restore, rng))
            }
            Feature::LongJoin => self.lengthen_join(rng),
            Feature::Grinders => {
                self.peers
                    .extend(vec![self.fast_peer(Behaviour::Grinder); spread(1..4, rng) as usize]);
            }
            Feature::RealPages => self.store.page_bytes = Options::default().page_bytes,
            Feature::BulkWrites => self.add_bulk_writes(rng),
            Feature::ScheduledBackups => self.schedule_backups(rng),
            Feature::LongWindow => {
                let (short, long) = (self.store.retained_roots, spread(24..129, rng));
                self.store.retained_roots = long;
                for peer in self.peers.iter_mut().filter(|peer| peer.window == short) {
                    peer.window = long;
                }
            }
            Feature::StoppedJoin => self.add_early_stops(rng),
            Feature::UnfinishedMessages => self.add_unfinished_messages(rng),
            Feature::CostlyGossip => self.bad_gossip_time = millis(5..500, rng),
            Feature::SharedAddresses => {
                self.bad_addresses = Some((spread(1..5, rng) as usize, spread(1..9, rng) as usize));
            }
            Feature::Standstills => self.add_standstills(rng),
            Feature::BusyBlocks => self.shape.busy_changes = spread(16..128, rng),
            Feature::Growth => self.shape.growth_leaves = spread(4..64, rng),
            Feature::LateStrays => self.signers.late_roots = spread(1..8, rng) as usize,
            Feature::Backups => self.add_faults(30, rng, |_| Kind::Backup),
            Feature::WrongClocks => self.add_faults(4, rng, |rng| {
                Kind::WrongClock(i64::from(spread(100..60_000, rng)) * either(1, -1, rng))
            }),
        }
    }

    fn lengthen_join(&mut self, rng: &mut SeededRng) {
        self.shape.accounts += spread(200..800, rng);
        self.shape.changes *= rng.random_range(1..4);
        self.checkpoint_bytes = self.checkpoint_bytes.min(spread(32_000..200_000, rng) as usize);
        let rate = spread(30_000..60_000, rng);
        self.peers
            .iter_mut()
            .for_each(|peer| peer.bytes_per_second = peer.bytes_per_second.min(rate));
    }

    fn schedule_backups(&mut self, rng: &mut SeededRng) {
        let (period, kind) = (self.root_interval * spread(4..40, rng), Kind::Backup);
        let times = (1..).map(|nth| self.joiners[0] + period * nth);
        let backup = |at| Fault { at, lasts: Duration::ZERO, joiner: 0, kind };
        self.faults.extend(times.take_while(|at| *at < self.calm).map(backup));
    }

    fn add_bulk_writes(&mut self, rng: &mut SeededRng) {
        // What counts as a large write follows from the size of a page.
        if !self.features.iter().any(|it| matches!(it, Feature::TightDisk | Feature::RealPages)) {
            self.store.page_bytes = 150;
        }
        self.shape.accounts += spread(100..300, rng);
        self.max_request_bytes = spread(40_000..200_000, rng) as usize;
        self.checkpoint_bytes = self.checkpoint_bytes.max(spread(1 << 20..4 << 20, rng) as usize);
        let (joiner, at) = (0, self.joiners[0] + millis(1..2_000, rng));
        let kind = Kind::NearlyFull(spread(10_000..200_000, rng).into());
        if at < self.calm {
            let lasts = millis(100..3_000, rng).min(self.calm - at);
            self.faults.push(Fault { at, lasts, joiner, kind });
        }
    }

    fn add_early_stops(&mut self, rng: &mut SeededRng) {
        self.checkpoint_interval = millis(500..1_000, rng);
        let mut at = self.joiners[0];
        for _ in 0..rng.random_range(1..5) {
            at += self.checkpoint_interval.mul_f64(rng.random_range(1.0..8.0));
            let (lasts, kind) = (millis(10..1_000, rng), either(Kind::Kill, Kind::PowerLoss, rng));
            self.faults.push(Fault { at, lasts, joiner: 0, kind });
            at += lasts;
        }
        self.calm = self.calm.max(at);
    }

    fn add_unfinished_messages(&mut self, rng: &mut SeededRng) {
        // As in a real node, it is more than the largest block, and than the replies that are awaited.
        self.message_bytes = 1 << 20;
        self.checkpoint_bytes = self.checkpoint_bytes.min(spread(100_000..700_000, rng) as usize);
        self.unfinished_share = 1.0 / f64::from(spread(1..10, rng));
        self.peers.extend(vec![self.fast_peer(Behaviour::Laggard); rng.random_range(8..20)]);
    }

    fn add_standstills(&mut self, rng: &mut SeededRng) {
        for _ in 0..rng.random_range(1..4) {
            let at = self.calm.mul_f64(rng.random());
            let lasts = self.root_interval * rng.random_range(4..16);
            let kind = if rng.random_ratio(1, 4) { Kind::HonestDown } else { Kind::ChainPause };
            self.faults.push(Fault { at, lasts, joiner: 0, kind });
            self.calm = self.calm.max(at + lasts);
        }
    }

    fn add_crowd(&mut self, rng: &mut SeededRng) {
        let usual = *BAD.choose(rng).expect("there is a choice");
        let behaviour = either(usual, either(Behaviour::Laggard, Behaviour::Waster, rng), rng);
        let bad = rng.random_range(8..=16);
        let honest = 2 * (self.peers.len() + bad);
        self.peers.extend(vec![self.fast_peer(behaviour); bad]);
        self.peers.extend(vec![self.peers[0].clone(); honest.min(48)]);
        // Long enough for a follower to choose whom it keeps.
        self.calm = self.calm.max(Duration::from_secs(40));
    }

    /// A peer that no honest one outruns.
    pub(crate) fn fast_peer(&self, behaviour: Behaviour) -> PeerSetup {
        let (round_trip, turns_after) = (Duration::from_millis(1), Duration::ZERO);
        PeerSetup {
            behaviour,
            turns_after,
            round_trip,
            bytes_per_second: 10_000_000,
            ..self.peers[0].clone()
        }
    }

    /// Adds fewer than `most` faults. Half come soon after another, while the node is recovering.
    fn add_faults(&mut self, most: u32, rng: &mut SeededRng, kind: fn(&mut SeededRng) -> Kind) {
        for _ in 0..spread(1..most, rng) {
            let (joiner, at) = match self.faults.choose(rng).filter(|_| rng.random()) {
                Some(other) => (other.joiner, other.at + other.lasts + millis(1..3_000, rng)),
                None => (rng.random_range(0..self.joiners.len()), self.calm.mul_f64(rng.random())),
            };
            let at = at.min(self.calm - Duration::from_millis(1));
            let lasts = millis(10..10_000, rng).min(self.calm - at);
            self.faults.push(Fault { at, lasts, joiner, kind: kind(rng) });
        }
    }
}

fn either<T>(one: T, other: T, rng: &mut SeededRng) -> T {
    if rng.random() { one } else { other }
}

/// The length of a value. Encodings change near the longest and the shortest, so those come up most.
fn length(rng: &mut SeededRng) -> u32 {
    let from_an_end = spread(1..33, rng);
    either(from_an_end, 33 - from_an_end, rng)
}
