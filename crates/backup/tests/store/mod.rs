//! A backup in memory, whose files are only listed.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, ok},
    stream::{self, BoxStream},
};
use ledgerline_backup::{
    Repository,
    manifest::{BackupId, Label, Object},
};
use ledgerline_protocol::{Version, stored};
use ledgerline_runtime::ObjectStore;
use lz4_flex::block::{compress_prepend_size, decompress_size_prepended, uncompressed_size};

/// The objects are compressed, since a large catalogue has over a gigabyte of pages.
struct Memory(Mutex<BTreeMap<String, Bytes>>);

/// A backup that has only its id.
pub fn repository() -> Repository {
    repository_with(&[])
}

/// Likewise, and empty objects with these names.
pub fn repository_with(names: &[&str]) -> Repository {
    let id = stored::with_checksum(stored::encode(&Label { id: BackupId(1), key_check: None }));
    let objects = names.iter().map(|name| (*name, &[][..])).chain([("backup", &id[..])]);
    let objects = objects.map(|(name, bytes)| (name.into(), compress_prepend_size(bytes).into()));
    Repository::new(Arc::new(Memory(Mutex::new(objects.collect()))))
}

pub fn file(folder: &str, version: Version, serial: u64) -> Object {
    let name = format!("{folder}/{:020}-1-{serial}", version.0);
    Object {
        name,
        version,
        bytes: 100,
        content_bytes: 100,
        checksum: serial.wrapping_mul(u64::MAX / 7),
    }
}

#[allow(dead_code, reason = "not every test measures")]
pub fn peak_memory_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10
}

impl ObjectStore for Memory {
    fn put(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.0
            .lock()
            .unwrap()
            .insert(name.into(), Bytes::copy_from_slice(&compress_prepend_size(&bytes)));
        ok(()).boxed()
    }

    fn replace(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.put(name, bytes)
    }

    fn get(&self, name: &str) -> BoxFuture<'static, io::Result<Option<Bytes>>> {
        ok(self.0.lock().unwrap().get(name).map(|it| decompress_size_prepended(it).unwrap().into()))
            .boxed()
    }

    fn list(&self, folder: &str) -> BoxStream<'static, io::Result<(String, u64)>> {
        let objects = self.0.lock().unwrap();
        let inside = objects.iter().filter(|(name, _)| name.starts_with(folder));
        let inside = inside
            .map(|(name, bytes)| Ok((name.clone(), uncompressed_size(bytes).unwrap().0 as u64)));
        stream::iter(Vec::from_iter(inside)).boxed()
    }

    fn delete(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        self.0.lock().unwrap().remove(name);
        ok(()).boxed()
    }
}
