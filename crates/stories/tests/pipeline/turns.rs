//! Clients whose turns at a range would hold up others who do not conflict with them.

use std::{cell::Cell, convert::Infallible, rc::Rc, time::Duration};

use futures::{
    TryStreamExt,
    future::{join, join_all},
};
use ledgerline_client::{Database, Error, Scan, Transaction};
use ledgerline_protocol::{
    CommitId, ConflictRange, KEYSPACE_END, KeyRange, Mutations, SYSTEM_BEGIN, Trust, Version,
    messages::{
        control::Configure,
        proxy::{Commit, CommitOutcome, Priority},
        resolver::{AwaitTurn, Turn},
    },
};
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::Cluster,
    scenario::Scenario,
    world::{Latency, Link},
};
use ledgerline_stories::{SECOND, application, inspect::machine_at, stage, stage_at_length};

/// Twenty workers each change a key of their own under `notes/`, and must keep 70% of their commits.
async fn assert_others_go_on(cluster: &Cluster, neighbour: impl Future<Output = Infallible>) {
    assert_others_keep(70, cluster, neighbour).await;
}

async fn assert_others_keep(
    percent: u32,
    cluster: &Cluster,
    neighbour: impl Future<Output = Infallible>,
) {
    let (database, commits) = (application(cluster), Cell::new(0));
    let work = async |worker: u8| {
        let change = async |transaction: Transaction| {
            let key = format!("notes/{worker}");
            transaction.get(key.clone()).await?;
            transaction.set(key, "value");
            Ok(())
        };
        loop {
            database.run(change).await.unwrap();
            commits.update(|count| count + 1);
            cluster.sleep(SECOND / 50).await;
        }
    };
    let measure = async {
        cluster.sleep(3 * SECOND).await;
        let alone = commits.take() / 3;
        race(cluster.sleep(12 * SECOND), async { match neighbour.await {} }).await;
        let beside = commits.take() / 12;
        assert!(beside * 100 >= alone * percent, "{beside} commits a second, and {alone} alone");
    };
    race(measure, async { _ = join_all((0..20).map(work)).await }).await;
}

#[test]
fn a_job_that_scans_and_thinks_commits_now_and_then_and_leaves_others_most_of_the_time() {
    for thinking in [550, 60, 10].map(Duration::from_millis) {
        stage(Scenario::calm(3), async move |cluster, _| {
            let (database, commits) = (application(cluster), Cell::new(0));
            let summarize = async |transaction: Transaction| {
                let _: Vec<_> = transaction.scan(Scan::prefix("notes/")).try_collect().await?;
                cluster.sleep(thinking).await;
                transaction.set("notes/summary", "value");
                Ok(())
            };
            let job = async {
                loop {
                    database.run(summarize).await.unwrap();
                    commits.update(|count| count + 1);
                }
            };
            assert_others_go_on(cluster, job).await;
            assert!(commits.get() >= 2, "the job starved");
        });
    }
}

#[test]
fn a_client_that_keeps_taking_turns_over_all_keys_stops_nobody() {
    for end in [SYSTEM_BEGIN, KEYSPACE_END] {
        stage(Scenario::calm(3), async move |cluster, story| {
            let view = story.operator.database.view().get().unwrap();
            let resolver =
                &view.cluster_state.generation.as_ref().unwrap().resolvers[0].process.address;
            let claim = AwaitTurn {
                ordinal: view.cluster_state.ordinal(),
                ranges: vec![KeyRange::new(Vec::new(), end)],
                seniority: Version(0),
                is_exclusive: true,
                lost_with: Version(0),
                patience: Duration::MAX,
            };
            let database = application(cluster);
            let squat = async |_| loop {
                let mut turn = database.rpc().stream(resolver, &claim);
                while turn.next().await.is_ok() {
                    assert_eq!(end, SYSTEM_BEGIN, "a client was given a turn over system keys");
                }
                cluster.sleep(SECOND / 100).await;
            };
            let squatters = async { join_all((0..8).map(squat)).await[0] };
            assert_others_go_on(cluster, squatters).await;
        });
    }
}

#[test]
fn a_client_that_takes_each_turn_on_a_new_connection_stops_nobody() {
    stage(Scenario::calm(3), async move |cluster, story| {
        let cluster_state = story.operator.database.view().get().unwrap().cluster_state.clone();
        let resolver = &cluster_state.generation.as_ref().unwrap().resolvers[0].process.address;
        let machine = cluster.network.add_machine();
        let squat = async |_| loop {
            let request = AwaitTurn {
                ordinal: cluster_state.ordinal(),
                ranges: vec![KeyRange::USER],
                seniority: Version(0),
                is_exclusive: true,
                lost_with: Version(0),
                patience: Duration::MAX,
            };
            let database = cluster.connect(&cluster.director, machine, Trust::Client);
            database.view().wait_until(Option::is_some).await;
            let mut turn = database.rpc().stream(resolver, &request);
            while turn.next().await.is_ok() {}
            cluster.sleep(SECOND / 10).await;
        };
        assert_others_go_on(cluster, async { join_all((0..4).map(squat)).await[0] }).await;
    });
}

const HOT: &str = "hot";

