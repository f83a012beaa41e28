//! INSERT, UPDATE and DELETE through a view that only filters one table and computes columns from it.

use std::rc::Rc;

use catalog::{Object, Oid, Privileges, Table, View};
use parser::{Syntax, ast, malformed, parse, refuse, unpack};
use types::{Error, Result, Text, Type, code};

use super::lock::Use;
use super::resolve::Part;
use super::scope::Relation;
use super::{Binder, Query};
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{Layout, Node};

/// What a write must know of the view that it names.
pub struct WrittenView {
    pub oid: Oid,
    /// Each with the place of the table's column that it shows, if it is no more than that.
    columns: Vec<(Text, Option<usize>)>,
    /// This view and those below it, each with its own conditions.
    pub layers: Vec<(Rc<View>, Vec<Expr>)>,
    /// What each of those selects from. The last is the table.
    pub sources: Vec<Use>,
}

impl WrittenView {
    /// The places of its columns that show these of the table.
    pub fn own_places(&self, places: &[usize]) -> Vec<usize> {
        (0..self.columns.len())
            .filter(|&own| self.columns[own].1.is_some_and(|it| places.contains(&it)))
            .collect()
    }
}

impl Binder<'_> {
    /// The view's table, the first slot of that table's row, and the view's columns in terms of those slots.
    pub(super) fn view_as_target(
        &mut self,
        purpose: Privileges,
        view: &View,
    ) -> Result<(Rc<Layout>, Slot, Relation)> {
        self.require_on_columns(self.role, purpose, (view.oid, !self.is_resolved()), &[])?;
        let (mut layers, mut way) = (Vec::new(), vec![view.oid]);
        while let Some(Object::View(next)) = self.catalog.get(way[0]) {
            way.insert(0, only_source(next)?);
            layers.push((next.clone(), Vec::new()));
        }
        self.guarded_views.extend(&way[1..]);
        self.written_views = way;
        let earlier_uses = self.uses.len();
        let Query { mut plan, mut outputs } = self.view(view)?;
        let mut depth = 0;
        let scan = loop {
            match plan.node {
                Node::Scan(scan)
                    if scan.layout.table.materialized.is_none()
                        && scan.layout.router.is_some() == scan.layout.family.is_some() =>
                {
                    break scan;
                }
                Node::Filter(conjuncts) if conjuncts.is_empty() => depth += 1,
                Node::Filter(conjuncts) => layers[depth - 1].1.splice(..0, conjuncts).for_each(drop),
                Node::Project(values) => {
                    let filters = layers.iter_mut().flat_map(|layer| &mut layer.1);
                    let mut readers = outputs.iter_mut().map(|output| &mut output.value).chain(filters);
                    readers.try_for_each(|reader| substitute(reader, &values))?;
                }
                // As in PostgreSQL, the write takes its own locks in place of the view's.
                Node::Sort { .. } | Node::Lock(_) => {}
                _ => return Err(not_updatable(view)),
            }
            plan = plan.inputs.remove(0);
        };
        // FROM is bound first, so the way down to the table comes before whatever subqueries have used.
        let sources = self.uses[earlier_uses..][..layers.len()].to_vec();
        let place = |value: &Expr| {
            let place = value.as_slot().filter(|slot| scan.slots().contains(slot))? - scan.first;
            // A cast that changes no value shows only in the type.
            (scan.layout.table.columns[place].ty == value.ty).then_some(place)
        };
        let columns = outputs.iter().map(|output| (output.name.clone(), place(&output.value))).collect();
        self.level().written_view = Some(WrittenView { oid: view.oid, columns, layers, sources });
        self.require_for_target(purpose, &scan.layout.table, &[])?;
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

    /// With all the views on the way there. `None` if no write goes through the view.
    pub fn table_written_through(mut self, view: &View) -> Option<(Rc<Table>, Vec<Oid>)> {
        let (layout, ..) = self.within_level(|binder| binder.view_as_target(Privileges::NONE, view)).ok()?;
        Some((layout.table.clone(), std::mem::take(&mut self.guarded_views)))
    }

    /// The place in `table` of the column that a write names.
    pub(super) fn target_place(&mut self, table: &Table, written: &ast::ResTarget) -> Result<usize> {
        let name = &*self.target_column(&written.name, written.location, Part::Words(1))?;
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
fn only_source(view: &View) -> Result<Oid> {
    let Some(Syntax::SelectStmt(select)) = parse(&view.query.text)?.pop() else { return Err(malformed()) };
    let start = match &select.from_clause[..] {
        [source] if select.with_clause.is_none() => {
            unpack!(source, RangeVar).ok().map(|it| it.location as usize)
        }
        _ => None,
    };
    let mut here = view.query.references().iter().filter(|it| Some(it.span.start) == start);
    let source =
        here.find_map(|it| if let catalog::Meaning::Source(it) = &it.meaning { Some(it.oid) } else { None });
    source.ok_or_else(|| not_updatable(view))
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
