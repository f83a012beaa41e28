//! Sorts in memory. Under a LIMIT it keeps only as many rows as could be among the first.

use std::cmp::Ordering;

use datum::Value;

use super::Execution;
use super::memory::Spool;
use crate::failure::Outcome;
use crate::plan::{Limit, Plan, SortKey};

/// Runs of this many rows are sorted, and then merged, with turns for other sessions in between.
const RUN: usize = 4096;

impl Execution<'_> {
    pub(super) async fn sort(&self, keys: &[SortKey], keep: &Option<Limit>, input: &Plan) -> Outcome<()> {
        let keep = self.rows_wanted(keep).await?;
        let (mut cursor, mut rows) = (self.open(input), self.spool(&input.live));
        let keys = in_spool(keys, &rows);
        while cursor.next().await? {
            rows.push()?;
            if rows.len() >= keep.saturating_mul(2).max(RUN) {
                rows.retain(&self.order(&rows, &keys).await[..keep])?;
            }
        }
        for place in self.order(&rows, &keys).await {
            self.pace().await;
            rows.restore(place);
            self.emit().await;
        }
        Ok(())
    }

    /// The places of the rows in sorted order. Ties keep their order.
    async fn order(&self, rows: &Spool<'_>, keys: &[SortKey]) -> Vec<usize> {
        let compare = |left: &usize, right: &usize| compare_by(keys, rows.row(*left), rows.row(*right));
        let mut order: Vec<usize> = (0..rows.len()).collect();
        for run in order.chunks_mut(RUN) {
            run.sort_by(compare);
            super::pace(self.context, run.len() as u32).await;
        }
        let mut length = RUN;
        while length < order.len() {
            let mut merged = Vec::with_capacity(order.len());
            for pair in order.chunks(2 * length) {
                let (mut left, mut right) = pair.split_at(length.min(pair.len()));
                while let (Some(first), Some(second)) = (left.first(), right.first()) {
                    let side = if compare(first, second).is_le() { &mut left } else { &mut right };
                    merged.extend(side.split_off_first());
                    self.pace().await;
                }
                merged.extend(left.iter().chain(right));
            }
            (order, length) = (merged, 2 * length);
        }
        order
    }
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
