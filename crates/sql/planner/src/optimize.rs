//! The optimizer: pushes conditions towards the tables, then picks indexes and the order of joins.
//!
//! A statement is first planned by rules. They go by which keys it pins down and prefer what stays cheap when
//! tables are large, so their plan holds for any parameters and never changes. Where several indexes might be
//! best, the plan keeps them all as [`rivals`]. Only if it joins a table that it reads whole, or the order of its joins
//! is a guess, is the statement planned again, by cost, from samples of its tables.

mod access;
mod disjunction;
mod equality;
mod estimate;
mod grouping;
mod implied;
mod join;
mod lists;
mod liveness;
mod order;
mod outer_join;
mod overlap;
mod own_changes;
mod partition;
mod partners;
mod postpone;
mod read_in_part;
mod recheck;
mod rivals;
mod row_by_row;
mod semi_join;
mod union;
mod unused_join;
mod window;

use std::rc::Rc;

use types::Value;

pub use liveness::looked_at;
pub(crate) use partition::expand_partitions;
pub(crate) use recheck::add_rechecks;

use crate::plan::expression::{Comparison, Expr, Op, Slot, SubqueryKind};
use crate::plan::recheck::Step;
use crate::plan::{
    Assumption, Cte, Join, JoinKind, JoinMethod, Layout, Limit, Node, Path, Plan, Program, Scan, Slots,
    SortKey, Statistics,
};

/// What the operators above would like of a plan's rows.
#[derive(Clone, Default)]
struct Wish {
    order: Vec<SortKey>,
    limit: Option<Limit>,
}

struct Optimized {
    plan: Plan,
    /// The rows come in the order wished for.
    ordered: bool,
    /// A guess at how many there are.
    rows: f64,
}

/// The size that the rules take every table to have.
const TABLE_ROWS: f64 = 100_000.0;
/// One row means that there cannot be more, and then a join may simply loop. So no estimate is lower than this.
const UNCERTAIN_ROWS: f64 = 2.0;
/// A condition with more parts than this is not moved through computed columns.
const LARGEST_CONDITION: usize = 10_000;

/// Optimizes by rules alone.
pub fn program(program: &mut Program) {
    liveness::prune(program);
    reshape(program);
    liveness::annotate(program);
}

/// Keeps the program off the indexes that do not suit the `settings` under which it will run, if those are known.
pub fn rule_out_indexes(program: &mut Program, settings: Option<&crate::plan::PinnedSettings>) {
    each_operator(program, &mut |plan| {
        if let Node::Scan(scan) = &mut plan.node {
            let indexes = &scan.layout.indexes;
            scan.unsuited = (0..indexes.len()).filter(|&index| !indexes[index].suits(settings)).collect();
        }
    });
}

/// Optimizes by cost if the plan calls for it, and if there are `statistics` for all of its tables.
pub fn program_with(program: &mut Program, statistics: &dyn Fn(&Layout) -> Option<Rc<Statistics>>) {
    program.nesting.locks_pass_over_changes = own_changes::are_passed_over(program);
    liveness::prune(program);
    while unused_join::drop_all(program) {
        liveness::prune(program);
    }
    let (mut may_join, only_reads) = (false, !program.writes);
    each_operator(program, &mut |plan| {
        if let Node::Scan(scan) = &mut plan.node {
            scan.may_join_sets = only_reads;
        }
        may_join |= match &plan.node {
            Node::Filter(conjuncts) => conjuncts.iter().any(Expr::waits),
            Node::Aggregate { keys, .. } => !keys.is_empty(),
            node => matches!(node, Node::Join(_)),
        }
    });
    let bound = may_join.then(|| (program.plan.clone(), program.outputs.clone(), program.ctes.clone()));
    reshape(program);
    let is_vital = may_join && joins_a_whole_table(program);
    if let Some(bound) = bound.filter(|_| is_vital || wants_statistics(program)) {
        let mut assumptions = Vec::<Assumption>::new();
        each_operator(program, &mut |plan| {
            let Node::Scan(scan) = &plan.node else { return };
            if assumptions.iter().all(|known| known.layout.table.oid != scan.layout.table.oid) {
                assumptions.push(Assumption {
                    layout: scan.layout.clone(),
                    statistics: statistics(&scan.layout),
                    is_vital,
                });
            }
        });
        if assumptions.iter().all(|assumption| assumption.statistics.is_some()) {
            (program.plan, program.outputs, program.ctes) = bound;
            each_operator(program, &mut |plan| {
                if let Node::Scan(scan) = &mut plan.node {
                    scan.statistics = statistics(&scan.layout);
                }
            });
            reshape(program);
        }
        // A condition can be tried on a sample only with its literals.
        // For a short statement, that is not worth a plan for each of them.
        program.needs_literals |= is_vital;
        program.assumptions = assumptions;
    }
    row_by_row::arrange(program);
    read_in_part::mark(program);
    lists::compute_once(program);
    liveness::annotate(program);
}

