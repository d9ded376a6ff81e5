//! Opening a store: reading its checkpoint and replaying its journal. The time that this takes depends on the
//! journal's bound, and hardly on the size of the store.
//!
//! If the changes do not fit in memory, the first pass only checks the rest. A second applies it, and flushes.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::change::{Change, Unflushed};
use super::checkpoint::{self, Checkpoint};
use super::index::Index;
use super::journal::{self, Journal, Sequence};
use super::journal_extent::Extent;
use super::leaf::Decoded;
use super::memory::Memory;
use super::old_index::OldIndex;
use super::partition::Partition;
use super::records::Records;
use super::run::Run;
use super::store::{Condition, Setting, Store};
use super::streams::Streams;
use super::upkeep::Upkeep;
use super::writer::{Writer, Written};
use crate::values::{self, ValueFiles};
use crate::{EngineError, KEY_END, Result};

struct Replay {
    /// The end of each partition of the checkpoint, and the first record that it may lack.
    starts: Vec<(Vec<u8>, Sequence)>,
    /// The first record that has not been applied.
    next: Sequence,
    decoded: Decoded,
}

impl Replay {
    /// A lost record makes all older rows unreadable, in the partitions that may lack it.
    fn apply(&mut self, writer: &mut Writer, sequence: Sequence, record: Option<&[u8]>) {
        let (index, starts) = (writer.index.clone(), &self.starts);
        let is_due = |place: usize| {
            let start = &index.partitions.read()[place].range.start;
            starts[starts.partition_point(|(end, _)| end <= start)].1 <= sequence
        };
        self.next = sequence + 1;
        if let Some((change, rows)) = record.map(Change::decode) {
            let rows = Vec::from_iter(self.decoded.rows(rows, &[]..KEY_END));
            return writer.apply(sequence, &change.clears, &rows, is_due);
        }
        for place in (0..writer.unflushed.len()).filter(|it| is_due(*it)) {
            let old = writer.partition(place);
            let runs = [&old.runs[..], &[Run::lost()]].concat();
            let new = (Partition::new(old.range.clone(), runs), writer.unflushed[place].clone());
            writer.replace(place..place + 1, vec![new]);
        }
    }
}

