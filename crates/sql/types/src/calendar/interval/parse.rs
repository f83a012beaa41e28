//! Reads intervals: `1 year 2 days 03:04:05`, the standard's `1-2 3 4:05`, and ISO 8601's `P1Y2DT3H`.

use std::str::FromStr;

use super::{Interval, MONTH_DAYS, Unit};
use crate::calendar::tokens::{Clock, Fault, Token, fraction, number, tokens};
use crate::calendar::{self, DAY, HOUR, MINUTE, SECOND};
use crate::{Error, Result};

const YEAR: Unit = Unit::Months(12);
const QUARTER: Unit = Unit::Months(3);
const WITHIN_A_MINUTE: [Unit; 3] = [Unit::Micros(SECOND), Unit::Micros(1000), Unit::Micros(1)];

/// A decimal number. Both parts have its sign.
#[derive(Clone, Copy)]
struct Amount {
    whole: i64,
    fraction: f64,
}

impl Amount {
    fn parse(is_negative: bool, text: &str) -> Result<Amount, Fault> {
        let (whole, decimals) = text.split_once('.').unwrap_or((text, ""));
        let whole = if whole.is_empty() && !decimals.is_empty() { 0 } else { number::<i128>(whole)? };
        let sign = if is_negative { -1 } else { 1 };
        let whole = i64::try_from(whole * i128::from(sign)).map_err(|_| Fault::Range)?;
        Ok(Amount { whole, fraction: fraction(decimals)? * f64::from(sign) })
    }
}

/// The terms read so far. Years stay apart from months, because each has its own limit.
#[derive(Default)]
struct Sum {
    years: i32,
    months: i32,
    days: i32,
    micros: i64,
}

fn increase<T: Copy + Into<i128> + TryFrom<i128>>(total: &mut T, by: i128) -> Result<(), Fault> {
    *total = T::try_from((*total).into() + by).map_err(|_| Fault::Range)?;
    Ok(())
}

impl Sum {
    /// A fraction of a year is rounded to months. Any other spills into days and microseconds.
    fn add(&mut self, Amount { whole, fraction }: Amount, unit: Unit) -> Result<(), Fault> {
        let whole = i128::from(whole);
        match unit {
            Unit::Micros(size) => {
                increase(&mut self.micros, whole * i128::from(size))?;
                self.add_micros(fraction * size as f64)
            }
            Unit::Days(size) => {
                increase(&mut self.days, whole * i128::from(size))?;
                self.add_days(fraction * size as f64)
            }
            Unit::Months(1) => {
                increase(&mut self.months, whole)?;
                self.add_days(fraction * MONTH_DAYS as f64)
            }
            QUARTER => Err(Fault::Syntax),
            Unit::Months(size) => {
                increase(&mut self.years, whole * i128::from(size / 12))?;
                increase(&mut self.months, (fraction * (size / 12) as f64 * 12.0).round_ties_even() as i128)
            }
        }
    }

    fn add_days(&mut self, days: f64) -> Result<(), Fault> {
        increase(&mut self.days, days as i128)?;
        self.add_micros(days.fract() * DAY as f64)
    }

    /// Exactly half a microsecond is dropped.
    fn add_micros(&mut self, micros: f64) -> Result<(), Fault> {
        let rounded = if micros.fract().abs() > 0.5 { micros.round() } else { micros.trunc() };
        increase(&mut self.micros, rounded as i128)
    }

    fn negate(self) -> Option<Sum> {
        Some(Sum {
            years: self.years.checked_neg()?,
            months: self.months.checked_neg()?,
            days: self.days.checked_neg()?,
            micros: self.micros.checked_neg()?,
        })
    }

