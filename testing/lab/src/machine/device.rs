//! `larkspur-lab device`: serves one file by FUSE, as slowly as a cloud's volume would.
//!
//! Reads and writes draw on one budget of I/Os and one of bytes, in the order in which they come. Each then takes the
//! latency, while others go on. A flush costs nothing, as on a volume that has no cache of its own.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use crossbeam_channel::{Sender, unbounded};
use fuser::consts::FUSE_ASYNC_DIO;
use fuser::{
    FileAttr, FileType, Filesystem, KernelConfig, MountOption, ReplyAttr, ReplyData, ReplyEmpty,
    ReplyWrite, Request, Session,
};

use super::image::Image;
use crate::shared::SharedWords;

/// A larger request counts as several I/Os.
const IO_BYTES: u64 = 256 << 10;
/// The budget that a volume saves up while it is idle.
const SAVED_TIME: Duration = Duration::from_millis(10);
/// An I/O that ends this much after its time counts as late: this machine was slower than the volume.
const LATE_TIME: Duration = Duration::from_millis(10);
/// Enough that reads of an image which this machine has not cached overlap.
const READERS: usize = 4;
/// More requests than the loop device ever has under way.
const MAX_UNDER_WAY: u16 = 4_096;

/// The words that the lab and the device share. The lab sets the first four, and zero means no limit.
#[derive(Clone, Copy)]
pub(super) enum Word {
    Iops,
    BytesPerSecond,
    LatencyNanos,
    /// While this is zero nothing is limited or counted.
    IsMetered,
    IsReady,
    Reads,
    ReadBytes,
    Writes,
    WrittenBytes,
    LateIos,
}

pub(super) const WORDS: usize = Word::LateIos as usize + 1;

/// Serves a volume.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// What the volume holds at first.
    image: PathBuf,
    /// The file over which it is served, in a mount namespace of this process's own.
    file: PathBuf,
    /// The words that it shares with the lab.
    words: PathBuf,
}

/// Serves until it is killed.
pub fn main(args: &Args) -> io::Result<()> {
    super::enter_own_mounts()?;
    super::keep_time();
    let own = tempfile::tempfile_in(args.file.with_file_name(""))?;
    let (image, words) = (Image::new(&args.image, own)?, SharedWords::open(&args.words)?);
    let shared = Arc::new(Shared { image, words });

    // The loop device's queue bounds both channels.
    let ((reads, unread), (replies, unsent)) = (unbounded::<Read>(), unbounded::<Reply>());
    for _ in 0..READERS {
        let (shared, unread, replies) = (shared.clone(), unread.clone(), replies.clone());
        thread::spawn(move || unread.iter().for_each(|read| shared.read(read, &replies)));
    }
    let timer = shared.clone();
    thread::spawn(move || unsent.iter().for_each(|reply| timer.send_when_due(reply)));

    let device = Device { shared: shared.clone(), budget: Budget::new(), reads, replies };
    let mut session = Session::new(device, &args.file, &[MountOption::AllowOther])?;
    shared.add(Word::IsReady, 1);
    session.run()
}

/// When each of the two budgets next has room.
struct Budget {
    ios: Instant,
    bytes: Instant,
}

impl Budget {
    fn new() -> Self {
        Self { ios: Instant::now(), bytes: Instant::now() }
    }

    /// When a request that comes `now` has been paid for, at these rates.
    fn spend(&mut self, now: Instant, bytes: u64, [iops, bytes_per_second]: [u64; 2]) -> Instant {
        let spend = |free: &mut Instant, amount: u64, rate: u64| {
            let cost_ns = (amount * 1_000_000_000).checked_div(rate).unwrap_or(0);
            *free = (*free).max(now - SAVED_TIME) + Duration::from_nanos(cost_ns);
        };
        spend(&mut self.ios, bytes.div_ceil(IO_BYTES), iops);
        spend(&mut self.bytes, bytes, bytes_per_second);
        now.max(self.ios).max(self.bytes)
    }
}

/// When a request is to end. None if it is not metered.
type Due = Option<Instant>;

struct Read {
    due: Due,
    offset: u64,
    len: usize,
    reply: ReplyData,
}

struct Reply {
    due: Due,
    send: Box<dyn FnOnce() + Send>,
}

struct Shared {
    image: Image,
    words: SharedWords,
}

impl Shared {
    fn get(&self, word: Word) -> u64 {
        self.words[word as usize].load(Relaxed)
    }

    fn add(&self, word: Word, amount: u64) {
        self.words[word as usize].fetch_add(amount, Relaxed);
    }

    fn read(&self, Read { due, offset, len, reply }: Read, replies: &Sender<Reply>) {
        let mut bytes = vec![0; len];
        or_end(self.image.read(offset, &mut bytes));
        self.finish(Reply { due, send: Box::new(move || reply.data(&bytes)) }, replies);
    }

