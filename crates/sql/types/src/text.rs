//! Each type's text format.

mod array_literal;

use std::io::Write;
use std::num::IntErrorKind;
use std::sync::Arc;

use crate::large::{OFFLOADED_BYTES, offload, write_quoted};
use crate::network::Inet;
use crate::value::integer;
use crate::{
    Category, Environment, Error, Field, Json, Numeric, PIECE_BYTES, Result, Type, Value, array, calendar,
    code,
};

const MAX_NAME_BYTES: usize = 63;

/// Checks bytes from outside. Text never holds a zero byte, and keys rely on that.
pub fn utf8(bytes: &[u8]) -> Result<&str> {
    let bad = match std::str::from_utf8(bytes) {
        Ok(text) if !bytes.contains(&0) => return Ok(text),
        Ok(_) => 0,
        Err(error) => bytes[error.valid_up_to()],
    };
    let message = format!("invalid byte sequence for encoding \"UTF8\": 0x{bad:02x}");
    Err(Error::new(code::CHARACTER_NOT_IN_REPERTOIRE, message))
}

pub(crate) fn truncate_name(name: &str) -> &str {
    &name[..name.floor_char_boundary(MAX_NAME_BYTES)]
}

pub fn parse_text(ty: Type, input: &str, environment: &dyn Environment) -> Result<Value> {
    if input.len() >= OFFLOADED_BYTES && ty.category() != Category::String {
        governor::reserve(input.len());
        let input: Arc<str> = input.into();
        return offload(input.len(), environment, move |environment| {
            parse_text_here(ty, &input, environment)
        });
    }
    governor::work_on_bytes(input.len());
    parse_text_here(ty, input, environment)
}

fn parse_text_here(ty: Type, input: &str, environment: &dyn Environment) -> Result<Value> {
    Ok(match ty {
        Type::INT2 | Type::INT4 | Type::INT8 => parse_integer(ty, input)?,
        Type::XID | Type::XID8 => parse_transaction_id(ty, input)?,
        Type::TEXT | Type::VARCHAR | Type::UNKNOWN | Type::VOID => input.into(),
        Type::BPCHAR => Value::Char(input.into()),
        Type::CITEXT => parse_caseless(input, environment)?,
        Type::TSVECTOR => Value::of_vector(&search::Vector::parse(input)?)?,
        Type::TSQUERY => Value::of_query(&search::Query::parse(input, search::Dialect::Strict, None)?)?,
        Type::NAME => truncate_name(input).into(),
        Type::CHAR => crate::letter::parse(input),
        Type::BOOL => parse_bool(input).ok_or_else(|| Error::invalid_input(ty, input))?.into(),
        Type::NUMERIC => Value::Numeric(input.parse()?),
        Type::FLOAT4 | Type::FLOAT8 => parse_float(ty, input)?.into(),
        Type::DATE | Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ => {
            calendar::parse(ty, input, environment)?.into()
        }
        Type::INTERVAL => Value::Interval(input.parse()?),
        Type::BIT | Type::VARBIT => crate::bits::parse(input)?,
        Type::BYTEA => match input.strip_prefix("\\x") {
            Some(digits) => parse_hex(digits)?.into(),
            None => parse_escaped(input)?.into(),
        },
        Type::UUID => parse_uuid(input).ok_or_else(|| Error::invalid_input(ty, input))?.into(),
        Type::ACLITEM => crate::AccessItem::parse(input, environment)?.to_string().into(),
        Type::PG_LSN => input.parse::<crate::Lsn>()?.into(),
        Type::INET => Inet::parse(input).ok_or_else(|| Error::invalid_input(ty, input))?.into(),
        Type::CIDR => Inet::parse_network(input).ok_or_else(|| Error::invalid_input(ty, input))?.into(),
        Type::JSON => crate::json::check_written(input).map(|()| input.into())?,
        Type::JSONB => input.parse::<Json>()?.into(),
        Type::HSTORE => crate::hstore::canonical(input)?.into(),
        Type::JSONPATH => input.parse::<crate::json_path::JsonPath>()?.to_string().into(),
        Type::OID => match parse_integer(ty, input)?.int() {
            oid @ -0x8000_0000..=0xffff_ffff => (oid as u32).into(),
            _ => return Err(input_out_of_range(ty, input)),
        },
        _ if ty.is_object_name() => match input {
            "-" => 0.into(),
            _ => input.parse().or_else(|_| environment.object_oid(ty, input))?.into(),
        },
        _ if ty.subtype().is_some() => crate::range::parse(ty, input, environment)?,
        _ if ty.enumeration_id().is_some() => parse_label(ty, input, environment)?,
        _ if ty.composite_id().is_some() => crate::composite::parse(ty, input, environment)?,
        _ => match ty.element() {
            Some(element) if array::is_vector(ty) => input
                .split_ascii_whitespace()
                .map(|word| parse_text(element, word, environment))
                .collect::<Result<_>>()?,
            Some(element) => array_literal::parse(input, element, environment)?,
            None => return Err(Error::unsupported(format_args!("input of type {ty}"))),
        },
    })
}

