//! What a server's answers wait for.

use alloy_primitives::B256;
use larkspur_net::Event;
use larkspur_wire::{Class, Encoding, Request};

use crate::big_blocks::bare_joiner;
use crate::harness::PATIENCE;
use crate::validating::network;

/// Beside two dozen busy programs, a nicer thread gets too little of a core for any heal to end.
#[cfg(target_os = "linux")]
#[test]
fn a_light_load_of_requests_for_state_does_not_yield_to_other_programs() {
    let (place, server) = network();
    let (net, peer, events) = bare_joiner(&place, &server, None);
    let request = Request::GetByteCodes { hashes: vec![B256::ZERO], bytes: 1 };
    let [before, _] = server.sleeps_of_servers();
    for id in 0.. {
        let [usual, nicer] = server.sleeps_of_servers();
        if usual > before + 50 {
            break;
        }
        assert!(id < 10_000, "the nicer threads were woken {nicer} times, and the others {usual}");
        net.send(peer, request.encode(id, Encoding::Snap));
        while !matches!(
            events.recv_timeout(PATIENCE).unwrap(),
            Event::Message { raw, .. } if matches!(raw.class(), Ok(Class::Response { .. }))
        ) {}
    }
}
