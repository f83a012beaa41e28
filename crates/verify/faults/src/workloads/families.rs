//! Children are added while their parent is deleted, under foreign keys. No orphan may ever be seen.
//!
//! Children are numbered by a sequence, so one that repeats a number after a crash shows as an error.

use std::collections::BTreeSet;

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use super::{Sizes, series};
use crate::check::{Case, Fate, Judge, Promise};
use crate::transaction::{Level, Transaction, integer};

pub fn schema(sizes: Sizes) -> Vec<String> {
    vec![
        "CREATE TABLE check_parents (id bigint PRIMARY KEY)".into(),
        "CREATE TABLE check_children (id bigserial PRIMARY KEY, keeper bigint REFERENCES check_parents, \
         patron bigint REFERENCES check_parents ON DELETE CASCADE)"
            .into(),
        "CREATE INDEX check_children_by_keeper ON check_children (keeper)".into(),
        "CREATE INDEX check_children_by_patron ON check_children (patron)".into(),
        format!("INSERT INTO check_parents SELECT n + 1 FROM {}", series(sizes.races())),
    ]
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// A child either keeps its parent from being deleted, or goes with it.
    Adopt {
        parent: i64,
        cascades: bool,
    },
    Delete {
        parent: i64,
    },
    Visit {
        parent: i64,
        parents_and_children: Option<(usize, usize)>,
    },
}

impl Call {
    pub fn draw(random: &mut SmallRng, race: i64) -> Call {
        let parent = race + 1;
        match random.random_range(0..10) {
            0..5 => Call::Adopt { parent, cascades: parent % 2 == 0 },
            5..8 => Call::Delete { parent },
            _ => Call::Visit { parent, parents_and_children: None },
        }
    }

    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        transaction.begin(Level::Default).await?;
        let (sql, parent) = match *self {
            Call::Adopt { parent, cascades: false } => {
                ("INSERT INTO check_children (keeper) VALUES ($1)", parent)
            }
            Call::Adopt { parent, cascades: true } => {
                ("INSERT INTO check_children (patron) VALUES ($1)", parent)
            }
            Call::Delete { parent } => ("DELETE FROM check_parents WHERE id = $1", parent),
            Call::Visit { parent, ref mut parents_and_children } => {
                let mut count =
                    async |sql| transaction.read(sql, &[parent], integer).await.map(|rows| rows.len());
                let kept = count("SELECT id FROM check_children WHERE keeper = $1").await?;
                let patronised = count("SELECT id FROM check_children WHERE patron = $1").await?;
                let parents = count("SELECT id FROM check_parents WHERE id = $1").await?;
                *parents_and_children = Some((parents, kept + patronised));
                return transaction.finish().await;
            }
        };
        transaction.write(sql, &[parent]).await?;
        transaction.commit().await
    }
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    let parents: BTreeSet<_> = judge.rows("check_parents").map(|[parent]| parent).collect();
    for case in cases {
        match *case.call {
            Call::Visit { parents_and_children: Some((0, 1..)), .. } => {
                judge.accuse(Promise::Constraints, format!("an orphan was seen by {case}"));
            }
            Call::Adopt { parent, cascades: false }
                if case.fate == Fate::Applied && !parents.contains(&parent) =>
            {
                judge.accuse(Promise::Constraints, format!("the parent was deleted in spite of {case}"));
            }
            _ => {}
        }
    }
    for [child, keeper, patron] in judge.rows("check_children") {
        if !parents.contains(&keeper.max(patron)) {
            judge.accuse(
                Promise::Constraints,
                format!("child {child} has lost its parent {}", keeper.max(patron)),
            );
        }
    }
}
