//! Gives the nodes of this machine the volumes and the memory that their scenario says.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};

use super::first_state::CacheEntry;
use super::folder::Cleanup;
use super::launch::Launcher;
use super::local_run::Interrupt;
use super::node::last_lines;
use super::process::Process;
use super::topology::Member;
use super::{Context, Result};
use crate::machine;
use crate::machine::memory::Memory;
use crate::machine::volume::Volume;

/// The machine of a node that has `disk` or `memory`. The fields are dropped in order.
pub(super) struct Machine {
    pub(super) volume: Volume,
    device: Process,
    log: PathBuf,
    pub(super) memory: Option<Memory>,
    _cleanup: Option<Cleanup>,
}

/// Makes a machine for each member that needs one, by its place. From here on the lab has mounts of its own.
pub(super) fn build(
    members: &[&Member],
    cache_entry: &CacheEntry,
    flat_bytes: u64,
    launcher: &Launcher,
    signal: &Interrupt,
) -> Result<HashMap<usize, Machine>> {
    let mut machines = HashMap::new();
    for member in members.iter().filter(|member| member.hardware().volume().is_some()) {
        let store = launcher.first_states.get(&member.place).map(PathBuf::as_path);
        let image = cache_entry.image(store, flat_bytes, signal)?;
        machines.insert(member.place, Machine::start(member, &image, launcher)?);
    }
    for machine in machines.values_mut() {
        while !machine.volume.is_served() {
            signal.tick()?;
            machine.check()?;
        }
    }
    if !machines.is_empty() {
        machine::enter_own_mounts().trying("make a mount namespace")?;
    }
    for Machine { volume, device, .. } in machines.values_mut() {
        volume.mount(device.id()).trying("mount a volume")?;
    }
    Ok(machines)
}

impl Machine {
    fn start(member: &Member, image: &Path, launcher: &Launcher) -> Result<Self> {
        let (hardware, name) = (member.hardware(), &member.name);
        let (mut memory, mut cleanup) = (None, None);
        if let Some(limit_bytes) = hardware.memory {
            let group = memory.insert(Memory::name().trying("find the lab's control group")?);
            cleanup = Some(Cleanup::of_control_group(group.folder())?);
            group.make(limit_bytes).at("make", group.folder())?;
        }
        let volume = Volume::new(&launcher.home(member), hardware.volume().unwrap_or_default());
        let volume = volume.trying(format!("make the volume of {name}"))?;
        let log = launcher.log(member, "device");
        let device = Process::spawn(volume.device(&launcher.lab, image), Some(&log));
        let device = device.trying(format!("start the volume of {name}"))?;
        Ok(Self { volume, device, log, memory, _cleanup: cleanup })
    }

    /// Fails if its device has ended. A run without one is no longer the scenario's.
    pub(super) fn check(&mut self) -> Result<()> {
        let Some(status) = self.device.ended() else { return Ok(()) };
        Err(format!("{status}: {}", last_lines(&self.log))).trying("serve a volume")
    }
}

/// Does the lab's own `work` on a node's files, at no cost to the volume of its `machine`.
pub(super) fn for_free<T>(machine: Option<&Machine>, work: impl FnOnce() -> T) -> T {
    let Some(Machine { volume, .. }) = machine else { return work() };
    volume.set_metered(false);
    let done = work();
    volume.set_metered(true);
    done
}

/// As [`for_free`], on a machine that is off, and so has nothing cached when it starts.
pub(super) fn while_off<T>(
    machine: Option<&Machine>,
    work: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    for_free(machine, || {
        let done = work()?;
        machine.map_or(Ok(()), |machine| machine.volume.make_cold())?;
        Ok(done)
    })
}
