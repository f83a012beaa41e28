//! Writes whose conditions call a volatile routine, which must see the rows that have been changed so far.
//!
//! The scan below such a write must not see them, and so reads ahead. Its volatile conditions are therefore taken
//! out of it, and tested as each row is asked for.

use super::each_operator;
use crate::plan::expression::Expr;
use crate::plan::{Action, JoinMethod, Node, Plan, Program};

pub fn arrange(program: &mut Program) {
    if program.writes {
        program.nesting.targets = targets(program);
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
    // A recheck has copies of the subqueries.
    targets.sort_unstable();
    targets.dedup();
    targets
}

pub(super) fn has_volatile_expression(plan: &mut Plan) -> bool {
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
