//! The controller: the one coordinator that watches the nodes and changes the cluster state.
//!
//! It is not on the path of any transaction, so losing it alone pauses nothing. Two may believe
//! that they hold the office at once; only the higher ballot can get a cluster state chosen ([`quorum`]),
//! and nobody acts on a cluster state that is not chosen.
//!
//! Once it has won an [`election`], it keeps a [`roster`] from the nodes' heartbeats
//! ([`heartbeats`]), and runs two tasks:
//!
//! - One changes the cluster state. [`upkeep`] and [`complaints`] decide when, [`shape`] and
//!   [`placement`] what the next generation is to be, and [`recovery`] brings that about.
//!   [`succession`] replaces coordinators, and [`upgrade`] raises the cluster version.
//! - The other keeps [`watch`] over the nodes' health ([`assessment`]), the view's hints and the
//!   [`admission`], and decides on the controller's own [`resignation`].
//!
//! [`crate::health`] explains failure detection as a whole.

mod admission;
mod assessment;
mod complaints;
mod election;
pub mod ending;
mod heartbeats;
mod placement;
mod quorum;
mod recovery;
mod resignation;
mod roster;
mod shape;
mod status;
mod succession;
#[cfg(test)]
mod tests;
mod upgrade;
mod upkeep;
pub mod votes;
mod watch;
mod zones;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use ledgerline_protocol::{
    Address, Ballot, BatchNumber, ClusterState, Machine, View,
    messages::control::{Complain, Configure, Membership, ReportDistribution},
    status::{Distribution, RecoveryStatus},
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{Instant, Signal, Tasks, probe, race};

pub use self::shape::pipeline_nodes_wanted;
use self::{
    admission::Throttle,
    assessment::Assessment,
    heartbeats::Beats,
    placement::Placement,
    quorum::{Deposed, Quorum},
    roster::{Health, Roster},
};
use crate::{health::timing::INTERVAL, host::Host};

/// After looking, it rests this long for each node, so that a thousand arrivals are one event.
const REST_FOR_EACH_NODE: Duration = Duration::from_micros(20);
/// How long a new controller waits for the nodes that matter before it places any role. It is
/// also all that its predecessor's machine gets, for which the coordinators have waited already.
const ROLL_CALL_WAIT: Duration = Duration::from_millis(40);
const RECOVERIES_REMEMBERED: usize = 16;
const CHANGES_WAITING_MAX: usize = 16;

pub struct Controller {
    host: Rc<Host>,
    tasks: Tasks,
    ballot: Ballot,
    elected: Instant,
    view: Signal<Rc<View>>,
    roster: Signal<Roster>,
    beats: RefCell<BTreeMap<Address, Signal<Beats>>>,
    /// Counts events that call for a fresh look.
    news: Signal<u64>,
    /// Waiting to be judged.
    complaint: Cell<Option<Complain>>,
    changes: RefCell<VecDeque<(Configure, Responder<Configure>)>>,
    /// Declared lost, and silent ever since: a new machine may take the name of a lost one.
    lost: RefCell<BTreeSet<Machine>>,
    assessment: RefCell<Assessment>,
    distribution: RefCell<Option<Distribution>>,
    trim: Cell<BatchNumber>,
    throttle: RefCell<Throttle>,
    /// For status. `None` while no change to the cluster state is needed.
    waiting_for: RefCell<Option<String>>,
    /// Set while a recovery is under way.
    recovering_since: Cell<Option<Instant>>,
    last_recovery: Cell<Instant>,
    /// Set while the roles could be placed better.
    improvable_since: Cell<Option<Instant>>,
    recoveries: RefCell<VecDeque<(Instant, RecoveryStatus)>>,
}

/// Stands for election whenever there is no controller. `office` holds the controller while this
/// node is it. Ends once the node is `leaving` and has handed over what it can.
pub async fn run(host: Rc<Host>, office: Signal<Option<Rc<Controller>>>, leaving: Signal<bool>) {
    let (mut last_ballot, mut backoff) = (Ballot::default(), election::Backoff::default());
    loop {
        let left = leaving.wait_until(|leaving| *leaving).map(|()| None);
        let won = election::win(&host, last_ballot, &mut backoff).map(Some);
        let Some((ballot, cluster_state)) = race(left, won).await else { return };
        last_ballot = ballot;
        probe("controller: elected");
        tracing::info!(round = ballot.round, "elected controller");
        let why = Tasks::run(&host.runtime, async |tasks| {
            let controller = Controller::start(host.clone(), tasks, ballot, cluster_state);
            office.set(Some(controller.clone()));
            race(controller.keep_cluster_state(), controller.keep_watch()).await
        });
        let why = why.await;
        office.set(None);
        tracing::info!("no longer the controller: {why}");
    }
}

impl Controller {
    fn start(
        host: Rc<Host>,
        tasks: Tasks,
        ballot: Ballot,
        cluster_state: Arc<ClusterState>,
    ) -> Rc<Self> {
        let inherited = host.view.get().expect("the cluster state was learned");
        let (edition, controller) = ((ballot, 0), Some(host.address().clone()));
        let view = View {
            cluster_state: cluster_state.clone(),
            edition,
            controller,
            ..View::clone(&inherited)
        };
        let (now, directives) = (host.runtime.now(), host.directives.get());
        let this = Rc::new(Self {
            tasks,
            ballot,
            elected: now,
            view: Signal::new(Rc::new(view)),
            roster: Signal::new(Roster::new(host.settings.disk_reserve_bytes)),
            beats: RefCell::default(),
            news: Signal::default(),
            complaint: Cell::default(),
            changes: RefCell::default(),
            lost: directives.lost.clone().into(),
            assessment: RefCell::new(Assessment {
                failure_timeout: directives.failure_timeout,
                suspects: Vec::new(),
            }),
            distribution: RefCell::default(),
            trim: Cell::new(directives.trim),
            throttle: RefCell::default(),
            waiting_for: RefCell::new(Some("a new controller to hear from the nodes".into())),
            recovering_since: Cell::default(),
            last_recovery: Cell::new(now),
            improvable_since: Cell::default(),
            recoveries: RefCell::default(),
            host,
        });
        // The last controller has been given up, so its machine is probably in trouble.
        let mut coordinators = cluster_state.coordinators.members.iter();
        let predecessor =
            coordinators.find(|it| Some(&it.address) == inherited.controller.as_ref());
        let suspect = predecessor.map(|it| it.machine.clone());
        let suspect = suspect.filter(|machine| *machine != this.host.info.process.machine);
        // The suspects include the machines that were missing, which status must not forget.
        for process in BTreeSet::from_iter(cluster_state.processes().chain(&directives.suspects)) {
            this.tasks.spawn(this.clone().call_roll(process.clone(), suspect.clone()));
        }
        this
    }

