//! CREATE DATABASE … TEMPLATE: a copy of another database as it is at one snapshot, made in one commit.
//!
//! Oids are unique in the cluster, so every object of the copy gets a new one.

use std::collections::BTreeMap;
use std::rc::Rc;

use catalog::{Catalog, Column, DefaultGrant, Definition, Object, Oid, Routine, Table, Validity};
use context::failure::Outcome;
use context::sequence::copy_position;
use context::{catalog_store, pace};
use parser::refuse;
use planner::plan::Layout;
use protocol::message::read::Scan;
use protocol::{Key, KeyRange, TableId};
use transaction::{Reading, Transaction};
use types::{Result, Type};

use super::Editor;

/// The rows that one scan of one bucket asks for. All 256 buckets are read at once.
const PAGE_ROWS: u32 = 64;

/// Gives each oid of the template a new one when it is first met.
struct Renumbering<'a> {
    catalog: &'a mut Catalog,
    new: BTreeMap<Oid, Oid>,
}

impl Editor<'_> {
    /// Fills the new database `copy`, and publishes it.
    pub(super) async fn copy_database(&mut self, template: Oid, copy: Oid) -> Outcome<()> {
        self.context.check_writable("CREATE DATABASE")?;
        let source = catalog_store::load(self.transaction, template).await?;
        let is_temporary =
            |it: &Object| source.is_temporary(it.oid()) || source.is_temporary(it.identity().1);
        let originals: Vec<_> = source.objects().filter(|it| !it.is_shared() && !is_temporary(it)).collect();
        let mut renumbering = Renumbering { catalog: &mut self.catalog, new: [(template, copy)].into() };
        let mut contents = Catalog::empty(copy);
        for original in governor::paced(&originals) {
            check_copyable(original)?;
            let mut object = Object::clone(original);
            renumbering.object(&mut object);
            if let Object::Sequence(sequence) = &mut object {
                Rc::make_mut(sequence).incarnation = self.context.services.host.random();
            }
            contents.put(object);
        }
        let new = renumbering.new;
        // Stored SQL may also name system tables and roles, which keep their oids.
        for mut object in contents.objects().filter(|it| !it.sql().is_empty()).cloned().collect::<Vec<_>>() {
            let renumber = &mut |oid: &mut Oid| *oid = *new.get(oid).unwrap_or(oid);
            object.sql_mut().into_iter().for_each(|sql| sql.renumber(renumber));
            contents.put(object);
        }
        self.copy_rights(&source, &new);
        self.elsewhere.add(&Catalog::empty(copy), &contents);
        self.publish().await?;
        for original in originals {
            match (original, contents.get(new[&original.oid()])) {
                (Object::Table(from), Some(Object::Table(to))) => {
                    copy_table(self.transaction, from, to).await?
                }
                (Object::Sequence(from), Some(Object::Sequence(to))) => {
                    Box::pin(copy_position(self.context, self.transaction, from, to)).await?
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// The owners and privileges of what is in the database, and its default privileges, but not those of the database itself.
    fn copy_rights(&mut self, source: &Catalog, new: &BTreeMap<Oid, Oid>) {
        let copy_of = |oid: &Oid| new.get(oid).copied().filter(|_| *oid != source.database);
        for original in source.roles() {
            let defaults = original.default_grants.iter().filter(|it| it.0.database == source.database);
            let defaults = defaults.map(|(grant, held)| {
                let schema = copy_of(&grant.schema).unwrap_or(grant.schema);
                (DefaultGrant { database: new[&source.database], schema, ..*grant }, *held)
            });
            self.edit_role(original.oid, |role| {
                role.owns.extend(original.owns.iter().filter_map(copy_of));
                role.grants
                    .extend(original.grants.iter().filter_map(|(oid, held)| Some((copy_of(oid)?, *held))));
                let columns = original.column_grants.iter();
                role.column_grants
                    .extend(columns.filter_map(|(oid, held)| Some((copy_of(oid)?, held.clone()))));
                role.default_grants.extend(defaults);
            });
        }
    }
}

/// Refuses what has oids in its stored values, and what is half built.
fn check_copyable(object: &Object) -> Result<()> {
    let (columns, is_composite) = match object {
        Object::Table(table) => {
            let is_validating =
                table.foreign_keys.iter().any(|key| matches!(key.validity, Validity::Validating(_)));
            let is_building = is_validating
                || table.successor.is_some()
                || table.checks.iter().any(|check| check.is_tentative)
                || table.indexes.iter().any(|index| !index.ready);
            refuse([(is_building, "a template with an index or a constraint that is being built")])?;
            (&table.columns[..], false)
        }
        Object::Type(ty) => (ty.parts(), ty.domain().is_none()),
        _ => return Ok(()),
    };
    refuse([
        (
            columns.iter().any(|it| it.ty.element_or_self().is_object_name()),
            "a template with a column of regclass or its kin",
        ),
        (
            is_composite && columns.iter().any(|it| it.ty.user_id().is_some()),
            "a template with a user's type within another",
        ),
    ])
}

/// Copies the stored entries of each index, which need no change but for the ids of their storage.
async fn copy_table(transaction: &Transaction, from: &Table, to: &Table) -> Outcome<()> {
    let moved = |key: &Key, storage: Oid| Key::new(key.bucket(), TableId(storage), key.columns());
    for (place, (source, target)) in from.indexes.iter().zip(&to.indexes).enumerate() {
        let whole_bucket = |bucket| KeyRange::with_prefix(Key::new(bucket, TableId(source.storage), &[]));
        let mut ranges: Vec<_> = (0..=u8::MAX).map(whole_bucket).collect();
        while !ranges.is_empty() {
            let scans: Vec<_> =
                ranges.drain(..).map(|range| Scan { limit: PAGE_ROWS, ..Scan::whole(range) }).collect();
            for page in transaction.scan(&scans, Reading::Schema).await? {
                pace(page.rows.len());
                for (key, mut stored) in page.rows {
                    if place > 0 {
                        let row_key = moved(&Layout::decode_entry(&stored)?, to.indexes[0].storage);
                        stored = Layout::redirect_entry(&stored, &row_key)?;
                    }
                    transaction.put(moved(&key, target.storage), stored)?;
                }
                ranges.extend(page.rest);
            }
        }
    }
    Ok(())
}

impl Renumbering<'_> {
    fn oids<'b>(&mut self, oids: impl IntoIterator<Item = &'b mut Oid>) {
        for oid in oids {
            *oid = *self.new.entry(*oid).or_insert_with(|| self.catalog.allocate_oid());
        }
    }

    fn ty(&mut self, ty: &mut Type) {
        let Some(mut id) = ty.user_id() else { return };
        self.oids([&mut id]);
        let element =
            if ty.element_or_self().is_record() { Type::composite(id) } else { Type::enumeration(id) };
        *ty = element.array().filter(|_| ty.element().is_some()).unwrap_or(element);
    }

    fn columns(&mut self, columns: &mut [Column]) {
        for column in columns {
            self.ty(&mut column.ty);
            self.oids(&mut column.domain);
        }
    }

    fn object(&mut self, object: &mut Object) {
        match object {
            Object::Schema(schema) => {
                let schema = Rc::make_mut(schema);
                self.oids([&mut schema.oid, &mut schema.database]);
                self.oids(schema.extensions.iter_mut().map(|extension| &mut extension.oid));
                self.oids(schema.search_configurations.iter_mut().map(|it| &mut it.oid));
            }
            Object::Table(table) => self.table(Rc::make_mut(table)),
            Object::View(view) => {
                let view = Rc::make_mut(view);
                self.oids([&mut view.oid, &mut view.schema]);
                self.columns(&mut view.columns);
            }
            Object::Sequence(sequence) => {
                let sequence = Rc::make_mut(sequence);
                self.oids([&mut sequence.oid, &mut sequence.schema]);
                self.oids(sequence.owned_by.as_mut().map(|owner| &mut owner.0));
            }
            Object::Type(ty) => {
                let ty = Rc::make_mut(ty);
                self.oids([&mut ty.oid, &mut ty.schema]);
                match &mut ty.definition {
                    Definition::Enum(_) => {}
                    Definition::Composite(fields) => self.columns(fields),
                    Definition::Domain(domain) => {
                        self.columns(std::slice::from_mut(&mut domain.base));
                        self.oids(domain.checks.iter_mut().map(|check| &mut check.oid));
                    }
                }
            }
            Object::Routine(routine) => {
                let routine = Rc::make_mut(routine);
                self.oids([&mut routine.oid, &mut routine.schema].into_iter().chain(&mut routine.row_of));
                routine.parameters.iter_mut().for_each(|parameter| self.ty(&mut parameter.ty));
                self.ty(&mut routine.result);
                self.oids(
                    routine
                        .parameters
                        .iter_mut()
                        .flat_map(|it| &mut it.domain)
                        .chain(&mut routine.result_domain),
                );
                routine.signature = Routine::signature_of(&routine.name, routine.inputs().map(|it| it.ty));
            }
            Object::Publication(publication) => {
                let publication = Rc::make_mut(publication);
                self.oids([&mut publication.oid, &mut publication.database]);
                for (mut table, excerpt) in std::mem::take(&mut publication.excerpts) {
                    self.oids([&mut table]);
                    publication.excerpts.insert(table, excerpt);
                }
                for members in [&mut publication.tables, &mut publication.schemas] {
                    let mut oids = Vec::from_iter(std::mem::take(members));
                    self.oids(&mut oids);
                    members.extend(oids);
                }
            }
            Object::Role(_) | Object::Database(_) => unreachable!("{} is shared", object.description()),
        }
    }

    fn table(&mut self, table: &mut Table) {
        self.oids([&mut table.oid, &mut table.schema]);
        self.columns(&mut table.columns);
        self.oids(table.indexes.iter_mut().flat_map(|index| [&mut index.oid, &mut index.storage]));
        self.oids(table.checks.iter_mut().map(|check| &mut check.oid));
        self.oids(table.row_security.policies.iter_mut().map(|policy| &mut policy.oid));
        self.oids(
            table
                .foreign_keys
                .iter_mut()
                .flat_map(|key| [&mut key.oid, &mut key.parent, &mut key.parent_index]),
        );
        self.oids(table.options.later_key_ends.iter_mut().map(|end| &mut end.key));
        let of_triggers =
            table.triggers.iter_mut().flat_map(|trigger| [&mut trigger.oid, &mut trigger.function]);
        self.oids(of_triggers.filter(|oid| **oid != catalog::Trigger::UPDATES_VECTOR));
        self.oids(&mut table.ancestors);
        self.oids(table.partitioning.iter_mut().flat_map(|it| &mut it.partitions).map(|it| &mut it.0));
        for (mut own, mut theirs) in std::mem::take(&mut table.inherited) {
            self.oids([&mut own, &mut theirs]);
            table.inherited.insert(own, theirs);
        }
        for (mut oid, comment) in std::mem::take(&mut table.constraint_comments) {
            self.oids([&mut oid]);
            table.constraint_comments.insert(oid, comment);
        }
    }
}
