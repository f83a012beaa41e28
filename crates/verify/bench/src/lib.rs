//! The on-sale benchmark of `benchmarks/onsale`, as an ordinary PostgreSQL client.
//!
//! Invariant: a figure never flatters the database. Latency runs from the moment that a fan meant to arrive,
//! retries included. Whatever timed out or is in doubt counts as slow, and never as a commit. A run fails unless
//! every acknowledged order is in the database afterwards and the audit is clean.
//!
//! `arguments` set the `course` of a `sale`, which is one round or several. Each round has a `plan`, whose
//! `arrivals` the `driver` turns into the `traffic` of fans, who run the statements in `shop` on a `session`. What
//! happens goes into a `record`, which merges with those of other machines at a `meeting` and reads as a `summary`.

mod arguments;
mod arrivals;
pub mod audit;
mod breakdown;
mod course;
mod driver;
mod histogram;
mod history;
mod load;
mod meeting;
mod plan;
mod record;
mod role;
mod sale;
mod session;
mod shop;
mod steering;
mod stock;
mod summary;
mod traffic;

use anyhow::{Result, ensure};

pub use arguments::{Arguments, Part, Size};
use arguments::{Client, Command, Sale};
pub use history::History;
pub use load::{OPENING_BALANCE, price_of};
use meeting::Meeting;
use plan::{Plan, Scenario};
pub use stock::SEATS_PER_EVENT;

/// Blocks until the command is done, so call it outside any async runtime.
pub fn run(arguments: Arguments) -> Result<()> {
    let steady = |scenario, sale: Sale| sale::sell(&sale.client, |past| course::next(scenario, &sale, past));
    let once = |plan: Plan, client: &Client| sale::sell(client, |past| past.is_empty().then(|| plan.clone()));
    match arguments.command {
        Command::Load(load) => block_on(Meeting::hold(&load.urls, load.company, async |meeting| {
            load::load(&load, meeting).await
        })),
        Command::Peak(sale) => steady(Scenario::Peak, sale),
        Command::Hot(sale) => steady(Scenario::Hot, sale),
        Command::Cold(sale) => steady(Scenario::Cold, sale),
        Command::Rush(rush) => once(Plan::rush(&rush), &rush.client),
        Command::BestAvailable(best) => once(Plan::best_available(&best), &best.client),
        Command::Audit(audit) => block_on(Meeting::hold(&audit.urls, audit.company, async |meeting| {
            let limit = std::time::Duration::from_secs(audit.time_limit);
            let findings =
                audit::audit_together(&audit.urls, audit.connections.get(), limit, meeting).await?;
            if meeting.is_chair() {
                println!(
                    "{}",
                    if audit.json { serde_json::to_string(&findings)? } else { findings.to_string() }
                );
                ensure!(findings.is_clean(), "the audit failed");
            }
            Ok(())
        })),
    }
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, work)
}
