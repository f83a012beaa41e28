//! Tells the transaction's [change list](transaction::ChangeList) what statements do, so that a consumer is sent just that.

mod steps;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use catalog::table_event::{Definition, TableEvent, Truncation};
use catalog::{Catalog, Object, Oid, Table};
use context::Context;
use context::failure::Outcome;
use context::replication::{TEST_DECODING, past};
use protocol::{Epoch, Key, KeyRange, SlotScope, TableId};
use transaction::{Following, Step, Transaction};
use types::{Error, Result, code};

use self::steps::Steps;
pub use self::steps::unique_keys;
use crate::catalog_change::difference::publishing_key;
use crate::{Changes, Execution};

/// The oids of a catalog's published tables, and the names of its publications.
struct Published(BTreeSet<Oid>, BTreeSet<String>);

fn published(catalog: &Catalog) -> Rc<Published> {
    // Every transaction that writes asks this. No table has the database's oid.
    catalog.derived::<Published>(catalog.database).unwrap_or_else(|| {
        let publications: Vec<_> = catalog.publications().collect();
        let tables = catalog.tables().filter(|table| publications.iter().any(|it| it.includes(table)));
        let names = publications.iter().map(|it| it.name.clone()).collect();
        let published = Rc::new(Published(tables.map(|table| table.oid).collect(), names));
        catalog.keep_derived(catalog.database, published.clone());
        published
    })
}

pub fn is_published(catalog: &Catalog, table: Oid) -> bool {
    published(catalog).0.contains(&table)
}

/// A table that nobody watches may be published, or get a slot, before the commit. A slot may also come to ask for a
/// publication that is made afterwards.
fn decide(context: &Context, table: &Table) -> Following {
    let (catalog, has_slot) = (context.catalog(), context.has_slot(|_, _| true));
    if catalog.is_temporary(table.schema) {
        Following::Never
    } else if is_published(&catalog, table.oid) || has_slot && context.has_slot(|_, it| it.wants_all_tables) {
        Following::Always
    } else if has_slot {
        Following::WhileItFits
    } else {
        Following::IfCheap
    }
}

/// Whether the steps of `table` are given up before they take much memory.
pub fn is_cheap(context: &Context, transaction: &Transaction, table: &Table) -> bool {
    let following = transaction.following(TableId(table.oid)).unwrap_or_else(|| decide(context, table));
    !matches!(following, Following::Always | Following::WhileItFits)
}

/// How much the steps of `table` may take before they are given up.
pub fn most_bytes(context: &Context, transaction: &Transaction, table: &Table) -> usize {
    if is_cheap(context, transaction, table) { transaction::MOST_OPTIONAL_STEP_BYTES } else { usize::MAX }
}

/// Whether a consumer is owed each change of `table`.
pub fn is_watched(context: &Context, transaction: &Transaction, table: &Table) -> bool {
    match transaction.following(TableId(table.oid)) {
        Some(Following::Always) => true,
        // It is too late, and the commit decides whether that matters.
        Some(Following::GivenUp) => false,
        _ => decide(context, table) == Following::Always,
    }
}

/// Whether `table` is watched but in no publication. It may then get new storage, provided that its steps are staged too.
pub fn may_stage_steps(context: &Context, transaction: &Transaction, table: &Table) -> bool {
    is_watched(context, transaction, table)
        && !is_published(&context.catalog(), table.oid)
        && follows(context, transaction, table)
}

/// Whether `table` is to be rewritten only if one commit cannot hold its changes.
pub fn is_rewritten_reluctantly(context: &Context, transaction: &Transaction, table: &Table) -> bool {
    is_watched(context, transaction, table) || is_publication_missing(context)
}

/// It may come back with any table.
fn is_publication_missing(context: &Context) -> bool {
    context.has_slot_without_publication(|name| published(&context.catalog()).1.contains(name))
}

/// For updates of `table` that are to be told as deletes and inserts. A subscriber may be sent only one
/// of the two, so the commit fails if the table is published first. The step that is returned stops a stream at a publication that is
/// made later. `None` if a subscriber is waiting for the table already, or may be.
pub fn split_updates(context: &Context, transaction: &Transaction, table: &Table) -> Option<Step> {
    if is_published(&context.catalog(), table.oid) || is_publication_missing(context) {
        return None;
    }
    require_unpublished(
        transaction,
        [&[table.oid, table.schema, context.catalog().database], &table.ancestors[..]].concat(),
    );
    Some(Step::TableEvent(TableId(table.oid), TableEvent::Split.encode()))
}

/// The commit fails if a publication gains one of these tables, schemas or databases first.
fn require_unpublished(transaction: &Transaction, members: impl IntoIterator<Item = Oid>) {
    let keys = members.into_iter().map(publishing_key);
    keys.for_each(|key| transaction.require_range(KeyRange::with_prefix(key)));
}

#[inline]
pub fn follows(context: &Context, transaction: &Transaction, table: &Table) -> bool {
    transaction.follows(TableId(table.oid), || decide(context, table), || context.services.host.now_micros())
}

