//! The reads of single keys that need no disk: a get, and those that a scan [prefetches](Prefetch).

use ledgerline_engine::{Cached, Limit, Rows};
use ledgerline_host::locks;
use ledgerline_protocol::messages::storage::{ReadError, Scan};
use ledgerline_protocol::{Prefetch, Version};
use ledgerline_runtime::probe;

use super::request::Read;
use crate::shared::Shared;

const ALL: Limit = Limit { rows: usize::MAX, bytes: usize::MAX };

/// Buffers that such reads reuse.
#[derive(Default)]
pub struct InMemory {
    value: Vec<u8>,
    target: Vec<u8>,
    prefetched: Rows,
}

impl InMemory {
    /// Shows the value of `key` to `take`, unless it is cold. The store must have admitted the read.
    pub fn get<T>(
        &mut self,
        shared: &Shared,
        key: &[u8],
        version: Version,
        take: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<Cached<T>, ReadError> {
        look_up(shared, key, version, &mut self.value, take)
    }

    /// Rows that the `entries` of `read` point at, each as a get would find it. It stops at the first that a get
    /// would not have at once, since the client needs another round trip then anyway.
    pub fn prefetch(&mut self, shared: &Shared, read: &Read, entries: &Rows) -> &Rows {
        let Self { value, target, prefetched } = self;
        prefetched.clear();
        let Read::Scan(Scan { prefetch: Some(prefetch), version, range, bytes_max, .. }, _) = read
        else {
            return prefetched;
        };
        let room = (*bytes_max as usize).saturating_sub(entries.data().len());
        let mut room = room.min(Prefetch::BYTES_MAX);
        for (entry, _) in entries.iter().take(Prefetch::ROWS_MAX) {
            let Some(key) = prefetch.target(entry, range, target) else { continue };
            if room == 0
                || shared.store.borrow().check_key(key, *version).is_err()
                || locks::forbid_get(&shared.host, key, *version)
            {
                break;
            }
            let add = |value: Option<&[u8]>| {
                value.inspect(|value| _ = prefetched.push(key, value, ALL));
                key.len() + value.map_or(0, <[u8]>::len)
            };
            let Ok(Cached::Hit(bytes)) = look_up(shared, key, *version, value, add) else { break };
            probe("storage: prefetched a row for a scan");
            shared.traffic.borrow_mut().on_read(key);
            room = room.saturating_sub(bytes);
        }
        prefetched
    }
}

fn look_up<T>(
    shared: &Shared,
    key: &[u8],
    version: Version,
    buffer: &mut Vec<u8>,
    take: impl FnOnce(Option<&[u8]>) -> T,
) -> Result<Cached<T>, ReadError> {
    if shared.store.borrow().deferred.hides_key(key, version)
        || shared.doubted_key.borrow().as_deref() == Some(key)
    {
        return Err(ReadError::Overloaded);
    }
    if let Some(value) = shared.store.borrow().window.get(key, version) {
        return Ok(Cached::Hit(take(value)));
    }
    buffer.clear();
    match shared.engine.get_cached(key, buffer).map_err(|error| shared.on_read_error(error))? {
        Cached::Hit(exists) => {
            shared.traffic.borrow_mut().on_found(key, 1, buffer.len());
            Ok(Cached::Hit(take(exists.then_some(buffer))))
        }
        Cached::Cold => Ok(Cached::Cold),
    }
}
