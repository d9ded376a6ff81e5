//! Keeps a change feed's reader from seeing keys half restored.
//!
//! The logs have each write of a restore or an import at its own version, although nobody can read those keys until
//! the last. So a stretch that ends within a restore is withheld, and joined to those that follow, up to one that
//! ends outside. The feed goes on reading meanwhile, since the logs would not wait for it.

use std::io;

use ledgerline_protocol::{
    MutationKind,
    messages::changes::{Changes, Committed},
};

use crate::{Database, Error, KeyRange, Result};

/// More than this goes to the reader's [`Overflow`], and without one the feed fails.
const BYTES_MAX: usize = 256 << 20;

/// Where a feed keeps the commits of a restore that do not fit in memory. They are the first part of its next
/// answer that has a higher [`Changes::through`], so the reader takes them out then.
pub trait Overflow: Send + Sync {
    fn push(&mut self, commits: &[Committed]) -> io::Result<()>;
    /// Drops all commits. The feed reads them again, unless a failover has dropped them.
    fn discard(&mut self);
}

/// What a feed has received, and not yet given to its reader.
#[derive(Default)]
pub(crate) struct Withheld {
    changes: Changes,
    bytes: usize,
    /// No restore is under way at the last version received.
    is_outside: bool,
    pub overflow: Option<Box<dyn Overflow>>,
    is_full: bool,
}

impl Withheld {
    /// Returns false if that is too much.
    pub fn push(&mut self, Changes { commits, through, generation }: Changes) -> Result<bool> {
        if let Some(overflow) = self.overflow.as_mut().filter(|_| self.bytes > BYTES_MAX) {
            let failure = |why| {
                Error::Rejected(format!("cannot keep a restore's changes until it ends: {why}"))
            };
            overflow.push(&std::mem::take(&mut self.changes.commits)).map_err(failure)?;
            self.bytes = 0;
        }
        self.is_full = self.bytes > BYTES_MAX;
        for commit in &commits {
            self.bytes += size_of_val(commit) + commit.mutations.packed().len();
            // A restore begins by clearing its keys.
            self.is_outside &=
                commit.mutations.iter().all(|it| it.kind != MutationKind::ClearRange);
        }
        self.changes.commits.extend(commits);
        (self.changes.through, self.changes.generation) = (through, generation);
        Ok(!self.is_full)
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }

    pub fn discard(&mut self) {
        self.overflow.iter_mut().for_each(|overflow| overflow.discard());
        *self = Self { overflow: self.overflow.take(), ..Self::default() };
    }

    /// Whether the changes end where `range` can be read. It fails if no later ones can.
    pub async fn is_whole(&mut self, database: &Database, range: &KeyRange) -> Result<bool> {
        let through = self.changes.through;
        self.is_outside = self.is_outside
            || self.has_no_lock(database)
            || !database.was_restoring(range, through).await?;
        if !self.is_outside && database.is_restore_stranded(range, through).await? {
            let why = "this site has stopped during a restore or an import of the feed's keys. \
                `changes --within-restores` shows its last commits";
            return Err(Error::Rejected(why.into()));
        }
        Ok(self.is_outside)
    }

    /// Saves a read of the notices, since a generation knows of every lock from its start. But a tenant is shown
    /// no locks, and with two sites, several generations have one name.
    fn has_no_lock(&self, database: &Database) -> bool {
        let Some(view) = database.view().get() else { return false };
        let cluster_state = &view.cluster_state;
        let Changes { through, generation, .. } = self.changes;
        let current = cluster_state.generation.as_ref().map(|it| it.id().attempt);
        database.connection.restores.0.lock().is_no_tenant()
            && cluster_state.site().is_none()
            && generation.is_some_and(|it| Some(it.attempt) == current)
            && cluster_state.configuration.hidden_at(through).next().is_none()
    }

    pub fn take(&mut self) -> Changes {
        self.bytes = 0;
        std::mem::take(&mut self.changes)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use ledgerline_protocol::{Mutation, Mutations, Version};

    use super::*;

    impl Overflow for mpsc::Sender<usize> {
        fn push(&mut self, commits: &[Committed]) -> io::Result<()> {
            self.send(commits.len()).map_err(io::Error::other)
        }
        fn discard(&mut self) {}
    }

    fn megabyte() -> Changes {
        let value = vec![0; 1 << 20];
        let mutations = Mutations::from_iter([Mutation::new(MutationKind::Set, b"k", &value)]);
        let commits = vec![Committed { version: Version(1), mutations }];
        Changes { commits, ..Changes::default() }
    }

    #[test]
    fn it_takes_only_so_much() {
        let (stretch, mut withheld) = (megabyte(), Withheld::default());
        assert_eq!(
            (0..1000).position(|_| !withheld.push(stretch.clone()).unwrap()),
            Some(BYTES_MAX >> 20)
        );
        withheld.take();
        assert!(withheld.push(stretch).unwrap());
    }

    /// Known issue: long-restore-ends-held-feeds.
    #[test]
    #[should_panic(expected = "a feed ends in a large restore")]
    fn it_takes_any_restore_without_an_overflow() {
        let (stretch, mut withheld) = (megabyte(), Withheld::default());
        assert!(
            (0..600).all(|_| withheld.push(stretch.clone()).unwrap()),
            "a feed ends in a large restore"
        );
    }

    #[test]
    fn it_takes_any_restore_with_an_overflow() {
        let ((overflow, counts), stretch) = (mpsc::channel(), megabyte());
        let mut withheld = Withheld { overflow: Some(Box::new(overflow)), ..Withheld::default() };
        assert!((0..600).all(|_| withheld.push(stretch.clone()).unwrap()));
        assert_eq!(Vec::from_iter(counts.try_iter()), [256, 256]);
        assert_eq!(withheld.take().commits.len(), 88);
    }
}
