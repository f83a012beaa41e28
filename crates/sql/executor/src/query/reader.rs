//! Reads some keys and ranges of one index, a wave of lookups at a time.
//!
//! Invariant: in order, a row is handed out only when no unfinished range could still give one
//! before it. Keys are compared without their bucket, which merges the buckets.

mod gentle;

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use catalog::corrupt;
use context::failure::Outcome;
use futures_util::future::try_join;
use planner::plan::Layout;
use protocol::message::read::Scan;
use protocol::reduce::{Goal, Group, Reduction};
use protocol::row::{Columns, Filter};
use protocol::term::Term;
use protocol::{Key, KeyRange, timing};
use smallvec::SmallVec;
use transaction::{LockMode, Past, Reading, Transaction};
use types::Value;

use self::gentle::GENTLE_WAVE_ROWS;
use super::first_rows::FirstRows;
use super::overlap::{self, Overlap};
use super::skip::EntryFilter;
use crate::locking::first_run::FirstSnapshot;

/// The most rows that one wave asks for, over all its ranges.
const WAVE_ROWS: usize = 65_536;
const FIRST_WAVE_ROWS: usize = 8192;
/// About what the rows of one wave take. They arrive between the statement's turns, where nothing can refuse them.
pub(super) const WAVE_BYTES: usize = 8 << 20;
/// No more rows than this are fetched by key before their width is known. A scan's first wave has as many buckets.
pub const FIRST_PIECE_KEYS: usize = 256;
/// However many ranges share a wave, a page may take this much. A join would pay a round trip for each that is cut.
pub const LEAST_PAGE_BYTES: usize = 16 << 10;
const GENTLE_BATCH_RANGES: usize = 8;
const PAGE_ROWS: usize = 4096;
/// A statement that will lock no more rows than this requests their locks while it reads them.
pub const MOST_REQUESTED_AHEAD: usize = 16;
/// A scan of this many ranges is as a rule of every bucket.
pub const WIDE_RANGES: usize = 64;
/// With this many, it is as a rule of a [striped](protocol::Spread) index.
const STRIPES: usize = 8;
/// A wave after the first that asks for this many rows yields to short reads at storage.
const BULK_WAVE_ROWS: usize = 16_384;

/// How a reader stops short while its path is [on trial](super::contest).
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stepping {
    No,
    /// [`Reader::advance`] returns after each wave, even with no row ready.
    ByWaves,
    /// [`fetch`] leaves what it has read as it is, and follows no entry.
    ByEntries,
}

pub struct Reader {
    pub(super) stepping: Stepping,
    /// Present while it wants only the next few rows in order, of every bucket.
    pub(super) first_rows: Option<Box<FirstRows>>,
    /// Its filters, while it steps without them.
    pub(super) held_filters: Vec<Filter>,
    pub points: SmallVec<[Key; 1]>,
    /// What is still to be scanned.
    pub ranges: Vec<KeyRange>,
    /// Of the rows. The transaction does not depend on a row that fails one.
    pub filters: Vec<Filter>,
    pub(super) entry_filter: Option<Box<EntryFilter>>,
    /// Present in a search for overlapping ranges, which has no order.
    pub(super) overlap: Option<Box<Overlap>>,
    pub reduction: Option<Arc<Reduction>>,
    /// What storage has folded rows into, if the reduction asks for that.
    pub groups: Vec<Group>,
    /// `Some(true)` for descending order.
    pub order: Option<bool>,
    /// What it reads are index entries, which lead to the rows.
    pub indirect: bool,
    /// The table and the place of that index, if its entries can stand in for the rows.
    pub covering: Option<(Rc<Layout>, usize)>,
    /// Of the rows, for as long as its statement has not waited.
    pub reading: Reading,
    /// Present if the statement may wait for a lock, and go on, before this has read all.
    pub first_snapshot: Option<FirstSnapshot>,
    /// If present, the transaction's later writes are not seen.
    pub past: Option<Past>,
    /// How the statement is going to lock the rows, if it is worth asking for that early.
    pub locks: Option<LockMode>,
    /// Whether it may fetch many rows by key a piece at a time, as they are wanted.
    pub may_put_off: bool,
    /// How many rows to fetch by key next.
    pub piece: usize,
    /// The keys of rows that come after those that are waiting, and before any that further lookups find.
    put_off: VecDeque<Key>,
    /// How many rows to ask each range for next.
    page: usize,
    /// See [`BulkSizes::batch_rows`](context::client::BulkSizes::batch_rows).
    pub(super) largest_page: usize,
    /// How many rows fit in a wave, if they are as wide as the latest were.
    wave_rows: usize,
    /// How many index entries to follow to their rows next, when they are wanted in order.
    follow: usize,
    /// In order, a range sits a wave out if this many rows are waiting that come before all of its own.
    lookahead: usize,
    /// Rows that have been read, but may have to wait for earlier ones.
    waiting: Vec<(Key, Bytes)>,
    ready: VecDeque<(Key, Bytes)>,
    waves: usize,
    /// It is known to be a part of long work, however small its waves.
    is_bulk: bool,
    /// Its waves are small, even if there is no traffic.
    is_gentle: bool,
    /// How many ranges a wave beside traffic may have, although that is more than a quick one would.
    gentle_ranges: usize,
}

