//! The simulated chain, and the real stores from which its peers answer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use alloy_primitives::{B256, Bytes, keccak256};
use larkspur_adversary::Behaviour;
use larkspur_adversary::lies::Replica;
use larkspur_chain::{Block, Epoch, Header, Network, TrustedHeader};
use larkspur_simfs::SimFs;
use larkspur_state::{Model, Validators, spec};
use larkspur_store::{Options, Store};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};

use super::SeededRng;
use super::setup::Setup;
use super::signers::{Signers, far_ahead};
use super::state::{Oracle, Shape, State, Tide};

/// Peers that hear of a block late hold their oldest root for that much longer.
const LAG_ROOTS: u32 = 2;

/// Every state and header so far, by number. Clones share their stores, and can only replay.
#[derive(Clone)]
pub(crate) struct Chain {
    pub(crate) network: Network,
    pub(crate) states: Vec<State>,
    pub(crate) headers: Vec<TrustedHeader>,
    pub(crate) oracle: Arc<Mutex<Oracle>>,
    /// The block of the newest header.
    pub(crate) head_block: Bytes,
    /// The block of each header, by its hash.
    blocks: BTreeMap<B256, Bytes>,
    /// The headers whose places others have taken.
    replaced: Vec<(TrustedHeader, State)>,
    /// The hashes of the headers that were signed with a wrong root.
    wrong: Arc<Mutex<BTreeSet<B256>>>,
    /// When each header was really made.
    made_ms: BTreeMap<B256, u64>,
    signers: Signers,
    tides: [Tide; 2],
    /// Every account that has ever been deleted.
    pub(crate) departed: BTreeSet<B256>,
    /// The code that no account names any more, with the number of the first such state. Nothing is
    /// entered if peers never forget code.
    dropped_code: BTreeMap<B256, u64>,
    forgets_code: bool,
    /// The newest header as a root source tells it: unsigned, and perhaps under another number.
    pub(crate) vouched: TrustedHeader,
    /// The size of the first state, as a store counts it.
    pub(crate) first_bytes: u64,
    /// The largest flat size of any state so far, if a bound on disk or memory is near enough to matter.
    pub(crate) peak_flat_bytes: Option<usize>,
    /// The headers still to come, if their blocks were made beforehand.
    recorded: VecDeque<TrustedHeader>,
    /// Where the blocks come from if they are a scenario's, and the last that is not empty.
    model: Option<(Model, u64)>,
    reorganises: bool,
    /// Whether a joiner is handed its blocks, and whether joiners have a root source.
    is_submitted: bool,
    is_vouched: bool,
    /// The first header of the branch that the root source is on, by its real number.
    branch_start: usize,
    shape: Shape,
    /// Its own, so that the blocks do not depend on what the nodes do.
    rng: SeededRng,
    validators: Validators,
    /// The network file that names the validators in office.
    pub(crate) current_file: Network,
    honest: Arc<Replica>,
    stale: Arc<Replica>,
    forged: Option<Arc<Replica>>,
}

impl Chain {
    pub(crate) fn new(setup: &Setup) -> Self {
        let mut rng = SeededRng::seed_from_u64(!setup.seed);
        let chain = spec::Chain {
            root_interval: setup.root_interval,
            retained_roots: setup.store.retained_roots,
            validators: setup.signers.count,
            handover_every: setup.signers.handovers.map(|(every, _)| every),
            sign_chunks: setup.signers.sign_chunks,
            ..spec::Chain::default()
        };
        let validators = Validators::new(setup.seed, &chain);
        let trust_period = setup.signers.handovers.map(|(_, period)| period);
        let network = Network { trust_period, ..validators.network().clone() };
        let state = setup.shape.first(&mut rng);
        let mut oracle = Oracle::default();
        let first = validators.first(oracle.root(&state));
        let (disk, first_bytes) =
            import(&state, &first, &setup.store).expect("a state can be imported");
        let replica = || open_replica(&disk, setup, &validators).expect("it opens");
        let forgers = setup.peers.iter().any(|peer| peer.behaviour == Behaviour::Forger);
        let (honest, stale, forged) = (replica(), replica(), forgers.then(replica));
        Self {
            peak_flat_bytes: (setup.has_tight_disk() || setup.has_tight_memory())
                .then(|| state.flat_bytes()),
            current_file: network.clone(),
            branch_start: 0,
            network,
            states: vec![state],
            headers: vec![first.clone()],
            oracle: Arc::new(oracle.into()),
            head_block: Bytes::new(),
            blocks: BTreeMap::new(),
            replaced: Vec::new(),
            wrong: Arc::default(),
            made_ms: BTreeMap::new(),
            signers: setup.signers,
            tides: Default::default(),
            departed: BTreeSet::new(),
            dropped_code: BTreeMap::new(),
            forgets_code: setup.peers_forget_code,
            vouched: first,
            first_bytes,
            recorded: VecDeque::new(),
            model: None,
            reorganises: setup.reorganises,
            is_submitted: setup.submits,
            is_vouched: setup.root_source,
            shape: setup.shape,
            rng,
            validators,
            honest,
            stale,
            forged,
        }
    }

