//! Status during a rolling upgrade that is not finalized. The next release is played by nodes that
//! claim one more protocol version.

use std::rc::Rc;

use ledgerline_client::{Options, Transaction, admin};
use ledgerline_protocol::{
    Process, ProtocolRange, Trust,
    limits::VALUE_BYTES_MAX,
    messages::control::Configure,
    status::{
        NodeClass,
        health::{has_damaged_log, is_healthy},
    },
};
use ledgerline_runtime::race;
use ledgerline_server::memory::roles_bytes;

use ledgerline_sim::{
    cluster::{Cluster, Node},
    faults::Misbehaviour,
    run::run,
    scenario::Scenario,
    story::Story,
    world::{DiskTrouble, Link},
};
use ledgerline_stories::{
    SECOND, application,
    inspect::{controller, machine_at, status, view},
    large_commits::{commit_through_many_proxies, most_staged_during, small_machines},
    seed,
};

use super::margins::{node_of, storage_machines};

const OLD: ProtocolRange = ProtocolRange::OWN;
const NEW: ProtocolRange = ProtocolRange { oldest: OLD.newest, newest: OLD.newest + 1 };

/// Plays `incident` on a cluster whose nodes all run the old release.
fn stage(scenario: Scenario, incident: impl AsyncFnOnce(&Rc<Cluster>, &Story) + 'static) {
    let report = run(seed(), scenario, async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        story.within(400 * SECOND, "get through the incident", incident(&cluster, &story)).await?;
        assert_eq!(view(&story).cluster_state.cluster_version, OLD.newest);
        Ok(())
    });
    assert_eq!(report.violation, None);
}

async fn install(cluster: &Cluster, node: &Node, protocols: ProtocolRange) {
    node.protocols.set(protocols);
    node.leave();
    cluster.sleep(3 * SECOND).await;
}

fn logs(story: &Story) -> Vec<Process> {
    view(story).cluster_state.generation.as_ref().unwrap().logs.teams[0].clone()
}

async fn upgrade(cluster: &Cluster) {
    for node in &cluster.nodes() {
        install(cluster, node, NEW).await;
    }
}

async fn hold_a_commit(cluster: &Cluster, story: &Story) {
    let database = application(cluster);
    let saved = database.run(|tx| tx.read_version()).await.unwrap();
    database.hold_changes("reader", saved).await.unwrap();
    story.commit().await;
}

async fn check_soon_healthy(story: &Story) {
    let healthy = async { while !is_healthy(&status(story).await) {} };
    story.within(15 * SECOND, "let the next machine be restarted", healthy).await.unwrap();
}

#[test]
fn a_sound_cluster_is_healthy_after_each_step_of_an_upgrade_and_of_a_rollback() {
    stage(Scenario::calm(5), async |cluster, story| {
        for protocols in [NEW, OLD] {
            for node in cluster.nodes() {
                install(cluster, &node, protocols).await;
                check_soon_healthy(story).await;
            }
        }
    });
}

#[test]
fn a_reader_that_is_away_does_not_hold_up_an_upgrade() {
    stage(Scenario::calm(5), async |cluster, story| {
        hold_a_commit(cluster, story).await;
        for node in cluster.nodes() {
            install(cluster, &node, NEW).await;
            cluster.sleep(10 * SECOND).await;
            check_soon_healthy(story).await;
        }
    });
}

#[test]
fn a_reader_that_is_away_does_not_hold_up_a_rollback() {
    stage(Scenario::calm(6), async |cluster, story| {
        hold_a_commit(cluster, story).await;
        upgrade(cluster).await;
        cluster.sleep(30 * SECOND).await;
        let (last, mut machines) = (controller(cluster, story), cluster.machines());
        machines.retain(|machine| machine.id != last.id);
        for machine in machines {
            install(cluster, &machine.nodes[0], OLD).await;
            cluster.sleep(10 * SECOND).await;
            check_soon_healthy(story).await;
        }
    });
}

