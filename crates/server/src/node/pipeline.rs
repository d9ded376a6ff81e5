//! The roles that live and die with one generation. Logs are not among them: a log outlives its
//! generation, to serve what it holds.

use std::{rc::Rc, time::Duration};

use ledgerline_protocol::{Generation, GenerationId};
use ledgerline_runtime::{Scope, Signal, Tasks, yield_now};

use super::load;
use crate::{host::Host, proxy::Proxy, resolver::Resolver, sequencer::Sequencer};

/// How long a request waits for this node to hear of the generation that it names.
const NEWS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Pipeline {
    generation: Option<GenerationId>,
    pub sequencer: Option<Rc<Sequencer>>,
    pub proxy: Option<Rc<Proxy>>,
    pub resolver: Option<Rc<Resolver>>,
    _tasks: Option<Scope>,
}

impl Pipeline {
    fn ordinal(&self) -> u64 {
        self.generation.map_or(0, |generation| generation.ordinal)
    }
}

/// Starts each generation's roles on this node, and hands them their requests.
pub struct Pipelines {
    host: Rc<Host>,
    tasks: Tasks,
    current: Signal<Rc<Pipeline>>,
}

impl Pipelines {
    pub fn new(host: Rc<Host>, tasks: Tasks) -> Rc<Self> {
        Rc::new(Self { host, tasks, current: Signal::default() })
    }

    pub fn get(&self) -> Rc<Pipeline> {
        self.current.get()
    }

    /// Roles start only from a chosen cluster state, and only in the boot that it names: a restarted node
    /// has forgotten what its sequencer gave out and what its resolver saw.
    pub(super) async fn follow_generations(self: Rc<Self>) {
        loop {
            let ordinal = self.current.read(|pipeline| pipeline.ordinal());
            let generation = self.host.wait_for_cluster_state(|cluster_state| {
                cluster_state
                    .generation
                    .as_ref()
                    .filter(|_| cluster_state.ordinal() > ordinal)
                    .cloned()
            });
            let pipeline = Rc::new(self.start_roles(&generation.await));
            self.current.set(pipeline);
        }
    }

    fn start_roles(&self, generation: &Generation) -> Pipeline {
        let (host, own) = (&self.host, &self.host.info.process);
        let scope = self.tasks.scope();
        let slot = generation.resolvers.iter().position(|slot| slot.process == *own);
        // Other roles get more cores from more nodes, without the cost of handing bytes over.
        if generation.sequencer == *own || generation.proxies.contains(own) {
            scope.spawn(load::relieve_when_busy(host.runtime.clone()));
        }
        Pipeline {
            generation: Some(generation.id()),
            sequencer: (generation.sequencer == *own)
                .then(|| Sequencer::start(host.clone(), scope.clone(), generation)),
            proxy: (generation.proxies.iter().position(|proxy| proxy == own))
                .map(|slot| Proxy::start(host.clone(), self.tasks.clone(), generation, slot)),
            resolver: slot
                .map(|slot| Resolver::start(host.clone(), scope.clone(), generation, slot)),
            _tasks: Some(scope),
        }
    }

    /// Hands `action` the roles of generation `ordinal` or a later one. The news of a generation
    /// reaches nodes in no order, so this may wait a moment; after that it passes whatever roles
    /// the node has.
    pub(super) fn with_pipeline(&self, ordinal: u64, action: impl FnOnce(&Pipeline) + 'static) {
        let current = self.current.get();
        if current.ordinal() >= ordinal {
            return action(&current);
        }
        let (pipeline, runtime) = (self.current.clone(), self.host.runtime.clone());
        self.tasks.spawn(async move {
            _ = runtime
                .timeout(NEWS_TIMEOUT, pipeline.wait_until(|p| p.ordinal() >= ordinal))
                .await;
            action(&pipeline.get());
            // Very many requests may have waited, and this lets the event loop in between them.
            yield_now().await;
        });
    }

    /// Hands `action` one role of exactly this generation, or drops it if the node has none.
    pub(super) fn with_role<R: 'static>(
        &self,
        generation: GenerationId,
        role: fn(&Pipeline) -> &Option<Rc<R>>,
        action: impl FnOnce(&Rc<R>) + 'static,
    ) {
        self.with_pipeline(generation.ordinal, move |pipeline| {
            if let Some(role) =
                role(pipeline).as_ref().filter(|_| pipeline.generation == Some(generation))
            {
                action(role);
            }
        });
    }
}
