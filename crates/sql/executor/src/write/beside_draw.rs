//! Starts what an `INSERT` of one row will wait for, while its serial key is still being drawn.
//!
//! The row's other unique keys and its parents are known beforehand, and its number can as a rule be guessed. So the
//! statement waits for one round trip, and not first for the number and then for the lookups.
//!
//! Invariant: nothing here decides anything. The write goes on to make every lookup and lock request as usual, and
//! finds the answers waiting. A wrong guess only costs the second round trip.

use context::failure::Outcome;
use context::{sequence, table_locks};
use planner::expression::Expr;
use planner::plan::{Layout, Node, Plan, Write};
use protocol::Key;
use protocol::message::sequence::Numbers;
use transaction::LockMode;
use types::Value;

use super::apply::{Change, Changes, MOST_PREFETCHED};
use super::foreign;
use crate::Execution;

impl Execution<'_> {
    /// Returns the guessed numbers, each with the key that is being looked up for it.
    pub(super) async fn start_beside_draw(
        &self,
        write: &Write,
        values: &[Expr],
        input: &Plan,
    ) -> Outcome<Vec<(i64, Key)>> {
        let (transaction, layout) = (self.transaction, &write.layout);
        let Some(numbers) = self.guess_key(layout, values, input).filter(|_| layout.family.is_none()) else {
            return Ok(Vec::new());
        };
        // What is fetched at a tentative snapshot would be thrown away. The draw waits for the real one too.
        transaction.confirm_snapshot().await?;
        // An error is left for the write to meet in its proper order.
        let Some((unique, parents)) = self.other_keys(write, values).await else { return Ok(Vec::new()) };
        let mut scratch = Vec::new();
        let guess = |number| (number, layout.indexes[0].key([&Value::Int(number)], &mut scratch));
        let guesses = Vec::from_iter((0..numbers.count).map(|index| numbers.nth(index.into())).map(guess));
        let keys = guesses.iter().map(|(_, key)| key).chain(&unique).chain(&parents);
        keys.take(MOST_PREFETCHED).for_each(|key| transaction.read_ahead(key.clone()));
        if !unique.is_empty() {
            // A draw withdraws this request before it waits for any other transaction.
            transaction.request_locks_ahead(&unique, LockMode::Write);
        }
        Ok(guesses)
    }

    /// A transaction keeps few rows at hand, and wrong guesses would push out those that it needs.
    pub(super) fn forget_wrong_guesses(&self, guesses: &[(i64, Key)], layout: &Layout, row: &[Value]) {
        for (_, key) in guesses.iter().filter(|(number, _)| row[layout.key[0]] != Value::Int(*number)) {
            self.transaction.forget_read_ahead(key);
        }
    }

    /// The likely values of the row's primary key, if its number is all that the statement waits for before it writes.
    fn guess_key(&self, layout: &Layout, values: &[Expr], input: &Plan) -> Option<Numbers> {
        let (context, program) = (self.context, self.program);
        let (Node::Unit, &[place]) = (&input.node, &layout.key[..]) else { return None };
        let numbers = sequence::guess_next(context, self.transaction, sequence::drawn_from(&values[place])?)?;
        let mut others = values[..place].iter().chain(&values[place + 1..]).chain(&program.outputs);
        let is_plain = program.ctes.is_empty()
            && layout.table.triggers.is_empty()
            && !others.any(Expr::waits)
            && !table_locks::is_due(context, layout.table.oid);
        // A lone insert draws beside its snapshot instead. Where keys are locked, the number's lock would still follow it.
        let gains = !(context.is_alone.get() && self.transaction.is_tentative() || context.locks_keys());
        (is_plain && gains).then_some(numbers)
    }

    /// The row's entries in its other unique indexes, and its parents. `None` unless all can be known before the number.
    /// It also asks for the parents' locks.
    async fn other_keys(&self, write: &Write, values: &[Expr]) -> Option<(Vec<Key>, Vec<Key>)> {
        let (layout, table) = (&write.layout, &write.layout.table);
        let indexes = (1..table.indexes.len()).filter(|&index| table.indexes[index].is_unique());
        let layouts = indexes.clone().map(|index| &layout.indexes[index]);
        if layouts.clone().any(|index| index.is_unsteady) {
            return None;
        }
        let parts = layouts.flat_map(|index| index.keys.iter().chain(&index.predicate));
        let mut row = vec![Value::Null; values.len()];
        for (place, value) in values.iter().enumerate() {
            if parts.clone().any(|part| part.reads(|slot| slot == place))
                || table.foreign_keys.iter().any(|key| key.columns.contains(&place))
            {
                if value.is_volatile() || layout.generated.iter().any(|(column, _)| *column == place) {
                    return None;
                }
                row[place] = self.evaluate(value).await.ok()?;
            }
        }
        let (mut unique, mut scratch) = (Vec::new(), Vec::new());
        for index in indexes {
            let entry = layout.entry(index, &row, self.context, &mut scratch).ok()?;
            unique.extend(entry.filter(|entry| entry.unique).map(|entry| entry.key));
        }
        let changes =
            Changes { layout: layout.clone(), rows: vec![Change::Row { old: None, new: Some(row) }] };
        foreign::request_parent_locks(self.context, self.transaction, &changes).ok()?;
        Some((unique, foreign::new_parents(self.context, &changes, |_| true).ok()?))
    }
}
