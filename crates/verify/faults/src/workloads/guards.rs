//! Transactions that count a group's members and then join it, and rely on running one at a time.
//!
//! They insert different rows, so snapshot isolation alone would let two see the same count. Each group uses one
//! of the ways in which applications prevent that. The first is the trap for a database that lets deltas pass one
//! another.

use std::collections::BTreeMap;

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use super::{Sizes, series};
use crate::check::{Case, Fate, Judge, Promise};
use crate::transaction::{Level, Transaction, integer};

const WAYS: [Way; 4] = [Way::BumpFirst, Way::BumpLast, Way::ForUpdate, Way::Serializable];
const BUMP: &str = "UPDATE check_guards SET bumps = bumps + 1 WHERE id = $1";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Way {
    /// Adds one to a counter that nobody reads.
    BumpFirst,
    BumpLast,
    /// Locks the group's row at READ COMMITTED, which is enough in PostgreSQL.
    ForUpdate,
    /// Leaves it to the database to notice the phantom.
    Serializable,
    /// Takes the transaction's kind of advisory lock, at READ COMMITTED.
    Advisory,
}

pub fn schema(sizes: Sizes) -> Vec<String> {
    vec![
        "CREATE TABLE check_guards (id int PRIMARY KEY, bumps int NOT NULL)".into(),
        "CREATE TABLE check_members (guard int, member bigint, PRIMARY KEY (guard, member))".into(),
        format!("INSERT INTO check_guards SELECT n, 0 FROM {}", series(sizes.rounds * WAYS.len() as i64)),
    ]
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub guard: i64,
    pub way: Way,
    pub members_seen: Option<i64>,
}

impl Call {
    pub fn draw(random: &mut SmallRng, round: i64) -> Call {
        let way = random.random_range(0..WAYS.len());
        Call { guard: round * WAYS.len() as i64 + way as i64, way: WAYS[way], members_seen: None }
    }

    /// The group has no row, and its lock is not that of the [`super::tenures`].
    pub fn under_advisory_lock(round: i64) -> Call {
        Call { guard: -1 - round, way: Way::Advisory, members_seen: None }
    }

    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        let guard = [self.guard];
        let (level, first) = match self.way {
            Way::BumpFirst => (Level::Default, Some(BUMP)),
            Way::BumpLast => (Level::RepeatableRead, None),
            Way::ForUpdate => {
                (Level::ReadCommitted, Some("SELECT id FROM check_guards WHERE id = $1 FOR UPDATE"))
            }
            Way::Serializable => (Level::Serializable, None),
            Way::Advisory => (Level::ReadCommitted, Some("SELECT pg_advisory_xact_lock($1)")),
        };
        transaction.begin(level).await?;
        if let Some(sql) = first {
            transaction.write(sql, &guard).await?;
        }
        let count = "SELECT count(*) FROM check_members WHERE guard = $1";
        self.members_seen = transaction.read(count, &guard, integer).await?.pop();
        transaction.write("INSERT INTO check_members VALUES ($1, $2)", &[self.guard, transaction.id]).await?;
        if self.way == Way::BumpLast {
            transaction.write(BUMP, &guard).await?;
        }
        transaction.commit().await
    }
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    let mut joined: Vec<_> = cases.iter().filter(|case| case.fate == Fate::Applied).collect();
    joined.sort_by_key(|case| (case.call.guard, case.call.members_seen));
    let mut bumps = BTreeMap::new();
    for group in joined.chunk_by(|one, other| one.call.guard == other.call.guard) {
        let Call { guard, way, .. } = *group[0].call;
        if let Some(place) =
            (0..group.len()).find(|&place| group[place].call.members_seen != Some(place as i64))
        {
            let promise = match way {
                Way::BumpFirst | Way::BumpLast => Promise::Counters,
                Way::ForUpdate | Way::Advisory => Promise::Locks,
                Way::Serializable => Promise::Serializable,
            };
            let (before, culprit) = (group[place.saturating_sub(1)], group[place]);
            judge.accuse(promise, format!("these did not run one after the other: {before} and {culprit}"));
        }
        if matches!(way, Way::BumpFirst | Way::BumpLast) {
            bumps.insert(guard, group.len() as i64);
        }
    }
    let counted = judge.rows("check_guards").filter(|[_, bumps]| *bumps != 0);
    judge.compare(Promise::NoLostUpdate, "check_guards", counted, bumps.into_iter().map(Into::into));
    let members = joined.iter().map(|case| [case.call.guard, case.id]);
    judge.compare(Promise::NeverHalfApplied, "check_members", judge.rows("check_members"), members);
}
