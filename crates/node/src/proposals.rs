//! Proposals: blocks that have a root and can be read, and have no signed header yet.
//!
//! A proposal is a stack of blocks in memory over a root that the store holds. It writes nothing, and it keeps no view
//! of the store between reads. So an open proposal delays no repair and no compaction, and a crash loses only the
//! proposal. A commit is a [submitted](crate::Backend::submit) block like any other.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::map::B256Map;
use alloy_primitives::{Address, B256, Bytes, U256, keccak256};
use crossbeam_channel::{Receiver, Sender};
use larkspur_chain::{
    AccountChange, AccountEdit, AccountState, Block, BlockChanges, Header, MAX_BLOCK_BYTES,
    Network, SignedHeader, TrustedHeader,
};
use larkspur_store::{Reader, Store, View, account_without_code};
use larkspur_sync::{Barred, ChainReader, Now, Purpose};
use larkspur_trie::EMPTY_CODE;
use parking_lot::Mutex;

use crate::changes::{self, COMMITMENT_ADDRESS, Changes};
use crate::supervisor::Access;

/// The most proposals that may be open. A read may look through all of them.
pub const MAX_PROPOSALS: usize = 64;

/// Open proposals may take `--memory` divided by this. With the least memory allowed, that is the densest block.
const MEMORY_DIVISOR: u64 = 4;

/// How long a proposal waits for the store's writer, before its root is worked out without the writer.
const WRITER_WAIT: Duration = Duration::from_secs(1);

/// Time for a node that has just started to dial its peers and listen to them, or to apply a block that has just come.
pub const CATCH_UP_WAIT: Duration = Duration::from_secs(5);
const CATCH_UP_POLL: Duration = Duration::from_millis(2);

/// Why a proposal cannot be made, read or given a header. The node's state is as it was.
#[derive(Debug, thiserror::Error)]
pub enum ProposalError {
    /// The node has yet to join, or its store is closed for a repair or for lack of room.
    #[error("this node holds no complete state at the moment; see its status")]
    NoState,
    /// The root was never held, or has left the window of held roots.
    #[error("this node does not hold the root {0}; propose on its newest")]
    NotHeld(B256),
    /// The list of changes could mean two things.
    #[error(transparent)]
    Changes(#[from] changes::Error),
    /// The encoded block cannot be decoded.
    #[error(
        "the block is malformed: it must be in RLP, with ascending keys, each once, and with no leading zero in a value"
    )]
    Malformed,
    /// The encoded block has this many bytes.
    #[error("the block has {0} bytes, and may have {MAX_BLOCK_BYTES}; split it")]
    TooLarge(usize),
    /// The account with this key gets a code hash, and the block lacks the code.
    #[error("the account with key {0} gets new code, which the block does not bring")]
    MissingCode(B256),
    /// The open proposals are at their limit, of [`MAX_PROPOSALS`] or of this many bytes.
    #[error("open proposals are limited to {MAX_PROPOSALS}, and to {0} bytes in all; drop some")]
    TooMany(usize),
    /// The proposal is not on the state of the node's head, which has this number.
    #[error(
        "the proposal is not on the state of this node's head, block {0}, so it cannot be the next block"
    )]
    NotNext(u64),
    /// A block with this timestamp would not be fresh, so the node would stop answering reads.
    #[error("the timestamp {0} is not near this node's clock; give the Unix time in milliseconds")]
    Misdated(u64),
    /// The validators may have signed the next number already.
    #[error(
        "this node has not caught up: it is behind, or no peer has answered since it started, was paused or lost its peers"
    )]
    NotCaughtUp,
    /// The node has a proof of two chains.
    #[error("this node has halted, since the validators have signed two chains; see its status")]
    Halted,
    /// The node may not use its newest block for another reason, such as damage or a new network file.
    #[error(transparent)]
    Barred(Barred),
    /// The header would be a handover, which no node of this network follows.
    #[error(
        "the block is a handover, and no node follows one without a trust_period in the network file"
    )]
    NoTrustPeriod,
    /// The proposal or the state is from a node that no longer runs. Its block can be proposed to another.
    #[error("the node that this is from has stopped; propose the block again on a running node")]
    Stopped,
    /// The node's disk failed. The node mends damage by itself.
    #[error(transparent)]
    Store(#[from] larkspur_store::Error),
}

