//! A table made ready for use: its expressions bound, and its rows and index entries as bytes.
//!
//! A row is stored under its primary key, with every column in a cell. An index entry holds the key
//! of its row, and its included columns. Its own key is the indexed values, followed by the primary key unless those values
//! must be unique: so two rows that would break uniqueness write the same key, and conflict.

mod entry;

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use catalog::{ColumnState, Index, Table};
use protocol::{Key, Spread, TableId};
use types::key::Order;
use types::{Collation, Environment, Error, Result, Value, code};

use crate::plan::expression::{Expr, Slot};
use crate::plan::{Calendar, Family, Membership, Pinned, PinnedSettings, Router};

/// Longer keys would slow every checker that holds them.
pub const MAX_KEY_BYTES: usize = 8191;

/// In these expressions, slot `n` is column `n`.
#[derive(Clone, Debug)]
pub struct Layout {
    pub table: Rc<Table>,
    /// In step with the table's.
    pub indexes: Vec<IndexLayout>,
    /// In step with the table's.
    pub checks: Vec<Expr>,
    pub generated: Vec<(usize, Expr)>,
    /// In step with the table's triggers. Their slots are those of the old row, followed by the new one's.
    pub trigger_conditions: Vec<Option<Expr>>,
    /// The places of the primary key's columns.
    pub key: Vec<usize>,
    /// Present if the table is partitioned.
    pub router: Option<Rc<Router>>,
    /// Present in the layout by which a statement reads or writes a partitioned table.
    pub family: Option<Rc<Family>>,
    /// Empty unless it is a partition.
    pub lineage: Vec<Membership>,
    /// Whether any foreign key refers to this table.
    pub is_referenced: bool,
    /// The definitions by which its rows are read: its own, and those of its columns' types.
    pub definitions: Vec<TableId>,
    /// Those that each of its expressions calls. A write needs the right to those of the expressions that it computes.
    pub routines: Vec<(catalog::Holder, catalog::Oid)>,
    /// Likewise the schemas of the functions that the bodies of those routines name.
    pub homes: Vec<(catalog::Holder, catalog::Oid)>,
}

#[derive(Clone, Debug)]
pub struct IndexLayout {
    pub storage: TableId,
    pub keys: Vec<Expr>,
    /// For each key, the collation whose sort keys stand for its values. Empty if no key has one.
    pub collations: Vec<Option<Collation>>,
    /// For each key, how it is cut into terms. Empty unless the index is inverted.
    pub terms: Vec<types::Terms>,
    /// For each key, how it is stored. Empty if all are ascending, with nulls last.
    pub orders: Vec<Order>,
    pub spread: Spread,
    /// The text queries in its keys are stored [without their marks](Value::unmarked).
    pub unmarks_queries: bool,
    /// For each key of an [exclusion](catalog::Exclusion) after its equalities, the operator applied to two parameters.
    pub clashes: Vec<Expr>,
    pub predicate: Vec<Expr>,
    /// Present if it calls a function that claims to be immutable. An entry must be the same whoever computes it.
    pub settings: Option<PinnedSettings>,
    /// Its entries may depend on the time zone or the order of dates.
    pub reads_times: bool,
    /// They do, and its author's settings are unknown. An entry may then be left over.
    /// Its `settings` are those of its [first writer](Index::first_writer), or else each writer uses its own.
    pub is_unsteady: bool,
    /// Its entries go by the time at which it was made, where a query goes by the present.
    pub reads_clock: bool,
    pub prints: Printing,
}

/// How an index's entries may differ from what a query computes, because they have values as text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Printing {
    Plainly,
    /// They have intervals or bytes in the default style.
    ByStyle,
    /// They have the number of a `regclass` or the like, where a query has its name.
    Names,
}

/// What a row puts in one index.
#[derive(Clone, PartialEq)]
pub struct Entry {
    pub key: Key,
    /// No other row may have this key.
    pub unique: bool,
}