fn reshape(program: &mut Program) {
    let bound = program.ctes.clone();
    query(&mut program.plan, &mut program.outputs, &bound);
    for cte in &mut program.ctes {
        if is_inlined(cte) {
            (cte.plan, cte.outputs) = Default::default();
        }
        query(&mut cte.plan, &mut cte.outputs, &bound);
    }
}

fn wants_statistics(program: &mut Program) -> bool {
    let mut found = false;
    each_operator(program, &mut |plan| {
        found |= matches!(&plan.node, Node::Scan(scan) if scan.wants_statistics)
    });
    found
}

fn joins_a_whole_table(program: &mut Program) -> bool {
    fn reads_a_whole_table(plan: &Plan) -> bool {
        let is_whole = |scan: &Scan| {
            let mut paths = scan.rivals.iter().flat_map(|rivals| &rivals.paths);
            let is_keyed = |path: &Path| {
                path.parts.len() > 1
                    && scan.filter.iter().any(|it| it.reads(|slot| !scan.slots().contains(&slot)))
            };
            scan.access.ranges.is_empty() && scan.limit.is_none() && !paths.any(is_keyed)
        };
        matches!(&plan.node, Node::Scan(scan) if is_whole(scan))
            || plan.inputs.iter().any(reads_a_whole_table)
    }
    let mut found = false;
    each_operator(program, &mut |plan| {
        found = found || matches!(plan.node, Node::Join(_)) && reads_a_whole_table(plan)
    });
    found
}

/// Visits every operator of a statement, those of its CTEs and subqueries included.
pub(crate) fn each_operator(program: &mut Program, visit: &mut dyn FnMut(&mut Plan)) {
    each_operator_of(&mut program.plan, &mut program.outputs, visit);
    program.ctes.iter_mut().for_each(|cte| each_operator_of(&mut cte.plan, &mut cte.outputs, visit));
}

/// The same for one query and its subqueries.
pub(crate) fn each_operator_of(plan: &mut Plan, outputs: &mut [Expr], visit: &mut dyn FnMut(&mut Plan)) {
    plan.walk(&mut |plan| visit(plan));
    each_subquery(plan, outputs, &mut |plan, output| each_operator_of(plan, output, visit));
}

fn is_inlined(cte: &Cte) -> bool {
    cte.may_inline && cte.references <= 1
}

fn query(plan: &mut Plan, outputs: &mut [Expr], ctes: &[Cte]) {
    unnest(plan, ctes);
    *plan = optimize(std::mem::take(plan), Vec::new(), &Wish::default()).plan;
    each_subquery(plan, outputs, &mut |plan, output| query(plan, output, ctes));
}

/// Visits the subqueries of a plan and its outputs, but not those within them.
fn each_subquery(plan: &mut Plan, outputs: &mut [Expr], visit: &mut dyn FnMut(&mut Plan, &mut [Expr])) {
    let mut within = |expr: &mut Expr| {
        if let Op::Subquery(subquery) = &mut expr.op {
            visit(&mut subquery.plan, std::slice::from_mut(&mut subquery.output));
        }
    };
    outputs.iter_mut().for_each(|output| output.rewrite(&mut within));
    plan.walk(&mut |plan| {
        plan.node.parts().expressions.into_iter().for_each(|expr| expr.rewrite(&mut within))
    });
}

