//! A client's own link to the proxy is bad, while the cluster is well.

use std::{cell::Cell, ops::Range, rc::Rc, time::Duration};

use futures::future::{join, join_all};
use ledgerline_client::{Database, Error, Transaction};
use ledgerline_protocol::messages::{control::Configure, storage::Get};
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    faults::Misbehaviour,
    scenario::Scenario,
    story::Story,
    world::{Barrier, Link, SimRng},
};
use ledgerline_stories::{
    SECOND, application, chosen_seed,
    inspect::{machine_at, problems, status, view},
    play_in_parallel, seed, stage, stage_on,
};

/// A new client, and its links to the proxy's machine.
fn client(cluster: &Cluster, story: &Story) -> (Database, [Link; 2]) {
    let (database, view) = (application(cluster), view(story));
    let proxy = &view.cluster_state.generation.as_ref().unwrap().proxies[0].address;
    let from = *cluster.network.machines().last().unwrap();
    (database, Link { from, to: machine_at(cluster, proxy).id }.both_ways())
}

/// The longest time without a commit, and the number of commits, while `trouble` lasts.
async fn work_during(
    cluster: &Cluster,
    database: &Database,
    trouble: impl Future<Output = ()>,
) -> (Duration, u32) {
    let now = || cluster.timeline().now();
    let (last, longest, commits) = (Cell::new(now()), Cell::new(Duration::ZERO), Cell::new(0));
    let work = async |worker: u8| {
        loop {
            let write = async |transaction: Transaction| {
                transaction.set([worker], "");
                Ok(())
            };
            database.run(write).await.unwrap();
            longest.set(longest.get().max(now() - last.replace(now())));
            commits.update(|commits| commits + 1);
            cluster.sleep(SECOND / 10).await;
        }
    };
    race(trouble, async { _ = join_all((0..2).map(work)).await }).await;
    (longest.get().max(now() - last.get()), commits.get())
}

#[test]
fn a_client_whose_link_has_flapped_still_goes_round_it_within_a_second() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (database, links) = client(cluster, story);
        let trouble = async {
            for millis in [
                100, 100, 100, 250, 250, 250, 450, 450, 650, 650, 1000, 1000, 1450, 1450, 2000,
                2000,
            ] {
                cluster.sleep(Duration::from_millis(300 + millis)).await;
                cluster.network.cut(&links);
                cluster.sleep(Duration::from_millis(millis)).await;
                cluster.network.heal(&links);
            }
            cluster.sleep(20 * SECOND).await;
            cluster.network.cut(&links);
            cluster.sleep(6 * SECOND).await;
        };
        let (longest, _) = work_during(cluster, &database, trouble).await;
        assert!(longest < SECOND, "nothing was committed for {longest:?}");
    });
}

/// Without any trouble, the client would make about 950 commits.
fn assert_goes_round(trouble: fn(&Cluster, &[Link])) {
    stage(Scenario::calm(5), async move |cluster, story| {
        let (database, links) = client(cluster, story);
        work_during(cluster, &database, cluster.sleep(SECOND)).await;
        trouble(cluster, &links);
        let (longest, commits) = work_during(cluster, &database, cluster.sleep(50 * SECOND)).await;
        assert!(
            longest < 2 * SECOND && commits > 700,
            "{commits} commits, and none for {longest:?}"
        );
    });
}

#[test]
fn a_client_does_not_stay_on_a_lossy_link() {
    assert_goes_round(|cluster, links| cluster.network.lose_packets(links, 35));
}

#[test]
fn a_client_does_not_stay_on_a_link_that_only_just_answers() {
    assert_goes_round(|cluster, links| cluster.network.slow_down(links, SECOND / 2));
}

#[test]
fn a_new_client_is_relayed_to_a_proxy_that_takes_no_new_connections() {
    for barrier in [Barrier::Refuse, Barrier::Drop] {
        stage(Scenario::calm(5), async move |cluster, story| {
            let (database, [Link { to, .. }, _]) = client(cluster, story);
            let links = cluster.network.machines().into_iter().map(|from| Link { from, to });
            cluster.network.bar_dials(&Vec::from_iter(links), barrier);
            let (longest, _) = work_during(cluster, &database, cluster.sleep(15 * SECOND)).await;
            assert!(longest < 10 * SECOND, "nothing was committed for {longest:?}");
        });
    }
}

