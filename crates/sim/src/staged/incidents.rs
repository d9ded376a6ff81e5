//! Short staged stories, each a test.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use futures::future::join_all;
use ledgerline_client::{Database, Options, Transaction, admin, check};
use ledgerline_engine::Fault;
use ledgerline_protocol::{
    CommitId, ConflictRange, Mutation, MutationKind, Process, Trust, Version, View,
    limits::{KEY_BYTES_MAX, VALUE_BYTES_MAX},
    messages::{
        control::Configure,
        proxy::{Commit, CommitOutcome, Priority},
        storage::{Get, ReadError},
    },
    status::{NodeClass, Status},
};
use ledgerline_runtime::race;

use crate::{
    cluster::{Cluster, Node},
    run::run,
    scenario::Scenario,
    story::Story,
    world::{DiskImage, DiskTrouble, Latency, Link},
};

pub(super) const SECOND: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(60);

/// Plays `incident` on a cluster that has settled.
pub(super) fn stage(
    scenario: Scenario,
    incident: impl AsyncFnOnce(&Rc<Cluster>, &Story) + 'static,
) {
    let report = run(1, scenario, async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        cluster.sleep(3 * SECOND).await;
        story.within(PATIENCE, "get through the incident", incident(&cluster, &story)).await
    });
    assert_eq!(report.violation, None);
}

fn application(cluster: &Cluster) -> Database {
    cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Client)
}

/// Makes small commits for ever, beside which large ones are spaced out.
async fn keep_company(cluster: &Cluster, story: &Story) {
    loop {
        story.commit().await;
        cluster.sleep(SECOND / 20).await;
    }
}

fn leave_free(cluster: &Cluster, bytes: u64) {
    let fill = |node: &Rc<Node>| node.drive.borrow().set_trouble(Some(DiskTrouble::Full(bytes)));
    cluster.nodes().iter().for_each(fill);
}

#[test]
fn survivors_start_no_generation_even_if_its_recovery_had_begun() {
    stage(Scenario::calm(3), async |cluster, story| {
        let database = &story.operator.database;
        let before = database.view().get().unwrap();
        let mut machines = cluster.machines().into_iter();
        let broken = machines.find(|m| Some(&m.nodes[0].address) != before.controller.as_ref());
        let broken = broken.unwrap();
        broken.nodes[0].drive.borrow().set_trouble(Some(DiskTrouble::Full(0)));
        cluster.sleep(2 * SECOND).await;
        admin::declare_lost(database.rpc(), &cluster.file(), broken.name.clone()).await.unwrap();
        cluster.add_machine(&[NodeClass::Any]);

        let is_newer = |view: &View| view.record.ordinal() > before.record.ordinal();
        let view = database.view();
        let after = view.wait_for(|view| view.clone().filter(|view| is_newer(view))).await;
        assert!(after.record.coordinators.epoch > before.record.coordinators.epoch);
        story.commit().await;
    });
}

#[test]
fn a_machine_shows_life_while_anybody_can_reach_it() {
    stage(Scenario::calm(4), async |cluster, story| {
        let (machines, operator) = (cluster.machines(), &story.operator);
        let cut_from = |from| {
            let link = Link { from, to: machines[3].id };
            cluster.network.cut(&link.both_ways());
        };
        let file = cluster.file();
        let sign = || admin::sign_of_life(operator.database.rpc(), &file, &machines[3].name);
        machines[..2].iter().for_each(|machine| cut_from(machine.id));
        assert!(sign().await.is_some());
        cut_from(operator.machine);
        assert!(sign().await.unwrap().contains("can reach it"));
        cut_from(machines[2].id);
        assert_eq!(sign().await, None);
    });
}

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
        cluster.network.mend(&links);
        cluster.sleep(5 * SECOND).await;
        assert_eq!(view().edition.0, before.edition.0);
    });
}