/// Fails a commit that has given up a table which is watched by now, so that no consumer is sent a net effect. The commit
/// itself fails if a watcher comes later. `before` is the committed catalog that the transaction has worked from.
pub async fn require_change_list(
    context: &Context,
    transaction: &Transaction,
    before: &Catalog,
) -> Outcome<()> {
    let (services, database) = (&context.services, context.database);
    let mut slots = services.logical_slots().await?;
    let present = services.database.begin_internal();
    let latest = services.catalog(&present, database).await?;
    // A slot starts only after the loads that are older than it.
    let load_began = oldest_own_load(context, &present).await?;
    slots.retain(|slot| {
        let starts_later = slot.confirmed().is_none() && load_began.is_some_and(|it| it < slot.kept_after);
        slot.state.database == database && !starts_later
    });
    let require_no_new_slot = |wants_all_tables| {
        if load_began.is_none() {
            transaction.require_no_slot_of(SlotScope { database, wants_all_tables });
        }
    };
    for table in transaction.given_up_tables() {
        let publishing = Publishing::of(transaction, [before, &context.catalog(), &latest], table.0);
        if slots.iter().any(|slot| slot.state.plugin == TEST_DECODING) {
            return Err(transaction::Error::SchemaChanged.into());
        }
        require_no_new_slot(true);
        match publishing {
            Publishing::NotYet(members) => require_unpublished(transaction, members),
            Publishing::Withheld => {}
            _ if slots.is_empty() => require_no_new_slot(false),
            Publishing::ByAnother => return Err(transaction::Error::SchemaChanged.into()),
            Publishing::BeforeOwnChange => {
                let message =
                    "a transaction cannot change a table that it has published after a very large write";
                let error = Error::new(code::PROGRAM_LIMIT_EXCEEDED, message);
                return Err(error.with_hint("Publish the table first, or last.").into());
            }
        }
    }
    Ok(())
}

/// When the first load of the transaction began that slots know of.
async fn oldest_own_load(context: &Context, present: &Transaction) -> Outcome<Option<Epoch>> {
    let leases = context.state.borrow().staged.leases.clone();
    if leases.is_empty() {
        return Ok(None);
    }
    let loads = past::open_loads(present, context.database).await?.into_iter();
    Ok(loads.filter(|load| leases.iter().any(|it| it.storages == load.storages)).map(|load| load.began).min())
}

/// Whether a table that has been given up is published by the time of the commit.
enum Publishing {
    /// It would be if a publication gained one of these tables, schemas or databases.
    NotYet(Vec<Oid>),
    /// The transaction itself kept it out of its publications for all its changes.
    Withheld,
    /// The transaction itself has published it, and then changed it again.
    BeforeOwnChange,
    ByAnother,
}

impl Publishing {
    /// The catalogs are the one that the transaction has worked from, its own, and the newest that is committed.
    fn of(transaction: &Transaction, [before, own, latest]: [&Catalog; 3], table: Oid) -> Publishing {
        // The transaction may have created, moved or dropped it.
        let forms = [before, own].into_iter().filter_map(|catalog| match catalog.get(table)? {
            Object::Table(table) => Some(table),
            _ => None,
        });
        let includes = |catalog: &Catalog| forms.clone().any(|form| catalog.is_published(form));
        let was_taken_out = includes(before) && (transaction.has_changed_publications() || !includes(own));
        if includes(latest) && !was_taken_out {
            Publishing::ByAnother
        } else if is_published(own, table)
            && transaction.following(TableId(table)) != Some(Following::Withheld)
        {
            Publishing::BeforeOwnChange
        } else if includes(latest) {
            Publishing::Withheld
        } else {
            Publishing::NotYet(
                forms
                    .flat_map(|form| form.ancestors.iter().copied().chain([form.schema]))
                    .chain([table, own.database])
                    .collect(),
            )
        }
    }
}

fn table_event(transaction: &Transaction, table: Oid, table_event: &TableEvent) {
    transaction.add_step_after_write(TableId(table), &Step::TableEvent(TableId(table), table_event.encode()));
}

/// Each table that has other storage in `after`, as it was and as it is.
fn replaced<'a>(before: &'a Catalog, after: &'a Catalog) -> impl Iterator<Item = (&'a Table, &'a Table)> {
    after.tables().filter_map(|new| match before.get(new.oid)? {
        Object::Table(old) if old.indexes[0].storage != new.indexes[0].storage => Some((&**old, &**new)),
        _ => None,
    })
}

