//! Stored SQL: the text of a view or an expression, with what each name and literal in it meant to its author.
//!
//! Invariant: no name in the text is looked up again. Binding, printing and dependencies all go by its
//! [`Reference`]s, so a rename changes a name and nothing else.

use std::ops::Range;
use std::rc::Rc;

use protocol::codec::is_default;
use protocol::row::{Cell, from_cells};
use serde::{Deserialize, Serialize};
use types::{DateOrder, Extension, Field, Result, Type, Value};

use super::{Definition, KeySource, Object, Oid, Table, View, type_as_oid};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sql {
    /// Its names are those of the time when it was written, so it is not fit to be shown.
    pub text: Rc<str>,
    /// `None` in a *draft*, which the statement that wrote it resolves before it publishes it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub resolution: Option<Rc<Resolution>>,
    /// In the draft of a view: the names in its FROM that are not to be looked up, since their meaning is known.
    #[serde(skip)]
    pub known_sources: Vec<ViewSource>,
    /// It is a draft that has been made of SQL which was already stored.
    #[serde(skip)]
    pub is_redraft: bool,
    /// It is a draft that is to be read by these, whatever the cluster's are.
    #[serde(skip)]
    pub asked_rules: Option<super::Rules>,
}

/// What a name in a view's FROM meant when the view was made.
#[derive(Clone, Debug, PartialEq)]
pub struct ViewSource {
    pub written: String,
    pub oid: Oid,
    /// The name of each of its columns, by position.
    pub columns: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Resolution {
    /// In the order of the text. A function or a type that has none is built in, and a relation is a WITH query.
    #[serde(default, skip_serializing_if = "is_default")]
    pub references: Vec<Reference>,
    /// Present if it calls a routine.
    #[serde(default, skip_serializing_if = "is_default")]
    pub conditions: Option<Rc<Conditions>>,
    /// In a unique index whose author's settings are unknown: those of its first writer since, which stand in for them.
    #[serde(default, skip_serializing_if = "is_default")]
    pub first_writer: Option<Rc<AuthorSettings>>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub rules: super::Rules,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reference {
    /// The bytes of the text that say it.
    pub span: Range<usize>,
    pub meaning: Meaning,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Meaning {
    /// In an expression of a table or a domain: the column in this place.
    Column(usize),
    /// Likewise, the whole row, whichever columns it comes to have.
    Row,
    /// An item of a view's FROM, with its alias.
    Source(Source),
    Routine(Oid),
    /// A call that meant no user's function, although one could have its name.
    BuiltIn(String),
    /// A user's type or domain, or the row type of a relation.
    Type(Oid),
    /// A literal that could be read differently by another session, or after a rename. `cell` has its value.
    Literal {
        #[serde(rename = "type", with = "type_as_oid")]
        ty: Type,
        #[serde(with = "serde_bytes")]
        cell: Vec<u8>,
    },
    /// The name of a WITH query, which hides any relation that comes to have it.
    WithQuery(String),
    /// The primary key by which a view groups, and so may show the other columns of its table. Or the
    /// constraint that an upsert names.
    Key(Oid),
    /// A `*` that could not be spread out, or the aliases of a join's columns. Both go by position.
    Positions,
    /// The field in this place of a table's or a view's row type, and the name that it had.
    Field {
        #[serde(rename = "relation")]
        of: Oid,
        #[serde(rename = "position")]
        place: usize,
        name: String,
    },
    /// The places of the fields that such a type had, for the literals and the rows that are given that type.
    Shape {
        #[serde(rename = "relation")]
        of: Oid,
        #[serde(rename = "positions")]
        places: Vec<usize>,
    },
    /// The start of a `ROW(…)` that is given such a type.
    RowOf(Oid),
    /// Calls in FROM of which some give rows of such a type. It is noted where they start, and for their alias.
    Results(Results),
    /// The catalog's access lists are `aclitem[]` throughout the text. Without this they are `text[]`.
    AccessItems,
    /// Something that the extension of this name brings, other than a function whose name tells so.
    OfExtension(String, ExtensionPart),
    /// In a routine's body: the column in this place of a write's target, where no alias can give it its old name.
    TargetColumn {
        #[serde(rename = "relation")]
        of: Oid,
        #[serde(rename = "position")]
        place: usize,
        /// What the statement calls the row. Empty where the column is assigned to or listed.
        row: String,
    },
    /// Likewise, the input parameter in this place. If it `is_qualified`, the routine's name comes first.
    Parameter {
        #[serde(rename = "position")]
        place: usize,
        is_qualified: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ExtensionPart {
    /// A type or a function.
    Named(String),
    Operator(String),
    /// The `IN` or `NOT IN` before a list, with the operator that it applies.
    List(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Results {
    /// What the rest of the query calls them.
    pub name: String,
    /// For each call, and for WITH ORDINALITY: the relation whose rows it gives, if any, and what the query calls the
    /// column in each place.
    pub calls: Vec<(Option<Oid>, Vec<String>)>,
}

/// A table, a view or a sequence, as a view sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub oid: Oid,
    /// What the rest of the query calls it.
    pub name: String,
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_alias: bool,
    /// What the query calls the column in each place. Later columns show only in a whole row.
    #[serde(default, skip_serializing_if = "is_default")]
    pub columns: Vec<String>,
    /// The places of the columns that the query names.
    #[serde(default, skip_serializing_if = "is_default")]
    pub used: Vec<usize>,
    /// A routine's body writes to it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_target: bool,
}

/// The author's settings. A table's expressions are bound once for all sessions, so the bodies of the functions that
/// they call are read under these, and the entries of an index are computed under them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    #[serde(default, skip_serializing_if = "is_default")]
    pub search_path: Vec<Oid>,
    /// `None` if the SQL was stored without them. An index then holds entries that each writer has
    /// computed under its own, so it must go on that way.
    #[serde(default, skip_serializing_if = "is_default")]
    pub settings: Option<AuthorSettings>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AuthorSettings {
    pub time_zone: String,
    #[serde(with = "StoredDateOrder")]
    pub date_order: DateOrder,
    /// In microseconds since 1970.
    #[serde(rename = "time_micros")]
    pub time: i64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "DateOrder")]
#[expect(clippy::enum_variant_names, reason = "they are those of `DateOrder`")]
enum StoredDateOrder {
    MonthFirst,
    DayFirst,
    YearFirst,
}

/// The part of an object that has some SQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    /// The default or the generation expression in this place among columns or parameters.
    Default(usize),
    Check(Oid),
    Index(Oid),
    Trigger(Oid),
    Policy(Oid),
    PartitionKey,
    Query,
    Body,
}

impl Sql {
    pub fn draft(text: &str) -> Sql {
        Sql {
            text: text.into(),
            resolution: None,
            known_sources: Vec::new(),
            is_redraft: false,
            asked_rules: None,
        }
    }

    pub fn redraft(text: &str) -> Sql {
        Sql { is_redraft: true, ..Sql::draft(text) }
    }

    /// An expression of our own making: `before`, which may open a call, a name that has this meaning, and `after`.
    pub fn around(before: &str, meaning: Meaning, after: &str) -> Sql {
        let name = if let Meaning::Literal { .. } = meaning { "''" } else { "value" };
        let call = before
            .strip_suffix('(')
            .map(|it| Reference { span: 0..it.len(), meaning: Meaning::BuiltIn(it.into()) });
        let own = Reference { span: before.len()..before.len() + name.len(), meaning };
        let references = call.into_iter().chain([own]).collect();
        let resolution = Some(Rc::new(Resolution { references, ..Resolution::default() }));
        Sql { resolution, ..Sql::draft(&[before, name, after].concat()) }
    }

    pub fn is_draft(&self) -> bool {
        self.resolution.is_none()
    }

    /// `None` for a draft that leaves them to the cluster.
    pub fn rules(&self) -> Option<super::Rules> {
        self.resolution.as_ref().map(|resolution| resolution.rules).or(self.asked_rules)
    }

    pub fn has_older_rules(&self) -> bool {
        self.resolution.as_ref().is_some_and(|resolution| resolution.rules != super::Rules::NEWEST)
    }

    pub fn references(&self) -> &[Reference] {
        self.resolution.as_ref().map_or(&[], |resolution| &resolution.references)
    }

    pub fn meanings(&self) -> impl Iterator<Item = &Meaning> {
        self.references().iter().map(|reference| &reference.meaning)
    }

    pub fn conditions(&self) -> Option<&Rc<Conditions>> {
        self.resolution.as_ref()?.conditions.as_ref()
    }

    pub fn names_column(&self, place: usize) -> bool {
        self.meanings().any(|meaning| *meaning == Meaning::Column(place))
    }

    /// Whether it names this column of a relation in its FROM.
    pub fn selects_column(&self, relation: Oid, place: usize) -> bool {
        self.sources().any(|source| source.oid == relation && source.used.contains(&place))
    }

    pub fn sources(&self) -> impl Iterator<Item = &Source> {
        self.meanings().filter_map(|it| if let Meaning::Source(it) = it { Some(it) } else { None })
    }

    pub fn names_row(&self) -> bool {
        self.meanings().any(|meaning| *meaning == Meaning::Row)
    }

    pub fn names_field(&self, relation: Oid, wanted: usize) -> bool {
        self.meanings()
            .any(|it| matches!(it, &Meaning::Field { of, place, .. } if (of, place) == (relation, wanted)))
    }

    pub fn routines(&self) -> impl Iterator<Item = Oid> {
        self.meanings().filter_map(|it| if let Meaning::Routine(oid) = it { Some(*oid) } else { None })
    }

    pub fn extensions(&self) -> impl Iterator<Item = &str> {
        self.meanings().filter_map(|meaning| match meaning {
            Meaning::BuiltIn(name) => Some(Extension::providing(name)?.name),
            Meaning::OfExtension(extension, _) => Some(extension.as_str()),
            _ => None,
        })
    }

    /// The objects and indexes that it depends on. Some may be there twice.
    pub fn foundations(&self) -> Vec<Oid> {
        let mut oids = Vec::new();
        for meaning in governor::paced(self.meanings()) {
            match meaning {
                Meaning::Source(Source { oid, .. })
                | Meaning::Routine(oid)
                | Meaning::Type(oid)
                | Meaning::Field { of: oid, .. }
                | Meaning::Shape { of: oid, .. }
                | Meaning::Key(oid) => oids.push(*oid),
                Meaning::Literal { .. } | Meaning::Results(_) => {
                    meaning.clone().each_oid(&mut |oid| oids.push(*oid))
                }
                _ => {}
            }
        }
        oids
    }

    /// For a copy in another database.
    pub fn renumber(&mut self, change: &mut dyn FnMut(&mut Oid)) {
        let Some(resolution) = self.resolution.as_mut().map(Rc::make_mut) else { return };
        resolution.references.iter_mut().for_each(|reference| reference.meaning.each_oid(change));
        let paths = resolution.conditions.iter_mut().flat_map(|it| &mut Rc::make_mut(it).search_path);
        paths.for_each(change);
    }

    /// Only for SQL that nothing stored rests on yet.
    pub fn read_by(&mut self, rules: super::Rules) {
        self.resolution
            .iter_mut()
            .filter(|it| it.rules != rules)
            .for_each(|it| Rc::make_mut(it).rules = rules);
    }

    /// A copy for a table that has the columns in other places.
    pub fn moved(&self, new_place: impl Fn(usize) -> usize) -> Sql {
        let mut moved = self.clone();
        for reference in moved.resolution.iter_mut().flat_map(|it| &mut Rc::make_mut(it).references) {
            if let Meaning::Column(place) = &mut reference.meaning {
                *place = new_place(*place);
            }
        }
        moved
    }
}

impl Meaning {
    pub fn literal(value: &Value, ty: Type) -> Meaning {
        Meaning::Literal { ty, cell: from_cells([value.to_cell(&mut Vec::new())]).to_vec() }
    }

    fn each_oid(&mut self, visit: &mut dyn FnMut(&mut Oid)) {
        match self {
            Meaning::Source(Source { oid, .. })
            | Meaning::Routine(oid)
            | Meaning::Type(oid)
            | Meaning::Field { of: oid, .. }
            | Meaning::Shape { of: oid, .. }
            | Meaning::RowOf(oid)
            | Meaning::Key(oid) => visit(oid),
            Meaning::Results(results) => {
                results.calls.iter_mut().flat_map(|call| &mut call.0).for_each(visit)
            }
            Meaning::Literal { ty, cell } => {
                if let Ok(value) = literal_value(*ty, cell) {
                    *self = Meaning::literal(&visit_value(&value, *ty, visit), visit_type(*ty, visit));
                }
            }
            _ => {}
        }
    }
}

/// The value of a [`Meaning::Literal`].
pub fn literal_value(ty: Type, mut cell: &[u8]) -> Result<Value> {
    Value::from_cell(Cell::take(&mut cell).map_err(|_| crate::corrupt("a literal cannot be read"))?, ty)
}

fn visit_type(ty: Type, visit: &mut dyn FnMut(&mut Oid)) -> Type {
    let Some(mut id) = ty.user_id() else { return ty };
    visit(&mut id);
    let element = if ty.element_or_self().is_record() { Type::composite(id) } else { Type::enumeration(id) };
    element.array().filter(|_| ty.element().is_some()).unwrap_or(element)
}

fn visit_value(value: &Value, ty: Type, visit: &mut dyn FnMut(&mut Oid)) -> Value {
    match value {
        Value::Array(items) => Value::Array(items.iter().map(|it| visit_value(it, ty, visit)).collect()),
        Value::Record(fields) => {
            let field = |Field { name, ty, value }: &Field| Field {
                name: name.clone(),
                value: visit_value(value, *ty, visit),
                ty: visit_type(*ty, visit),
            };
            Value::Record(fields.iter().map(field).collect())
        }
        Value::Int(oid) if ty.element_or_self().is_object_name() => {
            let mut oid = *oid as Oid;
            match Type::from_oid(oid).filter(|_| ty.element_or_self() == Type::REGTYPE) {
                Some(named) => oid = visit_type(named, visit).oid(),
                None => visit(&mut oid),
            }
            oid.into()
        }
        other => other.clone(),
    }
}

impl View {
    pub fn sources(&self) -> impl Iterator<Item = &Source> {
        self.query.sources()
    }
}

impl KeySource {
    pub fn sql(&self) -> Option<&Sql> {
        if let KeySource::Expression(sql) = self { Some(sql) } else { None }
    }

    fn sql_mut(&mut self) -> Option<&mut Sql> {
        if let KeySource::Expression(sql) = self { Some(sql) } else { None }
    }
}

impl super::Index {
    /// The expressions among its keys, and its predicate.
    pub fn sql(&self) -> impl Iterator<Item = &Sql> {
        self.keys.iter().filter_map(|key| key.source.sql()).chain(&self.predicate)
    }

    fn sql_mut(&mut self) -> impl Iterator<Item = &mut Sql> {
        self.keys.iter_mut().filter_map(|key| key.source.sql_mut()).chain(&mut self.predicate)
    }

    /// See [`Sql::read_by`].
    pub fn read_by(&mut self, rules: super::Rules) {
        self.sql_mut().for_each(|sql| sql.read_by(rules));
    }

    /// See [`Resolution::first_writer`].
    pub fn first_writer(&self) -> Option<&AuthorSettings> {
        self.sql().find_map(|sql| sql.resolution.as_ref()?.first_writer.as_deref())
    }

    pub fn note_first_writer(&mut self, settings: &AuthorSettings) {
        for resolution in self.sql_mut().flat_map(|sql| &mut sql.resolution) {
            Rc::make_mut(resolution).first_writer = Some(Rc::new(settings.clone()));
        }
    }
}

impl Table {
    /// All of its expressions, and a materialized view's query.
    pub fn sql(&self) -> impl Iterator<Item = (Holder, &Sql)> {
        let columns = self.columns.iter().enumerate();
        let defaults = columns.filter_map(|(place, it)| Some((Holder::Default(place), it.default.as_ref()?)));
        let checks = self.checks.iter().map(|check| (Holder::Check(check.oid), &check.expression));
        let indexes = self.indexes.iter().flat_map(|it| it.sql().map(|sql| (Holder::Index(it.oid), sql)));
        let triggers =
            self.triggers.iter().filter_map(|it| Some((Holder::Trigger(it.oid), it.condition.as_ref()?)));
        let keys = self.partitioning.iter().flat_map(|it| &it.keys);
        let keys = keys.filter_map(|key| Some((Holder::PartitionKey, key.sql()?)));
        let policies = self.row_security.policies.iter();
        let policies = policies.flat_map(|it| it.sql().map(|sql| (Holder::Policy(it.oid), sql)));
        defaults
            .chain(checks)
            .chain(indexes)
            .chain(triggers)
            .chain(policies)
            .chain(keys)
            .chain(self.materialized.iter().map(|it| (Holder::Query, &it.query)))
    }

    /// As [`Self::sql`].
    pub fn sql_mut(&mut self) -> Vec<&mut Sql> {
        let mut all: Vec<_> = self.columns.iter_mut().flat_map(|column| &mut column.default).collect();
        all.extend(self.checks.iter_mut().map(|check| &mut check.expression));
        all.extend(self.indexes.iter_mut().flat_map(super::Index::sql_mut));
        all.extend(self.triggers.iter_mut().flat_map(|trigger| &mut trigger.condition));
        all.extend(
            self.row_security.policies.iter_mut().flat_map(|it| it.using.iter_mut().chain(&mut it.check)),
        );
        all.extend(self.partitioning.iter_mut().flat_map(|it| &mut it.keys).filter_map(KeySource::sql_mut));
        all.extend(self.materialized.iter_mut().map(|it| &mut it.query));
        all
    }
}

impl Object {
    /// All the SQL that it holds, but for a routine's body that is a string.
    pub fn sql(&self) -> Vec<(Holder, &Sql)> {
        match self {
            Object::Table(table) => table.sql().collect(),
            Object::View(view) => vec![(Holder::Query, &view.query)],
            Object::Type(ty) if let Some(domain) = ty.domain() => {
                let checks = domain.checks.iter().map(|check| (Holder::Check(check.oid), &check.expression));
                domain.base.default.iter().map(|sql| (Holder::Default(0), sql)).chain(checks).collect()
            }
            Object::Routine(routine) => {
                let parameters = routine.parameters.iter().enumerate();
                parameters
                    .filter_map(|(place, it)| Some((Holder::Default(place), it.default.as_ref()?)))
                    .chain(routine.stored_statements().map(|sql| (Holder::Body, sql)))
                    .collect()
            }
            _ => Vec::new(),
        }
    }

    /// As [`Self::sql`].
    pub fn sql_mut(&mut self) -> Vec<&mut Sql> {
        match self {
            Object::Table(table) => Rc::make_mut(table).sql_mut(),
            Object::View(view) => vec![&mut Rc::make_mut(view).query],
            Object::Type(ty) => match &mut Rc::make_mut(ty).definition {
                Definition::Domain(domain) => {
                    let checks = domain.checks.iter_mut().map(|check| &mut check.expression);
                    domain.base.default.iter_mut().chain(checks).collect()
                }
                _ => Vec::new(),
            },
            Object::Routine(routine) => {
                let super::Routine { parameters, standard_body, .. } = Rc::make_mut(routine);
                let defaults = parameters.iter_mut().flat_map(|it| &mut it.default);
                defaults.chain(standard_body.iter_mut().map(|body| &mut body.statements)).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The objects and indexes that its SQL depends on.
    pub fn named_in_sql(&self) -> Vec<Oid> {
        self.sql().into_iter().flat_map(|(_, sql)| sql.foundations()).collect()
    }
}
