//! An index or a constraint is built on a fresh table, while another client keeps changing its primary keys.
//!
//! In a flawed table one row is a duplicate and an orphan, and breaks the check. It can move but is never
//! mended, so no build may succeed. In a sound table nobody may be refused, and an index must have every row.

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use super::{CHECK_VIOLATION, FOREIGN_KEY_VIOLATION, Sizes, UNIQUE_VIOLATION};
use crate::check::{Case, Fate, Judge, Promise};
use crate::transaction::Transaction;

/// Just enough that a build takes more than one batch, since the rows share the first column of their key.
pub const ROWS: u64 = 40;

pub fn schema(_: Sizes) -> Vec<String> {
    let statements = [
        "DROP TABLE IF EXISTS check_halls CASCADE",
        "CREATE TABLE check_halls (id int PRIMARY KEY)",
        "INSERT INTO check_halls VALUES (1)",
    ];
    statements.map(String::from).into()
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rule {
    UniqueIndex,
    ForeignKey,
    /// Of a foreign key that was added as NOT VALID.
    Validation,
    Check,
}

/// One table, and what is built on it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Site {
    pub number: u32,
    pub rule: Rule,
    pub is_flawed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    Create,
    Build,
    /// Carries the last rows from the end of the table to its start, or back.
    Move,
    /// Looks up every code, after a build has succeeded.
    Count {
        found: Option<u64>,
    },
    Drop,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub site: Site,
    pub step: Step,
}

impl Site {
    pub fn draw(random: &mut SmallRng) -> Site {
        let rules = [Rule::UniqueIndex, Rule::ForeignKey, Rule::Validation, Rule::Check];
        let rule = rules[random.random_range(0..rules.len())];
        Site { number: random.random(), rule, is_flawed: random.random_bool(0.7) }
    }

    /// The SQLSTATE with which the flawed row is refused.
    pub fn violation(self) -> &'static str {
        match self.rule {
            Rule::UniqueIndex => UNIQUE_VIOLATION,
            Rule::ForeignKey | Rule::Validation => FOREIGN_KEY_VIOLATION,
            Rule::Check => CHECK_VIOLATION,
        }
    }
}

impl Call {
    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        let Site { number, rule, is_flawed } = self.site;
        let table = format!("check_build_{number}");
        let add_key =
            format!("ALTER TABLE {table} ADD CONSTRAINT known FOREIGN KEY (hall) REFERENCES check_halls");
        let sql = match (&mut self.step, rule) {
            (Step::Create, _) => {
                let (code, hall) = if is_flawed { (1, 2) } else { (ROWS, 1) };
                let not_valid =
                    if rule == Rule::Validation { format!("{add_key} NOT VALID") } else { String::new() };
                format!(
                    "CREATE TABLE {table} (block int, id int, code int, hall int, PRIMARY KEY (block, id)); \
                     INSERT INTO {table} SELECT 0, n, n, 1 FROM generate_series(1, {ROWS} - 1) n; \
                     INSERT INTO {table} VALUES (0, {ROWS}, {code}, {hall}); {not_valid}"
                )
            }
            (Step::Build, Rule::UniqueIndex) => format!("CREATE UNIQUE INDEX ON {table} (code)"),
            (Step::Build, Rule::ForeignKey) => add_key,
            (Step::Build, Rule::Validation) => format!("ALTER TABLE {table} VALIDATE CONSTRAINT known"),
            (Step::Build, Rule::Check) => format!("ALTER TABLE {table} ADD CHECK (hall = 1)"),
            (Step::Move, _) => {
                format!("UPDATE {table} SET id = -id WHERE block = 0 AND abs(id) > {ROWS} - 4")
            }
            (Step::Count { found }, _) => {
                let codes = Vec::from_iter((1..=ROWS).map(|code| code.to_string())).join(", ");
                *found = Some(
                    transaction.count(&format!("SELECT id FROM {table} WHERE code IN ({codes})")).await?,
                );
                return Ok(());
            }
            (Step::Drop, _) => format!("DROP TABLE IF EXISTS {table}"),
        };
        transaction.define_alone(&sql).await
    }

    pub fn constraint(&self) -> Option<&'static str> {
        (self.site.is_flawed && matches!(self.step, Step::Build | Step::Move)).then(|| self.site.violation())
    }
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    for case in cases {
        match case.call.step {
            Step::Build if case.call.site.is_flawed && case.fate == Fate::Applied => {
                judge.accuse(Promise::Constraints, format!("built over a row that breaks it: {case}"));
            }
            Step::Count { found: Some(found) } if found != ROWS => {
                judge.accuse(Promise::WholeSnapshots, format!("the table has {ROWS} rows: {case}"));
            }
            _ => {}
        }
    }
}
