//! Stories in which a backup, a feed or a store meets another history than its own.

use std::{cell::Cell, rc::Rc, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{join_all, pending},
};
use ledgerline_backup::{
    Catalog, Repository,
    job::{self, Progress},
    restore::{Moment, Sizes, restore},
};
use ledgerline_client::{
    ChangeFeedError, Database, Position, Transaction,
    admin::{Refounding, WriteOff, configure, status},
};
use ledgerline_engine::{Fault, SimpleBatch};
use ledgerline_protocol::{
    KeyRange, ProtocolRange, RangeList, Trust, Version,
    messages::{
        control::{Configure, Identify},
        log::{ChunkedCommit, Subscribe},
        sequencer::GetWatermark,
        storage::{Fetch, Get, Holding, Holdings, StoreState},
    },
    status::NodeClass,
};
use ledgerline_runtime::{BLOCK_BYTES, race};
use ledgerline_storage::parts::{decode_manifest, encode_manifest};

use ledgerline_sim::{
    audit,
    backup::{BackupDrill, request},
    cluster::{Cluster, Machine},
    dropped_history,
    model::History,
    operator::Operator,
    probes,
    run::run,
    scenario::Scenario,
    story::Story,
    untested::{CarryOut, declare_lost},
    world::{DiskImage, DiskTrouble, Link},
};
use ledgerline_stories::{
    SECOND,
    foundings::{put_in, start_copies},
    inspect::links_between,
    seed,
};

use super::supersession::enrol;

const STORY_TIMEOUT: Duration = Duration::from_secs(300);

/// Plays `plot` on a few seeds. The first five machines are the coordinators.
fn play(scenario: Scenario, plot: impl AsyncFn(&Rc<Cluster>, &Story) + Copy + 'static) {
    for seed in (0..4).map(|index| 4 * seed() + index) {
        let report = run(seed, scenario.clone(), async move |cluster, history| {
            let first = cluster.nodes().into_iter().take(5);
            cluster.set_seeds(&Vec::from_iter(first.map(|node| node.address.clone())));
            let story = Story::found(cluster.clone(), history).await?;
            story.heal().await?;
            story.within(STORY_TIMEOUT, "get through the story", plot(&cluster, &story)).await
        });
        assert_eq!(report.violation, None, "seed {seed}");
    }
}

async fn present(database: &Database) -> Version {
    database.run(|tx| tx.read_version()).await.unwrap()
}

/// The present, as a reader would read it back from a file.
async fn position(database: &Database) -> Position {
    database.position_at(present(database).await).await.unwrap().to_string().parse().unwrap()
}

async fn set(database: &Database, value: &str) {
    let write = async |tx: Transaction| {
        tx.set("k", value);
        Ok(())
    };
    database.run(write).await.unwrap()
}

async fn get(database: &Database) -> String {
    let value = database.run(async |tx: Transaction| tx.get("k").await).await.unwrap();
    String::from_utf8_lossy(&value.unwrap_or_default()).into_owned()
}

fn image(machine: &Machine) -> DiskImage {
    machine.nodes[0].drive.borrow().image()
}

#[test]
fn a_backup_and_a_feed_never_splice_a_dropped_history_to_the_new_one() {
    // In the last two, the dropped history's versions are higher than the forced recovery's.
    ledgerline_stories::play_in_parallel(
        (0..30).map(|index| 30 * seed() + index).chain([536, 785]),
        |seed| {
            let report = run(seed, Scenario::calm(3), async |cluster, _| {
                dropped_history::tell(&cluster.executor, cluster.rng.fork()).await
            });
            assert_eq!(report.violation, None, "seed {seed}");
        },
    );
}

#[test]
fn a_feed_refuses_a_version_from_before_an_init_however_long_it_waits() {
    play(Scenario::calm(3), async |cluster, story| {
        cluster.sleep(10 * SECOND).await;
        let saved = present(&story.operator.database).await;
        for machine in cluster.machines() {
            cluster.cut_power(&machine);
            put_in(&machine, &DiskImage::default());
        }
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        let second = Story::found(cluster.clone(), History::default()).await.unwrap();
        let database = &second.operator.database;
        set(database, "first").await;
        for _ in 0..4 {
            let first = database.changes(KeyRange::USER, saved).next().await;
            assert_eq!(first, Err(ChangeFeedError::TooFarBehind(saved)));
            assert!(database.changes(KeyRange::USER, Version(0)).next().await.is_ok());
            cluster.sleep(6 * SECOND).await;
        }
    });
}

#[test]
fn a_feed_refuses_the_version_of_an_earlier_cluster_that_had_leapt() {
    play(Scenario::calm(3), async |cluster, story| {
        let old = &story.operator.database;
        old.advance_version_past(present(old).await.plus(60_000_000)).await.unwrap();
        let saved = position(old).await;
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        let new = Cluster::new(Scenario::calm(3), cluster.executor.clone(), cluster.rng.fork());
        let new = Story::found(new, History::default()).await.unwrap();
        while present(&new.operator.database).await < saved.version() {
            cluster.sleep(SECOND).await;
        }
        let told = new.operator.database.changes(KeyRange::USER, saved).next().await;
        assert!(told.is_err(), "took another cluster's version");
    });
}

/// As when a reader is switched over to a standby, in either direction.
#[test]
fn a_feed_refuses_the_present_of_another_cluster_that_runs_beside_its_own() {
    play(Scenario::calm(3), async |cluster, story| {
        cluster.sleep(60 * SECOND).await;
        let other = Cluster::new(Scenario::calm(3), cluster.executor.clone(), cluster.rng.fork());
        let other = Story::found(other, History::default()).await.unwrap();
        cluster.sleep(10 * SECOND).await;
        let (first, second) = (&story.operator.database, &other.operator.database);
        for (from, to) in [(first, second), (second, first)] {
            let saved = present(from).await;
            cluster.sleep(3 * SECOND).await;
            let told = to.changes(KeyRange::USER, saved).next().await;
            assert_eq!(told, Err(ChangeFeedError::TooFarBehind(saved)));
        }
    });
}

#[test]
fn a_feed_refuses_a_version_that_is_still_to_come() {
    play(Scenario::calm(3), async |_, story| {
        let database = &story.operator.database;
        let saved = present(database).await.plus(2_000_000);
        let first = database.changes(KeyRange::USER, saved).next().await;
        assert_eq!(first, Err(ChangeFeedError::TooFarBehind(saved)));
    });
}

#[test]
fn a_restored_cluster_refuses_a_feed_from_what_its_backup_lacked() {
    play(Scenario::calm(3), async |cluster, story| {
        let old = &story.operator.database;
        // As after a forced recovery, it is ahead of the time of day.
        old.advance_version_past(Version(1 << 50)).await.unwrap();
        BackupDrill::new(cluster, old).start().await;
        cluster.sleep(8 * SECOND).await;
        let catalog = Catalog::load(Repository::new(Arc::new(cluster.bucket.clone()))).await;
        cluster.sleep(2 * SECOND).await;
        let saved = present(old).await;

        let target = Cluster::new(Scenario::calm(3), cluster.executor.clone(), cluster.rng.fork());
        let second = Story::found(target, History::default()).await.unwrap();
        let sizes = Sizes { transaction_bytes: 100_000, log_stage_bytes: 1 << 20 };
        let (request, new) = (request(Moment::Newest, sizes), &second.operator.database);
        restore(new, &catalog.unwrap(), &request, drop).await.unwrap();
        cluster.sleep(10 * SECOND).await;
        let first = new.changes(KeyRange::USER, saved).next().await;
        assert_eq!(first, Err(ChangeFeedError::TooFarBehind(saved)));
    });
}

async fn progress(database: &Database) -> Progress {
    job::status(database).await.unwrap().unwrap().progress
}

/// Starts copies of the disks at other addresses, and founds them again.
async fn start_clone(cluster: &Rc<Cluster>, disks: &[DiskImage]) -> (Vec<Rc<Machine>>, Database) {
    let seeds = cluster.file().seeds;
    let copies = start_copies(cluster, disks);
    cluster.sleep(3 * SECOND).await;
    let (operator, file) = (Operator::new(cluster), cluster.file());
    let rpc = operator.database.rpc();
    Refounding::readdress(rpc, &file, &[]).await.unwrap().carry_out(rpc, &file).await.unwrap();
    let database = Operator::new(cluster).database.clone();
    set(&database, "test data").await;
    cluster.set_seeds(&seeds);
    (copies, database)
}

/// Backs up, and stops the cluster. Returns its machines and their disks.
async fn back_up_and_stop(
    cluster: &Rc<Cluster>,
    story: &Story,
) -> (Vec<Rc<Machine>>, Vec<DiskImage>) {
    BackupDrill::new(cluster, &story.operator.database).start().await;
    cluster.sleep(8 * SECOND).await;
    let machines = cluster.machines();
    machines.iter().for_each(|machine| cluster.cut_power(machine));
    let disks = machines.iter().map(|machine| image(machine)).collect();
    (machines, disks)
}

/// Two histories have parted at `shared`, and `database` follows the one that `other` is not of.
async fn assert_tells_apart(database: &Database, shared: Position, other: Position) {
    while present(database).await < other.version() {
        database.runtime().sleep(SECOND).await;
    }
    let first = async |after| database.changes(KeyRange::USER, after).next().await.map(drop);
    database.runtime().sleep(SECOND).await;
    let reached = present(database).await;
    assert_eq!(first(reached.into()).await, Ok(()), "the version is not within reach");
    // As if the other history had gone on as far.
    let later = other.to_string().replace(&other.version().to_string(), &reached.to_string());
    for other in [other, other.version().into(), later.parse().unwrap()] {
        assert_eq!(first(other).await, Err(ChangeFeedError::TooFarBehind(other.version())));
    }
    assert_eq!(first(shared).await, Ok(()));
}

/// Copies the disks, and stops the cluster a little later. Returns a position before and one after.
async fn copy_and_go_on(cluster: &Cluster, story: &Story) -> (Position, Vec<DiskImage>, Position) {
    let (database, machines) = (&story.operator.database, cluster.machines());
    let shared = position(database).await;
    let disks = machines.iter().map(|machine| image(machine)).collect();
    set(database, "not in the copy").await;
    cluster.sleep(5 * SECOND).await;
    let later = position(database).await;
    machines.iter().for_each(|machine| cluster.cut_power(machine));
    (shared, disks, later)
}

#[test]
fn a_clone_takes_the_originals_positions_only_from_before_it_was_copied() {
    play(Scenario::calm(3), async |cluster, story| {
        let (shared, disks, later) = copy_and_go_on(cluster, story).await;
        assert_tells_apart(&start_clone(cluster, &disks).await.1, shared, later).await;
    });
}

/// Known issue: feed-position-reached-again.
#[test]
#[should_panic(expected = "a feed goes on from another cluster's version")]
fn a_feed_refuses_the_bare_version_of_a_cluster_that_runs_beside_its_own() {
    play(Scenario::calm(3), async |cluster, story| {
        let other = Cluster::new(Scenario::calm(3), cluster.executor.clone(), cluster.rng.fork());
        let other = Story::found(other, History::default()).await.unwrap();
        let (own, other) = (&story.operator.database, &other.operator.database);
        let saved = present(other).await;
        while present(own).await < saved {
            cluster.sleep(SECOND).await;
        }
        let first = own.changes(KeyRange::USER, saved).next().await;
        assert!(first.is_err(), "a feed goes on from another cluster's version");
    });
}

/// Nothing tells such a cluster that it has gone back, and its founding is the same.
#[test]
fn a_cluster_that_is_put_back_in_time_refuses_a_later_position() {
    play(Scenario::calm(3), async |cluster, story| {
        let (shared, disks, later) = copy_and_go_on(cluster, story).await;
        cluster.machines().iter().zip(&disks).for_each(|(machine, disk)| put_in(machine, disk));
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        assert_tells_apart(&Operator::new(cluster).database, shared, later).await;
    });
}

