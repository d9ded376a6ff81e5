//! The sites that were out of reach when they were detached. Each serves tenants by its old table until it is told.
//!
//! The primary keeps a record of each, so that no later revocation is called complete meanwhile. A later standby
//! gets the records, since it may become the primary.

use ledgerline_protocol::site::{Site, UNSUSPENDED};

use super::{Result, SiteAdmin, refuse};
use crate::{ClusterFile, Transaction};

impl SiteAdmin {
    /// Tries again to suspend the tenants of each such site. Returns those that may still serve any.
    pub async fn suspend_detached_sites(&self) -> Result<Vec<ClusterFile>> {
        let records = self.database().run(|tx| tx.get_range(UNSUSPENDED)).await;
        let mut left = Vec::new();
        for (key, value) in records.or_else(|error| refuse(error.to_string()))?.rows {
            let attachment = key.last_chunk().copied().map(u64::from_be_bytes);
            let file = String::from_utf8_lossy(&value).parse::<ClusterFile>().ok();
            let Some((attachment, file)) = attachment.zip(file) else {
                return refuse("the record of a detached site is damaged");
            };
            let own = self.own_record().await?;
            if own.attachment == attachment && own.peer.is_some() {
                // The detachment has not come about, so that site still hears of revocations.
                continue;
            }
            let other = Self::new(&self.runtime, (&file).into());
            match file.id == self.remote.id || other.gives_up_old_rights(attachment).await {
                true => self.write(|tx| tx.clear(key.clone())).await?,
                false => left.push(file),
            }
        }
        Ok(left)
    }

    /// A site that has been attached anew has another table.
    async fn gives_up_old_rights(&self, attachment: u64) -> bool {
        self.own_record().await.is_ok_and(|it| !it.is_primary() && it.attachment != attachment)
            || self.suspend_as_detached(attachment).await.is_ok()
    }

    pub(super) async fn note_unsuspended_peer(&self, site: &Site) -> Result<()> {
        let Some(peer) = &site.peer else { return Ok(()) };
        let key = [&UNSUSPENDED.begin[..], &site.attachment.to_be_bytes()].concat();
        self.write(|tx| tx.set(key.clone(), peer.file().to_string())).await
    }

    /// For an operator who knows that they are all off for good.
    pub async fn forget_detached_sites(&self) -> Result<()> {
        self.write(|tx| tx.clear_range(UNSUSPENDED.begin, UNSUSPENDED.end)).await
    }

    pub(super) async fn write(&self, change: impl Fn(&Transaction)) -> Result<()> {
        let change = async |tx: Transaction| {
            change(&tx);
            Ok(())
        };
        self.database().run(change).await.or_else(|error| refuse(error.to_string()))
    }
}
