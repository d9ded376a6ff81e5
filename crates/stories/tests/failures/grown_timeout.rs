//! The promise of progress while the failure timeout is long, for stalls that are over.

use std::{rc::Rc, time::Duration};

use futures::{FutureExt, future::join_all};
use ledgerline_protocol::status::Problem;
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    faults::Misbehaviour,
    scenario::Scenario,
    story::Story,
    world::{Barrier, DiskTrouble, Link},
};
use ledgerline_stories::{
    SECOND,
    inspect::{controller, links_between, machine_at, problems, status, view},
    play_in_parallel, stage, stage_at_length_on,
};

const FREEZE: Duration = Duration::from_millis(2100);
const WATCHED: Duration = Duration::from_secs(25);

/// Three machines freeze twice each. Never more than one is bad, so the promise holds throughout.
async fn freeze_in_turns(cluster: &Rc<Cluster>, story: &Story) {
    for machine in &cluster.machines()[..3] {
        for _ in 0..2 {
            Misbehaviour::Pause.during(cluster, machine, cluster.sleep(FREEZE)).await;
            cluster.sleep(SECOND * 6 / 5).await;
        }
        story.commit().await;
    }
    check_all_is_well(story).await;
}

async fn freeze_together(cluster: &Cluster, story: &Story) {
    for _ in 0..3 {
        let processes = Vec::from_iter(cluster.machines().iter().flat_map(|it| it.processes()));
        processes.iter().for_each(|process| process.pause());
        cluster.sleep(FREEZE).await;
        processes.iter().for_each(|process| process.resume());
        cluster.sleep(2 * SECOND).await;
    }
    check_all_is_well(story).await;
}

/// So the promise has begun.
async fn check_all_is_well(story: &Story) {
    story.heal().await.unwrap();
    assert_eq!(status(story).await.failures_survivable, 2);
    assert_eq!(problems(story).await, []);
}

fn front(cluster: &Cluster, story: &Story) -> Rc<Machine> {
    machine_at(cluster, &view(story).cluster_state.generation.as_ref().unwrap().sequencer.address)
}

fn logs(cluster: &Cluster, story: &Story) -> Vec<Rc<Machine>> {
    let view = view(story);
    let team = &view.cluster_state.generation.as_ref().unwrap().logs.teams[0];
    team.iter().map(|log| machine_at(cluster, &log.address)).collect()
}

async fn flap(cluster: &Rc<Cluster>, machine: &Machine) {
    flap_at(cluster, machine, 2 * SECOND, SECOND / 1000).await;
}

async fn flap_at(cluster: &Rc<Cluster>, machine: &Machine, frozen: Duration, running: Duration) {
    let flapping = async {
        loop {
            Misbehaviour::Pause.during(cluster, machine, cluster.sleep(frozen)).await;
            cluster.sleep(running).await;
        }
    };
    race(cluster.sleep(WATCHED), flapping).await;
}

#[test]
fn a_sequencer_that_flaps_is_replaced_after_others_have_frozen_in_turns() {
    stage(Scenario::calm(5), async |cluster, story| {
        freeze_in_turns(cluster, story).await;
        story.demand_progress(flap(cluster, &front(cluster, story))).await.unwrap();
    });
}

#[test]
fn a_controller_that_flaps_holds_up_no_recovery_after_others_have_frozen_in_turns() {
    stage(Scenario::calm(5), async |cluster, story| {
        freeze_in_turns(cluster, story).await;
        let (controller, front) = (controller(cluster, story), front(cluster, story));
        if front.id != controller.id {
            cluster.cut_power(&front);
        }
        story.demand_progress(flap(cluster, &controller)).await.unwrap();
    });
}

/// Each has a rhythm of its own, with freezes up to just under the longest timeout.
#[test]
fn any_two_machines_may_flap_after_others_have_frozen_in_turns() {
    stage(Scenario::calm(5), async |cluster, story| {
        freeze_in_turns(cluster, story).await;
        let (rng, mut victims) = (cluster.rng.fork(), logs(cluster, story));
        victims.truncate(1);
        victims.extend([controller(cluster, story), front(cluster, story)]);
        let mut victims = rng.sample(victims, 2);
        victims.dedup_by_key(|machine| machine.id);
        let flapping = victims.iter().map(|machine| {
            let frozen = rng.pick(&[rng.millis(300.0, 2900.0), SECOND * 29 / 10]);
            flap_at(cluster, machine, frozen, rng.millis(1.0, 2000.0))
        });
        story.demand_progress(join_all(flapping)).await.unwrap();
    });
}

#[test]
fn status_names_a_machine_that_flaps_after_others_have_frozen_in_turns() {
    stage(Scenario::calm(5), async |cluster, story| {
        freeze_in_turns(cluster, story).await;
        let controller = controller(cluster, story);
        let victim = cluster.machines().into_iter().rfind(|it| it.id != controller.id).unwrap();
        let named = async {
            let expected = (victim.nodes[0].address.clone(), Problem::Stalls);
            while !problems(story).await.contains(&expected) {}
        };
        let watch = story.within(10 * SECOND, "name a starved machine", named);
        race(watch, flap(cluster, &victim).map(Ok)).await.unwrap();
    });
}

#[test]
fn two_slow_disks_stop_no_commits_after_others_have_frozen_in_turns() {
    stage(Scenario::calm(5), async |cluster, story| {
        freeze_in_turns(cluster, story).await;
        for machine in &logs(cluster, story)[..2] {
            machine.nodes[0].drive.borrow().set_trouble(Some(DiskTrouble::Slow(3 * SECOND)));
        }
        story.demand_progress(cluster.sleep(WATCHED)).await.unwrap();
    });
}

