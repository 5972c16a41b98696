//! Each fault is tried on ordinary programs, which know nothing of it.

use std::process::{Child, Output, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use tempfile::TempDir;

use super::*;

struct Machine {
    disk: Disk,
    home: TempDir,
}

impl Machine {
    fn new(rate: Option<u64>) -> Self {
        let home = TempDir::new().unwrap();
        let options = Options { rate, may_lose_power: true };
        let [data, scratch, pins] = ["data", "disk", "pins"].map(|name| home.path().join(name));
        let disk = Disk::new(&data, &scratch, &pins, options);
        Self { disk: disk.unwrap(), home }
    }

    fn start(&self, script: &str) -> Child {
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).current_dir(&self.disk.data).env("LC_ALL", "C");
        self.disk.mount(&mut shell);
        shell.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    fn try_run(&self, script: &str) -> Output {
        self.start(script).wait_with_output().unwrap()
    }

    fn run(&self, script: &str) {
        let output = self.try_run(script);
        assert!(output.status.success(), "{output:?}");
    }

    /// Each file as `name=contents`.
    fn files(&self) -> Vec<String> {
        let files = walk(&self.disk.data).unwrap().into_iter().filter(|(_, it)| it.is_file());
        let show = |(path, _): (PathBuf, _)| {
            let name = path.strip_prefix(&self.disk.data).unwrap().display();
            format!("{name}={}", fs::read_to_string(&path).unwrap())
        };
        files.map(show).collect()
    }
}

/// What is left of `script`'s work after a power cut, and what was lost.
fn after_power_cut(script: &str) -> (Vec<String>, Loss) {
    let machine = Machine::new(None);
    machine.run(script);
    let loss = machine.disk.lose_power().unwrap();
    (machine.files(), loss)
}

#[test]
fn a_power_cut_harms_no_file_that_another_node_shares() {
    let machine = Machine::new(None);
    let base = machine.home.path().join("base");
    fs::write(&base, "shared").unwrap();
    machine.run("ln ../base a; sync .");
    machine.disk.lose_power().unwrap();
    assert_eq!(fs::read_to_string(base).unwrap(), "shared");
}

#[test]
fn a_power_cut_keeps_synced_bytes_and_drops_the_rest() {
    let (files, loss) = after_power_cut("printf kept > a; sync a .; printf lost >> a");
    assert_eq!(files, ["a=kept"]);
    assert_eq!(loss, Loss { bytes: 4, ..Loss::default() });
}

#[test]
fn a_synced_file_is_lost_unless_every_folder_above_it_was_synced() {
    assert_eq!(after_power_cut("printf x > a; sync a").0, [""; 0]);
    assert_eq!(after_power_cut("mkdir d; printf x > d/a; sync d/a d").0, [""; 0]);
    assert_eq!(after_power_cut("mkdir d; printf x > d/a; sync d/a d .").0, ["d/a=x"]);
}

#[test]
fn a_synced_name_of_an_unsynced_file_leads_to_nothing() {
    assert_eq!(after_power_cut("printf x > a; sync .").0, ["a="]);
}

#[test]
fn an_unsynced_renaming_or_removal_is_undone() {
    let script = "printf old > a; printf x > b; sync a b .; printf new > c; sync c; mv c a; rm b";
    let (files, loss) = after_power_cut(script);
    assert_eq!(files, ["a=old", "b=x"]);
    assert_eq!((loss.lost_names, loss.revived_names), (1, 2));
    assert_eq!(after_power_cut(&format!("{script}; sync .")).0, ["a=new"]);
}

#[test]
fn overwritten_and_truncated_bytes_come_back() {
    let start = "printf first > a; printf second > b; printf third > c; sync a b c .";
    let (files, loss) =
        after_power_cut(&format!("{start}; printf X 1<> a; printf Y > b; truncate -s 1 c"));
    assert_eq!(files, ["a=first", "b=second", "c=third"]);
    assert_eq!(loss.reverted_files, 3);
    assert_eq!(after_power_cut(&format!("{start}; printf X 1<> a; sync a")).0[0], "a=Xirst");
}

#[test]
fn the_ledger_lets_go_of_a_file_once_its_removal_is_synced() {
    let machine = Machine::new(None);
    machine.run("printf x > a; sync a .; rm a; sync .");
    assert!(walk(&machine.disk.scratch.join("ledger/pins")).unwrap().is_empty());
}

#[test]
fn a_stalled_write_waits_and_then_goes_on() {
    let machine = Machine::new(None);
    machine.run("printf a > a");
    machine.disk.set_stalled(true).unwrap();
    let mut writer = machine.start("printf b >> a");
    while machine.disk.tally().unwrap().stalled_calls == 0 {
        assert!(writer.try_wait().unwrap().is_none(), "the write went through");
        thread::yield_now();
    }
    machine.run("cat a > ../elsewhere");
    assert_eq!(machine.files(), ["a=a"]);
    machine.disk.set_stalled(false).unwrap();
    assert!(writer.wait().unwrap().success());
    assert_eq!(machine.files(), ["a=ab"]);
}

#[test]
fn a_full_disk_tears_and_refuses_writes_until_there_is_room() {
    let machine = Machine::new(None);
    machine.run("printf a > a");
    machine.disk.set_full(true).unwrap();
    for script in ["dd if=/dev/zero bs=10000 count=1 >> a", ": > b", "mkdir c"] {
        let complaint = String::from_utf8(machine.try_run(script).stderr).unwrap();
        assert!(complaint.contains("No space left"), "{script}: {complaint}");
    }
    assert_eq!(fs::metadata(machine.disk.data.join("a")).unwrap().len(), 4096);
    assert_eq!(machine.disk.tally().unwrap().refused_calls, 4);
    machine.run("rm a");
    machine.disk.set_full(false).unwrap();
    machine.run("printf b > b");
    assert_eq!(machine.files(), ["b=b"]);
}

#[test]
fn writes_go_no_faster_than_the_rate() {
    let machine = Machine::new(Some(4_000_000));
    let start = Instant::now();
    machine.run("dd if=/dev/zero of=a bs=100000 count=10");
    assert!(start.elapsed() >= Duration::from_millis(230));
    assert_eq!(machine.disk.tally().unwrap().written_bytes, 1_000_000);
}

#[test]
fn rot_changes_sixteen_bytes_and_spares_those_who_share_the_file() {
    let machine = Machine::new(None);
    let (data, base) = (&machine.disk.data, machine.home.path().join("base"));
    fs::write(&base, [0; 1000]).unwrap();
    fs::hard_link(&base, data.join("shared")).unwrap();
    fs::write(data.join("own"), [0; 1000]).unwrap();

    let flips = rot(data, 1).unwrap();
    let changed = |path: &Path| fs::read(path).unwrap().iter().filter(|byte| **byte != 0).count();
    assert_eq!(flips.len(), 16);
    assert_eq!(changed(&data.join("shared")) + changed(&data.join("own")), 16);
    assert_ne!(changed(&data.join("shared")), 0);
    assert_eq!(changed(&base), 0);
}
