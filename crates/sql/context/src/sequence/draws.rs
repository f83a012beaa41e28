//! `nextval` for sequences whose numbers rise in real time, which is all but those with a `CACHE` above 1.
//!
//! Invariant: a call's number follows every number that its session or its client could know to have been handed out.
//! For that, the [owner](super::owner) is asked after the session last had news, and so is a snapshot, which shows that
//! the owner had not been replaced by then. The two travel side by side, and as a rule the statement has such a snapshot anyway.
//!
//! A statement that draws many numbers takes a batch, and uses it until it has news. It gives back what is left, which
//! becomes a gap only if somebody else has drawn meanwhile.

use std::collections::VecDeque;
use std::pin::pin;

use catalog::{Object, Oid, Sequence};
use futures_util::FutureExt;
use futures_util::future::{LocalBoxFuture, join, join_all, select};
use planner::expression::{Effect, Expr, Op};
use planner::plan::{Action, Node, Program};
use protocol::message::sequence::{Answer, FromOwner, Numbers, Request};
use protocol::{Epoch, TableId, timing};
use transaction::Transaction;

use super::pipelines::inserted_rows;
use super::position::{key, position_key};
use super::{Visit, newest, owner};
use crate::context::Context;
use crate::failure::Outcome;

/// So many members of a group share a round trip for the keys of their numbers.
const GUESSES_IN_A_GROUP: u32 = 12;
const LARGEST_BATCH: u32 = 65_536;
/// A call leaves a reservation to its rivals this often, before it makes one whatever they do.
const MOST_YIELDS: u32 = 2;

/// What the running statement has drawn.
#[derive(Default)]
pub struct Draws {
    /// One for each sequence.
    pub(super) batches: Vec<Batch>,
    /// The statements that had arrived behind the running one when its transaction began, each with a sequence from which
    /// it is sure to draw.
    pub(super) later: VecDeque<Option<Oid>>,
    /// One of those has come to follow the last that ended.
    pub(super) is_followed: bool,
    /// The owners' answers about numbers that have been given back.
    returns: Vec<LocalBoxFuture<'static, ()>>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Batch {
    pub incarnation: u64,
    pub wanted: u32,
    /// It was taken in a pipeline, for the rows of a query.
    pub is_of_query: bool,
    /// The id of the request that brought it.
    pub draw: u64,
    pub unused: Numbers,
    /// The numbers may be used while the session knows no more than this. `None` until their owner is proven current.
    pub knowledge: Option<Knowledge>,
    /// How many numbers have been used with that knowledge, earlier batches included.
    pub used: u32,
}

/// Changes whenever a session may have learned of another session's number.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Knowledge {
    news: u64,
    snapshot: Epoch,
}

/// The statement that calls `nextval`.
#[derive(Clone, Copy)]
pub struct Drawer<'a> {
    pub program: &'a Program,
    pub is_in_routine: bool,
    /// It has gathered deltas, whose rows the transaction cannot lock before it has heard of them.
    pub has_unwritten_deltas: bool,
}

async fn knowledge(context: &Context, transaction: &Transaction) -> Outcome<Knowledge> {
    Ok(Knowledge { news: context.rights.news_count(), snapshot: transaction.working_snapshot().await? })
}

/// The next number of the statement's batch, if that may still be used.
pub async fn from_batch(
    context: &Context,
    transaction: &Transaction,
    sequence: &Sequence,
) -> Outcome<Option<i64>> {
    let knowledge = Some(knowledge(context, transaction).await?);
    let batches = &mut context.draws.borrow_mut().batches;
    let is_usable = |batch: &&mut Batch| {
        batch.incarnation == sequence.incarnation && batch.knowledge == knowledge && batch.unused.count > 0
    };
    Ok(batches.iter_mut().find(is_usable).map(|batch| {
        batch.used = batch.used.saturating_add(1);
        batch.unused.take(1).first
    }))
}

