//! Longer rounds for a busy client of a busy proxy, so that more requests share each packet.
//!
//! The proxy names an interval, by the commits that it has under way. A client keeps it only as far as its own
//! rounds have company, since a transaction that waits alone saves nobody anything (`journal/stretched-rounds.md`).

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use ledgerline_runtime::Instant;
use parking_lot::Mutex;

/// So rounds lengthen only in a client that begins over 3,300 transactions a second.
const FOR_EACH_TRANSACTION: Duration = Duration::from_micros(300);
/// A shorter interval has too little in it for a thread to linger.
const LINGERS_FROM: Duration = Duration::from_millis(1);
/// Others wait for the holder of a turn, so no thread lingers for this long after one was asked for.
const HURRIED_FOR: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Stretch {
    interval_micros: AtomicU32,
    linger_micros: AtomicU32,
    hurried_until: Mutex<Instant>,
}

impl Stretch {
    /// A round of so many `transactions` has been answered, by a proxy that `named` an interval.
    pub fn on_granted(&self, named: Duration, transactions: u32, now: Instant) {
        let interval = named.min(FOR_EACH_TRANSACTION * transactions);
        let lingers = interval >= LINGERS_FROM && now >= *self.hurried_until.lock();
        let micros = interval.as_micros() as u32;
        self.interval_micros.store(micros, Relaxed);
        self.linger_micros.store(if lingers { micros / 2 } else { 0 }, Relaxed);
    }

    pub fn on_turn_wanted(&self, now: Instant) {
        *self.hurried_until.lock() = now + HURRIED_FOR;
    }

    pub fn interval(&self) -> Duration {
        Duration::from_micros(self.interval_micros.load(Relaxed).into())
    }

    /// How long the thread that serves the connections may let work gather.
    pub fn linger(&self) -> Duration {
        Duration::from_micros(self.linger_micros.load(Relaxed).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_waits_only_with_company_and_lingers_only_without_turns() {
        let (stretch, now) = (Stretch::default(), Instant::default());
        let micros = |named, transactions, at| {
            stretch.on_granted(Duration::from_micros(named), transactions, at);
            [stretch.interval(), stretch.linger()].map(|it| it.as_micros())
        };
        assert_eq!(micros(2000, 1, now), [300, 0]);
        assert_eq!(micros(200, 100, now), [200, 0]);
        assert_eq!(micros(2000, 100, now), [2000, 1000]);
        stretch.on_turn_wanted(now);
        assert_eq!(micros(2000, 100, now), [2000, 0]);
        assert_eq!(micros(2000, 100, now + HURRIED_FOR), [2000, 1000]);
    }
}
