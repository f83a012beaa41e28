//! What a transaction has read and written, until it commits.

use super::change_list::Recording;
use super::moves::Moves;
use super::past::{self, Past, Replaced};
use super::precision::Selection;
use bytes::Bytes;
use protocol::message::check::{Access, Counter};
use protocol::row::{self, Columns};
use protocol::{Epoch, HashSet, Key, KeyRange, Seldom, TableId};
use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::rc::{Rc, Weak};

/// A shared lock is judged as a delta is, which passes others of its kind and no exclusive write.
pub(crate) const SHARED: Access = Access { reads: Columns::NONE, adds: Columns::ALL, exclusive: false };

/// `SET column = column + amount`, in mantissas of the stored cell's scale.
#[derive(Clone, Debug)]
pub struct Addition {
    pub column: u16,
    pub amount: i128,
    /// The value that the transaction has just read, which must be `allowed`.
    pub seen: i128,
    /// The values, before adding, for which the statement would do just the same: its guards, its
    /// checks and the range of the type all hold.
    pub allowed: RangeInclusive<i128>,
}

#[derive(Clone, Debug)]
pub enum Write {
    Put(Bytes),
    Delete,
    Touch,
    SharedTouch,
    Add {
        counters: Vec<Counter>,
        stamps: Stamps,
        locked: bool,
        /// About the size of the row, which storage rewrites whole.
        row_bytes: u32,
    },
}

/// The [stamps](row::STAMP) of a delta, by column. Few writes have any, so they take only a pointer's room.
pub type Stamps = Option<Rc<BTreeMap<u16, i128>>>;

impl Write {
    /// A delta's amounts and stamps, as [`row::add`] takes them. Any other write has none.
    pub fn amounts(&self) -> impl Iterator<Item = (u16, i128)> + Clone {
        let (counters, stamps) = match self {
            Write::Add { counters, stamps, .. } => (&counters[..], stamps.as_deref()),
            _ => (&[][..], None),
        };
        let stamps = stamps.into_iter().flatten().map(|(column, value)| (row::STAMP | column, *value));
        counters.iter().map(|counter| (counter.column, counter.amount)).chain(stamps)
    }

    /// `validated` says whether all of the transaction's reads are checked with it. Only then may
    /// its deltas pass those of others.
    pub fn access(&self, validated: bool) -> Access {
        match self {
            Write::Add { locked, .. } => Access {
                reads: Columns::NONE,
                adds: self.amounts().map(|(column, _)| column & !row::STAMP).collect(),
                exclusive: *locked || !validated,
            },
            Write::SharedTouch => SHARED,
            _ => Access::EXCLUSIVE,
        }
    }

    pub(super) fn is_unlocked_delta(&self) -> bool {
        matches!(self, Write::Add { locked: false, .. })
    }

    pub(super) fn over(&self, stored: Option<Bytes>) -> Option<Bytes> {
        match self {
            Write::Put(row) => Some(row.clone()),
            Write::Delete => None,
            Write::Touch | Write::SharedTouch => stored,
            Write::Add { .. } => Some(add(&stored?, self.amounts())),
        }
    }

    fn size(&self, key_bytes: usize) -> usize {
        const OVERHEAD: usize = 32;
        match self {
            Write::Put(row) => key_bytes + OVERHEAD + row.len(),
            // A check repeats the key for each counter, and has to fit in a message too.
            Write::Add { row_bytes, .. } => {
                (key_bytes + OVERHEAD) * self.amounts().count() + OVERHEAD + *row_bytes as usize
            }
            Write::Delete | Write::Touch | Write::SharedTouch => key_bytes + OVERHEAD,
        }
    }
}

fn add(row: &[u8], amounts: impl Iterator<Item = (u16, i128)> + Clone) -> Bytes {
    row::add(row, amounts).expect("deltas are made only to numbers, and within bounds").into()
}

/// One write, and what it replaced.
struct Undo {
    key: Key,
    /// `None` for the exclusive write of a new key, of which a load makes millions.
    details: Option<Box<Details>>,
}

