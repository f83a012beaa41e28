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

/// The one system table that is not for everybody to read, since it has the verifiers of passwords.
pub const PG_AUTHID: Oid = 1260;

#[derive(Debug)]
pub struct SystemTable {
    pub oid: Oid,
    pub name: &'static str,
    pub columns: Vec<(&'static str, Type)>,
    defaults: Vec<Option<&'static str>>,
}

pub static TABLES: LazyLock<Vec<SystemTable>> = LazyLock::new(|| {
    let mut tables: Vec<SystemTable> = Vec::new();
    let lines = include_str!("tables.txt").lines().filter(|line| !line.starts_with('#'));
    let mut words = lines.flat_map(str::split_whitespace);
    while let Some(word) = words.next() {
        match (word.split_once(':'), tables.last_mut()) {
            (Some((name, rest)), Some(table)) => table.declare(name, rest),
            _ => {
                let oid = words.next().and_then(|oid| oid.parse().ok()).expect("a table has an oid");
                tables.push(SystemTable { oid, name: word, columns: Vec::new(), defaults: Vec::new() });
            }
        }
    }
    // In PostgreSQL every table has this column, hidden. pg_dump reads it.
    for table in tables.iter_mut().filter(|table| table.columns.contains(&("oid", Type::OID))) {
        table.declare("tableoid", "oid");
    }
    tables
});

pub fn find(name: Name, path: &[String]) -> Option<&'static SystemTable> {
    let schema = match name.schema {
        Some(schema) => schema,
        None if name.name.starts_with("pg_") => "pg_catalog",
        None => path.iter().find(|schema| *schema == "information_schema")?,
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
    let system = find(name, path).map(|table| table.oid);
    system.or_else(|| catalog.relation_oid(name, path)).ok_or_else(|| undefined_relation(name))
}

impl SystemTable {
    fn declare(&mut self, name: &'static str, rest: &'static str) {
        let (ty, default) = rest.split_once('=').map_or((rest, None), |(ty, default)| (ty, Some(default)));
        self.columns.push((name, Type::from_name(ty).expect("a system column has a built-in type")));
        self.defaults.push(default);
    }

    pub fn schema(&self) -> Oid {
        if self.name.starts_with("pg_") { PG_CATALOG } else { INFORMATION_SCHEMA }
    }

    /// The catalog's flags and numbers are never NULL, so those without a default are zero.
    pub fn blank_row(&self) -> Result<Vec<Value>> {
        let blank = |(&(name, ty), default): (&(&str, Type), &Option<&str>)| match default {
            Some(text) => types::parse_text(ty, &text.replace('␣', " "), &Fixed::default()),
            None if name == "tableoid" => Ok(self.oid.into()),
            None if self.schema() == PG_CATALOG && matches!(ty.length(), 1..=4) && ty != Type::CHAR => {
                types::parse_text(ty, "0", &Fixed::default())
            }
            None => Ok(Value::Null),
        };
        self.columns.iter().zip(&self.defaults).map(blank).collect()
    }
}
