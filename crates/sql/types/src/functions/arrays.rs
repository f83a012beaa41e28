//! Functions on arrays.

use governor::paced;

use super::function::{Call, Table};
use super::{check_size, count, rows};
use crate::array::{lower_bound, map};
use crate::value::dimensions;
use crate::{Error, Result, Value, code, to_text};

pub(super) fn define(table: &mut Table) {
    building(table);
    searching(table);
    table.scalar("cardinality(anyarray) int4", |array, _| Ok(count(array[0].elements().len())));
    table.scalar("array_ndims(anyarray) int4", |array, _| {
        Ok(Some(dimensions(&array[0]).len()).filter(|&rank| rank > 0).map(count).into())
    });
    table.scalar("array_length(anyarray, int4) int4", |all, call| {
        Ok(bounds(all, call).map(|(low, high)| high - low + 1).into())
    });
    table.scalar("array_lower(anyarray, int4) int4", |all, call| {
        Ok(bounds(all, call).map(|(low, _)| low).into())
    });
    table.scalar("array_upper(anyarray, int4) int4", |all, call| {
        Ok(bounds(all, call).map(|(_, high)| high).into())
    });
    table.scalar("array_dims(anyarray) text", |array, call| {
        let low = lower_bound(call.argument(0));
        let bounds = |length: &usize| format!("[{low}:{}]", low + *length as i64 - 1);
        let text: String = dimensions(&array[0]).iter().map(bounds).collect();
        Ok((!text.is_empty()).then_some(text).into())
    });
    table.set("generate_subscripts(anyarray, int4) int4", |all, call| {
        rows(bounds(all, call).into_iter().flat_map(|(low, high)| low..=high).map(Value::Int))
    });
    table.set("unnest(anyarray) anyelement", |array, _| rows(array[0].elements()));
    table.scalar("array_to_string(anyarray, text, text?) text lax stable", |all, call| {
        if all[..2].contains(&Value::Null) { Ok(Value::Null) } else { join(all, call) }
    });
}

fn bounds(arguments: &[Value], call: &Call) -> Option<(i64, i64)> {
    let length = *dimensions(&arguments[0]).get((arguments[1].int() - 1) as usize)?;
    let low = lower_bound(call.argument(0));
    Some((low, low + length as i64 - 1))
}

fn join(arguments: &[Value], call: &Call) -> Result<Value> {
    let ty = call.argument(0).element().expect("an array's type");
    check_size(arguments[0].elements().len(), arguments.get(2).map_or(0, Value::size_bytes))?;
    let text = |element: &Value| match element {
        Value::Null => arguments.get(2)?.non_null().map(|null| Ok(null.text().to_owned())),
        _ => Some(to_text(element, ty, call.environment)),
    };
    let texts = paced(&arguments[0].elements()).filter_map(text).collect::<Result<Vec<_>>>()?;
    check_size(texts.len(), arguments[1].text().len())?;
    Ok(texts.join(arguments[1].text()).into())
}

/// The elements of an array that must have one dimension. NULL counts as empty.
fn list(array: &Value, code: &'static str) -> Result<Vec<Value>> {
    if dimensions(array).len() > 1 {
        return Err(Error::new(code, "argument must be empty or one-dimensional array"));
    }
    Ok(array.non_null().map(Value::elements).unwrap_or_default())
}