/// Workers add to a counter, with `bytes` more in each commit, until `trouble` is over. Each addition
/// must count once. Returns how many there were.
async fn count_during(
    cluster: &Cluster,
    database: &Database,
    (workers, bytes): (u8, usize),
    trouble: impl Future<Output = ()>,
) -> i64 {
    let (is_over, count) = (Cell::new(false), Cell::new(0));
    let work = async |_| {
        while !is_over.get() {
            let add = async |transaction: Transaction| {
                transaction.add("counter", 1);
                (0..bytes / 50_000).for_each(|part| transaction.set(part.to_string(), [0; 50_000]));
                Ok(())
            };
            database.run(add).await.unwrap();
            count.update(|count| count + 1);
            cluster.sleep(SECOND / 50).await;
        }
    };
    let trouble = async {
        trouble.await;
        is_over.set(true);
    };
    join(join_all((0..workers).map(work)), trouble).await;
    let counter = database.run(|tx: Transaction| tx.get("counter")).await.unwrap().unwrap();
    assert_eq!(counter[..], i64::to_le_bytes(count.get()), "the counter, and the additions");
    count.get()
}

#[test]
fn a_commit_counts_once_while_its_link_and_its_relays_fail_in_turn() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (database, [direct, _]) = client(cluster, story);
        let (network, rng) = (&cluster.network, SimRng::new(seed()));
        let disturb = async |links: &[Link]| {
            let lasting = cluster.sleep(rng.millis(20.0, 2500.0));
            match rng.below(5) {
                0 | 1 => {
                    network.cut(links);
                    lasting.await;
                    network.heal(links);
                }
                2 => {
                    network.slow_down(links, SECOND / 2);
                    lasting.await;
                    network.speed_up(links, SECOND / 2);
                }
                3 => {
                    network.lose_packets(links, 35);
                    lasting.await;
                    network.stop_losing_packets(links, 35);
                }
                _ => {
                    network.reset_connections(links[0].from, 0.5);
                    lasting.await;
                }
            }
        };
        let trouble = async |is_direct: bool| {
            let end = cluster.timeline().now() + 20 * SECOND;
            while cluster.timeline().now() < end {
                let relay = rng.pick(&cluster.machines()).id;
                let link = match is_direct {
                    true => direct,
                    false if rng.chance(0.8) => Link { to: relay, ..direct },
                    false => Link { from: relay, ..direct },
                };
                let [there, back] = link.both_ways();
                disturb(&rng.pick(&[vec![there], vec![back], vec![there, back]])).await;
            }
        };
        let troubles = async { _ = join_all([true, false, false].map(trouble)).await };
        count_during(cluster, &database, (8, 0), troubles).await;
    });
}

#[test]
fn a_large_commit_causes_no_recovery_on_a_narrow_network() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (database, _) = client(cluster, story);
        let ordinal = || view(story).cluster_state.ordinal();
        let before = ordinal();
        cluster.network.limit_bandwidth(12_500_000);
        let commit = count_during(cluster, &database, (1, 9_500_000), cluster.sleep(SECOND));
        race(async { _ = commit.await }, cluster.sleep(20 * SECOND)).await;
        assert_eq!(ordinal(), before, "one large commit caused recoveries");
    });
}

/// Small commits go on meanwhile, if `has_company`.
fn serve_a_large_commit(machines: usize, proxies: u32, has_company: bool) {
    let mut scenario = Scenario::calm(machines);
    serve_a_large_commit_on(seed(), scenario.clone(), proxies, has_company);
    scenario.hardware.socket_buffer_bytes = 256 << 10;
    serve_a_large_commit_on(seed(), scenario, proxies, has_company);
}

fn serve_a_large_commit_on(seed: u64, scenario: Scenario, proxies: u32, has_company: bool) {
    stage_on(seed, scenario, async move |cluster, story| {
        assert!(story.operator.configure(Configure::Proxies(Some(proxies))).await);
        cluster.sleep(3 * SECOND).await;
        let (database, before) = (application(cluster), story.operator.generation());
        cluster.network.limit_bandwidth(12_500_000);
        let large = async {
            cluster.sleep(SECOND).await;
            let commit = count_during(cluster, &database, (1, 9_500_000), cluster.sleep(SECOND));
            story.within(10 * SECOND, "serve a large commit", commit).await.unwrap();
            cluster.sleep(10 * SECOND).await;
        };
        if has_company {
            let (longest, _) = work_during(cluster, &application(cluster), large).await;
            assert!(longest < 2 * SECOND, "small commits waited for {longest:?}");
        } else {
            large.await;
        }
        assert_eq!(
            story.operator.generation(),
            before,
            "there were recoveries: {:?}",
            status(story).await.recoveries
        );
    });
}

