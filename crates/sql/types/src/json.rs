//! JSON. A `jsonb` is a tree with exact numbers and sorted, distinct keys; a `json` stays the text it came as.

use std::cmp::Ordering;
use std::fmt::{self, Write};
use std::hash::{Hash, Hasher};
use std::str::FromStr;

use crate::PIECE_BYTES;
use crate::{Error, Numeric, Result, Text, code};

/// Bounds the recursion of everything that walks a tree.
const MAX_DEPTH: usize = 500;

/// Cloning, comparing and hashing are written out, since each must count its work.
#[derive(Debug)]
pub enum Json {
    Null,
    String(Text),
    Number(Numeric),
    Bool(bool),
    Array(Vec<Json>),
    /// Shorter keys first, then by bytes.
    Object(Vec<(Text, Json)>),
}

impl Json {
    /// Of two members with one key, the later wins.
    pub fn object(mut members: Vec<(Text, Json)>) -> Json {
        members.reverse();
        members.sort_by(|(left, _), (right, _)| key_order(left, right));
        members.dedup_by(|later, earlier| later.0 == earlier.0);
        Json::Object(members)
    }

    pub fn kind(&self) -> &'static str {
        ["null", "string", "number", "boolean", "array", "object"][usize::from(self.rank())]
    }

    pub(crate) fn rank(&self) -> u8 {
        match self {
            Json::Null => 0,
            Json::String(_) => 1,
            Json::Number(_) => 2,
            Json::Bool(_) => 3,
            Json::Array(_) => 4,
            Json::Object(_) => 5,
        }
    }

    pub(crate) fn member(&self, key: &str) -> Option<&Json> {
        let Json::Object(members) = self else { return None };
        members.binary_search_by(|(name, _)| key_order(name, key)).ok().map(|index| &members[index].1)
    }

    pub(crate) fn children(&self) -> impl Iterator<Item = &Json> {
        let (elements, members) = match self {
            Json::Array(elements) => (&elements[..], &[][..]),
            Json::Object(members) => (&[][..], &members[..]),
            _ => Default::default(),
        };
        governor::paced(elements.iter().chain(members.iter().map(|member| &member.1)))
    }

    /// Counts the work of one pass over this node, without its children.
    fn work_on_top(&self) {
        governor::work_on_bytes(if let Json::String(text) = self { text.len() } else { 0 });
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let own = if let Json::String(text) = self { text.len() } else { 0 };
        size_of::<(Text, Json)>() + own + self.children().map(Json::size_bytes).sum::<usize>()
    }

    /// Refuses a tree, put together from others, that could not be read back.
    pub(crate) fn checked(self) -> Result<Json> {
        fn depth(json: &Json) -> usize {
            json.children().map(|child| 1 + depth(child)).max().unwrap_or(0)
        }
        if depth(&self) > MAX_DEPTH { Err(too_deep()) } else { Ok(self) }
    }

    /// At the top, and only there, PostgreSQL sorts an empty array before everything else.
    pub(crate) fn sorts_first(&self) -> bool {
        matches!(self, Json::Array(elements) if elements.is_empty())
    }

    pub(crate) fn cmp_documents(&self, other: &Json) -> Ordering {
        other.sorts_first().cmp(&self.sorts_first()).then_with(|| self.cmp(other))
    }

    /// `jsonb_pretty` indents; otherwise all is on one line.
    pub(crate) fn write(&self, out: &mut impl Write, indent: Option<usize>) -> fmt::Result {
        let (brackets, keys) = match self {
            Json::Null => return out.write_str("null"),
            Json::String(text) => return write_string(out, text),
            Json::Number(number) => return write!(out, "{number}"),
            Json::Bool(truth) => return write!(out, "{truth}"),
            Json::Array(_) => (['[', ']'], &[][..]),
            Json::Object(members) => (['{', '}'], &members[..]),
        };
        let inner = indent.map(|width| width + 4);
        out.write_char(brackets[0])?;
        for (index, child) in self.children().enumerate() {
            match inner {
                Some(width) => write!(out, "{}\n{:width$}", if index > 0 { "," } else { "" }, "")?,
                None => out.write_str(if index > 0 { ", " } else { "" })?,
            }
            if let Some((key, _)) = keys.get(index) {
                write_string(out, key)?;
                out.write_str(": ")?;
            }
            child.write(out, inner)?;
        }
        if let Some(width) = indent {
            write!(out, "\n{:width$}", "")?;
        }
        out.write_char(brackets[1])
    }
}

