use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use ledgerline_protocol::{
    Address, ClusterState, Descent, Generation, GenerationId, Machine, Process, Version, View,
    messages::{
        control::Directives,
        coordinator::{AskCoordinator, Question},
        standby::Progress,
    },
    site::Site,
    status::{Links, NodeInfo, Stalls},
    tenants::Rights,
};
use ledgerline_rpc::{Intake, Rpc};
use ledgerline_runtime::{Instant, Runtime, Signal, race};

use crate::{
    Histogram, Metrics, Settings,
    halt::{Halt, Reason},
    links::Prober,
    loans::Loans,
    lost::Lost,
    site_fence::Fence,
    tenant_horizon::TenantHorizon,
    vital_signs::VitalSigns,
};

/// What a node gives to each of its roles.
pub struct Host {
    pub runtime: Runtime,
    pub rpc: Rpc,
    /// For checks and probes on their way to resolvers, whose queue must hold up nothing else.
    pub resolver_rpc: Rpc,
    /// For reading the logs, where one reply may take seconds.
    pub cursor_rpc: Rpc,
    /// For heartbeats and complaints: connections that no role fills.
    pub bypass: Rpc,
    /// For probes, votes and recoveries, which must wait behind no payload. Probes keep these connections open.
    pub control_rpc: Rpc,
    pub intake: Intake,
    pub info: NodeInfo,
    pub settings: Settings,
    pub loans: Rc<Loans>,
    pub metrics: Metrics,
    /// The node's view, only ever replaced by a newer one. `None` until it has heard of any cluster
    /// state.
    pub view: Signal<Option<Arc<View>>>,
    /// A cluster state of a founding that the node has not joined, but might: see `node::founding`.
    pub offered: Signal<Option<Arc<ClusterState>>>,
    pub other_runs: Signal<OtherRuns>,
    pub directives: Signal<Directives>,
    /// The controller that is answering this node's heartbeats, if any is.
    pub controller: Signal<Option<Address>>,
    /// What an operator has declared about the machines in `view`'s cluster state.
    pub lost: Signal<Lost>,
    pub halt: Halt,
    pub stalls: Cell<Stalls>,
    /// How busy the event loop has lately been, from 0 to 1.
    pub busy: Cell<f32>,
    /// If not, the node is kept for the pipeline and has had no shards since it started, so the engine's cache is empty.
    pub has_had_storage: Cell<bool>,
    /// The longest of the last few seconds.
    pub present_stall: Cell<Duration>,
    /// The least failure timeout by which this node may judge another. A node that keeps being late itself
    /// cannot tell who is to blame for a wait.
    pub lateness: Cell<Duration>,
    pub vital_signs: VitalSigns,
    pub links: RefCell<Links>,
    /// Until then the node reports that its link is narrow.
    pub link_narrow_until: Cell<Instant>,
    pub prober: RefCell<Prober>,
    /// How late storage applies batches. Zero except in drills.
    pub storage_lag: Signal<Duration>,
    /// That of the last standby's sequencer on this node.
    pub progress: Signal<Option<Progress>>,
    pub fence: Fence,
    pub tenant_horizon: Signal<TenantHorizon>,
}

/// The runs of its founding that a node has only been told of: see `node::runs`. There is one for each power cut
/// at most, of the cluster or of a copy.
#[derive(Default)]
pub struct OtherRuns {
    /// Those that wait for an inquiry, each with a cluster state.
    pub unproven: BTreeMap<Option<GenerationId>, Arc<ClusterState>>,
    pub refuted: BTreeSet<Option<GenerationId>>,
    /// One that says that the node's own run was revived, and waits for `node::revival` to check it.
    pub ahead: Option<Arc<ClusterState>>,
}

impl Host {
    pub fn address(&self) -> &Address {
        &self.info.process.address
    }

    /// The length of `count` failure timeouts.
    pub fn timeouts(&self, count: f32) -> Duration {
        let current = self.directives.read(|directives| directives.failure_timeout);
        self.settings.timeouts(count, current.max(self.lateness.get()))
    }