/// Values are compared without their database at hand, and so by Unicode's cases.
fn parse_caseless(input: &str, environment: &dyn Environment) -> Result<Value> {
    let letters = crate::text_search::alphabet(environment)?;
    if letters != crate::collation::Letters::Unicode && letters.lower(input) != crate::value::folded(input) {
        return Err(Error::unsupported(
            "a citext with a capital that the database's locale has its own rule for",
        ));
    }
    Ok(Value::Caseless(input.into()))
}

fn input_out_of_range(ty: Type, input: &str) -> Error {
    Error::new(code::NUMERIC_VALUE_OUT_OF_RANGE, format!("value \"{input}\" is out of range for type {ty}"))
}

/// PostgreSQL reads `010` as octal, and wraps what is negative or too large.
fn parse_transaction_id(ty: Type, input: &str) -> Result<Value> {
    let id = parse_integer(ty, input)?;
    let largest = if ty == Type::XID { u32::MAX.into() } else { i64::MAX };
    let is_octal = id.int() > 7 && input.trim_start().trim_start_matches('+').starts_with('0');
    if is_octal || !(0..=largest).contains(&id.int()) {
        return Err(Error::unsupported("a transaction id that is negative, too large or in octal"));
    }
    Ok(id)
}

fn parse_integer(ty: Type, input: &str) -> Result<Value> {
    match input.trim_ascii().parse::<i64>() {
        Err(error) if matches!(error.kind(), IntErrorKind::Empty | IntErrorKind::InvalidDigit) => {
            Err(Error::invalid_input(ty, input))
        }
        parsed => integer(parsed.ok(), ty).map_err(|_| input_out_of_range(ty, input)),
    }
}

fn parse_bool(input: &str) -> Option<bool> {
    match input.trim_ascii().to_ascii_lowercase().as_str() {
        "t" | "tr" | "tru" | "true" | "y" | "ye" | "yes" | "on" | "1" => Some(true),
        "f" | "fa" | "fal" | "fals" | "false" | "n" | "no" | "of" | "off" | "0" => Some(false),
        _ => None,
    }
}

fn parse_float(ty: Type, input: &str) -> Result<f64> {
    let text = input.trim_ascii();
    let parsed = if ty == Type::FLOAT4 { text.parse::<f32>().map(f64::from) } else { text.parse() };
    let value = parsed.map_err(|_| Error::invalid_input(ty, input))?;
    let nonzero_digits =
        || text.bytes().take_while(|byte| !b"eE".contains(byte)).any(|byte| matches!(byte, b'1'..=b'9'));
    if (value == 0.0 || value.is_infinite()) && nonzero_digits() {
        return Err(Error::new(
            code::NUMERIC_VALUE_OUT_OF_RANGE,
            format!("\"{input}\" is out of range for type {ty}"),
        ));
    }
    Ok(value)
}

pub(crate) fn parse_hex(digits: &str) -> Result<Vec<u8>> {
    if digits.split_ascii_whitespace().any(|run| run.len() % 2 == 1) {
        return Err(Error::invalid_parameter("invalid hexadecimal data: odd number of digits"));
    }
    let digits: String = digits.split_ascii_whitespace().collect();
    hex::decode(digits)
        .map_err(|error| Error::invalid_parameter(format!("invalid hexadecimal data: {error}")))
}

pub(crate) fn parse_escaped(input: &str) -> Result<Vec<u8>> {
    let (mut bytes, mut rest) = (Vec::new(), input.as_bytes());
    loop {
        let (byte, length) = match *rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', ..] => {
                ((high & 7) << 6 | (middle & 7) << 3 | low & 7, 4)
            }
            [b'\\', ..] => {
                return Err(Error::new(
                    code::INVALID_TEXT_REPRESENTATION,
                    "invalid input syntax for type bytea",
                ));
            }
            [byte, ..] => (byte, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
}

fn parse_uuid(input: &str) -> Option<Vec<u8>> {
    let groups = input.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).unwrap_or(input).split('-');
    let well_grouped = groups.clone().all(|group| !group.is_empty() && group.len() % 4 == 0);
    hex::decode(groups.collect::<String>()).ok().filter(|bytes| well_grouped && bytes.len() == 16)
}

