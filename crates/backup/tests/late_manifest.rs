//! An expiry that relies on a manifest which the next worker has not seen.

mod store;

use futures::executor::block_on;
use ledgerline_backup::{Catalog, Repository, Writer, manifest::Manifest};
use ledgerline_protocol::{Key, SYSTEM_BEGIN, Version};

/// Adds a snapshot at `version`, and the log for five more.
fn add_snapshot(manifest: &mut Manifest, version: u64) {
    let file = store::file("ranges", Version(version), version);
    manifest.add_range(Key::new(), Key::from_static(SYSTEM_BEGIN), file);
    manifest.logged_through = Some(Version(version + 5));
}

/// The first worker is of an earlier build, and marks nothing as unconfirmed. Its last manifest lands after
/// the second has read the one before, and all is expired but its new snapshot, of version 20. Returns
/// the second worker, with the manifest that it then stores.
async fn expire_between_workers(repository: &Repository) -> (Writer, Manifest) {
    let [first, second] = [1, 2].map(|epoch| Writer::new(repository.clone(), epoch));
    let mut late = Manifest::default();
    add_snapshot(&mut late, 10);
    first.put_manifest(&late).await.unwrap();
    let (_, adopted) = repository.manifest().await.unwrap().unwrap();
    add_snapshot(&mut late, 20);
    first.put_manifest(&late).await.unwrap();
    let mut catalog = Catalog::load(repository.clone()).await.unwrap();
    catalog.expire_before(Version(25)).await.unwrap();
    second.put_manifest(&adopted).await.unwrap();
    second.delete_older_manifests().await.unwrap();
    (second, adopted)
}

#[test]
fn what_an_expiry_has_kept_can_be_restored_until_the_next_worker_has_a_snapshot() {
    let repository = store::repository();
    let load = async || Catalog::load(repository.clone()).await.unwrap();
    block_on(async {
        let (worker, mut manifest) = expire_between_workers(&repository).await;
        assert_eq!(load().await.windows(), [Version(20)..=Version(25)]);
        load().await.expire_before(Version(u64::MAX)).await.unwrap();
        assert_eq!(load().await.windows(), [Version(20)..=Version(25)]);
        add_snapshot(&mut manifest, 30);
        worker.put_manifest(&manifest).await.unwrap();
        assert_eq!(load().await.newest().unwrap(), Version(35));
    });
}

#[test]
fn an_expiry_does_not_go_by_a_manifest_that_a_later_worker_has_hidden() {
    let repository = store::repository();
    let load = async || Catalog::load(repository.clone()).await.unwrap();
    block_on(async {
        let [first, second] = [1, 2].map(|epoch| Writer::new(repository.clone(), epoch));
        let mut adopted = Manifest::default();
        add_snapshot(&mut adopted, 10);
        let mut late = adopted.clone();
        add_snapshot(&mut late, 20);
        first.mark_unconfirmed(Version(20)).await.unwrap();
        first.put_manifest(&late).await.unwrap();
        let mut slow = load().await;
        second.put_manifest(&adopted).await.unwrap();
        second.confirm().await.unwrap();
        slow.expire_before(Version(25)).await.unwrap();
        assert_eq!(load().await.windows(), [Version(10)..=Version(15)]);
    });
}
