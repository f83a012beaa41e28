//! Values as parts of keys.
//!
//! Invariant: within a type, encodings order bytewise as their values do, equal values encode alike,
//! and no encoding is a prefix of another, so parts can follow one another. All integer types are one
//! type here. NULL is last.

use crate::numeric::float_order;
use crate::value::{dimensions, folded, unpadded};
use crate::{Error, Interval, Json, Numeric, Result, Type, Value, calendar, code, range};

/// No other encoding starts with this byte.
const NULL: u8 = 0xff;
/// Starts the encodings whose own first byte could be anything, and each element of an array.
const PRESENT: u8 = 1;
const END: u8 = 0;
/// An integer's first byte is this, plus or minus the number of bytes that follow.
const ZERO: u8 = 0x80;

pub fn encode(value: &Value, out: &mut Vec<u8>) {
    match value {
        Value::Null => out.push(NULL),
        Value::Int(number) => encode_integer(*number, out),
        Value::Text(text) => encode_text(text, out),
        Value::Char(text) => encode_text(unpadded(text), out),
        Value::Caseless(text) => encode_text(&folded(text), out),
        Value::Bool(truth) => out.push((*truth).into()),
        Value::Numeric(number) => encode_numeric(number, out),
        Value::Float(number) => {
            out.push(PRESENT);
            out.extend(float_order(*number).to_be_bytes());
        }
        Value::Bytes(bytes) => {
            out.push(PRESENT);
            for &byte in bytes.iter() {
                out.push(byte);
                out.extend((byte == END).then_some(PRESENT));
            }
            out.extend([END, END]);
        }
        Value::Interval(interval) => {
            encode_integer(interval.span().div_euclid(calendar::DAY.into()) as i64, out);
            encode_integer(interval.span().rem_euclid(calendar::DAY.into()) as i64, out);
        }
        Value::Json(json) => {
            out.push((!json.sorts_first()).into());
            encode_json(json, out);
        }
        Value::Array(_) => {
            encode_list(value.elements().iter(), out);
            let lengths = dimensions(value);
            out.push(lengths.len() as u8);
            lengths.into_iter().for_each(|length| encode_integer(length as i64, out));
        }
        Value::Record(fields) => encode_list(fields.iter().map(|field| &field.value), out),
    }
}

/// How a part of a key departs from the order of [`encode`]. The default does not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Order {
    pub descending: bool,
    /// NULL counts as less than any value: it is first in ascending order, and last in descending.
    pub nulls_low: bool,
}

impl Order {
    /// As SQL says it.
    pub fn new(descending: bool, nulls_first: bool) -> Order {
        Order { descending, nulls_low: nulls_first != descending }
    }

    #[inline]
    pub fn encode(self, value: &Value, out: &mut Vec<u8>) {
        let start = out.len();
        if self.nulls_low {
            out.push(if value.is_null() { END } else { PRESENT });
        }
        encode(value, out);
        if self.descending {
            invert(&mut out[start..]);
        }
    }

    /// The inverse of [`Self::encode`], as far as [`decode`] is.
    pub fn decode(self, ty: Type, input: &mut &[u8]) -> Result<Value> {
        if self.nulls_low {
            input.split_off_first();
        }
        if !self.descending {
            return decode(ty, input);
        }
        let plain = Vec::from_iter(input.iter().map(|byte| !byte));
        let mut rest = &plain[..];
        let value = decode(ty, &mut rest);
        *input = &input[input.len() - rest.len()..];
        value
    }
}

fn invert(bytes: &mut [u8]) {
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
}

fn encode_integer(number: i64, out: &mut Vec<u8>) {
    let length = 8 - (if number < 0 { !number } else { number }).leading_zeros() as u8 / 8;
    let mut bytes = [if number < 0 { ZERO - 1 - length } else { ZERO + length }; 9];
    // To copy all of them and drop the excess is cheaper than a copy of varying length.
    bytes[1..].copy_from_slice(&number.wrapping_shl(8 * u32::from(8 - length)).to_be_bytes());
    out.extend_from_slice(&bytes);
    out.truncate(out.len() - usize::from(8 - length));
}

/// UTF-8 has no byte like NULL, and our text none like END.
fn encode_text(text: &str, out: &mut Vec<u8>) {
    out.extend_from_slice(text.as_bytes());
    out.push(END);
}

const NUMERIC_CLASSES: [f64; 6] = [f64::NEG_INFINITY, -1.0, 0.0, 1.0, f64::INFINITY, f64::NAN];

fn encode_numeric(number: &Numeric, out: &mut Vec<u8>) {
    out.push(NUMERIC_CLASSES[..5].iter().take_while(|&&class| class != number.outline()).count() as u8);
    if number.outline().abs() == 1.0 {
        let (start, (digits, exponent)) = (out.len(), number.significand());
        encode_integer(exponent.into(), out);
        encode_text(&digits, out);
        if number.is_negative() {
            invert(&mut out[start..]);
        }
    }
}

pub(crate) fn encode_json(json: &Json, out: &mut Vec<u8>) {
    governor::work(1);
    out.push(json.rank());
    match json {
        Json::Null => {}
        Json::String(text) => encode_text(text, out),
        Json::Number(number) => encode_numeric(number, out),
        Json::Bool(truth) => out.push((*truth).into()),
        Json::Array(elements) => {
            encode_integer(elements.len() as i64, out);
            elements.iter().for_each(|element| encode_json(element, out));
        }
        Json::Object(members) => {
            encode_integer(members.len() as i64, out);
            for (name, member) in members {
                encode_text(name, out);
                encode_json(member, out);
            }
        }
    }
}

