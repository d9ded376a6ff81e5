//! Commits of megabytes.

use std::cell::{Cell, RefCell};

use futures::future::join_all;
use ledgerline_client::{Options, Transaction};
use ledgerline_protocol::{
    CommitId, ConflictRange, Mutation, MutationKind, Process,
    limits::{KEY_BYTES_MAX, VALUE_BYTES_MAX},
    messages::{
        control::Configure,
        proxy::{Abort, Commit, CommitOutcome, Priority},
    },
    status::{NodeClass, Status},
};
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::Cluster,
    faults::Misbehaviour,
    run::run,
    scenario::Scenario,
    story::Story,
    world::{Latency, Link},
};
use ledgerline_stories::{
    SECOND, TIME_LIMIT, application,
    inspect::status,
    large_commits::{commit_through_many_proxies, most_staged_during, small_machines},
    seed, stage, stage_and_count_probes,
};

/// Makes small commits for ever, beside which large ones are spaced out.
async fn commit_small_forever(cluster: &Cluster, story: &Story) {
    loop {
        story.commit().await;
        cluster.sleep(SECOND / 20).await;
    }
}

#[test]
fn a_crowd_of_large_commits_causes_no_recovery() {
    let mut scenario = Scenario::calm(3);
    scenario.settings.memory_bytes = 256 << 20;
    scenario.hardware.socket_buffer_bytes = 128 << 10;
    stage(scenario, async |cluster, story| {
        assert!(story.operator.configure(Configure::Proxies(Some(3))).await);
        cluster.sleep(3 * SECOND).await;
        let before = story.operator.generation();
        let commit = async |client: u32| {
            cluster.sleep(client * SECOND / 2000).await;
            let options = Options { retry_limit: Some(0), ..Options::default() };
            let fill = async |transaction: Transaction| {
                let value = vec![0; VALUE_BYTES_MAX];
                (0..40).for_each(|key| transaction.set(format!("{client}/{key}"), value.clone()));
                Ok(())
            };
            _ = application(cluster).with_options(options).run(fill).await;
        };
        join_all((0..150).map(commit)).await;
        cluster.sleep(SECOND).await;
        assert_eq!(story.operator.generation(), before);
    });
}

#[test]
fn large_commits_go_on_although_more_are_waiting_than_can_make_it_in_time() {
    let mut scenario = Scenario::calm(3);
    // Each commit takes five syncs, so forty of them take longer than a read version lasts.
    scenario.hardware.disk = Latency::steady(15 * SECOND / 1000);
    let probes = stage_and_count_probes(scenario, async |cluster, story| {
        let commits = Cell::new(0);
        let load = async |client: u32| {
            let fill = async |transaction: Transaction| {
                let value = vec![0; VALUE_BYTES_MAX];
                (0..11).for_each(|key| transaction.set(format!("{client}/{key}"), value.clone()));
                Ok(())
            };
            let database = application(cluster);
            loop {
                database.run(fill).await.unwrap();
                commits.update(|count| count + 1);
            }
        };
        let work = race(commit_small_forever(cluster, story), async {
            _ = join_all((0..40).map(load)).await
        });
        let count = async {
            cluster.sleep(15 * SECOND).await;
            commits.set(0);
            cluster.sleep(10 * SECOND).await;
        };
        race(count, work).await;
        assert!(commits.get() >= 30, "{commits:?}");
    });
    assert!(probes.contains_key("proxy: passed over a large commit that had grown old"));
}

#[test]
fn uploads_keep_most_of_their_rate_beside_small_commits() {
    stage(Scenario::calm(5), async |cluster, story| {
        cluster.network.limit_bandwidth(500_000_000);
        let database = application(cluster);
        let fill = async |transaction: Transaction| {
            (0..50).for_each(|key| transaction.set([key], vec![0; VALUE_BYTES_MAX]));
            Ok(())
        };
        let time_uploads = async || {
            let began = cluster.timeline().now();
            for _ in 0..10 {
                database.run(fill).await.unwrap();
            }
            cluster.timeline().now() - began
        };
        let alone = time_uploads().await;
        let small = async {
            commit_small_forever(cluster, story).await;
            unreachable!()
        };
        let beside = race(time_uploads(), small).await;
        assert!(alone.div_duration_f64(beside) >= 0.7, "{alone:?} alone, and {beside:?} beside");
    });
}