/// The one machine of five that is no log runs a release that speaks `protocols`.
fn count_a_spare_with_a_bad_disk(protocols: ProtocolRange) {
    stage(Scenario::calm(5), async move |cluster, story| {
        upgrade(cluster).await;
        let spare = loop {
            cluster.sleep(30 * SECOND).await;
            let logs = logs(story);
            let is_spare = |node: &Rc<Node>| logs.iter().all(|log| log.address != node.address);
            let spare = cluster.nodes().into_iter().find(is_spare).unwrap();
            if spare.protocols.get() == protocols {
                break spare;
            }
            install(cluster, &spare, protocols).await;
        };
        assert_eq!(status(story).await.failures_survivable, 2);
        spare.drive.borrow().set_trouble(Some(DiskTrouble::Slow(SECOND * 3 / 2)));
        cluster.sleep(10 * SECOND).await;
        assert_eq!(status(story).await.failures_survivable, 1, "beside a disk that crawls");
    });
}

#[test]
fn a_spare_with_a_bad_disk_does_not_count_once_it_is_upgraded() {
    count_a_spare_with_a_bad_disk(NEW);
}

#[test]
fn a_spare_with_a_bad_disk_does_not_count_before_it_is_upgraded() {
    count_a_spare_with_a_bad_disk(OLD);
}

/// Upgrades one coordinator, which is not the controller.
async fn upgrade_a_coordinator(cluster: &Cluster, story: &Story) -> Rc<Node> {
    let (controller, mut others) = (controller(cluster, story), cluster.machines());
    others.retain(|machine| machine.id != controller.id);
    let node = others[cluster.rng.below(others.len())].nodes[0].clone();
    install(cluster, &node, NEW).await;
    node
}

#[test]
fn a_spare_with_a_bad_disk_does_not_count_once_any_coordinator_is_upgraded() {
    stage(Scenario::calm(5), async |cluster, story| {
        upgrade_a_coordinator(cluster, story).await;
        cluster.sleep(30 * SECOND).await;
        let logs = logs(story);
        let is_spare = |node: &Rc<Node>| logs.iter().all(|log| log.address != node.address);
        let spare = cluster.nodes().into_iter().find(is_spare).unwrap();
        assert_eq!(status(story).await.failures_survivable, 2);
        spare.drive.borrow().set_trouble(Some(DiskTrouble::Slow(SECOND * 3 / 2)));
        cluster.sleep(10 * SECOND).await;
        assert_eq!(status(story).await.failures_survivable, 1);
    });
}

#[test]
fn an_upgraded_coordinator_that_keeps_freezing_does_not_stop_commits() {
    stage(Scenario::calm(5), async |cluster, story| {
        let node = upgrade_a_coordinator(cluster, story).await;
        let machine = machine_at(cluster, &node.address);
        for _ in 0..40 {
            let commit = story.within(10 * SECOND, "commit", story.commit());
            let freeze = Misbehaviour::Pause.during(cluster, &machine, cluster.sleep(2 * SECOND));
            futures::join!(freeze, commit).1.unwrap();
            cluster.sleep(cluster.rng.millis(2000.0, 6000.0)).await;
        }
    });
}

#[test]
fn a_spare_with_a_bad_disk_does_not_count_before_any_coordinator_is_upgraded() {
    stage(Scenario::calm(5), async |cluster, story| {
        let logs = logs(story);
        let is_spare = |node: &Rc<Node>| logs.iter().all(|log| log.address != node.address);
        let spare = cluster.nodes().into_iter().find(is_spare).unwrap();
        assert_eq!(status(story).await.failures_survivable, 2);
        spare.drive.borrow().set_trouble(Some(DiskTrouble::Slow(SECOND * 3 / 2)));
        cluster.sleep(10 * SECOND).await;
        assert_eq!(status(story).await.failures_survivable, 1, "under an old controller");
    });
}

/// The coordinators are five upgraded machines for storage. `incident` gets the four logs, which are old.
fn stage_old_logs(incident: impl AsyncFnOnce(&Rc<Cluster>, &Story, Vec<Rc<Node>>) + 'static) {
    stage_old_logs_beside(storage_machines(), incident);
}

fn stage_old_logs_beside(
    mut scenario: Scenario,
    incident: impl AsyncFnOnce(&Rc<Cluster>, &Story, Vec<Rc<Node>>) + 'static,
) {
    scenario.settings.memory_bytes = roles_bytes(128 << 20);
    stage(scenario, async |cluster, story| {
        upgrade(cluster).await;
        for _ in 0..10 {
            cluster.add_machine(&[NodeClass::Pipeline]);
        }
        cluster.sleep(40 * SECOND).await;
        let logs = Vec::from_iter(logs(story).iter().map(|log| node_of(cluster, log)));
        assert!(logs.iter().all(|log| log.protocols.get() == OLD));
        assert_eq!(status(story).await.failures_survivable, 2);
        incident(cluster, story, logs).await;
    });
}

