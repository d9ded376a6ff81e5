//! More requests than can be served.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use futures::future::{join_all, try_join_all};
use ledgerline_client::{Options, Transaction};
use ledgerline_protocol::{
    KeyRange,
    MutationKind::{AppendIfFits, ByteMax, ByteMin, CompareAndClear},
    Trust, Version,
    messages::{changes::FollowChanges, control::Configure},
};
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::Cluster,
    scenario::{Costs, Scenario},
    world::{Barrier, CpuCosts, Link},
};
use ledgerline_stories::{SECOND, application, inspect::view, stage, stage_at_length};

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

/// Each feed reads every commit anew, so together they would multiply these 9 MB a second by 40.
#[test]
fn many_feeds_of_one_client_are_slowed_and_each_still_gets_every_commit() {
    const COMMITS: usize = 20;
    const VALUES: usize = 9;
    const VALUE_BYTES: usize = 100_000;
    const FEEDS: usize = 40;
    stage(Scenario::calm(3), async |cluster, story| {
        let (writer, reader) = (&story.operator.database, application(cluster));
        let after = writer.run(|tx| tx.read_version()).await.unwrap();
        let began = reader.runtime().now();
        let write = async {
            for _ in 0..COMMITS {
                let fill = async |tx: Transaction| {
                    (0..VALUES).for_each(|key| tx.set(format!("feed/{key}"), vec![0; VALUE_BYTES]));
                    Ok(())
                };
                writer.run(fill).await.unwrap();
                cluster.sleep(SECOND / 10).await;
            }
        };
        let follow = async |_| {
            let (mut feed, mut commits) = (reader.changes(KeyRange::prefix(b"feed/"), after), 0);
            while commits < COMMITS {
                commits += feed.next().await.unwrap().commits.len();
            }
        };
        futures::join!(write, join_all((0..FEEDS).map(follow)));
        let seconds = (reader.runtime().now() - began).as_secs_f64();
        let rate = (FEEDS * COMMITS * VALUES * VALUE_BYTES) as f64 / 3.0 / seconds;
        assert!((8e6..60e6).contains(&rate), "each node served {rate} bytes a second");
    });
}

/// Feeds have connections of their own to the logs, which are opened only when they are needed.
#[test]
fn a_node_that_can_open_no_new_connection_still_serves_a_feed() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (database, machines) = (&story.operator.database, cluster.machines());
        let after = database.run(|tx| tx.read_version()).await.unwrap();
        let from = |from| machines.iter().map(move |to| Link { from, to: to.id });
        let links = Vec::from_iter(machines.iter().flat_map(|machine| from(machine.id)));
        cluster.network.bar_dials(&links, Barrier::Refuse);
        let (reader, request) =
            (application(cluster), FollowChanges { range: KeyRange::USER, after });
        for node in cluster.nodes() {
            reader.rpc().stream(&node.address, &request).next().await.unwrap().unwrap();
        }
        cluster.network.allow_dials(&links, Barrier::Refuse);
    });
}

/// Storage takes no time here, so nothing but the proxy's bound can hold the flood back.
#[test]
fn a_flood_of_operations_that_may_copy_large_values_is_paced_beside_other_clients() {
    const OPERATIONS: usize = 25;
    for kind in [AppendIfFits, ByteMax, ByteMin, CompareAndClear] {
        stage(Scenario::calm(3), async move |cluster, _| {
            let (user, flooder, done) = (application(cluster), application(cluster), Cell::new(0));
            let change = async |tx: Transaction| {
                tx.set("user", "value");
                Ok(())
            };
            let work = async {
                loop {
                    user.run(change).await.unwrap();
                    cluster.sleep(SECOND / 100).await;
                }
            };
            let operate = async |tx: Transaction| {
                (0..OPERATIONS).for_each(|key| tx.atomic(kind, format!("x{key}"), "+"));
                Ok(())
            };
            let flood = async |_| loop {
                flooder.run(operate).await.unwrap();
                done.update(|count| count + OPERATIONS);
            };
            let measure = async {
                cluster.sleep(2 * SECOND).await;
                done.take();
                cluster.sleep(3 * SECOND).await;
                let rate = done.get() / 3;
                assert!((1000..=5500).contains(&rate), "{rate} of {kind:?} a second");
            };
            race(measure, race(work, async { _ = join_all((0..20).map(flood)).await })).await;
        });
    }
}

