//! Recording each [`Gap`] among the notices of restores, where it lasts and reaches the other site.

use std::cell::RefCell;

use ledgerline_client::{Database, RestoreNotice, Result, Transaction};
use ledgerline_host::Host;
use ledgerline_protocol::Gap;

/// The gaps that are known to have a notice.
#[derive(Default)]
pub struct RecordedGaps(RefCell<Vec<Gap>>);

impl RecordedGaps {
    pub async fn update(&self, host: &Host, database: &Database) -> Result<()> {
        let gaps = &Vec::from_iter(host.cluster_state().iter().flat_map(|it| it.gaps()));
        if *gaps == *self.0.borrow() || host.site().is_some_and(|site| !site.is_primary()) {
            return Ok(());
        }
        let record = async |tx: Transaction| {
            let known = tx.recorded_gaps().await?;
            let new = gaps.iter().filter(|&&gap| !known.iter().any(|it| it.covers(gap)));
            new.for_each(|&gap| RestoreNotice::of_gap(gap).write(&tx));
            Ok(())
        };
        database.run(record).await?;
        self.0.borrow_mut().clone_from(gaps);
        Ok(())
    }
}
