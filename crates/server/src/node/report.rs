//! What a node says of itself, in heartbeats and to monitoring.

use std::time::Duration;

use ledgerline_protocol::status::{NodeClass, NodeReport};
use ledgerline_runtime::{Instant, Runtime};

use super::Node;

const LOAD_INTERVAL: Duration = Duration::from_millis(200);

/// Measures how busy the event loop is, one interval at a time.
#[derive(Clone, Copy)]
pub(super) struct Load {
    /// When this interval began, and for how long the loop had been busy by then.
    since: Instant,
    busy_before: Duration,
    /// How busy the loop was in the interval before this one, from 0 to 1.
    busy_share: f32,
}

impl Load {
    pub fn new(runtime: &Runtime) -> Self {
        Self { since: runtime.now(), busy_before: runtime.usage().busy, busy_share: 0.0 }
    }
}

impl Node {
    pub(super) fn report(&self) -> NodeReport {
        let pipeline = self.pipeline.get();
        let storage = Some(self.storage.report()).filter(|report| {
            self.host.info.class != NodeClass::Pipeline
                || report.holds_shards
                || report.is_rebuilding
        });
        let sequenced = pipeline.sequencer.as_ref().map(|sequencer| sequencer.watermark());
        let applied = storage.as_ref().map(|storage| storage.applied);
        let (log, coordinator) = (&self.log.disk_health, &self.coordinator.disk_health);
        NodeReport {
            cpu: self.host.runtime.usage().cpu,
            busy: self.busy(),
            stalls: self.host.stalls.get(),
            links: self.host.links.borrow().clone(),
            disk_free_bytes: self.disk.free_bytes(),
            disk_error: log.error().or(self.storage.disk_error()).or(coordinator.error()),
            is_loading: self.log.is_loading(),
            write_wait: log.write_wait().max(coordinator.write_wait()),
            recurring_write: log.recurring_write(),
            slow_logs: pipeline.sequencer.iter().flat_map(|it| it.slow_logs()).collect(),
            voting: self.coordinator.voting(),
            watermark: self.log.watermark().max(sequenced.max(applied).unwrap_or_default()),
            commit_wait: pipeline
                .proxy
                .as_ref()
                .map(|proxy| proxy.commit_wait())
                .unwrap_or_default(),
            storage,
            backup: self.backup.report(),
            resolver: pipeline.resolver.as_ref().map(|resolver| resolver.report()),
        }
    }

    fn busy(&self) -> f32 {
        let (now, Load { since, busy_before, .. }) = (self.host.runtime.now(), self.load.get());
        if now - since >= LOAD_INTERVAL {
            let busy = self.host.runtime.usage().busy;
            let share = busy.saturating_sub(busy_before).div_duration_f32(now - since);
            self.load.set(Load { since: now, busy_before: busy, busy_share: share.min(1.0) });
        }
        self.load.get().busy_share
    }
}
