//! The leaves that are in memory, by their ranges, with CLOCK eviction.

use std::ops::{ControlFlow, Range};

use super::key_map::KeyMap;
use crate::leaf::{Draft, LEAF_BYTES_MAX, Leaf, Scratch};
use crate::{Direction, KEY_END};

/// What the tree, the slots and the allocator's header spend on a leaf.
const OVERHEAD_BYTES: usize = 112;

/// Names a slot. A caller keeps the last that it used, since the next search often ends there too.
pub type Hint = usize;

#[derive(Default)]
pub struct Map {
    /// By the beginning of the range.
    tree: KeyMap,
    slots: Vec<Slot>,
    free_slots: Vec<Hint>,
    clock_hand: Hint,
    bytes: usize,
}

#[derive(Default)]
struct Slot {
    leaf: Option<Leaf>,
    was_used: bool,
}

/// A range that no leaf covers, given by the leaves on either side.
pub struct Gap([Option<Leaf>; 2]);

pub type Found = Result<Leaf, Gap>;

impl Gap {
    pub fn range(&self) -> Range<&[u8]> {
        let [before, after] = self.0.each_ref().map(|leaf| leaf.as_ref().map(Leaf::range));
        before.map_or(&[][..], |it| it.end)..after.map_or(KEY_END, |it| it.start)
    }
}

/// Whether a scan that has reached `at` goes on in `range`. In reverse, `at` itself is behind it.
pub fn continues_in(range: Range<&[u8]>, at: &[u8], direction: Direction) -> bool {
    match direction {
        Direction::Forward => range.contains(&at),
        Direction::Reverse => range.start < at && at <= range.end,
    }
}

impl Map {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The leaf in which a scan goes on from `at`.
    pub fn find(&self, at: &[u8], direction: Direction, hint: &mut Hint) -> Option<Leaf> {
        let fitting = |slot: Hint| {
            let leaf = self.slots.get(slot)?.leaf.as_ref()?;
            continues_in(leaf.range(), at, direction).then(|| leaf.clone())
        };
        fitting(*hint).or_else(|| {
            *hint = match direction {
                Direction::Forward => self.tree.up_to(at)? as Hint,
                Direction::Reverse => self.last_before(at)?,
            };
            self.leaf(*hint).prefetch();
            fitting(*hint)
        })
    }

    /// Like [`Self::find`], or else the gap.
    pub fn find_or_gap(&self, at: &[u8], direction: Direction, hint: &mut Hint) -> Found {
        self.find(at, direction, hint).ok_or_else(|| {
            let before = self.last_before(at);
            let first = || Some(self.tree.up_to(&[]).or_else(|| self.tree.after(&[]))? as Hint);
            let after = before.map_or_else(first, |slot| self.after(slot));
            Gap([before, after].map(|slot| Some(self.leaf(slot?).clone())))
        })
    }

    /// Spares a leaf at the clock's next pass.
    pub fn mark_used(&mut self, slot: Hint) {
        self.slots[slot].was_used = true;
    }

    /// Whether no leaf has any of `range`.
    fn lacks(&self, range: Range<&[u8]>) -> bool {
        self.last_before(range.end).is_none_or(|slot| self.leaf(slot).range().end <= range.start)
    }

    /// Puts `new`, which begins where `old` does and ends no later, in its place. Says whether `old` was
    /// still in `slot`.
    pub fn replace(&mut self, slot: Hint, old: &Leaf, new: Leaf) -> bool {
        let Some(leaf) = self.slots[slot].leaf.as_mut().filter(|leaf| leaf.is(old)) else {
            return false;
        };
        let has_shrunk = new.bytes() < old.bytes();
        self.bytes = self.bytes - old.bytes() + new.bytes();
        *leaf = new;
        if has_shrunk {
            self.merge_if_small(slot);
        }
        true
    }

    /// Adds `leaf`, unless another has some of its range.
    pub fn insert(&mut self, leaf: Leaf) {
        if !self.lacks(leaf.range()) {
            return;
        }
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(Slot::default());
            self.slots.len() - 1
        });
        self.bytes += cost(&leaf);
        self.tree.insert(leaf.range().start, slot as u32);
        self.slots[slot] = Slot { leaf: Some(leaf), was_used: true };
        self.merge_if_small(slot);
    }

    /// Moves the clock's hand on by a few slots at most, and returns the leaf that it has evicted.
    pub fn evict(&mut self) -> Option<Leaf> {
        for _ in 0..self.slots.len().min(256) {
            self.clock_hand = (self.clock_hand + 1) % self.slots.len();
            let slot = &mut self.slots[self.clock_hand];
            if !std::mem::take(&mut slot.was_used) && slot.leaf.is_some() {
                return Some(self.remove(self.clock_hand));
            }
        }
        None
    }

    fn leaf(&self, slot: Hint) -> &Leaf {
        self.slots[slot].leaf.as_ref().expect("the tree names only full slots")
    }

    fn last_before(&self, key: &[u8]) -> Option<Hint> {
        self.tree.before(key).map(|slot| slot as Hint)
    }

    fn after(&self, slot: Hint) -> Option<Hint> {
        self.tree.after(self.leaf(slot).range().start).map(|slot| slot as Hint)
    }

    fn remove(&mut self, slot: Hint) -> Leaf {
        let leaf = self.slots[slot].leaf.take().expect("the slot is full");
        self.tree.remove(leaf.range().start);
        self.free_slots.push(slot);
        self.bytes -= cost(&leaf);
        leaf
    }

    /// Otherwise a queue would leave a trail of empty leaves, for every scan of its head to pass.
    fn merge_if_small(&mut self, slot: Hint) {
        if self.leaf(slot).row_bytes() < LEAF_BYTES_MAX / 4 {
            let range = self.leaf(slot).range();
            let (before, after) = (self.last_before(range.start), self.after(slot));
            if !before.is_some_and(|before| self.merge(before, slot)) {
                after.inspect(|after| _ = self.merge(slot, *after));
            }
        }
    }

    /// Says whether the two were adjacent, and small enough.
    fn merge(&mut self, left_slot: Hint, right_slot: Hint) -> bool {
        let (left, right) = (self.leaf(left_slot), self.leaf(right_slot));
        if left.range().end != right.range().start
            || left.row_bytes() + right.row_bytes() > LEAF_BYTES_MAX / 2
        {
            return false;
        }
        let (mut draft, mut merged) = (Draft::default(), Vec::new());
        draft.copy(left);
        _ = right.scan(right.range(), Direction::Forward, &mut Scratch::default(), |key, value| {
            draft.change(key, Some(value), |_| ());
            ControlFlow::<()>::Continue(())
        });
        draft.finish(left.range().start..right.range().end, &mut merged);
        assert_eq!(merged.len(), 1, "two small leaves did not fit in one");
        self.bytes = self.bytes - left.bytes() + merged[0].bytes();
        self.remove(right_slot);
        self.slots[left_slot] = Slot { leaf: merged.pop(), was_used: true };
        true
    }
}

fn cost(leaf: &Leaf) -> usize {
    leaf.bytes() + leaf.range().start.len() + OVERHEAD_BYTES
}
