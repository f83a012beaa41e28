//! What the importer needs to know of the source, and the few things that it makes there.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use client::Connection;
use client::replication::Lsn;

use crate::sql::{self, IS_USERS, identifier, literal, qualified};

/// The advisory lock that a running importer holds in the source.
const LOCK: u32 = 0x4c4c_494d;
/// How long a snapshot is held for an importer that has stopped. Meanwhile the source cannot vacuum what it can see.
const SNAPSHOT_LEASE: &str = "1 hour";
pub const PAGE_BYTES: u64 = 8192;
const POLL: Duration = Duration::from_millis(10);

/// A table, with all its partitions if it has any. Names are quoted.
#[derive(Default)]
pub struct Table {
    pub name: String,
    /// Those that are not generated.
    pub columns: Vec<String>,
    pub primary_key: Vec<String>,
    pub partitions: Vec<String>,
    /// Says for each partition which file has its rows.
    pub partition_files: Vec<String>,
    /// The table itself, or those of its partitions that hold rows, each with its number of pages.
    pub parts: Vec<(String, u64)>,
    /// With the long values that are stored out of line.
    pub bytes: u64,
    /// Why its changes cannot be followed.
    pub obstacles: Vec<String>,
}

impl Table {
    pub fn pages(&self) -> u64 {
        self.parts.iter().map(|(_, pages)| pages).sum()
    }
}

pub async fn tables(source: &mut Connection) -> Result<Vec<Table>> {
    let query = format!(
        "SELECT n.nspname, c.relname, rn.nspname, r.relname, c.relkind, c.relpersistence,
                pg_relation_size(c.oid), pg_table_size(c.oid), c.relfilenode,
                c.relreplident = 'f' OR pg_get_replica_identity_index(c.oid) IS NOT NULL
           FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
           JOIN pg_class r ON r.oid = coalesce(pg_partition_root(c.oid), c.oid)
           JOIN pg_namespace rn ON rn.oid = r.relnamespace
          WHERE c.relkind IN ('r', 'p') AND {IS_USERS} ORDER BY 1, 2"
    );
    let mut tables = BTreeMap::<String, Table>::new();
    for [schema, name, root_schema, root, kind, persistence, heap_bytes, bytes, file, has_identity] in
        sql::rows(source, &query).await?
    {
        let (name, root) = (qualified(&schema, &name), qualified(&root_schema, &root));
        let table = tables.entry(root.clone()).or_insert_with(|| Table { name: root, ..Table::default() });
        if name != table.name {
            table.partitions.push(name.clone());
            table.partition_files.push(format!("the partition {name}, in file {file}"));
        }
        table.bytes += bytes.parse::<u64>()?;
        if persistence == "u" {
            table.obstacles.push(format!("{name} is unlogged. Run: ALTER TABLE {name} SET LOGGED"));
        }
        // Publishing such a table would make the application's updates of it fail.
        if has_identity != "t" {
            table
                .obstacles
                .push(format!("{name} has no primary key. Run: ALTER TABLE {name} REPLICA IDENTITY FULL"));
        }
        if kind == "r" {
            table.parts.push((name, heap_bytes.parse::<u64>()?.div_ceil(PAGE_BYTES)));
        }
    }
    let query = format!(
        "SELECT n.nspname, c.relname, a.attname, a.attnum = ANY (i.indkey)
           FROM pg_attribute a JOIN pg_class c ON c.oid = a.attrelid JOIN pg_namespace n ON n.oid = c.relnamespace
           LEFT JOIN pg_index i ON i.indrelid = c.oid AND i.indisprimary
          WHERE c.relkind IN ('r', 'p') AND {IS_USERS} AND a.attnum > 0 AND NOT a.attisdropped AND a.attgenerated = ''
          ORDER BY a.attnum"
    );
    for [schema, name, column, is_key] in sql::rows(source, &query).await? {
        if let Some(table) = tables.get_mut(&qualified(&schema, &name)) {
            table.primary_key.extend((is_key == "t").then(|| identifier(&column)));
            table.columns.push(identifier(&column));
        }
    }
    Ok(tables.into_values().collect())
}

/// Tells this database from any other.
pub async fn identity(source: &mut Connection) -> Result<String> {
    let [version, banner] =
        sql::row(source, "SELECT current_setting('server_version_num'), version()").await?;
    ensure!(!banner.contains("Ledgerline"), "the source is Ledgerline, and must be PostgreSQL");
    // Earlier versions read a whole table for each range of pages.
    ensure!(version.parse::<u32>()? >= 140_000, "the source must be PostgreSQL 14 or later, and is {banner}");
    sql::value(source, "SELECT system_identifier || '/' || current_database() FROM pg_control_system()").await
}

