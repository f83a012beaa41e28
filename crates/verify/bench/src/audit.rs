//! The checks of `benchmarks/onsale/audit.sql`, for more rows than one query should join.
//!
//! Invariant: every piece is read at one snapshot, and memory does not grow with the number of orders.
//!
//! It is double-entry bookkeeping. A paid order is booked against its wallet and its seats, and each wallet and
//! seat is booked back, all weighted by a random hash of the id. Sums need no order, so each table is scanned
//! in pieces, with no join. If every id balances, every sum is zero. If one does not, its sum is zero only by a
//! chance of less than one in a billion, drawn afresh for each audit.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use client::{Connection, Row, Statement, Url};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::arguments::Part;
use crate::load::{OPENING_BALANCE, past_orders_loaded};
use crate::meeting::Meeting;
use crate::session::{CONNECT_LIMIT, Session};
use crate::stock::{Event, count_accounts, read_events};
use crate::traffic::ORDER_ID_MAX;

pub(crate) const CONNECTIONS: usize = 8;
const ROWS_PER_PIECE: i64 = 50_000;
/// Wallets are balanced in groups, which is as closely as a fault is located.
const WALLETS_PER_GROUP: i64 = 1000;
/// How many orders there are, with those of past years, is estimated from one part in this many of their ids.
const SAMPLED_SHARE: i64 = 1 << 14;
/// Those are not sent, so this many count as one row of a piece.
const PAST_ORDERS_PER_ROW: i64 = 16;
const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

const WALLETS: Statement =
    "SELECT account_id, balance FROM wallets WHERE account_id BETWEEN $1 AND $2 AND balance <> $3";
/// Storage passes over the orders of past years.
const PAID_ORDERS: Statement = "SELECT order_id, account_id, event_id, quantity, total FROM orders \
    WHERE order_id BETWEEN $1 AND $2 AND status = 'paid'";
const COUNT_BY_ID: Statement = "SELECT count(*) FROM orders WHERE order_id BETWEEN $1 AND $2";
/// All, and those of past years, whose events have negative ids. Each pass over terabytes takes a minute.
const COUNT_ALL_AND_PAST: Statement =
    "SELECT count(*), count(*) FILTER (WHERE event_id < 0) FROM orders WHERE order_id BETWEEN $1 AND $2";
/// An index answers this.
const COUNT_BY_ACCOUNT: Statement = "SELECT count(*) FROM orders WHERE account_id BETWEEN $1 AND $2";
const SEATS: Statement = "SELECT order_id, count(*) FROM seats WHERE event_id = $1 GROUP BY order_id";

#[derive(Clone, Default, Debug, Serialize, Deserialize)]
pub struct Findings {
    /// The rows of the table.
    pub orders: u64,
    /// The entries of its index by account.
    pub indexed_orders: u64,
    pub past_orders: u64,
    /// How many the load has made.
    pub past_orders_loaded: u64,
    pub seats: i64,
    pub seats_sold: i64,
    /// The first account of each group of a thousand in which a wallet disagrees with its orders.
    pub wallets_that_disagree_with_orders: Vec<i64>,
    pub events_whose_inventory_disagrees_with_seats: Vec<i64>,
    pub events_whose_orders_disagree_with_seats: Vec<i64>,
}

impl Findings {
    pub fn is_clean(&self) -> bool {
        self.faults().iter().all(|(_, ids)| ids.is_empty()) && self.miscounts().next().is_none()
    }

    fn miscounts(&self) -> impl Iterator<Item = String> {
        let Findings { orders, indexed_orders, past_orders, past_orders_loaded, .. } = *self;
        let of_index = (indexed_orders != orders).then(|| format!("the index has {indexed_orders} orders"));
        let of_past = (past_orders < past_orders_loaded)
            .then(|| format!("only {past_orders} of {past_orders_loaded} past orders are there"));
        of_index.into_iter().chain(of_past)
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
        self.miscounts().try_for_each(|miscount| write!(formatter, "; {miscount}"))
    }
}

enum Piece<'a> {
    Wallets(RangeInclusive<i64>),
    Orders(RangeInclusive<i64>),
    Seats(&'a Event),
}

/// Weighted sums by group. A group that balances sums to zero.
#[derive(Default, Serialize, Deserialize)]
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

#[derive(Default, Serialize, Deserialize)]
struct Books {
    money: Balances,
    seats: Balances,
    findings: Findings,
}

