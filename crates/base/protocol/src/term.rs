//! Small expressions over a row's cells, which storage can evaluate without the schema.
//!
//! Invariant: a term has exactly the value that SQL gives it, or none at all. Whatever is unusual (an
//! overflow, a NaN, a row older than a column) is *undecided*, and is left to the gateway. So storage
//! raises no SQL errors, and a term costs time in proportion to its size and its row's.

use crate::row::Cell;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

/// Truth values are cells of one byte, as stored booleans are. NULL is SQL's.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Term {
    Column(u16, Form),
    Null,
    Number {
        mantissa: i128,
        scale: u8,
    },
    Bytes(Bytes),
    /// Undecided unless the result's mantissa fits a signed integer of `bits`.
    Arithmetic {
        operator: Operator,
        operands: Box<[Term; 2]>,
        bits: u8,
    },
    /// The truth for when the first operand is less than, equal to and greater than the second.
    Compare {
        truths: [bool; 3],
        operands: Box<[Term; 2]>,
    },
    And(Vec<Term>),
    Or(Vec<Term>),
    Not(Box<Term>),
    IsNull(Box<Term>),
    /// Conditions and results in turn, then the result for when none holds.
    Case(Vec<Term>),
    /// Whether a text consists of these pieces, with anything between one and the next.
    Like {
        text: Box<Term>,
        pieces: Vec<String>,
    },
}

/// How a column's cells are to be taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Form {
    /// A cell that is neither a number nor NULL is undecided.
    Number,
    /// As they are.
    Plain,
    /// Without their trailing spaces.
    Padded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operator {
    Add,
    Subtract,
    Multiply,
}

pub const TRUE: Cell<'static> = Cell::Bytes(&[1]);
const FALSE: Cell<'static> = Cell::Bytes(&[0]);

fn truth(holds: bool) -> Cell<'static> {
    if holds { TRUE } else { FALSE }
}

impl Term {
    /// `None` if it is undecided.
    #[inline]
    pub fn evaluate<'a>(&'a self, row: &[Cell<'a>]) -> Option<Cell<'a>> {
        match self {
            Term::Column(place, form) => match (*row.get(usize::from(*place))?, form) {
                (Cell::Bytes(_), Form::Number) => None,
                (Cell::Bytes(bytes), Form::Padded) => {
                    let length = bytes.iter().rposition(|&byte| byte != b' ').map_or(0, |last| last + 1);
                    Some(Cell::Bytes(&bytes[..length]))
                }
                (cell, _) => Some(cell),
            },
            Term::Number { mantissa, scale } => Some(Cell::Number { mantissa: *mantissa, scale: *scale }),
            _ => self.evaluate_compound(row),
        }
    }

    fn evaluate_compound<'a>(&'a self, row: &[Cell<'a>]) -> Option<Cell<'a>> {
        Some(match self {
            Term::Column(..) | Term::Number { .. } => return self.evaluate(row),
            Term::Null => Cell::Null,
            Term::Bytes(bytes) => Cell::Bytes(bytes),
            Term::Arithmetic { operator, operands, bits } => {
                match (operands[0].evaluate(row)?, operands[1].evaluate(row)?) {
                    (Cell::Null, _) | (_, Cell::Null) => Cell::Null,
                    (left, right) => operator.apply(left, right, *bits)?,
                }
            }
            Term::Compare { truths, operands } => {
                match (operands[0].evaluate(row)?, operands[1].evaluate(row)?) {
                    (Cell::Null, _) | (_, Cell::Null) => Cell::Null,
                    (left, right) => truth(truths[(compare(left, right)? as i8 + 1) as usize]),
                }
            }
            Term::And(terms) => decide(FALSE, TRUE, terms, row)?,
            Term::Or(terms) => decide(TRUE, FALSE, terms, row)?,
            Term::Not(term) => match term.evaluate(row)? {
                Cell::Null => Cell::Null,
                cell => truth(cell == FALSE),
            },
            Term::IsNull(term) => truth(term.evaluate(row)? == Cell::Null),
            Term::Case(terms) => {
                let (otherwise, branches) = terms.split_last()?;
                for [condition, result] in branches.as_chunks().0 {
                    if condition.evaluate(row)? == TRUE {
                        return result.evaluate(row);
                    }
                }
                otherwise.evaluate(row)?
            }
            Term::Like { text, pieces } => match text.evaluate(row)? {
                Cell::Null => Cell::Null,
                Cell::Bytes(bytes) => truth(is_like(std::str::from_utf8(bytes).ok()?, pieces)),
                Cell::Number { .. } => return None,
            },
        })
    }
}

impl Operator {
    /// The exact result, if both are numbers and its mantissa fits a signed integer of `bits`.
    #[inline]
    pub fn apply(self, left: Cell, right: Cell, bits: u8) -> Option<Cell<'static>> {
        let (mantissa, scale) = match (self, left, right) {
            (
                Operator::Multiply,
                Cell::Number { mantissa: left, scale },
                Cell::Number { mantissa: right, scale: other },
            ) => (left.checked_mul(right)?, scale.checked_add(other)?),
            _ => {
                let (left, right, scale) = aligned(left, right)?;
                (
                    if self == Operator::Add { left.checked_add(right) } else { left.checked_sub(right) }?,
                    scale,
                )
            }
        };
        let beyond = mantissa.checked_shr(u32::from(bits).checked_sub(1)?)?;
        matches!(beyond, 0 | -1).then_some(Cell::Number { mantissa, scale })
    }
}

/// The mantissas of two numbers at the larger of their scales, and that scale.
#[inline]
fn aligned(left: Cell, right: Cell) -> Option<(i128, i128, u8)> {
    let (Cell::Number { mantissa: left, scale }, Cell::Number { mantissa: right, scale: other }) =
        (left, right)
    else {
        return None;
    };
    let raised = |mantissa: i128, places: u8| mantissa.checked_mul(10i64.checked_pow(places.into())?.into());
    Some(match scale.cmp(&other) {
        Ordering::Equal => (left, right, scale),
        Ordering::Less => (raised(left, other - scale)?, right, other),
        Ordering::Greater => (left, raised(right, scale - other)?, scale),
    })
}

/// The order of two numbers, or of two strings of bytes.
#[inline]
pub fn compare(left: Cell, right: Cell) -> Option<Ordering> {
    match (left, right) {
        (Cell::Bytes(left), Cell::Bytes(right)) => Some(left.cmp(right)),
        _ => aligned(left, right).map(|(left, right, _)| left.cmp(&right)),
    }
}

/// AND or OR. An undecided term might be an error, so the terms after it cannot settle the matter.
fn decide<'a>(
    decisive: Cell<'a>,
    mut verdict: Cell<'a>,
    terms: &'a [Term],
    row: &[Cell<'a>],
) -> Option<Cell<'a>> {
    for term in terms {
        match term.evaluate(row)? {
            Cell::Null => verdict = Cell::Null,
            cell if cell == decisive => return Some(decisive),
            _ => {}
        }
    }
    Some(verdict)
}

fn is_like(text: &str, pieces: &[String]) -> bool {
    let [first, middle @ .., last] = pieces else { return pieces.first().is_some_and(|only| only == text) };
    let between = text.strip_prefix(first.as_str()).and_then(|rest| rest.strip_suffix(last.as_str()));
    let after = |rest, piece: &String| str::split_once(rest, piece.as_str()).map(|parts| parts.1);
    between.is_some_and(|between| middle.iter().try_fold(between, after).is_some())
}
