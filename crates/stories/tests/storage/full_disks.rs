//! Disks that are nearly full.

use std::rc::Rc;

use futures::future::try_join_all;
use ledgerline_client::{Options, Transaction};
use ledgerline_engine::Fault;
use ledgerline_protocol::{KeyRange, MutationKind};
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::{Cluster, Node},
    scenario::Scenario,
    world::DiskTrouble,
};
use ledgerline_stories::{SECOND, application, stage, stage_at_length};

fn leave_free(cluster: &Cluster, bytes: u64) {
    let fill = |node: &Rc<Node>| node.drive.borrow().set_trouble(Some(DiskTrouble::Full(bytes)));
    cluster.nodes().iter().for_each(fill);
}

#[test]
fn nearly_full_disks_take_clears_until_little_of_the_reserve_is_left() {
    stage(Scenario::calm(5), async |cluster, _| {
        let options = Options { retry_limit: Some(2), ..Options::default() };
        let database = application(cluster).with_options(options);
        let commits = async |write: fn(&Transaction)| {
            let body = async |transaction| {
                write(&transaction);
                Ok(())
            };
            database.run(body).await.is_ok()
        };
        let reserve = cluster.scenario.settings.disk_reserve_bytes;
        leave_free(cluster, reserve / 2);
        cluster.sleep(SECOND).await;
        assert!(!commits(|tx| tx.set("a", "")).await);
        assert!(!commits(|tx| _ = (tx.clear("a"), tx.set("b", ""))).await);
        assert!(commits(|tx| _ = (tx.clear("a"), tx.clear_range("b", "c"))).await);

        leave_free(cluster, reserve / 16);
        cluster.sleep(SECOND).await;
        assert!(!commits(|tx| tx.clear("a")).await);
    });
}

#[test]
fn a_node_that_has_ceased_to_be_a_log_gives_up_its_spare_segments_when_its_disk_is_full() {
    let mut scenario = Scenario::calm(6);
    scenario.settings.log_segment_bytes = 64 << 10;
    scenario.settings.log_retention_versions = scenario.settings.window_versions;
    stage(scenario, async |cluster, story| {
        let database = application(cluster);
        for _ in 0..20 {
            let write = async |transaction: Transaction| {
                transaction.set("large", vec![7; 50_000]);
                Ok(())
            };
            database.run(write).await.unwrap();
        }
        let view = story.operator.database.view().get().unwrap();
        let log = &view.cluster_state.generation.as_ref().unwrap().logs.teams[0][0];
        let machine = cluster.machine_at(&log.address).unwrap();
        let segments_with = async |free| {
            machine.nodes[0].drive.borrow().set_trouble(Some(DiskTrouble::Full(free)));
            cluster.sleep(25 * SECOND).await;
            machine.nodes[0].drive.borrow().count_files("log-")
        };
        let reserve = cluster.scenario.settings.disk_reserve_bytes;
        assert!(segments_with(reserve / 2).await > 1, "it has no spares");
        assert!(segments_with(reserve / 16).await <= 1, "it has kept its spares");
    });
}

/// Commits take each disk down to the reserve, and collectors bring it back up.
#[test]
fn logs_stay_where_they_are_while_free_space_hovers_at_the_reserve() {
    stage(Scenario::calm(5), async |cluster, story| {
        let reserve = cluster.scenario.settings.disk_reserve_bytes;
        let before = story.operator.generation();
        for _ in 0..80 {
            for node in cluster.nodes() {
                let free = cluster.rng.pick(&[reserve / 10 * 9, reserve / 10 * 11]);
                node.drive.borrow().set_trouble(Some(DiskTrouble::Full(free)));
            }
            cluster.sleep(SECOND / 2).await;
        }
        story.operator.look_again().await;
        let recoveries = story.operator.generation() - before;
        // Each disk may be found full once.
        assert!(recoveries <= 5, "{recoveries} recoveries");
    });
}

