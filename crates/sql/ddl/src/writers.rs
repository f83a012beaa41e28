//! Lets a table's writers go first, for a change that they must notice but that PostgreSQL makes beside them.
//!
//! Such a change waits for the open writers without a place in any queue, so later ones pass it. Nothing depends on
//! that wait: whoever is still writing is then waited for under the table's lock, or fails on its guard.

use std::collections::BTreeSet;

use catalog::Oid;
use context::Context;
use context::activity::Waits;
use context::failure::{Failure, Outcome};
use context::survey::{Answer, Question};
use context::table_locks::{self, Mode};
use parser::{Syntax, ast, unpack};
use protocol::{ClusterVersion, Key, Time, TransactionId, timing};
use transaction::{Error, Wait};

use super::Editor;

/// The writers that have begun during one wait are waited for in the next. A busy table always has some.
const MOST_WAITS: usize = 3;

/// How a change waits for the writers of its tables.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Manner {
    Queueing,
    /// It stands alone, and lets them go first.
    Concurrent,
    /// It cleans up after a statement whose client will wait no longer, and so gives up soon.
    Hurried,
}

impl Manner {
    /// For the later commits of an online change. Without table locks, its scan has done all the waiting.
    pub(super) fn after_scan(context: &Context, is_concurrent: bool) -> Manner {
        if is_concurrent && context.locks_keys() { Manner::Concurrent } else { Manner::Queueing }
    }
}

/// Whether PostgreSQL lets the table's writers go on beside `statement`, although here they may have to notice it.
pub(super) fn is_concurrent(statement: &Syntax) -> bool {
    match statement {
        Syntax::IndexStmt(create) => create.concurrent,
        Syntax::DropStmt(drop) => drop.concurrent,
        Syntax::ReindexStmt(reindex) => reindexes_concurrently(reindex),
        Syntax::AlterTableStmt(alter) => alter.cmds.iter().all(|command| {
            unpack!(command, AlterTableCmd)
                .is_ok_and(|it| it.subtype() == ast::AlterTableType::AtValidateConstraint)
        }),
        _ => false,
    }
}

pub(super) fn reindexes_concurrently(reindex: &ast::ReindexStmt) -> bool {
    reindex.params.iter().any(|it| unpack!(it, DefElem).is_ok_and(|it| it.defname == "concurrently"))
}

/// The open transactions of other sessions that have written or locked rows of these tables, as far as their gateways say.
pub(super) async fn writers_of(context: &Context, tables: &[Oid]) -> BTreeSet<TransactionId> {
    if tables.is_empty() || context.services.database.cluster_version() < ClusterVersion::V10 {
        return BTreeSet::new();
    }
    let question = Question::Writers { tables: tables.to_vec(), asker: context.process_id };
    let answers = context.services.host.survey(&question).await.answers.into_iter();
    answers.flat_map(|answer| if let Answer::Writers(open) = answer { open } else { Vec::new() }).collect()
}

fn lock_deadline(context: &Context) -> Time {
    context.settings().lock_timeout.map_or(Time::NEVER, |limit| context.services.database.now() + limit)
}

pub(super) async fn await_writers(context: &Context, tables: &[Oid]) -> Outcome<()> {
    await_writers_until(context, tables, lock_deadline(context)).await
}

async fn await_writers_until(context: &Context, tables: &[Oid], deadline: Time) -> Outcome<()> {
    let (database, _shown) = (&context.services.database, context.show_wait_for_writers());
    let mut open = writers_of(context, tables).await;
    for _ in 0..MOST_WAITS {
        let (earlier, mut pause) = (open.clone(), timing::ROUND_TRIP);
        while !open.is_disjoint(&earlier) {
            if database.now() >= deadline {
                return Err(Error::LockNotAvailable(Key::default()).into());
            }
            context.sleep_aside(pause).await;
            (open, pause) = (writers_of(context, tables).await, (2 * pause).min(timing::STALL));
            // That lock may be one of its own session's, and no search for deadlocks sees this wait.
            if pause == timing::STALL && !context.locks.are_none() {
                let waits = Waits::of_all_gateways(context).await?;
                open.retain(|writer| !waits.is_behind_advisory_lock(*writer));
            }
        }
    }
    Ok(())
}

impl Editor<'_> {
    /// Keeps the writers out of the `locked` ones among the `tables` that the statement redefines.
    ///
    /// A concurrent change stands in the lock's queue only briefly, and then lets those behind it pass. Each time it
    /// stays twice as long, so it gets through among slow writers too, and a deadlock is found in the end.
    pub(super) async fn keep_writers_out(&self, tables: &[Oid], locked: &[Oid]) -> Outcome<()> {
        let (context, transaction) = (self.context, self.transaction);
        let lock =
            |wait| table_locks::lock_all(context, transaction, locked, Mode::AccessExclusiveLock, wait);
        let mut stay = timing::STALL + timing::transfer_time(context.services.database.distance());
        match self.manner {
            Manner::Queueing => return lock(context.lock_wait()).await,
            Manner::Hurried => return lock(Wait::For(stay)).await,
            Manner::Concurrent => {}
        }
        let deadline = lock_deadline(context);
        loop {
            // A writer might come to wait for what it holds, and no search for deadlocks would see that. A statement that is
            // run again has no locks, but may have kept its grants.
            if transaction.locks_held() > 0
                || !locked.is_empty() && !transaction.granted_locks(None, 1).is_empty()
            {
                return lock(context.lock_wait()).await;
            }
            await_writers_until(context, tables, deadline).await?;
            if locked.is_empty() {
                return Ok(());
            }
            let (before, now) = (transaction.savepoint(), context.services.database.now());
            if now + stay >= deadline {
                return lock(Wait::For((deadline - now).max(timing::RESOLUTION))).await;
            }
            match lock(Wait::For(stay)).await {
                Err(Failure::Transaction(error)) if matches!(*error, Error::LockNotAvailable(_)) => {
                    transaction.rollback_within_statement(before)
                }
                taken => return taken,
            }
            stay = stay.saturating_mul(2);
        }
    }
}
