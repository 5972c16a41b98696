//! When a node could first read each root, by its `newHeads` subscription.
//!
//! Asking hundreds of nodes for their status often enough would cost them more than following does.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use alloy_primitives::U64;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::now_ms;

/// How long after a failure it subscribes again. A node's status covers the gap.
const RETRY: Duration = Duration::from_millis(250);

type Times = Mutex<BTreeMap<u64, u64>>;

/// Listens to one process, on a thread that ends once both that and this are gone.
pub(super) struct Heads(Arc<Times>);

impl Heads {
    pub(super) fn subscribe(http: SocketAddr) -> Self {
        let times = Arc::default();
        let weak = Arc::downgrade(&times);
        thread::spawn(move || {
            while weak.strong_count() > 0 {
                listen(http, &weak);
                thread::sleep(RETRY);
            }
        });
        Self(times)
    }

    /// The blocks that have come since the last call, each with its time.
    pub(super) fn take(&self) -> BTreeMap<u64, u64> {
        std::mem::take(&mut self.0.lock())
    }
}

/// Notes heads until the connection fails.
fn listen(http: SocketAddr, times: &Weak<Times>) -> Option<()> {
    let stream = TcpStream::connect(http).ok()?;
    let (mut socket, _) = tungstenite::client(format!("ws://{http}/"), stream).ok()?;
    let call =
        json!({"jsonrpc": "2.0", "id": 1, "method": "eth_subscribe", "params": ["newHeads"]});
    socket.send(call.to_string().into()).ok()?;
    loop {
        let message = socket.read().ok()?.into_data();
        let message: Value = serde_json::from_slice(&message).unwrap_or_default();
        if let Ok(number) = U64::deserialize(&message["params"]["result"]["number"]) {
            times.upgrade()?.lock().entry(number.to()).or_insert_with(now_ms);
        }
    }
}
