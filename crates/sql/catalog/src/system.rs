//! The names and columns of the tables in `pg_catalog` and `information_schema`, as in PostgreSQL 15.
//! Their rows depend on the session, so the executor computes those.

use std::sync::LazyLock;

use parser::{Name, split_identifiers};
use types::{Fixed, Result, Type, Value};

use super::{Catalog, Oid, undefined_relation};

pub const PG_CATALOG: Oid = 11;
pub const INFORMATION_SCHEMA: Oid = 13_000;
pub const SYSTEM_SCHEMAS: [(Oid, &str); 2] =
    [(PG_CATALOG, "pg_catalog"), (INFORMATION_SCHEMA, "information_schema")];

/// Only a superuser may read these, since they have the verifiers of passwords.
pub const SECRET_TABLES: [(Oid, &str); 2] = [(1260, "table pg_authid"), (12_005, "view pg_shadow")];

#[derive(Debug)]
pub struct SystemTable {
    pub oid: Oid,
    pub name: &'static str,
    pub columns: Vec<(&'static str, Type)>,
    /// In step with the columns.
    fallbacks: Vec<Fallback>,
    /// It is about a kind of object that cannot exist here.
    pub is_always_empty: bool,
}

/// What a column holds in a row that gives it no value.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fallback {
    /// Every row must give one.
    None,
    Value(&'static str),
    /// That is the true answer.
    Null,
    /// It is NULL in `*`, and refused by name.
    Unknown,
}

pub static TABLES: LazyLock<Vec<SystemTable>> = LazyLock::new(|| {
    let mut tables: Vec<SystemTable> = Vec::new();
    let lines = include_str!("tables.txt").lines().filter(|line| !line.starts_with('#'));
    let mut words = lines.flat_map(str::split_whitespace);
    while let Some(word) = words.next() {
        match (word.split_once(':'), tables.last_mut()) {
            (Some((name, rest)), Some(table)) => table.declare(name, rest),
            (None, Some(table)) if word == "empty" => table.is_always_empty = true,
            _ => {
                let oid = words.next().and_then(|oid| oid.parse().ok()).expect("a table has an oid");
                tables.push(SystemTable {
                    oid,
                    name: word,
                    columns: Vec::new(),
                    fallbacks: Vec::new(),
                    is_always_empty: false,
                });
            }
        }
    }
    // In PostgreSQL every table has this column, hidden. pg_dump reads it.
    for table in tables.iter_mut().filter(|table| table.columns.contains(&("oid", Type::OID))) {
        table.declare("tableoid", "oid");
    }
    tables
});

pub fn find(catalog: &Catalog, name: Name, path: &[String]) -> Option<&'static SystemTable> {
    let schema = match name.schema {
        Some(schema) => schema,
        None if name.name.starts_with("pg_") => "pg_catalog",
        None => {
            let earlier = &path[..path.iter().position(|schema| schema == "information_schema")?];
            catalog.relation_oid(name, earlier).is_none().then_some("information_schema")?
        }
    };
    let (schema, _) = SYSTEM_SCHEMAS.iter().find(|system| system.1 == schema)?;
    TABLES.iter().find(|table| table.name == name.name && table.schema() == *schema)
}

/// What a value of `regclass` that is written as `text` refers to.
pub fn relation_oid(catalog: &Catalog, path: &[String], text: &str) -> Result<Oid> {
    if let Ok(oid) = text.parse() {
        return Ok(oid);
    }
    if parser::runs_on_after_quotes(text) {
        return Err(types::Error::new(types::code::INVALID_NAME, "invalid name syntax"));
    }
    let parts = split_identifiers(text, '.');
    let name = Name::from_parts(&parts.iter().map(String::as_str).collect::<Vec<_>>())?;
    let system = find(catalog, name, path).map(|table| table.oid);
    system.or_else(|| catalog.relation_oid(name, path)).ok_or_else(|| undefined_relation(name))
}

impl SystemTable {
    fn declare(&mut self, name: &'static str, rest: &'static str) {
        let (ty, fallback) = match rest.split_once('=') {
            Some((ty, value)) => (ty, Fallback::Value(value)),
            None if let Some(ty) = rest.strip_suffix('?') => (ty, Fallback::Null),
            None if let Some(ty) = rest.strip_suffix('!') => (ty, Fallback::Unknown),
            None => (rest, Fallback::None),
        };
        self.columns.push((name, Type::from_name(ty).expect("a system column has a built-in type")));
        self.fallbacks.push(fallback);
    }

    /// Whether we cannot tell what the column in this place holds.
    pub fn is_unknown(&self, place: usize) -> bool {
        self.fallbacks[place] == Fallback::Unknown
    }

    /// Whether it costs little to make only the rows that have some value in the column in this place.
    pub fn is_sought_by(&self, place: usize) -> bool {
        matches!(
            (self.name, self.columns[place].0),
            ("pg_class", "oid" | "relname")
                | ("pg_attribute", "attrelid")
                | ("pg_attrdef", "adrelid")
                | ("pg_index", "indrelid" | "indexrelid")
                | ("pg_constraint", "oid" | "conname" | "conrelid")
                | ("pg_trigger", "tgrelid")
                | ("pg_type", "oid")
                | ("pg_tables" | "pg_indexes", "tablename")
                | ("tables" | "views" | "columns", "table_name")
                | ("table_constraints" | "key_column_usage" | "constraint_column_usage", "table_name")
        )
    }

    pub fn schema(&self) -> Oid {
        if self.name.starts_with("pg_") { PG_CATALOG } else { INFORMATION_SCHEMA }
    }

    /// `None` for each column to which a row must give a value.
    pub fn blank_row(&self) -> Result<Vec<Option<Value>>> {
        let blank = |(&(name, ty), fallback): (&(&str, Type), &Fallback)| match fallback {
            Fallback::Value(text) => {
                types::parse_text(ty, &text.replace('␣', " "), &Fixed::default()).map(Some)
            }
            Fallback::Null | Fallback::Unknown => Ok(Some(Value::Null)),
            Fallback::None => Ok((name == "tableoid").then(|| self.oid.into())),
        };
        self.columns.iter().zip(&self.fallbacks).map(blank).collect()
    }
}
