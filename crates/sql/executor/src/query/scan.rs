//! Turns a scan's bounds into keys and ranges, and its stored rows into slots.

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use context::failure::Outcome;
use context::{Context, pace};
use futures_util::FutureExt;
use futures_util::future::Either;
use planner::expression::{Comparison, Expr};
use planner::plan::{Access, IndexLayout, KeyBounds, KeyValues, Layout, MAX_KEY_BYTES, Pushed, Scan};
use protocol::reduce::Reduction;
use protocol::row::{Filter, Test};
use protocol::{Key, KeyRange, Spread};
use smallvec::SmallVec;
use transaction::LockMode;
use types::key::Order;
use types::{Hull, Value};

use super::reader::{MOST_REQUESTED_AHEAD, Reader, WIDE_RANGES, request_locks_beside_read};
use super::term::LONGEST_CONSTANT_BYTES;
use crate::Execution;

/// A range of a first column that holds no more integers than this is read value by value, since
/// otherwise every bucket has to be asked.
const MOST_ENUMERATED: i64 = 512;
/// Lists for further columns are left to the filter once they would multiply to more keys than this.
const MOST_PREFIXES: usize = 65_536;

/// Keys that so far have the same columns.
struct Prefixes<'a> {
    index: &'a IndexLayout,
    keys: SmallVec<[Key; 1]>,
    columns: usize,
    scratch: &'a mut Vec<u8>,
}

impl Prefixes<'_> {
    fn extend(&mut self, values: &[Value]) {
        if let ([value], 0, _) | ([value], _, 1) = (values, self.columns, self.keys.len()) {
            return self.extend_only_key(value);
        }
        let leading = std::mem::take(&mut self.keys);
        for value in values {
            self.scratch.clear();
            self.index.encode(self.columns, value, self.scratch);
            if self.columns == 0 {
                self.keys.push(extended(&self.home(), self.scratch));
            }
            self.keys.extend(leading.iter().map(|key| extended(key, self.scratch)));
        }
        self.columns += 1;
    }

    /// The key without columns, in the bucket of the first column, which has just been encoded.
    fn home(&self) -> Key {
        Key::new(self.index.spread.home(self.scratch), self.index.storage, &[])
    }

    fn extend_only_key(&mut self, value: &Value) {
        self.scratch.clear();
        self.index.encode(self.columns, value, self.scratch);
        if self.columns == 0 {
            self.keys.push(self.home());
        }
        append(&mut self.keys[0], self.scratch);
        self.columns += 1;
    }

    /// Has each key stand in every bucket in which its entries may be.
    #[inline]
    fn spread(&mut self) {
        let IndexLayout { spread, storage, .. } = *self.index;
        if self.columns == 0 {
            let homes = spread.common_home().map_or(0..=u8::MAX, |home| home..=home);
            self.keys.extend(homes.map(|bucket| Key::new(bucket, storage, &[])));
        }
        if spread != Spread::ByFirstColumn {
            for key in std::mem::take(&mut self.keys) {
                self.keys.extend(Spread::stripes(key.bucket()).map(|bucket| key.in_bucket(bucket)));
            }
        }
    }
}

/// The result is cut to one byte more than any stored key has. It then still equals none, and sorts among them as it did.
fn extended(key: &Key, column: &[u8]) -> Key {
    let mut key = key.clone();
    append(&mut key, column);
    key
}

fn append(key: &mut Key, column: &[u8]) {
    key.extend(&column[..column.len().min((MAX_KEY_BYTES + 1).saturating_sub(key.len()))]);
    governor::work_on_bytes(key.len());
}

