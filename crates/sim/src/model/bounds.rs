//! What a bounded add promises. It commits only if it fits at its place in the order. It is refused only if it would not
//! have fitted on some snapshot from its read version to its end.

use ledgerline_protocol::{Version, Versionstamp};
use ledgerline_runtime::probe;

use super::{
    Write,
    history::{Attempt, Outcome, Step},
    store::{Store, Undo},
};

/// Whether all of the attempt's bounded adds fit, if it commits next. `store` is left as it is.
pub(super) fn fits(attempt: &Attempt, store: &mut Store) -> bool {
    let writes = attempt.steps.iter().filter_map(|step| match step {
        Step::Write(write) => Some(write),
        _ => None,
    });
    if !writes.clone().any(|write| matches!(write, Write::AddWithin(..))) {
        return true;
    }
    let (mut undo, mut all_fit) = (Undo::new(), true);
    for write in writes {
        if let Write::AddWithin(key, amount, bounds) = write {
            let sum = i128::from(store.number(key)) + i128::from(*amount);
            all_fit &= i128::from(*bounds.start()) <= sum && sum <= i128::from(*bounds.end());
        }
        store.apply(write, Versionstamp { version: Version(0), index: 0 }, &mut undo);
    }
    store.roll_back(undo);
    all_fit
}

/// The refusals for which no snapshot has been found yet, latest first.
pub(super) struct Refusals<'a>(Vec<Refusal<'a>>);

struct Refusal<'a> {
    attempt: &'a Attempt,
    first: Version,
    last: Version,
}

impl<'a> Refusals<'a> {
    pub fn of(attempts: &'a [Attempt]) -> Self {
        // For each attempt, a version that no earlier one had got beyond when it began.
        let (mut ends, mut refusals) = (vec![Version(u64::MAX); attempts.len() + 1], Vec::new());
        for (at, attempt) in attempts.iter().enumerate().rev() {
            let own = match (
                attempt.read_version.filter(|_| attempt.has_asked_for_version),
                attempt.outcome,
            ) {
                (Some(read_version), _) => read_version,
                (None, Outcome::Committed(stamp)) => stamp.version.minus(1),
                _ => Version(u64::MAX),
            };
            ends[at] = own.min(ends[at + 1]);
            let refusal = |(first, next): (_, usize)| Refusal { attempt, first, last: ends[next] };
            refusals.extend(attempt.bound_passed.map(refusal));
        }
        refusals.sort_by_key(|it| std::cmp::Reverse(it.first));
        Self(refusals)
    }

    /// `store` is the snapshot at every version from the last call's `end` to just before this one's.
    pub fn check_until(&mut self, end: Version, store: &mut Store) -> Result<(), String> {
        let begun = self.0.partition_point(|it| it.first >= end);
        for refusal in self.0.split_off(begun) {
            let Refusal { attempt, first, last } = refusal;
            if !fits(attempt, store) {
                probe("model: a bounded add was rightly refused");
            } else if last < end || end == Version(u64::MAX) {
                return Err(format!(
                    "P2: {attempt} was refused, but fitted from {first} to {last}"
                ));
            } else {
                self.0.push(refusal);
            }
        }
        Ok(())
    }
}
