//! The Gregorian calendar and time zones.
//!
//! As in PostgreSQL, a date counts days and a timestamp microseconds from 2000-01-01, and the ends of
//! their integer ranges mean -infinity and infinity. A `timestamptz` counts in UTC.

pub(crate) mod interval;
mod parse;
pub(crate) mod tokens;

use std::fmt::Write;

use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

pub(crate) use self::parse::{Present, is_keyword, parse, parse_displacement};
use crate::{Error, Interval, Result, code};

pub const SECOND: i64 = 1_000_000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = 24 * HOUR;
/// 1970-01-01 as a timestamp.
pub const UNIX_EPOCH: i64 = -10_957 * DAY;

pub(crate) const DATE_INFINITY: i64 = i32::MAX as i64;
pub(crate) const DATE_MINUS_INFINITY: i64 = i32::MIN as i64;
/// 4714-11-24 BC, which is Julian day 0.
pub(crate) const FIRST_DATE: i64 = -2_451_545;
const END_OF_DATES: i64 = 2_145_031_949;
const END_OF_TIMESTAMPS: i64 = 106_751_983 * DAY;
/// The calendar repeats every 400 years.
const CYCLE_DAYS: i64 = 146_097;

pub(crate) const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub(crate) const WEEKDAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// A day of the calendar. Year 0 is 1 BC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

impl Civil {
    /// The library's calendar ends at year 9999, so it is asked about the same day of the first cycle.
    pub fn from_date(date: i64) -> Civil {
        let span = jiff::SignedDuration::from_hours(24 * date.rem_euclid(CYCLE_DAYS));
        let day = jiff::civil::date(2000, 1, 1) + span;
        let year = i64::from(day.year()) + 400 * date.div_euclid(CYCLE_DAYS);
        Civil { year, month: day.month().into(), day: day.day().into() }
    }

    /// None if there is no such day.
    pub fn to_date(self) -> Option<i64> {
        let years = i64::from(i32::try_from(self.year).ok()?) - 2000;
        let year = 2000 + years.rem_euclid(400) as i16;
        let day =
            jiff::civil::Date::new(year, self.month.try_into().ok()?, self.day.try_into().ok()?).ok()?;
        Some(
            day.duration_since(jiff::civil::date(2000, 1, 1)).as_hours() / 24
                + CYCLE_DAYS * years.div_euclid(400),
        )
    }

    pub fn first_of(year: i64, month: i64) -> i64 {
        Civil { year, month, day: 1 }.to_date().expect("every month has a first day")
    }

    pub fn days_in_month(self) -> i64 {
        jiff::civil::date(self.year.rem_euclid(400) as i16, self.month as i8, 1).days_in_month().into()
    }

    /// The year as people count it, without a year 0.
    pub fn year_of_era(self) -> i64 {
        if self.year > 0 { self.year } else { 1 - self.year }
    }
}

/// Sunday is 0.
pub(crate) fn weekday(date: i64) -> i64 {
    (date + 6).rem_euclid(7)
}

/// The ISO year and week: those of the week's Thursday.
pub(crate) fn iso_week(date: i64) -> (i64, i64) {
    let thursday = date - (weekday(date) + 6) % 7 + 3;
    let year = Civil::from_date(thursday).year;
    (year, (thursday - Civil::first_of(year, 1)) / 7 + 1)
}

pub(crate) fn overflow(what: &str) -> Error {
    Error::new(code::DATETIME_FIELD_OVERFLOW, format!("{what} out of range"))
}

pub(crate) fn is_finite(timestamp: i64) -> bool {
    timestamp != i64::MIN && timestamp != i64::MAX
}

pub(crate) fn is_finite_date(date: i64) -> bool {
    date != DATE_MINUS_INFINITY && date != DATE_INFINITY
}

pub(crate) fn checked_date(date: i64) -> Result<i64> {
    if (FIRST_DATE..END_OF_DATES).contains(&date) { Ok(date) } else { Err(overflow("date")) }
}

/// The timestamp so many microseconds after a date's midnight.
pub(crate) fn timestamp(date: i64, micros: i64) -> Result<i64> {
    let timestamp = i128::from(date) * i128::from(DAY) + i128::from(micros);
    let in_range = |timestamp: &i64| (FIRST_DATE * DAY..END_OF_TIMESTAMPS).contains(timestamp);
    timestamp.try_into().ok().filter(in_range).ok_or_else(|| overflow("timestamp"))
}

