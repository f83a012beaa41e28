//! The checks of `benchmarks/onsale/audit.sql`, for more rows than one query should join.
//!
//! Invariant: every part is read at one snapshot, and memory does not grow with the number of orders.
//!
//! It is double-entry bookkeeping. A paid order is booked against its wallet and its seats, and each wallet and
//! seat is booked back, all weighted by a random hash of the id. Sums need no order, so each table is scanned once,
//! in parts, with no join. If every id balances, every sum is zero. If one does not, its sum is zero only by a
//! chance of less than one in a billion, drawn afresh for each audit.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use client::{Connection, Row, Statement, Url};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::load::OPENING_BALANCE;
use crate::session::{CONNECT_LIMIT, Session};
use crate::stock::{Event, count_accounts, read_events};
use crate::traffic::ORDER_ID_MAX;

pub(crate) const CONNECTIONS: usize = 8;
const ROWS_PER_PART: i64 = 50_000;
/// Wallets are balanced in groups, which is as closely as a fault is located.
const WALLETS_PER_GROUP: i64 = 1000;
const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

const WALLETS: Statement =
    "SELECT account_id, balance FROM wallets WHERE account_id BETWEEN $1 AND $2 AND balance <> $3";
const ORDERS: Statement = "SELECT order_id, account_id, event_id, quantity, total, status FROM orders WHERE order_id BETWEEN $1 AND $2";
const SEATS: Statement = "SELECT order_id, count(*) FROM seats WHERE event_id = $1 GROUP BY order_id";

#[derive(Clone, Default, Debug, Serialize, Deserialize)]
pub struct Findings {
    pub orders: u64,
    pub seats: i64,
    pub seats_sold: i64,
    /// The first account of each group of a thousand in which a wallet disagrees with its orders.
    pub wallets_that_disagree_with_orders: Vec<i64>,
    pub events_whose_inventory_disagrees_with_seats: Vec<i64>,
    pub events_whose_orders_disagree_with_seats: Vec<i64>,
}

impl Findings {
    pub fn is_clean(&self) -> bool {
        self.faults().iter().all(|(_, ids)| ids.is_empty())
    }

    fn faults(&self) -> [(&str, &[i64]); 3] {
        [
            ("wallets disagree with orders in the thousands from", &self.wallets_that_disagree_with_orders),
            ("inventory disagrees with seats in events", &self.events_whose_inventory_disagrees_with_seats),
            ("orders disagree with seats in events", &self.events_whose_orders_disagree_with_seats),
        ]
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let verdict = if self.is_clean() { "clean" } else { "FAILED" };
        write!(
            formatter,
            "{verdict}: {} orders, {} of {} seats sold",
            self.orders, self.seats_sold, self.seats
        )?;
        for (fault, ids) in self.faults().into_iter().filter(|(_, ids)| !ids.is_empty()) {
            write!(formatter, "; {fault} {:?} ({} in all)", &ids[..ids.len().min(5)], ids.len())?;
        }
        Ok(())
    }
}

enum Part<'a> {
    Wallets(RangeInclusive<i64>),
    Orders(RangeInclusive<i64>),
    Seats(&'a Event),
}

/// Weighted sums by group. A group that balances sums to zero.
#[derive(Default)]
struct Balances(BTreeMap<i64, i64>);

impl Balances {
    fn book(&mut self, group: i64, weight: i64, amount: i64) {
        let sum = self.0.entry(group).or_default();
        *sum = sum.wrapping_add(weight.wrapping_mul(amount));
    }

    fn absorb(&mut self, other: Balances) {
        other.0.into_iter().for_each(|(group, sum)| self.book(group, 1, sum));
    }

    fn unbalanced(&self) -> Vec<i64> {
        self.0.iter().filter(|(_, sum)| **sum != 0).map(|(group, _)| *group).collect()
    }
}

#[derive(Default)]
struct Books {
    money: Balances,
    seats: Balances,
    findings: Findings,
}

