//! Quillbox, the main job: a note-taking service whose devices save, sync and list notes. Each
//! user's folder, and each shared one, is a record store. `people` chooses the transactions,
//! `note` makes the content, and `model` knows what each read may see.

mod model;
mod note;
mod people;

use std::{
    cell::RefCell,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use futures::future::{Either, try_join, try_join_all};
use ledgerline_layers::{
    Error, Result, Store, Transaction, ensure,
    records::{Cursor, RecordId, RecordStore, Slot},
    tuple::Subspace,
};
use ledgerline_protocol::Version;
use model::{Synced, Write};
use note::Note;
use parking_lot::Mutex;
use people::{Action, People};
use rand::rngs::SmallRng;

use crate::{
    Call, Kind, Workload,
    workload::{Floor, Frontier, seed_of},
};

const SAVE: usize = 0;
const SYNC: usize = 1;
const LIST: usize = 2;
const KINDS: [Kind; 3] = [Kind::write("save"), Kind::read("sync"), Kind::read("list").unjudged()];

const LIST_ROWS: usize = 20;
/// More than a folder has notes, so an ordinary sync always catches up.
const SYNC_ROWS: usize = 100;
/// The first page that a reconnecting device asks for.
const RECONNECT_ROWS: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub users: usize,
    /// The notes in each folder. At most 64.
    pub notes: usize,
    pub note_bytes_max: usize,
    /// How often many devices reconnect at once.
    pub storm_every: Duration,
}

impl Shape {
    /// The job proper, with about this many bytes of keys and values.
    pub fn with_bytes(bytes: u64) -> Self {
        /// A user's own folder, and a tenth of a shared one.
        const USER_BYTES: u64 = 65_000;
        Self {
            users: (bytes / USER_BYTES).max(1) as usize,
            notes: 32,
            note_bytes_max: note::BYTES_MAX,
            storm_every: Duration::from_secs(10),
        }
    }

    /// A few kilobytes a user, for simulations and tests.
    pub fn small(users: usize) -> Self {
        Self { users, notes: 4, note_bytes_max: 25_000, storm_every: Duration::from_millis(100) }
    }

    fn shared_folders(self) -> usize {
        self.users.div_ceil(10)
    }

    fn folders(self) -> usize {
        self.users + self.shared_folders()
    }
}

pub struct Quillbox {
    seed: u64,
    shape: Shape,
    /// Whether the data is there already, and loading only reads it.
    is_resumed: bool,
    space: Subspace,
    models: Vec<Mutex<model::Folder>>,
    frontier: Frontier,
    /// Gives each attempt to save its time.
    clock: AtomicU64,
    syncs: AtomicU64,
    empty_syncs: AtomicU64,
}

impl Quillbox {
    /// Runs with different seeds use different keys, and can share a cluster.
    pub fn new(seed: u64, shape: Shape) -> Self {
        assert!(shape.users > 0 && (1..=64).contains(&shape.notes), "impossible {shape:?}");
        let model = |_| Mutex::new(model::Folder::new(shape.notes));
        Self {
            seed,
            shape,
            is_resumed: false,
            space: Subspace::from(("quillbox", seed)),
            models: (0..shape.folders()).map(model).collect(),
            frontier: Frontier::default(),
            clock: AtomicU64::new(1),
            syncs: AtomicU64::new(0),
            empty_syncs: AtomicU64::new(0),
        }
    }

    /// Goes on with the data that a run with the same seed and shape has left.
    pub fn resume(seed: u64, shape: Shape) -> Self {
        Self { is_resumed: true, ..Self::new(seed, shape) }
    }

    async fn save(
        &self,
        call: &mut Call<'_, impl Store>,
        people: &RefCell<People>,
        folder: usize,
        notes: &[RecordId],
        effect: Effect,
    ) -> Result<()> {
        call.run(SAVE, async |tx| self.open(tx, folder).save(notes, effect).await).await?;
        people.borrow_mut().on_saved(folder);
        Ok(())
    }

    fn open<'a, T>(&'a self, transaction: &'a T, folder: usize) -> Visit<'a, T> {
        Visit {
            job: self,
            transaction,
            folder,
            records: RecordStore::new(self.space.subspace(&folder)),
            model: &self.models[folder],
            floor: self.frontier.floor(),
        }
    }
}

impl Workload for Quillbox {
    type Client = People;

