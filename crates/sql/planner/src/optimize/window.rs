//! Rankings of which only the first rows are wanted.

use std::cmp::Ordering;

use types::Type;

use super::{Optimized, Wish, guess_rows, optimize};
use crate::plan::expression::{Comparison, Expr, Op};
use crate::plan::{Limit, Node, Plan, SortKey, Window, WindowFunction};

/// Whether the operator can give each row soon after it has read it, and is given them in this `order` anyway.
pub(super) fn streams_in(windows: &[Window], order: &[SortKey]) -> bool {
    let partition = windows[0].partition.iter().copied().map(SortKey::ascending);
    windows.iter().all(|window| window.rows_ahead().is_some())
        && Vec::from_iter(partition.chain(windows[0].order.iter().copied())).starts_with(order)
}

/// The limit that follows from a condition such as `row_number() OVER (ORDER BY …) <= 20`.
pub(super) fn first_rows(windows: &[Window], conjuncts: &[Expr]) -> Option<Limit> {
    let is_number = |side: &Expr| {
        windows.iter().any(|it| it.function == WindowFunction::RowNumber && side.as_slot() == Some(it.slot))
    };
    let limit_of = |conjunct: &Expr| {
        let (_, comparison, last) = conjunct.as_comparison(is_number)?;
        let choices = vec![last.clone(), Expr::constant(0, Type::INT8)];
        let count = Expr::new(Op::Extreme(Ordering::Greater), choices, Type::INT8);
        let is_upper = matches!(comparison, Comparison::Less | Comparison::LessOrEqual | Comparison::Equal);
        Some(Limit { count, offset: Expr::null(Type::INT8) }).filter(|limit| is_upper && limit.is_plain())
    };
    let may_stop = windows[0].partition.is_empty()
        && streams_in(windows, &[])
        && !conjuncts.iter().any(Expr::is_volatile);
    conjuncts.iter().filter(|_| may_stop).find_map(limit_of)
}

/// Those [first rows](first_rows) of a window's `plan`.
pub(super) fn limited(plan: Plan, limit: Limit, wish: &Wish) -> Optimized {
    let is_in_order = matches!(&plan.node, Node::Window(windows) if streams_in(windows, &wish.order));
    let order = if is_in_order { wish.order.clone() } else { Vec::new() };
    let all = optimize(plan, Vec::new(), &Wish { order, limit: Some(limit.clone()) });
    let node = Node::Limit(limit);
    Optimized {
        rows: guess_rows(&node, all.rows),
        ordered: is_in_order && all.ordered,
        plan: all.plan.then(node),
    }
}
