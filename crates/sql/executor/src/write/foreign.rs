//! Foreign keys.
//!
//! Both sides come down to one rule for each key that a statement touches: a parent has it, or no
//! child does. Whichever read shows that is required to be unchanged at commit, so the rule holds
//! under any concurrency and at any isolation level.
//!
//! Where [keys are locked](Context::locks_keys), a child also shares a lock on its parent's existence, which
//! the parent's removal takes for itself. One side then waits, instead of failing at commit. Elsewhere it
//! [shares a lock](sharing) that only `FOR UPDATE` and a change of a unique key take.

mod circle;
mod copied;
mod inserted;
mod loaded;
mod moves;
mod orphans;
mod padded;
mod replaced;
mod sharing;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use catalog::{Catalog, DeclaredKey, Event, ForeignKey, ReferentialAction, Table, Validity};
use context::failure::{Failure, Outcome, show};
use context::report::without_hidden_values;
use context::{Context, Obligation, PackedKeys, Side, table_locks};
use planner::bind::Binder;
use planner::expression::{Comparison, Expr, Op};
use planner::optimize;
use planner::plan::short_write::ParentIndex;
use planner::plan::{Layout, Node, Plan, Program, Pushed};
use protocol::row::Columns;
use protocol::{Key, TableId};
use transaction::{Isolation, LockMode, Reading, Transaction, Wait, existence_key};
use types::{Error, Type, Value, code};

pub(super) use self::circle::written_before;
pub use self::copied::CopiedParents;
pub(crate) use self::inserted::insert_children;
pub use self::loaded::Parents;
use self::moves::{moves_of_children, moves_of_parents, seen_by, stored_moves};
pub use self::orphans::{CopiedOrphans, require_parents_at};
pub use self::padded::key_of_child;
pub(super) use self::sharing::request_for as request_parent_locks;
use super::apply::{Change, Changes, MOST_PREFETCHED, complete_update, write};
use crate::Execution;
use crate::locking::{catch_up_if_stale, lock_rows};

/// A validation that finds more parents than this requires that their table is not written at all.
const MOST_REQUIRED_PARENTS: usize = 1 << 20;

type Keys = BTreeSet<Vec<Value>>;

pub(super) fn key_of(columns: &[usize], row: &[Value]) -> Vec<Value> {
    columns.iter().map(|&place| row[place].clone()).collect()
}

fn is_mixed(values: &[Value]) -> bool {
    values.iter().any(Value::is_null) && !values.iter().all(Value::is_null)
}

/// The keys of the rows that were given a new primary key, and so may slip past a validation under way.
fn unseen_by_validation(context: &Context, changes: &Changes, key: &ForeignKey) -> Keys {
    let is_validating = matches!(key.validity, Validity::Validating(_));
    let rows = if is_validating { seen_by(context, changes, key, Side::Child) } else { &[] };
    let moved = rows.iter().filter_map(|change| {
        let Change::Row { old: Some(old), new: Some(new) } = change else { return None };
        changes.layout.key.iter().any(|&place| old[place] != new[place]).then(|| key_of_child(key, new))
    });
    moved.collect()
}

/// Where the parents are that the changed rows have come to refer to, by the constraints that are `wanted`.
pub(super) fn new_parents(
    context: &Context,
    changes: &Changes,
    wanted: impl Fn(&ForeignKey) -> bool,
) -> types::Result<Vec<Key>> {
    let mut parents = Vec::new();
    for key in changes.layout.table.foreign_keys.iter().filter(|key| wanted(key)) {
        let keys: Keys = moves_of_children(context, changes, key).filter_map(|[_, new]| new).collect();
        parents.extend(parents_without_nulls(context, key, keys)?);
    }
    Ok(parents)
}

fn parents_without_nulls(context: &Context, key: &ForeignKey, mut keys: Keys) -> types::Result<Vec<Key>> {
    keys.retain(|values| !values.iter().any(Value::is_null));
    if keys.is_empty() { Ok(Vec::new()) } else { parent_keys(context, key, &keys) }
}

/// Keeps new children from the keys that the changed rows have given up.
fn retire_parents(
    context: &Context,
    transaction: &Transaction,
    changes: &Changes,
    key: &ForeignKey,
) -> Outcome<()> {
    let (mut gone, mut respelled) = (Keys::new(), Keys::new());
    for [old, new] in stored_moves(changes, key) {
        if old == new { respelled.extend(old) } else { gone.extend(old) }
    }
    // Nothing refers to a key with a NULL, and the key beside it may be another row's entry.
    parents_without_nulls(context, key, gone)?.iter().try_for_each(|parent| transaction.retire(parent))?;
    // A row whose key goes from 1.0 to 1.00 is still there. Whoever waits for it must not take it for deleted.
    for parent in parents_without_nulls(context, key, respelled)? {
        transaction.touch(&existence_key(&parent));
    }
    Ok(())
}

