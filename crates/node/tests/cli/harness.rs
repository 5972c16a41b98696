//! Runs the real binary in a temporary folder.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use alloy_primitives::Bytes;
use larkspur_chain::SignedHeader;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

/// Only a test that fails waits this long.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);

/// Names a peer whose URL leads into discovery, as an operator's does. The URL follows without a space.
pub(crate) const PLAIN_PEER: &str = "LARKSPUR_PEER=";

/// A folder with `network.toml` in it.
pub(crate) struct Place(tempfile::TempDir);

impl Place {
    pub(crate) fn new() -> Self {
        let place = Self(tempfile::tempdir().unwrap());
        place.write("network.toml", &crate::common::network().to_toml());
        place
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub(crate) fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    /// Lets the two first validators sign any number again.
    pub(crate) fn forget_what_was_signed(&self) {
        for key in ["a.key", "b.key"] {
            if fs::remove_file(self.path(&format!("{key}.signed"))).is_ok() {
                self.output(&format!("key record {key} --last-signed 0"));
            }
        }
    }

    /// The command `line`, which a key must refuse, with the flag and hash that the refusal ends with.
    pub(crate) fn with_consent(&self, line: &str, flag: &str) -> String {
        let refused = self.command(line).output().unwrap();
        let said = String::from_utf8(refused.stderr).unwrap();
        assert!(!refused.status.success() && refused.stdout.is_empty(), "{said}");
        format!("{line} {flag} {}", said.rsplit_once(flag).expect(&said).1.trim())
    }

    /// The command that has the node in `datadir` go on from block `number`, with its present ticket.
    pub(crate) fn go_on_line(&self, datadir: &str, number: u64) -> String {
        let line = format!("go-on --datadir {datadir} --from {number}");
        let asked = self.command(&line).output().unwrap();
        let said = String::from_utf8(asked.stderr).unwrap();
        assert!(!asked.status.success(), "{said}");
        format!("{line} --ticket {}", said.split_once("--ticket ").expect(&said).1.trim())
    }

    /// Gives that node its operator's word.
    pub(crate) fn go_on(&self, datadir: &str, number: u64) {
        self.output(&self.go_on_line(datadir, number));
    }

    /// Flips one bit in the largest file of pages under `name`, and removes that file's parity.
    pub(crate) fn flip_a_bit(&self, name: &str) {
        lose_parity(&self.flip_a_bit_under_parity(name));
    }

    /// Flips one bit in the largest file of pages under `name`, and returns that file.
    pub(crate) fn flip_a_bit_under_parity(&self, name: &str) -> PathBuf {
        let mut logs = files(&self.path(name));
        logs.retain(|path, _| path.extension() == Some("log".as_ref()));
        let (path, mut bytes) = logs.into_iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        fs::write(&path, bytes).unwrap();
        path
    }

    /// `larkspur` with the words of `line`. Of those, `NAME=value` goes to the environment.
    ///
    /// The URL after `--peer` leads no further into discovery, so that nodes have only the peers that a test names.
    pub(crate) fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
        command.current_dir(self.0.path()).env_clear();
        let mut is_peer = false;
        for word in line.split_whitespace() {
            match word.split_once('=') {
                Some(_) if is_peer => command.arg(word),
                Some((name, value)) => command.env(name, value),
                None if is_peer && word.starts_with("enode://") => {
                    command.arg(word.replace(',', "?discport=0,") + "?discport=0")
                }
                None => command.arg(word),
            };
            is_peer = word == "--peer";
        }
        command
    }

    /// Runs `line`, which must succeed, and returns what it printed.
    pub(crate) fn output(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Runs `line`, which must exit with `code` and one message that has all of `words`.
    pub(crate) fn refuses(&self, line: &str, code: i32, words: &[&str]) {
        let output = self.command(line).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(code), "{line}: {message}");
        assert_eq!(message.matches("error: ").count(), 1, "{line}: {message}");
        assert!(words.iter().all(|word| message.contains(word)), "{line}: {message}");
    }

