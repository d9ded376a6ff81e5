//! A segment's keys: a B+ tree from each key to its latest write, from which nothing is ever removed.
//!
//! In a leaf, a key's number is that write. Above, it is the child whose keys begin with it. Whole
//! keys are stored only with the [`Writes`].

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use ledgerline_engine::Direction;

use super::node::{FANOUT, NO_NODE, Node, NodeId, SearchKey};
use super::writes::{WriteId, Writes};
use crate::work::Work;

const KEYS_SWEPT_IN_A_UNIT: usize = 4;
const BLOCK_NODES: usize = if cfg!(test) { 2 } else { 64 };
/// How many keys ahead of itself a scan prefetches writes.
const PREFETCH_DISTANCE: usize = 8;

pub struct Tree {
    /// In blocks: growing one long vector would stall the event loop, and a box for each would cost
    /// every search another cache miss.
    nodes: Vec<Vec<Node>>,
    root: NodeId,
    /// The levels above the leaves.
    height: usize,
    bytes: usize,
    /// The parent of the leaf that was found last. A transaction's keys tend to lie together.
    finger: AtomicU32,
}

/// The keys of a range with their latest writes, in one direction.
pub struct Keys<'a> {
    tree: &'a Tree,
    writes: &'a Writes,
    direction: Direction,
    leaf: &'a Node,
    /// The keys of the range in that leaf that have yet to come.
    indexes: Range<usize>,
    /// The far end of the range.
    bound: &'a [u8],
}

impl Default for Tree {
    fn default() -> Self {
        let nodes = vec![vec![Node::EMPTY]];
        Self { nodes, root: 0, height: 0, bytes: 0, finger: AtomicU32::new(0) }
    }
}

