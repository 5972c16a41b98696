use alloy_primitives::B256;
use larkspur_serve::{Entry, Piece, Subject};

use crate::checker::{Joiner, Outage, Refetch, refetched};
use crate::scenario::{Action, Scenario};

const MB: u64 = 1_000_000;

fn scenario() -> Scenario {
    let text = "state = { accounts = 50, contracts = 5, slots = 100 }\nchain.wipes_per_root = 0";
    Scenario::parse(text, 1.0).unwrap()
}

/// The accounts whose first byte is from `first` to `last`, of which each has a megabyte.
fn accounts(first: u8, last: u8) -> Piece {
    let (mut first_key, mut last_key) = (B256::ZERO, B256::repeat_byte(0xff));
    (first_key[0], last_key[0]) = (first, last);
    Piece::Range {
        account: None,
        first: first_key,
        last: last_key,
        bytes: u64::from(last - first + 1) * MB,
    }
}

/// What a joiner with a checkpoint interval of 4 MB refetched, when it was served each piece at its
/// second, at that second's root, and each fault lasted five seconds.
fn count(faults: &[(u64, Action)], served: &[(u64, Piece)]) -> Refetch {
    let dir = tempfile::tempdir().unwrap();
    let line = |peer: &str, (second, piece): &(u64, Piece)| {
        let (root, pieces) = (Some(B256::repeat_byte(*second as u8)), vec![piece.clone()]);
        let entry = Entry {
            time_ms: second * 1_000,
            peer: peer.into(),
            kind: Subject::Accounts,
            root,
            bytes: 0,
            pieces,
        };
        serde_json::to_string(&entry).unwrap() + "\n"
    };
    // Two nodes served it, and another joiner too; one was killed in mid-line; one never ran.
    let logs = ["a", "b", "c"].map(|name| dir.path().join(name));
    for (log, parity) in logs.iter().zip([1, 0]) {
        let own = served.iter().skip(parity).step_by(2);
        let lines: String =
            own.flat_map(|served| [line("0xab", served), line("0xcd", served)]).collect();
        std::fs::write(log, lines + "{\"time_").unwrap();
    }
    let outage = |&(second, action): &(u64, Action)| Outage {
        action,
        from_ms: second * 1_000,
        until_ms: Some(second * 1_000 + 5_000),
    };
    let outages = faults.iter().map(outage).collect();
    let joiner =
        Joiner { name: "new-0".into(), id: "AB".into(), checkpoint_bytes: Some(4 * MB), outages };
    let roots = [B256::repeat_byte(1), B256::repeat_byte(20)];
    refetched(&scenario(), &roots, &logs, &[joiner]).unwrap().remove(0)
}

#[test]
fn only_the_keys_that_are_served_again_count_and_the_interval_is_their_limit() {
    let again_from = |first| {
        count(
            &[(10, Action::Kill)],
            &[(1, accounts(0, 4)), (2, accounts(5, 9)), (20, accounts(first, 30))],
        )
    };
    assert_eq!(again_from(10), Refetch { by_outage: vec![0], ..Refetch::default() });
    assert_eq!((again_from(6).refetched_bytes, again_from(6).violations.len()), (4 * MB, 0));
    assert_eq!((again_from(3).refetched_bytes, again_from(3).violations[0].promise), (7 * MB, 3));
}

#[test]
fn hedged_requests_and_replies_in_flight_are_counted_apart() {
    let served =
        [(1, accounts(0, 9)), (3, accounts(2, 3)), (12, accounts(10, 19)), (20, accounts(10, 19))];
    let total = count(&[(10, Action::Cut)], &served);
    assert_eq!(
        [total.hedged_bytes, total.in_flight_bytes, total.refetched_bytes],
        [2 * MB, 10 * MB, 0]
    );
    assert_eq!(count(&[(10, Action::DiskFull)], &served).refetched_bytes, 10 * MB);
}

#[test]
fn a_reply_has_arrived_once_its_sender_is_asked_again() {
    // The first and third are from one node, and the second from another.
    let mut served = vec![(9, accounts(0, 0)), (9, accounts(1, 2)), (9, accounts(9, 9))];
    served.push((20, accounts(0, 2)));
    let total = count(&[(10, Action::Kill)], &served);
    assert_eq!([total.refetched_bytes, total.in_flight_bytes], [MB, 2 * MB]);
}

#[test]
fn a_reply_has_arrived_after_a_second_even_if_its_sender_is_not_asked_again() {
    let total = count(&[(10, Action::Kill)], &[(8, accounts(0, 2)), (20, accounts(0, 2))]);
    assert_eq!([total.refetched_bytes, total.in_flight_bytes], [3 * MB, 0]);
}

#[test]
fn each_fault_has_its_own_limit_and_those_that_destroy_data_have_none() {
    let served = [
        (1, accounts(0, 2)),
        (20, accounts(0, 2)),
        (40, accounts(0, 2)),
        (41, accounts(3, 9)),
        (60, accounts(0, 9)),
    ];
    let total = count(
        &[(10, Action::Kill), (30, Action::PowerLoss), (46, Action::Kill), (50, Action::Wipe)],
        &served,
    );
    assert_eq!((total.by_outage, total.violations), (vec![3 * MB, 3 * MB, 0, 10 * MB], vec![]));
}

#[test]
fn a_small_tree_that_the_chain_has_changed_is_not_refetched_but_code_and_other_trees_are() {
    let block = scenario().model().advance();
    let changed = block.accounts.iter().find(|change| !change.slots.is_empty()).unwrap().key;
    for (piece, expected) in [
        (Piece::Tree { account: changed, bytes: 500 }, 0),
        (Piece::Tree { account: changed, bytes: MB }, MB),
        (Piece::Tree { account: B256::ZERO, bytes: 500 }, 500),
        (Piece::Code { hash: B256::ZERO, bytes: 700 }, 700),
    ] {
        assert_eq!(
            count(&[(10, Action::Kill)], &[(1, piece.clone()), (20, piece)]).refetched_bytes,
            expected
        );
    }
}

#[test]
fn a_block_that_a_fault_lost_is_refetched_whether_it_is_sent_again_or_healed() {
    let block = |number| Piece::Block { number, bytes: MB };
    let path = larkspur_trie::Path::ROOT.to_compact().into();
    let node = Piece::Node { account: None, path, hash: B256::ZERO, bytes: 500 };
    for (served, expected) in [
        (vec![(1, block(1)), (20, block(1))], MB),
        (vec![(1, block(1)), (20, node.clone())], 500),
        // The change under the node is in a block that it never had, or that came after the fault.
        (vec![(1, block(0)), (20, node.clone())], 0),
        (vec![(18, block(1)), (20, node.clone())], 0),
        (vec![(20, node)], 0),
    ] {
        assert_eq!(count(&[(10, Action::Kill)], &served).refetched_bytes, expected, "{served:?}");
    }
}

#[test]
fn a_chunk_is_refetched_if_it_had_come_by_itself_or_in_its_whole_block() {
    let bytes = larkspur_chain::Chunking::new(MB as usize).chunk_bytes() as u64;
    let chunk = |index| Piece::Chunk { number: 1, index, bytes };
    let block = Piece::Block { number: 1, bytes: MB };
    for (first, again, expected) in [
        (chunk(2), chunk(2), bytes),
        (chunk(2), chunk(3), 0),
        (block.clone(), chunk(3), bytes),
        (chunk(3), block, bytes),
    ] {
        let total = count(&[(10, Action::Kill)], &[(1, first), (20, again)]);
        assert_eq!(total.refetched_bytes, expected);
    }
}
