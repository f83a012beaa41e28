//! Clients that run the workloads and write down what happens.
//!
//! Invariant: every operation that was begun is in the history, whatever became of it. A client stays with one
//! gateway, so that what one gateway acknowledges is soon read at another.

mod drivers;
mod errands;
mod feed;
mod stalls;

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use client::{Connection, Url, within};
use futures_util::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use self::drivers::Driver;
use crate::check::{Promise, Violation};
use crate::history::{Event, Operation, Outcome, Status, Tables, Writer};
use crate::transaction::Transaction;
use crate::workloads::{self, Call, Sizes, chores, offices, rolls, tallies};

pub const OPERATION_LIMIT: Duration = Duration::from_secs(15);
const CONNECT_LIMIT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long a cluster may take to serve again once its faults have ended.
const RECOVERY_LIMIT: Duration = Duration::from_secs(60);
const PROBE_PAUSE: Duration = Duration::from_millis(10);
const GLANCE_PAUSE: Duration = Duration::from_millis(200);
const CHORE_PAUSE: Duration = Duration::from_millis(500);
const READ_COMMITTED_CLIENTS: usize = 6;
const SILENCE_MICROSECONDS: u64 = 200_000;
/// Besides every transaction in doubt, one in this many has its status asked for.
const STATUS_SAMPLE: i64 = 50;

#[derive(Debug, clap::Args)]
pub struct Clients {
    /// Clients in all, besides a few probes for each gateway
    #[arg(long, default_value_t = 24)]
    clients: usize,
    /// The longest pause between two transactions of one client
    #[arg(long, default_value_t = 10)]
    pause_ms: u64,
    /// Also record this program at each gateway. `tests/clients/with-drivers` adds one for each stock driver [default: none]
    #[arg(long = "driver", value_name = "COMMAND")]
    drivers: Vec<String>,
}

struct Recorder<'a> {
    urls: &'a [Url],
    /// The same gateways, by their Unix sockets if those are known.
    sockets: &'a [Url],
    clerk_password: String,
    writer: &'a Writer,
    sizes: Sizes,
    last_id: Cell<i64>,
    stopped_at: Cell<Option<Instant>>,
    have_clients_finished: Cell<bool>,
    random: RefCell<SmallRng>,
}

struct Client {
    gateway: usize,
    url: Url,
    probe: bool,
    connection: Option<Connection>,
}

