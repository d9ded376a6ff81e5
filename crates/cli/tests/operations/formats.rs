//! Data that is intact but not understood stops the node, and stays as it was.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use ledgerline_cli::local::Plan;
use ledgerline_engine::{Engine, RocksEngine, SimpleBatch};
use ledgerline_protocol::codec;
use tempfile::TempDir;

use crate::{Fixture, LEDGERLINE, increment, run};

/// A node's data folder, as written by the last build without disk formats of their own. The log
/// segment is cut short.
const OLD_FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/format-1-folder");
const OLD_CLUSTER: &str = "1f0c83b8e4bcff10";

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

fn engine(folder: &Path) -> RocksEngine {
    RocksEngine::new(folder.join("storage"), 16 << 20)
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
        ("", ["identity.", "version 1"]),
        ("register", ["register.", "version 1"]),
        ("log-", ["log-v2-0000000001", "version 2"]),
    ] {
        let (_dir, plan) = with_files(prefix, "");
        check_refuses_files(&plan, prefix, &words).await;
    }
    let (_dir, plan) = with_files("", "storage/live");
    check_refuses_store(&plan, &["storage", "version 1"]).await;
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
    let format = newest.file_name().unwrap().to_str().unwrap().split('-').nth(1).unwrap();
    let name = format!("log-{format}-9999999999-0000000000000000");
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
