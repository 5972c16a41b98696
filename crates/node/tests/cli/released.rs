//! The program on the folders that the released versions left, in `testing/released`.

use std::process::Command;

use alloy_primitives::Address;
use serde_json::{Value, json};

use crate::RUN;
use crate::harness::{Place, Running, files, wait_until};

const FORMATS: [u64; 4] = [10, 11, 12, 13];

/// Those that lack some of block 4.
const WITHOUT_ROOT: [&str; 3] = ["joining", "unchecked", "repairing"];

/// The root of block 4.
const ROOT: &str = "0x0f407affeade8371cb7017278a92d4428846c7cdb8b8ffbae5ea49770f59aa25";

/// Those that have all of block 4.
fn with_root(format: u64) -> Vec<&'static str> {
    let mut names = vec!["complete", "follower", "backup", "aged", "healing", "on-trial"];
    if format > 10 {
        names.extend(["waiting", "pinned"]);
    }
    names
}

fn unpack(format: u64) -> Place {
    let archive =
        format!("{}/../../testing/released/format-{format}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let place = Place::new();
    let status = Command::new("tar").args(["-xJf", &archive]).current_dir(place.path("")).status();
    assert!(status.unwrap().success());
    place
}

/// A balance that each block sets to 1,000 and its number.
fn balance(node: &Running) -> Value {
    node.call("eth_getBalance", json!([Address::with_last_byte(10), "latest"]))["result"].take()
}

/// Starts a node with no peer in the folder `name`, and hands it the last two blocks.
fn take_to_last_block(place: &Place, name: &str) -> Running {
    let node = place.start(&format!("{RUN} --datadir {name}"));
    for number in [5, 6] {
        let mut submit = place.command(&format!("submit block-{number}.json --datadir {name}"));
        wait_until(&format!("{name} takes {number}"), || {
            let output = submit.output().unwrap();
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(!message.contains("has not seen the handover"), "{message}");
            output.status.success()
        });
    }
    node
}

#[test]
fn commands_that_only_read_change_nothing_in_them() {
    for format in FORMATS {
        let place = unpack(format);
        let export = |name: &str| place.output(&format!("export --datadir {name}"));
        for name in with_root(format) {
            let before = files(&place.path(name));
            assert!(place.output(&format!("verify --datadir {name}")).contains(ROOT), "{name}");
            place.output(&format!("backup --datadir {name} --to copy-of-{name}"));
            place.output(&format!("verify --datadir copy-of-{name}"));
            place.output(&format!("db stats --datadir {name}"));
            assert!(export(name) == export("complete"), "{name}");
            let pinned = place.pin(&format!("pin {name} --root {ROOT} --http 127.0.0.1:0"));
            assert_eq!(balance(&pinned), "0x3ec", "{name}");
            drop(pinned);
            assert!(files(&place.path(name)) == before, "{name}");
        }
    }
}

/// The blocks are signed by validators whom only the folder's own handover names. The follower has it only in `applied.2`.
#[test]
fn a_complete_one_takes_the_next_blocks_with_no_peer() {
    for format in FORMATS {
        let place = unpack(format);
        for name in with_root(format) {
            take_to_last_block(&place, name).stop();
            assert!(
                place.output(&format!("verify --datadir {name}")).contains("block 6"),
                "{name}"
            );
        }
    }
}

#[test]
fn each_catches_up_with_a_peer() {
    for format in FORMATS {
        let place = unpack(format);
        let peer = take_to_last_block(&place, "complete");
        // The archive's roots are stale.
        place.write("none.json", "[]");
        if !place.path("second.key.signed").exists() {
            place.output("key record second.key --last-signed 6");
        }
        place.write(
            "block.json",
            &place.output("block none.json --datadir complete --key second.key"),
        );
        place.output("submit block.json --datadir complete");
        for name in with_root(format)[1..].iter().chain(&WITHOUT_ROOT) {
            let node = place.start(&format!("{RUN} --datadir {name} --peer {}", peer.enode()));
            node.wait_for_block(7);
            assert_eq!(balance(&node), "0x3ee", "{name}");
            node.stop();
            place.output(&format!("verify --datadir {name}"));
        }
    }
}
