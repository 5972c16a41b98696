//! Requests by hash, to a node that has the whole state and to one that has a part.

use std::time::Duration;

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_serve::{RecentPieces, answer_while_joining};
use larkspur_store::{Options, Store};
use larkspur_trie::{
    Anchor, Kind, Node, NodeName, NodeRef, Path, Proven, ProvenNodes, Sketch, Span, Tree,
    VerifiedNodes, encode_branch, verify_named_nodes, verify_piece, verify_storage_piece,
    verify_trees,
};
use larkspur_wire::{Encoding, Request, Response};
use tempfile::TempDir;

use crate::world::{CODES, RETAINED_ROOTS, ROOMY, World};

/// The first node that `nodes` lack on the way from `name` to the account `key`, which must exist.
fn first_lacking(nodes: &VerifiedNodes, mut name: NodeName, key: &B256) -> Option<NodeName> {
    while let Some(encoded) = nodes.get(&name.hash) {
        match Node::decode(Kind::Account, name.path, &encoded).unwrap() {
            Node::Leaf(found, _) => {
                assert_eq!(found, *key);
                return None;
            }
            Node::Inner(children) => {
                let (path, child) = children.into_iter().find(|it| it.0.covers(key)).unwrap();
                name = NodeName { path, hash: child.hash(), ..name };
            }
        }
    }
    Some(name)
}

trait Server {
    fn serve(&self, request: &Request) -> Response;
}

impl Server for World {
    fn serve(&self, request: &Request) -> Response {
        self.ask(request, Encoding::Packed)
    }
}

/// A store that is filled by requests by hash.
struct Joiner {
    store: Store,
    nodes: VerifiedNodes,
    _dir: TempDir,
}

impl Server for Joiner {
    fn serve(&self, request: &Request) -> Response {
        let reader = self.store.reader();
        let response = answer_while_joining(
            &reader,
            &RecentPieces::default(),
            request,
            Encoding::Packed,
            Duration::MAX,
        );
        Response::decode(&response.unwrap().encode(1, Encoding::Packed)).unwrap()
    }
}

impl Joiner {
    fn alone() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options { network: 1, ..Options::default() }).unwrap();
        Self { store, nodes: VerifiedNodes::default(), _dir: dir }
    }

    /// One that shares pivot 0, and has the top node under `root`.
    fn sharing(server: &impl Server, root: B256) -> Self {
        let joiner = Self::alone();
        joiner.store.reader().share(0, joiner.nodes.clone());
        joiner.learn(server, NodeName::top(Tree::Accounts, root), &[]);
        joiner
    }

    fn learn(&self, server: &impl Server, name: NodeName, keys: &[B256]) {
        let request = Request::GetNodes { nodes: vec![name], keys: keys.to_vec(), bytes: ROOMY };
        let Response::TrieNodes(items) = server.serve(&request) else { panic!() };
        assert!(!verify_named_nodes(&[name], keys, &items).unwrap().is_empty());
        self.nodes.insert(&ProvenNodes::under([Anchor::trusted(name, name.hash)], &items));
    }

    /// Fetches, verifies and stores one piece. Returns the keys that it spoke for.
    fn piece(
        &mut self,
        server: &impl Server,
        top: NodeName,
        span: Span,
        bytes: u64,
    ) -> Option<Span> {
        let anchor = self.nodes.anchor(top.tree, top.hash, span);
        let (proven, proof) =
            match server.serve(&Request::GetPiece { node: anchor.name(), span, bytes }) {
                refusal if refusal.is_refusal() => return None,
                Response::AccountRange { accounts, inline, slots, proof } => {
                    let inline = Vec::from_iter(inline.iter().map(|it| (it.account, it.slots)));
                    (verify_piece(&anchor, span, &accounts, &inline, slots, &proof), proof)
                }
                Response::StorageRanges { slots, counts, proof } => {
                    (verify_storage_piece(&anchor, span, slots, &counts, &proof), proof)
                }
                other => panic!("{other:?}"),
            };
        Some(self.write(&proven.unwrap(), &ProvenNodes::under([anchor], &proof))[0].1)
    }

    fn all(&mut self, server: &impl Server, top: NodeName, span: Span, bytes: u64) {
        let mut rest = Some(span);
        while let Some(span) = rest {
            rest = span.after(&self.piece(server, top, span, bytes).unwrap().last);
        }
    }

    /// Asks once for all the storage that it owes.
    fn trees(&mut self, server: &impl Server, bytes: u64) -> Vec<(Tree, Span)> {
        let owed = self.store.debts().filter(|(_, debt)| debt.owes_storage());
        let trees = Vec::from_iter(owed.map(|(account, debt)| (*account, debt.storage_root)));
        match server.serve(&Request::GetTrees { trees: trees.clone(), bytes }) {
            refusal if refusal.is_refusal() => Vec::new(),
            Response::StorageRanges { slots, counts, proof } => {
                let tops = trees.iter().map(|(key, root)| Anchor::root(Tree::Storage(*key), *root));
                let nodes = ProvenNodes::under(tops, &proof);
                self.write(&verify_trees(&trees, slots, &counts, &proof).unwrap(), &nodes)
            }
            other => panic!("{other:?}"),
        }
    }

    fn write(&mut self, proven: &Proven, proof: &ProvenNodes) -> Vec<(Tree, Span)> {
        self.store.write(proven).unwrap();
        self.nodes.insert(proof);
        proven.ranges().iter().map(|range| (range.tree, range.span)).collect()
    }

    fn all_accounts(&mut self, server: &impl Server, root: B256, bytes: u64) {
        (0..16).for_each(|nibble| self.all(server, accounts(root), sixteenth(nibble), bytes));
    }
}

