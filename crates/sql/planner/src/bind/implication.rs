//! Whether the condition of an `ON CONFLICT` vouches for that of a partial index.

use crate::plan::expression::{Comparison, Expr, Op};

/// True only if `needed` holds wherever all of `known` do.
pub fn follows(known: &[Expr], needed: &Expr) -> bool {
    governor::work(known.len());
    known.iter().any(|one| implies(one, needed))
        || match needed.op {
            Op::And => needed.arguments.iter().all(|part| follows(known, part)),
            Op::Or => needed.arguments.iter().any(|part| follows(known, part)),
            _ => false,
        }
}

fn implies(known: &Expr, needed: &Expr) -> bool {
    match (&known.op, &needed.op, &needed.arguments[..]) {
        _ if known.is_same(needed) => true,
        (Op::And, ..) => follows(&known.arguments, needed),
        (Op::Or, ..) => known.arguments.chunks(1).all(|alternative| follows(alternative, needed)),
        (_, Op::Not, [test]) if test.op == Op::IsNull => {
            known.as_comparison(|side| side.is_same(&test.arguments[0])).is_some()
        }
        _ => is_narrower(known, needed).unwrap_or(false),
    }
}

/// `None` unless both compare the same thing with a constant.
fn is_narrower(known: &Expr, needed: &Expr) -> Option<bool> {
    use Comparison::*;
    let (subject, wanted, limit) = needed.as_comparison(|side| side.as_constant().is_none())?;
    let (_, given, bound) = known.as_comparison(|side| side.is_same(subject))?;
    let order = bound.as_constant()?.non_null()?.cmp(limit.as_constant()?.non_null()?);
    let holds_beyond = match given {
        Less | LessOrEqual => matches!(wanted, Less | LessOrEqual | NotEqual) && order.is_le(),
        Greater | GreaterOrEqual => matches!(wanted, Greater | GreaterOrEqual | NotEqual) && order.is_ge(),
        Equal => true,
        NotEqual => wanted == NotEqual && order.is_eq(),
    };
    let includes_bound = given.holds(std::cmp::Ordering::Equal);
    Some(holds_beyond && (!includes_bound || wanted.holds(order)))
}
