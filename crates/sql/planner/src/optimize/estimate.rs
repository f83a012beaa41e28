//! Estimates rows and costs from statistics.
//!
//! A condition on one table is tried on the table's sample, which needs no histograms and sees how conditions
//! overlap. Whatever cannot be tried, as with a parameter or a join, goes by the number of distinct values.
//! Costs are in units of one row that storage looks at.

use types::{Fixed, Value, Volatility};

use super::{access, overlap, rivals};
use crate::plan::expression::{Comparison, Expr, Op, Slot};
use crate::plan::{Access, Node, Plan, Scan, Slots, Statistics};

/// A row that travels to the gateway, and is decoded there.
const SHIPPED_ROW: f64 = 2.0;
/// A row that goes into a hash table, and one that is looked for in it.
const BUILT_ROW: f64 = 2.0;
const PROBING_ROW: f64 = 0.5;
/// One key or one range that storage is asked for.
const LOOKUP: f64 = 16.0;
const BUCKETS: f64 = 256.0;

/// The share of rows that pass a condition of which nothing is known.
const UNKNOWN_SHARE: f64 = 1.0 / 3.0;
/// The share of rows between two limits of which nothing is known. Whoever names both ends as a rule wants a short stretch.
const UNKNOWN_RANGE_SHARE: f64 = 1.0 / 200.0;
/// How long a list is taken to be when it comes from a parameter or a subquery.
const UNKNOWN_LIST: f64 = 100.0;

/// A column of a table that has statistics.
pub(super) struct Column {
    pub distinct: f64,
    pub table_rows: f64,
}

/// The column that `plan` reads into `slot`, if it is one.
pub(super) fn column(plan: &Plan, slot: Slot) -> Option<Column> {
    match &plan.node {
        Node::Scan(scan) => column_of(scan, slot),
        Node::Project(values) => {
            let source =
                values.iter().find(|value| value.0 == slot).map_or(Some(slot), |value| value.1.as_slot());
            column(&plan.inputs[0], source?)
        }
        _ => plan.inputs.iter().find_map(|input| column(input, slot)),
    }
}

/// The scan within `plan` that writes `slot`.
pub(super) fn scan_of(plan: &mut Plan, slot: Slot) -> Option<&mut Scan> {
    governor::work(1);
    match &mut plan.node {
        Node::Scan(scan) => scan.slots().contains(&slot).then_some(scan),
        _ => plan.inputs.iter_mut().find_map(|input| scan_of(input, slot)),
    }
}

pub(super) fn column_of(scan: &Scan, slot: Slot) -> Option<Column> {
    let statistics = scan.statistics.as_ref()?;
    let distinct = statistics.distinct.get(slot.checked_sub(scan.first)?)?;
    Some(Column { distinct: distinct.max(1.0), table_rows: statistics.rows.max(1.0) })
}

/// Whether the statement that `plan` is part of is planned by cost.
pub(super) fn has_statistics(plan: &Plan) -> bool {
    matches!(&plan.node, Node::Scan(scan) if scan.statistics.is_some())
        || plan.inputs.iter().any(has_statistics)
}

/// How many of a table's rows satisfy `conjuncts`.
pub(super) fn rows<'a>(
    scan: &Scan,
    statistics: &Statistics,
    conjuncts: impl IntoIterator<Item = &'a Expr>,
) -> f64 {
    let can_be_tried = |conjunct: &&Expr| {
        // The sample has the hidden rows too, and the choice of a plan would tell which conditions they meet.
        !scan.hides_rows
            && !scan.is_behind_barrier
            && conjunct.volatility() == Volatility::Immutable
            && !conjunct.reads(|slot| !scan.slots().contains(&slot))
    };
    let (tried, untried): (Vec<_>, Vec<_>) = conjuncts.into_iter().partition(can_be_tried);
    let guess = |conjuncts: &[&Expr]| {
        let apart = conjuncts.iter().map(|conjunct| share(scan, conjunct)).product::<f64>();
        apart * (UNKNOWN_RANGE_SHARE / UNKNOWN_SHARE.powi(2)).powi(count_ranges(scan, conjuncts) as i32)
    };
    let sampled = statistics.sample.len() as f64;
    let tried_share = match count_matches(scan, statistics, &tried) {
        // All that the sample then shows is that they are rare.
        0 => guess(&tried).min(1.0 / sampled),
        matches => matches as f64 / sampled,
    };
    statistics.rows * tried_share * guess(&untried)
}

/// How many of the table's columns have both a lower and an upper limit among `conjuncts`.
fn count_ranges(scan: &Scan, conjuncts: &[&Expr]) -> usize {
    let (is_own, mut lower, mut upper) = (|slot| scan.slots().contains(&slot), Slots::new(), Slots::new());
    for (subject, comparison, value) in
        conjuncts.iter().filter_map(|it| it.as_comparison(|side| side.reads(is_own)))
    {
        if comparison.orders() && !value.reads(is_own) {
            let is_upper = matches!(comparison, Comparison::Less | Comparison::LessOrEqual);
            subject.add_slots_to(if is_upper { &mut upper } else { &mut lower });
        }
    }
    lower.intersection(&upper).count()
}

