//! Makes one request of all the watches that wait for a key to leave the same value.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use ledgerline_protocol::{Key, Value, Version, messages::proxy::Priority};
use parking_lot::Mutex;

use super::storage::Storage;
use crate::Result;

/// A key, and the value that it must leave.
type Condition = (Key, Option<Value>);
type Waiting = Mutex<BTreeMap<Condition, Weak<Request>>>;

pub(crate) struct Watches {
    storage: Storage,
    waiting: Arc<Waiting>,
}

/// It lasts as long as one of its watches does, and whichever of them is polled drives it.
struct Request {
    condition: Condition,
    /// Gives a version at which the key had another value.
    outcome: Shared<BoxFuture<'static, Result<Version>>>,
    waiting: Arc<Waiting>,
}

impl Watches {
    pub(super) fn new(storage: Storage) -> Self {
        Self { storage, waiting: Arc::default() }
    }

    /// Ends when `key` is seen to have another value than `value`, at `version` or later.
    /// A shared request is renewed at the `priority` of the watch that began it.
    pub async fn watch(
        &self,
        version: Version,
        key: Key,
        value: Option<Value>,
        priority: Priority,
    ) -> Result<()> {
        let mut request = self.join(version, (key, value), priority);
        // An older watch's request may report a change that was undone before this one began.
        while request.outcome.clone().await? < version {
            request = self.join(version, request.condition.clone(), priority);
        }
        Ok(())
    }

    fn join(&self, version: Version, condition: Condition, priority: Priority) -> Arc<Request> {
        let mut waiting = self.waiting.lock();
        let found = waiting.get(&condition).and_then(Weak::upgrade);
        if let Some(request) = found.as_ref().filter(|it| it.outcome.peek().is_none()) {
            return request.clone();
        }
        let (storage, (key, value)) = (self.storage.clone(), condition.clone());
        let outcome =
            async move { storage.watch(version, key, value, priority).await }.boxed().shared();
        let request = Arc::new(Request { condition, outcome, waiting: self.waiting.clone() });
        waiting.insert(request.condition.clone(), Arc::downgrade(&request));
        // Dropping the ended request may take the lock.
        drop(waiting);
        request
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        let mut waiting = self.waiting.lock();
        if waiting.get(&self.condition).is_some_and(|listed| listed.strong_count() == 0) {
            waiting.remove(&self.condition);
        }
    }
}