    fn kinds(&self) -> &'static [Kind] {
        &KINDS
    }

    fn counted(&self) -> Option<(usize, f64)> {
        Some((SAVE, people::SAVE_SHARE))
    }

    fn is_traced(&self) -> bool {
        true
    }

    fn space(&self) -> &Subspace {
        &self.space
    }

    fn parts(&self) -> usize {
        self.models.len()
    }

    fn client(&self, random: SmallRng, workers: usize) -> People {
        People::new(self.shape, random, workers)
    }

    async fn load(&self, store: &impl Store, folder: usize) -> Result<()> {
        let load = async |tx: &_| match self.is_resumed {
            true => self.open(tx, folder).adopt().await,
            false => self.open(tx, folder).fill().await,
        };
        let loaded = store.retry_at_least_once(load).await?;
        self.models[folder].lock().synced = Synced { through: loaded, read_version: loaded };
        Ok(())
    }

    async fn transact(
        &self,
        call: &mut Call<'_, impl Store>,
        people: &RefCell<People>,
    ) -> Result<()> {
        let action = people.borrow_mut().next(call.due);
        match action {
            Action::Edit { folder, note } => {
                let saved = self.save(call, people, folder, &[note], Effect::Save).await;
                people.borrow_mut().on_edited(folder, note);
                saved
            }
            Action::Batch { folder, notes } => {
                self.save(call, people, folder, &notes, Effect::Save).await
            }
            Action::Delete { folder, near } => {
                let note = self.models[folder].lock().live_note_from(near);
                self.save(call, people, folder, &[note], Effect::Delete).await
            }
            Action::Sync { folder } => {
                let last = Some(self.models[folder].lock().synced);
                call.run(SYNC, async |tx| self.open(tx, folder).sync(last, SYNC_ROWS).await).await
            }
            Action::Reconnect { folder } => {
                call.run(SYNC, async |tx| self.open(tx, folder).sync(None, RECONNECT_ROWS).await)
                    .await
            }
            Action::List { folder, pick } => {
                call.run(LIST, async |tx| self.open(tx, folder).list(pick).await).await
            }
        }
    }

    async fn audit(&self, store: &impl Store, folder: usize) -> Result<()> {
        store.retry(async |tx| self.open(tx, folder).audit().await).await
    }

    fn facts(&self) -> Vec<(&'static str, f64)> {
        let empty = self.empty_syncs.load(Relaxed) as f64 / self.syncs.load(Relaxed).max(1) as f64;
        vec![("folders", self.models.len() as f64), ("share_of_syncs_that_found_nothing", empty)]
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Effect {
    Save,
    Delete,
}

/// One attempt at a transaction in one folder.
struct Visit<'a, T> {
    job: &'a Quillbox,
    transaction: &'a T,
    folder: usize,
    records: RecordStore<Note>,
    model: &'a Mutex<model::Folder>,
    floor: Floor,
}

