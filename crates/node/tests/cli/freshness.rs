//! A running node answers only while its root is fresh by the clock.

use std::thread::sleep;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use larkspur_chain::Network;
use larkspur_store::Store;
use serde_json::{Value, json};

use crate::RUN;
use crate::common::{self, USER};
use crate::harness::{Place, Running};

/// A root is fresh for eight of these.
const ROOT_INTERVAL: Duration = Duration::from_millis(250);

fn balance(node: &Running, block: &str) -> Value {
    node.call("eth_getBalance", json!([USER, block]))
}

/// Hands the node blocks until it answers a read. Returns when the last of them goes stale.
fn make_fresh(node: &Running, validator: &mut Store) -> SystemTime {
    for _ in 0..60 {
        let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let (header, block) = common::advance_at(validator, now_ms);
        node.submit(header.signed(), &block.encode());
        let stale_at = UNIX_EPOCH + Duration::from_millis(header.timestamp_ms) + 8 * ROOT_INTERVAL;
        // On a slow machine the root may go stale before it is applied.
        while SystemTime::now() < stale_at {
            if balance(node, "latest")["result"] == format!("{:#x}", 100 + header.number) {
                return stale_at;
            }
            sleep(Duration::from_millis(10));
        }
    }
    panic!("it never answered: {}", balance(node, "latest"));
}

#[test]
fn reads_are_refused_from_the_moment_that_the_root_is_stale_until_a_fresh_one_comes() {
    let place = Place::new();
    let network = Network { root_interval: ROOT_INTERVAL, ..common::network() };
    place.write("network.toml", &network.to_toml());
    common::genesis(&place.path("data/state"));
    let mut validator = common::genesis(&place.path("validator"));
    let node = place.start(RUN);

    for _ in 0..2 {
        // Timestamps count whole milliseconds, and the last one of the limit is still fresh.
        let stale_at = make_fresh(&node, &mut validator) + Duration::from_millis(1);
        while let Ok(left) = stale_at.duration_since(SystemTime::now()) {
            sleep(left);
        }
        let number = format!("{:#x}", validator.head().unwrap().number);
        for block in ["latest", &number] {
            assert_eq!(balance(&node, block)["error"]["code"], -32002);
        }
        assert_eq!(node.status()["state"], "syncing");
    }
}
