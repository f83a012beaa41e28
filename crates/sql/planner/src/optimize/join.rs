//! Picks a method for each join. Without statistics it also orders them, greedily, from the input that is
//! pinned down best.

use super::outer_join;
use super::postpone::Postponed;
use super::{Optimized, Wish, access, estimate, optimize, order, partition, rivals, semi_join, thinned};
use crate::plan::expression::{Comparison, Expr, Op};
use crate::plan::{Join, JoinKind, JoinMethod, KeyValues, Node, Plan, Scan, Slots};

/// For so few left rows, a round trip each is better than reading all of a table that may be large.
pub(super) const FEW_ROWS: f64 = 100.0;
/// The most operators in a plan that is optimized on trial, since trials nest.
pub(super) const LARGEST_TRIAL: usize = 12;

pub(super) fn optimize_join(mut plan: Plan, mut conjuncts: Vec<Expr>, wish: &Wish) -> Optimized {
    let volatile = conjuncts.extract_if(.., |conjunct| conjunct.is_volatile()).collect();
    outer_join::reduce(&mut plan, &conjuncts);
    let right_slots = plan.inputs[1].written();
    let Node::Join(join) = &mut plan.node else { unreachable!("the caller has matched a join") };
    let (kind, condition) = (join.kind, join.condition.clone());
    let exists = join.subquery.filter(|_| kind == JoinKind::Semi);
    if kind == JoinKind::Inner {
        let mut inputs = Vec::new();
        flatten(plan, &mut inputs, &mut conjuncts);
        let postponed = Postponed::take(&mut inputs, &conjuncts, wish);
        let last = open_outer_joins(&mut inputs, &mut conjuncts);
        let join_last = |left, (right, condition)| attach(JoinKind::Left, left, right, condition, wish);
        let joined = last.into_iter().rfold(order_inputs(inputs, conjuncts, wish), join_last);
        return postponed.compute_after(joined).filter(volatile);
    }
    let (right, mut left) = (plan.inputs.remove(1), plan.inputs.remove(0));
    if kind == JoinKind::Full {
        let [left, right] = [left, right].map(|input| optimize(input, Vec::new(), &Wish::default()));
        return Optimized { ordered: false, ..hash(kind, left, right, condition) }
            .filter(conjuncts)
            .filter(volatile);
    }
    let (above, mut below): (Vec<_>, Vec<_>) =
        conjuncts.into_iter().partition(|conjunct| reads(conjunct, &right_slots));
    below.extend(exists.and_then(|id| semi_join::sought_keys(&mut left, &below, &right, id)));
    attach(kind, optimize(left, below, wish), right, condition, wish).filter(above).filter(volatile)
}

pub(super) fn reads(expr: &Expr, slots: &Slots) -> bool {
    expr.reads(|slot| slots.contains(&slot))
}

pub(super) struct Input {
    pub plan: Plan,
    pub writes: Slots,
    /// The slots that it needs from other inputs or from outer queries.
    pub needs: Slots,
}

fn flatten(mut plan: Plan, inputs: &mut Vec<Input>, conjuncts: &mut Vec<Expr>) {
    match plan.node {
        Node::Join(Join { kind: JoinKind::Inner, condition, .. }) => conjuncts.extend(condition),
        Node::Filter(own) if !own.iter().any(Expr::is_volatile) => conjuncts.extend(own),
        _ => return inputs.push(Input { writes: plan.written(), needs: plan.free(&[]), plan }),
    }
    plan.inputs.into_iter().for_each(|input| flatten(input, inputs, conjuncts));
}

/// Replaces outer joins among the `inputs` of an inner join with their own inputs, where it can. Returns the right side and
/// the condition of each left join that is then still to be made, the last first.
fn open_outer_joins(inputs: &mut Vec<Input>, conjuncts: &mut Vec<Expr>) -> Vec<(Plan, Vec<Expr>)> {
    let (mut last, mut place) = (Vec::new(), 0);
    while place < inputs.len() && !conjuncts.iter().any(Expr::is_volatile) {
        let needed = Slots::from_iter(inputs.iter().flat_map(|input| &input.needs).copied());
        let plan = &mut inputs[place].plan;
        outer_join::reduce(plan, conjuncts);
        let comes_last = outer_join::may_come_last(plan, conjuncts, &needed);
        let opened = match &mut plan.node {
            Node::Join(Join { kind: JoinKind::Inner, .. }) => std::mem::take(plan),
            Node::Join(join) if comes_last => {
                last.push((plan.inputs.remove(1), std::mem::take(&mut join.condition)));
                plan.inputs.remove(0)
            }
            _ => {
                place += 1;
                continue;
            }
        };
        let mut parts = Vec::new();
        flatten(opened, &mut parts, conjuncts);
        inputs.splice(place..=place, parts);
    }
    last
}

