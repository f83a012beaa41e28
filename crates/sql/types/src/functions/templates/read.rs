//! Reads a date and a time by a template, for `to_date` and `to_timestamp`.
//!
//! The text is first taken apart into fields, and only then are they checked and combined. So the order
//! of the fields does not matter, and one that is given twice must have the same value.

use super::{Field, Piece, pieces, refused};
use crate::calendar::{self, Civil, HOUR, MINUTE, MONTHS, SECOND, WEEKDAYS};
use crate::{Error, Result, code};

/// What a text says. As in PostgreSQL, a field that is zero counts as not given.
#[derive(Default)]
pub(super) struct Reading {
    year: i64,
    before_christ: i64,
    month: i64,
    day: i64,
    weekday: i64,
    hour: i64,
    afternoon: i64,
    has_twelve_hours: bool,
    minute: i64,
    second: i64,
    millis: i64,
    micros: i64,
    /// 1 or -1 if the text has an offset from UTC.
    offset_sign: i64,
    offset_hours: i64,
    offset_minutes: i64,
}

/// The text that is still to be read.
struct Input<'a> {
    rest: &'a str,
    /// Blanks that were skipped, less the template's separators that found nothing to stand for.
    spare_blanks: isize,
    /// All the text, read or not.
    whole: &'a str,
}

fn invalid(message: String) -> Error {
    Error::new(code::INVALID_DATETIME_FORMAT, message)
}

fn out_of_range() -> Error {
    calendar::overflow("date/time field value")
}

fn is_separator(character: char) -> bool {
    character.is_ascii_punctuation() || character.is_ascii_whitespace()
}

impl Input<'_> {
    fn skip_blanks(&mut self) {
        let rest = self.rest.trim_ascii_start();
        self.spare_blanks += (self.rest.len() - rest.len()) as isize;
        self.rest = rest;
    }

    fn skip_character(&mut self) {
        self.rest = self.rest.strip_prefix(|_| true).unwrap_or_default();
    }

    /// A separator stands for any one separator or for none, and other text for any character.
    fn skip_literal(&mut self, is_template_separator: bool) {
        let takes_character =
            if is_template_separator { self.rest.starts_with(is_separator) } else { self.spare_blanks <= 0 };
        if takes_character {
            self.skip_character();
        } else {
            self.spare_blanks -= 1;
        }
    }

    /// Whether a separator of the template has taken a minus, though a blank would have done for it.
    fn took_spare_minus(&self) -> bool {
        self.spare_blanks > 0 && self.whole[..self.whole.len() - self.rest.len()].ends_with('-')
    }

    fn bad_value(&self, field: &Field) -> Error {
        let value = self.rest.split_ascii_whitespace().next().unwrap_or_default();
        invalid(format!("invalid value \"{value:.12}\" for \"{}\"", field.written))
    }

    /// The place of the name that comes next, of which only `letters` are compared.
    fn name(&mut self, field: &Field, names: &[&str], letters: usize) -> Result<i64> {
        for (place, name) in (0..).zip(names) {
            let name = name.get(..letters).unwrap_or(name);
            if let Some((start, rest)) = self.rest.split_at_checked(name.len())
                && start.eq_ignore_ascii_case(name)
            {
                self.rest = rest;
                return Ok(place);
            }
        }
        Err(self.bad_value(field))
    }

    /// The number that comes next, and its length. It takes all the digits, unless a `width` is given.
    fn number(&mut self, field: &Field, width: Option<usize>) -> Result<(i64, usize)> {
        let sign = usize::from(self.rest.starts_with(['+', '-']));
        let available = sign + self.rest.bytes().skip(sign).take_while(u8::is_ascii_digit).count();
        let length = width.unwrap_or(available);
        if length == sign || length > available {
            return Err(self.bad_value(field));
        }
        let (digits, rest) = self.rest.split_at(length);
        self.rest = rest;
        Ok((digits.parse::<i32>().map_err(|_| out_of_range())?.into(), length))
    }
}

/// Whether digits of something else may follow a field at once, so that only its width tells where it ends.
fn is_followed_by_digits(field: &Field, next: Option<&Piece>) -> bool {
    const WORDS: &str = "A.D. A.M. B.C. P.M. AD AM BC PM DAY DY MON MONTH FX OF RM TZ TZH";
    let is_numeric = match next {
        Some(Piece::Field(next)) => !WORDS.split(' ').any(|word| word == next.pattern),
        Some(Piece::Literal { character, .. }) => character.is_ascii_digit(),
        None => false,
    };
    is_numeric && field.padded && field.ordinal.is_none()
}

/// A year of fewer than four digits is the one nearest to 2020 that ends so.
fn widen_year(year: i64) -> i64 {
    match year {
        ..70 | 100..520 => year + 2000,
        70..100 => year + 1900,
        520..1000 => year + 1000,
        _ => year,
    }
}

impl Reading {
    pub fn of(text: &str, template: &str) -> Result<Reading> {
        let (mut reading, mut pieces) = (Reading::default(), pieces(template).peekable());
        let mut input = Input { rest: text, spare_blanks: 0, whole: text };
        let mut is_first = true;
        while let Some(piece) = pieces.next().filter(|_| !input.rest.is_empty()) {
            if std::mem::take(&mut is_first) || matches!(piece, Piece::Field(_)) {
                input.skip_blanks();
            }
            match piece {
                Piece::Literal { character, is_quoted } => {
                    input.skip_literal(!is_quoted && is_separator(character))
                }
                Piece::Field(field) => {
                    reading.read(&field, is_followed_by_digits(&field, pieces.peek()), &mut input)?;
                    input.spare_blanks = 0;
                    input.skip_blanks();
                }
            }
        }
        Ok(reading)
    }

