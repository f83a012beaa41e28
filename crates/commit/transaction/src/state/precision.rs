//! Precision locks: a filtered read depends on the rows that match its filters, and not on those that it rejected.
//!
//! Such a read is told to checkers in two parts. The rows that matched are listed by their keys, so any change of
//! them conflicts. The range goes with its filters, and a change within it conflicts only if the new row may match.
//! A checker finds committed rows in its stream. Of a pending write it knows the row only if the writer has shown
//! it, as an *image*.
//!
//! Invariant: whatever is not known is taken to match. A long row, a delta to a filtered column and a write
//! without an image all conflict, as they would with an unfiltered read.

use super::State;
use super::buffer::{Read, Target, Write};
use crate::{Expected, Reading};
use bytes::Bytes;
use protocol::message::check::{LONGEST_IMAGE, ReadWriteSet};
use protocol::message::read::{Page, Scan};
use protocol::row::Filter;
use protocol::{HashSet, Key, NodeId, TableId, limits};
use std::collections::BTreeMap;
use std::rc::Rc;

/// A page with more matches than this counts as read whole. Its filters spare it little, and each key costs.
const MOST_MATCHES: usize = limits::SHORT_LIST;
/// A transaction that writes more keys than this is a bulk load, and shows no images.
const MOST_IMAGES: usize = 256;
/// Beyond this many tables, all are forgotten and learned again.
const MOST_TABLES: usize = limits::HINTS;

/// Narrows a [`Read`] to some of its rows. It is always safe to ignore.
#[derive(Debug)]
pub struct Selection {
    pub filters: Vec<Filter>,
    /// The stored rows that passed them.
    pub matches: Vec<Key>,
}

/// The tables on which this thread's commits have held precision locks. Only their writers show images, so an
/// application that takes no such locks pays nothing.
#[derive(Default)]
pub struct FilteredTables(HashSet<TableId>);

impl Selection {
    /// What a scan has selected, given the page that storage made of it.
    pub fn of_page(scan: &Scan, page: &Page) -> Option<Rc<Selection>> {
        // Every field is named, since this is right only if each row that the reader depends on is in `rows`, with
        // the cells that the filters test. A page that accounts for rows in any other way must be read whole.
        let Scan { filters, reduction, range: _, reverse: _, limit: _, enough_bytes: _, bulk: _ } = scan;
        let Page { rows, groups: _, rest: _, examined: _ } = page;
        Selection::of(filters, rows).filter(|_| reduction.is_none())
    }

    /// What `filters` select of `stored`. `None` if the read is better left whole.
    pub fn of(filters: &[Filter], stored: &[(Key, Bytes)]) -> Option<Rc<Selection>> {
        if filters.is_empty() {
            return None;
        }
        let matches = stored.iter().filter(|(_, row)| Filter::all_may_pass(filters, row));
        let matches: Vec<Key> = matches.take(MOST_MATCHES + 1).map(|(key, _)| key.clone()).collect();
        (matches.len() <= MOST_MATCHES).then(|| Rc::new(Selection { filters: filters.to_vec(), matches }))
    }
}

impl Read {
    /// Whether the reader would look at `row`, were it within the target.
    pub fn selects(&self, row: &[u8]) -> bool {
        self.selection.as_ref().is_none_or(|selection| Filter::all_may_pass(&selection.filters, row))
    }
}

impl State {
    /// As [`Self::note`], for a read that used `filters`. A required read is narrowed only if it asks for that.
    pub fn note_filtered(
        &mut self,
        reading: Reading,
        filters: &[Filter],
        selection: Option<Rc<Selection>>,
        target: impl FnOnce() -> Target,
    ) {
        let (mark, searches) = (self.reads.mark(), self.searches.reads().len());
        let may_narrow = matches!(reading, Reading::RequiredMatches(_)) && self.redefined.is_empty();
        self.note(reading, target);
        if let Some(read) = self.reads.added_since(mark).or_else(|| self.searches.added_since(searches)) {
            read.columns = read.columns.union(Filter::columns(filters));
            read.selection = selection.filter(|_| !read.required || may_narrow);
        }
    }
}

impl FilteredTables {
    /// Adds images to the read and write sets of an attempt, but not for keys that are `expected` to be written again.
    pub fn show_images(
        &mut self,
        state: &State,
        expected: &Expected,
        read_write_sets: &mut BTreeMap<NodeId, ReadWriteSet>,
    ) {
        if self.0.len() >= MOST_TABLES {
            self.0.clear();
        }
        let reads = read_write_sets.values().flat_map(|read_write_set| &read_write_set.ranges);
        self.0.extend(
            reads.filter(|read| !read.filters.is_empty()).filter_map(|read| read.range.start.table()),
        );
        if self.0.is_empty() || state.writes.iter().len() > MOST_IMAGES {
            return;
        }
        let is_worth_showing = |key: &&Key| {
            key.table().is_some_and(|table| self.0.contains(&table))
                && !expected.keys.iter().any(|(other, access)| other == *key && access.changes())
        };
        let image = |key: &Key| match state.writes.get(key)? {
            Write::Put(row) if row.len() <= LONGEST_IMAGE => Some((key.clone(), Some(row.clone()))),
            Write::Delete => Some((key.clone(), None)),
            _ => None,
        };
        for ReadWriteSet { keys, images, .. } in read_write_sets.values_mut() {
            *images = keys.iter().map(|(key, _)| key).filter(is_worth_showing).filter_map(image).collect();
        }
    }
}
