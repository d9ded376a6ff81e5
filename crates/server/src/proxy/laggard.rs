use std::{collections::BTreeMap, time::Duration};

use ledgerline_protocol::Address;
use ledgerline_runtime::Instant;

/// A log is late with a batch if it takes this many times as long as its teammates, plus the margin.
const LATE_FACTOR: u32 = 3;
const LATE_MARGIN: Duration = Duration::from_millis(5);
const STREAK_TIME: Duration = Duration::from_millis(800);
const STREAK_BATCHES: u32 = 6;

/// Finds a log that is much slower than its team, batch after batch, and so slows every commit.
#[derive(Default)]
pub(super) struct Laggards {
    /// Since when, and for how many batches, each has been late without a break.
    streaks: BTreeMap<Address, (Instant, u32)>,
}

impl Laggards {
    /// Takes one batch's times, fastest first. Returns a log whose streak has grown too long.
    pub fn observe<'a>(
        &mut self,
        times: &[(&'a Address, Duration)],
        now: Instant,
    ) -> Option<&'a Address> {
        let &[.., (_, usual), (last, slowest)] = times else { return None };
        let late = slowest > usual * LATE_FACTOR + LATE_MARGIN;
        for (log, _) in times.iter().filter(|(log, _)| !late || *log != last) {
            self.streaks.remove(log);
        }
        if !late {
            return None;
        }
        let (since, batches) = self.streaks.entry(last.clone()).or_insert((now, 0));
        *batches += 1;
        if *batches < STREAK_BATCHES || now - *since < STREAK_TIME {
            return None;
        }
        self.streaks.remove(last);
        Some(last)
    }
}
