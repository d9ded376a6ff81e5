//! `ledgerline import`, with our own C library and a second cluster in FoundationDB's place.

use ledgerline_client::Version;

use crate::{Fixture, built, eventually, fill, snapshot};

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
