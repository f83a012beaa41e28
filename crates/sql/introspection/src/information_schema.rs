//! The rows of `information_schema`. A role sees only the objects that it owns or has some right to.

mod constraints;
mod data_types;
mod grants;
mod routines;
mod usage;

use catalog::*;

use super::outline::Relation;
use super::pg_type::declared;
use super::{CatalogView, INFORMATION_SCHEMA, PG_CATALOG, Rows, row};

fn yes(truth: bool) -> &'static str {
    if truth { "YES" } else { "NO" }
}

impl CatalogView<'_> {
    pub(super) fn information_schema(&self, rows: &mut Rows) {
        let database = self.context.database_name.as_str();
        match rows.table.name {
            "information_schema_catalog_name" => row!(rows; catalog_name: database),
            "schemata" => {
                let is_shown = |oid| {
                    oid == PG_CATALOG || oid == INFORMATION_SCHEMA || self.may_use(oid, Privileges::NONE)
                };
                for (oid, name) in self.schemas().filter(|it| is_shown(it.0)) {
                    row!(rows; catalog_name: database, schema_name: name, schema_owner: self.role_name(self.owner(oid)));
                }
            }
            "tables" => self.sought_relations(rows).into_iter().for_each(|it| self.describe_table(it, rows)),
            "views" => self.sought_relations(rows).into_iter().for_each(|it| self.describe_view(it, rows)),
            "columns" => {
                self.sought_relations(rows).into_iter().for_each(|it| self.describe_columns(it, rows))
            }
            "sequences" => self.describe_sequences(rows),
            "character_sets" => row!(rows; default_collate_catalog: database),
            "collations" | "collation_character_set_applicability" => {
                for (schema, name) in self.collation_names() {
                    self.start(rows, "collation", schema, &name);
                }
            }
            "routines" => self.shown_routines().for_each(|it| self.describe_routine(&it, rows)),
            "parameters" => self.shown_routines().for_each(|it| self.describe_parameters(&it, rows)),
            "triggers" | "triggered_update_columns" => self.describe_triggers(rows),
            "attributes" | "user_defined_types" => self.describe_composite_types(rows),
            "domains" | "domain_udt_usage" | "domain_constraints" => self.describe_domains(rows),
            "element_types" | "data_type_privileges" => self.describe_descriptors(rows),
            "table_constraints"
            | "check_constraints"
            | "referential_constraints"
            | "key_column_usage"
            | "constraint_column_usage"
            | "constraint_table_usage" => self.describe_constraints(rows),
            "column_column_usage" | "column_domain_usage" | "column_udt_usage" => {
                self.describe_use_by_columns(rows)
            }
            "view_column_usage"
            | "view_routine_usage"
            | "view_table_usage"
            | "routine_column_usage"
            | "routine_routine_usage"
            | "routine_sequence_usage"
            | "routine_table_usage"
            | "check_constraint_routine_usage" => self.describe_use_by_sql(rows),
            "enabled_roles" | "applicable_roles" | "administrable_role_authorizations" => {
                self.describe_roles(rows)
            }
            "table_privileges" | "role_table_grants" => self.describe_table_grants(rows),
            "column_privileges" | "role_column_grants" => self.describe_column_grants(rows),
            "routine_privileges" | "role_routine_grants" => self.describe_routine_grants(rows),
            "udt_privileges" | "role_udt_grants" => self.describe_type_grants(rows),
            "usage_privileges" | "role_usage_grants" => self.describe_usage_grants(rows),
            other => panic!("nothing fills {other}"),
        }
    }

    pub(super) fn owns(&self, object: Oid) -> bool {
        self.catalog.acts_as(self.context.role(), self.owner(object))
    }

    /// Whether the role has any right to an object, other than `these`.
    fn may_use(&self, object: Oid, these: Privileges) -> bool {
        !these.contains(self.catalog.column_privileges(self.context.role(), object, None))
            && !self.catalog.get(object).is_some_and(|it| self.is_hidden(it.identity().1))
    }

    fn may_use_column(&self, relation: Oid, place: Option<usize>, these: Privileges) -> bool {
        let held = self.catalog.column_privileges(self.context.role(), relation, place);
        !these.contains(held & Privileges::ON_COLUMNS)
    }

    /// The tables and views. The standard knows no materialized ones.
    fn standard_relations(&self) -> impl Iterator<Item = Relation<'_>> {
        self.relations().filter(|it| matches!(it.kind(), "r" | "p" | "v"))
    }

    fn shown_relations(&self) -> impl Iterator<Item = Relation<'_>> {
        self.standard_relations().filter(|it| self.is_shown(*it))
    }

    fn is_shown(&self, relation: Relation) -> bool {
        relation.is_public() || self.may_use(relation.oid(), Privileges::NONE)
    }

    /// Those that are shown, and whose names `rows` wants.
    fn sought_relations(&self, rows: &Rows) -> Vec<Relation<'_>> {
        let is_wanted = |it: &Relation| rows.wants_name("table_name", it.identity().2) && self.is_shown(*it);
        self.standard_relations().filter(is_wanted).collect()
    }

    /// Those of its columns to which the role has some right, each with its number.
    fn shown_columns<'a>(&self, relation: Relation<'a>) -> Vec<(i16, std::borrow::Cow<'a, Column>)> {
        let (oid, mut columns) = (relation.oid(), self.attributes(relation));
        let held = self.catalog.privileges(self.context.role(), oid);
        let has_all = relation.is_public() || held & Privileges::ON_COLUMNS != Privileges::NONE;
        columns.retain(|(_, column)| {
            column.state == ColumnState::Visible
                && (has_all
                    || self.may_use_column(oid, self.place_of_column(oid, &column.name), Privileges::NONE))
        });
        columns
    }

    /// Sets the three columns, such as `table_catalog`, `table_schema` and `table_name`, that name a thing.
    fn name(&self, rows: &mut Rows, thing: &str, schema: Oid, name: &str) {
        for (part, value) in [
            ("catalog", self.context.database_name.as_str()),
            ("schema", self.schema_name(schema)),
            ("name", name),
        ] {
            rows.set(&format!("{thing}_{part}"), value.into());
        }
    }

    /// Adds a row that is about this thing.
    fn start(&self, rows: &mut Rows, thing: &str, schema: Oid, name: &str) {
        rows.start();
        self.name(rows, thing, schema, name);
    }

    fn start_table(&self, rows: &mut Rows, relation: Relation) {
        let (_, schema, name) = relation.identity();
        self.start(rows, "table", schema, name);
    }

    fn describe_table(&self, relation: Relation, rows: &mut Rows) {
        let kind = match relation {
            _ if self.catalog.is_temporary(relation.identity().1) => "LOCAL TEMPORARY",
            Relation::Table(_) => "BASE TABLE",
            _ => "VIEW",
        };
        self.start_table(rows, relation);
        row!(rows + table_type: kind, is_insertable_into: yes(self.takes_inserts(relation)));
    }

    fn describe_view(&self, relation: Relation, rows: &mut Rows) {
        let Relation::View(view) = relation else { return };
        let is_writable = yes(self.takes_inserts(relation));
        self.start_table(rows, relation);
        row!(rows + view_definition: self.owns(view.oid).then(|| self.view_definition(view)),
            is_updatable: is_writable, is_insertable_into: is_writable);
        if let Some(check) = view.security.check {
            row!(rows + check_option: check.word().to_uppercase());
        }
    }

    fn describe_sequences(&self, rows: &mut Rows) {
        let shown = self.catalog.sequences().filter(|it| self.may_use(it.oid, Privileges::NONE));
        for sequence in shown.filter(|it| self.catalog.identity_column(it).is_none()) {
            self.start(rows, "sequence", sequence.schema, &sequence.name);
            row!(rows + data_type: sequence.ty.to_string(), numeric_precision: 8 * sequence.ty.length(),
                start_value: sequence.start.to_string(), minimum_value: sequence.minimum.to_string(),
                maximum_value: sequence.maximum.to_string(), increment: sequence.increment.to_string(),
                cycle_option: yes(sequence.cycle));
        }
    }

    fn takes_inserts(&self, relation: Relation) -> bool {
        self.writable_columns(relation).is_some_and(|it| it.contains(&true))
    }

    fn describe_columns(&self, relation: Relation, rows: &mut Rows) {
        let writable = self.writable_columns(relation).unwrap_or_default();
        for (number, column) in self.shown_columns(relation) {
            self.start_table(rows, relation);
            row!(rows + column_name: column.name.as_str(), ordinal_position: number, dtd_identifier: number.to_string(),
                is_updatable: yes(writable.get(number as usize - 1) == Some(&true)));
            self.describe_column(relation, &column, rows);
        }
    }

    fn describe_column(&self, relation: Relation, column: &Column, rows: &mut Rows) {
        let domain = self.catalog.domains(column.domain).next();
        let (ty, modifier) = declared(domain.map_or(column, |(_, domain)| &domain.base));
        self.describe_data_type(rows, "udt", ty);
        self.describe_modifier(rows, ty, modifier);
        self.describe_collation(rows, column);
        domain.into_iter().for_each(|(domain, _)| self.name(rows, "domain", domain.schema, &domain.name));
        let default =
            if let Relation::Table(table) = relation { self.default_definition(table, column) } else { None };
        let not_null = column.not_null || self.catalog.domains(column.domain).any(|(_, it)| it.base.not_null);
        row!(rows + is_nullable: yes(!not_null), is_identity: yes(column.is_identity()), is_generated: "NEVER");
        match column.generated {
            Generated::No => row!(rows + column_default: default),
            Generated::Stored => row!(rows + is_generated: "ALWAYS", generation_expression: default),
            Generated::IdentityAlways => row!(rows + identity_generation: "ALWAYS"),
            Generated::IdentityByDefault => row!(rows + identity_generation: "BY DEFAULT"),
        }
        if column.is_identity() {
            self.describe_identity(relation.oid(), column, rows);
        }
    }

    fn describe_identity(&self, table: Oid, column: &Column, rows: &mut Rows) {
        let mut owned =
            self.catalog.sequences().filter(|it| it.owned_by.is_some_and(|owner| owner.0 == table));
        if let Some(it) = owned.find(|it| self.catalog.identity_column(it) == Some(column)) {
            row!(rows + identity_start: it.start.to_string(), identity_increment: it.increment.to_string(),
                identity_maximum: it.maximum.to_string(), identity_minimum: it.minimum.to_string(), identity_cycle: yes(it.cycle));
        }
    }
}