/// Five workers change one key twenty times a second each, and must keep 70% of their commits.
async fn assert_hot_key_is_served(cluster: &Cluster, neighbour: impl Future<Output = Infallible>) {
    let (database, commits) = (application(cluster), Cell::new(0));
    let change = async |transaction: Transaction| {
        transaction.get(HOT).await?;
        transaction.set(HOT, "value");
        Ok(())
    };
    // They begin together, so that all but one lose a conflict.
    let work = async {
        loop {
            let round = join_all((0..5).map(|_| async {
                database.run(change).await.unwrap();
                commits.update(|count| count + 1);
            }));
            futures::join!(round, cluster.sleep(SECOND / 20));
        }
    };
    let measure = async {
        cluster.sleep(3 * SECOND).await;
        let alone = commits.take() / 3;
        race(cluster.sleep(20 * SECOND), async { match neighbour.await {} }).await;
        let beside = commits.take() / 20;
        assert!(beside * 10 >= alone * 7, "the hot key went from {alone}/s to {beside}/s");
    };
    race(measure, work).await;
}

/// Each claim is the oldest at the hot key, but also waits behind a turn at a key of its own.
#[test]
fn claims_that_are_first_at_a_hot_key_and_wait_elsewhere_stop_nobody() {
    for (claims, millis) in [(2, 900), (4, 10), (30, 300)] {
        stage(Scenario::calm(3), async move |cluster, story| {
            let state = story.operator.database.view().get().unwrap().cluster_state.clone();
            let resolver = &state.generation.as_ref().unwrap().resolvers[0].process.address;
            let (machine, keys) = (cluster.network.add_machine(), Cell::new(0));
            let claim = |ranges: &[KeyRange]| AwaitTurn {
                ordinal: state.ordinal(),
                ranges: ranges.to_vec(),
                seniority: Version(0),
                is_exclusive: false,
                lost_with: Version(0),
                patience: Duration::MAX,
            };
            let squat = async |number: u32| {
                let stay = Duration::from_millis(millis);
                cluster.sleep(stay * number / claims).await;
                loop {
                    let database = cluster.connect(&cluster.director, machine, Trust::Client);
                    database.view().wait_until(Option::is_some).await;
                    let own = format!("x{}", keys.replace(keys.get() + 1));
                    let ranges = [own.as_str(), HOT].map(|key| KeyRange::single(key.as_bytes()));
                    let mut turn = database.rpc().stream(resolver, &claim(&ranges[..1]));
                    _ = turn.next().await;
                    let waiting = database.rpc().stream(resolver, &claim(&ranges));
                    cluster.sleep(stay).await;
                    drop((waiting, turn));
                }
            };
            let squatters = async { join_all((0..claims).map(squat)).await[0] };
            assert_hot_key_is_served(cluster, squatters).await;
        });
    }
}

/// Each turn is quick and ends in a write, but only of a key of its own.
#[test]
fn turns_that_write_only_elsewhere_do_not_keep_a_hot_key_from_others() {
    stage(Scenario::calm(3), async move |cluster, story| {
        let state = story.operator.database.view().get().unwrap().cluster_state.clone();
        let resolver = &state.generation.as_ref().unwrap().resolvers[0].process.address;
        let claim = AwaitTurn {
            ordinal: state.ordinal(),
            ranges: ["x", HOT].map(|key| KeyRange::single(key.as_bytes())).into(),
            seniority: Version(0),
            is_exclusive: false,
            lost_with: Version(0),
            patience: Duration::MAX,
        };
        let database = application(cluster);
        let squat = async |_| loop {
            let mut turn = database.rpc().stream(resolver, &claim);
            _ = turn.next().await;
            let transaction = database.begin();
            transaction.set("x", "");
            _ = transaction.commit().await;
        };
        assert_hot_key_is_served(cluster, async { join_all((0..4).map(squat)).await[0] }).await;
    });
}

#[test]
fn blind_writes_of_a_wide_conflict_range_leave_others_a_quarter_of_their_commits() {
    let mut scenario = Scenario::calm(3);
    scenario.hardware.network = Latency::steady(SECOND / 1000);
    stage(scenario, async |cluster, _| {
        let write = async |transaction: Transaction| {
            transaction.add_write_conflict_range("notes/", "notes0");
            Ok(())
        };
        let attack = async |connection: u32| {
            let database = application(cluster);
            cluster.sleep(connection * SECOND / 5000).await;
            loop {
                database.run(write).await.unwrap();
            }
        };
        let attacks = async { join_all((0..5).map(attack)).await.remove(0) };
        assert_others_keep(25, cluster, attacks).await;
    });
}

/// These never back off, and write the range, a wider one, or each key by itself.
#[test]
fn blind_writers_that_never_pause_leave_others_a_quarter_of_their_commits() {
    let writes: [fn(&Transaction); 3] = [
        |it| it.add_write_conflict_range("notes/", "notes0"),
        |it| it.clear_range("a", "z"),
        |it| (0..20).for_each(|worker| it.set(format!("notes/{worker}"), "")),
    ];
    for write in writes {
        let mut scenario = Scenario::calm(3);
        scenario.hardware.network = Latency::steady(SECOND / 1000);
        stage(scenario, async move |cluster, _| {
            let attack = async |connection: u32| {
                let database = application(cluster);
                cluster.sleep(connection * SECOND / 1000).await;
                loop {
                    let transaction = database.begin();
                    write(&transaction);
                    let outcome = transaction.commit().await;
                    assert!(matches!(outcome, Ok(_) | Err(Error::Overloaded)), "{outcome:?}");
                }
            };
            let attacks = async { join_all((0..8).map(attack)).await.remove(0) };
            assert_others_keep(25, cluster, attacks).await;
        });
    }
}

