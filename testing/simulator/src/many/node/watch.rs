//! What is seen of a real node from outside, and the checks of that. It steers nothing.

use larkspur_chain::TrustedHeader;
use larkspur_store::Options;
use larkspur_sync::Report;

use super::Running;
use crate::chain::Chain;
use crate::joiner::{FRESH_ROOTS, synced_copy};
use crate::many::Env;
use crate::promises::{Verdict, Violation, name, promise};

impl Running {
    /// Notes its newest root, and whether it says that it is synced. Call it while its writer is free.
    pub(super) fn watch(&mut self, env: &mut Env) {
        let Some((held, _)) = self.process.store().and_then(|it| it.reader().latest()) else {
            return;
        };
        if env.figures.on_held(self.place, held.number, env.clock()) {
            env.trace(self.place, format_args!("holds root {}", held.number));
            env.judge(self.place, is_of_chain(&held, &env.chain));
        }
        let Some(synced) = self.synced(env) else { return };
        let age_ms = env.time.now_ms() - synced.timestamp_ms;
        let is_fresh =
            u128::from(age_ms) <= env.plan.chain.root_interval.as_millis() * FRESH_ROOTS as u128;
        env.judge(
            self.place,
            promise(4, is_fresh, || format!("it is synced at {}", name(&synced))),
        );
        let is_first = env.figures.on_synced(self.place, env.clock());
        if is_first && env.plan.machines[self.place].joins_at.is_some() {
            self.audit(env);
        }
    }

    pub(in crate::many) fn synced(&self, env: &Env) -> Option<TrustedHeader> {
        Some(self.process.access().synced(env.time.now_ms())?.0)
    }

    /// Promise 3, by the engine's own count.
    pub(super) fn check_backlog(&self, report: &Report, env: &mut Env) {
        let bytes = report.undurable_bytes;
        let is_bounded = bytes <= self.setup.checkpoint_bytes as u64;
        env.judge(self.place, promise(3, is_bounded, || format!("{bytes} bytes are not durable")));
    }

    /// Promise 1: if it is synced, what a power cut would leave of its disk hashes to that root.
    pub(in crate::many) fn audit(&self, env: &mut Env) {
        let Some(synced) = self.synced(env) else { return };
        let options = Options { read_only: true, ..self.setup.store.clone() };
        let audit = synced_copy(&self.disk).open_store(options).and_then(|it| it.audit(|_| {}));
        let verdict = match audit {
            Ok(audit) if audit.header.root == synced.root => is_of_chain(&synced, &env.chain),
            Ok(audit) => {
                Err(Violation::Promise(1, format!("its disk has {}", name(&audit.header))))
            }
            Err(error) => Err(Violation::Promise(1, format!("its files do not verify: {error}"))),
        };
        env.figures.audits += 1;
        env.judge(self.place, verdict);
    }
}

fn is_of_chain(header: &TrustedHeader, chain: &Chain) -> Verdict {
    let real = chain.headers.get(header.number as usize).map(TrustedHeader::hash);
    promise(2, real == Some(header.hash()), || format!("it holds {}", name(header)))
}
