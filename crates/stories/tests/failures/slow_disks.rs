//! Disks that are slow, or hang.

use std::time::Duration;

use ledgerline_client::Transaction;
use ledgerline_protocol::{
    Process, limits::VALUE_BYTES_MAX, messages::control::Configure, status::NodeClass,
};
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::Cluster,
    run::run,
    scenario::Scenario,
    story::Story,
    world::{DiskTrouble, Latency},
};
use ledgerline_stories::{SECOND, seed, stage};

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

        let queues = sound.handle().unwrap().observe().await.unwrap().metrics.queues;
        let cached = queues["log_cached_bytes"] as usize;
        // The generation's own copy, and the last attempt's.
        assert_eq!(cached / TAIL_BYTES, 2);
    });
}

fn logs(story: &Story) -> Vec<Process> {
    let view = story.operator.database.view().get().unwrap();
    view.cluster_state.generation.as_ref().unwrap().logs.teams[0].clone()
}

fn slow_down(cluster: &Cluster, log: &Process, delay: Option<Duration>) {
    let node = &cluster.machine_at(&log.address).unwrap().nodes[0];
    node.drive.borrow().set_trouble(delay.map(DiskTrouble::Slow));
}

async fn cause_two_false_alarms(cluster: &Cluster, story: &Story) {
    for _ in 0..2 {
        let controller = story.operator.database.view().get().unwrap().controller.clone();
        let log = logs(story).into_iter().find(|log| Some(&log.address) != controller.as_ref());
        let process =
            cluster.machine_at(&log.unwrap().address).unwrap().nodes[0].process().unwrap();
        process.pause();
        cluster.sleep(Duration::from_millis(600)).await;
        process.resume();
        cluster.sleep(4 * SECOND).await;
    }
}

#[test]
fn one_slow_log_delays_nobody_and_is_replaced_only_if_it_stays_slow() {
    const DELAY: Duration = Duration::from_millis(50);
    const RECOVERY_PAUSE_MAX: Duration = Duration::from_millis(100);
    for (machines, place) in (0..3).flat_map(|place| [(6, place), (5, place)]) {
        stage(Scenario::calm(machines), async move |cluster, story| {
            cause_two_false_alarms(cluster, story).await;
            let work = async {
                loop {
                    let (began, generation) =
                        (cluster.timeline().now(), story.operator.generation());
                    story.commit().await;
                    let took = cluster.timeline().now() - began;
                    let has_recovered = story.operator.generation() > generation;
                    let limit = if has_recovered { RECOVERY_PAUSE_MAX } else { DELAY / 2 };
                    assert!(took < limit, "a commit took {took:?}");
                    cluster.sleep(DELAY).await;
                }
            };
            let before = story.operator.generation();
            let trouble = async {
                for log in &logs(story)[..3] {
                    slow_down(cluster, log, Some(DELAY));
                    cluster.sleep(4 * SECOND).await;
                    slow_down(cluster, log, None);
                    cluster.sleep(SECOND).await;
                }
                let slow = logs(story)[place].clone();
                slow_down(cluster, &slow, Some(DELAY));
                cluster.sleep(25 * SECOND).await;
                assert_eq!(story.operator.generation(), before);
                cluster.sleep(7 * SECOND).await;
                assert!(!logs(story).contains(&slow));
                assert_eq!(story.operator.generation(), before + 1);
            };
            race(trouble, work).await;
        });
    }
}

#[test]
fn a_second_somewhat_slow_log_is_replaced_too() {
    let mut scenario = Scenario::calm(10);
    scenario.machines.fill(vec![NodeClass::Storage]);
    scenario.machines[..7].fill(vec![NodeClass::Pipeline]);
    scenario.hardware.disk = Latency::steady(Duration::from_millis(5));
    let report = run(seed(), scenario, async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        cluster.sleep(3 * SECOND).await;
        let before = story.operator.generation();
        for recoveries in 1..=2 {
            let slow = logs(&story)[0].clone();
            slow_down(&cluster, &slow, Some(Duration::from_millis(30)));
            // Its quickest writes are punctual, and each of those makes up for a late one.
            cluster.sleep(50 * SECOND).await;
            assert!(!logs(&story).contains(&slow));
            assert_eq!(story.operator.generation(), before + recoveries);
        }
        Ok(())
    });
    assert_eq!(report.violation, None);
}

/// Then the load is to blame, and roles would fare no better elsewhere.
#[test]
fn slow_logs_are_put_up_with_once_many_machines_have_been_slow() {
    let mut scenario = Scenario::calm(10);
    scenario.hardware.disk = Latency::steady(Duration::from_millis(5));
    stage(scenario, async move |cluster, story| {
        let before = story.operator.generation();
        for _ in 0..2 {
            let delay = Some(Duration::from_millis(50));
            logs(story)[..2].iter().for_each(|log| slow_down(cluster, log, delay));
            cluster.sleep(5 * SECOND).await;
            assert_eq!(story.operator.generation(), before + 1);
        }
    });
}

#[test]
fn false_alarms_do_not_keep_slow_logs_that_commits_wait_for_in_their_places() {
    for (machines, place, limit) in (0..3).flat_map(|place| [(6, place, 2), (5, place, 5)]) {
        stage(Scenario::calm(machines), async move |cluster, story| {
            let work = async {
                loop {
                    story.commit().await;
                }
            };
            let trouble = async {
                cause_two_false_alarms(cluster, story).await;
                let slow = logs(story)[place..place + 2].to_vec();
                slow.iter().for_each(|log| slow_down(cluster, log, Some(SECOND / 20)));
                cluster.sleep(limit * SECOND).await;
                assert!(slow.iter().all(|log| !logs(story).contains(log)));
            };
            race(trouble, work).await;
        });
    }
}

#[test]
fn slow_logs_are_put_up_with_no_longer_than_the_probation_of_those_that_are_well_again() {
    let mut scenario = Scenario::calm(10);
    scenario.hardware.disk = Latency::steady(Duration::from_millis(5));
    stage(scenario, async move |cluster, story| {
        let delay = Some(Duration::from_millis(50));
        let first = logs(story)[..2].to_vec();
        first.iter().for_each(|log| slow_down(cluster, log, delay));
        cluster.sleep(5 * SECOND).await;
        first.iter().for_each(|log| slow_down(cluster, log, None));

        let second = logs(story)[..2].to_vec();
        second.iter().for_each(|log| slow_down(cluster, log, delay));
        cluster.sleep(20 * SECOND).await;
        assert!(second.iter().all(|log| !logs(story).contains(log)));
    });
}
