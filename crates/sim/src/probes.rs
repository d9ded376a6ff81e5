//! Counts the rare paths that a run takes, provokes some, and lets faults lie in wait for them.

use std::{cell::RefCell, collections::BTreeMap};

use futures::channel::oneshot;
use ledgerline_runtime::Hooks;

use crate::world::{Process, SimRng, current_process};

/// Every probe and provocation in the source of the crates that the simulator runs, found by `build.rs`.
pub const DECLARED: &[&str] = &include!(concat!(env!("OUT_DIR"), "/probes.rs"));

pub type Counts = BTreeMap<&'static str, u64>;

thread_local! {
    static COUNTS: RefCell<Counts> = const { RefCell::new(Counts::new()) };
    static AMBUSH: RefCell<Option<(SimRng, oneshot::Sender<Process>)>> = const { RefCell::new(None) };
    static PROVOCATIONS: RefCell<Option<Provocations>> = const { RefCell::new(None) };
}

/// Each seed leaves some places alone, so that the others get to go deep.
struct Provocations {
    rng: SimRng,
    /// That a place is provoked at all.
    share: f64,
    /// For each place that has been reached.
    chances: BTreeMap<&'static str, f64>,
}

/// Starts counting this thread's probes from zero.
pub fn start() {
    COUNTS.take();
    AMBUSH.take();
    PROVOCATIONS.take();
    ledgerline_runtime::set_hooks(Hooks { on_probe, should_provoke });
}

/// Provokes rare paths for as long as `work` takes.
pub async fn provoking<T>(rng: SimRng, work: impl Future<Output = T>) -> T {
    let share = rng.pick(&[0.0, 0.3, 0.7]);
    PROVOCATIONS.set(Some(Provocations { rng, share, chances: BTreeMap::new() }));
    let output = work.await;
    PROVOCATIONS.take();
    output
}

fn should_provoke(name: &'static str) -> bool {
    let is_provoked = PROVOCATIONS.with_borrow_mut(|provocations| {
        let Some(Provocations { rng, share, chances }) = provocations else { return false };
        let draw = || if rng.chance(*share) { rng.pick(&[0.05, 0.5, 1.0]) } else { 0.0 };
        let chance = *chances.entry(name).or_insert_with(draw);
        chance > 0.0 && rng.chance(chance)
    });
    if is_provoked {
        COUNTS.with_borrow_mut(|counts| *counts.entry(name).or_default() += 1);
    }
    is_provoked
}

pub fn finish() -> Counts {
    AMBUSH.take();
    COUNTS.take()
}

/// Waits for a probe, the rarer the likelier, and returns the process that reached it.
pub async fn next_rare(rng: &SimRng) -> Process {
    let (sender, sprung) = oneshot::channel();
    AMBUSH.set(Some((rng.clone(), sender)));
    sprung.await.expect("there is one ambush at a time")
}

fn on_probe(name: &'static str) {
    tracing::debug!("probe: {name}");
    let count = COUNTS
        .with_borrow_mut(|counts| *counts.entry(name).and_modify(|count| *count += 1).or_insert(1));
    let sprung = AMBUSH.with_borrow_mut(|a| a.take_if(|(rng, _)| rng.chance(0.5 / count as f64)));
    if let Some(((_, sender), process)) = sprung.zip(current_process()) {
        _ = sender.send(process);
    }
}
