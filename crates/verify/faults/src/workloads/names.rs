//! Users race to register a name under a unique index, and others look it up through that index.
//!
//! One gets each name. Nobody is told that a name is taken unless it is, or that it is free once it was
//! acknowledged as taken.

use std::collections::BTreeMap;

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use super::{Sizes, UNIQUE_VIOLATION};
use crate::check::{Case, Fate, Judge, Promise};
use crate::transaction::{Level, Transaction, integer};

pub fn schema(_: Sizes) -> Vec<String> {
    vec![
        "CREATE TABLE check_names (owner bigint PRIMARY KEY, name bigint NOT NULL)".into(),
        "CREATE UNIQUE INDEX check_names_by_name ON check_names (name)".into(),
    ]
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    Register { name: i64 },
    LookUp { name: i64, owners: Option<Vec<i64>> },
}

impl Call {
    pub fn draw(random: &mut SmallRng, name: i64) -> Call {
        if random.random_bool(0.7) { Call::Register { name } } else { Call::LookUp { name, owners: None } }
    }

    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        match self {
            Call::Register { name } => {
                transaction.begin(Level::Default).await?;
                transaction
                    .write("INSERT INTO check_names VALUES ($1, $2)", &[transaction.id, *name])
                    .await?;
                transaction.commit().await
            }
            Call::LookUp { name, owners } => {
                let sql = "SELECT owner FROM check_names WHERE name = $1";
                *owners = Some(transaction.read(sql, &[*name], integer).await?);
                Ok(())
            }
        }
    }
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    let mut winners = BTreeMap::new();
    for case in cases.iter().filter(|case| case.fate == Fate::Applied) {
        if let Call::Register { name } = *case.call
            && let Some(rival) = winners.insert(name, case)
        {
            judge.accuse(Promise::Constraints, format!("both got the same name: {rival} and {case}"));
        }
    }
    for case in cases {
        let (Call::Register { name } | Call::LookUp { name, .. }) = case.call;
        let winner = winners.get(name).filter(|winner| winner.span.start < case.span.end);
        match case.call {
            Call::Register { .. } if case.failed_with(UNIQUE_VIOLATION) && winner.is_none() => {
                judge.accuse(Promise::Constraints, format!("refused a name that nobody had: {case}"));
            }
            Call::LookUp { owners: Some(owners), .. } if owners.is_empty() => {
                if let Some(winner) = winner.filter(|winner| winner.acknowledged_at() < case.span.start) {
                    judge.accuse(Promise::FreshReads, format!("{case} did not see {winner}"));
                }
            }
            Call::LookUp { owners: Some(owners), .. }
                if winner.is_none_or(|winner| *owners != [winner.id]) =>
            {
                judge.accuse(Promise::NeverHalfApplied, format!("saw an owner who never committed: {case}"));
            }
            _ => {}
        }
    }
    let registered = winners.iter().map(|(&name, winner)| [winner.id, name]);
    judge.compare(Promise::NeverHalfApplied, "check_names", judge.rows("check_names"), registered);
}
