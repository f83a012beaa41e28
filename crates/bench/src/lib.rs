//! The on-sale benchmark of `benchmarks/onsale`, as an ordinary PostgreSQL client.
//!
//! Invariant: a figure never flatters the database. Latency runs from the moment that a fan meant to arrive,
//! retries included. Whatever timed out or is in doubt counts as slow, and never as a commit. A run fails unless
//! every acknowledged order is in the database afterwards and the audit is clean.
//!
//! `arguments` become a `plan`, whose `arrivals` the `driver` turns into the `traffic` of fans, who run the
//! statements in `shop` on a `session`. What happens goes into a `record`, which merges with those of other
//! machines and reads as a `summary`.

mod arguments;
mod arrivals;
pub mod audit;
mod driver;
mod histogram;
mod load;
mod plan;
mod record;
mod session;
mod shop;
mod stock;
mod summary;
mod traffic;

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};

pub use arguments::Arguments;
use arguments::{Client, Command};
use plan::{Plan, Scenario};
use record::Record;
use stock::Catalogue;
use summary::Summary;

/// Blocks until the command is done, so call it outside any async runtime.
pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Load(load) => block_on(load::load(&load)),
        Command::Peak(sale) => sell(Plan::steady(Scenario::Peak, &sale)?, &sale.client),
        Command::Hot(sale) => sell(Plan::steady(Scenario::Hot, &sale)?, &sale.client),
        Command::Cold(sale) => sell(Plan::steady(Scenario::Cold, &sale)?, &sale.client),
        Command::Rush(rush) => sell(Plan::rush(&rush), &rush.client),
        Command::BestAvailable(best) => sell(Plan::best_available(&best), &best.client),
        Command::Audit(audit) => {
            block_on(session::Session::open(&audit.urls, 0, &[]))?;
            let findings = block_on(audit::audit(&audit.urls, audit.connections.get()))?;
            println!("{}", if audit.json { serde_json::to_string(&findings)? } else { findings.to_string() });
            ensure!(findings.is_clean(), "the audit failed");
            Ok(())
        }
        Command::Merge(merge) => conclude(&merged(&merge.records)?, merge.json),
    }
}

fn sell(plan: Plan, client: &Client) -> Result<()> {
    let catalogue = block_on(Catalogue::discover(client, &plan))?;
    let mut record = driver::drive(plan, client, &catalogue)?;
    if let Err(error) = block_on(inspect(&mut record, client, &catalogue)) {
        record.problems.insert(format!("{error:#}"));
    }
    if let Some(path) = &client.record {
        let text = serde_json::to_vec(&record)?;
        std::fs::write(path, text).with_context(|| format!("writing {}", path.display()))?;
    }
    conclude(&record, client.json)
}

async fn inspect(record: &mut Record, client: &Client, catalogue: &Catalogue) -> Result<()> {
    if record.plan.seats.is_some() {
        record.seats_sold = catalogue.seats_sold(&client.urls).await?;
    }
    if client.part.count == 1 && !client.no_audit {
        record.audit = Some(audit::audit(&client.urls, audit::CONNECTIONS).await?);
    }
    Ok(())
}

fn merged(paths: &[PathBuf]) -> Result<Record> {
    let mut records = paths.iter().map(|path| {
        let read = || Ok::<Record, anyhow::Error>(serde_json::from_slice(&std::fs::read(path)?)?);
        read().with_context(|| format!("reading {}", path.display()))
    });
    let mut whole = records.next().context("nothing to merge")??;
    for record in records {
        let record = record?;
        ensure!(record.plan == whole.plan, "the records are of different plans");
        ensure!(record.started_at_ms == whole.started_at_ms, "the records did not start at the same time");
        ensure!(record.parts.is_disjoint(&whole.parts), "parts {:?} are there twice", record.parts);
        whole.absorb(record);
    }
    if !whole.is_whole() {
        whole.problems.insert(format!(
            "only {} of {} parts were merged",
            whole.parts.len(),
            whole.plan.parts
        ));
    }
    Ok(whole)
}

fn conclude(record: &Record, json: bool) -> Result<()> {
    let summary = Summary::of(record);
    println!("{}", if json { serde_json::to_string(&summary)? } else { summary.to_string() });
    if !summary.problems.is_empty() {
        bail!("the run does not count: {}", summary.problems.join("; "));
    }
    Ok(())
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, work)
}
