//! A leap of the versions passes those of other histories, and takes no time.

use std::{rc::Rc, time::Duration};

use futures::future::join;
use ledgerline_backup::{
    job,
    restore::{Import, ImportWriter, Moment, statuses},
};
use ledgerline_client::{Database, Leaps, Options, Version};
use ledgerline_protocol::{KeyRange, Trust, stored, version_line::first_version};

use ledgerline_sim::{cluster::Cluster, scenario::Scenario, world::BucketTrouble};
use ledgerline_stories::{
    SECOND, application, chosen_seed,
    foundings::{cluster_state, on_seeds},
    restores::{Site, import, row},
    stage, stage_at_length, stage_at_length_on,
};

use super::restores::scenario;

const DAY: u64 = 24 * 3600 * 1_000_000;

async fn present(database: &Database) -> Version {
    database.run(|tx| tx.read_version()).await.unwrap()
}

/// Leaves the versions far below a line, as they are after a long run. So the next cold start leaps by a year.
pub(super) async fn age(database: &Database) {
    database.advance_version_past(present(database).await.plus(400 * DAY)).await.unwrap();
}

pub(super) async fn cold_start(cluster: &Rc<Cluster>, database: &Database) {
    let before = present(database).await;
    cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
    cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
    assert!(present(database).await.since(before) > 300 * DAY, "it has not leapt far");
}

#[test]
fn disks_that_are_put_back_pass_the_undone_versions_although_those_were_ahead_of_the_clock() {
    on_seeds(1, Scenario::calm(3), async |cluster, story| {
        let (database, machines) = (&story.operator.database, cluster.machines());
        let line = || first_version(database.runtime().unix_time());
        let ahead = line().plus(60_000_000);
        database.advance_version_past(ahead).await.unwrap();
        cluster.sleep(SECOND).await;
        let images = Vec::from_iter(machines.iter().map(|it| it.nodes[0].drive.borrow().image()));
        while line() < ahead.plus(2_000_000) {
            cluster.sleep(SECOND).await;
        }
        let undone = present(database).await;
        for (machine, image) in machines.iter().zip(&images) {
            cluster.cut_power(machine);
            machine.nodes[0].drive.borrow_mut().restore(image);
        }
        machines.iter().for_each(|machine| cluster.restore_power(machine));
        assert!(present(&application(cluster)).await > undone, "undone versions come again");
    });
}

#[test]
fn cold_starts_keep_a_cluster_on_its_line() {
    stage(scenario(), async |cluster, story| {
        let database = &story.operator.database;
        for _ in 0..3 {
            cluster.sleep(5 * SECOND).await;
            cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
            cluster.sleep(2 * SECOND).await;
            cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
            let version = present(database).await;
            assert!(version < first_version(database.runtime().unix_time()).plus(DAY));
        }
    });
}

#[test]
fn an_import_passes_the_versions_to_which_a_cold_start_has_taken_its_source() {
    stage(scenario(), async |cluster, story| {
        let database = &story.operator.database;
        let (exported, time) = (present(database).await, database.runtime().unix_time());
        cluster.sleep(20 * SECOND).await;
        let restarted = first_version(database.runtime().unix_time());
        import_from(database, exported, time).await;
        assert!(present(database).await > restarted, "the source's later versions come again");
    });
}

async fn import_from(database: &Database, exported: Version, time: Duration) {
    let load = async |writer: &ImportWriter| writer.write(&row("k1")).await;
    Import { time: Some(time), ..import(exported, true) }.run(database, load).await.unwrap();
}

