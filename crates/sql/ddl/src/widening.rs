//! When a column may get another type while its table's rows stay where they are.
//!
//! Invariant: the rewrite is skipped only on proof that every stored cell, every index entry and the verdict of every
//! check are the same under the new type. Whatever cannot be shown here is rewritten.

use catalog::Column;
use planner::expression::{Expr, Op};
use planner::plan::Layout;
use types::Type;

/// Times are kept in microseconds.
const MOST_FRACTIONAL_DIGITS: i32 = 6;

/// Whether `value`, which makes the `new` column of the `old` one at `place`, gives each cell back as it is.
pub fn keeps_every_value(value: &Expr, place: usize, old: &Column, new: &Column) -> bool {
    match &value.op {
        Op::Slot(slot) => *slot == place,
        // A cast in USING may have a modifier of its own, by which it rounds or cuts.
        Op::Cast(cast) => {
            (cast.from, cast.to, cast.modifier) == (old.ty, new.ty, new.modifier)
                && holds_every_value(new, old)
                && keeps_every_value(&value.arguments[0], place, old, new)
        }
        _ => false,
    }
}

/// Whether each value that `old` can hold is stored just the same in `new`, and means the same there.
fn holds_every_value(new: &Column, old: &Column) -> bool {
    let ((new_size, new_scale), (old_size, old_scale)) =
        (new.ty.unpack(new.modifier), old.ty.unpack(old.modifier));
    let is_no_smaller = new_size.is_none() || old_size.is_some() && old_size <= new_size;
    match new.ty {
        _ if new.ty != old.ty => false,
        Type::VARCHAR => is_no_smaller,
        Type::NUMERIC => is_no_smaller && (new_size.is_none() || new_scale == old_scale),
        Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ => {
            is_no_smaller || new_size == Some(MOST_FRACTIONAL_DIGITS)
        }
        _ => false,
    }
}

/// Whether the indexes and checks that both have make the same of the same cells.
pub fn keeps_keys_and_checks(old: &Layout, new: &Layout) -> bool {
    let keeps_index = |place: usize| {
        let known = old.table.indexes.iter().position(|index| index.oid == new.table.indexes[place].oid);
        known.map(|known| (&old.indexes[known], &new.indexes[place])).is_none_or(|(old, new)| {
            old.collations == new.collations
                && all_agree(&old.keys, &new.keys)
                && all_agree(&old.predicate, &new.predicate)
        })
    };
    // One that is not validated may be on its way there, and new storage makes that scan start over.
    let keeps_check = |place: usize| {
        let known = old.table.checks.iter().position(|check| check.oid == new.table.checks[place].oid);
        known.is_none_or(|known| agree(&old.checks[known], &new.checks[place]))
    };
    (0..new.indexes.len()).all(keeps_index) && (0..new.checks.len()).all(keeps_check)
}

fn all_agree(old: &[Expr], new: &[Expr]) -> bool {
    old.len() == new.len() && old.iter().zip(new).all(|(old, new)| agree(old, new))
}

/// Whether `new` gives the same value as `old`, stored and ordered alike, for every row that `old` has one for.
fn agree(old: &Expr, new: &Expr) -> bool {
    governor::work(1);
    let are_both = |family: &[Type]| [old.ty, new.ty].iter().all(|ty| family.contains(ty));
    let are_integers = are_both(&[Type::INT2, Type::INT4, Type::INT8]);
    let is_same_step = match (&old.op, &new.op) {
        // These never wrap around, so a wider form differs only where the narrower fails.
        (Op::Call(old), Op::Call(new)) if are_integers && ["+", "-", "*", "/", "%"].contains(&old.name) => {
            old.name == new.name
        }
        (Op::Call(old), Op::Call(new)) => {
            (old.name, &old.arguments, old.collation) == (new.name, &new.arguments, new.collation)
        }
        (old, new) => old == new,
    };
    is_same_step
        && (old.ty == new.ty || are_integers || are_both(&[Type::TEXT, Type::VARCHAR]))
        && all_agree(&old.arguments, &new.arguments)
}
