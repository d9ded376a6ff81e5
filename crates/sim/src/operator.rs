//! The person who runs the cluster, with nothing but the shipped tools, on a machine that no fault
//! reaches.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use ledgerline_client::{Database, admin};
use ledgerline_protocol::{
    Trust,
    limits::COPIES,
    messages::control::Configure,
    status::{NodeStatus, Role, Status},
};
use ledgerline_runtime::probe;

use crate::{
    cluster::{Cluster, Machine},
    untested,
    world::MachineId,
};

const LOOK_EVERY: Duration = Duration::from_millis(400);
/// A status is made of reports that may each be about this old.
pub const STATUS_LAG: Duration = Duration::from_millis(1500);

pub struct Operator {
    pub machine: MachineId,
    pub database: Database,
    /// Whether to confirm a start whenever the status asks for that, even if the empty machines were retired.
    pub confirms_starts: Cell<bool>,
    cluster: Rc<Cluster>,
    /// The last answer to a request for status, and when that request was made.
    latest: RefCell<(Duration, Result<Status, String>)>,
    /// When the cluster could last survive two failures, unless machines have been excluded since.
    last_whole: Cell<Option<Duration>>,
}

impl Operator {
    pub fn new(cluster: &Rc<Cluster>) -> Rc<Self> {
        Self::at(cluster, cluster.network.add_machine())
    }

    pub fn at(cluster: &Rc<Cluster>, machine: MachineId) -> Rc<Self> {
        Rc::new(Self {
            machine,
            database: cluster.connect(&cluster.director, machine, Trust::Operator),
            confirms_starts: Cell::new(true),
            cluster: cluster.clone(),
            last_whole: Cell::new(None),
            latest: RefCell::new((Duration::ZERO, Err("status was never asked for".into()))),
        })
    }

    pub async fn found(&self) -> Result<(), String> {
        let founded = admin::found(self.database.rpc(), &self.cluster.file()).await;
        founded.map_err(|error| format!("the cluster could not be founded: {error}"))
    }

    /// False if the change was refused, or if it is not known whether it was made.
    pub async fn configure(&self, change: Configure) -> bool {
        let is_exclusion = matches!(change, Configure::Exclude(_));
        let result =
            admin::configure(self.database.rpc(), &self.cluster.file(), change.clone()).await;
        tracing::info!(?change, ?result, "configured");
        if is_exclusion {
            self.last_whole.set(None);
        }
        result.is_ok()
    }

    /// Follows the status, and confirms a start or declares a destroyed machine lost when the status asks for that,
    /// but only if the cluster has an excuse: help would hide a stall.
    pub async fn keep_watch(self: Rc<Self>) {
        loop {
            let (asked, file) = (self.cluster.timeline().now(), self.cluster.file());
            let status = admin::status(self.database.rpc(), &file).await;
            let waiting_for = status.as_ref().ok().and_then(|status| status.waiting_for.clone());
            _ = self.latest.replace((asked, status.map_err(|error| format!("no status: {error}"))));
            tracing::debug!(complaint = self.complaint(), moving = self.shards_moving(), "status");
            let is_whole = |status: &Status| {
                status.failures_survivable_without_snapshots as usize == COPIES - 1
                    && status.configuration.excluded.is_empty()
            };
            if self.with_status(is_whole) == Some(true) && self.complaint().is_none() {
                self.last_whole.set(Some(asked.saturating_sub(STATUS_LAG)));
            }
            if self.confirms_starts.get()
                && self.may_need_help()
                && waiting_for.as_ref().is_some_and(|text| {
                    text.contains(Status::CONFIRM_START) && self.names_a_bad_disk(text)
                })
            {
                let told = admin::confirm_start(self.database.rpc(), &file).await;
                tracing::info!(waiting_for, ?told, "confirmed a start");
            }
            for machine in self.cluster.destroyed_machines() {
                if machine.is_destroyed()
                    && self.may_need_help()
                    && waiting_for.as_ref().is_some_and(|text| text.contains(machine.name.as_str()))
                {
                    probe("operator: declared a machine lost");
                    tracing::info!(?machine, waiting_for, "declaring lost");
                    _ = self.declare_lost(&machine).await;
                }
            }
            self.cluster.sleep(LOOK_EVERY).await;
        }
    }

    pub async fn declare_lost(&self, machine: &Machine) -> Result<(), String> {
        machine.is_given_up.set(true);
        let (file, name) = (self.cluster.file(), machine.name.clone());
        let told = untested::declare_lost(self.database.rpc(), &file, name).await;
        told.map(|_| machine.is_declared_lost.set(true)).map_err(|error| error.to_string())
    }

