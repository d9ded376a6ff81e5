//! Reads and changes the stored map, by ordinary transactions.
//!
//! A distributor takes over by writing its own [`DistributorLock`], and each of its later transactions reads
//! that key and goes on only if it is unchanged. So at most one distributor can commit, and it has
//! seen every change before its own: to have read the lock is to have read the whole map.

use std::time::Duration;

use ledgerline_client::{Database, Options, Scan, Transaction};
use ledgerline_host::settings::SCAN_PAGE_BYTES;
use ledgerline_protocol::{
    BatchNumber, Key, KeyRange, Value, key_after,
    shard_map::{self, DISTRIBUTOR_LOCK_KEY, DistributorLock, TRIM_KEY},
    stored::{self, FormatError},
};

use super::plan::{Edit, Samples};

/// The map is changed by nobody else, so there is no reason to back off far.
const RETRY_DELAY_MAX: Duration = Duration::from_millis(200);

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("another distributor has taken over")]
    Deposed,
    #[error("the shard map cannot be read: {0}")]
    Corrupt(#[from] FormatError),
    #[error(transparent)]
    Transaction(#[from] ledgerline_client::Error),
}

impl ledgerline_client::BodyError for StoreError {
    fn store_error(&self) -> Option<&ledgerline_client::Error> {
        match self {
            Self::Transaction(error) => Some(error),
            _ => None,
        }
    }
}

pub struct Store {
    database: Database,
    distributor_lock: DistributorLock,
}

impl Store {
    /// Fences every earlier distributor. Also returns the trim point, if there is a map yet.
    pub async fn take_over(database: &Database) -> Result<(Self, Option<BatchNumber>), StoreError> {
        let holder = database.runtime().random();
        Self::open(database, Some(holder)).await
    }

    /// Likewise, but only for reading, under the lock of the last distributor.
    pub async fn look_on(database: &Database) -> Result<(Self, Option<BatchNumber>), StoreError> {
        Self::open(database, None).await
    }

    async fn open(
        database: &Database,
        holder: Option<u64>,
    ) -> Result<(Self, Option<BatchNumber>), StoreError> {
        let options = Options { retry_delay_max: Some(RETRY_DELAY_MAX), ..Options::system() };
        let database = database.with_options(options);
        let (distributor_lock, trim) = database
            .try_run(async |tx| {
                let mut distributor_lock = read_distributor_lock(&tx).await?;
                if let Some(holder) = holder {
                    distributor_lock.holder = holder;
                    tx.set(DISTRIBUTOR_LOCK_KEY, distributor_lock.encode());
                }
                let trim = tx.get(TRIM_KEY).await?;
                let trim = trim.map(|trim| shard_map::decode_number(&trim)).transpose()?;
                Ok::<_, StoreError>((distributor_lock, trim.map(BatchNumber)))
            })
            .await?;
        Ok((Self { database, distributor_lock }, trim))
    }

    pub fn distributor_lock(&self) -> DistributorLock {
        self.distributor_lock
    }

    /// Hands over every row of `range` in order, reading a page in each transaction.
    pub async fn load(
        &self,
        mut range: KeyRange,
        mut on_row: impl FnMut(&Key, &Value) -> Result<(), FormatError>,
    ) -> Result<(), StoreError> {
        loop {
            let page = self.database.try_run(async |tx| self.read_page(&tx, &range).await).await?;
            page.rows.iter().try_for_each(|(key, value)| on_row(key, value))?;
            let Some((last, _)) = page.rows.last().filter(|_| page.more) else { return Ok(()) };
            range.begin = key_after(last);
        }
    }

    pub async fn has_write_offs(&self) -> Result<bool, StoreError> {
        let first =
            |tx: Transaction| tx.get_range(Scan::from(&shard_map::WRITE_OFF_TRACES).limit(1));
        Ok(!self.database.run(first).await?.rows.is_empty())
    }

    /// An earlier distributor's samples of the watermark, unless they make no sense in this history.
    pub async fn samples(&self) -> Result<Option<Samples>, StoreError> {
        let read =
            async |tx: Transaction| Ok((tx.get(Samples::KEY).await?, tx.read_version().await?));
        let (value, present) = self.database.run(read).await?;
        let samples = value.and_then(|value| stored::decode::<Samples>(&value).ok());
        Ok(samples.filter(|samples| samples.watermark.version <= present))
    }

    /// Commits an edit. After an error it may or may not have been made, and this store must not be
    /// used again.
    pub async fn commit(&mut self, edit: &Edit) -> Result<(), StoreError> {
        assert_eq!(edit.revision, self.distributor_lock.revision + 1, "an edit was skipped");
        let next = DistributorLock { revision: edit.revision, ..self.distributor_lock };
        self.database
            .try_run(async |tx| {
                self.check_distributor_lock(&tx).await?;
                tx.set(DISTRIBUTOR_LOCK_KEY, next.encode());
                for (key, value) in &edit.writes {
                    match value {
                        Some(value) => tx.set(key, value),
                        None => tx.clear(key),
                    }
                }
                Ok::<_, StoreError>(())
            })
            .await?;
        self.distributor_lock = next;
        Ok(())
    }

    /// Fails if somebody else has changed the map.
    pub async fn confirm_distributor_lock(&self) -> Result<(), StoreError> {
        self.database.try_run(async |tx| self.check_distributor_lock(&tx).await).await
    }

    async fn read_page(
        &self,
        tx: &Transaction,
        range: &KeyRange,
    ) -> Result<ledgerline_client::Page, StoreError> {
        self.check_distributor_lock(tx).await?;
        let scan = Scan::new(range.begin.clone(), range.end.clone());
        Ok(tx.get_range(scan.bytes_target(SCAN_PAGE_BYTES)).await?)
    }

    async fn check_distributor_lock(&self, tx: &Transaction) -> Result<(), StoreError> {
        if read_distributor_lock(tx).await? == self.distributor_lock {
            Ok(())
        } else {
            Err(StoreError::Deposed)
        }
    }
}

async fn read_distributor_lock(tx: &Transaction) -> Result<DistributorLock, StoreError> {
    let value = tx.get(DISTRIBUTOR_LOCK_KEY).await?;
    Ok(value.map(|value| DistributorLock::decode(&value)).transpose()?.unwrap_or_default())
}
