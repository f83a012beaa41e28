//! `nextval` for sequences with a `CACHE` above 1: each thread takes a block of values in a transaction of its own.
//!
//! A sequence that is used slowly takes one value at a time. Blocks follow demand, so a busy thread comes back about
//! once in five seconds, before it has run out.

use std::future::poll_fn;
use std::rc::Rc;

use catalog::{Object, SEQUENCES, Sequence};
use futures_util::future::join_all;
use planner::plan::{IndexLayout, Layout};
use protocol::{Epoch, Key, TableId, Time};
use transaction::Transaction;
use types::Value;

use super::position::Position;
use super::{Visit, if_open, newest, owner, recall};
use crate::context::Context;
use crate::failure::Outcome;
use crate::services::Services;
use crate::services::sequence_block::{Block, Stock};
use crate::services::serials::Serial;

/// The next value of a block that the session or its thread has already, if there is one.
pub async fn from_block(
    context: &Context,
    transaction: &Transaction,
    sequence: &Sequence,
) -> Outcome<Option<i64>> {
    let (services, version) = (&context.services, transaction.schema_version().await?);
    recall::count_snapshot_as_look(context, transaction);
    if needs_look(context, sequence) {
        // A statement whose own snapshot has yet to come is owed an answer as soon as any other.
        if transaction.is_tentative() {
            Box::pin(recall::look(services)).await?;
            context.rights.note_look();
        } else {
            let block = services.sequences.stock(sequence.incarnation).block.get();
            Box::pin(recall::look_patiently(context, block)).await?;
        }
    }
    Ok(draw_at_once(context, version, sequence))
}

/// Whether there are values to [draw at once](draw_at_once), but they may have been recalled unheard.
fn needs_look(context: &Context, sequence: &Sequence) -> bool {
    let services = &context.services;
    let has_values = || {
        services.sequences.stock(sequence.incarnation).block.get().has_values()
            || context.serials.borrow().set_aside.iter().any(|aside| aside.0 == sequence.incarnation)
    };
    !recall::is_up_to_date(context) && has_values()
}

fn draw(
    services: &Services,
    version: Epoch,
    sequence: &Sequence,
    stock: &Stock,
    block: &mut Block,
    now: i64,
) -> Option<i64> {
    if stock.is_recalled(block) {
        return None;
    }
    // This serves if the recall has not come, or whoever should have made it has died first.
    let version = newest(services, version);
    let has_changed = |id| services.database.may_have_changed(id, block.version, version);
    if version > block.version && !has_changed(TableId(sequence.oid)) && !has_changed(SEQUENCES) {
        block.version = version;
    }
    block.draw(sequence.increment, version, now)
}

/// The next value of the thread's block, unless that would have to be waited for.
fn draw_from_stock(
    services: &Services,
    version: Epoch,
    sequence: &Sequence,
    stock: &Rc<Stock>,
) -> Option<i64> {
    let mut block = stock.block.get();
    let now = services.host.now_micros();
    let value = draw(services, version, sequence, stock, &mut block, now)?;
    if block.runs_low(now) {
        services.sequences.note_low(sequence, stock);
    }
    stock.block.set(block);
    Some(value)
}

/// The first value that the session has set aside and may still use, or else the next of the thread's block.
fn draw_at_once(context: &Context, version: Epoch, sequence: &Sequence) -> Option<i64> {
    let (services, set_aside) = (&context.services, &mut context.serials.borrow_mut().set_aside);
    let stock = services.sequences.stock(sequence.incarnation);
    let mut own = set_aside.extract_if(.., |(incarnation, _)| *incarnation == sequence.incarnation);
    own.find_map(|(_, mut block)| {
        draw(services, version, sequence, &stock, &mut block, services.host.now_micros())
    })
    .or_else(|| draw_from_stock(services, version, sequence, &stock))
}

/// If `row` has a key that was just drawn from a sequence, returns the keys that the transaction's later inserts
/// are expected to have. See [`crate::services::serials`].
pub fn foresee_keys(context: &Context, version: Epoch, layout: &Layout, row: &[Value]) -> Vec<Key> {
    let (services, mut keys, mut scratch) = (&context.services, Vec::new(), Vec::new());
    let serial = match (context.sequence_values.borrow().last(), &layout.key[..]) {
        (Some(&(sequence, drawn)), &[place]) if matches!(row[place], Value::Int(own) if own == drawn) => {
            Serial { sequence, storage: layout.indexes[0].storage }
        }
        _ => return keys,
    };
    let (catalog, serials) = (context.catalog(), &mut *context.serials.borrow_mut());
    for (Serial { sequence, storage }, count) in serials.note_insert(serial, &services.sequels.borrow()) {
        let Some(Object::Sequence(sequence)) = catalog.get(sequence) else { continue };
        let Some(stock) = services.sequences.stocks.borrow().get(&sequence.incarnation).cloned() else {
            continue;
        };
        let own = serials.set_aside.iter().filter(|(incarnation, _)| *incarnation == sequence.incarnation);
        let mut values: Vec<i64> = own.filter_map(|(_, block)| Some(block.range?.1)).take(count).collect();
        while values.len() < count
            && let Some(value) = draw_from_stock(services, version, sequence, &stock)
        {
            let range = Some((value - sequence.increment, value));
            serials.set_aside.push((sequence.incarnation, Block { range, ..stock.block.get() }));
            values.push(value);
        }
        let index = IndexLayout {
            unmarks_queries: false,
            clashes: Vec::new(),
            terms: Vec::new(),
            reads_times: false,
            prints: planner::plan::Printing::Plainly,
            reads_clock: false,
            is_unsteady: false,
            storage,
            keys: Vec::new(),
            collations: Vec::new(),
            orders: Vec::new(),
            spread: Default::default(),
            predicate: Vec::new(),
            settings: None,
        };
        keys.extend(values.into_iter().map(|value| index.key([&Value::Int(value)], &mut scratch)));
    }
    keys
}