/// What would make an import fail halfway, each in a sentence.
pub async fn obstacles(source: &mut Connection, tables: &[&Table], follows: bool) -> Result<Vec<String>> {
    let mut tests = Vec::new();
    for table in tables {
        let may_read = |name: &String| format!("has_table_privilege({}, 'SELECT')", literal(name));
        let parts = table.partitions.iter().chain([&table.name]);
        tests.extend(parts.map(|name| (may_read(name), format!("The user may not read {name}."))));
        tests.push((
            (!table.columns.is_empty()).to_string(),
            format!("{} has no column to copy.", table.name),
        ));
    }
    if follows {
        let setting = |name| format!("current_setting('{name}')");
        let slots = format!(
            "(SELECT count(*) FROM pg_replication_slots) < {}::int",
            setting("max_replication_slots")
        );
        let is_superuser = format!("{} = 'on'", setting("is_superuser"));
        let has_rights = "(SELECT rolreplication FROM pg_roles WHERE rolname = current_user)
            AND pg_has_role('pg_signal_backend', 'USAGE')
            AND (SELECT pg_has_role(datdba, 'USAGE') FROM pg_database WHERE datname = current_database())";
        tests.extend([
            (format!("{} = 'logical'", setting("wal_level")), "Set wal_level = logical, and restart the source.".into()),
            ("NOT pg_is_in_recovery()".into(), "The source is a standby. Only a primary can be followed.".into()),
            (slots, "The source has no replication slot to spare. Raise max_replication_slots.".into()),
            (
                format!("{is_superuser} OR {has_rights}"),
                "The user must be a superuser, or own the database and have REPLICATION and pg_signal_backend.".into(),
            ),
        ]);
        tests.extend(tables.iter().map(|table| {
            let owner =
                format!("(SELECT relowner FROM pg_class WHERE oid = {}::regclass)", literal(&table.name));
            (format!("pg_has_role({owner}, 'USAGE')"), format!("Only its owner can publish {}.", table.name))
        }));
    }
    let mut obstacles: Vec<_> =
        tables.iter().filter(|_| follows).flat_map(|table| table.obstacles.clone()).collect();
    for (condition, obstacle) in tests {
        if !sql::is_true(source, &condition).await? {
            obstacles.push(obstacle);
        }
    }
    Ok(obstacles)
}

/// What is not carried over and is no statement of the schema, each in a sentence.
pub async fn remarks(source: &mut Connection, target: &mut Connection) -> Result<Vec<String>> {
    let query = "SELECT datcollate, (SELECT count(*) FROM pg_largeobject_metadata),
                        (SELECT count(*) FROM pg_db_role_setting WHERE setdatabase = d.oid)
                   FROM pg_database d WHERE datname = current_database()";
    let [collation, large_objects, settings] = sql::row(source, query).await?;
    let [target_collation] =
        sql::row(target, "SELECT datcollate FROM pg_database WHERE datname = current_database()").await?;
    let is_by_bytes = |name: &str| name == "POSIX" || name.split('.').next() == Some("C");
    let remarks = [
        (
            true,
            "Roles, owners and privileges are not carried over. The user of --to will own everything.".into(),
        ),
        (
            collation != target_collation && !(is_by_bytes(&collation) && is_by_bytes(&target_collation)),
            format!("Text is sorted by {collation} in the source, and by {target_collation} in the target."),
        ),
        (large_objects != "0", format!("{large_objects} large objects are not carried over.")),
        (settings != "0", "Settings made by ALTER DATABASE or ALTER ROLE are not carried over.".into()),
    ];
    Ok(remarks.into_iter().filter(|(applies, _)| *applies).map(|(_, remark)| remark).collect())
}

/// Whether this session has become the only importer of the database.
pub async fn try_lock(source: &mut Connection) -> Result<bool> {
    sql::is_true(source, &format!("pg_try_advisory_lock({LOCK})")).await
}

