//! Logs that find their own damage, and copies of batches that are made again.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_client::{Database, Transaction};
use ledgerline_protocol::{
    KeyRange, Process, Trust, Version,
    limits::VALUE_BYTES_MAX,
    messages::{control::Configure, log::FetchRun},
    status::{NodeClass, health::has_damaged_log},
};
use ledgerline_server::memory::roles_bytes;

use ledgerline_sim::{
    cluster::{Cluster, Node},
    scenario::Scenario,
    story::Story,
    world::{DiskImage, DiskTrouble, Link},
};
use ledgerline_stories::{
    SECOND, application,
    inspect::{controller, status, view},
    stage_at_length,
};

use super::{
    margins::{
        add_pipeline_machines, destroy, drain_logs, exclude, hold_a_commit, logs, node_of,
        storage_machines,
    },
    mixed_releases::forget_trim_samples,
};

/// That is 20 MB, most of which no log has in memory.
const ROWS: u8 = 200;
/// One round at 8 MB a second, the pause after it, and a heartbeat.
const FOUND_WITHIN: Duration = Duration::from_millis(3500);

async fn write_rows(database: &Database) {
    for row in 0..ROWS {
        let fill = async |transaction: Transaction| {
            transaction.set([row], vec![1; VALUE_BYTES_MAX]);
            Ok(())
        };
        database.run(fill).await.unwrap();
    }
}

/// Plays `incident` with the logs of some held rows. After it, a feed must give every row.
fn stage_held_rows(incident: impl AsyncFnOnce(&Rc<Cluster>, &Story, Vec<Process>) + 'static) {
    let mut scenario = storage_machines();
    scenario.settings.memory_bytes = roles_bytes(128 << 20);
    scenario.settings.log_segment_bytes = 16 << 20;
    stage_at_length(scenario, async |cluster, story| {
        add_pipeline_machines(cluster, story, 10).await;
        let (database, old) = (application(cluster), logs(story));
        let saved = hold_a_commit(&database, story).await;
        write_rows(&database).await;
        cluster.sleep(15 * SECOND).await;
        incident(cluster, story, old).await;
        story.within(30 * SECOND, "feed the held rows", read_rows(&database, saved)).await.unwrap();
    });
}

async fn read_rows(database: &Database, saved: Version) {
    let (mut feed, mut rows) = (database.changes(KeyRange::USER, saved), 0);
    while rows < ROWS as usize {
        let commits = feed.next().await.unwrap().commits;
        let mutations = commits.iter().flat_map(|commit| commit.mutations.iter());
        rows += mutations.filter(|mutation| mutation.key.len() == 1).count();
    }
}

async fn await_margin(cluster: &Cluster, story: &Story, is_awaited: fn(u32) -> bool) {
    while !is_awaited(status(story).await.failures_survivable) {
        cluster.sleep(SECOND / 20).await;
    }
}

pub(super) async fn await_healing(cluster: &Cluster, story: &Story) {
    let healed = await_margin(cluster, story, |margin| margin == 2);
    story.within(60 * SECOND, "survive two failures again", healed).await.unwrap();
}

/// One sector of each of two logs goes bad, and no reader comes. After one round, the other two logs are
/// destroyed as soon as status allows it.
fn spoil_a_sector_of_two_logs(are_retired: bool, do_restart: bool) {
    stage_held_rows(async move |cluster, story, old| {
        if are_retired {
            drain_logs(cluster, story).await;
        }
        let spoilt = Vec::from_iter(old[..2].iter().map(|log| node_of(cluster, log)));
        spoilt.iter().for_each(|node| node.drive.borrow().spoil_sector("log", 10 << 20));
        cluster.sleep(FOUND_WITHIN).await;
        if do_restart {
            spoilt.iter().for_each(|node| cluster.take_down(node));
            await_margin(cluster, story, |margin| margin < 2).await;
            spoilt.iter().for_each(|node| cluster.bring_up(node));
        }
        await_healing(cluster, story).await;
        destroy(cluster, &old[2..]);
    });
}

#[test]
fn logs_find_and_mend_damage_that_nobody_reads() {
    spoil_a_sector_of_two_logs(false, false);
}

#[test]
fn retired_logs_find_and_mend_damage_that_nobody_reads() {
    spoil_a_sector_of_two_logs(true, false);
}

