//! Links between machines that break and mend.

use futures::future::join_all;
use ledgerline_client::Transaction;
use ledgerline_protocol::{
    CommitId, Mutation, MutationKind, Version,
    limits::VALUE_BYTES_MAX,
    messages::{
        control::Configure,
        proxy::{Commit, CommitOutcome, Priority},
    },
    status::NodeClass,
};
use ledgerline_rpc::PendingReply;
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    scenario::Scenario,
    story::Story,
    world::Link,
};
use ledgerline_stories::{
    SECOND, application,
    inspect::{controller, links_between, machine_at, status, view},
    seed, stage, stage_on,
};

#[test]
fn a_coordinator_that_was_cut_off_does_not_depose_the_controller() {
    stage(Scenario::calm(5), async |cluster, story| {
        let view = || story.operator.database.view().get().unwrap();
        let before = view();
        let mut machines = cluster.machines();
        machines.sort_by_key(|m| Some(&m.nodes[0].address) == before.controller.as_ref());
        let links = machines[1..].iter().map(|to| Link { from: machines[0].id, to: to.id });
        let links: Vec<_> = links.flat_map(Link::both_ways).collect();
        cluster.network.cut(&links);
        cluster.sleep(3 * SECOND).await;
        cluster.network.heal(&links);
        cluster.sleep(5 * SECOND).await;
        assert_eq!(view().edition.0, before.edition.0);
    });
}

#[test]
fn roles_come_back_to_a_pipeline_machine_but_not_across_a_broken_link() {
    let mut scenario = Scenario::calm(9);
    scenario.machines[..5].fill(vec![NodeClass::Pipeline]);
    stage(scenario, async |cluster, story| {
        let roles = || {
            let cluster_state = story.operator.database.view().get().unwrap().cluster_state.clone();
            let processes = cluster_state.generation.iter().flat_map(|it| it.processes());
            processes.map(|it| cluster.machine_at(&it.address).unwrap().id).collect::<Vec<_>>()
        };
        let before = roles();
        let link = Link { from: before[0], to: before[before.len() - 1] };
        let links = link.both_ways();
        cluster.network.cut(&links);
        cluster.sleep(10 * SECOND).await;
        let settled = story.operator.generation();
        cluster.sleep(30 * SECOND).await;
        assert_eq!(story.operator.generation(), settled);
        assert!(roles().iter().any(|machine| !before.contains(machine)));
        cluster.network.heal(&links);
        cluster.sleep(8 * SECOND).await;
        assert!(roles().iter().all(|machine| before.contains(machine)));
    });
}

/// The last batch reaches only that log, which is also the first to answer the controller.
#[test]
fn a_tail_that_only_the_controller_can_reach_does_not_stall_the_recovery() {
    stage(Scenario::calm(8), async |cluster, story| {
        let view = story.operator.database.view().get().unwrap();
        let machine = |address| cluster.machine_at(address).unwrap().id;
        let generation = view.cluster_state.generation.as_ref().unwrap();
        let logs = Vec::from_iter(generation.logs.teams[0].iter().map(|it| machine(&it.address)));
        let controller = machine(view.controller.as_ref().unwrap());
        let apart = [machine(&generation.sequencer.address), logs[0]];
        for &to in &logs[1..] {
            cluster.network.slow_down(&Link { from: controller, to }.both_ways(), SECOND / 200);
        }
        let others = cluster.machines().into_iter().map(|it| it.id);
        for to in others.filter(|it| *it != controller && !apart.contains(it)) {
            apart.iter().for_each(|&from| cluster.network.cut(&Link { from, to }.both_ways()));
        }
        cluster.sleep(SECOND).await;
        story.within(10 * SECOND, "commit", story.commit()).await.unwrap();
    });
}

#[test]
fn links_that_the_load_fills_are_no_failure() {
    let mut scenario = Scenario::calm(7);
    scenario.hardware.socket_buffer_bytes = 256 << 10;
    stage(scenario, async |cluster, story| {
        cluster.network.limit_bandwidth(100_000_000 / 8);
        let (database, before) = (application(cluster), story.operator.generation());
        let work = async |worker: u8| loop {
            let write = async |transaction: Transaction| {
                transaction.set([worker], vec![1; VALUE_BYTES_MAX]);
                Ok(())
            };
            _ = database.run(write).await;
        };
        race(cluster.sleep(10 * SECOND), async { _ = join_all((0..60).map(work)).await }).await;
        let recoveries = status(story).await.recoveries.into_iter();
        let reasons = recoveries.filter(|it| it.generation > before).map(|it| it.reason);
        let failures = reasons.filter(|reason| reason != "the roles can be placed better");
        assert_eq!(Vec::from_iter(failures), [""; 0]);
    });
}

#[test]
fn a_sequencer_whose_links_trickle_loses_its_role() {
    trickle_at_the_sequencer(5, 100_000);
}

