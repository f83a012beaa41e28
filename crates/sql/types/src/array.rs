//! Arrays. One of several dimensions is an array of rows of equal shape; subscripts start at 1.

use governor::paced;

use crate::large::write_quoted;
use crate::{Environment, Error, Result, Type, Value, code, parse_text, to_text};

pub(crate) const MAX_DIMENSIONS: usize = 6;

/// The length of each dimension; none for an empty array.
pub(crate) fn dimensions(mut array: &Value) -> Vec<usize> {
    let mut lengths = Vec::new();
    while let Value::Array(elements) = array {
        let Some(first) = elements.first() else { return Vec::new() };
        lengths.push(elements.len());
        array = first;
    }
    lengths
}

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

    /// Every element of an array, whatever its dimensions, as `= ANY` sees them.
    pub fn elements(&self) -> Vec<Value> {
        flatten(self)
    }
}

/// The catalog's vectors count from 0.
pub(crate) fn lower_bound(ty: Type) -> i64 {
    i64::from(!is_vector(ty))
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

pub(crate) fn write(
    array: &Value,
    element_type: Type,
    environment: &dyn Environment,
    out: &mut Vec<u8>,
) -> Result<()> {
    out.push(b'{');
    for (index, element) in paced(array.array()).enumerate() {
        out.extend((index > 0).then_some(b','));
        match element {
            Value::Null => out.extend(b"NULL"),
            Value::Array(_) => write(element, element_type, environment, out)?,
            _ => {
                let text = to_text(element, element_type, environment)?;
                if needs_quotes(&text, "{}") || text.eq_ignore_ascii_case("null") {
                    write_quoted(&text, |_| b'\\', out)?;
                } else {
                    out.extend(text.bytes());
                }
            }
        }
    }
    out.push(b'}');
    Ok(())
}

pub(crate) fn needs_quotes(text: &str, brackets: &str) -> bool {
    text.is_empty()
        || paced(text.chars())
            .any(|c| c.is_ascii_whitespace() || "\",\\\x0b".contains(c) || brackets.contains(c))
}

pub(crate) fn parse(input: &str, element_type: Type, environment: &dyn Environment) -> Result<Value> {
    let rest = match input.trim_ascii_start().split_once('=') {
        Some((bounds, rest)) if bounds.starts_with('[') => {
            if bounds.split('[').skip(1).any(|bound| bound.contains(':') && !bound.starts_with("1:")) {
                return Err(unsupported_bounds());
            }
            rest
        }
        _ => input,
    };
    let mut parser = Parser { input, rest, element_type, environment };
    let array = parser.array(1)?;
    if parser.rest.trim_ascii().is_empty() { Ok(array) } else { Err(parser.malformed()) }
}

pub(crate) fn unsupported_bounds() -> Error {
    Error::unsupported("an array whose subscripts do not start at 1")
}

struct Parser<'a> {
    input: &'a str,
    rest: &'a str,
    element_type: Type,
    environment: &'a dyn Environment,
}

impl Parser<'_> {
    fn malformed(&self) -> Error {
        Error::new(code::INVALID_TEXT_REPRESENTATION, format!("malformed array literal: \"{}\"", self.input))
    }

    fn eat(&mut self, token: char) -> bool {
        self.rest = self.rest.trim_ascii_start();
        self.rest.strip_prefix(token).map(|rest| self.rest = rest).is_some()
    }

    fn array(&mut self, depth: usize) -> Result<Value> {
        if depth > MAX_DIMENSIONS || !self.eat('{') {
            return Err(self.malformed());
        }
        let mut elements = Vec::new();
        while !self.eat('}') {
            governor::work(1);
            if !elements.is_empty() && !self.eat(',') {
                return Err(self.malformed());
            }
            let nested = self.rest.trim_ascii_start().starts_with('{');
            elements.push(if nested { self.array(depth + 1)? } else { self.element()? });
        }
        Value::new_array(elements).map_err(|_| self.malformed())
    }

    fn element(&mut self) -> Result<Value> {
        let quoted = self.eat('"');
        // Trailing space is dropped, but not from within `literal` bytes that were quoted or escaped.
        let (mut text, mut literal, mut characters) = (String::new(), 0, self.rest.chars());
        loop {
            match characters.next().ok_or_else(|| self.malformed())? {
                '\\' => {
                    text.extend(characters.next());
                    literal = text.len();
                }
                '"' if quoted => {
                    self.rest = characters.as_str();
                    return parse_text(self.element_type, &text, self.environment);
                }
                ',' | '}' if !quoted && !text.is_empty() => break,
                ',' | '{' | '}' | '"' if !quoted => return Err(self.malformed()),
                other => text.push(other),
            }
            self.rest = characters.as_str();
        }
        match &text[..text.trim_ascii_end().len().max(literal)] {
            null if literal == 0 && null.eq_ignore_ascii_case("null") => Ok(Value::Null),
            text => parse_text(self.element_type, text, self.environment),
        }
    }
}
