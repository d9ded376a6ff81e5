//! A staged run of a cluster of any size, with the shipped settings on sound hardware: it forms,
//! idles, works, loses a log, and is audited.

use std::{rc::Rc, time::Duration};

use ledgerline_server::Settings;

use crate::{
    Report,
    cluster::Cluster,
    model::History,
    run::run,
    scenario::Scenario,
    story::Story,
    workloads::{Mix, Workload},
    world::SimRng,
};

const SECOND: Duration = Duration::from_secs(1);
const FORMING_MAX: Duration = Duration::from_secs(30);
const RECOVERY_MAX: Duration = SECOND;
const IDLE_SECONDS: u32 = 5;

/// Prints what it measures as it goes.
pub fn run_at_scale(seed: u64, nodes: usize) -> Report {
    let workloads = vec![
        Workload::Operations(Mix::draw(&SimRng::new(seed))),
        Workload::Increments { counters: 4 },
        Workload::Quillbox { users: 200 },
    ];
    let scenario = Scenario {
        // Small shards, so that a little data reaches many nodes.
        settings: Settings { shard_bytes_max: 32 << 10, ..Settings::default() },
        clients: vec![workloads; 2],
        ..Scenario::calm(nodes)
    };
    run(seed, scenario, tell)
}

async fn tell(cluster: Rc<Cluster>, history: History) -> Result<(), String> {
    let story = Story::found(cluster.clone(), history).await?;
    story.within(FORMING_MAX, "form", story.heal()).await??;
    println!("formed, with every node up and three copies, in {:.2?}", cluster.timeline().now());

    cluster.sleep(2 * SECOND).await;
    measure_idling(&cluster).await;

    let clients = story.start_clients();
    cluster.sleep(5 * SECOND).await;
    let view = story.operator.database.view().get().ok_or("the operator has no view")?;
    let log = &view.cluster_state.generation.as_ref().ok_or("no generation")?.logs.teams[0][0];
    let node = cluster.machine_at(&log.address).ok_or("the log is nowhere")?.nodes[0].clone();
    let killed = cluster.timeline().now();
    cluster.take_down(&node);
    story.within(RECOVERY_MAX, "recover from a killed log", story.commit()).await?;
    println!("committed {:.1?} after a log was killed", cluster.timeline().now() - killed);
    cluster.sleep(SECOND).await;
    cluster.bring_up(&node);
    story.conclude(&clients).await
}

async fn measure_idling(cluster: &Cluster) {
    let polls = || cluster.nodes().into_iter().filter_map(|node| Some(node.process()?.polls()));
    let (before, sent) = (Vec::from_iter(polls()), cluster.network.bytes_sent());
    cluster.sleep(IDLE_SECONDS * SECOND).await;
    let each_second = |(after, before)| (after - before) / u64::from(IDLE_SECONDS);
    let mut polls: Vec<u64> = polls().zip(before).map(each_second).collect();
    polls.sort_unstable();
    let bytes = each_second((cluster.network.bytes_sent(), sent)) / polls.len() as u64;
    let (median, most) = (polls[polls.len() / 2], polls[polls.len() - 1]);
    println!(
        "idle, each second: {bytes} bytes sent per node; {median} polls on the median node, {most} on the busiest"
    );
}
