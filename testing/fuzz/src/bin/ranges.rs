//! Range proofs. It builds a tree with `alloy-trie`, and tampers with the leaves and proof nodes of
//! an honest reply. The honest reply must be accepted, and whatever is accepted must be exactly the
//! true range: as a range alone, as the last of a batch, and as storage that travels with its
//! account. The same goes for a piece under a node's hash, and for a range that answers a node of a heal.

#![no_main]

#[path = "../../../../crates/trie/tests/verifier/oracle.rs"]
#[allow(dead_code, reason = "each fuzzer uses a part of it")]
mod oracle;

use alloy_primitives::{B256, keccak256};
use arbitrary::Arbitrary;
use larkspur_fuzz::{Edit, Item, Key, Value, edited};
use larkspur_trie::{
    Account, Kind, Leaves, Node, NodeName, Path, Span, Tree, verify_accounts, verify_key,
    verify_named_nodes, verify_storage, verify_trees,
};

use oracle::{Leaf, Oracle, Reply};

#[derive(Arbitrary, Debug)]
struct Input {
    of_accounts: bool,
    /// Its top values add hashed keys. Only large trees have branches worth keeping, but they are
    /// slow.
    filler: u8,
    span: [Key; 2],
    most: u16,
    /// Whether a piece is asked for under the deepest node, and not under the root.
    is_anchor_deep: bool,
    lies: Vec<Lie>,
    leaves: Vec<(Key, Value)>,
}

#[derive(Arbitrary, Debug)]
enum Lie {
    DropLeaf(u8),
    AddLeaf(Key, Value),
    RepeatLeaf(u8),
    SwapLeaves(u8, u8),
    ReplaceKey(u8, Key),
    EditValue(u8, Edit),
    DropNode(u8),
    EditNode(u8, Edit),
    InventNode(Item),
    AddRealNodes(Key),
    /// Proves the edges of the leaves as they are by now.
    ProveAgain,
    /// Answers from the tree that lacks one leaf.
    OtherTree(u8),
    /// Passes the reply off as that to another request.
    OtherSpan([Key; 2]),
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let filler = 0..input.filler.saturating_sub(250) * 50;
    let filler = filler.map(|n| (keccak256([n]), Value { byte: n, len: n }));
    let leaves = input.leaves.iter().map(|(key, value)| (key.full(), *value)).chain(filler);
    let oracle = if input.of_accounts {
        Oracle::new(Tree::Accounts, leaves.map(|(key, value)| (key, value.full(Kind::Account))))
    } else {
        Oracle::slots(leaves.map(|(key, value)| (key, value.full(Kind::Slot))))
    };

    let [a, b] = input.span.map(Key::full);
    let span = Span { first: a.min(b), last: a.max(b) };
    let mut reply = oracle.reply(span, usize::from(input.most) + 1);
    oracle.verify(&reply).expect("an honest reply is accepted");

    input.lies.iter().take(8).for_each(|lie| lie.tell(&oracle, None, &mut reply));
    let _ = oracle.verify(&reply);
    check_key_and_nodes(&oracle, &reply);
    if !input.of_accounts {
        check_in_batch(&oracle, &reply);
        check_inline(&oracle, &reply);
    }

    // An empty tree has no node to name.
    if oracle.leaves.is_empty() {
        return;
    }
    let under = if input.is_anchor_deep { span } else { Span::ALL };
    let anchor = oracle.anchor(under);
    let mut piece = oracle.piece(&anchor, span, usize::from(input.most) + 1);
    oracle.verify_piece(&anchor, &piece).expect("an honest piece is accepted");
    input.lies.iter().take(8).for_each(|lie| lie.tell(&oracle, Some(under), &mut piece));
    let _ = oracle.verify_piece(&anchor, &piece);
    check_named(&oracle, &piece);

    // Every other leaf is ours already.
    let ours = Oracle::new(oracle.tree, oracle.leaves.iter().step_by(2).cloned());
    let target = oracle.target(anchor.name().path, &ours);
    let mut reply = oracle.reply(target.path.span(), usize::from(input.most) + 1);
    let heal = |reply: &Reply| target.verify_range(&list(&reply.leaves), &reply.proof);
    oracle.assert_true_diff(&heal(&reply).expect("an honest range answers its node"));
    input.lies.iter().take(8).for_each(|lie| lie.tell(&oracle, None, &mut reply));
    if let Ok(proven) = heal(&reply) {
        oracle.assert_true_diff(&proven);
    }
});

