//! Turns the scan of a partitioned table into a scan of each leaf, and finds the conditions that rule leaves out.
//!
//! Leaves are ruled out as the plan runs, so one plan serves any parameters, and a join prunes for each outer row.

use super::{Optimized, Wish, access, each_operator, estimate, join, optimize};
use crate::plan::expression::{Comparison, Expr, Op};
use crate::plan::{KeyTest, Leaf, Node, Partitions, Plan, Program, Slots, SortKey};

pub fn expand_partitions(program: &mut Program) {
    each_operator(program, &mut |plan| {
        let Node::Scan(scan) = &mut plan.node else { return };
        let Some(family) = scan.layout.family.clone() else { return };
        let (layout, first, policy) = (scan.layout.clone(), scan.first, std::mem::take(&mut scan.policy));
        let inputs = family.leaves.iter().map(|leaf| Plan::scan(leaf.layout.clone(), first)).collect();
        let partitions = Partitions { layout, family, first, policy, tests: Vec::new(), order: Vec::new() };
        *plan = Plan::new(Node::Partitions(Box::new(partitions)), inputs);
    });
}

pub(super) fn optimize_partitions(
    mut node: Box<Partitions>,
    inputs: Vec<Plan>,
    mut conjuncts: Vec<Expr>,
    wish: &Wish,
) -> Optimized {
    let (mut policy, mut above) = (std::mem::take(&mut node.policy), Vec::new());
    let (slots, hides_rows) = (node.layout.slots(node.first), !policy.is_empty());
    node.tests = policy.iter().chain(&conjuncts).filter_map(|it| key_test(&node, it)).collect();
    // A subquery's plan cannot be made to read a leaf's columns in other places.
    let is_pinned = |it: &Expr| {
        it.any(&mut |part| matches!(part.op, Op::Subquery(_)) && part.reads(|slot| slots.contains(&slot)))
    };
    if node.family.leaves.iter().any(|leaf| !leaf.is_in_place)
        && policy.iter().chain(&conjuncts).any(is_pinned)
    {
        above = [std::mem::take(&mut policy), conjuncts].concat();
        conjuncts = above.extract_if(.., |it| it.is_leakproof()).collect();
    }
    let (mut rows, mut ordered, mut scans) = (0.0, !wish.order.is_empty(), Vec::new());
    for (mut input, leaf) in inputs.into_iter().zip(&node.family.leaves) {
        if let Node::Scan(scan) = &mut input.node {
            (scan.policy, scan.hides_rows) = (moved_to(leaf, &node, &policy), hides_rows);
            // A leaf has to stay a bare scan.
            scan.may_join_sets = false;
        }
        let scan = optimize(input, moved_to(leaf, &node, &conjuncts), &wish_of(leaf, &node, wish));
        rows = if node.tests.is_empty() { rows + scan.rows } else { scan.rows.max(rows) };
        ordered &= scan.ordered;
        scans.push(scan.plan);
    }
    ordered &= wish.order.iter().all(|key| key.collation.is_none());
    if ordered {
        node.order.clone_from(&wish.order);
    }
    Optimized { plan: Plan::new(Node::Partitions(node), scans), ordered, rows: f64::max(rows, 1.0) }
        .filter(above)
}

/// The partitioned table in `plan` as the right side of a lookup join, if that costs less for so many `left_rows` than to
/// read what its `local` conditions leave.
pub(super) fn looked_up(
    plan: &Plan,
    condition: &[Expr],
    local: &[Expr],
    left_slots: &Slots,
    left_rows: f64,
) -> Option<Optimized> {
    let Node::Partitions(node) = &plan.node else { return None };
    let (mut each, mut whole) = (0.0, 0.0);
    for (input, leaf) in plan.inputs.iter().zip(&node.family.leaves) {
        let Node::Scan(scan) = &input.node else { return None };
        let (condition, local) = (moved_to(leaf, node, condition), moved_to(leaf, node, local));
        if let Some(statistics) = &scan.statistics {
            each += join::lookup_cost(scan, &condition, left_slots)?;
            whole += estimate::table_cost(scan, statistics, &local);
        } else {
            each += access::cheapest(join::keyed_accesses(scan, &condition, left_slots).into_iter())?.rows;
            whole += access::choose(scan, &local, &Wish::default()).rows;
        }
    }
    let is_pruned = condition
        .iter()
        .any(|it| key_test(node, it).is_some_and(|it| it.comparison == Some(Comparison::Equal)));
    let leaves = if is_pruned { plan.inputs.len() as f64 } else { 1.0 };
    let pays = !plan.inputs.is_empty() && left_rows * each / leaves <= whole;
    let right = pays.then(|| optimize(plan.clone(), condition.to_vec(), &Wish::default()))?;
    matches!(right.plan.node, Node::Partitions(_)).then_some(right)
}

/// Conditions on the whole table, as conditions on a leaf, which may have its columns in other places.
pub(super) fn moved_to(leaf: &Leaf, node: &Partitions, conjuncts: &[Expr]) -> Vec<Expr> {
    conjuncts.iter().map(|it| it.moved(|slot| own_slot(node, leaf, slot))).collect()
}

pub(super) fn wish_of(leaf: &Leaf, node: &Partitions, wish: &Wish) -> Wish {
    let order = wish.order.iter().map(|key| SortKey { slot: own_slot(node, leaf, key.slot), ..*key });
    Wish { order: order.collect(), limit: wish.limit.clone() }
}

fn own_slot(node: &Partitions, leaf: &Leaf, slot: usize) -> usize {
    slot.checked_sub(node.first).and_then(|place| leaf.own_place(place)).map_or(slot, |own| node.first + own)
}

fn key_test(node: &Partitions, conjunct: &Expr) -> Option<KeyTest> {
    let is_known = |value: &Expr| {
        !value.is_volatile() && !value.reads(|slot| node.layout.slots(node.first).contains(&slot))
    };
    node.family.root.forks().into_iter().flat_map(|fork| &fork.keys).find_map(|key| {
        let shifted = key.shifted(node.first);
        let (comparison, value, is_list) = match (&conjunct.op, &conjunct.arguments[..]) {
            (Op::IsNull, [own]) if own.is_same(&shifted) => (None, Expr::null(key.ty), false),
            (Op::Quantified { test, all: false, .. }, [own, list])
                if let Op::Compare(comparison) = **test
                    && own.is_same(&shifted)
                    && key.ty.element().is_none() =>
            {
                (Some(comparison), list.clone(), true)
            }
            _ => conjunct
                .as_comparison(|side| side.is_same(&shifted))
                .map(|it| (Some(it.1), it.2.clone(), false))?,
        };
        is_known(&value).then(|| KeyTest { key: key.clone(), comparison, value, is_list })
    })
}