/// Takes the actions that `changes`, which have been written, call for, and then checks the keys.
pub(crate) async fn enforce(
    statement: &Execution<'_>,
    mut changes: Vec<Changes>,
    written_before: BTreeSet<Key>,
    wait: Option<Wait>,
) -> Outcome<()> {
    let Execution { context, transaction, .. } = *statement;
    let catalog = context.catalog();
    let (mut done, for_keys) = (0, wait.filter(|_| context.locks_keys()));
    if turns::are_needed(statement, &changes) {
        done = Box::pin(turns::take(statement, &mut changes, wait)).await?;
    }
    while done < changes.len() {
        let round = done..changes.len();
        for place in round.clone() {
            statement.fire_early_triggers().await?;
            let cascaded = act_at_once(statement, &changes[place], wait).await?;
            changes.extend(cascaded);
        }
        done = round.end;
        circle::check(statement, &changes[round.clone()], &changes[done..], &written_before)?;
        // A trigger that has been held back might have mended a key.
        if done < changes.len() && !statement.agenda.has_due() {
            Box::pin(turns::check_round(statement, &changes[round], wait)).await?;
        }
    }
    for changes in &changes {
        let table = &changes.layout.table;
        if let Some(wait) = for_keys.filter(|_| !table.foreign_keys.is_empty()) {
            let references = replaced::references(context, changes);
            Box::pin(replaced::await_parents(context, transaction, references, wait)).await?;
        }
        if let Some(wait) =
            for_keys.filter(|_| table.foreign_keys.len() > 1 && changes.rows.len() <= MOST_PREFETCHED)
        {
            let parents = new_parents(context, changes, |key| !context.is_deferred(key))?;
            hold_parents(transaction, &parents, wait).await?;
        }
        let earlier = context.state.borrow().obligations;
        let as_child = table.foreign_keys.iter().map(|key| (table, key, Side::Child));
        for (child, key, side) in
            as_child.chain(catalog.references_to(table.oid).map(|(child, key)| (child, key, Side::Parent)))
        {
            let keys: Keys = match side {
                Side::Child => moves_of_children(context, changes, key)
                    .filter_map(|[_, new]| new)
                    .chain(unseen_by_validation(context, changes, key))
                    .chain(orphans::written_again(statement, changes, key, &written_before).await?)
                    .collect(),
                Side::Parent => {
                    moves_of_parents(statement, changes, key).filter_map(|[old, _]| old).collect()
                }
            };
            if side == Side::Parent {
                retire_parents(context, transaction, changes, key)?;
            }
            if !keys.is_empty() && context.is_deferred(key) {
                let turns = match side == Side::Child && transaction.isolation() == Isolation::ReadCommitted {
                    true => replaced::turns(changes, key, &keys, earlier),
                    false => Vec::new(),
                };
                let busy_table = leaves_check_pending(statement, changes, key, side).then_some(table.oid);
                context.put_off(Obligation {
                    constraint: key.oid,
                    busy_table,
                    side,
                    keys,
                    turns,
                    ..Default::default()
                });
            } else {
                verify_for(statement, child, key, side, keys, wait).await?;
            }
        }
    }
    Ok(())
}

/// [`verify`], for a statement that has found all of its rows. Under READ COMMITTED its routines have snapshots of their
/// own, so one may have seen a parent that the statement does not, and have left it at that. Or it may have put back
/// one that a rival has deleted since, which the commit would take for a conflict.
async fn verify_for(
    statement: &Execution<'_>,
    child: &Rc<Table>,
    key: &ForeignKey,
    side: Side,
    keys: Keys,
    wait: Option<Wait>,
) -> Outcome<()> {
    let Execution { context, transaction, .. } = *statement;
    let has_routines = statement.program.nesting.is_interleaved || !statement.agenda.is_empty();
    if has_routines
        && side == Side::Child
        && wait.is_some()
        && transaction.isolation() == Isolation::ReadCommitted
        && (statement.writes_to(key.parent) > 0 && !keys.is_empty()
            || Box::pin(lacks_parent(statement, key, keys.clone())).await?)
    {
        Box::pin(transaction.look_past_sharers()).await?;
    }
    verify_with(context, transaction, child, key, side, keys, Protection::of_write(context, side, wait)).await
}

/// Whether one of these `keys` seems to have no parent. Nothing may rest on the answer, for which nothing is locked.
async fn lacks_parent(statement: &Execution<'_>, key: &ForeignKey, keys: Keys) -> Outcome<bool> {
    let parents = parents_without_nulls(statement.context, key, keys)?;
    Ok(!parents.is_empty() && statement.transaction.get(&parents, Reading::Untracked).await?.contains(&None))
}

/// Whether PostgreSQL too would have a check to make for a deferred `key`, and so keep the table from being altered.
fn leaves_check_pending(statement: &Execution<'_>, changes: &Changes, key: &ForeignKey, side: Side) -> bool {
    let is_whole =
        |values: &Option<Vec<Value>>| values.as_ref().is_some_and(|it| !it.iter().any(Value::is_null));
    match side {
        Side::Child => moves_of_children(statement.context, changes, key).any(|[old, new]| {
            old.is_none() || is_whole(&new) || key.match_full && new.is_some_and(|new| is_mixed(&new))
        }),
        Side::Parent => moves_of_parents(statement, changes, key).any(|[old, new]| {
            is_whole(&old)
                && (if new.is_some() { key.on_update } else { key.on_delete }) == ReferentialAction::NoAction
        }),
    }
}

