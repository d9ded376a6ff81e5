//! A network namespace for each machine. Ours holds the clients, routes between the machines, and drops packets.

use std::fmt::Write;
use std::fs::File;
use std::os::fd::AsFd;
use std::process::Command;

use anyhow::Result;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use super::sandbox::{run, run_line};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Host {
    Clients,
    Machine(usize),
}

/// Packets from the first host to the second are lost.
pub type Cut = (Host, Host);

pub struct Network;

impl Network {
    /// Call this only inside the sandbox.
    pub fn build(machines: usize) -> Result<Network> {
        run_line("mount -t tmpfs tmpfs /run")?;
        std::fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
        for machine in 0..machines {
            let (name, ip) = (format!("machine{machine}"), Network::ip(machine));
            run_line(&format!("ip netns add {name}"))?;
            run_line(&format!("ip link add {name} up type veth peer name eth0 netns {name}"))?;
            run_line(&format!("ip address add 10.88.{machine}.1/24 dev {name}"))?;
            run_line(&format!("ip -n {name} address add {ip}/24 dev eth0"))?;
            run_line(&format!("ip -n {name} link set eth0 up"))?;
            run_line(&format!("ip -n {name} link set lo up"))?;
            run_line(&format!("ip -n {name} route add default via 10.88.{machine}.1"))?;
        }
        Network.cut(&[])?;
        Ok(Network)
    }

    pub fn ip(machine: usize) -> String {
        format!("10.88.{machine}.2")
    }

    /// Where every machine reaches the clients' host.
    pub fn clients_ip() -> &'static str {
        "10.88.0.1"
    }

    /// The words to put before a command, to run it on a machine's host.
    pub fn enter(machine: usize) -> [String; 2] {
        ["nsenter".into(), format!("--net=/run/netns/machine{machine}")]
    }

    /// Moves this thread, and those that it starts, to a machine's host.
    pub fn move_to(machine: usize) -> Result<()> {
        let namespace = File::open(format!("/run/netns/machine{machine}"))?;
        Ok(move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?)
    }

    /// Replaces all earlier cuts, at one instant.
    pub fn cut(&self, cuts: &[Cut]) -> Result<()> {
        self.drop_packets(cuts, "")
    }

    /// Likewise, but only packets that also meet a `condition` in nft's language are lost.
    pub fn drop_packets(&self, cuts: &[Cut], condition: &str) -> Result<()> {
        let mut rules = String::from("flush ruleset; add table ip cuts;");
        for hook in ["input", "forward", "output"] {
            write!(rules, "add chain ip cuts {hook} {{ type filter hook {hook} priority 0; }};")?;
        }
        for cut in cuts {
            let ip = Network::ip;
            let rule = match *cut {
                (Host::Machine(from), Host::Machine(to)) => {
                    format!("forward ip saddr {} ip daddr {}", ip(from), ip(to))
                }
                (Host::Machine(from), Host::Clients) => format!("input ip saddr {}", ip(from)),
                (Host::Clients, Host::Machine(to)) => format!("output ip daddr {}", ip(to)),
                (Host::Clients, Host::Clients) => continue,
            };
            write!(rules, "add rule ip cuts {rule} {condition} drop;")?;
        }
        run(Command::new("nft").arg(rules)).map(drop)
    }
}
