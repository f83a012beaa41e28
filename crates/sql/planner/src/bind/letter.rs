//! A `"char"` that has been cast to `character`.
//!
//! PostgreSQL turns the empty one into a zero byte, which no string here can hold. So the cast refuses that value,
//! except where the binder admits it: where the byte does not show, or the binder makes up for its absence.

use std::rc::Rc;

use types::{Cast, Category, Function, Result, Type};

use super::Binder;
use crate::plan::Program;
use crate::plan::expression::{Comparison, Expr, Op};

/// These give the same with a zero byte as without, since they stop at it. `octet_length` is corrected where it is bound.
const UNAFFECTED: &[&str] =
    &["concat", "concat_ws", "format", "length", "char_length", "character_length", "octet_length"];

/// How many bytes PostgreSQL has if `expr` is empty. That is a zero byte, and a whole length of padding for each cast.
pub(super) fn bytes_of_empty_letter(expr: &Expr) -> Option<i32> {
    let Op::Cast(cast) = &expr.op else { return None };
    let before = bytes_of_empty_letter(&expr.arguments[0]).unwrap_or(1);
    cast.is_of_letter.then(|| before.saturating_add(cast.to.unpack(cast.modifier).0.unwrap_or(0)))
}

/// Whether `expr` is such a cast, or an array of them.
pub(super) fn comes_from_letter(expr: &Expr) -> bool {
    match &expr.op {
        Op::Cast(cast) => cast.is_of_letter,
        Op::Array => !expr.arguments.is_empty() && expr.arguments.iter().all(comes_from_letter),
        _ => false,
    }
}

impl Program {
    /// For one whose outputs are only shown to the client, which would see no zero byte in PostgreSQL either.
    pub fn admit_empty_letters(&mut self) {
        self.outputs.iter_mut().for_each(admit_empty_letter);
    }
}

/// If `expr` [comes from a letter](comes_from_letter), lets that be the empty one.
fn admit_empty_letter(expr: &mut Expr) {
    if comes_from_letter(expr) {
        if let Op::Cast(cast) = &mut expr.op {
            *cast = Rc::new(cast.admitting_empty_letter());
        }
        expr.arguments.iter_mut().for_each(admit_empty_letter);
    }
}

fn is_letter(expr: &Expr) -> bool {
    expr.ty == Type::BPCHAR && comes_from_letter(expr)
}

fn through(cast: Cast, expr: Expr) -> Expr {
    let ty = expr.ty;
    Expr::new(Op::Cast(Rc::new(cast)), vec![expr], ty)
}

impl Binder<'_> {
    /// Gives each argument the type that `function` takes.
    pub(super) fn coerce_arguments(
        &mut self,
        function: &Function,
        arguments: Vec<Expr>,
    ) -> Result<Vec<Expr>> {
        let compares_letter = arguments.iter().any(is_letter)
            && Comparison::from_symbol(function.name).is_some()
            && function.arguments.iter().all(|ty| ty.category() == Category::String);
        let coerce = |(argument, &ty): (Expr, _)| {
            let has_zero_byte = is_letter(&argument);
            let mut argument = self.coerce_for(function, argument, ty)?;
            if has_zero_byte && (compares_letter || UNAFFECTED.contains(&function.name)) {
                // The coercion may have put a cast to another type around it.
                match comes_from_letter(&argument) {
                    true => admit_empty_letter(&mut argument),
                    false => argument.arguments.iter_mut().for_each(admit_empty_letter),
                }
            }
            // Only its cast tells that a constant has the collation of a `name`.
            let needs_cast =
                !matches!(function.name, "=" | "<>") && !self.collates_as(&argument, argument.ty);
            let argument = if needs_cast { argument } else { argument.without_noop_casts() };
            Ok(if compares_letter { through(Cast::ranking(ty, has_zero_byte), argument) } else { argument })
        };
        arguments.into_iter().zip(&function.arguments).map(coerce).collect()
    }
}
