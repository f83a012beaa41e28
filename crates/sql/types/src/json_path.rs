//! SQL/JSON paths. A value of the type `jsonpath` is kept as the text that this module prints, and is read again for each call.

mod evaluate;
mod parse;

use std::fmt::{self, Display, Formatter};

use crate::{Json, Text};

pub(crate) struct JsonPath {
    /// A document of the wrong shape is an error. Otherwise arrays are opened or imagined as needed.
    is_strict: bool,
    term: Term,
}

enum Term {
    Root,
    /// The item that a filter is testing.
    Current,
    /// The last index of the array that is being subscripted.
    Last,
    Variable(Text),
    Literal(Json),
    Access(Box<Term>, Vec<Accessor>),
    Signed {
        is_negative: bool,
        operand: Box<Term>,
    },
    Binary(Operator, Box<[Term; 2]>),
    Not(Box<Term>),
    IsUnknown(Box<Term>),
    Exists(Box<Term>),
    LikeRegex {
        subject: Box<Term>,
        pattern: Text,
        flags: String,
    },
}

enum Accessor {
    Member(Text),
    AllMembers,
    AllElements,
    /// Each an index, or the two ends of a range.
    Elements(Vec<(Term, Option<Term>)>),
    /// The item and all below it, between two depths.
    Descendants(u32, u32),
    Filter(Term),
    /// One of [`METHODS`], and the template of `datetime`.
    Method(&'static str, Option<Text>),
}

#[derive(Clone, Copy, PartialEq)]
struct Operator {
    symbol: &'static str,
    precedence: Precedence,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Precedence {
    Or,
    And,
    Comparison,
    Sum,
    Product,
    Sign,
    Primary,
}

const METHODS: [&str; 8] = ["abs", "ceiling", "datetime", "double", "floor", "keyvalue", "size", "type"];
/// The depth that is written `last`.
const DEEPEST: u32 = u32::MAX;

impl Term {
    fn is_predicate(&self) -> bool {
        match self {
            Term::Binary(operator, _) => operator.precedence <= Precedence::Comparison,
            _ => matches!(self, Term::Not(_) | Term::IsUnknown(_) | Term::Exists(_) | Term::LikeRegex { .. }),
        }
    }

    fn precedence(&self) -> Precedence {
        match self {
            Term::Binary(operator, _) => operator.precedence,
            Term::Signed { .. } => Precedence::Sign,
            _ => Precedence::Primary,
        }
    }
}

/// A term, in parentheses unless it binds more tightly than the operator beside it.
struct Operand<'a>(&'a Term, Precedence);

impl Display for Operand<'_> {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let is_operation =
            self.0.precedence() < Precedence::Primary || matches!(self.0, Term::LikeRegex { .. });
        if is_operation && self.0.precedence() <= self.1 {
            write!(out, "({})", self.0)
        } else {
            self.0.fmt(out)
        }
    }
}

fn quoted(text: &Text) -> Json {
    Json::String(text.clone())
}

impl Display for JsonPath {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        write!(
            out,
            "{}{}",
            if self.is_strict { "strict " } else { "" },
            Operand(&self.term, Precedence::Primary)
        )
    }
}

impl Display for Term {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        match self {
            Term::Root => out.write_str("$"),
            Term::Current => out.write_str("@"),
            Term::Last => out.write_str("last"),
            Term::Variable(name) => write!(out, "${}", quoted(name)),
            Term::Literal(value) => value.fmt(out),
            Term::Access(base, accessors) => {
                if base.is_predicate() || matches!(**base, Term::Literal(Json::Number(_))) {
                    write!(out, "({base})")?;
                } else {
                    Operand(base, Precedence::Primary).fmt(out)?;
                }
                accessors.iter().try_for_each(|accessor| accessor.fmt(out))
            }
            Term::Signed { is_negative, operand } => {
                write!(out, "{}{}", if *is_negative { '-' } else { '+' }, Operand(operand, Precedence::Sign))
            }
            Term::Binary(Operator { symbol, precedence }, sides) => {
                write!(
                    out,
                    "{} {symbol} {}",
                    Operand(&sides[0], *precedence),
                    Operand(&sides[1], *precedence)
                )
            }
            Term::Not(predicate) => write!(out, "!({predicate})"),
            Term::IsUnknown(predicate) => write!(out, "({predicate}) is unknown"),
            Term::Exists(term) => write!(out, "exists ({term})"),
            Term::LikeRegex { subject, pattern, flags } => {
                write!(out, "{} like_regex {}", Operand(subject, Precedence::Primary), quoted(pattern))?;
                if flags.is_empty() { Ok(()) } else { write!(out, " flag \"{flags}\"") }
            }
        }
    }
}

impl Display for Accessor {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        let depth = |depth: u32| if depth == DEEPEST { "last".to_owned() } else { depth.to_string() };
        match self {
            Accessor::Member(key) => write!(out, ".{}", quoted(key)),
            Accessor::AllMembers => out.write_str(".*"),
            Accessor::AllElements => out.write_str("[*]"),
            Accessor::Elements(subscripts) => {
                for (place, (from, to)) in subscripts.iter().enumerate() {
                    write!(out, "{}{from}", if place == 0 { '[' } else { ',' })?;
                    to.iter().try_for_each(|to| write!(out, " to {to}"))?;
                }
                out.write_str("]")
            }
            Accessor::Descendants(0, DEEPEST) => out.write_str(".**"),
            Accessor::Descendants(first, last) if first == last => write!(out, ".**{{{}}}", depth(*first)),
            Accessor::Descendants(first, last) => write!(out, ".**{{{} to {}}}", depth(*first), depth(*last)),
            Accessor::Filter(predicate) => write!(out, "?({predicate})"),
            Accessor::Method(name, Some(template)) => write!(out, ".{name}({})", quoted(template)),
            Accessor::Method(name, None) => write!(out, ".{name}()"),
        }
    }
}
