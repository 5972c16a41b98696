//! How a running node shows its progress: bars on a terminal, and otherwise lines in the log.

use std::io::{self, IsTerminal};
use std::time::{Duration, Instant};

use console::{Term, truncate_str};
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use larkspur::{Phase, Report, State, units};
use tracing::{info, warn};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use crate::screen::{Bars, Screen};

/// Between lines while syncing: often enough to see it move.
const SYNCING_INTERVAL: Duration = Duration::from_secs(3);

/// Between lines while synced, and between repeats of advice: only a sign of life.
const QUIET_INTERVAL: Duration = Duration::from_secs(60);

/// Every node starts without peers or a root, so advice is held back for this long.
const GRACE_SECONDS: f64 = 10.0;

/// The steps of a bar, and the width of one, which with its text fits 80 columns.
pub(crate) const STEPS: f64 = 1_000.0;
const WIDTH: usize = 30;

/// What the log says, and in which form.
#[derive(clap::Args)]
pub(crate) struct Logging {
    /// How much to log
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    #[arg(value_parser = ["error", "warn", "info", "debug", "trace"])]
    log_level: String,

    /// Log one JSON object a line, and draw no progress bars
    #[arg(long)]
    log_json: bool,
}

/// Standard error, shared by the log and the bars.
pub(crate) struct Display {
    screen: Screen,
    has_bars: bool,
    json: bool,
    /// When the last line was logged, and the reason in it.
    logged: Option<(Instant, String)>,
    /// The advice and the number of warnings that were last logged, and when.
    troubles: (Option<String>, usize),
    warned_at: Instant,
}

impl Display {
    /// Takes over standard error, and sends the log there.
    pub(crate) fn start(logging: &Logging) -> io::Result<Self> {
        let level: LevelFilter = logging.log_level.parse().expect("the flag allows only levels");
        let terminal = io::stderr().is_terminal() && !logging.log_json;
        let bar =
            if terminal { bar("{prefix:.bold}\n{wide_bar:.blue/dim}\n{msg}") } else { hidden() };
        // Libraries say much of what peers do wrong, which is routine here. A bad certificate is
        // logged once as the root source's failure, and not again for every call.
        let filter = Targets::new()
            .with_default(LevelFilter::ERROR)
            .with_target("rustls_platform_verifier", LevelFilter::OFF)
            .with_target("larkspur", level);
        let has_bars = !bar.is_hidden();
        let screen = Screen::start(bar)?;
        let writer = screen.clone();
        let log = tracing_subscriber::fmt::layer()
            .with_target(false)
            .log_internal_errors(false)
            .with_writer(move || writer.clone());
        let subscriber = tracing_subscriber::registry().with(filter);
        if logging.log_json {
            subscriber.with(log.json().flatten_event(true)).init();
        } else {
            subscriber.with(log.with_ansi(terminal)).init();
        }
        Ok(Self {
            screen,
            has_bars,
            json: logging.log_json,
            logged: None,
            troubles: (None, 0),
            warned_at: Instant::now(),
        })
    }

    pub(crate) fn has_bars(&self) -> bool {
        self.has_bars
    }

    pub(crate) fn show(&mut self, report: &Report) {
        if self.has_bars {
            self.screen.draw(Bars {
                headline: fit(&report.headline()),
                details: fit(&details(report)),
                position: (report.progress * STEPS) as u64,
            });
        }

        let moving = report.state == State::Syncing && !self.has_bars;
        let interval = if moving { SYNCING_INTERVAL } else { QUIET_INTERVAL };
        let reason_changed =
            self.logged.as_ref().is_none_or(|(_, reason)| *reason != report.reason_code);
        if reason_changed || self.logged.as_ref().is_some_and(|(at, _)| at.elapsed() >= interval) {
            self.log(report);
            self.logged = Some((Instant::now(), report.reason_code.clone()));
        }
        if !reason_changed {
            self.warn(report);
        }
    }

    /// Logs advice and warnings when they are new, and now and then again.
    fn warn(&mut self, report: &Report) {
        let advice =
            if report.uptime_seconds > GRACE_SECONDS { report.advice.clone() } else { None };
        // A warning's figures change all the time, so warnings are only counted.
        let count = report.warnings.len();
        let (last_advice, last_count) = &self.troubles;
        let are_all_due = count != *last_count || self.warned_at.elapsed() >= QUIET_INTERVAL;
        if let Some(text) = advice.as_ref().filter(|_| are_all_due || advice != *last_advice) {
            warn!("{text}");
        }
        if are_all_due {
            report.warnings.iter().for_each(|warning| warn!("{warning}"));
            self.warned_at = Instant::now();
        }
        self.troubles = (advice, count);
    }

    fn log(&self, report: &Report) {
        if !self.json {
            return info!("{report}");
        }
        info!(
            state = if report.state == State::Synced { "synced" } else { "syncing" },
            reason = report.reason_code,
            progress = report.progress,
            seconds_left = report.seconds_left,
            rate = report.rate,
            limit = report.limit.map(|limit| limit.to_string()),
            number = report.status.number,
            accounts = report.status.progress.verified_accounts,
            slots = report.status.progress.verified_slots,
            peers = report.status.peers.len(),
            "{report}"
        );
    }
}

impl Drop for Display {
    fn drop(&mut self) {
        self.screen.close();
    }
}

/// A bar of [`STEPS`] steps on standard error, which is drawn only if that is a terminal.
pub(crate) fn bar(template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates are well formed");
    ProgressBar::new(STEPS as u64).with_style(style.progress_chars("━━─"))
}

fn hidden() -> ProgressBar {
    ProgressBar::with_draw_target(None, ProgressDrawTarget::hidden())
}

/// Cuts each line to the terminal's width. Only a reason can be over 80 columns, and the log has all of it.
fn fit(text: &str) -> String {
    let columns = Term::stderr().size().1.into();
    text.lines().map(|line| truncate_str(line, columns, "…")).collect::<Vec<_>>().join("\n")
}

/// The lines under the bar: the pace, counts, then a small bar for each large storage tree or for the heal pass.
fn details(report: &Report) -> String {
    let status = &report.status;
    let progress = &report.status.progress;
    let stored = progress.stored_bytes.map_or("?".into(), units::size);
    let [healed, served] = [progress.heal_bytes, status.served_bytes].map(units::size);
    let pivots = progress.pivots;
    let lies = status.lies;
    let mut text = String::new();
    if let Some(pace) = report.pace() {
        text += &format!("{pace}\n");
    }
    if report.state == State::Syncing {
        text += &format!("{}\n", report.downloaded());
    }
    text += &format!(
        "stored {stored} · healed {healed} · served {served} · pivots {pivots} · lies {lies}"
    );
    let mut add = |name: String, share: f64, note: String| {
        let filled = "━".repeat((share.clamp(0.0, 1.0) * WIDTH as f64) as usize);
        text += &format!("\n{name:<18}{filled:─<WIDTH$} {:>3.0}% {note}", share * 100.0);
    };
    for giant in progress.giants.iter().take(3) {
        let name = format!("storage {:.8}", giant.account.to_string());
        add(name, giant.done.into(), format!("of {}", units::size(giant.bytes)));
    }
    if progress.phase == Phase::Heal {
        let pending = format!("{} nodes pending", progress.heal_pending);
        add(format!("heal pass {}", progress.heal_passes), progress.heal_share, pending);
    }
    text
}