    /// Whether more has gone wrong than the promise of progress covers. If not, it applies once the
    /// passing faults are over.
    fn may_need_help(&self) -> bool {
        self.last_whole
            .get()
            .is_none_or(|whole| self.cluster.machines_stopped_since(whole) >= COPIES)
    }

    /// A start with whole disks must need no word.
    fn names_a_bad_disk(&self, text: &str) -> bool {
        let has_lost_bytes =
            |it: &Rc<Machine>| it.nodes.iter().any(|node| node.drive.borrow().has_lost_bytes());
        let damaged = self.cluster.machines().into_iter().filter(has_lost_bytes);
        damaged.chain(self.cluster.destroyed_machines()).any(|it| text.contains(it.name.as_str()))
    }

    /// Waits for a status that was asked for after this call.
    pub async fn look_again(&self) {
        let now = self.cluster.timeline().now();
        while self.latest.borrow().0 < now {
            self.cluster.sleep(LOOK_EVERY / 4).await;
        }
    }

    pub fn with_status<T>(&self, look: impl FnOnce(&Status) -> T) -> Option<T> {
        self.latest.borrow().1.as_ref().ok().map(look)
    }

    /// Sets the counts of roles, and waits until the cluster has them and has had time to place them.
    pub async fn reshape(&self, proxies: u32, log_teams: u32) {
        assert!(self.configure(Configure::Proxies(Some(proxies))).await);
        assert!(self.configure(Configure::LogTeams(Some(log_teams))).await);
        self.database.runtime().sleep(Duration::from_secs(5)).await;
        let view = self.database.view().get().expect("it has reached the controller");
        let generation = view.cluster_state.generation.as_ref().expect("the cluster is founded");
        assert_eq!(
            [generation.proxies.len(), generation.logs.batch_teams().len()],
            [proxies as usize, log_teams as usize]
        );
    }

    /// The newest generation that the operator's client has heard of, or zero.
    pub fn generation(&self) -> u64 {
        self.database.view().get().map_or(0, |view| view.cluster_state.ordinal())
    }

    pub fn shards_moving(&self) -> Option<u64> {
        self.with_status(|status| Some(status.distribution.as_ref()?.shards_moving)).flatten()
    }

    /// By the latest status, why the cluster is not as safe as its machines allow. `None` if it is.
    pub fn complaint(&self) -> Option<String> {
        let latest = self.latest.borrow();
        let status = match &latest.1 {
            Ok(status) => status,
            Err(error) => return Some(error.clone()),
        };
        if !status.available {
            return Some(format!("it is unavailable, and waiting for {:?}", status.waiting_for));
        }
        let copies = status.distribution.as_ref().map_or(0, |shards| shards.copies_min as usize);
        if copies < COPIES {
            return Some(format!("some shard has {copies} copies"));
        }
        let machines = self.cluster.machines();
        let usable =
            |machine: &&Rc<Machine>| !status.configuration.excluded.contains(&machine.name);
        let best = machines.iter().filter(usable).count().saturating_sub(COPIES).min(COPIES - 1);
        if (status.failures_survivable_without_snapshots as usize) < best {
            let is_held = status.distribution.as_ref().is_some_and(|it| it.oldest_hold.is_some());
            let beside = if is_held { ", beside a hold" } else { "" };
            let survivable = status.failures_survivable_without_snapshots;
            return Some(format!("it survives {survivable} failures, not {best}{beside}"));
        }
        let listed = |address| status.nodes.iter().any(|n| n.info.process.address == address);
        let unlisted = self.cluster.nodes().into_iter().find(|node| !listed(node.address.clone()));
        let unlisted = unlisted.map(|node| format!("{node:?} has not joined"));
        unlisted.or_else(|| status.nodes.iter().find_map(|node| self.complaint_about(node)))
    }

    fn complaint_about(&self, node: &NodeStatus) -> Option<String> {
        let (address, roles) = (&node.info.process.address, &node.roles);
        if self.cluster.machine_at(address).is_none() {
            let missed = roles.iter().any(|&role| role != Role::Storage) || node.down_for.is_none();
            missed.then(|| format!("{address} is gone, but is taken to be {roles:?}"))
        } else if node.down_for.is_some() {
            Some(format!("{address} is taken to be down"))
        } else if roles.contains(&Role::Coordinator) && node.report.voting.is_none() {
            Some(format!("the coordinator {address} does not vote"))
        } else if node.report.storage.as_ref().is_some_and(|storage| storage.is_rebuilding) {
            Some(format!("{address} is rebuilding its store"))
        } else {
            node.report.disk_error.as_ref().map(|error| format!("{address} reports: {error}"))
        }
    }
}
