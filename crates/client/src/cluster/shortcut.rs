//! A read version in one round trip instead of two.
//!
//! A proxy gets the watermark, and hears from a whole team of logs that they are not sealed. The
//! two facts need only date from after the transaction asked, so a client may as well gather the
//! second itself, while it asks the proxy for the first. That costs the logs a message for each
//! transaction instead of each round, so it is done only while the proxy says that it is quiet.
//!
//! Where proxies have nodes of their own, they pay a round trip to the sequencer for a read version,
//! and three for a commit. So the shortcut goes to the *near proxy*, on the sequencer's node, and so
//! do the commits that follow. That node has no time for more: once it says that it is not quiet,
//! the client stays away for a while.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use ledgerline_protocol::{
    Generation, GenerationId, Version,
    limits::COPIES,
    messages::{
        log::ConfirmUnsealed,
        proxy::{GetReadVersion, Granted, Priority},
    },
};
use ledgerline_rpc::{Peer, Rpc};
use ledgerline_runtime::{Instant, probe, race};
use parking_lot::Mutex;

use super::{Cluster, server::Server};

/// After this the ordinary way is taken, which knows what to do about failures.
const PATIENCE: Duration = Duration::from_millis(20);
/// One failure may be a stall. With each in a row, this doubles: the logs may be far away, or out of
/// this client's reach for good.
const CLOSED_AFTER_FAILURE: Duration = Duration::from_millis(200);
const CLOSED_DOUBLINGS_MAX: u32 = 4;
/// The near proxy serves the whole cluster, so it may be busy while all the others are quiet.
const NEAR_CLOSED_AFTER_BUSY: Duration = Duration::from_secs(1);
/// Commits go to the near proxy for this long after it has said that it is quiet.
const NEAR_QUIET_LASTS: Duration = Duration::from_millis(100);

pub(super) struct Shortcut {
    generation: GenerationId,
    team: [Peer; COPIES],
    near_proxy: Option<Arc<Server>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_quiet: bool,
    closed_until: Instant,
    failures_in_a_row: u32,
    near_closed_until: Instant,
    near_quiet_until: Instant,
}

impl Shortcut {
    pub fn new(rpc: &Rpc, generation: &Generation) -> Option<Self> {
        let teams = &generation.logs.teams;
        let team = teams.get(rpc.runtime().random_below(teams.len()))?;
        let team = team.each_ref().map(|log| rpc.peer(&log.address));
        let near_proxy = generation.near_proxy().map(|near| Server::new(rpc.peer(&near.address)));
        Some(Self { generation: generation.id(), team, near_proxy, state: Mutex::default() })
    }

    pub fn near_proxy(&self) -> Option<&Arc<Server>> {
        self.near_proxy.as_ref()
    }

    pub fn near_proxy_for_commit(&self, now: Instant) -> Option<&Arc<Server>> {
        self.open_near_proxy(now).filter(|_| now < self.state.lock().near_quiet_until)
    }

    fn open_near_proxy(&self, now: Instant) -> Option<&Arc<Server>> {
        let is_open = self.is_open(now) && now >= self.state.lock().near_closed_until;
        self.near_proxy().filter(|near| is_open && !near.is_cut_off())
    }

    fn is_open(&self, now: Instant) -> bool {
        let state = self.state.lock();
        state.is_quiet && now >= state.closed_until
    }

    fn on_granted(&self, is_quiet: bool, is_near: bool, now: Instant) {
        let mut state = self.state.lock();
        (state.is_quiet, state.failures_in_a_row) = (is_quiet, 0);
        if is_near && is_quiet {
            probe("client: used the near proxy");
            state.near_quiet_until = now + NEAR_QUIET_LASTS;
        } else if is_near {
            state.near_closed_until = now + NEAR_CLOSED_AFTER_BUSY;
        }
    }

    fn on_failure(&self, now: Instant) {
        let mut state = self.state.lock();
        state.closed_until = now + CLOSED_AFTER_FAILURE * (1 << state.failures_in_a_row);
        state.failures_in_a_row = CLOSED_DOUBLINGS_MAX.min(state.failures_in_a_row + 1);
    }

    async fn take(&self, proxy: &Peer, cluster: &Cluster) -> Option<Granted> {
        let generation = self.generation;
        let granted = proxy.call(&GetReadVersion {
            ordinal: generation.ordinal,
            priority: Priority::Normal,
            transactions: 1,
            confirming: Some(generation),
        });
        let confirmations =
            self.team.each_ref().map(|log| log.call(&ConfirmUnsealed { generation }));
        cluster.alert_for_first_read();
        for unsealed in confirmations {
            unsealed.await.ok()?.ok()?;
        }
        granted.await.ok()?.ok()
    }
}

impl Cluster {
    /// Opens or closes the shortcut, by what a proxy has just said of itself.
    pub(super) fn note_quiet(&self, is_quiet: bool) {
        self.pipeline.read(|pipeline| {
            if let Some(shortcut) = pipeline.proxies.as_ref().and_then(|it| it.shortcut()) {
                shortcut.state.lock().is_quiet = is_quiet;
            }
        });
    }

    /// For one transaction of normal priority. `None` if the shortcut is closed, or fails.
    pub(super) async fn read_version_by_shortcut(&self) -> Option<Version> {
        let (runtime, proxies) = (self.runtime(), self.proxies().await.ok()?);
        let shortcut = proxies.shortcut().filter(|shortcut| shortcut.is_open(runtime.now()))?;
        let superseded = self.generation_after(proxies.ordinal).map(|()| None);
        let near = shortcut.open_near_proxy(runtime.now());
        let proxy = near.unwrap_or(proxies.last_to_answer());
        let taken = race(shortcut.take(&proxy.peer, self), superseded);
        let Ok(Some(granted)) = runtime.timeout(PATIENCE, taken).await else {
            shortcut.on_failure(runtime.now());
            return None;
        };
        probe("client: confirmed a read version by itself");
        shortcut.on_granted(granted.is_quiet, near.is_some(), runtime.now());
        Some(granted.version)
    }
}
