//! The ids that several formats share.

use ledgerline_protocol::{BatchId, BatchNumber, GenerationId, Version};
use serde::{Deserialize, Serialize};

#[derive(PartialEq, Serialize, Deserialize)]
pub struct GenerationIdLayout {
    ordinal: u64,
    attempt: u64,
}

impl From<GenerationId> for GenerationIdLayout {
    fn from(GenerationId { ordinal, attempt }: GenerationId) -> Self {
        Self { ordinal, attempt }
    }
}

impl From<GenerationIdLayout> for GenerationId {
    fn from(GenerationIdLayout { ordinal, attempt }: GenerationIdLayout) -> Self {
        Self { ordinal, attempt }
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct BatchIdLayout {
    number: u64,
    version: u64,
}

impl From<BatchId> for BatchIdLayout {
    fn from(BatchId { number, version }: BatchId) -> Self {
        Self { number: number.0, version: version.0 }
    }
}

impl From<BatchIdLayout> for BatchId {
    fn from(BatchIdLayout { number, version }: BatchIdLayout) -> Self {
        Self { number: BatchNumber(number), version: Version(version) }
    }
}
