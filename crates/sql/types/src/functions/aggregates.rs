//! Aggregates. Each folds rows into a short list of values, which is empty until the first row.

use super::first;
use super::function::{Call, Table};
use super::numbers::add_floats;
use crate::value::integer;
use crate::{Error, Numeric, Result, Type, Value};

pub(super) fn define(table: &mut Table) {
    let tally = |state: &mut Vec<Value>, _: &[Value], _: &Call| fold(state, &[Value::Int(1)], add);
    table
        .aggregate("count(any?) int8", tally, |state, _| Ok(state.first().cloned().unwrap_or(Value::Int(0))));
    sums(table);
    spreads(table);
    regressions(table);
    macro_rules! ordered {
        ($name:literal) => {
            concat!($name, "(T) T | int2 int4 int8 numeric float4 float8 oid xid8 pg_lsn inet text citext date time timestamp timestamptz interval anyenum anyarray")
        };
    }
    // Of equals, such as 1.0 and 1.00, PostgreSQL keeps the last, but of padded strings the first.
    table.aggregate(
        "min(bpchar) bpchar",
        |state, row, _| fold(state, row, |old, new| Ok(old.min(new).clone())),
        first,
    );
    table.aggregate(
        "max(bpchar) bpchar",
        |state, row, _| fold(state, row, |old, new| Ok(new.max(old).clone())),
        first,
    );
    table.aggregate(
        ordered!("min"),
        |state, row, _| fold(state, row, |old, new| Ok(new.min(old).clone())),
        first,
    );
    table.aggregate(
        ordered!("max"),
        |state, row, _| fold(state, row, |old, new| Ok(old.max(new).clone())),
        first,
    );
    table.aggregate(
        "bool_and,every(bool) bool",
        |state, row, _| fold(state, row, |old, new| Ok(old.min(new).clone())),
        first,
    );
    table.aggregate(
        "bool_or(bool) bool",
        |state, row, _| fold(state, row, |old, new| Ok(old.max(new).clone())),
        first,
    );
    table.aggregate(
        "bit_and(T) T | int2 int4 int8",
        |state, row, _| bitwise(state, row, |old, new| old & new),
        first,
    );
    table.aggregate(
        "bit_or(T) T | int2 int4 int8",
        |state, row, _| bitwise(state, row, |old, new| old | new),
        first,
    );
    table.aggregate(
        "bit_xor(T) T | int2 int4 int8",
        |state, row, _| bitwise(state, row, |old, new| old ^ new),
        first,
    );
    table.aggregate(
        "bit_and(bit) bit",
        |state, row, _| fold_bits(state, row, "AND", |old, new| old & new),
        first,
    );
    table.aggregate(
        "bit_or(bit) bit",
        |state, row, _| fold_bits(state, row, "OR", |old, new| old | new),
        first,
    );
    table.aggregate(
        "bit_xor(bit) bit",
        |state, row, _| fold_bits(state, row, "XOR", |old, new| old ^ new),
        first,
    );
    table.aggregate("string_agg(T, T) T lax | text bytea", collect, join);
    table.aggregate("array_agg(anynonarray) anyarray lax", collect, |state, _| {
        Ok((!state.is_empty()).then(|| state.to_vec()).into())
    });
    table.aggregate("array_agg(anyarray) anyarray lax", collect, |state, _| match state {
        [] => Ok(Value::Null),
        _ => Value::from_accumulated_arrays(state.to_vec()),
    });
}

/// Keeps every row's arguments.
pub(super) fn collect(state: &mut Vec<Value>, row: &[Value], _: &Call) -> Result<()> {
    state.extend_from_slice(row);
    Ok(())
}

/// Combines each value of the state with the row's.
#[inline]
fn fold(
    state: &mut Vec<Value>,
    row: &[Value],
    combine: impl Fn(&Value, &Value) -> Result<Value>,
) -> Result<()> {
    if state.is_empty() {
        state.extend_from_slice(row);
    } else {
        for (old, new) in state.iter_mut().zip(row) {
            *old = combine(old, new)?;
        }
    }
    Ok(())
}

/// Adds to a state that consists of sums.
pub(super) fn add_totals(state: &mut Vec<Value>, totals: &[Value]) -> Result<()> {
    fold(state, totals, add)
}

