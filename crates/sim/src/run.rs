//! One seed, from start to verdict.

use std::{
    cell::{Cell, RefCell},
    ffi::c_long,
    panic::{self, AssertUnwindSafe},
    rc::Rc,
    sync::Once,
    time::Duration,
};

use futures::future::LocalBoxFuture;

use crate::{
    cluster::Cluster,
    mistakes::Mistake,
    model::{AttemptCounts, History},
    probes::{self, Counts},
    scenario::Scenario,
    story,
    world::{Executor, SimRng, current_process},
};

/// Many times what the busiest sound run needs, so a run that gets here has a loop that spins.
const POLLS_PER_MACHINE_MAX: u64 = 3_000_000;
const PURGE_DELAY_MILLIS: c_long = 30_000;

pub struct Report {
    pub seed: u64,
    /// What went wrong, if anything did.
    pub violation: Option<String>,
    /// A hash of every poll of a task and every byte sent, with their times.
    pub hash: u64,
    pub simulated: Duration,
    pub polls: u64,
    pub attempt_counts: AttemptCounts,
    pub probes: Counts,
}

/// What `seed` decides before its run starts.
pub fn scenario_of(seed: u64) -> Scenario {
    let rng = SimRng::new(seed);
    let scenario = Scenario::draw(&rng.fork());
    Scenario { mistake: Mistake::draw(&rng.fork()), ..scenario }.with_bounded_adds(&rng, 0.25)
}

pub fn run_seed(seed: u64) -> Report {
    run(seed, scenario_of(seed), story::tell)
}

/// With `mistake` in place of the seed's own, if it has one.
pub fn run_seed_with_mistake(seed: u64, mistake: Mistake) -> Report {
    run(seed, Scenario { mistake: Some(mistake), ..scenario_of(seed) }, story::tell)
}

/// The seed's scenario, with [wider](crate::faults) faults, hardware and loads.
pub fn wide_scenario_of(seed: u64) -> Scenario {
    drawn(seed, Scenario::draw_wide, 0.25)
}

fn drawn(seed: u64, draw: fn(&SimRng) -> Scenario, bounded_chance: f64) -> Scenario {
    let rng = SimRng::new(seed);
    draw(&rng.fork()).with_bounded_adds(&rng, bounded_chance)
}

/// If the seed's scenario has a twin with read errors, and its own run passes, this plays that too.
pub fn run_wide_seed(seed: u64) -> Report {
    let first = run(seed, wide_scenario_of(seed), story::tell);
    let twin = Scenario::draw_with_read_errors(&SimRng::new(seed).fork());
    let Some(twin) = twin.filter(|_| first.violation.is_none()) else { return first };
    tracing::info!(?twin, "the seed is played again, with read errors");
    let mut second = run(seed, twin, story::tell);
    for (name, count) in first.probes {
        *second.probes.entry(name).or_default() += count;
    }
    Report { hash: first.hash ^ second.hash, ..second }
}

/// A busy pipeline with an order team, where commits are durable in parts before they are filed.
pub fn run_ordered_seed(seed: u64) -> Report {
    run(seed, drawn(seed, Scenario::draw_ordered, 0.4), story::tell)
}

/// A busy pipeline of many parts, where transactions race and payloads are ordered in parts.
pub fn run_contended_seed(seed: u64) -> Report {
    run(seed, drawn(seed, Scenario::draw_contended, 0.5), story::tell)
}

pub fn run(
    seed: u64,
    scenario: Scenario,
    story: impl AsyncFnOnce(Rc<Cluster>, History) -> Result<(), String> + 'static,
) -> Report {
    let story =
        |cluster, history| Box::pin(async move { story(cluster, history).await }) as Verdict;
    run_boxed(seed, scenario, Box::new(story))
}

type Verdict = LocalBoxFuture<'static, Result<(), String>>;

/// It is not generic, or it would be compiled once for each story.
fn run_boxed(
    seed: u64,
    scenario: Scenario,
    story: Box<dyn FnOnce(Rc<Cluster>, History) -> Verdict>,
) -> Report {
    // The next run needs as much memory again, and the kernel would have to clear it.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MILLIS);
    let rng = SimRng::new(!seed);
    let (executor, history) = (Executor::new(rng.fork()), History::default());
    probes::start();
    let verdict = catch_panic(|| {
        let cluster = Cluster::new(scenario, executor.clone(), rng);
        let verdict = drive(&cluster, story(cluster.clone(), history.clone()));
        executor.shut_down();
        verdict
    });
    Report {
        seed,
        violation: verdict.err(),
        hash: executor.timeline().fingerprint(),
        simulated: executor.timeline().now(),
        polls: executor.polls(),
        attempt_counts: history.attempt_counts(),
        probes: probes::finish(),
    }
}

fn drive(cluster: &Cluster, story: Verdict) -> Result<(), String> {
    let verdict = Rc::new(RefCell::new(None));
    let told = verdict.clone();
    cluster.executor.spawn(&cluster.director, async move { _ = told.replace(Some(story.await)) });
    let polls_max = POLLS_PER_MACHINE_MAX * cluster.scenario.machines.len() as u64;
    while verdict.borrow().is_none() {
        assert!(cluster.executor.step(), "the story always has a deadline");
        // Where polls take time, a loop that spins cannot keep the deadline away.
        if cluster.executor.polls() > polls_max && cluster.scenario.hardware.costs.is_none() {
            let processes = cluster.nodes().into_iter().filter_map(|node| node.process());
            let polls: Vec<_> = processes.map(|p| (p.name().to_owned(), p.polls())).collect();
            return Err(format!("something spins. Polls of each node: {polls:?}"));
        }
    }
    verdict.take().expect("the loop has ended")
}

thread_local! {
    static SIMULATING: Cell<bool> = const { Cell::new(false) };
    static PANIC: Cell<Option<String>> = const { Cell::new(None) };
}

/// A broken assertion, in a node or in the model, is a violation like any other.
fn catch_panic(run: impl FnOnce() -> Result<(), String>) -> Result<(), String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let process = current_process().map_or("nobody".into(), |p| p.name().to_owned());
            let first = PANIC.take();
            if !SIMULATING.get() || first.is_some() || tracing::enabled!(tracing::Level::ERROR) {
                usual(info);
            }
            PANIC.set(first.or(Some(format!("{process} {info}").replace('\n', " "))));
        }));
    });
    SIMULATING.set(true);
    PANIC.take();
    let verdict = panic::catch_unwind(AssertUnwindSafe(run));
    SIMULATING.set(false);
    verdict.unwrap_or_else(|_| Err(PANIC.take().unwrap_or_default()))
}
