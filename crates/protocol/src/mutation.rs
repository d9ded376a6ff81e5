//! Mutations travel from client to storage packed in one buffer, so that the roles in between
//! copy bytes and allocate nothing for each.
//!
//! A packed mutation is a kind (1 byte), the key's length (2), the operand's length (4), the key
//! and the operand. Lengths are little-endian.

use std::{
    fmt,
    ops::{Range, RangeBounds},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ConflictRange, Versionstamp, codec::DecodeError};

/// The numbers are FoundationDB's, which its C API passes through. They are also stored, in logs and
/// backups: see "Adding an atomic operation" in CONTRIBUTING.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum MutationKind {
    Set = 0,
    /// Clears from the key up to the operand.
    ClearRange = 1,
    Add = 2,
    /// Clears the key alone. The operand is empty.
    Clear = 3,
    And = 6,
    Or = 7,
    Xor = 8,
    AppendIfFits = 9,
    Max = 12,
    Min = 13,
    /// The key ends in the 4-byte offset of its versionstamp. A log turns it into a `Set`.
    SetVersionstampedKey = 14,
    /// Like `SetVersionstampedKey`, with the offset at the end of the operand.
    SetVersionstampedValue = 15,
    ByteMin = 16,
    ByteMax = 17,
    CompareAndClear = 20,
}

impl MutationKind {
    #[inline]
    pub fn from_byte(byte: u8) -> Option<Self> {
        Some(match byte {
            0 => Self::Set,
            1 => Self::ClearRange,
            2 => Self::Add,
            3 => Self::Clear,
            6 => Self::And,
            7 => Self::Or,
            8 => Self::Xor,
            9 => Self::AppendIfFits,
            12 => Self::Max,
            13 => Self::Min,
            14 => Self::SetVersionstampedKey,
            15 => Self::SetVersionstampedValue,
            16 => Self::ByteMin,
            17 => Self::ByteMax,
            20 => Self::CompareAndClear,
            _ => return None,
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Mutation<'a> {
    pub kind: MutationKind,
    pub key: &'a [u8],
    pub operand: &'a [u8],
}

const HEADER_BYTES: usize = 7;

impl<'a> Mutation<'a> {
    pub fn new(kind: MutationKind, key: &'a [u8], operand: &'a [u8]) -> Self {
        Self { kind, key, operand }
    }

    /// The keys that it writes. Those of a versionstamped key are not known until it has a batch.
    pub fn written(self) -> Option<ConflictRange<'a>> {
        match self.kind {
            MutationKind::ClearRange => ConflictRange::between(self.key, self.operand),
            MutationKind::SetVersionstampedKey => None,
            _ => Some(ConflictRange::Key(self.key)),
        }
    }

    pub fn packed_bytes(&self) -> usize {
        HEADER_BYTES + self.key.len() + self.operand.len()
    }

    /// Splits a versionstamped key or value into its bytes and the offset of the stamp in them.
    /// `None` if the stamp would not fit.
    pub fn stamp_template(bytes: &[u8]) -> Option<(&[u8], usize)> {
        let (template, offset) = bytes.split_last_chunk()?;
        let offset = u32::from_le_bytes(*offset) as usize;
        (offset + Versionstamp::BYTES <= template.len()).then_some((template, offset))
    }

    /// A versionstamped key or value with `stamp` filled in.
    pub fn stamped(bytes: &[u8], stamp: Versionstamp) -> Option<Vec<u8>> {
        let (template, offset) = Self::stamp_template(bytes)?;
        let mut stamped = template.to_vec();
        stamped[offset..][..Versionstamp::BYTES].copy_from_slice(&stamp.to_bytes());
        Some(stamped)
    }

    #[inline]
    fn unpack(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (&[kind, k0, k1, ref operand_len @ ..], rest) =
            bytes.split_first_chunk::<HEADER_BYTES>()?;
        let (key, rest) = rest.split_at_checked(u16::from_le_bytes([k0, k1]).into())?;
        let (operand, rest) = rest.split_at_checked(u32::from_le_bytes(*operand_len) as usize)?;
        Some((Self { kind: MutationKind::from_byte(kind)?, key, operand }, rest))
    }
}

impl fmt::Debug for Mutation<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (key, operand) = (self.key.escape_ascii(), self.operand.escape_ascii());
        write!(f, "{:?}(\"{key}\", \"{operand}\")", self.kind)
    }
}

/// Well-formed packed mutations, in the order in which they apply. Cheap to clone.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Mutations(Bytes);

