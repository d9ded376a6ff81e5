//! Telling clients when a key has changed.
//!
//! A write must cost the same however many watch it, and however often it is repeated. So all the
//! watches of a key share one [`Group`], which is *armed* while the key has the value that they
//! know. A write moves it to the *touched* list, where further writes no longer find it. After the
//! entry, the group is armed again if the value is as it was, and only otherwise are its watches
//! woken.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use ledgerline_engine::Cached;
use ledgerline_protocol::messages::storage::{ReadError, Watch};
use ledgerline_protocol::{Key, SYSTEM_BEGIN, Trust, Value, Version};
use ledgerline_rpc::{CallerId, Feed};
use ledgerline_runtime::{Signal, probe};
use rustc_hash::FxHashMap;

use super::server::Server;
use super::store::Store;
use super::window::LATEST;
use super::work::Work;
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
    groups: RefCell<Groups>,
    memory: RefCell<Memory>,
}

#[derive(Default)]
struct Groups {
    /// The armed ones, by whether their keys exist. A range clear cannot change an absent key.
    present: BTreeMap<Key, Weak<Group>>,
    absent: BTreeMap<Key, Weak<Group>>,
    touched: VecDeque<Weak<Group>>,
}

/// Lives for as long as a watch is in it, and is never armed again once it has been woken.
struct Group {
    key: Key,
    value: Option<Value>,
    is_woken: Signal<bool>,
}

#[derive(Default)]
struct Memory {
    bytes: usize,
    by_caller: FxHashMap<CallerId, usize>,
}

/// A watch's place in a group.
struct Member<'a> {
    watches: &'a Watches,
    group: Rc<Group>,
}

/// A watch's part of the memory.
struct Reservation {
    watches: Rc<Watches>,
    caller: CallerId,
    bytes: usize,
}

impl Watches {
    pub fn on_write(&self, key: &[u8]) {
        let Groups { present, absent, touched } = &mut *self.groups.borrow_mut();
        touched.extend(present.remove(key).into_iter().chain(absent.remove(key)));
    }

    /// Says whether it got to the end. If not, the same call goes on from there.
    pub fn on_clear(&self, range: Range<&[u8]>, work: &mut Work) -> bool {
        let Groups { present, touched, .. } = &mut *self.groups.borrow_mut();
        let bounds = || Key::copy_from_slice(range.start)..Key::copy_from_slice(range.end);
        present.is_empty()
            || present.extract_if(bounds(), |_, _| true).all(|(key, group)| {
                touched.push_back(group);
                work.spend_on(key.len());
                !work.is_spent()
            })
    }

    /// Arms or wakes each touched group, between entries. Says whether it got to the end.
    pub fn settle(&self, store: &Store, work: &mut Work) -> bool {
        let groups = &mut *self.groups.borrow_mut();
        while let Some(touched) = groups.touched.pop_front() {
            if let Some(group) = touched.upgrade() {
                let is_as_before =
                    store.window.get(&group.key, LATEST) == Some(group.value.as_deref());
                let armed = groups.armed(&group.value);
                // A newer group may have taken its place, which its watches will then join.
                if is_as_before && !armed.contains_key(&group.key) {
                    armed.insert(group.key.clone(), touched);
                } else {
                    group.is_woken.set(true);
                }
                work.spend_on(group.key.len() + group.value.as_ref().map_or(0, Value::len));
            }
            if work.is_spent() {
                break;
            }
        }
        groups.touched.is_empty()
    }

    /// Has every watch look at its key again, and so notice if that is no longer held.
    pub fn wake_all(&self) {
        let Groups { present, absent, touched } = self.groups.take();
        let groups = present.into_values().chain(absent.into_values()).chain(touched);
        groups.filter_map(|group| group.upgrade()).for_each(|group| group.is_woken.set(true));
    }

