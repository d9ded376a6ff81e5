//! Taking status at its word: whatever it says can be removed or lost, is.

use std::{rc::Rc, time::Duration};

use ledgerline_backup::job;
use ledgerline_client::{ChangeFeedError, Database, Transaction};
use ledgerline_protocol::{
    BatchNumber, CommitId, KeyRange, Process, Trust, Version, Zone,
    limits::VALUE_BYTES_MAX,
    messages::{
        control::{Configure, GetStatus},
        log::FetchBatch,
        proxy::{Resolution, ResolveCommits},
    },
    status::{NodeClass, health::is_healthy},
};
use ledgerline_server::memory::roles_bytes;

use ledgerline_sim::{
    backup::BackupDrill,
    cluster::{Cluster, Machine, Node},
    run::run,
    scenario::Scenario,
    story::Story,
    world::{BucketTrouble, DiskImage, DiskTrouble},
};
use ledgerline_stories::{
    SECOND, application,
    inspect::{controller, has_pipeline_role, machine_at, status, view},
    seed, stage, stage_at_length,
};

pub(super) fn logs(story: &Story) -> Vec<Process> {
    view(story).cluster_state.generation.as_ref().unwrap().logs.teams[0].clone()
}

pub(super) fn node_of(cluster: &Cluster, process: &Process) -> Rc<Node> {
    machine_at(cluster, &process.address).nodes[0].clone()
}

pub(super) async fn exclude(story: &Story, processes: &[Process]) {
    let machines = processes.iter().map(|process| process.machine.clone()).collect();
    assert!(story.operator.configure(Configure::Exclude(machines)).await);
}

/// Places a hold, commits above it, and returns its version.
pub(super) async fn hold_a_commit(database: &Database, story: &Story) -> Version {
    let saved = database.run(|tx| tx.read_version()).await.unwrap();
    database.hold_changes("reader", saved).await.unwrap();
    story.commit().await;
    saved
}

async fn first_commit(database: &Database, saved: Version) -> Result<(), ChangeFeedError> {
    let mut feed = database.changes(KeyRange::USER, saved);
    while feed.next().await?.commits.is_empty() {}
    Ok(())
}

pub(super) fn storage_machines() -> Scenario {
    let mut scenario = Scenario::calm(5);
    scenario.machines.fill(vec![NodeClass::Storage]);
    scenario
}

pub(super) async fn add_pipeline_machines(cluster: &Rc<Cluster>, story: &Story, count: usize) {
    (0..count).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline]));
    cluster.sleep(10 * SECOND).await;
    story.heal().await.unwrap();
}

/// Excludes the logs' machines, and returns those that status calls safe to remove 20 s later.
pub(super) async fn drain_logs(cluster: &Cluster, story: &Story) -> Vec<Process> {
    let mut old = logs(story);
    exclude(story, &old).await;
    cluster.sleep(20 * SECOND).await;
    let safe = status(story).await.safe_to_remove;
    old.retain(|log| safe.contains(&log.machine));
    old
}

pub(super) fn destroy(cluster: &Rc<Cluster>, processes: &[Process]) {
    processes.iter().for_each(|it| cluster.destroy(&machine_at(cluster, &it.address)));
}

fn follow_a_held_feed_after_an_exclusion(are_removed: bool) {
    stage(storage_machines(), async move |cluster, story| {
        add_pipeline_machines(cluster, story, 10).await;
        let database = application(cluster);
        let saved = hold_a_commit(&database, story).await;
        let safe = drain_logs(cluster, story).await;
        destroy(cluster, if are_removed { &safe } else { &[] });

        database.hold_changes("reader", saved).await.expect("the hold is not broken");
        let answer = first_commit(&database, saved);
        story.within(25 * SECOND, "answer a held feed", answer).await.unwrap().unwrap();
    });
}

#[test]
fn a_held_feed_goes_on_from_excluded_logs() {
    follow_a_held_feed_after_an_exclusion(false);
}

#[test]
fn a_held_feed_goes_on_without_the_logs_that_are_safe_to_remove() {
    follow_a_held_feed_after_an_exclusion(true);
}

