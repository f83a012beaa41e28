//! The catalog's vectors, such as `indkey`, where they are used as arrays.
//!
//! A vector counts from 0, and in PostgreSQL it still does after a cast to an array. Our arrays all count
//! from 1, so that cast is refused, except in the places here: those that never look at a subscript, and
//! those where one can be corrected. A client's own select list is one, since the bounds can be written with the value.

use std::rc::Rc;

use types::{Result, Type};

use super::Binder;
use crate::plan::expression::{Expr, Op};

const IGNORE_SUBSCRIPTS: [&str; 10] = [
    "@>",
    "<@",
    "&&",
    "array_length",
    "array_ndims",
    "array_to_json",
    "array_to_string",
    "cardinality",
    "to_json",
    "unnest",
];
const RETURN_A_SUBSCRIPT: [&str; 3] = ["array_lower", "array_position", "array_upper"];

/// If `array` is a cast of a vector, has it count from 1 and returns true.
pub(super) fn renumber(array: &mut Expr) -> bool {
    let Op::Cast(cast) = &mut array.op else { return false };
    cast.renumbering().map(|renumbering| *cast = Rc::new(renumbering)).is_some()
}

impl Binder<'_> {
    /// Whether a statement's `output` is the cast of a column that is a vector, and will be sent with its bounds.
    pub(super) fn lets_vector_out(&self, output: &mut Expr) -> bool {
        self.scope.is_none()
            && output.arguments.first().is_some_and(|it| it.as_slot().is_some())
            && renumber(output)
    }

    /// Lets a call of the function `name` take casts of vectors, if it can.
    pub(super) fn accept_vectors(&mut self, name: &str, mut call: Expr) -> Result<Expr> {
        if IGNORE_SUBSCRIPTS.contains(&name) {
            for argument in &mut call.arguments {
                renumber(argument);
                self.settle_first_subscript(argument);
            }
        } else if RETURN_A_SUBSCRIPT.contains(&name)
            && call.arguments.len() == 2
            && renumber(&mut call.arguments[0])
        {
            return self.operator("-", vec![call, Expr::constant(1, Type::INT4)]);
        }
        Ok(call)
    }
}
