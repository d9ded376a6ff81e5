//! The distributor decides which storage servers hold which keys.
//!
//! It is the shard map's only writer. A move is four steps, and the commit path hears of none:
//!
//! 1. The distributor commits the destinations. From then on they hold back the trim point.
//! 2. Each destination sees its assignment, and copies the range from the owners.
//! 3. The distributor learns by [`Holdings`] that the copies are durable, at or above the trim
//!    point, and commits the new owners.
//! 4. The old owners see that the range is no longer assigned to them, and drop it.
//!
//! All that lasts is in the map, so a distributor may be stopped at any moment, and the next
//! carries on. [`plan`] makes every decision, [`store`] commits them, and this file runs the loops
//! that feed them.

mod gaps;
mod holds;
pub mod plan;
mod restore_times;
mod store;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    rc::Rc,
    time::Duration,
};

use futures::{
    StreamExt,
    future::{join_all, try_join_all},
};
use ledgerline_backup::restore::{self, Phase};
use ledgerline_client::Database;
use ledgerline_host::{
    Host,
    cursor::{trim_samples, was_trimmed},
    settings::WATCH_POLL,
};
use ledgerline_protocol::{
    Address, BatchNumber, KeyRange, NodeId, Version,
    messages::{
        control::ReportDistribution,
        storage::{Cut, Holdings, Measure, Measurement},
    },
    shard_map::{Replica, SHARDS, Shard},
    status::Distribution,
};
use ledgerline_runtime::{Signal, Tasks, probe, race};

use self::{
    holds::Holds,
    plan::{CutRequest, Planner, Vacated},
    store::{Store, StoreError},
};

/// The time between turns of the planner, and between inventories of a server that a move waits
/// for.
const TURN: Duration = Duration::from_millis(100);
/// A turn comes this soon after the last if there is something new to act on.
const TURN_MIN: Duration = Duration::from_millis(10);
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// Shards are measured once in this many turns, and those that are filling up fast in every turn.
const SURVEY_TURNS: u64 = 5;
/// Other servers are asked for inventories in rotation: the fewest turns between two of one server,
/// and the most servers in one turn.
const INVENTORY_TURNS_MIN: usize = 10;
const INVENTORIES_PER_TURN: usize = 100;
/// How often an idle distributor checks that it still has the lock. An operator may have written
/// off shards meanwhile.
const CONFIRM_INTERVAL: Duration = Duration::from_secs(5);
const CUT_REQUESTS_AT_ONCE: usize = 16;
/// A server that takes longer to answer does not count as a copy until it answers again.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
/// Gives the view time to settle, when two nodes both believe that they are the distributor.
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// Between searches for samples that the logs have not shown.
const SEARCH_INTERVAL: Duration = Duration::from_secs(10);

/// Runs until it is dropped.
pub async fn run(host: Rc<Host>, database: Database) {
    let active = RefCell::default();
    let hold_office = async {
        loop {
            // A distributor that is cut off from the controller may have been replaced without
            // knowing.
            host.controller.wait_until(Option::is_some).await;
            let serving = Tasks::run(&host.runtime, async |tasks| {
                serve(&host, &database, &tasks, &active).await
            });
            let Err(error) = serving.await;
            active.take();
            probe("distributor: had to take over again");
            tracing::warn!(%error, "the distributor is starting again");
            host.runtime.sleep(RESTART_DELAY).await;
        }
    };
    race(hold_office, report(&host, &active)).await;
}

