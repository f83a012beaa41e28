//! Counters that are sold down to zero and refunded, over and over, by deltas.
//!
//! A counter must never pass its bound, must agree with its sales in every snapshot, and must not say "sold out"
//! while stock is left.

use std::collections::BTreeMap;

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use super::{CHECK_VIOLATION, Sizes, series, snapshot_level};
use crate::check::{Case, Fate, Judge, Promise, Timeline};
use crate::history::Outcome;
use crate::transaction::{Level, Transaction, integer};

pub const CAPACITY: i64 = 20;

pub fn schema(sizes: Sizes) -> Vec<String> {
    vec![
        "CREATE TABLE check_stock (id int PRIMARY KEY, remaining int NOT NULL CHECK (remaining >= 0))".into(),
        "CREATE TABLE check_sales (counter int, sale bigint, quantity int NOT NULL, PRIMARY KEY (counter, sale))"
            .into(),
        format!("INSERT INTO check_stock SELECT n, {CAPACITY} FROM {}", series(sizes.rounds)),
    ]
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// Bounded by a guard in WHERE, or else by the CHECK.
    Sell {
        level: Level,
        counter: i64,
        quantity: i64,
        guarded: bool,
    },
    /// Picks one of the counter's sales in a transaction of its own, and takes it back.
    Refund {
        level: Level,
        counter: i64,
        quantity: i64,
    },
    Count {
        counter: i64,
        remaining_and_sold: Option<(i64, i64)>,
    },
}

impl Call {
    pub fn draw(random: &mut SmallRng, counter: i64) -> Call {
        let level = snapshot_level(random);
        match random.random_range(0..10) {
            0..5 => {
                Call::Sell { level, counter, quantity: random.random_range(1..=3), guarded: random.random() }
            }
            5..8 => Call::Refund { level, counter, quantity: 0 },
            _ => Call::Count { counter, remaining_and_sold: None },
        }
    }

    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        match *self {
            Call::Sell { level, counter, quantity, guarded } => {
                transaction.begin(level).await?;
                let sql = match guarded {
                    true => {
                        "UPDATE check_stock SET remaining = remaining - $2 WHERE id = $1 AND remaining >= $2"
                    }
                    false => "UPDATE check_stock SET remaining = remaining - $2 WHERE id = $1",
                };
                if transaction.write(sql, &[counter, quantity]).await? == 0 {
                    return transaction.roll_back().await;
                }
                let sale = [counter, transaction.id, quantity];
                transaction.write("INSERT INTO check_sales VALUES ($1, $2, $3)", &sale).await?;
                transaction.commit().await
            }
            Call::Refund { level, counter, ref mut quantity } => {
                let sales = transaction
                    .read("SELECT sale FROM check_sales WHERE counter = $1", &[counter], integer)
                    .await?;
                let sale = sales.get(transaction.id as usize % sales.len().max(1)).copied().unwrap_or(0);
                transaction.begin(level).await?;
                let sql = "DELETE FROM check_sales WHERE counter = $1 AND sale = $2 RETURNING quantity";
                *quantity = transaction.lock(sql, &[counter, sale], integer).await?.iter().sum();
                if *quantity == 0 {
                    return transaction.roll_back().await;
                }
                let sql = "UPDATE check_stock SET remaining = remaining + $2 WHERE id = $1";
                transaction.write(sql, &[counter, *quantity]).await?;
                transaction.commit().await
            }
            Call::Count { counter, ref mut remaining_and_sold } => {
                transaction.begin(Level::RepeatableRead).await?;
                let left = transaction
                    .read("SELECT remaining FROM check_stock WHERE id = $1", &[counter], integer)
                    .await?;
                let sold = transaction
                    .read("SELECT quantity FROM check_sales WHERE counter = $1", &[counter], integer)
                    .await?;
                *remaining_and_sold = Some((left.iter().sum(), sold.iter().sum()));
                transaction.finish().await
            }
        }
    }
}

/// Sales at the earliest moment that they could have counted, and refunds at the latest: the least stock possible.
#[derive(Default)]
struct Movements {
    sales: Timeline,
    refunds: Timeline,
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    let mut counters = BTreeMap::<i64, Movements>::new();
    for case in cases.iter().filter(|case| case.fate == Fate::Applied) {
        match *case.call {
            Call::Sell { counter, quantity, .. } => {
                counters.entry(counter).or_default().sales.add(case.span.start, quantity)
            }
            Call::Refund { counter, quantity, .. } => {
                counters.entry(counter).or_default().refunds.add(case.acknowledged_at(), quantity);
            }
            Call::Count { .. } => {}
        }
    }
    let mut least = |counter: i64, span: std::ops::Range<u64>| {
        let Movements { sales, refunds } = counters.entry(counter).or_default();
        CAPACITY - sales.before(span.end) + refunds.before(span.start)
    };
    for case in cases {
        let is_refused = case.outcome == Outcome::RolledBack || case.failed_with(CHECK_VIOLATION);
        match *case.call {
            Call::Sell { counter, quantity, .. }
                if is_refused && least(counter, case.span.clone()) >= quantity =>
            {
                judge.accuse(Promise::Counters, format!("told \"sold out\" while stock was left: {case}"));
            }
            Call::Count { remaining_and_sold: Some((remaining, sold)), .. }
                if remaining + sold != CAPACITY =>
            {
                judge
                    .accuse(Promise::WholeSnapshots, format!("a counter disagrees with its sales in {case}"));
            }
            Call::Count { remaining_and_sold: Some((..0, _)), .. } => {
                judge.accuse(Promise::Counters, format!("a counter is past its bound in {case}"));
            }
            _ => {}
        }
    }
    let mut sold = BTreeMap::<i64, i64>::new();
    judge
        .rows("check_sales")
        .for_each(|[counter, _, quantity]| *sold.entry(counter).or_default() += quantity);
    for [counter, remaining] in judge.rows("check_stock") {
        let (expected, sold) = (least(counter, u64::MAX..u64::MAX), sold.get(&counter).unwrap_or(&0));
        if remaining < 0 || remaining != expected || remaining + sold != CAPACITY {
            let evidence = format!(
                "counter {counter} ended at {remaining} with {sold} sold, and should be at {expected}"
            );
            judge.accuse(Promise::Counters, evidence);
        }
    }
}