impl Reader {
    pub fn new(reading: Reading) -> Reader {
        let (points, ranges, filters, waiting, ready) = Default::default();
        Reader {
            stepping: Stepping::No,
            first_rows: None,
            held_filters: Vec::new(),
            points,
            ranges,
            filters,
            entry_filter: None,
            overlap: None,
            order: None,
            indirect: false,
            covering: None,
            reduction: None,
            groups: Vec::new(),
            reading,
            first_snapshot: None,
            past: None,
            locks: None,
            may_put_off: false,
            piece: FIRST_PIECE_KEYS,
            put_off: VecDeque::new(),
            page: 1,
            largest_page: usize::MAX,
            wave_rows: WAVE_ROWS,
            follow: 1,
            lookahead: usize::MAX,
            waiting,
            ready,
            waves: 0,
            is_bulk: false,
            is_gentle: false,
            gentle_ranges: 0,
        }
    }

    pub fn lookups(&self) -> usize {
        self.points.len() + self.ranges.len()
    }

    pub fn has_put_off(&self) -> bool {
        !self.put_off.is_empty()
    }

    #[inline]
    pub(super) fn reading(&self) -> Reading {
        let first_run = self.first_snapshot.as_ref().and_then(|first| first.get());
        first_run.map_or(self.reading, |run| Reading::Earlier(run.snapshot))
    }

    /// Its points and ranges, in order.
    pub fn keys_to_read(&self) -> Vec<KeyRange> {
        let points = self.points.iter().cloned().map(KeyRange::only);
        let mut keys = Vec::from_iter(points.chain(self.ranges.iter().cloned()));
        keys.sort_unstable();
        keys
    }

    pub fn make_ready(&mut self, key: Key, row: Bytes) {
        self.ready.push_back((key, row));
    }

    /// Sizes the first wave, for one of `sharing` readers of which at most `wanted` rows are needed.
    pub fn expect(&mut self, wanted: usize, sharing: usize, transaction: &Transaction) {
        let share = FIRST_WAVE_ROWS / sharing / self.ranges.len().max(1);
        self.page = share.clamp(32, PAGE_ROWS).min(wanted).max(1);
        (self.follow, self.lookahead) = (self.page, wanted);
        let is_striped = self.indirect && self.ranges.len() >= STRIPES;
        if self.order.is_some() && (self.ranges.len() >= WIDE_RANGES || is_striped) {
            // The first rows in order are spread over the buckets by their hash, so none is likely to have many.
            // A margin makes a second wave rare, which is worth its rows only if a wave is a round trip.
            let is_cached = transaction.is_cached(&self.ranges[0].start);
            let margin = if is_cached {
                1
            } else if self.ranges.len() < WIDE_RANGES {
                3
            } else {
                6
            };
            self.first_rows = FirstRows::of(self, wanted).filter(|_| !is_cached && sharing == 1);
            self.page = self.page.min((wanted / self.ranges.len()).saturating_mul(2).saturating_add(margin));
        }
        if self.entry_filter.is_some() {
            // A scan skips only between its pages, and a merge not at all.
            (self.page, self.first_rows) = (self.page.clamp(4, 64), None);
        }
        if self.overlap.is_some() {
            self.page = overlap::FIRST_PAGE;
        }
    }

    fn scans_backwards(&self) -> bool {
        self.order == Some(true) || self.overlap.is_some()
    }

    #[inline]
    pub fn take_ready(&mut self) -> Option<Bytes> {
        self.ready.pop_front().map(|row| row.1)
    }

