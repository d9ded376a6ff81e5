//! Chunked commits: large transactions, whose mutations come ahead of their commits.
//!
//! An [`Assembler`] keeps the chunks until an entry commits them. It is only a cache: it lasts as
//! long as one cursor, and holds a commit from its first chunk on or not at all. For a commit that
//! it lacks, it reads those batches again.

use ledgerline_protocol::messages::log::{ChunkedCommit, Entry};
use ledgerline_protocol::{BatchId, BatchNumber, Mutations};
use ledgerline_runtime::{probe, yield_now};

use super::{
    position::Cursor,
    reader::{NoEntry, Reader},
};

/// Chunks may take this fraction of the reader's memory, unless they all belong to one commit.
const BUDGET_DIVISOR: usize = 8;

/// One commit's chunks so far, in whatever form their reader wants them.
pub trait Chunks {
    fn new(budget_bytes: usize) -> Self;
    fn push(&mut self, chunk: Mutations);
    fn bytes(&self) -> usize;
}

pub struct Assembler<C> {
    /// The memory that the reader has for all its work.
    budget_bytes: usize,
    /// The unfinished commits, each under the batch with its first chunk, oldest first.
    commits: Vec<(BatchId, C)>,
}

impl<C: Chunks> Assembler<C> {
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, commits: Vec::new() }
    }

    /// Takes in the next entry of `cursor`; none may be skipped. Returns the chunks that the entry
    /// commits, which apply before its own mutations.
    pub async fn on_entry(
        &mut self,
        entry: &Entry,
        cursor: &Cursor,
        reader: &impl Reader,
    ) -> Result<Option<C>, NoEntry> {
        let versions_max = cursor.host.settings.chunked_versions_max();
        self.commits
            .retain(|(first, _)| entry.batch_id.version.since(first.version) <= versions_max);
        match &entry.chunked_commit {
            None => Ok(None),
            Some(ChunkedCommit::Chunk { first, mutations }) => {
                assert!(*first <= entry.batch_id, "a chunk came before its commit's first");
                if *first == entry.batch_id {
                    self.commits.push((*first, C::new(self.budget_bytes)));
                }
                if let Some(index) = self.index_of(*first) {
                    self.commits[index].1.push(mutations.clone());
                }
                while self.commits.len() > 1 && self.bytes() > self.budget_bytes / BUDGET_DIVISOR {
                    self.commits.pop();
                }
                Ok(None)
            }
            Some(ChunkedCommit::Delivery { first }) => Ok(Some(match self.index_of(*first) {
                Some(index) => self.commits.remove(index).1,
                None => {
                    self.fetch(*first, entry.batch_id.number.previous(), cursor, reader).await?
                }
            })),
        }
    }

    fn index_of(&self, first: BatchId) -> Option<usize> {
        self.commits.iter().position(|(batch_id, _)| *batch_id == first)
    }

    pub fn bytes(&self) -> usize {
        self.commits.iter().map(|(_, chunks)| chunks.bytes()).sum()
    }

    async fn fetch(
        &self,
        wanted: BatchId,
        last: BatchNumber,
        cursor: &Cursor,
        reader: &impl Reader,
    ) -> Result<C, NoEntry> {
        probe("storage: asked for chunks again");
        assert!(wanted.number <= last, "a delivery came before its chunks");
        let mut chunks = C::new(self.budget_bytes);
        let mut again = cursor.replay(wanted.number, last);
        while let entries = again.next(reader).await?
            && !entries.is_empty()
        {
            for entry in entries {
                if let Some(ChunkedCommit::Chunk { first, mutations }) = entry.chunked_commit
                    && first == wanted
                {
                    chunks.push(mutations);
                }
                yield_now().await;
            }
        }
        Ok(chunks)
    }
}
