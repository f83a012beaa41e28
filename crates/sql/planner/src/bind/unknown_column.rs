//! The columns of system tables that we cannot fill.
//!
//! Invariant: no query that names one is run, since its NULL would pass for an answer. A `*` shows it as NULL, and
//! passes the refusal on to whatever names it further out, through subqueries and views.
//!
//! `pg_locks` knows the open writers only while every gateway answers. So a query that names them is told apart, and fails otherwise.

use catalog::system::SystemTable;
use parser::{ast, unpack};
use types::{Error, Result};

use super::Binder;
use crate::plan::expression::{Expr, Slot};

fn tells_of_writers(table: &str, column: &str) -> bool {
    table == "pg_locks" && matches!(column, "relation" | "virtualxid" | "virtualtransaction")
}

#[derive(Clone, Copy)]
pub(super) struct UnknownColumn {
    table: &'static str,
    column: &'static str,
}

impl Binder<'_> {
    /// The table's columns have the slots from `first` on.
    pub(super) fn mark_unknown_columns(&mut self, table: &'static SystemTable, first: Slot) {
        for (place, &(column, _)) in table
            .columns
            .iter()
            .enumerate()
            .filter(|(place, it)| table.is_unknown(*place) || tells_of_writers(table.name, it.0))
        {
            self.slots[first + place].unknown = Some(UnknownColumn { table: table.name, column });
        }
    }

    /// `slot` will hold the values of each of these in turn.
    pub(super) fn pass_on_unknown(&mut self, slot: Slot, sources: [&Expr; 2]) {
        self.slots[slot].unknown = sources.iter().find_map(|source| self.slots[source.as_slot()?].unknown);
    }

    /// Due for whatever a name has stood for. A view that an earlier release took can still be shown, dumped and restored.
    pub(super) fn require_known(&self, value: &Expr) -> Result<()> {
        let unknown = value.as_slot().and_then(|slot| self.slots.get(slot)?.unknown);
        let Some(UnknownColumn { table, column }) = unknown else { return Ok(()) };
        if tells_of_writers(table, column) {
            self.asks_for_writers.set(true);
            return Ok(());
        }
        let is_only_defined =
            self.role.is_none() || self.is_noting() || self.is_describing && !self.is_newly_written();
        if is_only_defined || self.may_be_part_of_star {
            return Ok(());
        }
        Err(Error::unsupported(format_args!("the column {table}.{column}"))
            .with_hint("Ledgerline does not keep this value, and NULL would be a wrong answer."))
    }

    /// An item of a select list. In stored SQL, each `*` has been spread out into such items.
    pub(super) fn output_value(&mut self, node: &ast::Node) -> Result<Expr> {
        self.may_be_part_of_star = self.is_resolved() && unpack!(node, ColumnRef).is_ok();
        let value = self.expression(node);
        self.may_be_part_of_star = false;
        value
    }
}
