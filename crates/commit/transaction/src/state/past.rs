//! Reading the transaction's own writes as they were at an earlier moment, for a query that later writes overtake.
//!
//! Invariant: a [`Past`] shows the same writes for as long as it lives, unless the transaction goes back behind it.

use super::buffer::{Write, Writes};
use crate::Transaction;
use bytes::Bytes;
use protocol::message::read::{Page, Scan};
use protocol::{Key, KeyRange, TableId};
use std::cell::{Ref, RefCell};
use std::collections::BTreeMap;
use std::ops::Bound;
use std::rc::Rc;

/// A page has room for so many of the transaction's own rows, however low its scan's limit.
const LEAST_OWN_ROWS: usize = 16;
const LEAST_UNFILTERED_ROWS: usize = 1024;

/// A moment in a transaction. It takes memory only for the later writes to tables that are read through it.
#[derive(Clone)]
pub struct Past(pub(super) Rc<RefCell<Replaced>>);

/// What later writes have replaced.
#[derive(Default)]
pub(super) struct Replaced {
    /// By key: what had been written there at the moment.
    pub writes: BTreeMap<Key, Option<Write>>,
    /// The mark up to which later writes have been gone through for all tables, and further for those that have been read.
    pub until: usize,
    pub until_by_table: BTreeMap<Option<TableId>, usize>,
}

/// The writes that one reader sees.
pub struct Visible<'a> {
    now: &'a Writes,
    replaced: Option<Ref<'a, Replaced>>,
}

impl Writes {
    /// Those of the table that `key` is in, as they were in the `past`, or else as they are.
    #[inline]
    pub fn visible<'a>(&'a self, past: Option<&'a Past>, key: &Key) -> Visible<'a> {
        past.inspect(|past| self.note_replaced_in(key.table(), &mut past.0.borrow_mut()));
        Visible { now: self, replaced: past.map(|past| past.0.borrow()) }
    }
}

impl Visible<'_> {
    #[inline]
    fn get(&self, key: &Key) -> Option<&Write> {
        self.replaced(key).map_or_else(|| self.now.get(key), Option::as_ref)
    }

    #[inline]
    fn replaced(&self, key: &Key) -> Option<&Option<Write>> {
        self.replaced.as_ref()?.writes.get(key)
    }

    /// Whether the row at `key` is known without asking storage.
    pub fn overwrites(&self, key: &Key) -> bool {
        matches!(self.get(key), Some(Write::Put(_) | Write::Delete))
    }

    pub fn over_row(&self, key: &Key, stored: Option<Bytes>) -> Option<Bytes> {
        match self.get(key) {
            Some(write) => write.over(stored),
            None => stored,
        }
    }

    /// Storage cannot filter rows to which this transaction has added.
    pub fn adds_within(&self, range: &KeyRange) -> bool {
        (self.now.has_deltas() || self.replaced.is_some())
            && self.within(range).any(|(_, write)| matches!(write, Write::Add { .. }))
    }

    pub fn any_within(&self, range: &KeyRange) -> bool {
        self.within(range).next().is_some()
    }

    /// Ends a page where the transaction's own rows have filled it, since storage did not count those.
    pub fn shorten(&self, scan: &Scan, page: &mut Page) {
        // Filters are not applied to those rows, and a page that gives nothing costs a round trip.
        let least = if scan.filters.is_empty() { LEAST_OWN_ROWS } else { LEAST_UNFILTERED_ROWS };
        let most = least.max(scan.limit as usize);
        if self.now.iter().len() <= most {
            return;
        }
        let covered = super::covered(scan, page);
        let keys = self.now.within(&covered).map(|(key, _)| key);
        let mut rows = keys.filter(|key| matches!(self.get(key), Some(Write::Put(_))));
        let KeyRange { start, end } = scan.range.clone();
        let rest = match scan.reverse {
            true => rows
                .nth_back(most - 1)
                .filter(|_| rows.next().is_some())
                .map(|last| KeyRange { start, end: last.clone() }),
            false => rows.nth(most).map(|next| KeyRange { start: next.clone(), end }),
        };
        if let Some(rest) = rest {
            page.rows.retain(|(key, _)| !rest.contains(key));
            page.rest = Some(rest);
        }
    }

    /// Lays the writes over a page that storage made of `covered`.
    pub fn over_page(&self, scan: &Scan, covered: &KeyRange, page: &mut Page) {
        if !self.any_within(covered) {
            return;
        }
        let mut rows: BTreeMap<Key, Bytes> = page.rows.drain(..).collect();
        for (key, write) in self.within(covered) {
            if let Some(row) = write.over(rows.remove(key)) {
                rows.insert(key.clone(), row);
            }
        }
        page.rows.extend(rows);
        if scan.reverse {
            page.rows.reverse();
        }
    }

    /// In no order.
    fn within<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = (&'a Key, &'a Write)> {
        let kept = self.now.within(range).filter(|(key, _)| self.replaced(key).is_none());
        let replaced = self.replaced.iter().flat_map(|it| it.writes.range::<Key, _>(bounds(range)));
        kept.chain(replaced.filter_map(|(key, write)| Some((key, write.as_ref()?))))
    }

    fn has_replaced(&self, key: &Key) -> bool {
        self.replaced(key).is_some_and(|then| super::versions::replaces(self.now.get(key), then.as_ref()))
    }
}

pub(super) fn bounds(range: &KeyRange) -> (Bound<&Key>, Bound<&Key>) {
    (Bound::Included(&range.start), Bound::Excluded((&range.end).max(&range.start)))
}

impl Transaction {
    /// The present moment, for [`Self::get_as_of`] and [`Self::scan_as_of`].
    pub fn past(&self) -> Past {
        self.state().writes.past()
    }

    /// Whether the transaction has written the row at `key` since then. See [`Self::has_replaced`].
    pub fn has_replaced_since(&self, past: &Past, key: &Key) -> bool {
        self.state().writes.visible(Some(past), key).has_replaced(key)
    }

    /// The same for any row of a table.
    pub fn has_replaced_any_since(&self, past: &Past, table: TableId) -> bool {
        let state = self.state();
        let visible = state.writes.visible(Some(past), &Key::new(0, table, &[]));
        let mut keys = visible.replaced.iter().flat_map(|it| it.writes.keys());
        keys.any(|key| key.table() == Some(table) && visible.has_replaced(key))
    }
}
