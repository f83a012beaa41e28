//! The lookups of one stage: a page of each range or the row at each key, and then the rows behind index entries.

use std::future::ready;
use std::pin::pin;

use bytes::Bytes;
use context::Context;
use context::failure::Outcome;
use futures_util::FutureExt;
use planner::expression::Expr;
use planner::plan::lowered::Read;
use planner::plan::{Layout, Pushed};
use protocol::Key;
use protocol::message::read::{Page, Scan};
use protocol::row::{Columns, Filter, Test};
use smallvec::SmallVec;
use transaction::{Reading, SingleRead};
use types::Value;

use super::{Flow, Frame, Halt};
use crate::query::reader::{FIRST_PIECE_KEYS, LEAST_PAGE_BYTES, WIDE_RANGES};
use crate::query::scan::{Bounding, Keys, storage_test};

/// The most rows that one stage reads. Nothing is known of their width beforehand.
const MOST_ROWS: usize = FIRST_PIECE_KEYS;
/// The same for each of many ranges, and for one of whose rows storage could leave most out, given a reduction.
const FEW_ROWS: usize = 32;
/// About what all the pages of one stage may take.
const WAVE_BYTES: usize = 1 << 20;

/// Where a lowered plan reads: in a transaction, or at a snapshot alone.
pub trait Rows {
    fn get(
        &self,
        keys: &[Key],
        filters: &[Filter],
        reading: Reading,
    ) -> impl Future<Output = transaction::Result<Vec<Option<Bytes>>>>;

    fn scan(&self, scans: &[Scan], reading: Reading) -> impl Future<Output = transaction::Result<Vec<Page>>>;

    /// Comes before any read of the table.
    fn use_definitions(&self, _layout: &Layout) {}

    /// Is shown each row that a read finds.
    fn show_row(&self, _row: &[Value]) {}
}

impl Rows for SingleRead<'_> {
    fn get(
        &self,
        keys: &[Key],
        _: &[Filter],
        _: Reading,
    ) -> impl Future<Output = transaction::Result<Vec<Option<Bytes>>>> {
        self.look_up(keys)
    }

    fn scan(&self, scans: &[Scan], _: Reading) -> impl Future<Output = transaction::Result<Vec<Page>>> {
        self.look_up(scans)
    }
}

/// One read, for each of some outer rows.
pub(super) struct Wave<'a> {
    read: &'a Read,
    points: SmallVec<[Key; 1]>,
    scans: Vec<Scan>,
    /// Those on the rows behind index entries.
    filters: Vec<Filter>,
    pub found: Found,
}

#[derive(Default)]
pub(super) struct Found {
    rows: SmallVec<[(Key, Bytes); 1]>,
    shares: SmallVec<[Share; 1]>,
}

/// The part of a wave that is for one outer row.
struct Share {
    lookups: usize,
    rows: usize,
    has_more: bool,
}

impl Found {
    /// For each outer row, its stored rows, and whether more may follow those.
    pub fn shares(&self) -> impl Iterator<Item = (&[(Key, Bytes)], bool)> {
        let mut rest = &self.rows[..];
        self.shares
            .iter()
            .map(move |share| (rest.split_off(..share.rows).unwrap_or_default(), share.has_more))
    }
}

impl Bounding for Frame<'_> {
    fn evaluate<'e>(&'e self, expr: &'e Expr) -> impl Future<Output = Outcome<Value>> {
        ready(self.value(expr).map_err(Into::into))
    }

    fn context(&self) -> &Context {
        self.context
    }
}

impl<'a> Wave<'a> {
    pub fn new(read: &'a Read) -> Self {
        Wave {
            read,
            points: SmallVec::new(),
            scans: Vec::new(),
            filters: Vec::new(),
            found: Found::default(),
        }
    }

