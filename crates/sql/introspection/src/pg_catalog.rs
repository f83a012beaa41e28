//! The rows of `pg_catalog`.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::*;
use context::failure::Outcome;
use planner::bind::Subject;
use types::{Collation, Extension, Type, Value};

use super::built_in::{ACCESS_METHODS, AGGREGATES, CASTS, OPERATORS, RANGES, SEARCH_PARSERS, operator_oid};
use super::classes::*;
use super::outline::{Constraint, Relation, Rule, action_names};
use super::pg_type::{declared, storage};
use super::policies::view_options;
use super::routines::{PLPGSQL, pg_language};
use super::{CatalogView, PG_CATALOG, Rows, row};

const HEAP: Oid = 2;
const UTF8: i32 = 6;
const DEFAULT_COLLATION: Oid = 100;
/// Defaults and enum labels have no oids of their own, so they are counted from here.
pub const FIRST_COUNTED: Oid = 1 << 31;

/// The oid of a collation that was named, or else of the one that a type has.
pub fn collation(ty: Type, named: Option<Collation>) -> Oid {
    match named.or((ty.element_or_self() == Type::NAME).then_some(Collation::C)) {
        Some(collation) => collation_oid(&collation.name()),
        None if ty.is_collatable() => DEFAULT_COLLATION,
        None => 0,
    }
}

/// Collations are not objects of the catalog, so any name of one has an oid, which is made from that name.
pub fn collation_oid(name: &str) -> Oid {
    match name {
        "default" => DEFAULT_COLLATION,
        "C" => 950,
        "POSIX" => 951,
        _ => {
            FIRST_COUNTED
                | name.bytes().fold(0, |hash: Oid, byte| (hash ^ Oid::from(byte)).wrapping_mul(16_777_619))
        }
    }
}

/// Zero for an expression.
fn key_number(table: &Table, key: &IndexKey) -> i16 {
    if let KeySource::Column(place) = key.source { table.attribute_number(place) } else { 0 }
}

fn numbers(table: &Table, places: &[usize]) -> Value {
    places.iter().map(|&place| table.attribute_number(place)).collect()
}

