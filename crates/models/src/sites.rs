//! Switchovers, failovers and the witness, with the shipped rules of [`ledgerline_protocol::site`].
//!
//! Each site is one reliable machine here: the other models show that a recovery keeps all that was committed, and
//! ends a generation at one version. Every request may arrive at any later time, any number of times, or never, which
//! covers partitions and a crash at each step.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use ledgerline_protocol::{
    ClusterId, FoundingId, Version,
    site::{Claim, Remote, Site, SiteChange, SiteRole, Testimony, Turning},
};
use stateright::{Model, Property};

use super::{Checkable, is_full};

const ONCE: &str = "no version is used twice";
const PREFIX: &str = "a standby that follows has a prefix of the primary's history";
const NAMED: &str = "the last primary has every commit whose version it does not call dropped";
const SOLE: &str = "without a failover, there is never a second primary";
const BOUNDED: &str = "no primary goes further than the lag allowed beyond what a failover keeps";
const RIGHTFUL: &str = "no client leaves the commits of the latest failover's site behind";
const LOSSLESS: &str =
    "while both sites answer the operator, there is one primary, and nothing is dropped";
const SPARED: &str =
    "a failover that is allowed beside a site that answers drops none of its commits";
const FENCED: &str = "of two primaries, at most one can be confirmed";
const ATTACHMENT: u64 = 7;
const LAG_MAX: u64 = 1;

struct Sites {
    has_witness: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    TakesOverEarly,
    /// The leap does not depend on the epoch.
    LeapsAlike,
    IgnoresWitness,
    /// The primary says that its standby is close again before that has all that was allowed alone.
    RejoinsEarly,
    /// The higher epoch is taken for the later one.
    RanksByEpoch,
    /// A failover stops waiting for a site that has handed over.
    GivesUpWaiting,
    /// A site takes the role back while the other can still take over.
    SkipsCallOff,
    /// A primary serves on its own word, as far as its limit.
    ConfirmsItself,
    /// A failover takes any stopped site for one that is behind, unless that has a later epoch.
    JudgesStoppedByEpoch,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Cluster {
    site: Site,
    /// Each commit's version, and the site that made it.
    history: Vec<(Version, usize)>,
    end: Version,
    limit: Version,
    /// The last that it has said to the witness in this epoch, and whether that has consented.
    said: Option<(Testimony, bool)>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    clusters: [Cluster; 2],
    /// The requests that have been sent to each site.
    requests: [Vec<SiteChange>; 2],
    claims: BTreeSet<Testimony>,
    /// How often primaries have spoken to the witness.
    statements: usize,
    witness: Testimony,
    /// With the epoch of each.
    acknowledged: BTreeSet<(Version, usize, u64)>,
    /// For each failover, the epoch that it ended and the last version that it kept.
    failovers: BTreeSet<(u64, Version)>,
    /// The site of the last failover, and the first version that it used.
    last_failover: Option<(usize, Version)>,
    /// Whether some failover was begun without an answer from the other site.
    was_site_silent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Commit(usize),
    Fetch(usize),
    Switchover(usize),
    Failover(usize),
    /// The next step of a failover that the other site answers.
    AnsweredFailover(usize),
    /// `detach --force` at a standby, and the first step of a forced failover.
    Stop(usize),
    Hear(usize),
    Deliver(usize, usize),
    Acknowledge(usize),
    Say(usize, bool),
    Judge(Testimony),
}

fn apply(change: &SiteChange, at: usize, site: Option<&Site>, end: Version) -> Option<Site> {
    change.apply(site, Turning { end, ordinal: 0, founding: FoundingId(1000 * at as u64) })
}

impl State {
    fn send(&mut self, to: usize, change: SiteChange) -> Option<()> {
        let is_new = !self.requests[to].contains(&change);
        is_new.then(|| self.requests[to].push(change))?;
        self.requests[to].sort_by_key(|it| BuildHasherDefault::<DefaultHasher>::new().hash_one(it));
        Some(())
    }

    fn last_primary(&self) -> Option<&Cluster> {
        let last = self.clusters.iter().map(|it| it.site.epoch).max()?;
        self.clusters.iter().find(|it| it.site.is_primary() && it.site.epoch == last)
    }
}

impl Sites {
    fn fail_over(&self, state: &mut State, at: usize) -> Option<()> {
        let Site { attachment, epoch, role, .. } = state.clusters[at].site;
        if self.has_witness && self.flaw != Some(Flaw::IgnoresWitness) {
            (role != SiteRole::Stopped).then_some(())?;
            state.witness = Claim::FailOver { epoch: epoch + 1 }.judge(state.witness).ok()?;
        }
        state.send(at, SiteChange::FailOver { attachment, epoch, drops_witness: false })
    }

