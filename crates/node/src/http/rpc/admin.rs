//! Larkspur's own calls. The two that change something do not trust their caller for having reached
//! the port: a block carries the validators' signatures, and a clone is asked for through the file
//! system.

use std::fs;

use larkspur_chain::SignedHeader;
use serde_json::{Value, json};

use super::error::Error;
use super::params::Params;
use super::source::StateSource;
use crate::http::site::Site;

/// Takes a signed header in RLP and its block, and returns the header's hash.
pub(super) fn submit_block(site: &Site, params: &mut Params) -> Result<Value, Error> {
    let (header, block) = (params.bytes("header")?, params.bytes("block")?);
    let header: SignedHeader = alloy_rlp::decode_exact(header)
        .map_err(|error| Error::Params(format!("the header is no signed header: {error}")))?;
    let hash = header.header.hash();
    site.node.submit(header, block).map_err(Error::Refused)?;
    Ok(json!(hash))
}

/// The text of a network file that names the validators in office. Only a synced node knows them.
pub(super) fn network_file(site: &Site, _: &mut Params) -> Result<Value, Error> {
    site.node.readable().map_err(Error::Syncing)?;
    Ok(json!(site.node.network_file().map(|network| network.to_toml())))
}

/// Clones the store within the data folder, for a caller who has shown that they can write there.
pub(super) fn clone_store(site: &Site, params: &mut Params) -> Result<Value, Error> {
    let (clone, wanted) = site.datadir.clone_paths(params.plain("the ticket must be a number")?);
    if fs::remove_file(wanted).is_err() {
        return Err(Error::Refused("no such clone is wanted in this node's data folder".into()));
    }
    site.reader()?.clone_to(&clone)?;
    Ok(json!(true))
}
