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
        let all = || self.stopped_by.iter().chain([&self.founding]);
        let is_last = |one: &&Founding| all().all(|it| one.compare(it) != Relation::Successor);
        let last = self.stopped_by.iter().find(is_last).or(self.stopped_by.first())?;
        let (own, id) = (self.founding.id, last.id);
        Some(match all().filter(is_last).find(|it| last.compare(it) == Relation::Rival) {
            Some(Founding { id: rival, .. }) => format!(
                "the cluster was founded again twice from the same history, as {id} and {rival}. \
                 Each may have commits that the other lacks, so neither serves until you choose one: \
                 see `ledgerline history list`"
            ),
            None => format!(
                "the cluster was founded again: history {id} has superseded history {own}, which \
                 serves nothing and keeps its data. Restart its clients. `ledgerline history list` \
                 shows how to read it out, take it back or reuse its machines"
            ),
        })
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
        let stopped_by = self.foundings().filter(|it| founding.compare(it).stops());
        Standing { stopped_by: stopped_by.cloned().collect(), founding }
    }
}
