//! Writes tables as Parquet: `SCHEMA/TABLE/*.parquet`, and then `export.json`.
//!
//! Invariant: all tables are read at one snapshot, which is taken after the export began. `export.json` is written
//! last, so an export that has it is whole. One that fails deletes what it had written.

use crate::columns::Columns;
use crate::difference::{Side, changes_beside_rows, compare};
use crate::schema::{Schema, keys_of, storage_of, stored_catalog};
use anyhow::{Context, Result, ensure};
use backup::{Archive, Cluster, Rows, Snapshot, Store, TableScan, persist};
use bytes::Bytes;
use catalog::{Oid, Table};
use jiff::Timestamp;
use protocol::{BUCKETS, Epoch};
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use transaction::{Database, Isolation};

/// A file is written once its rows take this much memory.
const FILE_BYTES: usize = 64 << 20;
/// A table is divided into jobs that each read about this much of storage's disk, and at least one bucket.
const JOB_BYTES: u64 = 8 << 20;

/// What an export has written.
pub struct Exported {
    pub time: Timestamp,
    /// The number of rows in each table's folder.
    pub rows: BTreeMap<String, u64>,
    /// What else differs from the backup, if the tables were compared with one.
    pub other_changes: Vec<String>,
}

/// Some buckets of one table.
struct Job {
    table: Oid,
    folder: String,
    buckets: Range<usize>,
}

impl Job {
    /// For the backup's rows that the cluster has updated or deleted. No table's folder has a dot in its name.
    fn replaced_folder(&self) -> String {
        format!("{}.replaced", self.folder)
    }
}

/// All that the threads of an export share.
struct Plan {
    time: Timestamp,
    epoch: Epoch,
    catalog_rows: Rows,
    jobs: Vec<Job>,
}

/// It is there only if the export is whole.
const SUMMARY: &str = "export.json";
/// Of two exports that find the folder empty, the one that writes this goes on. Readers of Parquet skip such a name.
/// No schema's folder has a dot in its name.
const CLAIM: &str = "_export.claim";

thread_local! {
    /// A catalog cannot leave its thread, so each of an export's threads reads the rows for itself.
    static SCHEMA: OnceCell<Rc<Schema>> = const { OnceCell::new() };
    /// The same of the backup that the tables are compared with.
    static OLD_SCHEMA: OnceCell<Rc<Schema>> = const { OnceCell::new() };
}

/// Exports the named tables of a database, or all of them if none is named. With `missing_from`, only what differs from that backup.
pub fn export(
    cluster: &Cluster,
    archive: &Archive,
    database_name: &str,
    tables: &[String],
    missing_from: Option<&Snapshot>,
) -> Result<Exported> {
    let mut old_catalog_rows = Rows::new();
    if let Some(backup) = missing_from {
        ensure!(backup.cluster() == cluster.topology.cluster, "{backup} is of another cluster");
        old_catalog_rows = stored_catalog(backup)?;
        Schema::of(database_name, &old_catalog_rows).with_context(|| format!("in {backup}"))?;
    }
    let plan = cluster.visit(async |database| {
        // A backup is read a table at a time.
        let most_jobs = if missing_from.is_some() { 1 } else { BUCKETS };
        let plan = plan(database, database_name, tables, most_jobs).await?;
        let (store, ours) = (archive.create()?, rand::random::<u128>().to_string().into_bytes());
        ensure!(
            store.list("").await?.is_empty() && store.put_new(CLAIM, ours).await?,
            "{archive} is not empty"
        );
        Ok(plan)
    })?;
    let time = plan.time;
    let mut has_sent_summary = false;
    let outcome = cluster.holding(plan.epoch, || {
        let progress = backup::progress("exporting", plan.jobs.len());
        let counts = cluster.for_each(archive, &progress, &plan.jobs, async |database, store, job| {
            let read = |cell: &OnceCell<Rc<Schema>>, rows| {
                let schema = || Schema::of(database_name, rows).expect("it has been read before");
                cell.get_or_init(|| Schema { names_objects: true, ..schema() }.into()).clone()
            };
            let schema = SCHEMA.with(|cell| read(cell, &plan.catalog_rows));
            let old_schema = missing_from.map(|_| OLD_SCHEMA.with(|cell| read(cell, &old_catalog_rows)));
            let missing_from = missing_from.zip(old_schema.as_deref());
            write_files(database, store, plan.epoch, &schema, job, missing_from).await
        })?;
        progress.finish_and_clear();
        let mut rows = BTreeMap::new();
        counts.into_iter().flatten().for_each(|(folder, count)| *rows.entry(folder).or_default() += count);
        let mut summary = serde_json::json!({
            "database": database_name, "time": time.to_string(), "epoch": plan.epoch, "rows": rows,
        });
        let mut other_changes = Vec::new();
        if let Some(backup) = missing_from {
            let [now, before] =
                [&plan.catalog_rows, &old_catalog_rows].map(|it| Schema::of(database_name, it));
            let catalogs = [&now?.catalog, &before?.catalog];
            other_changes = cluster
                .visit(async |database| changes_beside_rows(database, plan.epoch, backup, catalogs).await)?;
            summary["other_changes"] = other_changes.clone().into();
        }
        has_sent_summary = true;
        runtime::block_on(async {
            archive.open()?.put(SUMMARY, serde_json::to_vec_pretty(&summary)?).await
        })?;
        Ok(Exported { time, rows, other_changes })
    });
    if outcome.is_err() {
        // The first failure is the one to report.
        let _ = runtime::block_on(async {
            let store = archive.open()?;
            // A write that failed may have been stored. While that file may be there, so must the tables be.
            if has_sent_summary {
                store.delete(SUMMARY).await?;
            }
            for job in plan.jobs.iter().filter(|job| job.buckets.start == 0) {
                store.clear(&job.folder).await?;
                if missing_from.is_some() {
                    store.clear(&job.replaced_folder()).await?;
                }
            }
            store.delete(CLAIM).await
        });
    }
    outcome
}

