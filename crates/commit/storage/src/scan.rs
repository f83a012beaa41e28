//! A scan that can stop after any row and go on in a later turn.

use crate::empty_ranges::{EmptyRangeCache, passes};
use crate::engine::{Delay, Effort, Error, Result, Snapshot, Walk};
use crate::index::Excerpt;
use crate::store::{PageLimit, View};
use bytes::{Bytes, BytesMut};
use protocol::message::probe::Contents;
use protocol::message::read::{Page, Scan};
use protocol::reduce::{Fate, Reducer};
use protocol::{Epoch, Key, KeyRange, KeySet, Time, limits};
use smallvec::SmallVec;
use std::ops::ControlFlow;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A row that is filtered out is neither copied nor sent, so this many count as one.
const FAILURES_PER_ROW: usize = 8;
/// The same for a reduction's condition, which takes longer to test.
const REJECTIONS_PER_ROW: usize = 2;

const ROWS_PER_BUFFER: usize = 16;

/// What becomes of the rows.
pub enum Sink {
    Rows(Vec<(Key, Bytes)>),
    /// For a scan that has a reduction.
    Reduced(Box<Reducer>),
    Checksum(Contents),
}

pub struct Cursor {
    /// Its range and its limits are what is left of them.
    scan: Scan,
    pub sink: Sink,
    /// Room for the next few rows, which then share one allocation.
    buffer: BytesMut,
    /// It has wanted more than its first slice.
    pub is_long: bool,
    /// How many more pages may go into the same answer, and until when.
    pub further_pages: (usize, Time),
    pub seen_rows: usize,
    pub seen_bytes: usize,
    /// Unlike `seen_rows`, this counts each row in full.
    pub examined: usize,
    failures: usize,
    /// Rows that passed the filters, and failed the reduction's condition.
    rejections: usize,
    /// How many rows had failed when the first of this slice passed.
    failures_before_pass: Option<usize>,
}

impl Sink {
    /// Where the rows of a reader's scan go.
    pub fn of(scan: &Scan) -> Sink {
        if scan.reduction.is_some() { Sink::Reduced(Box::default()) } else { Sink::Rows(Vec::new()) }
    }
}

impl Cursor {
    pub fn new(scan: Scan, sink: Sink) -> Cursor {
        Cursor {
            scan: Scan { limit: scan.limit.max(1), ..scan },
            sink,
            buffer: BytesMut::new(),
            is_long: false,
            further_pages: (0, Time::ZERO),
            seen_rows: 0,
            seen_bytes: 0,
            examined: 0,
            failures: 0,
            rejections: 0,
            failures_before_pass: None,
        }
    }

    pub fn is_bulk(&self) -> bool {
        self.scan.bulk || matches!(self.sink, Sink::Checksum(_))
    }

    /// Begins another page of the same answer, if it may.
    pub fn turn_page(&mut self, now: Time) -> bool {
        let (pages, until) = self.further_pages;
        let goes_on = pages > 0 && now < until && !self.scan.range.is_empty();
        if goes_on {
            (self.further_pages.0, self.seen_rows, self.seen_bytes) = (pages - 1, 0, 0);
        }
        goes_on
    }

    pub fn rest(&self) -> Option<KeyRange> {
        Some(self.scan.range.clone()).filter(|rest| !rest.is_empty())
    }

    /// The keys that come next, as far as they are held. `None` if there is no more to do here.
    pub fn next_keys(&self, held: &KeySet) -> Option<KeyRange> {
        let rest = &self.scan.range;
        let run = if self.scan.reverse { held.leading_to(&rest.end) } else { held.around(&rest.start) };
        run.filter(|_| self.scan.limit > 0)?.intersection(rest)
    }

    /// What it needs to go on without the index. The `view` must hold the keys that come next.
    pub fn excerpt<S: Snapshot>(&self, view: &View<S>, most: PageLimit) -> Excerpt<S> {
        let keys = self.next_keys(view.held).expect("its next keys are held");
        view.rows.excerpt(&keys, self.scan.reverse, most.rows.saturating_sub(self.seen_rows), most.bytes)
    }

    /// Whether it is of the kind that [`EmptyRangeCache`] can help.
    fn can_jump(&self) -> bool {
        !self.scan.reverse && !self.scan.filters.is_empty()
    }

    pub fn jump(&mut self, empty_ranges: &EmptyRangeCache, snapshot: Epoch) {
        if let Some(end) = self
            .can_jump()
            .then(|| empty_ranges.jump(&self.scan.range.start, &self.scan.filters, snapshot))
            .flatten()
        {
            self.scan.range.start = end.clone();
        }
    }

