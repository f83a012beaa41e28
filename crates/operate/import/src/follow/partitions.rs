//! The stream names partitions, since only then does it tell of their truncation. In the target, each is part of a table.

use std::collections::BTreeSet;

use anyhow::Result;
use client::Connection;
use client::replication::{Field, Relation};

use crate::files::Files;
use crate::sql::{self, identifier, literal};

/// Makes a partition's rows like those of the others, whose columns may be in another order, so that all go in one batch.
pub struct Layout {
    /// For each column in the order of their names, its place in the stream's rows.
    places: Vec<usize>,
    /// Whether its updates and deletes say which of the whole table's rows they mean.
    pub identifies_rows: bool,
}

impl Layout {
    /// `key` is the table's. Leaves in `relation` what is the same for every partition, as if its identity were full.
    pub fn new(relation: &mut Relation, key: &[String]) -> Layout {
        let is_logged = |column: &String| {
            relation.columns.iter().any(|(name, is_key)| *is_key && identifier(name) == *column)
        };
        let identifies_rows = relation.has_full_identity || !key.is_empty() && key.iter().all(is_logged);
        let mut places = Vec::from_iter(0..relation.columns.len());
        places.sort_by_key(|&place| &relation.columns[place].0);
        relation.columns.sort();
        relation.has_full_identity = true;
        Layout { places, identifies_rows }
    }

    pub fn arrange(&self, mut row: Vec<Field>) -> Vec<Field> {
        self.places.iter().map(|&place| std::mem::replace(&mut row[place], Field::Null)).collect()
    }
}

/// Whether the partition generates a column that its table does not. The stream then lacks values that the target needs.
pub async fn generates_alone(source: &mut Connection, partition: u32, table: u32) -> Result<bool> {
    let condition = format!(
        "EXISTS (SELECT FROM pg_attribute p JOIN pg_attribute t USING (attname)
                  WHERE p.attrelid = {partition} AND t.attrelid = {table} AND p.attgenerated <> t.attgenerated
                    AND NOT t.attisdropped)"
    );
    sql::is_true(source, &condition).await
}

/// Whether the transaction `writer` may have written the partition in an earlier life, whose rows it lost while detached.
/// It or one above it was then attached anew, which updates its columns. `files` says when that was at the latest.
/// Where it does not, as for a partition of the first copy, it counts if the writer itself or a younger transaction did it.
pub async fn was_emptied_since(
    source: &mut Connection,
    partition: u32,
    writer: u32,
    files: &Files,
) -> Result<bool> {
    let is_seen_later = |oid: &u32| Some(files.get(oid)?.first_seen.as_ref()?.is_after(writer));
    // Attaching waits for a partition's writers, so one that outlasted it has written only since.
    if is_seen_later(&partition) == Some(false) {
        return Ok(false);
    }
    let seen_later = files.keys().filter(|oid| is_seen_later(oid) == Some(true));
    let seen_later = sql::list(seen_later.map(u32::to_string));
    let condition = format!(
        "EXISTS (SELECT FROM pg_partition_ancestors({partition}::oid) JOIN pg_type t ON typrelid = relid
                   JOIN pg_inherits i ON inhrelid = relid
                  WHERE (age(i.xmin) BETWEEN 0 AND age('{writer}'::xid) OR inhrelid = ANY ('{{{seen_later}}}'))
                    AND NOT EXISTS (SELECT FROM pg_attribute a
                                     WHERE attrelid = relid AND attnum > 0 AND a.xmin = t.xmin AND a.cmin = t.cmin))"
    );
    sql::is_true(source, &condition).await
}

/// The partitioned tables that `relation`, which is nobody's partition now, cannot have belonged to either: they have
/// other columns, and have had the same since before `publication` was made.
pub async fn strangers_to(
    source: &mut Connection,
    relation: &Relation,
    publication: &str,
) -> Result<BTreeSet<u32>> {
    let query = format!(
        "SELECT attrelid FROM pg_attribute a JOIN pg_partitioned_table ON partrelid = attrelid WHERE attnum > 0 GROUP BY 1
         HAVING bool_and(age(a.xmin) > (SELECT age(xmin) FROM pg_publication WHERE pubname = {}))
            AND ARRAY(SELECT unnest(ARRAY[{}]::name[]) ORDER BY 1) NOT IN (
                array_agg(attname ORDER BY attname) FILTER (WHERE attgenerated = '' AND NOT attisdropped),
                array_agg(attname ORDER BY attname) FILTER (WHERE attgenerated <> 'v' AND NOT attisdropped))",
        literal(publication),
        sql::list(relation.columns.iter().map(|(name, _)| literal(name)))
    );
    sql::rows(source, &query).await?.into_iter().map(|[oid]| Ok(oid.parse()?)).collect()
}
