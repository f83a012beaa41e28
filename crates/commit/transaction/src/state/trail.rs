//! What a transaction did to the rows of some tables, step by step, for the readers of the row log.
//!
//! The write set has only the last state of each key. It does not say in which order the rows changed, which moved
//! to another key, or what a row was in between. The *trail* does. It travels in the entry, and only the row log keeps it.
//!
//! A step carries no row that the log has anyway. It says what it found, and what it left is what the next step
//! at that key found, or else what the transaction committed.
//!
//! Invariant: a table is *followed* from the transaction's first change of it, or not at all. So the trail is recorded
//! even while nobody reads it, since a slot may be made before the commit.

use super::buffer::Write;
use crate::{LOGICAL_SLOT_PREFIX, Transaction};
use bytes::Bytes;
use protocol::codec::{self, Malformed, put_bytes, take_bytes};
use protocol::{AttemptId, Key, TableId, Time, Topology};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A table that does not have to be followed is given up once the trail is this long.
const MOST_OPTIONAL_BYTES: usize = 8 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub enum Step {
    Insert(Key),
    Update(Key, Found),
    /// An update that gives the row the second key.
    Move(Key, Key, Found),
    Delete(Key, Found),
    /// Something that the caller has to say about a table.
    Remark(TableId, Bytes),
}

/// The row that a step changed.
#[derive(Debug, Serialize, Deserialize)]
pub enum Found {
    /// The committed one, with these amounts added to its columns.
    Committed(Vec<(u16, i128)>),
    /// One of the transaction's own.
    Own(Bytes),
}

/// A trail, as a reader gets it.
pub struct Trail {
    /// Microseconds since 1970, just before the commit.
    pub time: i64,
    /// The steps of any other table are not all there.
    pub followed: Vec<TableId>,
    pub steps: Vec<Step>,
}

impl Trail {
    /// `bytes` are the rows of one attempt's keys in [`TableId::TRAILS`], joined in order. It calls `pace` for each step.
    pub fn decode(mut bytes: &[u8], pace: impl Fn()) -> Result<Trail, Malformed> {
        let ((time, followed), mut steps) = (codec::decode(take_bytes(&mut bytes)?)?, Vec::new());
        while let Some((length, rest)) = bytes.split_first_chunk() {
            pace();
            let step;
            (step, bytes) = rest.split_at_checked(u32::from_le_bytes(*length) as usize).ok_or(Malformed)?;
            steps.push(codec::decode(step)?);
        }
        Ok(Trail { time, followed, steps })
    }
}

/// Whether a table is followed.
#[derive(Clone, Copy, PartialEq)]
pub enum Following {
    No,
    /// Unless that takes much room, or there is no logical slot at the commit.
    IfCheap,
    Always,
}

/// A trail in the making.
#[derive(Default)]
pub struct Recording {
    tables: SmallVec<[(TableId, Following); 4]>,
    /// The storage of the rows that steps have named, each with its table.
    storages: SmallVec<[(TableId, TableId); 4]>,
    /// Each after its length.
    steps: Vec<u8>,
    /// Where the steps begin that stand and fall with the write at each mark.
    marks: SmallVec<[(usize, usize); 4]>,
    /// One moment, by the time of day and by the node's clock.
    clock: Option<(i64, Time)>,
    /// Some table is followed whatever it costs.
    is_required: bool,
}

impl Recording {
    /// What it counts for in the transaction's size.
    pub fn bytes(&self) -> usize {
        if self.is_required { self.steps.len() } else { 0 }
    }

    /// Whether it goes into an entry that has `spare_bytes` besides those that are counted.
    pub fn is_wanted(&self, topology: &Topology, spare_bytes: usize) -> bool {
        let has_slot = || topology.slots.keys().any(|name| name.starts_with(LOGICAL_SLOT_PREFIX));
        self.is_required || has_slot() && self.steps.len() <= spare_bytes
    }

    fn following(&self, table: TableId) -> Option<Following> {
        self.tables.iter().find(|known| known.0 == table).map(|known| known.1)
    }

    fn followed(&self) -> Vec<TableId> {
        self.tables.iter().filter(|it| it.1 != Following::No).map(|it| it.0).collect()
    }

    fn give_up(&mut self, table: TableId) {
        self.tables.retain(|known| known.0 != table);
        self.tables.push((table, Following::No));
    }

