//! Periods of the history, and wall times as operators read and write them. Times are in the local time zone.

use anyhow::{Context, ensure};
use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::{Disambiguation, TimeZone};
use jiff::{Timestamp, ZonedDateTime, civil};
use rushkv_metrics::history::{COARSE_RETENTION_MS, COARSE_STEP_MS, FINE_RETENTION_MS, FINE_STEP_MS};
use rushkv_types::WallTime;

/// A period has at most about this many steps.
const MAX_STEP_COUNT: u64 = 120;

/// A period that consists of whole steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Period {
    pub start_ms: WallTime,
    pub end_ms: WallTime,
    pub step_ms: u64,
}

impl Period {
    /// Returns the shortest period that the servers can report at `now`, and that covers `duration_ms` from `start_ms`.
    pub fn new(start_ms: WallTime, duration_ms: u64, now: WallTime) -> anyhow::Result<Self> {
        let seconds = duration_ms / 1000;
        ensure!(
            (1..=COARSE_RETENTION_MS).contains(&duration_ms),
            "the period lasts {seconds} s, expected 1 to {}",
            COARSE_RETENTION_MS / 1000
        );
        let start = format_time(start_ms, "%F %T %Z");
        ensure!(start_ms <= now, "{start} is in the future");
        ensure!(
            now - start_ms < COARSE_RETENTION_MS + duration_ms,
            "servers keep 24 hours, and {start} is earlier"
        );
        let resolution_ms = if now - start_ms <= FINE_RETENTION_MS { FINE_STEP_MS } else { COARSE_STEP_MS };
        let step_ms = duration_ms.div_ceil(MAX_STEP_COUNT).next_multiple_of(resolution_ms);
        let end_ms = (start_ms + duration_ms).next_multiple_of(step_ms);
        Ok(Self { start_ms: start_ms - start_ms % step_ms, end_ms, step_ms })
    }

    /// Returns the period of `duration_ms` that includes `now`.
    pub fn new_recent(duration_ms: u64, now: WallTime) -> anyhow::Result<Self> {
        Self::new((now + 1).saturating_sub(duration_ms), duration_ms, now)
    }

    /// Iterates over the start of each step.
    pub fn iter_steps(self) -> impl Iterator<Item = WallTime> {
        (self.start_ms..self.end_ms).step_by(self.step_ms as usize)
    }

    /// Returns the index of the step that includes `time_ms`.
    pub fn find_step(self, time_ms: WallTime) -> Option<usize> {
        (self.start_ms..self.end_ms)
            .contains(&time_ms)
            .then(|| ((time_ms - self.start_ms) / self.step_ms) as usize)
    }

    /// Returns the step that starts at `start_ms`.
    pub fn select_step(self, start_ms: WallTime) -> Self {
        Self { start_ms, end_ms: start_ms + self.step_ms, ..self }
    }
}

impl std::fmt::Display for Period {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let is_one_day = format_time(self.start_ms, "%F") == format_time(self.end_ms, "%F");
        let end = format_time(self.end_ms, if is_one_day { "%T %Z" } else { "%F %T %Z" });
        write!(formatter, "{} to {end}", format_time(self.start_ms, "%F %T"))
    }
}

/// Reads this machine's wall clock.
pub fn read_wall_clock() -> WallTime {
    Timestamp::now().as_millisecond().try_into().unwrap_or(0)
}

fn convert_to_zone(time_ms: WallTime, zone: TimeZone) -> ZonedDateTime {
    let timestamp = time_ms.try_into().ok().and_then(|time_ms| Timestamp::from_millisecond(time_ms).ok());
    timestamp.unwrap_or(Timestamp::MAX).to_zoned_datetime(zone)
}

/// Formats `time_ms` like `strftime`.
pub fn format_time(time_ms: WallTime, format: &str) -> String {
    convert_to_zone(time_ms, TimeZone::system()).strftime(format).to_string()
}

