//! A node's answers to other nodes' requests: in the real fair queues' order, and from the real store.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkspur_adversary::Behaviour;
use larkspur_adversary::lies::Asked;
use larkspur_queue::{Class, RequestTurn, Service};
use larkspur_wire::{PeerId, Raw, Reputation, Request, Response};
use rand::Rng;

use super::Running;
use super::costs::Work;
use crate::many::Env;
use crate::many::wires::Message;
use crate::promises::{answers_truly, may_answer};

/// One answer in this many is compared with that of a store which was built another way.
const CHECK_DIVISOR: u32 = 100;

/// An answer whose thread has yet to finish it.
pub(super) struct Answer {
    service: Service,
    turn: RequestTurn,
    made: Rc<Made>,
}

/// An answer, and what it took.
struct Made {
    response: Response,
    raw: Raw,
    work: Work,
}

/// The answers that leeches have had since the last block, by the request's id and its rough size. They
/// read none, and all send the same few requests. So one node works each out, and the rest only pay for it.
#[derive(Default)]
pub(in crate::many) struct Leeched(BTreeMap<(u64, u32), Rc<Made>>);

/// The bytes of `response` that count as copies of blocks.
pub(in crate::many) fn block_bytes(response: &Response) -> usize {
    match response {
        Response::Blocks(blocks) => blocks.iter().map(|(_, block)| block.len()).sum(),
        Response::Chunks(chunks) => chunks.bytes(),
        _ => 0,
    }
}

impl Running {
    pub(super) fn enqueue(&mut self, peer: PeerId, raw: Raw, now: Duration) {
        let requests = &mut self.requests[Service::of(&raw) as usize];
        requests.push(peer, raw.payload.len(), raw.allows_busy(), raw, now);
    }

    /// Works out the next answer, if a peer that has room for one has asked.
    pub(super) fn answer(&mut self, service: Service, env: &mut Env) -> Option<(Work, Answer)> {
        while let Some((peer, raw)) = self.requests[service as usize].poll_expired(env.time.now()) {
            if let Ok((id, ..)) = Request::decode(&raw) {
                self.send(peer, Class::Control, Message::Data(Raw::busy(id), 0), env);
            }
        }
        let requests = &mut self.requests[service as usize];
        let (turn, raw) =
            requests.pop(|peer, allows_busy| self.sender.has_room(peer, service, allows_busy))?;
        let Ok((id, encoding, mut request)) = Request::decode(&raw) else {
            let liar = turn.peer();
            requests.charge(turn, 0);
            self.judge(liar, Reputation::Liar, env);
            return self.answer(service, env);
        };
        request.limit(self.sender.queue.max_reply_bytes(turn.peer()));
        if request.is_for_leaves_by_hash() {
            request.limit(self.sender.queue.max_piece_bytes(turn.peer()));
        }
        let asker = self.sender.socket(turn.peer())?.other;
        let asked = Asked { id, encoding, request };
        let made = match env.plan.machines[asker].behaviour {
            Behaviour::Leech if self.serves(&asked.request) => {
                let known = env.leeched.0.entry((id, asked.request.bytes().max(1).ilog2()));
                known.or_insert_with(|| self.make_answer(&asked)).clone()
            }
            Behaviour::Honest if env.time.rng().random_ratio(1, CHECK_DIVISOR) => {
                let made = self.make_answer(&asked);
                self.check_answer(&asked.request, &made.response, env);
                made
            }
            _ => self.make_answer(&asked),
        };
        if asked.request.is_for_leaves_by_hash() {
            self.sender.queue.handle_piece(turn.peer(), made.response.bytes());
        }
        Some((made.work, Answer { service, turn, made }))
    }

    /// Whether `request` is for a root that it serves.
    fn serves(&self, request: &Request) -> bool {
        let access = self.process.access();
        let view = request.root().and_then(|root| access.reader()?.at(&root));
        access.is_ready() && view.is_some()
    }

    fn make_answer(&self, asked: &Asked) -> Rc<Made> {
        let before = self.disk.traffic();
        let answer = larkspur_wire::Answer::from(self.process.answer(asked));
        let charged_bytes = larkspur_serve::cost(&asked.request, &answer, Duration::ZERO);
        let response = answer.into_response();
        let work = Work {
            read_bytes: self.disk.traffic().read_bytes - before.read_bytes,
            served_bytes: response.bytes().saturating_sub(block_bytes(&response)) as u64,
            charged_bytes,
            ..Work::job()
        };
        Rc::new(Made { raw: response.encode(asked.id, asked.encoding), response, work })
    }

    fn check_answer(&self, request: &Request, response: &Response, env: &mut Env) {
        env.judge(self.place, may_answer(request, response, self.process.access().is_ready()));
        if let Some(reader) = self.process.access().reader() {
            let verdict = answers_truly(&reader, request, &env.chain);
            env.judge(self.place, verdict);
        }
    }

    pub(super) fn send_answer(&mut self, Answer { service, turn, made }: Answer, env: &mut Env) {
        let (peer, Made { response, raw, work }) = (turn.peer(), &*made);
        let class = self.sender.queue.classify(peer, response);
        self.send(peer, class, Message::Data(raw.clone(), block_bytes(response)), env);
        self.requests[service as usize].charge(turn, work.charged_bytes);
    }
}
