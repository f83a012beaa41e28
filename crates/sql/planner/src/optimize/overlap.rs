//! Serves `&&` and `@>` by the index of an exclusion constraint, in which no two ranges of a group overlap.

use catalog::{Deferral, Index};

use crate::plan::expression::{Expr, Op};
use crate::plan::{KeyValues, Scan};

/// Whether `prefix` names whole groups of the index at this place, and its last key is the range that keeps their rows apart.
pub(super) fn names_disjoint_ranges(scan: &Scan, index: usize, prefix: &[KeyValues]) -> bool {
    let (Index { exclusion, .. }, layout) = (&scan.layout.table.indexes[index], &scan.layout.indexes[index]);
    let Some(rule) = exclusion.as_deref().filter(|rule| index != 0 && rule.equalities() == prefix.len())
    else {
        return false;
    };
    let ([operator], [key]) = (&rule.operators[prefix.len()..], &layout.keys[prefix.len()..]) else {
        return false;
    };
    // A constraint that can be deferred may be broken meanwhile, and a row with a NULL in its group clashes with none.
    rule.deferral == Deferral::NotDeferrable
        && !prefix.iter().any(|values| matches!(values, KeyValues::Null))
        && operator == "&&"
        && key.ty.subtype().is_some()
        && key.ty.member_range().is_none()
        && !layout.order(prefix.len()).descending
}

/// The range, multirange or element with which `conjunct` says that the range `key` has something in common.
pub(super) fn met_by<'a>(key: &Expr, conjunct: &'a Expr) -> Option<&'a Expr> {
    let (Op::Call(operator), [left, right]) = (&conjunct.op, &conjunct.arguments[..]) else { return None };
    // Every range contains the empty one, which it does not overlap.
    let is_element = |value: &Expr| Some(value.ty) == key.ty.subtype();
    let is_range = |value: &Expr| value.ty.subtype() == key.ty.subtype();
    match operator.name {
        "&&" if left.is_same(key) && is_range(right) => Some(right),
        "&&" if right.is_same(key) && is_range(left) => Some(left),
        "@>" if left.is_same(key) && is_element(right) => Some(right),
        "<@" if right.is_same(key) && is_element(left) => Some(left),
        _ => None,
    }
}

/// Whether it is such a condition on a range of which `is_own` holds.
pub(super) fn is_search(conjunct: &Expr, is_own: impl Fn(&Expr) -> bool) -> bool {
    let is_key = |side: &&Expr| side.ty.subtype().is_some() && is_own(side);
    conjunct.arguments.iter().filter(is_key).any(|key| met_by(key, conjunct).is_some())
}