struct Details {
    is_shared: bool,
    previous: Option<Write>,
}

/// Lists of reads and writes start with room for so many, which most transactions never outgrow.
pub(crate) const FEW_ENTRIES: usize = 8;
/// From this many writes or reads on, the room for more grows by a sixteenth, and does not double.
const MANY_ENTRIES: usize = 1 << 16;

#[derive(Default)]
pub struct Writes {
    rows: BTreeMap<Key, Write>,
    /// Oldest first.
    undo: Vec<Undo>,
    /// How many have been taken out of `undo` by [`Self::forget`]. Marks count them, so that they never fall.
    forgotten: usize,
    bytes: usize,
    counters: usize,
    /// How many of those rows it has not locked.
    unlocked_counters: usize,
    /// How many of the writes only stand for a lock.
    mere_locks: usize,
    /// Those that have been dropped are removed when the next is added.
    pasts: Vec<Weak<RefCell<Replaced>>>,
    pub change_list: Recording,
    pub(crate) moves: Seldom<Moves>,
}

impl Writes {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&Key, &Write)> {
        self.rows.iter()
    }

    pub fn get(&self, key: &Key) -> Option<&Write> {
        self.rows.get(key)
    }

    /// What storage has to write, which is also an upper bound on the size of the entry.
    pub fn bytes(&self) -> usize {
        self.bytes + self.change_list.bytes()
    }

    /// How [`Self::bytes`] are divided among tables.
    pub fn bytes_by_table(&self) -> BTreeMap<TableId, usize> {
        let mut totals = BTreeMap::new();
        for (key, write) in &self.rows {
            key.table().into_iter().for_each(|it| *totals.entry(it).or_default() += write.size(key.len()));
        }
        totals
    }

    /// For a transaction that has ended. Each step of the result frees one write.
    pub(super) fn take_apart(&mut self) -> impl Iterator<Item = ()> + use<> {
        let Writes { rows, undo, .. } = std::mem::take(self);
        rows.into_iter().map(drop).chain(undo.into_iter().map(drop))
    }

    pub fn keys_within(&self, keys: &KeyRange) -> impl Iterator<Item = &Key> {
        self.rows.range(keys.start.clone()..keys.end.clone()).map(|(key, _)| key)
    }

    /// The first key of each bucket that has been written.
    pub fn first_of_each_bucket(&self) -> impl Iterator<Item = &Key> {
        let after = |key: &&Key| {
            self.rows.range(Key::from(&[key.bucket().checked_add(1)?][..])..).map(|it| it.0).next()
        };
        std::iter::successors(self.rows.keys().next(), after)
    }

    pub fn has_deltas(&self) -> bool {
        self.counters > 0
    }

    /// The rows to which it has added without a lock. The search ends at the oldest, so a loop that locks each is linear.
    pub fn unlocked_deltas(&self) -> Vec<Key> {
        let (mut rows, mut newest_first) = (BTreeSet::new(), self.undo.iter().rev().map(|undo| &undo.key));
        while rows.len() < self.unlocked_counters {
            let is_unlocked = |key: &&Key| self.rows.get(*key).is_some_and(Write::is_unlocked_delta);
            rows.insert(newest_first.find(is_unlocked).expect("every write can be undone"));
        }
        rows.into_iter().cloned().collect()
    }

    pub fn changes_anything(&self) -> bool {
        self.rows.len() > self.mere_locks
    }

    pub fn set(&mut self, key: Key, write: Write) {
        let is_shared = matches!(write, Write::SharedTouch);
        let previous = self.replace(key.clone(), Some(write));
        let details = (is_shared || previous.is_some()).then(|| Box::new(Details { is_shared, previous }));
        if self.undo.capacity() == 0 {
            self.undo = Vec::with_capacity(FEW_ENTRIES);
        } else if self.undo.len() == self.undo.capacity() && self.undo.len() >= MANY_ENTRIES {
            self.undo.reserve_exact(self.undo.len() / 16);
        }
        self.undo.push(Undo { key, details });
    }

    pub fn touch(&mut self, key: &Key) {
        match self.rows.get(key) {
            None | Some(Write::SharedTouch) => self.set(key.clone(), Write::Touch),
            Some(Write::Add { counters, stamps, locked: false, row_bytes }) => {
                self.set(
                    key.clone(),
                    Write::Add {
                        counters: counters.clone(),
                        stamps: stamps.clone(),
                        locked: true,
                        row_bytes: *row_bytes,
                    },
                );
            }
            Some(_) => {}
        }
    }

    pub fn touch_shared(&mut self, key: &Key) {
        if !self.rows.contains_key(key) {
            self.set(key.clone(), Write::SharedTouch);
        }
    }

    pub fn add(&mut self, key: Key, additions: &[Addition], snapshot: Epoch, row_bytes: usize) {
        let (mut counters, stamps, locked) = match self.rows.get(&key) {
            None => (Vec::with_capacity(additions.len()), None, false),
            Some(Write::Touch | Write::SharedTouch) => (Vec::new(), None, true),
            Some(Write::Add { counters, stamps, locked, .. }) => (counters.clone(), stamps.clone(), *locked),
            Some(Write::Delete) => panic!("a delta to {key:?}, which the transaction has deleted"),
            Some(Write::Put(row)) => {
                let sum = add(row, additions.iter().map(|addition| (addition.column, addition.amount)));
                return self.set(key, Write::Put(sum));
            }
        };
        for Addition { column, amount, seen, allowed } in additions {
            let place = counters.iter().position(|counter| counter.column == *column);
            let earlier = place.map(|place| counters.swap_remove(place));
            let (added, low, high) = earlier.map_or((0, i128::MIN, i128::MAX), |c| (c.amount, c.low, c.high));
            // Bounds are kept on the value before any of this transaction's deltas.
            counters.push(Counter {
                column: *column,
                amount: added + amount,
                low: low.max(allowed.start().saturating_sub(added)),
                high: high.min(allowed.end().saturating_sub(added)),
                base: seen - added,
                as_of: snapshot,
            });
        }
        self.set(key, Write::Add { counters, stamps, locked, row_bytes: row_bytes as u32 });
    }

    /// Must follow an [addition](Self::add) to the same row.
    pub fn stamp(&mut self, key: &Key, values: &[(u16, i128)]) {
        let mut write = self.rows[key].clone();
        match &mut write {
            Write::Add { stamps, .. } => {
                Rc::make_mut(stamps.get_or_insert_default()).extend(values.iter().copied())
            }
            Write::Put(row) => {
                *row = add(row, values.iter().map(|(column, value)| (row::STAMP | column, *value)))
            }
            other => panic!("a stamp for {key:?} follows {other:?}, and no delta"),
        }
        self.set(key.clone(), write);
    }

    /// Gives a row's deltas newer values to count from. An undo brings back the old ones, which is safe.
    pub fn rebase(&mut self, key: &Key, rebased: Vec<Counter>) {
        if let Some(Write::Add { counters, .. }) = self.rows.get_mut(key) {
            *counters = rebased;
        }
    }

    pub fn mark(&self) -> usize {
        self.forgotten + self.undo.len()
    }

    /// The place in `undo` of the first write after `mark`.
    fn place_of(&self, mark: usize) -> usize {
        mark.saturating_sub(self.forgotten).min(self.undo.len())
    }

    /// Drops the writes of some keys, as if they had never been made. Nothing from before can be undone afterwards.
    pub fn forget(&mut self, is_forgotten: impl Fn(&Key) -> bool) {
        for past in self.pasts.iter().filter_map(Weak::upgrade) {
            let replaced = &mut *past.borrow_mut();
            self.note_replaced(replaced.until, |_| true, replaced);
            (replaced.until, replaced.until_by_table) = (self.mark(), BTreeMap::new());
            for (key, write) in self.rows.iter().filter(|(key, _)| is_forgotten(key)) {
                replaced.writes.entry(key.clone()).or_insert_with(|| Some(write.clone()));
            }
        }
        let (mark, Writes { rows, change_list, pasts, moves, .. }) = (self.mark(), std::mem::take(self));
        (self.change_list, self.pasts, self.moves) = (change_list, pasts, moves);
        rows.into_iter().filter(|(key, _)| !is_forgotten(key)).for_each(|(key, write)| self.set(key, write));
        self.forgotten = mark - self.undo.len();
    }

    /// The keys that have been written since `mark`, as they stand now. One may come more than once.
    pub fn since(&self, mark: usize) -> impl Iterator<Item = (&Key, &Write)> {
        self.undo[self.place_of(mark)..].iter().filter_map(|undo| self.rows.get_key_value(&undo.key))
    }

    /// The writes that were made between two marks, as they were then: a shared lock may have been upgraded since.
    pub fn accesses_between(&self, marks: Range<usize>) -> impl Iterator<Item = (Key, Access)> {
        let access = |undo: &Undo| {
            if undo.details.as_ref().is_some_and(|it| it.is_shared) { SHARED } else { Access::EXCLUSIVE }
        };
        self.undo[self.place_of(marks.start)..self.place_of(marks.end)]
            .iter()
            .map(move |undo| (undo.key.clone(), access(undo)))
    }

    /// Undoes all since `mark`. Returns the keys from which a delta was taken back.
    pub fn undo_to(&mut self, mark: usize) -> Vec<Key> {
        self.change_list.undo_to(mark);
        if !self.moves.is_empty() {
            self.moves.undo_to(mark);
        }
        for past in self.pasts.iter().filter_map(Weak::upgrade) {
            let Replaced { until, until_by_table, .. } = &mut *past.borrow_mut();
            until_by_table.values_mut().chain([until]).for_each(|until| *until = mark.min(*until));
        }
        self.undo_newest(self.count_since(mark))
    }

    /// How many writes can be undone back to `mark`.
    pub(super) fn count_since(&self, mark: usize) -> usize {
        self.undo.len() - self.place_of(mark)
    }

    /// A part of [`Self::undo_to`], which has to follow.
    pub(super) fn undo_newest(&mut self, count: usize) -> Vec<Key> {
        let mut counted = Vec::new();
        for Undo { key, details } in self.undo.split_off(self.undo.len() - count).into_iter().rev() {
            if let Some(Write::Add { .. }) = self.replace(key.clone(), details.and_then(|it| it.previous)) {
                counted.push(key);
            }
        }
        counted
    }

    fn replace(&mut self, key: Key, write: Option<Write>) -> Option<Write> {
        let length = key.len();
        let weigh = |write: &Option<Write>| {
            let bytes = write.as_ref().map_or(0, |write| write.size(length));
            let is_unlocked = write.as_ref().is_some_and(Write::is_unlocked_delta);
            (bytes, usize::from(matches!(write, Some(Write::Add { .. }))), usize::from(is_unlocked))
        };
        // A touch of a row is only a lock, but other touches announce a new schema or send a notification.
        let announces = matches!(key.table(), Some(TableId::SCHEMA | TableId::NOTIFICATIONS));
        let is_mere_lock = |write: &Option<Write>| matches!(write, Some(Write::Touch)) && !announces;
        self.mere_locks += usize::from(is_mere_lock(&write));
        let new = weigh(&write);
        let previous = match write {
            Some(write) => self.rows.insert(key, write),
            None => self.rows.remove(&key),
        };
        self.mere_locks -= usize::from(is_mere_lock(&previous));
        let old = weigh(&previous);
        self.bytes = self.bytes + new.0 - old.0;
        self.counters = self.counters + new.1 - old.1;
        self.unlocked_counters = self.unlocked_counters + new.2 - old.2;
        previous
    }

    pub(super) fn within(&self, range: &KeyRange) -> impl DoubleEndedIterator<Item = (&Key, &Write)> {
        self.rows.range::<Key, _>(past::bounds(range))
    }

    pub(super) fn past(&mut self) -> Past {
        let replaced = Rc::new(RefCell::new(Replaced { until: self.mark(), ..Replaced::default() }));
        self.pasts.retain(|past| past.strong_count() > 0);
        self.pasts.push(Rc::downgrade(&replaced));
        Past(replaced)
    }

    /// Brings a past up to date with the writes to a table that have followed it.
    pub(super) fn note_replaced_in(&self, table: Option<TableId>, replaced: &mut Replaced) {
        let from = replaced.until_by_table.insert(table, self.mark()).unwrap_or(replaced.until);
        self.note_replaced(from, |key| key.table() == table, replaced);
    }

    fn note_replaced(&self, from: usize, is_meant: impl Fn(&Key) -> bool, replaced: &mut Replaced) {
        for Undo { key, details } in self.undo[self.place_of(from)..].iter().filter(|it| is_meant(&it.key)) {
            replaced.writes.entry(key.clone()).or_insert_with(|| details.as_ref()?.previous.clone());
        }
    }
}

