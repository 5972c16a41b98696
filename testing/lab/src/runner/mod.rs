//! Runs a scenario: one process for each node, on real sockets and disks.
//!
//! A run has four steps. `topology` says who the nodes are and which machine each is on. `local_run`
//! sets up this machine's share of them, with their folders and links. `play` starts the joiners,
//! injects the faults, and writes down what happens as this machine's `Part`. The parts of all
//! machines, often just one, make the report.
//!
//! However the lab ends, even by SIGKILL, its processes end with it and its files are removed.

mod ageing;
mod audit;
mod backup;
pub mod child;
mod comeback;
mod copy;
mod cores;
mod first_state;
mod folder;
mod heads;
mod launch;
mod local_run;
mod machines;
mod node;
mod options;
mod play;
mod process;
mod processors;
mod program;
mod relays;
pub(crate) mod schedule;
mod startup;
mod strikes;
pub(crate) mod topology;
mod transfer;
mod view;
mod watch;

use std::io;
use std::path::{Path, PathBuf};

pub use options::{Fleet, Merge, Prepare, Run, Setting, Source};

use crate::report::{Outputs, Part, Report};
use crate::{now_ms, scenario};
use local_run::{Joiners, LocalRun};

/// Why a run could not take place. What goes wrong *in* a run is in its report.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The scenario is wrong.
    #[error(transparent)]
    Scenario(#[from] scenario::Error),
    /// The command line is wrong.
    #[error("{0}")]
    Input(String),
    /// This machine failed at something.
    #[error("cannot {0}: {1}")]
    Machine(String, Box<dyn std::error::Error + Send + Sync>),
    /// The network did not come up.
    #[error("{0}")]
    NotUp(String),
    /// A signal asked the lab to stop.
    #[error("interrupted")]
    Interrupted,
}

impl Error {
    /// Whether the fault lies with what the lab was given.
    pub fn is_bad_input(&self) -> bool {
        matches!(self, Self::Scenario(_) | Self::Input(_))
    }
}

type Result<T, E = Error> = std::result::Result<T, E>;

/// Says what the lab was trying to do when something failed.
trait Context<T> {
    fn trying(self, to: impl Into<String>) -> Result<T>;

    fn at(self, verb: &str, path: &Path) -> Result<T>
    where
        Self: Sized,
    {
        self.trying(format!("{verb} {}", path.display()))
    }
}

impl<T, E: Into<Box<dyn std::error::Error + Send + Sync>>> Context<T> for Result<T, E> {
    fn trying(self, to: impl Into<String>) -> Result<T> {
        self.map_err(|error| Error::Machine(to.into(), error.into()))
    }
}

/// Runs the scenario, or this machine's share of it. Returns whether all went as expected.
pub fn run(options: &Run) -> Result<bool> {
    options.outputs.check().map_err(Error::Input)?;
    if let Some(fleet) = &options.fleet {
        return run_share(options, fleet);
    }
    let mut local_run = LocalRun::set(&options.setting, None, Joiners::Started)?;
    play::perform(&mut local_run, options.plain_copy())?;
    let folder = &mut local_run.env.launcher.folder;
    let logs = request_logs(folder.logs()).at("list", folder.logs())?;
    let report =
        Report::merge(std::slice::from_ref(&local_run.part), &logs).trying("make the report")?;
    folder.finished();
    present(&report, &options.outputs)
}

/// Runs this machine's share, or what is left of it, and writes its part.
fn run_share(options: &Run, fleet: &Fleet) -> Result<bool> {
    let identity = local_run::identity(&options.setting, Some(fleet))?;
    let done = options.outputs.read_part().filter(|part| part.finished && part.run == identity);
    if let Some(part) = done.filter(|part| part.machine == fleet.index) {
        println!("{part}");
        return Ok(part.is_sound());
    }
    let mut local_run = LocalRun::set(&options.setting, Some(fleet), Joiners::Started)?;
    let ended = play::perform(&mut local_run, options.plain_copy());
    // The chain must have made its last root before its log is saved.
    local_run.halt();
    local_run.save()?;
    options.outputs.write_part(&local_run.part).trying("write the part")?;
    match ended {
        Ok(()) => local_run.env.launcher.folder.finished(),
        Err(Error::Interrupted) => eprintln!("Interrupted. The same command goes on from here."),
        Err(error) => return Err(error),
    }
    println!("{}", local_run.part);
    Ok(local_run.part.is_sound())
}

fn present(report: &Report, outputs: &Outputs) -> Result<bool> {
    outputs.write(report).trying("write the report")?;
    println!("{report}");
    Ok(report.ok)
}

/// Starts the chain and the peers, and keeps them until a signal comes.
pub fn up(setting: &Setting) -> Result<()> {
    if setting.dir.is_none() {
        return Err(Error::Input("--dir is needed: network.toml is written there".into()));
    }
    match LocalRun::set(setting, None, Joiners::LeftOut)
        .and_then(|mut local_run| play::stand_by(&mut local_run))
    {
        Err(Error::Interrupted) => Ok(()),
        ended => ended,
    }
}

/// Generates the scenario's first state into a cache, unless it is there already.
pub fn prepare(options: &Prepare) -> Result<()> {
    first_state::CacheEntry::new(&options.cache, &options.source.load()?).fill()
}

/// Makes one report of the parts that the machines of a run wrote. Returns whether all went as
/// expected.
pub fn merge(options: &Merge) -> Result<bool> {
    options.outputs.check().map_err(Error::Input)?;
    let mut parts = Vec::new();
    for path in &options.parts {
        match Part::load(path) {
            Ok(part) => parts.push(part),
            Err(error) => eprintln!("{} counts as missing: {error}", path.display()),
        }
    }
    let mut logs = Vec::new();
    for folder in &options.request_logs {
        logs.extend(request_logs(folder).at("list", folder)?);
    }
    let report = Report::merge(&parts, &logs).map_err(|error| Error::Input(error.to_string()))?;
    present(&report, &options.outputs)
}

fn request_logs(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = folder.read_dir()?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|ending| ending == launch::REQUEST_LOG));
    Ok(paths)
}
