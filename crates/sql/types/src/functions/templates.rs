//! `to_char`, `to_date` and `to_timestamp`. A pattern that PostgreSQL knows and we do not is refused.

mod read;

use self::read::Reading;
use super::function::{Call, Table};
use super::time::date_field;
use crate::calendar::{self, Civil, DAY, HOUR, MINUTE, MONTHS, SECOND, WEEKDAYS, split};
use crate::{Error, Numeric, Result, TimeZone, Type, Value};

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
    table.scalar("to_date(text, text) date stable", |all, _| {
        let reading = Reading::of(all[0].text(), all[1].text())?;
        let ((date, _), _) = (reading.date_and_time()?, reading.offset()?);
        calendar::checked_date(date).map(Value::Int)
    });
    table.scalar("to_timestamp(text, text) timestamptz stable", |all, call| {
        let reading = Reading::of(all[0].text(), all[1].text())?;
        let (date, time) = reading.date_and_time()?;
        let local = calendar::timestamp(date, time)?;
        match reading.offset()? {
            Some(offset) => calendar::timestamp(0, local - offset),
            None => calendar::from_local(local, &call.zone()),
        }
        .map(Value::Int)
    });
}

/// Longer patterns come before their prefixes.
const PATTERNS: &str = "A.D. A.M. B.C. P.M. AD AM BC CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 FX HH24 HH12 HH IDDD ID IW \
    IYYY IYY IY I J MI MM MONTH MON MS OF PM Q RM SSSSS SSSS SS SP TM TZH TZM TZ US WW W Y,YYY YYYY YYY YY Y";

enum Piece<'a> {
    Literal { character: char, is_quoted: bool },
    Field(Field<'a>),
}

struct Field<'a> {
    /// One of [`PATTERNS`].
    pattern: &'static str,
    /// The same, in the case in which it was written.
    written: &'a str,
    /// False after the prefix `FM`.
    padded: bool,
    /// The suffix `TH` or `th`.
    ordinal: Option<&'a str>,
}

/// Takes a pattern off the start of a template, if it is there in upper case, in lower case or as a capitalized name.
fn take_pattern<'a>(template: &mut &'a str, pattern: &str) -> Option<&'a str> {
    let (written, rest) = template.split_at_checked(pattern.len())?;
    let has_one_case = written == pattern || !written.contains(char::is_uppercase);
    let is_spelled_so = written.eq_ignore_ascii_case(pattern)
        && (has_one_case || ["Month", "Mon", "Day", "Dy"].contains(&written));
    is_spelled_so.then(|| {
        *template = rest;
        written
    })
}

fn pieces(mut template: &str) -> impl Iterator<Item = Piece<'_>> {
    let mut is_quoted = false;
    std::iter::from_fn(move || {
        loop {
            governor::work(16);
            if !is_quoted {
                let padded = take_pattern(&mut template, "FM").is_none();
                let take = |pattern| Some((pattern, take_pattern(&mut template, pattern)?));
                if let Some((pattern, written)) = PATTERNS.split(' ').find_map(take) {
                    let ordinal = take_pattern(&mut template, "TH");
                    return Some(Piece::Field(Field { pattern, written, padded, ordinal }));
                }
            }
            let escaped =
                template.strip_prefix('\\').filter(|rest| rest.starts_with(|next| is_quoted || next == '"'));
            let mut characters = escaped.unwrap_or(template).chars();
            let character = characters.next()?;
            template = characters.as_str();
            if character != '"' || escaped.is_some() {
                return Some(Piece::Literal { character, is_quoted });
            }
            is_quoted = !is_quoted;
        }
    })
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
    let mut out = String::new();
    for piece in pieces(arguments[1].text()) {
        match piece {
            Piece::Literal { character, .. } => out.push(character),
            Piece::Field(Field { pattern, padded, ordinal, .. })
                if let Some((number, width)) = moment.number(pattern) =>
            {
                let is_fraction = matches!(pattern, "MS" | "US") || pattern.starts_with("FF");
                let has_room_for_sign = number < 0 && pattern != "DD" && !is_fraction;
                let width = if padded || is_fraction { width + usize::from(has_room_for_sign) } else { 0 };
                out += &format!("{number:0width$}");
                out.extend(ordinal.map(|written| cased(ordinal_suffix(number), written)));
            }
            Piece::Field(Field { pattern, written, padded, .. }) => {
                let (word, width) = moment.word(pattern, padded).ok_or_else(|| refused(written))?;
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
            _ => return None,
        })
    }

    fn word(&self, pattern: &str, padded: bool) -> Option<(String, usize)> {
        let dotted = |word: &str| if pattern.contains('.') { word.into() } else { word.replace('.', "") };
        let month = || self.date.map(|_| MONTHS[self.civil.month as usize - 1]);
        let day = || self.date.map(|date| WEEKDAYS[calendar::weekday(date) as usize]);
        let mut offset = String::new();
        calendar::push_offset(&mut offset, self.offset / MINUTE * MINUTE, false);
        Some(match pattern {
            "AM" | "PM" | "A.M." | "P.M." => {
                (dotted(if self.time % DAY < 12 * HOUR { "A.M." } else { "P.M." }), 0)
            }
            // An interval has none of the rest.
            _ if self.date.is_none() => return None,
            "AD" | "BC" | "A.D." | "B.C." => (dotted(if self.civil.year > 0 { "A.D." } else { "B.C." }), 0),
            "MONTH" => (month()?.into(), 9),
            "MON" => (month()?[..3].into(), 0),
            "DAY" => (day()?.into(), 9),
            "DY" => (day()?[..3].into(), 0),
            "TZ" => (self.zone_name.clone(), 0),
            "TZH" => (offset[..3].into(), 0),
            "TZM" => (format!("{:02}", self.offset.abs() % HOUR / MINUTE), 0),
            "OF" if !padded && offset[1..].starts_with('0') => {
                (format!("{}{}", &offset[..1], &offset[2..]), 0)
            }
            "OF" => (offset, 0),
            _ => return None,
        })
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
    let (mut reversed, first_zero) = (String::new(), whole.find('0'));
    for (index, place) in whole.char_indices().rev() {
        let shown = digits.clone().next().is_some() || first_zero.is_some_and(|zero| zero <= index);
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
