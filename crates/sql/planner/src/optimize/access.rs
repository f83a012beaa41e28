//! Picks the index for a scan, and the parts of it to read.
//!
//! Invariant: the ranges hold every row that passes the filter. They may hold more.

use types::Collation;

use super::{Optimized, TABLE_ROWS, UNCERTAIN_ROWS, Wish, estimate, implied, overlap, rivals, thinned};
use crate::plan::expression::{Comparison, Expr, Op};
use crate::plan::implication::follows;
use crate::plan::{Access, IndexLayout, KeyBounds, KeyValues, Node, Plan, Pushed, Scan, SortKey};

/// What it costs, in rows, to ask every bucket.
const ALL_BUCKETS: f64 = 256.0;

/// The cost of an index that is narrowed only by a bare boolean or by `IS NOT NULL`. Such a condition is as often true of
/// nearly all rows as of a few, so the rules never choose the index. It is only [tried](super::rivals).
pub const DOUBTFUL: f64 = f64::INFINITY;

pub struct Choice {
    pub access: Access,
    /// How many rows it reads.
    pub rows: f64,
    pub cost: f64,
}

pub fn scan(mut scan: Scan, mut conjuncts: Vec<Expr>, wish: &Wish) -> Optimized {
    let policy = std::mem::take(&mut scan.policy);
    conjuncts.splice(..0, policy.iter().cloned());
    let Choice { mut access, rows, .. } = choose(&scan, &conjuncts, wish);
    let rows = match &scan.statistics {
        Some(statistics) if rows > 1.0 => estimate::rows(&scan, statistics, &conjuncts).max(UNCERTAIN_ROWS),
        _ => passing(&access, rows, &conjuncts),
    };
    if !is_searched(&scan, &access, &conjuncts) {
        scan.rivals = rivals::of(&scan, &conjuncts, wish, &mut access);
    }
    let ordered = access.ordered;
    conjuncts.retain(|conjunct| scan.rivals.is_some() || !is_ensured(&scan, &access, conjunct));
    scan.pushed = conjuncts.iter().filter_map(|conjunct| pushed(&scan, conjunct)).collect();
    scan.limit = wish.limit.clone().filter(|_| ordered || wish.order.is_empty());
    if scan.rivals.is_some() {
        // What an index would have ensured comes first, so that a cast is not tried on rows that it was never meant for.
        conjuncts.sort_by_cached_key(|conjunct| pushed(&scan, conjunct).is_none());
    }
    (scan.access, scan.filter) = (access, conjuncts);
    // A subquery is worth running only for rows that pass the rest.
    scan.filter.sort_by_key(Expr::waits);
    if scan.hides_rows {
        let turn = |it: &Expr| policy.iter().position(|own| own == it).unwrap_or(policy.len());
        scan.filter.sort_by_cached_key(|it| (!it.is_leakproof()).then(|| turn(it)));
    }
    Optimized { plan: Plan::leaf(Node::Scan(Box::new(scan))), ordered, rows }
}

/// Whether inverted indexes will narrow the access. They make their own choice among terms.
fn is_searched(scan: &Scan, access: &Access, conjuncts: &[Expr]) -> bool {
    scan.layout.indexes.iter().any(IndexLayout::is_inverted)
        && Scan { access: access.clone(), filter: conjuncts.to_vec(), ..scan.clone() }.search().is_some()
}

/// Whether every row in the range passes, so that none has to be tested.
fn is_ensured(scan: &Scan, access: &Access, conjunct: &Expr) -> bool {
    let [range] = &access.ranges[..] else { return false };
    for (place, key) in scan.layout.indexes[access.index].keys.iter().enumerate() {
        let key = key.shifted(scan.first);
        let test = conjunct.as_comparison(|side| side.is_same(&key));
        let is = |comparison, value| test.is_some_and(|test| test.1 == comparison && test.2 == value);
        match range.prefix.get(place) {
            Some(KeyValues::One(value)) if is(Comparison::Equal, value) => return true,
            Some(KeyValues::One(_) | KeyValues::Null) => {}
            // A list that turns out too long is given up, with all that follows it.
            Some(KeyValues::Any(_)) => return false,
            None if scan.layout.indexes[access.index].collation(place).is_some() => return false,
            None => return range.limits.iter().any(|(comparison, value)| is(*comparison, value)),
        }
    }
    false
}

