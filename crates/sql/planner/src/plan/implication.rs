//! Whether the condition of a query or an `ON CONFLICT` vouches for that of a partial index.

use types::{Fixed, Type, Value, Volatility};

use crate::plan::expression::{Comparison, Expr, Op};

/// True only if `needed` holds wherever all of `known` do.
pub fn follows(known: &[Expr], needed: &Expr) -> bool {
    governor::work(known.len());
    known.iter().any(|one| implies(one, needed))
        || match needed.op {
            Op::And => needed.arguments.iter().all(|part| follows(known, part)),
            Op::Or => needed.arguments.iter().any(|part| follows(known, part)),
            _ => spelt_out(needed).is_some_and(|parts| parts.iter().all(|part| follows(known, part))),
        }
}

/// The comparisons that `test` stands for, if it compares something with all of a few constants, as `NOT IN` does.
fn spelt_out(test: &Expr) -> Option<Vec<Expr>> {
    /// As in PostgreSQL.
    const MOST_ITEMS: usize = 100;
    let (Op::Quantified { test: op, all: true, .. }, [subject, list]) = (&test.op, &test.arguments[..])
    else {
        return None;
    };
    let is_plain = matches!(**op, Op::Compare(_)) && subject.ty.element().is_none();
    let (items, ty) = (list.as_constant()?.non_null().filter(|_| is_plain)?.elements(), list.ty.element()?);
    let compare = |item| Expr::test(Op::clone(op), vec![subject.clone(), Expr::constant(item, ty)]);
    (items.len() <= MOST_ITEMS).then(|| items.into_iter().map(compare).collect())
}

fn implies(known: &Expr, needed: &Expr) -> bool {
    match (&known.op, &needed.op, &needed.arguments[..]) {
        _ if known.is_same(needed) => true,
        (Op::And, ..) => follows(&known.arguments, needed),
        (Op::Or, ..) => known.arguments.chunks(1).all(|alternative| follows(alternative, needed)),
        _ if holds_for_each_value(known, needed) => true,
        _ if let Some(parts) = spelt_out(known) => parts.iter().any(|part| implies(part, needed)),
        (Op::Quantified { test, all: false, .. }, Op::Not, [is_null]) if is_null.op == Op::IsNull => {
            matches!(**test, Op::Compare(_)) && known.arguments[0].is_same(&is_null.arguments[0])
        }
        (_, Op::Not, [test]) if test.op == Op::IsNull => {
            known.as_comparison(|side| side.is_same(&test.arguments[0])).is_some()
        }
        _ => is_narrower(known, needed).unwrap_or(false),
    }
}

/// Whether `known` leaves something only a few constant values, with each of which `needed` is true.
fn holds_for_each_value(known: &Expr, needed: &Expr) -> bool {
    let Some((subject, values)) = possible_values(known) else { return false };
    governor::paced(values).all(|value| {
        let test = with_value(needed, subject, &Expr::constant(value, subject.ty));
        test.is_some_and(|test| matches!(test.compute(&[], &Fixed::default()), Ok(Value::Bool(true))))
    })
}

fn possible_values(known: &Expr) -> Option<(&Expr, Vec<Value>)> {
    if let Some((subject, comparison, value)) = known.as_comparison(|side| side.as_constant().is_none()) {
        return match (comparison, value.as_constant()?) {
            (Comparison::Equal, value) => Some((subject, vec![value.clone()])),
            (Comparison::NotEqual, Value::Bool(truth)) => Some((subject, vec![Value::Bool(!truth)])),
            _ => None,
        };
    }
    match (&known.op, &known.arguments[..]) {
        (Op::Quantified { test, all: false, .. }, [subject, list])
            if **test == Op::Compare(Comparison::Equal) =>
        {
            let list = list.as_constant()?.non_null().filter(|_| subject.ty.element().is_none())?;
            Some((subject, list.elements()))
        }
        (Op::Not, [Expr { op: Op::IsDistinct, arguments, .. }]) => {
            Some((&arguments[0], vec![arguments[1].as_constant()?.clone()]))
        }
        (Op::Not, [subject]) => Some((subject, vec![Value::Bool(false)])),
        (Op::IsNull, [subject]) => Some((subject, vec![Value::Null])),
        _ => (known.ty == Type::BOOL).then(|| (known, vec![Value::Bool(true)])),
    }
}

/// What `test` comes to where `subject` equals `value`. `None` if it reads anything else, or could tell equal values
/// apart, as a cast to text does 1.0 and 1.00.
pub fn with_value(test: &Expr, subject: &Expr, value: &Expr) -> Option<Expr> {
    let only_compares = match &test.op {
        _ if test.is_same(subject) => return Some(value.clone()),
        _ if !test.reads(|_| true) && test.volatility() == Volatility::Immutable => {
            return Some(test.clone());
        }
        Op::Quantified { test, .. } => matches!(**test, Op::Compare(_)),
        op => matches!(op, Op::And | Op::Or | Op::Not | Op::IsNull | Op::IsDistinct | Op::Compare(_)),
    };
    let parts = test.arguments.iter().map(|part| with_value(part, subject, value));
    Some(Expr::test(only_compares.then(|| test.op.clone())?, parts.collect::<Option<_>>()?))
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
