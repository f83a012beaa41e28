//! What a join must test again if its left row has changed while the statement waited to lock it.
//!
//! PostgreSQL merges a plain subquery into its query, and tests each pair again by all the conditions of both. Any other
//! subquery, and a function, keeps the row that it gave, and only the conditions outside it are tested again.

use super::inlined::{self, Body};
use super::join::reads;
use crate::plan::expression::{Expr, Op};
use crate::plan::{Join, JoinKind, Node, Plan, SecondTest, Slots};

/// See [`Join::second_test`](crate::plan::Join::second_test). `right` has not been optimized, so it lacks the `condition`.
pub(super) fn of(
    kind: JoinKind,
    left: &mut Plan,
    right: &mut Plan,
    condition: &[Expr],
) -> Option<SecondTest> {
    let is_table = matches!(right.node, Node::Scan(_) | Node::Partitions(_));
    if kind == JoinKind::Anti || is_table && kind != JoinKind::Left || !has_target(left) {
        return None;
    }
    let (mut steps, mut base, mut changing) = (Vec::new(), right, left.written());
    let (mut first_apart, mut first_with) = (None, None);
    while is_step(base) {
        governor::work(1);
        first_apart = first_apart.or(base.is_apart.then_some(steps.len()));
        if first_with.is_none() && matches!(base.node, Node::With { .. }) && !base.is_volatile() {
            first_with = Some(steps.len());
        }
        steps.push(base.node.clone());
        base = &mut base.inputs[0];
    }
    // What is only computed from the left row is no partner, and PostgreSQL computes it again.
    if kind == JoinKind::Left && matches!(base.node, Node::Unit) {
        return None;
    }
    let (mut looks_back, mut sought_again) = (false, Vec::new());
    if !stands_apart(base) {
        looks_back = has_target(base);
        if looks_back && kind != JoinKind::Inner {
            return None;
        }
        if !base.free(&[]).is_disjoint(&changing) {
            // PostgreSQL makes no join of such an EXISTS.
            if kind == JoinKind::Semi || base.is_volatile() {
                return None;
            }
            match inlined::body_of(base) {
                Some(Body::Apart) => {}
                Some(Body::PlainColumns) => sought_again.extend(base.written()),
                None => steps.push(Node::Filter(conditions_of_joins(base.clone(), &changing)?)),
            }
            // To seek them again would repeat the effects.
            let has_effects = |step: &mut Node| step.parts().expressions.iter().any(|it| it.is_volatile());
            if steps.iter_mut().any(has_effects) || condition.iter().any(Expr::is_volatile) {
                return None;
            }
        }
    } else if kind == JoinKind::Semi {
        // PostgreSQL may make no join of such an EXISTS.
        return None;
    } else if let Some(first_apart) = first_apart {
        steps.truncate(first_apart);
    }
    // PostgreSQL does not test the conditions of a subquery with a WITH again, so they must end no pair.
    let tests_left_row =
        |step: &Node| matches!(step, Node::Filter(all) if all.iter().any(|it| reads(it, &changing)));
    if first_with.is_some_and(|first| steps.iter().skip(first).any(tests_left_row)) {
        return None;
    }
    let steps = steps.into_iter().rev().chain([Node::Filter(condition.to_vec())]);
    let needed = steps.filter_map(|step| match step {
        Node::Filter(mut conjuncts) => {
            conjuncts.retain(|conjunct| reads(conjunct, &changing));
            Some(Node::Filter(conjuncts))
        }
        Node::Project(mut values) => {
            values.retain(|(_, value)| (looks_back || reads(value, &changing)) && !value.is_volatile());
            changing.extend(values.iter().map(|value| value.0).collect::<Slots>());
            Some(Node::Project(values))
        }
        _ => None,
    });
    Some(SecondTest { steps: needed.collect(), looks_back, sought_again })
}

/// For the whole `plan` of a subquery that has just been bound. Later, nothing shows where it ends. An operator that loses
/// its mark is computed again, which is the safe side.
pub(crate) fn marked_as_subquery(mut plan: Plan) -> Plan {
    let (mut base, mut own_steps) = (&plan, 0);
    while !base.is_subquery && is_step(base) {
        governor::work(1);
        (base, own_steps) = (&base.inputs[0], own_steps + 1);
    }
    if !base.is_subquery && !base.inputs.is_empty() && stands_apart(base) {
        let mut step = &mut plan;
        for _ in 0..own_steps {
            step.is_apart = true;
            step = &mut step.inputs[0];
        }
    }
    Plan { is_subquery: true, ..plan }
}

/// What the computed columns of a join's `left` input are made of. They are computed again for a row that has changed, by
/// when the join may have read ahead.
pub(super) fn read_to_compute_again(mut left: &mut Plan) -> Slots {
    let mut read = Slots::new();
    while is_step(left) || matches!(left.node, Node::Limit(_)) {
        if let Node::Project(values) = &left.node {
            values.iter().for_each(|(_, value)| value.add_slots_to(&mut read));
        }
        left = &mut left.inputs[0];
    }
    if read.is_empty() || has_target(left) { read } else { Slots::new() }
}

fn is_step(plan: &Plan) -> bool {
    matches!(plan.node, Node::Filter(_) | Node::Project(_) | Node::With { .. })
}

/// The conditions of the inner joins at the top of `plan` that read the `changing` slots. `None` if anything else in it
/// reads those, and so is out of reach.
fn conditions_of_joins(mut plan: Plan, changing: &Slots) -> Option<Vec<Expr>> {
    let (mut open, mut found) = (vec![&mut plan], Vec::new());
    while let Some(part) = open.pop() {
        governor::work(1);
        if !stands_apart(part)
            && let Node::Join(Join { kind: JoinKind::Inner, condition, .. }) = &mut part.node
        {
            found.extend(condition.extract_if(.., |conjunct| reads(conjunct, changing)));
            open.extend(&mut part.inputs);
        }
    }
    plan.free(&[]).is_disjoint(changing).then_some(found)
}

fn has_target(plan: &mut Plan) -> bool {
    let mut found = false;
    plan.walk(&mut |plan| found |= matches!(&plan.node, Node::Scan(scan) if scan.is_target));
    found
}

/// Whether PostgreSQL cannot merge a subquery or a function with this operator at its top into the query.
fn stands_apart(plan: &Plan) -> bool {
    let is_select_list = |plan: &Plan| matches!(&plan.node, Node::Functions { calls, .. } if calls.iter().any(|it| it.is_in_select_list));
    match &plan.node {
        Node::Limit(limit) => !limit.is_barrier(),
        Node::Values { rows, .. } => rows.len() > 1,
        Node::Join(_) => is_select_list(&plan.inputs[1]),
        Node::Functions { calls, ordinality } => match &calls[..] {
            [only] if ordinality.is_none() && !only.is_in_select_list => !may_be_inlined(&only.call),
            _ => true,
        },
        Node::Aggregate { .. } | Node::Distinct(_) | Node::Window(_) | Node::Sort { .. } => true,
        Node::Lock(_) | Node::Compare { .. } | Node::Recursive { .. } => true,
        _ => false,
    }
}

/// Whether PostgreSQL may put the function's query in place of this call in FROM.
fn may_be_inlined(call: &Expr) -> bool {
    let Op::Routine(callee) = &call.op else { return false };
    let routine = &callee.routine;
    routine.language == catalog::Language::Sql
        && routine.returns_set
        && routine.settings.is_empty()
        && !(routine.is_volatile() || routine.strict || routine.security_definer)
}
