//! `pg_catalog` and `information_schema`: tables and functions computed from the catalog.

use datum::{Error, Result, Type, Value, code, quote_identifier};

use crate::catalog::{Catalog, Object, undefined_relation};
use crate::context::Context;
use crate::parse::{Name, split_identifiers};

#[derive(Debug)]
pub struct SystemTable {
    pub schema: &'static str,
    pub name: &'static str,
    pub columns: &'static [(&'static str, Type)],
    pub rows: fn(&Context) -> Result<Vec<Vec<Value>>>,
}

static TABLES: &[SystemTable] = &[SystemTable {
    schema: "pg_catalog",
    name: "pg_settings",
    columns: &[("name", Type::TEXT), ("setting", Type::TEXT)],
    rows: |context| {
        Ok(context.settings().all().map(|(name, value)| vec![name.into(), value.into()]).collect())
    },
}];

pub fn find(name: Name, path: &[String]) -> Option<&'static SystemTable> {
    let is_searched = |schema: &str| {
        name.schema
            .map_or(schema == "pg_catalog" || path.iter().any(|part| part == schema), |given| given == schema)
    };
    TABLES.iter().find(|table| table.name == name.name && is_searched(table.schema))
}

/// Reads a `regclass`.
pub fn relation_oid(catalog: &Catalog, path: &[String], text: &str) -> Result<u32> {
    if let Ok(oid) = text.parse() {
        return Ok(oid);
    }
    let parts = split_identifiers(text, '.');
    let name = Name::from_parts(&parts.iter().map(String::as_str).collect::<Vec<_>>())?;
    catalog.relation_oid(name, path).ok_or_else(|| undefined_relation(name))
}

pub fn object_oid(context: &Context, ty: Type, name: &str) -> Result<u32> {
    match ty {
        Type::REGCLASS => relation_oid(&context.catalog(), &context.settings().search_path(), name),
        _ => Err(Error::unsupported(format_args!("{ty} input"))),
    }
}

pub fn object_name(context: &Context, ty: Type, oid: u32) -> Option<String> {
    match ty {
        Type::REGCLASS => context.catalog().get(oid).map(|object| quote_identifier(object.identity().2)),
        _ => None,
    }
}

pub fn inquire(context: &Context, function: &str, arguments: &[Value]) -> Result<Value> {
    let schemas = || {
        let (catalog, path) = (context.catalog(), context.settings().search_path());
        path.iter()
            .filter(|name| matches!(catalog.named(0, name), Some(Object::Schema(_))))
            .cloned()
            .collect::<Vec<_>>()
    };
    Ok(match (function, arguments) {
        ("version", _) => format!("PostgreSQL {}", context.show("server_version")?).into(),
        ("current_database", _) => context.database.as_str().into(),
        ("current_user" | "session_user", _) => context.user.as_str().into(),
        ("current_schema", _) => schemas().into_iter().next().into(),
        ("current_schemas", [implicit]) => {
            implicit.bool().then(|| "pg_catalog".into()).into_iter().chain(schemas()).collect()
        }
        ("pg_backend_pid", _) => context.process_id.into(),
        ("current_setting", [name, Value::Bool(true)]) => context.show(name.text()).ok().into(),
        ("current_setting", [name, ..]) => context.show(name.text())?.into(),
        ("set_config", [Value::Null, ..]) => {
            return Err(Error::new(code::NULL_VALUE_NOT_ALLOWED, "SET requires parameter name"));
        }
        ("set_config", [name, value, local]) => {
            context.set(name.text(), value.non_null().map(Value::text), *local == Value::Bool(true))?;
            context.show(name.text())?.into()
        }
        _ => return Err(Error::unsupported(format_args!("{function}()"))),
    })
}