    /// Beside a primary, it would be a switchover.
    fn fail_over_answered(&self, state: &mut State, at: usize) -> Option<()> {
        let (own, theirs) = (&state.clusters[at].site, &state.clusters[1 - at].site);
        if theirs.role == SiteRole::HandedOver && self.flaw == Some(Flaw::GivesUpWaiting) {
            return self.fail_over(state, at);
        }
        (own.role == SiteRole::HandedOver).then_some(())?;
        let call_off = SiteChange::CallOff { attachment: ATTACHMENT, epoch: own.epoch - 1 };
        match call_off.is_due(Some(theirs)).ok()? && self.flaw != Some(Flaw::SkipsCallOff) {
            true => state.send(1 - at, call_off),
            false => self.fail_over(state, at),
        }
    }

    fn yields(&self, own: &Site, theirs: &Site) -> bool {
        let outranks = theirs.is_primary() && theirs.epoch > own.epoch;
        own.yields_to(theirs) || outranks && self.flaw == Some(Flaw::RanksByEpoch)
    }

    fn may_replace(&self, own: &Site, theirs: &Site) -> bool {
        let is_earlier = theirs.role == SiteRole::Stopped && theirs.epoch <= own.epoch;
        own.has_all_commits_of(theirs)
            || is_earlier && self.flaw == Some(Flaw::JudgesStoppedByEpoch)
    }

    fn is_confirmed(&self, state: &State, at: usize) -> bool {
        let Cluster { site, said, .. } = &state.clusters[at];
        site.is_primary()
            && (said.is_some_and(|(said, is_granted)| said.is_alone && is_granted)
                || state.witness.confirms(site.epoch)
                || state.clusters[1 - at].site.confirms(ATTACHMENT, site.epoch)
                || self.flaw == Some(Flaw::ConfirmsItself))
    }

