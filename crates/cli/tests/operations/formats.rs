//! Data that is intact but not understood stops the node, and stays as it was.

use std::{
    fs,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    process::Stdio,
    sync::Arc,
    time::Duration,
};

use ledgerline_cli::local::Plan;
use ledgerline_engine::{Engine, NativeEngine, SimpleBatch};
use ledgerline_protocol::codec;
use tempfile::TempDir;

use crate::{Fixture, LEDGERLINE, command, increment, old_releases::lock_addresses, run};

/// A node's data folder, as written by the last build without disk formats of their own. The log
/// segment is cut short.
const OLD_FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/format-1-folder");
const IMPORT: &str = "`ledgerline import --from OLD.cluster --client-lib";
const OLD_CLUSTER: &str = "1f0c83b8e4bcff10";

/// The folders of three nodes of 3cd6cf4, which name their addresses.
const LAST_RELEASE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/3cd6cf4-cluster.tar.gz");
const LAST_RELEASE_HOST: Ipv4Addr = Ipv4Addr::new(127, 60, 205, 4);

/// The plan has addresses of its own, which do for a node that is to refuse its folder.
fn last_release() -> (Plan, TempDir) {
    let dir = TempDir::new().unwrap();
    let unpacked =
        std::process::Command::new("tar").args(["-xzf", LAST_RELEASE]).current_dir(&dir).status();
    assert!(unpacked.unwrap().success());
    (Plan { nodes: 3, ..Plan::for_test(LEDGERLINE, dir.path()) }, dir)
}

fn files_named(folder: &Path, prefix: &str) -> Vec<(PathBuf, Vec<u8>)> {
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    let named = entries.filter(|entry| entry.file_name().to_str().unwrap().starts_with(prefix));
    let paths = named.map(|entry| entry.path()).filter(|path| path.is_file());
    let mut files: Vec<_> = paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect();
    files.sort();
    files
}

fn copy_files(from: &Path, prefix: &str, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for (path, bytes) in files_named(from, prefix) {
        fs::write(to.join(path.file_name().unwrap()), bytes).unwrap();
    }
}

fn engine(folder: &Path) -> NativeEngine {
    NativeEngine::new(folder.join("storage"), 16 << 20, 0).converting(ledgerline_rocks::OLD_LAYOUT)
}

async fn check_refuses(plan: &Plan, words: &[&str]) {
    let outcome = run(&plan.argv(0)[1..]).await;
    let last = outcome.stderr.lines().last().unwrap_or_default();
    assert!(!outcome.success && last.starts_with("error: "), "{outcome:#?}");
    for word in [words, &["is intact", "left as it is"]].concat() {
        assert!(last.contains(word), "{word}: {outcome:#?}");
    }
}

async fn check_refuses_files(plan: &Plan, prefix: &str, words: &[&str]) {
    let before = files_named(&plan.data_dir(0), prefix);
    check_refuses(plan, words).await;
    assert!(files_named(&plan.data_dir(0), prefix) == before, "{prefix} changed");
}

async fn check_refuses_store(plan: &Plan, words: &[&str]) {
    let folder = plan.data_dir(0);
    let before = engine(&folder).open().await.unwrap().expect("the store has a manifest");
    check_refuses(plan, words).await;
    assert_eq!(engine(&folder).open().await.unwrap(), Some(before));
    assert!(!folder.join("storage/quarantine").exists());
}

async fn check_refuses_untouched_store(plan: &Plan, store: &str, words: &[&str]) {
    let folder = plan.data_dir(0).join("storage").join(store);
    let before = files_named(&folder, "");
    check_refuses(plan, words).await;
    assert!(files_named(&folder, "") == before, "the store changed");
}

fn with_checksum(content: &[u8]) -> Vec<u8> {
    [content, &codec::checksum(content).to_le_bytes()].concat()
}