#[test]
fn a_held_position_stays_good_through_recoveries_and_trimming() {
    play(Scenario::calm(5), async |cluster, story| {
        let (database, mut positions) = (&story.operator.database, Vec::new());
        let mut feed = database.changes(KeyRange::USER, present(database).await);
        database.hold_changes("first", feed.position().await.unwrap()).await.unwrap();
        let follow = async {
            loop {
                let through = feed.next().await.unwrap().through;
                positions.push(feed.position().await.unwrap());
                assert_eq!(positions.last().unwrap().version(), through);
            }
        };
        let write = async {
            loop {
                commit(database).await;
            }
        };
        // Some of these generations commit nothing, and some only a tail.
        let recover = async {
            for round in 0..12 {
                let change = Configure::Resolvers(Some(1 + round % 2));
                _ = configure(database.rpc(), &cluster.file(), change).await;
                cluster.sleep(cluster.rng.millis(1.0, 500.0)).await;
            }
        };
        race(recover, race(follow, write)).await;
        cluster.sleep(35 * SECOND).await;
        for &position in positions.iter().step_by(positions.len().div_ceil(12)) {
            database.hold_changes("first", position).await.unwrap();
            cluster.sleep(7 * SECOND).await;
            assert_eq!(database.changes(KeyRange::USER, position).position().await, Ok(position));
        }
    });
}

#[test]
fn positions_are_checked_and_stay_good_across_a_restart_of_all_nodes() {
    let report = run(seed(), Scenario::calm(3), async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        let database = &story.operator.database;
        let own = position(database).await;
        let other = format!("{}@0123456789abcdef", own.version()).parse().unwrap();
        let first = async |after| database.changes(KeyRange::USER, after).next().await.map(drop);
        let check = async || {
            assert_eq!(
                first(own.version().into()).await,
                Ok(()),
                "the version is not within reach"
            );
            assert_eq!(first(other).await, Err(ChangeFeedError::TooFarBehind(own.version())));
            assert_eq!(first(own).await, Ok(()));
        };
        check().await;
        for node in cluster.nodes() {
            cluster.take_down(&node);
            cluster.bring_up(&node);
        }
        check().await;
        Ok(())
    });
    assert_eq!(report.violation, None);
}

async fn assert_backup_is_left_alone(cluster: &Cluster, database: &Database) {
    let objects = || cluster.bucket.tamper(|objects| objects.clone());
    let before = objects();
    cluster.sleep(30 * SECOND).await;
    assert!(objects() == before, "it wrote to another cluster's backup");
    let trouble = progress(database).await.trouble;
    assert!(trouble.as_ref().is_some_and(|it| it.contains("another cluster")), "{trouble:?}");
}

#[test]
fn a_cluster_does_not_go_on_with_a_backup_that_its_clone_has_written_to() {
    play(Scenario::calm(3), async |cluster, story| {
        let (originals, disks) = back_up_and_stop(cluster, story).await;
        let (copies, clone) = start_clone(cluster, &disks).await;
        cluster.sleep(8 * SECOND).await;
        // It cannot know that it is not the original, which has moved.
        let moved = progress(&clone).await;
        assert_eq!((moved.trouble, moved.windows.len()), (None, 1));
        copies.iter().for_each(|machine| cluster.cut_power(machine));
        cluster.sleep(SECOND).await;
        originals.iter().for_each(|machine| cluster.restore_power(machine));
        assert_backup_is_left_alone(cluster, &story.operator.database).await;
    });
}

/// Known issue: clone-takes-over-backup.
#[test]
#[should_panic(expected = "the clone has taken the backup")]
fn a_clone_that_ran_while_the_original_was_off_leaves_it_its_backup() {
    play(Scenario::calm(3), async |cluster, story| {
        let (originals, disks) = back_up_and_stop(cluster, story).await;
        let (copies, _) = start_clone(cluster, &disks).await;
        cluster.sleep(8 * SECOND).await;
        copies.iter().for_each(|machine| cluster.cut_power(machine));
        cluster.sleep(SECOND).await;
        originals.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(30 * SECOND).await;
        let trouble = progress(&story.operator.database).await.trouble;
        assert!(trouble.is_none(), "the clone has taken the backup");
    });
}

#[test]
fn a_clone_does_not_take_a_backup_that_has_gone_on_since_it_was_copied() {
    play(Scenario::calm(3), async |cluster, story| {
        let (originals, disks) = back_up_and_stop(cluster, story).await;
        originals.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(8 * SECOND).await;
        originals.iter().for_each(|machine| cluster.cut_power(machine));
        let (_, clone) = start_clone(cluster, &disks).await;
        assert_backup_is_left_alone(cluster, &clone).await;
    });
}

/// A forced recovery expects to find a backup that has gone on without it.
#[test]
fn a_forced_clone_does_not_take_the_backup_of_a_cluster_that_runs() {
    play(Scenario::calm(3), async |cluster, story| {
        let (originals, disks) = back_up_and_stop(cluster, story).await;
        let (network, before) = (&cluster.network, cluster.network.machines());
        start_copies(cluster, &disks);
        let (operator, file) = (Operator::new(cluster), cluster.file());
        for from in network.machines().into_iter().filter(|it| !before.contains(it)) {
            before.iter().for_each(|&to| network.cut(&Link { from, to }.both_ways()));
        }
        originals.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(15 * SECOND).await;
        let rpc = operator.database.rpc();
        Refounding::force(rpc, &file, &[]).await.unwrap().carry_out(rpc, &file).await.unwrap();
        cluster.sleep(30 * SECOND).await;
        let kept = progress(&story.operator.database).await;
        assert_eq!((kept.gaps(), kept.trouble), (0, None));

        // Nor later, when the original pauses.
        originals.iter().for_each(|machine| cluster.cut_power(machine));
        cluster.sleep(SECOND).await;
        assert_backup_is_left_alone(cluster, &Operator::new(cluster).database).await;
    });
}

/// Five machines with the coordinators and the data, and five with the pipeline.
fn ten_machines() -> Scenario {
    let mut scenario = Scenario::calm(10);
    scenario.machines[5..].fill(vec![NodeClass::Pipeline]);
    scenario
}

/// The logs' machines, once the roles have settled.
async fn logs(cluster: &Cluster, story: &Story) -> Vec<Rc<Machine>> {
    cluster.sleep(20 * SECOND).await;
    current_logs(cluster, story)
}

fn current_logs(cluster: &Cluster, story: &Story) -> Vec<Rc<Machine>> {
    let view = story.operator.database.view().get().unwrap();
    let team = view.cluster_state.generation.as_ref().unwrap().logs.teams[0].iter();
    let logs = Vec::from_iter(team.map(|log| cluster.machine_at(&log.address).unwrap()));
    assert!(logs.len() == 4 && logs.iter().all(|it| it.nodes[0].class == NodeClass::Pipeline));
    logs
}

async fn force_recovery(cluster: &Rc<Cluster>) -> Database {
    force_recovery_with(cluster, None).await
}

/// A node that is past the branch point joins only if the command has reached it, as it does the `enrolled` one.
async fn force_recovery_with(cluster: &Rc<Cluster>, enrolled: Option<&Rc<Machine>>) -> Database {
    let (database, file) = (cluster.connect_as_operator(ProtocolRange::OWN), cluster.file());
    let rpc = database.rpc();
    let plan = Refounding::force(rpc, &file, &[]).await.unwrap();
    plan.carry_out(rpc, &file).await.unwrap();
    if let Some(machine) = enrolled {
        enrol(cluster, &plan, machine).await;
    }
    Operator::new(cluster).database.clone()
}

#[test]
fn a_recovery_is_forced_without_three_logs_and_a_held_feed_and_a_backup_lose_nothing() {
    play(ten_machines(), async |cluster, story| {
        let (database, logs) = (&story.operator.database, logs(cluster, story).await);
        BackupDrill::new(cluster, database).start().await;
        let saved = present(database).await;
        database.hold_changes("reader", saved).await.unwrap();
        set(database, "kept").await;
        cluster.sleep(5 * SECOND).await;
        // They come back empty, or never.
        for log in &logs[..3] {
            cluster.cut_power(log);
            put_in(log, &DiskImage::default());
            if cluster.rng.chance(0.5) {
                cluster.restore_power(log);
            }
        }
        cluster.sleep(5 * SECOND).await;

        let database = force_recovery(cluster).await;
        assert_eq!(get(&database).await, "kept");
        cluster.sleep(40 * SECOND).await;
        assert!(database.changes(KeyRange::USER, saved).next().await.is_ok());
        let progress = progress(&database).await;
        assert_eq!((progress.gaps(), progress.trouble), (0, None));
    });
}

#[test]
fn a_recovery_is_not_forced_if_the_logs_are_back_before_the_operator_agrees() {
    play(ten_machines(), async |cluster, story| {
        let (database, logs) = (&story.operator.database, logs(cluster, story).await);
        logs[..3].iter().for_each(|log| cluster.cut_power(log));
        cluster.sleep(5 * SECOND).await;
        let plan = Refounding::force(database.rpc(), &cluster.file(), &[]).await.unwrap();
        // This machine knows no later cluster state, and so would follow the plan.
        let late = &cluster.machines()[0];
        cluster.cut_power(late);
        logs[..3].iter().for_each(|log| cluster.restore_power(log));
        set(database, "kept").await;
        let others = Vec::from_iter(cluster.machines().into_iter().skip(1));
        others.iter().for_each(|machine| cluster.cut_power(machine));
        cluster.restore_power(late);
        cluster.sleep(3 * SECOND).await;

        assert!(plan.carry_out(database.rpc(), &cluster.file()).await.is_err());
        others.iter().for_each(|machine| cluster.restore_power(machine));
        assert_eq!(get(database).await, "kept");
    });
}

/// One log is slower than its team, which is the rule under load, and then the power fails.
#[test]
fn a_recovery_is_forced_although_the_last_log_lacks_a_batch_that_another_team_knows_of() {
    let mut scenario = Scenario::calm(14);
    scenario.machines[5..].fill(vec![NodeClass::Pipeline]);
    play(scenario, async |cluster, story| {
        let database = &story.operator.database;
        assert!(story.operator.configure(Configure::LogTeams(Some(2))).await);
        let logs = logs(cluster, story).await;
        set(database, "kept").await;
        cluster.sleep(SECOND).await;
        logs[3].nodes[0].drive.borrow().set_trouble(Some(DiskTrouble::Slow(SECOND / 10)));
        let load = async {
            loop {
                commit(database).await;
            }
        };
        race(load, cluster.sleep(SECOND / 10)).await;
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        logs[3].nodes[0].drive.borrow().set_trouble(None);
        logs[..3].iter().for_each(|log| put_in(log, &DiskImage::default()));
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(5 * SECOND).await;

        let database = force_recovery(cluster).await;
        assert_eq!(get(&database).await, "kept");
        set(&database, "new").await;
        assert_eq!(get(&database).await, "new");
    });
}

/// The blank logs refuse every batch meanwhile, which must not pass for a gap.
#[test]
fn a_forced_recovery_drops_nothing_because_the_last_log_is_away_for_a_while() {
    let mut scenario = Scenario::calm(13);
    scenario.machines[..10].fill(vec![NodeClass::Pipeline]);
    scenario.machines[10..].fill(vec![NodeClass::Storage]);
    play(scenario, async |cluster, story| {
        let (database, logs) = (&story.operator.database, logs(cluster, story).await);
        let stores = cluster.machines().split_off(10);
        set(database, "kept").await;
        cluster.sleep(SECOND).await;
        stores.iter().for_each(|store| cluster.cut_power(store));
        for log in &logs[..3] {
            cluster.cut_power(log);
            put_in(log, &DiskImage::default());
            cluster.restore_power(log);
        }
        cluster.sleep(5 * SECOND).await;

        let interrupt = async {
            cluster.sleep(20 * SECOND).await;
            cluster.cut_power(&logs[3]);
            stores.iter().for_each(|store| cluster.restore_power(store));
            cluster.sleep(20 * SECOND).await;
            cluster.restore_power(&logs[3]);
        };
        let (database, ()) = futures::join!(force_recovery(cluster), interrupt);
        assert_eq!(get(&database).await, "kept");
    });
}

