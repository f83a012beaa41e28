//! The settings that the source's own sessions have. Its checks, indexes and materialized views may depend on them.

use anyhow::{Context, Result};
use client::{Connection, Url, within};

use crate::sql::{self, literal};
use crate::{CONNECT_LIMIT, SETTINGS};

#[derive(Clone, Default)]
pub struct Habits {
    time_zone: String,
    pub search_path: String,
}

impl Habits {
    /// By a connection of its own, since the importer's settings would hide them.
    pub async fn of(url: &Url) -> Result<Habits> {
        let url = url.clone().with_keepalives().with_setting(SETTINGS[0].0, SETTINGS[0].1);
        let opened = within(CONNECT_LIMIT, Connection::open(&url)).await;
        let source = &mut opened.with_context(|| format!("connecting to the source at {url}"))?;
        Ok(Habits {
            time_zone: sql::value(source, "SHOW TimeZone").await?,
            search_path: sql::value(source, "SHOW search_path").await?,
        })
    }

    /// The inner error says that the target lacks the zone, and the session stays in UTC.
    pub async fn set_time_zone(&self, target: &mut Connection) -> Result<Result<(), client::Error>> {
        let statement = format!("SET TimeZone = {}", literal(&self.time_zone));
        sql::unless_passing(within(CONNECT_LIMIT, target.run(&statement)).await)
    }
}
