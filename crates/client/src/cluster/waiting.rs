//! The transactions that wait for a read version, and which of them go next.
//!
//! They go in order of arrival, which gives the shortest worst wait if the queue is a passing one.
//! But a queue that *stands* makes every transaction old, and old ones are worth less and cost more:
//! their callers may have given up, and what they knew when they began is out of date. So then the
//! newest go first, and are served almost as if there were no queue. Those who have been passed
//! over get some of what is to spare, and the oldest keep a small share, so that nobody waits for ever.
//!
//! Retries have waited once already, and go with the next round whatever the order.

use std::{collections::VecDeque, time::Duration};

use futures::{FutureExt, channel::oneshot, future::Shared};
use ledgerline_protocol::messages::proxy::{GetReadVersion, Priority};
use ledgerline_runtime::{Instant, probe};

use super::read_versions::Outcome;

/// A round's transactions all read at once, and others queue behind them. So batch work, and those
/// who have been passed over, go one party at a time.
const PARTY_MAX: u32 = 8;
/// A queue stands once there has always been a wait this long,
const WAIT_LONG: Duration = Duration::from_millis(100);
/// for this much time. What a recovery leaves behind is gone sooner.
const STANDING_AFTER: Duration = Duration::from_secs(2);
/// The oldest then get one place in so many, and wait at most that many times as long as in order.
const PLACES_FOR_EACH_OLDEST: i64 = 128;
/// Other parties that have been passed over go this far apart. They are late anyway, and to hurry
/// them would keep the newcomers' latency high after the overload has ended.
const SPARE_PLACE_INTERVAL: Duration = Duration::from_millis(4);
/// If nobody has come for this long, there is nobody to give way to. It must outlast a slow round,
/// since callers who wait for their answers come only when one ends.
const COMPANY_LASTS: Duration = Duration::from_millis(250);

pub(super) type Answer = Shared<oneshot::Receiver<Outcome>>;

pub(super) struct Waiting {
    priority: Priority,
    /// Both have the oldest at the front. The last party can be joined until it is full.
    first_attempts: VecDeque<Party>,
    retries: VecDeque<Party>,
    last_arrival: Instant,
    next_spare_place: Instant,
    long_since: Option<Instant>,
    /// Rises as the newest go, and falls faster as the oldest do.
    owed_to_oldest: i64,
    /// That of the quickest round so far, which no queue had a part in.
    round_trip: Option<Duration>,
}

/// Transactions that came together, and will share an answer.
struct Party {
    transactions: u32,
    began: Instant,
    last_joined: Instant,
    sender: oneshot::Sender<Outcome>,
    answer: Answer,
}

/// Those for whom one request is sent.
#[derive(Default)]
pub(super) struct Round {
    parties: Vec<Party>,
    pub transactions: u32,
    pub last_joined: Instant,
}

impl Waiting {
    pub fn new(priority: Priority) -> Self {
        let (first_attempts, retries, last_arrival) = Default::default();
        Self {
            priority,
            first_attempts,
            retries,
            last_arrival,
            next_spare_place: Instant::default(),
            long_since: None,
            owed_to_oldest: 0,
            round_trip: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.first_attempts.is_empty() && self.retries.is_empty()
    }

    /// Batch work expects to queue, and nobody is waiting for any one piece of it.
    pub fn is_standing(&self, now: Instant) -> bool {
        self.priority == Priority::Normal
            && self.long_since.is_some_and(|since| now - since > STANDING_AFTER)
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or_default()
    }

    pub fn is_quickest(&self, took: Duration) -> bool {
        self.round_trip.is_none_or(|quickest| took < quickest)
    }

    pub fn set_round_trip(&mut self, took: Duration) {
        self.round_trip = Some(took);
    }

    pub fn join(&mut self, now: Instant) -> Answer {
        self.last_arrival = now;
        join_last(&mut self.first_attempts, self.priority, now)
    }

    pub fn join_again(&mut self, now: Instant) -> Answer {
        join_last(&mut self.retries, self.priority, now)
    }

    /// There is none if all who wait have been passed over, and must go on waiting.
    pub fn next_round(&mut self, now: Instant, has_spare: bool) -> Option<Round> {
        let is_long = self.first_attempts.front().is_some_and(|oldest| oldest.is_old(now));
        self.long_since = is_long.then(|| self.long_since.unwrap_or(now));
        let places = match self.priority {
            Priority::Batch => PARTY_MAX,
            _ => GetReadVersion::TRANSACTIONS_MAX,
        };
        let mut round = Round::default();
        round.fill(places, || self.retries.pop_front());
        if self.is_standing(now) && now - self.last_arrival < COMPANY_LASTS {
            self.fill_newest_first(&mut round, places, now, has_spare);
        } else {
            round.fill(places, || self.first_attempts.pop_front());
        }
        if self.first_attempts.is_empty() {
            self.long_since = None;
        }
        (round.transactions > 0).then_some(round)
    }

    fn fill_newest_first(&mut self, round: &mut Round, places: u32, now: Instant, has_spare: bool) {
        probe("client: served the newest first");
        // Far from the cluster, even a newcomer may have to wait for a round to come back.
        let wait_max = WAIT_LONG + self.round_trip();
        let is_new = |party: &mut Party| now - party.began <= wait_max;
        let parties = &mut self.first_attempts;
        let oldest = round.fill(PARTY_MAX, || parties.pop_front_if(|_| self.owed_to_oldest > 0));
        let mut others = round.fill(places - oldest, || parties.pop_back_if(is_new));
        if has_spare && now >= self.next_spare_place && oldest + others + PARTY_MAX <= places {
            self.next_spare_place = now + SPARE_PLACE_INTERVAL;
            others += round.fill(PARTY_MAX, || parties.pop_back());
        }
        self.owed_to_oldest += i64::from(others) - i64::from(oldest) * (PLACES_FOR_EACH_OLDEST - 1);
    }
}

fn join_last(parties: &mut VecDeque<Party>, priority: Priority, now: Instant) -> Answer {
    // Without a queue there is no order to choose, and one party for the whole round is cheaper.
    let is_alone = parties.len() == 1 && priority != Priority::Batch;
    let size_max = if is_alone { GetReadVersion::TRANSACTIONS_MAX } else { PARTY_MAX };
    if parties.back().is_none_or(|party| party.transactions >= size_max || party.is_old(now)) {
        while parties.pop_front_if(|party| party.is_abandoned()).is_some() {}
        parties.push_back(Party::new(now));
    }
    let party = parties.back_mut().expect("one was just added");
    party.transactions += 1;
    party.last_joined = now;
    party.answer.clone()
}

impl Party {
    fn new(now: Instant) -> Self {
        let (sender, receiver) = oneshot::channel();
        Self { transactions: 0, began: now, last_joined: now, sender, answer: receiver.shared() }
    }