fn back_up_after_an_outage_and_an_exclusion(are_removed: bool) {
    let report = run(seed(), storage_machines(), async move |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        add_pipeline_machines(&cluster, &story, 10).await;
        let database = &story.operator.database;
        let backed_up = async || {
            let present = database.run(|tx| tx.read_version()).await.unwrap();
            loop {
                match job::status(database).await.unwrap().map(|status| status.progress) {
                    Some(progress) if progress.restorable_to() >= Some(present) => return progress,
                    _ => cluster.sleep(SECOND).await,
                }
            }
        };
        BackupDrill::new(&cluster, database).start().await;
        backed_up().await;
        cluster.bucket.set_trouble(Some(BucketTrouble::Refusing));
        for _ in 0..10 {
            story.commit().await;
            cluster.sleep(SECOND).await;
        }
        let safe = drain_logs(&cluster, &story).await;
        destroy(&cluster, if are_removed { &safe } else { &[] });
        cluster.bucket.set_trouble(None);
        let windows = story.within(Duration::from_mins(10), "back up", backed_up()).await?.windows;
        assert_eq!(windows.len(), 1, "an outage of 30 s has left a gap: {windows:?}");
        Ok(())
    });
    assert_eq!(report.violation, None);
}

#[test]
fn a_backup_catches_up_from_excluded_logs() {
    back_up_after_an_outage_and_an_exclusion(false);
}

#[test]
fn a_backup_catches_up_without_the_logs_that_are_safe_to_remove() {
    back_up_after_an_outage_and_an_exclusion(true);
}

/// Storage is 3 s behind, and a slow fourth log has skipped some batches. One of the other three
/// is struck, and then as many of the other two are destroyed as status says can be lost.
fn lose_what_status_allows_after(strike: fn(&Cluster, &Node)) {
    let mut scenario = storage_machines();
    scenario.settings.memory_bytes = roles_bytes(256 << 20);
    stage(scenario, async move |cluster, story| {
        let storage = cluster.nodes();
        let lag = |lag| storage.iter().for_each(|it| it.handle().unwrap().hold_storage_back(lag));
        add_pipeline_machines(cluster, story, 3).await;
        let (old, database) = (logs(story), application(cluster));
        let fourth = node_of(cluster, &old[3]);
        fourth.drive.borrow().set_trouble(Some(DiskTrouble::Slow(SECOND)));
        lag(3 * SECOND);
        for part in 0..150 {
            let fill = async |transaction: Transaction| {
                (0..2).for_each(|key| transaction.set([part, key], vec![0; VALUE_BYTES_MAX]));
                Ok(())
            };
            database.run(fill).await.unwrap();
        }
        strike(cluster, &node_of(cluster, &old[0]));
        fourth.drive.borrow().set_trouble(None);
        cluster.sleep(SECOND).await;

        let survivable = status(story).await.failures_survivable as usize;
        destroy(cluster, &old[1..][..survivable]);
        lag(Duration::ZERO);
        let read = database.run(|tx: Transaction| tx.get([149, 0]));
        let duty = format!("serve a read after losing the {survivable} that it could");
        story.within(40 * SECOND, &duty, read).await.unwrap().unwrap().unwrap();
    });
}

#[test]
fn a_retired_log_that_is_down_does_not_count_as_a_copy() {
    lose_what_status_allows_after(Cluster::take_down);
}

#[test]
fn a_retired_log_whose_disk_has_failed_does_not_count_as_a_copy() {
    lose_what_status_allows_after(|_, node| {
        node.drive.borrow().set_trouble(Some(DiskTrouble::Failing(1.0)));
    });
}

/// Storage is behind. Two logs find out that they have damaged batches, if `flips` is not zero.
/// Then as many of the other two are destroyed as status says can be lost.
fn lose_what_status_allows_after_flipping(flips: usize) {
    lose_what_status_allows_after_damage(flips, true);
}

