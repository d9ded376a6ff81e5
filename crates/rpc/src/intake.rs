//! A bound on the memory that all of a node's callers together can tie up: in frames that they
//! have begun to send but not finished, and in replies that they do not read, which count as one
//! frame.
//!
//! At the bound we hang up on one caller rather than make all wait, since whoever holds the memory
//! may never let go. First to go are frames that have dawdled, then the largest, and of equal ones
//! the newest, so that of many large commits some finish. Callers that have sent a *vital* request,
//! whose loss would cost a recovery, go last.
//!
//! The requests that clients have *open*, whichever role holds them, have a bound of the same size.
//! Each client gets no more of it than it leaves free, and beyond that its requests are dropped.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use ledgerline_runtime::{Instant, Signal, probe};
use parking_lot::Mutex;

const DAWDLING: Duration = Duration::from_secs(2);
const VITAL_DAWDLING: Duration = Duration::from_secs(10);
/// A client may have this much open, whatever the others have.
const OPEN_BYTES_ASSURED: usize = 128 << 10;

/// Shared by all of a node's connections. Cheap to clone.
#[derive(Clone)]
pub struct Intake {
    state: Arc<Mutex<State>>,
    vital_tags: &'static [u8],
    bytes_max: usize,
    open_bytes: Arc<AtomicUsize>,
}

struct State {
    bytes: usize,
    bytes_max: usize,
    frames: BTreeMap<u64, Unfinished>,
    tickets: u64,
}

struct Unfinished {
    arrived_bytes: usize,
    announced_bytes: usize,
    is_vital: bool,
    began: Instant,
    hang_up: Signal<bool>,
}

impl Intake {
    /// One frame alone may exceed `bytes_max`.
    pub fn new(bytes_max: usize) -> Self {
        let state = State { bytes: 0, bytes_max, frames: BTreeMap::new(), tickets: 0 };
        Self {
            state: Arc::new(Mutex::new(state)),
            vital_tags: &[],
            bytes_max,
            open_bytes: Arc::default(),
        }
    }

    /// Names the vital requests.
    pub fn favouring(self, vital_tags: &'static [u8]) -> Self {
        Self { vital_tags, ..self }
    }

    pub(crate) fn is_vital(&self, tag: u8) -> bool {
        self.vital_tags.contains(&tag)
    }

    /// For a new connection from a client.
    pub(crate) fn allowance(&self) -> Allowance {
        Allowance {
            own: AtomicUsize::new(0),
            all: self.open_bytes.clone(),
            all_max: self.bytes_max,
        }
    }

    /// Starts to count a frame. If it must give way, `hang_up` turns true.
    pub(crate) fn claim(
        &self,
        announced_bytes: usize,
        is_vital: bool,
        now: Instant,
        hang_up: Signal<bool>,
    ) -> Claim {
        let mut state = self.state.lock();
        state.tickets += 1;
        let ticket = state.tickets;
        let frame = Unfinished { arrived_bytes: 0, announced_bytes, is_vital, began: now, hang_up };
        state.frames.insert(ticket, frame);
        Claim { intake: self.clone(), ticket }
    }
}

impl State {
    fn release(&mut self, ticket: u64) -> Option<Unfinished> {
        self.frames.remove(&ticket).inspect(|frame| self.bytes -= frame.arrived_bytes)
    }

    fn evict_one(&mut self, now: Instant) -> Option<Unfinished> {
        if self.bytes <= self.bytes_max || self.frames.len() <= 1 {
            return None;
        }
        let rank = |frame: &Unfinished| {
            let allowed = if frame.is_vital { VITAL_DAWDLING } else { DAWDLING };
            (now - frame.began > allowed, !frame.is_vital, frame.announced_bytes)
        };
        let (&ticket, _) = self.frames.iter().max_by_key(|(_, frame)| rank(frame))?;
        self.release(ticket)
    }
}

/// The bytes of one client's open requests, and of all clients'.
pub(crate) struct Allowance {
    own: AtomicUsize,
    all: Arc<AtomicUsize>,
    all_max: usize,
}

impl Allowance {
    /// Counts a request until it is released, and says whether there was room for it.
    pub fn take(&self, bytes: usize) -> bool {
        let own = self.own.fetch_add(bytes, Relaxed);
        let free = self.all_max.saturating_sub(self.all.fetch_add(bytes, Relaxed));
        own + bytes <= OPEN_BYTES_ASSURED || own.max(bytes) <= free
    }

    pub fn release(&self, bytes: usize) {
        self.own.fetch_sub(bytes, Relaxed);
        self.all.fetch_sub(bytes, Relaxed);
    }
}

/// One frame's share, until it is dropped.
pub(crate) struct Claim {
    intake: Intake,
    ticket: u64,
}

impl Claim {
    pub fn grow_to(&self, arrived_bytes: usize, now: Instant) {
        let mut state = self.intake.state.lock();
        let Some(frame) = state.frames.get_mut(&self.ticket) else { return };
        let before = std::mem::replace(&mut frame.arrived_bytes, arrived_bytes);
        state.bytes = state.bytes - before + arrived_bytes;
        while let Some(frame) = state.evict_one(now) {
            probe("rpc: hung up on an unfinished frame");
            frame.hang_up.set(true);
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.intake.state.lock().release(self.ticket);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dawdlers_go_first_then_the_largest_then_the_newest() {
        let intake = Intake::new(100);
        let receive = |arrived, announced, second| {
            let (now, hang_up) = (Instant(Duration::from_secs(second)), Signal::new(false));
            let claim = intake.claim(announced, false, now, hang_up.clone());
            claim.grow_to(arrived, now);
            (claim, hang_up)
        };
        assert!(!receive(500, 600, 0).1.get(), "a frame that is alone may be any size");

        let (dawdler, first) = (receive(40, 50, 0), receive(40, 90, 5));
        let second = receive(40, 90, 5);
        assert_eq!([&dawdler, &first, &second].map(|frame| frame.1.get()), [true, false, false]);
        let small = receive(30, 35, 5);
        assert_eq!([&first, &second, &small].map(|frame| frame.1.get()), [false, true, false]);
    }
}
