//! A node's threads. Each takes its next task when it is free, and does the real work at once. What
//! comes of that is held back until the processor has had the time that the [work costs](super::costs).

use larkspur_queue::Service;
use larkspur_sync::{Action, Event as EngineEvent, Now};

use super::Running;
use super::costs::Work;
use super::server::Answer;
use crate::many::Env;
use crate::many::processor::Niceness;
use crate::many::wires::{Message, Socket};
use crate::node::Thread;

/// The kinds of thread that the node's driver has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Network,
    Engine,
    Store(Thread),
    Server(Service),
}

/// Each kind with its niceness, and the most threads of it that a node has, given the cores.
const KINDS: [(Kind, Niceness, usize); 7] = [
    (Kind::Network, Niceness::None, 1),
    (Kind::Engine, Niceness::None, 1),
    (Kind::Store(Thread::Writer), Niceness::None, 1),
    (Kind::Store(Thread::Checkpointer), Niceness::None, 1),
    (Kind::Store(Thread::Pool), Niceness::Seven, usize::MAX),
    (Kind::Server(Service::Blocks), Niceness::None, 1),
    (Kind::Server(Service::State), Niceness::Ten, 4),
];

/// What comes of a task.
pub(super) enum Outcome {
    Read(Vec<(Socket, Option<Message>)>),
    Actions(Vec<Action>),
    Events(Vec<EngineEvent>),
    Answer(Answer),
}

impl Running {
    /// Gives every free thread its next task.
    pub(super) fn dispatch(&mut self, env: &mut Env) {
        let cores = env.plan.machines[self.place].cores.ceil() as usize;
        for (kind, niceness, most) in KINDS {
            while self.busy(kind) < most.min(cores)
                && let Some((work, outcome)) = self.begin(kind, env)
            {
                let number = env.start_task(self.place, niceness, work.cost(env.plan.byte_weight));
                self.tasks.push((number, kind, outcome));
            }
        }
    }

    /// How many threads of this kind have a task.
    pub(super) fn busy(&self, kind: Kind) -> usize {
        self.tasks.iter().filter(|(_, busy, _)| *busy == kind).count()
    }

    fn begin(&mut self, kind: Kind, env: &mut Env) -> Option<(Work, Outcome)> {
        match kind {
            Kind::Network => self.begin_reading(),
            Kind::Engine => self.begin_step(env),
            Kind::Store(thread) => self.begin_job(thread),
            Kind::Server(service) => {
                let (work, answer) = self.answer(service, env)?;
                Some((work, Outcome::Answer(answer)))
            }
        }
    }

    /// That thread also pays for what has been sent.
    fn begin_reading(&mut self) -> Option<(Work, Outcome)> {
        if self.unread.is_empty() {
            return None;
        }
        let mut work = std::mem::take(&mut self.unpaid);
        for (socket, message) in &self.unread {
            work.add_message(message.as_ref().map_or(0, Message::bytes));
            // A node that has no slot says so only after the key exchange.
            let is_handshake = match message {
                Some(message) => !matches!(message, Message::Data(..)),
                None => self.dials.contains(&socket.id),
            };
            work.handshakes += u64::from(is_handshake);
        }
        Some((work, Outcome::Read(std::mem::take(&mut self.unread))))
    }

    fn begin_step(&mut self, env: &Env) -> Option<(Work, Outcome)> {
        let now = Now { monotonic: env.time.now(), unix_ms: env.time.now_ms() };
        if !self.process.wants_step(now.monotonic) {
            return None;
        }
        let (_, actions) = self.process.think(now);
        Some((Work { peers: self.sender.peers() as u64, ..Work::job() }, Outcome::Actions(actions)))
    }

    fn begin_job(&mut self, thread: Thread) -> Option<(Work, Outcome)> {
        let is_compacting = thread == Thread::Writer && self.may_compact;
        let bytes = self.process.next_job_bytes(thread).or(is_compacting.then_some(0))? as u64;
        let (had_writes, before) = (self.process.has_writes(), self.disk.traffic());
        let (has_more, events) = self.process.run_oldest(thread);
        let after = self.disk.traffic();
        let mut work = Work {
            read_bytes: after.read_bytes - before.read_bytes,
            written_bytes: after.written_bytes - before.written_bytes,
            ..Work::job()
        };
        if thread == Thread::Writer {
            self.may_compact = has_more || had_writes;
            work.block_bytes = bytes;
        } else {
            work.verified_bytes = bytes;
        }
        Some((work, Outcome::Events(events)))
    }

    /// Ends the task of this `number`, unless that was of an earlier process.
    pub(super) fn finish(&mut self, number: u64, env: &mut Env) {
        let Some(index) = self.tasks.iter().position(|(its, ..)| *its == number) else { return };
        let (_, kind, outcome) = self.tasks.swap_remove(index);
        match outcome {
            Outcome::Read(unread) => {
                unread.into_iter().for_each(|(socket, message)| self.read(socket, message, env));
            }
            Outcome::Actions(actions) => actions.into_iter().for_each(|it| self.act(it, env)),
            Outcome::Events(events) => events.into_iter().for_each(|it| self.process.tell(it)),
            Outcome::Answer(answer) => self.send_answer(answer, env),
        }
        if kind == Kind::Store(Thread::Writer) {
            self.watch(env);
        }
    }

    fn act(&mut self, action: Action, env: &mut Env) {
        match action {
            Action::Send(peer, raw) => self.send_own(peer, raw, env),
            Action::ReportPeer(peer, reputation) => self.judge(peer, reputation, env),
            Action::Blame(peer, offence) => {
                env.trace(self.place, format_args!("blames connection {peer}: {offence:?}"));
            }
            _ => {}
        }
    }
}
