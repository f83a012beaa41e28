//! `tsquery`: lexemes, combined by AND, OR, NOT and FOLLOWED BY.

mod binary;
mod parse;

use std::borrow::Cow;
use std::fmt;

pub use self::parse::Dialect;
use crate::syntax::write_lexeme;
use crate::{Error, Result, Weight};

/// Bounds the recursion of everything that walks a query, dropping it included.
const MOST_NODES: usize = 4096;
const LONGEST_DISTANCE: u16 = 1 << 14;

/// The empty query matches nothing.
#[derive(Clone, Debug, PartialEq)]
pub struct Query<'a>(pub Option<Node<'a>>);

#[derive(Clone, Debug, PartialEq)]
pub enum Node<'a> {
    Term(Term<'a>),
    Not(Box<Node<'a>>),
    Pair(Operator, Box<[Node<'a>; 2]>),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Term<'a> {
    pub text: Cow<'a, str>,
    pub is_prefix: bool,
    /// A bit for each weight that it accepts. With none, it accepts all.
    weights: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operator {
    Or,
    And,
    /// The right side starts this many positions after the left one ends.
    FollowedBy(u16),
}

impl Operator {
    pub fn followed_by(distance: i64) -> Result<Operator> {
        let distance = u16::try_from(distance).ok().filter(|&it| it <= LONGEST_DISTANCE);
        distance.map(Operator::FollowedBy).ok_or_else(|| {
            Error::InvalidParameter(format!(
                "distance in phrase operator must be an integer value between zero and {LONGEST_DISTANCE} inclusive"
            ))
        })
    }

    fn precedence(self) -> u8 {
        match self {
            Operator::Or => 1,
            Operator::And => 2,
            Operator::FollowedBy(_) => 3,
        }
    }
}

impl Term<'_> {
    pub(crate) fn is_spelled(&self, lexeme: &str) -> bool {
        if self.is_prefix { lexeme.starts_with(&*self.text) } else { lexeme == self.text }
    }

    pub(crate) fn accepts(&self, weight: Weight) -> bool {
        self.weights == 0 || self.weights & 1 << weight as u8 != 0
    }
}

fn check_size(nodes: usize) -> Result<()> {
    governor::work(1);
    if nodes > MOST_NODES {
        return Err(Error::TooLarge(format!("tsquery has more than {MOST_NODES} words and operators")));
    }
    Ok(())
}

impl<'a> Query<'a> {
    /// An empty side is left out.
    pub fn join(self, operator: Operator, right: Query<'a>) -> Query<'a> {
        Query(match (self.0, right.0) {
            (Some(left), Some(right)) => Some(Node::Pair(operator, Box::new([left, right]))),
            (left, right) => left.or(right),
        })
    }

    pub fn negate(self) -> Query<'a> {
        Query(self.0.map(|node| Node::Not(Box::new(node))))
    }

    /// In PostgreSQL's order: an operator, its right side, and then its left.
    pub fn nodes(&self) -> impl Iterator<Item = &Node<'a>> {
        let mut pending = Vec::from_iter(&self.0);
        std::iter::from_fn(move || {
            let node = pending.pop()?;
            match node {
                Node::Term(_) => {}
                Node::Not(inner) => pending.push(inner),
                Node::Pair(_, sides) => pending.extend(&**sides),
            }
            Some(node)
        })
    }

    pub fn terms(&self) -> impl Iterator<Item = &Term<'a>> {
        self.nodes().filter_map(|node| if let Node::Term(term) = node { Some(term) } else { None })
    }
}

impl<'a> Node<'a> {
    /// What an index can look for: a query without NOT that every match also matches. It is empty if there is none.
    pub fn required(self) -> Query<'a> {
        match self {
            Node::Term(_) => Query(Some(self)),
            Node::Not(_) => Query(None),
            Node::Pair(operator, sides) => {
                let [left, right] = *sides;
                let (left, right) = (left.required(), right.required());
                let is_open = operator == Operator::Or && (left.0.is_none() || right.0.is_none());
                if is_open { Query(None) } else { left.join(operator, right) }
            }
        }
    }

    /// Without weights and prefixes, which no comparison heeds.
    pub fn unmarked(self) -> Node<'a> {
        match self {
            Node::Term(Term { text, .. }) => Node::Term(Term { text, ..Term::default() }),
            Node::Not(inner) => Node::Not(Box::new(inner.unmarked())),
            Node::Pair(operator, sides) => Node::Pair(operator, Box::new(sides.map(Node::unmarked))),
        }
    }

    /// In parentheses if its operator has less than this precedence.
    fn write(&self, precedence: u8, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Node::Term(term) => write!(formatter, "{term}"),
            Node::Not(inner) => formatter.write_str("!").and_then(|()| inner.write(u8::MAX, formatter)),
            Node::Pair(operator, _) if operator.precedence() < precedence => {
                formatter.write_str("( ")?;
                self.write(0, formatter)?;
                formatter.write_str(" )")
            }
            Node::Pair(operator, sides) => {
                sides[0].write(operator.precedence(), formatter)?;
                match operator {
                    Operator::Or => formatter.write_str(" | "),
                    Operator::And => formatter.write_str(" & "),
                    Operator::FollowedBy(1) => formatter.write_str(" <-> "),
                    Operator::FollowedBy(distance) => write!(formatter, " <{distance}> "),
                }?;
                let is_ordered = matches!(operator, Operator::FollowedBy(_));
                sides[1].write(operator.precedence() + u8::from(is_ordered), formatter)
            }
        }
    }
}

impl fmt::Display for Term<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write_lexeme(&self.text, formatter)?;
        if self.is_prefix || self.weights != 0 {
            formatter.write_str(if self.is_prefix { ":*" } else { ":" })?;
        }
        let mut weights = Weight::ALL.into_iter().rev().filter(|&it| self.weights != 0 && self.accepts(it));
        weights.try_for_each(|weight| write!(formatter, "{weight:?}"))
    }
}

impl fmt::Display for Query<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|root| root.write(0, formatter))
    }
}
