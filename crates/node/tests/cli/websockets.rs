//! What WebSockets and large requests can cost a node.

use std::net::TcpStream;

use alloy_primitives::{B256, U64};
use serde_json::{Value, json};
use tungstenite::{Message, WebSocket};

use crate::RUN;
use crate::common::{self, CONTRACT};
use crate::harness::{Place, Running};

fn start_with_the_least_memory(place: &Place) -> Running {
    common::genesis(&place.path("data/state"));
    let (header, block) = common::advance(&mut common::genesis(&place.path("validator")));
    let node = place.start(&format!("{RUN} --memory 256MiB"));
    node.submit(header.signed(), &block.encode());
    node.wait_for_block(1);
    node
}

pub(crate) fn connect(node: &Running) -> WebSocket<TcpStream> {
    tungstenite::client("ws://localhost/", TcpStream::connect(node.http).unwrap()).unwrap().0
}

fn ask(socket: &mut WebSocket<TcpStream>, request: &Value) -> tungstenite::Result<String> {
    socket.send(Message::text(request.to_string()))?;
    next_text(socket)
}

pub(crate) fn next_text(socket: &mut WebSocket<TcpStream>) -> tungstenite::Result<String> {
    loop {
        if let Message::Text(text) = socket.read()? {
            return Ok(text.as_str().to_owned());
        }
    }
}

pub(crate) fn call(method: &str, params: Value) -> Value {
    json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params })
}

#[test]
fn idle_websockets_keep_none_of_their_answers_and_stay_open() {
    let place = Place::new();
    let node = start_with_the_least_memory(&place);
    let proofs = call("eth_getProof", json!([CONTRACT, vec![U64::from(1); 1_024]]));
    let (mut idle, mut answered_bytes) = (Vec::new(), 0);
    while answered_bytes < 300 << 20 {
        let mut socket = connect(&node);
        let answer = ask(&mut socket, &proofs).unwrap();
        assert!(answer.contains("storageProof"), "{answer}");
        answered_bytes += answer.len();
        idle.push(socket);
    }
    assert!(node.peak_memory_mib() < 256, "{} MiB", node.peak_memory_mib());
    for socket in &mut idle {
        assert!(ask(socket, &call("eth_chainId", json!([]))).unwrap().contains("0x7"));
    }
}

#[test]
fn answers_that_are_being_built_come_under_the_memory_setting_too() {
    let place = Place::new();
    let node = start_with_the_least_memory(&place);
    let proofs = call("eth_getProof", json!([CONTRACT, vec![U64::from(1); 64]]));
    let batch = Message::text(json!(vec![proofs; 100]).to_string());
    let mut sockets: Vec<_> = (0..32).map(|_| connect(&node)).collect();
    sockets.iter_mut().for_each(|socket| socket.send(batch.clone()).unwrap());
    let answers = sockets.iter_mut().filter_map(|socket| next_text(socket).ok());
    let sizes: Vec<_> = answers.map(|answer| answer.len()).collect();
    assert!(!sizes.is_empty() && sizes.iter().all(|size| *size > 10 << 20), "{sizes:?}");
    assert!(node.peak_memory_mib() < 256, "{} MiB", node.peak_memory_mib());
}

#[test]
fn with_less_memory_a_message_must_be_smaller() {
    let place = Place::new();
    let node = start_with_the_least_memory(&place);
    let proofs = |slots| call("eth_getProof", json!([CONTRACT, vec![B256::ZERO; slots]]));
    let mut socket = connect(&node);
    assert!(ask(&mut socket, &proofs(900)).is_ok());
    assert!(ask(&mut socket, &proofs(1_000)).is_err());
}

#[test]
fn a_request_takes_a_few_times_its_size_however_it_is_nested() {
    let place = Place::new();
    let node = start_with_the_least_memory(&place);
    let nested =
        format!("[{}0]", format!("{}0{},", "[".repeat(100), "]".repeat(100)).repeat(80_000));
    for (request, code) in [
        (format!(r#"{{"jsonrpc":"2.0","id":{nested},"method":"eth_chainId"}}"#), -32600),
        (format!(r#"{{"id":{nested},"id":1}}"#), -32600),
        (format!(r#"{{"id":{nested},"#), -32700),
        (format!(r#"[{{"id":{nested}}}]"#), -32600),
        (format!(r#"[["2.0",{nested}]]"#), -32600),
        (format!("[{}0]", "0,".repeat(8 << 20)), -32010),
    ] {
        let answer = post(&node, &request);
        let peak_mib = node.peak_memory_mib();
        assert!(peak_mib < 256, "{peak_mib} MiB for {}", &request[..30]);
        assert_eq!(answer["error"]["code"], code, "{}", &request[..30]);
    }
}

#[test]
fn a_request_takes_a_few_times_its_size_whatever_its_strings_hold() {
    let place = Place::new();
    let node = start_with_the_least_memory(&place);
    // A parser's complaint quotes the string, and spells each of these in several bytes.
    for character in ["\x7f", "\u{80}", "\\b"] {
        let text = character.repeat((16 << 20) / character.len());
        let call = r#"{"jsonrpc":"2.0","id":1,"method":"eth_getFilterChanges","params":["0x1"]}"#;
        for part in [r#""2.0""#, "1", r#"["0x1"]"#, r#""0x1""#] {
            let answer = post(&node, &call.replacen(part, &format!(r#""{text}""#), 1));
            let peak_mib = node.peak_memory_mib();
            assert!(peak_mib < 128, "{peak_mib} MiB for {character:?} in place of {part}");
            assert_eq!(answer["error"]["code"], -32600);
        }
    }
}

fn post(node: &Running, request: &str) -> Value {
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let post = agent.post(format!("http://{}/", node.http)).content_type("application/json");
    post.send(request).unwrap().body_mut().read_json().unwrap()
}