/// Random imports, cold starts, rollbacks and recoveries. After each, the versions are above all that any of
/// these histories has used, and not beyond their line, from where they would go on to the next.
async fn leap_at_random(cluster: &Rc<Cluster>) {
    let connect =
        || cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Operator);
    let (mut database, machines) = (connect(), cluster.machines());
    let runtime = database.runtime().clone();
    let line = || first_version(runtime.unix_time());
    let copy = || Vec::from_iter(machines.iter().map(|it| it.nodes[0].drive.borrow().image()));
    let (mut images, mut steps) = (copy(), Vec::new());
    for _ in 0..16 {
        let (used, time) = (present(&database).await, runtime.unix_time());
        let all = ["own import", "import", "copy", "cold start", "rollback", "recovery"];
        let step = all[runtime.random() as usize % all.len()];
        steps.push(step);
        let mut least = used;
        match step {
            "own import" | "import" => {
                // The other source is a little younger or older, and has just had a cold start.
                let other = line().minus(runtime.random() % 20_000_000);
                least = line();
                import_from(&database, if step == "import" { other } else { used }, time).await;
            }
            "copy" => images = copy(),
            "recovery" => {
                let generation = cluster_state(&database).generation.clone().unwrap();
                let machine = cluster.machine_at(&generation.sequencer.address).unwrap();
                cluster.cut_power(&machine);
                present(&database).await;
                cluster.restore_power(&machine);
                cluster.sleep(3 * SECOND).await;
            }
            _ => {
                machines.iter().for_each(|machine| cluster.cut_power(machine));
                for (machine, image) in machines.iter().zip(&images).filter(|_| step == "rollback")
                {
                    machine.nodes[0].drive.borrow_mut().restore(image);
                }
                cluster.sleep(SECOND).await;
                machines.iter().for_each(|machine| cluster.restore_power(machine));
                database = connect();
            }
        }
        let version = present(&database).await;
        assert!(version >= least, "versions come again after {steps:?}");
        assert!(version <= line(), "versions are beyond their line after {steps:?}");
        cluster.sleep(SECOND * (runtime.random() % 4) as u32).await;
    }
}

#[test]
fn no_mixture_of_imports_cold_starts_and_rollbacks_repeats_versions_or_leaves_the_line() {
    for seed in chosen_seed().map_or(0..4, |seed| seed..seed + 1) {
        stage_at_length_on(seed, Scenario::calm(5), async |cluster, _| {
            leap_at_random(cluster).await
        });
    }
}

#[test]
fn repeated_imports_end_no_snapshot_early_and_leave_no_feed_behind() {
    let mut scenario = scenario();
    scenario.settings.log_retention_versions = 30_000_000;
    stage_at_length(scenario, async |cluster, story| {
        let (database, others) = (&story.operator.database, KeyRange::prefix(b"other"));
        let (exported, time) = (present(database).await, database.runtime().unix_time());
        let import_for = async |span: Duration| {
            let began = database.runtime().now();
            while database.runtime().now() - began < span {
                import_from(database, exported, time).await;
                cluster.sleep(SECOND).await;
            }
        };
        let snapshot = database.create_snapshot("kept", others.clone(), 80 * SECOND).await.unwrap();
        import_for(35 * SECOND).await;
        let saved = database.position_at(present(database).await).await.unwrap();
        import_for(20 * SECOND).await;
        snapshot.begin().get("other").await.expect("the snapshot has time left");
        database.changes(others, saved).next().await.expect("the feed was not away for long");
    });
}

/// Known issue: imports-starve-readers.
#[test]
#[should_panic(expected = "every attempt was too old")]
fn a_read_within_the_window_gets_through_beside_repeated_imports() {
    let mut scenario = scenario();
    scenario.settings.window_versions = 5_000_000;
    stage_at_length(scenario, async |cluster, story| {
        let (database, reader) = (&story.operator.database, application(cluster));
        let (exported, time) = (present(database).await, database.runtime().unix_time());
        import_from(database, exported, time).await;
        let until = database.runtime().now() + 20 * SECOND;
        let import = async {
            while database.runtime().now() < until + 5 * SECOND {
                import_from(database, exported, time).await;
            }
        };
        let read = async {
            while database.runtime().now() < until {
                let tx = reader.begin();
                tx.read_version().await.unwrap();
                cluster.sleep(9 * SECOND / 2).await;
                if tx.get("other").await.is_ok() {
                    return true;
                }
            }
            false
        };
        assert!(join(import, read).await.1, "every attempt was too old");
    });
}

