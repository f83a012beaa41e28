//! The catalog: rows in ordinary keys, read whole and cached by schema version. The databases share
//! those rows, and a [`Catalog`] leaves out what belongs to any but its own.
//!
//! Invariant: a [`Catalog`] that has been shared never changes. DDL edits a copy and writes the
//! difference, always including the oid counter, so changes of schema commit one at a time.

mod layout;
mod object;
mod retired;
mod role;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use datum::{Error, Result, code};
use protocol::message::read::Scan;
use protocol::row::{self, Cell};
use protocol::{Key, KeyRange, TableId};
use transaction::{Reading, Transaction};

pub use layout::{Entry, IndexLayout, Layout, corrupt};
pub use object::*;
pub use role::*;

use crate::failure::Outcome;
use crate::parse::Name;

const CATALOG: TableId = TableId::FIRST_FOR_SQL;
/// The positions of sequences.
pub const SEQUENCES: TableId = TableId(CATALOG.0 + 1);
pub const ADVISORY_LOCKS: TableId = TableId(CATALOG.0 + 3);

/// Stands in for the schema of databases' names.
pub const DATABASES: Oid = 2;
/// It cannot be dropped, and has a second name because tools expect `postgres` to be there.
pub const FIRST_DATABASE: Oid = 5;
pub const FIRST_DATABASE_NAMES: [&str; 2] = ["ledgerline", "postgres"];
pub const PUBLIC_SCHEMA: Oid = 2200;
/// As in PostgreSQL, where tools take smaller oids to be built in.
const FIRST_OID: Oid = 16_384;
/// The row that holds the next oid.
const COUNTER: Oid = 0;

#[derive(Debug)]
pub struct Catalog {
    pub database: Oid,
    objects: BTreeMap<Oid, Object>,
    /// By schema and name. An index's name leads to its table.
    names: BTreeMap<Oid, BTreeMap<String, Oid>>,
    /// The objects of other databases.
    elsewhere: Rc<BTreeSet<Oid>>,
    next_oid: Oid,
    pub(crate) layouts: RefCell<BTreeMap<Oid, Rc<Layout>>>,
}

impl Default for Catalog {
    /// That of a new cluster.
    fn default() -> Catalog {
        let mut catalog = Catalog::empty(FIRST_DATABASE);
        catalog.put(Database { oid: FIRST_DATABASE, name: FIRST_DATABASE_NAMES[0].into() });
        catalog.put(Schema::public(PUBLIC_SCHEMA, FIRST_DATABASE));
        Role::founding().into_iter().for_each(|role| catalog.put(role));
        catalog
    }
}

impl Clone for Catalog {
    fn clone(&self) -> Catalog {
        let (objects, names, elsewhere) = (self.objects.clone(), self.names.clone(), self.elsewhere.clone());
        Catalog { objects, names, elsewhere, layouts: RefCell::default(), ..*self }
    }
}

impl Catalog {
    pub(crate) fn empty(database: Oid) -> Catalog {
        let (objects, names, elsewhere, layouts) = Default::default();
        Catalog { database, objects, names, elsewhere, next_oid: FIRST_OID, layouts }
    }

    /// In this database or any other.
    pub fn exists(&self, oid: Oid) -> bool {
        self.objects.contains_key(&oid) || self.elsewhere.contains(&oid)
    }

    pub fn database_oid(&self, name: &str) -> Result<Oid> {
        let first = FIRST_DATABASE_NAMES.contains(&name).then_some(FIRST_DATABASE);
        let missing =
            || Error::new(code::INVALID_CATALOG_NAME, format!("database \"{name}\" does not exist"));
        first.or_else(|| self.named(DATABASES, name).map(Object::oid)).ok_or_else(missing)
    }

