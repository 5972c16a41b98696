//! A whole node inside the program that owns consensus and execution. `docs/running/library.md` is the guide.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use larkspur_chain::{Network, Signature, SignedHeader, TrustedHeader};
use larkspur_store::Lock;

use crate::driver::{Node, StartError};
use crate::http::{AllowList, Probes, Server};
use crate::proposals::{Proposal, ProposalError, State};
use crate::{AddressFile, Backend, DataDir, Monitor, Reason, Settings, SubmitError};

/// A running node that has its data folder to itself. It stops when it is dropped.
pub struct HostedNode {
    node: Arc<Node>,
    servers: Vec<Server>,
    address_file: Option<AddressFile>,
    datadir: DataDir,
    settings: Settings,
    _lock: Lock,
}

impl HostedNode {
    /// Locks the data folder, joins `network`, and from then on keeps up with it. This returns before the node is synced.
    pub fn start(
        network: Network,
        datadir: DataDir,
        settings: Settings,
    ) -> Result<Self, StartError> {
        let _lock = datadir.lock_for_node()?;
        let node = Arc::new(Node::start(network, datadir.clone(), settings.clone())?);
        Ok(Self { node, servers: Vec::new(), address_file: None, datadir, settings, _lock })
    }

    /// Serves JSON-RPC, the status page and metrics, as `larkspur run` does. Returns where it listens.
    /// Commands that name the data folder find the node at the first address that it serves.
    pub fn serve_http(&mut self, addr: SocketAddr, access: AllowList) -> io::Result<SocketAddr> {
        let monitor = Monitor::start(self.node.clone(), &self.datadir, &self.settings)?;
        let site = self.node.site(monitor, &self.settings);
        let server =
            Server::start(TcpListener::bind(addr)?, access, site, &Probes::new("unknown"))?;
        let addr = server.addr();
        if self.address_file.is_none() {
            self.address_file = Some(AddressFile::write(self.datadir.path(), addr)?);
        }
        self.servers.push(server);
        Ok(addr)
    }

    /// Waits until the node is synced, and returns its head. After `timeout` it says why the node is not.
    pub fn wait_until_synced(&self, timeout: Duration) -> Result<TrustedHeader, Reason> {
        self.wait_for_block(0, timeout)
    }

    /// Waits until the node is synced at block `number` or a later one, and returns its head. After `timeout` it
    /// gives the node's reason, which is [`Reason::Following`] if the node is synced at an earlier block.
    pub fn wait_for_block(&self, number: u64, timeout: Duration) -> Result<TrustedHeader, Reason> {
        self.node.wait_for_block(number, timeout)
    }

    /// Waits until the node may vote, and returns the head to propose on. Unlike a synced head that one may be old, as
    /// at the genesis or after the chain has stood still.
    pub fn wait_until_caught_up(&self, timeout: Duration) -> Result<TrustedHeader, ProposalError> {
        self.node.proposer().wait_until_caught_up(timeout)
    }

    /// The state at a `root` that the node holds, to read or to propose on.
    pub fn state(&self, root: B256) -> Result<State, ProposalError> {
        self.node.proposer().state(root)
    }

    /// Makes `proposal` the block of the signed `header`, durably, and passes it on to the node's peers.
    /// `chunk_signatures` may be empty: they only let a large block spread sooner.
    pub fn commit(
        &self,
        proposal: &Proposal,
        header: SignedHeader,
        chunk_signatures: Vec<Signature>,
    ) -> Result<(), SubmitError> {
        self.node.submit_with_chunk_signatures(header, proposal.block().clone(), chunk_signatures)
    }

    /// The node's other calls, such as [`Backend::status`].
    pub fn backend(&self) -> &dyn Backend {
        &*self.node
    }
}

impl Drop for HostedNode {
    fn drop(&mut self) {
        // A call over HTTP may still have the node, which must stop before its folder is unlocked.
        self.servers.clear();
        self.node.stop();
    }
}
