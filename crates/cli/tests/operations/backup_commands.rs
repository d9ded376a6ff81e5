//! The options of the backup's commands, and the limits of their processes.

use ledgerline_backup::job;
use tempfile::TempDir;
use tokio::process::Command;

use crate::{Fixture, LEDGERLINE, finish};

#[tokio::test]
async fn a_backup_keeps_the_options_that_a_later_start_leaves_out() {
    let (fixture, dir) = (Fixture::start(|_| {}).await, TempDir::new().unwrap());
    let url = format!("file://{}", dir.path().display());
    let start = async |options: &[&str]| {
        fixture.run(&[&["backup", "start", "--to", &url], options].concat()).await.output();
        let schedule = job::status(fixture.cluster.database()).await.unwrap().unwrap().job.schedule;
        (schedule.snapshot_interval.as_secs() / 3600, schedule.workers.map(u32::from))
    };
    assert_eq!(start(&["--snapshot-every", "2h"]).await, (2, None));
    assert_eq!(start(&["--workers", "3"]).await, (2, Some(3)));
    assert_eq!(start(&["--defaults"]).await, (24, None));
}

/// A cluster, and a stopped backup of its one row.
async fn backed_up(dir: &TempDir) -> (Fixture, String) {
    let (fixture, url) = (Fixture::start(|_| {}).await, format!("file://{}", dir.path().display()));
    fixture.shell("set notes/dan milk").await.output();
    fixture.run(&["backup", "start", "--to", &url]).await.output();
    fixture.run(&["backup", "stop"]).await.output();
    (fixture, url)
}

#[tokio::test]
async fn a_restore_of_a_prefix_that_matches_nothing_says_so() {
    let dir = TempDir::new().unwrap();
    let (fixture, url) = backed_up(&dir).await;
    let restore = async |prefix| {
        fixture.run(&["restore", "--from", &url, "--prefix", prefix, "--overwrite"]).await
    };
    let said = restore("notes/don").await;
    assert!(!said.success && said.stderr.contains("nothing was restored"), "{said:#?}");
    fixture.shell("set notes/eve tea").await.output();
    let said = restore("notes/eve").await.output();
    assert!(said.contains("are empty now") && !said.contains("Restored"), "{said}");
    assert!(restore("notes/dan").await.output().contains("Restored"));
}

#[tokio::test]
async fn a_restore_that_can_leave_no_mark_asks_before_it_clears_keys() {
    let dir = TempDir::new().unwrap();
    let (fixture, url) = backed_up(&dir).await;
    std::fs::write(dir.path().join("restoring"), "not a folder").unwrap();
    fixture.shell("set notes/dan tea").await.output();
    let restore = ["restore", "--from", &url, "--overwrite", "--yes"];
    let said = fixture.run(&restore[..4]).await;
    assert!(!said.success && said.stderr.contains("an expiry elsewhere"), "{said:#?}");
    assert!(fixture.shell("get notes/dan").await.output().contains("tea"));
    fixture.run(&restore).await.output();
    assert!(fixture.shell("get notes/dan").await.output().contains("milk"));
}

#[tokio::test]
async fn a_process_that_is_out_of_descriptors_cannot_open_a_store_and_does_not_panic() {
    let (dir, mut refusals) = (TempDir::new().unwrap(), 0);
    for limit in 6..24 {
        let mut verify = Command::new("sh");
        verify.args(["-c", &format!("ulimit -n {limit}; exec \"$@\""), "-", LEDGERLINE]);
        verify.args(["backup", "verify", "--from", &format!("file://{}", dir.path().display())]);
        let said = finish(verify).await.stderr;
        assert!(!said.contains("object_stores.rs"), "{said}");
        refusals +=
            usize::from(said.contains("cannot open") && said.contains("Too many open files"));
    }
    assert!(refusals > 0, "no limit was low enough");
}
