//! Counts the rare paths that a run takes, provokes some, and lets faults lie in wait for them.

use std::{cell::RefCell, collections::BTreeMap};

use futures::channel::oneshot;
use ledgerline_runtime::Hooks;

use crate::world::{Process, SimRng, current_process};

/// Every probe and provocation in the source of the crates that the simulator runs, found by `build.rs`.
pub const DECLARED: &[&str] = &include!(concat!(env!("OUT_DIR"), "/probes.rs"));

pub type Counts = BTreeMap<&'static str, u64>;

struct Ambush {
    rng: SimRng,
    aims_at_control: bool,
    sender: oneshot::Sender<Process>,
}

thread_local! {
    static COUNTS: RefCell<Counts> = const { RefCell::new(Counts::new()) };
    static AMBUSH: RefCell<Option<Ambush>> = const { RefCell::new(None) };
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

/// From now on, provokes these places alone, each with its chance.
pub fn provoke_only(rng: SimRng, chances: impl Into<BTreeMap<&'static str, f64>>) {
    PROVOCATIONS.set(Some(Provocations { rng, share: 0.0, chances: chances.into() }));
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

/// How often this run has reached a probe so far.
pub fn count(name: &str) -> u64 {
    COUNTS.with_borrow(|counts| counts.get(name).copied().unwrap_or(0))
}

pub fn finish() -> Counts {
    AMBUSH.take();
    COUNTS.take()
}

/// Waits for a probe, the rarer the likelier, and returns the process that reached it. If it
/// `aims_at_control`, the steps of elections and recoveries stay likely however often they come.
pub async fn next_rare(rng: &SimRng, aims_at_control: bool) -> Process {
    let (sender, sprung) = oneshot::channel();
    AMBUSH.set(Some(Ambush { rng: rng.clone(), aims_at_control, sender }));
    sprung.await.expect("there is one ambush at a time")
}

fn on_probe(name: &'static str) {
    tracing::debug!("probe: {name}");
    let count = COUNTS
        .with_borrow_mut(|counts| *counts.entry(name).and_modify(|count| *count += 1).or_insert(1));
    let is_sprung = |ambush: &mut Ambush| {
        let is_control = || name.starts_with("controller") || name.starts_with("coordinator");
        let is_aimed_at = ambush.aims_at_control && is_control();
        ambush.rng.chance(if is_aimed_at { 0.3 } else { 0.5 / count as f64 })
    };
    let sprung = AMBUSH.with_borrow_mut(|ambush| ambush.take_if(is_sprung));
    if let Some((Ambush { sender, .. }, process)) = sprung.zip(current_process()) {
        _ = sender.send(process);
    }
}
