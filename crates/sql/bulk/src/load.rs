//! COPY and INSERT … SELECT, which may be of any size.
//!
//! A large load gives its table new storage, as TRUNCATE would, and [stages](ddl::stage) the rows there. If the
//! table has rows already, they are copied there too. Any other load is an ordinary write.
//!
//! Invariant: the storage that a load replaces is either empty when the load commits, or has been copied and not
//! written since. So no row of another transaction is lost with it.

mod commit;
mod narrow;
mod newcomers;
mod rewrite;
mod spill;

use std::rc::Rc;

use catalog::{Catalog, Oid, Table, Validity};
use context::failure::{Failure, Outcome};
use context::{Context, table_locks};
use ddl::stage::Stage;
use executor::{
    Change, Changes, CopiedOrphans, CopiedParents, Execution, Reservation, TableReader, apply, change_list,
    first_key, is_of_a_row,
};
use planner::bind::Binder;
use planner::plan::{Action, Layout, Node, Program};
use protocol::{Key, TableId};
use transaction::{Departures, Isolation, Reading, Transaction, Wait};
use types::{Error, Value, code};

pub use self::commit::{check_fit, commit, may_catch_up};
use self::narrow::Room;
pub use self::rewrite::rewrite_table;
pub use self::spill::Spill;

/// An ordinary COPY writes this many rows at a time, with one round trip to see that their keys are free.
pub(crate) const BATCH_ROWS: usize = 8192;
/// The rows that are held back may take one part in this many of the memory that the statement has left.
const HELD_SHARE_OF_MEMORY: usize = 3;
/// Up to this many are kept as values, while they take one part in so many of what could be held back.
const MOST_UNDECIDED_ROWS: usize = 2 * BATCH_ROWS;
const UNDECIDED_SHARE_OF_ROOM: usize = 16;

/// When a load that is not staged makes its writes.
#[derive(Clone, Copy)]
pub enum Writing {
    InBatches,
    /// Because the statement must not see them. It may wait for a rival, and then has to be run again.
    AtTheEnd(Wait),
}

/// New rows on their way into one table.
pub struct Load<'a> {
    statement: &'a Execution<'a>,
    context: &'a Context,
    transaction: &'a Transaction,
    layout: Rc<Layout>,
    writing: Writing,
    /// Those that have been neither written nor given to the stage.
    rows: Vec<Vec<Value>>,
    memory: Reservation<'a>,
    route: Route<'a>,
    /// Of the rows that have been given to the stage.
    parents: CopiedParents,
    /// How many it has been given.
    count: u64,
    /// It will be given no more.
    is_read_whole: bool,
}

enum Route<'a> {
    /// There are too few rows yet to be worth a look at the table.
    Undecided,
    Ordinary,
    Replacing(Box<Replacement<'a>>),
}

/// New storage for the table, which is used only if the rows turn out to be many.
struct Replacement<'a> {
    stage: Stage<'a>,
    /// The one in which the table has that storage.
    catalog: Catalog,
    /// The stage holds back its rows until they take this much.
    held_bytes: usize,
    /// Or until they are many, and outgrow this.
    room: Room,
    /// `None` while it holds them back.
    old_rows: Option<OldRows>,
}

/// What the storage that is to be replaced holds.
#[derive(Clone, Copy, PartialEq)]
enum OldRows {
    None,
    ToBeCopied,
    /// So the load stays an ordinary write, and fails if it is too large for one.
    NotToBeCopied,
}

