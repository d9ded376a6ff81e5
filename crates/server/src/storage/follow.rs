//! Keeping the store up with the commit stream, which a [`Cursor`] reads from the logs.

use std::rc::Rc;
use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_client::Database;
use ledgerline_engine::EngineError;
use ledgerline_protocol::messages::log::{Entry, Freight};
use ledgerline_protocol::{BatchNumber, Mutation, Mutations, Version};
use ledgerline_runtime::{Signal, probe, race, yield_now};

use super::server::{Ending, Server};
use super::store::{Bases, Parcels};
use crate::cursor::{Assembler, Cursor, NoEntry};
use crate::host::Host;

const INQUIRY_TIMEOUT: Duration = Duration::from_secs(60);
/// How long an entry that seems lost may still take, once the others are known to be serving.
const LAST_CHANCE: Duration = Duration::from_secs(5);
const READ_RETRY_AFTER: Duration = Duration::from_millis(100);
/// Cold reads go to the engine in groups, which its threads work on side by side.
const COLD_KEYS_IN_A_GROUP: usize = 8;
const COLD_KEYS_AT_ONCE: usize = 128;
/// After applying this much, a server that is catching up lets the node's other work in.
const BYTES_IN_A_ROW_MAX: usize = 128 << 10;

impl Server {
    pub async fn follow(self: &Rc<Self>, database: &Database) -> Ending {
        let lost_after = Signal::default();
        race(self.follow_logs(&lost_after), self.give_up_on_lost_entry(&lost_after, database)).await
    }

    /// Goes on asking for an entry that seems lost, and only notes the batch before it.
    async fn follow_logs(self: &Rc<Self>, lost_after: &Signal<Option<BatchNumber>>) -> Ending {
        loop {
            let (edition, ranges) = self.followed.get();
            let position = self.store.borrow().applied().number;
            let cursor = Cursor::after(self.host.clone(), position, ranges);
            let outdated = async {
                self.followed.wait_until(|(current, _)| *current != edition).await;
                Ok(())
            };
            // `outdated` is asked first, so no entry is applied that was filtered by other ranges.
            match race(outdated, self.consume(cursor)).await {
                Err(NoEntry::Trimmed) => return Ending::Trimmed,
                Err(NoEntry::Lost) => {
                    probe("storage: its logs seem to have lost an entry");
                    lost_after.set(Some(self.store.borrow().applied().number));
                }
                Ok(()) => {}
            }
        }
    }

    /// In an outage, a blank log refuses an entry that does not exist yet, or that a dead log has.
    /// So an entry counts as lost only if it still does not come once the others are serving.
    async fn give_up_on_lost_entry(
        &self,
        lost_after: &Signal<Option<BatchNumber>>,
        database: &Database,
    ) -> Ending {
        loop {
            let last = lost_after.wait_for(Option::clone).await;
            lost_after.set(None);
            let is_stuck = || self.store.borrow().applied().number == last;
            if is_stuck() && self.others_serve_all(database).await {
                self.host.runtime.sleep(LAST_CHANCE).await;
                if is_stuck() {
                    probe("storage: gave up on an entry that its logs had lost");
                    return Ending::Trimmed;
                }
            }
        }
    }

    /// For a server that is stuck in the past. If nobody else has its shards as they are now, its
    /// old data may be the last there is, and must stay.
    async fn others_serve_all(&self, database: &Database) -> bool {
        let held: Vec<_> = self.store.borrow().held().ranges().cloned().collect();
        let all = async {
            for range in &held {
                for shard in database.run(|tx| tx.locations(range.clone())).await? {
                    database.run(|tx| tx.get(&shard.range.begin)).await?;
                }
            }
            Ok::<_, ledgerline_client::Error>(())
        };
        matches!(self.host.runtime.timeout(INQUIRY_TIMEOUT, all).await, Ok(Ok(())))
    }

    async fn consume(self: &Rc<Self>, mut cursor: Cursor) -> Result<(), NoEntry> {
        let mut assembler = Assembler::new(self.store.borrow().budget_bytes());
        let mut bytes_in_a_row = 0;
        loop {
            let entries = cursor.next(&**self).await?;
            let last = entries.last().expect("the cursor has no end");
            self.suffer_drill(last.mark.version).await;
            let mut applied = 0;
            for (index, entry) in entries.iter().enumerate() {
                self.count_traffic(entry);
                if let Some(parcels) = assembler.on_entry(entry, &cursor, &**self).await? {
                    self.apply_all(&entries[applied..index]).await;
                    self.deliver(parcels, entry).await;
                    applied = index + 1;
                }
            }
            self.apply_all(&entries[applied..]).await;
            bytes_in_a_row += entries.iter().map(|entry| entry.bytes() + 64).sum::<usize>();
            if bytes_in_a_row >= BYTES_IN_A_ROW_MAX {
                bytes_in_a_row = 0;
                yield_now().await;
            }
        }
    }

