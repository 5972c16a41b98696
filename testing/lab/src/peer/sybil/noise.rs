//! What a `noisy` identity sends on top of a sybil's answers: bulk that breaks no rule, so that it
//! is never dropped for it. A node that reads it all has no downlink left for its honest peers.

use std::convert::Infallible;
use std::io;
use std::sync::LazyLock;

use alloy_primitives::keccak256;
use larkspur_wire::{Encoding, Raw, Request};

use crate::peer::connection::Connection;

/// An id of the base protocol that has no meaning yet. RLPx says that such messages are ignored.
const UNUSED_ID: u8 = 5;
static PADDING: [u8; 60_000] = [0; _];

/// A well-formed request of a megabyte, for code that nobody has.
static LARGE_REQUEST: LazyLock<Raw> = LazyLock::new(|| {
    let hashes = (0..30_000u32).map(|number| keccak256(number.to_be_bytes())).collect();
    Request::GetByteCodes { hashes, bytes: 1 }.encode(0, Encoding::Snap)
});

/// Sends one kind of noise or the other until the connection ends.
pub(super) async fn send(connection: &Connection) -> io::Result<Infallible> {
    let sends_requests: bool = rand::random();
    loop {
        if sends_requests {
            connection.send(std::slice::from_ref(&LARGE_REQUEST)).await?;
        } else {
            connection.send_frames(&[(UNUSED_ID, &PADDING)]).await?;
        }
    }
}
