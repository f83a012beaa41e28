//! What an update makes of one row: a new row, or a delta.

use catalog::Column;
use context::failure::{Failure, Outcome};
use planner::expression::Op;
use planner::plan::{Action, Counter, Update, Write};
use protocol::row::{self, Cell, Columns};
use protocol::{Key, rarely};
use transaction::{Addition, Reading, Transaction};
use types::{Type, Value, code};

use super::apply::complete_update;
use super::integers_where;
use crate::Execution;
use crate::query::scan::Bounding;

/// Keeps sums of counters and their bounds far from overflow.
const LARGEST_MANTISSA: i128 = 10i128.pow(36);

/// A change of a row that needs no lock.
#[derive(Clone)]
pub struct Delta {
    additions: Vec<Addition>,
    /// The [times](row::STAMP) that are set beside those, as in `SET n = n - 1, updated_at = now()`.
    stamps: Box<[(u16, i128)]>,
}

impl Delta {
    pub(super) fn write(&self, transaction: &Transaction, key: &Key) -> transaction::Result<()> {
        transaction.add(key.clone(), &self.additions)?;
        transaction.stamp(key, &self.stamps);
        Ok(())
    }
}

impl Updating for Execution<'_> {
    fn transaction(&self) -> &Transaction {
        self.transaction
    }
}

/// Whatever has the row that is updated in its frame: an operator, or a lowered write.
pub(crate) trait Updating: Bounding {
    fn transaction(&self) -> &Transaction;

    /// The row `old` with its assignments made. `None` if the update's condition fails. If it `completes` the row, that
    /// has its generated columns and has passed its checks.
    async fn assign(
        &self,
        write: &Write,
        update: &Update,
        old: &[Value],
        completes: bool,
    ) -> Outcome<Option<Vec<Value>>> {
        for conjunct in &update.condition {
            if !matches!(self.evaluate(conjunct).await?, Value::Bool(true)) {
                return Ok(None);
            }
        }
        let mut new = old.to_vec();
        for (place, value) in &update.assignments {
            new[*place] = self.evaluate(value).await?;
        }
        if completes {
            let is_assigned = |place| update.assignments.iter().any(|assignment| assignment.0 == place);
            let is_in_domain = |column| update.is_in_domain(&write.layout.table, column);
            complete_update(&write.layout, &mut new, self.context(), is_assigned, is_in_domain)?;
        }
        Ok(Some(new))
    }

    /// The delta that does to the row `old` what [`Self::assign`] has. Where none would, it fails so that the update is
    /// made in the ordinary way. But a `CHECK` that refuses the row as it is at present is final, and takes no lock.
    async fn delta(
        &self,
        write: &Write,
        update: &Update,
        key: &Key,
        old: &[Value],
        assigned: Outcome<Option<Vec<Value>>>,
    ) -> Outcome<Delta> {
        if matches!(assigned, Ok(Some(_))) && self.transaction().grouping().locks_first(key) {
            self.context().services.note_no_delta(key, planner::plan::no_delta::NoDelta::Draw);
            return Err(Failure::CounterMatters);
        }
        let new = match assigned {
            Ok(Some(new)) => new,
            // As in PostgreSQL, an UPDATE tests its new row before it waits for anybody. An upsert locks the row first.
            Err(Failure::Sql(error))
                if error.code == code::CHECK_VIOLATION
                    && matches!(write.action, Action::Update(_))
                    && rarely(|| self.is_current(key)).await? =>
            {
                return Err(error.into());
            }
            Ok(None) | Err(Failure::Sql(_)) => return Err(Failure::CounterMatters),
            Err(other) => return Err(other),
        };
        let mut additions = Vec::with_capacity(update.counters.len());
        for (counter, (place, value)) in update.counters.iter().zip(&update.assignments) {
            let column = &write.layout.table.columns[*place];
            let is_rounded =
                matches!(value.op, Op::Cast(_)) && self.evaluate(&value.arguments[0]).await? != new[*place];
            if is_rounded || column.missing_value.is_some() && !rarely(|| self.is_stored(key, *place)).await?
            {
                return Err(Failure::CounterMatters);
            }
            let addition = self.addition(counter, column, *place, &old[*place], &new[*place]).await?;
            additions.push(addition.ok_or(Failure::CounterMatters)?);
        }
        let mut stamps = Vec::with_capacity(update.stamps().len());
        for &(place, _) in update.stamps() {
            let may_be_missing =
                old[place].is_null() || write.layout.table.columns[place].missing_value.is_some();
            match number(&new[place]) {
                Some((value, 0)) if !may_be_missing || rarely(|| self.is_stored(key, place)).await? => {
                    stamps.push((place as u16, value));
                }
                _ => return Err(Failure::CounterMatters),
            }
        }
        Ok(Delta { additions, stamps: stamps.into() })
    }