    /// Ends once a new controller has heard from enough nodes to say how the cluster is.
    pub async fn await_roll_call(&self) {
        let left = (self.elected + 2 * ROLL_CALL_WAIT) - self.host.runtime.now();
        if !left.is_zero() {
            self.host.runtime.sleep(left).await;
        }
    }

    pub fn on_configure(&self, change: Configure, responder: Responder<Configure>) {
        if self.changes.borrow().len() < CHANGES_WAITING_MAX {
            self.changes.borrow_mut().push_back((change, responder));
            self.stir();
        }
    }

    pub fn on_distribution(
        &self,
        ReportDistribution { from, distribution }: ReportDistribution,
    ) -> Membership {
        let trim = distribution.as_ref().map(|distribution| distribution.trim);
        self.trim.set(self.trim.get().max(trim.unwrap_or_default()));
        if self.view.read(|view| view.distributor.as_ref().is_some_and(|it| it.boot == from)) {
            distribution.iter().for_each(|distribution| self.forget_replaced(distribution));
            self.distribution.replace(distribution);
        }
        let lost = self.lost.borrow().iter().cloned().collect();
        Membership {
            nodes: self.nodes(),
            listening_for: self.host.runtime.now() - self.elected,
            lost,
        }
    }

    pub fn on_declared_lost(&self, machine: Machine) {
        self.lost.borrow_mut().insert(machine);
    }

    fn is_lost(&self, machine: &Machine) -> bool {
        self.lost.borrow().contains(machine)
            || self.host.lost.read(|lost| lost.coordinators.contains(machine))
    }

    /// Forgets the lost machines that nothing waits for any more.
    fn forget_replaced(&self, distribution: &Distribution) {
        let cluster_state = self.cluster_state();
        self.lost.borrow_mut().retain(|machine| {
            distribution.servers_in_use.iter().any(|server| server.machine == *machine)
                || cluster_state
                    .coordinators
                    .members
                    .iter()
                    .any(|member| member.machine == *machine)
        });
    }

    fn cluster_state(&self) -> Arc<ClusterState> {
        self.view.read(|view| view.cluster_state.clone())
    }

    fn placement(&self, cluster_state: &ClusterState) -> Option<Placement> {
        let (own, timeout, now) =
            (self.host.address(), self.failure_timeout(), self.host.runtime.now());
        self.roster.read(|roster| Placement::choose(roster, cluster_state, own, timeout, now))
    }

    /// Has both tasks take a fresh look.
    fn stir(&self) {
        self.news.update(|news| *news += 1);
    }

