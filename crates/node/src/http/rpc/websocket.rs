//! JSON-RPC over WebSocket, and the `newHeads` subscription.
//!
//! A connection is read only after its last answer has been sent, so a client that sends calls and
//! does not read holds one answer of ours and no more. jsonrpsee's own WebSocket server starts a
//! task for every message without such a bound, which is why it is not used.
//!
//! An idle connection holds no answer, and at most the buffer of the largest message that it sent.

use std::time::{Duration, Instant};

use alloy_primitives::U64;
use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::{SinkExt, StreamExt};
use hyper::body::Buf;
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use jsonrpsee::types::ErrorObjectOwned;
use jsonrpsee::types::error::reject_too_many_subscriptions;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::time;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Control, Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::{Message, Role, WebSocketConfig};

use super::blocks::header_json;
use super::error::Error;
use super::heads::HeadCursor;
use super::params::Params;
use super::screen::screen;
use super::{Rpc, ids, refusal};
use crate::http::CALL_TIMEOUT;
use crate::http::listener::Caller;

/// What every connection sets aside for reading: room for any one ordinary call.
const READ_BUFFER_BYTES: usize = 4 << 10;

/// Room for the pongs that a client has not taken. Nothing else passes through that buffer.
const WRITE_BUFFER_BYTES: usize = 1 << 10;

const TEXT: OpCode = OpCode::Data(Data::Text);
const PING: OpCode = OpCode::Control(Control::Ping);

/// Libraries open one subscription for each listener, and programs have a few of those.
const MAX_SUBSCRIPTIONS: usize = 16;

/// How often a connection with subscriptions looks for a new head: little beside a root interval.
const HEAD_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A client that takes nothing for this long is dropped.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);

/// A ping this often keeps proxies from closing the connection, and lets TCP find a dead client.
const PING_INTERVAL: Duration = Duration::from_secs(30);

/// Completes the handshake, and serves the connection on a task of its own.
pub(super) fn accept(request: Request, rpc: Rpc, caller: Caller) -> Response {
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
        let (subscriptions, last_id, heads) = (Vec::new(), 0, HeadCursor::default());
        Connection { socket, caller, rpc, subscriptions, last_id, heads }.run().await
    });
    response
}

struct Connection {
    socket: WebSocketStream<TokioIo<Upgraded>>,
    caller: Caller,
    rpc: Rpc,
    subscriptions: Vec<U64>,
    last_id: u64,
    /// The newest head that the subscriptions know of.
    heads: HeadCursor,
}

impl Connection {
    /// Serves the client until it leaves or fails.
    async fn run(mut self) -> Option<()> {
        let mut polls = time::interval(HEAD_POLL_INTERVAL);
        polls.set_missed_tick_behavior(time::MissedTickBehavior::Delay);
        let mut pings = time::interval_at(time::Instant::now() + PING_INTERVAL, PING_INTERVAL);
        loop {
            tokio::select! {
                message = self.socket.next() => match message?.ok()? {
                    Message::Text(text) => self.answer(text.into()).await?,
                    Message::Binary(bytes) => self.answer(bytes).await?,
                    Message::Ping(_) | Message::Pong(_) | Message::Close(_) | Message::Frame(_) => {}
                },
                _ = polls.tick(), if !self.subscriptions.is_empty() => self.send_heads().await?,
                _ = pings.tick() => self.send(PING, &[]).await?,
            }
        }
    }

    /// Writes one frame straight to the socket. tungstenite would copy it into a buffer that never
    /// shrinks, and the connection would keep the room of its largest answer for as long as it lived.
    async fn send(&mut self, opcode: OpCode, payload: &[u8]) -> Option<()> {
        let (header, mut head) = (FrameHeader { opcode, ..FrameHeader::default() }, Vec::new());
        header.format(payload.len() as u64, &mut head).ok()?;
        self.caller.set_unsent(payload.len());
        let write = async {
            // A pong may be half written.
            self.socket.flush().await.ok()?;
            self.socket.get_mut().write_all_buf(&mut Buf::chain(&head[..], payload)).await.ok()
        };
        time::timeout(SEND_TIMEOUT, write).await.ok()??;
        self.caller.set_unsent(0);
        Some(())
    }