fn order_inputs(mut inputs: Vec<Input>, mut conjuncts: Vec<Expr>, wish: &Wish) -> Optimized {
    let volatile = conjuncts.extract_if(.., |conjunct| conjunct.is_volatile()).collect();
    let mut waiting: Slots = inputs.iter().flat_map(|input| &input.writes).copied().collect();
    if !searches_by_one_row(&inputs, &conjuncts) && is_for_costing(&mut inputs, &conjuncts, &waiting, wish) {
        return order::by_cost(inputs, conjuncts).filter(volatile);
    }
    doubt_start(&mut inputs, &conjuncts, &waiting, wish);
    let (mut joined, mut done) = (None::<Optimized>, Slots::new());
    let slots = waiting.clone();
    let has_laterals =
        inputs.len() <= order::MOST_INPUTS && inputs.iter().any(|it| !it.needs.is_disjoint(&slots));
    while !inputs.is_empty() {
        let first_call =
            inputs.iter_mut().position(|it| !it.needs.is_disjoint(&slots) && it.plan.is_volatile());
        let is_ready = |conjunct: &Expr, input: &Input| {
            !conjunct.reads(|slot| waiting.contains(&slot) && !input.writes.contains(&slot))
        };
        let cost = |input: &Input| {
            let own = conjuncts
                .iter()
                .filter(|conjunct| reads(conjunct, &input.writes) && is_ready(conjunct, input));
            let own: Vec<_> = own.cloned().collect();
            let is_connected =
                !input.needs.is_disjoint(&done) || own.iter().any(|conjunct| reads(conjunct, &done));
            let rows = guess(&input.plan, &own, wish, done.is_empty());
            let is_dead_end =
                has_laterals && done.is_empty() && !leads_to_all(input, &inputs, &conjuncts, &slots);
            ((!is_connected && rows > 1.0, is_dead_end && rows > 1.0), rows)
        };
        // A volatile lateral input runs for each row before it. So it waits for all that are written before it, and a
        // later one may go ahead only if that adds no rows.
        let keeps_calls = |place: usize, input: &Input| match first_call {
            Some(call) if place == call => call == 0,
            Some(call) if place > call => {
                let own = conjuncts.iter().filter(|conjunct| is_ready(conjunct, input)).cloned().collect();
                matches!(input.plan.node, Node::Scan(_))
                    && has_one_row_at_most(&optimize(input.plan.clone(), own, &Wish::default()).plan)
            }
            _ => true,
        };
        let candidates = inputs
            .iter()
            .enumerate()
            .filter(|&(place, input)| input.needs.is_disjoint(&waiting) && keeps_calls(place, input));
        let costs = candidates.map(|(place, input)| (cost(input), place));
        let best = costs.min_by(|left, right| left.0.0.cmp(&right.0.0).then(left.0.1.total_cmp(&right.0.1)));
        let input = inputs.remove(best.expect("the first input needs none of the others").1);
        let own = conjuncts.extract_if(.., |conjunct| is_ready(conjunct, &input)).collect();
        joined = Some(match joined {
            Some(left) => attach(JoinKind::Inner, left, input.plan, own, wish),
            None => optimize(input.plan, own, wish),
        });
        waiting = &waiting - &input.writes;
        done.extend(input.writes);
    }
    joined.expect("a join has inputs").filter(volatile)
}

/// Whether a join that begins at `first` needs no cross product. A lateral input leads on only once it has what it needs.
fn leads_to_all(first: &Input, inputs: &[Input], conjuncts: &[Expr], slots: &Slots) -> bool {
    let mut reached = first.writes.clone();
    let mut others = Vec::from_iter(inputs.iter().filter(|input| !std::ptr::eq(*input, first)));
    while let Some(place) = others.iter().position(|input| {
        let links = |conjunct: &Expr| reads(conjunct, &input.writes) && reads(conjunct, &reached);
        input.needs.intersection(slots).all(|slot| reached.contains(slot))
            && (!input.needs.is_disjoint(&reached) || conjuncts.iter().any(links))
    }) {
        reached.extend(&others.remove(place).writes);
    }
    others.is_empty()
}

