//! Conversions between types, and where each may happen unasked.

use crate::calendar::{self, DAY};
use crate::network::Inet;
use crate::text::{float_text, truncate_name};
use crate::value::{integer, unpadded};
use crate::{
    Category, Environment, Error, Interval, Json, NO_MODIFIER, Numeric, Result, Type, Value, Volatility,
    array, code, large, parse_text, to_text,
};

/// Each context allows the casts of those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}

#[derive(Clone, Debug)]
pub struct Cast {
    pub from: Type,
    pub to: Type,
    pub modifier: i32,
    pub coercion: Coercion,
    /// None if the representation stays the same.
    convert: Option<Convert>,
    /// It gives `character`, of a value that was a `"char"`. An empty one then gets no padding.
    pub is_of_letter: bool,
    /// It fails for such an empty one, of which PostgreSQL makes a zero byte. No string here can hold that.
    refuses_empty: bool,
}

type Convert = fn(Value, &Cast, &dyn Environment) -> Result<Value>;

impl PartialEq for Cast {
    fn eq(&self, other: &Self) -> bool {
        (self.from, self.to, self.modifier) == (other.from, other.to, other.modifier)
    }
}

impl Cast {
    pub fn find(from: Type, to: Type, coercion: Coercion) -> Option<Cast> {
        let (needs, convert) = route(from, to)?;
        let is_of_letter = [from, to].map(Type::element_or_self) == [Type::CHAR, Type::BPCHAR];
        (needs <= coercion).then_some(Cast {
            from,
            to,
            modifier: NO_MODIFIER,
            coercion,
            convert,
            is_of_letter,
            refuses_empty: is_of_letter,
        })
    }

    /// An explicit cast, or PostgreSQL's error.
    pub fn explicit(from: Type, to: Type) -> Result<Cast> {
        Self::find(from, to, Coercion::Explicit)
            .ok_or_else(|| Error::new(code::CANNOT_COERCE, format!("cannot cast type {from} to {to}")))
    }

    /// Also makes the result fit a length or precision.
    #[must_use]
    pub fn with_modifier(self, modifier: i32) -> Cast {
        Cast { modifier, ..self }
    }

    /// Passes on [`Self::is_of_letter`] from the cast that has made the value.
    #[must_use]
    pub fn after_letter(self, was_letter: bool) -> Cast {
        let is_of_letter = self.is_of_letter || was_letter && self.from == self.to;
        Cast { is_of_letter, refuses_empty: is_of_letter, ..self }
    }

    /// The same cast [of a letter](Self::is_of_letter), for a place where the zero byte does not show or is made up for.
    #[must_use]
    pub fn admitting_empty_letter(&self) -> Cast {
        Cast { refuses_empty: false, ..self.clone() }
    }

    /// If this turns one of the catalog's vectors into an array, the cast that also renumbers the
    /// elements from 1. The caller must make up for that, or not care.
    pub fn renumbering(&self) -> Option<Cast> {
        let makes_array = array::is_vector(self.from) && self.from != self.to && self.to.element().is_some();
        makes_array.then(|| Cast { convert: Some(convert_elements), ..self.clone() })
    }

    /// If this turns a date into a timestamp, the cast for comparing the two. It puts a date that is beyond all
    /// timestamps between those and infinity.
    pub fn for_comparison(&self) -> Option<Cast> {
        let convert: Convert = |date, cast, environment| {
            let beyond = if date.int() > 0 { i64::MAX - 1 } else { i64::MIN + 1 };
            Ok(convert_moment(date, cast, environment).unwrap_or(Value::Int(beyond)))
        };
        let applies = self.from == Type::DATE && MOMENTS[1..].contains(&self.to);
        applies.then(|| Cast { convert: Some(convert), ..self.clone() })
    }

