//! A database is created at one gateway, furnished at another, and dropped under that session's feet.
//!
//! It must be there at once, and empty. Once it is dropped, the session in it must commit nothing.

use serde::{Deserialize, Serialize};

use crate::check::{Case, Fate, Judge, Promise};
use crate::transaction::Transaction;

pub const NO_SUCH_DATABASE: &str = "3D000";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    Create {
        database: String,
    },
    /// Creates a table under a name that the other databases have used.
    Furnish,
    Drop {
        database: String,
    },
    /// Writes that table, after the drop was acknowledged.
    Trespass,
}

impl Call {
    pub async fn run(&mut self, transaction: &mut Transaction<'_>) -> client::Result<()> {
        let sql = match self {
            Call::Create { database } => format!("CREATE DATABASE {database}"),
            Call::Furnish => "CREATE TABLE check_marks (operation bigint)".into(),
            Call::Drop { database } => format!("DROP DATABASE IF EXISTS {database} WITH (FORCE)"),
            Call::Trespass => "INSERT INTO check_marks VALUES (0)".into(),
        };
        transaction.define_alone(&sql).await
    }
}

pub fn check(cases: &[Case<Call>], judge: &mut Judge) {
    for case in cases.iter().filter(|case| matches!(case.call, Call::Trespass) && case.fate == Fate::Applied)
    {
        judge.accuse(Promise::Catalog, format!("a dropped database was written by {case}"));
    }
}
