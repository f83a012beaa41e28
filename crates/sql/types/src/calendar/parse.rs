//! Reads dates and times: ISO 8601, month names, and numbers in the session's order, each with an optional zone.
//!
//! Each token fills the fields that are still open, so what a number means depends on what came
//! before it. No field is filled twice.

use jiff::tz::{Offset, TimeZone};

use super::tokens::{Clock, Fault, Token, fraction_micros, number, tokens};
use super::*;
use crate::{DateOrder, Type};

/// What gives a meaning to `today`, and to a time that names no zone.
pub(crate) trait Present {
    fn time_zone(&self) -> TimeZone;

    fn date_order(&self) -> DateOrder;

    /// Microseconds since 1970.
    fn transaction_time(&self) -> i64;
}

/// The words other than the names of months and weekdays that digits may follow at once.
const KEYWORDS: [&str; 17] =
    ["ad", "allballs", "am", "at", "bc", "d", "h", "j", "jd", "julian", "m", "mm", "on", "pm", "s", "t", "y"];

#[derive(Clone, Copy)]
struct Year {
    written: i64,
    /// It has one or two digits, and so stands for a year near 2000.
    is_short: bool,
}

#[derive(Default)]
struct Fields {
    order: DateOrder,
    year: Option<Year>,
    month: Option<i64>,
    month_is_named: bool,
    day: Option<i64>,
    /// The day is counted from the start of the year, and `month` is January.
    day_is_ordinal: bool,
    weekday: Option<usize>,
    before_christ: Option<bool>,
    clock: Option<Clock>,
    afternoon: Option<bool>,
    zone: Option<TimeZone>,
}

pub(crate) fn parse(ty: Type, input: &str, present: impl Present) -> Result<i64> {
    let text = input.trim_ascii().to_ascii_lowercase();
    let zone = if ty == Type::TIMESTAMPTZ { present.time_zone() } else { TimeZone::UTC };
    let now = || to_local(present.transaction_time() + UNIX_EPOCH, &present.time_zone());
    let local = match text.as_str() {
        "infinity" if ty != Type::TIME => i64::MAX,
        "-infinity" if ty != Type::TIME => i64::MIN,
        "epoch" if ty != Type::TIME => to_local(UNIX_EPOCH, &zone)?,
        "now" | "now()" if ty == Type::TIMESTAMPTZ => return Ok(present.transaction_time() + UNIX_EPOCH),
        "now" | "now()" => now()?,
        _ => {
            let name = if ty == Type::TIMESTAMPTZ { "timestamp with time zone" } else { ty.name() };
            let fields = Fields::read(&text, ty, present.date_order(), || now().map_or(0, timestamp_to_date));
            return fields
                .and_then(|fields| fields.value(ty, zone))
                .map_err(|fault| fault.error(name, input));
        }
    };
    match ty {
        Type::DATE => Ok(timestamp_to_date(local)),
        Type::TIME => Ok(split(local).1),
        _ => from_local(local, &zone),
    }
}

/// An offset from UTC without its sign: `8`, `0330`, `03:30` or `03:30:15`.
fn displacement(is_negative: bool, text: &str) -> Result<TimeZone, Fault> {
    let (clock, rest) = text.split_at(text.find(['-', '.']).unwrap_or(text.len()));
    let part = |digits| {
        number::<i64>(digits)
            .map_err(|fault| if let Fault::Range = fault { Fault::Displacement } else { fault })
    };
    let (hours, minutes, seconds) = match clock.split(':').map(part).collect::<Result<Vec<_>, _>>()?[..] {
        [packed] if text.len() > 2 && rest.is_empty() => (packed / 100, packed % 100, 0),
        [hours] => (hours, 0, 0),
        [hours, minutes] => (hours, minutes, 0),
        [hours, minutes, seconds] => (hours, minutes, seconds),
        _ => return Err(Fault::Syntax),
    };
    if hours > 15 || minutes > 59 || seconds > 59 {
        return Err(Fault::Displacement);
    }
    if !rest.is_empty() {
        return Err(Fault::Syntax);
    }
    let seconds = (hours * 3600 + minutes * 60 + seconds) as i32 * if is_negative { -1 } else { 1 };
    Offset::from_seconds(seconds).map(TimeZone::fixed).map_err(|_| Fault::Displacement)
}

