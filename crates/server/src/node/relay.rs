//! Passing on the requests of a client that cannot reach the proxies itself.
//!
//! A proxy trusts a relay as a node, so the relay holds each request to its caller's own rights and
//! share. It has connections of its own, so a proxy that hangs up on it stops nothing else.
//! Only while those cannot be opened does it use the node's.

use std::rc::Rc;

use ledgerline_host::pacing::gate::Flow;
use ledgerline_protocol::{
    Generation, GenerationId, Process,
    messages::{
        Call,
        proxy::{Abort, Commit, CommitOutcome, GetReadVersion, Refusal, ResolveCommits},
    },
};
use ledgerline_proxy::{permitted, validate};
use ledgerline_rpc::{Peer, Responder, RpcError};
use ledgerline_runtime::{probe, race};

use super::state::Node;

/// With this much waiting to be sent to the proxy, a relay takes no more.
const UNSENT_BYTES_MAX: usize = 4 << 20;

/// A request for a proxy.
pub(super) trait Relayable: Call {
    /// The answer when nothing was done.
    const UNAVAILABLE: Self::Reply;

    /// The request as a node may send it on behalf of this caller, or the answer if it may not.
    fn authorized(self, caller: &Responder<Self>) -> Result<Self, Self::Reply>;

    fn relay(self, node: &Rc<Node>, ordinal: u64, reply: Responder<Self>) {
        if let Some(answered) = node.pass_on(ordinal, self, reply) {
            node.tasks.spawn(answered);
        }
    }
}

impl Relayable for GetReadVersion {
    const UNAVAILABLE: Self::Reply = Err(Refusal::Unavailable);

    fn authorized(self, caller: &Responder<Self>) -> Result<Self, Self::Reply> {
        Ok(Self {
            priority: permitted(self.priority, caller.trust()),
            origin: Flow::origin(caller),
            ..self
        })
    }
}

impl Relayable for Commit {
    const UNAVAILABLE: Self::Reply =
        CommitOutcome::NotCommitted(Abort::Refused(Refusal::Unavailable));

    fn authorized(self, caller: &Responder<Self>) -> Result<Self, Self::Reply> {
        validate(&self, caller.trust())
            .map_err(|reason| CommitOutcome::NotCommitted(Abort::Invalid(reason)))?;
        Ok(Self {
            priority: permitted(self.priority, caller.trust()),
            origin: Flow::origin(caller),
            ..self
        })
    }
}

impl Relayable for ResolveCommits {
    const UNAVAILABLE: Self::Reply = Err(Refusal::Unavailable);

    fn authorized(self, _: &Responder<Self>) -> Result<Self, Self::Reply> {
        Ok(self)
    }

    /// The proxy has one line for all that a node relays, so each client waits here first.
    fn relay(self, node: &Rc<Node>, ordinal: u64, reply: Responder<Self>) {
        let this = node.clone();
        node.tasks.spawn(async move {
            let attempts = self.attempts.len();
            let pass_on = async |reply| {
                if let Some(answered) = this.pass_on(ordinal, self, reply) {
                    answered.await;
                }
            };
            this.relayed_resolves.run(attempts, reply, pass_on).await;
        });
    }
}

impl Node {
    /// Passes a request on to a proxy. If it was not sent, the client is told so, which spares it
    /// resolving the commit. Otherwise the future passes the answer back.
    fn pass_on<R: Relayable>(
        &self,
        ordinal: u64,
        request: R,
        reply: Responder<R>,
    ) -> Option<impl Future<Output = ()> + use<R>> {
        let Some((proxy, process, generation)) = self.proxy_to_relay_to(ordinal) else {
            reply.send(&R::UNAVAILABLE);
            return None;
        };
        let answer = match request.authorized(&reply) {
            Ok(request) => proxy.call(&request),
            Err(refusal) => {
                reply.send(&refusal);
                return None;
            }
        };
        probe("node: relayed a request to a proxy");
        let host = self.host.clone();
        Some(async move {
            // The client does not know which proxy it waits for.
            let is_dismissed = |it: &Generation| it.dismissed.contains(&process).then_some(());
            let dismissed = async {
                host.wait_for_generation(generation, is_dismissed).await;
                Err(RpcError::Lost)
            };
            match race(answer, dismissed).await {
                Ok(answer) => reply.send(&answer),
                Err(RpcError::NotSent(_)) => reply.send(&R::UNAVAILABLE),
                Err(RpcError::Lost | RpcError::Refused(_) | RpcError::Denied(_)) => drop(reply),
            }
        })
    }

    /// The proxy to relay to, if this node should. Only a client that knows the current generation
    /// can have meant this node as a relay. A proxy that has restarted does not relay, so no
    /// request goes round in a circle.
    fn proxy_to_relay_to(&self, ordinal: u64) -> Option<(Peer, Process, GenerationId)> {
        let cluster_state =
            self.host.cluster_state().filter(|cluster_state| cluster_state.ordinal() == ordinal)?;
        let generation @ Generation { proxies, .. } = cluster_state.generation.as_ref()?;
        if proxies.iter().any(|proxy| proxy.address == *self.host.address()) {
            return None;
        }
        let proxy = proxies.get(self.host.runtime.random_below(proxies.len()))?;
        let peer = self.relay_rpc.peer(&proxy.address);
        let peer = peer.fallback(&self.host.rpc).unwrap_or(peer);
        (peer.unsent_bytes() < UNSENT_BYTES_MAX).then(|| (peer, proxy.clone(), generation.id()))
    }
}
