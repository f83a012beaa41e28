//! Fills the target's materialized views as a session of the source would.

use anyhow::{Context, Result};
use client::{Connection, within};

use crate::sql::{self, literal};
use crate::{Arguments, CONNECT_LIMIT};

/// The view's name follows.
pub const REFRESH: &str = "REFRESH MATERIALIZED VIEW ";

/// A view that reads another, even through a function, is put off until that one is filled.
pub async fn fill(arguments: &Arguments, mut refreshes: Vec<String>) -> Result<()> {
    const NOT_POPULATED: &str = "55000";
    if refreshes.is_empty() {
        return Ok(());
    }
    // The importer's own settings would hide the source's.
    let mut source = within(CONNECT_LIMIT, Connection::open(&arguments.from)).await?;
    let mut target = arguments.connect_to_target(0).await?;
    for name in ["TimeZone", "search_path"] {
        let value = literal(&sql::value(&mut source, &format!("SHOW {name}")).await?);
        target.run(&format!("SELECT set_config('{name}', {value}, false)")).await?;
    }
    while !refreshes.is_empty() {
        let count = refreshes.len();
        for refresh in std::mem::take(&mut refreshes) {
            match target.run(&refresh).await {
                Err(error) if error.code() == NOT_POPULATED && refreshes.len() + 1 < count => {
                    refreshes.push(refresh)
                }
                outcome => drop(outcome.context(refresh)?),
            }
        }
    }
    Ok(())
}