/// The numbers among which a sequence's next is likely to be. `None` if nobody can tell, or it will not be waited for.
pub fn guess_next(context: &Context, transaction: &Transaction, sequence: Oid) -> Option<Numbers> {
    let catalog = context.catalog();
    let Object::Sequence(sequence) = catalog.get(sequence)? else { return None };
    let is_at_hand = |batch: &Batch| batch.incarnation == sequence.incarnation && batch.unused.count > 0;
    let guesses = match transaction.grouping().numbers_at_hand(&key(sequence)) {
        Some(mut numbers) => numbers.take(GUESSES_IN_A_GROUP),
        None => context.services.sequences.stock(sequence.incarnation).recent.get().guesses(),
    };
    (guesses.count > 0 && !context.draws.borrow().batches.iter().any(is_at_hand)).then_some(guesses)
}

pub async fn next(
    context: &Context,
    transaction: &Transaction,
    sequence: &Sequence,
    drawer: Drawer<'_>,
) -> Outcome<Visit<i64>> {
    if transaction.is_tentative() && !drawer.may_precede_snapshot(context) {
        transaction.confirm_snapshot().await?;
    }
    let mut reservations = 0;
    loop {
        if let Some(value) = from_batch(context, transaction, sequence).await? {
            return Ok(Visit::Done(value));
        }
        // Batches double while there is no news. After news, as many are taken as were used before it.
        let old = context.give_back_batch(sequence.incarnation);
        let goes_on = old.knowledge == Some(knowledge(context, transaction).await?);
        let mut batch = context.batch_for(sequence, drawer.rows());
        batch.wanted = old.used.saturating_add(goes_on.into()).max(batch.wanted).min(LARGEST_BATCH);
        batch.used = if goes_on { old.used } else { 0 };
        match fill(context, transaction, sequence, batch, &mut reservations).await? {
            Visit::Done(()) => {}
            Visit::Closed(successor) => return Ok(Visit::Closed(successor)),
            Visit::Dropped => return Ok(Visit::Dropped),
        }
    }
}

/// Asks the owner once for the numbers of `batch`, and reserves more if it has none.
async fn fill(
    context: &Context,
    transaction: &Transaction,
    sequence: &Sequence,
    batch: Batch,
    reservations: &mut u32,
) -> Outcome<Visit<()>> {
    let (services, stock) = (&*context.services, context.services.sequences.stock(sequence.incarnation));
    let (supplies, seen) = (stock.supplies.get(), stock.recent.get());
    let drawn = transaction.draw(key(sequence), batch.wanted, || context.activity.relations.written());
    let (drawn, fenced) = join(drawn, learn_of_later_owners(context, transaction)).await;
    let FromOwner { id, generation, answer: Answer::Drawn(numbers, shortage) } = drawn? else {
        return Err(transaction::Error::Unavailable("a checker").into());
    };
    stock.recent.update(|recent| recent.with(numbers, seen));
    let is_proven = fenced.is_ok() && services.database.is_current(generation);
    let knowledge = Some(knowledge(context, transaction).await?).filter(|_| is_proven);
    if is_dropped(context, transaction, sequence).await? {
        return Ok(Visit::Dropped);
    }
    context.draws.borrow_mut().batches.push(Batch { draw: id, unused: numbers, knowledge, ..batch });
    fenced?;
    let Some(shortage) = shortage.filter(|_| is_proven).map(|it| (generation, it)) else {
        return Ok(Visit::Done(()));
    };
    if numbers.count > 0 {
        if stock.shortage.replace(Some(shortage)).is_none() {
            services.sequences.note_low(sequence, &stock);
        }
        return Ok(Visit::Done(()));
    }
    transaction.withdraw_lock_requests();
    let _reserving = stock.replacing.lock().await;
    if stock.supplies.get() != supplies {
        return Ok(Visit::Done(()));
    }
    *reservations += 1;
    Box::pin(owner::reserve(context, sequence, &stock, shortage, *reservations <= MOST_YIELDS)).await
}

/// Returns once the gateway has had a snapshot that was asked for after the session last had news.
async fn learn_of_later_owners(context: &Context, transaction: &Transaction) -> Outcome<()> {
    transaction.confirm_snapshot().await?;
    if context.rights.may_be_behind() {
        context.services.database.learn_generation().await?;
        context.rights.note_look();
    }
    Ok(())
}