/// Each turn is exclusive, and free, since it is quick and ends in a write.
fn assert_blind_writers_keep(percent: u32, range: KeyRange) {
    stage(Scenario::calm(3), async move |cluster, story| {
        let state = story.operator.database.view().get().unwrap().cluster_state.clone();
        let generation = state.generation.as_ref().unwrap();
        let resolver = &generation.resolvers[0].process.address;
        let claim = AwaitTurn {
            ordinal: state.ordinal(),
            ranges: vec![range.clone(), KeyRange::single(b"x")],
            seniority: Version(0),
            is_exclusive: true,
            lost_with: Version(0),
            patience: Duration::MAX,
        };
        let (squatter, writer) = (application(cluster), application(cluster));
        let (attempts, own) = (Cell::new(0), [ConflictRange::Key(b"x")]);
        let squat = async |_| loop {
            let mut turn = squatter.rpc().stream(resolver, &claim);
            let Ok(Turn { version: read_version, .. }) = turn.next().await else {
                cluster.sleep(SECOND / 100).await;
                continue;
            };
            let commit = Commit {
                ordinal: state.ordinal(),
                run: None,
                priority: Priority::Normal,
                holds_turn: true,
                origin: None,
                tag: None,
                id: CommitId { client: 1, attempt: attempts.replace(attempts.get() + 1) },
                read_version,
                reads: own.into_iter().collect(),
                writes: own.into_iter().collect(),
                mutations: Mutations::default(),
                bounded_adds: Vec::new(),
            };
            _ = squatter.rpc().call(&generation.proxies[0].address, &commit).await;
        };
        let commits = Cell::new(0);
        let add = async |transaction: Transaction| {
            transaction.add("count", 1);
            Ok(())
        };
        let work = async |_| loop {
            writer.run(add).await.unwrap();
            commits.update(|count| count + 1);
            cluster.sleep(SECOND / 50).await;
        };
        let measure = async {
            cluster.sleep(3 * SECOND).await;
            let alone = commits.take() / 3;
            let squatters = async { _ = join_all((0..4).map(squat)).await };
            race(cluster.sleep(12 * SECOND), squatters).await;
            let beside = commits.take() / 12;
            assert!(beside * 100 >= alone * percent, "{beside} a second, and {alone} alone");
        };
        race(measure, async { _ = join_all((0..5).map(work)).await }).await;
    });
}

#[test]
fn endless_turns_leave_blind_writers_most_of_their_commits_or_at_their_own_key_a_quarter() {
    assert_blind_writers_keep(70, KeyRange::USER);
    assert_blind_writers_keep(25, KeyRange::single(b"count"));
}

/// The squatter neither reads nor writes the key.
#[test]
fn endless_turns_at_a_key_leave_its_blind_writers_most_of_their_commits() {
    assert_blind_writers_keep(70, KeyRange::single(b"count"));
}

/// Its read version is one that nothing conflicts with.
#[test]
fn a_writer_that_pretends_to_hold_a_turn_leaves_others_a_quarter_of_their_commits() {
    let mut scenario = Scenario::calm(3);
    scenario.hardware.network = Latency::steady(SECOND / 1000);
    stage(scenario, async |cluster, story| {
        let state = story.operator.database.view().get().unwrap().cluster_state.clone();
        let proxy = &state.generation.as_ref().unwrap().proxies[0].address;
        let notes = [ConflictRange::Span { begin: b"notes/", end: b"notes0" }];
        let attack = async |connection: u32| {
            let database = application(cluster);
            cluster.sleep(connection * SECOND / 1000).await;
            loop {
                let commit = Commit {
                    ordinal: state.ordinal(),
                    run: None,
                    priority: Priority::Normal,
                    holds_turn: true,
                    origin: None,
                    tag: None,
                    id: CommitId { client: connection.into(), attempt: 0 },
                    read_version: Version(u64::MAX / 2),
                    reads: notes.into_iter().collect(),
                    writes: notes.into_iter().collect(),
                    mutations: Mutations::default(),
                    bounded_adds: Vec::new(),
                };
                _ = database.rpc().call(proxy, &commit).await;
            }
        };
        let attacks = async { join_all((0..8).map(attack)).await.remove(0) };
        assert_others_keep(25, cluster, attacks).await;
    });
}

