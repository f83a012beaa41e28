//! Arithmetic. Integers never wrap, and floats never overflow quietly.

use num_integer::Integer;

use super::function::{Call, Table};
use super::{first, series};
use crate::cast::{float, float_to_integer};
use crate::numeric::domain;
use crate::value::integer;
use crate::{Error, Numeric, Result, Type, Value, code};

pub(super) fn define(table: &mut Table) {
    integers(table);
    bits(table);
    numerics(table);
    floats(table);
    transcendentals(table);
    table.scalar("+(T) T | int2 int4 int8 numeric float4 float8", first);
}

/// None means overflow.
#[inline]
fn checked(sides: &[Value], call: &Call, operation: impl Fn(i64, i64) -> Option<i64>) -> Result<Value> {
    integer(operation(sides[0].int(), sides[1].int()), call.result())
}

fn dividing(sides: &[Value], call: &Call, operation: impl Fn(i64, i64) -> Option<i64>) -> Result<Value> {
    if sides[1].int() == 0 { Err(Error::division_by_zero()) } else { checked(sides, call, operation) }
}

fn integers(table: &mut Table) {
    table.scalar("+(T, T) T | int2 int4 int8", |sides, call| checked(sides, call, i64::checked_add));
    table.scalar("-(T, T) T | int2 int4 int8", |sides, call| checked(sides, call, i64::checked_sub));
    table.scalar("*(T, T) T | int2 int4 int8", |sides, call| checked(sides, call, i64::checked_mul));
    table.scalar("/(T, T) T | int2 int4 int8", |sides, call| dividing(sides, call, i64::checked_div));
    table.scalar("%,mod(T, T) T | int2 int4 int8", |sides, call| {
        dividing(sides, call, |left, right| Some(left.wrapping_rem(right)))
    });
    table.scalar("-(T) T | int2 int4 int8", |x, call| integer(x[0].int().checked_neg(), call.result()));
    table.scalar("@,abs(T) T | int2 int4 int8", |x, call| integer(x[0].int().checked_abs(), call.result()));
    table.scalar("gcd(T, T) T | int4 int8", |sides, call| {
        checked(sides, call, |left, right| i128::from(left).gcd(&right.into()).try_into().ok())
    });
    table.scalar("lcm(T, T) T | int4 int8", |sides, call| {
        checked(sides, call, |left, right| i128::from(left).lcm(&right.into()).try_into().ok())
    });
    table.set("generate_series(T, T, T?) T | int4 int8", |arguments, _| {
        let step = arguments.get(2).map_or(1, Value::int);
        series(arguments[0].clone(), arguments[1].clone(), step, move |last| {
            last.int().checked_add(step).map(Value::Int)
        })
    });
}

fn bits(table: &mut Table) {
    table.scalar("&(T, T) T | int2 int4 int8", |sides, _| Ok((sides[0].int() & sides[1].int()).into()));
    table.scalar("|(T, T) T | int2 int4 int8", |sides, _| Ok((sides[0].int() | sides[1].int()).into()));
    table.scalar("#(T, T) T | int2 int4 int8", |sides, _| Ok((sides[0].int() ^ sides[1].int()).into()));
    table.scalar("~(T) T | int2 int4 int8", |x, _| Ok((!x[0].int()).into()));
    table.scalar("<<(T, int4) T | int2 int4 int8", |sides, call| Ok(shift(sides, call, |x, by| x << by)));
    table.scalar(">>(T, int4) T | int2 int4 int8", |sides, call| Ok(shift(sides, call, |x, by| x >> by)));
    table.scalar("to_hex(int4) text", |x, _| Ok(format!("{:x}", x[0].int() as i32).into()));
    table.scalar("to_hex(int8) text", |x, _| Ok(format!("{:x}", x[0].int()).into()));
}

/// Shifts as the machine does: the distance wraps, and bits fall off the end.
fn shift(sides: &[Value], call: &Call, operation: fn(i64, i64) -> i64) -> Value {
    let (value, distance) = (sides[0].int(), sides[1].int());
    match call.result() {
        Type::INT2 => (operation(value, distance & 31) as i16).into(),
        Type::INT4 => (operation(value, distance & 31) as i32).into(),
        _ => operation(value, distance & 63).into(),
    }
}

fn exact(sides: &[Value], operation: fn(&Numeric, &Numeric) -> Result<Numeric>) -> Result<Value> {
    operation(sides[0].numeric(), sides[1].numeric()).map(Value::Numeric)
}

fn decimals(arguments: &[Value]) -> i32 {
    arguments.get(1).map_or(0, Value::int) as i32
}

