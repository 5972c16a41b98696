//! Whether a block may be made from a node's folder. A signature cannot be taken back, so none is made for
//! a number that the validators may have passed.
//!
//! A running node is asked. For any other, the folder supplies the [`Facts`] that the node's own gate goes by.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{B256, Bytes};
use anyhow::{Context, Result, anyhow, bail, ensure};
use jsonrpsee_types::error::{CALL_EXECUTION_FAILED_CODE, METHOD_NOT_FOUND_CODE};
use larkspur::proposals::CATCH_UP_WAIT;
use larkspur::{
    BlockCheck, CallError, CheckedBlock, DataDir, LastRun, RpcClient, admin_token, supervisor,
};
use larkspur_chain::{Header, Network, TrustedHeader, Verdict};
use larkspur_store::{OsFileSystem, Store};
use larkspur_sync::{Barred, CatchUp, Facts, Now, Purpose};
use serde_json::json;
use ureq::http::Uri;

use crate::client::{Client, TIMEOUT};

/// What an earlier release answers, and another node that has the address in this process's network.
const NOT_OUR_NODE: [i32; 2] = [METHOD_NOT_FOUND_CODE, CALL_EXECUTION_FAILED_CODE];

/// The running node of a data folder, which has said that its next block may be signed.
pub(crate) struct Voter {
    url: Uri,
    token: B256,
    /// The network file that it runs under.
    pub network: Network,
}

impl Voter {
    /// That of `datadir`, once it has had a moment to catch up. Open its store only afterwards. This fails if the node
    /// refuses or keeps silent, and gives none if no node runs there that this process can reach.
    pub(crate) fn find(datadir: &DataDir) -> Result<Option<Self>> {
        let Ok(client) = Client::of_folder(datadir.path()) else { return Ok(None) };
        let url = client.url()?;
        let token = admin_token(&datadir.read_key()?.context("the data folder has no node.key")?);
        let why_not = match ask(&url, token, None, 2 * CATCH_UP_WAIT) {
            Ok(Some(checked)) => {
                return Ok(Some(Self { url, token, network: Network::parse(&checked.network)? }));
            }
            Ok(None) => "does not have this folder's key".to_owned(),
            Err(CallError::Unreachable(ureq::Error::Timeout(_))) => bail!(
                "this node does not answer: it was paused, or is starting. Try again, or see `larkspur status`"
            ),
            Err(CallError::Refused { code: Some(code), message, .. })
                if !NOT_OUR_NODE.map(i64::from).contains(&code) =>
            {
                bail!("{message}")
            }
            Err(why) => why.to_string(),
        };
        note!(
            "the node at {} {why_not}; so this folder counts as that of a node that is not running. Run \
             `block` where the node's HTTP address can be reached, such as in its container",
            client.0
        );
        Ok(None)
    }

    /// The root that the node gives `block` as its next, after `parent`.
    pub(crate) fn root_after(&self, parent: &Header, block: &Bytes) -> Result<B256> {
        let checked = match ask(&self.url, self.token, Some(block.clone()), TIMEOUT) {
            Ok(checked) => checked.context("the answer is not from this folder's node")?,
            Err(why) => bail!("the node has not checked the block: it {why}"),
        };
        ensure!(
            checked.parent == parent.hash(),
            "the node is at another block than its folder has: it has taken one meanwhile, or the folder is \
             damaged. Try again, or run `larkspur verify`"
        );
        Ok(checked.root)
    }
}

/// The answer to a [`BlockCheck`], if it comes from a holder of the `token`.
fn ask(
    url: &Uri,
    token: B256,
    block: Option<Bytes>,
    timeout: Duration,
) -> Result<Option<CheckedBlock>, CallError> {
    let check = BlockCheck::new(token, block);
    let answer: serde_json::Value = RpcClient::with_timeout(url.clone(), timeout)
        .call("larkspur_checkBlock", json!([check]))?;
    Ok(serde_json::from_value(answer).ok().filter(|it: &CheckedBlock| it.answers(&check, token)))
}

/// Whether `network` restarts the chain from `parent`.
pub(crate) fn restarts_from(network: &Network, parent: &TrustedHeader) -> bool {
    network.epoch().restarted_from == Some(parent.hash())
}

/// Fails unless the block after `parent`, the newest of the `store` in `datadir`, may be made with no word from its
/// node. Returns the network file that the block is made under, if one is known: the `given` one, or the node's last.
pub(crate) fn ensure_folder_may_vote(
    datadir: &DataDir,
    store: &Store,
    parent: &TrustedHeader,
    given: Option<Network>,
) -> Result<Option<Network>> {
    let last_run = LastRun::of(datadir).context("cannot tell how the node last ran")?;
    let (has_nobody_to_ask, noted) = match last_run {
        LastRun::Alone(network) => (!datadir.peers().exists(), network.map(|it| *it)),
        LastRun::Unknown => (parent.number == 0, None),
        LastRun::WithPeers => (false, None),
    };
    let network = match noted {
        Some(noted) if given.as_ref().is_none_or(|it| it.epoch().number < noted.epoch().number) => {
            Some(noted)
        }
        _ => given,
    };
    // A restart gives up the blocks that were signed before it, and none of its own.
    let restart = network.as_ref().filter(|it| restarts_from(it, parent)).map(Network::epoch);
    let is_kept = |it: &Header| {
        restart.is_none_or(|new| it.handover == new.handover || it.epoch > new.number)
    };
    let mut set_back_from = None;
    if let Some(lost) = store.lost_base()
        && store.headers_up_to(&lost)?.iter().all(is_kept)
    {
        set_back_from = Some(lost.number);
    }
    let highest = store.reader().chain_notes().highest.filter(|it| {
        it.number() > parent.number && restart.is_none_or(|new| it.header.handover == new.handover)
    });
    let (fs, path) = (OsFileSystem, datadir.validators());
    // The node does without a history that cannot be read, and so does this.
    let read =
        |network: &Network| supervisor::read_validators(&fs, &path, Arc::new(network.clone()));
    let mut validators = network.as_ref().and_then(|network| read(network).ok());
    if let Some(validators) = &mut validators {
        validators.recall(parent, Now::unix_ms());
    }
    let facts = Facts {
        number: parent.number,
        is_halted: restart.is_none()
            && supervisor::is_halted(&fs, &path)
                .context("cannot tell whether the node has halted")?,
        set_back_from,
        is_vouched: validators.as_ref().is_none_or(|it| {
            it.verdict(parent) != Verdict::Contradicted && parent.next_epoch() >= it.newest_epoch()
        }) || restart.is_some(),
        is_trusted: validators.as_ref().is_none_or(|it| it.distrust(Now::unix_ms()).is_none()),
        is_current: false,
        is_healing: restart.is_none() && store.is_healing_over_base(),
        catch_up: match highest {
            Some(highest) => CatchUp::Behind(highest.number()),
            None if has_nobody_to_ask || restart.is_some() => CatchUp::CaughtUp,
            None => CatchUp::NotHeard,
        },
    };
    facts.allow(Purpose::Sign).map_err(|why| match why {
        Barred::NotHeard(number) => anyhow!(
            "this node is not running, and its peers may have gone past block {number}. Start it, and \
             let it hear from them"
        ),
        why => why.into(),
    })?;
    Ok(network)
}
