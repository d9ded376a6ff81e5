use serde::{Deserialize, Serialize};

use super::proxy::Conflict;
use crate::{ConflictRanges, GenerationId, Mark, Version};

/// Every resolver gets every batch, in any order, and checks them in number order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckBatch {
    pub generation: GenerationId,
    pub mark: Mark,
    pub transactions: Vec<Footprint>,
}

/// Those of a transaction's ranges that touch one resolver's keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Footprint {
    /// `None` only for a fence, which reads nothing and so always passes.
    pub read_version: Option<Version>,
    pub reads: ConflictRanges,
    pub writes: ConflictRanges,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Pass,
    Conflict(Conflict),
    /// The read version is below the history held. Given even if there are no reads.
    TooOld,
}
