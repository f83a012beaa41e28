//! `pg_sequences.last_value`, which like `nextval` waits for an open change of its sequence.
//!
//! Invariant: no stranger can make a reader wait. Any role may create a sequence and leave a change of it open, so
//! only those of the reader's own role and of superusers are waited for. The others show what has been committed.

use std::cell::RefCell;
use std::rc::Rc;

use catalog::{Object, Oid, Sequence};
use futures_util::future::try_join_all;
use protocol::HashMap;
use transaction::Transaction;
use types::Value;

use super::position::Position;
use super::{present_position, succession};
use crate::context::Context;
use crate::failure::Outcome;

const POSITIONS_READ_AT_ONCE: usize = 256;

/// The positions that a statement has read, by oid. `None` for a sequence that has been dropped.
#[derive(Default)]
pub struct Listing(RefCell<HashMap<Oid, Option<Position>>>);

impl Listing {
    /// The last value that has been taken from a sequence, if any has.
    pub async fn last_value(&self, context: &Context, transaction: &Transaction, oid: Oid) -> Outcome<Value> {
        let catalog = context.catalog();
        let Some(Object::Sequence(sequence)) = catalog.get(oid) else { return Ok(Value::Null) };
        let position = || self.0.borrow().get(&oid).copied();
        if position().is_none() {
            // Whoever asks for a second one will as a rule ask for all.
            let more = if self.0.borrow().is_empty() { 0 } else { POSITIONS_READ_AT_ONCE - 1 };
            let is_unread = |it: &&Rc<Sequence>| it.oid != oid && !self.0.borrow().contains_key(&it.oid);
            let others = governor::paced(catalog.sequences()).filter(is_unread).take(more);
            self.read(context, &Vec::from_iter(others.chain([sequence]))).await?;
        }
        let owner = catalog.owner(oid);
        if let Some(successor) = position().flatten().and_then(|it| it.successor)
            && (owner == context.role() || catalog.is_superuser(owner))
        {
            succession::await_change(context, transaction, successor).await?;
            self.read(context, &[sequence]).await?;
        }
        Ok(position().flatten().filter(|it| it.called).map(|it| it.last).into())
    }

    async fn read(&self, context: &Context, sequences: &[&Rc<Sequence>]) -> Outcome<()> {
        let read = context.services.aside(async |errand| {
            try_join_all(sequences.iter().map(|sequence| present_position(context, errand, sequence))).await
        });
        let positions = read.await?;
        self.0.borrow_mut().extend(sequences.iter().map(|it| it.oid).zip(positions));
        Ok(())
    }
}
