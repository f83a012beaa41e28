//! `to_char`, `to_date` and `to_timestamp`. A pattern that PostgreSQL knows and we do not is refused.

use super::time::date_field;
use crate::calendar::{self, Civil, DAY, HOUR, MINUTE, MONTHS, SECOND, WEEKDAYS, split};
use crate::function::{Call, Table};
use crate::{Error, Numeric, Result, TimeZone, Type, Value, code};

pub(super) fn define(table: &mut Table) {
    table.scalar("to_char(T, text) text stable | timestamp timestamptz interval", format_moment);
    table.scalar("to_char(T, text) text stable | int4 int8 numeric float4 float8", |all, call| {
        let round = |decimals: usize| match &all[0] {
            Value::Int(number) => Numeric::from(*number).round(decimals as i32),
            Value::Float(number) => {
                let precision = if call.argument(0) == Type::FLOAT4 { f32::DIGITS } else { f64::DIGITS };
                if decimals > 0 && format!("{:.0}", number.abs()).len() + decimals > precision as usize {
                    return Err(Error::unsupported("to_char with more digits than a float has"));
                }
                format!("{number:.decimals$}").parse()
            }
            number => number.numeric().round(decimals as i32),
        };
        // A float keeps its sign when it is rounded to zero.
        let has_sign = matches!(all[0], Value::Float(number) if number.is_sign_negative());
        format_number(round, has_sign, all[1].text()).map(Value::from)
    });
    table.scalar("to_date(text, text) date stable", |all, _| Ok(Reading::of(all)?.date()?.into()));
    table.scalar("to_timestamp(text, text) timestamptz stable", |all, call| {
        let reading = Reading::of(all)?;
        let local = calendar::timestamp(reading.date()?, reading.time)?;
        match reading.offset {
            Some(offset) => calendar::timestamp(0, local - offset),
            None => calendar::from_local(local, &call.zone()),
        }
        .map(Value::Int)
    });
}

/// Longer patterns come before their prefixes.
const PATTERNS: &str = "A.D. A.M. B.C. P.M. AD AM BC CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 FX HH24 HH12 HH IDDD ID IW \
    IYYY IYY IY I J MI MM MONTH MON MS OF PM Q RM SSSSS SSSS SS SP TH TM TZH TZM TZ US WW W Y,YYY YYYY YYY YY Y";

enum Piece<'a> {
    Literal(char),
    /// A pattern in upper case and as written, and whether it is padded.
    Field(&'static str, &'a str, bool),
}

fn pieces(mut template: &str) -> Vec<Piece<'_>> {
    let (mut pieces, mut quoted, mut padded) = (Vec::new(), false, true);
    while let Some(first) = template.chars().next() {
        let starts = |pattern: &&str| {
            let capitalized =
                ["Month", "Mon", "Day", "Dy"].iter().find(|word| word.eq_ignore_ascii_case(pattern));
            let spellings = [*pattern, &pattern.to_ascii_lowercase(), capitalized.unwrap_or(pattern)];
            !quoted && spellings.iter().any(|spelling| template.starts_with(spelling))
        };
        let length = if starts(&"FM") {
            padded = false;
            2
        } else if let Some(pattern) = PATTERNS.split(' ').find(starts) {
            pieces.push(Piece::Field(
                pattern,
                &template[..pattern.len()],
                std::mem::replace(&mut padded, true),
            ));
            pattern.len()
        } else if template.starts_with("\\\"") {
            pieces.push(Piece::Literal('"'));
            2
        } else {
            quoted ^= first == '"';
            pieces.extend((first != '"').then_some(Piece::Literal(first)));
            first.len_utf8()
        };
        template = &template[length..];
    }
    pieces
}

fn refused(pattern: &str) -> Error {
    Error::unsupported(format_args!("the template pattern \"{pattern}\" here"))
}

/// The fields of a timestamp, or those that an interval has too.
struct Moment {
    civil: Civil,
    time: i64,
    date: Option<i64>,
    offset: i64,
    zone_name: String,
}

