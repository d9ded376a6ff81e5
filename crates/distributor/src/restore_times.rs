//! When restores and imports have been writing. A feed's reader cannot get past one until it has ended, so that
//! time does not count towards the age of its hold.

use std::{ops::Range, time::Duration};

use ledgerline_client::{Leaps, RestoreNotice, Result, Transaction};
use ledgerline_protocol::{KeyRange, Version, tenants::RESTORE_NOTICES};

/// The versions of each restore, in the order in which they began.
#[derive(Default)]
pub struct RestoreTimes(Vec<Range<Version>>);

impl RestoreTimes {
    /// `locked` must be from before the read version, so that a lock which it lacks has left its last notice.
    /// One that a forced recovery has lifted leaves none, and does not count.
    pub async fn read(tx: &Transaction, locked: &[KeyRange]) -> Result<Self> {
        let rows = tx.get_range(RESTORE_NOTICES).await?.rows;
        let (mut open, mut times) = (Vec::<(Version, KeyRange)>::new(), Vec::new());
        for (at, notice) in rows.into_iter().filter_map(RestoreNotice::decode) {
            if notice.is_finished {
                let ended = open.extract_if(.., |(_, range)| range.intersects(&notice.range));
                times.extend(ended.map(|(began, _)| began..at));
            } else {
                open.push((at, notice.range));
            }
        }
        let present = tx.read_version().await?;
        open.retain(|(_, range)| locked.iter().any(|lock| lock.intersects(range)));
        times.extend(open.into_iter().map(|(began, _)| began..present));
        times.sort_by_key(|it| it.start);
        Ok(Self(times))
    }

    /// For how long after `version` some restore was writing.
    pub fn since(&self, mut version: Version, leaps: &Leaps) -> Duration {
        let mut total = Duration::ZERO;
        for Range { start, end } in &self.0 {
            if *end > version {
                total += leaps.time_between(version.max(*start), *end);
                version = *end;
            }
        }
        total
    }
}