#[test]
fn a_slow_job_commits_beside_blind_writes_of_its_key() {
    stage(Scenario::calm(3), async |cluster, _| {
        let (job, writer) = (application(cluster), application(cluster));
        let reset = async |transaction: Transaction| {
            transaction.get("count").await?;
            cluster.sleep(SECOND * 3 / 4).await;
            transaction.clear("count");
            Ok(())
        };
        let add = async |transaction: Transaction| {
            transaction.add("count", 1);
            Ok(())
        };
        let work = async |_| loop {
            writer.run(add).await.unwrap();
            cluster.sleep(SECOND / 50).await;
        };
        let writers = async { _ = join_all((0..50).map(work)).await };
        let starved = async {
            race(cluster.sleep(30 * SECOND), writers).await;
            panic!("the job starved");
        };
        race(async { job.run(reset).await.unwrap() }, starved).await;
    });
}

/// Each add changes two counters, at different resolvers. Only one of those refuses it.
#[test]
fn a_blind_write_that_one_resolver_refuses_leaves_nothing_behind() {
    const FAR: &[u8] = b"\xfdcount";
    stage(Scenario::calm(7), async |cluster, story| {
        assert!(story.operator.configure(Configure::Resolvers(Some(2))).await);
        cluster.sleep(3 * SECOND).await;
        let state = story.operator.database.view().get().unwrap().cluster_state.clone();
        let edge = &state.generation.as_ref().unwrap().resolvers[1].begin;
        assert!(**edge > b"count"[..] && **edge <= *FAR, "{edge:?}");
        let (job, writer) = (application(cluster), application(cluster));
        let (added, refused, running) = (Cell::new(0), Cell::new(0), Cell::new(true));
        let count = async |transaction: &Transaction, key: &[u8]| {
            let value = transaction.get(key).await?;
            Ok::<_, Error>(value.map_or(0, |it| u64::from_le_bytes(it[..].try_into().unwrap())))
        };
        let rewrite = async |transaction: Transaction| {
            let value = count(&transaction, b"count").await?;
            cluster.sleep(SECOND / 20).await;
            transaction.set("count", value.to_le_bytes());
            Ok(())
        };
        // The first writer's commits go in chunks.
        let work = async |worker: usize| {
            while running.get() {
                let transaction = writer.begin();
                transaction.add("count", 1);
                transaction.add(FAR, 1);
                for part in 0..if worker == 0 { 30 } else { 0 } {
                    transaction.set(format!("large/{part}"), vec![0; 90_000]);
                }
                match transaction.commit().await {
                    Ok(_) => added.update(|it| it + 1),
                    Err(Error::Overloaded) => refused.update(|it| it + 1),
                    Err(error) => assert_eq!(error, Error::Interrupted),
                }
                cluster.sleep(SECOND / if worker == 0 { 5 } else { 50 }).await;
            }
        };
        let jobs = async {
            for _ in 0..30 {
                job.run(rewrite).await.unwrap();
            }
            running.set(false);
        };
        futures::join!(jobs, join_all((0..5).map(work)));
        assert!(refused.get() > 0, "nothing was refused");
        for key in [b"count", FAR] {
            assert_eq!(job.run(async |it| count(&it, key).await).await, Ok(added.get()));
        }
    });
}

/// The job reads all of a prefix, in which others keep adding to a counter.
fn assert_job_commits_beside_adds(thinking: Duration, times: usize) {
    stage(Scenario::calm(3), async move |cluster, _| {
        let (job, writer) = (application(cluster), application(cluster));
        let summarize = async |transaction: Transaction| {
            let _: Vec<_> = transaction.scan(Scan::prefix("notes/")).try_collect().await?;
            cluster.sleep(thinking).await;
            transaction.set("notes/summary", "value");
            Ok(())
        };
        let add = async |transaction: Transaction| {
            transaction.add("notes/count", 1);
            Ok(())
        };
        let work = async |_| loop {
            writer.run(add).await.unwrap();
            cluster.sleep(SECOND / 50).await;
        };
        let starved = async {
            race(cluster.sleep(50 * SECOND), async { _ = join_all((0..5).map(work)).await }).await;
            panic!("the job starved");
        };
        let jobs = async {
            for _ in 0..times {
                job.run(summarize).await.unwrap();
            }
        };
        race(jobs, starved).await;
    });
}

#[test]
fn a_slow_job_commits_beside_blind_writes_of_a_part_of_its_range() {
    assert_job_commits_beside_adds(SECOND * 3 / 10, 3);
    assert_job_commits_beside_adds(SECOND * 9 / 10, 2);
}

/// Known issue: wide-conflicts-starve-writers. No turn lasts so long.
#[test]
#[should_panic(expected = "the job starved")]
fn a_job_of_two_seconds_commits_beside_constant_writes() {
    assert_job_commits_beside_adds(2 * SECOND, 1);
}

