//! Text and `bytea`. Positions count characters from 1, and only ASCII letters have a case, as in the C locale.

use std::fmt::Write;
use std::ops::Range;

use base64::prelude::{BASE64_STANDARD, Engine};
use governor::paced;
use sha2::Digest;

use super::function::{Call, Table};
use super::{check_size, count, rows};
use crate::large::check_length;
use crate::text::{parse_escaped, parse_hex};
use crate::value::unpadded;
use crate::{
    Cast, Error, PIECE_BYTES, Result, Text, Type, Value, code, quote_identifier, quote_literal, utf8,
};

pub(super) fn define(table: &mut Table) {
    joining(table);
    measuring(table);
    cutting(table);
    changing(table);
    binary(table);
}

fn joining(table: &mut Table) {
    table.scalar("||(text, text) text", concatenate);
    table.scalar("||(text, anynonarray) text casting", concatenate);
    table.scalar("||(anynonarray, text) text casting", concatenate);
    table.scalar("concat(any...) text lax stable", |arguments, call| {
        Ok(texts(arguments, 0, call)?.concat().into())
    });
    table.scalar("concat_ws(text, any...) text lax stable", |arguments, call| {
        let pieces = texts(arguments, 1, call)?;
        Ok(arguments[0].non_null().map(|separator| pieces.join(separator.text())).into())
    });
    table.scalar("format(text, any...?) text lax stable", |arguments, call| {
        if arguments[0].is_null() { Ok(Value::Null) } else { format(arguments, call).map(Value::from) }
    });
    table.scalar("repeat(text, int4) text", |arguments, _| {
        let (text, times) = (arguments[0].text(), arguments[1].int().max(0) as usize);
        repeat(text, times).map(Value::from)
    });
    table.scalar("lpad(text, int4, text?) text", |arguments, _| {
        pad(arguments).map(|(text, fill)| (fill + text).into())
    });
    table.scalar("rpad(text, int4, text?) text", |arguments, _| {
        pad(arguments).map(|(text, fill)| format!("{text}{fill}").into())
    });
    table.scalar("quote_ident(text) text", |name, _| Ok(quote_identifier(name[0].text()).into()));
    table.scalar("quote_literal(T) text casting | text anyelement", quoted);
    table.scalar("quote_nullable(T) text lax casting | text anyelement", quoted);
}

fn repeat(text: &str, times: usize) -> Result<Text> {
    check_size(times, text.len())?;
    let piece = text.repeat(times.min(PIECE_BYTES.div_ceil(text.len().max(1))));
    let (length, mut repeated) = (times * text.len(), Text::with_capacity(times * text.len()));
    while repeated.len() < length {
        governor::work_on_bytes(piece.len());
        repeated.push_str(&piece[..piece.len().min(length - repeated.len())]);
    }
    Ok(repeated)
}

fn cast_to_text(arguments: &[Value], index: usize, call: &Call) -> Result<Value> {
    Cast::explicit(call.argument(index), Type::TEXT)?.apply(arguments[index].clone(), call.environment)
}

fn concatenate(sides: &[Value], call: &Call) -> Result<Value> {
    let (left, right) = (cast_to_text(sides, 0, call)?, cast_to_text(sides, 1, call)?);
    check_size(1, left.text().len() + right.text().len())?;
    Ok([left.text(), right.text()].concat().into())
}

fn quoted(arguments: &[Value], call: &Call) -> Result<Value> {
    Ok(cast_to_text(arguments, 0, call)?
        .non_null()
        .map_or("NULL".into(), |text| quote_literal(text.text()).into()))
}

/// The arguments from `start` on that are not NULL.
fn texts(arguments: &[Value], start: usize, call: &Call) -> Result<Vec<String>> {
    let present = (start..arguments.len()).filter(|&index| !arguments[index].is_null());
    let separator_bytes: usize = arguments[..start].iter().map(Value::size_bytes).sum();
    check_size(1, arguments.iter().map(|argument| argument.size_bytes() + separator_bytes).sum())?;
    present.map(|index| call.text_of(arguments, index)).collect()
}

/// The text cut to the length asked for, and the filling that brings it up to that.
fn pad(arguments: &[Value]) -> Result<(&str, String)> {
    let (text, length) = (arguments[0].text(), arguments[1].int().max(0) as usize);
    check_size(length, 4)?;
    let fill = arguments.get(2).map_or(" ", Value::text).chars().cycle();
    let fill = paced(fill);
    Ok((characters(text, 0..length), fill.take(length.saturating_sub(text.chars().count())).collect()))
}

/// Appends so many spaces, with checkpoints. A short format can ask for hundreds of megabytes of them.
fn push_spaces(out: &mut Text, count: usize) {
    let spaces = " ".repeat(count.min(PIECE_BYTES));
    for start in (0..count).step_by(PIECE_BYTES) {
        governor::work_on_bytes(spaces.len());
        out.push_str(&spaces[..spaces.len().min(count - start)]);
    }
}

