//! Keeps the rows of a table's [`Successor`] current, while the table is rewritten beside its writers.
//!
//! A row that has been copied has an *entry* under its own key, which leads to its copy. So nobody has to work out what
//! an old row's copy would be, and two rows whose copies would clash are never taken for each other.
//!
//! Invariant: a row has an entry if and only if the successor has its copy, and that copy is current. Whoever changes a
//! row writes or deletes its entry, and so conflicts with a task that is copying the row as it was.

use std::rc::Rc;

use catalog::{Column, ColumnState, Oid, Successor, Table, corrupt};
use context::failure::Outcome;
use context::{Context, pace};
use planner::bind::Binder;
use planner::expression::Expr;
use planner::plan::Layout;
use protocol::row::Columns;
use protocol::{Key, TableId};
use transaction::Transaction;
use types::{Result, Value};

use super::apply::{Change, Changes, complete_copy, write};

/// A successor made ready for use.
struct Mirror {
    layout: Rc<Layout>,
    /// Each column of a copy, from the row.
    values: Vec<Expr>,
    /// Those that a copy must pass.
    checks: Vec<Oid>,
}

/// Each column's value in a rewritten row, unless the command says otherwise.
pub fn carried_values(binder: &Binder, old: &Table, new: &Table) -> Result<Vec<Expr>> {
    let value = |(place, column): (usize, &Column)| match old.columns.get(place) {
        Some(known) if known.state == ColumnState::Visible => Ok(Expr::slot(place, known.ty)),
        Some(known) if known.state == ColumnState::RowId && old.indexes[0].oid == new.indexes[0].oid => {
            Ok(Expr::slot(place, known.ty))
        }
        _ => binder.default_value(new, column),
    };
    new.columns.iter().enumerate().map(value).collect()
}

/// Whether a rewrite that computes these `values` leaves a column as it was, in its value and in what that means.
pub fn is_carried(old: &Table, new: &Table, values: &[Expr], place: usize) -> bool {
    let meaning = |it: &Column| (it.ty, it.modifier, it.domain, it.collation);
    values[place].as_slot() == Some(place)
        && old.columns.get(place).map(meaning) == Some(meaning(&new.columns[place]))
}

/// The checks whose verdict a rewrite may change. One that is not validated goes on excusing the rows.
pub fn checks_of_copies(old: &Table, new: &Layout, values: &[Expr]) -> Vec<Oid> {
    let due = governor::paced(new.table.checks.iter().zip(&new.checks)).filter(|(check, test)| {
        let is_known = governor::paced(&old.checks).any(|known| known == *check);
        check.validated && (!is_known || test.reads(|place| !is_carried(old, &new.table, values, place)))
    });
    due.map(|(check, _)| check.oid).collect()
}

/// Each column's value in the copy of a row of `table`.
pub fn successor_values(binder: &Binder, table: &Table, successor: &Successor) -> Result<Vec<Expr>> {
    let mut values = carried_values(binder, table, &successor.table)?;
    if let Some((place, using)) = &successor.retyped {
        let mut binder = binder.over_table(table);
        let value = match using {
            Some(using) => binder.stored_expression("transform expression", using)?,
            None => values[*place].clone(),
        };
        values[*place] = binder.assign(value, &successor.table.columns[*place])?;
    }
    Ok(values)
}

fn bind(context: &Context, table: &Table, successor: &Successor) -> Result<Rc<Mirror>> {
    let catalog = context.catalog();
    if let Some(known) = catalog.derived(successor.oid) {
        return Ok(known);
    }
    let binder = Binder::new(context, &catalog).unrestricted();
    let (layout, values) = (binder.layout(&successor.table)?, successor_values(&binder, table, successor)?);
    let mirror = Rc::new(Mirror { checks: checks_of_copies(table, &layout, &values), layout, values });
    catalog.keep_derived(successor.oid, mirror.clone());
    Ok(mirror)
}

fn entry_key(layout: &Layout, successor: &Successor, row: &[Value], scratch: &mut Vec<u8>) -> Key {
    let key = layout.row_key(row, scratch);
    Key::new(key.bucket(), TableId(successor.copies), key.columns())
}

/// Does to the successor what `changes` do to the table.
pub(super) async fn mirror(
    context: &Context,
    transaction: &Transaction,
    Changes { layout, rows }: &Changes,
    successor: &Successor,
) -> Outcome<()> {
    let (mut scratch, mut entries, mut new_rows) = (Vec::new(), Vec::new(), Vec::new());
    for change in rows {
        let Change::Row { old, new } = change else {
            unreachable!("a table with a successor gets no deltas")
        };
        entries.extend(old.as_ref().map(|old| entry_key(layout, successor, old, &mut scratch)));
        new_rows.extend(new.as_deref());
    }
    let found = transaction.get(&entries, Columns::ALL).await?;
    let copies =
        found.iter().flatten().map(|entry| Layout::decode_entry(entry)).collect::<Result<Vec<_>>>()?;
    let old_copies = transaction.get(&copies, Columns::ALL).await?;
    entries.into_iter().try_for_each(|entry| transaction.delete(entry))?;
    let mirror = bind(context, &layout.table, successor)?;
    let removal = |stored: Option<bytes::Bytes>| {
        let stored = stored.ok_or_else(|| corrupt("a rewrite has lost the copy of a row"))?;
        Ok(Change::Row { old: Some(mirror.layout.decode_all(&stored)?), new: None })
    };
    let removals = old_copies.into_iter().map(removal).collect::<Result<_>>()?;
    add_copies(context, transaction, layout, removals, new_rows).await
}

/// Copies those of `rows` that no writer has copied yet.
pub async fn copy_old_rows(
    context: &Context,
    transaction: &Transaction,
    layout: &Layout,
    rows: &[Vec<Value>],
) -> Outcome<()> {
    let (successor, mut scratch) = (layout.table.successor.as_ref().expect("its premise holds"), Vec::new());
    let entries: Vec<_> = rows.iter().map(|row| entry_key(layout, successor, row, &mut scratch)).collect();
    let found = transaction.get(&entries, Columns::NONE).await?;
    let uncopied = rows.iter().zip(found).filter(|(_, entry)| entry.is_none()).map(|(row, _)| &row[..]);
    add_copies(context, transaction, layout, Vec::new(), uncopied.collect()).await
}

/// Makes `changes` to the successor, together with a copy of each of `rows`.
async fn add_copies(
    context: &Context,
    transaction: &Transaction,
    layout: &Layout,
    mut changes: Vec<Change>,
    rows: Vec<&[Value]>,
) -> Outcome<()> {
    let (successor, mut scratch) =
        (layout.table.successor.as_ref().expect("it is being rewritten"), Vec::new());
    let mirror = bind(context, &layout.table, successor)?;
    for row in rows {
        pace(1);
        let mut copy = mirror.values.iter().map(|it| it.compute(row, context)).collect::<Result<Vec<_>>>()?;
        complete_copy(&mirror.layout, &mut copy, context, &layout.table, &mirror.checks)?;
        let entry = Layout::encode_pointer(&mirror.layout.row_key(&copy, &mut scratch));
        transaction.put(entry_key(layout, successor, row, &mut scratch), entry)?;
        changes.push(Change::Row { old: None, new: Some(copy) });
    }
    Box::pin(write(context, transaction, &Changes { layout: mirror.layout.clone(), rows: changes }, None))
        .await
}
