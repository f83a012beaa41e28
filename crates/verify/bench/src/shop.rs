//! The ticket shop's transactions: the statements of `benchmarks/onsale/*.pgbench`, one round trip each.

use client::{Connection, Error, Statement};

use crate::breakdown::{Laps, Stage};

pub const BEGIN: Statement = "BEGIN";
pub const COMMIT: Statement = "COMMIT";
pub const ROLLBACK: Statement = "ROLLBACK";

pub const SEAT_MAP: Statement = "SELECT seat_no, price, order_id IS NULL AS free FROM seats \
      WHERE event_id = $1 AND seat_no BETWEEN $2 AND $3 ORDER BY seat_no";
pub const WALLET: Statement = "SELECT balance FROM wallets WHERE account_id = $1";
pub const TICKETS_LEFT: Statement = "SELECT remaining FROM inventory WHERE event_id = $1";
pub const ORDERS: Statement = "SELECT order_id, event_id, total, status FROM orders WHERE account_id = $1";
pub const OPEN_ORDER: Statement = "SELECT * FROM orders WHERE order_id = $1";

const TAKE_PAIR: Statement = "UPDATE seats SET order_id = $1 \
      WHERE event_id = $2 AND seat_no BETWEEN $3 AND $4 AND order_id IS NULL RETURNING price";
const PAY: Statement = "UPDATE wallets SET balance = balance - $1 WHERE account_id = $2";
const PLACE_ORDER: Statement = "INSERT INTO orders (order_id, account_id, event_id, quantity, total, status) \
     VALUES ($1, $2, $3, 2, $4, 'paid')";
const COUNT_DOWN: Statement = "UPDATE inventory SET remaining = remaining - 2 WHERE event_id = $1";

const FIND_HOLDER: Statement =
    "SELECT coalesce(order_id, 0) AS order_id FROM seats WHERE event_id = 0 AND seat_no = $1 FOR UPDATE";
const FREE_PAIR: Statement =
    "UPDATE seats SET order_id = NULL WHERE event_id = 0 AND seat_no BETWEEN $1 AND $2";
const CANCEL_ORDER: Statement =
    "UPDATE orders SET status = 'refunded' WHERE order_id = $1 RETURNING account_id, total";
const PAY_BACK: Statement = "UPDATE wallets SET balance = balance + $1 WHERE account_id = $2";
const COUNT_UP: Statement = "UPDATE inventory SET remaining = remaining + 2 WHERE event_id = 0";

const FIND_BEST: Statement = "SELECT seat_no, price FROM seats WHERE event_id = $1 AND order_id IS NULL \
      ORDER BY seat_no LIMIT 2 FOR UPDATE SKIP LOCKED";
const TAKE_BEST: Statement = "UPDATE seats SET order_id = $1 WHERE event_id = $2 AND seat_no IN ($3, $4)";

pub const ORDER_STATUS: Statement = "SELECT status FROM orders WHERE order_id = $1";

pub const BROWSING: [Statement; 4] = [SEAT_MAP, WALLET, TICKETS_LEFT, ORDERS];
pub const BUYING: [Statement; 7] = [BEGIN, COMMIT, ROLLBACK, TAKE_PAIR, PAY, PLACE_ORDER, COUNT_DOWN];
pub const REFUNDING: [Statement; 5] = [FIND_HOLDER, FREE_PAIR, CANCEL_ORDER, PAY_BACK, COUNT_UP];

#[derive(Clone, Copy)]
pub struct Purchase {
    pub order: i64,
    pub account: i64,
    pub event: i64,
}

#[derive(Clone, Copy)]
pub enum Request {
    SeatMap {
        event: i64,
        first_seat: i64,
    },
    Wallet {
        account: i64,
    },
    TicketsLeft {
        event: i64,
    },
    /// If it `opens` one, that is at this place of the list, counted round and round.
    Orders {
        account: i64,
        opens: Option<u16>,
    },
    Checkout {
        purchase: Purchase,
        first_seat: i64,
    },
    BestAvailable {
        purchase: Purchase,
    },
    Refund {
        first_seat: i64,
    },
}

#[derive(Clone, Copy, PartialEq)]
pub enum Answer {
    Seen,
    SoldOut,
    Bought { order: i64 },
    Refunded { order: i64 },
    Refused,
}

pub enum Failure {
    /// Nothing was committed.
    Aborted(Error),
    InDoubt(Error),
    /// No correct database gives this answer.
    Wrong(String),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure::Aborted(error)
    }
}

type Result<T> = std::result::Result<T, Failure>;