/// Its disk refuses all reads for a while, from before the forced recovery or from the middle of it.
#[test]
fn a_forced_recovery_drops_nothing_because_the_last_log_cannot_read_for_a_while() {
    let mut scenario = Scenario::calm(13);
    scenario.machines[..10].fill(vec![NodeClass::Pipeline]);
    scenario.machines[10..].fill(vec![NodeClass::Storage]);
    play(scenario, async |cluster, story| {
        let (database, logs) = (&story.operator.database, logs(cluster, story).await);
        let stores = cluster.machines().split_off(10);
        set(database, "kept").await;
        cluster.sleep(SECOND).await;
        stores.iter().for_each(|store| cluster.cut_power(store));
        for log in &logs[..3] {
            cluster.cut_power(log);
            put_in(log, &DiskImage::default());
            cluster.restore_power(log);
        }
        cluster.sleep(5 * SECOND).await;

        let drive = &logs[3].nodes[0].drive;
        let interrupt = async {
            cluster.sleep(Duration::from_millis(cluster.rng.pick(&[0, 100, 1000, 20_000]))).await;
            drive.borrow().fail_reads(true);
            stores.iter().for_each(|store| cluster.restore_power(store));
            cluster.sleep(40 * SECOND).await;
            drive.borrow().fail_reads(false);
        };
        let (database, ()) = futures::join!(force_recovery(cluster), interrupt);
        assert_eq!(get(&database).await, "kept");
    });
}

#[test]
fn a_forced_recovery_waits_for_the_disk_of_a_last_log_that_cannot_read() {
    play_with_one_log_left(async |cluster, last| {
        let drive = &last.nodes[0].drive;
        let heal = async {
            cluster.sleep(20 * SECOND).await;
            drive.borrow().fail_reads(true);
            start_stores(cluster);
            cluster.sleep(40 * SECOND).await;
            assert_waits_for_disk(cluster, last).await;
            drive.borrow().fail_reads(false);
        };
        futures::join!(force_recovery(cluster), heal).0
    });
}

/// The other coordinators lose the log first. Or the controller might resign, and the next would wait at the seal.
#[test]
fn a_forced_recovery_whose_controller_stays_takes_an_absent_last_log_for_no_gap() {
    play_with_one_log_left(async |cluster, last| {
        let others = cluster.machines().into_iter().skip(1).map(|it| it.id);
        let links = links_between(last, others);
        let absence = async {
            cluster.sleep(20 * SECOND).await;
            cluster.network.cut(&links);
            cluster.sleep(5 * SECOND).await;
            cluster.cut_power(last);
            cluster.network.heal(&links);
            start_stores(cluster);
            cluster.sleep(20 * SECOND).await;
            cluster.restore_power(last);
        };
        futures::join!(force_recovery(cluster), absence).0
    });
}

/// The blocks are those that it wrote last, or end just before them.
#[test]
fn a_forced_recovery_drops_nothing_for_blocks_that_the_last_log_could_not_read_at_its_start() {
    play_with_one_log_left(async |cluster, last| {
        let drive = &last.nodes[0].drive;
        let end = drive.borrow().written_bytes("log-").div_ceil(BLOCK_BYTES);
        let blocks = end - 10..end - cluster.rng.pick(&[0, 2]);
        cluster.cut_power(last);
        blocks.for_each(|it| drive.borrow().spoil_sector("log-", it * BLOCK_BYTES));
        cluster.restore_power(last);
        cluster.sleep(10 * SECOND).await;
        let heal = async {
            cluster.sleep(20 * SECOND).await;
            start_stores(cluster);
            cluster.sleep(40 * SECOND).await;
            assert_waits_for_disk(cluster, last).await;
            cluster.cut_power(last);
            drive.borrow().mend_sectors();
            cluster.restore_power(last);
        };
        futures::join!(force_recovery(cluster), heal).0
    });
}

/// Two disks are erased, so the last log of the three passes for a witness.
#[test]
fn a_recovery_of_three_machines_drops_nothing_for_blocks_that_could_not_be_read() {
    play(Scenario::calm(3), async |cluster, story| {
        let machines = cluster.machines();
        let last = &machines[cluster.rng.below(3)];
        set(&story.operator.database, "early").await;
        cluster.sleep(20 * SECOND).await;
        set(&story.operator.database, "kept").await;
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        let others = machines.iter().filter(|machine| machine.id != last.id);
        others.for_each(|machine| put_in(machine, &DiskImage::default()));
        spoil_last_blocks(last);
        machines.iter().for_each(|machine| cluster.restore_power(machine));
        mend_later(cluster, last).await;
        assert_eq!(get(&story.operator.database).await, "kept");
    });
}

/// The last commit is on three logs. Two of them are erased, and the third cannot read it for a while.
#[test]
fn a_recovery_beside_two_blank_logs_drops_nothing_for_blocks_that_a_third_could_not_read() {
    play(ten_machines(), async |cluster, story| {
        let (database, logs) = (&story.operator.database, logs(cluster, story).await);
        set(database, "early").await;
        cluster.sleep(SECOND).await;
        let without_the_commit = image(&logs[3]);
        set(database, "kept").await;
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        logs[..2].iter().for_each(|log| put_in(log, &DiskImage::default()));
        spoil_last_blocks(&logs[2]);
        put_in(&logs[3], &without_the_commit);
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        mend_later(cluster, &logs[2]).await;
        assert_eq!(get(database).await, "kept");
    });
}

#[test]
fn a_recovery_drops_nothing_for_blocks_that_no_log_could_read_for_a_while() {
    play(ten_machines(), async |cluster, story| {
        let (database, logs) = (&story.operator.database, logs(cluster, story).await);
        set(database, "kept").await;
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        logs.iter().for_each(|log| spoil_last_blocks(log));
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(30 * SECOND).await;
        for log in &logs {
            cluster.cut_power(log);
            log.nodes[0].drive.borrow().mend_sectors();
            cluster.restore_power(log);
        }
        assert_eq!(get(database).await, "kept");
    });
}

/// A log of the other team stays up, and knows that the unread batches were committed. So the recovery
/// goes on while storage waits for them. Their last log is recruited again, and needs room.
#[test]
fn a_log_that_is_recruited_again_keeps_the_blocks_that_it_could_not_read() {
    let mut scenario = Scenario::calm(13);
    scenario.machines[..5].fill(vec![NodeClass::Storage]);
    scenario.machines[5..].fill(vec![NodeClass::Pipeline]);
    scenario.settings.log_segment_bytes = 64 << 10;
    play(scenario, async |cluster, story| {
        let database = &story.operator.database;
        assert!(story.operator.configure(Configure::LogTeams(Some(2))).await);
        cluster.sleep(20 * SECOND).await;
        let generation = database.view().get().unwrap().cluster_state.generation.clone().unwrap();
        // Each round of batches begins with this team, so the batch after the end is its own.
        let first = generation.logs.team_of(generation.logs.opening.number.next());
        let teams = &generation.logs.teams;
        let survivor = teams[first].iter().find(|log| **log != generation.sequencer).unwrap();
        let logs = teams[1 - first].iter().map(|log| cluster.machine_at(&log.address).unwrap());
        let logs = Vec::from_iter(logs);
        let (drive, before) = (&logs[2].nodes[0].drive, image(&logs[3]));
        let first_spoiled = drive.borrow().file_names("log-").pop().unwrap();
        set(database, "kept").await;
        cluster.sleep(SECOND / 10).await;

        let mut machines = cluster.machines();
        machines.retain(|machine| machine.name != survivor.machine);
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        logs[..2].iter().for_each(|log| put_in(log, &DiskImage::default()));
        put_in(&logs[3], &before);
        for file in drive.borrow().file_names("log-").iter().filter(|it| **it >= first_spoiled) {
            (0..20).for_each(|block| drive.borrow().spoil_sector(file, block * BLOCK_BYTES));
        }
        machines.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(30 * SECOND).await;
        let seen = status(Operator::new(cluster).database.rpc(), &cluster.file()).await.unwrap();
        assert!(!seen.available, "available, although storage waits for those blocks");
        let reason = seen.waiting_for.unwrap();
        assert!(reason.contains(logs[2].nodes[0].address.as_str()), "{reason}");
        cluster.cut_power(&logs[2]);
        drive.borrow().mend_sectors();
        cluster.restore_power(&logs[2]);
        assert_eq!(story.within(30 * SECOND, "read", get(database)).await.unwrap(), "kept");
    });
}

/// Only two machines are at fault, so nothing may wait for an operator.
#[test]
fn a_recovery_does_not_wait_for_two_logs_that_are_blank_or_have_bad_blocks() {
    for blanks in 0..=2 {
        play(ten_machines(), async move |cluster, story| {
            let (database, logs) = (&story.operator.database, logs(cluster, story).await);
            set(database, "kept").await;
            cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
            logs[..2].iter().for_each(|log| spoil_last_blocks(log));
            logs[..blanks].iter().for_each(|log| put_in(log, &DiskImage::default()));
            cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
            assert_eq!(story.within(10 * SECOND, "read", get(database)).await.unwrap(), "kept");
        });
    }
}

fn spoil_last_blocks(log: &Machine) {
    let drive = log.nodes[0].drive.borrow();
    let end = drive.written_bytes("log-").div_ceil(BLOCK_BYTES);
    (end - 3..end).for_each(|block| drive.spoil_sector("log-", block * BLOCK_BYTES));
}

async fn mend_later(cluster: &Rc<Cluster>, log: &Rc<Machine>) {
    cluster.sleep(30 * SECOND).await;
    assert_waits_for_disk(cluster, log).await;
    cluster.cut_power(log);
    log.nodes[0].drive.borrow().mend_sectors();
    cluster.restore_power(log);
}

fn start_stores(cluster: &Rc<Cluster>) {
    cluster.machines()[10..].iter().for_each(|store| cluster.restore_power(store));
}

/// If it does not wait, the caller finds what is lost.
async fn assert_waits_for_disk(cluster: &Rc<Cluster>, log: &Machine) {
    let seen = status(Operator::new(cluster).database.rpc(), &cluster.file()).await.unwrap();
    let wanted = format!("the disk of {}", log.nodes[0].address);
    assert!(
        seen.waiting_for.as_ref().is_none_or(|it| it.contains(&wanted)),
        "{:?}",
        seen.waiting_for
    );
}

/// Only one log is left with the last commit, which `recover` must keep. The stores are off.
fn play_with_one_log_left(
    recover: impl AsyncFn(&Rc<Cluster>, &Machine) -> Database + Copy + 'static,
) {
    let mut scenario = Scenario::calm(13);
    scenario.machines[..10].fill(vec![NodeClass::Pipeline]);
    scenario.machines[10..].fill(vec![NodeClass::Storage]);
    play(scenario, async move |cluster, story| {
        let (database, logs) = (&story.operator.database, logs(cluster, story).await);
        let stores = cluster.machines().split_off(10);
        stores.iter().for_each(|store| cluster.cut_power(store));
        for value in ["early"; 20].into_iter().chain(["kept"]) {
            set(database, value).await;
        }
        cluster.sleep(SECOND / 5).await;
        for log in &logs[..3] {
            cluster.cut_power(log);
            put_in(log, &DiskImage::default());
            cluster.restore_power(log);
        }
        cluster.sleep(5 * SECOND).await;
        assert_eq!(get(&recover(cluster, &logs[3]).await).await, "kept");
    });
}

