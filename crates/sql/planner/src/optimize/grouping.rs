//! Aggregates that need only the first rows of an index.

use types::Type;

use super::{Wish, estimate, optimize};
use crate::plan::expression::{Expr, Op};
use crate::plan::{AggregateCall, Limit, Node, Plan, SortKey, Union};

/// With fewer groups than this, the first few are so much of the table that storage had better fold all of it.
const MANY_GROUPS: f64 = 500.0;

/// If every aggregate is a `min` or a `max` that an index can answer, the rows that matter: one for each.
pub(super) fn rows_for_extremes(plan: &Plan) -> Option<Plan> {
    let Node::Aggregate { keys, calls, .. } = &plan.node else { return None };
    let input = &plan.inputs[0];
    let is_extreme =
        |call: &AggregateCall| call.filter.is_none() && matches!(call.function.name, "min" | "max");
    if !keys.is_empty() || !has_only_tables(input) || !calls.iter().all(is_extreme) {
        return None;
    }
    let mut firsts = calls.iter().map(|call| first_row(call, input)).collect::<Option<Vec<_>>>()?;
    if firsts.len() <= 1 {
        return firsts.pop();
    }
    // The branches leave their rows in the table's own slots, one after another.
    let union = Union { branches: vec![Vec::new(); firsts.len()], slots: Vec::new(), order: Vec::new() };
    (!firsts[0].is_volatile()).then(|| Plan::new(Node::Append(union), firsts))
}

/// Whether each row of `plan` is made from one row of some table.
fn has_only_tables(plan: &Plan) -> bool {
    governor::work(1);
    match plan.node {
        Node::Scan(_) | Node::Partitions(_) => true,
        Node::Filter(_) | Node::Project(_) | Node::Append(_) => plan.inputs.iter().all(has_only_tables),
        _ => false,
    }
}

fn first_row(call: &AggregateCall, input: &Plan) -> Option<Plan> {
    let (slot, descending) = (call.arguments[0].as_slot()?, call.function.name == "max");
    let order = vec![SortKey { slot, descending, nulls_first: descending, collation: None }];
    let limit = Limit { count: Expr::constant(1, Type::INT8), offset: Expr::null(Type::INT8) };
    let present = Expr::test(Op::IsNull, vec![call.arguments[0].clone()]).negated();
    // NULLs are left out, so an index may have them at either end.
    [order.clone(), vec![SortKey { nulls_first: !descending, ..order[0] }]].into_iter().find_map(|order| {
        let first =
            optimize(input.clone(), vec![present.clone()], &Wish { order, limit: Some(limit.clone()) });
        first.ordered.then(|| first.plan.then(Node::Limit(limit.clone())))
    })
}

/// For groups of which only the first few are wanted: the order of the input in which they would be complete one by one.
pub(super) fn wish_for_sorted_groups(plan: &mut Plan, wish: &Wish) -> Option<Wish> {
    let Node::Aggregate { keys, .. } = &plan.node else { return None };
    if wish.limit.is_none() || !wish.order.iter().all(|key| keys.contains(&key.slot)) {
        return None;
    }
    let leading = wish.order.first().map(|key| key.slot).or(keys.first().copied())?;
    let scan = estimate::scan_of(&mut plan.inputs[0], leading)?;
    let identity = Vec::from_iter(scan.layout.key_slots(scan.first).filter(|slot| keys.contains(slot)));
    if identity.len() < scan.layout.key.len() {
        let is_indexed =
            scan.layout.indexes.iter().any(|it| it.keys[0].as_slot() == Some(leading - scan.first));
        scan.wants_statistics |= is_indexed;
        estimate::column_of(scan, leading).filter(|column| is_indexed && column.distinct >= MANY_GROUPS)?;
    }
    let mut wish = wish.clone();
    let descending = wish.order.last().is_some_and(|key| key.descending);
    for &slot in identity.iter().chain(keys) {
        if wish.order.iter().all(|key| key.slot != slot) {
            wish.order.push(SortKey { slot, descending, nulls_first: descending, collation: None });
        }
    }
    Some(wish)
}
