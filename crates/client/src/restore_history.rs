//! The restores that a client has heard of, and what they mean for a range. `restores` says how it hears.

use std::collections::BTreeSet;

use ledgerline_protocol::{Gap, Key, KeyRange, Version};
use parking_lot::Mutex;

const GAP_PREFIX: &[u8] = b"\xff/gap/";

/// What restores have done to a range since some version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuity {
    /// The range has come from what it held at that version by ordinary commits.
    Unbroken,
    /// A restore has put the range back to that version or a later one.
    Restored,
    /// That version is not in the range's history: a restore has undone it, it lies in a [`Gap`],
    /// or the cluster has not reached it.
    Rewound,
    /// A restore of the range has begun and not ended, so the range holds a mixture of versions.
    Restoring,
    /// A restore, an import or a write-off has left such a mixture for good.
    Abandoned,
}

/// What a restore tells clients.
#[derive(Clone, Debug)]
pub struct RestoreNotice {
    pub range: KeyRange,
    /// The version to which the range is put back.
    pub version: Version,
    pub is_finished: bool,
    /// The rows are another cluster's, so earlier notices say nothing of them.
    pub is_foreign: bool,
}

impl RestoreNotice {
    /// Says that `range` holds what it held at no version.
    pub fn abandoned(range: KeyRange) -> Self {
        Self { range, version: Version(0), is_finished: true, is_foreign: true }
    }

    /// Says that the source of an import or a restore had left `range` half written, up to its version `through`. It is
    /// written just before the last notice.
    pub fn half_written_at_source(range: KeyRange, through: Version) -> Self {
        Self { range, version: through, is_finished: false, is_foreign: false }
    }

    /// Among an import's notices, this tells [those of its source](Self::half_written_at_source) from the others.
    pub fn may_be_of_source(&self) -> bool {
        !self.is_finished && !self.is_foreign
    }

    /// Like [`Database::half_written`](crate::Database::half_written) for all keys, given all `notices`.
    pub fn half_written_by(notices: &[(Version, Self)], at: Version) -> Vec<(KeyRange, Version)> {
        Known { notices: notices.to_vec(), ..Known::default() }.half_written(&KeyRange::USER, at)
    }

    /// Its range is empty, so that it touches no keys, and the range's bounds hold the gap's end.
    pub fn of_gap(Gap { kept, resumed }: Gap) -> Self {
        let bound = [GAP_PREFIX, &resumed.0.to_be_bytes()].concat();
        Self { version: kept, ..Self::abandoned(KeyRange::new(bound.clone(), bound)) }
    }

    /// The gap that it tells of, if it tells of no keys.
    pub fn gap(&self) -> Option<Gap> {
        let resumed = Version(u64::from_be_bytes(
            self.range.begin.strip_prefix(GAP_PREFIX)?.try_into().ok()?,
        ));
        (self.range.begin == self.range.end).then_some(Gap { kept: self.version, resumed })
    }
}

/// One client's copy of the notices.
#[derive(Default)]
pub struct Restores(pub(crate) Mutex<Known>);

#[derive(Default)]
pub(crate) struct Known {
    /// Every notice that was committed up to this version is in the list.
    pub through: Option<Version>,
    /// With the versions of their commits, oldest first.
    pub notices: Vec<(Version, RestoreNotice)>,
    /// For a tenant, the ranges whose notices it was shown.
    pub readable: Option<Vec<KeyRange>>,
    /// The read version of the last transaction that set out to renew the lease.
    pub renewal: Version,
}

impl Known {
    /// Whether the client is known to be no tenant.
    pub fn is_no_tenant(&self) -> bool {
        self.through.is_some() && self.readable.is_none()
    }

    /// Any tenant may follow the empty key, and is shown nothing of it.
    pub fn is_readable(&self, range: &KeyRange) -> bool {
        *range == KeyRange::single(b"")
            || self
                .readable
                .as_ref()
                .is_none_or(|ranges| ranges.iter().any(|it| it.intersects(range)))
    }

    pub fn last_notice(&self, range: &KeyRange, at: Version) -> Option<Version> {
        let mut notices = self.notices.iter();
        notices
            .rfind(|(committed, it)| *committed <= at && it.range.intersects(range))
            .map(|it| it.0)
    }

    /// The worst that has happened to any part of `range`. A notice says nothing of the keys beside its own.
    pub fn continuity(&self, range: &KeyRange, since: Version, at: Version) -> Continuity {
        let parts = self.starts(range).into_iter().map(|key| self.walk_back(key, since, at).0);
        let worst = parts.max_by_key(|it| (*it == Continuity::Restoring, *it as u8));
        let is_dropped =
            self.notices.iter().filter_map(|it| it.1.gap()).any(|it| it.contains(since));
        match worst.expect("a range has a start") {
            Continuity::Unbroken if is_dropped => Continuity::Rewound,
            worst => worst,
        }
    }

    pub fn is_restoring(&self, range: &KeyRange, at: Version) -> bool {
        self.continuity(range, at, at) == Continuity::Restoring
    }

    /// See [`Database::half_written`](crate::Database::half_written).
    pub fn half_written(&self, range: &KeyRange, at: Version) -> Vec<(KeyRange, Version)> {
        let starts = self.starts(range);
        let ends = starts.iter().skip(1).copied().chain([&range.end]);
        let parts = starts.iter().zip(ends).filter_map(|(&begin, end)| {
            let through = self.walk_back(begin, Version(0), at).1?;
            Some((KeyRange::new(begin.clone(), end.clone()), through))
        });
        parts.collect()
    }