/// A squatter takes turns over all keys. Those of two connections are quick, end in a write, and so
/// are free. The third says that it is slow, and keeps each turn to its end.
#[test]
fn slow_turns_among_quick_ones_leave_blind_writers_most_of_their_commits() {
    stage(Scenario::calm(3), async move |cluster, story| {
        let state = story.operator.database.view().get().unwrap().cluster_state.clone();
        let generation = state.generation.as_ref().unwrap();
        let (machine, writer) = (cluster.network.add_machine(), application(cluster));
        let (attempts, own) = (Cell::new(0), [ConflictRange::Key(b"x")]);
        let squat = async |is_slow: bool| {
            let squatter = cluster.connect(&cluster.director, machine, Trust::Client);
            let mut lost_with = Version(0);
            loop {
                let claim = AwaitTurn {
                    ordinal: state.ordinal(),
                    ranges: vec![KeyRange::USER],
                    seniority: Version(0),
                    is_exclusive: true,
                    lost_with,
                    patience: Duration::MAX,
                };
                let mut turn =
                    squatter.rpc().stream(&generation.resolvers[0].process.address, &claim);
                let Ok(Turn { version: read_version, .. }) = turn.next().await else {
                    cluster.sleep(SECOND / 100).await;
                    continue;
                };
                if is_slow {
                    _ = turn.next().await;
                    continue;
                }
                lost_with = read_version;
                let commit = Commit {
                    ordinal: state.ordinal(),
                    run: None,
                    priority: Priority::Normal,
                    holds_turn: true,
                    origin: None,
                    tag: None,
                    id: CommitId { client: 1, attempt: attempts.replace(attempts.get() + 1) },
                    read_version,
                    reads: own.into_iter().collect(),
                    writes: own.into_iter().collect(),
                    mutations: Mutations::default(),
                    bounded_adds: Vec::new(),
                };
                _ = squatter.rpc().call(&generation.proxies[0].address, &commit).await;
            }
        };
        let commits = Cell::new(0);
        let add = async |transaction: Transaction| {
            transaction.add("count", 1);
            Ok(())
        };
        let work = async |_| loop {
            writer.run(add).await.unwrap();
            commits.update(|count| count + 1);
            cluster.sleep(SECOND / 50).await;
        };
        let measure = async {
            cluster.sleep(3 * SECOND).await;
            let alone = commits.take() / 3;
            let squatters = async { _ = join_all([false, false, true].map(squat)).await };
            race(cluster.sleep(36 * SECOND), squatters).await;
            let beside = commits.take() / 36;
            assert!(beside * 10 >= alone * 7, "{beside} a second, and {alone} alone");
        };
        race(measure, async { _ = join_all((0..5).map(work)).await }).await;
    });
}

/// Each of eight clients changes one hot key, another, and both together. Returns the commits of one
/// key and those of both, in six seconds.
fn commits_at_two_hot_keys(resolvers: u32, thinking: Duration) -> [u32; 2] {
    const KEYS: [&[u8]; 2] = [b"count", b"\xfdcount"];
    let commits = Rc::new([Cell::new(0), Cell::new(0)]);
    let counts = commits.clone();
    stage(Scenario::calm(7), async move |cluster, story| {
        story.operator.configure(Configure::Resolvers(Some(resolvers as _))).await;
        cluster.sleep(3 * SECOND).await;
        let state = story.operator.database.view().get().unwrap().cluster_state.clone();
        let edges = state.generation.as_ref().unwrap().resolvers.iter().map(|it| &*it.begin);
        let between = edges.filter(|&edge| KEYS[0] < edge && edge <= KEYS[1]);
        assert_eq!(between.count() as u32, resolvers - 1);
        let work = async |database: &Database, keys: &[&[u8]]| loop {
            let change = async |transaction: Transaction| {
                for &key in keys {
                    transaction.get(key).await?;
                    transaction.set(key, "value");
                }
                cluster.sleep(thinking).await;
                Ok(())
            };
            database.run(change).await.unwrap();
            counts[keys.len() - 1].update(|count| count + 1);
        };
        let client = async |_| {
            let database = application(cluster);
            join_all([&KEYS[..1], &KEYS[1..], &KEYS].map(|keys| work(&database, keys))).await;
        };
        race(cluster.sleep(6 * SECOND), async { _ = join_all((0..8).map(client)).await }).await;
    });
    commits.each_ref().map(Cell::get)
}

#[test]
fn hot_keys_at_two_resolvers_are_served_a_quarter_as_well_as_at_one() {
    for thinking in [0, 5].map(Duration::from_millis) {
        let [at_one, at_two] = [1, 2].map(|count| commits_at_two_hot_keys(count, thinking));
        let is_served = (0..2).all(|kind| at_two[kind] * 4 >= at_one[kind].max(1));
        assert!(is_served, "{at_two:?} commits at two resolvers, and {at_one:?} at one");
    }
}

/// Quicker transactions want the same key, so the job wins only in exclusive turns.
#[test]
fn a_job_whose_commits_are_relayed_keeps_its_turns() {
    stage(Scenario::calm(7), async |cluster, story| {
        story.operator.configure(Configure::Proxies(Some(1))).await;
        story.operator.configure(Configure::Resolvers(Some(2))).await;
        cluster.sleep(3 * SECOND).await;
        let state = story.operator.database.view().get().unwrap().cluster_state.clone();
        let generation = state.generation.as_ref().unwrap();
        let to = machine_at(cluster, &generation.proxies[0].address).id;
        let mut resolvers = generation.resolvers.iter();
        let apart = resolvers.find(|it| machine_at(cluster, &it.process.address).id != to).unwrap();
        let key = &[&apart.begin[..], b"key"].concat()[..];
        let (other, job) = (application(cluster), application(cluster));
        let from = *cluster.network.machines().last().unwrap();
        let change = async |database: &Database, thinking| {
            let change = async |transaction: Transaction| {
                transaction.get(key).await?;
                cluster.sleep(thinking).await;
                transaction.set(key, "value");
                Ok(())
            };
            database.run(change).await.unwrap();
        };
        let commits = Cell::new(0);
        let jobs = async {
            loop {
                change(&job, SECOND / 100).await;
                commits.update(|count| count + 1);
            }
        };
        let others = async {
            loop {
                change(&other, Duration::ZERO).await;
                cluster.sleep(SECOND / 200).await;
            }
        };
        let measure = async {
            cluster.sleep(10 * SECOND).await;
            let direct = commits.take();
            cluster.network.cut(&Link { from, to }.both_ways());
            cluster.sleep(10 * SECOND).await;
            let relayed = commits.take();
            assert!(relayed * 2 > direct, "{relayed} commits by a relay, and {direct} directly");
        };
        race(measure, race(jobs, others)).await;
    });
}

