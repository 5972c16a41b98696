//! Doing a liar's acts to a real connection.

use larkspur_adversary::lies::{Act, BadFrame};
use larkspur_net::rlpx::{Layout, Sealer};
use larkspur_net::{NetworkHandle, PeerId};

/// The id of the first message after the base protocol's, which every connection knows.
const FIRST_ID: u8 = 0x10;

/// The highest id that RLP spells in one byte. No set of capabilities reaches it.
const UNKNOWN_ID: u8 = 0x7f;

/// Snappy's way of saying that 4 GiB follow.
const HUGE_LENGTH: [u8; 5] = [0xff, 0xff, 0xff, 0xff, 0x0f];

pub(super) fn perform(network: &NetworkHandle, peer: PeerId, act: Act) {
    match act {
        Act::Send(raw) => network.send(peer, raw),
        Act::HangUp => network.close_with(peer, |_, _| Vec::new()),
        Act::BreakOff(raw) => network.close_with(peer, move |sealer, layout: &Layout| {
            let mut frame = Vec::new();
            sealer.seal(layout.id(&raw).unwrap_or(FIRST_ID), &raw.payload, &mut frame);
            frame.truncate(frame.len() / 2);
            frame
        }),
        Act::BadFrame(kind) => network.close_with(peer, move |sealer, _| bad_frame(kind, sealer)),
    }
}

fn bad_frame(kind: BadFrame, sealer: &mut Sealer) -> Vec<u8> {
    let mut frame = Vec::new();
    match kind {
        BadFrame::Tampered => {
            sealer.seal(FIRST_ID, &[0xc0], &mut frame);
            frame.last_mut().into_iter().for_each(|byte| *byte ^= 1);
        }
        BadFrame::Bomb => sealer.seal_frame(&[&[FIRST_ID], &HUGE_LENGTH[..]].concat(), &mut frame),
        BadFrame::UnknownId => sealer.seal(UNKNOWN_ID, &[0xc0], &mut frame),
        BadFrame::Empty => sealer.seal_frame(&[], &mut frame),
    }
    frame
}
