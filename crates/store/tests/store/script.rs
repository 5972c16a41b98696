//! A short life of a store, as a list of steps that can be taken up again at any one of them.

use std::path::Path;

use alloy_primitives::{B256, Bytes, U256, keccak256};
use larkspur_chain::{AccountState, Block, TrustedHeader};
use larkspur_simfs::SimFs;
use larkspur_store::{Result, Store};
use larkspur_trie::{Proven, Span, Tree};

use crate::world::{State, World, options};

pub(crate) enum Step {
    Write(Proven),
    RollForward(Block),
    Replay(Vec<Block>, TrustedHeader),
    Checkpoint,
    Declare(TrustedHeader),
    Commit(Block, TrustedHeader),
    Maintain,
    Reclaim,
    /// Makes a clone in this folder.
    Clone(&'static str),
    /// A clean stop and a new opening.
    Restart,
}

impl Step {
    /// Returns whether the store has said that this step, and all before it, are durable.
    pub(crate) fn take(&self, disk: &SimFs, open: &mut Option<Store>) -> Result<bool> {
        let store = open.as_mut().expect("no step is taken after a failure");
        match self {
            Self::Write(proven) => Ok(store.write(proven)?.durable),
            Self::RollForward(block) => {
                store.roll_forward(std::slice::from_ref(block), Default::default()).map(|_| true)
            }
            Self::Replay(blocks, header) => {
                crate::world::apply(store, blocks, header.clone()).map(|_| true)
            }
            Self::Checkpoint => store.reader().checkpoint().map(|()| true),
            Self::Declare(header) => store.declare(header.clone()).map(|()| true),
            Self::Commit(block, header) => {
                let prepared = store.prepare(std::slice::from_ref(block))?;
                store.commit(prepared, header.clone()).map(|()| true)
            }
            Self::Maintain => {
                while store.maintain()? {}
                Ok(false)
            }
            Self::Reclaim => store.reclaim().map(|()| false),
            Self::Clone(dir) => store.reader().clone_to(Path::new(dir)).map(|()| false),
            Self::Restart => {
                open.take().expect("it is open").close()?;
                *open = Some(disk.open_store(options())?);
                Ok(true)
            }
        }
    }
}

/// A join under a moving chain, a heal, following, a second heal while roots are held, the
/// collection of code, compaction, snapshots, two clones, and a heal that blocks finish.
pub(crate) struct Script {
    pub steps: Vec<Step>,
    /// The state after the last step.
    pub end: State,
    /// A code that is collected on the way.
    pub collected: B256,
}

impl Script {
    pub(crate) fn new(seed: u64) -> Self {
        let world = World::sized(seed, 60, 150);
        let source = world.import(&SimFs::default(), options());
        let disk = SimFs::default();
        let store = disk.open_store(options()).ok();
        let mut author = Author { world, source, disk, store, steps: Vec::new() };
        author.join();
        author.heal();
        let collected = author.follow();
        (0..2).for_each(|_| drop(author.next_block()));
        author.heal();
        author.replay();
        Self { steps: author.steps, end: author.world.state, collected }
    }
}

/// Writes a script, and takes each step at once to see what the next must be.
struct Author {
    world: World,
    source: Store,
    disk: SimFs,
    store: Option<Store>,
    steps: Vec<Step>,
}

impl Author {
    fn add(&mut self, steps: impl IntoIterator<Item = Step>) {
        for step in steps {
            step.take(&self.disk, &mut self.store).unwrap();
            self.steps.push(step);
        }
    }

    fn store(&self) -> &Store {
        self.store.as_ref().unwrap()
    }

    fn publish(&mut self, block: Block) -> (Block, TrustedHeader) {
        self.world.commit(&mut self.source, block.clone()).unwrap();
        (block, self.world.header())
    }

    fn next_block(&mut self) -> (Block, TrustedHeader) {
        let block = self.world.block();
        self.publish(block)
    }

    /// The next span to download, if there is one.
    fn wanted(&self) -> Option<(Tree, Span)> {
        let has_storage = |key| !self.world.state.leaves(Tree::Storage(key)).is_empty();
        let owed = self.store().debts().filter(|(key, _)| has_storage(**key));
        let storage = owed.map(|(key, debt)| (Tree::Storage(*key), &debt.gaps));
        let mut trees = storage.chain([(Tree::Accounts, self.store().gaps())]);
        trees.find_map(|(tree, gaps)| Some((tree, *gaps.spans().first()?)))
    }

    /// Downloads ranges, with one block that is rolled forward and one that is missed.
    fn join(&mut self) {
        for round in 0.. {
            let Some((tree, span)) = self.wanted() else { break };
            let most = if tree == Tree::Accounts { 25 } else { 60 };
            self.add([Step::Write(self.world.range(&self.source, tree, span, most))]);
            match round {
                5 => drop(self.next_block()),
                9 => {
                    let (block, _) = self.next_block();
                    self.add([Step::RollForward(block)]);
                }
                8 => self.add([Step::Clone("/joining")]),
                12 => self.add([Step::Restart]),
                _ if round % 7 == 3 => self.add([Step::Checkpoint]),
                _ => {}
            }
        }
    }

    fn heal(&mut self) {
        let codes = Step::Write(Proven::from_codes(self.world.codes.clone()));
        let healed = Step::Write(self.world.heal(&self.source, self.store()));
        self.add([healed, codes, Step::Declare(self.world.header())]);
    }

    /// Begins a heal that overwrites most of the store while no root is held, and ends it by blocks.
    fn replay(&mut self) {
        let owners = self.world.state.accounts.iter().filter(|(_, (_, slots))| !slots.is_empty());
        let deleted = Vec::from_iter(owners.map(|(key, _)| (*key, None)));
        let (first, _) = self.next_block();
        let accounts =
            |it: &Self| it.world.range(&it.source, Tree::Accounts, Span::ALL, usize::MAX);
        self.add([Step::Write(accounts(self)), Step::Restart, Step::Reclaim]);
        assert!(self.store().head().is_none());

        let second = self.world.set(&deleted, &[]);
        let (second, header) = self.publish(second);
        self.add([Step::Write(accounts(self)), Step::Maintain]);
        self.add([Step::Replay(vec![first, second], header)]);
    }

    /// Follows for longer than roots are held. Returns a code that comes and goes meanwhile.
    fn follow(&mut self) -> B256 {
        let code = Bytes::from(vec![9; 2_500]);
        let contract = AccountState { nonce: 1, balance: U256::ONE, code_hash: keccak256(&code) };
        for round in 0..options().retained_roots + 4 {
            let block = match round {
                0 => self.world.set(&[(B256::ZERO, Some(contract))], std::slice::from_ref(&code)),
                1 => self.world.set(&[(B256::ZERO, None)], &[]),
                2 | 4 | 7 => self.world.block(),
                _ => self.world.set(&[], &[]),
            };
            let (block, header) = self.publish(block);
            self.add([Step::Commit(block, header), Step::Maintain]);
            self.add((round == 7).then_some(Step::Clone("/following")));
        }
        self.add([Step::Restart]);
        contract.code_hash
    }
}
