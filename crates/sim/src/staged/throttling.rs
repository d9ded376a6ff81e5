//! A staged run in which machines get little of a processor for minutes, with the shipped settings.
//! Failure detection misfires at first. It must adapt, and commits must go on.

use std::{cell::Cell, rc::Rc, time::Duration};

use futures::future::select_all;
use ledgerline_protocol::status::NodeClass;
use ledgerline_runtime::race;

use crate::{
    Report, cluster::Cluster, faults::DutyCycle, model::History, run::run, scenario::Scenario,
    story::Story, world::SimRng,
};

const TIME_TO_ADAPT: Duration = Duration::from_secs(60);
const TIME_WATCHED: Duration = Duration::from_secs(180);
/// One in twenty seconds.
const RECOVERIES_MAX: u64 = 9;
const COMMITS_MIN: u32 = 5;
const COMMIT_EVERY: Duration = Duration::from_millis(100);

pub fn run_with_throttling(seed: u64) -> Report {
    let rng = SimRng::new(seed);
    let mut scenario = Scenario::calm(rng.pick(&[3, 5, 5, 8]));
    if scenario.machines.len() == 8 {
        scenario.machines[..4].fill(vec![NodeClass::Pipeline]);
    }
    run(seed, scenario, move |cluster, history| tell(cluster, history, rng))
}

async fn tell(cluster: Rc<Cluster>, history: History, rng: SimRng) -> Result<(), String> {
    let story = Story::found(cluster.clone(), history).await?;
    story.heal().await?;
    let victims = rng.sample(cluster.machines(), rng.pick(&[1, 2, usize::MAX, usize::MAX]));
    let victims: Vec<_> = victims.iter().map(|machine| machine.processes()).collect();
    let duty_cycle = DutyCycle::draw(&rng);
    tracing::info!(?duty_cycle, victims = victims.len(), "FAMINE");
    let throttling = async {
        let duty_cycles =
            victims.iter().map(|victim| Box::pin(duty_cycle.impose(&cluster, &rng, victim)));
        match select_all(duty_cycles).await.0 {}
    };
    let commits = Cell::new(0);
    let work = async {
        loop {
            story.commit().await;
            commits.update(|commits| commits + 1);
            cluster.sleep(COMMIT_EVERY).await;
        }
    };
    let watch = async {
        cluster.sleep(TIME_TO_ADAPT).await;
        let before = story.operator.generation();
        commits.set(0);
        cluster.sleep(TIME_WATCHED).await;
        story.operator.generation() - before
    };
    let (recoveries, commits) = (race(watch, race(throttling, work)).await, commits.get());
    tracing::info!(recoveries, commits, "FAMINE over");
    if recoveries > RECOVERIES_MAX || commits < COMMITS_MIN {
        return Err(format!(
            "progress: {recoveries} recoveries and {commits} commits in {TIME_WATCHED:?}, \
             with {} machines on {duty_cycle:?}",
            victims.len()
        ));
    }
    story.conclude(&[]).await
}
