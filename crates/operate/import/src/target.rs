//! What the operator may have done to the target's schema while the import was under way, and what readers may see there.

mod columns;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use client::Connection;

use crate::sql::{self, IS_USERS, identifier, literal, qualified};

pub use self::columns::{Columns, with_ending};

/// Each table and partition, with its parent if it has one. Names are quoted.
pub async fn tables(target: &mut Connection) -> Result<BTreeMap<String, Option<String>>> {
    let query = format!(
        "SELECT n.nspname, c.relname, pn.nspname, p.relname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
           LEFT JOIN pg_inherits i ON i.inhrelid = c.oid LEFT JOIN pg_class p ON p.oid = i.inhparent
           LEFT JOIN pg_namespace pn ON pn.oid = p.relnamespace WHERE c.relkind IN ('r', 'p') AND {IS_USERS}"
    );
    let entry = |[schema, name, parent_schema, parent]: [String; 4]| {
        (qualified(&schema, &name), (!parent.is_empty()).then(|| qualified(&parent_schema, &parent)))
    };
    Ok(sql::rows(target, &query).await?.into_iter().map(entry).collect())
}

/// The columns of each table. Names are quoted.
pub async fn columns(target: &mut Connection) -> Result<BTreeMap<String, BTreeSet<String>>> {
    let query = format!(
        "SELECT n.nspname, c.relname, a.attname
           FROM pg_attribute a JOIN pg_class c ON c.oid = a.attrelid JOIN pg_namespace n ON n.oid = c.relnamespace
          WHERE c.relkind IN ('r', 'p') AND {IS_USERS} AND a.attnum > 0 AND NOT a.attisdropped"
    );
    let mut tables = BTreeMap::<_, BTreeSet<_>>::new();
    for [schema, table, column] in sql::rows(target, &query).await? {
        tables.entry(qualified(&schema, &table)).or_default().insert(identifier(&column));
    }
    Ok(tables)
}

/// False if there is no such table, which the operator may have renamed. Only the table's name is quoted.
pub async fn lacks_column(target: &mut Connection, table: &str, column: &str) -> Result<bool> {
    let (table, column) = (format!("to_regclass({})", literal(table)), literal(column));
    let found = format!("SELECT FROM pg_attribute WHERE attrelid = {table} AND attname = {column}");
    sql::is_true(target, &format!("{table} IS NOT NULL AND NOT EXISTS ({found})")).await
}

/// From now on every query of `tables` fails, whatever its role or session, and all others can be read.
pub async fn keep_readers_from(
    target: &mut Connection,
    tables: impl IntoIterator<Item = &String>,
) -> Result<()> {
    const SETTING: &str = "ledgerline.stale_tables";
    let query = format!(
        "SELECT current_database(), string_agg(to_regclass(name)::oid::text, ' ') FROM unnest(ARRAY[{}]::text[]) name",
        sql::list(tables.into_iter().map(|name| literal(name)))
    );
    let [database, oids] = sql::row(target, &query).await?;
    let change =
        if oids.is_empty() { format!("RESET {SETTING}") } else { format!("SET {SETTING} = '{oids}'") };
    target.run(&format!("ALTER DATABASE {} {change}", identifier(&database))).await?;
    Ok(())
}

/// The statements that drop what must wait for the switch, as [`crate::schema::Stage::AtSwitch`] says.
pub async fn early_objects(target: &mut Connection) -> Result<Vec<String>> {
    let query = format!(
        "SELECT n.nspname, c.relname, o.name, o.is_trigger
           FROM (SELECT conrelid, conname, false FROM pg_constraint WHERE (contype = 'f' OR NOT convalidated) AND conislocal
                 UNION ALL SELECT tgrelid, tgname, true FROM pg_trigger WHERE NOT tgisinternal AND tgparentid = 0) o (owner, name, is_trigger)
           JOIN pg_class c ON c.oid = o.owner JOIN pg_namespace n ON n.oid = c.relnamespace WHERE {IS_USERS}"
    );
    let statement = |[schema, table, name, is_trigger]: [String; 4]| {
        let (table, name) = (qualified(&schema, &table), identifier(&name));
        match is_trigger.as_str() {
            "t" => format!("DROP TRIGGER {name} ON {table}"),
            _ => format!("ALTER TABLE {table} DROP CONSTRAINT {name}"),
        }
    };
    Ok(sql::rows(target, &query).await?.into_iter().map(statement).collect())
}

/// Within a transaction that is about to write rows. A cascade or a trigger would repeat what the source has done, or
/// take the deleting of a row that is being replaced for the real thing. Returns whether there were any.
pub async fn drop_early_objects(target: &mut Connection) -> Result<bool> {
    let statements = early_objects(target).await?;
    for statement in &statements {
        eprintln!(
            "The source's foreign keys and triggers are added at the cut-over, so for now: {statement}"
        );
        target.run(statement).await?;
    }
    Ok(!statements.is_empty())
}
