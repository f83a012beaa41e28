//! The rows of `information_schema`.

use catalog::*;
use types::{Type, Value};

use super::outline::{Constraint, Relation, Rule, action_names, array_element};
use super::{CatalogView, INFORMATION_SCHEMA, PG_CATALOG, Rows, row};

fn yes(truth: bool) -> &'static str {
    if truth { "YES" } else { "NO" }
}

impl CatalogView<'_> {
    pub(super) fn information_schema(&self, rows: &mut Rows) {
        match rows.table.name {
            "schemata" => self.schemas().filter(|(oid, _)| *oid == PG_CATALOG || *oid == INFORMATION_SCHEMA || self.may_use(*oid, Privileges::NONE)).for_each(|(oid, name)| {
                let owner = self.role_name(self.owner(oid));
                row!(rows; catalog_name: self.context.database_name.as_str(), schema_name: name, schema_owner: owner);
            }),
            "routines" => self.catalog.routines().filter(|it| self.context.may(Privileges::EXECUTE, it.oid)).for_each(|it| self.describe_routine(it, rows)),
            "triggers" => self.triggers().filter(|it| self.may_use(it.0.oid, Privileges::SELECT)).for_each(|(table, it)| self.describe_trigger(table, it, rows)),
            name if name.contains("constraint") || name == "key_column_usage" => {
                let is_shown = |table: &Table| match name {
                    "check_constraints" | "constraint_column_usage" => self.owns(table.oid),
                    "key_column_usage" => self.may_use(table.oid, Privileges::NONE),
                    _ => self.may_use(table.oid, Privileges::SELECT),
                };
                for constraint in self.constraints().filter(|it| is_shown(it.table) && !matches!(it.kind().1, "x" | "t")) {
                    self.describe_constraint(constraint, rows);
                }
                self.catalog.tables().filter(|table| is_shown(table)).for_each(|table| self.describe_not_null(table, rows));
            }
            _ => {
                let shown = self.relations().filter(|it| self.may_use(it.identity().0, Privileges::NONE));
                shown.for_each(|relation| self.describe_relation(relation, rows));
            }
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

    /// The standard counts NOT NULL as a check.
    fn describe_not_null(&self, table: &Table, rows: &mut Rows) {
        let columns = self.attributes(Relation::Table(table));
        for (number, column) in
            columns.iter().filter(|it| it.1.state == ColumnState::Visible && it.1.not_null)
        {
            match rows.table.name {
                "table_constraints" => {
                    row!(rows; constraint_type: "CHECK", is_deferrable: "NO", initially_deferred: "NO");
                    self.name(rows, "table", table.schema, &table.name);
                }
                "check_constraints" => row!(rows; check_clause: format!("{} IS NOT NULL", column.name)),
                _ => return,
            }
            self.name(
                rows,
                "constraint",
                table.schema,
                &format!("{}_{}_{number}_not_null", table.schema, table.oid),
            );
        }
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

    fn describe_relation(&self, relation: Relation, rows: &mut Rows) {
        let (oid, schema, name) = relation.identity();
        let start = |rows: &mut Rows, thing| {
            rows.start();
            self.name(rows, thing, schema, name);
        };
        match (rows.table.name, relation) {
            ("sequences", Relation::Sequence(sequence))
                if self.catalog.identity_column(sequence).is_none() =>
            {
                start(rows, "sequence");
                row!(rows + data_type: sequence.ty.to_string(), numeric_precision: 8 * sequence.ty.length(),
                    start_value: sequence.start.to_string(), minimum_value: sequence.minimum.to_string(),
                    maximum_value: sequence.maximum.to_string(), increment: sequence.increment.to_string(),
                    cycle_option: yes(sequence.cycle));
            }
            (_, Relation::Index(..) | Relation::Sequence(_)) => {}
            _ if relation.kind() == "m" => {}
            ("tables", _) => {
                let is_table = matches!(relation, Relation::Table(_));
                start(rows, "table");
                row!(rows + table_type: if is_table { "BASE TABLE" } else { "VIEW" }, is_insertable_into: yes(is_table || self.writable_columns(relation).is_some_and(|it| it.contains(&true))));
                if self.catalog.is_temporary(relation.identity().1) {
                    row!(rows + table_type: "LOCAL TEMPORARY");
                }
            }
            ("views", Relation::View(view)) => {
                start(rows, "table");
                row!(rows + view_definition: self.owns(oid).then(|| self.view_definition(view)));
                let is_writable = yes(self.writable_columns(relation).is_some_and(|it| it.contains(&true)));
                row!(rows + is_updatable: is_writable, is_insertable_into: is_writable);
                if let Some(check) = view.security.check {
                    row!(rows + check_option: check.word().to_uppercase());
                }
            }
            ("columns", _) => {
                let writable = self.writable_columns(relation).unwrap_or_default();
                for (number, column) in
                    self.attributes(relation).iter().filter(|it| it.1.state == ColumnState::Visible)
                {
                    let place = self.place_of_column(oid, &column.name);
                    if self.catalog.column_privileges(self.context.role(), oid, place) == Privileges::NONE {
                        continue;
                    }
                    start(rows, "table");
                    row!(rows + column_name: column.name.as_str(), ordinal_position: *number, dtd_identifier: number.to_string());
                    if let Relation::View(_) = relation {
                        row!(rows + is_updatable: yes(writable.get(*number as usize - 1) == Some(&true)));
                    }
                    self.describe_column(relation, column, rows);
                }
            }
            ("column_privileges", Relation::Table(_) | Relation::View(_)) => {
                let (owner, actor) = (self.owner(oid), self.context.role());
                for (_, column) in
                    self.attributes(relation).iter().filter(|it| it.1.state == ColumnState::Visible)
                {
                    let mut held =
                        std::collections::BTreeMap::from_iter(self.column_grants(oid, &column.name));
                    let granted =
                        self.catalog.roles().filter_map(|role| Some((role.oid, *role.grants.get(&oid)?)));
                    for (role, on_all) in granted.chain([(owner, Privileges::ON_COLUMNS)]) {
                        let own = held.entry(role).or_default();
                        *own = *own | (on_all & Privileges::ON_COLUMNS);
                    }
                    held.retain(|&role, _| self.owns(oid) || self.catalog.acts_as(actor, role));
                    for (role, (_, privilege)) in
                        held.into_iter().flat_map(|it| std::iter::repeat(it.0).zip(it.1.each()))
                    {
                        start(rows, "table");
                        row!(rows + grantor: self.role_name(owner), privilege_type: privilege, column_name: column.name.as_str(),
                            is_grantable: yes(role == owner), grantee: if role == EVERYONE { Some("PUBLIC".into()) } else { self.role_name(role) });
                    }
                }
            }
            ("table_privileges", _) => {
                let owner = self.owner(oid);
                let granted =
                    self.catalog.roles().filter_map(|role| Some((role.oid, *role.grants.get(&oid)?)));
                let owned = self.catalog.get(oid).map(|object| (owner, Privileges::on(object)));
                for (role, held) in owned.into_iter().chain(granted.filter(|grant| grant.0 != owner)) {
                    let actor = self.context.role();
                    for (_, privilege) in
                        held.each().filter(|_| self.owns(oid) || self.catalog.acts_as(actor, role))
                    {
                        start(rows, "table");
                        row!(rows + grantor: self.role_name(owner), privilege_type: privilege,
                            grantee: if role == EVERYONE { Some("PUBLIC".into()) } else { self.role_name(role) });
                    }
                }
            }
            _ => {}
        }
    }

    /// For a view through which a write can go, whether each column takes one.
    fn writable_columns(&self, relation: Relation) -> Option<Vec<bool>> {
        let Relation::View(view) = relation else { return None };
        planner::bind::Binder::new(self.context, &self.catalog).unrestricted().writable_columns(view)
    }

    fn describe_column(&self, relation: Relation, column: &Column, rows: &mut Rows) {
        let ((schema, type_name), ty) = (self.type_identity(column.ty), column.ty);
        self.name(rows, "udt", schema, &type_name);
        let default =
            if let Relation::Table(table) = relation { self.default_definition(table, column) } else { None };
        row!(rows + is_nullable: yes(!column.not_null), is_identity: yes(column.is_identity()), is_generated: "NEVER",
            data_type: ty.to_string());
        match column.generated {
            Generated::No => row!(rows + column_default: default),
            Generated::Stored => row!(rows + is_generated: "ALWAYS", generation_expression: default),
            Generated::IdentityAlways => row!(rows + identity_generation: "ALWAYS"),
            Generated::IdentityByDefault => row!(rows + identity_generation: "BY DEFAULT"),
        }
        if column.is_identity() {
            self.describe_identity(relation.oid(), column, rows);
        }
        if let Some((domain, _)) = self.catalog.domains(column.domain).next() {
            self.name(rows, "domain", domain.schema, &domain.name);
            if self.catalog.domains(column.domain).any(|(_, domain)| domain.base.not_null) {
                row!(rows + is_nullable: yes(false));
            }
        }
        if let Some(collation) = column.collation {
            match self.catalog.definition_of(collation) {
                Some((schema, own)) => self.name(rows, "collation", schema.oid, &own.name),
                None => self.name(rows, "collation", super::PG_CATALOG, &collation.name()),
            }
        }
        let (limit, scale) = ty.unpack(column.modifier);
        match ty {
            Type::VARCHAR | Type::BPCHAR | Type::TEXT => {
                row!(rows + character_maximum_length: limit, character_octet_length: limit.map_or(1 << 30, |limit| 4 * limit));
            }
            Type::NUMERIC => {
                row!(rows + numeric_precision: limit, numeric_precision_radix: 10, numeric_scale: scale)
            }
            Type::FLOAT4 => row!(rows + numeric_precision: f32::MANTISSA_DIGITS, numeric_precision_radix: 2),
            Type::FLOAT8 => row!(rows + numeric_precision: f64::MANTISSA_DIGITS, numeric_precision_radix: 2),
            Type::DATE => row!(rows + datetime_precision: 0),
            Type::TIME | Type::TIMESTAMP | Type::TIMESTAMPTZ | Type::INTERVAL => {
                row!(rows + datetime_precision: limit.unwrap_or(6))
            }
            _ if ty.is_integer() => {
                row!(rows + numeric_precision: 8 * ty.length(), numeric_precision_radix: 2, numeric_scale: 0)
            }
            _ if array_element(ty).is_some() => row!(rows + data_type: "ARRAY"),
            Type::BIT | Type::VARBIT => row!(rows + character_maximum_length: limit),
            _ if ty.user_id().is_some() || ty.extension().is_some() => row!(rows + data_type: "USER-DEFINED"),
            _ => {}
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

    fn describe_constraint(&self, constraint: Constraint, rows: &mut Rows) {
        let own = constraint.table;
        let start = |rows: &mut Rows, table: Option<&Table>| {
            rows.start();
            self.name(rows, "constraint", own.schema, constraint.name);
            table.into_iter().for_each(|table| self.name(rows, "table", table.schema, &table.name));
        };
        let foreign = if let Rule::Foreign(key) = constraint.rule { Some(key) } else { None };
        let parent = foreign.map(|key| &**self.catalog.table(key.parent));
        let parent_index = foreign
            .zip(parent)
            .and_then(|(key, parent)| parent.indexes.iter().find(|it| it.oid == key.parent_index));
        match (rows.table.name, constraint.rule) {
            ("table_constraints", _) => {
                let (deferrable, deferred) = constraint.deferral();
                start(rows, Some(own));
                row!(rows + constraint_type: constraint.kind().0, is_deferrable: yes(deferrable), initially_deferred: yes(deferred));
            }
            ("check_constraints", Rule::Check(check)) => {
                start(rows, None);
                row!(rows + check_clause: format!("({})", self.condition(own, &check.expression, false)));
            }
            ("referential_constraints", Rule::Foreign(key))
                if let Some((parent, index)) = parent.zip(parent_index) =>
            {
                start(rows, None);
                self.name(rows, "unique_constraint", parent.schema, &index.name);
                row!(rows + match_option: if key.match_full { "FULL" } else { "NONE" },
                    update_rule: action_names(key.on_update).0, delete_rule: action_names(key.on_delete).0);
            }
            ("key_column_usage", Rule::Key(_) | Rule::Foreign(_)) => {
                let parent_key = parent_index.and_then(Index::columns).unwrap_or_default();
                for (position, place) in constraint.columns().into_iter().enumerate() {
                    let in_parent = foreign
                        .and_then(|key| parent_key.iter().position(|it| *it == key.parent_columns[position]));
                    start(rows, Some(own));
                    row!(rows + column_name: own.columns[place].name.as_str(), ordinal_position: position as i64 + 1,
                        position_in_unique_constraint: in_parent.map(|position| Value::Int(position as i64 + 1)));
                }
            }
            ("constraint_column_usage", _) => {
                let table = parent.unwrap_or(own);
                for place in foreign.map_or_else(|| constraint.columns(), |key| key.parent_columns.clone()) {
                    start(rows, Some(table));
                    row!(rows + column_name: table.columns[place].name.as_str());
                }
            }
            _ => {}
        }
    }
}