fn bitwise(state: &mut Vec<Value>, row: &[Value], operation: fn(i64, i64) -> i64) -> Result<()> {
    fold(state, row, |old, new| Ok(operation(old.int(), new.int()).into()))
}

fn fold_bits(
    state: &mut Vec<Value>,
    row: &[Value],
    name: &str,
    operation: fn(bool, bool) -> bool,
) -> Result<()> {
    fold(state, row, |old, new| super::bits::combine(&[old.clone(), new.clone()], name, operation))
}

fn add(left: &Value, right: &Value) -> Result<Value> {
    match left {
        Value::Int(left) => integer(left.checked_add(right.int()), Type::INT8),
        Value::Float(left) => add_floats(*left, right.float(), Type::FLOAT8),
        Value::Interval(left) => left.plus(right.interval()).map(Value::Interval),
        _ => left.numeric().add(right.numeric()).map(Value::Numeric),
    }
}

fn to_numeric(value: &Value) -> Numeric {
    if let Value::Int(number) = value { (*number).into() } else { value.numeric().clone() }
}

fn sums(table: &mut Table) {
    table.aggregate("sum(T) int8 | int2 int4", |state, row, _| fold(state, row, add), first);
    table.aggregate("sum(T) T | numeric float8 interval", |state, row, _| fold(state, row, add), first);
    table.aggregate(
        "sum(int8) numeric",
        |state, row, _| fold(state, &[to_numeric(&row[0]).into()], add),
        first,
    );
    table.aggregate(
        "sum(float4) float4",
        |state, row, _| fold(state, row, |old, new| add_floats(old.float(), new.float(), Type::FLOAT4)),
        first,
    );
    let step = |state: &mut Vec<Value>, row: &[Value], _: &Call| match &row[0] {
        Value::Int(number) => fold(state, &[Numeric::from(*number).into(), Value::Int(1)], add),
        other => fold(state, &[other.clone(), Value::Int(1)], add),
    };
    let mean = |state: &[Value], _: &Call| match state {
        [Value::Numeric(sum), count] => sum.divide(&count.int().into()).map(Value::Numeric),
        // PostgreSQL's sum starts from 0 here, so it is never -0.
        [Value::Float(sum), count] => Ok(((0.0 + sum) / count.int() as f64).into()),
        [Value::Interval(sum), count] => sum.scale(|part| part / count.int() as f64).map(Value::Interval),
        _ => Ok(Value::Null),
    };
    table.aggregate("avg(T) numeric | int2 int4 int8 numeric", step, mean);
    table.aggregate("avg(T) float8 | float4 float8", step, mean);
    table.aggregate("avg(interval) interval", step, mean);
}

/// The state is a count, a sum, and a sum of squares: of the values if they are exact, else of their deviations.
fn spreads(table: &mut Table) {
    macro_rules! spread {
        ($names:literal, $sample:literal, $root:literal) => {
            table.aggregate(
                concat!($names, "(T) numeric | int2 int4 int8 numeric"),
                exact_moments,
                |state, _| exact_spread(state, $sample, $root),
            );
            table.aggregate(concat!($names, "(T) float8 | float4 float8"), float_moments, |state, _| {
                Ok(float_variance(state, $sample)
                    .map(|variance| if $root { variance.sqrt() } else { variance })
                    .into())
            });
        };
    }
    spread!("var_pop", false, false);
    spread!("var_samp,variance", true, false);
    spread!("stddev_pop", false, true);
    spread!("stddev_samp,stddev", true, true);
}

fn exact_moments(state: &mut Vec<Value>, row: &[Value], _: &Call) -> Result<()> {
    let x = to_numeric(&row[0]);
    let square = x.multiply(&x)?;
    if square.scale() < 2 * x.scale() {
        return Err(Error::unsupported(
            "the variance of numbers with so many decimals that their squares are rounded",
        ));
    }
    fold(state, &[Value::Int(1), x.into(), square.into()], add)
}

fn exact_spread(state: &[Value], sample: bool, root: bool) -> Result<Value> {
    let [Value::Int(count), Value::Numeric(sum), Value::Numeric(squares)] = state else {
        return Ok(Value::Null);
    };
    if sample && *count == 1 {
        return Ok(Value::Null);
    }
    let above = squares.multiply(&(*count).into())?.subtract(&sum.multiply(sum)?)?;
    if above.is_zero() {
        return Ok(Numeric::ZERO.into());
    }
    let variance = above.divide(&Numeric::from(*count).multiply(&(count - i64::from(sample)).into())?)?;
    Ok(if root && variance.is_finite() { variance.sqrt_to(variance.scale())? } else { variance }.into())
}

