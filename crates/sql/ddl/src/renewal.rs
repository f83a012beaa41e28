//! The two forms of ALTER TABLE by which `ledgerline upgrade` changes the [`Rules`] that rows rest on.
//! No client's session has them, since the second leaves it to its caller to move the rows.
//!
//! - `ALTER COLUMN name SET (ledgerline.rules = …)` computes a generated column again, by a rewrite.
//! - `SET (ledgerline.rules = …)` is for the partition key.

use catalog::{KeySource, Rules, Table};
use parser::{ast, required, unpack};
use planner::expression::Expr;
use types::Result;

use super::Editor;
use super::options::parameter_value;

impl Editor<'_> {
    /// `None` unless `command` is of those forms.
    pub(super) fn rules_to_give(&self, command: &ast::AlterTableCmd) -> Option<Rules> {
        use ast::AlterTableType::{AtSetOptions, AtSetRelOptions};
        let may_be =
            self.context.is_commands_own && matches!(command.subtype(), AtSetOptions | AtSetRelOptions);
        let list = unpack!(command.def.as_deref().filter(|_| may_be)?, List).ok()?;
        let option = unpack!(list.items.first()?, DefElem).ok()?;
        let is_it = format!("{}.{}", option.defnamespace, option.defname) == Rules::SETTING;
        Rules::numbered(&parameter_value(option).ok()?).filter(|_| is_it)
    }

    /// Gives the column's value by those rules.
    pub(super) fn give_column_rules(&self, table: &mut Table, place: usize, rules: Rules) -> Result<Expr> {
        table.columns[place].default.iter_mut().for_each(|sql| sql.read_by(rules));
        let (column, mut binder) = (&table.columns[place], self.binder().over_table(table));
        let value = binder.stored_expression("generation expression", required(&column.default)?)?;
        binder.assign(value, column)
    }

    pub(super) fn give_key_rules(&mut self, table: &mut Table, rules: Rules) {
        for key in table.partitioning.iter_mut().flat_map(|it| &mut it.keys) {
            if let KeySource::Expression(sql) = key {
                sql.read_by(rules);
            }
        }
        // Whoever writes to a partition by its own name tests the key too.
        self.elsewhere.redefined.extend(self.catalog.family(table.oid).iter().map(|it| it.oid));
    }
}
