//! What a transaction's writes do to each key: the index behind read-your-writes.

use ledgerline_protocol::{ConflictRange, KEYSPACE_END, Mutation, atomic};

use super::{operations::Operations, spans::Spans};
use crate::{Key, KeyRange, MutationKind, Value, Version, Versionstamp, key_after};

/// A clone is cheap, and is how a read keeps seeing the writes made before it and no others.
#[derive(Clone, Default)]
pub(super) struct Overlay {
    effects: Spans<Effect>,
    /// Where the outcome depends on the versionstamp. As in FoundationDB, only a clear makes such
    /// keys readable again.
    unreadable: Spans<()>,
    /// Where reads have found no row among several cleared keys, so that the next can leap over them.
    vacant: Spans<()>,
    /// Where the attempt has all the conflict ranges that a read would add between several writes.
    noted: Spans<()>,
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
    /// Atomic operations on the stored value.
    Changed(Operations),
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
            Self::Changed(operations) => operations.over(stored),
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
        if !matches!(effect, Effect::Cleared) {
            self.vacant.remove(&range);
        }
        self.effects.insert(range, effect);
    }

    fn after_atomic(&self, kind: MutationKind, key: &[u8], operand: &[u8]) -> Effect {
        match self.effect_on(key) {
            None => Effect::Changed(Operations::new(kind, operand)),
            Some(Effect::Changed(earlier)) => Effect::Changed(earlier.then(kind, operand)),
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

    pub fn vacant_in(&self, range: &KeyRange) -> impl DoubleEndedIterator<Item = &KeyRange> {
        self.vacant.touching(range).map(|(range, ())| range)
    }

    /// Whether it is worth remembering what a read has learned about `range`.
    pub fn has_several_effects_in(&self, range: &KeyRange) -> bool {
        self.effects_in(range).nth(1).is_some()
    }

    pub fn mark_vacant(&mut self, range: KeyRange) {
        self.vacant.unite(range);
    }

    pub fn mark_noted(&mut self, range: KeyRange) {
        self.noted.unite(range);
    }

    /// Gives each part of `range` in which what a read finds depends on what is stored, unless it has
    /// been noted.
    pub fn for_each_unsettled(&self, range: &KeyRange, mut each: impl FnMut(ConflictRange<'_>)) {
        for_each_gap(range, self.noted.touching(range).map(|(noted, ())| noted), |new| {
            let new = &new.to_key_range();
            let settled = self.effects_in(new).filter(|(_, effect)| effect.is_settled());
            for_each_gap(new, settled.map(|(span, _)| span), &mut each);
        });
    }
}

/// Gives the parts of `range` that lie in none of `spans`, which touch it and come in order.
fn for_each_gap<'a>(
    range: &'a KeyRange,
    spans: impl Iterator<Item = &'a KeyRange>,
    mut each: impl FnMut(ConflictRange<'_>),
) {
    let mut from = &range.begin;
    for span in spans {
        ConflictRange::between(from, &span.begin).map(&mut each);
        from = &span.end;
    }
    ConflictRange::between(from, &range.end).map(each);
}

/// Every key that a well-formed versionstamped key may become, in a commit at `lowest` or later.
pub(super) fn stamped_range(template: &[u8], lowest: Version) -> KeyRange {
    let stamped = |version, index| {
        Mutation::stamped(template, Versionstamp { version, index }).expect("checked when written")
    };
    let end = key_after(&stamped(Version(u64::MAX), u16::MAX));
    KeyRange::new(stamped(lowest, 0), end.min(Key::from_static(KEYSPACE_END)))
}
