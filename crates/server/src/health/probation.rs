//! Which machines have been in trouble, and when each may be trusted again.
//!
//! A machine on probation gets a role only if no other can take it. That costs capacity, so the term
//! should be short, but a role that returns to a machine that is still bad costs a pause. So the term
//! starts again for as long as the trouble is seen. It is long for trouble that may show only under a
//! role's load, and it doubles for a machine that soon fails again.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_protocol::Machine;
use ledgerline_runtime::Instant;

/// What a machine gets for failing. A mere suspect gets half.
pub const BLAME_OF_A_FAULT: u32 = 2;
const TERM_SHORT: Duration = Duration::from_secs(2);
const TERM_LONG: Duration = Duration::from_secs(15);
const DOUBLINGS_MAX: u32 = 5;
/// One doubling is forgotten for each time this long, or its last term, that a machine stays well.
const RELAPSE_WITHIN: Duration = Duration::from_secs(20);
const ACCUSATION_LASTS: Duration = Duration::from_secs(4);

/// The graver compares greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Charge {
    /// It has kept nobody waiting, as far as is known: it has crashed, or accuses others.
    Suspect,
    /// It has kept others waiting.
    Stuck,
    /// It answers, but slowly.
    Slow,
}

#[derive(Default)]
pub struct Probations(BTreeMap<Machine, Probation>);

#[derive(Default)]
struct Probation {
    /// Orders the machines on probation. Zero once the term is over.
    blame: u32,
    gravest: Option<Charge>,
    doublings: u32,
    term: Duration,
    until: Instant,
    last_accusation: Option<Instant>,
}

impl Probations {
    /// For one failure. Each adds blame, so of machines that take turns at being blamed for the same
    /// failures, the one that is involved in all of them ends up last in line.
    pub fn charge(&mut self, machine: &Machine, charge: Charge, now: Instant) {
        let before = self.blame_of(machine);
        self.extend(machine, charge, now);
        let probation = self.0.get_mut(machine).expect("just extended");
        probation.blame = before.saturating_add(charge.blame());
    }

    /// For trouble that goes on.
    pub fn extend(&mut self, machine: &Machine, charge: Charge, now: Instant) {
        let probation = self.0.entry(machine.clone()).or_default();
        if probation.blame == 0 {
            let well = (now - probation.until).div_duration_f32(RELAPSE_WITHIN.max(probation.term));
            let relapse = u32::from(probation.gravest.take() > Some(Charge::Suspect));
            probation.doublings =
                (probation.doublings + relapse).saturating_sub(well as u32).min(DOUBLINGS_MAX);
            probation.term = Duration::ZERO;
        }
        let term = match charge {
            Charge::Suspect => TERM_SHORT,
            Charge::Stuck => TERM_SHORT * (1 << probation.doublings),
            Charge::Slow => TERM_LONG * (1 << probation.doublings),
        };
        probation.blame = probation.blame.max(charge.blame());
        probation.gravest = probation.gravest.max(Some(charge));
        probation.term = probation.term.max(term);
        probation.until = probation.until.max(now + term);
    }

    /// For a machine that says that another is stuck. Once proves nothing against it, but one that
    /// keeps accusing may be at fault itself.
    pub fn note_accusation(&mut self, accuser: &Machine, now: Instant) {
        let last = self.0.entry(accuser.clone()).or_default().last_accusation.replace(now);
        if last.is_some_and(|last| now - last < ACCUSATION_LASTS) {
            self.charge(accuser, Charge::Suspect, now);
        }
    }

    /// Says whether any term has ended.
    pub fn release_due(&mut self, now: Instant) -> bool {
        let due = self.0.values_mut().filter(|it| it.blame > 0 && it.until <= now);
        due.fold(false, |_, probation| std::mem::take(&mut probation.blame) > 0)
    }

    pub fn blame_of(&self, machine: &Machine) -> u32 {
        self.0.get(machine).map_or(0, |probation| probation.blame)
    }

    /// Whether the machine is on probation, and for being slow.
    pub fn is_for_slowness(&self, machine: &Machine) -> bool {
        self.0.get(machine).is_some_and(|it| it.blame > 0 && it.gravest == Some(Charge::Slow))
    }

    /// How many are.
    pub fn count_for_slowness(&self) -> usize {
        self.0.keys().filter(|machine| self.is_for_slowness(machine)).count()
    }
}

impl Charge {
    fn blame(self) -> u32 {
        if self == Self::Suspect { BLAME_OF_A_FAULT / 2 } else { BLAME_OF_A_FAULT }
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
        assert_eq!(terms(Charge::Slow, 12), [15, 30, 60, 120]);
        assert_eq!(terms(Charge::Stuck, 25), [2; 4]);
        assert_eq!(terms(Charge::Suspect, 1), [2; 4]);
    }
}