#[test]
fn a_log_leaves_a_full_disk_for_one_that_has_ceased_to_be_full() {
    stage(Scenario::calm(5), async |cluster, story| {
        let reserve = cluster.scenario.settings.disk_reserve_bytes;
        leave_free(cluster, reserve / 2);
        cluster.sleep(3 * SECOND).await;
        let view = story.operator.database.view().get().unwrap();
        let log = &view.cluster_state.generation.as_ref().unwrap().logs.teams[0][0];
        for node in cluster.nodes().iter().filter(|node| node.address != log.address) {
            node.drive.borrow().set_trouble(Some(DiskTrouble::Full(reserve / 2 * 3)));
        }
        cluster.sleep(35 * SECOND).await;
        let view = story.operator.database.view().get().unwrap();
        let logs = &view.cluster_state.generation.as_ref().unwrap().logs.teams[0];
        assert!(logs.len() == 4 && !logs.contains(log), "{logs:?}");
    });
}

#[test]
fn an_idle_cluster_writes_little_whether_or_not_disks_are_nearly_full() {
    /// Four blocks a second.
    const USED_BYTES_MAX: u64 = 20 * 4 * 4096;
    stage(Scenario::calm(3), async |cluster, story| {
        let used_of = async |free| {
            leave_free(cluster, free);
            cluster.sleep(20 * SECOND).await;
            match cluster.nodes()[0].drive.borrow().trouble() {
                Some(DiskTrouble::Full(left)) => free - left,
                other => panic!("{other:?}"),
            }
        };
        let (reserve, before) =
            (cluster.scenario.settings.disk_reserve_bytes, story.operator.generation());
        let (usual, sparing) = (used_of(10 * reserve).await, used_of(reserve / 2).await);
        assert!(sparing.max(usual) < USED_BYTES_MAX, "{sparing} bytes, and {usual} with room");
        assert_eq!(story.operator.generation(), before);
    });
}

#[test]
fn a_clear_frees_storage_that_has_no_room_for_the_rows_before_it() {
    stage(Scenario::calm(3), async |cluster, story| {
        let database = application(cluster);
        for node in cluster.nodes() {
            node.drive.borrow().corrupt_engine(Fault::RoomFor(10_000));
        }
        let fill = async |transaction: Transaction| {
            transaction.set("large", vec![7; 50_000]);
            Ok(())
        };
        database.run(fill).await.unwrap();
        cluster.sleep(15 * SECOND).await;
        let clear = async |transaction: Transaction| {
            transaction.clear("large");
            Ok(())
        };
        race(async { database.run(clear).await.unwrap() }, cluster.sleep(10 * SECOND)).await;
        cluster.sleep(20 * SECOND).await;
        story.operator.look_again().await;
        let is_well = story
            .operator
            .with_status(|status| status.nodes.iter().all(|it| it.report.disk_error.is_none()));
        assert_eq!(is_well, Some(true), "storage still has no room for rows that were cleared");
    });
}

#[test]
fn a_clear_of_older_rows_makes_room_for_those_that_wait() {
    stage(Scenario::calm(3), async |cluster, story| {
        let database = application(cluster);
        for node in cluster.nodes() {
            node.drive.borrow().corrupt_engine(Fault::RoomInAll(80_000));
        }
        for key in ["old", "new"] {
            let fill = async |transaction: Transaction| {
                transaction.set(key, vec![7; 50_000]);
                Ok(())
            };
            database.run(fill).await.unwrap();
            cluster.sleep(12 * SECOND).await;
        }
        let clear = async |transaction: Transaction| {
            transaction.clear_range("old", "old0");
            Ok(())
        };
        race(async { database.run(clear).await.unwrap() }, cluster.sleep(5 * SECOND)).await;
        cluster.sleep(20 * SECOND).await;
        story.operator.look_again().await;
        let is_well = story
            .operator
            .with_status(|status| status.nodes.iter().all(|it| it.report.disk_error.is_none()));
        assert_eq!(
            is_well,
            Some(true),
            "storage still has no room, although older rows were cleared"
        );
    });
}

async fn write(cluster: &Cluster, body: impl Fn(&Transaction)) {
    let body = async |transaction| {
        body(&transaction);
        Ok(())
    };
    application(cluster).run(body).await.unwrap();
}