    /// Waits for news after `seen`, or for a moment.
    async fn await_news(&self, seen: &mut u64) {
        let nodes = self.roster.read(|roster| roster.members().len()) as u32;
        if REST_FOR_EACH_NODE * nodes > Duration::from_millis(1) {
            self.host.runtime.sleep(REST_FOR_EACH_NODE * nodes).await;
        }
        _ = self.host.runtime.timeout(INTERVAL, self.news.wait_until(|news| news != seen)).await;
        *seen = self.news.get();
    }

    /// The only task that changes the cluster state. Ends with the reason to leave office.
    async fn keep_cluster_state(self: &Rc<Self>) -> String {
        let cluster_state = self.cluster_state();
        let all_heard = self.roster.wait_until(|roster| {
            cluster_state.processes().all(|process| roster.health(process) != Health::Unheard)
        });
        _ = self.host.runtime.timeout(ROLL_CALL_WAIT, all_heard).await;
        self.waiting_for.replace(None);
        let Err(why) = self.change_as_needed().await;
        why
    }

    async fn change_as_needed(self: &Rc<Self>) -> Result<Infallible, String> {
        let deposed = |why: Deposed| format!("the coordinators did not accept a change ({why:?})");
        let mut seen = 0;
        loop {
            let cluster_state = self.cluster_state();
            let change = || self.changes.borrow_mut().pop_front();
            // Survivors start no generation: its cluster state would be on too few disks.
            let depleted = self.host.lost.read(|lost| lost.depletes(&cluster_state));
            if depleted && self.with_better_coordinators(&cluster_state).is_none() {
                self.waiting_for.replace(Some("three machines to be coordinators".into()));
                self.await_news(&mut seen).await;
            } else if !depleted && let Some(reason) = self.reason_to_recover(&cluster_state) {
                self.recovering_since.set(Some(self.host.runtime.now()));
                self.recover(reason, None).await.map_err(deposed)?;
                self.recovering_since.set(None);
            } else if self.is_leaving() {
                return Err("this node is leaving".into());
            } else if let Some((change, responder)) = change() {
                responder.send(&self.configure(&cluster_state, change).await.map_err(deposed)?);
            } else if let Some(next) = self.without_trimmed(&cluster_state) {
                probe("controller: forgot a retired generation");
                self.change_cluster_state(next).await.map_err(deposed)?;
            } else if let Some(next) = self.with_better_coordinators(&cluster_state) {
                probe("controller: changing the coordinators");
                self.change_cluster_state(next).await.map_err(deposed)?;
                return Err("there are new coordinators".into());
            } else {
                self.await_news(&mut seen).await;
            }
        }
    }

    fn is_leaving(&self) -> bool {
        self.roster.read(|roster| roster.get(self.host.address()).is_some_and(|own| own.leaving))
    }

    /// The inner result is the operator's answer.
    async fn configure(
        &self,
        cluster_state: &ClusterState,
        change: Configure,
    ) -> Result<Result<(), String>, Deposed> {
        if let Configure::Finalize(version) = change {
            return self.finalize(version).await;
        }
        match self
            .roster
            .read(|roster| upkeep::configured(roster, &cluster_state.configuration, change))
        {
            Ok(configuration) => self
                .change_cluster_state(ClusterState { configuration, ..cluster_state.clone() })
                .await
                .map(Ok),
            Err(reason) => Ok(Err(reason)),
        }
    }

    async fn change_cluster_state(&self, next: ClusterState) -> Result<(), Deposed> {
        let known = self.cluster_state();
        assert!(
            next.cluster_version == known.cluster_version
                || next.cluster_version > known.cluster_version && next.ordinal() > known.ordinal(),
            "the cluster version only rises, and only with a new generation"
        );
        let quorum =
            Quorum { host: &self.host, ballot: self.ballot, timeout: election::TIMEOUT_MAX };
        let cluster_state =
            quorum.choose(&known, ClusterState { revision: known.revision + 1, ..next }).await?;
        let mut view = View { cluster_state, ..View::clone(&self.view.get()) };
        if view.cluster_state.coordinators.epoch > known.coordinators.epoch {
            // Ballots start again in the new register, and its first controller must outrank us.
            view.edition = Default::default();
        }
        self.publish(view);
        Ok(())
    }

    fn publish(&self, mut view: View) {
        view.edition.1 += 1;
        self.view.set(Rc::new(view.clone()));
        self.host.learn_view(view);
    }

    fn note_recovery(&self, recovery: RecoveryStatus) {
        self.last_recovery.set(self.host.runtime.now());
        self.roster.update(Roster::forget_load);
        let mut recoveries = self.recoveries.borrow_mut();
        if recoveries.len() == RECOVERIES_REMEMBERED {
            recoveries.pop_front();
        }
        recoveries.push_back((self.host.runtime.now(), recovery));
    }
}