/// Sends the controller summaries of the map, and gets the state of the nodes in reply.
async fn report(host: &Host, active: &RefCell<Option<Rc<Distributor>>>) {
    let Host { runtime, rpc, .. } = host;
    let summary = || {
        let distributor = active.borrow().clone()?;
        let summary = distributor.planner.borrow_mut().summary(runtime.now())?;
        let oldest_hold = distributor.holds.oldest()?;
        distributor.may_have_write_offs.update(|it| it || summary.copies_min == 0);
        let may_have_write_offs = distributor.may_have_write_offs.get();
        let snapshots = distributor.holds.snapshots();
        Some(Distribution {
            oldest_hold,
            snapshots,
            are_holds_known: true,
            may_have_write_offs,
            exclusions_as_of: Some(distributor.exclusions_as_of.get()),
            ..summary
        })
    };
    loop {
        let controller = host.controller.wait_for(Clone::clone).await;
        let interval = runtime.sleep(REPORT_INTERVAL);
        let report = ReportDistribution { from: host.info.process.boot, distribution: summary() };
        let answer = runtime.timeout(ANSWER_TIMEOUT, rpc.peer(&controller).report(&report)).await;
        if let (Ok(Ok(membership)), Some(cluster_state)) = (answer, host.cluster_state())
            && let Some(distributor) = &*active.borrow()
        {
            let (excluded, mut planner) =
                (&cluster_state.configuration.excluded, distributor.planner.borrow_mut());
            planner.on_membership(&membership, excluded, runtime.now());
            distributor.exclusions_as_of.set(cluster_state.revision);
            distributor.holds.on_membership(host, &membership, planner.oldest_sample());
            let told = host.directives.read(|directives| directives.trim);
            let trim = report.distribution.map(|distribution| told.max(distribution.trim));
            let lacked = membership.nodes.iter().filter_map(|it| it.report.log_lacks_through).max();
            distributor.is_any_log_lacking.set(trim.is_some() && lacked > trim);
            distributor.known_trim.set(trim);
        }
        interval.await;
    }
}

async fn serve(
    host: &Rc<Host>,
    database: &Database,
    tasks: &Tasks,
    active: &RefCell<Option<Rc<Distributor>>>,
) -> Result<Infallible, StoreError> {
    let observing = async { match observe(host, database, active).await {} };
    let taken = race(Store::take_over(database), observing).await;
    active.take();
    let (mut store, trim) = taken?;
    let distributor = Distributor::load(host, database, &mut store, trim).await?;
    tracing::info!(revision = store.distributor_lock().revision, "took over the shard map");
    active.replace(Some(distributor.clone()));
    tasks.spawn(distributor.clone().take_inventories(tasks.clone()));
    tasks.spawn(distributor.clone().survey());
    tasks.spawn(distributor.clone().enforce_holds());
    tasks.spawn(distributor.clone().find_samples());
    tasks.spawn(distributor.clone().follow_forecasts(database.clone()));
    let mut confirmed = host.runtime.now();
    loop {
        let (turn, turn_min) = (host.runtime.sleep(TURN), host.runtime.sleep(TURN_MIN));
        distributor.has_news.set(false);
        let edit = distributor.planner.borrow_mut().plan(host.runtime.now());
        if let Some(edit) = edit {
            store.commit(&edit).await?;
            distributor.planner.borrow_mut().on_committed();
            confirmed = host.runtime.now();
        } else if host.runtime.now() - confirmed >= CONFIRM_INTERVAL {
            store.confirm_distributor_lock().await?;
            confirmed = host.runtime.now();
        }
        let hurried = async {
            distributor.has_news.wait_until(|has_news| *has_news).await;
            turn_min.await;
        };
        race(turn, hurried).await;
    }
}

/// A standby that hears nothing from its primary cannot commit a takeover. Meanwhile this reports on the map as it is.
async fn observe(
    host: &Rc<Host>,
    database: &Database,
    active: &RefCell<Option<Rc<Distributor>>>,
) -> Infallible {
    loop {
        host.wait_for_cluster_state(|it| it.site()?.is_standby().then_some(())).await;
        host.runtime.sleep(RESTART_DELAY).await;
        let watching = Tasks::run(&host.runtime, async |tasks| -> Result<(), StoreError> {
            let (mut store, trim @ Some(_)) = Store::look_on(database).await? else {
                return Ok(());
            };
            let distributor = Distributor::load(host, database, &mut store, trim).await?;
            probe("distributor: reported on a map that it could not take over");
            active.replace(Some(distributor.clone()));
            tasks.spawn(distributor.clone().take_inventories(tasks.clone()));
            let unchanged = async {
                loop {
                    host.runtime.sleep(CONFIRM_INTERVAL).await;
                    store.confirm_distributor_lock().await?;
                }
            };
            race(unchanged, async { match distributor.holds.observe(host).await {} }).await
        });
        _ = watching.await;
        active.take();
    }
}