impl Request {
    pub async fn send(self, connection: &mut Connection, laps: &mut Laps) -> Result<Answer> {
        match self {
            Request::SeatMap { event, first_seat } => {
                expect(connection, SEAT_MAP, &[event, first_seat, first_seat + 9], 10).await?;
            }
            Request::Wallet { account } => expect(connection, WALLET, &[account], 1).await?,
            Request::Orders { account, opens: None } => {
                _ = connection.execute(ORDERS, &[account], |_| {}).await?
            }
            Request::Orders { account, opens: Some(place) } => {
                let mut orders = Vec::new();
                connection.execute(ORDERS, &[account], |row| orders.extend(row.integer(0))).await?;
                if let Some(place) = usize::from(place).checked_rem(orders.len()) {
                    expect(connection, OPEN_ORDER, &[orders[place]], 1).await?;
                }
            }
            Request::TicketsLeft { event } => {
                let mut left = None;
                connection.execute(TICKETS_LEFT, &[event], |row| left = row.integer(0)).await?;
                if left.ok_or_else(|| wrong(TICKETS_LEFT, 0))? == 0 {
                    laps.finish(Stage::First);
                    return Ok(Answer::SoldOut);
                }
            }
            Request::Checkout { purchase, first_seat } => {
                return checkout(connection, laps, purchase, first_seat).await;
            }
            Request::BestAvailable { purchase } => return best_available(connection, laps, purchase).await,
            Request::Refund { first_seat } => return refund(connection, laps, first_seat).await,
        }
        laps.finish(Stage::First);
        Ok(Answer::Seen)
    }
}

async fn checkout(
    connection: &mut Connection,
    laps: &mut Laps,
    purchase: Purchase,
    first_seat: i64,
) -> Result<Answer> {
    expect(connection, BEGIN, &[], 0).await?;
    laps.finish(Stage::Begin);
    laps.is_contested = purchase.event == 0;
    let mut total = 0;
    let parameters = [purchase.order, purchase.event, first_seat, first_seat + 1];
    match connection.execute(TAKE_PAIR, &parameters, |row| total += row.integer(0).unwrap_or(0)).await? {
        0 => refuse(connection, laps).await,
        2 => pay(connection, laps, purchase, total).await,
        rows => Err(wrong(TAKE_PAIR, rows)),
    }
}

async fn best_available(connection: &mut Connection, laps: &mut Laps, purchase: Purchase) -> Result<Answer> {
    expect(connection, BEGIN, &[], 0).await?;
    laps.finish(Stage::Begin);
    let (mut seats, mut total) = ([0; 2], 0);
    let parameters = [purchase.event];
    let found = connection.execute(FIND_BEST, &parameters, |row| {
        seats = [seats[1], row.integer(0).unwrap_or(-1)];
        total += row.integer(1).unwrap_or(0);
    });
    if found.await? < 2 {
        return refuse(connection, laps).await;
    }
    expect(connection, TAKE_BEST, &[purchase.order, purchase.event, seats[0], seats[1]], 2).await?;
    pay(connection, laps, purchase, total).await
}

async fn pay(connection: &mut Connection, laps: &mut Laps, purchase: Purchase, total: i64) -> Result<Answer> {
    let Purchase { order, account, event } = purchase;
    laps.finish(Stage::First);
    expect(connection, PAY, &[total, account], 1).await?;
    expect(connection, PLACE_ORDER, &[order, account, event, total], 1).await?;
    expect(connection, COUNT_DOWN, &[event], 1).await?;
    commit(connection, laps).await?;
    Ok(Answer::Bought { order })
}

async fn refund(connection: &mut Connection, laps: &mut Laps, first_seat: i64) -> Result<Answer> {
    expect(connection, BEGIN, &[], 0).await?;
    laps.finish(Stage::Begin);
    laps.is_contested = true;
    let mut holder = None;
    connection.execute(FIND_HOLDER, &[first_seat], |row| holder = row.integer(0)).await?;
    let order = holder.ok_or_else(|| wrong(FIND_HOLDER, 0))?;
    if order == 0 {
        return refuse(connection, laps).await;
    }
    laps.finish(Stage::First);
    expect(connection, FREE_PAIR, &[first_seat, first_seat + 1], 2).await?;
    let mut payment = None;
    connection.execute(CANCEL_ORDER, &[order], |row| payment = row.integer(0).zip(row.integer(1))).await?;
    let (account, total) = payment.ok_or_else(|| wrong(CANCEL_ORDER, 0))?;
    expect(connection, PAY_BACK, &[total, account], 1).await?;
    expect(connection, COUNT_UP, &[], 1).await?;
    commit(connection, laps).await?;
    Ok(Answer::Refunded { order })
}

async fn refuse(connection: &mut Connection, laps: &mut Laps) -> Result<Answer> {
    laps.finish(Stage::First);
    expect(connection, ROLLBACK, &[], 0).await?;
    laps.finish(Stage::End);
    Ok(Answer::Refused)
}

async fn commit(connection: &mut Connection, laps: &mut Laps) -> Result<()> {
    laps.finish(Stage::Middle);
    let outcome = connection.execute(COMMIT, &[], |_| {}).await;
    laps.finish(Stage::End);
    match outcome {
        Ok(_) => Ok(()),
        Err(error) if error.leaves_doubt() => Err(Failure::InDoubt(error)),
        Err(error) => Err(Failure::Aborted(error)),
    }
}

async fn expect(
    connection: &mut Connection,
    statement: Statement,
    parameters: &[i64],
    rows: u64,
) -> Result<()> {
    match connection.execute(statement, parameters, |_| {}).await? {
        touched if touched == rows => Ok(()),
        touched => Err(wrong(statement, touched)),
    }
}

fn wrong(statement: Statement, rows: u64) -> Failure {
    Failure::Wrong(format!("{rows} rows from: {statement}"))
}