    fn is_old(&self, now: Instant) -> bool {
        now - self.began > WAIT_LONG
    }

    fn is_abandoned(&self) -> bool {
        self.answer.strong_count() == Some(1)
    }
}

impl Round {
    pub fn answer(self, outcome: &Outcome) {
        self.parties.into_iter().for_each(|party| _ = party.sender.send(outcome.clone()));
    }

    /// Adds parties for as long as a full one would fit. Returns how many places they took.
    fn fill(&mut self, places: u32, mut next: impl FnMut() -> Option<Party>) -> u32 {
        let mut taken = 0;
        while taken + PARTY_MAX <= places
            && let Some(party) = next()
        {
            taken += party.transactions;
            self.last_joined = self.last_joined.max(party.last_joined);
            self.parties.push(party);
        }
        self.transactions += taken;
        taken
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::Version;

    use super::*;

    const PLACES: usize = GetReadVersion::TRANSACTIONS_MAX as usize;

    /// A queue that sends one round each millisecond.
    struct Door {
        waiting: Waiting,
        millis: u64,
        /// By the millisecond in which they came.
        arrivals: Vec<(u64, Answer)>,
    }

    impl Door {
        fn with_backlog(priority: Priority, transactions: usize) -> Self {
            let mut door =
                Self { waiting: Waiting::new(priority), millis: 0, arrivals: Vec::new() };
            door.arrive(transactions);
            door
        }

        fn now(&self) -> Instant {
            Instant(Duration::from_millis(self.millis))
        }

        fn arrive(&mut self, transactions: usize) {
            for _ in 0..transactions {
                self.arrivals.push((self.millis, self.waiting.join(self.now())));
            }
        }

        /// Returns how long each who went had waited, in order of that.
        fn run(&mut self, millis: u64, arrivals: usize, has_spare: bool) -> Vec<u64> {
            for _ in 0..millis {
                self.millis += 1;
                self.arrive(arrivals);
                if let Some(round) = self.waiting.next_round(self.now(), has_spare) {
                    round.answer(&Ok(Version(self.millis)));
                }
            }
            let mut waits = Vec::new();
            self.arrivals.retain(|(came, answer)| {
                let went = answer.clone().now_or_never().map(|it| it.unwrap().ok().unwrap());
                waits.extend(went.map(|went| went.0 - came));
                went.is_none()
            });
            waits.sort_unstable();
            waits
        }
    }

    #[test]
    fn a_passing_queue_is_served_in_order() {
        let waits =
            Door::with_backlog(Priority::Normal, 500 * PLACES / 4).run(600, PLACES * 3 / 4, false);
        assert_eq!(waits.last(), Some(&125));
    }

    #[test]
    fn a_standing_queue_serves_the_newest_and_starves_nobody() {
        let mut door = Door::with_backlog(Priority::Normal, 110 * PLACES);
        door.run(2300, PLACES, false);
        let (oldest, before) = (door.arrivals[0].0, door.arrivals.len());
        let waits = door.run(1000, PLACES, false);
        assert_eq!((waits.len(), door.arrivals.len()), (1000 * PLACES, before));
        assert_eq!(waits[waits.len() * 99 / 100], 0);
        assert!(door.arrivals[0].0 >= oldest + 1000 / PLACES_FOR_EACH_OLDEST as u64);
    }

    #[test]
    fn those_passed_over_trickle_while_others_come() {
        let mut door = Door::with_backlog(Priority::Normal, 110 * PLACES);
        door.run(2300, PLACES, false);
        door.run(100, 8, false);
        assert!(door.run(100, 8, false).len() <= 800 + 16);
        assert!(door.run(100, 8, true).len() >= 800 + 200);
        door.run(400, 0, false);
        assert!(door.waiting.is_empty() && !door.waiting.is_standing(door.now()));
    }

    #[test]
    fn batch_work_keeps_its_order() {
        let waits = Door::with_backlog(Priority::Batch, 1600).run(3000, 8, true);
        assert_eq!((waits[waits.len() / 2], waits.last()), (200, Some(&200)));
    }

    #[test]
    fn a_retry_goes_with_the_next_round() {
        let mut door = Door::with_backlog(Priority::Normal, 10 * PLACES);
        let retry = door.waiting.join_again(door.now());
        door.run(1, 0, false);
        assert!(retry.now_or_never().is_some());
    }
}