    /// Every message but a subscription's is answered as the same POST would be.
    async fn answer(&mut self, message: Bytes) -> Option<()> {
        if let Err(error) = screen(&message) {
            return self.send(TEXT, refusal(&error).to_string().as_bytes()).await;
        }
        if let Some(reply) = self.answer_subscription(&message) {
            return self.send(TEXT, reply.as_bytes()).await;
        }
        let post = Request::post("/")
            .header(header::CONTENT_TYPE, "application/json")
            .extension(self.caller.clone());
        self.caller.take_turn().await;
        let answer = self.rpc.clone().answer(post.body(Body::from(message)).ok()?);
        let response = time::timeout(CALL_TIMEOUT, answer).await;
        self.caller.end_turn();
        // An error would have no id, and so the client would wait on. It sees a closed connection.
        let response = response.ok()?;
        match axum::body::to_bytes(response.into_body(), usize::MAX).await.ok()? {
            // A call without an id gets no answer.
            reply if reply.is_empty() || reply == "null" => {
                self.caller.set_unsent(0);
                Some(())
            }
            reply => self.send(TEXT, &reply).await,
        }
    }

    /// The reply to `message`, if that is a call to `eth_subscribe` or `eth_unsubscribe`.
    fn answer_subscription(&mut self, message: &[u8]) -> Option<String> {
        let Some(quoted) = ids::quote(message) else {
            return Some(self.manage_subscriptions(message)?.to_string());
        };
        ids::unquote(self.manage_subscriptions(quoted.as_bytes())?.to_string().as_bytes())
    }

    /// The same, for a message whose `id` jsonrpsee can read.
    fn manage_subscriptions(&mut self, message: &[u8]) -> Option<Value> {
        let call: jsonrpsee::types::Request = serde_json::from_slice(message).ok()?;
        let (started, params) = (Instant::now(), call.params());
        let params = Params::new(params.as_str(), self.caller.client);
        let (method, answer) = match call.method_name() {
            "eth_subscribe" if self.subscriptions.len() >= MAX_SUBSCRIPTIONS => {
                let error = reject_too_many_subscriptions(MAX_SUBSCRIPTIONS as u32);
                return Some(json!({ "jsonrpc": "2.0", "id": call.id, "error": error }));
            }
            "eth_subscribe" => ("eth_subscribe", params.and_then(|params| self.subscribe(params))),
            "eth_unsubscribe" => {
                ("eth_unsubscribe", params.and_then(|params| self.unsubscribe(params)))
            }
            _ => return None,
        };
        self.rpc.metrics.record(method, answer.as_ref().err(), started.elapsed());
        Some(match answer.map_err(ErrorObjectOwned::from) {
            Ok(result) => json!({ "jsonrpc": "2.0", "id": call.id, "result": result }),
            Err(error) => json!({ "jsonrpc": "2.0", "id": call.id, "error": error }),
        })
    }

    fn subscribe(&mut self, mut params: Params) -> Result<Value, Error> {
        const RULE: &str = "the only subscription is \"newHeads\"";
        if params.plain::<String>(RULE)? != "newHeads" {
            return Err(Error::Params(RULE.into()));
        }
        if self.subscriptions.is_empty() {
            self.heads = HeadCursor::at_latest(&*self.rpc.source);
        }
        self.last_id += 1;
        self.subscriptions.push(U64::from(self.last_id));
        Ok(json!(self.subscriptions.last()))
    }

    fn unsubscribe(&mut self, mut params: Params) -> Result<Value, Error> {
        let id: U64 = params.plain("the subscription's id must be as eth_subscribe gave it")?;
        let existed = self.subscriptions.contains(&id);
        self.subscriptions.retain(|other| *other != id);
        Ok(json!(existed))
    }

    async fn send_heads(&mut self) -> Option<()> {
        // While the node is syncing there are none.
        for head in self.heads.advance(&*self.rpc.source).unwrap_or_default() {
            let result = header_json(&head).ok()?;
            for subscription in self.subscriptions.clone() {
                let params = json!({ "subscription": subscription, "result": result });
                let news =
                    json!({ "jsonrpc": "2.0", "method": "eth_subscription", "params": params });
                self.send(TEXT, news.to_string().as_bytes()).await?;
            }
        }
        Some(())
    }
}