impl ProposalError {
    /// The same, with the commonest reasons of the gate as cases of their own.
    fn by_kind(self) -> Self {
        match self {
            Self::Barred(Barred::NoState) => Self::NoState,
            Self::Barred(Barred::Halted) => Self::Halted,
            Self::Barred(Barred::Behind(..) | Barred::Healing(_) | Barred::NotHeard(_)) => {
                Self::NotCaughtUp
            }
            other => other,
        }
    }
}

type Result<T, E = ProposalError> = std::result::Result<T, E>;

/// A node's side of its proposals.
pub struct Proposals {
    store: Arc<Access>,
    chain: ChainReader,
    network: Network,
    /// It has no room, so a plan is sent only at a moment when the writer takes it.
    plans: (Sender<Plan>, Receiver<Plan>),
    has_stopped: AtomicBool,
    limit_bytes: usize,
    /// The size of each open proposal.
    open: Arc<Mutex<Vec<usize>>>,
}

impl Proposals {
    pub(crate) fn new(
        store: Arc<Access>,
        chain: ChainReader,
        network: Network,
        memory_bytes: u64,
    ) -> Self {
        Self {
            store,
            chain,
            network,
            plans: crossbeam_channel::bounded(0),
            has_stopped: AtomicBool::new(false),
            limit_bytes: (memory_bytes / MEMORY_DIVISOR) as usize,
            open: Arc::default(),
        }
    }

    /// What the store's writer is asked to plan.
    pub(crate) fn plans(&self) -> &Receiver<Plan> {
        &self.plans.1
    }

    pub(crate) fn network(&self) -> &Network {
        &self.network
    }

    pub(crate) fn stop(&self) {
        self.has_stopped.store(true, SeqCst);
    }

    fn ensure_is_running(&self) -> Result<()> {
        if self.has_stopped.load(SeqCst) { Err(ProposalError::Stopped) } else { Ok(()) }
    }

    /// The store, and its newest block if the gate allows that to be used for `purpose`.
    fn head_for(&self, purpose: Purpose) -> Result<(Reader, TrustedHeader)> {
        self.ensure_is_running()?;
        let reader = self.store.reader().ok_or(ProposalError::Barred(Barred::NoState))?;
        let head = self.chain.head_for(purpose, &reader, Now::unix_ms());
        Ok((reader, head.map_err(ProposalError::Barred)?.0))
    }

    /// The head, once nothing says that the validators may have gone past it. A refusal has the gate's own reason.
    pub(crate) fn head_to_sign_on(&self, timeout: Duration) -> Result<TrustedHeader> {
        wait_at_the_gate(timeout, || Ok(self.head_for(Purpose::Sign)?.1))
    }

    /// See [`HostedNode::wait_until_caught_up`](crate::HostedNode::wait_until_caught_up).
    pub(crate) fn wait_until_caught_up(&self, timeout: Duration) -> Result<TrustedHeader> {
        self.head_to_sign_on(timeout).map_err(ProposalError::by_kind)
    }

    /// The block that `"latest"` stands for: the head, if it may be read or its child may be signed.
    pub(crate) fn latest(&self) -> Result<TrustedHeader> {
        let head = wait_at_the_gate(CATCH_UP_WAIT, || match self.store.synced(Now::unix_ms()) {
            Some((head, _)) => Ok(head),
            None => Ok(self.head_for(Purpose::Sign)?.1),
        });
        head.map_err(ProposalError::by_kind)
    }