/// Takes the actions for all of `changes`, key by key. Returns what those have changed.
async fn act_at_once(
    statement: &Execution<'_>,
    changes: &Changes,
    wait: Option<Wait>,
) -> Outcome<Vec<Changes>> {
    let (catalog, mut cascaded) = (statement.context.catalog(), Vec::new());
    let keys: Vec<_> = catalog.references_to(changes.layout.table.oid).collect();
    for (place, &(child, key)) in keys.iter().enumerate() {
        if let Some(wait) = wait {
            keep_out_children(statement, key, changes, wait).await?;
        }
        match act(statement, child, key, changes, None, wait).await {
            Err(Failure::Sql(error))
                if error.code == code::FOREIGN_KEY_VIOLATION && may_free_in_time(changes, &keys[place..]) =>
            {
                cascaded.extend(Box::pin(act_row_by_row(statement, changes, &keys[place..], wait)).await?);
                break;
            }
            Err(failure) => return Err(without_hidden_values(statement.context, child, failure)),
            Ok(changed) => cascaded.extend(changed),
        }
    }
    Ok(cascaded)
}

/// Whether the first of `keys` restricts these deletions, but a later one, acting for an earlier row, might remove the
/// child that is in the way. Rows with new keys do not count: one by one, their children could be moved twice.
fn may_free_in_time(changes: &Changes, keys: &[(&Rc<Table>, &ForeignKey)]) -> bool {
    let [(child, first), later @ ..] = keys else { return false };
    first.on_delete == ReferentialAction::Restrict
        && changes.rows.iter().all(|change| matches!(change, Change::Row { new: None, .. }))
        && later.iter().any(|(table, key)| table.oid == child.oid && event_for_children(key, true).is_some())
}

/// Takes the actions of `keys` in PostgreSQL's order: all for one row, and then all for the next.
async fn act_row_by_row(
    statement: &Execution<'_>,
    changes: &Changes,
    keys: &[(&Rc<Table>, &ForeignKey)],
    wait: Option<Wait>,
) -> Outcome<Vec<Changes>> {
    let mut cascaded = Vec::new();
    if let Some(wait) = wait {
        for (_, key) in keys {
            keep_out_children(statement, key, changes, wait).await?;
        }
    }
    for change in &changes.rows {
        context::pace(1);
        let parent = Changes { layout: changes.layout.clone(), rows: vec![change.clone()] };
        for &(child, key) in keys {
            let changed = act(statement, child, key, &parent, None, wait).await;
            cascaded.extend(changed.map_err(|it| without_hidden_values(statement.context, child, it))?);
        }
    }
    Ok(cascaded)
}

/// Waits for those who are adding children to the keys that `changes` remove, and keeps others from doing so.
async fn keep_out_children(
    statement: &Execution<'_>,
    key: &ForeignKey,
    changes: &Changes,
    wait: Wait,
) -> Outcome<()> {
    let Execution { context, transaction, .. } = *statement;
    if !context.locks_keys() {
        return Ok(());
    }
    let removed = stored_moves(changes, key).filter_map(|[old, _]| old);
    let removed: Keys = removed.filter(|values| !values.iter().any(Value::is_null)).collect();
    if removed.is_empty() {
        return Ok(());
    }
    let locks: Vec<Key> = parent_keys(context, key, &removed)?.iter().map(existence_key).collect();
    lock_rows(transaction, &locks, LockMode::Write, wait).await?;
    if !statement.may_have_missed_sharers(&locks) {
        return Ok(());
    }
    // To start again could find more parents to remove, and so on without end.
    if transaction.isolation() == Isolation::ReadCommitted {
        transaction.look_past_sharers().await?;
    } else {
        statement.outermost().has_missed_sharers.set(true);
    }
    Ok(())
}

/// Checks what was put off for these `constraints`, each of which comes with its table.
pub(super) async fn check_put_off(
    context: &Context,
    transaction: &Transaction,
    constraints: &[(&Rc<Table>, &ForeignKey)],
    is_ending: bool,
) -> Outcome<()> {
    let oids = BTreeSet::from_iter(constraints.iter().map(|(_, key)| key.oid));
    let obligations: Vec<_> = context.pending(|it| oids.contains(&it.constraint).then(|| it.clone()));
    let mut checks = Vec::new();
    let wait = context.lock_wait();
    for &(child, key) in constraints {
        for side in [Side::Child, Side::Parent] {
            let due = obligations
                .iter()
                .filter(|obligation| obligation.constraint == key.oid && obligation.side == side);
            let mut keys: Keys = due.clone().flat_map(|due| due.keys.iter().cloned()).collect();
            due.filter_map(|due| due.packed.as_ref()).try_for_each(|packed| packed.add_to(&mut keys))?;
            checks.extend((!keys.is_empty()).then_some((child, key, side, keys)));
        }
    }
    // One round trip for all of the constraints.
    let mut parents = Vec::new();
    if checks.iter().map(|(.., keys)| keys.len()).sum::<usize>() <= MOST_PREFETCHED {
        for (_, key, _, keys) in &checks {
            parents.extend(parents_without_nulls(context, key, keys.clone())?);
        }
        parents.iter().for_each(|parent| transaction.read_ahead(parent.clone()));
    }
    if context.locks_keys() {
        let mut due = Vec::new();
        for Obligation { constraint, keys, turns, .. } in &obligations {
            if let Some(&(child, key, ..)) = checks.iter().find(|check| check.1.oid == *constraint) {
                due.extend(turns.iter().zip(keys).map(|(turn, values)| (turn, child, key, values)));
            }
        }
        due.sort_by_key(|reference| reference.0);
        let in_order = due.into_iter().map(|(_, child, key, values)| (child, key, values.clone()));
        Box::pin(replaced::await_parents(context, transaction, in_order, wait)).await?;
        hold_parents(transaction, &parents, wait).await?;
    }
    for (child, key, side, mut keys) in checks {
        if key.match_full && side == Side::Child {
            // A row that had half a key may have been mended or deleted since.
            let mixed: Keys = keys.extract_if(.., |values| is_mixed(values)).collect();
            let (_, rows) = children(context, transaction, child, key, &mixed).await?;
            keys.extend(rows.iter().map(|row| key_of_child(key, row)));
        }
        let mut protection = Protection::of_write(context, side, Some(wait));
        if let Protection::Shared { is_ending: own, .. } = &mut protection {
            *own |= is_ending;
        }
        verify_with(context, transaction, child, key, side, keys, protection).await?;
    }
    oids.into_iter().for_each(|constraint| context.discharge(constraint));
    Ok(())
}