#[test]
fn logs_that_have_mended_their_damage_are_copies_after_a_restart() {
    spoil_a_sector_of_two_logs(true, true);
}

#[test]
fn logs_without_room_to_mend_their_damage_are_no_copies_until_they_have_it() {
    stage_held_rows(async |cluster, story, old| {
        let spoilt = Vec::from_iter(old[..2].iter().map(|log| node_of(cluster, log)));
        let tight = Some(DiskTrouble::Full(cluster.scenario.settings.disk_reserve_bytes * 17 / 2));
        for node in &spoilt {
            node.drive.borrow().set_trouble(tight);
            node.drive.borrow().spoil_sector("log", 10 << 20);
        }
        for wait in [FOUND_WITHIN, 30 * SECOND] {
            cluster.sleep(wait).await;
            let status = status(story).await;
            assert_eq!(status.failures_survivable, 0);
            let damaged = status.nodes.iter().filter(|node| has_damaged_log(&status, node));
            let damaged = BTreeSet::from_iter(damaged.map(|node| &node.info.process.address));
            assert_eq!(damaged, spoilt.iter().map(|node| &node.address).collect());
        }
        spoilt.iter().for_each(|node| node.drive.borrow().set_trouble(None));
        await_healing(cluster, story).await;
        destroy(cluster, &old[2..]);
    });
}

/// The damage is in a full segment, whose index is trusted, and comes while the logs are down.
#[test]
fn a_log_that_has_restarted_is_no_copy_until_it_has_read_its_batches() {
    stage_held_rows(async |cluster, story, old| {
        drain_logs(cluster, story).await;
        let spoilt = Vec::from_iter(old[..2].iter().map(|log| node_of(cluster, log)));
        spoilt.iter().for_each(|node| cluster.take_down(node));
        await_margin(cluster, story, |margin| margin < 2).await;
        for node in &spoilt {
            node.drive.borrow().spoil_sector("log", 10 << 20);
            cluster.bring_up(node);
        }
        await_healing(cluster, story).await;
        destroy(cluster, &old[2..]);
    });
}

/// Two logs are lost, again and again, each time as soon as status allows it.
#[test]
fn held_commits_outlive_all_their_first_logs() {
    stage_held_rows(async |cluster, story, old| {
        for pair in old.chunks(2) {
            await_healing(cluster, story).await;
            destroy(cluster, pair);
            await_margin(cluster, story, |margin| margin < 2).await;
        }
        await_healing(cluster, story).await;
        let mut team = view(story).cluster_state.retired[0].teams[0].clone();
        team.retain(|log| !old.contains(log));
        assert_eq!(team.len(), 3);
        destroy(cluster, &team[..2]);
    });
}

/// Only the held logs remember how far they were trimmed, and they report no gap.
#[test]
fn held_commits_are_copied_although_the_trim_point_is_forgotten() {
    stage_at_length(storage_machines(), async |cluster, story| {
        add_pipeline_machines(cluster, story, 10).await;
        cluster.sleep(60 * SECOND).await;
        let old = logs(story);
        hold_a_commit(&application(cluster), story).await;
        drain_logs(cluster, story).await;
        cluster.sleep(40 * SECOND).await;
        forget_trim_samples(cluster).await;
        let mut others = cluster.machines();
        others.retain(|machine| old.iter().all(|log| log.machine != machine.name));
        others.iter().for_each(|machine| cluster.cut_power(machine));
        others.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(15 * SECOND).await;
        assert_eq!(status(story).await.distribution.unwrap().trim.0, 0);
        lose_and_heal(cluster, story, &old[..2]).await;
    });
}

