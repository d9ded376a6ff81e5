//! Plays a story on a cluster that has settled.

use std::{rc::Rc, time::Duration};

use ledgerline_client::Database;
use ledgerline_protocol::Trust;

use ledgerline_sim::{
    cluster::Cluster, probes::Counts, run::run, scenario::Scenario, story::Story,
};

pub const SECOND: Duration = Duration::from_secs(1);
pub const TIME_LIMIT: Duration = Duration::from_secs(60);

/// The suite plays each story on one seed, and `scripts/stories` on many. Each must pass on all.
/// `STORY_TRACE=info` prints what happens.
pub fn seed() -> u64 {
    chosen_seed().unwrap_or(1)
}

pub fn chosen_seed() -> Option<u64> {
    if let Ok(filter) = std::env::var("STORY_TRACE") {
        static TRACING: std::sync::Once = std::sync::Once::new();
        TRACING.call_once(|| {
            ledgerline_sim::print_traces(filter.parse().expect("STORY_TRACE is a filter"))
        });
    }
    std::env::var("STORY_SEED").ok().map(|seed| seed.parse().expect("STORY_SEED is a number"))
}

/// Plays `incident` on a cluster that has settled.
pub fn stage(scenario: Scenario, incident: impl AsyncFnOnce(&Rc<Cluster>, &Story) + 'static) {
    stage_and_count_probes(scenario, incident);
}

pub fn stage_and_count_probes(
    scenario: Scenario,
    incident: impl AsyncFnOnce(&Rc<Cluster>, &Story) + 'static,
) -> Counts {
    stage_on(seed(), scenario, incident)
}

pub fn stage_on(
    seed: u64,
    scenario: Scenario,
    incident: impl AsyncFnOnce(&Rc<Cluster>, &Story) + 'static,
) -> Counts {
    let report = run(seed, scenario, async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        cluster.sleep(3 * SECOND).await;
        story.within(TIME_LIMIT, "get through the incident", incident(&cluster, &story)).await
    });
    assert_eq!(report.violation, None);
    report.probes
}

pub fn application(cluster: &Cluster) -> Database {
    cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Client)
}

/// Like [`stage`], for incidents that take minutes.
pub fn stage_at_length(
    scenario: Scenario,
    incident: impl AsyncFnOnce(&Rc<Cluster>, &Story) + 'static,
) {
    stage_at_length_on(seed(), scenario, incident);
}

pub fn stage_at_length_on(
    seed: u64,
    scenario: Scenario,
    incident: impl AsyncFnOnce(&Rc<Cluster>, &Story) + 'static,
) {
    let report = run(seed, scenario, async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        story.within(300 * SECOND, "get through the incident", incident(&cluster, &story)).await
    });
    assert_eq!(report.violation, None, "seed {seed}");
}