/// How many of the `rows` that are read will pass the conditions that did not narrow the ranges.
pub fn passing(access: &Access, rows: f64, conjuncts: &[Expr]) -> f64 {
    let used =
        |range: &KeyBounds| range.prefix.len() + range.limits.len() + usize::from(range.overlapped.is_some());
    let used = access.ranges.first().map_or(0, used);
    if conjuncts.len() > used { thinned(rows) } else { rows }
}

pub fn choose(scan: &Scan, conjuncts: &[Expr], wish: &Wish) -> Choice {
    cheapest(choices(scan, conjuncts, wish)).expect("the table itself is always usable")
}

pub fn cheapest(choices: impl Iterator<Item = Choice>) -> Option<Choice> {
    choices.min_by(|left, right| left.cost.total_cmp(&right.cost))
}

/// The best use of each index that has all the rows which pass.
pub fn choices(scan: &Scan, conjuncts: &[Expr], wish: &Wish) -> impl Iterator<Item = Choice> {
    let usable = (0..scan.layout.indexes.len()).filter(|&index| {
        let implied = |needed: &Expr| follows(conjuncts, &needed.shifted(scan.first));
        scan.layout.table.indexes[index].ready
            && !scan.layout.indexes[index].is_inverted()
            && !scan.unsuited.contains(&index)
            && scan.layout.indexes[index].predicate.iter().all(implied)
    });
    let known = scan.with_policy(conjuncts);
    usable.map(move |index| through(scan, index, &known, wish))
}

/// Whether it is too good to be compared with any other: it names its rows by a unique key, or is a stretch of a
/// primary key of which only the last column varies.
pub fn is_settled(scan: &Scan, access: &Access) -> bool {
    let length = scan.layout.indexes[access.index].keys.len();
    let is_narrow = |range: &KeyBounds| match length - range.prefix.len() {
        0 => !range.prefix.iter().any(|values| matches!(values, KeyValues::Null)),
        1 => access.index == 0 && length > 1 && range.limits.len() > 1,
        _ => false,
    };
    scan.layout.table.indexes[access.index].is_unique()
        && !access.ranges.is_empty()
        && access.ranges.iter().all(is_narrow)
}

/// Whether the scan would give the first rows in the order wished for without reading all.
pub fn stops_early(scan: &Scan, conjuncts: &[Expr], wish: &Wish) -> bool {
    wish.limit.is_some() && !wish.order.is_empty() && {
        let chosen = choose(scan, conjuncts, wish).access;
        chosen.ordered
            || !is_settled(scan, &chosen) && choices(scan, conjuncts, wish).any(|it| it.access.ordered)
    }
}

/// How many of the index's leading keys have bounds.
pub fn narrowed_keys(access: &Access) -> usize {
    let of = |range: &KeyBounds| range.prefix.len() + usize::from(range.bounds_next_key());
    access.ranges.iter().map(of).max().unwrap_or(0)
}

