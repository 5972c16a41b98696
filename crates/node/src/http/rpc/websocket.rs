//! JSON-RPC over WebSocket.
//!
//! A connection is read only after its last answer has been sent, so a client that sends calls and
//! does not read holds one answer of ours and no more.
//!
//! An idle connection holds no answer, and at most the buffer of the largest message that it sent.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, U64};
use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures_util::{SinkExt, StreamExt};
use hyper::body::Buf;
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use jsonrpsee_types::ErrorObjectOwned;
use jsonrpsee_types::error::reject_too_many_subscriptions;
use tokio::io::AsyncWriteExt;
use tokio::sync::{mpsc, watch};
use tokio::time;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Control, Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::{Message, Role, WebSocketConfig};

use super::Rpc;
use super::answer::to_json;
use super::batch::Batch;
use super::error::Error;
use super::log_feed::Delivery;
use super::params::Params;
use super::request::{self, Call, refusal, write_reply};
use super::subscriptions::Subscription;
use crate::http::CALL_TIMEOUT;
use crate::http::listener::Caller;

/// What every connection sets aside for reading: room for any one ordinary call.
const READ_BUFFER_BYTES: usize = 2 << 10;

/// Room for the pongs that a client has not taken. Nothing else passes through that buffer.
const WRITE_BUFFER_BYTES: usize = 1 << 10;

/// What a client's ping or pong has before its payload.
const CONTROL_HEAD_BYTES: usize = 6;

const TEXT: OpCode = OpCode::Data(Data::Text);
const PING: OpCode = OpCode::Control(Control::Ping);

/// Libraries open one subscription for each listener, and programs have a few of those.
const MAX_SUBSCRIPTIONS: usize = 16;

/// A client that takes nothing for this long is dropped.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);

/// A write that waits is tried again this often, since nothing wakes it for a little room.
const WRITE_INTERVAL: Duration = Duration::from_secs(1);

/// A ping this often keeps proxies from closing the connection, and lets TCP find a dead client.
const PING_INTERVAL: Duration = Duration::from_secs(30);

/// Completes the handshake, and serves the connection on a task of its own.
pub(super) fn accept(request: Request, rpc: Arc<Rpc>, caller: Caller) -> Response {
    let response = match create_response_with_body(&request, Body::empty) {
        Ok(response) => response,
        Err(error) => return (StatusCode::BAD_REQUEST, error.to_string()).into_response(),
    };
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(0)
        .max_write_buffer_size(WRITE_BUFFER_BYTES)
        .max_message_size(Some(caller.max_message_bytes))
        .max_frame_size(Some(caller.max_message_bytes));
    let upgrade = hyper::upgrade::on(request);
    tokio::spawn(async move {
        let stream = TokioIo::new(upgrade.await.ok()?);
        let socket = WebSocketStream::from_raw_socket(stream, Role::Server, Some(config)).await;
        let client = Client { socket, caller };
        Connection {
            client,
            rpc,
            subscriptions: Vec::new(),
            last_id: 0,
            moves: None,
            deliveries: None,
        }
        .run()
        .await
    });
    response
}

/// The other end of a connection.
pub(super) struct Client {
    socket: WebSocketStream<TokioIo<Upgraded>>,
    pub caller: Caller,
}

impl Client {
    /// Sends a subscription's `result`, which is JSON already.
    pub(super) async fn notify(&mut self, subscription: U64, result: &str) -> Option<()> {
        let opening = format!(
            r#"{{"jsonrpc":"2.0","method":"eth_subscription","params":{{"subscription":"{subscription:#x}","result":"#
        );
        self.send_parts(TEXT, [&opening, result, "}}"]).await
    }

    async fn send(&mut self, opcode: OpCode, payload: &str) -> Option<()> {
        self.send_parts(opcode, ["", payload, ""]).await
    }

    /// Writes one frame straight to the socket. tungstenite would copy it into a buffer that never
    /// shrinks, and the connection would keep the room of its largest answer for as long as it lived.
    async fn send_parts(&mut self, opcode: OpCode, parts: [&str; 3]) -> Option<()> {
        let [opening, middle, closing] = parts.map(str::as_bytes);
        let bytes = opening.len() + middle.len() + closing.len();
        let mut head = Vec::new();
        FrameHeader { opcode, ..FrameHeader::default() }.format(bytes as u64, &mut head).ok()?;
        self.caller.set_unsent(Some(parts[1]));
        // A pong may be half written.
        unless_stalled(self.socket.flush()).await?.ok()?;
        let mut frame = Buf::chain(&head[..], opening).chain(middle).chain(closing);
        while frame.has_remaining() {
            let written = unless_stalled(self.socket.get_mut().write_buf(&mut frame)).await?;
            written.ok().filter(|bytes| *bytes > 0)?;
        }
        self.caller.set_unsent(None);
        Some(())
    }
}

/// The outcome of `write`, unless the client takes nothing of it for [`SEND_TIMEOUT`].
async fn unless_stalled<T>(write: impl Future<Output = T>) -> Option<T> {
    let mut write = pin!(write);
    let deadline = Instant::now() + SEND_TIMEOUT;
    while Instant::now() < deadline {
        if let Ok(outcome) = time::timeout(WRITE_INTERVAL, &mut write).await {
            return Some(outcome);
        }
    }
    None
}

