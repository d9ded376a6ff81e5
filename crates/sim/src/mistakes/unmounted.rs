//! All owners of a shard start before their volumes are mounted.

use ledgerline_runtime::probe;

use super::Stage;
use crate::{cluster::Node, operator::STATUS_LAG, world::DiskImage};

impl Stage<'_> {
    pub(super) async fn unmount(&self, is_whole_folder: bool) -> Result<(), String> {
        let (cluster, rng) = (self.cluster, self.rng());
        let owners = self.nodes_with(&rng.pick(&self.shards().await?));

        let mount = |node: &Node, volume: &DiskImage| match is_whole_folder {
            true => node.drive.borrow_mut().restore(volume),
            false => node.drive.borrow_mut().replace_stores(volume),
        };
        tracing::info!(?owners, is_whole_folder, "unmounting");
        let mut volumes = Vec::new();
        self.restart_changed(&owners, |node| {
            volumes.push(node.drive.borrow().image());
            mount(node, &DiskImage::default());
        });
        self.meanwhile(2000.0, 25_000.0).await;

        // Nodes that have been refilled hold copies again, so the guide has them mounted one at a time.
        let is_degraded = async || {
            let look =
                async || self.status(|it| it.available && !it.is_quorum_lost).await == Some(true);
            // The last fault may have left status unavailable for a moment.
            let is_available = look().await || {
                cluster.sleep(2 * STATUS_LAG).await;
                look().await
            };
            Ok(self.story.operator.complaint().filter(|_| is_available))
        };
        self.story.eventually("heal, or say that it cannot", is_degraded).await?;
        let is_refilled = self.story.operator.complaint().is_none();
        let gap = rng.pick(&[None, Some(rng.millis(1.0, 3000.0))]);
        tracing::info!(is_refilled, ?gap, "mounting");
        for (node, volume) in owners.iter().zip(&volumes) {
            if is_refilled {
                self.story.heal().await?;
                self.await_durability().await?;
            } else if let Some(gap) = gap {
                cluster.sleep(gap).await;
            }
            self.restart_changed(std::slice::from_ref(node), |node| mount(node, volume));
        }
        match (is_refilled, is_whole_folder) {
            (true, _) => probe("mistake: nodes without their volumes were refilled"),
            (false, true) => probe("mistake: a shard's data folders came back"),
            (false, false) => probe("mistake: a shard's stores came back"),
        }
        Ok(())
    }
}