/// Puts a CTE that is read once where it is read, makes a correlated EXISTS into a join, and factors each OR.
fn unnest(plan: &mut Plan, ctes: &[Cte]) {
    match &mut plan.node {
        Node::CteScan { cte, slots, .. } if is_inlined(&ctes[*cte]) => {
            let Cte { plan: body, outputs, .. } = ctes[*cte].clone();
            *plan = body.then(Node::Project(slots.iter().copied().zip(outputs).collect()));
        }
        Node::Filter(conjuncts) => conjuncts.retain(|conjunct| {
            let Some((kind, right, id)) = as_semi_join(conjunct) else { return true };
            let join = Join { subquery: Some(id), ..Join::new(kind, Vec::new(), JoinMethod::Loop) };
            let left = before_volatile_inputs(&mut plan.inputs[0], conjunct);
            *left = Plan::new(Node::Join(join), vec![std::mem::take(left), right]);
            false
        }),
        _ => {}
    }
    if let Node::Filter(conjuncts) | Node::Join(Join { condition: conjuncts, .. }) = &mut plan.node {
        disjunction::factor(conjuncts);
    }
    plan.inputs.iter_mut().for_each(|input| unnest(input, ctes));
}

/// The part of some joins on which to test `conjunct`, so that no volatile input runs for a row that it could reject.
fn before_volatile_inputs<'p>(plan: &'p mut Plan, conjunct: &Expr) -> &'p mut Plan {
    let (mut part, mut depth, mut best) = (&mut *plan, 0, 0);
    while let Node::Join(Join { kind, .. }) = part.node
        && kind != JoinKind::Full
        && !join::reads(conjunct, &part.inputs[1].written())
    {
        depth += 1;
        if part.inputs[1].is_volatile() {
            best = depth;
        }
        part = &mut part.inputs[0];
    }
    (0..best).fold(plan, |plan, _| &mut plan.inputs[0])
}

fn as_semi_join(conjunct: &Expr) -> Option<(JoinKind, Plan, usize)> {
    let (kind, test) = if conjunct.op == Op::Not {
        (JoinKind::Anti, &conjunct.arguments[0])
    } else {
        (JoinKind::Semi, conjunct)
    };
    let Op::Subquery(subquery) = &test.op else { return None };
    if subquery.kind != SubqueryKind::Exists || subquery.volatile || test.arguments.is_empty() {
        return None;
    }
    let keeps_a_row = |limit: &Limit| {
        limit.offset.as_constant() == Some(&Value::Null) && limit.count.as_constant() > Some(&Value::Int(0))
    };
    let mut plan = &subquery.plan;
    while matches!(&plan.node, Node::Sort { .. } | Node::Distinct(_) | Node::Project(_))
        || matches!(&plan.node, Node::Limit(limit) if keeps_a_row(limit))
    {
        plan = &plan.inputs[0];
    }
    Some((kind, plan.clone(), subquery.id))
}