impl Execution<'_> {
    /// The operator above may have a `reduction` that goes further than the scan's own.
    pub(crate) async fn scan(&self, scan: &Scan, reduction: Option<Arc<Reduction>>) -> Outcome<()> {
        let mut reader = self.reader(scan).await?;
        if reduction.is_some() && reader.scans_index_of(scan) {
            reader.reduction = reduction;
        }
        // Any that are left over are about an earlier run.
        self.take_join_filters(scan, None);
        while self.next_match(scan, &mut reader).await? {
            self.emit().await;
            self.take_join_filters(scan, Some(&mut reader));
        }
        Ok(())
    }

    /// Puts the next row that passes the scan's filter into the frame.
    #[inline]
    pub(super) async fn next_match(&self, scan: &Scan, reader: &mut Reader) -> Outcome<bool> {
        loop {
            while let Some(stored) = reader.take_ready() {
                pace(1);
                self.measure(scan, |measures| measures.read += 1);
                self.decode(scan, &stored)?;
                if self.passes(&scan.filter).await? {
                    self.show_first_row(&self.frame.borrow()[scan.layout.slots(scan.first)]);
                    return Ok(true);
                }
                self.measure(scan, |measures| measures.removed += 1);
            }
            if !reader.advance(self.transaction).await? {
                return Ok(false);
            }
            if let Some(statistics) = &scan.statistics {
                statistics.rows_read.update(|rows| rows + reader.rows_ready());
            }
        }
    }

    /// Shows the lookout the first row that the statement finds or makes.
    #[inline]
    pub(crate) fn show_first_row(&self, row: &[Value]) {
        if let Some(lookout) = self.lookout.filter(|_| !self.has_found_a_row.replace(true)) {
            lookout(row);
        }
    }

    #[inline]
    pub(crate) fn decode(&self, scan: &Scan, stored: &[u8]) -> types::Result<()> {
        scan.layout.decode(stored, scan.decoded.iter().copied(), &mut self.frame.borrow_mut()[scan.first..])
    }

    /// Must come before any read of a table's rows, so that the transaction notices a change of the table.
    pub fn use_definitions(&self, layout: &Layout) {
        layout.definitions.iter().for_each(|&definition| self.transaction.use_schema(definition));
    }

    /// A reader for the outer values that are now in the frame.
    pub(super) fn reader<'s>(&'s self, scan: &'s Scan) -> impl Future<Output = Outcome<Reader>> {
        match &scan.rivals {
            Some(rivals) => Either::Left(self.contest(scan, rivals).boxed_local()),
            None => Either::Right(self.reader_through(scan, &scan.access, 1)),
        }
    }

    /// The same by one of the scan's accesses, as one of `sharing` read together.
    pub(super) async fn reader_through(
        &self,
        scan: &Scan,
        access: &Access,
        sharing: usize,
    ) -> Outcome<Reader> {
        self.use_definitions(&scan.layout);
        let mut reader = Reader::new(scan.reading);
        reader.past = self.past.clone();
        reader.largest_page = self.context.services.bulk.batch_rows;
        (reader.order, reader.indirect) = (access.ordered.then_some(access.reverse), access.index != 0);
        let (whole, mut keys) = ([KeyBounds::default()], Keys::default());
        for bounds in if access.ranges.is_empty() { &whole[..] } else { &access.ranges } {
            self.add_bounds(scan, access.index, bounds, &mut keys).await?;
        }
        keys.give_to(&mut reader);
        if self.runs.present_scan.get() != Some(scan.first) {
            self.read_as_at_first(&mut reader).await?;
        }
        if !reader.ranges.is_empty() && self.rejects_every_row(scan) {
            reader.ranges.clear();
        }
        if !access.later_limits.is_empty() {
            reader.entry_filter = Some(Box::pin(self.entry_filter(scan, access)).await);
        }
        if !reader.ranges.is_empty() && access.overlapped().is_some() {
            reader.overlap = Box::pin(self.overlap(scan, access)).await?;
        }
        let may_be_long = reader.ranges.len() >= WIDE_RANGES
            || scan.layout.indexes[access.index].spread.common_home().is_some();
        if may_be_long && access.index == scan.access.index {
            Box::pin(self.narrow_by_search(scan, &mut reader)).await?;
        }
        // A statement that writes or locks may move on to a later snapshot, at which an entry's row could be gone.
        reader.may_put_off = !self.program.writes
            && scan.locks.is_none()
            && matches!(reader.reading, transaction::Reading::Columns(_));
        let is_one_row = reader.points.len() == 1 && reader.ranges.is_empty();
        reader.locks = self.locks_to_request_ahead(scan, is_one_row, reader.indirect);
        if !reader.indirect {
            request_locks_beside_read(self.transaction, &reader.points, reader.locks);
        }
        if !reader.ranges.is_empty() {
            for (column, pushed) in &scan.pushed {
                let test = match pushed {
                    Pushed::IsNull(true) => Some(Test::IsNull),
                    Pushed::IsNull(false) => Some(Test::IsNotNull),
                    Pushed::Compare(comparison, value) => {
                        storage_test(*comparison, &self.evaluate(value).await?)
                    }
                };
                reader.filters.extend(test.map(|test| Filter { column: *column, test }));
            }
        }
        // For a few rows, a reduction costs more to make and to send than it saves.
        let is_wide = reader.ranges.len() >= WIDE_RANGES;
        let has_hard_filter =
            sharing == 1 && !reader.ranges.is_empty() && scan.filter.len() > reader.filters.len();
        if access.index == 0 && (is_wide || has_hard_filter) && scan.locks.is_none() {
            reader.reduction = Some(self.reduction_to_rows(scan));
        } else if self.program.is_index_only(scan, access.index) {
            reader.covering = Some((scan.layout.clone(), access.index));
        }
        reader.expect(self.rows_expected_of(scan).await?, sharing, self.transaction);
        if reader.first_rows.is_some() {
            Box::pin(self.guess_at_first_rows(scan, access, &mut reader)).await?;
        }
        Ok(reader)
    }

    /// Whether a condition that reads no row is false, such as the `1 = 0` with which tools ask for a table's columns.
    fn rejects_every_row(&self, scan: &Scan) -> bool {
        scan.filter.iter().any(|conjunct| {
            !(conjunct.reads(|_| true) || conjunct.waits() || conjunct.is_volatile())
                && matches!(self.attempt(conjunct, Vec::new()), Ok(Ok(Value::Bool(false) | Value::Null)))
        })
    }

    /// How the scan's rows are going to be locked, if it is worth asking for that while they are read.
    pub(super) fn locks_to_request_ahead(
        &self,
        scan: &Scan,
        is_one_row: bool,
        is_indirect: bool,
    ) -> Option<LockMode> {
        let locks = locks_to_request_ahead(scan, is_one_row, is_indirect);
        // Where keys are locked, FOR UPDATE and its kin may want other keys than the rows' own.
        let locks = locks.filter(|&mode| mode == LockMode::Write || !self.context.locks_keys());
        locks.filter(|_| is_one_row || !self.makes_candidates.get())
    }

    /// How many of the scan's rows will probably be taken.
    #[inline]
    pub(super) async fn rows_expected_of(&self, scan: &Scan) -> Outcome<usize> {
        let wanted = self.rows_wanted(&scan.limit).await?;
        let is_candidates = matches!(scan.reading, transaction::Reading::Candidates(_));
        let candidates = || self.context.services.queues.candidates_for(scan.layout.table.oid, wanted);
        Ok(if is_candidates { candidates() } else { wanted })
    }
}