fn format(arguments: &[Value], call: &Call) -> Result<Text> {
    let (mut out, mut rest, mut index) = (Text::new(), arguments[0].text(), 0);
    while let Some((literal, specifier)) = rest.split_once('%') {
        out.push_str(literal);
        let end = specifier.find(|c: char| !c.is_ascii_digit() && !"$-".contains(c));
        let (options, tail) = specifier.split_at(end.unwrap_or(specifier.len()));
        if tail.starts_with('*') {
            return Err(Error::unsupported("a width of format() that is given as an argument"));
        }
        let Some((kind @ ("%" | "s" | "I" | "L"), tail)) = tail.split_at_checked(1) else {
            return Err(Error::invalid_parameter("unrecognized format() type specifier"));
        };
        rest = tail;
        if kind == "%" {
            out.push('%');
            continue;
        }
        let (position, width) = options.split_once('$').unwrap_or(("", options));
        index = position.parse().unwrap_or(index + 1);
        let argument = arguments.get(index).filter(|_| index > 0);
        let is_null =
            argument.ok_or_else(|| Error::invalid_parameter("too few arguments for format()"))?.is_null();
        let text = match (kind, call.text_of(arguments, index)?) {
            ("I", _) if is_null => {
                let message = "null values cannot be formatted as an SQL identifier";
                return Err(Error::new(code::NULL_VALUE_NOT_ALLOWED, message));
            }
            ("I", text) => quote_identifier(&text),
            ("L", _) if is_null => "NULL".into(),
            ("L", text) => quote_literal(&text),
            (_, text) => text,
        };
        let missing =
            width.trim_start_matches('-').parse().unwrap_or(0_usize).saturating_sub(text.chars().count());
        check_length(missing.saturating_add(out.len() + text.len()))?;
        check_size(1, missing)?;
        let (before, after) = if width.starts_with('-') { (0, missing) } else { (missing, 0) };
        push_spaces(&mut out, before);
        out.push_str(&text);
        push_spaces(&mut out, after);
    }
    out.push_str(rest);
    Ok(out)
}

fn measuring(table: &mut Table) {
    table.scalar("length,char_length,character_length(text) int4", |text, _| {
        Ok(count(text[0].text().chars().count()))
    });
    table.scalar("length,char_length,character_length(bpchar) int4", |text, _| {
        Ok(count(unpadded(text[0].text()).chars().count()))
    });
    table.scalar("octet_length(T) int4 | text bpchar", |text, _| Ok(count(text[0].text().len())));
    table.scalar("bit_length(text) int4", |text, _| Ok(count(8 * text[0].text().len())));
    table.scalar("strpos,position(text, text) int4", |arguments, _| {
        let text = arguments[0].text();
        Ok(count(text.find(arguments[1].text()).map_or(0, |start| text[..start].chars().count() + 1)))
    });
    table.scalar("^@,starts_with(text, text) bool", |sides, _| {
        Ok(sides[0].text().starts_with(sides[1].text()).into())
    });
    table.scalar("ascii(text) int4", |text, _| Ok(text[0].text().chars().next().map_or(0, u32::from).into()));
    table.scalar("chr(int4) text", |number, _| match char::from_u32(number[0].int() as u32) {
        _ if number[0].int() < 0 => Err(Error::invalid_parameter("character number must be positive")),
        Some('\0') | None => {
            Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, "requested character not valid for encoding"))
        }
        Some(character) => Ok(character.to_string().into()),
    });
}

fn characters(text: &str, range: Range<usize>) -> &str {
    let offset = |text: &str, index| text.char_indices().nth(index).map_or(text.len(), |(offset, _)| offset);
    let rest = &text[offset(text, range.start)..];
    &rest[..offset(rest, range.len())]
}

/// What `substring` takes. A start before the first position uses up some of the length.
fn window(start: i64, length: Option<i64>) -> Result<Range<usize>> {
    if length.is_some_and(|length| length < 0) {
        return Err(Error::new(code::SUBSTRING_ERROR, "negative substring length not allowed"));
    }
    Ok((start - 1).max(0) as usize..length.map_or(usize::MAX, |length| (start - 1 + length).max(0) as usize))
}

/// How many characters `left` and `right` keep, of how many.
fn kept(arguments: &[Value]) -> (usize, usize) {
    let (length, wanted) = (arguments[0].text().chars().count() as i64, arguments[1].int());
    (if wanted < 0 { length + wanted } else { wanted }.clamp(0, length) as usize, length as usize)
}

