//! Sessions that take turns under one advisory lock, as migration tools do, with several commits in each turn.
//!
//! Every commit draws the next number, so the numbers give their order. No session's commits may lie on both sides
//! of another's, however long its gateway was out of touch, and none may begin once the lock has gone to another.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Sizes;
use crate::check::{Case, Fate, Judge, Promise};
use crate::transaction::{Level, Transaction, integer};

pub const LOCK_LOST: &str = "55000";
/// The promised 15 s are counted in epochs, which only resemble time.
const LEASE_MICROSECONDS: u64 = 14_000_000;

pub fn schema(_: Sizes) -> Vec<String> {
    vec![
        "CREATE TABLE check_steps (id int PRIMARY KEY, last bigint NOT NULL)".into(),
        "INSERT INTO check_steps VALUES (0, 0)".into(),
    ]
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    Lock {
        waits: bool,
        got: bool,
    },
    /// `tenure` is the operation that got the lock.
    Step {
        tenure: i64,
        number: Option<i64>,
    },
    Unlock,
}

impl Call {
    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        match self {
            Call::Lock { waits, got } => {
                let sql = match waits {
                    true => "SELECT 1, pg_advisory_lock(0)",
                    false => "SELECT pg_try_advisory_lock(0)::int",
                };
                *got = transaction.lock(sql, &[], integer).await? == [1];
                Ok(())
            }
            Call::Step { number, .. } => {
                transaction.begin(Level::Default).await?;
                let sql = "UPDATE check_steps SET last = last + 1 WHERE id = 0 RETURNING last";
                *number = transaction.lock(sql, &[], integer).await?.pop();
                transaction.commit().await
            }
            Call::Unlock => transaction.write("SELECT pg_advisory_unlock(0)", &[]).await.map(drop),
        }
    }
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    let grants = cases.iter().filter(|case| matches!(case.call, Call::Lock { got: true, .. }));
    let mut grants: Vec<_> = grants.collect();
    grants.sort_by_key(|grant| grant.span.end);
    let locking: BTreeMap<_, _> = grants.iter().map(|grant| (grant.id, &grant.span)).collect();
    let mut steps = Vec::new();
    for case in cases {
        let Call::Step { tenure, number } = *case.call else { continue };
        if case.fate == Fate::Applied {
            steps.push((number, tenure, case));
            let got_at = locking[&tenure].end;
            let later = grants[grants.partition_point(|grant| grant.span.end <= got_at)..].iter();
            // A very slow reply may tell of a lock that had been lost before ours was given.
            let mut rivals = later.take_while(|rival| rival.span.end < case.span.start);
            if let Some(rival) = rivals.find(|rival| got_at < rival.span.start + LEASE_MICROSECONDS) {
                judge.accuse(Promise::Locks, format!("the lock had gone to {rival} before {case}"));
            }
        } else if case.failed_with(LOCK_LOST) && case.span.end < locking[&tenure].start + LEASE_MICROSECONDS {
            judge.accuse(Promise::Locks, format!("an advisory lock was lost too soon: {case}"));
        }
    }
    for [_, last] in judge.rows("check_steps").filter(|[_, last]| *last != steps.len() as i64) {
        judge.accuse(Promise::NoLostUpdate, format!("{} steps were counted as {last}", steps.len()));
    }
    steps.sort_by_key(|(number, ..)| *number);
    let mut last_steps = BTreeMap::new();
    for (place, &(number, tenure, case)) in steps.iter().enumerate() {
        if number != Some(place as i64 + 1) {
            return judge.accuse(Promise::NoLostUpdate, format!("step {} is {case}", place + 1));
        }
        if last_steps.insert(tenure, place).is_some_and(|last| last + 1 != place) {
            let rival = steps[place - 1].2;
            judge.accuse(Promise::Locks, format!("two held one advisory lock: {rival} and {case}"));
        }
    }
}