    /// The state at a held `root`.
    pub(crate) fn state(self: &Arc<Self>, root: B256) -> Result<State> {
        let state = State { node: self.clone(), root, layers: Vec::new() };
        state.open()?;
        Ok(state)
    }

    fn reserve(&self, bytes: usize) -> Result<Reserved> {
        let mut open = self.open.lock();
        if open.len() == MAX_PROPOSALS || open.iter().sum::<usize>() + bytes > self.limit_bytes {
            return Err(ProposalError::TooMany(self.limit_bytes));
        }
        open.push(bytes);
        Ok(Reserved { open: self.open.clone(), bytes })
    }
}

/// Asks until the gate is open, the node has halted or stopped, or `timeout` has passed.
fn wait_at_the_gate(
    timeout: Duration,
    ask: impl Fn() -> Result<TrustedHeader>,
) -> Result<TrustedHeader> {
    let started = Instant::now();
    loop {
        match ask() {
            Err(ProposalError::Barred(why))
                if why != Barred::Halted && started.elapsed() < timeout => {}
            outcome => return outcome,
        }
        thread::sleep(CATCH_UP_POLL);
    }
}

/// One proposal's part of the limits.
struct Reserved {
    open: Arc<Mutex<Vec<usize>>>,
    bytes: usize,
}

impl Drop for Reserved {
    fn drop(&mut self) {
        let mut open = self.open.lock();
        let at = open.iter().position(|bytes| *bytes == self.bytes).expect("it was reserved");
        open.swap_remove(at);
    }
}

/// A proposed block, which the proposals on top of it share.
#[derive(Clone)]
struct Layer {
    parent_root: B256,
    content: Arc<Content>,
}

struct Content {
    block: Block,
    encoded: Bytes,
    codes: B256Map<Bytes>,
    _reserved: Reserved,
}

impl Layer {
    fn find(&self, key: &B256) -> Option<&AccountChange> {
        let accounts = &self.content.block.accounts;
        accounts.binary_search_by(|change| change.key.cmp(key)).ok().map(|at| &accounts[at])
    }
}

impl BlockChanges for Layer {
    fn account_count(&self) -> usize {
        self.content.block.account_count()
    }

    fn key(&self, at: usize) -> &B256 {
        self.content.block.key(at)
    }

    fn account(&self, at: usize) -> AccountEdit<'_> {
        self.content.block.account(at)
    }

    fn codes(&self) -> &[Bytes] {
        self.content.block.codes()
    }
}

/// A request to the store's writer for the root after some layers.
pub(crate) struct Plan {
    layers: Vec<Layer>,
    answer: SyncSender<B256>,
}

impl Plan {
    /// Answers, if one of the layers is on the store's head and the store can plan the rest.
    pub(crate) fn run(self, store: &mut Store) -> larkspur_store::Result<()> {
        let Self { answer, layers } = self;
        let (Some(first), Some(last)) =
            (layers.iter().rposition(|layer| layer.parent_root == store.root()), layers.last())
        else {
            return Ok(());
        };
        let root = store.propose(&layers[first..], last.content.encoded.clone())?;
        // The caller may drop its proposal as soon as it has the answer, and then counts on the room.
        drop(layers);
        if let Some(root) = root {
            answer.send(root).ok();
        }
        Ok(())
    }
}

/// The state at a held root, or after a [`Proposal`]. It never changes, and clones are cheap.
///
/// Reads fail with [`ProposalError::NotHeld`] once the node holds neither this root nor one that it was built on.
#[derive(Clone)]
pub struct State {
    node: Arc<Proposals>,
    root: B256,
    /// The proposed blocks that lead to it, oldest first.
    layers: Vec<Layer>,
}

/// A [`State`] for the time of one call: the newest of its roots that is held, and the layers after that.
struct Opened<'a> {
    reader: Reader,
    view: View,
    layers: &'a [Layer],
}

impl State {
    /// Its state root.
    pub fn root(&self) -> B256 {
        self.root
    }

