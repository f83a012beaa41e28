//! Fills the target's materialized views as a session of the source would.

use anyhow::Result;
use client::Connection;

use crate::Arguments;
use crate::sql::{self, qualified};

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

impl Filling {
    async fn run(self, target: &mut Connection, statement: &str) -> Result<Result<(), client::Error>> {
        match self {
            Filling::Trial => sql::attempt(target, statement).await,
            Filling::Final => sql::outcome(target, statement).await,
        }
    }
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
    if filling == Filling::Trial {
        target.run("SAVEPOINT filling").await?;
    }
    let mut undoings = vec!["SET row_security = off".to_owned()];
    for [setting, undoing] in arguments.habits.for_views() {
        // The check reports a setting that the target refuses.
        if filling.run(target, &setting).await?.is_ok() {
            undoings.push(undoing);
        }
    }
    while !refreshes.is_empty() {
        let count = refreshes.len();
        for refresh in std::mem::take(&mut refreshes) {
            let bypasses =
                bypassing.iter().any(|[schema, name]| refresh[REFRESH.len()..] == qualified(schema, name));
            target.run(&format!("SET row_security = {}", !bypasses)).await?;
            match filling.run(target, &refresh).await? {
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
        Filling::Final => &undoings.join("; "),
    };
    target.run(ending).await?;
    Ok(failures)
}
