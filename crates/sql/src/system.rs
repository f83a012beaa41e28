//! `pg_catalog` and `information_schema`: tables computed from the catalog, and the functions that
//! describe it. They have the columns of PostgreSQL 15.
//!
//! Invariant: a statement sees them as of its own catalog, so they always agree with what it can query.

mod definitions;
mod information_schema;
mod inquiries;
mod names;
mod outline;
mod pg_catalog;

use std::rc::Rc;
use std::sync::LazyLock;

use datum::{Fixed, Result, Type, Value};

pub use self::definitions::{keep_meaning, mentions};
pub use self::names::relation_oid;
use crate::catalog::{Catalog, Oid};
use crate::context::Context;
use crate::parse::Name;

const PG_CATALOG: Oid = 11;
const INFORMATION_SCHEMA: Oid = 13_000;
const SYSTEM_SCHEMAS: [(Oid, &str); 2] =
    [(PG_CATALOG, "pg_catalog"), (INFORMATION_SCHEMA, "information_schema")];

#[derive(Debug)]
pub struct SystemTable {
    oid: Oid,
    pub name: &'static str,
    pub columns: Vec<(&'static str, Type)>,
    defaults: Vec<Option<&'static str>>,
}

static TABLES: LazyLock<Vec<SystemTable>> = LazyLock::new(|| {
    let mut tables: Vec<SystemTable> = Vec::new();
    let lines = include_str!("system/tables.txt").lines().filter(|line| !line.starts_with('#'));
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

impl SystemTable {
    fn declare(&mut self, name: &'static str, rest: &'static str) {
        let (ty, default) = rest.split_once('=').map_or((rest, None), |(ty, default)| (ty, Some(default)));
        self.columns.push((name, Type::from_name(ty).expect("a system column has a built-in type")));
        self.defaults.push(default);
    }

    fn schema(&self) -> Oid {
        if self.name.starts_with("pg_") { PG_CATALOG } else { INFORMATION_SCHEMA }
    }

    /// The catalog's flags and numbers are never NULL, so those without a default are zero.
    fn blank_row(&self) -> Result<Vec<Value>> {
        let blank = |(&(name, ty), default): (&(&str, Type), &Option<&str>)| match default {
            Some(text) => datum::parse_text(ty, &text.replace('␣', " "), &Fixed::default()),
            None if name == "tableoid" => Ok(self.oid.into()),
            None if self.schema() == PG_CATALOG && matches!(ty.length(), 1..=4) && ty != Type::CHAR => {
                datum::parse_text(ty, "0", &Fixed::default())
            }
            None => Ok(Value::Null),
        };
        self.columns.iter().zip(&self.defaults).map(blank).collect()
    }

    pub fn rows(&self, context: &Context) -> Result<Vec<Vec<Value>>> {
        let mut rows = Rows { table: self, blank: self.blank_row()?, rows: Vec::new() };
        let fill = if self.schema() == PG_CATALOG { Sight::pg_catalog } else { Sight::information_schema };
        fill(&Sight::of(context), &mut rows);
        Ok(rows.rows)
    }
}

/// A system table being filled.
struct Rows<'a> {
    table: &'a SystemTable,
    blank: Vec<Value>,
    rows: Vec<Vec<Value>>,
}

impl Rows<'_> {
    fn start(&mut self) {
        self.rows.push(self.blank.clone());
    }

    fn set(&mut self, column: &str, value: Value) {
        let place = self.table.columns.iter().position(|known| known.0 == column);
        let place = place.unwrap_or_else(|| panic!("{} has no column {column}", self.table.name));
        self.rows.last_mut().expect("a row has been started")[place] = value;
    }
}

/// `row!(rows; a: 1, b: "x")` adds a row, and `row!(rows + c: 2)` sets more of its columns.
macro_rules! row {
    ($rows:ident; $($column:ident: $value:expr),* $(,)?) => {{
        $rows.start();
        row!($rows + $($column: $value),*);
    }};
    ($rows:ident + $($column:ident: $value:expr),* $(,)?) => {{
        $($rows.set(stringify!($column), $value.into());)*
    }};
}
use row;

/// The catalog as one session sees it.
pub struct Sight<'a> {
    context: &'a Context,
    catalog: Rc<Catalog>,
    path: Rc<[String]>,
}

impl Sight<'_> {
    pub fn of(context: &Context) -> Sight<'_> {
        Sight { context, catalog: context.catalog(), path: context.settings().search_path() }
    }
}