/// Just after the logs have moved, the earlier ones are off, and three of the new ones lose their disks.
/// The stores have "kept" only in memory. `recover` is given one of the earlier logs, and must keep that.
fn play_with_retired_logs_off(
    recover: impl AsyncFn(&Rc<Cluster>, &Machine) -> Database + Copy + 'static,
) {
    let mut scenario = Scenario::calm(17);
    scenario.machines[..14].fill(vec![NodeClass::Pipeline]);
    scenario.machines[14..].fill(vec![NodeClass::Storage]);
    play(scenario, async move |cluster, story| {
        let (database, retired) = (&story.operator.database, logs(cluster, story).await);
        set(database, "kept").await;
        cluster.sleep(SECOND).await;
        let exclude = Configure::Exclude(retired.iter().map(|it| it.name.clone()).collect());
        configure(database.rpc(), &cluster.file(), exclude).await.unwrap();
        let is_retired = |log: &Rc<Machine>| retired.iter().any(|it| it.id == log.id);
        while current_logs(cluster, story).iter().any(is_retired) {
            cluster.sleep(SECOND / 100).await;
        }
        retired.iter().for_each(|log| cluster.cut_power(log));
        commit(database).await;
        cluster.sleep(SECOND / 2).await;
        for log in &current_logs(cluster, story)[..3] {
            cluster.cut_power(log);
            put_in(log, &DiskImage::default());
            cluster.restore_power(log);
        }
        cluster.sleep(5 * SECOND).await;
        assert_eq!(get(&recover(cluster, &retired[3]).await).await, "kept");
    });
}

#[test]
fn a_recovery_is_not_forced_until_a_retired_log_that_the_stores_need_answers() {
    play_with_retired_logs_off(async |cluster, log| {
        let operator = cluster.connect_as_operator(ProtocolRange::OWN);
        // If the three logs were coordinators too, no controller is left to name the stores.
        let stores = Vec::from_iter(cluster.nodes()[14..].iter().map(|it| it.address.clone()));
        let plan = Refounding::force(operator.rpc(), &cluster.file(), &stores).await;
        let refusal = plan.err().expect("it could never end").to_string();
        assert!(refusal.contains(log.nodes[0].address.as_str()), "{refusal}");
        cluster.restore_power(log);
        cluster.sleep(5 * SECOND).await;
        force_recovery(cluster).await
    });
}

/// The shard map's stores have all that the earlier logs had, so the recovery itself would end.
#[test]
fn a_recovery_is_not_forced_while_the_only_stores_of_some_keys_need_a_retired_log_that_is_off() {
    let mut scenario = Scenario::calm(20);
    scenario.machines[..14].fill(vec![NodeClass::Pipeline]);
    scenario.machines[14..].fill(vec![NodeClass::Storage]);
    play(scenario, async |cluster, story| {
        let (database, retired) = (&story.operator.database, logs(cluster, story).await);
        set(database, "kept").await;
        let owners = ledgerline_stories::owners::users_shard(story).await.owners;
        let owners = Vec::from_iter(owners.iter().flat_map(|it| cluster.machine_at(&it.address)));
        owners.iter().for_each(|owner| cluster.cut_power(owner));
        let exclude = Configure::Exclude(retired.iter().map(|it| it.name.clone()).collect());
        configure(database.rpc(), &cluster.file(), exclude).await.unwrap();
        cluster.sleep(15 * SECOND).await;
        retired.iter().for_each(|log| cluster.cut_power(log));
        cluster.sleep(SECOND / 2).await;
        for log in &current_logs(cluster, story)[..3] {
            cluster.cut_power(log);
            put_in(log, &DiskImage::default());
            cluster.restore_power(log);
        }
        owners.iter().for_each(|owner| cluster.restore_power(owner));
        cluster.sleep(5 * SECOND).await;

        let operator = cluster.connect_as_operator(ProtocolRange::OWN);
        let stores = Vec::from_iter(cluster.nodes()[14..].iter().map(|it| it.address.clone()));
        let plan = Refounding::force(operator.rpc(), &cluster.file(), &stores).await;
        let refusal = plan.err().expect("those stores could never catch up").to_string();
        for named in [&retired[3], &owners[0]] {
            assert!(refusal.contains(named.nodes[0].address.as_str()), "{refusal}");
        }
        cluster.restore_power(&retired[3]);
        cluster.sleep(5 * SECOND).await;
        assert_eq!(get(&force_recovery(cluster).await).await, "kept");
    });
}

/// A store restarts at the very last batch of the retired logs, which are off for good. It needs nothing from them.
/// Stores write only every few seconds, so the same seed is played with a later move until the two coincide.
#[test]
fn a_store_whose_last_batch_is_the_retired_logs_last_follows_a_forced_recovery_without_them() {
    let mut scenario = Scenario::calm(17);
    scenario.machines[..14].fill(vec![NodeClass::Pipeline]);
    scenario.machines[14..].fill(vec![NodeClass::Storage]);
    let delay = Rc::new(Cell::new(Some(SECOND)));
    for _ in 0..20 {
        let Some(wait) = delay.get() else { return };
        let next = delay.clone();
        let report = run(seed(), scenario.clone(), async move |cluster, history| {
            let first = cluster.nodes().into_iter().take(5);
            cluster.set_seeds(&Vec::from_iter(first.map(|node| node.address.clone())));
            let story = Story::found(cluster.clone(), history).await?;
            story.heal().await?;
            let plot = force_with_stores_at_the_end_of_retired_logs(&cluster, &story, wait);
            let excess = story.within(90 * SECOND, "go on from a forced recovery", plot).await?;
            // An idle cluster has four batches a second.
            next.set((excess > 0).then(|| wait + SECOND * excess as u32 / 5));
            Ok(())
        });
        assert_eq!(report.violation, None);
    }
    assert_eq!(delay.get(), None, "no store stopped at that batch");
}

/// The logs move after `wait`. Returns by how many batches the nearest store's disk has passed their last, and
/// forces a recovery only if by none.
async fn force_with_stores_at_the_end_of_retired_logs(
    cluster: &Rc<Cluster>,
    story: &Story,
    wait: Duration,
) -> u64 {
    let (database, retired) = (&story.operator.database, logs(cluster, story).await);
    set(database, "kept").await;
    cluster.sleep(wait).await;
    let exclude = Configure::Exclude(retired.iter().map(|it| it.name.clone()).collect());
    configure(database.rpc(), &cluster.file(), exclude).await.unwrap();
    while current_logs(cluster, story).iter().any(|log| retired.iter().any(|it| it.id == log.id)) {
        cluster.sleep(SECOND / 100).await;
    }
    let view = database.view().get().unwrap();
    let last = view.cluster_state.generation.as_ref().unwrap().logs.first.previous();
    let stop = async |store: Rc<Machine>| loop {
        let holdings = database.rpc().call(&store.nodes[0].address, &Holdings::ALL).await.unwrap();
        let durable = holdings.stores[0].durable.number;
        if durable >= last {
            cluster.cut_power(&store);
            return (durable.since(last), store);
        }
        cluster.sleep(SECOND / 100).await;
    };
    let stopped = join_all(cluster.machines().split_off(14).into_iter().map(stop)).await;
    let excess = stopped.iter().map(|it| it.0).min().unwrap();
    if excess > 0 {
        return excess;
    }
    let current = current_logs(cluster, story);
    retired.iter().for_each(|log| cluster.cut_power(log));
    for log in &current[..3] {
        cluster.cut_power(log);
        put_in(log, &DiskImage::default());
        cluster.restore_power(log);
    }
    stopped.iter().filter(|it| it.0 == 0).for_each(|(_, store)| cluster.restore_power(store));
    cluster.sleep(5 * SECOND).await;
    assert_eq!(get(&force_recovery(cluster).await).await, "kept");
    0
}

/// Known issue: forced-waits-for-retired-logs. The running stores have those commits in memory.
#[test]
#[should_panic(expected = "that only the earlier logs")]
fn a_recovery_is_forced_although_the_retired_logs_are_gone_for_good() {
    play_with_retired_logs_off(async |cluster, _| {
        let (operator, file) = (Operator::new(cluster), cluster.file());
        let all = Vec::from_iter(cluster.nodes().iter().map(|it| it.address.clone()));
        Refounding::force(operator.database.rpc(), &file, &all).await.unwrap();
        force_recovery(cluster).await
    });
}

/// Known issue: lost-map-or-team-unrecoverable. All stores are intact.
#[test]
#[should_panic(expected = "no log of one team was found")]
fn a_recovery_is_forced_although_all_logs_of_a_team_are_gone() {
    play(ten_machines(), async |cluster, story| {
        for log in logs(cluster, story).await {
            cluster.cut_power(&log);
            put_in(&log, &DiskImage::default());
            cluster.restore_power(&log);
        }
        cluster.sleep(10 * SECOND).await;
        force_recovery(cluster).await;
    });
}

/// The stores are off while the command looks, so it cannot refuse.
#[test]
fn a_forced_recovery_names_the_retired_logs_that_it_waits_for_and_goes_on_with_one() {
    play_with_retired_logs_off(async |cluster, log| {
        let stores = cluster.machines().split_off(14);
        stores.iter().for_each(|store| cluster.cut_power(store));
        let follow_advice = async {
            cluster.sleep(30 * SECOND).await;
            stores.iter().for_each(|store| cluster.restore_power(store));
            cluster.sleep(20 * SECOND).await;
            let said = status(Operator::new(cluster).database.rpc(), &cluster.file()).await;
            let said = said.unwrap().waiting_for.unwrap();
            let names_it = said.contains(log.nodes[0].address.as_str());
            assert!(said.contains("earlier logs") && names_it, "{said}");
            cluster.restore_power(log);
        };
        futures::join!(force_recovery(cluster), follow_advice).0
    });
}

/// Commits "kept" and then "dropped", after a leap to `leap` if there is one. Then it cuts the power,
/// takes all disks but one store's back to between the two, and erases three logs. Returns that
/// store's machine, which stays off.
async fn leave_a_store_ahead(
    cluster: &Rc<Cluster>,
    story: &Story,
    leap: Option<Version>,
) -> Rc<Machine> {
    let (database, logs) = (&story.operator.database, logs(cluster, story).await);
    // A node that knows a later cluster state would be refused.
    let cluster_state = || database.view().get().unwrap().cluster_state.clone();
    while !cluster_state().retired.is_empty() {
        cluster.sleep(SECOND).await;
    }
    set(database, "kept").await;
    cluster.sleep(SECOND).await;
    let (machines, revision) = (cluster.machines(), cluster_state().revision);
    let disks = Vec::from_iter(machines.iter().map(|machine| image(machine)));
    if let Some(version) = leap {
        database.advance_version_past(version).await.unwrap();
    }
    set(database, "dropped").await;
    cluster.sleep(15 * SECOND).await;
    assert_eq!(cluster_state().revision, revision);
    let shards = database.run(|tx| tx.locations(KeyRange::single(b"k"))).await.unwrap();
    let ahead = cluster.machine_at(&shards[0].addresses[0]).unwrap();
    machines.iter().for_each(|machine| cluster.cut_power(machine));
    let others = || machines.iter().zip(&disks).filter(|(it, _)| it.id != ahead.id);
    others().for_each(|(machine, disk)| put_in(machine, disk));
    logs[..3].iter().for_each(|log| put_in(log, &DiskImage::default()));
    others().for_each(|(machine, _)| cluster.restore_power(machine));
    ahead
}

async fn give_up(cluster: &Rc<Cluster>, story: &Story, absent: &Machine) {
    cluster.sleep(SECOND).await;
    let rpc = story.operator.database.rpc();
    declare_lost(rpc, &cluster.file(), absent.name.clone()).await.unwrap();
    cluster.sleep(5 * SECOND).await;
}

