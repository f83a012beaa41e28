//! An ordinary load of rows that are so many that their keys take most of the statement's memory.
//!
//! Any other write keeps several things for each row: a lock on its key, a read of its parent, and room for a
//! change list that may double. This one locks no row, as a staged load would not, keeps each parent once, and
//! knows its change list's size.
//!
//! Invariant: nothing is written or required until all is known to fit. So the load can still be staged instead.

use context::failure::Outcome;
use context::table_locks;
use ddl::stage::Stage;
use executor::{Change, Changes, Parents, change_list, write};
use governor::Earmark;
use planner::plan::Layout;
use protocol::TableId;
use types::Value;

use super::{BATCH_ROWS, Load, OldRows, Writing};

/// The memory that any other write may take for each key, however narrow its row is.
const MEMORY_PER_KEY: usize = 384;
/// And for each parent that a row names.
const MEMORY_PER_PARENT: usize = 128;
/// And for each row, if a consumer may want its steps.
const MEMORY_PER_STEP: usize = 128;
/// What each key takes while its batch is being written.
const MEMORY_PER_KEY_OF_BATCH: usize = 256;
const SPARE_MEMORY: usize = 4 << 20;

/// What a load may take as an ordinary write.
pub(super) struct Room {
    /// What any other write would have left, after the rows so far.
    memory_left: usize,
    /// What such a write takes for each row, but for its values.
    memory_per_row: usize,
    /// Whether it would also hold all their values, twice.
    holds_values: bool,
    memory: usize,
    /// The part of that which the keys of one batch take.
    memory_for_keys_of_batch: usize,
    /// Of the rows so far: how many they are, what their values take, and the most that one's do.
    rows: usize,
    value_bytes: usize,
    widest_row_bytes: usize,
    /// Of the transaction's one commit, if the change list counts against that.
    entry_bytes: usize,
    /// A longer change list is given up.
    change_list_bytes: usize,
}

impl Room {
    /// For a load that has gathered its first rows.
    pub fn of(load: &Load) -> Room {
        let Load { context, transaction, layout, .. } = load;
        let (table, memory) = (&layout.table, governor::memory_left());
        // Any other write that cannot go in batches holds all its rows at once, and their parents.
        let is_one_piece = matches!(load.writing, Writing::AtTheEnd(_)) && !load.is_plain();
        let holds_values = is_one_piece && table.successor.is_none();
        let parents = if holds_values { table.foreign_keys.len() } else { 0 };
        let steps = usize::from(!change_list::is_cheap(context, transaction, table));
        Room {
            memory_left: memory,
            memory_per_row: MEMORY_PER_KEY * layout.indexes.len()
                + MEMORY_PER_PARENT * parents
                + MEMORY_PER_STEP * steps,
            holds_values,
            // Each row is written again for a successor, with a read and an entry that leads there.
            memory: if table.successor.is_some() { 0 } else { memory },
            memory_for_keys_of_batch: BATCH_ROWS * MEMORY_PER_KEY_OF_BATCH * layout.indexes.len(),
            rows: 0,
            value_bytes: 0,
            widest_row_bytes: 0,
            entry_bytes: match change_list::is_watched(context, transaction, table) {
                true => transaction.spare_bytes(),
                false => usize::MAX,
            },
            change_list_bytes: change_list::most_bytes(context, transaction, table),
        }
    }

    /// Each row counts with its own size, since the first ones may be far wider than the rest.
    pub fn count(&mut self, row: &[Value]) {
        let bytes = value_bytes(row);
        (self.rows, self.value_bytes) = (self.rows + 1, self.value_bytes + bytes);
        self.widest_row_bytes = self.widest_row_bytes.max(bytes);
        let values = if self.holds_values { 2 * bytes } else { 0 };
        self.memory_left = self.memory_left.saturating_sub(self.memory_per_row + values);
    }

    /// Whether the rows so far fit, however they are written.
    pub fn has_few_rows(&self) -> bool {
        self.memory_left > 0
    }

    /// Whether the rows of `stage` fit, but for their parents.
    pub fn holds(&self, stage: &Stage) -> bool {
        self.memory_for(stage) < self.memory
    }

