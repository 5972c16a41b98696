//! A cap on the bytes a second that are read, which all connections share, by subnet and within a subnet by host.
//!
//! Those that have to wait take turns, and a subnet has one place in that line however many
//! connections it has. So nobody can take more than an equal share from others who want theirs.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};
use std::time::Duration;

use larkspur_queue::Pacer;
use larkspur_wire::{Host, Subnet};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A connection moves this share of a second's bytes at a turn, so that many take turns often.
const TURNS_A_SECOND: u64 = 200;

/// However low the cap is, a turn has room for a ping, a request or some gossip.
const MIN_TURN_BYTES: usize = 1024;

/// Unused time is saved up to this much, which makes up for timers that fire late.
const BURST: Duration = Duration::from_millis(50);

/// What the new connections of one subnet are let off together, in bytes a second and saved up for so long.
const FREE_RATE: f64 = 8192.0;
const FREE_TIME: Duration = Duration::from_secs(128);

/// A connection pays once it has moved this much, or a turn's bytes if those are fewer. So pings, requests
/// and gossip seldom wait behind replies. The credit is its own, and no other connection can use it up.
const CREDIT_BYTES: usize = 4096;

/// A place in the line. Those who share it hold it in the order in which they asked.
type Place = tokio::sync::Mutex<()>;

pub(crate) struct Cap {
    limit: Option<Arc<Limit>>,
    subnets: Places<Subnet>,
    hosts: Places<Host>,
}

impl Cap {
    pub(crate) fn new(rate: Option<u64>) -> Self {
        let limit = rate.map(|rate| {
            Arc::new(Limit {
                pacer: Mutex::new(Pacer::new(Some(rate.max(1) as f64), BURST)),
                turn_bytes: ((rate / TURNS_A_SECOND) as usize).max(MIN_TURN_BYTES),
                started: Instant::now(),
                free_again_at: Mutex::default(),
            })
        });
        Self { limit, subnets: Places(Mutex::default()), hosts: Places(Mutex::default()) }
    }

    /// The meter of a new connection with `host`.
    pub(crate) fn meter(&self, host: Host) -> Meter {
        Meter {
            limit: self.limit.clone(),
            address: host.subnet(),
            subnet: self.subnets.get(host.subnet()),
            host: self.hosts.get(host),
            unpaid_bytes: 0,
        }
    }
}

struct Limit {
    pacer: Mutex<Pacer>,
    turn_bytes: usize,
    started: Instant,
    /// When each subnet has all of its free bytes again. Those that have are forgotten.
    free_again_at: Mutex<HashMap<Subnet, Duration>>,
}

impl Limit {
    async fn pay(&self, bytes: usize) {
        let now = self.started.elapsed();
        let ready_at = {
            let mut pacer = self.pacer.lock();
            pacer.pay(bytes, now);
            pacer.ready_at()
        };
        if ready_at > now {
            let refund = Refund { limit: self, bytes };
            sleep_until(self.started + ready_at).await;
            std::mem::forget(refund);
        }
    }
}

/// Gives back the time of a connection that ends while it waits. Otherwise connections that come and go
/// could run up a debt without limit, and those who stay would have to wait it off.
struct Refund<'a> {
    limit: &'a Limit,
    bytes: usize,
}

impl Drop for Refund<'_> {
    fn drop(&mut self) {
        self.limit.pacer.lock().refund(self.bytes);
    }
}

/// The places of the subnets, or of the hosts, that have a connection.
struct Places<K>(Mutex<HashMap<K, Weak<Place>>>);

impl<K: Eq + Hash> Places<K> {
    fn get(&self, key: K) -> Arc<Place> {
        let mut places = self.0.lock();
        if let Some(place) = places.get(&key).and_then(Weak::upgrade) {
            return place;
        }
        places.retain(|_, place| place.strong_count() > 0);
        let place = Arc::default();
        places.insert(key, Arc::downgrade(&place));
        place
    }
}

/// One connection's use of a [`Cap`].
pub(crate) struct Meter {
    limit: Option<Arc<Limit>>,
    address: Subnet,
    subnet: Arc<Place>,
    host: Arc<Place>,
    unpaid_bytes: usize,
}