    /// A chain whose first `blocks` are made now, for many timed runs to [`Self::replay`]. Its stores
    /// hold every root, and it has no states to check a joiner against.
    pub(crate) fn record(setup: &Setup, blocks: u32) -> Self {
        let store = Options { retained_roots: blocks, ..setup.store.clone() };
        let mut chain = Self::new(&Setup { store, ..setup.clone() });
        for earlier in 0..blocks {
            chain.advance((setup.root_interval * earlier).as_millis() as u64, true);
            chain.states.remove(0);
        }
        chain.states.clear();
        chain.recorded = chain.headers.split_off(1).into();
        chain
    }

    /// A scenario's chain, with no states to check a joiner against. `store` holds it at `first`.
    pub(crate) fn of_model(
        setup: &Setup,
        model: Model,
        last_change: u64,
        first: TrustedHeader,
        store: Store,
    ) -> Self {
        let empty = Self::new(setup);
        let (first_bytes, validators) = (store.stored_bytes(), empty.validators.clone());
        let honest =
            Replica::new(store, empty.network.retained_roots + LAG_ROOTS, validators).into();
        Self {
            headers: vec![first],
            first_bytes,
            honest,
            model: Some((model, last_change)),
            ..empty
        }
    }

    /// A chain that goes on from the store on `disk` by [`Self::append`]. It has no states either.
    pub(crate) fn of_disk(setup: &Setup, disk: &SimFs) -> larkspur_store::Result<Self> {
        let empty = Self::new(setup);
        let replica = || open_replica(disk, setup, &empty.validators);
        Ok(Self {
            headers: Vec::from_iter(disk.copy().open_store(setup.store.clone())?.head()),
            honest: replica()?,
            stale: replica()?,
            forged: empty.forged.is_some().then(replica).transpose()?,
            ..empty
        })
    }

    /// A recorded chain at its start, with `setup`'s window.
    pub(crate) fn replay(&self, setup: &Setup) -> Self {
        let mut chain = self.clone();
        chain.network.retained_roots = setup.store.retained_roots;
        chain
    }

    /// The state that `header` stands for, if the chain or its root source made that header.
    pub(crate) fn state_of(&self, header: &TrustedHeader) -> Option<&State> {
        let same = |real: &TrustedHeader| (real.hash(), real.root) == (header.hash(), header.root);
        match self.headers.iter().rposition(same) {
            Some(number) => Some(&self.states[number]),
            None => self.replaced.iter().find(|(real, _)| same(real)).map(|(_, state)| state),
        }
    }

    /// Notes that the validators have signed `header`, and that it has a wrong root.
    pub(crate) fn note_wrong(&self, header: &TrustedHeader) {
        self.wrong.lock().insert(header.hash());
    }

    /// Whether the chain made `header`, or its validators did with a wrong root.
    pub(crate) fn has_made(&self, header: &TrustedHeader) -> bool {
        self.state_of(header).is_some() || self.wrong.lock().contains(&header.hash())
    }

