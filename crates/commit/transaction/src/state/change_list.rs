//! What a transaction did to the rows of some tables, step by step, for the readers of the row log.
//!
//! The write set has only the last state of each key. It does not say in which order the rows changed, which moved
//! to another key, or what a row was in between. The *logical change list* does. It travels in the entry, and only
//! the row log keeps it.
//!
//! A step carries no row that the log has anyway. It says what it found, and what it left is what the next step
//! at that key found, or else what the transaction committed.
//!
//! A change list that outgrows the entry is [staged](Step::Staged): it is committed ahead, in pieces, as the rows
//! of hidden storage.
//!
//! Invariant: a table is *followed* from the transaction's first change of it, or not at all. So the change list is
//! recorded even while nobody reads it, since a slot may be made before the commit.

use super::MOST_WRITTEN_BYTES;
use super::buffer::Write;
use crate::{Error, Transaction};
use bytes::Bytes;
use protocol::codec::{self, Malformed};
use protocol::{AttemptId, Key, SlotScope, TableId, Time, Topology};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A table that is followed [if that is cheap](Following::IfCheap) is given up once the change list is this long.
pub const MOST_OPTIONAL_STEP_BYTES: usize = 8 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub enum Step {
    Insert(Key),
    Update(Key, Found),
    /// An update that gives the row the second key.
    Move(Key, Key, Found),
    Delete(Key, Found),
    /// Something that the caller has to say about a table.
    TableEvent(TableId, Bytes),
    /// Stands for the steps in so many rows of this hidden storage, by their numbers.
    Staged(TableId, u32),
    /// The writes to this key have left the transaction here, so its entry will not tell what the earlier steps found and left.
    Settled {
        key: Key,
        found: Option<Bytes>,
        left: Option<Bytes>,
    },
    /// A change that was made in a copy of the table, and never was in the write set.
    Copied {
        key: Key,
        found: Option<Bytes>,
        left: Option<Bytes>,
        is_moved: bool,
    },
}

impl Step {
    /// What [`Step::Insert`] of `key` takes in a change list: its length, its kind, the key's length, and the key.
    pub fn bytes_of_insert(key: &[u8]) -> usize {
        size_of::<u32>() + 1 + (key.len().max(1).ilog2() as usize / 7 + 1) + key.len()
    }

    /// Appends it to a change list.
    pub fn write(&self, out: &mut Vec<u8>) {
        put_frame(out, self);
    }
}

/// The row that a step changed.
#[derive(Debug, Serialize, Deserialize)]
pub enum Found {
    /// The committed one, with these amounts added to its columns.
    Committed(Vec<(u16, i128)>),
    /// One of the transaction's own.
    Own(Bytes),
}

/// What a change list says ahead of its steps.
#[derive(Serialize, Deserialize)]
pub struct ChangeList {
    /// Microseconds since 1970, just before the commit.
    pub time: i64,
    /// The steps of any other table are not all there.
    pub followed: Vec<TableId>,
    /// These are not followed, and were changed only before the transaction itself published them.
    pub withheld: Vec<TableId>,
}

/// Reads a change list piece by piece, and holds no more than a piece and a step.
#[derive(Default)]
pub struct ChangeListReader {
    buffer: Vec<u8>,
    /// How much of the buffer has been read.
    offset: usize,
    head: Option<ChangeList>,
    is_headless: bool,
}

impl ChangeListReader {
    /// For [staged](Step::Staged) steps.
    pub fn headless() -> ChangeListReader {
        ChangeListReader { is_headless: true, ..ChangeListReader::default() }
    }

    /// Whether the pieces so far end with a whole step, which has been read.
    pub fn is_exhausted(&self) -> bool {
        self.offset == self.buffer.len()
    }

    /// Adds the row of the attempt's next key in [`TableId::CHANGE_LISTS`].
    pub fn extend(&mut self, piece: &[u8]) {
        self.buffer.drain(..std::mem::take(&mut self.offset));
        self.buffer.extend_from_slice(piece);
    }