#[test]
fn roles_come_back_to_a_pipeline_machine_but_not_across_a_broken_link() {
    let mut scenario = Scenario::calm(8);
    scenario.machines[..4].fill(vec![NodeClass::Pipeline]);
    stage(scenario, async |cluster, story| {
        let roles = || {
            let record = story.operator.database.view().get().unwrap().record.clone();
            let processes = record.generation.iter().flat_map(|it| it.processes());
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
        cluster.network.mend(&links);
        cluster.sleep(8 * SECOND).await;
        assert!(roles().iter().all(|machine| before.contains(machine)));
    });
}

#[test]
fn two_hung_disks_cost_an_attempt_each_however_many_nodes_share_them() {
    for pair in (0..5).flat_map(|second| (0..second).map(move |first| [first, second])) {
        let mut scenario = Scenario::calm(5);
        scenario.machines.fill(vec![NodeClass::Any; 3]);
        // Longer than a probation, so that one failed attempt is forgiven during the next.
        scenario.settings.failure_timeout = 3 * SECOND;
        stage(scenario, async move |cluster, story| {
            assert!(story.operator.configure(Configure::LogTeams(Some(3))).await);
            cluster.sleep(3 * SECOND).await;
            let machines = cluster.machines();
            for node in pair.iter().flat_map(|&index| &machines[index].nodes) {
                node.drive.borrow().set_trouble(Some(DiskTrouble::Slow(3600 * SECOND)));
            }
            // Long enough for every probation to end, and roles to be placed anew.
            for _ in 0..30 {
                story.within(16 * SECOND, "commit", story.commit()).await.unwrap();
                cluster.sleep(SECOND).await;
            }
        });
    }
}

#[test]
fn attempts_to_recover_that_fail_leave_only_one_copy_of_the_tail() {
    const TAIL_BYTES: usize = 5 * VALUE_BYTES_MAX;
    let mut scenario = Scenario::calm(3);
    scenario.settings.memory_bytes = 4 << 20;
    stage(scenario, async |cluster, story| {
        let controller = story.operator.database.view().get().unwrap().controller.clone();
        let mut nodes = cluster.nodes();
        nodes.sort_by_key(|node| Some(&node.address) == controller.as_ref());
        let (hung, sound) = (&nodes[0], &nodes[1]);
        let commit = story.operator.database.run(async |transaction: Transaction| {
            transaction.read_version().await?;
            hung.drive.borrow().set_trouble(Some(DiskTrouble::Slow(3600 * SECOND)));
            (0..5).for_each(|key| transaction.set([key], vec![0; VALUE_BYTES_MAX]));
            Ok(())
        });
        race(async { _ = commit.await }, cluster.sleep(40 * SECOND)).await;

        let queues = sound.handle().unwrap().observe().await.unwrap().queues;
        let cached = queues.iter().find(|(name, _)| *name == "log_cached_bytes").unwrap().1;
        // The generation's own copy, and the last attempt's.
        assert_eq!(cached / TAIL_BYTES, 2);
    });
}

#[test]
fn a_second_somewhat_slow_log_is_put_up_with_unless_there_is_a_spare() {
    for (pipeline_machines, recoveries) in [(4, 1), (6, 2)] {
        let mut scenario = Scenario::calm(9);
        scenario.machines.fill(vec![NodeClass::Storage]);
        scenario.machines[..pipeline_machines].fill(vec![NodeClass::Pipeline]);
        scenario.hardware.disk = Latency::steady(Duration::from_millis(5));
        stage(scenario, async move |cluster, story| {
            let before = story.operator.generation();
            for _ in 0..2 {
                let record = story.operator.database.view().get().unwrap().record.clone();
                let logs = record.generation.as_ref().unwrap().logs.teams[0].iter();
                let mut nodes =
                    logs.map(|log| cluster.machine_at(&log.address).unwrap().nodes[0].clone());
                let node = nodes.find(|node| node.class == NodeClass::Pipeline).unwrap();
                node.drive.borrow().set_trouble(Some(DiskTrouble::Slow(Duration::from_millis(30))));
                cluster.sleep(5 * SECOND).await;
            }
            assert_eq!(story.operator.generation(), before + recoveries);
        });
    }
}

#[test]
fn false_alarms_do_not_keep_a_slow_log_in_its_place() {
    // Of five machines, both spares are on probation, and the slow one must first earn more blame.
    for (machines, place, limit) in (0..3).flat_map(|place| [(6, place, 2), (5, place, 5)]) {
        stage(Scenario::calm(machines), async move |cluster, story| {
            let view = || story.operator.database.view().get().unwrap();
            let logs = || view().record.generation.as_ref().unwrap().logs.teams[0].clone();
            let node_of =
                |log: &Process| cluster.machine_at(&log.address).unwrap().nodes[0].clone();
            let work = async {
                loop {
                    story.commit().await;
                }
            };
            let trouble = async {
                for _ in 0..2 {
                    let is_ordinary =
                        |log: &Process| view().controller != Some(log.address.clone());
                    let log = logs().into_iter().find(is_ordinary).unwrap();
                    let process = node_of(&log).process().unwrap();
                    process.pause();
                    cluster.sleep(Duration::from_millis(600)).await;
                    process.resume();
                    cluster.sleep(4 * SECOND).await;
                }
                let slow = logs()[place].clone();
                let delay = DiskTrouble::Slow(Duration::from_millis(50));
                node_of(&slow).drive.borrow().set_trouble(Some(delay));
                cluster.sleep(limit * SECOND).await;
                assert!(!logs().contains(&slow));
            };
            race(trouble, work).await;
        });
    }
}

#[test]
fn nearly_full_disks_take_clears_until_little_of_the_reserve_is_left() {
    stage(Scenario::calm(5), async |cluster, _| {
        let options = Options { retry_limit: Some(2), ..Options::default() };
        let database = application(cluster).with_options(options);
        let commits = async |write: fn(&Transaction)| {
            let body = async |transaction| {
                write(&transaction);
                Ok(())
            };
            database.run(body).await.is_ok()
        };
        let reserve = cluster.scenario.settings.disk_reserve_bytes;
        leave_free(cluster, reserve / 2);
        cluster.sleep(SECOND).await;
        assert!(!commits(|tx| tx.set("a", "")).await);
        assert!(!commits(|tx| _ = (tx.clear("a"), tx.set("b", ""))).await);
        assert!(commits(|tx| _ = (tx.clear("a"), tx.clear_range("b", "c"))).await);

        leave_free(cluster, reserve / 16);
        cluster.sleep(SECOND).await;
        assert!(!commits(|tx| tx.clear("a")).await);
    });
}

#[test]
fn an_idle_cluster_writes_little_whether_or_not_disks_are_nearly_full() {
    /// Four blocks a second.
    const USED_BYTES_MAX: u64 = 20 * 4 * 4096;
    stage(Scenario::calm(3), async |cluster, story| {
        let used_of = async |free| {
            leave_free(cluster, free);
            cluster.sleep(20 * SECOND).await;
            match cluster.nodes()[0].drive.borrow().trouble() {
                Some(DiskTrouble::Full(left)) => free - left,
                other => panic!("{other:?}"),
            }
        };
        let (reserve, before) =
            (cluster.scenario.settings.disk_reserve_bytes, story.operator.generation());
        let (usual, sparing) = (used_of(10 * reserve).await, used_of(reserve / 2).await);
        assert!(sparing.max(usual) < USED_BYTES_MAX, "{sparing} bytes, and {usual} with room");
        assert_eq!(story.operator.generation(), before);
    });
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
    stage(Scenario::calm(3), async |cluster, story| {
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
        let work =
            race(keep_company(cluster, story), async { _ = join_all((0..40).map(load)).await });
        let count = async {
            cluster.sleep(15 * SECOND).await;
            commits.set(0);
            cluster.sleep(10 * SECOND).await;
        };
        race(count, work).await;
        // Each takes 35 ms, and a rest five times as long.
        assert!(commits.get() >= 30, "{commits:?}");
    });
}

/// Our own client never sends so much, since it counts a transaction's framing against the limit.
#[test]
fn freight_and_another_commit_of_the_largest_size_cause_no_recovery() {
    let mut scenario = Scenario::calm(3);
    (scenario.settings.failure_timeout, scenario.settings.freight_bytes_min) = (5 * SECOND, 1);
    stage(scenario, async |cluster, story| {
        let (database, before) = (&story.operator.database, story.operator.generation());
        let view = database.view().get().unwrap();
        let proxy = &view.record.generation.as_ref().unwrap().proxies[0].address;
        let read_version = database.run(|tx: Transaction| tx.read_version()).await.unwrap();
        let key = vec![0; KEY_BYTES_MAX];
        let send = |attempt, reads: usize, writes: usize| {
            let set = Mutation::new(MutationKind::Set, b"key", b"value");
            let commit = Commit {
                ordinal: before,
                priority: Priority::Normal,
                turn: None,
                id: CommitId { client: 0, attempt },
                read_version,
                reads: std::iter::repeat_n(ConflictRange::Key(&key), reads).collect(),
                writes: Default::default(),
                mutations: std::iter::repeat_n(set, writes).collect(),
            };
            database.rpc().call(proxy, &commit)
        };
        // Slow logs hold up the last parcel. Then 2 fills its batch, and 3 is due with the delivery.
        let slow =
            |trouble| cluster.nodes().iter().for_each(|n| n.drive.borrow().set_trouble(trouble));
        slow(Some(DiskTrouble::Slow(3 * SECOND)));
        let mut commits = vec![send(0, 0, 0), send(1, 3500, 66_000)];
        cluster.sleep(SECOND).await;
        commits.extend([send(2, 200, 0), send(3, 3500, 0)]);
        cluster.sleep(SECOND).await;
        slow(None);

        let outcomes = join_all(commits).await;
        assert!(
            outcomes.iter().all(|it| matches!(it, Ok(CommitOutcome::Committed(_)))),
            "{outcomes:?}"
        );
        assert_eq!(story.operator.generation(), before);
    });
}

#[test]
fn copies_of_one_folder_do_not_found_a_cluster_together() {
    let report = run(1, Scenario::calm(4), async |cluster, history| {
        cluster.sleep(SECOND).await;
        let nodes = cluster.nodes();
        cluster.take_down(&nodes[1]);
        nodes[1].drive.borrow_mut().restore(&nodes[0].drive.borrow().image());
        cluster.bring_up(&nodes[1]);
        cluster.sleep(SECOND).await;

        let story = Story::found(cluster.clone(), history).await?;
        story.within(PATIENCE, "commit", story.commit()).await?;
        let founders = &story.operator.database.view().get().unwrap().record.founders;
        assert!(
            founders
                .iter()
                .enumerate()
                .all(|(n, a)| founders[..n].iter().all(|b| a.node != b.node))
        );
        story.conclude(&[]).await
    });
    assert_eq!(report.violation, None);
}

#[test]
fn a_blank_log_in_an_outage_costs_no_other_server_its_store() {
    let report = run(1, Scenario::calm(3), async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        let nodes = cluster.nodes();
        nodes[1..].iter().for_each(|node| cluster.take_down(node));
        nodes[1].drive.borrow_mut().restore(&DiskImage::default());
        cluster.bring_up(&nodes[1]);
        cluster.sleep(20 * SECOND).await;
        cluster.bring_up(&nodes[2]);
        story.conclude(&[]).await
    });
    assert_eq!(report.violation, None);
    assert!(report.probes.contains_key("storage: its logs seem to have lost an entry"));
    assert!(!report.probes.contains_key("storage: gave up on an entry that its logs had lost"));
}

