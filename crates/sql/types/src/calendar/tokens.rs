//! Cuts the text of a date, a time or an interval into tokens.
//!
//! What a `-` or a `.` means depends on where one token ends and the next begins, so the cuts have to
//! fall where PostgreSQL's do: `1993-08-14` is one date, but `-1993-08-14` is one offset from UTC.

use crate::{Error, code};

/// PostgreSQL reads no more than this many tokens, and so neither the work nor the memory grows with the text.
const MOST_TOKENS: usize = 25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Token<'a> {
    /// Digits, with at most one decimal point: `19990108`, `.5`.
    Number(&'a str),
    /// Digits and colons: `04:05:06.789`.
    Clock(&'a str),
    /// Parts joined by punctuation: `1999-01-08`, `jan/8/99`, `europe/oslo`.
    Compound(&'a str),
    /// A sign, and what follows it: `-08:00`, `+ 3`.
    Signed {
        is_negative: bool,
        digits: &'a str,
    },
    Word(&'a str),
}

/// Why the text was refused.
pub(crate) enum Fault {
    Syntax,
    Range,
    Displacement,
    Other(Error),
}

impl Fault {
    pub fn error(self, type_name: &str, input: &str) -> Error {
        let (code, problem) = match self {
            Fault::Syntax => {
                (code::INVALID_DATETIME_FORMAT, format!("invalid input syntax for type {type_name}"))
            }
            Fault::Range if type_name == "interval" => {
                (code::INTERVAL_FIELD_OVERFLOW, "interval field value out of range".into())
            }
            Fault::Range => (code::DATETIME_FIELD_OVERFLOW, "date/time field value out of range".into()),
            Fault::Displacement => {
                (code::INVALID_TIME_ZONE_DISPLACEMENT_VALUE, "time zone displacement out of range".into())
            }
            Fault::Other(error) => return error,
        };
        Error::new(code, format!("{problem}: \"{input}\""))
    }
}

/// The text must be in lower case. Digits or a `+` after a word continue it, as in the zone `utc+8`,
/// unless `is_keyword` knows the word, as in `t0405`.
pub(crate) fn tokens(mut text: &str, is_keyword: impl Fn(&str) -> bool) -> Result<Vec<Token<'_>>, Fault> {
    let mut tokens = Vec::new();
    while let Some(first) = text.bytes().next() {
        let (token, rest) = match first {
            b'0'..=b'9' => starting_with_digit(text),
            b'.' => {
                let (number, rest) = text.split_at(end_of_run(text, 1, u8::is_ascii_digit, b""));
                (Token::Number(number), rest)
            }
            b'a'..=b'z' => starting_with_letter(text, &is_keyword),
            b'+' | b'-' => {
                let unsigned = text[1..].trim_ascii_start();
                if !unsigned.starts_with(|next: char| next.is_ascii_digit()) {
                    return Err(Fault::Syntax);
                }
                let (digits, rest) = unsigned.split_at(end_of_run(unsigned, 0, u8::is_ascii_digit, b":.-"));
                (Token::Signed { is_negative: first == b'-', digits }, rest)
            }
            _ if first.is_ascii_whitespace() || first.is_ascii_punctuation() => {
                text = &text[1..];
                continue;
            }
            _ => return Err(Fault::Syntax),
        };
        if tokens.len() == MOST_TOKENS {
            return Err(Fault::Syntax);
        }
        tokens.push(token);
        text = rest;
    }
    Ok(tokens)
}

/// Where the bytes from `start` stop being of a `kind` or among `others`.
fn end_of_run(text: &str, start: usize, kind: fn(&u8) -> bool, others: &[u8]) -> usize {
    start + text.as_bytes()[start..].iter().take_while(|byte| kind(byte) || others.contains(byte)).count()
}

fn starting_with_digit<'a>(text: &'a str) -> (Token<'a>, &'a str) {
    let digits = end_of_run(text, 0, u8::is_ascii_digit, b"");
    let (kind, end): (fn(&'a str) -> Token<'a>, _) = match text.as_bytes()[digits..] {
        [b':', ..] => (Token::Clock, end_of_run(text, digits, u8::is_ascii_digit, b":.")),
        [joint @ (b'-' | b'/' | b'.'), b'0'..=b'9', ..] => {
            let second_part = end_of_run(text, digits + 1, u8::is_ascii_digit, b"");
            let end = end_of_run(text, digits, u8::is_ascii_digit, &[joint]);
            (if joint == b'.' && end == second_part { Token::Number } else { Token::Compound }, end)
        }
        [joint @ (b'-' | b'/' | b'.'), ..] => {
            (Token::Compound, end_of_run(text, digits, u8::is_ascii_alphanumeric, &[joint]))
        }
        _ => (Token::Number, digits),
    };
    (kind(&text[..end]), &text[end..])
}

fn starting_with_letter(text: &str, is_keyword: impl Fn(&str) -> bool) -> (Token<'_>, &str) {
    let (word, rest) = text.split_at(end_of_run(text, 0, u8::is_ascii_alphabetic, b""));
    let continues = match rest.bytes().next() {
        Some(b'-' | b'/' | b'.') => true,
        Some(b'+' | b'0'..=b'9') => !is_keyword(word),
        _ => false,
    };
    if !continues {
        return (Token::Word(word), rest);
    }
    let (compound, rest) = text.split_at(end_of_run(text, 0, u8::is_ascii_alphanumeric, b"+-/_.:"));
    (Token::Compound(compound), rest)
}

/// A whole number without a sign.
pub(crate) fn number<T: std::str::FromStr>(digits: &str) -> Result<T, Fault> {
    if digits.is_empty() || !digits.bytes().all(|digit| digit.is_ascii_digit()) {
        return Err(Fault::Syntax);
    }
    digits.parse().map_err(|_| Fault::Range)
}

/// The digits after a decimal point, of which there may be none.
pub(crate) fn fraction(digits: &str) -> Result<f64, Fault> {
    let are_digits = digits.bytes().all(|digit| digit.is_ascii_digit());
    format!("0.{digits}").parse().ok().filter(|_| are_digits).ok_or(Fault::Syntax)
}

/// The digits after a second's decimal point, in microseconds.
pub(crate) fn fraction_micros(digits: &str) -> Result<i64, Fault> {
    Ok((fraction(digits)? * 1e6).round_ties_even() as i64)
}

/// A reading of a clock, whose hours are not yet checked, since an interval may have any number.
pub(crate) struct Clock {
    pub hours: i64,
    /// The minutes and seconds.
    pub micros: i64,
}

impl Clock {
    /// `h:m`, `h:m:s`, `h:m:s.f` or `m:s.f`.
    pub fn parse(text: &str) -> Result<Clock, Fault> {
        let (whole, decimals) =
            text.split_once('.').map_or((text, None), |(whole, rest)| (whole, Some(rest)));
        let parts = whole.split(':').map(|part| if part.is_empty() { Ok(0) } else { number(part) });
        let micros = decimals.map_or(Ok(0), fraction_micros)?;
        match (&parts.collect::<Result<Vec<i64>, _>>()?[..], decimals) {
            (&[hours, minutes], None) => Clock::new(hours, minutes, 0, 0),
            (&[minutes, seconds], Some(_)) => Clock::new(0, minutes, seconds, micros),
            (&[hours, minutes, seconds], _) => Clock::new(hours, minutes, seconds, micros),
            _ => Err(Fault::Syntax),
        }
    }

    /// A 60th second is allowed, because leap seconds are written so.
    pub fn new(hours: i64, minutes: i64, seconds: i64, micros: i64) -> Result<Clock, Fault> {
        if minutes > 59 || seconds > 60 {
            return Err(Fault::Range);
        }
        Ok(Clock { hours, micros: minutes * super::MINUTE + seconds * super::SECOND + micros })
    }
}
