//! Counts the rows that a statement's operators hold. Those that can spill do so well before the statement's
//! limit, past which it fails with 53200.
//!
//! The governor counts all that a statement allocates. But rows from storage are allocated while the statement
//! waits, so it cannot tell whose they are.

use std::cell::Cell;

use context::Context;
use planner::expression::Slot;
use types::{Result, Value};

use crate::Execution;

/// An operator spills once it holds this part of the limit, which leaves room for others and for what is not counted.
const OPERATOR_SHARE: usize = 8;
/// Once all operators together hold the first of these parts, so does any that holds the second.
const CROWDED_SHARE: usize = 3;
const LEAST_SHARE: usize = 64;

/// Gives its bytes back when dropped.
pub struct Reservation<'a> {
    total: &'a Cell<usize>,
    limit: usize,
    bytes: usize,
}

impl Execution<'_> {
    pub fn reservation(&self) -> Reservation<'_> {
        Reservation::new(&self.outermost().memory_bytes, self.context)
    }

    /// Somewhere to set aside the values of `slots`.
    pub(crate) fn spool<'b>(&'b self, slots: &'b [Slot]) -> Spool<'b> {
        Spool { execution: self, slots, values: Vec::new(), length: 0, memory: self.reservation() }
    }
}

impl<'a> Reservation<'a> {
    pub fn new(total: &'a Cell<usize>, context: &Context) -> Self {
        Reservation { total, limit: context.settings().statement_memory_bytes, bytes: 0 }
    }

    pub fn add(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        self.total.set(self.total.get() + bytes);
        if self.total.get() > self.limit {
            return Err(types::stopped(governor::Stop::StatementMemory { limit_bytes: self.limit }));
        }
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// See [`Spool::outgrows`].
    pub fn outgrows(&self, most_bytes: usize) -> bool {
        self.bytes > most_bytes.min(self.limit / 3)
    }

    pub fn add_row(&mut self, row: &[Value]) -> Result<()> {
        self.add(size_of::<Vec<Value>>() + row.iter().map(Value::size_bytes).sum::<usize>())
    }

    /// Whether its operator should spill rather than take more.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.bytes
            > self.limit
                / if self.total.get() > self.limit / CROWDED_SHARE { LEAST_SHARE } else { OPERATOR_SHARE }
    }

    pub fn clear(&mut self) {
        self.total.set(self.total.get() - std::mem::take(&mut self.bytes));
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.clear();
    }
}

/// Rows taken from the frame, to be put back later.
pub struct Spool<'a> {
    execution: &'a Execution<'a>,
    pub slots: &'a [Slot],
    values: Vec<Value>,
    length: usize,
    memory: Reservation<'a>,
}

impl Spool<'_> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn bytes(&self) -> usize {
        self.memory.bytes()
    }

    pub fn is_full(&self) -> bool {
        self.memory.is_full()
    }

    /// Whether these rows are too many to be changed by ordinary writes, for which each is held in three forms.
    pub fn outgrows(&self, most_bytes: usize) -> bool {
        self.memory.outgrows(most_bytes)
    }

    /// Keeps the row that is in the frame.
    pub fn push(&mut self) -> Result<()> {
        self.push_without(&[]).map(drop)
    }

    /// The same, with NULL at these places among its slots. Returns how many bytes that has saved.
    #[inline]
    pub fn push_without(&mut self, places: &[usize]) -> Result<usize> {
        let start = self.values.len();
        self.execution.save(self.slots, &mut self.values);
        let saved =
            places.iter().map(|place| std::mem::take(&mut self.values[start + place]).size_bytes()).sum();
        self.length += 1;
        self.memory.add_row(&self.values[start..]).map(|()| saved)
    }

    pub fn row(&self, place: usize) -> &[Value] {
        &self.values[place * self.slots.len()..][..self.slots.len()]
    }

    pub fn restore(&self, place: usize) {
        self.execution.restore(self.slots, self.row(place));
    }

    pub fn clear(&mut self) {
        self.values.clear();
        self.length = 0;
        self.memory.clear();
    }

    /// Returns the row that was there.
    pub fn replace(&mut self, place: usize, mut row: Vec<Value>) -> Result<Vec<Value>> {
        self.memory.add_row(&row)?;
        self.values[place * self.slots.len()..][..self.slots.len()].swap_with_slice(&mut row);
        Ok(row)
    }

    /// Keeps only these rows, in this order.
    pub fn retain(&mut self, places: &[usize]) -> Result<()> {
        let values: Vec<_> = places.iter().flat_map(|&place| self.row(place)).cloned().collect();
        self.clear();
        (self.values, self.length) = (values, places.len());
        self.memory.add_row(&self.values)
    }
}
