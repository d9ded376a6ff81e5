//! Backups whose worker had a wrong clock, or whose versions stood still.

mod store;

use std::time::Duration;

use futures::executor::block_on;
use ledgerline_backup::{
    Catalog, Error, Repository, Writer,
    manifest::{ClockReading, Manifest},
};
use ledgerline_protocol::{Key, SYSTEM_BEGIN, Version};
use proptest::{collection::vec, option, prelude::*};

const SECOND: u64 = 1_000_000;
const DAY: u64 = 24 * 3600 * SECOND;
/// The true time of version 0.
const START: u64 = 20_000 * DAY;

/// A backup of a hundred seconds. `moment` gives the version and the worker's time after so many
/// microseconds.
fn backup(moment: impl Fn(u64) -> (u64, u64)) -> Catalog {
    backup_in(store::repository(), moment)
}

fn backup_in(repository: Repository, moment: impl Fn(u64) -> (u64, u64)) -> Catalog {
    let mut manifest = Manifest { logged_through: Some(Version(0)), ..Manifest::default() };
    let first = store::file("ranges", Version(0), 0);
    manifest.add_range(Key::new(), Key::from_static(SYSTEM_BEGIN), first);
    for (version, unix_micros) in (0..=100).map(|second| moment(second * SECOND)) {
        manifest.logged_through = Some(Version(version));
        manifest.add_clock(ClockReading::new(Version(version), unix_micros));
    }
    block_on(Writer::new(repository.clone(), 1).put_manifest(&manifest)).unwrap();
    block_on(Catalog::load(repository)).unwrap()
}

fn time(since_start: u64) -> Duration {
    Duration::from_micros(START + since_start)
}

#[test]
fn an_expiry_keeps_its_days_whichever_clock_is_wrong() {
    let kept_from = |catalog: &Catalog, keep, now| {
        block_on(catalog.start_of_last(Duration::from_micros(keep), time(now))).unwrap().0
    };
    let late = |at, by| if at > 90 * SECOND { by } else { 0 };
    let right = backup(|at| (at, START + at));
    assert_eq!(kept_from(&right, 30 * SECOND, 100 * SECOND), 70 * SECOND);

    let ahead = backup(|at| (at, START + at + late(at, 30 * DAY)));
    assert_eq!(kept_from(&ahead, 14 * DAY, 100 * SECOND), 0);
    assert_eq!(kept_from(&ahead, 14 * DAY, 30 * DAY + 100 * SECOND), 0, "on that machine");
    let briefly = backup(|at| (at, START + at + if at / SECOND == 9 { 30 * DAY } else { 0 }));
    assert_eq!(kept_from(&briefly, 30 * SECOND, 100 * SECOND), 70 * SECOND, "expiry goes on");
    let leapt = backup(|at| (at + late(at, 99 * DAY), START + at + late(at, 30 * DAY)));
    assert_eq!(kept_from(&leapt, 30 * SECOND, 100 * SECOND), 69 * SECOND, "a break is not counted");
    let behind = |at| if at < 95 * SECOND { DAY } else { 0 };
    let both = backup(|at| (at + late(at, 99 * DAY), START + at - behind(at)));
    assert!(kept_from(&both, 30 * SECOND, 100 * SECOND) <= 70 * SECOND, "put right after a leap");
}

#[test]
fn a_time_gives_its_version_or_an_error_although_a_clock_was_wrong() {
    let wrong_in = |stretch: std::ops::Range<u64>, by| {
        backup(|at| (at, START + at + if stretch.contains(&(at / SECOND)) { by } else { 0 }))
    };
    let at = |catalog: &Catalog, seconds| block_on(catalog.version_at(time(seconds * SECOND)));
    let briefly = wrong_in(10..13, 30 * DAY);
    assert_eq!(at(&briefly, 5).unwrap(), Version(5 * SECOND));
    let outcome = at(&briefly, 50);
    assert!(matches!(outcome, Err(Error::TimeInDoubt { to, .. }) if to == Version(50 * SECOND)));
    assert!(at(&briefly, 101).is_err());

    let outcome = at(&wrong_in(10..60, 40 * SECOND), 70);
    let both = (Version(30 * SECOND), Version(70 * SECOND));
    assert!(matches!(outcome, Err(Error::TimeInDoubt { from, to }) if (from, to) == both));
}

#[test]
fn a_time_in_an_outage_is_in_doubt_however_few_versions_lie_around_it() {
    let outage = |at| if at > 50 * SECOND { DAY } else { 0 };
    let catalog = backup(|at| {
        let version = at - outage(at).min(SECOND * 9 / 10);
        (version, START + version + outage(at))
    });
    let at = |since_start| block_on(catalog.version_at(time(since_start)));
    assert!(matches!(at(DAY / 2), Err(Error::TimeInDoubt { .. })));
    assert_eq!(at(50 * SECOND + SECOND / 20).unwrap(), Version(50 * SECOND));
    assert_eq!(at(DAY + 60 * SECOND).unwrap(), Version(60 * SECOND));
}

