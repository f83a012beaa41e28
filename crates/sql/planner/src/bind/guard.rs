//! What a write may find and what it may leave: its privileges, its table's policies, and the conditions of its views.
//!
//! All of these come after the write's clauses have been bound, since they depend on whether those read the target.

use catalog::{CheckOption, PolicyCommand, Privileges, Table};
use types::{Error, Result, code};

use super::Binder;
use super::lock::Use;
use super::policy::{Judged, Secured, assertion};
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{RowChecks, Update};

/// The conditions on the rows that an UPDATE or a DELETE finds, apart from its own.
pub(super) struct Reach {
    /// Those of policies and barrier views, which belong to the scan.
    pub hidden_unless: Vec<Expr>,
    pub filter: Vec<Expr>,
}

impl Binder<'_> {
    /// A write that names a column or the row of its target also reads it.
    pub(super) fn reads_target(&mut self) -> bool {
        self.level().relations[0].is_read.as_ref().expect("the target comes first").get()
    }

    pub(super) fn secured_target<'t>(&mut self, table: &'t Table, first: Slot) -> Secured<'t> {
        let through_view = self.level().written_view.as_ref().and_then(|view| view.sources.last().copied());
        Secured { table, first, role: through_view.map_or(self.role, |source| source.role) }
    }

    fn commands(&mut self, own: PolicyCommand) -> Vec<PolicyCommand> {
        [own].into_iter().chain(self.reads_target().then_some(PolicyCommand::Select)).collect()
    }

    /// Asks for a privilege on the columns in these `places` of the table, at each view on the way too.
    pub(super) fn require_for_target(
        &mut self,
        wanted: Privileges,
        table: &Table,
        places: &[usize],
    ) -> Result<()> {
        let is_named = !self.is_resolved();
        let Some(view) = &self.levels.last().expect("a write has a level").written_view else {
            return self.require_on_columns(self.role, wanted, (table.oid, is_named), places).map(drop);
        };
        self.require_on_columns(self.role, wanted, (view.oid, is_named), &view.own_places(places))?;
        for (depth, &Use { object, role, .. }) in view.sources.iter().enumerate() {
            let needed: Vec<_> = match view.layers.get(depth + 1) {
                _ if wanted == Privileges::SELECT => view.layers[depth]
                    .0
                    .sources()
                    .filter(|it| it.oid == object)
                    .flat_map(|it| it.used.clone())
                    .collect(),
                Some((inner, _)) => (0..inner.columns.len()).collect(),
                None => places.to_vec(),
            };
            self.require_on_columns(role, wanted, (object, false), &needed)?;
        }
        Ok(())
    }

    pub(super) fn require_select_if_read(&mut self, table: &Table) -> Result<()> {
        if self.reads_target() { self.require_for_target(Privileges::SELECT, table, &[]) } else { Ok(()) }
    }

    pub(super) fn reach(&mut self, table: &Table, first: Slot, command: PolicyCommand) -> Result<Reach> {
        let (secured, commands) = (self.secured_target(table, first), self.commands(command));
        let mut reach = Reach { hidden_unless: self.row_filter(secured, &commands)?, filter: Vec::new() };
        for (view, conjuncts) in self.level().written_view.iter().flat_map(|view| view.layers.iter().rev()) {
            reach.filter.extend_from_slice(conjuncts);
            if view.security.is_barrier {
                reach.hidden_unless.append(&mut reach.filter);
            }
        }
        Ok(reach)
    }

    /// Those of a write that does what these `commands` do.
    pub(super) fn row_checks(
        &mut self,
        table: &Table,
        first: Slot,
        commands: &[PolicyCommand],
    ) -> Result<Option<Box<RowChecks>>> {
        let (secured, mut checks) = (self.secured_target(table, first), RowChecks::default());
        for &command in commands {
            let all = self.commands(command);
            let own =
                if command == PolicyCommand::Insert { &mut checks.inserted } else { &mut checks.updated };
            *own = self.row_assertions(secured, &all, Judged::NewRow)?;
        }
        let mut cascades = false;
        for (view, conjuncts) in self.level().written_view.iter().flat_map(|view| &view.layers) {
            if (cascades || view.security.check.is_some()) && !conjuncts.is_empty() {
                let message = format!("new row violates check option for view \"{}\"", view.name);
                let error = Error::new(code::WITH_CHECK_OPTION_VIOLATION, message);
                checks.in_views.insert(0, assertion(Expr::test(Op::And, conjuncts.clone()), error));
            }
            cascades |= view.security.check == Some(CheckOption::Cascaded);
        }
        let has_any = checks.expressions().next().is_some() || table.partitioning.is_some();
        Ok(has_any.then(|| Box::new(checks)))
    }

    /// Has an upsert fail at a row that it may not update. That comes before its WHERE, which could tell of the row.
    pub(super) fn guard_conflict(&mut self, table: &Table, first: Slot, update: &mut Update) -> Result<()> {
        let (secured, commands) = (self.secured_target(table, first), self.commands(PolicyCommand::Update));
        update.condition.splice(..0, self.row_assertions(secured, &commands, Judged::OldRow)?);
        Ok(())
    }
}
