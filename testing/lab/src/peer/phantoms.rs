//! The discovery records that a `waster` makes up: servers that do not exist, each in a subnet of its own.

use std::net::{Ipv4Addr, TcpListener};

use larkspur_adversary::SeededRng;
use larkspur_chain::SecretKey;
use larkspur_net::{NodeId, node_id};
use rand::Rng;

use super::Identity;

/// Enough keys to fill the five widest buckets of a table, and what one bucket holds.
const KEYS: usize = 500;
const BUCKET_NODES: usize = 16;

/// The records that fit the table of the node `own`, each with its port. That takes connections and says
/// nothing for as long as it is kept, as an address on the internet would that drops all packets.
pub(super) fn make(own: NodeId, rng: &mut SeededRng) -> Vec<(String, TcpListener)> {
    let mut buckets = [0; 257];
    let phantom = |_| {
        let key = SecretKey::from_secret_bytes(rng.random()).ok()?;
        let distance = alloy_primitives::U256::from_be_bytes((node_id(&key.public_key()) ^ own).0);
        let bucket = &mut buckets[distance.bit_len()];
        *bucket += 1;
        if *bucket > BUCKET_NODES {
            return None;
        }
        // No node of a run has the last host of a subnet.
        let ip = Ipv4Addr::new(127, rng.random_range(1..255), rng.random(), 254);
        let port = TcpListener::bind((ip, 0)).ok()?;
        let door = port.local_addr().ok()?;
        Some((Identity { key, listen: door, door }.record().to_base64(), port))
    };
    (0..KEYS).filter_map(phantom).collect()
}
