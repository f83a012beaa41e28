//! Runs one part of a plan: a few threads, each with its own runtime, connections and share of the arrivals.
//!
//! The threads meet only to start together. After that they share the stock and a flag that stops the run.

mod worker;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Barrier, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};

use crate::arguments::Client;
use crate::plan::Plan;
use crate::record::{Record, Second};
use crate::stock::Catalogue;

/// What the threads of a part share.
struct Run<'a> {
    plan: &'a Plan,
    client: &'a Client,
    catalogue: &'a Catalogue,
    seed: u64,
    /// One for each thread. Only the progress report ever contends for it.
    records: Vec<Mutex<Record>>,
    /// Passed twice by every thread and their parent: when all are connected, and when `start` is set.
    gate: Barrier,
    start: OnceLock<Instant>,
    stopped: AtomicBool,
}

impl Run<'_> {
    fn record(&self, thread: usize) -> MutexGuard<'_, Record> {
        self.records[thread].lock().expect("no thread panics")
    }

    fn stop(&self) {
        self.stopped.store(true, Ordering::Relaxed);
    }

    fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed)
    }
}

pub fn drive(plan: Plan, client: &Client, catalogue: &Catalogue) -> Result<Record> {
    ensure!(plan.parts == 1 || client.start_at.is_some(), "a run in parts needs --start-at");
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = client.threads.map_or(cores.div_ceil(4), usize::from).min(client.connections as usize / 2);
    let seed = client.seed.unwrap_or_else(rand::random);
    let names = client.urls.iter().map(|url| match plan.parts {
        1 => url.to_string(),
        _ => format!("{url} from part {}", client.part.index),
    });
    let mut whole = Record::new(plan.clone(), client.part.index, seed, names);
    let run = Run {
        plan: &plan,
        client,
        catalogue,
        seed,
        records: (0..threads).map(|_| Mutex::new(whole.clone())).collect(),
        gate: Barrier::new(threads + 1),
        start: OnceLock::new(),
        stopped: AtomicBool::new(false),
    };
    whole.started_at_ms = std::thread::scope(|scope| {
        let run = &run;
        let workers: Vec<_> =
            (0..threads).map(|thread| scope.spawn(move || worker::work(run, thread))).collect();
        run.gate.wait();
        let started_at_ms = set_start(run);
        run.gate.wait();
        watch(run, || workers.iter().all(|worker| worker.is_finished()));
        workers.into_iter().try_for_each(|worker| worker.join().expect("no thread panics"))?;
        started_at_ms
    })?;
    run.records.into_iter().for_each(|record| whole.absorb(record.into_inner().expect("no thread panics")));
    Ok(whole)
}

/// Leaves `start` unset if the run cannot begin, which sends the threads home.
fn set_start(run: &Run) -> Result<u64> {
    ensure!(!run.is_stopped(), "not every connection could be made");
    let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
    let start = run.client.start_at.map_or(now, |seconds| Duration::from_secs(seconds.into()));
    let wait =
        start.checked_sub(now).context("--start-at had passed by the time every connection was made")?;
    run.start.get_or_init(|| Instant::now() + wait);
    Ok(start.as_millis() as u64)
}

/// Prints a line for each second of the plan, until the threads are done.
fn watch(run: &Run, done: impl Fn() -> bool) {
    let mut shown = 0;
    while !done() {
        std::thread::sleep(Duration::from_millis(50));
        // A quarter of a second late, so that the second's slower answers are in its p99.
        let due = Duration::from_millis(u64::from(shown) * 1000 + 1250);
        let is_due = run.start.get().is_some_and(|start| start.elapsed() > due);
        if is_due && shown < run.plan.seconds() && !run.client.quiet && !run.is_stopped() {
            let mut second = Second::default();
            (0..run.records.len())
                .for_each(|thread| second.absorb(&run.record(thread).sum(shown..shown + 1)));
            shown += 1;
            let p99 = |latency: &crate::histogram::Histogram| latency.quantile_ms(0.99).unwrap_or(0.0);
            eprintln!(
                "{shown:>4} s {:>7} commits, p99 {:>6.1} ms {:>8} reads, p99 {:>6.1} ms {:>6} refused {:>6} retried \
                 {:>4} failed",
                second.commits(),
                p99(&second.commit_latency),
                second.reads,
                p99(&second.read_latency),
                second.refusals,
                second.retries,
                second.failed_writes + second.failed_reads,
            );
        }
    }
}