fn lose_what_status_allows_after_damage(flips: usize, is_read: bool) {
    const ROWS: u8 = 200;
    let mut scenario = storage_machines();
    scenario.settings.memory_bytes = roles_bytes(128 << 20);
    stage(scenario, async move |cluster, story| {
        let storage = cluster.nodes();
        let lag =
            |by| storage.iter().flat_map(|it| it.handle()).for_each(|it| it.hold_storage_back(by));
        (0..3).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline]));
        cluster.sleep(10 * SECOND).await;
        story.heal().await.unwrap();
        let set = view(story).cluster_state.generation.as_ref().unwrap().logs.clone();
        let logs = Vec::from_iter(logs(story).iter().map(|log| machine_at(cluster, &log.address)));
        let database = application(cluster);
        let newest = async || {
            let nodes = status(story).await.nodes;
            nodes.iter().map(|node| node.report.watermark.number.0).max().unwrap()
        };
        let first = newest().await;
        lag(4 * SECOND);
        for row in 0..ROWS {
            let fill = async |transaction: Transaction| {
                transaction.set([row], vec![1; VALUE_BYTES_MAX]);
                Ok(())
            };
            database.run(fill).await.unwrap();
        }
        lag(30 * SECOND);

        // As a subscriber that is behind would, this has the logs read their disks.
        let node = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
        let last = newest().await;
        for log in logs[..2].iter().map(|machine| &machine.nodes[0]) {
            (0..flips).for_each(|_| log.drive.borrow().flip_bit());
            if !is_read {
                continue;
            }
            let mut damaged = 0;
            for number in (first..=last).map(BatchNumber) {
                let fetch = FetchBatch { generation: set.generation, number };
                damaged += node.rpc().call(&log.address, &fetch).await.unwrap().is_none() as u32;
            }
            assert_eq!(damaged > 0, flips > 0);
        }
        cluster.sleep(2 * SECOND).await;

        let survivable = status(story).await.failures_survivable as usize;
        logs[2..][..survivable].iter().for_each(|machine| cluster.destroy(machine));
        lag(Duration::ZERO);
        let read = database.run(|tx: Transaction| tx.get([ROWS - 1]));
        let duty = format!("serve a read after losing the {survivable} that it could");
        story.within(30 * SECOND, &duty, read).await.unwrap().unwrap().unwrap();
    });
}

#[test]
fn two_sound_logs_are_enough_for_storage_that_is_behind() {
    lose_what_status_allows_after_flipping(0);
}

#[test]
fn a_log_that_has_found_damage_does_not_count_as_a_copy() {
    lose_what_status_allows_after_flipping(600);
}

#[test]
fn a_log_with_damage_that_nobody_has_read_does_not_count_as_a_copy() {
    lose_what_status_allows_after_damage(600, false);
}

/// Of five machines one has a slow disk. Then as many others fail as status allows.
fn play_survivable_failures(delay: Duration) {
    stage(Scenario::calm(5), async move |cluster, story| {
        let logs = logs(story);
        node_of(cluster, &logs[0]).drive.borrow().set_trouble(Some(DiskTrouble::Slow(delay)));
        cluster.sleep(10 * SECOND).await;
        let survivable = status(story).await.failures_survivable as usize;
        for log in &logs[1..][..survivable] {
            cluster.cut_power(&cluster.machine_at(&log.address).unwrap());
        }
        story.demand_progress(cluster.sleep(30 * SECOND)).await.unwrap();
    });
}

#[test]
fn failures_that_status_calls_survivable_are_so_beside_a_somewhat_slow_disk() {
    play_survivable_failures(SECOND / 20);
}

#[test]
fn failures_that_status_calls_survivable_are_so_beside_a_very_slow_disk() {
    play_survivable_failures(3 * SECOND);
}

#[test]
fn failures_that_status_calls_survivable_are_so_beside_a_hung_disk() {
    play_survivable_failures(3600 * SECOND);
}

