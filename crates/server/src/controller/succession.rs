//! Which nodes should be the coordinators.
//!
//! Five, on different machines, if there are that many. One is replaced when it is excluded or
//! declared lost, or has been down or without a disk for long. Each change costs an election, and
//! the new set starts out trusting the boots that it names, so all of its members must be up.

use std::collections::BTreeSet;

use ledgerline_protocol::{Coordinators, Process, Record, limits::COPIES, status::NodeInfo};
use ledgerline_runtime::Instant;

use super::{
    Controller,
    roster::{Member, Roster},
};

/// What is to become of a coordinator.
enum Standing<'a> {
    Stays(&'a Member),
    /// It has long been unable to vote, for its disk, and stays only if nobody can replace it.
    Disabled(&'a Member),
    Gone,
    /// It is down, but may be back in a moment.
    Awaited,
}

impl Controller {
    /// `None` if the coordinators should stay as they are for now.
    pub(super) fn with_better_coordinators(&self, record: &Record) -> Option<Record> {
        let old = &record.coordinators;
        let members = self.roster.read(|roster| self.best_coordinators(roster, record))?;
        let addresses: BTreeSet<_> = members.iter().map(|it| &it.process.address).collect();
        let is_due = addresses != old.addresses().collect()
            || self.host.lost.read(|lost| lost.depletes(record));
        (is_due && members.len() >= COPIES).then(|| {
            let coordinators = Coordinators::new(old.epoch + 1, &members);
            Record { coordinators, ..record.clone() }
        })
    }

    /// `None` if this is no time to choose.
    fn best_coordinators(&self, roster: &Roster, record: &Record) -> Option<Vec<NodeInfo>> {
        let (old, now) = (&record.coordinators.members, self.host.runtime.now());
        let (mut staying, mut disabled) = (Vec::new(), Vec::new());
        for coordinator in old {
            match self.standing(roster, coordinator, now) {
                Standing::Stays(member) => staying.push(member),
                Standing::Disabled(member) => disabled.push(member),
                Standing::Gone => {}
                Standing::Awaited => return None,
            }
        }
        // A change that cannot be chosen would only depose this controller.
        if staying.len() < self.host.lost.read(|lost| lost.quorum(record).1) {
            return None;
        }
        let spares = roster.up().filter(|it| !it.leaving && it.report.disk_error.is_none());
        let mut spares: Vec<_> = spares.collect();
        // A node beside a bad disk most likely shares it.
        spares.sort_by_key(|it| {
            disabled.iter().any(|bad| bad.process().machine == it.process().machine)
        });
        let mut machines = BTreeSet::new();
        let members: Vec<_> = (staying.into_iter().chain(spares).chain(disabled))
            .map(|member| &member.info)
            .filter(|info| !record.configuration.excluded.contains(&info.process.machine))
            .filter(|info| machines.insert(&info.process.machine))
            .take(Coordinators::WANTED)
            .cloned()
            .collect();
        // Three cannot spare one, so they do not wait to become more.
        let is_urgent = old.len() == COPIES && members.len() > COPIES;
        (is_urgent || roster.has_settled(now)).then_some(members)
    }

    fn standing<'a>(
        &self,
        roster: &'a Roster,
        coordinator: &Process,
        now: Instant,
    ) -> Standing<'a> {
        let is_long_ago = |since: Instant| now - since >= self.host.settings.replace_after;
        let down_since = match roster.get(&coordinator.address) {
            Some(Member { down_since: Some(since), .. }) => *since,
            Some(up) if up.disabled_since.is_some_and(is_long_ago) => {
                return Standing::Disabled(up);
            }
            Some(up) => return Standing::Stays(up),
            None => self.elected,
        };
        let is_gone = is_long_ago(down_since) || self.is_lost(&coordinator.machine);
        if is_gone { Standing::Gone } else { Standing::Awaited }
    }
}
