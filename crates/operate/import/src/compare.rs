//! Reads both sides, each at a snapshot, and compares every table's count of rows and a checksum of their text.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use xxhash_rust::xxh3::xxh3_64;

use crate::copy::{self, Queue};
use crate::source::Table;
use crate::{Arguments, sql};

/// A sum, so that the order of rows does not matter.
#[derive(Clone, Copy, Default, PartialEq)]
struct Checksum {
    rows: u64,
    sum: u64,
}

impl Checksum {
    /// A message of a COPY holds whole lines.
    fn add(&mut self, lines: &[u8]) {
        for line in lines.split_inclusive(|&byte| byte == b'\n') {
            (self.rows, self.sum) = (self.rows + 1, self.sum.wrapping_add(xxh3_64(line)));
        }
    }
}

/// `carried` are the tables to compare, as in [`copy::pieces`].
pub async fn compare(
    arguments: &Arguments,
    tables: &[Table],
    carried: &BTreeMap<String, u64>,
    [source_snapshot, target_snapshot]: [&str; 2],
) -> Result<()> {
    let pieces = copy::pieces(tables, carried);
    let (total, jobs) = (pieces.len(), usize::from(arguments.jobs));
    let queue = Queue::new("Comparing", pieces, total);
    let tables: Vec<_> = tables.iter().filter(|table| carried.contains_key(&table.name)).collect();
    let sums = RefCell::new(BTreeMap::<&str, [Checksum; 2]>::new());
    let read_source = async |_| {
        let mut source = arguments.connect_to_source().await?;
        sql::read_at(&mut source, source_snapshot).await?;
        while let Some(piece) = queue.take() {
            let add = |lines: &[u8]| {
                sums.borrow_mut().entry(&piece.table.name).or_default()[0].add(lines);
                queue.count(lines.len());
            };
            piece.read(&mut source, add).await?;
        }
        anyhow::Ok(())
    };
    let unread = RefCell::new(tables.iter());
    let read_target = async |turn| {
        let mut target = arguments.connect_to_target(turn).await?;
        sql::read_at(&mut target, target_snapshot).await?;
        for Table { name, columns, .. } in std::iter::from_fn(|| unread.borrow_mut().next()) {
            let add = |lines: &[u8]| sums.borrow_mut().entry(name).or_default()[1].add(lines);
            let copy = format!("COPY {name} ({}) TO STDOUT", sql::list(columns));
            target.copy_out(&copy, add).await.with_context(|| format!("reading {name} in the target"))?;
        }
        anyhow::Ok(())
    };
    let sources = try_join_all((0..jobs.min(total)).map(read_source));
    tokio::try_join!(sources, try_join_all((0..jobs.min(tables.len())).map(read_target)))?;

    let sums = sums.into_inner();
    let describe = |(name, [source, target]): (&&str, &[Checksum; 2])| match source.rows == target.rows {
        _ if source == target => None,
        true => Some(format!("\n  {name} has {} rows on both sides, but not the same", source.rows)),
        false => Some(format!(
            "\n  {name} has {} rows in the source, and {} in the target",
            source.rows, target.rows
        )),
    };
    let differences: String = sums.iter().filter_map(describe).collect();
    if !differences.is_empty() {
        bail!("the two sides differ:{differences}");
    }
    let rows: u64 = sums.values().map(|[source, _]| source.rows).sum();
    eprintln!("Both sides have the same {rows} rows in {} tables.", tables.len());
    Ok(())
}
