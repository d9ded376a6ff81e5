//! What a node says of itself, in heartbeats and to monitoring.

use ledgerline_protocol::status::{NodeClass, NodeReport, PresentDelays};

use super::state::Node;

/// A heartbeat must stay small.
const MISDIALS_MAX: usize = 4;

impl Node {
    pub(super) fn report(&self) -> NodeReport {
        let pipeline = self.pipeline.get();
        let storage = Some(self.storage.report()).filter(|report| {
            self.host.info.class != NodeClass::Pipeline
                || report.holds_shards
                || report.is_rebuilding
                || !report.snapshots.is_empty()
                || !report.set_aside.is_empty()
                || !report.unknown_folders.is_empty()
        });
        self.host.has_had_storage.update(|has_had| has_had || storage.is_some());
        let sequenced = pipeline.sequencer.as_ref().map(|sequencer| sequencer.watermark());
        let ordinal = self.host.cluster_state().map(|it| it.ordinal());
        let noted = self.bookmark.filter(|it| Some(it.1) == ordinal).map(|(batch, _)| batch);
        let applied = self.storage.followed().max(noted);
        let (log, coordinator) = (&self.log.disk_health, &self.coordinator.disk_health);
        let network_load = pipeline.proxy.as_ref().map_or(0.0, |proxy| proxy.network_load());
        self.host.busy.set(self.load.borrow_mut().busy_share(&self.host.runtime));
        NodeReport {
            cpu: self.host.runtime.usage().cpu,
            busy: self.host.busy.get().max(network_load),
            cores: self.host.runtime.cores(),
            cpu_quota: self.host.runtime.cpu_quota(),
            lacks_io_uring: self.host.settings.lacks_io_uring,
            withheld_share: self.withheld.borrow_mut().share(&self.host.runtime),
            stalls: self.host.stalls.get(),
            links: self.host.links.borrow().clone(),
            misdials: self.host.rpc.misdials().into_iter().take(MISDIALS_MAX).collect(),
            disk_free_bytes: self.disks.iter().map(|it| it.free_bytes()).min().unwrap_or(0),
            unnamed_host: self.host.settings.unnamed_host,
            volume: self.disk.volume(),
            disk_error: log.error().or(self.storage.disk_error()).or(coordinator.error()),
            is_disk_error_of_storage: self.storage.disk_error().is_some()
                && log.error().or(coordinator.error()).is_none(),
            is_loading: self.log.is_loading(),
            write_wait: log.write_wait().max(coordinator.write_wait()),
            recurring_write: log.recurring_write(),
            present: Some(PresentDelays {
                stall: self.host.present_stall.get(),
                write: log.present_write(),
            }),
            slow_logs: pipeline.sequencer.iter().flat_map(|it| it.slow_logs()).collect(),
            voting: self.coordinator.voting(),
            watermark: self.log.watermark().max(sequenced.max(applied).unwrap_or_default()),
            commit_wait: pipeline
                .proxy
                .as_ref()
                .map(|proxy| proxy.commit_wait())
                .unwrap_or_default(),
            has_held_back: pipeline.proxy.as_ref().is_some_and(|proxy| proxy.has_held_back()),
            committed_bytes: self.host.metrics.committed_bytes.get(),
            commit_rates: self.host.metrics.commits.rates(self.host.runtime.now()),
            storage,
            backup: self.backup.report(),
            resolver: pipeline.resolver.as_ref().map(|resolver| resolver.report()),
            disk_test: Some(self.disk_tester.report(self.host.runtime.now())),
            log_lacks_through: self.log.lacks_through(),
            dropped_commits: self.log.dropped_commits(),
            whole_logs: self.log.whole_generations(),
            is_opening_store: self.storage.is_opening(),
            payload_room_bytes: self.host.settings.staged_bytes_max(),
            has_narrow_link: self.host.runtime.now() < self.host.link_narrow_until.get(),
        }
    }
}
