//! A transaction or its receipt, by hash.
//!
//! The source says which block to look in, and that block's proved body must have the transaction. To a wallet,
//! `null` means "not mined", so it needs a proof too. That is the transaction's signed bytes, and a nonce which our
//! state has not used. Once the nonce is used, the proved bodies since show which transaction used it.

use std::sync::Arc;

use alloy_consensus::Transaction as _;
use alloy_primitives::{Address, B256, U64};
use serde::Deserialize;
use serde_json::json;

use super::body::{Body, Transaction};
use super::json::{self, Executed};
use super::links::Link;
use super::receipts::OF_TRANSACTION;
use super::{AnswerError, Chain, Result, Unproved, parse, retry};

pub(super) const BY_HASH: &str = "eth_getTransactionByHash";

/// So many new blocks are searched before the source is asked where a transaction is. A client that polls needs one.
const FEW_BLOCKS: u64 = 2;

/// So many are searched if the source does not say.
const MANY_BLOCKS: u64 = 128;

/// A result as of our head.
pub struct SoFar {
    /// The result.
    pub json: String,
    /// The later block in which the source says that the transaction is.
    pub until: Option<u64>,
}

impl From<String> for SoFar {
    fn from(json: String) -> Self {
        Self { json, until: None }
    }
}

/// What is kept of a transaction whose signed bytes the node has seen.
#[derive(Clone, Copy)]
pub(super) struct Signed {
    pub sender: Address,
    pub nonce: u64,
    pub absence: Option<Absence>,
}

/// A transaction is in neither this block nor an ancestor of it.
#[derive(Clone, Copy)]
pub(super) struct Absence {
    pub number: u64,
    pub hash: B256,
    /// Whether the block has another transaction with that nonce, so that no descendant can have this one.
    pub is_replaced: bool,
}

/// Where the source says that a transaction is.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Place {
    pub block_number: Option<U64>,
    pub block_hash: Option<B256>,
}

enum Fate {
    Mined(Arc<Link>, Arc<Body>, usize),
    Unmined,
    /// It is not mined as of our head, and the source has it, perhaps in the later block `until`.
    Pending {
        signed: Transaction,
        until: Option<u64>,
    },
}