pub fn has_found_room(outcome: Result<()>) -> Result<bool> {
    match outcome {
        Err(EngineError::DiskFull) => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

impl Store {
    /// Changes no file until the store has passed all checks.
    pub fn open(setting: Setting, old: Option<Box<dyn OldIndex>>) -> Result<Self> {
        let mut stored = None;
        (setting.diagnose)(&mut || {
            Checkpoint::read(&*setting.folder, setting.condition).map(|read| stored = read)
        })?;
        let Some(checkpoint) = stored else {
            let endings =
                [values::EXTENSION, journal::SUFFIX, journal::MARK, checkpoint::COPY_NAME];
            let has_data = setting
                .folder
                .list()?
                .iter()
                .any(|name| endings.iter().any(|it| name.ends_with(it)));
            if has_data || setting.condition != Condition::Sound {
                return Err(EngineError::Corrupt(format!(
                    "the store has no file {}",
                    checkpoint::NAME
                )));
            }
            return Ok(Self::new(Writer::at(Checkpoint::blank(), &setting, old)?, setting));
        };
        let starts = checkpoint.partitions.iter().map(|it| (it.end.clone(), it.replay_from));
        let (starts, first) = (Vec::from_iter(starts), checkpoint.first_needed());
        let mut replay = Replay { starts, next: first, decoded: Decoded::default() };
        let (checkpointed, diagnose) = (checkpoint.sequence, setting.diagnose.clone());
        let reading = (&diagnose, setting.condition);
        let mut store = Self::new(Writer::at(checkpoint, &setting, old)?, setting);
        // A later record may have changed any row, and the metadata.
        let dispensable = if store.is_sound() { 0 } else { checkpointed };
        let (writer, journal) = (store.writer.get_mut(), store.journal.get_mut());
        let loss =
            journal.replay(first, checkpointed, dispensable, reading, |sequence, record| {
                let change = record.map(|it| Change::decode(it).0).unwrap_or_default();
                if sequence > checkpointed {
                    change.metadata.apply(&mut writer.metadata);
                    for &(number, bytes) in &change.files {
                        writer.files.entry(number).or_default().bytes = bytes;
                        writer.next_file = writer.next_file.max(number + 1);
                    }
                }
                writer.is_replaying |= !writer.fits_in_memory();
                if !writer.is_replaying {
                    replay.apply(writer, sequence, record);
                }
                Ok(change.overhead_bytes())
            })?;
        (writer.journal, writer.has_checkpoint) = (journal.extent.clone(), true);
        let (needs_second_pass, last) = (writer.is_replaying, writer.journal.last);
        store.settle()?;
        if needs_second_pass {
            let (mut again, mut has_room) = (Journal::new(store.folder.clone()), true);
            again.replay(replay.next, last, dispensable, reading, |sequence, record| {
                has_room = has_room && store.shrink_for_replay()?;
                if sequence <= last {
                    replay.apply(store.writer.get_mut(), sequence, record);
                }
                Ok(0)
            })?;
            store.writer.get_mut().is_replaying = false;
            has_found_room(store.empty_journal())?;
        }
        store.writer.get_mut().fit_caches();
        store.writer.get_mut().failure = loss;
        match store.make_durable() {
            // What is there stays readable.
            Ok(()) | Err(EngineError::DiskFull | EngineError::Corrupt(_)) => Ok(store),
            Err(error) => Err(error),
        }
    }

    /// Says whether there was room. It may use the disk's reserve, since the journal that then goes is as large as
    /// the runs. Without room, the live store takes the memory, as it did when it wrote the journal. Any other has
    /// a smaller share than then, and does not open.
    fn shrink_for_replay(&self) -> Result<bool> {
        let mut upkeep = Upkeep::begin(self, &|| {});
        let mut shrink = || loop {
            let (step_bytes, limit) = (upkeep.budget.step_bytes() as u64, upkeep.memory_limit());
            if !upkeep.fits_in_memory() && self.folder.free_bytes()? < 4 * step_bytes {
                return Err(EngineError::DiskFull);
            } else if !upkeep.shrink_layers(limit)? {
                return Ok(());
            }
        };
        let outcome = shrink();
        if self.is_sound() { has_found_room(outcome) } else { outcome.map(|()| true) }
    }

    fn empty_journal(&self) -> Result<()> {
        let mut upkeep = Upkeep::begin(self, &|| {});
        upkeep.checkpoint()?;
        while upkeep.flush_before(Sequence::MAX)? {}
        upkeep.checkpoint()
    }

    /// Checks the value files, removes what a crash has left over, and makes what was found durable.
    pub fn settle(&self) -> Result<()> {
        let (values, files) = (&self.index.records.files, self.writer.lock().files.clone());
        let lengths = values.list()?;
        if self.is_sound() {
            values.check_lengths(files.iter().map(|(number, file)| (*number, file.bytes)))?;
        }
        // The process may have ended between renaming a checkpoint and syncing the folder.
        self.folder.sync()?;
        for (&number, &bytes) in lengths.iter().filter(|_| self.is_sound()) {
            match files.get(&number) {
                None => drop(values.remove(number)?),
                Some(file) if file.bytes < bytes => values.truncate(number, file.bytes)?,
                Some(_) => {}
            }
        }
        Ok(self.journal.lock().settle()?)
    }
}

impl Writer {
    /// The store as it is at `checkpoint`, before any replay.
    pub fn at(
        checkpoint: Checkpoint,
        setting: &Setting,
        old: Option<Box<dyn OldIndex>>,
    ) -> Result<Self> {
        let files = ValueFiles::open(setting.folder.clone())?;
        let next_file =
            files.list()?.keys().map(|number| number + 1).fold(checkpoint.next_file, u64::max);
        let mut usage = checkpoint.files;
        usage.values_mut().for_each(|file| file.flushed_bytes = file.live_bytes);
        let (mut partitions, mut start) = (Vec::new(), Vec::new());
        for stored in checkpoint.partitions {
            let range = std::mem::replace(&mut start, stored.end.clone())..stored.end;
            partitions.push(Arc::new(Partition::new(range, stored.runs)));
        }
        let records =
            Records { files, diagnose: setting.diagnose.clone(), unconverted: Default::default() };
        records.unconverted.write().index = old;
        let mut writer = Self {
            memory: Memory::default(),
            largest_bytes: 0,
            watchers: Vec::new(),
            unflushed: partitions.iter().map(|_| Unflushed::default()).collect(),
            index: Arc::new(Index { partitions: partitions.into(), records }),
            journal: Extent::default(),
            files: usage,
            streams: Streams::default(),
            collected_bytes: 0,
            earned_bytes: 0,
            blind_changes: u64::MAX,
            dead_files: BTreeMap::new(),
            next_file,
            purge: None,
            metadata: checkpoint.metadata,
            written: Written::default(),
            has_checkpoint: false,
            is_replaying: false,
            failure: None,
            budget: setting.budget,
        };
        writer.memory = writer.memory_of(0..writer.unflushed.len());
        Ok(writer)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{budget::Budget, checkpoint::StoredPartition, index::Scan, twin::setting};
    use super::*;
    use crate::{Direction, Limit, SimpleBatch};

    /// The last partition's records outgrow the memory and are flushed, before replay reaches the middle one's row.
    #[test]
    fn a_partition_that_only_seems_empty_during_replay_gets_its_rows() {
        let folder = Arc::default();
        let open = |bytes| Store::open(setting(&folder, Budget::new(bytes, 0)), None).unwrap();
        let store = open(1 << 30);
        let write = |keys: Vec<String>| {
            let rows = keys.into_iter().map(|key| (key.into(), Some(vec![0; 20]))).collect();
            store.write(&SimpleBatch { clears: Vec::new(), rows }, &[]).unwrap();
        };
        (0..40).for_each(|batch| write((0..1000).map(|row| format!("c{batch}/{row}")).collect()));
        write(vec!["b".into()]);
        store.make_durable().unwrap();
        let last = store.writer.lock().journal.last;
        drop(store);

        let mut checkpoint = Checkpoint::read(&*folder, Condition::Sound).unwrap().unwrap();
        let starts: [(&[u8], _); 3] = [(b"b", last + 1), (b"c", last), (KEY_END, 1)];
        let empty = |(end, replay_from): (&[u8], _)| StoredPartition {
            end: end.into(),
            replay_from,
            runs: Vec::new(),
        };
        checkpoint.partitions = starts.map(empty).into();
        checkpoint.write(&*folder).unwrap();
        let scan =
            Scan(b"b".to_vec()..b"c".to_vec(), Direction::Forward, Limit { rows: 9, bytes: 999 });
        assert_eq!(open(1 << 20).index.answer(&scan).unwrap().iter().count(), 1);
    }
}