impl IndexLayout {
    /// Whether a row satisfies its predicate.
    #[inline]
    pub(super) fn admits(&self, row: &[Value], environment: &dyn Environment) -> Result<bool> {
        for conjunct in &self.predicate {
            if conjunct.compute(row, environment)? != Value::Bool(true) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether a row has keys at present that it lacks at the time by which its entry is computed.
    pub fn is_behind(&self, row: &[Value], session: &dyn Environment) -> Result<bool> {
        let Some(settings) = &self.settings else { return Ok(false) };
        let keys = |settings: &PinnedSettings| -> Result<Option<Vec<Value>>> {
            let pinned = Pinned { session, settings, catalog: None };
            let keys = self.keys.iter().map(|key| key.compute(row, &pinned));
            self.admits(row, &pinned)?.then(|| keys.collect()).transpose()
        };
        let present = keys(&settings.at(session.transaction_time()))?;
        Ok(present.is_some() && present != keys(settings)?)
    }

    /// That by which its entries are computed, unless it is the writer's.
    pub fn calendar(&self) -> Option<Calendar> {
        self.settings.as_ref().map(PinnedSettings::calendar)
    }

    /// Whether a session with these settings would compute the same entries. If not, they cannot answer its queries.
    pub fn suits(&self, session: Option<&PinnedSettings>) -> bool {
        let has_same_calendar = |it: &PinnedSettings| self.calendar() == Some(it.calendar());
        let prints_alike = match self.prints {
            Printing::Plainly => true,
            Printing::ByStyle => session.is_some_and(PinnedSettings::prints_by_default),
            Printing::Names => false,
        };
        !self.reads_clock
            && prints_alike
            && (!self.reads_times || !self.is_unsteady && session.is_some_and(has_same_calendar))
    }

    /// The key, or the start of the keys, with these leading values. There must be at least one, and the
    /// index must not be striped.
    pub fn key<'a>(&self, values: impl IntoIterator<Item = &'a Value>, scratch: &mut Vec<u8>) -> Key {
        scratch.clear();
        let mut bucket = None;
        for (place, value) in values.into_iter().enumerate() {
            self.encode(place, value, scratch);
            bucket.get_or_insert_with(|| Key::bucket_for(scratch));
        }
        Key::new(bucket.expect("a key has a column"), self.storage, scratch)
    }

    #[inline]
    pub fn collation(&self, place: usize) -> Option<Collation> {
        self.collations.get(place).copied().flatten()
    }

    /// Beyond the keys comes the primary key, in the direction of the last.
    #[inline]
    pub fn order(&self, place: usize) -> Order {
        let beyond = |last: &Order| Order { nulls_low: false, ..*last };
        self.orders.get(place).copied().or(self.orders.last().map(beyond)).unwrap_or_default()
    }

    /// Appends what stands for `value` at this place of a key.
    #[inline]
    pub fn encode(&self, place: usize, value: &Value, out: &mut Vec<u8>) {
        let mut value = value;
        let unmarked;
        if self.unmarks_queries
            && let Some(key) = self.keys.get(place)
        {
            unmarked = value.unmarked(key.ty).expect("it has been encoded before");
            value = &unmarked;
        }
        // A value that is too long to have a sort key is too long for any index, and so is found in none.
        match self.collation(place).and_then(|collation| collation.sort_key(value).ok()) {
            Some(key) => self.order(place).encode(&key, out),
            None => self.order(place).encode(value, out),
        }
    }

    /// The inverse of [`Self::encode`], as far as [`types::key::decode`] is.
    pub fn decode(&self, place: usize, input: &mut &[u8]) -> Result<Value> {
        let value = self.order(place).decode(self.keys[place].ty, input)?;
        Ok(if self.collation(place).is_some() { Collation::from_sort_key(&value) } else { value })
    }
}

impl Layout {
    /// The `places` of columns that are set, with the generated columns that follow from those. As in PostgreSQL, that is
    /// all of them if the table has a trigger that could set any, even one that does not fire.
    pub fn with_generated(&self, mut places: Vec<usize>) -> Vec<usize> {
        let may_set_any = |it: &catalog::Trigger| {
            it.for_each_row
                && it.timing == catalog::Timing::Before
                && it.events.contains(&catalog::Event::Update)
        };
        for (place, value) in &self.generated {
            let follows =
                self.table.triggers.iter().any(may_set_any) || value.reads(|slot| places.contains(&slot));
            places.extend(follows.then_some(*place));
        }
        places
    }

    /// Whether it is the child or the parent of any foreign key.
    pub fn is_in_foreign_key(&self) -> bool {
        self.is_referenced || !self.table.foreign_keys.is_empty()
    }

    pub fn width(&self) -> usize {
        self.table.columns.len()
    }

    pub fn slots(&self, first: Slot) -> Range<Slot> {
        first..first + self.width()
    }

    pub fn key_slots(&self, first: Slot) -> impl Iterator<Item = Slot> {
        self.key.iter().map(move |place| first + place)
    }

    pub fn row_key(&self, row: &[Value], scratch: &mut Vec<u8>) -> Key {
        if let Some(family) = &self.family {
            return family.row_key(row, scratch);
        }
        self.indexes[0].key(self.key.iter().map(|&place| &row[place]), scratch)
    }