impl Chain<'_> {
    /// `eth_getTransactionByHash`. One that is not mined is `null` unless the node `has_pool`.
    pub fn transaction(&self, hash: B256, has_pool: bool) -> Result<SoFar> {
        let proved = self.fate(hash, has_pool).and_then(|fate| {
            let (found, until) = match fate {
                Fate::Mined(link, body, index) => (
                    Some(json::transaction(&body.transactions[index], Some((&link, index)))?),
                    None,
                ),
                Fate::Pending { signed, until } if has_pool => {
                    (Some(json::transaction(&signed, None)?), until)
                }
                Fate::Pending { .. } | Fate::Unmined => (None, None),
            };
            Ok(SoFar { json: json::text(&found), until })
        });
        self.or_trusted(proved, || self.pass_on_lookup(BY_HASH, hash, has_pool))
    }

    /// `eth_getTransactionReceipt`.
    pub fn receipt(&self, hash: B256) -> Result<SoFar> {
        let proved = self.fate(hash, false).and_then(|fate| match fate {
            Fate::Mined(link, body, index) => {
                let receipts = self.receipts(&link)?;
                let receipt = Executed::new(&link, &body, &receipts)?.receipt(index, self)?;
                Ok(SoFar { json: json::text(&receipt), until: None })
            }
            Fate::Pending { until, .. } => Ok(SoFar { json: "null".into(), until }),
            Fate::Unmined => Ok(SoFar { json: "null".into(), until: None }),
        });
        self.or_trusted(proved, || self.pass_on_lookup(OF_TRANSACTION, hash, false))
    }

    /// The number of the block in which the source says that a transaction is. Nothing proves it.
    pub fn claimed_block_of(&self, hash: B256) -> Result<Option<u64>> {
        let place: Option<Place> = parse(BY_HASH, self.text(BY_HASH, json!([hash]))?.get())?;
        Ok(place.and_then(|it| it.block_number).map(|it| it.to()))
    }

    fn fate(&self, hash: B256, wants_pool: bool) -> Result<Fate> {
        if !self.has_ethereums_headers() {
            return Err(Unproved::Encoding.into());
        }
        if let Some(place) = self.caches.places.get(&hash) {
            match self.look_in(place.number, hash)? {
                Some(mined) => return Ok(mined),
                None => self.note_orphaned(hash, place.hash),
            }
        }
        match self.fate_by_nonce(hash, FEW_BLOCKS)? {
            Some(Fate::Unmined) if wants_pool => {}
            Some(fate) => return Ok(fate),
            None => {}
        }
        retry(|| self.ask_fate(hash))
    }

    fn ask_fate(&self, hash: B256) -> Result<Fate> {
        let text = self.text(BY_HASH, json!([hash]))?;
        let Some(place) = parse::<Option<Place>>(BY_HASH, text.get())? else {
            return Ok(self
                .fate_by_nonce(hash, MANY_BLOCKS)?
                .ok_or(Unproved::UnknownTransaction)?);
        };
        let number = place.block_number.map(|it| it.to());
        if let Some(number) = number
            && let Some(mined) = self.look_in(number, hash)?
        {
            return Ok(mined);
        }
        let signed = Transaction::from_json(text.get())?;
        if signed.hash != hash || !self.answers.note_pooled(&signed)? {
            return Err(AnswerError::Contradicts("a transaction"));
        }
        match self.fate_by_nonce(hash, MANY_BLOCKS)? {
            Some(Fate::Unmined) => {
                Ok(Fate::Pending { signed, until: number.filter(|it| *it > self.head.number) })
            }
            Some(mined) => Ok(mined),
            None => Err(AnswerError::Lacks("the block that has used this transaction's nonce")),
        }
    }

    fn look_in(&self, number: u64, hash: B256) -> Result<Option<Fate>> {
        if number > self.head.number {
            return Ok(None);
        }
        let link = self.link_at(number)?;
        let body = self.body(&link)?;
        Ok(body.index_of(hash).map(|index| Fate::Mined(link, body, index)))
    }

    /// Keeps the signed bytes of a transaction whose proved `block` is not on our chain. No ancestor of that block has it.
    fn note_orphaned(&self, hash: B256, block: B256) {
        let read = || {
            let (link, body) = (self.link(block).ok()?, self.caches.bodies.get(block)?);
            let signed = &body.transactions[body.index_of(hash)?];
            let number = link.number.checked_sub(1)?;
            let absence = Some(Absence { number, hash: link.parent_hash, is_replaced: false });
            Some(Signed {
                sender: signed.sender().ok()?,
                nonce: signed.fields().ok()?.nonce(),
                absence,
            })
        };
        if self.caches.signed.get(&hash).is_none_or(|it| it.absence.is_none())
            && let Some(signed) = read()
        {
            self.caches.signed.insert(hash, signed);
        }
    }

    /// What our state and at most `most_blocks` bodies show of a transaction whose signed bytes were seen.
    fn fate_by_nonce(&self, hash: B256, most_blocks: u64) -> Result<Option<Fate>> {
        let Some(signed) = self.caches.signed.get(&hash) else { return Ok(None) };
        let note = |number, block, is_replaced| {
            let absence = Some(Absence { number, hash: block, is_replaced });
            self.caches.signed.insert(hash, Signed { absence, ..signed });
        };
        if self.known.nonce(signed.sender, self.head).is_some_and(|next| next <= signed.nonce) {
            note(self.head.number, self.head.hash(), false);
            return Ok(Some(Fate::Unmined));
        }
        let Some(absence) = self.on_our_chain(signed.absence, most_blocks)? else {
            return Ok(None);
        };
        if absence.is_replaced {
            return Ok(Some(Fate::Unmined));
        }
        for number in absence.number + 1..=self.head.number {
            let link = self.link_at(number)?;
            let body = self.body(&link)?;
            if let Some(index) = body.index_of(hash) {
                return Ok(Some(Fate::Mined(link, body, index)));
            }
            let is_replaced = body.transactions.iter().any(|other| {
                other.fields().is_ok_and(|it| it.nonce() == signed.nonce)
                    && other.sender().is_ok_and(|it| it == signed.sender)
            });
            note(number, link.hash, is_replaced);
            if is_replaced {
                break;
            }
        }
        Ok(Some(Fate::Unmined))
    }

    /// The same `absence` at the last block that its branch shares with ours, unless that is over `most_blocks` back.
    fn on_our_chain(&self, absence: Option<Absence>, most_blocks: u64) -> Result<Option<Absence>> {
        let Some(mut absence) = absence else { return Ok(None) };
        while absence.is_replaced || self.head.number.abs_diff(absence.number) <= most_blocks {
            if absence.number <= self.head.number && self.hash_at(absence.number)? == absence.hash {
                return Ok(Some(absence));
            }
            let (Some(number), Ok(link)) = (absence.number.checked_sub(1), self.link(absence.hash))
            else {
                break;
            };
            absence = Absence { number, hash: link.parent_hash, is_replaced: false };
        }
        Ok(None)
    }
}