fn through(scan: &Scan, index: usize, conjuncts: &[Expr], wish: &Wish) -> Choice {
    let layout = &scan.layout.indexes[index];
    let keys: Vec<Expr> = layout.keys.iter().map(|key| key.shifted(scan.first)).collect();
    let unique = scan.layout.table.indexes[index].is_unique();
    let rows_in =
        |ranges: &[KeyBounds]| ranges.iter().map(|range| guess_rows(range, keys.len(), unique)).sum::<f64>();
    let pairs = || conjuncts.iter().flat_map(|conjunct| keys.iter().map(move |key| (conjunct, key)));
    let truths = Vec::from_iter(pairs().filter_map(|(conjunct, key)| implied::truth(conjunct, key)));
    let plain = Vec::from_iter(conjuncts.iter().filter(|conjunct| conjunct.op != Op::Or).chain(&truths));
    let mut ranges = vec![bounds(scan, index, &keys, &plain)];
    for choice in conjuncts.iter().filter(|conjunct| conjunct.op == Op::Or) {
        let range = |alternative: &Expr| {
            let own = alternative.clone().into_conjuncts();
            bounds(scan, index, &keys, &own.iter().chain(plain.iter().copied()).collect::<Vec<_>>())
        };
        let alternatives: Vec<_> = choice.arguments.iter().map(range).collect();
        let is_narrower =
            |range: &KeyBounds| rows_in(std::slice::from_ref(range)) < rows_in(&ranges).min(TABLE_ROWS);
        // Each that has no prefix asks every bucket.
        let most_wide = if ranges.iter().any(|range| range.prefix.is_empty()) { 2 } else { 0 };
        let wide = alternatives.iter().filter(|range| range.prefix.is_empty()).count();
        if wide <= most_wide && alternatives.iter().all(is_narrower) {
            ranges = alternatives;
        }
    }
    let rows = rows_in(&ranges).min(TABLE_ROWS) / if layout.predicate.is_empty() { 1.0 } else { 10.0 };
    let asks_all = ranges.iter().any(|range| range.prefix.is_empty());
    // A search for overlaps runs backwards, and finds few rows to sort.
    let may_give_order = !wish.order.is_empty() && ranges.iter().all(|range| range.overlapped.is_none());
    let direction = direction(scan, layout, &keys, &ranges, &wish.order).filter(|_| may_give_order);
    let stops_early = wish.limit.is_some() && direction.is_some();
    let read = if stops_early { rows.sqrt() } else { rows };
    let cost = (read + if asks_all { ALL_BUCKETS } else { 0.0 }) * if index == 0 { 1.0 } else { 2.0 };
    // Of two that seem alike, a key from another table is likelier to be selective than a given value.
    let is_joined = ranges[0].expressions().any(|key| key.reads(|_| true));
    let cost = if is_joined { 0.99 * cost } else { cost };
    // An index was given included columns so that its rows need not be fetched.
    let cost = if scan.layout.table.indexes[index].stored_columns().is_empty() { cost } else { 0.995 * cost };
    // A range without bounds is the whole index, whatever the others are.
    if ranges.iter().any(KeyBounds::is_open) {
        ranges.clear();
    }
    let later_limits =
        if index == 0 { Vec::new() } else { later_limits(scan, layout, &keys, &ranges, &plain) };
    let (ordered, reverse) = (direction.is_some(), direction == Some(true));
    let access = Access { index, ranges, later_limits, ordered, reverse };
    let is_weakly_narrowed = match narrowed_keys(&access) {
        0 => keys[0].as_slot().is_some() && conjuncts.iter().any(|it| implied::is_present(it, &keys[0])),
        1 => truths.iter().any(|truth| truth.arguments[0].is_same(&keys[0])),
        _ => false,
    };
    let is_doubtful = is_weakly_narrowed && index != 0 && !stops_early && layout.predicate.is_empty();
    Choice { access, rows: rows.max(1.0), cost: if is_doubtful { DOUBTFUL } else { cost } }
}

/// Whether it is the same for all rows of the scan.
fn is_known(scan: &Scan, value: &Expr) -> bool {
    !value.reads(|slot| scan.slots().contains(&slot)) && !value.is_volatile()
}

/// The known values that `key`, or its sort key under a collation, is compared with.
fn comparisons(
    scan: &Scan,
    key: &Expr,
    collation: Option<Collation>,
    conjuncts: &[&Expr],
) -> Vec<(Comparison, Expr)> {
    let implied = Vec::from_iter(conjuncts.iter().flat_map(|conjunct| implied::comparisons(conjunct, key)));
    let all = conjuncts.iter().copied().chain(&implied);
    let tests = all.filter_map(|it| it.as_comparison(|side| side.is_sort_key_of(key, collation)));
    let usable =
        tests.filter(|(_, comparison, value)| *comparison != Comparison::NotEqual && is_known(scan, value));
    usable.map(|(_, comparison, value)| (comparison, value.clone())).collect()
}

