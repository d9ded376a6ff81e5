//! Imports, which have the guards of restores.

use ledgerline_backup::{
    Error,
    compare::has_rows,
    restore::{Import, ImportWriter},
};
use ledgerline_client::{Continuity, Database, Error::Locked};
use ledgerline_protocol::{KeyRange, METADATA_VERSION_KEY, Version};

use ledgerline_stories::{
    SECOND, application,
    restores::{Site, import, keys, row},
    stage,
};

use super::restores::scenario;

async fn is_locked(database: &Database) -> bool {
    let write = async |_| {
        let tx = database.begin();
        tx.set("k-stray", "");
        tx.commit().await.map(|_| false).or_else(|it| if it == Locked { Ok(true) } else { Err(it) })
    };
    database.run(write).await.unwrap()
}

#[test]
fn an_import_locks_its_keys_tells_layers_and_leaps_well_past_its_source() {
    stage(scenario(), async |cluster, story| {
        let (site, database) = (Site::new(cluster, story), application(cluster));
        let source = Version(1 << 55);
        let load = async |writer: &ImportWriter| {
            writer.write(&row("k1")).await?;
            assert!(is_locked(&database).await);
            let continuity = database.run(async |tx| tx.continuity(&keys(), Version(0)).await);
            assert_eq!(continuity.await?, Continuity::Restoring);
            assert!(has_rows(&site.database, keys(), &row("k1")).await?);
            assert!(!has_rows(&site.database, keys(), &row("k2")).await?);
            Ok::<_, Error>(())
        };
        import(source, false).run(&site.database, load).await.unwrap();
        assert_eq!(site.rows().await, row("k1"));
        assert!(database.run(|tx| tx.get(METADATA_VERSION_KEY)).await.unwrap().is_some());
        let present = database.run(|tx| tx.read_version()).await.unwrap();
        assert!(present.time_since(source) >= 24 * 3600 * SECOND);
    });
}

#[test]
fn an_import_that_failed_keeps_its_lock_and_one_that_was_replaced_writes_no_more() {
    stage(scenario(), async |cluster, story| {
        let (site, database) = (Site::new(cluster, story), application(cluster));
        let fail = async |writer: &ImportWriter| {
            writer.write(&row("k1")).await.and(Err::<(), _>(Error::Store("gone".into())))
        };
        import(Version(1), false).run(&site.database, fail).await.unwrap_err();
        assert!(is_locked(&database).await);
        let part = Import { range: KeyRange::prefix(b"k1"), ..import(Version(1), true) };
        let refusal = part.run(&site.database, async |_| Ok(())).await;
        assert!(matches!(refusal, Err(Error::OtherRestore { .. })), "{refusal:?}");

        let pause = async |writer: &ImportWriter| {
            let load = async |writer: &ImportWriter| writer.write(&row("k2")).await;
            import(Version(1), true).run(&site.database, load).await.unwrap();
            writer.write(&row("k3")).await
        };
        import(Version(1), true).run(&site.database, pause).await.unwrap_err();
        assert_eq!(site.rows().await, row("k2"));
    });
}
