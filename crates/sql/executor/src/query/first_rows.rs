//! Reads the first few rows in order of an index that is spread over all buckets, without a scan of each.
//!
//! Ids are as a rule dense, so the rows that follow a given id are best looked up by the next integers. Otherwise each
//! storage node is asked once, and [merges](protocol::message::read::Merge) its buckets.
//!
//! Invariant: the reader has the same range in every bucket, and each step takes the same off all of them.

use bytes::Bytes;
use context::failure::Outcome;
use planner::expression::Comparison;
use planner::plan::{Access, Scan};
use protocol::message::read;
use protocol::{BUCKETS, Key, KeyRange};
use transaction::Transaction;
use types::Value;

use super::reader::Reader;
use crate::Execution;

/// With more rows than this in one step, each bucket has several, and plain scans do as well.
const MOST_MERGED: usize = 1024;
/// With more than this, a merge is less work.
const MOST_GUESSED: usize = 256;

pub(super) struct FirstRows {
    /// How many to read in the next step.
    count: usize,
    /// The next integer that the key could be, for as long as such guesses are mostly right.
    next_id: Option<i64>,
}

impl FirstRows {
    pub(super) fn of(reader: &Reader, wanted: usize) -> Option<Box<FirstRows>> {
        let first =
            reader.ranges.first().filter(|_| reader.ranges.len() == BUCKETS && reader.points.is_empty())?;
        let is_alike = |(bucket, range): (u8, &KeyRange)| {
            range.start.bucket() == bucket
                && range.start[1..] == first.start[1..]
                && range.end[1..] == first.end[1..]
        };
        (wanted <= MOST_MERGED && (0..=u8::MAX).zip(&reader.ranges).all(is_alike))
            .then(|| Box::new(FirstRows { count: wanted.max(1), next_id: None }))
    }
}

impl Execution<'_> {
    /// Lets `reader` guess, if it goes on from a given value of a primary key that is one integer.
    pub(super) async fn guess_at_first_rows(
        &self,
        scan: &Scan,
        access: &Access,
        reader: &mut Reader,
    ) -> Outcome<()> {
        let ([key], [bounds]) = (&scan.layout.indexes[0].keys[..], &access.ranges[..]) else { return Ok(()) };
        let is_start =
            |comparison| matches!(comparison, Comparison::Less | Comparison::LessOrEqual) == access.reverse;
        if access.index == 0
            && key.ty.is_integer()
            && let Some((comparison, value)) = bounds.limits.iter().find(|limit| is_start(limit.0))
            && let Value::Int(id) = self.evaluate(value).await?
            && let Some(first_rows) = &mut reader.first_rows
        {
            let step = if access.reverse { -1 } else { 1 };
            first_rows.next_id = id.checked_add(if comparison.is_strict() { step } else { 0 });
        }
        Ok(())
    }
}

impl Reader {
    /// Makes one step. Unless another is worthwhile after it, plain scans go on from there.
    pub(super) async fn fetch_first_rows(
        &mut self,
        mut step: Box<FirstRows>,
        transaction: &Transaction,
    ) -> Outcome<()> {
        let scan = read::Scan {
            reverse: self.order == Some(true),
            limit: step.count as u32,
            filters: if self.indirect { Vec::new() } else { self.filters.clone() },
            ..read::Scan::whole(self.ranges[0].clone())
        };
        let stride = if scan.reverse { -(step.count as i64) } else { step.count as i64 };
        let ids = step.next_id.take().filter(|_| step.count <= MOST_GUESSED);
        let (rows, rest) = match ids.and_then(|first| Some((first, first.checked_add(stride)?))) {
            Some((first, next)) => {
                let rows = self.rows_by_ids(&scan, first, transaction).await?;
                step.next_id = (2 * rows.len() >= step.count).then_some(next);
                (rows, scan.rest_from(&key_of(&scan, next)).intersection(&scan.range))
            }
            None => {
                let page =
                    transaction.merge_as_of(self.past.as_ref(), &scan, self.reading_of_index()).await?;
                if page.rest.as_ref() == Some(&scan.range) {
                    return Ok(());
                }
                (page.rows, page.rest)
            }
        };
        // A step that has found all that it was to is followed by another only if a filter rejects many.
        step.count =
            if ids.is_some() && rows.len() < step.count { step.count } else { (4 * step.count).max(16) };
        let is_of_use = ids.is_some() || !rows.is_empty();
        self.add_waiting(rows);
        self.ranges.clear();
        if let Some(rest) = rest.filter(|rest| !rest.is_empty()) {
            self.ranges.extend((0..=u8::MAX).map(|bucket| rest.in_bucket(bucket)));
            self.first_rows = Some(step).filter(|step| is_of_use && step.count <= MOST_MERGED);
        }
        Ok(())
    }

    /// The rows of as many ids as `scan` has for its limit, from the `first` on in its direction.
    async fn rows_by_ids(
        &self,
        scan: &read::Scan,
        first: i64,
        transaction: &Transaction,
    ) -> Outcome<Vec<(Key, Bytes)>> {
        let ids = (0..i64::from(scan.limit))
            .map(|offset| if scan.reverse { first - offset } else { first + offset });
        let is_within = |key: &Key| self.ranges[usize::from(key.bucket())].contains(key);
        let keys = Vec::from_iter(ids.map(|id| key_of(scan, id)).filter(is_within));
        let rows = transaction.get_as_of(self.past.as_ref(), &keys, &scan.filters, self.reading()).await?;
        Ok(keys.into_iter().zip(rows).filter_map(|(key, row)| Some((key, row?))).collect())
    }
}

/// The key of the row with this `id`, in the table that `scan` reads.
fn key_of(scan: &read::Scan, id: i64) -> Key {
    let mut column = Vec::with_capacity(16);
    types::key::encode(&Value::Int(id), &mut column);
    Key::new(Key::bucket_for(&column), scan.range.start.table().expect("a scan is of a table"), &column)
}