    pub(super) fn take_ready_with_key(&mut self) -> Option<(Key, Bytes)> {
        self.ready.pop_front()
    }

    pub(super) fn rows_ready(&self) -> usize {
        self.ready.len()
    }

    pub(super) fn waiting(&self) -> &[(Key, Bytes)] {
        &self.waiting
    }

    /// Adds rows that come after all those that are waiting, in order.
    pub(super) fn add_waiting(&mut self, rows: impl IntoIterator<Item = (Key, Bytes)>) {
        self.waiting.extend(rows);
    }

    pub(super) fn is_empty_handed(&self) -> bool {
        self.waiting.is_empty() && self.ready.is_empty() && !self.has_put_off()
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.lookups() == 0 && self.is_empty_handed()
    }

    /// Sizes the next wave for about so many `rows` in all. Returns how many each range is asked for.
    pub(super) fn ask_for(&mut self, rows: usize) -> usize {
        let share = rows.div_ceil(self.ranges.len().max(1));
        // Ranges are uneven, and one that is cut short costs another wave.
        (self.page, self.lookahead) = (share.max(rows.min(8)).min(PAGE_ROWS), usize::MAX);
        self.page.min(GENTLE_WAVE_ROWS)
    }

    /// It will first hand out the rows that were `taken` meanwhile.
    pub(super) fn stop_stepping(&mut self, taken: Vec<(Key, Bytes)>) {
        self.stepping = Stepping::No;
        self.filters.append(&mut self.held_filters);
        taken.into_iter().rev().for_each(|row| self.ready.push_front(row));
    }

    /// Exhausts a reader that has [stepped](Stepping::ByEntries) through its ranges. Returns the keys of all its rows.
    pub(super) fn take_row_keys(&mut self) -> Outcome<Vec<Key>> {
        let mut keys = Vec::from_iter(self.points.drain(..));
        keys.extend(self.put_off.drain(..));
        for (key, stored) in self.waiting.drain(..) {
            keys.push(if self.indirect { Layout::decode_entry(&stored)? } else { key });
        }
        assert!(self.is_exhausted(), "{} ranges and {} rows are left", self.ranges.len(), self.ready.len());
        Ok(keys)
    }

    /// Has a reader that is exhausted give the rows at these keys.
    pub(super) fn read_only(&mut self, keys: Vec<Key>) {
        (self.points, self.indirect, self.covering, self.waves) = (keys.into(), false, None, 0);
    }

    /// Has a reader that is exhausted give the rows at these keys, in this order.
    pub(super) fn fetch_later(&mut self, keys: impl Iterator<Item = Key>) {
        self.put_off.extend(keys);
        self.piece = self.piece.min(MOST_REQUESTED_AHEAD);
    }

    /// Makes more rows or groups ready, if there are any.
    pub async fn advance(&mut self, transaction: &Transaction) -> Outcome<bool> {
        loop {
            self.release();
            if !self.ready.is_empty() {
                if self.indirect && self.order.is_some() {
                    let reading = self.reading();
                    let entries = self.ready.iter_mut().collect();
                    match &self.covering {
                        Some((layout, index)) => stand_in(layout, *index, entries)?,
                        None => {
                            let Reader { past, locks, filters, .. } = self;
                            Box::pin(follow(transaction, past.as_ref(), reading, *locks, filters, entries))
                                .await?
                        }
                    }
                    self.note_width(self.ready.len(), self.ready.iter().map(size).sum());
                    self.piece = self.wave_rows;
                }
                return Ok(true);
            }
            if !self.groups.is_empty() {
                return Ok(true);
            }
            if self.has_put_off() {
                Box::pin(fetch_put_off(transaction, std::slice::from_mut(self))).await?;
                continue;
            }
            if self.lookups() == 0 {
                return Ok(false);
            }
            match self.first_rows.take() {
                Some(first_rows) => Box::pin(self.fetch_first_rows(first_rows, transaction)).await?,
                None => fetch(transaction, std::slice::from_mut(self)).await?,
            }
            if self.stepping == Stepping::ByWaves {
                return Ok(true);
            }
        }
    }

    /// An entry does not have the table's columns. All of it matters, since it says which row is meant.
    pub(super) fn reading_of_index(&self) -> Reading {
        if self.indirect { super::inverted::in_full(self.reading()) } else { self.reading() }
    }