/// Our own client never sends so much, since it counts a transaction's framing against the limit.
#[test]
fn a_chunked_commit_and_another_of_the_largest_size_cause_no_recovery() {
    let mut scenario = Scenario::calm(8);
    (scenario.settings.failure_timeout, scenario.settings.chunked_bytes_min) = (5 * SECOND, 1);
    let probes = stage_and_count_probes(scenario, async |cluster, story| {
        // A proxy sends nothing more while a delivery of this size is in flight.
        assert!(story.operator.configure(Configure::Proxies(Some(2))).await);
        cluster.sleep(3 * SECOND).await;
        let (database, before) = (&story.operator.database, story.operator.generation());
        let view = database.view().get().unwrap();
        let generation = view.cluster_state.generation.as_ref().unwrap();
        let read_version = database.run(|tx: Transaction| tx.read_version()).await.unwrap();
        let keys = Vec::from_iter((0..3500u16).map(|n| n.to_be_bytes().repeat(KEY_BYTES_MAX / 2)));
        let send = |proxy: usize, attempt, reads: usize, writes: usize| {
            let set = Mutation::new(MutationKind::Set, b"key", b"value");
            let commit = Commit {
                ordinal: before,
                run: None,
                priority: Priority::Normal,
                holds_turn: false,
                origin: None,
                tag: None,
                id: CommitId { client: 0, attempt },
                read_version,
                reads: keys[..reads].iter().map(|key| ConflictRange::Key(key)).collect(),
                writes: Default::default(),
                mutations: std::iter::repeat_n(set, writes).collect(),
                bounded_adds: Vec::new(),
            };
            database.rpc().call(&generation.proxies[proxy].address, &commit)
        };
        for reads in [1001, 3500] {
            let outcome = send(0, 4, reads, 0).await;
            assert!(matches!(outcome, Ok(CommitOutcome::NotCommitted(Abort::Invalid(_)))));
        }
        let machine = |process: &Process| cluster.machine_at(&process.address).unwrap().id;
        let proxies = Vec::from_iter(generation.proxies.iter().map(machine));
        let logs = generation.logs.teams.iter().flatten().map(machine);
        let logs =
            logs.filter(|log| !proxies.contains(log) && *log != machine(&generation.sequencer));
        let links =
            Vec::from_iter(logs.flat_map(|from| proxies.iter().map(move |&to| Link { from, to })));

        // 1 and its chunks make about 15 MB of traffic, and its delivery 9 more. The proxies
        // then hear that the logs hold the delivery and 3, and the sequencer wakes to both orders.
        cluster.network.slow_down(&links, SECOND / 50);
        let delivery_is_on_its_way = cluster.network.bytes_sent() + 18_000_000;
        let mut commits = vec![send(0, 0, 0, 0), send(0, 1, 947, 66_000)];
        while cluster.network.bytes_sent() < delivery_is_on_its_way {
            cluster.sleep(SECOND / 1000).await;
        }
        cluster.network.cut(&links);
        commits.extend([send(0, 2, 200, 0), send(1, 3, 1000, 0)]);
        cluster.sleep(SECOND / 10).await;
        cluster.network.speed_up(&links, SECOND / 50);
        let sequencer = cluster.machine_at(&generation.sequencer.address).unwrap();
        let heard = async {
            cluster.network.heal(&links);
            cluster.sleep(SECOND / 3).await;
        };
        Misbehaviour::Pause.during(cluster, &sequencer, heard).await;

        let outcomes = join_all(commits).await;
        let versions = Vec::from_iter(outcomes.iter().map(|outcome| match outcome {
            Ok(CommitOutcome::Committed(stamp)) => stamp.version,
            _ => panic!("{outcomes:?}"),
        }));
        let apart = versions[1].max(versions[3]).since(versions[1].min(versions[3]));
        assert!(apart < 1000, "1 and 3 were not ready together: {versions:?}");
        assert_eq!(story.operator.generation(), before);
    });
    assert!(probes.contains_key("proxy: sent a commit's mutations ahead"));
    assert!(!probes.contains_key("proxy: took too long over its chunks, and sent a commit whole"));
}

#[test]
fn a_server_that_stopped_in_the_middle_of_a_chunked_commit_finds_its_chunks_long_after() {
    // With the first seed alone, a margin of nothing would pass.
    (0..3).map(|offset| seed() + offset).for_each(stop_between_chunks);
}