/// Whether an input of one row says what to look up in an inverted index. The rules put that input first, while costs
/// know nothing of such indexes.
fn searches_by_one_row(inputs: &[Input], conjuncts: &[Expr]) -> bool {
    let scans = || {
        inputs.iter().filter_map(|it| if let Node::Scan(scan) = &it.plan.node { Some(scan) } else { None })
    };
    inputs.iter().any(|source| {
        scans().any(|scan| scan.may_search_by(conjuncts, |slot| source.writes.contains(&slot)))
            && guess(&source.plan, &[], &Wish::default(), false) <= 1.0
    })
}

/// The conditions on `input` alone, where all inputs together write `slots`.
pub(super) fn own_conjuncts(input: &Input, conjuncts: &[Expr], slots: &Slots) -> Vec<Expr> {
    let is_own =
        |conjunct: &&Expr| !conjunct.reads(|slot| slots.contains(&slot) && !input.writes.contains(&slot));
    conjuncts.iter().filter(is_own).cloned().collect()
}

/// Asks for statistics if the join could begin at an index of several tables, and none is sure to lead to few rows.
fn doubt_start(inputs: &mut [Input], conjuncts: &[Expr], slots: &Slots, wish: &Wish) {
    let mut starts = Vec::new();
    for input in inputs {
        let own = own_conjuncts(input, conjuncts, slots);
        let Node::Scan(scan) = &mut input.plan.node else { continue };
        let access = access::choose(scan, &own, &Wish::default()).access;
        if access::is_settled(scan, &access) {
            return;
        } else if !access.ranges.is_empty() || access::stops_early(scan, &own, wish) {
            starts.push(scan);
        }
    }
    if let [first, _, ..] = &mut starts[..] {
        first.wants_statistics = true;
    }
}

/// Whether the joins can go in any order, and will be run to their end. The rules know better how to stop early.
fn is_for_costing(inputs: &mut [Input], conjuncts: &[Expr], slots: &Slots, wish: &Wish) -> bool {
    let comes_in_order = |input: &Input| match &input.plan.node {
        Node::Scan(scan) => access::stops_early(scan, &own_conjuncts(input, conjuncts, slots), wish),
        _ => false,
    };
    inputs.len() <= order::MOST_INPUTS
        && inputs.iter().any(|input| estimate::has_statistics(&input.plan))
        && !(wish.limit.is_some() && inputs.iter().any(comes_in_order))
        && inputs.iter_mut().all(|input| input.needs.is_disjoint(slots) && !input.plan.is_volatile())
}

/// How many rows an input gives, by optimizing a copy of it if it is small.
pub(super) fn rows_on_trial(plan: &Plan, conjuncts: &[Expr]) -> f64 {
    if size(plan) > LARGEST_TRIAL {
        return guess(plan, conjuncts, &Wish::default(), false);
    }
    optimize(plan.clone(), conjuncts.to_vec(), &Wish::default()).rows
}

pub(super) fn size(plan: &Plan) -> usize {
    // No trial nests within a leaf.
    if let Node::Partitions(_) = plan.node { 1 } else { 1 + plan.inputs.iter().map(size).sum::<usize>() }
}

/// Roughly how many rows an input gives, without the cost of optimizing it.
pub(super) fn guess(plan: &Plan, conjuncts: &[Expr], wish: &Wish, is_first: bool) -> f64 {
    let narrowed = |rows: f64| if conjuncts.is_empty() { rows } else { thinned(rows) };
    match &plan.node {
        Node::Scan(scan) => {
            let choice = access::choose(scan, conjuncts, wish);
            let rows = match &scan.statistics {
                Some(statistics) if choice.rows > 1.0 => {
                    let own = conjuncts.iter().filter(|it| it.reads(|slot| scan.slots().contains(&slot)));
                    estimate::rows(scan, statistics, own).max(super::UNCERTAIN_ROWS)
                }
                _ => access::passing(&choice.access, choice.rows, conjuncts),
            };
            if is_first && access::stops_early(scan, conjuncts, wish) { rows.sqrt() } else { rows }
        }
        Node::Join(_) | Node::Project(_) | Node::With { .. } => {
            guess(&plan.inputs[0], conjuncts, wish, is_first)
        }
        Node::Partitions(node)
            if let Some((scan, leaf)) = plan.inputs.first().zip(node.family.leaves.first()) =>
        {
            let (conjuncts, wish) =
                (partition::moved_to(leaf, node, conjuncts), partition::wish_of(leaf, node, wish));
            guess(scan, &conjuncts, &wish, is_first).max(super::UNCERTAIN_ROWS)
        }
        node if super::sought_in_system(node, conjuncts).is_some() => super::UNCERTAIN_ROWS,
        Node::Filter(own) => guess(&plan.inputs[0], &[own, conjuncts].concat(), wish, is_first),
        node => {
            let input_rows = plan.inputs.iter().map(|input| guess(input, &[], &Wish::default(), false)).sum();
            narrowed(super::guess_rows(node, input_rows))
        }
    }
}

