//! A scan that runs once for each outer row, with no index for the outer row's values.
//!
//! From its second run on, its rows are kept in memory, hashed by the columns that must equal outer
//! values. That makes a correlated subquery cost what a hash join would, rather than rows squared.

use std::rc::Rc;

use bytes::Bytes;
use planner::expression::{Comparison, Expr};
use planner::plan::Scan;
use protocol::HashMap;
use types::Value;

use super::Execution;
use super::pace;
use crate::failure::Outcome;

/// Rows that would take more than this share of the statement's memory are read again each time.
const MEMORY_SHARE: usize = 8;
/// About what a kept row costs beyond its own bytes.
const ROW_OVERHEAD_BYTES: usize = 64;

type Table = HashMap<Vec<Value>, Vec<Bytes>>;

#[derive(Clone)]
pub enum Rescan {
    RanOnce,
    Kept(Rc<Table>),
    TooLarge,
}

impl Execution<'_> {
    pub(super) async fn rescan(&self, scan: &Scan) -> Outcome<()> {
        let (columns, outer): (Vec<_>, Vec<_>) =
            scan.filter.iter().filter_map(|conjunct| equated(scan, conjunct)).unzip();
        let known = self.rescans.borrow().get(&std::ptr::from_ref(scan)).cloned();
        let state = match known {
            None => Rescan::RanOnce,
            Some(Rescan::RanOnce) => self.keep_rows(scan, &columns).await?,
            Some(settled) => settled,
        };
        self.rescans.borrow_mut().insert(scan, state.clone());
        let Rescan::Kept(table) = state else { return self.scan(scan, None).await };
        let mut key = Vec::new();
        for value in outer {
            key.push(self.evaluate(value).await?);
        }
        for stored in table.get(&key).into_iter().flatten() {
            pace(1);
            self.decode(scan, stored)?;
            if self.passes(&scan.filter).await? {
                self.emit().await;
            }
        }
        Ok(())
    }

    async fn keep_rows(&self, scan: &Scan, columns: &[usize]) -> Outcome<Rescan> {
        let (mut reader, mut table) = (self.reader(scan, 1).await?, Table::default());
        let (mut bytes, most_bytes) = (0, self.context.settings().statement_memory_bytes / MEMORY_SHARE);
        reader.filters.clear();
        reader.expect(usize::MAX, 1, self.transaction);
        while reader.advance(self.transaction).await? {
            while let Some(stored) = reader.take_ready() {
                pace(1);
                self.decode(scan, &stored)?;
                let mut key = Vec::new();
                self.save(columns, &mut key);
                bytes += stored.len() + ROW_OVERHEAD_BYTES;
                table.entry(key).or_default().push(stored);
            }
            if bytes > most_bytes {
                return Ok(Rescan::TooLarge);
            }
        }
        self.memory_bytes.set(self.memory_bytes.get() + bytes);
        Ok(Rescan::Kept(Rc::new(table)))
    }
}

/// For `column = outer value`, the column's slot and the value.
fn equated<'a>(scan: &Scan, conjunct: &'a Expr) -> Option<(usize, &'a Expr)> {
    let is_own = |slot| scan.slots().contains(&slot);
    let (column, comparison, value) = conjunct.as_comparison(|side| side.as_slot().is_some_and(is_own))?;
    let is_outer = !value.reads(is_own) && !value.is_volatile() && !value.waits();
    Some((column.as_slot()?, value)).filter(|_| comparison == Comparison::Equal && is_outer)
}
