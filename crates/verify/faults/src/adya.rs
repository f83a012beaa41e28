//! A client for the `exec` target of adya, an isolation checker that nobody here wrote.
//!
//! Invariant: a transaction is reported as failed unless it was acknowledged, or its commit was sent and ended in
//! 40003 or a lost connection. adya's own PostgreSQL client differs in one thing: it takes every error from COMMIT
//! for a definite abort, 40003 included, and so sees an aborted read when such a commit did take effect.

use std::time::Duration;

use anyhow::{Context, Result};
use client::{Connection, Url, within};
use rand::seq::IndexedRandom;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::workloads::numbers;

const CONNECT_LIMIT: Duration = Duration::from_secs(2);
const SCHEMA: &str =
    "DROP TABLE IF EXISTS adya_lists; CREATE TABLE adya_lists (k bigint PRIMARY KEY, v text NOT NULL)";

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Only make the table afresh. Do this once before each run
    #[arg(long)]
    create: bool,
    #[arg(long, default_value = "repeatable read")]
    isolation: String,
    /// Each connection goes to one of them, at random
    #[arg(required = true)]
    urls: Vec<Url>,
}

/// `["append", key, item]`, or `["r", key, null]` whose last part is to be filled in.
#[derive(Deserialize)]
struct Request {
    value: Vec<(String, i64, Value)>,
}

pub fn serve(arguments: &Arguments) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    if arguments.create {
        return Ok(runtime.block_on(async { connect(&arguments.urls).await.run(SCHEMA).await.map(drop) })?);
    }
    let mut kept = None;
    for line in std::io::stdin().lines() {
        let mut request: Request =
            serde_json::from_str(&line?).context("expected a transaction from adya")?;
        let mut connection = kept.take().unwrap_or_else(|| runtime.block_on(connect(&arguments.urls)));
        let reply = match runtime.block_on(perform(&mut connection, &arguments.isolation, &mut request)) {
            Err(error) => json!({ "type": "fail", "error": error.to_string() }),
            Ok(()) => match runtime.block_on(connection.run("COMMIT")) {
                Ok(_) => json!({ "type": "ok", "value": request.value }),
                Err(error) if error.leaves_doubt() => {
                    eprintln!("in doubt: {error}");
                    json!({ "type": "info", "error": error.to_string() })
                }
                Err(error) => json!({ "type": "fail", "error": error.to_string() }),
            },
        };
        println!("{reply}");
        // Also tells whether the connection still works.
        kept = runtime.block_on(connection.run("ROLLBACK")).is_ok().then_some(connection);
    }
    Ok(())
}

async fn perform(connection: &mut Connection, isolation: &str, request: &mut Request) -> client::Result<()> {
    connection.run(&format!("BEGIN ISOLATION LEVEL {isolation}")).await?;
    for (action, key, value) in &mut request.value {
        if action == "append" {
            let append = "INSERT INTO adya_lists AS t VALUES ($1, CAST($2 AS text)) \
                          ON CONFLICT (k) DO UPDATE SET v = t.v || ' ' || excluded.v";
            connection.execute(append, &[*key, value.as_i64().unwrap_or(-1)], |_| {}).await?;
        } else {
            let keep = |row: client::Row| *value = numbers(row.text(0).unwrap_or("null")).collect();
            connection.execute("SELECT v FROM adya_lists WHERE k = $1", &[*key], keep).await?;
        }
    }
    Ok(())
}

async fn connect(urls: &[Url]) -> Connection {
    loop {
        let url = &urls.choose(&mut rand::rng()).expect("there is at least one").clone().with_keepalives();
        match within(CONNECT_LIMIT, Connection::open(url)).await {
            Ok(connection) => return connection,
            Err(_) => tokio::time::sleep(CONNECT_LIMIT / 10).await,
        }
    }
}
