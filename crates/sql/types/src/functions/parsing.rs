//! Functions that read a small language from a string.

use super::function::Table;
use crate::{Error, Numeric, Result, Type, Value, code};

pub(super) fn define(table: &mut Table) {
    table.scalar("parse_ident(text, bool?) _text", |all, _| {
        let invalid =
            || Error::invalid_parameter(format!("string is not a valid identifier: \"{}\"", all[0].text()));
        let (names, rest) = qualified_name(all[0].text()).ok_or_else(invalid)?;
        let is_strict = all.get(1).is_none_or(Value::bool);
        if is_strict && !rest.is_empty() { Err(invalid()) } else { Ok(names.into_iter().collect()) }
    });
    table.scalar("pg_size_bytes(text) int8", |size, _| size_bytes(size[0].text()));
    table.scalar("unistr(text) text", |text, _| unescape(text[0].text()).map(Value::from));
}

/// The parts of the name with which `text` starts, and what follows it.
fn qualified_name(mut text: &str) -> Option<(Vec<String>, &str)> {
    let is_letter =
        |character: char| character.is_ascii_alphabetic() || character == '_' || !character.is_ascii();
    let mut names = Vec::new();
    loop {
        governor::work(1);
        text = text.trim_ascii_start();
        let mut name = String::new();
        if text.starts_with(is_letter) {
            let length = text.find(|it: char| !is_letter(it) && !it.is_ascii_digit() && it != '$');
            let (word, rest) = text.split_at(length.unwrap_or(text.len()));
            (name, text) = (word.to_ascii_lowercase(), rest);
        } else {
            // A doubled quote ends one piece and starts the next.
            while let Some(quoted) = text.strip_prefix('"') {
                let (piece, rest) = quoted.split_once('"')?;
                name += piece;
                name.extend(rest.starts_with('"').then_some('"'));
                text = rest;
            }
        }
        names.push(Some(name).filter(|name| !name.is_empty())?);
        text = text.trim_ascii_start();
        let Some(rest) = text.strip_prefix('.') else { return Some((names, text)) };
        text = rest;
    }
}

fn size_bytes(text: &str) -> Result<Value> {
    let invalid = || Error::invalid_parameter(format!("invalid size: \"{text}\""));
    let number = text.trim_ascii().trim_end_matches(|character: char| character.is_ascii_alphabetic());
    let unit = text.trim_ascii()[number.len()..].to_ascii_lowercase();
    let power = ["bytes", "kb", "mb", "gb", "tb", "pb"].iter().position(|known| *known == unit);
    let power = power.or(unit.is_empty().then_some(0)).ok_or_else(invalid)?;
    let number = match number.parse::<Numeric>() {
        Err(error) if error.code == code::NUMERIC_VALUE_OUT_OF_RANGE => return Err(error),
        number => number.ok().filter(Numeric::is_finite).ok_or_else(invalid)?,
    };
    crate::value::integer(number.multiply(&Numeric::from(1_i64 << (10 * power)))?.to_integer(), Type::INT8)
}

/// Replaces `\XXXX`, `\+XXXXXX`, `\uXXXX` and `\UXXXXXXXX` by their characters.
fn unescape(mut text: &str) -> Result<String> {
    let (mut units, syntax) =
        (Vec::<u16>::new(), |message: &str| Error::new(code::SYNTAX_ERROR, message.to_owned()));
    while let Some((plain, escape)) = text.split_once('\\') {
        governor::work(1);
        units.extend(plain.encode_utf16());
        if let Some(rest) = escape.strip_prefix('\\') {
            units.push(b'\\'.into());
            text = rest;
            continue;
        }
        let (skipped, digits) = match escape.bytes().next() {
            Some(b'u') => (1, 4),
            Some(b'+') => (1, 6),
            Some(b'U') => (1, 8),
            _ => (0, 4),
        };
        let number =
            escape.get(skipped..skipped + digits).filter(|it| it.bytes().all(|it| it.is_ascii_hexdigit()));
        let number = number.and_then(|it| u32::from_str_radix(it, 16).ok());
        match number.ok_or_else(|| syntax("invalid Unicode escape"))? {
            unit @ 1..=0xffff => units.push(unit as u16),
            number => {
                let invalid =
                    || Error::invalid_parameter(format!("invalid Unicode code point: {number:04X}"));
                let character = char::from_u32(number).filter(|_| number > 0).ok_or_else(invalid)?;
                units.extend(character.encode_utf16(&mut [0; 2]).iter());
            }
        }
        text = &escape[skipped + digits..];
    }
    units.extend(text.encode_utf16());
    String::from_utf16(&units).map_err(|_| syntax("invalid Unicode surrogate pair"))
}