/// Checks one foreign key for all the rows of a table, within one transaction and in bounded memory.
pub struct Validation<'a> {
    key: &'a ForeignKey,
    /// Batches in which a parent is missing are left for the commit to check.
    is_deferred: bool,
    /// The parents that have been required one by one. `None` once all of their index is required.
    required: Option<Keys>,
    former_parent: Option<Rc<Layout>>,
    copied_orphans: Option<&'a CopiedOrphans>,
    /// Present if the parents are to be locked too.
    wait: Option<Wait>,
}

/// How a transaction makes sure that the parents which it has found stay.
#[derive(Clone, Copy, PartialEq)]
enum Protection {
    /// With a `wait`, each is locked too.
    EachParent { wait: Option<Wait> },
    /// For a write in a database that locks no keys. It [shares](sharing) the lock of each parent that has a new child.
    /// If the transaction `is_ending`, its client hears nothing more before the commit.
    Shared { side: Side, wait: Option<Wait>, is_ending: bool },
    /// For children whose statement cannot run again, where keys are locked. It queues for each parent, and leaves a change
    /// of one for the commit to find.
    Copied,
    /// The commit already fails if anything in the parents' index changes.
    WholeIndex,
}

impl Protection {
    fn of_write(context: &Context, side: Side, wait: Option<Wait>) -> Protection {
        match context.locks_keys() {
            true if side == Side::Child && wait.is_none() => Protection::Copied,
            true => Protection::EachParent { wait },
            false => Protection::Shared { side, wait, is_ending: context.is_alone.get() },
        }
    }
}

impl<'a> Validation<'a> {
    pub fn new(key: &'a ForeignKey, is_deferred: bool) -> Validation<'a> {
        Validation {
            key,
            is_deferred,
            required: Some(Keys::new()),
            former_parent: None,
            copied_orphans: None,
            wait: None,
        }
    }

    /// Passes over the rows that had no parent even before their parents' table lost some partitions.
    pub fn sparing_orphans_of(self, former_parent: Rc<Layout>) -> Validation<'a> {
        Validation { former_parent: Some(former_parent), ..self }
    }

    pub fn sparing(self, orphans: &'a CopiedOrphans) -> Validation<'a> {
        Validation { copied_orphans: Some(orphans), ..self }
    }

    /// With a `wait`, it locks as many of the parents as bulk work may, unless the key is deferred. That may move the snapshot.
    pub fn locking(self, wait: Option<Wait>) -> Validation<'a> {
        Validation { wait: wait.filter(|_| !self.is_deferred), ..self }
    }

    pub async fn check(
        &mut self,
        context: &Context,
        transaction: &Transaction,
        layout: &Layout,
        rows: &[Vec<Value>],
    ) -> Outcome<()> {
        let (key, child) = (self.key, &layout.table);
        if self.required.take_if(|required| required.len() > MOST_REQUIRED_PARENTS).is_some() {
            require_all_parents(context, transaction, key);
        }
        let rows = rows.iter().filter(|row| !self.copied_orphans.is_some_and(|it| it.has(key, layout, row)));
        let mut keys: Keys = rows.map(|row| key_of_child(key, row)).collect();
        if let Some(former) = &self.former_parent {
            keys = orphans::with_former_parents(context, transaction, key, former, keys).await?;
        }
        let mut protection = Protection::WholeIndex;
        if let Some(required) = &mut self.required {
            keys.retain(|values| required.insert(values.clone()));
            protection = Protection::EachParent { wait: None };
        }
        let has_room = transaction.locks_held() + keys.len() <= transaction::MOST_LOCKS_OF_BULK_WORK;
        while let Some(wait) = self.wait.filter(|_| has_room && self.required.is_some()) {
            let verifying = verify(context, transaction, child, key, Side::Child, keys.clone(), Some(wait));
            match Box::pin(transaction.lock_apart(verifying)).await {
                Err(failure) if failure.is_rerun() => {}
                verified => return verified,
            }
        }
        let put_off = self.is_deferred.then(|| keys.clone());
        match (verify_with(context, transaction, child, key, Side::Child, keys, protection).await, put_off) {
            (Err(Failure::Sql(error)), Some(keys)) if error.code == code::FOREIGN_KEY_VIOLATION => {
                put_off_children(context, child, key, keys, None);
                Ok(())
            }
            (verified, _) => verified,
        }
    }
}

