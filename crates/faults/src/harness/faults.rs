//! The faults. Each starts from a cluster that says it can lose two machines, and is followed by healing.
//!
//! None goes beyond the promises: at most two machines lose synced data between healings, and service
//! is demanded during a fault only if the documents say that there is some.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use ledgerline_rig::network::{Cut, Host};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::process::Signal;

use super::cluster::{Cluster, DISK_RESERVE_BYTES};
use super::rig::Rig;
use super::{
    addresses, backup, bad_disks, foundings, losses, quiet, staged, teams, truth, unsteady, upgrade,
};
use crate::history::Promise;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Fault {
    /// kill -9 one or two machines
    Kill,
    /// Freeze one or two machines, which later wake believing that no time has passed
    Freeze,
    /// Kill or freeze one machine, and a second during the recovery
    MidRecovery,
    /// Cut one or two machines off, perhaps still within reach of clients
    Partition,
    /// One or two machines only send, or only receive
    OneWayPartition,
    /// Break one link between two machines
    PartialPartition,
    /// Cut only the clients off, from the proxies' machines
    ClientPartition,
    /// With the load stopped, depose a pipeline that lone clients can still reach
    QuietDeposal,
    /// One or two machines come back with empty disks
    EmptyDisks,
    /// One or two machines come back with old disks
    OldDisks,
    /// Flip bits in the files of one or two machines
    FlippedBits,
    /// Fill the disks of one, two or all machines
    FullDisks,
    /// Leave all machines with less than their reserve of disk
    LowDisks,
    /// One or two machines lose all that they had not synced
    PowerLoss,
    /// All machines lose all that they had not synced
    PowerCut,
    /// All machines stop, one never returns, and the operator declares it lost
    DeclareLost,
    /// Try to declare a machine lost that is running or frozen
    DeclareLiving,
    /// Destroy a storage machine, wait until others have its data, and destroy more
    Replace,
    /// With a machine down, destroy as many more as status says can be lost
    TakeStatusAtItsWord,
    /// Restart a machine gently, exclude one, or change the numbers of roles
    Operate,
    /// Many overlapping faults in quick succession, on any number of machines
    Storm,
    /// Two logs get old disks while the whole cluster restarts
    OldLogs,
    /// The same, but one or both disks are empty
    EmptyLogs,
    /// A team's fourth log misses commits, and then one or two of the others are lost
    LaggingLog,
    /// Freeze a proxy again and again, and sometimes kill a log meanwhile
    FrozenProxy,
    /// Freeze proxies, resolvers and logs, or cut their links, mostly too briefly for a recovery
    Stalls,
    /// Keep decisions from their teams, and then perhaps cut the power, and spoil two disks of one team
    UnfiledCommits,
    /// Kill, freeze or cut off proxies and resolvers until they are dismissed, and bring them back
    Dismissals,
    /// Destroy, freeze or cut off a whole zone
    ZoneLoss,
    /// Kill a log with at least 50,000 commits in flight
    Flood,
    /// Strike proxies, logs and storage while transactions of 1 to 10 MB are on their way
    LargeCommits,
    /// A machine is declared lost, and joins again under its name. Three machines will do
    Rejoin,
    /// The disks of two machines hang, and commits must go on
    HungDisks,
    /// The disks of one or two machines fail every call
    FailedDisks,
    /// A coordinator's disk hangs or fails. Once it is replaced, two more coordinators die
    CoordinatorDisk,
    /// A step of a rolling upgrade: upgrade some machines, roll one back, or finalize
    Upgrade,
    /// The links of one or two machines lose some of their packets
    LossyLinks,
    /// One or two machines can dial out, but nobody can dial them
    DialOutOnly,
    /// Two machines fail and return again and again
    Flapping,
    /// With the load stopped, machines fail just after a lone commit
    QuietLoss,
    /// Renew all certificates, and restart one or two machines
    RenewCertificates,
    /// Freeze the backup's S3 server, and kill one or two machines meanwhile
    StoreOutage,
    /// All nodes come back at other addresses
    Readdress,
    /// Destroy three coordinators that share no data, and force a recovery
    ForceRecover,
    /// Lose one machine, the controller, and all but two, and check status and /ready each time
    QuestionStatus,
    /// Expire part of the running backup, and kill or freeze one or two machines meanwhile
    ExpireBackup,
    /// Two machines reach one of themselves at the others' addresses, and are then cut off
    ReusedAddresses,
    /// Two machines, or all, restart with each other's addresses, and DNS is late
    SwappedAddresses,
}

