//! Watches a node, to say how far it is, how long is left and what it is waiting for.
//!
//! It steers two things: a download that its peers do not hold back is spread over more of them, and ranges are
//! compressed only while the processor has time for that.
//! A [`Report`] never waits for the disk: what needs the disk is done by a thread of its own.

mod disk;
mod forecast;
mod gain;
mod history;
mod limit;
mod report;

use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use larkspur_sync::Now;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use self::disk::Disk;
use self::forecast::{Forecast, JoinRates};
use self::gain::Gain;
use self::history::{History, Point};
pub use self::limit::Limit;
use self::limit::{Gauge, Sample};
pub use self::report::{Report, State};
use crate::{Backend, DataDir, Reason, Settings, Status};

/// How often the counters are read: as often as a person looks.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Watches one node until it is dropped.
pub struct Monitor {
    node: Arc<dyn Backend>,
    started: Instant,
    watch: Mutex<Watch>,
}

struct Watch {
    forecast: Forecast,
    gain: Gain,
    gauge: Gauge,
    history: History,
    disk: Disk,
}

impl Monitor {
    /// Starts watching, from the pace that an earlier process left in `datadir`.
    pub fn start(
        node: Arc<dyn Backend>,
        datadir: &DataDir,
        settings: &Settings,
    ) -> io::Result<Arc<Self>> {
        let watch = Watch {
            forecast: Forecast::resume(load_pace(&datadir.pace()).unwrap_or_default()),
            gain: Gain::default(),
            gauge: Gauge::new(settings.download_rate),
            history: History::new(),
            disk: Disk::default(),
        };
        let monitor = Arc::new(Self { node, started: Instant::now(), watch: Mutex::new(watch) });

        let cores = crate::machine::cores();
        repeat("monitor", Arc::downgrade(&monitor), move |monitor| monitor.sample(cores))?;
        let datadir = datadir.clone();
        let mut saved = monitor.watch.lock().forecast.pace();
        repeat("monitor-disk", Arc::downgrade(&monitor), move |monitor| {
            monitor.visit_disk(&datadir, &mut saved);
        })?;
        Ok(monitor)
    }

    /// What the node has to say now.
    pub fn report(&self) -> Report {
        let status = self.node.status();
        let watch = self.watch.lock();
        let limit = watch.gauge.limit().filter(|_| status.reason.is_fetching());
        let heal_gaining = watch.forecast.gaining(&status);
        let not_gaining = watch.gain.advice(&status, limit);
        let why_full = watch.disk.why_full().filter(|_| status.reason == Reason::DiskFull);
        let has_end = not_gaining.is_none();
        Report {
            state: if status.synced() { State::Synced } else { State::Syncing },
            reason: status.reason.to_string(),
            reason_code: status.reason.code().to_owned(),
            advice: why_full.or(status.reason.advice().map(str::to_owned)).or(not_gaining),
            warnings: warnings(&status, &watch.disk, heal_gaining),
            progress: watch.forecast.done(&status),
            seconds_left: watch.forecast.seconds_left(&status).filter(|_| has_end),
            seconds_left_range: watch.forecast.seconds_left_range(&status).filter(|_| has_end),
            rate: watch.gauge.verified_rate(),
            limit,
            heal_gaining,
            disk_free_bytes: watch.disk.free_bytes,
            disk_room_bytes: watch.disk.room_bytes(&status.progress),
            store_bytes: watch.disk.store.map(|store| store.bytes),
            store_limit_bytes: watch.disk.store.map(|store| store.limit_bytes),
            kept_root_number: watch.disk.store.and_then(|store| store.kept_root),
            lost_root_number: watch.disk.store.and_then(|store| store.lost_root),
            uptime_seconds: self.started.elapsed().as_secs_f64(),
            status,
        }
    }

    /// When it last read the node's counters, in seconds from its start. That is seldom while the node is
    /// synced and has little to do, and a report would then say little that is new.
    pub fn sampled_at(&self) -> Option<f64> {
        self.watch.lock().gauge.last().map(|sample| sample.seconds)
    }

    pub(crate) fn history(&self) -> Vec<Point> {
        self.watch.lock().history.points().to_vec()
    }

    fn is_at_rest(&self, seconds: f64, cpu: Duration) -> bool {
        let Ok((head, _)) = self.node.readable() else { return false };
        let age = Duration::from_millis(Now::unix_ms().saturating_sub(head.timestamp_ms));
        self.watch.lock().gauge.is_at_rest(seconds, cpu, age)
    }