fn require_all_parents(context: &Context, transaction: &Transaction, key: &ForeignKey) {
    let catalog = context.catalog();
    for table in catalog.family(key.parent) {
        let own = catalog.copy_in(table, key.parent, key.parent_index);
        let index = table.indexes.iter().find(|index| Some(index.oid) == own).expect("it cannot be dropped");
        context.require_storage(transaction, TableId(index.storage));
    }
}

fn put_off_children(
    context: &Context,
    child: &Table,
    key: &ForeignKey,
    keys: Keys,
    packed: Option<Rc<PackedKeys>>,
) {
    context.put_off(Obligation {
        constraint: key.oid,
        busy_table: Some(child.oid),
        keys,
        packed,
        ..Default::default()
    });
}

/// With a `wait` it locks what it relies on, and the caller must be ready to run the statement again.
pub async fn verify(
    context: &Context,
    transaction: &Transaction,
    child: &Rc<Table>,
    key: &ForeignKey,
    side: Side,
    keys: Keys,
    wait: Option<Wait>,
) -> Outcome<()> {
    verify_with(context, transaction, child, key, side, keys, Protection::EachParent { wait }).await
}

async fn verify_with(
    context: &Context,
    transaction: &Transaction,
    child: &Rc<Table>,
    key: &ForeignKey,
    side: Side,
    mut keys: Keys,
    protection: Protection,
) -> Outcome<()> {
    let catalog = context.catalog();
    if side == Side::Child {
        require_unmixed(context, child, key, &keys)?;
    }
    keys.retain(|values| !values.iter().any(Value::is_null));
    if keys.is_empty() {
        return Ok(());
    }
    let parents = parent_keys(context, key, &keys)?;
    let mut found = find_parents(context, transaction, key, &parents, protection).await?;
    if side == Side::Child && transaction.isolation() == Isolation::ReadCommitted && found.contains(&None) {
        // As in PostgreSQL, a parent counts that has been committed since the statement began.
        let again = find_parents(context, transaction, key, &parents, protection);
        found = Box::pin(transaction.at_own_snapshot(again)).await?;
    }
    if let (Protection::EachParent { wait: Some(_) } | Protection::Copied, Side::Child) = (protection, side)
        && catalog.table(key.parent).indexes[0].oid != key.parent_index
    {
        // FOR UPDATE knows a parent only by the key of its row.
        let rows = rows_behind_entries(&catalog, key, &parents, &found)?;
        match protection {
            Protection::EachParent { wait: Some(wait) } => hold_parents(transaction, &rows, wait).await?,
            _ => {
                transaction.hint(&rows, LockMode::Child, context.lock_wait()).await?;
                rows.iter().for_each(|row| transaction.require_existence(row));
            }
        }
    }
    let missing = keys
        .into_iter()
        .zip(found)
        .filter(|(_, parent)| parent.is_none())
        .map(|(values, _)| values)
        .collect();
    let (layout, orphans) = children(context, transaction, child, key, &missing).await?;
    let Some(orphan) = orphans.first() else { return Ok(()) };
    let values = key_of_child(key, orphan);
    // The error tells that there is no such parent, and a savepoint lets the transaction act on that.
    transaction.get(&parent_keys(context, key, [&values])?, Columns::NONE).await?;
    if let Protection::EachParent { wait: Some(wait) }
    | Protection::Shared { side: Side::Parent, wait: Some(wait), .. } = protection
    {
        // Somebody may be about to delete it.
        transaction.lock(&[layout.row_key(orphan, &mut Vec::new())], LockMode::Share, wait).await?;
    }
    Err(violation(context, &catalog, child, key, side, &values).into())
}

fn require_unmixed(context: &Context, child: &Table, key: &ForeignKey, keys: &Keys) -> types::Result<()> {
    let Some(values) = keys.iter().find(|it| key.match_full && is_mixed(it)) else { return Ok(()) };
    let detail = "MATCH FULL does not allow mixing of null and nonnull key values.";
    Err(violation(context, &context.catalog(), child, key, Side::Child, values).with_detail(detail))
}

/// The keys of the rows of those `parents` that have been `found` in another index than the rows' own.
fn rows_behind_entries(
    catalog: &Catalog,
    key: &ForeignKey,
    parents: &[Key],
    found: &[Option<bytes::Bytes>],
) -> types::Result<Vec<Key>> {
    let is_row = row_test(catalog, key);
    let entries = parents.iter().zip(found).filter(|it| !is_row(it.0));
    entries.filter_map(|it| it.1.as_deref()).map(Layout::decode_entry).collect()
}

/// Tells whether one of the [`parent_keys`] is a row's, and not an entry's. That may differ between partitions, since
/// one may have made its copy of the index its primary key.
fn row_test(catalog: &Catalog, key: &ForeignKey) -> impl Fn(&Key) -> bool + use<> {
    let of_rows = BTreeSet::from_iter(catalog.family(key.parent).iter().map(|it| it.indexes[0].storage));
    move |parent| parent.table().is_some_and(|it| of_rows.contains(&it.0))
}

