//! Each type's binary format on the wire.

use num_bigint::BigInt;
use num_traits::Signed;

use crate::calendar::{self, DAY};
use crate::network::Inet;
use crate::{
    Environment, Error, Interval, Numeric, Result, Type, Value, array, code, parse_text, utf8, write_text,
};

const JSONB_VERSION: u8 = 1;

/// The most that the scale field of a numeric can say.
const MAX_SCALE: u16 = 0x3fff;
/// What the sign field of a numeric can say.
const NEGATIVE: u16 = 0x4000;
const NAN: u16 = 0xc000;
const INFINITY: u16 = 0xd000;
const MINUS_INFINITY: u16 = 0xf000;

pub(crate) fn malformed() -> Error {
    Error::new(code::INVALID_BINARY_REPRESENTATION, "incorrect binary data format")
}

fn take<const N: usize>(input: &mut &[u8]) -> Result<[u8; N]> {
    let (head, rest) = input.split_first_chunk().ok_or_else(malformed)?;
    *input = rest;
    Ok(*head)
}

pub(crate) fn take_i32(input: &mut &[u8]) -> Result<i32> {
    take(input).map(i32::from_be_bytes)
}

fn take_i64(input: &mut &[u8]) -> Result<i64> {
    take(input).map(i64::from_be_bytes)
}

pub fn parse_binary(ty: Type, mut bytes: &[u8], environment: &dyn Environment) -> Result<Value> {
    governor::work_on_bytes(bytes.len());
    let input = &mut bytes;
    let value: Value = match ty {
        Type::INT2 => i16::from_be_bytes(take(input)?).into(),
        Type::INT4 => take_i32(input)?.into(),
        Type::INT8 | Type::XID8 => take_i64(input)?.into(),
        Type::CHAR => take(input).map(|[byte]| crate::letter::of_byte(byte))?,
        Type::BOOL => (take(input)? != [0]).into(),
        Type::FLOAT4 => f64::from(f32::from_be_bytes(take(input)?)).into(),
        Type::FLOAT8 => f64::from_be_bytes(take(input)?).into(),
        Type::NUMERIC => read_numeric(input)?.into(),
        Type::DATE => match take_i32(input)?.into() {
            date if calendar::is_finite_date(date) => calendar::checked_date(date)?.into(),
            infinite => infinite.into(),
        },
        Type::TIME => match take_i64(input)? {
            time @ 0..=DAY => time.into(),
            _ => return Err(calendar::overflow("time")),
        },
        Type::TIMESTAMP | Type::TIMESTAMPTZ => match take_i64(input)? {
            timestamp if calendar::is_finite(timestamp) => calendar::timestamp(0, timestamp)?.into(),
            infinite => infinite.into(),
        },
        Type::INTERVAL => {
            Interval { micros: take_i64(input)?, days: take_i32(input)?, months: take_i32(input)? }.into()
        }
        Type::PG_LSN => take::<8>(input)?[..].into(),
        Type::UUID => take::<16>(input)?[..].into(),
        Type::INET => Inet::from_binary(std::mem::take(input)).ok_or_else(malformed)?.into(),
        Type::CIDR => {
            Inet::from_binary(std::mem::take(input)).filter(Inet::is_network).ok_or_else(malformed)?.into()
        }
        Type::TSVECTOR => Value::of_vector(&search::Vector::receive(input)?)?,
        Type::TSQUERY => Value::of_query(&search::Query::receive(input)?)?,
        Type::BYTEA => std::mem::take(input).into(),
        Type::BIT | Type::VARBIT => crate::bits::read(input)?,
        _ if ty.subtype().is_some() => crate::range::read(ty, input, environment)?,
        _ if ty.composite_id().is_some() => crate::composite::read(ty, input, environment)?,
        Type::NAME => {
            let whole = utf8(std::mem::take(input))?;
            let name = Some(parse_text(ty, whole, environment)?).filter(|name| name.text() == whole);
            name.ok_or_else(|| Error::new(code::NAME_TOO_LONG, "identifier too long"))?
        }
        Type::HSTORE => return Err(Error::unsupported("hstore in binary")),
        Type::JSONB | Type::JSONPATH if take(input)? != [JSONB_VERSION] => return Err(malformed()),
        _ if ty == Type::OID || ty == Type::XID || ty.is_object_name() => (take_i32(input)? as u32).into(),
        _ => match ty.element() {
            Some(element) => {
                array::check_vector(read_array(input, element, array::lower_bound(ty), environment)?, ty)?
            }
            None => parse_text(ty, utf8(std::mem::take(input))?, environment)?,
        },
    };
    if input.is_empty() { Ok(value) } else { Err(malformed()) }
}

