//! What a transaction's writes do to each key: the index behind read-your-writes.

use ledgerline_protocol::{ConflictRange, KEYSPACE_END, Mutation, atomic};
use rpds::ListSync;

use super::spans::Spans;
use crate::{Key, KeyRange, MutationKind, Value, Version, Versionstamp, key_after};

/// A clone is cheap, and is how a read keeps seeing the writes made before it and no others.
#[derive(Clone, Default)]
pub(super) struct Overlay {
    effects: Spans<Effect>,
    /// Where the outcome depends on the versionstamp. As in FoundationDB, only a clear makes such
    /// keys readable again.
    unreadable: Spans<()>,
}

/// All that decides how a versionstamped key shows, apart from the mutation itself.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct StampedKeys {
    /// The lowest version that the commit can get.
    pub lowest: Version,
    /// Whether it reads as set, under the key that was given.
    pub show_as_given: bool,
}

/// All but `Cleared` span exactly one key.
#[derive(Clone)]
pub(super) enum Effect {
    Cleared,
    Set(Value),
    /// Atomic operations on the stored value, the latest first.
    Changed(ListSync<(MutationKind, Value)>),
}

impl Effect {
    /// Whether the outcome is the same whatever is stored, so that reading it cannot conflict.
    pub fn is_settled(&self) -> bool {
        !matches!(self, Self::Changed(_))
    }

    pub fn over(&self, stored: Option<Value>) -> Option<Value> {
        match self {
            Self::Cleared => None,
            Self::Set(value) => Some(value.clone()),
            Self::Changed(operations) => {
                let operations: Vec<_> = operations.iter().collect();
                operations.into_iter().rfold(stored, |value, (kind, operand)| {
                    atomic::apply(*kind, value.as_deref(), operand).map(Value::from)
                })
            }
        }
    }
}

impl Overlay {
    pub fn apply(&mut self, Mutation { kind, key, operand }: Mutation<'_>, stamped: StampedKeys) {
        let mut range = KeyRange::single(key);
        let effect = match kind {
            MutationKind::Clear | MutationKind::ClearRange => {
                if kind == MutationKind::ClearRange {
                    range.end = Key::copy_from_slice(operand);
                }
                self.unreadable.remove(&range);
                Effect::Cleared
            }
            MutationKind::Set => Effect::Set(Value::copy_from_slice(operand)),
            MutationKind::SetVersionstampedValue => {
                self.unreadable.insert(range.clone(), ());
                Effect::Set(Value::copy_from_slice(operand))
            }
            MutationKind::SetVersionstampedKey => {
                self.unreadable.insert(stamped_range(key, stamped.lowest), ());
                if !stamped.show_as_given {
                    return;
                }
                Effect::Set(Value::copy_from_slice(operand))
            }
            _ => self.after_atomic(kind, key, operand),
        };
        self.effects.insert(range, effect);
    }

    fn after_atomic(&self, kind: MutationKind, key: &[u8], operand: &[u8]) -> Effect {
        let operation = || (kind, Value::copy_from_slice(operand));
        match self.effect_on(key) {
            None => Effect::Changed(ListSync::new_sync().push_front(operation())),
            Some(Effect::Changed(earlier)) => Effect::Changed(earlier.push_front(operation())),
            Some(settled) => atomic::apply(kind, settled.over(None).as_deref(), operand)
                .map_or(Effect::Cleared, |value| Effect::Set(value.into())),
        }
    }

    pub fn make_all_readable(&mut self) {
        self.unreadable = Spans::default();
    }

    pub fn effect_on(&self, key: &[u8]) -> Option<&Effect> {
        self.effects.at(key).map(|(_, effect)| effect)
    }

    pub fn is_readable(&self, key: &[u8]) -> bool {
        self.unreadable.at(key).is_none()
    }

    pub fn effects_in(
        &self,
        range: &KeyRange,
    ) -> impl DoubleEndedIterator<Item = &(KeyRange, Effect)> {
        self.effects.touching(range)
    }

    pub fn unreadable_in(&self, range: &KeyRange) -> impl DoubleEndedIterator<Item = &KeyRange> {
        self.unreadable.touching(range).map(|(range, ())| range)
    }

    /// Gives each part of `range` in which what a read finds depends on what is stored.
    pub fn for_each_unsettled(&self, range: &KeyRange, mut each: impl FnMut(ConflictRange<'_>)) {
        let mut from = &range.begin;
        for (settled, _) in self.effects_in(range).filter(|(_, effect)| effect.is_settled()) {
            ConflictRange::between(from, &settled.begin).map(&mut each);
            from = &settled.end;
        }
        ConflictRange::between(from, &range.end).map(each);
    }
}

/// Every key that a well-formed versionstamped key may become, in a commit at `lowest` or later.
pub(super) fn stamped_range(template: &[u8], lowest: Version) -> KeyRange {
    let stamped = |version, index| {
        Mutation::stamped(template, Versionstamp { version, index }).expect("checked when written")
    };
    let end = key_after(&stamped(Version(u64::MAX), u16::MAX));
    KeyRange::new(stamped(lowest, 0), end.min(Key::from_static(KEYSPACE_END)))
}
