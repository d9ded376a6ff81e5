//! Keeps a change feed's reader from seeing keys half restored.
//!
//! The logs have each write of a restore or an import at its own version, although nobody can read those keys until
//! the last. So a stretch that ends within a restore is withheld, and joined to those that follow, up to one that
//! ends outside. The feed goes on reading meanwhile, since the logs would not wait for it.

use ledgerline_protocol::{MutationKind, messages::changes::Changes};

use crate::{Database, Error, KeyRange, Result};

/// A reader that would need more must read its keys afresh.
const BYTES_MAX: usize = 256 << 20;

/// What a feed has received, and not yet given to its reader.
#[derive(Default)]
pub(crate) struct Withheld {
    changes: Changes,
    bytes: usize,
    /// No restore is under way at the last version received.
    is_outside: bool,
}

impl Withheld {
    /// Returns false if that is too much.
    pub fn push(&mut self, Changes { commits, through, generation }: Changes) -> bool {
        let is_within_limit = self.bytes <= BYTES_MAX;
        for commit in &commits {
            self.bytes += size_of_val(commit) + commit.mutations.packed().len();
            // A restore begins by clearing its keys.
            self.is_outside &=
                commit.mutations.iter().all(|it| it.kind != MutationKind::ClearRange);
        }
        self.changes.commits.extend(commits);
        (self.changes.through, self.changes.generation) = (through, generation);
        is_within_limit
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
        database.connection.restores.0.lock().is_of_all_keys()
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
    use ledgerline_protocol::{Mutation, Mutations, Version, messages::changes::Committed};

    use super::*;

    #[test]
    fn it_takes_only_so_much() {
        let value = vec![0; 1 << 20];
        let mutations = Mutations::from_iter([Mutation::new(MutationKind::Set, b"k", &value)]);
        let commits = vec![Committed { version: Version(1), mutations }];
        let (stretch, mut withheld) =
            (Changes { commits, ..Changes::default() }, Withheld::default());
        assert_eq!((0..1000).position(|_| !withheld.push(stretch.clone())), Some(BYTES_MAX >> 20));
        withheld.take();
        assert!(withheld.push(stretch));
    }
}
