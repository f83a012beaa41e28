//! Works out which values each operator has to keep, and which columns each read depends on.

use protocol::{LockMode, Reading};

use super::{each_operator, each_subquery};
use crate::plan::expression::{Expr, Slot};
use crate::plan::{
    Action, Cte, JoinMethod, KeyBounds, Limit, Lock, LockWait, Node, Plan, Program, Slots, recheck,
};

pub(super) fn annotate(program: &mut Program) {
    let looked_at = looked_at(&mut program.plan, &mut program.outputs, &mut program.ctes);
    annotate_query(&mut program.plan, &mut program.outputs, &looked_at);
    program.ctes.iter_mut().for_each(|cte| annotate_query(&mut cte.plan, &mut cte.outputs, &looked_at));
    each_operator(program, &mut |plan| {
        if let Node::Scan(scan) = &mut plan.node {
            scan.is_by_key = crate::plan::lowered::is_by_key(scan);
        }
    });
}

/// Drops the computed columns that nothing reads.
pub(super) fn prune(program: &mut Program) {
    fn within(plan: &mut Plan, outputs: &mut [Expr], read: &Slots, pruned: &mut bool) {
        plan.walk(&mut |plan| {
            let values = match &mut plan.node {
                Node::Project(values) => values,
                Node::Lock(Lock { recheck: Some(it), .. }) => {
                    return *pruned |= recheck::prune(&mut it.steps, read);
                }
                Node::Write(write) => {
                    return *pruned |=
                        write.recheck.as_mut().is_some_and(|it| recheck::prune(&mut it.steps, read));
                }
                _ => return,
            };
            *pruned |=
                values.extract_if(.., |(slot, value)| !read.contains(slot) && !value.is_volatile()).count()
                    > 0;
            if values.is_empty() {
                *plan = plan.inputs.remove(0);
            }
        });
        each_subquery(plan, outputs, &mut |plan, output| within(plan, output, read, pruned));
    }
    let mut pruned = true;
    while std::mem::take(&mut pruned) {
        let read = looked_at(&mut program.plan, &mut program.outputs, &mut program.ctes);
        within(&mut program.plan, &mut program.outputs, &read, &mut pruned);
        program.ctes.iter_mut().for_each(|cte| within(&mut cte.plan, &mut cte.outputs, &read, &mut pruned));
    }
}

/// Every slot whose value can affect what a statement does.
pub fn looked_at(plan: &mut Plan, outputs: &mut [Expr], ctes: &mut [Cte]) -> Slots {
    let mut slots = Slots::new();
    outputs.iter().for_each(|output| output.add_slots_to(&mut slots));
    plan.walk(&mut |plan| {
        let mut read = plan.node.parts().read();
        if let Node::Write(write) = &plan.node
            && let Some(update) = write.update()
        {
            for (counter, (place, _)) in update.counters.iter().zip(&update.assignments) {
                read.remove(&(write.first + place));
                counter
                    .bounds
                    .iter()
                    .flat_map(|bound| &bound.terms)
                    .for_each(|term| term.1.add_slots_to(&mut read));
            }
        }
        slots.extend(read);
    });
    each_subquery(plan, outputs, &mut |plan, output| slots.extend(looked_at(plan, output, &mut [])));
    ctes.iter_mut().for_each(|cte| slots.extend(looked_at(&mut cte.plan, &mut cte.outputs, &mut [])));
    slots
}

fn annotate_query(plan: &mut Plan, outputs: &mut [Expr], looked_at: &Slots) {
    let mut needed = Slots::new();
    outputs.iter().for_each(|output| output.add_slots_to(&mut needed));
    mark(plan, &needed, looked_at);
    each_subquery(plan, outputs, &mut |plan, output| {
        if !plan.free(output).is_empty() {
            mark_repeated(plan);
        }
        annotate_query(plan, output, looked_at);
    });
}

fn mark_repeated(plan: &mut Plan) {
    plan.walk(&mut |plan| {
        if let Node::Scan(scan) = &mut plan.node {
            let searches_anew = scan.has_correlated_search();
            let mut keys = scan.access.ranges.iter_mut().flat_map(KeyBounds::expressions);
            let varies = |key: &mut Expr| key.reads(|_| true);
            scan.repeats = !searches_anew
                && !keys.any(varies)
                && scan.rivals.as_mut().is_none_or(|it| it.order.is_empty() && !it.expressions().any(varies));
        }
    });
}

/// `needed` holds the slots that are read above `plan`.
fn mark(plan: &mut Plan, needed: &Slots, looked_at: &Slots) {
    governor::work(1 + needed.len());
    plan.live = plan.written().intersection(needed).copied().collect();
    let mut below = plan.node.parts().read();
    if !matches!(plan.node, Node::Aggregate { .. }) {
        below.extend(&plan.live);
    }
    match &mut plan.node {
        Node::Scan(scan) => {
            scan.decoded = scan.slots().map(|slot| below.contains(&slot)).collect();
            scan.decoded
                .truncate(scan.decoded.iter().rposition(|&decoded| decoded).map_or(0, |last| last + 1));
            scan.reading = Reading::Columns(
                looked_at.range(scan.slots()).map(|slot| (slot - scan.first) as u16).collect(),
            );
        }
        Node::Write(write) => match write.action {
            Action::Insert { .. } => {}
            Action::Update(_) | Action::Delete | Action::Merge(_) => {
                below.extend(write.layout.slots(write.first))
            }
        },
        Node::Join(join) => {
            below.extend(plan.inputs[1].free(&[]));
            if matches!(join.method, JoinMethod::Loop) {
                mark_repeated(&mut plan.inputs[1]);
            }
        }
        Node::Recursive { .. } => mark_repeated(&mut plan.inputs[1]),
        Node::Limit(limit) if limit.is_plain() => keep_first_rows(&mut plan.inputs[0], limit),
        _ => {}
    }
    plan.inputs.iter_mut().for_each(|input| mark(input, &below, looked_at));
    if let [Plan { node: Node::Scan(scan), .. }] = &mut plan.inputs[..] {
        scan.locks = lock_mode(&plan.node);
    }
    if let Node::Lock(lock) = &plan.node
        && lock.wait == LockWait::Skip
    {
        let candidates: Vec<Slot> = lock.tables.iter().map(|table| table.1).collect();
        plan.walk(&mut |plan| match &mut plan.node {
            Node::Scan(scan) if candidates.contains(&scan.first) => {
                if let Reading::Columns(columns) = scan.reading {
                    scan.reading = Reading::Candidates(columns);
                }
            }
            _ => {}
        });
    }
}

/// Tells the sorts from which `plan` takes its rows that no more are wanted than its `limit` takes.
fn keep_first_rows(plan: &mut Plan, limit: &Limit) {
    governor::work(1);
    match &mut plan.node {
        Node::Sort { keep, .. } => *keep = Some(limit.clone()),
        Node::Append(union) if !union.order.is_empty() => {
            plan.inputs.iter_mut().for_each(|input| keep_first_rows(input, limit))
        }
        _ => {}
    }
}

/// How `node` locks every row of its input, if it does.
fn lock_mode(node: &Node) -> Option<LockMode> {
    match node {
        Node::Lock(lock) if lock.wait != LockWait::Skip => Some(lock.marking_mode()),
        Node::Write(write) => match &write.action {
            Action::Update(update) if !update.counters.is_empty() => None,
            _ if write.fires_under_key_lock() => Some(LockMode::UpdateParent),
            Action::Update(_) | Action::Delete => Some(LockMode::Write),
            _ => None,
        },
        _ => None,
    }
}
