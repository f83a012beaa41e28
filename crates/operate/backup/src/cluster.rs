//! Running many small jobs against a cluster, on all of this machine's cores.

use anyhow::Result;
use futures_util::future::try_join_all;
use indicatif::ProgressBar;
use protocol::message::read::Scan;
use protocol::{Epoch, KeyRange, Topology};
use runtime::{Access, Endpoint};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use transaction::{Cost, Database, Error, Isolation, Reading, Transaction};

use crate::archive::{Archive, FailedRequest, Store};
use crate::format::Rows;

/// Jobs that one thread has under way, so that it computes while others wait.
const JOBS_PER_THREAD: usize = 4;
const PAGE_ROWS: u32 = 4096;
const PAGE_ROWS_BESIDE_CLIENTS: u32 = 1024;
/// How long one step is retried while the cluster is unwell.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// The way to a running cluster.
#[derive(Clone)]
pub struct Cluster {
    pub topology: Arc<Topology>,
    pub access: Access,
    /// More finish sooner. Each has a share of its own beside the cluster's clients.
    pub threads: usize,
}

impl Cluster {
    /// Runs `work` on this thread, as a visitor of the cluster.
    pub fn visit<T>(&self, work: impl AsyncFnOnce(&Database) -> Result<T>) -> Result<T> {
        let endpoint = Endpoint::visitor(self.access.clone());
        let database = Database::new(endpoint.id(), self.topology.clone(), Default::default());
        runtime::block_on(async {
            let driver = tokio::task::spawn_local(runtime::drive(database.clone(), endpoint));
            tokio::select! {
                outcome = work(&database) => outcome,
                fatal = driver => Err(fatal?.into()),
            }
        })
    }

    /// Runs `work` while a transaction at `snapshot` stays open, so that storage keeps it however long that takes.
    pub fn holding<T>(&self, snapshot: Epoch, work: impl FnOnce() -> Result<T>) -> Result<T> {
        std::thread::scope(|scope| {
            let (_working, done) = tokio::sync::oneshot::channel::<()>();
            // If this fails, so do the reads that needed it.
            scope.spawn(move || {
                self.visit(async move |database| {
                    let _reader = begin_at(database, snapshot).await?;
                    _ = done.await;
                    Ok(())
                })
            });
            work()
        })
    }

    /// Runs `job` for each of `items`, and stops at the first failure. Results are in no order.
    pub fn for_each<I: Sync, T: Send>(
        &self,
        archive: &Archive,
        progress: &ProgressBar,
        items: &[I],
        job: impl AsyncFn(&Database, &Store, &I) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let next = AtomicUsize::new(0);
        let lane = async |database: &Database, store: &Store| {
            let mut results = Vec::new();
            while let Some(item) = items.get(next.fetch_add(1, Ordering::Relaxed)) {
                let result = job(database, store, item).await;
                results.push(result.inspect_err(|_| next.store(items.len(), Ordering::Relaxed))?);
                progress.inc(1);
            }
            anyhow::Ok(results)
        };
        let thread = async |database: &Database| {
            let store = archive.open()?;
            try_join_all((0..JOBS_PER_THREAD).map(|_| lane(database, &store))).await
        };
        Ok(self.on_threads(items.len(), thread)?.into_iter().flatten().flatten().collect())
    }

    /// Runs `work` on each of its threads, or on the `most` that have something to do.
    pub(crate) fn on_threads<T: Send>(
        &self,
        most: usize,
        work: impl AsyncFn(&Database) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        std::thread::scope(|scope| {
            let threads =
                Vec::from_iter((0..self.threads.min(most)).map(|_| scope.spawn(|| self.visit(&work))));
            threads.into_iter().map(|thread| thread.join().expect("a job panicked")).collect()
        })
    }
}

/// Repeats `step`, which must be safe to repeat, while it fails for a reason that may pass.
/// "Snapshot too old" is one: a new checker says it to every transaction that began before it.
pub async fn persist<T>(database: &Database, step: impl AsyncFnMut() -> transaction::Result<T>) -> Result<T> {
    persist_for(TIMEOUT, database, step).await
}

pub(crate) async fn persist_for<T>(
    timeout: Duration,
    database: &Database,
    mut step: impl AsyncFnMut() -> transaction::Result<T>,
) -> Result<T> {
    // The first turn sets the clock.
    database.sleep(Duration::ZERO).await;
    let give_up = database.now() + timeout;
    loop {
        match step().await {
            Err(error) if is_final(&error) => return Err(error.into()),
            Err(_) if database.now() < give_up => database.sleep(Duration::from_millis(100)).await,
            outcome => return Ok(outcome?),
        }
    }
}

fn is_final(error: &Error) -> bool {
    matches!(error, Error::TooLarge(_) | Error::HistoryLost | Error::Sealed)
}

/// Whether the cluster or the archive was out of reach, so that the same command may succeed later.
pub fn may_pass(error: &anyhow::Error) -> bool {
    error.is::<FailedRequest>() || error.downcast_ref().is_some_and(|error| !is_final(error))
}

async fn begin_at(database: &Database, snapshot: Epoch) -> Result<Transaction> {
    let begin = async || {
        let transaction = database.begin(Isolation::Snapshot);
        transaction.stop_tracking();
        transaction.import_snapshot(snapshot).await.map(|()| transaction)
    };
    persist(database, begin).await
}

/// Reads some keys of one bucket at a given snapshot, through any fault that passes.
pub struct TableScan<'a> {
    database: &'a Database,
    transaction: Transaction,
    rest: Option<KeyRange>,
}

impl<'a> TableScan<'a> {
    pub async fn new(database: &'a Database, snapshot: Epoch, keys: KeyRange) -> Result<TableScan<'a>> {
        Ok(TableScan { database, transaction: begin_at(database, snapshot).await?, rest: Some(keys) })
    }

    /// The next rows, which may be none although more follow.
    pub async fn next_page(&mut self) -> Result<Option<Rows>> {
        let Some(range) = self.rest.take() else { return Ok(None) };
        let _permit = self.database.await_step().await;
        let limit = if self.database.is_beside_clients() { PAGE_ROWS_BESIDE_CLIENTS } else { PAGE_ROWS };
        let scan = [Scan { limit, ..Scan::whole(range) }];
        let read = async || {
            self.transaction.end_statement();
            match self.transaction.scan(&scan, Reading::Untracked).await {
                // We cannot move to a newer snapshot, so there is no point in trying again.
                Err(error @ Error::SnapshotTooOld) => Ok(Err(error)),
                outcome => outcome.map(Ok),
            }
        };
        let page = persist(self.database, read).await??.remove(0);
        // Each byte is also compressed and stored.
        let bytes: usize = page.rows.iter().map(|(key, row)| key.len() + row.len()).sum();
        self.database.charge_step(Cost::of_reading(page.rows.len(), 3 * bytes));
        self.rest = page.rest;
        Ok(Some(page.rows))
    }
}