    fn deliver(&self, state: &mut State, at: usize, change: &SiteChange) -> Option<()> {
        let own = &mut state.clusters[at];
        let mut site = apply(change, at, Some(&own.site), own.end)?;
        if let SiteChange::FailOver { epoch, .. } = *change {
            state.failovers.insert((epoch, own.end));
            if self.flaw == Some(Flaw::LeapsAlike) {
                site.began = own.end.plus(100);
            }
            state.last_failover = Some((at, site.began));
        }
        let leap =
            site.leap_after(Some(&own.site), own.end).filter(|_| site.role == SiteRole::Stopped);
        own.end = leap.unwrap_or(own.end).max(site.began);
        (own.limit, own.said, own.site) = (site.began.plus(LAG_MAX), None, site);
        Some(())
    }
}

impl Checkable for Sites {}

impl Model for Sites {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let remote = |id| Remote { id: ClusterId(id), seeds: Vec::new() };
        let (attachment, end, replacing) = (ATTACHMENT, Version(1), None);
        let pair = SiteChange::Pair { replacing, attachment, standby: remote(1), witness: None };
        let primary = apply(&pair, 0, None, end).unwrap();
        let follow =
            SiteChange::Follow { replacing, primary: remote(0), of: primary.clone().into() };
        let standby = apply(&follow, 1, None, end);
        let standby = apply(&SiteChange::Seeded { attachment }, 1, standby.as_ref(), end).unwrap();
        let limit = end.plus(LAG_MAX);
        let cluster = |site| Cluster { site, history: Vec::new(), end, limit, said: None };
        let (requests, claims, statements, witness, acknowledged, failovers) = Default::default();
        let clusters = [primary, standby].map(cluster);
        vec![State {
            clusters,
            requests,
            claims,
            statements,
            witness,
            acknowledged,
            failovers,
            last_failover: None,
            was_site_silent: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (commits_max, commands_max, statements_max) = match (is_full(), self.has_witness) {
            (false, true) => (2, 3, 3),
            (false, false) => (3, 4, 0),
            (true, true) => (3, 3, 3),
            (true, false) => (3, 5, 0),
        };
        let is_command = |it: &&_| {
            matches!(
                it,
                SiteChange::HandOver { .. } | SiteChange::FailOver { .. } | SiteChange::Stop { .. }
            )
        };
        let commands = state.requests.iter().flatten().filter(is_command).count();
        for (at, Cluster { site, .. }) in state.clusters.iter().enumerate() {
            actions.push(Action::Hear(at));
            actions.extend((0..state.requests[at].len()).map(|it| Action::Deliver(at, it)));
            if site.is_standby() {
                actions.push(Action::Fetch(at));
            }
            if !site.is_primary() && commands < commands_max {
                actions.extend([
                    Action::Switchover(at),
                    Action::Failover(at),
                    Action::AnsweredFailover(at),
                    Action::Stop(at),
                ]);
            }
            if site.is_primary() && state.acknowledged.len() < commits_max {
                actions.push(Action::Commit(at));
            }
            if site.is_primary() && self.has_witness {
                actions.push(Action::Acknowledge(at));
                let statements = [true, false].map(|is_alone| Action::Say(at, is_alone));
                actions.extend(statements.iter().filter(|_| state.statements < statements_max));
            }
        }
        actions.extend(state.claims.iter().copied().map(Action::Judge));
    }

    fn next_state(&self, old: &State, action: Action) -> Option<State> {
        let (mut state, attachment) = (old.clone(), ATTACHMENT);
        match action {
            Action::Commit(at) => {
                let own = &mut state.clusters[at];
                if own.said.is_some_and(|(said, is_granted)| said.is_alone && is_granted) {
                    own.limit = own.end.plus(LAG_MAX);
                }
                own.end = own.end.plus(1);
                (own.end <= own.limit || !self.has_witness).then_some(())?;
                own.history.push((own.end, at));
                state.acknowledged.insert((own.end, at, own.site.epoch));
            }
            Action::Fetch(at) => {
                let (own, other) = (&mut state.clusters[at], &old.clusters[1 - at]);
                let (epoch, end) = (own.site.epoch, own.end);
                let last = match other.site.role {
                    SiteRole::Primary if other.site.epoch == epoch => None,
                    SiteRole::HandedOver if other.site.epoch == epoch + 1 => Some(other.site.began),
                    _ => return None,
                };
                if last.is_some_and(|last| last == end || self.flaw == Some(Flaw::TakesOverEarly)) {
                    state.send(at, SiteChange::TakeOver { attachment, epoch, at: end })?;
                } else {
                    // The logs refuse a position within a leap.
                    (!other.site.has_dropped(end)).then_some(())?;
                    let next = *other.history.iter().find(|(version, _)| *version > end)?;
                    own.history.push(next);
                    own.end = next.0;
                }
            }
            Action::Switchover(at) => {
                let epoch = old.clusters[at].site.epoch;
                state.send(1 - at, SiteChange::HandOver { attachment, epoch })?;
            }
            Action::Failover(at) => {
                state.was_site_silent = true;
                self.fail_over(&mut state, at)?;
            }
            Action::AnsweredFailover(at) => self.fail_over_answered(&mut state, at)?,
            Action::Stop(at) => {
                state.was_site_silent = true;
                state.send(
                    at,
                    SiteChange::Stop { attachment, epoch: old.clusters[at].site.epoch },
                )?;
            }
            Action::Hear(at) => {
                let (from, theirs) = (ClusterId(1 - at as u64), old.clusters[1 - at].site.clone());
                let news = SiteChange::Heard { from, theirs: theirs.into() };
                news.is_due(Some(&old.clusters[at].site)).ok()?.then_some(())?;
                state.send(at, news)?;
            }
            Action::Deliver(at, index) => self.deliver(&mut state, at, &old.requests[at][index])?,
            Action::Acknowledge(at) => {
                let (own, other) = (&mut state.clusters[at], &old.clusters[1 - at]);
                (other.site.is_standby() && other.site.epoch == own.site.epoch).then_some(())?;
                own.limit = own.limit.max(other.end.plus(LAG_MAX));
            }
            Action::Say(at, is_alone) => {
                let (own, other) = (&mut state.clusters[at], &old.clusters[1 - at]);
                let is_close = other.site.is_standby()
                    && other.site.epoch == own.site.epoch
                    && other.end.plus(LAG_MAX) >= own.limit;
                (is_alone || is_close || self.flaw == Some(Flaw::RejoinsEarly)).then_some(())?;
                let testimony = Testimony { epoch: own.site.epoch, version: own.end, is_alone };
                own.said = Some((testimony, false));
                state.claims.insert(testimony);
                state.statements += 1;
            }
            Action::Judge(testimony) => {
                state.witness = Claim::Vouched(testimony).judge(old.witness).ok()?;
                for own in
                    state.clusters.iter_mut().filter(|it| it.said == Some((testimony, false)))
                {
                    own.said = Some((testimony, true));
                }
            }
        }
        // The witness would refuse these.
        state.claims.retain(|claim| *claim >= state.witness);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONCE, |_, state: &State| {
                let versions = state.acknowledged.iter().map(|(version, ..)| version);
                BTreeSet::from_iter(versions).len() == state.acknowledged.len()
            }),
            Property::always(PREFIX, |_, state: &State| {
                state.last_primary().is_none_or(|primary| {
                    let follows =
                        |it: &&Cluster| it.site.is_standby() && !primary.site.has_dropped(it.end);
                    state
                        .clusters
                        .iter()
                        .filter(follows)
                        .all(|it| primary.history.starts_with(&it.history))
                })
            }),
            Property::always(NAMED, |_, state: &State| {
                state.last_primary().is_none_or(|Cluster { site, history, .. }| {
                    let is_named = |&(version, at, _): &_| {
                        history.contains(&(version, at)) != site.has_dropped(version)
                    };
                    state.acknowledged.iter().all(is_named)
                })
            }),
            Property::always(SOLE, |_, state: &State| {
                !state.failovers.is_empty() || !state.clusters.iter().all(|it| it.site.is_primary())
            }),
            Property::always(BOUNDED, |model: &Self, state: &State| {
                let is_bounded = |&(ended, kept): &(u64, Version)| {
                    let dropped =
                        state.acknowledged.iter().filter(|it| it.2 == ended && it.0 > kept);
                    dropped.count() as u64 <= LAG_MAX
                };
                !model.has_witness || state.failovers.iter().all(is_bounded)
            }),
            Property::always(RIGHTFUL, |model: &Self, state: &State| {
                state.last_failover.is_none_or(|(at, first)| {
                    let (own, other) = (&state.clusters[at], &state.clusters[1 - at]);
                    let mut since = own.history.iter().filter(|it| it.0 > first);
                    !model.yields(&own.site, &other.site)
                        || since.all(|it| other.history.contains(it))
                })
            }),
            Property::always(LOSSLESS, |_, state: &State| {
                let primaries = || state.clusters.iter().filter(|it| it.site.is_primary());
                let has_all = |it: &Cluster| it.history.len() == state.acknowledged.len();
                state.was_site_silent || primaries().count() < 2 && primaries().all(has_all)
            }),
            Property::always(SPARED, |model: &Self, state: &State| {
                (0..2).all(|at| {
                    let (own, other) = (&state.clusters[at], &state.clusters[1 - at]);
                    let mut left = other.history.iter().filter(|it| !own.site.has_dropped(it.0));
                    !own.site.is_standby()
                        || !model.may_replace(&own.site, &other.site)
                        || left.all(|it| own.history.contains(it))
                })
            }),
            Property::always(FENCED, |model: &Self, state: &State| {
                !model.has_witness || !(0..2).all(|at| model.is_confirmed(state, at))
            }),
            Property::sometimes("a switchover is called off", |_, state: &State| {
                !state.was_site_silent && state.last_failover.is_some()
            }),
            Property::sometimes("the primary goes there and back", |_, state: &State| {
                state.failovers.is_empty() && state.acknowledged.iter().any(|it| it.2 == 2)
            }),
            Property::sometimes("two failovers drop a commit", |_, state: &State| {
                let has_lost = |it: &Cluster| it.history.len() < state.acknowledged.len();
                state.failovers.len() == 2 && state.last_primary().is_some_and(has_lost)
            }),
        ]
    }
}

