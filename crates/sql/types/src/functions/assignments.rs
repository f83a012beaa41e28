//! What `SET array[i] = …` and `SET document['key'] = …` compute. SQL cannot call these by name.

use super::check_size;
use super::function::Table;
use crate::array::unsupported_bounds;
use crate::value::dimensions;
use crate::{Error, Json, Result, Type, Value, code};

pub(crate) fn define(table: &mut Table) {
    table.scalar("with element(anyarray, anyelement, int4...) anyarray lax", |all, _| {
        with_element(&all[0], &all[1], &all[2..])
    });
    table.scalar("with member(jsonb, jsonb, any...) jsonb lax", |all, _| {
        let new = all[1].non_null().map_or(Json::Null, |new| new.json().clone());
        let mut document = match (all[0].non_null(), &all[2]) {
            (Some(old), _) => old.json().clone(),
            (None, Value::Int(_)) => Json::Array(Vec::new()),
            (None, _) => Json::object(Vec::new()),
        };
        let text =
            |step: &Value| if let Value::Int(index) = step { index.to_string() } else { step.text().into() };
        set_member(&mut document, &Vec::from_iter(subscripts(&all[2..], "jsonb")?.iter().map(text)), new)?;
        document.checked().map(Value::from)
    });
}

fn subscripts<'a>(all: &'a [Value], kind: &str) -> Result<&'a [Value]> {
    let null = || {
        Error::new(code::NULL_VALUE_NOT_ALLOWED, format!("{kind} subscript in assignment must not be null"))
    };
    if all.iter().any(Value::is_null) { Err(null()) } else { Ok(all) }
}

/// An array of one dimension grows as needed, with NULLs in between.
pub fn with_element(array: &Value, new: &Value, indexes: &[Value]) -> Result<Value> {
    let (lengths, indexes) = (dimensions(array), subscripts(indexes, "array")?);
    let wrong = |message: &str| Err(Error::new(code::ARRAY_SUBSCRIPT_ERROR, message.to_owned()));
    if lengths.is_empty() {
        if indexes.iter().any(|index| index.int() != 1) {
            return Err(unsupported_bounds());
        }
        return indexes.iter().try_fold(new.clone(), |inner, _| Value::new_array(vec![inner]));
    }
    let is_outside = |(index, &length): (&Value, &usize)| !(1..=length as i64).contains(&index.int());
    match indexes {
        _ if indexes.len() != lengths.len() => wrong("wrong number of array subscripts"),
        [index] if index.int() < 1 => Err(unsupported_bounds()),
        [_, _, ..] if indexes.iter().zip(&lengths).any(is_outside) => wrong("array subscript out of range"),
        _ => replaced(array, new, indexes),
    }
}

fn replaced(old: &Value, new: &Value, indexes: &[Value]) -> Result<Value> {
    let Some((index, inner)) = indexes.split_first() else { return Ok(new.clone()) };
    let (place, mut elements) = (index.int() as usize - 1, old.array().to_vec());
    check_size(place, size_of::<Value>())?;
    governor::work(elements.len());
    elements.extend(governor::paced(elements.len()..=place).map(|_| Value::Null));
    elements[place] = replaced(&elements[place], new, inner)?;
    Ok(elements.into())
}

/// Makes whatever is missing along the path: an array where the next step is a number, and else an object.
fn set_member(json: &mut Json, path: &[String], new: Json) -> Result<()> {
    let Some((step, rest)) = path.split_first() else {
        *json = new;
        return Ok(());
    };
    let number = |step: &str| step.trim_ascii_start().parse::<i32>().ok().map(i64::from);
    let vacant = || match rest.first().and_then(|next| number(next)) {
        Some(..0) => Err(Error::unsupported("a negative subscript of a JSON array that is yet to be made")),
        Some(_) => Ok(Json::Array(Vec::new())),
        None => Ok(Json::object(Vec::new())),
    };
    let member = match json {
        Json::Object(members) => match members.iter().position(|(key, _)| key == step) {
            Some(place) => &mut members[place].1,
            None => {
                let mut member = vacant()?;
                set_member(&mut member, rest, new)?;
                *json = Json::object(members.drain(..).chain([(step.as_str().into(), member)]).collect());
                return Ok(());
            }
        },
        Json::Array(elements) => {
            let index = number(step).ok_or_else(|| Error::invalid_input(Type::INT4, step))?;
            let place = usize::try_from(super::json::from_either_end(index, elements.len()))
                .map_err(|_| Error::invalid_parameter(format!("path element is out of range: {index}")))?;
            if place >= elements.len() {
                check_size(place, size_of::<Json>())?;
                elements.extend(governor::paced(elements.len()..place).map(|_| Json::Null));
                elements.push(vacant()?);
            }
            &mut elements[place]
        }
        _ => return Err(Error::invalid_parameter("cannot replace existing key")),
    };
    set_member(member, rest, new)
}