async fn force_recovery_without(
    cluster: &Rc<Cluster>,
    story: &Story,
    absent: &Machine,
) -> Database {
    give_up(cluster, story, absent).await;
    force_recovery(cluster).await
}

/// The recovery does without the store of `ahead`, whose node is of the new founding when it comes back.
async fn force_recovery_past(
    cluster: &Rc<Cluster>,
    story: &Story,
    ahead: &Rc<Machine>,
) -> Database {
    give_up(cluster, story, ahead).await;
    force_recovery_with(cluster, Some(ahead)).await
}

async fn assert_store_comes_round(cluster: &Rc<Cluster>, database: &Database, ahead: &Machine) {
    cluster.restore_power(ahead);
    assert_store_has_kept(cluster, database, ahead).await;
}

async fn assert_store_has_kept(cluster: &Cluster, database: &Database, ahead: &Machine) {
    let mut last = None;
    for _ in 0..200 {
        commit(database).await;
        let get = Get { version: present(database).await, key: "k".into() };
        last = database.rpc().call(&ahead.nodes[0].address, &get).await.ok();
        assert_ne!(last, Some(Ok(Some("dropped".into()))));
        cluster.sleep(SECOND / 20).await;
    }
    assert_eq!(last, Some(Ok(Some("kept".into()))));
}

#[test]
fn a_store_that_is_ahead_of_a_forced_recovery_does_not_serve_what_was_dropped() {
    play(ten_machines(), async |cluster, story| {
        let ahead = leave_a_store_ahead(cluster, story, None).await;
        let database = force_recovery_past(cluster, story, &ahead).await;
        assert_store_comes_round(cluster, &database, &ahead).await;
    });
}

/// Its position is in the history that is kept, and only the range that it has caught up on is not.
#[test]
fn a_store_that_has_caught_up_on_a_full_disk_does_not_serve_what_a_forced_recovery_dropped() {
    let mut scenario = ten_machines();
    scenario.settings.memory_bytes = 4 << 20;
    // With more servers, the key could move away before the store has caught up.
    scenario.machines[3..].fill(vec![NodeClass::Pipeline]);
    for is_absent in [false, true] {
        play(scenario.clone(), async move |cluster, story| {
            let (database, logs) = (&story.operator.database, logs(cluster, story).await);
            let shards = database.run(|tx| tx.locations(KeyRange::single(b"k"))).await.unwrap();
            let ahead = cluster.machine_at(&shards[0].addresses[0]).unwrap();
            let write_around = async |rows: std::ops::Range<usize>, value: Option<[u8; 1000]>| {
                let write = async |tx: Transaction| {
                    for key in rows.clone().flat_map(|row| [format!("j{row}"), format!("l{row}")]) {
                        value.map_or_else(|| tx.clear(&key), |value| tx.set(&key, value));
                    }
                    Ok(())
                };
                database.run(write).await.unwrap()
            };
            set(database, "kept").await;
            ahead.nodes[0].drive.borrow().corrupt_engine(Fault::RoomInAll(500_000));
            for first in (0..1000).step_by(25) {
                write_around(first..first + 25, Some([7; 1000])).await;
            }
            commit(database).await;
            let kept = audit::read_all(database, KeyRange::USER).await.unwrap();
            cluster.sleep(SECOND).await;
            let others = cluster.machines().into_iter().filter(|it| it.id != ahead.id);
            let others = Vec::from_iter(others.map(|machine| (image(&machine), machine)));
            set(database, "dropped").await;
            write_around(0..1000, None).await;
            let writes = || probes::count("storage: caught up on a range ahead of the stream");
            let (key, dropped) = (KeyRange::single(b"k"), ("k".into(), "dropped".into()));
            while !image(&ahead).rows(&key).await.contains(&dropped) {
                let before = writes();
                while writes() == before {
                    cluster.sleep(SECOND / 1000).await;
                }
            }
            assert!(writes() > 0, "the store had room");
            cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));

            ahead.nodes[0].drive.borrow().set_trouble(None);
            others.iter().for_each(|(disk, machine)| put_in(machine, disk));
            logs[..3].iter().for_each(|log| put_in(log, &DiskImage::default()));
            others.iter().for_each(|(_, machine)| cluster.restore_power(machine));
            let database = if is_absent {
                force_recovery_past(cluster, story, &ahead).await
            } else {
                cluster.restore_power(&ahead);
                cluster.sleep(10 * SECOND).await;
                let database = force_recovery(cluster).await;
                assert_store_has_kept(cluster, &database, &ahead).await;
                cluster.cut_power(&ahead);
                database
            };
            assert_store_comes_round(cluster, &database, &ahead).await;
            while audit::check_replicas(cluster, &database, &kept).await.unwrap().is_some() {
                cluster.sleep(SECOND).await;
            }
        });
    }
}

#[test]
fn a_store_whose_dropped_history_had_leapt_neither_serves_it_nor_stops_the_trimming() {
    play(ten_machines(), async |cluster, story| {
        let ahead = leave_a_store_ahead(cluster, story, Some(Version(1 << 55))).await;
        let database = force_recovery_past(cluster, story, &ahead).await;
        assert_store_comes_round(cluster, &database, &ahead).await;
        let saved = present(&database).await;
        cluster.sleep(60 * SECOND).await;
        let told = database.changes(KeyRange::USER, saved).next().await;
        assert_eq!(told, Err(ChangeFeedError::TooFarBehind(saved)));
    });
}

/// As when an import was dropped, and has been run again.
#[test]
fn a_store_does_not_serve_a_dropped_history_if_both_have_leapt() {
    play(ten_machines(), async |cluster, story| {
        let ahead = leave_a_store_ahead(cluster, story, Some(Version(1 << 55))).await;
        let database = force_recovery_past(cluster, story, &ahead).await;
        database.advance_version_past(Version(1 << 56)).await.unwrap();
        assert_store_comes_round(cluster, &database, &ahead).await;
    });
}

/// The number that the store had reached happens to be the last that the logs have trimmed.
#[test]
fn a_store_does_not_serve_a_dropped_history_if_the_logs_cannot_give_its_own_batch() {
    [true, false].into_iter().for_each(return_with_a_batch_that_is_trimmed);
}

/// Without a header the store names no founding, so no branch point tells about it.
fn return_with_a_batch_that_is_trimmed(has_header: bool) {
    let mut scenario = Scenario::calm(14);
    scenario.machines[..10].fill(vec![NodeClass::Pipeline]);
    scenario.machines[10..].fill(vec![NodeClass::Storage]);
    play(scenario, async move |cluster, story| {
        let ahead = leave_a_store_ahead(cluster, story, Some(Version(1 << 55))).await;
        if !has_header {
            ahead.nodes[0].drive.borrow().remove_headers(&["this-node".into()]);
        }
        let database = force_recovery_past(cluster, story, &ahead).await;
        database.advance_version_past(Version(1 << 56)).await.unwrap();
        cluster.sleep(80 * SECOND).await;
        let trim = async || {
            status(database.rpc(), &cluster.file()).await.unwrap().distribution.unwrap().trim
        };
        let before = trim().await;
        while trim().await == before {
            cluster.sleep(SECOND / 50).await;
        }
        let (_, engine) = ahead.nodes[0].drive.borrow().mount(&cluster.director);
        let metadata = engine.open().await.unwrap().unwrap();
        let mut manifest = decode_manifest(&metadata).unwrap().unwrap();
        manifest.position.number = trim().await;
        engine.write(Arc::new(SimpleBatch::default()), encode_manifest(&manifest)).await.unwrap();
        engine.make_durable().await.unwrap();
        cluster.sleep(SECOND / 2).await;

        // So it cannot read that its shards have been given away.
        let stores = cluster.machines().into_iter().skip(10).map(|it| it.id);
        let links = links_between(&ahead, stores.filter(|id| *id != ahead.id));
        cluster.network.cut(&links);
        cluster.restore_power(&ahead);
        for _ in 0..400 {
            commit(&database).await;
            let get = Get { version: present(&database).await, key: "k".into() };
            let answer = database.rpc().call(&ahead.nodes[0].address, &get).await.ok();
            assert_ne!(answer, Some(Ok(Some("dropped".into()))));
            cluster.sleep(SECOND / 20).await;
        }
        cluster.network.heal(&links);
        assert_eq!(get(&database).await, "kept");
    });
}

/// The last log lacks the stores' own batches and those after them, as if it had skipped them. So the
/// recovery ends just where the furthest store is, and the leap follows a batch that no log can give.
#[test]
fn stores_go_on_from_the_end_of_a_forced_recovery_although_no_log_has_that_batch() {
    let mut scenario = Scenario::calm(13);
    scenario.machines[..10].fill(vec![NodeClass::Pipeline]);
    scenario.machines[10..].fill(vec![NodeClass::Storage]);
    scenario.settings.log_segment_bytes = BLOCK_BYTES as u64;
    play(scenario, async |cluster, story| {
        let (database, logs) = (&story.operator.database, logs(cluster, story).await);
        set(database, "kept").await;
        cluster.sleep(60 * SECOND).await;
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        logs[..3].iter().for_each(|log| put_in(log, &DiskImage::default()));
        let last = &logs[3].nodes[0].drive;
        let segments = last.borrow().file_names("log-");
        segments.iter().rev().skip(3).for_each(|name| last.borrow().remove_files(name));
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(6 * SECOND).await;

        let database = force_recovery(cluster).await;
        let value = story.within(60 * SECOND, "serve again", get(&database)).await;
        assert_eq!(value.unwrap(), "kept");
    });
}

/// The stores' positions are forged to lie in the middle of a chunked commit. The last log has every batch
/// from there on, but not the first chunks.
#[test]
fn a_forced_recovery_ends_before_a_commit_whose_first_chunks_no_log_has() {
    let mut scenario = Scenario::calm(13);
    scenario.machines[..10].fill(vec![NodeClass::Pipeline]);
    scenario.machines[10..].fill(vec![NodeClass::Storage]);
    let settings = &mut scenario.settings;
    (settings.log_segment_bytes, settings.batch_bytes) = (BLOCK_BYTES as u64, 2 << 10);
    settings.chunked_bytes_min = 2 << 10;
    play(scenario, async |cluster, story| {
        let (database, logs) = (&story.operator.database, logs(cluster, story).await);
        set(database, "kept").await;
        cluster.sleep(20 * SECOND).await;
        let generation = database.view().get().unwrap().cluster_state.generation.clone().unwrap();
        let node = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
        let last = &logs[3].nodes[0].drive;
        let large = async |tx: Transaction| {
            (0..200).for_each(|row| tx.set([row], vec![1; 500]));
            Ok(())
        };
        let look = async {
            for _ in 0..10 {
                commit(database).await;
            }
            let segments = last.borrow().file_names("log-");
            commit(database).await;
            let request = GetWatermark { generation: generation.id() };
            let middle = node.rpc().call(&generation.sequencer.address, &request).await.unwrap();
            assert_eq!(database.run(|tx| tx.get([0])).await, Ok(None), "it was over too soon");
            (segments, middle)
        };
        present(&node).await;
        commit(database).await;
        let ((segments, middle), committed) = futures::join!(look, database.run(large));
        committed.unwrap();
        cluster.sleep(SECOND).await;
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        for store in cluster.machines().split_off(10) {
            let (_, engine) = store.nodes[0].drive.borrow().mount(&cluster.director);
            let metadata = engine.open().await.unwrap().unwrap();
            let mut manifest = decode_manifest(&metadata).unwrap().unwrap();
            manifest.position = middle;
            let nothing = Arc::new(SimpleBatch::default());
            engine.write(nothing, encode_manifest(&manifest)).await.unwrap();
            engine.make_durable().await.unwrap();
        }
        segments.iter().for_each(|name| last.borrow().remove_files(name));
        logs[..3].iter().for_each(|log| put_in(log, &DiskImage::default()));
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(6 * SECOND).await;

        let serve = async { get(&force_recovery(cluster).await).await };
        assert_eq!(story.within(90 * SECOND, "serve again", serve).await.unwrap(), "kept");
    });
}