/// See [`Access::later_limits`].
fn later_limits(
    scan: &Scan,
    index: &IndexLayout,
    keys: &[Expr],
    ranges: &[KeyBounds],
    conjuncts: &[&Expr],
) -> Vec<(usize, Comparison, Expr)> {
    let first = 1 + ranges.iter().map(|range| range.prefix.len()).min().unwrap_or(0);
    let mut limits = Vec::new();
    // Where a key ends is known only by decoding it, which cannot be done for a record.
    let readable = keys.iter().take_while(|key| !key.ty.element_or_self().is_record()).count();
    for place in (first..readable).filter(|&place| index.collation(place).is_none()) {
        let tests =
            comparisons(scan, &keys[place], None, conjuncts).into_iter().filter(|test| !test.1.waits());
        limits.extend(tests.map(|(comparison, value)| (place, comparison, value)));
    }
    limits
}

fn bounds(scan: &Scan, number: usize, keys: &[Expr], conjuncts: &[&Expr]) -> KeyBounds {
    let (index, is_known) = (&scan.layout.indexes[number], |value: &Expr| is_known(scan, value));
    let mut bounds = KeyBounds::default();
    for (place, key) in keys.iter().enumerate() {
        let comparisons = |collation| comparisons(scan, key, collation, conjuncts);
        let equal = comparisons(None).into_iter().find(|test| test.0 == Comparison::Equal);
        let equal = equal.map(|test| KeyValues::One(test.1));
        let listed = |conjunct: &&Expr| match (&conjunct.op, &conjunct.arguments[..]) {
            (Op::Quantified { test, all: false, .. }, [value, array])
                if **test == Op::Compare(Comparison::Equal)
                    && value.is_same(key)
                    && is_known(array)
                    && array_is_flat(key) =>
            {
                Some(KeyValues::Any(array.clone()))
            }
            (Op::Quantified { test, all: false, .. }, [row, rows])
                if **test == Op::CompareRows(Comparison::Equal) && is_known(rows) && array_is_flat(key) =>
            {
                let place = row.arguments.iter().position(|field| field.is_same(key))?;
                Some(KeyValues::Any(Expr::new(Op::Field(place), vec![rows.clone()], types::Type::ANYARRAY)))
            }
            (Op::IsNull, [value]) if value.is_same(key) => Some(KeyValues::Null),
            _ => None,
        };
        let Some(values) = equal.or_else(|| conjuncts.iter().find_map(listed)) else {
            // The limits of a collated column are sort keys already.
            bounds.limits = comparisons(index.collation(place));
            bounds.pattern = conjuncts
                .iter()
                .find_map(|conjunct| pattern_for(key, conjunct))
                .filter(|pattern| is_known(pattern) && index.collation(place).is_none())
                .cloned();
            if overlap::names_disjoint_ranges(scan, number, &bounds.prefix) {
                let mut met = conjuncts.iter().filter_map(|conjunct| overlap::met_by(key, conjunct));
                bounds.overlapped = met.find(|value| is_known(value)).cloned();
            }
            break;
        };
        bounds.prefix.push(values);
    }
    bounds
}

/// The pattern in `key LIKE pattern`, unless it is known to start with a wildcard. Only what comes before the first wildcard
/// narrows the scan, so the prefix of `starts_with` may stand for a pattern.
fn pattern_for<'a>(key: &Expr, conjunct: &'a Expr) -> Option<&'a Expr> {
    let (Op::Call(like), [value, pattern]) = (&conjunct.op, &conjunct.arguments[..]) else { return None };
    let is_like = matches!(like.name, "~~" | "^@" | "starts_with")
        && value.ty == types::Type::TEXT
        && value.is_same(key);
    let is_open =
        || matches!(pattern.as_constant(), Some(types::Value::Text(text)) if text.starts_with(['%', '_']));
    (is_like && !is_open()).then_some(pattern)
}

