//! Which boot holds a coordinator's seat.
//!
//! A restart looks the same as a second machine that runs on a copy of the disk, under the same address, while the
//! first only hangs. Each could complete a majority. So a boot *claims* its seat with a higher [`Tenure`] than any
//! that it has heard of, and catches up only from answers to a question that has carried this claim. Acceptors keep
//! each seat's highest tenure in their registers, and name them all in every answer.
//!
//! Any majority with the earlier boot in it has a member from which the later one has caught up. If that member
//! voted before, the later boot knows the vote. If after, the vote names the later tenure, and the earlier boot
//! does not count: see [`Answer::is_superseded`]. These are the crash vectors of Michael, Ports, Sharma and Szekeres,
//! "Recovering Shared Objects Without Stable Storage".
//!
//! A dead boot's claim may be the higher one. The boot that is told so stops voting, and claims its seat again.

use ledgerline_protocol::{
    BootId, Machine, NodeId,
    messages::coordinator::{Answer, Tenure},
};

use super::acceptor::Acceptor;

/// What the other members have said to one question of the member at `place`.
#[derive(Clone, Debug, Default)]
pub struct Round {
    pub place: usize,
    /// See [`Acceptor::catch_up_if_confirmed`].
    pub heard: Vec<BootId>,
    /// With their members' places.
    pub answers: Vec<(usize, Answer)>,
    pub moved: Vec<(NodeId, Answer)>,
    pub lost: Vec<Machine>,
}

impl Acceptor {
    /// Takes in the tenures that another member knows. A disk that has moved has no `place`.
    pub fn hear_of(&mut self, tenures: &[Tenure], place: Option<usize>) {
        for (seat, (known, &told)) in self.register.tenures.iter_mut().zip(tenures).enumerate() {
            if told > *known {
                *known = told;
                self.caught_up &= Some(seat) != place;
            }
        }
    }

    /// Catches up if `round` suffices, and its question has carried this boot's claim. If asking again is all that is
    /// needed, returns the boots that were heard. It claims only then, so that it unseats nobody in vain.
    ///
    /// A claim's number is at least `floor`. If that rises with time, a dead boot's claim is rarely the higher one.
    pub fn take_seat(&mut self, round: &Round, floor: u64) -> Option<Vec<BootId>> {
        let Round { place, heard, answers, moved, lost } = round;
        let all = || answers.iter().map(|it| &it.1).chain(moved.iter().map(|it| &it.1));
        all().for_each(|answer| self.hear_of(&answer.tenures, Some(*place)));
        let tenures = &self.register.tenures;
        let is_silent = |seat: &usize| seat != place && answers.iter().all(|it| it.0 != *seat);
        let silent = Vec::from_iter((0..tenures.len()).filter(is_silent));
        let answers = Vec::from_iter(answers.iter().map(|(seat, answer)| Answer {
            caught_up: answer.caught_up && !answer.is_superseded(*seat, tenures),
            ..answer.clone()
        }));
        let Tenure { number, boot } = tenures[*place];
        if boot == self.boot {
            return self.catch_up_if_confirmed(heard, &answers, &silent, lost, moved);
        }
        let mut trial = self.clone();
        trial.catch_up(&answers, &silent, lost, moved);
        trial.caught_up.then(|| {
            let number = floor.max(number.saturating_add(1));
            self.register.tenures[*place] = Tenure { number, boot: self.boot };
            all().map(|answer| answer.boot).collect()
        })
    }
}
