//! The atomic operations on numbers, from their documentation. The shipped ones work a byte at a
//! time, and these on whole integers, so that the two are unlikely to be wrong in the same way.

use ledgerline_protocol::Value;

/// The widest operand that the model can follow.
pub const OPERAND_BYTES_MAX: usize = size_of::<u128>();

#[derive(Clone, Copy, Debug)]
pub enum Arithmetic {
    Add,
    And,
    Or,
    Xor,
    Max,
    Min,
}

impl Arithmetic {
    pub const ALL: [Self; 6] = [Self::Add, Self::And, Self::Or, Self::Xor, Self::Max, Self::Min];

    /// Both are little-endian numbers of the operand's width. An absent key takes the operand.
    pub(super) fn apply(self, old: Option<&Value>, operand: &Value) -> Value {
        let Some(old) = old else { return operand.clone() };
        let number = |bytes: &[u8]| {
            let digits = bytes.iter().take(operand.len()).enumerate();
            digits.map(|(place, &digit)| u128::from(digit) << (8 * place)).sum::<u128>()
        };
        let (a, b) = (number(old), number(operand));
        let result = match self {
            Self::Add => a.wrapping_add(b),
            Self::And => a & b,
            Self::Or => a | b,
            Self::Xor => a ^ b,
            Self::Max => a.max(b),
            Self::Min => a.min(b),
        };
        Value::copy_from_slice(&result.to_le_bytes()[..operand.len()])
    }
}
