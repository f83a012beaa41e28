//! The catalog as release 0.3 stored it, and its translation into today's. A restore copies those rows as they are, so
//! each is translated whenever it is read, until its object next changes. Its SQL becomes a draft, which is resolved
//! once the whole catalog has been read.
//!
//! These types must never change, since they are encoded by position. Those that are taken from the rest of the crate
//! have not changed since 0.3. Whoever changes one of them must leave a copy here, or the test of old backups fails.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use types::{Collation, Type, Volatility};

use crate::object::{StoredVolatility, collation_as_name, type_as_oid};
use crate::{
    ColumnState, Database, DefaultGrant, Defaults, DomainConstraint, Event, ForeignKey, Generated, IndexKind,
    IndexMethod, Language, Mode, Oid, PlannerHints, Privileges, Publication, Schema, Sql, Timing,
};

#[derive(Deserialize)]
pub enum Object {
    Schema(Schema),
    Table(Table),
    View(View),
    Sequence(Sequence),
    Type(UserType),
    Role(Role),
    Database(Database),
    Routine(Routine),
    Publication(Publication),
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
    table: Table,
    retyped: Option<(usize, Option<String>)>,
    copies: Oid,
}

#[derive(Deserialize)]
pub struct Column {
    pub name: String,
    #[serde(with = "type_as_oid")]
    pub ty: Type,
    pub modifier: i32,
    pub domain: Option<Oid>,
    #[serde(with = "collation_as_name")]
    pub collation: Option<Collation>,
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
    #[serde(with = "collation_as_name")]
    pub collation: Option<Collation>,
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

/// What a name in a view's FROM meant when the view was made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewSource {
    pub written: String,
    pub oid: Oid,
    /// The name of each of its columns, by place.
    pub columns: Vec<String>,
    used: Vec<usize>,
}

#[derive(Deserialize)]
pub struct Sequence {
    oid: Oid,
    schema: Oid,
    name: String,
    #[serde(with = "type_as_oid")]
    ty: Type,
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
    Domain(Box<Column>, Vec<Check>),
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
    #[serde(with = "type_as_oid")]
    result: Type,
    row_of: Option<Oid>,
    returns_set: bool,
    language: Language,
    body: String,
    #[serde(with = "StoredVolatility")]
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
    #[serde(with = "type_as_oid")]
    ty: Type,
    mode: Mode,
    default: Option<String>,
}

fn each<Old, New: From<Old>>(old: Vec<Old>) -> Vec<New> {
    old.into_iter().map(New::from).collect()
}

impl From<Object> for crate::Object {
    fn from(old: Object) -> Self {
        match old {
            Object::Schema(schema) => schema.into(),
            Object::Table(table) => crate::Table::from(table).into(),
            Object::View(view) => crate::View::from(view).into(),
            Object::Sequence(sequence) => crate::Sequence::from(sequence).into(),
            Object::Type(ty) => crate::UserType::from(ty).into(),
            Object::Role(role) => crate::Role::from(role).into(),
            Object::Database(database) => database.into(),
            Object::Routine(routine) => crate::Routine::from(routine).into(),
            Object::Publication(publication) => publication.into(),
        }
    }
}

impl From<Table> for crate::Table {
    fn from(old: Table) -> Self {
        Self {
            oid: old.oid,
            schema: old.schema,
            name: old.name,
            columns: each(old.columns),
            indexes: each(old.indexes),
            checks: each(old.checks),
            foreign_keys: old.foreign_keys,
            triggers: each(old.triggers),
            has_full_identity: old.has_full_identity,
            loaded_over: old.loaded_over,
            successor: old.successor.map(|successor| Rc::new((*successor).into())),
            constraint_comments: old.constraint_comments,
            comment: old.comment,
            options: Default::default(),
        }
    }
}

impl From<Successor> for crate::Successor {
    fn from(old: Successor) -> Self {
        let retyped = old.retyped.map(|(place, using)| (place, using.as_deref().map(Sql::draft)));
        Self { oid: old.oid, table: Rc::new(old.table.into()), retyped, copies: old.copies }
    }
}

impl From<Column> for crate::Column {
    fn from(old: Column) -> Self {
        Self {
            name: old.name,
            ty: old.ty,
            modifier: old.modifier,
            domain: old.domain,
            collation: old.collation,
            not_null: old.not_null,
            default: old.default.as_deref().map(Sql::draft),
            generated: old.generated,
            missing: old.missing,
            state: old.state,
            comment: old.comment,
        }
    }
}