fn trimmed(arguments: &[Value]) -> impl Fn(char) -> bool {
    let set = arguments.get(1).map_or(" ", Value::text);
    move |character| {
        governor::work_on_bytes(set.len());
        set.contains(character)
    }
}

fn cutting(table: &mut Table) {
    table.scalar("substr,substring(text, int4, int4?) text", |arguments, _| {
        Ok(characters(arguments[0].text(), window(arguments[1].int(), arguments.get(2).map(Value::int))?)
            .into())
    });
    table.scalar("left(text, int4) text", |arguments, _| {
        Ok(characters(arguments[0].text(), 0..kept(arguments).0).into())
    });
    table.scalar("right(text, int4) text", |arguments, _| {
        // PostgreSQL 15 overflows here.
        if arguments[1].int() == i64::from(i32::MIN) {
            return Err(Error::unsupported("right() of the lowest integer"));
        }
        let (kept, length) = kept(arguments);
        Ok(characters(arguments[0].text(), length - kept..length).into())
    });
    table.scalar("btrim(text, text?) text", |all, _| Ok(all[0].text().trim_matches(trimmed(all)).into()));
    table.scalar("ltrim(text, text?) text", |all, _| {
        Ok(all[0].text().trim_start_matches(trimmed(all)).into())
    });
    table.scalar("rtrim(text, text?) text", |all, _| Ok(all[0].text().trim_end_matches(trimmed(all)).into()));
    table.scalar("split_part(text, text, int4) text", |arguments, _| {
        let parts = split(&arguments[..2]);
        let index = match arguments[2].int() {
            0 => return Err(Error::invalid_parameter("field position must not be zero")),
            from_end @ ..0 => parts.len() as i64 + from_end,
            position => position - 1,
        };
        Ok(parts.get(index as usize).cloned().unwrap_or("".into()))
    });
    table.scalar("string_to_array(text, text, text?) _text lax", |all, _| {
        Ok(all[0].non_null().map(|_| split(all)).into())
    });
    table.set("string_to_table(text, text, text?) text lax", |arguments, _| rows(split(arguments)));
}

/// Splits at a delimiter, or into characters if that is NULL. A third argument is the spelling of NULL.
fn split(arguments: &[Value]) -> Vec<Value> {
    let parts: Vec<_> =
        match (arguments[0].non_null().map_or("", Value::text), arguments[1].non_null().map(Value::text)) {
            ("", _) => Vec::new(),
            (text, None) => paced(text.split_inclusive(|_| true)).collect(),
            // To prepare the search takes as long as the delimiter is.
            (text, Some(delimiter)) if delimiter.is_empty() || delimiter.len() > text.len() => vec![text],
            (text, Some(delimiter)) => paced(text.split(delimiter)).collect(),
        };
    let parts = paced(parts).map(Value::from);
    parts.map(|part| if arguments.get(2) == Some(&part) { Value::Null } else { part }).collect()
}

fn changing(table: &mut Table) {
    table.scalar("lower(text) text collated", |text, call| {
        Ok(call.collation().letters().lower(text[0].text()).into())
    });
    table.scalar("upper(text) text collated", |text, call| {
        Ok(call.collation().letters().upper(text[0].text()).into())
    });
    table.scalar("initcap(text) text collated", |text, call| {
        Ok(call.collation().letters().capitalize(text[0].text())?.into())
    });
    table.scalar("reverse(text) text", |text, _| Ok(text[0].text().chars().rev().collect::<String>().into()));
    table.scalar("replace(text, text, text) text", |arguments, _| {
        match [0, 1, 2].map(|index| arguments[index].text()) {
            [text, "", _] => Ok(text.into()),
            [text, from, to] => {
                check_size(text.matches(from).count(), to.len()).map(|()| text.replace(from, to).into())
            }
        }
    });
    table.scalar("translate(text, text, text) text", |arguments, _| {
        let [text, from, to] = [0, 1, 2].map(|index| arguments[index].text());
        let mut changes = std::collections::BTreeMap::new();
        for (old, new) in paced(from.chars()).zip(to.chars().map(Some).chain(std::iter::repeat(None))) {
            changes.entry(old).or_insert(new);
        }
        let translate = |old| changes.get(&old).copied().unwrap_or(Some(old));
        Ok(paced(text.chars()).filter_map(translate).collect::<String>().into())
    });
    table.scalar("overlay(text, text, int4, int4?) text", |arguments, _| {
        let (text, new, start) = (arguments[0].text(), arguments[1].text(), arguments[2].int());
        let length = arguments.get(3).map_or(new.chars().count() as i64, Value::int);
        let (before, after) = (window(1, Some(start - 1))?, window(start + length, None)?);
        if start + length > i64::from(i32::MAX) {
            return Err(Error::out_of_range("integer"));
        }
        Ok([characters(text, before), new, characters(text, after)].concat().into())
    });
}

