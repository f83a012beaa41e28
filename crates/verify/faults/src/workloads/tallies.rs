//! One statement adds one to eight rows in different partitions, and another reads them, at any gateway.
//!
//! The rows must always be equal. They must count every bump that was acknowledged before the read began, and none
//! twice, although a gateway may retry such a statement unseen. Tally 0 is shared and hot. Each gateway's probe has
//! one to itself, and so never waits for a rival. The last two are for readers that begin with a lock.

use std::collections::BTreeMap;

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use super::{Sizes, series};
use crate::check::{Case, Fate, Judge, Promise, Timeline};
use crate::transaction::{Level, Transaction, integer};

pub const ROWS: usize = 8;
const BUMP: &str = "UPDATE check_tallies SET total = total + 1 WHERE id IN ($1, $2, $3, $4, $5, $6, $7, $8)";
const READ: &str = "SELECT total FROM check_tallies WHERE id IN ($1, $2, $3, $4, $5, $6, $7, $8)";
/// A first statement of these kinds may run before its snapshot has come.
const LOCKING_READS: [&str; 4] = [
    "SELECT total FROM check_tallies WHERE id = $1 FOR UPDATE",
    "UPDATE check_tallies SET total = total WHERE id = $1 RETURNING total",
    "DELETE FROM check_tallies WHERE id = $1 RETURNING total",
    "INSERT INTO check_tallies VALUES ($1, -1) \
     ON CONFLICT (id) DO UPDATE SET total = check_tallies.total RETURNING total",
];

pub fn schema(sizes: Sizes) -> Vec<String> {
    vec![
        "CREATE TABLE check_tallies (id int PRIMARY KEY, total bigint NOT NULL)".into(),
        format!(
            "INSERT INTO check_tallies SELECT n, 0 FROM {}",
            series(((sizes.gateways + 3) * ROWS) as i64)
        ),
    ]
}

/// The tally that [`Call::Seize`] locks. It goes on to read the next.
pub fn seized(sizes: Sizes) -> usize {
    sizes.gateways + 1
}

/// The ids of a tally's rows.
pub fn rows(tally: usize) -> [i64; ROWS] {
    std::array::from_fn(|row| (tally * ROWS + row) as i64)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    Bump {
        tally: usize,
    },
    Read {
        tally: usize,
        totals: Option<Vec<i64>>,
    },
    /// One row alone, which a machine that is cut off may have at hand, though out of date.
    Glance {
        tally: usize,
        row: usize,
        totals: Option<Vec<i64>>,
    },
    /// Begins by locking one row, reads the next tally, and rolls back, so no check at commit covers what it saw.
    Seize {
        tally: usize,
        row: usize,
        /// Which of the statements that lock a row and return it.
        style: usize,
        totals: Option<Vec<i64>>,
        next_totals: Option<Vec<i64>>,
    },
}

impl Call {
    pub fn draw(random: &mut SmallRng, sizes: Sizes) -> Call {
        match random.random() {
            true => Call::Bump { tally: 0 },
            false => Call::Read { tally: random.random_range(0..=sizes.gateways), totals: None },
        }
    }

    pub fn draw_seizure(random: &mut SmallRng, sizes: Sizes) -> Call {
        let (row, style) = (random.random_range(0..ROWS), random.random_range(0..LOCKING_READS.len()));
        Call::Seize { tally: seized(sizes), row, style, totals: None, next_totals: None }
    }

    pub fn probe_write(gateway: usize) -> Call {
        Call::Bump { tally: gateway + 1 }
    }

    /// Reads what the probe at `gateway` writes.
    pub fn probe_read(gateway: usize) -> Call {
        Call::Read { tally: gateway + 1, totals: None }
    }

    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        match self {
            Call::Bump { tally } => transaction.write_alone(BUMP, &rows(*tally)).await,
            Call::Read { tally, totals } => {
                *totals = Some(transaction.read(READ, &rows(*tally), integer).await?);
                Ok(())
            }
            Call::Glance { tally, row, totals } => {
                let sql = "SELECT total FROM check_tallies WHERE id = $1";
                *totals = Some(transaction.read(sql, &[rows(*tally)[*row]], integer).await?.repeat(ROWS));
                Ok(())
            }
            Call::Seize { tally, row, style, totals, next_totals } => {
                transaction.begin(Level::Default).await?;
                let total = transaction.lock(LOCKING_READS[*style], &[rows(*tally)[*row]], integer).await?;
                *totals = Some(total.repeat(ROWS));
                *next_totals = Some(transaction.read(READ, &rows(*tally + 1), integer).await?);
                transaction.roll_back().await
            }
        }
    }
}

#[derive(Default)]
struct Bumps {
    acknowledged: Timeline,
    sent: Timeline,
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    let mut tallies = BTreeMap::<usize, Bumps>::new();
    for case in cases.iter().filter(|case| case.fate != Fate::Void) {
        if let Call::Bump { tally } = *case.call {
            let bumps = tallies.entry(tally).or_default();
            bumps.acknowledged.add(case.acknowledged_at(), i64::from(case.fate == Fate::Applied));
            bumps.sent.add(case.span.start, 1);
        }
    }
    let mut fault_in = |tally: usize, totals: &[i64], span: std::ops::Range<u64>, when_short: Promise| {
        let bumps = tallies.entry(tally).or_default();
        let (least, most) = (bumps.acknowledged.before(span.start), bumps.sent.before(span.end));
        if totals.len() != ROWS || totals.iter().any(|total| *total != totals[0]) {
            Some((Promise::WholeSnapshots, "the rows differ".to_owned()))
        } else if totals[0] < least {
            Some((when_short, format!("{least} bumps had been acknowledged")))
        } else {
            (totals[0] > most)
                .then(|| (Promise::NeverHalfApplied, format!("only {most} bumps may have committed")))
        }
    };
    for case in cases {
        let (first_tally, readings) = match case.call {
            Call::Bump { .. } => continue,
            Call::Read { tally, totals } | Call::Glance { tally, totals, .. } => (*tally, [totals, &None]),
            Call::Seize { tally, totals, next_totals, .. } => (*tally, [totals, next_totals]),
        };
        for (tally, totals) in (first_tally..).zip(readings.into_iter().flatten()) {
            if let Some((promise, fault)) = fault_in(tally, totals, case.span.clone(), Promise::FreshReads) {
                judge.accuse(promise, format!("{fault}: {case}"));
            }
        }
    }
    let totals: Vec<_> = judge.rows("check_tallies").map(|[_, total]| total).collect();
    for (tally, totals) in totals.chunks(ROWS).enumerate() {
        if let Some((promise, fault)) = fault_in(tally, totals, u64::MAX..u64::MAX, Promise::Durable) {
            judge.accuse(promise, format!("{fault}: tally {tally} ended as {totals:?}"));
        }
    }
}
