//! Stops the sequences of a closed source for those whom no rights bind, by moving each one's limit to its position.
//!
//! Invariant: the commit that moves the limits also keeps the old ones, and makes opening the source put them back.
//! It comes after the switch, so a cut-over that is called off and an import that is abandoned have nothing to undo.

use std::collections::HashMap;

use anyhow::Result;
use client::Connection;

use super::{GRANT_AGAIN, commit_despite_sessions, is_closed_by};
use crate::sql::{self, IS_USERS, literal, qualified};

/// What each sequence was like before it was stopped.
const ORIGINALS: &str = "ledgerline_import.sequences";

/// Does nothing unless the import `name` has closed the source, and has not done this yet.
pub async fn stop(source: &mut Connection, name: &str) -> Result<()> {
    if !is_closed_by(source, name).await? || has_originals(source).await? {
        return Ok(());
    }
    // The limits may not meet, so a sequence at its first number gains one behind it. Only if its type has none is that ahead,
    // and stepped over. And no limit stops the first number itself, so that counts as drawn.
    let stop_each = format!(
        "DECLARE s record; last numeric; is_used bool; low bigint; high bigint; step bigint; BEGIN
           FOR s IN SELECT c.oid::regclass AS name, q.*, round(2::numeric ^ (8 * typlen - 1)) AS edge
                      FROM pg_sequence q JOIN pg_type t ON t.oid = seqtypid JOIN pg_class c ON c.oid = seqrelid
                      JOIN pg_namespace n ON n.oid = relnamespace
                     WHERE {IS_USERS} AND pg_has_role(relowner, 'USAGE') AND has_table_privilege(c.oid, 'SELECT') LOOP
             EXECUTE format('ALTER SEQUENCE %s NO CYCLE', s.name);
             EXECUTE format('SELECT last_value, is_called FROM %s', s.name) INTO last, is_used;
             INSERT INTO {ORIGINALS} VALUES
               (s.name, s.seqincrement, s.seqmin, s.seqmax, s.seqstart, s.seqcycle, CASE WHEN NOT is_used THEN last END);
             low := CASE WHEN s.seqincrement > 0 THEN greatest(least(s.seqmin, last - 1), -s.edge) ELSE least(last, s.edge - 2) END;
             high := CASE WHEN s.seqincrement < 0 THEN least(greatest(s.seqmax, last + 1), s.edge - 1) ELSE greatest(last, 1 - s.edge) END;
             step := CASE WHEN (s.seqincrement, last) IN ((1, low), (-1, high)) THEN 2 ELSE 1 END * s.seqincrement;
             EXECUTE format('ALTER SEQUENCE %s INCREMENT %s MINVALUE %s MAXVALUE %s START %s',
                            s.name, step, low, high, least(greatest(s.seqstart, low), high));
             IF NOT is_used THEN
               EXECUTE format('GRANT UPDATE ON SEQUENCE %s TO CURRENT_USER', s.name);
               PERFORM setval(s.name, last::bigint);
               EXECUTE format('REVOKE UPDATE ON SEQUENCE %s FROM CURRENT_USER', s.name);
             END IF;
           END LOOP;
         END"
    );
    let put_back = format!(
        "DECLARE s record; BEGIN
           PERFORM ledgerline_import.grant_rights();
           FOR s IN DELETE FROM {ORIGINALS} WHERE name IN (SELECT seqrelid FROM pg_sequence) RETURNING * LOOP
             EXECUTE format('ALTER SEQUENCE %s INCREMENT %s MINVALUE %s MAXVALUE %s START %s %s %s', s.name, s.step, s.low, s.high,
                            s.start, CASE WHEN s.cycles THEN 'CYCLE' END, 'RESTART ' || s.first_unused);
           END LOOP;
         END"
    );
    let statements = format!(
        "CREATE TABLE {ORIGINALS} (name regclass PRIMARY KEY, step bigint, low bigint, high bigint, start bigint, cycles bool,
                                   first_unused bigint);
         REVOKE ALL ON {ORIGINALS} FROM PUBLIC; GRANT SELECT ON {ORIGINALS} TO PUBLIC;
         GRANT USAGE ON SCHEMA ledgerline_import TO PUBLIC;
         DO {};
         ALTER FUNCTION {GRANT_AGAIN} RENAME TO grant_rights;
         CREATE FUNCTION {GRANT_AGAIN} RETURNS void LANGUAGE plpgsql AS {}",
        literal(&stop_each),
        literal(&put_back)
    );
    commit_despite_sessions(source, &statements).await
}

/// Any role that may create a schema could have made a table of that name, so its owner counts too.
async fn has_originals(source: &mut Connection) -> Result<bool> {
    let condition = "EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, pg_database
                              WHERE (nspname, relname, relkind) = ('ledgerline_import', 'sequences', 'r')
                                AND datname = current_database() AND pg_has_role(relowner, datdba, 'USAGE'))";
    sql::is_true(source, condition).await
}

/// The statements that give a target the limits which the sequences had, if an earlier import has stopped them.
pub async fn original_limits(source: &mut Connection) -> Result<Vec<String>> {
    if !has_originals(source).await? {
        return Ok(Vec::new());
    }
    let mut statements = Vec::new();
    for [name, step, low, high, start, cycles] in
        sql::rows(source, &format!("TABLE ONLY {ORIGINALS}")).await?
    {
        let [step, low, high, start]: [i64; 4] = [step.parse()?, low.parse()?, high.parse()?, start.parse()?];
        let cycle = if cycles == "t" { " CYCLE" } else { "" };
        let query = format!(
            "SELECT seqrelid::regclass FROM pg_sequence WHERE seqrelid = to_regclass({})",
            literal(&name)
        );
        statements.extend(sql::rows(source, &query).await?.into_iter().map(|[name]| {
            format!(
                "ALTER SEQUENCE {name} INCREMENT {step} MINVALUE {low} MAXVALUE {high} START {start}{cycle}"
            )
        }));
    }
    Ok(statements)
}

/// The sequences that count a number as drawn only because an earlier import has stopped them, each with that number.
pub async fn first_unused(source: &mut Connection) -> Result<HashMap<String, String>> {
    if !has_originals(source).await? {
        return Ok(HashMap::new());
    }
    let query = format!(
        "SELECT nspname, relname, first_unused FROM ONLY {ORIGINALS} JOIN pg_class c ON c.oid = name::oid
           JOIN pg_namespace n ON n.oid = relnamespace WHERE first_unused IS NOT NULL"
    );
    let rows = sql::rows(source, &query).await?.into_iter();
    Ok(rows.map(|[schema, name, number]| (qualified(&schema, &name), number)).collect())
}
