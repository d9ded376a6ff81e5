//! Blobs, whose uploads may be dropped or swept.

use std::{cell::RefCell, collections::BTreeMap};

use futures::{TryStreamExt, stream};
use ledgerline_client::Database;
use ledgerline_layers::{
    Error, Result,
    blobs::{Blob, BlobStore, Upload},
};

use super::{
    Dice, Turmoil, commit,
    jobs::{NOW, SHORT},
    placed, rows, under_faults,
};

/// Most have a length at the edge of a chunk, a commit or a window. No two chunks are alike.
pub fn contents(seed: u64) -> Vec<u8> {
    let length = [1, 10_000, 100_000, 1_000_000, 2_345_678][seed as usize % 5] - 1 + seed % 3;
    let words = (0..).flat_map(|word: u64| (word ^ seed).to_le_bytes());
    words.take(length as usize).collect()
}

pub async fn upload(blobs: &BlobStore, seed: u64) -> Result<Upload> {
    let contents = contents(seed);
    let pieces = contents.chunks([777, 100_000, 3_000_000][seed as usize / 15 % 3]);
    blobs.upload(stream::iter(pieces.map(Ok))).await
}

pub async fn download(blobs: &BlobStore, blob: Blob) -> Result<Vec<u8>> {
    blobs.download(blob).map_ok(Vec::from).try_concat().await
}

pub fn unless_refused<T>(outcome: Result<T>) -> Result<Option<T>> {
    if matches!(outcome, Err(Error::Refused(_))) { Ok(None) } else { outcome.map(Some) }
}

enum BlobEvent {
    Published(u64),
    Removed(bool),
    /// With whether the download then succeeded.
    Opened(Option<(Blob, bool)>),
}

pub async fn blobs_follow_their_model(db: &Database, turmoil: &impl Turmoil) {
    let rng = Dice(db);
    let blobs = BlobStore::new(db, "blobs".into());
    let (history, downloads) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
    let checksum = |contents: Vec<u8>| ledgerline_protocol::codec::checksum(&contents);
    let step = async || {
        let (name, seed) = (["a", "b"][rng.below(2)], rng.u64());
        let record = |place, event| history.borrow_mut().push((place, name, event));
        match rng.below(16) {
            0 => _ = blobs.sweep(NOW).await.unwrap(),
            1 => _ = db.runtime().timeout(SHORT / 5, upload(&blobs, seed)).await,
            2 => {
                let (place, existed) = placed(db, async |tx| blobs.remove(tx, name).await).await;
                record(place, BlobEvent::Removed(existed));
            }
            3..9 => {
                let Some(upload) = unless_refused(upload(&blobs, seed).await).unwrap() else {
                    return;
                };
                let publish =
                    placed(db, async |tx| unless_refused(blobs.publish(tx, name, &upload).await));
                if let (place, Some(())) = publish.await {
                    record(place, BlobEvent::Published(seed));
                }
            }
            _ => {
                let (place, blob) = placed(db, async |tx| blobs.open(tx, name).await).await;
                let Some(blob) = blob else { return record(place, BlobEvent::Opened(None)) };
                let got = unless_refused(download(&blobs, blob).await).unwrap();
                record(place, BlobEvent::Opened(Some((blob, got.is_some()))));
                downloads.borrow_mut().extend(got.map(|got| (blob, checksum(got))));
            }
        }
    };
    under_faults(db, turmoil, 15, step).await;

    let (mut history, downloads) = (history.take(), downloads.take());
    history.sort_by_key(|it| it.0);
    // Each name's seed, and whether a reader was told that it has been replaced.
    let mut model = BTreeMap::new();
    for (_, name, event) in history {
        match event {
            BlobEvent::Published(seed) => _ = model.insert(name, (seed, false)),
            BlobEvent::Removed(existed) => assert_eq!(model.remove(name).is_some(), existed),
            BlobEvent::Opened(None) => assert_eq!(model.get(name), None),
            BlobEvent::Opened(Some((_, false))) => model.get_mut(name).unwrap().1 = true,
            BlobEvent::Opened(Some((blob, true))) => {
                let expected = checksum(contents(model[name].0));
                assert!(downloads.iter().all(|&(it, got)| it != blob || got == expected));
            }
        }
    }
    assert!(!downloads.is_empty());
    for (name, (seed, was_refused)) in model {
        assert!(!was_refused, "a download failed, although its blob was never replaced");
        let blob = commit(db, async |tx| blobs.open(tx, name).await).await.unwrap();
        assert!(download(&blobs, blob).await.unwrap() == contents(seed));
        assert!(commit(db, async |tx| blobs.remove(tx, name).await).await);
    }
    // The commit of an upload that was dropped may still be on its way.
    for _ in 0..100 {
        blobs.sweep(NOW).await.unwrap();
        if rows(db, "blobs").await.is_empty() {
            return;
        }
        db.runtime().sleep(SHORT).await;
    }
    panic!("some rows belong to no blob and no upload");
}
