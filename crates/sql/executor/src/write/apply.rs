//! Makes a statement's changes: rows, index entries, uniqueness and foreign keys.
//!
//! Invariant: every write of a row goes through here, with all of its index entries. Old keys are
//! removed before new ones are probed, so uniqueness is judged at the end of a write.

use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use catalog::{Check, IndexKind, KeySource, Table};
use context::failure::{Outcome, show};
use context::report::{about, with_values};
use context::{Context, pace, sequence, table_locks};
use planner::expression::Expr;
use planner::plan::{Entry, Layout};
use protocol::row::Columns;
use protocol::{HashSet, Key, TableId, rarely};
use transaction::{Departures, LockMode, Reading, Transaction, Wait, existence_key};
use types::{Error, Result, Value, code};

use super::exclusion::{Broken, Excluder};
use super::foreign;
use super::lost_entries::LostEntries;
use super::mirror::mirror;
use super::returned::Returned;
use super::unsteady;
use super::update::Delta;
use crate::Execution;
use crate::locking::lock_rows;
use crate::write::change_list::{self, Noted};

/// A statement with more unique keys than this is a bulk load, and meets its rivals at commit.
const MOST_QUEUED_FOR: usize = 64;
/// More new keys than this take several round trips to look up, so one more to scan for them costs little.
const MOST_LOOKED_UP: usize = protocol::limits::KEYS_PER_TURN;
/// A transaction keeps only a few rows at hand. A larger statement shares its round trips among many rows.
pub(super) const MOST_PREFETCHED: usize = 16;

pub struct Changes {
    pub layout: Rc<Layout>,
    pub rows: Vec<Change>,
}

#[derive(Clone)]
pub enum Change {
    Row { old: Option<Vec<Value>>, new: Option<Vec<Value>> },
    Add { key: Key, delta: Delta },
}

/// What becomes of a row that keeps its key and all its index entries.
pub(crate) enum InPlace {
    Put(Bytes),
    Add(Delta),
}

/// Computes a new row's generated columns, and tests it against NOT NULL and CHECK.
///
/// As in PostgreSQL, a NULL that `is_in_domain` already is stored even if the column's domain would not admit one. An
/// outer join gives such a NULL, and so does an aggregate or a subquery of no rows.
pub fn complete_row(
    layout: &Layout,
    row: &mut [Value],
    context: &Context,
    is_in_domain: impl Fn(usize) -> bool,
) -> Result<()> {
    complete_update(layout, row, context, |_| true, is_in_domain)
}

/// The same for a row of which an update has set the columns that `is_assigned`. A generated column that reads none of
/// them keeps its value, which others may refer to, although its function may have been replaced since. Any other
/// column that `is_in_domain` is not tested against that again, since its value may be older than a check.
/// Even an assigned one is spared the domain's checks that are `NOT VALID`.
pub fn complete_update(
    layout: &Layout,
    row: &mut [Value],
    context: &Context,
    is_assigned: impl Fn(usize) -> bool,
    is_in_domain: impl Fn(usize) -> bool,
) -> Result<()> {
    generate(layout, row, context, |place, value| is_assigned(place) || value.reads(&is_assigned))?;
    require_timely_keys(layout, row, context, &is_assigned)?;
    let is_excused = |column: usize| {
        (row[column].is_null() || !is_assigned(column))
            && layout.table.columns[column].generated != catalog::Generated::Stored
            && is_in_domain(column)
    };
    let is_older = |check: &Check, column: usize| {
        let definition = &layout.table.columns[column];
        definition.generated != catalog::Generated::Stored
            && is_in_domain(column)
            && context
                .catalog()
                .unvalidated_checks(definition.domain)
                .any(|own| own.name == check.name && own.expression.moved(|_| column) == check.expression)
    };
    test_row(layout, row, context, |check| {
        !check.from_domain.is_some_and(|copied| is_excused(copied.column) || is_older(check, copied.column))
    })
}

