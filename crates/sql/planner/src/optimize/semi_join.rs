//! Lets an EXISTS that few rows satisfy lead to the outer rows, where it would otherwise be tried on each of them.
//! Conversely, an IN with many inner rows is tried on each of a few outer rows.

use super::{Optimized, Wish, access, estimate, join};
use crate::plan::expression::{Comparison, Expr, Op, Subquery, SubqueryKind};
use crate::plan::{JoinKind, Node, Plan, Scan};

/// The most inner rows, by the statistics, whose keys are looked up in the outer table.
const MOST_KEYS: f64 = 2000.0;
/// Up to this many by the rules, some index narrows them, and it is worth asking the statistics.
const NARROWED_ROWS: f64 = 500.0;

/// About how many rows a LIMIT lets through.
const PAGE_ROWS: f64 = 100.0;
/// To look up one outer row costs about as much as to gather this many inner ones.
const ROWS_PER_LOOKUP: f64 = 8.0;

/// `outer key IN (SELECT inner key …)`, which every row of the semi-join satisfies, if that may serve an index of `left`.
/// `conjuncts` are the other conditions on `left`, and `id` is free for the subquery.
pub(super) fn sought_keys(left: &mut Plan, conjuncts: &[Expr], right: &Plan, id: usize) -> Option<Expr> {
    let Node::Filter(conditions) = &right.node else { return None };
    let mut inner = right.inputs[0].clone();
    let slots = inner.written();
    let is_inner = |expr: &Expr| !expr.reads(|slot| !slots.contains(&slot));
    let local = Vec::from_iter(conditions.iter().filter(|it| is_inner(it)).cloned());
    if local.is_empty()
        || !inner.free(&[]).is_empty()
        || inner.is_volatile()
        || conditions.iter().any(Expr::is_volatile)
    {
        return None;
    }
    let (inner_key, outer_key) = conditions.iter().find_map(|condition| {
        let (inner_key, comparison, outer_key) = condition.as_comparison(is_inner)?;
        let scan = estimate::scan_of(left, outer_key.as_slot()?)?;
        let column = outer_key.as_slot()? - scan.first;
        let is_indexed = scan.layout.indexes.iter().any(|index| index.keys[0].as_slot() == Some(column));
        let is_settled = access::is_settled(scan, &access::choose(scan, conjuncts, &Wish::default()).access);
        (comparison == Comparison::Equal && is_indexed && !is_settled).then_some((inner_key, outer_key))
    })?;
    let ty = inner_key.ty.array().filter(|_| inner_key.ty.element().is_none())?;
    let keys = join::rows_on_trial(&inner, &local);
    if keys > 1.0 && !estimate::has_statistics(&inner) {
        estimate::scan_of(left, outer_key.as_slot()?)?.wants_statistics |= keys <= NARROWED_ROWS;
        return None;
    }
    if keys > 1.0 && keys >= join::rows_on_trial(left, conjuncts).min(MOST_KEYS) {
        return None;
    }
    let (plan, output) = (inner.filter(local), inner_key.clone());
    let set = Subquery {
        id,
        kind: SubqueryKind::Set,
        plan,
        output,
        volatile: false,
        keeps_answer: false,
        keeps_all_answers: false,
        is_in_policy: false,
    };
    let is_any = Op::Quantified { test: Box::new(Op::Compare(Comparison::Equal)), all: false, sorted: true };
    Some(Expr::test(is_any, vec![outer_key.clone(), Expr::new(Op::Subquery(Box::new(set)), Vec::new(), ty)]))
}

