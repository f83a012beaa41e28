//! The aggregates that are called WITHIN GROUP. Each is given its rows in order.

use super::function::{Call, Table};
use crate::{Error, Result, Value, array, code};

pub(super) fn define(table: &mut Table) {
    table.aggregate("mode(anyelement) anyelement", super::aggregates::collect, |values, call| {
        let keyed =
            governor::paced(values).map(|it| Ok((call.comparand(it)?, it))).collect::<Result<Vec<_>>>()?;
        // Of runs that are equally long, the first wins.
        let longest = governor::paced(keyed.chunk_by(|left, right| left.0 == right.0).rev())
            .max_by_key(|run| run.len());
        Ok(longest.map(|run| run[0].1.clone()).into())
    });
    table.aggregate("percentile_disc(float8, anyelement) anyelement", collect, |state, _| {
        percentiles(state, nearest)
    });
    table.aggregate("percentile_disc(_float8, anynonarray) anyarray", collect, |state, _| {
        percentiles(state, nearest)
    });
    table.aggregate("percentile_cont(float8, T) T | float8 interval", collect, |state, _| {
        percentiles(state, interpolated)
    });
    table.aggregate("percentile_cont(_float8, T) _T | float8 interval", collect, |state, _| {
        percentiles(state, interpolated)
    });
}

/// The state is the fraction, or an array of them, and then the values.
fn collect(state: &mut Vec<Value>, row: &[Value], _: &Call) -> Result<()> {
    state.extend_from_slice(&row[usize::from(!state.is_empty())..]);
    Ok(())
}

fn percentiles(state: &[Value], pick: fn(&[Value], f64) -> Result<Value>) -> Result<Value> {
    let Some((fractions, values)) = state.split_first() else { return Ok(Value::Null) };
    let mut one = |fraction: &Value| match fraction {
        Value::Float(fraction) if (0.0..=1.0).contains(fraction) => pick(values, *fraction),
        Value::Float(other) => Err(Error::new(
            code::NUMERIC_VALUE_OUT_OF_RANGE,
            format!("percentile value {other} is not between 0 and 1"),
        )),
        _ => Ok(Value::Null),
    };
    if let Value::Array(_) = fractions { array::map(fractions, &mut one) } else { one(fractions) }
}

fn nearest(values: &[Value], fraction: f64) -> Result<Value> {
    Ok(values[((fraction * values.len() as f64).ceil() as usize).saturating_sub(1)].clone())
}

fn interpolated(values: &[Value], fraction: f64) -> Result<Value> {
    let position = fraction * (values.len() - 1) as f64;
    let (low, high, share) =
        (&values[position.floor() as usize], &values[position.ceil() as usize], position.fract());
    Ok(match low {
        _ if share == 0.0 => low.clone(),
        Value::Interval(low) => {
            Value::Interval(high.interval().plus(low.negate()?)?.scale(|part| part * share)?.plus(*low)?)
        }
        _ => (low.float() + share * (high.float() - low.float())).into(),
    })
}