/// The same for the copy that a rewrite makes of a row of the table `old`. Only the generated columns that are added
/// are computed, and only the [checks that are due](crate::checks_of_copies) are tested.
pub fn complete_copy(
    layout: &Layout,
    row: &mut [Value],
    context: &Context,
    old: &Table,
    checks: &[catalog::Oid],
) -> Result<()> {
    generate(layout, row, context, |place, _| place >= old.columns.len())?;
    test_row(layout, row, context, |check| checks.contains(&check.oid))
}

#[inline]
pub(crate) fn generate(
    layout: &Layout,
    row: &mut [Value],
    context: &Context,
    is_due: impl Fn(usize, &Expr) -> bool,
) -> Result<()> {
    for (place, value) in layout.generated.iter().filter(|(place, value)| is_due(*place, value)) {
        row[*place] = value.compute(row, context)?;
    }
    Ok(())
}

/// 0.4.0 let a unique index or an exclusion constraint ask for the time. Refuses a row that it would misjudge.
fn require_timely_keys(
    layout: &Layout,
    row: &[Value],
    context: &Context,
    is_assigned: &impl Fn(usize) -> bool,
) -> Result<()> {
    let may_be_new = |place| is_assigned(place) || layout.generated.iter().any(|it| it.0 == place);
    for (bound, index) in layout.indexes.iter().zip(&layout.table.indexes) {
        if bound.reads_clock
            && index.kind != IndexKind::Plain
            && bound.keys.iter().chain(&bound.predicate).any(|part| part.reads(may_be_new))
            && bound.is_behind(row, context)?
        {
            let what = format!("this row under index \"{}\", whose function asks for the time,", index.name);
            return Err(
                Error::unsupported(what).with_hint("Drop the index, or take the time out of its function.")
            );
        }
    }
    Ok(())
}

fn test_row(
    layout: &Layout,
    row: &[Value],
    context: &Context,
    applies: impl Fn(&Check) -> bool,
) -> Result<()> {
    let table = &layout.table;
    let failing = |code, message: String| {
        let values: Vec<_> =
            table.visible().map(|(place, column)| show(&row[place], column.ty, context)).collect();
        let error = about(Error::new(code, message), table, context);
        with_values(error, table, context, || format!("Failing row contains ({}).", values.join(", ")))
    };
    if let Some((column, _)) =
        table.columns.iter().zip(row).find(|(column, value)| column.not_null && value.is_null())
    {
        let message = format!(
            "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
            column.name, table.name
        );
        return Err(failing(code::NOT_NULL_VIOLATION, message).with_column(&column.name));
    }
    for (test, check) in layout.checks.iter().zip(&table.checks).filter(|(_, check)| applies(check)) {
        if matches!(test.compute(row, context)?, Value::Bool(false)) {
            if let Some(copied) = check.from_domain {
                let catalog = context.catalog();
                let domain = catalog.domains(table.columns[copied.column].domain).next();
                let name = (!copied.is_not_null).then_some(check.name.as_str());
                return Err(planner::expression::domain_violation(domain.map_or("", |it| &it.0.name), name));
            }
            let message = format!(
                "new row for relation \"{}\" violates check constraint \"{}\"",
                table.name, check.name
            );
            return Err(failing(code::CHECK_VIOLATION, message).with_constraint(&check.name));
        }
    }
    if !layout.is_home_of(row, context)? {
        return Err(failing(
            code::CHECK_VIOLATION,
            format!("new row for relation \"{}\" violates partition constraint", table.name),
        ));
    }
    Ok(())
}

