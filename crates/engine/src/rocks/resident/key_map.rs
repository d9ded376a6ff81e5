//! An ordered map from keys to numbers that is quick to search when little of it is in the processor's cache.
//!
//! A `BTreeMap` compares whole keys one after another, each in a cache line of its own. This is a B-tree
//! whose nodes are searched by their [`Heads`]. A branch knows each child by exactly its first key, so no
//! search backtracks. Nodes are not merged: one goes when it is empty.

use super::heads::Heads;
use crate::leaf::shared_bytes;

type Key = smallvec::SmallVec<[u8; 32]>;

const GROUP_ENTRIES_MAX: usize = if cfg!(test) { 3 } else { Heads::CAPACITY - 1 };

pub struct KeyMap(Node);

enum Node {
    Leaf(Group<u32>),
    Branch(Group<Node>),
}

struct Group<V> {
    /// Shared by all its keys, though they may share more.
    prefix: Key,
    heads: Heads,
    entries: Vec<(Key, V)>,
}

trait Value {
    /// What its head carries. A leaf's heads have its values, which spares a search one cache miss.
    fn number(&self) -> u32 {
        0
    }
}

impl Value for Node {}

impl Value for u32 {
    fn number(&self) -> u32 {
        *self
    }
}

impl Default for KeyMap {
    fn default() -> Self {
        Self(Node::Leaf(Group::new(Vec::new())))
    }
}

impl KeyMap {
    /// The last entry at or before `key`.
    pub fn up_to(&self, key: &[u8]) -> Option<u32> {
        self.last(key, at_or_before)
    }

    /// The first entry after `key`.
    pub fn after(&self, key: &[u8]) -> Option<u32> {
        self.0.after(key)
    }

    /// The last entry before `key`.
    pub fn before(&self, key: &[u8]) -> Option<u32> {
        self.last(key, |(Ok(index) | Err(index))| index.checked_sub(1))
    }

    /// `key` must be new.
    pub fn insert(&mut self, key: &[u8], value: u32) {
        if let Some(upper) = self.0.insert(key, value) {
            let lower = std::mem::take(self).0;
            self.0 = Node::Branch(Group::new(vec![lower.into_entry(), upper.into_entry()]));
        }
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<u32> {
        let value = self.0.remove(key);
        while let Node::Branch(root) = &mut self.0
            && root.entries.len() == 1
        {
            self.0 = root.remove(0);
        }
        value
    }

    /// Follows the entry that `choose` makes of each search.
    fn last(
        &self,
        key: &[u8],
        choose: impl Fn(Result<usize, usize>) -> Option<usize>,
    ) -> Option<u32> {
        let mut node = &self.0;
        loop {
            match node {
                Node::Leaf(leaf) => return Some(leaf.heads.number(choose(leaf.search(key))?)),
                Node::Branch(branch) => node = &branch.entries[choose(branch.search(key))?].1,
            }
        }
    }
}

fn at_or_before(found: Result<usize, usize>) -> Option<usize> {
    found.map_or_else(|index| index.checked_sub(1), Some)
}

impl Node {
    fn first(&self) -> Option<&Key> {
        match self {
            Self::Leaf(leaf) => leaf.entries.first().map(|(key, _)| key),
            Self::Branch(branch) => branch.entries.first().map(|(key, _)| key),
        }
    }

    fn after(&self, key: &[u8]) -> Option<u32> {
        match self {
            Self::Leaf(leaf) => {
                let index = at_or_before(leaf.search(key)).map_or(0, |index| index + 1);
                leaf.entries.get(index).map(|(_, value)| *value)
            }
            Self::Branch(branch) => branch.entries[branch.child_for(key)..]
                .iter()
                .find_map(|(_, child)| child.after(key)),
        }
    }

    fn into_entry(self) -> (Key, Self) {
        (self.first().expect("a child is not empty").clone(), self)
    }

