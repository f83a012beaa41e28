//! Temporary objects, which live in [their session's own schema](context::TemporarySchema).
//!
//! Invariant: nothing outside a temporary schema depends on anything in it. So whoever reclaims its lease can
//! remove it whole, without a session and without looking at the rest of the catalog.

use std::rc::Rc;

use catalog::table_event::Truncation;
use catalog::{Catalog, Column, Object, Oid, Schema, TEMPORARY_SCHEMA, Table};
use context::failure::Outcome;
use context::services::leases::{Part, Purpose};
use context::{Context, OnCommit, TemporarySchema};
use executor::catalog_change::difference::Difference;
use executor::first_key;
use parser::{Name, ast, refuse};
use protocol::TableId;
use transaction::{Reading, Transaction};
use types::{Error, Result, code};

use super::Editor;

/// How the parser marks a relation that is to be temporary.
pub const TEMPORARY: &str = "t";

impl Editor<'_> {
    pub(super) fn temporary_schema(&mut self) -> Oid {
        if let Some(oid) = self.catalog.temporary_schema {
            return oid;
        }
        // Not named after its oid, since a statement that is run again must lock the same names.
        let name = format!("{TEMPORARY_SCHEMA}_{}", self.context.temporary_schema_number());
        let oid = self.catalog.allocate_oid();
        self.catalog.put(Schema::new(oid, self.catalog.database, &name));
        *self.catalog.temporary_schema.insert(oid)
    }

    pub(super) fn schema_for_relation(&mut self, relation: &ast::RangeVar) -> Result<Oid> {
        let (name, wants_temporary) = (Name::of(relation), relation.relpersistence == TEMPORARY);
        let schema = self.schema_for(Name {
            schema: name.schema.or(wants_temporary.then_some(TEMPORARY_SCHEMA)),
            ..name
        })?;
        if wants_temporary && !self.catalog.is_temporary(schema) {
            return Err(invalid("cannot create temporary relation in non-temporary schema"));
        }
        Ok(schema)
    }

    pub(super) fn note_on_commit(&mut self, table: &Table, action: ast::OnCommitAction) -> Result<()> {
        if action > ast::OnCommitAction::OncommitNoop && !self.catalog.is_temporary(table.schema) {
            return Err(invalid("ON COMMIT can only be used on temporary tables"));
        }
        self.on_commit = match action {
            ast::OnCommitAction::OncommitDeleteRows => Some((table.oid, OnCommit::DeleteRows)),
            ast::OnCommitAction::OncommitDrop => Some((table.oid, OnCommit::Drop)),
            _ => None,
        };
        Ok(())
    }

    /// Keeps this module's invariant, for whatever the statement has made or changed.
    pub(super) fn keep_temporary_objects_apart(&self, before: &Catalog) -> Result<()> {
        let catalog = &self.catalog;
        let changed = before.objects().filter(|old| catalog.get(old.oid()) != Some(old));
        for old in changed {
            let schemas = [Some(old), catalog.get(old.oid())].map(|it| it.map(|object| object.identity().1));
            let [was, is] = schemas.map(|schema| schema.map(|schema| catalog.is_temporary(schema)));
            refuse([
                (before.is_temporary(old.oid()), "changing a temporary schema itself"),
                (is.is_some() && is != was, "moving an object into or out of a temporary schema"),
            ])?;
        }
        let Some(own) = catalog.temporary_schema else { return Ok(()) };
        let is_own = |oid: Oid| catalog.get(oid).is_some_and(|object| object.identity().1 == own);
        let own_indexes = || catalog.tables().filter(|it| it.schema == own).flat_map(|it| &it.indexes);
        let is_own_index = |oid: Oid| !catalog.exists(oid) && own_indexes().any(|index| index.oid == oid);
        for new in catalog.objects().filter(|new| before.get(new.oid()) != Some(new)) {
            let is_temporary = is_own(new.oid());
            if let Object::Table(table) = new
                && table.foreign_keys.iter().any(|key| is_own(key.parent) != is_temporary)
            {
                return Err(invalid("constraints cannot join a temporary table and a permanent one"));
            }
            let mut foundations = foundations(new).into_iter().chain(new.named_in_sql());
            let depends = !is_temporary && foundations.any(|oid| is_own(oid) || is_own_index(oid));
            refuse([(depends, "a permanent object that depends on a temporary one")])?;
        }
        Ok(())
    }

    /// Takes the lease on a temporary schema that the statement has made, and notes its ON COMMIT.
    pub(super) async fn keep_temporary_schema(&mut self, before: &Catalog) -> Outcome<()> {
        let Some(oid) = self.catalog.temporary_schema else { return Ok(()) };
        if before.temporary_schema.is_none() {
            let part = Part { database: before.database, table: oid, oid };
            let lease = self.context.services.lease_part(self.transaction, Purpose::Part(part)).await?;
            let schema = TemporarySchema::new(oid, self.catalog.schema_name(oid).into(), lease);
            self.context.state.borrow_mut().temporary = Some(Rc::new(schema));
        }
        if let Some(temporary) = &mut self.context.state.borrow_mut().temporary {
            let on_commit = &mut Rc::make_mut(temporary).on_commit;
            on_commit.retain(|(table, _)| self.catalog.exists(*table));
            on_commit.extend(self.on_commit.take());
        }
        Ok(())
    }
}