impl<T: Transaction> Visit<'_, T> {
    /// Makes the folder and its notes.
    async fn fill(&self) -> Result<Version> {
        let ids: Vec<_> = (0..self.job.shape.notes as RecordId).collect();
        if self.records.header(self.transaction).await?.is_some() {
            // An attempt with an unknown outcome did commit.
            return self.save(&ids, Effect::Save).await;
        }
        self.records.create(self.transaction, &self.label());
        self.commit(ids.into_iter().map(Slot::vacant).collect(), Effect::Save).await
    }

    /// Fills the model from the folder as it is.
    async fn adopt(&self) -> Result<Version> {
        let (at, slots) = self.with_header(self.records.audit(self.transaction)).await?;
        for slot in &slots {
            let time = slot.record.as_ref().map_or(0, |note| note.time);
            self.job.clock.fetch_max(time + 1, Relaxed);
            slot.change().into_iter().for_each(|change| self.model.lock().adopt(change, time));
        }
        Ok(at)
    }

    async fn save(&self, ids: &[RecordId], effect: Effect) -> Result<Version> {
        let (at, slots) = self.with_header(self.fetch(ids.iter().copied())).await?;
        slots.iter().try_for_each(|slot| self.check(at, slot))?;
        self.commit(slots, effect).await
    }

    /// A device that reconnects has no `last` sync.
    async fn sync(&self, last: Option<Synced>, limit: usize) -> Result<()> {
        let after = last.unwrap_or_default().through;
        let (records, tx, cursor) = (&self.records, self.transaction, Cursor::through(after));
        let page = match last {
            Some(last) => {
                Either::Left(records.changes_since(tx, (cursor, last.read_version), limit))
            }
            None => Either::Right(records.changes(tx, Some(cursor), limit)),
        };
        let (at, page) = self.with_header(page).await?;
        let full = page.len() == limit;
        self.model.lock().check_log(at, after, &page, full)?;

        let live = page.iter().filter(|change| !change.deleted);
        let slots = self.fetch(live.clone().map(|change| change.at.id)).await?;
        for (change, slot) in live.zip(&slots) {
            let found = slot.change();
            ensure!(found == Some(*change), "the log has {change:?}, but the note is at {found:?}");
            self.check(at, slot)?;
        }

        self.job.syncs.fetch_add(1, Relaxed);
        match page.last() {
            None => _ = self.job.empty_syncs.fetch_add(1, Relaxed),
            Some(_) if full => {}
            Some(last) => {
                let synced = &mut self.model.lock().synced;
                synced.through = synced.through.max(last.at.stamp.version);
                synced.read_version = synced.read_version.max(at);
            }
        }
        Ok(())
    }

    async fn list(&self, pick: usize) -> Result<()> {
        let newest = self.records.index(note::BY_TIME).reverse().limit(LIST_ROWS);
        let (at, page) = self.with_header(self.records.entries(self.transaction, newest)).await?;
        self.model.lock().check_newest(at, &page, page.len() == LIST_ROWS)?;

        let Some(&(time, id)) = page.get(pick % page.len().max(1)) else { return Ok(()) };
        let slot = self.records.load(self.transaction, id).await?;
        let found = slot.record.as_ref().map(|note| note.time);
        ensure!(found == Some(time), "note {id} is listed at {time}, but its time is {found:?}");
        self.check(at, &slot)
    }

    async fn audit(&self) -> Result<()> {
        let (at, slots) = self.with_header(self.records.audit(self.transaction)).await?;
        let (found, notes) = (slots.len(), self.job.shape.notes);
        ensure!(found == notes, "folder {} has {found} of its {notes} notes", self.folder);
        slots.iter().try_for_each(|slot| self.check(at, slot))?;
        self.model.lock().check_revisions(slots.iter().map(Slot::revision).sum())
    }

    /// Reads the header beside `read`, and returns the read version too.
    async fn with_header<R>(&self, read: impl Future<Output = Result<R>>) -> Result<(Version, R)> {
        let at = self.transaction.read_version();
        let (header, result) = try_join(self.records.header(self.transaction), read).await?;
        let at = self.floor.check(at.await?)?;
        let is_right = header.is_some_and(|header| header[..] == self.label());
        ensure!(is_right, "folder {} has a wrong header at {at:?}", self.folder);
        Ok((at, result))
    }

    async fn fetch(&self, ids: impl Iterator<Item = RecordId>) -> Result<Vec<Slot<Note>>> {
        try_join_all(ids.map(|id| self.records.load(self.transaction, id))).await
    }

    async fn commit(&self, slots: Vec<Slot<Note>>, effect: Effect) -> Result<Version> {
        let deleted = effect == Effect::Delete;
        let time = self.job.clock.fetch_add(1, Relaxed);
        let write =
            |old: &Slot<Note>| Write { id: old.id, revision: old.revision() + 1, time, deleted };
        let writes: Vec<_> = slots.iter().map(write).collect();
        let note = |write: &Write| (!deleted).then(|| self.note(write.id, write.revision, time));
        let notes: Vec<_> = writes.iter().map(note).collect();
        let changes = slots.iter().map(|slot| slot.id).zip(notes.iter().map(Option::as_ref));
        self.records.save_all(self.transaction, changes).await?;

        self.model.lock().on_sending(&writes);
        let outcome = self.transaction.commit().await;
        match &outcome {
            Ok(version) => {
                self.model.lock().on_acknowledged(time, *version)?;
                self.job.frontier.advance(*version);
            }
            Err(error) if error.may_have_committed() => {}
            Err(_) => self.model.lock().on_refused(time),
        }
        outcome
    }

    fn check(&self, at: Version, slot: &Slot<Note>) -> Result<()> {
        let (folder, id) = (self.folder, slot.id);
        if let Some(note) = &slot.record {
            let bytes_max = self.job.shape.note_bytes_max;
            let is_intact = note.is_intact(self.place(id), slot.revision(), bytes_max);
            ensure!(is_intact, "note {id} of folder {folder} has the wrong content at {at:?}");
        }
        let time = slot.record.as_ref().map(|note| note.time);
        let checked = match slot.change() {
            Some(change) => self.model.lock().check_change(at, change, time),
            None => self.model.lock().check_vacant(at, id),
        };
        checked.map_err(|wrong| Error::Inconsistent(format!("folder {folder}: {wrong}")))
    }

    fn note(&self, id: RecordId, revision: u64, time: u64) -> Note {
        Note::generate(self.place(id), revision, time, self.job.shape.note_bytes_max)
    }

    fn place(&self, id: RecordId) -> u64 {
        seed_of([self.job.seed, self.folder as u64, id])
    }

    /// Stands for the account's settings.
    fn label(&self) -> [u8; 64] {
        let bytes = seed_of([self.job.seed, self.folder as u64]).to_le_bytes();
        std::array::from_fn(|n| bytes[n % 8] ^ n as u8)
    }
}
