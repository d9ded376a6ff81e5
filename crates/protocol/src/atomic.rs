//! What each mutation does to one key. Storage and the client's read-your-writes both use this.

use crate::{MutationKind, limits::VALUE_BYTES_MAX};

/// The value of a key after a mutation of it, given its value before.
///
/// Arithmetic is on unsigned little-endian integers as wide as the operand: the old value is cut
/// or padded with zeros to fit. Versionstamps must have been filled in already.
pub fn apply(kind: MutationKind, old: Option<&[u8]>, operand: &[u8]) -> Option<Vec<u8>> {
    use MutationKind::*;
    let old = match (kind, old) {
        (Clear | ClearRange, _) | (CompareAndClear, None) => return None,
        (_, None) => return Some(operand.to_vec()),
        (_, Some(old)) => old,
    };
    let fitted = || old.iter().copied().chain(std::iter::repeat(0)).take(operand.len());
    let bytewise = |op: fn(u8, u8) -> u8| fitted().zip(operand).map(|(a, &b)| op(a, b)).collect();
    Some(match kind {
        Add => add(fitted(), operand),
        And => bytewise(|a, b| a & b),
        Or => bytewise(|a, b| a | b),
        Xor => bytewise(|a, b| a ^ b),
        Max | Min => {
            let old: Vec<u8> = fitted().collect();
            let old_is_greater = old.iter().rev().gt(operand.iter().rev());
            if old_is_greater == (kind == Max) { old } else { operand.to_vec() }
        }
        ByteMax => old.max(operand).to_vec(),
        ByteMin => old.min(operand).to_vec(),
        AppendIfFits if old.len() + operand.len() <= VALUE_BYTES_MAX => [old, operand].concat(),
        CompareAndClear if old == operand => return None,
        AppendIfFits | CompareAndClear => old.to_vec(),
        Set | SetVersionstampedKey | SetVersionstampedValue => operand.to_vec(),
        Clear | ClearRange => unreachable!("handled above"),
    })
}

/// Whether [`apply`] is sure to give `old` back. It says so without the cost of a copy.
pub fn keeps(kind: MutationKind, old: &[u8], operand: &[u8]) -> bool {
    match kind {
        MutationKind::ByteMax => old >= operand,
        MutationKind::ByteMin => old <= operand,
        MutationKind::AppendIfFits => old.len() + operand.len() > VALUE_BYTES_MAX,
        MutationKind::CompareAndClear => old != operand,
        _ => false,
    }
}

/// A value as an add of eight bytes takes it.
pub fn number(value: Option<&[u8]>) -> i64 {
    let value = value.unwrap_or_default();
    i64::from_le_bytes(std::array::from_fn(|at| value.get(at).copied().unwrap_or(0)))
}

fn add(old: impl Iterator<Item = u8>, operand: &[u8]) -> Vec<u8> {
    let mut carry = 0;
    let digit = |(a, &b): (u8, &u8)| {
        let sum = u16::from(a) + u16::from(b) + carry;
        carry = sum >> 8;
        sum as u8
    };
    old.zip(operand).map(digit).collect()
}

#[cfg(test)]
mod tests {
    use super::{MutationKind::*, *};

    fn check(kind: MutationKind, old: Option<&[u8]>, operand: &[u8], expected: Option<&[u8]>) {
        assert_eq!(apply(kind, old, operand).as_deref(), expected, "{kind:?} {old:?} {operand:?}");
        assert!(old == expected || !old.is_some_and(|old| keeps(kind, old, operand)));
    }

    #[test]
    fn operations() {
        check(Add, Some(&[255]), &[1, 0], Some(&[0, 1]));
        check(Add, Some(&[255, 7]), &[1], Some(&[0]));
        check(And, None, &[6], Some(&[6]));
        check(And, Some(&[]), &[6], Some(&[0]));
        check(Xor, Some(&[3]), &[6, 1], Some(&[5, 1]));
        check(Max, Some(&[9, 0, 9]), &[0, 1], Some(&[0, 1]));
        check(Min, Some(&[9]), &[0, 1], Some(&[9, 0]));
        check(ByteMin, Some(b"b"), b"ab", Some(b"ab"));
        check(AppendIfFits, Some(b"a"), b"b", Some(b"ab"));
        check(AppendIfFits, Some(b"a"), &[0; VALUE_BYTES_MAX], Some(b"a"));
        check(CompareAndClear, Some(b"a"), b"a", None);
        check(CompareAndClear, Some(b"a"), b"b", Some(b"a"));
    }
}
