//! Flipped bits in real files.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use ledgerline_client::Scan;
use ledgerline_engine::{Custody, Header, NativeEngine};
use ledgerline_protocol::status::{Role, Status};
use rustix::process::Signal;

use crate::{Fixture, eventually, increment};

const ROWS: usize = 600;

/// Incompressible, so that it can be found in a file.
fn values() -> Vec<Vec<u8>> {
    (0..ROWS).map(|_| (0..1000).map(|_| rand::random()).collect()).collect()
}

fn flip_a_bit_of(value: &[u8], store: &Path) {
    let files = fs::read_dir(store).unwrap().map(|entry| entry.unwrap().path());
    let mut flips = 0;
    for path in files.filter(|path| path.extension().is_some_and(|it| it == "values")) {
        let mut bytes = fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(16).position(|window| window == &value[500..516]) {
            bytes[at] ^= 1;
            fs::write(&path, bytes).unwrap();
            flips += 1;
        }
    }
    assert!(flips > 0, "the value is in no file of {}", store.display());
}

#[tokio::test]
async fn a_different_bad_block_on_each_replica_loses_nothing() {
    let mut fixture = Fixture::start(|_| {}).await;
    let (database, values) = (fixture.cluster.database().clone(), &values());
    let load = database.run(|transaction| async move {
        values.iter().enumerate().for_each(|(row, v)| transaction.set(format!("{row:03}"), v));
        Ok(())
    });
    eventually(load).await.unwrap();

    // Until the logs' first files are gone, a founder can rebuild itself from them alone.
    (0..3).for_each(|node| fixture.cluster.node(node).kill());
    for node in 0..3 {
        fixture.cluster.restart(node).await.unwrap();
    }
    increment(&database).await;
    let status = eventually(fixture.cluster.wait_for_full_strength()).await;
    let newest = status.nodes.iter().map(|node| node.report.watermark.number).max().unwrap();
    let is_trimmed =
        |status: &Status| status.distribution.as_ref().is_some_and(|d| d.trim > newest);
    eventually(fixture.cluster.wait_for(is_trimmed)).await;
    tokio::time::sleep(Duration::from_secs(3)).await;

    let folders = [0, 1, 2].map(|node| fixture.cluster.plan().data_dir(node).join("storage"));
    (0..3).for_each(|node| fixture.cluster.node(node).kill());
    for (node, folder) in folders.iter().enumerate() {
        flip_a_bit_of(&values[100 + 200 * node], &folder.join("live"));
    }
    let marks = folders.each_ref().map(|folder| mark(&folder.join("live")));
    for node in 0..3 {
        fixture.cluster.restart(node).await.unwrap();
    }

    eventually(async { while !fixture.run(&["check"]).await.success {} }).await;
    let rows =
        eventually(database.run(|transaction| transaction.get_range(Scan::new("0", "9")))).await;
    assert!(rows.unwrap().rows.iter().map(|(_, value)| &value[..]).eq(values), "rows differ");
    fixture.run(&["status", "--wait"]).await.output();
    for (folder, mark) in folders.iter().zip(marks) {
        assert!(folder.join("live/CHECKPOINT").exists() && !mark.exists(), "it kept a bad store");
        assert!(!folder.join("quarantine").exists());
    }
}

/// Leaves a file in `store` that no fresh store has.
fn mark(store: &Path) -> PathBuf {
    let path = store.join("mark");
    fs::write(&path, "").unwrap();
    path
}

