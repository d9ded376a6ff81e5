//! Which nodes have been in trouble, and when each may be tried again.
//!
//! A node on probation gets a role only if no other can take it. That costs capacity, so the term
//! should be short. But a role that returns to a node that is still bad costs a pause. So no term
//! simply runs out: it ends with a [trial](super::trial), which disturbs nothing. Terms are short
//! for what a trial can see, long for what it cannot, and double for a node that fails again.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_protocol::Address;
use ledgerline_runtime::Instant;

/// What a node gets for failing. One that accuses another gets half, in case it is at fault itself.
pub const BLAME_OF_A_FAULT: u32 = 2;
const TERM_SHORT: Duration = Duration::from_secs(2);
const TERM_LONG: Duration = Duration::from_secs(15);
const DOUBLINGS_MAX: u32 = 5;
/// One doubling is forgotten for each time this long, or its last term, that a node stays well.
const RELAPSE_WITHIN: Duration = Duration::from_secs(20);

/// The graver compares greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Charge {
    /// It says that another node is stuck, and the fault may be its own.
    Accuser,
    /// It has dropped out in a way that cost little, or shares a machine with one that is charged.
    Suspect,
    /// It has kept others waiting.
    Stuck,
    Starved,
    /// It has kept others waiting although it could be reached, perhaps for its disk.
    Slow,
}

#[derive(Default)]
pub struct Probations(BTreeMap<Address, Probation>);

#[derive(Default)]
struct Probation {
    /// Zero once pardoned.
    blame: u32,
    gravest: Option<Charge>,
    doublings: u32,
    term: Duration,
    /// When its trial is due, or when it was pardoned.
    until: Instant,
}

impl Probations {
    pub fn charge(&mut self, address: &Address, charge: Charge, now: Instant) {
        let probation = self.0.entry(address.clone()).or_default();
        if probation.blame == 0 {
            let well = (now - probation.until).div_duration_f32(RELAPSE_WITHIN.max(probation.term));
            let relapse = u32::from(probation.gravest.take() > Some(Charge::Suspect));
            probation.doublings =
                (probation.doublings + relapse).saturating_sub(well as u32).min(DOUBLINGS_MAX);
        }
        probation.blame = match charge {
            Charge::Accuser => probation.blame.saturating_add(BLAME_OF_A_FAULT / 2),
            Charge::Suspect | Charge::Starved => probation.blame.max(BLAME_OF_A_FAULT),
            Charge::Stuck | Charge::Slow => probation.blame.saturating_add(BLAME_OF_A_FAULT),
        };
        let term = match charge {
            Charge::Accuser | Charge::Suspect => TERM_SHORT,
            Charge::Stuck => TERM_SHORT * (1 << probation.doublings),
            Charge::Starved | Charge::Slow => TERM_LONG * (1 << probation.doublings),
        };
        probation.term = probation.gravest.map_or(term, |_| term.max(probation.term));
        probation.gravest = probation.gravest.max(Some(charge));
        probation.until = now + probation.term;
    }

    pub fn blame_of(&self, address: &Address) -> u32 {
        self.0.get(address).map_or(0, |probation| probation.blame)
    }

    /// Whether the node is on probation, and for being slow.
    pub fn is_for_slowness(&self, address: &Address) -> bool {
        self.0.get(address).is_some_and(|it| it.blame > 0 && it.gravest == Some(Charge::Slow))
    }

    /// The nodes whose trial is due, each with the time at which it became so.
    pub fn due(&self, now: Instant) -> impl Iterator<Item = (&Address, Instant)> {
        let due = self.0.iter().filter(move |(_, it)| it.blame > 0 && it.until <= now);
        due.map(|(address, probation)| (address, probation.until))
    }

    /// Does nothing to a node that was charged again during its trial.
    pub fn pardon(&mut self, address: &Address, now: Instant) {
        if let Some(probation) = self.0.get_mut(address).filter(|it| it.until <= now) {
            (probation.blame, probation.until) = (0, now);
        }
    }

    /// Puts the next trial off, after one that the node has failed.
    pub fn adjourn(&mut self, address: &Address, until: Instant) {
        if let Some(probation) = self.0.get_mut(address) {
            probation.until = probation.until.max(until);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The terms, in seconds, of a node that fails again `well_for` seconds after each pardon.
    fn terms(charge: Charge, well_for: u64) -> [u64; 4] {
        let (mut probations, node) = (Probations::default(), Address::new("node:1"));
        let mut now = Instant::default();
        [(); 4].map(|()| {
            probations.charge(&node, charge, now);
            let (_, due) = probations.due(Instant(Duration::MAX)).next().unwrap();
            probations.pardon(&node, due);
            assert_eq!(probations.blame_of(&node), 0);
            (due - std::mem::replace(&mut now, due + Duration::from_secs(well_for))).as_secs()
        })
    }

    #[test]
    fn terms_double_for_a_node_that_soon_fails_again() {
        assert_eq!(terms(Charge::Stuck, 1), [2, 4, 8, 16]);
        assert_eq!(terms(Charge::Slow, 12), [15, 30, 60, 120]);
        assert_eq!(terms(Charge::Stuck, 25), [2; 4]);
        assert_eq!(terms(Charge::Suspect, 1), [2; 4]);
    }
}
