//! The value files that are growing. Each belongs to one stream, whose thread appends without the writer's lock.
//!
//! A new file takes the blocks of a dead one where it can. That spares the file system an allocation for each
//! write, and the device a discard.

use std::collections::{BTreeMap, VecDeque};

use super::leaf::{Entry, Row};
use super::store::Store;
use super::writer::Writer;
use crate::Result;
use crate::values::{Appender, FileNumber, Retired};

/// A value of this size goes to a value file, and a smaller one stays in its leaf.
const SEPARATE_BYTES_MIN: usize = 256;
const RECENT_FILES_DIVISOR: u64 = 8;

/// Each kind of record has files of its own, since they become garbage at different rates.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stream {
    NewValues,
    /// New values that replace recent ones. Most are soon replaced too, so their files die with little to copy.
    HotValues,
    MovedValues,
    Runs,
}

#[derive(Default)]
pub struct Streams {
    /// Between two appends.
    pub open: BTreeMap<Stream, Appender>,
    /// During an append, whose records do not count as live yet.
    lent: BTreeMap<FileNumber, Stream>,
    /// Files that no checkpoint names, oldest first.
    pub spares: VecDeque<Retired>,
}

impl Streams {
    pub fn is_lent(&self, number: FileNumber) -> bool {
        self.lent.contains_key(&number)
    }

    fn end_loans(&mut self, stream: Stream) {
        self.lent.retain(|_, it| *it != stream);
    }

    pub fn is_growing(&self, number: FileNumber) -> bool {
        self.is_lent(number) || self.open.values().any(|it| it.number == number)
    }
}

/// The appends of one write, or one step of upkeep or of the collector.
pub struct Appends<'a> {
    store: &'a Store,
    stream: Stream,
    expected_bytes: u64,
    appender: Option<Appender>,
    /// The files that it has filled and synced before that one, and their lengths.
    closed: Vec<(FileNumber, u64)>,
}

/// What has been appended is durable. [`Writer::take_back`] must get this before the index points there.
#[must_use]
pub struct Synced {
    stream: Stream,
    closed: Vec<(FileNumber, u64)>,
    last: Option<Appender>,
}

impl Synced {
    pub fn files(&self) -> impl Iterator<Item = (FileNumber, u64)> {
        let last = self.last.as_ref().map(|appender| (appender.number, appender.len()));
        self.closed.iter().copied().chain(last)
    }
}

impl Store {
    /// Writes the large values of `rows` to files, and puts pointers in their places.
    pub fn separate_values(&self, rows: &mut [Row]) -> Result<Vec<Synced>> {
        let large = Vec::from_iter(rows.iter_mut().filter_map(|row| match row.1 {
            Entry::Inline(value) if value.len() >= SEPARATE_BYTES_MIN => {
                let replaced =
                    self.index.partition_of(row.0).layer.get(row.0).and_then(Entry::pointer);
                Some((row, value, replaced))
            }
            _ => None,
        }));
        let (free_bytes, writer) = (self.folder.free_bytes()?, self.writer.lock());
        let recent = writer.first_recent_file(free_bytes).filter(|_| self.is_sound());
        // Fewer are not worth a sync of their own.
        let hot_bytes_min = writer.budget.step_bytes() / 32;
        // On a full disk, the collector must find room for all that is live in a file.
        let file_bytes_max = writer.file_bytes().max(writer.budget.disk_reserve_bytes / 4);
        drop(writer);
        let (mut hot, mut rest): (Vec<_>, Vec<_>) =
            large.into_iter().partition(|(.., replaced)| {
                replaced.zip(recent).is_some_and(|(it, first)| it.file >= first)
            });
        if hot.iter().map(|it| it.1.len()).sum::<usize>() < hot_bytes_min {
            rest.append(&mut hot);
        }
        let append = |(stream, values): (_, Vec<(&mut Row, &[u8], _)>)| {
            let bytes = values.iter().map(|it| it.1.len() as u64).sum();
            let appended = self.append(stream, bytes, |appends| {
                for ((key, entry), value, replaced) in values {
                    appends.close_file_at(file_bytes_max)?;
                    let pointer = appends.appender()?.append(key, value)?;
                    self.index.records.files.cache().insert_written(pointer, value, replaced);
                    *entry = Entry::Pointer(pointer);
                }
                Ok(())
            });
            appended.map(|((), synced)| synced)
        };
        [(Stream::NewValues, rest), (Stream::HotValues, hot)].into_iter().map(append).collect()
    }