impl Fault {
    pub fn hangs_disks(self) -> bool {
        matches!(self, Fault::HungDisks | Fault::CoordinatorDisk)
    }

    /// What this machine or the cluster would need, for the fault to be possible.
    pub fn lacks(self, cluster: &Cluster) -> Option<&'static str> {
        use Fault::*;
        match self {
            Partition | OneWayPartition | PartialPartition | ClientPartition | QuietDeposal
            | LossyLinks | DialOutOnly | Readdress | ReusedAddresses | SwappedAddresses
            | Stalls | Dismissals | UnfiledCommits
                if cluster.network.is_none() =>
            {
                Some("root, ip and nft")
            }
            FullDisks | LowDisks | PowerLoss | PowerCut | FailedDisks | UnfiledCommits
                if !cluster.machines.iter().all(|machine| machine.disk.is_ext4()) =>
            {
                Some("root, loop devices and mkfs.ext4")
            }
            HungDisks | CoordinatorDisk
                if !cluster.machines.iter().all(|machine| machine.disk.can_hang()) =>
            {
                Some("root, loop devices, mkfs.ext4 and FUSE")
            }
            CoordinatorDisk if cluster.machines.len() < 6 => Some("six machines"),
            Upgrade if cluster.next_binary.is_none() => Some("--upgrade-to"),
            Stalls if cluster.shape.roles.is_none() => Some("--roles"),
            UnfiledCommits | Dismissals if !cluster.shape.has_order_team() => {
                Some("--roles, --log-teams 3 and 16 nodes")
            }
            ZoneLoss if cluster.shape.zones < 3 => Some("three zones"),
            RenewCertificates if !cluster.shape.tls => Some("--tls"),
            StoreOutage if cluster.s3.is_none() => Some("--s3-server"),
            ExpireBackup if !cluster.shape.has_backup => Some("--backup"),
            ForceRecover if cluster.shape.pipeline_machines < 5 => Some("five pipeline machines"),
            PowerCut | Rejoin => None,
            _ if cluster.machines.len() < 5 => Some("five machines"),
            _ => None,
        }
    }

    pub fn inject(self, rig: &mut Rig) -> Result<()> {
        let victims = rig.one_or_two();
        match self {
            Fault::Kill => rig.kill(&victims),
            Fault::Freeze => rig.freeze(&victims)?,
            Fault::MidRecovery => mid_recovery(rig)?,
            Fault::Partition => partition(rig, &victims)?,
            Fault::OneWayPartition => partition_one_way(rig, &victims)?,
            Fault::PartialPartition => break_link(rig)?,
            Fault::ClientPartition => cut_clients_off(rig)?,
            Fault::EmptyDisks => rig.destroy(&victims)?,
            Fault::OldDisks => old_disks(rig, &victims)?,
            Fault::PowerLoss => rig.cut_power(&victims)?,
            Fault::PowerCut => return rig.cut_power(&rig.all()),
            Fault::FlippedBits => return flip_bits(rig, &victims),
            Fault::FullDisks => return fill_disks(rig, victims),
            Fault::LowDisks => return low_disks(rig),
            Fault::DeclareLost => return losses::declare_lost(rig, victims[0]),
            Fault::DeclareLiving => return losses::declare_living(rig, victims[0]),
            Fault::Replace => return losses::replace(rig),
            Fault::QuietDeposal => return quiet::deposal(rig),
            Fault::TakeStatusAtItsWord => return losses::take_status_at_its_word(rig, victims[0]),
            Fault::Operate => return operate(rig, victims[0]),
            Fault::Storm => return storm(rig, &victims),
            Fault::OldLogs => return teams::old_logs(rig, 0),
            Fault::EmptyLogs => {
                let count = rig.rng.random_range(1..=2);
                return teams::old_logs(rig, count);
            }
            Fault::LaggingLog => return teams::lagging_log(rig),
            Fault::FrozenProxy => return teams::frozen_proxy(rig),
            Fault::Stalls => return super::stalls::stall(rig),
            Fault::UnfiledCommits => return super::wide::unfiled_commits(rig),
            Fault::Dismissals => return super::wide::dismissals(rig),
            Fault::ZoneLoss => return losses::lose_zone(rig),
            Fault::Flood => return staged::flood(rig),
            Fault::LargeCommits => return staged::large_commits(rig, victims[0]),
            Fault::Rejoin => return losses::rejoin(rig, victims[0]),
            Fault::HungDisks => return bad_disks::hang_two(rig),
            Fault::FailedDisks => return bad_disks::fail(rig, &victims),
            Fault::CoordinatorDisk => return bad_disks::spoil_coordinator(rig),
            Fault::Upgrade => return upgrade::advance(rig),
            Fault::LossyLinks => return unsteady::lose_packets(rig, &victims),
            Fault::DialOutOnly => return unsteady::dial_out_only(rig, &victims),
            Fault::Flapping => return unsteady::flap(rig),
            Fault::QuietLoss => return quiet::loss(rig, &victims),
            Fault::RenewCertificates => renew_certificates(rig, &victims)?,
            Fault::StoreOutage => return backup::store_outage(rig),
            Fault::ExpireBackup => return backup::expire_running(rig, &victims),
            Fault::Readdress => return foundings::readdress(rig),
            Fault::ReusedAddresses => return addresses::reuse(rig),
            Fault::SwappedAddresses => return addresses::swap(rig),
            Fault::ForceRecover => return foundings::force_recover(rig),
            Fault::QuestionStatus => return truth::question(rig, victims[0]),
        }
        // A fault that ends at once, while the cluster is still reacting, is a different test.
        if rig.rng.random_ratio(1, 4) {
            rig.wait_up_to(1000);
            return Ok(());
        }
        let (occasion, from) = (format!("during {self:?}"), rig.recorder.history_writer.now());
        rig.demand_service(Promise::Progress, &occasion)?;
        // Sometimes long enough for the cluster to start replacing the victims.
        sleep(Duration::from_millis(rig.rng.random_range(0..6000)));
        rig.demand_steadiness(&occasion, from);
        Ok(())
    }
}

