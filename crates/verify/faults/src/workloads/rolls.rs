//! Transactions at PostgreSQL's READ COMMITTED, in a database of their own that has asked for it.
//!
//! Members enrol in a group under the next number, `max + 1`. Most first take the group's lock, in one of the ways
//! that applications do, and nothing else keeps their numbers apart. The rest rely on the primary key, and may be told
//! at their `INSERT` that the number is taken.
//! Others share a lock, and nobody may enrol meanwhile. Beside them, money moves by plain updates.
//!
//! Every transaction begins with a statement that only takes a snapshot, so each later one must move on from that.

use std::collections::BTreeMap;

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use super::{Sizes, UNIQUE_VIOLATION, families, series};
use crate::check::{Case, Fate, Judge, Promise, Timeline};
use crate::transaction::{Level, Transaction, integer};

pub const DATABASE: &str = "check_read_committed";
/// Its tables. Those that the first database has too are judged together with their namesakes.
pub const TABLES: [&str; 5] =
    ["check_marks", "check_rolls", "check_purses", "check_parents", "check_children"];
/// Added to the number of each parent here, to keep it apart from those of the first database.
pub const FIRST_PARENT: i64 = 1 << 32;
pub const PURSES: i64 = 6;

const LOCKS: [Lock; 5] = [Lock::None, Lock::Row, Lock::RowInRoutine, Lock::Advisory, Lock::Table];
const LAST_NUMBER: &str = "SELECT coalesce(max(number), 0) FROM check_rolls WHERE roll = $1";
const TOTAL: &str = "SELECT sum(balance)::bigint FROM check_purses";
const PAY: &str = "UPDATE check_purses SET balance = balance + $2 WHERE id = $1";

/// Each group has one, which all of its members take.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lock {
    None,
    Row,
    /// A function locks the row and reads the last number, so both have the snapshot of one statement.
    RowInRoutine,
    Advisory,
    Table,
}

impl Lock {
    /// The last part of a member's key. Those who take no lock all have the same, so that their numbers must differ.
    fn member(self, operation: i64) -> i64 {
        if self == Lock::None { 0 } else { operation }
    }
}

/// To be run in the first database.
pub fn create_database() -> [String; 3] {
    [
        format!("DROP DATABASE IF EXISTS {DATABASE} WITH (FORCE)"),
        format!("CREATE DATABASE {DATABASE}"),
        format!("ALTER DATABASE {DATABASE} SET ledgerline.read_committed = 'postgresql'"),
    ]
}

/// To be run in [`DATABASE`].
pub fn schema(sizes: Sizes) -> Vec<String> {
    let mut statements = vec![
        "CREATE TABLE check_marks (operation bigint PRIMARY KEY)".into(),
        "CREATE TABLE check_rolls (roll int, number int, member bigint, PRIMARY KEY (roll, number, member))"
            .into(),
        "CREATE TABLE check_roll_locks (roll int PRIMARY KEY)".into(),
        "CREATE TABLE check_table_lock (unused int)".into(),
        "CREATE TABLE check_purses (id int PRIMARY KEY, balance bigint NOT NULL)".into(),
        format!("INSERT INTO check_roll_locks SELECT n FROM {}", series(sizes.rounds * LOCKS.len() as i64)),
        format!("INSERT INTO check_purses SELECT n, 0 FROM {}", series(PURSES)),
        format!(
            "CREATE FUNCTION check_last_number(bigint) RETURNS int LANGUAGE sql \
             AS 'SELECT FROM check_roll_locks WHERE roll = $1 FOR UPDATE; {LAST_NUMBER}'"
        ),
    ];
    statements.extend(families::schema(sizes));
    statements.push(format!("UPDATE check_parents SET id = id + {FIRST_PARENT}"));
    statements
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    Enrol {
        roll: i64,
        lock: Lock,
        /// When it asked for the last number, and the answer.
        last: Option<(u64, i64)>,
    },
    /// Shares the group's lock, and reads the last number twice.
    Watch { roll: i64, lock: Lock, lasts: Vec<i64> },
    /// Takes the purses in any order, so it may deadlock.
    Pay { from: i64, to: i64, amount: i64 },
    /// Each total is one statement.
    Count { totals: Vec<i64> },
}

