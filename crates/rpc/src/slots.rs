//! What has arrived for a connection's open calls.
//!
//! A call's id holds its place in a slab, so a new call takes the place that was freed last, which is
//! still in the CPU's cache. Above that it holds a serial number, so ids grow and none is used twice.

use std::{collections::VecDeque, task::Waker};

use bytes::Bytes;
use slab::Slab;

use crate::RpcError;

/// The slots of so many calls would take 2 GB. The serial number lasts for a trillion calls.
const PLACE_BITS: u32 = 24;

#[derive(Default)]
pub(crate) struct Slots {
    slots: Slab<Slot>,
    serial: u64,
}

/// What has arrived for one call or stream.
#[derive(Default)]
pub(crate) struct Slot {
    id: u64,
    /// The first reply, apart from the rest, so that a plain call allocates nothing.
    first: Option<Bytes>,
    rest: VecDeque<Bytes>,
    pub end: Option<RpcError>,
    pub waker: Option<Waker>,
}

impl Slots {
    /// The new slot's id. `None` if there is none left, and the call needs another connection.
    pub fn open(&mut self) -> Option<u64> {
        let place =
            Some(self.slots.vacant_key() as u64).filter(|place| place >> PLACE_BITS == 0)?;
        self.serial += 1;
        let id = self.serial.checked_mul(1 << PLACE_BITS)? | place;
        self.slots.insert(Slot { id, ..Slot::default() });
        Some(id)
    }

    pub fn get_mut(&mut self, id: u64) -> Option<&mut Slot> {
        self.slots.get_mut(place_of(id)).filter(|slot| slot.id == id)
    }

    pub fn remove(&mut self, id: u64) -> Slot {
        self.slots.remove(place_of(id))
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.slots.iter_mut().map(|(_, slot)| slot)
    }
}

fn place_of(id: u64) -> usize {
    (id % (1 << PLACE_BITS)) as usize
}

impl Slot {
    pub fn push(&mut self, body: Bytes) {
        match self.first {
            None => self.first = Some(body),
            Some(_) => self.rest.push_back(body),
        }
    }

    pub fn pop(&mut self) -> Option<Bytes> {
        std::mem::replace(&mut self.first, self.rest.pop_front())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_reply_does_not_reach_the_call_that_has_its_place_now() {
        let mut slots = Slots { serial: (u64::MAX >> PLACE_BITS) - 2, ..Slots::default() };
        let old = slots.open().unwrap();
        slots.remove(old);
        let new = slots.open().unwrap();
        assert!(new > old && place_of(new) == place_of(old));
        assert!(slots.get_mut(old).is_none() && slots.get_mut(0).is_none());
        assert_eq!(slots.open(), None);
    }
}
