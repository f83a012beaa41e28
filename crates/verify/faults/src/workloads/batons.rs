//! A row names another row, which is read next, so that a gateway learns to fetch that one ahead.
//!
//! The baton's holder has always run as many legs as the baton. Rivals queue for the baton, so their snapshots move
//! while the holder's row is already on its way, and a row that was fetched too early shows.

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use super::{Sizes, pair};
use crate::check::{Case, Fate, Judge, Promise};
use crate::transaction::{Level, Transaction, integer};

/// So few that the holder is often the same after a wait. No other number here is ever negative.
const RUNNERS: [i64; 2] = [-2, -3];

pub fn schema(_: Sizes) -> Vec<String> {
    let [first, second] = RUNNERS;
    vec![
        "CREATE TABLE check_batons (id int PRIMARY KEY, holder int, legs bigint)".into(),
        "CREATE TABLE check_runners (id int PRIMARY KEY, legs bigint)".into(),
        format!("INSERT INTO check_batons VALUES (0, {first}, 0)"),
        format!("INSERT INTO check_runners VALUES ({first}, 0), ({second}, 0)"),
    ]
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// Without one, it only watches.
    pub next_holder: Option<i64>,
    /// The baton's legs and its holder's. One that passes it on looks again afterwards.
    pub seen: Vec<(i64, i64)>,
}

impl Call {
    pub fn draw(random: &mut SmallRng) -> Call {
        Call { next_holder: RUNNERS.get(random.random_range(0..=RUNNERS.len())).copied(), seen: Vec::new() }
    }

    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        transaction.begin(Level::Default).await?;
        if let Some(next_holder) = self.next_holder {
            let sql = "SELECT holder, legs FROM check_batons WHERE id = $1 FOR UPDATE";
            let baton = transaction.lock(sql, &[0], pair).await?;
            let pass = [next_holder, self.follow(baton, transaction).await? + 1];
            transaction.write("UPDATE check_batons SET holder = $1, legs = $2 WHERE id = 0", &pass).await?;
            transaction.write("UPDATE check_runners SET legs = $2 WHERE id = $1", &pass).await?;
        }
        let baton =
            transaction.read("SELECT holder, legs FROM check_batons WHERE id = $1", &[0], pair).await?;
        self.follow(baton, transaction).await?;
        if self.next_holder.is_some() { transaction.commit().await } else { transaction.finish().await }
    }

    /// Returns the baton's legs.
    async fn follow(
        &mut self,
        mut baton: Vec<(i64, i64)>,
        transaction: &mut Transaction<'_>,
    ) -> client::Result<i64> {
        let (holder, legs) = baton.pop().unwrap_or_default();
        let mut run =
            transaction.read("SELECT legs FROM check_runners WHERE id = $1", &[holder], integer).await?;
        self.seen.push((legs, run.pop().unwrap_or(-1)));
        Ok(legs)
    }
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    for case in cases.iter().filter(|case| case.call.seen.iter().any(|(baton, holder)| baton != holder)) {
        judge.accuse(
            Promise::WholeSnapshots,
            format!("a row is not of the same moment as the one that named it: {case}"),
        );
    }
    let passes = cases.iter().filter(|case| case.call.next_holder.is_some() && case.fate == Fate::Applied);
    let passes = passes.count() as i64;
    for [_, _, legs] in judge.rows("check_batons").filter(|[_, _, legs]| *legs != passes) {
        judge.accuse(Promise::NoLostUpdate, format!("the baton ran {legs} legs in {passes} passes"));
    }
}
