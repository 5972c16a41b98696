//! A chain that grows and reorganises, and the backends that tell of it.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;

use alloy_consensus::Header;
use alloy_primitives::{B256, Bytes, U64};
use larkspur_gateway::{BlockRef, SourceError, Upstream};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

pub(crate) const CHAIN_ID: u64 = 7;

/// How far the finalized block is below the head at the least. No reorganisation is as deep.
const FINALITY: u64 = 6;

pub(crate) fn word(number: u64) -> B256 {
    B256::left_padding_from(&number.to_be_bytes())
}

/// The number of the ancestor that an `eth_call` with these `params` asks for, unless it asks only for the chain id.
pub(crate) fn ancestor_in(params: &Value) -> Option<u64> {
    let pushed = params[0]["data"].as_str()?.strip_prefix("0x67")?;
    u64::from_str_radix(&pushed[..16], 16).ok()
}

/// What a machine has at one moment.
#[derive(Clone, Copy)]
pub(crate) struct View {
    pub head: BlockRef,
    pub finalized: BlockRef,
}

pub(crate) struct World {
    pub blocks: HashMap<B256, Header>,
    /// The true chain at each second so far.
    pub history: Vec<View>,
    /// A branch that has left the chain below a finalized block, once there is one.
    pub rebel: Option<View>,
    foreign: View,
    is_finalizing: bool,
    /// Whether a call for an ancestor may give a hash. If not, each far head needs a walk.
    pub names_ancestors: bool,
}

impl World {
    pub(crate) fn new() -> Self {
        let none = BlockRef { number: 0, hash: B256::ZERO };
        let none = View { head: none, finalized: none };
        let mut world = Self {
            blocks: HashMap::new(),
            history: Vec::new(),
            rebel: None,
            foreign: none,
            is_finalizing: true,
            names_ancestors: false,
        };
        let [ours, foreign] = [(); 2].map(|()| world.add(0, B256::ZERO));
        world.history.push(View { head: ours, finalized: ours });
        world.foreign = View { head: foreign, finalized: foreign };
        world
    }

    pub(crate) fn now(&self) -> View {
        self.history[self.history.len() - 1]
    }

    fn add(&mut self, number: u64, parent_hash: B256) -> BlockRef {
        let state_root = B256::left_padding_from(&self.blocks.len().to_be_bytes());
        let timestamp = self.history.len() as u64;
        let header = Header { number, parent_hash, state_root, timestamp, ..Header::default() };
        let hash = header.hash_slow();
        self.blocks.insert(hash, header);
        BlockRef { number, hash }
    }

    fn grow(&mut self, parent: BlockRef) -> BlockRef {
        self.add(parent.number + 1, parent.hash)
    }

    /// The block of this number that leads to `block`, or `block` itself if that is not higher.
    pub(crate) fn ancestor(&self, mut block: BlockRef, number: u64) -> BlockRef {
        while block.number > number {
            block =
                BlockRef { number: block.number - 1, hash: self.blocks[&block.hash].parent_hash };
        }
        block
    }

    pub(crate) fn descends(&self, block: BlockRef, from: BlockRef) -> bool {
        self.ancestor(block, from.number) == from
    }

    /// Makes the blocks up to this `number`, with no reorganisation.
    pub(crate) fn grow_to(&mut self, number: u64) {
        while self.now().head.number < number {
            let head = self.grow(self.now().head);
            self.history.push(View { head, ..self.now() });
        }
    }

