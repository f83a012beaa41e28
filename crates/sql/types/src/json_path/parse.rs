//! Reads a JSON path, by precedence climbing.

use std::str::FromStr;

use super::{Accessor, DEEPEST, JsonPath, METHODS, Operator, Precedence, Term, evaluate};
use crate::{Error, Json, Result, Text, Type, code};

/// Bounds the recursion of all that walks a path, since each part may nest in the last.
const MOST_PARTS: usize = 500;
/// A word ends at any of these, or at white space.
const PUNCTUATION: &str = "?%$.[]{}()|&!=<>@#,*:-+/\"";

/// Each as it is written and as it is printed. A longer spelling comes before its prefix.
const OPERATORS: [(&str, &str, Precedence); 14] = [
    ("||", "||", Precedence::Or),
    ("&&", "&&", Precedence::And),
    ("==", "==", Precedence::Comparison),
    ("!=", "!=", Precedence::Comparison),
    ("<>", "!=", Precedence::Comparison),
    ("<=", "<=", Precedence::Comparison),
    (">=", ">=", Precedence::Comparison),
    ("<", "<", Precedence::Comparison),
    (">", ">", Precedence::Comparison),
    ("+", "+", Precedence::Sum),
    ("-", "-", Precedence::Sum),
    ("*", "*", Precedence::Product),
    ("/", "/", Precedence::Product),
    ("%", "%", Precedence::Product),
];

#[derive(Default)]
struct Parser<'a> {
    /// It never starts with white space or a comment.
    rest: &'a str,
    parts: usize,
    is_in_filter: bool,
    is_in_subscript: bool,
}

impl FromStr for JsonPath {
    type Err = Error;

    fn from_str(input: &str) -> Result<JsonPath> {
        let mut parser = Parser { rest: input, ..Parser::default() };
        parser.advance(0);
        if parser.rest.is_empty() {
            return Err(Error::invalid_input(Type::JSONPATH, input));
        }
        let is_strict = !parser.eat_keyword("lax") && parser.eat_keyword("strict");
        let term = parser.term(None)?;
        parser.require(parser.rest.is_empty())?;
        Ok(JsonPath { is_strict, term })
    }
}

fn ends_word(letter: char) -> bool {
    letter.is_ascii_whitespace() || PUNCTUATION.contains(letter)
}

