//! Which servers may be in a team together.
//!
//! Copies are always on different machines. They are also in as many zones as there are, up to
//! three, counting only zones that could take another shard. So when a zone has failed or is full,
//! its copies are made in the others, and when it can have them again, they go back.

use std::collections::BTreeSet;

use ledgerline_protocol::{limits::COPIES, shard_map::Replica};

use super::{Planner, roster::Server};

impl Planner {
    /// How many failure domains a team can be expected to span.
    pub(super) fn count_domains(&self) -> usize {
        let could_take_a_shard = |server: &&Server| {
            server.may_take_shards()
                && !server.is_fallback()
                && self.spare_bytes(server) > self.settings.shard_bytes_max + self.margin_bytes()
        };
        let mut domains = BTreeSet::new();
        let servers = self.roster.servers().filter(could_take_a_shard);
        servers.filter(|server| domains.insert(server.replica.domain())).take(COPIES).count()
    }

    /// Whether `team`, with `newcomer`, can still be made up to a team that is spread well enough.
    pub(super) fn is_apart(&self, team: &[Replica], newcomer: &Replica) -> bool {
        let is_repeat = |(index, member): &(usize, &Replica)| {
            team[..*index].iter().any(|earlier| earlier.domain() == member.domain())
        };
        let repeats = team.iter().chain([newcomer]).enumerate().filter(is_repeat).count();
        is_on_another_machine(team, newcomer) && repeats + self.domains <= COPIES
    }
}

pub fn is_on_another_machine(team: &[Replica], newcomer: &Replica) -> bool {
    team.iter().all(|member| member.machine != newcomer.machine)
}