fn mid_recovery(rig: &mut Rig) -> Result<()> {
    for victim in rig.victims(2) {
        if rig.rng.random_ratio(2, 3) {
            rig.kill(&[victim]);
            rig.wait_up_to(50);
        } else {
            rig.freeze(&[victim])?;
            sleep(Duration::from_millis(rig.rng.random_range(300..600)));
        }
    }
    Ok(())
}

pub fn from_to(from: &[Host], to: &[Host]) -> Vec<Cut> {
    from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))).collect()
}

pub fn between(these: &[Host], those: &[Host]) -> Vec<Cut> {
    [from_to(these, those), from_to(those, these)].concat()
}

pub fn hosts(machines: &[usize]) -> Vec<Host> {
    machines.iter().copied().map(Host::Machine).collect()
}

fn partition(rig: &mut Rig, victims: &[usize]) -> Result<()> {
    let mut others = rig.hosts_except(victims);
    // Clients that still reach a deposed pipeline are the ones that could get stale answers.
    if rig.rng.random_ratio(2, 3) {
        others.retain(|&host| host != Host::Clients);
    }
    rig.cut(format!("cut {victims:?} off from {others:?}"), &between(&hosts(victims), &others))
}

fn partition_one_way(rig: &mut Rig, victims: &[usize]) -> Result<()> {
    let (victims, others) = (hosts(victims), rig.hosts_except(victims));
    let (from, to) = if rig.rng.random() { (victims, others) } else { (others, victims) };
    rig.cut(format!("drop what {from:?} send to {to:?}"), &from_to(&from, &to))
}