struct Connection {
    client: Client,
    rpc: Arc<Rpc>,
    subscriptions: Vec<Subscription>,
    last_id: u64,
    /// Present while there are subscriptions.
    moves: Option<watch::Receiver<Option<B256>>>,
    /// Present from the first subscription to logs on.
    deliveries: Option<(mpsc::Sender<Delivery>, mpsc::Receiver<Delivery>)>,
}

impl Connection {
    /// Serves the client until it leaves or fails. Its work is boxed, so that an idle connection is small.
    async fn run(&mut self) -> Option<()> {
        let mut pings = time::interval_at(time::Instant::now() + PING_INTERVAL, PING_INTERVAL);
        loop {
            let moved = async { self.moves.as_mut()?.changed().await.ok() };
            let delivered = async { self.deliveries.as_mut()?.1.recv().await };
            tokio::select! {
                message = self.client.socket.next() => Box::pin(self.receive(message?.ok()?)).await?,
                Some(()) = moved => {
                    for subscription in &mut self.subscriptions {
                        Box::pin(subscription.catch_up(&self.rpc, &mut self.client)).await?;
                    }
                }
                Some(delivery) = delivered => {
                    if let Some(it) = self.subscriptions.iter().find(|it| it.id == delivery.subscription) {
                        Box::pin(it.send_logs(delivery, &mut self.client)).await?;
                    }
                }
                _ = pings.tick() => self.client.send(PING, "").await?,
                () = self.rpc.heads.replaced() => return None,
            }
        }
    }

    async fn receive(&mut self, message: Message) -> Option<()> {
        if message.is_text() || message.is_binary() {
            self.answer(message.into_data()).await?;
            self.client
                .caller
                .end_message(self.subscriptions.iter().map(Subscription::bytes).sum());
        } else {
            // It may have come between the fragments of a message.
            self.client.caller.discard(CONTROL_HEAD_BYTES + message.len());
        }
        Some(())
    }

    /// Every message but a subscription's is answered as the same POST would be.
    async fn answer(&mut self, message: Bytes) -> Option<()> {
        let request = match request::Request::parse(&message) {
            Ok(request) => request,
            Err(error) => return self.client.send(TEXT, &refusal(&error)).await,
        };
        if let ([call], false) = (&request.calls[..], request.is_batch)
            && let Some(reply) = self.manage_subscriptions(call)
        {
            return self.client.send(TEXT, &reply).await;
        }
        let caller = &self.client.caller;
        let rpc = self.rpc.clone();
        let deadline = Instant::now() + CALL_TIMEOUT;
        let answer = async {
            caller.take_turn().await;
            Batch::answer(rpc, caller.clone(), request, deadline).await
        };
        let reply = time::timeout_at(deadline.into(), answer).await;
        caller.end_turn();
        // An error would have no id, and so the client would wait on. It sees a closed connection.
        match reply.ok()? {
            Some(reply) => self.client.send(TEXT, &reply).await,
            None => Some(()),
        }
    }

    /// The reply to `call`, if that is to `eth_subscribe` or `eth_unsubscribe`.
    fn manage_subscriptions(&mut self, call: &Call) -> Option<String> {
        let started = Instant::now();
        let client = self.client.caller.client;
        let params = || Params::new(call.params(), client);
        let mut reply = String::new();
        let (method, answer) = match call.method.as_deref()? {
            "eth_subscribe" if self.subscriptions.len() >= MAX_SUBSCRIPTIONS => {
                let error = reject_too_many_subscriptions(MAX_SUBSCRIPTIONS as u32);
                write_reply(&mut reply, &call.id, Err(&error));
                return Some(reply);
            }
            "eth_subscribe" => ("eth_subscribe", params().and_then(|it| self.subscribe(it))),
            "eth_unsubscribe" => ("eth_unsubscribe", params().and_then(|it| self.unsubscribe(it))),
            _ => return None,
        };
        self.rpc.metrics.record(method, answer.as_ref().err(), started.elapsed());
        write_reply(&mut reply, &call.id, answer.map_err(ErrorObjectOwned::from).as_deref());
        Some(reply)
    }

    fn subscribe(&mut self, mut params: Params) -> Result<String, Error> {
        // This comes first, so that no head is missed between the two.
        let moves = self.rpc.heads.watch();
        let id = U64::from(self.last_id + 1);
        let deliveries = || self.deliveries.get_or_insert_with(|| mpsc::channel(1)).0.clone();
        let caller = &self.client.caller;
        self.subscriptions.push(Subscription::new(id, &self.rpc, caller, &mut params, deliveries)?);
        self.last_id += 1;
        self.moves.get_or_insert(moves);
        Ok(to_json(&id))
    }

    fn unsubscribe(&mut self, mut params: Params) -> Result<String, Error> {
        let id: U64 = params.plain("the subscription's id must be as eth_subscribe gave it")?;
        let count = self.subscriptions.len();
        self.subscriptions.retain(|other| other.id != id);
        if self.subscriptions.is_empty() {
            self.moves = None;
        }
        Ok(to_json(&(self.subscriptions.len() < count)))
    }
}