    /// The account at `address`, if there is one.
    pub fn account(&self, address: Address) -> Result<Option<AccountState>> {
        self.read(|state| Ok(state.account(&keccak256(address))?))
    }

    /// The value of a storage slot; zero if there is none.
    pub fn slot(&self, address: Address, slot: U256) -> Result<U256> {
        self.read(|state| Ok(state.slot(&keccak256(address), &keccak256(B256::from(slot)))?))
    }

    /// The code at `address`; empty if there is none.
    pub fn code(&self, address: Address) -> Result<Bytes> {
        self.read(|state| Ok(state.code(&keccak256(address))?))
    }

    /// What was last given to [`Changes::set_commitment`]; zero if nothing was.
    pub fn commitment(&self) -> Result<B256> {
        self.slot(COMMITMENT_ADDRESS, U256::ZERO).map(B256::from)
    }

    /// Proposes the block that makes `changes` to this state.
    pub fn propose(&self, changes: &Changes) -> Result<Proposal> {
        let block = self.read(|state| changes.to_block(|key| Ok(state.account(key)?)))?;
        let encoded = block.encode();
        check_size(&encoded)?;
        self.with_block(block, encoded)
    }

    /// Proposes a block that is encoded already, such as another validator's [`Proposal::block`].
    pub fn propose_block(&self, encoded: Bytes) -> Result<Proposal> {
        check_size(&encoded)?;
        self.with_block(Block::decode(&encoded).map_err(|_| ProposalError::Malformed)?, encoded)
    }

    fn with_block(&self, block: Block, encoded: Bytes) -> Result<Proposal> {
        let lists_bytes = size_of_val(&block.accounts[..]) + 2 * size_of_val(&block.codes[..]);
        let _reserved = self.node.reserve(lists_bytes + 2 * encoded.len())?;
        let codes = block.codes.iter().map(|code| (keccak256(code), code.clone())).collect();
        let content = Arc::new(Content { block, encoded, codes, _reserved });
        // The layers that have been committed are left out, or a chain of proposals would keep every block.
        let mut layers = self.read(|state| {
            let old_code = |key: &B256| Ok(state.account(key)?.map(|account| account.code_hash));
            match account_without_code(std::slice::from_ref(&content.block), old_code)? {
                Some(key) => Err(ProposalError::MissingCode(key)),
                None => Ok(state.layers.to_vec()),
            }
        })?;
        layers.push(Layer { parent_root: self.root, content: content.clone() });

        let (answer, planned) = sync_channel(1);
        let plan = Plan { layers: layers.clone(), answer };
        self.node.plans.0.send_timeout(plan, WRITER_WAIT).ok();
        let root = planned.recv().or_else(|_| {
            self.read(|state| {
                let below = state.layers.iter().map(|layer| &layer.content.block);
                Ok(state.view.root_after(&Vec::from_iter(below.chain([&content.block])))?)
            })
        })?;
        Ok(Proposal(Self { node: self.node.clone(), root, layers }))
    }

    fn open(&self) -> Result<Opened<'_>> {
        let (reader, _) = self.node.head_for(Purpose::Build).map_err(ProposalError::by_kind)?;
        let root_before = |at: usize| self.layers.get(at).map_or(self.root, |it| it.parent_root);
        let held =
            (0..=self.layers.len()).rev().find_map(|at| Some((at, reader.at(&root_before(at))?)));
        let (at, view) = held.ok_or(ProposalError::NotHeld(root_before(0)))?;
        Ok(Opened { reader, view, layers: &self.layers[at..] })
    }

    /// Runs `read`, and tells the node if the store has failed it.
    fn read<T>(&self, read: impl FnOnce(&Opened<'_>) -> Result<T>) -> Result<T> {
        let outcome = read(&self.open()?);
        if let Err(ProposalError::Store(error)) = &outcome {
            self.node.store.read_failed(error);
        }
        outcome
    }
}