    pub fn is_coordinator(&self) -> bool {
        self.cluster_state().is_some_and(|it| it.coordinators.includes(self.address()))
    }

    /// The newest chosen cluster state that the node knows.
    pub fn cluster_state(&self) -> Option<Arc<ClusterState>> {
        self.view.read(|view| view.as_ref().map(|view| view.cluster_state.clone()))
    }

    /// Whether the node knows a newer cluster state than `known`.
    pub fn has_passed(&self, known: &ClusterState) -> bool {
        self.cluster_state().is_some_and(|own| own.revision > known.revision)
    }

    pub fn site(&self) -> Option<Arc<Site>> {
        self.view.read(|view| view.as_ref()?.cluster_state.configuration.site.clone())
    }

    /// Whether the node's site is known not to have been [replaced](crate::site_fence) as the primary.
    pub async fn confirm_site(&self) -> bool {
        let Some(site) = self.site() else { return true };
        self.fence.confirm(&self.runtime, &site).await
    }

    /// Waits until applications may hear of `version`.
    pub async fn until_within_limit(&self, version: Version) {
        while self.site().and_then(|it| self.fence.limit(&it)).is_some_and(|it| it < version) {
            self.confirm_site().await;
        }
    }

    /// The [horizon](crate::tenant_horizon) of a caller that is a tenant, if `version` lies beyond it.
    pub fn horizon_before(
        &self,
        version: Version,
        rights: Option<&Arc<Rights>>,
    ) -> Option<Version> {
        let (rights, site) = (rights?, self.site());
        self.tenant_horizon.read(|it| it.of(rights, site.as_deref())).filter(|it| *it < version)
    }

    /// Waits until a caller with these `rights` may see the rows of `version`.
    pub async fn until_within_horizon(&self, version: Version, rights: Option<&Arc<Rights>>) {
        while self.horizon_before(version, rights).is_some() {
            let known = self.tenant_horizon.read(|it| it.read_at);
            self.tenant_horizon.wait_until(|it| it.read_at != known).await;
        }
    }

    /// Waits until `look` finds something in the node's cluster state.
    pub async fn wait_for_cluster_state<T>(
        &self,
        mut look: impl FnMut(&Arc<ClusterState>) -> Option<T>,
    ) -> T {
        self.view.wait_for(|view| look(&view.as_ref()?.cluster_state)).await
    }

    /// Waits until `look` finds something in this generation, whose proxies and resolvers may change.
    pub async fn wait_for_generation<T>(
        &self,
        id: GenerationId,
        mut look: impl FnMut(&Generation) -> Option<T>,
    ) -> T {
        self.wait_for_cluster_state(|it| look(it.generation.as_ref().filter(|it| it.id() == id)?))
            .await
    }

    /// Ends once the node knows that a generation after this one is chosen.
    pub async fn superseded(&self, generation: GenerationId) {
        self.wait_for_cluster_state(|cluster_state| {
            (cluster_state.ordinal() > generation.ordinal).then_some(())
        })
        .await;
    }

    /// Ends once the node knows that `process` has no more part in the generation, or that a later one is chosen.
    pub async fn dismissed_or_superseded(&self, process: &Process, generation: GenerationId) {
        let dismissed =
            self.wait_for_generation(generation, |it| it.dismissed.contains(process).then_some(()));
        race(dismissed, self.superseded(generation)).await;
    }

    /// Runs `work`, and records how long it took in one of the node's `metrics.stages`.
    pub async fn timed<T>(&self, stage: &Histogram, work: impl Future<Output = T>) -> T {
        let start = self.runtime.now();
        let output = work.await;
        stage.record(self.runtime.now() - start);
        output
    }

    /// The request that puts `question` to a coordinator.
    pub fn ask_coordinator(&self, known: Arc<ClusterState>, question: Question) -> AskCoordinator {
        let asker = self.info.process.machine.clone();
        AskCoordinator { known, question, asker, tenures: Vec::new() }
    }