    fn release(&mut self) {
        let Some(reverse) = self.order else {
            if self.ready.is_empty() {
                self.ready = std::mem::take(&mut self.waiting).into();
            }
            return;
        };
        let frontier =
            self.ranges.iter().map(|range| edge(range, reverse)).min_by(|a, b| directed(a, b, reverse));
        let is_settled =
            |(key, _): &(Key, Bytes)| frontier.is_none_or(|edge| (key.columns() < edge) != reverse);
        let mut settled = self.waiting.partition_point(is_settled);
        if self.indirect && self.covering.is_none() {
            // Each costs a lookup, so take only as many as seem to be wanted.
            settled = settled.min(self.follow).min(self.piece);
            if settled > 0 {
                self.follow = (self.follow * 2).min(PAGE_ROWS);
            }
        }
        if settled == self.waiting.len() {
            self.ready = std::mem::take(&mut self.waiting).into();
        } else {
            self.ready.extend(self.waiting.drain(..settled));
        }
    }

    /// Sizes the next waves by the latest `rows`. If there were none, one long row must not keep them small for good.
    fn note_width(&mut self, rows: usize, bytes: usize) {
        let fitting = (WAVE_BYTES * rows).checked_div(bytes).unwrap_or(self.wave_rows * 4);
        self.wave_rows = fitting.clamp(1, WAVE_ROWS);
    }

    /// The scans of the next wave. A range that is far ahead of the others sits it out.
    fn take_scans(&mut self, enough_bytes: usize) -> impl Iterator<Item = Scan> {
        let reverse = self.scans_backwards();
        let horizon = self.waiting.get(self.lookahead.min(self.wave_rows / 4)).map(|row| row.0.columns());
        // In order, the rows that wait may be far wider than those that are due. The pages' bytes bound such a wave.
        let most_rows = if self.order.is_some() { WAVE_ROWS } else { self.wave_rows };
        let limit = self.page.min(most_rows / self.ranges.len().max(1)).clamp(1, self.largest_page) as u32;
        let filters = if self.indirect { &[][..] } else { &self.filters };
        // Whoever keeps coming back for full pages of many ranges is in no hurry over one of them.
        let bulk = self.is_bulk || self.waves > 0 && self.ranges.len() * self.page >= BULK_WAVE_ROWS;
        // In order, every range has to go on, or nothing could be handed out.
        let is_gentle = bulk && self.order.is_none() && (self.is_gentle || governor::is_beside_traffic());
        let limit = if is_gentle { limit.min(GENTLE_WAVE_ROWS as u32) } else { limit };
        // A build's wave is one commit, which must stay small to get past the table's writers.
        let gentle_rows =
            GENTLE_WAVE_ROWS.max(if self.is_gentle { 0 } else { self.gentle_ranges * limit as usize });
        let rows = if is_gentle { self.wave_rows.min(gentle_rows) } else { self.wave_rows };
        let mut places = 0..if self.order.is_none() { rows / limit as usize } else { usize::MAX };
        let is_due = move |range: &mut KeyRange| {
            horizon.is_none_or(|far| directed(edge(range, reverse), far, reverse).is_le())
                && places.next().is_some()
        };
        // A reduced page counts as read whole. If filters leave few rows, it is better to have them and depend on no others.
        let reduction = self.reduction.as_ref().filter(|_| self.waves > 0 || filters.is_empty());
        self.ranges.extract_if(.., is_due).map(move |range| Scan {
            range,
            reverse,
            limit,
            enough_bytes: enough_bytes as u32,
            filters: filters.to_vec(),
            reduction: reduction.cloned(),
            bulk,
        })
    }

    /// All lookups of a wave queue together, and each has the time limit of a read. So a long scan's waves grow only
    /// while they are quick, and shrink when they are slow. `took` is zero for a wave of few ranges.
    /// `is_short` if every page has ended with its range or with its bytes.
    fn after_wave(&mut self, sources: usize, took: Duration, is_short: bool) {
        self.waves += 1;
        self.lookahead = self.lookahead.saturating_mul(2);
        if took > timing::FAILURE_TIMEOUT {
            let asked = self.page.min(WAVE_ROWS / sources.max(1));
            self.page = if took > timing::STEP_TIMEOUT / 2 { asked / 2 } else { asked }.max(1);
            self.is_bulk = true;
        } else if !self.ranges.is_empty() {
            let growth = if took > timing::STALL { 2 } else { 4 };
            self.page = (self.page * growth).min(PAGE_ROWS);
        }
        // SQL promises no order, but people like a small table to come in the order of its key.
        let is_small = self.waves == 1 && is_short;
        if (self.order.is_some() || is_small) && (sources > 1 || self.waves > 1) {
            let reverse = self.order == Some(true);
            self.waiting.sort_by(|left, right| directed(left.0.columns(), right.0.columns(), reverse));
        }
    }
}