fn building(table: &mut Table) {
    table.scalar("||,array_append(anycompatiblearray, anycompatible) anycompatiblearray lax", |sides, _| {
        Ok([&list(&sides[0], code::DATA_EXCEPTION)?, &sides[1..]].concat().into())
    });
    table.scalar("||,array_prepend(anycompatible, anycompatiblearray) anycompatiblearray lax", |sides, _| {
        Ok([&sides[..1], &list(&sides[1], code::DATA_EXCEPTION)?].concat().into())
    });
    table.scalar(
        "||,array_cat(anycompatiblearray, anycompatiblearray) anycompatiblearray lax",
        |sides, _| {
            check_size(
                sides.iter().filter_map(Value::non_null).map(|side| side.array().len()).sum(),
                size_of::<Value>(),
            )?;
            let [left, right] = [0, 1].map(|side| dimensions(&sides[side]).len());
            match (left, right) {
                (_, 0) if !sides[0].is_null() => Ok(sides[0].clone()),
                (0, _) => Ok(sides[1].clone()),
                _ if left < right => Value::new_array([&sides[..1], sides[1].array()].concat()),
                _ if left > right => Value::new_array([sides[0].array(), &sides[1..]].concat()),
                _ => Value::new_array([sides[0].array(), sides[1].array()].concat()),
            }
        },
    );
    table.scalar("array_remove(anycompatiblearray, anycompatible) anycompatiblearray lax", |all, call| {
        let judged = list(&all[0], code::FEATURE_NOT_SUPPORTED)?.into_iter().zip(matches(all, call)?);
        let kept = judged.filter(|(_, is_match)| !is_match).map(|(element, _)| element);
        Ok(if all[0].is_null() { Value::Null } else { kept.collect() })
    });
    table.scalar(
        "array_replace(anycompatiblearray, anycompatible, anycompatible) anycompatiblearray lax",
        |all, call| {
            let wanted = call.comparand(&all[1])?;
            let mut replace = |element: &Value| {
                Ok(if call.comparand(element)? == wanted { &all[2] } else { element }.clone())
            };
            all[0].non_null().map_or(Ok(Value::Null), |array| map(array, &mut replace))
        },
    );
    table.scalar("trim_array(anyarray, int4) anyarray", |all, _| {
        let kept = all[0].array().len().checked_sub(all[1].int() as usize);
        let kept = kept.ok_or_else(|| {
            Error::new(code::ARRAY_SUBSCRIPT_ERROR, "number of elements to trim is out of range")
        })?;
        Ok(all[0].array()[..kept].to_vec().into())
    });
    table.scalar("array_fill(anynonarray, _int4) anyarray lax", |all, _| {
        let lengths = all[1].non_null().map_or(vec![Value::Null], Value::elements);
        if all[1].non_null().is_some_and(|lengths| matches!(lengths.array().first(), Some(Value::Array(_)))) {
            return Err(Error::new(code::ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts"));
        }
        let mut size = all[0].size_bytes();
        lengths
            .iter()
            .rev()
            .try_fold(None, |inner: Option<Value>, length| {
                let null = || Error::new(code::NULL_VALUE_NOT_ALLOWED, "dimension values cannot be null");
                let length = length.non_null().ok_or_else(null)?.int() as usize;
                check_size(length, size)?;
                size *= length;
                let element = inner.unwrap_or_else(|| all[0].clone());
                Value::new_array(paced(std::iter::repeat_n(element, length)).collect()).map(Some)
            })
            .map(|filled| filled.unwrap_or_else(|| Vec::<Value>::new().into()))
    });
}

/// For each element of `wanted`, whether `array` has it. NULL is never had.
fn has(array: &Value, wanted: &Value, call: &Call) -> Result<impl Iterator<Item = bool>> {
    let (mut elements, wanted) = (call.comparand(array)?.elements(), call.comparand(wanted)?.elements());
    elements.sort_unstable();
    Ok(paced(wanted).map(move |wanted| !wanted.is_null() && elements.binary_search(&wanted).is_ok()))
}

/// For each element of the first argument, whether it equals the second.
fn matches(arguments: &[Value], call: &Call) -> Result<impl Iterator<Item = bool>> {
    let (array, wanted) = (call.comparand(&arguments[0])?, call.comparand(&arguments[1])?);
    Ok(list(&array, code::FEATURE_NOT_SUPPORTED)?.into_iter().map(move |element| element == wanted))
}

fn positions(arguments: &[Value], call: &Call) -> Result<impl Iterator<Item = i64>> {
    Ok((1..).zip(matches(arguments, call)?).filter(|(_, is_match)| *is_match).map(|(position, _)| position))
}

fn searching(table: &mut Table) {
    table.scalar("@>(anyarray, anyarray) bool", |sides, call| {
        Ok(has(&sides[0], &sides[1], call)?.all(|had| had).into())
    });
    table.scalar("<@(anyarray, anyarray) bool", |sides, call| {
        Ok(has(&sides[1], &sides[0], call)?.all(|had| had).into())
    });
    table.scalar("&&(anyarray, anyarray) bool", |sides, call| {
        Ok(has(&sides[0], &sides[1], call)?.any(|had| had).into())
    });
    table.scalar("array_position(anycompatiblearray, anycompatible, int4?) int4 lax", |all, call| {
        if !all[0].is_null() && all.get(2).is_some_and(Value::is_null) {
            return Err(Error::new(code::NULL_VALUE_NOT_ALLOWED, "initial position must not be null"));
        }
        let start = all.get(2).and_then(Value::non_null).map_or(1, Value::int);
        Ok(positions(all, call)?.find(|&position| position >= start).into())
    });
    table.scalar("array_positions(anycompatiblearray, anycompatible) _int4 lax", |all, call| {
        Ok(if all[0].is_null() { Value::Null } else { positions(all, call)?.collect() })
    });
}
