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

use ledgerline_protocol::messages::storage::Watch;
use ledgerline_protocol::{Key, Value};
use ledgerline_rpc::{CallerId, Quota};
use ledgerline_runtime::Signal;

use super::window::{LATEST, Window};
use super::work::Work;

#[derive(Default)]
pub struct Watches {
    groups: RefCell<Groups>,
    memory: RefCell<Quota>,
}

#[derive(Default)]
struct Groups {
    /// The armed groups, by whether their keys exist. A range clear cannot change an absent key.
    present: BTreeMap<Key, Weak<Group>>,
    absent: BTreeMap<Key, Weak<Group>>,
    touched: VecDeque<Weak<Group>>,
}

/// The watches of one key and value. A group lives for as long as a watch is in it, and is never
/// armed again once it has been woken.
struct Group {
    key: Key,
    value: Option<Value>,
    is_woken: Signal<bool>,
}

/// A watch's place in a group.
pub struct Member<'a> {
    watches: &'a Watches,
    group: Rc<Group>,
}

/// A watch's part of the memory.
pub struct Reservation {
    watches: Rc<Watches>,
    caller: CallerId,
    bytes: usize,
}

impl Watches {
    pub fn on_write(&self, key: &[u8]) {
        let Groups { present, absent, touched } = &mut *self.groups.borrow_mut();
        for armed in [present, absent] {
            // Often only system keys are watched, which lie above all others.
            if armed.first_key_value().is_some_and(|(first, _)| first.first() <= key.first())
                && let Some(group) = armed.remove(key)
            {
                touched.push_back(group);
            }
        }
    }

    /// Marks the groups in a cleared range. Says whether it got to the end. If not, the same call
    /// goes on from there.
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
    pub fn settle(&self, window: &Window, work: &mut Work) -> bool {
        let groups = &mut *self.groups.borrow_mut();
        while let Some(touched) = groups.touched.pop_front() {
            if let Some(group) = touched.upgrade() {
                let is_as_before = window.get(&group.key, LATEST) == Some(group.value.as_deref());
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

    /// Adds a watch whose key has been seen to have its value, at a version that is still readable.
    pub fn join(
        &self,
        Watch { key, value, .. }: &Watch,
        window: &Window,
        is_mid_entry: bool,
    ) -> Member<'_> {
        let groups = &mut *self.groups.borrow_mut();
        let armed = groups.armed(value).get(key).and_then(Weak::upgrade);
        let is_current = window.get(key, LATEST).is_none_or(|it| it == value.as_deref())
            && armed.as_ref().is_none_or(|group| group.value == *value);
        let group = armed.filter(|_| is_current).unwrap_or_else(|| {
            let is_woken = Signal::new(false);
            let group = Rc::new(Group { key: key.clone(), value: value.clone(), is_woken });
            if is_current {
                groups.armed(value).insert(key.clone(), Rc::downgrade(&group));
            } else if is_mid_entry {
                groups.touched.push_back(Rc::downgrade(&group));
            } else {
                group.is_woken.set(true);
            }
            group
        });
        Member { watches: self, group }
    }

    pub fn reserve(
        self: &Rc<Self>,
        caller: CallerId,
        bytes: usize,
        bytes_max: usize,
    ) -> Option<Reservation> {
        let has_room = self.memory.borrow_mut().take(caller, bytes, bytes_max);
        has_room.then(|| Reservation { watches: self.clone(), caller, bytes })
    }
}

impl Groups {
    fn armed(&mut self, value: &Option<Value>) -> &mut BTreeMap<Key, Weak<Group>> {
        if value.is_some() { &mut self.present } else { &mut self.absent }
    }
}

impl Member<'_> {
    /// Ends once the key may have changed.
    pub async fn woken(&self) {
        self.group.is_woken.wait_until(|is_woken| *is_woken).await;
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
        self.watches.memory.borrow_mut().release(self.caller, self.bytes);
    }
}
