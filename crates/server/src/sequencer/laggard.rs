//! Finding a log that is much slower than its team, batch after batch. A team of three waits for
//! it, and a team of four has nobody left to spare.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_protocol::{Address, messages::control::Harm};
use ledgerline_runtime::Instant;

/// A log is late with a batch if it takes this many times as long as its teammates, plus the
/// margin.
const LATE_FACTOR: u32 = 3;
const LATE_MARGIN: Duration = Duration::from_millis(5);
/// Commits crawl if its late batches took this many times as long in all.
const CRAWL_FACTOR: u32 = 10;
/// A log is accused once it has been late for this long, and with this many batches.
const STREAK_TIME: Duration = Duration::from_millis(800);
const STREAK_BATCHES: u32 = 6;
/// A streak outlasts this much in which the log is not late: a teammate's hiccup must not clear it.
/// Nor must a single batch, however far apart batches are.
const DOUBT_MAX: Duration = Duration::from_millis(200);
/// But it must be late with one batch in this many.
const LATE_SHARE_DIVISOR: u32 = 2;

#[derive(Default)]
pub struct Laggards {
    streaks: BTreeMap<Address, Streak>,
}

#[derive(Default)]
struct Streak {
    since: Instant,
    last_late: Instant,
    was_late: bool,
    late_batches: u32,
    batches: u32,
    /// What its late batches took it, and what they took its team.
    own_time: Duration,
    usual_time: Duration,
}

impl Laggards {
    /// Takes one batch's times, fastest first. Returns a log whose streak has grown too long.
    pub fn observe<'a>(
        &mut self,
        times: &[(&'a Address, Duration)],
        now: Instant,
    ) -> Option<(&'a Address, Harm)> {
        let &[.., (_, usual), (last, slowest)] = times else { return None };
        let is_late = slowest > usual * LATE_FACTOR + LATE_MARGIN;
        for &(log, _) in times.iter().filter(|&&(log, _)| !is_late || log != last) {
            if self.streaks.get_mut(log).is_some_and(|streak| !streak.outlasts_a_good_batch(now)) {
                self.streaks.remove(log);
            }
        }
        if !is_late {
            return None;
        }
        let begun = Streak { since: now, ..Streak::default() };
        let streak = self.streaks.entry(last.clone()).or_insert(begun);
        (streak.last_late, streak.was_late) = (now, true);
        streak.late_batches += 1;
        streak.batches += 1;
        streak.own_time += slowest;
        streak.usual_time += usual;
        if streak.late_batches < STREAK_BATCHES || now - streak.since < STREAK_TIME {
            return None;
        }
        let crawls = streak.own_time > streak.usual_time * CRAWL_FACTOR;
        self.streaks.remove(last);
        Some((last, if crawls { Harm::Crawling } else { Harm::Slowed }))
    }
}

impl Streak {
    fn outlasts_a_good_batch(&mut self, now: Instant) -> bool {
        self.batches += 1;
        let is_brief = std::mem::take(&mut self.was_late) || now - self.last_late <= DOUBT_MAX;
        is_brief && self.batches <= self.late_batches * LATE_SHARE_DIVISOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many batches, 10 ms apart, a log that is late as `pattern` says is accused.
    fn accused_after(pattern: &str) -> Option<usize> {
        let (logs, mut laggards) = (["a", "b", "c"].map(Address::new), Laggards::default());
        (0..1000).zip(pattern.chars().cycle()).position(|(batch, mark)| {
            let millis = [1, 1, if mark == 'L' { 30 } else { 2 }];
            let times: Vec<_> = logs.iter().zip(millis.map(Duration::from_millis)).collect();
            laggards.observe(&times, Instant(Duration::from_millis(10) * batch)).is_some()
        })
    }

    #[test]
    fn a_log_that_is_mostly_late_is_accused_and_one_with_hiccups_is_not() {
        assert_eq!(accused_after("L"), Some(80));
        assert_eq!(accused_after("LLLLLLL..."), Some(80));
        assert_eq!(accused_after("LLLLL......"), None);
    }
}