fn stop_between_chunks(seed: u64) {
    let mut scenario = Scenario::calm(6);
    scenario.machines[..3].fill(vec![NodeClass::Storage]);
    scenario.machines[3..].fill(vec![NodeClass::Pipeline]);
    scenario.settings.replace_after = 10 * TIME_LIMIT;
    // Each chunked commit takes half a second, and the logs soon forget all that they may.
    (scenario.settings.batch_bytes, scenario.settings.chunked_bytes_min) = (5000, 5000);
    scenario.hardware.disk = Latency::steady(SECOND / 100);
    scenario.settings.log_retention_versions = scenario.settings.window_versions;
    let report = run(seed, scenario, async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        let (node, deliveries) = (&cluster.nodes()[2], RefCell::new(Vec::new()));
        let ship = async {
            loop {
                let transaction = story.operator.database.begin();
                (0..100).for_each(|key| transaction.set([key], vec![0; 1000]));
                let stamp = transaction.commit().await.unwrap().unwrap();
                deliveries.borrow_mut().push(stamp.version);
            }
        };
        let is_midway = |status: &Status| {
            let own = status.nodes.iter().find(|it| it.info.process.address == node.address);
            let durable = own.unwrap().report.storage.as_ref().unwrap().durable.version;
            deliveries.borrow().iter().any(|at| (1..400_000).contains(&at.since(durable)))
        };
        let midway = async {
            while story.operator.with_status(is_midway) != Some(true) {
                story.operator.look_again().await;
                cluster.sleep(SECOND / 10).await;
            }
        };
        story
            .within(
                TIME_LIMIT,
                "write midway",
                race(midway, race(commit_small_forever(&cluster, &story), ship)),
            )
            .await?;
        // The distributor must hear of that write too.
        cluster.sleep(2 * SECOND).await;
        cluster.take_down(node);
        cluster.sleep(20 * SECOND).await;
        cluster.bring_up(node);
        story.conclude(&[]).await
    });
    assert_eq!(report.violation, None);
    assert!(report.probes.contains_key("storage: asked for chunks again"));
    assert!(!report.probes.contains_key("storage: fell behind the trim point"));
}

/// Together, the proxies' payloads are more than a log takes of frames that are still arriving.
#[test]
fn the_largest_commits_through_many_proxies_at_once_cause_no_recovery() {
    stage(small_machines(16), async |cluster, story| {
        let commit = (95, 0, VALUE_BYTES_MAX);
        commit_through_many_proxies(cluster, story, (8, 16, 1_250_000_000), commit).await;
    });
}

/// Conflict ranges do not go in pieces, and all go to the one sequencer.
#[test]
fn commits_of_long_keys_through_many_proxies_at_once_cause_no_recovery() {
    stage(small_machines(32), async |cluster, story| {
        let commit = (650, 4900, 0);
        commit_through_many_proxies(cluster, story, (24, 48, 1_250_000_000), commit).await;
    });
}

/// They are too small for pieces, so read versions wait behind a run of payloads that get no reply.
#[test]
fn commits_of_half_a_megabyte_that_fill_the_links_of_the_logs_cause_no_recovery() {
    stage(small_machines(16), async |cluster, story| {
        let commit = (50, 0, 10_000);
        commit_through_many_proxies(cluster, story, (8, 200, 125_000_000), commit).await;
    });
}

#[test]
fn the_payloads_of_many_proxies_fit_in_a_small_node() {
    // What the roles share of 128 MiB and of 256.
    for (memory_bytes, staged_max) in [(42 << 20, 10_000_000), (155 << 20, 30_000_000)] {
        let mut scenario = small_machines(20);
        scenario.settings.memory_bytes = memory_bytes;
        stage(scenario, async move |cluster, story| {
            let (load, commit) = ((16, 16, 1_250_000_000), (95, 0, VALUE_BYTES_MAX));
            let commits = commit_through_many_proxies(cluster, story, load, commit);
            let most = most_staged_during(cluster, commits).await;
            // The fourth log may still have one whose room has been lent again.
            assert!((1 << 20..staged_max + 10_000_000).contains(&most), "a log held {most} bytes");
        });
    }
}