/// Forty clients each keep summarizing a prefix, in which others add to a counter.
#[test]
fn slow_jobs_of_many_clients_leave_blind_writers_most_of_their_commits() {
    stage(Scenario::calm(3), async |cluster, _| {
        let (writer, commits) = (application(cluster), Cell::new(0));
        let summarize = async |transaction: Transaction| {
            let _: Vec<_> = transaction.scan(Scan::prefix("notes/")).try_collect().await?;
            cluster.sleep(SECOND * 15 / 100).await;
            transaction.set("notes/summary", "value");
            Ok(())
        };
        let job = async |_| {
            let database = application(cluster);
            loop {
                database.run(summarize).await.unwrap();
            }
        };
        let add = async |transaction: Transaction| {
            transaction.add("notes/count", 1);
            Ok(())
        };
        let work = async |_| loop {
            writer.run(add).await.unwrap();
            commits.update(|count| count + 1);
            cluster.sleep(SECOND / 50).await;
        };
        let measure = async {
            cluster.sleep(3 * SECOND).await;
            let alone = commits.take() / 3;
            race(cluster.sleep(24 * SECOND), async { _ = join_all((0..40).map(job)).await }).await;
            let beside = commits.take() / 24;
            assert!(beside * 10 >= alone * 6, "{beside} a second, and {alone} alone");
        };
        race(measure, async { _ = join_all((0..5).map(work)).await }).await;
    });
}

/// Forty workers each change a hot key at the second resolver, and one of `keys` at the first, beside
/// newcomers at the hot key. Returns their commits in twelve seconds, and the time of the slowest.
fn commits_at_a_hot_key_and_one_of(
    keys: usize,
    clients: u32,
    thinking: Duration,
) -> (u32, Duration) {
    const FAR: &[u8] = b"\xfdcount";
    let outcome = Rc::new(Cell::new((0, Duration::ZERO)));
    let tally = outcome.clone();
    stage(Scenario::calm(7), async move |cluster, story| {
        story.operator.configure(Configure::Resolvers(Some(2))).await;
        cluster.sleep(3 * SECOND).await;
        let (rng, now) = (cluster.rng.fork(), || cluster.timeline().now());
        let change = async |database: &Database, keys: &[&[u8]], thinking| {
            let change = async |transaction: Transaction| {
                for &key in keys {
                    transaction.get(key).await?;
                    transaction.set(key, "value");
                }
                cluster.sleep(thinking).await;
                Ok(())
            };
            database.run(change).await.unwrap();
        };
        let client = async |_| {
            let database = application(cluster);
            let work = async |_| loop {
                let (near, began) = (format!("account/{}", rng.below(keys)), now());
                change(&database, &[near.as_bytes(), FAR], thinking).await;
                tally.update(|(commits, slowest)| (commits + 1, slowest.max(now() - began)));
            };
            join_all((0..40 / clients).map(work)).await;
        };
        let other = application(cluster);
        let newcomers = async {
            loop {
                change(&other, &[FAR], Duration::ZERO).await;
                cluster.sleep(SECOND / 200).await;
            }
        };
        let clients = async { _ = join_all((0..clients).map(client)).await };
        race(cluster.sleep(12 * SECOND), race(clients, newcomers)).await;
    });
    outcome.get()
}

#[test]
fn a_key_that_nobody_else_wants_at_another_resolver_does_not_slow_a_hot_key() {
    let (commits, _) = commits_at_a_hot_key_and_one_of(1_000_000, 2, SECOND * 15 / 1000);
    assert!(commits >= 300, "{commits} commits, where there was time for 800");
}

#[test]
fn a_client_that_is_refused_turns_at_one_resolver_still_takes_them_at_another() {
    let (commits, slowest) = commits_at_a_hot_key_and_one_of(30, 4, Duration::ZERO);
    assert!(commits >= 1000 && slowest < 2 * SECOND, "{commits} commits, and one took {slowest:?}");
}

