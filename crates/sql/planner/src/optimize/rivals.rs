//! Lists the [paths](Path) that a scan might do best by. The executor picks one when it has the parameters.
//!
//! Invariant: each path that is open leads to every row that passes all of the conditions.

use super::access::{self, Choice};
use super::{Wish, disjunction};
use crate::plan::expression::{Comparison, Expr, Op};
use crate::plan::implication::{follows, with_value};
use crate::plan::{Access, Path, Rivals, Scan, Slots};

/// A scan that finds many rows tries each of its paths, so it has no more than this.
const MOST_PATHS: usize = 12;
/// An OR with more alternatives is not divided among indexes.
const MOST_ALTERNATIVES: usize = 32;

struct Candidate {
    path: Path,
    /// By the rules.
    cost: f64,
    /// The columns whose conditions narrow it. Empty for a union, which narrows in a way of its own.
    narrowed: Slots,
}

impl Candidate {
    fn new(scan: &Scan, Choice { access, cost, .. }: Choice, unless: &[Expr]) -> Candidate {
        let (index, mut narrowed) = (&scan.layout.indexes[access.index], Slots::new());
        let is_doubtful = cost == access::DOUBTFUL;
        let keys = &index.keys[..access::narrowed_keys(&access).max(is_doubtful.into())];
        keys.iter().chain(&index.predicate).for_each(|part| part.add_slots_to(&mut narrowed));
        Candidate { path: Path { parts: vec![access], unless: unless.to_vec(), is_doubtful }, cost, narrowed }
    }

    fn narrows(&self) -> bool {
        !self.narrowed.is_empty() || self.path.parts.len() > 1
    }

    /// Whether it does about as well as `other`, whatever the data.
    fn outdoes(&self, other: &Candidate, scan: &Scan, wish: &Wish) -> bool {
        other.path.parts.len() == 1
            && self.path.parts.len() == 1
            && self.path.unless.iter().all(|guard| other.path.unless.contains(guard))
            && self.narrowed.is_superset(&other.narrowed)
            && (self.path.is_ordered() || !other.path.is_ordered() || wish.limit.is_none())
            && (!self.path.asks_every_bucket(scan) || other.path.asks_every_bucket(scan))
    }
}

/// `None` if nothing could do much better than the access that the rules have `chosen`. Otherwise that may be replaced
/// with one that gives the order wished for.
pub(super) fn of(scan: &Scan, conjuncts: &[Expr], wish: &Wish, chosen: &mut Access) -> Option<Box<Rivals>> {
    if access::is_settled(scan, chosen) || conjuncts.is_empty() || conjuncts.iter().any(Expr::is_volatile) {
        return None;
    }
    let mut all =
        Vec::from_iter(access::choices(scan, conjuncts, wish).map(|it| Candidate::new(scan, it, &[])));
    for (assumed, unless) in assumptions(scan, conjuncts) {
        let conjuncts = [conjuncts, &assumed].concat();
        all.extend(access::choices(scan, &conjuncts, wish).map(|it| Candidate::new(scan, it, &unless)));
    }
    all.extend(conjuncts.iter().filter_map(|conjunct| union(scan, conjunct, conjuncts)));
    let stops_early =
        |it: &Candidate| wish.limit.is_some() && (it.path.is_ordered() || wish.order.is_empty());
    all.retain(|it| it.narrows() || stops_early(it));
    if all.iter().any(|it| it.narrows() && !it.path.is_doubtful) {
        // A scan without rivals is cheaper, and another index is likely to do.
        all.retain(|it| !it.path.is_doubtful);
    }
    all.sort_by(|left, right| left.cost.total_cmp(&right.cost));
    let mut kept = Vec::<Candidate>::new();
    for candidate in all {
        if !kept.iter().any(|earlier| earlier.outdoes(&candidate, scan, wish)) && kept.len() < MOST_PATHS {
            kept.push(candidate);
        }
    }
    let mut paths = Vec::from_iter(kept.into_iter().map(|it| it.path));
    let is_plain = |path: &Path| path.parts.len() == 1 && path.unless.is_empty();
    if paths.len() <= 1 && paths.iter().all(|path| is_plain(path) && !path.is_doubtful) {
        return None;
    }
    let in_order = paths.iter().find(|path| is_plain(path) && path.is_ordered());
    let order = match in_order.filter(|_| chosen.ordered || wish.limit.is_some()) {
        Some(path) => {
            *chosen = path.parts[0].clone();
            wish.order.clone()
        }
        None => {
            for access in paths.iter_mut().flat_map(|path| &mut path.parts).chain([chosen]) {
                (access.ordered, access.reverse) = (false, false);
            }
            Vec::new()
        }
    };
    Some(Box::new(Rivals { paths, order, ..Rivals::default() }))
}

/// Whether some OR among `conjuncts` has an index for each of its alternatives.
pub(super) fn has_union(scan: &Scan, conjuncts: &[Expr]) -> bool {
    conjuncts.iter().any(|conjunct| union(scan, conjunct, conjuncts).is_some())
}