impl<'a> Load<'a> {
    pub fn new(statement: &'a Execution<'a>, layout: Rc<Layout>, writing: Writing) -> Load<'a> {
        let (Execution { context, transaction, .. }, memory) = (statement, statement.reservation());
        Load {
            statement,
            context,
            transaction,
            layout,
            writing,
            rows: Vec::new(),
            memory,
            route: Route::Undecided,
            parents: CopiedParents::default(),
            count: 0,
            is_read_whole: false,
        }
    }

    /// Adds a row that has passed its checks.
    pub async fn push(&mut self, row: Vec<Value>) -> Outcome<()> {
        self.count += 1;
        if matches!(self.route, Route::Replacing(_)) {
            self.note_parents(&row);
            if self.parents.are_many() {
                Box::pin(self.queue_for_parents()).await?;
            }
        }
        if let Route::Replacing(replacement) = &mut self.route {
            replacement.room.count(&row);
            replacement.stage.push(&row).await?;
            let Replacement { stage, held_bytes, room, old_rows, .. } = &**replacement;
            let are_too_many = !room.has_few_rows() && !room.holds(stage) || !room.can_commit(stage);
            if old_rows.is_none() && (stage.unsent_bytes() >= *held_bytes || are_too_many) {
                Box::pin(self.stop_holding_back()).await?;
            }
            return Ok(());
        }
        self.keep(row)?;
        if self.has_many_rows() && matches!(self.route, Route::Undecided) {
            if self.may_stay_undecided() {
                return Ok(());
            }
            self.route = Box::pin(self.choose_route()).await?;
        }
        if self.rows.len() < BATCH_ROWS { Ok(()) } else { Box::pin(self.write_if_due()).await }
    }

    fn note_parents(&mut self, row: &[Value]) {
        if self.context.locks_keys() {
            self.parents.note(&self.layout.table, row);
        }
    }

    async fn queue_for_parents(&mut self) -> Outcome<()> {
        let (parents, table) = (std::mem::take(&mut self.parents), self.layout.table.clone());
        // An `INSERT` can run again.
        let locks_later = self.wait().is_some();
        self.alongside(parents.queue(self.context, self.transaction, &table, locks_later)).await
    }

    fn has_many_rows(&self) -> bool {
        self.rows.len() >= BATCH_ROWS || self.memory.bytes() >= self.context.services.bulk.stride.batch_bytes
    }

    /// A load of this size into a table that others use is an ordinary write. To give its rows to a stage meanwhile
    /// would only encode and decode each of them once more.
    fn may_stay_undecided(&self) -> bool {
        let room =
            self.context.services.bulk.shared_table_bytes.min(governor::memory_left() / HELD_SHARE_OF_MEMORY);
        self.rows.len() < MOST_UNDECIDED_ROWS
            && self.memory.bytes() < room / UNDECIDED_SHARE_OF_ROOM
            && !self.context.state.borrow().staged.own_storage.contains(&self.layout.table.indexes[0].storage)
    }

    /// Waits for `work`, such as the next rows, without holding up those that are being staged.
    pub async fn alongside<T>(&mut self, work: impl Future<Output = Outcome<T>>) -> Outcome<T> {
        match &mut self.route {
            Route::Replacing(replacement) => replacement.stage.alongside(work).await,
            _ => work.await,
        }
    }

    pub async fn finish(mut self) -> Outcome<()> {
        self.is_read_whole = matches!(self.route, Route::Undecided) && self.has_many_rows();
        if matches!(self.route, Route::Replacing(_)) {
            Box::pin(self.queue_for_parents()).await?;
        }
        let mut provisions = None;
        if let Route::Replacing(held) = &self.route
            && held.old_rows.is_none()
            && !held.room.has_few_rows()
        {
            if !self.layout.table.has_exclusions() {
                provisions = Box::pin(self.provide_for(&held.stage, &held.room)).await?;
            }
            if provisions.is_none() {
                self.is_read_whole = true;
                Box::pin(self.stop_holding_back()).await?;
            }
        }
        if let Route::Replacing(replacement) = std::mem::replace(&mut self.route, Route::Ordinary) {
            if replacement.old_rows.is_some() {
                return Box::pin(self.replace_storage(*replacement)).await;
            }
            if let Some(provisions) = provisions {
                return Box::pin(self.write_narrow_rows(replacement.stage, &replacement.room, provisions))
                    .await;
            }
            self.is_read_whole = true;
            Box::pin(self.take_back(replacement.stage)).await?;
        }
        self.write().await
    }

    /// The next row has met `failure`. A duplicate among the earlier ones comes first. They are undone with the statement.
    async fn earliest_failure(mut self, failure: Failure) -> Failure {
        if !matches!(self.route, Route::Replacing(_)) {
            return self.statement.earliest_failure_after(self.take_changes(), failure).await;
        } else if !is_of_a_row(&failure) {
            return failure;
        }
        let table = self.layout.table.clone();
        let is_early = |error: &Error| {
            (error.code == code::UNIQUE_VIOLATION || error.code == code::EXCLUSION_VIOLATION)
                && table.deferrable_constraints().all(|(_, name)| error.constraint.as_deref() != Some(name))
        };
        match self.finish().await {
            Err(Failure::Sql(error)) if !is_early(&error) && error.code != code::QUERY_CANCELED => failure,
            Err(earlier) => earlier,
            Ok(()) => failure,
        }
    }

    /// Lets the stage begin, or else gives it up.
    async fn stop_holding_back(&mut self) -> Outcome<()> {
        let Route::Replacing(mut replacement) = std::mem::replace(&mut self.route, Route::Ordinary) else {
            unreachable!("only a replacement holds rows back")
        };
        match self.look_at_old_rows().await? {
            OldRows::NotToBeCopied => self.take_back(replacement.stage).await?,
            old_rows => {
                if old_rows == OldRows::ToBeCopied {
                    replacement.stage.watch(self.layout.indexes[0].storage);
                }
                replacement.old_rows = Some(old_rows);
                replacement.stage.is_holding_back = false;
                self.route = Route::Replacing(replacement);
            }
        }
        Ok(())
    }

    async fn look_at_old_rows(&self) -> Outcome<OldRows> {
        let (table, storage) = (&self.layout.table, self.layout.indexes[0].storage);
        if is_empty(self.transaction, storage).await? {
            return Ok(OldRows::None);
        }
        // The foreign keys are checked for all rows of the new storage, which old rows need not pass.
        let may_copy = table.foreign_keys.iter().all(|key| key.validity == Validity::Valid)
            && !change_list::is_published(&self.context.catalog(), table.oid)
            && rewrite::is_worth_copying(self.transaction, storage).await?;
        Ok(if may_copy { OldRows::ToBeCopied } else { OldRows::NotToBeCopied })
    }

    /// Makes ordinary writes of the rows that `stage` has held back.
    async fn take_back(&mut self, stage: Stage<'_>) -> Outcome<()> {
        for stored in stage.into_rows() {
            self.keep(self.layout.decode_all(&stored)?)?;
            self.write_if_due().await?;
        }
        Ok(())
    }

    fn keep(&mut self, row: Vec<Value>) -> Outcome<()> {
        self.memory.add_row(&row)?;
        self.rows.push(row);
        Ok(())
    }

    async fn write_if_due(&mut self) -> Outcome<()> {
        let table = &self.layout.table;
        // A row may refer to a later one, so a table that refers to itself is checked at the end.
        let is_due = self.rows.len() >= BATCH_ROWS
            && (matches!(self.writing, Writing::InBatches) || self.is_read_whole && self.is_plain())
            && table
                .foreign_keys
                .iter()
                .all(|key| key.parent != table.oid && !table.ancestors.contains(&key.parent));
        match (is_due, self.writing, self.transaction) {
            (false, ..) => Ok(()),
            // The client may have seen a key freed before it sent the row that takes it.
            (true, Writing::InBatches, transaction) => transaction.at_own_snapshot(self.write()).await,
            (true, Writing::AtTheEnd(_), _) => self.write().await,
        }
    }

    /// Whether its ordinary writes leave nothing behind for each row but the write set: no lock, parent or step.
    fn is_plain(&self) -> bool {
        let table = &self.layout.table;
        table.foreign_keys.is_empty()
            && table.successor.is_none()
            && (matches!(self.writing, Writing::InBatches) || !self.context.locks_keys())
            && change_list::is_cheap(self.context, self.transaction, table)
    }

    /// Whether it is large, and locks no key but those of its own rows.
    fn locks_only_new_keys(&self) -> bool {
        let table = &self.layout.table;
        self.is_read_whole
            && self.context.locks_keys()
            && table.foreign_keys.is_empty()
            && table.successor.is_none()
    }

    fn wait(&self) -> Option<Wait> {
        if let Writing::AtTheEnd(wait) = self.writing { Some(wait) } else { None }
    }

    fn take_changes(&mut self) -> Changes {
        let rows = self.rows.drain(..).map(|row| Change::Row { old: None, new: Some(row) }).collect();
        Changes { layout: self.layout.clone(), rows }
    }

    async fn write(&mut self) -> Outcome<()> {
        if !self.rows.is_empty() {
            let (wait, changes) = (self.wait(), vec![self.take_changes()]);
            let write = self.transaction.fold_reads_into_writes(apply(self.statement, changes, wait));
            let write = self.statement.keeping_to_its_source(Box::pin(write));
            if wait.is_some() && self.locks_only_new_keys() {
                // The table's lock is not one of those.
                let table = self.layout.table.oid;
                Box::pin(table_locks::lock_for_writing(self.context, self.transaction, table)).await?;
                self.transaction.lock_new_keys(write).await?;
            } else {
                write.await?;
            }
        }
        self.memory.clear();
        Ok(())
    }

    async fn choose_route(&mut self) -> Outcome<Route<'a>> {
        let (context, transaction) = (self.context, self.transaction);
        let (oid, old_storage) = (self.layout.table.oid, self.layout.table.indexes[0].storage);
        transaction.guard_schema(TableId(oid));
        executor::settle_keys(context, transaction, &self.layout).await?;
        let (catalog, layout) = with_new_storage(context, oid).await?;

        // Replacing storage fails the table's other writers, and copies its rows. So where there can be any of
        // either, it is done only for a load that an ordinary transaction could not hold.
        let is_own = context.state.borrow().staged.own_storage.contains(&old_storage);
        let held_bytes = if is_own && is_empty(transaction, TableId(old_storage)).await? {
            0
        } else {
            context.services.bulk.shared_table_bytes.min(governor::memory_left() / HELD_SHARE_OF_MEMORY)
        };
        let mut room = Room::of(self);
        let indexes = 0..layout.indexes.len();
        let mut stage = Stage::new(context, transaction, layout, indexes);
        stage.is_holding_back = true;
        stage.are_rows_new = true;
        for row in std::mem::take(&mut self.rows) {
            room.count(&row);
            self.note_parents(&row);
            stage.push(&row).await?;
        }
        self.memory.clear();
        let held_bytes = held_bytes.max(context.services.bulk.stride.batch_bytes);
        Ok(Route::Replacing(Box::new(Replacement { stage, catalog, held_bytes, room, old_rows: None })))
    }

    async fn replace_storage(&self, replacement: Replacement<'_>) -> Outcome<()> {
        let Load { context, transaction, layout, .. } = self;
        let (Replacement { mut stage, mut catalog, old_rows, .. }, old_storage) =
            (replacement, layout.indexes[0].storage);
        let (mut copied_after, mut orphans) = (None, CopiedOrphans::default());
        if old_rows == Some(OldRows::ToBeCopied) {
            // A consumer is sent only the new rows, and tells them from the copies by when they were staged.
            if change_list::is_watched(context, transaction, &layout.table) {
                copied_after = Some(stage.settle().await?);
            }
            stage.are_rows_new = false;
            transaction.require_table(old_storage);
            transaction.note_copy(TableId(catalog.table(layout.table.oid).indexes[0].storage), old_storage);
            let note = async |rows: &[Vec<Value>]| orphans.note(context, transaction, layout, rows).await;
            copy_into(&mut stage, transaction, layout, Reading::Untracked, note).await?;
        } else {
            replace_empty(context, &mut catalog, layout);
        }
        stage.finish().await?;
        let are_new_rows_known = copied_after.is_some() || old_rows == Some(OldRows::None);
        // No row has this key, so it only says that the table has new ones.
        transaction.note_new_row(&Key::new(0, old_storage, &[]))?;
        adopt_copy(context, transaction, (catalog, are_new_rows_known), layout, Departures::default())?;
        change_list::note_load(context, transaction, layout.table.oid, self.count, copied_after);
        // The parents of rows that were only copied must stay free.
        let locks_parents =
            transaction.isolation() == Isolation::ReadCommitted && old_rows == Some(OldRows::None);
        ddl::check_loaded_rows(
            context,
            transaction,
            layout.table.oid,
            &orphans,
            self.wait().filter(|_| locks_parents),
        )
        .await
    }
}