/// As [`Execution::locks_to_request_ahead`], as far as the scan itself tells.
pub(crate) fn locks_to_request_ahead(scan: &Scan, is_one_row: bool, is_indirect: bool) -> Option<LockMode> {
    // A lock request for a row that turns out not to be wanted is briefly in others' way.
    let wants_most = scan.limit.is_none() && (!is_indirect || scan.filter.is_empty());
    // A path that is only tried must keep nobody waiting.
    scan.locks.filter(|_| scan.rivals.is_none() && (is_one_row || wants_most))
}

/// What a scan reads.
#[derive(Default)]
pub(crate) struct Keys {
    pub points: SmallVec<[Key; 1]>,
    pub ranges: Vec<KeyRange>,
}

impl Bounding for Execution<'_> {
    #[inline]
    fn evaluate<'e>(&'e self, expr: &'e Expr) -> impl Future<Output = Outcome<Value>> {
        Execution::evaluate(self, expr)
    }

    fn context(&self) -> &Context {
        self.context
    }
}

/// Whatever has the values that a scan's bounds are made of: an operator's frame, or that of a lowered plan.
pub(crate) trait Bounding {
    fn evaluate<'e>(&'e self, expr: &'e Expr) -> impl Future<Output = Outcome<Value>>;

    fn context(&self) -> &Context;