/// For a change of schema that has just been written. Whatever gives a table new storage and does not truncate it is a
/// rewrite, of which a consumer is told nothing.
pub fn note_schema_change(
    context: &Context,
    transaction: &Transaction,
    [before, after]: [&Catalog; 2],
    truncated: &BTreeMap<Oid, Truncation>,
) {
    let replaced: Vec<_> = replaced(before, after).filter(|it| follows(context, transaction, it.0)).collect();
    let is_around = |it: &&Object| matches!(it, Object::Schema(_) | Object::Type(_) | Object::Publication(_));
    let reaches_all = !before.objects().filter(is_around).eq(after.objects().filter(is_around));
    let differs = |&oid: &Oid| before.get(oid) != after.get(oid);
    for TableId(table) in transaction.followed_tables() {
        let Some(Object::Table(old)) = before.get(table) else { continue };
        if reaches_all || differs(&table) || old.ancestors.iter().any(differs) {
            note_redefinition(transaction, [before, after], table);
        }
    }
    for (old, _) in replaced {
        if let Some(&how) = truncated.get(&old.oid) {
            table_event(transaction, old.oid, &TableEvent::Truncated(how));
        }
    }
    let [was, is] = [before, after].map(published);
    if was.0.symmetric_difference(&is.0).any(|&table| before.get(table).and(after.get(table)).is_some()) {
        transaction.note_change_of_publications(|TableId(it)| is.0.contains(&it) && !was.0.contains(&it));
    }
}

fn note_redefinition(transaction: &Transaction, [before, after]: [&Catalog; 2], table: Oid) {
    // A partition's definition takes a copy of its root, with the bounds of all the others.
    governor::work(256);
    let [old, new] = [before, after].map(|catalog| Definition::of([catalog, after], table));
    if let Some(old) = old.filter(|old| Some(old) != new.as_ref()) {
        table_event(transaction, table, &TableEvent::Redefined(Box::new(old)));
    }
}

/// For a huge write whose new storage has just been written. Its table is given up if nothing tells the new rows there from
/// copies of the old.
pub fn note_new_storage(
    context: &Context,
    transaction: &Transaction,
    after: &Catalog,
    are_new_rows_known: bool,
) {
    for (old, _) in replaced(&context.catalog(), after) {
        let is_followed = follows(context, transaction, old);
        if !are_new_rows_known {
            transaction.stop_following(TableId(old.oid));
        } else if is_followed {
            note_redefinition(transaction, [&context.catalog(), after], old.oid);
        }
    }
}

/// For a statement that has given a table empty storage, and has now filled that with new rows.
pub fn note_load(
    context: &Context,
    transaction: &Transaction,
    table: Oid,
    rows: u64,
    copied_after: Option<Epoch>,
) {
    let table = context.catalog().table(table).clone();
    if follows(context, transaction, &table) {
        let storage = table.indexes[0].storage;
        let load = match copied_after.or(transaction.adopted_at(TableId(storage))) {
            Some(copied_after) => TableEvent::Appended { storage, rows, copied_after },
            None => TableEvent::Loaded { storage, rows },
        };
        table_event(transaction, table.oid, &load);
    }
}

/// For the rows of a load that is too small to be staged, which are about to be written.
pub fn note_inserts(context: &Context, transaction: &Transaction, table: &Table, keys: Vec<Key>) {
    if follows(context, transaction, table) {
        for key in governor::paced(keys) {
            transaction.add_step(TableId(table.oid), [None, Some(key)], governor::memory_left);
        }
    }
}

/// For changes that are about to be written.
#[inline]
pub(crate) fn note_changes(context: &Context, transaction: &Transaction, changes: &Changes) -> Result<()> {
    if follows(context, transaction, &changes.layout.table) {
        add_steps(context, transaction, changes)
    } else {
        Ok(())
    }
}

/// Whether the steps of some changes are in the change list.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Noted {
    Already,
    NotYet,
}

/// For changes that `statement` has gathered, and is about to write table by table. Their steps keep the order of the rows.
#[inline]
pub(crate) fn note_in_order(statement: &Execution, all: &[Changes]) -> Result<Noted> {
    if statement.row_order.is_empty() || all.is_empty() {
        return Ok(Noted::NotYet);
    }
    interleave_steps(statement, all).map(|()| Noted::Already)
}

#[cold]
fn interleave_steps(statement: &Execution, all: &[Changes]) -> Result<()> {
    let Execution { context, transaction, .. } = *statement;
    let mut tables = Vec::new();
    for changes in all {
        let is_followed = follows(context, transaction, &changes.layout.table);
        tables.push(if is_followed { Steps::of(context, transaction, changes)? } else { None });
    }
    for (place, end) in statement.row_order.take(all) {
        tables[place].as_mut().map_or(Ok(()), |steps| steps.add_up_to(end))?;
    }
    Ok(())
}

/// For a row of a table that is followed, which is about to be written under the key that it has.
pub(super) fn note_update(transaction: &Transaction, table: TableId, key: &Key) {
    transaction.add_step(table, [Some(key.clone()), Some(key.clone())], governor::memory_left);
}

fn add_steps(context: &Context, transaction: &Transaction, changes: &Changes) -> Result<()> {
    Steps::of(context, transaction, changes)?.map_or(Ok(()), |mut steps| steps.add_up_to(changes.rows.len()))
}
