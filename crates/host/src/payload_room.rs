//! Keeping what all proxies together have in flight within the memory of the logs and the sequencer.
//!
//! Those cannot refuse a payload: four logs could fill up with different ones, of which none reaches
//! three. So a payload needs *room* before any of it is sent. Half of the room is divided among the
//! proxies, and costs no message. The sequencer lends the other half, in the order of asking.
//!
//! No proxy borrows more than a third of that half, so two slow ones cannot hold up the rest. A payload
//! that is larger counts as a third: every node keeps memory back for a few of the largest transactions.
//!
//! Enough slow proxies could still have it all. So one that waits has the loans *recalled*, and those whose
//! payloads trickle give them up. A proxy that was slow itself recalls none, or on a narrow network nothing would finish.
//!
//! A lone proxy is bounded by its queue. Only memory rests on any of this.

use std::time::Duration;

use crate::Host;

/// A proxy has loans recalled once it has waited for this long, and they are recalled again as often.
pub const RECALL_INTERVAL: Duration = Duration::from_millis(100);
/// A payload *trickles* if at its pace the largest would take over a second, which is about as long as others wait for room.
pub const BYTES_PER_SECOND_MIN: f64 = 10e6;

/// What is lent is counted in this many parts, since its size changes with the controller's news.
pub const PARTS: u32 = 3 << 14;
pub const PARTS_OF_A_PROXY_MAX: u32 = PARTS / 3;
/// About what a lone proxy may have in flight.
const BYTES_MIN: usize = 16 << 20;
/// A node that reports less has under 200 MiB or so, and room for only one of the largest payloads.
const REPORTED_BYTES_FOR_THREE: usize = 3 << 20;

#[derive(Clone, Copy)]
pub struct PayloadRoom {
    reported_bytes: usize,
}

impl PayloadRoom {
    pub fn known_to(host: &Host) -> Self {
        Self { reported_bytes: host.directives.read(|directives| directives.payload_room_bytes) }
    }

    pub fn own_bytes(self, proxies: usize) -> usize {
        self.half() / proxies
    }

    /// What the loan for a payload counts as.
    pub fn parts_for(self, bytes: usize) -> u32 {
        let has_room_for_three = self.reported_bytes >= REPORTED_BYTES_FOR_THREE;
        let parts_max = if has_room_for_three { PARTS_OF_A_PROXY_MAX } else { PARTS };
        bytes.div_ceil(self.half() / PARTS as usize).min(parts_max as usize) as u32
    }

    pub fn bytes(self) -> usize {
        self.reported_bytes.max(BYTES_MIN)
    }

    fn half(self) -> usize {
        self.bytes() / 2
    }
}
