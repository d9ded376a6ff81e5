//! A network namespace for each machine, and one for a router that drops packets. Ours holds the clients.

use std::fs::File;
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::process::Command;

use anyhow::{Result, ensure};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::sandbox::{self, run, run_line};

/// The number of the clients' host, which is above every machine's.
const CLIENTS: usize = 250;
const IN_ROUTER: [&str; 3] = ["netns", "exec", "router"];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Host {
    Clients,
    Machine(usize),
}

/// Packets from the first host to the second are lost.
pub type Cut = (Host, Host);

pub struct Network;

impl Network {
    /// Needs a [`sandbox`], `ip` and `nft`. TCP has the host's congestion control, unless one is named.
    pub fn build(machines: usize, congestion_control: Option<&str>) -> Result<Network> {
        ensure!(sandbox::is_entered(), "a network of our own needs root, and namespaces");
        ensure!(machines <= CLIENTS, "the network has room for {CLIENTS} machines");
        run_line("mount -t tmpfs tmpfs /run")?;
        run_line("ip netns add router")?;
        let forward = "echo 1 > /proc/sys/net/ipv4/ip_forward";
        run(Command::new("ip").args(IN_ROUTER).args(["sh", "-c", forward]))?;
        let tcp = congestion_control.map(|name| format!(" congctl {name}")).unwrap_or_default();
        for host in (0..machines).chain([CLIENTS]) {
            let mut there = String::from("ip");
            if host != CLIENTS {
                run_line(&format!("ip netns add m{host}"))?;
                there = format!("ip -n m{host}");
            }
            run_line(&format!(
                "{there} link add eth0 up type veth peer name m{host} netns router"
            ))?;
            run_line(&format!("{there} link set lo up"))?;
            run_line(&format!("ip -n router address add 10.89.{host}.1/24 dev m{host}"))?;
            run_line(&format!("ip -n router link set m{host} up"))?;
            run_line(&format!("{there} address add {}/24 dev eth0", Network::ip(host)))?;
            run_line(&format!("{there} route add default via 10.89.{host}.1{tcp}"))?;
        }
        Network.cut(&[])?;
        Ok(Network)
    }

    pub fn ip(machine: usize) -> Ipv4Addr {
        Ipv4Addr::new(10, 89, machine as u8, 2)
    }

    /// Where every machine reaches the clients' host.
    pub fn clients_ip() -> Ipv4Addr {
        Network::ip(CLIENTS)
    }

    /// The path of a machine's network namespace.
    pub fn namespace(machine: usize) -> String {
        format!("/run/netns/m{machine}")
    }

    /// The words to put before a command, to run it on a machine's host.
    pub fn enter(machine: usize) -> [String; 2] {
        ["nsenter".into(), format!("--net={}", Network::namespace(machine))]
    }

    /// Moves this thread, and those that it starts, to a machine's host.
    pub fn move_to(machine: usize) -> Result<()> {
        let namespace = File::open(Network::namespace(machine))?;
        Ok(move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?)
    }

    /// Caps what a machine can send in a second.
    pub fn limit(&self, machine: usize, bytes: u64) -> Result<()> {
        let queue = format!("tbf rate {bytes}bps burst 256kb latency 50ms");
        run_line(&format!("tc -n m{machine} qdisc add dev eth0 root {queue}")).map(drop)
    }

    /// From now on, what `host` dials at the first machine of each pair reaches the second, as by a stale
    /// DNS record. It replaces the host's earlier pairs, but the connections that they have misled stay.
    pub fn misdirect(&self, host: Host, pairs: &[(usize, usize)]) -> Result<()> {
        // The first rule keeps connections tracked while there is no other.
        let mut script = String::from(
            "add table ip stale; add chain ip stale c { type nat hook output priority 0; }; \
             flush chain ip stale c; add rule ip stale c ct state new counter;",
        );
        for (meant, reached) in pairs.iter().map(|it| (Network::ip(it.0), Network::ip(it.1))) {
            script += &format!("add rule ip stale c ip daddr {meant} dnat to {reached};");
        }
        let mut words = match host {
            Host::Clients => Vec::new(),
            Host::Machine(machine) => Network::enter(machine).to_vec(),
        };
        words.extend(["nft".into(), script]);
        run(Command::new(&words[0]).args(&words[1..])).map(drop)
    }

    /// Replaces all earlier cuts, at one instant.
    pub fn cut(&self, cuts: &[Cut]) -> Result<()> {
        self.drop_packets(cuts, "")
    }

    /// Likewise, but only packets that also meet a `condition` in nft's language are lost.
    pub fn drop_packets(&self, cuts: &[Cut], condition: &str) -> Result<()> {
        let ip = |host| match host {
            Host::Clients => Network::clients_ip(),
            Host::Machine(machine) => Network::ip(machine),
        };
        let rule = |&(from, to): &Cut| {
            format!("ip saddr {} ip daddr {} {condition} drop", ip(from), ip(to))
        };
        self.filter(cuts.iter().map(rule))
    }

    /// Replaces all of the router's rules, which are in nft's language.
    pub fn filter(&self, rules: impl Iterator<Item = String>) -> Result<()> {
        let mut script = String::from(
            "flush ruleset; add table ip t; add chain ip t c { type filter hook forward priority 0; };",
        );
        script.extend(rules.map(|rule| format!("add rule ip t c {rule};")));
        run(Command::new("ip").args(IN_ROUTER).arg("nft").arg(script)).map(drop)
    }
}
