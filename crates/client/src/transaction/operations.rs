//! Atomic operations on a value that only storage knows.
//!
//! Reading the key after each of many operations must not replay them all. So like operations
//! become one, and the others are replayed only from the nearest value that a read has left.

use std::{collections::BTreeMap, sync::Arc};

use ledgerline_protocol::atomic;
use parking_lot::Mutex;
use rpds::ListSync;

use crate::{MutationKind, Value};

type Operation = (MutationKind, Value);

/// A value is kept after at least so many operations, and more if it is over so many bytes for each.
const CHECKPOINT_OPERATIONS_MIN: usize = 16;
const CHECKPOINT_BYTES_PER_OPERATION: usize = 256;

/// A clone is cheap, and later operations do not touch it.
#[derive(Clone)]
pub(super) struct Operations {
    latest: Operation,
    /// The latest first. Every clone's list is a tail of the longest one.
    earlier: ListSync<Operation>,
    replayed: Arc<Mutex<Replayed>>,
}

/// Values after so many of the oldest operations. An attempt reads at one version, so all clones
/// apply theirs to the same stored value.
#[derive(Default)]
struct Replayed {
    furthest: (usize, Option<Value>),
    /// For reads that were called before the furthest, and are polled after it.
    checkpoints: BTreeMap<usize, Option<Value>>,
}

impl Replayed {
    /// The last that is known after `count` operations or fewer.
    fn nearest(&self, count: usize) -> Option<(usize, Option<Value>)> {
        if (1..=count).contains(&self.furthest.0) {
            return Some(self.furthest.clone());
        }
        self.checkpoints.range(..=count).next_back().map(|(&done, value)| (done, value.clone()))
    }

    fn note(&mut self, done: usize, value: &Option<Value>) {
        if done <= self.furthest.0 {
            return;
        }
        self.furthest = (done, value.clone());
        let last = self.checkpoints.keys().next_back().unwrap_or(&0);
        let interval = value.as_ref().map_or(0, Value::len) / CHECKPOINT_BYTES_PER_OPERATION;
        if done - last >= interval.max(CHECKPOINT_OPERATIONS_MIN) {
            self.checkpoints.insert(done, value.clone());
        }
    }
}

impl Operations {
    pub fn new(kind: MutationKind, operand: &[u8]) -> Self {
        let latest = (kind, Value::copy_from_slice(operand));
        Self { latest, earlier: ListSync::new_sync(), replayed: Arc::default() }
    }

    pub fn then(&self, kind: MutationKind, operand: &[u8]) -> Self {
        let (earlier, operand) = match merge((self.latest.0, &self.latest.1), (kind, operand)) {
            Some(merged) => (self.earlier.clone(), merged.into()),
            None => (self.earlier.push_front(self.latest.clone()), Value::copy_from_slice(operand)),
        };
        Self { latest: (kind, operand), earlier, replayed: self.replayed.clone() }
    }

    pub fn is_add_of(&self, operand: &[u8]) -> bool {
        self.earlier.is_empty() && self.latest.0 == MutationKind::Add && self.latest.1 == operand
    }

    pub fn over(&self, stored: Option<Value>) -> Option<Value> {
        let apply = |value: Option<Value>, (kind, operand): &Operation| {
            atomic::apply(*kind, value.as_deref(), operand).map(Value::from)
        };
        let (mut replayed, count) = (self.replayed.lock(), self.earlier.len());
        let (mut done, mut value) = replayed.nearest(count).unwrap_or((0, stored));
        for operation in Vec::from_iter(self.earlier.iter().take(count - done)).into_iter().rev() {
            (done, value) = (done + 1, apply(value, operation));
            replayed.note(done, &value);
        }
        apply(value, &self.latest)
    }
}

/// The operand of one operation of the same kind that does what both do to any value, if there is one.
pub(super) fn merge(
    first: (MutationKind, &[u8]),
    second: (MutationKind, &[u8]),
) -> Option<Vec<u8>> {
    use MutationKind::*;
    let ((kind, first), (second_kind, second)) = (first, second);
    let is_associative = match kind {
        // Each cuts or pads the value to its operand's length.
        Add | And | Or | Xor | Max | Min => first.len() == second.len(),
        ByteMax | ByteMin => true,
        _ => false,
    };
    (is_associative && kind == second_kind).then(|| atomic::apply(kind, Some(first), second))?
}

#[cfg(test)]
mod tests {
    use super::{MutationKind::*, *};

    #[test]
    fn like_operations_become_one_and_others_are_replayed_once() {
        let mut operations = Operations::new(Add, &[1]);
        (0..99).for_each(|_| operations = operations.then(Add, &[1]));
        assert_eq!(operations.earlier.len(), 0);

        let early = operations.then(Max, &[200]);
        let late = early.then(Add, &[1]).then(Xor, &[1]);
        let stored = || Some(Value::from_static(&[5]));
        assert_eq!(late.over(stored()).unwrap(), [200][..]);
        assert_eq!(late.replayed.lock().furthest.0, 3);
        assert_eq!(operations.over(stored()).unwrap(), [105][..]);
        assert_eq!(early.over(stored()).unwrap(), [200][..]);
    }

    #[test]
    fn an_older_state_that_is_read_late_is_not_replayed_from_the_start() {
        let mut states = vec![Operations::new(Add, &[1])];
        (1..200).for_each(|last| states.push(states[last - 1].then(Or, &[0]).then(Add, &[1])));
        states[199].over(Some(Value::from_static(&[5])));
        for (index, state) in states.iter().enumerate().skip(CHECKPOINT_OPERATIONS_MIN).rev() {
            // Only a replay from the start would notice that the stored value is not given.
            assert_eq!(state.over(None).unwrap(), [index as u8 + 6][..]);
        }
    }
}
