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

struct Memory(Mutex<BTreeMap<String, Bytes>>);

/// A backup that has only its id.
pub fn repository() -> Repository {
    let id = stored::with_checksum(stored::encode(&Label { id: BackupId(1), key_check: None }));
    Repository::new(Arc::new(Memory(Mutex::new([("backup".into(), id.into())].into()))))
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

impl ObjectStore for Memory {
    fn put(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.0.lock().unwrap().insert(name.into(), bytes);
        ok(()).boxed()
    }

    fn replace(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.put(name, bytes)
    }

    fn get(&self, name: &str) -> BoxFuture<'static, io::Result<Option<Bytes>>> {
        ok(self.0.lock().unwrap().get(name).cloned()).boxed()
    }

    fn list(&self, folder: &str) -> BoxStream<'static, io::Result<(String, u64)>> {
        let objects = self.0.lock().unwrap();
        let inside = objects.iter().filter(|(name, _)| name.starts_with(folder));
        let inside = inside.map(|(name, bytes)| Ok((name.clone(), bytes.len() as u64)));
        stream::iter(Vec::from_iter(inside)).boxed()
    }

    fn delete(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        self.0.lock().unwrap().remove(name);
        ok(()).boxed()
    }
}
