use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use parking_lot::Mutex;

/// A stream of seeded randomness. Clones share the stream.
#[derive(Clone)]
pub struct SimRng(Arc<Mutex<fastrand::Rng>>);

impl SimRng {
    pub fn new(seed: u64) -> Self {
        // Hashed, so that neighbouring seeds have nothing in common.
        let seed = ledgerline_protocol::codec::checksum(&seed.to_le_bytes());
        Self(Arc::new(Mutex::new(fastrand::Rng::with_seed(seed))))
    }

    /// A stream of its own, so that what one part draws does not shift what another gets.
    pub fn fork(&self) -> Self {
        Self::new(self.u64())
    }

    /// A random number that takes nothing from the stream.
    pub fn peek(&self) -> u64 {
        Self::new(self.0.lock().get_seed()).u64()
    }

    pub fn u64(&self) -> u64 {
        self.0.lock().u64(..)
    }

    pub fn below(&self, bound: usize) -> usize {
        self.0.lock().u64(..bound as u64) as usize
    }

    pub fn within(&self, range: RangeInclusive<usize>) -> usize {
        range.start() + self.below(range.end() - range.start() + 1)
    }

    pub fn fraction(&self) -> f64 {
        self.0.lock().f64()
    }

    pub fn chance(&self, probability: f64) -> bool {
        probability > 0.0 && self.fraction() < probability
    }

    /// Each order of magnitude between the bounds is as likely as any other.
    pub fn magnitude(&self, low: f64, high: f64) -> f64 {
        low * (high / low).powf(self.fraction())
    }

    /// Spread like [`Self::magnitude`].
    pub fn millis(&self, low: f64, high: f64) -> Duration {
        Duration::from_secs_f64(self.magnitude(low, high) / 1e3)
    }

    pub fn pick<T: Clone>(&self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    pub fn pick_any<T>(&self, options: impl IntoIterator<Item = T>) -> Option<T> {
        self.sample(options, 1).pop()
    }

    pub fn pick_weighted<T: Clone>(&self, options: &[(T, usize)]) -> T {
        let mut left = self.below(options.iter().map(|(_, weight)| weight).sum());
        for (option, weight) in options {
            match left.checked_sub(*weight) {
                Some(rest) => left = rest,
                None => return option.clone(),
            }
        }
        unreachable!("the draw is below the total weight")
    }

    /// Up to `count` of the options, in random order.
    pub fn sample<T>(&self, options: impl IntoIterator<Item = T>, count: usize) -> Vec<T> {
        let mut options: Vec<T> = options.into_iter().collect();
        self.0.lock().shuffle(&mut options);
        options.truncate(count);
        options
    }

    pub fn bytes(&self, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        self.0.lock().fill(&mut bytes);
        bytes
    }
}

/// How long something takes: about `typical`, and now and then far longer.
#[derive(Clone, Copy, Debug)]
pub struct Latency {
    pub typical: Duration,
    pub spike_chance: f64,
    pub spike_max: Duration,
}

impl Latency {
    pub const fn steady(typical: Duration) -> Self {
        Self { typical, spike_chance: 0.0, spike_max: Duration::ZERO }
    }

    pub fn draw(&self, rng: &SimRng) -> Duration {
        let scale = |duration: Duration, by: f64| {
            Duration::from_nanos((duration.as_nanos() as u64 as f64 * by) as u64)
        };
        let usual = scale(self.typical, 0.5 + rng.fraction());
        if rng.chance(self.spike_chance) {
            return usual + scale(self.spike_max, rng.fraction().powi(3));
        }
        usual
    }
}
