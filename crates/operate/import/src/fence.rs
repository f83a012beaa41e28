//! Closes the source to writes for the cut-over, and opens it again if that is called off.
//!
//! Invariant: once [`close`] has returned, nobody commits a change of a carried table, whatever their role or session.
//! A default of read-only cannot ensure that, since any client may say `BEGIN READ WRITE`, so triggers do. The default
//! is for `target_session_attrs`. Nobody is kept from connecting, because libpq tries no other host after a refusal.
//! No trigger fires for `nextval`, and only a superuser may make one for changes of schema. So those rights are revoked.

pub mod sequences;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use client::Connection;
use client::replication::Lsn;

use crate::source::{self, Table};
use crate::sql::{self, IS_USERS, literal};

/// Of every trigger that closes the source. They all go with the schema `ledgerline_import` there.
pub const TRIGGER: &str = "ledgerline_import_closed";
const POLL: Duration = Duration::from_millis(10);
/// How long a session may take to end.
const END_LIMIT: Duration = Duration::from_secs(10);
/// Writers that connect anew may keep the triggers from their locks.
const MOST_TRIES: u32 = 5;

/// Gives back the rights that closing has revoked, and the limits of [`sequences`]. It exists from the commit that revokes them.
const GRANT_AGAIN: &str = "ledgerline_import.grant_again()";
const REFUSE: &str =
    "RAISE read_only_sql_transaction USING MESSAGE = 'this database has moved, and takes no writes'";
/// Only these columns of another role's session are shown to a user who is no superuser. Autovacuum has no role.
const IS_FOREIGN: &str = "datname = current_database() AND usesysid IS NOT NULL
    AND application_name <> 'ledgerline import' AND pid NOT IN (SELECT pid FROM pg_stat_replication)";
const CAN_BE_ENDED: &str =
    "(current_setting('is_superuser') = 'on' OR usesysid NOT IN (SELECT oid FROM pg_roles WHERE rolsuper))";

/// Returns a position after the source's last commit. `name` is the import's. It may be called again at any point.
pub async fn close(source: &mut Connection, name: &str, tables: &[&Table]) -> Result<Lsn> {
    let read_only = source::read_only_statement(source, true).await?;
    if !sql::is_true(source, "to_regnamespace('ledgerline_import') IS NOT NULL").await? {
        let mut statements = format!(
            "CREATE SCHEMA ledgerline_import; COMMENT ON SCHEMA ledgerline_import IS {};
             CREATE FUNCTION ledgerline_import.refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {REFUSE}; END $$",
            literal(name)
        );
        if sql::is_true(source, "current_setting('is_superuser') = 'on'").await? {
            statements += &format!(
                "; CREATE FUNCTION ledgerline_import.refuse_change() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
                     IF current_setting('application_name') <> 'ledgerline import' THEN {REFUSE}; END IF;
                   END $$;
                 CREATE EVENT TRIGGER {TRIGGER} ON ddl_command_start
                   WHEN TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'ALTER TABLE', 'DROP TABLE')
                   EXECUTE FUNCTION ledgerline_import.refuse_change()"
            );
        }
        source.run(&statements).await?;
    }
    source.run(&read_only).await?;
    let mut triggers = String::new();
    for part in tables.iter().flat_map(|table| table.partitions.iter().chain([&table.name])) {
        triggers += &format!(
            "; CREATE OR REPLACE TRIGGER {TRIGGER} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON {part}
                 EXECUTE FUNCTION ledgerline_import.refuse();
             ALTER TABLE {part} ENABLE ALWAYS TRIGGER {TRIGGER}"
        );
    }
    require_end_of_sessions(source).await?;
    if !has_revoked(source).await? {
        triggers += &revocations(source).await?;
    }
    commit_despite_sessions(source, &triggers).await?;
    // Its commit also flushes those that did not wait for the disk.
    let marker =
        "SET synchronous_commit = local; SELECT pg_logical_emit_message(true, 'ledgerline import', '')";
    Ok(sql::value(source, marker).await?.parse()?)
}

