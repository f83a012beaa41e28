//! Locks on whole tables, in a database that [locks keys](Context::locks_keys).
//!
//! With them `LOCK TABLE` keeps writers out, and a change of schema waits for a table's writers instead of failing
//! them. No stored row depends on them, since commits are still checked against changes of schema. A query takes
//! none, and so never waits.
//!
//! Invariant: whoever writes a row holds its table's lock for writers, be that a statement, a routine, a trigger or a
//! cascade. Each takes it before it reads the table, and `executor::apply` makes sure.
//!
//! Any other database has them only for the temporary tables that another session [may rewrite](is_due).
//!
//! PostgreSQL's modes are made of ordinary locks on three kinds of key, one for each group of users that a mode
//! may keep out. The two busy kinds are striped, so that a table's writers do not all meet at one checker.
//!
//! A `LOCK TABLE` that keeps writers out also leaves a *trace* in storage, before its client is answered. So a load
//! whose lock went with a checker can tell that nobody has passed it, even if a gateway has died too.

use catalog::{Generated, KeySource, LOCK_TRACES, Object, Oid, TABLE_LOCKS};
pub use pg_query::LockMode as Mode;
use planner::plan::{Program, RowUse};
use protocol::row::{self, Cell};
use protocol::{Epoch, Key, TableId};
use transaction::{LockMode, Reading, Transaction, Wait};

use crate::context::Context;
use crate::failure::Outcome;
use crate::services::Services;

const STRIPES: u8 = 8;
/// Tables share this many rows for their traces, so none has to be deleted.
const TRACES: Oid = 4096;

/// Who shares a key, until a stronger mode takes it.
#[derive(Clone, Copy)]
enum Users {
    RowLockers,
    Writers,
    Maintainers,
    /// Nobody shares it for longer than [a moment](await_changes). It tells a lock that a client has asked for from [that of a copy](lock_for_copy).
    Askers,
    /// Likewise, for those who will only read the table or lock its rows. Only the mode that a change of its columns takes keeps them out.
    Preparers,
}

fn key(table: Oid, users: Users, stripe: u8) -> Key {
    let bucket = stripe * (u8::MAX / STRIPES + 1);
    Key::new(bucket, TABLE_LOCKS, &[&table.to_be_bytes()[..], &[users as u8]].concat())
}

/// The table whose lock `key` is a part of.
pub(crate) fn table_of(key: &Key) -> Option<Oid> {
    let columns = key.table().filter(|&table| table == TABLE_LOCKS).map(|_| key.columns())?;
    Some(Oid::from_be_bytes(*columns.first_chunk()?))
}

/// Whoever has kept the writers of `table` out at a client's wish leaves a mark at this key.
pub(crate) fn key_of_askers(table: Oid) -> Key {
    key(table, Users::Askers, 0)
}

fn own_stripe(context: &Context) -> u8 {
    context.process_id.rem_euclid(STRIPES.into()) as u8
}

/// Whether those who write `table` take its lock. They always do for a temporary table whose primary key may go with a
/// type or a function. The cascade then copies its rows, and any role could otherwise fail that by a write.
#[inline]
pub fn is_due(context: &Context, table: Oid) -> bool {
    context.locks_keys() || context.has_temporary_schema() && may_lose_its_key(context, table)
}

fn may_lose_its_key(context: &Context, oid: Oid) -> bool {
    let catalog = context.catalog();
    let Some(Object::Table(table)) = catalog.get(oid) else { return false };
    let (key, mut columns) = (&table.indexes[0], table.columns.iter().enumerate());
    let is_in_key = |place| {
        key.included.contains(&place) || key.keys.iter().any(|it| it.source == KeySource::Column(place))
    };
    catalog.is_temporary(table.schema)
        && !context.state.borrow().staged.own_objects.contains(&oid)
        && columns.any(|(place, column)| {
            is_in_key(place)
                && (column.generated == Generated::Stored || column.user_types().next().is_some())
        })
}

/// Whether [`lock_for_statement`] has any to take.
#[inline]
pub fn are_due(context: &Context, program: &Program) -> bool {
    program.row_uses.iter().any(|&(table, _)| is_due(context, table))
}

/// Takes the locks that go with a statement's writes and row locks. After [`transaction::Error::Rerun`] the
/// statement must be planned again, since it may have waited for a change of schema.
pub async fn lock_for_statement(
    context: &Context,
    transaction: &Transaction,
    program: &Program,
) -> Outcome<()> {
    context.activity.relations.note_statement(program);
    let of_use = |(table, row_use): (Oid, RowUse)| {
        let users = if row_use == RowUse::Write { Users::Writers } else { Users::RowLockers };
        key(table, users, own_stripe(context))
    };
    let view_use = if program.changes_rows { RowUse::Write } else { RowUse::Lock };
    let views = program.nesting.guarded_views.iter().map(|&view| (view, view_use));
    let keys: Vec<Key> = program
        .row_uses
        .iter()
        .copied()
        .chain(views)
        .filter(|it| is_due(context, it.0))
        .map(of_use)
        .collect();
    Ok(transaction.lock(&keys, LockMode::SharedWrite, context.lock_wait()).await?)
}