pub(crate) fn missing_type(ty: Type) -> Error {
    Error::new(code::UNDEFINED_OBJECT, format!("type with OID {} does not exist", ty.oid()))
}

fn parse_label(ty: Type, input: &str, environment: &dyn Environment) -> Result<Value> {
    let enumeration = environment.enumeration(ty).ok_or_else(|| missing_type(ty))?;
    let found = enumeration.labels.iter().find(|(_, label)| label == input);
    if found.is_some_and(|&(rank, _)| environment.is_uncommitted_label(ty, rank)) {
        let message = format!("unsafe use of new value \"{input}\" of enum type {}", enumeration.name);
        return Err(Error::new(code::UNSAFE_NEW_ENUM_VALUE_USAGE, message)
            .with_hint("Commit the new label before using it."));
    }
    found.map(|&(rank, _)| rank.into()).ok_or_else(|| {
        let message = format!("invalid input value for enum {}: \"{input}\"", enumeration.name);
        Error::new(code::INVALID_TEXT_REPRESENTATION, message)
    })
}

pub fn to_text(value: &Value, ty: Type, environment: &dyn Environment) -> Result<String> {
    let mut text = Vec::new();
    write_text(value, ty, environment, &mut text)?;
    Ok(String::from_utf8(text).expect("text formats are UTF-8"))
}

/// Appends the value's text. NULL has none.
pub fn write_text(value: &Value, ty: Type, environment: &dyn Environment, out: &mut Vec<u8>) -> Result<()> {
    governor::reserve(value.string_bytes());
    match value {
        Value::Null => {}
        Value::Int(number) if ty.is_integer() => {
            out.extend_from_slice(itoa::Buffer::new().format(*number).as_bytes())
        }
        Value::Int(number) => display(out, counted_text(*number, ty, environment)?),
        Value::Text(letter) if ty == Type::CHAR => crate::letter::write(letter, out),
        Value::Text(text) | Value::Char(text) | Value::Caseless(text) => {
            out.extend_from_slice(text.as_bytes())
        }
        Value::Bool(truth) => out.push(if *truth { b't' } else { b'f' }),
        Value::Float(number) => display(out, float_text(*number, ty)),
        Value::Numeric(number) => display(out, number),
        Value::Interval(interval) if environment.styles().has_iso_intervals => {
            display(out, interval.to_iso())
        }
        Value::Interval(interval) => display(out, interval),
        Value::Json(json) => display(out, json),
        Value::Bytes(_) if ty == Type::TSVECTOR => display(out, value.vector()?),
        Value::Bytes(_) if ty == Type::TSQUERY => display(out, value.query()?),
        Value::Bytes(_) if ty == Type::PG_LSN => display(out, crate::Lsn::of(value)),
        Value::Bytes(_) if ty == Type::INET => display(out, Inet::of(value)),
        Value::Bytes(_) if ty == Type::CIDR => display(out, format_args!("{:#}", Inet::of(value))),
        Value::Bytes(bytes) if ty == Type::UUID => {
            display(out, [0..4, 4..6, 6..8, 8..10, 10..16].map(|group| hex::encode(&bytes[group])).join("-"));
        }
        Value::Bytes(bytes) if environment.styles().has_escaped_bytes => {
            for &byte in governor::paced(bytes.iter()) {
                match byte {
                    b'\\' => out.extend([byte; 2]),
                    b' '..=b'~' => out.push(byte),
                    _ => display(out, format_args!("\\{byte:03o}")),
                }
            }
        }
        Value::Bytes(bytes) => {
            out.extend(b"\\x");
            for piece in bytes.chunks(PIECE_BYTES) {
                governor::work(piece.len());
                display(out, hex::encode(piece));
            }
        }
        // One that release 0.3 stored may have a NULL, and is then written as the array that it is.
        Value::Array(elements)
            if array::is_vector(ty) && elements.iter().all(|it| matches!(it, Value::Int(_))) =>
        {
            display(
                out,
                elements.iter().map(|element| element.int().to_string()).collect::<Vec<_>>().join(" "),
            );
        }
        Value::Array(_) => {
            array_literal::write(value, ty.element().expect("an array's type"), environment, out)?
        }
        Value::Record(_) if ty.subtype().is_some() => crate::range::write_text(value, ty, environment, out)?,
        Value::Record(fields) => {
            out.push(b'(');
            for (place, field) in fields.iter().enumerate() {
                out.extend((place > 0).then_some(b','));
                write_field(field, environment, out)?;
            }
            out.push(b')');
        }
    }
    Ok(())
}

fn display(out: &mut Vec<u8>, value: impl std::fmt::Display) {
    write!(out, "{value}").expect("a vector takes any write");
}