    /// Reads all of a row, and says whether it is the same at an epoch that follows every commit which has been
    /// acknowledged by now. False if in doubt. It takes no place in the row's queue.
    async fn is_current(&self, key: &Key) -> Outcome<bool> {
        let (transaction, keys) = (self.transaction(), std::slice::from_ref(key));
        if transaction.has_written(key) || transaction.has_changed_schema() {
            return Ok(false);
        }
        let (snapshot, seen) = (transaction.snapshot().await?, transaction.get(keys, Columns::ALL).await?);
        let present = transaction.present().await?;
        if present <= snapshot {
            return Ok(true);
        }
        let now = self.context().services.database.begin_reading_at(present);
        now.expect_writes();
        Ok(now.get(keys, Reading::Untracked).await? == seen)
    }

    /// A row that was written before a column was added has no cell to add to.
    async fn is_stored(&self, key: &Key, place: usize) -> Outcome<bool> {
        let stored = self.transaction().get(std::slice::from_ref(key), Columns::NONE).await?.remove(0);
        Ok(stored.is_some_and(|stored| row::cells(&stored).count() > place))
    }

    /// `None` if the change cannot be put as an amount and bounds at the stored scale.
    async fn addition(
        &self,
        counter: &Counter,
        column: &Column,
        place: usize,
        old: &Value,
        new: &Value,
    ) -> Outcome<Option<Addition>> {
        let (Some((seen, scale)), Some((sum, new_scale))) = (number(old), number(new)) else {
            return Ok(None);
        };
        let amount = sum - seen;
        let (least, most) = mantissa_range(column, scale);
        let (mut low, mut high) = (least.max(least - amount), most.min(most - amount));
        for bound in &counter.bounds {
            let mut limit = if bound.before { 0 } else { -amount };
            for (subtracted, term) in &bound.terms {
                let term = number(&self.evaluate(term).await?).and_then(|(mantissa, own)| {
                    mantissa.checked_mul(10i128.checked_pow(scale.checked_sub(own)?.into())?)
                });
                let sum = term.and_then(|term| {
                    if *subtracted { limit.checked_sub(term) } else { limit.checked_add(term) }
                });
                let Some(sum) = sum else { return Ok(None) };
                limit = sum;
            }
            let Some(allowed) = integers_where(bound.comparison, limit) else { return Ok(None) };
            (low, high) = (low.max(*allowed.start()), high.min(*allowed.end()));
        }
        let addition = Addition { column: place as u16, amount, seen, allowed: low..=high };
        Ok(Some(addition).filter(|addition| scale == new_scale && addition.allowed.contains(&seen)))
    }
}

/// A number's mantissa and scale, as they are stored.
fn number(value: &Value) -> Option<(i128, u8)> {
    match value.to_cell(&mut Vec::new()) {
        Cell::Number { mantissa, scale } if mantissa.unsigned_abs() < LARGEST_MANTISSA as u128 => {
            Some((mantissa, scale))
        }
        _ => None,
    }
}

fn mantissa_range(column: &Column, scale: u8) -> (i128, i128) {
    match (column.ty, column.ty.unpack(column.modifier)) {
        (Type::INT2, _) => (i16::MIN.into(), i16::MAX.into()),
        (Type::INT4, _) => (i32::MIN.into(), i32::MAX.into()),
        (Type::INT8, _) => (i64::MIN.into(), i64::MAX.into()),
        (_, (Some(precision), Some(declared)))
            if let digits @ 0..36 = precision - declared + i32::from(scale) =>
        {
            (1 - 10i128.pow(digits as u32), 10i128.pow(digits as u32) - 1)
        }
        _ => (1 - LARGEST_MANTISSA, LARGEST_MANTISSA - 1),
    }
}