    /// Returns its upper half, if it had to split.
    fn insert(&mut self, key: &[u8], value: u32) -> Option<Self> {
        match self {
            Self::Leaf(leaf) => {
                let index = leaf.search(key).expect_err("the key is new");
                leaf.insert(index, (Key::from_slice(key), value));
                leaf.split_if_full().map(Self::Leaf)
            }
            Self::Branch(branch) => {
                let index = branch.child_for(key);
                if let Some(upper) = branch.entries[index].1.insert(key, value) {
                    branch.insert(index + 1, upper.into_entry());
                }
                if index == 0 {
                    branch.follow_first_key(index);
                }
                branch.split_if_full().map(Self::Branch)
            }
        }
    }

    fn remove(&mut self, key: &[u8]) -> Option<u32> {
        match self {
            Self::Leaf(leaf) => Some(leaf.remove(leaf.search(key).ok()?)),
            Self::Branch(branch) => {
                let index = branch.child_for(key);
                let value = branch.entries[index].1.remove(key);
                branch.follow_first_key(index);
                value
            }
        }
    }
}

impl Group<Node> {
    fn child_for(&self, key: &[u8]) -> usize {
        self.search(key).unwrap_or_else(|index| index.saturating_sub(1))
    }

    /// For after a change to the child at `index`.
    fn follow_first_key(&mut self, index: usize) {
        let (known_by, child) = &self.entries[index];
        if child.first() != Some(known_by) {
            let child = self.remove(index);
            if child.first().is_some() {
                self.insert(index, child.into_entry());
            }
        }
    }
}

impl<V: Value> Group<V> {
    fn new(mut entries: Vec<(Key, V)>) -> Self {
        entries.shrink_to_fit();
        let ends = entries.first().zip(entries.last());
        let prefix = ends.map_or(&[][..], |((a, _), (b, _))| &a[..shared_bytes(a, b)]);
        let mut heads = Heads::default();
        entries
            .iter()
            .for_each(|(key, value)| heads.insert(heads.len(), key, prefix.len(), value.number()));
        Self { prefix: Key::from_slice(prefix), heads, entries }
    }

    fn search(&self, key: &[u8]) -> Result<usize, usize> {
        self.heads.search(&self.prefix, |index| &self.entries[index].0, key)
    }

    fn insert(&mut self, index: usize, entry: (Key, V)) {
        if self.entries.len() == self.entries.capacity() {
            self.entries.reserve_exact(GROUP_ENTRIES_MAX / 4);
        }
        self.entries.insert(index, entry);
        let (key, value) = &self.entries[index];
        if key.starts_with(&self.prefix) {
            self.heads.insert(index, key, self.prefix.len(), value.number());
        } else {
            *self = Self::new(std::mem::take(&mut self.entries));
        }
    }

    fn remove(&mut self, index: usize) -> V {
        self.heads.remove(index);
        let (_, value) = self.entries.remove(index);
        if self.entries.len() < self.entries.capacity() / 2 {
            *self = Self::new(std::mem::take(&mut self.entries));
        }
        value
    }

    fn split_if_full(&mut self) -> Option<Self> {
        (self.entries.len() > GROUP_ENTRIES_MAX).then(|| {
            let upper = self.entries.split_off(self.entries.len() / 2);
            *self = Self::new(std::mem::take(&mut self.entries));
            Self::new(upper)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_btree(steps in vec((vec(0..2u8, 0..6), vec(0..3u8, 0..6)), 0..200)) {
            let (mut map, mut model) = (KeyMap::default(), BTreeMap::new());
            for (number, (key, probe)) in (0..).zip(steps) {
                match model.remove(&key) {
                    Some(old) => prop_assert_eq!(map.remove(&key), Some(old)),
                    None => _ = (map.insert(&key, number), model.insert(key, number)),
                }
                let value = |(_, number): (_, &u32)| *number;
                let before = model.range(..probe.clone()).next_back().map(value);
                prop_assert_eq!(map.before(&probe), before);
                prop_assert_eq!(map.up_to(&probe), model.get(&probe).copied().or(before));
                let after = model.iter().find(|(key, _)| **key > probe).map(value);
                prop_assert_eq!(map.after(&probe), after);
            }
        }
    }
}
