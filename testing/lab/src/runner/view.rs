//! What the lab shows while it runs: bars on a terminal, and otherwise a line every few seconds.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use indicatif::{HumanCount, MultiProgress, ProgressBar, ProgressStyle};
use larkspur::units::size;
use larkspur_state::FirstState;

use super::node::Node;
use super::now_ms;
use crate::report::Record;

/// Without a terminal: often enough to see progress, and seldom enough to read.
const LINE_INTERVAL_MS: u64 = 5_000;
/// Only the joiners that are furthest behind get a bar, so that all fit a small terminal.
const MAX_BARS: usize = 12;
/// The rate shown is the mean over this long, which evens out whole replies.
const RATE_WINDOW_MS: u64 = 2_000;
const BAR_STEPS: u64 = 1_000;

fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("a fixed template").progress_chars("━╸─")
}

/// The progress of generating the first state.
pub(super) struct Generation {
    bar: ProgressBar,
    what: String,
    total: u64,
    next_line_ms: AtomicU64,
}

impl Generation {
    pub(super) fn start(what: String, total: u64) -> Self {
        let template = "{msg} {bar:30.green/dim} {percent:>3}%  {eta} left";
        let bar = ProgressBar::new(total).with_style(style(template)).with_message(what.clone());
        Self { bar, what, total, next_line_ms: AtomicU64::new(now_ms() + LINE_INTERVAL_MS) }
    }

    pub(super) fn show(&self, done: u64) {
        self.bar.set_position(done);
        if self.bar.is_hidden() && now_ms() >= self.next_line_ms.load(Relaxed) {
            self.next_line_ms.store(now_ms() + LINE_INTERVAL_MS, Relaxed);
            eprintln!("{}: {}%", self.what, done * 100 / self.total.max(1));
        }
    }

    pub(super) fn end(&self) {
        self.bar.finish_and_clear();
    }

    pub(super) fn finish(&self, first_state: &FirstState) {
        self.end();
        let (leaves, seconds) = (HumanCount(first_state.leaves), self.bar.elapsed().as_secs_f64());
        eprintln!("Generated {leaves} leaves, {}, in {seconds:.1} s", size(first_state.flat_bytes));
    }
}

/// The live view of a run.
pub(super) struct View {
    screen: MultiProgress,
    /// A summary, and then joiners.
    bars: Vec<ProgressBar>,
    clock_ms: Option<u64>,
    next_line_ms: u64,
    /// The bytes that all joiners had received, at recent times.
    received: VecDeque<(u64, u64)>,
}

impl View {
    pub(super) fn new() -> Self {
        let (screen, received) = (MultiProgress::new(), VecDeque::new());
        Self { screen, bars: Vec::new(), clock_ms: None, next_line_ms: 0, received }
    }

    pub(super) fn start_clock(&mut self, clock_ms: u64) {
        self.clock_ms = Some(clock_ms);
        self.next_line_ms = clock_ms + LINE_INTERVAL_MS;
    }

    pub(super) fn has_clock(&self) -> bool {
        self.clock_ms.is_some()
    }

    /// Prints a line that stays.
    pub(super) fn say(&self, text: &str) {
        self.screen.suspend(|| eprintln!("{}{text}", self.time()));
    }

    pub(super) fn fault(&self, what: &str, effect: Option<&str>) {
        self.say(&effect.map_or(what.into(), |effect| format!("{what} ({effect})")));
    }

    pub(super) fn arrived(&self, record: &Record) {
        if let (Some(joined), Some(seconds)) = (&record.joined, record.join_seconds()) {
            let (name, number) = (&record.name, joined.number);
            self.say(&format!("{name} is synced at block {number}, after {seconds:.1} s"));
        }
    }

    pub(super) fn show(&mut self, nodes: &[Node]) {
        let summary = self.summary(nodes);
        let joining = nodes.iter().filter(|node| {
            node.member.is_joiner() && node.record.starts > 0 && node.record.joined.is_none()
        });
        let mut joining: Vec<_> = joining.collect();
        if let [only] = joining[..] {
            self.note_pivot(&only.record);
        }
        joining.sort_by(|a, b| a.done.total_cmp(&b.done));
        joining.truncate(MAX_BARS);
        if !self.screen.is_hidden() {
            joining.sort_by_key(|node| node.member.place);
            self.draw(summary, &joining);
        } else if now_ms() >= self.next_line_ms {
            self.next_line_ms = now_ms() + LINE_INTERVAL_MS;
            self.say(&joining.first().map_or(summary.clone(), |node| {
                format!(
                    "{summary}; {} {:.0}%, {}",
                    node.member.name,
                    node.done * 100.0,
                    state(node)
                )
            }));
        }
    }

    fn note_pivot(&self, record: &Record) {
        if let [.., before, now] = record.samples[..]
            && before.pivots == 1
            && now.pivots > 1
        {
            self.say(&format!("{} leaves its first pivot for a newer root", record.name));
        }
    }

    /// Takes the bars away.
    pub(super) fn clear(&mut self) {
        self.bars.drain(..).for_each(|bar| bar.finish_and_clear());
    }

    fn draw(&mut self, summary: String, joining: &[&Node]) {
        for bar in self.bars.drain(self.bars.len().min(joining.len() + 1)..) {
            bar.finish_and_clear();
        }
        while self.bars.len() <= joining.len() {
            let joiner = "{prefix:>9} {bar:24.green/dim} {percent:>3}%  {wide_msg}";
            let template = if self.bars.is_empty() { "{wide_msg:.bold}" } else { joiner };
            self.bars
                .push(self.screen.add(ProgressBar::new(BAR_STEPS).with_style(style(template))));
        }
        self.bars[0].set_message(self.time() + &summary);
        for (bar, node) in self.bars[1..].iter().zip(joining) {
            bar.set_prefix(node.member.name.clone());
            bar.set_position((node.done * BAR_STEPS as f64) as u64);
            bar.set_message(state(node));
        }
    }

    fn summary(&mut self, nodes: &[Node]) -> String {
        let joiners: Vec<_> = nodes.iter().filter(|node| node.member.is_joiner()).collect();
        let synced = joiners.iter().filter(|node| node.record.joined.is_some()).count();
        let now = (now_ms(), joiners.iter().map(|node| node.record.figures.bytes_in).sum::<u64>());
        self.received.retain(|(at_ms, _)| at_ms + RATE_WINDOW_MS >= now.0);
        let then = self.received.front().copied().unwrap_or(now);
        self.received.push_back(now);
        let mbit = (now.1 - then.1) as f64 / 125.0 / now.0.saturating_sub(then.0).max(1) as f64;

        let head = nodes.iter().filter_map(|node| node.observation()?.number).max();
        let head = head.map_or(String::new(), |number| format!("block {number}, "));
        if joiners.is_empty() {
            let up = nodes.iter().filter(|node| node.running.is_some()).count();
            return format!("{head}{up} of {} nodes up", nodes.len());
        }
        format!("{head}{synced} of {} synced, {mbit:.1} Mbit/s", joiners.len())
    }

    fn time(&self) -> String {
        let seconds = |clock_ms| now_ms().saturating_sub(clock_ms) as f64 / 1e3;
        self.clock_ms.map_or(String::new(), |clock_ms| format!("{:>6.1} s  ", seconds(clock_ms)))
    }
}

/// What a joiner is doing, or what is being done to it.
fn state(node: &Node) -> String {
    let doing = match node.faults.last() {
        Some(fault) => format!("under {fault}"),
        None => node.observation().map_or("starting".into(), |observation| observation.reason),
    };
    format!("pivots {}, {doing}", node.record.figures.pivots)
}
