//! Building indexes beside writers, and on from where a builder stopped.
//!
//! A builder follows the change log, and renews the entries of each outdated record. That leaves the record's change
//! where it is, so the log only ever gains what writers save. One row says how far builders of these versions have
//! come. It is a hint: the [counters](super::index_state) alone say when an index is built.

use futures::future::try_join;
use ledgerline_protocol::Versionstamp;

use super::{BUILT, Cursor, RecordId, RecordStore, batches::Chore};
use crate::{Error, Result, Store, Transaction, tuple};

/// A builder that has reached the end of the log so often without finishing gives up.
const LAPS_MAX: usize = 4;
/// A step has at most this many transactions under way.
const PARALLEL_MAX: usize = 256;

/// The changes that a builder looks at next.
struct Step {
    /// What a query would fail with now.
    unbuilt: Error,
    ids: Vec<RecordId>,
    batch_size: usize,
    through: Option<Cursor>,
    is_last: bool,
}

impl<R> RecordStore<R> {
    /// Renews the entries of each record that lacks the present
    /// [`Record::INDEX_VERSIONS`](super::Record::INDEX_VERSIONS), in up to `parallel` transactions at once. It
    /// returns when all those indexes are built, and after one round of reads if they were. No record counts as changed.
    ///
    /// It may be stopped at any moment, and any process goes on from there. It fails with [`Error::IndexNotBuilt`]
    /// if another release keeps saving records, and with [`Error::Duplicate`] until one of the two is changed.
    pub async fn build_indexes(&self, store: &impl Store, parallel: usize) -> Result<()> {
        if self.schema.versions.0.is_empty() {
            return Err(Error::Refused("no index has a version: use `reindex`".into()));
        }
        let parallel = parallel.clamp(1, PARALLEL_MAX);
        let (mut through, mut laps, mut trusts_hint) = (None, 0, true);
        loop {
            let tx = store.begin();
            let step = loop {
                match self.next_step(&tx, through, trusts_hint, parallel).await {
                    Ok(step) => break step,
                    Err(error) => tx.on_error(error).await?,
                }
            };
            let Some(step) = step else { return Ok(()) };
            let renewed =
                self.in_batches(store, Chore::Reindex, &step.ids, step.batch_size).await?;
            (through, laps) = (step.through, laps + usize::from(step.is_last));
            match laps {
                ..LAPS_MAX => {}
                // The outdated records lie behind the hint, as after another release's `reindex`.
                _ if renewed == 0 && trusts_hint => (through, laps, trusts_hint) = (None, 0, false),
                _ => return Err(step.unbuilt),
            }
        }
    }

    /// Notes that this builder has come `through` so far. `None` if all is built.
    async fn next_step(
        &self,
        tx: &impl Transaction,
        through: Option<Cursor>,
        trusts_hint: bool,
        parallel: usize,
    ) -> Result<Option<Step>> {
        let mut versions = Vec::new();
        self.schema.versions.encode_into(&mut versions)?;
        let key = self.key(&BUILT);
        let (hint, counters) = try_join(tx.get(key.clone()), self.counters(tx)).await?;
        let hint = hint.and_then(|row| decode_hint(&row, &versions)).filter(|_| trusts_hint);
        let at = tx.read_version().await?;
        let note = |Cursor { stamp, id }| {
            tx.set(key, tuple::pack(&(&versions[..], &stamp.to_bytes()[..], id)));
            tx.commit()
        };
        let Some(unbuilt) = self.first_unbuilt(&counters)? else {
            // After saves by another release, the next build begins here.
            if through.is_some() && counters.records > 0 {
                note(Cursor::through(at)).await?;
            }
            return Ok(None);
        };
        let batch_size = counters.batch_size();
        let limit = parallel * batch_size;
        let page = self.others_changes(tx, through.max(hint), at, limit).await?;
        if let Some(through) = through.filter(|_| through > hint) {
            note(through).await?;
        }
        Ok(Some(Step {
            unbuilt,
            ids: page.iter().filter(|it| !it.deleted).map(|it| it.at.id).collect(),
            batch_size,
            through: page.last().map(|it| it.at).or(through.max(hint)),
            is_last: page.len() < limit,
        }))
    }
}

fn decode_hint(row: &[u8], versions: &[u8]) -> Option<Cursor> {
    let (theirs, stamp, id): (Vec<u8>, Vec<u8>, RecordId) = tuple::unpack(row).ok()?;
    let stamp = Versionstamp::from_bytes(stamp.try_into().ok()?);
    (theirs == versions).then_some(Cursor { stamp, id })
}
