//! Commits a transaction that has staged rows.
//!
//! It may have taken hours, whereas a checker remembers seconds of a busy load, and nothing from before it took
//! over. So the transaction first catches up with the present. What it has assumed of the schema is judged by
//! comparing two catalogs, and the tables that it replaces are looked at again. Only the rest needs the checkers' past,
//! or else that of storage. Rows whose locks went with a checker are locked again, if nobody else can have had them.

use std::time::Duration;

use catalog::{CATALOG, Catalog, LEASES, NAMES, RETIRED, SEQUENCES, TABLE_LOCKS};
use context::catalog_store::{object_key, retire};
use context::failure::{Failure, Outcome};
use context::sequence::overruled as overruled_sequences;
use context::services::retries::Retries;
use context::survey::{Answer, Question};
use context::{Context, table_locks};
use ddl::stage::{age, explain_loss};
use executor::first_key;
use protocol::row::Columns;
use protocol::{HashSet, Key, TableId, timing};
use transaction::{Error, KnownChanges, Reading, Regained, STORAGE_IS_SLOW, Stop, Transaction};

use super::Spill;

const PAUSE_BETWEEN_TRIES: Duration = Duration::from_millis(100);
/// A commit waits for storage for this long, or for as long as its transaction has taken.
const LEAST_WAIT_FOR_STORAGE: Duration = timing::IDLE_TIMEOUT;

/// `before` is the committed catalog that the transaction has worked from.
pub async fn commit(
    context: &Context,
    transaction: &Transaction,
    before: &Catalog,
    stop: Stop<'_>,
) -> Outcome<()> {
    context.state.borrow().staged.leases.iter().for_each(|lease| lease.stop_renewing());
    // Whoever passes the lock of an altered sequence overrules that change, which the commit then finds.
    transaction.demote_to_hints(SEQUENCES);
    let (database, mut retries) = (&context.services.database, Retries::default());
    // The only replica with its snapshot may be gone for good, and others wait for what the transaction holds.
    let give_up_on_storage = database.now() + age(context).max(LEAST_WAIT_FOR_STORAGE);
    let failure = loop {
        match try_commit(context, transaction, before, stop).await {
            Ok(()) => return Ok(()),
            Err(failure) if !is_passing(&failure) || !retries.allow_another(database) => break failure,
            Err(failure) if is_slow_storage(&failure) && database.now() >= give_up_on_storage => {
                break failure;
            }
            Err(_) => database.sleep(PAUSE_BETWEEN_TRIES).await,
        }
    };
    Err(explain_loss(context, failure))
}

/// Whether a transaction without staged rows, whose commit has met `failure`, may yet get through by [`commit`].
/// That is worth it for a change of schema or a large write, which nobody can simply repeat.
pub fn may_catch_up(
    context: &Context,
    transaction: &Transaction,
    before: &Catalog,
    failure: &Failure,
) -> bool {
    // What goes on in other databases does not show in this one's catalog. A role's rights are stored with their
    // objects, so it has not changed by coming to own a table.
    // The two catalogs cannot be compared, since a savepoint may have brought back an older one.
    let has_changed_shared = || {
        let (own, written) = (context.catalog(), transaction.changed_keys(&[CATALOG]));
        let mut shared = before.objects().chain(own.objects()).filter(|it| it.is_shared());
        shared.any(|it| written.binary_search(&object_key(it.oid())).is_ok())
    };
    matches!(failure, Failure::Transaction(error) if matches!(**error, Error::SnapshotTooOld | Error::LockLost(_)))
        && (transaction.has_changed_schema() || Spill::may_rescue(context, transaction))
        && !has_changed_shared()
}

/// Must come before `newer` takes the place of `before`, since [`commit`] looks only for later changes.
pub async fn check_fit(transaction: &Transaction, before: &Catalog, newer: &Catalog) -> Outcome<()> {
    Ok(transaction.check_fit_of_schema(|| ddl::keys_changed_between(before, newer)).await?)
}

