//! A root source of chain 7, whose blocks and faults a test chooses.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use alloy_primitives::{B256, U64};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use larkspur_sync::Now;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

/// Sees each call's method and parameters, and may give the whole reply, with an HTTP `status` and `retry-after`. It may also block.
type Fault = Arc<dyn Fn(&str, &Value) -> Option<Value> + Send + Sync>;

/// An endpoint that has some blocks, of which the last is its head.
pub(crate) struct Source {
    pub blocks: Arc<Mutex<Vec<Value>>>,
    pub url: String,
    fault: Arc<Mutex<Fault>>,
    runtime: Option<Runtime>,
}

impl Source {
    pub(crate) fn start() -> Self {
        Self::with_clock_behind(Duration::ZERO)
    }

    /// One that dates its replies this much earlier than this machine would.
    pub(crate) fn with_clock_behind(by: Duration) -> Self {
        let (runtime, blocks) = (Runtime::new().unwrap(), Arc::<Mutex<Vec<Value>>>::default());
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let fault = Arc::new(Mutex::<Fault>::new(Arc::new(|_, _| None)));
        let (known, current_fault) = (blocks.clone(), fault.clone());
        let answer = async move |Json(request): Json<Value>| {
            let answer = |call: &Value| {
                let (method, params) = (call["method"].as_str().unwrap(), &call["params"]);
                let fault = current_fault.lock().clone();
                let honest = || json!({ "result": result(&known.lock(), method, params) });
                let mut reply = fault(method, params).unwrap_or_else(honest);
                if reply.is_object() {
                    reply["id"] = call["id"].clone();
                }
                reply
            };
            let reply = tokio::task::block_in_place(|| answer(&request));
            let date = httpdate::fmt_http_date(SystemTime::now() - by);
            let status = StatusCode::from_u16(reply["status"].as_u64().unwrap_or(200) as u16);
            (
                status.unwrap(),
                [("date", date), ("retry-after", reply["retry-after"].to_string())],
                Json(reply),
            )
        };
        runtime.spawn(axum::serve(listener, Router::new().fallback(post(answer))).into_future());
        Self { blocks, url, fault, runtime: Some(runtime) }
    }

    /// Adds blocks all at once. Each has a name such as 0xa2, whose last digit is its number, the name
    /// of its parent, and a root.
    pub(crate) fn add(&self, blocks: &[(u8, u8, B256)]) {
        self.blocks.lock().extend(blocks.iter().copied().map(block));
    }

    pub(crate) fn set_fault(
        &self,
        fault: impl Fn(&str, &Value) -> Option<Value> + Send + Sync + 'static,
    ) {
        *self.fault.lock() = Arc::new(fault);
    }

    /// From now on it gives this whole `reply` to `method`, and has no other fault.
    pub(crate) fn reply_to(&self, method: &'static str, reply: Value) {
        self.set_fault(move |called, _| (called == method).then(|| reply.clone()));
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        // A fault may still block a call.
        self.runtime.take().unwrap().shutdown_background();
    }
}

/// A head is left only for a newer one, so each branch from B on is dated a second after the one before.
pub(crate) fn block((name, parent, root): (u8, u8, B256)) -> Value {
    json!({
        "number": U64::from(name & 0xf),
        "hash": B256::repeat_byte(name),
        "parentHash": B256::repeat_byte(parent),
        "stateRoot": root,
        "timestamp": U64::from(Now::unix_ms() / 1_000 + u64::from((name >> 4).saturating_sub(0xa))),
    })
}

fn result(blocks: &[Value], method: &str, params: &Value) -> Value {
    let wanted = &params[0];
    match method {
        "eth_chainId" => json!("0x7"),
        // A node calls nothing but `CHAINID`.
        "eth_call" if blocks.iter().any(|it| it["hash"] == params[1]["blockHash"]) => {
            json!(B256::with_last_byte(7))
        }
        "eth_getBlockByNumber" => {
            json!(blocks.iter().rfind(|it| it["number"] == *wanted).or(blocks.last()))
        }
        _ => json!(blocks.iter().find(|block| block["hash"] == *wanted)),
    }
}
