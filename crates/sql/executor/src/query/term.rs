//! Translates expressions over one table's row into the terms that storage can evaluate.
//!
//! Invariant: wherever a term is decided, its expression raises no error and has the same value.

use bytes::Bytes;
use planner::expression::{Comparison, Expr, Op};
use planner::plan::{Scan, Slots};
use protocol::row::Cell;
use protocol::term::{Form, Operator, Term};
use types::{Type, Value};

use crate::Execution;

/// The most parts in all the terms of one scan, which bounds what a row can cost storage.
const MOST_PARTS: usize = 256;
/// A longer constant is not worth sending with every request.
pub(super) const LONGEST_CONSTANT_BYTES: usize = 256;
const MICROS_PER_DAY: i128 = 86_400_000_000;
/// Every number of microseconds that fits this is a finite timestamp.
const TIMESTAMP_BITS: u8 = 58;

pub struct Translator<'a> {
    execution: &'a Execution<'a>,
    scan: &'a Scan,
    /// Slots besides the scan's own whose values change while it runs.
    varying: Slots,
    parts: usize,
}

/// How values of a type are compared as cells, if they can be.
pub fn form_of(ty: Type) -> Option<Form> {
    match ty {
        Type::INT2 | Type::INT4 | Type::INT8 | Type::NUMERIC => Some(Form::Number),
        Type::DATE | Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ => Some(Form::Number),
        Type::TEXT | Type::VARCHAR | Type::BOOL | Type::UUID | Type::BYTEA => Some(Form::Plain),
        Type::BPCHAR => Some(Form::Padded),
        _ => ty.enumeration_id().filter(|_| ty.element().is_none()).map(|_| Form::Number),
    }
}

/// The size of the mantissas that a type of exact numbers can hold.
pub fn bits_of(ty: Type) -> Option<u8> {
    match ty {
        Type::INT2 => Some(16),
        Type::INT4 => Some(32),
        Type::INT8 => Some(64),
        Type::NUMERIC => Some(128),
        _ => None,
    }
}

impl<'a> Translator<'a> {
    pub fn new(execution: &'a Execution<'a>, scan: &'a Scan, varying: Slots) -> Self {
        Translator { execution, scan, varying, parts: 0 }
    }

    /// A term that is NULL exactly when `expr` is. Unlike its value, that can be told of a column of any type.
    pub fn presence(&mut self, expr: &Expr) -> Option<Term> {
        self.column(expr).map(|place| Term::Column(place, Form::Plain)).or_else(|| self.term(expr))
    }

    pub fn term(&mut self, expr: &Expr) -> Option<Term> {
        let form = form_of(expr.ty)?;
        self.count_part()?;
        if !self.varies(expr) {
            return constant(&self.value(expr)?, form);
        }
        Some(match (&expr.op, &expr.arguments[..]) {
            (Op::Slot(_), _) => {
                let place = self.column(expr)?;
                let stored = form_of(self.scan.layout.table.columns[usize::from(place)].ty)?;
                // A cast that changes no bytes leaves no trace but the type, and may bring in padding rules.
                (stored == form).then_some(Term::Column(place, form))?
            }
            (Op::Compare(comparison), [left, right]) => {
                compared(*comparison, self.term(left)?, self.term(right)?)
            }
            (Op::And, parts) => Term::And(self.terms(parts)?),
            (Op::Or, parts) => Term::Or(self.terms(parts)?),
            (Op::Case, parts) => Term::Case(self.terms(parts)?),
            (Op::Not, [test]) => Term::Not(Box::new(self.term(test)?)),
            (Op::IsNull, [value]) => Term::IsNull(Box::new(self.presence(value)?)),
            (Op::Quantified { test, all, .. }, [value, array]) => {
                self.quantified(test, *all, value, array)?
            }
            (Op::Cast(cast), [value]) if cast.modifier < 0 => self.cast(value, cast.to)?,
            (Op::Call(function), [left, right]) => self.call(function.name, left, right, expr.ty)?,
            _ => return None,
        })
    }

    fn terms(&mut self, exprs: &[Expr]) -> Option<Vec<Term>> {
        exprs.iter().map(|expr| self.term(expr)).collect()
    }

    fn count_part(&mut self) -> Option<()> {
        self.parts += 1;
        (self.parts <= MOST_PARTS).then_some(())
    }