/// A hold is placed between a commit's first chunks and its last, and every log loses the first.
#[test]
fn lost_chunks_of_a_held_commit_do_not_pass_for_trimmed() {
    let mut scenario = storage_machines();
    let settings = &mut scenario.settings;
    (settings.log_segment_bytes, settings.batch_bytes) = (4 << 10, 8 << 10);
    settings.chunked_bytes_min = 8 << 10;
    stage_at_length(scenario, async |cluster, story| {
        add_pipeline_machines(cluster, story, 5).await;
        cluster.sleep(60 * SECOND).await;
        let database = application(cluster);
        let old = Vec::from_iter(logs(story).iter().map(|log| node_of(cluster, log)));
        let large = async |transaction: Transaction| {
            (0..100).for_each(|row| transaction.set([row], vec![1; 2000]));
            Ok(())
        };
        let hold = async {
            for _ in 0..10 {
                story.commit().await;
            }
            let first = Vec::from_iter(old.iter().map(|it| it.drive.borrow().file_names("log-")));
            story.commit().await;
            let transaction = database.begin();
            assert_eq!(transaction.get([0]).await, Ok(None), "the commit was over too soon");
            let saved = transaction.read_version().await.unwrap();
            database.hold_changes("reader", saved).await.unwrap();
            first
        };
        story.commit().await;
        let (first, committed) = futures::join!(hold, database.run(large));
        committed.unwrap();
        cluster.sleep(40 * SECOND).await;
        forget_trim_samples(cluster).await;
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        for (log, segments) in old.iter().zip(first) {
            segments.iter().for_each(|name| log.drive.borrow().remove_files(name));
        }
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(60 * SECOND).await;
        assert_eq!(status(story).await.failures_survivable, 0, "lost chunks pass for trimmed");
    });
}

/// Their disks are from before a held commit, which the other two logs then lose.
#[test]
fn logs_that_come_back_with_old_disks_fetch_the_held_commits() {
    stage_at_length(storage_machines(), async |cluster, story| {
        add_pipeline_machines(cluster, story, 10).await;
        let (database, old) = (application(cluster), logs(story));
        let nodes = Vec::from_iter(old[..2].iter().map(|log| node_of(cluster, log)));
        let disks = Vec::from_iter(nodes.iter().map(|node| node.drive.borrow().image()));
        let saved = hold_a_commit(&database, story).await;
        write_rows(&database).await;
        cluster.sleep(15 * SECOND).await;
        for (node, disk) in nodes.iter().zip(&disks) {
            cluster.take_down(node);
            node.drive.borrow_mut().restore(disk);
            cluster.bring_up(node);
        }
        await_margin(cluster, story, |margin| margin < 2).await;
        await_healing(cluster, story).await;
        destroy(cluster, &old[2..]);
        story.within(30 * SECOND, "feed the held rows", read_rows(&database, saved)).await.unwrap();
    });
}

#[test]
fn logs_that_come_back_empty_fetch_the_held_commits() {
    stage_held_rows(async |cluster, story, old| {
        for node in old[..2].iter().map(|log| node_of(cluster, log)) {
            cluster.take_down(&node);
            node.drive.borrow_mut().restore(&DiskImage::default());
            cluster.bring_up(&node);
        }
        await_margin(cluster, story, |margin| margin < 2).await;
        await_healing(cluster, story).await;
        destroy(cluster, &old[2..]);
    });
}

/// Three logs are away for long, and the fourth cannot read. Nobody may take their places.
#[test]
fn logs_that_are_away_stay_in_their_team_while_nobody_has_their_batches() {
    stage_held_rows(async |cluster, story, old| {
        drain_logs(cluster, story).await;
        let nodes = Vec::from_iter(old.iter().map(|log| node_of(cluster, log)));
        nodes[3].drive.borrow().spoil_sector("log", 10 << 20);
        nodes[..3].iter().for_each(|node| cluster.take_down(node));
        cluster.sleep(60 * SECOND).await;
        assert_eq!(status(story).await.failures_survivable, 0);
        assert_eq!(view(story).cluster_state.retired[0].teams[0], old);
        destroy(cluster, &old[3..]);
        cluster.bring_up(&nodes[0]);
        await_healing(cluster, story).await;
        destroy(cluster, &old[..1]);
    });
}

/// As above, but a new controller looks for moved logs while other nodes have part of a copy. Whatever
/// status then calls safe to remove is destroyed.
fn look_for_moved_logs_beside_partial_copies(do_all_restart: bool) {
    stage_held_rows(async move |cluster, story, old| {
        drain_logs(cluster, story).await;
        let nodes = Vec::from_iter(old.iter().map(|log| node_of(cluster, log)));
        nodes[3].drive.borrow().spoil_sector("log", 10 << 20);
        nodes[..3].iter().for_each(|node| cluster.take_down(node));
        cluster.sleep(40 * SECOND).await;
        if do_all_restart {
            cluster.nodes().iter().for_each(|node| cluster.take_down(node));
            cluster.nodes().iter().for_each(|node| cluster.bring_up(node));
        } else {
            let controller = controller(cluster, story);
            cluster.cut_power(&controller);
            cluster.restore_power(&controller);
        }
        cluster.sleep(20 * SECOND).await;
        let (mut unused, safe) = (old.clone(), status(story).await.safe_to_remove);
        unused.retain(|log| safe.contains(&log.machine));
        destroy(cluster, &unused);
        let kept = nodes[..3].iter().filter(|node| cluster.machine_at(&node.address).is_some());
        kept.for_each(|node| cluster.bring_up(node));
    });
}

