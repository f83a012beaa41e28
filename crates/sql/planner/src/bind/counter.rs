//! Recognises updates that can be made as deltas, which do not conflict with one another.
//!
//! Invariant: an update becomes deltas only if, for every value of each counter within its bounds,
//! the statement would do and return exactly the same. So a counter may appear in its own
//! assignment and in linear comparisons, and nowhere else.
//!
//! Beside its counters an update may set *stamps*: times such as `updated_at`, on whose old values nothing in the
//! statement depends. No counter has such a type, so a stamp never meets another transaction's delta to its column.

use types::Type;

use crate::plan::expression::{Comparison, Expr, Op, Slot};
use crate::plan::no_delta::NoDelta;
use crate::plan::{Counter, CounterBound, Layout, Slots, Update};

/// Changes nothing unless it succeeds. Guards on counters move from `filter`
/// into the update's own condition, so that finding the row does not look at them.
pub fn make_deltas(
    update: &mut Update,
    filter: &mut Vec<Expr>,
    layout: &Layout,
    first: Slot,
    observers: &[&Expr],
) -> Result<(), NoDelta> {
    let slots: Vec<Slot> = update.assignments.iter().map(|(place, _)| first + place).collect();
    let reads_assigned = |expr: &Expr| expr.reads(|slot| slots.contains(&slot));
    let (stamps, sums): (Vec<_>, Vec<_>) =
        update.assignments.iter().cloned().partition(|(place, _)| is_time(layout.table.columns[*place].ty));
    let mut read = Slots::new();
    for (place, value) in &stamps {
        // Two updates that each keep a check of several columns could break it together.
        let ties_it = |check: &Expr| check.reads(|it| it == *place) && check.reads(|it| it != *place);
        let is_tested =
            filter.iter().chain(&update.condition).any(|it| it.reads(|slot| slot == first + place));
        if is_tested || layout.checks.iter().any(ties_it) || !is_steady(value, &slots) {
            return Err(NoDelta::Stamp);
        }
        value.add_slots_to(&mut read);
    }
    let summed = Vec::from_iter(sums.iter().map(|(place, _)| first + place));
    let reads_counter = |expr: &Expr| expr.reads(|slot| summed.contains(&slot));
    let is_sum = |(place, value): &&(usize, Expr)| {
        // The cast back to the column's type becomes part of the bounds. Any other has limits of its own.
        let column = &layout.table.columns[*place];
        let sum = match &value.op {
            Op::Cast(cast) if (cast.to, cast.modifier) == (column.ty, column.modifier) => &value.arguments[0],
            _ => value,
        };
        let is_exact =
            |ty: Type| ty.is_integer() && value.ty.is_integer() || ty == Type::NUMERIC && value.ty == ty;
        offsets(sum, first + place, &slots).is_some_and(|terms| is_exact(sum.ty) && terms.len() == 1)
    };
    match sums.iter().filter(is_sum).count() {
        0 => return Err(NoDelta::NoSum),
        count if count < sums.len() => return Err(NoDelta::OtherAssignment),
        _ => sums.iter().for_each(|(_, value)| value.add_slots_to(&mut read)),
    }
    let indexed = layout.indexes.iter().flat_map(|index| index.keys.iter().chain(&index.predicate));
    let forks = layout.family.iter().flat_map(|family| family.root.forks());
    let routed = forks.flat_map(|fork| &fork.keys).chain(layout.lineage.iter().flat_map(|it| &it.keys));
    let mut structural = indexed.chain(routed).chain(layout.generated.iter().map(|(_, value)| value));
    let included = layout.table.indexes.iter().flat_map(|index| index.stored_columns());
    let mut copied = layout.table.foreign_keys.iter().flat_map(|key| &key.columns).chain(included);
    if structural.any(|expr| reads_assigned(&expr.shifted(first)))
        || layout.family.as_ref().is_some_and(|family| !family.allows_deltas())
        || copied.any(|place| slots.contains(&(first + place)))
    {
        return Err(NoDelta::InKey);
    } else if observers.iter().any(|observer| reads_assigned(observer)) {
        return Err(NoDelta::Observed);
    }
    let mut counters = vec![Counter::default(); summed.len()];
    let checks = layout.checks.iter().flat_map(|check| check.shifted(first).into_conjuncts());
    let guards = filter.iter().chain(&update.condition).cloned();
    for (test, before) in guards.map(|guard| (guard, true)).chain(checks.map(|check| (check, false))) {
        if reads_counter(&test) {
            let (place, bound) = (0..summed.len())
                .find_map(|place| Some((place, bound(&test, summed[place], &slots, before)?)))
                .ok_or(NoDelta::Condition)?;
            counters[place].bounds.push(bound);
            for side in &test.arguments {
                bound_sums(side, summed[place], &slots, before, &mut counters[place].bounds);
            }
        }
        if before || reads_counter(&test) {
            test.add_slots_to(&mut read);
        }
    }
    observers.iter().for_each(|observer| observer.add_slots_to(&mut read));
    let looked_at = read.range(layout.slots(first)).filter(|slot| !slots.contains(slot));
    update.looked_at = looked_at.map(|slot| (slot - first) as u16).collect();
    update.condition.extend(filter.extract_if(.., |guard| reads_counter(guard)));
    update.counters = counters;
    update.assignments = [sums, stamps].concat();
    Ok(())
}

