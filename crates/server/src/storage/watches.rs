//! Telling clients when a key has changed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::rc::Rc;
use std::time::Duration;

use ledgerline_protocol::messages::storage::{ReadError, Watch};
use ledgerline_protocol::{Key, Mutation, MutationKind, Value, Version};
use ledgerline_rpc::Feed;
use ledgerline_runtime::Signal;

use super::server::Server;
use crate::memory::Share;

/// How often a watch makes sure that the server is still following the stream.
const PROGRESS_TICK: Duration = Duration::from_secs(3);
/// How long, and in what steps, a watch waits for its version to arrive.
const ARRIVAL_TICK: Duration = Duration::from_millis(5);
const ARRIVAL_TICKS_MAX: u32 = 10;
/// What each watch takes beyond its key and value.
const OVERHEAD_BYTES: usize = 1024;

#[derive(Default)]
pub struct Watches {
    keys: RefCell<BTreeMap<Key, Watched>>,
    bytes: Cell<usize>,
}

#[derive(Default)]
struct Watched {
    watchers: usize,
    mutations: Signal<u64>,
}

/// Keeps a key watched for as long as it lives.
struct Registration<'a> {
    watches: &'a Watches,
    key: &'a Key,
    bytes: usize,
    mutations: Signal<u64>,
}

impl Watches {
    pub fn on_mutation(&self, Mutation { kind, key, operand }: Mutation) {
        let keys = self.keys.borrow();
        if kind != MutationKind::ClearRange {
            keys.get(key).into_iter().for_each(Watched::wake);
        } else if key < operand {
            keys.range::<[u8], _>((Included(key), Excluded(operand)))
                .for_each(|(_, watched)| watched.wake());
        }
    }

    pub fn any_between(&self, first: &[u8], last: &[u8]) -> bool {
        self.keys.borrow().range::<[u8], _>((Included(first), Included(last))).next().is_some()
    }

    /// Has every watch look at its key again, and so notice if that is no longer held.
    pub fn wake_all(&self) {
        self.keys.borrow().values().for_each(Watched::wake);
    }

    fn register<'a>(&'a self, watch: &'a Watch) -> Registration<'a> {
        let bytes = OVERHEAD_BYTES + watch.key.len() + watch.value.as_ref().map_or(0, Value::len);
        self.bytes.update(|total| total + bytes);
        let mut keys = self.keys.borrow_mut();
        let watched = keys.entry(watch.key.clone()).or_default();
        watched.watchers += 1;
        Registration { watches: self, key: &watch.key, bytes, mutations: watched.mutations.clone() }
    }
}

impl Watched {
    fn wake(&self) {
        self.mutations.update(|count| *count += 1);
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.watches.bytes.update(|total| total - self.bytes);
        let mut keys = self.watches.keys.borrow_mut();
        let watched = keys.get_mut(self.key).expect("registered");
        watched.watchers -= 1;
        if watched.watchers == 0 {
            keys.remove(self.key);
        }
    }
}

impl Server {
    pub fn on_watch(self: &Rc<Self>, watch: Watch, feed: Feed<Watch>) {
        if self.watches.bytes.get() > self.host.settings.memory(Share::Watches).max(1 << 20) {
            return feed.finish(&Err(ReadError::Overloaded));
        }
        let server = self.clone();
        self.tasks.spawn(async move {
            if let Ok(outcome) = feed.while_open(server.watch(&watch)).await {
                feed.finish(&outcome);
            }
        });
    }

    /// Looks at the key after each mutation of it. The watch's own version may be of any age.
    async fn watch(&self, watch: &Watch) -> Result<Version, ReadError> {
        let registration = self.watches.register(watch);
        let applied = || self.store.borrow().applied().version;
        for _ in 0..ARRIVAL_TICKS_MAX {
            if applied() < watch.version {
                self.host.runtime.sleep(ARRIVAL_TICK).await;
            }
        }
        loop {
            let (version, seen) = (applied().max(watch.version), registration.mutations.get());
            match self.get_waiting(&watch.key, version).await {
                Ok(value) if value.as_deref() != watch.value.as_deref() => return Ok(version),
                Ok(_) => {}
                Err(ReadError::TooOld) => continue,
                Err(error) => return Err(error),
            }
            let mut reached = version;
            let mutated = || registration.mutations.wait_until(|count| *count != seen);
            while self.host.runtime.timeout(PROGRESS_TICK, mutated()).await.is_err() {
                if std::mem::replace(&mut reached, applied()) == reached {
                    return Err(ReadError::Behind(reached));
                }
            }
        }
    }

    async fn get_waiting(
        &self,
        key: &[u8],
        version: Version,
    ) -> Result<Option<Vec<u8>>, ReadError> {
        self.store.borrow().check_key(key, version)?;
        if let Some(value) = self.store.borrow().window.get(key, version) {
            return Ok(value.map(<[u8]>::to_vec));
        }
        let values = self
            .engine
            .get(vec![key.to_vec()])
            .await
            .and_then(|values| self.check_engine().map(|()| values));
        let mut values = values.map_err(|error| self.on_read_error(error))?;
        self.store.borrow().check_key(key, version).map(|()| values.remove(0))
    }
}