/// The best plan that it finds for the rows of `plan` that satisfy `conjuncts`.
fn optimize(mut plan: Plan, mut conjuncts: Vec<Expr>, wish: &Wish) -> Optimized {
    governor::work(4 + conjuncts.len());
    match plan.node {
        Node::Filter(mut own) => {
            own.append(&mut conjuncts);
            return optimize(plan.inputs.remove(0), own, wish);
        }
        Node::Partitions(node) => return partition::optimize_partitions(node, plan.inputs, conjuncts, wish),
        Node::Scan(scan) => return semi_join::scan_with_sets(scan, conjuncts, wish),
        Node::Window(ref windows) if let Some(limit) = window::first_rows(windows, &conjuncts) => {
            return window::limited(plan, limit, wish).filter(conjuncts);
        }
        Node::System { table, first, .. } if let Some(sought) = sought_in_system(&plan.node, &conjuncts) => {
            let plan = Plan::leaf(Node::System { table, first, sought: Some(sought) }).filter(conjuncts);
            return Optimized { plan, ordered: false, rows: UNCERTAIN_ROWS };
        }
        Node::Join(_) => return join::optimize_join(plan, conjuncts, wish),
        Node::Sort { keys, .. } => return sort(plan.inputs.remove(0), keys, conjuncts, wish),
        _ => {}
    }
    if let Some(first) = grouping::rows_for_extremes(&plan) {
        plan.inputs[0] = first;
        return Optimized { plan, ordered: false, rows: 1.0 }.filter(conjuncts);
    }
    let own = if conjuncts.is_empty() { Slots::new() } else { plan.written() };
    let is_at_lock = !conjuncts.is_empty() && leads_to_lock(&plan);
    let for_groups = grouping::wish_for_sorted_groups(&mut plan, wish);
    let for_merge = union::orders_of_branches(&mut plan, wish);
    let inputs = std::mem::take(&mut plan.inputs);
    let mut pushed = vec![Vec::new(); inputs.len()];
    conjuncts.retain(|conjunct| {
        let below: Option<Vec<_>> = match is_at_lock && may_go_below_lock(conjunct, &own) {
            true => push_towards_lock(&mut plan.node, conjunct).map(|it| vec![it]),
            false => (0..inputs.len()).map(|input| push_below(&plan.node, &own, input, conjunct)).collect(),
        };
        let Some(below) = below.filter(|below| !below.is_empty()) else { return true };
        pushed.iter_mut().zip(below).for_each(|(pushed, conjunct)| pushed.push(conjunct));
        false
    });
    if let Some(orders) = for_merge.filter(|_| conjuncts.iter().all(|it| !it.is_volatile()))
        && let Node::Append(branches) = plan.node
    {
        return union::merged(branches, inputs.into_iter().zip(pushed).zip(orders), wish).filter(conjuncts);
    }
    if let Node::Window(windows) = &mut plan.node {
        windows[0].may_be_read_in_part = wish.limit.is_some();
    }
    let (inner_wish, keeps_order) = for_groups.map_or_else(|| wish_below(&plan.node, wish), |it| (it, true));
    let (mut rows, mut ordered) = (0.0, keeps_order);
    for (input, conjuncts) in inputs.into_iter().zip(pushed) {
        let input = optimize(input, conjuncts, &inner_wish);
        (rows, ordered) = (rows + input.rows, ordered && input.ordered);
        plan.inputs.push(input.plan);
    }
    if let Node::Aggregate { is_sorted, .. } = &mut plan.node {
        *is_sorted = ordered;
    }
    Optimized { rows: guess_rows(&plan.node, rows), plan, ordered }.filter(conjuncts)
}

impl Optimized {
    fn filter(self, conjuncts: Vec<Expr>) -> Optimized {
        let rows = if conjuncts.is_empty() { self.rows } else { thinned(self.rows) };
        Optimized { plan: self.plan.filter(conjuncts), rows, ..self }
    }
}

fn sort(mut input: Plan, keys: Vec<SortKey>, conjuncts: Vec<Expr>, wish: &Wish) -> Optimized {
    let may_sort_runs = wish.limit.is_some() && keys.len() > 1 && has_short_runs(&mut input, keys[0].slot);
    let spare = may_sort_runs.then(|| (input.clone(), conjuncts.clone()));
    let input = optimize(input, conjuncts, &Wish { order: keys.clone(), limit: wish.limit.clone() });
    let ordered = keys.starts_with(&wish.order);
    if let Some((plan, conjuncts)) = spare.filter(|_| !input.ordered) {
        // The row after the last that is wanted shows that its run has ended.
        let limit = wish.limit.clone().map(Limit::with_one_more);
        let runs = optimize(plan, conjuncts, &Wish { order: keys[..1].to_vec(), limit });
        if runs.ordered {
            let plan = runs.plan.then(Node::Sort { keys, keep: None, is_presorted: true });
            return Optimized { plan, ordered, rows: runs.rows };
        }
    }
    let plan = if input.ordered {
        input.plan
    } else {
        input.plan.then(Node::Sort { keys, keep: None, is_presorted: false })
    };
    Optimized { plan, ordered, rows: input.rows }
}

