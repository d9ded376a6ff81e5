//! A node: one process that hosts whatever roles the cluster state gives it.
//!
//! Its coordinator, log and storage run for as long as it does, and may have nothing to do. The
//! [`pipeline`] roles come and go with generations. [`router`] takes each request to its role, and
//! [`membership`] keeps the node in touch with the controller.

mod address;
mod bookmark;
mod diagnosis;
mod disk_test;
mod founding;
mod identity;
mod load;
mod log_folder;
mod membership;
mod observation;
mod old_release;
mod pipeline;
mod relay;
mod report;
mod revival;
mod router;
mod runs;
mod seek;
mod setup;
mod state;
mod succession;
mod supersession;

use std::{cell::Cell, rc::Rc, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, TryFutureExt};
use ledgerline_client::Database;
use ledgerline_controller as controller;
use ledgerline_coordinator::Coordinator;
use ledgerline_distributor as distributor;
use ledgerline_host::{
    Host, Settings,
    halt::{Erased, Reason},
    health::{beats, probes, stalls},
    memory::Share,
};
use ledgerline_log::Log;
use ledgerline_protocol::{
    BatchNumber, BootId, ClusterState, Process, Release, Trust, View,
    messages::{
        Request,
        control::{Admission, Directives},
        log::{FetchBatch, Stage, StagePiece},
        resolver::CheckShare,
        sequencer::Order,
    },
    status::NodeInfo,
};
use ledgerline_proxy::{ClientLines, Inspected};
use ledgerline_rpc::{Intake, Rpc, serve, serve_movable};
use ledgerline_runtime::{Accepted, ClientId, Listener, Signal, Socket, Tasks, race};
use ledgerline_storage::Storage;

pub(crate) use self::{bookmark::Bookmark, identity::Identity, revival::OvertakenBy};
use self::{load::Load, pipeline::Pipelines, state::Node};
pub use self::{
    observation::{NodeHandle, Observation},
    setup::{Exit, Hardware, LogFolderError, NodeError, NodeOptions},
};
use crate::{backup::Backup, change_feed::ChangeFeeds, standby::SiteService, tenants::Tenants};

/// A node that cannot hand over its roles in this time stops anyway.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a leaving node stays up, so that its last answers, and the view that replaces it, reach
/// its clients.
const LEAVE_LINGER: Duration = Duration::from_millis(100);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The least memory for requests that are arriving: a few of the largest must fit.
const INTAKE_BYTES_MIN: usize = 32 << 20;

