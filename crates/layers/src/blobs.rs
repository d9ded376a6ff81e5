//! Named byte strings of any size, which appear whole or not at all.
//!
//! An upload writes its chunks under a random id, in many transactions. One more then gives it a
//! name, together with whatever else that transaction does. Until then the upload has a marker,
//! which each of those transactions reads, so none commits after a sweep has removed the upload.
//! Chunks never change, so a reader needs no snapshot: it gets the blob that it opened, or an error.
//!
//! | key | value |
//! |---|---|
//! | `(0, name)` | the id and the length |
//! | `(1, id)` | the bytes uploaded, which fall short if a restore has undone some |
//! | `(1, id, number)` | a chunk |
//! | `(2, id)` | the marker: when the upload began, in milliseconds since 1970 |

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use futures::{Stream, TryStreamExt, future::try_join_all, stream};
use ledgerline_client::{Database, KeyRange, Scan, Transaction, key_after};

use crate::{
    Error, Result, Row, range_of,
    tuple::{Subspace, pack, unpack},
    update::update,
};

const NAMES: u16 = 0;
const CONTENTS: u16 = 1;
const MARKERS: u16 = 2;

/// Part of the stored format: a reader finds an offset by it.
const CHUNK_BYTES: usize = 10_000;
/// Larger commits are held back beside small ones.
const COMMIT_BYTES: usize = 10 * CHUNK_BYTES;
/// What an upload or a download has in memory, and in flight, at a time.
const WINDOW_BYTES: usize = 10 * COMMIT_BYTES;
const SWEEP_PAGE_ROWS: usize = 100;

type Id = (u64, u64);

#[derive(Clone)]
pub struct BlobStore {
    database: Database,
    space: Subspace,
}

/// Contents that are stored, and have no name yet.
#[derive(Debug)]
#[must_use = "nobody sees it until it is published"]
pub struct Upload(Blob);

/// The contents that a name had when it was opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Blob {
    id: Id,
    bytes: u64,
}

impl Blob {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    fn decode(value: &[u8]) -> Result<Self> {
        let (id, bytes) = unpack(value)?;
        Ok(Self { id, bytes })
    }
}

impl BlobStore {
    pub fn new(database: &Database, space: Subspace) -> Self {
        Self { database: database.clone(), space }
    }

    /// Stores all of `source`. If it fails or is dropped, what it wrote waits for [`Self::sweep`].
    pub async fn upload<B: AsRef<[u8]>, E: From<Error>>(
        &self,
        source: impl Stream<Item = Result<B, E>>,
    ) -> Result<Upload, E> {
        let mut blob = self.begin_upload().await?;
        let (mut source, mut window) = (pin!(source), Vec::new());
        while let Some(piece) = source.try_next().await? {
            let mut rest = piece.as_ref();
            while let Some(fitting) = rest.split_off(..WINDOW_BYTES - window.len()) {
                window.extend_from_slice(fitting);
                self.append(&mut blob, &window).await?;
                window.clear();
            }
            window.extend_from_slice(rest);
        }
        self.append(&mut blob, &window).await?;
        Ok(Upload(blob))
    }

    /// Gives `upload` its one name, and removes any blob that had that name.
    pub async fn publish(
        &self,
        transaction: &Transaction,
        name: &str,
        upload: &Upload,
    ) -> Result<()> {
        let Upload(Blob { id, bytes }) = *upload;
        let keys = [self.name_key(name), self.marker_key(id), self.space.pack(&(CONTENTS, id))];
        update(transaction, keys, |transaction, [named, marker, uploaded]| {
            let is_whole = uploaded.as_deref().unwrap_or(&[0; 8]) == bytes.to_le_bytes();
            if marker.take().is_none() || !is_whole {
                return Err(upload_is_gone());
            }
            self.unname(transaction, named)?;
            *named = Some(pack(&(id, bytes)).into());
            Ok(())
        })
        .await
    }

    /// Returns whether there was such a blob.
    pub async fn remove(&self, transaction: &Transaction, name: &str) -> Result<bool> {
        update(transaction, [self.name_key(name)], |tx, [named]| self.unname(tx, named)).await
    }

    pub async fn open(&self, transaction: &Transaction, name: &str) -> Result<Option<Blob>> {
        transaction.get(self.name_key(name)).await?.as_deref().map(Blob::decode).transpose()
    }