/// Waits, and takes nothing, while a change of schema or a `LOCK TABLE` keeps writers out of a table that a statement writes, or
/// everybody out of another that it uses. It fails as [`lock_for_statement`] does.
pub async fn await_changes(context: &Context, transaction: &Transaction, program: &Program) -> Outcome<()> {
    // Such a change would be waiting for this transaction.
    let is_held = |table| {
        [Users::Writers, Users::RowLockers]
            .iter()
            .any(|&it| transaction.has_locked(&key(table, it, own_stripe(context))))
    };
    let of_table = |table| match program.row_uses.contains(&(table, RowUse::Write)) {
        true => key_of_askers(table),
        false => key(table, Users::Preparers, 0),
    };
    let tables = program.row_uses.iter().map(|it| &it.0).chain(&program.nesting.named_relations);
    let keys = Vec::from_iter(tables.copied().filter(|&table| !is_held(table)).map(of_table));
    Ok(transaction
        .with_brief_hints(transaction.hint(&keys, LockMode::SharedWrite, context.lock_wait()))
        .await?)
}

/// Must follow [`lock_for_statement`] in any database. The commit then fails if one of the statement's views has changed.
#[inline]
pub fn guard_views(transaction: &Transaction, program: &Program) {
    program.nesting.guarded_views.iter().for_each(|&view| transaction.guard_schema(TableId(view)));
}

/// The same for any write of `table`.
pub async fn lock_for_writing(context: &Context, transaction: &Transaction, table: Oid) -> Outcome<()> {
    context.activity.relations.note_writer(table);
    let keys = [key(table, Users::Writers, own_stripe(context))];
    Ok(transaction.lock(&keys, LockMode::SharedWrite, context.lock_wait()).await?)
}

/// The same for a partition that a statement has not used so far. It fails if that has changed since the statement's catalog.
pub async fn lock_further_partition(context: &Context, transaction: &Transaction, table: Oid) -> Outcome<()> {
    context.activity.relations.note_writer(table);
    let keys = [key(table, Users::Writers, own_stripe(context))];
    transaction.lock_and_go_on(&keys, LockMode::SharedWrite, context.lock_wait()).await?;
    transaction.guard_schema(TableId(table));
    if transaction.is_outdated() { Err(transaction::Error::SchemaChanged.into()) } else { Ok(()) }
}

/// As [`lock_for_writing`], for a lock on any rows of these `tables`.
pub async fn lock_for_row_locks(
    context: &Context,
    transaction: &Transaction,
    tables: impl Iterator<Item = Oid>,
) -> Outcome<()> {
    let tables = tables.inspect(|&table| context.activity.relations.note(table, Mode::RowShareLock));
    let keys = Vec::from_iter(tables.map(|table| key(table, Users::RowLockers, own_stripe(context))));
    Ok(transaction.lock(&keys, LockMode::SharedWrite, context.lock_wait()).await?)
}

/// Has a change of `sequence` wait for a transaction that draws from it. A statement that runs alone is not waited for.
///
/// This is only a hint, since no number depends on it. So its loss fails nobody.
pub(crate) async fn queue_as_drawer(
    context: &Context,
    transaction: &Transaction,
    sequence: Oid,
) -> Outcome<()> {
    // No search for deadlocks would see that a client waits for an internal transaction.
    if context.is_alone.get() || transaction.is_internal() {
        return Ok(());
    }
    let keys = [key(sequence, Users::Writers, own_stripe(context))];
    Ok(transaction.hint(&keys, LockMode::SharedWrite, context.lock_wait()).await?)
}

/// Waits for those who have [drawn](queue_as_drawer) from `sequence`.
pub(crate) async fn await_drawers(
    context: &Context,
    transaction: &Transaction,
    sequence: Oid,
) -> Outcome<()> {
    let keys = Vec::from_iter((0..STRIPES).map(|stripe| key(sequence, Users::Writers, stripe)));
    Ok(transaction.hint(&keys, LockMode::Write, context.lock_wait()).await?)
}

/// Locks a table as `LOCK TABLE` does. The statement is run again at a snapshot that shows what earlier holders did.
pub async fn lock(
    context: &Context,
    transaction: &Transaction,
    table: Oid,
    mode: Mode,
    wait: Wait,
) -> Outcome<()> {
    lock_all(context, transaction, &[table], mode, wait).await
}

/// Keeps out all who write or lock rows of `table`, while a copy is made that will take its place. They wait
/// [as they would for its rows](crate::copies).
pub async fn lock_for_copy(context: &Context, transaction: &Transaction, table: Oid) -> Outcome<()> {
    if take_lock(context, transaction, table, (Mode::ExclusiveLock, false), context.lock_wait()).await? {
        return Err(transaction.catch_up_with_sharers().await.into());
    }
    Ok(())
}