/// Joins `right`, which has not been optimized, to `left`.
pub(super) fn attach(
    kind: JoinKind,
    mut left: Optimized,
    mut right: Plan,
    mut condition: Vec<Expr>,
    wish: &Wish,
) -> Optimized {
    while let Node::Filter(own) = &mut right.node
        && !own.iter().any(Expr::is_volatile)
    {
        condition.append(own);
        right = right.inputs.remove(0);
    }
    if let Node::Scan(scan) = &right.node
        && matches!(kind, JoinKind::Inner | JoinKind::Left)
        && !left.ordered
        && has_one_row_at_most(&left.plan)
        && access::stops_early(scan, &condition, wish)
    {
        // The partners of one row are all of the join's rows, so their order is the join's.
        let right = optimize(right, condition, wish);
        left.ordered = right.ordered;
        return combine(Join::new(kind, Vec::new(), JoinMethod::Loop), left, right);
    }
    let (left_slots, anything) = (left.plan.written(), Wish::default());
    let (correlated, local): (Vec<_>, Vec<_>) = condition
        .iter()
        .cloned()
        .partition(|conjunct| reads(conjunct, &left_slots) || conjunct.is_volatile());
    let stops_early = wish.limit.is_some() && (left.ordered || wish.order.is_empty());
    // How many left rows are looked up, if this share of them has a partner.
    let reached = |share: f64| match kind {
        JoinKind::Left | JoinKind::Anti if stops_early => left.rows.min(FEW_ROWS),
        JoinKind::Inner | JoinKind::Semi if stops_early => left.rows.min(FEW_ROWS / share),
        _ => left.rows,
    };
    if let Node::Partitions(_) = right.node
        && !correlated.iter().any(Expr::is_volatile)
        && let Some(looked_up) = partition::looked_up(&right, &condition, &local, &left_slots, reached(1.0))
    {
        return combine(Join::new(kind, Vec::new(), JoinMethod::Lookup), left, looked_up);
    }
    let method = match &right.node {
        Node::Scan(scan) => {
            // Without a key, a hash join tries every pair.
            let has_key = correlated.iter().any(|it| it.op == Op::Compare(Comparison::Equal));
            let passes = |reached: f64| if has_key { 1.0 } else { reached.max(1.0) };
            let pays = match &scan.statistics {
                Some(statistics) => lookup_cost(scan, &condition, &left_slots).is_some_and(|each| {
                    let passing = estimate::rows(scan, statistics, &local);
                    let reached = reached(passing / statistics.rows);
                    let hashing = estimate::hash_cost(reached, passing * passes(reached));
                    each * reached <= estimate::table_cost(scan, statistics, &local) + hashing
                }),
                None => access::cheapest(keyed_accesses(scan, &condition, &left_slots).into_iter())
                    .is_some_and(|keyed| {
                        let reached = if local.is_empty() { reached(1.0) } else { left.rows };
                        let whole = access::choose(scan, &local, &anything).rows;
                        reached * keyed.rows <= (whole * passes(reached)).max(1000.0)
                    }),
            };
            // A lookup join reads one index, so an OR that needs several takes a loop.
            let unites = || left.rows <= FEW_ROWS && rivals::has_union(scan, &correlated);
            pays.then_some(JoinMethod::Lookup).or_else(|| unites().then_some(JoinMethod::Loop))
        }
        system
            if super::sought_in_system(system, &correlated).is_some()
                && super::sought_in_system(system, &local).is_none() =>
        {
            Some(JoinMethod::Loop)
        }
        _ => {
            let is_lateral = !right.free(&[]).is_disjoint(&left_slots);
            let pays = || left.rows <= FEW_ROWS && is_keyed(&right, &condition, &left_slots);
            (is_lateral || pays()).then_some(JoinMethod::Loop)
        }
    };
    let Some(method) = method.or((left.rows <= 1.0 && !right.is_volatile()).then_some(JoinMethod::Loop))
    else {
        return hash(kind, left, optimize(right, local, &anything), correlated);
    };
    combine(Join::new(kind, Vec::new(), method), left, optimize(right, condition, &anything))
}

