//! Whether a block may be made from a node's folder. A signature cannot be taken back, so none is made for
//! a number that the validators may have passed.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use larkspur::proposals::CATCH_UP_WAIT;
use larkspur::{DataDir, Voter, supervisor};
use larkspur_chain::{Epoch, Header, TrustedHeader};
use larkspur_store::{OsFileSystem, Store};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// How the node of `datadir` stands, once it has had a moment to catch up. Open its store only afterwards.
pub(crate) fn wait_for_node(datadir: &DataDir) -> Result<Voter> {
    let deadline = Instant::now() + CATCH_UP_WAIT;
    loop {
        let voter = Voter::of(datadir).context("cannot tell whether the node has caught up")?;
        if !matches!(voter, Voter::CatchingUp | Voter::CatchingUpAlone)
            || Instant::now() >= deadline
            || is_halted(datadir)?
        {
            return Ok(voter);
        }
        thread::sleep(POLL_INTERVAL);
    }
}

fn is_halted(datadir: &DataDir) -> Result<bool> {
    supervisor::is_halted(&OsFileSystem, &datadir.validators())
        .context("cannot tell whether the node has halted")
}

/// Fails unless the block after `parent`, the newest of the `store` in `datadir`, may be made in `epoch`.
pub(crate) fn ensure_may_vote(
    datadir: &DataDir,
    store: &Store,
    parent: &TrustedHeader,
    voter: Voter,
    epoch: Epoch,
) -> Result<()> {
    let number = parent.number;
    // A restart gives up the blocks that were signed before it, and none of its own.
    let is_restart = epoch.restarted_from == Some(parent.hash());
    ensure!(
        is_restart || voter == Voter::CaughtUp || !is_halted(datadir)?,
        "this node has halted, since the validators have signed two chains, and block {number} may be on \
         the one that is given up. Choose a chain with `larkspur network restart`, or see `larkspur status`"
    );
    let is_kept =
        |it: &Header| !is_restart || it.handover == epoch.handover || it.epoch > epoch.number;
    if let Some(lost) = store.lost_base()
        && store.headers_up_to(&lost)?.iter().all(is_kept)
    {
        bail!(
            "damage has set this node back from block {}, which it had confirmed or followed, so the \
             validators have signed the next number already. Start it and let it catch up, or restart \
             the network",
            lost.number
        );
    }
    let highest = store.reader().chain_notes().highest.filter(|it| it.number() > number);
    if let Some(highest) = highest
        && (!is_restart || highest.header.handover == epoch.handover)
        && voter != Voter::CaughtUp
    {
        bail!(
            "this node is at block {number}, and the validators have signed block {}. Let it catch up, \
             or submit the blocks that it lacks. If nobody has them any more, run `larkspur network restart`",
            highest.number()
        );
    }
    match voter {
        _ if is_restart => Ok(()),
        _ if store.is_healing_over_base() => bail!(
            "this node was healing toward a block after {number}, so the validators have signed the \
             next number already. Let it catch up, submit the blocks that it lacks, or restart \
             the network"
        ),
        Voter::CaughtUp | Voter::StoppedAlone => Ok(()),
        Voter::CatchingUp => bail!(
            "this node has not caught up: it has not heard from a peer since it started, was paused \
             or lost its peers, or it has just heard of another block. Start one of its peers. If none \
             can be reached, and you know that the chain has not gone past block {number}, run \
             `larkspur go-on --datadir DIR --from {number}`"
        ),
        Voter::CatchingUpAlone => bail!(
            "this node has not caught up: it is paused, its store is closed, as while it makes room on a \
             full disk, or it has just heard of another block. Try again, or see `larkspur status`"
        ),
        Voter::Unknown if number == 0 => Ok(()),
        Voter::Stopped | Voter::Unknown => bail!(
            "this node is not running, and its peers may have gone past block {number}. Start it, and \
             let it hear from them"
        ),
    }
}