fn copy_store(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

async fn write_and_await_trimming(fixture: &Fixture, values: &[Vec<u8>]) {
    let load = fixture.cluster.database().run(|transaction| async move {
        values.iter().enumerate().for_each(|(row, v)| transaction.set(format!("{row:03}"), v));
        Ok(())
    });
    eventually(load).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;
    let status = eventually(fixture.cluster.wait_for_full_strength()).await;
    let newest = status.nodes.iter().map(|node| node.report.watermark.number).max().unwrap();
    let is_trimmed =
        |status: &Status| status.distribution.as_ref().is_some_and(|d| d.trim > newest);
    eventually(fixture.cluster.wait_for(is_trimmed)).await;
}

#[tokio::test]
async fn every_store_in_quarantine_serves_what_is_intact_unless_it_is_outdated() {
    let mut fixture = Fixture::start(|_| {}).await;
    let (database, outdated, values) = (fixture.cluster.database().clone(), values(), &values());
    let folders = [0, 1, 2].map(|node| fixture.cluster.plan().data_dir(node).join("storage"));
    write_and_await_trimming(&fixture, &outdated).await;
    (0..3).for_each(|node| fixture.cluster.node(node).kill());
    for (node, folder) in folders.iter().enumerate() {
        copy_store(&folder.join("live"), &folder.join("outdated"));
        fixture.cluster.restart(node).await.unwrap();
    }
    write_and_await_trimming(&fixture, values).await;
    tokio::time::sleep(Duration::from_secs(3)).await;

    (0..3).for_each(|node| fixture.cluster.node(node).kill());
    for (node, folder) in folders.iter().enumerate() {
        copy_store(&folder.join("live"), &folder.join("quarantine"));
        fs::rename(folder.join("outdated"), folder.join("quarantine.2")).unwrap();
        fs::rename(folder.join("live"), folder.join("quarantine.3")).unwrap();
        // As the node would have, when it put them there.
        let stores = NativeEngine::new(folder, 16 << 20, 0).into_custody();
        for (place, header) in stores.list().await.unwrap().stores {
            stores.write_header(place, Header { place, ..header.unwrap().unwrap() }).await.unwrap();
        }
        flip_a_bit_of(&values[100], &folder.join("quarantine"));
        flip_a_bit_of(&values[500], &folder.join("quarantine.3"));
        fixture.cluster.restart(node).await.unwrap();
    }

    eventually(async { while !fixture.run(&["check"]).await.success {} }).await;
    let rows =
        eventually(database.run(|transaction| transaction.get_range(Scan::new("0", "9")))).await;
    assert!(rows.unwrap().rows.iter().map(|(_, value)| &value[..]).eq(values), "rows differ");
    fixture.run(&["status", "--wait"]).await.output();
    for name in ["quarantine", "quarantine.2", "quarantine.3"] {
        assert!(folders.iter().all(|folder| !folder.join(name).exists()));
    }
}

#[tokio::test]
async fn check_finds_damage_under_a_value_that_is_in_memory() {
    let (fixture, values) = (Fixture::start(|_| {}).await, values());
    write_and_await_trimming(&fixture, &values).await;
    let store = fixture.cluster.plan().data_dir(0).join("storage/live");
    let mark = mark(&store);
    flip_a_bit_of(&values[100], &store);
    eventually(async {
        while mark.exists() {
            fixture.run(&["check"]).await;
        }
    })
    .await;
}

#[tokio::test]
async fn a_node_whose_folder_is_emptied_or_moved_while_it_runs_stops_and_says_so() {
    let Fixture { cluster, _dir } = &mut Fixture::start(|_| {}).await;
    let empty = |folder: &Path| {
        fs::read_dir(folder).unwrap().flatten().for_each(|it| _ = fs::remove_file(it.path()));
    };
    let move_away = |folder: &Path| fs::rename(folder, folder.with_extension("moved")).unwrap();
    for (node, slip) in [empty as fn(&Path), move_away].into_iter().enumerate() {
        let (folder, log) = (cluster.plan().data_dir(node), cluster.plan().log_file(node));
        let pause = || tokio::time::sleep(Duration::from_millis(50));
        eventually(async {
            while !folder.join("disk-test").exists() {
                pause().await;
            }
            slip(&folder);
            while cluster.node(node).exit_status().is_none() {
                pause().await;
            }
        })
        .await;
        assert!(!cluster.node(node).exit_status().unwrap().success());
        assert!(fs::read_to_string(log).unwrap().contains("files were deleted or moved"));
    }
}

#[tokio::test]
async fn check_finds_or_mends_two_damaged_headers() {
    let fixture = Fixture::start(|_| {}).await;
    increment(fixture.cluster.database()).await;
    let passes = async || while !fixture.run(&["check"]).await.success {};
    eventually(passes()).await;
    let store = fixture.cluster.plan().data_dir(0).join("storage/live");
    let headers = ["HEADER.0", "HEADER.1"].map(|name| store.join(name));
    headers.iter().for_each(|header| fs::write(header, "damaged").unwrap());
    eventually(passes()).await;
    let is_damaged = |header: &PathBuf| fs::read(header).is_ok_and(|it| it == b"damaged");
    assert!(!headers.iter().all(is_damaged), "it passed a store without a header");
}

/// The files of `folder` that have `kind` in their names.
fn files_of_kind(folder: &Path, kind: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let of_kind = entries.filter(|it| it.file_name().to_string_lossy().contains(kind));
    of_kind.map(|it| it.path()).collect()
}

/// All nodes at once, as a script that cleans up "logs" would.
#[tokio::test]
async fn logs_and_registers_that_are_deleted_under_running_nodes_are_put_back() {
    let mut fixture = Fixture::start(|_| {}).await;
    fixture.shell("set before yes").await.output();
    eventually(fixture.cluster.wait_for_full_strength()).await;
    let folders = [0, 1, 2].map(|node| fixture.cluster.plan().data_dir(node));
    let mut deleted = Vec::new();
    for kind in ["log-", "register.", "identity."] {
        let files = Vec::from_iter(folders.iter().flat_map(|it| files_of_kind(it, kind)));
        assert!(!files.is_empty(), "there is no {kind}");
        deleted.extend(files.into_iter().filter(|file| fs::remove_file(file).is_ok()));
    }
    fixture.shell("set between yes").await.output();
    // A log's segment may be trimmed meanwhile.
    deleted.retain(|it| !it.file_name().unwrap().to_string_lossy().starts_with("log-"));
    let is_back = || {
        deleted.iter().all(|it| it.exists())
            && folders.iter().all(|it| !files_of_kind(it, "log-").is_empty())
    };
    eventually(async {
        while !is_back() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
    fixture.shell("set after yes").await.output();
    fixture.cluster.restart_all().await.unwrap();
    let rows = fixture.shell("get before; get between; get after").await.output();
    assert_eq!(rows.matches("yes").count(), 3, "{rows}");
}

#[tokio::test]
async fn logs_that_are_deleted_just_before_a_clean_stop_are_put_back() {
    let mut fixture = Fixture::start(|plan| plan.nodes = 6).await;
    let status = eventually(fixture.cluster.wait_for_full_strength()).await;
    increment(fixture.cluster.database()).await;
    let log = status.nodes.iter().find(|node| node.roles.contains(&Role::Log)).unwrap();
    let node = (0..6).find(|it| fixture.cluster.plan().address(*it) == log.info.process.address);
    let folder = fixture.cluster.plan().data_dir(node.unwrap());
    // The next test of the disk would put them back too, so this begins just after one.
    let tested = || fs::metadata(folder.join("disk-test")).and_then(|it| it.modified()).ok();
    let before = tested();
    eventually(async {
        while tested() == before {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    assert!(files_of_kind(&folder, "log-").iter().flat_map(fs::remove_file).count() > 0);
    assert!(eventually(fixture.cluster.node(node.unwrap()).stop()).await.success());
    assert!(!files_of_kind(&folder, "log-").is_empty(), "the log is gone");
}

/// After each `check` that passes, a copy of the store must open as the node's own, and have every row.
#[tokio::test]
async fn each_kind_of_file_of_a_running_store_is_repaired_before_check_passes() {
    let (mut fixture, values) = (Fixture::start(|_| {}).await, values());
    write_and_await_trimming(&fixture, &values).await;
    let (store, copy) = (
        fixture.cluster.plan().data_dir(0).join("storage/live"),
        fixture.cluster.plan().dir.join("copy"),
    );
    let delete = |file: &Path| _ = fs::remove_file(file);
    let overwrite = |file: &Path| _ = fs::write(file, "damaged");
    // Value files go last, since the store is rebuilt for them.
    let mending = ["HEADER", "CHECKPOINT", "journal"]
        .into_iter()
        .flat_map(|kind| [(kind, delete as fn(&Path)), (kind, overwrite)]);
    for (kind, harm) in mending.chain([("values", delete as fn(&Path))]) {
        eventually(async {
            while files_of_kind(&store, kind).is_empty() {
                increment(fixture.cluster.database()).await;
            }
        })
        .await;
        files_of_kind(&store, kind).iter().for_each(|file| harm(file));
        // The engine does not read its journal again for a scan that follows at once.
        tokio::time::sleep(Duration::from_secs(1)).await;
        eventually(async { while !fixture.run(&["check"]).await.success {} }).await;

        _ = fs::remove_dir_all(&copy);
        fs::create_dir(&copy).unwrap();
        fixture.cluster.node(0).signal(Signal::STOP);
        copy_store(&store, &copy.join("live"));
        fixture.cluster.node(0).signal(Signal::CONT);
        let stores = NativeEngine::new(&copy, 16 << 20, 0).into_custody();
        let listed = stores.list().await.unwrap().stores;
        assert!(matches!(listed[..], [(_, Ok(Some(_)))]), "{kind}: the store has no header");
        let engine = stores.live();
        engine.open().await.unwrap_or_else(|error| panic!("{kind}: {error}"));
        let keys = (0..ROWS).map(|row| format!("{row:03}").into_bytes()).collect();
        let found = engine.get(keys).await.unwrap_or_else(|error| panic!("{kind}: {error}"));
        assert!(found.iter().flatten().eq(&values), "{kind}: rows differ");
        engine.close().await.unwrap();
    }
}
