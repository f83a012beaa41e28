//! Reads dates and times: ISO 8601, month names, and month/day/year, each with an optional zone.

use jiff::tz::{Offset, TimeZone};

use super::*;
use crate::{Environment, Type};

/// Why the input was refused.
enum Fault {
    Syntax,
    Range,
    Displacement,
    Other(Error),
}

#[derive(Default)]
struct Fields<'a> {
    /// The year, month and day, in the order written.
    numbers: Vec<&'a str>,
    month: Option<i64>,
    date: Option<i64>,
    time: Option<i64>,
    afternoon: Option<bool>,
    before_christ: bool,
    zone: Option<TimeZone>,
}

pub(crate) fn parse(ty: Type, input: &str, environment: &dyn Environment) -> Result<i64> {
    let text = input.trim_ascii().to_ascii_lowercase();
    let zone = if ty == Type::TIMESTAMPTZ { environment.time_zone() } else { TimeZone::UTC };
    let now = || to_local(environment.transaction_time() + UNIX_EPOCH, &environment.time_zone());
    let local = match text.as_str() {
        "infinity" | "+infinity" if ty != Type::TIME => i64::MAX,
        "-infinity" if ty != Type::TIME => i64::MIN,
        "epoch" if ty != Type::TIME => to_local(UNIX_EPOCH, &zone)?,
        "now" if ty == Type::TIMESTAMPTZ => return Ok(environment.transaction_time() + UNIX_EPOCH),
        "now" => now()?,
        _ => {
            let fields = Fields::read(&text, || now().map_or(0, timestamp_to_date));
            return fields.and_then(|fields| fields.value(ty, zone)).map_err(|fault| fault.error(ty, input));
        }
    };
    match ty {
        Type::DATE => Ok(timestamp_to_date(local)),
        Type::TIME => Ok(split(local).1),
        _ => from_local(local, &zone),
    }
}

impl Fault {
    fn error(self, ty: Type, input: &str) -> Error {
        let name = if ty == Type::TIMESTAMPTZ { "timestamp with time zone" } else { ty.name() };
        let (code, problem) = match self {
            Fault::Syntax => (code::INVALID_DATETIME_FORMAT, format!("invalid input syntax for type {name}")),
            Fault::Range => (code::DATETIME_FIELD_OVERFLOW, "date/time field value out of range".into()),
            Fault::Displacement => {
                (code::INVALID_TIME_ZONE_DISPLACEMENT_VALUE, "time zone displacement out of range".into())
            }
            Fault::Other(error) => return error,
        };
        Error::new(code, format!("{problem}: \"{input}\""))
    }
}

fn number(digits: &str) -> Result<i64, Fault> {
    if digits.is_empty() || !digits.bytes().all(|digit| digit.is_ascii_digit()) {
        return Err(Fault::Syntax);
    }
    digits.parse::<i32>().map(i64::from).map_err(|_| Fault::Range)
}

/// The digits after a second's decimal point, in microseconds.
fn parse_fraction(digits: &str) -> Option<i64> {
    let fraction: f64 = format!("0.{digits}").parse().ok()?;
    digits.bytes().all(|digit| digit.is_ascii_digit()).then(|| (fraction * 1e6).round_ties_even() as i64)
}

/// `h:m`, `h:m:s`, or the same in pairs of digits without colons.
fn clock_fields(text: &str) -> Result<[i64; 3], Fault> {
    let parts: Vec<_> = match text.len() {
        _ if text.contains(':') => text.split(':').collect(),
        0..=2 => vec![text],
        3 | 4 => vec![&text[..text.len() - 2], &text[text.len() - 2..]],
        6 => vec![&text[..2], &text[2..4], &text[4..]],
        _ => return Err(Fault::Syntax),
    };
    let mut fields = [0; 3];
    for (index, part) in parts.into_iter().enumerate() {
        *fields.get_mut(index).ok_or(Fault::Syntax)? = number(part)?;
    }
    Ok(fields)
}

fn time_of_day(text: &str) -> Result<i64, Fault> {
    let (clock, fraction) = text.split_once('.').unwrap_or((text, ""));
    let [hours, minutes, seconds] = match clock_fields(clock)? {
        [minutes, seconds, _] if !fraction.is_empty() && clock.matches(':').count() == 1 => {
            [0, minutes, seconds]
        }
        fields => fields,
    };
    let fraction = parse_fraction(fraction).ok_or(Fault::Syntax)?;
    if hours > 24 || minutes > 59 || seconds > 60 {
        return Err(Fault::Range);
    }
    let time = hours * HOUR + minutes * MINUTE + seconds * SECOND + fraction;
    if time > DAY { Err(Fault::Range) } else { Ok(time) }
}

fn displacement(text: &str) -> Result<TimeZone, Fault> {
    let [hours @ ..=15, minutes @ ..=59, seconds @ ..=59] = clock_fields(&text[1..])? else {
        return Err(Fault::Displacement);
    };
    let seconds = (hours * 3600 + minutes * 60 + seconds) as i32 * if text.starts_with('-') { -1 } else { 1 };
    Offset::from_seconds(seconds).map(TimeZone::fixed).map_err(|_| Fault::Displacement)
}

/// `+2` or `-03:30`, which count eastwards.
pub(crate) fn parse_displacement(text: &str) -> Result<TimeZone> {
    let signed = Some(text).filter(|text| text.is_ascii() && text.starts_with(['+', '-']));
    let zone = signed.and_then(|text| displacement(text).ok());
    zone.ok_or_else(|| Error::invalid_parameter(format!("invalid numeric time zone \"{text}\"")))
}