/// `+2` or `-03:30`, which count eastwards.
pub(crate) fn parse_displacement(text: &str) -> Result<TimeZone> {
    let zone = text.strip_prefix(['+', '-']).and_then(|rest| displacement(text.starts_with('-'), rest).ok());
    zone.ok_or_else(|| Error::invalid_parameter(format!("invalid numeric time zone \"{text}\"")))
}

/// A name counts whole, or by its first three letters, or in one of a few customary abbreviations.
fn position_of_name(names: &[&str], word: &str) -> Option<usize> {
    let is_abbreviation = word.len() == 3 || ["sept", "tues", "thur", "thurs"].contains(&word);
    names.iter().position(|name| {
        let spelled = if is_abbreviation { name.get(..word.len()) } else { Some(*name) };
        spelled.is_some_and(|spelled| spelled.eq_ignore_ascii_case(word))
    })
}

pub(crate) fn is_keyword(word: &str) -> bool {
    KEYWORDS.contains(&word)
        || position_of_name(&MONTHS, word).or(position_of_name(&WEEKDAYS, word)).is_some()
}

fn set<T>(field: &mut Option<T>, value: T) -> Result<(), Fault> {
    field.replace(value).map_or(Ok(()), |_| Err(Fault::Syntax))
}

fn refused(spelling: &str) -> Fault {
    Fault::Other(Error::unsupported(format_args!("{spelling} in a date or time")))
}

impl Fields {
    fn read(text: &str, ty: Type, order: DateOrder, today: impl Fn() -> i64) -> Result<Fields, Fault> {
        let (tokens, mut fields) = (tokens(text, is_keyword)?, Fields { order, ..Fields::default() });
        // A time may start with a date, which only matters for being valid.
        let may_have_date = ty != Type::TIME
            || matches!(
                tokens[..],
                [Token::Compound(_), Token::Clock(_), ..] | [Token::Compound(_), .., Token::Compound(_)]
            );
        for (index, &token) in tokens.iter().enumerate() {
            let follows_t = index > 0 && tokens[index - 1] == Token::Word("t");
            let expects_time = follows_t || ty == Type::TIME && !(may_have_date && index == 0);
            match token {
                Token::Clock(text) => set(&mut fields.clock, Clock::parse(text)?)?,
                Token::Signed { is_negative, digits } => {
                    set(&mut fields.zone, displacement(is_negative, digits)?)?
                }
                Token::Compound(text) if expects_time || fields.month.and(fields.day).is_some() => {
                    fields.add_time_or_zone(text)?;
                }
                Token::Compound(text) => fields.add_date(text)?,
                Token::Number(text) if expects_time => fields.add_packed_time(text)?,
                Token::Number(text) => fields.add_number(text)?,
                Token::Word("t") => match tokens.get(index + 1) {
                    Some(Token::Clock(_) | Token::Number(_) | Token::Compound(_))
                        if fields.has_whole_date() || ty == Type::TIME => {}
                    _ => return Err(Fault::Syntax),
                },
                Token::Word(word) if ty == Type::TIME => fields.add_word_about_time(word)?,
                Token::Word(word) => fields.add_word(word, &today)?,
            }
        }
        Ok(fields)
    }

    fn has_no_date(&self) -> bool {
        self.year.is_none() && self.month.is_none() && self.day.is_none()
    }

    fn has_whole_date(&self) -> bool {
        self.year.is_some() && self.month.is_some() && self.day.is_some()
    }

    /// `1999-01-08` or `8/jan/99`. It must complete the date, and come before the time and the weekday.
    fn add_date(&mut self, text: &str) -> Result<(), Fault> {
        let parts = text.split(|c: char| !c.is_ascii_alphanumeric()).filter(|part| !part.is_empty());
        let (words, numbers): (Vec<_>, Vec<_>) =
            parts.partition(|part| part.starts_with(char::is_alphabetic));
        for word in &words {
            set(&mut self.month, position_of_name(&MONTHS, word).ok_or(Fault::Syntax)? as i64 + 1)?;
        }
        numbers.into_iter().try_for_each(|digits| self.add_date_part(digits, !words.is_empty()))?;
        let is_first = self.clock.is_none() && self.weekday.is_none();
        let is_plain = self.afternoon.is_none() && self.before_christ.is_none();
        let ends_well = text.len() - text.trim_end_matches(|c: char| !c.is_ascii_alphanumeric()).len() <= 1;
        if self.has_whole_date() && is_first && is_plain && ends_well { Ok(()) } else { Err(Fault::Syntax) }
    }

