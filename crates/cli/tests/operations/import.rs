//! `ledgerline import`, with our own C library and a second cluster in FoundationDB's place.

use ledgerline_backup::restore::Import;
use ledgerline_client::Version;
use tokio::process::Command;

use crate::{Fixture, built, command, eventually, fill, finish, snapshot};

#[tokio::test]
async fn an_import_copies_every_row_and_raises_the_versions() {
    let (source, target) = tokio::join!(Fixture::start(|_| {}), Fixture::start(|_| {}));
    let database = source.cluster.database();
    eventually(database.advance_version_past(Version(1 << 50))).await.unwrap();
    fill(database, "notes/", 12).await;
    source.shell(r#"set "" first; set \xfe\xff last"#).await.output();
    let (version, rows) = snapshot(database).await;

    let (file, library) = (source.cluster.cluster_file(), built("libfdb_c.so"));
    let import =
        ["import", "--from", file.to_str().unwrap(), "--client-lib", library.to_str().unwrap()];
    let overwrite = [&import[..], &["--overwrite"]].concat();
    source.run(&overwrite).await.fails_with(&["same cluster"]);
    target.shell("set in the-way").await.output();
    target.run(&import).await.fails_with(&["has data", "--overwrite"]);
    assert!(target.run(&overwrite).await.output().contains("Imported and verified"));
    let (imported_at, imported) = snapshot(target.cluster.database()).await;
    assert!(imported == rows && imported_at > version);
}

#[tokio::test]
async fn a_cluster_is_not_its_own_source_whatever_the_comments_in_its_file() {
    let (fixture, library) = (Fixture::start(|_| {}).await, built("libfdb_c.so"));
    fixture.shell("set key value").await.output();
    let file = fixture.cluster.cluster_file();
    let copy = file.with_file_name("copy.cluster");
    std::fs::write(&copy, [&b"# Z\xfcrich\n"[..], &std::fs::read(file).unwrap()].concat()).unwrap();
    let [copy, library] = [&copy, &library].map(|path| path.to_str().unwrap());
    let import = ["import", "--from", copy, "--client-lib", library, "--overwrite"];
    fixture.run(&import).await.fails_with(&["same cluster"]);
    assert_eq!(snapshot(fixture.cluster.database()).await.1.len(), 1);
}

/// A megabyte takes the target longer to send than a version lives.
#[tokio::test]
async fn an_import_is_verified_although_a_full_page_cannot_be_read_in_time() {
    let (source, target) = tokio::join!(Fixture::start(|_| {}), Fixture::start(|_| {}));
    let write = source.cluster.database().run(async |tx| {
        (0..16).for_each(|row| tx.set([row], [row; 100_000]));
        Ok(())
    });
    eventually(write).await.unwrap();
    let plan = target.cluster.plan();
    let slow_link = plan.dir.join("slow_link.so");
    let mut cc = Command::new("cc");
    let code = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/slow_link.c");
    cc.args(["-shared", "-fPIC", code, "-ldl", "-o"]).arg(&slow_link);
    finish(cc).await.output();

    let mut import = command(&["import"]);
    import.arg("--cluster").arg(target.cluster.cluster_file());
    import.arg("--from").arg(source.cluster.cluster_file());
    import.arg("--client-lib").arg(built("libfdb_c.so"));
    import.env("LD_PRELOAD", slow_link).env("SLOW_HOST", plan.host.to_string());
    assert!(finish(import).await.output().contains("Imported and verified 16 rows"));
}

#[tokio::test]
async fn a_cluster_is_not_healthy_while_a_dead_import_locks_keys() {
    let fixture = Fixture::start(|_| {}).await;
    let (from, range) = ("nowhere".into(), ledgerline_client::KeyRange::prefix(b"app/"));
    let version = ledgerline_client::Version(1);
    let import = Import { from, range, version, time: None, may_overwrite: false };
    let has_begun = tokio::sync::Notify::new();
    let running = import.run(fixture.cluster.database(), async |_| {
        has_begun.notify_one();
        std::future::pending::<ledgerline_backup::Result<()>>().await
    });
    tokio::select! {
        outcome = running => panic!("the import has ended: {outcome:?}"),
        () = crate::eventually(has_begun.notified()) => {}
    }
    let said = fixture.run(&["status", "--wait", "--timeout", "10s"]).await;
    assert!(!said.success && !said.stdout.contains("Healthy"), "{said:#?}");
    let is_explained = async || fixture.run(&["status"]).await.stdout.contains("restore status");
    crate::eventually(async { while !is_explained().await {} }).await;
    fixture.run(&["restore", "--abandon"]).await.output();
    assert!(fixture.run(&["status", "--wait"]).await.output().starts_with("Healthy"));
}
