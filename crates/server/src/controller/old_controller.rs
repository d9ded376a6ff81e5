//! Taking the office from a controller of protocol version 9, whose `status` counts copies that are
//! not there. This module goes when version 9 does.
//!
//! Coordinators elect nobody while they have a controller, but a controller resigns once one of them
//! has promised a higher ballot. So an upgraded coordinator makes that promise to itself, and then
//! stands ahead of the others. The ballots make that safe. So that it cannot cost progress, it is done only
//! while transactions begin and a successor can be elected, and ever more rarely.

use std::{future::pending, rc::Rc, time::Duration};

use ledgerline_client::Database;
use ledgerline_protocol::{
    Ballot,
    messages::{control::Identify, coordinator::Question},
};
use ledgerline_runtime::{Instant, probe};

use super::candidacy::{extra_wait, has_voters};
use crate::{coordinator::Coordinator, host::Host, redundancy::FULL_REPORTS_SINCE};

const LOOK_INTERVAL: Duration = Duration::from_millis(400);
const LOOK_TIMEOUT: Duration = Duration::from_secs(2);
/// After a challenge. It doubles, since this node may lose the election, or resign for good reasons.
const REST_MIN: Duration = Duration::from_secs(4);
const REST_MAX: Duration = Duration::from_secs(600);

pub struct Challenger<'a> {
    host: &'a Host,
    database: &'a Database,
    coordinator: Rc<Coordinator>,
    rest: Duration,
    rests_until: Instant,
}

impl<'a> Challenger<'a> {
    pub fn new(host: &'a Host, database: &'a Database, coordinator: Rc<Coordinator>) -> Self {
        Self { host, database, coordinator, rest: REST_MIN, rests_until: host.runtime.now() }
    }

    /// Ends once this node has made the promise that deposes its present controller, which it
    /// does only to an old one.
    pub async fn challenge(&mut self) {
        let (host, runtime) = (self.host, &self.host.runtime);
        let is_due = async || {
            extra_wait(host).is_zero()
                && has_voters(host, Question::Inspect).await
                && self.database.run(|tx| tx.read_version()).await.is_ok()
        };
        let promised = loop {
            host.wait_for_cluster_state(|it| {
                let is_in_mid_upgrade = it.cluster_version < FULL_REPORTS_SINCE
                    && host.info.release.protocols.newest >= FULL_REPORTS_SINCE;
                (is_in_mid_upgrade && it.coordinators.includes(host.address())).then_some(())
            })
            .await;
            let pause = LOOK_INTERVAL.mul_f64(runtime.random_fraction());
            runtime.sleep(pause.max(self.rests_until - runtime.now())).await;
            let controller = host.controller.wait_for(Option::clone).await;
            let Ok(identity) = host.bypass.call(&controller, &Identify).await else { continue };
            if identity.info.release.protocols.newest >= FULL_REPORTS_SINCE {
                return pending().await;
            }
            if matches!(runtime.timeout(LOOK_TIMEOUT, is_due()).await, Ok(true))
                && let Some((_, promised)) = self.coordinator.voting()
            {
                break promised;
            }
        };
        probe("controller: challenged one of the release before");
        tracing::info!("the controller runs the release before: standing against it");
        self.rests_until = runtime.now() + self.rest;
        self.rest = REST_MAX.min(2 * self.rest);
        let boot = host.info.process.boot;
        // This node may have missed the controller's election.
        let highest = host.view.get().map_or(promised, |view| promised.max(view.edition.0));
        self.coordinator.promise(Ballot { round: highest.round + 1, boot });
    }
}
