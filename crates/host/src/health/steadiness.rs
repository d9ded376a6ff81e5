//! Whether commits flow, by when the watermark moves.
//!
//! That it moves proves little. A sequencer that runs for a moment every few seconds moves it each
//! time, while a transaction needs several such moments. So only a stretch without a pause counts.

use std::time::Duration;

use ledgerline_runtime::Instant;

use super::verdicts::FAILURE_TIMEOUT_MAX;

/// Even an idle generation commits twice in this time. A stretch this long is enough for a transaction.
const PAUSE: Duration = Duration::from_millis(600);
/// One stall within the longest failure timeout does not end the flow.
const STUCK_AFTER: Duration = FAILURE_TIMEOUT_MAX.saturating_add(PAUSE);

#[derive(Default)]
pub struct Steadiness {
    /// The first and the last commit since a pause.
    stretch: Option<(Instant, Instant)>,
    last_steady: Option<Instant>,
}

impl Steadiness {
    pub fn on_commit(&mut self, now: Instant) {
        let unbroken = self.stretch.filter(|&(_, last)| now - last < PAUSE);
        let first = unbroken.map_or(now, |(first, _)| first);
        self.stretch = Some((first, now));
        if now - first >= PAUSE {
            self.last_steady = Some(now);
        }
    }

    /// What a new controller begins with. The first watermark that it hears is no new commit, and prolongs no stretch.
    pub fn inherited(last_steady: Option<Instant>) -> Self {
        Self { stretch: None, last_steady }
    }

    pub fn last_steady(&self) -> Option<Instant> {
        self.last_steady
    }

    pub fn is_stuck(&self, now: Instant) -> bool {
        self.last_steady.is_none_or(|at| now - at > STUCK_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_that_come_only_after_pauses_are_no_flow() {
        let is_stuck = |gap| {
            let (mut steadiness, at) =
                (Steadiness::default(), |millis| Instant(Duration::from_millis(millis)));
            let times = (0..2000).step_by(10).chain((2000..8000).step_by(gap));
            times.for_each(|millis| steadiness.on_commit(at(millis)));
            [5000, 8000].map(|millis| steadiness.is_stuck(at(millis)))
        };
        assert_eq!(is_stuck(350), [false, false]);
        assert_eq!(is_stuck(1000), [false, true]);
    }
}