#[test]
fn a_leap_that_was_noted_ahead_is_not_there_to_be_noted_again() {
    stage(scenario(), async |_, story| {
        let system = story.operator.database.with_options(Options::system());
        for _ in 0..3 {
            Leaps::leap_past(&system, present(&system).await.plus(30_000_000)).await.unwrap();
            let value = system.run(|tx| tx.get(Leaps::KEY)).await.unwrap().unwrap();
            let leaps: Leaps = stored::decode(&value).unwrap();
            assert!(leaps.skipped.iter().all(|(_, to)| *to <= leaps.noted), "{leaps:?}");
        }
    });
}

#[test]
fn imports_of_its_own_fresh_exports_keep_a_cluster_on_its_line() {
    stage(scenario(), async |cluster, story| {
        let database = &story.operator.database;
        for _ in 0..3 {
            let (exported, time) = (present(database).await, database.runtime().unix_time());
            cluster.sleep(SECOND).await;
            import_from(database, exported, time).await;
        }
        assert!(present(database).await < first_version(database.runtime().unix_time()).plus(DAY));
    });
}

#[test]
fn time_goes_on_after_more_leaps_than_are_kept() {
    stage_at_length(scenario(), async |cluster, story| {
        let database = &story.operator.database;
        let age = async |version| {
            let system = database.with_options(Options::system());
            system.run(async |tx| Leaps::read(&tx).await).await.unwrap().age(version)
        };
        let first = present(database).await;
        let mut earlier = Duration::ZERO;
        for _ in 0..70 {
            database.advance_version_past(present(database).await.plus(DAY)).await.unwrap();
            cluster.sleep(2 * SECOND).await;
            let now = age(first).await;
            assert!(now > earlier, "time stands still at {earlier:?}");
            earlier = now;
        }
    });
}

#[test]
fn a_cold_start_puts_a_backup_no_further_behind_than_it_takes() {
    stage(scenario(), async |cluster, story| {
        let site = Site::new(cluster, story);
        age(&site.database).await;
        site.start_backup(3600 * SECOND).await;
        cluster.bucket.set_trouble(Some(BucketTrouble::Refusing));
        cold_start(cluster, &site.database).await;
        let lag = job::status(&site.database).await.unwrap().unwrap().lag().unwrap();
        assert!(lag < Duration::from_mins(1), "it is {lag:?} behind");
        cluster.bucket.set_trouble(None);
    });
}

#[test]
fn a_cold_start_makes_no_snapshot_due() {
    stage(scenario(), async |cluster, story| {
        let site = Site::new(cluster, story);
        age(&site.database).await;
        site.start_backup(3600 * SECOND).await;
        cluster.sleep(2 * SECOND).await;
        cold_start(cluster, &site.database).await;
        cluster.sleep(10 * SECOND).await;
        let (_, manifest) = site.repository().manifest().await.unwrap().unwrap();
        assert_eq!(manifest.snapshots_begun, 1);
    });
}

#[test]
fn a_cold_start_ages_neither_a_restore_nor_its_mark() {
    stage(scenario(), async |cluster, story| {
        age(&story.operator.database).await;
        let site = Site::with_stopped_backup(cluster, story).await;
        let old = site.catalog().await.newest().unwrap();
        site.start_backup(3600 * SECOND).await;
        site.stall_restore(Moment::Version(old), 0).await;
        let marked = site.catalog().await.oldest_marked().await.unwrap().expect("it has a mark");
        // The next driver would place another.
        let marks = |name: &String| name.starts_with("restoring/") && *name != marked.1;
        cold_start(cluster, &site.database).await;
        site.backed_up().await;
        cluster.bucket.tamper(|objects| objects.retain(|name, _| !marks(name)));
        let found = site.catalog().await.oldest_marked().await.unwrap();
        assert_eq!(found, Some(marked), "the mark has lapsed");
        assert!(statuses(&site.database).await.unwrap()[0].elapsed < Duration::from_mins(1));
    });
}