/// Leaves `holder`'s session behind in the source, with a snapshot and with locks that keep the tables' rows in their
/// pages. Returns the snapshot's name. It is the same as `imported`, if that is given.
///
/// PostgreSQL does not notice that a client has gone while a statement runs. So the snapshot outlives the importer, and
/// a copy that is resumed is still that of one moment. The session ends by itself once no importer has run for a while.
pub async fn hold_snapshot(
    mut holder: Connection,
    name: &str,
    imported: Option<&str>,
    tables: &[&String],
) -> Result<String> {
    holder
        .run(&format!("SET application_name = {}; SET client_connection_check_interval = 0", literal(name)))
        .await?;
    holder.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await?;
    if let Some(snapshot) = imported {
        holder.run(&format!("SET TRANSACTION SNAPSHOT {}", literal(snapshot))).await?;
    }
    if !tables.is_empty() {
        holder.run(&format!("LOCK TABLE {} IN ACCESS SHARE MODE", sql::list(tables))).await?;
    }
    let snapshot = sql::value(&mut holder, "SELECT pg_export_snapshot()").await?;
    let wait = format!(
        "DO $$ DECLARE seen timestamptz := clock_timestamp(); BEGIN
           WHILE clock_timestamp() < seen + interval '{SNAPSHOT_LEASE}' LOOP
             PERFORM pg_sleep(10);
             IF EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = {LOCK}) THEN
               seen := clock_timestamp();
             END IF;
           END LOOP;
         END $$"
    );
    holder.leave_running(&wait).await?;
    Ok(snapshot)
}

pub async fn release_snapshot(source: &mut Connection, name: &str) -> Result<()> {
    let holders = format!("FROM pg_stat_activity WHERE application_name = {}", literal(name));
    source.run(&format!("SELECT pg_terminate_backend(pid, 5000) {holders}")).await?;
    Ok(())
}

/// Changes to a partition come under the name of its table, also those to a partition that is added later.
pub async fn publish(source: &mut Connection, name: &str, tables: &[&String]) -> Result<()> {
    let members =
        if tables.is_empty() { String::new() } else { format!("FOR TABLE ONLY {}", sql::list(tables)) };
    source.run(&format!("CREATE PUBLICATION {name} {members} WITH (publish_via_partition_root)")).await?;
    Ok(())
}

/// Removes the import's snapshot, slot and publication, whichever of them exist.
pub async fn clean_up(source: &mut Connection, name: &str) -> Result<()> {
    release_snapshot(source, name).await?;
    let slot = format!("FROM pg_replication_slots WHERE slot_name = {}", literal(name));
    source.run(&format!("SELECT pg_terminate_backend(active_pid, 5000) {slot} AND active")).await?;
    source.run(&format!("SELECT pg_drop_replication_slot(slot_name) {slot}")).await?;
    if sql::is_true(source, &format!("EXISTS (SELECT FROM pg_publication WHERE pubname = {})", literal(name)))
        .await?
    {
        source.run(&format!("DROP PUBLICATION {name}")).await?;
    }
    Ok(())
}

/// Makes the database read-only for new sessions, and ends the others. Returns a position after their last commit.
pub async fn stop_writes(source: &mut Connection) -> Result<Lsn> {
    set_read_only(source, true).await?;
    let fenced_at = sql::value(source, "SELECT clock_timestamp()").await?;
    let writers = format!(
        "FROM pg_stat_activity WHERE datname = current_database() AND application_name <> 'ledgerline import'
          AND backend_type IN ('client backend', 'logical replication worker') AND backend_start <= '{fenced_at}'"
    );
    // A session that is starting up is listed under its database only once it has read its settings.
    for _ in 0..2 {
        while source.run(&format!("SELECT pg_terminate_backend(pid) {writers}")).await? > 0 {
            tokio::time::sleep(POLL).await;
        }
        tokio::time::sleep(POLL * 10).await;
    }
    // Its commit also flushes those that did not wait for the disk.
    let marker =
        "SET synchronous_commit = local; SELECT pg_logical_emit_message(true, 'ledgerline import', '')";
    Ok(sql::value(source, marker).await?.parse()?)
}

/// For the sessions that are opened from now on. It serves for the target too.
pub async fn set_read_only(connection: &mut Connection, is_read_only: bool) -> Result<()> {
    let database = identifier(&sql::value(connection, "SELECT current_database()").await?);
    let change = if is_read_only {
        "SET default_transaction_read_only = on"
    } else {
        "RESET default_transaction_read_only"
    };
    connection.run(&format!("ALTER DATABASE {database} {change}")).await?;
    Ok(())
}

/// How many bytes of the source's log come after `position`.
pub async fn lag_bytes(source: &mut Connection, position: Lsn) -> Result<u64> {
    let end: Lsn = sql::value(source, "SELECT pg_current_wal_flush_lsn()").await?.parse()?;
    Ok(end.0.saturating_sub(position.0))
}
