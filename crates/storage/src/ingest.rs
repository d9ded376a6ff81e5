//! A storage server's side of [ingestion](ledgerline_protocol::ingest).

use std::cell::Cell;
use std::time::Duration;

use futures::lock::Mutex;
use ledgerline_protocol::KeyRange;
use ledgerline_protocol::ingest::Ingest;
use ledgerline_protocol::messages::storage::ReadError;
use ledgerline_runtime::{probe, provoke};

use super::persist::Persister;
use super::shared::Shared;

const POLL_EVERY: Duration = Duration::from_millis(5);
/// Requests that wait may take this part of the window's budget. Further ones are refused.
const WAITING_BUDGET_DIVISOR: usize = 2;

#[derive(Default)]
pub struct Ingester {
    waiting_bytes: Cell<usize>,
    /// Requests get room in their order of arrival.
    turn: Mutex<()>,
}

impl Ingester {
    /// Ends once the rows are durable. It must not be dropped, unless the server is.
    pub async fn ingest(
        &self,
        shared: &Shared,
        persister: &Persister,
        request: Ingest,
    ) -> Result<(), ReadError> {
        let (host, range, bytes) =
            (&shared.host, &request.record.range, request.rows.packed().len());
        let is_sound = !range.is_empty()
            && KeyRange::USER.covers(range)
            && request.rows.iter().all(|row| range.contains(row.key));
        if request.node != host.info.id || !shared.is_of_own_founding() || !is_sound {
            return Err(ReadError::NotHere);
        }
        let bytes_max = shared.store.borrow().budget_bytes() / WAITING_BUDGET_DIVISOR;
        if self.waiting_bytes.get() > bytes_max || provoke("storage: refused to ingest rows") {
            return Err(ReadError::Overloaded);
        }
        self.waiting_bytes.update(|waiting| waiting + bytes);
        let window = Duration::from_micros(host.settings.window_versions);
        let outcome = host.runtime.timeout(window, self.write(shared, persister, request)).await;
        self.waiting_bytes.update(|waiting| waiting - bytes);
        outcome.unwrap_or(Err(ReadError::TooOld))
    }

    /// A request may come long after its restore has ended. But it is taken only if the range has not been
    /// written since its read version, and so it can add no other rows than belong there.
    async fn write(
        &self,
        shared: &Shared,
        persister: &Persister,
        Ingest { record, rows, .. }: Ingest,
    ) -> Result<(), ReadError> {
        let turn = self.turn.lock().await;
        let segment = loop {
            shared
                .wait_for(|it| (it.has_room_for_chunk() && !it.is_mid_entry()).then_some(()))
                .await;
            shared.check_engine().map_err(|_| ReadError::Overloaded)?;
            let segment = {
                let store = &mut *shared.store.borrow_mut();
                match store.check_range(&record.range, record.read_version) {
                    // A range that has been dropped can still be read at the versions before.
                    _ if store.held().max_over(&record.range).is_none() => {
                        return Err(ReadError::NotHere);
                    }
                    Ok(()) if store.drain_to_ingest(&record.range) => {
                        Some(store.ingest(&record, &rows))
                    }
                    Ok(()) | Err(ReadError::Behind(_)) => None,
                    Err(error) => return Err(error),
                }
            };
            shared.changed.set(());
            match segment {
                Some(segment) => break segment,
                None => shared.host.runtime.sleep(POLL_EVERY).await,
            }
        };
        drop((turn, rows));
        probe("storage: ingested rows");
        shared
            .wait_for(|it| (!it.is_unwritten(&segment) && persister.is_synced()).then_some(()))
            .await;
        Ok(())
    }
}
