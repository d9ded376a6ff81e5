//! How long commits pause when machines fall silent, and that noise alone pauses nothing.

use std::{cell::Cell, rc::Rc, time::Duration};

use futures::future::{join, join_all};
use ledgerline_client::{Error, Transaction};
use ledgerline_protocol::{Address, Process, View, status::NodeClass};
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    faults::Misbehaviour,
    scenario::Scenario,
    story::Story,
    world::{Latency, Link},
};
use ledgerline_stories::{
    SECOND, application,
    inspect::{controller, links_between, machine_at, problems, status, view},
    play_in_parallel, seed, stage, stage_on,
};

const GAP_MAX: Duration = Duration::from_millis(500);

type Victim = fn(&View) -> Address;
const CONTROLLER: Victim = |view| view.controller.clone().unwrap();
const SEQUENCER: Victim =
    |view| view.cluster_state.generation.as_ref().unwrap().sequencer.address.clone();
const PROXY: Victim =
    |view| view.cluster_state.generation.as_ref().unwrap().proxies[0].address.clone();
const RESOLVER: Victim =
    |view| view.cluster_state.generation.as_ref().unwrap().resolvers[0].process.address.clone();
const LOG: Victim = |view| log(view, 0);
const OTHER_LOG: Victim = |view| log(view, 1);

fn log(view: &View, place: usize) -> Address {
    view.cluster_state.generation.as_ref().unwrap().logs.teams[0][place].address.clone()
}

/// Machines a millisecond apart, of which the last are for the pipeline.
fn machines(storage: usize, pipeline: usize) -> Scenario {
    let mut scenario = Scenario::calm(storage + pipeline);
    scenario.machines[storage..].fill(vec![NodeClass::Pipeline]);
    scenario.hardware.network = Latency::steady(Duration::from_micros(500));
    scenario
}

/// The longest time during `incident` in which none of a few clients, which read and write, committed.
async fn longest_gap(cluster: &Cluster, incident: impl Future<Output = ()>) -> Duration {
    let now = || cluster.timeline().now();
    let (last, longest) = (Cell::new(now()), Cell::new(Duration::ZERO));
    let work = async |client: u8| {
        let (database, key) = (application(cluster), [client * 60]);
        let update = async |transaction: Transaction| {
            transaction.get(key).await?;
            transaction.set(key, "");
            Ok(())
        };
        loop {
            if database.run(update).await.is_ok() {
                longest.update(|it| it.max(now() - last.replace(now())));
            }
            cluster.sleep(SECOND / 100).await;
        }
    };
    let watch = async {
        cluster.sleep(SECOND + SECOND.mul_f64(cluster.rng.fraction())).await;
        longest.set(Duration::ZERO);
        incident.await;
    };
    race(watch, async { _ = join_all((0..4).map(work)).await }).await;
    longest.get().max(now() - last.get())
}

/// The `victims` lose power at once, so no connection closes.
fn check_gap(seed: u64, scenario: Scenario, victims: impl Fn(&View) -> [Address; 2] + 'static) {
    stage_on(seed, scenario, async move |cluster, story| {
        let mut victims = Vec::from(victims(&view(story)));
        victims.dedup();
        let fail = async {
            victims.iter().for_each(|it| cluster.cut_power(&machine_at(cluster, it)));
            cluster.sleep(3 * SECOND).await;
        };
        let gap = longest_gap(cluster, fail).await;
        assert!(gap <= GAP_MAX, "no commit for {gap:?} without {victims:?}, on seed {seed}");
    });
}

#[test]
fn any_two_of_five_machines_fall_silent_for_a_gap_of_half_a_second_at_most() {
    play_in_parallel(0..25, |pair| {
        let places = [pair / 5, pair % 5].map(|it| it as usize);
        check_gap(seed() * 25 + pair, machines(5, 0), move |view| {
            places.map(|it| view.cluster_state.coordinators.members[it].address.clone())
        });
    });
}

/// So many that storage is heard from only once a second.
#[test]
fn two_of_seventy_machines_fall_silent_for_a_gap_of_half_a_second_at_most() {
    let pairs = [
        [SEQUENCER, SEQUENCER],
        [CONTROLLER, SEQUENCER],
        [SEQUENCER, LOG],
        [LOG, OTHER_LOG],
        [PROXY, RESOLVER],
        [CONTROLLER, RESOLVER],
    ];
    play_in_parallel(0..pairs.len() as u64, |at| {
        let pair = pairs[at as usize];
        check_gap(seed() * 6 + at, machines(48, 22), move |view| pair.map(|it| it(view)));
    });
}

async fn check_nobody_is_blamed(cluster: &Cluster, story: &Story, noise: impl Future<Output = ()>) {
    let before = view(story);
    longest_gap(cluster, noise).await;
    let (after, recoveries) = (view(story), status(story).await.recoveries);
    assert_eq!(after.cluster_state.generation, before.cluster_state.generation, "{recoveries:?}");
}

