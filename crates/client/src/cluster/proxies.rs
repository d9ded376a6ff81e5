//! The current generation's proxies, and questions that any of them may be asked twice.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use ledgerline_protocol::{
    View,
    messages::{Call, proxy::Refusal},
};
use ledgerline_runtime::{probe, race};

use super::{
    Cluster,
    hedge::{Patience, Reply},
    server::Server,
};
use crate::{Error, Result, backoff::Backoff, error::Setback};

/// A new generation ends the wait early, so this matters only if the proxies come back by themselves.
const RETRY: Backoff = Backoff::from_millis(10, 200);
const LAST_HOPE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Pipeline {
    proxies: Option<Arc<Proxies>>,
    /// Why the cluster will not talk to this client, if it will not.
    refusal: Option<String>,
    is_broken: bool,
}

pub(super) struct Proxies {
    pub ordinal: u64,
    servers: Vec<Arc<Server>>,
    last_to_answer: AtomicUsize,
}

impl Proxies {
    /// A commit cannot be hedged, so it goes to the proxy that was last seen to be well.
    pub fn for_commit(&self) -> &Arc<Server> {
        &self.servers[self.last_to_answer.load(Relaxed)]
    }
}

impl Cluster {
    pub(super) fn adopt_generation(&self, view: &View) {
        let Some(generation) = &view.record.generation else { return };
        let ordinal = generation.id().ordinal;
        if self.pipeline.read(|pipeline| pipeline.ordinal() >= ordinal) {
            return;
        }
        let peers = generation.proxies.iter().map(|proxy| self.rpc.peer(&proxy.address));
        let mut servers: Vec<_> = peers.map(Server::new).collect();
        // Ties go to the first, and all clients must not start with the same one.
        let first = self.runtime().random_below(servers.len());
        servers.rotate_left(first);
        let proxies = Proxies { ordinal, servers, last_to_answer: AtomicUsize::new(0) };
        self.pipeline.update(|pipeline| pipeline.proxies = Some(Arc::new(proxies)));
    }

    pub(super) fn set_refusal(&self, refusal: Option<String>) {
        if self.pipeline.read(|pipeline| pipeline.refusal != refusal) {
            self.pipeline.update(|pipeline| pipeline.refusal = refusal);
        }
    }

    pub(super) fn mark_broken(&self) {
        self.pipeline.update(|pipeline| pipeline.is_broken = true);
    }

    pub(super) fn check_welcome(&self) -> Result<()> {
        self.pipeline.read(Pipeline::check_welcome)
    }

    pub(super) async fn proxies(&self) -> Result<Arc<Proxies>> {
        let look = |pipeline: &Pipeline| {
            pipeline.check_welcome().map(|()| pipeline.proxies.clone()).transpose()
        };
        self.pipeline.wait_for(look).await
    }

    /// Also ends if the client is broken, since it would then never hear of one.
    pub(super) async fn generation_after(&self, ordinal: u64) {
        self.pipeline
            .wait_until(|pipeline| pipeline.ordinal() > ordinal || pipeline.is_broken)
            .await;
    }

    /// Asks until some proxy of some generation answers, or says that it is overloaded.
    pub(super) async fn ask_proxies<T, R: Call<Reply = Result<T, Refusal>>>(
        &self,
        hedge: Duration,
        request: impl Fn(u64) -> R,
    ) -> Result<T, Setback> {
        let judge = |reply| match reply {
            Ok(answer) => Reply::Answer(Ok(answer)),
            Err(Refusal::Overloaded { retry_after }) => Reply::Answer(Err(overloaded(retry_after))),
            Err(Refusal::Unavailable) => Reply::Excuse(()),
        };
        let patience = Patience { hedge, last_hope: LAST_HOPE };
        let mut backoff = RETRY;
        loop {
            let proxies = self.proxies().await?;
            let ask = async {
                let request = request(proxies.ordinal);
                let answer = self.ask(&proxies.servers, &request, patience, judge).await.answer;
                if answer.is_none() {
                    backoff.wait(self.runtime()).await;
                }
                answer
            };
            let superseded = async {
                self.generation_after(proxies.ordinal).await;
                probe("client: asked again in a new generation");
                None
            };
            if let Some((answer, index)) = race(ask, superseded).await {
                proxies.last_to_answer.store(index, Relaxed);
                return answer;
            }
        }
    }
}

impl Pipeline {
    fn ordinal(&self) -> u64 {
        self.proxies.as_ref().map_or(0, |proxies| proxies.ordinal)
    }

    fn check_welcome(&self) -> Result<()> {
        if self.is_broken {
            return Err(Error::Broken);
        }
        self.refusal.clone().map_or(Ok(()), |reason| Err(Error::Refused(reason)))
    }
}

pub(super) fn overloaded(retry_after: Duration) -> Setback {
    Setback { error: Error::Overloaded, retry_after: Some(retry_after) }
}