#[derive(Clone, Debug)]
pub enum Target {
    Key(Key),
    Range(KeyRange),
}

impl Target {
    pub fn start(&self) -> &Key {
        match self {
            Target::Key(key) => key,
            Target::Range(range) => &range.start,
        }
    }

    pub fn range(&self) -> Cow<'_, KeyRange> {
        match self {
            Target::Key(key) => Cow::Owned(KeyRange::only(key.clone())),
            Target::Range(range) => Cow::Borrowed(range),
        }
    }

    pub fn contains(&self, key: &Key) -> bool {
        match self {
            Target::Key(own) => own == key,
            Target::Range(range) => range.contains(key),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Read {
    pub target: Target,
    pub columns: Columns,
    /// Validated at every isolation level.
    pub required: bool,
    /// The key holds nothing, and stands for the existence of the row beside it.
    pub is_existence: bool,
    /// It is required on account of a shared lock, and only for as long as that lasts.
    pub is_of_lock: bool,
    /// Present if the commit leaves a [mark](crate::locks::marks) at the key, for that lock.
    pub sharing: Option<Sharing>,
    /// See [`super::gaps`].
    pub is_gap: bool,
    /// The key is the parent lock of a row that is being [removed](crate::LockMode::Removal), so its sharers' marks count.
    pub is_of_removal: bool,
    pub selection: Option<Rc<Selection>>,
}

/// What a shared lock is on, and since when the transaction counts as its holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sharing {
    Row,
    /// A parent lock that the client takes for granted. Whoever may have had it since has not seen the child, and so
    /// fails the commit.
    FromNow,
    /// A parent lock that dates only from the commit. The commit passes an exclusive holder if nothing that was read has changed.
    AtCommit,
}

impl Read {
    /// What the checkers are told of it.
    pub fn access(&self) -> Access {
        match (self.is_of_removal, self.is_of_parent_lock()) {
            (true, _) => Access::EXCLUSIVE,
            (_, true) => SHARED,
            _ => Access::reading(self.columns),
        }
    }

    pub fn is_of_parent_lock(&self) -> bool {
        matches!(self.sharing, Some(Sharing::FromNow | Sharing::AtCommit))
    }

    /// Takes the place of a read that no longer counts, so that marks keep their meaning. Its key is never written.
    fn void() -> Read {
        Read::new(Target::Key(Key::new(0, TableId::LANES, &[])), Columns::NONE, false)
    }

    /// A read of every row in the target.
    pub fn new(target: Target, columns: Columns, required: bool) -> Read {
        Read {
            target,
            columns,
            required,
            is_existence: false,
            is_of_lock: false,
            sharing: None,
            is_gap: false,
            is_of_removal: false,
            selection: None,
        }
    }
}

#[derive(Default)]
pub struct ReadSet {
    reads: Vec<Read>,
    /// Some reads were not kept, so the transaction can never be validated.
    incomplete: bool,
}

impl ReadSet {
    /// Past this, only required reads are kept.
    const LIMIT: usize = 1 << 21;

    pub fn push(&mut self, read: Read) {
        if read.required || self.reads.len() < Self::LIMIT {
            if self.reads.capacity() == 0 {
                self.reads = Vec::with_capacity(FEW_ENTRIES);
            } else if self.reads.len() == self.reads.capacity() && self.reads.len() >= MANY_ENTRIES {
                self.reads.reserve_exact(self.reads.len() / 16);
            }
            self.reads.push(read);
        } else {
            self.incomplete = true;
        }
    }

    /// Has some reads that were made validated at every isolation level.
    pub fn require(&mut self, is_meant: impl Fn(&Read) -> bool) {
        for read in self.reads.iter_mut().filter(|read| is_meant(read)) {
            (read.required, read.selection) = (true, None);
        }
    }

    /// Does without the parent lock `key`, and every other of a removal, by having the searches for children count whole.
    /// False if `key` is no such lock.
    pub fn widen_searches_for_children(&mut self, key: &Key) -> bool {
        let is_so = self.reads.iter().any(|read| read.is_of_removal && read.target.contains(key));
        for read in self.reads.iter_mut().filter(|read| is_so && read.required) {
            read.selection = None;
            if read.is_of_removal {
                *read = Read::void();
            }
        }
        is_so
    }

    /// Splits some reads of ranges, so that they leave `keys` out.
    pub fn cut_out(&mut self, keys: &BTreeSet<Key>, is_meant: impl Fn(&Read) -> bool) {
        let mut later_parts = Vec::new();
        for read in self.reads.iter_mut().filter(|read| is_meant(read)) {
            let whole = read.clone();
            let Target::Range(range) = &mut read.target else { continue };
            for key in keys.range::<Key, _>(past::bounds(&whole.target.range())).rev() {
                let rest =
                    KeyRange { start: key.successor(), end: std::mem::replace(&mut range.end, key.clone()) };
                later_parts.push(Read { target: Target::Range(rest), ..whole.clone() });
            }
        }
        later_parts.into_iter().for_each(|read| self.push(read));
    }

    pub fn since_mut(&mut self, mark: usize) -> impl Iterator<Item = &mut Read> {
        self.reads.iter_mut().skip(mark)
    }

    pub fn give_up(&mut self) {
        self.incomplete = true;
    }

    pub fn is_complete(&self) -> bool {
        !self.incomplete
    }

    pub fn iter(&self) -> impl Iterator<Item = &Read> {
        self.reads.iter()
    }

    pub fn as_slice(&self) -> &[Read] {
        &self.reads
    }

    pub fn mark(&self) -> usize {
        self.reads.len()
    }

    /// The read that was pushed at `mark`, if it was kept.
    pub fn added_since(&mut self, mark: usize) -> Option<&mut Read> {
        self.reads.get_mut(mark)
    }

    pub fn forget_since(&mut self, mark: usize) {
        self.reads.truncate(mark);
    }

    pub fn retract(&mut self, positions: Range<usize>) {
        for read in
            self.reads.iter_mut().take(positions.end).skip(positions.start).filter(|read| !read.required)
        {
            *read = Read::void();
        }
    }

    pub fn retract_parent_locks(&mut self, is_needless: impl Fn(&Key, Sharing) -> bool) {
        for read in self.reads.iter_mut().filter(|read| read.is_of_parent_lock()) {
            if read.sharing.is_some_and(|sharing| is_needless(read.target.start(), sharing)) {
                *read = Read::void();
            }
        }
    }

    /// The shared locks that were taken since `mark` have been given back, so their keys may change.
    pub fn forget_locks_since(&mut self, mark: usize) {
        for read in self.reads.iter_mut().skip(mark) {
            read.required &= !read.is_of_lock;
            if read.is_of_parent_lock() {
                *read = Read::void();
            }
            read.sharing = None;
        }
    }

    /// Drops the reads that begin at some keys, and keeps each parent of a foreign key only once. It voids all marks.
    pub fn forget(&mut self, is_forgotten: impl Fn(&Key) -> bool) {
        let mut parents = HashSet::default();
        self.reads.retain(|read| {
            let (key, is_parent) = (read.target.start(), read.is_existence || read.is_of_parent_lock());
            !is_forgotten(key) && (!is_parent || parents.insert(key.clone()))
        });
    }
}
