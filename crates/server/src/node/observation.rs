//! Reaching a running node from outside: to monitor it, or to stop it.

use std::{rc::Rc, time::Duration};

use futures::channel::oneshot;
use ledgerline_protocol::{
    metrics::NodeMetrics,
    status::{NodeReport, Status, StorageReport, health::LAG_MAX},
};
use ledgerline_runtime::Signal;

use super::state::Node;

#[derive(Debug)]
pub struct Observation {
    /// Why the node is not doing its share, if it is not.
    pub unready: Option<&'static str>,
    pub generation: u64,
    pub report: NodeReport,
    /// The node's metrics, without hot prefixes.
    pub metrics: NodeMetrics,
    /// The status of the whole cluster, if this node is the controller.
    pub cluster: Option<Status>,
    /// The progress of a standby, if this node is its sequencer.
    pub standby: Option<ledgerline_protocol::messages::standby::Progress>,
}

pub(super) type Observers = Signal<Vec<oneshot::Sender<Observation>>>;

/// Reaches a running node from outside, from any thread.
#[derive(Clone, Default)]
pub struct NodeHandle {
    pub(super) observers: Observers,
    pub(super) leaving: Signal<bool>,
    pub(super) storage_lag: Signal<Duration>,
}

impl NodeHandle {
    /// For drills: has storage apply everything this late, while it goes on answering.
    pub fn hold_storage_back(&self, lag: Duration) {
        self.storage_lag.set(lag);
    }

    /// Has the node hand over its roles and stop.
    pub fn leave(&self) {
        self.leaving.set(true);
    }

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
        Observation {
            unready: self.unready(&report),
            generation: self
                .host
                .cluster_state()
                .map_or(0, |cluster_state| cluster_state.ordinal()),
            metrics: self.totals(),
            cluster: self.controller.get().map(|controller| controller.status()),
            standby: self.host.progress.get().filter(|progress| {
                self.host
                    .cluster_state()
                    .is_some_and(|it| it.ordinal() == progress.generation.ordinal)
            }),
            report,
        }
    }

    pub(super) fn metrics(&self) -> NodeMetrics {
        NodeMetrics { hot_prefixes: self.storage.hot_prefixes(), ..self.totals() }
    }

    fn totals(&self) -> NodeMetrics {
        let (runtime, queues) = (&self.host.runtime, self.queues().into_iter());
        NodeMetrics {
            elapsed: runtime.now().0,
            cpu: runtime.usage().cpu,
            resident_bytes: runtime.resident_bytes(),
            queues: queues.map(|(name, depth)| (name.into(), depth as u64)).collect(),
            hot_prefixes: Vec::new(),
            counters: self.host.metrics.counters(),
            clients: self.tenants.usage(),
            transactions: self.tenants.transactions(),
            stored_bytes: self.tenants.stored_bytes(),
            stages: self.host.metrics.timings(),
        }
    }

    fn queues(&self) -> Vec<(&'static str, usize)> {
        let mut queues = self.log.queues().to_vec();
        queues.extend(self.pipeline.get().proxy.iter().flat_map(|proxy| proxy.queues()));
        queues.extend(self.pipeline.get().resolver.iter().flat_map(|resolver| resolver.queues()));
        queues.extend(self.storage.queues().into_iter().flatten());
        queues
    }

    fn unready(&self, report: &NodeReport) -> Option<&'static str> {
        let Some(cluster_state) =
            self.host.cluster_state().filter(|cluster_state| cluster_state.generation.is_some())
        else {
            return Some("it has not joined a founded cluster");
        };
        let is_coordinator = cluster_state.coordinators.includes(self.host.address());
        let troubles = [
            (self.leaving.get(), "it is stopping"),
            (self.host.controller.read(Option::is_none), "it is not in touch with a controller"),
            (report.disk_error.is_some(), "it cannot write its disk"),
            (is_coordinator && report.voting.is_none(), "its coordinator is catching up"),
            (self.is_storage_behind(report), "its storage is catching up"),
            (self.storage.is_refilling(), "its storage is copying its shards afresh"),
        ];
        troubles.into_iter().find_map(|(applies, reason)| applies.then_some(reason))
    }

    /// Readers are no measure of this: there may be none, and any client can name any version.
    fn is_storage_behind(&self, report: &NodeReport) -> bool {
        let newest = self.committed.get().max(report.watermark.version);
        let is_lagging =
            |it: &StorageReport| it.holds_shards && newest.time_since(it.applied.version) > LAG_MAX;
        self.storage.is_opening() || report.storage.as_ref().is_some_and(is_lagging)
    }
}