    /// Takes in a controller's view, unless a newer one is known, or it is of another founding or has diverged.
    pub fn learn_view(&self, new: View) {
        if self.rpc.founding() != Some(new.cluster_state.founding.id) {
            if self.may_move_to(&new.cluster_state) && self.speaks_or_halts(&new.cluster_state) {
                self.offered.set(Some(new.cluster_state));
            }
            return;
        }
        match self.view.get() {
            Some(old) if old.recency() >= new.recency() => return,
            Some(old) if old.cluster_state.descent(&new.cluster_state) == Descent::Diverged => {
                return;
            }
            _ if !self.speaks_or_halts(&new.cluster_state) => return,
            Some(old) => self
                .lost
                .update(|lost| lost.on_cluster_state(&old.cluster_state, &new.cluster_state)),
            None => self.lost.set(Lost::default()),
        }
        self.rpc.cluster_identity().hear_of(&new.cluster_state.founding);
        self.rpc.cluster_identity().raise_cluster_version(new.cluster_state.cluster_version);
        if let Some(generation) = &new.cluster_state.generation {
            // The one more is the sequencer.
            self.intake.expect_vital_callers(generation.proxies.len() + 1);
        }
        self.view.set(Some(Arc::new(new)));
    }

    /// A cluster state of another version may have lost fields on its way here, so it must be neither
    /// acted on nor saved.
    fn speaks_or_halts(&self, cluster_state: &ClusterState) -> bool {
        let verdict = self.info.release.check(cluster_state.cluster_version);
        verdict.map_err(|reason| self.halt.stop(Reason::Incompatible(reason))).is_ok()
    }

    /// Whether the node could join the founding of `cluster_state`, which is not its own, as far as
    /// cluster states tell. `node::succession` also looks at its data.
    pub fn may_move_to(&self, cluster_state: &ClusterState) -> bool {
        let revision = self.cluster_state().map(|own| own.revision);
        self.rpc.founding().is_none_or(|own| cluster_state.founding.succeeds(own, revision))
            && self.rpc.cluster_identity().may_serve(&cluster_state.founding)
    }

    /// What a chosen cluster state is to the node's own. Foundings have their own rules.
    pub fn descent(&self, other: &ClusterState) -> Descent {
        let own = self.cluster_state().filter(|own| own.founding.id == other.founding.id);
        self.after_inquiries(own.map_or(Descent::Direct, |own| own.descent(other)), other.run())
    }

    /// Adds to the `descent` of a cluster state of `run` what the node has found out about that.
    pub fn after_inquiries(&self, descent: Descent, run: Option<GenerationId>) -> Descent {
        let is_refuted = || self.other_runs.read(|runs| runs.refuted.contains(&run));
        if descent == Descent::Unproven && is_refuted() { Descent::Diverged } else { descent }
    }

    /// Takes in a cluster state that another node calls chosen. That node's folder may be from a copy of the
    /// cluster, so its word is enough only within this node's run.
    pub fn learn(&self, told: Arc<ClusterState>) {
        match self.descent(&told) {
            Descent::Direct => self.adopt(told),
            Descent::Unproven => {
                _ = self.other_runs.update(|it| it.unproven.insert(told.run(), told))
            }
            Descent::Diverged => self.other_runs.update(|runs| {
                runs.refuted.insert(told.run());
                if self.is_overtaken_by(&told) {
                    runs.ahead = Some(told);
                }
            }),
        }
    }

    pub fn is_overtaken_by(&self, other: &ClusterState) -> bool {
        self.cluster_state().is_some_and(|own| own.is_overtaken_by(other))
    }

    /// Takes in a cluster state that is known to be chosen in this cluster, keeping the hints that are known.
    pub fn adopt(&self, cluster_state: Arc<ClusterState>) {
        self.learn_view(match self.view.get() {
            Some(view) => View { cluster_state, edition: Default::default(), ..View::clone(&view) },
            None => View::without_hints(cluster_state),
        });
    }

    pub fn declare_lost(&self, machine: &Machine) {
        tracing::warn!(%machine, "an operator has declared a machine lost");
        self.lost.update(|lost| lost.declare(machine));
        // In case there is no controller, and this node is the next.
        self.directives.update(|directives| directives.lost.insert(machine.clone()));
    }
}
