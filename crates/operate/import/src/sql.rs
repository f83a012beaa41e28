//! Writing SQL text, and reading small results.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use client::Connection;

pub fn identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

pub fn qualified(schema: &str, name: &str) -> String {
    format!("{}.{}", identifier(schema), identifier(name))
}

pub fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// Joins `items` with commas.
pub fn list(items: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    items.into_iter().map(|item| item.as_ref().to_owned()).collect::<Vec<_>>().join(", ")
}

/// The condition that the schema `n` is none of the system's, nor the importer's.
pub const IS_USERS: &str = "n.nspname !~ '^(pg_|information_schema$|ledgerline_import(_[0-9a-f]{8})?$)'";

/// What follows the name of a row of `pg_proc` in its signature.
pub const ARGUMENT_TYPES: &str = "concat('(', (SELECT string_agg(format_type(ty, NULL), ', ' ORDER BY place)
    FROM unnest(proargtypes) WITH ORDINALITY a (ty, place)), ')')";

/// Each row's first `N` columns. NULL is the empty string.
pub async fn rows<const N: usize>(connection: &mut Connection, sql: &str) -> Result<Vec<[String; N]>> {
    let mut rows = Vec::new();
    let keep =
        |row: client::Row| rows.push(std::array::from_fn(|column| row.text(column).unwrap_or("").into()));
    connection.query(sql, keep).await?;
    Ok(rows)
}

pub async fn names(connection: &mut Connection, sql: &str) -> Result<BTreeSet<String>> {
    Ok(rows(connection, sql).await?.into_iter().map(|[name]| name).collect())
}

pub async fn row<const N: usize>(connection: &mut Connection, sql: &str) -> Result<[String; N]> {
    rows(connection, sql).await?.pop().with_context(|| format!("no row came for {sql}"))
}

pub async fn value(connection: &mut Connection, sql: &str) -> Result<String> {
    row(connection, sql).await.map(|[value]| value)
}

pub async fn is_true(connection: &mut Connection, condition: &str) -> Result<bool> {
    Ok(value(connection, &format!("SELECT {condition}")).await? == "t")
}

/// `name` is quoted.
pub async fn has_relation(connection: &mut Connection, name: &str) -> Result<bool> {
    is_true(connection, &format!("to_regclass({}) IS NOT NULL", literal(name))).await
}

/// As [`rows`], with times written as the importer's sessions of the source write them.
pub async fn rows_in_utc<const N: usize>(connection: &mut Connection, sql: &str) -> Result<Vec<[String; N]>> {
    let zone = value(connection, "SHOW TimeZone").await?;
    rows(connection, &format!("SET TimeZone = 'UTC'; {sql}; SET TimeZone = {}", literal(&zone))).await
}

/// The inner error is the server's reason for refusing a statement. The outer one may pass.
pub fn unless_passing(result: client::Result<u64>) -> Result<Result<(), client::Error>> {
    match result {
        Err(error) if error.is_retryable() || error.leaves_doubt() => Err(error.into()),
        result => Ok(result.map(drop)),
    }
}

/// Runs `sql`. The inner error is the server's reason for refusing it.
pub async fn outcome(connection: &mut Connection, sql: &str) -> Result<Result<(), client::Error>> {
    unless_passing(connection.run(sql).await)
}

/// As [`outcome`], within a transaction, which outlasts the failure.
pub async fn attempt(connection: &mut Connection, sql: &str) -> Result<Result<(), client::Error>> {
    connection.run("SAVEPOINT trial").await?;
    let outcome = outcome(connection, sql).await?;
    if outcome.is_err() {
        connection.run("ROLLBACK TO trial").await?;
    }
    connection.run("RELEASE trial").await?;
    Ok(outcome)
}

/// As [`attempt`], and undoes it in any case.
pub async fn try_out(connection: &mut Connection, sql: &str) -> Result<Result<(), client::Error>> {
    attempt(connection, &format!("{sql}; ROLLBACK TO trial")).await
}

/// Begins a transaction that reads at a snapshot which another session has exported.
pub async fn read_at(connection: &mut Connection, snapshot: &str) -> client::Result<u64> {
    let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
    connection.run(&format!("{begin}; SET TRANSACTION SNAPSHOT {}", literal(snapshot))).await
}

/// Begins a transaction, and returns the name of its snapshot.
pub async fn export_snapshot(connection: &mut Connection) -> Result<String> {
    value(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT pg_export_snapshot()").await
}
