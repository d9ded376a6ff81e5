//! The model's state, and its translation into the shipped types.
//!
//! A generation is named by the attempt that recruited it: 0 for the first, and after that one for
//! each controller. Batch `n` has version `n`, so a batch that dies leaves both to another. Every
//! generation has its logs on the same machines.

use std::hash::{Hash, Hasher};

use ledgerline_protocol::{
    BatchId, BatchNumber, BootId, ClusterState, Generation, GenerationId, LogSet, Version,
    limits::LOG_TEAM_SIZE,
    messages::log::{Memory, SealReply},
};

use crate::{first_cluster_state, process};

pub const ATTEMPTS_MAX: usize = 3;
pub const MACHINES_MAX: usize = 2 * LOG_TEAM_SIZE;
/// Numbers count from 1.
pub const NUMBERS: usize = 5;

/// For each number, the generation that made the batch.
pub type Batches = [Option<u8>; NUMBERS];

#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    pub team_size: usize,
    pub attempts: [Attempt; ATTEMPTS_MAX],
    pub logs: [[Log; MACHINES_MAX]; ATTEMPTS_MAX],
    /// The generations that were chosen, in order. The register's own model shows that they do form
    /// one chain.
    pub chosen: Vec<u8>,
    pub reader: Reader,
    /// A bit for each machine whose disk has been old, empty or declared lost.
    pub bad_disks: u8,

    // The rest is known to no role.
    /// What a client or storage may have been told is committed.
    pub visible: Batches,
    /// For each of those, the logs where the newest cluster state says it is.
    pub homes: [u8; NUMBERS],
    pub broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Attempt {
    pub stage: Stage,
    /// How many generations came before.
    pub depth: u8,
    pub first: u8,
    pub opening: u8,
    pub tail: Batches,
    /// For each number, a bit for each machine whose log has acknowledged it.
    pub acknowledgements: [u8; NUMBERS],
    pub watermark: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Stage {
    #[default]
    Unborn,
    Sealing([Option<Statement>; MACHINES_MAX]),
    Decided,
    Copied,
    Chosen,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Log {
    pub memory: Memory,
    pub sealed: bool,
    pub received: Batches,
    pub durable: Batches,
}

impl Default for Log {
    fn default() -> Self {
        let nothing = Batches::default();
        Self { memory: Memory::Blank, sealed: false, received: nothing, durable: nothing }
    }
}

impl Log {
    pub fn is_open(&self) -> bool {
        self.memory == Memory::Unbroken && !self.sealed
    }
}

/// A [`SealReply`] that also says which batches those are.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Statement {
    pub memory: Memory,
    pub watermark: u8,
    pub held: Batches,
}

impl Statement {
    pub fn seal_reply(&self) -> SealReply {
        let tail = (self.watermark + 1..NUMBERS as u8).filter(|&n| self.held[n as usize].is_some());
        let tail = tail.map(batch_id).collect();
        SealReply {
            memory: self.memory,
            watermark: batch_id(self.watermark),
            tail,
            ..SealReply::BLANK
        }
    }
}

/// One client's request for a read version, and the round that answers it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Reader {
    /// Once it has asked, the last batch that was visible then.
    pub must_see: Option<u8>,
    /// The proxy's generation, and the team that it asks.
    pub round: Option<(u8, usize)>,
    pub watermark: Option<u8>,
    /// A bit for each machine.
    pub confirmed: u8,
    pub answered: bool,
}

pub fn batch_id(number: u8) -> BatchId {
    BatchId { number: BatchNumber(number.into()), version: Version(number.into()) }
}

impl State {
    pub fn last_visible(&self) -> u8 {
        self.visible.iter().rposition(Option::is_some).unwrap_or(0) as u8
    }

    pub fn id(&self, generation: u8) -> GenerationId {
        let ordinal = u64::from(self.attempts[generation as usize].depth) + 1;
        GenerationId { ordinal, attempt: generation.into() }
    }

    pub fn log_set(&self, generation: u8, teams: usize) -> LogSet {
        let Attempt { depth, first, opening, .. } = self.attempts[generation as usize];
        let log = process(0, BootId(0));
        LogSet {
            has_order_team: false,
            generation: self.id(generation),
            predecessor: depth.checked_sub(1).map(|depth| self.id(self.chosen[depth as usize])),
            first: batch_id(first).number,
            opening: batch_id(opening),
            teams: vec![vec![log; self.team_size]; teams],
        }
    }

    pub fn cluster_state(&self, teams: usize) -> ClusterState {
        let mut retired: Vec<_> = self.chosen.iter().map(|&g| self.log_set(g, teams)).collect();
        let generation = retired.pop().map(|logs| Generation {
            sequencer: process(0, BootId(0)),
            proxies: Vec::new(),
            resolvers: Vec::new(),
            logs,
            dismissed: Vec::new(),
        });
        ClusterState { retired, generation, ..first_cluster_state(Vec::new()) }
    }
}

/// The checker tells states apart by this alone. Sorting each team's machines makes states that
/// differ only in the machines' names the same.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut machines: [u128; MACHINES_MAX] = std::array::from_fn(|m| self.digest(m));
        machines.chunks_mut(self.team_size).for_each(<[u128]>::sort_unstable);
        machines.hash(hasher);
        for Attempt { stage, depth, first, opening, tail, watermark, .. } in &self.attempts {
            std::mem::discriminant(stage).hash(hasher);
            [*depth, *first, *opening, pack(tail), *watermark].hash(hasher);
        }
        let Reader { must_see, round, watermark, answered, .. } = self.reader;
        (must_see, round, watermark, answered).hash(hasher);
        (&self.chosen, pack(&self.visible), self.homes, self.broken).hash(hasher);
    }
}

impl State {
    /// Packs all that concerns one machine.
    fn digest(&self, machine: usize) -> u128 {
        let mut digest = 0;
        let mut push = |bits: u32, value: u8| digest = digest << bits | u128::from(value);
        push(1, self.bad_disks >> machine & 1);
        push(1, self.reader.confirmed >> machine & 1);
        for (attempt, logs) in self.attempts.iter().zip(&self.logs) {
            let Log { memory, sealed, received, durable } = &logs[machine];
            push(3, (*memory as u8) << 1 | u8::from(*sealed));
            push(8, pack(received));
            push(8, pack(durable));
            attempt.acknowledgements.iter().for_each(|bits| push(1, bits >> machine & 1));
            let said = if let Stage::Sealing(said) = &attempt.stage { said[machine] } else { None };
            push(2, said.map_or(3, |said| said.memory as u8));
            push(3, said.map_or(0, |said| said.watermark));
            push(8, said.map_or(0, |said| pack(&said.held)));
        }
        digest
    }
}

fn pack(batches: &Batches) -> u8 {
    batches[1..].iter().fold(0, |packed, maker| packed << 2 | maker.map_or(0, |maker| maker + 1))
}
