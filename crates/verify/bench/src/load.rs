//! Creates the rows of `benchmarks/onsale/load.sh`, through every gateway at once.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;

use crate::arguments::Load;
use crate::history::History;
use crate::meeting::Meeting;
use crate::session::Session;
use crate::stock::SEATS_PER_EVENT;

const SCHEMA: &str = include_str!("../../../../benchmarks/onsale/schema.sql");
const COVERING_INDEX: &str = "orders_of_account";
const WALLETS_PER_BATCH: i64 = 50_000;
pub const OPENING_BALANCE: i64 = 100_000_000;

/// Statements that each commit by themselves.
pub struct Batch {
    statements: Vec<String>,
    /// The input, if the statement is a COPY.
    lines: Option<String>,
    rows: i64,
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
    let (rows, statements) = (numbers.end - numbers.start, vec!["COPY orders FROM STDIN".into()]);
    Batch { statements, lines: Some(history.lines(numbers)), rows }
}

pub async fn load(load: &Load, meeting: &mut Meeting<'_>) -> Result<()> {
    let began = Instant::now();
    meeting.ensure_nobody_is_absent()?;
    let mut first = Session::open(&load.urls, 0, &[]).await?;
    let history = History::new(load);
    if meeting.is_chair() && !load.resume {
        create_tables(&mut first, load).await?;
        if history.has_details() {
            apply(&mut first, "ALTER TABLE orders ADD COLUMN IF NOT EXISTS details text", None).await?;
        }
    }
    meeting.announce(()).await?;

    let firsts = (0..load.accounts).step_by(WALLETS_PER_BATCH as usize);
    let stock = (firsts.map(|first| wallets(first, load.accounts)))
        .chain((0..load.events).map(|id| event(id, SEATS_PER_EVENT)))
        .take_while(|_| !load.resume);
    let part = load.company.part;
    let mut unloaded: Vec<_> = part.of(history.batches()).collect();
    if load.resume {
        unloaded = without_loaded(&mut first, &history, unloaded).await?;
    }
    let total = match load.resume {
        true => unloaded.iter().map(|it| it.end - it.start).sum::<i64>() * i64::from(part.count),
        false => load.accounts + load.events * SEATS_PER_EVENT + load.history,
    };
    let batches = part.of(stock).chain(unloaded.into_iter().map(|numbers| past_orders(&history, numbers)));
    let (batches, done, shown) = (RefCell::new(batches), Cell::new(0), Cell::new(began));
    let next = || batches.borrow_mut().next();
    let work = async |number| {
        let mut session = Session::open(&load.urls, number, &[]).await?;
        while let Some(batch) = next() {
            insert(&mut session, &batch).await?;
            done.set(done.get() + batch.rows);
            if part.index == 0 && shown.get().elapsed() > Duration::from_secs(2) {
                shown.set(Instant::now());
                // The other parts are taken to be as far.
                let done = total.min(done.get() * i64::from(part.count));
                eprintln!("{:>4} s  {done} of {total} rows", began.elapsed().as_secs());
            }
        }
        anyhow::Ok(())
    };
    try_join_all((0..load.connections.get() * load.urls.len()).map(work)).await?;
    meeting.report((), 3 * began.elapsed()).await?;
    meeting.ensure_nobody_is_absent().context("the load is incomplete")?;
    if !meeting.is_chair() {
        return Ok(());
    }
    apply(&mut first, "ANALYZE", None).await?;

    let seconds = began.elapsed().as_secs_f64();
    println!("Loaded {total} rows in {seconds:.1} s ({:.0} a second).", total as f64 / seconds);
    Ok(())
}

/// Those of `batches` that are not in the database. A batch is one transaction, so its first order stands for all.
async fn without_loaded(
    session: &mut Session<'_>,
    history: &History,
    batches: Vec<Range<i64>>,
) -> Result<Vec<Range<i64>>> {
    let mut unloaded = Vec::new();
    for numbers in batches {
        let query = format!("SELECT 1 FROM orders WHERE order_id = {}", history.first_id(numbers.start));
        let mut is_loaded = false;
        session.persist(async |connection| connection.query(&query, |_| is_loaded = true).await).await?;
        unloaded.extend((!is_loaded).then_some(numbers));
    }
    Ok(unloaded)
}

async fn create_tables(session: &mut Session<'_>, load: &Load) -> Result<()> {
    for table in ["orders", "seats", "inventory", "wallets"].iter().filter(|_| load.replace) {
        apply(session, &format!("DROP TABLE IF EXISTS {table}"), None).await?;
    }
    for statement in SCHEMA.split(';').map(str::trim).filter(|statement| !statement.is_empty()) {
        apply(session, statement, None).await.context("creating the tables (--replace drops old ones)")?;
    }
    if load.covering_index {
        let columns = "(account_id) INCLUDE (order_id, event_id, total, status)";
        apply(session, &format!("CREATE INDEX {COVERING_INDEX} ON orders {columns}"), None).await?;
        apply(session, "DROP INDEX IF EXISTS orders_by_account", None).await?;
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
