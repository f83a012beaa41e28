//! `ledgerline import`: moves a PostgreSQL database into a cluster, while it is in use.
//!
//! Invariant: every step commits, in the target, together with the record that it is done. So the importer keeps
//! nothing of its own, and after a kill or a lost connection it simply begins again and finds its place.
//!
//! ```text
//! check ──▶ schema ──▶ copy ──▶ compare ──▶ follow ──▶ close ──▶ drain ──▶ compare ──▶ switch ──▶ clean up, validate
//! └─────────────── the source takes writes ────────┘   └──── neither side does ────┘   └── the target does ──▶
//! ```
//!
//! It is a client of both sides, and must never know anything of the cluster but PostgreSQL's protocol.

mod accounts;
mod catalogs;
mod collations;
mod compare;
mod copy;
mod fence;
mod files;
mod follow;
mod habits;
mod mending;
mod publication;
mod schema;
mod source;
mod sql;
mod state;
mod steps;
mod target;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use client::{Connection, Url, within};

use crate::habits::Habits;
use crate::steps::{Import, Memory};

const CONNECT_LIMIT: Duration = Duration::from_secs(10);
/// Then a gateway's machine counts as lost, and another is tried.
const TARGET_SILENCE_LIMIT: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long an import that has begun goes on trying while one side is down.
const OUTAGE_LIMIT: Duration = Duration::from_secs(600);
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

