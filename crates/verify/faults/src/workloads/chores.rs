//! Rare, heavy work, done by one client beside all the rest: a write set of megabytes, and a change of schema.
//!
//! The large write must be seen whole or not at all. The index that is dropped and rebuilt is the one through which
//! the bank reads its totals, so a backfill that misses a transfer shows there. Posters are just large enough to
//! queue for a lane, and more are written at once than there are lanes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Sizes, bank, pair, series};
use crate::check::{Case, Fate, Judge, Promise};
use crate::transaction::{Level, Transaction};

pub const PAGES: i64 = 500;
pub const POSTERS: i64 = 12;

pub fn schema(_: Sizes) -> Vec<String> {
    vec![
        "CREATE TABLE check_pages (id int PRIMARY KEY, edition bigint NOT NULL, words text)".into(),
        format!("INSERT INTO check_pages SELECT n, 0, NULL FROM {}", series(PAGES)),
        "CREATE TABLE check_posters (id int PRIMARY KEY, editions int NOT NULL, words text)".into(),
        format!("INSERT INTO check_posters SELECT n, 0, NULL FROM {}", series(POSTERS)),
    ]
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    Rewrite,
    Post {
        poster: i64,
    },
    DropIndex,
    CreateIndex,
    /// Each edition that was seen, with its number of pages.
    Proofread {
        editions: Option<Vec<(i64, i64)>>,
    },
}

impl Call {
    pub const ROTA: [Call; 4] =
        [Call::DropIndex, Call::CreateIndex, Call::Rewrite, Call::Proofread { editions: None }];

    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        match self {
            Call::Rewrite => {
                transaction.begin(Level::Default).await?;
                let sql = "UPDATE check_pages SET edition = $1, words = repeat(' ', 5000)";
                transaction.write(sql, &[transaction.id]).await?;
                transaction.commit().await
            }
            Call::Post { poster } => {
                transaction.begin(Level::Default).await?;
                let sql = "UPDATE check_posters SET editions = editions + 1, words = repeat(' ', 270000) WHERE id = $1";
                transaction.write(sql, &[*poster]).await?;
                transaction.commit().await
            }
            Call::DropIndex => transaction.write_alone(bank::DROP_INDEX, &[]).await,
            Call::CreateIndex => transaction.write_alone(bank::CREATE_INDEX, &[]).await,
            Call::Proofread { editions } => {
                let sql = "SELECT edition, count(*) FROM check_pages GROUP BY edition";
                // Not timed: the limit is on waiting, and this much reading is work.
                *editions = Some(transaction.lock(sql, &[], pair).await?);
                Ok(())
            }
        }
    }
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    let mut posted = BTreeMap::new();
    for case in cases.iter().filter(|case| case.fate == Fate::Applied) {
        if let Call::Post { poster } = *case.call {
            *posted.entry(poster).or_default() += 1;
        }
    }
    let found = judge.rows("check_posters").filter(|[_, editions]| *editions != 0);
    judge.compare(Promise::NeverHalfApplied, "check_posters", found, posted.into_iter().map(Into::into));
    let rewrites =
        cases.iter().filter(|case| matches!(case.call, Call::Rewrite) && case.fate == Fate::Applied);
    let rewrites: Vec<_> = rewrites.collect();
    for case in cases {
        let Call::Proofread { editions: Some(editions) } = case.call else { continue };
        let due = rewrites.iter().filter(|rewrite| rewrite.acknowledged_at() < case.span.start);
        let due = due.map(|rewrite| rewrite.id).max().unwrap_or(0);
        match editions[..] {
            [(seen, PAGES)] => match rewrites.iter().find(|rewrite| rewrite.id == seen) {
                None if seen != 0 => {
                    judge.accuse(Promise::NeverHalfApplied, format!("never committed: {case}"))
                }
                // One that was in doubt may have committed after a later one.
                Some(rewrite) if rewrite.acknowledged_at() > case.span.start => {}
                _ if seen < due => {
                    judge.accuse(Promise::FreshReads, format!("edition {due} was missed by {case}"))
                }
                _ => {}
            },
            _ => judge.accuse(Promise::WholeSnapshots, format!("part of a large write was seen by {case}")),
        }
    }
}