    /// Cuts `range` into parts of which no notice tells two keys apart.
    fn starts<'a>(&'a self, range: &'a KeyRange) -> BTreeSet<&'a Key> {
        let bounds = self.notices.iter().flat_map(|(_, it)| [&it.range.begin, &it.range.end]);
        bounds.filter(|key| range.contains(key)).chain([&range.begin]).collect()
    }

    /// Walks back through the history that `key` has now, which skips what was rewound. If that ends at a mixture
    /// of versions, it also returns the last version whose rows may be incomplete.
    fn walk_back(&self, key: &[u8], since: Version, at: Version) -> (Continuity, Option<Version>) {
        let mut notices =
            self.notices.iter().rev().filter(|(_, it)| it.range.contains(key)).peekable();
        let (mut reached, mut continuity) = (at, Continuity::Unbroken);
        while let Some((committed, notice)) = notices.next() {
            if *committed > reached {
                continue;
            } else if !notice.is_finished && reached == at {
                return (Continuity::Restoring, Some(at));
            } else if (*committed..=reached).contains(&since) {
                // A later version than these is from the cluster that the backup was taken of.
                break;
            } else if notice.version == Version(0) {
                return (Continuity::Abandoned, Some(committed.minus(1)));
            } else if since > notice.version {
                return (Continuity::Rewound, None);
            } else if let Some((_, before)) = notices.peek()
                // The first notice of a restore has the same version as its last.
                && before.may_be_of_source()
                && notice.is_finished
                && (since..notice.version).contains(&before.version)
            {
                return (Continuity::Abandoned, Some(before.version));
            }
            continuity = Continuity::Restored;
            reached = if notice.is_foreign { Version(0) } else { notice.version };
        }
        (continuity, None)
    }
}

#[cfg(test)]
mod tests {
    use super::{Continuity::*, *};

    #[test]
    fn a_version_is_rewound_unless_the_present_history_passes_through_it() {
        let (ada, bob) = (KeyRange::prefix(b"ada"), KeyRange::prefix(b"bob"));
        // Back to 10, and then forward again to 20, which the first restore had undone.
        let notices = [(30, 10, false), (35, 10, true), (50, 20, false), (55, 20, true)];
        let notices = notices.map(|(committed, version, is_finished)| {
            let notice = RestoreNotice {
                range: ada.clone(),
                version: Version(version),
                is_finished,
                is_foreign: false,
            };
            (Version(committed), notice)
        });
        let known =
            Known { through: Some(Version(60)), notices: notices.into(), ..Known::default() };
        let check = |range, since, at| known.continuity(range, Version(since), Version(at));
        assert_eq!(check(&ada, 15, 29), Unbroken);
        assert_eq!([0, 15].map(|since| check(&ada, since, 32)), [Restoring; 2]);
        let after_one = [10, 11, 34, 35].map(|since| check(&ada, since, 40));
        assert_eq!(after_one, [Restored, Rewound, Rewound, Unbroken]);
        let after_two = [15, 21, 40, 56].map(|since| check(&ada, since, 60));
        assert_eq!(after_two, [Restored, Rewound, Rewound, Unbroken]);
        assert_eq!(check(&ada, 61, 60), Rewound, "a version that this cluster has not reached");
        assert_eq!([32, 60].map(|at| check(&bob, 25, at)), [Unbroken; 2]);
    }

    #[test]
    fn a_finished_import_of_one_part_hides_no_abandoned_import_of_another() {
        let lower = RestoreNotice {
            version: Version(3),
            ..RestoreNotice::abandoned(KeyRange::new("a", "m"))
        };
        let notices = vec![
            (Version(5), RestoreNotice::abandoned(KeyRange::new("a", "z"))),
            (Version(9), lower),
        ];
        let known = Known { through: Some(Version(10)), notices, ..Known::default() };
        let check = |end| known.continuity(&KeyRange::new("b", end), Version(0), Version(10));
        assert_eq!(["m", "n"].map(check), [Restored, Abandoned]);
    }

    #[test]
    fn an_import_inherits_what_its_source_had_left_half_written_and_no_more() {
        let (all, part) = (KeyRange::new("a", "z"), KeyRange::new("b", "c"));
        let last = RestoreNotice { version: Version(20), ..RestoreNotice::abandoned(all.clone()) };
        let notices = vec![
            (Version(30), RestoreNotice { is_finished: false, ..last.clone() }),
            (Version(31), RestoreNotice::half_written_at_source(part.clone(), Version(9))),
            (Version(32), last),
        ];
        let known = Known { through: Some(Version(40)), notices, ..Known::default() };
        let check = |since| known.continuity(&all, Version(since), Version(40));
        assert_eq!([0, 9, 10, 35].map(check), [Abandoned, Abandoned, Restored, Unbroken]);
        assert_eq!(known.half_written(&all, Version(40)), [(part, Version(9))]);
        let is_restoring = |at| known.is_restoring(&all, Version(at));
        assert_eq!([29, 30, 31, 32].map(is_restoring), [false, true, true, false]);
    }

    /// As on a standby, which is filled from another cluster's backup every night.
    #[test]
    fn earlier_notices_say_nothing_of_another_clusters_rows() {
        let range = KeyRange::USER;
        let of = |version| RestoreNotice {
            version: Version(version),
            ..RestoreNotice::abandoned(range.clone())
        };
        let notices = vec![(Version(5), of(0)), (Version(30), of(10)), (Version(50), of(40))];
        let known = Known { through: Some(Version(60)), notices, ..Known::default() };
        let check = |since| known.continuity(&range, Version(since), Version(60));
        assert_eq!([3, 20, 45].map(check), [Restored, Restored, Rewound]);
    }
}