    fn sample(&self, cores: f64) {
        let seconds = self.started.elapsed().as_secs_f64();
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        if self.is_at_rest(seconds, cpu) {
            return;
        }
        let status = self.node.status();
        // This reads a file for each thread, which a node that follows is spared.
        let cpu_wait = (!status.synced()).then(crate::machine::join_cpu_wait);

        let mut watch = self.watch.lock();
        let Watch { forecast, gain, gauge, history, .. } = &mut *watch;
        if let Some(last) = gauge.last() {
            forecast.observe(&last.status, &status, seconds - last.seconds);
            gain.observe(&last.status, &status, seconds - last.seconds);
        }
        history.offer(Point {
            seconds,
            verified: status.progress.verified_bytes,
            healed: status.progress.heal_bytes,
            served: status.served_bytes,
        });
        let cpu_wait_seconds = cpu_wait.map(|wait| wait.as_secs_f64() / cores);
        gauge.observe(Sample {
            seconds,
            busy_seconds: cpu.as_secs_f64() / cores,
            cores,
            cpu_wait_seconds,
            status,
        });
        let quota_bytes = gauge.peer_quota();
        let has_spare_cpu = gauge.has_spare_cpu();
        drop(watch);
        self.node.set_peer_quota(quota_bytes);
        self.node.set_has_spare_cpu(has_spare_cpu);
    }

    fn visit_disk(&self, datadir: &DataDir, saved: &mut JoinRates) {
        datadir.remove_left_scratch();
        let disk = datadir.disk();
        let free_bytes = disk.as_ref().map(|it| it.f_bavail.saturating_mul(it.f_frsize));
        // A file system that makes inodes as it needs them says that it has none.
        let lacks_inodes = disk.is_some_and(|it| it.f_files > 0 && it.f_favail == 0);
        let store = self.node.reader().and_then(|reader| reader.disk_use());
        let pace = {
            let mut watch = self.watch.lock();
            watch.disk = Disk { free_bytes, lacks_inodes, store: store.or(watch.disk.store) };
            watch.forecast.pace()
        };
        // The pace is a convenience: if it is lost, it is measured again within seconds.
        if pace != *saved && save_pace(&datadir.pace(), pace).is_ok() {
            *saved = pace;
        }
    }
}

/// Runs `step` on a new thread once a second, for as long as the monitor lives.
fn repeat(
    name: &str,
    monitor: Weak<Monitor>,
    mut step: impl FnMut(&Monitor) + Send + 'static,
) -> io::Result<()> {
    let run = move || {
        while let Some(monitor) = monitor.upgrade() {
            step(&monitor);
            drop(monitor);
            thread::sleep(crate::machine::until_next_second());
        }
    };
    thread::Builder::new().name(name.to_owned()).spawn(run)?;
    Ok(())
}

fn load_pace(path: &Path) -> Option<JoinRates> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

fn save_pace(path: &Path, pace: JoinRates) -> io::Result<()> {
    fs::write(path, serde_json::to_vec(&pace)?)
}

fn warnings(status: &Status, disk: &Disk, heal_gaining: Option<bool>) -> Vec<String> {
    let mut warnings = Vec::new();
    if let Some(headers) = status.last_equivocation {
        warnings.push(format!(
            "The validators have equivocated: {headers} cannot be in one chain. What this node \
             answers may not be the network's. Tell whoever runs the network; the log has both signed headers."
        ));
    }
    if status.voting == crate::Voting::OperatorsWord {
        warnings.push(
            "this node confirms blocks at its operator's word, with no peer to ask. Submit blocks to no \
             other node until one of its peers is back"
                .into(),
        );
    }
    warnings.extend(disk.damage_warning());
    warnings.extend(disk.warning(&status.progress));
    if status.roots_without_room > 0 {
        warnings.push(
            "Recent blocks are so large that this node holds fewer roots than --retained-roots, and \
             refuses reads and requests at the others. Raise --memory. That will not help if the \
             store is near its size limit (store_limit_bytes in /status)."
                .to_owned(),
        );
    }
    if heal_gaining == Some(false) {
        warnings.push(
            "Healing is not gaining on the chain. It needs a faster link, nearer peers, a higher \
             --download-rate, or a less busy processor or disk. `limit` in /status says which, if known."
                .to_owned(),
        );
    }
    if status.reachable == Some(false) {
        let address = status.enode.rsplit('@').next().unwrap_or_default();
        warnings.push(format!(
            "Other nodes cannot connect to this one at {address}, by TCP or by UDP. It still syncs, \
             but newcomers may not find it. Open or forward that port for both (--map-port \
             asks a home router to), or set --advertise if the address is wrong."
        ));
    }
    warnings
}
