//! The promises, as checks of a store against the states that the chain really had.

use alloy_primitives::{B256, keccak256};
use larkspur_adversary::{Behaviour, check_pieces};
use larkspur_chain::{AccountState, TrustedHeader};
use larkspur_simfs::SimFs;
use larkspur_store::{Cursor, Options, Reader, Store};
use larkspur_trie::{Account, EMPTY_CODE, Kind, Leaves, NodeName, Path, Sketch, Span, Tree};
use larkspur_wire::{Encoding, Request, Response};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::SeededRng;
use super::chain::Chain;
use super::joiner::synced_copy;
use super::state::State;

/// Why a run has failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Violation {
    #[error("promise {0}: {1}")]
    Promise(u8, String),
    #[error("the store's hashes or debts are not those of its leaves: {0}")]
    Invariant(String),
    #[error("an answer to a validator does not hold: {0}")]
    Submission(String),
    #[error("an honest peer was {0}")]
    Slander(&'static str),
    #[error("a follower has not kept up: {0}")]
    Lag(String),
    #[error("a bound is broken: {0}")]
    Bound(String),
    #[error("no convergence: {0}")]
    Stuck(String),
    /// It is no violation while a fault explains it.
    #[error("the store failed by itself: {0}")]
    Store(#[from] larkspur_store::Error),
}

pub(crate) type Verdict = Result<(), Violation>;

pub(super) fn promise(number: u8, kept: bool, what: impl FnOnce() -> String) -> Verdict {
    if kept { Ok(()) } else { Err(Violation::Promise(number, what())) }
}

/// A header, in few words.
pub(super) fn name(header: &TrustedHeader) -> String {
    format!("header {} ({:#}, of {} ms)", header.number, header.hash(), header.timestamp_ms)
}

fn leaves(cursor: &mut Cursor<'_>, tree: Tree) -> Result<Leaves, Violation> {
    let mut leaves = Leaves::default();
    cursor.scan(tree, &B256::ZERO, |key, value| {
        leaves.push(*key, value);
        true
    })?;
    Ok(leaves)
}

/// Promise 2: a held header is one of the chain's. Returns its state.
pub(super) fn is_real<'a>(
    header: &TrustedHeader,
    chain: &'a Chain,
) -> Result<&'a State, Violation> {
    chain
        .state_of(header)
        .ok_or_else(|| Violation::Promise(2, format!("it holds {}", name(header))))
}

/// Promise 1: a held root reads exactly as the chain's state of that number, and has nothing more.
pub(super) fn reads_truly(reader: &Reader, header: &TrustedHeader, chain: &Chain) -> Verdict {
    let (state, number) = (is_real(header, chain)?, header.number);
    let wrong = |what: &str, key: &B256| format!("at root {number}, {what} of {key} is wrong");
    let view = reader.at(&header.root);
    let view = view.ok_or_else(|| Violation::Promise(1, wrong("the view", &header.root)))?;
    let cursor = &mut view.cursor();
    let accounts = leaves(cursor, Tree::Accounts)?;
    promise(1, accounts.keys().iter().eq(state.0.keys()), || wrong("the list", &header.root))?;
    for ((key, slim), holder) in accounts.iter().zip(state.0.values()) {
        let account = Account::from_slim(slim).map_err(larkspur_store::Error::from)?;
        let code = reader.code(&account.code_hash)?.unwrap_or_default();
        let same = (account.nonce, account.balance) == (holder.nonce, holder.balance);
        promise(1, same && code == holder.code.bytes, || wrong("the account or code", key))?;
        let slots = leaves(cursor, Tree::Storage(*key))?;
        let true_slots = holder.slots.iter().map(|(key, value)| (key, &value[..]));
        promise(1, slots.iter().eq(true_slots), || wrong("the storage", key))?;
    }
    no_orphans(cursor, &accounts, chain)
}

/// Promise 1: what is declared can be had from the disk alone after a power cut, hashes and all.
pub(super) fn is_stored(disk: &SimFs, options: &Options, root: B256, chain: &Chain) -> Verdict {
    let options = Options { read_only: true, ..options.clone() };
    let header = verifies(synced_copy(disk).open_store(options), chain)?;
    promise(1, header.root == root, || format!("a power cut would go back to {}", header.number))
}

/// Promise 1: a copy of a store passes `larkspur verify`, at a root of the chain. No fault of the
/// original's disk excuses a failure.
pub(super) fn verifies(
    copy: larkspur_store::Result<Store>,
    chain: &Chain,
) -> Result<TrustedHeader, Violation> {
    let audited = copy.and_then(|store| Ok((store.audit(|_| {})?.header, store)));
    let (header, store) = audited
        .map_err(|error| Violation::Promise(1, format!("its files do not verify: {error}")))?;
    reads_truly(&store.reader(), &header, chain)?;
    let oracle = chain.oracle.lock().root(is_real(&header, chain)?);
    promise(1, oracle == header.root, || format!("root {} is not alloy-trie's", header.number))?;
    Ok(header)
}

