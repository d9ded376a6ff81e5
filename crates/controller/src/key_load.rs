//! Where in the key space the resolvers' work has lately been.
//!
//! One second's reports are a poor guide. After a stall, or as a load begins or ends, a few clients have most of that
//! second's commits. Ranges that were cut to fit would overload a resolver, and bring the next stall.

use std::time::Duration;

use ledgerline_protocol::{Key, SYSTEM_BEGIN, status::ResolverReport};
use ledgerline_runtime::Instant;

/// Work counts half after this long. So a load that begins counts at once, and one that has ended is remembered
/// until another outweighs it.
const HALF_LIFE: Duration = Duration::from_secs(4);
/// At twice as many, neighbours are merged.
const SAMPLES: usize = 1024;
/// Resolvers report once a second, each at its own time. So when a report has this many times the work that was known,
/// the others' are yet to come, and their first ones cover unequal parts of the new load.
const SURGE: f64 = 3.0;
const SETTLING: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct KeyLoad {
    /// In order, each with the work that it stands for.
    samples: Vec<(Key, f64)>,
    as_of: Instant,
    settled_at: Instant,
}

impl KeyLoad {
    pub fn add(&mut self, report: &ResolverReport, now: Instant) {
        // The cluster's own transactions are few, but all that an idle one has.
        let keys = report.quantiles.iter().filter(|key| &key[..] < SYSTEM_BEGIN);
        if report.ranges_per_second == 0 || keys.clone().next().is_none() {
            return;
        }
        let age = now - std::mem::replace(&mut self.as_of, now);
        let fading = 0.5f64.powf(age.div_duration_f64(HALF_LIFE));
        self.samples.iter_mut().for_each(|(_, weight)| *weight *= fading);
        if report.ranges_per_second as f64 > SURGE * self.total() {
            self.settled_at = now + SETTLING;
        }
        let weight = report.ranges_per_second as f64 / report.quantiles.len() as f64;
        self.samples.extend(keys.map(|key| (key.clone(), weight)));
        self.samples.sort_by(|a, b| a.0.cmp(&b.0));
        if self.samples.len() >= 2 * SAMPLES {
            let merged_max = 2.0 * self.total() / SAMPLES as f64;
            self.samples.dedup_by(|next, kept| {
                let fits = kept.0 == next.0 || kept.1 + next.1 <= merged_max;
                kept.1 += if fits { next.1 } else { 0.0 };
                fits
            });
        }
    }

    /// Whether every resolver has had time to report the present load.
    pub fn is_settled(&self, now: Instant) -> bool {
        now >= self.settled_at
    }

    fn total(&self) -> f64 {
        self.samples.iter().map(|(_, weight)| weight).sum()
    }

    /// The first keys of `count` ranges with about equal work. `None` if too few keys are known.
    pub fn cut(&self, count: usize) -> Option<Vec<Key>> {
        let (total, mut begins, mut passed) = (self.total(), vec![Key::new()], 0.0);
        for (key, weight) in &self.samples {
            let due = passed + weight / 2.0 >= total * begins.len() as f64 / count as f64;
            if due && begins.len() < count && Some(key) > begins.last() {
                begins.push(key.clone());
            }
            passed += weight;
        }
        (begins.len() == count).then_some(begins)
    }

    /// Each range's part of the work, given their first keys.
    pub fn shares(&self, begins: &[Key]) -> Vec<f32> {
        let (total, mut shares) = (self.total(), vec![0.0; begins.len()]);
        for (key, weight) in &self.samples {
            let place = begins.partition_point(|begin| begin <= key).saturating_sub(1);
            shares[place] += (weight / total) as f32;
        }
        shares
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn report(keys: Range<u32>, ranges_per_second: u64, second: u64) -> ResolverReport {
        let key = |n: u32| keys.start + (keys.end - keys.start) * n / 16 + second as u32 % 7;
        let quantiles = (1..16).map(|n| key(n).to_be_bytes().to_vec().into()).collect();
        ResolverReport { ranges_per_second, quantiles, ..ResolverReport::default() }
    }

    fn heaviest(load: &KeyLoad, begins: &[Key]) -> f32 {
        load.shares(begins).into_iter().fold(0.0, f32::max) * begins.len() as f32
    }

    #[test]
    fn an_even_load_that_begins_never_looks_uneven_once_it_is_settled() {
        let (mut load, begins) = (KeyLoad::default(), (0..12u32).map(|part| part * 1000));
        let begins = Vec::from_iter(begins.map(|key| Key::from(key.to_be_bytes().to_vec())));
        let mut looks = Vec::new();
        for twelfths in 1..=72 {
            let (part, now) = (twelfths % 12, Instant(Duration::from_secs(twelfths.into()) / 12));
            let rate = 10_000 * u64::from(twelfths.min(12));
            load.add(&report(part * 1000..(part + 1) * 1000, rate, 0), now);
            looks.push((load.is_settled(now), heaviest(&load, &begins) < 1.3));
        }
        assert_eq!((looks[0], looks[71]), ((false, false), (true, true)));
        assert!(!looks.contains(&(true, false)));
    }

    #[test]
    fn a_straggler_or_a_pause_does_not_unsettle_the_ranges_and_a_new_load_does() {
        let (mut load, at) = (KeyLoad::default(), |second| Instant(Duration::from_secs(second)));
        for (second, part) in (0..60).flat_map(|second| (0..12).map(move |part| (second, part))) {
            load.add(&report(part * 1000..(part + 1) * 1000, 100_000, second), at(second));
        }
        assert!(load.samples.len() < 2 * SAMPLES);
        let even = load.cut(12).unwrap();
        assert!(heaviest(&load, &even) < 1.1);
        load.add(&report(0..300, 200_000, 60), at(60));
        assert!(heaviest(&load, &even) < 1.4);

        load.add(&report(0..300, 200_000, 180), at(180));
        assert!(heaviest(&load, &even) > 11.0);
        assert!(heaviest(&load, &load.cut(12).unwrap()) < 1.7);
    }
}
