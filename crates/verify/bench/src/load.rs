//! Creates the rows of `benchmarks/onsale/load.sh`, through every gateway at once.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;

use crate::arguments::{Load, Size};
use crate::history::History;
use crate::meeting::Meeting;
use crate::session::Session;
use crate::stock::SEATS_PER_EVENT;

const SCHEMA: &str = include_str!("../../../../benchmarks/onsale/schema.sql");
const COVERING_INDEX: &str = "orders_of_account";
/// The sequence from which all parts draw the history's batches. So a slow part takes fewer, and the rows arrive nearly in order.
const NEXT_BATCH: &str = "bench_next_batch";
/// Follows their number in the comment on the table, from which an audit learns it.
const PAST_ORDERS: &str = " past orders were loaded";
const COPY_ORDERS: &str = "COPY orders FROM STDIN";
/// A history of this size goes in one `COPY`, whose rows Ledgerline sorts into files. A larger one is worth many gateways.
const ONE_COPY_BYTES: Range<u64> = 256 << 20..32 << 30;
const ONE_COPY_TIMEOUT: Duration = Duration::from_secs(3 * 3600);
const LOOKUPS_PER_QUERY: usize = 500;
const WALLETS_PER_BATCH: i64 = 50_000;
pub const OPENING_BALANCE: i64 = 100_000_000;

/// Statements that each commit by themselves.
pub struct Batch {
    statements: Vec<String>,
    /// The input, if the statement is a COPY.
    lines: Option<String>,
    rows: i64,
}

impl Size {
    /// The statements that make the empty tables.
    pub fn schema(&self) -> Vec<String> {
        let mut statements = Vec::from_iter(SCHEMA.split_terminator(";\n").map(|it| it.trim().to_owned()));
        if self.covering_index {
            let columns = "(account_id) INCLUDE (order_id, event_id, total, status)";
            statements.retain(|statement| !statement.starts_with("CREATE INDEX"));
            statements.push(format!("CREATE INDEX {COVERING_INDEX} ON orders {columns}"));
        }
        if self.history > 0 && self.details > 0 {
            statements.push("ALTER TABLE orders ADD COLUMN IF NOT EXISTS details text".into());
        }
        statements
    }
}

/// As [`event`] has SQL compute it.
pub fn price_of(seat: i64) -> i64 {
    25_000 - seat / 1000 * 400
}

pub fn event(id: i64, seats: i64) -> Batch {
    let series = format!("generate_series(0, {}) AS n", seats - 1);
    let statements = vec![
        format!("INSERT INTO seats SELECT {id}, n, 25000 - n / 1000 * 400, NULL FROM {series}"),
        format!("INSERT INTO inventory VALUES ({id}, {seats}, {seats})"),
    ];
    Batch { statements, lines: None, rows: seats }
}

fn wallets(first: i64, accounts: i64) -> Batch {
    let rows = WALLETS_PER_BATCH.min(accounts - first);
    let series = format!("generate_series({first}, {}) AS n", first + rows - 1);
    let statement = format!("INSERT INTO wallets SELECT n, {OPENING_BALANCE} FROM {series}");
    Batch { statements: vec![statement], lines: None, rows }
}

fn past_orders(history: &History, numbers: Range<i64>) -> Batch {
    let (rows, statements) = (numbers.end - numbers.start, vec![COPY_ORDERS.into()]);
    Batch { statements, lines: Some(history.lines(numbers)), rows }
}