#[test]
fn a_partial_copy_does_not_take_the_place_of_a_log_that_is_away() {
    look_for_moved_logs_beside_partial_copies(false);
}

#[test]
fn a_partial_copy_does_not_take_the_place_of_a_log_that_is_away_after_a_restart() {
    look_for_moved_logs_beside_partial_copies(true);
}

/// Logs with damage are replaced, and later take the places of their successors, which are excluded and away.
#[test]
fn a_log_that_has_lost_its_place_is_not_safe_to_remove_while_it_may_have_the_last_copy() {
    stage_held_rows(async |cluster, story, old| {
        drain_logs(cluster, story).await;
        // So that the successors are seldom logs of the next generation too.
        (0..10).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline]));
        let tight = Some(DiskTrouble::Full(cluster.scenario.settings.disk_reserve_bytes * 17 / 2));
        for pair in old.chunks(2) {
            for node in pair.iter().map(|log| node_of(cluster, log)) {
                let drive = node.drive.borrow();
                drive.set_trouble(tight);
                (2..12).for_each(|megabyte| drive.spoil_sector("log", megabyte << 20));
            }
            await_margin(cluster, story, |margin| margin < 2).await;
            await_healing(cluster, story).await;
        }
        let mut new = view(story).cluster_state.retired[0].teams[0].clone();
        new.retain(|log| !old.iter().any(|it| it.address == log.address));
        exclude(story, &new).await;
        cluster.sleep(20 * SECOND).await;
        new.iter().for_each(|log| cluster.take_down(&node_of(cluster, log)));
        cluster.sleep(30 * SECOND).await;
        let safe = status(story).await.safe_to_remove;
        assert!(
            new.iter().all(|log| !safe.contains(&log.machine)),
            "{safe:?} may have the last copy"
        );
        new.iter().for_each(|log| cluster.bring_up(&node_of(cluster, log)));
    });
}

/// Logs with damage are replaced. Their successors are excluded, and are away when the controller finds the
/// first ones again.
#[test]
fn an_excluded_log_that_has_lost_its_place_to_a_former_member_gets_it_back() {
    stage_held_rows(async |cluster, story, old| {
        drain_logs(cluster, story).await;
        let nodes = Vec::from_iter(old.iter().map(|log| node_of(cluster, log)));
        let tight = Some(DiskTrouble::Full(cluster.scenario.settings.disk_reserve_bytes * 17 / 2));
        for pair in nodes.chunks(2) {
            for node in pair {
                node.drive.borrow().set_trouble(tight);
                (2..12)
                    .for_each(|megabyte| node.drive.borrow().spoil_sector("log", megabyte << 20));
            }
            await_margin(cluster, story, |margin| margin < 2).await;
            await_healing(cluster, story).await;
        }
        let mut new = view(story).cluster_state.retired[0].teams[0].clone();
        new.retain(|log| !old.iter().any(|it| it.address == log.address));
        exclude(story, &new).await;
        cluster.sleep(20 * SECOND).await;
        new.iter().for_each(|log| cluster.take_down(&node_of(cluster, log)));
        cluster.sleep(10 * SECOND).await;
        new.iter().for_each(|log| cluster.bring_up(&node_of(cluster, log)));
    });
}

/// No machine is safe to remove while held commits may have no copy. That must end with the hold.
#[test]
fn an_exclusion_ends_with_a_hold_whose_logs_are_all_gone() {
    stage_at_length(storage_machines(), async |cluster, story| {
        add_pipeline_machines(cluster, story, 10).await;
        let (database, old) = (application(cluster), logs(story));
        hold_a_commit(&database, story).await;
        drain_logs(cluster, story).await;
        destroy(cluster, &old);
        cluster.sleep(10 * SECOND).await;
        let next = &logs(story)[..1];
        exclude(story, next).await;
        cluster.sleep(60 * SECOND).await;
        assert_eq!(status(story).await.safe_to_remove, []);
        database.release_changes("reader").await.unwrap();
        let drained = async {
            while !status(story).await.safe_to_remove.contains(&next[0].machine) {
                cluster.sleep(SECOND).await;
            }
        };
        story.within(60 * SECOND, "drain", drained).await.unwrap();
    });
}

