//! Restores of all keys, whose rows go to storage past the logs.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{collections::BTreeSet, rc::Rc, time::Duration};

use futures::future::join;
use ledgerline_backup::{
    Error, job,
    restore::{Leftovers, Moment, Phase, Request, Sizes, abandon_with, restore, statuses},
};
use ledgerline_client::{
    ChangeFeedError, Database, Options, Transaction,
    admin::{Refounding, WriteOff},
};
use ledgerline_engine::Fault;
use ledgerline_protocol::{
    KeyRange, MutationKind, ProtocolRange, Version,
    locks::RESTORE_KEYS,
    messages::control::Configure,
    shard_map::{SHARDS, Shard},
    status::NodeClass,
};
use ledgerline_runtime::race;

use ledgerline_sim::{
    audit, backup,
    cluster::{Cluster, Machine},
    model::Row,
    operator::Operator,
    probes,
    scenario::Scenario,
    story::Story,
    untested::CarryOut,
    world::DiskImage,
};
use ledgerline_stories::{
    SECOND, application,
    inspect::links_between,
    owners::{lose, users_shard, with_owners_and_spares, with_owners_and_spares_on},
    play_in_parallel,
    restores::Site,
    seed, stage, stage_at_length_on, stage_on,
};

use super::leaps;

/// Files of 3 kB, and shards of a few files.
fn scenario() -> Scenario {
    let mut scenario = Scenario::calm(8);
    (scenario.settings.window_versions, scenario.settings.memory_bytes) = (1_000_000, 1 << 20);
    scenario.settings.shard_bytes_max = 16 << 10;
    scenario
}

struct Drill {
    site: Site,
    rows: Vec<Row>,
}

impl Drill {
    /// Backs up a snapshot and some log, and then empties the cluster.
    async fn new(cluster: &Rc<Cluster>, story: &Story) -> Self {
        let site = Site::new(cluster, story);
        site.write(|tx| (0..500).for_each(|row| tx.set(format!("k{row:03}"), [row as u8; 100])))
            .await;
        site.start_backup(3600 * SECOND).await;
        site.write(|tx| (0..500).step_by(7).for_each(|row| tx.add(format!("k{row:03}"), 1))).await;
        site.backed_up().await;
        job::stop(&site.database).await.unwrap();
        let rows = audit::read_all(&site.database, KeyRange::USER).await.unwrap();
        site.write(|tx| tx.clear_range(KeyRange::USER.begin, KeyRange::USER.end)).await;
        Self { site, rows }
    }

    async fn restore(&self) -> Result<(), Error> {
        let sizes = Sizes { transaction_bytes: 1000, log_stage_bytes: 1000 };
        let request = Request { may_overwrite: true, ..backup::request(Moment::Newest, sizes) };
        restore(&self.site.database, &self.site.catalog().await, &request, drop).await.map(drop)
    }

    /// Begins a restore, and lets it load only so many files.
    async fn begin(&self, files: usize) {
        let is_writing = async || {
            let all = statuses(&self.site.database).await.unwrap();
            all.iter().any(|it| it.restore.phase == Phase::Writing)
        };
        let restore = async { panic!("it ended: {:?}", self.restore().await) };
        race(restore, async { while !is_writing().await {} }).await;
        self.site.cluster.bucket.limit_file_reads(Some(files));
        self.site.cluster.sleep(SECOND).await;
    }

    /// Lets the restore go on, and returns its failure.
    async fn end(&self) -> Option<Error> {
        self.site.cluster.bucket.limit_file_reads(None);
        loop {
            match statuses(&self.site.database).await.unwrap().pop().unwrap().restore {
                it if it.is_running() => self.site.cluster.sleep(SECOND / 100).await,
                it => return it.error(),
            }
        }
    }

    async fn assert_replicas_have(&self, rows: &[Row]) {
        let Site { cluster, database } = &self.site;
        while audit::check_replicas(cluster, database, rows).await.unwrap().is_some() {
            cluster.sleep(SECOND).await;
        }
    }

