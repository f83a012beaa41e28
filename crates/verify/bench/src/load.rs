//! Creates the rows of `benchmarks/onsale/load.sh`, through every gateway at once.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;

use crate::arguments::Load;
use crate::meeting::Meeting;
use crate::session::Session;
use crate::stock::SEATS_PER_EVENT;
use crate::traffic::ORDER_ID_MAX;

const SCHEMA: &str = include_str!("../../../../benchmarks/onsale/schema.sql");
const WALLETS_PER_BATCH: i64 = 50_000;
const PAST_ORDERS_PER_BATCH: i64 = 20_000;
const ORDERS_PER_PAST_EVENT: i64 = 20_000;
const YEARS_OF_HISTORY: i64 = 8;
/// Coprime with the number of order ids, and near its golden section, so past orders lie evenly among all ids.
const ORDER_ID_STRIDE: i64 = 5_562_305_898_749_053_643;
pub const OPENING_BALANCE: i64 = 100_000_000;

/// Statements that each commit by themselves.
pub struct Batch {
    statements: Vec<String>,
    rows: i64,
}

pub fn event(id: i64, seats: i64) -> Batch {
    let series = format!("generate_series(0, {}) AS n", seats - 1);
    let statements = vec![
        format!("INSERT INTO seats SELECT {id}, n, 25000 - n / 1000 * 400, NULL FROM {series}"),
        format!("INSERT INTO inventory VALUES ({id}, {seats}, {seats})"),
    ];
    Batch { statements, rows: seats }
}

fn wallets(first: i64, accounts: i64) -> Batch {
    let rows = WALLETS_PER_BATCH.min(accounts - first);
    let series = format!("generate_series({first}, {}) AS n", first + rows - 1);
    Batch { statements: vec![format!("INSERT INTO wallets SELECT n, {OPENING_BALANCE} FROM {series}")], rows }
}

/// A batch of the history, from its `first` order on. None is `paid`, so wallets and seats owe it nothing. Past
/// events have negative ids, and the oldest accounts have twice as many orders as the average.
fn past_orders(first: i64, load: &Load) -> Batch {
    let (rows, Load { accounts, history, .. }) = (PAST_ORDERS_PER_BATCH.min(load.history - first), load);
    let statement = format!(
        "INSERT INTO orders SELECT 1 + n::numeric * {ORDER_ID_STRIDE} % {ORDER_ID_MAX}, \
         floor(({accounts} - 0.001) * (1 - sqrt(random()))), -1 - n / {ORDERS_PER_PAST_EVENT}, quantity, \
         quantity * (25000 - floor(random() * 50) * 400), \
         CASE WHEN random() < 0.04 THEN 'refunded' ELSE 'attended' END, \
         now() - interval '{YEARS_OF_HISTORY} years' * (1 - n::float8 / {history}) \
         FROM (SELECT n, (ARRAY[1, 2, 2, 2, 2, 3, 4, 4, 6])[1 + n % 9] AS quantity \
         FROM generate_series({first}::bigint, {}) AS n) AS past",
        first + rows - 1
    );
    Batch { statements: vec![statement], rows }
}

pub async fn load(load: &Load, meeting: &mut Meeting<'_>) -> Result<()> {
    let began = Instant::now();
    meeting.ensure_nobody_is_absent()?;
    let mut first = Session::open(&load.urls, 0, &[]).await?;
    if meeting.is_chair() {
        create_tables(&mut first, load.replace).await?;
    }
    meeting.announce(()).await?;

    let firsts = (0..load.accounts).step_by(WALLETS_PER_BATCH as usize);
    let batches = (firsts.map(|first| wallets(first, load.accounts)))
        .chain((0..load.events).map(|id| event(id, SEATS_PER_EVENT)))
        .chain(
            (0..load.history).step_by(PAST_ORDERS_PER_BATCH as usize).map(|first| past_orders(first, load)),
        );
    let (total, batches) =
        (load.accounts + load.events * SEATS_PER_EVENT + load.history, load.company.part.of(batches));
    let (batches, done, shown) = (RefCell::new(batches), Cell::new(0), Cell::new(began));
    let next = || batches.borrow_mut().next();
    let work = async |number| {
        let mut session = Session::open(&load.urls, number, &[]).await?;
        while let Some(batch) = next() {
            insert(&mut session, &batch).await?;
            done.set(done.get() + batch.rows);
            if load.company.part.count == 1 && shown.get().elapsed() > Duration::from_secs(2) {
                shown.set(Instant::now());
                eprintln!("{:>4} s  {} of {total} rows", began.elapsed().as_secs(), done.get());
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
    apply(&mut first, "ANALYZE").await?;

    let seconds = began.elapsed().as_secs_f64();
    println!("Loaded {total} rows in {seconds:.1} s ({:.0} a second).", total as f64 / seconds);
    Ok(())
}

async fn create_tables(session: &mut Session<'_>, replace: bool) -> Result<()> {
    for table in ["orders", "seats", "inventory", "wallets"].iter().filter(|_| replace) {
        apply(session, &format!("DROP TABLE IF EXISTS {table}")).await?;
    }
    for statement in SCHEMA.split(';').map(str::trim).filter(|statement| !statement.is_empty()) {
        apply(session, statement).await.context("creating the tables (--replace drops old ones)")?;
    }
    Ok(())
}

pub async fn insert(session: &mut Session<'_>, batch: &Batch) -> Result<()> {
    for statement in &batch.statements {
        apply(session, statement).await.with_context(|| statement.clone())?;
    }
    Ok(())
}

/// Runs a statement exactly once. If a try ended in doubt, the next finding its work done means success.
async fn apply(session: &mut Session<'_>, statement: &str) -> client::Result<()> {
    let mut doubted = false;
    let once = async |connection: &mut client::Connection| {
        let doubted_before = std::mem::replace(&mut doubted, true);
        match connection.run(statement).await {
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
