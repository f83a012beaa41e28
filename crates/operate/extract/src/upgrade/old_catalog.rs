//! The catalog as releases 0.1 and 0.2 stored it, and its translation into today's, by way of 0.3's.
//!
//! These types never change, since they are encoded by position. Those that later formats left as they were are taken from there.

use anyhow::{Context, Result, bail};
use backup::{Release, Rows};
use catalog::format::Convert;
use catalog::format::v6::{self as newer, KeySource, Sequence};
use catalog::format::v7::{
    self, CollationName, ColumnState, ForeignKey, Generated, IndexKind, IndexMethod, TypeOid, ViewSource,
};
use catalog::{
    Catalog, Definition, EVERYONE, FIRST_DATABASE, OID_COUNTER, Object, Oid, PUBLIC_SCHEMA, Privileges,
    UserType,
};
use protocol::row::{self, Cell};
use protocol::{Key, codec};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use types::Type;

use crate::schema::plain;

type Comments = BTreeMap<Oid, Option<String>>;

/// 0.2 gave a schema its database, `D`, and a table comments on its constraints, `C`. In 0.1 both are [`Absent`].
#[derive(Deserialize)]
enum OldObject<D, C> {
    Schema { oid: Oid, database: D, name: String, comment: Option<String> },
    Table(Table<C>),
    View(View),
    Sequence(Sequence),
    Enum { oid: Oid, schema: Oid, name: String, labels: Vec<(i64, String)>, comment: Option<String> },
    Role(Role),
    Database { oid: Oid, name: String },
}

/// A field that takes no bytes.
#[derive(Deserialize)]
struct Absent;

impl From<Absent> for Oid {
    fn from(_: Absent) -> Oid {
        FIRST_DATABASE
    }
}

impl From<Absent> for Comments {
    fn from(_: Absent) -> Comments {
        Comments::new()
    }
}

#[derive(Deserialize)]
struct Table<C> {
    oid: Oid,
    schema: Oid,
    name: String,
    columns: Vec<Column>,
    indexes: Vec<Index>,
    checks: Vec<Check>,
    /// Their last field was a boolean, whose bytes are those of the first two kinds of `Validity`.
    foreign_keys: Vec<ForeignKey>,
    constraint_comments: C,
    comment: Option<String>,
}

#[derive(Deserialize)]
struct Column {
    name: String,
    type_oid: u32,
    modifier: i32,
    not_null: bool,
    default: Option<String>,
    generated: Generated,
    missing: Option<Vec<u8>>,
    state: ColumnState,
    comment: Option<String>,
}

#[derive(Deserialize)]
struct Index {
    oid: Oid,
    storage: Oid,
    name: String,
    kind: IndexKind,
    keys: Vec<IndexKey>,
    included: Vec<usize>,
    predicate: Option<String>,
    nulls_distinct: bool,
    ready: bool,
    comment: Option<String>,
}

#[derive(Deserialize)]
struct IndexKey {
    source: KeySource,
    descending: bool,
    nulls_first: bool,
    operator_class: Option<String>,
}

#[derive(Deserialize)]
struct Check {
    oid: Oid,
    name: String,
    expression: String,
    validated: bool,
}

#[derive(Deserialize)]
struct View {
    oid: Oid,
    schema: Oid,
    name: String,
    query: String,
    columns: Vec<Column>,
    sources: Vec<ViewSource>,
    comment: Option<String>,
}

#[derive(Deserialize)]
struct Role {
    oid: Oid,
    name: String,
    superuser: bool,
    login: bool,
    creates_databases: bool,
    verifier: Option<String>,
    member_of: BTreeSet<Oid>,
    owns: BTreeSet<Oid>,
    grants: BTreeMap<Oid, v7::Privileges>,
}

/// Today's rows for the catalog, and for the counter of oids, which used to be its first row.
pub fn translate(release: Release, old_rows: &Rows) -> Result<Rows> {
    let (mut catalog, mut counter) = (Catalog::default(), None);
    if !old_rows.is_empty() {
        // The first change of schema stored all that a new cluster has, so what is missing was dropped.
        catalog.remove(PUBLIC_SCHEMA);
    }
    for (key, stored) in old_rows {
        match (Cell::take(&mut &stored[..])?, release) {
            (number @ Cell::Number { .. }, _) => counter = Some(row::from_cells([number])),
            (Cell::Bytes(bytes), Release::V0_1) => {
                catalog.put(codec::decode::<OldObject<Absent, Absent>>(bytes)?.translate(&catalog)?)
            }
            (Cell::Bytes(bytes), Release::V0_2) => {
                catalog.put(codec::decode::<OldObject<Oid, Comments>>(bytes)?.translate(&catalog)?)
            }
            _ => bail!("the catalog's row {key:?} cannot be read"),
        }
    }
    // There was no CONNECT privilege, so every database was open to all.
    let mut everyone = catalog.role(EVERYONE).context("the catalog lacks the role PUBLIC")?.clone();
    let databases = catalog.objects().filter(|object| matches!(object, Object::Database(_)));
    everyone.grants.extend(databases.map(|database| (database.oid(), Privileges::OPEN_DATABASE)));
    catalog.put(everyone);
    // The founder owned whatever no role listed.
    let mut founder =
        catalog.role(catalog::FOUNDER).context("the catalog lacks its first superuser")?.clone();
    founder.owns.clear();
    catalog.put(founder.clone());
    let objects = catalog.objects().filter(|object| !matches!(object, Object::Role(_))).map(Object::oid);
    founder.owns.extend(objects.filter(|&oid| catalog.owner(oid) == catalog::NOBODY));
    catalog.put(founder);

    resolve_sql(&mut catalog).map_err(plain)?;
    let mut rows = context::catalog_store::to_rows(&catalog);
    rows.extend(counter.map(|row| (Key::new(0, OID_COUNTER, &[]), row)));
    Ok(rows)
}