    async fn first_owners(&self) -> Vec<Rc<Machine>> {
        let shards =
            self.site.database.run(|tx| tx.locations(KeyRange::prefix(b"k"))).await.unwrap();
        shards[0].addresses.iter().filter_map(|it| self.site.cluster.machine_at(it)).collect()
    }
}

async fn present(database: &Database) -> Version {
    database.run(|tx| tx.read_version()).await.unwrap()
}

fn restart_with(cluster: &Rc<Cluster>, machine: &Machine, image: &DiskImage) {
    cluster.cut_power(machine);
    machine.nodes[0].drive.borrow_mut().restore(image);
    cluster.restore_power(machine);
}

async fn exclude(story: &Story, machines: &[Rc<Machine>]) {
    let names = machines.iter().map(|it| it.name.clone()).collect();
    assert!(story.operator.configure(Configure::Exclude(names)).await);
}

fn hold_back(machine: &Machine, lag: Duration) {
    machine.nodes[0].handle().unwrap().hold_storage_back(lag);
}

#[test]
fn shards_are_spread_before_their_first_row_is_restored() {
    stage(scenario(), async |cluster, story| {
        let system = story.operator.database.with_options(Options::system());
        let drill = Drill::new(cluster, story).await;
        let shards = async || audit::read_all(&system, SHARDS).await.unwrap();
        cluster.sleep(2 * SECOND).await;
        while shards().await.len() > 2 {
            cluster.sleep(SECOND).await;
        }
        drill.begin(0).await;
        cluster.sleep(3 * SECOND).await;
        let shards = shards().await.into_iter().map(|(_, value)| Shard::decode(&value).unwrap());
        assert!(BTreeSet::from_iter(shards.flat_map(|shard| shard.owners)).len() > 4);
    });
}

#[test]
fn owners_whose_disks_go_back_to_before_an_ingestion_copy_its_rows() {
    let probes = stage_on(seed(), scenario(), async |cluster, story| {
        let drill = Drill::new(cluster, story).await;
        drill.begin(0).await;
        cluster.sleep(3 * SECOND).await;
        let owners = drill.first_owners().await;
        let images = [0, 1].map(|index| owners[index].nodes[0].drive.borrow().image());
        assert!(drill.end().await.is_none());
        owners.iter().zip(&images).for_each(|(owner, image)| restart_with(cluster, owner, image));
        drill.assert_replicas_have(&drill.rows).await;
    });
    assert!(probes.contains_key("storage: had missed ingested rows"));
}

/// The owner catches up past records whose rows it lacks, and which lie among the keys that were cleared.
/// On some seeds it has so few of those keys that an early clear frees its disk.
#[test]
fn an_owner_that_catches_up_on_a_full_disk_does_not_skip_an_ingestion() {
    static HAS_CAUGHT_UP: AtomicBool = AtomicBool::new(false);
    play_in_parallel(seed()..seed() + 4, |seed| ingest_behind_a_full_disk(seed, &HAS_CAUGHT_UP));
    assert!(HAS_CAUGHT_UP.load(Relaxed), "no owner had to catch up");
}

