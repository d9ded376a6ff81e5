//! Keeps any one client from holding ranges for more than a sixth of the time.
//!
//! A quick turn that ends in a write is what every transaction in its line needs, and is free. Any
//! other time in a turn is time that others lose to that client, which then goes without turns for
//! five times as long. Its transactions still run, and back off when they conflict.

use std::{cell::RefCell, time::Duration};

use ledgerline_rpc::Caller;
use ledgerline_runtime::Instant;

const PENALTY_FACTOR: u32 = 5;
/// A penalty shorter than this is carried over, so that a few abandoned turns cost nothing.
const PENALTY_TOLERATED: Duration = Duration::from_millis(50);

/// The connections that have a penalty, and when each ends.
#[derive(Default)]
pub struct Penalties(RefCell<Vec<(Caller, Instant)>>);

impl Penalties {
    pub fn bars(&self, caller: &Caller, now: Instant) -> bool {
        self.0.borrow().iter().any(|(it, end)| it == caller && *end - now > PENALTY_TOLERATED)
    }

    pub fn charge(&self, caller: Caller, held: Duration, now: Instant) {
        let mut all = self.0.borrow_mut();
        all.retain(|(_, end)| *end > now);
        match all.iter_mut().find(|(it, _)| *it == caller) {
            Some((_, end)) => *end = *end + held * PENALTY_FACTOR,
            None if held.is_zero() => {}
            None => all.push((caller, now + held * PENALTY_FACTOR)),
        }
    }
}
