//! From the operator's settings to each part's own, and how they share the memory.

use std::collections::BTreeSet;
use std::sync::Arc;

use larkspur_chain::Network;
use larkspur_net::{NodeId, NodeUrl, node_id};
use larkspur_store::{Options, OsFileSystem};
use larkspur_sync::Config;
use larkspur_wire::{Baseline, MAX_MESSAGE_BYTES, MAX_UNASKED_BYTES};
use secp256k1::SecretKey;

use super::eth_status;
use crate::machine::{self, Descriptors};
use crate::settings::MIN_MEMORY_BYTES;
use crate::supervisor::Folder;
use crate::{DataDir, Settings, http};

/// What is taken off `--memory` for the program, its threads, and what the allocator keeps for each.
const PROCESS_BYTES: u64 = 48 << 20;

/// Verified data on its way to the disk may take the shared memory divided by this. It is held up to three
/// times over: as a reply, as leaves, and as the store's pages.
const BACKLOG_DIVISOR: u64 = 6;

/// The same for all peers' messages, in either direction. They get more than the backlog, because
/// they include the replies that it counts.
const MESSAGES_DIVISOR: u64 = 4;

/// The same for recent blocks. With the least memory allowed, that is two of the largest.
const BLOCKS_DIVISOR: u64 = 10;

/// The same for the history that keeps older roots readable. A node that holds roots downloads
/// little, so this mostly reuses the backlog's room.
const HISTORY_DIVISOR: u64 = 3;

/// The same for debts, and for a heal's open nodes and unwritten leaves. A store that has many has given up its history.
const DEBTS_DIVISOR: u64 = 3;

/// The same for the pages of one write, and again for the lists of its plan. That is what the history,
/// the recent blocks and a submitted one leave of the least memory allowed.
const WRITE_DIVISOR: u64 = 10;

/// The same for pieces that have been sent. By default that is several seconds of a home uplink.
const RECENT_PIECES_DIVISOR: u64 = 64;

/// The same for knowing where the old blocks on the disk are. With the least memory allowed, that is still more
/// of them than a repair reads.
const OLD_BLOCKS_DIVISOR: u64 = 32;

/// One write lies in one file of the log, which has less than 4 GiB.
const MAX_WRITE_BYTES: u64 = 1 << 30;

/// Other clients ask a joiner for state too, and do not keep to lark's limit on requests.
const MAX_FOREIGN_REQUEST_BYTES: usize = 256 << 10;

/// What other clients may send unasked, beyond their share of each new block. go-ethereum announces its pool in 500 kB
/// on connecting, and a pushed block comes before we have heard of it. After that they send about 100 bytes for each
/// new transaction: this is several times Ethereum's 15 a second.
const ETH_GOSSIP: Baseline =
    Baseline { burst_bytes: MAX_MESSAGE_BYTES + (512 << 10), bytes_per_second: 6_000 };

/// After the disk was full, the node waits at most for the room of a whole checkpoint.
const ROOM_BYTES: u64 = 128 << 20;

/// A part of the memory that is shared out. The shares leave room for the HTTP bodies, and as much again is
/// taken off first: calls are copied while they are parsed, and so are answers while they are built.
fn share(settings: &Settings, divisor: u64) -> u64 {
    let mut unshared_bytes = PROCESS_BYTES + http::bodies_bytes(settings.memory_bytes);
    if !settings.root_source.is_empty() {
        unshared_bytes += http::proved_bytes(settings.memory_bytes);
    }
    settings.memory_bytes.saturating_sub(unshared_bytes) / divisor
}

/// The room for the allocator's free memory. It has no share, and lies in what the others leave of theirs.
/// To keep none costs page faults (journal/the-cost-of-a-change.md).
pub(super) fn spare_bytes(settings: &Settings) -> usize {
    (32 << 20) + settings.memory_bytes.saturating_sub(MIN_MEMORY_BYTES) as usize
}

/// The size of blocks above which the allocator keeps no free memory while they are applied. What it would keep is up
/// to 32 times their size.
pub(super) fn large_block_bytes(settings: &Settings) -> usize {
    spare_bytes(settings) / 32
}

/// What a download takes that waits for its disk.
pub(super) fn full_backlog_bytes(settings: &Settings) -> usize {
    3 * share(settings, BACKLOG_DIVISOR) as usize
}

pub(super) fn recent_piece_bytes(settings: &Settings) -> usize {
    share(settings, RECENT_PIECES_DIVISOR) as usize
}

pub(super) fn folder(datadir: &DataDir, network: &Network, settings: &Settings) -> Folder {
    let fs = Arc::new(OsFileSystem);
    let options = store(network, settings);
    Folder { fs, path: datadir.state(), options, room_bytes: ROOM_BYTES }
}

fn store(network: &Network, settings: &Settings) -> Options {
    let defaults = Options::default();
    let blocks_that_fit = share(settings, OLD_BLOCKS_DIVISOR) / Options::SAVED_BLOCK_MEMORY_BYTES;
    let history_bytes = share(settings, HISTORY_DIVISOR) as usize;
    Options {
        network: network.id,
        genesis: network.signed_genesis(),
        retained_roots: settings.retained_roots.unwrap_or(network.retained_roots),
        retained_blocks: settings.retained_blocks.map_or(blocks_that_fit, u64::from),
        history_bytes,
        heal_bytes: defaults.heal_bytes.min(share(settings, BACKLOG_DIVISOR) as usize),
        write_bytes: share(settings, WRITE_DIVISOR).min(MAX_WRITE_BYTES) as usize,
        // Deltas have no share of their own. They use what the history and the write under way leave of theirs.
        delta_bytes: history_bytes + 2 * share(settings, WRITE_DIVISOR) as usize,
        give_up_root: settings.give_up_root,
        ..defaults
    }
}

