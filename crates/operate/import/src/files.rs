//! Notices rows of the source that have come, gone or changed without a word in the stream.
//!
//! A rewrite, and the attaching, detaching or dropping of a partition, show only in the source's catalog.
//! So the target keeps what that last said of each table and partition, and every commit compares it with the present.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use client::Connection;

use crate::sql::{self, literal};

/// A commit that waits for the importer, as for a synchronous standby, must not wait for ever.
const SETTLING_LIMIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(2);
/// In the target, a file's moment follows its authors after this.
const FIRST_SEEN: char = '@';
/// The names of its columns come last, after this. Those that 0.4.0 saved have none.
const COLUMNS: char = '#';

/// Where the rows of a table or of a partition are.
#[derive(Clone, PartialEq)]
pub struct File {
    /// The oid of the table: its own, unless it is a partition.
    pub table: u32,
    number: u32,
    /// The transactions that last changed each column. For a partition, the one that attached it comes first, with a
    /// colon. Then comes its place in the publication or, since it may have been unlogged without one, its file.
    authors: String,
    /// For a partition that is newer than the first copy, a moment at which it had been attached.
    pub first_seen: Option<Moment>,
    /// For a table, the number of each column by its name. A name that the source has given up stays while the target has it.
    pub columns: BTreeMap<String, u16>,
}

impl File {
    /// A table or a partition that has partitions holds none itself.
    pub fn holds_rows(&self) -> bool {
        self.number != 0
    }

    /// Whether the stream's `names`, which are in the order of their numbers, can mean the same columns as here.
    pub fn has_order_of<'a>(&self, names: impl Iterator<Item = &'a String>) -> bool {
        names.filter_map(|name| self.columns.get(name)).is_sorted()
    }

    /// The names that meant a column in `was`, and now mean another or none.
    pub fn lost_names<'a>(&self, was: &'a File) -> impl Iterator<Item = (&'a String, u16)> {
        was.columns
            .iter()
            .filter(|(name, number)| self.columns.get(*name) != Some(number))
            .map(|(name, number)| (name, *number))
    }

    fn attacher(&self) -> Option<&str> {
        self.authors.split_once(':').map(|(attacher, _)| attacher)
    }
}

/// Which of the source's transactions had ended at some moment.
#[derive(Clone, PartialEq)]
pub struct Moment {
    /// As the source writes it: `oldest:bound:running,running`.
    snapshot: String,
    /// None from this one on had.
    bound: u32,
    running: Vec<u32>,
}

impl Moment {
    pub async fn now(source: &mut Connection) -> Result<Moment> {
        Moment::parse(&sql::value(source, "SELECT txid_current_snapshot()").await?)
    }

    fn parse(snapshot: &str) -> Result<Moment> {
        // The stream has only the lower half of each id.
        let ids = snapshot.split([':', ',']).skip(1).filter(|id| !id.is_empty());
        let mut running: Vec<_> = ids.map(|id| Ok(id.parse::<u64>()? as u32)).collect::<Result<_>>()?;
        Ok(Moment { snapshot: snapshot.to_string(), bound: running.remove(0), running })
    }

    pub fn is_after(&self, transaction: u32) -> bool {
        (transaction.wrapping_sub(self.bound) as i32) < 0 && !self.running.contains(&transaction)
    }
}

/// By the oid of the table or partition.
pub type Files = BTreeMap<u32, File>;

async fn read(connection: &mut Connection, query: &str) -> Result<Files> {
    let file = |[oid, table, number, authors]: [String; 4]| {
        let (authors, columns) = authors.split_once(COLUMNS).unwrap_or((&authors, ""));
        let column = |it: &str| {
            let (number, name) = it.split_once(' ').context("a column lacks its number")?;
            Ok((name.replace("%2C", ",").replace("%25", "%"), number.parse()?))
        };
        let columns = columns.split_terminator(',').map(column).collect::<Result<_>>()?;
        let (authors, first_seen) = match authors.split_once(FIRST_SEEN) {
            Some((authors, snapshot)) => (authors.to_string(), Some(Moment::parse(snapshot)?)),
            None => (authors.to_string(), None),
        };
        Ok((
            oid.parse()?,
            File { table: table.parse()?, number: number.parse()?, authors, first_seen, columns },
        ))
    };
    sql::rows(connection, query).await?.into_iter().map(file).collect()
}

/// Those of `tables` and of their partitions. Of two tables that have a partition, the upper one counts. It takes no lock.
pub async fn in_source(source: &mut Connection, tables: impl Iterator<Item = u32>) -> Result<Files> {
    let query = format!(
        "WITH RECURSIVE part (oid, root, attacher, depth) AS (
             SELECT oid, oid, NULL::text, 0 FROM unnest('{{{}}}'::oid[]) oid
             UNION ALL SELECT inhrelid, root, i.xmin::text, depth + 1 FROM part JOIN pg_inherits i ON inhparent = oid
                        WHERE (SELECT relispartition FROM pg_class c WHERE c.oid = inhrelid))
         SELECT oid, root, relfilenode, concat(
                attacher || ': ' || coalesce(
                    (SELECT 'member ' || max(m.oid) FROM pg_publication_rel m JOIN pg_publication p ON p.oid = prpubid
                      WHERE prrelid = part.oid AND pubname ~ '^ledgerline_import_'), 'file ' || relfilenode) || ' ',
                (SELECT string_agg(a.xmin::text, ' ' ORDER BY attnum) FROM pg_attribute a WHERE attrelid = oid AND attnum > 0),
                '{COLUMNS}', (SELECT string_agg(attnum || ' ' || replace(replace(attname, '%', '%25'), ',', '%2C'), ',')
                                FROM pg_attribute WHERE depth = 0 AND attrelid = oid AND attnum > 0 AND NOT attisdropped))
           FROM part JOIN pg_class USING (oid) ORDER BY depth",
        sql::list(tables.map(|oid| oid.to_string()))
    );
    read(source, &query).await
}