    fn push(&mut self, table: TableId, step: &Step, mark: usize) {
        match self.following(table) {
            Some(Following::IfCheap) if self.steps.len() > MOST_OPTIONAL_BYTES => return self.give_up(table),
            Some(Following::IfCheap | Following::Always) => {}
            Some(Following::No) | None => return,
        }
        if self.marks.last().is_none_or(|last| last.0 < mark) {
            self.marks.push((mark, self.steps.len()));
        }
        let start = self.steps.len();
        self.steps.extend([0; 4]);
        codec::encode_into(step, &mut self.steps);
        let length = (self.steps.len() - start - 4) as u32;
        self.steps[start..start + 4].copy_from_slice(&length.to_le_bytes());
    }

    pub fn undo_to(&mut self, mark: usize) {
        while let Some(&(_, length)) = self.marks.last().filter(|last| last.0 >= mark) {
            self.marks.pop();
            self.steps.truncate(length);
        }
    }

    /// The writes to these storages leave the transaction, so the steps that name them mean nothing any more.
    pub fn forget(&mut self, storages: &[TableId]) {
        let forgotten: Vec<_> = self.storages.iter().copied().filter(|it| storages.contains(&it.0)).collect();
        forgotten.into_iter().for_each(|(_, table)| self.give_up(table));
    }

    /// The keys and the rows in which it travels, in order. None if no table is followed.
    pub fn pieces(&self, bucket: u8, attempt: AttemptId, now: Time, piece_bytes: usize) -> Vec<(Key, Bytes)> {
        let followed = self.followed();
        let Some(clock) = self.clock.filter(|_| !followed.is_empty()) else { return Vec::new() };
        let (time, mut whole) = (clock.0 + (now - clock.1).as_micros() as i64, Vec::new());
        put_bytes(&mut whole, &codec::encode(&(time, followed)));
        whole.extend_from_slice(&self.steps);
        let whole = Bytes::from(whole);
        let piece = |(number, piece): (u32, &[u8])| {
            let mut key = Key::new(bucket, TableId::TRAILS, &codec::encode(&attempt));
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
        let known = self.state().writes.trail.following(table);
        let following = known.unwrap_or_else(|| {
            let (following, now) = (decide(), self.database.now());
            let trail = &mut self.state().writes.trail;
            trail.tables.push((table, following));
            trail.clock.get_or_insert_with(|| (time_of_day(), now));
            trail.is_required |= following == Following::Always;
            following
        });
        following != Following::No
    }

    /// The tables that have been changed and are followed.
    pub fn followed_tables(&self) -> Vec<TableId> {
        self.state().writes.trail.followed()
    }

    /// For a table that is about to change in a way that the trail cannot tell.
    pub fn stop_following(&self, table: TableId) {
        self.state().writes.trail.give_up(table);
    }

    /// Whether the writes to `storage` must stay in the write set, since a trail that is needed refers to them.
    pub fn must_keep_writes_to(&self, storage: TableId) -> bool {
        let trail = &self.state().writes.trail;
        trail.storages.iter().any(|it| it.0 == storage && trail.following(it.1) == Some(Following::Always))
    }

    /// Adds the change of a row of `table`, from the key `old` to `new`, which has yet to be written. `found` is the
    /// row as it was, if an earlier step has left it otherwise than the write set has it.
    pub fn add_step(&self, table: TableId, old: Option<Key>, new: Option<Key>, found: Option<Bytes>) {
        let writes = &mut self.state().writes;
        if writes.trail.following(table) == Some(Following::No) {
            return;
        }
        let storage = old.as_ref().or(new.as_ref()).and_then(Key::table).expect("a row has a key");
        if !writes.trail.storages.contains(&(storage, table)) {
            writes.trail.storages.push((storage, table));
        }
        let found = match (found, old.as_ref().and_then(|key| writes.get(key))) {
            (Some(row), _) => Found::Own(row),
            (None, Some(Write::Put(row))) => Found::Own(row.clone()),
            (None, Some(Write::Add { counters, .. })) => {
                Found::Committed(counters.iter().map(|counter| (counter.column, counter.amount)).collect())
            }
            (None, _) => Found::Committed(Vec::new()),
        };
        let step = match (old, new) {
            (Some(old), Some(new)) if old == new => Step::Update(old, found),
            (Some(old), Some(new)) => Step::Move(old, new, found),
            (Some(old), None) => Step::Delete(old, found),
            (None, new) => Step::Insert(new.expect("a row has a key")),
        };
        let mark = writes.mark();
        writes.trail.push(table, &step, mark);
    }

    /// Adds a remark, which is undone with the last write. That must be of the same statement.
    pub fn add_remark(&self, table: TableId, remark: Bytes) {
        let writes = &mut self.state().writes;
        let mark = writes.mark().checked_sub(1).expect("a remark follows a write");
        writes.trail.push(table, &Step::Remark(table, remark), mark);
    }
}
