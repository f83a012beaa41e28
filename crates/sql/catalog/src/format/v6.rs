//! The catalog as format 6 (release 0.3) stored it: by position. A restore copies such rows as they are.
//!
//! These types never change, and use no working type. Those that format 7 left as they were are taken from there.

mod convert;

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use super::v7::{
    CollationName, ColumnState, Database, DefaultGrant, Defaults, DomainConstraint, Event, ForeignKey,
    Generated, IndexKind, IndexMethod, Language, Mode, Oid, PlannerHints, Privileges, Publication, Schema,
    Timing, TypeOid, ViewSource, Volatility,
};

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

#[derive(Default, Deserialize)]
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
    pub constraint_comments: BTreeMap<Oid, Option<String>>,
    pub comment: Option<String>,
}

#[derive(Deserialize)]
pub struct Successor {
    oid: Oid,
    table: Box<Table>,
    retyped: Option<(usize, Option<String>)>,
    copies: Oid,
}

#[derive(Deserialize)]
pub struct Column {
    pub name: String,
    pub ty: TypeOid,
    pub modifier: i32,
    pub domain: Option<Oid>,
    pub collation: Option<CollationName>,
    pub not_null: bool,
    pub default: Option<String>,
    pub generated: Generated,
    pub missing: Option<Vec<u8>>,
    pub state: ColumnState,
    pub comment: Option<String>,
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
    pub predicate: Option<String>,
    pub nulls_distinct: bool,
    pub ready: bool,
    pub comment: Option<String>,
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
    Expression(String),
}

#[derive(Deserialize)]
pub struct Check {
    pub oid: Oid,
    pub name: String,
    pub expression: String,
    pub validated: bool,
    pub copied: Option<DomainConstraint>,
}

#[derive(Deserialize)]
pub struct Trigger {
    oid: Oid,
    name: String,
    function: Oid,
    arguments: Vec<String>,
    timing: Timing,
    for_each_row: bool,
    events: Vec<Event>,
    columns: Vec<usize>,
    condition: Option<String>,
    enabled: bool,
    comment: Option<String>,
}

#[derive(Deserialize)]
pub struct View {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub query: String,
    pub columns: Vec<Column>,
    pub sources: Vec<ViewSource>,
    pub comment: Option<String>,
}

#[derive(Deserialize)]
pub struct Sequence {
    oid: Oid,
    schema: Oid,
    name: String,
    ty: TypeOid,
    start: i64,
    increment: i64,
    minimum: i64,
    maximum: i64,
    cache: i64,
    cycle: bool,
    owner: Option<(Oid, usize)>,
    incarnation: u64,
    first: i64,
    comment: Option<String>,
}

#[derive(Deserialize)]
pub struct UserType {
    oid: Oid,
    schema: Oid,
    name: String,
    definition: Definition,
    comment: Option<String>,
}

#[derive(Deserialize)]
enum Definition {
    Enum(Vec<(i64, String)>),
    Composite(Vec<Column>),
    Domain(Box<Domain>),
}

#[derive(Deserialize)]
struct Domain {
    base: Column,
    checks: Vec<Check>,
}

#[derive(Deserialize)]
pub struct Role {
    oid: Oid,
    name: String,
    superuser: bool,
    login: bool,
    creates_databases: bool,
    replication: bool,
    verifier: Option<String>,
    member_of: BTreeSet<Oid>,
    connection_limit: Option<u32>,
    defaults: BTreeMap<Oid, Defaults>,
    default_grants: BTreeMap<DefaultGrant, Privileges>,
}

/// An object that the founder owned had no owner here, and no such row at all unless it had grants.
#[derive(Deserialize)]
pub struct Rights {
    owner: Option<Oid>,
    grants: BTreeMap<Oid, Privileges>,
}

#[derive(Deserialize)]
pub struct Routine {
    oid: Oid,
    schema: Oid,
    name: String,
    signature: String,
    is_procedure: bool,
    parameters: Vec<Parameter>,
    result: TypeOid,
    row_of: Option<Oid>,
    returns_set: bool,
    language: Language,
    body: String,
    volatility: Volatility,
    strict: bool,
    security_definer: bool,
    settings: Defaults,
    hints: PlannerHints,
    comment: Option<String>,
}

#[derive(Deserialize)]
struct Parameter {
    name: String,
    ty: TypeOid,
    mode: Mode,
    default: Option<String>,
}