async fn restart(cluster: &Rc<Cluster>, node: &Rc<Node>) {
    cluster.take_down(node);
    cluster.bring_up(node);
    cluster.sleep(30 * SECOND).await;
}

/// More than a log keeps in memory.
async fn commit_much(cluster: &Cluster) {
    let database = application(cluster);
    for row in 0..200 {
        let fill = async |transaction: Transaction| {
            transaction.set([row], vec![1; VALUE_BYTES_MAX]);
            Ok(())
        };
        database.run(fill).await.unwrap();
    }
}

/// Folders of 3cd6cf4 have no samples, so after a power cut nobody knows how far the logs were trimmed.
#[test]
fn batches_that_old_logs_trimmed_before_a_power_cut_do_not_hold_up_an_upgrade() {
    let mut scenario = storage_machines();
    scenario.settings.log_segment_bytes = 32 << 10;
    stage_old_logs_beside(scenario, async |cluster, story, _| {
        cluster.sleep(60 * SECOND).await;
        hold_a_commit(cluster, story).await;
        cluster.sleep(60 * SECOND).await;
        forget_trim_samples(cluster).await;
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(15 * SECOND).await;
        check_soon_healthy(story).await;
    });
}

/// The logs remember a trim point that the new controller never hears of.
#[test]
fn old_logs_that_have_trimmed_more_than_the_controller_knows_do_not_hold_up_an_upgrade() {
    stage_old_logs(async |cluster, story, logs| {
        cluster.sleep(60 * SECOND).await;
        hold_a_commit(cluster, story).await;
        cluster.sleep(60 * SECOND).await;
        forget_trim_samples(cluster).await;
        let coordinators = &cluster.machines()[..5];
        coordinators.iter().for_each(|machine| cluster.cut_power(machine));
        coordinators.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(15 * SECOND).await;
        assert_eq!(status(story).await.distribution.unwrap().trim.0, 0);
        for log in &logs[..2] {
            restart(cluster, log).await;
            check_soon_healthy(story).await;
        }
    });
}

/// As in folders of 3cd6cf4.
pub(super) async fn forget_trim_samples(cluster: &Cluster) {
    let node = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
    let forget = async |tx: Transaction| {
        tx.clear(b"\xff/trim-samples");
        Ok(())
    };
    node.with_options(Options::system()).run(forget).await.unwrap();
}

/// Every node has been upgraded. `before_cut` runs when a hold has stood for three minutes.
fn cut_power_under_a_hold(before_cut: impl AsyncFnOnce(&Cluster) + 'static) {
    let mut scenario = Scenario::calm(5);
    scenario.settings.log_segment_bytes = 32 << 10;
    stage(scenario, async |cluster, story| {
        upgrade(cluster).await;
        cluster.sleep(90 * SECOND).await;
        hold_a_commit(cluster, story).await;
        cluster.sleep(180 * SECOND).await;
        assert!(is_healthy(&status(story).await));
        before_cut(cluster).await;
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(60 * SECOND).await;
        let status = status(story).await;
        assert!(status.available);
        assert_eq!(status.failures_survivable, 2, "trimmed batches count as lost");
    });
}

#[test]
fn a_power_cut_under_an_old_hold_does_not_set_the_trim_point_back() {
    cut_power_under_a_hold(async |_| {});
}

#[test]
fn a_power_cut_under_a_hold_from_before_the_upgrade_leaves_the_logs_whole() {
    cut_power_under_a_hold(forget_trim_samples);
}

/// The controller remembers how far the logs were trimmed, but the next distributor has no samples.
#[test]
fn batches_that_were_trimmed_before_a_hold_are_no_damage_after_an_upgrade() {
    let mut scenario = Scenario::calm(5);
    scenario.settings.log_segment_bytes = 32 << 10;
    stage(scenario, async |cluster, story| {
        cluster.sleep(90 * SECOND).await;
        hold_a_commit(cluster, story).await;
        cluster.sleep(90 * SECOND).await;
        for node in cluster.nodes() {
            forget_trim_samples(cluster).await;
            install(cluster, &node, NEW).await;
            cluster.sleep(10 * SECOND).await;
        }
        let status = status(story).await;
        assert!(is_healthy(&status));
        assert!(!status.nodes.iter().any(|node| has_damaged_log(&status, node)));
    });
}

