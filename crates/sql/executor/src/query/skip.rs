//! Tests index entries by their [later keys](Access::later_limits), before their rows are fetched.
//!
//! A job queue's index on `(priority, run_at)` has all of one priority's future jobs ahead of the next priority's due ones.
//! When a page ends among those, the scan goes on where an entry could pass again. This is known as a skip scan.
//!
//! Invariant: no entry that is left out, or that could be put among the skipped keys, leads to a row that passes the scan's
//! filter. So the transaction does not depend on those rows or keys.

use std::ops::Bound;
use std::rc::Rc;

use context::failure::Outcome;
use planner::expression::Comparison;
use planner::plan::{Access, Layout, Scan};
use protocol::message::read::Page;
use protocol::{Key, KeyRange};
use types::Result;

use super::scan::{encode_bounds, range_within, tighten};
use crate::Execution;

pub(super) struct EntryFilter {
    layout: Rc<Layout>,
    index: usize,
    /// In the order of their keys.
    limits: Vec<Limits>,
}

/// What one key of an entry must lie between, as it is encoded.
struct Limits {
    place: usize,
    lower: Bound<Vec<u8>>,
    upper: Bound<Vec<u8>>,
}

impl Limits {
    fn bounds(&self) -> (Bound<&[u8]>, Bound<&[u8]>) {
        (self.lower.as_ref().map(Vec::as_slice), self.upper.as_ref().map(Vec::as_slice))
    }
}

impl Execution<'_> {
    /// For the values that are now in the frame.
    pub(super) async fn entry_filter(&self, scan: &Scan, access: &Access) -> Box<EntryFilter> {
        let (mut limits, mut scratch) = (Vec::new(), Vec::new());
        for tests in access.later_limits.chunk_by(|left, right| left.0 == right.0) {
            let (place, mut lower, mut upper) = (tests[0].0, Bound::Unbounded, Bound::Unbounded);
            for (_, comparison, value) in tests {
                // The filter reports an error, but only where a row gets that far.
                let Some(value) = self.evaluate(value).await.ok().filter(|it| !it.is_null()) else {
                    continue;
                };
                if !matches!(comparison, Comparison::Less | Comparison::LessOrEqual) {
                    tighten(&mut lower, true, value.clone(), comparison.is_strict());
                }
                if !matches!(comparison, Comparison::Greater | Comparison::GreaterOrEqual) {
                    tighten(&mut upper, false, value, comparison.is_strict());
                }
            }
            let order = scan.layout.indexes[access.index].order(place);
            let (lower, upper) = encode_bounds(&lower, &upper, order, &mut scratch);
            limits.push(Limits { place, lower: lower.map(Vec::from), upper: upper.map(Vec::from) });
        }
        Box::new(EntryFilter { layout: scan.layout.clone(), index: access.index, limits })
    }
}

impl EntryFilter {
    /// Removes the entries that fail, and from the rest of the scan the run of such entries in which the page ends.
    pub(super) fn apply(&self, page: &mut Page, reverse: bool) -> Outcome<()> {
        if let (Some((last, _)), Some(rest)) = (page.rows.last(), &mut page.rest)
            && let Some((prefix, limits)) = self.failure(last)?
        {
            let (prefix, (lower, upper)) = (Key::from(prefix), limits.bounds());
            let KeyRange { start, end } = range_within(&prefix, lower, upper);
            if reverse {
                rest.end = rest.end.clone().min(if *last >= end { end } else { prefix });
            } else {
                rest.start = rest.start.clone().max(if *last < start { start } else { prefix.prefix_end() });
            }
            page.rest.take_if(|rest| rest.is_empty());
        }
        for entry in governor::paced(std::mem::take(&mut page.rows)) {
            if self.failure(&entry.0)?.is_none() {
                page.rows.push(entry);
            }
        }
        Ok(())
    }

    /// The first limits that an entry fails, and all of its `key` before the part that they are about.
    fn failure<'k>(&self, key: &'k Key) -> Result<Option<(&'k [u8], &Limits)>> {
        let (index, mut rest, mut place) = (&self.layout.indexes[self.index], key.columns(), 0);
        for limits in &self.limits {
            let mut start = 0;
            while place <= limits.place {
                start = key.len() - rest.len();
                index.decode(place, &mut rest)?;
                place += 1;
            }
            if !std::ops::RangeBounds::<[u8]>::contains(&limits.bounds(), &key[start..key.len() - rest.len()])
            {
                return Ok(Some((&key[..start], limits)));
            }
        }
        Ok(None)
    }
}