/// As if its type had gained a field, and nobody had raised its version.
fn with_another_field(checked: &[u8]) -> Vec<u8> {
    with_checksum(&[&checked[..checked.len() - 8], &[0]].concat())
}

#[tokio::test]
async fn each_part_of_an_old_folder_is_refused() {
    let old = Path::new(OLD_FOLDER);
    let with_files = |prefix, folder| {
        let dir = TempDir::new().unwrap();
        let plan = Plan::for_test(LEDGERLINE, dir.path());
        let cluster = format!("ledgerline:{OLD_CLUSTER}@{}", plan.address(0));
        fs::write(plan.nodes_cluster_file(), cluster).unwrap();
        copy_files(&old.join(folder), prefix, &plan.data_dir(0).join(folder));
        (dir, plan)
    };
    for (prefix, words) in [
        ("", ["identity.", "version 1", IMPORT]),
        ("register", ["register.", "version 1", IMPORT]),
        ("log-", ["log-v2-0000000001", "version 2", IMPORT]),
    ] {
        let (_dir, plan) = with_files(prefix, "");
        check_refuses_files(&plan, prefix, &words).await;
    }
    let (_dir, plan) = with_files("", "storage/live");
    let store = || files_named(&plan.data_dir(0).join("storage/live"), "");
    let (before, outcome) = (store(), run(&plan.argv(0)[1..]).await);
    assert!(!outcome.success && outcome.stderr.contains("has a store, but no"), "{outcome:#?}");
    assert!(store() == before, "the store changed");
}

#[tokio::test]
async fn a_store_of_an_unknown_layout_is_refused_even_in_quarantine() {
    let (plan, _dir) = last_release();
    let storage = plan.data_dir(0).join("storage");
    let index = rust_rocksdb::DB::open_default(storage.join("live")).unwrap();
    index.put(b"\xff\xff\xffl", [200]).unwrap();
    index.flush().unwrap();
    drop(index);
    check_refuses_untouched_store(&plan, "live", &["storage", "version 200"]).await;
    fs::rename(storage.join("live"), storage.join("quarantine")).unwrap();
    check_refuses_untouched_store(&plan, "quarantine", &["storage", "version 200"]).await;
}

/// As after `rm FOLDER/*`. The store may be of an earlier founding.
#[tokio::test]
async fn a_store_without_its_identity_is_refused() {
    let (plan, _dir) = last_release();
    files_named(&plan.data_dir(0), "").iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    for _ in 0..2 {
        let outcome = run(&plan.argv(0)[1..]).await;
        assert!(
            !outcome.success && outcome.stderr.contains("erase the whole folder"),
            "{outcome:#?}"
        );
    }
}

/// Under a new id it would own no shard, and erase the store.
#[tokio::test]
async fn a_store_whose_label_names_no_node_is_refused() {
    let (plan, _dir) = last_release();
    let (folder, file) = (plan.data_dir(0), fs::read_to_string(plan.nodes_cluster_file()).unwrap());
    files_named(&folder, "identity.").iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    let cluster = file.parse::<ledgerline_protocol::ClusterFile>().unwrap().id;
    fs::write(folder.join(format!("founding-1-of-{cluster}")), "").unwrap();
    for _ in 0..2 {
        let outcome = run(&plan.argv(0)[1..]).await;
        assert!(!outcome.success && outcome.stderr.contains("-node-ID"), "{outcome:#?}");
    }
}

#[tokio::test]
async fn a_log_or_a_register_without_its_identity_is_refused() {
    for prefix in ["log-", "register."] {
        let (plan, _dir) = last_release();
        let (folder, old) = (plan.data_dir(0), plan.data_dir(1));
        fs::remove_dir_all(&folder).unwrap();
        copy_files(&old, prefix, &folder);
        let outcome = run(&plan.argv(0)[1..]).await;
        assert!(outcome.stderr.contains("erase the whole folder"), "{outcome:#?}");
    }
}

