//! Has the list of an `IN` or an `ANY` computed once, if it is the same for all rows.

use super::each_operator;
use crate::plan::Program;
use crate::plan::expression::{Expr, Op, SHORTEST_SORTED};

pub(super) fn compute_once(program: &mut Program) {
    let mut count = 0;
    let mut mark = |expr: &mut Expr| {
        if let (Op::Quantified { .. }, [_, list]) = (&expr.op, &mut expr.arguments[..])
            && is_worth_keeping(list)
        {
            let computed = std::mem::replace(list, Expr::null(list.ty));
            *list = Expr::new(Op::Once(count), vec![computed], list.ty);
            count += 1;
        }
    };
    program.outputs.iter_mut().for_each(|output| output.rewrite(&mut mark));
    each_operator(program, &mut |plan| {
        plan.node.parts().expressions.into_iter().for_each(|expr| expr.rewrite(&mut mark))
    });
}

fn is_worth_keeping(list: &Expr) -> bool {
    let is_cheap = match list.op {
        Op::Constant(_) | Op::Parameter(_) | Op::Subquery(_) => true,
        Op::Array => list.arguments.len() < SHORTEST_SORTED,
        _ => false,
    };
    // Even a stable function may give another value once the statement has changed a setting.
    let may_vary = |part: &Expr| match &part.op {
        Op::Slot(_) | Op::Operand => true,
        Op::Parameter(_) | Op::Cast(_) | Op::Subquery(_) => false,
        op => op.volatility() != types::Volatility::Immutable,
    };
    !is_cheap && !list.is_volatile() && !list.any(&mut |part| may_vary(part))
}
