//! A small chain for the tests of this crate, and questions to ask of it.

use alloy_primitives::B256;
use larkspur_chain::TrustedHeader;
use larkspur_simfs::SimFs;
use larkspur_state::{Genesis, Model, NETWORK_ID, Snapshot, Validators, spec};
use larkspur_store::Options;
use larkspur_trie::{EMPTY_CODE, NodeName, Path, Sketch, Span, Tree};
use larkspur_wire::{Encoding, Request};

use crate::Behaviour;
use crate::lies::{Asked, Replica};

pub(crate) struct Chain {
    pub(crate) headers: Vec<TrustedHeader>,
    /// As of the last header.
    state: Snapshot,
    honest: Replica,
    stale: Replica,
    forged: Replica,
}

impl Chain {
    /// What a peer that behaves so has to answer from.
    pub(crate) fn replica(&self, behaviour: Behaviour) -> &Replica {
        match behaviour {
            Behaviour::Stale => &self.stale,
            Behaviour::Forger => &self.forged,
            _ => &self.honest,
        }
    }
}

/// A chain of five blocks.
pub(crate) fn chain() -> Chain {
    let state = spec::State {
        accounts: 200,
        contracts: 100,
        slots: 1_000,
        giants: vec![500],
        codes: 20,
        code_bytes: 300,
        ..spec::State::default()
    };
    let changes = spec::Chain { changes_per_root: 30, ..spec::Chain::default() };
    let validators = Validators::new(0, &changes);
    let mut model = Model::new(Genesis::new(0, &state), &changes);
    let mut headers = vec![validators.first(model.root(0))];
    let [mut honest, mut stale, mut forged] = [(); 3].map(|()| {
        let options = Options { network: NETWORK_ID, ..Options::default() };
        let mut store = SimFs::default().open_store(options).unwrap();
        model.genesis().import(&mut store, &drop).unwrap();
        store.declare(headers[0].clone()).unwrap();
        Replica::new(store, 10, validators.clone())
    });
    for parent in 0..5 {
        let block = model.advance();
        let (root, timestamp_ms) = (honest.root_after(&block).unwrap(), model.number() * 1000);
        let header = validators.next(&headers[parent], timestamp_ms, root, &block.encode());
        honest.follow(vec![block.clone()], &header, false).unwrap();
        forged.follow(vec![block], &header, true).unwrap();
        stale.hear(&header);
        headers.push(header);
    }
    Chain { headers, state: model.snapshot(5), honest, stale, forged }
}

/// A request of every kind at the newest root, in both encodings.
pub(crate) fn questions(chain: &Chain) -> Vec<Asked> {
    let (root, state, bytes) = (chain.headers[5].root, &chain.state, 3000);
    let contracts = state.iter().filter(|(_, (_, slots))| !slots.is_empty());
    let codes = state.values().map(|(account, _)| account.code_hash);
    let paths = (0..16).map(|nibble| Some((Tree::Accounts, Path::ROOT.child(nibble))));
    let old = chain.replica(Behaviour::Stale).latest();
    let sketch = |(tree, path)| {
        let sketch = Sketch::read(&mut old.cursor(), tree, path).unwrap();
        (tree, sketch.fingerprints(path, 0).encode().into())
    };
    let sketches = paths.clone().flatten().map(sketch).collect();
    let span = Span { first: B256::repeat_byte(0x20), ..Span::ALL };
    let requests = [
        Request::GetAccountRange { root, span, bytes, known: 0 },
        Request::GetStorageRanges {
            root,
            accounts: contracts.map(|it| *it.0).collect(),
            span: Span::ALL,
            bytes,
            known: 0,
        },
        Request::GetByteCodes { hashes: codes.filter(|hash| *hash != EMPTY_CODE).collect(), bytes },
        Request::GetTrieNodes { root, paths: paths.collect(), bytes },
        Request::GetTrieDiffs { root, salt: 0, sketches, bytes },
        Request::GetBlocks { first: 2, count: 3, bytes: 1 << 20 },
        Request::GetAncestors { block: chain.honest.newest().unwrap().block_ref(), bytes },
    ];
    let ask = |encoding| requests.clone().map(|request| Asked { id: 7, encoding, request });
    [ask(Encoding::Snap), ask(Encoding::Packed)].concat()
}

/// A request by hash of every kind, at the newest root.
pub(crate) fn questions_by_hash(chain: &Chain) -> Vec<Asked> {
    let (root, bytes) = (chain.headers[5].root, 3000);
    let contracts = chain.state.iter().filter(|(_, (_, slots))| !slots.is_empty());
    let giant = *contracts.clone().max_by_key(|(_, (_, slots))| slots.len()).unwrap().0;
    let piece = |tree, depth| {
        let first = B256::repeat_byte(0x22);
        let node = chain.honest.name(&root, tree, Path::new(&first, depth)).unwrap();
        Request::GetPiece { node, span: Span { first, ..node.path.span() }, bytes }
    };
    let trees = contracts
        .filter_map(|(key, _)| {
            Some((*key, chain.honest.name(&root, Tree::Storage(*key), Path::ROOT)?.hash))
        })
        .collect();
    let nodes = vec![NodeName::top(Tree::Accounts, root)];
    let requests = [
        piece(Tree::Accounts, 1),
        piece(Tree::Storage(giant), 0),
        Request::GetTrees { trees, bytes },
        Request::GetNodes { nodes, keys: vec![giant], bytes },
    ];
    requests.map(|request| Asked { id: 7, encoding: Encoding::Packed, request }).into()
}
