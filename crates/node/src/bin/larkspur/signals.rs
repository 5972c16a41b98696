//! Signals, on a thread that waits for nothing else.
//!
//! The rest of the process is told to stop, and may be stuck on a disk. This thread ends it in time
//! all the same.

use std::fs::File;
use std::io::{self, IsTerminal};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::{iterator, low_level};
use tracing::warn;

/// Service managers are promised a stop within 5 s. The store survives being cut off at any
/// point, so a disk that does not finish in time costs one checkpoint and nothing else.
const STOP_TIMEOUT: Duration = Duration::from_secs(4);

/// How long the last line then has to reach the log.
const LAST_LINE_TIME: Duration = Duration::from_millis(200);

/// The SIGHUP of a terminal that closes may come through a shell, and has come by then.
const HANGUP_DELAY: Duration = Duration::from_secs(2);

/// What the process has been asked to do.
pub(crate) struct Signals {
    asked: Arc<Asked>,
    /// Whether it logs to its controlling terminal, the only one that sends it signals.
    has_terminal: bool,
    terminal_closed_at: Option<Instant>,
}

#[derive(Default)]
struct Asked {
    stop: AtomicBool,
    hangup: AtomicBool,
}

impl Signals {
    /// From now on, a signal unparks the calling thread.
    pub(crate) fn start() -> io::Result<Self> {
        let signals = iterator::Signals::new([SIGTERM, SIGINT, SIGHUP])?;
        let asked = Arc::<Asked>::default();
        let shared = asked.clone();
        let caller = thread::current();
        thread::Builder::new()
            .name("signals".into())
            .spawn(move || watch(signals, &shared, &caller))?;
        let has_terminal = io::stderr().is_terminal() && File::open("/dev/tty").is_ok();
        Ok(Self { asked, has_terminal, terminal_closed_at: None })
    }

    /// Once this is true, the process has a few seconds left.
    pub(crate) fn is_stopping(&self) -> bool {
        self.asked.stop.load(SeqCst)
    }

    /// Whether the network file is to be read again. Call it at least once a second.
    ///
    /// SIGHUP also comes when the terminal is closed. That stops the node, since nobody could later.
    pub(crate) fn take_reload(&mut self) -> bool {
        let has_hangup = self.asked.hangup.swap(false, SeqCst);
        if self.has_terminal && !io::stderr().is_terminal() {
            let closed_at = self.terminal_closed_at.get_or_insert_with(Instant::now);
            if has_hangup && closed_at.elapsed() < HANGUP_DELAY {
                low_level::raise(SIGTERM).ok();
                return false;
            }
        }
        has_hangup
    }
}

fn watch(mut signals: iterator::Signals, asked: &Asked, caller: &Thread) {
    for signal in signals.forever() {
        if signal != SIGHUP {
            break;
        }
        asked.hangup.store(true, SeqCst);
        caller.unpark();
    }
    asked.stop.store(true, SeqCst);
    caller.unpark();
    thread::sleep(STOP_TIMEOUT);
    warn!("stopped without waiting for the disk; the next start will check the files");
    thread::sleep(LAST_LINE_TIME);
    low_level::exit(0);
}
