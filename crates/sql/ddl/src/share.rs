//! Keeps each role to its share of the catalog, of which every thread of every gateway has a copy.
//!
//! A statement is refused as soon as its own transaction shows too much. Transactions that are open at once do not see
//! each other's changes, so those that add more than a trifle are judged again at their commits, one at a time.
//!
//! Invariant: nobody waits for a row while it has a role's turn. No search for deadlocks would see such a cycle.

use std::future::poll_fn;
use std::pin::pin;

use catalog::{Catalog, NAMES, Oid};
use context::Context;
use context::failure::Outcome;
use futures_util::future::{Either, select};
use protocol::{Epoch, Key};
use transaction::{LockMode, Stop, Transaction, Wait};
use types::{Error, Result, code};

/// Less than one part in this many of a share is a trifle.
const TRIFLE: usize = 1024;

/// Refuses a change by which a role has more than before, and more than its share. A superuser may give it more.
pub(super) fn charge(context: &Context, before: &Catalog, after: &Catalog) -> Result<()> {
    if before.is_superuser(context.role()) {
        return Ok(());
    }
    let old = before.weights_by_role();
    for (role, bytes) in after.weights_by_role() {
        let growth = bytes as isize - old.get(&role).copied().unwrap_or(0) as isize;
        if growth > 0 {
            check(context, after, role, bytes)?;
        }
        if growth != 0 {
            *context.state.borrow_mut().staged.catalog_growth.entry(role).or_default() += growth;
        }
    }
    Ok(())
}

/// Fails if a share has no room for the transaction. Otherwise returns what became of its commit.
pub async fn commit_within_shares(
    context: &Context,
    transaction: &Transaction,
    stop: Stop<'_>,
    wait: Wait,
) -> Outcome<transaction::Result<Option<Epoch>>> {
    loop {
        let mut turn = match select(poll_fn(stop), pin!(lock_shares(context))).await {
            Either::Left(_) => return Ok(Err(transaction::Error::Interrupted)),
            Either::Right((turn, _)) => turn?,
        };
        let had_turn = turn.is_some();
        match transaction.commit_unless(&mut turn, stop, wait).await {
            Err(transaction::Error::Interrupted) if had_turn && turn.is_none() => {}
            committed => return Ok(committed),
        }
    }
}

/// Judges the transaction by the newest catalog. What this returns keeps others waiting, and must outlast the attempt.
async fn lock_shares(context: &Context) -> Outcome<Option<Transaction>> {
    let (services, mut growth) = (&context.services, context.state.borrow().staged.catalog_growth.clone());
    growth.retain(|_, bytes| *bytes > (services.catalog_share_bytes() / TRIFLE) as isize);
    if growth.is_empty() {
        return Ok(None);
    }
    let turn = services.database.begin_internal();
    turn.hint(&Vec::from_iter(growth.keys().map(turn_key)), LockMode::Write, Wait::Forever).await?;
    let newest =
        services.patiently(async |present| services.catalog(present, context.database).await).await?;
    for (role, bytes) in newest.weights_by_role() {
        if let Some(&growth) = growth.get(&role) {
            check(context, &newest, role, bytes.saturating_add_signed(growth))?;
        }
    }
    Ok(Some(turn))
}

/// No name's key is like it, since those end in a zero byte or in "turn".
fn turn_key(role: &Oid) -> Key {
    let columns = [&role.to_be_bytes()[..], b"share"].concat();
    Key::new(Key::bucket_for(&columns), NAMES, &columns)
}

fn check(context: &Context, catalog: &Catalog, role: Oid, bytes: usize) -> Result<()> {
    let share_bytes = context.services.catalog_share_bytes();
    if bytes <= share_bytes {
        return Ok(());
    }
    let name = catalog.role(role).map_or("", |role| &role.name);
    let message = format!(
        "the definitions of role \"{name}\" would take more than {} MB of the catalog",
        share_bytes >> 20
    );
    Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, message)
        .with_hint("Drop objects or comments that it owns, or give the gateways more memory."))
}
