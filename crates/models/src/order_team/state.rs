//! The model's state, and its translation into the shipped types.
//!
//! A mark counts batches. In a set of batches or of cuts, the lowest bit is the first batch, whose number and version are 1.

use std::hash::{Hash, Hasher};

use ledgerline_controller::ending::SealReplies;
use ledgerline_protocol::{
    BatchId, BatchNumber, BootId, GenerationId, LogSet, Version,
    limits::LOG_TEAM_SIZE,
    messages::log::{Decision, Memory, SealReply},
};

use super::BATCH_TEAM;
use crate::process;

pub const TEAM: usize = LOG_TEAM_SIZE;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    /// The team for batches, and then the order team.
    pub logs: [Log; 2 * TEAM],
    pub decided: u8,
    pub watermark: u8,
    pub filed: u8,
    pub recovery: Recovery,
    /// While a reader waits, the last batch that was visible when it asked.
    pub must_see: Option<u8>,
    pub has_read: bool,

    // The rest is known to no role.
    /// What a client or storage may have been told is committed.
    pub visible: u8,
    pub is_read_stale: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Recovery {
    /// The seal carries these `decisions`.
    Sealing {
        decisions: u8,
    },
    Ended {
        before_tail: u8,
        end: u8,
    },
}

impl Default for Recovery {
    fn default() -> Self {
        Self::Sealing { decisions: 0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Log {
    pub state: Memory,
    pub is_sealed: bool,
    pub memory: Held,
    pub disk: Held,
    /// All that it has ever said that it has synced.
    pub confirmed: Held,
    pub has_bad_blocks: bool,
    pub has_lost_disk: bool,
    /// Its answer to the reader.
    pub last_cut: Option<u8>,
    /// Its answer to the seal that is under way.
    pub reply: Option<Reply>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Held {
    /// Payloads, or an order log's cuts.
    pub parts: u8,
    pub batches: u8,
    pub filed: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Reply {
    pub state: Memory,
    pub filed: u8,
    pub batches: u8,
    pub cuts: u8,
    pub has_bad_blocks: bool,
}

impl Default for Log {
    fn default() -> Self {
        let nothing = Held::default();
        Self {
            state: Memory::Unbroken,
            is_sealed: false,
            memory: nothing,
            disk: nothing,
            confirmed: nothing,
            has_bad_blocks: false,
            has_lost_disk: false,
            last_cut: None,
            reply: None,
        }
    }
}

impl Log {
    pub fn sync(&mut self) {
        self.disk = self.memory;
        self.confirmed.parts |= self.disk.parts;
        self.confirmed.batches |= self.disk.batches;
    }

    /// Bad blocks hide all but the first part, and all batches.
    pub fn restart(&mut self, has_bad_blocks: bool) {
        (self.state, self.is_sealed, self.has_bad_blocks) =
            (Memory::FromDisk, true, has_bad_blocks);
        self.memory = match has_bad_blocks {
            true => Held { parts: self.disk.parts & 1, ..Held::default() },
            false => self.disk,
        };
    }

    pub fn lose_disk(&mut self, state: Memory) {
        self.disk = Held::default();
        self.restart(false);
        (self.state, self.has_lost_disk) = (state, true);
    }
}

/// The set of the batches up to a `mark`.
pub fn through(mark: u8) -> u8 {
    (1 << mark) - 1
}

fn batch_id(number: u8) -> BatchId {
    BatchId { number: BatchNumber(number.into()), version: Version(number.into()) }
}

pub fn log_set() -> LogSet {
    LogSet {
        generation: GenerationId { ordinal: 1, attempt: 0 },
        predecessor: None,
        first: BatchNumber(1),
        opening: BatchId::ORIGIN,
        teams: vec![vec![process(0, BootId(0)); TEAM]; 2],
        has_order_team: true,
    }
}

impl Reply {
    fn shipped(self) -> SealReply {
        let ids = |set: u8| {
            (self.filed..7).filter(move |at| set & 1 << at != 0).map(|at| batch_id(at + 1))
        };
        let decision = |batch_id| Decision { batch_id, payloads: Vec::new(), aborted: Vec::new() };
        SealReply {
            memory: self.state,
            watermark: batch_id(self.filed),
            tail: ids(self.batches).collect(),
            decisions: ids(self.cuts).map(decision).collect(),
            has_bad_blocks: self.has_bad_blocks,
        }
    }
}

impl State {
    pub fn team(&self, team: usize) -> &[Log] {
        &self.logs[team * TEAM..][..TEAM]
    }

    pub fn seal_replies(&self, team: usize) -> SealReplies {
        self.team(team).iter().map(|log| log.reply.map(Reply::shipped)).collect()
    }

    /// How many logs have filed the batch after `mark`.
    pub fn copies_of(&self, mark: u8) -> usize {
        self.team(BATCH_TEAM).iter().filter(|log| log.confirmed.batches & 1 << mark != 0).count()
    }

    pub fn bad_disks(&self) -> usize {
        self.logs.iter().filter(|log| log.has_lost_disk).count()
    }
}

/// The checker tells states apart by this alone. Sorting each team makes states that differ only in its members' names the same.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut logs = self.logs.map(|log| {
            let mut digest = std::hash::DefaultHasher::new();
            log.hash(&mut digest);
            digest.finish()
        });
        logs.chunks_mut(TEAM).for_each(<[u64]>::sort_unstable);
        let Self { decided, watermark, filed, recovery, must_see, has_read, visible, .. } = self;
        (logs, decided, watermark, filed, recovery).hash(hasher);
        (must_see, has_read, visible, self.is_read_stale).hash(hasher);
    }
}
