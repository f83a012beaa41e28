//! The rows of `pg_catalog`.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::*;
use context::failure::Outcome;
use planner::bind::Subject;
use types::{Category, Collation, Extension, Type, Value};

use super::names::PROCEDURES;
use super::outline::{Relation, Rule, action_names, array_element};
use super::policies::{PG_POLICY, view_options};
use super::routines::{PG_PROC, PG_TRIGGER, pg_language};
use super::text_search::PG_TS_CONFIG;
use super::{CatalogView, PG_CATALOG, Rows, row};

pub const PG_TYPE: Oid = 1247;
pub const PG_CLASS: Oid = 1259;
pub const PG_NAMESPACE: Oid = 2615;
pub const PG_ATTRDEF: Oid = 2604;
pub const PG_CONSTRAINT: Oid = 2606;
pub const PG_REWRITE: Oid = 2618;

pub const PG_EXTENSION: Oid = 3079;
const PLPGSQL_EXTENSION: Oid = 13_500;
const HEAP: Oid = 2;
const DEFAULT_COLLATION: Oid = 100;
/// Defaults and enum labels have no oids of their own, so they are counted from here.
const FIRST_COUNTED: Oid = 1 << 31;

/// The oid of a collation that was named, or else of the one that a type has.
fn collation(ty: Type, named: Option<Collation>) -> Oid {
    match named.or((ty.element_or_self() == Type::NAME).then_some(Collation::C)) {
        Some(collation) => collation_oid(&collation.name()),
        None if ty.is_collatable() => DEFAULT_COLLATION,
        None => 0,
    }
}

/// Collations are not objects of the catalog, so any name of one has an oid, which is made from that name.
fn collation_oid(name: &str) -> Oid {
    match name {
        "C" => 950,
        "POSIX" => 951,
        _ => {
            FIRST_COUNTED
                | name.bytes().fold(0, |hash: Oid, byte| (hash ^ Oid::from(byte)).wrapping_mul(16_777_619))
        }
    }
}

fn storage(ty: Type) -> &'static str {
    if ty.length() < 0 { "x" } else { "p" }
}

fn numbers(table: &Table, places: &[usize]) -> Value {
    places.iter().map(|&place| table.attribute_number(place)).collect()
}