    /// `040506-08`, or the name of a zone.
    fn add_time_or_zone(&mut self, text: &str) -> Result<(), Fault> {
        if !text.starts_with(|first: char| first.is_ascii_digit()) {
            return set(&mut self.zone, time_zone(text).map_err(Fault::Other)?);
        }
        let (time, offset) = text.split_once('-').filter(|_| self.clock.is_none()).ok_or(Fault::Syntax)?;
        set(&mut self.zone, displacement(true, offset)?)?;
        self.add_packed_time(time)
    }

    /// `0405`, `040506` or `040506.789`.
    fn add_packed_time(&mut self, text: &str) -> Result<(), Fault> {
        let (digits, decimals) = text.split_once('.').unwrap_or((text, ""));
        let packed: i64 = match digits.len() {
            4 => number::<i64>(digits)? * 100,
            6 => number(digits)?,
            _ => return Err(Fault::Syntax),
        };
        let clock =
            Clock::new(packed / 10_000, packed / 100 % 100, packed % 100, fraction_micros(decimals)?)?;
        set(&mut self.clock, clock)
    }

    fn add_number(&mut self, text: &str) -> Result<(), Fault> {
        match text {
            _ if text.contains('.') && self.has_no_date() => self.add_date(text),
            _ if text.contains('.') || self.has_whole_date() => self.add_packed_time(text),
            _ if text.len() >= 6 => {
                let (year, rest) = text.split_at(text.len() - 4);
                self.set_year(year)?;
                set(&mut self.month, number(&rest[..2])?)?;
                set(&mut self.day, number(&rest[2..])?)
            }
            _ => self.add_date_part(text, self.month_is_named),
        }
    }

    fn set_year(&mut self, digits: &str) -> Result<(), Fault> {
        set(&mut self.year, Year { written: number::<i32>(digits)?.into(), is_short: digits.len() <= 2 })
    }

    /// The order is the session's, unless the number is too long for anything but a year.
    fn add_date_part(&mut self, digits: &str, month_is_named: bool) -> Result<(), Fault> {
        let (value, is_long) = (i64::from(number::<i32>(digits)?), digits.len() >= 3);
        let is_year = is_long || self.order == DateOrder::YearFirst;
        match (self.year, self.month, self.day) {
            (Some(_), None, None) if digits.len() == 3 && (1..=366).contains(&value) => {
                (self.month, self.day, self.day_is_ordinal) = (Some(1), Some(value), true);
            }
            (None, None, None) if is_year => self.set_year(digits)?,
            (None, None, None) if self.order == DateOrder::DayFirst => self.day = Some(value),
            (None, None, Some(_)) => self.month = Some(value),
            (None, Some(_), None) if is_year && month_is_named => self.set_year(digits)?,
            // In `8 jan 1999`, the first number was taken for the year.
            (Some(Year { written, is_short: true }), Some(_), None) if is_long && month_is_named => {
                (self.year, self.day) = (None, Some(written));
                self.set_year(digits)?
            }
            (None, Some(_), Some(_)) => self.set_year(digits)?,
            (_, None, None) => self.month = Some(value),
            (_, Some(_), None) => self.day = Some(value),
            _ => return Err(Fault::Syntax),
        }
        Ok(())
    }

    fn add_word(&mut self, word: &str, today: impl Fn() -> i64) -> Result<(), Fault> {
        if let Some(days_after) = ["yesterday", "today", "tomorrow"].iter().position(|known| *known == word) {
            let Civil { year, month, day } = Civil::from_date(today() - 1 + days_after as i64);
            set(&mut self.year, Year { written: year, is_short: false })?;
            set(&mut self.month, month)?;
            set(&mut self.day, day)
        } else if let Some(month) = position_of_name(&MONTHS, word) {
            // In `8 jan 1999`, the number was taken for a month.
            if !self.month_is_named && self.day.is_none() && matches!(self.month, Some(1..=31)) {
                self.day = self.month.take();
            }
            self.month_is_named = true;
            set(&mut self.month, month as i64 + 1)
        } else if let Some(weekday) = position_of_name(&WEEKDAYS, word) {
            set(&mut self.weekday, weekday)
        } else {
            self.add_word_about_time(word)
        }
    }