#[test]
fn one_read_at_an_absurd_version_does_not_leave_a_server_unready() {
    stage(Scenario::calm(3), async |cluster, _| {
        let node = &cluster.nodes()[0];
        let get = Get { version: Version(u64::MAX), key: "key".into() };
        let reply = application(cluster).rpc().call(&node.address, &get).await;
        assert!(matches!(reply, Ok(Err(ReadError::Behind(_)))));
        cluster.sleep(10 * SECOND).await;
        assert_eq!(node.handle().unwrap().observe().await.unwrap().unready, None);
    });
}

#[test]
fn a_check_finds_a_bad_block_under_rows_that_are_in_memory() {
    stage(Scenario::calm(3), async |cluster, story| {
        story.commit().await;
        cluster.sleep(15 * SECOND).await;
        let node = &cluster.nodes()[0];
        node.drive.borrow().corrupt_engine(Fault::CorruptRange("p".into().."q".into()));
        check::check(&story.operator.database, |_| {}).await.unwrap();
        cluster.sleep(20 * SECOND).await;
        assert!(!node.drive.borrow().is_corrupt());
    });
}

#[test]
fn a_rebuild_ends_although_shards_keep_arriving() {
    let mut scenario = Scenario::calm(7);
    (scenario.settings.shard_bytes_max, scenario.settings.cache_bytes_max) = (4096, 0);
    stage(scenario, async |cluster, story| {
        let (operator, machines) = (&story.operator, cluster.machines());
        let fill = |transaction: Transaction| async move {
            (0..300).for_each(|row| transaction.set(format!("row/{row:03}"), vec![0; 1000]));
            Ok(())
        };
        operator.database.run(fill).await.unwrap();
        cluster.sleep(15 * SECOND).await;
        let drive = &machines[0].nodes[0].drive;
        drive.borrow().corrupt_engine(Fault::CorruptRange("row/".into().."row0".into()));
        // Each drain sends it more shards, before it has made the last ones durable.
        drive.borrow().set_trouble(Some(DiskTrouble::Slow(SECOND / 5)));
        for other in machines[1..].iter().cycle().take_while(|_| drive.borrow().is_corrupt()) {
            let names = || vec![other.name.clone()];
            assert!(operator.configure(Configure::Exclude(names())).await);
            cluster.sleep(SECOND).await;
            assert!(operator.configure(Configure::Include(names())).await);
        }
    });
}

