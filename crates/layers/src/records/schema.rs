//! What a store knows of its records: how they are encoded, and what their indexes are.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use smallvec::SmallVec;

use super::{
    IndexEntries, IndexId, IndexVersion, Record,
    entries::{Entries, IndexVersions},
    index_checks::Definitions,
};
use crate::{Error, Result};

/// An index that becomes unique or aggregate must be built again, so these bits change its stored version.
const UNIQUE_BIT: IndexVersion = 1 << 14;
const AGGREGATE_BIT: IndexVersion = 1 << 15;

/// The functions of [`Record`], for records whose type is known only at run time.
pub trait Codec<R>: Send + Sync {
    fn encode(&self, record: &R) -> Result<Vec<u8>>;
    fn decode(&self, bytes: Bytes) -> Result<R>;
    fn index(&self, record: &R, entries: &mut IndexEntries<'_>) -> Result<()>;
}

/// The constants of [`Record`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Indexes<'a> {
    pub versions: &'a [(IndexId, IndexVersion)],
    pub unique: &'a [IndexId],
    pub aggregate: &'a [IndexId],
    pub expiry: Option<IndexId>,
}

/// A type of record, for [`RecordStore::with_schema`](super::RecordStore::with_schema). Make it once and
/// clone it: what a client has learned of an index without a version is kept for one schema and its clones.
pub struct Schema<R> {
    functions: Functions<R>,
    pub(super) versions: IndexVersions,
    pub(super) unique: SmallVec<[IndexId; 8]>,
    pub(super) aggregate: SmallVec<[IndexId; 8]>,
    pub(super) expiry: Option<IndexId>,
}

enum Functions<R> {
    Compiled {
        encode: fn(&R) -> Vec<u8>,
        decode: fn(Bytes) -> Option<R>,
        index: fn(&R, &mut IndexEntries<'_>),
    },
    /// With a number that no other has in this process.
    Given(Arc<dyn Codec<R>>, usize),
}

impl<R> Schema<R> {
    pub fn new(codec: Arc<dyn Codec<R>>, indexes: Indexes<'_>) -> Self {
        static MADE: AtomicUsize = AtomicUsize::new(0);
        Self::with_functions(Functions::Given(codec, MADE.fetch_add(1, Relaxed)), indexes)
    }

    /// Each inlined copy could name other copies of the functions.
    #[inline(never)]
    pub fn of() -> Self
    where
        R: Record,
    {
        let indexes = Indexes {
            versions: R::INDEX_VERSIONS,
            unique: R::UNIQUE_INDEXES,
            aggregate: R::AGGREGATE_INDEXES,
            expiry: R::EXPIRY_INDEX,
        };
        let (encode, decode, index) = (R::encode, R::decode, R::index);
        Self::with_functions(Functions::Compiled { encode, decode, index }, indexes)
    }

    fn with_functions(functions: Functions<R>, indexes: Indexes<'_>) -> Self {
        let Indexes { versions, unique, aggregate, expiry } = indexes;
        let stored = |&(index, version): &(IndexId, IndexVersion)| {
            let bit = |indexes: &[IndexId], bit| if indexes.contains(&index) { bit } else { 0 };
            (index, version ^ bit(unique, UNIQUE_BIT) ^ bit(aggregate, AGGREGATE_BIT))
        };
        let mut versions = SmallVec::from_iter(versions.iter().map(stored));
        versions.sort_unstable();
        versions.dedup();
        let (unique, aggregate) = (unique.into(), aggregate.into());
        Self { functions, versions: IndexVersions(versions), unique, aggregate, expiry }
    }

    pub(super) fn definitions(&self) -> Definitions {
        let mix =
            |hash: usize, &index| (hash ^ usize::from(index) ^ 1 << 16).wrapping_mul(0x9e37_79b9);
        let aggregate = self.aggregate.iter().fold(0, mix);
        match self.functions {
            Functions::Compiled { decode, index, .. } => {
                [index as usize, decode as usize, aggregate]
            }
            Functions::Given(_, number) => [0, number, aggregate],
        }
    }

    /// Tells apart the schemas that one Rust type has.
    pub(super) fn number(&self) -> Option<usize> {
        match self.functions {
            Functions::Compiled { .. } => None,
            Functions::Given(_, number) => Some(number),
        }
    }

    pub(super) fn version_of(&self, index: IndexId) -> Option<IndexVersion> {
        self.versions.0.iter().find(|it| it.0 == index).map(|it| it.1)
    }

    pub(super) fn encode(&self, record: &R) -> Result<Vec<u8>> {
        match &self.functions {
            Functions::Compiled { encode, .. } => Ok(encode(record)),
            Functions::Given(codec, _) => codec.encode(record),
        }
    }

    pub(super) fn decode(&self, id: u64, bytes: Bytes) -> Result<R> {
        let malformed = || Error::Inconsistent(format!("record {id} cannot be decoded"));
        match &self.functions {
            Functions::Compiled { decode, .. } => decode(bytes).ok_or_else(malformed),
            Functions::Given(codec, _) => codec.decode(bytes),
        }
    }

    /// What the present definitions call for.
    pub(super) fn entries(&self, record: Option<&R>) -> Result<Entries> {
        let Some(record) = record else { return Ok(Entries::default()) };
        let mut entries = IndexEntries::new(&self.aggregate);
        match &self.functions {
            Functions::Compiled { index, .. } => index(record, &mut entries),
            Functions::Given(codec, _) => codec.index(record, &mut entries)?,
        }
        entries.finish()
    }
}

impl<R> Clone for Schema<R> {
    fn clone(&self) -> Self {
        let functions = match self.functions {
            Functions::Compiled { encode, decode, index } => {
                Functions::Compiled { encode, decode, index }
            }
            Functions::Given(ref codec, number) => Functions::Given(codec.clone(), number),
        };
        let (unique, aggregate) = (self.unique.clone(), self.aggregate.clone());
        Self { functions, versions: self.versions.clone(), unique, aggregate, expiry: self.expiry }
    }
}