    fn add_word_about_time(&mut self, word: &str) -> Result<(), Fault> {
        match word {
            "at" | "on" => Ok(()),
            "ad" | "bc" => set(&mut self.before_christ, word == "bc"),
            "am" | "pm" => set(&mut self.afternoon, word == "pm"),
            "allballs" => {
                set(&mut self.zone, TimeZone::UTC)?;
                set(&mut self.clock, Clock { hours: 0, micros: 0 })
            }
            "j" | "jd" | "julian" => Err(refused("a Julian day")),
            "y" | "m" | "d" | "h" | "mm" | "s" => Err(refused("a field that is labelled by a letter")),
            "dst" => Err(refused("the word DST")),
            _ if is_keyword(word) => Err(Fault::Syntax),
            _ => match abbreviated_zone(word).map_or_else(|| time_zone(word), Ok) {
                Ok(zone) => set(&mut self.zone, zone),
                // After a time, a short word is probably one of the abbreviations that we refuse.
                Err(error) if error.code == code::FEATURE_NOT_SUPPORTED && self.clock.is_some() => {
                    Err(Fault::Other(error))
                }
                Err(_) => Err(Fault::Syntax),
            },
        }
    }

    fn date(&self) -> Result<i64, Fault> {
        if !matches!(self.month, None | Some(1..=12)) {
            return Err(Fault::Range);
        }
        let (Some(year), Some(month), Some(day)) = (self.year, self.month, self.day) else {
            return Err(Fault::Syntax);
        };
        let year = match (year.written, self.before_christ == Some(true)) {
            (short, false) if year.is_short => short + if short < 70 { 2000 } else { 1900 },
            (0, _) => return Err(Fault::Range),
            (year, true) => 1 - year,
            (year, false) => year,
        };
        if self.day_is_ordinal {
            return Ok(Civil::first_of(year, 1) + day - 1);
        }
        Civil { year, month, day }.to_date().ok_or(Fault::Range)
    }

    fn time(&self) -> Result<i64, Fault> {
        let &Clock { hours, micros } = self.clock.as_ref().unwrap_or(&Clock { hours: 0, micros: 0 });
        let hours = match self.afternoon {
            None if hours <= 24 => hours,
            Some(afternoon) if hours <= 12 => hours % 12 + 12 * i64::from(afternoon),
            _ => return Err(Fault::Range),
        };
        Some(hours * HOUR + micros).filter(|&time| time <= DAY).ok_or(Fault::Range)
    }

    fn value(self, ty: Type, default_zone: TimeZone) -> Result<i64, Fault> {
        let time = self.time()?;
        let has_fixed_offset = self.zone.as_ref().is_none_or(|zone| {
            zone.to_fixed_offset().is_ok() || zone.following(jiff::Timestamp::MIN).next().is_none()
        });
        match ty {
            Type::TIME if self.clock.is_none() => return Err(Fault::Syntax),
            // Without a date, nobody can tell what a zone with summer time stands for.
            Type::TIME if self.has_no_date() && has_fixed_offset => Ok(time),
            Type::TIME => return self.date().map(|_| time),
            Type::DATE => checked_date(self.date()?),
            Type::TIMESTAMP => timestamp(self.date()?, time),
            _ => local_to_utc(self.date()?, time, &self.zone.unwrap_or(default_zone)),
        }
        .map_err(Fault::Other)
    }
}

/// At either end of the range of timestamps, the local time may be outside it while the instant is not.
fn local_to_utc(date: i64, time: i64, zone: &TimeZone) -> Result<i64> {
    let local = date.checked_mul(DAY).and_then(|midnight| midnight.checked_add(time));
    let near_range = FIRST_DATE * DAY - DAY..END_OF_TIMESTAMPS + DAY;
    from_local(local.filter(|local| near_range.contains(local)).ok_or_else(|| overflow("timestamp"))?, zone)
}
