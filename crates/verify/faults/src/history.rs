//! What clients sent and got back, and what was done to the cluster meanwhile: one line of JSON for each event.
//!
//! Invariant: all times are microseconds of one monotonic clock, the recorder's, so "before" means before.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::check::Violation;
use crate::workloads::Call;

pub type Span = Range<u64>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Committed,
    /// The client changed its mind.
    RolledBack,
    /// An error before the commit was sent, or one from the commit that says it failed.
    Failed {
        code: String,
        message: String,
    },
    /// The commit was sent, and the answer was 40003 or none.
    InDoubt {
        code: String,
    },
}

/// What `pg_xact_status` said in the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Status {
    Committed,
    Aborted,
    Unanswered { last_reply: String },
}

/// One transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    /// From 1. It is also the value that the operation writes, wherever a value must be told from all others.
    pub id: i64,
    pub gateway: usize,
    pub span: Span,
    pub call: Call,
    pub outcome: Outcome,
    /// It put its id into `check_marks`, so the final state says whether it committed.
    pub marked: bool,
    /// A statement after its BEGIN was answered.
    #[serde(default)]
    pub opened: bool,
    pub status: Option<Status>,
    /// Of its reads that take no lock, the one that waited longest for a reply.
    pub slowest_read: Option<Span>,
    /// It belongs to a client that never contends, so a wait means that the cluster was not serving.
    pub probe: bool,
    /// The stock driver that it went through, if it was not our own client.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub driver: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub kind: String,
    /// What sort of thing it was aimed at, such as "journal leader".
    pub target: String,
    pub detail: String,
    /// Until the cluster was healthy again.
    pub span: Span,
    pub gateways_hit: Vec<usize>,
    /// It struck no more than one machine or one link, so the other gateways must go on.
    #[serde(default)]
    pub is_single: bool,
}

/// Every table's rows, sorted, at one snapshot after all faults and clients have ended. NULL is 0, and a list's items
/// follow its key.
pub type Tables = BTreeMap<String, Vec<Vec<i64>>>;

/// A backup that was taken among the faults, and restored into another cluster afterwards.
#[derive(Serialize, Deserialize)]
pub struct Backup {
    /// While `ledgerline backup` ran.
    pub span: Span,
    /// What the other cluster then held.
    pub tables: Tables,
}

/// A transaction, as a consumer of logical replication got it.
#[derive(Serialize, Deserialize)]
pub struct Published {
    /// The LSN that the stream had reached before it, and the one at its end.
    pub after: u64,
    pub end: u64,
    pub marks: Vec<i64>,
    /// Those of all the bank's accounts in the consumer's copy, if it changed any.
    pub balances: Option<Vec<i64>>,
}

/// The published tables at the end, on both sides.
#[derive(Default, Serialize, Deserialize)]
pub struct Mirror {
    pub copy: Tables,
    pub original: Tables,
}

#[derive(Serialize, Deserialize)]
pub enum Event {
    /// For finding an operation in the nodes' logs.
    Start {
        unix_microseconds: u64,
    },
    Operation(Operation),
    /// A gateway did not answer even an empty query, so it was paused or cut off from its clients.
    Silence {
        gateway: usize,
        span: Span,
    },
    /// The recorder's machine was starved of processors or of its disk.
    Stall(Span),
    Fault(Fault),
    /// One that was plain to see as it happened.
    Violation(Violation),
    FinalState(Tables),
    Backup(Backup),
    Published(Published),
    Mirror(Mirror),
}

#[derive(Default)]
pub struct History {
    pub operations: Vec<Operation>,
    pub silences: Vec<(usize, Span)>,
    pub stalls: Vec<Span>,
    pub faults: Vec<Fault>,
    pub violations: Vec<Violation>,
    pub final_state: Option<Tables>,
    pub backups: Vec<Backup>,
    pub published: Vec<Published>,
    pub mirror: Mirror,
}

impl History {
    pub fn read(path: &Path) -> Result<History> {
        let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
        let mut history = History::default();
        for (number, line) in (1..).zip(BufReader::new(file).lines()) {
            match serde_json::from_str(&line?)
                .with_context(|| format!("{}, line {number}", path.display()))?
            {
                Event::Start { .. } => {}
                Event::Operation(operation) => history.operations.push(operation),
                Event::Silence { gateway, span } => history.silences.push((gateway, span)),
                Event::Stall(span) => history.stalls.push(span),
                Event::Fault(fault) => history.faults.push(fault),
                Event::Violation(violation) => history.violations.push(violation),
                Event::FinalState(tables) => history.final_state = Some(tables),
                Event::Published(published) => history.published.push(published),
                Event::Mirror(mirror) => history.mirror = mirror,
                Event::Backup(backup) => history.backups.push(backup),
            }
        }
        Ok(history)
    }
}

pub struct Writer {
    pub path: PathBuf,
    file: Mutex<BufWriter<File>>,
    start: Instant,
}

impl Writer {
    pub fn create(path: &Path) -> Result<Writer> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        let writer =
            Writer { path: path.to_owned(), file: Mutex::new(BufWriter::new(file)), start: Instant::now() };
        let unix_microseconds = SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as u64;
        writer.write(&Event::Start { unix_microseconds })?;
        Ok(writer)
    }

    pub fn now(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    /// Anything but a transaction is flushed at once, so that an interrupted run still leaves its evidence.
    pub fn write(&self, event: &Event) -> Result<()> {
        let mut line = serde_json::to_vec(event)?;
        line.push(b'\n');
        let mut file = self.file.lock().expect("no writer panics");
        file.write_all(&line)?;
        if !matches!(event, Event::Operation(_) | Event::Published(_)) {
            file.flush()?;
        }
        Ok(())
    }
}