/// No log of the held commits has run without a break, and some lack the last batches.
#[test]
fn a_power_cut_under_a_hold_keeps_no_unused_machine_from_being_safe_to_remove() {
    stage_held_rows(async |cluster, story, _| {
        let machines = cluster.machines();
        for _ in 0..3 {
            story.commit().await;
            machines.iter().for_each(|machine| cluster.cut_power(machine));
            machines.iter().for_each(|machine| cluster.restore_power(machine));
        }
        let spare = cluster.add_machine(&[NodeClass::Storage]).name.clone();
        cluster.sleep(3 * SECOND).await;
        assert!(story.operator.configure(Configure::Exclude(vec![spare.clone()])).await);
        let drained = async {
            while !status(story).await.safe_to_remove.contains(&spare) {
                cluster.sleep(SECOND).await;
            }
        };
        story.within(60 * SECOND, "drain", drained).await.unwrap();
    });
}

#[test]
fn large_held_commits_are_copied_on_a_narrow_network() {
    stage_held_rows(async |cluster, story, old| {
        let fill = async |transaction: Transaction| {
            (0..95).for_each(|row| transaction.set([1, row], vec![1; VALUE_BYTES_MAX]));
            Ok(())
        };
        application(cluster).run(fill).await.unwrap();
        cluster.sleep(20 * SECOND).await;
        destroy(cluster, &old[..2]);
        cluster.sleep(12 * SECOND).await;
        cluster.network.limit_bandwidth(1_500_000);
        let healed = await_margin(cluster, story, |margin| margin == 2);
        story.within(150 * SECOND, "copy a large commit", healed).await.unwrap();
    });
}

#[test]
fn a_feed_that_catches_up_on_a_narrow_network_causes_no_recovery() {
    for (rows, commits) in [(1, 200), (4, 40), (95, 2)] {
        stage_at_length(Scenario::calm(5), async move |cluster, story| {
            let database = application(cluster);
            let saved = hold_a_commit(&database, story).await;
            let fill = async |transaction: Transaction| {
                (0..rows).for_each(|row| transaction.set([row], vec![1; VALUE_BYTES_MAX]));
                Ok(())
            };
            for _ in 0..commits {
                database.run(fill).await.unwrap();
            }
            cluster.sleep(20 * SECOND).await;
            let before = story.operator.generation();
            cluster.network.limit_bandwidth(1_500_000);
            let (mut feed, mut left) =
                (database.changes(KeyRange::USER, saved), rows as usize * commits);
            let read = async {
                while left > 0 {
                    let commits = feed.next().await.unwrap().commits;
                    let mutations = commits.iter().flat_map(|commit| commit.mutations.iter());
                    left -= mutations.filter(|mutation| mutation.key.len() == 1).count();
                }
            };
            story.within(30 * SECOND, "feed the rows", read).await.unwrap();
            assert_eq!(story.operator.generation(), before, "{:?}", status(story).await.recoveries);
        });
    }
}

#[test]
fn copying_large_held_commits_causes_no_recovery_on_a_narrow_network() {
    for bytes_per_second in [1_500_000, 12_500_000] {
        stage_held_rows(async move |cluster, story, old| {
            let fill = async |transaction: Transaction| {
                (0..95).for_each(|row| transaction.set([1, row], vec![1; VALUE_BYTES_MAX]));
                Ok(())
            };
            let database = application(cluster);
            for _ in 0..4 {
                database.run(fill).await.unwrap();
            }
            cluster.sleep(20 * SECOND).await;
            destroy(cluster, &old[..2]);
            cluster.sleep(12 * SECOND).await;
            let before = story.operator.generation();
            cluster.network.limit_bandwidth(bytes_per_second);
            let healed = await_margin(cluster, story, |margin| margin == 2);
            story.within(150 * SECOND, "copy large commits", healed).await.unwrap();
            assert_eq!(story.operator.generation(), before, "{:?}", status(story).await.recoveries);
            // The feed has too little time for all that on a narrow link. Only the copy can serve it.
            cluster.network.limit_bandwidth(1_250_000_000);
            destroy(cluster, &old[2..]);
        });
    }
}