/// With a `wait`, the caller must be ready to run the statement again.
pub async fn apply(statement: &Execution<'_>, changes: Vec<Changes>, wait: Option<Wait>) -> Outcome<()> {
    let Execution { context, transaction, .. } = *statement;
    let is_related = |changes: &Changes| !changes.layout.table.foreign_keys.is_empty();
    let uses_sequences = !context.sequence_values.borrow().is_empty();
    if changes.len() > 1 || changes.iter().any(is_related) || uses_sequences {
        rarely(|| prefetch_probes(context, transaction, &changes)).await?;
    }
    let written_before = foreign::written_before(statement, &changes);
    let mut related = statement.interference.unchecked.take();
    let steps = change_list::note_in_order(statement, &changes)?;
    for mut changes in changes {
        match statement.has_borders() {
            true => rarely(|| statement.write_in_order(&mut changes, &related, wait, steps)).await?,
            false => {
                write_part(context, transaction, &changes, wait, steps, None, statement.returned()).await?
            }
        }
        statement.end_crossings_to(&changes.layout);
        statement.caller.inspect(|caller| caller.execution.note_written(&changes.layout));
        if changes.layout.is_in_foreign_key() || statement.agenda.has_steps() {
            related.push(changes);
        }
    }
    if related.is_empty() {
        Ok(())
    } else {
        rarely(|| foreign::enforce(statement, related, written_before, wait)).await
    }
}

/// Each table's unique keys, and each foreign key's parents, are looked up in turn. This starts all of those
/// lookups at once, so that a small statement waits for one round trip however many constraints it has.
async fn prefetch_probes(context: &Context, transaction: &Transaction, all: &[Changes]) -> Outcome<()> {
    let (mut keys, mut scratch) = (Vec::new(), Vec::new());
    for (place, changes) in
        all.iter().enumerate().filter(|(_, changes)| changes.rows.len() <= MOST_PREFETCHED)
    {
        keys.extend(foreign::new_parents(context, changes, |_| true)?);
        // The first table's unique keys are about to be looked up anyway.
        for change in changes.rows.iter().filter(|_| place > 0) {
            let Change::Row { old: None, new: Some(row) } = change else { continue };
            for (index, definition) in changes.layout.table.indexes.iter().enumerate() {
                if definition.is_unique() && definition.kind != IndexKind::RowId {
                    // An error is left to the write, which notes how many rows came before it.
                    let entry = changes.layout.entry(index, row, context, &mut scratch).ok().flatten();
                    keys.extend(entry.filter(|entry| entry.unique).map(|entry| entry.key));
                }
            }
        }
    }
    prefetch(context, transaction, all, keys).await?;
    Ok(all.iter().try_for_each(|changes| foreign::request_parent_locks(context, transaction, changes))?)
}

/// Starts to fetch some `keys` that `all` of a statement's changes need, and those that later inserts are likely to.
pub(crate) async fn prefetch(
    context: &Context,
    transaction: &Transaction,
    all: &[Changes],
    mut keys: Vec<Key>,
) -> Outcome<()> {
    keys.truncate(MOST_PREFETCHED);
    if let [Changes { layout, rows }] = all
        && let [Change::Row { old: None, new: Some(row) }] = &rows[..]
    {
        keys.extend(sequence::foresee_keys(context, transaction.schema_version().await?, layout, row));
    }
    if !keys.is_empty() {
        // What is fetched at a tentative snapshot would be thrown away.
        transaction.confirm_snapshot().await?;
    }
    keys.into_iter().for_each(|key| transaction.read_ahead(key));
    Ok(())
}

/// As [`write`], for changes that leave all else as it is. The table must have no successor, and its lock must not be due.
pub(crate) fn write_in_place(
    context: &Context,
    transaction: &Transaction,
    table: &Table,
    changes: Vec<(Key, InPlace)>,
) -> Outcome<()> {
    guard_definition(transaction, table);
    if change_list::follows(context, transaction, table) {
        changes.iter().for_each(|(key, _)| change_list::note_update(transaction, TableId(table.oid), key));
    }
    for (key, change) in changes {
        match change {
            InPlace::Put(row) => transaction.put(key, row)?,
            InPlace::Add(delta) => delta.write(transaction, &key)?,
        }
    }
    Ok(())
}

