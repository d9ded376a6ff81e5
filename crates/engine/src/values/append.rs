//! Writing a value file.

use std::io;
use std::sync::Arc;

use super::write_behind::WriteBehind;
use super::{Buffer, FileNumber, Pointer, hash_key};
use crate::files::File;

/// Writes go straight to the disk, one at a time. So this is the most that a log's sync or a cold
/// read can find ahead of it, and what each wait for a slow disk achieves. A whole megabyte would be two
/// requests on a device that takes 254 pages in one, as virtio does.
const WRITE_BYTES: usize = 960 << 10;

pub struct Appender {
    pub number: FileNumber,
    file: Arc<dyn File>,
    /// Each write is a multiple of this.
    block_bytes: usize,
    written_bytes: u64,
    synced_bytes: u64,
    /// The length that the file had before it was reused.
    earlier_bytes: u64,
    buffer: Buffer,
    buffered_bytes: usize,
    keeps_cached: bool,
    /// From the first buffer that fills, until all are written out.
    behind: Option<WriteBehind>,
}

#[allow(clippy::len_without_is_empty, reason = "it is the length of a file")]
impl Appender {
    pub(super) fn new(
        number: FileNumber,
        file: Arc<dyn File>,
        block_bytes: usize,
    ) -> io::Result<Self> {
        let buffer = Buffer::new(WRITE_BYTES.next_multiple_of(block_bytes), block_bytes);
        Ok(Self {
            number,
            earlier_bytes: file.len()?,
            file,
            block_bytes,
            written_bytes: 0,
            synced_bytes: 0,
            buffer,
            buffered_bytes: 0,
            keeps_cached: false,
            behind: None,
        })
    }

    pub fn has_unused_blocks(&self) -> bool {
        self.earlier_bytes > self.len()
    }

    /// Gives back what a reused file has beyond its records.
    pub fn finish(self) -> io::Result<()> {
        if self.has_unused_blocks() { self.file.set_len(self.len()) } else { Ok(()) }
    }

    /// Leaves what it writes from now on in the kernel's cache.
    pub fn keep_cached(&mut self) {
        self.keeps_cached = true;
        self.file.set_direct(false);
    }

    pub fn len(&self) -> u64 {
        self.written_bytes + self.buffered_bytes as u64
    }

    /// The pointer may be used once [`Self::sync`] has succeeded.
    pub fn append(&mut self, key: &[u8], value: &[u8]) -> io::Result<Pointer> {
        let pointer = Pointer { file: self.number, offset: self.len(), bytes: value.len() };
        self.push(value)?;
        self.push(&pointer.checksum(hash_key(key), value))?;
        Ok(pointer)
    }

    /// Makes all that was appended durable, and says whether there was anything.
    pub fn sync(&mut self) -> io::Result<bool> {
        if self.len() == self.synced_bytes {
            return Ok(false);
        }
        self.write_out()?.sync()?;
        self.synced_bytes = self.written_bytes;
        Ok(true)
    }

    /// Makes all that was appended readable, and returns the file for the caller to sync.
    pub fn write_out(&mut self) -> io::Result<Arc<dyn File>> {
        let padded = self.buffered_bytes.next_multiple_of(self.block_bytes);
        self.buffer[self.buffered_bytes..padded].fill(0);
        self.buffered_bytes = padded;
        self.behind.take().as_mut().map(WriteBehind::wait).transpose()?;
        self.write_buffer()?;
        Ok(self.file.clone())
    }

    fn push(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let room = &mut self.buffer[self.buffered_bytes..];
            let fitting = bytes.split_off(..room.len().min(bytes.len())).expect("it has as many");
            room[..fitting.len()].copy_from_slice(fitting);
            self.buffered_bytes += fitting.len();
            if self.buffered_bytes == self.buffer.len() {
                self.pass_on_buffer()?;
            }
        }
        Ok(())
    }

    fn pass_on_buffer(&mut self) -> io::Result<()> {
        if self.keeps_cached && self.behind.is_none() {
            self.behind = WriteBehind::start(self.file.clone());
        }
        let Some(behind) = &mut self.behind else { return self.write_buffer() };
        let next =
            behind.wait()?.unwrap_or_else(|| Buffer::new(self.buffer.len(), self.block_bytes));
        behind.write(std::mem::replace(&mut self.buffer, next), self.written_bytes);
        self.written_bytes += std::mem::take(&mut self.buffered_bytes) as u64;
        Ok(())
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        self.file.write_all_at(&self.buffer[..self.buffered_bytes], self.written_bytes)?;
        self.written_bytes += std::mem::take(&mut self.buffered_bytes) as u64;
        Ok(())
    }
}