impl Lie {
    /// A piece is under the node that has the span `under`.
    fn tell(&self, oracle: &Oracle, under: Option<Span>, reply: &mut Reply) {
        let Reply { leaves, proof, span } = reply;
        let (leaf_count, node_count) = (leaves.len(), proof.len());
        let leaf = |at: u8| usize::from(at) % leaf_count;
        let node = |at: u8| usize::from(at) % node_count;
        match *self {
            Self::AddLeaf(key, value) => {
                let at = leaves.iter().take_while(|(other, _)| *other < key.full()).count();
                leaves.insert(at, (key.full(), value.full(oracle.tree.kind())));
            }
            Self::InventNode(ref item) => proof.push(item.encode().into()),
            Self::AddRealNodes(key) => proof.extend(oracle.proof(&[key.full()])),
            Self::ProveAgain => {
                let end = leaves.last().map_or(span.last, |(key, _)| *key);
                *reply = match under {
                    Some(under) => {
                        oracle.prove_piece(&oracle.anchor(under), *span, leaves.clone(), end)
                    }
                    None => oracle.prove(*span, leaves.clone()),
                };
            }
            Self::OtherSpan([a, b]) => *span = Span { first: a.full(), last: b.full() },
            Self::OtherTree(at) => {
                let others = (0..).zip(&oracle.leaves).filter(|(index, _)| *index != u32::from(at));
                let other = Oracle::new(oracle.tree, others.map(|(_, leaf)| leaf.clone()));
                *reply = match under {
                    Some(under) => other.piece(&other.anchor(under), *span, leaf_count),
                    None => other.reply(*span, leaf_count),
                };
            }
            Self::DropNode(_) | Self::EditNode(..) if node_count == 0 => {}
            Self::DropNode(at) => drop(proof.remove(node(at))),
            Self::EditNode(at, edit) => proof[node(at)] = edited(&proof[node(at)], &[edit]).into(),
            _ if leaf_count == 0 => {}
            Self::DropLeaf(at) => drop(leaves.remove(leaf(at))),
            Self::RepeatLeaf(at) => leaves.insert(leaf(at), leaves[leaf(at)].clone()),
            Self::SwapLeaves(a, b) => leaves.swap(leaf(a), leaf(b)),
            Self::ReplaceKey(at, key) => leaves[leaf(at)].0 = key.full(),
            Self::EditValue(at, edit) => edit.apply(&mut leaves[leaf(at)].1),
        }
    }
}

fn list(leaves: &[Leaf]) -> Leaves {
    leaves.iter().cloned().collect()
}

fn check_key_and_nodes(oracle: &Oracle, reply: &Reply) {
    let (kind, key) = (oracle.tree.kind(), reply.span.first);
    if let Ok(value) = verify_key(kind, oracle.root, &key, &reply.proof) {
        let real = oracle.leaves.iter().find(|(other, _)| *other == key);
        assert_eq!(value.as_ref(), real.map(|(_, value)| value));
    }
    // A forged node fails by its hash before it is decoded, so give the decoder its own turn.
    for (node, depth) in reply.proof.iter().rev().zip([0, 1, 63, 64]) {
        let _ = Node::decode(kind, Path::new(&key, depth), node);
    }
}

/// Two accounts have this tree. The reply is for one of them, and the other's comes whole.
fn check_in_batch(oracle: &Oracle, reply: &Reply) {
    let twin = Oracle { tree: Tree::Storage(B256::with_last_byte(1)), ..oracle.clone() };
    let asked = [0, 1].map(|account| (B256::with_last_byte(account), oracle.root));
    for trees in [[&oracle.leaves[..], &reply.leaves], [&reply.leaves, &oracle.leaves]] {
        let (slots, counts) = (list(&trees.concat()), trees.map(|tree| tree.len() as u32));
        let checked = verify_storage(&asked, reply.span, slots, &counts, &reply.proof);
        let Ok(proven) = checked else { continue };
        for range in proven.ranges() {
            if range.tree == oracle.tree { oracle } else { &twin }.assert_true(&proven, range);
        }
    }
}

/// The reply's leaves are passed off as the whole storage of the state's only account.
fn check_inline(oracle: &Oracle, reply: &Reply) {
    let account = Account { storage_root: oracle.root, ..Account::default() };
    let state = Oracle::new(Tree::Accounts, [(B256::ZERO, account.slim())]);
    let sent = list(&[(B256::ZERO, Account::default().slim())]);
    let (inline, slots) = ([(0, reply.leaves.len() as u32)], list(&reply.leaves));
    if let Ok(proven) = verify_accounts(state.root, Span::ALL, &sent, &inline, slots, &[]) {
        state.assert_true(&proven, &proven.ranges()[0]);
        oracle.assert_true(&proven, &proven.ranges()[1]);
    }
}

/// The piece's proof is passed off as nodes by hash, and its leaves as the second of two trees.
fn check_named(oracle: &Oracle, piece: &Reply) {
    let top = NodeName::top(oracle.tree, oracle.root);
    for (name, node) in
        verify_named_nodes(&[top], &[piece.span.first], &piece.proof).unwrap_or_default()
    {
        assert_eq!(oracle.nodes[&name.path], node);
    }
    let account = B256::with_last_byte(1);
    let asked = [(B256::ZERO, oracle.root), (account, oracle.root)];
    let counts = [0, piece.leaves.len() as u32];
    if oracle.tree != Tree::Accounts
        && let Ok(proven) = verify_trees(&asked, list(&piece.leaves), &counts, &piece.proof)
    {
        let [range] = proven.ranges() else { panic!("one tree made {:?}", proven.ranges()) };
        Oracle { tree: Tree::Storage(account), ..oracle.clone() }.assert_true(&proven, range);
    }
}