fn position_by_prefix(names: &[&str], word: &str) -> Option<usize> {
    let abbreviates =
        |name: &&str| name.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
    names.iter().position(abbreviates).filter(|_| word.len() >= 3)
}

fn set<T>(field: &mut Option<T>, value: T) -> Result<(), Fault> {
    field.replace(value).map_or(Ok(()), |_| Err(Fault::Syntax))
}

impl<'a> Fields<'a> {
    fn read(mut text: &'a str, today: impl Fn() -> i64) -> Result<Fields<'a>, Fault> {
        let mut fields = Fields::default();
        if !text.is_ascii() {
            return Err(Fault::Syntax);
        }
        while let Some(&first) = text.as_bytes().first() {
            let run = |more: &[u8], kind: fn(&u8) -> bool| {
                &text[..1 + text.bytes().skip(1).take_while(|byte| kind(byte) || more.contains(byte)).count()]
            };
            let (digits, clock) = (run(b"", u8::is_ascii_digit), run(b":.", u8::is_ascii_digit));
            let date_is_whole = fields.date_is_whole();
            let token = match first {
                b'0'..=b'9' if clock.contains(':') || date_is_whole => {
                    set(&mut fields.time, time_of_day(clock)?).map(|()| clock)?
                }
                b'0'..=b'9' => {
                    fields.add_number(digits, text[digits.len()..].starts_with('-'));
                    digits
                }
                b'+' | b'-' if date_is_whole || fields.time.is_some() => {
                    set(&mut fields.zone, displacement(clock)?).map(|()| clock)?
                }
                b'a'..=b'z' => {
                    let (word, name) =
                        (run(b"", u8::is_ascii_alphabetic), run(b"/_+-:", u8::is_ascii_alphanumeric));
                    if fields.add_word(word, &today)? {
                        word
                    } else {
                        fields.add_zone(name).map(|()| name)?
                    }
                }
                b' ' | b'\t' | b',' | b'-' | b'/' | b'.' => &text[..1],
                _ => return Err(Fault::Syntax),
            };
            text = &text[token.len()..];
        }
        Ok(fields)
    }

    fn date_is_whole(&self) -> bool {
        self.date.is_some() || self.numbers.len() + usize::from(self.month.is_some()) >= 3
    }

    fn add_number(&mut self, digits: &'a str, more_follow: bool) {
        if !more_follow && self.numbers.is_empty() && self.month.is_none() && matches!(digits.len(), 6 | 8) {
            let (year, rest) = digits.split_at(digits.len() - 4);
            self.numbers.extend([&rest[..2], &rest[2..], year]);
        } else {
            self.numbers.push(digits);
        }
    }

    /// False if the word is not about the calendar.
    fn add_word(&mut self, word: &str, today: impl Fn() -> i64) -> Result<bool, Fault> {
        match word {
            "t" | "ad" | "at" | "on" => {}
            "bc" => self.before_christ = true,
            "am" | "pm" => set(&mut self.afternoon, word == "pm")?,
            "allballs" => set(&mut self.time, 0)?,
            "yesterday" => set(&mut self.date, today() - 1)?,
            "today" => set(&mut self.date, today())?,
            "tomorrow" => set(&mut self.date, today() + 1)?,
            _ => match position_by_prefix(&MONTHS, word) {
                Some(month) => set(&mut self.month, month as i64 + 1)?,
                None => return Ok(position_by_prefix(&WEEKDAYS, word).is_some()),
            },
        }
        Ok(true)
    }

    fn add_zone(&mut self, name: &str) -> Result<(), Fault> {
        let zone = abbreviated_zone(name).map_or_else(|| time_zone(name), Ok);
        set(
            &mut self.zone,
            zone.map_err(|error| if name.contains('/') { Fault::Other(error) } else { Fault::Syntax })?,
        )
    }

    fn date(&self) -> Result<i64, Fault> {
        let (year, month, day) = match (self.date, self.month, &self.numbers[..]) {
            (Some(date), None, []) => return Ok(date),
            (None, None, &[year, month, day]) if year.len() > 2 => (year, number(month)?, day),
            (None, None, &[month, day, year]) => (year, number(month)?, day),
            (None, Some(month), &[year, day]) if year.len() > 2 => (year, month, day),
            (None, Some(month), &[day, year]) => (year, month, day),
            _ => return Err(Fault::Syntax),
        };
        let year = match number(year)? {
            short if year.len() <= 2 && !self.before_christ => short + if short < 70 { 2000 } else { 1900 },
            0 => return Err(Fault::Range),
            year if self.before_christ => 1 - year,
            year => year,
        };
        Civil { year, month, day: number(day)? }.to_date().ok_or(Fault::Range)
    }

    fn time(&self) -> Result<i64, Fault> {
        match (self.time.unwrap_or(0), self.afternoon) {
            (time, None) => Ok(time),
            (time, Some(_)) if time >= 13 * HOUR => Err(Fault::Range),
            (time, Some(afternoon)) => Ok(time % (12 * HOUR) + i64::from(afternoon) * 12 * HOUR),
        }
    }

    fn value(self, ty: Type, default_zone: TimeZone) -> Result<i64, Fault> {
        let time = self.time()?;
        match ty {
            Type::TIME if self.time.is_none() => return Err(Fault::Syntax),
            Type::TIME if self.numbers.is_empty() => Ok(time),
            Type::TIME => return self.date().map(|_| time),
            Type::DATE => checked_date(self.date()?),
            Type::TIMESTAMP => timestamp(self.date()?, time),
            _ => timestamp(self.date()?, time)
                .and_then(|local| from_local(local, &self.zone.unwrap_or(default_zone))),
        }
        .map_err(Fault::Other)
    }
}
