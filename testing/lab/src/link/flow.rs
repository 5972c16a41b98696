//! Carries one TCP connection over a leg.
//!
//! Bytes are taken from the sender only as the links have time for them, and only while less than a
//! window is under way. All else stays in the sender's socket, as it would on a real network.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout};

use super::pace::{Leg, wait_until};

/// How far ahead a connection books. This is the queue that a saturated link has at least, and
/// how late the lab may be scheduled without the link falling idle.
const LOOKAHEAD: Duration = Duration::from_millis(20);
/// Where nothing is limited there are no turns to take, and large reads are cheapest.
const UNLIMITED_TURN_BYTES: usize = 256 << 10;
/// Enough for 5 Gbit/s over a round trip of 150 ms.
const MAX_WINDOW_BYTES: usize = 64 << 20;
/// How long one direction may go on after the other has closed. Nodes never half-close, so this
/// only has to let last words arrive.
const LAST_WORDS: Duration = Duration::from_secs(10);

/// Bytes under way and when they arrive. An empty parcel is the end of the stream.
type Parcel = (Instant, Vec<u8>);

/// Relays both directions until the connection ends. Connections take turns of `turn_bytes` on a
/// link.
pub(super) async fn carry(mut near: TcpStream, mut far: TcpStream, leg: Leg, turn_bytes: usize) {
    let back = leg.reversed();
    let (near_read, near_write) = near.split();
    let (far_read, far_write) = far.split();
    let mut there = std::pin::pin!(one_way(near_read, far_write, &leg, turn_bytes));
    let mut home = std::pin::pin!(one_way(far_read, near_write, &back, turn_bytes));
    let rest = tokio::select! {
        _ = &mut there => home,
        _ = &mut home => there,
    };
    // An error is one more way for a connection to end: dropping the sockets tells both nodes.
    let _ = timeout(LAST_WORDS, rest).await;
}

async fn one_way(
    from: ReadHalf<'_>,
    to: WriteHalf<'_>,
    leg: &Leg,
    turn_bytes: usize,
) -> io::Result<()> {
    let turn_bytes = if leg.rate().is_some() { turn_bytes } else { UNLIMITED_TURN_BYTES };
    let window = Semaphore::new(window_bytes(leg) + 2 * turn_bytes);
    let (post, parcels) = mpsc::unbounded_channel();
    tokio::try_join!(
        take(from, leg, turn_bytes, &window, post),
        deliver(to, leg, &window, parcels)
    )?;
    Ok(())
}

/// What has to be under way for the leg to run at its rate.
fn window_bytes(leg: &Leg) -> usize {
    match leg.rate() {
        Some(rate) => {
            MAX_WINDOW_BYTES.min((rate as f64 * (leg.delay + 2 * LOOKAHEAD).as_secs_f64()) as usize)
        }
        None if leg.delay.is_zero() => 0,
        None => MAX_WINDOW_BYTES,
    }
}

async fn take(
    mut from: ReadHalf<'_>,
    leg: &Leg,
    turn_bytes: usize,
    window: &Semaphore,
    post: mpsc::UnboundedSender<Parcel>,
) -> io::Result<()> {
    loop {
        let bytes = read(&mut from, leg, turn_bytes).await;
        let len = bytes.len();
        window.acquire_many(len as u32).await.map_err(io::Error::other)?.forget();
        let done = leg.book(len);
        if post.send((done + leg.delay, bytes)).is_err() || len == 0 {
            return Ok(());
        }
        match done.checked_sub(LOOKAHEAD).filter(|next| *next > Instant::now()) {
            Some(next) => tokio::time::sleep_until(next).await,
            // Others that woke on the same tick get their turn before this one's second.
            None => tokio::task::yield_now().await,
        }
    }
}

/// The next bytes, or none at the end. A reset counts as the end, so that it too travels behind the
/// data.
async fn read(from: &mut ReadHalf<'_>, leg: &Leg, turn_bytes: usize) -> Vec<u8> {
    // The buffer is made only once there is something to read: thousands of connections are idle.
    if from.readable().await.is_err() {
        return Vec::new();
    }
    leg.whole().await;
    let mut bytes = Vec::with_capacity(turn_bytes);
    // Unlike `try_read`, this takes a short read for an empty socket, which saves a system call.
    let _ = from.read_buf(&mut bytes).await;
    // The window counts lengths, so short parcels must not hold more than that.
    bytes.shrink_to_fit();
    bytes
}

async fn deliver(
    mut to: WriteHalf<'_>,
    leg: &Leg,
    window: &Semaphore,
    mut parcels: mpsc::UnboundedReceiver<Parcel>,
) -> io::Result<()> {
    while let Some((arrival, bytes)) = parcels.recv().await {
        wait_until(arrival).await;
        leg.whole().await;
        to.write_all(&bytes).await?;
        leg.delivered(bytes.len());
        window.add_permits(bytes.len());
    }
    to.shutdown().await
}