/// The last log has a chunked commit, but no watermark that covers it. The stores' positions are forged
/// to lie in the middle of its chunks. Returns whether the commit was kept.
async fn force_after_a_last_chunked_commit(
    cluster: &Rc<Cluster>,
    story: &Story,
    are_chunks_lost: bool,
) -> bool {
    let (database, logs) = (&story.operator.database, logs(cluster, story).await);
    set(database, "kept").await;
    cluster.sleep(20 * SECOND).await;
    let generation = database.view().get().unwrap().cluster_state.generation.clone().unwrap();
    let node = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
    let (last, request) = (&logs[3].nodes[0], GetWatermark { generation: generation.id() });
    let large = async |tx: Transaction| {
        (0..200).for_each(|row| tx.set([0, row], vec![1; 500]));
        Ok(())
    };
    let look = async {
        for _ in 0..10 {
            commit(database).await;
        }
        let segments = last.drive.borrow().file_names("log-");
        commit(database).await;
        let middle = node.rpc().call(&generation.sequencer.address, &request).await.unwrap();
        // The others do not get the commit before they are cut off, so no watermark covers it.
        let (machines, mut from) = (cluster.network.machines(), middle.number);
        for log in &logs[..2] {
            let links = Vec::from_iter(machines.iter().map(|&from| Link { from, to: log.id }));
            cluster.network.slow_down(&links, Duration::from_millis(8));
        }
        loop {
            let (generation, ranges) = (generation.id(), RangeList::default());
            let request = Subscribe { generation, team: 0, from, last: Some(from), ranges };
            let reply = node.rpc().stream(&last.address, &request).next().await;
            let Ok(Ok(entries)) = reply else { continue };
            if let Some(ChunkedCommit::Delivery { .. }) = entries[0].chunked_commit {
                return (segments, middle);
            }
            from = from.next();
        }
    };
    present(&node).await;
    commit(database).await;
    let (segments, middle) = race(look, database.run(large).then(|_| pending())).await;
    logs[..3].iter().for_each(|log| cluster.cut_power(log));
    cluster.sleep(SECOND / 10).await;
    cluster.cut_power(&logs[3]);
    for store in cluster.machines().split_off(10) {
        cluster.cut_power(&store);
        let (_, engine) = store.nodes[0].drive.borrow().mount(&cluster.director);
        let mut manifest =
            decode_manifest(&engine.open().await.unwrap().unwrap()).unwrap().unwrap();
        manifest.position = middle;
        engine.write(Arc::new(SimpleBatch::default()), encode_manifest(&manifest)).await.unwrap();
        engine.make_durable().await.unwrap();
        cluster.restore_power(&store);
    }
    if are_chunks_lost {
        segments.iter().for_each(|name| last.drive.borrow().remove_files(name));
    }
    logs[..3].iter().for_each(|log| put_in(log, &DiskImage::default()));
    logs.iter().for_each(|log| cluster.restore_power(log));
    cluster.sleep(6 * SECOND).await;

    let serve = async {
        let database = force_recovery(cluster).await;
        assert_eq!(get(&database).await, "kept");
        let ends = async |tx: Transaction| Ok([tx.get([0, 0]).await?, tx.get([0, 199]).await?]);
        database.run(ends).await.unwrap()
    };
    let [first, last] = story.within(90 * SECOND, "serve again", serve).await.unwrap();
    assert_eq!(first, last);
    first.is_some()
}

fn small_chunks() -> Scenario {
    let mut scenario = Scenario::calm(13);
    scenario.machines[..10].fill(vec![NodeClass::Pipeline]);
    scenario.machines[10..].fill(vec![NodeClass::Storage]);
    let settings = &mut scenario.settings;
    (settings.log_segment_bytes, settings.batch_bytes) = (BLOCK_BYTES as u64, 2 << 10);
    settings.chunked_bytes_min = 2 << 10;
    scenario
}

#[test]
fn a_commit_above_the_last_watermark_is_dropped_if_its_first_chunks_are_lost() {
    play(small_chunks(), async |cluster, story| {
        assert!(!force_after_a_last_chunked_commit(cluster, story, true).await);
    });
}

#[test]
fn a_commit_above_the_last_watermark_is_kept_if_the_last_log_has_its_chunks() {
    play(small_chunks(), async |cluster, story| {
        assert!(force_after_a_last_chunked_commit(cluster, story, false).await);
    });
}

/// A store that is rebuilding has made a copy of "dropped" durable, and nothing of the stream since "kept".
/// A recovery is then forced between the two. Returns that store's machine, which is off.
async fn leave_a_copy_ahead(
    cluster: &Rc<Cluster>,
    story: &Story,
    leap: Option<Version>,
) -> (Rc<Machine>, Database) {
    let (database, logs) = (&story.operator.database, logs(cluster, story).await);
    set(database, "kept").await;
    cluster.sleep(60 * SECOND).await;
    let shards = database.run(|tx| tx.locations(KeyRange::single(b"k"))).await.unwrap();
    let owners = shards[0].addresses.iter().map(|at| cluster.machine_at(at).unwrap());
    let (mut sources, machines) = (Vec::from_iter(owners), cluster.machines());
    let controller = database.view().get().unwrap().controller.clone();
    sources.sort_by_key(|it| Some(&it.nodes[0].address) != controller.as_ref());
    let ahead = sources.pop().unwrap();
    // The shard map stays readable, since a blank store takes its position once it has read its assignment.
    let unreadable = || Fault::UnreadableRange(b"k".into()..b"l".into());
    sources.iter().for_each(|it| it.nodes[0].drive.borrow().corrupt_engine(unreadable()));
    cluster.cut_power(&ahead);
    ahead.nodes[0].drive.borrow().corrupt_engine(Fault::CorruptMetadata);
    cluster.restore_power(&ahead);
    cluster.sleep(3 * SECOND / 2).await;
    let position_with_copy = async || {
        let report = database.rpc().call(&ahead.nodes[0].address, &Holdings::ALL).await.unwrap();
        match report.holding(&KeyRange::single(b"k")) {
            Holding::Whole { is_sound: true, durable } => Some(durable.version),
            _ => None,
        }
    };

    let kept = present(database).await;
    let disks = Vec::from_iter(machines.iter().map(|machine| image(machine)));
    if let Some(version) = leap {
        database.advance_version_past(version).await.unwrap();
    }
    set(database, "dropped").await;
    cluster.sleep(SECOND / 10).await;
    assert_eq!(position_with_copy().await, None, "the copy was made too soon");
    sources.iter().for_each(|it| it.nodes[0].drive.borrow().set_trouble(None));
    cluster.sleep(SECOND).await;
    let position = position_with_copy().await.expect("the copy is durable");
    assert!(position <= kept, "the store's own position is ahead too");
    machines.iter().for_each(|machine| cluster.cut_power(machine));
    let others = || machines.iter().zip(&disks).filter(|(it, _)| it.id != ahead.id);
    others().for_each(|(machine, disk)| put_in(machine, disk));
    logs[..3].iter().for_each(|log| put_in(log, &DiskImage::default()));
    others().for_each(|(machine, _)| cluster.restore_power(machine));
    let database = force_recovery_without(cluster, story, &ahead).await;
    (ahead, database)
}

#[test]
fn a_store_does_not_serve_what_it_had_just_copied_of_a_dropped_history() {
    play(ten_machines(), async |cluster, story| {
        let (ahead, database) = leave_a_copy_ahead(cluster, story, None).await;
        assert_store_comes_round(cluster, &database, &ahead).await;
    });
}

#[test]
fn a_store_copies_again_what_it_had_just_copied_of_a_dropped_history_that_had_leapt() {
    for again in [None, Some(Version(1 << 56))] {
        play(ten_machines(), async move |cluster, story| {
            let leap = Some(Version(1 << 55));
            let (ahead, database) = leave_a_copy_ahead(cluster, story, leap).await;
            if let Some(version) = again {
                database.advance_version_past(version).await.unwrap();
            }
            assert_store_comes_round(cluster, &database, &ahead).await;
        });
    }
}

/// The copy is ahead of its store here too, but the recovery keeps all of it, and its sources are lost.
#[test]
fn a_last_copy_that_was_just_made_outlives_a_forced_recovery_that_keeps_it() {
    let mut scenario = Scenario::calm(13);
    scenario.machines[..10].fill(vec![NodeClass::Pipeline]);
    scenario.machines[10..].fill(vec![NodeClass::Storage]);
    play(scenario, async |cluster, story| {
        let (database, logs) = (&story.operator.database, logs(cluster, story).await);
        set(database, "kept").await;
        cluster.sleep(60 * SECOND).await;
        let mut sources = cluster.machines().split_off(10);
        let last = sources.pop().unwrap();
        cluster.cut_power(&last);
        last.nodes[0].drive.borrow().corrupt_engine(Fault::CorruptMetadata);
        cluster.restore_power(&last);
        cluster.sleep(2 * SECOND).await;

        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        logs[..3].iter().chain(&sources).for_each(|it| put_in(it, &DiskImage::default()));
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(6 * SECOND).await;
        let database = force_recovery(cluster).await;
        assert_eq!(get(&database).await, "kept");
        cluster.sleep(30 * SECOND).await;
        assert_eq!(get(&database).await, "kept");
    });
}

/// Starts the machine, and asks it as a copier would from the first moment on.
async fn assert_first_copy_is_of_what_was_kept(
    cluster: &Rc<Cluster>,
    database: &Database,
    ahead: &Machine,
) {
    let range = KeyRange::single(b"k");
    let version = present(database).await;
    let fetch = Fetch { version, range, reverse: false, bytes_max: 1000 };
    let copier = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
    cluster.restore_power(ahead);
    let chunk = loop {
        if let Ok(Ok(chunk)) = copier.rpc().call(&ahead.nodes[0].address, &fetch).await {
            break chunk;
        }
        cluster.sleep(SECOND / 5000).await;
    };
    assert_eq!(chunk.rows.rows, [("k".into(), "kept".into())]);
}

#[test]
fn a_store_whose_dropped_history_had_leapt_gives_no_copy_of_it() {
    play(ten_machines(), async |cluster, story| {
        let ahead = leave_a_store_ahead(cluster, story, Some(Version(1 << 55))).await;
        let database = force_recovery_past(cluster, story, &ahead).await;
        assert_first_copy_is_of_what_was_kept(cluster, &database, &ahead).await;
    });
}

/// Other servers go by that report to erase their own rows.
#[test]
fn a_store_of_a_dropped_history_is_never_reported_as_sound_or_as_newer_than_others() {
    play(ten_machines(), async |cluster, story| {
        let leap = Version(1 << 55);
        let ahead = leave_a_store_ahead(cluster, story, Some(leap)).await;
        let database = force_recovery_past(cluster, story, &ahead).await;
        cluster.restore_power(&ahead);
        let (request, mut was_unserved) = (Holdings { within: KeyRange::ALL }, false);
        for _ in 0..2000 {
            let report = database.rpc().call(&ahead.nodes[0].address, &request).await;
            for store in report.into_iter().flat_map(|it| it.stores) {
                assert!(store.durable.version < leap || store.sound.is_empty(), "{store:?}");
                if store.state == StoreState::Unserved {
                    assert!(store.versions.iter().all(|it| it.1 < Some(leap)), "{store:?}");
                    was_unserved = true;
                }
            }
            cluster.sleep(SECOND / 1000).await;
        }
        assert!(was_unserved);
    });
}