#[test]
fn excluded_logs_are_safe_to_remove_only_once_the_hold_has_moved_on() {
    stage_at_length(storage_machines(), async |cluster, story| {
        add_pipeline_machines(cluster, story, 10).await;
        let (database, old) = (application(cluster), logs(story));
        hold_a_commit(&database, story).await;
        exclude(story, &old).await;
        cluster.sleep(90 * SECOND).await;
        assert_eq!(status(story).await.safe_to_remove, []);
        database.release_changes("reader").await.unwrap();
        cluster.sleep(10 * SECOND).await;
        assert_eq!(status(story).await.safe_to_remove.len(), old.len());
    });
}

/// The logs of a held commit are destroyed one by one, for as long as status allows it.
#[test]
fn a_held_commit_survives_the_failures_that_status_calls_survivable() {
    for keeps_address in [false, true] {
        stage_at_length(storage_machines(), async move |cluster, story| {
            add_pipeline_machines(cluster, story, 10).await;
            let (database, old) = (application(cluster), logs(story));
            let saved = hold_a_commit(&database, story).await;
            for log in &old {
                if status(story).await.failures_survivable == 0 {
                    break;
                }
                let node = node_of(cluster, log);
                cluster.take_down(&node);
                if keeps_address {
                    node.drive.borrow_mut().restore(&DiskImage::default());
                    cluster.bring_up(&node);
                }
                cluster.sleep(30 * SECOND).await;
            }
            let answer = first_commit(&database, saved);
            story.within(25 * SECOND, "answer a held feed", answer).await.unwrap().unwrap();
        });
    }
}

#[test]
fn a_reader_that_is_away_does_not_hold_up_a_restart_in_turn() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let database = application(cluster);
        let saved = hold_a_commit(&database, story).await;
        for node in cluster.nodes() {
            node.leave();
            cluster.sleep(20 * SECOND).await;
            let status = status(story).await;
            assert!(is_healthy(&status), "{status:?}");
        }
        first_commit(&database, saved).await.unwrap();
    });
}

/// A log that is killed lacks the last batches of its generation, which the other three commit.
#[test]
fn a_reader_that_is_away_does_not_keep_the_margin_low_after_crashes() {
    stage_at_length(Scenario::calm(6), async |cluster, story| {
        let database = application(cluster);
        let saved = hold_a_commit(&database, story).await;
        for member in 0..4 {
            let node = node_of(cluster, &logs(story)[member]);
            node.drive.borrow().set_trouble(Some(DiskTrouble::Slow(SECOND)));
            story.commit().await;
            story.commit().await;
            cluster.take_down(&node);
            node.drive.borrow().set_trouble(None);
            cluster.bring_up(&node);
            cluster.sleep(30 * SECOND).await;
            let status = status(story).await;
            assert!(is_healthy(&status), "it survives {}", status.failures_survivable);
        }
        first_commit(&database, saved).await.unwrap();
    });
}

/// One log was killed before it wrote a held commit. The others go for as long as status allows it.
#[test]
fn a_log_that_ends_early_is_no_copy_of_what_it_lacks() {
    stage_at_length(storage_machines(), async |cluster, story| {
        add_pipeline_machines(cluster, story, 10).await;
        let (database, old) = (application(cluster), logs(story));
        let killed = node_of(cluster, &old[0]);
        killed.drive.borrow().set_trouble(Some(DiskTrouble::Slow(SECOND)));
        story.commit().await;
        let saved = hold_a_commit(&database, story).await;
        cluster.take_down(&killed);
        killed.drive.borrow().set_trouble(None);
        cluster.bring_up(&killed);
        for log in &old[1..] {
            cluster.sleep(30 * SECOND).await;
            if status(story).await.failures_survivable > 0 {
                cluster.take_down(&node_of(cluster, log));
            }
        }
        let answer = first_commit(&database, saved);
        story.within(25 * SECOND, "answer a held feed", answer).await.unwrap().unwrap();
    });
}

#[test]
fn the_cluster_heals_from_a_lost_log_of_held_commits() {
    stage_at_length(storage_machines(), async |cluster, story| {
        add_pipeline_machines(cluster, story, 10).await;
        let (database, old) = (application(cluster), logs(story));
        hold_a_commit(&database, story).await;
        destroy(cluster, &old[..2]);
        cluster.sleep(10 * SECOND).await;
        story.heal().await.unwrap();
    });
}