/// The rows that are written would lack their entries in an index that is made before they commit.
fn guard_definition(transaction: &Transaction, table: &Table) {
    transaction.guard_schema(TableId(table.oid));
}

/// A key that no row may have yet.
struct Probe {
    change: usize,
    index: usize,
}

/// Writes rows and their index entries, but knows nothing of foreign keys.
#[inline]
pub fn write(
    context: &Context,
    transaction: &Transaction,
    changes: &Changes,
    wait: Option<Wait>,
) -> impl Future<Output = Outcome<()>> {
    write_part(context, transaction, changes, wait, Noted::NotYet, None, None)
}

/// As [`write`], for one of several tables, whose `steps` may have been [noted together](change_list::note_in_order).
/// If the statement may have more to write there, it can leave a deferrable constraint `broken` until then.
pub(crate) async fn write_part(
    context: &Context,
    transaction: &Transaction,
    changes: &Changes,
    wait: Option<Wait>,
    steps: Noted,
    broken: Option<&Broken>,
    returned: Option<&Returned>,
) -> Outcome<()> {
    let blame = |place| _ = returned.inspect(|it| it.note_failure(changes.layout.table.oid, place));
    let settled = match adds_unsettled_key(changes) {
        true => Some(rarely(|| unsteady::settle_keys(context, transaction, &changes.layout)).await?),
        false => None,
    };
    let layout = &**settled.as_ref().unwrap_or(&changes.layout);
    context.activity.relations.note_writer(layout.table.oid);
    if wait.is_some() && table_locks::is_due(context, layout.table.oid) {
        rarely(|| table_locks::lock_for_writing(context, transaction, layout.table.oid)).await?;
    }
    guard_definition(transaction, &layout.table);
    if steps == Noted::NotYet {
        change_list::note_changes(context, transaction, changes)?;
    }
    let mut scratch = context.services.scratch.take();
    let (mut probes, mut probed, mut puts) = (Vec::new(), Vec::new(), Vec::<(Key, Bytes)>::new());
    // The unique keys that rows give up, and the key locks of those rows.
    let (locks_keys, mut vacated) = (wait.is_some() && context.locks_keys(), Vec::new());
    let (mut departures, mut lost) = (Departures::default(), LostEntries::default());
    // The entries that have moved in the indexes of exclusion constraints.
    let mut claims = Vec::new();
    // The parents whose unique keys change.
    let mut rekeyed = Vec::new();
    for (place, change) in changes.rows.iter().enumerate() {
        pace(1);
        let (old, new) = match change {
            Change::Row { old, new } => (old.as_deref(), new.as_deref()),
            Change::Add { key, delta } => {
                delta.write(transaction, key)?;
                continue;
            }
        };
        let mut row_keys = [None, None];
        for (index, definition) in layout.table.indexes.iter().enumerate() {
            if layout.indexes[index].is_inverted() {
                let [gone, added] = layout.inverted_changes(index, [old, new], context).or_else(|error| {
                    lost.add(layout, index, old, error)?;
                    layout.inverted_changes(index, [None, new], context)
                })?;
                gone.into_iter().try_for_each(|key| transaction.delete(key))?;
                let entry = row_keys[1].as_ref().map(Layout::encode_pointer).unwrap_or_default();
                puts.extend(added.into_iter().map(|key| (key, entry.clone())));
                continue;
            }
            let mut entry = |row: Option<&[Value]>| {
                row.map_or(Ok(None), |row| layout.entry(index, row, context, &mut scratch))
            };
            let is_same = old.zip(new).is_some_and(|(old, new)| layout.has_same_entry(index, old, new));
            let before = match entry(old) {
                Ok(before) => before,
                Err(_) if old.zip(new).is_some_and(|(old, new)| layout.leaves_alone(index, old, new)) => {
                    continue;
                }
                Err(error) => lost.add(layout, index, old, error).map(|()| None)?,
            };
            let after = if is_same { before.clone() } else { entry(new).inspect_err(|_| blame(place))? };
            if index == 0 {
                row_keys = [&before, &after].map(|entry| entry.as_ref().map(|entry| entry.key.clone()));
                if let [Some(old), new] = &row_keys
                    && new.as_ref() != Some(old)
                {
                    transaction.add_departure(&mut departures, old, new.as_ref().filter(|_| locks_keys));
                }
                if let (true, [None, Some(new)]) = (context.locks_keys(), &row_keys) {
                    transaction.note_new_row(new)?;
                }
            }
            // A row with a new primary key may have slipped past the scan that fills the index.
            let is_exact = definition.ready && !layout.indexes[index].is_unsteady;
            let holds_other = row_keys[0] != row_keys[1]
                || old.zip(new).is_some_and(|(old, new)| layout.changes_included(index, old, new));
            let moves = before != after || !is_exact && holds_other;
            // Children that name the primary key itself are kept out by its retirement.
            if layout.is_referenced
                && before != after
                && definition.could_be_referenced()
                && layout.table.indexes[1..].iter().any(catalog::Index::could_be_referenced)
            {
                rekeyed.extend(row_keys[0].clone().filter(|_| new.is_some()));
            }
            if moves && definition.exclusion.is_some() {
                claims.push(Probe { change: place, index });
            }
            if let (true, Some(before), Some(row_key)) = (moves, before, &row_keys[0])
                && (is_exact || rarely(|| is_own(transaction, &before, row_key)).await?)
            {
                if locks_keys && before.unique {
                    vacated.extend([before.key.clone(), existence_key(row_key)]);
                }
                transaction.delete(before.key)?;
            }
            let (Some(after), Some(new), Some(row_key)) = (after, new, &row_keys[1]) else { continue };
            if moves && after.unique && definition.kind != IndexKind::RowId {
                probes.push(Probe { change: place, index });
                probed.push(after.key.clone());
            }
            if index == 0 {
                puts.push((after.key, layout.encode(new, &mut scratch)));
            } else if moves || holds_other {
                // A duplicate waits to see what becomes of a row that is getting another key.
                vacated.extend((locks_keys && !moves && after.unique).then(|| after.key.clone()));
                let entry = layout.write_entry(index, row_key, new, &mut scratch);
                puts.push((after.key, Bytes::copy_from_slice(entry)));
            }
        }
    }
    context.services.scratch.set(scratch);
    if !lost.is_empty() {
        vacated.extend(rarely(|| lost.remove(transaction, layout)).await?);
    }
    if let Some(wait) = wait.filter(|_| locks_keys) {
        // Whether a key is taken is known only once those who are adding or removing it have ended.
        vacated.extend_from_slice(&probed);
        if !vacated.is_empty() {
            // The reads travel beside the locks.
            probed.iter().take(MOST_QUEUED_FOR).for_each(|key| transaction.read_ahead(key.clone()));
            rarely(|| lock_rows(transaction, &vacated, LockMode::Update, wait)).await?;
        }
    }
    if let Some(wait) = wait.filter(|_| !rekeyed.is_empty() && !locks_keys) {
        rarely(|| lock_rows(transaction, &rekeyed, LockMode::UpdateParent, wait)).await?;
    }
    // Two people do pick the same name at once. Queueing for it gives the second 23505 rather than 40001.
    // A primary key is nearly always generated, and not worth the message.
    let chosen =
        probes.iter().zip(&probed).filter(|(probe, _)| probe.index != 0 && probed.len() <= MOST_QUEUED_FOR);
    let chosen: Vec<Key> = chosen.map(|(_, key)| key.clone()).collect();
    let (statement_wait, wait) = (wait, wait.filter(|_| !chosen.is_empty() && !locks_keys));
    wait.inspect(|_| transaction.request_locks_ahead(&chosen, LockMode::Write));
    for (probe, key) in probes.iter().zip(&probed).filter(|it| layout.indexes[it.0.index].is_unsteady) {
        rarely(|| remove_if_left_over(context, transaction, layout, probe.index, key)).await?;
    }
    if !probed.is_empty() {
        let found = match probed.len() > MOST_LOOKED_UP {
            true => rarely(|| transaction.get_likely_absent(&probed)).await?,
            false => transaction.get(&probed, Columns::NONE).await?,
        };
        let mut seen = HashSet::default();
        seen.reserve(if probed.len() > 1 { probed.len() } else { 0 });
        let mut is_taken =
            |place: usize| found[place].is_some() || probed.len() > 1 && !seen.insert(&probed[place]);
        if let Some(Probe { change, index }) =
            governor::paced(0..probed.len()).find(|&place| is_taken(place)).map(|place| &probes[place])
            && let Change::Row { new: Some(row), .. } = &changes.rows[*change]
        {
            blame(*change);
            return Err(unique_violation(layout, *index, row, context).into());
        }
    }
    if let Some(wait) = wait {
        rarely(|| transaction.hint(&chosen, LockMode::Write, wait)).await?;
    }
    if let Some(returned) = returned {
        rarely(|| note_fate(context, transaction, changes, &claims, returned)).await?;
    }
    // A large write takes the most memory from here on.
    drop((probes, probed, vacated));
    for (key, stored) in puts {
        pace(1);
        if departures.has_moves() && key.table() == Some(layout.indexes[0].storage) {
            transaction.note_new_row(&key)?;
        }
        transaction.put(key, stored)?;
    }
    transaction.note_departures(departures);
    if !claims.is_empty() {
        Box::pin(enforce_exclusions(context, transaction, changes, claims, statement_wait, broken)).await?;
    }
    match &layout.table.successor {
        Some(successor) => rarely(|| mirror(context, transaction, changes, successor)).await,
        None => Ok(()),
    }
}