/// Two logs lack different batches.
#[test]
fn batches_that_old_logs_have_skipped_do_not_hold_up_an_upgrade() {
    stage_old_logs(async |cluster, story, logs| {
        hold_a_commit(cluster, story).await;
        let generation = story.operator.generation();
        logs[0].drive.borrow().set_trouble(Some(DiskTrouble::Slow(SECOND / 2)));
        commit_much(cluster).await;
        logs[0].drive.borrow().set_trouble(None);
        cluster.sleep(SECOND).await;
        assert_eq!(story.operator.generation(), generation);
        logs[1].drive.borrow().set_trouble(Some(DiskTrouble::Slow(SECOND)));
        story.commit().await;
        story.commit().await;
        cluster.take_down(&logs[1]);
        logs[1].drive.borrow().set_trouble(None);
        logs[1].protocols.set(NEW);
        cluster.bring_up(&logs[1]);
        cluster.sleep(70 * SECOND).await;
        check_soon_healthy(story).await;
        restart(cluster, &logs[0]).await;
        check_soon_healthy(story).await;
    });
}

#[test]
fn an_old_spare_counts_again_when_its_disk_has_stopped_hanging_or_failing() {
    for trouble in [DiskTrouble::Slow(20 * SECOND), DiskTrouble::Failing(1.0)] {
        stage_old_logs(async move |cluster, story, _| {
            let idle = status(story).await.nodes.into_iter().find(|node| node.roles.is_empty());
            let spare = node_of(cluster, &idle.unwrap().info.process);
            spare.drive.borrow().set_trouble(Some(trouble));
            cluster.sleep(6 * SECOND).await;
            assert!(!is_healthy(&status(story).await), "{trouble:?}");
            spare.drive.borrow().set_trouble(None);
            cluster.sleep(20 * SECOND).await;
            check_soon_healthy(story).await;
        });
    }
}

#[test]
fn logs_that_are_upgraded_say_whether_they_are_damaged() {
    stage(Scenario::calm(5), async |cluster, story| {
        upgrade(cluster).await;
        cluster.sleep(10 * SECOND).await;
        let nodes = status(story).await.nodes;
        assert!(nodes.iter().all(|node| node.report.log_lacks_through.is_some()));
    });
}

#[test]
fn a_machine_that_died_before_the_upgrade_is_remembered_and_keeps_it_from_being_finalized() {
    let mut scenario = Scenario::calm(12);
    scenario.machines[5..].fill(vec![NodeClass::Storage]);
    stage(scenario, async |cluster, story| {
        cluster.sleep(10 * SECOND).await;
        let idle = status(story).await.nodes.into_iter().rfind(|node| node.roles.is_empty());
        let dead = machine_at(cluster, &idle.unwrap().info.process.address);
        cluster.cut_power(&dead);
        cluster.sleep(5 * SECOND).await;
        let node = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);

        let others = Vec::from_iter(cluster.machines().into_iter().filter(|it| it.id != dead.id));
        for machine in &others {
            install(cluster, &machine.nodes[0], NEW).await;
        }
        others.iter().for_each(|machine| cluster.cut_power(machine));
        others.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(15 * SECOND).await;
        assert_eq!(status(story).await.unheard, [dead.nodes[0].address.clone()]);
        let finalized =
            admin::configure(node.rpc(), &cluster.file(), Configure::Finalize(NEW.newest)).await;
        assert!(finalized.unwrap_err().to_string().contains("is down"));
    });
}

#[test]
fn a_coordinator_may_move_in_a_power_cut_once_all_nodes_are_upgraded() {
    stage(Scenario::calm(5), async |cluster, story| {
        upgrade(cluster).await;
        let (old, new) = (cluster.machines(), cluster.add_machine(&[NodeClass::Any]));
        old.iter().chain([&new]).for_each(|machine| cluster.cut_power(machine));
        new.nodes[0].drive.borrow_mut().restore(&old[0].nodes[0].drive.borrow().image());
        old[1..].iter().chain([&new]).for_each(|machine| cluster.restore_power(machine));
        let database = application(cluster);
        let read = database.run(|tx: Transaction| tx.get("key"));
        story.within(15 * SECOND, "serve again", read).await.unwrap().unwrap();
    });
}