impl Tree {
    /// The memory that it takes, beyond that of an empty one.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, key: &[u8], writes: &Writes) -> Option<WriteId> {
        let key = &SearchKey::new(key);
        let leaf = self.node(self.leaf_for(key, writes));
        leaf.search(key, |id| writes.key(id)).ok().map(|index| leaf.number(index))
    }

    /// Gives `key` the write that `next` makes after its latest one.
    pub fn update(
        &mut self,
        key: &[u8],
        writes: &mut Writes,
        next: impl FnOnce(&mut Writes, Option<WriteId>) -> WriteId,
    ) {
        let key = &SearchKey::new(key);
        let id = self.leaf_for(key, writes);
        // Above a node that is not marked as swept, none is.
        if self.node(id).is_swept {
            for level in 0..=self.height {
                let above = self.descend(key, level, writes);
                self.node_mut(above).is_swept = false;
            }
        }
        let leaf = self.node_mut(id);
        match leaf.search(key, |id| writes.key(id)) {
            Ok(index) => leaf.set_number(index, next(writes, Some(leaf.number(index)))),
            Err(index) => {
                let write = next(writes, None);
                self.insert((id, 0), index, key, write, writes)
            }
        }
    }

    /// Does the same for the keys of `range`, but may skip those that a sweep has had since their
    /// last update. So however often a range is swept, each update is paid for once.
    ///
    /// Says whether it got to the end. If not, the same call goes on from there.
    pub fn sweep(
        &mut self,
        range: Range<&[u8]>,
        writes: &mut Writes,
        work: &mut Work,
        mut next: impl FnMut(&mut Writes, WriteId) -> WriteId,
    ) -> bool {
        let range = SearchKey::new(range.start)..SearchKey::new(range.end);
        self.sweep_below((self.root, self.height), &range, writes, work, &mut next)
    }

    fn sweep_below(
        &mut self,
        (id, level): (NodeId, usize),
        range @ Range { start, end }: &Range<SearchKey>,
        writes: &mut Writes,
        work: &mut Work,
        next: &mut impl FnMut(&mut Writes, WriteId) -> WriteId,
    ) -> bool {
        if self.node(id).is_swept {
            return true;
        }
        if level == 0 {
            let leaf = self.node_mut(id);
            let (first, last) = (rank(leaf, start, writes), rank(leaf, end, writes));
            (first..last).for_each(|at| leaf.set_number(at, next(writes, leaf.number(at))));
            leaf.is_swept = last - first == leaf.len();
            work.spend(1 + (last - first) / KEYS_SWEPT_IN_A_UNIT);
            return !(leaf.is_swept && work.is_spent());
        }
        let node = self.node(id);
        let children = self.child_index(node, start, writes)..=self.child_index(node, end, writes);
        let mut is_swept = children == (0..=node.len());
        for index in children {
            let child = child(self.node(id), index);
            if !self.sweep_below((child, level - 1), range, writes, work, next) {
                return false;
            }
            is_swept &= self.node(child).is_swept;
        }
        self.node_mut(id).is_swept = is_swept;
        true
    }

    pub fn keys<'a>(
        &'a self,
        range: Range<&'a [u8]>,
        direction: Direction,
        writes: &'a Writes,
    ) -> Keys<'a> {
        let (start, end) = (&SearchKey::new(range.start), &SearchKey::new(range.end));
        let (from, bound) = match direction {
            Direction::Forward => (start, range.end),
            Direction::Reverse => (end, range.start),
        };
        let leaf = self.node(self.leaf_for(from, writes));
        let indexes = rank(leaf, start, writes)..rank(leaf, end, writes);
        let keys = Keys { tree: self, writes, direction, leaf, indexes, bound };
        keys.prefetch(0..PREFETCH_DISTANCE);
        keys
    }

    /// Frees the tree in short steps.
    pub fn dismantle(self) -> impl Iterator<Item = ()> {
        self.nodes.into_iter().map(drop)
    }

    fn node(&self, id: NodeId) -> &Node {
        &self.nodes[id as usize / BLOCK_NODES][id as usize % BLOCK_NODES]
    }

    fn node_mut(&mut self, id: NodeId) -> &mut Node {
        &mut self.nodes[id as usize / BLOCK_NODES][id as usize % BLOCK_NODES]
    }

    fn add_node(&mut self, node: Node) -> NodeId {
        if self.nodes.last().is_some_and(|block| block.len() == BLOCK_NODES) {
            self.nodes.push(Vec::with_capacity(BLOCK_NODES));
        }
        self.bytes += size_of::<Node>();
        let last = self.nodes.len() - 1;
        self.nodes[last].push(node);
        (last * BLOCK_NODES + self.nodes[last].len() - 1) as NodeId
    }

    /// Gives the whole key that has a number in a node of `level`.
    fn key_of<'a>(&'a self, level: usize, writes: &'a Writes) -> impl Fn(u32) -> &'a [u8] {
        move |number| writes.key(if level == 0 { number } else { self.node(number).separator })
    }

    /// Which child `key` belongs under, counting `before` as the first.
    fn child_index(&self, node: &Node, key: &SearchKey, writes: &Writes) -> usize {
        node.search(key, self.key_of(1, writes)).map_or_else(|index| index, |index| index + 1)
    }

    fn leaf_for(&self, key: &SearchKey, writes: &Writes) -> NodeId {
        if self.height == 0 {
            return self.root;
        }
        // The finger costs a search more when it fails, which is dear for a long key.
        if key.is_long() {
            return self.descend(key, 0, writes);
        }
        let mut parent = self.node(self.finger.load(Relaxed));
        let mut index = self.child_index(parent, key, writes);
        // Beyond its first or last key, another node may begin.
        if self.height > 1 && !(1..parent.len()).contains(&index) {
            let id = self.descend(key, 1, writes);
            self.finger.store(id, Relaxed);
            parent = self.node(id);
            index = self.child_index(parent, key, writes);
        }
        let leaf = child(parent, index);
        self.node(leaf).prefetch();
        leaf
    }

    /// The node that `key` belongs in, at `level` above the leaves.
    fn descend(&self, key: &SearchKey, level: usize, writes: &Writes) -> NodeId {
        (level..self.height).fold(self.root, |id, _| {
            let below = child(self.node(id), self.child_index(self.node(id), key, writes));
            self.node(below).prefetch();
            below
        })
    }

    fn insert(
        &mut self,
        (id, level): (NodeId, usize),
        index: usize,
        key: &SearchKey,
        number: u32,
        writes: &Writes,
    ) {
        if let Some(wider) = self.node(id).widened_for(index, key, self.key_of(level, writes)) {
            *self.node_mut(id) = wider;
        }
        let node = self.node_mut(id);
        node.insert(index, key, number);
        if node.len() == FANOUT {
            self.split(id, level, writes);
        }
    }

    #[inline(never)]
    fn split(&mut self, id: NodeId, level: usize, writes: &Writes) {
        let (mut right, middle) = (self.node(id).clone(), FANOUT / 2);
        if level == 0 {
            (right.before, right.separator) = (id, right.number(middle));
            right.keep(middle..FANOUT);
        } else {
            right.before = right.number(middle);
            right.separator = self.node(right.before).separator;
            right.keep(middle + 1..FANOUT);
        }
        let (separator, after) = (&SearchKey::new(writes.key(right.separator)), right.after);
        let right_id = self.add_node(right);
        self.node_mut(id).keep(0..middle);
        if level == 0 {
            self.node_mut(id).after = right_id;
        }
        if after != NO_NODE {
            self.node_mut(after).before = right_id;
        }
        for half in [id, right_id] {
            if let Some(narrower) = self.node(half).narrowed(self.key_of(level, writes)) {
                *self.node_mut(half) = narrower;
            }
        }

        if level == self.height {
            self.root = self.add_node(Node::EMPTY);
            self.node_mut(self.root).before = id;
            self.height += 1;
            if level == 0 {
                self.finger.store(self.root, Relaxed);
            }
        }
        let parent = self.descend(separator, level + 1, writes);
        let index = self.child_index(self.node(parent), separator, writes);
        self.insert((parent, level + 1), index, separator, right_id, writes);
    }
}

