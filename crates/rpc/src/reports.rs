//! What one client has reported of its transactions.

use std::{collections::VecDeque, time::Duration};

use ledgerline_protocol::{
    tag::Tag,
    tally::{Tallies, Tally, Told, add_under},
};
use ledgerline_runtime::Instant;

const LATELY: Duration = Duration::from_secs(60);
const PERIOD: Duration = Duration::from_secs(10);

/// It has a bounded number of tags, for at most seven periods.
#[derive(Default)]
pub struct Reports {
    ever: Tallies,
    /// Each with its beginning, oldest first.
    periods: VecDeque<(Instant, Tallies)>,
}

impl Reports {
    pub fn add(&mut self, now: Instant, report: &Tallies) {
        self.periods.retain(|(began, _)| now - *began < LATELY);
        if self.periods.back().is_none_or(|(began, _)| now - *began >= PERIOD) {
            self.periods.push_back((now, Tallies::new()));
        }
        let (_, period) = self.periods.back_mut().expect("one has begun");
        for (&tag, tally) in report {
            add_under(period, add_under(&mut self.ever, tag, tally), tally);
        }
    }

    pub fn told(&self, now: Instant) -> impl Iterator<Item = (Option<Tag>, Told)> {
        self.ever.iter().map(move |(&tag, &ever)| {
            let (periods, mut lately) = (self.periods.iter(), Tally::default());
            let periods = periods.filter(|(began, _)| now - *began < LATELY);
            periods.filter_map(|(_, all)| all.get(&tag)).for_each(|it| lately.add(it));
            (tag, Told { ever, lately })
        })
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::tally::TAGS_MAX;

    use super::*;

    #[test]
    fn any_reports_take_bounded_room_and_are_recent_for_a_minute() {
        let (mut reports, at) =
            (Reports::default(), |seconds| Instant(Duration::from_secs(seconds)));
        let tally = Tally { attempts: 1, slow: u64::MAX, ..Tally::default() };
        for second in 0..1000u64 {
            let tags = [Tag::new("steady"), Tag::new(second.to_string())];
            reports.add(at(second), &tags.map(|tag| (Some(tag), tally)).into());
        }
        assert_eq!((reports.ever.len(), reports.periods.len()), (TAGS_MAX + 1, 6));
        let steady = |now| reports.told(at(now)).find(|it| it.0 == Some(Tag::new("steady")));
        let Told { ever, lately } = steady(999).unwrap().1;
        assert_eq!((ever.attempts, ever.slow, lately.attempts), (1000, u64::MAX, 60));
        assert_eq!(steady(1060).unwrap().1.lately, Tally::default());
        assert_eq!(reports.told(at(999)).map(|it| it.1.ever.attempts).sum::<u64>(), 2000);
    }
}