#[test]
fn the_old_address_of_a_node_that_has_moved_stays_forgotten_under_later_controllers() {
    for is_controller_new in [false, true] {
        let mut scenario = Scenario::calm(8);
        scenario.machines[5..].fill(vec![NodeClass::Storage]);
        stage(scenario, async move |cluster, story| {
            upgrade(cluster).await;
            cluster.sleep(10 * SECOND).await;
            let restart_controller = async || {
                install(cluster, &controller(cluster, story).nodes[0], NEW).await;
                cluster.sleep(10 * SECOND).await;
            };
            let coordinators = view(story).cluster_state.coordinators.clone();
            let is_plain = |it: &Rc<Node>| coordinators.addresses().all(|at| *at != it.address);
            let old = cluster.nodes().into_iter().rfind(is_plain).unwrap();
            cluster.cut_power(&machine_at(cluster, &old.address));
            cluster.sleep(5 * SECOND).await;
            if is_controller_new {
                restart_controller().await;
            }
            let new = cluster.add_machine(&[old.class]);
            cluster.cut_power(&new);
            new.nodes[0].drive.borrow_mut().restore(&old.drive.borrow().image());
            cluster.restore_power(&new);
            cluster.sleep(60 * SECOND).await;
            assert_eq!(status(story).await.missing, []);
            restart_controller().await;
            assert_eq!(status(story).await.missing, [], "under the next controller");
        });
    }
}

#[test]
fn the_largest_commits_through_many_proxies_cause_no_recovery_before_the_upgrade_is_finalized() {
    stage(small_machines(16), async |cluster, story| {
        let commit = (95, 0, 100_000);
        commit_through_many_proxies(cluster, story, (8, 16, 1_250_000_000), commit).await;
    });
}

/// Two slow logs keep the payloads from being ordered, so the other two hold them all at once.
#[test]
fn the_payloads_of_many_proxies_fit_in_a_small_node_before_and_after_the_nodes_are_upgraded() {
    for is_upgraded in [false, true] {
        let mut scenario = small_machines(20);
        // What the roles share of 256 MiB.
        scenario.settings.memory_bytes = 155 << 20;
        stage(scenario, async move |cluster, story| {
            if is_upgraded {
                upgrade(cluster).await;
            }
            assert!(story.operator.configure(Configure::Proxies(Some(16))).await);
            cluster.sleep(6 * SECOND).await;
            for log in &logs(story)[..2] {
                let to = machine_at(cluster, &log.address).id;
                let links = cluster.machines().into_iter().map(|from| Link { from: from.id, to });
                cluster.network.trickle(&Vec::from_iter(links), 1_000_000);
            }
            let (load, commit) = ((16, 16, 1_250_000_000), (95, 0, 100_000));
            let commits = commit_through_many_proxies(cluster, story, load, commit);
            // The commits begin after six seconds.
            let most = most_staged_during(cluster, race(commits, cluster.sleep(7 * SECOND))).await;
            assert!(most < 40_000_000, "a log held {most} bytes, which is more than its room");
        });
    }
}

/// The hold is tried at every batch between two samples, several times over.
#[test]
fn logs_that_have_trimmed_all_that_they_may_are_not_damaged() {
    for phase in 0..20 {
        let mut scenario = storage_machines();
        scenario.settings.log_segment_bytes = 32 << 10;
        stage(scenario, async move |cluster, story| {
            let logs = Vec::from_iter((0..5).map(|_| cluster.add_machine(&[NodeClass::Pipeline])));
            upgrade(cluster).await;
            cluster.sleep(40 * SECOND + phase * SECOND / 4).await;
            let database = application(cluster);
            let saved = database.run(|tx| tx.read_version()).await.unwrap();
            cluster.sleep(5 * SECOND).await;
            database.hold_changes("reader", saved).await.unwrap();
            cluster.sleep(60 * SECOND).await;
            for machines in [&logs, &cluster.machines()[..5]] {
                forget_trim_samples(cluster).await;
                machines.iter().for_each(|machine| cluster.cut_power(machine));
                machines.iter().for_each(|machine| cluster.restore_power(machine));
                cluster.sleep(30 * SECOND).await;
            }
            let status = status(story).await;
            let is_any_damaged = status.nodes.iter().any(|node| has_damaged_log(&status, node));
            assert!(!is_any_damaged, "trimmed batches count as damage");
        });
    }
}