    /// `None` if the pieces so far have no further whole step.
    pub fn next_step(&mut self) -> Result<Option<Step>, Malformed> {
        if self.head.is_none() && !self.is_headless {
            self.head = self.next_frame().map(codec::decode).transpose()?;
        }
        self.next_frame().map(codec::decode).transpose()
    }

    /// To be called after the last step.
    pub fn finish(self) -> Result<ChangeList, Malformed> {
        if self.is_exhausted() { self.head.ok_or(Malformed) } else { Err(Malformed) }
    }

    fn next_frame(&mut self) -> Option<&[u8]> {
        let (length, rest) = self.buffer[self.offset..].split_first_chunk()?;
        let frame = rest.get(..u32::from_le_bytes(*length) as usize)?;
        self.offset += length.len() + frame.len();
        Some(frame)
    }
}

/// Appends `value` after its length.
fn put_frame(out: &mut Vec<u8>, value: &impl Serialize) {
    let start = out.len();
    out.extend([0; 4]);
    codec::encode_into(value, out);
    let length = (out.len() - start - 4) as u32;
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// Whether a table is followed.
#[derive(Clone, Copy, PartialEq)]
pub enum Following {
    /// Nobody can ever be sent its changes.
    Never,
    /// It was not cheap, so only the net effect of its changes is known.
    GivenUp,
    /// Given up, then published by the transaction itself, and not changed since.
    Withheld,
    /// Unless that takes much room, or there is no logical slot at the commit.
    IfCheap,
    /// A slot may come to ask for it. So it is given up only if the transaction would otherwise be too large.
    WhileItFits,
    Always,
}

impl Following {
    fn is_followed(self) -> bool {
        self.is_optional() || self == Following::Always
    }

    fn is_optional(self) -> bool {
        matches!(self, Following::IfCheap | Following::WhileItFits)
    }
}

/// Steps of one table that stand and fall with the write at `mark`.
struct Run {
    table: TableId,
    mark: usize,
    bytes: usize,
}

/// A change list in the making.
#[derive(Default)]
pub struct Recording {
    /// Each with the bytes of its steps.
    tables: SmallVec<[(TableId, Following, usize); 4]>,
    /// The storage of the rows that steps have named, each with its table.
    storages: SmallVec<[(TableId, TableId); 4]>,
    /// The storage that has the oldest steps, and in how many rows.
    staged: Option<(TableId, u32)>,
    /// The others, each after its length.
    steps: Vec<u8>,
    /// Up to this length, `steps` has [room](Transaction::expect_steps) that a statement has allowed for.
    expected_bytes: usize,
    /// They divide `steps`, in order.
    runs: SmallVec<[Run; 4]>,
    /// One moment, by the time of day and by the node's clock.
    clock: Option<(i64, Time)>,
    /// Some table is followed whatever it costs.
    is_required: bool,
    has_changed_publications: bool,
    /// These would be owed the steps of a table that it has given up.
    unserved: Vec<SlotScope>,
}

/// Room for the steps of most transactions.
const FIRST_STEP_BYTES: usize = 192;

impl Recording {
    /// Whether it is kept only in case a first slot should come before the commit.
    pub fn is_unwatched(&self) -> bool {
        self.unserved.is_empty()
            && self.tables.iter().all(|it| matches!(it.1, Following::Never | Following::IfCheap))
    }

    /// Whether as many steps again would still be cheap.
    pub fn has_room(&self) -> bool {
        self.steps.len() < MOST_OPTIONAL_STEP_BYTES / 2
    }

    /// What it counts for in the transaction's size.
    pub fn bytes(&self) -> usize {
        if self.is_required { self.bytes_where(|it| it == Following::Always) } else { 0 }
    }

    fn bytes_where(&self, is_chosen: impl Fn(Following) -> bool) -> usize {
        self.tables.iter().filter(|it| is_chosen(it.1)).map(|it| it.2).sum()
    }

    /// Whether it goes into an entry.
    pub fn is_wanted(&self, topology: &Topology) -> bool {
        self.is_required || topology.slot_scopes().next().is_some()
    }

    /// Fails if an attempt under `topology` would lack steps that a slot is owed.
    pub fn check_slot_scopes(&self, topology: &Topology) -> Result<(), Error> {
        let has_come = |unserved: &SlotScope| topology.slot_scopes().any(|it| it == *unserved);
        if self.unserved.iter().any(has_come) { Err(Error::SchemaChanged) } else { Ok(()) }
    }

    /// Says whose steps go into an entry that has `spare_bytes` besides those that are counted.
    fn travelling(&self, spare_bytes: usize) -> impl Fn(Following) -> bool + use<> {
        let fits = self.bytes_where(Following::is_optional) <= spare_bytes;
        move |it| it == Following::Always || fits && it.is_optional()
    }

    fn following(&self, table: TableId) -> Option<Following> {
        self.tables.iter().find(|known| known.0 == table).map(|known| known.1)
    }

    fn tables_where(&self, is_chosen: impl Fn(Following) -> bool) -> Vec<TableId> {
        self.tables.iter().filter(|it| is_chosen(it.1)).map(|it| it.0).collect()
    }

    fn set(&mut self, table: TableId, following: Following) {
        match self.tables.iter_mut().find(|known| known.0 == table) {
            Some(known) => known.1 = following,
            None => self.tables.push((table, following, 0)),
        }
        self.is_required |= following == Following::Always;
    }

    fn give_up(&mut self, table: TableId) {
        if self.following(table).is_some_and(Following::is_followed) {
            self.set(table, Following::GivenUp);
        }
    }

    fn push(&mut self, table: TableId, step: &Step, mark: usize) {
        match self.following(table) {
            Some(Following::IfCheap) if self.steps.len() > MOST_OPTIONAL_STEP_BYTES => {
                return self.give_up(table);
            }
            Some(following) if following.is_followed() => {}
            _ => return,
        }
        let start = self.steps.len();
        if start == 0 {
            self.steps.reserve(FIRST_STEP_BYTES);
        }
        put_frame(&mut self.steps, step);
        let bytes = self.steps.len() - start;
        *self.bytes_of(table) += bytes;
        match self.runs.last_mut() {
            Some(last) if last.table == table && last.mark >= mark => last.bytes += bytes,
            last => {
                let mark = last.map_or(mark, |last| last.mark.max(mark));
                self.runs.push(Run { table, mark, bytes });
            }
        }
    }

    fn bytes_of(&mut self, table: TableId) -> &mut usize {
        &mut self.tables.iter_mut().find(|known| known.0 == table).expect("it has a step").2
    }

    pub fn undo_to(&mut self, mark: usize) {
        while let Some(&Run { table, bytes, .. }) = self.runs.last().filter(|last| last.mark >= mark) {
            self.runs.pop();
            self.steps.truncate(self.steps.len() - bytes);
            *self.bytes_of(table) -= bytes;
        }
    }

    /// The writes to these storages leave the transaction, so the steps that name them mean nothing any more.
    pub fn forget(&mut self, storages: &[TableId]) {
        let forgotten: Vec<_> = self.storages.iter().copied().filter(|it| storages.contains(&it.0)).collect();
        forgotten.into_iter().for_each(|(_, table)| self.give_up(table));
    }

    /// The keys and the rows in which it travels, in order. None if it has nothing to say.
    pub fn pieces(
        &self,
        bucket: u8,
        attempt: AttemptId,
        now: Time,
        spare_bytes: usize,
        piece_bytes: usize,
    ) -> Vec<(Key, Bytes)> {
        let followed = self.tables_where(self.travelling(spare_bytes));
        let withheld = self.tables_where(|it| it == Following::Withheld);
        let Some(clock) = self.clock.filter(|_| followed.len() + withheld.len() > 0) else {
            return Vec::new();
        };
        let (time, mut whole) = (clock.0 + (now - clock.1).as_micros() as i64, Vec::new());
        let (head, mut rest) = (ChangeList { time, followed, withheld }, &self.steps[..]);
        put_frame(&mut whole, &head);
        if let Some((storage, pieces)) = self.staged {
            Step::Staged(storage, pieces).write(&mut whole);
        }
        whole.reserve(self.bytes_where(self.travelling(spare_bytes)));
        for run in &self.runs {
            let steps = rest.split_off(..run.bytes).expect("the runs divide the steps");
            if head.followed.contains(&run.table) {
                whole.extend_from_slice(steps);
            }
        }
        let whole = Bytes::from(whole);
        let piece = |(number, piece): (u32, &[u8])| {
            let mut key = Key::new(bucket, TableId::CHANGE_LISTS, &codec::encode(&attempt));
            key.extend(&number.to_be_bytes());
            (key, whole.slice_ref(piece))
        };
        (0..).zip(whole.chunks(piece_bytes)).map(piece).collect()
    }
}

impl Transaction {
    /// To be asked before each change of `table`. Only the first time is `decide` called.
    #[inline]
    pub fn follows(
        &self,
        table: TableId,
        decide: impl FnOnce() -> Following,
        time_of_day: impl FnOnce() -> i64,
    ) -> bool {
        let known = self.state().writes.change_list.following(table);
        let following = known.unwrap_or_else(|| {
            let (following, now) = (decide(), self.database.now());
            let change_list = &mut self.state().writes.change_list;
            change_list.set(table, following);
            change_list.clock.get_or_insert_with(|| (time_of_day(), now));
            following
        });
        if following == Following::Withheld {
            self.state().writes.change_list.set(table, Following::GivenUp);
        }
        following.is_followed()
    }

    /// The tables that have been changed and are followed.
    pub fn followed_tables(&self) -> Vec<TableId> {
        self.state().writes.change_list.tables_where(Following::is_followed)
    }

    /// Has the commit fail if `scope` has a slot by then.
    pub fn require_no_slot_of(&self, scope: SlotScope) {
        self.state().writes.change_list.unserved.push(scope);
    }

    /// The tables of which a consumer could be told only the net effect, were the transaction to commit now.
    #[inline]
    pub fn given_up_tables(&self) -> Vec<TableId> {
        let writes = &self.state().writes;
        let travels = writes.change_list.travelling(MOST_WRITTEN_BYTES.saturating_sub(writes.bytes()));
        writes.change_list.tables_where(|it| it != Following::Never && !travels(it))
    }

    /// `None` before its first change.
    pub fn following(&self, table: TableId) -> Option<Following> {
        self.state().writes.change_list.following(table)
    }

    /// For a change of which tables are published. `is_added` says whether a table was in no publication, and now is.
    pub fn note_change_of_publications(&self, is_added: impl Fn(TableId) -> bool) {
        let change_list = &mut self.state().writes.change_list;
        change_list.has_changed_publications = true;
        for (table, following, _) in change_list.tables.clone().into_iter().filter(|it| is_added(it.0)) {
            match following {
                Following::IfCheap | Following::WhileItFits => change_list.set(table, Following::Always),
                Following::GivenUp => change_list.set(table, Following::Withheld),
                _ => {}
            }
        }
    }

    pub fn has_changed_publications(&self) -> bool {
        self.state().writes.change_list.has_changed_publications
    }

    /// For a table that [`Self::follows`] has been asked about, and that changes in a way that the change list cannot tell.
    pub fn stop_following(&self, table: TableId) {
        self.state().writes.change_list.give_up(table);
    }

    /// Whether the writes to `storage` must stay in the write set, since a change list that is needed refers to them.
    pub fn must_keep_writes_to(&self, storage: TableId) -> bool {
        let change_list = &self.state().writes.change_list;
        change_list
            .storages
            .iter()
            .any(|it| it.0 == storage && change_list.following(it.1) == Some(Following::Always))
    }

    /// Adds the change of a row of `table`, from the key `old` to `new`, which has yet to be written. The change list may grow to
    /// twice its size, which must fit in `memory_left` unless its table is followed always.
    pub fn add_step(&self, table: TableId, [old, new]: [Option<Key>; 2], memory_left: fn() -> usize) {
        let writes = &mut self.state().writes;
        let bytes = writes.change_list.steps.len();
        if bytes > MOST_OPTIONAL_STEP_BYTES.max(writes.change_list.expected_bytes)
            && writes.change_list.following(table) == Some(Following::WhileItFits)
            && bytes > MOST_WRITTEN_BYTES.min(memory_left() / 2)
        {
            writes.change_list.give_up(table);
        }
        if !writes.change_list.following(table).is_some_and(Following::is_followed) {
            return;
        }
        let storage = old.as_ref().or(new.as_ref()).and_then(Key::table).expect("a row has a key");
        if !writes.change_list.storages.contains(&(storage, table)) {
            writes.change_list.storages.push((storage, table));
        }
        let found = match old.as_ref().and_then(|key| writes.get(key)) {
            Some(Write::Put(row)) => Found::Own(row.clone()),
            Some(delta @ Write::Add { .. }) => Found::Committed(delta.amounts().collect()),
            _ => Found::Committed(Vec::new()),
        };
        let step = match (old, new) {
            (Some(old), Some(new)) if old == new => Step::Update(old, found),
            (Some(old), Some(new)) => Step::Move(old, new, found),
            (Some(old), None) => Step::Delete(old, found),
            (None, new) => Step::Insert(new.expect("a row has a key")),
        };
        let mark = writes.mark();
        writes.change_list.push(table, &step, mark);
    }

    /// Makes just enough room for `bytes` of steps of `table`, or gives it up now if it would be on the way.
    pub fn expect_steps(&self, table: TableId, bytes: usize) {
        let change_list = &mut self.state().writes.change_list;
        let total = change_list.steps.len() + bytes;
        if change_list.following(table) == Some(Following::IfCheap) && total > MOST_OPTIONAL_STEP_BYTES {
            return change_list.give_up(table);
        }
        change_list.steps.reserve_exact(bytes);
        change_list.expected_bytes = total;
    }

    /// Adds a step that is undone with the next write. That must be of the same statement.
    pub fn add_step_before_write(&self, table: TableId, step: &Step) {
        let writes = &mut self.state().writes;
        let mark = writes.mark();
        writes.change_list.push(table, step, mark);
    }

    /// Adds a step that is undone with the last write. That must be of the same statement.
    pub fn add_step_after_write(&self, table: TableId, step: &Step) {
        let writes = &mut self.state().writes;
        let mark = writes.mark().checked_sub(1).expect("the step follows a write");
        writes.change_list.push(table, step, mark);
    }

    /// Takes out the steps so far, for the caller to stage them. It must go on to [say where](Self::note_staged_steps), or
    /// else not commit. No earlier savepoint may be rolled back to.
    pub fn take_steps(&self) -> Vec<u8> {
        let change_list = &mut self.state().writes.change_list;
        change_list.expected_bytes = 0;
        let (mut steps, mut read, mut kept) = (std::mem::take(&mut change_list.steps), 0, 0);
        for run in std::mem::take(&mut change_list.runs) {
            if change_list.following(run.table).is_some_and(Following::is_followed) {
                steps.copy_within(read..read + run.bytes, kept);
                kept += run.bytes;
            }
            read += run.bytes;
            *change_list.bytes_of(run.table) -= run.bytes;
        }
        steps.truncate(kept);
        steps
    }

    /// What [`Self::note_staged_steps`] was last told.
    pub fn staged_steps(&self) -> Option<(TableId, u32)> {
        self.state().writes.change_list.staged
    }

    /// All steps so far are in so many rows of `storage`. They [settle](Step::Settled) each changed key of the `settled`
    /// storages, whose writes may therefore be forgotten.
    pub fn note_staged_steps(&self, storage: TableId, pieces: u32, settled: &[TableId]) {
        let change_list = &mut self.state().writes.change_list;
        assert!(change_list.steps.is_empty(), "steps were added while the earlier ones were being staged");
        change_list.staged = Some((storage, pieces));
        change_list.storages.retain(|it| !settled.contains(&it.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_size_of_an_insert_is_foreseen_exactly() {
        for length in [5, 10, 127, 128, 16_383, 16_384] {
            let (key, mut written) = (vec![1; length], Vec::new());
            Step::Insert(key[..].into()).write(&mut written);
            assert_eq!(Step::bytes_of_insert(&key), written.len(), "for a key of {length} bytes");
        }
    }
}
