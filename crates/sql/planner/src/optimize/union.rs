//! Gives the first rows of a `UNION ALL` in order, by merging its branches.

use super::{Optimized, Wish, optimize};
use crate::plan::expression::Expr;
use crate::plan::{Node, Plan, SortKey, Union};

/// For each branch, the order in which it must give its rows to be merged. `None` if they are not to be.
pub(super) fn orders_of_branches(plan: &mut Plan, wish: &Wish) -> Option<Vec<Vec<SortKey>>> {
    let Node::Append(union) = &plan.node else { return None };
    if wish.limit.is_none() || wish.order.is_empty() || wish.order.iter().any(|key| key.collation.is_some()) {
        return None;
    }
    let of_branch = |values: &Vec<Expr>| {
        let mut order = Vec::new();
        for key in &wish.order {
            let value = &values[union.slots.iter().position(|&slot| slot == key.slot)?];
            if value.ty.element_or_self().is_record() {
                return None;
            } else if value.as_constant().is_none() {
                order.push(SortKey { slot: value.as_slot()?, ..*key });
            }
        }
        Some(order)
    };
    let orders = union.branches.iter().map(of_branch).collect::<Option<_>>()?;
    // A merge reads each branch ahead.
    (!plan.is_volatile()).then_some(orders)
}

/// Each branch has its conditions and its order. They are merged if an index gives at least one of those.
pub(super) fn merged(
    mut union: Union,
    branches: impl Iterator<Item = ((Plan, Vec<Expr>), Vec<SortKey>)>,
    wish: &Wish,
) -> Optimized {
    let branches = Vec::from_iter(branches.map(|((plan, conjuncts), order)| {
        (optimize(plan, conjuncts, &Wish { order: order.clone(), limit: wish.limit.clone() }), order)
    }));
    let ordered = branches.iter().any(|(branch, order)| branch.ordered && !order.is_empty());
    let rows = branches.iter().map(|(branch, _)| branch.rows).sum();
    let inputs =
        branches.into_iter().map(|(branch, keys)| match ordered && !branch.ordered && !keys.is_empty() {
            true => branch.plan.then(Node::Sort { keys, keep: None, is_presorted: false }),
            false => branch.plan,
        });
    if ordered {
        union.order.clone_from(&wish.order);
    }
    Optimized { plan: Plan::new(Node::Append(union), inputs.collect()), ordered, rows }
}
