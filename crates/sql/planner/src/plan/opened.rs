//! The tables that PostgreSQL too would open for a query. Its plans leave out more than ours, so one in doubt is left out.

use std::collections::BTreeSet;

use catalog::{IndexKind, Oid};
use types::{Kind, Value};

use super::expression::{Comparison, Expr, Op, Slot};
use super::{JoinKind, JoinMethod, KeyValues, Node, Plan, Program, Scan};

impl Program {
    pub fn opened_tables(&self) -> BTreeSet<Oid> {
        let (mut tables, mut seen_ctes) = (BTreeSet::new(), BTreeSet::new());
        let mut queries = vec![(self.plan.clone(), self.outputs.clone())];
        let mut top_conditions = PlainConditions::of(&self.plan);
        while let Some((plan, outputs)) = queries.pop() {
            let conditions = top_conditions.take();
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
                    Node::Join(join)
                        if join.kind == JoinKind::Left && !needs_right_table(&plan, conditions.as_ref()) =>
                    {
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

/// PostgreSQL leaves it out if it proves that no row matches, or if its columns are unused and it adds no rows.
fn needs_right_table(join: &Plan, conditions: Option<&PlainConditions>) -> bool {
    let Node::Scan(scan) = &join.inputs[1].node else { return false };
    scan.slots().any(|slot| join.live.contains(&slot))
        || conditions.is_some_and(|it| !it.may_fix_unique_key(scan))
}

/// The conditions of a query from which no planner can tell that they are never met. Each compares a column with another
/// or with a constant that is not NULL, and at most one is an equality with a constant.
#[derive(Default)]
struct PlainConditions {
    /// What its tables and set-returning functions give. Any other value might be a constant in disguise.
    columns: BTreeSet<Slot>,
    compared: BTreeSet<Slot>,
    equated: BTreeSet<Slot>,
    equalities_with_constants: usize,
}

impl PlainConditions {
    fn of(plan: &Plan) -> Option<PlainConditions> {
        let mut all = PlainConditions::default();
        all.add_plan(plan)?;
        (all.equalities_with_constants <= 1 && all.compared.is_subset(&all.columns)).then_some(all)
    }

    fn add_plan(&mut self, plan: &Plan) -> Option<()> {
        governor::work(1);
        match &plan.node {
            Node::Scan(scan) => self.add_scan(scan)?,
            Node::Filter(conjuncts) => self.add_conjuncts(conjuncts)?,
            Node::Join(join) => {
                self.add_conjuncts(&join.condition)?;
                if let JoinMethod::Hash { left, right, .. } = &join.method {
                    for (left, right) in left.iter().zip(right) {
                        self.add(left.as_slot()?, Comparison::Equal, right)?;
                    }
                }
            }
            Node::Functions { calls, .. } => {
                let sets =
                    calls.iter().filter(|it| matches!(&it.call.op, Op::Call(it) if it.kind == Kind::Set));
                self.columns.extend(sets.flat_map(|set| &set.slots));
            }
            Node::Project(_)
            | Node::Limit(_)
            | Node::Sort { .. }
            | Node::Distinct(_)
            | Node::Aggregate { .. } => {}
            _ => return None,
        }
        plan.inputs.iter().try_for_each(|input| self.add_plan(input))
    }

    fn add_scan(&mut self, scan: &Scan) -> Option<()> {
        let (layout, ranges) = (&scan.layout, &scan.access.ranges);
        let index = &layout.indexes[scan.access.index];
        // Every partition may be pruned. An index's predicate and a choice of ranges stand for conditions that are gone.
        let is_partitioned = layout.router.is_some() || !layout.table.ancestors.is_empty();
        if is_partitioned || !index.predicate.is_empty() || index.is_inverted() || ranges.len() > 1 {
            return None;
        }
        self.columns.extend(scan.slots());
        if let Some(range) = ranges.first() {
            let key = |place: usize| Some(scan.first + index.keys.get(place)?.as_slot()?);
            for (place, values) in range.prefix.iter().enumerate() {
                let KeyValues::One(value) = values else { return None };
                self.add(key(place)?, Comparison::Equal, value)?;
            }
            for (comparison, value) in &range.limits {
                self.add(key(range.prefix.len())?, *comparison, value)?;
            }
            if range.pattern.is_some() || range.overlapped.is_some() {
                return None;
            }
        }
        self.add_conjuncts(&scan.filter)
    }

    fn add_conjuncts(&mut self, conjuncts: &[Expr]) -> Option<()> {
        conjuncts.iter().try_for_each(|conjunct| {
            let (column, comparison, other) = conjunct.as_comparison(|side| side.as_slot().is_some())?;
            self.add(column.as_slot()?, comparison, other)
        })
    }

    fn add(&mut self, column: Slot, comparison: Comparison, other: &Expr) -> Option<()> {
        governor::work(1);
        let columns = match &other.op {
            &Op::Slot(other) => [column, other],
            Op::Constant(value) if !value.is_null() => {
                self.equalities_with_constants += usize::from(comparison == Comparison::Equal);
                [column; 2]
            }
            _ => return None,
        };
        self.compared.extend(columns);
        if comparison == Comparison::Equal {
            self.equated.extend(columns);
        }
        Some(())
    }

    fn may_fix_unique_key(&self, scan: &Scan) -> bool {
        let is_free = |column: usize| !self.equated.contains(&(scan.first + column));
        (scan.layout.indexes.iter().zip(&scan.layout.table.indexes))
            .filter(|(_, index)| index.is_unique() && index.kind != IndexKind::RowId)
            .any(|(index, _)| !index.keys.iter().any(|key| key.reads(is_free)))
    }
}
