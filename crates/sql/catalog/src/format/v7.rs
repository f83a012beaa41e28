//! The catalog, and the row log's table events, as format 7 stored them: by position.
//!
//! These types never change, and use no working type. Each is converted as soon as it has been read.

mod convert;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Deserialize;

pub type Oid = u32;
pub type Defaults = Vec<(String, String)>;

#[derive(Deserialize)]
pub struct TypeOid(pub u32);

#[derive(Deserialize)]
pub struct CollationName(pub String);

#[derive(Deserialize)]
pub enum Object {
    Schema(Box<Schema>),
    Table(Box<Table>),
    View(Box<View>),
    Sequence(Box<Sequence>),
    Type(Box<UserType>),
    Role(Box<Role>),
    Database(Box<Database>),
    Routine(Box<Routine>),
    Publication(Box<Publication>),
}

#[derive(Deserialize)]
pub struct Database {
    pub oid: Oid,
    pub name: String,
    pub connection_limit: Option<u32>,
    pub defaults: Defaults,
    pub locale: Locale,
    pub is_template: bool,
}

#[derive(Deserialize)]
pub struct Locale {
    pub collate: String,
    pub ctype: String,
    pub icu: Option<String>,
}

#[derive(Deserialize)]
pub struct Schema {
    pub oid: Oid,
    pub database: Oid,
    pub name: String,
    pub extensions: Vec<InstalledExtension>,
    pub comment: Option<String>,
}

#[derive(Deserialize)]
pub struct InstalledExtension {
    pub oid: Oid,
    pub name: String,
    pub comment: Option<String>,
}

#[derive(Deserialize)]
pub struct Table {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub columns: Vec<Column>,
    pub indexes: Vec<Index>,
    pub checks: Vec<Check>,
    pub foreign_keys: Vec<ForeignKey>,
    pub triggers: Vec<Trigger>,
    pub has_full_identity: bool,
    pub loaded_over: Option<Oid>,
    pub successor: Option<Box<Successor>>,
    pub constraint_comments: std::collections::BTreeMap<Oid, Option<String>>,
    pub comment: Option<String>,
}

#[derive(Deserialize)]
pub struct Successor {
    pub oid: Oid,
    pub table: Box<Table>,
    pub retyped: Option<(usize, Option<Sql>)>,
    pub copies: Oid,
}

#[derive(Deserialize)]
pub struct Column {
    pub name: String,
    pub ty: TypeOid,
    pub modifier: i32,
    pub domain: Option<Oid>,
    pub collation: Option<CollationName>,
    pub not_null: bool,
    pub default: Option<Sql>,
    pub generated: Generated,
    pub missing: Option<Vec<u8>>,
    pub state: ColumnState,
    pub comment: Option<String>,
}

#[derive(Deserialize)]
pub enum ColumnState {
    Visible,
    Dropped,
    RowId,
}

#[derive(Deserialize)]
pub enum Generated {
    No,
    IdentityByDefault,
    IdentityAlways,
    Stored,
}

#[derive(Deserialize)]
pub struct Index {
    pub oid: Oid,
    pub storage: Oid,
    pub name: String,
    pub kind: IndexKind,
    pub method: IndexMethod,
    pub keys: Vec<IndexKey>,
    pub included: Vec<usize>,
    pub predicate: Option<Sql>,
    pub nulls_distinct: bool,
    pub ready: bool,
    pub comment: Option<String>,
}

#[derive(Deserialize)]
pub enum IndexKind {
    Plain,
    Unique,
    UniqueConstraint,
    PrimaryKey,
    RowId,
}

#[derive(Deserialize)]
pub enum IndexMethod {
    Btree,
    Hash,
    Brin,
    Gin,
}

#[derive(Deserialize)]
pub struct IndexKey {
    pub source: KeySource,
    pub descending: bool,
    pub nulls_first: bool,
    pub operator_class: Option<String>,
    pub collation: Option<CollationName>,
}

#[derive(Deserialize)]
pub enum KeySource {
    Column(usize),
    Expression(Sql),
}