/// Ages are told by versions, and each batch moves those by an eighth of the window at most.
#[test]
fn an_idle_cluster_with_a_short_window_breaks_a_hold_when_it_is_due() {
    let mut scenario = Scenario::calm(5);
    scenario.settings.window_versions = 300_000;
    scenario.settings.log_retention_versions = 600_000;
    scenario.settings.hold_limit = 10 * SECOND;
    stage(scenario, async |cluster, story| {
        let database = application(cluster);
        let saved = hold_a_commit(&database, story).await;
        cluster.sleep(15 * SECOND).await;
        assert!(database.hold_changes("reader", saved).await.is_err(), "the hold is not broken");
    });
}

#[test]
fn a_feed_whose_logs_are_all_gone_ends_with_an_error() {
    for keeps_address in [false, true] {
        stage_at_length(storage_machines(), async move |cluster, story| {
            add_pipeline_machines(cluster, story, 10).await;
            let (database, old) = (application(cluster), logs(story));
            let saved = hold_a_commit(&database, story).await;
            drain_logs(cluster, story).await;
            let later = database.run(|tx| tx.read_version()).await.unwrap();
            story.commit().await;
            for node in old.iter().map(|log| node_of(cluster, log)) {
                cluster.take_down(&node);
                if keeps_address {
                    node.drive.borrow_mut().restore(&DiskImage::default());
                    cluster.bring_up(&node);
                }
            }
            let answer = story.within(60 * SECOND, "end a feed", first_commit(&database, saved));
            assert!(matches!(answer.await.unwrap(), Err(ChangeFeedError::TooFarBehind(_))));
            // The search for a later version must not stray into the logs that are gone.
            let answer = story.within(5 * SECOND, "serve a feed", first_commit(&database, later));
            answer.await.unwrap().unwrap();
        });
    }
}

#[test]
fn a_feed_waits_for_logs_that_are_all_away_for_a_while() {
    stage_at_length(storage_machines(), async |cluster, story| {
        add_pipeline_machines(cluster, story, 10).await;
        let database = application(cluster);
        let old = Vec::from_iter(logs(story).iter().map(|log| node_of(cluster, log)));
        let saved = hold_a_commit(&database, story).await;
        drain_logs(cluster, story).await;
        let outage = async {
            old.iter().for_each(|node| cluster.take_down(node));
            cluster.sleep(25 * SECOND).await;
            old.iter().for_each(|node| cluster.bring_up(node));
        };
        futures::join!(outage, first_commit(&database, saved)).1.unwrap();
    });
}

/// It is a coordinator with no role to hand over, so no recovery hides what status says.
#[test]
fn a_node_that_is_stopping_does_not_count() {
    stage(Scenario::calm(5), async |cluster, story| {
        (0..5).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline]));
        cluster.sleep(20 * SECOND).await;
        assert_eq!(status(story).await.failures_survivable, 2);
        let leader = controller(cluster, story);
        let coordinators = view(story).cluster_state.coordinators.members.clone();
        let mut machines = coordinators.iter().map(|it| machine_at(cluster, &it.address));
        let is_idle = |it: &Rc<Machine>| it.id != leader.id && !has_pipeline_role(story, it);
        machines.find(is_idle).unwrap().nodes[0].leave();
        // Far less than a heartbeat is held for.
        cluster.sleep(SECOND / 200).await;
        let (rpc, request) = (story.operator.database.rpc(), GetStatus { forwarded: false });
        let seen = rpc.call(&leader.nodes[0].address, &request).await.unwrap();
        assert!(seen.nodes.iter().all(|node| node.down_for.is_none()), "it has stopped already");
        assert!(seen.failures_survivable < 2, "beside a node that is stopping");
    });
}