#[test]
fn later_stores_in_quarantine_give_no_copy_of_a_dropped_history_and_hold_up_no_recovery() {
    play(ten_machines(), async |cluster, story| {
        let ahead = leave_a_store_ahead(cluster, story, Some(Version(1 << 55))).await;
        let (node, dropped) = (&ahead.nodes[0], image(&ahead));
        for store in [&DiskImage::default(), &dropped, &dropped] {
            node.drive.borrow().add_to_quarantine(store);
        }
        let database = force_recovery_past(cluster, story, &ahead).await;
        // The live store cannot be opened, so that nothing but those in quarantine has a position.
        node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
        assert_first_copy_is_of_what_was_kept(cluster, &database, &ahead).await;
        assert_recovers_from_power_cut(cluster, &database).await;
        assert_store_comes_round(cluster, &database, &ahead).await;
    });
}

#[test]
fn a_forced_recovery_names_a_running_store_that_is_ahead_and_goes_on_once_that_is_stopped() {
    play(ten_machines(), async |cluster, story| {
        let ahead = leave_a_store_ahead(cluster, story, None).await;
        cluster.restore_power(&ahead);
        cluster.sleep(6 * SECOND).await;
        let stop_it = async {
            cluster.sleep(20 * SECOND).await;
            let operator = Operator::new(cluster);
            let said = status(operator.database.rpc(), &cluster.file()).await.unwrap();
            let said = said.waiting_for.unwrap();
            assert!(said.contains(ahead.nodes[0].address.as_str()), "{said}");
            cluster.cut_power(&ahead);
        };
        let (database, ()) = futures::join!(force_recovery(cluster), stop_it);
        assert_store_comes_round(cluster, &database, &ahead).await;
    });
}

#[test]
fn a_stopped_store_whose_dropped_history_had_leapt_holds_up_no_later_recovery() {
    play(ten_machines(), async |cluster, story| {
        let ahead = leave_a_store_ahead(cluster, story, Some(Version(1 << 55))).await;
        cluster.restore_power(&ahead);
        cluster.sleep(6 * SECOND).await;
        let stop_it = async {
            cluster.sleep(20 * SECOND).await;
            cluster.cut_power(&ahead);
        };
        let (database, ()) = futures::join!(force_recovery(cluster), stop_it);
        commit(&database).await;
        let cluster_state = database.view().get().unwrap().cluster_state.clone();
        let sequencer = &cluster_state.generation.as_ref().unwrap().sequencer;
        let sequencer = cluster.machine_at(&sequencer.address).unwrap();
        cluster.cut_power(&sequencer);
        cluster.restore_power(&sequencer);
        let gives_up = async {
            cluster.sleep(60 * SECOND).await;
            let said = status(database.rpc(), &cluster.file()).await.unwrap();
            panic!("the recovery waits for {:?}", said.waiting_for);
        };
        race(commit(&database), gives_up).await;
    });
}

/// Cuts the power of all machines, and expects commits once it is back.
async fn assert_recovers_from_power_cut(cluster: &Rc<Cluster>, database: &Database) {
    cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
    cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
    let gives_up = async {
        cluster.sleep(60 * SECOND).await;
        let said = status(database.rpc(), &cluster.file()).await.unwrap();
        panic!("the recovery waits for {:?}", said.waiting_for);
    };
    race(commit(database), gives_up).await;
}

#[test]
fn a_store_whose_dropped_history_had_leapt_holds_up_no_recovery_that_it_comes_back_to() {
    play(ten_machines(), async |cluster, story| {
        let ahead = leave_a_store_ahead(cluster, story, Some(Version(1 << 55))).await;
        let database = force_recovery_past(cluster, story, &ahead).await;
        // It has joined the new founding by the time that a recovery can go on.
        let view = database.view().wait_for(Option::clone).await;
        let log = &view.cluster_state.generation.as_ref().unwrap().logs.teams[0];
        let logs = Vec::from_iter(log.iter().map(|it| cluster.machine_at(&it.address).unwrap()));
        logs.iter().for_each(|log| cluster.cut_power(log));
        cluster.restore_power(&ahead);
        cluster.sleep(10 * SECOND).await;
        logs.iter().for_each(|log| cluster.restore_power(log));
        assert_recovers_from_power_cut(cluster, &database).await;
        assert_store_comes_round(cluster, &database, &ahead).await;
        assert_recovers_from_power_cut(cluster, &database).await;
    });
}

/// Its node knows no cluster state, and so not whether the founding that it leaves was forced.
#[test]
fn a_store_that_had_leapt_holds_up_no_recovery_if_its_node_has_lost_its_identity() {
    play(ten_machines(), async |cluster, story| {
        let ahead = leave_a_store_ahead(cluster, story, Some(Version(1 << 55))).await;
        for twins in ["identity.", "register."] {
            ahead.nodes[0].drive.borrow().spoil_sector(twins, 0);
        }
        let database = force_recovery_past(cluster, story, &ahead).await;
        let view = database.view().wait_for(Option::clone).await;
        let log = &view.cluster_state.generation.as_ref().unwrap().logs.teams[0];
        let logs = Vec::from_iter(log.iter().map(|it| cluster.machine_at(&it.address).unwrap()));
        logs.iter().for_each(|log| cluster.cut_power(log));
        cluster.restore_power(&ahead);
        cluster.sleep(10 * SECOND).await;
        logs.iter().for_each(|log| cluster.restore_power(log));
        assert_recovers_from_power_cut(cluster, &database).await;
        assert_store_comes_round(cluster, &database, &ahead).await;
    });
}

#[test]
fn a_log_whose_dropped_history_had_leapt_holds_up_no_later_recovery() {
    play(ten_machines(), async |cluster, story| {
        let (database, logs) = (&story.operator.database, logs(cluster, story).await);
        cluster.sleep(40 * SECOND).await;
        let machines = cluster.machines();
        let disks = Vec::from_iter(machines.iter().map(|machine| image(machine)));
        database.advance_version_past(Version(1 << 55)).await.unwrap();
        cluster.sleep(2 * SECOND).await;
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        let others = || machines.iter().zip(&disks).filter(|(it, _)| it.id != logs[0].id);
        others().for_each(|(machine, disk)| put_in(machine, disk));
        logs[1..3].iter().for_each(|log| put_in(log, &DiskImage::default()));
        others().for_each(|(machine, _)| cluster.restore_power(machine));
        cluster.sleep(5 * SECOND).await;

        let database = force_recovery_with(cluster, Some(&logs[0])).await;
        cluster.restore_power(&logs[0]);
        cluster.sleep(3 * SECOND).await;
        assert_recovers_from_power_cut(cluster, &database).await;
    });
}

/// The stores are last to find the controller, or the first is slow to open.
#[test]
fn stores_keep_a_new_controller_from_shortening_the_history() {
    for (late, slow) in [(0, 0), (200, 0), (5000, 100)] {
        let mut scenario = Scenario::calm(13);
        scenario.machines[..10].fill(vec![NodeClass::Pipeline]);
        scenario.machines[10..].fill(vec![NodeClass::Storage]);
        play(scenario, async move |cluster, story| {
            let (database, machines) = (&story.operator.database, cluster.machines());
            let (pipeline, stores) = machines.split_at(10);
            cluster.sleep(60 * SECOND).await;
            let disks = Vec::from_iter(pipeline.iter().map(|machine| image(machine)));
            set(database, "acknowledged").await;
            cluster.sleep(15 * SECOND).await;
            machines.iter().for_each(|machine| cluster.cut_power(machine));
            pipeline.iter().zip(&disks).for_each(|(machine, disk)| put_in(machine, disk));
            if slow > 0 {
                let (store, trouble) = (&stores[0], DiskTrouble::Slow(Duration::from_millis(slow)));
                store.nodes[0].drive.borrow().set_trouble(Some(trouble));
                cluster.restore_power(store);
                while database.rpc().call(&store.nodes[0].address, &Identify).await.is_err() {
                    cluster.sleep(SECOND / 100).await;
                }
            }
            pipeline.iter().for_each(|machine| cluster.restore_power(machine));
            cluster.sleep(Duration::from_millis(late)).await;
            stores[usize::from(slow > 0)..].iter().for_each(|store| cluster.restore_power(store));
            cluster.sleep(20 * SECOND).await;
            let said = status(database.rpc(), &cluster.file()).await.unwrap().waiting_for;
            let has_stopped = said.as_ref().is_some_and(|it| it.contains("was committed"));
            assert!(has_stopped, "{late} ms late, {slow} ms slow: {said:?}");
        });
    }
}

/// The stores have restarted, so only their disks know what the logs have lost.
#[test]
fn stores_still_keep_a_recovery_from_shortening_the_history_after_a_forced_one() {
    play(ten_machines(), async |cluster, story| {
        let ahead = leave_a_store_ahead(cluster, story, None).await;
        let database = force_recovery_past(cluster, story, &ahead).await;
        cluster.sleep(60 * SECOND).await;
        let pipeline = cluster.machines().split_off(5);
        let disks = Vec::from_iter(pipeline.iter().map(|machine| image(machine)));
        set(&database, "acknowledged").await;
        cluster.sleep(15 * SECOND).await;
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        pipeline.iter().zip(&disks).for_each(|(machine, disk)| put_in(machine, disk));
        cluster.machines()[..5].iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(5 * SECOND).await;
        pipeline.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(10 * SECOND).await;
        let said = status(database.rpc(), &cluster.file()).await.unwrap().waiting_for;
        assert!(said.as_ref().is_some_and(|it| it.contains("was committed")), "{said:?}");
    });
}

async fn commit(database: &Database) {
    let write = async |tx: Transaction| {
        tx.set("other", "");
        Ok(())
    };
    database.run(write).await.unwrap()
}

/// All replicas seal the two ends of a shard, and serve its middle.
#[test]
fn a_shard_is_not_written_off_while_rows_between_its_holes_are_served() {
    let mut scenario = Scenario::calm(13);
    scenario.machines[..10].fill(vec![NodeClass::Pipeline]);
    scenario.machines[10..].fill(vec![NodeClass::Storage]);
    play(scenario, async |cluster, story| {
        let (database, logs) = (&story.operator.database, logs(cluster, story).await);
        set(database, "kept").await;
        cluster.sleep(60 * SECOND).await;
        let heavy = present(database).await.plus(1_000_000);
        let (machines, stores) = (cluster.machines(), cluster.machines().split_off(10));
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        for store in &stores {
            let engine = store.nodes[0].drive.borrow().mount(&cluster.director).1;
            let metadata = engine.open().await.unwrap().unwrap();
            let mut manifest = decode_manifest(&metadata).unwrap().unwrap();
            manifest.held.insert(KeyRange::new("", "j"), heavy);
            manifest.held.insert(KeyRange::new("l", KeyRange::USER.end), heavy);
            engine
                .write(Arc::new(SimpleBatch::default()), encode_manifest(&manifest))
                .await
                .unwrap();
            engine.make_durable().await.unwrap();
        }
        logs[..3].iter().for_each(|log| put_in(log, &DiskImage::default()));
        machines.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(6 * SECOND).await;
        let (database, file) = (force_recovery(cluster).await, cluster.file());
        cluster.sleep(30 * SECOND).await;
        assert_eq!(get(&database).await, "kept");
        let plan = WriteOff::plan(&database, &file).await.unwrap();
        assert!(plan.is_none(), "would give up a row that is served");
        assert!(!WriteOff::obstacles(&database, &file).await.unwrap().is_empty());

        // What the command then advises works, although these nodes have the shard map too.
        (0..3).for_each(|_| drop(cluster.add_machine(&[NodeClass::Storage])));
        cluster.sleep(5 * SECOND).await;
        let names = stores.iter().map(|store| store.name.clone()).collect();
        configure(database.rpc(), &file, Configure::Exclude(names)).await.unwrap();
        cluster.sleep(60 * SECOND).await;
        stores.iter().for_each(|store| cluster.cut_power(store));
        cluster.sleep(10 * SECOND).await;
        let plan = WriteOff::plan(&database, &file).await.unwrap().unwrap();
        plan.carry_out(&database, &file).await.unwrap();
        set(&database, "new").await;
        assert_eq!(get(&database).await, "new");
    });
}