#[test]
fn a_server_that_needs_an_entry_which_all_logs_have_lost_copies_afresh() {
    let mut scenario = Scenario::calm(8);
    scenario.machines[..5].fill(vec![NodeClass::Pipeline]);
    scenario.settings.replace_after = 10 * PATIENCE;
    let report = run(1, scenario, async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        cluster.sleep(15 * SECOND).await;
        let absent = &cluster.nodes()[7];
        cluster.take_down(absent);
        let record = story.operator.database.view().get().unwrap().record.clone();
        for log in &record.generation.as_ref().unwrap().logs.teams[0] {
            cluster.sleep(15 * SECOND).await;
            let node = &cluster.machine_at(&log.address).unwrap().nodes[0];
            cluster.take_down(node);
            node.drive.borrow_mut().restore(&DiskImage::default());
            cluster.bring_up(node);
        }
        cluster.bring_up(absent);
        story.conclude(&[]).await
    });
    assert_eq!(report.violation, None);
    assert!(report.probes.contains_key("storage: gave up on an entry that its logs had lost"));
}

#[test]
fn a_server_that_stopped_in_the_middle_of_a_freight_finds_its_parcels_long_after() {
    // With the first seed alone, a margin of nothing would pass.
    (1..=3).for_each(stop_in_the_middle_of_a_freight);
}

