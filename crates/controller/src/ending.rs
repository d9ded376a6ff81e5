//! Where a generation ends.
//!
//! An acknowledged batch was on three logs of its team. Call a set of members *blocking* if fewer
//! than three are left without it: one of a team of three, or two of four. Such a set has a member
//! that held the batch. A team has a *witness* once its replies are sure to include such a member:
//!
//! - a blocking set has answered, whose members have all run without a break, or
//! - all members have answered, and those that are not blank are a blocking set. Any of those disks
//!   may be old, but at most two are, and the batch was on three.
//!
//! Either way a blocking set is now sealed, so the team can complete no further batch and confirm
//! no read version. The generation ends just before the first number that no answering member of
//! its team holds. Batches up to there that were never acknowledged are kept, which is allowed:
//! they hold only transactions that had passed the resolvers.
//!
//! With an order team, an acknowledged batch may be in parts: its decision on three order logs, and all its payloads on
//! the same three of its own team. The order team's witness then has the decision, and the other team's can make the
//! batch once it is sealed again with that.

use std::collections::BTreeMap;

use ledgerline_protocol::{
    BatchId, LogSet,
    limits::COPIES,
    messages::log::{Decision, Memory, SealReply},
};

/// One team's answers, by member. A machine that is declared lost counts as a blank one.
pub type SealReplies = Vec<Option<SealReply>>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ending {
    /// Every batch up to here has three copies in the old logs.
    pub watermark: BatchId,
    /// The batches after it, each with the members of its team that hold it.
    pub tail: Vec<(BatchId, Vec<usize>)>,
    /// Some team has no unbroken witness, so the logs may all be old, or copies.
    pub rests_on_disks: bool,
}

impl Ending {
    pub fn end(&self) -> BatchId {
        self.tail.last().map_or(self.watermark, |(batch_id, _)| *batch_id)
    }
}

pub fn has_witness(team: &SealReplies) -> bool {
    let count = |memory| team.iter().flatten().filter(|it| it.memory == memory).count();
    let is_blocking = |members: usize| team.len() - members < COPIES;
    let (unbroken, from_disk) = (count(Memory::Unbroken), count(Memory::FromDisk));
    is_blocking(unbroken) || (team.iter().all(Option::is_some) && is_blocking(unbroken + from_disk))
}

/// Whether the team has a witness that rests on no disk.
pub fn has_unbroken_witness(team: &SealReplies) -> bool {
    team.len() - team.iter().flatten().filter(|it| it.memory == Memory::Unbroken).count() < COPIES
}

/// Whether so many members are silent or blank that an acknowledged batch may be on those alone.
pub fn is_quorum_lost(team: &SealReplies) -> bool {
    team.len() - team.iter().flatten().filter(|it| it.memory != Memory::Blank).count() >= COPIES
}

/// Where the generation ends. `None` until every team has a witness.
pub fn decide(logs: &LogSet, teams: &[SealReplies]) -> Option<Ending> {
    teams.iter().all(has_witness).then(|| of_what_is_held(logs, teams))
}

/// The order team's decisions for the tail, if any of them lies beyond the `ending`.
pub fn unmade(teams: &[SealReplies], ending: &Ending) -> Vec<Decision> {
    let decisions = teams.iter().flatten().flatten().flat_map(|reply| &reply.decisions);
    let mut by_id = BTreeMap::from_iter(decisions.map(|it| (it.batch_id, it)));
    let is_any_beyond = by_id.last_key_value().is_some_and(|(id, _)| *id > ending.end());
    by_id.retain(|id, _| is_any_beyond && *id > ending.watermark);
    by_id.into_values().cloned().collect()
}

/// A member with bad blocks, if such members and the blank ones are enough to hide a part that was acknowledged.
///
/// Only a seal makes a log look for parts, and a restart undoes that. So this must go by the very replies that give
/// the ending, and not by a later question.
pub fn unread_member(team: &SealReplies) -> Option<usize> {
    let is_unread = |it: &SealReply| it.memory == Memory::FromDisk && it.has_bad_blocks;
    let in_doubt = team.iter().flatten().filter(|it| is_unread(it) || it.memory == Memory::Blank);
    let first = team.iter().position(|it| it.as_ref().is_some_and(is_unread));
    first.filter(|_| in_doubt.count() >= COPIES)
}

/// The ending that the replies so far give. Without a witness in every team, it may drop batches
/// that were acknowledged.
pub fn of_what_is_held(logs: &LogSet, teams: &[SealReplies]) -> Ending {
    let heard = teams.iter().flatten().flatten().map(|seal_reply| seal_reply.watermark);
    let watermark = heard.fold(logs.opening, BatchId::max);
    let rests_on_disks = !teams.iter().all(has_unbroken_witness);
    let mut ending = Ending { watermark, tail: Vec::new(), rests_on_disks };
    loop {
        let number = ending.end().number.next();
        let held = |(member, seal_reply): (usize, &Option<SealReply>)| {
            let batch_id =
                seal_reply.as_ref()?.tail.iter().find(|batch_id| batch_id.number == number)?;
            Some((member, *batch_id))
        };
        let (holders, batch_ids): (Vec<_>, Vec<_>) =
            teams[logs.team_of(number)].iter().enumerate().filter_map(held).unzip();
        match batch_ids.first() {
            Some(&batch_id) => {
                assert!(batch_ids.iter().all(|it| *it == batch_id), "one batch has two versions");
                assert!(batch_id.version > ending.end().version, "versions must rise with numbers");
                ending.tail.push((batch_id, holders));
            }
            None => return ending,
        }
    }
}