    pub(crate) fn is_replaced(&self, header: &Header) -> bool {
        self.is_replaced_hash(header.hash())
    }

    pub(crate) fn is_replaced_hash(&self, hash: B256) -> bool {
        self.replaced.iter().any(|(real, _)| real.hash() == hash)
    }

    /// How many blocks have followed `header`, whatever number a root source gave it.
    pub(crate) fn age(&self, header: &TrustedHeader) -> u64 {
        let later = self.headers.iter().rev().position(|real| real.hash() == header.hash());
        later.map_or(self.head().number.saturating_sub(header.number), |later| later as u64)
    }

    /// When a header of the chain was made, whatever time it names.
    pub(crate) fn made_ms(&self, header: &TrustedHeader) -> u64 {
        self.made_ms.get(&header.hash()).copied().unwrap_or(0)
    }

    /// Every state that a header has stood for, mostly the newest first.
    pub(crate) fn all_states(&self) -> impl Iterator<Item = &State> {
        self.states.iter().rev().chain(self.replaced.iter().map(|(_, state)| state))
    }

    /// Whether `later` builds on `header`, however many blocks on. A root source builds on no replaced one.
    pub(crate) fn is_ancestor(&self, header: &TrustedHeader, later: &TrustedHeader) -> bool {
        if !self.is_vouched {
            return header.number < later.number && self.leads_to(header, later);
        }
        let mut newest_first = self.headers.iter().rev();
        let real = newest_first.find(|real| real.hash() == header.hash());
        real.is_some_and(|real| real.number == 0 || self.made_ms(real) < self.made_ms(later))
    }

    /// Whether parent hashes lead from `later` to `header`, or the two are one. Either may have been replaced.
    pub(crate) fn leads_to(&self, header: &TrustedHeader, later: &TrustedHeader) -> bool {
        let parent = |child: &&TrustedHeader| {
            let in_chain = self.headers.get(child.number.checked_sub(1)? as usize);
            let replaced = self.replaced.iter().map(|(replaced, _)| replaced);
            in_chain.into_iter().chain(replaced).find(|it| it.hash() == child.parent)
        };
        let mut line = std::iter::successors(Some(later), parent);
        line.find(|it| it.number <= header.number).is_some_and(|it| it.hash() == header.hash())
    }

    pub(crate) fn head(&self) -> &TrustedHeader {
        &self.headers[self.headers.len() - 1]
    }

    /// The header of this number and its block, if there are any yet.
    pub(crate) fn block(&self, number: u64) -> Option<(TrustedHeader, Bytes)> {
        let header = self.headers.get(number as usize)?;
        Some((header.clone(), self.blocks.get(&header.hash())?.clone()))
    }

    /// A block that could follow the head, under a signed header that names another root.
    pub(crate) fn wrong_block(&self, now_ms: u64, rng: &mut SeededRng) -> (TrustedHeader, Bytes) {
        let state = self.shape.next(&self.states, false, rng);
        let block = state.since(&self.states[self.states.len() - 1], rng).encode();
        let root = rng.random::<[u8; 32]>().into();
        (self.validators.next(self.head(), now_ms, root, &block), block)
    }

    pub(super) fn validators(&self) -> &Validators {
        &self.validators
    }

    /// Whether `header` came from the root source, and is on the branch that that is on.
    pub(crate) fn is_vouched_for(&self, header: &TrustedHeader) -> bool {
        let mut branch = self.headers[self.branch_start..].iter().rev();
        !header.is_signed() && branch.any(|real| real.hash() == header.hash())
    }

    /// What a peer that behaves so has to answer from.
    pub(crate) fn replica(&self, behaviour: Behaviour) -> &Replica {
        match (behaviour, &self.forged) {
            (Behaviour::Stale, _) => &self.stale,
            (Behaviour::Forger, Some(forged)) => forged,
            _ => &self.honest,
        }
    }

