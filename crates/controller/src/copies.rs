//! Which of two nodes with one id runs on a copy of the other's folder.
//!
//! An operator may erase all copies at once, so a copy gets a role only where no other node can take it. While its
//! original restarts, it would pass for a disk that has moved. So the verdict lasts for the copy's boot, which repeats
//! it to each new controller, until another disk turns up at the original's address, or it has been gone for `replace_after`.

use std::collections::{BTreeMap, BTreeSet};

use super::{roster::Member, state::Controller};

impl Controller {
    pub(super) fn mark_copies(&self) {
        let cluster_state = self.cluster_state();
        let is_recent = |since| self.host.runtime.now() - since < self.host.settings.replace_after;
        let changes = self.roster.read(|roster| {
            let mut by_id = BTreeMap::<_, Vec<_>>::new();
            roster.up().for_each(|member| by_id.entry(member.info.id).or_default().push(member));
            by_id.retain(|_, twins| twins.len() > 1 || twins[0].copy_of.is_some());
            let mut changes = Vec::new();
            for (id, twins) in by_id {
                let owners = roster.owners.iter().flatten().map(|owner| &owner.address);
                let named = BTreeSet::from_iter(
                    cluster_state.processes().map(|it| &it.address).chain(owners),
                );
                let rank = |it: &&&Member| {
                    (it.copy_of.is_some(), !named.contains(&it.process().address), it.up_since)
                };
                let original = twins.iter().min_by_key(rank).expect("there is one at least");
                let at = &original.process().address;
                for twin in &twins {
                    let address = &twin.process().address;
                    // The last boot of a disk that has moved may not have timed out yet.
                    let is_copy = address != at
                        && original.heard.min(twin.heard) > original.up_since.max(twin.up_since);
                    let stands = |at: &_| match roster.get(at) {
                        Some(it) => it.info.id == id && it.down_since.is_some_and(is_recent),
                        None => is_recent(self.elected),
                    };
                    let copy_of = is_copy
                        .then(|| at.clone())
                        .or(twin.copy_of.clone().filter(|old| address != at || stands(old)));
                    if copy_of != twin.copy_of {
                        changes.push((address.clone(), copy_of));
                    }
                }
            }
            changes
        });
        for (address, original) in changes {
            self.roster.update(|roster| roster.set_copy_of(&address, original));
        }
    }
}