fn ingest_behind_a_full_disk(seed: u64, has_caught_up: &'static AtomicBool) {
    let mut scenario = scenario();
    scenario.settings.shard_bytes_max = 16 << 20;
    stage_at_length_on(seed, scenario, async |cluster, story| {
        let drill = Drill::new(cluster, story).await;
        drill.begin(0).await;
        cluster.sleep(3 * SECOND).await;
        let owner = &drill.first_owners().await[0];
        let image = owner.nodes[0].drive.borrow().image();
        let system = drill.site.database.with_options(Options::system());
        for value in [Some([7; 1000]), None] {
            for first in 0..10 {
                let write_past_the_lock = async |tx: Transaction| {
                    tx.get(RESTORE_KEYS.begin).await?;
                    for key in (first..500).step_by(10).map(|row| format!("k{row:03}/")) {
                        value.map_or_else(|| tx.clear(&key), |value| tx.set(&key, value));
                    }
                    Ok(())
                };
                system.run(write_past_the_lock).await.unwrap();
            }
        }
        cluster.bucket.limit_file_reads(Some(4));
        cluster.sleep(3 * SECOND).await;
        assert!(probes::count("storage: ingested rows") > 0);

        restart_with(cluster, owner, &image);
        owner.nodes[0].drive.borrow().corrupt_engine(Fault::RoomInAll(200_000));
        for _ in 0..100 {
            if probes::count("storage: caught up on a range ahead of the stream") > 0 {
                has_caught_up.store(true, Relaxed);
                break;
            }
            cluster.sleep(SECOND).await;
        }
        owner.nodes[0].drive.borrow().set_trouble(None);
        assert!(drill.end().await.is_none());
        drill.assert_replicas_have(&drill.rows).await;
    });
}

#[test]
fn ingested_rows_survive_moves_and_power_cuts() {
    play_in_parallel(0..4, |seed| {
        let probes = stage_on(seed, scenario(), async |cluster, story| {
            let drill = Drill::new(cluster, story).await;
            drill.begin(0).await;
            for _ in 0..4 {
                cluster.add_machine(&[NodeClass::Storage]);
                for _ in 0..4 {
                    cluster.bucket.limit_file_reads(Some(4));
                    cluster.sleep(cluster.rng.millis(30.0, 1500.0)).await;
                }
                cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
                cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
                present(&drill.site.database).await;
            }
            assert!(drill.end().await.is_none());
            drill.assert_replicas_have(&drill.rows).await;
        });
        assert!(probes.contains_key("storage: ingested rows"));
    });
}

/// One destination has copied the shard while it was empty, and the move waits for the other.
#[test]
fn a_shard_that_was_moving_while_it_was_restored_survives_the_loss_of_two_owners() {
    play_in_parallel(1..6, |seed| {
        with_owners_and_spares_on(seed, async |cluster, story, owners, spares| {
            let (drill, [early, late]) = (Drill::new(cluster, story).await, spares) else {
                panic!()
            };
            drill.begin(0).await;
            cluster.sleep(5 * SECOND).await;
            let links = links_between(late, owners.iter().chain([early]).map(|it| it.id));
            cluster.network.cut(&links);
            exclude(story, &owners[1..]).await;
            cluster.sleep(5 * SECOND).await;
            assert_eq!(users_shard(story).await.destinations().count(), 2);

            hold_back(early, 60 * SECOND);
            assert!(drill.end().await.is_none());
            cluster.network.heal(&links);
            while users_shard(story).await.assignees().count() > 3 {
                cluster.sleep(SECOND).await;
            }
            cluster.sleep(3 * SECOND).await;
            [&owners[0], late].into_iter().for_each(|machine| cluster.destroy(machine));
            hold_back(early, Duration::ZERO);
            let read = audit::read_all(&drill.site.database, KeyRange::USER);
            let rows = story.within(30 * SECOND, "serve the last copy", read).await.unwrap();
            assert!(rows == Ok(drill.rows));
        });
    });
}