fn accounts(root: B256) -> NodeName {
    NodeName::top(Tree::Accounts, root)
}

fn storage(world: &World, index: usize) -> NodeName {
    let account = world.keys[index];
    NodeName::top(Tree::Storage(account), larkspur_trie::root(Kind::Slot, &world.storage[&account]))
}

fn sixteenth(nibble: u8) -> Span {
    Path::ROOT.child(nibble).span()
}

/// 2,000 accounts. Those at 10, 20 and 30 have trees that are too large to travel with them.
fn world() -> World {
    let size = |index| match index {
        10 => 400,
        20 => 500,
        30 => 20_000,
        _ => index % 4 * 3,
    };
    World::new(&Vec::from_iter((0..2000).map(size)))
}

fn copy(server: &impl Server, world: &World, bytes: u64) -> Joiner {
    let mut joiner = Joiner::sharing(server, world.root());
    joiner.all_accounts(server, world.root(), bytes);
    joiner.all(server, storage(world, 30), Span::ALL, bytes);
    assert_eq!(joiner.trees(server, ROOMY).len(), 2);
    let request = Request::GetByteCodes { hashes: vec![keccak256(CODES[0])], bytes };
    let Response::ByteCodes(codes) = server.serve(&request) else { panic!() };
    joiner.store.write(&Proven::from_codes(codes)).unwrap();
    joiner
}

#[test]
fn a_whole_state_passes_from_a_server_through_one_joiner_to_the_next() {
    let world = world();
    for (first_bytes, second_bytes) in [(ROOMY, 1500), (3000, ROOMY)] {
        let mut second = copy(&copy(&world, &world, first_bytes), &world, second_bytes);
        second.store.declare(world.reader().latest().unwrap().0).unwrap();
        second.store.audit(|_| {}).unwrap();
    }
}

#[test]
fn a_joiner_gives_exactly_the_span_that_it_was_given() {
    let world = world();
    let giant = storage(&world, 30);
    let keys = world.storage[&world.keys[30]].keys();
    let [mut first, mut second] = [(); 2].map(|()| Joiner::sharing(&world, world.root()));
    first.all_accounts(&world, world.root(), ROOMY);
    let held = Span { first: keys[3001], last: keys[9002] };
    first.all(&world, giant, held, 50_000);

    let mut ask =
        |first_key| second.piece(&first, giant, Span { first: first_key, ..Span::ALL }, ROOMY);
    assert_eq!([keys[3000], keys[9003]].map(&mut ask), [None; 2]);
    for start in [3001, 5000, 9002] {
        assert!((keys[9002]..keys[9003]).contains(&ask(keys[start]).unwrap().last));
    }
}

