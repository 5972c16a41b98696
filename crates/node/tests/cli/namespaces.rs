//! Machines with network stacks of their own, in Linux network namespaces. Making them takes root.
//!
//! The namespaces have no names and no link to the real network. Each lasts as long as the process
//! that holds it, and that ends with the test.

use std::fs::File;
use std::os::fd::AsFd;
use std::process::{Child, Command, Stdio};
use std::{io, panic, thread};

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

/// One network namespace.
pub(crate) struct Machine {
    holder: Child,
}

impl Machine {
    /// `None` if this process may not make namespaces.
    fn new() -> Option<Self> {
        let mut command = Command::new("unshare");
        command.args(["--net", "sh", "-c", "echo && exec cat"]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut machine = Self { holder: command.spawn().ok()? };
        // It prints once it is inside.
        io::Read::read_exact(machine.holder.stdout.as_mut()?, &mut [0]).ok()?;
        machine.shell("ip link set lo up");
        Some(machine)
    }

    /// Runs `work` on this machine: the sockets that it opens and the processes that it starts are
    /// in the namespace.
    pub(crate) fn enter<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        let namespace = File::open(format!("/proc/{}/ns/net", self.holder.id())).unwrap();
        let inside = || {
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
            work()
        };
        thread::scope(|scope| scope.spawn(inside).join())
            .unwrap_or_else(|it| panic::resume_unwind(it))
    }

    pub(crate) fn shell(&self, script: &str) {
        let status = self.enter(|| Command::new("sh").args(["-ec", script]).status().unwrap());
        assert!(status.success(), "{script}");
    }

    /// Has a home router forward its `outside` port to the `inside` one of its machine.
    pub(crate) fn forward(&self, protocol: &str, outside: u16, inside: u16) {
        self.shell(&format!(
            "nft add rule ip home inward iifname eth0 {protocol} dport {outside} dnat to 192.168.1.2:{inside}"
        ));
    }

    /// Makes a machine whose `eth0` has the address `ip`/24 and leads to our interface `port`.
    fn attach(&self, port: &str, ip: &str) -> Self {
        let machine = Self::new().expect("one namespace could be made");
        let pid = machine.holder.id();
        self.shell(&format!("ip link add name {port} up type veth peer name eth0 netns {pid}"));
        machine.shell(&format!("ip address add {ip}/24 dev eth0; ip link set eth0 up"));
        machine
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        // This closes its input first.
        self.holder.wait().ok();
    }
}

/// A bridge, on which host `n` has the address 203.0.113.`n`.
pub(crate) struct Bridge {
    switch: Machine,
    routers: Vec<Machine>,
}

impl Bridge {
    /// `None` if this process may not make namespaces.
    pub(crate) fn new() -> Option<Self> {
        let switch = Machine::new()?;
        switch.shell("ip link add name br0 up type bridge");
        Some(Self { switch, routers: Vec::new() })
    }

    pub(crate) fn ip(host: usize) -> String {
        format!("203.0.113.{host}")
    }

    pub(crate) fn machine(&self, host: usize) -> Machine {
        let machine = self.switch.attach(&format!("port{host}"), &Self::ip(host));
        self.switch.shell(&format!("ip link set port{host} master br0"));
        machine
    }

    /// A machine at 192.168.1.2, behind a home router that has the address of `host`. The router
    /// drops all that comes unasked, except on the `forwarded` port.
    pub(crate) fn machine_behind_nat(&mut self, host: usize, forwarded: Option<u16>) -> Machine {
        let (router, machine) = self.home(host, "masquerade");
        if let Some(port) = forwarded {
            router.forward("tcp", port, port);
            router.forward("udp", port, port);
        }
        self.routers.push(router);
        machine
    }

    /// Such a router, with this rule for `outward` packets and no port forwarded, and its machine.
    pub(crate) fn home(&self, host: usize, outward: &str) -> (Machine, Machine) {
        let router = self.machine(host);
        let machine = router.attach("lan", "192.168.1.2");
        router.shell(&format!(
            "ip address add 192.168.1.1/24 dev lan
            echo 1 > /proc/sys/net/ipv4/ip_forward
            nft 'table ip home {{
                chain inward {{ type nat hook prerouting priority dstnat; }}
                chain outward {{ type nat hook postrouting priority srcnat; oifname eth0 {outward}; }}
                chain unasked {{ type filter hook input priority filter; policy drop; iifname lan accept; }}
            }}'"
        ));
        machine.shell("ip route add default via 192.168.1.1");
        (router, machine)
    }
}
