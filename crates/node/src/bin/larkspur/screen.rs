//! A running node's standard error, which one thread of its own writes.
//!
//! Ctrl-S, a pager, a log collector or a stalled disk can block that thread for ever. All others only
//! add to its queue, and what finds no room there is dropped. The log says later how many lines were.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use indicatif::ProgressBar;
use tracing::warn;

/// About a megabyte of ordinary lines, which at the usual level is hours of the log.
const QUEUE_LINES: usize = 4_096;

/// How long a process that is ending waits for its last lines to be written.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// What the bars show.
pub(crate) struct Bars {
    pub headline: String,
    pub details: String,
    pub position: u64,
}

enum Item {
    Line(Vec<u8>),
    Bars(Bars),
    /// Clears the bars, and is dropped when all before it has been written.
    Close(Sender<()>),
}

/// The way to that thread. Each write is one line of the log.
#[derive(Clone)]
pub(crate) struct Screen {
    queue: Sender<Item>,
    dropped_lines: Arc<AtomicU64>,
}

impl Screen {
    /// Lines go above `bar`, which nobody else may touch.
    pub(crate) fn start(bar: ProgressBar) -> io::Result<Self> {
        let (queue, items) = crossbeam_channel::bounded(QUEUE_LINES);
        let screen = Self { queue, dropped_lines: Arc::default() };
        let dropped_lines = screen.dropped_lines.clone();
        thread::Builder::new()
            .name("log".into())
            .spawn(move || write_items(&items, &bar, &dropped_lines))?;
        Ok(screen)
    }

    /// Bars are soon out of date, so they take no room from lines that wait.
    pub(crate) fn draw(&self, bars: Bars) {
        if self.queue.is_empty() {
            self.queue.try_send(Item::Bars(bars)).ok();
        }
    }

    /// Takes the bars away, and waits a moment for the lines so far to be written.
    pub(crate) fn close(&self) {
        let (done, is_done) = crossbeam_channel::bounded(0);
        if self.queue.send_timeout(Item::Close(done), CLOSE_TIMEOUT).is_ok() {
            is_done.recv_timeout(CLOSE_TIMEOUT).ok();
        }
    }
}

impl Write for Screen {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.queue.try_send(Item::Line(line.to_vec())).is_err() {
            self.dropped_lines.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_items(items: &Receiver<Item>, bar: &ProgressBar, dropped_lines: &AtomicU64) {
    for item in items {
        match item {
            Item::Line(line) => _ = bar.suspend(|| io::stderr().write_all(&line)),
            Item::Bars(Bars { headline, details, position }) => {
                bar.set_prefix(headline);
                bar.set_message(details);
                bar.set_position(position);
            }
            Item::Close(done) => {
                bar.finish_and_clear();
                drop(done);
            }
        }
        if items.is_empty() && dropped_lines.load(Relaxed) > 0 {
            let lines = dropped_lines.swap(0, Relaxed);
            warn!("{lines} lines of the log were dropped, as standard error did not take them");
        }
    }
}
