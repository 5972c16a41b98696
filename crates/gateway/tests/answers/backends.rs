//! A load balancer that gives each call to a backend of its seed's choice.

use std::cell::RefCell;

use larkspur_gateway::{SourceError, Upstream};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::Source;

#[derive(Clone, Copy)]
pub(crate) enum Backend<'a> {
    /// It tells the truth about its own chain, which may be short, forked or another.
    Honest(&'a Source),
    /// It spoils one part of each such answer.
    Lying(&'a Source),
    /// It has no blocks, transactions or logs.
    Empty,
    Refusing,
}

pub(crate) struct Balancer<'a> {
    pub backends: Vec<Backend<'a>>,
    pub random: RefCell<ChaCha8Rng>,
}

impl Upstream for Balancer<'_> {
    fn call(&self, method: &'static str, params: Value) -> Result<Value, SourceError> {
        let random = &mut *self.random.borrow_mut();
        match self.backends.choose(random).unwrap() {
            Backend::Honest(source) => source.call(method, params),
            Backend::Lying(source) => {
                let mut result = source.call(method, params)?;
                spoil(&mut result, random);
                Ok(result)
            }
            Backend::Empty if method == "eth_getBlockReceipts" => Ok(json!([])),
            Backend::Empty => Ok(Value::Null),
            Backend::Refusing => Err(SourceError::Refused(method, Some(-32603))),
        }
    }
}

/// Alters, drops, adds, renames or reorders one part of `json`, at any depth.
pub(crate) fn spoil(json: &mut Value, random: &mut ChaCha8Rng) {
    let goes_deeper = random.random_ratio(5, 6);
    match json {
        Value::Object(fields) if goes_deeper && !fields.is_empty() => {
            // Lists have most of the parts, and would otherwise be chosen seldom.
            let wants_list = random.random() && fields.values().any(Value::is_array);
            let choices = fields.values_mut().filter(|it| it.is_array() || !wants_list);
            spoil(choices.choose(random).unwrap(), random);
        }
        Value::Array(items) if goes_deeper && !items.is_empty() => {
            spoil(items.iter_mut().choose(random).unwrap(), random);
        }
        Value::Object(fields) => {
            let name = fields.keys().choose(random).cloned().unwrap_or_default();
            let value =
                if random.random() { fields.remove(&name) } else { fields.get(&name).cloned() };
            let added = [
                "invented",
                "requestsHash",
                "totalDifficulty",
                "root",
                "chainId",
                "contractAddress",
            ];
            if let Some(value) = value.filter(|_| random.random()) {
                fields.insert(added.choose(random).unwrap().to_string(), value);
            }
        }
        Value::Array(items) => match (items.choose(random).cloned(), random.random_range(0..3)) {
            (Some(_), 0) => drop(items.remove(random.random_range(0..items.len()))),
            (Some(_), 1) => items.shuffle(random),
            (item, _) => items.push(item.unwrap_or(json!(alloy_primitives::B256::ZERO))),
        },
        Value::String(hex) if hex.len() > 2 && random.random_ratio(7, 8) => {
            let place = random.random_range(2..hex.len());
            hex.replace_range(place..=place, &format!("{:x}", random.random_range(0..16)));
        }
        Value::Bool(flag) => *flag = !*flag,
        Value::Null => *json = json!("0x1"),
        _ => *json = Value::Null,
    }
}
