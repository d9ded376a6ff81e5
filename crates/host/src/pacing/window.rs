//! Bounds the transactions in flight at a proxy, from their admission to their commits' answers.
//!
//! The *window* is as many as the cluster ends in the latency that is wanted, as in FAST TCP (Wei and others, 2006). Below
//! the cluster's capacity they take less than that, so the window stays ahead of the load. Beyond it, one is let in for
//! each that ends. So nothing has to know the capacity, and no late report can let a queue grow.
//!
//! A proxy does not see a transaction that ends without a commit. It takes one for ended once others have overtaken it.

use std::{collections::VecDeque, time::Duration};

use ledgerline_runtime::Instant;

use super::{
    latency::{Latency, Reading},
    limit::weight,
};

/// The latency that is wanted is twice the usual one and this, times the root of the number of proxies: a wider
/// pipeline has more machines whose hiccups a commit can meet.
const QUEUEING_WANTED: Duration = Duration::from_millis(40);
/// For work that gets only spare capacity it is twice the usual one and this.
const QUEUEING_UNFELT: Duration = Duration::from_millis(2);
/// Unless a queue stands, the window grows to suit at least so many transactions a second, whatever the load. That is
/// about what a proxy can do, so a sudden load finds it open.
const RATE_PRESUMED: f64 = 25_000.0;
/// The time constant of that growth.
const OPENING: Duration = Duration::from_secs(1);
/// Transactions that begin together reach each role together, and leave the others idle. So room in the window is given out at
/// no more than this many times the rate that suits it.
const PACE: f64 = 1.25;
/// Even twice so many transactions make no queue. What they take is the usual latency.
const SIZE_MIN: f64 = 16.0;

#[derive(Default)]
pub struct Window {
    pub latency: Latency,
    /// The transactions whose commits have not come, with when they were let in, oldest first.
    reading: VecDeque<(Instant, u32)>,
    reading_count: u32,
    /// For how long one of those counts.
    reading_time: Duration,
    /// How many have ended since the last step, and in a second.
    ended: u32,
    throughput: f64,
    /// How many times the throughput may be let in, if a queue stands.
    pub pace: Option<f64>,
    /// For ordinary work, and for spare capacity. Before the first step they are zero.
    pub sizes: [f64; 2],
}

impl Window {
    pub fn on_begun(&mut self, transactions: u32, now: Instant) {
        self.reading.push_back((now, transactions));
        self.reading_count += transactions;
    }

    pub fn on_commit(&mut self) {
        if let Some((_, count)) = self.reading.front_mut() {
            (*count, self.reading_count) = (*count - 1, self.reading_count - 1);
        }
        self.reading.pop_front_if(|(_, count)| *count == 0);
    }

    pub fn on_ended(&mut self) {
        self.ended += 1;
    }

    /// `committing` is how many commits are under way.
    pub fn in_flight(&mut self, committing: usize, now: Instant) -> f64 {
        let time = self.reading_time;
        while let Some((_, count)) = self.reading.pop_front_if(|(began, _)| now - *began > time) {
            (self.reading_count, self.ended) = (self.reading_count - count, self.ended + count);
        }
        f64::from(self.reading_count) + committing as f64
    }

    /// Only while some part of the cluster `is_crowded` is a long latency taken for a queue. Returns the present reading.
    pub fn steer(
        &mut self,
        elapsed: Duration,
        is_crowded: bool,
        is_spare_used: bool,
        proxies: usize,
        now: Instant,
    ) -> Option<Reading> {
        let [size, _] = self.sizes;
        let reading = self.latency.read(now);
        let Reading { age, commit_time } = reading.unwrap_or_default();
        let usual = self.latency.usual();
        let wanted = 2 * usual + QUEUEING_WANTED.mul_f64((proxies as f64).sqrt());
        let ended = f64::from(std::mem::take(&mut self.ended)) / elapsed.as_secs_f64();
        self.throughput += (ended - self.throughput) * weight(elapsed, 2 * wanted);
        let [needed, spare] =
            [wanted, 2 * usual + QUEUEING_UNFELT].map(|it| self.throughput * it.as_secs_f64());
        let presumed = RATE_PRESUMED * wanted.as_secs_f64();
        let least = match is_crowded && age + commit_time > wanted {
            _ if size == 0.0 => presumed,
            // Gradually, since it may be a hiccup.
            true => size + (needed - size) * weight(elapsed, 4 * wanted),
            false => presumed.min(size * (1.0 + elapsed.div_duration_f64(OPENING))),
        };
        self.sizes = [needed.max(least).max(SIZE_MIN), spare.max(SIZE_MIN / 4.0)];
        self.pace = (is_crowded && age + commit_time > wanted / 2)
            .then(|| PACE * self.sizes[0] / needed.max(1.0));
        // With time to spare everywhere, old read versions are those of slow applications.
        self.reading_time = commit_time * 2 + if is_crowded { age } else { age.min(wanted / 2) };
        let is_calm = !is_crowded && !is_spare_used && self.sizes[0] >= presumed;
        if let Some(reading) = reading {
            self.latency.learn(reading, elapsed, is_calm || size < 2.0 * SIZE_MIN);
        }
        reading
    }
}