#[test]
fn commits_that_storage_has_yet_to_apply_outlive_all_their_first_logs() {
    let mut scenario = storage_machines();
    scenario.settings.replace_after = SECOND / 2;
    stage_at_length(scenario, async |cluster, story| {
        let storage = cluster.nodes();
        let lag = |by| storage.iter().for_each(|it| it.handle().unwrap().hold_storage_back(by));
        add_pipeline_machines(cluster, story, 10).await;
        let (database, old) = (application(cluster), logs(story));
        lag(4 * SECOND);
        write_rows(&database).await;
        lag(30 * SECOND);
        destroy(cluster, &old[..2]);
        cluster.sleep(10 * SECOND).await;
        destroy(cluster, &old[2..]);
        lag(Duration::ZERO);
        let read = database.run(|tx: Transaction| tx.get([ROWS - 1]));
        story.within(30 * SECOND, "serve a read", read).await.unwrap().unwrap().unwrap();
    });
}

/// Of six machines, two logs of a team are lost under a hold. The four that are left should survive one more.
fn lose_two_held_logs_of_six(teams: u32) {
    let mut scenario = Scenario::calm(6);
    scenario.settings.replace_after = 5 * SECOND;
    stage_at_length(scenario, async move |cluster, story| {
        assert!(story.operator.configure(Configure::LogTeams(Some(teams))).await);
        cluster.sleep(10 * SECOND).await;
        let (database, old) = (application(cluster), logs(story));
        hold_a_commit(&database, story).await;
        cluster.sleep(5 * SECOND).await;
        destroy(cluster, &old[..2]);
        cluster.sleep(90 * SECOND).await;
        assert_eq!(status(story).await.failures_survivable, 1, "the copies were not made up");
    });
}

#[test]
fn held_logs_of_one_team_are_copied_to_the_machines_that_are_left() {
    lose_two_held_logs_of_six(1);
}

#[test]
fn held_logs_of_two_teams_are_copied_to_the_machines_that_are_left() {
    lose_two_held_logs_of_six(2);
}

/// Plays `incident` with two teams of logs that have held rows, and no node outside them that has room for a copy.
/// After it, a feed must give every row.
pub(super) fn stage_two_held_teams(
    incident: impl AsyncFnOnce(&Rc<Cluster>, &Story, Vec<Vec<Process>>) + 'static,
) {
    let mut scenario = storage_machines();
    scenario.settings.memory_bytes = roles_bytes(128 << 20);
    (scenario.settings.log_segment_bytes, scenario.settings.replace_after) = (4 << 20, 5 * SECOND);
    stage_at_length(scenario, async |cluster, story| {
        assert!(story.operator.configure(Configure::LogTeams(Some(2))).await);
        add_pipeline_machines(cluster, story, 10).await;
        let (database, teams) = (application(cluster), teams(story));
        let is_log = |node: &Rc<Node>| teams.iter().flatten().any(|it| it.address == node.address);
        let tight = Some(DiskTrouble::Full(cluster.scenario.settings.disk_reserve_bytes * 17 / 2));
        let saved = hold_a_commit(&database, story).await;
        write_rows(&database).await;
        cluster.sleep(15 * SECOND).await;
        for node in cluster.nodes().iter().filter(|node| !is_log(node)) {
            node.drive.borrow().set_trouble(tight);
        }
        assert_eq!(Vec::from_iter(teams.iter().map(Vec::len)), [4, 4]);
        incident(cluster, story, teams).await;
        story.within(30 * SECOND, "feed the held rows", read_rows(&database, saved)).await.unwrap();
    });
}

fn teams(story: &Story) -> Vec<Vec<Process>> {
    view(story).cluster_state.generation.as_ref().unwrap().logs.teams.clone()
}

pub(super) async fn lose_and_heal(cluster: &Rc<Cluster>, story: &Story, logs: &[Process]) {
    destroy(cluster, logs);
    await_margin(cluster, story, |margin| margin < 2).await;
    await_healing(cluster, story).await;
}