#[test]
fn a_time_in_an_outage_is_in_doubt_although_a_wrong_clock_has_shown_it_too() {
    // The outage takes half an hour. For a while before it, or after it, the clock is wrong.
    for (wrong, by) in [(10..40, 1810), (60..90, -30)] {
        let catalog = backup(|at| {
            let outage = if at > 50 * SECOND { 1800 * SECOND } else { 0 };
            let error = if wrong.contains(&(at / SECOND)) { by * SECOND as i64 } else { 0 };
            (at, (START + at + outage).saturating_add_signed(error))
        });
        let outcome = block_on(catalog.version_at(time(1840 * SECOND)));
        assert!(matches!(outcome, Err(Error::TimeInDoubt { .. })), "{outcome:?}");
    }
}

/// What happens before one second's reading: by how many seconds the versions stand still or leap,
/// and by how many the clock is wrong from then on, if that changes.
fn mishap() -> impl Strategy<Value = (u64, u64, Option<i64>)> {
    let rarely = |seconds| prop_oneof![30 => Just(0), 1 => seconds];
    (rarely(1..60u64), rarely(1000..2000), option::weighted(0.06, prop_oneof![Just(0), -80..80i64]))
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn no_mixture_of_mishaps_spoils_a_time_at_which_the_clock_was_right(
        mishaps in vec(mishap(), 101),
        keep in 0..200u64,
    ) {
        // The version, the true time and the clock's error, in seconds.
        let moments = mishaps.iter().scan((0, 0, 0), |at, &(outage, leap, error)| {
            *at = (at.0 + 1 + leap, at.1 + 1 + outage, error.unwrap_or(at.2));
            Some(*at)
        });
        let moments = Vec::from_iter(moments);
        let catalog = backup(|at| {
            let (version, time, error) = moments[(at / SECOND) as usize];
            (version * SECOND, (START + time * SECOND).saturating_add_signed(error * SECOND as i64))
        });
        for pair in moments.windows(2) {
            let [(first, from, 0), (last, to, 0)] = *pair else { continue };
            for at in (from..to).map(|second| second * SECOND + SECOND / 2) {
                if let Ok(version) = block_on(catalog.version_at(time(at))) {
                    prop_assert!((first * SECOND..=last * SECOND).contains(&version.0), "{at}");
                }
            }
        }
        let end = moments[100].1;
        let start = catalog.start_of_last(Duration::from_secs(keep), time(end * SECOND));
        let oldest = moments.iter().find(|moment| moment.1 + keep >= end);
        let start = block_on(start).unwrap().0;
        prop_assert!(oldest.is_none_or(|oldest| start <= oldest.0 * SECOND));
    }
}

#[test]
fn a_time_is_in_doubt_although_the_clock_was_wrong_when_the_backup_began() {
    let catalog = backup(|at| {
        let outage = if at > 50 * SECOND { 1800 * SECOND } else { 0 };
        let error = if at < 40 * SECOND { 1810 * SECOND } else { 0 };
        (at, START + at + outage + error)
    });
    let outcome = block_on(catalog.version_at(time(1840 * SECOND)));
    assert!(outcome.is_err(), "took the wrong clock's word: {outcome:?}");
}

#[test]
fn a_version_beside_or_within_a_leap_has_a_time_between_those_of_its_neighbours() {
    let catalog = backup(|at| (at + if at > 50 * SECOND { DAY } else { 0 }, START + at));
    let versions = [50 * SECOND, 50 * SECOND + 9, DAY / 2, DAY + 51 * SECOND];
    let times = versions.map(|it| block_on(catalog.time_of(Version(it))).unwrap().unwrap());
    assert_eq!(times, [50 * SECOND, 50 * SECOND + 9, 51 * SECOND, 51 * SECOND].map(time));
}

#[test]
fn a_restores_mark_lapses_with_time_and_not_with_a_leap() {
    let is_marked = |moment: fn(u64) -> (u64, u64)| {
        let repository = store::repository_with(&["restoring/00000000000000000000-7-1"]);
        block_on(backup_in(repository, moment).oldest_marked()).unwrap().is_some()
    };
    assert!(is_marked(|at| (at + if at > 50 * SECOND { 30 * DAY } else { 0 }, START + at)));
    assert!(is_marked(|at| (6000 * at, START + 6000 * at)), "just under a week");
    assert!(!is_marked(|at| (6100 * at, START + 6100 * at)));
}

/// Known issue: expire-deletes-too-much.
#[test]
#[should_panic(expected = "a leap passes for time")]
fn an_expiry_takes_no_unrecorded_leap_for_time_although_the_clock_jumped_with_it() {
    let leapt = |at| at + if at > 90 * SECOND { 30 * DAY } else { 0 };
    let catalog = backup(|at| (leapt(at), START + leapt(at)));
    let start = catalog.start_of_last(Duration::from_micros(DAY), time(leapt(100 * SECOND)));
    assert_eq!(block_on(start).unwrap(), Version(0), "a leap passes for time");
}
