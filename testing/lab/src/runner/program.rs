//! The builds of the node that a run uses: the lab's own, and each that a group names as `program`.
//!
//! Nothing is assumed of another build but its documented commands. It is asked which flags it
//! knows, and it writes and audits its own stores.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::process::Command;

use super::{Error, Result, Setting};
use crate::scenario::Scenario;

/// One build.
pub(super) struct Program {
    pub(super) path: PathBuf,
    /// The flags of its `run`.
    flags: HashSet<String>,
}

impl Program {
    fn at(path: PathBuf) -> Result<Self, String> {
        let help = help(&path, &[])?;
        let words = help.split(|c: char| !c.is_ascii_alphanumeric() && c != '-');
        let flags = words.filter(|word| word.starts_with("--")).map(String::from).collect();
        let program = Self { path, flags };
        if !program.knows("--datadir") {
            return Err(format!("{} is not a build of larkspur", program.path.display()));
        }
        Ok(program)
    }

    pub(super) fn knows(&self, flag: &str) -> bool {
        self.flags.contains(flag)
    }
}

/// What `run --help` prints after these `args`, or else the first line of the complaint about them.
fn help(program: &Path, args: &[String]) -> Result<String, String> {
    let output = Command::new(program).arg("run").args(args).arg("--help").output();
    let output = output.map_err(|error| format!("cannot run {}: {error}", program.display()))?;
    if output.status.success() {
        return Ok(String::from_utf8_lossy(&output.stdout).into());
    }
    let complaint = String::from_utf8_lossy(&output.stderr);
    Err(format!("{} says {:?}", program.display(), complaint.lines().next().unwrap_or_default()))
}

/// All builds of a run.
pub(super) struct Programs {
    pub(super) own: Program,
    /// By what the scenario calls them.
    others: BTreeMap<PathBuf, Program>,
}

impl Programs {
    /// Finds them, and checks that each takes the `args` of its groups.
    pub(super) fn find(setting: &Setting, lab: &Path, scenario: &Scenario) -> Result<Self> {
        let own = Program::at(setting.larkspur(lab)?);
        let own = own.map_err(|why| Error::Input(format!("--larkspur: {why}")))?;
        let mut programs = Self { own, others: BTreeMap::new() };
        for (index, group) in scenario.peers.iter().enumerate() {
            let table = format!("peers[{index}]");
            programs.add(setting, &table, group.program.as_deref(), &group.args)?;
        }
        for (index, group) in scenario.joiners.iter().enumerate() {
            let table = format!("joiners[{index}]");
            programs.add(setting, &table, group.program.as_deref(), &group.args)?;
        }
        Ok(programs)
    }

    fn add(
        &mut self,
        setting: &Setting,
        table: &str,
        name: Option<&Path>,
        args: &[String],
    ) -> Result<()> {
        let refuse = |key: &str, why: String| Error::Input(format!("{table}.{key}: {why}"));
        if let Some(name) = name {
            let program = setting.source.find(name).and_then(Program::at);
            self.others.insert(name.into(), program.map_err(|why| refuse("program", why))?);
        }
        if !args.is_empty() {
            help(&self.get(name).path, args).map_err(|why| refuse("args", why))?;
        }
        Ok(())
    }

    /// The build that a group of the scenario names, or else the lab's own.
    pub(super) fn get(&self, name: Option<&Path>) -> &Program {
        name.map_or(&self.own, |name| &self.others[name])
    }
}