/// A finite timestamp's date and time of day.
pub(crate) fn split(timestamp: i64) -> (i64, i64) {
    (timestamp.div_euclid(DAY), timestamp.rem_euclid(DAY))
}

pub(crate) fn date_to_timestamp(date: i64) -> Result<i64> {
    match date {
        DATE_INFINITY => Ok(i64::MAX),
        DATE_MINUS_INFINITY => Ok(i64::MIN),
        _ => timestamp(date, 0),
    }
}

pub(crate) fn timestamp_to_date(timestamp: i64) -> i64 {
    if is_finite(timestamp) {
        split(timestamp).0
    } else {
        timestamp.clamp(DATE_MINUS_INFINITY, DATE_INFINITY)
    }
}

/// Keeps so many decimals of the seconds.
pub(crate) fn round_micros(micros: i64, decimals: i32) -> i64 {
    let unit = 10_i64.pow(6 - decimals.clamp(0, 6) as u32);
    if is_finite(micros) { micros.saturating_add(micros.signum() * unit / 2) / unit * unit } else { micros }
}

/// Finds a zone by name (`Europe/Oslo`), abbreviation (`PST`), hours east (`-8`) or POSIX rule (`UTC+8`, west).
pub fn time_zone(name: &str) -> Result<TimeZone> {
    let fixed = |seconds: f64| Offset::from_seconds(seconds as i32).ok().map(TimeZone::fixed);
    let zone = match name.parse::<f64>() {
        Ok(hours) if hours.is_finite() => fixed(hours * 3600.0),
        _ if name.eq_ignore_ascii_case("utc") => Some(TimeZone::UTC),
        _ => TimeZone::get(name).ok().or_else(|| abbreviated_zone(name)).or_else(|| {
            let offset =
                name.rsplit('>').next().filter(|rest| rest.starts_with(|it: char| !it.is_alphabetic()));
            TimeZone::posix(name).ok().or_else(|| TimeZone::posix(&format!("UTC{}", offset?)).ok())
        }),
    };
    let known = zone.filter(|zone| !zone.is_unknown());
    known.ok_or_else(|| match name.len() {
        3..=5 if name.chars().all(char::is_alphabetic) => {
            Error::unsupported(format_args!("the time zone abbreviation {name}"))
        }
        _ => Error::invalid_parameter(format!("time zone \"{name}\" not recognized")),
    })
}

/// The POSIX rule for so many seconds east: `<+05:30>-05:30`.
pub fn fixed_zone_name(seconds: i64) -> String {
    let (offset, mut name) = (seconds * SECOND, String::from("<"));
    push_offset(&mut name, offset, false);
    name.push('>');
    push_offset(&mut name, -offset, false);
    name.replace("<+00>+00", "<+00>-00")
}

/// In a value, as opposed to a setting, an abbreviation is a fixed offset even if a zone has the same name.
pub(crate) fn abbreviated_zone(name: &str) -> Option<TimeZone> {
    let hours = match name.to_ascii_uppercase().as_str() {
        "Z" | "ZULU" | "UT" | "UTC" | "GMT" | "WET" => 0,
        "BST" | "CET" | "MET" => 1,
        "CEST" | "EET" | "SAST" => 2,
        "EEST" => 3,
        "HKT" | "AWST" => 8,
        "JST" | "KST" => 9,
        "AEST" => 10,
        "AEDT" => 11,
        "NZST" => 12,
        "NZDT" => 13,
        "ADT" => -3,
        "AST" | "EDT" => -4,
        "EST" | "CDT" => -5,
        "CST" | "MDT" => -6,
        "MST" | "PDT" => -7,
        "PST" | "AKDT" => -8,
        "AKST" => -9,
        "HST" => -10,
        _ => return None,
    };
    Some(TimeZone::fixed(jiff::tz::offset(hours)))
}

/// An instant in the library's range, at which every zone behaves the same.
pub(crate) fn instant(timestamp: i64) -> jiff::Timestamp {
    const FAR: i64 = 10 * CYCLE_DAYS * DAY;
    let near = if timestamp > FAR { FAR + timestamp % (CYCLE_DAYS * DAY) } else { timestamp.max(-FAR) };
    jiff::Timestamp::from_second((near - UNIX_EPOCH).div_euclid(SECOND)).expect("within 4,400 years of 2000")
}

