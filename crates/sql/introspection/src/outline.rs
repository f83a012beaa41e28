//! The catalog's objects in the shapes that PostgreSQL gives them: relations, constraints and types.

use std::borrow::Cow;

use catalog::*;
use parser::ast;
use planner::bind::column_name;
use types::{NO_MODIFIER, Type};

use super::{CatalogView, SYSTEM_SCHEMAS, SystemTable, TABLES};

/// Anything that has a row in `pg_class`.
#[derive(Clone, Copy)]
pub enum Relation<'a> {
    Table(&'a Table),
    Index(&'a Table, &'a Index),
    View(&'a View),
    Sequence(&'a Sequence),
    Composite(&'a UserType),
    System(&'static SystemTable),
}

impl<'a> Relation<'a> {
    /// Its oid, schema and name.
    pub fn identity(self) -> (Oid, Oid, &'a str) {
        match self {
            Relation::Table(table) => (table.oid, table.schema, &table.name),
            Relation::Index(table, index) => (index.oid, table.schema, &index.name),
            Relation::View(view) => (view.oid, view.schema, &view.name),
            Relation::Sequence(sequence) => (sequence.oid, sequence.schema, &sequence.name),
            Relation::Composite(ty) => (ty.oid, ty.schema, &ty.name),
            Relation::System(table) => (table.oid, table.schema(), table.name),
        }
    }

    pub fn oid(self) -> Oid {
        self.identity().0
    }

    /// `relkind`.
    pub fn kind(self) -> &'static str {
        match self {
            Relation::Table(table) if table.partitioning.is_some() => "p",
            Relation::Table(table) if table.materialized.is_some() => "m",
            Relation::Index(table, _) if table.partitioning.is_some() => "I",
            Relation::Table(_) => "r",
            Relation::Index(..) => "i",
            Relation::Sequence(_) => "S",
            Relation::Composite(_) => "c",
            Relation::View(_) | Relation::System(_) => "v",
        }
    }

    /// Whether it is a system table that every role may read.
    pub fn is_public(self) -> bool {
        matches!(self, Relation::System(table) if system::SECRET_TABLES.iter().all(|it| it.0 != table.oid))
    }

    pub fn comment(self) -> &'a Option<String> {
        match self {
            Relation::Table(table) => &table.comment,
            Relation::Index(_, index) => &index.comment,
            Relation::View(view) => &view.comment,
            Relation::Sequence(sequence) => &sequence.comment,
            Relation::Composite(_) | Relation::System(_) => &None,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Constraint<'a> {
    pub oid: Oid,
    pub name: &'a str,
    pub table: &'a Table,
    pub rule: Rule<'a>,
}

#[derive(Clone, Copy)]
pub enum Rule<'a> {
    Key(&'a Index),
    Check(&'a Check),
    /// With the table that it refers to.
    Foreign(&'a ForeignKey, &'a Table),
    Trigger(catalog::Deferral),
}

impl Constraint<'_> {
    /// As SQL says it, and as `contype` does.
    pub fn kind(self) -> (&'static str, &'static str) {
        match self.rule {
            Rule::Key(index) if index.kind == IndexKind::PrimaryKey => ("PRIMARY KEY", "p"),
            Rule::Key(index) if index.kind == IndexKind::Exclusion => ("EXCLUDE", "x"),
            Rule::Key(_) => ("UNIQUE", "u"),
            Rule::Trigger(_) => ("TRIGGER", "t"),
            Rule::Check(_) => ("CHECK", "c"),
            Rule::Foreign(..) => ("FOREIGN KEY", "f"),
        }
    }

    /// The places of the columns that it is about.
    pub fn columns(self) -> Vec<usize> {
        match self.rule {
            Rule::Key(index) => index.as_declared().columns().unwrap_or_default(),
            Rule::Trigger(_) => Vec::new(),
            Rule::Foreign(key, _) => key.columns.clone(),
            Rule::Check(check) => {
                let mut seen = std::collections::BTreeSet::new();
                let named = check
                    .expression
                    .meanings()
                    .filter_map(|it| if let Meaning::Column(place) = *it { Some(place) } else { None });
                named.filter(|&place| seen.insert(place)).collect()
            }
        }
    }

    /// Whether it can be deferred, and whether it is at first.
    pub fn deferral(self) -> (bool, bool) {
        match self.rule {
            Rule::Foreign(key, _) => key.deferral().flags(),
            Rule::Key(index) => index.deferral().flags(),
            Rule::Trigger(deferral) => deferral.flags(),
            Rule::Check(_) => (false, false),
        }
    }

    pub fn is_validated(self) -> bool {
        match self.rule {
            Rule::Key(_) | Rule::Trigger(_) => true,
            Rule::Check(check) => check.validated,
            Rule::Foreign(key, _) => key.validity == catalog::Validity::Valid,
        }
    }
}

/// As SQL says it, and as `confdeltype` does.
pub fn action_names(action: ReferentialAction) -> (&'static str, &'static str) {
    match action {
        ReferentialAction::NoAction => ("NO ACTION", "a"),
        ReferentialAction::Restrict => ("RESTRICT", "r"),
        ReferentialAction::Cascade => ("CASCADE", "c"),
        ReferentialAction::SetNull => ("SET NULL", "n"),
        ReferentialAction::SetDefault => ("SET DEFAULT", "d"),
    }
}

impl CatalogView<'_> {
    pub(super) fn schemas(&self) -> impl Iterator<Item = (Oid, &str)> {
        let ours = self.catalog.objects().filter(|object| matches!(object, Object::Schema(_)));
        SYSTEM_SCHEMAS.into_iter().chain(ours.map(|schema| (schema.oid(), schema.identity().2)))
    }

    pub(super) fn schema_name(&self, oid: Oid) -> &str {
        SYSTEM_SCHEMAS
            .iter()
            .find(|schema| schema.0 == oid)
            .map_or_else(|| self.catalog.schema_name(oid), |schema| schema.1)
    }

    /// The enum, composite type, table or view that defines a type other than an array.
    pub(super) fn definer_of(&self, ty: Type) -> Option<&Object> {
        self.catalog.get(ty.enumeration_id().or(ty.composite_id())?)
    }

    /// The domain that has this oid in `pg_type`.
    pub(super) fn domain(&self, oid: Oid) -> Option<(&UserType, &catalog::Domain)> {
        self.catalog.domains(Some(oid)).next()
    }

    pub(super) fn indexes(&self) -> impl Iterator<Item = (&Table, &Index)> {
        let all =
            self.catalog.tables().flat_map(|table| table.indexes.iter().map(move |index| (&**table, index)));
        all.filter(|(_, index)| index.kind != IndexKind::RowId)
    }

    pub(super) fn relations(&self) -> impl Iterator<Item = Relation<'_>> {
        let ours = self.catalog.objects().filter_map(|object| self.as_relation(object));
        let indexes = self.indexes().map(|(table, index)| Relation::Index(table, index));
        ours.chain(indexes).chain(TABLES.iter().map(Relation::System))
    }

    fn as_relation<'a>(&self, object: &'a Object) -> Option<Relation<'a>> {
        match object {
            Object::Table(table) => Some(Relation::Table(table)),
            Object::View(view) => Some(Relation::View(view)),
            Object::Sequence(sequence) => Some(Relation::Sequence(sequence)),
            Object::Type(ty) if object.fields().is_some() => Some(Relation::Composite(ty)),
            _ => None,
        }
    }

    pub(super) fn relation(&self, oid: Oid) -> Option<Relation<'_>> {
        match self.catalog.get(oid) {
            Some(object) => self.as_relation(object),
            None => self.relations().find(|relation| relation.oid() == oid),
        }
    }

    /// Dropped ones too, each with its attribute number.
    pub(super) fn attributes<'a>(&self, relation: Relation<'a>) -> Vec<(i16, Cow<'a, Column>)> {
        let made_up = |&(name, ty): &(&str, Type)| Cow::<Column>::Owned(Column::new(name, ty, NO_MODIFIER));
        let stored = |columns: &'a [Column]| {
            columns.iter().filter(|column| column.state != ColumnState::RowId).map(Cow::Borrowed).collect()
        };
        let columns: Vec<_> = match relation {
            Relation::Table(table) => stored(&table.columns),
            Relation::View(view) => stored(&view.columns),
            Relation::Composite(ty) => stored(ty.parts()),
            Relation::System(table) => {
                table.columns.iter().filter(|it| it.0 != "tableoid").map(made_up).collect()
            }
            Relation::Sequence(_) => {
                [("last_value", Type::INT8), ("log_cnt", Type::INT8), ("is_called", Type::BOOL)]
                    .iter()
                    .map(|it| Cow::Owned(Column { not_null: true, ..made_up(it).into_owned() }))
                    .collect()
            }
            Relation::Index(table, index) => {
                let index = index.as_declared();
                let copy = |column: &Column| {
                    Cow::Owned(Column {
                        domain: column.domain,
                        ..Column::new(&column.name, column.ty, column.modifier)
                    })
                };
                let keys = index.keys.iter().map(|key| match &key.source {
                    KeySource::Column(place) => copy(&table.columns[*place]),
                    KeySource::Expression(text) => made_up(&(
                        &self.label_of(table, text),
                        self.type_of(table, text).unwrap_or(Type::TEXT),
                    )),
                });
                let mut columns: Vec<Cow<Column>> =
                    keys.chain(index.included.iter().map(|&place| copy(&table.columns[place]))).collect();
                for (column, key) in columns.iter_mut().zip(&index.keys) {
                    column.to_mut().collation = self.key_collation(table, key);
                }
                let names = distinct_labels(&columns.iter().map(|it| &it.name).collect::<Vec<_>>());
                columns.iter_mut().zip(names).for_each(|(column, name)| column.to_mut().name = name);
                columns
            }
        };
        (1..).zip(columns).collect()
    }

    /// `None` for the database's. An expression has that of its first column which has one.
    pub(super) fn key_collation(&self, table: &Table, key: &IndexKey) -> Option<types::Collation> {
        key.collation.or_else(|| match &key.source {
            KeySource::Column(place) => table.columns[*place].collation,
            KeySource::Expression(sql) => table
                .visible()
                .filter(|it| sql.names_column(it.0))
                .find_map(|it| it.1.collation)
                .filter(|_| self.type_of(table, sql).is_ok_and(Type::is_collatable)),
        })
    }

    pub(super) fn key_type(&self, table: &Table, source: &KeySource) -> Option<Type> {
        match source {
            KeySource::Column(place) => Some(table.columns[*place].ty),
            KeySource::Expression(sql) => self.type_of(table, sql).ok(),
        }
    }

    /// If a write can go to it or through it, whether each column takes one.
    pub(super) fn writable_columns(&self, relation: Relation) -> Option<Vec<bool>> {
        match relation {
            Relation::Table(table) if table.materialized.is_none() => {
                Some(vec![true; table.columns.len().max(1)])
            }
            Relation::View(view) => {
                planner::bind::Binder::new(self.context, &self.catalog).unrestricted().writable_columns(view)
            }
            _ => None,
        }
    }

    fn label_of(&self, table: &Table, expression: &catalog::Sql) -> String {
        let binder = planner::bind::Binder::new(self.context, &self.catalog).unrestricted();
        let parsed =
            parser::parse_expression(&binder.print(expression, planner::bind::Subject::Table(table)));
        parsed
            .as_ref()
            .ok()
            .map(|it| column_name(it).0)
            .filter(|name| *name != "?column?")
            .unwrap_or("expr")
            .into()
    }

    fn type_of(&self, table: &Table, expression: &catalog::Sql) -> types::Result<Type> {
        let mut binder =
            planner::bind::Binder::new(self.context, &self.catalog).unrestricted().over_table(table);
        Ok(binder.stored_expression("index expression", expression)?.ty)
    }

    /// Without those that are still being added. They may yet be taken away, so no dump or migration must count on them.
    pub(super) fn constraints(&self) -> impl Iterator<Item = Constraint<'_>> {
        self.catalog.tables().flat_map(|table| {
            let keys = table
                .indexes
                .iter()
                .filter(|index| index.is_constraint() && index.ready)
                .map(|it| (it.oid, &it.name, Rule::Key(it)));
            let checks = table
                .own_checks()
                .filter(|it| !it.is_tentative)
                .map(|it| (it.oid, &it.name, Rule::Check(it)));
            let foreign = table
                .foreign_keys
                .iter()
                .filter(|it| !it.is_tentative())
                .map(|it| (it.oid, &it.name, Rule::Foreign(it, self.catalog.table(it.parent))));
            let triggers = table
                .triggers
                .iter()
                .filter_map(|it| Some((it.oid, &it.name, Rule::Trigger(it.constraint?))));
            keys.chain(checks).chain(foreign).chain(triggers).map(move |(oid, name, rule)| Constraint {
                oid,
                name,
                table,
                rule,
            })
        })
    }

    /// Each type that is not an array, followed by its array.
    pub(super) fn types(&self) -> impl Iterator<Item = Type> {
        let defined = self.catalog.objects().filter_map(|object| match object {
            Object::Type(ty) => ty.domain().is_none().then(|| ty.ty()),
            _ => object.fields().map(|_| Type::composite(object.oid())),
        });
        let exists = |ty: &Type| ty.extension().is_none_or(|it| self.catalog.extension(it).is_some());
        let elements = Type::BUILTIN.iter().copied().filter(exists).chain(defined);
        elements.flat_map(|ty| [Some(ty), ty.array()]).flatten()
    }

    /// As [`Self::type_identity`], for any oid in `pg_type`.
    pub(super) fn type_identity_of(&self, oid: Oid) -> (Oid, String) {
        match (self.domain(oid), Type::from_oid(oid)) {
            (Some((ty, _)), _) => (ty.schema, ty.name.clone()),
            (_, Some(ty)) => self.type_identity(ty),
            _ => {
                (super::PG_CATALOG, super::names::listed_type(oid).map_or("", |it| it.text("typname")).into())
            }
        }
    }

    /// Its schema, and its name in `pg_type`.
    pub(super) fn type_identity(&self, ty: Type) -> (Oid, String) {
        let (prefix, element) = array_element(ty).map_or(("", ty), |element| ("_", element));
        match self.definer_of(element).map(Object::identity) {
            None if let Some((home, _)) = ty.extension().and_then(|it| self.catalog.extension(it)) => {
                (home.oid, format!("{prefix}{}", element.name()))
            }
            Some((_, schema, name)) => (schema, format!("{prefix}{name}")),
            None => (super::PG_CATALOG, format!("{prefix}{}", element.name())),
        }
    }
}

/// The catalog's vectors have elements, but are not their elements' arrays.
pub fn array_element(ty: Type) -> Option<Type> {
    ty.element().filter(|element| element.array() == Some(ty))
}

/// The names of an index's columns. One that comes again gets a number.
pub fn distinct_labels(labels: &[impl AsRef<str>]) -> Vec<String> {
    let mut distinct = Vec::new();
    for label in labels.iter().map(AsRef::as_ref) {
        let mut choices =
            [label.to_owned()].into_iter().chain((1..).map(|number| format!("{label}{number}")));
        let is_free = |choice: &String| !governor::paced(&distinct).any(|taken| taken == choice);
        distinct.push(choices.find(is_free).expect("some number is free"));
    }
    distinct
}

/// What stands for a key that is an expression, in the name that its index is given.
pub fn expression_label(expression: &ast::Node) -> &str {
    if let (name, true) = column_name(expression) { name } else { "expr" }
}