/// As [`ddl::adopt_new_storage`], for a table that had the layout `old`. Its commit tells those who wait what has become of their rows.
fn adopt_copy(
    context: &Context,
    transaction: &Transaction,
    (catalog, are_new_rows_known): (Catalog, bool),
    old: &Layout,
    departures: Departures,
) -> Outcome<()> {
    let copy = TableId(catalog.table(old.table.oid).indexes[0].storage);
    ddl::adopt_new_storage(context, transaction, catalog, are_new_rows_known)?;
    if context.locks_keys() {
        transaction.note_departures(departures.with_handover(old.indexes[0].storage, copy));
    }
    Ok(())
}

/// Gives `stage` every row that the transaction sees in the storage of `old`, and lets `note` see them too.
async fn copy_into(
    stage: &mut Stage<'_>,
    transaction: &Transaction,
    old: &Layout,
    reading: Reading,
    mut note: impl AsyncFnMut(&[Vec<Value>]) -> Outcome<()>,
) -> Outcome<()> {
    let mut reader = TableReader::new(old, reading);
    while let Some(rows) = stage.alongside(reader.next(transaction, old)).await? {
        stage.alongside(note(&rows)).await?;
        for row in &rows {
            stage.push(row).await?;
        }
    }
    Ok(())
}

/// Has the commit see that the storage of `old`, which the table no longer has in `catalog`, is still empty.
fn replace_empty(context: &Context, catalog: &mut Catalog, old: &Layout) {
    let storage = old.indexes[0].storage;
    context.state.borrow_mut().staged.replaced.push(storage);
    let table = Table::clone(catalog.table(old.table.oid));
    catalog.put(Table { loaded_over: Some(storage.0), ..table });
}

