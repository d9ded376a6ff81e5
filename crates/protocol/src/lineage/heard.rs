//! What a process knows of other foundings, and what it tells others of its own.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Founding, Relation};
use crate::FoundingId;

/// A founding, and the reasons why it must not serve, if there are any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub founding: Founding,
    /// Its successors and rivals.
    pub stopped_by: Vec<Founding>,
}

impl Standing {
    /// What an operator needs to know, if the founding is stopped.
    pub fn why_stopped(&self) -> Option<String> {
        let own = self.founding.id;
        let with = |relation| {
            let found = self.stopped_by.iter().filter(|it| self.founding.compare(it) == relation);
            found.max_by_key(|it| it.branches.len()).map(|it| it.id)
        };
        if let Some(successor) = with(Relation::Successor) {
            return Some(format!(
                "the cluster was founded again: history {successor} has superseded history {own}, \
                 which serves nothing and keeps its data. Restart its clients. `ledgerline history \
                 list` shows how to read it out, take it back or reuse its machines"
            ));
        }
        let rival = with(Relation::Rival)?;
        Some(format!(
            "the cluster was founded again twice from the same history, as {own} and {rival}. Each \
             may have commits that the other lacks, so neither serves until you choose one: see \
             `ledgerline history list`"
        ))
    }
}

/// Every founding that a process has heard of from a member, or by hearsay. Nothing is forgotten:
/// there is one for each `init`, `readdress`, `force-recover` and `history` command at most.
#[derive(Clone, Debug, Default)]
pub struct Heard(BTreeMap<FoundingId, Founding>);

impl Heard {
    pub fn add(&mut self, founding: &Founding) {
        let detail = |it: &Founding| (it.branches.len(), it.has_begun());
        if self.0.get(&founding.id).is_none_or(|known| detail(known) < detail(founding)) {
            self.0.insert(founding.id, founding.clone());
        }
    }

    pub fn add_standing(&mut self, standing: &Standing) {
        standing.stopped_by.iter().chain([&standing.founding]).for_each(|it| self.add(it));
    }

    pub fn foundings(&self) -> impl Iterator<Item = &Founding> {
        self.0.values()
    }

    pub fn standing(&self, id: FoundingId) -> Standing {
        let founding = self.0.get(&id).cloned().unwrap_or_else(|| Founding::bare(id));
        self.standing_of(founding)
    }

    /// Likewise for a founding that has not been added.
    pub fn standing_of(&self, founding: Founding) -> Standing {
        let stopped_by = self.foundings().filter(|it| founding.compare(it).stops());
        Standing { stopped_by: stopped_by.cloned().collect(), founding }
    }
}