/// A firewall closes the only proxy's port. Its own connections, and so its heartbeats, go on.
fn play_a_proxy_that_cannot_be_dialled(beside_a_lossy_log: bool) {
    stage(Scenario::calm(7), async move |cluster, story| {
        freeze_together(cluster, story).await;
        let (controller, front) = (controller(cluster, story), front(cluster, story));
        if beside_a_lossy_log {
            let log = logs(cluster, story).into_iter().find(|it| it.id != controller.id).unwrap();
            let others = cluster.machines().into_iter().map(|it| it.id);
            cluster.network.lose_packets(&links_between(&log, others), 3);
        }
        let firewall = async {
            cluster.sleep(5 * SECOND).await;
            let machines = cluster.network.machines().into_iter();
            let inward = Vec::from_iter(machines.map(|from| Link { from, to: front.id }));
            cluster.network.bar_dials(&inward, Barrier::Drop);
            cluster.network.reset_connections_to(front.id);
            cluster.sleep(WATCHED).await;
        };
        story.demand_progress(firewall).await.unwrap();
    });
}

#[test]
fn roles_leave_a_proxy_that_cannot_be_dialled() {
    play_a_proxy_that_cannot_be_dialled(false);
}

#[test]
fn roles_leave_a_proxy_that_cannot_be_dialled_although_a_log_has_a_problem_too() {
    play_a_proxy_that_cannot_be_dialled(true);
}

#[test]
fn a_bad_disk_does_not_count_although_the_timeout_has_grown() {
    for delay in [2 * SECOND, 3600 * SECOND] {
        stage(Scenario::calm(5), async move |cluster, story| {
            freeze_together(cluster, story).await;
            let (logs, mut machines) = (logs(cluster, story), cluster.machines());
            machines.retain(|machine| logs.iter().all(|log| log.id != machine.id));
            machines[0].nodes[0].drive.borrow().set_trouble(Some(DiskTrouble::Slow(delay)));
            cluster.sleep(8 * SECOND).await;
            let status = status(story).await;
            assert!(status.failure_timeout > 2 * SECOND, "the timeout has shrunk again");
            assert_eq!(status.failures_survivable, 1, "beside a disk that takes {delay:?}");
        });
    }
}

/// When the controller takes a machine for down depends on the machine's roles.
#[test]
fn a_silent_machine_does_not_count_although_the_timeout_has_grown() {
    for victim in 0..4 {
        stage(Scenario::calm(5), async move |cluster, story| {
            freeze_together(cluster, story).await;
            let (spared, mut machines) = (controller(cluster, story), cluster.machines());
            machines.retain(|machine| machine.id != spared.id);
            cluster.cut_power(&machines[victim]);
            cluster.sleep(2 * SECOND).await;
            let survivable = status(story).await.failures_survivable;
            assert_eq!(survivable, 1, "beside a machine that has been silent for two seconds");
        });
    }
}

#[test]
fn a_machine_with_slow_links_loses_its_roles_after_others_have_frozen() {
    stage(Scenario::calm(5), async |cluster, story| {
        freeze_in_turns(cluster, story).await;
        let (slow, others) = (front(cluster, story), cluster.network.machines());
        cluster.network.slow_down(&links_between(&slow, others), SECOND * 4 / 10);
        cluster.sleep(8 * SECOND).await;
        assert_ne!(front(cluster, story).name, slow.name);
    });
}

#[test]
fn a_recovery_does_not_wait_for_a_new_log_by_a_timeout_that_has_shrunk_since() {
    let incident = async |cluster: &Rc<Cluster>, story: &Story| {
        freeze_in_turns(cluster, story).await;
        let (front, controller) = (front(cluster, story), controller(cluster, story));
        let is_other = |it: &Rc<Machine>| ![&front.name, &controller.name].contains(&&it.name);
        let other = logs(cluster, story).into_iter().find(is_other).unwrap();
        // It freezes just before the recovery chooses it.
        let second = async {
            cluster.sleep(SECOND * 28 / 10).await;
            Misbehaviour::Pause.during(cluster, &other, story.commit()).await;
        };
        let began = cluster.timeline().now();
        Misbehaviour::Pause.during(cluster, &front, second).await;
        let pause = cluster.timeline().now() - began;
        assert!(pause < 5 * SECOND, "commits paused for {pause:?}");
    };
    play_in_parallel(0..10, |seed| stage_at_length_on(seed, Scenario::calm(5), incident));
}

#[test]
fn a_controller_that_stalls_as_most_machines_do_is_not_taken_for_down() {
    stage(Scenario::calm(5), async |cluster, story| {
        freeze_together(cluster, story).await;
        cluster.sleep(6 * SECOND).await;
        let before = story.operator.generation();
        Misbehaviour::Pause
            .during(cluster, &controller(cluster, story), cluster.sleep(FREEZE))
            .await;
        story.commit().await;
        assert_eq!(story.operator.generation(), before, "{:?}", status(story).await.recoveries);
    });
}

/// Known issue: grown-timeout-returns-at-once.
#[test]
#[should_panic(expected = "commits paused for")]
fn a_sequencer_that_freezes_just_after_an_election_does_not_get_the_grown_timeout() {
    stage(Scenario::calm(5), async |cluster, story| {
        freeze_in_turns(cluster, story).await;
        cluster.sleep(6 * SECOND).await;
        assert!(status(story).await.failure_timeout > 2 * SECOND, "the timeout has shrunk again");
        cluster.take_down(&controller(cluster, story).nodes[0]);
        cluster.sleep(3 * SECOND / 2).await;
        story.commit().await;
        let began = cluster.timeline().now();
        Misbehaviour::Pause.during(cluster, &front(cluster, story), story.commit()).await;
        let pause = cluster.timeline().now() - began;
        assert!(pause < 2 * SECOND, "commits paused for {pause:?}");
    });
}
