//! Transactions chosen so that a broken promise shows.
//!
//! Each module holds one workload whole: its tables, its calls, and the check of their results. A call carries both
//! its arguments and, once it has run, what it saw.

pub mod bank;
pub mod batons;
pub mod builds;
pub mod chores;
pub mod families;
pub mod guards;
pub mod lists;
pub mod names;
pub mod notifications;
pub mod offices;
pub mod prices;
pub mod rolls;
pub mod seats;
pub mod stock;
pub mod tallies;
pub mod tenants;
pub mod tenures;

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::transaction::{Level, Transaction};

/// Operations after which the workloads move on to fresh keys, so that no list grows long.
const OPERATIONS_PER_ROUND: i64 = 1000;
/// Few, so that rivals for one name, or one parent, run at the same time.
const OPERATIONS_PER_RACE: i64 = 60;

pub const TABLES: [&str; 21] = [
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
    "check_children",
    "check_parents",
    "check_pages",
    "check_posters",
    "check_steps",
    "check_prices",
    "check_office_0",
    "check_office_1",
    "check_register",
    "check_batons",
    "check_runners",
];

#[derive(Clone, Copy)]
pub struct Sizes {
    /// Sets of fresh keys. A run that outlasts them starts over on the first, which is harmless.
    pub rounds: i64,
    pub gateways: usize,
}

impl Sizes {
    pub fn round(self, operations_so_far: i64) -> i64 {
        operations_so_far / OPERATIONS_PER_ROUND % self.rounds
    }

    fn races(self) -> i64 {
        self.rounds * OPERATIONS_PER_ROUND / OPERATIONS_PER_RACE
    }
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
        families::schema,
        chores::schema,
        tenures::schema,
        prices::schema,
        offices::schema,
        batons::schema,
        builds::schema,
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
    Families(families::Call),
    Chores(chores::Call),
    Tenures(tenures::Call),
    Prices(prices::Call),
    Offices(offices::Call),
    Tenants(tenants::Call),
    Batons(batons::Call),
    Builds(builds::Call),
    Rolls(rolls::Call),
    Notifications(notifications::Call),
}

impl Call {
    pub fn draw(random: &mut SmallRng, operations_so_far: i64, sizes: Sizes) -> Call {
        let round = sizes.round(operations_so_far);
        let race = operations_so_far / OPERATIONS_PER_RACE;
        match random.random_range(0..107) {
            0..35 => Call::Lists(lists::Call::draw(random, round)),
            35..52 => Call::Bank(bank::Call::draw(random)),
            52..70 => Call::Stock(stock::Call::draw(random, round)),
            70..80 => Call::Guards(guards::Call::draw(random, round)),
            80..84 => Call::Seats(seats::Call::draw(round)),
            84..90 => Call::Names(names::Call::draw(random, race)),
            90..100 => Call::Tallies(tallies::Call::draw(random, sizes)),
            100 if random.random_bool(0.2) => Call::Chores(chores::Call::Proofread { editions: None }),
            _ => Call::Families(families::Call::draw(random, race % sizes.races())),
        }
    }

    /// One for [`rolls::DATABASE`].
    pub fn draw_for_read_committed(random: &mut SmallRng, operations_so_far: i64, sizes: Sizes) -> Call {
        let race = rolls::FIRST_PARENT + operations_so_far / OPERATIONS_PER_RACE % sizes.races();
        match families::Call::draw(random, race) {
            // A visit needs one snapshot for several statements.
            call @ (families::Call::Adopt { .. } | families::Call::Delete { .. })
                if random.random_bool(0.3) =>
            {
                Call::Families(call)
            }
            _ => Call::Rolls(rolls::Call::draw(random, sizes.round(operations_so_far))),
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
            Call::Families(call) => call.run(transaction).await,
            Call::Chores(call) => call.run(transaction).await,
            Call::Tenures(call) => call.run(transaction).await,
            Call::Prices(call) => call.run(transaction).await,
            Call::Offices(call) => call.run(transaction).await,
            Call::Tenants(call) => call.run(transaction).await,
            Call::Batons(call) => call.run(transaction).await,
            Call::Builds(call) => call.run(transaction).await,
            Call::Rolls(call) => call.run(transaction).await,
            Call::Notifications(call) => call.run(transaction).await,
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
            Call::Families(_) => "families",
            Call::Chores(_) => "chores",
            Call::Tenures(_) => "tenures",
            Call::Prices(_) => "prices",
            Call::Offices(_) => "offices",
            Call::Tenants(_) => "tenants",
            Call::Batons(_) => "batons",
            Call::Builds(_) => "builds",
            Call::Rolls(_) => "rolls",
            Call::Notifications(_) => "notifications",
        }
    }

    /// The SQLSTATE of the constraint that this call may run into.
    pub fn constraint(&self) -> Option<&'static str> {
        match self {
            Call::Bank(bank::Call::Transfer { style: bank::Style::Delta, .. }) => Some(CHECK_VIOLATION),
            Call::Stock(stock::Call::Sell { guarded: false, .. }) => Some(CHECK_VIOLATION),
            Call::Names(names::Call::Register { .. }) => Some(UNIQUE_VIOLATION),
            Call::Families(families::Call::Adopt { .. } | families::Call::Delete { .. }) => {
                Some(FOREIGN_KEY_VIOLATION)
            }
            Call::Tenures(tenures::Call::Step { .. }) => Some(tenures::LOCK_LOST),
            Call::Offices(offices::Call::Inspect { .. }) => Some(offices::NOT_ALLOWED),
            Call::Tenants(tenants::Call::Trespass) => Some(tenants::NO_SUCH_DATABASE),
            Call::Builds(call) => call.constraint(),
            Call::Rolls(rolls::Call::Enrol { lock: rolls::Lock::None, .. }) => Some(UNIQUE_VIOLATION),
            _ => None,
        }
    }
}

const CHECK_VIOLATION: &str = "23514";
const FOREIGN_KEY_VIOLATION: &str = "23503";
const UNIQUE_VIOLATION: &str = "23505";

/// Anything that is no number becomes -1, which no workload writes.
pub fn numbers(text: &str) -> impl Iterator<Item = i64> {
    text.split_whitespace().map(|word| word.parse().unwrap_or(-1))
}

fn pair(row: client::Row) -> (i64, i64) {
    (row.integer(0).unwrap_or(-1), row.integer(1).unwrap_or(-1))
}

fn snapshot_level(random: &mut SmallRng) -> Level {
    if random.random() { Level::Default } else { Level::RepeatableRead }
}

fn series(count: i64) -> String {
    format!("generate_series(0, {}) AS n", count - 1)
}
