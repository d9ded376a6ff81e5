//! Atomic operations on a value that only storage knows.
//!
//! Reading the key after each of many operations must not replay them all. So like operations
//! become one, and the others are replayed only from where the last read left off.

use std::sync::Arc;

use ledgerline_protocol::atomic;
use parking_lot::Mutex;
use rpds::ListSync;

use crate::{MutationKind, Value};

type Operation = (MutationKind, Value);

/// A clone is cheap, and later operations do not touch it.
#[derive(Clone)]
pub(super) struct Operations {
    latest: Operation,
    /// The latest first. Every clone's list is a tail of the longest one.
    earlier: ListSync<Operation>,
    /// The value after so many of the oldest operations. An attempt reads at one version, so all
    /// clones apply theirs to the same stored value.
    replayed: Arc<Mutex<(usize, Option<Value>)>>,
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

    pub fn over(&self, stored: Option<Value>) -> Option<Value> {
        let apply = |value: Option<Value>, (kind, operand): &Operation| {
            atomic::apply(*kind, value.as_deref(), operand).map(Value::from)
        };
        let (mut replayed, count) = (self.replayed.lock(), self.earlier.len());
        let (done, value) =
            if (1..=count).contains(&replayed.0) { replayed.clone() } else { (0, stored) };
        let rest = Vec::from_iter(self.earlier.iter().take(count - done));
        let value = rest.into_iter().rfold(value, apply);
        if count > replayed.0 {
            *replayed = (count, value.clone());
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
        assert_eq!(late.replayed.lock().0, 3);
        assert_eq!(operations.over(stored()).unwrap(), [105][..]);
        assert_eq!(early.over(stored()).unwrap(), [200][..]);
    }
}