    /// Makes the blocks of the next second. Finality stalls at times, and then falls far behind the head.
    pub(crate) fn tick(&mut self, rng: &mut ChaCha8Rng) {
        let View { mut head, mut finalized } = self.now();
        if rng.random_ratio(1, 8) {
            let depth = rng.random_range(1..FINALITY);
            head = self.ancestor(head, head.number.saturating_sub(depth).max(finalized.number));
        }
        for _ in 0..*[1, 1, 1, 2, 3].choose(rng).unwrap() {
            head = self.grow(head);
        }
        self.is_finalizing ^= rng.random_ratio(1, 60);
        if self.is_finalizing {
            finalized = finalized.max(self.ancestor(head, head.number.saturating_sub(FINALITY)));
        }
        self.foreign.head = self.grow(self.foreign.head);
        if let Some(rebel) = self.rebel {
            let head = self.grow(rebel.head);
            self.rebel = Some(View { head: self.grow(head), ..rebel });
        }
        self.history.push(View { head, finalized });
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Backend {
    Good,
    /// It is so many seconds late, and so may be on an abandoned branch.
    Late(usize),
    Rebel,
    Foreign,
    /// It alters the root of each block but its head, and calls a block of another chain finalized, or an ancestor.
    Lying,
    Limited,
    Down,
}

/// A source's backends. Each call goes to any of them.
pub(crate) struct Balancer<'a> {
    pub world: &'a World,
    pub backends: &'a [Backend],
    pub rng: RefCell<&'a mut ChaCha8Rng>,
    pub has_paused: Cell<bool>,
}

impl Upstream for Balancer<'_> {
    fn call(&self, method: &'static str, params: Value) -> Result<Value, SourceError> {
        let world = self.world;
        let backend = *self.backends.choose(*self.rng.borrow_mut()).unwrap();
        let view = match backend {
            Backend::Good | Backend::Lying => world.now(),
            Backend::Late(by) => world.history[world.history.len().saturating_sub(by + 1)],
            Backend::Rebel => world.rebel.unwrap_or(world.now()),
            Backend::Foreign => world.foreign,
            Backend::Limited | Backend::Down => {
                self.has_paused.set(self.has_paused.get() || backend == Backend::Limited);
                return Err(SourceError::Unreachable("no answer".into()));
            }
        };
        let chain_id = U64::from(CHAIN_ID + u64::from(backend == Backend::Foreign));
        if method == "eth_chainId" {
            return Ok(json!(chain_id));
        }
        if method == "eth_call" {
            let hash = params[1]["blockHash"].as_str().unwrap().parse().unwrap();
            let block = BlockRef { number: world.blocks[&hash].number, hash };
            if !world.descends(view.head, block) {
                return Err(SourceError::Refused(method, Some(-32000)));
            }
            let Some(number) = ancestor_in(&params) else { return Ok(json!(word(chain_id.to()))) };
            // Only half of the calls get a hash, so that there are long walks too.
            let is_known = world.names_ancestors && self.rng.borrow_mut().random_ratio(1, 2);
            let hash = match backend {
                _ if !is_known => B256::ZERO,
                Backend::Lying => world.ancestor(world.foreign.head, number).hash,
                _ => world.ancestor(block, number).hash,
            };
            return Ok(json!(Bytes::from([word(chain_id.to()), hash, B256::ZERO].concat())));
        }
        let block = match params[0].as_str().unwrap() {
            "latest" => view.head,
            "safe" | "finalized" if backend == Backend::Lying => world.foreign.head,
            "safe" => {
                view.finalized.max(world.ancestor(view.head, view.head.number.saturating_sub(2)))
            }
            "finalized" => view.finalized,
            hash if method == "eth_getBlockByHash" => {
                let hash = hash.parse().unwrap();
                let block = BlockRef { number: world.blocks[&hash].number, hash };
                if !world.descends(view.head, block) {
                    return Ok(Value::Null);
                }
                block
            }
            number => match number.parse::<U64>().unwrap().to() {
                number if number > view.head.number => return Ok(Value::Null),
                number => world.ancestor(view.head, number),
            },
        };
        let mut json = json!(world.blocks[&block.hash]);
        json["hash"] = json!(block.hash);
        if backend == Backend::Lying && params[0] != "latest" {
            json["stateRoot"] = json!(B256::repeat_byte(0x66));
        }
        Ok(json)
    }
}