fn child(node: &Node, index: usize) -> NodeId {
    index.checked_sub(1).map_or(node.before, |slot| node.number(slot))
}

/// How many of the leaf's keys are below `key`.
fn rank(leaf: &Node, key: &SearchKey, writes: &Writes) -> usize {
    leaf.search(key, |id| writes.key(id)).unwrap_or_else(|index| index)
}

impl Keys<'_> {
    /// Prefetches the writes of the leaf's keys that are these distances ahead.
    #[inline]
    fn prefetch(&self, distances: Range<usize>) {
        for distance in distances.start..distances.end.min(self.indexes.len()) {
            self.writes.prefetch(self.leaf.number(match self.direction {
                Direction::Forward => self.indexes.start + distance,
                Direction::Reverse => self.indexes.end - 1 - distance,
            }));
        }
    }

    /// Moves on to the next leaf, unless the range ends in this one.
    fn leave_leaf(&mut self) {
        let next = match self.direction {
            Direction::Forward if self.indexes.end == self.leaf.len() => self.leaf.after,
            Direction::Reverse if self.indexes.start == 0 => self.leaf.before,
            _ => NO_NODE,
        };
        if next != NO_NODE {
            self.leaf = self.tree.node(next);
            self.leaf.prefetch();
            let bound = rank(self.leaf, &SearchKey::new(self.bound), self.writes);
            self.indexes = match self.direction {
                Direction::Forward => 0..bound,
                Direction::Reverse => bound..self.leaf.len(),
            };
            self.prefetch(0..PREFETCH_DISTANCE);
        }
    }
}

impl<'a> Iterator for Keys<'a> {
    type Item = (&'a [u8], WriteId);

    fn next(&mut self) -> Option<Self::Item> {
        if self.indexes.is_empty() {
            self.leave_leaf();
        }
        self.prefetch(PREFETCH_DISTANCE..PREFETCH_DISTANCE + 1);
        let latest = self.leaf.number(match self.direction {
            Direction::Forward => self.indexes.next(),
            Direction::Reverse => self.indexes.next_back(),
        }?);
        Some((self.writes.key(latest), latest))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use ledgerline_protocol::Version;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Runs of equal bytes, so that keys share prefixes on both sides of a node's and a slot's limits.
    fn key() -> impl Strategy<Value = Vec<u8>> {
        let byte = prop::sample::select(vec![0, 0, 0, 0, 0, 1, 255]);
        let run = (byte, prop::sample::select(vec![1, 1, 1, 2, 8, 21, 26, 27, 47, 75]));
        let join = |runs: Vec<(u8, usize)>| runs.into_iter().flat_map(|(byte, n)| vec![byte; n]);
        vec(run, 0..6).prop_map(move |runs| join(runs).collect())
    }

    proptest! {
        #[test]
        fn agrees_with_the_standard_map(steps in vec((key(), key(), key()), 0..200)) {
            let (mut tree, mut writes) = (Tree::default(), Writes::default());
            let mut model = BTreeMap::new();
            for (version, (key, a, b)) in (1..).map(Version).zip(steps) {
                let value = version.0.to_le_bytes();
                let set = |writes: &mut Writes, old| writes.push(old, &key, Some(&value), version);
                tree.update(&key, &mut writes, set);
                model.insert(key.clone(), Some(value.to_vec()));
                for key in [&key, &a] {
                    let found = tree.get(key, &writes).map(|id| writes.value(id));
                    prop_assert_eq!(found, model.get(key).map(Option::as_deref));
                }

                let range = a.clone().min(b.clone())..a.max(b);
                let bounds = || &range.start[..]..&range.end[..];
                let delete = |writes: &mut Writes, old| writes.delete(old, version);
                while !tree.sweep(bounds(), &mut writes, &mut Work::up_to(1), delete) {}
                model.range_mut(range.clone()).for_each(|(_, old)| *old = None);
                for bounds in [bounds(), &[]..&[255; 400]] {
                    let expected = model.iter().map(|(key, value)| (&key[..], value.as_deref()));
                    let expected = expected.filter(|(key, _)| bounds.contains(key));
                    let rows = |direction| {
                        let keys = tree.keys(bounds.clone(), direction, &writes);
                        keys.map(|(key, id)| (key, writes.value(id)))
                    };
                    prop_assert!(rows(Direction::Forward).eq(expected.clone()));
                    prop_assert!(rows(Direction::Reverse).eq(expected.rev()));
                }
            }
        }
    }
}
