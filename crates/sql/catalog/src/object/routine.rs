//! Functions and procedures, which SQL calls *routines*, and the triggers that call them.

use std::rc::Rc;

use parser::Name;
use protocol::codec::is_default;
use serde::{Deserialize, Serialize};
use types::{Type, Volatility};

use super::{Defaults, Object, Oid, Sql, type_as_oid};
use crate::Catalog;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Routine {
    /// Zero for the body of a `DO` statement.
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    /// The name that it takes up in its schema. See [`Self::signature_of`].
    pub signature: String,
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_procedure: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub parameters: Vec<Parameter>,
    #[serde(with = "type_as_oid")]
    pub result: Type,
    /// The table or view whose rows it returns. `result` is then `record`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub row_of: Option<Oid>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub returns_set: bool,
    pub language: Language,
    /// As in PostgreSQL, the names in it are looked up when it runs, so it depends on nothing that they name.
    /// Empty if there is a `standard_body`.
    pub body: String,
    #[serde(with = "StoredVolatility")]
    pub volatility: Volatility,
    /// Any NULL argument gives NULL, or no rows.
    #[serde(default, skip_serializing_if = "is_default")]
    pub strict: bool,
    /// It runs with its owner's rights.
    #[serde(default, skip_serializing_if = "is_default")]
    pub security_definer: bool,
    /// Those that are in force while it runs.
    #[serde(default, skip_serializing_if = "is_default")]
    pub settings: Defaults,
    #[serde(default, skip_serializing_if = "is_default")]
    pub hints: PlannerHints,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comment: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub result_domain: Option<Oid>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub standard_body: Option<StandardBody>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub rules: super::Rules,
}

/// A body that was written as `BEGIN ATOMIC` or `RETURN`. Like a view, it is bound when it is made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandardBody {
    /// With `; ` between them.
    pub statements: Sql,
    /// It was a `RETURN`, for which a `SELECT` stands.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_expression: bool,
}

/// What only PostgreSQL's planner would use. It is kept for dumps.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlannerHints {
    #[serde(default, skip_serializing_if = "is_default")]
    pub cost: Option<f64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub rows: Option<f64>,
    /// `safe` or `restricted`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub parallel: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub leakproof: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Volatility")]
pub(crate) enum StoredVolatility {
    Immutable,
    Stable,
    Volatile,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Language {
    Sql,
    PlPgSql,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    /// Empty if it has none.
    pub name: String,
    #[serde(rename = "type", with = "type_as_oid")]
    pub ty: Type,
    pub mode: Mode,
    #[serde(default, skip_serializing_if = "is_default")]
    pub default: Option<Sql>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub domain: Option<Oid>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_variadic: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    In,
    Out,
    InOut,
    /// A column of `RETURNS TABLE`.
    Table,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trigger {
    pub oid: Oid,
    pub name: String,
    pub function: Oid,
    #[serde(default, skip_serializing_if = "is_default")]
    pub arguments: Vec<String>,
    pub timing: Timing,
    #[serde(default, skip_serializing_if = "is_default")]
    pub for_each_row: bool,
    pub events: Vec<Event>,
    /// From `UPDATE OF`. Empty if any update fires it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub columns: Vec<usize>,
    /// From `WHEN`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub condition: Option<Sql>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub enabled: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comment: Option<String>,
    /// Present if it is a constraint trigger.
    #[serde(default, skip_serializing_if = "is_default")]
    pub constraint: Option<super::Deferral>,
    /// What `REFERENCING` calls the old rows, and the new ones.
    #[serde(default, skip_serializing_if = "is_default")]
    pub transition_tables: [Option<String>; 2],
    /// For the arguments of the built-in function.
    #[serde(default, skip_serializing_if = "is_default")]
    pub rules: super::Rules,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Timing {
    Before,
    After,
}

/// The discriminant is the bit in `pg_trigger.tgtype`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    Insert = 4,
    Delete = 8,
    Update = 16,
    Truncate = 32,
}

impl Routine {
    /// A volatile function without parameters that returns nothing.
    pub fn new(name: &str, language: Language, body: String) -> Routine {
        Routine {
            oid: 0,
            schema: 0,
            name: name.into(),
            signature: String::new(),
            is_procedure: false,
            result_domain: None,
            standard_body: None,
            parameters: Vec::new(),
            result: Type::VOID,
            row_of: None,
            returns_set: false,
            language,
            body,
            rules: super::Rules::NEWEST,
            volatility: Volatility::Volatile,
            strict: false,
            security_definer: false,
            settings: Defaults::new(),
            hints: PlannerHints::default(),
            comment: None,
        }
    }

    pub fn stored_statements(&self) -> Option<&Sql> {
        self.standard_body.as_ref().map(|body| &body.statements)
    }

    /// Before cluster version 9, a standard body was stored as if it were in quotes.
    pub fn may_have_lost_its_standard_body(&self) -> bool {
        self.language == Language::Sql
            && self.rules == crate::Rules::OfVersion8
            && self.standard_body.is_none()
    }

    /// The text to parse, for either kind of body.
    pub fn source(&self) -> &str {
        self.stored_statements().map_or(&self.body, |sql| &sql.text)
    }

    /// Such as `refund(20,25)`. Routines may share a name with a table, and with one another if their inputs differ.
    pub fn signature_of(name: &str, inputs: impl Iterator<Item = Type>) -> String {
        format!("{name}({})", inputs.map(|ty| ty.oid().to_string()).collect::<Vec<_>>().join(","))
    }

    pub fn inputs(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|parameter| parameter.is_input())
    }

    pub fn outputs(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|parameter| parameter.mode != Mode::In)
    }

