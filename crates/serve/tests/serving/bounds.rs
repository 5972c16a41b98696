//! No request costs more than its bounds, whatever it asks for and however little it yields.

use std::time::Duration;

use alloy_primitives::{B256, keccak256};
use larkspur_chain::MAX_BLOCK_BYTES;
use larkspur_queue::FairQueue;
use larkspur_serve::{RecentPieces, answer_within, cost};
use larkspur_trie::{Diff, Entry, Kind, Path, Span, Tree, verify_storage};
use larkspur_wire::{Encoding, Host, LARGE_ITEM_BYTES, MAX_ITEMS, Request, Response};

use crate::world::{CODES, ROOMY, World, all_leaves, verified};

#[test]
fn thousands_of_accounts_without_storage_are_cut_short_and_charged_for() {
    let world = World::new(&[0; MAX_ITEMS]);
    let (root, span) = (world.root(), Span::ALL);
    let empty = Request::GetStorageRanges {
        root,
        accounts: world.keys.clone(),
        span,
        bytes: ROOMY,
        known: 0,
    };
    let response = world.ask(&empty, Encoding::Snap);
    let Response::StorageRanges { counts, .. } = &response else { panic!() };
    assert_eq!((counts.len(), response.bytes()), (4096, 0));

    let full = Request::GetAccountRange { root, span, bytes: ROOMY, known: 0 };
    let cost =
        |request, response: &Response| cost(request, &response.clone().into(), Duration::ZERO);
    assert!(cost(&empty, &response) > cost(&full, &world.ask(&full, Encoding::Snap)));
}

#[test]
fn lookups_that_wait_for_a_cold_disk_get_no_more_of_a_thread_than_a_joiners_ranges() {
    let world = World::new(&[0; MAX_ITEMS]);
    let (root, span, bytes) = (world.root(), Span::ALL, ROOMY);
    let range = Request::GetAccountRange { root, span, bytes, known: 0 };
    // On a disk that takes 8 ms for each read, a range needs a few and scattered trees one each.
    let accounts = world.keys[..12].to_vec();
    let scattered = Request::GetStorageRanges { root, accounts, span, bytes, known: 0 };
    let peers = [(range, 32), (scattered, 96)].map(|(request, ms)| {
        let time = Duration::from_millis(ms);
        (time, cost(&request, &world.ask(&request, Encoding::Snap).into(), time))
    });

    let (mut queue, mut busy) = (FairQueue::bounded(), [Duration::ZERO; 2]);
    for peer in 0..2 {
        queue.add(peer, Host::of([10, 0, peer as u8, 1].into()));
        queue.push(peer, 0, ()).unwrap();
    }
    for _ in 0..1000 {
        let (turn, ()) = queue.pop(|_| true).unwrap();
        let (time, cost) = peers[turn.peer() as usize];
        busy[turn.peer() as usize] += time;
        queue.push(turn.peer(), 0, ()).unwrap();
        queue.charge(turn, cost);
    }
    assert!(busy[1] < busy[0].mul_f64(1.1), "{busy:?}");
}

#[test]
fn thousands_of_paths_or_hashes_that_lead_nowhere_are_cut_short() {
    let world = World::new(&[1]);
    let paths = vec![Some((Tree::Accounts, Path::ROOT.child(1))); MAX_ITEMS];
    let nodes =
        world.nodes_or_codes(&Request::GetTrieNodes { root: world.root(), paths, bytes: ROOMY });
    assert_eq!(nodes.len(), 1024);

    let hashes = [vec![B256::ZERO; 1023], CODES.map(keccak256).to_vec()].concat();
    assert_eq!(world.nodes_or_codes(&Request::GetByteCodes { hashes, bytes: ROOMY }), [CODES[0]]);
}

#[test]
fn diffs_are_cut_short_and_charged_for_the_nodes_that_they_read() {
    // Each child of the root has too many leaves to send, so each is read in vain.
    let world = World::new(&[0; 2000]);
    let request = all_leaves(world.root(), MAX_ITEMS, ROOMY);
    let response = world.ask(&request, Encoding::Packed);
    let Response::TrieDiffs(diffs) = &response else { panic!() };
    assert_eq!(diffs.len(), 4096_usize.div_ceil(17));
    assert!(cost(&request, &response.into(), Duration::ZERO) > 4096 * 4096);

    let sketches = vec![(Tree::Accounts, vec![0xff].into()); MAX_ITEMS];
    let malformed = Request::GetTrieDiffs { root: world.root(), salt: 0, sketches, bytes: ROOMY };
    let nothing = Response::TrieDiffs(vec![Default::default(); 1024]);
    assert_eq!(world.ask(&malformed, Encoding::Packed), nothing);
}