    /// Sends a reply that is due, and leaves any other to the timer.
    fn finish(&self, reply: Reply, replies: &Sender<Reply>) {
        if reply.due.is_some_and(|due| due > Instant::now()) {
            replies.send(reply).ok();
        } else {
            self.send_when_due(reply);
        }
    }

    fn send_when_due(&self, Reply { due, send }: Reply) {
        if let Some(due) = due {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            self.add(Word::LateIos, (due.elapsed() > LATE_TIME).into());
        }
        send();
    }
}

/// A failure of this machine's own disk ends the run, so that it does not pass for a fault of the node's.
fn or_end(done: io::Result<()>) {
    if let Err(error) = done {
        eprintln!("{error}");
        std::process::exit(1);
    }
}

struct Device {
    shared: Arc<Shared>,
    budget: Budget,
    reads: Sender<Read>,
    replies: Sender<Reply>,
}

impl Device {
    /// Counts a request of so many `bytes` under these two words, and says when it is to end.
    fn admit(&mut self, bytes: u64, [count, sum]: [Word; 2]) -> Due {
        let shared = &self.shared;
        if shared.get(Word::IsMetered) == 0 {
            return None;
        }
        shared.add(count, bytes.div_ceil(IO_BYTES));
        shared.add(sum, bytes);
        let rates = [Word::Iops, Word::BytesPerSecond].map(|word| shared.get(word));
        let paid = self.budget.spend(Instant::now(), bytes, rates);
        Some(paid + Duration::from_nanos(shared.get(Word::LatencyNanos)))
    }
}

impl Filesystem for Device {
    fn init(&mut self, _: &Request<'_>, config: &mut KernelConfig) -> Result<(), libc::c_int> {
        // Without these the kernel would have one request under way, or a dozen.
        config.add_capabilities(FUSE_ASYNC_DIO).or(Err(libc::ENOTSUP))?;
        config.set_max_background(MAX_UNDER_WAY).or(Err(libc::EINVAL))?;
        Ok(())
    }

    fn getattr(&mut self, _: &Request<'_>, ino: u64, reply: ReplyAttr) {
        let attributes = FileAttr {
            ino,
            size: self.shared.image.bytes(),
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        };
        reply.attr(&Duration::from_secs(u32::MAX.into()), &attributes);
    }

    fn read(
        &mut self,
        _: &Request<'_>,
        _inode: u64,
        _handle: u64,
        offset: i64,
        len: u32,
        _flags: i32,
        _owner: Option<u64>,
        reply: ReplyData,
    ) {
        let due = self.admit(len.into(), [Word::Reads, Word::ReadBytes]);
        self.reads.send(Read { due, offset: offset as u64, len: len as usize, reply }).ok();
    }

    fn write(
        &mut self,
        _: &Request<'_>,
        _inode: u64,
        _handle: u64,
        offset: i64,
        bytes: &[u8],
        _write_flags: u32,
        _flags: i32,
        _owner: Option<u64>,
        reply: ReplyWrite,
    ) {
        let len = bytes.len() as u32;
        let due = self.admit(len.into(), [Word::Writes, Word::WrittenBytes]);
        or_end(self.shared.image.write(offset as u64, bytes));
        self.shared
            .finish(Reply { due, send: Box::new(move || reply.written(len)) }, &self.replies);
    }

    /// The loop device asks for this only to discard sectors, or to zero them.
    fn fallocate(
        &mut self,
        _: &Request<'_>,
        _inode: u64,
        _handle: u64,
        offset: i64,
        len: i64,
        _mode: i32,
        reply: ReplyEmpty,
    ) {
        // It is free, but holds up all other requests, and so can be late.
        let due = (self.shared.get(Word::IsMetered) != 0).then(Instant::now);
        or_end(self.shared.image.discard(offset as u64, len as u64));
        self.shared.send_when_due(Reply { due, send: Box::new(move || reply.ok()) });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_wait_for_whichever_budget_runs_out_and_an_io_is_up_to_256_kib() {
        let last_of_a_thousand_ms = |bytes, rates| {
            let (mut budget, now) = (Budget::new(), Instant::now() + Duration::from_secs(60));
            let paid = (0..1_000).map(|_| budget.spend(now, bytes, rates)).last().unwrap();
            (paid - now).as_millis()
        };
        assert_eq!(last_of_a_thousand_ms(4_096, [0, 0]), 0);
        assert_eq!(last_of_a_thousand_ms(IO_BYTES, [1_000, 0]), 990);
        assert_eq!(last_of_a_thousand_ms(IO_BYTES + 512, [1_000, 0]), 1_990);
        assert_eq!(last_of_a_thousand_ms(4_000, [1_000, 1_000_000]), 3_990);
    }
}
