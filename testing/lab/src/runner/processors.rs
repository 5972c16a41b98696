//! What the kernel says of this machine's cores, and of a process's threads.

use std::fs;

use crate::report::{Processors, Seconds};

pub(super) fn of_machine() -> Processors {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let ticks: Vec<u64> = stat.split_whitespace().skip(1).map_while(|it| it.parse().ok()).collect();
    let [user, nice, system, idle, iowait, irq, softirq, steal, ..] = ticks[..] else {
        return Processors::default();
    };
    let seconds = |ticks: u64| ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
    Processors {
        programs: seconds(user + nice),
        kernel: seconds(system + irq + softirq),
        disk: seconds(iowait),
        withheld: seconds(steal),
        idle: seconds(idle),
    }
}

/// The processor time of the living threads, by their names. Those of a pool count as one.
pub(super) fn of_threads(process_id: u32) -> Seconds {
    let mut seconds = Seconds::default();
    for task in fs::read_dir(format!("/proc/{process_id}/task")).into_iter().flatten().flatten() {
        let read = |file| fs::read_to_string(task.path().join(file)).unwrap_or_default();
        let nanos = read("schedstat").split(' ').next().and_then(|it| it.parse::<f64>().ok());
        let name = read("comm");
        let pool = name.trim_end_matches(|it: char| it.is_ascii_digit() || "-\n".contains(it));
        seconds.add(pool, nanos.unwrap_or(0.0) / 1e9);
    }
    seconds
}
