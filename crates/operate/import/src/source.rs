//! What the importer needs to know of the source, and the few things that it makes there.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use client::Connection;
use client::replication::Lsn;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::publication;
use crate::sql::{self, IS_USERS, identifier, literal, qualified};
use crate::state::Commit;

/// The advisory lock that a running importer holds in the source.
const LOCK: u32 = 0x4c4c_494d;
/// How long a snapshot is held for an importer that has stopped. Meanwhile the source cannot vacuum what it can see.
const SNAPSHOT_LEASE: &str = "1 hour";
pub const PAGE_BYTES: u64 = 8192;

/// A table, with all its partitions if it has any. Names are quoted.
#[derive(Default)]
pub struct Table {
    pub name: String,
    pub oid: u32,
    /// Changes whenever rows may have come, gone or changed without a word in the stream.
    pub fingerprint: u64,
    /// Those that are not generated. No others are copied or taken from the stream.
    pub columns: Vec<String>,
    pub generated_columns: Vec<String>,
    /// Empty unless it tells the stream's rows apart: none of it is generated, and it holds after every row.
    pub primary_key: Vec<String>,
    /// The columns of its replica identity, or else of its primary key. Every partition must log them.
    pub key: Vec<String>,
    pub is_partitioned: bool,
    pub partitions: Vec<String>,
    pub partition_oids: Vec<u32>,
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
    pub fn all_columns(&self) -> impl Iterator<Item = &String> {
        self.columns.iter().chain(&self.generated_columns)
    }

    pub fn pages(&self) -> u64 {
        self.parts.iter().map(|(_, pages)| pages).sum()
    }
}

/// The columns of a table or of a partition.
#[derive(Default)]
struct Columns {
    stored: Vec<String>,
    generated: Vec<String>,
    has_virtual: bool,
    primary_key: Vec<String>,
    /// Those of its replica identity, if that is an index.
    identity: Vec<String>,
    /// The number, name and type of each, and a checksum of the labels of every enum and the fields of every composite within that type.
    definitions: String,
}

impl Columns {
    /// None of `key` if the stream lacks some of it.
    fn streamed<'a>(&self, key: &'a [String]) -> &'a [String] {
        if key.iter().all(|column| self.stored.contains(column)) { key } else { &[] }
    }
}

/// By the table's oid.
async fn columns(source: &mut Connection) -> Result<BTreeMap<String, Columns>> {
    let query = format!(
        "WITH RECURSIVE parts (whole, part) AS (
                SELECT oid, greatest(typelem, typbasetype) FROM pg_type UNION ALL SELECT rngtypid, rngsubtype FROM pg_range
                UNION ALL SELECT rngmultitypid, rngsubtype FROM pg_range
                UNION ALL SELECT reltype, atttypid FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE reltype <> 0),
              members (holder, versions) AS (
                SELECT enumtypid, hashtextextended(string_agg((xmin, enumlabel)::text, '' ORDER BY oid), 0) FROM pg_enum GROUP BY 1
                UNION SELECT reltype, hashtextextended(string_agg((attrelid, attnum, attname, atttypid, atttypmod)::text, '' ORDER BY attnum), 0)
                        FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
                       WHERE reltype <> 0 AND attnum > 0 AND {IS_USERS} GROUP BY 1
                UNION SELECT whole, versions FROM members JOIN parts ON part = holder)
         SELECT c.oid, a.attname, a.attgenerated, a.attnum = ANY ((p.indkey::int2[])[0:p.indnkeyatts - 1]),
                a.attnum = ANY ((i.indkey::int2[])[0:i.indnkeyatts - 1]),
                (a.attnum, a.attname, a.atttypid, a.atttypmod, a.attgenerated)::text || coalesce(l.versions::text, '')
           FROM pg_attribute a JOIN pg_class c ON c.oid = a.attrelid JOIN pg_namespace n ON n.oid = c.relnamespace
           LEFT JOIN (SELECT holder, sum(versions) FROM members GROUP BY 1) l (holder, versions) ON l.holder = a.atttypid
           LEFT JOIN pg_index p ON p.indrelid = c.oid AND p.indisprimary AND p.indimmediate
           LEFT JOIN pg_index i ON i.indrelid = c.oid AND i.indimmediate AND i.indisvalid
                 AND CASE c.relreplident WHEN 'd' THEN i.indisprimary WHEN 'i' THEN i.indisreplident END
          WHERE c.relkind IN ('r', 'p') AND {IS_USERS} AND a.attnum > 0 AND NOT a.attisdropped
          ORDER BY a.attnum"
    );
    let mut all = BTreeMap::<String, Columns>::new();
    for [oid, name, generated, is_key, is_identity, definition] in sql::rows(source, &query).await? {
        let (columns, name) = (all.entry(oid).or_default(), identifier(&name));
        columns.primary_key.extend((is_key == "t").then(|| name.clone()));
        columns.identity.extend((is_identity == "t").then(|| name.clone()));
        if generated.is_empty() { &mut columns.stored } else { &mut columns.generated }.push(name);
        columns.has_virtual |= generated == "v";
        columns.definitions += &definition;
    }
    Ok(all)
}