/// The clear is written, but the rows before it still have no room when the power goes.
#[test]
fn a_power_cut_after_an_early_clear_loses_nothing_and_repeats_nothing() {
    stage(Scenario::calm(3), async |cluster, _| {
        let add = |tx: &Transaction| {
            ["counter", "old/counter"].iter().for_each(|key| tx.atomic(MutationKind::Add, key, [1]))
        };
        for node in cluster.nodes() {
            node.drive.borrow().corrupt_engine(Fault::RoomInAll(80_000));
        }
        for (key, bytes) in [("old/row", 50_000), ("new", 90_000)] {
            write(cluster, |tx| _ = (add(tx), tx.set(key, vec![7; bytes]))).await;
            cluster.sleep(12 * SECOND).await;
        }
        write(cluster, |tx| _ = (add(tx), tx.clear_range("old/", "old0"), add(tx))).await;
        cluster.sleep(18 * SECOND).await;
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        cluster.nodes().iter().for_each(|node| node.drive.borrow().set_trouble(None));
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        let read = async |tx: Transaction| {
            try_join_all(["counter", "old/counter", "old/row", "new"].map(|key| tx.get(key))).await
        };
        let rows = application(cluster).run(read).await.unwrap();
        let rows = Vec::from_iter(rows.iter().map(|row| row.as_ref().map(|value| value[0])));
        assert_eq!(rows, [Some(4), Some(1), None, Some(7)]);
    });
}

/// An early clear takes along the rows that its range has been given since, and here those do not fit.
#[test]
fn a_clear_of_older_rows_makes_room_for_those_that_replace_a_range() {
    stage(Scenario::calm(3), async |cluster, story| {
        for node in cluster.nodes() {
            node.drive.borrow().corrupt_engine(Fault::RoomInAll(80_000));
        }
        for name in ["old", "new"] {
            write(cluster, |tx| {
                tx.clear_range(format!("{name}/"), format!("{name}0"));
                tx.set(format!("{name}/row"), vec![7; 50_000]);
            })
            .await;
            cluster.sleep(12 * SECOND).await;
        }
        write(cluster, |tx| tx.clear_range("old/", "old0")).await;
        cluster.sleep(30 * SECOND).await;
        story.operator.look_again().await;
        let is_well = story
            .operator
            .with_status(|status| status.nodes.iter().all(|it| it.report.disk_error.is_none()));
        assert_eq!(is_well, Some(true), "the clear waits for the rows that replace a range");
    });
}

/// Old rows leave no room for a new one, until `clear` removes them.
fn expect_room_after(clear: fn(&Transaction)) {
    stage(Scenario::calm(3), async move |cluster, story| {
        for node in cluster.nodes() {
            node.drive.borrow().corrupt_engine(Fault::RoomInAll(200_000));
        }
        let fill = |tx: &Transaction, name, bytes| {
            (0..100).for_each(|row| tx.set(format!("{name}/{row:03}/"), vec![7; bytes]))
        };
        write(cluster, |tx| _ = (fill(tx, "crumb", 100), fill(tx, "old", 1500))).await;
        cluster.sleep(12 * SECOND).await;
        write(cluster, |tx| tx.set("new", vec![7; 90_000])).await;
        cluster.sleep(12 * SECOND).await;
        write(cluster, clear).await;
        cluster.sleep(15 * SECOND).await;
        story.operator.look_again().await;
        let is_well = story
            .operator
            .with_status(|status| status.nodes.iter().all(|it| it.report.disk_error.is_none()));
        assert_eq!(is_well, Some(true), "the old rows still take their room");
    });
}

#[test]
fn clears_of_single_keys_make_room_for_the_rows_that_wait() {
    expect_room_after(|tx| (0..100).for_each(|row| tx.clear(format!("old/{row:03}/"))));
}

#[test]
fn a_large_clear_does_not_wait_behind_small_ones() {
    expect_room_after(|tx| {
        (0..100)
            .for_each(|it| tx.clear_range(format!("crumb/{it:03}/"), format!("crumb/{it:03}0")));
        tx.clear_range("old/", "old0");
    });
}

