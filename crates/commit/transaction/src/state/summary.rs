//! Keeps what checkers are asked about a transaction's reads small, however much it has read.
//!
//! A checker spends a microsecond or two on each key or range, and nobody else's commit is judged meanwhile.
//! So beyond some thousands, the reads of one table in one bucket are replaced by one range that spans them,
//! much as PostgreSQL promotes its predicate locks.
//!
//! Invariant: the summary covers every key and column that was read. It can add conflicts, and never hide one.

use super::State;
use super::buffer::{Read, Target};
use protocol::row::Columns;
use protocol::{HashMap, KeyRange, TableId};
use std::borrow::Cow;

/// The reads of one table in one bucket stay exact if they are no more than one part in this many of the limit.
/// A small table is thus not made to pay for the scan of a large one.
const EXACT_SHARE: usize = 2048;

/// Some reads of one table in one bucket.
struct Span {
    range: KeyRange,
    columns: Columns,
    reads: usize,
}

impl Read {
    /// The bucket and the table in which it starts.
    fn group(&self) -> (u8, Option<TableId>) {
        let start = self.target.start();
        (start.bucket(), start.table())
    }
}

impl State {
    /// The reads as they are, if they are no more than `most_exact`, and otherwise a summary.
    pub(crate) fn summarised_reads(&self, most_exact: usize, pace: &governor::Pace) -> Cow<'_, [Read]> {
        let reads = self.reads.as_slice();
        if reads.len() <= most_exact {
            return Cow::Borrowed(reads);
        }
        // These grow only with what is written. To widen them would make bulk loads conflict with each other.
        let stays_exact = |read: &Read| {
            read.required || matches!(&read.target, Target::Key(key) if self.writes.get(key).is_some())
        };
        let (mut summary, others): (Vec<&Read>, Vec<&Read>) =
            pace.over(reads).partition(|read| stays_exact(read));
        let mut spans = HashMap::<_, Span>::default();
        for read in pace.over(&others) {
            let range = read.target.range();
            let first = || Span { range: range.as_ref().clone(), columns: Columns::NONE, reads: 0 };
            let span = spans.entry(read.group()).or_insert_with(first);
            if range.start < span.range.start {
                span.range.start = range.start.clone();
            }
            if range.end > span.range.end {
                span.range.end = range.end.clone();
            }
            span.columns = span.columns.union(read.columns);
            span.reads += 1;
        }
        spans.retain(|_, span| span.reads > (most_exact / EXACT_SHARE).max(1));
        summary.extend(others.into_iter().filter(|read| !spans.contains_key(&read.group())));
        let as_read = |Span { range, columns, .. }| Read::new(Target::Range(range), columns, false);
        summary.into_iter().cloned().chain(spans.into_values().map(as_read)).collect()
    }
}
