//! Buyers take the best two free seats of a hall with SKIP LOCKED. No seat may be given twice.

use serde::{Deserialize, Serialize};

use super::{Sizes, series};
use crate::check::{Case, Fate, Judge, Promise};
use crate::transaction::{Level, Transaction, integer};

const SEATS_PER_HALL: i64 = 64;

pub fn schema(sizes: Sizes) -> Vec<String> {
    let seats = series(sizes.rounds * SEATS_PER_HALL);
    vec![
        "CREATE TABLE check_seats (hall int, seat int, holder bigint, PRIMARY KEY (hall, seat))".into(),
        format!(
            "INSERT INTO check_seats SELECT n / {SEATS_PER_HALL}, n % {SEATS_PER_HALL}, NULL FROM {seats}"
        ),
    ]
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub hall: i64,
    pub taken: Vec<i64>,
}

impl Call {
    pub fn draw(hall: i64) -> Call {
        Call { hall, taken: Vec::new() }
    }

    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        transaction.begin(Level::ReadCommitted).await?;
        let best = "SELECT seat FROM check_seats WHERE hall = $1 AND holder IS NULL \
                    ORDER BY seat LIMIT 2 FOR UPDATE SKIP LOCKED";
        self.taken = transaction.lock(best, &[self.hall], integer).await?;
        if self.taken.is_empty() {
            return transaction.roll_back().await;
        }
        for &seat in &self.taken {
            // No test of the holder: the lock alone has to keep others out.
            let take = "UPDATE check_seats SET holder = $3 WHERE hall = $1 AND seat = $2";
            transaction.write(take, &[self.hall, seat, transaction.id]).await?;
        }
        transaction.commit().await
    }
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    let buyers = cases.iter().filter(|case| case.fate == Fate::Applied);
    let sold = buyers.flat_map(|case| case.call.taken.iter().map(|&seat| [case.call.hall, seat, case.id]));
    let held = judge.rows("check_seats").filter(|[_, _, holder]| *holder != 0);
    judge.compare(Promise::Locks, "check_seats", held, sold);
}