#[cfg(test)]
mod tests {
    use super::{super::limit::STEP, *};

    const TICK: Duration = Duration::from_millis(1);

    /// One proxy's part of a cluster that is always reported as crowded: a queue, and then a delay. Rates are for a tick.
    #[derive(Default)]
    struct Plant {
        window: Window,
        proxies: usize,
        now: Instant,
        waiting: u32,
        /// When each was let in.
        queue: VecDeque<Instant>,
        /// And when it ends.
        delayed: VecDeque<(Instant, Instant)>,
    }

    #[derive(Debug, Default)]
    struct Figures {
        rate: f64,
        waiting_max: u32,
        latency_last: Duration,
    }

    impl Plant {
        fn run(&mut self, ticks: u32, offered: u32, capacity: usize, delay: u32) -> Figures {
            let mut figures = Figures::default();
            for _ in 0..ticks {
                self.now = self.now + TICK;
                let Self { window, now, queue, delayed, .. } = self;
                if now.0.as_millis() % STEP.as_millis() == 0 {
                    window.steer(STEP, true, false, self.proxies, *now);
                }
                let served = queue.drain(..capacity.min(queue.len()));
                delayed.extend(served.map(|began| (began, *now + delay * TICK)));
                while let Some((began, _)) = delayed.pop_front_if(|(_, end)| end <= now) {
                    window.on_ended();
                    window.latency.on_answer(*now - began);
                    figures.rate += 1.0 / f64::from(ticks);
                    figures.latency_last = *now - began;
                }
                self.waiting += offered;
                let room = window.sizes[0] - window.in_flight(queue.len() + delayed.len(), *now);
                let admitted = self.waiting.min(room.ceil() as u32);
                queue.extend((0..admitted).map(|_| *now));
                self.waiting -= admitted;
                figures.waiting_max = figures.waiting_max.max(self.waiting);
            }
            figures
        }

        fn idle(proxies: usize, delay: u32) -> Self {
            let mut plant = Self { proxies, ..Self::default() };
            plant.run(100, 0, 10, delay);
            plant.run(10_000, 1, 10, delay);
            plant
        }
    }

    #[test]
    fn an_overload_gets_the_capacity_with_a_short_queue() {
        for (proxies, delay, latency_max) in [(1, 2, 60), (24, 120, 500)] {
            for offered in [11, 20, 100] {
                let mut plant = Plant::idle(proxies, delay);
                plant.run(3000, offered, 10, delay);
                let figures = plant.run(10_000, offered, 10, delay);
                assert!(figures.rate > 9.9, "{figures:?}");
                assert!(figures.latency_last < latency_max * TICK, "{figures:?}");
            }
        }
    }

    /// As on virtual machines, whose latency grows fourfold with the load long before anything is full.
    #[test]
    fn a_wide_pipeline_takes_a_sudden_load_whole_and_catches_up_after_a_slow_second() {
        let mut plant = Plant::idle(24, 30);
        for delay in [130, 60, 180, 100] {
            assert_eq!(plant.run(1000, 10, 12, delay).waiting_max, 0);
        }
        assert!(plant.run(1000, 10, 6, 130).rate > 5.5);
        assert!(plant.run(2000, 10, 12, 130).rate > 11.0);
        plant.run(1000, 10, 12, 130);
        assert_eq!(plant.run(1000, 10, 12, 130).waiting_max, 0);
    }

    #[test]
    fn a_latency_that_no_smaller_window_shortens_becomes_usual() {
        let mut plant = Plant::idle(1, 2);
        plant.run(15_000, 5, 10, 150);
        assert!(plant.run(1000, 5, 10, 150).rate >= 5.0);
    }

    #[test]
    fn transactions_that_never_commit_soon_count_as_ended() {
        let Plant { mut window, now, .. } = Plant::idle(1, 2);
        window.on_begun(100, now);
        window.on_commit();
        assert_eq!([0, 10].map(|ticks| window.in_flight(1, now + ticks * TICK)), [100.0, 1.0]);
    }
}