    /// For one side of a comparison with a cast [of a letter](Self::is_of_letter). It puts a digit before the string, so
    /// that an empty one which stands for a zero byte sorts between the empty string and all others.
    pub fn ranking(ty: Type, empty_is_zero_byte: bool) -> Cast {
        fn rank(value: &Value, of_empty: &str, cast: &Cast, environment: &dyn Environment) -> Result<Value> {
            let text =
                if cast.to == Type::BPCHAR { value.text().trim_end_matches(' ') } else { value.text() };
            let digit = if text.is_empty() { of_empty } else { "2" };
            crate::parse_text(cast.to, &format!("{digit}{text}"), environment)
        }
        let convert: Convert = match empty_is_zero_byte {
            true => |value, cast, environment| rank(&value, "1", cast, environment),
            false => |value, cast, environment| rank(&value, "0", cast, environment),
        };
        let (coercion, convert) = (Coercion::Implicit, Some(convert));
        Cast {
            from: ty,
            to: ty,
            modifier: NO_MODIFIER,
            coercion,
            convert,
            is_of_letter: false,
            refuses_empty: false,
        }
    }

    /// Whether it turns a date or a timestamp into another of those types, without rounding to a precision.
    pub fn is_between_moments(&self) -> bool {
        self.from != self.to
            && self.modifier < 0
            && [self.from, self.to].iter().all(|ty| MOMENTS.contains(ty))
    }

    /// For [such a cast](Self::is_between_moments), a lower bound on the inputs that come out as `result` or later. If it
    /// `is_upper`, an upper bound on those that come out as `result` or earlier.
    pub fn bound_on_input(&self, result: i64, is_upper: bool, environment: &dyn Environment) -> i64 {
        let further = if is_upper { i64::max } else { i64::min };
        let bound = || -> Result<i64> {
            let moment = match self.to {
                Type::DATE => calendar::timestamp(result, if is_upper { DAY - 1 } else { 0 })?,
                _ => calendar::timestamp(0, result)?,
            };
            let sign = i64::from(self.to == Type::TIMESTAMPTZ) - i64::from(self.from == Type::TIMESTAMPTZ);
            // Around a change of the clocks, either offset may apply. No two offsets differ by three days.
            let zone = environment.time_zone();
            let shift = |days: i64| sign * calendar::offset_at(moment + days * DAY, &zone);
            Ok(moment + (-2..=3).map(shift).fold(shift(-3), further))
        };
        let bound = bound().unwrap_or(further(i64::MIN, i64::MAX));
        if self.from == Type::DATE { calendar::timestamp_to_date(bound) } else { bound }
    }

    /// Whether every value comes out as it went in.
    pub fn is_noop(&self) -> bool {
        self.convert.is_none() && self.modifier < 0 && !self.refuses_empty
    }

    pub fn volatility(&self) -> Volatility {
        let [from, to] = [self.from, self.to].map(Type::element_or_self);
        let is_through_text = [self.from, self.to].iter().any(|ty| ty.category() != Category::DateTime);
        // The fields of a record may be of any type.
        let always_depends = |ty: Type| ty == Type::TIMESTAMPTZ || ty.is_record() || ty.is_object_name();
        let text_depends = |ty: Type| {
            ty == Type::ACLITEM || matches!(ty.category(), Category::DateTime | Category::Enumeration)
        };
        let depends = match (from, to) {
            _ if self.convert.is_none() => false,
            _ if to.member_range() == Some(from) => false,
            _ if from.subtype().or(to.subtype()).is_some() => true,
            _ if always_depends(from) || always_depends(to) => true,
            // A time of day prints in one way only, although it can be read from 'now'.
            (Type::TIME, _) | (Type::INTERVAL, Type::TIME) => false,
            (Type::INTERVAL | Type::BYTEA, _) => to.category() == Category::String,
            _ => is_through_text && (text_depends(from) || text_depends(to)),
        };
        if depends { Volatility::Stable } else { Volatility::Immutable }
    }

