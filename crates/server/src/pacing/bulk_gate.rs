//! Stops bulky commits while the cluster is far behind.
//!
//! The [rate limiter](super::rate_limiter) counts transactions, and always lets a few start. A few bulky ones can be more
//! than storage takes, which then falls further and further behind, and serves no reads. So a serious backlog closes
//! this gate, and it stays closed until reads are served again. After some seconds a trickle passes, since the backlog
//! may have another cause, and last.
//!
//! Commits of middling size are left to the rate limiter while that can slow them. Then they too get a trickle.

use std::time::Duration;

use ledgerline_protocol::messages::control::{Admission, Space};
use ledgerline_runtime::Instant;

use super::rate_limiter::BACKLOG_WANTED;

/// Storage that is a little over a second behind. Rate limiters keep far below this, if they can.
const BACKLOG_SERIOUS: Duration = Duration::from_millis(250);
/// From so much work a commit is bulky, or of middling size.
const WORK_MIN: usize = 64 << 10;
const MIDDLING_WORK_MIN: usize = 4 << 10;
/// So much of the trickle of middling commits may pass at once.
const MIDDLING_BURST: Duration = Duration::from_millis(250);
/// Storage gets this long to catch up with no trickle.
const SHUT_FIRST: Duration = Duration::from_secs(4);
/// What passes the closed gates of all proxies together, unless one would stay shut for longer than the limit.
const WORK_PER_SECOND: f64 = 1e6;
const SHUT_MAX: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct BulkGate {
    is_closed: bool,
    /// While it is closed, nothing passes before this.
    next: Instant,
    /// When the trickle will have made up for the middling commits that have passed.
    middling_paid: Instant,
}

impl BulkGate {
    /// Call it for every commit, at one of `proxies`.
    pub fn admits(
        &mut self,
        work: usize,
        &Admission { backlog, space, .. }: &Admission,
        proxies: usize,
        now: Instant,
    ) -> bool {
        // Short of space only clears commit, and they must not wait for a trickle that writers take in vain.
        if backlog <= BACKLOG_WANTED || space > Space::Enough {
            self.is_closed = false;
        } else if backlog > BACKLOG_SERIOUS && !self.is_closed {
            (self.is_closed, self.next) = (true, now + SHUT_FIRST);
        }
        if work < WORK_MIN {
            return true;
        } else if self.is_closed && now < self.next {
            return false;
        }
        self.next = now + trickle_time(work, proxies);
        true
    }

    /// Call it too, while the rate limiter can slow transactions no further.
    pub fn admits_middling(&mut self, work: usize, proxies: usize, now: Instant) -> bool {
        if !self.is_closed || !(MIDDLING_WORK_MIN..WORK_MIN).contains(&work) {
            return true;
        } else if self.middling_paid > now + MIDDLING_BURST {
            return false;
        }
        self.middling_paid = self.middling_paid.max(now) + trickle_time(work, proxies);
        true
    }
}

fn trickle_time(work: usize, proxies: usize) -> Duration {
    Duration::from_secs_f64((work * proxies) as f64 / WORK_PER_SECOND).min(SHUT_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lasting_backlog_stops_no_small_commit_and_no_large_one_for_ever() {
        let (mut gate, start) = (BulkGate::default(), Instant::default());
        let mut admits = |work, backlog_millis, seconds| {
            let now = start + Duration::from_secs(seconds);
            let backlog = Duration::from_millis(backlog_millis);
            gate.admits(work, &Admission { backlog, ..Admission::default() }, 6, now)
        };
        assert!(admits(10 << 20, 200, 0) && admits(10 << 20, 200, 0));
        assert!(!admits(10 << 20, 300, 1) && admits(1000, 300, 1));
        assert!(!admits(10 << 20, 200, 4), "it opened before reads are served");
        assert!(admits(10 << 20, 5000, 8) && !admits(10 << 20, 5000, 9));
        assert!(admits(10 << 20, 0, 9) && admits(10 << 20, 200, 9));
    }

    #[test]
    fn middling_commits_trickle_through_a_closed_gate_and_small_ones_all_pass() {
        let passed_in_ten_seconds = |work, backlog_millis| {
            let backlog = Duration::from_millis(backlog_millis);
            let (mut gate, admission) =
                (BulkGate::default(), Admission { backlog, ..Admission::default() });
            let times = (0..500).map(|step| Instant(Duration::from_millis(20 * step)));
            let passes = |&now: &_| {
                gate.admits(work, &admission, 2, now) && gate.admits_middling(work, 2, now)
            };
            times.filter(passes).count()
        };
        assert_eq!(passed_in_ten_seconds(50_000, 200), 500);
        assert_eq!(passed_in_ten_seconds(50_000, 300), 103);
        assert_eq!(passed_in_ten_seconds(4000, 300), 500);
    }

    #[test]
    fn large_clears_pass_while_a_disk_is_full() {
        let full = Admission {
            backlog: Duration::from_secs(1),
            is_crowded: true,
            space: Space::Low,
            is_saving_room: false,
        };
        assert!(BulkGate::default().admits(10 << 20, &full, 6, Instant::default()));
    }
}