    /// Waits until `version` is as late as a drill asks for. Versions keep time in microseconds.
    async fn suffer_drill(&self, version: Version) {
        let Host { runtime, storage_lag, .. } = &*self.host;
        let (lag, now) = (storage_lag.get(), runtime.now());
        if lag.is_zero() {
            return self.last_on_time.set((version, now));
        }
        let (on_time, then) = self.last_on_time.get();
        let due = then + Duration::from_micros(version.since(on_time)) + lag;
        if due > now {
            _ = runtime.timeout(due - now, storage_lag.wait_until(|new| *new != lag)).await;
        }
    }

    async fn apply_all(self: &Rc<Self>, mut entries: &[Entry]) {
        while !entries.is_empty() {
            self.wait_for_room().await;
            let (fitting, bases) = self.gather_what_fits(entries).await;
            entries = &entries[self.apply(fitting, &bases)..];
        }
    }

    /// Applies `entry` with the parcels that it delivers: if possible, as they were prepared.
    async fn deliver(self: &Rc<Self>, mut parcels: Parcels, entry: &Entry) {
        let unprepared = |parcels: &Parcels| {
            let mutations = parcels.unprepared_and(&entry.mutations);
            [Entry { mark: entry.mark, mutations, freight: None }]
        };
        self.wait_for_room().await;
        let rest = unprepared(&parcels);
        let (_, bases) = self.gather_what_fits(&rest).await;
        let version = entry.mark.version;
        let is_watched = parcels.ends().is_some_and(|(a, z)| self.watches.any_between(&a, &z));
        if !bases.is_for_a_slice() && self.store.borrow_mut().adopt(&mut parcels, version) {
            if is_watched {
                parcels.prepared().for_each(|mutation| self.watches.on_mutation(mutation));
            }
            self.apply(&rest, &bases);
        } else {
            parcels.unprepare();
            self.apply_all(&unprepared(&parcels)).await;
        }
    }

    async fn wait_for_room(&self) {
        if self.store.borrow().is_full() {
            probe("storage: the window is full");
            self.wait_for(|store| (!store.is_full()).then_some(())).await;
        }
    }

    /// Applies the first of `entries`, and says how many.
    fn apply(self: &Rc<Self>, entries: &[Entry], bases: &Bases) -> usize {
        let entries = &entries[..self.store.borrow_mut().apply(entries, bases)];
        let mutations = entries.iter().flat_map(|entry| entry.mutations.iter());
        mutations.for_each(|mutation| self.watches.on_mutation(mutation));
        self.unpark_reads();
        if self.store.borrow().due().is_some() {
            self.changed.set(());
        }
        entries.len()
    }

    /// A parcel counts when it comes, which is when most of its work is done.
    fn count_traffic(&self, entry: &Entry) {
        let parcel = entry.freight.iter().flat_map(Freight::parcel);
        let mut traffic = self.traffic.borrow_mut();
        for Mutation { key, operand, .. } in
            parcel.chain([&entry.mutations]).flat_map(Mutations::iter)
        {
            traffic.on_write(key, key.len() + operand.len());
        }
    }

    async fn gather_what_fits<'a>(&self, mut entries: &'a [Entry]) -> (&'a [Entry], Bases<'a>) {
        let mut bases = Bases::default();
        loop {
            while let Err(error) = self.gather(entries, &mut bases).await {
                if self.is_aside && matches!(error, EngineError::Corrupt(_)) {
                    self.drop_unreadable_bases(entries).await;
                }
                self.on_read_error(error);
                self.host.runtime.sleep(READ_RETRY_AFTER).await;
            }
            if !self.store.borrow().is_too_heavy(&bases) {
                return (entries, bases);
            }
            (entries, bases) = match entries {
                [only] => (entries, self.store.borrow().lighter(only, &bases)),
                _ => (&entries[..entries.len() / 2], Bases::default()),
            };
            yield_now().await;
        }
    }

    async fn gather<'a>(
        &self,
        entries: &'a [Entry],
        bases: &mut Bases<'a>,
    ) -> Result<(), EngineError> {
        loop {
            self.check_engine()?;
            let cold = self.store.borrow().gather(entries, &*self.engine, bases)?;
            if cold.is_empty() {
                return Ok(());
            }
            for cold in cold.chunks(COLD_KEYS_AT_ONCE) {
                let groups = cold
                    .chunks(COLD_KEYS_IN_A_GROUP)
                    .map(|keys| keys.iter().map(|key| key.to_vec()).collect());
                let values = try_join_all(groups.map(|keys| self.engine.get(keys))).await?;
                self.check_engine()?;
                cold.iter()
                    .zip(values.into_iter().flatten())
                    .for_each(|(key, value)| bases.insert(key, value));
                if self.store.borrow().is_too_heavy(bases) {
                    return Ok(());
                }
            }
        }
    }
}