/// An owner takes the rows, loses the shard, and gets it back, all before it has come to the record.
/// The only source that it reaches is as far behind, and has an old disk.
#[test]
fn a_receipt_does_not_vouch_for_a_later_copy_that_lacks_its_rows() {
    with_owners_and_spares(async |cluster, story, owners, spares| {
        let drill = Drill::new(cluster, story).await;
        let [returning, old, sound] = owners else { panic!() };
        let taken_by = async |servers| {
            while probes::count("storage: ingested rows") < servers {
                cluster.sleep(SECOND / 5000).await;
            }
        };
        drill.begin(0).await;
        cluster.sleep(12 * SECOND).await;
        let image = old.nodes[0].drive.borrow().image();
        hold_back(returning, 2 * SECOND);
        cluster.bucket.limit_file_reads(None);
        taken_by(2).await;
        cluster.sleep(SECOND / 10).await;
        restart_with(cluster, old, &image);
        taken_by(3).await;
        [returning, old].into_iter().for_each(|machine| hold_back(machine, 300 * SECOND));
        cluster.sleep(SECOND).await;
        exclude(story, &[returning.clone(), spares[1].clone()]).await;
        let drops = probes::count("storage: dropped a range");
        while probes::count("storage: dropped a range") == drops {
            cluster.sleep(SECOND / 100).await;
        }

        let links = links_between(returning, [sound.id, spares[0].id]);
        cluster.network.cut(&links);
        assert!(story.operator.configure(Configure::Include(vec![returning.name.clone()])).await);
        exclude(story, &spares[..1]).await;
        cluster.sleep(12 * SECOND).await;
        cluster.network.heal(&links);
        [returning, old].into_iter().for_each(|machine| hold_back(machine, Duration::ZERO));
        assert!(drill.end().await.is_none());
        drill.assert_replicas_have(&drill.rows).await;
    });
}

#[test]
fn replicas_agree_after_a_restore_is_abandoned_with_rows_that_only_some_have() {
    play_in_parallel(1..10, |seed| {
        stage_on(seed, scenario(), async |cluster, story| {
            let drill = Drill::new(cluster, story).await;
            drill.begin(0).await;
            cluster.sleep(3 * SECOND).await;
            let late = drill.first_owners().await[0].nodes[0].handle().unwrap();
            late.hold_storage_back(5 * SECOND);
            cluster.bucket.limit_file_reads(None);
            cluster.sleep(SECOND / 3).await;
            abandon_with(&drill.site.database, &KeyRange::USER, Leftovers::Kept)
                .await
                .unwrap()
                .unwrap();
            late.hold_storage_back(Duration::ZERO);
            let rows = audit::read_all(&drill.site.database, KeyRange::USER).await.unwrap();
            drill.assert_replicas_have(&rows).await;
        });
    });
}

#[test]
fn a_feed_gets_every_restored_row_or_an_error_and_a_backup_has_no_gap() {
    stage(scenario(), async |cluster, story| {
        let (drill, reader) = (Drill::new(cluster, story).await, application(cluster));
        let read_all_rows = async |after| {
            let (mut feed, mut keys) = (reader.changes(KeyRange::USER, after), BTreeSet::new());
            while keys.len() < drill.rows.len() {
                for commit in feed.next().await?.commits {
                    let sets = commit.mutations.iter().filter(|it| it.kind == MutationKind::Set);
                    keys.extend(sets.map(|it| it.key.to_vec()));
                }
            }
            Ok(())
        };
        let before = present(&reader).await;
        drill.restore().await.unwrap();
        assert!(matches!(read_all_rows(before).await, Err(ChangeFeedError::TooFarBehind(_))));

        let (read, restored) = join(read_all_rows(present(&reader).await), drill.restore()).await;
        assert!(read.is_ok() && restored.is_ok(), "an open feed needs no hold: {read:?}");

        drill.site.start_backup(3600 * SECOND).await;
        let windows = drill.site.catalog().await.windows().len();
        drill.restore().await.unwrap();
        drill.site.backed_up().await;
        assert_eq!(drill.site.catalog().await.windows().len(), windows);
    });
}

#[test]
fn a_restore_goes_on_after_its_folder_has_been_mounted_anew() {
    stage(Scenario::calm(5), async |cluster, story| {
        let drill = Drill::new(cluster, story).await;
        drill.begin(0).await;
        cluster.bucket.mount_anew();
        assert!(drill.end().await.is_none());
        drill.assert_replicas_have(&drill.rows).await;
    });
}

