//! Larkspur's own calls. Those that change something do not trust their caller for having reached
//! the port: a block carries the validators' signatures, and the operator's word that of the node's key.

use alloy_primitives::{Bytes, U64};
use larkspur_chain::SignedHeader;
use serde_json::{Value, json};

use super::error::Error;
use super::params::Params;
use crate::MAX_SUBMITTED_HEADERS;
use crate::http::site::Site;

/// A handover between the largest sets of validators has 45 kB in hex.
const MAX_HEADERS_BYTES: usize = MAX_SUBMITTED_HEADERS * (48 << 10);

/// Takes a signed header in RLP, its block and any signatures of its chunks. Returns the header's hash.
pub(super) fn submit_block(site: &Site, params: &mut Params) -> Result<Value, Error> {
    let header = params.bytes("header")?;
    let block = params.bytes("block")?;
    submit(site, header, block, params)
}

/// Submits `block` under `header`, with the signatures of its chunks that are left in `params`.
pub(super) fn submit(
    site: &Site,
    header: Bytes,
    block: Bytes,
    params: &mut Params,
) -> Result<Value, Error> {
    let header = decode(header)?;
    let signatures = params.object("the list of the chunks' signatures")?.unwrap_or_default();
    let hash = header.header.hash();
    site.node.submit_with_chunk_signatures(header, block, signatures)?;
    Ok(json!(hash))
}

/// Takes a list of signed headers in RLP, whose blocks are to follow.
pub(super) fn submit_headers(site: &Site, params: &mut Params) -> Result<Value, Error> {
    let headers: Vec<Bytes> =
        params.object_within("the list of headers", MAX_HEADERS_BYTES)?.unwrap_or_default();
    if headers.len() > MAX_SUBMITTED_HEADERS {
        return Err(Error::Params(format!("a call takes at most {MAX_SUBMITTED_HEADERS} headers")));
    }
    site.node.submit_headers(headers.into_iter().map(decode).collect::<Result<_, _>>()?);
    Ok(Value::Null)
}

fn decode(header: Bytes) -> Result<SignedHeader, Error> {
    alloy_rlp::decode_exact(header)
        .map_err(|error| Error::Params(format!("the header is no signed header: {error}")))
}

/// The ticket for [`go_on`]. It is no secret.
pub(super) fn go_on_ticket(site: &Site, _: &mut Params) -> Result<Value, Error> {
    Ok(json!(site.node.go_on_ticket()))
}

/// Takes the operator's word, and returns how the node votes now.
pub(super) fn go_on(site: &Site, params: &mut Params) -> Result<Value, Error> {
    let word = params.object("the operator's word")?;
    let word = word.ok_or_else(|| Error::Params("the operator's word is missing".into()))?;
    Ok(json!(site.node.go_on(&word).map_err(|refused| Error::Params(refused.to_string()))?))
}

/// The text of a network file that names the validators in office. Only a synced node knows them.
pub(super) fn network_file(site: &Site, _: &mut Params) -> Result<Value, Error> {
    let (head, _) = site.node.readable().map_err(Error::Syncing)?;
    Ok(json!(site.node.network_file(&head).map(|network| network.to_toml())))
}

/// The handovers that go before those of a network file, a page at a time.
pub(super) fn handovers(site: &Site, params: &mut Params) -> Result<Value, Error> {
    let epoch: U64 = params.plain("the epoch must be a number")?;
    site.node.readable().map_err(Error::Syncing)?;
    Ok(json!(site.node.handovers_before(epoch.to())))
}