    /// Goes through `keys` until it has seen the `most` rows or bytes since it began.
    /// If it stops sooner because it needs more `effort`, it returns why.
    pub fn advance(
        &mut self,
        rows: &impl Snapshot,
        keys: &KeyRange,
        most: PageLimit,
        effort: Effort,
        empty_ranges: Option<&EmptyRangeCache>,
    ) -> Result<Option<Delay>> {
        let bulk = self.is_bulk() || self.is_long;
        let checks_files = matches!(self.sink, Sink::Checksum(_));
        let walk = Walk { reverse: self.scan.reverse, bulk, keys_only: false, checks_files, effort };
        let (mut last, examined_before, failures_before) =
            (SmallVec::<[u8; 64]>::new(), self.examined, self.failures);
        let mut is_full = false;
        self.failures_before_pass = None;
        let outcome = rows.scan(keys, walk, |key, row| {
            self.see(key, row);
            last.clear();
            last.extend_from_slice(key);
            is_full = self.scan.limit == 0 || self.seen_rows >= most.rows || self.seen_bytes >= most.bytes;
            if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        let delay = match outcome {
            Err(Error::Slow(delay)) if self.examined == examined_before => return Ok(Some(delay)),
            Err(Error::Slow(delay)) => Some(delay),
            outcome => outcome.map(|()| None)?,
        };
        let last = (is_full || delay.is_some()).then(|| Key::from(&last[..]));
        if let Some(empty_ranges) = empty_ranges.filter(|_| self.can_jump()) {
            let failures = self.failures_before_pass.unwrap_or(self.failures) - failures_before;
            empty_ranges.sight(keys, &self.scan.filters, failures);
        }
        if self.scan.reverse {
            self.scan.range.end = last.unwrap_or_else(|| keys.start.clone());
        } else {
            self.scan.range.start = last.map_or_else(|| keys.end.clone(), |last| last.successor());
        }
        Ok(delay)
    }

    /// As [`Self::advance`]. Among very many deleted rows it ends early, if only with no row, so that its reader
    /// hears of its progress.
    pub fn advance_through<S: Snapshot>(
        &mut self,
        rows: &Excerpt<S>,
        most: PageLimit,
        effort: Effort,
    ) -> Result<Option<Delay>> {
        if effort != Effort::Any {
            return self.advance(rows, &rows.keys, most, effort, None);
        }
        let delay = self.advance(rows, &rows.keys, most, Effort::Disk, None)?;
        let Some(rest) = delay.and_then(|_| self.scan.range.intersection(&rows.keys)) else {
            return Ok(None);
        };
        let part = rows.first_part(&rest, self.scan.reverse);
        self.advance(rows, &part, most, Effort::Any, None)?;
        if part != rest && self.scan.range.intersection(&part).is_none() {
            // The deleted rows were at least a page's work.
            self.examined += most.rows;
        }
        Ok(None)
    }

    fn see(&mut self, key: &[u8], row: &[u8]) {
        self.examined += 1;
        if !passes(&self.scan.filters, row) {
            self.failures += 1;
            self.seen_rows += usize::from(self.failures.is_multiple_of(FAILURES_PER_ROW));
            self.seen_bytes += row.len() / FAILURES_PER_ROW;
            return;
        }
        self.failures_before_pass.get_or_insert(self.failures);
        match &mut self.sink {
            Sink::Rows(rows) => {
                if self.buffer.capacity() < row.len() {
                    let expected_rows = (self.scan.limit as usize).min(ROWS_PER_BUFFER);
                    rows.reserve(expected_rows);
                    self.buffer = BytesMut::with_capacity(
                        row.len().max(limits::IDLE_BUFFER_BYTES.min(expected_rows * row.len())),
                    );
                }
                self.buffer.extend_from_slice(row);
                rows.push((key.into(), self.buffer.split().freeze()));
                self.count_added(key.len() + row.len());
            }
            Sink::Reduced(reducer) => {
                let reduction = self.scan.reduction.as_ref().expect("the sink was chosen for it");
                let before = reducer.rows().len();
                match reducer.add(reduction, key, row) {
                    Fate::Added => {
                        let added = reducer.rows().get(before).map_or(0, |(key, row)| key.len() + row.len());
                        self.count_added(added);
                    }
                    fate => {
                        self.rejections += usize::from(fate == Fate::Rejected);
                        let counts =
                            fate == Fate::Absorbed || self.rejections.is_multiple_of(REJECTIONS_PER_ROW);
                        self.seen_rows += usize::from(counts);
                        self.seen_bytes += row.len() / FAILURES_PER_ROW;
                        return;
                    }
                }
            }
            Sink::Checksum(contents) => {
                contents.add(Contents { rows: 1, checksum: xxh3_64_with_seed(row, xxh3_64(key)) });
                self.seen_rows += 1;
                self.seen_bytes += (key.len() + row.len()).div_ceil(FAILURES_PER_ROW);
                return;
            }
        }
        self.seen_rows += 1;
        self.seen_bytes += key.len() + row.len();
    }

    fn count_added(&mut self, bytes: usize) {
        self.scan.enough_bytes = (self.scan.enough_bytes as usize).saturating_sub(bytes) as u32;
        self.scan.limit = if self.scan.enough_bytes == 0 { 0 } else { self.scan.limit - 1 };
    }
}

/// The keys that a page covers, given those that a forward scan asked for.
pub fn covered(asked: KeyRange, page: &Page) -> KeyRange {
    let end = page.rest.as_ref().map_or(&asked.end, |rest| (&rest.start).min(&asked.end)).clone();
    KeyRange { start: asked.start, end }
}
