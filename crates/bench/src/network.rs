//! A network that can be cut: a namespace for each machine, joined by ours, which has the clients.
//!
//! The program runs itself again in a namespace of its own first. So no rule can touch another
//! program's packets, and there is nothing to clean up: a namespace ends with its last process.

use std::{
    fmt::Write,
    io::{BufRead, BufReader},
    net::Ipv4Addr,
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use ledgerline_cli::local::Namespace;

const MARKER: &str = "LEDGERLINE_SCENARIO_HAS_OWN_NETWORK";

#[derive(Clone, Copy, PartialEq)]
pub enum Host {
    Clients,
    Machine(usize),
}

/// Packets from the first host to the second are lost.
pub type Cut = (Host, Host);

pub struct Network {
    /// For each machine, a process that keeps its namespace until we close its input.
    keepers: Vec<Child>,
}

impl Network {
    /// Starts the program anew, so call it before all else. Needs root, `ip` and `nft`.
    pub fn build(machines: usize) -> Result<Self> {
        if std::env::var_os(MARKER).is_none() {
            run("unshare --net nft list ruleset").context("partitions need root and nftables")?;
            let mut again = Command::new("unshare");
            again.arg("--net").arg(std::env::current_exe()?).args(std::env::args_os().skip(1));
            return Err(again.env(MARKER, "1").exec().into());
        }
        run("ip link set lo up")?;
        std::fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
        Ok(Self { keepers: (0..machines).map(add_machine).collect::<Result<_>>()? })
    }

    pub fn namespaces(&self) -> Vec<Namespace> {
        let namespace = |(machine, keeper): (usize, &Child)| Namespace {
            path: format!("/proc/{}/ns/net", keeper.id()).into(),
            host: address(machine),
        };
        self.keepers.iter().enumerate().map(namespace).collect()
    }

    /// Caps what each machine can send in a second.
    pub fn limit(&self, bytes: u64) -> Result<()> {
        self.keepers.iter().try_for_each(|keeper| {
            let tc = format!("nsenter --target {} --net tc", keeper.id());
            run(&format!(
                "{tc} qdisc add dev eth0 root tbf rate {bytes}bps burst 256kb latency 50ms"
            ))
        })
    }

    pub fn hosts(&self) -> impl Iterator<Item = Host> {
        (0..self.keepers.len()).map(Host::Machine).chain([Host::Clients])
    }

    /// Replaces all earlier cuts, at one instant.
    pub fn cut(&self, cuts: &[Cut]) -> Result<()> {
        let mut rules = String::from("nft add table ip cuts; flush table ip cuts;");
        for hook in ["input", "forward", "output"] {
            write!(rules, " add chain ip cuts {hook} {{ type filter hook {hook} priority 0; }};")?;
        }
        for cut in cuts {
            let rule = match *cut {
                (Host::Machine(from), Host::Machine(to)) => {
                    format!("forward ip saddr {} ip daddr {}", address(from), address(to))
                }
                (Host::Machine(from), Host::Clients) => format!("input ip saddr {}", address(from)),
                (Host::Clients, Host::Machine(to)) => format!("output ip daddr {}", address(to)),
                (Host::Clients, Host::Clients) => continue,
            };
            write!(rules, " add rule ip cuts {rule} drop;")?;
        }
        run(&rules)
    }
}

fn address(machine: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, 78, machine as u8, 2)
}

fn add_machine(machine: usize) -> Result<Child> {
    let mut keeper = Command::new("unshare");
    keeper.args(["--net", "sh", "-c", "echo; exec cat"]);
    let mut keeper = keeper.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    BufReader::new(keeper.stdout.take().expect("piped")).read_line(&mut String::new())?;

    let (pid, gateway) = (keeper.id(), format!("10.78.{machine}.1"));
    run(&format!("ip link add machine{machine} up type veth peer name eth0 netns {pid}"))?;
    run(&format!("ip address add {gateway}/24 dev machine{machine}"))?;
    let inside = |line: &str| run(&format!("nsenter --target {pid} --net ip {line}"));
    inside(&format!("address add {}/24 dev eth0", address(machine)))?;
    inside("link set eth0 up")?;
    inside("link set lo up")?;
    inside(&format!("route add default via {gateway}"))?;
    Ok(keeper)
}

fn run(line: &str) -> Result<()> {
    let mut words = line.split(' ');
    let output = Command::new(words.next().unwrap_or_default()).args(words).output();
    let output = output.with_context(|| format!("cannot run {line}"))?;
    ensure!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
