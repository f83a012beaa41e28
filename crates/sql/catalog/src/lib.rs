//! The catalog: rows in ordinary keys, read whole and cached by schema version. The databases share
//! those rows, and a [`Catalog`] leaves out what belongs to any but its own.
//!
//! It describes schemas, tables, views, sequences, routines, roles and their privileges, and resolves names to
//! them. It must never know a plan, a session or a transaction: expressions are kept as [`Sql`], which
//! the planner binds, and the executor loads and saves the rows.
//!
//! Invariant: a [`Catalog`] that has been shared never changes. DDL edits a copy and writes the
//! difference, which conflicts only with changes of related objects.

mod amendment;
pub mod format;
mod lookups;
mod object;
mod oids;
mod operator_class;
pub mod pass;
mod password;
mod revocation;
pub mod system;
pub mod table_event;
mod text_search;
mod weight;

use std::any::Any;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use parser::Name;
use protocol::TableId;
use types::{Collation, Error, Result, code};

pub use self::amendment::Amendment;
pub use self::lookups::Lookup;
pub use self::text_search::{SearchConfiguration, SearchObject};
pub use self::weight::Footprint;
pub use object::*;
pub use oids::*;
pub use operator_class::OperatorClass;
pub use password::Verifier;
pub use revocation::security_has_changed;

pub const CATALOG: TableId = TableId::CATALOG;
pub const SEQUENCES: TableId = TableId::SEQUENCES;
pub const RETIRED: TableId = TableId::RETIRED;
pub const ADVISORY_LOCKS: TableId = TableId::ADVISORY_LOCKS;
/// The first oid that nobody has reserved in the present [`OidWraparound`], and the first of the [`LATE_SHARED_OIDS`].
pub const OID_COUNTER: TableId = TableId::OID_COUNTER;
pub const NAMES: TableId = TableId::NAMES;
pub const LEASES: TableId = TableId::LEASES;
pub const TABLE_LOCKS: TableId = TableId::TABLE_LOCKS;
pub const LOCK_TRACES: TableId = TableId::LOCK_TRACES;

/// Stands in for the schema of databases' names.
pub(crate) const DATABASES: Oid = 2;
/// It cannot be dropped, and has a second name because tools expect `postgres` to be there.
pub const FIRST_DATABASE: Oid = 5;
pub const FIRST_DATABASE_NAMES: [&str; 2] = ["ledgerline", "postgres"];
/// Where tools log in to list, create or drop databases. It is never stored, stays empty, and only its own sessions see it.
pub const TEMPLATE_DATABASE: Oid = 4;
pub const TEMPLATE_DATABASE_NAME: &str = "template1";
pub const PUBLIC_SCHEMA: Oid = 2200;
/// What a session calls its own temporary schema. The stored name has a number after this.
pub const TEMPORARY_SCHEMA: &str = "pg_temp";
/// The columns that PostgreSQL gives every table. Ours have none of them, but the names stay reserved.
pub const SYSTEM_COLUMNS: [&str; 6] = ["ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"];

#[derive(Debug)]
pub struct Catalog {
    pub database: Oid,
    objects: BTreeMap<Oid, Object>,
    /// By schema and name. An index's name leads to its table.
    names: BTreeMap<Oid, BTreeMap<String, Oid>>,
    /// The weights of the objects that have not changed since they were loaded.
    known_weights: BTreeMap<Oid, usize>,
    /// The objects of other databases.
    elsewhere: weight::Elsewhere,
    /// The roles that those objects [name](Object::named_roles).
    roles_named_elsewhere: Rc<BTreeSet<Oid>>,
    /// See [`Self::add_implied_owners`].
    unstored_owners: Rc<BTreeSet<Oid>>,
    /// The objects whose SQL is still stored as text alone, and was resolved when it was read. That
    /// holds only while no name changes, so the first change of schema stores them as they are here.
    pub converted: Rc<[Oid]>,
    /// Empty, except in the copy that DDL edits.
    pub oids: Oids,
    /// Its edits may use only oids that were reserved in this.
    pub wraparound: OidWraparound,
    /// It shows changes that its transaction has yet to commit.
    pub is_private: bool,
    /// Present in the copy that a session with temporary objects keeps for itself. It sees no other session's.
    pub temporary_schema: Option<Oid>,
    /// In that copy, the storage of the session's indexes whose entries may no longer be what their expressions give.
    pub stale_storage: BTreeSet<Oid>,
    /// By oid: a table's bound expressions or a routine's parsed body, whose types only higher layers know.
    derived: RefCell<BTreeMap<Oid, Rc<dyn Any>>>,
    /// See [`Self::make_room_for_derived`].
    uncharged_bytes: std::cell::Cell<usize>,
    /// Present if it is [recording](Self::recording).
    lookups: Option<RefCell<BTreeSet<Lookup>>>,
}