/// Parses `14:02`, which is the latest such time up to `now`, `2027-01-08 14:02`, or a time with its offset or zone.
pub fn parse_time(text: &str, now: WallTime) -> anyhow::Result<WallTime> {
    parse_time_after(text, &convert_to_zone(now, TimeZone::system())).with_context(|| {
        format!(
            "cannot read the time {text:?}; expected 14:02, \"2027-01-08 14:02\" or 2027-01-08T14:02:00Z. A time that a \
             change of daylight saving time repeats or skips needs its offset"
        )
    })
}

fn parse_time_after(text: &str, now: &ZonedDateTime) -> Option<WallTime> {
    let convert_local =
        |time: civil::DateTime| now.time_zone().to_ambiguous_timestamp(time).unambiguous().ok();
    // The parsers of the other forms discard a zone in brackets.
    let timestamp = if text.contains('[') {
        let parser = DateTimeParser::new().disambiguation(Disambiguation::Reject);
        parser.parse_zoned_datetime(text).ok()?.timestamp()
    } else if let Ok(timestamp) = text.replace(" UTC", "Z").parse() {
        timestamp
    } else if let Ok(date_time) = text.parse::<civil::DateTime>() {
        convert_local(date_time)?
    } else {
        let time =
            ["%H:%M", "%H:%M:%S"].into_iter().find_map(|format| civil::Time::strptime(format, text).ok())?;
        let date = if time <= now.time() { now.date() } else { now.date().yesterday().ok()? };
        convert_local(date.to_datetime(time))?
    };
    timestamp.as_millisecond().try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_without_an_offset_is_local_and_without_a_date_is_the_latest() {
        let parse_utc = |text: &str| text.parse::<Timestamp>().unwrap().as_millisecond() as u64;
        let now = convert_to_zone(parse_utc("2027-01-08T12:00Z"), TimeZone::fixed(jiff::tz::offset(2)));
        for (text, expected) in [
            ("13:59", Some("2027-01-08T11:59Z")),
            ("9:05:30", Some("2027-01-08T07:05:30Z")),
            ("14:02", Some("2027-01-07T12:02Z")),
            ("2027-01-08 13:00", Some("2027-01-08T11:00Z")),
            ("2027-01-08T11:30:00Z", Some("2027-01-08T11:30Z")),
            ("2027-01-08 11:30:00 UTC", Some("2027-01-08T11:30Z")),
            ("2027-01-08 11:30[UTC]", Some("2027-01-08T11:30Z")),
            ("2027-01-08 11:30[+09:00]", Some("2027-01-08T02:30Z")),
            ("2027-01-08 11:30+01:00[+09:00]", None),
            ("2027-01-08 11:30[No/Zone]", None),
            ("25:00", None),
            ("noon", None),
        ] {
            assert_eq!(parse_time_after(text, &now), expected.map(parse_utc), "{text}");
        }
    }

    #[test]
    fn local_time_that_occurs_twice_or_never_is_refused() {
        let now = convert_to_zone(0, TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap());
        for (text, is_valid) in
            [("2026-10-25 02:30", false), ("2026-03-29 02:30", false), ("2026-10-25 02:30+01:00", true)]
        {
            assert_eq!(parse_time_after(text, &now).is_some(), is_valid, "{text}");
        }
    }

    #[test]
    fn period_has_the_finest_step_that_the_servers_still_keep() {
        let now = 1000 * FINE_RETENTION_MS + 1_234;
        for (age_ms, duration_ms, expected_step_ms) in
            [(900_000, 900_000, 10_000), (7_200_000, 10_000, 60_000), (86_400_000, 86_400_000, 720_000)]
        {
            let period = Period::new(now - age_ms, duration_ms, now).unwrap();
            assert_eq!(period.step_ms, expected_step_ms);
            assert!(period.start_ms <= now - age_ms && period.end_ms >= now - age_ms + duration_ms);
        }
        for (start_ms, duration_ms, expected) in
            [(now + 1, 1, "in the future"), (0, 1, "keep 24 hours"), (now, u64::MAX, "expected 1 to 86400")]
        {
            assert!(Period::new(start_ms, duration_ms, now).unwrap_err().to_string().contains(expected));
        }
    }
}