#[test]
fn a_large_commit_is_served_on_a_narrow_network() {
    for (machines, proxies) in [(3, 1), (5, 1), (9, 1), (9, 2)] {
        serve_a_large_commit(machines, proxies, false);
    }
}

#[test]
fn a_large_commit_is_served_on_a_narrow_network_beside_small_ones() {
    for (machines, proxies) in [(3, 1), (5, 1), (9, 1), (9, 2)] {
        serve_a_large_commit(machines, proxies, true);
    }
}

#[test]
fn queues_that_overflow_never_get_a_node_taken_for_lossy() {
    play_in_parallel(seed() * 20..(seed() + 1) * 20, |seed| {
        assert!(!full_queues_get_a_node_blamed(seed), "a sound node has a problem")
    });
}

/// Sound links drop what does not fit their queues.
fn full_queues_get_a_node_blamed(seed: u64) -> bool {
    let outcome = Rc::new(Cell::new(false));
    let is_blamed = outcome.clone();
    stage_on(seed, Scenario::calm(5), async move |cluster, story| {
        assert!(story.operator.configure(Configure::Proxies(Some(1))).await);
        cluster.sleep(3 * SECOND).await;
        let (database, before) = (application(cluster), story.operator.generation());
        cluster.network.limit_bandwidth(12_500_000);
        cluster.network.limit_queues(SECOND / 50);
        let large = async {
            for _ in 0..3 {
                let transaction = database.begin();
                (0..190).for_each(|part| transaction.set(part.to_string(), [0; 50_000]));
                _ = transaction.commit().await;
                let has_problem = !problems(story).await.is_empty();
                is_blamed.update(|it| it || has_problem);
            }
        };
        work_during(cluster, &application(cluster), large).await;
        is_blamed.update(|it| it || story.operator.generation() != before);
    });
    outcome.get()
}

#[test]
fn a_commit_that_the_network_cannot_carry_in_time_is_too_old_and_causes_no_recovery() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (database, before) = (application(cluster), story.operator.generation());
        cluster.network.limit_bandwidth(6_000_000);
        let transaction = database.begin();
        (0..190).for_each(|part| transaction.set(part.to_string(), [0; 50_000]));
        assert!(matches!(transaction.commit().await, Err(Error::TooOld)));
        cluster.sleep(3 * SECOND).await;
        assert_eq!(story.operator.generation(), before);
    });
}

/// Each node runs for a tenth of its time.
#[test]
fn the_largest_commit_is_served_on_a_narrow_network_with_overbooked_cores() {
    stage(Scenario::calm(5), async |cluster, _| {
        let database = application(cluster);
        cluster.network.limit_bandwidth(12_500_000);
        let share_core = async |machine: Rc<Machine>| {
            let rng = cluster.rng.fork();
            loop {
                cluster.sleep(rng.millis(5.0, 15.0)).await;
                let wait = cluster.sleep(rng.millis(60.0, 120.0));
                Misbehaviour::Pause.during(cluster, &machine, wait).await;
            }
        };
        let commit = async {
            for _ in 0..4 {
                let transaction = database.begin();
                (0..99).for_each(|part| transaction.set(part.to_string(), [0; 100_000]));
                if transaction.commit().await.is_ok() {
                    return;
                }
            }
            panic!("the largest commit was never served");
        };
        race(commit, async { _ = join_all(cluster.machines().into_iter().map(share_core)).await })
            .await;
    });
}

/// The links from the proxy to `logs` of its logs trickle, while large commits keep coming.
fn trickle_beside_large_commits(logs: usize, bytes_per_second: usize) {
    stage(Scenario::calm(7), async move |cluster, story| {
        let generation = view(story).cluster_state.generation.clone().unwrap();
        let from = machine_at(cluster, &generation.proxies[0].address).id;
        let slow = generation.logs.teams[0][..logs].iter();
        let links = slow.map(|log| Link { from, to: machine_at(cluster, &log.address).id });
        cluster.network.trickle(&Vec::from_iter(links), bytes_per_second);
        let database = application(cluster);
        let large = async {
            for _ in 0..3 {
                let commit =
                    count_during(cluster, &database, (1, 9_500_000), cluster.sleep(SECOND / 100));
                story.within(10 * SECOND, "serve a large commit", commit).await.unwrap();
                database
                    .run(async |it: Transaction| {
                        it.clear("counter");
                        Ok(())
                    })
                    .await
                    .unwrap();
                cluster.sleep(2 * SECOND).await;
            }
        };
        story.demand_progress(large).await.unwrap();
    });
}

