//! Arrays. One of several dimensions is an array of rows of equal shape; subscripts start at 1.

use governor::paced;

use crate::value::dimensions;
use crate::{Error, Result, Type, Value, code};

pub(crate) const MAX_DIMENSIONS: usize = 6;

/// Every element, in storage order.
pub(crate) fn flatten(array: &Value) -> Vec<Value> {
    fn append(array: &Value, all: &mut Vec<Value>) {
        match array.array() {
            rows @ [Value::Array(_), ..] => rows.iter().for_each(|row| append(row, all)),
            elements => all.extend(paced(elements).cloned()),
        }
    }
    let mut all = Vec::new();
    append(array, &mut all);
    all
}

pub(crate) fn map(array: &Value, change: &mut dyn FnMut(&Value) -> Result<Value>) -> Result<Value> {
    let mut visit = |element: &Value| match element {
        Value::Array(_) => map(element, change),
        _ => change(element),
    };
    array.array().iter().map(&mut visit).collect()
}

impl Value {
    /// `ARRAY[…]`, whose elements may be arrays if they have one shape.
    pub fn new_array(elements: Vec<Value>) -> Result<Value> {
        let shape = elements.first().map(dimensions).unwrap_or_default();
        if paced(&elements).any(|element| dimensions(element) != shape) {
            let message = "multidimensional arrays must have array expressions with matching dimensions";
            return Err(Error::new(code::ARRAY_SUBSCRIPT_ERROR, message));
        }
        if shape.len() >= MAX_DIMENSIONS {
            return Err(Error::new(
                code::PROGRAM_LIMIT_EXCEEDED,
                "number of array dimensions exceeds the maximum",
            ));
        }
        let hollow = shape.is_empty() && elements.iter().any(|element| matches!(element, Value::Array(_)));
        Ok(if hollow { Vec::new() } else { elements }.into())
    }

    /// The rows of `array_agg` or `ARRAY(SELECT …)`, when they are arrays themselves.
    pub fn from_accumulated_arrays(arrays: Vec<Value>) -> Result<Value> {
        if arrays.contains(&Value::Null) {
            return Err(Error::new(code::NULL_VALUE_NOT_ALLOWED, "cannot accumulate null arrays"));
        }
        if arrays.first().is_some_and(|first| first.array().is_empty()) {
            return Err(Error::new(code::ARRAY_SUBSCRIPT_ERROR, "cannot accumulate empty arrays"));
        }
        Value::new_array(arrays)
    }

    /// Every element of an array, whatever its dimensions, as `= ANY` sees them.
    pub fn elements(&self) -> Vec<Value> {
        flatten(self)
    }
}

/// The catalog's vectors count from 0.
pub(crate) fn lower_bound(ty: Type) -> i64 {
    i64::from(!is_vector(ty))
}

/// Passes `value` unless it is to be a vector, and has a NULL or a second dimension, for which those have no text.
pub(crate) fn check_vector(value: Value, ty: Type) -> Result<Value> {
    if is_vector(ty) && !value.array().iter().all(|element| matches!(element, Value::Int(_))) {
        return Err(Error::new(code::INVALID_BINARY_REPRESENTATION, format!("invalid {ty} data")));
    }
    Ok(value)
}

pub(crate) fn is_vector(ty: Type) -> bool {
    matches!(ty, Type::INT2VECTOR | Type::OIDVECTOR)
}

/// `array[i][j]`, for an array of type `ty`. NULL where there is no such element.
pub fn subscript(array: &Value, ty: Type, indexes: &[Value]) -> Value {
    let element = indexes.iter().try_fold(array, |array, index| match (array, index) {
        (Value::Array(elements), Value::Int(index)) => {
            elements.get(usize::try_from(index - lower_bound(ty)).ok()?)
        }
        _ => None,
    });
    element.filter(|element| !matches!(element, Value::Array(_))).cloned().unwrap_or_default()
}

/// `array[lower:upper]`, with inclusive bounds for each dimension. The array must not be NULL.
pub fn slice(array: &Value, ty: Type, bounds: &[(i64, i64)]) -> Value {
    let Some((&(lower, upper), inner)) = bounds.split_first() else { return array.clone() };
    let Value::Array(elements) = array else { return Vec::<Value>::new().into() };
    let chosen =
        (lower_bound(ty)..).zip(paced(elements.iter())).filter(|(index, _)| (lower..=upper).contains(index));
    Value::new_array(chosen.map(|(_, row)| slice(row, ty, inner)).collect()).expect("all rows are cut alike")
}

pub(crate) fn unsupported_bounds() -> Error {
    Error::unsupported("an array whose subscripts do not start at 1")
}