    /// Makes the next block. With `calm` it changes only single leaves.
    pub(crate) fn advance(&mut self, timestamp_ms: u64, calm: bool) {
        if let Some(header) = self.recorded.pop_front() {
            return self.headers.push(header);
        }
        if let Some((model, last_change)) = &mut self.model {
            let block =
                if model.number() < *last_change { model.advance() } else { Block::default() };
            return self.append(block, timestamp_ms);
        }
        let old = self.states[self.states.len() - 1].clone();
        let dropped = if calm { 0 } else { self.drop_blocks() };
        // The second chain is at once as long as the first, so that no peer's head goes down.
        let rest = dropped.saturating_sub(1);
        self.make_block(old, dropped > 0, timestamp_ms - rest, calm);
        for left in (0..rest).rev() {
            let old = self.states[self.states.len() - 1].clone();
            self.make_block(old, false, timestamp_ms - left, calm);
        }
    }

    /// Makes the block after the head. The peers' stores have the `old` state, which is another if it `is_conflicting`.
    fn make_block(&mut self, old: State, is_conflicting: bool, timestamp_ms: u64, calm: bool) {
        let mut state = self.shape.next(&self.states, calm, &mut self.rng);
        if self.shape.tide_leaves > 0 && !calm {
            self.shape.flow(&mut self.tides, &mut state, &mut self.rng);
        }
        let block = state.since(&self.states[self.states.len() - 1], &mut self.rng);
        // The peers' stores are at the header that was dropped, if one was.
        let step = if is_conflicting { state.since(&old, &mut self.rng) } else { block.clone() };
        let deleted = step.accounts.iter().filter(|change| change.state.is_none());
        self.departed.extend(deleted.map(|change| change.key));
        self.note_dropped_code(&step, &old, &state);
        let root = self.honest.root_after(&step).expect("a block can be prepared");
        self.head_block = block.encode();
        let mut header = self.validators.next(self.head(), timestamp_ms, root, &self.head_block);
        let odds = if header.is_handover() { 4 } else { 8 };
        let may_misdate = self.signers.misdate && (header.is_handover() || self.is_submitted);
        if may_misdate && !calm && self.rng.random_ratio(1, odds) {
            let timestamp_ms = far_ahead(timestamp_ms, &mut self.rng);
            header = self.validators.sign(Header { timestamp_ms, ..*header });
        }
        self.made_ms.insert(header.hash(), timestamp_ms);
        self.blocks.insert(header.hash(), self.head_block.clone());
        let honest = own(&mut self.honest);
        if is_conflicting {
            honest.replace_head(step.clone(), &header, self.head_block.clone())
        } else {
            honest.follow(vec![block], &header, false)
        }
        .expect("a block can be applied");
        self.tell_liars(&step, &header);
        self.current_file = file_after(&header, timestamp_ms, &self.current_file);
        self.vouch(&header, calm, is_conflicting);
        self.peak_flat_bytes = self.peak_flat_bytes.map(|peak| peak.max(state.flat_bytes()));
        self.states.push(state);
        self.headers.push(header);
    }

    /// Makes a scenario's `block` the next.
    pub(crate) fn append(&mut self, block: Block, timestamp_ms: u64) {
        let root = self.honest.root_after(&block).expect("a block can be prepared");
        self.head_block = block.encode();
        let header = self.validators.next(self.head(), timestamp_ms, root, &self.head_block);
        self.tell_liars(&block, &header);
        own(&mut self.honest).follow(vec![block], &header, false).expect("a block can be applied");
        self.headers.push(header);
    }

    /// Shows the stores that do not follow honestly the `step` to `header`.
    fn tell_liars(&mut self, step: &Block, header: &TrustedHeader) {
        if let Some(forged) = &mut self.forged {
            let blocks = vec![step.clone()];
            own(forged).follow(blocks, header, true).expect("a forged block can be applied");
        }
        own(&mut self.stale).hear(header);
    }

    /// Now and then drops the newest headers, so that the next has the number of the first of them. Returns how many.
    /// After two handovers only a restart of the network would help, so none is dropped.
    fn drop_blocks(&mut self) -> u64 {
        let Signers { equivocations, rollbacks, .. } = self.signers;
        let most =
            self.headers[1..].iter().rev().take(3).take_while(|it| !it.is_handover()).count();
        let count =
            if rollbacks > 0.0 && most > 1 && !self.is_vouched && self.rng.random_bool(rollbacks) {
                self.rng.random_range(2..=most)
            } else {
                usize::from(equivocations > 0.0 && most > 0 && self.rng.random_bool(equivocations))
            };
        for _ in 0..count {
            self.replaced.extend(self.headers.pop().zip(self.states.pop()));
        }
        count as u64
    }