impl Mutations {
    pub fn iter(&self) -> impl Iterator<Item = Mutation<'_>> + Clone {
        unpack_all(&self.0)
    }

    /// The mutations from offset `start` on, which must come from [`Self::placed`].
    pub fn iter_from(&self, start: usize) -> impl Iterator<Item = Mutation<'_>> {
        unpack_all(&self.0[start..])
    }

    /// Each mutation, with its place in [`Self::packed`].
    pub fn placed(&self) -> impl Iterator<Item = (Mutation<'_>, Range<usize>)> {
        self.iter().scan(0, |at, mutation| {
            let start = *at;
            *at += mutation.packed_bytes();
            Some((mutation, start..*at))
        })
    }

    /// The mutations at `places`, which must come from [`Self::placed`]. Copied only if there are gaps.
    pub fn picked(&self, places: impl IntoIterator<Item = Range<usize>>) -> Self {
        let mut runs = Vec::<Range<usize>>::new();
        for place in places {
            match runs.last_mut() {
                Some(run) if run.end == place.start => run.end = place.end,
                _ => runs.push(place),
            }
        }
        if let [run] = &runs[..] {
            return self.slice(run.clone());
        }
        let mut packed = Vec::with_capacity(runs.iter().map(|run| run.len()).sum());
        runs.into_iter().for_each(|run| packed.extend_from_slice(&self.0[run]));
        Self(packed.into())
    }

    /// The mutations in `run`, whose bounds must come from [`Self::placed`]. Not copied.
    pub fn slice(&self, run: impl RangeBounds<usize>) -> Self {
        Self(self.0.slice(run))
    }

    /// The buffer that [`Self::iter`] borrows from, for `slice_ref`.
    pub fn packed(&self) -> &Bytes {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

fn unpack_all(mut packed: &[u8]) -> impl Iterator<Item = Mutation<'_>> + Clone {
    std::iter::from_fn(move || {
        let (mutation, rest) = Mutation::unpack(packed)?;
        packed = rest;
        Some(mutation)
    })
}

impl TryFrom<Bytes> for Mutations {
    type Error = DecodeError;

    fn try_from(packed: Bytes) -> Result<Self, DecodeError> {
        let mut rest = &packed[..];
        while !rest.is_empty() {
            rest = Mutation::unpack(rest).ok_or(DecodeError::Malformed)?.1;
        }
        Ok(Self(packed))
    }
}

impl<'a> FromIterator<Mutation<'a>> for Mutations {
    fn from_iter<I: IntoIterator<Item = Mutation<'a>>>(mutations: I) -> Self {
        let mut builder = MutationsBuilder::default();
        mutations.into_iter().for_each(|mutation| builder.push(mutation));
        builder.finish()
    }
}

impl fmt::Debug for Mutations {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

#[derive(Clone, Default)]
pub struct MutationsBuilder(Vec<u8>);

impl MutationsBuilder {
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    /// Adds a mutation, whose key and operand the caller has checked against the limits.
    #[inline]
    pub fn push(&mut self, mutation: Mutation<'_>) {
        let key_len = u16::try_from(mutation.key.len()).expect("key within limits");
        let operand_len = u32::try_from(mutation.operand.len()).expect("operand within limits");
        self.0.reserve(mutation.packed_bytes());
        self.0.push(mutation.kind as u8);
        self.0.extend(key_len.to_le_bytes());
        self.0.extend(operand_len.to_le_bytes());
        self.0.extend_from_slice(mutation.key);
        self.0.extend_from_slice(mutation.operand);
    }

    /// Adds `mutations`, the versionstamped ones as sets with `stamp` filled in. `None` if it would not fit.
    pub fn extend_stamped(&mut self, mutations: &Mutations, stamp: Versionstamp) -> Option<()> {
        let mut copied = 0;
        for (Mutation { kind, key, operand }, place) in mutations.placed() {
            let (key, operand, offset) = match kind {
                MutationKind::SetVersionstampedKey => {
                    Mutation::stamp_template(key).map(|(key, at)| (key, operand, at))?
                }
                MutationKind::SetVersionstampedValue => Mutation::stamp_template(operand)
                    .map(|(value, at)| (key, value, key.len() + at))?,
                _ => continue,
            };
            self.0.extend_from_slice(&mutations.0[copied..place.start]);
            copied = place.end;
            let start = self.0.len() + HEADER_BYTES + offset;
            self.push(Mutation::new(MutationKind::Set, key, operand));
            self.0[start..][..Versionstamp::BYTES].copy_from_slice(&stamp.to_bytes());
        }
        self.0.extend_from_slice(&mutations.0[copied..]);
        Some(())
    }

    pub fn extend(&mut self, mutations: &Mutations) {
        self.0.extend_from_slice(&mutations.0);
    }

    /// The size of the packed mutations, in bytes.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The mutations pushed since [`Self::len`] was `len`.
    pub fn iter_from(&self, len: usize) -> impl Iterator<Item = Mutation<'_>> {
        unpack_all(&self.0[len..])
    }

    pub fn finish(self) -> Mutations {
        Mutations(self.0.into())
    }
}