    /// Starts a node with `line`, and waits until it says where it serves HTTP.
    pub(crate) fn start(&self, line: &str) -> Running {
        let mut child =
            self.command(line).arg("--log-json").stderr(Stdio::piped()).spawn().unwrap();
        let mut log = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
        let logged = Arc::<Mutex<String>>::default();
        let http = log.find_map(|line| {
            logged.lock().push_str(&line);
            let entry: Value = serde_json::from_str(&line).expect(&line);
            address_in(entry["message"].as_str()?)
        });
        let copy = logged.clone();
        let keep = move |line: String| {
            eprintln!("{line}");
            copy.lock().push_str(&line);
        };
        thread::spawn(move || log.for_each(keep));
        Running { child, logged, http: http.expect("the node ended before it served") }
    }

    /// Starts a node in the folder `data` with `command`, whose log is not read, and waits until it
    /// can be found there.
    pub(crate) fn start_unheard(&self, mut command: Command) -> Running {
        let child = command.spawn().unwrap();
        let mut node = Running { child, logged: Arc::default(), http: ([0; 4], 0).into() };
        wait_until("it can be found", || {
            let status = self.command("status --datadir data").output().unwrap().status;
            status.success()
        });
        let names = fs::read_dir(self.path("data")).unwrap().map(|it| it.unwrap().file_name());
        let mut found = names.flat_map(|name| name.to_str()?.strip_prefix("http@")?.parse().ok());
        node.http = found.next().unwrap();
        node
    }

    /// Starts a node with `line` that is to serve HTTP on `http`, and waits only until that port is open.
    pub(crate) fn start_on(&self, line: &str, http: SocketAddr) -> Running {
        let child = self.command(line).spawn().unwrap();
        let node = Running { child, logged: Arc::default(), http };
        wait_until("its port is open", || TcpStream::connect(http).is_ok());
        node
    }

    /// Runs `larkspur pin` with `line`, and waits until it says where it serves HTTP.
    pub(crate) fn pin(&self, line: &str) -> Running {
        let mut child = self.command(line).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        let http = lines.find_map(|line| address_in(&line)).expect("it ended before it served");
        Running { child, logged: Arc::default(), http }
    }
}

pub(crate) fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "never saw: {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// For a scenario that races one of the node's own deadlines, which a busy machine can make it miss. `is_in_time`
/// must assert all that holds either way. At most one try may be late, and two must be in time.
pub(crate) fn assert_in_time_twice(what: &str, mut is_in_time: impl FnMut() -> bool) {
    let (mut in_time, mut late) = (0, 0);
    while in_time < 2 {
        if is_in_time() {
            in_time += 1;
        } else {
            late += 1;
        }
        assert!(late <= 1, "{what} was late in {late} of {} tries", in_time + late);
    }
    println!("{what} was late in {late} tries");
}

/// A stream to which nothing more can be written until its other end, the first, is read.
pub(crate) fn blocked_stream() -> (UnixStream, OwnedFd) {
    let (unread, stream) = UnixStream::pair().unwrap();
    stream.set_nonblocking(true).unwrap();
    while (&stream).write(&[b'\n'; 1024]).is_ok() {}
    stream.set_nonblocking(false).unwrap();
    (unread, stream.into())
}

fn address_in(line: &str) -> Option<SocketAddr> {
    line.split_once("http://")?.1.trim_end_matches('/').parse().ok()
}

/// A node, which is killed when this is dropped.
pub(crate) struct Running {
    child: Child,
    logged: Arc<Mutex<String>>,
    pub http: SocketAddr,
}

impl Running {
    pub(crate) fn status(&self) -> Value {
        let mut response = agent().get(format!("http://{}/status", self.http)).call().unwrap();
        response.body_mut().read_json().unwrap()
    }

    /// Its `/status`, once that has this `reason_code`.
    pub(crate) fn wait_for(&self, reason: &str) -> Value {
        self.wait_until(reason, |status| status["reason_code"] == reason)
    }

    /// All that it has logged so far.
    pub(crate) fn log(&self) -> String {
        self.logged.lock().clone()
    }

    pub(crate) fn wait_for_log(&self, words: &str) {
        self.wait_until(words, |_| self.logged.lock().contains(words));
    }

