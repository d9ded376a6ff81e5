//! A segment's keys: a B+ tree from keys to numbers, from which nothing is ever removed.
//!
//! Every read and write searches two or three of these, which made the standard map the largest
//! cost in the cluster. Here a node is searched by its [`heads`], and holds its keys in one piece.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use ledgerline_engine::Direction;

use crate::storage::key::Key;
use crate::storage::{
    heads::{self, Heads},
    work::Work,
};

const FANOUT: usize = if cfg!(test) { 4 } else { Heads::CAPACITY };
const KEYS_SWEPT_IN_A_UNIT: usize = 4;
const BLOCK_NODES: usize = if cfg!(test) { 2 } else { 64 };

type NodeId = u32;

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

/// In a leaf, each key has its number. Above, it has the child whose keys begin with it.
#[derive(Default)]
#[repr(C)]
struct Node {
    prefix: Key,
    heads: Heads,
    /// A sweep has had all the keys in or below it since their last update.
    is_swept: bool,
    /// For a leaf, its neighbours. Above, `before` is the child below the first key.
    before: Option<NodeId>,
    after: Option<NodeId>,
    /// The keys, in the order of their arrival.
    bytes: Vec<u8>,
    places: [Place; FANOUT],
}

/// Of a key in its node's bytes.
#[derive(Clone, Copy, Default)]
struct Place {
    start: u32,
    end: u32,
}

/// The keys of a range with their numbers, in one direction.
pub struct Keys<'a> {
    tree: &'a Tree,
    direction: Direction,
    leaf: &'a Node,
    /// The keys of the range in that leaf that have yet to come.
    indexes: Range<usize>,
    /// The far end of the range.
    bound: &'a [u8],
}

impl Default for Tree {
    fn default() -> Self {
        Self {
            nodes: vec![vec![Node::default()]],
            root: 0,
            height: 0,
            bytes: 0,
            finger: AtomicU32::new(0),
        }
    }
}