/// As [`lock`] for one table after another, with a single rerun for all.
pub async fn lock_all(
    context: &Context,
    transaction: &Transaction,
    tables: &[Oid],
    mode: Mode,
    wait: Wait,
) -> Outcome<()> {
    let mut is_behind = false;
    for &table in tables {
        is_behind |= take_lock(context, transaction, table, (mode, true), wait).await?;
    }
    if is_behind {
        return Err(transaction.catch_up_with_sharers().await.into());
    }
    Ok(())
}

/// Keeps out all who write or lock rows of `table`, for a change that no session makes.
pub async fn lock_for_upkeep(transaction: &Transaction, table: Oid, wait: Wait) -> Outcome<()> {
    let stripes = |users| (0..STRIPES).map(move |stripe| key(table, users, stripe));
    let others = Vec::from_iter(stripes(Users::RowLockers).chain(stripes(Users::Writers)));
    Ok(transaction.lock_stripes(&key(table, Users::Maintainers, 0), &others, LockMode::Update, wait).await?)
}

/// Returns whether the snapshot may lack what earlier holders did.
async fn take_lock(
    context: &Context,
    transaction: &Transaction,
    table: Oid,
    (mode, is_asked_for): (Mode, bool),
    wait: Wait,
) -> Outcome<bool> {
    context.activity.relations.note(table, mode);
    // Nobody else can know of it. And a routine that creates it would, when run again, have another to lock.
    if context.state.borrow().staged.own_objects.contains(&table) {
        return Ok(false);
    }
    let one = |users| key(table, users, own_stripe(context));
    let all = |users| (0..STRIPES).map(|stripe| key(table, users, stripe)).collect::<Vec<_>>();
    let upkeep = key(table, Users::Maintainers, 0);
    let (first, mut others, how) = match mode {
        Mode::NoLock | Mode::AccessShareLock => return Ok(false),
        Mode::RowShareLock => (one(Users::RowLockers), Vec::new(), LockMode::Share),
        Mode::RowExclusiveLock => (one(Users::Writers), Vec::new(), LockMode::Share),
        Mode::ShareUpdateExclusiveLock => (upkeep, Vec::new(), LockMode::Update),
        // This is the other way of sharing a key, which does not go with the writers' own.
        Mode::ShareLock => (upkeep, all(Users::Writers), LockMode::SharedUpdate),
        Mode::ShareRowExclusiveLock => (upkeep, all(Users::Writers), LockMode::Update),
        Mode::ExclusiveLock | Mode::AccessExclusiveLock => {
            (upkeep, [all(Users::RowLockers), all(Users::Writers)].concat(), LockMode::Update)
        }
    };
    others.extend((is_asked_for && mode >= Mode::ShareLock).then(|| key_of_askers(table)));
    others.extend((mode == Mode::AccessExclusiveLock).then(|| key(table, Users::Preparers, 0)));
    transaction.lock_stripes(&first, &others, how, wait).await?;
    others.push(first);
    Ok(transaction.may_have_missed_sharers(&others))
}

/// Must come between the grant of a lock that the client has asked for, and the answer.
pub async fn leave_trace(context: &Context, table: Oid, mode: Mode) -> Outcome<()> {
    if mode < Mode::ShareLock || context.state.borrow().staged.own_objects.contains(&table) {
        return Ok(());
    }
    let mut first_try = None;
    let leave = async |internal: &Transaction| {
        let now = internal.snapshot().await?;
        // Another holder's trace serves too, if it is no older than this lock.
        if !has_trace(internal, &[TableId(table)], *first_try.get_or_insert(now)).await? {
            internal.put(trace_key(table), row::from_cells([Cell::integer(now.0 as i64)]))?;
        }
        Ok(())
    };
    context.services.aside(leave).await
}

/// False only if no client has been told, since that snapshot, that it keeps the writers out of one of these tables.
pub async fn may_have_been_locked(services: &Services, tables: &[TableId], since: Epoch) -> Outcome<bool> {
    services.aside(async |internal| has_trace(internal, tables, since).await).await
}

async fn has_trace(internal: &Transaction, tables: &[TableId], since: Epoch) -> Outcome<bool> {
    // One from the future has come with the backup of another cluster.
    let epochs = i128::from(since.0)..=i128::from(internal.snapshot().await?.0);
    let keys = Vec::from_iter(tables.iter().map(|table| trace_key(table.0)));
    let is_within = |mut row: &[u8]| matches!(Cell::take(&mut row), Ok(Cell::Number { mantissa, .. }) if epochs.contains(&mantissa));
    Ok(internal.get(&keys, Reading::Untracked).await?.iter().flatten().any(|row| is_within(row)))
}

fn trace_key(table: Oid) -> Key {
    Key::new(table as u8, LOCK_TRACES, &(table % TRACES).to_be_bytes())
}
