//! The resolver's rules, with no I/O: it gives verdicts on shares as they arrive, and follows the cuts.
//!
//! Invariant: a transaction that has passed here, and commits, is a candidate until its cut comes, and in the history
//! from then on. So of any two that clash, the second to be checked meets the first in one or the other.

use ledgerline_protocol::{
    KeyRange, Version, Versionstamp,
    codec::DecodeError,
    messages::{
        proxy::{Abort, Refusal},
        resolver::{CheckShare, Footprint, Side, Verdict, Verdicts},
        sequencer::Cut,
    },
    share,
};
use ledgerline_runtime::probe;

use super::{
    candidates::{Candidates, Rejection},
    checker::{self, Checker},
    reservations::{self, RETRY_AFTER},
};

pub struct Validator {
    pub checker: Checker,
    pub(super) candidates: Candidates,
}

impl Validator {
    pub fn new(checker: Checker) -> Self {
        Self { checker, candidates: Candidates::default() }
    }

    /// The version of the last cut.
    pub fn checked(&self) -> Version {
        self.checker.newest()
    }

    /// A transaction also conflicts over any range that `reserved_range` names. `observe` is shown each one, with
    /// the range over which it has lost or is likely to.
    pub fn check(
        &mut self,
        request: &CheckShare,
        mut reserved_range: impl FnMut(&Footprint) -> Option<KeyRange>,
        mut observe: impl FnMut(&Footprint, Option<&KeyRange>),
    ) -> Result<Verdicts, DecodeError> {
        self.checker.refuse_below(request.floor);
        let checked = self.checked();
        let expiry = checked.plus(request.lifetime.max(1));
        let [first, end] =
            [checked, expiry].map(|it| Versionstamp { version: it.plus(1), index: 0 });
        let (mut verdicts, mut cost) = (Verdicts { checked, ..Verdicts::default() }, 0);
        for (place, mut footprint) in share::decode(&request.share)? {
            footprint.stamp(first..end);
            let reads = || footprint.added.iter().chain(footprint.reads.iter());
            let read = |nth| reads().nth(nth as usize).map(|it| it.to_key_range());
            let plain = footprint.plain();
            let cost_max = checker::cost_max(cost);
            let (abort, contended) = match self.checker.judge(&footprint, checked, &mut cost) {
                Verdict::TooOld => (Some(Abort::TooOld), None),
                Verdict::Conflict(range) => (Some(Abort::Conflict(range.clone())), Some(range)),
                Verdict::Pass if let Some(range) = reserved_range(&plain) => {
                    (Some(reservations::abort_over(&range, &plain)), Some(range))
                }
                Verdict::Pass => {
                    let (life, budget) = ([checked, expiry], (&mut cost, cost_max));
                    match self.candidates.admit((request, place), &footprint, life, budget) {
                        Ok(races) => {
                            let as_reader = races.first().filter(|it| it.side != Side::Writer);
                            let contended = as_reader.and_then(|race| read(race.read.nth));
                            verdicts.races.extend(races);
                            (None, contended)
                        }
                        Err(Rejection::Conflict(nth)) => {
                            let range = read(nth).expect("one of its reads");
                            (Some(Abort::Conflict(range.clone())), Some(range))
                        }
                        Err(Rejection::CostlyReads) => (Some(Abort::TooOld), None),
                        Err(Rejection::CostlyWrites) => {
                            probe("resolver: refused a writer that had too many readers to beat");
                            let refusal = Refusal::Overloaded { retry_after: RETRY_AFTER };
                            (Some(Abort::Refused(refusal)), None)
                        }
                    }
                }
            };
            observe(&plain, contended.as_ref());
            verdicts.aborts.extend(abort.map(|abort| (place, abort)));
        }
        Ok(verdicts)
    }

    /// Cuts come in their order. `on_commit` is shown each transaction that commits.
    pub fn apply(&mut self, cut: &Cut, mut on_commit: impl FnMut(&[Footprint])) {
        for (first, part) in &cut.parts {
            let mut committed = self.candidates.settle(*first, part);
            if !committed.is_empty() {
                self.checker.record(first.version, &committed);
                for adder in committed.iter_mut().filter(|it| !it.added.is_empty()) {
                    *adder = adder.plain().into_owned();
                }
                on_commit(&committed);
            }
        }
        self.checker.advance(cut.version);
        self.candidates.expire(cut.version);
    }
}