    /// Notes the code that `block`, which leads from `before` to `state`, drops or brings back.
    fn note_dropped_code(&mut self, block: &Block, before: &State, state: &State) {
        for code in &block.codes {
            self.dropped_code.remove(&keccak256(code));
        }
        let changed = block.accounts.iter().filter_map(|change| before.0.get(&change.key));
        for old in changed.filter(|_| self.forgets_code) {
            if state.0.values().all(|holder| holder.code.hash != old.code.hash) {
                self.dropped_code.insert(old.code.hash, self.states.len() as u64);
            }
        }
    }

    /// Whether a peer whose oldest root has the number `oldest` has forgotten this code.
    pub(crate) fn is_forgotten(&self, code: &B256, oldest: u64) -> bool {
        self.dropped_code.get(code).is_some_and(|since| *since <= oldest)
    }

    /// A source that reorganises now and then steps back, aside or ahead, to a block whose parent
    /// it has never named.
    fn vouch(&mut self, real: &TrustedHeader, calm: bool, is_conflicting: bool) {
        let number = self.vouched.number + u64::from(!is_conflicting);
        let parent = if is_conflicting { self.vouched.parent } else { real.parent };
        let mut header = Header {
            number,
            parent,
            timestamp_ms: self.made_ms(real),
            block_hash: B256::ZERO,
            ..**real
        };
        if self.reorganises && !calm && self.rng.random_ratio(1, 4) {
            header.number = number.saturating_add_signed(self.rng.random_range(-3..3));
            header.parent = B256::ZERO;
            self.branch_start = real.number as usize;
        }
        self.vouched = TrustedHeader::vouched(header, real.hash());
    }
}

/// The network file as of `header`, given the one as of its parent.
fn file_after(header: &TrustedHeader, timestamp_ms: u64, before: &Network) -> Network {
    let (Header { epoch: number, handover, .. }, mut file) =
        (header.child(0, B256::ZERO, &[]), before.clone());
    file.epoch = Some(Epoch { number, handover, timestamp_ms, restarted_from: None });
    if header.is_handover() {
        file.validators.clone_from(&header.signed().next_validators);
    }
    file
}

/// A peer's store, on a copy of `disk`.
fn open_replica(
    disk: &SimFs,
    setup: &Setup,
    validators: &Validators,
) -> larkspur_store::Result<Arc<Replica>> {
    let retained_roots = setup.store.retained_roots + LAG_ROOTS;
    let Options { history_bytes, slack_bytes, write_bytes, .. } = Options::default();
    let roomy = Options { history_bytes, slack_bytes, write_bytes, ..setup.store.clone() };
    let store = disk.copy().open_store(Options { retained_roots, ..roomy })?;
    Ok(Arc::new(Replica::new(store, retained_roots, validators.clone())))
}

fn own(replica: &mut Arc<Replica>) -> &mut Replica {
    Arc::get_mut(replica).expect("a replay ends before its recording does")
}

/// A disk that holds `state` as `header`'s, and the bytes that it counts.
pub(crate) fn import(
    state: &State,
    header: &TrustedHeader,
    options: &Options,
) -> larkspur_store::Result<(SimFs, u64)> {
    let disk = SimFs::default();
    let mut store = disk.open_store(options.clone())?;
    let mut import = store.import();
    for (key, holder) in &state.0 {
        holder.slots.iter().try_for_each(|(slot, value)| import.slot(*key, *slot, value))?;
        import.account(*key, holder.nonce, holder.balance, holder.code.hash)?;
        if !holder.code.bytes.is_empty() {
            import.code(&holder.code.bytes)?;
        }
    }
    import.finish()?;
    store.declare(header.clone())?;
    Ok((disk, store.stored_bytes()))
}
