//! What the catalog stores. Expressions and queries are kept as [`Sql`].
//!
//! The names of these types' fields and variants are [stored](crate::format), and so are permanent. So are their defaults.

mod adapters;
mod collation;
mod exclusion;
mod index_encoding;
mod key_end;
mod options;
mod partition;
mod policy;
mod publication;
mod role;
mod routine;
mod rules;
mod sharing;
mod sql;
mod user_type;

use std::rc::Rc;

use protocol::codec::is_default;
use protocol::row::Cell;
use serde::{Deserialize, Serialize};
use types::{Collation, Type};

use self::adapters::*;
pub use self::collation::UserCollation;
pub use self::exclusion::{Deferral, Exclusion};
pub use self::index_encoding::*;
pub use self::key_end::{DeclaredKey, KeyEnd};
pub use self::options::*;
pub use self::partition::*;
pub use self::policy::*;
pub use self::publication::*;
pub use self::role::*;
pub use self::routine::*;
pub use self::rules::Rules;
pub use self::sql::*;
pub use self::user_type::*;
use super::DATABASES;

/// Identifies an object. The ids of stored rows, `protocol::TableId`, come from the same counter.
pub type Oid = u32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Object {
    Schema(Rc<Schema>),
    Table(Rc<Table>),
    View(Rc<View>),
    Sequence(Rc<Sequence>),
    Type(Rc<UserType>),
    Role(Rc<Role>),
    Database(Rc<Database>),
    Routine(Rc<Routine>),
    Publication(Rc<Publication>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Database {
    pub oid: Oid,
    pub name: String,
    /// The most sessions that it may have, on all gateways together.
    #[serde(default, skip_serializing_if = "is_default")]
    pub connection_limit: Option<u32>,
    /// From `ALTER DATABASE … SET`, which only its owner may say.
    #[serde(default, skip_serializing_if = "is_default")]
    pub defaults: Defaults,
    pub locale: Locale,
    /// Any role that creates databases may copy it, and it cannot be dropped.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_template: bool,
}

/// What a database's default collation is made from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Locale {
    pub collate: String,
    pub ctype: String,
    /// If present, it counts instead of the other two.
    #[serde(default, skip_serializing_if = "is_default")]
    pub icu: Option<String>,
}

impl Default for Locale {
    fn default() -> Locale {
        let name = Collation::DEFAULT_LOCALE;
        Locale { collate: name.into(), ctype: name.into(), icu: None }
    }
}

impl Locale {
    pub fn collation(&self) -> types::Result<Collation> {
        Collation::of_database(&self.collate, &self.ctype, self.icu.as_deref())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    pub oid: Oid,
    pub database: Oid,
    pub name: String,
    /// Those that were created in it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub extensions: Vec<InstalledExtension>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comment: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub search_configurations: Vec<crate::SearchConfiguration>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub collations: Vec<UserCollation>,
}

/// One of [`types::Extension::ALL`]. Its functions are built in, and all that this does is to make them known.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InstalledExtension {
    pub oid: Oid,
    pub name: String,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comment: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    /// A column keeps its place for life, even when dropped.
    pub columns: Vec<Column>,
    /// The first holds the rows: it is the primary key, or else a hidden index on a hidden column.
    pub indexes: Vec<Index>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub checks: Vec<Check>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub foreign_keys: Vec<ForeignKey>,
    /// By name, which is the order in which they fire.
    #[serde(default, skip_serializing_if = "is_default")]
    pub triggers: Vec<Trigger>,
    /// `REPLICA IDENTITY FULL`: a published update or delete carries the whole old row.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_full_identity: bool,
    /// The storage that its last bulk load replaced. That was empty, so no row went with it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub loaded_over: Option<Oid>,
    /// Present while the table is being rewritten beside its writers.
    #[serde(default, skip_serializing_if = "is_default")]
    pub successor: Option<Rc<Successor>>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub constraint_comments: std::collections::BTreeMap<Oid, Option<String>>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comment: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub options: Options,
    #[serde(default, skip_serializing_if = "is_default")]
    pub row_security: RowSecurity,
    #[serde(default, skip_serializing_if = "is_default")]
    pub partitioning: Option<Partitioning>,
    /// If it is a partition: its parent, that one's parent, and so on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub ancestors: Vec<Oid>,
    /// Which of its indexes, constraints and triggers are copies of which of its parent's.
    #[serde(default, skip_serializing_if = "is_default")]
    pub inherited: std::collections::BTreeMap<Oid, Oid>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub materialized: Option<Materialized>,
}

/// What a table will be once it has been rewritten. Until then, writers keep the rows in both forms.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Successor {
    /// Tells this rewrite from any other.
    pub oid: Oid,
    /// It has the same oid as the present table, and storage of its own.
    pub table: Rc<Table>,
    /// The place of the column whose type changes, and its `USING` expression.
    #[serde(default, skip_serializing_if = "is_default")]
    pub retyped: Option<(usize, Option<Sql>)>,
    /// Storage with an entry for each row that has been copied, which leads to the copy.
    pub copies: Oid,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    #[serde(rename = "type", with = "type_as_oid")]
    pub ty: Type,
    #[serde(default = "no_modifier", skip_serializing_if = "is_no_modifier")]
    pub modifier: i32,
    /// The domain that it was declared with. `ty` and `modifier` are then those of its base.
    #[serde(default, skip_serializing_if = "is_default")]
    pub domain: Option<Oid>,
    /// Unless it is the database's.
    #[serde(default, skip_serializing_if = "is_default", with = "collation_as_name")]
    pub collation: Option<Collation>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub not_null: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub default: Option<Sql>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub generated: Generated,
    /// The cell that stands in for this column in rows that were written before it was added.
    #[serde(default, skip_serializing_if = "is_default", with = "serde_bytes")]
    pub missing_value: Option<Vec<u8>>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub state: ColumnState,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comment: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnState {
    #[default]
    Visible,
    Dropped,
    RowId,
}

/// Where a column's values come from. In each case, `default` is the expression.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Generated {
    #[default]
    No,
    IdentityByDefault,
    IdentityAlways,
    Stored,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Index {
    pub oid: Oid,
    /// Where its entries are. TRUNCATE and a rewrite start afresh elsewhere.
    pub storage: Oid,
    /// What that storage holds. The other fields say how the index was declared.
    pub encoding: IndexEncoding,
    pub name: String,
    pub kind: IndexKind,
    #[serde(default, skip_serializing_if = "is_default")]
    pub method: IndexMethod,
    pub keys: Vec<IndexKey>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub included: Vec<usize>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub predicate: Option<Sql>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub nulls_distinct: bool,
    /// Writers maintain every index. Readers use only those that have been filled.
    #[serde(default, skip_serializing_if = "is_default")]
    pub ready: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comment: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub options: Options,
    /// If present, its entries are like those of a plain index, whatever its kind.
    #[serde(default, skip_serializing_if = "is_default")]
    pub exclusion: Option<Box<Exclusion>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexKind {
    Plain,
    Unique,
    UniqueConstraint,
    PrimaryKey,
    RowId,
    Exclusion,
}

/// The access method that an index was declared with. [`IndexEncoding`] says how it is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexMethod {
    #[default]
    Btree,
    Hash,
    Brin,
    Gin,
    /// Only for `tsvector`, trigrams and exclusion constraints.
    Gist,
}

impl IndexMethod {
    /// Each with its name and its oid in `pg_am`.
    pub const ALL: [(IndexMethod, &str, Oid); 5] = [
        (Self::Btree, "btree", 403),
        (Self::Hash, "hash", 405),
        (Self::Brin, "brin", 3580),
        (Self::Gin, "gin", 2742),
        (Self::Gist, "gist", 783),
    ];

    pub fn name(self) -> &'static str {
        Self::ALL[self as usize].1
    }

    pub fn oid(self) -> Oid {
        Self::ALL[self as usize].2
    }
}

