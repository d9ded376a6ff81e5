//! Which machines have been in trouble, and when each may be trusted again.
//!
//! A machine on probation gets a role only if no other can take it. That costs capacity, so the term
//! should be short, but a role that returns to a machine that is still bad costs a pause. So the term
//! starts again for as long as the trouble is seen. It is long for trouble that may show only under a
//! role's load, and it doubles for a machine that soon fails again.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_protocol::{Machine, status::Problem};
use ledgerline_runtime::Instant;

pub const TERM: Duration = Duration::from_secs(2);
const TERM_FOR_SLOWNESS: Duration = Duration::from_secs(15);
const DOUBLINGS_MAX: u32 = 5;
/// One doubling is undone each time that a machine stays well for this many base terms, or for the
/// length of its last term if that is longer.
const TERMS_TO_FORGET: u32 = 10;

/// Why a machine is put on probation. The more serious compares greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Charge {
    /// It has kept nobody waiting, as far as is known: it has crashed, or accuses others.
    #[default]
    Suspect,
    /// It has kept others waiting.
    Stuck,
    /// It answers, but slowly.
    Slow(Problem),
}

#[derive(Default)]
pub struct Probations(BTreeMap<Machine, Probation>);

#[derive(Default)]
struct Probation {
    /// Orders the machines on probation. Zero once the term is over.
    blame: u32,
    /// The most serious charge of the present term, or of the last.
    gravest: Charge,
    doublings: u32,
    until: Instant,
}

impl Probations {
    /// Records one failure. Each adds blame, so of machines that take turns at being blamed for the same
    /// failures, the one that is involved in all of them ends up last in line.
    pub fn charge(&mut self, machine: &Machine, charge: Charge, now: Instant) {
        let before = self.blame_of(machine);
        self.extend(machine, charge, now);
        let probation = self.0.get_mut(machine).expect("just extended");
        probation.blame = before.saturating_add(charge.blame());
    }

    /// Starts the term again, for trouble that goes on. Unlike [`Self::charge`], it adds up no blame.
    pub fn extend(&mut self, machine: &Machine, charge: Charge, now: Instant) {
        let probation = self.0.entry(machine.clone()).or_default();
        if probation.blame == 0 {
            let last = std::mem::take(&mut probation.gravest);
            let memory = (last.term(0) * TERMS_TO_FORGET).max(last.term(probation.doublings));
            let forgotten = (now - probation.until).div_duration_f32(memory) as u32;
            let doublings = probation.doublings + u32::from(last > Charge::Suspect);
            probation.doublings = doublings.saturating_sub(forgotten).min(DOUBLINGS_MAX);
        }
        probation.blame = probation.blame.max(charge.blame());
        probation.gravest = probation.gravest.max(charge);
        probation.until = probation.until.max(now + charge.term(probation.doublings));
    }

    /// Says whether any term has ended.
    pub fn release_due(&mut self, now: Instant) -> bool {
        let due = self.0.values_mut().filter(|it| it.blame > 0 && it.until <= now);
        due.fold(false, |_, probation| std::mem::take(&mut probation.blame) > 0)
    }

    pub fn blame_of(&self, machine: &Machine) -> u32 {
        self.0.get(machine).map_or(0, |probation| probation.blame)
    }

    /// How many machines are on probation for this charge.
    pub fn count(&self, charge: Charge) -> usize {
        self.0.values().filter(|it| it.blame > 0 && it.gravest == charge).count()
    }
}

impl Charge {
    pub fn blame(self) -> u32 {
        if self == Self::Suspect { 1 } else { 2 }
    }

    fn term(self, doublings: u32) -> Duration {
        match self {
            Self::Suspect => TERM,
            Self::Stuck => TERM * (1 << doublings),
            Self::Slow(_) => TERM_FOR_SLOWNESS * (1 << doublings),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The terms, in seconds, of a machine that fails again `well_for` seconds after each.
    fn terms(charge: Charge, well_for: u64) -> [u64; 4] {
        let (mut probations, machine) = (Probations::default(), Machine::new("m"));
        let mut now = Instant::default();
        [(); 4].map(|()| {
            probations.charge(&machine, charge, now);
            let at = |seconds| now + Duration::from_secs(seconds);
            let term = (0..).find(|&seconds| probations.release_due(at(seconds))).unwrap();
            assert_eq!(probations.blame_of(&machine), 0);
            now = at(term + well_for);
            term
        })
    }

    #[test]
    fn terms_double_for_a_machine_that_soon_fails_again() {
        assert_eq!(terms(Charge::Stuck, 1), [2, 4, 8, 16]);
        assert_eq!(terms(Charge::Slow(Problem::SlowLog), 40), [15, 30, 60, 120]);
        assert_eq!(terms(Charge::Stuck, 25), [2; 4]);
        assert_eq!(terms(Charge::Suspect, 1), [2; 4]);
    }
}