pub(super) fn engine(network: &Network, settings: &Settings) -> Config {
    let defaults = Config::new(network.clone());
    let debts_that_fit = share(settings, DEBTS_DIVISOR) / Config::DEBT_MEMORY_BYTES;
    Config {
        max_debts: defaults.max_debts.min(debts_that_fit as usize),
        checkpoint_bytes: settings.checkpoint_bytes as usize,
        unwritten_bytes: share(settings, BACKLOG_DIVISOR) as usize,
        machine_bytes: machine::memory_bytes().unwrap_or(defaults.machine_bytes),
        block_cache_bytes: share(settings, BLOCKS_DIVISOR) as usize,
        fresh_intervals: fresh_intervals(network, settings),
        checkpoint_interval: settings.checkpoint_interval,
        packed: !settings.plain_snap,
        roll_forward: settings.roll_forward,
        give_up_blocks: settings.give_up_block.clone(),
        ..defaults
    }
}

/// The nodes that are named besides the one with `key`.
pub(super) fn named_peers(
    network: &Network,
    settings: &Settings,
    key: Option<SecretKey>,
) -> BTreeSet<NodeId> {
    let own = key.map(|key| node_id(&key.public_key()));
    let urls = network.bootnodes.iter().chain(&network.static_peers).chain(&settings.peers);
    let named = urls.filter_map(|url| url.parse::<NodeUrl>().ok()).map(|url| url.node_id());
    named.filter(|id| Some(*id) != own).collect()
}

/// A root source's timestamps are whole seconds, so its newest block may seem a second old. On a chain with
/// many blocks a second, its roots are therefore fresh for two seconds.
fn fresh_intervals(network: &Network, settings: &Settings) -> u32 {
    if settings.root_source.is_empty() || network.root_interval.as_secs() > 0 {
        return settings.fresh_intervals;
    }
    settings.fresh_intervals.max((2.0 / network.root_interval.as_secs_f64()).ceil() as u32)
}

pub(super) fn net(network: &Network, settings: &Settings, key: SecretKey) -> larkspur_net::Config {
    // A root source gives us an eth Status too.
    let speaks_eth = network.eth.is_some() || !settings.root_source.is_empty();
    larkspur_net::Config {
        max_peers: settings.peer_slots(),
        descriptors: Descriptors::of_process().peers,
        map_port: settings.map_port,
        discovers: !settings.nodiscover,
        allowed_subnets: settings.netrestrict.clone(),
        bootnodes: network.bootnodes.clone(),
        static_peers: [&network.static_peers[..], &settings.peers].concat(),
        download_rate: settings.download_rate,
        upload_rate: settings.serving_rate,
        memory_bytes: share(settings, MESSAGES_DIVISOR) as usize,
        max_unrequested_bytes: larkspur_queue::MAX_REQUEST_BYTES,
        max_gossip_bytes: if speaks_eth { MAX_FOREIGN_REQUEST_BYTES } else { MAX_UNASKED_BYTES },
        unasked: Some(if speaks_eth { ETH_GOSSIP } else { Baseline::LEAST }),
        eth: network.eth.map(|chain| eth_status::of(&chain, network.id)),
        // go-ethereum drops a peer whose eth Status is missing or wrong, and then refuses its
        // address for 30 s. The root source tells us what the Status should be.
        hold_dials: !settings.root_source.is_empty(),
        ..larkspur_net::Config::new(key, network.id, settings.listen)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cold_store_takes_the_allocators_room_with_the_least_memory_and_never_with_the_default() {
        let network = Network::parse("id = 7\nroot_interval = '2s'\nretained_roots = 8").unwrap();
        for (memory_bytes, is_taken) in [(MIN_MEMORY_BYTES, true), (1 << 30, false)] {
            let settings = Settings { memory_bytes, ..Settings::default() };
            let (deltas, backlog) =
                (store(&network, &settings).delta_bytes, full_backlog_bytes(&settings));
            assert_eq!(deltas >= spare_bytes(&settings), is_taken);
            assert_eq!(backlog >= spare_bytes(&settings), is_taken);
        }
    }

    #[test]
    fn old_blocks_take_a_small_part_of_the_memory_unless_the_operator_says_how_many() {
        let network = Network::parse("id = 7\nroot_interval = '2s'\nretained_roots = 8").unwrap();
        let retained = |memory_bytes, retained_blocks| {
            let settings = Settings { memory_bytes, retained_blocks, ..Settings::default() };
            store(&network, &settings).retained_blocks
        };
        assert!((12_000..13_000).contains(&retained(MIN_MEMORY_BYTES, None)));
        assert!((60_000..65_000).contains(&retained(1 << 30, None)));
        assert_eq!(retained(MIN_MEMORY_BYTES, Some(100_000)), 100_000);
    }
}