impl CatalogView<'_> {
    pub(super) fn pg_catalog(&self, rows: &mut Rows) {
        match rows.table.name {
            "pg_attribute" => self.relations().for_each(|relation| self.pg_attribute(relation, rows)),
            "pg_class" => self.relations().for_each(|relation| self.pg_class(relation, rows)),
            "pg_constraint" => {
                self.pg_constraint(rows);
                for (ty, check) in self.domain_checks() {
                    row!(rows; oid: check.oid, conname: check.name.as_str(), connamespace: ty.schema, contype: "c",
                        contypid: ty.oid, connoinherit: false, convalidated: check.validated,
                        conbin: self.domain_condition(check, false));
                }
            }
            "pg_extension" => {
                row!(rows; oid: PLPGSQL_EXTENSION, extname: "plpgsql", extowner: FOUNDER, extnamespace: PG_CATALOG, extversion: "1.0");
                for (schema, extension) in self.catalog.extensions() {
                    let known = Extension::ALL.iter().find(|known| known.name == extension.name);
                    row!(rows; oid: extension.oid, extname: extension.name.as_str(), extnamespace: schema.oid,
                        extowner: self.owner(schema.oid), extrelocatable: true, extversion: known.map(|it| it.version));
                }
            }
            "pg_available_extensions" => {
                row!(rows; name: "plpgsql", default_version: "1.0", installed_version: "1.0");
                for Extension { name, version, .. } in Extension::ALL {
                    row!(rows; name: *name, default_version: *version, installed_version: self.catalog.extension(name).map(|_| *version));
                }
            }
            "pg_database" => self.pg_database(rows),
            "pg_db_role_setting" => self.pg_db_role_setting(rows),
            "pg_default_acl" => self.pg_default_acl(rows),
            "pg_depend" => {
                self.pg_depend(rows);
                self.pg_depend_of_parts(rows);
                self.pg_depend_on_types(rows);
                self.pg_depend_of_operator_classes(rows);
                self.pg_depend_of_sql(rows);
                self.pg_depend_of_text_search(rows);
            }
            "pg_enum" => self.pg_enum(rows),
            "pg_index" => self.indexes().for_each(|(table, index)| pg_index(self, table, index, rows)),
            "pg_range" => {
                for [subtype, range, multirange] in Type::RANGES.map(|family| family.map(Type::oid)) {
                    row!(rows; rngtypid: range, rngsubtype: subtype, rngmultitypid: multirange);
                }
            }
            "pg_language" => pg_language(rows), "pg_inherits" => self.pg_inherits(rows), "pg_partitioned_table" => self.pg_partitioned_table(rows), "pg_policy" | "pg_policies" => self.pg_policy(rows),
            "pg_proc" => {
                self.fixtures(rows);
                self.catalog.routines().for_each(|routine| self.pg_proc(routine, rows));
            }
            "pg_trigger" => {
                self.triggers().for_each(|(table, trigger)| self.pg_trigger(table, trigger, rows))
            }
            "pg_sequence" => self.catalog.sequences().for_each(|it| pg_sequence(it, rows)),
            "pg_type" => {
                self.types().for_each(|ty| self.pg_type(ty, rows));
                self.catalog.user_types().for_each(|ty| self.pg_type_of_domain(ty, rows));
            }
            "pg_attrdef" => self.defaults().for_each(|(oid, table, place)| {
                let text = self.default_definition(table, &table.columns[place]);
                row!(rows; oid: oid, adrelid: table.oid, adnum: table.attribute_number(place), adbin: text);
            }),
            "pg_description" => self.comments().into_iter().for_each(|(class, oid, number, text)| {
                row!(rows; classoid: class, objoid: oid, objsubid: number, description: text);
            }),
            "pg_namespace" => self.schemas().for_each(|(oid, name)| {
                row!(rows; oid: oid, nspname: name, nspowner: self.owner(oid), nspacl: self.access_list(oid));
            }),
            "pg_rewrite" => {
                for view in self.catalog.objects().filter(|it| it.kind().ends_with("view")) {
row!(rows; oid: view.oid(), ev_class: view.oid());
}
            }
            "pg_settings" => self.context.settings().all().for_each(|(name, setting)| {
                let (setting, unit) = context::settings::in_base_unit(name, setting);
                row!(rows; name: name, setting: setting, unit: unit);
            }),
            name if name.starts_with("pg_ts_") => self.text_search(rows),
            name if name.starts_with("pg_publication") => self.publications(rows),
            // Nothing counts scans and writes by table. Zeros would tell a tool that every index is unused.
            "pg_stat_all_tables" | "pg_stat_user_tables" => self.catalog.tables().for_each(|table| {
                row!(rows; relid: table.oid, schemaname: self.schema_name(table.schema), relname: table.name.as_str(), n_dead_tup: 0);
            }),
            "pg_stat_all_indexes" | "pg_stat_user_indexes" => self.indexes().for_each(|(table, index)| {
                row!(rows; relid: table.oid, schemaname: self.schema_name(table.schema), relname: table.name.as_str(),
                    indexrelid: index.oid, indexrelname: index.name.as_str());
            }),
            "pg_roles" | "pg_user" | "pg_auth_members" => self.roles(rows),
            "pg_tables" | "pg_views" | "pg_matviews" | "pg_indexes" | "pg_statio_all_tables" => {
                self.relations().for_each(|relation| self.summary(relation, rows))
            }
            _ => self.fixtures(rows),
        }
    }

    /// What every cluster has.
    fn fixtures(&self, rows: &mut Rows) {
        match rows.table.name {
            "pg_am" => {
                row!(rows; oid: HEAP, amname: "heap", amtype: "t");
                IndexMethod::ALL
                    .into_iter()
                    .for_each(|(_, name, oid)| row!(rows; oid: oid, amname: name, amtype: "i"));
            }
            "pg_timezone_names" => {
                for (name, abbreviation, offset, is_dst) in types::calendar::zones_at(
                    self.context.transaction_time.get() + types::calendar::UNIX_EPOCH,
                ) {
                    row!(rows; name: name, abbrev: abbreviation, utc_offset: offset, is_dst: is_dst);
                }
            }
            "pg_collation" => {
                row!(rows; oid: DEFAULT_COLLATION, collname: "default", collprovider: "d");
                for name in self.collations() {
                    row!(rows; oid: collation_oid(&name), collname: name.as_str());
                    let own = self.catalog.collations().find(|it| it.1.collation().name() == name);
                    if let Some((schema, own)) = own {
                        row!(rows + collname: own.name.as_str(), collnamespace: schema.oid, collowner: own.owner);
                    }
                    let name = own.map_or(&name, |own| &own.1.like);
                    match name.strip_suffix("-x-icu") {
                        Some(locale) => row!(rows + collprovider: "i", colliculocale: locale),
                        None => {
                            row!(rows + collprovider: "c", collcollate: name.as_str(), collctype: name.as_str())
                        }
                    }
                }
            }
            "pg_opclass" => self.pg_opclass(rows),
            "pg_opfamily" => self.pg_opfamily(rows),
            "pg_proc" => PROCEDURES
                .into_iter()
                .for_each(|(oid, name)| row!(rows; oid: oid, proname: name, prokind: "f")),
            "pg_tablespace" => {
                row!(rows; oid: super::TABLESPACE.0, spcname: super::TABLESPACE.1, spcowner: FOUNDER)
            }
            _ => {}
        }
    }

    /// The usual ones, and any others that are in use.
    fn collations(&self) -> BTreeSet<String> {
        let own = self.catalog.collations().map(|it| it.1.collation());
        self.catalog
            .objects()
            .flat_map(Object::collations)
            .chain(own)
            .map(Collation::name)
            .chain(Collation::listed())
            .collect()
    }
    fn pg_class(&self, relation: Relation, rows: &mut Rows) {
        let (oid, schema, name) = relation.identity();
        row!(rows; oid: oid, relname: name, relnamespace: schema, relkind: relation.kind(), relacl: self.access_list(oid),
            relowner: self.owner(oid), relnatts: self.attributes(relation).len() as i64);
        if self.catalog.is_temporary(schema) {
            row!(rows + relpersistence: "t");
        } else if self.is_unlogged(relation) {
            row!(rows + relpersistence: "u");
        }
        row!(rows + relispartition: self.parent_of(relation).is_some());
        match relation {
            Relation::Table(table) => {
                row!(rows + relpartbound: self.bound_definition(table), relhassubclass: table.partitions().next().is_some(),
                    relispopulated: table.materialized.as_ref().is_none_or(|it| it.is_populated),
                    relhasrules: table.materialized.is_some());
                // Tools look for foreign keys only where there are triggers, which is how PostgreSQL enforces them.
                let in_foreign_key =
                    !table.foreign_keys.is_empty() || self.catalog.references_to(oid).next().is_some();
                row!(rows + relam: if table.partitioning.is_some() { 0 } else { HEAP }, relfilenode: table.indexes[0].storage, relchecks: table.own_checks().filter(|it| !it.is_tentative).count() as i64,
                    relhasindex: table.indexes.iter().any(|index| index.kind != IndexKind::RowId),
                    relhastriggers: in_foreign_key || !table.triggers.is_empty(),
                    relrowsecurity: table.row_security.is_enabled, relforcerowsecurity: table.row_security.is_forced,
                    relreplident: if table.has_full_identity { "f" } else { "d" }, reloptions: parameters(&table.options));
            }
            Relation::Index(table, index) => {
                row!(rows + relam: index.method.oid(), relfilenode: index.storage, relowner: self.owner(table.oid),
                    reloptions: parameters(&index.options));
            }
            Relation::View(view) => row!(rows + relhasrules: true, reloptions: view_options(view.security)),
            Relation::Sequence(_) | Relation::Composite(_) | Relation::System(_) => {}
        }
        if self.catalog.get(oid).is_some_and(|object| object.fields().is_some()) {
            row!(rows + reltype: Type::composite(oid).oid());
        }
    }

    /// Indexes and the sequences of identities follow their table.
    fn is_unlogged(&self, relation: Relation) -> bool {
        match relation {
            Relation::Table(table) | Relation::Index(table, _) => table.options.is_unlogged,
            Relation::Sequence(sequence) => {
                sequence
                    .owned_by
                    .filter(|_| self.catalog.identity_column(sequence).is_some())
                    .map_or(&sequence.options, |(table, _)| &self.catalog.table(table).options)
                    .is_unlogged
            }
            _ => false,
        }
    }

    fn pg_attribute(&self, relation: Relation, rows: &mut Rows) {
        for (number, column) in self.attributes(relation) {
            row!(rows; attrelid: relation.oid(), attnum: number, attlen: column.ty.length(), attstorage: storage(column.ty));
            if column.state == ColumnState::Dropped {
                row!(rows + attname: format!("........pg.dropped.{number}........"), attisdropped: true);
                continue;
            }
            row!(rows + attname: column.name.as_str(), atttypid: column.ty.oid(), atttypmod: column.modifier,
                attndims: i64::from(column.ty.element().is_some()), attnotnull: column.not_null,
                atthasdef: column.default.is_some() && !column.is_identity(), attcollation: collation(column.ty, column.collation));
            if matches!(relation, Relation::Table(table) if !table.ancestors.is_empty()) {
                row!(rows + attislocal: false, attinhcount: 1);
            }
            row!(rows + attacl: self.column_access_list(relation.oid(), &column.name));
            if let Some(domain) = column.domain {
                row!(rows + atttypid: domain, atttypmod: types::NO_MODIFIER);
            }
            match column.generated {
                Generated::No => {}
                Generated::IdentityByDefault => row!(rows + attidentity: "d"),
                Generated::IdentityAlways => row!(rows + attidentity: "a"),
                Generated::Stored => row!(rows + attgenerated: "s"),
            }
        }
    }

    pub(super) fn defaults(&self) -> impl Iterator<Item = (Oid, &Table, usize)> {
        let columns =
            self.catalog.tables().flat_map(|table| table.visible().map(move |column| (table, column)));
        let with_default =
            columns.filter(|(_, (_, column))| column.default.is_some() && !column.is_identity());
        (FIRST_COUNTED..).zip(with_default).map(|(oid, (table, (place, _)))| (oid, &**table, place))
    }

    fn pg_constraint(&self, rows: &mut Rows) {
        for constraint in self.constraints() {
            let (table, (deferrable, deferred)) = (constraint.table, constraint.deferral());
            row!(rows; oid: constraint.oid, conname: constraint.name, connamespace: table.schema, conrelid: table.oid,
                contype: constraint.kind().1, condeferrable: deferrable, condeferred: deferred,
                convalidated: constraint.is_validated(), conkey: numbers(table, &constraint.columns()));
            if let Some(&theirs) = table.inherited.get(&constraint.oid) {
                row!(rows + conislocal: false, coninhcount: 1, conparentid: if constraint.kind().1 == "c" { 0 } else { theirs });
            }
            match constraint.rule {
                Rule::Key(index) => row!(rows + conindid: index.oid),
                Rule::Trigger(_) => row!(rows + conkey: Value::Null),
                Rule::Check(check) => {
                    row!(rows + conbin: self.condition(table, &check.expression, false),
                        connoinherit: check.options.is_not_inherited)
                }
                Rule::Foreign(key) => row!(rows + conindid: key.parent_index, confrelid: key.parent,
                    confkey: numbers(self.catalog.table(key.parent), &key.parent_columns),
                    confupdtype: action_names(key.on_update).1, confdeltype: action_names(key.on_delete).1,
                    confmatchtype: if key.match_full { "f" } else { "s" }),
            }
        }
    }

    /// The dependencies by which pg_dump orders its output, and tools find a column's sequence.
    fn pg_depend(&self, rows: &mut Rows) {
        let mut depend = |class: Oid, oid: Oid, on: Oid, column: i16, kind: &str| {
            row!(rows; classid: class, objid: oid, refclassid: PG_CLASS, refobjid: on, refobjsubid: column, deptype: kind);
        };
        for sequence in self.catalog.sequences() {
            if let Some((table, place)) =
                sequence.owned_by.map(|(table, place)| (self.catalog.table(table), place))
            {
                let kind = if table.columns[place].has_identity_from(sequence.oid) { "i" } else { "a" };
                depend(PG_CLASS, sequence.oid, table.oid, table.attribute_number(place), kind);
            }
        }
        for (oid, table, place) in self.defaults() {
            depend(PG_ATTRDEF, oid, table.oid, table.attribute_number(place), "a");
        }
        for view in self.catalog.objects().filter(|it| it.kind().ends_with("view")) {
            depend(PG_REWRITE, view.oid(), view.oid(), 0, "i");
        }
        for (table, parent) in self.catalog.tables().filter_map(|it| Some((it.oid, *it.ancestors.first()?))) {
            depend(PG_CLASS, table, parent, 0, "a");
        }
        // pg_dump orders the refreshes only of those materialized views that depend on something themselves.
        for relation in self
            .relations()
            .filter(|it| matches!(it, Relation::Table(_) | Relation::View(_) | Relation::Sequence(_)))
        {
            let (oid, schema, _) = relation.identity();
            row!(rows; classid: PG_CLASS, objid: oid, refclassid: PG_NAMESPACE, refobjid: schema, deptype: "n");
        }
    }

    /// Those by which a parallel pg_restore waits for a table's rows before it adds the table's keys, indexes and triggers.
    fn pg_depend_of_parts(&self, rows: &mut Rows) {
        let mut depend = |(class, oid): (Oid, Oid), (on_class, on): (Oid, Oid), kind: &str| {
            row!(rows; classid: class, objid: oid, refclassid: on_class, refobjid: on, deptype: kind);
        };
        for table in self.catalog.tables() {
            for index in table.indexes.iter().filter(|index| index.kind != catalog::IndexKind::RowId) {
                if index.is_constraint() {
                    depend((PG_CONSTRAINT, index.oid), (PG_CLASS, table.oid), "a");
                    depend((PG_CLASS, index.oid), (PG_CONSTRAINT, index.oid), "i");
                } else {
                    depend((PG_CLASS, index.oid), (PG_CLASS, table.oid), "a");
                }
            }
            for trigger in &table.triggers {
                depend((PG_TRIGGER, trigger.oid), (PG_CLASS, table.oid), "a");
                // pg_dump leaves out a copy that is like its original, and so could not follow a chain through it.
                let (mut holder, mut copy) = (table, trigger.oid);
                while let Some((&original, &parent)) =
                    holder.inherited.get(&copy).zip(holder.ancestors.first())
                {
                    depend(
                        (PG_TRIGGER, trigger.oid),
                        (PG_TRIGGER, original),
                        if copy == trigger.oid { "P" } else { "a" },
                    );
                    (holder, copy) = (self.catalog.table(parent), original);
                }
                if copy != trigger.oid {
                    depend((PG_TRIGGER, trigger.oid), (PG_CLASS, table.oid), "S");
                }
            }
            // As for a foreign key, this is the only sign of one that is still being added.
            for check in table.own_checks().filter(|it| it.is_tentative) {
                depend((PG_CONSTRAINT, check.oid), (PG_CLASS, table.oid), "a");
            }
            for key in &table.foreign_keys {
                for (relation, kind) in [(table.oid, "a"), (key.parent, "n"), (key.parent_index, "n")] {
                    depend((PG_CONSTRAINT, key.oid), (PG_CLASS, relation), kind);
                }
            }
        }
    }

    /// Each with its system table, object and column number.
    pub(super) fn comments(&self) -> Vec<(Oid, Oid, i16, &str)> {
        let mut all = Vec::new();
        for object in self.catalog.objects() {
            match object {
                Object::Schema(schema) => {
                    all.push((PG_NAMESPACE, schema.oid, 0, &schema.comment));
                    all.extend(schema.extensions.iter().map(|it| (PG_EXTENSION, it.oid, 0, &it.comment)));
                    all.extend(
                        schema.search_configurations.iter().map(|it| (PG_TS_CONFIG, it.oid, 0, &it.comment)),
                    );
                }
                Object::Routine(routine) => all.push((PG_PROC, routine.oid, 0, &routine.comment)),
                Object::Type(ty) => all.push((PG_TYPE, ty.type_oid(), 0, &ty.comment)),
                Object::View(view) => all.extend(
                    (1..).zip(&view.columns).map(|(number, it)| (PG_CLASS, view.oid, number, &it.comment)),
                ),
                Object::Table(table) => {
                    all.extend(table.visible().map(|(place, it)| {
                        (PG_CLASS, table.oid, table.attribute_number(place), &it.comment)
                    }));
                }
                _ => {}
            }
        }
        all.extend(
            self.constraints().filter_map(|it| {
                Some((PG_CONSTRAINT, it.oid, 0, it.table.constraint_comments.get(&it.oid)?))
            }),
        );
        all.extend(self.policies().map(|(_, policy)| (PG_POLICY, policy.oid, 0, &policy.comment)));
        all.extend(self.triggers().map(|(_, trigger)| (PG_TRIGGER, trigger.oid, 0, &trigger.comment)));
        all.extend(self.relations().map(|relation| (PG_CLASS, relation.oid(), 0, relation.comment())));
        all.into_iter()
            .filter_map(|(class, oid, number, text)| Some((class, oid, number, text.as_deref()?)))
            .collect()
    }

    fn pg_enum(&self, rows: &mut Rows) {
        let labels = self
            .catalog
            .user_types()
            .flat_map(|it| (1..).zip(it.labels()).map(move |(order, label)| (it.ty(), order, &label.1)));
        for (oid, (ty, order, label)) in (FIRST_COUNTED..).zip(labels) {
            row!(rows; oid: oid, enumtypid: ty.oid(), enumsortorder: f64::from(order), enumlabel: label.as_str());
        }
    }

    fn pg_type(&self, ty: Type, rows: &mut Rows) {
        let [array_in, array_recv, enum_in, enum_recv, subscript] = PROCEDURES.map(|procedure| procedure.0);
        let ((schema, name), element) = (self.type_identity(ty), array_element(ty));
        row!(rows; oid: ty.oid(), typname: name, typnamespace: schema, typlen: ty.length(), typstorage: storage(ty),
            typbyval: (1..=8).contains(&ty.length()), typcategory: char::from(ty.category() as u8).to_string(),
            typispreferred: ty.is_preferred(), typcollation: collation(ty, None), typelem: ty.element().map_or(0, Type::oid),
            typarray: ty.array().filter(|&array| array != ty).map_or(0, Type::oid));
        if let Some(oid) = ty.user_id() {
            row!(rows + typowner: self.owner(oid));
        }
        match ty.category() {
            _ if element.is_some() => {
                row!(rows + typinput: array_in, typreceive: array_recv, typsubscript: subscript)
            }
            Category::Enumeration => row!(rows + typtype: "e", typinput: enum_in, typreceive: enum_recv),
            Category::Range => row!(rows + typtype: if ty.member_range().is_some() { "m" } else { "r" }),
            Category::Composite => row!(rows + typtype: "c", typrelid: ty.composite_id()),
            Category::Pseudo | Category::Unknown => row!(rows + typtype: "p"),
            _ => {}
        }
    }

    fn pg_type_of_domain(&self, ty: &UserType, rows: &mut Rows) {
        let Some(Domain { base, .. }) = ty.domain() else { return };
        let default =
            base.default.as_ref().map(|text| self.value_definition(text, base.ty, Subject::Nothing));
        row!(rows; oid: ty.oid, typname: ty.name.as_str(), typnamespace: ty.schema, typowner: self.owner(ty.oid),
            typtype: "d", typlen: base.ty.length(), typstorage: storage(base.ty), typbyval: (1..=8).contains(&base.ty.length()),
            typcategory: char::from(base.ty.category() as u8).to_string(), typnotnull: base.not_null,
            typbasetype: base.domain.unwrap_or(base.ty.oid()), typcollation: collation(base.ty, base.collation),
            typtypmod: if base.domain.is_some() { types::NO_MODIFIER } else { base.modifier },
            typdefault: default.clone(), typdefaultbin: default);
    }

    /// Like any plain query it waits for no open change, and shows what has been committed.
    pub(super) async fn pg_sequences(&self, rows: &mut Rows<'_>, time_left: Duration) -> Outcome<()> {
        let may_read = |it: &Sequence| {
            let has_right = |right| self.context.may(right, it.oid);
            !self.is_hidden(it.schema) && (has_right(Privileges::SELECT) || has_right(Privileges::USAGE))
        };
        let readable: Vec<&Sequence> =
            self.catalog.sequences().map(|it| &**it).filter(|it| may_read(it)).collect();
        let last_values = context::sequence::last_values(self.context, &readable, time_left).await?;
        for it in self.catalog.sequences().filter(|it| !self.is_hidden(it.schema)) {
            row!(rows; schemaname: self.schema_name(it.schema), sequencename: it.name.as_str(),
                sequenceowner: self.role_name(self.owner(it.oid)), data_type: it.ty.oid(), start_value: it.start,
                min_value: it.minimum, max_value: it.maximum, increment_by: it.increment, cycle: it.cycle,
                cache_size: it.cache, last_value: last_values.get(&it.oid).copied());
        }
        Ok(())
    }

    fn summary(&self, relation: Relation, rows: &mut Rows) {
        let (oid, schema, name) = relation.identity();
        let (schema, owner) = (self.schema_name(schema), self.role_name(self.owner(oid)));
        match (rows.table.name, relation) {
            ("pg_matviews", Relation::Table(table)) if let Some(view) = table.as_view() => {
                row!(rows; schemaname: schema, matviewname: name, matviewowner: owner, hasindexes: table.indexes.len() > 1,
                    ispopulated: table.materialized.as_ref().is_some_and(|it| it.is_populated),
                    definition: self.view_definition(&view));
            }
            ("pg_tables", Relation::Table(table)) if table.materialized.is_none() => {
                row!(rows; schemaname: schema, tablename: name, tableowner: owner, rowsecurity: table.row_security.is_enabled,
                hasindexes: table.indexes.iter().any(|index| index.kind != IndexKind::RowId))
            }
            ("pg_statio_all_tables", Relation::Table(_)) => {
                row!(rows; relid: oid, schemaname: schema, relname: name)
            }
            ("pg_views", Relation::View(view)) => {
                row!(rows; schemaname: schema, viewname: name, viewowner: owner, definition: self.view_definition(view));
            }
            ("pg_indexes", Relation::Index(table, index)) => {
                row!(rows; schemaname: schema, tablename: table.name.as_str(),
                indexname: name, indexdef: self.index_definition(table, index, false))
            }
            _ => {}
        }
    }
}

