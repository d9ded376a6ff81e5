//! Deleting the records whose time has come. The expiry index only says which to look at: each record decides.

use std::time::Duration;

use futures::future::try_join;

use super::{
    IndexId, Page, RecordStore,
    batches::Chore,
    entries::{Entries, id_in},
};
use crate::{Error, Result, Store, Transaction, tuple};

const BATCHES_AT_ONCE: usize = 16;

impl<R> RecordStore<R> {
    /// A record with a time of any other type would stay for ever. A null says that it should.
    pub(super) fn check_expiry(&self, entries: &Entries) -> Result<()> {
        let Some(index) = self.schema.expiry else { return Ok(()) };
        let mut times = entries.rows().filter(|entry| id_in(entry) == Some(index));
        match times.all(|entry| tuple::unpack::<(IndexId, Option<i128>)>(entry).is_ok()) {
            true => Ok(()),
            false => Err(Error::Refused(format!(
                "index {index} is for expiry, so its values must be whole milliseconds since 1970"
            ))),
        }
    }

    /// Deletes each record whose time in [`Record::EXPIRY_INDEX`](super::Record::EXPIRY_INDEX) is `now` or earlier,
    /// counted from 1970, in transactions of its own. A record that is renewed meanwhile stays. Returns how many it
    /// has deleted, which leaves out those of a commit whose outcome it never learned.
    pub async fn expire(&self, store: &impl Store, now: Duration) -> Result<u64> {
        let no_index = || Error::Refused("this type of record has no `EXPIRY_INDEX`".into());
        let index = self.schema.expiry.ok_or_else(no_index)?;
        let now = u64::try_from(now.as_millis()).unwrap_or(u64::MAX).min(u64::MAX - 1);
        let due = self.index_between(index, i128::from(i64::MIN), i128::from(now) + 1).snapshot();
        let (mut deleted, mut after, mut batch_size) = (0, None, 1);
        loop {
            let (tx, scan) = (store.begin(), due.clone().limit(batch_size * BATCHES_AT_ONCE));
            let (Page { items, next }, counters) = loop {
                let page = self.page::<i128>(&tx, scan.clone(), after.as_ref());
                match try_join(page, self.counters(&tx)).await {
                    Ok(found) => break found,
                    Err(error) => tx.on_error(error).await?,
                }
            };
            batch_size = counters.batch_size();
            let mut ids = Vec::from_iter(items.iter().map(|&(_, id)| id));
            ids.sort_unstable();
            ids.dedup();
            deleted += self.in_batches(store, Chore::Expire(index, now), &ids, batch_size).await?;
            after = next;
            if after.is_none() {
                return Ok(deleted);
            }
        }
    }
}