/// All replicas seal the start of their first shard. The operator does as `force-recover` advises.
#[test]
fn whole_shards_leave_excluded_machines_although_an_earlier_one_has_no_whole_copy() {
    let mut scenario = Scenario::calm(13);
    scenario.machines[..10].fill(vec![NodeClass::Pipeline]);
    scenario.machines[10..].fill(vec![NodeClass::Storage]);
    scenario.settings.shard_bytes_max = 16 << 10;
    play(scenario, async |cluster, story| {
        let (database, logs) = (&story.operator.database, logs(cluster, story).await);
        for row in 0..100 {
            let write = async |tx: Transaction| {
                tx.set(format!("b{row:03}"), vec![0; 1000]);
                Ok(())
            };
            database.run(write).await.unwrap();
        }
        set(database, "kept").await;
        cluster.sleep(60 * SECOND).await;
        let heavy = present(database).await.plus(1_000_000);
        let (machines, stores) = (cluster.machines(), cluster.machines().split_off(10));
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        for store in &stores {
            let engine = store.nodes[0].drive.borrow().mount(&cluster.director).1;
            let metadata = engine.open().await.unwrap().unwrap();
            let mut manifest = decode_manifest(&metadata).unwrap().unwrap();
            manifest.held.insert(KeyRange::new("", "a"), heavy);
            engine
                .write(Arc::new(SimpleBatch::default()), encode_manifest(&manifest))
                .await
                .unwrap();
            engine.make_durable().await.unwrap();
        }
        logs[..3].iter().for_each(|log| put_in(log, &DiskImage::default()));
        machines.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(6 * SECOND).await;
        let (database, file) = (force_recovery(cluster).await, cluster.file());
        (0..3).for_each(|_| drop(cluster.add_machine(&[NodeClass::Storage])));
        cluster.sleep(30 * SECOND).await;
        let names = stores.iter().map(|store| store.name.clone()).collect();
        configure(database.rpc(), &file, Configure::Exclude(names)).await.unwrap();
        cluster.sleep(60 * SECOND).await;
        stores.iter().for_each(|store| cluster.cut_power(store));
        cluster.sleep(10 * SECOND).await;
        let plan = WriteOff::plan(&database, &file).await.unwrap().unwrap();
        assert_eq!(plan.ranges().count(), 1, "left whole shards on the excluded machines");
        plan.carry_out(&database, &file).await.unwrap();
        assert_eq!(get(&database).await, "kept");
    });
}

/// Every replica has written a slice of a heavy batch, and a forced recovery ends just before that batch.
/// The slices are forged. They span "k", which the batch did not touch.
#[test]
fn slices_of_a_dropped_batch_are_not_served_and_the_older_rows_in_them_are_not_erased() {
    let mut scenario = Scenario::calm(13);
    scenario.machines[..10].fill(vec![NodeClass::Pipeline]);
    scenario.machines[10..].fill(vec![NodeClass::Storage]);
    play(scenario, async |cluster, story| {
        let (database, logs) = (&story.operator.database, logs(cluster, story).await);
        let write = async |tx: Transaction| {
            ["a", "j", "k", "l", "z"].into_iter().for_each(|key| tx.set(key, "kept"));
            Ok(())
        };
        database.run(write).await.unwrap();
        cluster.sleep(60 * SECOND).await;
        let heavy = present(database).await.plus(1_000_000);
        let (machines, stores) = (cluster.machines(), cluster.machines().split_off(10));
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        let engine_of = |store: &Machine| store.nodes[0].drive.borrow().mount(&cluster.director).1;
        for engine in stores.iter().map(|store| engine_of(store)) {
            let metadata = engine.open().await.unwrap().unwrap();
            let mut manifest = decode_manifest(&metadata).unwrap().unwrap();
            manifest.held.insert(KeyRange::new("j", "l\0"), heavy);
            let rows = ["j", "l"].map(|key| (key.into(), Some("dropped".into())));
            let slice = SimpleBatch { rows: rows.into(), ..SimpleBatch::default() };
            engine.write(Arc::new(slice), encode_manifest(&manifest)).await.unwrap();
            engine.make_durable().await.unwrap();
        }
        logs[..3].iter().for_each(|log| put_in(log, &DiskImage::default()));
        machines.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(6 * SECOND).await;
        let database = force_recovery(cluster).await;

        // The second time, the stores on disk have gone past the slices' version.
        for _ in 0..2 {
            for _ in 0..300 {
                let get = Get { version: present(&database).await, key: "j".into() };
                for store in &stores {
                    let answer = database.rpc().call(&store.nodes[0].address, &get).await;
                    assert!(!matches!(answer, Ok(Ok(_))), "answered {answer:?}");
                }
                cluster.sleep(SECOND / 10).await;
            }
            for key in ["a", "z"] {
                let value = database.run(async |tx: Transaction| tx.get(key).await).await;
                assert_eq!(value.unwrap(), Some("kept".into()));
            }
            // The shard is not taken for whole, and not given up while parts of it are served.
            assert!(!WriteOff::obstacles(&database, &cluster.file()).await.unwrap().is_empty());
            stores.iter().for_each(|store| cluster.cut_power(store));
            for store in &stores {
                let (engines, mut found) = (store.nodes[0].drive.borrow().engines(), Vec::new());
                for engine in engines {
                    engine.open().await.unwrap();
                    found.extend(engine.get_urgently(vec![b"k".to_vec()]).await.unwrap());
                }
                assert!(found.contains(&Some("kept".into())), "erased a confirmed row");
            }
            stores.iter().for_each(|store| cluster.restore_power(store));
        }
    });
}

/// A shard has moved in the history that is dropped, and the owners that the kept map names are lost.
/// Its older rows are left only in a store to which that map gives nothing.
#[test]
fn a_store_is_not_erased_on_the_word_of_a_map_that_a_forced_recovery_has_set_back() {
    let mut scenario = Scenario::calm(11);
    scenario.machines[3..].fill(vec![NodeClass::Pipeline]);
    play(scenario, async |cluster, story| {
        let database = &story.operator.database;
        set(database, "kept").await;
        let add = || [(); 3].map(|()| cluster.add_machine(&[NodeClass::Storage]));
        let owners = add();
        cluster.sleep(15 * SECOND).await;
        let spares = add();
        let logs = logs(cluster, story).await;
        while !database.view().get().unwrap().cluster_state.retired.is_empty() {
            cluster.sleep(SECOND).await;
        }
        let holds = async |machine: &Machine| {
            let get = Get { version: present(database).await, key: "k".into() };
            database.rpc().call(&machine.nodes[0].address, &get).await.unwrap().is_ok()
        };
        assert_eq!(join_all(owners.iter().map(|it| holds(it))).await, [true; 3]);
        let machines = cluster.machines();
        let disks = Vec::from_iter(machines.iter().map(|machine| image(machine)));
        owners[1..].iter().for_each(|owner| cluster.destroy(owner));
        cluster.sleep(40 * SECOND).await;
        let have_copies = join_all(spares.iter().map(|it| holds(it))).await;
        let last = &spares[have_copies.iter().position(|has| *has).unwrap()];
        cluster.destroy(&owners[0]);

        machines.iter().for_each(|machine| cluster.cut_power(machine));
        let others = || machines.iter().zip(&disks).filter(|(it, _)| it.id != last.id);
        others().for_each(|(machine, disk)| put_in(machine, disk));
        logs[..3].iter().for_each(|log| put_in(log, &DiskImage::default()));
        others().for_each(|(machine, _)| cluster.restore_power(machine));
        let database = force_recovery_past(cluster, story, last).await;

        let drive = &last.nodes[0].drive;
        for _ in 0..2 {
            cluster.restore_power(last);
            cluster.sleep(20 * SECOND).await;
            cluster.cut_power(last);
            let (engines, mut found) = (drive.borrow().engines(), Vec::new());
            for engine in engines {
                engine.open().await.unwrap();
                found.extend(engine.get_urgently(vec![b"k".to_vec()]).await.unwrap());
            }
            assert!(found.contains(&Some("kept".into())), "erased a confirmed row");
        }
        cluster.restore_power(last);
        let plan = WriteOff::plan(&database, &cluster.file()).await.unwrap().unwrap();
        plan.carry_out(&database, &cluster.file()).await.unwrap();
        cluster.sleep(20 * SECOND).await;
        assert!(drive.borrow().quarantined_stores().is_empty());
    });
}

/// Two replicas have forged slices, and crash again and again while they seal them. The third has none, and comes late.
#[test]
fn sealed_slices_outlive_crashes_and_are_discarded_once_a_sound_replica_is_back() {
    let mut scenario = Scenario::calm(13);
    scenario.machines[..10].fill(vec![NodeClass::Pipeline]);
    scenario.machines[10..].fill(vec![NodeClass::Storage]);
    play(scenario, async |cluster, story| {
        let (database, logs) = (&story.operator.database, logs(cluster, story).await);
        set(database, "kept").await;
        cluster.sleep(60 * SECOND).await;
        let heavy = present(database).await.plus(1_000_000);
        let (machines, mut stores) = (cluster.machines(), cluster.machines().split_off(10));
        let sound = stores.pop().unwrap();
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        let engine_of = |store: &Machine| store.nodes[0].drive.borrow().mount(&cluster.director).1;
        for engine in stores.iter().map(|store| engine_of(store)) {
            let metadata = engine.open().await.unwrap().unwrap();
            let mut manifest = decode_manifest(&metadata).unwrap().unwrap();
            manifest.held.insert(KeyRange::new("j", "l"), heavy);
            let rows = [("j".into(), Some("dropped".into()))].into();
            let slice = SimpleBatch { rows, ..SimpleBatch::default() };
            engine.write(Arc::new(slice), encode_manifest(&manifest)).await.unwrap();
            engine.make_durable().await.unwrap();
        }
        logs[..3].iter().for_each(|log| put_in(log, &DiskImage::default()));
        machines.iter().filter(|it| it.id != sound.id).for_each(|it| cluster.restore_power(it));
        let database = force_recovery_without(cluster, story, &sound).await;

        let crash = async {
            for _ in 0..25 {
                cluster.sleep(cluster.rng.millis(1.0, 6000.0)).await;
                let node = &stores[cluster.rng.below(2)].nodes[0];
                cluster.take_down(node);
                cluster.bring_up(node);
            }
        };
        let read = async {
            loop {
                // A founder may have rebuilt the range from logs that have yet to hear of the trim point.
                for (key, value) in [("j", None), ("k", Some("kept".into()))] {
                    let get = Get { version: present(&database).await, key: key.into() };
                    for store in &stores {
                        let answer = database.rpc().call(&store.nodes[0].address, &get).await;
                        answer.into_iter().flatten().for_each(|it| assert_eq!(it, value));
                    }
                }
                cluster.sleep(SECOND / 50).await;
            }
        };
        race(crash, read).await;
        for store in &stores {
            cluster.cut_power(store);
            let (engines, mut found) = (store.nodes[0].drive.borrow().engines(), Vec::new());
            for engine in engines {
                engine.open().await.unwrap();
                found.extend(engine.get_urgently(vec![b"k".to_vec()]).await.unwrap());
            }
            assert!(found.contains(&Some("kept".into())), "erased a confirmed row");
            cluster.restore_power(store);
        }
        cluster.restore_power(&sound);
        cluster.sleep(40 * SECOND).await;
        assert_eq!(get(&database).await, "kept");
        assert!(stores.iter().all(|it| it.nodes[0].drive.borrow().quarantined_stores().is_empty()));
    });
}
