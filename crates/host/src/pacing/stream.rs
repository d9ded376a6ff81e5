//! How often a log sends each subscriber its news.
//!
//! Every storage server must hear of every batch, if only that it has nothing for it. A message for each
//! would make a log's work the product of the rounds and the servers. So in a large cluster one message
//! carries the batches of an *interval*, which grows with the servers so that a log's messages do not.
//! Commits never wait for this. A read of a newer version than its server has heard of does.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    time::Duration,
};

use ledgerline_protocol::{RangeList, Version};

use super::rounds::under_load;

/// Each of a team's four logs then sends at most 25,000 messages a second, a third of a core's worth.
const FOR_EACH_SERVER: Duration = Duration::from_micros(10);
/// At full load they send a sixth of that. With fewer servers than this, rounds are further apart anyway.
const FOR_EACH_UNDER_LOAD: Duration = Duration::from_micros(50);
const SERVERS_MANY: usize = 50;
/// A message takes about a quarter of this at both of its ends, from cores that nodes may share.
const CORE_TIME_FOR_EACH_MESSAGE: Duration = Duration::from_micros(200);
/// Intervals are rounded down to a multiple of this, so a quiet cluster of under 100 servers has none.
const STEP: Duration = Duration::from_millis(1);
const INTERVAL_MAX: Duration = Duration::from_millis(100);

/// For so many storage servers and teams of logs, with so many cores in all, if that is known.
pub fn interval(servers: usize, teams: usize, cores: Option<u32>, load_percent: u8) -> Duration {
    let of_all = CORE_TIME_FOR_EACH_MESSAGE * (servers * teams) as u32;
    let is_shared = |&cores: &u32| servers > 4 * cores as usize;
    let for_cores = cores.filter(is_shared).map(|cores| of_all / cores.max(1));
    let for_load = (servers >= SERVERS_MANY).then(|| under_load(FOR_EACH_UNDER_LOAD, load_percent));
    let least = ((FOR_EACH_SERVER + for_load.unwrap_or_default()) * servers as u32)
        .max(for_cores.unwrap_or_default());
    INTERVAL_MAX.min(STEP * least.div_duration_f32(STEP) as u32)
}

/// How long after a version is given out nearly all servers have it. Logs hear of it a `round` later, and a busy one
/// may take three times as long over each step.
pub fn lag(interval: Duration, round: Duration) -> Duration {
    if interval.is_zero() { Duration::ZERO } else { 3 * (interval + round) }
}

/// A number that every log derives alike for one subscriber, and that spreads subscribers over the interval.
pub fn phase(ranges: &RangeList) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(ranges)
}

/// How long to wait after sending a subscriber the batches up to `version`.
///
/// Versions keep time, so all teams send to one subscriber at about the same moment, and it can use what
/// they send at once.
pub fn pause(interval: Duration, version: Version, phase: u64) -> Duration {
    let micros = interval.as_micros() as u64;
    let Some(passed) = version.0.wrapping_add(phase).checked_rem(micros) else { return interval };
    // The watermark moves in steps, so a message that was on time may seem a little early.
    let was_early = passed > micros / 2;
    interval * (1 + u32::from(was_early)) - Duration::from_micros(passed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_logs_messages_do_not_grow_with_the_servers() {
        for servers in [300, 1000, 5000] {
            let interval = interval(servers, 1, None, 0);
            let messages_in_a_second = |phase: u64| {
                let next = |now: &u64| {
                    let watermark = Version(now / 700 * 700);
                    Some(now + pause(interval, watermark, phase * 7919).as_micros() as u64)
                };
                std::iter::successors(Some(0), next).take_while(|&now| now < 1_000_000).count()
            };
            let messages: usize = (0..servers as u64 / 4).map(messages_in_a_second).sum();
            assert!((24_000..27_000).contains(&messages), "{messages} with {servers} servers");
        }
        assert_eq!(pause(interval(99, 4, Some(99), 0), Version(5), 7), Duration::ZERO);
    }
}