/// Loads the map, or writes the first one.
async fn load_planner(
    host: &Host,
    store: &mut Store,
    trim: Option<BatchNumber>,
) -> Result<Planner, StoreError> {
    let (revision, now) = (store.distributor_lock().revision, host.runtime.now());
    let mut planner = Planner::new(&host.settings, revision, trim.unwrap_or(BatchNumber(0)), now);
    if trim.is_some() {
        store.load(SHARDS, |_, value| Shard::decode(value).map(|it| planner.restore(it))).await?;
        let restore = |key: &_, value: &_| {
            planner.restore_vacated(key, value);
            Ok(())
        };
        store.load(Vacated::ROWS, restore).await?;
        if let Some(samples) = store.samples().await? {
            planner.restore_samples(samples);
        }
    } else {
        let founded = host.wait_for_cluster_state(|cluster_state| {
            (cluster_state.ordinal() > 0).then(|| cluster_state.clone())
        });
        store.commit(&planner.found(&founded.await.founders)).await?;
    }
    planner.on_committed();
    Ok(planner)
}

struct Distributor {
    host: Rc<Host>,
    planner: RefCell<Planner>,
    holds: Holds,
    /// The servers with an inventory under way. One at a time keeps their answers in order.
    asked: RefCell<BTreeSet<NodeId>>,
    /// A move has got further or a cut has been found since the planner's last turn.
    has_news: Signal<bool>,
    /// Some log lacks a batch that it is not known to have been told to forget.
    is_any_log_lacking: Signal<bool>,
    /// How far logs are known to have been told to forget.
    known_trim: Cell<Option<BatchNumber>>,
    /// A write-off deposes the distributor, which finds that out only later. So any shard that has been
    /// without a copy since the takeover counts too.
    may_have_write_offs: Cell<bool>,
    /// The revision of the cluster state whose exclusions the planner has.
    exclusions_as_of: Cell<u64>,
}

impl Distributor {
    async fn load(
        host: &Rc<Host>,
        database: &Database,
        store: &mut Store,
        trim: Option<BatchNumber>,
    ) -> Result<Rc<Self>, StoreError> {
        let mut planner = load_planner(host, store, trim).await?;
        let has_write_offs = store.has_write_offs().await?;
        // Nothing is trimmed until the holds are known.
        planner.on_holds(Version(0));
        Ok(Rc::new(Self {
            host: host.clone(),
            planner: RefCell::new(planner),
            holds: Holds::new(database),
            asked: RefCell::default(),
            has_news: Signal::default(),
            is_any_log_lacking: Signal::default(),
            known_trim: Cell::default(),
            exclusions_as_of: Cell::default(),
            may_have_write_offs: Cell::new(has_write_offs),
        }))
    }

    async fn enforce_holds(self: Rc<Self>) {
        self.holds.enforce(&self.host, |floor| self.planner.borrow_mut().on_holds(floor)).await
    }

    async fn follow_forecasts(self: Rc<Self>, database: Database) {
        let mut known = Vec::new();
        let mut follow = async || {
            let (mut restores, changed) = restore::watch(&database).await?;
            restores.retain(|it| it.is_running() && it.phase != Phase::Planning);
            let ids = Vec::from_iter(restores.iter().map(|it| it.id));
            if ids != known {
                let all =
                    try_join_all(ids.iter().map(|id| restore::forecast(&database, *id))).await?;
                self.planner.borrow_mut().on_forecast(all.concat());
                known = ids;
            }
            self.host.runtime.timeout(WATCH_POLL, changed).await.unwrap_or(Ok(()))?;
            Ok::<_, ledgerline_backup::Error>(())
        };
        loop {
            if follow().await.is_err() {
                self.host.runtime.sleep(RESTART_DELAY).await;
            }
        }
    }

    /// An earlier distributor may have let the logs forget more than its samples tell, and after a power cut
    /// those batches pass for lost. It never went beyond the two that this finds, so once is enough.
    async fn find_samples(self: Rc<Self>) {
        let host = &self.host;
        loop {
            let is_lacking = self.is_any_log_lacking.wait_until(|is_lacking| *is_lacking);
            race(is_lacking, self.until_a_log_has_trimmed_further()).await;
            let (trim, held_above) = self.planner.borrow().needed_above();
            if let Some(samples) = trim_samples(host, held_above, trim).await {
                tracing::info!(forgettable = %samples[0].number, "read samples from the logs");
                return self.planner.borrow_mut().on_samples_found(samples);
            }
            host.runtime.sleep(SEARCH_INTERVAL).await;
        }
    }