pub async fn load(load: &Load, meeting: &mut Meeting<'_>) -> Result<()> {
    let began = Instant::now();
    meeting.ensure_nobody_is_absent()?;
    let mut first = Session::open(&load.urls, 0, &[]).await?;
    let history = History::new(&load.size);
    if meeting.is_chair() && !load.resume {
        create_tables(&mut first, load).await?;
    }
    meeting.announce(()).await?;

    let (part, batches) = (load.company.part, Vec::from_iter(history.batches()));
    let stock_rows = if load.resume { 0 } else { load.size.accounts + load.size.events * SEATS_PER_EVENT };
    let loader = Loader { load, began, shown: Cell::new(began), total: stock_rows + load.size.history };
    let firsts = (0..load.size.accounts).step_by(WALLETS_PER_BATCH as usize);
    let stock = (firsts.map(|first| wallets(first, load.size.accounts)))
        .chain((0..load.size.events).map(|id| event(id, SEATS_PER_EVENT)))
        .take_while(|_| !load.resume);
    let mut rows = loader.insert_share(part.of(stock)).await?;

    if load.company.part.count == 1 && !load.resume && ONE_COPY_BYTES.contains(&history.bytes()) {
        // If it fails, the batches follow one by one.
        let copy = async |connection: &mut client::Connection| {
            connection.begin_copy(COPY_ORDERS)?;
            for numbers in &batches {
                loader.show(stock_rows + numbers.start);
                connection.send_copy_data(history.lines(numbers.clone()).as_bytes()).await?;
            }
            connection.end_copy().await
        };
        rows += first.persist_for(ONE_COPY_TIMEOUT, copy).await.map_or(0, |rows| rows as i64);
    } else if first.finds(&format!("SELECT 1 WHERE to_regclass('{NEXT_BATCH}') IS NOT NULL")).await? {
        let draw = async |session: &mut Session<'_>| {
            let numbers = batches.get(draw_batch(session).await?);
            numbers.inspect(|numbers| loader.show(stock_rows + numbers.start));
            Ok(numbers.map(|numbers| past_orders(&history, numbers.clone())))
        };
        rows += loader.insert_all(draw).await?;
        meeting.report((), 3 * began.elapsed()).await?;
        meeting.ensure_nobody_is_absent().context("the load is incomplete")?;
        meeting.announce(()).await?;
    }
    // A batch may have been drawn by a load that was interrupted, or by a query whose answer was lost.
    let unloaded = without_loaded(&mut first, &history, part.of(history.batches()).collect()).await?;
    rows += loader.insert_share(unloaded.into_iter().map(|numbers| past_orders(&history, numbers))).await?;

    let total: i64 = meeting.report(rows, 3 * began.elapsed()).await?.into_iter().sum();
    meeting.ensure_nobody_is_absent().context("the load is incomplete")?;
    if !meeting.is_chair() {
        return Ok(());
    }
    apply(&mut first, &format!("DROP SEQUENCE IF EXISTS {NEXT_BATCH}"), None).await?;
    let comment = format!("COMMENT ON TABLE orders IS '{}{PAST_ORDERS}'", history.orders);
    apply(&mut first, &comment, None).await?;
    apply(&mut first, "ANALYZE", None).await?;

    let seconds = began.elapsed().as_secs_f64();
    println!("Loaded {total} rows in {seconds:.1} s ({:.0} a second).", total as f64 / seconds);
    Ok(())
}

/// How many the last complete load has made. Zero if the tables were filled in another way.
pub(crate) async fn past_orders_loaded(connection: &mut client::Connection) -> client::Result<u64> {
    let mut count = None;
    let read =
        |row: client::Row| count = row.text(0).and_then(|it| it.strip_suffix(PAST_ORDERS)?.parse().ok());
    connection.query("SELECT obj_description('orders'::regclass, 'pg_class')", read).await?;
    Ok(count.unwrap_or(0))
}

/// One part's connections, and its display of progress.
struct Loader<'a> {
    load: &'a Load,
    began: Instant,
    shown: Cell<Instant>,
    total: i64,
}

impl Loader<'_> {
    /// Inserts batches on every connection, until there is no `next`. Returns how many rows they had.
    async fn insert_all(&self, next: impl AsyncFn(&mut Session<'_>) -> Result<Option<Batch>>) -> Result<i64> {
        let work = async |number| {
            let (mut session, mut rows) = (Session::open(&self.load.urls, number, &[]).await?, 0);
            while let Some(batch) = next(&mut session).await? {
                insert(&mut session, &batch).await?;
                rows += batch.rows;
            }
            anyhow::Ok(rows)
        };
        let connections = self.load.connections.get() * self.load.urls.len();
        Ok(try_join_all((0..connections).map(work)).await?.into_iter().sum())
    }

    /// The same for this part's own `batches`.
    async fn insert_share(&self, batches: impl Iterator<Item = Batch>) -> Result<i64> {
        let (batches, begun) = (RefCell::new(batches), Cell::new(0));
        self.insert_all(async |_| {
            // The other parts are taken to be as far.
            self.show(begun.get() * i64::from(self.load.company.part.count));
            Ok(batches.borrow_mut().next().inspect(|batch| begun.update(|rows| rows + batch.rows)))
        })
        .await
    }

    fn show(&self, rows: i64) {
        let Loader { load, began, shown, total } = self;
        if load.company.part.index == 0 && rows > 0 && shown.get().elapsed() > Duration::from_secs(2) {
            shown.set(Instant::now());
            eprintln!("{:>4} s  {} of {total} rows", began.elapsed().as_secs(), rows.min(*total));
        }
    }
}