/// For an OR, the best index for each alternative.
fn union(scan: &Scan, or: &Expr, conjuncts: &[Expr]) -> Option<Candidate> {
    if or.op != Op::Or || scan.layout.indexes.len() == 1 || or.arguments.len() > MOST_ALTERNATIVES {
        return None;
    }
    let (unless, alternatives) = switches_and_alternatives(scan, or);
    let plain = Vec::from_iter(conjuncts.iter().filter(|it| it.op != Op::Or).cloned());
    let (mut parts, mut cost, anything) = (Vec::<Access>::new(), 0.0, Wish::default());
    for own in alternatives {
        let all = [&own[..], &plain].concat();
        let is_narrowed_by_own = |candidate: &Candidate| {
            let is_key =
                |slot: usize| slot.checked_sub(scan.first).is_some_and(|it| candidate.narrowed.contains(&it));
            !candidate.path.parts[0].ranges.is_empty() && own.iter().any(|conjunct| conjunct.reads(is_key))
        };
        let candidates = access::choices(scan, &all, &anything).map(|it| Candidate::new(scan, it, &[]));
        let mut best =
            candidates.filter(is_narrowed_by_own).min_by(|left, right| left.cost.total_cmp(&right.cost))?;
        let access = best.path.parts.remove(0);
        cost += best.cost;
        match parts.iter_mut().find(|part| part.index == access.index) {
            Some(part) => part.widen_to(access),
            None => parts.push(access),
        }
    }
    (parts.len() > 1).then(|| Candidate {
        path: Path { parts, unless, is_doubtful: false },
        cost,
        narrowed: Slots::new(),
    })
}

fn is_switch(scan: &Scan, test: &Expr) -> bool {
    !test.reads(|slot| scan.slots().contains(&slot)) && !test.waits()
}

/// The alternatives of an OR that read no column, and then the others, each as its conjuncts.
fn switches_and_alternatives(scan: &Scan, or: &Expr) -> (Vec<Expr>, Vec<Vec<Expr>>) {
    let (switches, others): (Vec<_>, _) = disjunction::alternatives(or)
        .into_iter()
        .partition(|parts| parts.iter().all(|it| is_switch(scan, it)));
    (switches.into_iter().map(|parts| Expr::test(Op::And, parts)).collect(), others)
}

/// Further conditions that every wanted row meets unless some tests of the parameters are true, each with those tests.
fn assumptions(scan: &Scan, conjuncts: &[Expr]) -> Vec<(Vec<Expr>, Vec<Expr>)> {
    let mut all =
        Vec::from_iter(conjuncts.iter().filter_map(|it| optional_filter(scan, it)).take(MOST_PATHS));
    if all.len() > 1 {
        // An index of several columns needs their filters together.
        let (assumed, unless): (Vec<_>, Vec<_>) = all.iter().cloned().unzip();
        all.push((assumed.concat(), unless.concat()));
    }
    for index in &scan.layout.indexes {
        let predicate = index.predicate.iter().map(|needed| needed.shifted(scan.first));
        let unproven = Vec::from_iter(predicate.filter(|needed| !follows(conjuncts, needed)));
        let unless: Option<Vec<_>> =
            unproven.iter().map(|needed| failure_of(scan, needed, conjuncts)).collect();
        all.extend(unless.filter(|unless| !unless.is_empty()).map(|unless| (unproven, unless)));
    }
    all
}

/// Reads `$1 IS NULL OR a = $1`, `a = COALESCE($1, a)` and `CASE WHEN $1 IS NULL THEN true ELSE a = $1 END`.
fn optional_filter(scan: &Scan, conjunct: &Expr) -> Option<(Vec<Expr>, Vec<Expr>)> {
    match (&conjunct.op, &conjunct.arguments[..]) {
        (Op::Or, parts) if parts.len() <= MOST_ALTERNATIVES => {
            let (switches, mut others) = switches_and_alternatives(scan, conjunct);
            match others.len() {
                _ if switches.is_empty() => None,
                0 => None,
                1 => Some((others.remove(0), switches)),
                _ => Some((vec![disjunction::any_of(others)?], switches)),
            }
        }
        (Op::Case, [test, then, otherwise]) if is_switch(scan, test) => Some(match is_switch(scan, then) {
            true => (otherwise.clone().into_conjuncts(), vec![test.clone()]),
            false => (then.clone().into_conjuncts(), vec![is_not_true(test.clone())]),
        }),
        _ => {
            let (either, comparison, column) = conjunct.as_comparison(|side| side.op == Op::Coalesce)?;
            let value =
                either.arguments.first().filter(|it| is_switch(scan, it) && !is_switch(scan, either))?;
            let assumed = Expr::test(Op::Compare(comparison), vec![value.clone(), column.clone()]);
            Some((vec![assumed], vec![Expr::test(Op::IsNull, vec![value.clone()])]))
        }
    }
}

/// For `state = $1` and an index of the rows `WHERE state = 'open'`, a test of whether `$1` is anything else.
fn failure_of(scan: &Scan, needed: &Expr, conjuncts: &[Expr]) -> Option<Expr> {
    conjuncts.iter().find_map(|conjunct| {
        let (column, comparison, value) = conjunct.as_comparison(|side| !is_switch(scan, side))?;
        let is_given =
            comparison == Comparison::Equal && is_switch(scan, value) && value.as_constant().is_none();
        let test = (is_given && !is_switch(scan, needed)).then(|| with_value(needed, column, value))?;
        test.map(is_not_true)
    })
}

fn is_not_true(test: Expr) -> Expr {
    Expr::test(Op::IsDistinct, vec![test, Expr::constant(true, types::Type::BOOL)])
}