#[test]
fn links_that_trickle_stop_neither_small_commits_nor_large_ones() {
    for logs in [1, 2] {
        for bytes_per_second in [20_000, 200_000, 1_000_000] {
            trickle_beside_large_commits(logs, bytes_per_second);
        }
    }
}

/// Only some seeds failed, and any change draws them anew.
#[test]
fn shard_moves_cause_no_recovery_on_a_narrow_network_with_long_queues() {
    play_in_parallel(seed() * 200..(seed() + 1) * 200, |seed| {
        serve_a_large_commit_on(seed, Scenario::calm(5), 1, false);
    });
}

/// Only some seeds failed, and any change draws them anew.
fn serve_large_commits_with_long_queues(seeds: Range<u64>, megabytes: usize) {
    let mut scenario = Scenario::calm(9);
    scenario.hardware.socket_buffer_bytes = megabytes << 20;
    play_in_parallel(seeds, |seed| serve_a_large_commit_on(seed, scenario.clone(), 1, false));
}

#[test]
fn a_large_commit_causes_no_recovery_on_nine_machines_with_long_queues_of_one_megabyte() {
    serve_large_commits_with_long_queues(seed() * 600..(seed() + 1) * 600, 1);
}

#[test]
fn a_large_commit_causes_no_recovery_on_nine_machines_with_long_queues_of_two_megabytes() {
    serve_large_commits_with_long_queues(seed() * 600..(seed() + 1) * 600, 2);
}

/// With these every seed failed, by what the client sends.
#[test]
fn a_large_commit_causes_no_recovery_on_nine_machines_with_long_queues_of_four_megabytes() {
    serve_large_commits_with_long_queues(seed() * 600..(seed() + 1) * 600, 4);
}

#[test]
fn a_large_commit_causes_no_recovery_on_nine_machines_with_long_queues_of_any_size() {
    for megabytes in [1, 2, 4] {
        serve_large_commits_with_long_queues(seed() * 40..(seed() + 1) * 40, megabytes);
    }
}

/// About one seed in a thousand failed, by the copies that one source sent. The seeds are the same for every `STORY_SEED`,
/// so they are played only if that is not set.
#[test]
#[ignore = "it takes most of an hour of a core, so scripts/test-long plays it"]
fn what_follows_a_large_commit_never_causes_a_recovery_with_long_queues() {
    if chosen_seed().is_none() {
        serve_large_commits_with_long_queues(616..5000, 2);
    }
}

#[test]
#[ignore = "it takes most of an hour of a core, so scripts/test-long plays it"]
fn what_follows_a_large_commit_never_causes_a_recovery_with_long_queues_on_later_seeds() {
    if chosen_seed().is_none() {
        serve_large_commits_with_long_queues(5000..10_000, 2);
    }
}

/// Only some seeds failed, and any change draws them anew.
#[test]
fn small_commits_do_not_wait_for_a_large_one_on_nine_machines_with_a_narrow_network() {
    let mut scenario = Scenario::calm(9);
    scenario.hardware.socket_buffer_bytes = 256 << 10;
    play_in_parallel(seed() * 600..(seed() + 1) * 600, |seed| {
        stage_on(seed, scenario.clone(), async move |cluster, story| {
            assert!(story.operator.configure(Configure::Proxies(Some(1))).await);
            cluster.sleep(3 * SECOND).await;
            let database = application(cluster);
            cluster.network.limit_bandwidth(12_500_000);
            let large = async {
                cluster.sleep(SECOND).await;
                count_during(cluster, &database, (1, 9_500_000), cluster.sleep(SECOND)).await;
                cluster.sleep(10 * SECOND).await;
            };
            let (longest, _) = work_during(cluster, &application(cluster), large).await;
            assert!(longest < 2 * SECOND, "small commits waited for {longest:?} with seed {seed}");
        });
    });
}

