//! Deltas on a row whose other columns are being rewritten, by transactions that may take many seconds.
//!
//! A purchase reads the price and adds to the takings. It may survive a new title, and never a new price. So the
//! takings at each change of price are exactly the purchases at lower prices. The slow clients have a row of their
//! own, which changes so seldom that a checker may forget the change before the purchase commits.

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use super::Sizes;
use crate::check::{Case, Fate, Judge, Promise};
use crate::transaction::{Level, Transaction, integer};

const BUSY: i64 = 0;
const QUIET: i64 = 1;
/// Well beyond the five seconds for which a checker is sure to remember everything.
const SLOWEST_MS: u64 = 12_000;

pub fn schema(_: Sizes) -> Vec<String> {
    vec![
        "CREATE TABLE check_prices (id int PRIMARY KEY, price int, title int, takings int)".into(),
        format!("INSERT INTO check_prices VALUES ({BUSY}, 0, 0, 0), ({QUIET}, 0, 0, 0)"),
    ]
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// Reads the price before and after its pause.
    Buy {
        row: i64,
        pause_ms: u64,
        prices: Vec<i64>,
    },
    Retitle {
        row: i64,
    },
    Reprice {
        row: i64,
        price_and_takings: Option<(i64, i64)>,
    },
}

impl Call {
    pub fn draw(random: &mut SmallRng, is_slow: bool) -> Call {
        let (row, longest_ms) = if is_slow { (QUIET, SLOWEST_MS) } else { (BUSY, 20) };
        match random.random_range(0..10) {
            0..6 => Call::Buy { row, pause_ms: random.random_range(0..longest_ms), prices: Vec::new() },
            6..8 => Call::Retitle { row },
            _ => Call::Reprice { row, price_and_takings: None },
        }
    }

    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        transaction.begin(Level::Default).await?;
        match self {
            Call::Buy { row, pause_ms, prices } => {
                let sql = "SELECT price FROM check_prices WHERE id = $1";
                prices.extend(transaction.read(sql, &[*row], integer).await?);
                tokio::time::sleep(std::time::Duration::from_millis(*pause_ms)).await;
                prices.extend(transaction.read(sql, &[*row], integer).await?);
                let sql = "UPDATE check_prices SET takings = takings + 1 WHERE id = $1";
                transaction.write(sql, &[*row]).await?;
            }
            Call::Retitle { row } => {
                let sql = "UPDATE check_prices SET title = title + 1 WHERE id = $1 RETURNING title";
                transaction.write(sql, &[*row]).await?;
            }
            Call::Reprice { row, price_and_takings } => {
                let sql = "UPDATE check_prices SET price = price + 1 WHERE id = $1 RETURNING price, takings";
                *price_and_takings = transaction.lock(sql, &[*row], super::pair).await?.pop();
            }
        }
        transaction.commit().await
    }
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    let (mut paid, mut expected) = ([Vec::new(), Vec::new()], [[BUSY, 0, 0, 0], [QUIET, 0, 0, 0]]);
    for case in cases {
        let (row, column) = match *case.call {
            Call::Reprice { row, .. } => (row, 1),
            Call::Retitle { row } => (row, 2),
            Call::Buy { row, ref prices, .. } => {
                if prices.first() != prices.last() {
                    judge.accuse(Promise::WholeSnapshots, format!("the price changed within {case}"));
                }
                paid[row as usize].extend(prices.first().copied().filter(|_| case.fate == Fate::Applied));
                (row, 3)
            }
        };
        expected[row as usize][column] += i64::from(case.fate == Fate::Applied);
    }
    paid.iter_mut().for_each(|prices| prices.sort());
    for case in cases.iter().filter(|case| case.fate == Fate::Applied) {
        let Call::Reprice { row, price_and_takings: Some((price, takings)) } = *case.call else { continue };
        let cheaper = paid[row as usize].partition_point(|paid| *paid < price);
        if cheaper as i64 != takings {
            judge
                .accuse(Promise::Counters, format!("{cheaper} purchases paid less than the price of {case}"));
        }
    }
    let is_used = |row: &[i64; 4]| row[1..] != [0; 3];
    let (found, expected) =
        (judge.rows("check_prices").filter(is_used), expected.into_iter().filter(is_used));
    judge.compare(Promise::NoLostUpdate, "check_prices", found, expected);
}
