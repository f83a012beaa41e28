//! RENAME and SET SCHEMA. Stored SQL goes by oids and places, and so needs no change.

use std::rc::Rc;

use catalog::{Object, Oid, Privileges, Table, undefined_relation};
use parser::{Name, ast, required};
use types::{Error, Result};

use super::Editor;
use super::alter::constraint_oid;
use super::constraint::check_constraint_is_new;
use super::drop::{missing, object_name};
use super::object::check_schema_name;
use super::routine::{alter_tag, is_routine_kind};
use super::table::check_column_is_new;

pub(super) fn tag(kind: ast::ObjectType) -> &'static str {
    match kind {
        ast::ObjectType::ObjectIndex => "ALTER INDEX",
        ast::ObjectType::ObjectView => "ALTER VIEW",
        ast::ObjectType::ObjectMatview => "ALTER MATERIALIZED VIEW",
        ast::ObjectType::ObjectSequence => "ALTER SEQUENCE",
        ast::ObjectType::ObjectType => "ALTER TYPE",
        ast::ObjectType::ObjectDomain => "ALTER DOMAIN",
        ast::ObjectType::ObjectSchema => "ALTER SCHEMA",
        ast::ObjectType::ObjectForeignTable => "ALTER FOREIGN TABLE",
        _ => "ALTER TABLE",
    }
}

/// Fails if ONLY would have a name differ between `table` and its partitions.
fn require_partitions_named(table: &Table, rename: &ast::RenameStmt) -> Result<()> {
    if required(&rename.relation)?.inh || table.partitions().next().is_none() {
        return Ok(());
    }
    Err(super::partition::invalid_table(format!(
        "\"{}\" must be renamed in child tables too",
        rename.subname
    )))
}