async fn plan(database: &Database, database_name: &str, names: &[String], most_jobs: usize) -> Result<Plan> {
    let (snapshot, catalog_rows) = crate::schema::living_catalog(database).await?;
    let (epoch, time) = (snapshot.epoch, snapshot.time());
    let schema = Schema::of(database_name, &catalog_rows)?;
    // Parquet has no file without columns.
    let is_exported = |table: &&Rc<Table>| {
        table.visible().next().is_some()
            && !schema.catalog.is_temporary(table.schema)
            && !crate::schema::is_unfilled(table)
    };
    let tables = match names {
        [] => schema.catalog.tables().filter(is_exported).cloned().collect(),
        _ => names.iter().map(|name| schema.table(name)).collect::<Result<Vec<_>>>()?,
    };
    // A partitioned table stores no rows itself, so it gets a file only if it has no partitions.
    let members = tables.iter().flat_map(|table| schema.catalog.family(table.oid));
    let leaves = members.filter(|it| it.partitioning.is_none() || schema.catalog.family(it.oid).len() == 1);
    let mut tables = Vec::from_iter(leaves.cloned());
    tables.sort_by_key(|table| table.oid);
    tables.dedup_by_key(|table| table.oid);

    let mut jobs = Vec::new();
    for table in tables {
        schema.catalog.require_up_to_date(&table).map_err(crate::schema::plain)?;
        let ranges: Vec<_> = (0..BUCKETS).map(|bucket| keys_of(&table, bucket)).collect();
        let measure = async || database.begin(Isolation::Snapshot).size_bytes(ranges.clone()).await;
        let count = (persist(database, measure).await? / JOB_BYTES).clamp(1, most_jobs as u64) as usize;
        let folder = [schema.catalog.schema_name(table.schema), &table.name].map(file_name).join("/");
        jobs.extend((0..count).map(|index| Job {
            table: table.oid,
            folder: folder.clone(),
            buckets: BUCKETS * index / count..BUCKETS * (index + 1) / count,
        }));
    }
    // Neighbouring buckets are on the same machines, so the jobs that run together should be far apart.
    jobs.sort_by_key(|job| (job.buckets.start as u8).reverse_bits());
    Ok(Plan { time, epoch, catalog_rows, jobs })
}

/// A name of SQL's, with any character that is unsafe in a path or a glob as `+` and its bytes in hexadecimal.
fn file_name(name: &str) -> String {
    let is_safe = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_' || byte == b'-';
    name.bytes()
        .map(|byte| if is_safe(byte) { char::from(byte).into() } else { format!("+{byte:02X}") })
        .collect()
}

/// The files of one job in one folder.
struct Files<'a> {
    store: &'a Store<'a>,
    schema: &'a Schema,
    table: &'a Table,
    job: &'a Job,
    folder: String,
    columns: Columns<'a>,
    count: usize,
    rows: u64,
}

impl<'a> Files<'a> {
    fn new(store: &'a Store<'a>, schema: &'a Schema, job: &'a Job, folder: String) -> Files<'a> {
        let table = schema.catalog.table(job.table);
        Files { store, schema, table, job, folder, columns: Columns::new(schema, table), count: 0, rows: 0 }
    }

    async fn push(&mut self, row: &Bytes) -> Result<()> {
        if self.columns.bytes >= FILE_BYTES {
            self.write().await?;
        }
        self.columns.push(row)
    }

    async fn write(&mut self) -> Result<()> {
        let columns = std::mem::replace(&mut self.columns, Columns::new(self.schema, self.table));
        let name = format!("{}/{:03}-{:04}.parquet", self.folder, self.job.buckets.start, self.count);
        self.count += 1;
        self.rows += columns.rows;
        self.store.put(&name, columns.into_file()?).await
    }

    /// Returns the folder, and the number of rows.
    async fn finish(mut self) -> Result<(String, u64)> {
        // Even an empty table has a file, which tells a reader its columns.
        if self.columns.rows > 0 || self.job.buckets.start == 0 {
            self.write().await?;
        }
        Ok((self.folder, self.rows))
    }
}

/// Returns the number of rows that it has written to each folder.
async fn write_files(
    database: &Database,
    store: &Store<'_>,
    epoch: Epoch,
    schema: &Schema,
    job: &Job,
    missing_from: Option<(&Snapshot, &Schema)>,
) -> Result<Vec<(String, u64)>> {
    let (table, mut files) =
        (schema.catalog.table(job.table), Files::new(store, schema, job, job.folder.clone()));
    if let Some((backup, old_schema)) = missing_from {
        let is_old = old_schema.catalog.tables().any(|old| old.oid == table.oid);
        let mut replaced =
            Files::new(store, if is_old { old_schema } else { schema }, job, job.replaced_folder());
        // A load's rows reach the backup ahead of its commit. They count only where the backup's catalog names them.
        let storages = (storage_of(table), is_old.then(|| storage_of(replaced.table)));
        let push = async |side, row: &Bytes| match side {
            Side::Cluster => files.push(row).await,
            Side::Backup => replaced.push(row).await,
        };
        compare(database, epoch, backup, storages, push).await?;
        return Ok(vec![files.finish().await?, replaced.finish().await?]);
    }
    for bucket in job.buckets.clone() {
        let mut scan = TableScan::new(database, epoch, keys_of(table, bucket)).await?;
        while let Some(page) = scan.next_page().await? {
            for (_, row) in page {
                files.push(&row).await?;
            }
        }
    }
    Ok(vec![files.finish().await?])
}