fn check_encoding(name: &Value) -> Result<()> {
    match name.text().to_ascii_lowercase().as_str() {
        "utf8" | "utf-8" | "unicode" => Ok(()),
        _ => Err(Error::unsupported(format_args!("encoding \"{}\"", name.text()))),
    }
}

fn binary(table: &mut Table) {
    table.scalar("||(bytea, bytea) bytea", |sides, _| {
        check_size(1, sides[0].bytes().len() + sides[1].bytes().len())?;
        Ok([sides[0].bytes(), sides[1].bytes()].concat().into())
    });
    table.scalar("length,octet_length(bytea) int4", |bytes, _| Ok(count(bytes[0].bytes().len())));
    table.scalar("substr,substring(bytea, int4, int4?) bytea", |arguments, _| {
        let range = window(arguments[1].int(), arguments.get(2).map(Value::int))?;
        Ok(Value::Bytes(arguments[0].bytes().iter().copied().skip(range.start).take(range.len()).collect()))
    });
    table.scalar("get_byte(bytea, int4) int4", |arguments, _| {
        let byte = arguments[0].bytes().get(arguments[1].int() as usize);
        byte.map(|&byte| Value::Int(byte.into()))
            .ok_or_else(|| Error::new(code::ARRAY_SUBSCRIPT_ERROR, "index out of valid range"))
    });
    table.scalar("float4send(float4) bytea", sent);
    table.scalar("float8send(float8) bytea", sent);
    table.scalar("int2send(int2) bytea", sent);
    table.scalar("int4send(int4) bytea", sent);
    table.scalar("int8send(int8) bytea", sent);
    table.scalar("uuid_send(uuid) bytea", sent);
    table.scalar("convert_to(text, name) bytea", |all, _| {
        check_encoding(&all[1]).map(|()| all[0].text().as_bytes().into())
    });
    table.scalar("convert_from(bytea, name) text", |all, _| {
        check_encoding(&all[1]).and(utf8(all[0].bytes())).map(Value::from)
    });
    table.scalar("encode(bytea, text) text", |all, _| encode(all[0].bytes(), all[1].text()).map(Value::from));
    table.scalar("decode(text, text) bytea", |all, _| decode(all[0].text(), all[1].text()).map(Value::from));
    table.scalar("md5(text) text", |text, _| Ok(hex::encode(md5::Md5::digest(text[0].text())).into()));
    table.scalar("md5(bytea) text", |bytes, _| Ok(hex::encode(md5::Md5::digest(bytes[0].bytes())).into()));
    table.scalar("sha256(bytea) bytea", |bytes, _| Ok(sha2::Sha256::digest(bytes[0].bytes())[..].into()));
    table.scalar("sha224(bytea) bytea", |bytes, _| Ok(sha2::Sha224::digest(bytes[0].bytes())[..].into()));
    table.scalar("sha384(bytea) bytea", |bytes, _| Ok(sha2::Sha384::digest(bytes[0].bytes())[..].into()));
    table.scalar("sha512(bytea) bytea", |bytes, _| Ok(sha2::Sha512::digest(bytes[0].bytes())[..].into()));
}

/// A value in the binary format of the wire.
fn sent(value: &[Value], call: &Call) -> Result<Value> {
    let mut bytes = Vec::new();
    crate::write_binary(&value[0], call.argument(0), call.environment, &mut bytes).map(|()| bytes.into())
}

fn unknown_encoding(name: &str) -> Error {
    Error::invalid_parameter(format!("unrecognized encoding: \"{name}\""))
}

fn encode(bytes: &[u8], encoding: &str) -> Result<String> {
    const LINE_BYTES: usize = 57;
    let mut text = String::new();
    match encoding.to_ascii_lowercase().as_str() {
        "hex" => text = hex::encode(bytes),
        "base64" => bytes.chunks(LINE_BYTES).for_each(|line| {
            BASE64_STANDARD.encode_string(line, &mut text);
            text.extend((line.len() == LINE_BYTES).then_some('\n'));
        }),
        "escape" => bytes.iter().for_each(|&byte| match byte {
            b'\\' => text += "\\\\",
            0 | 0x80.. => drop(write!(text, "\\{byte:03o}")),
            _ => text.push(byte.into()),
        }),
        _ => return Err(unknown_encoding(encoding)),
    }
    Ok(text)
}

fn decode(text: &str, encoding: &str) -> Result<Vec<u8>> {
    match encoding.to_ascii_lowercase().as_str() {
        "hex" => parse_hex(text),
        "base64" => BASE64_STANDARD
            .decode(text.split_ascii_whitespace().collect::<String>())
            .map_err(|error| Error::invalid_parameter(format!("invalid base64 data: {error}"))),
        "escape" => parse_escaped(text),
        _ => Err(unknown_encoding(encoding)),
    }
}