    /// A log that remembers how far it has trimmed reports no gap. But a node that copies a retired team
    /// would ask it for those batches for ever. No such copy begins before `replace_after`.
    async fn until_a_log_has_trimmed_further(&self) {
        loop {
            self.host.runtime.sleep(self.host.settings.replace_after.max(SEARCH_INTERVAL)).await;
            if let Some(trim) = self.known_trim.get()
                && was_trimmed(&self.host, trim.next()).await
                && self.known_trim.get() == Some(trim)
            {
                return;
            }
        }
    }

    async fn take_inventories(self: Rc<Self>, tasks: Tasks) {
        for turn in 0.. {
            let due: Vec<Replica> = {
                let planner = self.planner.borrow();
                let period =
                    (planner.inventories().count() / INVENTORIES_PER_TURN).max(INVENTORY_TURNS_MIN);
                let servers = planner.inventories().zip(turn..);
                let due = servers.filter(|((_, awaited), slot)| *awaited || slot % period == 0);
                due.map(|((server, _), _)| server.clone()).collect()
            };
            for server in due {
                if self.asked.borrow_mut().insert(server.node) {
                    tasks.spawn(self.clone().take_inventory(server));
                }
            }
            self.host.runtime.sleep(TURN).await;
        }
    }

    async fn take_inventory(self: Rc<Self>, server: Replica) {
        let boot = || self.planner.borrow().boot_of(server.node);
        let asked_boot = boot();
        let answer = self.host.rpc.call(&server.address, &Holdings::INVENTORY);
        let answer = self.host.runtime.patiently(ANSWER_TIMEOUT, answer).await;
        let inventory = answer.ok().and_then(Result::ok).map(|report| report.inventory);
        // After a restart meanwhile, the answer may be the earlier process's.
        if boot() == asked_boot && self.planner.borrow_mut().on_inventory(server.node, inventory) {
            self.has_news.set(true);
        }
        self.asked.borrow_mut().remove(&server.node);
    }

    /// Measures a batch of shards, and asks where to cut those that are too large or too busy.
    async fn survey(self: Rc<Self>) {
        for turn in 0.. {
            let interval = self.host.runtime.sleep(TURN);
            let survey = match turn % SURVEY_TURNS {
                0 => self.planner.borrow_mut().next_survey(),
                _ => self.planner.borrow().urgent_survey(),
            };
            let asking = survey.iter().map(|(server, ranges)| self.measure(server, ranges, None));
            let mut answers = BTreeMap::<KeyRange, Vec<Measurement>>::new();
            for (ranges, measurements) in survey.values().zip(join_all(asking).await) {
                for (range, measurement) in ranges.iter().zip(measurements) {
                    answers.entry(range.clone()).or_default().push(measurement);
                }
            }
            let cut_requests = self.planner.borrow_mut().on_survey(answers);
            let cut_requests = futures::stream::iter(cut_requests);
            let cut_request =
                cut_requests.for_each_concurrent(CUT_REQUESTS_AT_ONCE, |of| self.find_cuts(of));
            // What is left undone comes up again in a later survey.
            _ = self.host.runtime.timeout(2 * ANSWER_TIMEOUT, cut_request).await;
            interval.await;
        }
    }

    async fn find_cuts(&self, CutRequest { server, range, cut }: CutRequest) {
        let answer = self.measure(&server, std::slice::from_ref(&range), Some(cut)).await.pop();
        if let Some(measurement) = answer {
            self.planner.borrow_mut().on_cuts(range, measurement);
            self.has_news.set(true);
        }
    }

    /// Asks one server to measure `ranges`. Empty if it does not answer.
    async fn measure(
        &self,
        at: &Address,
        ranges: &[KeyRange],
        cut: Option<Cut>,
    ) -> Vec<Measurement> {
        let answer = self.host.rpc.call(at, &Measure { ranges: ranges.to_vec(), cut });
        let answer = self.host.runtime.timeout(ANSWER_TIMEOUT, answer).await;
        answer.ok().and_then(Result::ok).unwrap_or_default()
    }
}