/// Tells `returned` how far `changes` get whose unique keys have passed.
async fn note_fate(
    context: &Context,
    transaction: &Transaction,
    Changes { layout, rows }: &Changes,
    claims: &[Probe],
    returned: &Returned,
) -> Outcome<()> {
    for index in BTreeSet::from_iter(governor::paced(claims).map(|claim| claim.index)) {
        if let Some(excluder) = Excluder::new(context, transaction, layout, index)
            && let Some(place) = excluder.first_excluded(rows).await?
        {
            returned.note_failure(layout.table.oid, place);
        }
    }
    returned.note_written(layout.table.oid, rows.len());
    Ok(())
}

async fn enforce_exclusions(
    context: &Context,
    transaction: &Transaction,
    changes: &Changes,
    mut claims: Vec<Probe>,
    wait: Option<Wait>,
    broken: Option<&Broken>,
) -> Outcome<()> {
    claims.sort_by_key(|claim| claim.index);
    for claims in claims.chunk_by(|one, next| one.index == next.index) {
        let Some(excluder) = Excluder::new(context, transaction, &changes.layout, claims[0].index) else {
            continue;
        };
        let (mut old_rows, mut new_rows) = (Vec::new(), Vec::new());
        for claim in claims {
            if let Change::Row { old, new } = &changes.rows[claim.change] {
                old_rows.extend(old.as_deref());
                new_rows.extend(new.as_deref());
            }
        }
        excluder.enforce(&old_rows, &new_rows, wait, broken).await?;
    }
    Ok(())
}

