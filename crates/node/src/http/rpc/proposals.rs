//! [Proposals](crate::proposals) over JSON-RPC.
//!
//! A proposal has no signatures, and takes memory and the time of the store's writer. So proposing needs the node's
//! [token](crate::admin_token). The other calls need the proposal's id, which is random.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::{B128, B256, Bytes, U64};
use larkspur_chain::{AccountState, SignedHeader};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};

use super::MAX_REQUEST_BYTES;
use super::admin::submit;
use super::error::Error;
use super::params::Params;
use crate::BlockCheck;
use crate::changes::Changes;
use crate::http::site::Site;
use crate::last_run::terms;
use crate::proposals::{CATCH_UP_WAIT, Proposal, ProposalError};

/// A client that has crashed never drops its proposals. At the limit, those that have not been named for this long go.
const UNUSED_TIME: Duration = Duration::from_secs(60);

const ID_RULE: &str = "the proposal's id must be 0x and 32 hex digits";

/// What a proposal is made on.
#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Parent {
    Latest,
    #[serde(untagged)]
    Proposal(B128),
    #[serde(untagged)]
    Root(B256),
}

/// The proposals that clients have open, each with the time at which it was last named.
pub(super) struct OpenProposals {
    site: Arc<Site>,
    by_id: Mutex<HashMap<B128, (Proposal, Instant)>>,
}

impl OpenProposals {
    pub(super) fn new(site: Arc<Site>) -> Self {
        Self { site, by_id: Mutex::default() }
    }

    /// Takes a parent, and a list of changes or an encoded block.
    pub(super) fn propose(&self, params: &mut Params) -> Result<Value, Error> {
        let node = self.site.node.proposals().ok_or(Error::NoProposals)?;
        let as_operator = params.token.and_then(|token| self.site.node.net_for_operator(token));
        as_operator.ok_or(Error::NotTheOperator)?;
        let parent =
            match params.plain("the parent must be \"latest\", a state root or a proposal's id")? {
                Parent::Latest => node.state(node.latest()?.root)?,
                Parent::Root(root) => node.state(root)?,
                Parent::Proposal(id) => (*self.get(id)?).clone(),
            };
        let is_encoded = params.is_text();
        let proposal = if is_encoded {
            let block = params.bytes("block")?;
            self.with_room(|| parent.propose_block(block.clone()))?
        } else {
            let changes: Option<Changes> =
                params.own_object("the list of changes", MAX_REQUEST_BYTES as usize)?;
            let changes = changes.ok_or_else(|| Error::Params("the changes are missing".into()))?;
            self.with_room(|| parent.propose(&changes))?
        };
        let id = B128::new(rand::random());
        let mut answer = json!({ "id": id, "root": proposal.root() });
        if !is_encoded {
            answer["block"] = json!(proposal.block());
        }
        self.by_id.lock().insert(id, (proposal, Instant::now()));
        Ok(answer)
    }

    /// Takes a [`BlockCheck`].
    pub(super) fn check_block(&self, params: &mut Params) -> Result<Value, Error> {
        let node = self.site.node.proposals().ok_or(Error::NoProposals)?;
        let check: BlockCheck = params.plain("the check must be as `larkspur block` makes it")?;
        let token = self.site.node.admin_token().filter(|token| check.is_sealed_by(*token));
        let token = token.ok_or(Error::NotTheOperator)?;
        let head = node.head_to_sign_on(CATCH_UP_WAIT)?;
        let mut root = head.root;
        if let Some(block) = &check.block {
            let state = node.state(head.root)?;
            root = self.with_room(|| state.propose_block(block.clone()))?.root();
            // A large block takes a while.
            let now = node.head_to_sign_on(CATCH_UP_WAIT)?;
            if now.hash() != head.hash() {
                return Err(ProposalError::NotNext(now.number).into());
            }
        }
        Ok(json!(check.answer(token, head.hash(), root, terms(node.network()))))
    }

    /// Takes an id, an address and a list of slots.
    pub(super) fn read(&self, params: &mut Params) -> Result<Value, Error> {
        let proposal = self.get(params.plain(ID_RULE)?)?;
        let address = params.address()?;
        let mut storage = Vec::new();
        for slot in params.slots()? {
            storage.push(B256::from(proposal.slot(address, slot.number)?));
        }
        let Some(AccountState { nonce, balance, .. }) = proposal.account(address)? else {
            return Ok(Value::Null);
        };
        let code = proposal.code(address)?;
        Ok(
            json!({ "balance": balance, "nonce": U64::from(nonce), "code": code, "storage": storage }),
        )
    }

    /// Takes an id, and a timestamp or null for the node's time. Returns the header in RLP, with no signatures.
    pub(super) fn header(&self, params: &mut Params) -> Result<Value, Error> {
        let proposal = self.get(params.plain(ID_RULE)?)?;
        let given: Option<U64> = params.plain("the timestamp must be a number of milliseconds")?;
        let unsigned = SignedHeader::sign(proposal.header_at(given.map(|given| given.to()))?, &[]);
        Ok(json!(Bytes::from(alloy_rlp::encode(unsigned))))
    }

    /// Takes an id, a signed header and any signatures of the block's chunks. Success drops the proposal.
    pub(super) fn commit(&self, params: &mut Params) -> Result<Value, Error> {
        let id = params.plain(ID_RULE)?;
        let block = self.get(id)?.block().clone();
        let hash = submit(&self.site, params.bytes("header")?, block, params)?;
        self.by_id.lock().remove(&id);
        Ok(hash)
    }

    /// Takes an id. Returns whether that proposal was open.
    pub(super) fn discard(&self, params: &mut Params) -> Result<Value, Error> {
        let id: B128 = params.plain(ID_RULE)?;
        Ok(json!(self.by_id.lock().remove(&id).is_some()))
    }

    fn get(&self, id: B128) -> Result<Proposal, Error> {
        let mut by_id = self.by_id.lock();
        let (proposal, named_at) = by_id.get_mut(&id).ok_or(Error::UnknownProposal)?;
        *named_at = Instant::now();
        Ok(proposal.clone())
    }

    fn with_room(
        &self,
        propose: impl Fn() -> Result<Proposal, ProposalError>,
    ) -> Result<Proposal, ProposalError> {
        match propose() {
            Err(ProposalError::TooMany(_)) => {
                self.by_id.lock().retain(|_, (_, named_at)| named_at.elapsed() < UNUSED_TIME);
                propose()
            }
            outcome => outcome,
        }
    }
}