/// What is stored at each of these keys of `parents`, which are made to stay.
async fn find_parents(
    context: &Context,
    transaction: &Transaction,
    key: &ForeignKey,
    parents: &[Key],
    protection: Protection,
) -> Outcome<Vec<Option<bytes::Bytes>>> {
    let Protection::Shared { side: Side::Child, wait, is_ending } = protection else {
        return read_parents(context, transaction, key, parents, protection).await;
    };
    sharing::request_ahead(context, transaction, key, parents);
    let found = read_parents(context, transaction, key, parents, protection).await?;
    let mode = if is_ending { LockMode::ChildAtCommit } else { LockMode::Child };
    sharing::lock(context, transaction, key, (parents, &found), mode, wait).await?;
    Ok(found)
}

async fn read_parents(
    context: &Context,
    transaction: &Transaction,
    key: &ForeignKey,
    parents: &[Key],
    protection: Protection,
) -> Outcome<Vec<Option<bytes::Bytes>>> {
    transaction.guard_schema(TableId(key.parent));
    if let Protection::EachParent { wait: Some(wait) } = protection {
        if let [parent] = parents {
            transaction.read_ahead(parent.clone());
        }
        protocol::rarely(|| table_locks::lock_for_row_locks(context, transaction, [key.parent].into_iter()))
            .await?;
        protocol::rarely(|| hold_parents(transaction, parents, wait)).await?;
    }
    if protection == Protection::Copied {
        protocol::rarely(|| transaction.hint(parents, LockMode::Child, context.lock_wait())).await?;
    }
    if protection != Protection::WholeIndex {
        parents.iter().for_each(|parent| transaction.require_existence(parent));
    }
    if context.isolation.get() != "serializable" {
        return Ok(transaction.get(parents, Reading::Untracked).await?);
    }
    if protection != Protection::WholeIndex {
        // That they stay is required already. As a read, each would conflict with any update of it.
        let found = transaction.get(parents, Reading::Schema).await?;
        if found.iter().all(Option::is_some) {
            parents.iter().for_each(|parent| transaction.require_if_redefined(parent.clone()));
            return Ok(found);
        }
    }
    Ok(transaction.get(parents, Columns::NONE).await?)
}

/// Keeps others from removing `parents`. Those of several constraints take one round trip if they are asked for together.
async fn hold_parents(transaction: &Transaction, parents: &[Key], wait: Wait) -> Outcome<()> {
    // Nobody can remove a key that this transaction has locked.
    let exposed = parents.iter().filter(|parent| !transaction.holds_exclusively(parent));
    let locks: Vec<Key> = exposed.map(existence_key).collect();
    Ok(lock_rows(transaction, &locks, LockMode::Share, wait).await?)
}

/// Where the parents with these values would be, in the index that the foreign key refers to.
fn parent_keys<'k>(
    context: &Context,
    key: &ForeignKey,
    keys: impl IntoIterator<Item = &'k Vec<Value>, IntoIter: Clone>,
) -> types::Result<Vec<Key>> {
    let catalog = context.catalog();
    let parent = Binder::new(context, &catalog).layout_for_statement(catalog.table(key.parent))?;
    keys_in(parent, context, key, keys)
}

/// The [`parent_keys`] under this layout of the `parent`.
fn keys_in<'k>(
    parent: Rc<Layout>,
    context: &Context,
    key: &ForeignKey,
    keys: impl IntoIterator<Item = &'k Vec<Value>, IntoIter: Clone>,
) -> types::Result<Vec<Key>> {
    let keys = keys.into_iter();
    assert!(!keys.clone().flatten().any(Value::is_null), "an entry with a NULL has more to its key");
    let (index, mut scratch) = (ParentIndex::new(key, parent), Vec::new());
    let ParentIndex { layout: parent, index: position, order } = &index;
    let Some(family) = &parent.family else {
        return Ok(keys.map(|values| index.key(|place| &values[place], &mut scratch)).collect());
    };
    let mut row = vec![Value::Null; parent.width()];
    let in_leaf = |values: &Vec<Value>| {
        key.parent_columns.iter().zip(values).for_each(|(&place, value)| row[place].clone_from(value));
        let index = match family.route(&row, context) {
            Ok(leaf) => {
                &leaf.layout.indexes[leaf.indexes[*position].expect("a key refers only to a complete index")]
            }
            // It has no partition, and the table's own storage is empty.
            Err(error) if error.code == code::CHECK_VIOLATION => &parent.indexes[*position],
            Err(error) => return Err(error),
        };
        Ok(index.key(order.iter().map(|&place| &values[place]), &mut scratch))
    };
    keys.map(in_leaf).collect()
}

/// The keys that `changes` take away from parents and that call for an action, each with the key that replaces it.
fn parents_acted_on(
    statement: &Execution<'_>,
    changes: &Changes,
    key: &ForeignKey,
) -> BTreeMap<Vec<Value>, Option<Vec<Value>>> {
    let moved = moves_of_parents(statement, changes, key).filter_map(|[old, new]| Some((old?, new)));
    let has_action = |new: &Option<_>| {
        (if new.is_some() { key.on_update } else { key.on_delete }) != ReferentialAction::NoAction
    };
    moved.filter(|(old, new)| has_action(new) && !old.iter().any(Value::is_null)).collect()
}