    /// All that a row puts in an index of any kind.
    #[inline]
    pub fn entries(
        &self,
        index: usize,
        row: &[Value],
        environment: &dyn Environment,
        scratch: &mut Vec<u8>,
    ) -> Result<impl Iterator<Item = Entry> + use<>> {
        let (only, keys) = match self.indexes[index].is_inverted() {
            true => (None, self.inverted_keys(index, row, environment)?),
            false => (self.entry(index, row, environment, scratch)?, Vec::new()),
        };
        Ok(only.into_iter().chain(keys.into_iter().map(|key| Entry { key, unique: false })))
    }

    /// `None` if the index is partial and leaves the row out, or is inverted and so has no single entry.
    pub fn entry(
        &self,
        index: usize,
        row: &[Value],
        environment: &dyn Environment,
        scratch: &mut Vec<u8>,
    ) -> Result<Option<Entry>> {
        let (layout, definition): (_, &Index) = (&self.indexes[index], &self.table.indexes[index]);
        let pinned =
            layout.settings.as_ref().map(|settings| Pinned { session: environment, settings, catalog: None });
        let environment = pinned.as_ref().map_or(environment, |pinned| pinned);
        if layout.is_inverted() || !layout.admits(row, environment)? {
            return Ok(None);
        }
        let (mut first_bytes, mut has_null) = (None, false);
        scratch.clear();
        for (place, part) in layout.keys.iter().enumerate() {
            let value = match part.as_slot() {
                Some(place) => &row[place],
                None => &part.compute(row, environment)?,
            };
            has_null |= value.is_null();
            layout.encode(place, value, scratch);
            first_bytes.get_or_insert(scratch.len());
        }
        let unique = definition.is_unique() && !(definition.nulls_distinct && has_null);
        let order = layout.order(layout.keys.len());
        self.key.iter().filter(|_| !unique).for_each(|&place| order.encode(&row[place], scratch));
        let bucket = layout.spread.bucket(scratch, first_bytes.expect("a key has a column"));
        let key = Key::new(bucket, layout.storage, scratch);
        self.check_key_size(index, &key)?;
        Ok(Some(Entry { key, unique }))
    }

    /// Whether two rows plainly have the same [entry](Self::entry) in an index.
    pub fn has_same_entry(&self, index: usize, old: &[Value], new: &[Value]) -> bool {
        let IndexLayout { keys, predicate, .. } = &self.indexes[index];
        let is_same = |place: usize| {
            matches!(old[place], Value::Int(_) | Value::Text(_) | Value::Bytes(_)) && old[place] == new[place]
        };
        predicate.is_empty()
            && keys.iter().all(|part| part.as_slot().is_some_and(is_same))
            && (index == 0 || self.key.iter().copied().all(is_same))
    }

    /// Whether an update changes nothing that the row's entries in an index are made from.
    pub fn leaves_alone(&self, index: usize, old: &[Value], new: &[Value]) -> bool {
        let IndexLayout { keys, predicate, .. } = &self.indexes[index];
        let differs = |place: usize| !old[place].is_identical(&new[place]);
        !self.key.iter().copied().any(differs)
            && !keys.iter().chain(predicate).any(|part| part.reads(differs))
            && !self.changes_included(index, old, new)
    }

    #[inline]
    pub(super) fn check_key_size(&self, index: usize, key: &Key) -> Result<()> {
        if key.len() > MAX_KEY_BYTES {
            let (size, name) = (key.len(), &self.table.indexes[index].name);
            let message =
                format!("index row size {size} exceeds maximum {MAX_KEY_BYTES} for index \"{name}\"");
            return Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(())
    }

    pub fn encode(&self, row: &[Value], scratch: &mut Vec<u8>) -> Bytes {
        Bytes::copy_from_slice(Layout::write_row(row, scratch))
    }

    /// As [`Self::encode`], in place of what `out` had.
    pub fn write_row<'a>(row: &[Value], out: &'a mut Vec<u8>) -> &'a [u8] {
        out.clear();
        let mut cell = Vec::new();
        row.iter().for_each(|value| value.to_cell(&mut cell).write(out));
        out
    }

    /// Fills the places in `row` that are `wanted`.
    #[inline]
    pub fn decode<'a>(
        &'a self,
        mut stored: &'a [u8],
        wanted: impl Iterator<Item = bool>,
        row: &mut [Value],
    ) -> Result<()> {
        for ((wanted, column), value) in wanted.zip(&self.table.columns).zip(row) {
            let cell = column.take_cell(&mut stored)?;
            if wanted {
                let dropped = column.state == ColumnState::Dropped;
                *value = if dropped { Value::Null } else { Value::from_cell(cell, column.ty)? };
            }
        }
        Ok(())
    }

    pub fn decode_all(&self, stored: &[u8]) -> Result<Vec<Value>> {
        let mut row = vec![Value::Null; self.width()];
        self.decode(stored, std::iter::repeat(true), &mut row)?;
        Ok(row)
    }
}
