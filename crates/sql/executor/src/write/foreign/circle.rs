//! Rows that could pass their checks only if each had its turn after another.
//!
//! PostgreSQL takes a row's actions and checks its keys before it comes to the next row. We take the actions for all
//! the rows of a round, and check afterwards, since our order of rows and of keys need not be its own.
//!
//! Invariant: a round fails here only if PostgreSQL would fail it in every order.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{Catalog, ForeignKey, Oid, Table};
use context::Side;
use protocol::Key;
use types::{Result, Value};

use super::{event_for_children, key_of, key_of_child, moves_of_parents, orphans, stored_moves, violation};
use crate::{Change, Changes, Execution};

/// The place of a row among all those of a round.
type Turn = usize;

/// A check that fails, unless an action has come to a certain child first.
struct Check<'a> {
    turn: Turn,
    /// Those whose actions change that child. Any one of them may mend it.
    after: Vec<Turn>,
    child: &'a Table,
    key: &'a ForeignKey,
    side: Side,
    values: Vec<Value>,
}

/// The parents of a round that have given up their values of one key.
struct Parents<'a> {
    key: &'a ForeignKey,
    /// Each with whether the key acts on its children.
    gone: BTreeMap<Vec<Value>, Vec<(Turn, bool)>>,
    /// Values that some row has taken, and which so break nothing.
    taken: BTreeSet<Vec<Value>>,
}

/// The new keys of the updated rows that the transaction has written before. PostgreSQL checks their references again,
/// even unchanged. This is due before `changes` are written, and leaves out tables that can have no old orphans and
/// whose updates call for no action.
pub fn written_before(statement: &Execution<'_>, changes: &[Changes]) -> BTreeSet<Key> {
    let (mut keys, mut scratch) = (BTreeSet::new(), Vec::new());
    for changes @ Changes { layout, rows } in changes {
        let may_have_orphans =
            layout.table.foreign_keys.iter().any(|it| orphans::may_exist(statement.context, it));
        if !may_have_orphans && (!layout.is_referenced || layout.table.foreign_keys.is_empty()) {
            continue;
        }
        let acts = |(_, key): (_, &ForeignKey)| {
            event_for_children(key, false).is_some()
                && moves_of_parents(statement, changes, key).any(|[old, new]| old.is_some() && new.is_some())
        };
        if !may_have_orphans && !statement.context.catalog().references_to(layout.table.oid).any(acts) {
            continue;
        }
        let staged = &statement.context.state.borrow().staged;
        let is_all_own =
            [&staged.own_objects, &staged.renewed_tables].iter().any(|it| it.contains(&layout.table.oid));
        // Where we rewrite a table, PostgreSQL may leave its rows alone.
        if !is_all_own && staged.own_storage.contains(&layout.table.indexes[0].storage) {
            continue;
        }
        let is_own = |key: &Key| is_all_own || statement.transaction.has_written(key);
        for change in governor::paced(rows) {
            if let Change::Row { old: Some(old), new: Some(new) } = change
                && is_own(&layout.row_key(old, &mut scratch))
            {
                keys.insert(layout.row_key(new, &mut scratch));
            } else if let Change::Add { key, .. } = change
                && is_own(key)
            {
                keys.insert(key.clone());
            }
        }
    }
    keys
}

/// Fails if the rows of `round`, whose actions have made the changes that are `cascaded`, pass in no order.
pub fn check(
    statement: &Execution<'_>,
    round: &[Changes],
    cascaded: &[Changes],
    written_before: &BTreeSet<Key>,
) -> Result<()> {
    // A routine might have mended a key in another order.
    if !statement.agenda.is_empty() || rows_of(round).nth(1).is_none() {
        return Ok(());
    }
    let (catalog, mut checks) = (statement.context.catalog(), Vec::new());
    for table in BTreeSet::from_iter(cascaded.iter().map(|it| it.layout.table.oid)) {
        checks.extend(checks_of_children(statement, &catalog, table, [round, cascaded], written_before));
    }
    match first_that_must_fail(&checks) {
        Some(it) => Err(violation(statement.context, &catalog, it.child, it.key, it.side, &it.values)),
        None => Ok(()),
    }
}

/// Each row's turn, its table's changes, and its values before and after.
fn rows_of(all: &[Changes]) -> impl Iterator<Item = (Turn, &Changes, [Option<&[Value]>; 2])> {
    let rows = all.iter().flat_map(|changes| changes.rows.iter().map(move |change| (changes, change)));
    governor::paced(rows).enumerate().filter_map(|(turn, (changes, change))| match change {
        Change::Row { old, new } => Some((turn, changes, [old.as_deref(), new.as_deref()])),
        Change::Add { .. } => None,
    })
}

