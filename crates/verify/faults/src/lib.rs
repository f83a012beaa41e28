//! The fault test. It holds the database to `docs/promises.md`, from the outside.
//!
//! Invariant: it knows only what a customer could: PostgreSQL's protocol and the `ledgerline` command. It shares no
//! code with the database, so it cannot share a misunderstanding with it.
//!
//! The `recorder` runs the `workloads` and writes a `history`, while the `nemesis` breaks machines. `check` then
//! judges the history, and needs nothing else.

mod adya;
mod check;
mod history;
mod nemesis;
mod recorder;
mod transaction;
mod workloads;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Parser, Subcommand};
use client::Url;

use history::{History, Writer};

/// Check the promises, from what clients send and get back while nodes fail
#[derive(Debug, Parser)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Leave out the strict verdicts on time, as is wise beside other work
    #[arg(long, global = true)]
    untimed: bool,
}

/// The exit code when nothing was broken but times, which this machine's stalls may explain.
const COULD_NOT_TELL: i32 = 2;

#[derive(Debug, Subcommand)]
enum Command {
    /// Run a cluster in network namespaces, break it under load in every way, and check the history
    Run(nemesis::Arguments),
    /// Record clients of a running cluster while you break it, then check their history
    Record {
        /// End every fault by then. The cluster has a further minute to recover
        #[arg(long, default_value_t = 60)]
        seconds: u32,
        #[arg(long, value_name = "FILE", default_value = "history.jsonl")]
        history: PathBuf,
        #[command(flatten)]
        clients: recorder::Clients,
        /// One for each gateway, as a superuser. Tables and roles named check_* are replaced
        #[arg(required = true)]
        urls: Vec<Url>,
    },
    /// Check a history that was recorded earlier
    Check { history: PathBuf },
    /// Be the client of `adya run exec`
    Adya(adya::Arguments),
}

/// Blocks until the command is done, so call it outside any async runtime. Fails if a promise was broken.
pub fn run(arguments: Arguments) -> Result<()> {
    let is_timed = !arguments.untimed;
    match arguments.command {
        Command::Run(arguments) => {
            nemesis::run(&arguments)?;
            judge(&arguments.history(), is_timed)
        }
        Command::Record { seconds, history, clients, urls } => {
            let seconds = Duration::from_secs(seconds.into());
            let wait = || {
                std::thread::sleep(seconds);
                Ok(())
            };
            recorder::record(&urls, &urls, &clients, seconds, &Writer::create(&history)?, wait)?;
            judge(&history, is_timed)
        }
        Command::Check { history } => judge(&history, is_timed),
        Command::Adya(arguments) => adya::serve(&arguments),
    }
}

fn judge(path: &Path, is_timed: bool) -> Result<()> {
    let history = History::read(path)?;
    let times = if is_timed { check::time::check(&history) } else { Default::default() };
    let violations = [check::check(&history), times.violations].concat();
    print!("{}", check::Report { history: &history, violations: &violations, doubts: &times.doubts });
    ensure!(violations.is_empty(), "{} violations; the evidence is in {}", violations.len(), path.display());
    if !times.doubts.is_empty() {
        std::process::exit(COULD_NOT_TELL);
    }
    Ok(())
}
