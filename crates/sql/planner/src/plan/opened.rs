//! The tables that PostgreSQL too would open for a query. Its plans leave out more than ours, so one in doubt is left out.

use std::collections::BTreeSet;

use catalog::Oid;
use types::Value;

use super::expression::{Expr, Op};
use super::{JoinKind, Node, Plan, Program};

impl Program {
    pub fn opened_tables(&self) -> BTreeSet<Oid> {
        let (mut tables, mut seen_ctes) = (BTreeSet::new(), BTreeSet::new());
        let mut queries = vec![(self.plan.clone(), self.outputs.clone())];
        while let Some((plan, outputs)) = queries.pop() {
            if may_be_known_empty(&plan) {
                continue;
            }
            outputs.iter().for_each(|output| add_subqueries(output, &mut queries));
            let mut plans = vec![plan];
            while let Some(mut plan) = plans.pop() {
                plan.node.parts().expressions.iter().for_each(|expr| add_subqueries(expr, &mut queries));
                match &plan.node {
                    Node::Scan(scan) => _ = tables.insert(scan.layout.table.oid),
                    &Node::CteScan { cte, .. } if seen_ctes.insert(cte) => {
                        queries.push((self.ctes[cte].plan.clone(), self.ctes[cte].outputs.clone()))
                    }
                    Node::Join(join) if join.kind == JoinKind::Left && !shows_right_table(&plan) => {
                        plan.inputs.truncate(1)
                    }
                    _ => {}
                }
                plans.append(&mut plan.inputs);
            }
        }
        tables
    }
}

fn add_subqueries(expr: &Expr, queries: &mut Vec<(Plan, Vec<Expr>)>) {
    expr.any(&mut |part| {
        if let Op::Subquery(subquery) = &part.op {
            queries.push((subquery.plan.clone(), vec![subquery.output.clone()]));
        }
        false
    });
}

/// Whether it has a condition that depends on no row, and may be false.
fn may_be_known_empty(plan: &Plan) -> bool {
    governor::work(1);
    let conjuncts: &[Expr] = match &plan.node {
        Node::Scan(scan) => &scan.filter,
        Node::Filter(conjuncts) => conjuncts,
        Node::Join(join) => &join.condition,
        _ => &[],
    };
    let is_fixed = |it: &&Expr| !it.reads(|_| true) && !it.has_subquery();
    conjuncts.iter().filter(is_fixed).any(|it| it.as_constant() != Some(&Value::from(true)))
        || plan.inputs.iter().any(may_be_known_empty)
}

fn shows_right_table(join: &Plan) -> bool {
    matches!(&join.inputs[1].node, Node::Scan(scan) if scan.slots().any(|slot| join.live.contains(&slot)))
}
