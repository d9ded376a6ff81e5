//! The benchmarks' jobs, written on the layers. Each has a model of its own, and its own keys.

use std::{sync::Arc, time::Duration};

use ledgerline_workloads::{Error, Pace, Plan, Workload};

use super::Worker;

const FOREVER: Duration = Duration::from_secs(1 << 20);

/// Loads, drives and audits `job`.
pub async fn run(worker: &Worker, job: impl Workload) {
    let (database, runtime) = (worker.database.clone(), worker.database.runtime().clone());
    let driver = ledgerline_workloads::Worker::new(Arc::new(job), database, runtime, 0, 1);
    // These transactions are several times the size of the others.
    let pace = Pace::Open {
        rate: 0.1 / worker.cluster.scenario.pace.as_secs_f64(),
        in_flight_max: 4,
        burst: None,
    };
    let work = async {
        driver.load().await?;
        let stop = async {
            worker.closing.wait_until(|&closing| closing).await;
            driver.progress().stop();
            std::future::pending().await
        };
        let plan = Plan { pace, length: FOREVER, grace: FOREVER };
        ledgerline_runtime::race(driver.drive(plan), stop).await?;
        driver.audit().await
    };
    match work.await {
        Ok(()) => ledgerline_runtime::probe("workload: a job passed its audit"),
        Err(wrong @ Error::Inconsistent(_)) => panic!("{wrong}"),
        Err(error) => tracing::info!(%error, "a job was given up"),
    }
}