#[test]
fn a_large_commit_is_served_although_all_links_of_its_proxy_trickle() {
    stage(Scenario::calm(7), async |cluster, story| {
        // Otherwise its load may bring a second proxy, which serves the commit.
        assert!(story.operator.configure(Configure::Proxies(Some(1))).await);
        let (database, [Link { to: from, .. }, _]) = client(cluster, story);
        let links = cluster.machines().into_iter().map(|to| Link { from, to: to.id });
        cluster.network.trickle(&Vec::from_iter(links), 1_000_000);
        let commit = count_during(cluster, &database, (1, 9_500_000), cluster.sleep(SECOND));
        story.within(10 * SECOND, "serve a large commit", commit).await.unwrap();
    });
}

/// The commit is too old before it has even arrived.
#[test]
fn a_proxy_whose_links_trickle_both_ways_is_named_and_replaced() {
    stage(Scenario::calm(7), async |cluster, story| {
        assert!(story.operator.configure(Configure::Proxies(Some(1))).await);
        let (database, [Link { to: from, .. }, _]) = client(cluster, story);
        let links = cluster.network.machines().into_iter().map(|to| Link { from, to });
        cluster.network.trickle(&Vec::from_iter(links.flat_map(Link::both_ways)), 1_500_000);
        let commit = count_during(cluster, &database, (1, 9_500_000), cluster.sleep(SECOND));
        story.within(20 * SECOND, "serve a large commit", commit).await.unwrap();
        let narrow = status(story).await.nodes.into_iter().filter(|it| it.report.has_narrow_link);
        let narrow = narrow.map(|it| machine_at(cluster, &it.info.process.address).id);
        assert_eq!(Vec::from_iter(narrow), [from]);
    });
}

#[test]
fn no_proxy_blames_its_own_link_while_all_are_as_narrow() {
    for (bytes_per_second, clients) in [(6_000_000, 1), (8_000_000, 2), (12_500_000, 4)] {
        let mut scenario = Scenario::calm(7);
        scenario.hardware.socket_buffer_bytes = 256 << 10;
        stage(scenario, async move |cluster, story| {
            cluster.network.limit_bandwidth(bytes_per_second);
            let keep_trying = async |_| {
                let database = application(cluster);
                loop {
                    let transaction = database.begin();
                    (0..190).for_each(|part| transaction.set(part.to_string(), [0; 50_000]));
                    _ = transaction.commit().await;
                }
            };
            let watch = async {
                for _ in 0..10 {
                    cluster.sleep(3 * SECOND).await;
                    assert!(status(story).await.nodes.iter().all(|it| !it.report.has_narrow_link));
                }
            };
            race(async { _ = join_all((0..clients).map(keep_trying)).await }, watch).await;
        });
    }
}

/// Each of the large commits makes the proxy test its link, which the reads fill. Only some seeds failed.
#[test]
fn clients_that_read_much_and_commit_too_late_get_no_proxy_replaced() {
    let mut scenario = Scenario::calm(4);
    scenario.hardware.socket_buffer_bytes = 256 << 10;
    for seed in (0..16).map(|it| seed() * 16 + it) {
        stage_on(seed, scenario.clone(), async |cluster, story| {
            let (database, view) = (application(cluster), view(story));
            let proxy = &view.cluster_state.generation.as_ref().unwrap().proxies[0].address;
            count_during(cluster, &database, (1, 50_000), cluster.sleep(SECOND / 100)).await;
            cluster.network.limit_bandwidth(50_000_000);
            let read = async |_| {
                let reader = application(cluster);
                loop {
                    let version = reader.run(|it: Transaction| it.read_version()).await.unwrap();
                    let get = Get { version, key: "0".into() };
                    let keep_reading = async |_| {
                        for _ in 0..10 {
                            _ = reader.rpc().call(proxy, &get).await;
                        }
                    };
                    join_all((0..4).map(keep_reading)).await;
                }
            };
            let commit_late = async {
                for _ in 0..3 {
                    let transaction = database.begin();
                    transaction.get("counter").await.unwrap();
                    cluster.sleep(6 * SECOND).await;
                    (0..12).for_each(|part| transaction.set([1, part], [0; 50_000]));
                    assert!(matches!(transaction.commit().await, Err(Error::TooOld)));
                    cluster.sleep(2 * SECOND).await;
                    let nodes = status(story).await.nodes;
                    assert!(nodes.iter().all(|it| !it.report.has_narrow_link), "a link is blamed");
                }
            };
            race(async { _ = join_all((0..10).map(read)).await }, commit_late).await;
        });
    }
}