pub async fn next(context: &Context, transaction: &Transaction, sequence: &Sequence) -> Outcome<Visit<i64>> {
    // A run that is discarded for its stale snapshot would leave a gap.
    transaction.confirm_snapshot().await?;
    let version = transaction.schema_version().await?;
    let (services, stock) = (&*context.services, &context.services.sequences.stock(sequence.incarnation));
    let at_hand = async || -> Outcome<Option<i64>> {
        let block = stock.block.get();
        if block.has_values() && !recall::is_up_to_date(context) {
            recall::look_patiently(context, block).await?;
        }
        Ok(draw_from_stock(services, version, sequence, stock))
    };
    if let Some(value) = at_hand().await? {
        return Ok(Visit::Done(value));
    }
    let _replacing = stock.replacing.lock().await;
    if let Some(value) = at_hand().await? {
        return Ok(Visit::Done(value));
    }
    let (spent, known, version) = (stock.block.take(), version, newest(services, version));
    let began = services.database.now();
    let taken = services.aside(async |transaction| {
        let stored = Position::read_for_update(transaction, sequence).await?;
        let mut position = match if_open(context, transaction, sequence, stored).await? {
            Visit::Done(position) => position,
            Visit::Closed(successor) => return Ok(Visit::Closed(successor)),
            Visit::Dropped => return Ok(Visit::Dropped),
        };
        // Another of the same name may be counting by now.
        let has_changed = services.database.may_have_changed(
            TableId(sequence.oid),
            known,
            transaction.schema_version().await?,
        );
        if has_changed
            && !context.catalog().is_private
            && !services.catalog(transaction, context.database).await?.exists(sequence.oid)
        {
            return Ok(Visit::Dropped);
        }
        // If nobody has moved the position since we took our block, what we left of it need not become a gap.
        if let Some((used, end)) = spent.range.filter(|_| position.turn == spent.turn) {
            position.last = if position.last == end { used } else { position.last };
        }
        let spent = if stock.is_recalled(&spent) { Block::default() } else { spent };
        take_block(services, transaction, sequence, position, &spent, began).map(Visit::Done)
    });
    Ok(match taken.await? {
        Visit::Done(taken) => {
            stock.block.set(Block { version, used: 1, ..taken });
            Visit::Done(taken.range.expect("a new block has a value").0)
        }
        Visit::Closed(successor) => {
            // None of it is drawn from here on, but it may still be given back.
            services.sequences.recall(sequence.incarnation, spent.turn);
            stock.block.set(spent);
            Visit::Closed(successor)
        }
        Visit::Dropped => Visit::Dropped,
    })
}

impl Services {
    /// Replaces blocks, and supplies owners, before they run out, so that no statement waits for a commit. Never returns.
    pub async fn restock_sequences(&self) {
        loop {
            poll_fn(|task| self.sequences.has_low.poll(task)).await;
            self.sequences.has_low.lower();
            let low = self.sequences.low.take();
            // After a failure, the statement that finds the block empty tries again and gets the error.
            join_all(low.iter().map(|(sequence, stock)| self.restock(sequence, stock))).await;
        }
    }

    async fn restock(&self, sequence: &Sequence, stock: &Stock) -> Outcome<()> {
        let _replacing = stock.replacing.lock().await;
        if !sequence.takes_blocks() {
            return owner::reserve_ahead(self, sequence, stock).await;
        }
        let Some(low) = Some(stock.block.get()).filter(|block| block.is_low) else { return Ok(()) };
        let began = self.database.now();
        let taken = self.aside(async |transaction| {
            let position = Position::read_for_update(transaction, sequence).await?;
            // After setval, the very next value belongs to whoever asks for it.
            let take = || take_block(self, transaction, sequence, position, &low, began);
            (position.lent && position.successor.is_none()).then(take).transpose()
        });
        let Some(taken @ Block { range: Some((first, end)), .. }) = taken.await? else { return Ok(()) };
        let block = stock.block.get();
        let Some(((used, old_end), before_first)) = block.range.zip(first.checked_sub(sequence.increment))
        else {
            return Ok(());
        };
        // What is left of the old block becomes a gap, unless the new one follows on from it.
        let follows_on = old_end == before_first && taken.turn == block.turn + 1;
        let (last, left) = if follows_on { (used, block.size - block.used) } else { (before_first, 0) };
        stock.block.set(Block {
            range: Some((last, end)),
            version: block.version,
            size: taken.size + left,
            ..taken
        });
        Ok(())
    }
}

/// Moves the stored position past a block to follow `spent`. Its range runs from its first value to its last.
fn take_block(
    services: &Services,
    transaction: &Transaction,
    sequence: &Sequence,
    position: Position,
    spent: &Block,
    began: Time,
) -> Outcome<Block> {
    let now = services.host.now_micros();
    let pace = position.pace.after(spent, services.database.now() - began, now);
    let numbers = position.take(sequence, spent.next_size(pace, now))?;
    let (first, last, size) = (numbers.first, numbers.last(), numbers.count.into());
    let (lent, lent_at) = if size > 1 { (true, now) } else { (position.lent, position.lent_at) };
    let turn = position.turn + 1;
    Position { last, called: true, lent, pace, turn, lent_at, successor: None }
        .write(transaction, sequence)?;
    Ok(Block { range: Some((first, last)), turn, taken_at: now, size, ..Block::default() })
}