    /// An index entry does not have the table's columns.
    fn column(&self, expr: &Expr) -> Option<u16> {
        let slot =
            expr.as_slot().filter(|slot| self.scan.slots().contains(slot) && self.scan.access.index == 0)?;
        Some((slot - self.scan.first) as u16)
    }

    /// A scan that repeats keeps its rows for other outer values, so it can rely on none.
    fn varies(&self, expr: &Expr) -> bool {
        expr.reads(|slot| {
            self.scan.repeats || self.scan.slots().contains(&slot) || self.varying.contains(&slot)
        })
    }

    /// The value that `expr` has for every row. An error is left for the row that meets it, if any does.
    fn value(&self, expr: &Expr) -> Option<Value> {
        if self.varies(expr) || expr.is_volatile() {
            return None;
        }
        self.execution.attempt(expr, Vec::new()).ok()?.ok()
    }

    fn quantified(&mut self, test: &Op, all: bool, value: &Expr, array: &Expr) -> Option<Term> {
        let (Op::Compare(comparison), Value::Array(items)) = (test, self.value(array)?) else { return None };
        // With no items the value would go unevaluated, and its errors unnoticed.
        if items.is_empty() || self.parts + 2 * items.len() > MOST_PARTS {
            return None;
        }
        let form = form_of(value.ty)?;
        let test = |item| {
            self.count_part()?;
            Some(compared(*comparison, self.term(value)?, constant(item, form)?))
        };
        let tests = items.iter().map(test).collect::<Option<_>>()?;
        Some(if all { Term::And(tests) } else { Term::Or(tests) })
    }

    fn cast(&mut self, value: &Expr, to: Type) -> Option<Term> {
        match (value.ty, to) {
            (Type::VARCHAR | Type::BPCHAR, Type::TEXT) => self.term(value),
            (Type::DATE, Type::TIMESTAMP) => {
                let operands =
                    Box::new([self.term(value)?, Term::Number { mantissa: MICROS_PER_DAY, scale: 0 }]);
                Some(Term::Arithmetic { operator: Operator::Multiply, operands, bits: TIMESTAMP_BITS })
            }
            (from, to) if bits_of(from)? <= bits_of(to)? => self.term(value),
            _ => None,
        }
    }

    fn call(&mut self, name: &str, left: &Expr, right: &Expr, result: Type) -> Option<Term> {
        let operator = match name {
            "+" => Operator::Add,
            "-" => Operator::Subtract,
            "*" => Operator::Multiply,
            "~~" => return self.like(left, right),
            "!~~" => return Some(Term::Not(Box::new(self.like(left, right)?))),
            _ => return None,
        };
        let bits = bits_of(left.ty).and(bits_of(right.ty)).and(bits_of(result))?;
        Some(Term::Arithmetic { operator, operands: Box::new([self.term(left)?, self.term(right)?]), bits })
    }

    fn like(&mut self, text: &Expr, pattern: &Expr) -> Option<Term> {
        let Value::Text(pattern) = self.value(pattern)? else { return None };
        let is_plain = pattern.len() <= LONGEST_CONSTANT_BYTES && !pattern.contains(['_', '\\']);
        if !is_plain || !matches!(text.ty, Type::TEXT | Type::VARCHAR) {
            return None;
        }
        Some(Term::Like {
            text: Box::new(self.term(text)?),
            pieces: pattern.split('%').map(String::from).collect(),
        })
    }
}

fn compared(comparison: Comparison, left: Term, right: Term) -> Term {
    let truths = [-1, 0, 1].map(|sign: i8| comparison.holds(sign.cmp(&0)));
    Term::Compare { truths, operands: Box::new([left, right]) }
}

fn constant(value: &Value, form: Form) -> Option<Term> {
    if matches!(value, Value::Array(_)) || value.size_bytes() > LONGEST_CONSTANT_BYTES {
        return None;
    }
    let bytes = |bytes| Some(Term::Bytes(Bytes::copy_from_slice(bytes)));
    let mut scratch = Vec::new();
    match (value.to_cell(&mut scratch), form) {
        (Cell::Null, _) => Some(Term::Null),
        (Cell::Number { mantissa, scale }, Form::Number) => Some(Term::Number { mantissa, scale }),
        (Cell::Bytes(plain), Form::Plain) => bytes(plain),
        (Cell::Bytes(_), Form::Padded) => bytes(value.text().trim_end_matches(' ').as_bytes()),
        _ => None,
    }
}
