//! Where a generation ends.
//!
//! An acknowledged batch was on all three logs of its team, so any one log that has forgotten
//! nothing can vouch for it. A team has a *witness* once
//!
//! - a member that has run without a break has answered, or
//! - all three have answered, at least one from its disk. Any of those disks may be old, but at
//!   most two are.
//!
//! Either way a member is now sealed, so the team can complete no further batch. The generation
//! ends just before the first number that no answering member of its team holds. Batches up to
//! there that were never acknowledged are kept, which is allowed: they had passed the resolvers.

use ledgerline_protocol::{
    LogSet, Mark,
    limits::COPIES,
    messages::log::{Memory, Testimony},
};

/// One team's answers, by member. A machine that is declared lost counts as a blank one.
pub type Testimonies = [Option<Testimony>; COPIES];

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
    let any = |memory| team.iter().flatten().any(|testimony| testimony.memory == memory);
    any(Memory::Unbroken) || (team.iter().all(Option::is_some) && any(Memory::FromDisk))
}

/// `None` until every team has a witness.
pub fn decide(logs: &LogSet, teams: &[Testimonies]) -> Option<Ending> {
    if !teams.iter().all(has_witness) {
        return None;
    }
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
            None => return Some(ending),
        }
    }
}