fn format_moment(arguments: &[Value], call: &Call) -> Result<Value> {
    let moment = match arguments[0] {
        _ if arguments[1].text().is_empty() => return Ok(Value::Null),
        Value::Int(timestamp) if !calendar::is_finite(timestamp) => return Ok(Value::Null),
        Value::Int(timestamp) => Moment::at(timestamp, &call.zone(), call.argument(0) == Type::TIMESTAMPTZ),
        _ => {
            let interval = arguments[0].interval();
            let months = i64::from(interval.months);
            let civil = Civil { year: months / 12, month: months % 12, day: interval.days.into() };
            Moment { civil, time: interval.micros, date: None, offset: 0, zone_name: String::new() }
        }
    };
    let (mut out, mut last_number) = (String::new(), 0);
    for piece in pieces(arguments[1].text()) {
        match piece {
            Piece::Literal(character) => out.push(character),
            Piece::Field("TH", written, _) => out += &cased(ordinal_suffix(last_number), written),
            Piece::Field(pattern, _, padded) if let Some((number, width)) = moment.number(pattern) => {
                let width = if padded { width + usize::from(number < 0 && pattern != "DD") } else { 0 };
                out += &format!("{number:0width$}");
                last_number = number;
            }
            Piece::Field(pattern, written, padded) => {
                let (word, width) = moment.word(pattern).ok_or_else(|| refused(written))?;
                out += &format!("{:width$}", cased(&word, written), width = if padded { width } else { 0 });
            }
        }
    }
    Ok(out.into())
}

fn ordinal_suffix(number: i64) -> &'static str {
    match (number.abs() % 100, number.abs() % 10) {
        (11..=13, _) => "th",
        (_, 1) => "st",
        (_, 2) => "nd",
        (_, 3) => "rd",
        _ => "th",
    }
}

/// A word takes the case of its pattern.
fn cased(word: &str, pattern: &str) -> String {
    match (pattern.contains(char::is_uppercase), pattern.contains(char::is_lowercase)) {
        (true, true) => word.into(),
        (true, false) => word.to_ascii_uppercase(),
        _ => word.to_ascii_lowercase(),
    }
}

impl Moment {
    fn at(timestamp: i64, zone: &TimeZone, zoned: bool) -> Moment {
        let offset = calendar::offset_at(timestamp, zone);
        let (date, time) = split(timestamp + offset);
        let info = zone.to_offset_info(calendar::instant(timestamp));
        let zone_name = if zoned { info.abbreviation() } else { "" }.into();
        Moment { civil: Civil::from_date(date), time, date: Some(date), offset, zone_name }
    }

    /// The value of a numeric pattern, and its width.
    fn number(&self, pattern: &str) -> Option<(i64, usize)> {
        let (Moment { civil, time, .. }, field) = (self, |name| date_field(name, self.date?));
        let year = if self.date.is_some() { civil.year_of_era() } else { civil.year };
        let last_digits = |number: i64, digits: usize| (number % 10_i64.pow(digits as u32), digits);
        let fraction = |digits: usize| (time % SECOND / 10_i64.pow(6 - digits as u32), digits);
        Some(match pattern {
            "HH24" => (time / HOUR, 2),
            "HH" | "HH12" => (Some(time / HOUR % 12).filter(|&hour| hour != 0).unwrap_or(12), 2),
            "MI" => (time % HOUR / MINUTE, 2),
            "SS" => (time % MINUTE / SECOND, 2),
            "SSSS" | "SSSSS" => (time / SECOND, 0),
            "MS" => fraction(3),
            "US" => fraction(6),
            _ if let Some(digits) = pattern.strip_prefix("FF") => fraction(digits.parse().ok()?),
            "YYYY" => (year, 4),
            "YYY" | "YY" | "Y" => last_digits(year, pattern.len()),
            "IYYY" => (field("isoyear")?.abs(), 4),
            "IYY" | "IY" | "I" => last_digits(field("isoyear")?.abs(), pattern.len()),
            "MM" => (civil.month, 2),
            "DD" => (civil.day, 2),
            "DDD" => (field("doy")?, 3),
            "IDDD" => ((field("week")? - 1) * 7 + field("isodow")?, 3),
            "D" => (field("dow")? + 1, 1),
            "ID" => (field("isodow")?, 1),
            "W" => ((field("day")? - 1) / 7 + 1, 1),
            "WW" => ((field("doy")? - 1) / 7 + 1, 2),
            "IW" => (field("week")?, 2),
            "Q" => (field("quarter")?, 1),
            "CC" => (field("century")?, 2),
            "J" => (field("julian")?, 0),
            "TZM" => (self.offset.abs() % HOUR / MINUTE, 2),
            _ => return None,
        })
    }

