//! Has a build of the node follow the chain's past, and keeps its store as it is at some of those blocks.
//!
//! The node itself writes and compacts, so an aged store is what that build's would be.

use std::path::{Path, PathBuf};

use larkspur_state::clone_store;

use super::local_run::Interrupt;
use super::transfer::Workshop;
use super::view::Generation;
use super::watch::Observation;
use super::{Context, Result, now_ms};
use crate::chain::{self, Recital};
use crate::checker::Client;
use crate::scenario::Scenario;

/// A node that has not applied a block in this time never will.
const STUCK_MS: u64 = 120_000;

/// Has `program` begin with the store `first` and apply the blocks of `log`, in the folder `draft`. At each of the
/// ascending `stops` it is stopped cleanly, and its store is cloned to the place given.
pub(super) fn follow_past(
    program: &Path,
    [first, log, draft]: [&Path; 3],
    stops: &[(u64, PathBuf)],
    scenario: &Scenario,
    signal: &Interrupt,
) -> Result<()> {
    let workshop = Workshop::open(draft, chain::network(scenario))?;
    let contact = workshop.give_store(0, first)?;
    let recital = Recital::start(scenario, log, workshop.addresses.private_ip(1), contact);
    let mut recital = recital.trying("announce the chain's past")?;
    let client = Client::new(workshop.addresses.http(0));
    let last = stops.last().map_or(0, |(number, _)| *number);
    let progress =
        Generation::start(format!("{} follows the chain's past", program.display()), last);

    let mut told = 0;
    for (stop, place) in stops {
        let mut node = workshop.start(program, 0, &[])?;
        let mut await_block = |number| {
            let deadline_ms = now_ms() + STUCK_MS;
            while client.status::<Observation>().and_then(|it| it.number) != Some(number) {
                signal.tick()?;
                if node.ended().is_some() || now_ms() > deadline_ms {
                    return Err(workshop.failure(0, program, &format!("reach block {number}")));
                }
            }
            progress.show(number);
            Ok(())
        };
        // Blocks that came together would be merged, and would age the store less.
        for number in told + 1..=*stop {
            recital.tell(number, || await_block(number - 1))?;
        }
        await_block(*stop)?;
        told = *stop;
        workshop.stop(&mut node, signal)?;
        let copy = draft.join("copy");
        clone_store(&workshop.datadir(0).state(), &copy).at("clone to", &copy)?;
        std::fs::rename(copy, place).at("make", place)?;
    }
    progress.end();
    Ok(())
}