/// A server whose window is full applies nothing more.
#[test]
fn a_clear_frees_storage_whose_window_is_full() {
    let mut scenario = Scenario::calm(3);
    scenario.settings.memory_bytes = 4 << 20;
    stage(scenario, async |cluster, story| {
        cluster.nodes()[0].drive.borrow().corrupt_engine(Fault::RoomInAll(80_000));
        for row in 0..40 {
            write(cluster, |tx| tx.set(format!("row/{row}"), vec![7; 50_000])).await;
        }
        write(cluster, |tx| tx.clear_range("row/", "row0")).await;
        cluster.sleep(30 * SECOND).await;
        story.operator.look_again().await;
        let is_well = story
            .operator
            .with_status(|status| status.nodes.iter().all(|it| it.report.disk_error.is_none()));
        assert_eq!(is_well, Some(true), "storage has not come to the clear");
    });
}

/// The clear's own batch writes in its range, and so does a later one.
#[test]
fn a_clear_ahead_of_a_full_window_loses_nothing_and_repeats_nothing() {
    let mut scenario = Scenario::calm(3);
    scenario.settings.memory_bytes = 4 << 20;
    stage(scenario, async |cluster, _| {
        let add = |tx: &Transaction| {
            for key in ["counter", "row/counter"] {
                tx.atomic(MutationKind::Add, key, [1]);
            }
        };
        write(cluster, |tx| _ = (add(tx), tx.set("row/old", vec![7; 50_000]))).await;
        cluster.sleep(12 * SECOND).await;
        cluster.nodes()[0].drive.borrow().corrupt_engine(Fault::RoomInAll(80_000));
        for row in 0..40 {
            write(cluster, |tx| _ = (add(tx), tx.set(format!("row/{row}"), vec![7; 50_000]))).await;
        }
        write(cluster, |tx| _ = (add(tx), tx.clear_range("row/", "row0"), add(tx))).await;
        write(cluster, |tx| _ = (add(tx), tx.set("row/new", vec![9; 50_000]))).await;
        cluster.sleep(40 * SECOND).await;
        let image = cluster.nodes()[0].drive.borrow().image();
        let rows = image.rows(&KeyRange::new("counter", "row0")).await;
        let rows = Vec::from_iter(rows.iter().map(|(key, value)| (&key[..], value[0])));
        let own = |(key, _): &(&[u8], u8)| key.starts_with(b"row/") || *key == b"counter";
        let expected: [(&[u8], u8); 3] = [(b"counter", 44), (b"row/counter", 2), (b"row/new", 9)];
        assert_eq!(Vec::from_iter(rows.into_iter().filter(own)), expected);
    });
}

/// One server has room for little more than the one in `step` of so many `rows` that `clear` spares. The others fill
/// its disk and its window. Counters among them are added to before and after.
struct Overfilled {
    rows: usize,
    step: usize,
    /// The rows are written in the order of its multiples.
    stride: usize,
    clear: fn(&Transaction, String),
    /// The server's power is cut so many times, at random, while it makes room.
    power_cuts: usize,
}

impl Overfilled {
    const SINGLE_KEYS: Self =
        Self { rows: 2000, step: 10, stride: 1, clear: |tx, key| tx.clear(key), power_cuts: 0 };

