//! All that a piece of stored SQL computes, so that its readings by two sets of [rules](catalog::Rules) can be compared.

use catalog::{Holder, Object, View};
use types::Result;

use super::Binder;
use crate::plan::Plan;
use crate::plan::expression::{Expr, Op};

impl Binder<'_> {
    /// The expressions of a part of `object`, with those of its queries and subqueries, in a steady order.
    pub fn reading_of(&self, object: &Object, holder: Holder) -> Result<Vec<Expr>> {
        let mut all = match (object, holder) {
            (Object::View(view), _) => self.expressions_of_view(view)?,
            (Object::Table(table), Holder::Query) if let Some(view) = table.as_view() => {
                self.expressions_of_view(&view)?
            }
            _ => self.expressions_of(object, holder)?,
        };
        let mut done = 0;
        while let Some(expr) = all.get(done).cloned() {
            expr.any(&mut |part| {
                if let Op::Subquery(subquery) = &part.op {
                    add_expressions(&mut subquery.plan.clone(), &mut all);
                    all.push(subquery.output.clone());
                }
                false
            });
            done += 1;
        }
        Ok(all)
    }

    fn expressions_of_view(&self, view: &View) -> Result<Vec<Expr>> {
        let mut binder = Binder { stored_depth: 0, ..self.for_stored().unrestricted() };
        let mut query = binder.view(view)?;
        let mut all = Vec::from_iter(query.outputs.into_iter().map(|output| output.value));
        add_expressions(&mut query.plan, &mut all);
        for mut cte in binder.ctes {
            add_expressions(&mut cte.plan, &mut all);
            all.extend(cte.outputs);
        }
        Ok(all)
    }
}

fn add_expressions(plan: &mut Plan, all: &mut Vec<Expr>) {
    plan.walk(&mut |plan| all.extend(plan.node.parts().expressions.iter().map(|expr| Expr::clone(expr))));
}
