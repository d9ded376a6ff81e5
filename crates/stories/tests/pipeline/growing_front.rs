//! Proxies and resolvers that follow the load within one generation.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    time::Duration,
};

use futures::future::join_all;
use ledgerline_client::{Error, Transaction};
use ledgerline_protocol::status::NodeClass;
use ledgerline_runtime::race;

use ledgerline_sim::{
    probes,
    scenario::{Costs, Scenario},
    world::CpuCosts,
};
use ledgerline_stories::{SECOND, application, foundings::on_seeds, inspect::view, stage};

/// Throughout, transactions read a key and commit three seconds later. Each must conflict if its key was
/// written meanwhile, and commit if it was not, however many maps it has outlived.
#[test]
fn the_front_grows_and_shrinks_with_no_recovery_and_no_wrong_verdict() {
    let mut scenario = Scenario::calm(20);
    scenario.machines[..16].fill(vec![NodeClass::Pipeline]);
    let cpu = CpuCosts { received_kilobyte: Duration::from_millis(1), ..CpuCosts::default() };
    scenario.hardware.costs = Some(Costs { cpu: CpuCosts::default(), bytes_per_second: 1 << 30 });
    stage(scenario, async move |cluster, story| {
        cluster.sleep(5 * SECOND).await;
        let (rng, before) = (cluster.rng.fork(), story.operator.generation());
        let generation = || view(story).cluster_state.generation.clone().unwrap();
        let counts = || (generation().proxies.len(), generation().resolvers.len());
        let price_front = async {
            loop {
                let generation = generation();
                let resolvers = generation.resolvers.iter().map(|it| &it.process);
                let front =
                    Vec::from_iter(resolvers.chain(&generation.proxies).map(|it| &it.address));
                for node in cluster.nodes() {
                    let costs =
                        if front.contains(&&node.address) { cpu } else { CpuCosts::default() };
                    node.process().unwrap().charge_for_cpu(costs);
                }
                cluster.sleep(SECOND / 20).await;
            }
        };
        let key = || (rng.u64() >> 2).to_be_bytes();
        let databases = Vec::from_iter((0..16).map(|_| application(cluster)));
        let work = async |worker: usize| loop {
            let write = async |transaction: Transaction| {
                transaction.add_write_conflict_key(key().repeat(250));
                transaction.clear(key());
                Ok::<_, Error>(())
            };
            cluster.sleep(rng.millis(1.0, 60.0)).await;
            databases[worker % databases.len()].run(write).await.unwrap();
        };

        let (witness, verdicts) = (application(cluster), Cell::new(0));
        let judge = async |lane: u32| {
            cluster.sleep(SECOND * lane / 4).await;
            loop {
                let (transaction, key, is_written) =
                    (witness.begin(), key(), lane.is_multiple_of(2));
                transaction.get(key).await.unwrap();
                let write = async |other: Transaction| {
                    other.set(key, "other");
                    Ok::<_, Error>(())
                };
                let meanwhile = async {
                    if is_written {
                        witness.run(write).await.unwrap()
                    }
                };
                futures::join!(meanwhile, cluster.sleep(3 * SECOND));
                transaction.set(key, "own");
                match transaction.commit().await {
                    Ok(_) => assert!(!is_written, "a conflict was missed"),
                    Err(error) => assert!(is_written, "refused for nothing: {error}"),
                }
                verdicts.update(|count| count + 1);
            }
        };
        let play = async {
            race(cluster.sleep(20 * SECOND), async { _ = join_all((0..40).map(work)).await }).await;
            let (proxies, resolvers) = counts();
            assert!(proxies >= 3 && resolvers >= 3, "{proxies} proxies and {resolvers} resolvers");
            cluster.sleep(35 * SECOND).await;
            assert_eq!(counts(), (1, 1), "the front has not joined again");
        };
        race(play, race(price_front, async { _ = join_all((0..12).map(judge)).await })).await;
        assert!(verdicts.get() > 100);
        assert_eq!(story.operator.generation(), before, "there was a recovery");
    });
}