#[test]
fn a_restore_fails_if_rows_that_it_has_written_are_written_off() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (drill, file) = (Drill::new(cluster, story).await, cluster.file());
        drill.begin(1).await;
        lose(cluster, story, owners).await;
        let plan = WriteOff::plan(&drill.site.database, &file).await.unwrap().unwrap();
        plan.carry_out(&drill.site.database, &file).await.unwrap();
        assert!(drill.end().await.is_some_and(|it| it.to_string().contains("written off")));
        drill.restore().await.unwrap();
        assert_eq!(audit::read_all(&drill.site.database, KeyRange::USER).await, Ok(drill.rows));
    });
}

#[test]
fn a_restore_is_exact_after_a_forced_recovery() {
    play_in_parallel(0..3, |seed| {
        let mut scenario = scenario();
        scenario.machines =
            [NodeClass::Any, NodeClass::Pipeline].map(|it| vec![vec![it]; 5]).concat();
        stage_on(seed, scenario, async |cluster, story| {
            cluster.sleep(20 * SECOND).await;
            let mut drill = Drill::new(cluster, story).await;
            drill.begin(0).await;
            let cluster_state = drill.site.database.view().get().unwrap().cluster_state.clone();
            cluster.bucket.limit_file_reads(Some(12));
            cluster.sleep(cluster.rng.millis(20.0, 200.0)).await;
            for log in &cluster_state.generation.as_ref().unwrap().logs.teams[0][..3] {
                restart_with(
                    cluster,
                    &cluster.machine_at(&log.address).unwrap(),
                    &DiskImage::default(),
                );
            }
            cluster.sleep(5 * SECOND).await;
            let (desk, file) = (cluster.connect_as_operator(ProtocolRange::OWN), cluster.file());
            let plan = Refounding::force(desk.rpc(), &file, &[]).await.unwrap();
            plan.carry_out(desk.rpc(), &file).await.unwrap();
            drill.site.database = Operator::new(cluster).database.clone();
            assert!(drill.end().await.is_none());
            drill.assert_replicas_have(&drill.rows).await;
        });
    });
}

#[test]
fn ingested_rows_do_not_overtake_a_snapshot_that_has_yet_to_be_saved() {
    let mut scenario = scenario();
    scenario.settings.window_versions = 5_000_000;
    stage(scenario, async |cluster, story| {
        let drill = Drill::new(cluster, story).await;
        cluster.sleep(12 * SECOND).await;
        let snapshot = drill.site.database.take_snapshot(KeyRange::ALL).await.unwrap();
        drill.restore().await.unwrap();
        cluster.sleep(6 * SECOND).await;
        assert_eq!(snapshot.begin().get_range(KeyRange::USER).await.unwrap().rows, []);
    });
}

#[test]
fn a_feed_that_was_away_during_a_restore_gets_every_row() {
    restore_while_a_feed_is_away(false);
}

#[test]
fn a_feed_that_was_away_during_a_cold_start_and_a_restore_gets_every_row() {
    restore_while_a_feed_is_away(true);
}

fn restore_while_a_feed_is_away(starts_cold: bool) {
    let mut scenario = scenario();
    scenario.settings.log_retention_versions = 30_000_000;
    stage(scenario, async move |cluster, story| {
        if starts_cold {
            leaps::age(&story.operator.database).await;
        }
        let (drill, reader) = (Drill::new(cluster, story).await, application(cluster));
        let saved = reader.position_at(present(&reader).await).await.unwrap();
        cluster.sleep(3 * SECOND).await;
        if starts_cold {
            leaps::cold_start(cluster, &reader).await;
        }
        drill.restore().await.unwrap();
        let (mut feed, end) = (reader.changes(KeyRange::USER, saved), present(&reader).await);
        let mut sets = 0;
        while feed.position().await.unwrap().version() < end {
            for commit in feed.next().await.unwrap().commits {
                sets += commit.mutations.iter().filter(|it| it.kind == MutationKind::Set).count();
            }
        }
        assert!(sets >= drill.rows.len());
    });
}
