//! The views that tell what uses what. A role sees the uses of what it owns.

use catalog::{Generated, Holder, Object};

use super::routines::specific_name;
use crate::classes::{PG_CLASS, PG_PROC};
use crate::dependencies::Address;
use crate::outline::Relation;
use crate::pg_type::declared;
use crate::{CatalogView, Rows, row};

impl CatalogView<'_> {
    pub(super) fn describe_use_by_columns(&self, rows: &mut Rows) {
        for relation in self.standard_relations() {
            let start = |rows: &mut Rows, column: &str| {
                self.start_table(rows, relation);
                row!(rows + column_name: column);
            };
            for (_, column) in
                self.attributes(relation).iter().filter(|it| it.1.state == catalog::ColumnState::Visible)
            {
                let domain = self.catalog.domains(column.domain).next();
                let base = declared(domain.map_or(column, |(_, domain)| &domain.base)).0;
                match (rows.table.name, relation, domain) {
                    ("column_domain_usage", _, Some((domain, _))) if self.owns(domain.oid) => {
                        start(rows, &column.name);
                        self.name(rows, "domain", domain.schema, &domain.name);
                    }
                    ("column_udt_usage", ..) if self.owns_type(base) => {
                        let (schema, name) = self.type_identity_of(base);
                        start(rows, &column.name);
                        self.name(rows, "udt", schema, &name);
                    }
                    ("column_column_usage", Relation::Table(table), _)
                        if column.generated == Generated::Stored && self.owns(table.oid) =>
                    {
                        for (_, used) in table
                            .visible()
                            .filter(|it| column.default.iter().any(|sql| sql.names_column(it.0)))
                        {
                            start(rows, &used.name);
                            row!(rows + dependent_column: column.name.as_str());
                        }
                    }
                    _ => {}
                }
            }
        }
    }

    /// The view's name has the kind of the user, and then the kind of what is used.
    pub(super) fn describe_use_by_sql(&self, rows: &mut Rows) {
        let (user, kind) = rows.table.name.trim_end_matches("_usage").rsplit_once('_').unwrap_or_default();
        for object in self.catalog.objects() {
            let ((_, schema, name), mut uses) = (object.identity(), std::collections::BTreeSet::new());
            for (holder, sql) in object.sql() {
                let name = match (user, object, holder) {
                    ("view", Object::View(_), _) | ("routine", Object::Routine(_), _) => Some(name),
                    ("check_constraint", Object::Table(table), Holder::Check(oid)) => {
                        table.own_checks().find(|it| it.oid == oid).map(|it| it.name.as_str())
                    }
                    ("check_constraint", Object::Type(_), Holder::Check(oid)) => {
                        self.domain_checks().find(|it| it.1.oid == oid).map(|it| it.1.name.as_str())
                    }
                    _ => None,
                };
                let Some(name) = name else { continue };
                let used = self
                    .named_by(sql, object)
                    .into_iter()
                    .filter(|it| self.is_of_kind(*it, kind) && self.owns(it.oid));
                uses.extend(used.map(|it| (name, it.oid, if kind == "column" { it.column } else { 0 })));
            }
            for (name, used, column) in uses {
                match object {
                    Object::Routine(routine) if kind == "routine" => {
                        self.start(rows, "specific", schema, &specific_name(routine))
                    }
                    Object::Routine(routine) => self.start_routine(rows, routine),
                    Object::View(_) => {
                        self.start(rows, if kind == "routine" { "table" } else { "view" }, schema, name)
                    }
                    _ => self.start(rows, "constraint", schema, name),
                }
                if let Some(routine) = self.catalog.routine(used) {
                    self.name(
                        rows,
                        if user == "routine" { "routine" } else { "specific" },
                        routine.schema,
                        &specific_name(routine),
                    );
                } else if let Some(relation) = self.relation(used) {
                    let (_, schema, name) = relation.identity();
                    self.name(rows, if kind == "sequence" { kind } else { "table" }, schema, name);
                    if column > 0 {
                        row!(rows + column_name: self.attributes(relation)[column as usize - 1].1.name.as_str());
                    }
                }
            }
        }
    }

    fn is_of_kind(&self, address: Address, kind: &str) -> bool {
        let relation = (address.class == PG_CLASS).then(|| self.relation(address.oid)).flatten();
        match (kind, relation.map(Relation::kind)) {
            ("routine", _) => address.class == PG_PROC,
            ("sequence", Some("S")) | ("table", Some("r" | "p" | "v")) => true,
            ("column", Some("r" | "p" | "v")) => address.column > 0,
            _ => false,
        }
    }
}
