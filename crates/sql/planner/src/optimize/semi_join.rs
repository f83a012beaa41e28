//! Lets an EXISTS that few rows satisfy lead to the outer rows, where it would otherwise be tried on each of them.

use super::{Wish, access, estimate, join};
use crate::plan::expression::{Comparison, Expr, Op, Subquery, SubqueryKind};
use crate::plan::{Node, Plan};

/// The most inner rows, by the statistics, whose keys are looked up in the outer table.
const MOST_KEYS: f64 = 2000.0;
/// Up to this many by the rules, some index narrows them, and it is worth asking the statistics.
const NARROWED_ROWS: f64 = 500.0;

/// `outer key IN (SELECT inner key …)`, which every row of the semi-join satisfies, if that may serve an index of `left`.
/// `conjuncts` are the other conditions on `left`, and `id` is free for the subquery.
pub(super) fn sought_keys(left: &mut Plan, conjuncts: &[Expr], right: &Plan, id: usize) -> Option<Expr> {
    let Node::Filter(conditions) = &right.node else { return None };
    let mut inner = right.inputs[0].clone();
    let slots = inner.written();
    let is_inner = |expr: &Expr| !expr.reads(|slot| !slots.contains(&slot));
    let local = Vec::from_iter(conditions.iter().filter(|it| is_inner(it)).cloned());
    if local.is_empty()
        || !inner.free(&[]).is_empty()
        || inner.is_volatile()
        || conditions.iter().any(Expr::is_volatile)
    {
        return None;
    }
    let (inner_key, outer_key) = conditions.iter().find_map(|condition| {
        let (inner_key, comparison, outer_key) = condition.as_comparison(is_inner)?;
        let scan = estimate::scan_of(left, outer_key.as_slot()?)?;
        let column = outer_key.as_slot()? - scan.first;
        let is_indexed = scan.layout.indexes.iter().any(|index| index.keys[0].as_slot() == Some(column));
        let is_settled = access::is_settled(scan, &access::choose(scan, conjuncts, &Wish::default()).access);
        (comparison == Comparison::Equal && is_indexed && !is_settled).then_some((inner_key, outer_key))
    })?;
    let ty = inner_key.ty.array().filter(|_| inner_key.ty.element().is_none())?;
    let keys = join::rows_on_trial(&inner, &local);
    if keys > 1.0 && !estimate::has_statistics(&inner) {
        estimate::scan_of(left, outer_key.as_slot()?)?.wants_statistics |= keys <= NARROWED_ROWS;
        return None;
    }
    if keys > 1.0 && keys >= join::rows_on_trial(left, conjuncts).min(MOST_KEYS) {
        return None;
    }
    let (plan, output) = (inner.filter(local), inner_key.clone());
    let set = Subquery { id, kind: SubqueryKind::Set, plan, output, volatile: false, keeps_answer: false };
    let is_any = Op::Quantified { test: Box::new(Op::Compare(Comparison::Equal)), all: false, sorted: true };
    Some(Expr::test(is_any, vec![outer_key.clone(), Expr::new(Op::Subquery(Box::new(set)), Vec::new(), ty)]))
}
