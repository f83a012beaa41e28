//! An UPDATE or a DELETE of more rows than one commit can hold.
//!
//! The table gets new storage, where every row that remains is [staged](ddl::stage), changed or not. So the
//! statement is atomic at any size, and needs little memory. The price is that it copies the whole table.
//!
//! Invariant: the old storage is not written between the statement's snapshot and its commit, or the commit fails.

use bytes::Bytes;
use context::Context;
use context::failure::Outcome;
use context::table_locks;
use ddl::stage::{Stage, StagedSteps};
use executor::change_list::{is_watched, may_stage_steps, split_updates, unique_keys};
use executor::{Execution, complete_update, lock_rows_to_write};
use parser::Syntax;
use planner::bind;
use planner::plan::{Action, Layout, Node, Program};
use protocol::{Key, KeyRange, TableId, limits};
use transaction::{
    Departures, Error, Isolation, LockMode, MOST_LOCKS_OF_BULK_WORK, Reading, Step, Transaction,
};
use types::Value;

use super::newcomers::Newcomers;
use super::{adopt_copy, with_new_storage};

/// A statement that may be about a small part of a table rewrites no larger table than this.
const LARGEST_TABLE_BYTES: u64 = 16 << 30;

const LOCKED_AT_ONCE: usize = 1 << 14;

/// False if copying `storage` might take far longer than the client expects of its statement.
pub(super) async fn is_worth_copying(transaction: &Transaction, storage: TableId) -> Outcome<bool> {
    let in_bucket = |bucket| KeyRange::with_prefix(Key::new(bucket, storage, &[]));
    Ok(transaction.size_bytes((0..=u8::MAX).map(in_bucket).collect()).await? <= LARGEST_TABLE_BYTES)
}

/// Runs `statement`, whose `program` has [too many rows](context::failure::Failure::is_too_many_rows). Returns how many rows it changed.
pub async fn rewrite_table(
    context: &Context,
    transaction: &Transaction,
    statement: &Syntax,
    program: &Program,
    parameters: &[Value],
) -> Outcome<u64> {
    let Node::Write(write) = &program.plan.node else { unreachable!("the program may be a rewrite") };
    let (table, old_storage) = (write.layout.table.oid, write.layout.indexes[0].storage);
    let has_condition = match statement {
        Syntax::UpdateStmt(update) => update.where_clause.is_some(),
        Syntax::DeleteStmt(delete) => delete.where_clause.is_some(),
        _ => unreachable!("the program may be a rewrite"),
    };
    let is_told = may_stage_steps(context, transaction, &write.layout.table);
    if !is_told && is_watched(context, transaction, &write.layout.table)
        || has_condition && !is_worth_copying(transaction, old_storage).await?
    {
        return Err(Error::TOO_MANY_WRITES.into());
    }
    // It may have found out only while it wrote its rows.
    transaction.restart_statement();
    let (earlier_run, snapshot) = (transaction.first_run(), transaction.snapshot().await?);
    if context.locks_keys() {
        if earlier_run.is_none() && transaction.isolation() == Isolation::ReadCommitted {
            // That is for the run after the wait.
            transaction.set_first_run(Some(transaction.first_run_at(snapshot)));
        }
        table_locks::lock_for_copy(context, transaction, table).await?;
    }
    transaction.guard_schema(TableId(table));
    transaction.require_table(old_storage);

    executor::settle_keys(context, transaction, &write.layout).await?;
    let mut old = vec![Value::Null; write.layout.table.columns.len()];
    let old_places = if is_told || earlier_run.is_some() {
        Vec::from_iter(0..old.len())
    } else {
        write.layout.key.to_vec()
    };
    let query = bind::compile_rewrite(statement, &program.parameters, &old_places, context)?;
    let execution = Execution::new(context, transaction, &query, parameters);
    let mut newcomers = None;
    if let Some(first_run) = &earlier_run {
        newcomers = Box::pin(Newcomers::since(
            first_run,
            (context, transaction),
            (&query, parameters),
            &write.layout,
        ))
        .await?;
        execution.keep_subqueries_to(first_run).await?;
    }
    let (catalog, layout) = with_new_storage(context, table).await?;
    let mut stage = Stage::new(context, transaction, layout.clone(), 0..layout.indexes.len());
    stage.watch(old_storage);
    stage.frees_room = matches!(write.action, Action::Delete);
    let (mut cursor, mut row, mut count) = (execution.start(), Vec::new(), 0);
    let (assigned, mut keys, mut scratch) = (write.assigned(), Vec::new(), Vec::new());
    let (mut telling, mut departures) = (None, Departures::default());
    if is_told {
        telling = Some(Box::new(Telling::begin(context, transaction, &write.layout).await?));
    }
    let lock = async |keys: Vec<Key>| {
        Ok(lock_rows_to_write(
            transaction,
            &keys,
            LockMode::Write,
            context.lock_wait(),
            MOST_LOCKS_OF_BULK_WORK,
        )
        .await?)
    };
    while stage.alongside(cursor.next()).await? {
        stage.alongside(execution.output(&mut row)).await?;
        let applies = row.pop() == Some(Value::Bool(true));
        let old_values = row.drain(old.len()..);
        old_places.iter().zip(old_values).for_each(|(&place, value)| old[place] = value);
        let is_new = |it: &Newcomers| it.have(&write.layout.row_key(&old, &mut scratch));
        if applies && newcomers.as_ref().is_some_and(is_new) {
            row.clone_from(&old);
        } else if applies {
            count += 1;
            // Otherwise it has the table's own lock.
            keys.extend((!context.locks_keys()).then(|| write.layout.row_key(&old, &mut scratch)));
            if keys.len() == LOCKED_AT_ONCE {
                stage.alongside(lock(std::mem::take(&mut keys))).await?;
            }
            let remains = !matches!(write.action, Action::Delete);
            if remains {
                let is_in_domain =
                    |column| write.update().is_some_and(|it| it.is_in_domain(&layout.table, column));
                complete_update(&layout, &mut row, context, |place| assigned.contains(&place), is_in_domain)?;
            }
            if context.locks_keys() {
                let from = write.layout.row_key(&old, &mut scratch);
                let to = remains.then(|| write.layout.row_key(&row, &mut scratch));
                if to.as_ref() != Some(&from) {
                    transaction.add_departure(&mut departures, &from, to.as_ref());
                }
            }
            if let Some(telling) = &mut telling {
                stage.alongside(telling.add(&old, remains.then_some(&row), &mut scratch)).await?;
            }
            if !remains {
                continue;
            }
        }
        stage.push(&row).await?;
    }
    stage.alongside(lock(keys)).await?;
    stage.finish().await?;
    execution.finish().await?;
    let steps = match telling {
        Some(telling) => Box::pin(telling.finish()).await?,
        None => Vec::new(),
    };
    transaction.note_copy(layout.indexes[0].storage, old_storage);
    adopt_copy(context, transaction, (catalog, is_told), &write.layout, departures)?;
    steps.iter().for_each(|step| transaction.add_step_after_write(TableId(table), step));
    Ok(count)
}

