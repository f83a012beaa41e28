//! REINDEX.
//!
//! It first fills new storage within its own transaction. If it stands alone and loses to a writer, it is run again, and
//! gives each index a *stand-in*: a copy that is built beside the writers, as by CREATE INDEX.
//!
//! Invariant: an index serves queries and keeps its keys unique throughout. One commit gives it the entries of its
//! stand-in, and removes that.

use catalog::{Index, Object, Oid, Table, undefined_relation};
use parser::{Name, ast, refuse};
use types::Result;

use super::{Editor, Task};

/// The index that a stand-in is for.
#[derive(Clone, Copy)]
pub struct Replaced {
    pub index: Oid,
    /// That of the stand-in, unless the table is rewritten or emptied meanwhile.
    pub storage: Oid,
}

impl Replaced {
    /// Gives the index the entries of its finished `stand_in`, and the expressions by which those were computed.
    pub(super) fn take_over(self, table: &mut Table, stand_in: Oid) {
        let place = table.indexes.iter().position(|index| index.oid == stand_in).expect("its premise holds");
        let Index { storage, encoding, keys, predicate, .. } = table.indexes.remove(place);
        let index =
            table.indexes.iter_mut().find(|index| index.oid == self.index).expect("its premise holds");
        (index.storage, index.encoding, index.keys, index.predicate) = (storage, encoding, keys, predicate);
    }
}

impl Editor<'_> {
    /// An index here does not bloat, so only one whose entries are computed or missing can be the better for being rebuilt.
    pub(super) fn reindex(&mut self, reindex: &ast::ReindexStmt) -> Result<()> {
        use ast::ReindexObjectType::*;
        let name = reindex.relation.as_ref().map(Name::of);
        let only = name.filter(|_| reindex.kind() == ReindexObjectIndex).map(|name| name.name);
        let kind = if only.is_some() { ast::ObjectType::ObjectIndex } else { ast::ObjectType::ObjectTable };
        if matches!(reindex.kind(), ReindexObjectDatabase | ReindexObjectSystem) {
            let is_own = reindex.name.is_empty()
                || self.catalog.database_oid(&reindex.name) == Ok(self.catalog.database);
            refuse([(!is_own, "REINDEX of another database than the session's")])?;
            self.require_own(self.catalog.database)?;
        }
        let mut tables: Vec<_> = self.catalog.tables().cloned().collect();
        match (name, reindex.kind()) {
            (Some(name), _) => {
                let is_materialized = self
                    .find(name)
                    .is_some_and(|it| it.kind() == "materialized view" && it.identity().2 == name.name);
                let kind = if is_materialized { ast::ObjectType::ObjectMatview } else { kind };
                let Some(Object::Table(table)) = self.object(kind, name)? else {
                    return Err(undefined_relation(name));
                };
                self.require_own(table.oid)?;
                tables = self.catalog.family(table.oid).into_iter().cloned().collect();
                let is_building = tables.iter().flat_map(|it| &it.indexes).any(|index| !index.ready);
                refuse([(is_building, "REINDEX of an index that is being built")])?;
                self.cascaded.extend(tables[1..].iter().map(|it| it.oid));
            }
            (None, ReindexObjectSchema) => {
                let schema = self.catalog.schema_oid(&reindex.name)?;
                self.require_own(schema)?;
                tables.retain(|table| table.schema == schema);
            }
            (None, ReindexObjectDatabase) => tables.retain(|table| !self.catalog.is_temporary(table.schema)),
            (None, _) => tables.clear(),
        }
        tables.retain(|table| name.is_some() || self.require_own(table.oid).is_ok());
        let only = only.map(|name| {
            let index =
                tables[0].indexes.iter().find(|it| it.name == name).expect("it was found by that name");
            (tables[0].oid, index.oid)
        });
        // A partitioned table's own indexes have no entries, and its partitions would inherit their stand-ins.
        for table in tables.into_iter().filter(|table| table.partitioning.is_none()) {
            let computed = table.indexes.iter().filter(|index| {
                index.ready && (index.sql().next().is_some() || !index.is_stored_as_declared())
            });
            let wanted = computed.filter(|index| {
                only.is_none_or(|(named, part)| self.catalog.copy_in(&table, named, part) == Some(index.oid))
            });
            let wanted: Vec<_> = wanted.map(|index| index.oid).collect();
            if self.online {
                self.add_stand_ins(&table, &wanted)?;
            } else {
                self.read_afresh(&table, &wanted)?;
                self.refill(table.oid, &wanted)?;
            }
        }
        Ok(())
    }

    fn add_stand_ins(&mut self, old: &Table, indexes: &[Oid]) -> Result<()> {
        let mut table = old.clone();
        for index in old.indexes.iter().filter(|it| indexes.contains(&it.oid)) {
            let (oid, storage) = (self.catalog.allocate_oid(), self.catalog.allocate_oid());
            let name = self.invent_name(&table, &[&index.name], "ccnew");
            table.indexes.push(Index {
                oid,
                storage,
                encoding: index.best_encoding(old),
                name,
                ready: false,
                comment: None,
                options: Default::default(),
                ..index.clone()
            });
            let replaces = Some(Replaced { index: index.oid, storage });
            self.tasks.push(Task::Fill { table: table.oid, index: oid, replaces });
            self.stand_ins.push(oid);
        }
        self.catalog.put(table);
        self.read_afresh(&self.catalog.table(old.oid).clone(), &self.stand_ins.clone())
    }
}
