//! `larkspur go-on`: lets a running node confirm blocks while none of its peers answers.

use std::path::PathBuf;

use alloy_primitives::B64;
use anyhow::{Context, Result, bail};
use larkspur::{DataDir, OperatorsWord, Voting};
use serde_json::json;

use crate::client::Client;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The running node's data folder. The node's key in it proves that you are its operator
    #[arg(long, value_name = "DIR")]
    datadir: PathBuf,

    /// The node's newest block. You vouch that no other node has confirmed a later one
    #[arg(long, value_name = "BLOCK")]
    from: u64,

    /// What the command prints when it is run without this flag. It is good for one use, and only
    /// until the node stops
    #[arg(long, value_name = "TICKET")]
    ticket: Option<B64>,
}

pub(crate) fn main(Args { datadir, from, ticket }: &Args) -> Result<()> {
    let client = Client::of_folder(datadir)?;
    let Some(ticket) = *ticket else {
        let ticket: B64 = serde_json::from_value(client.call("larkspur_goOnTicket", json!([]))?)?;
        bail!(
            "nothing was changed yet. If another node has confirmed a block after {from}, going on makes a \
             second chain. Make sure that none has, and that validators submit to no other. Then run this \
             command again with --ticket {ticket}"
        );
    };
    let key = DataDir::from(datadir).read_key()?.context("the data folder has no node.key")?;
    let answer = client.call("larkspur_goOn", json!([OperatorsWord::sign(*from, ticket, &key)]))?;
    crate::print(match serde_json::from_value(answer)? {
        Voting::Alone => "the node names no peer, and goes on alone until it stops\n".to_owned(),
        Voting::Behind => format!(
            "the node waits for no peer, but it knows of a block after {from}. It confirms no new block \
             until it has been given those that it lacks\n"
        ),
        _ => format!(
            "the node goes on from block {from} without a peer, until one that it names comes back or shows \
             a later header, or the node is paused, stopped or given a new network file\n"
        ),
    })
}

/// Refuses `run --go-on-from`, and its variable and key.
pub(crate) fn refuse_flag(_: &str) -> Result<u64, &'static str> {
    Err("this setting is gone, since every start would repeat it. Remove it, start the node, and \
         if no peer can answer, run `larkspur go-on --datadir DIR --from BLOCK`")
}
