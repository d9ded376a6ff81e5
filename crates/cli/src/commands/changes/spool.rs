//! A temporary file for the changes of a restore that `ledgerline changes` has no memory for.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write},
    sync::Arc,
};

use ledgerline_client::Overflow;
use ledgerline_protocol::{codec, messages::changes::Committed};
use parking_lot::Mutex;

/// Nodes may be on the same disk, so this much is left free, or a tenth of a small disk.
const FREE_BYTES_MIN: u64 = 8 << 30;

/// Each commit follows its length. The file has no name, and is made when it is first needed. Clones share it.
#[derive(Clone, Default)]
pub struct Spool(Arc<Mutex<Option<File>>>);

impl Overflow for Spool {
    fn push(&mut self, commits: &[Committed]) -> io::Result<()> {
        let mut slot = self.0.lock();
        let file = &*match slot.take() {
            Some(file) => slot.insert(file),
            None => slot.insert(tempfile::tempfile()?),
        };
        let disk = rustix::fs::fstatvfs(file)?;
        if disk.f_bavail < (disk.f_blocks / 10).min(FREE_BYTES_MIN / disk.f_frsize.max(1)) {
            return Err(io::Error::other("the disk of $TMPDIR is nearly full"));
        }
        append(file, commits)
    }

    fn discard(&mut self) {
        self.0.lock().take();
    }
}

impl Spool {
    /// Takes out all commits, oldest first.
    pub fn take(&self) -> impl Iterator<Item = io::Result<Committed>> + use<> {
        let mut file = self.0.lock().take().map(BufReader::new);
        let rewound = file.as_mut().map_or(Ok(()), Seek::rewind);
        let commits = std::iter::from_fn(move || read_next(file.as_mut()?).transpose());
        rewound.err().map(Err).into_iter().chain(commits)
    }
}

fn append(file: &File, commits: &[Committed]) -> io::Result<()> {
    let mut out = BufWriter::new(file);
    for bytes in commits.iter().map(codec::encode) {
        out.write_all(&bytes.len().to_le_bytes())?;
        out.write_all(&bytes)?;
    }
    out.flush()
}

fn read_next(file: &mut BufReader<File>) -> io::Result<Option<Committed>> {
    if file.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut length = [0; _];
    file.read_exact(&mut length)?;
    let mut bytes = vec![0; usize::from_le_bytes(length)];
    file.read_exact(&mut bytes)?;
    codec::decode(&bytes).map(Some).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Mutation, MutationKind, Mutations, Version};

    use super::*;

    #[test]
    fn commits_come_out_once_and_in_order() {
        let mutations = Mutations::from_iter([Mutation::new(MutationKind::Set, b"k", b"v")]);
        let commits =
            [1, 2, 3].map(|it| Committed { version: Version(it), mutations: mutations.clone() });
        let file = tempfile::tempfile().unwrap();
        commits.chunks(2).for_each(|chunk| append(&file, chunk).unwrap());
        let spool = Spool(Arc::new(Mutex::new(Some(file))));
        assert_eq!(Vec::from_iter(spool.take().map(Result::unwrap)), commits);
        assert_eq!(spool.take().count(), 0);
    }
}
