//! Backups whose worker had a wrong clock, or whose versions stood still.

mod store;

use std::time::Duration;

use futures::executor::block_on;
use ledgerline_backup::{
    Catalog, Error, Writer,
    manifest::{ClockReading, Manifest},
};
use ledgerline_protocol::{Key, SYSTEM_BEGIN, Version};

const SECOND: u64 = 1_000_000;
const DAY: u64 = 24 * 3600 * SECOND;
/// The true time of version 0.
const START: u64 = 20_000 * DAY;

/// A backup of a hundred seconds. `moment` gives the version and the worker's time after so many
/// microseconds.
fn backup(moment: impl Fn(u64) -> (u64, u64)) -> Catalog {
    let mut manifest = Manifest { logged_through: Some(Version(0)), ..Manifest::default() };
    let first = store::file("ranges", Version(0), 0);
    manifest.add_range(Key::new(), Key::from_static(SYSTEM_BEGIN), first);
    for (version, unix_micros) in (0..=100).map(|second| moment(second * SECOND)) {
        manifest.logged_through = Some(Version(version));
        manifest.add_clock(ClockReading { version: Version(version), unix_micros });
    }
    let repository = store::repository();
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
    let leapt = backup(|at| (at + late(at, 99 * DAY), START + at + late(at, 30 * DAY)));
    assert_eq!(kept_from(&leapt, 30 * SECOND, 100 * SECOND), 70 * SECOND);
}

#[test]
fn a_time_gives_its_version_or_an_error_although_a_clock_was_wrong() {
    let wrong_in = |stretch: std::ops::Range<u64>, by| {
        backup(|at| (at, START + at + if stretch.contains(&(at / SECOND)) { by } else { 0 }))
    };
    let at = |catalog: &Catalog, seconds| block_on(catalog.version_at(time(seconds * SECOND)));
    let briefly = wrong_in(10..13, 30 * DAY);
    assert_eq!(at(&briefly, 50).unwrap(), Version(50 * SECOND));
    assert!(matches!(at(&briefly, 101), Err(Error::EndsEarlier(_))));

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
