//! A child's key as its parents' table has it. That differs where a `text` or a `varchar` refers to a `char(n)`.
//!
//! Invariant: all keys that are compared with each other, or looked up, are of the parent's types.

use catalog::{ForeignKey, Table};
use planner::expression::{Expr, Op};
use types::{Cast, Coercion, Type, Value};

/// The key of the parent that `row` refers to.
pub fn key_of_child(key: &ForeignKey, row: &[Value]) -> Vec<Value> {
    let mut values = super::key_of(&key.columns, row);
    for &part in &key.padded {
        if let Value::Text(text) = &values[part] {
            values[part] = Value::Char(text.clone());
        }
    }
    values
}

/// The type of that key's value at this place.
pub(super) fn type_of_part(child: &Table, key: &ForeignKey, part: usize) -> Type {
    if key.padded.contains(&part) { Type::BPCHAR } else { child.columns[key.columns[part]].ty }
}

/// The value itself, of a row in the first slots. As in PostgreSQL, no index of the child serves one that is cast.
pub(super) fn part_of_child(child: &Table, key: &ForeignKey, part: usize) -> Expr {
    let (place, ty) = (key.columns[part], type_of_part(child, key, part));
    let column = Expr::slot(place, child.columns[place].ty);
    if ty == column.ty {
        return column;
    }
    let cast = Cast::find(column.ty, ty, Coercion::Implicit).expect("a string can be padded");
    Expr::new(Op::Cast(cast.into()), vec![column], ty)
}
