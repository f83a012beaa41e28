//! Whether the locking clauses of a statement pass over the rows that its own writes have changed.
//!
//! In PostgreSQL they always do. But where a locking query is joined to a write's rows, it is the join's method that decides
//! which runs first, and ours may not be PostgreSQL's. There the lock is taken to come first, as a statement that reads a
//! row's old values beside its new ones expects. Only a lock with a `LIMIT` that is written second is taken to mean the next rows.

use crate::plan::expression::{Expr, Op, SubqueryKind};
use crate::plan::{Node, Plan, Program};

/// What asking for some rows sets off.
#[derive(Clone, Copy, Default)]
struct Reach {
    /// A lock that feeds no write.
    locks: bool,
    /// One such has no `LIMIT`.
    locks_all: bool,
    writes: bool,
}

#[derive(Default)]
struct Survey {
    /// That of each WITH query so far. One reads only those before it.
    ctes: Vec<Reach>,
    has_lock: bool,
    is_order_open: bool,
}

/// The plans must be as they were bound.
pub fn are_passed_over(program: &mut Program) -> bool {
    if !program.changes_rows {
        return false;
    }
    let mut survey = Survey::default();
    for cte in &mut program.ctes {
        let reach = survey.of_query(&mut cte.plan, &mut cte.outputs);
        survey.ctes.push(reach);
    }
    survey.of_query(&mut program.plan, &mut program.outputs);
    survey.has_lock && !survey.is_order_open
}

impl Reach {
    fn and(self, other: Reach) -> Reach {
        Reach {
            locks: self.locks || other.locks,
            locks_all: self.locks_all || other.locks_all,
            writes: self.writes || other.writes,
        }
    }
}

impl Survey {
    fn of_query(&mut self, plan: &mut Plan, outputs: &mut [Expr]) -> Reach {
        let rows = self.of_plan(plan);
        outputs.iter_mut().fold(rows, |reach, output| self.with_subqueries(reach, output, false))
    }

    fn of_plan(&mut self, plan: &mut Plan) -> Reach {
        governor::work(1);
        let inputs = Vec::from_iter(plan.inputs.iter_mut().map(|input| self.of_plan(input)));
        if let (Node::Join(_), [left, right]) = (&plan.node, &mut plan.inputs[..])
            && is_race(inputs[0], inputs[1])
        {
            // A lateral subquery has to come second.
            self.is_order_open |= right.free(&[]).is_disjoint(&left.written());
        }
        let is_condition = matches!(plan.node, Node::Filter(_) | Node::Join(_));
        let rows = inputs.into_iter().fold(Reach::default(), Reach::and);
        let expressions = plan.node.parts().expressions.into_iter();
        let reach = expressions.fold(rows, |reach, expr| self.with_subqueries(reach, expr, is_condition));
        match &plan.node {
            Node::Write(_) => Reach { writes: true, ..Reach::default() },
            Node::Lock(lock) => {
                self.has_lock = true;
                Reach { locks: true, locks_all: reach.locks_all || lock.limit.is_none(), ..reach }
            }
            &Node::CteScan { cte, .. } => self.ctes.get(cte).copied().unwrap_or_default(),
            _ => reach,
        }
    }

    /// Adds to `reach` that of the subqueries in `expr`. If that `is_condition`, an `IN` or an `EXISTS` may become a join.
    fn with_subqueries(&mut self, mut reach: Reach, expr: &mut Expr, is_condition: bool) -> Reach {
        expr.rewrite(&mut |part| {
            let Op::Subquery(subquery) = &mut part.op else { return };
            let own = self.of_query(&mut subquery.plan, std::slice::from_mut(&mut subquery.output));
            let may_be_joined = matches!(subquery.kind, SubqueryKind::Set | SubqueryKind::Exists);
            self.is_order_open |= is_condition && may_be_joined && is_race(reach, own);
            reach = reach.and(own);
        });
        reach
    }
}

fn is_race(first: Reach, second: Reach) -> bool {
    first.locks && second.writes || first.writes && second.locks_all
}
