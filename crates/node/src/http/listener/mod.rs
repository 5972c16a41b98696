//! Accepts HTTP connections and hands their requests to the router, so that no client can keep
//! another out.
//!
//! A request reaches the router only when all of it has arrived. Until then it holds nothing but
//! its connection and its bytes, which `table` bounds. `turns` shares out the work of answering.

mod socket;
mod table;
mod turns;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use axum::Router;
use axum::body::{Body, HttpBody};
use axum::http::{HeaderMap, Method, Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use larkspur_wire::Host;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::oneshot;
use tower::ServiceExt;
use tracing::warn;

use self::socket::{HangUp, Socket, Tracker};
use self::table::{SharedText, State, Table, max_message_bytes};
pub(super) use self::turns::{Turn, Turns};
use super::CALL_TIMEOUT;
use super::rpc::{is_submission, too_large};

/// hyper's buffer for one connection, and so the largest head of a request. Browsers and proxies
/// allow less.
const MAX_HEAD_BYTES: usize = 32 << 10;

/// How often deadlines are checked, and how long we wait when `accept` fails for lack of
/// descriptors.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Calls to the root source have turns of their own, fewer by this factor: an answer of the source's
/// takes many times its size until it has been written out.
const SOURCE_TURNS_DIVISOR: usize = 2;

/// The same for lists of logs or receipts, which a client can make as long as an answer may be, and for blocks.
const LARGE_TURNS_DIVISOR: usize = 8;

/// How much the root source is expected to send.
#[derive(Clone, Copy)]
pub(super) enum AnswerSize {
    Small,
    Large,
}

/// When a request is given up. The router gets it as an extension.
#[derive(Clone, Copy)]
pub(super) struct Deadline(pub Instant);

/// What all connections share.
pub(super) struct Listener {
    router: Router,
    max_body_bytes: u32,
    max_buffered_bytes: usize,
    descriptors: usize,
    turns: Arc<Turns>,
    source_turns: Arc<Turns>,
    large_turns: Arc<Turns>,
    /// For blocks that find the others taken.
    block_turns: Turns,
}

/// The client of a request, given to the router as an extension. Through it a WebSocket's calls
/// and answers count against the same limits as those sent by POST.
#[derive(Clone)]
pub(super) struct Caller {
    pub client: Host,
    /// The bearer token that it has sent.
    pub token: Option<B256>,
    /// The largest message that a WebSocket may receive.
    pub max_message_bytes: usize,
    tracker: Tracker,
    turns: Arc<Turns>,
    source_turns: Arc<Turns>,
    large_turns: Arc<Turns>,
    /// The turn of the request that is being answered.
    turn: Arc<Mutex<Option<Turn>>>,
}

fn bearer_token(headers: &HeaderMap) -> Option<B256> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    token.trim().parse().ok().filter(|_| scheme.eq_ignore_ascii_case("bearer"))
}

impl Caller {
    /// Waits for this client's turn to be answered. It lasts until [`Self::end_turn`], or until all
    /// clones of this are gone.
    pub(super) async fn take_turn(&self) {
        let turn = self.take_owned_turn().await;
        *self.turn.lock() = Some(turn);
    }

    /// The same for work that is no request's. It lasts until it is dropped.
    pub(super) async fn take_owned_turn(&self) -> Turn {
        self.turns.take(self.client).await
    }

    pub(super) fn end_turn(&self) {
        *self.turn.lock() = None;
    }

    /// Waits for this client's turn to ask the root source.
    pub(super) async fn take_source_turn(&self, size: AnswerSize) -> Turn {
        match size {
            AnswerSize::Small => self.source_turns.take(self.client).await,
            AnswerSize::Large => self.large_turns.take(self.client).await,
        }
    }

    /// Reports that `bytes` which a WebSocket has received are not kept.
    pub(super) fn discard(&self, bytes: usize) {
        self.tracker.discard(bytes);
    }

    /// Reports that a WebSocket has dealt with a message, and what its subscriptions now take.
    pub(super) fn end_message(&self, subscription_bytes: usize) {
        self.tracker.end_message(subscription_bytes);
    }

    /// Reports that the answer which is being built has grown.
    pub(super) fn add_unsent(&self, bytes: usize) {
        self.tracker.grow(bytes);
    }

    pub(super) fn is_connected(&self) -> bool {
        self.tracker.check_open().is_ok()
    }

    /// Reports what a WebSocket is waiting to send. Others may be waiting to send the very same `text`.
    pub(super) fn set_unsent(&self, text: Option<&str>) {
        self.tracker.set_unsent(text.map(SharedText::of));
    }
}

impl Listener {
    pub(super) fn new(
        router: Router,
        max_body_bytes: u32,
        max_buffered_bytes: usize,
        descriptors: usize,
    ) -> Self {
        Self {
            router,
            max_body_bytes,
            max_buffered_bytes,
            turns: Arc::new(Turns::new(max_buffered_bytes)),
            source_turns: Arc::new(Turns::new(max_buffered_bytes / SOURCE_TURNS_DIVISOR)),
            large_turns: Arc::new(Turns::new(max_buffered_bytes / LARGE_TURNS_DIVISOR)),
            block_turns: Turns::new(max_buffered_bytes / LARGE_TURNS_DIVISOR),
            descriptors,
        }
    }

