//! What tools ask about a node and do with its peers, under go-ethereum's names for the calls and fields.

use alloy_primitives::U64;
use larkspur_net::{Contact, NetworkHandle, NodeUrl};
use serde_json::{Map, Value, json};

use super::error::Error;
use super::params::Params;
use crate::Peer;
use crate::http::site::Site;

/// Twice the longest record or enode URL.
const MAX_URL_BYTES: usize = 1 << 10;

/// `false`, or go-ethereum's fields as far as they have a meaning here, and then our own.
pub(super) fn syncing(site: &Site, _: &mut Params) -> Result<Value, Error> {
    if site.node.readable().is_ok() {
        return Ok(json!(false));
    }
    let report = site.monitor.report();
    let quantity = |number: Option<u64>| U64::from(number.unwrap_or(0));
    Ok(json!({
        "startingBlock": quantity(report.status.oldest),
        "currentBlock": quantity(report.status.number),
        "highestBlock": quantity(report.status.head),
        "syncedAccounts": U64::from(report.status.progress.verified_accounts),
        "syncedStorage": U64::from(report.status.progress.verified_slots),
        "syncedBytecodes": U64::from(report.status.progress.verified_codes),
        "healedTrienodeBytes": U64::from(report.status.progress.heal_bytes),
        "healingTrienodes": U64::from(report.status.progress.heal_pending),
        "reason": report.reason,
        "progress": report.progress,
        "secondsLeft": report.seconds_left,
    }))
}

/// What a node whose root source this is needs for its handshake with Ethereum peers. It is null without a root source.
pub(super) fn describe_chain(site: &Site, _: &mut Params) -> Result<Value, Error> {
    Ok(json!(*site.node.forks().description.lock()))
}

pub(super) fn peer_count(site: &Site, _: &mut Params) -> Result<Value, Error> {
    Ok(json!(U64::from(site.node.status().peers.len())))
}

pub(super) fn info(site: &Site, _: &mut Params) -> Result<Value, Error> {
    let status = site.node.status();
    let contact = status.enode.parse::<Contact>().ok();
    let port = contact.map(|contact| contact.addr.port());
    let discovery_port = if status.enode.ends_with("?discport=0") { Some(0) } else { port };
    Ok(json!({
        "id": contact.map(|contact| format!("{:x}", contact.id())),
        "name": status.version,
        "enode": status.enode,
        "enr": status.enr,
        "ip": contact.map(|contact| contact.addr.ip()),
        "ports": { "discovery": discovery_port, "listener": port },
        "listenAddr": status.listen,
        "protocols": {
            "lark": { "network": status.network, "number": status.number, "root": status.root },
            "snap": {},
        },
    }))
}

pub(super) fn peers(site: &Site, _: &mut Params) -> Result<Value, Error> {
    Ok(site.node.status().peers.iter().map(peer_json).collect())
}

/// Returns before the peer is connected.
pub(super) fn add_peer(site: &Site, params: &mut Params) -> Result<Value, Error> {
    let (net, url) = net_and_peer(site, params)?;
    net.add_peer(url).map_err(|error| Error::Params(error.to_string()))?;
    Ok(json!(true))
}

pub(super) fn remove_peer(site: &Site, params: &mut Params) -> Result<Value, Error> {
    let (net, url) = net_and_peer(site, params)?;
    net.remove_peer(url.node_id());
    Ok(json!(true))
}

/// A caller's address proves nothing, since a proxy on this machine gives its own to every stranger.
fn net_and_peer<'a>(
    site: &'a Site,
    params: &mut Params,
) -> Result<(&'a NetworkHandle, NodeUrl), Error> {
    let net = params.token.and_then(|token| site.node.net_for_operator(token));
    let net = net.ok_or(Error::NotTheOperator)?;
    let text: String = params.object_within("the peer's URL", MAX_URL_BYTES)?.unwrap_or_default();
    let url = text.parse::<NodeUrl>().map_err(|error| Error::Params(error.to_string()))?;
    Ok((net, url))
}

fn peer_json(peer: &Peer) -> Value {
    let version = |protocol: &String| {
        let (name, version) = protocol.split_once('/')?;
        Some((name.to_owned(), json!({ "version": version.parse::<u64>().ok()? })))
    };
    json!({
        "id": format!("{:x}", peer.id),
        "name": peer.client,
        "enode": peer.enode,
        "caps": peer.protocols,
        "network": { "remoteAddress": peer.addr, "inbound": peer.inbound },
        "protocols": peer.protocols.iter().filter_map(version).collect::<Map<_, _>>(),
    })
}