fn size((key, row): &(Key, Bytes)) -> usize {
    key.len() + row.len()
}

fn edge(range: &KeyRange, reverse: bool) -> &[u8] {
    if reverse { range.end.columns() } else { range.start.columns() }
}

fn directed(left: &[u8], right: &[u8], reverse: bool) -> Ordering {
    if reverse { right.cmp(left) } else { left.cmp(right) }
}

/// One wave for all of these readers, which must be of one index.
pub async fn fetch(transaction: &Transaction, readers: &mut [Reader]) -> Outcome<()> {
    let is_too_many = |readers: &[Reader], keys: fn(&Reader) -> usize| {
        readers.iter().map(keys).sum::<usize>() > FIRST_PIECE_KEYS && readers.iter().all(|it| it.may_put_off)
    };
    if is_too_many(readers, |reader| reader.points.len())
        && readers
            .iter()
            .all(|reader| !reader.indirect && (reader.ranges.is_empty() || reader.order.is_none()))
    {
        for Reader { points, put_off, order, .. } in &mut *readers {
            points.sort_by(|left, right| directed(left.columns(), right.columns(), *order == Some(true)));
            put_off.extend(points.drain(..));
        }
        return Box::pin(fetch_put_off(transaction, readers)).await;
    }
    let (mut keys, mut scans) = (SmallVec::<[Key; 1]>::new(), SmallVec::<[Scan; 1]>::new());
    let mut shares = SmallVec::<[(usize, usize); 1]>::new();
    // A page overshoots by up to a row, and the first wave knows nothing of their width.
    let bytes = if readers[0].waves == 0 { WAVE_BYTES / 2 } else { WAVE_BYTES };
    let ranges: usize = readers.iter().map(|reader| reader.ranges.len()).sum();
    let enough_bytes = (bytes / ranges.max(1)).max(LEAST_PAGE_BYTES);
    for reader in &mut *readers {
        let before = scans.len();
        scans.extend(reader.take_scans(enough_bytes));
        shares.push((reader.points.len(), scans.len() - before));
        keys.append(&mut reader.points);
    }
    let (reading, is_followed) =
        (readers[0].reading_of_index(), readers[0].indirect && readers[0].order.is_none());
    let (is_wide, is_bulk) = (scans.len() >= WIDE_RANGES, scans.first().is_some_and(|scan| scan.bulk));
    let began = ((is_wide || is_bulk) && readers.len() == 1).then(|| transaction.now());
    let past = readers[0].past.clone();
    let get = || transaction.get_as_of(past.as_ref(), &keys, &[], reading);
    let scan = || transaction.scan_as_of(past.as_ref(), &scans, reading);
    let (rows, pages) = match (keys.len(), scans.len()) {
        (_, 0) => (get().await?, Vec::new()),
        (0, _) => (Vec::new(), scan().await?),
        _ => Box::pin(try_join(get(), scan())).await?,
    };
    let took = began.map_or(Duration::ZERO, |began| transaction.now() - began);
    if began.is_some() {
        readers[0].gentle_ranges = gentle::next_ranges(&pages, took);
    }
    // Pages from the gateway's cache come without a wait, and may have passed over many rows.
    context::pace(
        PAGE_ROWS * usize::from(pages.iter().any(|page| page.rest.is_some() && page.rows.is_empty())),
    );
    let (mut rows, mut pages) = (keys.into_iter().zip(rows), pages.into_iter());
    for (reader, (points, scans)) in readers.iter_mut().zip(shares) {
        reader.waiting.extend(rows.by_ref().take(points).filter_map(|(key, row)| Some((key, row?))));
        let mut is_short = reader.ranges.is_empty();
        for mut page in pages.by_ref().take(scans) {
            is_short &= page.rest.is_none() || page.rows.iter().map(size).sum::<usize>() >= enough_bytes;
            if let Some(filter) = &reader.entry_filter {
                filter.apply(&mut page, reader.scans_backwards())?;
            }
            if let Some(overlap) = &reader.overlap {
                overlap.apply(&mut page)?;
            }
            if reader.waiting.is_empty() {
                reader.waiting = page.rows;
            } else {
                reader.waiting.append(&mut page.rows);
            }
            reader.groups.append(&mut page.groups);
            reader.ranges.extend(page.rest);
        }
        reader.after_wave(points + scans, if is_wide { took } else { Duration::ZERO }, is_short);
    }
    if readers[0].stepping == Stepping::ByEntries {
        return Ok(());
    }
    if is_followed && readers[0].covering.is_none() && is_too_many(readers, |reader| reader.waiting.len()) {
        for Reader { waiting, put_off, .. } in &mut *readers {
            for (_, entry) in waiting.drain(..) {
                put_off.push_back(Layout::decode_entry(&entry)?);
            }
        }
        Box::pin(fetch_put_off(transaction, readers)).await?;
    } else if is_followed {
        let (reading, locks) = (readers[0].reading(), readers[0].locks);
        let filters = shared_filters(readers);
        let covering = readers[0].covering.clone();
        let entries = readers.iter_mut().flat_map(|reader| &mut reader.waiting).collect();
        match covering {
            Some((layout, index)) => stand_in(&layout, index, entries)?,
            None => Box::pin(follow(transaction, past.as_ref(), reading, locks, &filters, entries)).await?,
        }
    }
    // Entries that have yet to be followed tell nothing about their rows.
    for reader in
        readers.iter_mut().filter(|reader| reader.lookups() > 0 && (is_followed || !reader.indirect))
    {
        reader.note_width(reader.waiting.len() + reader.groups.len(), reader.waiting.iter().map(size).sum());
    }
    Ok(())
}