/// Drops and empties the temporary tables that ask for it ON COMMIT.
pub async fn prepare_commit(context: &Context, transaction: &Transaction) -> Outcome<()> {
    let listed = context.state.borrow().temporary.as_ref().map(|it| it.on_commit.clone()).unwrap_or_default();
    let mut editor = Editor::new(context, transaction);
    // The transaction's cursors read no more.
    context.cursors_tables.take();
    let mut is_any_filled = false;
    for &(oid, action) in &listed {
        let Some(Object::Table(table)) = editor.catalog.get(oid) else { continue };
        let storage = TableId(table.indexes[0].storage);
        editor.cascaded.insert(oid);
        match action {
            OnCommit::Drop => editor.drop_object(oid, true, &[])?,
            OnCommit::DeleteRows => {
                is_any_filled |= first_key(transaction, storage, Reading::Untracked).await?.is_some()
            }
        }
    }
    let emptied = |oid: Oid| listed.contains(&(oid, OnCommit::DeleteRows)) && editor.catalog.exists(oid);
    let tables: Vec<Oid> = listed.iter().map(|it| it.0).filter(|&oid| emptied(oid)).collect();
    let mut children = tables.iter().flat_map(|&table| editor.catalog.references_to(table));
    refuse([(
        children.any(|(child, _)| !emptied(child.oid)),
        "this combination of ON COMMIT and a foreign key",
    )])?;
    drop(children);
    tables
        .into_iter()
        .filter(|_| is_any_filled)
        .for_each(|table| editor.give_empty_storage(table, Truncation::default()));
    editor.publish().await
}

/// Removes a temporary schema and all that is in it from the `catalog` of the transaction's snapshot.
pub fn remove_schema(transaction: &Transaction, catalog: &Catalog, schema: Oid) -> Outcome<()> {
    let (mut after, mut difference) = (catalog.clone(), Difference::default());
    after.remove_schema(schema);
    difference.add(catalog, &after);
    difference.write(transaction)
}

/// The objects that an object's definition names by oid, but for the parents of foreign keys and what is in its SQL.
fn foundations(object: &Object) -> Vec<Oid> {
    let types =
        |columns: &[Column]| columns.iter().flat_map(Column::user_types).collect::<Vec<_>>().into_iter();
    match object {
        Object::Table(table) => {
            types(&table.columns).chain(table.triggers.iter().map(|it| it.function)).collect()
        }
        Object::View(view) => types(&view.columns).collect(),
        Object::Type(ty) => types(ty.parts()).collect(),
        Object::Routine(routine) => routine.foundations().collect(),
        Object::Sequence(sequence) => sequence.owned_by.iter().map(|owner| owner.0).collect(),
        Object::Schema(_) | Object::Publication(_) | Object::Role(_) | Object::Database(_) => Vec::new(),
    }
}

fn invalid(message: &str) -> Error {
    Error::new(code::INVALID_TABLE_DEFINITION, message)
}
