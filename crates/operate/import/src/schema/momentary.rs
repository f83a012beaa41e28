//! Checks that depend on the time or on the session, such as `a > now()` or `at::date = day`. A row passed one when it was
//! written, and need not pass it when it is copied or followed. So they are added at the switch, and validated
//! afterwards if the rows allow.

use anyhow::Result;
use client::Connection;

use super::{Stage, Statement, trial};
use crate::sql::{self, IS_USERS, identifier, qualified};

/// The condition that the row `k` of the source's `pg_constraint` is such a check. A user's function may call itself
/// immutable and still read the clock.
pub const CONDITION: &str = r"k.contype = 'c' AND (k.conbin::text ~ '\{(SQLVALUEFUNCTION|COERCEVIAIO)'
    OR EXISTS (SELECT FROM regexp_matches(k.conbin::text, 'funcid (\d+)', 'g') called JOIN pg_proc f ON f.oid = called[1]::oid
                WHERE f.provolatile <> 'i'
                   OR f.oid >= 16384 AND concat(f.prosrc, pg_get_function_sqlbody(f.oid))
                          ~* '\m(now|today|age|current_\w+|localtime\w*|\w+_timestamp)\M'))";

pub struct Check {
    /// Its table or its domain. The two share their names.
    pub subject: String,
    is_of_domain: bool,
    /// It is not quoted.
    pub name: String,
    definition: String,
    /// It is no partition's copy of its table's check.
    is_own: bool,
}

/// Those that are not validated wait for the switch in any case.
pub async fn checks(source: &mut Connection) -> Result<Vec<Check>> {
    let query = format!(
        "SELECT n.nspname, coalesce(relname, typname), contypid <> 0, conname, pg_get_constraintdef(k.oid), conislocal
           FROM pg_constraint k LEFT JOIN pg_class c ON c.oid = conrelid LEFT JOIN pg_type t ON t.oid = contypid
           JOIN pg_namespace n ON n.oid = connamespace
          WHERE convalidated AND {IS_USERS} AND {CONDITION}
            AND contypid NOT IN (SELECT objid FROM pg_depend WHERE classid = 'pg_type'::regclass AND deptype = 'e')
          ORDER BY 1, 2, 4"
    );
    let check = |[schema, subject, is_of_domain, name, definition, is_own]: [String; 6]| Check {
        subject: qualified(&schema, &subject),
        is_of_domain: is_of_domain == "t",
        name,
        definition,
        is_own: is_own == "t",
    };
    Ok(sql::rows(source, &query).await?.into_iter().map(check).collect())
}

impl Check {
    pub fn statements(&self) -> Vec<Statement> {
        let (Check { subject, definition, .. }, name) = (self, identifier(&self.name));
        let alter = format!("ALTER {} {subject}", if self.is_of_domain { "DOMAIN" } else { "TABLE" });
        // The operator may have repeated the migration that added it.
        let text = format!(
            "{alter} DROP CONSTRAINT IF EXISTS {name}; {alter} ADD CONSTRAINT {name} {definition} NOT VALID"
        );
        let validation = Statement {
            validates: Some(text.clone()),
            ..Statement::new(Stage::Afterwards, format!("{alter} VALIDATE CONSTRAINT {name}"))
        };
        let creates = Some(match self.is_of_domain {
            true => trial::oid_of_domain_check(subject, &self.name),
            false => trial::oid_of_check(&trial::oid_of_relation(subject), &self.name),
        });
        let addition = Statement { creates, ..Statement::new(Stage::AtSwitch, text) };
        if self.is_own { vec![addition, validation] } else { Vec::new() }
    }
}