/// A list of arrays would be taken for one array with more dimensions.
fn array_is_flat(key: &Expr) -> bool {
    key.ty.element().is_none()
}

fn guess_rows(range: &KeyBounds, key_length: usize, unique: bool) -> f64 {
    let spread = |values: &KeyValues| match values {
        KeyValues::One(_) => 1.0,
        KeyValues::Any(_) => 5.0,
        KeyValues::Null => 500.0,
    };
    let each = match range.prefix.len() {
        0 => TABLE_ROWS,
        length if length == key_length && unique => 1.0,
        length if length == key_length => 10.0 / (length as f64).sqrt(),
        // One more column must outweigh the detour through a secondary index.
        length => (300.0 / 3f64.powi(length as i32)).max(2.0),
    };
    let ends = range.limits.len()
        + usize::from(range.pattern.is_some())
        + 2 * usize::from(range.overlapped.is_some());
    range.prefix.iter().map(spread).product::<f64>() * each / [1.0, 3.0, 9.0][ends.min(2)]
}

/// Whether the index gives `order` when read backwards, or `None` if it does not give it at all.
fn direction(
    scan: &Scan,
    index: &IndexLayout,
    keys: &[Expr],
    ranges: &[KeyBounds],
    order: &[SortKey],
) -> Option<bool> {
    let is_fixed = |place: usize| matches!(ranges, [range] if matches!(range.prefix.get(place), Some(KeyValues::One(_))));
    let mut settled: Vec<_> =
        (0..keys.len()).filter(|&place| is_fixed(place)).map(|place| keys[place].as_slot()).collect();
    let slots = keys.iter().map(Expr::as_slot).chain(scan.layout.key_slots(scan.first).map(Some));
    let (mut slots, mut reverse) = (slots.enumerate(), None);
    for key in order {
        let column = scan.layout.table.columns.get(key.slot.checked_sub(scan.first)?)?;
        // Once the primary key is used up, no two rows tie.
        let has_no_ties = scan.layout.key_slots(scan.first).all(|slot| settled.contains(&Some(slot)));
        if has_no_ties || settled.contains(&Some(key.slot)) {
            continue;
        }
        let (place, next) = slots.find(|(_, slot)| slot.is_none() || !settled.contains(slot))?;
        settled.push(next);
        let (wanted, stored) = (types::key::Order::new(key.descending, key.nulls_first), index.order(place));
        let nulls_agree = column.not_null || wanted.nulls_low == stored.nulls_low;
        let backwards = wanted.descending != stored.descending;
        if next != Some(key.slot)
            || key.collation != index.collation(place)
            || !nulls_agree
            || *reverse.get_or_insert(backwards) != backwards
        {
            return None;
        }
    }
    Some(reverse.unwrap_or(false))
}

fn pushed(scan: &Scan, conjunct: &Expr) -> Option<(u16, Pushed)> {
    let column =
        |expr: &Expr| Some((expr.as_slot().filter(|slot| scan.slots().contains(slot))? - scan.first) as u16);
    match (&conjunct.op, &conjunct.arguments[..]) {
        (Op::IsNull, [value]) => Some((column(value)?, Pushed::IsNull(true))),
        (Op::Not, [test]) if test.op == Op::IsNull => {
            Some((column(&test.arguments[0])?, Pushed::IsNull(false)))
        }
        _ => {
            let (subject, comparison, value) = conjunct.as_comparison(|side| column(side).is_some())?;
            let is_simple = matches!(value.op, Op::Constant(_) | Op::Parameter(_) | Op::Slot(_))
                && column(value).is_none();
            Some((column(subject)?, Pushed::Compare(comparison, value.clone()))).filter(|_| is_simple)
        }
    }
}