#[test]
fn a_switchover_loses_nothing_and_a_failover_names_what_it_drops() {
    Sites { has_witness: false, flaw: None }.assert_safe();
}

#[test]
fn a_witness_bounds_what_a_failover_drops() {
    Sites { has_witness: true, flaw: None }.assert_safe();
}

#[test]
fn a_standby_takes_over_only_with_the_last_version() {
    Sites { has_witness: false, flaw: Some(Flaw::TakesOverEarly) }.assert_breaks(NAMED);
}

#[test]
fn each_epoch_must_leap_to_versions_of_its_own() {
    Sites { has_witness: false, flaw: Some(Flaw::LeapsAlike) }.assert_breaks(ONCE);
}

#[test]
fn a_failover_needs_the_witness() {
    Sites { has_witness: true, flaw: Some(Flaw::IgnoresWitness) }.assert_breaks(BOUNDED);
}

#[test]
fn a_primary_stays_alone_until_its_standby_has_caught_up() {
    Sites { has_witness: true, flaw: Some(Flaw::RejoinsEarly) }.assert_breaks(BOUNDED);
}

#[test]
fn a_higher_epoch_does_not_show_the_later_failover() {
    Sites { has_witness: false, flaw: Some(Flaw::RanksByEpoch) }.assert_breaks(RIGHTFUL);
}

#[test]
fn a_failover_must_wait_for_a_site_that_has_handed_over() {
    Sites { has_witness: false, flaw: Some(Flaw::GivesUpWaiting) }.assert_breaks(LOSSLESS);
}

#[test]
fn a_switchover_must_be_called_off_before_it_is_undone() {
    Sites { has_witness: false, flaw: Some(Flaw::SkipsCallOff) }.assert_breaks(LOSSLESS);
}

#[test]
fn a_limit_alone_leaves_two_primaries() {
    Sites { has_witness: true, flaw: Some(Flaw::ConfirmsItself) }.assert_breaks(FENCED);
}

#[test]
fn an_epoch_does_not_show_whether_a_stopped_site_has_later_commits() {
    Sites { has_witness: false, flaw: Some(Flaw::JudgesStoppedByEpoch) }.assert_breaks(SPARED);
}
