//! What one answer may cost, and what it did cost.

use larkspur_wire::{Request, Response};

/// The most codes that one request may look up. Each is a read at a random place on the disk.
pub(crate) const MAX_CODE_LOOKUPS: usize = 1024;

/// What a lookup costs in bytes served. It reads about a page, however little it yields.
const LOOKUP_COST: usize = 4096;

/// What it cost to answer `request` with `response`, in bytes served or their like in work.
pub fn cost(request: &Request, response: &Response) -> u64 {
    let lookups = match (request, response) {
        (Request::Codes { hashes, .. }, _) => hashes.len().min(MAX_CODE_LOOKUPS),
        (_, Response::Nodes(nodes)) => nodes.len(),
        (_, Response::Storage { counts, .. }) => counts.len(),
        _ => 0,
    };
    // Three more stand for the message itself and the two edges of a proof.
    (response.bytes() + (lookups + 3) * LOOKUP_COST) as u64
}
