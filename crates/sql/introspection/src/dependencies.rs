//! `pg_depend`. By it pg_dump orders its output and leaves out what an extension brings, and tools find what uses a column.

use std::collections::{BTreeMap, BTreeSet};

use catalog::system::PG_CATALOG;
use catalog::{Column, Generated, Holder, Index, IndexKind, KeySource, Meaning, Object, Oid, Sql, Table};
use planner::bind::Binder;
use search::Dictionary;
use types::{Collation, Type};

use super::built_in::{CASTS, FUNCTIONS, OPERATORS};
use super::classes::*;
use super::outline::{Constraint, Rule};
use super::pg_catalog::collation_oid;
use super::pg_type::declared;
use super::routines::PLPGSQL;
use super::{CatalogView, Rows, row};

/// A row of a system table, or one of the columns of a relation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address {
    pub class: Oid,
    pub oid: Oid,
    /// Zero for all of it.
    pub column: i16,
}

fn at(class: Oid, oid: Oid) -> Address {
    Address { class, oid, column: 0 }
}

fn column_of(table: &Table, place: usize) -> Address {
    Address { column: table.attribute_number(place), ..at(PG_CLASS, table.oid) }
}

/// What depends, on what, and its `deptype`.
#[derive(Default)]
struct Dependencies(BTreeSet<(Address, Address, &'static str)>);

impl Dependencies {
    fn add(&mut self, own: Address, kind: &'static str, on: impl IntoIterator<Item = Address>) {
        self.0.extend(governor::paced(on).filter(|on| *on != own).map(|on| (own, on, kind)));
    }

    /// On the columns in these places, or else on the table.
    fn add_columns(&mut self, own: Address, kind: &'static str, table: &Table, places: &[usize]) {
        self.add(own, kind, places.iter().map(|&place| column_of(table, place)));
        self.add(own, kind, places.is_empty().then_some(at(PG_CLASS, table.oid)));
    }

    /// A partition's copy of an index, a constraint or a trigger.
    fn add_copy(&mut self, own: Address, table: &Table) {
        if let Some(&original) = table.inherited.get(&own.oid) {
            self.add(own, "P", [at(own.class, original)]);
            self.add(own, "S", [at(PG_CLASS, table.oid)]);
        }
    }
}

impl CatalogView<'_> {
    pub(super) fn pg_depend(&self, rows: &mut Rows) {
        let mut all = Dependencies::default();
        self.of_extensions(&mut all);
        self.of_shared_parts(&mut all);
        self.catalog.objects().for_each(|object| self.of_object(object, &mut all));
        self.constraints().for_each(|constraint| of_constraint(constraint, &mut all));
        self.of_sql(&mut all);
        for (own, on, kind) in all.0 {
            row!(rows; classid: own.class, objid: own.oid, objsubid: own.column, refclassid: on.class, refobjid: on.oid,
                refobjsubid: on.column, deptype: kind);
        }
    }

    /// `None` for what every database has, and for roles.
    fn address(&self, oid: Oid) -> Option<Address> {
        match self.catalog.get(oid) {
            Some(Object::Table(_) | Object::View(_) | Object::Sequence(_)) => Some(at(PG_CLASS, oid)),
            Some(Object::Type(ty)) => Some(at(PG_TYPE, ty.type_oid())),
            Some(Object::Routine(_)) => Some(at(PG_PROC, oid)),
            Some(_) => None,
            None if self.catalog.search_configurations().any(|it| it.1.oid == oid) => {
                Some(at(PG_TS_CONFIG, oid))
            }
            None => self.indexes().any(|(_, index)| index.oid == oid).then_some(at(PG_CLASS, oid)),
        }
    }

    /// `None` for a type that every database has.
    fn type_address(&self, oid: Oid) -> Option<Address> {
        let is_built_in =
            Type::from_oid(oid).is_some_and(|ty| ty.user_id().is_none() && ty.extension().is_none());
        (!is_built_in).then_some(at(PG_TYPE, oid))
    }

    /// Its type and its collation.
    fn foundations_of(&self, column: &Column) -> impl Iterator<Item = Address> {
        self.type_address(declared(column).0).into_iter().chain(collation_address(column.collation))
    }

    fn of_extensions(&self, all: &mut Dependencies) {
        let extension = |name: &str| match name {
            "plpgsql" => Some(at(PG_EXTENSION, PLPGSQL)),
            _ => Some(at(PG_EXTENSION, self.catalog.extension(name)?.1.oid)),
        };
        let mut add = |class, oid, name: &str| all.add(at(class, oid), "e", extension(name));
        add(PG_LANGUAGE, PLPGSQL, "plpgsql");
        add(PG_TS_DICT, Dictionary::Unaccent.oid(), "unaccent");
        add(PG_TS_TEMPLATE, super::text_search::UNACCENT_TEMPLATE, "unaccent");
        for (class, list) in [(PG_PROC, &FUNCTIONS), (PG_OPERATOR, &OPERATORS), (PG_CAST, &CASTS)] {
            let brought = list.all().filter(|it| !it.text("extension").is_empty());
            brought.for_each(|it| add(class, it.oid("oid"), it.text("extension")));
        }
        for (class, name) in self.catalog.operator_classes().filter_map(|(it, _)| Some((it, it.extension()?)))
        {
            add(PG_OPCLASS, class.oid, name);
            add(PG_OPFAMILY, class.family.0, name);
        }
        for (ty, name) in Type::BUILTIN.iter().filter_map(|ty| Some((ty, ty.extension()?))) {
            add(PG_TYPE, ty.oid(), name);
        }
        for ty in self.types().filter(|ty| ty.user_id().is_some() || ty.extension().is_some()) {
            all.add(at(PG_TYPE, ty.oid()), "i", ty.element().map(|element| at(PG_TYPE, element.oid())));
        }
    }

    /// Of what is stored within a schema, a role or a publication, and is no object of the catalog.
    fn of_shared_parts(&self, all: &mut Dependencies) {
        let mut add = |class, oid, schema| all.add(at(class, oid), "n", schema_address(schema));
        self.catalog.extensions().for_each(|(schema, it)| add(PG_EXTENSION, it.oid, schema.oid));
        self.catalog.search_configurations().for_each(|(schema, it)| add(PG_TS_CONFIG, it.oid, schema.oid));
        for (schema, it) in self.catalog.collations() {
            add(PG_COLLATION, collation_oid(&it.collation().name()), schema.oid);
        }
        for (_, it) in self.catalog.search_configurations() {
            let used = it.mapping.values().flatten().filter(|&&oid| oid != Dictionary::Simple.oid());
            all.add(at(PG_TS_CONFIG, it.oid), "n", used.map(|&oid| at(PG_TS_DICT, oid)));
        }
        for (oid, ((_, schema, _), _)) in self.default_access_lists() {
            all.add(
                at(PG_DEFAULT_ACL, oid),
                "a",
                (schema != catalog::EVERYWHERE).then_some(at(PG_NAMESPACE, schema)),
            );
        }
        for (oid, publication, member) in self.published_members() {
            let Object::Table(table) = member else {
                let own = at(PG_PUBLICATION_NAMESPACE, oid);
                all.add(own, "a", [at(PG_PUBLICATION, publication.oid), at(PG_NAMESPACE, member.oid())]);
                continue;
            };
            let own = at(PG_PUBLICATION_REL, oid);
            all.add(own, "a", [at(PG_PUBLICATION, publication.oid), at(PG_CLASS, table.oid)]);
            if let Some(excerpt) = publication.excerpts.get(&table.oid) {
                all.add(own, "n", excerpt.columns.iter().map(|&place| column_of(table, place)));
                all.add(own, "n", excerpt.filter.iter().flat_map(|sql| self.named_by(sql, member)));
            }
        }
    }

    fn of_object(&self, object: &Object, all: &mut Dependencies) {
        let Some(own) = self.address(object.oid()) else { return };
        all.add(own, "n", schema_address(object.identity().1));
        for (number, (place, column)) in (1..).zip(object.placed_fields().into_iter().flatten()) {
            let number =
                if let Object::Table(table) = object { table.attribute_number(place) } else { number };
            all.add(
                Address { column: number, ..at(PG_CLASS, object.oid()) },
                "n",
                self.foundations_of(column),
            );
        }
        match object {
            Object::Table(_) | Object::View(_) => {
                all.add(at(PG_TYPE, Type::composite(own.oid).oid()), "i", [own])
            }
            Object::Type(ty) if let Some(domain) = ty.domain() => {
                all.add(own, "n", self.foundations_of(&domain.base));
                domain.checks.iter().for_each(|check| all.add(at(PG_CONSTRAINT, check.oid), "a", [own]));
            }
            Object::Type(ty) if object.fields().is_some() => all.add(at(PG_CLASS, ty.oid), "i", [own]),
            Object::Sequence(sequence) if let Some((table, place)) = sequence.owned_by => {
                let kind = if self.catalog.identity_column(sequence).is_some() { "i" } else { "a" };
                all.add(own, kind, [column_of(self.catalog.table(table), place)]);
            }
            Object::Routine(routine) => {
                let types = routine.parameters.iter().map(super::routines::parameter_type);
                let types = types.chain([super::routines::result_type(routine)]);
                all.add(own, "n", types.filter_map(|oid| self.type_address(oid)));
                all.add(
                    own,
                    "n",
                    (routine.language == catalog::Language::PlPgSql).then_some(at(PG_LANGUAGE, PLPGSQL)),
                );
            }
            _ => {}
        }
        if object.kind().ends_with("view") {
            ["i", "n"].into_iter().for_each(|kind| all.add(at(PG_REWRITE, own.oid), kind, [own]));
        }
        if let Object::Table(table) = object {
            self.of_table(table, all);
        }
    }

    fn of_table(&self, table: &Table, all: &mut Dependencies) {
        let whole = at(PG_CLASS, table.oid);
        all.add(whole, "a", table.ancestors.first().map(|&parent| at(PG_CLASS, parent)));
        for (place, _) in
            table.visible().filter(|it| table.partitioning.as_ref().is_some_and(|by| by.names_column(it.0)))
        {
            all.add(column_of(table, place), "i", [whole]);
        }
        table
            .indexes
            .iter()
            .filter(|it| it.kind != IndexKind::RowId)
            .for_each(|it| self.of_index(table, it, all));
        table.row_security.policies.iter().for_each(|it| all.add(at(PG_POLICY, it.oid), "a", [whole]));
        for trigger in &table.triggers {
            let own = at(PG_TRIGGER, trigger.oid);
            all.add(own, "a", [whole]);
            all.add(own, "n", trigger.columns.iter().map(|&place| column_of(table, place)));
            all.add(own, "n", self.address(trigger.function));
            all.add_copy(own, table);
            // pg_dump leaves out a copy that is like its original, and so could not follow a chain through it.
            let step = |&(holder, copy): &(&Table, Oid)| {
                Some((&**self.catalog.table(*holder.ancestors.first()?), *holder.inherited.get(&copy)?))
            };
            let originals = std::iter::successors(Some((table, trigger.oid)), step).skip(2);
            all.add(own, "a", originals.map(|(_, original)| at(PG_TRIGGER, original)));
        }
        // This is the only sign of a constraint that is still being added.
        for check in table.own_checks().filter(|it| it.is_tentative) {
            all.add(at(PG_CONSTRAINT, check.oid), "a", [whole]);
        }
        for key in table.foreign_keys.iter().filter(|it| it.is_tentative()) {
            all.add(at(PG_CONSTRAINT, key.oid), "a", [whole]);
            all.add(
                at(PG_CONSTRAINT, key.oid),
                "n",
                [key.parent, key.parent_index].map(|oid| at(PG_CLASS, oid)),
            );
        }
    }

    fn of_index(&self, table: &Table, index: &Index, all: &mut Dependencies) {
        let own = at(PG_CLASS, index.oid);
        match index.is_constraint() {
            true => all.add(own, "i", [at(PG_CONSTRAINT, index.oid)]),
            false => all.add_columns(own, "a", table, &plain_columns(index)),
        }
        if index.is_constraint() && !index.ready {
            all.add(at(PG_CONSTRAINT, index.oid), "a", [at(PG_CLASS, table.oid)]);
        }
        all.add_copy(own, table);
        for key in &index.keys {
            let class = self.operator_class(table, index, key).filter(|class| class.extension().is_some());
            all.add(own, "n", class.map(|class| at(PG_OPCLASS, class.oid)));
            all.add(own, "n", collation_address(self.key_collation(table, key)));
        }
    }

    /// What stored SQL names. A relation of which it names columns is there only by those.
    pub(super) fn named_by(&self, sql: &Sql, object: &Object) -> BTreeSet<Address> {
        let column = |relation: Oid, place: usize| match self.catalog.get(relation)? {
            Object::Table(table) => Some(column_of(table, place)),
            Object::View(_) => Some(Address { column: place as i16 + 1, ..at(PG_CLASS, relation) }),
            _ => None,
        };
        let whole = |oid| match sql.meanings().any(|meaning| *meaning == Meaning::Key(oid)) {
            true => Some(at(PG_CONSTRAINT, oid)),
            false => self.address(oid),
        };
        let mut named = BTreeSet::from_iter(sql.foundations().into_iter().filter_map(whole));
        named.extend(
            sql.extensions().filter_map(|it| Some(at(PG_EXTENSION, self.catalog.extension(it)?.1.oid))),
        );
        let mut columns = Vec::new();
        for meaning in sql.meanings() {
            match *meaning {
                Meaning::Column(place) => columns.extend(column(object.oid(), place)),
                Meaning::Field { of, place, .. } | Meaning::TargetColumn { of, place, .. } => {
                    columns.extend(column(of, place))
                }
                Meaning::Source(ref source) => {
                    columns.extend(source.used.iter().filter_map(|&it| column(source.oid, it)))
                }
                _ => {}
            }
        }
        columns.iter().for_each(|it| _ = named.remove(&at(PG_CLASS, it.oid)));
        named.extend(columns);
        named
    }

    fn of_sql(&self, all: &mut Dependencies) {
        let mut defaults = BTreeMap::new();
        for (oid, table, place) in self.defaults() {
            let kind = if table.columns[place].generated == Generated::Stored { "i" } else { "a" };
            all.add(at(PG_ATTRDEF, oid), kind, [column_of(table, place)]);
            defaults.insert((table.oid, place), oid);
        }
        for object in self.catalog.objects() {
            for (holder, sql) in object.sql() {
                let own = match (object, holder) {
                    (Object::Table(table), Holder::Default(place)) => {
                        defaults.get(&(table.oid, place)).map(|&oid| at(PG_ATTRDEF, oid))
                    }
                    (Object::Table(table), Holder::Check(oid)) => {
                        table.own_checks().any(|check| check.oid == oid).then_some(at(PG_CONSTRAINT, oid))
                    }
                    (_, Holder::Check(oid)) => Some(at(PG_CONSTRAINT, oid)),
                    (_, Holder::Index(oid)) => Some(at(PG_CLASS, oid)),
                    (_, Holder::Trigger(oid)) => Some(at(PG_TRIGGER, oid)),
                    (_, Holder::Policy(oid)) => Some(at(PG_POLICY, oid)),
                    (_, Holder::Query) => Some(at(PG_REWRITE, object.oid())),
                    _ => self.address(object.oid()),
                };
                let Some(own) = own else { continue };
                for on in self.named_by(sql, object) {
                    match holder {
                        Holder::Index(_) if on.oid == object.oid() => all.add(own, "a", [on]),
                        Holder::PartitionKey if on.oid == object.oid() => {}
                        _ => all.add(own, "n", [on]),
                    }
                }
                // The checks of a table or a domain are bound with the bodies of their functions when they are restored.
                if matches!(object, Object::Table(_) | Object::Type(_)) && sql.routines().next().is_some() {
                    let bound = Binder::new(self.context, &self.catalog).objects_bound_with(object, holder);
                    all.add(own, "n", bound.into_iter().filter_map(|oid| self.address(oid)));
                }
            }
        }
    }
}

fn schema_address(schema: Oid) -> Option<Address> {
    (schema != PG_CATALOG).then_some(at(PG_NAMESPACE, schema))
}

/// `None` for those that cannot be dropped in PostgreSQL.
fn collation_address(collation: Option<Collation>) -> Option<Address> {
    let name = collation?.name();
    (!matches!(name.as_str(), "default" | "C" | "POSIX")).then(|| at(PG_COLLATION, collation_oid(&name)))
}

/// The places of its keys that are no expressions, and of what it includes.
fn plain_columns(index: &Index) -> Vec<usize> {
    let keys = index
        .keys
        .iter()
        .filter_map(|key| if let KeySource::Column(place) = key.source { Some(place) } else { None });
    keys.chain(index.included.iter().copied()).collect()
}

fn of_constraint(constraint: Constraint, all: &mut Dependencies) {
    let (own, table) = (at(PG_CONSTRAINT, constraint.oid), constraint.table);
    match constraint.rule {
        Rule::Key(index) => all.add_columns(own, "a", table, &plain_columns(index)),
        _ => all.add_columns(own, "a", table, &constraint.columns()),
    }
    match constraint.rule {
        Rule::Trigger(_) => all.add(own, "i", [at(PG_TRIGGER, own.oid)]),
        Rule::Check(_) => {}
        Rule::Key(_) => all.add_copy(own, table),
        Rule::Foreign(key, parent) => {
            all.add_copy(own, table);
            all.add_columns(own, "n", parent, &key.parent_columns);
            all.add(own, "n", [at(PG_CLASS, key.parent_index)]);
        }
    }
}