/// If `node` reads a system table: a column by which that finds its rows, and the value that one of `conjuncts` gives it.
fn sought_in_system(node: &Node, conjuncts: &[Expr]) -> Option<(usize, Expr)> {
    let &Node::System { table, first, .. } = node else { return None };
    let own = first..first + table.columns.len();
    let is_key = |side: &Expr| {
        side.as_slot().is_some_and(|slot| own.contains(&slot) && table.is_sought_by(slot - first))
    };
    conjuncts.iter().find_map(|conjunct| {
        let (key, Comparison::Equal, value) = conjunct.as_comparison(is_key)? else { return None };
        let is_known = !value.reads(|slot| own.contains(&slot)) && !value.is_volatile() && !value.waits();
        is_known.then_some((key.as_slot()? - first, value.clone()))
    })
}

/// Whether `slot` is a time or an amount in a small plan. Few rows share one, so an index on it does most of a sort.
fn has_short_runs(plan: &mut Plan, slot: Slot) -> bool {
    use types::Type;
    let ty = estimate::scan_of(plan, slot).map(|scan| scan.layout.table.columns[slot - scan.first].ty);
    matches!(
        ty,
        Some(Type::TIMESTAMPTZ | Type::TIMESTAMP | Type::DATE | Type::NUMERIC | Type::FLOAT8 | Type::INT8)
    ) && join::size(plan) <= join::LARGEST_TRIAL
        && !plan.is_volatile()
}

/// The form that a condition on `node`'s rows takes on those of one input, if it can move there.
/// Slots that are not its `own` belong to an outer row.
fn push_below(node: &Node, own: &Slots, input: usize, conjunct: &Expr) -> Option<Expr> {
    let reads_only = |keys: &[Slot]| {
        !keys.is_empty()
            && !conjunct.reads(|slot| own.contains(&slot) && !keys.contains(&slot))
            && !equality::may_tell_equals_apart(conjunct, keys)
    };
    match node {
        _ if conjunct.is_volatile() => None,
        Node::With { .. } => Some(conjunct.clone()),
        Node::Limit(limit) if limit.is_barrier() && conjunct.is_leakproof() => Some(conjunct.clone()),
        Node::Aggregate { keys, .. } | Node::Distinct(keys) if reads_only(keys) => Some(conjunct.clone()),
        Node::Window(windows) if windows.iter().all(|it| reads_only(&it.partition) && !it.is_volatile()) => {
            Some(conjunct.clone())
        }
        Node::Project(values) => substitute(conjunct, conjunct.waits(), |slot| {
            values.iter().find(|value| value.0 == slot).map(|value| &value.1)
        }),
        Node::Append(union) => substitute(conjunct, conjunct.waits(), |slot| {
            Some(&union.branches[input][union.slots.iter().position(|&own| own == slot)?])
        }),
        _ => None,
    }
}

fn leads_to_lock(mut plan: &Plan) -> bool {
    while let Node::Project(_) | Node::With { .. } = plan.node {
        plan = &plan.inputs[0];
    }
    matches!(plan.node, Node::Lock(_))
}

/// As in PostgreSQL, a row that such a condition rejects is not locked. One of a join stays above, or it would set the
/// order of the locks. So does one with an `IN` or a correlated subquery.
fn may_go_below_lock(conjunct: &Expr, own: &Slots) -> bool {
    !conjunct.any(&mut |expr| match &expr.op {
        Op::Slot(slot) => !own.contains(slot),
        Op::Subquery(subquery) => subquery.kind == SubqueryKind::Set || !expr.arguments.is_empty(),
        _ => false,
    })
}

/// As [`push_below`], for such a condition and an operator that [leads to a lock](leads_to_lock).
fn push_towards_lock(node: &mut Node, conjunct: &Expr) -> Option<Expr> {
    match node {
        Node::Project(values) => {
            return substitute(conjunct, false, |slot| {
                values.iter().find(|value| value.0 == slot).map(|value| &value.1)
            });
        }
        Node::Lock(lock) => {
            lock.has_calm_input &= !conjunct.is_volatile();
            lock.recheck.iter_mut().for_each(|recheck| recheck.steps.push(Step::Test(conjunct.clone())));
        }
        _ => {}
    }
    Some(conjunct.clone())
}

