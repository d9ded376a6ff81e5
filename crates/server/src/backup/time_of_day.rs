//! The time of day by most of the cluster's clocks, so that one wrong clock misleads no restore.
//!
//! The voters are this machine and the coordinators. Where most of those that answer agree, they are
//! right. Where they do not, the last verdict stands.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use ledgerline_host::Host;
use ledgerline_protocol::messages::backup::ReadClock;
use ledgerline_runtime::{Instant, Runtime, probe};

/// Clocks agree if they are this close. An answer that takes longer says too little.
const TOLERANCE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct TimeOfDay {
    /// While this machine's clock is outvoted: the others' time at some instant.
    correction: Cell<Option<(Duration, Instant)>>,
}

impl TimeOfDay {
    pub fn now(&self, runtime: &Runtime) -> Duration {
        self.correction.get().map_or(runtime.unix_time(), |(time, at)| time + (runtime.now() - at))
    }

    pub async fn vote(&self, host: &Host) {
        let (runtime, Some(cluster_state)) = (&host.runtime, host.cluster_state()) else { return };
        let others = cluster_state
            .coordinators
            .members
            .iter()
            .filter(|it| it.machine != host.info.process.machine);
        let asked = runtime.now();
        let answers = join_all(others.map(async |other| {
            let time = runtime.timeout(TOLERANCE, host.rpc.call(&other.address, &ReadClock)).await;
            let round_trip = runtime.now() - asked;
            (round_trip <= TOLERANCE).then_some(time.ok()?.ok()?.saturating_sub(round_trip / 2))
        }));
        let own = runtime.unix_time();
        if let Some(time) = majority(answers.await.into_iter().flatten().chain([own]).collect()) {
            let correction = (time.abs_diff(own) > TOLERANCE).then_some((time, asked));
            if self.correction.replace(correction).is_none() && correction.is_some() {
                probe("backup: its clock was outvoted");
                let off_by = time.abs_diff(own);
                tracing::warn!(
                    ?off_by,
                    "this machine's clock is wrong: the backup goes by the others'"
                );
            }
        }
    }
}

/// The median, if most of the `times` agree with it.
fn majority(mut times: Vec<Duration>) -> Option<Duration> {
    times.sort();
    let median = times[times.len() / 2];
    let votes = times.iter().filter(|time| time.abs_diff(median) <= TOLERANCE).count();
    (votes > 1 && 2 * votes > times.len()).then_some(median)
}