    /// Whether the transaction's commit has room for the rows of `stage`.
    pub fn can_commit(&self, stage: &Stage) -> bool {
        stage.unsent_bytes() + stage.step_bytes() < self.entry_bytes
    }

    /// A batch ends once its values take this much.
    fn batch_bytes(&self) -> usize {
        BATCH_ROWS * self.value_bytes.div_ceil(self.rows.max(1))
    }

    fn memory_for(&self, stage: &Stage) -> usize {
        let change_list_bytes = Some(stage.step_bytes()).filter(|bytes| *bytes <= self.change_list_bytes);
        let batch_memory = 2 * (self.batch_bytes() + self.widest_row_bytes) + self.memory_for_keys_of_batch;
        stage.memory_as_writes() + change_list_bytes.unwrap_or(0) + batch_memory + SPARE_MEMORY
    }
}

/// What a load needs before its first write.
pub(super) struct Provisions {
    /// Of all its rows, by foreign key.
    parents: Vec<Parents>,
    /// Loads that end together would otherwise all count on the same memory.
    _memory: Earmark,
}

impl Load<'_> {
    /// `None` if the rows of `stage` do not fit beside their parents, or lack one.
    pub(super) async fn provide_for(&self, stage: &Stage<'_>, room: &Room) -> Outcome<Option<Provisions>> {
        let (Load { context, transaction, layout, .. }, table) = (self, &self.layout.table);
        if matches!(self.writing, Writing::AtTheEnd(_)) && table_locks::is_due(context, table.oid) {
            table_locks::lock_for_writing(context, transaction, table.oid).await?;
        }
        // The query may have taken more since the load began. The stage's own goes as its rows are written.
        let (left, needed) = (governor::memory_left().saturating_add(stage.memory()), room.memory_for(stage));
        let find_room = |more: usize| Some(needed + more).filter(|bytes| *bytes < left).and_then(Earmark::of);
        let (mut all, mut keys) = (Vec::new(), table.foreign_keys.iter());
        let is_only_way = keys.len() > 0 && self.look_at_old_rows().await? == OldRows::NotToBeCopied;
        while let Some(_memory) = Parents::make_fit(&mut all, is_only_way, find_room) {
            let Some(key) = keys.next() else { return Ok(Some(Provisions { parents: all, _memory })) };
            let found =
                Parents::find(context, transaction, table, key, || batches(layout, room, stage.held_rows()))
                    .await?;
            let Some(parents) = found else { break };
            all.push(parents);
        }
        Ok(None)
    }

    pub(super) async fn write_narrow_rows(
        &self,
        stage: Stage<'_>,
        room: &Room,
        provisions: Provisions,
    ) -> Outcome<()> {
        let (Load { context, transaction, layout, .. }, table) = (self, &self.layout.table);
        for (key, parents) in table.foreign_keys.iter().zip(provisions.parents) {
            parents.require(context, transaction, table, key);
        }
        if change_list::follows(context, transaction, table) {
            transaction.expect_steps(TableId(table.oid), stage.step_bytes());
        }
        for rows in batches(layout, room, stage.into_rows()) {
            let rows = rows?.into_iter().map(|row| Change::Row { old: None, new: Some(row) }).collect();
            let changes = Changes { layout: layout.clone(), rows };
            transaction.fold_reads_into_writes(write(context, transaction, &changes, None)).await?;
        }
        Ok(())
    }
}

fn value_bytes(row: &[Value]) -> usize {
    size_of::<Vec<Value>>() + row.iter().map(Value::size_bytes).sum::<usize>()
}

fn batches(
    layout: &Layout,
    room: &Room,
    mut stored: impl Iterator<Item: AsRef<[u8]>>,
) -> impl Iterator<Item = types::Result<Vec<Vec<Value>>>> {
    let most_bytes = room.batch_bytes();
    let mut next_batch = move || {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while rows.len() < BATCH_ROWS
            && bytes < most_bytes
            && let Some(row) = stored.next()
        {
            governor::work(1);
            let row = layout.decode_all(row.as_ref())?;
            bytes += value_bytes(&row);
            rows.push(row);
        }
        Ok((!rows.is_empty()).then_some(rows))
    };
    std::iter::from_fn(move || next_batch().transpose())
}
