//! The peers that the operator names, at the start or later.
//!
//! Each is kept connected at the address that its name has now. Discovery is told of it too, and goes on from
//! there as from any other node. It is no bootnode, since those together decide which nodes we try first.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio::task::AbortHandle;

use super::bootnodes::Located;
use super::record::{Families, Node, Source};
use crate::config::Error;
use crate::hub::Hub;
use crate::identity::{Contact, NodeId};
use crate::node_url::{Enode, NodeUrl};

/// Of more at once, the rest lead into discovery at their next lookup.
const MAX_WAITING: usize = 16;

pub(crate) struct StaticPeers {
    hub: Arc<Hub>,
    families: Families,
    runtime: Handle,
    to_discovery: Sender<Located>,
    /// The task that keeps looking up each peer's address.
    lookups: Mutex<HashMap<NodeId, AbortHandle>>,
}

impl StaticPeers {
    /// It has none yet. The channel tells where they are, from time to time.
    pub(super) fn new(hub: Arc<Hub>, families: Families) -> (Arc<Self>, Receiver<Located>) {
        let (to_discovery, located) = mpsc::channel(MAX_WAITING);
        let runtime = Handle::current();
        (
            Arc::new(Self { hub, families, runtime, to_discovery, lookups: Mutex::default() }),
            located,
        )
    }

    /// Fails if `url` has an address outside the allowed subnets. A name may yet lead to any address.
    pub(crate) fn ensure_is_allowed(&self, url: &NodeUrl) -> Result<(), Error> {
        match self.enode(url.clone())?.contact().map(|contact| contact.addr.ip()) {
            Some(ip) if !self.hub.config.allows(ip) => Err(Error::NotAllowed(ip)),
            _ => Ok(()),
        }
    }

    fn enode(&self, url: NodeUrl) -> Result<Enode, Error> {
        Ok(match url {
            NodeUrl::Enode(enode) => enode,
            NodeUrl::Record(record) => {
                let text = record.to_base64();
                let node = Node::new(record, Source::Operator, self.families);
                let contact = node.contact().ok_or(Error::RecordWithoutAddress(text))?;
                Enode::new(contact, node.queryable().map_or(0, |it| it.addr().port()))
            }
        })
    }

    /// Adds a peer, or gives it a new address.
    pub(crate) fn add(self: &Arc<Self>, url: NodeUrl) -> Result<(), Error> {
        let id = url.node_id();
        let enode = self.enode(url)?;
        let mut lookups = self.lookups.lock();
        if let Some(contact) = enode.contact() {
            self.keep(contact);
        }
        let this = self.clone();
        let task = self.runtime.spawn(async move {
            let found = |contact| this.on_found(contact, enode.discovery_port);
            enode.watch(this.hub.config.listen, found).await;
        });
        if let Some(replaced) = lookups.insert(id, task.abort_handle()) {
            replaced.abort();
        }
        Ok(())
    }

    /// Disconnects node `id`, which from now on is a stranger.
    pub(crate) fn remove(&self, id: NodeId) {
        let mut lookups = self.lookups.lock();
        if let Some(lookup) = lookups.remove(&id) {
            lookup.abort();
        }
        self.hub.update(|manager, now| manager.remove_static(now, id));
    }

    fn on_found(&self, contact: Contact, discovery_port: u16) {
        let lookups = self.lookups.lock();
        // A task that is aborted runs on until it next waits.
        if lookups.get(&contact.id()).is_some_and(|it| it.id() == tokio::task::id()) {
            self.keep(contact);
            // Otherwise the peer would learn of us and dial us, and its connection might replace ours.
            if self.hub.inspect(|manager| manager.has_met(contact.id())) {
                self.to_discovery.try_send(Located { contact, discovery_port }).ok();
            }
        }
    }

    fn keep(&self, contact: Contact) {
        self.hub.note_if_clone(contact);
        self.hub.update(|manager, _| manager.add_static(contact));
    }
}