impl Tree {
    /// The memory that it takes, beyond that of an empty one.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, key: &[u8]) -> Option<u32> {
        let leaf = self.node(self.leaf_for(key));
        leaf.search(key).ok().map(|index| leaf.heads.number(index))
    }

    /// Gives `key` the number that `next` makes of its present one.
    pub fn update(&mut self, key: &[u8], next: impl FnOnce(Option<u32>) -> u32) {
        let id = self.leaf_for(key);
        // Above a node that is not marked as swept, none is.
        if self.node(id).is_swept {
            for level in 0..=self.height {
                let above = self.descend(key, level);
                self.node_mut(above).is_swept = false;
            }
        }
        let leaf = self.node_mut(id);
        match leaf.search(key) {
            Ok(index) => leaf.heads.set_number(index, next(Some(leaf.heads.number(index)))),
            Err(index) => self.insert(id, 0, index, key, next(None)),
        }
    }

    /// Does the same for the keys of `range`, but may skip those that a sweep has had since their
    /// last update. So however often a range is swept, each update is paid for once.
    ///
    /// Says whether it got to the end. If not, the same call goes on from there.
    pub fn sweep(
        &mut self,
        range: Range<&[u8]>,
        work: &mut Work,
        mut next: impl FnMut(u32) -> u32,
    ) -> bool {
        self.sweep_below(self.root, self.height, range, work, &mut next)
    }

    fn sweep_below(
        &mut self,
        id: NodeId,
        level: usize,
        range: Range<&[u8]>,
        work: &mut Work,
        next: &mut impl FnMut(u32) -> u32,
    ) -> bool {
        let node = self.node_mut(id);
        if node.is_swept {
            return true;
        }
        if level == 0 {
            let (first, last) = (node.rank(range.start), node.rank(range.end));
            (first..last).for_each(|at| node.heads.set_number(at, next(node.heads.number(at))));
            node.is_swept = last - first == node.len();
            work.spend(1 + (last - first) / KEYS_SWEPT_IN_A_UNIT);
            return !(node.is_swept && work.is_spent());
        }
        let children = node.child_index(range.start)..=node.child_index(range.end);
        let mut is_swept = children == (0..=node.len());
        for index in children {
            let child = self.node(id).child(index);
            if !self.sweep_below(child, level - 1, range.clone(), work, next) {
                return false;
            }
            is_swept &= self.node(child).is_swept;
        }
        self.node_mut(id).is_swept = is_swept;
        true
    }

    pub fn keys<'a>(&'a self, range: Range<&'a [u8]>, direction: Direction) -> Keys<'a> {
        let (from, bound) = match direction {
            Direction::Forward => (range.start, range.end),
            Direction::Reverse => (range.end, range.start),
        };
        let leaf = self.node(self.leaf_for(from));
        let indexes = match direction {
            Direction::Forward => leaf.rank(from)..leaf.rank(bound),
            Direction::Reverse => leaf.rank(bound)..leaf.rank(from),
        };
        Keys { tree: self, direction, leaf, indexes, bound }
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
        self.bytes += size_of::<Node>() + node.bytes.capacity();
        let last = self.nodes.len() - 1;
        self.nodes[last].push(node);
        (last * BLOCK_NODES + self.nodes[last].len() - 1) as NodeId
    }

    fn leaf_for(&self, key: &[u8]) -> NodeId {
        if self.height == 0 {
            return self.root;
        }
        let finger = self.node(self.finger.load(Relaxed));
        let index = finger.child_index(key);
        // Beyond its first or last key, another node may begin.
        if self.height == 1 || (1..finger.len()).contains(&index) {
            return finger.child(index);
        }
        let parent = self.descend(key, 1);
        self.finger.store(parent, Relaxed);
        self.node(parent).child(self.node(parent).child_index(key))
    }

    /// The node that `key` belongs in, at `level` above the leaves.
    fn descend(&self, key: &[u8], level: usize) -> NodeId {
        (level..self.height).fold(self.root, |id, _| {
            let node = self.node(id);
            node.child(node.child_index(key))
        })
    }

    fn insert(&mut self, id: NodeId, level: usize, index: usize, key: &[u8], number: u32) {
        let node = self.node_mut(id);
        let before = node.bytes.capacity();
        node.insert(index, key, number);
        let (grown, is_full) = (node.bytes.capacity() - before, node.len() == FANOUT);
        self.bytes += grown;
        if is_full {
            self.split(id, level);
        }
    }

    fn split(&mut self, id: NodeId, level: usize) {
        let full = self.node(id);
        let (middle, separator) = (FANOUT / 2, Key::from_slice(full.key(FANOUT / 2)));
        let (after, freed) = (full.after, full.bytes.capacity());
        let mut left = Node { before: full.before, ..full.part(0..middle) };
        let right_id = self.add_node(match level {
            0 => Node { before: Some(id), after, ..full.part(middle..FANOUT) },
            _ => Node { before: Some(full.heads.number(middle)), ..full.part(middle + 1..FANOUT) },
        });
        left.after = (level == 0).then_some(right_id);
        self.bytes = self.bytes + left.bytes.capacity() - freed;
        *self.node_mut(id) = left;
        if let Some(next) = after {
            self.node_mut(next).before = Some(right_id);
        }

        if level == self.height {
            self.root = self.add_node(Node { before: Some(id), ..Node::default() });
            self.height += 1;
            if level == 0 {
                self.finger.store(self.root, Relaxed);
            }
        }
        let parent = self.descend(&separator, level + 1);
        self.insert(parent, level + 1, self.node(parent).rank(&separator), &separator, right_id);
    }
}

impl Node {
    fn len(&self) -> usize {
        self.heads.len()
    }

    fn key(&self, index: usize) -> &[u8] {
        &self.bytes[self.places[index].start as usize..self.places[index].end as usize]
    }

    fn search(&self, key: &[u8]) -> Result<usize, usize> {
        self.heads.search(&self.prefix, |at| self.key(at), key)
    }

    /// Which child `key` belongs under, counting `before` as the first.
    fn child_index(&self, key: &[u8]) -> usize {
        self.search(key).map_or_else(|index| index, |index| index + 1)
    }

