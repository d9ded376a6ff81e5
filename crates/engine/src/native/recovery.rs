//! Opening a store: reading its checkpoint and replaying its journal. No run is read, so the time that this takes
//! depends on the journal's bound, and hardly on the size of the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::checkpoint::{self, Checkpoint};
use super::index::Index;
use super::journal::{self, Journal};
use super::leaf::Decoded;
use super::partition::Partition;
use super::records::Records;
use super::store::{Condition, Setting};
use super::writer::{Change, Unflushed, Writer};
use crate::values::{self, ValueFiles};
use crate::{EngineError, KEY_END, Result};

impl Writer {
    /// Changes no file until the store has passed all checks.
    pub fn recover(setting: Setting) -> Result<Self> {
        let mut stored = None;
        (setting.diagnose)(&mut || Checkpoint::read(&*setting.folder).map(|read| stored = read))?;
        let Some(checkpoint) = stored else {
            let endings = [values::EXTENSION, journal::SUFFIX, journal::MARK];
            let has_data = setting
                .folder
                .list()?
                .iter()
                .any(|name| endings.iter().any(|it| name.ends_with(it)));
            if has_data || setting.condition == Condition::Damaged {
                return Err(EngineError::Corrupt(format!(
                    "the store has no file {}",
                    checkpoint::NAME
                )));
            }
            return Self::at(Checkpoint::blank(), setting);
        };
        let replay_from = Vec::from_iter(checkpoint.partitions.iter().map(|it| it.replay_from));
        let (first, checkpointed) =
            (*replay_from.iter().min().expect("there is one"), checkpoint.sequence);
        let (mut journal, diagnose) =
            (Journal::new(setting.folder.clone()), setting.diagnose.clone());
        let (mut writer, mut decoded) = (Self::at(checkpoint, setting)?, Decoded::default());
        journal.replay(first, checkpointed, &diagnose, |sequence, record| {
            let (change, rows): (Change, _) =
                postcard::take_from_bytes(record).expect("a malformed record");
            if sequence > checkpointed {
                change.metadata.inspect(|metadata| writer.metadata = Some(metadata.to_vec()));
                if let Some((number, bytes)) = change.file {
                    writer.files.entry(number).or_default().bytes = bytes;
                    writer.next_file = writer.next_file.max(number + 1);
                }
            }
            let rows = Vec::from_iter(decoded.rows(rows, &[]..KEY_END));
            writer.apply(sequence, &change.clears, &rows, |place| replay_from[place] <= sequence);
            change.overhead_bytes()
        })?;
        (writer.journal, writer.has_checkpoint) = (journal, true);
        writer.settle()?;
        match writer.journal.make_durable().map_err(EngineError::from) {
            // What is there stays readable.
            Err(full @ EngineError::DiskFull) => writer.failure = Some(full),
            outcome => outcome?,
        }
        Ok(writer)
    }

    /// The store as it is at `checkpoint`, before any replay.
    pub fn at(checkpoint: Checkpoint, setting: Setting) -> Result<Self> {
        let files = ValueFiles::open(setting.folder.clone())?;
        let next_file =
            files.list()?.keys().map(|number| number + 1).fold(checkpoint.next_file, u64::max);
        let (mut partitions, mut start) = (Vec::new(), Vec::new());
        for stored in checkpoint.partitions {
            let range = std::mem::replace(&mut start, stored.end.clone())..stored.end;
            partitions.push(Arc::new(Partition::new(range, stored.runs)));
        }
        let records = Records { files, diagnose: setting.diagnose.clone() };
        Ok(Self {
            unflushed: partitions.iter().map(|_| Unflushed::default()).collect(),
            index: Arc::new(Index { partitions: partitions.into(), records }),
            journal: Journal::new(setting.folder.clone()),
            files: checkpoint.files,
            appenders: BTreeMap::new(),
            lent_file: None,
            dead_files: BTreeMap::new(),
            next_file,
            metadata: checkpoint.metadata,
            has_checkpoint: false,
            failure: None,
            setting,
        })
    }

    /// Checks the value files, removes what a crash has left over, and makes what was found durable.
    fn settle(&mut self) -> Result<()> {
        let values = &self.index.records.files;
        let lengths = values.list()?;
        let short =
            self.files.iter().find(|(number, file)| lengths.get(number) < Some(&file.bytes));
        if let Some((number, _)) = short.filter(|_| self.is_sound()) {
            return Err(EngineError::Corrupt(format!("value file {number} is missing or short")));
        }
        // The process may have ended between renaming a checkpoint and syncing the folder.
        self.setting.folder.sync()?;
        for (&number, &bytes) in lengths.iter().filter(|_| self.is_sound()) {
            match self.files.get(&number) {
                None => drop(values.remove(number)?),
                Some(file) if file.bytes < bytes => values.truncate(number, file.bytes)?,
                Some(_) => {}
            }
        }
        Ok(self.journal.settle()?)
    }
}
