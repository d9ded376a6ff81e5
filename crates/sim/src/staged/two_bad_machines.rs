//! The promise of progress: while all machines but two are well and connected, commits resume
//! within ten seconds, whatever those two do. No operator helps.
//!
//! Each of two tormentors takes a machine, mostly one with a role, and has it misbehave in one or two
//! ways at a time. It then lets the machine catch up, and takes another. The last one that it takes
//! may lose its disk too.

use std::{cell::RefCell, rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_protocol::{Address, messages::control::Configure, status::NodeClass};

use crate::{
    Report,
    cluster::{Cluster, Machine},
    faults::Misbehaviour,
    model::History,
    run::run,
    scenario::Scenario,
    story::Story,
    world::{DiskImage, SimRng},
};

const CATCH_UP_POLL: Duration = Duration::from_millis(200);
/// A machine that has not caught up by then stays one of the two.
const CATCH_UP_POLLS_MAX: u32 = 100;

pub fn run_with_two_bad_machines(seed: u64) -> Report {
    run_with(seed, false)
}

/// The same, with several resolvers at times, and once stalls have made the failure timeout grow.
pub fn run_with_two_bad_machines_after_stalls(seed: u64) -> Report {
    run_with(seed, true)
}

fn run_with(seed: u64, has_past: bool) -> Report {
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
    run(seed, scenario, move |cluster, history| tell(cluster, history, rng, has_past))
}

async fn tell(
    cluster: Rc<Cluster>,
    history: History,
    rng: SimRng,
    has_past: bool,
) -> Result<(), String> {
    let story = Story::found(cluster.clone(), history).await?;
    story.heal().await?;
    for change in [Configure::Proxies(Some(2)), Configure::LogTeams(Some(2))] {
        if rng.chance(0.3) {
            story.operator.configure(change).await;
        }
    }
    if has_past {
        story.operator.configure(Configure::Resolvers(Some(rng.pick(&[1, 1, 2, 3])))).await;
        stall_most_machines(&cluster, &rng).await;
    }
    story.heal().await?;
    let bad_machines =
        BadMachines { cluster: &cluster, story: &story, rng, bad: RefCell::default() };
    story.demand_progress(join_all([bad_machines.run(), bad_machines.run()])).await?;
    story.conclude(&[]).await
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
        self.misbehave(&machine).await;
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
        let misbehaviour = Misbehaviour::draw(cluster, rng, machine, self.story.operator.machine);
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