    fn child(&self, index: usize) -> NodeId {
        match index.checked_sub(1) {
            Some(slot) => self.heads.number(slot),
            None => self.before.expect("it is above the leaves"),
        }
    }

    /// How many of its keys are below `key`.
    fn rank(&self, key: &[u8]) -> usize {
        self.search(key).unwrap_or_else(|index| index)
    }

    fn insert(&mut self, index: usize, key: &[u8], number: u32) {
        if self.len() == 0 {
            self.prefix = Key::from_slice(key);
        } else if index == 0 || index == self.len() {
            self.share(heads::shared(&self.prefix, key));
        }
        let len = self.len();
        self.places.copy_within(index..len, index + 1);
        self.set(index, key, number);
    }

    /// The place at `index` must be free.
    fn set(&mut self, index: usize, key: &[u8], number: u32) {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(key);
        self.heads.insert(index, key, self.prefix.len(), number);
        self.places[index] = Place { start, end: self.bytes.len() as u32 };
    }

    /// Shortens the prefix, if it is longer than `shared`.
    fn share(&mut self, shared: usize) {
        if shared < self.prefix.len() {
            self.prefix.truncate(shared);
            let mut heads = Heads::default();
            (0..self.len())
                .for_each(|at| heads.insert(at, self.key(at), shared, self.heads.number(at)));
            self.heads = heads;
        }
    }

    /// A node with some of this one's keys, and room for as many again.
    fn part(&self, indexes: Range<usize>) -> Self {
        let shared = heads::shared(self.key(indexes.start), self.key(indexes.end - 1));
        let bytes: usize = indexes.clone().map(|index| self.key(index).len()).sum();
        let prefix = Key::from_slice(&self.key(indexes.start)[..shared]);
        let mut part = Self { prefix, bytes: Vec::with_capacity(bytes * 9 / 4), ..Self::default() };
        indexes.for_each(|index| part.set(part.len(), self.key(index), self.heads.number(index)));
        part
    }
}

impl<'a> Iterator for Keys<'a> {
    type Item = (&'a [u8], u32);

    fn next(&mut self) -> Option<Self::Item> {
        let index = match self.direction {
            Direction::Forward => {
                if self.indexes.is_empty() && self.indexes.end == self.leaf.len() {
                    self.leaf = self.tree.node(self.leaf.after?);
                    self.indexes = 0..self.leaf.rank(self.bound);
                }
                self.indexes.next()
            }
            Direction::Reverse => {
                if self.indexes.is_empty() && self.indexes.start == 0 {
                    self.leaf = self.tree.node(self.leaf.before?);
                    self.indexes = self.leaf.rank(self.bound)..self.leaf.len();
                }
                self.indexes.next_back()
            }
        }?;
        Some((self.leaf.key(index), self.leaf.heads.number(index)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn key() -> impl Strategy<Value = Vec<u8>> {
        vec(prop::sample::select(vec![0, 0, 0, 0, 1, 255]), 0..20)
    }

    proptest! {
        #[test]
        fn agrees_with_the_standard_map(steps in vec((key(), key(), key()), 0..200)) {
            let (mut tree, mut model) = (Tree::default(), BTreeMap::new());
            for (key, a, b) in steps {
                tree.update(&key, |old| old.map_or(0, |old| (old + 100) & !1));
                model.entry(key).and_modify(|old| *old = (*old + 100) & !1).or_insert(0);
                prop_assert_eq!(tree.get(&a), model.get(&a).copied());

                let range = a.clone().min(b.clone())..a.max(b);
                while !tree.sweep(&range.start..&range.end, &mut Work::up_to(1), |old| old | 1) {}
                model.range_mut(range.clone()).for_each(|(_, old)| *old |= 1);
                let expected = model.range(range.clone()).map(|(key, n)| (&key[..], *n));
                let keys = |direction| tree.keys(&range.start..&range.end, direction);
                prop_assert!(keys(Direction::Forward).eq(expected.clone()));
                prop_assert!(keys(Direction::Reverse).eq(expected.rev()));
            }
        }
    }
}
