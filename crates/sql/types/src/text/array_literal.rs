//! Arrays as text: `{1,2}` and `{{"a b",NULL}}`.

use governor::paced;

use super::{parse_text, to_text};
use crate::array::{MAX_DIMENSIONS, unsupported_bounds};
use crate::large::write_quoted;
use crate::value::dimensions;
use crate::{Environment, Error, Result, Type, Value, code};

pub(super) fn write(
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

pub(super) fn needs_quotes(text: &str, brackets: &str) -> bool {
    text.is_empty()
        || paced(text.chars())
            .any(|c| c.is_ascii_whitespace() || "\",\\\x0b".contains(c) || brackets.contains(c))
}

pub(super) fn parse(input: &str, element_type: Type, environment: &dyn Environment) -> Result<Value> {
    let declared = input.trim_ascii_start().split_once('=').filter(|(bounds, _)| bounds.starts_with('['));
    let mut parser =
        Parser { input, rest: declared.map_or(input, |(_, rest)| rest), element_type, environment };
    let lengths = declared.map(|(bounds, _)| parser.declared_lengths(bounds)).transpose()?;
    let array = parser.array(1)?;
    let is_as_declared = lengths.is_none_or(|lengths| lengths == dimensions(&array));
    if is_as_declared && parser.rest.trim_ascii().is_empty() { Ok(array) } else { Err(parser.malformed()) }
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

    /// Reads `[1:2][3]`.
    fn declared_lengths(&self, bounds: &str) -> Result<Vec<usize>> {
        let length = |bound: &str| {
            let bound =
                bound.trim_ascii_start().strip_prefix('[').and_then(|bound| bound.strip_suffix(']'))?;
            let (lower, upper) = bound.split_once(':').unwrap_or(("1", bound));
            Some((lower.parse::<i32>().ok()?, upper.parse::<i32>().ok()?))
        };
        let checked = |bound| match length(bound).ok_or_else(|| self.malformed())? {
            (1, upper) => usize::try_from(upper).map_err(|_| self.malformed()),
            _ => Err(unsupported_bounds()),
        };
        bounds.trim_ascii_end().split_inclusive(']').take(MAX_DIMENSIONS + 1).map(checked).collect()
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
        if depth > 1 && elements.is_empty() {
            return Err(self.malformed());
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