fn read_numeric(input: &mut &[u8]) -> Result<Numeric> {
    let mut word = || take(input).map(u16::from_be_bytes);
    let (count, weight, sign, scale) = (word()?, word()? as i16, word()?, word()?);
    if scale > MAX_SCALE {
        return Err(malformed());
    }
    let mut mantissa = BigInt::ZERO;
    for _ in 0..count {
        mantissa = mantissa * 10_000 + Some(word()?).filter(|&group| group < 10_000).ok_or_else(malformed)?;
    }
    let magnitude =
        Numeric::truncating(mantissa, 4 * (i32::from(count) - 1 - i32::from(weight)), scale.into())?;
    match sign {
        0 => Ok(magnitude),
        NEGATIVE => Ok(magnitude.negate()),
        NAN => Ok(Numeric::NAN),
        INFINITY => Ok(Numeric::INFINITY),
        MINUS_INFINITY => Ok(Numeric::INFINITY.negate()),
        _ => Err(malformed()),
    }
}

fn read_array(
    input: &mut &[u8],
    element: Type,
    lower_bound: i64,
    environment: &dyn Environment,
) -> Result<Value> {
    let (dimensions, has_nulls, oid) = (take_i32(input)? as usize, take_i32(input)?, take_i32(input)? as u32);
    if dimensions > array::MAX_DIMENSIONS || !matches!(has_nulls, 0 | 1) {
        return Err(malformed());
    }
    if oid != element.oid() {
        let message =
            format!("binary data has array element type {oid} instead of expected {}", element.oid());
        return Err(Error::new(code::DATATYPE_MISMATCH, message));
    }
    let mut lengths = Vec::new();
    for _ in 0..dimensions {
        lengths.push(usize::try_from(take_i32(input)?).map_err(|_| malformed())?);
        if i64::from(take_i32(input)?) != lower_bound && !lengths.contains(&0) {
            return Err(array::unsupported_bounds());
        }
    }
    if lengths.is_empty() || lengths.contains(&0) {
        return Ok(Vec::<Value>::new().into());
    }
    read_elements(input, &lengths, element, environment)
}

fn read_elements(
    input: &mut &[u8],
    lengths: &[usize],
    ty: Type,
    environment: &dyn Environment,
) -> Result<Value> {
    if let Some((&length, inner)) = lengths.split_first() {
        return (0..length).map(|_| read_elements(input, inner, ty, environment)).collect();
    }
    let Ok(length) = usize::try_from(take_i32(input)?) else { return Ok(Value::Null) };
    parse_binary(ty, input.split_off(..length).ok_or_else(malformed)?, environment)
}

/// Appends the value's binary form. NULL has none.
#[inline]
pub fn write_binary(value: &Value, ty: Type, environment: &dyn Environment, out: &mut Vec<u8>) -> Result<()> {
    match (value, ty) {
        (Value::Int(number), Type::INT4) => out.extend_from_slice(&(*number as i32).to_be_bytes()),
        (Value::Int(number), Type::INT8) => out.extend_from_slice(&number.to_be_bytes()),
        _ => return write_any_binary(value, ty, environment, out),
    }
    governor::work(1);
    Ok(())
}