    /// Syncs what `fill` appends. After a failure nothing more is written to that file.
    pub fn append<T>(
        &self,
        stream: Stream,
        expected_bytes: u64,
        fill: impl FnOnce(&mut Appends) -> Result<T>,
    ) -> Result<(T, Synced)> {
        let mut appends =
            Appends { store: self, stream, expected_bytes, appender: None, closed: Vec::new() };
        let outcome = fill(&mut appends).and_then(|filled| {
            appends.appender.as_mut().map(Appender::sync).transpose()?;
            Ok((filled, Synced { stream, closed: appends.closed, last: appends.appender }))
        });
        outcome.inspect_err(|_| self.writer.lock().streams.end_loans(stream))
    }
}

impl Appends<'_> {
    pub fn appender(&mut self) -> Result<&mut Appender> {
        if self.appender.is_none() {
            self.appender = Some(self.borrow()?);
        }
        Ok(self.appender.as_mut().expect("there is one by now"))
    }

    /// Has the next value begin a file, if the present one has so many `bytes`.
    fn close_file_at(&mut self, bytes: u64) -> Result<()> {
        let Some(mut full) = self.appender.take_if(|it| it.len() >= bytes) else { return Ok(()) };
        full.sync()?;
        self.closed.push((full.number, full.len()));
        Ok(full.finish()?)
    }

    fn borrow(&self) -> Result<Appender> {
        let mut writer = self.store.writer.lock();
        // A file that is too long may not be collectable on a full disk.
        let room = writer.file_bytes().saturating_sub(self.expected_bytes);
        let open = writer.streams.open.remove(&self.stream);
        if let Some(open) = &open {
            writer.streams.lent.insert(open.number, self.stream);
        }
        let full = match open {
            Some(open) if open.len() < room => return Ok(open),
            full => full,
        };
        let (number, may_reuse) = (writer.next_file, writer.purge.is_none());
        let spare = writer.streams.spares.pop_front_if(|_| may_reuse);
        writer.next_file += 1;
        drop(writer);
        full.map(Appender::finish).transpose()?;
        let appender = self.store.index.records.files.create_from(number, spare)?;
        let mut writer = self.store.writer.lock();
        writer.streams.lent.insert(number, self.stream);
        writer.files.entry(number).or_default().has_runs = self.stream == Stream::Runs;
        writer.choose_access(number);
        Ok(appender)
    }
}

impl Writer {
    pub fn take_back(&mut self, synced: Synced) {
        for (number, bytes) in synced.files() {
            let file = self.files.get_mut(&number).expect("a file that is lent is not dead");
            *match synced.stream {
                Stream::NewValues | Stream::HotValues => &mut self.written.new_values,
                Stream::MovedValues => &mut self.written.moved_values,
                Stream::Runs => &mut self.written.runs,
            } += bytes - std::mem::replace(&mut file.bytes, bytes);
        }
        let Synced { stream, last: Some(appender), .. } = synced else { return };
        self.streams.end_loans(stream);
        if appender.len() < self.file_bytes() || appender.has_unused_blocks() {
            self.streams.open.insert(stream, appender);
        }
    }

    /// The first of the files that were begun lately, if the disk has room for a stream of hot values.
    pub fn first_recent_file(&self, free_bytes: u64) -> Option<FileNumber> {
        let recent = self.files.len() as u64 / RECENT_FILES_DIVISOR;
        (recent > 0 && !self.is_short_of_room(free_bytes)).then(|| self.next_file - recent)
    }

    /// Runs are always read through the kernel's cache, where memory that the machine has to spare does most good.
    pub fn choose_access(&self, number: FileNumber) {
        if self.files[&number].has_runs {
            self.index.records.files.get(number).inspect(|open| open.file.set_direct(false));
        }
    }

    fn file_bytes(&self) -> u64 {
        self.budget.file_bytes(self.live_bytes())
    }
}
