//! Frees outer joins to be reordered: makes them inner where that changes nothing, and otherwise leaves them for last.

use super::join::reads;
use crate::plan::expression::{Expr, Op};
use crate::plan::{Join, JoinKind, Node, Plan, Slots};

/// Has a join stop making the rows without a partner that `conjuncts` would reject. Any other plan stays as it is.
pub(super) fn reduce(plan: &mut Plan, conjuncts: &[Expr]) {
    let Node::Join(Join { kind: kind @ (JoinKind::Left | JoinKind::Full), .. }) = &mut plan.node else {
        return;
    };
    let needs = |input: &mut Plan| {
        let slots = input.written();
        conjuncts.iter().any(|conjunct| rejects_nulls(conjunct, &slots))
    };
    if *kind == JoinKind::Full {
        if !needs(&mut plan.inputs[0]) {
            if !needs(&mut plan.inputs[1]) {
                return;
            }
            plan.inputs.swap(0, 1);
        }
        *kind = JoinKind::Left;
    }
    if needs(&mut plan.inputs[1]) {
        *kind = JoinKind::Inner;
    }
}

/// Whether `plan` is a left join of tables that can be made after the inner joins around it, which have `conjuncts` and
/// whose other inputs read the `needed` slots.
pub(super) fn may_come_last(plan: &mut Plan, conjuncts: &[Expr], needed: &Slots) -> bool {
    fn begins_at_a_table(plan: &Plan) -> bool {
        match plan.node {
            Node::Join(_) | Node::Filter(_) => begins_at_a_table(&plan.inputs[0]),
            ref node => matches!(node, Node::Scan(_)),
        }
    }
    matches!(plan.node, Node::Join(Join { kind: JoinKind::Left, .. })) && begins_at_a_table(plan) && {
        let slots = plan.inputs[1].written();
        needed.is_disjoint(&slots) && !conjuncts.iter().any(|it| reads(it, &slots)) && !plan.is_volatile()
    }
}

/// Whether it fails every row in which all of `slots` are NULL.
fn rejects_nulls(conjunct: &Expr, slots: &Slots) -> bool {
    governor::work(1);
    match (&conjunct.op, &conjunct.arguments[..]) {
        (Op::And, parts) => parts.iter().any(|part| rejects_nulls(part, slots)),
        (Op::Or, parts) => parts.iter().all(|part| rejects_nulls(part, slots)),
        (Op::Quantified { test, all: false, .. }, [value, _]) => is_strict(test) && is_null(value, slots),
        (Op::Not, [Expr { op: Op::IsNull, arguments, .. }]) => is_null(&arguments[0], slots),
        (Op::Not, [Expr { op: Op::IsDistinct, arguments, .. }]) => {
            is_null(&arguments[0], slots) && arguments[1].as_constant().is_some_and(|it| !it.is_null())
        }
        _ => is_null(conjunct, slots),
    }
}

/// Whether it is NULL wherever all of `slots` are.
fn is_null(expr: &Expr, slots: &Slots) -> bool {
    governor::work(1);
    expr.as_slot().is_some_and(|slot| slots.contains(&slot))
        || is_strict(&expr.op) && expr.arguments.iter().any(|argument| is_null(argument, slots))
}

/// Whether any NULL argument gives NULL.
fn is_strict(op: &Op) -> bool {
    match op {
        Op::Call(function) => function.strict,
        _ => matches!(op, Op::Compare(_) | Op::Cast(_) | Op::Not | Op::Collate(_) | Op::SortKey(_)),
    }
}
