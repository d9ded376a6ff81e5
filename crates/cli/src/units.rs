//! The times, durations and sizes that users type. Each has one parser, which understands its
//! text exactly or refuses it. Where a slip would be costly, a form that other tools read in another
//! way is refused too.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use time::{OffsetDateTime, format_description::well_known::Rfc3339};

pub const DAY: Duration = Duration::from_hours(24);
/// A longer duration could overflow a deadline.
const DAYS_MAX: u32 = 36_500;

/// A time of day in the form of RFC 3339, as the time since 1970. It must name its zone.
pub fn time(text: &str) -> Result<Duration> {
    let time = OffsetDateTime::parse(text.trim(), &Rfc3339).ok().context(
        "expected a date, a time and its zone, such as 2027-01-31T09:30:00Z for UTC, or \
         2027-01-31T11:30:00+02:00",
    )?;
    SystemTime::from(time).duration_since(UNIX_EPOCH).ok().context("expected 1970 or later")
}

/// A duration with its units, such as `250ms`, `10m` or `1h 30min`.
pub fn duration(text: &str) -> Result<Duration> {
    refuse_unit("M", text)?;
    // humantime would read `1 30s` as 130 s.
    let mut numbers = text.split(char::is_alphabetic);
    ensure!(
        !numbers.any(|number| number.trim().contains(char::is_whitespace)),
        "each number needs its unit, as in 1h 30min"
    );
    let duration = humantime::parse_duration(text)?;
    ensure!(duration <= DAY * DAYS_MAX, "the limit is {DAYS_MAX}d");
    Ok(duration)
}

/// A [`duration`] for which history is kept. Other backup tools read `6m` as six months.
pub fn retention(text: &str) -> Result<Duration> {
    refuse_unit("m", text)?;
    duration(text)
}

fn refuse_unit(unit: &str, text: &str) -> Result<()> {
    ensure!(
        text.split(|it: char| !it.is_alphabetic()).all(|found| found != unit),
        "`{unit}` could be minutes or months: write `min` or `months`"
    );
    Ok(())
}

/// A [`duration`] for a flag whose name or help gives the `unit` of a bare number.
pub fn duration_in(unit: &str, text: &str) -> Result<Duration> {
    let is_bare = !text.contains(char::is_alphabetic);
    duration(&format!("{text}{}", if is_bare { unit } else { "" }))
}

/// A whole number of bytes, or a size with its unit, such as `32MB` or `1.5GiB`. `8G` is `8GB`.
pub fn size(text: &str) -> Result<ByteSize> {
    let size: ByteSize = text.parse().map_err(anyhow::Error::msg::<String>)?;
    let has_scale = text.contains(|it: char| it.is_alphabetic() && !"bB".contains(it));
    ensure!(has_scale || !text.contains('.'), "expected a unit, as in 1.5GB");
    // bytesize saturates.
    ensure!(size.as_u64() < u64::MAX, "expected less than 16EiB");
    Ok(size)
}

/// A [`size`] for each second. Rates are often given in bits, as in `100Mb`.
pub fn rate(text: &str) -> Result<ByteSize> {
    let may_be_bits = text.trim_end().ends_with('b') && text.contains(char::is_uppercase);
    ensure!(!may_be_bits, "that could be bits: give bytes, as in 32MB");
    size(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_keeps_its_zone() {
        let utc = Duration::from_millis(1_801_387_800_123);
        for text in [
            "2027-01-31T09:30:00.123Z",
            "2027-01-31T11:30:00.123+02:00",
            "2027-01-31 04:00:00.123000-05:30",
        ] {
            assert_eq!(time(text).unwrap(), utc, "{text}");
        }
        for text in [
            "2027-01-31T09:30:00",
            "2027-01-31T09:30:00.123 CET",
            "2027-01-31T09:30:00.123+0200",
            "2027-02-30T09:30:00Z",
            "1969-12-31T23:59:59Z",
            "2027-01-31",
        ] {
            assert!(time(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_duration_is_exact_or_refused() {
        let exact = [("0", 0), ("250ms", 250), ("1.5s", 1500), ("1h 30 min", 5_400_000)];
        for (text, millis) in exact.into_iter().chain([("10m", 600_000), ("14d", 14 * 86_400_000)])
        {
            assert_eq!(duration(text).unwrap(), Duration::from_millis(millis), "{text}");
        }
        for text in ["6M", "1 30s", "14", "-1s", "1,5s", "99999d"] {
            assert!(duration(text).is_err(), "{text}");
        }
        assert!(retention("6m").is_err() && retention("1y6m").is_err());
        assert_eq!(retention("6min").unwrap(), Duration::from_mins(6));
        assert_eq!(duration_in("ms", "0.5").unwrap(), Duration::from_micros(500));
        assert_eq!(duration_in("ms", "2s").unwrap(), Duration::from_secs(2));
    }

    #[test]
    fn a_size_is_exact_or_refused() {
        let exact = [("4096", 4096), ("100KB", 100_000), ("8G", 8_000_000_000), ("2Gi", 2 << 30)];
        for (text, bytes) in exact.into_iter().chain([("1.5 GiB", 3 << 29)]) {
            assert_eq!(size(text).unwrap(), ByteSize(bytes), "{text}");
        }
        for text in ["1.5", "1,5GB", "1 000MB", "-1MB", "99999EiB", ""] {
            assert!(size(text).is_err(), "{text}");
        }
        assert!(rate("100Mb").is_err() && rate("100MB").is_ok());
    }
}