/// A folder of the last release gets its label at its first start.
#[tokio::test]
async fn a_labelled_folder_whose_identity_is_damaged_serves_only_its_own_cluster() {
    let (plan, _dir) = last_release();
    // Without an identity the node asks its seeds, where another test may run a node with its id.
    let _addresses = lock_addresses("3cd6cf4-cluster").await;
    let folder = plan.data_dir(0);
    let run_until = async |is_done: &dyn Fn() -> bool| {
        let mut node = command(&plan.argv(0)[1..]).stderr(Stdio::null()).spawn().unwrap();
        while !is_done() {
            assert!(node.try_wait().unwrap().is_none(), "the node has refused its own folder");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        node.kill().await.unwrap();
    };
    run_until(&|| !files_named(&folder, "founding-").is_empty()).await;
    let identity = || files_named(&folder, "identity.");
    identity().iter().for_each(|(path, bytes)| fs::write(path, vec![7; bytes.len()]).unwrap());
    let (damaged, own) = (identity(), fs::read(plan.nodes_cluster_file()).unwrap());

    fs::write(plan.nodes_cluster_file(), format!("ledgerline:{OLD_CLUSTER}@{}", plan.address(0)))
        .unwrap();
    let outcome = run(&plan.argv(0)[1..]).await;
    assert!(outcome.stderr.contains("belongs to cluster") && identity() == damaged, "{outcome:#?}");
    fs::write(plan.nodes_cluster_file(), own).unwrap();
    run_until(&|| identity() != damaged).await;
}

#[tokio::test]
async fn a_folder_of_another_cluster_is_refused_although_its_identity_is_damaged() {
    let (plan, _dir) = last_release();
    fs::write(plan.nodes_cluster_file(), format!("ledgerline:{OLD_CLUSTER}@{}", plan.address(0)))
        .unwrap();
    let identity = || files_named(&plan.data_dir(0), "identity.");
    identity().iter().for_each(|(path, bytes)| fs::write(path, vec![7; bytes.len()]).unwrap());
    let damaged = identity();
    let mut node = command(&plan.argv(0)[1..]).stderr(Stdio::null()).spawn().unwrap();
    while node.try_wait().unwrap().is_none() {
        assert!(identity() == damaged, "the node has adopted the folder");
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn what_a_cut_manifest_has_lost_is_kept_until_the_node_has_caught_up() {
    let (plan, _dir) = last_release();
    let plan = Plan { host: LAST_RELEASE_HOST, ..plan };
    let _addresses = lock_addresses("3cd6cf4-cluster").await;
    let storage = plan.data_dir(0).join("storage");
    let (manifest, bytes) = files_named(&storage.join("live"), "MANIFEST").remove(0);
    // Into the record of the last flush.
    fs::write(manifest, &bytes[..bytes.len() - 50]).unwrap();
    let start = |index| command(&plan.argv(index)[1..]).stderr(Stdio::null()).spawn().unwrap();
    let is_kept = || storage.join("set-aside-1/000026.sst").exists();
    let wait_until = async |wanted| {
        for _ in 0..1200 {
            if is_kept() == wanted {
                return;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        panic!("the table is {}", if wanted { "not set aside" } else { "never discarded" });
    };
    let first = start(0);
    wait_until(true).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(is_kept(), "the node cannot have caught up alone");
    let nodes = [first, start(1), start(2)];
    wait_until(false).await;
    run(&["check", "--cluster", plan.nodes_cluster_file().to_str().unwrap()]).await.output();
    for mut node in nodes {
        node.kill().await.unwrap();
    }
}

/// Rows 0 to 59 were set, 10 to 39 cleared, and all that made durable. Then `last` was set, and the
/// nodes were killed at once, so that only the logs have it.
#[tokio::test]
async fn the_folders_of_the_last_release_are_read_and_written() {
    let (plan, _dir) = last_release();
    let plan = Plan { host: LAST_RELEASE_HOST, ..plan };
    let _addresses = lock_addresses("3cd6cf4-cluster").await;
    let start = |index| command(&plan.argv(index)[1..]).stderr(Stdio::null()).spawn().unwrap();
    let cluster = plan.nodes_cluster_file();
    let run_there = async |arguments: &[&str]| {
        run(&[arguments, &["--cluster", cluster.to_str().unwrap()]].concat()).await.output()
    };
    let shell = async |statements: &str| {
        run_there(&["shell", "--timeout", "60s", "--exec", statements]).await
    };
    let mut cleared = 10..40;
    for _ in 0..2 {
        let mut nodes = [0, 1, 2].map(start);
        assert!(shell("get last").await.contains("yes"));
        let rows = shell("range 00 99 limit 100").await;
        for row in 0..60 {
            let key = format!("{row:02}{}", "k".repeat([0, 100, 1000][row % 3]));
            let value = (row % 10).to_string().repeat([1, 300, 5000, 20_000][row % 4]);
            let found =
                rows.lines().any(|line| line.replace('"', "") == format!("{key} = {value}"));
            assert_eq!(found, !cleared.contains(&row), "row {row}");
        }
        run_there(&["check"]).await;
        shell("clearrange 40 50").await;
        cleared.end = 50;
        for node in &mut nodes {
            node.kill().await.unwrap();
        }
    }
    assert!((0..3).all(|it| !plan.data_dir(it).join("storage/quarantine").exists()));
}

#[tokio::test]
async fn what_has_a_good_checksum_but_does_not_decode_is_refused() {
    let mut fixture = Fixture::start(|_| {}).await;
    increment(fixture.cluster.database()).await;
    let plan = fixture.cluster.plan().clone();
    let folder = plan.data_dir(0);
    let has_persisted = |status: &ledgerline_protocol::status::Status| {
        status.distribution.as_ref().is_some_and(|distribution| distribution.trim.0 > 0)
    };
    crate::eventually(fixture.cluster.wait_for(has_persisted)).await;
    (0..3).for_each(|node| fixture.cluster.node(node).kill());

    for name in ["identity.1", "register.1"] {
        let (path, saved) = files_named(&folder, name).remove(0);
        let (len, rest) = saved.split_first_chunk().unwrap();
        let longer = with_another_field(&rest[..u32::from_le_bytes(*len) as usize]);
        fs::write(&path, [&(longer.len() as u32).to_le_bytes(), &longer[..]].concat()).unwrap();
        check_refuses_files(&plan, name, &[name]).await;
        fs::write(path, saved).unwrap();
    }

    // A frame whose body ends after its version, in a segment whose salt is zero.
    let (newest, content) = files_named(&folder, "log-").pop().unwrap();
    let mut fields = Vec::from_iter(newest.file_name().unwrap().to_str().unwrap().split('-'));
    fields[2..4].copy_from_slice(&["9999999999", "0000000000000000"]);
    let name = fields.join("-");
    let at = content.windows(4).position(|magic| magic == b"LLog").unwrap();
    let (len, body) = (1u32.to_le_bytes(), [content[at + 20]]);
    let len_checksum = (codec::checksum(&len) as u32).to_le_bytes();
    let frame = [&b"LLog"[..], &len, &len_checksum, &codec::checksum(&body).to_le_bytes(), &body];
    fs::write(folder.join(&name), frame.concat()).unwrap();
    check_refuses_files(&plan, "log-", &[&name]).await;
    fs::remove_file(folder.join(name)).unwrap();

    let store = engine(&folder);
    let manifest = store.open().await.unwrap().expect("the store has a manifest");
    store.write(Arc::new(SimpleBatch::default()), with_another_field(&manifest)).await.unwrap();
    store.make_durable().await.unwrap();
    drop(store);
    check_refuses_store(&plan, &["storage"]).await;
}