#[derive(Deserialize)]
pub struct Check {
    pub oid: Oid,
    pub name: String,
    pub expression: Sql,
    pub validated: bool,
    pub is_tentative: bool,
    pub copied: Option<DomainConstraint>,
}

#[derive(Deserialize)]
pub struct DomainConstraint {
    pub column: usize,
    pub is_not_null: bool,
}

#[derive(Deserialize)]
pub struct ForeignKey {
    pub oid: Oid,
    pub name: String,
    pub columns: Vec<usize>,
    pub parent: Oid,
    pub parent_columns: Vec<usize>,
    pub parent_index: Oid,
    pub on_delete: ReferentialAction,
    pub on_update: ReferentialAction,
    pub match_full: bool,
    pub deferrable: bool,
    pub initially_deferred: bool,
    pub validity: Validity,
}

#[derive(Deserialize)]
pub enum Validity {
    NotValid,
    Valid,
    Validating(Oid),
}

#[derive(Deserialize)]
pub enum ReferentialAction {
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

#[derive(Deserialize)]
pub struct View {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub query: Sql,
    pub columns: Vec<Column>,
    pub comment: Option<String>,
}

#[derive(Deserialize)]
pub struct Sequence {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub ty: TypeOid,
    pub start: i64,
    pub increment: i64,
    pub minimum: i64,
    pub maximum: i64,
    pub cache: i64,
    pub is_ordered: bool,
    pub cycle: bool,
    pub owner: Option<(Oid, usize)>,
    pub incarnation: u64,
    pub first: i64,
    pub comment: Option<String>,
}

#[derive(Deserialize)]
pub struct Options {
    pub parameters: Vec<(String, String)>,
    pub is_unlogged: bool,
    pub is_clustered: bool,
    pub is_not_inherited: bool,
}

#[derive(Deserialize)]
pub struct Sql {
    pub text: String,
    pub resolution: Option<Box<Resolution>>,
    pub former_sources: Vec<ViewSource>,
}

#[derive(Deserialize)]
pub struct ViewSource {
    pub written: String,
    pub oid: Oid,
    pub columns: Vec<String>,
    pub used: Vec<usize>,
}

#[derive(Deserialize)]
pub struct Resolution {
    pub references: Vec<Reference>,
    pub conditions: Option<Box<Conditions>>,
}

#[derive(Deserialize)]
pub struct Reference {
    pub span: Range<usize>,
    pub meaning: Meaning,
}

#[derive(Deserialize)]
pub enum Meaning {
    Column(usize),
    Row,
    Source(Source),
    Routine(Oid),
    BuiltIn(String),
    Type(Oid),
    Literal { ty: TypeOid, cell: Vec<u8> },
    WithQuery(String),
    Key(Oid),
    Positions,
    Field { of: Oid, place: usize, name: String },
    Shape { of: Oid, places: Vec<usize> },
    RowOf(Oid),
    Results(Results),
    FirstWriter(AuthorSettings),
}

#[derive(Deserialize)]
pub struct Results {
    pub name: String,
    pub calls: Vec<(Option<Oid>, Vec<String>)>,
}

#[derive(Deserialize)]
pub struct Source {
    pub oid: Oid,
    pub name: String,
    pub has_alias: bool,
    pub columns: Vec<String>,
    pub used: Vec<usize>,
}

#[derive(Deserialize)]
pub struct Conditions {
    pub search_path: Vec<Oid>,
    pub settings: Option<AuthorSettings>,
}

#[derive(Deserialize)]
pub struct AuthorSettings {
    pub time_zone: String,
    pub date_order: DateOrder,
    pub time: i64,
}

#[derive(Deserialize)]
pub enum DateOrder {
    MonthFirst,
    DayFirst,
    YearFirst,
}

#[derive(Deserialize)]
pub struct UserType {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub definition: Definition,
    pub comment: Option<String>,
}

#[derive(Deserialize)]
pub enum Definition {
    Enum(Vec<(i64, String)>),
    Composite(Vec<Column>),
    Domain(Box<Domain>),
}

#[derive(Deserialize)]
pub struct Domain {
    pub base: Column,
    pub checks: Vec<Check>,
}

#[derive(Deserialize)]
pub struct Role {
    pub oid: Oid,
    pub name: String,
    pub superuser: bool,
    pub login: bool,
    pub creates_databases: bool,
    pub replication: bool,
    pub verifier: Option<String>,
    pub member_of: BTreeSet<Oid>,
    pub connection_limit: Option<u32>,
    pub defaults: BTreeMap<Oid, Defaults>,
    pub default_grants: BTreeMap<DefaultGrant, Privileges>,
}

#[derive(Deserialize)]
pub struct Rights {
    pub owner: Option<Oid>,
    pub grants: BTreeMap<Oid, Privileges>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct DefaultGrant {
    pub database: Oid,
    pub schema: Oid,
    pub class: Class,
    pub grantee: Oid,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub enum Class {
    TablesAndViews,
    Sequences,
    Schemas,
}

#[derive(Deserialize)]
pub struct Privileges(pub u16);

#[derive(Deserialize)]
pub struct Routine {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub signature: String,
    pub is_procedure: bool,
    pub parameters: Vec<Parameter>,
    pub result: TypeOid,
    pub row_of: Option<Oid>,
    pub returns_set: bool,
    pub language: Language,
    pub body: String,
    pub volatility: Volatility,
    pub strict: bool,
    pub security_definer: bool,
    pub settings: Defaults,
    pub hints: PlannerHints,
    pub comment: Option<String>,
}

#[derive(Deserialize)]
pub struct PlannerHints {
    pub cost: Option<f64>,
    pub rows: Option<f64>,
    pub parallel: Option<String>,
    pub leakproof: bool,
}

#[derive(Deserialize)]
pub enum Volatility {
    Immutable,
    Stable,
    Volatile,
}

#[derive(Deserialize)]
pub enum Language {
    Sql,
    PlPgSql,
}

#[derive(Deserialize)]
pub struct Parameter {
    pub name: String,
    pub ty: TypeOid,
    pub mode: Mode,
    pub default: Option<Sql>,
}

#[derive(Deserialize)]
pub enum Mode {
    In,
    Out,
    InOut,
    Table,
}

#[derive(Deserialize)]
pub struct Trigger {
    pub oid: Oid,
    pub name: String,
    pub function: Oid,
    pub arguments: Vec<String>,
    pub timing: Timing,
    pub for_each_row: bool,
    pub events: Vec<Event>,
    pub columns: Vec<usize>,
    pub condition: Option<Sql>,
    pub enabled: bool,
    pub comment: Option<String>,
}

#[derive(Deserialize)]
pub enum Timing {
    Before,
    After,
}

#[derive(Deserialize)]
pub enum Event {
    Insert,
    Delete,
    Update,
}

#[derive(Deserialize)]
pub struct Publication {
    pub oid: Oid,
    pub database: Oid,
    pub name: String,
    pub has_all_tables: bool,
    pub tables: BTreeSet<Oid>,
    pub schemas: BTreeSet<Oid>,
    pub actions: BTreeSet<PublishedAction>,
    pub is_via_root: bool,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub enum PublishedAction {
    Insert,
    Update,
    Delete,
    Truncate,
}

#[derive(Deserialize)]
pub enum TableEvent {
    Redefined(Box<TableDefinition>),
    Truncated,
    Loaded { storage: Oid, rows: u64 },
    Appended { storage: Oid, rows: u64, copied_after: u64 },
    Split,
    TruncatedWith(Truncation),
}

#[derive(Deserialize)]
pub struct Truncation {
    pub cascades: bool,
    pub restarts_identity: bool,
}

#[derive(Deserialize)]
pub struct TableDefinition {
    pub database: Oid,
    pub table: Box<Table>,
    pub surroundings: Vec<Object>,
    pub publications: BTreeMap<Oid, Option<Publication>>,
}