/// Where a name is looked for. A table, a view and a composite type are among both.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Among {
    Relations,
    Types,
}

impl Among {
    /// `name` is the object's own, or that of one of its indexes.
    fn has(self, object: &Object, name: &str) -> bool {
        match object {
            _ if object.identity().2 != name => self == Among::Relations,
            Object::Sequence(_) => self == Among::Relations,
            Object::Type(_) if self == Among::Types => true,
            _ => object.fields().is_some(),
        }
    }
}

impl Default for Catalog {
    /// That of a new cluster.
    fn default() -> Catalog {
        let mut catalog = Catalog::empty(FIRST_DATABASE);
        catalog.put(Database {
            oid: FIRST_DATABASE,
            name: FIRST_DATABASE_NAMES[0].into(),
            ..Database::default()
        });
        catalog.put(Schema::public(PUBLIC_SCHEMA, FIRST_DATABASE));
        Role::founding().into_iter().for_each(|role| catalog.put(role));
        catalog
    }
}

impl Clone for Catalog {
    fn clone(&self) -> Catalog {
        let (objects, names, elsewhere) = (self.objects.clone(), self.names.clone(), self.elsewhere.clone());
        let (unstored_owners, (oids, derived)) = (self.unstored_owners.clone(), Default::default());
        Catalog {
            objects,
            names,
            elsewhere,
            unstored_owners,
            known_weights: self.known_weights.clone(),
            roles_named_elsewhere: self.roles_named_elsewhere.clone(),
            converted: self.converted.clone(),
            stale_storage: self.stale_storage.clone(),
            oids,
            derived,
            uncharged_bytes: Default::default(),
            lookups: None,
            ..*self
        }
    }
}

impl Catalog {
    pub fn empty(database: Oid) -> Catalog {
        let (objects, names, elsewhere, oids, derived) = Default::default();
        Catalog {
            database,
            objects,
            names,
            elsewhere,
            known_weights: BTreeMap::new(),
            roles_named_elsewhere: Rc::default(),
            unstored_owners: Rc::default(),
            converted: Rc::new([]),
            oids,
            wraparound: 0,
            is_private: false,
            temporary_schema: None,
            stale_storage: BTreeSet::new(),
            derived,
            uncharged_bytes: Default::default(),
            lookups: None,
        }
    }

    /// In this database or any other.
    pub fn exists(&self, oid: Oid) -> bool {
        self.objects.contains_key(&oid) || self.elsewhere.weight(oid).is_some()
    }

    /// Whether an object of any database [names](Object::named_roles) this role.
    pub fn names_role(&self, role: Oid) -> bool {
        self.roles_named_elsewhere.contains(&role)
            || self.objects().any(|it| it.named_roles().contains(&role))
    }

    pub fn database_oid(&self, name: &str) -> Result<Oid> {
        let first = FIRST_DATABASE_NAMES.contains(&name).then_some(FIRST_DATABASE);
        let missing =
            || Error::new(code::INVALID_CATALOG_NAME, format!("database \"{name}\" does not exist"));
        first.or_else(|| self.named(DATABASES, name).map(Object::oid)).ok_or_else(missing)
    }

    pub fn database_by_oid(&self, oid: Oid) -> Option<&Database> {
        if let Object::Database(database) = self.get(oid)? { Some(database) } else { None }
    }

    /// An import lists the tables whose rows it knows to be out of date, in a setting of the database. Nobody reads those.
    pub fn require_up_to_date(&self, table: &Table) -> Result<()> {
        let mut defaults = self.database_by_oid(self.database).into_iter().flat_map(|it| &it.defaults);
        let is_stale = defaults.any(|(name, oids)| {
            name == "ledgerline.stale_tables"
                && oids.split(' ').any(|oid| {
                    oid.parse().is_ok_and(|oid| oid == table.oid || table.ancestors.contains(&oid))
                })
        });
        if is_stale {
            let message = format!("table \"{}\" is out of date", table.name);
            return Err(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .with_hint("It can be read once the import's cut-over has copied it again."));
        }
        Ok(())
    }

