//! Faults in a quiet cluster. One tempts lone clients to take a read version from a pipeline that has been deposed.
//!
//! In a quiet cluster a client confirms its read versions by itself, and no failing commit tells an old
//! proxy that its time is over. So the load stops, the proxies and the sequencer are cut off or frozen, and
//! a new generation commits. Meanwhile clients at the outpost, who can reach the old one, keep reading.

use std::path::Path;
use std::sync::Arc;
use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::Result;
use ledgerline_rig::network::{Host, Network};
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::SliceRandom;

use super::faults::{Fault, between, hosts};
use super::rig::Rig;
use crate::history::Promise;
use crate::record::{HistoryWriter, Lone};

/// Keeps all the lone clients together well under a thousand transactions a second.
const REST: Duration = Duration::from_millis(15);

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Settling,
    Deposing,
    Deposed,
    Over,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Part {
    /// At the outpost, and reads throughout.
    Reader,
    /// At the outpost, and silent until a new generation has committed, so that no failure warns it.
    Sleeper,
    /// Among the other clients, and commits as soon as a new generation lets it.
    Writer,
}

pub fn deposal(rig: &mut Rig) -> Result<()> {
    let (file, client_host) = (rig.cluster.file.clone(), rig.cluster.shape.client_host());
    let stage = Mutex::new(Stage::Settling);
    rig.recorder.pause_load(true);
    let result = scope(|scope| {
        let parts = [Part::Reader, Part::Reader, Part::Sleeper, Part::Sleeper, Part::Writer];
        let players = parts.map(|part| {
            let (file, history_writer, stage) =
                (&file, rig.recorder.history_writer.clone(), &stage);
            scope.spawn(move || play(part, client_host, file, history_writer, stage))
        });
        let deposed = depose(rig, &stage);
        *stage.lock() = Stage::Over;
        let served = players.map(|player| player.join().expect("a client panicked"));
        let served = served.into_iter().collect::<Result<Vec<_>>>()?;
        rig.note(format!("lone clients were served {served:?} times"));
        deposed
    });
    rig.recorder.pause_load(false);
    result?;
    rig.demand_service(Promise::Progress, "without the old pipeline")
}

/// No later commit carries news of the last one, yet it must be read, followed and kept.
pub fn loss(rig: &mut Rig, victims: &[usize]) -> Result<()> {
    rig.recorder.pause_load(true);
    // The slowest clients take nine seconds to fall silent.
    sleep(Duration::from_millis(rig.rng.random_range(2000..10_000)));
    let result = strike_after_lone_commits(rig, victims);
    rig.recorder.pause_load(false);
    result
}

fn strike_after_lone_commits(rig: &mut Rig, victims: &[usize]) -> Result<()> {
    rig.runtime.block_on(rig.recorder.await_commit());
    rig.runtime.block_on(rig.recorder.await_feed());
    rig.demand_reads("in a quiet cluster")?;
    rig.wait_up_to(2000);
    rig.runtime.block_on(rig.recorder.await_commit());
    match rig.rng.random_range(0..3) {
        0 if Fault::PowerCut.lacks(rig.cluster).is_none() => {
            rig.cut_power(&rig.all())?;
            rig.revive(&rig.all())?;
        }
        1 => rig.freeze(victims)?,
        _ => rig.destroy(victims)?,
    }
    rig.demand_reads("after a loss in a quiet cluster")
}

fn depose(rig: &mut Rig, stage: &Mutex<Stage>) -> Result<()> {
    // A proxy and the sequencer, or a log as well if those two share a machine.
    sleep(Duration::from_millis(rig.rng.random_range(1500..3000)));
    rig.await_whole()?;
    let mut victims = Vec::new();
    for role in ["proxy", "sequencer", "log"] {
        let mut holders = rig.holders(role);
        holders.shuffle(&mut rig.rng);
        victims.extend(holders.first().filter(|holder| !victims.contains(*holder)));
    }
    victims.truncate(2);

    // The outpost sees the rest of the cluster wholly, in part, or not at all.
    let client_host = Host::Machine(rig.cluster.shape.client_host());
    let (others, share) = (rig.hosts_except(&victims), rig.rng.random_range(0..=2));
    let mut hidden = others.clone();
    hidden.retain(|_| rig.rng.random_ratio(share, 2));
    let cuts = [between(&hosts(&victims), &others), between(&[client_host], &hidden)].concat();

    *stage.lock() = Stage::Deposing;
    sleep(REST * 3);
    if rig.rng.random_ratio(1, 3) {
        rig.freeze(&victims)?;
    }
    rig.cut(
        format!("cut {victims:?} off from all but the outpost, and that from {hidden:?}"),
        &cuts,
    )?;
    rig.runtime.block_on(rig.recorder.await_commit());
    *stage.lock() = Stage::Deposed;
    sleep(REST * 3);
    rig.revive(&victims)?;
    sleep(Duration::from_millis(rig.rng.random_range(1000..3000)));
    Ok(())
}

/// Returns how many of its transactions succeeded.
fn play(
    part: Part,
    client_host: usize,
    cluster: &Path,
    history_writer: Arc<HistoryWriter>,
    stage: &Mutex<Stage>,
) -> Result<u64> {
    if part != Part::Writer {
        Network::move_to(client_host)?;
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (client, mut served) = (Lone::connect(cluster, history_writer)?, 0);
        loop {
            let stage = *stage.lock();
            match (part, stage) {
                (_, Stage::Over) => return Ok(served),
                (Part::Sleeper, Stage::Deposing) => {}
                _ => served += u64::from(client.transact(part == Part::Writer).await),
            }
            tokio::time::sleep(REST).await;
        }
    })
}
