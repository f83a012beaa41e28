//! DROP and TRUNCATE, and what depends on what.

use std::rc::Rc;

use catalog::table_event::Truncation;
use catalog::{
    Column, ColumnState, Definition, ForeignKey, Generated, Holder, KeySource, Object, Oid, Sequence, Sql,
    Table,
};
use parser::{Name, Syntax, ast, required, strings, unpack, unsupported};
use types::{Error, Result, Type, code};

use super::policy::drop_dependent_policies;
use super::routine::is_routine_kind;
use super::trigger::drop_dependent_triggers;
use super::{Editor, wrong_kind};

/// Kinds of object that nobody can create here, and of which PostgreSQL has none built in. Each with the tag of its DROP.
const NEVER_THERE: [(ast::ObjectType, &str); 7] = [
    (ast::ObjectType::ObjectEventTrigger, "DROP EVENT TRIGGER"),
    (ast::ObjectType::ObjectFdw, "DROP FOREIGN DATA WRAPPER"),
    (ast::ObjectType::ObjectForeignServer, "DROP SERVER"),
    (ast::ObjectType::ObjectForeignTable, "DROP FOREIGN TABLE"),
    (ast::ObjectType::ObjectPublication, "DROP PUBLICATION"),
    (ast::ObjectType::ObjectRule, "DROP RULE"),
    (ast::ObjectType::ObjectStatisticExt, "DROP STATISTICS"),
];

/// The name in a statement that may be about any kind of object.
pub fn object_name(node: &ast::Node) -> Result<Vec<&str>> {
    match required(&node.node)? {
        Syntax::List(list) => strings(&list.items).map_err(|_| Error::unsupported("this kind of object")),
        Syntax::TypeName(ty) => strings(&ty.names),
        Syntax::String(name) => Ok(vec![&name.sval]),
        other => Err(unsupported(other)),
    }
}

/// Removes an index or a constraint.
pub fn remove_part(table: &mut Table, oid: Oid) {
    table.indexes.retain(|index| index.oid != oid);
    table.checks.retain(|check| check.oid != oid);
    table.foreign_keys.retain(|key| key.oid != oid);
    table.successor.take_if(|successor| successor.oid == oid);
}

pub fn depended_on(cascade: bool, what: &str, dependant: &str) -> Result<()> {
    let error = Error::new(
        code::DEPENDENT_OBJECTS_STILL_EXIST,
        format!("cannot drop {what} because other objects depend on it"),
    );
    let hint = "Use DROP ... CASCADE to drop the dependent objects too.";
    if cascade {
        Ok(())
    } else {
        Err(error.with_detail(format!("{dependant} depends on {what}")).with_hint(hint))
    }
}