impl Meter {
    /// The most bytes to move before paying.
    pub(crate) fn turn_bytes(&self) -> usize {
        self.limit.as_ref().map_or(usize::MAX, |limit| limit.turn_bytes)
    }

    /// How many of `bytes` its subnet can be let off. That outlasts the connection.
    pub(crate) fn take_free(&self, bytes: u64) -> u64 {
        let Some(limit) = self.limit.as_ref().filter(|_| bytes > 0) else { return bytes };
        let mut subnets = limit.free_again_at.lock();
        let now = limit.started.elapsed();
        if subnets.len() == subnets.capacity() {
            subnets.retain(|_, at| *at > now);
        }
        let at = subnets.entry(self.address).or_default();
        let saved = FREE_TIME.saturating_sub(at.saturating_sub(now));
        let bytes = bytes.min((saved.as_secs_f64() * FREE_RATE) as u64);
        *at = now.max(*at) + Duration::from_secs_f64(bytes as f64 / FREE_RATE);
        bytes
    }

    /// Pays for `bytes` that have been moved, by waiting.
    pub(crate) async fn pay(&mut self, bytes: usize) {
        let Some(limit) = &self.limit else { return };
        self.unpaid_bytes += bytes;
        while self.unpaid_bytes >= CREDIT_BYTES.min(self.turn_bytes()) {
            let turn_bytes = self.unpaid_bytes.min(self.turn_bytes());
            self.unpaid_bytes -= turn_bytes;
            let _host = self.host.lock().await;
            let _subnet = self.subnet.lock().await;
            limit.pay(turn_bytes).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{Instant, sleep, timeout};

    use super::*;

    const RATE: usize = 1_000_000;

    fn meter(cap: &Cap, subnet: u8, host: u8) -> Meter {
        cap.meter(Host::of([10, 0, subnet, host].into()))
    }

    /// A cap of which `connections` at one address take all that they can, `bytes` at a time.
    async fn flooded(connections: usize, bytes: usize) -> Cap {
        let cap = Cap::new(Some(RATE as u64));
        for mut meter in (0..connections).map(|_| meter(&cap, 0, 1)) {
            tokio::spawn(async move {
                loop {
                    meter.pay(bytes).await;
                }
            });
        }
        sleep(Duration::from_secs(2)).await;
        cap
    }

    async fn seconds_for(mut meter: Meter, messages: usize, bytes: usize) -> f64 {
        let start = Instant::now();
        for _ in 0..messages {
            meter.pay(bytes).await;
        }
        start.elapsed().as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_any_messages_on_any_number_of_connections_leaves_another_address_half() {
        for (connections, bytes) in [(1, 100), (1, 1000), (130, 1000), (130, 60_000)] {
            let cap = flooded(connections, bytes).await;
            for other in [meter(&cap, 1, 1), meter(&cap, 0, 2)] {
                let seconds = seconds_for(other, 200, RATE / 200).await;
                assert_eq!(seconds.round(), 2.0, "{connections} connections, {bytes} bytes");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_small_messages_do_not_wait_behind_replies_and_many_take_their_time() {
        let cap = flooded(130, 60_000).await;
        assert_eq!(seconds_for(meter(&cap, 0, 1), 8, 500).await, 0.0);
        let cap = Cap::new(Some(RATE as u64));
        assert_eq!(seconds_for(meter(&cap, 0, 1), 10_000, 500).await.round(), 5.0);
    }

    #[tokio::test(start_paused = true)]
    async fn connections_that_end_while_they_wait_leave_no_debt_to_others() {
        let cap = Cap::new(Some(RATE as u64));
        for _ in 0..10_000 {
            timeout(Duration::from_millis(1), meter(&cap, 0, 1).pay(RATE)).await.unwrap_err();
        }
        assert!(seconds_for(meter(&cap, 1, 1), 1, CREDIT_BYTES).await < 0.1);
    }

    #[test]
    fn addresses_without_a_connection_are_forgotten() {
        let cap = Cap::new(Some(RATE as u64));
        (0..=255).for_each(|subnet| drop(meter(&cap, subnet, 1)));
        assert_eq!((cap.subnets.0.lock().len(), cap.hosts.0.lock().len()), (1, 1));
    }
}