/// It `keeps_slots` if it may have a subquery, whose plan would go on reading them.
fn substitute<'a>(
    conjunct: &Expr,
    keeps_slots: bool,
    value_of: impl Fn(Slot) -> Option<&'a Expr>,
) -> Option<Expr> {
    let is_pinned = |value: &Expr| keeps_slots || value.waits() || value.is_volatile();
    if conjunct.reads(|slot| value_of(slot).is_some_and(is_pinned)) {
        return None;
    }
    let mut conjunct = conjunct.clone();
    conjunct.rewrite(&mut |expr| {
        if let Some(value) = expr.as_slot().and_then(&value_of) {
            *expr = Expr { ty: expr.ty, ..value.clone() };
        }
    });
    // Nested subqueries that each use a column twice would double it at every step.
    let mut size = 0;
    let is_too_large = conjunct.any(&mut |_| {
        size += 1;
        size > LARGEST_CONDITION
    });
    (!is_too_large).then_some(conjunct)
}

/// What to wish of `node`'s inputs, and whether their granting it grants `wish`.
fn wish_below(node: &Node, wish: &Wish) -> (Wish, bool) {
    match node {
        Node::Limit(limit) if limit.is_barrier() => (wish.clone(), true),
        Node::Limit(limit) => {
            (Wish { order: Vec::new(), limit: limit.is_plain().then(|| limit.clone()) }, false)
        }
        // A row that has been waited for keeps its place, though it may have changed. And as in PostgreSQL, a sort has
        // all of its input locked, however few rows are then taken.
        Node::Lock(_) if !wish.order.is_empty() => (Wish::default(), false),
        Node::With { .. } | Node::Lock(_) => (wish.clone(), true),
        Node::Window(windows) if window::streams_in(windows, &wish.order) => (wish.clone(), true),
        Node::Distinct(keys)
            if wish.limit.is_some() && wish.order.iter().all(|key| keys.contains(&key.slot)) =>
        {
            (wish.clone(), true)
        }
        Node::Project(values) => {
            let mut wish = wish.clone();
            for key in &mut wish.order {
                let Some((_, value)) = values.iter().find(|value| value.0 == key.slot) else { continue };
                match (&value.op, value.arguments.first().and_then(Expr::as_slot)) {
                    (Op::Slot(source), _) => key.slot = *source,
                    (Op::SortKey(collation), Some(source)) => {
                        (key.slot, key.collation) = (source, Some(*collation))
                    }
                    _ => {}
                }
            }
            (wish, true)
        }
        _ => (Wish::default(), false),
    }
}

/// A guess at how many rows are left by a condition, or by grouping.
fn thinned(rows: f64) -> f64 {
    (rows / 10.0).max(rows.min(UNCERTAIN_ROWS))
}

fn guess_rows(node: &Node, input_rows: f64) -> f64 {
    match node {
        Node::Unit => 1.0,
        Node::Values { rows, .. } => rows.len() as f64,
        Node::Aggregate { keys, .. } if keys.is_empty() => 1.0,
        Node::Aggregate { .. } | Node::Distinct(_) => thinned(input_rows),
        Node::Limit(limit) if limit.is_barrier() => input_rows,
        Node::Limit(limit) => match limit.count.as_constant() {
            Some(&Value::Int(count)) => input_rows.min(count as f64),
            _ => input_rows.min(100.0),
        },
        // As in `FROM events, to_tsquery(…) query`, where each event should be looked up by that one query.
        Node::Functions { calls, .. } if calls.iter().all(|it| it.call.ty == types::Type::TSQUERY) => 1.0,
        Node::System { .. } | Node::Functions { .. } | Node::CteScan { .. } | Node::Recursive { .. } => 100.0,
        _ => input_rows,
    }
}

impl Limit {
    fn with_one_more(self) -> Limit {
        match self.count.as_constant() {
            Some(&Value::Int(count @ 0..)) => {
                Limit { count: Expr::constant(count.saturating_add(1), self.count.ty), ..self }
            }
            _ => self,
        }
    }

    /// Whether it costs nothing to evaluate twice.
    pub(crate) fn is_plain(&self) -> bool {
        [&self.count, &self.offset]
            .iter()
            .all(|expr| !expr.waits() && !expr.is_volatile() && !expr.reads(|_| true))
    }
}
