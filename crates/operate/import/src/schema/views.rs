//! Fills the target's materialized views as a session of the source would.

use anyhow::Result;
use client::Connection;

use crate::Arguments;
use crate::sql::{self, literal, qualified};

/// The view's name follows.
pub const REFRESH: &str = "REFRESH MATERIALIZED VIEW ";
/// The query reads a view that is not filled, or a table that is out of date.
pub const NOT_READY: &str = "55000";

#[derive(Clone, Copy, PartialEq)]
pub enum Filling {
    /// Within the target's transaction, which is left as it was.
    Trial,
    /// Each in a commit of its own.
    Final,
}

/// Returns those that failed. A view that reads another, even through a function, is put off until that one is filled.
pub async fn fill(
    arguments: &Arguments,
    source: &mut Connection,
    target: &mut Connection,
    mut refreshes: Vec<String>,
    filling: Filling,
) -> Result<Vec<(String, client::Error)>> {
    let mut failures = Vec::new();
    if refreshes.is_empty() {
        return Ok(failures);
    }
    // Such an owner may be bound by policies in the target. Its view must then fail, and not silently get fewer rows.
    let bypassing = "SELECT schemaname, matviewname FROM pg_matviews JOIN pg_roles ON rolname = matviewowner
                      WHERE rolbypassrls AND NOT rolsuper";
    let bypassing = sql::rows(source, bypassing).await?;
    let set_path = |path| format!("SELECT pg_catalog.set_config('search_path', {}, false)", literal(path));
    if filling == Filling::Trial {
        target.run("SAVEPOINT filling").await?;
    }
    target.run(&set_path(&arguments.habits.search_path)).await?;
    while !refreshes.is_empty() {
        let count = refreshes.len();
        for refresh in std::mem::take(&mut refreshes) {
            let bypasses =
                bypassing.iter().any(|[schema, name]| refresh[REFRESH.len()..] == qualified(schema, name));
            target.run(&format!("SET row_security = {}", !bypasses)).await?;
            let outcome = match filling {
                Filling::Trial => sql::attempt(target, &refresh).await?,
                Filling::Final => sql::outcome(target, &refresh).await?,
            };
            match outcome {
                Err(error) if error.code() == NOT_READY && refreshes.len() + 1 < count => {
                    refreshes.push(refresh)
                }
                Err(error) => failures.push((refresh, error)),
                Ok(()) => {}
            }
        }
    }
    let ending = match filling {
        Filling::Trial => "ROLLBACK TO filling; RELEASE filling",
        Filling::Final => "SET search_path = pg_catalog; SET row_security = off",
    };
    target.run(ending).await?;
    Ok(failures)
}