/// It holds no shard, so once it has lost its roles only a test writes to its disk.
#[test]
fn a_spare_machine_with_a_bad_disk_does_not_count() {
    let (crawling, hung) = (DiskTrouble::Slow(SECOND), DiskTrouble::Slow(3600 * SECOND));
    for trouble in [crawling, hung, DiskTrouble::Failing(1.0), DiskTrouble::Full(300 << 20)] {
        let mut scenario = Scenario { zones: 3, ..Scenario::calm(5) };
        scenario.machines[2] = vec![NodeClass::Pipeline];
        stage(scenario, async move |cluster, story| {
            let before = status(story).await;
            assert_eq!((before.failures_survivable, before.vital_zones), (2, vec![]));
            let node = &cluster.nodes()[2];
            node.drive.borrow().set_trouble(Some(trouble));
            cluster.sleep(10 * SECOND).await;
            let after = status(story).await;
            assert!(!is_healthy(&after) && after.failures_survivable < 2, "{trouble:?}: {after:?}");
            assert_eq!(after.vital_zones, ["z0", "z1"].map(Zone::new), "{trouble:?}");
        });
    }
}

#[test]
fn nothing_is_survivable_while_full_disks_refuse_commits() {
    stage(storage_machines(), async |cluster, story| {
        let storage = cluster.nodes();
        add_pipeline_machines(cluster, story, 5).await;
        let full = Some(DiskTrouble::Full(300 << 20));
        storage.iter().for_each(|node| node.drive.borrow().set_trouble(full));
        cluster.sleep(2 * SECOND).await;
        let status = status(story).await;
        assert!(status.available && status.limited_by.is_some(), "{status:?}");
        assert_eq!(status.failures_survivable, 0);
    });
}

/// Each machine of z0 has a second node, which names no zone. On one that has no log, the first node
/// dies. Then the controller changes. `check` gets the machines of z0.
fn forget_the_zone_of_a_machine(
    check: impl AsyncFnOnce(&Rc<Cluster>, &Story, Vec<Rc<Machine>>) + 'static,
) {
    let mut scenario = Scenario { zones: 3, ..Scenario::calm(9) };
    scenario.machines.fill(vec![NodeClass::Storage]);
    scenario.machines.iter_mut().step_by(3).for_each(|nodes| nodes.push(NodeClass::Pipeline));
    stage_at_length(scenario, async |cluster, story| {
        let zone = Vec::from_iter(cluster.machines().into_iter().step_by(3));
        for second in zone.iter().map(|machine| &machine.nodes[1]) {
            cluster.take_down(second);
            second.zone.take();
            cluster.bring_up(second);
            story.heal().await.unwrap();
        }
        cluster.sleep(30 * SECOND).await;
        assert_eq!(status(story).await.vital_zones, []);

        let logs = logs(story);
        let idle = zone.iter().find(|it| logs.iter().all(|log| log.machine != it.name)).unwrap();
        cluster.take_down(&idle.nodes[0]);
        cluster.sleep(5 * SECOND).await;
        let leader = controller(cluster, story);
        leader.nodes.iter().for_each(|node| cluster.take_down(node));
        cluster.sleep(5 * SECOND).await;
        leader.nodes.iter().for_each(|node| cluster.bring_up(node));
        cluster.sleep(90 * SECOND).await;
        check(cluster, story, zone).await;
    });
}

#[test]
fn no_zone_is_said_to_be_spare_that_may_have_a_machine_whose_zone_is_forgotten() {
    forget_the_zone_of_a_machine(async |cluster, story, zone| {
        if !status(story).await.vital_zones.contains(&Zone::new("z0")) {
            zone.iter().for_each(|machine| cluster.destroy(machine));
        }
        story.within(30 * SECOND, "commit without a spare zone", story.commit()).await.unwrap();
    });
}

#[test]
fn a_machine_keeps_its_zone_while_the_node_that_names_it_is_down() {
    forget_the_zone_of_a_machine(async |_, story, zone| {
        let mut inside = logs(story);
        inside.retain(|log| zone.iter().any(|machine| machine.name == log.machine));
        assert!(inside.len() <= 2, "{} logs in one zone", inside.len());
    });
}