    async fn add_bounds(
        &self,
        scan: &Scan,
        place: usize,
        bounds: &KeyBounds,
        keys: &mut Keys,
    ) -> Outcome<()> {
        let index = &scan.layout.indexes[place];
        let mut scratch = self.context().services.scratch.take();
        let mut prefixes = Prefixes { index, keys: SmallVec::new(), columns: 0, scratch: &mut scratch };
        let mut unique = scan.layout.table.indexes[place].is_unique();
        for values in &bounds.prefix {
            match values {
                KeyValues::One(value) => {
                    let value = self.evaluate(value).await?;
                    prefixes.extend(value.non_null().map_or(&[], std::slice::from_ref));
                }
                KeyValues::Any(array) => {
                    let mut values =
                        self.evaluate(array).await?.non_null().map_or(Vec::new(), Value::elements);
                    values.retain(|value| !value.is_null());
                    if prefixes.keys.len() > 1 && prefixes.keys.len() * values.len() > MOST_PREFIXES {
                        break;
                    }
                    prefixes.extend(&values);
                }
                KeyValues::Null => {
                    unique = false;
                    prefixes.extend(&[Value::Null]);
                }
            }
        }
        let (mut lower, mut upper) = (Bound::Unbounded, Bound::Unbounded);
        for (comparison, value) in bounds.limits.iter().filter(|_| prefixes.columns == bounds.prefix.len()) {
            let value = self.evaluate(value).await?;
            if value.is_null() {
                return Ok(());
            }
            let is_lower = matches!(comparison, Comparison::Greater | Comparison::GreaterOrEqual);
            tighten(if is_lower { &mut lower } else { &mut upper }, is_lower, value, comparison.is_strict());
        }
        if let Some(pattern) = bounds.pattern.as_ref().filter(|_| prefixes.columns == bounds.prefix.len()) {
            let Value::Text(pattern) = self.evaluate(pattern).await? else { return Ok(()) };
            let start = pattern.split(['%', '_', '\\']).next().unwrap_or_default();
            tighten(&mut lower, true, start.into(), false);
            after_all_with(start).into_iter().for_each(|end| tighten(&mut upper, false, end.into(), true));
        }
        if let Some(given) = bounds.overlapped.as_ref().filter(|_| prefixes.columns == bounds.prefix.len()) {
            let Some(sought) = Hull::of(&self.evaluate(given).await?, given.ty) else { return Ok(()) };
            if let Some(last) = sought.last_overlapping(index.keys[prefixes.columns].ty) {
                tighten(&mut upper, false, last, false);
            }
        }
        let locks_rows = scan.locks.is_some() && scan.access.index == 0 && scan.limit.is_none();
        let most = match prefixes.columns {
            0 if index.spread == Spread::ByFirstColumn => MOST_ENUMERATED,
            known if locks_rows && known + 1 == index.keys.len() => MOST_REQUESTED_AHEAD as i64,
            _ => 0,
        };
        if let Some(values) = few_integers(&lower, &upper, most) {
            prefixes.extend(&values);
            (lower, upper) = (Bound::Unbounded, Bound::Unbounded);
        }
        prefixes.spread();
        let next_column = index.keys.get(prefixes.columns).and_then(Expr::as_slot);
        let excludes_nulls = |(column, pushed): &(u16, Pushed)| {
            next_column == Some(usize::from(*column)) && matches!(pushed, Pushed::IsNull(false))
        };
        if upper == Bound::Unbounded && scan.pushed.iter().any(excludes_nulls) {
            upper = Bound::Excluded(Value::Null);
        }
        if unique && prefixes.columns == index.keys.len() {
            keys.points.append(&mut prefixes.keys);
        }
        let (lower, upper) = encode_bounds(&lower, &upper, index.order(prefixes.columns), prefixes.scratch);
        for prefix in &prefixes.keys {
            let range = range_within(prefix, lower, upper);
            keys.ranges.extend((!range.is_empty()).then_some(range));
        }
        drop(prefixes);
        self.context().services.scratch.set(scratch);
        Ok(())
    }
}

pub(super) fn tighten(bound: &mut Bound<Value>, is_lower: bool, value: Value, strict: bool) {
    let is_tighter = match &*bound {
        Bound::Unbounded => true,
        Bound::Included(known) | Bound::Excluded(known) if value == *known => strict,
        Bound::Included(known) | Bound::Excluded(known) => (value > *known) == is_lower,
    };
    if is_tighter {
        *bound = if strict { Bound::Excluded(value) } else { Bound::Included(value) };
    }
}

/// The first string after all that begin with `start`.
fn after_all_with(start: &str) -> Option<String> {
    let mut end = start.trim_end_matches(char::MAX).to_owned();
    let last = end.pop()?;
    end.extend((last..=char::MAX).nth(1));
    Some(end)
}

