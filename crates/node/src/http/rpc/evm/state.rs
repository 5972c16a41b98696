//! A held root, as the EVM reads it.

use std::thread;
use std::time::Instant;

use alloy_primitives::{B256, U256};
use larkspur_evm::{Code, Failure, MAX_SMALL_CODE_BYTES};
use larkspur_gateway::SourceError;
use larkspur_gateway::answers::AnswerError;
use larkspur_trie::Account;
use larkspur_wire::Host;

use crate::http::rpc::error::Error;
use crate::http::rpc::hot::HotState;
use crate::http::rpc::source::StateSource;

pub(super) struct HeldState<'a> {
    source: &'a dyn StateSource,
    state: HotState<'a>,
    deadline: Instant,
    client: Host,
    is_small: bool,
}

impl<'a> HeldState<'a> {
    pub(super) fn new(
        source: &'a dyn StateSource,
        state: HotState<'a>,
        deadline: Instant,
        client: Host,
        is_small: bool,
    ) -> Self {
        Self { source, state, deadline, client, is_small }
    }
}

impl larkspur_evm::State for HeldState<'_> {
    type Error = Error;

    fn account(&self, key: &B256) -> Result<Option<Account>, Error> {
        self.state.account(key)
    }

    fn slot(&self, account: &B256, key: &B256) -> Result<U256, Error> {
        self.state.slot(account, key)
    }

    fn code(&self, hash: &B256) -> Result<Code, Error> {
        if self.is_small && self.state.code_needs_over(MAX_SMALL_CODE_BYTES, hash)? {
            return Err(Error::Call(Failure::NotSmall));
        }
        self.state.code(hash)
    }

    fn block_hash(&self, number: u64) -> Result<B256, Error> {
        let head = &self.state.header;
        if let Some(hash) = self.source.hash_at(number, head) {
            return Ok(hash);
        }
        if !head.is_from_root_source() {
            return Err(Error::UnknownBlockHash(number));
        }
        // The root source's answers can be large, and slow.
        if self.is_small {
            return Err(Error::Call(Failure::NotSmall));
        }
        let gateway = self.source.gateway();
        loop {
            let hash = gateway
                .with_chain(head, Some(self.client), Some(self.deadline), |it| it.hash_at(number));
            let pause = gateway.pause_left();
            match hash {
                Err(AnswerError::NeedsSource) => return Err(Error::UnknownBlockHash(number)),
                // The headers that were fetched are kept, so the next attempt goes on from there.
                Err(AnswerError::Source(SourceError::Paused))
                    if Instant::now() + pause < self.deadline =>
                {
                    thread::sleep(pause)
                }
                hash => return Ok(hash?),
            }
        }
    }
}