/// Those that the changed children in one `table` would have failed, as they were before the round's actions.
fn checks_of_children<'a>(
    statement: &Execution<'_>,
    catalog: &'a Catalog,
    table: Oid,
    [round, cascaded]: [&[Changes]; 2],
    written_before: &BTreeSet<Key>,
) -> Vec<Check<'a>> {
    let (child, mut checks) = (&**catalog.table(table), Vec::new());
    let is_in_round = |table| round.iter().any(|it| it.layout.table.oid == table);
    let keys = Vec::from_iter(child.foreign_keys.iter().filter(|key| is_in_round(key.parent)));
    let row_key = |changes: &Changes, row| changes.layout.row_key(row, &mut Vec::new());
    let in_table = |all| rows_of(all).filter(move |(_, changes, _)| changes.layout.table.oid == table);
    let own_turns: BTreeMap<_, _> = in_table(round)
        .filter_map(|(turn, changes, [old, new])| Some((row_key(changes, new?), (turn, old))))
        .collect();
    if keys.len() < 2 && own_turns.is_empty() {
        return checks;
    }
    let all_parents =
        Vec::from_iter(keys.into_iter().map(|key| Parents::of(statement, key, round, cascaded)));
    let mut seen = BTreeSet::new();
    for (_, changes, [row, new]) in in_table(cascaded) {
        let row = row.expect("an action inserts nothing");
        let place = row_key(changes, row);
        let is_first = seen.insert(place.clone());
        seen.extend(new.map(|new| row_key(changes, new)));
        if !is_first {
            continue;
        }
        let acting = all_parents.iter().flat_map(|it| it.of_child(row)).filter(|parent| parent.1);
        let after = Vec::from_iter(acting.map(|parent| parent.0));
        for parents @ &Parents { key, .. } in &all_parents {
            let values = key_of_child(key, row);
            let &[(parent, acts)] = parents.of_child(row) else { continue };
            if parents.taken.contains(&values) || statement.context.is_deferred(key) || key.is_tentative() {
                continue;
            }
            let is_checked = |(_, old): &&(Turn, Option<&[Value]>)| {
                (old.is_none_or(|old| key_of_child(key, old) != values) || written_before.contains(&place))
                    && statement.context.enforces(child, key, Side::Child)
            };
            let as_child = own_turns.get(&place).filter(is_checked).map(|own| (own.0, Side::Child));
            for (turn, side) in (!acts).then_some((parent, Side::Parent)).into_iter().chain(as_child) {
                // Within one turn, the order of the keys decides.
                if !after.is_empty() && !after.contains(&turn) {
                    checks.push(Check {
                        turn,
                        after: after.clone(),
                        child,
                        key,
                        side,
                        values: values.clone(),
                    });
                }
            }
        }
    }
    checks
}

impl<'a> Parents<'a> {
    fn of(
        statement: &Execution<'_>,
        key: &'a ForeignKey,
        round: &[Changes],
        cascaded: &[Changes],
    ) -> Parents<'a> {
        let mut parents = Parents { key, gone: BTreeMap::new(), taken: BTreeSet::new() };
        let is_seen =
            |table: &Table| table.oid == key.parent && statement.context.enforces(table, key, Side::Parent);
        for (turn, _, rows) in rows_of(round).filter(|row| is_seen(&row.1.layout.table)) {
            let [old, new] = rows.map(|row| row.map(|row| key_of(&key.parent_columns, row)));
            let is_kept = |old: &Vec<Value>| {
                new.as_ref().is_some_and(|new| old.iter().zip(new).all(|(old, new)| old.is_identical(new)))
            };
            if let Some(old) = old.filter(|old| !is_kept(old) && !old.iter().any(Value::is_null)) {
                let acts = event_for_children(key, new.is_none()).is_some();
                parents.gone.entry(old).or_default().push((turn, acts));
            }
        }
        for changes in round.iter().chain(cascaded).filter(|it| it.layout.table.oid == key.parent) {
            parents.taken.extend(stored_moves(changes, key).filter_map(|[_, new]| new));
        }
        parents
    }

    fn of_child(&self, row: &[Value]) -> &[(Turn, bool)] {
        self.gone.get(&key_of_child(self.key, row)).map_or(&[], Vec::as_slice)
    }
}

/// Gives their turns to all rows whose checks would pass by then, which can only help the others.
fn first_that_must_fail<'c>(checks: &'c [Check<'c>]) -> Option<&'c Check<'c>> {
    let (mut failing_by_turn, mut mended_by) =
        (BTreeMap::<Turn, usize>::new(), BTreeMap::<Turn, Vec<_>>::new());
    for (place, check) in governor::paced(checks).enumerate() {
        *failing_by_turn.entry(check.turn).or_default() += 1;
        check.after.iter().for_each(|&turn| mended_by.entry(turn).or_default().push(place));
    }
    let mut ready = Vec::from_iter(mended_by.keys().copied().filter(|it| !failing_by_turn.contains_key(it)));
    let mut passes = vec![false; checks.len()];
    while let Some(turn) = ready.pop() {
        for place in governor::paced(mended_by.remove(&turn).unwrap_or_default()) {
            if !std::mem::replace(&mut passes[place], true) {
                let failing = failing_by_turn.get_mut(&checks[place].turn).expect("it has been counted");
                *failing -= 1;
                ready.extend((*failing == 0).then_some(checks[place].turn));
            }
        }
    }
    checks.iter().zip(passes).find(|(_, passes)| !passes).map(|(check, _)| check)
}