#[test]
fn one_diff_stops_reading_when_time_is_up_and_sends_hashes() {
    let world = World::new(&[0; 70]);
    let leaves_sent = |time| {
        let request = all_leaves(world.root(), 1, ROOMY);
        let response = answer_within(
            &world.reader(),
            &RecentPieces::default(),
            &request,
            Encoding::Packed,
            time,
        )
        .unwrap()
        .into_response();
        let Response::TrieDiffs(diffs) = response else { panic!() };
        let diff = Diff::decode(Kind::Account, Path::ROOT, &diffs[0]).unwrap();
        diff.0.iter().any(|(_, entry)| matches!(entry, Entry::Leaves(_)))
    };
    assert!(leaves_sent(Duration::MAX) && !leaves_sent(Duration::ZERO));
}

#[test]
fn no_answer_is_much_over_two_mebibytes_whatever_is_asked() {
    let world = World::new(&[&[70_000], &[250; 300][..]].concat());
    let (root, span, bytes) = (world.root(), Span::ALL, ROOMY);
    let storage =
        Request::GetStorageRanges { root, accounts: world.keys.clone(), span, bytes, known: 0 };
    for request in [storage, Request::GetAccountRange { root, span, bytes, known: 0 }] {
        let size = world.ask(&request, Encoding::Packed).bytes();
        assert!((2 << 20..(2 << 20) * 12 / 10).contains(&size), "{size}");
    }
}

#[test]
fn when_time_is_up_the_answer_is_short_but_never_a_refusal() {
    let world = World::new(&[5; 10]);
    let (root, span, bytes) = (world.root(), Span::ALL, ROOMY);
    for request in [
        Request::GetAccountRange { root, span, bytes, known: 0 },
        Request::GetStorageRanges { root, accounts: world.keys.clone(), span, bytes, known: 0 },
        Request::GetByteCodes { hashes: CODES.map(keccak256).to_vec(), bytes },
        Request::GetTrieNodes { root, paths: vec![Some((Tree::Accounts, Path::ROOT)); 2], bytes },
        all_leaves(root, 2, bytes),
    ] {
        let within = |time| {
            answer_within(
                &world.reader(),
                &RecentPieces::default(),
                &request,
                Encoding::Packed,
                time,
            )
            .unwrap()
            .into_response()
        };
        let (hurried, whole) = (within(Duration::ZERO), within(Duration::MAX));
        assert!(!hurried.is_refusal() && hurried.bytes() < whole.bytes(), "{request:?}");
    }
}

#[test]
fn the_largest_code_is_sent_by_itself_so_that_it_fits_a_message() {
    let (mut world, codes) = (World::new(&[1]), [vec![1; 2 << 20], vec![2; MAX_BLOCK_BYTES]]);
    world.deploy(codes.iter().map(|code| code.clone().into()).collect());
    for first in 0..2 {
        let hashes = codes[first..].iter().map(keccak256).collect();
        let sent = world.nodes_or_codes(&Request::GetByteCodes { hashes, bytes: ROOMY });
        assert!(sent == codes[first..=first]);
    }
}

#[test]
fn a_very_large_code_is_sent_only_to_a_request_that_has_room_for_it() {
    let (mut world, large) = (World::new(&[1]), vec![1; LARGE_ITEM_BYTES + 1]);
    world.deploy(vec![large.clone().into()]);
    let (hashes, bytes) = (vec![keccak256(&large), keccak256(CODES[0])], LARGE_ITEM_BYTES as u64);
    assert_eq!(world.nodes_or_codes(&Request::GetByteCodes { hashes, bytes }), [CODES[0]]);

    // A crowded server lowers the limits of its requests, but not of this one.
    let mut alone = Request::GetByteCodes { hashes: vec![keccak256(&large)], bytes: bytes + 1 };
    alone.limit(1);
    assert!(world.nodes_or_codes(&alone) == [large]);
}

#[test]
fn a_range_that_makes_no_lookups_also_ends_when_time_is_up_and_is_still_worth_its_proof() {
    let world = World::new(&[&[30_000], &[0; 30_000][..]].concat());
    let (root, span, bytes, giant) = (world.root(), Span::ALL, ROOMY, world.keys[0]);
    for request in [
        Request::GetAccountRange { root, span, bytes, known: 0 },
        Request::GetStorageRanges { root, accounts: vec![giant], span, bytes, known: 0 },
    ] {
        let hurried = answer_within(
            &world.reader(),
            &RecentPieces::default(),
            &request,
            Encoding::Snap,
            Duration::ZERO,
        );
        let proven = match hurried.unwrap().into_response() {
            Response::StorageRanges { slots, counts, proof } => {
                let trees = [(giant, larkspur_trie::root(Kind::Slot, &world.storage[&giant]))];
                verify_storage(&trees, span, slots, &counts, &proof).unwrap()
            }
            accounts => verified(root, span, accounts),
        };
        assert!((100_000..200_000).contains(&proven.bytes()), "{}", proven.bytes());
    }
}
