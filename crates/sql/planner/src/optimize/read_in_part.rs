//! Finds the WITH queries that need make only the rows which are asked for. That matters if they have effects, or no end.
//!
//! Invariant: such a query has one reader, which is opened at most once for each time that its rows are made anew. So none of its rows is made twice.

use super::{each_operator, each_subquery};
use crate::plan::expression::{Expr, Op, SubqueryKind};
use crate::plan::{Action, Cte, JoinMethod, Node, Plan, Program};

pub(super) fn mark(program: &mut Program) {
    if program.ctes.iter().all(|cte| cte.references != 1 || cte.writes) {
        return;
    }
    let mut search = Search { scans: vec![0; program.ctes.len()], ctes: Vec::new(), renewed: Vec::new() };
    each_operator(program, &mut |plan| {
        if let Node::CteScan { cte, .. } = plan.node {
            search.scans[cte] += 1;
        }
    });
    search.ctes = std::mem::take(&mut program.ctes);
    search.query(&mut program.plan, &mut program.outputs, Demand::All);
    for cte in 0..search.ctes.len() {
        if search.ctes[cte].writes {
            search.body(cte, Demand::All);
        }
    }
    program.ctes = search.ctes;
}

/// What becomes of an operator's rows.
#[derive(Clone, Copy, PartialEq)]
enum Demand {
    First,
    All,
    /// It may be opened several times.
    Repeated,
}

struct Search {
    ctes: Vec<Cte>,
    /// How many operators read each.
    scans: Vec<usize>,
    /// Within an operator that is opened repeatedly: those whose rows are made anew each time. No others count there.
    renewed: Vec<usize>,
}

impl Search {
    fn query(&mut self, plan: &mut Plan, outputs: &mut [Expr], demand: Demand) {
        outputs.iter_mut().for_each(|output| self.subqueries(output));
        self.operator(plan, demand);
    }

    /// One that reads no outer value is run once.
    fn subqueries(&mut self, expr: &mut Expr) {
        expr.rewrite(&mut |part| {
            if let Op::Subquery(subquery) = &mut part.op {
                let demand = match subquery.kind {
                    _ if !part.arguments.is_empty() => Demand::Repeated,
                    SubqueryKind::Exists => Demand::First,
                    _ => Demand::All,
                };
                self.query(&mut subquery.plan, std::slice::from_mut(&mut subquery.output), demand);
            }
        });
    }

    fn body(&mut self, cte: usize, mut demand: Demand) {
        let mut body = std::mem::take(&mut self.ctes[cte]);
        // The executor decides how many rows to lock.
        if locks(&mut body.plan, &mut body.outputs) {
            demand = Demand::Repeated;
        }
        body.is_read_in_part = demand == Demand::First;
        self.query(&mut body.plan, &mut body.outputs, demand);
        self.ctes[cte] = body;
    }

    fn operator(&mut self, plan: &mut Plan, mut demand: Demand) {
        let outer = self.renewed.clone();
        if let Node::With { cte, reads, .. } = &plan.node
            && !reads.is_empty()
        {
            if demand == Demand::Repeated {
                (self.renewed, demand) = (vec![*cte], Demand::All);
            } else if !outer.is_empty() {
                self.renewed.push(*cte);
            }
        }
        plan.node.parts().expressions.into_iter().for_each(|expr| self.subqueries(expr));
        if let Node::CteScan { cte, .. } = plan.node
            && demand != Demand::Repeated
            && self.scans[cte] == 1
            && (self.renewed.is_empty() || self.renewed.contains(&cte))
            && !self.ctes[cte].writes
        {
            self.body(cte, demand);
        }
        for (place, input) in plan.inputs.iter_mut().enumerate() {
            let below = match &plan.node {
                _ if demand == Demand::Repeated => demand,
                Node::Limit(limit) if !limit.is_barrier() => Demand::First,
                Node::Limit(_) | Node::Project(_) | Node::Filter(_) | Node::With { .. } => demand,
                Node::Append(_) | Node::Distinct(_) | Node::Window(_) => demand,
                Node::Join(_) | Node::Recursive { .. } if place == 0 => demand,
                Node::Join(join) if matches!(join.method, JoinMethod::Hash { .. }) => Demand::All,
                Node::Aggregate { .. } | Node::Sort { .. } | Node::Compare { .. } => Demand::All,
                Node::Write(write) if matches!(write.action, Action::Insert { .. }) => Demand::All,
                _ => Demand::Repeated,
            };
            self.operator(input, below);
        }
        self.renewed = outer;
    }
}

fn locks(plan: &mut Plan, outputs: &mut [Expr]) -> bool {
    let mut found = false;
    plan.walk(&mut |plan| found |= matches!(plan.node, Node::Lock(_)));
    each_subquery(plan, outputs, &mut |plan, output| found |= locks(plan, output));
    found
}
