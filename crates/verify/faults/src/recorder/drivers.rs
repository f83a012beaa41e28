//! Clients that speak through stock drivers, which order their messages in ways that our own client does not.
//!
//! A driver is a program that finds its gateway in libpq's environment variables, prints its name, and then obeys one
//! line at a time. It knows the `tallies` workload:
//!
//! - `prepare`: do all that comes before a read's first query, such as connecting, BEGIN, Parse and Bind.
//! - `read ID...`: finish that read, of these rows, in one transaction.
//! - `bump ID...`: add one to each of these rows, with a statement for each, in one transaction.
//!
//! It answers `ok` and any totals, or `error SQLSTATE MESSAGE`. Between `prepare` and `read` another gateway
//! acknowledges a bump, so a snapshot that was taken too early shows every time.

use std::process::Stdio;

use anyhow::{Context, Result};
use client::{Error, Url, within};
use futures_util::future::try_join_all;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use super::{OPERATION_LIMIT, PROBE_PAUSE, RETRY_PAUSE, Recorder};
use crate::history::{Event, Operation, Outcome};
use crate::workloads::{Call, numbers, tallies};

/// The tally that all clients share.
const TALLY: usize = 0;

pub(super) struct Driver {
    command: String,
    gateway: usize,
    name: String,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
    /// It owes an answer that did not come in time, so it must be replaced.
    is_stuck: bool,
    _process: Child,
}

impl Driver {
    async fn start(command: &str, gateway: usize, url: &Url) -> Result<Driver> {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("exec {command}")]).envs(url.environment());
        let mut process = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let input = process.stdin.take().expect("it is piped");
        let mut output = BufReader::new(process.stdout.take().expect("it is piped")).lines();
        let name =
            output.next_line().await?.with_context(|| format!("the driver {command:?} did not start"))?;
        Ok(Driver {
            command: command.into(),
            gateway,
            name,
            input,
            output,
            is_stuck: false,
            _process: process,
        })
    }

    /// The outer error is the program's own failure, which ends the test. The inner one is the database's answer.
    async fn ask(&mut self, request: &str) -> Result<client::Result<Vec<i64>>> {
        self.input.write_all(format!("{request}\n").as_bytes()).await?;
        let Ok(line) = within(OPERATION_LIMIT, async { Ok(self.output.next_line().await) }).await else {
            self.is_stuck = true;
            return Ok(Err(Error::timed_out()));
        };
        let line = line?.with_context(|| format!("the driver {} has stopped", self.name))?;
        if let Some(totals) = line.strip_prefix("ok") {
            return Ok(Ok(numbers(totals).collect()));
        }
        let error = line.strip_prefix("error ").and_then(|error| error.split_once(' '));
        let (code, message) = error.with_context(|| format!("the driver {} said {line:?}", self.name))?;
        // Each driver has codes of its own for a connection that failed. All of them are in this class.
        Ok(Err(match code.starts_with("08") && code != "08P01" {
            true => Error::Connection(std::io::Error::other(message)),
            false => Error::Server { code: code.into(), message: message.into() },
        }))
    }
}

impl Recorder<'_> {
    /// One of each for every gateway. They start before any fault, since a Java machine takes seconds to.
    pub(super) async fn start_drivers(&self, commands: &[String]) -> Result<Vec<Driver>> {
        let at_gateway =
            |(gateway, url)| commands.iter().map(move |command| Driver::start(command, gateway, url));
        try_join_all(self.urls.iter().enumerate().flat_map(at_gateway)).await
    }

    pub(super) async fn drive(&self, mut driver: Driver) -> Result<()> {
        let mut rival = self.client((driver.gateway + 1) % self.urls.len());
        let what = format!("{} at {}", driver.name, self.urls[driver.gateway]);
        let (bump, read) =
            (tallies::Call::Bump { tally: TALLY }, tallies::Call::Read { tally: TALLY, totals: None });
        let round = async || {
            if driver.is_stuck {
                driver = Driver::start(&driver.command, driver.gateway, &self.urls[driver.gateway]).await?;
            }
            let began = self.writer.now();
            if let Err(error) = driver.ask("prepare").await? {
                // It is recorded as a read that failed, so that its error is judged too.
                self.note(&driver, began, read.clone(), Err(error))?;
                tokio::time::sleep(RETRY_PAUSE).await;
                return Ok(false);
            }
            self.perform(&mut rival, Call::Tallies(bump.clone())).await?;
            let is_done = self.perform_through(&mut driver, read.clone()).await?
                && self.perform_through(&mut driver, bump.clone()).await?;
            self.perform(&mut rival, Call::Tallies(read.clone())).await?;
            Ok(is_done)
        };
        self.keep_up(&what, PROBE_PAUSE, round).await
    }

    /// Returns whether the call committed.
    async fn perform_through(&self, driver: &mut Driver, mut call: tallies::Call) -> Result<bool> {
        let verb = if matches!(call, tallies::Call::Bump { .. }) { "bump" } else { "read" };
        let request = format!("{verb} {}", tallies::rows(TALLY).map(|id| id.to_string()).join(" "));
        let began = self.writer.now();
        let answer = driver.ask(&request).await?;
        if let tallies::Call::Read { totals, .. } = &mut call {
            *totals = answer.as_ref().ok().cloned();
        }
        self.note(driver, began, call, answer.map(drop))
    }

    /// Writes an operation down, and returns whether it committed.
    fn note(
        &self,
        driver: &Driver,
        began: u64,
        call: tallies::Call,
        result: client::Result<()>,
    ) -> Result<bool> {
        let outcome = match &result {
            Ok(()) => Outcome::Committed,
            // A driver does not say whether it had sent the commit.
            Err(error) if error.leaves_doubt() && matches!(call, tallies::Call::Bump { .. }) => {
                Outcome::InDoubt { code: error.code().into() }
            }
            Err(error) => Outcome::Failed { code: error.code().into(), message: error.to_string() },
        };
        self.last_id.update(|id| id + 1);
        self.writer.write(&Event::Operation(Operation {
            id: self.last_id.get(),
            gateway: driver.gateway,
            span: began..self.writer.now(),
            call: Call::Tallies(call),
            outcome,
            marked: false,
            opened: false,
            status: None,
            slowest_read: None,
            probe: false,
            driver: Some(driver.name.clone()),
        }))?;
        Ok(result.is_ok())
    }
}
