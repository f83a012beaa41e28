//! How one incarnation of a sequence gives way to the next, so that a definition and its position change together.
//!
//! A transaction that alters a sequence gives it a new incarnation, which nobody else knows of until it commits. At
//! once it *closes* the old one, by naming the successor in the stored position, and recalls its blocks. Whoever finds
//! a position closed waits for that transaction. She then draws from the successor, or else opens the old one again.
//!
//! Invariant: no value is taken from an incarnation after it was closed for a successor that commits. That commit and
//! the reopening both write the successor's *verdict* key, so only one of them happens. The wait merely spares the
//! change a failure.

use std::rc::Rc;

use catalog::{Catalog, Object, SEQUENCES, Sequence};
use protocol::Key;
use protocol::row::{self, Cell};
use transaction::{LockMode, Reading, Transaction};
use types::{Error, code};

use super::position::{Position, key_under};
use super::{owner, recall};
use crate::context::Context;
use crate::failure::Outcome;
use crate::table_locks;

fn verdict_key(successor: u64) -> Key {
    key_under(successor, b"verdict")
}

/// Locked by the transaction that made the successor. Nobody writes it, so a wait for it runs no statement again.
fn gate_key(successor: u64) -> Key {
    key_under(successor, b"gate")
}

/// Keeps the change that closed a position from ever committing.
fn overrule(internal: &Transaction, successor: u64) -> Outcome<()> {
    Ok(internal.put(verdict_key(successor), row::from_cells([Cell::Null]))?)
}

fn find(catalog: &Catalog, sequence: &Sequence) -> Option<Rc<Sequence>> {
    if let Some(Object::Sequence(found)) = catalog.get(sequence.oid) { Some(found.clone()) } else { None }
}

/// Makes `new` take the place of `old` once `transaction` commits. If it `goes_on`, it starts where that one stops.
pub async fn hand_over(
    context: &Context,
    transaction: &Transaction,
    old: &Sequence,
    new: &Sequence,
    goes_on: bool,
) -> Outcome<()> {
    if context.locks_keys() && !context.state.borrow().staged.own_objects.contains(&old.oid) {
        table_locks::await_drawers(context, transaction, old.oid).await?;
    }
    let (services, gate) = (&context.services, [gate_key(new.incarnation)]);
    transaction.lock(&gate, LockMode::Write, context.lock_wait()).await?;
    transaction.delete(verdict_key(new.incarnation))?;
    context.settle_numbers().await;
    let close = services.aside(async |internal| {
        let stored = Position::read_for_update(internal, old).await?;
        let mut position = owner::recall(services, internal, old, stored).await?;
        // The owner's unused numbers are taken back, so that they need not become a gap.
        let has_moved = (position.last, position.called) != (stored.last, stored.called);
        position.turn += u64::from(has_moved);
        let committed = find(&*services.catalog(internal, context.database).await?, old);
        // Nobody else draws from one that this transaction has made, and a savepoint may bring it back.
        let is_shared = committed.is_some_and(|it| it.incarnation == old.incarnation);
        if is_shared {
            position
                .successor
                .into_iter()
                .filter(|&it| it != new.incarnation)
                .try_for_each(|it| overrule(internal, it))?;
            Position { successor: Some(new.incarnation), ..position }.write(internal, old)?;
        } else if has_moved {
            position.write(internal, old)?;
        }
        if goes_on {
            context.note_own_position(new);
            Position { successor: None, ..position }.write(internal, new)?;
        }
        Ok((position, is_shared))
    });
    let (position, is_shared) = close.await?;
    services.sequences.recall(old.incarnation, position.turn);
    if is_shared && !recall::ask_everyone(services, old, position).await {
        recall::announce(services).await?;
        recall::outwait(services).await;
    }
    // If this thread has the newest block, the sequence goes on from within that.
    let own_block = services.sequences.stock(old.incarnation).block.get().range;
    let last = own_block.filter(|(_, end)| *end == position.last).map_or(position.last, |(last, _)| last);
    if goes_on && !(new.minimum..=new.maximum).contains(&last) {
        let message = format!("sequence \"{}\" is at {}, which is outside its new limits", new.name, last);
        return Err(Error::new(code::INVALID_PARAMETER_VALUE, message).into());
    }
    if goes_on {
        // What this thread has left of its block need not become a gap.
        let stock = services.sequences.stock(new.incarnation);
        stock.block.set(services.sequences.stock(old.incarnation).block.get());
        services.sequences.recall(new.incarnation, position.turn);
    }
    Ok(())
}

/// Waits for the change that has closed `sequence` for `successor`. Returns the sequence as it then is.
pub async fn await_successor(
    context: &Context,
    transaction: &Transaction,
    sequence: &Sequence,
    successor: u64,
) -> Outcome<Rc<Sequence>> {
    // In the client's own transaction, so that a deadlock is found.
    transaction.hint(&[gate_key(successor)], LockMode::SharedWrite, context.lock_wait()).await?;
    let settle = context.services.aside(async |internal| {
        let position = Position::read_for_update(internal, sequence).await?;
        let present = present(context, internal, sequence).await?;
        if present.incarnation == sequence.incarnation && position.successor == Some(successor) {
            overrule(internal, successor)?;
            Position { successor: None, ..position }.write(internal, sequence)?;
        }
        Ok(present)
    });
    settle.await
}

/// The committed definition of a `sequence`, unless it has been dropped.
pub async fn present(
    context: &Context,
    internal: &Transaction,
    sequence: &Sequence,
) -> Outcome<Rc<Sequence>> {
    let catalog = context.services.catalog(internal, context.database).await?;
    let dropped = || {
        Error::new(code::SERIALIZATION_FAILURE, format!("sequence \"{}\" has been dropped", sequence.name))
    };
    Ok(find(&catalog, sequence).ok_or_else(dropped)?)
}

/// The verdicts of `transaction` that have been given against it by the snapshot of `present`.
pub async fn overruled(transaction: &Transaction, present: &Transaction) -> Outcome<Vec<Key>> {
    let keys = transaction.changed_keys(&[SEQUENCES]);
    let rows = present.get(&keys, Reading::Untracked).await?;
    Ok(keys.into_iter().zip(rows).filter_map(|(key, row)| row.map(|_| key)).collect())
}