fn key_order(left: &str, right: &str) -> Ordering {
    governor::work_on_bytes(left.len());
    (left.len(), left).cmp(&(right.len(), right))
}

fn too_deep() -> Error {
    Error::new(code::STATEMENT_TOO_COMPLEX, format!("JSON is nested more than {MAX_DEPTH} levels deep"))
}

impl Clone for Json {
    fn clone(&self) -> Json {
        governor::work(1);
        match self {
            Json::Null => Json::Null,
            Json::String(text) => Json::String(text.clone()),
            Json::Number(number) => Json::Number(number.clone()),
            Json::Bool(truth) => Json::Bool(*truth),
            Json::Array(elements) => Json::Array(elements.clone()),
            Json::Object(members) => Json::Object(members.clone()),
        }
    }
}

impl Hash for Json {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.work_on_top();
        self.rank().hash(state);
        match self {
            Json::Null => {}
            Json::String(text) => text.hash(state),
            Json::Number(number) => number.hash(state),
            Json::Bool(truth) => truth.hash(state),
            Json::Array(elements) => elements.hash(state),
            Json::Object(members) => members.hash(state),
        }
    }
}

impl PartialEq for Json {
    fn eq(&self, other: &Json) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Json {}

impl Ord for Json {
    fn cmp(&self, other: &Json) -> Ordering {
        self.work_on_top();
        match (self, other) {
            (Json::String(left), Json::String(right)) => left.cmp(right),
            (Json::Number(left), Json::Number(right)) => left.cmp(right),
            (Json::Bool(left), Json::Bool(right)) => left.cmp(right),
            (Json::Array(left), Json::Array(right)) => (left.len(), left).cmp(&(right.len(), right)),
            (Json::Object(left), Json::Object(right)) => (left.len(), left).cmp(&(right.len(), right)),
            _ => self.rank().cmp(&other.rank()),
        }
    }
}

impl PartialOrd for Json {
    fn partial_cmp(&self, other: &Json) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Json {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.write(formatter, None)
    }
}

fn write_string(out: &mut impl Write, text: &str) -> fmt::Result {
    out.write_char('"')?;
    let mut rest = text;
    while !rest.is_empty() {
        let piece;
        (piece, rest) = rest.split_at(rest.floor_char_boundary(PIECE_BYTES));
        governor::work_on_bytes(piece.len());
        let quoted = serde_json::to_string(piece).map_err(|_| fmt::Error)?;
        out.write_str(&quoted[1..quoted.len() - 1])?;
    }
    out.write_char('"')
}

impl FromStr for Json {
    type Err = Error;

    fn from_str(input: &str) -> Result<Json> {
        Parser { rest: input, reads: Reads::Everything }.document()
    }
}

/// Whether this is a value of the type `json`, which is kept as written. So only its syntax counts.
pub(crate) fn check_written(input: &str) -> Result<()> {
    Parser { rest: input, reads: Reads::Syntax }.document().map(drop)
}

/// A member or element of a `json` value, exactly as written.
pub(crate) struct Raw<'a> {
    pub key: Option<Text>,
    pub text: &'a str,
}

/// The members or elements of a valid document; none if it is a scalar.
pub(crate) fn raw_children(document: &str) -> Result<Vec<Raw<'_>>> {
    split(Parser { rest: document.trim_ascii(), reads: Reads::Strings })
}

/// The elements of a valid array, whatever their strings and numbers are.
pub(crate) fn unread_elements(array: &str) -> Result<Vec<Raw<'_>>> {
    split(Parser { rest: array.trim_ascii(), reads: Reads::Syntax })
}

fn split(mut parser: Parser<'_>) -> Result<Vec<Raw<'_>>> {
    let mut children = Vec::new();
    parser.container(|parser, key| {
        let start = parser.rest;
        parser.value(0)?;
        children.push(Raw { key, text: start[..start.len() - parser.rest.len()].trim_ascii() });
        Ok(())
    })?;
    Ok(children)
}

/// Our own, because the libraries' parsers keep neither a number's scale nor a member's spelling.
struct Parser<'a> {
    rest: &'a str,
    reads: Reads,
}