#[test]
fn trees_that_a_joiner_lacks_are_skipped_and_a_part_of_one_never_travels_with_its_account() {
    let world = world();
    let [mut first, mut second] = [(); 2].map(|()| Joiner::sharing(&world, world.root()));
    first.all_accounts(&world, world.root(), ROOMY);
    first.all(&world, storage(&world, 20), Span::ALL, ROOMY);
    let begun = first.piece(&world, storage(&world, 30), Span::ALL, 1000).unwrap();

    second.all_accounts(&first, world.root(), ROOMY);
    assert_eq!(second.store.debts().filter(|(_, debt)| debt.owes_storage()).count(), 3);
    let sent = [(storage(&world, 20).tree, Span::ALL), (storage(&world, 30).tree, begun)];
    assert_eq!(second.trees(&first, ROOMY), sent);
}

#[test]
fn after_a_roll_a_joiner_serves_the_old_pivot_and_of_the_new_all_but_its_owed_accounts() {
    let mut world = world();
    let old_root = world.root();
    let mut first = Joiner::sharing(&world, old_root);
    first.all_accounts(&world, old_root, ROOMY);
    let block = world.advance();
    first.store.leave_pivots_before(1);
    first.store.roll_forward(&[block], Default::default()).unwrap();
    Joiner::sharing(&first, old_root).all_accounts(&first, old_root, ROOMY);

    // Its owed accounts have the new nonce beside the old storage root, which is true of no root.
    let (top, owed) = (accounts(world.root()), [10, 20, 30].map(|index| world.keys[index]));
    let mut second = Joiner::sharing(&world, world.root());
    assert_eq!(second.piece(&first, top, sixteenth(0), ROOMY), None);
    assert_eq!(second.piece(&first, top, sixteenth(1), ROOMY), Some(sixteenth(1)));
    first.learn(&world, top, &owed[..2]);
    let short = second.piece(&first, top, sixteenth(0), ROOMY).unwrap();
    assert!((owed[1]..owed[2]).contains(&short.last));
    let lacking = first_lacking(&first.nodes, top, &owed[2]).unwrap();
    first.learn(&world, lacking, &owed);
    assert!(first_lacking(&first.nodes, top, &owed[2]).is_none());
    assert_eq!(second.piece(&first, top, sixteenth(0), ROOMY), Some(sixteenth(0)));
}

#[test]
fn a_view_of_an_old_pivot_does_not_keep_the_store_from_being_mended() {
    let mut joiner = Joiner::alone();
    joiner.store.reader().share(0, VerifiedNodes::default());
    joiner.store.leave_pivots_before(1);
    assert_ne!(joiner.store.mend().err(), Some(larkspur_store::Error::Locked));
}

#[test]
fn a_joiner_answers_by_hash_whether_or_not_it_shares_and_never_for_a_root() {
    let (world, mut joiner) = (world(), Joiner::alone());
    let root = world.root();
    joiner.learn(&world, accounts(root), &[]);
    joiner.all_accounts(&world, root, ROOMY);
    let piece = |anchor: Anchor| Request::GetPiece {
        node: anchor.name(),
        span: sixteenth(3),
        bytes: ROOMY,
    };
    let requests = [
        piece(joiner.nodes.anchor(Tree::Accounts, root, sixteenth(3))),
        piece(Anchor::root(Tree::Accounts, root)),
        Request::GetAccountRange { root, span: Span::ALL, bytes: ROOMY, known: 0 },
    ];
    let refusals = || requests.each_ref().map(|request| joiner.serve(request).is_refusal());
    assert_eq!(refusals(), [false, true, true]);
    joiner.store.reader().share(0, joiner.nodes.clone());
    assert_eq!(refusals(), [false, true, true]);
}

#[test]
fn a_server_finds_a_hash_under_any_root_that_it_holds_and_no_other() {
    let mut world = world();
    let root = world.root();
    for number in 1..=RETAINED_ROOTS {
        world.advance();
        let piece = Joiner::alone().piece(&world, accounts(root), sixteenth(2), ROOMY);
        assert_eq!(piece.is_some(), number < RETAINED_ROOTS);
    }
}