fn numerics(table: &mut Table) {
    table.scalar("+(numeric, numeric) numeric", |sides, _| exact(sides, Numeric::add));
    table.scalar("-(numeric, numeric) numeric", |sides, _| exact(sides, Numeric::subtract));
    table.scalar("*(numeric, numeric) numeric", |sides, _| exact(sides, Numeric::multiply));
    table.scalar("/(numeric, numeric) numeric", |sides, _| exact(sides, Numeric::divide));
    table.scalar("%,mod(numeric, numeric) numeric", |sides, _| exact(sides, Numeric::remainder));
    table.scalar("div(numeric, numeric) numeric", |sides, _| exact(sides, Numeric::divide_whole));
    table.scalar("^,power,pow(numeric, numeric) numeric", |sides, _| exact(sides, Numeric::power));
    table.scalar("log(numeric, numeric) numeric", |sides, _| exact(sides, |base, x| x.log(base)));
    table.scalar("log,log10(numeric) numeric", |x, _| Ok(x[0].numeric().log(&10.into())?.into()));
    table.scalar("ln(numeric) numeric", |x, _| Ok(x[0].numeric().ln()?.into()));
    table.scalar("exp(numeric) numeric", |x, _| Ok(x[0].numeric().exp()?.into()));
    table.scalar("sqrt(numeric) numeric", |x, _| Ok(x[0].numeric().sqrt()?.into()));
    table.scalar("-(numeric) numeric", |x, _| Ok(x[0].numeric().negate().into()));
    table.scalar("@,abs(numeric) numeric", |x, _| Ok(x[0].numeric().abs().into()));
    table.scalar("sign(numeric) numeric", |x, _| {
        Ok(Numeric::from_outline(sign(x[0].numeric().outline())).into())
    });
    table.scalar("round(numeric, int4?) numeric", |x, _| Ok(x[0].numeric().round(decimals(x))?.into()));
    table.scalar("trunc(numeric, int4?) numeric", |x, _| Ok(x[0].numeric().truncate(decimals(x))?.into()));
    table.scalar("floor(numeric) numeric", |x, _| Ok(x[0].numeric().floor()?.into()));
    table
        .scalar("ceil,ceiling(numeric) numeric", |x, _| Ok(x[0].numeric().negate().floor()?.negate().into()));
    table.scalar("scale(numeric) int4", |x, _| {
        Ok(x[0].numeric().is_finite().then(|| x[0].numeric().scale()).into())
    });
    table.scalar("min_scale(numeric) int4", |x, _| {
        Ok(x[0].numeric().is_finite().then(|| x[0].numeric().trim_scale().scale()).into())
    });
    table.scalar("factorial(int8) numeric", |n, _| match n[0].int() {
        n @ 0..=32_177 => Ok(Numeric::new((1..=n).product(), 0)?.into()),
        _ => Err(Error::out_of_range("factorial")),
    });
    table.scalar("trim_scale(numeric) numeric", |x, _| Ok(x[0].numeric().trim_scale().into()));
    table.set("generate_series(numeric, numeric, numeric?) numeric", |arguments, _| {
        if !arguments.iter().all(|argument| argument.numeric().is_finite()) {
            return Err(Error::invalid_parameter("the bounds and step of a series must be finite"));
        }
        let step = arguments.get(2).map_or(1.into(), |step| step.numeric().clone());
        series(arguments[0].clone(), arguments[1].clone(), step.outline() as i64, move |last| {
            last.numeric().add(&step).ok().map(Value::Numeric)
        })
    });
}

fn sign(x: f64) -> f64 {
    if x == 0.0 { 0.0 } else { x.signum() }
}

pub(super) fn add_floats(left: f64, right: f64, ty: Type) -> Result<Value> {
    float(left + right, ty, left.is_infinite() || right.is_infinite(), true)
}

fn floats(table: &mut Table) {
    // A real beside any other number is worked out in double precision.
    macro_rules! operator {
        ($name:literal, $body:expr) => {
            table.scalar(concat!($name, "(T, T) T | float4 float8"), $body);
            table.scalar(concat!($name, "(float4, float8) float8"), $body);
            table.scalar(concat!($name, "(float8, float4) float8"), $body);
        };
    }
    operator!("+", |sides, call| add_floats(sides[0].float(), sides[1].float(), call.result()));
    operator!("-", |sides, call| add_floats(sides[0].float(), -sides[1].float(), call.result()));
    operator!("*", |sides, call| {
        let (left, right) = (sides[0].float(), sides[1].float());
        float(
            left * right,
            call.result(),
            left.is_infinite() || right.is_infinite(),
            left == 0.0 || right == 0.0,
        )
    });
    operator!("/", |sides, call| match (sides[0].float(), sides[1].float()) {
        (left, 0.0) if !left.is_nan() => Err(Error::division_by_zero()),
        (left, right) =>
            float(left / right, call.result(), left.is_infinite(), left == 0.0 || right.is_infinite()),
    });
    table.scalar("-(T) T | float4 float8", |x, _| Ok((-x[0].float()).into()));
    table.scalar("@,abs(T) T | float4 float8", |x, _| Ok(x[0].float().abs().into()));
    table.scalar("sign(float8) float8", |x, _| {
        Ok(if x[0].float().is_nan() { 0.0 } else { sign(x[0].float()) }.into())
    });
    table.scalar("round(float8) float8", |x, _| Ok(x[0].float().round_ties_even().into()));
    table.scalar("trunc(float8) float8", |x, _| Ok(x[0].float().trunc().into()));
    table.scalar("floor(float8) float8", |x, _| Ok(x[0].float().floor().into()));
    table.scalar("ceil,ceiling(float8) float8", |x, _| Ok(x[0].float().ceil().into()));
    table.scalar("random() float8 volatile", |_, call| {
        Ok(((call.environment.random() >> 11) as f64 / (1_u64 << 53) as f64).into())
    });
    table.scalar("width_bucket(float8, float8, float8, int4) int4", width_bucket);
}