/// Nodes watch system keys, as the operator does here, and a watch is renewed every ten seconds.
#[test]
fn a_lone_client_is_not_paced_for_the_renewal_of_a_system_watch() {
    stage(Scenario::calm(3), async move |cluster, story| {
        let system = story.operator.database.with_options(Options::system());
        let watch = system.run(async |tx| Ok(tx.watch("unchanged"))).await.unwrap();
        let database = application(cluster);
        let operate = async |tx: Transaction| {
            (0..100).for_each(|key| tx.atomic(ByteMax, format!("x{key}"), "+"));
            Ok(())
        };
        let work = async {
            cluster.sleep(5 * SECOND).await;
            for _ in 0..200 {
                let began = database.runtime().now();
                database.run(operate).await.unwrap();
                let took = database.runtime().now() - began;
                assert!(took < SECOND / 10, "a commit took {took:?}");
                cluster.sleep(SECOND / 20).await;
            }
        };
        race(work, async { panic!("the watch ended with {:?}", watch.await) }).await;
    });
}

/// The longest that an application's dear commits take, with `small_ones` between them, while another
/// client reads one key a second.
async fn slowest_beside_a_monitor(cluster: &Cluster, small_ones: usize) -> Duration {
    let (database, monitor) = (application(cluster), application(cluster));
    let check = async {
        loop {
            monitor.run(|tx: Transaction| tx.get("health")).await.unwrap();
            cluster.sleep(SECOND).await;
        }
    };
    let set = async |tx: Transaction| {
        tx.set("key", "value");
        Ok(())
    };
    let operate = async |tx: Transaction| {
        (0..25).for_each(|key| tx.atomic(ByteMax, format!("x{key}"), "+"));
        Ok(())
    };
    let work = async {
        let mut slowest = Duration::ZERO;
        cluster.sleep(3 * SECOND).await;
        for _ in 0..10 {
            try_join_all((0..small_ones).map(|_| database.run(set))).await.unwrap();
            let began = database.runtime().now();
            try_join_all((0..3).map(|_| database.run(operate))).await.unwrap();
            slowest = slowest.max(database.runtime().now() - began);
            cluster.sleep(SECOND / 5).await;
        }
        slowest
    };
    race(work, check).await
}

#[test]
fn beside_a_monitor_no_client_is_paced() {
    stage(Scenario::calm(3), async move |cluster, _| {
        let among_small = slowest_beside_a_monitor(cluster, 1000).await;
        assert!(among_small < SECOND / 10, "among small commits, one took {among_small:?}");
        let alone = slowest_beside_a_monitor(cluster, 0).await;
        assert!(alone < SECOND / 10, "dear commits alone took {alone:?}");
    });
}

/// Each takes many seconds' worth of the pace, and must not make the next too old for ever.
#[test]
fn transactions_of_very_many_paced_operations_all_commit_beside_other_clients() {
    stage(Scenario::calm(3), async move |cluster, story| {
        let database = application(cluster);
        let operate = async |tx: Transaction| {
            tx.get("read").await?;
            (0..50_000).for_each(|key| tx.atomic(ByteMax, format!("x{key}"), "+"));
            Ok(())
        };
        let large = async {
            for _ in 0..3 {
                story.within(20 * SECOND, "commit", database.run(operate)).await.unwrap().unwrap();
            }
        };
        story.demand_progress(large).await.unwrap();
    });
}

#[test]
fn a_flood_of_small_commits_leaves_a_hot_key_most_of_its_commits() {
    check_hot_key_beside_small_commits(SECOND);
}

/// By then the flood's pace has settled.
#[test]
fn a_flood_of_small_commits_still_leaves_a_hot_key_most_of_its_commits_later() {
    check_hot_key_beside_small_commits(10 * SECOND);
}

fn check_hot_key_beside_small_commits(after: Duration) {
    let mut scenario = Scenario::calm(5);
    let received_kilobyte = Duration::from_micros(200);
    let cpu = CpuCosts { received_kilobyte, ..CpuCosts::default() };
    scenario.hardware.costs = Some(Costs { cpu, bytes_per_second: 1_250_000_000 });
    stage(scenario, async move |cluster, _| {
        let (users, flooder, done) = (application(cluster), application(cluster), Cell::new(0));
        let update = async |tx: Transaction| {
            tx.get("hot").await?;
            tx.set("hot", "value");
            Ok(())
        };
        let work = async |_| loop {
            users.run(update).await.unwrap();
            done.update(|count| count + 1);
        };
        let flood = async |worker: u32| {
            for round in 0u32.. {
                let add = async |tx: Transaction| {
                    (0..5).for_each(|key| tx.add(format!("{worker}/{round}/{key}"), 1));
                    Ok(())
                };
                flooder.run(add).await.unwrap();
            }
        };
        let count = async || {
            cluster.sleep(after).await;
            done.take();
            cluster.sleep(SECOND).await;
            done.get()
        };
        let measure = async {
            let alone = count().await;
            let flood = async { join_all((0..5000).map(flood)).await.len() };
            let beside = race(count(), flood).await;
            assert!(
                beside * 10 >= alone * 7,
                "the hot key slowed from {alone} to {beside} a second"
            );
        };
        race(measure, async { _ = join_all((0..5).map(work)).await }).await;
    });
}