/// Runs `statements` as one transaction. If others keep it from its locks, their sessions are ended.
async fn commit_despite_sessions(source: &mut Connection, statements: &str) -> Result<()> {
    let mut tries = 1;
    loop {
        // The limit is longer than autovacuum takes to give way.
        match source.run(&format!("SET LOCAL lock_timeout = '3s'; {statements}")).await {
            Err(error) if matches!(error.code(), "55P03" | "40P01") => {
                ensure!(tries < MOST_TRIES, "the source's tables stay locked by others ({error})");
            }
            made => return Ok(made.map(drop)?),
        }
        tries += 1;
        require_end_of_sessions(source).await?;
    }
}

async fn require_end_of_sessions(source: &mut Connection) -> Result<()> {
    let remaining = end_sessions(source).await?;
    ensure!(remaining.is_empty(), "these sessions of the source do not end: {remaining}");
    Ok(())
}

async fn is_closed_by(source: &mut Connection, name: &str) -> Result<bool> {
    let closer = "obj_description(to_regnamespace('ledgerline_import'), 'pg_namespace')";
    sql::is_true(source, &format!("{closer} = {}", literal(name))).await
}

/// Its callers go on to run that function, so it fails if a role with fewer rights may have written it.
async fn has_revoked(source: &mut Connection) -> Result<bool> {
    let query = format!(
        "SELECT rolname, pg_has_role(proowner, current_user, 'MEMBER')
           FROM pg_proc p JOIN pg_roles r ON r.oid = proowner WHERE p.oid = to_regprocedure('{GRANT_AGAIN}')"
    );
    let Some([owner, is_trusted]) = sql::rows(source, &query).await?.pop() else { return Ok(false) };
    ensure!(is_trusted == "t", "{owner} has closed the source, and so must be the user of --from");
    Ok(true)
}