    /// The table, view or composite type whose rows it returns, whether it says so itself or by its only output.
    pub fn row_type(&self) -> Option<Oid> {
        self.row_of.or(self.result.composite_id())
    }

    /// Those that a call gives arguments for. A procedure's outputs take one too, which is ignored.
    pub fn passed(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|parameter| parameter.is_input() || self.is_procedure)
    }

    pub fn is_volatile(&self) -> bool {
        self.volatility == Volatility::Volatile
    }

    pub fn kind(&self) -> &'static str {
        if self.is_procedure { "procedure" } else { "function" }
    }

    /// The types, and the tables, that its parameters and result are made of.
    pub fn foundations(&self) -> impl Iterator<Item = Oid> {
        let types = self.parameters.iter().map(|parameter| parameter.ty).chain([self.result]);
        let domains =
            self.parameters.iter().filter_map(|parameter| parameter.domain).chain(self.result_domain);
        types.filter_map(Type::user_id).chain(self.row_of).chain(domains)
    }
}

impl Parameter {
    pub fn is_input(&self) -> bool {
        matches!(self.mode, Mode::In | Mode::InOut)
    }
}

impl Language {
    pub fn name(self) -> &'static str {
        match self {
            Language::Sql => "sql",
            Language::PlPgSql => "plpgsql",
        }
    }
}

impl Event {
    pub const ALL: [Event; 4] = [Event::Insert, Event::Delete, Event::Update, Event::Truncate];

    pub fn word(self) -> &'static str {
        match self {
            Event::Insert => "INSERT",
            Event::Delete => "DELETE",
            Event::Truncate => "TRUNCATE",
            Event::Update => "UPDATE",
        }
    }
}

impl Timing {
    pub fn word(self) -> &'static str {
        if self == Timing::Before { "BEFORE" } else { "AFTER" }
    }
}

impl Trigger {
    /// The oid of `tsvector_update_trigger`, the one built-in function that a trigger may have.
    pub const UPDATES_VECTOR: Oid = 3752;
    pub fn has_transition_tables(&self) -> bool {
        self.transition_tables.iter().any(Option::is_some)
    }
    /// In `UPDATE OF` or in `WHEN`.
    pub fn names_column(&self, place: usize) -> bool {
        self.columns.contains(&place) || self.condition.iter().any(|sql| sql.names_column(place))
    }
    /// Whether a statement of this kind fires it. `assigned` has the places of the columns that an update sets.
    pub fn fires_on(&self, event: Event, assigned: &[usize]) -> bool {
        let minds_columns = event == Event::Update && !self.columns.is_empty();
        self.enabled
            && self.events.contains(&event)
            && (!minds_columns || self.columns.iter().any(|place| assigned.contains(place)))
    }
}

impl Catalog {
    pub fn routines(&self) -> impl Iterator<Item = &Rc<Routine>> {
        self.objects().filter_map(|object| if let Object::Routine(it) = object { Some(it) } else { None })
    }

    pub fn routine(&self, oid: Oid) -> Option<&Rc<Routine>> {
        if let Object::Routine(routine) = self.get(oid)? { Some(routine) } else { None }
    }

    /// The routines that a name may mean. One hides those with the same inputs that are later in the `path`.
    pub fn overloads(&self, name: Name, path: &[String]) -> Vec<&Rc<Routine>> {
        let mut found: Vec<&Rc<Routine>> = Vec::new();
        // A temporary routine must be called by its full name, so that it cannot stand in for another.
        let is_searched = |schema: &&str| name.schema.is_none() && *schema != crate::TEMPORARY_SCHEMA;
        let path = path.iter().map(String::as_str).filter(is_searched);
        let schemas = name.schema.into_iter().filter(|_| self.is_home_of(name)).chain(path);
        for schema in schemas.filter_map(|schema| self.reachable_schema(schema)) {
            self.note(|| crate::Lookup::Name(schema, name.name.into()));
            let Some(names) = self.names.get(&schema) else { continue };
            let signatures = names.range(format!("{}(", name.name)..format!("{})", name.name));
            for routine in signatures.filter_map(|(_, &oid)| self.routine(oid)) {
                if routine.name == name.name && found.iter().all(|known| known.signature != routine.signature)
                {
                    found.push(routine);
                }
            }
        }
        found
    }
}