    /// Up to `limit` blobs in the order of their names, from where an earlier page has ended.
    pub async fn list(
        &self,
        transaction: &Transaction,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<(String, Blob)>> {
        let mut range = range_of(&self.space.subspace(&NAMES));
        range.begin = after.map_or(range.begin, |name| key_after(&self.name_key(name)));
        let rows = transaction.get_range(Scan::from(range).limit(limit)).await?.rows;
        let named = |(key, value): &Row| {
            Ok((self.space.unpack::<(u16, String)>(key)?.1, Blob::decode(value)?))
        };
        rows.iter().map(named).collect()
    }

    /// So many `bytes` from `offset` on, or fewer where the blob ends. Fails with
    /// [`Error::Refused`] if the blob has been replaced or removed.
    pub async fn read(
        &self,
        transaction: &Transaction,
        blob: Blob,
        offset: u64,
        bytes: usize,
    ) -> Result<Bytes> {
        let end = offset.saturating_add(bytes as u64).min(blob.bytes);
        if offset >= end {
            return Ok(Bytes::new());
        }
        let chunk = CHUNK_BYTES as u64;
        let (first, after) = (offset / chunk, end.div_ceil(chunk));
        let scan = Scan::new(self.chunk_key(blob.id, first), self.chunk_key(blob.id, after));
        let rows = transaction.get_range(scan).await?.rows;
        let found = Bytes::from(Vec::from_iter(rows.iter().map(|(_, chunk)| &chunk[..])).concat());
        let start = first * chunk;
        if start + found.len() as u64 != (after * chunk).min(blob.bytes) {
            return Err(Error::Refused(
                "the blob has been replaced or removed: open it again".into(),
            ));
        }
        Ok(found.slice((offset - start) as usize..(end - start) as usize))
    }

    /// All of `blob`, by one [`Self::read`] in a new transaction for each megabyte.
    pub fn download(&self, blob: Blob) -> impl Stream<Item = Result<Bytes>> + Send + Unpin + use<> {
        Box::pin(stream::try_unfold((self.clone(), 0), move |(store, offset)| async move {
            if offset == blob.bytes {
                return Ok(None);
            }
            let this = &store;
            let read = |tx| async move { this.read(&tx, blob, offset, WINDOW_BYTES).await };
            let piece = store.database.try_run(read).await?;
            let next = offset + piece.len() as u64;
            Ok(Some((piece, (store, next))))
        }))
    }

    /// Removes the unpublished uploads that began at least `age` ago, and returns their number.
    /// One that is still under way then fails.
    pub async fn sweep(&self, age: Duration) -> Result<u64> {
        let latest = self.database.runtime().unix_time().saturating_sub(age);
        let (mut range, mut swept) = (range_of(&self.space.subspace(&MARKERS)), 0);
        loop {
            let scan = Scan::from(&range).limit(SWEEP_PAGE_ROWS);
            let rows = self.database.run(|tx| tx.get_range(scan.clone())).await?.rows;
            let Some((last, _)) = rows.last() else { return Ok(swept) };
            range.begin = key_after(last);
            let mut removals = Vec::new();
            for (key, began) in rows {
                if Duration::from_millis(unpack(&began)?) <= latest {
                    let (_, id): (u16, Id) = self.space.unpack(&key)?;
                    let abandon = move |tx| async move { self.abandon(&tx, id).await };
                    removals.push(self.database.try_run(abandon));
                }
            }
            swept += try_join_all(removals).await?.into_iter().map(u64::from).sum::<u64>();
        }
    }

    async fn begin_upload(&self) -> Result<Blob> {
        let runtime = self.database.runtime();
        let id = (runtime.random(), runtime.random());
        let mark = self.database.run(|transaction| async move {
            transaction.set(self.marker_key(id), pack(&(runtime.unix_time().as_millis() as u64)));
            Ok(Blob { id, bytes: 0 })
        });
        Ok(mark.await?)
    }

    async fn append(&self, blob: &mut Blob, window: &[u8]) -> Result<()> {
        let mut commits = Vec::new();
        for part in window.chunks(COMMIT_BYTES) {
            commits.push(self.write_part(*blob, part));
            blob.bytes += part.len() as u64;
        }
        try_join_all(commits).await.map(drop)
    }

    async fn write_part(&self, Blob { id, bytes: offset }: Blob, part: &[u8]) -> Result<()> {
        assert!(offset.is_multiple_of(CHUNK_BYTES as u64), "only the last chunk may be short");
        let write = self.database.try_run(|transaction| async move {
            transaction.get(self.marker_key(id)).await?.ok_or_else(upload_is_gone)?;
            for (number, chunk) in (offset / CHUNK_BYTES as u64..).zip(part.chunks(CHUNK_BYTES)) {
                transaction.set(self.chunk_key(id, number), chunk);
            }
            transaction.add(self.space.pack(&(CONTENTS, id)), part.len() as i64);
            Ok(())
        });
        write.await
    }

    async fn abandon(&self, transaction: &Transaction, id: Id) -> Result<bool> {
        update(transaction, [self.marker_key(id)], |transaction, [marker]| {
            Ok(marker.take().inspect(|_| self.clear_contents(transaction, id)).is_some())
        })
        .await
    }

    fn unname(&self, transaction: &Transaction, named: &mut Option<Bytes>) -> Result<bool> {
        let old = named.take().as_deref().map(Blob::decode).transpose()?;
        Ok(old.inspect(|old| self.clear_contents(transaction, old.id)).is_some())
    }

    fn clear_contents(&self, transaction: &Transaction, id: Id) {
        let range = KeyRange::prefix(&self.space.pack(&(CONTENTS, id)));
        transaction.clear_range(range.begin, range.end);
    }

    fn name_key(&self, name: &str) -> Vec<u8> {
        self.space.pack(&(NAMES, name))
    }

    fn chunk_key(&self, id: Id, number: u64) -> Vec<u8> {
        self.space.pack(&(CONTENTS, id, number))
    }

    fn marker_key(&self, id: Id) -> Vec<u8> {
        self.space.pack(&(MARKERS, id))
    }
}

fn upload_is_gone() -> Error {
    Error::Refused("the upload has been swept, published already, or undone by a restore".into())
}
