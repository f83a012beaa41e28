//! Comparisons that an index can serve, for conditions that are not written as such.
//!
//! Invariant: each is true wherever its condition is. They only narrow what is read, and the condition is still tested.

use types::Type;

use crate::plan::expression::{Comparison, Expr, Op};

/// What `conjunct` implies about `key`.
pub(super) fn comparisons(conjunct: &Expr, key: &Expr) -> Vec<Expr> {
    let compared = |comparison, value: Expr| Expr::test(Op::Compare(comparison), vec![key.clone(), value]);
    if let (Op::Not, [negated]) = (&conjunct.op, &conjunct.arguments[..]) {
        let opposite = negated.as_comparison(|side| side.is_same(key));
        let opposite = opposite.map(|(_, comparison, value)| compared(comparison.negated(), value.clone()));
        return Vec::from_iter(opposite);
    }
    // A `timestamp` column is cast when it is compared with `now()`, and a `date` when it is compared with any time.
    let is_cast_of_key = |side: &Expr| {
        matches!(&side.op, Op::Cast(cast) if cast.is_between_moments()) && side.arguments[0].is_same(key)
    };
    let Some((Expr { op: Op::Cast(cast), .. }, comparison, value)) = conjunct.as_comparison(is_cast_of_key)
    else {
        return Vec::new();
    };
    let limit = |comparison, is_upper| {
        let bound = Op::BoundOnInput { cast: cast.clone(), is_upper };
        compared(comparison, Expr::new(bound, vec![value.clone()], key.ty))
    };
    let (lower, upper) = (limit(Comparison::GreaterOrEqual, false), limit(Comparison::LessOrEqual, true));
    match comparison {
        Comparison::Equal => vec![lower, upper],
        Comparison::NotEqual => Vec::new(),
        Comparison::Greater | Comparison::GreaterOrEqual => vec![lower],
        Comparison::Less | Comparison::LessOrEqual => vec![upper],
    }
}

/// Reads `key`, `NOT key`, `key IS TRUE` and `key IS FALSE` as equalities.
pub(super) fn truth(conjunct: &Expr, key: &Expr) -> Option<Expr> {
    let value = match (&conjunct.op, &conjunct.arguments[..]) {
        _ if key.ty != Type::BOOL => return None,
        _ if conjunct.is_same(key) => true.into(),
        (Op::Not, [negated]) if negated.is_same(key) => false.into(),
        (Op::Not, [Expr { op: Op::IsDistinct, arguments, .. }]) if arguments[0].is_same(key) => {
            arguments[1].as_constant()?.non_null()?.clone()
        }
        _ => return None,
    };
    Some(Expr::test(Op::Compare(Comparison::Equal), vec![key.clone(), Expr::constant(value, Type::BOOL)]))
}

/// Whether it is `key IS NOT NULL`.
pub(super) fn is_present(conjunct: &Expr, key: &Expr) -> bool {
    matches!(
        (&conjunct.op, &conjunct.arguments[..]),
        (Op::Not, [Expr { op: Op::IsNull, arguments, .. }]) if arguments[0].is_same(key)
    )
}
