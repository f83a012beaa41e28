//! Finds the conditions that an OR implies, so that they can serve as keys or move towards their tables.

use crate::plan::expression::{Expr, Op};

/// Turns `(a AND b) OR (a AND c)` into `a` and `b OR c`, which is the same in three-valued logic too.
pub(super) fn factor(conjuncts: &mut Vec<Expr>) {
    for conjunct in std::mem::take(conjuncts) {
        if conjunct.op != Op::Or || conjunct.is_volatile() {
            conjuncts.push(conjunct);
            continue;
        }
        let mut alternatives = alternatives(&conjunct);
        let is_common = |part: &&Expr| alternatives[1..].iter().all(|other| other.contains(part));
        let common: Vec<Expr> = alternatives[0].iter().filter(is_common).cloned().collect();
        if common.is_empty() {
            conjuncts.push(conjunct);
            continue;
        }
        alternatives.iter_mut().for_each(|parts| parts.retain(|part| !common.contains(part)));
        conjuncts.extend(common);
        conjuncts.extend(any_of(alternatives));
    }
}

/// What `conjunct` implies that is made only of parts that are `local`, if it is an OR and implies anything.
pub(super) fn implied(conjunct: &Expr, is_local: impl Fn(&Expr) -> bool) -> Option<Expr> {
    if conjunct.op != Op::Or {
        return None;
    }
    let mut alternatives = alternatives(conjunct);
    alternatives.iter_mut().for_each(|parts| parts.retain(|part| is_local(part) && !part.waits()));
    any_of(alternatives)
}

/// Each alternative of an OR, as a list of conjuncts.
pub(super) fn alternatives(or: &Expr) -> Vec<Vec<Expr>> {
    let expand = |part: &Expr| {
        if part.op == Op::Or { alternatives(part) } else { vec![part.clone().into_conjuncts()] }
    };
    or.arguments.iter().flat_map(expand).collect()
}

/// `None` if it always holds, because one alternative asks for nothing.
pub(super) fn any_of(alternatives: Vec<Vec<Expr>>) -> Option<Expr> {
    let all_of =
        |mut parts: Vec<Expr>| if parts.len() > 1 { Some(Expr::test(Op::And, parts)) } else { parts.pop() };
    Some(Expr::test(Op::Or, alternatives.into_iter().map(all_of).collect::<Option<_>>()?))
}