fn few_integers(lower: &Bound<Value>, upper: &Bound<Value>, most: i64) -> Option<Vec<Value>> {
    let inclusive = |bound: &Bound<Value>, inwards: i64| match bound {
        Bound::Included(Value::Int(number)) => Some(*number),
        Bound::Excluded(Value::Int(number)) => number.checked_add(inwards),
        _ => None,
    };
    let (low, high) = (inclusive(lower, 1)?, inclusive(upper, -1)?);
    (high.checked_sub(low)? < most).then(|| (low..=high).map(Value::Int).collect())
}

impl Reader {
    /// Whether all that it has left to scan is of the index for which the scan's reductions are made.
    pub(super) fn scans_index_of(&self, scan: &Scan) -> bool {
        let storage = scan.layout.indexes[scan.access.index].storage;
        self.ranges.first().is_none_or(|range| range.start.table() == Some(storage))
    }
}

/// The bounds as they follow a prefix, in the order of the keys. Any bound leaves out NULL, and an upper bound of
/// NULL does only that.
pub(super) fn encode_bounds<'a>(
    lower: &Bound<Value>,
    upper: &Bound<Value>,
    order: Order,
    scratch: &'a mut Vec<u8>,
) -> (Bound<&'a [u8]>, Bound<&'a [u8]>) {
    let (mut lower, mut upper) = (lower.as_ref(), upper.as_ref());
    if matches!((lower, upper), (Bound::Unbounded, Bound::Unbounded)) {
        return (Bound::Unbounded, Bound::Unbounded);
    } else if matches!(upper, Bound::Excluded(Value::Null)) {
        upper = Bound::Unbounded;
    }
    if let beside_nulls @ Bound::Unbounded = if order.nulls_low { &mut lower } else { &mut upper } {
        *beside_nulls = Bound::Excluded(&Value::Null);
    }
    if order.descending {
        std::mem::swap(&mut lower, &mut upper);
    }
    scratch.clear();
    let mut encode = |value: &Value| {
        let start = scratch.len();
        order.encode(value, scratch);
        start..scratch.len()
    };
    let (lower, upper) = (lower.map(&mut encode), upper.map(&mut encode));
    (lower.map(|span| &scratch[span]), upper.map(|span| &scratch[span]))
}

pub(super) fn range_within(prefix: &Key, lower: Bound<&[u8]>, upper: Bound<&[u8]>) -> KeyRange {
    let start = match lower {
        Bound::Included(column) => extended(prefix, column),
        Bound::Excluded(column) => extended(prefix, column).prefix_end(),
        Bound::Unbounded => prefix.clone(),
    };
    let end = match upper {
        Bound::Included(column) => extended(prefix, column).prefix_end(),
        Bound::Excluded(column) => extended(prefix, column),
        Bound::Unbounded => prefix.prefix_end(),
    };
    KeyRange { start, end }
}

impl Keys {
    fn give_to(mut self, reader: &mut Reader) {
        self.remove_overlaps();
        (reader.points, reader.ranges) = (self.points, self.ranges);
    }

    /// Leaves each key to be read once. Ranges that merely touch stay apart: they may be in two buckets.
    pub fn remove_overlaps(&mut self) {
        let Keys { points, ranges } = self;
        if points.len() + ranges.len() < 2 {
            return;
        }
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let overlaps = next.start < kept.end;
            if overlaps && kept.end < next.end {
                kept.end = next.end.clone();
            }
            overlaps
        });
        points.sort_unstable();
        points.dedup();
        points.retain(|key| {
            !ranges
                .get(ranges.partition_point(|range| range.end <= *key))
                .is_some_and(|range| range.contains(key))
        });
    }
}

pub(crate) fn storage_test(comparison: Comparison, value: &Value) -> Option<Test> {
    let number = match (comparison, value) {
        // It is copied for each bucket, and again for the checkers.
        (Comparison::Equal, Value::Text(text)) if text.len() <= LONGEST_CONSTANT_BYTES => {
            return Some(Test::Equals(Bytes::copy_from_slice(text.as_bytes())));
        }
        (Comparison::Equal, Value::Bytes(bytes)) if bytes.len() <= LONGEST_CONSTANT_BYTES => {
            return Some(Test::Equals(Bytes::copy_from_slice(bytes)));
        }
        (_, Value::Int(number)) => i128::from(*number),
        _ => return None,
    };
    let (low, high) = crate::write::integers_where(comparison, number)?.into_inner();
    Some(Test::Between { low, high, scale: 0 })
}