/// Reads `counter ± a ± b comparison c` as `counter comparison c ∓ a ∓ b`.
fn bound(test: &Expr, counter: Slot, counters: &[Slot], before: bool) -> Option<CounterBound> {
    let (sum, comparison, limit) = test.as_comparison(|side| side.reads(|slot| slot == counter))?;
    if comparison == Comparison::NotEqual || !is_independent(limit, counters) {
        return None;
    }
    let moved = offsets(sum, counter, counters)?.into_iter().map(|(subtracted, term)| (!subtracted, term));
    Some(CounterBound { comparison, terms: moved.chain([(false, limit.clone())]).collect(), before })
}

/// Keeps each step of a test's `sum` within the range of its type.
fn bound_sums(sum: &Expr, counter: Slot, counters: &[Slot], before: bool, bounds: &mut Vec<CounterBound>) {
    let Some(terms) = offsets(sum, counter, counters).filter(|terms| !terms.is_empty()) else { return };
    sum.arguments.iter().for_each(|inner| bound_sums(inner, counter, counters, before, bounds));
    let most: i64 = match sum.ty {
        Type::INT2 => i16::MAX.into(),
        Type::INT4 => i32::MAX.into(),
        Type::INT8 => i64::MAX,
        _ => return,
    };
    for (comparison, limit) in [(Comparison::GreaterOrEqual, -most - 1), (Comparison::LessOrEqual, most)] {
        let moved = terms.iter().map(|(subtracted, term)| (!subtracted, term.clone()));
        let terms = moved.chain([(false, Expr::constant(limit, Type::INT8))]).collect();
        bounds.push(CounterBound { comparison, terms, before });
    }
}

/// What `sum` adds to the counter, or subtracts where flagged.
fn offsets(sum: &Expr, counter: Slot, counters: &[Slot]) -> Option<Vec<(bool, Expr)>> {
    if !sum.ty.is_integer() && sum.ty != Type::NUMERIC {
        return None;
    }
    let (inner, term) = match (&sum.op, &sum.arguments[..]) {
        (Op::Slot(slot), _) if *slot == counter => return Some(Vec::new()),
        // Rails writes `COALESCE(n, 0) + 1`. A counter that is found to be NULL gets an ordinary update.
        (Op::Coalesce, [first, ..]) if first.as_slot() == Some(counter) => return Some(Vec::new()),
        (Op::Call(call), [left, right])
            if matches!(call.name, "+" | "-") && is_independent(right, counters) =>
        {
            (left, (call.name == "-", right.clone()))
        }
        (Op::Call(call), [left, right]) if call.name == "+" && is_independent(left, counters) => {
            (right, (false, left.clone()))
        }
        _ => return None,
    };
    let mut terms = offsets(inner, counter, counters)?;
    terms.push(term);
    Some(terms)
}

fn is_independent(expr: &Expr, counters: &[Slot]) -> bool {
    let is_number = expr.ty.is_integer() || expr.ty == Type::NUMERIC;
    is_number && is_steady(expr, counters)
}

/// Whether `expr` would come out the same after another transaction's change of the `assigned` columns.
fn is_steady(expr: &Expr, assigned: &[Slot]) -> bool {
    !expr.reads(|slot| assigned.contains(&slot)) && !expr.is_volatile() && !expr.waits()
}

fn is_time(ty: Type) -> bool {
    matches!(ty, Type::TIMESTAMPTZ | Type::TIMESTAMP | Type::DATE)
}