/// Both sides must write a value as the same text, and neither may cut a long statement short.
/// A session of the target then takes the source's own time zone, in which it computes checks and indexes.
const SETTINGS: [(&str, &str); 13] = [
    ("application_name", "ledgerline import"),
    ("search_path", "pg_catalog"),
    ("DateStyle", "ISO"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("extra_float_digits", "3"),
    ("bytea_output", "hex"),
    ("standard_conforming_strings", "on"),
    ("row_security", "off"),
    // To compile a query of a large catalog takes far longer than to run it, also while writes are stopped.
    ("jit", "off"),
    ("statement_timeout", "0"),
    ("idle_in_transaction_session_timeout", "0"),
    ("default_transaction_read_only", "off"),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// The PostgreSQL database, of version 14 or later
    #[arg(long, value_name = "URL")]
    from: Url,
    /// An empty database of the cluster. Repeat it with other gateways, to spread the work and outlast any one
    #[arg(long, value_name = "URL", required = true)]
    to: Vec<Url>,
    /// Only report what cannot be carried over, and change nothing
    #[arg(long)]
    check: bool,
    /// After the copy, go on applying the source's changes until the cut-over
    #[arg(long)]
    follow: bool,
    /// End an import that follows: close the source to writes, apply its last changes, compare, and open the target to writes
    #[arg(long, conflicts_with = "check")]
    cut_over: bool,
    /// Cut over although the source's schema has changed since the import began, because the target has the same changes
    #[arg(long, requires = "cut_over")]
    accept_schema_changes: bool,
    /// Give up an import that is not finished, and remove all that it has made in the source
    #[arg(long, conflicts_with_all = ["check", "cut_over"])]
    abandon: bool,
    /// Go ahead without the objects that cannot be carried over
    #[arg(long)]
    skip_unsupported: bool,
    /// Do not read both sides again to compare them. With --cut-over, only the tables that were altered are compared
    #[arg(long)]
    no_compare: bool,
    /// Carry no roles, owners or privileges over. Otherwise they are, if the user of --to is a superuser.
    #[arg(long)]
    no_roles: bool,
    /// How many pieces are copied or compared at once
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    /// About how much of a table is copied in one transaction
    #[arg(long, value_name = "KB", default_value_t = 2048, value_parser = clap::value_parser!(u32).range(8..=65_536))]
    piece_size: u32,
    #[arg(skip)]
    habits: Habits,
    /// The places in `to` of the gateways that have stopped answering.
    #[arg(skip)]
    silent: std::cell::RefCell<std::collections::BTreeSet<usize>>,
}

pub fn run(mut arguments: Arguments) -> Result<()> {
    for url in arguments.to.iter_mut().chain([&mut arguments.from]) {
        *url = url.clone().with_libpqs_default_tls().map_err(anyhow::Error::msg)?;
    }
    arguments.from = arguments.from.with_md5();
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        // Nothing has been done yet, so a mistake in a URL is not worth waiting out.
        arguments.habits = Habits::of(&arguments.from).await?;
        drop(arguments.connect_to_target(0).await?);
        let (mut outage_began, memory) = (None, Memory::default());
        loop {
            let began = Instant::now();
            let outcome = tokio::select! {
                outcome = async { Import::open(&arguments, &memory).await?.run().await } => outcome,
                Err(error) = arguments.watch_gateways(), if arguments.to.len() > 1 => Err(error),
            };
            let error = match outcome {
                Err(error) if is_passing(&error) => error,
                outcome => return outcome,
            };
            outage_began.take_if(|_| began.elapsed() > 2 * CONNECT_LIMIT * arguments.to.len() as u32);
            if outage_began.get_or_insert_with(Instant::now).elapsed() > OUTAGE_LIMIT {
                return Err(error.context(
                    "giving up for now. The same command resumes the import, and a source that was closed stays so",
                ));
            }
            eprintln!("Trying again, after this: {error:#}");
            if error.downcast_ref().is_some_and(client::Error::is_retryable) {
                eprintln!(
                    "  If that goes on, the cluster may be down or out of disk. See `ledgerline status`."
                );
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    })
}

fn is_passing(error: &anyhow::Error) -> bool {
    // The session that a killed importer had on its slot may take a moment to go.
    const SLOT_IN_USE: &str = "55006";
    let cause = error.downcast_ref::<client::Error>();
    cause.is_some_and(|cause| cause.is_retryable() || cause.leaves_doubt() || cause.code() == SLOT_IN_USE)
}

/// Makes the import begin again and find its place.
fn passing(message: &str) -> anyhow::Error {
    client::Error::Server { code: "40001".into(), message: message.into() }.into()
}

fn with_settings(url: &Url) -> Url {
    SETTINGS.iter().fold(url.clone().with_keepalives(), |url, (name, value)| url.with_setting(name, value))
}

/// This setting is not among [`SETTINGS`], since PostgreSQL before 17 would reject a login that names it.
async fn without_time_limit(mut source: Connection) -> Result<Connection> {
    let lift = "SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) <> '0'";
    within(CONNECT_LIMIT, source.run(lift)).await.context("turning off the source's transaction_timeout")?;
    Ok(source)
}

impl Arguments {
    async fn connect_to_source(&self) -> Result<Connection> {
        let opened = within(CONNECT_LIMIT, Connection::open(&with_settings(&self.from))).await;
        without_time_limit(opened.with_context(|| format!("connecting to the source at {}", self.from))?)
            .await
    }

    async fn connect_for_replication(&self) -> Result<Connection> {
        let opened =
            within(CONNECT_LIMIT, Connection::open_for_replication(&with_settings(&self.from))).await;
        without_time_limit(
            opened.with_context(|| format!("opening a replication connection to {}", self.from))?,
        )
        .await
    }

    /// Fails once another gateway has stopped answering. A statement may take any time, and a paused gateway's kernel
    /// still answers, so only a login tells.
    async fn watch_gateways(&self) -> Result<()> {
        let watch = async |(place, url): (usize, &Url)| loop {
            tokio::time::sleep(TARGET_SILENCE_LIMIT / 2).await;
            if tokio::time::timeout(TARGET_SILENCE_LIMIT, Connection::open(url)).await.is_ok() {
                self.silent.borrow_mut().remove(&place);
            } else if self.silent.borrow_mut().insert(place) {
                return Err::<(), _>(client::Error::timed_out())
                    .with_context(|| format!("{url} does not answer"));
            }
        };
        futures_util::future::try_join_all(self.to.iter().enumerate().map(watch)).await.map(drop)
    }

    /// To the gateway whose turn it is, or else to any that answers.
    async fn connect_to_target(&self, turn: usize) -> Result<Connection> {
        let mut outcome = Err(anyhow::anyhow!("no target is given"));
        let mut places = Vec::from_iter((turn..turn + self.to.len()).map(|place| place % self.to.len()));
        places.sort_by_key(|place| self.silent.borrow().contains(place));
        for url in places.into_iter().map(|place| &self.to[place]) {
            let opening = async {
                let url = with_settings(url).with_silence_limit(TARGET_SILENCE_LIMIT);
                let mut target = within(CONNECT_LIMIT, Connection::open(&url)).await?;
                // The check reports a setting that the target lacks.
                self.habits.adopt(&mut target).await.map(|_| target)
            };
            outcome = opening.await.with_context(|| format!("connecting to the target at {url}"));
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }
}