/// `all` has the objects of every database, but each one's SQL must see only its own.
fn resolve_sql(all: &mut Catalog) -> types::Result<()> {
    let objects = Vec::from_iter(all.objects().cloned());
    for database in objects.iter().filter(|object| matches!(object, Object::Database(_))) {
        let mut own = Catalog::from_stored(database.oid(), objects.clone(), Vec::new())?;
        context::catalog_store::resolve_text_only_sql(&mut own)?;
        own.converted.iter().filter_map(|&oid| own.get(oid)).for_each(|object| all.put(object.clone()));
    }
    Ok(())
}

impl<D: Into<Oid>, C: Into<Comments>> OldObject<D, C> {
    /// A role that `catalog` has from the start keeps the attributes that are newer than the backup.
    fn translate(self, catalog: &Catalog) -> Result<Object> {
        Ok(match self {
            OldObject::Schema { oid, database, name, comment } => {
                catalog::Schema { comment, ..catalog::Schema::new(oid, database.into(), &name) }.into()
            }
            OldObject::Table(table) => convert(newer::Object::Table(table.translate()?.into()))?,
            OldObject::View(View { oid, schema, name, query, columns, sources, comment }) => {
                let columns = translate_columns(columns)?;
                let view = newer::View { oid, schema, name, query, columns, sources, comment };
                convert(newer::Object::View(view.into()))?
            }
            OldObject::Sequence(sequence) => convert(newer::Object::Sequence(sequence.into()))?,
            OldObject::Enum { oid, schema, name, labels, comment } => {
                UserType { oid, schema, name, definition: Definition::Enum(labels), comment }.into()
            }
            OldObject::Role(role) => role.translate(catalog)?.into(),
            OldObject::Database { oid, name } => catalog::Database { oid, name, ..Default::default() }.into(),
        })
    }
}

fn convert(object: newer::Object) -> Result<Object> {
    object.convert().and_then(v7::Object::convert).map_err(plain)
}

impl<C: Into<Comments>> Table<C> {
    fn translate(self) -> Result<newer::Table> {
        let check = |Check { oid, name, expression, validated }| newer::Check {
            oid,
            name,
            expression,
            validated,
            copied: None,
        };
        Ok(newer::Table {
            oid: self.oid,
            schema: self.schema,
            name: self.name,
            columns: translate_columns(self.columns)?,
            indexes: self.indexes.into_iter().map(Index::translate).collect(),
            checks: self.checks.into_iter().map(check).collect(),
            foreign_keys: self.foreign_keys,
            constraint_comments: self.constraint_comments.into(),
            comment: self.comment,
            ..Default::default()
        })
    }
}

fn translate_columns(columns: Vec<Column>) -> Result<Vec<newer::Column>> {
    let translate = |old: Column| {
        let Column { name, type_oid, modifier, not_null, default, generated, missing, state, comment } = old;
        let ty =
            translate_type(type_oid).with_context(|| format!("the column {name} has an unknown type"))?;
        let catalog::Column { name, domain, collation, .. } = catalog::Column::new(name, ty, modifier);
        Ok(newer::Column {
            name,
            ty: TypeOid(ty.oid()),
            modifier,
            domain,
            collation: collation.map(|it| CollationName(it.name())),
            not_null,
            default,
            generated,
            missing,
            state,
            comment,
        })
    };
    columns.into_iter().map(translate).collect()
}

/// An enum's type was this plus twice its oid, and the type of its arrays came next.
fn translate_type(type_oid: u32) -> Option<Type> {
    const FIRST_ENUMERATION: u32 = 1 << 30;
    match type_oid.checked_sub(FIRST_ENUMERATION) {
        None => Type::from_oid(type_oid),
        Some(offset) if offset % 2 == 0 => Some(Type::enumeration(offset / 2)),
        Some(offset) => Type::enumeration(offset / 2).array(),
    }
}

impl Index {
    fn translate(self) -> newer::Index {
        let Index { oid, storage, name, kind, keys, included, predicate, nulls_distinct, ready, comment } =
            self;
        let key = |IndexKey { source, descending, nulls_first, operator_class }| newer::IndexKey {
            source,
            descending,
            nulls_first,
            operator_class,
            collation: None,
        };
        let keys = keys.into_iter().map(key).collect();
        newer::Index {
            oid,
            storage,
            name,
            kind,
            method: IndexMethod::Btree,
            keys,
            included,
            predicate,
            nulls_distinct,
            ready,
            comment,
        }
    }
}

impl Role {
    fn translate(self, catalog: &Catalog) -> Result<catalog::Role> {
        let Role { oid, name, superuser, login, creates_databases, verifier, member_of, owns, grants } = self;
        let newer = catalog.role(oid).cloned().unwrap_or_default();
        Ok(catalog::Role {
            oid,
            name,
            superuser,
            login,
            creates_databases,
            verifier,
            member_of,
            owns,
            grants: grants.convert().map_err(plain)?,
            ..newer
        })
    }
}