    /// That of all text for which none is named.
    pub fn default_collation(&self) -> Result<Collation> {
        self.database_by_oid(self.database).map_or(Ok(Collation::DEFAULT), |it| it.locale.collation())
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
        self.note(|| Lookup::Object(oid));
        self.objects.get(&oid)
    }

    /// For an oid that the catalog itself gave.
    pub fn table(&self, oid: Oid) -> &Rc<Table> {
        match self.get(oid) {
            Some(Object::Table(table)) => table,
            other => panic!("oid {oid} should be a table, not {other:?}"),
        }
    }

    /// Each foreign key that refers to `parent`, or to a table of which that is a partition, with the table that has it.
    pub fn references_to(&self, parent: Oid) -> impl Iterator<Item = (&Rc<Table>, &ForeignKey)> {
        let keys = self.tables().flat_map(|table| table.foreign_keys.iter().map(move |key| (table, key)));
        let ancestors =
            if let Some(Object::Table(table)) = self.get(parent) { &table.ancestors[..] } else { &[] };
        keys.filter(move |(_, key)| key.parent == parent || ancestors.contains(&key.parent))
    }

    pub fn holds_text_query(&self, ty: types::Type) -> bool {
        self.type_holds(ty, |it| it == types::Type::TSQUERY)
    }

    /// Whether `ty` is one that `is_wanted`, or has such among its elements or fields at any depth.
    pub fn type_holds(&self, ty: types::Type, is_wanted: fn(types::Type) -> bool) -> bool {
        let composite = ty.element_or_self().composite_id().and_then(|oid| self.get(oid)?.fields());
        match composite {
            Some(fields) => governor::paced(fields).any(|field| self.type_holds(field.ty, is_wanted)),
            None => is_wanted(ty.element_or_self()),
        }
    }

    /// What has this name in a schema, or for an index, its table. Schemas themselves are in schema zero.
    pub fn named(&self, schema: Oid, name: &str) -> Option<&Object> {
        if schema == 0 && name == TEMPORARY_SCHEMA {
            return self.get(self.temporary_schema?);
        }
        self.note(|| Lookup::Name(schema, name.into()));
        self.get(*self.names.get(&schema)?.get(name)?)
    }

    /// Whether this is some session's temporary schema. No statement can give a schema such a name.
    pub fn is_temporary(&self, schema: Oid) -> bool {
        matches!(self.get(schema), Some(Object::Schema(it)) if it.name.starts_with(TEMPORARY_SCHEMA))
    }

    /// The identity column that a sequence numbers, if any. The column may own others too.
    pub fn identity_column(&self, sequence: &Sequence) -> Option<&Column> {
        let (table, place) = sequence.owned_by?;
        let Object::Table(table) = self.get(table)? else { return None };
        table.columns.get(place).filter(|column| column.has_identity_from(sequence.oid))
    }

    /// The schema with this name, unless it is another session's temporary one.
    fn reachable_schema(&self, name: &str) -> Option<Oid> {
        let oid = self.named(0, name)?.oid();
        (!name.starts_with(TEMPORARY_SCHEMA) || self.temporary_schema == Some(oid)).then_some(oid)
    }

