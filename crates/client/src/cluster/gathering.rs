//! Reads that wait a moment for others to the same server, so that they share a packet each way.
//!
//! A packet costs both ends more than the reads in it, and in a large cluster one round's transactions nearly all
//! have different servers. So a busy client lets a transaction's *first* reads wait, for time that they mostly have
//! to spare. An early read's rows are of no use until its read version comes. Any other is at a version that storage
//! may have yet to apply. Later reads never wait, and take along those that do (`journal/fewer-messages.md`).

use std::{sync::Arc, time::Duration};

use ledgerline_runtime::{Instant, probe};

use super::server::Server;

/// Less is not worth a timer, which rings on whole milliseconds.
const PATIENCE_MIN: Duration = Duration::from_millis(1);
const PATIENCE_MAX: Duration = Duration::from_millis(8);
/// So many fill a few packets.
const GROUP_READS_MAX: usize = 64;

/// How long a transaction's first read may wait, given how long read versions and its server's answers take.
pub(super) fn patience(is_early: bool, version: Duration, answer: Duration) -> Option<Duration> {
    let spare = match is_early {
        true => version.saturating_sub(answer + answer / 4),
        false => (version / 4).min(answer / 2),
    };
    (spare >= PATIENCE_MIN).then_some(spare.min(PATIENCE_MAX))
}

/// The reads of one kind that wait.
pub(super) struct Gathering<T>(Vec<Group<T>>);

struct Group<T> {
    server: Arc<Server>,
    due: Instant,
    /// Oldest first.
    reads: Vec<T>,
}

impl<T> Gathering<T> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn add(&mut self, server: Arc<Server>, due: Instant, read: T) {
        probe("client: a read waited for company");
        match self.0.iter_mut().find(|group| Arc::ptr_eq(&group.server, &server)) {
            Some(group) => {
                group.due = group.due.min(due);
                group.reads.push(read);
            }
            None => self.0.push(Group { server, due, reads: vec![read] }),
        }
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.0.iter().map(|group| group.due).min()
    }

    /// Takes out the reads for each server that is due, has been sent something else, or whose oldest `is_late`.
    pub fn take_due(&mut self, now: Instant, is_late: impl Fn(&T) -> bool) -> Vec<T> {
        let is_due = |Group { server, due, reads }: &mut Group<T>| {
            *due <= now
                || !server.is_gathering()
                || reads.len() >= GROUP_READS_MAX
                || is_late(&reads[0])
        };
        self.0.extract_if(.., is_due).flat_map(|group| group.reads).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_waits_only_for_time_that_it_has_to_spare() {
        let millis = |is_early, version, answer| {
            let [version, answer] = [version, answer].map(Duration::from_millis);
            patience(is_early, version, answer).map(|it| it.as_millis())
        };
        assert_eq!([true, false].map(|is_early| millis(is_early, 2, 1)), [None, None]);
        assert_eq!([true, false].map(|is_early| millis(is_early, 12, 4)), [Some(7), Some(2)]);
        assert_eq!([true, false].map(|is_early| millis(is_early, 12, 12)), [None, Some(3)]);
        // Read versions are being held back, and storage is quick.
        assert_eq!([true, false].map(|is_early| millis(is_early, 200, 1)), [Some(8), None]);
    }
}
