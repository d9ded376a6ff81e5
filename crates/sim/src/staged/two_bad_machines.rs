//! The promise of progress: while all machines but two are well and connected, commits resume
//! within ten seconds, whatever those two do. No operator helps.
//!
//! Each of two tormentors takes a machine, mostly one with a role, and has it misbehave in one or two
//! ways at a time. It then lets the machine catch up, and takes another. The last one that it takes
//! may lose its disk too, or some sectors of it.

use std::{cell::RefCell, rc::Rc, time::Duration};

use futures::future::{join, join_all};
use ledgerline_client::Transaction;
use ledgerline_protocol::{
    Address,
    limits::{TRANSACTION_BYTES_MAX, VALUE_BYTES_MAX},
    messages::control::Configure,
    status::NodeClass,
};

use crate::{
    Report,
    cluster::{Cluster, Machine},
    faults::Misbehaviour,
    model::History,
    run::run,
    scenario::Scenario,
    story::{PAUSE_MAX, Story},
    world::{DiskImage, SimRng},
};

const CATCH_UP_POLL: Duration = Duration::from_millis(200);
/// A machine that has not caught up by then stays one of the two.
const CATCH_UP_POLLS_MAX: u32 = 100;

const LARGEST_COMMITS_MAX: usize = 4;

/// Each has all the draws of the one before.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Draws {
    Plain,
    AfterStalls,
    Wide,
}

pub fn run_with_two_bad_machines(seed: u64) -> Report {
    run_with(seed, Draws::Plain)
}

/// The same, with several resolvers at times, and once stalls have made the failure timeout grow.
pub fn run_with_two_bad_machines_after_stalls(seed: u64) -> Report {
    run_with(seed, Draws::AfterStalls)
}

/// The same, at times with bad sectors, links that only trickle, and commits of the largest size.
pub fn run_with_two_bad_machines_widely(seed: u64) -> Report {
    run_with(seed, Draws::Wide)
}

fn run_with(seed: u64, draws: Draws) -> Report {
    let rng = SimRng::new(seed);
    let mut scenario = Scenario::calm(rng.pick(&[5, 5, 5, 6, 7, 9]));
    let (nodes, pipeline_machines) = (rng.pick(&[1, 1, 1, 2]), rng.pick(&[0, 0, 2, 4]));
    for (index, machine) in scenario.machines.iter_mut().rev().enumerate() {
        let class = if index < pipeline_machines { NodeClass::Pipeline } else { NodeClass::Any };
        *machine = vec![class; nodes];
    }
    scenario.machines[..3].fill(vec![NodeClass::Any; nodes]);
    let shipped = scenario.settings.replace_after;
    scenario.settings.replace_after = rng.pick(&[Duration::from_secs(2), shipped]);
    run(seed, scenario, move |cluster, history| tell(cluster, history, rng, draws))
}

async fn tell(
    cluster: Rc<Cluster>,
    history: History,
    rng: SimRng,
    draws: Draws,
) -> Result<(), String> {
    let story = Story::found(cluster.clone(), history).await?;
    story.heal().await?;
    for change in [Configure::Proxies(Some(2)), Configure::LogTeams(Some(2))] {
        if rng.chance(0.3) {
            story.operator.configure(change).await;
        }
    }
    if draws >= Draws::AfterStalls {
        story.operator.configure(Configure::Resolvers(Some(rng.pick(&[1, 1, 2, 3])))).await;
        if draws == Draws::AfterStalls || rng.chance(0.5) {
            stall_most_machines(&cluster, &rng).await;
        }
    }
    story.heal().await?;
    let bad_machines =
        BadMachines { cluster: &cluster, story: &story, rng, draws, bad: RefCell::default() };
    let faults = join_all([bad_machines.run(), bad_machines.run()]);
    if draws == Draws::Wide && bad_machines.rng.chance(0.5) {
        let largest = commit_the_largest(&cluster, &story, bad_machines.rng.fork());
        story.demand_progress(join(faults, largest)).await?.1?;
    } else {
        story.demand_progress(faults).await?;
    }
    story.conclude(&[]).await
}

/// Each must be served, and the small commits beside it must not wait for longer than promised.
async fn commit_the_largest(cluster: &Cluster, story: &Story, rng: SimRng) -> Result<(), String> {
    let fill = async |transaction: Transaction| {
        let (value, count) =
            (vec![0; VALUE_BYTES_MAX], TRANSACTION_BYTES_MAX / VALUE_BYTES_MAX - 1);
        (0..count).for_each(|key| transaction.set(format!("progress/{key}"), &value));
        Ok(())
    };
    for _ in 0..rng.within(1..=LARGEST_COMMITS_MAX) {
        cluster.sleep(rng.millis(3000.0, 20_000.0)).await;
        let commit = async {
            while story.operator.database.run(fill).await.is_err() {
                cluster.sleep(CATCH_UP_POLL).await;
            }
        };
        story.within(PAUSE_MAX, "serve the largest commit", commit).await?;
    }
    Ok(())
}

