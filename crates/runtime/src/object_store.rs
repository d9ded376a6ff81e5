use std::{io, sync::Arc};

use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};

/// Named objects that outlive any machine, such as those of an S3 bucket. A name is a folder, a
/// slash and a file name. An operation that fails or is dropped may still take effect, even later.
pub trait ObjectStore: Send + Sync {
    /// Atomic, and durable when it succeeds. It may take several attempts, any of which may land
    /// after it has succeeded, so it is only for a name whose bytes never change.
    fn put(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>>;
    /// Like [`Self::put`], but in one attempt: once it has succeeded, it cannot land again.
    fn replace(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>>;
    /// `None` if there is no such object.
    fn get(&self, name: &str) -> BoxFuture<'static, io::Result<Option<Bytes>>>;
    /// The whole name and the size of each object in `folder` or below it, in any order. The empty
    /// name stands for the whole store.
    fn list(&self, folder: &str) -> BoxStream<'static, io::Result<(String, u64)>>;
    /// Succeeds too if there is no such object.
    fn delete(&self, name: &str) -> BoxFuture<'static, io::Result<()>>;
    /// Runs `work` on an object's bytes, such as compression, where it holds up no event loop.
    fn compute(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}

/// Finds the store that a URL names.
pub trait ObjectStores: Send + Sync {
    fn open(&self, url: &str) -> BoxFuture<'static, io::Result<Arc<dyn ObjectStore>>>;
    /// The contents of the local file that has a backup's key.
    fn read_key(&self, path: &str) -> BoxFuture<'static, io::Result<Bytes>>;
}
