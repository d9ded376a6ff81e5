//! Counts the rare paths that a run takes, and lets faults lie in wait for them.

use std::{cell::RefCell, collections::BTreeMap};

use futures::channel::oneshot;

use crate::world::{Process, SimRng, current_process};

/// Every probe in the source of the crates that the simulator runs, found by `build.rs`.
pub const DECLARED: &[&str] = &include!(concat!(env!("OUT_DIR"), "/probes.rs"));

pub type Counts = BTreeMap<&'static str, u64>;

thread_local! {
    static COUNTS: RefCell<Counts> = const { RefCell::new(Counts::new()) };
    static AMBUSH: RefCell<Option<(SimRng, oneshot::Sender<Process>)>> = const { RefCell::new(None) };
}

/// Starts counting this thread's probes from zero.
pub fn start() {
    COUNTS.take();
    AMBUSH.take();
    ledgerline_runtime::set_probe_sink(on_probe);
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