/// Twice each, in turns or all at once.
async fn stall_most_machines(cluster: &Rc<Cluster>, rng: &SimRng) {
    let stall = async |machine: &Rc<Machine>| {
        for _ in 0..2 {
            let stall = cluster.sleep(rng.millis(1100.0, 2500.0));
            Misbehaviour::Pause.during(cluster, machine, stall).await;
            cluster.sleep(Duration::from_millis(1200)).await;
        }
    };
    let most = rng.sample(cluster.machines(), cluster.machines().len() / 2 + 1);
    for together in most.chunks(rng.pick(&[1, most.len()])) {
        join_all(together.iter().map(stall)).await;
    }
}

struct BadMachines<'a> {
    cluster: &'a Rc<Cluster>,
    story: &'a Story,
    rng: SimRng,
    draws: Draws,
    bad: RefCell<Vec<Rc<Machine>>>,
}

impl BadMachines<'_> {
    async fn run(&self) {
        self.cluster.sleep(self.rng.millis(1.0, 5000.0)).await;
        let mut machine = self.take_machine();
        for _ in 0..self.rng.below(3) {
            self.misbehave(&machine).await;
            if self.catches_up(&machine).await {
                self.bad.borrow_mut().retain(|bad| bad.id != machine.id);
                machine = self.take_machine();
            }
        }
        if self.draws == Draws::Wide && self.rng.chance(0.5) {
            // A node reads most of its files only when it starts.
            let away = self.cluster.sleep(self.rng.millis(1.0, 3000.0));
            let restart = self.rng.chance(0.7).then_some(Misbehaviour::Crash);
            let body = async {
                if let Some(restart) = restart {
                    restart.during(self.cluster, &machine, away).await;
                }
                self.misbehave(&machine).await;
            };
            Misbehaviour::BadSectors.during(self.cluster, &machine, body).await;
        } else {
            self.misbehave(&machine).await;
        }
        if self.rng.chance(0.3) {
            let wipe = async {
                let drives = machine.nodes.iter().map(|node| &node.drive);
                drives.for_each(|drive| drive.borrow_mut().restore(&DiskImage::default()));
            };
            Misbehaviour::PowerCut.during(self.cluster, &machine, wipe).await;
            self.misbehave(&machine).await;
        }
    }

    fn take_machine(&self) -> Rc<Machine> {
        let view = self.story.operator.database.view().get().expect("the cluster is founded");
        let holder = self.rng.pick_any(view.cluster_state.pipeline()).map(|it| it.address.clone());
        let aimed: Option<Address> = self.rng.pick(&[view.controller.clone(), holder, None]);
        let aimed = aimed.and_then(|address| self.cluster.machine_at(&address));
        let mut bad = self.bad.borrow_mut();
        let mut machines = aimed.into_iter().chain(self.rng.sample(self.cluster.machines(), 3));
        let machine = machines.find(|it| bad.iter().all(|bad| bad.id != it.id));
        bad.extend(machine);
        bad.last().expect("at most one other is bad").clone()
    }

    /// At times in two ways at once, so that a machine with a broken link can crash or hang too.
    async fn misbehave(&self, machine: &Machine) {
        let spells = async || {
            for _ in 0..self.rng.within(1..=2) {
                self.one_fault(machine).await;
            }
        };
        join_all((0..self.rng.within(1..=2)).map(|_| spells())).await;
    }

    /// One misbehaviour, which lasts or flaps.
    async fn one_fault(&self, machine: &Machine) {
        let (cluster, rng) = (self.cluster, &self.rng);
        cluster.sleep(rng.millis(1.0, 4000.0)).await;
        let draw =
            if self.draws == Draws::Wide { Misbehaviour::draw_wide } else { Misbehaviour::draw };
        let misbehaviour = draw(cluster, rng, machine, self.story.operator.machine);
        let length = rng.pick(&[rng.millis(10.0, 5000.0), rng.millis(11_000.0, 30_000.0)]);
        let (on, off) = match rng.chance(0.25) {
            true => (rng.millis(50.0, 3000.0), rng.millis(20.0, 3000.0)),
            false => (length, Duration::ZERO),
        };
        let end = cluster.timeline().now() + length;
        while cluster.timeline().now() < end {
            misbehaviour.during(cluster, machine, cluster.sleep(on)).await;
            cluster.sleep(off).await;
        }
    }

    /// As an operator would tell: all its nodes say that they are ready, and then a commit succeeds.
    async fn catches_up(&self, machine: &Machine) -> bool {
        for _ in 0..CATCH_UP_POLLS_MAX {
            self.cluster.sleep(CATCH_UP_POLL).await;
            let mut ready = 0;
            for handle in machine.nodes.iter().filter_map(|node| node.handle()) {
                ready += usize::from(handle.observe().await.is_some_and(|it| it.unready.is_none()));
            }
            if ready == machine.nodes.len() {
                self.story.commit().await;
                return true;
            }
        }
        false
    }
}