/// Whether some row may get a new entry in a unique index that has no time zone yet.
#[inline]
fn adds_unsettled_key(Changes { layout, rows }: &Changes) -> bool {
    unsteady::unsettled_indexes(layout).any(|(_, index)| {
        let parts = index.keys.iter().chain(&index.predicate).chain(&layout.indexes[0].keys);
        let is_new = |change: &Change| match change {
            Change::Row { old: Some(old), new: Some(new) } => {
                parts.clone().any(|part| part.reads(|place| !old[place].is_identical(&new[place])))
            }
            Change::Row { new, .. } => new.is_some(),
            Change::Add { .. } => false,
        };
        governor::paced(rows).any(is_new)
    })
}

/// While a unique index is being filled, a row's key in it may be held by a duplicate of the row.
/// An absent entry is deleted all the same, which conflicts with a filling that is about to add it.
/// The duplicate's entry must stay until commit, or the filling could put this row's old value there.
async fn is_own(transaction: &Transaction, entry: &Entry, row_key: &Key) -> Outcome<bool> {
    if !entry.unique {
        return Ok(true);
    }
    let reading = Reading::Required(Columns::ALL);
    let stored = transaction.get(std::slice::from_ref(&entry.key), reading).await?.remove(0);
    Ok(stored.as_deref().map(Layout::decode_entry).transpose()?.is_none_or(|holder| holder == *row_key))
}