/// What `key` does to the children of a parent that `is_deleted`, or else is given another key.
fn event_for_children(key: &ForeignKey, is_deleted: bool) -> Option<Event> {
    match if is_deleted { key.on_delete } else { key.on_update } {
        ReferentialAction::NoAction | ReferentialAction::Restrict => None,
        ReferentialAction::Cascade if is_deleted => Some(Event::Delete),
        _ => Some(Event::Update),
    }
}

/// Changes the children of the parents in `changes` that were deleted or given another key. As in PostgreSQL, that is
/// done as their table's owner, whose triggers, defaults and checks it runs. The children may be `known` already.
async fn act(
    statement: &Execution<'_>,
    child: &Rc<Table>,
    key: &ForeignKey,
    changes: &Changes,
    known: Option<Vec<Vec<Value>>>,
    wait: Option<Wait>,
) -> Outcome<Option<Changes>> {
    let Execution { context, transaction, .. } = *statement;
    let action = |new: &Option<Vec<Value>>| if new.is_some() { key.on_update } else { key.on_delete };
    let moved = parents_acted_on(statement, changes, key);
    if moved.is_empty() {
        return Ok(None);
    }
    if wait.is_some() && context.locks_keys() {
        table_locks::lock_for_writing(context, transaction, child.oid).await?;
    }
    let catalog = context.catalog();
    let (layout, found) = match known {
        Some(known) => (Binder::new(context, &catalog).layout(child)?, known),
        None => children(context, transaction, child, key, &moved.keys().cloned().collect()).await?,
    };
    // What an action does could not be undone if the key then failed to be added. So the writer has to come again.
    let changes_child =
        |row: &Vec<Value>| action(&moved[&key_of_child(key, row)]) != ReferentialAction::Restrict;
    if key.is_tentative() && found.iter().any(changes_child) {
        return Err(transaction::Error::SchemaChanged.into());
    }
    for is_deleted in [false, true] {
        if let Some(event) = event_for_children(key, is_deleted)
            && let Err(refusal) = catalog.require_followable(child, event)
            && governor::paced(&found).any(|row| moved[&key_of_child(key, row)].is_none() == is_deleted)
        {
            return Err(refusal.into());
        }
    }
    if let Some(wait) = wait {
        let keys: Vec<Key> = found.iter().map(|row| layout.row_key(row, &mut Vec::new())).collect();
        lock_rows(transaction, &keys, LockMode::Write, wait).await?;
        catch_up_if_stale(transaction, &keys).await?;
    }
    let declared = DeclaredKey::of(&catalog, child, key);
    let (owner, mut operations) = (context.act_as_owner_of(declared.table.oid)?, Vec::new());
    if !declared.table.triggers.is_empty() {
        let layout = Binder::new(context, &catalog).layout_for_statement(declared.table)?;
        let mut events = Vec::new();
        for event in moved.values().filter_map(|new| event_for_children(key, new.is_none())) {
            if !events.contains(&event) {
                events.push(event);
                let assigned = || layout.with_generated(declared.key.columns.clone());
                operations.extend(statement.begin_operation(&layout, event, assigned).await?);
            }
        }
    }
    let mut rows = Vec::new();
    for old in found {
        statement.look_at_whole_row(&layout, || layout.row_key(&old, &mut Vec::new()));
        let old_key = key_of_child(key, &old);
        let values = match (action(&moved[&old_key]), &moved[&old_key]) {
            (ReferentialAction::Cascade, None) => {
                rows.push(Change::Row { old: Some(old), new: None });
                continue;
            }
            (ReferentialAction::Cascade, Some(new_key)) => {
                let parent_types =
                    key.parent_columns.iter().map(|&place| changes.layout.table.columns[place].ty);
                let mut values = Vec::new();
                for ((value, from), &place) in new_key.iter().zip(parent_types).zip(&key.columns) {
                    let column = &child.columns[place];
                    let cast = types::Cast::find(from, column.ty, types::Coercion::Assignment);
                    let cast = cast.ok_or_else(|| Error::unsupported("a cascade between these types"))?;
                    values.push(cast.with_modifier(column.modifier).apply(value.clone(), context)?);
                }
                values
            }
            (ReferentialAction::SetNull, _) => vec![Value::Null; key.columns.len()],
            (ReferentialAction::SetDefault, _) => {
                let (binder, DeclaredKey { table, key }) = (Binder::new(context, &catalog), declared);
                let defaults =
                    key.columns.iter().map(|&place| binder.default_value(table, &table.columns[place]));
                let program = Program::internal(Plan::default(), defaults.collect::<Result<_, _>>()?, 0);
                Box::pin(Execution::new(context, transaction, &program, &[]).collect()).await?.remove(0)
            }
            _ => {
                drop(owner);
                return Err(violation(context, &catalog, child, key, Side::Parent, &old_key).into());
            }
        };
        let mut new = old.clone();
        key.columns.iter().zip(values).for_each(|(&place, value)| new[place] = value);
        parser::refuse([(
            !layout.is_home_of(&new, context)?,
            "moving a row between partitions by a foreign key's action",
        )])?;
        if child.triggers.is_empty() {
            let is_assigned = |column| key.columns.contains(&column);
            complete_update(&layout, &mut new, context, is_assigned, |column| !is_assigned(column))?;
        }
        rows.push(Change::Row { old: Some(old), new: Some(new) });
    }
    let mut changes = Changes { layout, rows };
    if child.triggers.is_empty() {
        write(context, transaction, &changes, wait).await?;
        statement.caller.inspect(|caller| caller.execution.note_written(&changes.layout));
    } else {
        Box::pin(statement.cascade_through_triggers(&mut changes, &key.columns, wait)).await?;
    }
    operations.iter().for_each(|operation| statement.note_action(operation, &changes));
    Ok(Some(changes).filter(|changes| !changes.rows.is_empty()))
}