/// Youngs and Cramer's update, as PostgreSQL's, so that the rounding is the same.
fn float_moments(state: &mut Vec<Value>, row: &[Value], _: &Call) -> Result<()> {
    let x = row[0].float();
    let deviation = match state[..] {
        [Value::Float(count), Value::Float(sum), _] => {
            (x * (count + 1.0) - (sum + x)).powi(2) / (count * (count + 1.0))
        }
        _ if x.is_finite() => 0.0,
        _ => f64::NAN,
    };
    check_moments(state, row, &[deviation])?;
    fold(state, &[1.0.into(), x.into(), deviation.into()], add)
}

/// Finite values must not give an infinite product of deviations.
fn check_moments(state: &[Value], row: &[Value], products: &[f64]) -> Result<()> {
    let are_finite = state.iter().chain(row).all(|value| value.float().is_finite());
    if are_finite && products.iter().any(|product| product.is_infinite()) {
        return Err(Error::out_of_range("value"));
    }
    Ok(())
}

fn float_variance(state: &[Value], sample: bool) -> Option<f64> {
    let degrees = state.first()?.float() - f64::from(sample);
    (degrees > 0.0).then(|| state[2].float() / degrees)
}

/// The state is a count, the sums of y and x, and the sums of their deviations' products: yy, xx and xy.
fn regressions(table: &mut Table) {
    macro_rules! statistic {
        ($name:literal, |$n:pat_param, $sy:pat_param, $sx:pat_param, $yy:pat_param, $xx:pat_param, $xy:pat_param| $value:expr) => {
            table.aggregate(concat!($name, "(float8, float8) float8"), paired_moments, |state, _| {
                let Ok(state) = <&[Value; 6]>::try_from(state) else { return Ok(Value::Null) };
                let [$n, $sy, $sx, $yy, $xx, $xy] = state.each_ref().map(Value::float);
                Ok(Value::from($value))
            });
        };
    }
    statistic!("covar_pop", |n, _, _, _, _, xy| xy / n);
    statistic!("covar_samp", |n, _, _, _, _, xy| (n > 1.0).then(|| xy / (n - 1.0)));
    statistic!("corr", |_, _, _, yy, xx, xy| (xx != 0.0 && yy != 0.0).then(|| xy / (xx * yy).sqrt()));
    statistic!("regr_slope", |_, _, _, _, xx, xy| (xx != 0.0).then(|| xy / xx));
    statistic!("regr_intercept", |n, sy, sx, _, xx, xy| (xx != 0.0).then(|| (sy - sx * xy / xx) / n));
}

fn paired_moments(state: &mut Vec<Value>, row: &[Value], _: &Call) -> Result<()> {
    let count = state.first().map_or(0.0, Value::float);
    let [y, x] = [0, 1].map(|side| {
        let value = row[side].float();
        state.get(side + 1).map_or(value * 0.0, |sum| value * (count + 1.0) - (sum.float() + value))
    });
    let scale = 1.0 / (count.max(1.0) * (count + 1.0));
    check_moments(state, row, &[y * y * scale, x * x * scale, x * y * scale])?;
    fold(
        state,
        &[1.0, row[0].float(), row[1].float(), y * y * scale, x * x * scale, x * y * scale].map(Value::Float),
        add,
    )
}

/// `string_agg`: each value but the first follows its own row's delimiter.
fn join(state: &[Value], call: &Call) -> Result<Value> {
    let rows = state.chunks(2).filter(|row| !row[0].is_null());
    super::check_size(1, state.iter().map(Value::string_bytes).sum())?;
    let rows = governor::paced(rows);
    let mut pieces = rows.flat_map(|row| [&row[1], &row[0]]).skip(1).filter_map(Value::non_null).peekable();
    Ok(match pieces.peek() {
        None => Value::Null,
        Some(_) if call.result() == Type::TEXT => pieces.map(Value::text).collect::<String>().into(),
        Some(_) => Value::Bytes(pieces.flat_map(Value::bytes).copied().collect()),
    })
}
