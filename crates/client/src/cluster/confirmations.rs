//! A read version in one round trip: the client asks the logs itself, while it asks the proxy.
//!
//! A read version needs a generation's watermark, and the word of three logs of one team that the
//! generation is not sealed. Both must date from after the transaction asked, and may come in either
//! order. A proxy that collects that word takes a second round trip, but shares it among all clients.
//! So a client collects it only while the proxy *invites* it to, which means that the logs have time.
//!
//! If the logs are late or refuse, the proxy is asked again, for a version that it has confirmed.

use std::{pin::pin, time::Duration};

use futures::future::{maybe_done, pending};
use ledgerline_protocol::{
    GenerationId, LogSet,
    limits::COPIES,
    messages::{
        log::{ConfirmUnsealed, LogError},
        proxy::Granted,
    },
};
use ledgerline_rpc::{Peer, PendingReply, Rpc};
use ledgerline_runtime::{Instant, Runtime, probe, race};
use parking_lot::Mutex;

/// A client that asks less often than this keeps no connections to the logs.
const INVITATION_LENGTH: Duration = Duration::from_millis(100);
/// The logs are late once they have taken this much longer than the proxy.
const LATE_AFTER: Duration = Duration::from_millis(1);
/// Or once they have taken twice as long as last time, and this long. A client that waited for a slow
/// proxy before it asked again would go through the same queue twice.
const PATIENCE_MIN: Duration = Duration::from_millis(20);
/// After the logs have failed it, a client leaves them to the proxy for a time that doubles within these.
const PAUSE: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(30));

#[derive(Default)]
pub(super) struct Confirmations(Mutex<Option<Team>>);

/// One team of logs of the newest generation that the client knows.
struct Team {
    generation: GenerationId,
    /// The first three are asked.
    logs: Vec<Peer>,
    invited_until: Instant,
    paused_until: Instant,
    pause: Duration,
    patience: Duration,
}

type Asked = [(Peer, PendingReply<Result<(), LogError>>); COPIES];

impl Confirmations {
    pub fn adopt(&self, rpc: &Rpc, LogSet { generation, teams, .. }: &LogSet) {
        let team = teams.get(rpc.runtime().random_below(teams.len()));
        *self.0.lock() = team.filter(|team| team.len() >= COPIES).map(|team| {
            let mut logs = Vec::from_iter(team.iter().map(|log| rpc.peer(&log.address)));
            logs.rotate_left(rpc.runtime().random_below(team.len()));
            let (invited_until, paused_until) = Default::default();
            Team {
                generation: *generation,
                logs,
                invited_until,
                paused_until,
                pause: PAUSE.0,
                patience: PATIENCE_MIN,
            }
        });
    }

    /// A confirmed read version. `ask` asks the proxies, and tells them which generation's logs the
    /// client is asking, if any.
    pub async fn read_version<E, F: Future<Output = Result<Granted, E>>>(
        &self,
        runtime: &Runtime,
        ask: impl Fn(Option<GenerationId>) -> F,
    ) -> Result<Granted, E> {
        let outcome = match self.ask_logs(runtime.now()) {
            Some((generation, patience, asked)) => {
                let ask = |is_confirming: bool| ask(is_confirming.then_some(generation));
                self.confirm(runtime, asked, patience, ask).await
            }
            None => ask(None).await,
        };
        if let (Ok(granted), Some(team)) = (&outcome, &mut *self.0.lock()) {
            team.invited_until = runtime.now() + INVITATION_LENGTH * granted.invites.into();
        }
        outcome
    }

    async fn confirm<E, F: Future<Output = Result<Granted, E>>>(
        &self,
        runtime: &Runtime,
        asked: Asked,
        patience: Duration,
        ask: impl Fn(bool) -> F,
    ) -> Result<Granted, E> {
        let (began, mut silent) = (runtime.now(), None);
        let (outcome, has_asked_again) = {
            let mut version = pin!(maybe_done(ask(true)));
            let mut logs = pin!(maybe_done(async {
                for (log, reply) in asked {
                    silent = Some(log);
                    if reply.await != Ok(Ok(())) {
                        pending::<()>().await;
                    }
                }
                probe("client: had the logs confirm a read version");
                silent = None;
            }));
            let late_or_needless = async {
                version.as_mut().await;
                if let Some(Ok(Granted { is_confirmed: false, .. })) = version.as_mut().output_mut()
                {
                    runtime.sleep(LATE_AFTER).await;
                }
            };
            _ = runtime.timeout(patience, race(logs.as_mut(), late_or_needless)).await;
            let are_in_time = logs.as_mut().output_mut().is_some();
            let first = async {
                version.as_mut().await;
                let outcome = version.as_mut().take_output().expect("it has just ended");
                if outcome.as_ref().is_ok_and(|granted| !granted.is_confirmed) {
                    logs.await;
                }
                (outcome, false)
            };
            match are_in_time {
                true => first.await,
                false => race(first, async { (Box::pin(ask(false)).await, true) }).await,
            }
        };
        match (&mut *self.0.lock(), silent) {
            (Some(team), None) => {
                (team.pause, team.patience) =
                    (PAUSE.0, PATIENCE_MIN.max(2 * (runtime.now() - began)))
            }
            (Some(team), Some(silent)) if has_asked_again => team.on_silent(&silent, runtime.now()),
            _ => {}
        }
        outcome
    }

    fn ask_logs(&self, now: Instant) -> Option<(GenerationId, Duration, Asked)> {
        let team = self.0.lock();
        let Team { generation, patience, ref logs, .. } =
            *team.as_ref().filter(|it| (it.paused_until..it.invited_until).contains(&now))?;
        let ask = |at: usize| (logs[at].clone(), logs[at].call(&ConfirmUnsealed { generation }));
        Some((generation, patience, std::array::from_fn(ask)))
    }
}

impl Team {
    /// Rounds that were under way together fail together, and count once.
    fn on_silent(&mut self, silent: &Peer, now: Instant) {
        if now >= self.paused_until {
            probe("client: went back to the proxy for a confirmation");
            self.logs.sort_by_key(|log| log.address() == silent.address());
            self.paused_until = now + self.pause;
            self.pause = PAUSE.1.min(2 * self.pause);
        }
    }
}
