//! The roles that live and die with one generation. Logs are not among them: a log outlives its
//! generation, to serve what it holds.

use std::{rc::Rc, time::Duration};

use ledgerline_host::Host;
use ledgerline_protocol::{Generation, GenerationId, Process, StateId};
use ledgerline_proxy::Proxy;
use ledgerline_resolver::Resolver;
use ledgerline_runtime::{Scope, Signal, Tasks, yield_now};
use ledgerline_sequencer::Sequencer;

use super::load;

/// How long a request waits for this node to hear of the generation that it names.
const NEWS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct Pipeline {
    generation: Option<GenerationId>,
    pub run: Option<GenerationId>,
    pub sequencer: Option<Rc<Sequencer>>,
    pub proxy: Option<Rc<Proxy>>,
    pub resolver: Option<Rc<Resolver>>,
    tasks: Option<Rc<Scope>>,
    /// One of the tasks calls for socket threads when the node is busy.
    is_relieved: bool,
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
            let current = self.get();
            let news = self.host.wait_for_cluster_state(|cluster_state| {
                let generation = cluster_state.generation.as_ref()?;
                let (proxy_place, is_resolver) = self.roles_in(generation);
                let has_new_role = proxy_place.is_some() && current.proxy.is_none()
                    || is_resolver && current.resolver.is_none();
                let is_same = current.generation == Some(generation.id());
                let is_dismissed = (current.proxy.is_some() || current.resolver.is_some())
                    && generation.dismissed.contains(&self.host.info.process);
                (cluster_state.ordinal() > current.ordinal()
                    || is_same && (has_new_role || is_dismissed))
                    .then(|| (generation.clone(), cluster_state.id(), is_same && !is_dismissed))
            });
            let (generation, state, keeps_roles) = news.await;
            let running = if keeps_roles { Pipeline::clone(&current) } else { Pipeline::default() };
            self.current.set(Rc::new(self.start_roles(running, &generation, state)));
        }
    }

    fn is_own(&self, process: &Process) -> bool {
        *process == self.host.info.process
    }

    /// This node's place among the proxies, and whether it is a resolver.
    fn roles_in(&self, generation: &Generation) -> (Option<usize>, bool) {
        let place = generation.proxies.iter().position(|proxy| self.is_own(proxy));
        (place, generation.resolvers.iter().any(|partition| self.is_own(&partition.process)))
    }

    /// Adds to the `running` roles. Unless the node is dismissed, a role that has been taken away runs until its
    /// generation ends: a resolver still checks old reads, and a proxy serves the clients that have not heard.
    fn start_roles(&self, running: Pipeline, generation: &Generation, state: StateId) -> Pipeline {
        let StateId { revision, run, .. } = state;
        let Pipeline { sequencer, proxy, resolver, tasks, is_relieved, .. } = running;
        let (host, scope) = (&self.host, tasks.unwrap_or_else(|| self.tasks.scope().into()));
        let tasks = || Tasks::clone(&scope);
        let (place, is_resolver) = self.roles_in(generation);
        let is_sequencer = self.is_own(&generation.sequencer);
        // In a smaller cluster, other roles get more cores from more nodes, without the cost of handing bytes over.
        let (is_busy_role, loads) = match generation.logs.has_order_team {
            true => (generation.processes().any(|it| self.is_own(it)), load::RELIEF_AMONG_MANY),
            false => (is_sequencer || place.is_some(), load::RELIEF_WHEN_FULL),
        };
        if is_busy_role && !is_relieved {
            scope.spawn(load::relieve_when_busy(host.runtime.clone(), loads));
        }
        let start_sequencer = || Sequencer::start(host.clone(), tasks(), generation, revision);
        let start_proxy =
            |place| Proxy::start(host.clone(), self.tasks.clone(), generation, revision, place);
        let start_resolver = || Resolver::start(host.clone(), tasks(), generation);
        Pipeline {
            generation: Some(generation.id()),
            run,
            sequencer: sequencer.or_else(|| is_sequencer.then(start_sequencer)),
            proxy: proxy.or_else(|| place.map(start_proxy)),
            resolver: resolver.or_else(|| is_resolver.then(start_resolver)),
            tasks: Some(scope),
            is_relieved: is_relieved || is_busy_role,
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