/// The place of a batch of the history that nobody else has been given.
async fn draw_batch(session: &mut Session<'_>) -> client::Result<usize> {
    let (query, mut drawn) = (format!("SELECT nextval('{NEXT_BATCH}') - 1"), 0);
    let mut keep = |row: client::Row| drawn = row.integer(0).unwrap_or(0) as usize;
    session.persist(async |connection| connection.query(&query, &mut keep).await).await?;
    Ok(drawn)
}

/// Those of `batches` that are not in the database. A batch is one transaction, so its first order stands for all.
async fn without_loaded(
    session: &mut Session<'_>,
    history: &History,
    mut batches: Vec<Range<i64>>,
) -> Result<Vec<Range<i64>>> {
    let mut loaded = HashSet::new();
    for batches in batches.chunks(LOOKUPS_PER_QUERY) {
        let ids = Vec::from_iter(batches.iter().map(|numbers| history.first_id(numbers.start).to_string()));
        let query = format!("SELECT order_id FROM orders WHERE order_id IN ({})", ids.join(", "));
        let mut keep = |row: client::Row| loaded.extend(row.integer(0));
        session.persist(async |connection| connection.query(&query, &mut keep).await).await?;
    }
    batches.retain(|numbers| !loaded.contains(&history.first_id(numbers.start)));
    Ok(batches)
}

async fn create_tables(session: &mut Session<'_>, load: &Load) -> Result<()> {
    for table in ["orders", "seats", "inventory", "wallets"].iter().filter(|_| load.replace) {
        apply(session, &format!("DROP TABLE IF EXISTS {table}"), None).await?;
    }
    for statement in &load.size.schema() {
        apply(session, statement, None).await.context("creating the tables (--replace drops old ones)")?;
    }
    apply(session, &format!("DROP SEQUENCE IF EXISTS {NEXT_BATCH}"), None).await?;
    if load.size.history > 0 {
        apply(session, &format!("CREATE SEQUENCE {NEXT_BATCH}"), None).await?;
    }
    Ok(())
}

/// Whether the tables were loaded with `--covering-index`.
pub async fn has_covering_index(urls: &[client::Url]) -> Result<bool> {
    let query = format!("SELECT 1 WHERE to_regclass('{COVERING_INDEX}') IS NOT NULL");
    Session::new(urls, 0, &[]).finds(&query).await
}

pub async fn insert(session: &mut Session<'_>, batch: &Batch) -> Result<()> {
    for statement in &batch.statements {
        apply(session, statement, batch.lines.as_deref()).await.with_context(|| statement.clone())?;
    }
    Ok(())
}

/// Runs a statement exactly once. If a try ended in doubt, the next finding its work done means success.
async fn apply(session: &mut Session<'_>, statement: &str, lines: Option<&str>) -> client::Result<()> {
    let mut doubted = false;
    let once = async |connection: &mut client::Connection| {
        let doubted_before = std::mem::replace(&mut doubted, true);
        let outcome = match lines {
            Some(lines) => connection.copy_in(statement, lines.as_bytes()).await,
            None => connection.run(statement).await,
        };
        match outcome {
            Err(error) if doubted_before && matches!(error.code(), "23505" | "42P07") => Ok(()),
            Err(error) => {
                doubted = doubted_before || error.leaves_doubt();
                Err(error)
            }
            Ok(_) => Ok(()),
        }
    };
    session.persist(once).await
}