/// Known issue: busy-queues-slow-hot-key. The hot key's workers share a slow process with 2,000
/// others, who seldom meet.
#[test]
#[should_panic(expected = "the hot key slowed")]
fn a_hot_key_keeps_half_of_its_commits_when_other_work_fills_a_slow_client() {
    let costs = |slowness: u32| CpuCosts {
        wake_up: Duration::from_micros(12) * slowness,
        poll: Duration::from_micros(2) * slowness,
        send: Duration::from_micros(10) * slowness,
        receive: Duration::from_micros(3) * slowness,
        sent_kilobyte: Duration::from_micros(20) * slowness,
        received_kilobyte: Duration::from_micros(20) * slowness,
        shows_on_clock: false,
    };
    let mut scenario = Scenario::calm(3);
    scenario.hardware.costs = Some(Costs { cpu: costs(1), bytes_per_second: 1_250_000_000 });
    stage(scenario, async move |cluster, _| {
        cluster.director.charge_for_cpu(costs(30));
        let (database, rng, done) = (application(cluster), cluster.rng.fork(), Cell::new(0));
        let update = async |key: String| {
            let update = async |tx: Transaction| {
                tx.get(key.clone()).await?;
                tx.set(key.clone(), "value");
                Ok(())
            };
            database.run(update).await.unwrap();
        };
        let work = async |_| loop {
            update("hot".into()).await;
            done.update(|count| count + 1);
        };
        let other_work = async |_| loop {
            update(format!("other/{}", rng.below(100_000))).await;
        };
        let count = async || {
            cluster.sleep(SECOND).await;
            done.take();
            cluster.sleep(2 * SECOND).await;
            done.get() / 2
        };
        let measure = async {
            let alone = count().await;
            let others = async { join_all((0..2000).map(other_work)).await.len() };
            let beside = race(count(), others).await;
            assert!(beside * 2 >= alone, "the hot key slowed from {alone} to {beside} a second");
        };
        race(measure, async { _ = join_all((0..100).map(work)).await }).await;
    });
}

/// Each has more operations than are let in during the life of a read version, so the next must wait too long.
#[test]
fn commits_of_very_many_paced_operations_get_through_one_after_another() {
    for count in [24_000, 30_000] {
        stage_at_length(Scenario::calm(5), async move |cluster, story| {
            let database = application(cluster);
            let operate = async |tx: Transaction| {
                (0..count).for_each(|key| tx.atomic(ByteMax, format!("k{key}"), "x"));
                Ok(())
            };
            let commits = async {
                for _ in 0..6 {
                    let commit = story.within(20 * SECOND, "commit", database.run(operate));
                    commit.await.unwrap().unwrap();
                }
            };
            story.demand_progress(commits).await.unwrap();
        });
    }
}

/// Each waits for the others' debts too, and reads before it writes.
#[test]
fn rival_commits_of_very_many_paced_operations_all_get_through() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let database = application(cluster);
        let operate = async |tx: Transaction| {
            tx.get("read").await?;
            (0..22_000).for_each(|key| tx.atomic(ByteMax, format!("k{key}"), "x"));
            Ok(())
        };
        let commits = async |_| {
            for _ in 0..3 {
                story.within(70 * SECOND, "commit", database.run(operate)).await.unwrap().unwrap();
            }
        };
        story.demand_progress(join_all((0..3).map(commits))).await.unwrap();
    });
}

/// The nodes are so slow that two proxies are far from idle, though one would be far from full.
#[test]
fn a_busy_cluster_that_had_one_proxy_has_one_again_once_their_number_is_automatic() {
    for configured in [3, 2] {
        let mut scenario = Scenario::calm(12);
        let cpu = CpuCosts { wake_up: Duration::from_micros(300), ..CpuCosts::default() };
        scenario.hardware.costs = Some(Costs { cpu, bytes_per_second: 1_250_000_000 });
        stage_at_length(scenario, async move |cluster, story| {
            let database = application(cluster);
            let work = async |worker: u8| loop {
                let change = async |tx: Transaction| {
                    tx.set([worker], "value");
                    Ok(())
                };
                database.run(change).await.unwrap();
                cluster.sleep(SECOND / 50).await;
            };
            let proxies_after = async |time| {
                cluster.sleep(time).await;
                view(story).cluster_state.generation.as_ref().unwrap().proxies.len()
            };
            let measure = async {
                assert_eq!(proxies_after(10 * SECOND).await, 1);
                assert!(story.operator.configure(Configure::Proxies(Some(configured))).await);
                assert_eq!(proxies_after(5 * SECOND).await, configured as usize);
                assert!(story.operator.configure(Configure::Proxies(None)).await);
                assert_eq!(proxies_after(30 * SECOND).await, 1, "proxies were kept");
            };
            race(measure, async { _ = join_all((0..4).map(work)).await }).await;
        });
    }
}