/// The one invariant: the root and the debts are what the stored leaves make them.
pub(super) fn is_consistent(store: &Store, chain: &Chain) -> Verdict {
    let broken = |what: &str, key: &B256| Err(Violation::Invariant(format!("{what} {key}")));
    let (reader, mut debts) = (store.reader(), store.debts().peekable());
    let view = reader.working();
    let cursor = &mut view.cursor();
    let accounts = leaves(cursor, Tree::Accounts)?;
    if larkspur_trie::root(Kind::Account, &accounts) != store.root() {
        return broken("the root", &store.root());
    }
    for (key, slim) in accounts.iter() {
        let (storage_root, code_hash) = Account::links(slim);
        let slots = leaves(cursor, Tree::Storage(*key))?;
        were_true(key, slim, &slots, chain)?;
        let local_root = larkspur_trie::root(Kind::Slot, &slots);
        let has_code = reader.code(&code_hash)?.is_some_and(|code| keccak256(code) == code_hash);
        let code = (code_hash != EMPTY_CODE && !has_code).then_some(code_hash);
        let debt = debts.next_if(|(account, _)| *account == key).map(|(_, debt)| debt);
        let owed = debt.map(|debt| (debt.storage_root, debt.local_root, debt.code));
        if owed.unwrap_or((storage_root, storage_root, None)) != (storage_root, local_root, code) {
            return broken("the debt of", key);
        }
    }
    match debts.next() {
        Some((account, _)) => broken("a debt without its account", account),
        None => no_orphans(cursor, &accounts, chain),
    }
}

/// More than promise 2 asks: no lie is stored even for a while. Healing would remove one, and so
/// hide a hole in the verifier.
fn were_true(key: &B256, slim: &[u8], slots: &Leaves, chain: &Chain) -> Verdict {
    let Account { nonce, balance, code_hash, .. } =
        Account::from_slim(slim).map_err(larkspur_store::Error::from)?;
    let history = || chain.all_states().filter_map(|state| state.0.get(key));
    let had = |(slot, value): (&B256, &[u8])| {
        history().any(|holder| holder.slots.get(slot).is_some_and(|was| was == value))
    };
    let state = AccountState { nonce, balance, code_hash };
    let real = history().any(|holder| holder.state() == state) && slots.iter().all(had);
    promise(2, real, || format!("{key} has a leaf that the chain never had"))
}

/// No slot outlives its account.
fn no_orphans(cursor: &mut Cursor<'_>, accounts: &Leaves, chain: &Chain) -> Verdict {
    for key in chain.departed.iter().filter(|key| accounts.keys().binary_search(key).is_err()) {
        if !cursor.is_empty(Tree::Storage(*key), Span::ALL)? {
            return Err(Violation::Invariant(format!("{key} is gone and has slots")));
        }
    }
    Ok(())
}

/// Promise 5: asked about any recent root, a node refuses if it does not hold it, and otherwise
/// answers exactly as a store that was built in another way.
pub(super) fn serves_truly(reader: &Reader, chain: &Chain, rng: &mut SeededRng) -> Verdict {
    let recent = chain.network.retained_roots as usize * 2;
    let Some(header) = chain.headers.iter().rev().take(recent).choose(rng) else { return Ok(()) };
    let (root, state) = (header.root, &chain.states[header.number as usize]);
    let Some((account, holder)) = state.0.iter().choose(rng) else { return Ok(()) };
    let slot = holder.slots.keys().choose(rng).unwrap_or(account);
    let paths = |tree, key| (0..8).map(move |depth| Some((tree, Path::new(key, depth))));
    let paths = paths(Tree::Accounts, account).chain(paths(Tree::Storage(*account), slot));
    let (from, bytes) = (|key: &B256| Span { first: *key, ..Span::ALL }, rng.random_range(0..2000));
    // What it has now, compared with what the root had.
    let tree = *[Tree::Accounts, Tree::Storage(*account)].choose(rng).unwrap_or(&Tree::Accounts);
    let sketch = Sketch::read(&mut reader.working().cursor(), tree, Path::ROOT)?;
    let sketches = vec![(tree, sketch.fingerprints(Path::ROOT, 0).encode().into())];
    let requests = [
        Request::GetTrieDiffs { root, salt: 0, sketches, bytes },
        Request::GetAccountRange { root, span: from(account), bytes, known: 0 },
        Request::GetStorageRanges {
            root,
            accounts: vec![*account],
            span: from(slot),
            bytes,
            known: 0,
        },
        Request::GetTrieNodes { root, paths: paths.collect(), bytes },
    ];
    let node = NodeName::top(Tree::Accounts, root);
    let piece = Request::GetPiece { node, span: from(account), bytes };
    let answer = larkspur_serve::answer(reader, &piece, Encoding::Packed)?;
    let is_withheld = answer.is_refusal() && reader.at(&root).is_some();
    promise(5, !is_withheld, || format!("{piece:?} was refused, though its root is held"))?;
    may_answer(&piece, &answer, true)?;
    requests.choose(rng).map_or(Ok(()), |request| answers_truly(reader, request, chain))
}

/// Promise 5, for any answer: it has only what a named hash stands for. Until the node `is_ready`, it gives no leaves
/// or nodes to a request that names a root.
pub(super) fn may_answer(request: &Request, answer: &Response, is_ready: bool) -> Verdict {
    let names_root = request.root().is_some()
        || matches!(request, Request::GetPiece { node, .. } if *node == NodeName::top(Tree::Accounts, node.hash));
    let is_allowed = is_ready || !names_root || answer.is_refusal();
    promise(5, is_allowed, || format!("it has answered {request:?} before it was ready"))?;
    let fits = !request.is_for_pieces() || check_pieces(request, answer).is_ok();
    promise(5, fits, || format!("{request:?} got {answer:?}"))
}

/// Like [`serves_truly`], for one `request`.
pub(super) fn answers_truly(reader: &Reader, request: &Request, chain: &Chain) -> Verdict {
    let Some(root) = request.root() else { return Ok(()) };
    let answer = larkspur_serve::answer(reader, request, Encoding::Snap)?;
    let truth = chain.replica(Behaviour::Honest).answer(request, Encoding::Snap);
    let right = match reader.held().iter().any(|held| held.root == root) {
        true => truth.is_refusal() || answer == truth,
        false => answer.is_refusal(),
    };
    promise(5, right, || format!("{request:?} got {answer:?}, not {truth:?}"))
}