fn encode_list<'a>(elements: impl Iterator<Item = &'a Value>, out: &mut Vec<u8>) {
    for element in elements {
        governor::reserve(element.string_bytes());
        out.push(PRESENT);
        encode(element, out);
    }
    out.push(END);
}

/// Takes one value from the front of `input`. It may be only equal to the one encoded: 1.0 for 1.00.
pub fn decode(ty: Type, input: &mut &[u8]) -> Result<Value> {
    let mut reader = Reader { input, mask: 0 };
    reader.value(ty).ok_or_else(|| Error::new(code::DATA_CORRUPTED, format!("a key holds no valid {ty}")))
}

struct Reader<'a, 'b> {
    input: &'a mut &'b [u8],
    /// Inverts the bytes of a negative numeric.
    mask: u8,
}

impl Reader<'_, '_> {
    fn byte(&mut self) -> Option<u8> {
        self.input.split_off_first().map(|byte| byte ^ self.mask)
    }

    fn word(&mut self, start: u64, length: u8) -> Option<u64> {
        (0..length).try_fold(start, |word, _| Some(word << 8 | u64::from(self.byte()?)))
    }

    fn integer(&mut self) -> Option<i64> {
        match self.byte()? {
            header @ ZERO.. => self.word(0, header - ZERO),
            header => self.word(u64::MAX, ZERO - 1 - header),
        }
        .map(|word| word as i64)
    }

    fn text(&mut self) -> Option<String> {
        let length = self.input.iter().position(|byte| byte ^ self.mask == END)?;
        let bytes = &self.input.split_off(..=length)?[..length];
        String::from_utf8(bytes.iter().map(|byte| byte ^ self.mask).collect()).ok()
    }

    fn bytes(&mut self) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        loop {
            match self.byte()? {
                END if self.byte()? == END => return Some(bytes),
                byte => bytes.push(byte),
            }
        }
    }

    fn numeric(&mut self) -> Option<Numeric> {
        let class = *NUMERIC_CLASSES.get(usize::from(self.byte()?))?;
        if class.abs() != 1.0 {
            return Some(Numeric::from_outline(class));
        }
        let (sign, mask) = if class < 0.0 { ("-", 0xff) } else { ("", 0) };
        let mut magnitude = Reader { input: self.input, mask };
        let (exponent, digits) = (magnitude.integer()?, magnitude.text()?);
        format!("{sign}0.{digits}e{exponent}").parse().ok()
    }

    fn json(&mut self) -> Option<Json> {
        Some(match self.byte()? {
            0 => Json::Null,
            1 => Json::String(self.text()?.into()),
            2 => Json::Number(self.numeric()?),
            3 => Json::Bool(self.byte()? != 0),
            4 => Json::Array((0..self.integer()?).map(|_| self.json()).collect::<Option<_>>()?),
            _ => Json::Object(
                (0..self.integer()?)
                    .map(|_| Some((self.text()?.into(), self.json()?)))
                    .collect::<Option<_>>()?,
            ),
        })
    }

    fn array(&mut self, ty: Type) -> Option<Value> {
        let mut elements = Vec::new();
        while self.byte()? == PRESENT {
            elements.push(self.value(ty)?);
        }
        let lengths = (0..self.byte()?).map(|_| self.integer()).collect::<Option<Vec<_>>>()?;
        for &length in lengths.iter().skip(1).rev() {
            elements = elements.chunks(length.max(1) as usize).map(|row| row.to_vec().into()).collect();
        }
        Some(elements.into())
    }

    /// Those of a range or a multirange.
    fn fields(&mut self, mut types: impl Iterator<Item = Type>) -> Option<Value> {
        let mut fields = Vec::new();
        while self.byte()? == PRESENT {
            let ty = types.next()?;
            fields.push((ty, self.value(ty)?));
        }
        Some(range::record(fields))
    }

    fn value(&mut self, ty: Type) -> Option<Value> {
        if *self.input.first()? == NULL {
            return self.byte().map(|_| Value::Null);
        }
        Some(match ty {
            Type::TEXT | Type::VARCHAR | Type::NAME | Type::CHAR | Type::JSON | Type::UNKNOWN => {
                self.text()?.into()
            }
            Type::BPCHAR => Value::Char(self.text()?.into()),
            Type::CITEXT => Value::Caseless(self.text()?.into()),
            Type::BIT | Type::VARBIT | Type::ACLITEM => self.text()?.into(),
            Type::BOOL => (self.byte()? != 0).into(),
            Type::NUMERIC => self.numeric()?.into(),
            Type::FLOAT4 | Type::FLOAT8 => {
                let order = self.word(0, 1 + 8)?;
                f64::from_bits(if order >> 63 == 1 { order ^ 1 << 63 } else { !order }).into()
            }
            Type::BYTEA
            | Type::UUID
            | Type::INET
            | Type::CIDR
            | Type::PG_LSN
            | Type::TSVECTOR
            | Type::TSQUERY => self.byte().and_then(|_| self.bytes())?.into(),
            Type::INTERVAL => {
                let (days, micros) = (self.integer()?, self.integer()?);
                let months =
                    (days / crate::calendar::interval::MONTH_DAYS).clamp(i32::MIN.into(), i32::MAX.into());
                let days = days - months * crate::calendar::interval::MONTH_DAYS;
                Interval::new(months.into(), days.into(), micros.into()).ok()?.into()
            }
            Type::JSONB => self.byte().and_then(|_| self.json())?.into(),
            _ if ty.is_record() => return None,
            _ if let Some(member) = ty.member_range() => self.fields(std::iter::repeat(member))?,
            _ if let Some(subtype) = ty.subtype() => self.fields(range::field_types(subtype).into_iter())?,
            _ => match ty.element() {
                Some(element) => self.array(element)?,
                None => self.integer()?.into(),
            },
        })
    }
}