/// The logs that have both stripes restart, or come back empty, and at last one is the only copy of both.
#[test]
fn held_commits_outlive_a_whole_team_on_the_logs_of_another() {
    for is_erased in [false, true] {
        stage_two_held_teams(async move |cluster, story, teams| {
            for pair in teams[0].chunks(2) {
                lose_and_heal(cluster, story, pair).await;
            }
            let is_in_first_team = |log: &Process| {
                view(story).cluster_state.retired[0].teams[0].iter().any(|it| it == log)
            };
            let (both, rest): (Vec<_>, Vec<_>) =
                teams[1].iter().cloned().partition(is_in_first_team);
            assert_eq!(both.len(), 3);
            for node in both[..if is_erased { 2 } else { 3 }].iter().map(|it| node_of(cluster, it))
            {
                cluster.take_down(&node);
                if is_erased {
                    node.drive.borrow_mut().restore(&DiskImage::default());
                }
                cluster.bring_up(&node);
            }
            await_margin(cluster, story, |margin| margin < 2).await;
            await_healing(cluster, story).await;
            destroy(cluster, &[&both[2..], &rest].concat());
            cluster.sleep(SECOND).await;
            if status(story).await.failures_survivable > 0 {
                destroy(cluster, &both[..1]);
            }
        });
    }
}

/// As with a partial copy on a node of no team.
#[test]
fn a_partial_copy_on_a_log_of_another_team_does_not_take_the_place_of_one_that_is_away() {
    stage_two_held_teams(async |cluster, story, teams| {
        let nodes = Vec::from_iter(teams[0].iter().map(|log| node_of(cluster, log)));
        exclude(story, &teams[0]).await;
        cluster.sleep(20 * SECOND).await;
        nodes[3].drive.borrow().spoil_sector("log", 2 << 20);
        nodes[..3].iter().for_each(|node| cluster.take_down(node));
        cluster.sleep(30 * SECOND).await;
        for node in teams[1].iter().map(|log| node_of(cluster, log)) {
            cluster.take_down(&node);
            cluster.bring_up(&node);
            cluster.sleep(3 * SECOND).await;
        }
        cluster.sleep(20 * SECOND).await;
        if status(story).await.failures_survivable > 0 {
            // On a few seeds, the sector holds no batch that is only on disk.
            return destroy(cluster, &teams[0]);
        }
        let retired = view(story).cluster_state.retired.clone();
        assert!(retired.iter().any(|logs| logs.teams == teams), "{retired:?}");
        nodes[..3].iter().for_each(|node| cluster.bring_up(node));
    });
}

#[test]
fn a_small_node_keeps_one_large_run_at_a_time_for_those_who_copy() {
    stage_held_rows(async |cluster, story, old| {
        let fill = async |transaction: Transaction| {
            (0..95).for_each(|row| transaction.set([1, row], vec![1; VALUE_BYTES_MAX]));
            Ok(())
        };
        let nodes = status(story).await.nodes;
        let first = nodes.iter().map(|it| it.report.watermark.number).max().unwrap();
        application(cluster).run(fill).await.unwrap();
        cluster.sleep(SECOND).await;
        let generation = view(story).cluster_state.generation.as_ref().unwrap().logs.generation;
        let machines = [(); 2].map(|()| cluster.network.add_machine());
        let [node, lost] = machines.map(|it| cluster.connect(&cluster.director, it, Trust::Node));
        let ask = |copier: &Database, beyond: u64| {
            let ask = FetchRun { generation, team: 0, first, last: first.plus(10_000 + beyond) };
            copier.rpc().peer(&old[0].address).call_for_paced_reply(&ask)
        };
        let begins = async |beyond: u64| !ask(&node, beyond).await.unwrap().is_empty();
        let begun = join_all((0..4).map(begins)).await;
        assert_eq!(begun.into_iter().filter(|it| *it).count(), 1, "runs that are kept");

        let arrival = lost.rpc().peer(&old[0].address).watch_arrival();
        cluster.sleep(SECOND / 10).await;
        let _abandoned = ask(&lost, 4);
        while arrival.bytes() == 0 {
            cluster.sleep(SECOND / 100_000).await;
        }
        let source = cluster.machine_at(&old[0].address).unwrap().id;
        cluster.network.cut(&Link { from: source, to: machines[1] }.both_ways());
        let forgotten = cluster.sleep(6 * SECOND);
        assert!(!begins(5).await, "the abandoned run was not kept at all");
        forgotten.await;
        assert!(begins(6).await, "an abandoned run is still kept");
    });
}
