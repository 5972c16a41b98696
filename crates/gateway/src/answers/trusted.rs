//! What is passed on without a proof: advice about the price of gas, and the word of a source that the operator trusts.
//!
//! One sound machine can still be behind the node, or on another branch. So a call that names no block by its hash
//! stands between two checks that the source has our head.

use alloy_primitives::{B256, U64};
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};

use super::links::{BY_NUMBER, Link, by_number};
use super::lookups::Place;
use super::{AnswerError, Answers, Chain, Result, SoFar, json, parse, retry};
use crate::{SourceError, Upstream};

/// The fields of a transaction that are null until it is mined.
const PLACE_FIELDS: [&str; 4] = ["blockHash", "blockNumber", "blockTimestamp", "transactionIndex"];

impl Answers {
    /// This is asked anew each time, because what stands behind a URL can change without a failed call.
    pub(super) fn check_chain(&self, source: &dyn Upstream) -> Result<()> {
        let theirs = source.ask::<U64>("eth_chainId", json!([]))?.to();
        if theirs != self.chain_id {
            return Err(SourceError::OtherChain { theirs, ours: self.chain_id }.into());
        }
        Ok(())
    }
}

impl Chain<'_> {
    /// What `judge` makes of the source's advice, which no header covers.
    pub fn advice<T: DeserializeOwned, U>(
        &self,
        method: &'static str,
        params: Value,
        judge: impl Fn(T) -> Result<U>,
    ) -> Result<U> {
        self.answers.check_chain(self.source()?)?;
        let advice = self.ask(method, params, |text| judge(parse(method, text)?))?;
        self.ensure_source_has_head()?;
        Ok(advice)
    }

    /// `proved`, unless no proof exists and the operator trusts the source.
    pub(super) fn or_trusted<T>(
        &self,
        proved: Result<T>,
        pass_on: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        match proved {
            Err(AnswerError::Unproved(_)) if self.answers.trusts_source => pass_on(),
            proved => proved,
        }
    }

    pub(super) fn pass_on(&self, method: &'static str, params: Value) -> Result<Box<RawValue>> {
        self.ensure_source_has_head()?;
        let result = self.text(method, params)?;
        self.ensure_source_has_head()?;
        Ok(result)
    }

    /// The same for a call that names a block of which we know by its hash.
    pub(super) fn pass_on_by_hash(&self, method: &'static str, params: Value) -> Result<String> {
        self.ask(method, params, |text| match text.as_bytes().first() {
            Some(b'{' | b'[') => Ok(text.to_owned()),
            _ => Err(AnswerError::Lacks("a block")),
        })
    }

    /// The same for a transaction or its receipt. A client that is told of a mined transaction reads its effects next.
    /// So one in a block that we have not reached is pending if that `may_be_pending`, and otherwise `null`.
    pub(super) fn pass_on_lookup(
        &self,
        method: &'static str,
        hash: B256,
        may_be_pending: bool,
    ) -> Result<SoFar> {
        let found = self.pass_on(method, json!([hash]))?;
        let Some(place) = parse::<Option<Place>>(method, found.get())? else {
            return Ok(SoFar { json: "null".into(), until: None });
        };
        let until = place.block_number.map(|it| it.to());
        if until <= Some(self.head.number) {
            let ours = until.and_then(|number| self.known.hash_at(number, self.head));
            if ours.zip(place.block_hash).is_some_and(|(ours, theirs)| ours != theirs) {
                return Err(AnswerError::Contradicts("a transaction's block"));
            }
            return Ok(SoFar { json: Box::<str>::from(found).into(), until: None });
        }
        let mut pending: Map<String, Value> = parse(method, found.get())?;
        for (name, value) in &mut pending {
            if PLACE_FIELDS.contains(&name.as_str()) {
                *value = Value::Null;
            }
        }
        Ok(SoFar { json: json::text(&may_be_pending.then_some(pending)), until })
    }

    /// It goes by number, since a machine also has by hash the blocks that it has left or has yet to choose.
    fn ensure_source_has_head(&self) -> Result<()> {
        retry(|| {
            let text = self.text(BY_NUMBER, by_number(self.head.number))?;
            match parse::<Option<Link>>(BY_NUMBER, text.get())? {
                Some(block) if block.hash == self.head.hash() => Ok(()),
                _ => Err(AnswerError::Lacks("the node's block")),
            }
        })
    }
}
