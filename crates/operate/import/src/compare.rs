//! Reads both sides, each at a snapshot, and compares every table's count of rows and a checksum of their text.
//! Generated columns count too, since the target computes them anew.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use xxhash_rust::xxh3::xxh3_64;

use crate::copy::{self, Queue};
use crate::source::Table;
use crate::state::State;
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

/// Returns the tables that differ, each with a sentence that says how.
pub async fn compare(
    arguments: &Arguments,
    tables: &[&Table],
    state: &State,
    [source_snapshot, target_snapshot]: [&str; 2],
) -> Result<BTreeMap<String, String>> {
    let pieces = copy::pieces(tables, state);
    let (total, jobs) = (pieces.len(), usize::from(arguments.jobs));
    let queue = Queue::new("Comparing", pieces, total);
    let sums = RefCell::new(BTreeMap::<&str, [Checksum; 2]>::new());
    let read_source = async |_| {
        let mut source = arguments.connect_to_source().await?;
        sql::read_at(&mut source, source_snapshot).await?;
        while let Some(piece) = queue.take() {
            let add = |lines: &[u8]| {
                sums.borrow_mut().entry(&piece.table.name).or_default()[0].add(lines);
                queue.count(lines.len());
            };
            piece.read(&mut source, &sql::list(piece.table.all_columns()), add).await?;
        }
        anyhow::Ok(())
    };
    let unread = RefCell::new(tables.iter());
    let read_target = async |turn| {
        let mut target = arguments.connect_to_target(turn).await?;
        target.run("SET TimeZone = 'UTC'").await?;
        sql::read_at(&mut target, target_snapshot).await?;
        for table in std::iter::from_fn(|| unread.borrow_mut().next()) {
            let name = &table.name;
            let add = |lines: &[u8]| sums.borrow_mut().entry(name).or_default()[1].add(lines);
            let copy = format!("COPY (SELECT {} FROM {name}) TO STDOUT", sql::list(table.all_columns()));
            target.copy_out(&copy, add).await.with_context(|| format!("reading {name} in the target"))?;
        }
        anyhow::Ok(())
    };
    let sources = try_join_all((0..jobs.min(total)).map(read_source));
    tokio::try_join!(sources, try_join_all((0..jobs.min(tables.len())).map(read_target)))?;

    let sums = sums.into_inner();
    let describe = |(name, [source, target]): (&&str, &[Checksum; 2])| {
        let sentence = match source.rows == target.rows {
            true => format!("{name} has {} rows on both sides, but not the same", source.rows),
            false => {
                format!("{name} has {} rows in the source, and {} in the target", source.rows, target.rows)
            }
        };
        (source != target).then(|| (name.to_string(), sentence))
    };
    let differences: BTreeMap<_, _> = sums.iter().filter_map(describe).collect();
    if differences.is_empty() {
        let rows: u64 = sums.values().map(|[source, _]| source.rows).sum();
        eprintln!("Both sides have the same {rows} rows in {} tables.", tables.len());
    }
    Ok(differences)
}

pub fn ensure_none(differences: &BTreeMap<String, String>) -> Result<()> {
    let lines: String = differences.values().map(|sentence| format!("\n  {sentence}")).collect();
    ensure!(lines.is_empty(), "the two sides differ:{lines}");
    Ok(())
}