fn break_link(rig: &mut Rig) -> Result<()> {
    let ends = hosts(&rig.victims(2));
    rig.cut(format!("break the link between {ends:?}"), &between(&ends[..1], &ends[1..]))
}

/// The cluster sees nothing wrong, so the clients must find another way by themselves.
fn cut_clients_off(rig: &mut Rig) -> Result<()> {
    let mut victims = rig.holders("proxy");
    victims.dedup();
    victims.shuffle(&mut rig.rng);
    victims.truncate(2);
    let (proxies, clients) = (hosts(&victims), [Host::Clients]);
    let cuts = match rig.rng.random_range(0..4) {
        0 => from_to(&proxies, &clients),
        1 => from_to(&clients, &proxies),
        _ => between(&proxies, &clients),
    };
    rig.cut(format!("cut only {cuts:?}"), &cuts)?;
    rig.demand_service(Promise::Progress, "to clients that are cut off from their proxy")?;

    // Whichever machine passes their commits on now dies with some of them in hand.
    let mut machines = rig.all();
    machines.retain(|machine| !victims.contains(machine));
    machines.shuffle(&mut rig.rng);
    machines.truncate(rig.rng.random_range(0..5));
    for machine in machines {
        sleep(Duration::from_millis(rig.rng.random_range(0..1500)));
        rig.kill(&[machine]);
        rig.revive(&[machine])?;
    }
    Ok(())
}

fn renew_certificates(rig: &mut Rig, victims: &[usize]) -> Result<()> {
    rig.note("renew the certificates".into());
    rig.cluster.issue_certificates()?;
    rig.wait_up_to(5000);
    rig.kill(victims);
    rig.revive(victims)
}

fn old_disks(rig: &mut Rig, victims: &[usize]) -> Result<()> {
    rig.back_up(victims)?;
    sleep(Duration::from_millis(rig.rng.random_range(200..8000)));
    rig.await_whole()?;
    rig.restore_backups(victims)?;
    rig.revive(victims)
}

fn flip_bits(rig: &mut Rig, victims: &[usize]) -> Result<()> {
    rig.freeze(victims)?;
    rig.has_spoiled_a_disk = true;
    for &victim in victims {
        for _ in 0..rig.rng.random_range(1..8) {
            let place = rig.cluster.machines[victim].disk.flip_bit(&mut rig.rng)?;
            rig.note(format!("flip a bit on {victim}: {place}"));
        }
    }
    // A restart empties caches. A restart of everything also makes the damaged logs count.
    match rig.rng.random_range(0..3) {
        0 => {}
        1 => rig.kill(victims),
        _ => rig.kill(&rig.all()),
    }
    rig.heal()?;
    sleep(Duration::from_millis(rig.rng.random_range(0..5000)));
    rig.await_whole()?;
    // Damage that nobody has read yet must not add up to three machines over several faults.
    rig.destroy(victims)
}

fn fill_disks(rig: &mut Rig, victims: Vec<usize>) -> Result<()> {
    let victims = if rig.rng.random_ratio(1, 3) { rig.all() } else { victims };
    rig.note(format!("fill the disks of {victims:?}"));
    for _ in 0..rig.rng.random_range(2..16) {
        victims.iter().try_for_each(|&victim| rig.cluster.machines[victim].disk.fill(0))?;
        if rig.rng.random_ratio(1, 8) {
            rig.kill(&victims);
            rig.revive(&victims)?;
        }
        sleep(Duration::from_millis(500));
    }
    if victims.len() <= 2 {
        rig.demand_reads("with full disks")?;
    }
    rig.note("make room".into());
    victims.iter().try_for_each(|&victim| rig.cluster.machines[victim].disk.make_room())
}