impl Editor<'_> {
    /// The object of this kind, or for an index its table. `None` if nothing has the name.
    /// Whatever a statement is about to do with it, only its owner may.
    pub(super) fn object(&self, kind: ast::ObjectType, name: Name) -> Result<Option<Object>> {
        use ast::ObjectType::*;
        let found = match kind {
            ObjectSchema => self.catalog.named(0, name.name),
            ObjectType | ObjectDomain => self.find_among(catalog::Among::Types, name),
            _ => self.find(name),
        };
        let schema = name.schema.and_then(|schema| self.catalog.schema_oid(schema).ok());
        schema.into_iter().try_for_each(|schema| self.require(catalog::Privileges::USAGE, schema))?;
        found.iter().try_for_each(|found| self.require_own(found.oid()))?;
        let is_index = found.is_some_and(|found| found.identity().2 != name.name);
        let is_materialized =
            !is_index && matches!(found, Some(Object::Table(it)) if it.materialized.is_some());
        match (kind, found) {
            (ObjectMatview, _) if is_materialized || found.is_none() => Ok(found.cloned()),
            (ObjectMatview, _) => Err(wrong_kind(name, "materialized view")),
            (ObjectTable, _) if is_materialized => Err(wrong_kind(name, "table")),
            (ObjectDomain, Some(Object::Type(ty))) if ty.domain().is_some() => Ok(found.cloned()),
            (
                ObjectSchema | ObjectTable | ObjectIndex | ObjectView | ObjectSequence | ObjectType
                | ObjectDomain,
                None,
            ) => Ok(None),
            (ObjectSchema, Some(Object::Schema(_)))
            | (ObjectView, Some(Object::View(_)))
            | (ObjectSequence, Some(Object::Sequence(_)))
            | (ObjectType, Some(Object::Type(_))) => Ok(found.cloned()),
            (ObjectTable | ObjectIndex, Some(Object::Table(_))) if is_index == (kind == ObjectIndex) => {
                Ok(found.cloned())
            }
            (ObjectTable | ObjectIndex | ObjectView | ObjectSequence | ObjectType | ObjectDomain, _) => {
                Err(wrong_kind(name, &kind_name(kind)))
            }
            _ => Err(unsupported(&kind)),
        }
    }

    pub(super) fn drop_objects(&mut self, drop: &ast::DropStmt) -> Result<&'static str> {
        use ast::ObjectType::*;
        let (kind, cascade) = (drop.remove_type(), drop.behavior() == ast::DropBehavior::DropCascade);
        self.is_dropping = !matches!(kind, ObjectTrigger | ObjectPolicy);
        let tag = match kind {
            _ if is_routine_kind(kind) => return self.drop_routines(drop),
            ObjectTrigger => return self.drop_triggers(drop),
            ObjectPolicy => return self.drop_policies(drop),
            ObjectPublication => return self.drop_publications(drop),
            ObjectTable => "DROP TABLE",
            ObjectIndex => "DROP INDEX",
            ObjectView => "DROP VIEW",
            ObjectMatview => "DROP MATERIALIZED VIEW",
            ObjectSequence => "DROP SEQUENCE",
            ObjectType => "DROP TYPE",
            ObjectDomain => "DROP DOMAIN",
            ObjectExtension => return self.drop_extensions(drop),
            ObjectTsconfiguration => return self.drop_search_configurations(drop),
            ObjectCollation => return self.drop_collations(drop),
            ObjectSchema => "DROP SCHEMA",
            // Migrations tidy up what may be there. None of these can be.
            _ if drop.missing_ok
                && let Some((_, tag)) = NEVER_THERE.iter().find(|known| known.0 == kind) =>
            {
                self.context.notice(format!("no such {} exists, skipping", kind_name(kind)));
                return Ok(tag);
            }
            other => {
                return Err(Error::unsupported(format_args!("DROP {}", kind_name(other).to_uppercase())));
            }
        };
        let mut doomed = Vec::new();
        for object in &drop.objects {
            let name = Name::from_parts(&object_name(object)?)?;
            match self.object(kind, name)? {
                Some(Object::Table(table)) if kind == ObjectIndex => {
                    self.drop_index(Table::clone(&table), name.name, cascade)?
                }
                Some(object) => doomed.push(object.oid()),
                None if drop.missing_ok => {
                    self.context.notice(format!("{}, skipping", missing(kind, name).message))
                }
                None => return Err(missing(kind, name)),
            }
        }
        let named = doomed.clone();
        if kind == ObjectTable {
            doomed =
                named.iter().flat_map(|&oid| self.catalog.family(oid)).map(|member| member.oid).collect();
        }
        named.iter().try_for_each(|&oid| self.drop_object(oid, cascade, &doomed))?;
        Ok(tag)
    }

    /// What is `doomed` anyway is no obstacle.
    pub(super) fn drop_object(&mut self, oid: Oid, cascade: bool, doomed: &[Oid]) -> Result<()> {
        let Some(object) = self.catalog.get(oid).cloned() else { return Ok(()) };
        let what = object.description();
        // It goes first, since what depends on it may be among what it depends on.
        self.catalog.remove(oid);
        let (mut dependants, mut oids) = (Vec::new(), vec![oid]);
        let contents = governor::paced(self.catalog.objects()).filter(|other| other.identity().1 == oid);
        dependants.extend(contents.map(Object::oid));
        let routines = governor::paced(self.catalog.routines())
            .filter(|routine| routine.foundations().any(|it| it == oid));
        dependants.extend(routines.map(|routine| routine.oid));
        let is_of_type = |column: &Column| column.user_types().any(|ty| ty == oid);
        let views = self.catalog.views().filter(|view| view.columns.iter().any(is_of_type));
        dependants.extend(views.map(|view| view.oid));
        match &object {
            Object::Routine(_) => self.drop_triggers_calling(&what, oid, cascade, doomed)?,
            Object::Table(table) => {
                oids.extend(table.indexes.iter().map(|index| index.oid));
                self.drop_from_family(table, cascade, doomed)?;
                self.drop_references(&what, |child, key| key.parent == oid && child != oid, cascade, doomed)?
            }
            Object::Type(_) => {
                for user in self.catalog.user_types().filter(|user| user.parts().iter().any(is_of_type)) {
                    // PostgreSQL would take only the field away.
                    let goes_anyway = doomed.contains(&user.oid) || doomed.contains(&user.schema);
                    parser::refuse([(
                        cascade && user.domain().is_none() && !goes_anyway,
                        "dropping a field's type",
                    )])?;
                    dependants.push(user.oid);
                }
                self.drop_columns(&what, is_of_type, cascade)?;
            }
            Object::Schema(schema) => {
                for configuration in &schema.search_configurations {
                    depended_on(cascade, &what, &super::text_search::description(configuration))?;
                    oids.push(configuration.oid);
                }
                for collation in &schema.collations {
                    depended_on(cascade, &what, &format!("collation {}", collation.name))?;
                }
                for extension in &schema.extensions {
                    depended_on(cascade, &what, &format!("extension {}", extension.name))?;
                }
            }
            Object::View(_)
            | Object::Sequence(_)
            | Object::Role(_)
            | Object::Database(_)
            | Object::Publication(_) => {}
        }
        self.drop_dependants(&what, dependants, cascade, doomed)?;
        if let Object::Schema(schema) = &object {
            schema.collations.iter().try_for_each(|it| self.require_unused_collation(it, cascade))?;
            schema
                .extensions
                .iter()
                .try_for_each(|it| self.drop_users_of_extension(&it.name, cascade, doomed))?;
        }
        let uses_it = |sql: &Sql| sql.foundations().iter().any(|it| oids.contains(it));
        self.drop_uses(&what, &uses_it, cascade, doomed)?;
        let owned = self.owned_sequences(oid, None);
        self.cascaded.extend(owned.iter().map(|sequence| sequence.oid));
        owned.iter().try_for_each(|sequence| self.drop_object(sequence.oid, cascade, doomed))
    }

    fn drop_triggers_calling(
        &mut self,
        what: &str,
        routine: Oid,
        cascade: bool,
        doomed: &[Oid],
    ) -> Result<()> {
        let has_one = |table: &&Rc<Table>| table.triggers.iter().any(|trigger| trigger.function == routine);
        for mut table in self.catalog.tables().filter(has_one).map(|it| Table::clone(it)).collect::<Vec<_>>()
        {
            let cascade = cascade || doomed.contains(&table.oid);
            drop_dependent_triggers(&mut table, what, cascade, |trigger| trigger.function == routine)?;
            self.cascade_to(table);
        }
        Ok(())
    }

    /// Drops all stored SQL that `depends` on `what`, and with it the least that cannot do without it.
    pub(super) fn drop_uses(
        &mut self,
        what: &str,
        depends: &dyn Fn(&Sql) -> bool,
        cascade: bool,
        doomed: &[Oid],
    ) -> Result<()> {
        let use_in = |object: &Object| object.sql().into_iter().find(|it| depends(it.1)).map(|it| it.0);
        let users = governor::paced(self.catalog.objects()).filter(|object| use_in(object).is_some());
        for oid in users.map(Object::oid).filter(|oid| !doomed.contains(oid)).collect::<Vec<_>>() {
            // Each step may change any object, so this one is taken afresh.
            while let Some((user, holder)) =
                self.catalog.get(oid).and_then(|it| Some((it.clone(), use_in(it)?)))
            {
                match user {
                    Object::Table(table) if holder != Holder::Query => {
                        self.drop_holder(what, Table::clone(&table), holder, cascade)?
                    }
                    Object::Type(mut ty) => {
                        depended_on(
                            cascade,
                            what,
                            &format!("a constraint or the default of type {}", ty.name),
                        )?;
                        if let Definition::Domain(domain) = &mut Rc::make_mut(&mut ty).definition {
                            domain.checks.retain(|check| holder != Holder::Check(check.oid));
                            domain.base.default.take_if(|_| holder == Holder::Default(0));
                        }
                        self.cascaded.insert(oid);
                        self.catalog.put(Object::Type(ty));
                    }
                    _ => self.drop_dependants(what, vec![oid], cascade, doomed)?,
                }
            }
        }
        Ok(())
    }

    pub(super) fn drop_holder(
        &mut self,
        what: &str,
        mut table: Table,
        holder: Holder,
        cascade: bool,
    ) -> Result<()> {
        match holder {
            Holder::Default(place) => {
                let column = format!("column {} of table {}", table.columns[place].name, table.name);
                if table.columns[place].generated == Generated::Stored {
                    depended_on(cascade, what, &column)?;
                    self.drop_column(&mut table, place, cascade)?;
                } else {
                    depended_on(cascade, what, &format!("default value for {column}"))?;
                    (table.columns[place].default, table.columns[place].generated) = (None, Generated::No);
                }
            }
            Holder::Check(oid) => {
                for check in table.checks.extract_if(.., |check| check.oid == oid) {
                    depended_on(
                        cascade,
                        what,
                        &format!("constraint {} on table {}", check.name, table.name),
                    )?;
                }
            }
            Holder::Index(oid) => {
                for index in table.indexes.iter().filter(|index| index.oid == oid) {
                    depended_on(cascade, what, &format!("index {}", index.name))?;
                }
                self.drop_part(&mut table, oid, cascade)?;
            }
            Holder::Trigger(oid) => drop_dependent_triggers(&mut table, what, cascade, |it| it.oid == oid)?,
            Holder::Policy(oid) => drop_dependent_policies(&mut table, what, cascade, |it| it.oid == oid)?,
            Holder::PartitionKey => {
                depended_on(cascade, what, &format!("table {}", table.name))?;
                return Err(Error::unsupported("dropping what a partition key names"));
            }
            Holder::Query | Holder::Body => unreachable!("{holder:?} is no part of a table"),
        }
        self.cascade_to(table);
        Ok(())
    }

    pub(super) fn drop_dependants(
        &mut self,
        what: &str,
        dependants: Vec<Oid>,
        cascade: bool,
        doomed: &[Oid],
    ) -> Result<()> {
        for oid in dependants {
            let Some(dependant) = self.catalog.get(oid) else { continue };
            depended_on(cascade || doomed.contains(&oid), what, &dependant.description())?;
            self.cascaded.insert(oid);
            self.drop_object(oid, cascade, doomed)?;
        }
        Ok(())
    }

    /// Puts back a table that has lost a part, which depended on what is being dropped.
    pub(super) fn cascade_to(&mut self, table: Table) {
        self.cascaded.insert(table.oid);
        self.catalog.put(table);
    }

    fn drop_references(
        &mut self,
        what: &str,
        depends: impl Fn(Oid, &ForeignKey) -> bool,
        cascade: bool,
        doomed: &[Oid],
    ) -> Result<()> {
        for child in self.catalog.tables().cloned().collect::<Vec<_>>() {
            let Some(key) = child.foreign_keys.iter().find(|key| depends(child.oid, key)) else { continue };
            depended_on(
                cascade || doomed.contains(&child.oid),
                what,
                &format!("constraint {} on table {}", key.name, child.name),
            )?;
            let mut child = Table::clone(&child);
            let oid = child.oid;
            child.foreign_keys.retain(|key| !depends(oid, key));
            self.cascade_to(child);
        }
        Ok(())
    }

    pub(super) fn drop_columns(
        &mut self,
        what: &str,
        depends: impl Fn(&Column) -> bool,
        cascade: bool,
    ) -> Result<()> {
        let has_such_key = |table: &&Rc<Table>| {
            table.visible().any(|(place, it)| {
                depends(it) && super::partition::require_outside_key(table, place).is_err()
            })
        };
        let partitioned = self.catalog.tables().filter(has_such_key).map(|table| table.oid).collect();
        self.drop_dependants(what, partitioned, cascade, &[])?;
        for oid in self.catalog.tables().map(|table| table.oid).collect::<Vec<_>>() {
            // One column may take another with it.
            while let Some(Object::Table(table)) = self.catalog.get(oid)
                && let Some(place) = table.columns.iter().position(&depends)
            {
                let mut table = Table::clone(table);
                depended_on(
                    cascade,
                    what,
                    &format!("column {} of table {}", table.columns[place].name, table.name),
                )?;
                self.cascaded.insert(oid);
                self.drop_column(&mut table, place, true)?;
            }
        }
        Ok(())
    }

    /// The views and the routines' bodies that read a relation, or one of its columns.
    pub(super) fn views_using(&self, relation: Oid, column: Option<usize>) -> Vec<Oid> {
        let uses = |source: &catalog::Source| {
            source.oid == relation && column.is_none_or(|place| source.used.contains(&place))
        };
        let has_field = |sql: &Sql| column.is_some_and(|place| sql.names_field(relation, place));
        let bodies = self.catalog.routines().filter_map(|it| Some((it.oid, it.stored_statements()?)));
        let all = self.catalog.views().map(|view| (view.oid, &view.query)).chain(bodies);
        all.filter(|(_, sql)| sql.sources().any(uses) || has_field(sql)).map(|(oid, _)| oid).collect()
    }

    pub(super) fn owned_sequences(&self, table: Oid, column: Option<usize>) -> Vec<Rc<Sequence>> {
        let is_owner = |owner: (Oid, usize)| owner.0 == table && column.is_none_or(|place| place == owner.1);
        self.catalog.sequences().filter(|sequence| sequence.owned_by.is_some_and(is_owner)).cloned().collect()
    }

    fn drop_index(&mut self, mut table: Table, name: &str, cascade: bool) -> Result<()> {
        let index =
            table.indexes.iter().find(|index| index.name == name).expect("the name led to this table");
        let oid = index.oid;
        depended_on(
            !index.is_constraint(),
            &format!("index {name}"),
            &format!("constraint {name} on table {}", table.name),
        )?;
        for partition in &self.catalog.family(table.oid)[1..] {
            let copy = self.catalog.copy_in(partition, table.oid, oid);
            for own in partition.indexes.iter().filter(|it| Some(it.oid) == copy && it.is_constraint()) {
                let dependant = format!("constraint {} on table {}", own.name, partition.name);
                depended_on(cascade, &format!("index {name}"), &dependant)?;
            }
        }
        self.drop_part(&mut table, oid, cascade)?;
        self.catalog.put(table);
        Ok(())
    }

    /// Drops an index or a constraint. Without its primary key, a table's rows have to be moved.
    pub(super) fn drop_part(&mut self, table: &mut Table, oid: Oid, cascade: bool) -> Result<()> {
        // That goes for its copies in partitions too.
        self.cascaded.extend(cascade.then_some(oid));
        self.drop_references(
            &format!("a key of table {}", table.name),
            |_, key| key.parent_index == oid,
            cascade,
            &[],
        )?;
        table.foreign_keys.retain(|key| key.parent_index != oid);
        let what = format!("an index of table {}", table.name);
        self.drop_uses(&what, &|sql| sql.foundations().contains(&oid), cascade, &[table.oid])?;
        if table.indexes[0].oid == oid {
            self.key_by_row_id(table);
        }
        remove_part(table, oid);
        Ok(())
    }

    /// The cells stay in old rows, unread.
    pub(super) fn drop_column(&mut self, table: &mut Table, place: usize, cascade: bool) -> Result<()> {
        super::partition::require_outside_key(table, place)?;
        let what = format!("column {} of table {}", table.columns[place].name, table.name);
        self.drop_dependants(&what, self.views_using(table.oid, Some(place)), cascade, &[])?;
        let names_it = |sql: &Sql| sql.names_column(place);
        drop_dependent_triggers(table, &what, cascade, |it| it.names_column(place))?;
        let oid = table.oid;
        drop_dependent_policies(table, &what, cascade, |it| it.names_column(oid, place))?;
        let needs_it = |sql: &Sql| sql.selects_column(oid, place) || sql.names_field(oid, place);
        self.drop_uses(&what, &needs_it, cascade, &[oid])?;
        self.forget_column_grants(oid, place);
        self.unpublish_for_column(oid, place, &what, cascade)?;
        while let Some(generated) =
            table.columns.iter().position(|column| column.default.iter().any(names_it))
        {
            depended_on(cascade, &what, &format!("column {}", table.columns[generated].name))?;
            self.drop_column(table, generated, cascade)?;
        }
        for index in table.indexes.clone() {
            let is_key = index.keys.iter().any(|key| key.source == KeySource::Column(place));
            if is_key || index.included.contains(&place) || index.sql().any(names_it) {
                self.drop_part(table, index.oid, cascade)?;
            }
        }
        table.checks.retain(|check| !names_it(&check.expression));
        table.checks.retain(|check| check.from_domain.is_none_or(|copied| copied.column != place));
        table.foreign_keys.retain(|key| !key.columns.contains(&place));
        table.columns[place] =
            Column { state: ColumnState::Dropped, ..Column::new("", Type::BOOL, types::NO_MODIFIER) };
        self.catalog.put(table.clone());
        let owned = self.owned_sequences(table.oid, Some(place));
        self.cascaded.extend(owned.iter().map(|sequence| sequence.oid));
        owned.iter().try_for_each(|sequence| self.drop_object(sequence.oid, cascade, &[]))
    }

    /// Returns the tables that it empties.
    pub(super) fn truncate(&mut self, truncate: &ast::TruncateStmt) -> Result<Vec<Oid>> {
        let mut tables = truncate
            .relations
            .iter()
            .map(|name| Ok(self.table(unpack!(name, RangeVar)?)?.oid))
            .collect::<Result<Vec<_>>>()?;
        for (name, &oid) in truncate.relations.iter().zip(&tables.clone()) {
            self.require(catalog::Privileges::TRUNCATE, oid)?;
            if !unpack!(name, RangeVar)?.inh && self.catalog.table(oid).partitioning.is_some() {
                return Err(Error::new(code::WRONG_OBJECT_TYPE, "cannot truncate only a partitioned table"));
            }
            let partitions = Vec::from_iter(self.catalog.family(oid)[1..].iter().map(|it| it.oid));
            self.cascaded.extend(&partitions);
            tables.extend(partitions);
        }
        let mut listed = std::collections::BTreeSet::new();
        tables.retain(|&table| listed.insert(table));
        let unlisted = |tables: &[Oid]| {
            let mut children = tables.iter().flat_map(|&table| self.catalog.references_to(table));
            children
                .find(|(child, _)| !tables.contains(&child.oid))
                .map(|(child, key)| (child.clone(), key.clone()))
        };
        let how = Truncation {
            cascades: truncate.behavior() == ast::DropBehavior::DropCascade,
            restarts_identity: truncate.restart_seqs,
        };
        while let Some((child, key)) = unlisted(&tables) {
            if !how.cascades {
                let error = Error::new(
                    code::FEATURE_NOT_SUPPORTED,
                    "cannot truncate a table referenced in a foreign key constraint",
                );
                return Err(error.with_hint(format!(
                    "Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.",
                    child.name
                )));
            }
            // The rows would not come back if the key then failed to be added.
            if key.is_tentative() {
                return Err(super::task::unfinished(&key.name));
            }
            tables.push(child.oid);
        }
        for &oid in &tables {
            self.give_empty_storage(oid, how);
            for sequence in self.owned_sequences(oid, None).into_iter().filter(|_| how.restarts_identity) {
                let incarnation = self.context.services.host.random();
                self.catalog.put(Sequence {
                    incarnation,
                    first: sequence.start,
                    ..Sequence::clone(&sequence)
                });
            }
        }
        Ok(tables)
    }

    pub(super) fn give_empty_storage(&mut self, table: Oid, how: Truncation) {
        self.truncated.insert(table, how);
        let mut table = Table::clone(self.catalog.table(table));
        table.indexes.iter_mut().for_each(|index| index.storage = self.catalog.allocate_oid());
        self.catalog.put(table);
    }
}

pub fn kind_name(kind: ast::ObjectType) -> String {
    kind.as_str_name()
        .replace("OBJECT_TS", "TEXT_SEARCH_")
        .trim_start_matches("OBJECT_")
        .replace('_', " ")
        .to_lowercase()
}

pub fn missing(kind: ast::ObjectType, name: Name) -> Error {
    let code = match kind {
        ast::ObjectType::ObjectSchema => code::INVALID_SCHEMA_NAME,
        ast::ObjectType::ObjectIndex | ast::ObjectType::ObjectType | ast::ObjectType::ObjectDomain => {
            code::UNDEFINED_OBJECT
        }
        _ => code::UNDEFINED_TABLE,
    };
    Error::new(code, format!("{} \"{name}\" does not exist", kind_name(kind)))
}
