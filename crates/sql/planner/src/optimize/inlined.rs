//! What becomes of a function in FROM that PostgreSQL replaces with its query, as far as a [second test](super::second_test)
//! has to know. Here it is always called, so only its text can tell.

use catalog::Routine;
use parser::{Syntax, ast, parse, unpack};

use crate::bind::source_of;
use crate::plan::expression::{Expr, Op};
use crate::plan::{Node, Plan};

pub(super) enum Body {
    /// It is not merged into the query, so a changed row keeps what it gave.
    Apart,
    /// It is merged, and its arguments only choose among rows. So a pair lasts if the new arguments give that row too.
    PlainColumns,
}

/// `plan` must be one that PostgreSQL may inline. `None` if it is no function, or its results may be computed from its arguments.
pub(super) fn body_of(plan: &Plan) -> Option<Body> {
    let Node::Functions { calls, .. } = &plan.node else { return None };
    let Expr { op: Op::Routine(callee), arguments, .. } = &calls.first()?.call else { return None };
    let routine = &callee.routine;
    let statements = parse(&source_of(routine)).ok()?;
    let [Syntax::SelectStmt(select)] = &statements[..] else { return Some(Body::Apart) };
    let has_subquery = |argument: &Expr| argument.any(&mut |part| matches!(part.op, Op::Subquery(_)));
    let clauses = [&select.distinct_clause, &select.group_clause, &select.sort_clause];
    if clauses.iter().any(|clause| !clause.is_empty())
        || [&select.having_clause, &select.limit_count, &select.limit_offset].iter().any(|it| it.is_some())
        || select.with_clause.is_some()
        || arguments.iter().any(has_subquery)
    {
        return Some(Body::Apart);
    }
    let is_plain = !select.from_clause.is_empty()
        && select.from_clause.iter().all(is_of_tables)
        && select.target_list.iter().all(|target| is_column(target, routine));
    is_plain.then_some(Body::PlainColumns)
}

/// Whether it is a relation, or an inner join of such.
fn is_of_tables(source: &ast::Node) -> bool {
    match &source.node {
        Some(Syntax::JoinExpr(join)) => {
            join.jointype() == ast::JoinType::JoinInner
                && [&join.larg, &join.rarg].into_iter().flatten().all(|side| is_of_tables(side))
        }
        other => matches!(other, Some(Syntax::RangeVar(_))),
    }
}

/// Whether it is a bare name or a star, and surely no parameter.
fn is_column(target: &ast::Node, routine: &Routine) -> bool {
    let value = unpack!(target, ResTarget).ok().and_then(|target| target.val.as_deref());
    let Some(Ok(reference)) = value.map(|value| unpack!(value, ColumnRef)) else { return false };
    let Some(Ok(first)) = reference.fields.first().map(|first| unpack!(first, String)) else { return true };
    first.sval != routine.name && routine.inputs().all(|parameter| parameter.name != first.sval)
}