fn stop_in_the_middle_of_a_freight(seed: u64) {
    let mut scenario = Scenario::calm(6);
    scenario.machines[..3].fill(vec![NodeClass::Storage]);
    scenario.machines[3..].fill(vec![NodeClass::Pipeline]);
    scenario.settings.replace_after = 10 * PATIENCE;
    // Each freight takes half a second, and the logs soon forget all that they may.
    (scenario.settings.batch_bytes, scenario.settings.freight_bytes_min) = (5000, 5000);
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
                PATIENCE,
                "write midway",
                race(midway, race(keep_company(&cluster, &story), ship)),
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
    assert!(report.probes.contains_key("storage: asked for parcels again"));
    assert!(!report.probes.contains_key("storage: fell behind the trim point"));
}

/// A distant client gets only so many read versions a second, so enough callers make a queue stand.
#[test]
fn a_standing_queue_gives_fresh_versions_soon_to_most_and_in_the_end_to_all() {
    stage(Scenario::calm(3), async |cluster, story| {
        let from = cluster.network.add_machine();
        let links = cluster.machines().into_iter().map(|to| Link { from, to: to.id });
        cluster.network.slow_down(&links.collect::<Vec<_>>(), SECOND / 10);
        let database = cluster.connect(&cluster.director, from, Trust::Client);
        let now = || database.runtime().now();
        let (began, acknowledged, waits) = (now(), Cell::new(Version(0)), RefCell::new(Vec::new()));
        let is_over = || now() - began > 6 * SECOND;

        let writer = async {
            while !is_over() {
                let tx = story.operator.database.begin();
                tx.set("key", "value");
                acknowledged.set(tx.commit().await.unwrap().unwrap().version);
            }
        };
        let reader = async |_| {
            while !is_over() {
                let (asked, floor) = (now(), acknowledged.get());
                assert!(database.begin().read_version().await.unwrap() >= floor);
                if asked - began > 4 * SECOND {
                    waits.borrow_mut().push(now() - asked);
                }
            }
        };
        futures::join!(writer, join_all((0..6000).map(reader)));

        let mut waits = waits.into_inner();
        waits.sort_unstable();
        let median = waits[waits.len() / 2];
        assert!(waits.len() > 15_000 && median < SECOND / 4, "{} {median:?}", waits.len());
    });
}
