//! Resolvers that are behind with their work, and would be so on any machine.

use std::{rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_client::Transaction;
use ledgerline_protocol::messages::control::Configure;
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    faults::Misbehaviour,
    scenario::{Costs, Scenario},
    world::CpuCosts,
};
use ledgerline_stories::{
    SECOND, application, chosen_seed,
    inspect::{machine_at, status, view},
    seed, stage_on,
};

/// A resolver checks 500 of these transactions a second, so each worker adds 2 ms to its queue.
fn play_overload(workers: usize) {
    play_overload_on(seed(), 12, 8, workers);
}

fn play_overload_on(seed: u64, machines: usize, clients: usize, workers: usize) {
    let mut scenario = Scenario::calm(machines);
    let cpu = CpuCosts { poll: Duration::from_micros(1), ..CpuCosts::default() };
    let resolver_cpu = CpuCosts { received_kilobyte: Duration::from_micros(100), ..cpu };
    scenario.hardware.costs = Some(Costs { cpu, bytes_per_second: 1_250_000_000 });
    scenario.hardware.socket_buffer_bytes = 64 << 10;
    stage_on(seed, scenario, async move |cluster, story| {
        assert!(story.operator.configure(Configure::Proxies(Some(3))).await);
        assert!(story.operator.configure(Configure::Resolvers(Some(2))).await);
        cluster.sleep(3 * SECOND).await;
        let before = story.operator.generation();
        let price_resolvers = async {
            let mut priced = Vec::<Rc<Machine>>::new();
            loop {
                priced.iter().for_each(|machine| machine.processes()[0].charge_for_cpu(cpu));
                let view = view(story);
                let resolvers = view.cluster_state.generation.as_ref().unwrap().resolvers.iter();
                priced = resolvers.map(|it| machine_at(cluster, &it.process.address)).collect();
                priced.iter().for_each(|it| it.processes()[0].charge_for_cpu(resolver_cpu));
                cluster.sleep(SECOND / 200).await;
            }
        };
        let databases = Vec::from_iter((0..clients).map(|_| application(cluster)));
        let rng = cluster.rng.fork();
        let write = async |transaction: Transaction| {
            for _ in 0..20 {
                transaction.add_write_conflict_key((rng.u64() >> 2).to_be_bytes().repeat(125));
            }
            transaction.set("key", "");
            Ok::<_, ledgerline_client::Error>(())
        };
        let work = async |worker: usize| loop {
            _ = databases[worker % databases.len()].run(write).await;
        };
        let load = async { _ = join_all((0..workers).map(work)).await };
        race(cluster.sleep(10 * SECOND), race(price_resolvers, load)).await;

        let recoveries = status(story).await.recoveries.into_iter();
        let reasons = Vec::from_iter(recoveries.map(|it| it.reason));
        let count = story.operator.generation() - before;
        assert!(count == 0, "{count} recoveries: {reasons:?}");
    });
}

#[test]
fn a_resolver_that_is_half_a_second_behind_is_not_replaced() {
    play_overload(300);
}

#[test]
fn a_resolver_that_is_two_seconds_behind_is_not_replaced() {
    play_overload(1000);
}

/// Here other roles share the resolvers' nodes.
#[test]
fn a_resolver_that_is_behind_is_not_replaced_in_a_small_cluster() {
    play_overload_on(seed(), 7, 8, 1000);
}

/// Here proxies share the resolvers' nodes.
#[test]
fn a_resolver_that_is_behind_with_a_few_clients_causes_no_recovery_on_five_machines() {
    play_overload_on(seed(), 5, 8, 2000);
}

/// The same load comes from more clients, each of which gets a read in every round of a node's loop.
/// Seeds 1 to 400 are played in ten parts, so that they run in parallel.
mod a_resolver_that_is_behind_causes_no_recovery_on_five_machines {
    use super::{chosen_seed, play_overload_on};

    const PARTS: u64 = 10;

    fn play_part(part: u64) {
        let seeds = chosen_seed().map_or(1..=400, |seed| seed..=seed);
        for seed in seeds.filter(|seed| seed % PARTS == part) {
            println!("seed {seed}");
            play_overload_on(seed, 5, 64, 2000);
            play_overload_on(seed, 5, 8, 2000);
        }
    }

    #[test]
    fn seeds_that_end_in_0() {
        play_part(0);
    }

    #[test]
    fn seeds_that_end_in_1() {
        play_part(1);
    }

    #[test]
    fn seeds_that_end_in_2() {
        play_part(2);
    }

    #[test]
    fn seeds_that_end_in_3() {
        play_part(3);
    }

    #[test]
    fn seeds_that_end_in_4() {
        play_part(4);
    }

    #[test]
    fn seeds_that_end_in_5() {
        play_part(5);
    }

    #[test]
    fn seeds_that_end_in_6() {
        play_part(6);
    }

    #[test]
    fn seeds_that_end_in_7() {
        play_part(7);
    }

    #[test]
    fn seeds_that_end_in_8() {
        play_part(8);
    }

    #[test]
    fn seeds_that_end_in_9() {
        play_part(9);
    }
}

/// Every thread must wait for a core after some work, and most have none.
#[test]
fn a_large_commit_gets_no_node_taken_for_dead_on_overbooked_cores() {
    play_large_commit_on_shared_cores(async |cluster, machine, wait| {
        machine.processes()[0].stall_event_loop(wait);
        cluster.sleep(wait).await;
    });
}

/// Known issue: busy-node-taken-for-dead. A quota holds back the watchdog too.
#[test]
#[should_panic(expected = "a busy node was taken for dead")]
fn a_large_commit_gets_no_node_taken_for_dead_under_a_cpu_quota() {
    play_large_commit_on_shared_cores(async |cluster, machine, wait| {
        Misbehaviour::Pause.during(cluster, machine, cluster.sleep(wait)).await;
    });
}

fn play_large_commit_on_shared_cores(
    hold_back: impl AsyncFn(&Rc<Cluster>, &Rc<Machine>, Duration) + 'static,
) {
    let mut scenario = Scenario::calm(13);
    let cpu = CpuCosts { received_kilobyte: Duration::from_micros(10), ..CpuCosts::default() };
    scenario.hardware.costs = Some(Costs { cpu, bytes_per_second: 1_250_000_000 });
    stage_on(seed(), scenario, async move |cluster, story| {
        let share_core = async |machine: Rc<Machine>| loop {
            let busy = || machine.processes()[0].cpu_usage().unwrap().busy;
            let turn_ends = busy() + SECOND / 50;
            while busy() < turn_ends {
                cluster.sleep(SECOND / 200).await;
            }
            hold_back(cluster, &machine, SECOND * 2 / 5).await;
        };
        let commit = async {
            let transaction = application(cluster).begin();
            for key in 0..900_u32 {
                transaction.add_write_conflict_key(key.to_be_bytes().repeat(1250));
            }
            transaction.set("key", "");
            _ = transaction.commit().await;
            cluster.sleep(SECOND).await;
        };
        let crowd = async { _ = join_all(cluster.machines().into_iter().map(share_core)).await };
        race(commit, crowd).await;
        let recoveries = status(story).await.recoveries;
        let is_dead = recoveries.iter().any(|it| it.reason.ends_with("is down or has restarted"));
        assert!(!is_dead, "a busy node was taken for dead");
    });
}