fn low_disks(rig: &mut Rig) -> Result<()> {
    rig.note("leave little room on every disk".into());
    rig.cluster
        .machines
        .iter()
        .try_for_each(|machine| machine.disk.fill(DISK_RESERVE_BYTES / 2))?;
    let names_a_disk = || {
        sleep(Duration::from_millis(500));
        rig.cluster.status().is_some_and(|status| status.limited_by.to_string().contains("disk"))
    };
    if !std::iter::repeat_with(names_a_disk).take(60).any(|named| named) {
        rig.complain(
            Promise::Healing,
            format!("status blames no disk: {}", rig.cluster.status_text()),
        );
    }
    rig.demand_reads("with little room on any disk")?;
    rig.note("make room".into());
    rig.cluster.machines.iter().try_for_each(|machine| machine.disk.make_room())
}

fn operate(rig: &mut Rig, victim: usize) -> Result<()> {
    let result = match rig.rng.random_range(0..4) {
        0 => {
            rig.note(format!("terminate {victim}"));
            rig.cluster.machines[victim].signal(Signal::TERM);
            sleep(Duration::from_secs(2));
            rig.kill(&[victim]);
            return Ok(());
        }
        1 => {
            // None of the last three storage machines may be excluded, so a pipeline machine is.
            let shape = rig.cluster.shape;
            let victim = if shape.storage_machines() == 3 { victim.max(3) } else { victim };
            let name = rig.cluster.machines[victim].name.clone();
            rig.command(&["exclude", &name]).and_then(|_| {
                rig.destroy(&[victim])?;
                rig.command(&["include", &name])
            })
        }
        _ => {
            // With `auto`, a small cluster's sequencer, proxy and resolver come together again.
            let [proxies, resolvers, teams] =
                [(); 3].map(|()| *["1", "2", "3", "auto"].choose(&mut rig.rng).expect("not empty"));
            rig.command(&[
                "configure",
                "--proxies",
                proxies,
                "--resolvers",
                resolvers,
                "--log-teams",
                teams,
            ])
        }
    };
    if let Err(error) = result {
        rig.complain(Promise::Progress, format!("{error}"));
    }
    Ok(())
}

/// Only the `doomed` lose synced data. Anything else may happen to anyone.
fn storm(rig: &mut Rig, doomed: &[usize]) -> Result<()> {
    rig.back_up(doomed)?;
    for _ in 0..rig.rng.random_range(10..40) {
        let mut machines = rig.all();
        machines.shuffle(&mut rig.rng);
        machines.truncate(*[1, 1, 1, 2, 2, 3, usize::MAX].choose(&mut rig.rng).expect("not empty"));
        match rig.rng.random_range(0..14) {
            0 => rig.kill(&machines),
            1 | 2 => {
                rig.kill(&machines);
                rig.revive(&machines)?;
            }
            3 => rig.freeze(&machines)?,
            4 | 5 if Fault::PowerLoss.lacks(rig.cluster).is_none() => {
                rig.cut_power(&machines)?;
                rig.revive(&machines)?;
            }
            6 if rig.cluster.network.is_some() => {
                let everyone = rig.hosts_except(&[]);
                let mut cuts = from_to(&everyone, &everyone);
                cuts.retain(|(from, to)| from != to && rig.rng.random_ratio(1, 8));
                rig.cut(format!("cut only {cuts:?}"), &cuts)?;
            }
            7 | 8 if rig.cluster.network.is_some() => rig.cut("mend the network".into(), &[])?,
            9 => {
                if rig.rng.random() {
                    rig.destroy(doomed)?
                } else {
                    rig.restore_backups(doomed)?
                }
                rig.revive(doomed)?;
            }
            _ => rig.revive(&rig.all())?,
        }
        rig.wait_up_to(2000);
    }
    Ok(())
}