fn write_any_binary(value: &Value, ty: Type, environment: &dyn Environment, out: &mut Vec<u8>) -> Result<()> {
    governor::reserve(value.string_bytes());
    match value {
        Value::Int(number) if ty.enumeration_id().is_none() => match ty.length() {
            2 => out.extend((*number as i16).to_be_bytes()),
            4 => out.extend((*number as i32).to_be_bytes()),
            _ => out.extend(number.to_be_bytes()),
        },
        Value::Bool(truth) => out.push((*truth).into()),
        Value::Float(number) if ty == Type::FLOAT4 => out.extend((*number as f32).to_be_bytes()),
        Value::Float(number) => out.extend(number.to_be_bytes()),
        Value::Numeric(number) => write_numeric(number, out),
        Value::Bytes(_) if matches!(ty, Type::INET | Type::CIDR) => {
            out.extend(Inet::of(value).to_binary(ty == Type::CIDR))
        }
        Value::Bytes(_) if ty == Type::TSVECTOR => value.vector()?.send(out),
        Value::Bytes(_) if ty == Type::TSQUERY => value.query()?.send(out),
        Value::Bytes(bytes) => out.extend_from_slice(bytes),
        Value::Interval(interval) => {
            out.extend(interval.micros.to_be_bytes());
            write_words(&[interval.days, interval.months], out);
        }
        Value::Text(_) if ty == Type::HSTORE => return Err(Error::unsupported("hstore in binary")),
        Value::Text(path) if ty == Type::JSONPATH => out.extend([&[JSONB_VERSION], path.as_bytes()].concat()),
        Value::Json(_) => {
            out.push(JSONB_VERSION);
            write_text(value, ty, environment, out)?;
        }
        Value::Array(_) => write_array(value, ty, environment, out)?,
        Value::Record(_) if ty.subtype().is_some() => crate::range::write(value, ty, environment, out)?,
        Value::Record(fields) => {
            write_words(&[fields.len() as i32], out);
            for field in fields.iter() {
                write_words(&[field.ty.oid() as i32], out);
                write_framed(&field.value, out, |out| {
                    write_binary(&field.value, field.ty, environment, out)
                })?;
            }
        }
        Value::Text(letter) if ty == Type::CHAR => out.push(crate::letter::byte_of(letter)),
        Value::Text(bits) if matches!(ty, Type::BIT | Type::VARBIT) => crate::bits::write(bits, out),
        Value::Null | Value::Int(_) | Value::Text(_) | Value::Char(_) | Value::Caseless(_) => {
            write_text(value, ty, environment, out)?
        }
    }
    Ok(())
}

/// Appends a length and then what `write` appends, or for NULL just the length -1.
#[inline]
pub fn write_framed(
    value: &Value,
    out: &mut Vec<u8>,
    write: impl FnOnce(&mut Vec<u8>) -> Result<()>,
) -> Result<()> {
    out.extend_from_slice(&(-1_i32).to_be_bytes());
    if !value.is_null() {
        let start = out.len();
        write(out)?;
        let length = (out.len() - start) as u32;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
    Ok(())
}

fn write_words(words: &[i32], out: &mut Vec<u8>) {
    out.extend(words.iter().flat_map(|word| word.to_be_bytes()));
}

fn write_numeric(number: &Numeric, out: &mut Vec<u8>) {
    let sign = match number.outline() {
        f64::INFINITY => INFINITY,
        f64::NEG_INFINITY => MINUS_INFINITY,
        ..0.0 => NEGATIVE,
        0.0.. => 0,
        _ => NAN,
    };
    let decimal_groups = (number.scale() + 3) / 4;
    let digits = number.mantissa_at(4 * decimal_groups).abs().to_radix_be(10).1;
    let group = |digits: &[u8]| digits.iter().fold(0, |sum, &digit| sum * 10 + u16::from(digit));
    let groups: Vec<_> = digits.rchunks(4).map(group).skip_while(|&group| group == 0).collect();
    let weight = if groups.is_empty() { 0 } else { digits.len().div_ceil(4) as i32 - decimal_groups - 1 };
    let header = [groups.len() as u16, weight as u16, sign, number.scale() as u16];
    out.extend(header.iter().chain(groups.iter().rev()).flat_map(|word| word.to_be_bytes()));
}

fn write_array(value: &Value, ty: Type, environment: &dyn Environment, out: &mut Vec<u8>) -> Result<()> {
    let (lengths, elements) = (crate::value::dimensions(value), value.elements());
    let element_type = ty.element().expect("an array's type");
    write_words(
        &[lengths.len() as i32, elements.contains(&Value::Null).into(), element_type.oid() as i32],
        out,
    );
    for length in lengths {
        write_words(&[length as i32, array::lower_bound(ty) as i32], out);
    }
    for element in &elements {
        write_framed(element, out, |out| write_binary(element, element_type, environment, out))?;
    }
    Ok(())
}
