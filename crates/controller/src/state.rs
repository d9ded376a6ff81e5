//! What the controller's tasks share, for one term of one node.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet, VecDeque},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use ledgerline_host::{
    Host,
    health::{Steadiness, timing::INTERVAL},
    pacing::backlog::Throttle,
};
use ledgerline_protocol::{
    Address, Ballot, BatchNumber, BootId, ClusterState, GenerationId, Machine, Process, View,
    messages::control::{Complain, Configure},
    site::{Site, SiteChange},
    status::{Distribution, RecoveryStatus},
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{Instant, Signal, Tasks};

use super::{
    election,
    paxos::{Deposed, Proposer},
    placement::Placement,
    roster::Roster,
};

/// A task sleeps this long for each node between passes over the roster, so that a thousand
/// heartbeats cause one pass.
const REST_FOR_EACH_NODE: Duration = Duration::from_micros(20);
const RECOVERIES_REMEMBERED: usize = 16;
/// So many recoveries may follow each other at once: two bad machines can take as many to find.
const RECOVERIES_AT_ONCE: u32 = 4;
/// Each further one within [`BACKOFF_PERIOD`] waits twice as long after the last, between these.
const BACKOFF_MIN: Duration = Duration::from_millis(20);
const BACKOFF_MAX: Duration = Duration::from_millis(500);
const BACKOFF_PERIOD: Duration = Duration::from_secs(10);
/// How long a controller keeps its predecessor's hints about nodes that it has not heard from.
const HINTS_INHERITED_FOR: Duration = Duration::from_secs(3);

/// If commits go on while all complaints involve one proxy or resolver, it is enough to replace that.
pub(super) struct LoneComplaint {
    pub complaint: Complain,
    pub suspect: Process,
    pub since: Instant,
}

pub struct Controller {
    pub(super) host: Rc<Host>,
    pub(super) tasks: Tasks,
    pub(super) ballot: Ballot,
    pub(super) elected: Instant,
    pub(super) view: Signal<Rc<View>>,
    pub(super) roster: Signal<Roster>,
    pub(super) beats: RefCell<BTreeMap<Address, Signal<Beats>>>,
    /// The nodes that have been silent for a failure timeout, and are not yet down.
    pub(super) silent: RefCell<BTreeSet<Address>>,
    /// The nodes that are in a run which may have followed this one, and when each last said so.
    pub(super) in_later_runs: RefCell<BTreeMap<Address, Instant>>,
    /// Counts events that call for a fresh look.
    pub(super) news: Signal<u64>,
    /// Waiting to be judged.
    pub(super) complaint: Cell<Option<Complain>>,
    /// The last complaint that a dismissal may settle.
    pub(super) lone_complaint: RefCell<Option<LoneComplaint>>,
    pub(super) changes: RefCell<VecDeque<(Configure, Responder<Configure>)>>,
    /// What the recovery under way is to make of the site's record.
    pub(super) site_change: RefCell<Option<SiteChange>>,
    /// The newest record of the other site's that has been heard.
    pub(super) peer_site: Signal<Option<Arc<Site>>>,
    /// Whether the last try to [confirm](ledgerline_host::site_fence) the site has failed.
    pub(super) is_fenced: Cell<bool>,
    /// Declared lost, and silent ever since: a new machine may take the name of a lost one.
    pub(super) lost: RefCell<BTreeSet<Machine>>,
    /// The machines that the stored lists of nodes and of keepers name, once each has been read.
    pub(super) stored_nodes: RefCell<Option<BTreeSet<Machine>>>,
    pub(super) stored_keepers: RefCell<Option<BTreeSet<Machine>>>,
    pub(super) assessment: RefCell<Assessment>,
    pub(super) distribution: RefCell<Option<Distribution>>,
    /// For each excluded machine, a revision of the cluster state since which it has been so without a break.
    pub(super) excluded_since: RefCell<BTreeMap<Machine, u64>>,
    pub(super) keepers: RefCell<super::kept_data::Keepers>,
    pub(super) snapshot_copies: RefCell<super::kept_data::Counts>,
    pub(super) trim: Cell<BatchNumber>,
    pub(super) surveyed: RefCell<Surveyed>,
    /// The retired teams that some node was lately ready to join.
    pub(super) teams_ready: Cell<Vec<(GenerationId, usize)>>,
    pub(super) throttle: RefCell<Throttle>,
    /// For status. `None` while no change to the cluster state is needed.
    pub(super) waiting_for: RefCell<Option<String>>,
    /// Set while a recovery waits for logs that only a forced one could do without.
    pub(super) are_logs_lost: Cell<bool>,
    /// Set while a recovery is under way.
    pub(super) recovering_since: Cell<Option<Instant>>,
    /// When its first wait for stores to open ends. That is no sign of being stuck: any successor would wait too.
    pub(super) excused_until: Cell<Option<Instant>>,
    pub(super) last_recovery: Cell<Instant>,
    /// Set while the roles could be placed better.
    pub(super) improvable_since: Cell<Option<Instant>>,
    pub(super) recoveries: RefCell<VecDeque<(Instant, RecoveryStatus)>>,
}

pub struct Assessment {
    pub failure_timeout: Duration,
    /// What the failure timeout would be, but for delays that are over.
    pub present_timeout: Duration,
    /// As in the directives.
    pub payload_room_bytes: usize,
    pub load_percent: u8,
    pub stream_interval: Duration,
    pub suspects: Vec<Process>,
}

/// What the nodes have said of the logs on their disks. A boot is asked once.
#[derive(Default)]
pub(super) struct Surveyed {
    pub(super) boots: BTreeMap<Address, BootId>,
    /// For each team of a generation. With each holder is the boot that wrote its log.
    pub(super) holders: BTreeMap<(GenerationId, usize), BTreeMap<Address, (Process, BootId)>>,
    /// The addresses at which a node has answered the present seal without having that generation. A node may
    /// do so before it is surveyed, or even heard.
    pub(super) blank: BTreeSet<(GenerationId, Address)>,
}

/// One node's heartbeats.
#[derive(Default)]
pub(super) struct Beats {
    pub(super) count: u64,
    /// Who sent the latest, and when.
    pub(super) last: Option<(BootId, Duration)>,
}

fn excluded_since(now: &ClusterState, earlier: &BTreeMap<Machine, u64>) -> BTreeMap<Machine, u64> {
    let since = |machine| earlier.get(machine).copied().unwrap_or(now.revision);
    now.configuration.excluded.iter().map(|it| (it.clone(), since(it))).collect()
}

impl Controller {
    pub(super) fn new(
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
        let mut roster = Roster::new(host.settings.disk_reserve_bytes);
        roster.order_team_from = Some(host.settings.order_team_from);
        roster.steadiness = Steadiness::inherited(host.vital_signs.last_steady.get());
        roster.inherited_zones = cluster_state.shared_zones.clone();
        roster.inherited_lost_owners = inherited.lost_owners.clone();
        Rc::new(Self {
            tasks,
            ballot,
            elected: now,
            view: Signal::new(Rc::new(view)),
            roster: Signal::new(roster),
            beats: RefCell::default(),
            silent: RefCell::default(),
            in_later_runs: RefCell::default(),
            news: Signal::default(),
            complaint: Cell::default(),
            lone_complaint: RefCell::default(),
            changes: RefCell::default(),
            site_change: RefCell::default(),
            is_fenced: Cell::default(),
            peer_site: Signal::default(),
            lost: directives.lost.clone().into(),
            stored_nodes: RefCell::default(),
            stored_keepers: RefCell::default(),
            assessment: RefCell::new(Assessment {
                failure_timeout: directives.failure_timeout,
                present_timeout: directives.failure_timeout,
                payload_room_bytes: directives.payload_room_bytes,
                load_percent: directives.load_percent,
                stream_interval: directives.stream_interval,
                suspects: Vec::new(),
            }),
            distribution: RefCell::default(),
            excluded_since: excluded_since(&cluster_state, &BTreeMap::new()).into(),
            keepers: RefCell::default(),
            snapshot_copies: RefCell::default(),
            trim: Cell::new(directives.trim),
            surveyed: RefCell::default(),
            teams_ready: Cell::default(),
            throttle: RefCell::default(),
            waiting_for: RefCell::new(Some("a new controller to hear from the nodes".into())),
            are_logs_lost: Cell::default(),
            recovering_since: Cell::default(),
            excused_until: Cell::default(),
            last_recovery: Cell::new(now),
            improvable_since: Cell::default(),
            recoveries: RefCell::default(),
            host,
        })
    }

    pub(super) fn cluster_state(&self) -> Arc<ClusterState> {
        self.view.read(|view| view.cluster_state.clone())
    }

    pub(super) fn is_lost(&self, machine: &Machine) -> bool {
        self.lost.borrow().contains(machine)
            || self.host.lost.read(|lost| lost.coordinators.contains(machine))
    }

    pub(super) fn placement(&self, cluster_state: &ClusterState) -> Option<Placement> {
        let (own, timeout, now) =
            (self.host.address(), self.failure_timeout(), self.host.runtime.now());
        self.roster.read(|roster| Placement::choose(roster, cluster_state, own, timeout, now))
    }

    /// Has both tasks take a fresh look.
    pub(super) fn notify(&self) {
        self.news.update(|news| *news += 1);
    }

    /// Waits for news after `seen`, or for a moment.
    pub(super) async fn await_news(&self, seen: &mut u64) {
        let nodes = self.roster.read(|roster| roster.members().len()) as u32;
        if REST_FOR_EACH_NODE * nodes > Duration::from_millis(1) {
            self.host.runtime.sleep(REST_FOR_EACH_NODE * nodes).await;
        }
        _ = self.host.runtime.timeout(INTERVAL, self.news.wait_until(|news| news != seen)).await;
        *seen = self.news.get();
    }

    pub(super) async fn change_cluster_state(&self, next: ClusterState) -> Result<(), Deposed> {
        let known = self.cluster_state();
        assert!(
            next.cluster_version == known.cluster_version
                || next.cluster_version > known.cluster_version && next.ordinal() > known.ordinal(),
            "the cluster version only rises, and only with a new generation"
        );
        let quorum =
            Proposer { host: &self.host, ballot: self.ballot, timeout: election::TIMEOUT_MAX };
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

    pub(super) fn publish(&self, mut view: View) {
        view.edition.1 += 1;
        self.excluded_since.replace_with(|earlier| excluded_since(&view.cluster_state, earlier));
        self.view.set(Rc::new(view.clone()));
        self.host.learn_view(view);
    }

    pub(super) fn note_recovery(&self, recovery: RecoveryStatus) {
        self.last_recovery.set(self.host.runtime.now());
        self.roster.update(Roster::forget_load);
        let mut recoveries = self.recoveries.borrow_mut();
        if recoveries.len() == RECOVERIES_REMEMBERED {
            recoveries.pop_front();
        }
        recoveries.push_back((self.host.runtime.now(), recovery));
    }

    /// How long the next recovery must wait. Every one is synced by the coordinators and sent to
    /// every node, and if the last few have cured nothing, the evidence needs time to come in.
    pub(super) fn recovery_backoff(&self) -> Duration {
        let (recoveries, now) = (self.recoveries.borrow(), self.host.runtime.now());
        let recent = recoveries.iter().filter(|&&(at, _)| now - at < BACKOFF_PERIOD).count() as u32;
        recent.checked_sub(RECOVERIES_AT_ONCE).map_or(Duration::ZERO, |doublings| {
            (self.last_recovery.get() + BACKOFF_MAX.min(BACKOFF_MIN * (1 << doublings))) - now
        })
    }

    pub(super) fn has_recovered_within(&self, time: Duration) -> bool {
        self.recoveries.borrow().back().is_some_and(|&(at, _)| self.host.runtime.now() - at < time)
    }

    pub(super) fn is_newly_elected(&self) -> bool {
        self.host.runtime.now() - self.elected < HINTS_INHERITED_FOR
    }

    pub(super) fn failure_timeout(&self) -> Duration {
        self.assessment.borrow().failure_timeout
    }

    /// The failure timeout while no machine stalls.
    pub(super) fn least_timeout(&self) -> Duration {
        self.host.settings.failure_timeout
    }

    pub(super) fn timeouts(&self, count: f32) -> Duration {
        self.host.settings.timeouts(count, self.failure_timeout())
    }
}