/// Each transaction sums counters that lie on all sides of the cuts, and adds one to one of them. So no two may
/// commit with the same sum, and none may read a sum that has been outdone.
#[test]
fn hand_overs_in_quick_succession_with_frozen_proxies_keep_transactions_in_one_order() {
    let mut scenario = Scenario::calm(14);
    scenario.machines[..11].fill(vec![NodeClass::Pipeline]);
    (scenario.settings.batch_bytes, scenario.settings.chunked_bytes_min) = (8 << 10, 8 << 10);
    on_seeds(2, scenario, async |cluster, story| {
        let (rng, commits) = (cluster.rng.fork(), RefCell::new(BTreeMap::new()));
        probes::provoke_only(rng.fork(), [("controller: changed the front for no reason", 1.0)]);
        let sum = async |tx: Transaction| {
            let outdone = commits.borrow().keys().next_back().copied();
            let rows = tx.get_range(&b"\x10"[..]..b"\xf0").await?.rows;
            let counts = rows.iter().map(|row| u64::from_le_bytes(row.1[..].try_into().unwrap()));
            let sum = counts.sum::<u64>();
            assert!(Some(sum) > outdone, "a read was stale");
            Ok::<_, Error>(sum)
        };
        let add = async |tx: Transaction| {
            let sum = sum(tx.clone()).await?;
            tx.add([rng.pick(&[0x20, 0x60, 0x90, 0xe0])], 1);
            tx.set([0], vec![0; rng.pick(&[0, 10 << 10])]);
            cluster.sleep(rng.millis(0.1, 2000.0)).await;
            Ok::<_, Error>(sum)
        };
        let end = cluster.timeline().now() + 30 * SECOND;
        let work = async |worker: usize| {
            let database = application(cluster);
            while cluster.timeline().now() < end {
                let sum = database.run(add).await.unwrap();
                assert_eq!(commits.borrow_mut().insert(sum, worker), None, "a conflict was missed");
                cluster.sleep(rng.millis(1.0, 1000.0)).await;
            }
        };
        let freeze_proxies = async {
            loop {
                let proxy =
                    rng.pick(&view(story).cluster_state.generation.clone().unwrap().proxies);
                let process = &cluster.machine_at(&proxy.address).unwrap().processes()[0];
                process.pause();
                cluster.sleep(rng.millis(10.0, 600.0)).await;
                process.resume();
                cluster.sleep(rng.millis(200.0, 2000.0)).await;
            }
        };
        race(join_all((0..4).map(work)), freeze_proxies).await;
        let total = story.operator.database.run(sum).await.unwrap();
        assert!(commits.borrow().keys().copied().eq(0..total), "a commit was lost or repeated");
        let switches = probes::count("sequencer: switched to another map of resolvers");
        assert!(switches >= 10 && probes::count("proxy: sent a commit's mutations ahead") > 0);
    });
}

/// The load is more than two proxies can bear. A quiet time that follows costs no role either.
#[test]
fn a_sudden_load_finds_the_roles_of_a_large_cluster_in_place() {
    let mut scenario = Scenario::calm(66);
    scenario.machines[..28].fill(vec![NodeClass::Pipeline]);
    scenario.hardware.costs = Some(Costs { cpu: CpuCosts::default(), bytes_per_second: 1 << 30 });
    stage(scenario, async move |cluster, story| {
        let generation = || view(story).cluster_state.generation.clone().unwrap();
        cluster.sleep(3 * SECOND).await;
        let at_rest = generation();
        let counts = [at_rest.proxies.len(), at_rest.resolvers.len(), at_rest.logs.teams.len()];
        assert_eq!(counts, [8, 4, 2]);
        let cpu = CpuCosts { received_kilobyte: Duration::from_millis(1), ..CpuCosts::default() };
        for proxy in generation().proxies {
            cluster.machine_at(&proxy.address).unwrap().processes()[0].charge_for_cpu(cpu);
        }
        let (rng, databases) =
            (cluster.rng.fork(), Vec::from_iter((0..16).map(|_| application(cluster))));
        let work = async |worker: usize| loop {
            let write = async |transaction: Transaction| {
                transaction.add_write_conflict_key((rng.u64() >> 2).to_be_bytes().repeat(250));
                transaction.clear("key");
                Ok::<_, Error>(())
            };
            let began = cluster.timeline().now();
            databases[worker % databases.len()].run(write).await.unwrap();
            let took = cluster.timeline().now() - began;
            assert!(took < SECOND / 2, "a commit took {took:?}");
        };
        race(cluster.sleep(2 * SECOND), async { _ = join_all((0..64).map(work)).await }).await;
        assert_eq!(generation(), at_rest, "under load");
        cluster.sleep(30 * SECOND).await;
        assert_eq!(generation(), at_rest, "after the load");
    });
}
