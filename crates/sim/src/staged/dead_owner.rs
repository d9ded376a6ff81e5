//! A staged run in which only three machines are meant for data, and one of them dies. The logs
//! must not be pinned for ever, and yet no commit may be left with fewer than three copies unless
//! an operator has said so.

use std::{rc::Rc, time::Duration};

use ledgerline_protocol::{
    limits::COPIES,
    status::{Distribution, NodeClass, Status},
};

use crate::{
    Report,
    cluster::{Cluster, Machine},
    model::History,
    run::{run, scenario_of},
    story::Story,
    untested,
    world::{DiskTrouble, SimRng},
};

/// Enough to go on committing when all three of the others have died.
const PIPELINE_MACHINES: usize = 4;
const TIME_LIMIT: Duration = Duration::from_secs(120);

pub fn run_with_dead_owner(seed: u64) -> Report {
    let mut scenario = scenario_of(seed);
    scenario.machines = vec![vec![NodeClass::Any]; COPIES];
    scenario.machines.extend(vec![vec![NodeClass::Pipeline]; PIPELINE_MACHINES]);
    scenario.seeds = scenario.machines.len();
    scenario.settings.disk_reserve_bytes = 1 << 30;
    run(seed, scenario, move |cluster, history| tell(cluster, history, SimRng::new(seed)))
}

async fn tell(cluster: Rc<Cluster>, history: History, rng: SimRng) -> Result<(), String> {
    let story = Story::found(cluster.clone(), history).await?;
    story.heal().await?;
    let clients = story.start_clients();
    cluster.sleep(rng.millis(10.0, 3000.0)).await;
    let owners = rng.sample(cluster.machines().into_iter().take(COPIES), COPIES);
    match rng.chance(0.3) {
        true => without_room(&cluster, &story, &owners[0]).await?,
        false => with_fallbacks(&cluster, &story, &owners).await?,
    }
    (0..COPIES).for_each(|_| _ = cluster.add_machine(&[NodeClass::Any]));
    story.conclude(&clients).await?;
    wait_for(&story, "relieve its fallback servers", |_, map| map.fallback_servers.is_empty())
        .await
        .map(drop)
}

/// Once the logs have been trimmed, the other two owners die too. Then the fallback servers have the only
/// copy.
async fn with_fallbacks(
    cluster: &Rc<Cluster>,
    story: &Story,
    owners: &[Rc<Machine>],
) -> Result<(), String> {
    // The operator would declare a destroyed machine lost.
    cluster.cut_power(&owners[0]);
    wait_for_trimming(story).await?;
    wait_for(story, "regain its margin", |status, _| status.failures_survivable == 2).await?;
    owners.iter().for_each(|machine| cluster.destroy(machine));
    wait_for_trimming(story).await
}

async fn without_room(cluster: &Rc<Cluster>, story: &Story, owner: &Machine) -> Result<(), String> {
    let settings = &cluster.scenario.settings;
    let nodes = cluster.nodes().into_iter().filter(|node| node.class == NodeClass::Pipeline);
    let set_trouble = |trouble| nodes.clone().for_each(|n| n.drive.borrow().set_trouble(trouble));
    set_trouble(Some(DiskTrouble::Full(settings.disk_reserve_bytes)));
    cluster.sleep(Duration::from_secs(1)).await;
    cluster.cut_power(owner);

    let is_named = |_: &Status, map: &Distribution| {
        map.irreplaceable.iter().map(|server| &server.machine).eq([&owner.name])
    };
    let named = wait_for(story, "name the irreplaceable owner", is_named).await?;
    let versions = 2 * (settings.window_versions + settings.log_retention_versions);
    cluster.sleep(Duration::from_micros(versions)).await;
    let later = wait_for(story, "go on naming it", is_named).await?;
    if later.distribution.is_some_and(|map| map.trim > newest_batch(&named)) {
        return Err("P1: the logs were trimmed while they were a third copy".into());
    }

    cluster.destroy(owner);
    let rpc = story.operator.database.rpc();
    untested::declare_lost(rpc, &cluster.file(), owner.name.clone())
        .await
        .map_err(|e| e.to_string())?;
    wait_for_trimming(story).await?;
    set_trouble(None);
    Ok(())
}

async fn wait_for_trimming(story: &Story) -> Result<(), String> {
    let newest = newest_batch(&wait_for(story, "recover", |status, _| status.available).await?);
    wait_for(story, "trim past a dead owner", |_, map| map.trim > newest).await.map(drop)
}

fn newest_batch(status: &Status) -> ledgerline_protocol::BatchNumber {
    status.nodes.iter().map(|node| node.report.watermark.number).max().unwrap_or_default()
}

async fn wait_for(
    story: &Story,
    duty: &str,
    holds: impl Fn(&Status, &Distribution) -> bool,
) -> Result<Status, String> {
    let look =
        |status: &Status| holds(status, status.distribution.as_ref()?).then(|| status.clone());
    let wait = async {
        loop {
            story.operator.look_again().await;
            if let Some(status) = story.operator.with_status(look).flatten() {
                return status;
            }
        }
    };
    story.within(TIME_LIMIT, duty, wait).await
}