impl Editor<'_> {
    /// ALTER TABLE may name any kind of relation.
    fn subject(&self, kind: ast::ObjectType, name: Name) -> Result<Object> {
        match kind {
            ast::ObjectType::ObjectTable => {
                let object = self.find(name).ok_or_else(|| undefined_relation(name))?;
                self.require_own(object.oid()).map(|()| object.clone())
            }
            _ => self.object(kind, name)?.ok_or_else(|| missing(kind, name)),
        }
    }

    pub(super) fn rename(&mut self, rename: &ast::RenameStmt, is_alone: bool) -> Result<&'static str> {
        let (kind, new) = (rename.rename_type(), &rename.newname);
        if kind == ast::ObjectType::ObjectTrigger {
            return self.rename_trigger(rename);
        } else if kind == ast::ObjectType::ObjectPolicy {
            return self.rename_policy(rename);
        } else if kind == ast::ObjectType::ObjectPublication {
            return self.rename_publication(rename);
        } else if is_routine_kind(kind) {
            let routine = self.own_routine(kind, required(&rename.object)?)?;
            let schema = routine.schema;
            return self.move_routine(routine, schema, new).map(|()| alter_tag(kind));
        }
        let name = match (&rename.relation, &rename.object) {
            (Some(relation), _) => Name::of(relation),
            (_, Some(object)) => Name::from_parts(&object_name(object)?)?,
            _ => Name::bare(&rename.subname),
        };
        match kind {
            ast::ObjectType::ObjectDatabase => return Err(Error::unsupported("renaming a database")),
            ast::ObjectType::ObjectRole => return Err(Error::unsupported("renaming a role")),
            _ if self.is_absent(name, rename.missing_ok) => {}
            ast::ObjectType::ObjectColumn => {
                let table = self.own_stored_relation(required(&rename.relation)?)?;
                if !table.ancestors.is_empty() {
                    return Err(super::partition::invalid_table(format!(
                        "cannot rename inherited column \"{}\"",
                        rename.subname
                    )));
                }
                require_partitions_named(&table, rename)?;
                for member in
                    Vec::from_iter(self.catalog.family(table.oid).into_iter().map(|it| Table::clone(it)))
                {
                    self.rename_column(member, &rename.subname, new)?;
                }
            }
            ast::ObjectType::ObjectTabconstraint => {
                let table = self.own_table(required(&rename.relation)?)?;
                if table.own_checks().any(|check| check.name == rename.subname) {
                    require_partitions_named(&table, rename)?;
                }
                self.rename_part(constraint_oid(&table, &rename.subname)?, table, new)?;
            }
            _ => match &self.subject(kind, name)? {
                Object::Table(table)
                    if let Some(index) = table.indexes.iter().find(|index| index.name == name.name) =>
                {
                    self.require(Privileges::CREATE, table.schema)?;
                    self.rename_part(index.oid, Table::clone(table), new)?;
                }
                object => {
                    self.relocate(object.oid(), object.identity().1, new)?;
                    if matches!(object, Object::Schema(_)) && !is_alone {
                        self.redefine_relations_in(object.oid());
                    }
                }
            },
        }
        Ok(tag(kind))
    }

    /// A schema's new name is a new name for all in it, and may be how a migration turns to a copy of the rows.
    /// A statement that stands alone has copied nothing, and so need not disturb their writers.
    fn redefine_relations_in(&mut self, schema: Oid) {
        let relations = self.catalog.objects().filter(|it| matches!(it, Object::Table(_) | Object::View(_)));
        self.elsewhere.redefined.extend(relations.filter(|it| it.identity().1 == schema).map(Object::oid));
    }

    pub(super) fn set_schema(&mut self, alter: &ast::AlterObjectSchemaStmt) -> Result<&'static str> {
        if is_routine_kind(alter.object_type()) {
            let routine = self.own_routine(alter.object_type(), required(&alter.object)?)?;
            let (schema, name) = (self.catalog.schema_oid(&alter.newschema)?, routine.name.clone());
            if schema != routine.schema {
                self.move_routine(routine, schema, &name)?;
            }
            return Ok(alter_tag(alter.object_type()));
        }
        let name = match &alter.relation {
            Some(relation) => Name::of(relation),
            None => Name::from_parts(&object_name(required(&alter.object)?)?)?,
        };
        if !self.is_absent(name, alter.missing_ok) {
            let (object, schema) =
                (self.subject(alter.object_type(), name)?, self.catalog.schema_oid(&alter.newschema)?);
            if schema == object.identity().1 {
                return Ok(tag(alter.object_type()));
            }
            if let Object::Sequence(sequence) = &object {
                let leaves_table =
                    sequence.owned_by.is_some_and(|(table, _)| self.catalog.table(table).schema != schema);
                parser::refuse([(leaves_table, "moving an owned sequence away from its table")])?;
            }
            for sequence in self.owned_sequences(object.oid(), None) {
                self.relocate(sequence.oid, schema, &sequence.name)?;
            }
            self.relocate(object.oid(), schema, object.identity().2)?;
        }
        Ok(tag(alter.object_type()))
    }

    /// Gives an object another name or schema.
    fn relocate(&mut self, oid: Oid, schema: Oid, name: &str) -> Result<()> {
        self.is_free(schema, name, false)?;
        let mut object = self.catalog.get(oid).expect("the caller found it").clone();
        match &mut object {
            Object::Role(_) | Object::Database(_) | Object::Routine(_) | Object::Publication(_) => {
                return Err(Error::unsupported("renaming this"));
            }
            Object::Schema(own) => Rc::make_mut(own).name = check_schema_name(name).map(|()| name.into())?,
            Object::Table(table) => {
                let mut moving = table.indexes.iter().filter(|_| schema != table.schema);
                moving.try_for_each(|index| self.is_free(schema, &index.name, false).map(drop))?;
                let table = Rc::make_mut(table);
                (table.schema, table.name) = (schema, name.into());
            }
            Object::View(view) => {
                (Rc::make_mut(view).schema, Rc::make_mut(view).name) = (schema, name.into())
            }
            Object::Sequence(own) => {
                (Rc::make_mut(own).schema, Rc::make_mut(own).name) = (schema, name.into())
            }
            Object::Type(own) => (Rc::make_mut(own).schema, Rc::make_mut(own).name) = (schema, name.into()),
        }
        self.catalog.put(object);
        Ok(())
    }

    fn rename_part(&mut self, oid: Oid, mut table: Table, new: &str) -> Result<()> {
        check_constraint_is_new(&table, new)?;
        for index in table.indexes.iter_mut().filter(|index| index.oid == oid) {
            self.is_free(table.schema, new, false)?;
            index.name = new.into();
        }
        table.checks.iter_mut().filter(|check| check.oid == oid).for_each(|check| check.name = new.into());
        table.checks.sort_by(|left, right| left.name.cmp(&right.name));
        table.foreign_keys.iter_mut().filter(|key| key.oid == oid).for_each(|key| key.name = new.into());
        self.catalog.put(table);
        Ok(())
    }

    fn rename_column(&mut self, mut table: Table, old: &str, new: &str) -> Result<()> {
        let place = table.place_of(old)?;
        check_column_is_new(&table, new)?;
        table.columns[place].name = new.into();
        self.catalog.put(table);
        Ok(())
    }
}
