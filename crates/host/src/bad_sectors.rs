//! Reading a node's own files at its start, when a sector may be unreadable.
//!
//! A worn disk answers a bad sector with an error, not with wrong bytes. That is damage, like a
//! failed checksum, and other machines have copies. But an error may also pass, and on all machines
//! at once. To take that for damage would lose commits. So a block is given up only if it fails
//! again and again while the same disk writes another in between, and reads that back.

use std::io;

use bytes::Bytes;
use ledgerline_runtime::{BLOCK_BYTES, Disk, File, probe};

/// A disk on which half of all operations fail passes so many rounds once in a million times.
const ROUNDS: usize = 10;
/// With more in one read, the disk as a whole has failed.
const BAD_BLOCKS_MAX: usize = 64;
/// What has failed is read again in pieces of this size, and a piece that fails, block by block.
const PIECE_BYTES: usize = 1 << 20;
/// Never removed: that would empty it for another reader who is testing the disk, and whose reads
/// could then not fail.
const TEST_FILE: &str = "sector-test";

/// As [`File::read`] from the file's start, with zeros in place of each bad block.
pub async fn read_around(disk: &dyn Disk, file: &dyn File, len: usize) -> io::Result<Bytes> {
    Ok(read_and_count(disk, file, len).await?.0)
}

/// As [`read_around`], with the number of bad blocks.
pub async fn read_and_count(
    disk: &dyn Disk,
    file: &dyn File,
    len: usize,
) -> io::Result<(Bytes, usize)> {
    let error = match file.read(0, len).await {
        Ok(bytes) => return Ok((bytes, 0)),
        Err(error) => error,
    };
    let (mut content, mut bad_blocks, mut suspect_end) = (Vec::new(), 0, 0);
    while content.len() < len {
        let (offset, is_suspect) = (content.len(), content.len() < suspect_end);
        let wanted = if is_suspect { file.block_bytes() } else { PIECE_BYTES }.min(len - offset);
        let bytes = match file.read(offset as u64, wanted).await {
            Ok(bytes) => bytes,
            Err(_) if !is_suspect => {
                suspect_end = offset + wanted;
                continue;
            }
            Err(_) if bad_blocks == BAD_BLOCKS_MAX => return Err(error),
            Err(_) => insist(disk, file, offset as u64, wanted).await?.unwrap_or_else(|| {
                probe("disk: gave up a block that cannot be read");
                tracing::error!(offset, %error, "a block of a file cannot be read: it counts as damaged");
                bad_blocks += 1;
                vec![0; wanted].into()
            }),
        };
        content.extend_from_slice(&bytes);
        if bytes.len() < wanted {
            break;
        }
    }
    Ok((content.into(), bad_blocks))
}

/// `None` if the block is bad, and an error if the disk is.
async fn insist(
    disk: &dyn Disk,
    file: &dyn File,
    offset: u64,
    len: usize,
) -> io::Result<Option<Bytes>> {
    let test_file = disk.create(TEST_FILE).await?;
    for _ in 0..ROUNDS {
        test_file.write(0, vec![0; test_file.block_bytes()].into()).await?;
        // A whole block is written around the kernel's cache, so this comes from the device.
        test_file.read(0, BLOCK_BYTES).await?;
        if let Ok(bytes) = file.read(offset, len).await {
            return Ok(Some(bytes));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use std::{
        future::ready,
        sync::{Arc, Mutex},
    };

    use futures::{FutureExt, future::BoxFuture};

    use super::*;

    type Pending<T> = BoxFuture<'static, io::Result<T>>;

    /// A disk with one file of three blocks, whose second fails so many reads.
    #[derive(Clone)]
    struct Worn {
        failures: Arc<Mutex<usize>>,
        takes_writes: bool,
    }

    fn outcome<T: Send + 'static>(value: Option<T>) -> Pending<T> {
        ready(value.ok_or(io::Error::other("input/output error"))).boxed()
    }

    impl File for Worn {
        fn read(&self, offset: u64, len: usize) -> Pending<Bytes> {
            let (begin, mut failures) = (offset as usize, self.failures.lock().unwrap());
            let end = begin.saturating_add(len).min(3 * BLOCK_BYTES);
            let fails = *failures > 0 && begin < 2 * BLOCK_BYTES && end > BLOCK_BYTES;
            *failures -= usize::from(fails);
            outcome((!fails).then(|| vec![1; end.saturating_sub(begin)].into()))
        }

        fn write(&self, _: u64, _: Bytes) -> Pending<()> {
            outcome(self.takes_writes.then_some(()))
        }
    }

    impl Disk for Worn {
        fn create(&self, _: &str) -> Pending<Arc<dyn File>> {
            outcome(Some(Arc::new(self.clone()) as _))
        }

        fn remove(&self, _: &str) -> Pending<()> {
            unreachable!()
        }

        fn list(&self) -> Pending<Vec<String>> {
            unreachable!()
        }

        fn open(&self, _: &str) -> Pending<Arc<dyn File>> {
            unreachable!()
        }

        fn rename(&self, _: &str, _: &str) -> Pending<()> {
            unreachable!()
        }

        fn free_bytes(&self) -> u64 {
            unreachable!()
        }
    }

    /// The first byte of each block.
    fn read(failures: usize, takes_writes: bool) -> Option<Vec<u8>> {
        let disk = Worn { failures: Arc::new(failures.into()), takes_writes };
        let content = read_around(&disk, &disk, usize::MAX).now_or_never().unwrap().ok()?;
        Some(content.iter().copied().step_by(BLOCK_BYTES).collect())
    }

    #[test]
    fn only_a_block_that_keeps_failing_on_a_disk_that_works_is_given_up() {
        assert_eq!(read(usize::MAX, true), Some(vec![1, 0, 1]));
        assert_eq!(read(8, true), Some(vec![1, 1, 1]));
        assert_eq!(read(usize::MAX, false), None);
    }
}