    /// For a watch whose key has been seen to have its value, at a version that is still readable.
    fn join(&self, Watch { key, value, .. }: &Watch, store: &Store) -> Member<'_> {
        let groups = &mut *self.groups.borrow_mut();
        let armed = groups.armed(value).get(key).and_then(Weak::upgrade);
        let is_current = store.window.get(key, LATEST).is_none_or(|it| it == value.as_deref())
            && armed.as_ref().is_none_or(|group| group.value == *value);
        let group = armed.filter(|_| is_current).unwrap_or_else(|| {
            let is_woken = Signal::new(false);
            let group = Rc::new(Group { key: key.clone(), value: value.clone(), is_woken });
            if is_current {
                groups.armed(value).insert(key.clone(), Rc::downgrade(&group));
            } else if store.is_mid_entry() {
                groups.touched.push_back(Rc::downgrade(&group));
            } else {
                group.is_woken.set(true);
            }
            group
        });
        Member { watches: self, group }
    }

    /// A caller gets no more than it leaves free, so there is room for the next one.
    fn reserve(
        self: &Rc<Self>,
        caller: CallerId,
        bytes: usize,
        bytes_max: usize,
    ) -> Option<Reservation> {
        let memory = &mut *self.memory.borrow_mut();
        let own = memory.by_caller.get(&caller).copied().unwrap_or(0);
        if own + bytes > bytes_max.saturating_sub(memory.bytes) {
            return None;
        }
        memory.bytes += bytes;
        memory.by_caller.insert(caller, own + bytes);
        Some(Reservation { watches: self.clone(), caller, bytes })
    }
}

impl Groups {
    fn armed(&mut self, value: &Option<Value>) -> &mut BTreeMap<Key, Weak<Group>> {
        if value.is_some() { &mut self.present } else { &mut self.absent }
    }
}

impl Drop for Member<'_> {
    fn drop(&mut self) {
        let mut groups = self.watches.groups.borrow_mut();
        let (group, armed) = (&self.group, groups.armed(&self.group.value));
        let is_armed = armed.get(&group.key).is_some_and(|it| it.as_ptr() == Rc::as_ptr(group));
        if is_armed && Rc::strong_count(group) == 1 {
            armed.remove(&group.key);
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let memory = &mut *self.watches.memory.borrow_mut();
        memory.bytes -= self.bytes;
        let own = memory.by_caller.get_mut(&self.caller).expect("it has reserved");
        *own -= self.bytes;
        if *own == 0 {
            memory.by_caller.remove(&self.caller);
        }
    }
}

impl Server {
    pub fn on_watch(self: &Rc<Self>, watch: Watch, feed: Feed<Watch>) {
        // Repair waits for each node's watch of the shard map, so no client may crowd that out.
        let bytes_max = match feed.trust() == Trust::Node && watch.key >= SYSTEM_BEGIN {
            true => usize::MAX,
            false => self.host.settings.memory(Share::Watches).max(1 << 20),
        };
        let bytes = OVERHEAD_BYTES + watch.key.len() + watch.value.as_ref().map_or(0, Value::len);
        let (server, reservation) =
            (self.clone(), self.watches.reserve(feed.caller(), bytes, bytes_max));
        self.tasks.spawn(async move {
            if let Ok(outcome) = feed.while_open(server.watch(&watch, reservation.is_some())).await
            {
                feed.finish(&outcome);
            }
        });
    }

    /// The watch's own version may be of any age. One that may not wait looks once, so its client
    /// polls by asking again.
    async fn watch(&self, watch: &Watch, may_wait: bool) -> Result<Version, ReadError> {
        let applied = || self.store.borrow().applied().version;
        for _ in 0..ARRIVAL_TICKS_MAX {
            if applied() < watch.version {
                self.host.runtime.sleep(ARRIVAL_TICK).await;
            }
        }
        loop {
            let version = applied().max(watch.version);
            match self.get_waiting(&watch.key, version).await {
                Ok(value) if value.as_deref() != watch.value.as_deref() => return Ok(version),
                Ok(_) if may_wait => {}
                Ok(_) => {
                    probe("storage: had no room for a watch");
                    return Err(ReadError::Overloaded);
                }
                Err(ReadError::TooOld) => continue,
                Err(error) => return Err(error),
            }
            // A range that was dropped while the disk was read gets no more writes.
            self.store.borrow().check_key(&watch.key, applied())?;
            let member = self.watches.join(watch, &self.store.borrow());
            let mut reached = version;
            let woken = || member.group.is_woken.wait_until(|is_woken| *is_woken);
            while self.host.runtime.timeout(PROGRESS_TICK, woken()).await.is_err() {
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
        let mut value = Vec::new();
        let value = match self.engine.get_cached(key, &mut value) {
            Ok(Cached::Hit(exists)) => Ok(exists.then_some(value)),
            Ok(Cached::Cold) => {
                self.engine.get(vec![key.to_vec()]).await.map(|mut it| it.remove(0))
            }
            Err(error) => Err(error),
        };
        let value = value.and_then(|value| self.check_engine().map(|()| value));
        let value = value.map_err(|error| self.on_read_error(error))?;
        self.store.borrow().check_key(key, version).map(|()| value)
    }
}
