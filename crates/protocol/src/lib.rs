//! The vocabulary that clients and nodes share: keys, versions, mutations, the cluster state,
//! and every message. This crate does no I/O and knows no role's insides.

pub mod atomic;
pub mod bounded;
mod cluster_file;
mod cluster_state;
pub mod codec;
mod conflict;
pub mod early_reads;
mod failure_domain;
pub mod holds;
mod ids;
pub mod ingest;
mod keys;
pub mod limits;
pub mod lineage;
pub mod locks;
pub mod messages;
pub mod metrics;
mod mutation;
mod prefetch;
mod prefixed;
mod range_list;
pub mod release;
pub mod routing;
pub mod shard_map;
pub mod share;
pub mod site;
pub mod snapshots;
pub mod status;
pub mod stored;
pub mod tag;
pub mod tally;
pub mod tenants;
pub mod version_line;

pub use cluster_file::{ClusterFile, ClusterFileError};
pub use cluster_state::{
    Ballot, ClusterState, Configuration, Coordinators, Descent, Gap, Generation, GenerationId,
    LogSet, LogTeam, ResolverPartition, Run, StateId, View,
};
pub use conflict::{ConflictRange, ConflictRanges, ConflictRangesBuilder};
pub use failure_domain::{FailureDomain, spread};
pub use ids::{
    Address, BatchId, BatchNumber, BootId, ClusterId, CommitId, FoundingId, Machine, NodeId,
    Process, Trust, Version, Versionstamp, Zone,
};
pub use keys::{
    KEYSPACE_END, Key, KeyRange, METADATA_VERSION_KEY, SYSTEM_BEGIN, Value, key_after, prefix_end,
    shared_bytes,
};
pub use lineage::{Founding, Relation, Standing};
pub use mutation::{Mutation, MutationKind, Mutations, MutationsBuilder};
pub use prefetch::{BadPrefetch, Prefetch};
pub use prefixed::{Prefixed, PrefixedRanges};
pub use range_list::RangeList;
pub use release::{ProtocolRange, ProtocolVersion, Release};