/// The text of the types that are held as integers without being integers.
fn counted_text(number: i64, ty: Type, environment: &dyn Environment) -> Result<String> {
    Ok(match ty {
        Type::DATE => calendar::date_text(number, |_| {}),
        Type::TIMESTAMP => calendar::timestamp_text(number, None, false),
        Type::TIMESTAMPTZ => calendar::timestamp_text(number, Some(&environment.time_zone()), false),
        Type::TIME => crate::Interval::of_micros(number).to_string(),
        _ if ty.is_object_name() && number == 0 => "-".into(),
        _ if ty.is_object_name() => {
            environment.object_name(ty, number as u32).unwrap_or_else(|| number.to_string())
        }
        _ if ty.enumeration_id().is_some() => {
            let enumeration = environment.enumeration(ty).ok_or_else(|| missing_type(ty))?;
            enumeration
                .labels
                .iter()
                .find(|label| label.0 == number)
                .ok_or_else(|| missing_type(ty))?
                .1
                .clone()
        }
        _ => number.to_string(),
    })
}

fn write_field(field: &Field, environment: &dyn Environment, out: &mut Vec<u8>) -> Result<()> {
    let text = to_text(&field.value, field.ty, environment)?;
    if !field.value.is_null() && array_literal::needs_quotes(&text, "()") {
        return write_quoted(&text, |doubled| doubled, out);
    }
    out.extend(text.bytes());
    Ok(())
}

/// The shortest text that reads back exactly, with an exponent if the number is very large or small.
pub(crate) fn float_text(number: f64, ty: Type) -> String {
    let single = ty == Type::FLOAT4;
    let number = if single { f64::from(number as f32) } else { number };
    let shortest = if single { format!("{:e}", number as f32) } else { format!("{number:e}") };
    let Some((digits, _)) = shortest.split_once('e') else { return shortest.replace("inf", "Infinity") };
    // PostgreSQL rounds the last digit to even, and takes no text that lies halfway between two floats.
    let rounded = |decimals| format!("{number:.decimals$e}");
    let decimals = digits.bytes().filter(u8::is_ascii_digit).count() - 1;
    let mut candidates =
        [rounded(decimals), shortest.clone()].into_iter().chain((decimals + 1..17).map(rounded));
    let reads_back =
        |text: &String| parse_float(ty, text) == Ok(number) && !is_halfway(text, number.abs(), single);
    let text = candidates.find(reads_back).expect("17 digits are always enough");
    let (digits, exponent) = text.split_once('e').expect("it is in scientific notation");
    match exponent.parse().expect("an exponent is a number") {
        -4..6 if number == 0.0 => digits.into(),
        exponent @ -4..15 if exponent < 6 || !single => {
            text.parse::<Numeric>().expect("a decimal").to_string()
        }
        exponent => format!("{digits}e{exponent:+03}"),
    }
}

/// Only a float whose neighbours are whole numbers can have so short a midpoint.
fn is_halfway(text: &str, magnitude: f64, single: bool) -> bool {
    let gap = if single { f64::from((magnitude as f32).next_up()) } else { magnitude.next_up() } - magnitude;
    let exact = || text.parse::<Numeric>().ok()?.abs().to_parts();
    gap > 1.0 && exact().is_some_and(|(whole, _)| whole.abs_diff(magnitude as i128) == gap as u128 / 2)
}

/// The keywords that cannot name a column or a type without quotes.
pub(crate) const KEYWORDS: &str = "all analyse analyze and any array as asc asymmetric authorization between bigint binary bit \
    boolean both case cast char character check coalesce collate collation column concurrently constraint create cross \
    current_catalog current_date current_role current_schema current_time current_timestamp current_user dec decimal \
    default deferrable desc distinct do else end except exists extract false fetch float for foreign freeze from full \
    grant greatest group grouping having ilike in initially inner inout int integer intersect interval into is isnull \
    join lateral leading least left like limit localtime localtimestamp national natural nchar none normalize not \
    notnull null nullif numeric offset on only or order out outer overlaps overlay placing position precision primary \
    real references returning right row select session_user setof similar smallint some substring symmetric \
    system_user table tablesample then time timestamp to trailing treat trim true union unique user using values \
    varchar variadic verbose when where window with";

pub fn quote_identifier(name: &str) -> String {
    let plain = name.starts_with(|c: char| !c.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !KEYWORDS.split(' ').any(|keyword| keyword == name);
    if plain { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

pub fn quote_literal(text: &str) -> String {
    format!(
        "{}'{}'",
        if text.contains('\\') { "E" } else { "" },
        text.replace('\\', "\\\\").replace('\'', "''")
    )
}