    /// Adds the lookups for the outer row in `frame`, which is one of `sharing`.
    pub fn add(&mut self, frame: &Frame, sharing: usize) -> Flow<()> {
        let (scan, mut keys) = (&self.read.scan, Keys::default());
        for bounds in &scan.access.ranges {
            let added = pin!(frame.add_bounds(scan, scan.access.index, bounds, &mut keys)).now_or_never();
            added.and_then(Result::ok).ok_or(Halt::GivenUp)?;
        }
        keys.remove_overlaps();
        let Keys { points, ranges } = keys;
        self.found.shares.push(Share { lookups: points.len() + ranges.len(), rows: 0, has_more: false });
        if self.points.is_empty() {
            self.points = points
        } else {
            self.points.extend(points)
        }
        let all_ranges = self.scans.len() + ranges.len();
        if self.points.len() > MOST_ROWS
            || all_ranges >= WIDE_RANGES
            || all_ranges > 0 && !self.points.is_empty()
        {
            return Err(Halt::GivenUp);
        }
        if ranges.is_empty() {
            return Ok(());
        }
        let mut filters = Vec::new();
        for (column, pushed) in &scan.pushed {
            let test = match pushed {
                Pushed::IsNull(is_null) => Some(if *is_null { Test::IsNull } else { Test::IsNotNull }),
                Pushed::Compare(comparison, value) => storage_test(*comparison, &frame.value(value)?),
            };
            filters.extend(test.map(|test| Filter { column: *column, test }));
        }
        let is_direct = scan.access.index == 0;
        let is_reducible = is_direct && (self.read.is_reducible || scan.filter.len() > filters.len());
        let pages = sharing * ranges.len();
        let most = if is_reducible { FEW_ROWS } else { (MOST_ROWS / pages).max(FEW_ROWS) };
        let limit = most.min(frame.bounds(&scan.limit)?.1).max(1) as u32;
        if !is_direct && self.scans.is_empty() {
            self.filters = std::mem::take(&mut filters);
        } else if !is_direct {
            self.filters.retain(|filter| filters.contains(filter));
            filters.clear();
        }
        self.scans.reserve_exact(pages.saturating_sub(self.scans.len()));
        self.scans.extend(ranges.into_iter().map(|range| Scan {
            reverse: scan.access.ordered && scan.access.reverse,
            limit,
            enough_bytes: (WAVE_BYTES / pages).max(LEAST_PAGE_BYTES) as u32,
            filters: filters.clone(),
            ..Scan::whole(range)
        }));
        Ok(())
    }

    pub async fn fetch(&mut self, source: &impl Rows) -> Flow<()> {
        let scan = &self.read.scan;
        source.use_definitions(&scan.layout);
        // All of an index entry matters, since it says which row is meant.
        let reading = if scan.access.index == 0 { scan.reading } else { Columns::ALL.into() };
        if !self.scans.is_empty() {
            let pages = source.scan(&self.scans, reading).await?;
            self.take_pages(pages)?;
        } else if !self.points.is_empty() {
            let rows = source.get(&self.points, &[], reading).await?;
            self.take_rows(rows);
        }
        self.merge();
        if let Some(statistics) = &scan.statistics {
            statistics.rows_read.update(|rows| rows + self.found.rows.len());
        }
        if scan.access.index != 0 && self.read_entries()? {
            let rows = source.get(&self.points, &self.filters, scan.reading).await?;
            for (entry, (key, row)) in self.found.rows.iter_mut().zip(self.points.drain(..).zip(rows)) {
                *entry = (key, row.ok_or(Halt::GivenUp)?);
            }
        }
        Ok(())
    }

    fn take_rows(&mut self, rows: Vec<Option<Bytes>>) {
        let mut rows = self.points.drain(..).zip(rows);
        for share in &mut self.found.shares {
            for (key, row) in rows.by_ref().take(share.lookups) {
                let Some(row) = row else { continue };
                self.found.rows.push((key, row));
                share.rows += 1;
            }
        }
    }

    fn take_pages(&mut self, pages: Vec<Page>) -> Flow<()> {
        let (Found { rows, shares }, mut pages) = (&mut self.found, pages.into_iter());
        for share in shares {
            for page in pages.by_ref().take(share.lookups) {
                share.rows += page.rows.len();
                share.has_more |= page.rest.is_some();
                if rows.is_empty() { *rows = SmallVec::from_vec(page.rows) } else { rows.extend(page.rows) }
            }
            // What is left of one range may come before the rows of another.
            if share.has_more && share.lookups > 1 || rows.len() > MOST_ROWS {
                return Err(Halt::GivenUp);
            }
        }
        Ok(())
    }

    /// Puts the rows of each share in the order of their keys, whatever their buckets.
    fn merge(&mut self) {
        let (access, mut rest) = (&self.read.scan.access, &mut self.found.rows[..]);
        for share in &self.found.shares {
            let rows = rest.split_off_mut(..share.rows).unwrap_or_default();
            if share.lookups > 1 {
                rows.sort_by(|left, right| left.0.columns().cmp(right.0.columns()));
                if access.ordered && access.reverse {
                    rows.reverse();
                }
            }
        }
    }

    /// Makes rows of the index entries that were found, or else notes their rows' keys. Returns whether it has noted any.
    fn read_entries(&mut self) -> Flow<bool> {
        let (scan, mut scratch) = (&self.read.scan, Vec::new());
        for (key, entry) in governor::paced(&mut self.found.rows) {
            if self.read.is_index_only {
                *entry = scan.layout.row_from_entry(scan.access.index, key, entry, &mut scratch)?;
            } else {
                self.points.push(Layout::decode_entry(entry)?);
            }
        }
        Ok(!self.points.is_empty())
    }
}