/// The owner of a dropped sequence still has numbers, which a new sequence of the same name may hand out too.
async fn is_dropped(context: &Context, transaction: &Transaction, sequence: &Sequence) -> Outcome<bool> {
    let (services, known) = (&context.services, transaction.schema_version().await?);
    if !services.database.may_have_changed(TableId(sequence.oid), known, newest(services, known))
        || context.state.borrow().staged.own_incarnations.contains(&sequence.incarnation)
    {
        return Ok(false);
    }
    let is_gone = async |internal: &Transaction| {
        Ok(!services.catalog(internal, context.database).await?.exists(sequence.oid))
    };
    Box::pin(services.aside(is_gone)).await
}

impl Drawer<'_> {
    /// How many numbers it is likely to want. `None` if it inserts the rows of a query.
    fn rows(self) -> Option<u32> {
        inserted_rows(self.program).unwrap_or(Some(1))
    }

    /// Whether it may draw in a run that could yet be thrown away. How many numbers such a run draws could tell of
    /// rows that the role may no longer read.
    pub fn may_draw_in_vain(self, context: &Context) -> bool {
        !context.can_lose_rights() || self.may_precede_snapshot(context)
    }

    /// A snapshot that is taken after a number was drawn may show rows with later numbers. So only a transaction that
    /// will read no rows may draw while its snapshot is on its way: one that is a single `INSERT … VALUES`.
    fn may_precede_snapshot(self, context: &Context) -> bool {
        let Program { plan, outputs, ctes, .. } = self.program;
        let Node::Write(write) = &plan.node else { return false };
        let Action::Insert { values, on_conflict: None } = &write.action else { return false };
        let rows = match &plan.inputs[0].node {
            Node::Unit => &[][..],
            Node::Values { rows, .. } => rows,
            _ => return false,
        };
        let mut may_read = |expr: &Expr| match expr.op {
            Op::Effect(effect) => !matches!(effect, Effect::NextValue | Effect::RowId),
            Op::Subquery(_) | Op::Routine(_) => true,
            _ => false,
        };
        context.is_alone.get()
            && !self.is_in_routine
            && ctes.is_empty()
            && write.layout.table.triggers.is_empty()
            && write.checks.is_none()
            && values.iter().chain(rows.iter().flatten()).chain(outputs).all(|expr| !expr.any(&mut may_read))
    }
}

impl Context {
    /// Removes the statement's batch of a sequence, and sends its unused numbers back.
    fn give_back_batch(&self, incarnation: u64) -> Batch {
        let Draws { batches, returns, .. } = &mut *self.draws.borrow_mut();
        let batch =
            batches.extract_if(.., |batch| batch.incarnation == incarnation).next().unwrap_or_default();
        if batch.is_of_query {
            self.services.sequences.stock(incarnation).habits.update(|habits| habits.with(&batch));
        }
        if batch.unused.count > 0 {
            returns.retain_mut(|answer| answer.now_or_never().is_none());
            let request = Request::GiveBack { draw: batch.draw, unused: batch.unused };
            returns.push(
                self.services.database.ask_owner(position_key(incarnation), request).map(drop).boxed_local(),
            );
        }
        batch
    }

    /// Sends back the numbers that the statement has taken and not used.
    #[inline]
    pub fn give_back_numbers(&self) {
        while let Some(incarnation) = { self.draws.borrow().batches.last().map(|batch| batch.incarnation) } {
            self.give_back_batch(incarnation);
        }
    }

    /// Gives them back, and waits until they have arrived, so that the client's next call finds no gap at any gateway.
    pub async fn settle_numbers(&self) {
        self.give_back_numbers();
        if !self.draws.borrow().returns.is_empty() {
            Box::pin(self.await_returns()).await;
        }
    }

    async fn await_returns(&self) {
        let returns = join_all(std::mem::take(&mut self.draws.borrow_mut().returns));
        select(returns, pin!(self.services.database.sleep(timing::FAILURE_TIMEOUT))).await;
    }
}
