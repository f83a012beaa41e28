//! Transactions chosen so that a broken promise shows.
//!
//! Each module holds one workload whole: its tables, its calls, and the check of their results. A call carries both
//! its arguments and, once it has run, what it saw.

pub mod bank;
pub mod guards;
pub mod lists;
pub mod names;
pub mod seats;
pub mod stock;
pub mod tallies;

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::transaction::{Level, Transaction};

/// Operations after which the workloads move on to fresh keys, so that no list grows long.
const OPERATIONS_PER_ROUND: i64 = 1000;
/// Few, so that rivals for one name run at the same time.
const OPERATIONS_PER_NAME: i64 = 60;

pub const TABLES: [&str; 10] = [
    "check_marks",
    "check_lists",
    "check_accounts",
    "check_stock",
    "check_sales",
    "check_guards",
    "check_members",
    "check_seats",
    "check_names",
    "check_tallies",
];

#[derive(Clone, Copy)]
pub struct Sizes {
    /// Sets of fresh keys. A run that outlasts them starts over on the first, which is harmless.
    pub rounds: i64,
    pub gateways: usize,
}

pub fn schema(sizes: Sizes) -> Vec<String> {
    let mut statements: Vec<_> = TABLES.iter().map(|table| format!("DROP TABLE IF EXISTS {table}")).collect();
    statements.push("CREATE TABLE check_marks (operation bigint PRIMARY KEY)".into());
    let schemas = [
        lists::schema,
        bank::schema,
        stock::schema,
        guards::schema,
        seats::schema,
        names::schema,
        tallies::schema,
    ];
    statements.extend(schemas.iter().flat_map(|schema| schema(sizes)));
    statements
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    Lists(lists::Call),
    Bank(bank::Call),
    Stock(stock::Call),
    Guards(guards::Call),
    Seats(seats::Call),
    Names(names::Call),
    Tallies(tallies::Call),
}

impl Call {
    pub fn draw(random: &mut SmallRng, operations_so_far: i64, sizes: Sizes) -> Call {
        let round = operations_so_far / OPERATIONS_PER_ROUND % sizes.rounds;
        match random.random_range(0..100) {
            0..35 => Call::Lists(lists::Call::draw(random, round)),
            35..52 => Call::Bank(bank::Call::draw(random)),
            52..70 => Call::Stock(stock::Call::draw(random, round)),
            70..80 => Call::Guards(guards::Call::draw(random, round)),
            80..84 => Call::Seats(seats::Call::draw(round)),
            84..90 => Call::Names(names::Call::draw(random, operations_so_far / OPERATIONS_PER_NAME)),
            _ => Call::Tallies(tallies::Call::draw(random, sizes)),
        }
    }

    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        match self {
            Call::Lists(call) => call.run(transaction).await,
            Call::Bank(call) => call.run(transaction).await,
            Call::Stock(call) => call.run(transaction).await,
            Call::Guards(call) => call.run(transaction).await,
            Call::Seats(call) => call.run(transaction).await,
            Call::Names(call) => call.run(transaction).await,
            Call::Tallies(call) => call.run(transaction).await,
        }
    }

    pub fn workload(&self) -> &'static str {
        match self {
            Call::Lists(_) => "lists",
            Call::Bank(_) => "bank",
            Call::Stock(_) => "stock",
            Call::Guards(_) => "guards",
            Call::Seats(_) => "seats",
            Call::Names(_) => "names",
            Call::Tallies(_) => "tallies",
        }
    }

    /// The SQLSTATE of the constraint that this call may run into.
    pub fn constraint(&self) -> Option<&'static str> {
        match self {
            Call::Bank(bank::Call::Transfer { style: bank::Style::Delta, .. }) => Some(CHECK_VIOLATION),
            Call::Stock(stock::Call::Sell { guarded: false, .. }) => Some(CHECK_VIOLATION),
            Call::Names(names::Call::Register { .. }) => Some(UNIQUE_VIOLATION),
            _ => None,
        }
    }
}

const CHECK_VIOLATION: &str = "23514";
const UNIQUE_VIOLATION: &str = "23505";

/// Anything that is no number becomes -1, which no workload writes.
pub fn numbers(text: &str) -> impl Iterator<Item = i64> {
    text.split_whitespace().map(|word| word.parse().unwrap_or(-1))
}

fn snapshot_level(random: &mut SmallRng) -> Level {
    if random.random() { Level::Default } else { Level::RepeatableRead }
}

fn series(count: i64) -> String {
    format!("generate_series(0, {}) AS n", count - 1)
}