impl From<Index> for crate::Index {
    fn from(old: Index) -> Self {
        Self {
            oid: old.oid,
            storage: old.storage,
            name: old.name,
            kind: old.kind,
            method: old.method,
            keys: each(old.keys),
            included: old.included,
            predicate: old.predicate.as_deref().map(Sql::draft),
            nulls_distinct: old.nulls_distinct,
            ready: old.ready,
            comment: old.comment,
            options: Default::default(),
        }
    }
}

impl From<IndexKey> for crate::IndexKey {
    fn from(old: IndexKey) -> Self {
        Self {
            source: match old.source {
                KeySource::Column(place) => crate::KeySource::Column(place),
                KeySource::Expression(text) => crate::KeySource::Expression(Sql::draft(&text)),
            },
            descending: old.descending,
            nulls_first: old.nulls_first,
            operator_class: old.operator_class,
            collation: old.collation,
        }
    }
}

impl From<Check> for crate::Check {
    fn from(old: Check) -> Self {
        Self {
            oid: old.oid,
            name: old.name,
            expression: Sql::draft(&old.expression),
            validated: old.validated,
            is_tentative: false,
            copied: old.copied,
            options: Default::default(),
        }
    }
}

impl From<Trigger> for crate::Trigger {
    fn from(old: Trigger) -> Self {
        Self {
            oid: old.oid,
            name: old.name,
            function: old.function,
            arguments: old.arguments,
            timing: old.timing,
            for_each_row: old.for_each_row,
            events: old.events,
            columns: old.columns,
            condition: old.condition.as_deref().map(Sql::draft),
            enabled: old.enabled,
            comment: old.comment,
        }
    }
}

impl From<View> for crate::View {
    fn from(old: View) -> Self {
        Self {
            oid: old.oid,
            schema: old.schema,
            name: old.name,
            query: Sql { former_sources: old.sources, ..Sql::draft(&old.query) },
            columns: each(old.columns),
            comment: old.comment,
        }
    }
}

impl From<Sequence> for crate::Sequence {
    fn from(old: Sequence) -> Self {
        Self {
            oid: old.oid,
            schema: old.schema,
            name: old.name,
            ty: old.ty,
            start: old.start,
            increment: old.increment,
            minimum: old.minimum,
            maximum: old.maximum,
            cache: old.cache,
            is_ordered: false,
            cycle: old.cycle,
            owner: old.owner,
            incarnation: old.incarnation,
            first: old.first,
            options: Default::default(),
            comment: old.comment,
        }
    }
}

impl From<UserType> for crate::UserType {
    fn from(old: UserType) -> Self {
        let definition = match old.definition {
            Definition::Enum(labels) => crate::Definition::Enum(labels),
            Definition::Composite(fields) => crate::Definition::Composite(each(fields)),
            Definition::Domain(base, checks) => crate::Definition::Domain(Box::new(crate::Domain {
                base: (*base).into(),
                checks: each(checks),
            })),
        };
        Self { oid: old.oid, schema: old.schema, name: old.name, definition, comment: old.comment }
    }
}

impl From<Role> for crate::Role {
    fn from(old: Role) -> Self {
        Self {
            oid: old.oid,
            name: old.name,
            superuser: old.superuser,
            login: old.login,
            creates_databases: old.creates_databases,
            replication: old.replication,
            verifier: old.verifier,
            member_of: old.member_of,
            connection_limit: old.connection_limit,
            defaults: old.defaults,
            default_grants: old.default_grants,
            ..Self::default()
        }
    }
}

impl From<Rights> for crate::Rights {
    fn from(old: Rights) -> Self {
        Self { owner: old.owner, grants: old.grants }
    }
}

impl From<Routine> for crate::Routine {
    fn from(old: Routine) -> Self {
        Self {
            oid: old.oid,
            schema: old.schema,
            name: old.name,
            signature: old.signature,
            is_procedure: old.is_procedure,
            parameters: each(old.parameters),
            result: old.result,
            row_of: old.row_of,
            returns_set: old.returns_set,
            language: old.language,
            body: old.body,
            volatility: old.volatility,
            strict: old.strict,
            security_definer: old.security_definer,
            settings: old.settings,
            hints: old.hints,
            comment: old.comment,
        }
    }
}

impl From<Parameter> for crate::Parameter {
    fn from(old: Parameter) -> Self {
        Self { name: old.name, ty: old.ty, mode: old.mode, default: old.default.as_deref().map(Sql::draft) }
    }
}