/// Each of `slow` proxies, whose links to the logs trickle, has two large commits. Another gets one.
fn check_that_a_commit_passes_slow_proxies(scenario: Scenario, slow: usize) {
    stage(scenario, async move |cluster, story| {
        assert!(story.operator.configure(Configure::Proxies(Some(8))).await);
        cluster.sleep(6 * SECOND).await;
        let (database, ordinal) = (&story.operator.database, story.operator.generation());
        let view = database.view().get().unwrap();
        let generation = view.cluster_state.generation.as_ref().unwrap();
        let has_one_role = |it: &&Process| generation.processes().filter(|p| p == it).count() == 1;
        let proxies = Vec::from_iter(generation.proxies.iter().filter(has_one_role));
        let machine = |process: &Process| cluster.machine_at(&process.address).unwrap().id;
        for from in proxies[..slow].iter().map(|it| machine(it)) {
            let logs = generation.logs.teams.iter().flatten().map(machine);
            cluster.network.trickle(&Vec::from_iter(logs.map(|to| Link { from, to })), 1_000_000);
        }
        let read_version = database.run(|tx: Transaction| tx.read_version()).await.unwrap();
        let send = |proxy: usize, attempt, values| {
            let set = Mutation::new(MutationKind::Set, b"key", &[0; VALUE_BYTES_MAX]);
            let commit = Commit {
                ordinal,
                run: None,
                priority: Priority::Normal,
                holds_turn: false,
                origin: None,
                tag: None,
                id: CommitId { client: 0, attempt },
                read_version,
                reads: Default::default(),
                writes: Default::default(),
                mutations: std::iter::repeat_n(set, values).collect(),
                bounded_adds: Vec::new(),
            };
            database.rpc().call(&proxies[proxy].address, &commit)
        };
        let attempts = 2 * slow as u64;
        let _slow = Vec::from_iter(
            (0..attempts).map(|it| send(it as usize / 2, it, [60, 95][it as usize % 2])),
        );
        cluster.sleep(SECOND / 2).await;
        let outcome = story.within(SECOND, "commit", send(slow, attempts, 95)).await.unwrap();
        assert!(matches!(outcome, Ok(CommitOutcome::Committed(_))), "{outcome:?}");
    });
}

#[test]
fn a_large_commit_does_not_wait_for_the_room_that_two_slow_proxies_have() {
    check_that_a_commit_passes_slow_proxies(small_machines(14), 2);
}

#[test]
fn a_large_commit_does_not_wait_for_the_room_that_three_slow_proxies_have() {
    check_that_a_commit_passes_slow_proxies(small_machines(14), 3);
}

#[test]
fn on_the_smallest_nodes_a_large_commit_does_not_wait_for_one_slow_proxy() {
    let mut scenario = small_machines(14);
    // What the roles share of 128 MiB.
    scenario.settings.memory_bytes = 42 << 20;
    check_that_a_commit_passes_slow_proxies(scenario, 1);
}

/// More is asked for than the logs' links carry, so the line for room never ends.
#[test]
fn large_and_small_commits_go_on_while_proxies_wait_for_room() {
    stage(small_machines(12), async |cluster, story| {
        assert!(story.operator.configure(Configure::Proxies(Some(8))).await);
        cluster.sleep(6 * SECOND).await;
        cluster.network.limit_bandwidth(125_000_000);
        let (before, large, small) = (story.operator.generation(), Cell::new(0), Cell::new(0));
        let load = async |client: u32| {
            let (keys, count) = if client == 0 { (1, &small) } else { (50, &large) };
            let fill = async |transaction: Transaction| {
                let value = vec![0; if client == 0 { 10 } else { VALUE_BYTES_MAX }];
                (0..keys).for_each(|key| transaction.set(format!("{client}/{key}"), value.clone()));
                Ok(())
            };
            let database = application(cluster);
            loop {
                database.run(fill).await.unwrap();
                count.update(|count| count + 1);
                cluster.sleep(SECOND / 4).await;
            }
        };
        let count = async {
            cluster.sleep(6 * SECOND).await;
            _ = (large.take(), small.take());
            cluster.sleep(8 * SECOND).await;
        };
        race(count, async { _ = join_all((0..25).map(load)).await }).await;
        assert!(large.get() >= 8 && small.get() >= 4, "{large:?} large, {small:?} small");
        assert_eq!(story.operator.generation(), before, "{:?}", status(story).await.recoveries);
    });
}