    /// What PostgreSQL declares, which decides whether it takes the cast in an index.
    pub fn declared_volatility(&self) -> Volatility {
        let is_string = |ty: Type| ty.category() == Category::String;
        let [from, to] = [self.from, self.to].map(Type::element_or_self);
        let is_array = |ty: Type| ty.element().is_some() && !array::is_vector(ty);
        if is_array(self.from) && is_string(self.to)
            || is_string(self.from) && is_array(self.to)
            || is_string(from) && to == Type::INTERVAL
        {
            Volatility::Stable
        } else if from == Type::BYTEA {
            Volatility::Immutable
        } else {
            self.volatility()
        }
    }

    #[inline]
    pub fn apply(&self, value: Value, environment: &dyn Environment) -> Result<Value> {
        let bytes = value.string_bytes();
        if bytes >= large::OFFLOADED_BYTES && (self.convert.is_some() || self.modifier >= 0) {
            let cast = self.clone();
            return large::offload(bytes, environment, move |environment| {
                cast.apply_here(value.clone(), environment)
            });
        }
        governor::work_on_bytes(bytes);
        self.apply_here(value, environment)
    }

    #[inline]
    fn apply_here(&self, value: Value, environment: &dyn Environment) -> Result<Value> {
        if self.refuses_empty {
            refuse_empty_letter(&value)?;
        }
        let value = match self.convert {
            Some(convert) if !value.is_null() => convert(value, self, environment)?,
            _ => value,
        };
        if self.modifier < 0 { Ok(value) } else { self.fit(value) }
    }

    fn fit(&self, value: Value) -> Result<Value> {
        let (Some(limit), scale) = self.to.unpack(self.modifier) else { return Ok(value) };
        Ok(match value {
            Value::Array(_) => array::map(&value, &mut |element| self.fit(element.clone()))?,
            Value::Numeric(number) => number.fit(limit, scale.unwrap_or(0))?.into(),
            Value::Text(bits) if self.to.element_or_self().category() == Category::BitString => {
                crate::bits::fit(&bits, limit as usize, self)?
            }
            Value::Text(text) if text.len() <= limit as usize => Value::Text(text),
            Value::Text(text) => self.shorten(&text, limit as usize)?.into(),
            // PostgreSQL puts the padding after the zero byte of an empty `"char"`, at which its output ends.
            Value::Char(text) if text.is_empty() && self.is_of_letter => Value::Char(text),
            Value::Char(text) => {
                let width = limit as usize;
                let kept = self.shorten(&text, width)?;
                Value::Char((kept.to_owned() + &" ".repeat(width - kept.chars().count())).into())
            }
            Value::Int(micros) => calendar::round_micros(micros, limit).into(),
            Value::Interval(interval) => {
                Interval { micros: calendar::round_micros(interval.micros, limit), ..interval }.into()
            }
            other => other,
        })
    }

    /// Only an explicit cast may drop anything but spaces.
    fn shorten<'a>(&self, text: &'a str, characters: usize) -> Result<&'a str> {
        let (kept, dropped) =
            text.split_at(text.char_indices().nth(characters).map_or(text.len(), |at| at.0));
        if self.coercion != Coercion::Explicit && !unpadded(dropped).is_empty() {
            let ty = self.to.element_or_self().format(self.modifier);
            return Err(Error::new(
                code::STRING_DATA_RIGHT_TRUNCATION,
                format!("value too long for type {ty}"),
            ));
        }
        Ok(kept)
    }
}

/// The types that widen implicitly, narrowest first.
const NUMBERS: [Type; 6] = [Type::INT2, Type::INT4, Type::INT8, Type::NUMERIC, Type::FLOAT4, Type::FLOAT8];
const MOMENTS: [Type; 3] = [Type::DATE, Type::TIMESTAMP, Type::TIMESTAMPTZ];

fn widening(ladder: &[Type], from: Type, to: Type) -> Option<Coercion> {
    let rung = |ty| ladder.iter().position(|&rung| rung == ty);
    Some(if rung(from)? < rung(to)? { Coercion::Implicit } else { Coercion::Assignment })
}

