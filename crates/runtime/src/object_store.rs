use std::{io, sync::Arc};

use bytes::Bytes;
use futures::future::BoxFuture;

/// Named objects that outlive any machine, such as those of an S3 bucket. A name is a folder, a
/// slash and a file name. An operation that fails or is dropped may still take effect, even later.
pub trait ObjectStore: Send + Sync {
    /// Atomic, and durable when it succeeds. Replaces any object of that name.
    fn put(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>>;
    /// `None` if there is no such object.
    fn get(&self, name: &str) -> BoxFuture<'static, io::Result<Option<Bytes>>>;
    /// The whole names of the objects in `folder`, in any order.
    fn list(&self, folder: &str) -> BoxFuture<'static, io::Result<Vec<String>>>;
    /// Succeeds too if there is no such object.
    fn delete(&self, name: &str) -> BoxFuture<'static, io::Result<()>>;
}

/// Finds the store that a URL names.
pub trait ObjectStores: Send + Sync {
    fn open(&self, url: &str) -> BoxFuture<'static, io::Result<Arc<dyn ObjectStore>>>;
}
