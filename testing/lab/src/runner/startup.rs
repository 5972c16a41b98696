//! Waits for the network to come up, and says what it is waiting for.

use super::local_run::LocalRun;
use super::node::{Node, last_lines};
use super::{Error, Result, now_ms};
use crate::report::count;

/// The wait ends when it has come no nearer to its end for this long. Hundreds of peers may share
/// two cores.
const STUCK_MS: u64 = 180_000;
/// How often it says who is missing.
const LINE_MS: u64 = 5_000;

/// Waits until every running node is `ready`. `to` says in words what it must do for that.
pub(super) fn await_nodes(
    local_run: &mut LocalRun,
    to: &str,
    ready: impl Fn(&LocalRun, &Node) -> bool,
) -> Result<()> {
    let patience_ms = STUCK_MS + local_run.scenario().chain.root_interval.as_millis() as u64;
    let (mut fewest, mut deadline_ms, mut line_ms) = (usize::MAX, 0, now_ms() + LINE_MS);
    loop {
        local_run.signal.tick()?;
        local_run.check_hardware()?;
        if let Some(crash) = local_run.nodes.iter_mut().find_map(|node| node.crash(&local_run.env))
        {
            return Err(Error::NotUp(crash));
        }
        let running = local_run.nodes.iter().filter(|node| node.running.is_some());
        let missing: Vec<_> = running.filter(|node| !ready(local_run, node)).collect();
        // The chain comes last, and if it is missing it is why the others are.
        let Some(last) = missing.last() else { return Ok(()) };
        if missing.len() < fewest {
            fewest = missing.len();
            deadline_ms = now_ms() + patience_ms;
        }
        if now_ms() < line_ms {
            continue;
        }
        line_ms = now_ms() + LINE_MS;
        let (nodes, name) = (count(missing.len() as u64, "node"), &last.member.name);
        let what = format!("{nodes} to {to}; {name}: {}", excuse(local_run, last));
        if now_ms() > deadline_ms {
            return Err(Error::NotUp(format!("gave up waiting for {what}")));
        }
        local_run.view.say(&format!("Waiting for {what}"));
    }
}

fn excuse(local_run: &LocalRun, node: &Node) -> String {
    if let Some(observation) = node.observation() {
        return observation.reason;
    }
    let log = last_lines(&local_run.env.launcher.log(&node.member, "log"));
    if log.is_empty() { "it has said nothing".into() } else { log }
}
