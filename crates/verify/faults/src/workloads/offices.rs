//! Changes of schema and of rights, side by side, each inspected at once by a role's long-lived sessions.
//!
//! One transaction grants or revokes the use of an office's table, gives its column a new default, and writes both
//! facts into a register. So whatever the register says at a snapshot, the catalog must say too.

use serde::{Deserialize, Serialize};

use super::Sizes;
use crate::check::{Case, Fate, Judge, Promise};
use crate::transaction::{Level, Transaction, integer};

pub const CLERK: &str = "check_clerk";
pub const NOT_ALLOWED: &str = "42501";
pub const OFFICES: usize = 2;
const ENTER: [&str; OFFICES] = [
    "INSERT INTO check_office_0 DEFAULT VALUES RETURNING edition",
    "INSERT INTO check_office_1 DEFAULT VALUES RETURNING edition",
];

pub fn schema(_: Sizes) -> Vec<String> {
    vec![
        "CREATE TABLE check_office_0 (edition bigint)".into(),
        "CREATE TABLE check_office_1 (edition bigint)".into(),
        "CREATE TABLE check_register (office int PRIMARY KEY, edition bigint, granted int)".into(),
        "INSERT INTO check_register VALUES (0, 0, 0), (1, 0, 0)".into(),
    ]
}

pub fn hire_clerk(password: &str) -> [String; 3] {
    [
        format!("DROP ROLE IF EXISTS {CLERK}"),
        format!("CREATE USER {CLERK} PASSWORD '{password}'"),
        format!("GRANT SELECT ON check_register TO {CLERK}"),
    ]
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    Change { office: usize, grants: bool },
    Inspect { office: usize, edition_and_granted: Option<(i64, i64)>, default: Option<i64> },
}

impl Call {
    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        transaction.begin(Level::RepeatableRead).await?;
        match *self {
            Call::Change { office, grants } => {
                let (table, edition) = (format!("check_office_{office}"), transaction.id);
                let (verb, preposition) = if grants { ("GRANT", "TO") } else { ("REVOKE", "FROM") };
                transaction
                    .define(&format!("{verb} SELECT, INSERT ON {table} {preposition} {CLERK}"))
                    .await?;
                transaction
                    .define(&format!("ALTER TABLE {table} ALTER edition SET DEFAULT {edition}"))
                    .await?;
                let sql = "UPDATE check_register SET edition = $2, granted = $3 WHERE office = $1";
                transaction.write(sql, &[office as i64, edition, grants.into()]).await?;
                transaction.commit().await
            }
            Call::Inspect { office, ref mut edition_and_granted, ref mut default } => {
                let sql = "SELECT edition, granted FROM check_register WHERE office = $1";
                *edition_and_granted = transaction.read(sql, &[office as i64], super::pair).await?.pop();
                *default = transaction.lock(ENTER[office], &[], integer).await?.pop();
                transaction.roll_back().await
            }
        }
    }
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    let mut changes = [const { Vec::new() }; OFFICES];
    for case in cases.iter().filter(|case| case.fate == Fate::Applied) {
        if let Call::Change { office, .. } = *case.call {
            changes[office].push(case);
        }
    }
    for [office, edition, _] in judge.rows("check_register") {
        let last = changes[office as usize].last().map_or(0, |change| change.id);
        if edition != last {
            judge.accuse(Promise::Catalog, format!("office {office} ended as edition {edition}, not {last}"));
        }
        let table = format!("check_office_{office}");
        judge.compare::<1>(Promise::NeverHalfApplied, &table, judge.rows(&table), std::iter::empty());
    }
    for case in cases {
        let Call::Inspect { office, edition_and_granted, default } = *case.call else { continue };
        let is_refused = case.failed_with(NOT_ALLOWED);
        let Some((edition, granted)) = edition_and_granted else {
            if is_refused {
                judge.accuse(Promise::Catalog, format!("the register was refused to {case}"));
            }
            continue;
        };
        let due = changes[office].iter().rev().find(|change| change.acknowledged_at() < case.span.start);
        if let Some(due) = due.filter(|due| edition < due.id) {
            judge.accuse(Promise::FreshReads, format!("{due} was missed by {case}"));
        } else if edition != 0 && changes[office].iter().all(|change| change.id != edition) {
            judge.accuse(Promise::NeverHalfApplied, format!("never committed: {case}"));
        }
        if is_refused && granted == 1 || default.is_some_and(|default| (default, 1) != (edition, granted)) {
            judge.accuse(Promise::Catalog, format!("the catalog is not the register's in {case}"));
        }
    }
}