fn check_size(block: &[u8]) -> Result<()> {
    if block.len() > MAX_BLOCK_BYTES { Err(ProposalError::TooLarge(block.len())) } else { Ok(()) }
}

impl Opened<'_> {
    /// The layers' changes to one account, newest first.
    fn changes(&self, key: &B256) -> impl Iterator<Item = &AccountChange> {
        self.layers.iter().rev().filter_map(move |layer| layer.find(key))
    }

    fn account(&self, key: &B256) -> larkspur_store::Result<Option<AccountState>> {
        match self.changes(key).next() {
            Some(change) => Ok(change.state),
            None => Ok(self.view.account(key)?.map(AccountState::from)),
        }
    }

    fn slot(&self, account: &B256, key: &B256) -> larkspur_store::Result<U256> {
        for change in self.changes(account) {
            if let Ok(at) = change.slots.keys().binary_search(key) {
                return Ok(U256::from_be_slice(change.slots.value(at)));
            }
            if change.wipe || change.state.is_none() {
                return Ok(U256::ZERO);
            }
        }
        self.view.slot(account, key)
    }

    fn code_hash(&self, account: &B256) -> larkspur_store::Result<B256> {
        Ok(self.account(account)?.map_or(EMPTY_CODE, |account| account.code_hash))
    }

    fn code(&self, account: &B256) -> larkspur_store::Result<Bytes> {
        let hash = self.code_hash(account)?;
        if hash == EMPTY_CODE {
            return Ok(Bytes::new());
        }
        if let Some(code) = self.layers.iter().find_map(|layer| layer.content.codes.get(&hash)) {
            return Ok(code.clone());
        }
        let missing = || larkspur_store::Error::Damaged(format!("code {hash} is missing"));
        self.reader.code(&hash)?.ok_or_else(missing)
    }
}

/// A block and the [`State`] after it. Dropping it and the proposals on top of it leaves no trace.
#[derive(Clone)]
pub struct Proposal(State);

impl std::ops::Deref for Proposal {
    type Target = State;

    fn deref(&self) -> &State {
        &self.0
    }
}

impl Proposal {
    /// The encoded block, which other validators [check](State::propose_block).
    pub fn block(&self) -> &Bytes {
        &self.layer().content.encoded
    }

    /// The header that makes it the node's next block, for the validators to sign.
    ///
    /// This fails unless the proposal is on the state of the node's head, the timestamp is fresh, and the node has
    /// caught up. It waits for that for at most [`CATCH_UP_WAIT`].
    pub fn header(&self, timestamp_ms: u64) -> Result<Header> {
        self.header_at(Some(timestamp_ms))
    }

    /// The same for a block that hands over to `next_validators`, with that list and no signatures yet.
    pub fn handover(
        &self,
        timestamp_ms: u64,
        next_validators: Vec<Address>,
    ) -> Result<SignedHeader> {
        if !next_validators.is_empty() && self.node.network.trust_period.is_none() {
            return Err(ProposalError::NoTrustPeriod);
        }
        Ok(SignedHeader::unsigned(self.header(timestamp_ms)?, next_validators))
    }

    /// [`Self::header`], dated after the wait if no timestamp is given.
    pub(crate) fn header_at(&self, timestamp_ms: Option<u64>) -> Result<Header> {
        let head = self.node.wait_until_caught_up(CATCH_UP_WAIT)?;
        let timestamp_ms = timestamp_ms.unwrap_or_else(Now::unix_ms);
        if head.root != self.layer().parent_root {
            return Err(ProposalError::NotNext(head.number));
        }
        let header = self.node.network.child(&head, timestamp_ms, self.root, self.block());
        if !self.node.chain.freshness().admits(&header, Now::unix_ms()) {
            return Err(ProposalError::Misdated(timestamp_ms));
        }
        Ok(header)
    }

    fn layer(&self) -> &Layer {
        self.layers.last().expect("a proposal has a block")
    }
}