/// Runs a node until it stops, fails to start, or finds data that it cannot understand.
pub async fn run(
    options: NodeOptions,
    hardware: Hardware,
    handle: NodeHandle,
) -> Result<Exit, NodeError> {
    let NodeOptions { cluster, address, machine, zone, class, settings } = options;
    let Hardware { runtime, listener, disk, log_disk, stores, object_stores } = hardware;
    let pairing = log_folder::check(&*disk, log_disk.as_deref()).await?;
    let release = Release::speaking(runtime.protocols());
    let (file, identity, is_adoption_saved) =
        Identity::load(&runtime, &*disk, &*stores, &cluster, &address, &release).await?;
    if let Some((pairing, log_disk)) = pairing.zip(log_disk.as_deref()) {
        pairing.save(&runtime, &*disk, log_disk).await.map_err(LogFolderError::Disk)?;
    }
    let bookmark = Bookmark::load(&*disk).await?;
    let overtaken_by = OvertakenBy::load(&*disk, &release).await?;
    let disks = Vec::from_iter(log_disk.iter().chain([&disk]).cloned());
    let (rpc, mut loopback, own_callers) =
        Rpc::with_loopback(runtime.clone(), cluster.id, address.clone());
    identity.founding.inspect(|&founding| rpc.cluster_identity().join(founding));
    let has_lost_identity = file.is_empty();
    let process = Process { address, machine, boot: BootId::new(identity.node, runtime.random()) };
    let info = NodeInfo { id: identity.node, process, class, zone, release };
    tracing::info!(node = %info.id, boot = %info.process.boot, release = info.release.name, "starting");
    let host = Rc::new(new_host(rpc, info, settings, handle.storage_lag.clone()));
    identity.cluster_state.iter().for_each(|cluster_state| host.adopt(cluster_state.clone()));
    identity.stopped_by.iter().for_each(|founding| host.rpc.cluster_identity().hear_of(founding));
    let bookmark = bookmark.zip(host.cluster_state()).and_then(|(it, state)| it.place_in(&state));
    let overtaken_by = overtaken_by.filter(|later| host.is_overtaken_by(later));

    Tasks::run(&host.runtime.clone(), async |tasks| {
        let spawner = tasks.clone();
        tasks.spawn(own_callers.map(move |caller| spawner.spawn(caller)).collect());
        let coordinator =
            Coordinator::start(host.clone(), tasks.clone(), &*disk, has_lost_identity).await?;
        let database = Database::attach(host.rpc.clone(), host.view.clone());
        let is_upgrading = Signal::new(!identity.has_adopted_stores);
        let storage = Storage::start(
            host.clone(),
            tasks.clone(),
            database.clone(),
            stores,
            is_upgrading.clone(),
            disk.clone(),
        );
        let tenants = Tenants::new(host.clone(), tasks.clone(), &database);
        let node = Rc::new(Node {
            coordinator,
            controller: Signal::default(),
            pipeline: Pipelines::new(host.clone(), tasks.clone()),
            log: Log::start(host.clone(), tasks.clone(), log_disk.unwrap_or_else(|| disk.clone())),
            backup: Backup::new(host.clone(), &database, object_stores).into(),
            change_feeds: ChangeFeeds::new(host.clone(), tasks.clone(), &database, tenants.clone()),
            tenants,
            sites: SiteService::new(host.clone(), tasks.clone(), &database),
            load: Load::new(&runtime).into(),
            withheld: Default::default(),
            leaving: handle.leaving,
            remembered: Signal::default(),
            overtaken_by: Signal::new(overtaken_by),
            contacts: identity.contacts.clone().into(),
            any_founding: host.rpc.unaffiliated(),
            relay_rpc: host.rpc.separate(),
            relayed_resolves: ClientLines::new(1),
            refusal_logged: Cell::default(),
            offers: Cell::default(),
            status_requests: Default::default(),
            disk_tester: Default::default(),
            committed: Cell::default(),
            copy_of: Default::default(),
            tasks: tasks.clone(),
            database: database.clone(),
            host,
            cluster,
            disk,
            disks,
            bookmark,
            storage,
        });
        tasks.spawn(node.clone().accept(listener));
        let claim_seat = node
            .check_address()
            .inspect_ok(|()| node.spawn_for_run(node.coordinator.clone().claim_seat()));
        futures::join!(claim_seat, node.ask_contacts(&identity.contacts)).0?;
        tasks.spawn(node.clone().spread_standing());
        node.spawn_for_run(node.clone().stay_member());
        node.spawn_for_run(node.clone().inquire_into_runs());
        node.spawn_for_run(node.clone().look_for_revived_runs());
        tasks.spawn(node.clone().stop_if_revived());
        tasks.spawn(stalls::watch(node.host.clone()));
        tasks.spawn(beats::run(node.host.clone()));
        tasks.spawn(probes::run(node.host.clone(), tasks.clone()));
        tasks.spawn(node.clone().test_disk());
        tasks.spawn(Bookmark::keep(node.host.clone(), node.storage.clone(), node.disk.clone()));
        node.spawn_for_run(node.clone().keep_seeds_informed());
        tasks.spawn(node.pipeline.clone().follow_generations());
        node.spawn_for_run(node.clone().distribute_when_named(database));
        tasks.spawn(node.clone().answer_observers(handle.observers));
        let own = node.clone();
        tasks.spawn(async move {
            while let Some(socket) = loopback.next().await {
                own.tasks.spawn(own.clone().serve_own(socket));
            }
        });
        let halted = async { node.host.halt.wait().await.into() };
        let failed = race(halted, node.keep_checking_address()).map(Err);
        let moved = async {
            node.keep_identity(file, identity, (!is_adoption_saved).then_some(is_upgrading)).await;
            runtime.sleep(LEAVE_LINGER).await;
            Exit::Restart
        };
        let exit = race(failed, race(moved, node.run_until_left().map(|()| Exit::Left)).map(Ok));
        let exit = exit.await?;
        disk_test::put_back_files(&node.disks).await;
        Ok(exit)
    })
    .await
}