impl Call {
    pub fn draw(random: &mut SmallRng, round: i64) -> Call {
        let way = random.random_range(0..LOCKS.len());
        let (roll, lock) = (round * LOCKS.len() as i64 + way as i64, LOCKS[way]);
        let (from, to) = (random.random_range(0..PURSES), random.random_range(0..PURSES));
        match random.random_range(0..10) {
            0..2 if lock != Lock::None => Call::Watch { roll, lock, lasts: Vec::new() },
            0..6 => Call::Enrol { roll, lock, last: None },
            6..9 => Call::Pay { from, to, amount: random.random_range(1..1000) },
            _ => Call::Count { totals: Vec::new() },
        }
    }

    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        transaction.begin(Level::ReadCommitted).await?;
        transaction.read("SELECT id FROM check_purses WHERE id = 0", &[], integer).await?;
        match self {
            Call::Enrol { roll, lock, last } => {
                let roll = [*roll];
                match lock {
                    Lock::None | Lock::RowInRoutine => 0,
                    Lock::Row => {
                        transaction
                            .write("SELECT FROM check_roll_locks WHERE roll = $1 FOR UPDATE", &roll)
                            .await?
                    }
                    Lock::Advisory => transaction.write("SELECT pg_advisory_xact_lock($1)", &roll).await?,
                    Lock::Table => transaction.write("LOCK check_table_lock IN EXCLUSIVE MODE", &[]).await?,
                };
                let asked_at = transaction.now();
                let mut answer = match lock {
                    Lock::RowInRoutine => {
                        transaction.lock("SELECT check_last_number($1)", &roll, integer).await?
                    }
                    _ => transaction.read(LAST_NUMBER, &roll, integer).await?,
                };
                let (_, last) = last.insert((asked_at, answer.pop().unwrap_or(-1)));
                let row = [roll[0], *last + 1, lock.member(transaction.id)];
                transaction.write("INSERT INTO check_rolls VALUES ($1, $2, $3)", &row).await?;
                transaction.commit().await
            }
            Call::Watch { roll, lock, lasts } => {
                let roll = [*roll];
                match lock {
                    Lock::Advisory => {
                        transaction.write("SELECT pg_advisory_xact_lock_shared($1)", &roll).await?
                    }
                    Lock::Table => transaction.write("LOCK check_table_lock IN SHARE MODE", &[]).await?,
                    _ => {
                        transaction
                            .write("SELECT FROM check_roll_locks WHERE roll = $1 FOR SHARE", &roll)
                            .await?
                    }
                };
                for _ in 0..2 {
                    lasts.extend(transaction.read(LAST_NUMBER, &roll, integer).await?);
                }
                transaction.finish_with_locks().await
            }
            Call::Pay { from, to, amount } => {
                transaction.write(PAY, &[*from, -*amount]).await?;
                transaction.write(PAY, &[*to, *amount]).await?;
                transaction.commit().await
            }
            Call::Count { totals } => {
                for _ in 0..2 {
                    totals.extend(transaction.read(TOTAL, &[], integer).await?);
                }
                transaction.finish().await
            }
        }
    }
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    let (mut members, mut enrolled, mut balances) = (BTreeMap::new(), Vec::new(), [0; PURSES as usize]);
    let mut acknowledged = BTreeMap::<i64, Timeline>::new();
    for case in cases.iter().filter(|case| case.fate == Fate::Applied) {
        match *case.call {
            Call::Enrol { roll, lock, last: Some((_, last)) } => {
                enrolled.push([roll, last + 1, lock.member(case.id)]);
                acknowledged.entry(roll).or_default().add(case.acknowledged_at(), 1);
                if let Some(rival) = members.insert((roll, last + 1), case) {
                    let promise = if lock == Lock::None { Promise::Constraints } else { Promise::Locks };
                    judge.accuse(promise, format!("both got the same number: {rival} and {case}"));
                }
            }
            Call::Watch { ref lasts, .. } if lasts.first() != lasts.last() => {
                judge.accuse(Promise::Locks, format!("somebody enrolled under the shared lock of {case}"));
            }
            Call::Pay { from, to, amount } => {
                balances[from as usize] -= amount;
                balances[to as usize] += amount;
            }
            _ => {}
        }
    }
    for case in cases {
        match *case.call {
            Call::Enrol { roll, last: Some((asked_at, last)), .. } => {
                let least = acknowledged.get_mut(&roll).map_or(0, |roll| roll.before(asked_at));
                if last < least {
                    judge.accuse(Promise::FreshReads, format!("{least} had been acknowledged before {case}"));
                }
                if case.failed_with(UNIQUE_VIOLATION) {
                    check_refusal(case, members.get(&(roll, last + 1)).copied(), judge);
                }
            }
            Call::Count { ref totals } if totals.iter().any(|total| *total != 0) => {
                judge.accuse(Promise::WholeSnapshots, format!("a statement saw part of a payment: {case}"));
            }
            _ => {}
        }
    }
    judge.compare(Promise::NeverHalfApplied, "check_rolls", judge.rows("check_rolls"), enrolled.into_iter());
    let paid =
        (0..).zip(balances).map(|(purse, balance)| [purse, balance]).filter(|[_, balance]| *balance != 0);
    let found = judge.rows("check_purses").filter(|[_, balance]| *balance != 0);
    judge.compare(Promise::NoLostUpdate, "check_purses", found, paid);
}

/// `refused` was told that its number is taken, and `owner` ended with that number.
fn check_refusal(refused: &Case<Call>, owner: Option<&Case<Call>>, judge: &mut Judge) {
    if owner.is_none_or(|owner| owner.span.start > refused.span.end) {
        judge.accuse(Promise::Constraints, format!("refused a number that nobody had: {refused}"));
    } else if refused.marked {
        judge
            .accuse(Promise::Constraints, format!("a duplicate was not refused at its statement: {refused}"));
    }
}