/// An error would be taken for damage, and close the store.
#[test]
fn a_real_hash_in_the_wrong_place_is_no_error() {
    let world = world();
    let joiner = Joiner::sharing(&world, world.root());
    let request = Request::GetNodes {
        nodes: vec![accounts(world.root())],
        keys: vec![world.keys[5]],
        bytes: ROOMY,
    };
    let Response::TrieNodes(path) = world.serve(&request) else { panic!() };
    joiner.nodes.insert(&ProvenNodes::under([Anchor::root(Tree::Accounts, world.root())], &path));
    for (hash, depth) in path.iter().map(keccak256).flat_map(|hash| [(hash, 40), (hash, 64)]) {
        let node = NodeName { tree: Tree::Storage(hash), path: Path::new(&hash, depth), hash };
        for span in [node.path.span(), Span::ALL, Span { first: hash, last: B256::ZERO }] {
            assert!(joiner.serve(&Request::GetPiece { node, span, bytes: ROOMY }).is_refusal());
        }
        joiner.serve(&Request::GetNodes { nodes: vec![node], keys: vec![hash], bytes: ROOMY });
    }
}

#[test]
fn a_walk_ends_even_if_a_few_nodes_stand_for_countless_ones_without_a_leaf() {
    let mut nodes = Vec::<Bytes>::new();
    for _ in 0..6 {
        let mut branch = Vec::new();
        encode_branch(&[nodes.last().map(|child| NodeRef::to(child)); 16], &mut branch);
        nodes.push(branch.into());
    }
    let top = Anchor::root(Tree::Storage(B256::ZERO), keccak256(&nodes[5]));
    let joiner = Joiner::alone();
    joiner.store.reader().share(0, joiner.nodes.clone());
    joiner.nodes.insert(&ProvenNodes::under([top], &nodes));
    // A walk to the end would open a million nodes, and find that the span is empty.
    let request = Request::GetPiece { node: top.name(), span: Span::ALL, bytes: ROOMY };
    assert!(joiner.serve(&request).is_refusal());
}

/// A request for all that is under each of these nodes of the accounts, by an asker that has nothing.
fn named_diffs(nodes: &[(Path, B256)]) -> Request {
    let sketch = |path| (Tree::Accounts, Sketch::default().fingerprints(path, 0).encode().into());
    let (sketches, hashes) = nodes.iter().map(|(path, hash)| (sketch(*path), *hash)).unzip();
    Request::GetNamedDiffs { salt: 0, sketches, hashes, bytes: ROOMY }
}

/// The path and the hash of each child of the top node of the accounts.
fn top_children(world: &World) -> Vec<(Path, B256)> {
    let paths = vec![Some((Tree::Accounts, Path::ROOT))];
    let top =
        world.nodes_or_codes(&Request::GetTrieNodes { root: world.root(), paths, bytes: ROOMY });
    let Ok(Node::Inner(children)) = Node::decode(Kind::Account, Path::ROOT, &top[0]) else {
        panic!()
    };
    children.into_iter().map(|(path, node)| (path, node.hash())).collect()
}

#[test]
fn diffs_by_hash_equal_those_by_root_and_end_before_a_node_that_the_server_lacks() {
    let world = World::new(&[0; 600]);
    let mut nodes = top_children(&world);
    let Request::GetNamedDiffs { sketches, .. } = named_diffs(&nodes) else { panic!() };
    let by_root = Request::GetTrieDiffs { root: world.root(), salt: 0, sketches, bytes: ROOMY };
    let Response::TrieDiffs(diffs) = world.serve(&by_root) else { panic!() };
    assert_eq!(diffs.len(), 16);
    assert_eq!(world.serve(&named_diffs(&nodes)), Response::TrieDiffs(diffs.clone()));
    nodes[5].1 = nodes[6].1;
    assert_eq!(world.serve(&named_diffs(&nodes)), Response::TrieDiffs(diffs[..5].to_vec()));
    assert!(world.serve(&named_diffs(&[(Path::ROOT, world.root())])).is_refusal());
}

#[test]
fn a_partial_store_sends_a_diff_by_hash_only_where_its_own_trie_has_that_node() {
    let world = World::new(&[0; 600]);
    let (nodes, top) = (top_children(&world), NodeName::top(Tree::Accounts, world.root()));
    let mut joiner = Joiner::sharing(&world, world.root());
    joiner.piece(&world, top, nodes[0].0.span(), ROOMY).unwrap();
    let first = world.serve(&named_diffs(&nodes[..1]));
    let alone = joiner.serve(&named_diffs(&nodes));
    assert!(alone.is_refusal() || alone == first, "{alone:?}");
    joiner.piece(&world, top, nodes[2].0.span(), ROOMY).unwrap();
    assert_eq!(joiner.serve(&named_diffs(&nodes)), first);
}
