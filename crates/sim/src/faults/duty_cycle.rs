//! Starving processes of processor time, as a container's quota or a crowded machine does.

use std::{convert::Infallible, time::Duration};

use crate::{
    cluster::Cluster,
    world::{Process, SimRng},
};

/// A process is stopped and let run by turns, for about so long each.
#[derive(Clone, Copy, Debug)]
pub struct DutyCycle {
    stopped: Duration,
    running: Duration,
}

impl DutyCycle {
    pub fn draw(rng: &SimRng) -> Self {
        let stopped = rng.millis(30.0, 2000.0);
        Self { stopped, running: stopped.mul_f64(rng.magnitude(0.1, 10.0)) }
    }

    /// Goes on until dropped.
    pub async fn impose(self, cluster: &Cluster, rng: &SimRng, victims: &[Process]) -> Infallible {
        let about = |mean: Duration| cluster.sleep(mean.mul_f64(0.2 + 1.6 * rng.fraction()));
        loop {
            about(self.running).await;
            let _stopped = Stopped::new(victims);
            about(self.stopped).await;
        }
    }
}

struct Stopped<'a>(&'a [Process]);

impl<'a> Stopped<'a> {
    fn new(processes: &'a [Process]) -> Self {
        processes.iter().for_each(Process::pause);
        Self(processes)
    }
}

impl Drop for Stopped<'_> {
    fn drop(&mut self) {
        self.0.iter().for_each(Process::resume);
    }
}
