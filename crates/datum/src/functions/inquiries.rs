//! Questions about types, the catalog and the session. The environment answers most of them.

use crate::function::{Call, Table};
use crate::{Result, Value};

pub(super) fn define(table: &mut Table) {
    table.scalar("pg_typeof(any) regtype lax stable", |_, call| Ok(call.argument(0).oid().into()));
    table.scalar("enum_range(anyenum) anyarray lax stable", |_, call| Ok(ranks(call).into()));
    table.scalar("enum_first(anyenum) anyenum lax stable", |_, call| Ok(ranks(call).first().cloned().into()));
    table.scalar("enum_last(anyenum) anyenum lax stable", |_, call| Ok(ranks(call).pop().into()));
    for signature in INQUIRIES {
        table.scalar(signature, inquire);
    }
}

fn ranks(call: &Call) -> Vec<Value> {
    let enumeration = call.environment.enumeration(call.argument(0));
    enumeration.iter().flat_map(|enumeration| &enumeration.labels).map(|&(rank, _)| rank.into()).collect()
}

fn inquire(arguments: &[Value], call: &Call) -> Result<Value> {
    call.environment.inquire(call.function.name, arguments)
}

const INQUIRIES: &[&str] = &[
    "version() text stable",
    "current_database,current_schema,current_user,session_user() name stable",
    "current_schemas(bool) _name stable",
    "current_setting(text, bool?) text stable",
    "set_config(text, text, bool) text lax volatile",
    "pg_backend_pid() int4 stable",
];