/// The readers of a join may each compare with another value.
fn shared_filters(readers: &[Reader]) -> Vec<Filter> {
    let is_shared = |filter: &&Filter| readers.iter().all(|reader| reader.filters.contains(filter));
    readers[0].filters.iter().filter(is_shared).cloned().collect()
}

/// Fetches about a wave of the rows that these readers have put off, from the first on. Each piece sizes the next.
pub async fn fetch_put_off(transaction: &Transaction, readers: &mut [Reader]) -> Outcome<()> {
    let (reading, mut piece) = (readers[0].reading(), readers[0].piece);
    let (past, filters, mut taken_bytes) = (readers[0].past.clone(), shared_filters(readers), 0);
    while taken_bytes < WAVE_BYTES / 2 && readers.iter().any(Reader::has_put_off) {
        let keys = Vec::from_iter(readers.iter().flat_map(|reader| &reader.put_off).take(piece).cloned());
        let mut rows = transaction.get_as_of(past.as_ref(), &keys, &filters, reading).await?.into_iter();
        let (mut found, mut bytes) = (0, 0);
        for Reader { put_off, waiting, indirect, .. } in &mut *readers {
            for (key, row) in put_off.drain(..put_off.len().min(rows.len())).zip(&mut rows) {
                match row {
                    Some(row) => {
                        (found, bytes) = (found + 1, bytes + key.len() + row.len());
                        waiting.push((key, row));
                    }
                    None if *indirect => return Err(corrupt("an index entry leads to no row").into()),
                    None => {}
                }
            }
        }
        assert_eq!(rows.len(), 0, "each row goes to the reader that asked for it");
        piece = (WAVE_BYTES * found).checked_div(bytes).unwrap_or(piece * 4).clamp(1, WAVE_ROWS);
        taken_bytes += bytes;
    }
    readers.iter_mut().for_each(|reader| reader.piece = piece);
    Ok(())
}

/// Asks for the locks on a few rows that are about to be read, which saves a round trip.
pub fn request_locks_beside_read(transaction: &Transaction, keys: &[Key], locks: Option<LockMode>) {
    if let Some(mode) = locks.filter(|_| keys.len() <= MOST_REQUESTED_AHEAD) {
        transaction.request_locks_ahead(keys, mode);
    }
}

/// Replaces index entries with as much of their rows as they themselves tell.
fn stand_in(layout: &Layout, index: usize, entries: Vec<&mut (Key, Bytes)>) -> Outcome<()> {
    let mut scratch = Vec::new();
    for (key, entry) in entries {
        context::pace(1);
        *entry = layout.row_from_entry(index, key, entry, &mut scratch)?;
    }
    Ok(())
}

