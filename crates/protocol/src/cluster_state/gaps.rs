//! The versions that this history has leapt over, because another may have used them.

use super::ClusterState;
use crate::{
    BatchId, Version,
    lineage::{BranchKind, BranchPoint},
    site::{LEAP_MIN, Site},
};

/// The versions between two consecutive batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    pub kept: Version,
    pub resumed: Version,
}

impl Gap {
    pub fn contains(self, version: Version) -> bool {
        self.kept < version && version < self.resumed
    }

    pub fn covers(self, other: Self) -> bool {
        self.kept <= other.kept && other.resumed <= self.resumed
    }
}

impl ClusterState {
    /// The gaps of failovers, forced recoveries and [runs](super::Run). That of a run is known here only until
    /// the logs are trimmed past it, so the distributor first records each among the system keys.
    pub fn gaps(&self) -> impl Iterator<Item = Gap> {
        let forced = self.founding.branches.iter().filter_map(|branch| match branch.point {
            BranchPoint::At(end) if branch.kind != BranchKind::Beside => {
                let least = Gap { kept: end.version, resumed: end.version.plus(LEAP_MIN) };
                Some(self.gap_after(end).unwrap_or(least))
            }
            _ => None,
        });
        let own = forced.chain(self.runs.iter().filter_map(|run| self.gap_after(run.after)));
        // A site that was seeded later has the other site's history.
        let seeded_at = self.site().and_then(|site| site.exact_from);
        let failovers = self.site().into_iter().flat_map(Site::dropped_stretches);
        own.filter(move |gap| seeded_at <= Some(gap.kept))
            .chain(failovers.map(|(kept, resumed)| Gap { kept, resumed }))
    }

    pub fn has_dropped(&self, version: Version) -> bool {
        self.gaps().any(|gap| gap.contains(version))
    }

    fn gap_after(&self, end: BatchId) -> Option<Gap> {
        let leap = self.log_sets().map(|logs| logs.opening).find(|it| it.number > end.number)?;
        (leap.number == end.number.next())
            .then_some(Gap { kept: end.version, resumed: leap.version })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ClusterId, Coordinators,
        lineage::Branch,
        site::{Remote, SiteChange, Turning},
    };

    #[test]
    fn a_forced_recovery_drops_nothing_of_a_history_that_was_seeded_afterwards() {
        let mut state = ClusterState::first(Coordinators::new(1, []));
        let point = BranchPoint::At(BatchId { version: Version(10), ..BatchId::ORIGIN });
        let (parent, revision, overruled) = Default::default();
        let kind = BranchKind::Replacing;
        state.founding.branches.push(Branch { parent, revision, kind, point, overruled });
        let standby = Remote { id: ClusterId(1), seeds: Vec::new() };
        let pair = SiteChange::Pair { replacing: None, attachment: 1, standby, witness: None };
        let turning = Turning { end: Version(0), ordinal: 1, founding: state.founding.id };
        let is_dropped = |seeded_at: Option<u64>| {
            let site = pair.apply(None, turning).unwrap();
            state.configuration.site =
                seeded_at.map(|at| Site { exact_from: Some(Version(at)), ..site }.into());
            state.has_dropped(Version(15))
        };
        assert_eq!([None, Some(5), Some(20)].map(is_dropped), [true, true, false]);
    }
}
