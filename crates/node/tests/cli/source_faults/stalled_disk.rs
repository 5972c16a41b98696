//! A source that skips a head while the node's disk does not answer.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use alloy_primitives::B256;

use super::Sourced;
use crate::harness::{Running, skip};

/// No sync of a node ends until this is dropped.
struct Stall(Child);

impl Stall {
    fn begin(node: &Running) -> Option<Self> {
        let line =
            "-f -o /dev/null -e fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=600s -p";
        let mut strace = Command::new("strace");
        strace.args(line.split(' ')).arg(node.pid().to_string()).stderr(Stdio::piped());
        let mut stall = Self(strace.spawn().ok()?);
        let said = BufReader::new(stall.0.stderr.as_mut()?).lines().next()?.ok()?;
        said.contains("attached").then_some(stall)
    }
}

impl Drop for Stall {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

#[test]
fn reads_go_on_after_a_skipped_head_of_our_branch_though_the_disk_is_stalled() {
    let it = Sourced::start();
    let Some(_stall) = Stall::begin(&it.node) else { return skip("strace: a stalled disk") };
    let elsewhere = B256::repeat_byte(1);
    it.source.add(&[(0xa2, 0xa1, elsewhere), (0xa3, 0xa2, elsewhere)]);
    it.node.wait_until("A3", |status| status["head"] == 3);
    it.node.wait_until("a read", |_| it.balance_at("latest")["result"] == "0x64");
}
