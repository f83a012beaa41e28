//! The views about constraints.

use catalog::{ColumnState, Index, IndexKind, Privileges, Table};

use super::yes;
use crate::outline::{Constraint, Relation, Rule, action_names};
use crate::{CatalogView, Rows, row};

impl CatalogView<'_> {
    pub(super) fn describe_constraints(&self, rows: &mut Rows) {
        let view = rows.table.name;
        let is_shown = |table: &Table| match view {
            "check_constraints" | "constraint_column_usage" | "constraint_table_usage" => {
                self.owns(table.oid)
            }
            "key_column_usage" => self.may_use(table.oid, Privileges::NONE),
            _ => self.may_use(table.oid, Privileges::SELECT),
        };
        for constraint in self.constraints().filter(|it| !matches!(it.kind().1, "x" | "t")) {
            let table = match constraint.rule {
                Rule::Foreign(_, parent) if view.starts_with("constraint_") => parent,
                _ => constraint.table,
            };
            if rows.wants_name("table_name", &table.name) && is_shown(table) {
                self.describe_constraint(constraint, table, rows);
            }
        }
        if matches!(view, "table_constraints" | "check_constraints") {
            let tables = self.catalog.tables().filter(|it| {
                it.materialized.is_none() && rows.wants_name("table_name", &it.name) && is_shown(it)
            });
            Vec::from_iter(tables).into_iter().for_each(|table| self.describe_not_null(table, rows));
        }
        for (ty, check) in
            self.domain_checks().filter(|it| view == "check_constraints" && self.owns(it.0.oid))
        {
            self.start(rows, "constraint", ty.schema, &check.name);
            row!(rows + check_clause: self.domain_check_definition(check, false).strip_prefix("CHECK "));
        }
        // Partitions have their parent's checks, under the same names.
        if view == "check_constraints" {
            rows.remove_duplicates();
        }
    }

    /// The standard counts NOT NULL as a check.
    fn describe_not_null(&self, table: &Table, rows: &mut Rows) {
        let columns = self.attributes(Relation::Table(table));
        for (number, column) in
            columns.iter().filter(|it| it.1.state == ColumnState::Visible && it.1.not_null)
        {
            self.start(
                rows,
                "constraint",
                table.schema,
                &format!("{}_{}_{number}_not_null", table.schema, table.oid),
            );
            if rows.table.name == "check_constraints" {
                row!(rows + check_clause: format!("{} IS NOT NULL", column.name));
            } else {
                row!(rows + constraint_type: "CHECK", is_deferrable: "NO", initially_deferred: "NO");
                self.name(rows, "table", table.schema, &table.name);
            }
        }
    }

    /// `table` is the one that the view's rows name.
    fn describe_constraint(&self, constraint: Constraint, table: &Table, rows: &mut Rows) {
        let start = |rows: &mut Rows| {
            self.start(rows, "constraint", constraint.table.schema, constraint.name);
            if rows.has("table_name") {
                self.name(rows, "table", table.schema, &table.name);
            }
        };
        let foreign =
            if let Rule::Foreign(key, parent) = constraint.rule { Some((key, parent)) } else { None };
        let parent_index =
            foreign.and_then(|(key, parent)| parent.indexes.iter().find(|it| it.oid == key.parent_index));
        match (rows.table.name, constraint.rule) {
            ("table_constraints", rule) => {
                let (deferrable, deferred) = constraint.deferral();
                start(rows);
                row!(rows + constraint_type: constraint.kind().0, is_deferrable: yes(deferrable), initially_deferred: yes(deferred));
                if let Rule::Key(index @ Index { kind: IndexKind::UniqueConstraint, .. }) = rule {
                    row!(rows + nulls_distinct: yes(index.nulls_distinct));
                }
            }
            ("check_constraints", Rule::Check(_)) => {
                start(rows);
                row!(rows + check_clause: self.constraint_definition(constraint, false).strip_prefix("CHECK "));
            }
            ("referential_constraints", Rule::Foreign(key, parent)) => {
                start(rows);
                if let Some(index) = parent_index.filter(|index| index.is_constraint()) {
                    self.name(rows, "unique_constraint", parent.schema, &index.name);
                }
                row!(rows + match_option: if key.match_full { "FULL" } else { "NONE" },
                    update_rule: action_names(key.on_update).0, delete_rule: action_names(key.on_delete).0);
            }
            ("key_column_usage", Rule::Key(_) | Rule::Foreign(..)) => {
                let parent_key = parent_index.and_then(Index::columns).unwrap_or_default();
                let columns = constraint.columns().into_iter().enumerate();
                for (position, place) in
                    columns.filter(|it| self.may_use_column(table.oid, Some(it.1), Privileges::NONE))
                {
                    let in_parent = foreign.and_then(|(key, _)| {
                        parent_key.iter().position(|it| *it == key.parent_columns[position])
                    });
                    start(rows);
                    row!(rows + column_name: table.columns[place].name.as_str(), ordinal_position: position as i64 + 1,
                        position_in_unique_constraint: in_parent.map(|position| position as i64 + 1));
                }
            }
            ("constraint_column_usage", _) => {
                for place in
                    foreign.map_or_else(|| constraint.columns(), |(key, _)| key.parent_columns.clone())
                {
                    start(rows);
                    row!(rows + column_name: table.columns[place].name.as_str());
                }
            }
            ("constraint_table_usage", Rule::Key(_) | Rule::Foreign(..)) => start(rows),
            _ => {}
        }
    }
}