pub async fn tables(source: &mut Connection) -> Result<Vec<Table>> {
    // Each table comes before its partitions. One that is dropped meanwhile has no size. The last column changes
    // when a column is added, a partition attached or a table published, even if that is undone or merely repeated.
    let query = format!(
        "SELECT n.nspname, c.relname, c.oid, rn.nspname, r.relname, c.relkind, c.relpersistence,
                coalesce(pg_relation_size(c.oid), 0), coalesce(pg_table_size(c.oid), 0), c.relfilenode, c.relreplident,
                (c.relnatts, ARRAY(SELECT xmin FROM pg_inherits WHERE inhrelid = c.oid),
                 ARRAY(SELECT m.oid FROM pg_publication_rel m JOIN pg_publication p ON p.oid = m.prpubid
                        WHERE m.prrelid = c.oid AND p.pubname ~ '^ledgerline_import_' ORDER BY 1))
           FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
           JOIN pg_class r ON r.oid = coalesce(pg_partition_root(c.oid), c.oid)
           JOIN pg_namespace rn ON rn.oid = r.relnamespace
          WHERE c.relkind IN ('r', 'p') AND {IS_USERS} ORDER BY c.oid <> r.oid, 1, 2"
    );
    let rows = sql::rows(source, &query).await?;
    let mut columns = columns(source).await?;
    let mut tables = BTreeMap::<String, Table>::new();
    for [
        schema,
        name,
        oid,
        root_schema,
        root,
        kind,
        persistence,
        heap_bytes,
        bytes,
        file,
        identity,
        history,
    ] in rows
    {
        let (name, root) = (qualified(&schema, &name), qualified(&root_schema, &root));
        let own = columns.remove(&oid).unwrap_or_default();
        let table = tables.entry(root.clone()).or_default();
        let has_identity = if name == root {
            (table.name, table.oid, table.is_partitioned) = (root, oid.parse()?, kind == "p");
            (table.columns, table.generated_columns) = (own.stored.clone(), own.generated.clone());
            table.primary_key = own.streamed(&own.primary_key).to_vec();
            let identity = own.streamed(&own.identity);
            table.key = if identity.is_empty() { &table.primary_key } else { identity }.to_vec();
            !identity.is_empty()
        } else {
            table.partitions.push(name.clone());
            table.partition_oids.push(oid.parse()?);
            table.partition_files.push(format!("the partition {name}, in file {file}"));
            // Its old rows are logged by its own identity, but looked for in the whole table.
            kind == "p"
                || !table.key.is_empty() && table.key.iter().all(|column| own.identity.contains(column))
        };
        let facts = format!("{oid} {file} {identity} {history} {:?} {}", own.identity, own.definitions);
        table.fingerprint = xxh3_64_with_seed(facts.as_bytes(), table.fingerprint);
        table.bytes += bytes.parse::<u64>()?;
        if persistence == "u" {
            table.obstacles.push(format!("{name} is unlogged. Run: ALTER TABLE {name} SET LOGGED"));
        }
        // Publishing such a table would make the application's updates of it fail, or hide which row they changed.
        if own.has_virtual && (!has_identity || identity == "f" && kind == "r") {
            // A full identity has the virtual column, which PostgreSQL cannot publish.
            let key = if own.streamed(&own.primary_key).is_empty() {
                "Give it a primary key that is not deferrable and has no generated column, and then run"
            } else {
                "Run"
            };
            table.obstacles.push(format!(
                "{name} has a virtual generated column, so its changes can only be followed by a key. \
                 {key}: ALTER TABLE {name} REPLICA IDENTITY DEFAULT"
            ));
        } else if !has_identity && identity != "f" {
            table.obstacles.push(format!(
                "{name} has no primary key that its changes can be followed by. Run: ALTER TABLE {name} REPLICA IDENTITY FULL"
            ));
        }
        if kind == "r" {
            table.parts.push((name, heap_bytes.parse::<u64>()?.div_ceil(PAGE_BYTES)));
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
        tests.extend(tables.iter().flat_map(|table| table.partitions.iter().chain([&table.name])).map(
            |name| {
                let owner =
                    format!("(SELECT relowner FROM pg_class WHERE oid = {}::regclass)", literal(name));
                (
                    format!("pg_has_role({owner}, 'USAGE')"),
                    format!("Only its owner can publish and close {name}."),
                )
            },
        ));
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
pub async fn remarks(source: &mut Connection) -> Result<Vec<String>> {
    let query = "SELECT (SELECT count(*) FROM pg_largeobject_metadata),
                        (SELECT count(*) FROM pg_db_role_setting WHERE setdatabase = d.oid)
                   FROM pg_database d WHERE datname = current_database()";
    let [large_objects, settings] = sql::row(source, query).await?;
    let others = format!(
        "SELECT coalesce(string_agg(quote_ident(pubname), ', '), '') FROM pg_publication WHERE NOT starts_with(pubname, '{}')",
        crate::publication::PREFIX
    );
    let publications = sql::value(source, &others).await?;
    let remarks = [
        (large_objects != "0", format!("{large_objects} large objects are not carried over.")),
        (!publications.is_empty(), format!("Publications are not carried over: {publications}.")),
        (
            settings != "0",
            "Settings made by ALTER DATABASE or ALTER ROLE … IN DATABASE are not carried over.".into(),
        ),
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

/// Removes the import's snapshot, slot and publication, whichever of them exist.
pub async fn clean_up(source: &mut Connection, name: &str) -> Result<()> {
    release_snapshot(source, name).await?;
    let slot = format!("FROM pg_replication_slots WHERE slot_name = {}", literal(name));
    source.run(&format!("SELECT pg_terminate_backend(active_pid, 5000) {slot} AND active")).await?;
    source.run(&format!("SELECT pg_drop_replication_slot(slot_name) {slot}")).await?;
    publication::remove(source, name).await
}

/// It affects the sessions that are opened from then on, and serves for the target too.
pub async fn read_only_statement(connection: &mut Connection, is_read_only: bool) -> Result<String> {
    let database = identifier(&sql::value(connection, "SELECT current_database()").await?);
    let change = if is_read_only {
        "SET default_transaction_read_only = on"
    } else {
        "RESET default_transaction_read_only"
    };
    Ok(format!("ALTER DATABASE {database} {change}"))
}

/// Tells one run of the server from another.
pub async fn time_of_start(source: &mut Connection) -> Result<String> {
    sql::value(source, "SELECT extract(epoch FROM pg_postmaster_start_time())").await
}

pub async fn end_of_log(source: &mut Connection) -> Result<Lsn> {
    Ok(sql::value(source, "SELECT pg_current_wal_flush_lsn()").await?.parse()?)
}

/// Where the slot `name` would begin. Asked for an earlier position, PostgreSQL silently begins there too.
pub async fn start_of_slot(source: &mut Connection, name: &str) -> Result<Lsn> {
    let slot = format!("FROM pg_replication_slots WHERE slot_name = {}", literal(name));
    let rows =
        sql::rows(source, &format!("SELECT confirmed_flush_lsn {slot} AND wal_status <> 'lost'")).await?;
    let [start] = rows.first().context(
        "the source has dropped the import's slot or its log. Give up with --abandon, and begin again",
    )?;
    Ok(start.parse()?)
}

/// Whether a query has failed for a full disk, for memory, or for a limit such as `temp_file_limit`.
pub fn lacks_room(error: &anyhow::Error) -> bool {
    error.downcast_ref::<client::Error>().is_some_and(|it| it.code().starts_with("53"))
}

/// The last transaction that the slot `name` would send before `position`. This does not move the slot.
pub async fn last_commit_before(
    source: &mut Connection,
    name: &str,
    position: Lsn,
) -> Result<Option<Commit>> {
    let publications = literal(&publication::names(source, name).await?);
    // A commit's time follows its tag, its flags and two positions.
    let query = format!(
        "SELECT lsn, xid, ('x' || encode(substr(data, 19, 8), 'hex'))::bit(64)::int8
           FROM pg_logical_slot_peek_binary_changes({}, '{position}', NULL, 'proto_version', '1', 'publication_names', {publications})
          WHERE get_byte(data, 0) = ascii('C') ORDER BY lsn DESC LIMIT 1",
        literal(name)
    );
    let last = sql::rows(source, &query).await?.pop();
    last.map(|[end, id, time]| Ok(Commit { end: end.parse()?, id: id.parse()?, time_micros: time.parse()? }))
        .transpose()
}