    fn word(&self, pattern: &str) -> Option<(String, usize)> {
        let dotted = |word: &str| if pattern.contains('.') { word.into() } else { word.replace('.', "") };
        let month = || self.date.map(|_| MONTHS[self.civil.month as usize - 1]);
        let day = || self.date.map(|date| WEEKDAYS[calendar::weekday(date) as usize]);
        let mut offset = String::new();
        calendar::push_offset(&mut offset, self.offset / MINUTE * MINUTE, false);
        Some(match pattern {
            "AM" | "PM" | "A.M." | "P.M." => {
                (dotted(if self.time % DAY < 12 * HOUR { "A.M." } else { "P.M." }), 0)
            }
            "AD" | "BC" | "A.D." | "B.C." => (dotted(if self.civil.year > 0 { "A.D." } else { "B.C." }), 0),
            "MONTH" => (month()?.into(), 9),
            "MON" => (month()?[..3].into(), 0),
            "DAY" => (day()?.into(), 9),
            "DY" => (day()?[..3].into(), 0),
            "TZ" => (self.zone_name.clone(), 0),
            "TZH" => (offset[..3].into(), 0),
            "OF" => (offset, 0),
            _ => return None,
        })
    }
}

/// What has been read from a text by a template.
struct Reading {
    civil: Civil,
    time: i64,
    offset: Option<i64>,
}

impl Reading {
    fn of(arguments: &[Value]) -> Result<Reading> {
        let mut reading = Reading { civil: Civil { year: 0, month: 1, day: 1 }, time: 0, offset: None };
        let mut input = arguments[0].text();
        for piece in pieces(arguments[1].text()) {
            match piece {
                _ if input.is_empty() => break,
                Piece::Literal(literal) => {
                    input = input
                        .strip_prefix(|c: char| literal.is_alphanumeric() || !c.is_alphanumeric())
                        .unwrap_or(input);
                }
                Piece::Field(pattern, written, _) => {
                    input = input.trim_start();
                    input = &input[reading.read(pattern, written, input)?..];
                }
            }
        }
        Ok(reading)
    }