/// This does not count as a read. A commit that relies on it looks again.
async fn is_empty(transaction: &Transaction, storage: TableId) -> Outcome<bool> {
    Ok(first_key(transaction, storage, Reading::Schema).await?.is_none())
}

/// A copy of the catalog in which a table and its indexes have new, empty storage, and the table's layout there.
async fn with_new_storage(context: &Context, oid: Oid) -> Outcome<(Catalog, Rc<Layout>)> {
    let mut table = Table::clone(context.catalog().table(oid));
    let storages = context.services.draw_oids(table.indexes.len(), context.catalog().wraparound).await?;
    table.indexes.iter_mut().zip(storages).for_each(|(index, storage)| index.storage = storage);
    let mut catalog = Catalog::clone(&context.catalog());
    catalog.put(table);
    let layout = Binder::new(context, &catalog).layout(catalog.table(oid))?;
    Ok((catalog, layout))
}

/// Whether `program` only inserts the rows of a query, and so can be run by [`insert_rows_of_query`].
#[inline]
pub fn is_plain_insert_of_query(program: &Program) -> bool {
    let Node::Write(write) = &program.plan.node else { return false };
    matches!(write.action, Action::Insert { on_conflict: None, .. })
        && !matches!(program.plan.inputs[0].node, Node::Unit | Node::Values { .. })
        && program.columns.is_none()
        && write.layout.table.triggers.is_empty()
        && write.layout.family.is_none()
        && !program.nesting.is_interleaved
        && program.ctes.iter().all(|cte| !cte.writes)
}