/// Two retired logs find that held batches are damaged, and then restart if `do_restart`. The disks have room
/// enough to keep the hold, but none for new copies, so the damage stays.
fn count_held_logs_that_have_found_damage(do_restart: bool) {
    let mut scenario = storage_machines();
    scenario.settings.log_segment_bytes = 4 << 10;
    stage_at_length(scenario, async move |cluster, story| {
        add_pipeline_machines(cluster, story, 10).await;
        let set = view(story).cluster_state.generation.as_ref().unwrap().logs.clone();
        let (database, old) = (application(cluster), logs(story));
        let newest = async || {
            let nodes = status(story).await.nodes;
            nodes.iter().map(|node| node.report.watermark.number.0).max().unwrap()
        };
        hold_a_commit(&database, story).await;
        cluster.sleep(2 * SECOND).await;
        let first = newest().await;
        for row in 0..200 {
            let fill = async |transaction: Transaction| {
                transaction.set([row], vec![1; VALUE_BYTES_MAX]);
                Ok(())
            };
            database.run(fill).await.unwrap();
        }
        cluster.sleep(2 * SECOND).await;
        let last = newest().await;
        drain_logs(cluster, story).await;
        let tight = Some(DiskTrouble::Full(cluster.scenario.settings.disk_reserve_bytes * 17 / 2));
        cluster.nodes().iter().for_each(|node| node.drive.borrow().set_trouble(tight));

        let node = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
        let restart = async |log: &Rc<Node>| {
            cluster.take_down(log);
            cluster.bring_up(log);
            cluster.sleep(10 * SECOND).await;
        };
        for log in old[..2].iter().map(|log| node_of(cluster, log)) {
            // That empties its cache.
            restart(&log).await;
            log.drive.borrow().spoil_sector("log", 50_000);
            let mut damaged = 0;
            for number in (first..=last).map(BatchNumber) {
                let fetch = FetchBatch { generation: set.generation, number };
                damaged += node.rpc().call(&log.address, &fetch).await.unwrap().is_none() as u32;
            }
            assert!(damaged > 0);
            if do_restart {
                restart(&log).await;
            }
        }
        cluster.sleep(10 * SECOND).await;
        assert!(status(story).await.failures_survivable < 2, "damaged logs count as copies");
    });
}

#[test]
fn a_retired_log_that_has_found_damage_is_not_whole() {
    count_held_logs_that_have_found_damage(false);
}

#[test]
fn a_retired_log_that_has_found_damage_is_not_whole_after_a_restart() {
    count_held_logs_that_have_found_damage(true);
}

#[test]
fn logs_of_held_commits_that_are_all_gone_hold_up_only_attempts_of_their_time_until_the_hold_moves()
{
    stage_at_length(storage_machines(), async |cluster, story| {
        add_pipeline_machines(cluster, story, 10).await;
        let (database, old) = (application(cluster), logs(story));
        let saved = hold_a_commit(&database, story).await;
        drain_logs(cluster, story).await;
        destroy(cluster, &old);
        cluster.sleep(5 * SECOND).await;
        let resolve = async |read_version| loop {
            let view = view(story);
            let proxy = &view.cluster_state.generation.as_ref().unwrap().proxies[0].address;
            let attempts = vec![(CommitId { client: 0, attempt: 0 }, read_version)];
            let request = ResolveCommits {
                ordinal: view.cluster_state.ordinal(),
                run: view.cluster_state.run(),
                attempts,
            };
            match database.rpc().call(proxy, &request).await {
                Ok(Ok(resolutions)) => break resolutions,
                _ => cluster.sleep(SECOND / 10).await,
            }
        };
        let later = database.run(|tx| tx.read_version()).await.unwrap();
        let answer = story.within(SECOND, "resolve a later attempt", resolve(later));
        assert_eq!(answer.await.unwrap(), [Resolution::NotCommitted]);

        let release = async {
            cluster.sleep(5 * SECOND).await;
            database.release_changes("reader").await.unwrap();
        };
        let answer = story.within(60 * SECOND, "resolve an old attempt", resolve(saved));
        assert_eq!(futures::join!(answer, release).0.unwrap(), [Resolution::Forgotten]);
    });
}
