//! Replies that carry many trees: batches of storage, and storage that travels with its accounts.

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_trie::{
    Account, Anchor, EMPTY_ROOT, Forgery, Kind, Leaves, Proven, ProvenNodes, Span, Tree,
    proof_path_bytes, verify_accounts, verify_storage,
};

use crate::oracle::{Leaf, Oracle};
use crate::{from, hashed_tree, key};

/// Three contracts. The second is large enough to have hashes worth keeping.
fn contracts() -> [Oracle; 3] {
    [(1, 3), (2, 200), (3, 10)].map(|(index, slots)| Oracle {
        tree: Tree::Storage(account_key(index)),
        ..hashed_tree(slots)
    })
}

fn account_key(index: u8) -> B256 {
    B256::repeat_byte(index * 0x11)
}

fn joined(trees: &[&[Leaf]]) -> (Leaves, Vec<u32>) {
    (trees.concat().into_iter().collect(), trees.iter().map(|tree| tree.len() as u32).collect())
}

/// Asserts that all that was accepted is true, and counts the leaves of each range.
fn sizes(proven: &Proven) -> Vec<usize> {
    let oracles = [&contracts()[..], &[accounts()]].concat();
    let size = |range: &larkspur_trie::ProvenRange| {
        oracles.iter().find(|oracle| oracle.tree == range.tree).unwrap().assert_true(proven, range);
        range.at.len()
    };
    proven.ranges().iter().map(size).collect()
}

/// The sizes of the ranges accepted.
fn batch(span: Span, trees: &[&[Leaf]], proof: &[Bytes]) -> Result<Vec<usize>, Forgery> {
    let asked: Vec<_> = (1..).map(account_key).zip(contracts().map(|tree| tree.root)).collect();
    let (slots, counts) = joined(trees);
    verify_storage(&asked, span, slots, &counts, proof).map(|proven| sizes(&proven))
}

#[test]
fn whole_trees_need_no_proof_and_only_the_last_may_be_partial() {
    let [a, b, c] = contracts();
    let part = b.reply(Span::ALL, 150);
    let all = batch(Span::ALL, &[&a.leaves, &b.leaves, &c.leaves], &[]);
    assert_eq!(all, Ok(vec![3, 200, 10]));
    let cut = batch(Span::ALL, &[&a.leaves, &part.leaves], &part.proof);
    assert_eq!(cut, Ok(vec![3, 150]));
    let unproven = batch(Span::ALL, &[&a.leaves, &part.leaves], &[]);
    assert_eq!(unproven, Err(Forgery::Mismatch));
    let early = batch(Span::ALL, &[&a.leaves, &part.leaves, &c.leaves], &part.proof);
    assert_eq!(early, Err(Forgery::Mismatch));
}

#[test]
fn a_true_tree_is_no_lie_if_up_to_a_word_of_our_copy_of_its_root_is_damaged() {
    let [a, b, _] = contracts();
    let part = b.reply(Span::ALL, 150);
    let verify = |damaged_bytes: usize, mut root: B256, trees: &[&[Leaf]], proof: &[Bytes]| {
        root[..damaged_bytes].iter_mut().for_each(|byte| *byte ^= 1);
        let asked = [(account_key(1), root), (account_key(2), b.root)];
        let (slots, counts) = joined(trees);
        verify_storage(&asked, Span::ALL, slots, &counts, proof).unwrap_err() == Forgery::NearMiss
    };
    for (bytes, is_ours) in [(1, true), (8, true), (9, false)] {
        assert_eq!(verify(bytes, a.root, &[&a.leaves], &[]), is_ours);
        assert_eq!(verify(bytes, a.root, &[&a.leaves, &b.leaves], &[]), is_ours);
        assert_eq!(verify(bytes, b.root, &[&part.leaves], &part.proof), is_ours);
    }
}

