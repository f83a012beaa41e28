//! Privileges on columns.
//!
//! A role that lacks a privilege on a relation may have it on some columns. What counts is which columns the
//! statement names, and not which its plan reads: a policy or a view may read others.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use catalog::{Catalog, Event, Oid, Privileges, Table, denied};
use types::{Error, Result};

use super::{Binder, Output, Query};
use crate::plan::expression::Expr;
use crate::plan::{Layout, Node, Program};

/// The columns in sight that the role may not read.
#[derive(Default)]
pub(super) struct Unreadable {
    /// Each with its relation.
    pub columns: Vec<(Expr, Oid)>,
    /// A relation of which such a column has been named.
    named: Cell<Option<Oid>>,
}

/// For each relation, the privileges that the binder has asked for.
#[derive(Default)]
pub(super) struct AskedRights(RefCell<BTreeMap<Oid, Privileges>>);

impl AskedRights {
    /// Fails if `program` reads a table of which no right has been asked, or writes one without that command's.
    pub fn require_cover_of(&self, program: &mut Program) -> Result<()> {
        let (asked, mut unasked) = (self.0.borrow(), None);
        let privilege = |event| match event {
            Event::Insert => Privileges::INSERT,
            Event::Update => Privileges::UPDATE,
            Event::Delete => Privileges::DELETE,
            Event::Truncate => Privileges::TRUNCATE,
        };
        let mut check = |table: &Table, needed| {
            if !asked.get(&table.oid).is_some_and(|it| it.contains(needed)) {
                unasked = Some(table.name.clone());
            }
        };
        crate::optimize::each_operator(program, &mut |plan| match &plan.node {
            Node::Scan(scan) => check(&scan.layout.table, Privileges::NONE),
            Node::Write(write) => write.events().for_each(|it| check(&write.layout.table, privilege(it))),
            _ => {}
        });
        unasked.map_or(Ok(()), |name| {
            let message = format!("the rights to table \"{name}\" have not been checked");
            Err(Error::new(types::code::INTERNAL_ERROR, message))
        })
    }
}

impl Binder<'_> {
    /// Whether `role` has a privilege on the column in this `place`, or without one on some column, and has not lost it.
    fn may_use_column(&self, role: Oid, wanted: Privileges, relation: Oid, place: Option<usize>) -> bool {
        let holds = |roles: &Catalog| roles.column_privileges(role, relation, place).contains(wanted);
        // The newest catalog knows nothing of what this transaction has made itself.
        holds(self.catalog)
            && self
                .context
                .reduction()
                .is_none_or(|[old, newest]| old.get(relation).is_none() || holds(&newest))
    }

    /// Fails unless `role` has a privilege on all of `relation`, or else on some column and on all in these `places`.
    /// Returns whether it has it on all. Unless the relation `is_named`, that takes no right to its schema.
    pub(super) fn require_on_columns(
        &self,
        role: Option<Oid>,
        wanted: Privileges,
        (relation, is_named): (Oid, bool),
        places: &[usize],
    ) -> Result<bool> {
        self.asked_rights
            .0
            .borrow_mut()
            .entry(relation)
            .and_modify(|it| *it = *it | wanted)
            .or_insert(wanted);
        if is_named && self.is_noting() {
            self.require_nameable(relation)?;
        }
        let Some(role) = role else { return Ok(true) };
        let Err(refusal) = self.context.require(self.catalog, role, wanted, relation) else {
            return Ok(true);
        };
        if is_named {
            self.context.require(self.catalog, role, Privileges::NONE, relation)?;
        }
        let mut places = places.iter().copied().map(Some).chain([None]);
        if places.all(|place| self.may_use_column(role, wanted, relation, place)) {
            Ok(false)
        } else {
            Err(refusal)
        }
    }

    /// Notes which of the `columns` of a relation the role may not read. They are all that SQL can see, in order.
    pub(super) fn note_unreadable(&mut self, relation: Oid, columns: &[Output]) {
        let (Some(role), Some(fields)) =
            (self.role, self.catalog.get(relation).and_then(|it| it.placed_fields()))
        else {
            return;
        };
        for ((place, _), column) in fields.zip(columns) {
            if !self.may_use_column(role, Privileges::SELECT, relation, Some(place)) {
                self.column_rights.columns.push((column.value.clone(), relation));
            }
        }
    }

    /// Due for whatever a name has stood for: a column, a whole row, or a column of a join.
    pub(super) fn note_named(&self, value: &Expr) {
        let Unreadable { columns, named } = &self.column_rights;
        if let Some((_, relation)) = columns.iter().find(|it| value.any(&mut |part| part.is_same(&it.0))) {
            named.set(Some(*relation));
        }
    }

    pub(super) fn require_named_columns(&self) -> Result<()> {
        match self.column_rights.named.get().and_then(|oid| self.catalog.get(oid)) {
            Some(relation) => Err(denied(format!("permission denied for {}", relation.description()))),
            None => Ok(()),
        }
    }

    /// The query behind `COPY table TO`.
    pub fn copy_out(mut self, layout: &Rc<Layout>, places: &[usize]) -> Result<Program> {
        let table = &layout.table;
        if table.partitioning.is_some() {
            return Err(Error::new(
                types::code::WRONG_OBJECT_TYPE,
                format!("cannot copy from partitioned table \"{}\"", table.name),
            )
            .with_hint("Try the COPY (SELECT ...) TO variant."));
        }
        self.require_on_columns(self.role, Privileges::SELECT, (table.oid, true), places)?;
        let (plan, relation) = self.read_table(layout.clone(), &table.name)?;
        let column =
            |&place: &usize| relation.columns[table.visible().filter(|it| it.0 < place).count()].clone();
        self.finish(Query { plan, outputs: places.iter().map(column).collect() }, "SELECT")
    }

    /// Fails unless `COPY FROM` may fill these columns.
    pub fn require_for_copy_in(&self, table: &Table, places: &[usize]) -> Result<()> {
        self.require_on_columns(self.role, Privileges::INSERT, (table.oid, true), places)?;
        match self.policies(table, self.role)? {
            Some(_) => Err(Error::unsupported("COPY FROM with row-level security")
                .with_hint("Use INSERT statements instead.")),
            None => Ok(()),
        }
    }
}
