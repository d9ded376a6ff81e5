//! A look at a running node, for monitoring.

use std::rc::Rc;

use futures::channel::oneshot;
use ledgerline_protocol::status::{NodeReport, Status};
use ledgerline_runtime::Signal;

use super::{Node, NodeHandle};
use crate::Metrics;

pub struct Observation {
    /// Why the node is not doing its share, if it is not.
    pub unready: Option<&'static str>,
    pub generation: u64,
    pub report: NodeReport,
    pub metrics: Metrics,
    /// How much waits in each queue of the roles that the node has.
    pub queues: Vec<(&'static str, usize)>,
    /// Only the controller tells of the whole cluster.
    pub cluster: Option<Status>,
}

pub(super) type Observers = Signal<Vec<oneshot::Sender<Observation>>>;

impl NodeHandle {
    /// Answered by the node's own event loop, so not before it has started, nor while it is stuck.
    pub async fn observe(&self) -> Option<Observation> {
        let (sender, observation) = oneshot::channel();
        self.observers.update(|observers| {
            observers.retain(|observer| !observer.is_canceled());
            observers.push(sender);
        });
        observation.await.ok()
    }
}

impl Node {
    pub(super) async fn answer_observers(self: Rc<Self>, observers: Observers) {
        loop {
            observers.wait_until(|observers| !observers.is_empty()).await;
            for observer in observers.update(std::mem::take) {
                _ = observer.send(self.observe());
            }
        }
    }

    fn observe(&self) -> Observation {
        let report = self.report();
        let mut queues = self.log.queues().to_vec();
        queues.extend(self.pipeline.get().proxy.iter().flat_map(|proxy| proxy.queues()));
        queues.extend(self.storage.queues().into_iter().flatten());
        Observation {
            unready: self.unready(&report),
            generation: self.host.record().map_or(0, |record| record.ordinal()),
            metrics: self.host.metrics.clone(),
            cluster: self.controller.get().map(|controller| controller.status()),
            report,
            queues,
        }
    }

    fn unready(&self, report: &NodeReport) -> Option<&'static str> {
        let Some(record) = self.host.record().filter(|record| record.generation.is_some()) else {
            return Some("it has not joined a founded cluster");
        };
        let is_coordinator = record.coordinators.includes(self.host.address());
        let troubles = [
            (self.leaving.get(), "it is stopping"),
            (self.host.controller.read(Option::is_none), "it is not in touch with a controller"),
            (report.disk_error.is_some(), "it cannot write its disk"),
            (is_coordinator && report.voting.is_none(), "its coordinator is catching up"),
            (self.storage.is_behind(), "its storage is catching up"),
        ];
        troubles.into_iter().find_map(|(applies, reason)| applies.then_some(reason))
    }
}