    /// False if the name starts with that of another database.
    pub fn is_home_of(&self, name: Name) -> bool {
        name.database.is_none_or(|database| self.database_oid(database) == Ok(self.database))
    }

    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.objects.values()
    }

    pub fn tables(&self) -> impl Iterator<Item = &Rc<Table>> {
        self.objects().filter_map(|object| if let Object::Table(table) = object { Some(table) } else { None })
    }

    pub fn views(&self) -> impl Iterator<Item = &Rc<View>> {
        self.objects().filter_map(|object| if let Object::View(view) = object { Some(view) } else { None })
    }

    pub fn sequences(&self) -> impl Iterator<Item = &Rc<Sequence>> {
        self.objects()
            .filter_map(|object| if let Object::Sequence(found) = object { Some(found) } else { None })
    }

    pub fn get(&self, oid: Oid) -> Option<&Object> {
        self.objects.get(&oid)
    }

    /// For an oid that the catalog itself gave.
    pub fn table(&self, oid: Oid) -> &Rc<Table> {
        match self.get(oid) {
            Some(Object::Table(table)) => table,
            other => panic!("oid {oid} should be a table, not {other:?}"),
        }
    }

    /// Each foreign key that refers to `parent`, with the table that has it.
    pub fn references_to(&self, parent: Oid) -> impl Iterator<Item = (&Rc<Table>, &ForeignKey)> {
        let keys = self.tables().flat_map(|table| table.foreign_keys.iter().map(move |key| (table, key)));
        keys.filter(move |(_, key)| key.parent == parent)
    }

    /// What has this name in a schema, or for an index, its table. Schemas themselves are in schema zero.
    pub fn named(&self, schema: Oid, name: &str) -> Option<&Object> {
        self.get(*self.names.get(&schema)?.get(name)?)
    }

    pub fn schema_oid(&self, name: &str) -> Result<Oid> {
        let missing = || Error::new(code::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist"));
        self.named(0, name).map(Object::oid).ok_or_else(missing)
    }

    pub fn schema_name(&self, oid: Oid) -> &str {
        self.get(oid).map_or("", |schema| schema.identity().2)
    }

    /// Where the names in stored text are looked up, since it must mean the same in every session.
    pub fn path_for_stored(&self, schema: Oid) -> Rc<[String]> {
        Rc::new([self.schema_name(schema).to_owned(), "public".to_owned()])
    }

    /// As [`Self::named`], in the name's own schema or else along `path`.
    pub fn find(&self, name: Name, path: &[String]) -> Option<&Object> {
        let within = |schema: &str| self.named(self.named(0, schema)?.oid(), name.name);
        match name.schema {
            Some(schema) => within(schema).filter(|_| self.is_home_of(name)),
            None => path.iter().find_map(|schema| within(schema)),
        }
    }

    /// The oid of a table, index, view or sequence.
    pub fn relation_oid(&self, name: Name, path: &[String]) -> Option<Oid> {
        match self.find(name, path)? {
            Object::Table(table) if table.name != name.name => {
                table.indexes.iter().find(|index| index.name == name.name).map(|index| index.oid)
            }
            Object::Enum(_) => None,
            object => Some(object.oid()),
        }
    }

    pub(crate) fn storages(&self) -> impl Iterator<Item = Oid> {
        self.tables().flat_map(|table| &table.indexes).map(|index| index.storage)
    }

    pub(crate) fn allocate_oid(&mut self) -> Oid {
        self.next_oid += 1;
        self.next_oid - 1
    }

    /// Adds or replaces. The caller has made sure that the names are free.
    pub(crate) fn put(&mut self, object: impl Into<Object>) {
        let object = object.into();
        let (oid, schema, name) = object.identity();
        self.remove(oid);
        let names = self.names.entry(schema).or_default();
        names.insert(name.to_owned(), oid);
        if let Object::Table(table) = &object {
            let indexes = table.indexes.iter().filter(|index| index.kind != IndexKind::RowId);
            names.extend(indexes.map(|index| (index.name.clone(), oid)));
        }
        self.objects.insert(oid, object);
    }

    pub(crate) fn remove(&mut self, oid: Oid) {
        self.layouts.get_mut().clear();
        if let Some(object) = self.objects.remove(&oid) {
            self.names.entry(object.identity().1).or_default().retain(|_, named| *named != oid);
        }
    }

    pub(crate) async fn load(transaction: &Transaction, database: Oid) -> Outcome<Catalog> {
        let (mut catalog, mut objects) = (Catalog::empty(database), Vec::new());
        let mut rest = Some(KeyRange::with_prefix(Key::new(0, CATALOG, &[])));
        while let Some(range) = rest.take() {
            let scan = Scan { range, reverse: false, limit: 4096, filters: Vec::new() };
            for page in transaction.scan(&[scan], Reading::Untracked).await? {
                for (_, stored) in page.rows {
                    match Cell::take(&mut &stored[..]) {
                        Ok(Cell::Number { mantissa, .. }) => catalog.next_oid = mantissa as Oid,
                        Ok(Cell::Bytes(bytes)) if let Ok(object) = postcard::from_bytes(bytes) => {
                            objects.push(object)
                        }
                        _ => return Err(corrupt("the catalog cannot be read").into()),
                    }
                }
                rest = page.rest;
            }
        }
        let is_own_schema = |object: &Object| matches!(object, Object::Schema(it) if it.database == database);
        objects.extract_if(.., |it| is_own_schema(it) || it.is_shared()).for_each(|it| catalog.put(it));
        let (own, others): (Vec<_>, _) = objects.into_iter().partition(|it| catalog.exists(it.identity().1));
        own.into_iter().for_each(|object| catalog.put(object));
        catalog.elsewhere = Rc::new(others.iter().map(Object::oid).collect());
        let catalog = if catalog.next_oid == FIRST_OID { Catalog::default() } else { catalog };
        let dropped =
            || Error::new(code::INVALID_CATALOG_NAME, "this session's database has been dropped").into();
        catalog.exists(database).then_some(catalog).ok_or_else(dropped)
    }

    /// The key that every change of schema writes.
    pub(crate) fn counter_key() -> Key {
        key(COUNTER)
    }

    /// Writes how this catalog differs from `before`.
    pub(crate) fn save(&mut self, before: &Catalog, transaction: &Transaction) -> Outcome<()> {
        self.allocate_oid();
        transaction.put(key(COUNTER), row::from_cells([Cell::integer(self.next_oid.into())]))?;
        self.save_objects(before, transaction)
    }

    /// The transaction must also [`Self::save`] some catalog.
    pub(crate) fn save_objects(&self, before: &Catalog, transaction: &Transaction) -> Outcome<()> {
        let stored = if before.next_oid == FIRST_OID { &BTreeMap::new() } else { &before.objects };
        transaction.change_schema(CATALOG);
        let kept: protocol::HashSet<Oid> = self.storages().collect();
        before
            .storages()
            .filter(|storage| !kept.contains(storage))
            .try_for_each(|storage| retired::retire(transaction, storage))?;
        for (&oid, object) in stored.iter().filter(|(oid, object)| self.get(**oid) != Some(object)) {
            transaction.delete(key(oid))?;
            if let Object::Table(_) = object {
                transaction.change_schema(TableId(oid));
            }
        }
        for (&oid, object) in self.objects.iter().filter(|(oid, object)| stored.get(oid) != Some(object)) {
            let bytes = postcard::to_stdvec(object).expect("objects can be serialized");
            transaction.put(key(oid), row::from_cells([Cell::Bytes(&bytes)]))?;
            // Those who write a parent must know of every key that refers to it.
            if let Object::Table(table) = object {
                let known =
                    |key: &&ForeignKey| before.references_to(key.parent).any(|(_, old)| old.oid == key.oid);
                let added = table.foreign_keys.iter().filter(|key| !known(key));
                added.for_each(|key| transaction.change_schema(TableId(key.parent)));
            }
        }
        Ok(())
    }
}

fn key(oid: Oid) -> Key {
    Key::new(0, CATALOG, &oid.to_be_bytes())
}

pub fn undefined_relation(name: impl std::fmt::Display) -> Error {
    let name = name.to_string();
    if name.starts_with("pg_") || name.starts_with("information_schema.") {
        return Error::unsupported(format_args!("the system table {name}"));
    }
    Error::new(code::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"))
}