fn route(from: Type, to: Type) -> Option<(Coercion, Option<Convert>)> {
    use Coercion::{Assignment, Explicit, Implicit};
    let by = |needs, convert: Convert| Some((needs, Some(convert)));
    let is_oid = |ty: Type| ty == Type::OID || ty.is_object_name();
    let is_string = |ty: Type| ty.category() == Category::String;
    match (from, to) {
        _ if from == to => Some((Implicit, None)),
        (Type::INT2, Type::INT4 | Type::INT8) | (Type::INT4, Type::INT8) => Some((Implicit, None)),
        (Type::FLOAT4, Type::FLOAT8) => Some((Implicit, None)),
        (Type::UNKNOWN | Type::VARCHAR | Type::NAME, Type::TEXT) => Some((Implicit, None)),
        (Type::CHAR, Type::TEXT) => by(Implicit, through_text),
        (Type::UNKNOWN | Type::TEXT, Type::VARCHAR) => Some((Implicit, None)),
        (Type::UNKNOWN, _) => by(Implicit, through_text),
        (Type::CITEXT, Type::TEXT | Type::VARCHAR) => by(Implicit, |text, _, _| Ok(text.text().into())),
        (Type::BPCHAR, Type::CITEXT) => {
            by(Assignment, |text, cast, environment| parse_text(cast.to, unpadded(text.text()), environment))
        }
        (Type::BIT, Type::VARBIT) | (Type::VARBIT, Type::BIT) => Some((Implicit, None)),
        (Type::INT4 | Type::INT8, Type::BIT) => by(Explicit, |number, cast, _| {
            crate::bits::from_integer(number.int(), cast.modifier.max(1) as usize)
        }),
        (Type::BIT, Type::INT4 | Type::INT8) => {
            by(Explicit, |bits, cast, _| crate::bits::to_integer(bits.text(), cast.to))
        }
        _ if to.member_range() == Some(from) => {
            by(Explicit, |range, cast, _| Ok(crate::range::from_spans(cast.to, crate::range::spans(&range))))
        }
        (_, Type::RECORD) if from.is_record() => Some((Implicit, None)),
        (Type::RECORD, _) if to.is_record() => by(Implicit, crate::composite::from_record),
        _ if let Some(needs) = widening(&NUMBERS, from, to) => by(needs, convert_number),
        _ if let Some(needs) = widening(&MOMENTS, from, to) => by(needs, convert_moment),
        (Type::TIMESTAMP | Type::TIMESTAMPTZ, Type::TIME) => by(Assignment, convert_moment),
        (Type::TIME, Type::INTERVAL) => by(Implicit, |time, _, _| Ok(Interval::of_micros(time.int()).into())),
        (Type::INTERVAL, Type::TIME) => {
            by(Assignment, |span, _, _| Ok(span.interval().micros.rem_euclid(DAY).into()))
        }
        (Type::XID8, Type::XID) => by(Explicit, |id, _, _| Ok((id.int() as u32).into())),
        (Type::INT4, Type::BOOL) => by(Explicit, |number, _, _| Ok((number.int() != 0).into())),
        (Type::BOOL, Type::INT4) => by(Explicit, |truth, _, _| Ok(i64::from(truth.bool()).into())),
        (Type::BOOL, Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::CITEXT) => {
            by(Assignment, |truth, cast, environment| {
                parse_text(cast.to, &truth.bool().to_string(), environment)
            })
        }
        (Type::HSTORE, Type::JSON | Type::JSONB) => by(Explicit, |pairs, cast, environment| {
            parse_text(cast.to, &crate::hstore::parse(pairs.text())?.to_string(), environment)
        }),
        (Type::CIDR, Type::INET) => Some((Implicit, None)),
        (Type::INET, Type::CIDR) => by(Assignment, |inet, _, _| Ok(Inet::of(&inet).without_host().into())),
        (Type::INET, Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::CITEXT) => {
            by(Assignment, |inet, cast, environment| {
                parse_text(cast.to, &format!("{:#}", Inet::of(&inet)), environment)
            })
        }
        (Type::BPCHAR, _) if is_string(to) => by(Implicit, |text, cast, _| {
            let text = unpadded(text.text());
            Ok(if cast.to == Type::NAME { truncate_name(text) } else { text }.into())
        }),
        (Type::TEXT | Type::VARCHAR, Type::BPCHAR | Type::NAME | Type::REGCLASS) => {
            by(Implicit, through_text)
        }
        (Type::TEXT | Type::VARCHAR | Type::BPCHAR, Type::CHAR) => by(Assignment, through_text),
        _ if is_oid(from) && is_oid(to) && [from, to].contains(&Type::OID) => Some((Implicit, None)),
        _ if from.is_integer() && is_oid(to) => by(Implicit, integer_to_oid),
        (_, Type::INT8) if is_oid(from) => Some((Assignment, None)),
        (_, Type::INT4) if is_oid(from) => by(Assignment, |oid, _, _| Ok((oid.int() as i32).into())),
        (Type::JSON, Type::JSONB) | (Type::JSONB, Type::JSON) => by(Assignment, through_text),
        (Type::JSONB, _) if to == Type::BOOL || NUMBERS.contains(&to) => by(Explicit, from_json),
        _ if let (Some(from), Some(to)) = (from.element(), to.element()) => {
            by(route(from, to)?.0, convert_array)
        }
        _ if is_string(to) => by(Assignment, through_text),
        _ if is_string(from) && to.category() != Category::Pseudo => by(Explicit, through_text),
        _ => None,
    }
}

