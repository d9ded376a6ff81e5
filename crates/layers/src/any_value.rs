//! An element of a tuple, for a program that does not know its type beforehand.
//!
//! The tuple crate's own `Element` lacks UUIDs and the integers from 2^63 up, and recurses without a limit.

use std::io;

use crate::{
    elements::NESTED,
    tuple::{
        PackError, PackResult, TupleDepth, TuplePack, TupleUnpack, Versionstamp, VersionstampOffset,
    },
};

const UUID: u8 = 0x30;

/// A value of whatever type. It packs as the Rust type that it holds does.
#[derive(Clone, Debug, PartialEq)]
pub enum AnyValue {
    Null,
    Bytes(Vec<u8>),
    Text(String),
    Tuple(Vec<AnyValue>),
    Int(i128),
    Float(f32),
    Double(f64),
    Bool(bool),
    Uuid([u8; 16]),
    Versionstamp(Versionstamp),
}

impl AnyValue {
    /// Tuples that are nested more deeply are not unpacked.
    pub const DEPTH_MAX: usize = 100;
}

impl TuplePack for AnyValue {
    fn pack<W: io::Write>(&self, out: &mut W, depth: TupleDepth) -> io::Result<VersionstampOffset> {
        match self {
            Self::Null => None::<()>.pack(out, depth),
            Self::Bytes(it) => it.pack(out, depth),
            Self::Text(it) => it.pack(out, depth),
            Self::Tuple(it) => it.pack(out, depth),
            Self::Int(it) => it.pack(out, depth),
            Self::Float(it) => it.pack(out, depth),
            Self::Double(it) => it.pack(out, depth),
            Self::Bool(it) => it.pack(out, depth),
            Self::Versionstamp(it) => it.pack(out, depth),
            Self::Uuid(it) => {
                out.write_all(&[UUID])?;
                out.write_all(it).map(|()| VersionstampOffset::None { size: 17 })
            }
        }
    }
}

/// It unpacks one element. For all of a key, unpack a `Vec` of them.
impl<'a> TupleUnpack<'a> for AnyValue {
    fn unpack(input: &'a [u8], depth: TupleDepth) -> PackResult<(&'a [u8], Self)> {
        let typed = Typed(input, if depth.depth() == 0 { depth.increment() } else { depth });
        match *input.first().ok_or(PackError::MissingBytes)? {
            0x00 => typed.unpack(|_: Option<()>| Self::Null),
            0x01 => typed.unpack(Self::Bytes),
            0x02 => typed.unpack(Self::Text),
            NESTED if depth.depth() > Self::DEPTH_MAX => {
                Err(PackError::Message("tuples are nested too deeply".into()))
            }
            NESTED => typed.unpack(Self::Tuple),
            0x0b..=0x1d => typed.unpack(Self::Int),
            0x20 => typed.unpack(Self::Float),
            0x21 => typed.unpack(Self::Double),
            0x26 | 0x27 => typed.unpack(Self::Bool),
            0x33 => typed.unpack(Self::Versionstamp),
            UUID => {
                let (uuid, rest) = input[1..].split_first_chunk().ok_or(PackError::MissingBytes)?;
                Ok((rest, Self::Uuid(*uuid)))
            }
            found => Err(PackError::BadCode { found, expected: None }),
        }
    }
}

/// Input whose first byte has shown its type.
struct Typed<'a>(&'a [u8], TupleDepth);

impl<'a> Typed<'a> {
    fn unpack<T: TupleUnpack<'a>>(
        self,
        variant: impl FnOnce(T) -> AnyValue,
    ) -> PackResult<(&'a [u8], AnyValue)> {
        T::unpack(self.0, self.1).map(|(rest, value)| (rest, variant(value)))
    }
}

#[cfg(test)]
mod tests {
    use super::{AnyValue::*, *};
    use crate::tuple::{pack, unpack};

    #[test]
    fn every_type_packs_as_the_compiled_one_and_unpacks_again() {
        let nested = (None::<u16>, "a\0", (b"\0\xff".to_vec(),));
        let typed = pack(&(None::<u16>, u64::MAX, i64::MIN, 1.5f32, -1.5f64, true, nested));
        let any = vec![
            Null,
            Int(u64::MAX.into()),
            Int(i64::MIN.into()),
            Float(1.5),
            Double(-1.5),
            Bool(true),
            Tuple(vec![Null, Text("a\0".into()), Tuple(vec![Bytes(b"\0\xff".into())])]),
            Uuid([7; 16]),
        ];
        assert_eq!(pack(&any), [&typed[..], &[UUID], &[7; 16]].concat());
        assert_eq!(unpack::<Vec<AnyValue>>(&pack(&any)).unwrap(), any);
    }

    #[test]
    fn stored_bytes_cannot_overflow_the_stack() {
        assert!(unpack::<Vec<AnyValue>>(&[NESTED; 100_000]).is_err());
    }
}