#[test]
fn a_tree_in_the_place_of_another_or_claimed_to_be_empty_is_not_accepted() {
    let [a, _, c] = contracts();
    assert_eq!(batch(Span::ALL, &[&c.leaves], &[]), Err(Forgery::Mismatch));
    assert_eq!(batch(Span::ALL, &[&a.leaves, &[], &c.leaves], &[]), Err(Forgery::Mismatch));
}

#[test]
fn surplus_lists_and_slots_are_refused() {
    let [a, b, c] = contracts();
    let surplus = batch(Span::ALL, &[&a.leaves, &b.leaves, &c.leaves, &[]], &[]);
    assert_eq!(surplus, Err(Forgery::Surplus));
    for count in [2, 4, u32::MAX] {
        let (asked, slots) = ([(account_key(1), a.root)], joined(&[&a.leaves]).0);
        let checked = verify_storage(&asked, Span::ALL, slots, &[count], &[]);
        assert_eq!(checked.err(), Some(Forgery::Surplus));
    }
}

#[test]
fn an_empty_tail_verifies_with_an_empty_list_or_with_none() {
    let tail = contracts()[0].reply(from(key("ffff")), 1);
    assert_eq!(batch(tail.span, &[], &tail.proof), Ok(vec![0]));
    assert_eq!(batch(tail.span, &[&[]], &tail.proof), Ok(vec![0]));
}

#[test]
fn a_reply_never_speaks_for_more_of_the_first_tree_than_was_asked() {
    let [a, b, _] = contracts();
    let span = Span { last: a.leaves[0].0, ..Span::ALL };
    assert_eq!(batch(span, &[&a.leaves, &b.leaves], &[]), Ok(vec![1, 200]));
    assert!(batch(from(a.leaves[1].0), &[&a.leaves, &b.leaves], &[]).is_err());
}

/// An account without storage, and then the three contracts.
fn accounts() -> Oracle {
    let roots = [EMPTY_ROOT].into_iter().chain(contracts().map(|tree| tree.root));
    let slim = |storage_root| Account { storage_root, ..Account::default() }.slim();
    Oracle::new(Tree::Accounts, (0..).map(account_key).zip(roots.map(slim)))
}

/// Sends all accounts, those at `blanked` without their storage roots, and `trees` for those at
/// `of`.
fn inline(
    span: Span,
    blanked: &[usize],
    of: &[u32],
    trees: &[&[Leaf]],
) -> Result<Vec<usize>, Forgery> {
    let oracle = accounts();
    let mut reply = oracle.reply(Span::ALL, 4);
    blanked.iter().for_each(|at| reply.leaves[*at].1 = Account::default().slim());
    let (slots, counts) = joined(trees);
    let inline: Vec<_> = of.iter().copied().zip(counts).collect();
    let sent = reply.leaves.into_iter().collect();
    Ok(sizes(&verify_accounts(oracle.root, span, &sent, &inline, slots, &reply.proof)?))
}

#[test]
fn inline_storage_is_proven_with_its_account_and_only_inside_the_span() {
    let [a, b, c] = contracts();
    let trees = [&a.leaves[..], &b.leaves, &c.leaves];
    assert_eq!(inline(Span::ALL, &[1, 2, 3], &[1, 2, 3], &trees), Ok(vec![4, 3, 200, 10]));
    let span = Span { last: account_key(2), ..Span::ALL };
    assert_eq!(inline(span, &[1, 2, 3], &[1, 2, 3], &trees), Ok(vec![3, 3, 200]));
}

#[test]
fn inline_storage_that_is_partial_swapped_invented_or_withheld_is_refused() {
    let [a, _, c] = contracts();
    let mismatch = Err(Forgery::Mismatch);
    assert_eq!(inline(Span::ALL, &[1], &[1], &[&a.leaves[1..]]), mismatch);
    assert_eq!(inline(Span::ALL, &[1, 3], &[1, 3], &[&c.leaves, &a.leaves]), mismatch);
    assert_eq!(inline(Span::ALL, &[], &[0], &[&a.leaves]), mismatch);
    assert_eq!(inline(Span::ALL, &[1], &[], &[]), mismatch);
}