    /// Its `/status`, once that `holds`.
    pub(crate) fn wait_until(&self, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let status = self.status();
            if holds(&status) {
                return status;
            }
            assert!(Instant::now() < deadline, "never saw: {what}\n{status}");
            thread::sleep(Duration::from_millis(20));
        }
    }

    pub(crate) fn enode(&self) -> String {
        self.status()["enode"].as_str().unwrap().to_owned()
    }

    /// Waits until it is synced at block `number`.
    pub(crate) fn wait_for_block(&self, number: u64) -> Value {
        let is_there = |status: &Value| status["state"] == "synced" && status["number"] == number;
        self.wait_until(&format!("block {number}"), is_there)
    }

    pub(crate) fn metrics(&self) -> String {
        let mut response = agent().get(format!("http://{}/metrics", self.http)).call().unwrap();
        response.body_mut().read_to_string().unwrap()
    }

    /// The status code of a GET.
    pub(crate) fn get(&self, path: &str) -> u16 {
        match agent().get(format!("http://{}{path}", self.http)).call() {
            Err(ureq::Error::StatusCode(code)) => code,
            response => response.unwrap().status().as_u16(),
        }
    }

    pub(crate) fn call(&self, method: &str, params: Value) -> Value {
        let call = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let mut response = agent().post(format!("http://{}/", self.http)).send_json(call).unwrap();
        response.body_mut().with_config().limit(u64::MAX).read_json().unwrap()
    }

    pub(crate) fn submit(&self, header: &SignedHeader, block: &Bytes) -> Value {
        self.call("larkspur_submitBlock", json!([Bytes::from(alloy_rlp::encode(header)), block]))
    }

    pub(crate) fn pid(&self) -> u32 {
        self.child.id()
    }

    pub(crate) fn peak_memory_mib(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.child.id())).unwrap();
        let kib = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
        kib.unwrap().parse::<u64>().unwrap() >> 10
    }

    /// How often its serving threads have slept: those with the process's own priority, and the nicer ones.
    pub(crate) fn sleeps_of_servers(&self) -> [u64; 2] {
        let niceness = |task: &Path| {
            let stat = fs::read_to_string(task.join("stat")).unwrap();
            stat.rsplit(") ").next().unwrap().split(' ').nth(16).unwrap().to_owned()
        };
        let process = PathBuf::from(format!("/proc/{}", self.child.id()));
        let mut sleeps = [0; 2];
        for task in fs::read_dir(process.join("task")).unwrap().map(|it| it.unwrap().path()) {
            let status = fs::read_to_string(task.join("status")).unwrap_or_default();
            if status.starts_with("Name:\tserver\n") {
                let mut words =
                    status.split_whitespace().skip_while(|it| *it != "voluntary_ctxt_switches:");
                let is_nicer = niceness(&task) != niceness(&process);
                sleeps[usize::from(is_nicer)] += words.nth(1).unwrap().parse::<u64>().unwrap();
            }
        }
        sleeps
    }

    pub(crate) fn open_sockets(&self) -> usize {
        let open = fs::read_dir(format!("/proc/{}/fd", self.child.id())).unwrap();
        let targets = open.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
        targets.filter(|target| target.to_string_lossy().starts_with("socket:")).count()
    }

    pub(crate) fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Sends SIGTERM, on which it must exit with success.
    pub(crate) fn stop(self) {
        self.signal(Signal::TERM);
        self.wait_for_exit();
    }

    /// It must exit with success.
    pub(crate) fn wait_for_exit(mut self) {
        wait_until("it has ended", || self.child.try_wait().unwrap().is_some());
        assert!(self.child.wait().unwrap().success());
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

fn agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).build().into()
}

/// Every file under `dir`, with its bytes.
pub(crate) fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| match fs::read(&path) {
            Ok(bytes) => [(path, bytes)].into(),
            Err(_) => files(&path),
        })
        .collect()
}

/// Says that a test is left out, and what it `needs`.
pub(crate) fn skip(needs: &str) {
    // Straight to the terminal, since a passing test's output is hidden.
    std::io::stderr().write_all(format!("SKIPPED, as it needs {needs}\n").as_bytes()).unwrap();
}

/// Removes the parity of a store's file, so that harm to that file reaches the store's recovery.
pub(crate) fn lose_parity(file: &Path) {
    for extension in ["parity", "parity.a", "parity.b", "parity.next"] {
        fs::remove_file(file.with_added_extension(extension)).ok();
    }
}
