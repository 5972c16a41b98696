//! Which methods there are, and what each needs.

use std::collections::HashMap;
use std::sync::Arc;

use alloy_primitives::U64;
use serde_json::{Value, json};

use super::answer::Answer;
use super::error::Error;
use super::evm::Evm;
use super::filters::Filters;
use super::heads::Heads;
use super::hot::Hot;
use super::params::Params;
use super::proposals::OpenProposals;
use super::request::Call;
use super::source::StateSource;
use super::{admin, blocks, changes, fees, logs, node, ranges, reads, transactions};
use crate::VERSION;
use crate::http::site::Site;

/// Whether a method may wait for the disk. If so it runs on a thread that reads.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Waits {
    No,
    Yes,
    /// It runs the EVM, which has pools of its own.
    ForEvm,
    /// The same, once its call has outgrown the pool for small ones.
    ForLargeCall,
    /// It waits for a block to be applied. That has a pool too, so that no reads hold up a validator.
    ForEngine,
}

/// A method's name, and how it is answered from a `Context`.
type Method<Context, T = Value> =
    (&'static str, Waits, fn(&Context, &mut Params) -> Result<T, Error>);

/// The methods that need only a state.
const STATE_METHODS: [Method<dyn StateSource>; 13] = [
    ("eth_getAccountInfo", Waits::Yes, reads::account_info),
    ("eth_getCode", Waits::Yes, reads::code),
    ("debug_accountRange", Waits::Yes, ranges::accounts),
    ("debug_storageRangeAt", Waits::Yes, ranges::slots),
    ("larkspur_getChanges", Waits::Yes, changes::get),
    ("eth_blockNumber", Waits::No, blocks::number),
    ("eth_accounts", Waits::No, |_, _| Ok(json!([]))),
    ("eth_chainId", Waits::No, |source, _| Ok(json!(U64::from(source.network())))),
    ("net_version", Waits::No, |source, _| Ok(json!(source.network().to_string()))),
    ("web3_clientVersion", Waits::No, |_, _| Ok(json!(VERSION))),
    ("eth_sendTransaction", Waits::No, |_, _| Err(Error::NoExecution)),
    // A WebSocket answers these two itself, so they get here only over HTTP or in a batch.
    ("eth_subscribe", Waits::No, |_, _| Err(Error::NeedsWebSocket)),
    ("eth_unsubscribe", Waits::No, |_, _| Err(Error::NeedsWebSocket)),
];

/// The reads that go through the caches.
const HOT_METHODS: [Method<Hot>; 4] = [
    ("eth_getAccount", Waits::Yes, reads::trie_account),
    ("eth_getBalance", Waits::Yes, reads::balance),
    ("eth_getStorageAt", Waits::Yes, reads::storage),
    ("eth_getStorageValues", Waits::Yes, reads::storage_values),
];

/// Two more: a proof writes its own JSON, and a pending nonce needs the root source.
const HOT_ANSWER_METHODS: [Method<Hot, Answer>; 2] = [
    ("eth_getProof", Waits::Yes, reads::proof),
    ("eth_getTransactionCount", Waits::Yes, reads::nonce),
];

/// It changes what the root source answers to later calls.
const SEND: Method<dyn StateSource, Answer> =
    ("eth_sendRawTransaction", Waits::Yes, transactions::send);

pub(super) fn is_send(call: &Call) -> bool {
    call.method.as_deref() == Some(SEND.0)
}

/// The reads that may be passed on to the root source.
const CHAIN_METHODS: [Method<dyn StateSource, Answer>; 13] = [
    ("eth_getLogs", Waits::Yes, logs::get),
    ("eth_getBlockReceipts", Waits::Yes, transactions::block_receipts),
    ("eth_getBlockTransactionCountByHash", Waits::Yes, transactions::count),
    ("eth_getBlockTransactionCountByNumber", Waits::Yes, transactions::count),
    ("eth_getTransactionByBlockHashAndIndex", Waits::Yes, transactions::by_index),
    ("eth_getTransactionByBlockNumberAndIndex", Waits::Yes, transactions::by_index),
    ("eth_feeHistory", Waits::Yes, fees::history),
    ("eth_gasPrice", Waits::No, fees::gas_price),
    ("eth_maxPriorityFeePerGas", Waits::No, fees::tip),
    ("eth_getBlockByHash", Waits::Yes, blocks::by_hash),
    ("eth_getBlockByNumber", Waits::Yes, blocks::by_number),
    ("eth_getTransactionByHash", Waits::Yes, transactions::by_hash),
    ("eth_getTransactionReceipt", Waits::Yes, transactions::receipt),
];

pub(super) fn is_read_of_chain(call: &Call) -> bool {
    CHAIN_METHODS.iter().any(|(name, ..)| call.method.as_deref() == Some(name))
}

/// The methods that run the EVM.
const EVM_METHODS: [Method<Evm>; 3] = [
    ("eth_call", Waits::ForEvm, Evm::call),
    ("eth_createAccessList", Waits::ForEvm, Evm::access_list),
    ("eth_estimateGas", Waits::ForEvm, Evm::estimate_gas),
];

/// The methods of block filters.
const FILTER_METHODS: [Method<Filters>; 3] = [
    ("eth_newBlockFilter", Waits::Yes, Filters::install),
    ("eth_getFilterChanges", Waits::Yes, Filters::changes),
    ("eth_uninstallFilter", Waits::Yes, Filters::uninstall),
];

/// The methods that need a running node.
const NODE_METHODS: [Method<Site>; 14] = [
    ("eth_syncing", Waits::No, node::syncing),
    ("net_listening", Waits::No, |_, _| Ok(json!(true))),
    ("net_peerCount", Waits::No, node::peer_count),
    ("admin_nodeInfo", Waits::No, node::info),
    ("admin_peers", Waits::No, node::peers),
    ("admin_addPeer", Waits::No, node::add_peer),
    ("admin_removePeer", Waits::No, node::remove_peer),
    ("larkspur_goOn", Waits::ForEngine, admin::go_on),
    ("larkspur_goOnTicket", Waits::No, admin::go_on_ticket),
    (larkspur_gateway::DESCRIPTION_METHOD, Waits::No, node::describe_chain),
    ("larkspur_handovers", Waits::No, admin::handovers),
    ("larkspur_networkFile", Waits::No, admin::network_file),
    ("larkspur_submitBlock", Waits::ForEngine, admin::submit_block),
    ("larkspur_submitHeaders", Waits::ForEngine, admin::submit_headers),
];

/// The methods of proposals, which need a running node too.
const PROPOSAL_METHODS: [Method<OpenProposals>; 6] = [
    ("larkspur_checkBlock", Waits::ForEngine, OpenProposals::check_block),
    ("larkspur_propose", Waits::ForEngine, OpenProposals::propose),
    ("larkspur_readProposal", Waits::ForEngine, OpenProposals::read),
    ("larkspur_proposalHeader", Waits::ForEngine, OpenProposals::header),
    ("larkspur_commitProposal", Waits::ForEngine, OpenProposals::commit),
    ("larkspur_dropProposal", Waits::ForEngine, OpenProposals::discard),
];

/// Whether a validator makes calls of this `method` for its next block.
pub(super) fn is_of_validator(method: &str) -> bool {
    method == "larkspur_submitBlock" || PROPOSAL_METHODS.iter().any(|(name, ..)| *name == method)
}

type Run = dyn Fn(&mut Params) -> Result<Answer, Error> + Send + Sync;

/// A method, with its context.
pub(super) struct Bound {
    pub name: &'static str,
    pub waits: Waits,
    pub run: Box<Run>,
}

/// The methods of one server, by name.
pub(super) struct Methods(HashMap<&'static str, Bound>);

impl Methods {
    /// A pinned state has no `site`.
    pub(super) fn new(
        hot: &Arc<Hot>,
        evm: &Arc<Evm>,
        heads: &Arc<Heads>,
        site: Option<&Arc<Site>>,
    ) -> Self {
        let source = &hot.source;
        let mut methods = Self(HashMap::new());
        methods.bind(STATE_METHODS, source);
        methods.bind(HOT_ANSWER_METHODS, hot);
        methods.bind(HOT_METHODS, hot);
        methods.bind(CHAIN_METHODS, source);
        methods.bind([SEND], source);
        methods.bind(EVM_METHODS, evm);
        methods.bind(FILTER_METHODS, &Arc::new(Filters::new(heads.clone())));
        let not_a_node = |(name, ..): Method<Site>| -> Method<dyn StateSource> {
            (name, Waits::No, |_, _| Err(Error::NotANode))
        };
        match site {
            Some(site) => methods.bind(NODE_METHODS, site),
            None => methods.bind(NODE_METHODS.map(not_a_node), source),
        }
        if let Some(site) = site {
            methods.bind(PROPOSAL_METHODS, &Arc::new(OpenProposals::new(site.clone())));
        }
        methods
    }

    fn bind<Context: Send + Sync + ?Sized + 'static, T: Into<Answer> + 'static>(
        &mut self,
        table: impl IntoIterator<Item = Method<Context, T>>,
        context: &Arc<Context>,
    ) {
        for (name, waits, method) in table {
            let context = context.clone();
            let run = Box::new(move |params: &mut Params| method(&context, params).map(T::into));
            self.0.insert(name, Bound { name, waits, run });
        }
    }

    pub(super) fn find(&self, call: &Call) -> Option<&Bound> {
        self.0.get(call.method.as_deref()?)
    }
}