#[test]
fn false_inline_storage_cannot_hide_behind_the_true_storage_root() {
    let [_, _, c] = contracts();
    assert_eq!(inline(Span::ALL, &[], &[1], &[&c.leaves]), Err(Forgery::Malformed));
}

#[test]
fn inline_storage_that_is_empty_repeated_out_of_order_or_for_no_account_is_refused() {
    let [a, _, c] = contracts();
    assert!(inline(Span::ALL, &[], &[0], &[&[]]).is_err());
    assert!(inline(Span::ALL, &[1], &[1, 1], &[&a.leaves, &c.leaves]).is_err());
    assert!(inline(Span::ALL, &[1, 3], &[3, 1], &[&c.leaves, &a.leaves]).is_err());
    assert!(inline(Span::ALL, &[], &[4], &[&a.leaves]).is_err());
    let backwards: Vec<_> = a.leaves.into_iter().rev().collect();
    assert_eq!(inline(Span::ALL, &[1], &[1], &[&backwards]), Err(Forgery::Disorder));
}

#[test]
fn a_tree_that_is_asked_for_twice_is_not_proven_twice() {
    let [a, ..] = contracts();
    let (slots, counts) = joined(&[&a.leaves, &a.leaves]);
    let twice = verify_storage(&[(account_key(1), a.root); 2], Span::ALL, slots, &counts, &[]);
    assert_eq!(twice.err(), Some(Forgery::Surplus));
}

#[test]
fn the_size_of_what_was_proven_is_that_of_its_code_and_of_the_ranges_that_are_kept() {
    let codes = Proven::from_codes(vec![Bytes::from_static(b"code")]);
    assert_eq!(codes.codes(), [(keccak256("code"), Bytes::from_static(b"code"))]);
    assert_eq!(codes.bytes(), 4);

    let [a, b, _] = contracts();
    let (slots, counts) = joined(&[&a.leaves, &b.leaves]);
    let asked = [(account_key(1), a.root), (account_key(2), b.root)];
    let mut proven = verify_storage(&asked, Span::ALL, slots, &counts, &[]).unwrap();
    assert_eq!(proven.bytes(), 203 * 33);
    proven.retain(|range, _| range.tree == a.tree);
    assert_eq!((sizes(&proven), proven.bytes()), (vec![3], 3 * 33));
}

#[test]
fn the_useful_size_of_a_proof_counts_only_the_nodes_on_the_way_to_its_keys() {
    let tree = hashed_tree(500);
    let [asked, other] = [0, 499].map(|at| tree.leaves[at].0);
    let needed: usize = tree.proof(&[asked]).iter().map(|node| node.len()).sum();
    let padded = tree.proof(&[asked, other]);
    assert_eq!(proof_path_bytes(Kind::Slot, tree.root, [&asked].into_iter(), &padded), needed);
}

#[test]
fn only_the_nodes_that_a_trusted_hash_leads_to_are_proven() {
    let tree = hashed_tree(500);
    let path = tree.proof(&[tree.leaves[0].0]);
    let proven = |sent: &[Bytes]| {
        let nodes = ProvenNodes::under([Anchor::root(tree.tree, tree.root)], sent);
        (Vec::from_iter(nodes.iter().map(|(_, node)| node.clone())), nodes.has_left_any_out())
    };
    let (path, has_left_any_out) = proven(&path);
    assert!(path.len() >= 3 && !has_left_any_out);
    let other = hashed_tree(3);
    let foreign = other.proof(&[B256::ZERO]).swap_remove(0);
    assert_eq!(proven(&[&[foreign], &path[..]].concat()), (path.clone(), true));
    // A true node without its parent proves nothing.
    assert_eq!(proven(&[&path[..1], &path[2..]].concat()), (path[..1].to_vec(), true));
}
