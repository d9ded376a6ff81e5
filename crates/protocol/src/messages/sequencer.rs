//! To the sequencer: numbering batches, and moving and learning the watermark.

use serde::{Deserialize, Serialize};

use super::log::Stripe;
use crate::{Address, BatchNumber, GenerationId};

/// The number and version for a proxy's next batch. Held back if batches come too fast.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NextBatch {
    pub generation: GenerationId,
    pub proxy: Address,
}

/// This batch is on all three of its logs. Answered once the watermark has reached it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportDurable {
    pub generation: GenerationId,
    pub number: BatchNumber,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetWatermark {
    pub generation: GenerationId,
}

/// The watermark, now and as it advances.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowWatermark {
    pub generation: GenerationId,
    /// Only when it passes a batch of this stripe, which is all that one log needs to hear.
    pub passing: Option<Stripe>,
}
