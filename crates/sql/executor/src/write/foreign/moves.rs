//! What a foreign key sees of a table's changes.
//!
//! Invariant: every check and every action starts from [`seen_by`]. So an end of a key that is turned off checks nothing
//! and cascades nowhere, whether the statement, a cascade or a trigger has made the change.

use catalog::ForeignKey;
use context::{Context, Side};
use types::Value;

use super::{key_of, key_of_child};
use crate::{Change, Changes, Execution};

/// A row's key before and after.
type Move = [Option<Vec<Value>>; 2];

/// The changes, unless their table's end of `key` is turned off.
pub(super) fn seen_by<'a>(
    context: &Context,
    changes: &'a Changes,
    key: &ForeignKey,
    side: Side,
) -> &'a [Change] {
    if context.enforces(&changes.layout.table, key, side) { &changes.rows } else { &[] }
}

pub(super) fn moves_of_children<'a>(
    context: &Context,
    changes: &'a Changes,
    key: &'a ForeignKey,
) -> impl Iterator<Item = Move> + use<'a> {
    moves_by(seen_by(context, changes, key, Side::Child), move |row| key_of_child(key, row))
}

/// A row that has gone to another partition of the parents' table is not deleted.
pub(super) fn moves_of_parents(
    statement: &Execution<'_>,
    changes: &Changes,
    key: &ForeignKey,
) -> impl Iterator<Item = Move> {
    let rows = seen_by(statement.context, changes, key, Side::Parent);
    moves_by(rows, |row| key_of(&key.parent_columns, row)).map(|[old, new]| {
        let new = new.or_else(|| statement.key_after_crossing(key, old.as_ref()?));
        [old, new]
    })
}

/// How the parents' keys are stored, whether or not `key` is on. That is what other transactions wait for and rely on.
pub(super) fn stored_moves(changes: &Changes, key: &ForeignKey) -> impl Iterator<Item = Move> {
    moves_by(&changes.rows, |row| key_of(&key.parent_columns, row))
}

/// Only of the rows whose key has changed.
fn moves_by(rows: &[Change], key_of: impl Fn(&[Value]) -> Vec<Value>) -> impl Iterator<Item = Move> {
    let keys = rows.iter().filter_map(move |change| match change {
        Change::Row { old, new } => Some([old, new].map(|row| row.as_deref().map(&key_of))),
        Change::Add { .. } => None,
    });
    keys.filter(|keys| match keys {
        [Some(old), Some(new)] => !old.iter().zip(new).all(|(old, new)| old.is_identical(new)),
        _ => true,
    })
}
