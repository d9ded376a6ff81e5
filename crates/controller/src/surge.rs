//! Notices a *surge*: a load that the pipeline has not kept up with for a moment.
//!
//! Full roles show only what they can do, and not what is offered. So a surge is not measured, and
//! [`super::shape`] answers it with all the roles that the cluster was provisioned for.

use std::time::Duration;

use ledgerline_runtime::Instant;

/// The pipeline must be overloaded for this much longer than it is not. A node's load is of 200 ms.
const OVERLOAD_MIN: Duration = Duration::from_millis(400);
/// A surge is remembered until the new roles' load is known, whatever recoveries come between.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Surge {
    observed: Instant,
    overload: Duration,
    until: Option<Instant>,
}

impl Surge {
    pub fn observe(&mut self, is_overloaded: bool, now: Instant) {
        // One look after a pause of the controller's proves nothing.
        let elapsed = (now - std::mem::replace(&mut self.observed, now)).min(OVERLOAD_MIN / 2);
        self.overload = match is_overloaded {
            true => OVERLOAD_MIN.min(self.overload + elapsed),
            false => self.overload.saturating_sub(elapsed),
        };
        self.until = match self.overload == OVERLOAD_MIN {
            true => Some(now + REMEMBERED_FOR),
            false => self.until.filter(|&until| now < until),
        };
    }

    pub fn is_on(&self) -> bool {
        self.until.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_overload_is_a_surge_and_it_is_remembered() {
        let (mut surge, mut now) = (Surge::default(), Instant(Duration::from_secs(60)));
        let mut after = |tenths: u32, is_overloaded| {
            for _ in 0..tenths {
                now = now + Duration::from_millis(100);
                surge.observe(is_overloaded, now);
            }
            surge.is_on()
        };
        assert!(!after(1, true));
        assert!((0..10).all(|_| !after(3, false) && !after(3, true)));
        assert!(after(1, true) && after(90, false) && !after(10, false));
    }
}