fn is_slow_storage(failure: &Failure) -> bool {
    matches!(failure, Failure::Transaction(error) if **error == STORAGE_IS_SLOW)
}

/// There is much work to lose, so a slow moment or the last renewal of a lease is not the end of it.
fn is_passing(failure: &Failure) -> bool {
    let Failure::Transaction(error) = failure else { return false };
    match &**error {
        Error::Conflict(key) => key.table() == Some(LEASES),
        other => matches!(other, Error::Unavailable(_) | Error::Overloaded),
    }
}

async fn try_commit(
    context: &Context,
    transaction: &Transaction,
    before: &Catalog,
    stop: Stop<'_>,
) -> Outcome<()> {
    let (staged, present) =
        (context.state.borrow().staged.clone(), context.services.database.begin_internal());
    let latest = context.services.catalog(&present, context.database).await?;
    for lease in &staged.leases {
        lease.require(&present).await?;
    }
    // Nobody else writes the transaction's own storage. Nor can anybody retire the same storage without changing
    // the same table, or end a lease that has just been found in place.
    let own_storage = staged.own_storage.iter().map(|&storage| TableId(storage));
    // The commit finds out whether a table's lock has been held all along.
    let mut known = KnownChanges {
        tables: own_storage.chain([CATALOG, NAMES, RETIRED, LEASES, SEQUENCES, TABLE_LOCKS]).collect(),
        keys: ddl::keys_changed_between(before, &latest),
    };
    known.keys.extend(overruled_sequences(transaction, &present).await?);
    transaction.catch_up(present.snapshot().await?, known).await?;

    transaction.end_statement();
    for &storage in &staged.replaced {
        if let Some(key) = first_key(transaction, storage, Reading::Required(Columns::ALL)).await? {
            return Err(Error::Conflict(key).into());
        }
    }
    let in_use: HashSet<_> = context.catalog().storages().collect();
    for lease in &staged.leases {
        lease.end(transaction)?;
        // A statement that was run again has staged its rows a second time, elsewhere.
        let mut unused = lease.storages.iter().filter(|storage| !in_use.contains(storage));
        unused.try_for_each(|&storage| retire(transaction, storage))?;
    }
    match Box::pin(ddl::commit_within_shares(context, transaction, stop, context.lock_wait())).await? {
        // A checker has taken over since the transaction caught up, which it can do again.
        Err(Error::SnapshotTooOld) => Err(Error::Unavailable("a checker").into()),
        Err(Error::LockLost(key)) => {
            regain_locks(context, transaction, key).await?;
            Err(Error::Unavailable("a checker").into())
        }
        committed => Ok(committed.map(drop)?),
    }
}

/// Fails unless every gateway says that nobody else has had a lock in the same tables as the transaction. If it has
/// only its tables' locks for writers, storage speaks for the gateways that cannot.
async fn regain_locks(context: &Context, transaction: &Transaction, lost: Key) -> Outcome<()> {
    let regained = transaction.regain_locks(&lost).await?;
    let Regained { since, topology_version, .. } = regained;
    let (tables, must_know_all) = (regained.tables.clone(), regained.tables_only_shared.is_none());
    let question = Question::Lockers { tables, since, topology_version, must_know_all };
    let survey = context.services.host.survey(&question).await;
    if let Some(tables) = &regained.tables_only_shared {
        if table_locks::may_have_been_locked(&context.services, tables, since).await? {
            return Err(Error::LockLost(lost).into());
        }
    } else if !survey.silent.is_empty() {
        return Err(Error::Unavailable("a gateway").into());
    }
    let count = |answer: &Answer| if let Answer::Lockers(open) = answer { *open } else { None };
    let is_kept = transaction.keep_regained(regained, survey.answers.iter().map(count).sum()).await?;
    if is_kept { Ok(()) } else { Err(Error::LockLost(lost).into()) }
}
