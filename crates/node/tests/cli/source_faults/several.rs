//! Several root sources, in order of preference.

use serde_json::{Value, json};

use super::Sourced;
use crate::RUN;
use crate::source::{Source, block};

#[test]
fn a_source_that_fails_costs_no_read_while_a_later_one_is_well_and_is_used_again_when_it_is_back() {
    type Fault = fn(&str, &Value) -> Value;
    let faults: [Fault; 5] = [
        |_, _| json!({ "status": 429, "retry-after": 2 }),
        |_, _| json!({ "status": 502 }),
        |_, _| json!({ "error": { "code": -32005 } }),
        |_, first| json!({ "result": first }),
        |method, first| match method {
            "eth_chainId" => json!({ "result": "0x8" }),
            _ => {
                let root = serde_json::from_value(first["stateRoot"].clone()).unwrap();
                json!({ "result": block((0xf9, 0xf8, root)) })
            }
        },
    ];
    let (mut it, second) = (Sourced::start(), Source::start());
    let first_block = it.source.blocks.lock()[0].clone();
    second.blocks.lock().push(first_block.clone());
    it.node.stop();
    let sources = format!(
        "--root-source {}/SECRET --root-source {} --trust-root-source",
        it.source.url, second.url
    );
    it.node = it.place.start(&format!("{RUN} {sources} --fresh-intervals 1000"));
    it.node.wait_for_block(1);
    let wait_for = |place: u64, name: u8| {
        it.node.wait_until("the source", |status| {
            assert_eq!(it.balance_at("latest")["result"], "0x64", "{status}");
            status["root_source"] == place && status["number"] == name & 0xf
        })
    };
    for (fault, name) in faults.into_iter().zip(0xa2..) {
        let first_block = first_block.clone();
        it.source.set_fault(move |method, _| Some(fault(method, &first_block)));
        let next = block((name, name - 1, it.root));
        second.blocks.lock().push(next.clone());
        assert!(!wait_for(2, name).to_string().contains("SECRET"));
        it.source.blocks.lock().push(next);
        it.source.set_fault(|_, _| None);
        wait_for(1, name);
    }
    let log = it.node.log();
    assert!(log.contains("root source 2 is in use") && !log.contains("SECRET"), "{log}");
}