impl CatalogView<'_> {
    pub(super) fn pg_catalog(&self, rows: &mut Rows) {
        match rows.table.name {
            "pg_aggregate" => self.list(&AGGREGATES, rows),
            "pg_am" => self.list(&ACCESS_METHODS, rows),
            "pg_attrdef" => self.pg_attrdef(rows),
            "pg_attribute" => self.relations().for_each(|relation| self.pg_attribute(relation, rows)),
            "pg_available_extensions" | "pg_available_extension_versions" => self.available_extensions(rows),
            "pg_cast" => self.list(&CASTS, rows),
            "pg_class" => self.relations().for_each(|relation| self.pg_class(relation, rows)),
            "pg_collation" => self.pg_collation(rows),
            "pg_constraint" => self.pg_constraint(rows),
            "pg_database" => self.pg_database(rows),
            "pg_db_role_setting" => self.pg_db_role_setting(rows),
            "pg_default_acl" => self.pg_default_acl(rows),
            "pg_depend" => self.pg_depend(rows),
            "pg_description" => self.pg_description(rows),
            "pg_enum" => self.pg_enum(rows),
            "pg_extension" => self.pg_extension(rows),
            "pg_index" => self.indexes().for_each(|(table, index)| pg_index(self, table, index, rows)),
            "pg_inherits" => self.pg_inherits(rows),
            "pg_language" => pg_language(rows),
            "pg_namespace" => self.pg_namespace(rows),
            "pg_opclass" => self.pg_opclass(rows),
            "pg_operator" => self.list(&OPERATORS, rows),
            "pg_opfamily" => self.pg_opfamily(rows),
            "pg_partitioned_table" => self.pg_partitioned_table(rows),
            "pg_policy" | "pg_policies" => self.pg_policy(rows),
            "pg_proc" => self.pg_proc(rows),
            "pg_publication" | "pg_publication_tables" => self.publications(rows),
            "pg_publication_rel" | "pg_publication_namespace" => self.publication_members(rows),
            "pg_range" => self.list(&RANGES, rows),
            "pg_rewrite" => self.pg_rewrite(rows),
            "pg_roles" | "pg_user" | "pg_group" | "pg_auth_members" => self.roles(rows),
            "pg_sequence" => self.catalog.sequences().for_each(|it| pg_sequence(it, rows)),
            "pg_tables"
            | "pg_views"
            | "pg_matviews"
            | "pg_indexes"
            | "pg_statio_all_tables"
            | "pg_stat_all_tables"
            | "pg_stat_user_tables"
            | "pg_stat_all_indexes"
            | "pg_stat_user_indexes" => self.relations().for_each(|relation| self.summary(relation, rows)),
            "pg_tablespace" => {
                row!(rows; oid: super::TABLESPACE.0, spcname: super::TABLESPACE.1, spcowner: FOUNDER)
            }
            "pg_timezone_names" => self.pg_timezone_names(rows),
            "pg_trigger" => {
                self.triggers().for_each(|(table, trigger)| self.pg_trigger(table, trigger, rows))
            }
            "pg_ts_config" | "pg_ts_config_map" | "pg_ts_dict" | "pg_ts_template" => self.text_search(rows),
            "pg_ts_parser" => self.list(&SEARCH_PARSERS, rows),
            "pg_type" => self.pg_type(rows),
            other => panic!("nothing fills {other}"),
        }
    }

    fn pg_attrdef(&self, rows: &mut Rows) {
        for (oid, table, place) in self.defaults() {
            if !rows.wants_oid("adrelid", table.oid) {
                continue;
            }
            let text = self.default_definition(table, &table.columns[place]);
            row!(rows; oid: oid, adrelid: table.oid, adnum: table.attribute_number(place), adbin: text);
        }
    }

    fn pg_description(&self, rows: &mut Rows) {
        for (class, oid, number, text) in self.comments() {
            row!(rows; classoid: class, objoid: oid, objsubid: number, description: text);
        }
    }

    fn pg_namespace(&self, rows: &mut Rows) {
        for (oid, name) in self.schemas() {
            row!(rows; oid: oid, nspname: name, nspowner: self.owner(oid), nspacl: self.access_list(oid));
        }
    }

    fn pg_rewrite(&self, rows: &mut Rows) {
        for view in self.catalog.objects().filter(|it| it.kind().ends_with("view")) {
            row!(rows; oid: view.oid(), ev_class: view.oid());
        }
    }

    fn pg_timezone_names(&self, rows: &mut Rows) {
        let now = self.context.transaction_time.get() + types::calendar::UNIX_EPOCH;
        for (name, abbreviation, offset, is_dst) in types::calendar::zones_at(now) {
            row!(rows; name: name, abbrev: abbreviation, utc_offset: offset, is_dst: is_dst);
        }
    }

    fn pg_extension(&self, rows: &mut Rows) {
        row!(rows; oid: PLPGSQL, extname: "plpgsql", extowner: FOUNDER, extnamespace: PG_CATALOG, extrelocatable: false,
            extversion: "1.0");
        for (schema, extension) in self.catalog.extensions() {
            let known = Extension::ALL.iter().find(|known| known.name == extension.name);
            row!(rows; oid: extension.oid, extname: extension.name.as_str(), extnamespace: schema.oid,
                extowner: self.owner(schema.oid), extrelocatable: true, extversion: known.map(|it| it.version));
        }
    }

    fn available_extensions(&self, rows: &mut Rows) {
        for (name, version) in
            [("plpgsql", "1.0")].into_iter().chain(Extension::ALL.iter().map(|it| (it.name, it.version)))
        {
            let is_fixed = name == "plpgsql";
            let is_installed = is_fixed || self.catalog.extension(name).is_some();
            if rows.table.name == "pg_available_extensions" {
                row!(rows; name: name, default_version: version, installed_version: is_installed.then_some(version));
            } else {
                row!(rows; name: name, version: version, installed: is_installed, relocatable: !is_fixed,
                    schema: is_fixed.then_some("pg_catalog"));
            }
        }
    }

    fn pg_collation(&self, rows: &mut Rows) {
        row!(rows; oid: DEFAULT_COLLATION, collname: "default", collprovider: "d");
        for name in self.collations() {
            row!(rows; oid: collation_oid(&name), collname: name.as_str());
            let own = self.catalog.collations().find(|it| it.1.collation().name() == name);
            if let Some((schema, own)) = own {
                row!(rows + collname: own.name.as_str(), collnamespace: schema.oid, collowner: own.owner);
            }
            let name = own.map_or(name.as_str(), |own| &own.1.like);
            let locale = if name == "ucs_basic" { "C" } else { name };
            match name.strip_suffix("-x-icu") {
                Some(locale) => row!(rows + collprovider: "i", colliculocale: locale),
                None => row!(rows + collprovider: "c", collcollate: locale, collctype: locale,
                    collencoding: if matches!(name, "C" | "POSIX") { -1 } else { UTF8 }),
            }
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
            .filter(|name| name != "default")
            .collect()
    }

    /// The schema and the name in SQL of the collation with this [name](Collation::name).
    pub(super) fn collation_identity(&self, name: &str) -> (Oid, String) {
        let own = self.catalog.collations().find(|it| it.1.collation().name() == name);
        own.map_or((PG_CATALOG, name.into()), |(schema, own)| (schema.oid, own.name.clone()))
    }

    /// Its schema and its name.
    pub(super) fn collation_by_oid(&self, oid: Oid) -> Option<(Oid, String)> {
        let mut all = self.collations().into_iter().chain(["default".into()]);
        all.find(|name| collation_oid(name) == oid).map(|name| self.collation_identity(&name))
    }

    /// Those of all the rows of `pg_collation`.
    pub(super) fn collation_names(&self) -> impl Iterator<Item = (Oid, String)> {
        self.collations().into_iter().chain(["default".into()]).map(|name| self.collation_identity(&name))
    }

    pub(super) fn key_collation_oid(&self, table: &Table, key: &IndexKey) -> Oid {
        collation(self.key_type(table, &key.source).unwrap_or(Type::VOID), self.key_collation(table, key))
    }

    /// Tools look for foreign keys only where there are triggers, which is how PostgreSQL enforces them.
    fn has_triggers(&self, table: &Table) -> bool {
        !table.triggers.is_empty()
            || !table.foreign_keys.is_empty()
            || table.indexes.iter().any(|index| index.deferral().flags().0)
            || self.catalog.references_to(table.oid).next().is_some()
    }

    fn pg_class(&self, relation: Relation, rows: &mut Rows) {
        let (oid, schema, name) = relation.identity();
        if !rows.wants_oid("oid", oid) || !rows.wants_name("relname", name) {
            return;
        }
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
                row!(rows + relam: if table.partitioning.is_some() { 0 } else { HEAP },
                    relfilenode: if table.partitioning.is_some() { 0 } else { table.indexes[0].storage },
                    relchecks: table.own_checks().filter(|it| !it.is_tentative).count() as i64,
                    relhasindex: has_indexes(table),
                    relhastriggers: self.has_triggers(table),
                    relrowsecurity: table.row_security.is_enabled, relforcerowsecurity: table.row_security.is_forced,
                    relreplident: if table.has_full_identity { "f" } else { "d" }, reloptions: parameters(&table.options));
            }
            Relation::Index(table, index) => {
                row!(rows + relam: index.method.oid(), relowner: self.owner(table.oid),
                    relfilenode: if table.partitioning.is_some() { 0 } else { index.storage },
                    relhassubclass: table.partitions().next().is_some(),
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
        if !rows.wants_oid("attrelid", relation.oid()) {
            return;
        }
        for (number, column) in self.attributes(relation) {
            let [length, by_value, alignment, storage] = storage(column.ty.oid());
            row!(rows; attrelid: relation.oid(), attnum: number, attlen: length, attbyval: by_value, attalign: alignment,
                attstorage: storage);
            if column.state == ColumnState::Dropped {
                row!(rows + attname: format!("........pg.dropped.{number}........"), attisdropped: true, attstattarget: 0);
                continue;
            }
            let (ty, modifier) = declared(&column);
            row!(rows + attname: column.name.as_str(), atttypid: ty, atttypmod: modifier, attnotnull: column.not_null,
                atthasdef: column.default.is_some() && !column.is_identity(), attcollation: collation(column.ty, column.collation),
                attacl: self.column_access_list(relation.oid(), &column.name));
            if matches!(relation, Relation::Index(_, index) if number as usize > index.keys.len()) {
                row!(rows + attcollation: 0);
            }
            if matches!(relation.kind(), "r" | "p" | "c") {
                row!(rows + attndims: i32::from(column.domain.is_none() && column.ty.element().is_some()));
            }
            if matches!(relation, Relation::Table(table) if !table.ancestors.is_empty()) {
                row!(rows + attislocal: false, attinhcount: 1);
            }
            let missing = column.missing_value.as_ref().and_then(|cell| literal_value(column.ty, cell).ok());
            if let Some(text) = missing
                .filter(|it| !it.is_null())
                .and_then(|it| types::to_text(&it, column.ty, self.context).ok())
            {
                let array = Type::TEXT
                    .array()
                    .and_then(|ty| types::to_text(&Value::from_iter([text]), ty, self.context).ok());
                row!(rows + atthasmissing: true, attmissingval: array);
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
        self.constraints().for_each(|constraint| self.pg_constraint_of_table(constraint, rows));
        for (ty, check) in self.domain_checks() {
            row!(rows; oid: check.oid, conname: check.name.as_str(), connamespace: ty.schema, contype: "c",
                contypid: ty.oid, connoinherit: false, convalidated: check.validated,
                conbin: self.domain_condition(check, false));
        }
    }

    fn pg_constraint_of_table(&self, constraint: Constraint, rows: &mut Rows) {
        if !rows.wants_oid("conrelid", constraint.table.oid)
            || !rows.wants_oid("oid", constraint.oid)
            || !rows.wants_name("conname", constraint.name)
        {
            return;
        }
        let (table, (deferrable, deferred), columns) =
            (constraint.table, constraint.deferral(), constraint.columns());
        row!(rows; oid: constraint.oid, conname: constraint.name, connamespace: table.schema, conrelid: table.oid,
            contype: constraint.kind().1, condeferrable: deferrable, condeferred: deferred,
            convalidated: constraint.is_validated(), conkey: (!columns.is_empty()).then(|| numbers(table, &columns)));
        if let Some(&theirs) = table.inherited.get(&constraint.oid).filter(|_| constraint.kind().1 != "t") {
            row!(rows + conislocal: false, coninhcount: 1, connoinherit: false,
                conparentid: if constraint.kind().1 == "c" { 0 } else { theirs });
        }
        match constraint.rule {
            Rule::Key(index) if index.kind == IndexKind::Exclusion => {
                let index = index.as_declared();
                let operators = index.keys.iter().zip(index.exclusion.iter().flat_map(|it| &it.operators));
                let operator = |(key, name): (_, &String)| {
                    let ty = self.operator_class(table, &index, key)?.input.oid();
                    operator_oid(name, ty, ty)
                };
                row!(rows + conindid: index.oid, conexclop: Value::from_iter(operators.map(|it| operator(it).unwrap_or(0))),
                    conkey: Value::from_iter(index.keys.iter().map(|key| key_number(table, key))));
            }
            Rule::Key(index) => row!(rows + conindid: index.oid),
            Rule::Trigger(_) => {}
            Rule::Check(check) => {
                row!(rows + conbin: self.check_condition(table, check, false),
                    connoinherit: check.options.is_not_inherited)
            }
            Rule::Foreign(key, parent) => {
                let pairs = key.parent_columns.iter().zip(&key.columns);
                let operators = Vec::from_iter(pairs.map(|(&theirs, &own)| {
                    self.equalities(parent.columns[theirs].ty, table.columns[own].ty)
                }));
                let each = |which: usize| Value::from_iter(operators.iter().map(|all| all[which]));
                row!(rows + conindid: key.parent_index, confrelid: key.parent, confkey: numbers(parent, &key.parent_columns),
                    confupdtype: action_names(key.on_update).1, confdeltype: action_names(key.on_delete).1,
                    confmatchtype: if key.match_full { "f" } else { "s" }, conpfeqop: each(0), conppeqop: each(1), conffeqop: each(2));
                if table.partitioning.is_some() {
                    row!(rows + connoinherit: false);
                }
            }
        }
    }

    /// The operators that compare a parent's key with a child's, with another parent's, and two children's.
    fn equalities(&self, parent: Type, child: Type) -> [Oid; 3] {
        let class = self.catalog.operator_class(IndexMethod::Btree, parent, None);
        let (parent, child) = (class.map_or(parent, |class| class.input).oid(), child.oid());
        let of_parents = operator_oid("=", parent, parent).unwrap_or(0);
        let mixed = operator_oid("=", parent, child).zip(operator_oid("=", child, child));
        mixed.map_or([of_parents; 3], |(mixed, of_children)| [mixed, of_parents, of_children])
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
        let table_name = if let Relation::Index(table, _) = relation { &table.name } else { name };
        if !rows.wants_name("tablename", table_name) {
            return;
        }
        let (schema, owner) = (self.schema_name(schema), self.role_name(self.owner(oid)));
        match (rows.table.name, relation) {
            ("pg_matviews", Relation::Table(table)) if let Some(view) = table.as_view() => {
                row!(rows; schemaname: schema, matviewname: name, matviewowner: owner, hasindexes: has_indexes(table),
                    ispopulated: table.materialized.as_ref().is_some_and(|it| it.is_populated),
                    definition: self.view_definition(&view));
            }
            ("pg_tables", Relation::Table(table)) if table.materialized.is_none() => {
                row!(rows; schemaname: schema, tablename: name, tableowner: owner, rowsecurity: table.row_security.is_enabled,
                    hasindexes: has_indexes(table), hastriggers: self.has_triggers(table))
            }
            ("pg_statio_all_tables", Relation::Table(table)) if table.partitioning.is_some() => {}
            ("pg_statio_all_tables" | "pg_stat_all_tables" | "pg_stat_user_tables", Relation::Table(_)) => {
                row!(rows; relid: oid, schemaname: schema, relname: name)
            }
            ("pg_stat_all_indexes" | "pg_stat_user_indexes", Relation::Index(table, _))
                if table.partitioning.is_none() =>
            {
                row!(rows; relid: table.oid, schemaname: schema, relname: table.name.as_str(), indexrelid: oid, indexrelname: name)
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
    if !rows.wants_oid("indrelid", table.oid) || !rows.wants_oid("indexrelid", index.oid) {
        return;
    }
    let index = &*index.as_declared();
    let included = index.included.iter().map(|&place| table.attribute_number(place));
    let attributes = Vec::from_iter(index.keys.iter().map(|key| key_number(table, key)).chain(included));
    let expressions = Vec::from_iter(
        index
            .keys
            .iter()
            .filter_map(|key| Some(catalog_view.print(key.source.sql()?, Subject::Table(table)))),
    );
    let collations = index.keys.iter().map(|key| catalog_view.key_collation_oid(table, key));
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

fn has_indexes(table: &Table) -> bool {
    table.indexes.iter().any(|index| index.kind != IndexKind::RowId)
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