fn pg_index(catalog_view: &CatalogView, table: &Table, index: &Index, rows: &mut Rows) {
    let (index, mut attributes, mut expressions) = (&*index.as_declared(), Vec::new(), Vec::new());
    for key in &index.keys {
        match &key.source {
            KeySource::Column(place) => attributes.push(table.attribute_number(*place)),
            KeySource::Expression(sql) => {
                attributes.push(0);
                expressions.push(catalog_view.print(sql, Subject::Table(table)));
            }
        }
    }
    attributes.extend(index.included.iter().map(|&place| table.attribute_number(place)));
    let collations = index.keys.iter().map(|key| match key.source {
        KeySource::Column(place) => {
            collation(table.columns[place].ty, key.collation.or(table.columns[place].collation))
        }
        KeySource::Expression(_) => collation(Type::VOID, key.collation),
    });
    let classes =
        index.keys.iter().map(|key| catalog_view.operator_class(table, index, key).map_or(0, |it| it.oid));
    let each_key = |value: fn(&IndexKey) -> Oid| index.keys.iter().map(value).collect::<Value>();
    row!(rows; indexrelid: index.oid, indrelid: table.oid, indnatts: attributes.len() as i64,
        indnkeyatts: index.keys.len() as i64, indisunique: !matches!(index.kind, IndexKind::Plain | IndexKind::Exclusion),
        indisexclusion: index.kind == IndexKind::Exclusion, indimmediate: !index.deferral().flags().0, indnullsnotdistinct: !index.nulls_distinct,
        indisprimary: index.kind == IndexKind::PrimaryKey,
        indisvalid: index.ready && catalog_view.catalog.is_complete(table.oid, index.oid), indkey: Value::from_iter(attributes),
        indisclustered: index.options.is_clustered, indcollation: Value::from_iter(collations),
        indclass: Value::from_iter(classes),
        indoption: each_key(|key| u32::from(key.descending) | u32::from(key.nulls_first) << 1),
        indexprs: (!expressions.is_empty()).then(|| expressions.join(", ")),
        indpred: index.predicate.as_ref().map(|sql| catalog_view.condition(table, sql, false)));
}

/// `reloptions`.
fn parameters(options: &Options) -> Value {
    let each = options.parameters.iter().map(|(name, value)| format!("{name}={value}"));
    if options.parameters.is_empty() { Value::Null } else { each.collect() }
}

fn pg_sequence(sequence: &Sequence, rows: &mut Rows) {
    row!(rows; seqrelid: sequence.oid, seqtypid: sequence.ty.oid(), seqstart: sequence.start, seqcache: sequence.cache,
        seqincrement: sequence.increment, seqmax: sequence.maximum, seqmin: sequence.minimum, seqcycle: sequence.cycle);
}
