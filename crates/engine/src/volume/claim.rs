//! Setting aside the room that a store needs to finish emptying a file, on a disk that is full.
//!
//! Stores that share a disk may be in different containers. All that they have in common is
//! the free space, so a claim is a file with no name, which only takes up blocks.
//! The others then begin only what they can finish beside it. It shrinks as values are moved, and
//! ends with its process.
//!
//! A claim takes early what the last step would have taken anyway, and no more. Nothing but progress
//! rests on it, so a store that fails to make one goes on without.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use rustix::fs::{FallocateFlags, Mode, OFlags};
use rustix::io::Errno;
use twox_hash::XxHash3_64;

use super::room::Room;
use crate::Result;

/// A claim grows in this many parts, with a look at the disk after each. Whole claims that were made
/// at the same moment could fill it.
const PARTS: u64 = 32;
/// Without `O_TMPFILE`, the file has this name for a moment. A crash then leaves it behind, empty.
const BRIEF_NAME: &str = "claim";
const WRITE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Claim {
    file: Option<File>,
    len: u64,
}

impl Claim {
    /// What it takes of the disk.
    pub fn bytes(&self) -> u64 {
        self.file.as_ref().and_then(|file| file.metadata().ok()).map_or(0, |it| it.blocks() * 512)
    }

    /// Claims `to_move`, and hands back what the next `step` will write. Returns false, and keeps
    /// nothing, if others have taken the room meanwhile. `measure` is told what is claimed so far.
    pub fn cover(
        &mut self,
        folder: &Path,
        to_move: u64,
        step: u64,
        measure: impl Fn(u64) -> Result<Room>,
    ) -> Result<bool> {
        while self.len < to_move {
            if self.resize(folder, to_move.min(self.len + to_move.div_ceil(PARTS))).is_err() {
                self.release();
                return Ok(true);
            }
            // Taking comes before looking, so of two that claim at once, one at least sees the other.
            let bytes = self.bytes();
            if !measure(bytes)?.with_claim(bytes).allows(to_move) {
                self.release();
                return Ok(false);
            }
        }
        if self.resize(folder, to_move.saturating_sub(step)).is_err() {
            self.release();
        }
        Ok(true)
    }

    pub fn release(&mut self) {
        // Some file systems free a closed file's blocks only later.
        self.file.take().inspect(|file| _ = file.set_len(0));
        self.len = 0;
    }

    fn resize(&mut self, folder: &Path, len: u64) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(create_without_name(folder)?),
        };
        match len > self.len {
            true => take_blocks(file, self.len..len)?,
            false => file.set_len(len)?,
        }
        self.len = len;
        Ok(())
    }
}

/// Claims what is left to move, less the next step, and says whether the disk
/// has the room. With nothing to move, it gives the claim up.
pub fn claimant(folder: std::path::PathBuf, reserve: u64) -> impl FnMut(u64, u64) -> Result<bool> {
    let (mut claim, mut first) = (Claim::default(), None);
    move |to_move, step| {
        let measure = || Room::measure(&folder, reserve);
        let has_room = to_move > 0 && {
            let first = *first.get_or_insert(measure()?);
            let measure = |_| measure().map(|room| room.limited_as(first));
            measure(0)?.with_claim(claim.bytes()).allows(to_move)
                && claim.cover(&folder, to_move, step, measure)?
        };
        if !has_room {
            claim.release();
            first = None;
        }
        Ok(has_room)
    }
}

fn create_without_name(folder: &Path) -> io::Result<File> {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    rustix::fs::openat(rustix::fs::CWD, folder, flags, Mode::WUSR).map(File::from).or_else(|_| {
        let path = folder.join(BRIEF_NAME);
        File::create(&path).and_then(|file| std::fs::remove_file(&path).map(|()| file))
    })
}

/// Some file systems have no `fallocate`, and some only pretend to. There the blocks are written.
fn take_blocks(file: &File, Range { start, end }: Range<u64>) -> io::Result<()> {
    match rustix::fs::fallocate(file, FallocateFlags::empty(), start, end - start) {
        Ok(()) if file.metadata()?.blocks() * 512 >= end => return Ok(()),
        Ok(()) | Err(Errno::OPNOTSUPP) => {}
        Err(error) => return Err(error.into()),
    }
    // Noise, which can be neither compressed nor shared.
    let seed = file.metadata()?.ino();
    let word = |at: u64| XxHash3_64::oneshot_with_seed(seed, &at.to_le_bytes()).to_le_bytes();
    for offset in (start..end).step_by(WRITE_BYTES) {
        let len = WRITE_BYTES.min((end - offset) as usize);
        let noise = Vec::from_iter((offset..).step_by(8).flat_map(word).take(len));
        file.write_all_at(&noise, offset)?;
    }
    file.sync_data()
}