#[derive(PartialEq)]
enum Reads {
    /// A string may have `\u0000` or half of a surrogate pair, and a number be of any size.
    Syntax,
    /// A number may still be of any size.
    Strings,
    Everything,
}

impl Parser<'_> {
    fn document(mut self) -> Result<Json> {
        let json = self.value(0)?;
        if self.rest.is_empty() { Ok(json) } else { Err(self.unexpected()) }
    }

    fn unexpected(&self) -> Error {
        let detail = match self.rest.chars().take(20).collect::<String>() {
            end if end.is_empty() => "The input string ended unexpectedly.".into(),
            text => format!("The input is invalid at \"{text}\"."),
        };
        Error::new(code::INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
            .with_detail(detail)
    }

    fn advance(&mut self, bytes: usize) {
        governor::work_on_bytes(bytes);
        self.rest = self.rest[bytes..].trim_start_matches([' ', '\t', '\n', '\r']);
    }

    fn eat(&mut self, token: &str) -> bool {
        self.rest.starts_with(token).then(|| self.advance(token.len())).is_some()
    }

    fn expect(&mut self, token: &str) -> Result<()> {
        if self.eat(token) { Ok(()) } else { Err(self.unexpected()) }
    }

    fn value(&mut self, depth: usize) -> Result<Json> {
        if depth > MAX_DEPTH {
            return Err(too_deep());
        }
        self.advance(0);
        match self.rest.bytes().next() {
            Some(b'"') => self.string().map(Json::String),
            Some(b'[') => {
                let mut elements = Vec::new();
                self.container(|parser, _| parser.value(depth + 1).map(|element| elements.push(element)))?;
                Ok(Json::Array(elements))
            }
            Some(b'{') => {
                let mut members = Vec::new();
                self.container(|parser, key| {
                    parser.value(depth + 1).map(|value| members.extend(key.zip(Some(value))))
                })?;
                Ok(Json::object(members))
            }
            _ if self.eat("null") => Ok(Json::Null),
            _ if self.eat("true") => Ok(Json::Bool(true)),
            _ if self.eat("false") => Ok(Json::Bool(false)),
            _ => self.number().map(Json::Number),
        }
    }

    /// Calls `child` at each element or member's value.
    fn container(&mut self, mut child: impl FnMut(&mut Self, Option<Text>) -> Result<()>) -> Result<()> {
        let keyed = self.eat("{");
        let close = if keyed { "}" } else { "]" };
        if !keyed && !self.eat("[") || self.eat(close) {
            return Ok(());
        }
        loop {
            let key =
                keyed.then(|| self.string().and_then(|key| self.expect(":").map(|()| key))).transpose()?;
            child(self, key)?;
            if !self.eat(",") {
                return self.expect(close);
            }
        }
    }

    fn string(&mut self) -> Result<Text> {
        if self.reads == Reads::Syntax && self.rest.starts_with('"') {
            let mut strings =
                serde_json::Deserializer::from_str(self.rest).into_iter::<serde::de::IgnoredAny>();
            strings.next().and_then(Result::ok).ok_or_else(|| self.unexpected())?;
            self.advance(strings.byte_offset());
            return Ok("".into());
        }
        let mut strings = serde_json::Deserializer::from_str(self.rest).into_iter::<String>();
        let text = strings.next().and_then(Result::ok).ok_or_else(|| self.unexpected())?;
        if text.contains('\0') {
            return Err(Error::new(code::UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence")
                .with_detail("\\u0000 cannot be converted to text."));
        }
        self.advance(strings.byte_offset());
        Ok(text.into())
    }

    fn number(&mut self) -> Result<Numeric> {
        let length = self.rest.bytes().take_while(|byte| b"0123456789+-.eE".contains(byte)).count();
        let token = &self.rest[..length];
        serde_json::from_str::<serde::de::IgnoredAny>(token).map_err(|_| self.unexpected())?;
        self.advance(length);
        if self.reads == Reads::Everything { token } else { "0" }.parse()
    }
}
