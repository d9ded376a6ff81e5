//! Storage servers whose rows or logs are damaged or missing.

use std::{cell::Cell, rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_backup::restore::Import;
use ledgerline_client::{Transaction, check};
use ledgerline_engine::Fault;
use ledgerline_protocol::{
    KeyRange, Version,
    messages::{
        control::Configure,
        storage::{Get, ReadError, Scan},
    },
    status::NodeClass,
};
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::{Cluster, Node},
    probes,
    run::run,
    scenario::Scenario,
    story::Story,
    workloads::Workload,
    world::{DiskImage, DiskTrouble, Link},
};
use ledgerline_stories::{SECOND, TIME_LIMIT, application, restores::import, seed, stage};

#[test]
fn a_blank_log_in_an_outage_costs_no_other_server_its_store() {
    let report = run(seed(), Scenario::calm(3), async |cluster, history| {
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

/// One client sends bursts of scans of an empty range. They cost the same whatever `bytes_max`
/// is, but with a large one they overflow that client's own share of the reads that wait.
fn commits_go_on_beside_bursts_of_scans(bytes_max: u32) {
    stage(Scenario::calm(5), async move |cluster, _| {
        let (honest, greedy, commits) = (application(cluster), application(cluster), Cell::new(0));
        let user = async |user: usize| loop {
            let change = async |transaction: Transaction| {
                transaction.get(format!("user/{user}")).await?;
                transaction.set(format!("user/{user}"), "");
                Ok(())
            };
            honest.run(change).await.unwrap();
            commits.set(commits.get() + 1);
            cluster.sleep(SECOND / 100).await;
        };
        let scan = async {
            cluster.sleep(2 * SECOND).await;
            let (nodes, range) = (cluster.nodes(), KeyRange::prefix(b"empty/"));
            loop {
                let version = greedy.run(|tx| tx.read_version()).await.unwrap();
                let (range, reverse, is_bulk) = (range.clone(), false, true);
                let scan = Scan {
                    version,
                    range,
                    reverse,
                    rows_max: 1,
                    bytes_max,
                    is_bulk,
                    prefetch: None,
                };
                for _ in 0..30 {
                    let to = nodes.iter().flat_map(|node| [&node.address; 200]);
                    join_all(to.map(|address| greedy.rpc().call(address, &scan))).await;
                    cluster.sleep(SECOND / 20).await;
                }
            }
        };
        let compare = async {
            cluster.sleep(2 * SECOND).await;
            let before = commits.get();
            cluster.sleep(20 * SECOND).await;
            commits.set(0);
            cluster.sleep(2 * SECOND).await;
            let after = commits.get();
            assert!(2 * after > before, "{before} commits in two seconds, and then {after}");
        };
        let work = async { _ = futures::join!(join_all((0..10).map(user)), scan) };
        race(compare, work).await;
    });
}

#[test]
fn a_client_within_its_share_of_cold_reads_slows_nobody() {
    commits_go_on_beside_bursts_of_scans(1000);
}

#[test]
fn a_client_beyond_its_share_of_cold_reads_slows_nobody() {
    commits_go_on_beside_bursts_of_scans(u32::MAX);
}

#[test]
fn repeated_reads_at_an_absurd_version_do_not_leave_a_server_unready() {
    stage(Scenario::calm(3), async |cluster, _| {
        let (node, database) = (&cluster.nodes()[0], application(cluster));
        for _ in 0..10 {
            let get = Get { version: Version(u64::MAX), key: "key".into() };
            _ = database.rpc().call(&node.address, &get).await;
            cluster.sleep(SECOND / 2).await;
            assert_eq!(node.handle().unwrap().observe().await.unwrap().unready, None);
        }
    });
}

#[test]
fn a_server_that_hears_no_log_is_never_ready() {
    let mut scenario = Scenario::calm(5);
    scenario.machines.fill(vec![NodeClass::Storage]);
    stage(scenario, async |cluster, story| {
        let pipeline = [(); 5].map(|()| cluster.add_machine(&[NodeClass::Pipeline]).id);
        cluster.sleep(10 * SECOND).await;
        let view = story.operator.database.view().get().unwrap();
        let owner = view.map_holders.iter().find(|it| Some(*it) != view.controller.as_ref());
        let stuck = cluster.machine_at(owner.unwrap()).unwrap();
        let links = pipeline.map(|from| Link { from, to: stuck.id });
        let unready = async || stuck.nodes[0].handle().unwrap().observe().await.unwrap().unready;
        cluster.network.cut(&links);
        cluster.sleep(3 * SECOND).await;
        for _ in 0..500 {
            assert_eq!(unready().await, Some("its storage is catching up"));
            cluster.sleep(SECOND / 50).await;
        }
        cluster.network.heal(&links);
        while unready().await.is_some() {
            cluster.sleep(SECOND).await;
        }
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
    lose_an_entry_that_a_server_needs(async |cluster, _, absent| cluster.bring_up(absent));
}

#[test]
fn a_server_gives_up_on_a_lost_entry_although_its_keys_are_locked() {
    lose_an_entry_that_a_server_needs(async |cluster, story, absent| {
        let import = Import { range: KeyRange::USER, ..import(Version(1), true) };
        let locked = import.run(&story.operator.database, async |_| {
            cluster.bring_up(absent);
            cluster.sleep(30 * SECOND).await;
            assert!(probes::count("storage: gave up on an entry that its logs had lost") > 0);
            Ok::<_, ledgerline_backup::Error>(())
        });
        locked.await.unwrap();
    });
}

fn lose_an_entry_that_a_server_needs(
    bring_back: impl AsyncFnOnce(&Rc<Cluster>, &Story, &Rc<Node>) + 'static,
) {
    let mut scenario = Scenario::calm(8);
    scenario.machines[..5].fill(vec![NodeClass::Pipeline]);
    scenario.settings.replace_after = 10 * TIME_LIMIT;
    let report = run(seed(), scenario, async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        cluster.sleep(15 * SECOND).await;
        // With more room, each log would fetch the entry again before the next is erased.
        let tight = Some(DiskTrouble::Full(cluster.scenario.settings.disk_reserve_bytes * 17 / 2));
        cluster.nodes()[..5].iter().for_each(|node| node.drive.borrow().set_trouble(tight));
        let absent = &cluster.nodes()[7];
        cluster.take_down(absent);
        let cluster_state = story.operator.database.view().get().unwrap().cluster_state.clone();
        for log in &cluster_state.generation.as_ref().unwrap().logs.teams[0] {
            cluster.sleep(15 * SECOND).await;
            let node = &cluster.machine_at(&log.address).unwrap().nodes[0];
            cluster.take_down(node);
            node.drive.borrow_mut().restore(&DiskImage::default());
            cluster.bring_up(node);
        }
        bring_back(&cluster, &story, absent).await;
        story.conclude(&[]).await
    });
    assert_eq!(report.violation, None);
    assert!(report.probes.contains_key("storage: gave up on an entry that its logs had lost"));
}

/// A copy's snapshot is then often of the very batch that the stream brings next.
#[test]
fn additions_count_once_while_their_shards_move_to_a_server_that_lags() {
    let mut scenario = Scenario::calm(5);
    scenario.settings.shard_bytes_max = 4096;
    (scenario.clients, scenario.pace) = (vec![vec![Workload::Totals; 2]], SECOND / 1000);
    let report = run(seed(), scenario, async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        let (clients, machines) = (story.start_clients(), cluster.machines());
        let links = machines.iter().map(|from| Link { from: from.id, to: machines[4].id });
        cluster.network.slow_down(&links.collect::<Vec<_>>(), SECOND / 200);
        for machine in machines.iter().rev() {
            let names = || vec![machine.name.clone()];
            assert!(story.operator.configure(Configure::Exclude(names())).await);
            cluster.sleep(SECOND).await;
            assert!(story.operator.configure(Configure::Include(names())).await);
        }
        story.conclude(&clients).await
    });
    assert_eq!(report.violation, None);
}

/// On a saturated server that wait becomes the cluster's backlog, and one client can saturate it.
#[test]
fn old_versions_that_one_client_asks_for_are_not_taken_for_a_wait() {
    stage(Scenario::calm(3), async |cluster, _| {
        let (node, clients) = (&cluster.nodes()[0], [(); 2].map(|()| application(cluster)));
        let old = clients[0].run(|tx| tx.read_version()).await.unwrap();
        cluster.sleep(SECOND).await;
        let longest_wait = async |versions: [Version; 2]| {
            let mut longest = Duration::ZERO;
            for _ in 0..50 {
                for (client, version) in clients.iter().zip(versions) {
                    _ = client.rpc().call(&node.address, &Get { version, key: "key".into() }).await;
                }
                let report = node.handle().unwrap().observe().await.unwrap().report;
                longest = longest.max(report.storage.unwrap().read_age_min);
                cluster.sleep(SECOND / 100).await;
            }
            longest
        };
        // The second client's reads are refused as too old.
        assert!(longest_wait([old, Version(0)]).await < SECOND / 2);
        assert!(longest_wait([old, old]).await > SECOND / 2);
    });
}

#[test]
fn a_node_with_no_identity_joins_if_its_store_cannot_be_opened() {
    stage(Scenario::calm(5), async |cluster, story| {
        let node = &cluster.nodes()[4];
        cluster.take_down(node);
        for prefix in ["identity.", "register.", "log-"] {
            node.drive.borrow().remove_files(prefix);
        }
        node.drive.borrow().remove_headers(&[]);
        super::foreign_stores::label_as_before_the_upgrade(node);
        node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
        cluster.bring_up(node);
        story.heal().await.unwrap();
    });
}