/// Replaces index entries with their rows, keys included.
async fn follow(
    transaction: &Transaction,
    past: Option<&Past>,
    reading: Reading,
    locks: Option<LockMode>,
    filters: &[Filter],
    entries: Vec<&mut (Key, Bytes)>,
) -> Outcome<()> {
    let keys = entries.iter().map(|entry| Layout::decode_entry(&entry.1)).collect::<Result<Vec<_>, _>>()?;
    request_locks_beside_read(transaction, &keys, locks);
    let rows = transaction.get_as_of(past, &keys, filters, reading).await?;
    for (entry, (key, row)) in entries.into_iter().zip(keys.into_iter().zip(rows)) {
        *entry = (key, row.ok_or_else(|| corrupt("an index entry leads to no row"))?);
    }
    Ok(())
}

/// Every row of a table, in batches, for work that is no query. Batches may be read in different
/// transactions.
pub struct TableReader {
    reader: Reader,
    batches: Batches,
}

/// How many rows a [`TableReader`] takes at once.
#[derive(Clone, Copy, PartialEq)]
pub enum Batches {
    /// For the sake of other sessions. Each loss to a writer halves the buckets that the batch covers.
    Gentle {
        losses: u32,
    },
    /// About so many rows, from all of its buckets.
    Small {
        rows: usize,
    },
    Usual,
    /// For an index's entries, which cost storage less the more of them come in one sorted batch.
    Large,
}

impl TableReader {
    pub fn new(layout: &Layout, reading: Reading) -> TableReader {
        TableReader::of_storage(layout.indexes[0].storage, reading)
    }

    pub fn of_storage(storage: protocol::TableId, reading: Reading) -> TableReader {
        let mut reader = Reader::new(reading);
        reader.ranges =
            (0..=u8::MAX).map(|bucket| KeyRange::with_prefix(Key::new(bucket, storage, &[]))).collect();
        TableReader { reader, batches: Batches::Usual }
    }

    /// Lets the cells of all other columns come back as anything.
    pub fn wanting(mut self, columns: Columns) -> TableReader {
        self.reader.reduction = Some(Reduction::new(Term::And(Vec::new()), columns, Goal::Rows));
        self
    }

    /// Where it has got to, to go back to if a batch's transaction fails.
    pub fn position(&mut self) -> &mut Vec<KeyRange> {
        &mut self.reader.ranges
    }

    /// Goes on from the [position](Self::position) of an earlier reader.
    pub fn resume(&mut self, position: &[KeyRange], batches: Batches) {
        (self.reader.ranges, self.reader.is_bulk, self.batches) = (position.to_vec(), true, batches);
    }

    pub async fn next_stored(&mut self, transaction: &Transaction) -> Outcome<Option<Vec<(Key, Bytes)>>> {
        if self.reader.ranges.is_empty() {
            return Ok(None);
        }
        self.reader.is_gentle = matches!(self.batches, Batches::Gentle { .. });
        self.reader.expect(usize::MAX, 1, transaction);
        let ranges = self.reader.ranges.len();
        match self.batches {
            // A small table's buckets have few rows each, and must not each take a commit.
            Batches::Gentle { losses } => {
                let most = GENTLE_BATCH_RANGES.checked_shr(losses).unwrap_or(0).max(1);
                self.reader.page = GENTLE_WAVE_ROWS / ranges.min(most);
            }
            Batches::Small { rows } => self.reader.page = (rows / ranges).clamp(1, PAGE_ROWS),
            Batches::Usual => {}
            Batches::Large => self.reader.page = (WAVE_ROWS / 2 / ranges).min(PAGE_ROWS),
        }
        fetch(transaction, std::slice::from_mut(&mut self.reader)).await?;
        self.reader.is_bulk = true;
        Ok(Some(std::mem::take(&mut self.reader.waiting)))
    }

    pub async fn next(
        &mut self,
        transaction: &Transaction,
        layout: &Layout,
    ) -> Outcome<Option<Vec<Vec<Value>>>> {
        let Some(rows) = self.next_stored(transaction).await? else { return Ok(None) };
        let decode = |(_, stored): (Key, Bytes)| {
            context::pace(1);
            layout.decode_all(&stored)
        };
        Ok(Some(rows.into_iter().map(decode).collect::<Result<_, _>>()?))
    }
}
