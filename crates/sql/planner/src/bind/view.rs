//! INSERT, UPDATE and DELETE through a view that only filters one table and computes columns from it.

use std::rc::Rc;

use catalog::{Object, Oid, Privileges, Table, View};
use parser::{Syntax, malformed, parse, refuse, unpack};
use types::{Error, Result, Text, Type, code};

use super::lock::Use;
use super::scope::Relation;
use super::{Binder, Query};
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{Layout, Node};

/// What a write must know of the view that it names.
pub struct WrittenView {
    pub oid: Oid,
    /// Each with the place of the table's column that it shows, if it is no more than that.
    columns: Vec<(Text, Option<usize>)>,
    /// What a row must satisfy to be in the view.
    pub filter: Vec<Expr>,
}

impl Binder<'_> {
    /// The view's table, the first slot of that table's row, and the view's columns in terms of those slots.
    pub(super) fn view_as_target(
        &mut self,
        purpose: Privileges,
        view: &View,
    ) -> Result<(Rc<Layout>, Slot, Relation)> {
        self.require(purpose, view.oid)?;
        check_source(view)?;
        let earlier_uses = self.uses.len();
        let Query { mut plan, mut outputs } = self.view(view)?;
        let mut filter = Vec::new();
        let scan = loop {
            match plan.node {
                Node::Scan(scan) => break scan,
                Node::Filter(conjuncts) => filter.splice(..0, conjuncts).for_each(drop),
                Node::Project(values) => {
                    let mut readers = outputs.iter_mut().map(|output| &mut output.value).chain(&mut filter);
                    readers.try_for_each(|reader| substitute(reader, &values))?;
                }
                Node::Sort { .. } => {}
                _ => return Err(not_updatable(view)),
            }
            plan = plan.inputs.remove(0);
        };
        // FROM is bound first, so the way down to the table comes before whatever subqueries have used.
        for &Use { object, role } in &self.uses[earlier_uses..] {
            role.map_or(Ok(()), |role| self.context.require(self.catalog, role, purpose, object))?;
            if object == scan.layout.table.oid {
                break;
            }
            if let Some(Object::View(inner)) = self.catalog.get(object) {
                check_source(inner)?;
            }
        }
        let place = |value: &Expr| {
            value.as_slot().filter(|slot| scan.slots().contains(slot)).map(|slot| slot - scan.first)
        };
        let columns = outputs.iter().map(|output| (output.name.clone(), place(&output.value))).collect();
        self.level().written_view = Some(WrittenView { oid: view.oid, columns, filter });
        let row_type = Some(Type::composite(view.oid));
        Ok((
            scan.layout,
            scan.first,
            Relation { name: view.name.as_str().into(), columns: outputs, row_type, ..Relation::default() },
        ))
    }

    /// For each column of a view, whether it can be written. `None` if no write goes through the view.
    pub fn writable_columns(mut self, view: &View) -> Option<Vec<bool>> {
        let columns = self.within_level(|binder| {
            binder.view_as_target(Privileges::NONE, view)?;
            Ok(binder.level().written_view.take().map(|view| view.columns))
        });
        Some(columns.ok()??.iter().map(|column| column.1.is_some()).collect())
    }

    /// The place in `table` of the column that a write names.
    pub(super) fn target_place(&mut self, table: &Table, name: &str) -> Result<usize> {
        let Some(view) = &self.level().written_view else { return table.place_of(name) };
        let missing =
            || Error::new(code::UNDEFINED_COLUMN, format!("column \"{name}\" of the view does not exist"));
        view.columns.iter().find(|column| column.0 == name).ok_or_else(missing)?.1.ok_or_else(computed_column)
    }

    /// The places of the columns that an INSERT fills if it names none. `None` for one that a view computes.
    pub(super) fn target_places(&mut self, table: &Table) -> Vec<Option<usize>> {
        match &self.level().written_view {
            Some(view) => view.columns.iter().map(|column| column.1).collect(),
            None => table.visible().map(|column| Some(column.0)).collect(),
        }
    }
}

fn not_updatable(view: &View) -> Error {
    Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, format!("cannot write through view \"{}\"", view.name))
        .with_detail("Only views that select from a single table or view are automatically updatable.")
}

/// A plan does not show whether its table came by way of a subquery or WITH, which PostgreSQL does not write through.
fn check_source(view: &View) -> Result<()> {
    let Some(Syntax::SelectStmt(select)) = parse(&view.query.text)?.pop() else { return Err(malformed()) };
    let is_named = matches!(&select.from_clause[..], [source] if unpack!(source, RangeVar).is_ok());
    if is_named && select.with_clause.is_none() { Ok(()) } else { Err(not_updatable(view)) }
}

pub fn computed_column() -> Error {
    Error::unsupported("writing a column that a view computes")
}

/// Puts computed `values` in the place of their slots.
fn substitute(reader: &mut Expr, values: &[(Slot, Expr)]) -> Result<()> {
    const MOST_PARTS: usize = 10_000;
    let value_of = |slot| values.iter().find(|value| value.0 == slot).map(|value| &value.1);
    // A subquery's plan would go on reading the slot.
    let is_pinned = reader
        .any(&mut |part| matches!(part.op, Op::Subquery(_)) && part.reads(|slot| value_of(slot).is_some()));
    reader.rewrite(&mut |part| {
        if let Some(value) = part.as_slot().and_then(value_of) {
            *part = Expr { ty: part.ty, ..value.clone() };
        }
    });
    // Views that each use a column twice would double it at every step.
    let mut parts = 0;
    let is_too_large = reader.any(&mut |_| {
        parts += 1;
        parts > MOST_PARTS
    });
    refuse([(is_pinned || is_too_large, "writing through a view of this kind")])
}