#[test]
fn a_frozen_proxy_is_dismissed_within_700_ms_and_no_slow_log_is_blamed_for_it() {
    play_in_parallel(seed() * 8..(seed() + 1) * 8, |seed| {
        stage_on(seed, machines(6, 22), async |cluster, story| {
            let before = view(story);
            let [proxy, log] = [PROXY, LOG].map(|it| machine_at(cluster, &it(&before)));
            // Of a broken link's ends, one that has stalled would be the more suspect.
            for _ in 0..2 {
                Misbehaviour::Pause.during(cluster, &log, cluster.sleep(SECOND * 2 / 5)).await;
                cluster.sleep(SECOND).await;
            }
            let generation = || view(story).cluster_state.generation.clone().unwrap();
            let watch = async {
                cluster.sleep(SECOND * 7 / 10).await;
                assert_eq!(generation().dismissed.len(), 1);
                cluster.sleep(3 * SECOND).await;
            };
            longest_gap(cluster, Misbehaviour::Pause.during(cluster, &proxy, watch)).await;
            assert_eq!(generation().id().ordinal, before.cluster_state.ordinal());
        });
    });
}

/// As under a quota. Its pauses are too short for any timeout.
#[test]
fn a_sequencer_that_runs_a_tenth_of_the_time_is_replaced_within_a_second_and_a_half() {
    play_in_parallel(seed() * 10..(seed() + 1) * 10, |seed| {
        stage_on(seed, machines(5, 5), async |cluster, story| {
            let slow = SEQUENCER(&view(story));
            let machine = machine_at(cluster, &slow);
            let starve = async {
                for _ in 0..15 {
                    Misbehaviour::Pause
                        .during(cluster, &machine, cluster.sleep(SECOND * 9 / 100))
                        .await;
                    cluster.sleep(SECOND / 100).await;
                }
            };
            longest_gap(cluster, starve).await;
            assert_ne!(SEQUENCER(&view(story)), slow);
        });
    });
}

/// As when a tunnel on its machine gets no core. All nodes then seem silent at once.
#[test]
fn a_hiccup_of_the_controllers_network_costs_no_node_its_role() {
    stage(machines(6, 22), async |cluster, story| {
        let links = links_between(&controller(cluster, story), cluster.network.machines());
        let hiccup = async {
            cluster.network.slow_down(&links, SECOND / 5);
            cluster.sleep(SECOND / 5).await;
            cluster.network.speed_up(&links, SECOND / 5);
            cluster.sleep(3 * SECOND).await;
        };
        check_nobody_is_blamed(cluster, story, hiccup).await;
    });
}

/// Every machine is held up by its host now and then, every event loop has long turns, and packets take up
/// to a tenth of a second.
#[test]
fn a_wide_cluster_on_noisy_virtual_machines_keeps_its_roles() {
    let mut scenario = machines(10, 24);
    let (typical, spike_max) = (Duration::from_millis(3), SECOND / 10);
    scenario.hardware.network = Latency { typical, spike_chance: 0.002, spike_max };
    stage(scenario, async |cluster, story| {
        let rng = cluster.rng.fork();
        let noise = async |machine: Rc<Machine>| loop {
            cluster.sleep(rng.millis(500.0, 6000.0)).await;
            let withheld = cluster.sleep(rng.millis(10.0, 100.0));
            Misbehaviour::Pause.during(cluster, &machine, withheld).await;
            if rng.chance(0.05) {
                machine.processes()[0].stall_event_loop(rng.millis(100.0, 600.0));
                cluster.sleep(30 * SECOND).await;
            }
        };
        let noise = async { _ = join_all(cluster.machines().into_iter().map(noise)).await };
        check_nobody_is_blamed(cluster, story, race(cluster.sleep(20 * SECOND), noise)).await;
    });
}

/// Runs `trouble` for each log that holds batches, with the links that leave it, beside 6 MB of commits a second.
async fn under_heavy_load(cluster: &Cluster, story: &Story, trouble: impl AsyncFn(usize, &[Link])) {
    cluster.network.limit_queues(SECOND / 50);
    let (database, before) = (application(cluster), view(story));
    let load = async |row: u8| loop {
        let write = database.run(async |tx| {
            (0..3).for_each(|part| tx.set([b'l', row, part], [0; 100_000]));
            Ok::<_, Error>(())
        });
        write.await.unwrap();
        cluster.sleep(SECOND / 5).await;
    };
    let trouble = async |(place, log): (usize, &Process)| {
        let from = machine_at(cluster, &log.address).id;
        let links = cluster.network.machines().into_iter().map(|to| Link { from, to });
        trouble(place, &Vec::from_iter(links)).await;
    };
    let teams = before.cluster_state.generation.iter().flat_map(|it| it.logs.batch_teams());
    let all = join(join_all(teams.flatten().enumerate().map(trouble)), join_all((0..4).map(load)));
    race(cluster.sleep(8 * SECOND), async { _ = all.await }).await;
}

#[test]
fn under_a_heavy_load_only_a_log_that_loses_far_more_than_its_peers_is_blamed() {
    stage(machines(6, 22), async |cluster, story| {
        let (worst, before) = (LOG(&view(story)), story.operator.generation());
        under_heavy_load(cluster, story, async |place, links| {
            loop {
                let percent = if place == 0 { 4 } else { 1 };
                cluster.network.lose_packets(links, percent);
                cluster.sleep(SECOND / 20).await;
                cluster.network.stop_losing_packets(links, percent);
                cluster.sleep(if place == 0 { Duration::ZERO } else { SECOND / 20 }).await;
            }
        })
        .await;
        let mut recoveries = status(story).await.recoveries;
        recoveries.retain(|it| it.generation > before);
        assert!(
            matches!(&recoveries[..], [it] if it.reason.starts_with(worst.as_str())),
            "{recoveries:?}"
        );
        assert!(problems(story).await.iter().all(|it| it.0 == worst));
    });
}
