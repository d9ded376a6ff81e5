//! Where a generation ends.
//!
//! An acknowledged batch was on three logs of its team. Call a set of members *blocking* if fewer
//! than three are left without it: one of a team of three, or two of four. Such a set has a member
//! that held the batch. So a team has a *witness* once
//!
//! - a blocking set has answered, whose members have all run without a break, or
//! - all members have answered, and those that are not blank are a blocking set. Any of those disks
//!   may be old, but at most two are, and the batch was on three.
//!
//! Either way a blocking set is now sealed, so the team can complete no further batch and confirm
//! no read version. The generation ends just before the first number that no answering member of
//! its team holds. Batches up to there that were never acknowledged are kept, which is allowed:
//! they hold only transactions that had passed the resolvers.

use ledgerline_protocol::{
    LogSet, Mark,
    limits::COPIES,
    messages::log::{Memory, Testimony},
};

/// One team's answers, by member. A machine that is declared lost counts as a blank one.
pub type Testimonies = Vec<Option<Testimony>>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ending {
    /// Everything up to here has three copies in the old logs.
    pub watermark: Mark,
    /// The batches after it, each with the members of its team that hold it.
    pub tail: Vec<(Mark, Vec<usize>)>,
}

impl Ending {
    pub fn end(&self) -> Mark {
        self.tail.last().map_or(self.watermark, |(mark, _)| *mark)
    }
}

pub fn has_witness(team: &Testimonies) -> bool {
    let count = |memory| team.iter().flatten().filter(|it| it.memory == memory).count();
    let is_blocking = |members: usize| team.len() - members < COPIES;
    let (unbroken, from_disk) = (count(Memory::Unbroken), count(Memory::FromDisk));
    is_blocking(unbroken) || (team.iter().all(Option::is_some) && is_blocking(unbroken + from_disk))
}

/// `None` until every team has a witness.
pub fn decide(logs: &LogSet, teams: &[Testimonies]) -> Option<Ending> {
    teams.iter().all(has_witness).then(|| of_what_is_held(logs, teams))
}

/// Without a witness in every team, this may drop batches that were acknowledged.
pub fn of_what_is_held(logs: &LogSet, teams: &[Testimonies]) -> Ending {
    let heard = teams.iter().flatten().flatten().map(|testimony| testimony.watermark);
    let mut ending = Ending { watermark: heard.fold(logs.opening, Mark::max), tail: Vec::new() };
    loop {
        let number = ending.end().number.next();
        let held = |(member, testimony): (usize, &Option<Testimony>)| {
            let mark = testimony.as_ref()?.tail.iter().find(|mark| mark.number == number)?;
            Some((member, *mark))
        };
        let (holders, marks): (Vec<_>, Vec<_>) =
            teams[logs.team_of(number)].iter().enumerate().filter_map(held).unzip();
        match marks.first() {
            Some(&mark) => ending.tail.push((mark, holders)),
            None => return ending,
        }
    }
}