/// Returns how many rows there were.
pub async fn insert_rows_of_query(
    context: &Context,
    transaction: &Transaction,
    program: &Program,
    parameters: &[Value],
) -> Outcome<u64> {
    let Node::Write(write) = &program.plan.node else { unreachable!("the program is an insert") };
    let Action::Insert { values, .. } = &write.action else { unreachable!("the program is an insert") };
    let execution = Execution::new(context, transaction, program, parameters);
    execution.use_definitions(&write.layout);
    let writing = Writing::AtTheEnd(context.lock_wait());
    let mut load = Load::new(&execution, write.layout.clone(), writing);
    let (mut cursor, mut count) = (execution.open(&program.plan.inputs[0]), 0);
    let mut next_row = async || match cursor.next().await? {
        true => {
            Ok(Some(execution.proposed_row(write, None, values).await?.expect("only a trigger skips a row")))
        }
        false => Ok(None),
    };
    loop {
        // The outer failure is the load's own.
        match load.alongside(async { Ok(next_row().await) }).await? {
            Ok(Some(row)) => load.push(row).await?,
            Ok(None) => break,
            Err(failure) => return Err(Box::pin(load.earliest_failure(failure)).await),
        }
        count += 1;
    }
    load.finish().await?;
    execution.finish().await.map(|()| count)
}