    fn read(&mut self, field: &Field, has_fixed_width: bool, input: &mut Input) -> Result<()> {
        let number = |input: &mut Input, width: usize| {
            let found = input.number(field, has_fixed_width.then_some(width))?;
            field.ordinal.iter().flat_map(|suffix| suffix.chars()).for_each(|_| input.skip_character());
            Ok::<_, Error>(found)
        };
        let decimals = |(digits, length): (i64, usize), places: usize| {
            digits * 10_i64.pow(places.saturating_sub(length) as u32)
        };
        let pattern = field.pattern;
        self.has_twelve_hours |= matches!(pattern, "HH" | "HH12" | "AM" | "PM" | "A.M." | "P.M.");
        let (known, value) = match pattern {
            "YYYY" => (&mut self.year, number(input, 4)?.0),
            "YYY" | "YY" | "Y" => match number(input, pattern.len())? {
                (year, ..4) => (&mut self.year, widen_year(year)),
                (year, _) => (&mut self.year, year),
            },
            "AD" | "BC" => (&mut self.before_christ, input.name(field, &["AD", "BC"], usize::MAX)?),
            "A.D." | "B.C." => (&mut self.before_christ, input.name(field, &["A.D.", "B.C."], usize::MAX)?),
            "MM" => (&mut self.month, number(input, 2)?.0),
            "MONTH" => (&mut self.month, input.name(field, &MONTHS, usize::MAX)? + 1),
            "MON" => (&mut self.month, input.name(field, &MONTHS, 3)? + 1),
            "DD" => (&mut self.day, number(input, 2)?.0),
            "DAY" => (&mut self.weekday, input.name(field, &WEEKDAYS, usize::MAX)? + 1),
            "DY" => (&mut self.weekday, input.name(field, &WEEKDAYS, 3)? + 1),
            "HH24" | "HH12" | "HH" => (&mut self.hour, number(input, 2)?.0),
            "AM" | "PM" => (&mut self.afternoon, input.name(field, &["AM", "PM"], usize::MAX)?),
            "A.M." | "P.M." => (&mut self.afternoon, input.name(field, &["A.M.", "P.M."], usize::MAX)?),
            "MI" => (&mut self.minute, number(input, 2)?.0),
            "SS" => (&mut self.second, number(input, 2)?.0),
            "MS" => (&mut self.millis, decimals(number(input, 3)?, 3)),
            "US" => (&mut self.micros, decimals(number(input, 6)?, 6)),
            "TZH" => {
                let unsigned = input.rest.strip_prefix(['+', '-']);
                let is_west =
                    if unsigned.is_some() { input.rest.starts_with('-') } else { input.took_spare_minus() };
                self.offset_sign = if is_west { -1 } else { 1 };
                input.rest = unsigned.unwrap_or(input.rest);
                (&mut self.offset_hours, number(input, 2)?.0)
            }
            "TZM" => {
                self.offset_sign = if self.offset_sign == 0 { 1 } else { self.offset_sign };
                (&mut self.offset_minutes, number(input, 2)?.0)
            }
            _ => return Err(refused(field.written)),
        };
        // PostgreSQL compares these as written with what it made of the earlier one, so they hardly ever agree.
        let is_converted = matches!(pattern, "YYY" | "YY" | "Y" | "DAY" | "DY" | "MS" | "US");
        if *known != 0 && is_converted {
            return Err(refused(field.written));
        }
        if ![0, value].contains(known) {
            return Err(invalid(format!(
                "conflicting values for \"{}\" field in formatting string",
                field.written
            )));
        }
        *known = value;
        Ok(())
    }

    /// The date, and the time of day in microseconds.
    pub fn date_and_time(&self) -> Result<(i64, i64)> {
        let hour = match (self.has_twelve_hours, self.hour) {
            (false, hour) => hour,
            (true, hour @ 1..=12) => hour % 12 + 12 * self.afternoon,
            (true, hour) => return Err(invalid(format!("hour \"{hour}\" is invalid for the 12-hour clock"))),
        };
        let year = if self.before_christ == 1 { -self.year } else { self.year };
        let or_first = |given: i64| if given == 0 { 1 } else { given };
        // Year -1 is 1 BC, which `Civil` calls 0.
        let civil =
            Civil { year: year + i64::from(year < 0), month: or_first(self.month), day: or_first(self.day) };
        let date = civil.to_date().ok_or_else(out_of_range)?;
        match (hour, self.minute, self.second, self.millis * 1000 + self.micros) {
            (0..24, minute @ 0..60, second @ 0..60, micros @ 0..SECOND) => {
                Ok((date, hour * HOUR + minute * MINUTE + second * SECOND + micros))
            }
            _ => Err(out_of_range()),
        }
    }

    /// In microseconds east of UTC.
    pub fn offset(&self) -> Result<Option<i64>> {
        match (self.offset_sign, self.offset_hours, self.offset_minutes) {
            (0, ..) => Ok(None),
            (sign, hours @ 0..=15, minutes @ 0..60) => Ok(Some(sign * (hours * HOUR + minutes * MINUTE))),
            _ => Err(Error::new(
                code::INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                "time zone displacement out of range",
            )),
        }
    }
}
