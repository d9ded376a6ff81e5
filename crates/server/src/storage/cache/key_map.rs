//! An ordered map that is quick to search when little of it is in the processor's cache.
//!
//! A `BTreeMap` compares whole keys one after another, each in a cache line of its own, which was a
//! fifth of a scan's cost and more of a get's. This has two levels: a list of first keys, which is
//! short enough to stay warm, and groups that are searched by their [`heads`].

use crate::storage::heads;
use crate::storage::window::Key;

const GROUP_ENTRIES_MAX: usize = if cfg!(test) { 3 } else { 48 };

#[derive(Default)]
pub struct KeyMap<V> {
    /// The first key of each group. No group is empty.
    firsts: Vec<Key>,
    groups: Vec<Group<V>>,
}

struct Group<V> {
    /// Shared by all its keys, though they may share more.
    prefix: Key,
    heads: Vec<u64>,
    entries: Vec<(Key, V)>,
}

impl<V> KeyMap<V> {
    pub fn get(&self, key: &[u8]) -> Option<&V> {
        let (group, found) = self.search(key);
        found.ok().map(|index| &self.groups[group].entries[index].1)
    }

    /// The last entry at or before `key`.
    pub fn up_to(&self, key: &[u8]) -> Option<&(Key, V)> {
        let (group, found) = self.search(key);
        self.entry_before(group, found.map_or_else(|index| index, |index| index + 1))
    }

    /// The last entry before `key`.
    pub fn before(&self, key: &[u8]) -> Option<&(Key, V)> {
        let (group, Ok(index) | Err(index)) = self.search(key);
        self.entry_before(group, index)
    }

    /// The entries at or after `key`.
    pub fn from(&self, key: &[u8]) -> impl Iterator<Item = &(Key, V)> + Clone + use<'_, V> {
        let (group, Ok(index) | Err(index)) = self.search(key);
        self.groups[group..].iter().flat_map(|group| &group.entries).skip(index)
    }

    /// `key` must be new.
    pub fn insert(&mut self, key: &[u8], value: V) {
        let entry = (Key::from_slice(key), value);
        if self.groups.is_empty() {
            return self.add_group(0, vec![entry]);
        }
        let (at, found) = self.search(key);
        let (group, index) = (&mut self.groups[at], found.expect_err("the key is new"));
        group.entries.insert(index, entry);
        match key.starts_with(&group.prefix) {
            true => group.heads.insert(index, heads::head(key, group.prefix.len())),
            false => *group = Group::new(std::mem::take(&mut group.entries)),
        }
        if index == 0 {
            self.firsts[at] = Key::from_slice(key);
        }
        if group.entries.len() > GROUP_ENTRIES_MAX {
            let upper = group.entries.split_off(group.entries.len() / 2);
            *group = Group::new(std::mem::take(&mut group.entries));
            self.add_group(at + 1, upper);
        }
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<V> {
        let (at, found) = self.search(key);
        let (index, group) = (found.ok()?, &mut self.groups[at]);
        group.heads.remove(index);
        let (_, value) = group.entries.remove(index);
        if group.entries.len() < group.entries.capacity() / 4 {
            *group = Group::new(std::mem::take(&mut group.entries));
        }
        match group.entries.first() {
            Some((first, _)) if index == 0 => self.firsts[at].clone_from(first),
            Some(_) => {}
            None => _ = (self.firsts.remove(at), self.groups.remove(at)),
        }
        Some(value)
    }

    /// The group where `key` belongs, and its place there.
    fn search(&self, key: &[u8]) -> (usize, Result<usize, usize>) {
        let at = self.firsts.partition_point(|first| &first[..] <= key).saturating_sub(1);
        let Some(group) = self.groups.get(at) else { return (0, Err(0)) };
        (at, heads::search(&group.prefix, &group.heads, |index| &group.entries[index].0, key))
    }

    fn entry_before(&self, group: usize, index: usize) -> Option<&(Key, V)> {
        match index.checked_sub(1) {
            Some(index) => Some(&self.groups[group].entries[index]),
            None => self.groups[..group].last()?.entries.last(),
        }
    }

    fn add_group(&mut self, at: usize, entries: Vec<(Key, V)>) {
        self.firsts.insert(at, entries[0].0.clone());
        self.groups.insert(at, Group::new(entries));
    }
}

impl<V> Group<V> {
    fn new(mut entries: Vec<(Key, V)>) -> Self {
        entries.shrink_to_fit();
        let ends = entries.first().zip(entries.last());
        let prefix = ends.map_or(&[][..], |((a, _), (b, _))| &a[..heads::shared(a, b)]);
        let heads = entries.iter().map(|(key, _)| heads::head(key, prefix.len())).collect();
        Self { prefix: Key::from_slice(prefix), heads, entries }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_btree(steps in vec((vec(0..2u8, 0..6), vec(0..3u8, 0..6)), 0..200)) {
            let (mut map, mut model) = (KeyMap::default(), BTreeSet::new());
            for (key, probe) in steps {
                match model.take(&key) {
                    Some(old) => prop_assert_eq!(map.remove(&key), Some(old)),
                    None => _ = (map.insert(&key, key.clone()), model.insert(key)),
                }
                let before = model.range(..probe.clone()).next_back();
                prop_assert_eq!(map.get(&probe), model.get(&probe));
                prop_assert_eq!(map.before(&probe).map(|(_, value)| value), before);
                prop_assert_eq!(map.up_to(&probe).map(|(_, v)| v), model.get(&probe).or(before));
                prop_assert!(map.from(&probe).map(|(_, value)| value).eq(model.range(probe..)));
            }
        }
    }
}
