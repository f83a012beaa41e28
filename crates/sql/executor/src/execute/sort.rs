//! Sorts in memory. Under a LIMIT it keeps only as many rows as could be among the first.

use std::cmp::Ordering;

use planner::plan::{Limit, Plan, SortKey};
use types::Value;

use super::memory::Spool;
use super::pace;
use super::pushdown::Source;
use super::{Cursor, Execution};
use crate::failure::Outcome;

/// Under a LIMIT, no fewer rows than this are sorted at a time.
const RUN: usize = 4096;

impl Execution<'_> {
    pub(super) async fn sort(&self, keys: &[SortKey], keep: &Option<Limit>, input: &Plan) -> Outcome<()> {
        let keep = self.rows_wanted(keep).await?;
        let (mut cursor, mut rows) = (self.open_for_top(input, keys, keep), self.spool(&input.live));
        let keys = in_spool(keys, &rows);
        while cursor.next().await? {
            rows.push()?;
            if rows.len() >= keep.saturating_mul(2).max(RUN) {
                rows.retain(&order(&rows, &keys)[..keep])?;
            }
        }
        for place in order(&rows, &keys) {
            pace(1);
            rows.restore(place);
            self.emit().await;
        }
        Ok(())
    }

    /// Opens `input`, which may leave out any row that is not among the first `keep` in this order.
    fn open_for_top<'b>(&'b self, input: &'b Plan, keys: &[SortKey], keep: usize) -> Cursor<'b> {
        let Some(source) = (keep < usize::MAX).then(|| Source::of(input)).flatten() else {
            return self.open(input);
        };
        let reduction = self.reduction_to_top(&source, keys, keep);
        let scan = self.cursor(source.plan, Box::pin(self.scan(source.scan, reduction)));
        if source.computed.is_empty() {
            scan
        } else {
            self.cursor(input, Box::pin(self.project(source.computed, scan)))
        }
    }
}

/// The places of the rows in sorted order. Ties keep their order.
fn order(rows: &Spool<'_>, keys: &[SortKey]) -> Vec<usize> {
    let mut order: Vec<usize> = (0..rows.len()).collect();
    order.sort_by(|&left, &right| compare_by(keys, rows.row(left), rows.row(right)));
    order
}

/// The same keys, with each slot replaced by its place in the spool's rows.
pub fn in_spool(keys: &[SortKey], rows: &Spool) -> Vec<SortKey> {
    keys.iter().filter_map(|key| Some(SortKey { slot: rows.column_of(key.slot)?, ..*key })).collect()
}

pub fn compare_by(keys: &[SortKey], left: &[Value], right: &[Value]) -> Ordering {
    let mut orderings = keys.iter().map(|key| compare_values(key, &left[key.slot], &right[key.slot]));
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}

pub fn compare_values(key: &SortKey, left: &Value, right: &Value) -> Ordering {
    let reversed = if left.is_null() || right.is_null() { key.nulls_first } else { key.descending };
    if reversed { right.cmp(left) } else { left.cmp(right) }
}