    pub fn schema_oid(&self, name: &str) -> Result<Oid> {
        let missing = || match name {
            "pg_catalog" | "information_schema" => {
                Error::unsupported(format_args!("this use of the schema {name}"))
            }
            _ => Error::new(code::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist")),
        };
        self.reachable_schema(name).ok_or_else(missing)
    }

    fn own_schemas(&self) -> impl Iterator<Item = &Schema> {
        let oids = self.names.get(&0).into_iter().flat_map(BTreeMap::values);
        oids.filter_map(
            |&oid| if let Object::Schema(schema) = self.get(oid)? { Some(&**schema) } else { None },
        )
    }

    /// Each extension of this database, with its schema.
    pub fn extensions(&self) -> impl Iterator<Item = (&Schema, &InstalledExtension)> {
        self.own_schemas()
            .flat_map(|schema| schema.extensions.iter().map(move |extension| (schema, extension)))
    }

    /// What must come before the name of something of this extension's: its schema and a dot, unless `path` has that.
    pub fn extension_prefix(&self, extension: Option<&str>, path: &[String]) -> String {
        let home = extension.and_then(|it| self.extension(it)).filter(|(home, _)| !path.contains(&home.name));
        home.map(|(home, _)| types::quote_identifier(&home.name) + ".").unwrap_or_default()
    }

    pub fn extension(&self, name: &str) -> Option<(&Schema, &InstalledExtension)> {
        self.note(|| Lookup::Extension(name.into()));
        self.extensions().find(|(_, extension)| extension.name == name)
    }
    pub fn schema_name(&self, oid: Oid) -> &str {
        self.get(oid).map_or("", |schema| schema.identity().2)
    }

    /// A search path of these schemas, as far as they are still there.
    pub fn path_of(&self, schemas: impl IntoIterator<Item = Oid>) -> Rc<[String]> {
        let names =
            schemas.into_iter().map(|schema| self.schema_name(schema)).filter(|name| !name.is_empty());
        // The reader's temporary schema would come first if it were not listed.
        names.chain([TEMPORARY_SCHEMA]).map(str::to_owned).collect()
    }

    /// As [`Self::named`], in the name's own schema or else along `path`. The temporary schema comes first, unless
    /// the path gives it a place. What is not `among` those that are wanted hides nothing.
    pub fn find(&self, among: Among, name: Name, path: &[String]) -> Option<&Object> {
        let within = |schema: Oid| self.named(schema, name.name).filter(|it| among.has(it, name.name));
        let within_named = |schema: &str| within(self.reachable_schema(schema)?);
        let temporary =
            self.temporary_schema.filter(|_| path.iter().all(|schema| schema != TEMPORARY_SCHEMA));
        match name.schema {
            Some(schema) => within_named(schema).filter(|_| self.is_home_of(name)),
            None => {
                temporary.and_then(within).or_else(|| path.iter().find_map(|schema| within_named(schema)))
            }
        }
    }

    /// The oid of a table, index, view or sequence.
    pub fn relation_oid(&self, name: Name, path: &[String]) -> Option<Oid> {
        match self.find(Among::Relations, name, path)? {
            Object::Table(table) if table.name != name.name => {
                table.indexes.iter().find(|index| index.name == name.name).map(|index| index.oid)
            }
            Object::Type(_) => None,
            object => Some(object.oid()),
        }
    }

    pub fn storages(&self) -> impl Iterator<Item = Oid> {
        let successors = || self.tables().filter_map(|table| table.successor.as_ref());
        let tables = self.tables().chain(successors().map(|successor| &successor.table));
        tables
            .flat_map(|table| &table.indexes)
            .map(|index| index.storage)
            .chain(successors().map(|it| it.copies))
    }

    pub fn allocate_oid(&mut self) -> Oid {
        let oid = self.oids.draw();
        if self.wraparound > 0 {
            // The rights to a former object with this oid may have been deleted only since this catalog was read.
            self.forget_rights(oid);
        }
        oid
    }

    /// Adds or replaces. The caller has made sure that the names are free.
    ///
    /// A table's [`Successor`] was worked out from the table as it was, so any change ends that rewrite. To give a table
    /// one, remove the table first.
    pub fn put(&mut self, object: impl Into<Object>) {
        let mut object = object.into();
        if let Object::Table(table) = &mut object
            && table.successor.is_some()
            && let Some(Object::Table(old)) = self.objects.get(&table.oid)
            && old != table
        {
            Rc::make_mut(table).successor = None;
        }
        let (oid, schema, _) = object.identity();
        self.remove(oid);
        self.names.entry(schema).or_default().extend(names_of(&object).map(|name| (name.to_owned(), oid)));
        self.objects.insert(oid, object);
    }

    pub fn remove(&mut self, oid: Oid) {
        self.derived.get_mut().clear();
        self.uncharged_bytes.set(0);
        let Some(object) = self.objects.remove(&oid) else { return };
        self.known_weights.remove(&oid);
        let names = self.names.entry(object.identity().1).or_default();
        for name in names_of(&object) {
            // Within one edit, another object may already have taken the name.
            if names.get(name) == Some(&oid) {
                names.remove(name);
            }
        }
    }

    /// With all that is in it, and the rights to that. Nothing else may depend on any of it.
    pub fn remove_schema(&mut self, schema: Oid) {
        let contents = self.objects().filter(|object| object.identity().1 == schema).map(Object::oid);
        for oid in contents.chain([schema]).collect::<Vec<_>>() {
            self.remove(oid);
            self.forget_rights(oid);
        }
    }

    /// The catalog of `database`, from the stored objects of all databases and the rights to them.
    pub fn from_stored(
        database: Oid,
        mut objects: Vec<Object>,
        rights: Vec<(Oid, Rights)>,
    ) -> Result<Catalog> {
        let mut catalog = Catalog::empty(database);
        if database == TEMPLATE_DATABASE {
            let name = TEMPLATE_DATABASE_NAME.into();
            catalog.put(Database { oid: database, name, is_template: true, ..Database::default() });
        }
        let is_own_schema = |object: &Object| matches!(object, Object::Schema(it) if it.database == database);
        objects.extract_if(.., |it| is_own_schema(it) || it.is_shared()).for_each(|it| catalog.put(it));
        let (own, others): (Vec<_>, _) = objects.into_iter().partition(|it| match it {
            Object::Publication(publication) => publication.database == database,
            _ => catalog.exists(it.identity().1),
        });
        own.into_iter().for_each(|object| catalog.put(object));
        catalog.elsewhere.weights = Rc::new(others.iter().map(|it| (it.oid(), it.weight_bytes())).collect());
        catalog.roles_named_elsewhere = Rc::new(others.iter().flat_map(Object::named_roles).collect());
        rights.into_iter().for_each(|(object, rights)| catalog.add_rights(object, rights));
        let dropped = || Error::new(code::INVALID_CATALOG_NAME, "this session's database has been dropped");
        // Another kind of object may have its oid by now.
        catalog.database_by_oid(database).is_some().then_some(catalog).ok_or_else(dropped)
    }

    /// Tells of more objects of other databases: their weights, and the roles that they name.
    pub fn add_elsewhere(&mut self, mut weights: BTreeMap<Oid, usize>, mut roles: BTreeSet<Oid>) {
        weights.append(&mut self.known_weights.clone());
        weights.extend(&*self.elsewhere.weights);
        let here = self.objects.keys().copied().collect();
        self.elsewhere = weight::Elsewhere { weights: Rc::new(weights), here };
        roles.extend(&*self.roles_named_elsewhere);
        self.roles_named_elsewhere = Rc::new(roles);
    }

    /// What a higher layer has worked out from `table` and left with [`Self::keep_derived`].
    pub fn derived<T: Any>(&self, table: Oid) -> Option<Rc<T>> {
        self.derived.borrow().get(&table)?.clone().downcast().ok()
    }

    /// Whether `bytes` that were derived from a definition may be kept. Its owner is charged only for its weight, so
    /// whatever outgrows that, as plans and folded constants do, comes out of one allowance. Once that is spent, all that
    /// was kept is dropped, and what is still in use is derived again.
    pub fn make_room_for_derived(&self, bytes: usize, weight_bytes: usize) -> bool {
        const USUAL_GROWTH: usize = 8;
        let allowance_bytes = match (governor::process_is_half_full(), self.temporary_schema) {
            (false, _) => 64 << 20,
            (true, None) => 16 << 20,
            // Every session may have such a copy.
            (true, Some(_)) => 256 << 10,
        };
        let uncharged = bytes.saturating_sub(USUAL_GROWTH * weight_bytes);
        if uncharged > allowance_bytes {
            return false;
        }
        if self.uncharged_bytes.get() + uncharged > allowance_bytes {
            self.uncharged_bytes.set(0);
            self.derived.take();
        }
        self.uncharged_bytes.update(|bytes| bytes + uncharged);
        true
    }

    /// Keeps `value` until the catalog is edited, or needs the room.
    pub fn keep_derived(&self, table: Oid, value: Rc<dyn Any>) {
        self.derived.borrow_mut().insert(table, value);
    }
}

/// Its own, and those of its indexes.
fn names_of(object: &Object) -> impl Iterator<Item = &str> {
    let indexes = if let Object::Table(table) = object { Some(table.index_names()) } else { None };
    std::iter::once(object.identity().2).chain(indexes.into_iter().flatten())
}

pub fn undefined_relation(name: impl std::fmt::Display) -> Error {
    let name = name.to_string();
    if name.starts_with("pg_") || name.starts_with("information_schema.") {
        return Error::unsupported(format_args!("the system table {name}"));
    }
    Error::new(code::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"))
}

pub fn corrupt(what: &str) -> Error {
    Error::new(code::DATA_CORRUPTED, what)
}