fn new_host(rpc: Rpc, info: NodeInfo, settings: Settings, storage_lag: Signal<Duration>) -> Host {
    let directives = Directives {
        hold: Duration::ZERO,
        failure_timeout: settings.failure_timeout,
        suspects: Vec::new(),
        lost: Default::default(),
        trim: BatchNumber(0),
        admission: Admission::default(),
        payload_room_bytes: 0,
        load_percent: 0,
        stream_interval: Duration::ZERO,
        can_copies_wait: false,
    };
    Host {
        runtime: rpc.runtime().clone(),
        resolver_rpc: rpc.separate(),
        cursor_rpc: rpc.separate(),
        bypass: rpc.separate(),
        control_rpc: rpc.separate(),
        intake: Intake::new(settings.memory(Share::Intake).max(INTAKE_BYTES_MIN))
            .allowing_for(rpc.stall())
            .limiting_clients(settings.client_connections_max)
            .favouring(&[
                Stage::TAG,
                StagePiece::TAG,
                Order::TAG,
                CheckShare::TAG,
                FetchBatch::TAG,
            ]),
        rpc,
        info,
        settings,
        metrics: Default::default(),
        view: Signal::default(),
        offered: Signal::default(),
        other_runs: Signal::default(),
        directives: Signal::new(directives),
        controller: Signal::default(),
        lost: Signal::default(),
        halt: Default::default(),
        stalls: Cell::default(),
        busy: Cell::default(),
        has_had_storage: Cell::default(),
        present_stall: Cell::default(),
        link_narrow_until: Cell::default(),
        lateness: Cell::default(),
        vital_signs: Default::default(),
        links: Default::default(),
        prober: Default::default(),
        storage_lag,
        loans: Rc::default(),
        progress: Signal::default(),
        fence: Default::default(),
        tenant_horizon: Signal::default(),
    }
}

impl Node {
    async fn run_until_left(&self) {
        let Host { runtime, view, info, .. } = &*self.host;
        let handed_over = async {
            let (current, leaving) = (self.controller.clone(), self.leaving.clone());
            controller::run(self.host.clone(), &self.database, current, leaving).await;
            let has_role = |cluster_state: &ClusterState| {
                cluster_state.pipeline().any(|it| *it == info.process)
            };
            view.wait_until(|view| view.as_ref().is_none_or(|view| !has_role(&view.cluster_state)))
                .await;
            runtime.sleep(LEAVE_LINGER).await;
        };
        let handed_over = async {
            if self.unless_overtaken(handed_over).await.is_none() {
                self.leaving.wait_until(|leaving| *leaving).await;
            }
        };
        let out_of_time = async {
            self.leaving.wait_until(|leaving| *leaving).await;
            runtime.sleep(LEAVE_TIMEOUT).await;
            tracing::warn!("stopping, although no other node has taken over this one's roles");
        };
        race(handed_over, out_of_time).await;
    }

    async fn test_disk(self: Rc<Self>) {
        let _marks = log_folder::open_marks(&self.disks).await;
        self.disk_tester.run(&self.host.runtime, &self.disks).await;
        self.host.halt.stop(Reason::Erased(Erased));
    }

    async fn accept(self: Rc<Self>, mut listener: Box<dyn Listener>) {
        loop {
            match listener.accept().await {
                Ok(accepted) => self.tasks.spawn(self.clone().serve(accepted)),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    self.host.runtime.sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn serve(self: Rc<Self>, accepted: Accepted) {
        let (Host { runtime, rpc, intake, .. }, this) = (&*self.host, self.clone());
        let Some(grant) = self.tenants.grant(&accepted).await else { return };
        let (identity, access, limits) =
            (rpc.cluster_identity(), grant.access.clone(), grant.clone());
        let route = move |incoming| match limits.held_back_by(&incoming) {
            _ if limits.has_lapsed() => {}
            None => _ = this.route(incoming),
            Some(account) => {
                let node = this.clone();
                this.tasks.spawn(async move {
                    account.admit(incoming).await.and_then(|incoming| node.route(incoming));
                });
            }
        };
        let served = serve_movable::<Inspected>(runtime, identity, intake, accepted, access, route);
        self.close_when_overtaken(grant.while_valid(std::pin::pin!(served))).await
    }

    /// Calls between the node's roles stay on its thread.
    async fn serve_own(self: Rc<Self>, socket: Box<dyn Socket>) {
        let Host { runtime, rpc, intake, .. } = &*self.host;
        let accepted = Accepted {
            socket,
            trust: Trust::Node,
            client: ClientId::NODES,
            name: Default::default(),
        };
        serve(runtime, rpc.cluster_identity(), intake, accepted, |it| _ = self.route(it)).await
    }

    /// The backup worker runs wherever the distributor does.
    async fn distribute_when_named(self: Rc<Self>, database: Database) {
        let Host { view, info, .. } = &*self.host;
        let named = |view: &Option<Arc<View>>| {
            view.as_ref().is_some_and(|view| view.distributor.as_ref() == Some(&info.process))
        };
        loop {
            view.wait_until(named).await;
            let distribute = distributor::run(self.host.clone(), database.clone());
            race(view.wait_until(|view| !named(view)), race(distribute, self.backup.run())).await;
        }
    }
}
