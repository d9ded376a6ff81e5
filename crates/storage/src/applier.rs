//! Driving the store through the entries of the commit stream: fetching the bases of their atomic
//! operations, waiting for room, and letting the node's other tasks in after each step of work.

use std::rc::Rc;
use std::time::Duration;

use futures::future::try_join_all;
use ledgerline_client::Database;
use ledgerline_engine::EngineError;
use ledgerline_protocol::messages::log::Entry;
use ledgerline_runtime::{probe, yield_now};

use super::reads::Reads;
use super::shared::Shared;
use super::store::{Bases, CommitChunks, SliceKeys};
use super::unreadable;
use super::work::Work;

const READ_RETRY_AFTER: Duration = Duration::from_millis(100);
/// Cold reads go to the engine in groups, which its threads work on side by side.
const COLD_KEYS_IN_A_GROUP: usize = 8;
const COLD_KEYS_AT_ONCE: usize = 128;
/// Bases are gathered for about this much of the stream at a time.
const GATHERED_BYTES: usize = 128 << 10;

/// Whoever drives it must not drop it mid-entry, unless the store goes too.
pub struct Applier<'s> {
    shared: &'s Shared,
    reads: &'s Rc<Reads>,
    database: &'s Database,
    /// Since it last let other tasks in.
    work: Work,
}

impl<'s> Applier<'s> {
    pub fn new(shared: &'s Shared, reads: &'s Rc<Reads>, database: &'s Database) -> Self {
        Self { shared, reads, database, work: Work::up_to(shared.host.settings.step_work) }
    }

    pub async fn apply_all(&mut self, mut entries: &[Entry]) {
        while !entries.is_empty() {
            self.wait_for_room().await;
            let mut bytes = 0;
            let within = |entry: &&Entry| {
                let before = bytes;
                bytes += entry.bytes();
                before < GATHERED_BYTES
            };
            let next = &entries[..entries.iter().take_while(within).count()];
            let (fitting, bases) = self.gather_what_fits(next).await;
            entries = &entries[self.apply(fitting, bases).await..];
        }
    }

    /// Applies `entry` with the chunks that it delivers: if possible, as they were prepared.
    pub async fn deliver(&mut self, mut commit_chunks: CommitChunks, entry: &Entry) {
        let store = &self.shared.store;
        let unprepared = |commit_chunks: &CommitChunks| {
            let mutations = commit_chunks.unprepared_and(&entry.mutations);
            [Entry { batch_id: entry.batch_id, mutations, chunked_commit: None }]
        };
        self.wait_for_room().await;
        let rest = unprepared(&commit_chunks);
        let (_, bases) = self.gather_what_fits(&rest).await;
        if !bases.is_for_a_slice()
            && store.borrow_mut().adopt(&mut commit_chunks, entry.batch_id.version)
        {
            for mutation in commit_chunks.prepared() {
                store.borrow_mut().note_adopted(mutation, &mut self.work);
                self.pause_if_due().await;
            }
            self.apply(&rest, bases).await;
        } else {
            commit_chunks.unprepare();
            self.apply_all(&unprepared(&commit_chunks)).await;
        }
    }

    async fn pause_if_due(&mut self) {
        if self.work.renew_if_spent() {
            yield_now().await;
        }
    }

    async fn wait_for_room(&self) {
        if self.shared.store.borrow().is_full() {
            probe("storage: the window is full");
            self.shared.wait_for(|store| (!store.is_full()).then_some(())).await;
        }
    }

    /// Applies the first of `entries`, and says how many. It never returns mid-entry.
    async fn apply<'a>(&mut self, entries: &'a [Entry], mut bases: Bases<'a>) -> usize {
        let Shared { store, changed, .. } = self.shared;
        let mut has_paused = store.borrow().is_mid_entry();
        let mut count = store.borrow_mut().apply_step(entries, &bases, &mut self.work);
        while store.borrow().is_mid_entry() {
            probe("storage: paused mid-entry");
            has_paused = true;
            self.reads.unpark();
            self.pause_if_due().await;
            let unfinished = &entries[count..=count];
            if store.borrow().must_gather_again(&unfinished[0], &bases) {
                probe("storage: a base left the window after it was gathered");
                self.gather(unfinished, &mut bases).await;
            }
            count += store.borrow_mut().apply_step(unfinished, &bases, &mut self.work);
        }
        self.reads.unpark();
        if has_paused || store.borrow().wants_write() {
            changed.set(());
        }
        // The ranges may have changed in a pause, and then the cursor's next entries are stale.
        if has_paused {
            yield_now().await;
        }
        while !store.borrow().settle_watches(&mut self.work) {
            self.pause_if_due().await;
        }
        self.work.spend(count);
        self.pause_if_due().await;
        count
    }

    async fn gather_what_fits<'a>(&mut self, mut entries: &'a [Entry]) -> (&'a [Entry], Bases<'a>) {
        let mut bases = Bases::default();
        loop {
            self.gather(entries, &mut bases).await;
            if !self.shared.store.borrow().is_too_heavy(&bases) {
                return (entries, bases);
            }
            (entries, bases) = match entries {
                [_] => (entries, self.choose_slice(entries, &bases).await),
                _ => (&entries[..entries.len() / 2], Bases::default()),
            };
            yield_now().await;
        }
    }

    async fn choose_slice<'a>(&mut self, entries: &'a [Entry], heavy: &Bases<'a>) -> Bases<'a> {
        let (store, mut keys) = (&self.shared.store, SliceKeys::default());
        let mutations = store.borrow().unapplied(entries);
        for next @ (mutation, _) in mutations {
            store.borrow().consider_for_slice(next, heavy, &mut keys);
            self.work.spend_on(mutation.key.len());
            self.pause_if_due().await;
        }
        keys.into_bases()
    }

    async fn gather<'a>(&mut self, entries: &'a [Entry], bases: &mut Bases<'a>) {
        while let Err(error) = self.try_gather(entries, bases).await {
            let mut has_set_aside = false;
            if self.shared.is_quarantined
                && matches!(error, EngineError::Corrupt(_) | EngineError::Io(_))
            {
                let keys = self.shared.store.borrow().bases_wanted(entries, bases);
                for key in keys {
                    has_set_aside |= unreadable::set_aside(self.shared, self.database, key).await;
                }
            }
            self.shared.on_read_error(error);
            if !has_set_aside {
                self.shared.host.runtime.sleep(READ_RETRY_AFTER).await;
            }
        }
    }

    async fn try_gather<'a>(
        &mut self,
        entries: &'a [Entry],
        bases: &mut Bases<'a>,
    ) -> Result<(), EngineError> {
        let shared @ Shared { store, engine, .. } = self.shared;
        let mut mutations = store.borrow().unapplied(entries).peekable();
        while mutations.peek().is_some() && !store.borrow().is_too_heavy(bases) {
            self.pause_if_due().await;
            shared.check_engine()?;
            let cold =
                store.borrow().gather_step(&mut mutations, &**engine, bases, &mut self.work)?;
            for cold in cold.chunks(COLD_KEYS_AT_ONCE) {
                let groups = cold
                    .chunks(COLD_KEYS_IN_A_GROUP)
                    .map(|keys| keys.iter().map(|key| key.to_vec()).collect());
                let values = try_join_all(groups.map(|keys| engine.get_urgently(keys))).await?;
                shared.check_engine()?;
                cold.iter()
                    .zip(values.into_iter().flatten())
                    .for_each(|(key, value)| bases.insert(key, value));
                if store.borrow().is_too_heavy(bases) {
                    break;
                }
            }
        }
        Ok(())
    }
}