    /// Returns how many bytes the field took.
    fn read(&mut self, pattern: &str, written: &str, input: &str) -> Result<usize> {
        let invalid = || {
            Error::new(code::INVALID_DATETIME_FORMAT, format!("invalid value \"{input}\" for \"{written}\""))
        };
        let starts =
            |word: &str| input.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
        let name = |names: &[&'static str], whole: bool| {
            let mut names = (1..).zip(names.iter().map(|name| if whole { *name } else { &name[..3] }));
            names
                .find(|(_, name)| starts(name))
                .map(|(number, name)| (number, name.len()))
                .ok_or_else(invalid)
        };
        let (width, limit) = match pattern {
            "MONTH" | "MON" => {
                return name(&MONTHS, pattern == "MONTH")
                    .inspect(|found| self.civil.month = found.0)
                    .map(|found| found.1);
            }
            "DAY" | "DY" => return name(&WEEKDAYS, pattern == "DAY").map(|found| found.1),
            "AM" | "PM" => {
                return name(&["AM", "PM"], true)
                    .map(|(half, _)| self.time += (half - 1) * 12 * HOUR)
                    .map(|()| 2);
            }
            "TZH" if input.starts_with(['+', '-']) => {
                self.offset = Some(
                    input.get(..3).and_then(|hours| hours.parse::<i64>().ok()).ok_or_else(invalid)? * HOUR,
                );
                return Ok(3);
            }
            "YYYY" => (4, 9999),
            "YY" | "MM" | "DD" => (2, 99),
            "HH24" => (2, 23),
            "HH" | "HH12" => (2, 12),
            "MI" | "SS" => (2, 59),
            "MS" => (3, 999),
            "US" => (6, 999_999),
            _ => return Err(refused(written)),
        };
        let length = input.bytes().take(width).take_while(u8::is_ascii_digit).count();
        let number: i64 = input[..length].parse().map_err(|_| invalid())?;
        match pattern {
            _ if number > limit => return Err(calendar::overflow("date/time field value")),
            "YYYY" => self.civil.year = number,
            "YY" => self.civil.year = number + if number < 70 { 2000 } else { 1900 },
            "MM" => self.civil.month = number,
            "DD" => self.civil.day = number,
            "HH24" => self.time += number * HOUR,
            "HH" | "HH12" => self.time += number % 12 * HOUR,
            "MI" => self.time += number * MINUTE,
            "SS" => self.time += number * SECOND,
            _ => self.time += number * 10_i64.pow(6 - length as u32),
        }
        Ok(length)
    }

    fn date(&self) -> Result<i64> {
        self.civil.to_date().ok_or_else(|| calendar::overflow("date/time field value"))
    }
}

/// Takes `FM`, `9`, `0`, separators of thousands and a decimal point, between signs such as `$` or `%`.
fn format_number(round: impl Fn(usize) -> Result<Numeric>, has_sign: bool, template: &str) -> Result<String> {
    let upper = template.to_ascii_uppercase().replace('G', ",").replace('D', ".");
    let (padded, plain) = (!upper.contains("FM"), upper.replace("FM", ""));
    let is_sign = |c: char| !c.is_alphanumeric() && !".,\"\\".contains(c);
    let (prefix, rest) = plain.split_at(plain.len() - plain.trim_start_matches(is_sign).len());
    let (body, suffix) = rest.split_at(rest.trim_end_matches(is_sign).len());
    let (whole, decimals) = body.split_once('.').unwrap_or((body, ""));
    let rounded = round(decimals.len())?;
    let only = |part: &str, allowed: &str| part.chars().all(|c| allowed.contains(c));
    if !whole.starts_with(['9', '0'])
        || !only(whole, "90,")
        || !only(decimals, "90")
        || body.ends_with('.')
        || !rounded.is_finite()
    {
        return Err(refused(template));
    }
    let text = rounded.abs().to_string();
    let (digits, fraction) = text.split_once('.').unwrap_or((&text, ""));
    let mut digits = if digits == "0" && !decimals.is_empty() { "" } else { digits }.chars().rev();
    let sign = if has_sign || rounded.is_negative() {
        "-"
    } else if padded {
        " "
    } else {
        ""
    };
    let mut reversed = String::new();
    for (index, place) in whole.char_indices().rev() {
        let shown = digits.clone().next().is_some() || whole[..=index].contains('0');
        reversed.extend(shown.then(|| if place == ',' { ',' } else { digits.next().unwrap_or('0') }));
    }
    if digits.next().is_some() {
        return Ok(format!("{prefix}{sign}{}{suffix}", body.replace(['9', '0'], "#")));
    }
    let blanks = " ".repeat(if padded { whole.len() - reversed.len() } else { 0 });
    let required = if padded { decimals.len() } else { decimals.trim_end_matches('9').len() };
    let fraction = &fraction[..fraction.trim_end_matches('0').len().max(required)];
    let digits = if reversed.is_empty() && fraction.is_empty() {
        "0".into()
    } else {
        String::from_iter(reversed.chars().rev())
    };
    let point = if decimals.is_empty() { "" } else { "." };
    Ok(format!("{prefix}{blanks}{sign}{digits}{point}{fraction}{suffix}"))
}