/// Of blind writes of `written` that come at a steady rate, how many in a thousand are refused. Squatters take
/// turns at a prefix: two take quick ones that end in a write, and two say that they are slow, and keep theirs.
fn assert_refusals_at_most(per_thousand: usize, written: [&'static str; 2]) {
    stage(Scenario::calm(3), async move |cluster, story| {
        let state = story.operator.database.view().get().unwrap().cluster_state.clone();
        let generation = state.generation.as_ref().unwrap();
        let (attempts, own) = (Cell::new(0), [ConflictRange::Key(b"notes/x")]);
        let squat = async |is_slow: bool| {
            let (squatter, mut lost_with) = (application(cluster), Version(0));
            loop {
                let claim = AwaitTurn {
                    ordinal: state.ordinal(),
                    ranges: vec![KeyRange::new("notes/", "notes0")],
                    seniority: lost_with,
                    is_exclusive: true,
                    lost_with,
                    patience: Duration::MAX,
                };
                let mut turn =
                    squatter.rpc().stream(&generation.resolvers[0].process.address, &claim);
                let Ok(Turn { version: read_version, .. }) = turn.next().await else {
                    cluster.sleep(SECOND / 100).await;
                    continue;
                };
                if is_slow {
                    _ = turn.next().await;
                    continue;
                }
                lost_with = read_version;
                let commit = Commit {
                    ordinal: state.ordinal(),
                    run: None,
                    priority: Priority::Normal,
                    holds_turn: true,
                    origin: None,
                    tag: None,
                    id: CommitId { client: 1, attempt: attempts.replace(attempts.get() + 1) },
                    read_version,
                    reads: own.into_iter().collect(),
                    writes: own.into_iter().collect(),
                    mutations: Mutations::default(),
                    bounded_adds: Vec::new(),
                };
                _ = squatter.rpc().call(&generation.proxies[0].address, &commit).await;
            }
        };
        let writer = application(cluster);
        // Two whole cycles of the resolvers' schedule.
        let (writes, pause) = (5760, SECOND / 200);
        let is_refused = async |number: u32| {
            cluster.sleep(SECOND + pause * number).await;
            // By hand, since the client would send it again.
            let [begin, end] = written.map(str::as_bytes);
            let commit = Commit {
                ordinal: state.ordinal(),
                run: None,
                priority: Priority::Normal,
                holds_turn: false,
                origin: None,
                tag: None,
                id: CommitId { client: 2, attempt: number.into() },
                read_version: writer.begin().read_version().await.unwrap(),
                reads: Default::default(),
                writes: [ConflictRange::Span { begin, end }].into_iter().collect(),
                mutations: Mutations::default(),
                bounded_adds: Vec::new(),
            };
            let outcome = writer.rpc().call(&generation.proxies[0].address, &commit).await;
            !matches!(outcome.unwrap(), CommitOutcome::Committed(_))
        };
        let measure = async {
            let outcomes = join_all((0..writes).map(is_refused)).await;
            let refused = outcomes.iter().filter(|it| **it).count() * 1000 / outcomes.len();
            assert!((per_thousand / 2..=per_thousand).contains(&refused), "{refused} were refused");
        };
        race(measure, async { _ = join_all([false, false, true, true].map(squat)).await }).await;
    });
}

#[test]
fn slow_turns_among_quick_ones_refuse_blind_writes_for_half_of_the_time_at_most() {
    assert_refusals_at_most(500, ["notes/", "notes0"]);
}

#[test]
fn slow_turns_among_quick_ones_refuse_writes_of_a_part_for_a_sixth_of_the_time_at_most() {
    assert_refusals_at_most(166, ["notes/a", "notes/b"]);
}

/// Only one of these jobs fits in a slow period.
#[test]
fn slow_jobs_of_several_clients_all_commit_beside_blind_writes() {
    stage_at_length(Scenario::calm(3), async |cluster, _| {
        let (writer, commits) = (application(cluster), [(); 6].map(|()| Cell::new(0)));
        let summarize = async |transaction: Transaction| {
            let _: Vec<_> = transaction.scan(Scan::prefix("notes/")).try_collect().await?;
            cluster.sleep(SECOND * 9 / 10).await;
            transaction.set("notes/summary", "value");
            Ok(())
        };
        let job = async |commits: &Cell<u32>| {
            let database = application(cluster);
            cluster.sleep(SECOND).await;
            loop {
                database.run(summarize).await.unwrap();
                commits.update(|count| count + 1);
            }
        };
        let add = async |transaction: Transaction| {
            transaction.add("notes/count", 1);
            Ok(())
        };
        let work = async |_| loop {
            writer.run(add).await.unwrap();
            cluster.sleep(SECOND / 50).await;
        };
        let load = join(join_all(commits.iter().map(job)), join_all((0..5).map(work)));
        race(cluster.sleep(130 * SECOND), async { _ = load.await }).await;
        assert!(commits.iter().all(|it| it.get() > 0), "a job starved: {commits:?}");
    });
}

/// A job of 0.9 s runs beside a squatter whose claims say that they are the oldest. It makes one so long before each
/// slow period, and keeps that turn to its end. At all other times it writes the job's keys without reading them.
fn assert_job_commits_beside_a_squatter(lead: Duration, is_exclusive: bool, times: usize) {
    const CYCLE: u64 = 14_400_000;
    stage_at_length(Scenario::calm(3), async move |cluster, story| {
        let state = story.operator.database.view().get().unwrap().cluster_state.clone();
        let resolver = &state.generation.as_ref().unwrap().resolvers[0].process.address;
        let (job, squatter) = (application(cluster), application(cluster));
        let has_turn = Cell::new(false);
        let claim = AwaitTurn {
            ordinal: state.ordinal(),
            ranges: vec![KeyRange::new("notes/", "notes0")],
            seniority: Version(0),
            is_exclusive,
            lost_with: Version(0),
            patience: Duration::MAX,
        };
        let squat = async {
            loop {
                let Version(now) = squatter.begin().read_version().await.unwrap();
                let left = CYCLE - (now + lead.as_micros() as u64) % CYCLE;
                cluster.sleep(Duration::from_micros(left)).await;
                let mut turn = squatter.rpc().stream(resolver, &claim);
                while turn.next().await.is_ok() {
                    has_turn.set(true);
                }
                has_turn.set(false);
                cluster.sleep(SECOND).await;
            }
        };
        let add = async |transaction: Transaction| {
            transaction.add("notes/count", 1);
            Ok(())
        };
        let work = async |_| loop {
            if !has_turn.get() {
                squatter.run(add).await.unwrap();
            }
            cluster.sleep(SECOND / 50).await;
        };
        let summarize = async |transaction: Transaction| {
            let _: Vec<_> = transaction.scan(Scan::prefix("notes/")).try_collect().await?;
            cluster.sleep(SECOND * 9 / 10).await;
            transaction.set("notes/summary", "value");
            Ok(())
        };
        let jobs = async {
            cluster.sleep(15 * SECOND).await;
            for _ in 0..times {
                job.run(summarize).await.unwrap();
            }
        };
        let starved = async {
            let load = join(squat, join_all((0..5).map(work)));
            race(cluster.sleep(120 * SECOND), async { _ = load.await }).await;
            panic!("the job starved");
        };
        race(jobs, starved).await;
    });
}

#[test]
fn a_client_that_says_it_is_the_oldest_does_not_get_every_slow_period() {
    assert_job_commits_beside_a_squatter(2 * SECOND, true, 3);
}

#[test]
fn a_turn_that_begins_just_before_the_slow_period_does_not_take_it() {
    assert_job_commits_beside_a_squatter(SECOND / 5, false, 6);
}

/// A squatter keeps so many `claims` at each of `keys`, all as the oldest. Each turn is quick and writes its key,
/// so it is free. A user has ten seconds to change all the keys together so many `times`.
fn assert_user_commits_beside_oldest_claims(keys: &'static [&str], claims: usize, times: usize) {
    stage(Scenario::calm(3), async move |cluster, story| {
        let state = story.operator.database.view().get().unwrap().cluster_state.clone();
        let generation = state.generation.as_ref().unwrap();
        let (squatter, user) = (application(cluster), application(cluster));
        let attempts = Cell::new(0);
        let squat = async |number: usize| loop {
            let key = keys[number % keys.len()].as_bytes();
            let hot = [ConflictRange::Key(key)];
            let claim = AwaitTurn {
                ordinal: state.ordinal(),
                ranges: vec![KeyRange::single(key)],
                seniority: Version(0),
                is_exclusive: true,
                lost_with: Version(0),
                patience: Duration::MAX,
            };
            let mut turn = squatter.rpc().stream(&generation.resolvers[0].process.address, &claim);
            let Ok(Turn { version: read_version, .. }) = turn.next().await else { continue };
            let commit = Commit {
                ordinal: state.ordinal(),
                run: None,
                priority: Priority::Normal,
                holds_turn: true,
                origin: None,
                tag: None,
                id: CommitId { client: 1, attempt: attempts.replace(attempts.get() + 1) },
                read_version,
                reads: hot.into_iter().collect(),
                writes: hot.into_iter().collect(),
                mutations: Mutations::default(),
                bounded_adds: Vec::new(),
            };
            _ = squatter.rpc().call(&generation.proxies[0].address, &commit).await;
        };
        let change = async |transaction: Transaction| {
            for &key in keys {
                transaction.get(key).await?;
                transaction.set(key, "value");
            }
            Ok(())
        };
        let changes = async {
            cluster.sleep(SECOND).await;
            for _ in 0..times {
                user.run(change).await.unwrap();
            }
        };
        let starved = async {
            let squatters = join_all((0..claims * keys.len()).map(squat));
            race(cluster.sleep(11 * SECOND), async { _ = squatters.await }).await;
            panic!("the hot key was kept from its user");
        };
        race(changes, starved).await;
    });
}

#[test]
fn claims_that_say_they_are_the_oldest_leave_others_turns_at_a_hot_key() {
    assert_user_commits_beside_oldest_claims(&[HOT], 4, 10);
}

#[test]
fn hundreds_of_oldest_claims_at_one_key_or_two_leave_others_many_turns() {
    assert_user_commits_beside_oldest_claims(&[HOT], 300, 200);
    assert_user_commits_beside_oldest_claims(&[HOT, "notes/other"], 150, 100);
}

/// With so few keys, clients are often refused turns at the first resolver, and lose at both.
#[test]
fn a_transaction_that_loses_at_two_resolvers_soon_has_a_turn_at_the_second() {
    let (commits, slowest) = commits_at_a_hot_key_and_one_of(10, 4, Duration::ZERO);
    assert!(commits >= 1000 && slowest < 2 * SECOND, "{commits} commits, and one took {slowest:?}");
}