#[cold]
fn refuse_empty_letter(value: &Value) -> Result<()> {
    match value {
        Value::Array(elements) => elements.iter().try_for_each(refuse_empty_letter),
        Value::Text(text) | Value::Char(text) if text.is_empty() => {
            Err(Error::unsupported("computing with an empty \"char\" that is cast to character")
                .with_hint("Cast it to text."))
        }
        _ => Ok(()),
    }
}

fn through_text(value: Value, cast: &Cast, environment: &dyn Environment) -> Result<Value> {
    parse_text(cast.to, &to_text(&value, cast.from, environment)?, environment)
}

/// A vector counts from 0 and would go on doing so as an array, which no array of ours can.
fn convert_array(value: Value, cast: &Cast, environment: &dyn Environment) -> Result<Value> {
    if array::is_vector(cast.from) && !value.array().is_empty() {
        return Err(array::unsupported_bounds());
    }
    array::check_vector(convert_elements(value, cast, environment)?, cast.to)
}

fn convert_elements(value: Value, cast: &Cast, environment: &dyn Environment) -> Result<Value> {
    let [from, to] = [cast.from, cast.to].map(|ty| ty.element().expect("both are arrays"));
    let modifier = if to == Type::BIT && from.is_integer() { cast.modifier } else { NO_MODIFIER };
    let cast = Cast::explicit(from, to)?.with_modifier(modifier);
    array::map(&value, &mut |element| cast.apply(element.clone(), environment))
}

fn integer_to_oid(value: Value, cast: &Cast, _: &dyn Environment) -> Result<Value> {
    match cast.from {
        Type::INT8 => u32::try_from(value.int()).map(Value::from).map_err(|_| Error::out_of_range("OID")),
        _ => Ok((value.int() as u32).into()),
    }
}

fn from_json(value: Value, cast: &Cast, environment: &dyn Environment) -> Result<Value> {
    match (value.json(), cast.to) {
        (Json::Bool(truth), Type::BOOL) => Ok((*truth).into()),
        (Json::Number(number), to) if to != Type::BOOL => {
            Cast::explicit(Type::NUMERIC, to)?.apply(number.clone().into(), environment)
        }
        (json, to) => {
            Err(Error::invalid_parameter(format!("cannot cast jsonb {} to type {to}", json.kind())))
        }
    }
}