/// The payload would take 13 s to reach each log, of which one is the controller.
#[test]
fn a_complaint_does_not_wait_behind_the_payload_that_is_late() {
    trickle_at_the_sequencer(6, 30_000);
}

fn trickle_at_the_sequencer(machines: usize, bytes_per_second: usize) {
    stage(Scenario::calm(machines), async move |cluster, story| {
        let from = machine_at(
            cluster,
            &view(story).cluster_state.generation.as_ref().unwrap().sequencer.address,
        );
        let links = links_between(&from, cluster.machines().iter().map(|it| it.id));
        let database = application(cluster);
        let write = async |transaction: Transaction| {
            (0..4).for_each(|key| transaction.set([key], vec![1; VALUE_BYTES_MAX]));
            Ok(())
        };
        cluster.network.trickle(&links, bytes_per_second);
        let work = async {
            for _ in 0..20 {
                story.within(10 * SECOND, "commit", database.run(write)).await.unwrap().unwrap();
            }
        };
        story.demand_progress(work).await.unwrap();
    });
}

/// Gives the controller's node payloads that its links need most of a minute to carry, and then plays `body`.
async fn trickle_at_the_controller(cluster: &Cluster, story: &Story, body: impl AsyncFnOnce()) {
    assert!(story.operator.configure(Configure::Proxies(Some(5))).await);
    cluster.sleep(6 * SECOND).await;
    let read_version =
        story.operator.database.run(|tx: Transaction| tx.read_version()).await.unwrap();
    let _commits = fill_links(cluster, story, &controller(cluster, story), read_version).await;
    body().await;
}

async fn fill_links(
    cluster: &Cluster,
    story: &Story,
    own: &Machine,
    read_version: Version,
) -> Vec<PendingReply<CommitOutcome>> {
    let database = &story.operator.database;
    let others = cluster.machines().into_iter().filter(|it| it.id != own.id);
    let links = Vec::from_iter(others.map(|to| Link { from: own.id, to: to.id }));
    cluster.network.trickle(&links, 30_000);
    let (value, mut commits) = (vec![1; 90_000], Vec::new());
    for attempt in 0..3 {
        let set = Mutation::new(MutationKind::Set, b"key", &value);
        let commit = Commit {
            ordinal: story.operator.generation(),
            run: None,
            priority: Priority::Normal,
            holds_turn: false,
            origin: None,
            tag: None,
            id: CommitId { client: 0, attempt },
            read_version,
            reads: Default::default(),
            writes: Default::default(),
            mutations: std::iter::repeat_n(set, 5).collect(),
            bounded_adds: Vec::new(),
        };
        commits.push(database.rpc().call(&own.nodes[0].address, &commit));
        cluster.sleep(SECOND / 1000).await;
    }
    commits
}

#[test]
fn a_recovery_does_not_wait_behind_the_payloads_of_the_controllers_own_node() {
    stage(Scenario::calm(5), async |cluster, story| {
        let ten_seconds_later = async || {
            let before = story.operator.generation();
            story.demand_progress(cluster.sleep(10 * SECOND)).await.unwrap();
            let seen = status(story).await;
            assert!(story.operator.generation() > before, "{:?}", seen.waiting_for);
        };
        trickle_at_the_controller(cluster, story, ten_seconds_later).await;
    });
}

/// On most seeds the controller resigns anyway, since it misses the dead machine before others do.
#[test]
fn commits_resume_if_a_log_dies_while_the_controllers_links_are_full_of_payloads() {
    for seed in (0..12).map(|index| 12 * seed() + index) {
        stage_on(seed, Scenario::calm(5), async |cluster, story| {
            let kill_a_log = async || {
                let logs = view(story).cluster_state.generation.clone().unwrap().logs;
                let mut logs = logs.teams[0].iter().map(|log| machine_at(cluster, &log.address));
                cluster.cut_power(&logs.find(|it| it.id != controller(cluster, story).id).unwrap());
                story.demand_progress(cluster.sleep(20 * SECOND)).await.unwrap();
            };
            trickle_at_the_controller(cluster, story, kill_a_log).await;
        });
    }
}

/// Known issue: trickling-controller. Each controller's requests wait behind its own node's payloads.
#[test]
#[should_panic(expected = "the recovery waits behind payloads")]
fn a_recovery_does_not_wait_behind_the_payloads_of_every_node() {
    stage(Scenario::calm(5), async |cluster, story| {
        assert!(story.operator.configure(Configure::Proxies(Some(5))).await);
        cluster.sleep(6 * SECOND).await;
        let version =
            story.operator.database.run(|tx: Transaction| tx.read_version()).await.unwrap();
        let machines = cluster.machines();
        let _commits =
            join_all(machines.iter().map(|it| fill_links(cluster, story, it, version))).await;
        let progress = story.demand_progress(cluster.sleep(20 * SECOND)).await;
        assert_eq!(progress, Ok(()), "the recovery waits behind payloads");
    });
}
