//! The catalog's vectors, such as `indkey`, where they are used as arrays.
//!
//! A vector counts from 0, and in PostgreSQL it still does after a cast to an array. Our arrays all count
//! from 1, so that cast is refused, except in the places here: those that never look at a subscript, and
//! those where one can be corrected.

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