    fn expect_room(self, mut scenario: Scenario) {
        let Self { rows, step, stride, clear, power_cuts } = self;
        scenario.settings.memory_bytes = 4 << 20;
        stage_at_length(scenario, async move |cluster, _| {
            let key = |row: usize| format!("row/{row:04}/");
            let add = |tx: &Transaction| {
                [200, 1000]
                    .iter()
                    .for_each(|row| tx.atomic(MutationKind::Add, key(*row) + "~", [1]))
            };
            let room = Fault::RoomInAll((rows / step + 300) * 1000);
            cluster.nodes()[0].drive.borrow().corrupt_engine(room);
            for first in (0..rows).step_by(50) {
                write(cluster, |tx| {
                    (first..first + 50)
                        .for_each(|it| tx.set(key(it * stride % rows), vec![7; 1000]));
                    add(tx);
                })
                .await;
            }
            cluster.sleep(5 * SECOND).await;
            write(cluster, |tx| {
                (0..rows).filter(|row| row % step != 0).for_each(|row| clear(tx, key(row)));
                tx.set(key(1), [9]);
                add(tx);
            })
            .await;
            for _ in 0..power_cuts {
                cluster.sleep(cluster.rng.pick(&[3, 4, 5]) * SECOND).await;
                cluster.cut_power(&cluster.machines()[0]);
                cluster.restore_power(&cluster.machines()[0]);
            }
            cluster.sleep(5 * SECOND).await;
            write(cluster, |tx| _ = (tx.set(key(3), [8]), add(tx))).await;
            cluster.sleep(90 * SECOND).await;

            let image = cluster.nodes()[0].drive.borrow().image();
            let found = image.rows(&KeyRange::new("row/", "row0")).await;
            let found =
                found.iter().map(|(key, value)| (String::from_utf8_lossy(key).into(), value[0]));
            let (found, count) = (Vec::<(String, u8)>::from_iter(found), (rows / 50 + 2) as u8);
            assert!(found.contains(&(key(3), 8)), "storage is still stuck");
            let mut expected = Vec::from_iter((0..rows).step_by(step).map(|row| (key(row), 7)));
            expected.extend([(key(1), 9), (key(3), 8)]);
            expected.extend([200, 1000].map(|row| (key(row) + "~", count)));
            expected.sort();
            assert_eq!(found, expected);
        });
    }
}

#[test]
fn clears_of_single_keys_free_storage_whose_window_is_full() {
    Overfilled::SINGLE_KEYS.expect_room(Scenario::calm(3));
}

#[test]
fn small_range_clears_in_a_chunked_commit_free_storage_whose_window_is_full() {
    let mut scenario = Scenario::calm(3);
    (scenario.settings.batch_bytes, scenario.settings.chunked_bytes_min) = (8 << 10, 8 << 10);
    let clear = |tx: &Transaction, key: String| tx.clear_range(&key, format!("{key}z"));
    Overfilled { clear, ..Overfilled::SINGLE_KEYS }.expect_room(scenario);
}

#[test]
fn thousands_of_clears_between_unwritten_rows_free_storage_whose_window_is_full() {
    Overfilled { rows: 8000, step: 2, stride: 3001, ..Overfilled::SINGLE_KEYS }
        .expect_room(Scenario::calm(3));
}

#[test]
fn power_cuts_while_storage_catches_up_on_cleared_ranges_lose_nothing_and_repeat_nothing() {
    Overfilled { rows: 4000, step: 4, stride: 3001, power_cuts: 4, ..Overfilled::SINGLE_KEYS }
        .expect_room(Scenario::calm(3));
}

/// The segments before the one that has no room are full, and share a sync that never comes.
#[test]
fn storage_whose_failed_write_undoes_earlier_ones_does_not_start_again_for_ever() {
    let mut scenario = Scenario::calm(3);
    scenario.settings.memory_bytes = 4 << 20;
    stage(scenario, async |cluster, _| {
        cluster.sleep(12 * SECOND).await;
        let node = &cluster.nodes()[0];
        node.drive.borrow().corrupt_engine(Fault::RoomInAll(600_000));
        for row in 0..40 {
            write(cluster, |tx| tx.set(format!("row/{row:02}"), vec![7; 50_000])).await;
        }
        let stored = async || {
            let image = node.drive.borrow().image();
            image.rows(&KeyRange::new("row/", "row0")).await.len()
        };
        cluster.sleep(8 * SECOND).await;
        assert!(stored().await > 0, "storage has made none of the rows that fit durable");
        write(cluster, |tx| _ = (tx.clear_range("row/", "row0"), tx.set("row/last", ""))).await;
        cluster.sleep(25 * SECOND).await;
        assert_eq!(stored().await, 1, "storage has not come to the clear");
    });
}
