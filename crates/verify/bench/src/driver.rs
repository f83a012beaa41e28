//! Runs one part of each round: a few threads, each with its own runtime, connections and share of the arrivals.
//!
//! The threads keep their connections from round to round. They share the stock, and a flag that stops a round.

mod pool;
mod worker;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use tokio::sync::mpsc;

use crate::arguments::Client;
use crate::plan::Plan;
use crate::record::{Record, Second};
use crate::steering::Steering;
use crate::stock::Catalogue;

pub struct Driver {
    client: Client,
    catalogue: Arc<Catalogue>,
    steering: Option<Arc<Steering>>,
    seed: u64,
    rounds: u64,
    threads: Vec<Thread>,
}

/// It ends when this is dropped.
struct Thread {
    tasks: mpsc::Sender<Arc<Run>>,
    readiness: mpsc::Receiver<Result<()>>,
}

enum Task {
    Sell,
    /// Look up every order that has been acknowledged.
    Confirm,
}

/// What the threads share during one task.
struct Run {
    task: Task,
    plan: Plan,
    client: Client,
    catalogue: Arc<Catalogue>,
    steering: Option<Arc<Steering>>,
    seed: u64,
    start: Instant,
    /// One for each thread. Only the progress report ever contends for it.
    records: Vec<Mutex<Record>>,
    stopped: AtomicBool,
}

impl Run {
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

impl Driver {
    pub async fn connect(client: &Client, catalogue: Catalogue, plan: &Plan) -> Result<Driver> {
        let scenario = plan.scenario;
        if let Some(buyers) = client.buyers {
            ensure!(
                buyers.get() < client.company.part.count,
                "--buyers must leave some parts for the readers"
            );
            ensure!(
                plan.is_open_loop() && scenario.mix().reads > 0.0,
                "--buyers is for peak or cold, with --rate"
            );
        }
        let (cores, connections) =
            (std::thread::available_parallelism().map_or(1, usize::from), client.connections as usize);
        let count = client.threads.map_or(cores.div_ceil(4), usize::from).min(connections / 2);
        let opens_orders = client.open_orders;
        let spawn = |thread| {
            let ((tasks, inbox), (outbox, readiness)) = (mpsc::channel(1), mpsc::channel(1));
            let (urls, numbers) =
                (client.urls.clone(), connections * thread / count..connections * (thread + 1) / count);
            std::thread::spawn(move || {
                let outcome = crate::block_on(worker::work(
                    thread,
                    &urls,
                    numbers,
                    (scenario, opens_orders),
                    inbox,
                    &outbox,
                ));
                let _ = outbox.blocking_send(outcome);
            });
            Thread { tasks, readiness }
        };
        let mut driver = Driver {
            client: client.clone(),
            catalogue: Arc::new(catalogue),
            steering: Steering::start(client).await?,
            seed: client.seed.unwrap_or_else(rand::random),
            rounds: 0,
            threads: (0..count).map(spawn).collect(),
        };
        driver.until_ready().await?;
        Ok(driver)
    }

    pub fn catalogue(&self) -> &Catalogue {
        &self.catalogue
    }

    /// A part that hears of `start` too late begins with a backlog, which its latencies show.
    pub async fn sell(&mut self, plan: Plan, start: SystemTime) -> Result<Record> {
        self.perform(Task::Sell, plan, start).await
    }

    pub async fn confirm(&mut self, plan: Plan) -> Result<Record> {
        let record = self.perform(Task::Confirm, plan, SystemTime::now()).await?;
        Ok(Record { sold_out_draws: self.catalogue.sold_out_draws.load(Ordering::Relaxed), ..record })
    }

    async fn perform(&mut self, task: Task, plan: Plan, start: SystemTime) -> Result<Record> {
        let part = self.client.company.part.index;
        let names = self.client.urls.iter().map(|url| match plan.parts {
            1 => url.to_string(),
            _ => format!("{url} from part {part}"),
        });
        let mut blank = Record::new(plan.clone(), part, self.seed, names);
        blank.started_at_ms = start.duration_since(UNIX_EPOCH)?.as_millis() as u64;
        blank.is_steered = self.steering.is_some() && plan.is_open_loop();
        blank.host = self.client.name.as_ref().unwrap_or(&self.client.urls[0].host).clone();
        let shows_progress =
            matches!(task, Task::Sell) && !self.client.quiet && !plan.is_trial && plan.parts == 1;
        let run = Arc::new(Run {
            task,
            plan,
            client: self.client.clone(),
            catalogue: self.catalogue.clone(),
            steering: self.steering.clone(),
            seed: self.seed.wrapping_add(self.rounds << 32),
            start: instant(start),
            records: self.threads.iter().map(|_| Mutex::new(blank.clone())).collect(),
            stopped: AtomicBool::new(false),
        });
        self.rounds += 1;
        for Thread { tasks, .. } in &self.threads {
            tasks.send(run.clone()).await.ok().context("a thread has failed")?;
        }
        tokio::select! {
            outcome = self.until_ready() => outcome?,
            () = watch(&run), if shows_progress => {}
        }
        let take = |thread| std::mem::replace(&mut *run.record(thread), blank.clone());
        Ok(Record::merged((0..self.threads.len()).map(take)))
    }

    async fn until_ready(&mut self) -> Result<()> {
        for Thread { readiness, .. } in &mut self.threads {
            readiness.recv().await.context("a thread has failed")??;
        }
        Ok(())
    }
}

pub fn instant(time: SystemTime) -> Instant {
    match time.elapsed() {
        Ok(past) => Instant::now() - past,
        Err(future) => Instant::now() + future.duration(),
    }
}

/// Prints a line for each second of the plan, and never returns.
async fn watch(run: &Run) {
    for shown in 1..=run.plan.seconds() {
        // A quarter of a second late, so that the second's slower answers are in its p99.
        tokio::time::sleep_until((run.start + Duration::from_millis(u64::from(shown) * 1000 + 250)).into())
            .await;
        if run.is_stopped() {
            break;
        }
        let mut second = Second::default();
        (0..run.records.len()).for_each(|thread| second.absorb(&run.record(thread).sum(shown - 1..shown)));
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
    std::future::pending().await
}
