//! The keys that were left half written, at each version of a backup.
//!
//! Only notices among the system keys tell of them, and a backup has none of those. So its manifest lists
//! the ranges, as an export does, and a restore writes their notices under the keys that it fills.

use ledgerline_client::RestoreNotice;
use ledgerline_protocol::{KeyRange, Version};

use crate::manifest::{HalfWritten, Manifest};

impl Manifest {
    /// Forgets what it knew of the versions from `first` on, and works that out from all of the cluster's `notices`.
    pub fn list_half_written(&mut self, first: Version, notices: &[(Version, RestoreNotice)]) {
        self.half_written.retain(|it| it.from < first);
        let ends = notices.iter().filter(|(at, notice)| *at > first && notice.is_finished);
        for from in [first].into_iter().chain(ends.map(|it| it.0)) {
            let mut ranges = RestoreNotice::half_written_by(notices, from);
            ranges.dedup_by(|(next, next_through), (range, through)| {
                let goes_on = range.end == next.begin && through == next_through;
                goes_on.then(|| range.end = next.end.clone()).is_some()
            });
            if ranges != self.listed_at(from) {
                self.half_written.push(HalfWritten { from, ranges });
            }
        }
    }

    fn listed_at(&self, version: Version) -> &[(KeyRange, Version)] {
        self.half_written.iter().rfind(|it| it.from <= version).map_or(&[], |it| &it.ranges)
    }

    /// The parts of `range` that a restore of `version` leaves half written, each with the last version whose rows may
    /// be incomplete.
    pub(crate) fn half_written_at(
        &self,
        range: &KeyRange,
        version: Version,
    ) -> Vec<(KeyRange, Version)> {
        let mut parts = Vec::new();
        for (piece, as_of) in self.pieces_at(range, version) {
            for (range, through) in self.listed_at(as_of) {
                // A notice with the restore's own version would pass for its first.
                parts.extend(
                    range.intersection(&piece).map(|it| (it, version.minus(1).min(*through))),
                );
            }
        }
        parts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_half_written_from_when_that_is_given_up_until_they_are_filled_anew() {
        let (all, part) = (KeyRange::new("a", "z"), KeyRange::new("a", "m"));
        let import = |range: &KeyRange, is_finished| RestoreNotice {
            version: Version(3),
            is_finished,
            ..RestoreNotice::abandoned(range.clone())
        };
        let notices = [
            (10, import(&all, false)),
            (20, RestoreNotice::abandoned(all.clone())),
            (30, import(&part, false)),
            (40, import(&part, true)),
        ];
        let notices = notices.map(|(at, notice)| (Version(at), notice));
        let mut manifest = Manifest::default();
        notices.iter().for_each(|(at, notice)| manifest.add_notice(*at, notice));
        for first in [5, 15, 15, 35] {
            manifest.list_half_written(Version(first), &notices);
        }
        let at = |manifest: &Manifest, version| manifest.half_written_at(&all, Version(version));
        let [lower, upper] = [part, KeyRange::new("m", "z")].map(|it| (it, Version(19)));
        assert_eq!(at(&manifest, 19), [], "the lock hides the import");
        assert_eq!(at(&manifest, 25), [(all.clone(), Version(19))]);
        manifest.expire_below(Version(25));
        assert_eq!(at(&manifest, 39), [lower, upper.clone()]);
        assert_eq!(at(&manifest, 40), [upper]);
    }
}