impl Books {
    async fn read(connection: &mut Connection, piece: &Piece<'_>, seed: u64) -> client::Result<Books> {
        let mut books = Books::default();
        let weight = |id: i64| BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, id)) as i64;
        let group = |account: i64| account - account % WALLETS_PER_GROUP;
        match piece {
            Piece::Wallets(ids) => {
                let each = |row: Row| {
                    let [account, balance] = integers(row);
                    books.money.book(group(account), weight(account), balance.wrapping_sub(OPENING_BALANCE));
                };
                connection.execute(WALLETS, &[*ids.start(), *ids.end(), OPENING_BALANCE], each).await?;
                books.findings.indexed_orders = count(connection, COUNT_BY_ACCOUNT, ids).await? as u64;
            }
            Piece::Orders(ids) => {
                let each = |row: Row| {
                    let [order, account, event, quantity, total] = integers(row);
                    books.money.book(group(account), weight(account), total);
                    books.seats.book(event, weight(order), quantity);
                };
                connection.execute(PAID_ORDERS, &[*ids.start(), *ids.end()], each).await?;
                let Findings { orders, past_orders, .. } = &mut books.findings;
                let each = |row: Row| [*orders, *past_orders] = integers(row).map(|count| count as u64);
                connection.execute(COUNT_ALL_AND_PAST, &[*ids.start(), *ids.end()], each).await?;
            }
            Piece::Seats(event) => {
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
        self.findings.indexed_orders += other.findings.indexed_orders;
        self.findings.past_orders += other.findings.past_orders;
        self.findings.past_orders_loaded =
            self.findings.past_orders_loaded.max(other.findings.past_orders_loaded);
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

async fn count(
    connection: &mut Connection,
    statement: Statement,
    ids: &RangeInclusive<i64>,
) -> client::Result<i64> {
    let mut count = 0;
    connection.execute(statement, &[*ids.start(), *ids.end()], |row| [count] = integers(row)).await?;
    Ok(count)
}

fn integers<const N: usize>(row: Row) -> [i64; N] {
    std::array::from_fn(|column| row.integer(column).unwrap_or(0))
}

/// What all who share in one audit must agree on.
#[derive(Default, Serialize, Deserialize)]
struct Terms {
    snapshot: String,
    seed: u64,
}

impl Terms {
    /// They hold for as long as `connection` stays in the transaction that this begins.
    async fn set(connection: &mut Connection, is_shared: bool) -> client::Result<Terms> {
        connection.run(BEGIN).await?;
        let mut snapshot = String::new();
        if is_shared {
            let keep = |row: Row| snapshot = row.text(0).unwrap_or("").into();
            connection.query("SELECT pg_export_snapshot()", keep).await?;
        }
        Ok(Terms { snapshot, seed: rand::random() })
    }

    async fn adopt(&self, connection: &mut Connection) -> client::Result<()> {
        connection.run(BEGIN).await?;
        connection.run(&format!("SET TRANSACTION SNAPSHOT '{}'", self.snapshot)).await.map(drop)
    }
}

/// May run during a sale.
async fn audit(urls: &[Url], connections: usize, limit: Duration) -> Result<Findings> {
    let once = async |first: &mut Connection| {
        let terms = Terms::set(first, connections > 1).await?;
        read_share(first, urls, connections, &terms, Part::ONLY).await
    };
    Ok(Session::new(urls, 0, &[]).persist_for(limit, once).await.context("auditing")?.close())
}

/// Each part that is present reads a share. Only the chair's findings mean anything.
pub(crate) async fn audit_together(
    urls: &[Url],
    connections: usize,
    limit: Duration,
    meeting: &mut Meeting<'_>,
) -> Result<Findings> {
    if meeting.is_chair() && meeting.share().count == 1 {
        return audit(urls, connections, limit).await;
    }
    let (began, mut keeper, mut terms) = (Instant::now(), Session::new(urls, 0, &[]), Terms::default());
    if meeting.is_chair() {
        terms = keeper.persist(async |connection| Terms::set(connection, true).await).await?;
    }
    let (terms, share) = (meeting.announce(terms).await?, meeting.share());
    let once = async |first: &mut Connection| {
        terms.adopt(first).await?;
        read_share(first, urls, connections, &terms, share).await
    };
    let own = Session::new(urls, 0, &[]).persist_for(limit, once).await.context("auditing")?;
    let shares = meeting.report(own, 3 * began.elapsed()).await?;
    ensure!(!meeting.is_chair() || shares.len() == share.count as usize, "the audit is incomplete");
    let mut books = Books::default();
    shares.into_iter().for_each(|share| books.absorb(share));
    Ok(books.close())
}

/// `first` is at the snapshot of `terms` already.
async fn read_share(
    first: &mut Connection,
    urls: &[Url],
    connections: usize,
    terms: &Terms,
    share: Part,
) -> client::Result<Books> {
    let (events, accounts) = (read_events(first).await?, count_accounts(first).await?);
    let orders = events.iter().map(|event| (event.capacity - event.remaining).max(0) / 2).sum::<i64>();
    let sampled = count(first, COUNT_BY_ID, &(0..=ORDER_ID_MAX / SAMPLED_SHARE)).await?;
    let orders = orders.max(sampled * SAMPLED_SHARE / PAST_ORDERS_PER_ROW);
    let pieces = (cover(accounts, accounts).map(Piece::Wallets))
        .chain(cover(ORDER_ID_MAX, orders).map(Piece::Orders))
        .chain(events.iter().map(Piece::Seats));

    let (pieces, books) = (RefCell::new(share.of(pieces)), RefCell::new(Books::default()));
    books.borrow_mut().findings.past_orders_loaded = past_orders_loaded(first).await?;
    let next = || pieces.borrow_mut().next();
    let work = async |connection: &mut Connection| {
        while let Some(piece) = next() {
            let read = Books::read(connection, &piece, terms.seed).await?;
            books.borrow_mut().absorb(read);
        }
        client::Result::Ok(())
    };
    let helpers = (1..connections).map(async |number| {
        // The others do the share of a gateway that is away.
        let opening = client::within(CONNECT_LIMIT, Connection::open(&urls[number % urls.len()]));
        let Ok(mut connection) = opening.await else { return Ok(()) };
        terms.adopt(&mut connection).await?;
        work(&mut connection).await
    });
    // Not `try_join`, which could abandon the first connection in the middle of a reply.
    let (own, helped) = tokio::join!(work(first), try_join_all(helpers));
    own?;
    helped?;
    first.roll_back().await?;
    Ok(books.into_inner())
}

/// Ranges that cover every id, sized for about `rows` that lie evenly between 0 and `end`.
fn cover(end: i64, rows: i64) -> impl Iterator<Item = RangeInclusive<i64>> {
    let pieces = rows / ROWS_PER_PIECE + 1;
    (0..pieces).map(move |piece| {
        let first = if piece == 0 { i64::MIN } else { end / pieces * piece };
        first..=if piece == pieces - 1 { i64::MAX } else { end / pieces * (piece + 1) - 1 }
    })
}
