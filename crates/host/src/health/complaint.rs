//! How a pipeline role tells the controller that its generation is stuck.
//!
//! The other detectors each look for one kind of fault. A role that is kept waiting notices any
//! kind, and knows whom to name.

use std::{convert::Infallible, rc::Rc, time::Duration};

use ledgerline_protocol::{Address, GenerationId, messages::control::Complain};
use ledgerline_runtime::race;

use super::{timing::INTERVAL, verdicts::FAILURE_TIMEOUT_MAX};
use crate::Host;

#[derive(Clone)]
pub struct Complainer {
    pub host: Rc<Host>,
    pub generation: GenerationId,
}

impl Complainer {
    /// Waits for `work`, and complains for as long as it has taken over `timeouts` failure timeouts,
    /// unless the accused's `answers` excuse it as in [`Self::watch_queue`].
    pub async fn watch<T>(
        &self,
        accused: &Address,
        symptom: impl std::fmt::Display,
        timeouts: f32,
        answers: impl Fn() -> u64,
        work: impl Future<Output = T>,
    ) -> T {
        let late = self.watch_queue(accused, symptom, timeouts, || 0, answers);
        race(work, async { match late.await {} }).await
    }

    /// Complains once the accused has given no `answers` for `timeouts` failure timeouts.
    ///
    /// One that answers is busy, as behind a full network, and so is one that is slow with a handshake.
    /// That excuses it for as long as it gets work `done`: a queue that moves is only long, and would
    /// be so anywhere. Otherwise it does so for a few seconds, which a slow machine must not be able to stretch.
    pub async fn watch_queue(
        &self,
        accused: &Address,
        symptom: impl std::fmt::Display,
        timeouts: f32,
        done: impl Fn() -> u64,
        answers: impl Fn() -> u64,
    ) -> Infallible {
        let mut waited = Duration::ZERO;
        loop {
            let (before, limit) = ((done(), answers()), self.host.timeouts(timeouts));
            self.host.runtime.sleep_patiently(limit).await;
            waited = if done() == before.0 { waited + limit } else { Duration::ZERO };
            let is_busy =
                answers() != before.1 || self.host.rpc.has_awaited_handshake(accused, limit);
            if !is_busy || waited >= FAILURE_TIMEOUT_MAX {
                return self.repeat(accused, &symptom.to_string()).await;
            }
        }
    }

    /// Repeats the complaint, to whichever controller there is, until dropped. That may be a log too,
    /// so on the usual connection the complaint would wait behind the very payload that is late.
    pub async fn repeat(&self, accused: &Address, symptom: &str) -> Infallible {
        let Host { controller, runtime, bypass, .. } = &*self.host;
        loop {
            let told = controller.wait_for(Option::clone).await;
            drop(bypass.call(&told, &self.complaint(accused, symptom)));
            let replaced = controller.wait_until(|now| now.as_ref() != Some(&told));
            _ = runtime.timeout(INTERVAL, replaced).await;
        }
    }

    fn complaint(&self, accused: &Address, symptom: &str) -> Complain {
        Complain {
            generation: self.generation,
            accuser: self.host.address().clone(),
            accused: accused.clone(),
            symptom: symptom.into(),
            lossy_peers: self.host.prober.borrow().lossy_peers_now(&self.host.runtime),
        }
    }
}