/// Rounds to the type's precision. The flags say whether the inputs explain an infinity or a zero.
pub(crate) fn float(value: f64, ty: Type, may_be_infinite: bool, may_be_zero: bool) -> Result<Value> {
    let value = if ty == Type::FLOAT4 { f64::from(value as f32) } else { value };
    let fail =
        |what| Err(Error::new(code::NUMERIC_VALUE_OUT_OF_RANGE, format!("value out of range: {what}")));
    match value {
        _ if value.is_infinite() && !may_be_infinite => fail("overflow"),
        0.0 if !may_be_zero => fail("underflow"),
        _ => Ok(value.into()),
    }
}

pub(crate) fn float_to_integer(value: f64) -> Option<i64> {
    let rounded = value.round_ties_even();
    (i64::MIN as f64..-(i64::MIN as f64)).contains(&rounded).then_some(rounded as i64)
}

fn convert_number(value: Value, cast: &Cast, environment: &dyn Environment) -> Result<Value> {
    match (value, cast.to) {
        (Value::Int(value), Type::NUMERIC) => Ok(Numeric::from(value).into()),
        (Value::Int(value), Type::FLOAT4) => Ok(f64::from(value as f32).into()),
        (Value::Int(value), Type::FLOAT8) => Ok((value as f64).into()),
        (Value::Int(value), to) => integer(Some(value), to),
        (Value::Float(value), Type::NUMERIC) if !value.is_finite() => {
            parse_text(Type::NUMERIC, &float_text(value, cast.from), environment)
        }
        (Value::Float(value), Type::NUMERIC) => {
            // Only the digits that the float is sure of.
            let decimals = if cast.from == Type::FLOAT4 { f32::DIGITS } else { f64::DIGITS } as usize - 1;
            Ok(format!("{value:.decimals$e}").parse::<Numeric>()?.trim_scale().into())
        }
        (Value::Float(value), Type::FLOAT4) => float(value, Type::FLOAT4, value.is_infinite(), value == 0.0),
        (Value::Float(value), to) => integer(float_to_integer(value), to),
        (number, to) if to.is_float() => through_text(number, cast, environment),
        (number, to) if number.numeric().is_finite() => integer(number.numeric().to_integer(), to),
        (number, to) => Err(Error::unsupported(format_args!("converting {} to {to}", number.numeric()))),
    }
}

fn convert_moment(value: Value, cast: &Cast, environment: &dyn Environment) -> Result<Value> {
    let local = match cast.from {
        Type::DATE => calendar::date_to_timestamp(value.int())?,
        Type::TIMESTAMPTZ => calendar::to_local(value.int(), &environment.time_zone())?,
        _ => value.int(),
    };
    Ok(match cast.to {
        Type::DATE => calendar::timestamp_to_date(local).into(),
        Type::TIME => calendar::is_finite(local).then(|| local.rem_euclid(DAY)).into(),
        Type::TIMESTAMPTZ => calendar::from_local(local, &environment.time_zone())?.into(),
        _ => local.into(),
    })
}

/// The type that the branches of a `construct` such as CASE, UNION or VALUES all convert to.
pub fn common_type(construct: &str, types: &[Type]) -> Result<Type> {
    let converts = |from, to| Cast::find(from, to, Coercion::Implicit).is_some();
    let mut known = types.iter().copied().filter(|&ty| ty != Type::UNKNOWN);
    let mut common = known.next().unwrap_or(Type::TEXT);
    for ty in known {
        if ty.category() != common.category() {
            let message = format!("{construct} types {common} and {ty} cannot be matched");
            return Err(Error::new(code::DATATYPE_MISMATCH, message));
        }
        if !common.is_preferred() && converts(common, ty) && !converts(ty, common) {
            common = ty;
        }
    }
    match types.iter().find(|&&ty| !converts(ty, common)) {
        Some(ty) => Err(Error::new(
            code::CANNOT_COERCE,
            format!("{construct} could not convert type {ty} to {common}"),
        )),
        None => Ok(common),
    }
}