impl Books {
    async fn read(connection: &mut Connection, part: &Part<'_>, hash: &RandomState) -> client::Result<Books> {
        let mut books = Books::default();
        let weight = |id: i64| hash.hash_one(id) as i64;
        let group = |account: i64| account - account % WALLETS_PER_GROUP;
        match part {
            Part::Wallets(ids) => {
                let each = |row: Row| {
                    let [account, balance] = integers(row);
                    books.money.book(group(account), weight(account), balance.wrapping_sub(OPENING_BALANCE));
                };
                connection.execute(WALLETS, &[*ids.start(), *ids.end(), OPENING_BALANCE], each).await?;
            }
            Part::Orders(ids) => {
                let each = |row: Row| {
                    let [order, account, event, quantity, total] = integers(row);
                    if row.text(5) == Some("paid") {
                        books.money.book(group(account), weight(account), total);
                        books.seats.book(event, weight(order), quantity);
                    }
                };
                books.findings.orders = connection.execute(ORDERS, &[*ids.start(), *ids.end()], each).await?;
            }
            Part::Seats(event) => {
                let each = |row: Row| {
                    let [order, held] = integers(row);
                    books.findings.seats += held;
                    if row.integer(0).is_some() {
                        books.findings.seats_sold += held;
                        books.seats.book(event.id, weight(order), -held);
                    }
                };
                connection.execute(SEATS, &[event.id], each).await?;
                let Findings { seats, seats_sold, .. } = books.findings;
                if (seats, seats - seats_sold) != (event.capacity, event.remaining) {
                    books.findings.events_whose_inventory_disagrees_with_seats.push(event.id);
                }
            }
        }
        Ok(books)
    }

    fn absorb(&mut self, other: Books) {
        self.money.absorb(other.money);
        self.seats.absorb(other.seats);
        self.findings.orders += other.findings.orders;
        self.findings.seats += other.findings.seats;
        self.findings.seats_sold += other.findings.seats_sold;
        let events = other.findings.events_whose_inventory_disagrees_with_seats;
        self.findings.events_whose_inventory_disagrees_with_seats.extend(events);
    }

    fn close(mut self) -> Findings {
        self.findings.events_whose_inventory_disagrees_with_seats.sort();
        self.findings.wallets_that_disagree_with_orders = self.money.unbalanced();
        self.findings.events_whose_orders_disagree_with_seats = self.seats.unbalanced();
        self.findings
    }
}

fn integers<const N: usize>(row: Row) -> [i64; N] {
    std::array::from_fn(|column| row.integer(column).unwrap_or(0))
}

/// May run during a sale.
pub async fn audit(urls: &[Url], connections: usize) -> Result<Findings> {
    let mut first = Session::new(urls, 0, &[]);
    first
        .persist(async |connection| audit_once(connection, urls, connections).await)
        .await
        .context("auditing")
}

async fn audit_once(first: &mut Connection, urls: &[Url], connections: usize) -> client::Result<Findings> {
    first.run(BEGIN).await?;
    let mut snapshot = String::new();
    if connections > 1 {
        first.query("SELECT pg_export_snapshot()", |row| snapshot = row.text(0).unwrap_or("").into()).await?;
    }
    let (events, accounts) = (read_events(first).await?, count_accounts(first).await?);
    let orders = events.iter().map(|event| (event.capacity - event.remaining).max(0) / 2).sum::<i64>();
    let parts = (cover(accounts, accounts).map(Part::Wallets))
        .chain(cover(ORDER_ID_MAX, orders).map(Part::Orders))
        .chain(events.iter().map(Part::Seats));

    let (parts, books, hash) = (RefCell::new(parts), RefCell::new(Books::default()), RandomState::new());
    let next = || parts.borrow_mut().next();
    let work = async |connection: &mut Connection| {
        while let Some(part) = next() {
            let read = Books::read(connection, &part, &hash).await?;
            books.borrow_mut().absorb(read);
        }
        client::Result::Ok(())
    };
    let helpers = (1..connections).map(async |number| {
        // The others do the share of a gateway that is away.
        let opening = client::within(CONNECT_LIMIT, Connection::open(&urls[number % urls.len()]));
        let Ok(mut connection) = opening.await else { return Ok(()) };
        connection.run(BEGIN).await?;
        connection.run(&format!("SET TRANSACTION SNAPSHOT '{snapshot}'")).await?;
        work(&mut connection).await
    });
    // Not `try_join`, which could abandon the first connection in the middle of a reply.
    let (own, helped) = tokio::join!(work(first), try_join_all(helpers));
    own?;
    helped?;
    first.roll_back().await?;
    Ok(books.into_inner().close())
}

/// Ranges that cover every id, sized for about `rows` that lie evenly between 0 and `end`.
fn cover(end: i64, rows: i64) -> impl Iterator<Item = RangeInclusive<i64>> {
    let parts = rows / ROWS_PER_PART + 1;
    (0..parts).map(move |part| {
        let first = if part == 0 { i64::MIN } else { end / parts * part };
        first..=if part == parts - 1 { i64::MAX } else { end / parts * (part + 1) - 1 }
    })
}