/// Optimizes a scan. One `IN (SELECT …)` among its conditions becomes a semi-join, if that reads far fewer rows.
/// Where it has to stay a bare scan, and names its row by a key, the `IN` becomes an `EXISTS`.
pub(super) fn scan_with_sets(mut scan: Box<Scan>, mut conjuncts: Vec<Expr>, wish: &Wish) -> Optimized {
    // What a join looks up has to stay a bare scan.
    let is_own = |it: &Expr| !it.reads(|slot| !scan.slots().contains(&slot)) && !it.is_volatile();
    if conjuncts.iter().any(Expr::waits) && conjuncts.iter().all(is_own) {
        for place in 0..conjuncts.len() {
            let Some(set) = Set::of(&conjuncts[place]) else { continue };
            let conjunct = conjuncts.remove(place);
            if !scan.may_join_sets {
                let is_few = || {
                    let chosen = access::choose(&scan, &conjuncts, wish);
                    chosen.rows <= 1.0 && access::is_settled(&scan, &chosen.access)
                };
                let exists = (!set.is_settled() && is_few()).then(|| set.into_exists(&conjunct)).flatten();
                conjuncts.insert(place, exists.unwrap_or(conjunct));
                continue;
            } else if set.is_better_looked_up(&mut scan, &conjuncts, wish) {
                let left = scan_with_sets(scan, conjuncts, wish);
                return join::attach(JoinKind::Semi, left, set.table.filter(set.local), vec![set.link], wish);
            }
            conjuncts.insert(place, conjunct);
        }
    }
    access::scan(*scan, conjuncts, wish)
}

/// The subquery of an IN, which reads one table by a column that leads an index.
struct Set {
    table: Plan,
    local: Vec<Expr>,
    /// That its column equals the outer value.
    link: Expr,
}

impl Set {
    fn of(conjunct: &Expr) -> Option<Set> {
        let value = conjunct.sought_in_subquery().filter(|value| value.reads(|_| true) && !value.waits())?;
        let (Op::Quantified { test, .. }, Op::Subquery(set)) = (&conjunct.op, &conjunct.arguments[1].op)
        else {
            return None;
        };
        let (mut table, mut local) = (&set.plan, Vec::new());
        while let Node::Filter(conjuncts) = &table.node {
            local.extend_from_slice(conjuncts);
            table = &table.inputs[0];
        }
        let Node::Scan(scan) = &table.node else { return None };
        let column = set.output.as_slot()?.checked_sub(scan.first)?;
        let is_indexed = scan.layout.indexes.iter().any(|index| index.keys[0].as_slot() == Some(column));
        (is_indexed && !set.volatile && matches!(**test, Op::Compare(_))).then(|| Set {
            table: table.clone(),
            local,
            link: Expr::test(Op::Compare(Comparison::Equal), vec![set.output.clone(), value.clone()]),
        })
    }

    /// Whether its own conditions name its rows.
    fn is_settled(&self) -> bool {
        let Node::Scan(inner) = &self.table.node else { return true };
        access::is_settled(inner, &access::choose(inner, &self.local, &Wish::default()).access)
    }

    /// What is true wherever its `conjunct` is. The copies of a subquery share their answers, which are told apart only by
    /// the values of their slots. So `None` if the value that is sought is computed.
    fn into_exists(mut self, conjunct: &Expr) -> Option<Expr> {
        let [value, Expr { op: Op::Subquery(set), .. }] = &conjunct.arguments[..] else { return None };
        value.as_slot()?;
        self.local.push(self.link);
        let (plan, output) = (self.table.filter(self.local), Expr::constant(true, types::Type::BOOL));
        let exists = Subquery { kind: SubqueryKind::Exists, plan, output, ..(**set).clone() };
        Some(Expr::test(Op::Subquery(Box::new(exists)), vec![value.clone()]))
    }

    /// For an `outer` scan with these other `conjuncts`. Asks for statistics if they could show that it is.
    fn is_better_looked_up(&self, outer: &mut Scan, conjuncts: &[Expr], wish: &Wish) -> bool {
        let Node::Scan(inner) = &self.table.node else { return false };
        let chosen = access::choose(outer, conjuncts, wish);
        if self.is_settled() {
            return false;
        } else if chosen.rows <= 1.0 && access::is_settled(outer, &chosen.access) {
            return true;
        }
        let stops_early = wish.limit.is_some() && (wish.order.is_empty() || chosen.access.ordered);
        let (Some(of_outer), Some(of_inner)) = (&outer.statistics, &inner.statistics) else {
            outer.wants_statistics |= stops_early || !chosen.access.ranges.is_empty();
            return false;
        };
        let (keys, rows) =
            (estimate::rows(inner, of_inner, &self.local), estimate::rows(outer, of_outer, conjuncts));
        let reached = if stops_early { rows.min(PAGE_ROWS * (of_outer.rows / keys).max(1.0)) } else { rows };
        keys > NARROWED_ROWS.max(ROWS_PER_LOOKUP * reached)
    }
}