/// Frees a key of an [unsteady](planner::plan::IndexLayout::is_unsteady) index, unless its row still has it. A writer
/// in another time zone may have changed that row, and looked for its entry elsewhere.
pub(super) async fn remove_if_left_over(
    context: &Context,
    transaction: &Transaction,
    layout: &Layout,
    index: usize,
    key: &Key,
) -> Outcome<()> {
    let read = async |key: Key| transaction.get(&[key], Columns::ALL).await.map(|mut rows| rows.remove(0));
    let Some(entry) = read(key.clone()).await? else { return Ok(()) };
    let row_key = Layout::decode_entry(&entry)?;
    if let Some(stored) = read(row_key.clone()).await? {
        let own = layout.entry(index, &layout.decode_all(&stored)?, context, &mut Vec::new())?;
        if own.is_some_and(|own| own.key == *key) {
            return Ok(());
        }
    }
    transaction.require(row_key, Columns::ALL);
    transaction.guard_schema(TableId(layout.table.oid));
    Ok(transaction.delete(key.clone())?)
}

pub fn unique_violation(layout: &Layout, index: usize, row: &[Value], context: &Context) -> Error {
    let keys = layout.indexes[index].keys.iter();
    let values: Vec<_> = keys.map(|key| key.compute(row, context).unwrap_or_default()).collect();
    duplicate_key(layout, index, &values, context)
}

/// Rewords a [`duplicate_key`] for two rows that were there before their index.
pub fn duplicate_in_new_index(mut error: Error, layout: &Layout, index: usize) -> Error {
    error.message = format!("could not create unique index \"{}\"", layout.table.indexes[index].name);
    error.detail = error.detail.take().map(|detail| detail.replace("already exists", "is duplicated"));
    error
}

/// The error for a second row that has these `values` in a unique index.
pub fn duplicate_key(layout: &Layout, index: usize, values: &[Value], context: &Context) -> Error {
    let (table, definition) = (&layout.table, &layout.table.indexes[index]);

    let keys = layout.indexes[index].keys.iter();
    let values: Vec<_> = keys.zip(values).map(|(key, value)| show(value, key.ty, context)).collect();
    let message = format!("duplicate key value violates unique constraint \"{}\"", definition.name);
    let error =
        about(Error::new(code::UNIQUE_VIOLATION, message), table, context).with_constraint(&definition.name);
    with_values(error, table, context, || {
        format!("Key ({})=({}) already exists.", key_names(table, definition, context), values.join(", "))
    })
}

pub(super) fn key_names(table: &Table, index: &catalog::Index, context: &Context) -> String {
    let name = |source: &KeySource| match source {
        KeySource::Column(place) => types::quote_identifier(&table.columns[*place].name),
        KeySource::Expression(sql) => {
            introspection::CatalogView::of(context).print(sql, planner::bind::Subject::Table(table))
        }
    };
    Vec::from_iter(index.keys.iter().map(|key| name(&key.source))).join(", ")
}