/// Begins a transaction, which is to be rolled back, with the rights that the import `name` has revoked.
pub async fn begin_as_if_open(source: &mut Connection, name: &str) -> Result<()> {
    source.run("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
    if is_closed_by(source, name).await? && has_revoked(source).await? {
        source.run(&format!("SELECT {GRANT_AGAIN}")).await?;
    }
    Ok(())
}

/// The statements, each after a semicolon, that revoke the rights to draw numbers and to create anything.
async fn revocations(source: &mut Connection) -> Result<String> {
    let query = format!(
        "SELECT format('%s ON %s', privilege_type, object),
                CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
                CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END
           FROM (SELECT format('SEQUENCE %I.%I', nspname, relname), 's', relowner, relacl, '{{USAGE,UPDATE}}'::text[]
                   FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'S' AND {IS_USERS}
                 UNION ALL SELECT format('SCHEMA %I', nspname), 'n', nspowner, nspacl, '{{CREATE}}'
                   FROM pg_namespace n WHERE {IS_USERS}
                 UNION ALL SELECT format('DATABASE %I', datname), 'd', datdba, datacl, '{{CREATE}}'
                   FROM pg_database WHERE datname = current_database()) o (object, kind, owner, acl, rights),
                aclexplode(coalesce(acl, acldefault(kind::\"char\", owner)))
          WHERE privilege_type = ANY (rights) AND pg_has_role(owner, 'USAGE')"
    );
    let (mut revokes, mut grants) = (String::new(), String::new());
    for [right, role, option] in sql::rows(source, &query).await? {
        revokes += &format!("; REVOKE {right} FROM {role} CASCADE");
        grants += &format!(
            "BEGIN GRANT {right} TO {role}{option};
             EXCEPTION WHEN undefined_table OR undefined_object OR invalid_schema_name OR invalid_catalog_name THEN END;"
        );
    }
    let body = literal(&format!("BEGIN {grants} END"));
    Ok(format!("; CREATE FUNCTION {GRANT_AGAIN} RETURNS void LANGUAGE plpgsql AS {body}{revokes}"))
}

/// Only its owner can close a table, which the user need not be if it is not carried.
pub async fn can_close(source: &mut Connection, table: &Table) -> Result<bool> {
    let oids = sql::list(table.partition_oids.iter().chain([&table.oid]).map(u32::to_string));
    let is_own =
        format!("(SELECT bool_and(pg_has_role(relowner, 'USAGE')) FROM pg_class WHERE oid IN ({oids}))");
    sql::is_true(source, &is_own).await
}

/// Whether all that [`close`] has made for `tables` is still there.
pub async fn is_closed(source: &mut Connection, tables: &[&Table]) -> Result<bool> {
    let parts = tables.iter().flat_map(|table| table.partitions.iter().chain([&table.name]));
    let open = format!(
        "SELECT to_regclass(part)::oid FROM unnest(ARRAY[{}]::text[]) part
         EXCEPT SELECT tgrelid FROM pg_trigger WHERE tgname = '{TRIGGER}' AND tgenabled = 'A'",
        sql::list(parts.map(|part| literal(part)))
    );
    sql::is_true(source, &format!("NOT EXISTS ({open})")).await
}

/// Does nothing unless it was the import `name` that closed the source.
pub async fn open(source: &mut Connection, name: &str) -> Result<()> {
    if !is_closed_by(source, name).await? {
        return Ok(());
    }
    // Readers would hold up the dropping of the triggers, and their sessions would stay read-only.
    let writable = source::read_only_statement(source, false).await?;
    source.run(&writable).await?;
    if has_revoked(source).await? {
        source.run(&format!("SELECT {GRANT_AGAIN}")).await?;
    }
    signal(source, "true").await?;
    source.run("DROP SCHEMA ledgerline_import CASCADE").await?;
    Ok(())
}

/// What the operator runs in the source to open it by hand.
pub async fn how_to_open(source: &mut Connection) -> Result<String> {
    let writable = source::read_only_statement(source, false).await?;
    Ok(format!(
        "BEGIN READ WRITE; SELECT {GRANT_AGAIN}; DROP SCHEMA ledgerline_import CASCADE; {writable}; COMMIT"
    ))
}

/// Why [`close`] would not stop every writer, as the end of a sentence.
pub async fn obstacle(source: &mut Connection) -> Result<Option<String>> {
    let sessions = sessions(source, &format!("NOT {CAN_BE_ENDED}")).await?;
    if !sessions.is_empty() {
        return Ok(Some(format!("only a superuser can end these sessions of the source: {sessions}")));
    }
    let is_anothers = "EXISTS (SELECT FROM pg_namespace JOIN pg_roles r ON r.oid = nspowner
                                WHERE nspname = 'ledgerline_import' AND rolname <> current_user AND NOT rolsuper)";
    if sql::is_true(source, is_anothers).await? {
        return Ok(Some("another role has a schema ledgerline_import in the source".into()));
    }
    let is_prepared = "EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database())";
    if sql::is_true(source, is_prepared).await? {
        return Ok(Some("the source has prepared transactions".into()));
    }
    // Its worker fires no trigger for a statement.
    let subscribes = "EXISTS (SELECT FROM pg_subscription JOIN pg_database d ON d.oid = subdbid
                               WHERE subenabled AND datname = current_database())";
    Ok(sql::is_true(source, subscribes)
        .await?
        .then(|| "the source has a subscription that is enabled".into()))
}

/// Ends the sessions that began before now. Returns those that remain, as [`sessions`] does.
async fn end_sessions(source: &mut Connection) -> Result<String> {
    let now = sql::value(source, "SELECT clock_timestamp()").await?;
    let is_earlier = format!("coalesce(backend_start <= '{now}', true)");
    signal(source, &is_earlier).await?;
    // A session that is starting up is listed under its database only once it has read its settings.
    tokio::time::sleep(POLL * 10).await;
    let query = format!("SELECT array_agg(pid) FROM pg_stat_activity WHERE {IS_FOREIGN} AND {is_earlier}");
    let pids = sql::value(source, &query).await?;
    let is_listed = format!("pid = ANY ({})", literal(if pids.is_empty() { "{}" } else { &pids }));
    let began = Instant::now();
    loop {
        signal(source, &is_listed).await?;
        let remaining = sessions(source, &is_listed).await?;
        if remaining.is_empty() || began.elapsed() > END_LIMIT {
            return Ok(remaining);
        }
        tokio::time::sleep(POLL).await;
    }
}

async fn signal(source: &mut Connection, condition: &str) -> Result<()> {
    let chosen = format!("FROM pg_stat_activity WHERE {IS_FOREIGN} AND {CAN_BE_ENDED} AND {condition}");
    source.run(&format!("SELECT pg_terminate_backend(pid) {chosen}")).await?;
    Ok(())
}

/// A list for the operator, which is empty if there are none.
async fn sessions(source: &mut Connection, condition: &str) -> Result<String> {
    let chosen = format!("FROM pg_stat_activity WHERE {IS_FOREIGN} AND {condition}");
    sql::value(source, &format!("SELECT string_agg(format('%s of %s', pid, usename), ', ') {chosen}")).await
}