/// Each named zone as it is at `utc`: its name, its abbreviation, its offset, and whether that is summer time.
pub fn zones_at(utc: i64) -> impl Iterator<Item = (String, String, crate::Interval, bool)> {
    jiff::tz::db().available().filter_map(move |name| {
        governor::work(64);
        let zone = TimeZone::get(name.as_str()).ok()?;
        let state = zone.to_offset_info(instant(utc));
        let offset = crate::Interval { micros: offset_at(utc, &zone), ..Default::default() };
        Some((name.to_string(), state.abbreviation().into(), offset, state.dst().is_dst()))
    })
}

/// In microseconds east of UTC.
pub(crate) fn offset_at(utc: i64, zone: &TimeZone) -> i64 {
    i64::from(zone.to_offset(instant(utc)).seconds()) * SECOND
}

pub(crate) fn to_local(utc: i64, zone: &TimeZone) -> Result<i64> {
    if is_finite(utc) { timestamp(0, utc + offset_at(utc, zone)) } else { Ok(utc) }
}

/// A skipped or repeated local time is read as standard time.
pub(crate) fn from_local(local: i64, zone: &TimeZone) -> Result<i64> {
    let offset = match zone.to_ambiguous_timestamp(Offset::UTC.to_datetime(instant(local))).offset() {
        AmbiguousOffset::Unambiguous { offset } => offset,
        AmbiguousOffset::Gap { before, .. } => before,
        AmbiguousOffset::Fold { after, .. } => after,
    };
    if is_finite(local) { timestamp(0, local - i64::from(offset.seconds()) * SECOND) } else { Ok(local) }
}

/// Months and then days move the zone's calendar, and the rest is elapsed time.
pub(crate) fn add(mut moment: i64, interval: Interval, zone: &TimeZone) -> Result<i64> {
    if !is_finite(moment) {
        return Ok(moment);
    }
    if interval.months != 0 {
        let (date, time) = split(to_local(moment, zone)?);
        let Civil { year, month, day } = Civil::from_date(date);
        let months = year * 12 + month - 1 + i64::from(interval.months);
        let target = Civil { year: months.div_euclid(12), month: months.rem_euclid(12) + 1, day };
        let date = Civil::first_of(target.year, target.month) + day.min(target.days_in_month()) - 1;
        moment = from_local(timestamp(date, time)?, zone)?;
    }
    if interval.days != 0 {
        moment = from_local(timestamp(interval.days.into(), to_local(moment, zone)?)?, zone)?;
    }
    timestamp(0, moment.saturating_add(interval.micros))
}

/// Appends `.25` or the like, or nothing for a whole second.
pub(crate) fn push_fraction(text: &mut String, micros: u64) {
    if micros != 0 {
        let _ = write!(text, ".{micros:06}");
        text.truncate(text.trim_end_matches('0').len());
    }
}

pub(crate) fn push_time(text: &mut String, micros: u64) {
    let seconds = micros / SECOND as u64;
    let _ = write!(text, "{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
    push_fraction(text, micros % SECOND as u64);
}

pub(crate) fn push_offset(text: &mut String, offset: i64, always_minutes: bool) {
    let seconds = offset.abs() / SECOND;
    let _ = write!(text, "{}{:02}", if offset < 0 { '-' } else { '+' }, seconds / 3600);
    if always_minutes || seconds % 3600 != 0 {
        let _ = write!(text, ":{:02}", seconds / 60 % 60);
    }
    if seconds % 60 != 0 {
        let _ = write!(text, ":{:02}", seconds % 60);
    }
}

/// A date, with whatever `rest` appends before the era.
pub(crate) fn date_text(date: i64, rest: impl FnOnce(&mut String)) -> String {
    if !is_finite_date(date) {
        return if date < 0 { "-infinity" } else { "infinity" }.into();
    }
    let (civil, mut text) = (Civil::from_date(date), String::with_capacity(32));
    let _ = write!(text, "{:04}-{:02}-{:02}", civil.year_of_era(), civil.month, civil.day);
    rest(&mut text);
    text + if civil.year > 0 { "" } else { " BC" }
}

/// In the ISO date style, or in the stricter form that JSON uses.
pub(crate) fn timestamp_text(timestamp: i64, zone: Option<&TimeZone>, for_json: bool) -> String {
    let offset = zone.filter(|_| is_finite(timestamp)).map(|zone| offset_at(timestamp, zone));
    let local = timestamp + offset.unwrap_or(0);
    date_text(timestamp_to_date(local), |text| {
        text.push(if for_json { 'T' } else { ' ' });
        push_time(text, split(local).1 as u64);
        if let Some(offset) = offset {
            push_offset(text, offset, for_json);
        }
    })
}