pub async fn load(target: &mut Connection) -> Result<Files> {
    read(target, "SELECT * FROM ledgerline_import.files").await
}

/// Within the transaction that brings the target's rows to the same moment.
pub async fn save(target: &mut Connection, files: &Files) -> Result<()> {
    target.run("DELETE FROM ledgerline_import.files").await?;
    if !files.is_empty() {
        let row = |(oid, it): (_, &File)| {
            let mut authors = it.authors.clone();
            authors.extend(it.first_seen.iter().map(|moment| format!("{FIRST_SEEN}{}", moment.snapshot)));
            authors.push(COLUMNS);
            for (name, number) in &it.columns {
                authors += &format!("{number} {},", name.replace('%', "%25").replace(',', "%2C"));
            }
            format!("({oid}, {}, {}, {})", it.table, it.number, literal(&authors))
        };
        let rows = sql::list(files.iter().map(row));
        target.run(&format!("INSERT INTO ledgerline_import.files VALUES {rows}")).await?;
    }
    Ok(())
}

/// PostgreSQL may stream a transaction just before others can see it. Waits for those of `ids` that alter a table.
pub async fn await_alterations(source: &mut Connection, ids: &[u32]) -> Result<()> {
    let is_unfinished = format!(
        "SELECT CASE WHEN pids IS NOT NULL THEN
                  EXISTS (SELECT FROM pg_locks WHERE pid = ANY (pids) AND mode = 'AccessExclusiveLock' AND locktype = 'relation') END
           FROM (SELECT array_agg(pid) FROM pg_stat_activity WHERE backend_xid = ANY ('{{{}}}'::xid[])) s (pids)",
        sql::list(ids.iter().map(u32::to_string))
    );
    let began = Instant::now();
    while !ids.is_empty()
        && began.elapsed() < SETTLING_LIMIT
        && sql::value(source, &is_unfinished).await? == "t"
    {
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

/// The tables whose rows may have changed unseen between the two looks. One that is gone is not among them.
/// The stream has sent rows of the new partitions in `written`, so those did not come empty even if they are so now.
pub async fn stale_tables(
    source: &mut Connection,
    [old, new]: [&Files; 2],
    written: &Files,
) -> Result<BTreeSet<u32>> {
    let has_changed = |(oid, was): &(&u32, &File)| match new.get(oid) {
        Some(is) if (is.table, is.attacher()) != (was.table, was.attacher()) => true,
        // `TRUNCATE` is in the stream, and `VACUUM FULL` changes no value. Neither touches a column.
        Some(is) => is.number != was.number && is.authors != was.authors,
        None => true,
    };
    let mut stale: BTreeSet<_> = old.iter().filter(has_changed).map(|(_, file)| file.table).collect();
    let written = sql::list(written.keys().map(u32::to_string));
    for (oid, file) in new.iter().filter(|(oid, file)| **oid != file.table) {
        if let Some(was) = old.get(oid) {
            stale.extend((was.table != file.table).then_some(file.table));
            continue;
        }
        // Attaching a table updates its columns, so they are then younger than its row type.
        let came_empty = format!(
            "(EXISTS (SELECT FROM pg_attribute a JOIN pg_type t ON typrelid = attrelid
                       WHERE attrelid = {oid} AND attnum > 0 AND a.xmin = t.xmin AND a.cmin = t.cmin)
              OR NOT EXISTS (SELECT FROM pg_partition_tree({oid}::oid)
                              WHERE pg_relation_size(relid) > 0 OR relid::oid = ANY ('{{{written}}}')))
             AND (SELECT relpersistence = 'p' FROM pg_class WHERE oid = {oid})"
        );
        // A table's first file is named after it. With any other, it may have been rewritten, or have come with rows.
        let has_first_file = [0, *oid].contains(&file.number);
        let is_followed = has_first_file && sql::is_true(source, &came_empty).await?;
        stale.extend((!is_followed).then_some(file.table));
    }
    // Measuring waits for a `TRUNCATE` or a `DROP`, after which one that came with rows is empty too.
    for (oid, file) in new.iter().filter(|(oid, file)| **oid != file.table && !old.contains_key(oid)) {
        let has_same_file =
            format!("EXISTS (SELECT FROM pg_class WHERE oid = {oid} AND relfilenode = {})", file.number);
        stale.extend((!sql::is_true(source, &has_same_file).await?).then_some(file.table));
    }
    stale.retain(|table| new.get(table).is_some_and(|file| file.table == *table));
    Ok(stale)
}
