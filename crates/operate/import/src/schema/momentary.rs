//! Checks that depend on the time or on the session, such as `a > now()`. A row passed one when it was written, and need
//! not pass it when it is copied or followed. So they are added at the switch, and validated afterwards if the rows allow.

use anyhow::Result;
use client::Connection;

use super::{Stage, Statement, trial};
use crate::sql::{self, IS_USERS, identifier, qualified};

/// The condition that the row `k` of the source's `pg_constraint` is such a check. A user's function may call itself
/// immutable and still read the clock.
pub const CONDITION: &str = r"k.contype = 'c' AND (k.conbin::text ~ '\{SQLVALUEFUNCTION'
    OR pg_get_constraintdef(k.oid) ~* '''(now|today|tomorrow|yesterday)''::text\)::'
    OR EXISTS (SELECT FROM regexp_matches(k.conbin::text, 'funcid (\d+)', 'g') called JOIN pg_proc f ON f.oid = called[1]::oid
                WHERE f.provolatile <> 'i' AND (f.pronargs = 0 OR f.proname IN ('age', 'current_setting') OR f.oid >= 16384)
                   OR f.oid >= 16384 AND concat(f.prosrc, pg_get_function_sqlbody(f.oid))
                          ~* '\m(now|today|age|current_\w+|localtime\w*|\w+_timestamp)\M'))";

pub struct Check {
    pub table: String,
    /// It is not quoted.
    pub name: String,
    definition: String,
    /// It is no partition's copy of its table's check.
    is_own: bool,
}

/// Those that are not validated wait for the switch in any case.
pub async fn checks(source: &mut Connection) -> Result<Vec<Check>> {
    let query = format!(
        "SELECT n.nspname, relname, conname, pg_get_constraintdef(k.oid), conislocal
           FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid JOIN pg_namespace n ON n.oid = relnamespace
          WHERE convalidated AND {IS_USERS} AND {CONDITION} ORDER BY 1, 2, 3"
    );
    let check = |[schema, table, name, definition, is_own]: [String; 5]| Check {
        table: qualified(&schema, &table),
        name,
        definition,
        is_own: is_own == "t",
    };
    Ok(sql::rows(source, &query).await?.into_iter().map(check).collect())
}

impl Check {
    pub fn statements(&self) -> Vec<Statement> {
        let (Check { table, definition, .. }, name) = (self, identifier(&self.name));
        // The operator may have repeated the migration that added it.
        let text = format!(
            "ALTER TABLE {table} DROP CONSTRAINT IF EXISTS {name}; ALTER TABLE {table} ADD CONSTRAINT {name} {definition} NOT VALID"
        );
        let validation = Statement {
            validates: Some(text.clone()),
            ..Statement::new(Stage::Afterwards, format!("ALTER TABLE {table} VALIDATE CONSTRAINT {name}"))
        };
        let creates = Some(trial::oid_of_check(&trial::oid_of_relation(table), &self.name));
        let addition = Statement { creates, ..Statement::new(Stage::AtSwitch, text) };
        if self.is_own { vec![addition, validation] } else { Vec::new() }
    }
}
