//! Writes whose conditions call a volatile routine, which must see the rows that have been changed so far.
//!
//! The scan below such a write must not see them, and so reads ahead. Its volatile conditions are therefore taken
//! out of it, and tested as each row is asked for.

use super::each_operator;
use crate::plan::expression::Expr;
use crate::plan::{Action, JoinMethod, LockScope, Node, Plan, Program};

pub fn arrange(program: &mut Program) {
    program.nesting.may_find_rows_again = program.changes_rows && may_find_rows_again(program);
    if program.writes {
        program.nesting.targets = targets(program);
        program.nesting.shared_keys = shared_keys(program);
        program.nesting.is_calm_merge = is_calm_merge(program);
    }
    if !program.nesting.calls_volatile {
        return;
    }
    let mut is_needed = false;
    each_operator(program, &mut |plan| {
        if matches!(&plan.node, Node::Write(write) if !matches!(write.action, Action::Insert { .. }))
            && has_volatile_expression(&mut plan.inputs[0])
        {
            lift_volatile_conditions(&mut plan.inputs[0]);
            is_needed = true;
        }
    });
    program.nesting.changes_row_by_row = is_needed;
}

fn targets(program: &mut Program) -> Vec<(catalog::Oid, usize)> {
    let mut targets = Vec::new();
    each_operator(program, &mut |plan| match &plan.node {
        Node::Write(write) if !matches!(write.action, Action::Insert { .. }) => {
            targets.push((write.layout.table.oid, write.first))
        }
        Node::Lock(lock) => {
            targets.extend(lock.tables.iter().map(|(layout, first)| (layout.table.oid, *first)))
        }
        _ => {}
    });
    targets
}

fn shared_keys(program: &mut Program) -> Vec<usize> {
    let (mut shared, mut others) = (Vec::new(), Vec::new());
    each_operator(program, &mut |plan| {
        if let Node::Lock(lock) = &plan.node {
            let slots = if lock.scope == LockScope::Key { &mut shared } else { &mut others };
            slots.extend(lock.tables.iter().map(|table| table.1));
        }
    });
    shared.retain(|first| !others.contains(first));
    shared
}

/// Not so where the rows are themselves locked or written, or are chosen by chance.
fn may_find_rows_again(program: &mut Program) -> bool {
    let (mut changes, mut is_calm) = (0, true);
    each_operator(program, &mut |plan| match &plan.node {
        Node::Write(write) if matches!(write.action, Action::Update(_) | Action::Delete) => {
            changes += 1;
            is_calm &= !plan.inputs[0].is_volatile();
        }
        Node::Lock(_) => is_calm = false,
        _ => {}
    });
    is_calm && changes == 1
}

fn has_volatile_expression(plan: &mut Plan) -> bool {
    let mut found = false;
    plan.walk(&mut |plan| found |= plan.node.parts().expressions.iter().any(|expr| expr.is_volatile()));
    found
}

fn lift_volatile_conditions(plan: &mut Plan) {
    let is_calm = !has_volatile_expression(plan);
    match &mut plan.node {
        // A join reads as it goes. To sort by nothing makes it read all first.
        Node::Join(_) if is_calm => {
            *plan =
                std::mem::take(plan).then(Node::Sort { keys: Vec::new(), keep: None, is_presorted: false })
        }
        Node::Scan(scan) if scan.limit.is_none() => {
            let volatile = match scan.filter.iter().position(Expr::is_volatile) {
                Some(first) if scan.hides_rows => scan.filter.split_off(first),
                _ => scan.filter.extract_if(.., |it| Expr::is_volatile(it)).collect(),
            };
            *plan = std::mem::take(plan).filter(volatile);
        }
        // What is looked up has to stay a bare scan.
        Node::Join(join) if matches!(join.method, JoinMethod::Lookup) => {
            lift_volatile_conditions(&mut plan.inputs[0])
        }
        _ => plan.inputs.iter_mut().for_each(lift_volatile_conditions),
    }
}

fn is_calm_merge(program: &mut Program) -> bool {
    let mut is_calm = false;
    program.plan.walk(&mut |plan| {
        if let Node::Write(write) = &plan.node
            && let Action::Merge(clauses) = &write.action
        {
            is_calm = !clauses.iter().flat_map(|clause| &clause.condition).any(Expr::is_volatile)
                && !plan.inputs[0].is_volatile();
        }
    });
    is_calm
        && !program
            .ctes
            .iter_mut()
            .any(|cte| cte.plan.is_volatile() || cte.outputs.iter().any(Expr::is_volatile))
}