/// The rows of `child` that have any of these keys.
async fn children(
    context: &Context,
    transaction: &Transaction,
    child: &Rc<Table>,
    key: &ForeignKey,
    keys: &Keys,
) -> Outcome<(Rc<Layout>, Vec<Vec<Value>>)> {
    let layout = Binder::new(context, &context.catalog()).layout(child)?;
    if keys.is_empty() {
        return Ok((layout, Vec::new()));
    }
    transaction.guard_schema(TableId(child.oid));
    let column = |place: usize| Expr::slot(place, child.columns[place].ty);
    let is_listed = |part: usize| {
        let values: BTreeSet<_> = keys.iter().map(|values| values[part].clone()).collect();
        let any = Op::Quantified { test: Box::new(Op::Compare(Comparison::Equal)), all: false, sorted: true };
        Expr::test(
            any,
            vec![
                padded::part_of_child(child, key, part),
                Expr::constant(values.into_iter().collect::<Value>(), Type::ANYARRAY),
            ],
        )
    };
    let parts = (0..key.columns.len()).filter(|&part| keys.iter().all(|it| !it[part].is_null()));
    let plan = Plan::scan(layout.clone(), 0).filter(parts.map(is_listed).collect());
    let mut program = Program::internal(plan, (0..layout.width()).map(column).collect(), layout.width());
    optimize::program(&mut program);
    let Node::Scan(scan) = &mut program.plan.node else { unreachable!("the filter moves into the scan") };
    let columns = key.columns.iter().map(|&place| place as u16).collect();
    scan.reading = Reading::Required(columns);
    // A child may have come and gone, whose transaction the statement must see. Only a lock or the whole read tells of that.
    let bounds = if scan.access.index == 0 && scan.rivals.is_none() {
        bounds_of(child, key, keys)
    } else {
        Vec::new()
    };
    if !bounds.is_empty()
        && (context.locks_keys() || sharing::watch_marks(context, transaction, key, keys).await?)
    {
        scan.pushed.extend(bounds);
        scan.reading = Reading::RequiredMatches(columns);
    }
    let mut rows = Box::pin(Execution::new(context, transaction, &program, &[]).collect()).await?;
    rows.retain(|row| keys.contains(&key_of_child(key, row)));
    Ok((layout, rows))
}

/// Conditions that storage can test, and that each row of `child` with one of these `keys` passes.
fn bounds_of(child: &Table, key: &ForeignKey, keys: &Keys) -> Vec<(u16, Pushed)> {
    let mut bounds = Vec::new();
    for (part, &place) in key.columns.iter().enumerate() {
        let (values, ty) = (keys.iter().map(|values| &values[part]), child.columns[place].ty);
        let mut bound = |comparison, value: &Value| {
            bounds.push((place as u16, Pushed::Compare(comparison, Expr::constant(value.clone(), ty))));
        };
        match values.clone().min().zip(values.clone().max()) {
            _ if values.clone().any(Value::is_null) => {}
            Some((least @ Value::Int(_), most @ Value::Int(_))) => {
                bound(Comparison::GreaterOrEqual, least);
                bound(Comparison::LessOrEqual, most);
            }
            Some((only @ (Value::Text(_) | Value::Bytes(_)), _))
                if keys.len() == 1 && [Type::TEXT, Type::VARCHAR, Type::UUID].contains(&ty) =>
            {
                bound(Comparison::Equal, only)
            }
            _ => {}
        }
    }
    bounds
}

fn violation(
    context: &Context,
    catalog: &Catalog,
    child: &Table,
    key: &ForeignKey,
    side: Side,
    values: &[Value],
) -> Error {
    let parent = catalog.table(key.parent);
    let (table, columns) =
        if side == Side::Child { (child, &key.columns) } else { (&**parent, &key.parent_columns) };
    let names: Vec<_> = columns.iter().map(|&place| table.columns[place].name.as_str()).collect();
    let values: Vec<_> = columns
        .iter()
        .zip(values)
        .map(|(&place, value)| show(value, table.columns[place].ty, context))
        .collect();
    let shown = match context.may_read_all_of(table.oid) {
        true => format!("Key ({})=({})", names.join(", "), values.join(", ")),
        false => "Key".to_owned(),
    };
    let about_child = |error| context::report::about(error, child, context);
    let (child, parent, constraint) = (&child.name, &parent.name, &key.name);
    let (message, detail) = match side {
        Side::Child => (
            format!("insert or update on table \"{child}\" violates foreign key constraint \"{constraint}\""),
            format!("{shown} is not present in table \"{parent}\"."),
        ),
        Side::Parent => (
            format!(
                "update or delete on table \"{parent}\" violates foreign key constraint \"{constraint}\" on table \"{child}\""
            ),
            format!("{shown} is still referenced from table \"{child}\"."),
        ),
    };
    about_child(Error::new(code::FOREIGN_KEY_VIOLATION, message))
        .with_detail(detail)
        .with_constraint(constraint)
}