    /// `1Y2M3DT4H5M6S`, which followed a `P`.
    fn of_iso(text: &str) -> Result<Sum, Fault> {
        let (date, time) = text.split_once('T').unwrap_or((text, ""));
        let date_units = [('Y', YEAR), ('M', Unit::Months(1)), ('W', Unit::Days(7)), ('D', Unit::Days(1))];
        let time_units =
            [('H', Unit::Micros(HOUR)), ('M', Unit::Micros(MINUTE)), ('S', Unit::Micros(SECOND))];
        let mut sum = Sum::default();
        for (part, units) in [(date, &date_units[..]), (time, &time_units[..])] {
            for term in part.split_inclusive(|it: char| it.is_alphabetic() && !matches!(it, 'e' | 'E')) {
                if term.ends_with(|last: char| last.is_ascii_digit()) {
                    return Err(Fault::Other(Error::unsupported("an ISO 8601 interval without designators")));
                }
                let found = units.iter().find_map(|&(letter, unit)| Some((term.strip_suffix(letter)?, unit)));
                let (amount, unit) = found.ok_or(Fault::Syntax)?;
                if amount.contains(['e', 'E']) && amount.parse::<f64>().is_ok() {
                    return Err(Fault::Other(Error::unsupported("an exponent in an ISO 8601 interval")));
                }
                let unsigned = amount.strip_prefix('-');
                let Amount { whole, .. } = Amount::parse(unsigned.is_some(), unsigned.unwrap_or(amount))?;
                // PostgreSQL reads these amounts as floats, whose fraction is less exact if the whole part is large.
                let fraction = amount.parse::<f64>().map_err(|_| Fault::Syntax)?.fract();
                sum.add(Amount { whole, fraction }, unit)?;
            }
        }
        Ok(sum)
    }

    /// Reads from the right, because a unit follows its amount. No unit may be used twice.
    fn of_words(text: &str) -> Result<Sum, Fault> {
        let (mut sum, mut used, mut is_ago) = (Sum::default(), Vec::new(), false);
        let mut next_unit = Some(Unit::Micros(SECOND));
        for token in tokens(text, calendar::is_keyword)?.into_iter().rev() {
            let (is_negative, text) = match token {
                Token::Word("ago") => {
                    (is_ago, next_unit) = (true, None);
                    continue;
                }
                Token::Word(word) => {
                    next_unit = Some(Unit::named(word).ok_or(Fault::Syntax)?);
                    continue;
                }
                Token::Signed { is_negative, digits } => (is_negative, digits),
                Token::Number(text) | Token::Clock(text) | Token::Compound(text) => (false, text),
            };
            let has_micros = sum.micros != 0;
            let units = sum.add_term(is_negative, text, next_unit)?;
            if units.iter().any(|unit| used.contains(unit)) {
                return Err(Fault::Syntax);
            }
            if has_micros && text.contains(':') {
                // PostgreSQL silently drops the hours of the `1.5 days` in `1:00 1.5 days`.
                return Err(Fault::Other(Error::unsupported("a fraction after an interval's time")));
            }
            // A bare number before hours counts days.
            next_unit = Some(if units[0] == Unit::Micros(HOUR) { Unit::Days(1) } else { units[0] });
            used.extend(units);
        }
        match (used.is_empty(), is_ago) {
            (true, _) => Err(Fault::Syntax),
            (false, true) => sum.negate().ok_or(Fault::Range),
            (false, false) => Ok(sum),
        }
    }

    /// Adds `4:05:06`, `1-2`, or an amount of `unit`. Returns the units that the term has used, largest first.
    fn add_term(&mut self, is_negative: bool, text: &str, unit: Option<Unit>) -> Result<Vec<Unit>, Fault> {
        let sign = if is_negative { -1 } else { 1 };
        if text.contains(':') {
            let Clock { hours, micros } = Clock::parse(text)?;
            increase(&mut self.micros, sign * (i128::from(hours) * i128::from(HOUR) + i128::from(micros)))?;
            return Ok([&[HOUR, MINUTE].map(Unit::Micros)[..], &WITHIN_A_MINUTE].concat());
        }
        if let Some((years, months)) = text.split_once('-') {
            let (years, months @ ..12) = (number::<i64>(years)?, number::<u32>(months)?) else {
                return Err(Fault::Range);
            };
            increase(&mut self.months, sign * (i128::from(years) * 12 + i128::from(months)))?;
            return Ok(vec![Unit::Months(1)]);
        }
        let (amount, unit) = (Amount::parse(is_negative, text)?, unit.ok_or(Fault::Syntax)?);
        self.add(amount, unit)?;
        let has_part_of_second = unit == Unit::Micros(SECOND) && amount.fraction != 0.0;
        Ok(if has_part_of_second { WITHIN_A_MINUTE.to_vec() } else { vec![unit] })
    }
}

impl FromStr for Interval {
    type Err = Error;

    fn from_str(input: &str) -> Result<Interval> {
        let sum = match input.strip_prefix('P').filter(|rest| !rest.is_empty()) {
            Some(terms) => Sum::of_iso(terms),
            None => Sum::of_words(&input.to_ascii_lowercase()),
        };
        let Sum { years, months, days, micros } = sum.map_err(|fault| fault.error("interval", input))?;
        Interval::new(i128::from(years) * 12 + i128::from(months), days.into(), micros.into())
    }
}