    /// Serves the connections of `tcp` for ever.
    pub(super) async fn run(self, tcp: TcpListener) {
        let table = Arc::new(Mutex::new(Table::new(self.max_buffered_bytes, self.descriptors)));
        let this = Arc::new(self);
        let mut checks = tokio::time::interval(CHECK_INTERVAL);
        checks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let may_expire = table.lock().may_expire();
            tokio::select! {
                _ = checks.tick(), if may_expire => table.lock().expire(Instant::now()),
                accepted = tcp.accept() => match accepted {
                    Ok((stream, from)) => {
                        let client = Host::of(from.ip());
                        let (socket, closed) = Socket::open(table.clone(), client, stream);
                        tokio::spawn(this.clone().serve(client, socket, closed));
                        // A connection that has made room keeps its descriptor until its task has run.
                        tokio::task::yield_now().await;
                    }
                    Err(error) => {
                        warn!(%error, "cannot accept an HTTP connection");
                        tokio::time::sleep(CHECK_INTERVAL).await;
                    }
                },
            }
        }
    }

    async fn serve(self: Arc<Self>, client: Host, socket: Socket, closed: oneshot::Receiver<()>) {
        let tracker = socket.tracker();
        let hang_up = socket.hang_up();
        let service = service_fn(|request| async {
            let response = self.respond(client, &tracker, &hang_up, request).await?;
            match response.status() {
                StatusCode::SWITCHING_PROTOCOLS => tracker.set(State::Upgraded, 0),
                _ => tracker.set(State::Sending, response.body().size_hint().lower() as usize),
            }
            io::Result::Ok(response)
        });
        let mut http = http1::Builder::new();
        http.half_close(true);
        let connection =
            http.max_buf_size(MAX_HEAD_BYTES).serve_connection(TokioIo::new(socket), service);
        tokio::select! {
            // An error means that the client has gone or does not speak HTTP.
            _ = connection.with_upgrades() => {}
            // A request that waits for its turn does not notice that its socket is shut.
            _ = closed => {}
        }
    }

    async fn respond(
        &self,
        client: Host,
        tracker: &Tracker,
        hang_up: &HangUp,
        request: Request<Incoming>,
    ) -> io::Result<Response> {
        let (mut head, body) = request.into_parts();
        let caller = Caller {
            client,
            token: bearer_token(&head.headers),
            max_message_bytes: max_message_bytes(self.max_buffered_bytes),
            tracker: tracker.clone(),
            turns: self.turns.clone(),
            source_turns: self.source_turns.clone(),
            large_turns: self.large_turns.clone(),
            turn: Arc::default(),
        };
        head.extensions.insert(caller.clone());
        let body = match self.read_body(tracker, body).await {
            Ok(body) => body,
            Err(refusal) => return Ok(refusal),
        };
        tracker.set(State::Queued, body.len());
        let deadline = Instant::now() + CALL_TIMEOUT;
        head.extensions.insert(Deadline(deadline));
        let is_post = head.method == Method::POST;
        let answer = async {
            // Only JSON-RPC can wait for the disk. Health checks must not queue behind it.
            if is_post {
                self.take_turn(&caller, &body).await;
            }
            tracker.set(State::Answering, body.len());
            // If the client hangs up, its work on the disk goes on, and keeps the turn by a clone of `caller`.
            self.router.clone().oneshot(Request::from_parts(head, Body::from(body))).await
        };
        let outcome = tokio::select! {
            biased;
            outcome = tokio::time::timeout_at(deadline.into(), answer) => outcome,
            () = hang_up.wait() => return Err(io::ErrorKind::ConnectionReset.into()),
        };
        let response = match outcome {
            Ok(Ok(response)) => response,
            Err(_) => StatusCode::REQUEST_TIMEOUT.into_response(),
        };
        if is_post {
            caller.end_turn();
        }
        Ok(response)
    }

    /// A validator may have the address of a busy client, so its block waits for no read.
    async fn take_turn(&self, caller: &Caller, body: &[u8]) {
        // The body is read an extra time only if no turn is free.
        if caller.take_turn().now_or_never().is_none() {
            let turns = if is_submission(body) { &self.block_turns } else { &*self.turns };
            let turn = turns.take(caller.client).await;
            *caller.turn.lock() = Some(turn);
        }
    }

    async fn read_body(&self, tracker: &Tracker, mut body: Incoming) -> Result<Vec<u8>, Response> {
        // The pieces are copied, because even a piece of one byte keeps a whole buffer alive.
        let mut bytes = Vec::new();
        loop {
            let announced = body.size_hint().lower().saturating_add(bytes.len() as u64);
            if announced > self.max_body_bytes.into() {
                return Err(too_large(self.max_body_bytes).map(Body::new));
            }
            tracker.set(State::Receiving, bytes.len());
            match body.frame().await {
                Some(Ok(frame)) => bytes.extend_from_slice(&frame.into_data().unwrap_or_default()),
                Some(Err(error)) => {
                    return Err((StatusCode::BAD_REQUEST, error.to_string()).into_response());
                }
                None => return Ok(bytes),
            }
        }
    }
}