impl Parser<'_> {
    fn unexpected(&self) -> Error {
        let near: String = self.rest.chars().take(20).collect();
        Error::new(code::SYNTAX_ERROR, format!("syntax error at or near \"{near}\" of jsonpath input"))
    }

    fn require(&self, condition: bool) -> Result<()> {
        condition.then_some(()).ok_or_else(|| self.unexpected())
    }

    fn advance(&mut self, bytes: usize) {
        self.rest = self.rest[bytes..].trim_ascii_start();
        while let Some((_, after)) = self.rest.strip_prefix("/*").and_then(|comment| comment.split_once("*/"))
        {
            self.rest = after.trim_ascii_start();
        }
    }

    fn eat(&mut self, token: &str) -> bool {
        self.rest.starts_with(token).then(|| self.advance(token.len())).is_some()
    }

    fn expect(&mut self, token: &str) -> Result<()> {
        let is_there = self.eat(token);
        self.require(is_there)
    }

    fn word(&self) -> &str {
        self.rest.split(ends_word).next().unwrap_or_default()
    }

    fn eat_keyword(&mut self, keyword: &str) -> bool {
        self.word().eq_ignore_ascii_case(keyword).then(|| self.advance(keyword.len())).is_some()
    }

    fn count_part(&mut self) -> Result<()> {
        self.parts += 1;
        let too_many =
            || Error::new(code::STATEMENT_TOO_COMPLEX, format!("a jsonpath may have {MOST_PARTS} parts"));
        (self.parts <= MOST_PARTS).then_some(()).ok_or_else(too_many)
    }

    /// A term whose operators all bind more tightly than `floor`.
    fn term(&mut self, floor: Option<Precedence>) -> Result<Term> {
        let mut left = self.operand()?;
        loop {
            let may_compare = floor < Some(Precedence::Comparison) && !left.is_predicate();
            let operator = OPERATORS.iter().find(|it| self.rest.starts_with(it.0) && floor < Some(it.2));
            left = if let Some(&(written, symbol, precedence)) = operator {
                self.advance(written.len());
                let sides = [left, self.term(Some(precedence))?];
                self.require(
                    sides.iter().all(|side| side.is_predicate() == (precedence <= Precedence::And)),
                )?;
                Term::Binary(Operator { symbol, precedence }, Box::new(sides))
            } else if may_compare && self.eat_keyword("starts") {
                let has_with = self.eat_keyword("with");
                let prefix = self.operand()?;
                self.require(
                    has_with && matches!(prefix, Term::Variable(_) | Term::Literal(Json::String(_))),
                )?;
                Term::Binary(
                    Operator { symbol: "starts with", precedence: Precedence::Comparison },
                    Box::new([left, prefix]),
                )
            } else if may_compare && self.eat_keyword("like_regex") {
                self.like_regex(left)?
            } else {
                return Ok(left);
            };
        }
    }

    fn term_of_kind(&mut self, is_predicate: bool) -> Result<Term> {
        let term = self.term(None)?;
        self.require(term.is_predicate() == is_predicate).map(|()| term)
    }

    fn in_parentheses(&mut self, is_predicate: bool) -> Result<Term> {
        self.expect("(")?;
        let term = self.term_of_kind(is_predicate)?;
        self.expect(")").map(|()| term)
    }

    fn like_regex(&mut self, subject: Term) -> Result<Term> {
        const FLAGS: &str = "ismxq";
        let pattern = self.string()?;
        let written = if self.eat_keyword("flag") { self.string()? } else { Text::default() };
        self.require(written.chars().all(|flag| FLAGS.contains(flag)))?;
        let flags: String = FLAGS.chars().filter(|flag| written.contains(*flag)).collect();
        evaluate::regex(&pattern, &flags, crate::Cases::UpperAndLower)?;
        Ok(Term::LikeRegex { subject: subject.into(), pattern, flags })
    }

    fn operand(&mut self) -> Result<Term> {
        self.count_part()?;
        let is_negative = self.eat("-");
        if is_negative || self.eat("+") {
            return match self.operand()? {
                Term::Literal(Json::Number(number)) => {
                    Ok(Term::Literal(Json::Number(if is_negative { number.negate() } else { number })))
                }
                operand => self
                    .require(!operand.is_predicate())
                    .map(|()| Term::Signed { is_negative, operand: operand.into() }),
            };
        }
        let is_negated = self.eat("!");
        if self.eat_keyword("exists") {
            let exists = Term::Exists(self.in_parentheses(false)?.into());
            return Ok(if is_negated { Term::Not(exists.into()) } else { exists });
        } else if is_negated {
            return Ok(Term::Not(self.in_parentheses(true)?.into()));
        }
        let base = self.primary()?;
        if base.is_predicate() && self.eat_keyword("is") {
            let is_complete = self.eat_keyword("unknown");
            return self.require(is_complete).map(|()| Term::IsUnknown(base.into()));
        }
        let (base, mut accessors) = match base {
            Term::Access(inner, accessors) => (*inner, accessors),
            base => (base, Vec::new()),
        };
        while let Some(accessor) = self.accessor()? {
            self.count_part()?;
            accessors.push(accessor);
        }
        Ok(if accessors.is_empty() { base } else { Term::Access(base.into(), accessors) })
    }

    fn primary(&mut self) -> Result<Term> {
        let constants = [("null", Json::Null), ("true", Json::Bool(true)), ("false", Json::Bool(false))];
        if let Some((word, value)) = constants.into_iter().find(|constant| constant.0 == self.word()) {
            self.advance(word.len());
            return Ok(Term::Literal(value));
        }
        Ok(match self.rest.as_bytes() {
            [b'$', next, ..] if *next == b'"' || !ends_word(char::from(*next)) => {
                self.rest = &self.rest[1..];
                Term::Variable(self.name()?)
            }
            [b'"', ..] => Term::Literal(Json::String(self.string()?)),
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => Term::Literal(self.number()?),
            _ if self.eat("$") => Term::Root,
            _ if self.is_in_filter && self.eat("@") => Term::Current,
            _ if self.is_in_subscript && self.eat_keyword("last") => Term::Last,
            _ => {
                self.expect("(")?;
                let term = self.term(None)?;
                self.expect(")").map(|()| term)?
            }
        })
    }

    fn accessor(&mut self) -> Result<Option<Accessor>> {
        Ok(Some(if self.eat("?") {
            let outer = std::mem::replace(&mut self.is_in_filter, true);
            let predicate = self.in_parentheses(true)?;
            self.is_in_filter = outer;
            Accessor::Filter(predicate)
        } else if self.eat("[") {
            let accessor = if self.eat("*") { Accessor::AllElements } else { self.subscripts()? };
            self.expect("]").map(|()| accessor)?
        } else if !self.eat(".") {
            return Ok(None);
        } else if self.eat("**") {
            self.depths()?
        } else if self.eat("*") {
            Accessor::AllMembers
        } else {
            self.member_or_method()?
        }))
    }

    fn member_or_method(&mut self) -> Result<Accessor> {
        self.require(!self.rest.starts_with(|first: char| first.is_ascii_digit()))?;
        let method = METHODS.into_iter().find(|method| self.word().eq_ignore_ascii_case(method));
        let key = self.name()?;
        let Some(method) = method.filter(|_| self.eat("(")) else { return Ok(Accessor::Member(key)) };
        let template =
            (method == "datetime" && self.rest.starts_with('"')).then(|| self.string()).transpose()?;
        self.expect(")").map(|()| Accessor::Method(method, template))
    }

    fn subscripts(&mut self) -> Result<Accessor> {
        let (outer, mut subscripts) = (std::mem::replace(&mut self.is_in_subscript, true), Vec::new());
        while subscripts.is_empty() || self.eat(",") {
            let from = self.term_of_kind(false)?;
            subscripts.push((from, self.eat_keyword("to").then(|| self.term_of_kind(false)).transpose()?));
        }
        self.is_in_subscript = outer;
        Ok(Accessor::Elements(subscripts))
    }

    fn depths(&mut self) -> Result<Accessor> {
        let depth = |parser: &mut Self| {
            if parser.eat_keyword("last") {
                return Ok(DEEPEST);
            }
            let depth = parser.word().parse().map_err(|_| parser.unexpected());
            parser.advance(parser.word().len());
            depth
        };
        if !self.eat("{") {
            return Ok(Accessor::Descendants(0, DEEPEST));
        }
        let first = depth(self)?;
        let last = if self.eat_keyword("to") { depth(self)? } else { first };
        self.expect("}").map(|()| Accessor::Descendants(first, last))
    }

    fn number(&mut self) -> Result<Json> {
        let bytes = self.rest.as_bytes();
        let digits_from =
            |start: usize| start + bytes[start..].iter().take_while(|byte| byte.is_ascii_digit()).count();
        let mut end = if bytes[0] == b'0' { 1 } else { digits_from(0) };
        if bytes.get(end) == Some(&b'.') {
            end = digits_from(end + 1);
        }
        if let [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] | [b'e' | b'E', b'0'..=b'9', ..] = bytes[end..] {
            end = digits_from(end + 2);
        }
        self.require(self.rest[end..].chars().next().is_none_or(ends_word))?;
        let number = self.rest[..end].parse()?;
        self.advance(end);
        Ok(Json::Number(number))
    }

    /// A word or a string.
    fn name(&mut self) -> Result<Text> {
        if self.rest.starts_with('"') {
            return self.string();
        }
        let word = self.unescaped_until(ends_word)?;
        self.advance(0);
        self.require(!word.is_empty()).map(|()| word)
    }

    fn string(&mut self) -> Result<Text> {
        self.rest = self.rest.strip_prefix('"').ok_or_else(|| self.unexpected())?;
        let text = self.unescaped_until(|letter| letter == '"')?;
        self.expect("\"").map(|()| text)
    }

    /// JavaScript's escapes, whose numbers are units of UTF-16.
    fn unescaped_until(&mut self, is_end: fn(char) -> bool) -> Result<Text> {
        let mut units = Vec::new();
        while let Some(letter) = self.rest.chars().next().filter(|letter| !is_end(*letter)) {
            governor::work(1);
            self.rest = &self.rest[letter.len_utf8()..];
            let number = if letter == '\\' { self.escape()? } else { letter.into() };
            match char::from_u32(number) {
                Some('\0') => {
                    return Err(Error::new(
                        code::UNTRANSLATABLE_CHARACTER,
                        "unsupported Unicode escape sequence",
                    ));
                }
                Some(letter) => units.extend_from_slice(letter.encode_utf16(&mut [0; 2])),
                None => units.push(u16::try_from(number).map_err(|_| self.unexpected())?),
            }
        }
        let unpaired =
            |_| Error::new(code::INVALID_TEXT_REPRESENTATION, "invalid input syntax for type jsonpath");
        Ok(String::from_utf16(&units).map_err(unpaired)?.into())
    }

    fn escape(&mut self) -> Result<u32> {
        let letter = self.rest.chars().next().ok_or_else(|| self.unexpected())?;
        self.rest = &self.rest[letter.len_utf8()..];
        let split = match (letter, self.rest.strip_prefix('{')) {
            ('u', Some(braced)) => braced.split_once('}'),
            ('u', None) => self.rest.split_at_checked(4),
            ('x', _) => self.rest.split_at_checked(2),
            _ => return Ok("btnvfr".find(letter).map_or(letter.into(), |place| 0x08 + place as u32)),
        };
        let split = split.filter(|(digits, _)| digits.len() <= 6 && !digits.starts_with('+'));
        let (digits, rest) = split.ok_or_else(|| self.unexpected())?;
        self.rest = rest;
        u32::from_str_radix(digits, 16).map_err(|_| self.unexpected())
    }
}
