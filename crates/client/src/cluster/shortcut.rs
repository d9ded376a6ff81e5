//! A read version in one round trip instead of two.
//!
//! A proxy gets the watermark, and hears from a whole team of logs that they are not sealed. The
//! two facts need only date from after the transaction asked, so a client may as well gather the
//! second itself, while it asks the proxy for the first. That costs the logs a message for each
//! transaction instead of each round, so it is done only while the proxy says that it is quiet.

use std::time::Duration;

use futures::FutureExt;
use ledgerline_protocol::{
    Generation, GenerationId, Version,
    limits::COPIES,
    messages::{
        log::ConfirmUnsealed,
        proxy::{GetReadVersion, Priority},
    },
};
use ledgerline_rpc::{Peer, Rpc};
use ledgerline_runtime::{Instant, probe, race};
use parking_lot::Mutex;

use super::Cluster;

/// After this the ordinary way is taken, which knows what to do about failures.
const PATIENCE: Duration = Duration::from_millis(20);
/// The logs may be far away, or out of this client's reach for good.
const CLOSED_AFTER_FAILURE: Duration = Duration::from_secs(3);

pub(super) struct Shortcut {
    generation: GenerationId,
    team: [Peer; COPIES],
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_quiet: bool,
    closed_until: Instant,
}

impl Shortcut {
    pub fn new(rpc: &Rpc, generation: &Generation) -> Option<Self> {
        let teams = &generation.logs.teams;
        let team = teams.get(rpc.runtime().random_below(teams.len()))?;
        let team = team.each_ref().map(|log| rpc.peer(&log.address));
        Some(Self { generation: generation.id(), team, state: Mutex::default() })
    }

    pub fn set_quiet(&self, is_quiet: bool) {
        self.state.lock().is_quiet = is_quiet;
    }

    fn is_open(&self, now: Instant) -> bool {
        let state = self.state.lock();
        state.is_quiet && now >= state.closed_until
    }

    async fn take(&self, proxy: &Peer) -> Option<Version> {
        let generation = self.generation;
        let granted = proxy.call(&GetReadVersion {
            ordinal: generation.ordinal,
            priority: Priority::Normal,
            transactions: 1,
            confirming: Some(generation),
        });
        let confirmations =
            self.team.each_ref().map(|log| log.call(&ConfirmUnsealed { generation }));
        for unsealed in confirmations {
            unsealed.await.ok()?.ok()?;
        }
        let granted = granted.await.ok()?.ok()?;
        self.set_quiet(granted.is_quiet);
        Some(granted.version)
    }
}

impl Cluster {
    /// Opens or closes the shortcut, by what a proxy has just said of itself.
    pub(super) fn note_quiet(&self, is_quiet: bool) {
        self.pipeline.read(|pipeline| {
            if let Some(shortcut) = pipeline.proxies.as_ref().and_then(|it| it.shortcut()) {
                shortcut.set_quiet(is_quiet);
            }
        });
    }

    /// For one transaction of normal priority. `None` if the shortcut is closed, or fails.
    pub(super) async fn read_version_by_shortcut(&self) -> Option<Version> {
        let (runtime, proxies) = (self.runtime(), self.proxies().await.ok()?);
        let shortcut = proxies.shortcut().filter(|shortcut| shortcut.is_open(runtime.now()))?;
        let superseded = self.generation_after(proxies.ordinal).map(|()| None);
        let taken = race(shortcut.take(&proxies.for_commit().peer), superseded);
        let version = runtime.timeout(PATIENCE, taken).await.ok().flatten();
        match version {
            Some(_) => probe("client: confirmed a read version by itself"),
            None => shortcut.state.lock().closed_until = runtime.now() + CLOSED_AFTER_FAILURE,
        }
        version
    }
}
