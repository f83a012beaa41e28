//! `interval`: months, days and time, kept apart because none is a fixed number of the next.

mod parse;

use std::fmt::{self, Write};

use crate::calendar::{self, DAY, HOUR, MINUTE, SECOND};
use crate::{Error, Result};

/// Where months have to be turned into days, each has this many.
pub(crate) const MONTH_DAYS: i64 = 30;

#[derive(Clone, Copy, Debug, Default)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

/// A unit of time, as intervals and `extract` spell them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unit {
    Micros(i64),
    Days(i64),
    Months(i64),
}

impl Unit {
    /// As in PostgreSQL, only the first ten letters count.
    pub fn named(name: &str) -> Option<Unit> {
        Some(match name.get(..10).unwrap_or(name) {
            "us" | "usec" | "usecs" | "usecond" | "useconds" | "microsecon" => Unit::Micros(1),
            "ms" | "msec" | "msecs" | "msecond" | "mseconds" | "millisecon" => Unit::Micros(1000),
            "s" | "sec" | "secs" | "second" | "seconds" => Unit::Micros(SECOND),
            "m" | "min" | "mins" | "minute" | "minutes" => Unit::Micros(MINUTE),
            "h" | "hr" | "hrs" | "hour" | "hours" => Unit::Micros(HOUR),
            "d" | "day" | "days" => Unit::Days(1),
            "w" | "week" | "weeks" => Unit::Days(7),
            "mon" | "mons" | "month" | "months" => Unit::Months(1),
            "qtr" | "quarter" => Unit::Months(3),
            "y" | "yr" | "yrs" | "year" | "years" => Unit::Months(12),
            "dec" | "decs" | "decade" | "decades" => Unit::Months(120),
            "c" | "cent" | "century" | "centuries" => Unit::Months(1200),
            "mil" | "mils" | "millennium" | "millennia" => Unit::Months(12_000),
            _ => return None,
        })
    }
}

impl Interval {
    pub fn of_micros(micros: i64) -> Interval {
        Interval { micros, ..Interval::default() }
    }

    pub(crate) fn new(months: i128, days: i128, micros: i128) -> Result<Interval> {
        let narrow = || {
            Some(Interval {
                months: months.try_into().ok()?,
                days: days.try_into().ok()?,
                micros: micros.try_into().ok()?,
            })
        };
        narrow().ok_or_else(|| calendar::overflow("interval"))
    }

    pub(crate) fn parts(self) -> [i128; 3] {
        [self.months.into(), self.days.into(), self.micros.into()]
    }

    /// The length by which intervals compare, in microseconds.
    pub fn span(self) -> i128 {
        let [months, days, micros] = self.parts();
        (months * i128::from(MONTH_DAYS) + days) * i128::from(DAY) + micros
    }

    pub(crate) fn plus(self, other: Interval) -> Result<Interval> {
        let ([months, days, micros], other) = (self.parts(), other.parts());
        Interval::new(months + other[0], days + other[1], micros + other[2])
    }

    pub(crate) fn negate(self) -> Result<Interval> {
        let [months, days, micros] = self.parts();
        Interval::new(-months, -days, -micros)
    }

    /// Multiplies or divides each part. Fractions spill into the next smaller part, never a larger one.
    pub(crate) fn scale(self, by: impl Fn(f64) -> f64) -> Result<Interval> {
        let settle = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let (months, days) = (by(self.months.into()), by(self.days.into()));
        let month_days = settle(months.fract() * MONTH_DAYS as f64);
        let seconds = settle((days.fract() + month_days.fract()) * 86_400.0);
        let whole_days = days.trunc() + month_days.trunc() + (seconds / 86_400.0).trunc();
        let micros = (by(self.micros as f64) + seconds % 86_400.0 * 1e6).round_ties_even();
        if micros.is_nan() {
            return Err(calendar::overflow("interval"));
        }
        Interval::new(months as i128, whole_days as i128, micros as i128)
    }

    /// The name of the time zone that is so far east of UTC.
    pub fn zone_name(self) -> Result<String> {
        if self.months != 0 || self.days != 0 {
            return Err(Error::invalid_parameter("interval time zone must not include months or days"));
        }
        Ok(calendar::fixed_zone_name(self.micros / SECOND))
    }

    /// As ISO 8601 writes it: `P1Y2DT3.5S`.
    pub(crate) fn to_iso(self) -> String {
        let terms = |terms: &[(i64, char)]| -> String {
            terms.iter().filter(|term| term.0 != 0).map(|(count, unit)| format!("{count}{unit}")).collect()
        };
        let (months, micros) = (i64::from(self.months), self.micros % MINUTE);
        let date = terms(&[(months / 12, 'Y'), (months % 12, 'M'), (self.days.into(), 'D')]);
        let mut time = terms(&[(self.micros / HOUR, 'H'), (self.micros % HOUR / MINUTE, 'M')]);
        if micros != 0 || date.is_empty() && time.is_empty() {
            time += &format!("{}{}", if micros < 0 { "-" } else { "" }, micros.abs() / SECOND);
            calendar::push_fraction(&mut time, (micros % SECOND).unsigned_abs());
            time.push('S');
        }
        format!("P{date}{}{time}", if time.is_empty() { "" } else { "T" })
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (mut text, mut after_negative) = (String::new(), false);
        for (count, unit) in [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")] {
            if count != 0 {
                let plus = if after_negative && count > 0 { "+" } else { "" };
                write!(text, "{plus}{count} {unit}{} ", if count == 1 { "" } else { "s" })?;
                after_negative = count < 0;
            }
        }
        if self.micros != 0 || text.is_empty() {
            text += match self.micros {
                ..0 => "-",
                _ if after_negative => "+",
                _ => "",
            };
            calendar::push_time(&mut text, self.micros.unsigned_abs());
        }
        formatter.write_str(text.trim_end())
    }
}
