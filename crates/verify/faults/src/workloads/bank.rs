//! Transfers between accounts that lie in many partitions, and snapshots of the total.
//!
//! Deltas, read-then-write in the style of an ORM, and FOR UPDATE all meet on the same rows. Accounts also move
//! between branches, and some totals are read through the index on the branch.

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use super::{Sizes, series, snapshot_level};
use crate::check::{Case, Fate, Judge, Promise};
use crate::transaction::{Level, Transaction, integer};

pub const ACCOUNTS: i64 = 16;
pub const OPENING_BALANCE: i64 = 100;
const BRANCHES: i64 = 3;

pub const CREATE_INDEX: &str =
    "CREATE INDEX IF NOT EXISTS check_accounts_by_branch ON check_accounts (branch)";
pub const DROP_INDEX: &str = "DROP INDEX IF EXISTS check_accounts_by_branch";

pub fn schema(_: Sizes) -> Vec<String> {
    vec![
        "CREATE TABLE check_accounts \
         (id int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0), branch int NOT NULL)"
            .into(),
        CREATE_INDEX.into(),
        format!("INSERT INTO check_accounts SELECT n, {OPENING_BALANCE}, 0 FROM {}", series(ACCOUNTS)),
    ]
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Style {
    Delta,
    ReadThenWrite,
    ForUpdate,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Path {
    Scan,
    EachAccount,
    EachBranch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    Transfer { level: Level, style: Style, from: i64, to: i64, amount: i64 },
    Move { account: i64, branch: i64 },
    Total { level: Level, path: Path, balances: Option<Vec<i64>> },
}

impl Call {
    pub fn draw(random: &mut SmallRng) -> Call {
        let (level, from) = (snapshot_level(random), random.random_range(0..ACCOUNTS));
        let to = (from + random.random_range(1..ACCOUNTS)) % ACCOUNTS;
        let amount = random.random_range(1..=OPENING_BALANCE / 2);
        let transfer = |style| Call::Transfer { level, style, from, to, amount };
        match random.random_range(0..12) {
            0..4 => transfer(Style::Delta),
            4 => transfer(Style::ReadThenWrite),
            5 => transfer(Style::ForUpdate),
            6 => Call::Move { account: from, branch: random.random_range(0..BRANCHES) },
            7..9 => Call::Total { level, path: Path::Scan, balances: None },
            9 => Call::Total { level, path: Path::EachAccount, balances: None },
            _ => Call::Total { level, path: Path::EachBranch, balances: None },
        }
    }

    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        match *self {
            Call::Transfer { level, style, from, to, amount } => {
                transaction.begin(level).await?;
                // By rising id, or deadlocks would be most of what happens.
                for account in [from.min(to), from.max(to)] {
                    let change = if account == from { -amount } else { amount };
                    if !adjust(transaction, style, account, change).await? {
                        return transaction.roll_back().await;
                    }
                }
                transaction.commit().await
            }
            Call::Move { account, branch } => {
                transaction
                    .write_alone("UPDATE check_accounts SET branch = $2 WHERE id = $1", &[account, branch])
                    .await
            }
            Call::Total { level, path, ref mut balances } => {
                transaction.begin(level).await?;
                let (sql, keys) = match path {
                    Path::Scan => ("SELECT balance FROM check_accounts WHERE id >= $1", 0..1),
                    Path::EachAccount => ("SELECT balance FROM check_accounts WHERE id = $1", 0..ACCOUNTS),
                    Path::EachBranch => ("SELECT balance FROM check_accounts WHERE branch = $1", 0..BRANCHES),
                };
                let mut seen = Vec::new();
                for key in keys {
                    seen.extend(transaction.read(sql, &[key], integer).await?);
                }
                *balances = Some(seen);
                transaction.finish().await
            }
        }
    }
}

/// Returns false if the client itself sees that the account would be overdrawn.
async fn adjust(
    transaction: &mut Transaction<'_>,
    style: Style,
    account: i64,
    change: i64,
) -> client::Result<bool> {
    let rows = match style {
        Style::Delta => {
            let sql = "UPDATE check_accounts SET balance = balance + $2 WHERE id = $1";
            return transaction.write(sql, &[account, change]).await.map(|_| true);
        }
        Style::ReadThenWrite => {
            transaction.read("SELECT balance FROM check_accounts WHERE id = $1", &[account], integer).await?
        }
        Style::ForUpdate => {
            transaction
                .lock("SELECT balance FROM check_accounts WHERE id = $1 FOR UPDATE", &[account], integer)
                .await?
        }
    };
    let balance = rows.iter().sum::<i64>() + change;
    if balance >= 0 {
        transaction
            .write("UPDATE check_accounts SET balance = $2 WHERE id = $1", &[account, balance])
            .await?;
    }
    Ok(balance >= 0)
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    let mut expected = vec![OPENING_BALANCE; ACCOUNTS as usize];
    for case in cases {
        match *case.call {
            Call::Transfer { from, to, amount, .. } if case.fate == Fate::Applied => {
                expected[from as usize] -= amount;
                expected[to as usize] += amount;
            }
            Call::Total { balances: Some(ref seen), .. } => {
                if (seen.len() as i64, seen.iter().sum()) != (ACCOUNTS, ACCOUNTS * OPENING_BALANCE) {
                    judge.accuse(Promise::WholeSnapshots, format!("the total is wrong in {case}"));
                }
                if seen.iter().any(|balance| *balance < 0) {
                    judge.accuse(Promise::Constraints, format!("an account is overdrawn in {case}"));
                }
            }
            _ => {}
        }
    }
    let balances: Vec<_> = judge.rows("check_accounts").map(|[_, balance, _]| balance).collect();
    if balances != expected {
        let evidence =
            format!("the committed transfers lead to {expected:?}, but the balances are {balances:?}");
        judge.accuse(Promise::NoLostUpdate, evidence);
    }
}