/// True only if unique keys ensure that.
pub(super) fn has_one_row_at_most(plan: &Plan) -> bool {
    match &plan.node {
        Node::Scan(scan) => {
            let ([range], index) = (&scan.access.ranges[..], scan.access.index) else { return false };
            scan.layout.table.indexes[index].is_unique()
                && range.prefix.len() == scan.layout.indexes[index].keys.len()
                && range.prefix.iter().all(|values| matches!(values, KeyValues::One(_)))
        }
        Node::Join(join) => join.kind != JoinKind::Full && plan.inputs.iter().all(has_one_row_at_most),
        Node::Filter(_) | Node::Project(_) => has_one_row_at_most(&plan.inputs[0]),
        _ => false,
    }
}

/// The accesses to a table whose keys come from the left row.
pub(super) fn keyed_accesses(scan: &Scan, condition: &[Expr], left_slots: &Slots) -> Vec<access::Choice> {
    let mut choices = Vec::from_iter(access::choices(scan, condition, &Wish::default()));
    // Where the table's own conditions name its rows, it is better read once.
    let best = choices.iter().filter(|it| it.rows <= 1.0).map(|it| it.cost).fold(f64::INFINITY, f64::min);
    choices.retain_mut(|choice| {
        let mut keys = choice.access.ranges.iter_mut().flat_map(|range| range.expressions());
        choice.cost <= best && keys.any(|key| reads(key, left_slots))
    });
    choices
}

/// What each left row costs a lookup join, if there can be one.
pub(super) fn lookup_cost(scan: &Scan, condition: &[Expr], left_slots: &Slots) -> Option<f64> {
    let (statistics, choices) = (scan.statistics.as_ref()?, keyed_accesses(scan, condition, left_slots));
    choices.iter().map(|it| estimate::scan_cost(scan, statistics, &it.access, condition)).reduce(f64::min)
}

/// Whether, given one left row, a small plan would read only parts of its tables.
fn is_keyed(right: &Plan, condition: &[Expr], left_slots: &Slots) -> bool {
    if size(right) > LARGEST_TRIAL || right.clone().is_volatile() {
        return false;
    }
    let (mut all_narrow, mut any_keyed) = (true, false);
    optimize(right.clone(), condition.to_vec(), &Wish::default()).plan.walk(&mut |plan| {
        if let Node::Scan(scan) = &mut plan.node {
            all_narrow &= scan.access.ranges.first().is_some_and(|range| !range.prefix.is_empty());
            any_keyed |= scan
                .access
                .ranges
                .iter_mut()
                .flat_map(|range| range.expressions())
                .any(|key| reads(key, left_slots));
        }
    });
    all_narrow && any_keyed
}

pub(super) fn hash(
    kind: JoinKind,
    mut left: Optimized,
    mut right: Optimized,
    mut condition: Vec<Expr>,
) -> Optimized {
    let (left_slots, right_slots) = (left.plan.written(), right.plan.written());
    let (mut left_keys, mut right_keys) = (Vec::new(), Vec::new());
    condition.retain(|conjunct| {
        let sides = conjunct.as_comparison(|side| reads(side, &left_slots) && !reads(side, &right_slots));
        let Some((left, _, right)) = sides.filter(|sides| !reads(sides.2, &left_slots)) else { return true };
        let is_key = conjunct.op == Op::Compare(Comparison::Equal) && !conjunct.is_volatile();
        if is_key {
            left_keys.push(left.clone());
            right_keys.push(right.clone());
        }
        !is_key
    });
    if !left_keys.is_empty() {
        right.rows = right.rows.min(2.0);
    }
    combine(
        Join::new(
            kind,
            condition,
            JoinMethod::Hash { left: left_keys, right: right_keys, keeps_order: left.ordered },
        ),
        left,
        right,
    )
}

/// Here `right.rows` counts the matches of one left row.
fn combine(join: Join, left: Optimized, right: Optimized) -> Optimized {
    let rows = left.rows
        * if matches!(join.kind, JoinKind::Semi | JoinKind::Anti) { 1.0 } else { right.rows.max(1.0) };
    Optimized { plan: Plan::new(Node::Join(join), vec![left.plan, right.plan]), ordered: left.ordered, rows }
}
