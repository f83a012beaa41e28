//! Tells where it depends on PostgreSQL's plan whether a changed row keeps the partners that it had.
//!
//! A [recheck](super::recheck) runs no join, so there it might give an answer that is neither PostgreSQL's nor that of a
//! serial order. Such a statement starts afresh if a value by which the partners were chosen has changed. That is always
//! right, so these tests may err towards doubt.

use super::as_semi_join;
use super::recheck::{is_constant_row, is_plainly_correlated};
use crate::plan::expression::{Expr, Op, SubqueryKind};
use crate::plan::{Cte, JoinKind, Node, Plan, Slots};

/// What is known of each WITH query of a statement.
#[derive(Default)]
pub(super) struct WithQueries {
    /// Whether it [is one row of values](is_constant_row).
    pub are_constant: Vec<bool>,
    are_read_again: Vec<bool>,
}

impl WithQueries {
    pub fn of(ctes: &mut [Cte]) -> WithQueries {
        let mut known = WithQueries::default();
        for Cte { plan, may_inline, .. } in ctes {
            known.are_read_again.push(*may_inline && known.is_read_again(plan));
            known.are_constant.push(is_constant_row(plan, &known.are_constant));
        }
        known
    }

    /// Whether PostgreSQL may find other rows of `plan` for a changed row. It remembers no row of a `UNION ALL`, or of
    /// the values that an outer join begins with.
    pub fn is_read_again(&self, plan: &mut Plan) -> bool {
        any_merged(plan, &mut |plan| match &plan.node {
            Node::Append(_) => true,
            Node::CteScan { cte, .. } => self.are_read_again.get(*cte) == Some(&true),
            _ => is_outer_join(plan) && is_constant_row(&mut plan.inputs[0], &self.are_constant),
        })
    }

    /// Whether `conjunct` is an `ANY` or an `EXISTS` that PostgreSQL may or may not make a join of, or whose join may find
    /// new partners. It `is_lateral` if it belongs to a subquery that reads the locked row from outside.
    pub fn has_doubtful_partners(&self, conjunct: &Expr, varying: &Slots, is_lateral: bool) -> bool {
        let varies_with_subquery =
            |expr: &Expr| expr.has_subquery() && expr.reads(|slot| varying.contains(&slot));
        if conjunct.any(&mut |it| matches!(&it.op, Op::Subquery(it) if it.is_in_policy)) {
            return false;
        }
        if let (Op::Quantified { all: false, .. }, [value, Expr { op: Op::Subquery(set), arguments, .. }]) =
            (&conjunct.op, &conjunct.arguments[..])
            && set.kind == SubqueryKind::Set
            && arguments.is_empty()
        {
            return is_lateral
                || conjunct.joined_to_subquery().is_none()
                || varies_with_subquery(value)
                || self.is_read_again(&mut set.plan.clone());
        }
        let Some((_, mut partners, _)) = as_semi_join(conjunct) else { return false };
        is_plainly_correlated(&mut partners)
            && !is_constant_row(&mut partners, &self.are_constant)
            && (is_lateral
                || partners.node.parts().expressions.iter().any(|it| varies_with_subquery(it))
                || self.is_read_again(&mut partners))
    }
}

/// Whether `plan` has an outer join that reads some of the `varying` slots from outside, other than in a subquery that is
/// known not to be merged. PostgreSQL keeps its row or not, by where in that join they are read.
pub(super) fn has_varying_outer_join(plan: &mut Plan, varying: &Slots) -> bool {
    governor::work(1);
    !plan.is_unmerged
        && (is_outer_join(plan) && !plan.free(&[]).is_disjoint(varying)
            || plan.inputs.iter_mut().any(|input| has_varying_outer_join(input, varying)))
}

fn is_outer_join(plan: &Plan) -> bool {
    matches!(&plan.node, Node::Join(join) if join.kind != JoinKind::Inner)
}

/// Whether `test` holds for an operator of `plan` that has only joins, conditions and values above it.
fn any_merged(plan: &mut Plan, test: &mut impl FnMut(&mut Plan) -> bool) -> bool {
    governor::work(1);
    test(plan)
        || matches!(plan.node, Node::Filter(_) | Node::Project(_) | Node::With { .. } | Node::Join(_))
            && plan.inputs.iter_mut().any(|input| any_merged(input, test))
}