/// As it was declared. The order of the entries follows from the [`IndexEncoding`] alone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexKey {
    pub source: KeySource,
    #[serde(default, skip_serializing_if = "is_default")]
    pub descending: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub nulls_first: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub operator_class: Option<String>,
    /// Unless it is that of the column or the expression.
    #[serde(default, skip_serializing_if = "is_default", with = "collation_as_name")]
    pub collation: Option<Collation>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum KeySource {
    Column(usize),
    Expression(Sql),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Check {
    pub oid: Oid,
    pub name: String,
    pub expression: Sql,
    /// Rows older than the constraint are known to satisfy it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub validated: bool,
    /// The statement that adds it is still checking the old rows, and may yet fail and take it away.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_tentative: bool,
    /// Present if it is the table's copy of a domain's constraint, which no statement can name.
    #[serde(default, skip_serializing_if = "is_default")]
    pub from_domain: Option<DomainConstraint>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub options: Options,
}

impl Check {
    /// Whether this is a table's copy of a domain's check, for the column at `place`.
    pub fn is_copy_of(&self, own: &Check, place: usize) -> bool {
        own.name == self.name && own.expression.moved(|_| place) == self.expression
    }
}

/// Where a table's check comes from. With its own copy, a table enforces and validates it like any other.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DomainConstraint {
    /// The place of the column that has the domain.
    pub column: usize,
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_not_null: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForeignKey {
    pub oid: Oid,
    pub name: String,
    #[serde(default, skip_serializing_if = "is_default")]
    pub columns: Vec<usize>,
    pub parent: Oid,
    #[serde(default, skip_serializing_if = "is_default")]
    pub parent_columns: Vec<usize>,
    /// The parent's unique index on those columns.
    pub parent_index: Oid,
    pub on_delete: ReferentialAction,
    pub on_update: ReferentialAction,
    #[serde(default, skip_serializing_if = "is_default")]
    pub match_full: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub deferrable: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub initially_deferred: bool,
    pub validity: Validity,
    /// The places among `columns` of the strings that refer to a `char(n)`, and so are compared without trailing spaces.
    #[serde(default, skip_serializing_if = "is_default")]
    pub padded: Vec<usize>,
}

/// What is known of the rows that are older than a foreign key. Newer rows always satisfy it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Validity {
    /// Old rows may be orphans, and can be updated as long as their foreign key stays the same.
    NotValid,
    Valid,
    /// A scan is checking the old rows, so a writer that moves one of them checks it in the scan's stead.
    /// The number tells this spell of validation from a later one.
    Validating(Oid),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReferentialAction {
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub query: Sql,
    #[serde(default, skip_serializing_if = "is_default")]
    pub columns: Vec<Column>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comment: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub security: ViewSecurity,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sequence {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    #[serde(rename = "type", with = "type_as_oid")]
    pub ty: Type,
    pub start: i64,
    pub increment: i64,
    pub minimum: i64,
    pub maximum: i64,
    pub cache: i64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub cycle: bool,
    /// The table and column that it is dropped with.
    #[serde(default, skip_serializing_if = "is_default")]
    pub owned_by: Option<(Oid, usize)>,
    /// Names the row that holds its position. That row is changed outside the transaction, so a
    /// restart or any other change of how it counts, which may be rolled back, takes a new name.
    pub incarnation: u64,
    /// The first value of this incarnation, unless it was given a position to go on from.
    pub first: i64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comment: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub options: Options,
}

impl Sequence {
    /// Whether each gateway thread takes numbers of its own. Otherwise they rise in real time across the cluster.
    pub fn takes_blocks(&self) -> bool {
        self.cache > 1
    }
}

impl Object {
    pub fn oid(&self) -> Oid {
        self.identity().0
    }

    /// Its oid, its schema (zero for a schema) and its name.
    pub fn identity(&self) -> (Oid, Oid, &str) {
        match self {
            Object::Schema(schema) => (schema.oid, 0, &schema.name),
            Object::Table(table) => (table.oid, table.schema, &table.name),
            Object::View(view) => (view.oid, view.schema, &view.name),
            Object::Sequence(sequence) => (sequence.oid, sequence.schema, &sequence.name),
            Object::Type(ty) => (ty.oid, ty.schema, &ty.name),
            Object::Routine(routine) => (routine.oid, routine.schema, &routine.signature),
            Object::Publication(publication) => (publication.oid, publication.database, &publication.name),
            Object::Role(role) => (role.oid, ROLES, &role.name),
            Object::Database(database) => (database.oid, DATABASES, &database.name),
        }
    }

    /// As a message names it, such as `table seats`.
    pub fn description(&self) -> String {
        let name = if let Object::Routine(routine) = self { &routine.name } else { self.identity().2 };
        format!("{} {name}", self.kind())
    }

    /// The roles that its own definition names, and that cannot be dropped before it.
    pub fn named_roles(&self) -> Vec<Oid> {
        match self {
            Object::Schema(schema) => schema
                .search_configurations
                .iter()
                .map(|it| it.owner)
                .chain(schema.collations.iter().map(|it| it.owner))
                .collect(),
            Object::Table(table) => {
                table.row_security.policies.iter().flat_map(|it| it.roles.clone()).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether every database has it.
    pub fn is_shared(&self) -> bool {
        matches!(self, Object::Role(_) | Object::Database(_))
    }

    pub fn kind(&self) -> &'static str {
        match self {
            Object::Schema(_) => "schema",
            Object::Table(table) if table.materialized.is_some() => "materialized view",
            Object::Table(_) => "table",
            Object::View(_) => "view",
            Object::Sequence(_) => "sequence",
            Object::Type(_) => "type",
            Object::Routine(routine) => routine.kind(),
            Object::Publication(_) => "publication",
            Object::Role(_) => "role",
            Object::Database(_) => "database",
        }
    }
}

macro_rules! into_object {
    ($($kind:ident),*) => {$(
        impl From<$kind> for Object {
            fn from(object: $kind) -> Object {
                Object::$kind(Rc::new(object))
            }
        }
    )*};
}

impl From<UserType> for Object {
    fn from(ty: UserType) -> Object {
        Object::Type(Rc::new(ty))
    }
}

into_object!(Schema, Table, View, Sequence, Role, Database, Routine, Publication);

impl Schema {
    pub fn public(oid: Oid, database: Oid) -> Schema {
        Schema { comment: Some("standard public schema".into()), ..Schema::new(oid, database, "public") }
    }

    pub fn new(oid: Oid, database: Oid, name: &str) -> Schema {
        Schema {
            oid,
            database,
            name: name.into(),
            extensions: Vec::new(),
            comment: None,
            search_configurations: Vec::new(),
            collations: Vec::new(),
        }
    }
}

impl Column {
    /// Takes its cell off the front of a stored row, which ends early if it is older than the column.
    #[inline]
    pub fn take_cell<'a>(&'a self, stored: &mut &'a [u8]) -> types::Result<Cell<'a>> {
        let cell = match &self.missing_value {
            _ if !stored.is_empty() => Cell::take(stored),
            Some(missing) => Cell::take(&mut &missing[..]),
            None => Ok(Cell::Null),
        };
        cell.map_err(|_| super::corrupt("a row cannot be read"))
    }
}

impl Table {
    /// The columns that SQL can see, with their places.
    pub fn visible(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| column.state == ColumnState::Visible)
    }

    pub fn place_of(&self, name: &str) -> types::Result<usize> {
        self.visible().find(|(_, column)| column.name == name).map(|(place, _)| place).ok_or_else(|| {
            let message = format!("column \"{name}\" of relation \"{}\" does not exist", self.name);
            types::Error::new(types::code::UNDEFINED_COLUMN, message)
        })
    }

    /// The number that clients know a column by: its place, not counting a hidden key.
    pub fn attribute_number(&self, place: usize) -> i16 {
        self.columns[..=place].iter().filter(|column| column.state != ColumnState::RowId).count() as i16
    }

    /// The names that its indexes take up in its schema.
    pub fn index_names(&self) -> impl Iterator<Item = &str> {
        self.indexes.iter().filter(|index| index.kind != IndexKind::RowId).map(|index| index.name.as_str())
    }

    /// The names of all its constraints.
    pub fn constraint_names(&self) -> impl Iterator<Item = &String> {
        let indexes = self.indexes.iter().filter(|index| index.is_constraint()).map(|index| &index.name);
        let checks = self.own_checks().map(|check| &check.name);
        let triggers = self.triggers.iter().filter(|it| it.constraint.is_some()).map(|it| &it.name);
        indexes.chain(checks).chain(self.foreign_keys.iter().map(|key| &key.name)).chain(triggers)
    }

    /// Its checks, but for those of its columns' domains.
    pub fn own_checks(&self) -> impl Iterator<Item = &Check> {
        self.checks.iter().filter(|check| check.from_domain.is_none())
    }
}

impl Column {
    pub fn new(name: impl Into<String>, ty: Type, modifier: i32) -> Column {
        Column {
            name: name.into(),
            ty,
            modifier,
            domain: None,
            collation: (ty.element_or_self() == Type::NAME).then_some(Collation::C),
            not_null: false,
            default: None,
            generated: Generated::No,
            missing_value: None,
            state: ColumnState::Visible,
            comment: None,
        }
    }

    /// The objects that define its type.
    pub fn user_types(&self) -> impl Iterator<Item = Oid> + use<> {
        self.ty.user_id().into_iter().chain(self.domain)
    }

    pub fn is_identity(&self) -> bool {
        matches!(self.generated, Generated::IdentityAlways | Generated::IdentityByDefault)
    }

    pub fn has_identity_from(&self, sequence: Oid) -> bool {
        self.is_identity() && self.default.as_ref().is_some_and(|it| it.foundations().contains(&sequence))
    }
}

impl ForeignKey {
    /// Whether the statement that adds it is still checking the old rows, and may yet fail and take it away.
    pub fn is_tentative(&self) -> bool {
        self.validity == Validity::Validating(self.oid)
    }
}

impl Index {
    /// Whether it is so at every moment, and its entries' keys see to that.
    pub fn is_unique(&self) -> bool {
        self.kind != IndexKind::Plain && self.exclusion.is_none()
    }

    /// As in PostgreSQL, to change a row's key in such an index is to lock the row `FOR UPDATE`.
    pub fn could_be_referenced(&self) -> bool {
        self.is_unique() && self.predicate.is_none() && self.columns().is_some()
    }

    pub fn is_constraint(&self) -> bool {
        matches!(self.kind, IndexKind::UniqueConstraint | IndexKind::PrimaryKey | IndexKind::Exclusion)
    }

    /// Its key columns, if none is an expression.
    pub fn columns(&self) -> Option<Vec<usize>> {
        let column =
            |key: &IndexKey| if let KeySource::Column(place) = key.source { Some(place) } else { None };
        self.keys.iter().map(column).collect()
    }
}

impl IndexKey {
    pub fn column(place: usize) -> IndexKey {
        IndexKey {
            source: KeySource::Column(place),
            descending: false,
            nulls_first: false,
            operator_class: None,
            collation: None,
        }
    }
}