fn width_bucket(arguments: &[Value], _: &Call) -> Result<Value> {
    let ([x, low, high], buckets) =
        ([0, 1, 2].map(|index| arguments[index].float()), arguments[3].int() as f64);
    if buckets <= 0.0 || low == high || x.is_nan() || !low.is_finite() || !high.is_finite() {
        return Err(Error::new(
            code::INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
            "width_bucket needs a positive count and two different, finite bounds",
        ));
    }
    let bucket = match if low < high { (x < low, x >= high) } else { (x > low, x <= high) } {
        (true, _) => 0.0,
        (_, true) => buckets + 1.0,
        _ => (buckets * (x - low) / (high - low) + 1.0).trunc(),
    };
    if !bucket.is_finite() {
        return Err(Error::unsupported("width_bucket with bounds so far apart"));
    }
    integer(float_to_integer(bucket), Type::INT4)
}

/// For a function that gives NaN outside its domain.
fn partial(x: &[Value], function: fn(f64) -> f64) -> Result<Value> {
    match function(x[0].float()) {
        result if result.is_nan() && !x[0].float().is_nan() => Err(Error::out_of_range("input is")),
        result => Ok(result.into()),
    }
}

fn transcendentals(table: &mut Table) {
    table.scalar("^,power,pow(float8, float8) float8", |sides, _| {
        let (base, exponent) = (sides[0].float(), sides[1].float());
        domain::power(base, exponent, exponent.fract().abs() > 0.0)?;
        let infinite = base.is_infinite() || exponent.is_infinite();
        float(base.powf(exponent), Type::FLOAT8, infinite, infinite || base == 0.0)
    });
    table.scalar("exp(float8) float8", |x, _| {
        let infinite = x[0].float().is_infinite();
        float(x[0].float().exp(), Type::FLOAT8, infinite, infinite)
    });
    table.scalar("|/,sqrt(float8) float8", |x, _| Ok(domain::root(x[0].float())?.sqrt().into()));
    table.scalar("||/,cbrt(float8) float8", |x, _| Ok(x[0].float().cbrt().into()));
    table.scalar("ln(float8) float8", |x, _| Ok(domain::logarithm(x[0].float())?.ln().into()));
    table.scalar("log,log10(float8) float8", |x, _| Ok(domain::logarithm(x[0].float())?.log10().into()));
    table.scalar("pi() float8", |_, _| Ok(std::f64::consts::PI.into()));
    table.scalar("degrees(float8) float8", |x, _| {
        float(x[0].float() / 1_f64.to_radians(), Type::FLOAT8, x[0].float().is_infinite(), true)
    });
    table.scalar("radians(float8) float8", |x, _| {
        float(x[0].float().to_radians(), Type::FLOAT8, true, x[0].float() == 0.0)
    });
    table.scalar("sin(float8) float8", |x, _| partial(x, f64::sin));
    table.scalar("cos(float8) float8", |x, _| partial(x, f64::cos));
    table.scalar("tan(float8) float8", |x, _| partial(x, f64::tan));
    table.scalar("cot(float8) float8", |x, _| partial(x, |x| x.tan().recip()));
    table.scalar("asin(float8) float8", |x, _| partial(x, f64::asin));
    table.scalar("acos(float8) float8", |x, _| partial(x, f64::acos));
    table.scalar("atan(float8) float8", |x, _| partial(x, f64::atan));
    table.scalar("sinh(float8) float8", |x, _| partial(x, f64::sinh));
    table.scalar("cosh(float8) float8", |x, _| partial(x, f64::cosh));
    table.scalar("tanh(float8) float8", |x, _| partial(x, f64::tanh));
    table.scalar("atan2(float8, float8) float8", |sides, _| {
        Ok(sides[0].float().atan2(sides[1].float()).into())
    });
}