/// A row on which a condition fails with an error does not match.
fn count_matches(scan: &Scan, statistics: &Statistics, conjuncts: &[&Expr]) -> usize {
    if conjuncts.is_empty() {
        return statistics.sample.len();
    }
    let mut read = Slots::new();
    conjuncts.iter().for_each(|conjunct| conjunct.add_slots_to(&mut read));
    let wanted: Vec<_> = scan.slots().map(|slot| read.contains(&slot)).collect();
    let (mut frame, environment) = (vec![Value::Null; scan.slots().end], Fixed::default());
    let matches = |stored: &&bytes::Bytes| {
        scan.layout.decode(stored, wanted.iter().copied(), &mut frame[scan.first..]).is_ok()
            && conjuncts
                .iter()
                .all(|conjunct| matches!(conjunct.compute(&frame, &environment), Ok(Value::Bool(true))))
    };
    statistics.sample.iter().filter(matches).count()
}

/// The share of rows that pass a condition, judged by its form.
fn share(scan: &Scan, conjunct: &Expr) -> f64 {
    let distinct = |side: &Expr| Some(column_of(scan, side.as_slot()?)?.distinct);
    match (&conjunct.op, &conjunct.arguments[..]) {
        // A client asks for a common value more often than for a rare one.
        (Op::Compare(Comparison::Equal), sides)
            if sides.iter().any(|side| matches!(side.op, Op::Parameter(_))) =>
        {
            let alike =
                |side: &Expr| scan.statistics.as_ref()?.alike.get(side.as_slot()?.checked_sub(scan.first)?);
            sides.iter().find_map(alike).copied().unwrap_or(UNKNOWN_SHARE)
        }
        (Op::Compare(Comparison::Equal), sides) => {
            sides.iter().find_map(distinct).map_or(UNKNOWN_SHARE, f64::recip)
        }
        (Op::Compare(Comparison::NotEqual), _) => 1.0,
        (Op::Quantified { test, all: false, .. }, [value, list])
            if **test == Op::Compare(Comparison::Equal) =>
        {
            let length = match list.as_constant() {
                Some(Value::Array(items)) => items.len() as f64,
                _ => UNKNOWN_LIST,
            };
            distinct(value).map_or(UNKNOWN_SHARE, |distinct| (length / distinct).min(1.0))
        }
        _ if overlap::is_search(conjunct, |side| side.reads(|slot| scan.slots().contains(&slot))) => {
            UNKNOWN_RANGE_SHARE
        }
        (Op::And, parts) => parts.iter().map(|part| share(scan, part)).product(),
        (Op::Or, parts) => parts.iter().map(|part| share(scan, part)).sum::<f64>().min(1.0),
        _ => UNKNOWN_SHARE,
    }
}

/// The share of all pairs of rows that pass a condition between two inputs, other than an equality.
pub(super) fn share_of_pairs(conjunct: &Expr) -> f64 {
    if conjunct.op == Op::Compare(Comparison::NotEqual) { 1.0 } else { UNKNOWN_SHARE }
}

/// The cost of running a scan once, by one index.
pub(super) fn scan_cost(scan: &Scan, statistics: &Statistics, access: &Access, conjuncts: &[Expr]) -> f64 {
    let (index, mut keys) = (&scan.layout.indexes[access.index], Slots::new());
    let narrowed = &index.keys[..access::narrowed_keys(access)];
    narrowed.iter().chain(&index.predicate).for_each(|key| key.add_slots_to(&mut keys));
    let is_on_keys = |conjunct: &&Expr| {
        access.ranges.len() > 1
            || !conjunct.reads(|slot| scan.slots().contains(&slot) && !keys.contains(&(slot - scan.first)))
    };
    let read = rows(scan, statistics, conjuncts.iter().filter(is_on_keys));
    let asks_all = access.ranges.first().is_none_or(|range| range.prefix.is_empty());
    let requests = if asks_all { BUCKETS } else { access.ranges.len() as f64 };
    requests * LOOKUP + read * if access.index == 0 { 1.0 } else { LOOKUP }
}

/// The cost of getting all the rows of a table that satisfy `conjuncts` to the gateway.
pub(super) fn table_cost(scan: &Scan, statistics: &Statistics, conjuncts: &[Expr]) -> f64 {
    let (passing, anything) = (rows(scan, statistics, conjuncts), Default::default());
    let by_union = if rivals::has_union(scan, conjuncts) { LOOKUP * (2.0 + passing) } else { f64::INFINITY };
    let costs = access::choices(scan, conjuncts, &anything)
        .map(|it| scan_cost(scan, statistics, &it.access, conjuncts));
    costs.fold(by_union, f64::min) + SHIPPED_ROW * passing
}

/// The cost of a hash join, apart from its inputs.
pub(super) fn hash_cost(probing_rows: f64, built_rows: f64) -> f64 {
    PROBING_ROW * probing_rows + BUILT_ROW * built_rows
}
