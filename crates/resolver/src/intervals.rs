//! Intervals of keys that come and go, and may overlap: a treap by first key, in which each node knows which one below
//! it reaches furthest.

use ledgerline_protocol::Key;
use slab::Slab;

/// The keys from `first` to `last`, both included.
#[derive(Clone, Debug)]
pub struct Interval {
    pub first: Key,
    pub last: Key,
}

/// Names an interval until it is removed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Handle(usize);

pub struct Intervals<T> {
    nodes: Slab<Node<T>>,
    root: Option<usize>,
    inserted: u64,
}

struct Node<T> {
    interval: Interval,
    value: T,
    priority: u64,
    /// Lower, and higher.
    children: [Option<usize>; 2],
    furthest: usize,
}

impl<T> Default for Intervals<T> {
    fn default() -> Self {
        Self { nodes: Slab::new(), root: None, inserted: 0 }
    }
}

impl<T: Copy> Intervals<T> {
    pub fn insert(&mut self, interval: Interval, value: T) -> Handle {
        self.inserted += 1;
        let priority = twox_hash::XxHash3_64::oneshot(&self.inserted.to_le_bytes());
        let new = self.nodes.vacant_key();
        self.nodes.insert(Node { interval, value, priority, children: [None; 2], furthest: new });
        self.root = Some(self.insert_under(self.root, new));
        Handle(new)
    }

    pub fn is_empty(&self) -> bool {
        self.root.is_none()
    }

    pub fn remove(&mut self, Handle(node): Handle) {
        self.root = self.remove_under(self.root.expect("the handle's node"), node);
        self.nodes.remove(node);
    }

    /// Shows `visit` the value of each interval with a key in `first..=last`, for as long as it returns true. Returns
    /// whether it always did.
    pub fn visit(&self, first: &[u8], last: &[u8], visit: &mut impl FnMut(T) -> bool) -> bool {
        self.visit_under(self.root, first, last, visit)
    }

    fn visit_under(
        &self,
        top: Option<usize>,
        first: &[u8],
        last: &[u8],
        visit: &mut impl FnMut(T) -> bool,
    ) -> bool {
        let reaches = |node: &&Node<T>| *self.nodes[node.furthest].interval.last >= *first;
        let Some(node) = top.map(|top| &self.nodes[top]).filter(reaches) else { return true };
        self.visit_under(node.children[0], first, last, visit)
            && (*node.interval.first > *last
                || (*node.interval.last < *first || visit(node.value))
                    && self.visit_under(node.children[1], first, last, visit))
    }

    /// Under which child of `top` the `node` belongs.
    fn side(&self, top: usize, node: usize) -> usize {
        let rank = |at: usize| (&self.nodes[at].interval.first[..], at);
        (rank(node) > rank(top)).into()
    }

    /// Returns the subtree's new top, as do the next two.
    fn insert_under(&mut self, top: Option<usize>, new: usize) -> usize {
        let Some(top) = top else { return new };
        let side = self.side(top, new);
        let child = self.insert_under(self.nodes[top].children[side], new);
        if self.nodes[child].priority > self.nodes[top].priority {
            self.nodes[top].children[side] = self.nodes[child].children[1 - side].replace(top);
            self.refresh(top);
            self.refresh(child);
            return child;
        }
        self.nodes[top].children[side] = Some(child);
        if self.nodes[child].furthest == new {
            self.nodes[top].furthest = self.further(self.nodes[top].furthest, new);
        }
        top
    }

    fn remove_under(&mut self, top: usize, node: usize) -> Option<usize> {
        if top == node {
            return self.join(self.nodes[top].children);
        }
        let side = self.side(top, node);
        let child = self.nodes[top].children[side].expect("the node is there");
        self.nodes[top].children[side] = self.remove_under(child, node);
        if self.nodes[top].furthest == node {
            self.refresh(top);
        }
        Some(top)
    }

    fn join(&mut self, mut pair: [Option<usize>; 2]) -> Option<usize> {
        let [Some(low), Some(high)] = pair else { return pair[0].or(pair[1]) };
        let side = usize::from(self.nodes[high].priority > self.nodes[low].priority);
        let top = [low, high][side];
        pair[side] = self.nodes[top].children[1 - side];
        self.nodes[top].children[1 - side] = self.join(pair);
        self.refresh(top);
        Some(top)
    }

    fn refresh(&mut self, top: usize) {
        let below = self.nodes[top].children.into_iter().flatten();
        let below = below.map(|child| self.nodes[child].furthest);
        self.nodes[top].furthest = below.fold(top, |a, b| self.further(a, b));
    }

    /// Of equals, the same one whoever asks.
    fn further(&self, a: usize, b: usize) -> usize {
        std::cmp::max_by_key(a, b, |&at| (&self.nodes[at].interval.last[..], at))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn it_finds_what_a_plain_list_does(
            steps in collection::vec((0..40u8, 0..40u8, 0..100usize), 0..300),
        ) {
            let (mut intervals, mut plain) = (Intervals::default(), Vec::new());
            for (step, (a, b, removed)) in steps.into_iter().enumerate() {
                let (first, last) = (a, a + b * b / 80);
                let mut found = Vec::new();
                intervals.visit(&[first], &[last], &mut |value| { found.push(value); true });
                found.sort_unstable();
                let meets = plain.iter().filter(|(_, _, from, to)| *from <= last && first <= *to);
                prop_assert_eq!(found, Vec::from_iter(meets.map(|it| it.0)));

                let interval = Interval { first: vec![first].into(), last: vec![last].into() };
                plain.push((step, intervals.insert(interval, step), first, last));
                if removed < plain.len() {
                    intervals.remove(plain.remove(removed).1);
                }
            }
        }
    }
}