/// The changes of a rewrite, on their way into the change list in the order in which they are made.
///
/// A row that takes over a unique value may come before the one that gives it up, and there may be too many to put in
/// order. So it is told as a delete in its place, and an insert after all other rows.
struct Telling<'a> {
    context: &'a Context,
    transaction: &'a Transaction,
    /// With the old storage.
    layout: &'a Layout,
    steps: StagedSteps<'a>,
    late_inserts: Option<StagedSteps<'a>>,
    waiting: Vec<Waiting>,
    waiting_bytes: usize,
}

/// A changed row, until it is known whether others have had the unique keys that it has `gained`.
struct Waiting {
    key: Key,
    found: Bytes,
    left: Option<Bytes>,
    is_moved: bool,
    gained: Vec<Key>,
}

impl<'a> Telling<'a> {
    async fn begin(context: &'a Context, transaction: &'a Transaction, layout: &'a Layout) -> Outcome<Self> {
        let (steps, waiting) = (StagedSteps::begin(context).await?, Vec::new());
        Ok(Telling { context, transaction, layout, steps, late_inserts: None, waiting, waiting_bytes: 0 })
    }

    async fn add(&mut self, old: &[Value], new: Option<&[Value]>, scratch: &mut Vec<u8>) -> Outcome<()> {
        let (context, layout) = (self.context, self.layout);
        let (key, found) = (layout.row_key(old, scratch), layout.encode(old, scratch));
        let is_moved = new.is_some_and(|new| layout.row_key(new, scratch) != key);
        let (left, mut gained) = (new.map(|new| layout.encode(new, scratch)), Vec::new());
        if let Some(new) = new {
            let had = unique_keys(context, layout, old, scratch);
            gained = unique_keys(context, layout, new, scratch);
            gained.retain(|key| !had.contains(key));
        }
        self.waiting_bytes += found.len() + left.as_ref().map_or(0, Bytes::len);
        self.waiting.push(Waiting { key, found, left, is_moved, gained });
        let is_due = self.waiting.len() >= limits::KEYS_PER_TURN
            || self.waiting_bytes >= context.services.bulk.stride.batch_bytes;
        if is_due { Box::pin(self.tell_waiting()).await } else { Ok(()) }
    }

    async fn tell_waiting(&mut self) -> Outcome<()> {
        let gained: Vec<_> = self.waiting.iter().flat_map(|it| &it.gained).cloned().collect();
        let holders = self.transaction.get(&gained, Reading::Schema).await?;
        let mut holders = &holders[..];
        self.waiting_bytes = 0;
        for Waiting { key, found, mut left, is_moved, gained } in std::mem::take(&mut self.waiting) {
            let own = holders.split_off(..gained.len()).expect("each key has been looked up");
            if own.iter().any(Option::is_some) {
                let late = match &mut self.late_inserts {
                    Some(late) => late,
                    none => {
                        let table_event = split_updates(self.context, self.transaction, &self.layout.table);
                        self.steps.push(&table_event.ok_or(transaction::Error::TOO_MANY_WRITES)?).await?;
                        none.insert(StagedSteps::begin(self.context).await?)
                    }
                };
                late.push(&Step::Copied { key: key.clone(), found: None, left: left.take(), is_moved })
                    .await?;
            }
            self.steps.push(&Step::Copied { key, found: Some(found), left, is_moved }).await?;
        }
        Ok(())
    }

    /// Returns the steps that stand for all the changes.
    async fn finish(mut self) -> Outcome<Vec<Step>> {
        self.tell_waiting().await?;
        let mut staged = Vec::new();
        for steps in [self.steps].into_iter().chain(self.late_inserts) {
            let (storage, pieces) = steps.finish().await?;
            staged.push(Step::Staged(storage, pieces));
        }
        Ok(staged)
    }
}