/// Creates the tables, runs clients while `meanwhile` lasts, and reads the final state.
pub fn record(
    urls: &[Url],
    sockets: &[Url],
    clients: &Clients,
    expected: Duration,
    writer: &Writer,
    meanwhile: impl FnOnce() -> Result<()> + Send,
) -> Result<()> {
    let [urls, sockets] =
        &[urls, sockets].map(|urls| Vec::from_iter(urls.iter().cloned().map(Url::with_keepalives)));
    let recorder = Recorder {
        urls,
        sockets,
        clerk_password: format!("{:x}", rand::random::<u128>()),
        writer,
        sizes: Sizes { rounds: (2 * expected.as_secs() as i64).clamp(8, 2000), gateways: urls.len() },
        last_id: Cell::new(0),
        stopped_at: Cell::new(None),
        have_clients_finished: Cell::new(false),
        random: RefCell::new(SmallRng::from_os_rng()),
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(recorder.create_tables())?;
    let replica = runtime.block_on(recorder.subscribe()).context("subscribing to the tables")?;
    let drivers = runtime.block_on(recorder.start_drivers(&clients.drivers))?;
    eprintln!("Recording {} clients at {} gateways.", clients.clients, urls.len());
    std::thread::scope(|scope| {
        let meanwhile = scope.spawn(meanwhile);
        let clients = recorder.run(clients, drivers, || meanwhile.is_finished());
        let consumer = try_join_all(replica.map(|replica| recorder.consume(replica)));
        runtime.block_on(async { tokio::try_join!(clients, consumer) })?;
        meanwhile.join().expect("it does not panic")
    })
}

impl Recorder<'_> {
    async fn run(&self, clients: &Clients, drivers: Vec<Driver>, is_over: impl Fn() -> bool) -> Result<()> {
        let count = self.urls.len();
        let reader = |gateway| tallies::Call::probe_read((gateway + 1) % count);
        tokio::try_join!(
            try_join_all((0..clients.clients).map(|number| self.work(number % count, clients.pause_ms))),
            try_join_all((0..count).map(|gateway| self.probe(gateway, tallies::Call::probe_write(gateway)))),
            try_join_all((0..count).map(|gateway| self.probe(gateway, reader(gateway)))),
            try_join_all((0..count).map(|gateway| self.listen(gateway))),
            try_join_all((0..count).map(|gateway| self.relay(gateway, (gateway + 1) % count))),
            try_join_all((0..count).map(|gateway| self.relay_to_a_lock(gateway, (gateway + 1) % count))),
            try_join_all(
                (0..count * tallies::ROWS).map(|number| self.glance(number % count, number / count))
            ),
            try_join_all(
                (0..READ_COMMITTED_CLIENTS).map(|number| self.work_at_read_committed(number % count))
            ),
            try_join_all(drivers.into_iter().map(|driver| self.drive(driver))),
            self.do_chores(),
            self.watch_processors(),
            self.watch_disk(),
            self.run_errands(),
            async {
                while !is_over() {
                    sleep(RETRY_PAUSE).await;
                }
                self.stopped_at.set(Some(Instant::now()));
                Ok(())
            },
        )?;
        self.read_final_state().await?;
        self.have_clients_finished.set(true);
        Ok(())
    }

    async fn create_tables(&self) -> Result<()> {
        let url = &self.urls[0];
        let tables = workloads::schema(self.sizes).into_iter();
        set_up(url, tables.chain(offices::hire_clerk(&self.clerk_password)).chain(rolls::create_database()))
            .await?;
        set_up(&url.clone().with_database(rolls::DATABASE), rolls::schema(self.sizes)).await
    }

    async fn work_at_read_committed(&self, gateway: usize) -> Result<()> {
        let mut client = self.client(gateway);
        client.url = client.url.with_database(rolls::DATABASE);
        while self.stopped_at.get().is_none() {
            let call =
                Call::draw_for_read_committed(&mut self.random.borrow_mut(), self.last_id.get(), self.sizes);
            self.perform(&mut client, call).await?;
            sleep(PROBE_PAUSE).await;
        }
        Ok(())
    }

    async fn work(&self, gateway: usize, pause_ms: u64) -> Result<()> {
        let mut client = self.client(gateway);
        while self.stopped_at.get().is_none() {
            let call = Call::draw(&mut self.random.borrow_mut(), self.last_id.get(), self.sizes);
            self.perform(&mut client, call).await?;
            let pause = self.random.borrow_mut().random_range(0..=pause_ms);
            sleep(Duration::from_millis(pause)).await;
        }
        Ok(())
    }

    /// Reads at one gateway the instant that another has acknowledged a write: freshness at its tightest.
    async fn relay(&self, from: usize, to: usize) -> Result<()> {
        let [mut writer, mut reader] = [from, to].map(|gateway| self.client(gateway));
        while self.stopped_at.get().is_none() {
            self.perform(&mut writer, Call::Tallies(tallies::Call::Bump { tally: 0 })).await?;
            self.perform(&mut reader, Call::Tallies(tallies::Call::Read { tally: 0, totals: None })).await?;
            sleep(PROBE_PAUSE).await;
        }
        Ok(())
    }

    /// The same for a reader that begins with a lock. The row that it locks is changed first, so a snapshot that
    /// has only got as far as that change misses the other.
    async fn relay_to_a_lock(&self, from: usize, to: usize) -> Result<()> {
        let [mut writer, mut reader] = [from, to].map(|gateway| self.client(gateway));
        let seized = tallies::seized(self.sizes);
        while self.stopped_at.get().is_none() {
            for tally in [seized, seized + 1] {
                self.perform(&mut writer, Call::Tallies(tallies::Call::Bump { tally })).await?;
            }
            let seize = tallies::Call::draw_seizure(&mut self.random.borrow_mut(), self.sizes);
            self.perform(&mut reader, Call::Tallies(seize)).await?;
            sleep(PROBE_PAUSE).await;
        }
        Ok(())
    }

    /// Each row has a client of its own, so that those which cannot be read hold up none that can.
    async fn glance(&self, gateway: usize, row: usize) -> Result<()> {
        let (mut client, tally) = (self.client(gateway), (gateway + 1) % self.urls.len() + 1);
        while self.stopped_at.get().is_none() {
            self.perform(&mut client, Call::Tallies(tallies::Call::Glance { tally, row, totals: None }))
                .await?;
            sleep(GLANCE_PAUSE).await;
        }
        Ok(())
    }

    async fn do_chores(&self) -> Result<()> {
        for call in chores::Call::ROTA.into_iter().cycle().take_while(|_| self.stopped_at.get().is_none()) {
            let gateway = self.random.borrow_mut().random_range(0..self.urls.len());
            self.perform(&mut self.client(gateway), Call::Chores(call)).await?;
            sleep(CHORE_PAUSE).await;
        }
        Ok(())
    }

    async fn probe(&self, gateway: usize, call: tallies::Call) -> Result<()> {
        let mut client = Client { probe: true, ..self.client(gateway) };
        let what = format!("{call:?} at {}", client.url);
        self.keep_up(&what, PROBE_PAUSE, async || {
            self.perform(&mut client, Call::Tallies(call.clone())).await
        })
        .await
    }

    /// Repeats `work`, and goes on until it has succeeded once after the faults ended.
    async fn keep_up(
        &self,
        what: &str,
        pause: Duration,
        mut work: impl AsyncFnMut() -> Result<bool>,
    ) -> Result<()> {
        loop {
            let after_faults = self.stopped_at.get().is_some();
            if work().await? && after_faults {
                return Ok(());
            }
            if self.is_overdue() {
                return self.stalled(format!("{what} still fails, a minute after the last fault"));
            }
            sleep(pause).await;
        }
    }

    /// Notes when a gateway answers nothing at all. It cannot be held to the read limit then.
    async fn listen(&self, gateway: usize) -> Result<()> {
        let mut client = self.client(gateway);
        let mut heard_at = self.writer.now();
        while self.stopped_at.get().is_none() {
            sleep(RETRY_PAUSE / 2).await;
            let Some(mut connection) = self.connect(&mut client).await? else { continue };
            if within(CONNECT_LIMIT, connection.run("")).await.is_ok() {
                client.connection = Some(connection);
                let span = std::mem::replace(&mut heard_at, self.writer.now())..heard_at;
                if span.end - span.start > SILENCE_MICROSECONDS {
                    self.writer.write(&Event::Silence { gateway, span })?;
                }
            }
        }
        self.writer.write(&Event::Silence { gateway, span: heard_at..self.writer.now() })
    }

    /// Returns whether the call committed.
    async fn perform(&self, client: &mut Client, call: Call) -> Result<bool> {
        Ok(self.attempt(client, call).await?.is_some_and(|operation| operation.outcome == Outcome::Committed))
    }

    /// Returns `None` if the client could not connect.
    async fn attempt(&self, client: &mut Client, mut call: Call) -> Result<Option<Operation>> {
        let Some(mut connection) = self.connect(client).await? else { return Ok(None) };
        let id = self.last_id.get() + 1;
        self.last_id.set(id);
        let began = self.writer.now();
        let mut transaction = Transaction::new(&mut connection, self.writer, id);
        let result = within(OPERATION_LIMIT, call.run(&mut transaction)).await;
        let span = began..self.writer.now();
        let outcome = transaction.conclude(&result);
        let Transaction { marked, answers, server_id, slowest_read, .. } = transaction;
        if !result.is_err_and(|error| error.is_disconnection())
            && within(OPERATION_LIMIT, connection.roll_back()).await.is_ok()
        {
            client.connection = Some(connection);
        }

        let in_doubt = matches!(outcome, Outcome::InDoubt { .. });
        let status = match server_id.filter(|_| in_doubt || id % STATUS_SAMPLE == 0) {
            Some(server_id) => Some(self.settle(&server_id, client.gateway).await),
            None => None,
        };
        let Client { gateway, probe, .. } = *client;
        let operation = Operation {
            id,
            gateway,
            span,
            call,
            outcome,
            marked,
            opened: answers > 1,
            status,
            slowest_read,
            probe,
            driver: None,
        };
        self.writer.write(&Event::Operation(operation.clone()))?;
        Ok(Some(operation))
    }

    /// Asks the other gateways in turn what became of a transaction, until one knows or says that none will.
    async fn settle(&self, server_id: &str, mut gateway: usize) -> Status {
        let question = format!("SELECT pg_xact_status('{server_id}')");
        loop {
            gateway = (gateway + 1) % self.urls.len();
            let mut reply = None;
            let asking = async {
                let mut connection = within(CONNECT_LIMIT, Connection::open(&self.urls[gateway])).await?;
                connection.query(&question, |row| reply = row.text(0).map(String::from)).await
            };
            let last_reply = match (within(OPERATION_LIMIT, asking).await, reply.as_deref()) {
                (Ok(_), Some("committed")) => return Status::Committed,
                (Ok(_), Some("aborted")) => return Status::Aborted,
                (Ok(_), Some(other)) => other.to_owned(),
                (Ok(_), None) => return Status::Unanswered { last_reply: "NULL".into() },
                (Err(error), _) if error.is_retryable() || error.leaves_doubt() => error.to_string(),
                (Err(error), _) => return Status::Unanswered { last_reply: error.to_string() },
            };
            if self.is_overdue() {
                return Status::Unanswered { last_reply };
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn read_final_state(&self) -> Result<()> {
        let (began, mut failure) = (Instant::now(), String::new());
        for url in self.urls.iter().cycle().take_while(|_| began.elapsed() < RECOVERY_LIMIT) {
            match within(RECOVERY_LIMIT, read_tables(url)).await {
                Ok(tables) => return self.writer.write(&Event::FinalState(tables)),
                Err(error) => failure = error.to_string(),
            }
            sleep(RETRY_PAUSE).await;
        }
        self.stalled(format!("the final state could not be read: {failure}"))
    }

    fn client(&self, gateway: usize) -> Client {
        Client { gateway, url: self.urls[gateway].clone(), probe: false, connection: None }
    }

    /// Takes the client's connection, or makes one. No fault is a reason to deny its role or its database.
    async fn connect(&self, client: &mut Client) -> Result<Option<Connection>> {
        if client.connection.is_some() {
            return Ok(client.connection.take());
        }
        match within(CONNECT_LIMIT, Connection::open(&client.url)).await {
            Ok(connection) => return Ok(Some(connection)),
            Err(error) if error.is_retryable() || error.is_disconnection() => {}
            Err(error) => {
                let evidence = format!("{} turned a client away: {error}", client.url);
                self.writer
                    .write(&Event::Violation(Violation { promise: Promise::HonestErrors, evidence }))?;
            }
        }
        sleep(RETRY_PAUSE).await;
        Ok(None)
    }

    fn is_overdue(&self) -> bool {
        self.stopped_at.get().is_some_and(|stopped_at| stopped_at.elapsed() > RECOVERY_LIMIT)
    }

    fn stalled(&self, evidence: String) -> Result<()> {
        self.writer.write(&Event::Violation(Violation { promise: Promise::Recovers, evidence }))
    }
}

async fn set_up(url: &Url, statements: impl IntoIterator<Item = String>) -> Result<()> {
    let mut connection = Connection::open(url).await.with_context(|| format!("connecting to {url}"))?;
    for statement in statements {
        let began = Instant::now();
        while let Err(error) = within(RECOVERY_LIMIT, connection.run(&statement)).await {
            if !error.is_retryable() || began.elapsed() > RECOVERY_LIMIT {
                return Err(error).context(statement);
            }
            sleep(RETRY_PAUSE).await;
        }
    }
    Ok(())
}

/// Every workload's tables, at one snapshot of each database.
pub async fn read_tables(url: &Url) -> client::Result<Tables> {
    let mut tables = Tables::new();
    read_database(url, &workloads::TABLES, &mut tables).await?;
    read_database(&url.clone().with_database(rolls::DATABASE), &rolls::TABLES, &mut tables).await?;
    Ok(tables)
}

async fn read_database(url: &Url, names: &[&str], tables: &mut Tables) -> client::Result<()> {
    let mut connection = Connection::open(url).await?;
    connection.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await?;
    for &table in names {
        let rows = tables.entry(table.to_owned()).or_default();
        let keep = |row: client::Row| {
            let cells = (0..row.columns()).map(|column| row.text(column).unwrap_or("0"));
            rows.push(cells.flat_map(workloads::numbers).collect());
        };
        connection.query(&format!("SELECT * FROM {table}"), keep).await?;
        rows.sort();
    }
    Ok(())
}
