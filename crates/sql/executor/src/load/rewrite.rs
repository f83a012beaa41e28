//! An UPDATE or a DELETE of more rows than one commit can hold.
//!
//! The table gets new storage, where every row that remains is [staged](crate::stage), changed or not. So the
//! statement is atomic at any size, and needs little memory. The price is that it copies the whole table.
//!
//! Invariant: the old storage is not written between the statement's snapshot and its commit, or the commit fails.

use parser::Syntax;
use planner::bind;
use planner::plan::{Action, Node, Program};
use protocol::{Key, KeyRange, TableId};
use transaction::{Error, LockMode, MOST_LOCKS_OF_BULK_WORK, Transaction};
use types::Value;

use super::with_new_storage;
use crate::context::Context;
use crate::ddl;
use crate::execute::{Execution, complete_update, lock_rows_to_write};
use crate::failure::Outcome;
use crate::replication::trail::is_watched;
use crate::stage::Stage;
use crate::table_locks::{self, Mode};

/// A statement that may be about a small part of a table rewrites no larger table than this.
const LARGEST_TABLE_BYTES: u64 = 16 << 30;

const LOCKED_AT_ONCE: usize = 1 << 14;

/// False if copying `storage` might take far longer than the client expects of its statement.
pub(super) async fn is_worth_copying(transaction: &Transaction, storage: TableId) -> Outcome<bool> {
    let in_bucket = |bucket| KeyRange::with_prefix(Key::new(bucket, storage, &[]));
    Ok(transaction.size_bytes((0..=u8::MAX).map(in_bucket).collect()).await? <= LARGEST_TABLE_BYTES)
}

/// Runs `statement`, whose `program` has [too many rows](crate::failure::Failure::is_too_many_rows). Returns how many rows it changed.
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
    if is_watched(context, transaction, &write.layout.table)
        || has_condition && !is_worth_copying(transaction, old_storage).await?
    {
        return Err(Error::TOO_MANY_WRITES.into());
    }
    // It may have found out only while it wrote its rows.
    transaction.restart_statement();
    if context.locks_keys() {
        table_locks::lock(context, transaction, table, Mode::ExclusiveLock, context.lock_wait()).await?;
    }
    transaction.snapshot().await?;
    transaction.guard_schema(TableId(table));
    transaction.require_table(old_storage);

    crate::ddl::settle_keys(context, transaction, &write.layout).await?;
    let query = bind::compile_rewrite(statement, &program.parameters, context)?;
    let (catalog, layout) = with_new_storage(context, table).await?;
    let mut stage = Stage::new(context, transaction, layout.clone(), 0..layout.indexes.len());
    stage.watch(old_storage);
    let execution = Execution::new(context, transaction, &query, parameters);
    let (mut cursor, mut row, mut count) = (execution.start(), Vec::new(), 0);
    let (assigned, mut keys, mut scratch) = (write.assigned(), Vec::new(), Vec::new());
    let mut old = vec![Value::Null; layout.table.columns.len()];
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
        let old_key = row.drain(old.len()..);
        write.layout.key.iter().zip(old_key).for_each(|(&place, value)| old[place] = value);
        if applies {
            count += 1;
            // Otherwise it has the table's own lock.
            keys.extend((!context.locks_keys()).then(|| write.layout.row_key(&old, &mut scratch)));
            if keys.len() == LOCKED_AT_ONCE {
                stage.alongside(lock(std::mem::take(&mut keys))).await?;
            }
            if matches!(write.action, Action::Delete) {
                continue;
            }
            complete_update(&layout, &mut row, context, |place| assigned.contains(&place))?;
        }
        stage.push(&row).await?;
    }
    stage.alongside(lock(keys)).await?;
    stage.finish().await?;
    execution.finish().await?;
    transaction.note_copy(layout.indexes[0].storage, old_storage);
    ddl::adopt_new_storage(context, transaction, catalog, false).map(|()| count)
}
