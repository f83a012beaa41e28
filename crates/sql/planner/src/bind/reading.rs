//! All that a piece of stored SQL computes, so that its readings by two sets of [rules](catalog::Rules) can be compared.

use catalog::{Holder, Language, Object, Routine, View};
use parser::{parse, refuse};
use types::{Result, Type};

use super::{Binder, Query, Scope, input_variables, source_of};
use crate::plan::Plan;
use crate::plan::expression::{Expr, Op};

impl Binder<'_> {
    /// The expressions of a part of `object`, with all that they compute on the way, in a steady order.
    pub fn reading_of(&self, object: &Object, holder: Holder) -> Result<Vec<Expr>> {
        Ok(with_hidden_parts(match (object, holder) {
            (Object::View(view), _) => self.expressions_of_view(view)?,
            (Object::Table(table), Holder::Query) if let Some(view) = table.as_view() => {
                self.expressions_of_view(&view)?
            }
            (Object::Table(table), Holder::PartitionKey) if let Some(router) = self.router(table)? => {
                let orders = router.collations.iter();
                let orders = orders.map(|&it| Expr::new(Op::Collate(it), Vec::new(), Type::TEXT));
                router.keys.iter().cloned().chain(orders).collect()
            }
            (Object::Type(ty), Holder::Check(oid)) if let Some(domain) = ty.domain() => {
                let checks = self.domain_checks(ty, domain)?.into_iter().zip(&domain.checks);
                checks.filter(|(_, check)| check.oid == oid).map(|((_, test), _)| test).collect()
            }
            _ => self.expressions_of(object, holder)?,
        }))
    }

    /// Likewise for the statements of a routine in SQL.
    pub fn reading_of_body(&self, routine: &Routine) -> Result<Vec<Expr>> {
        refuse([(routine.language != Language::Sql, "binding this body before it runs")])?;
        let (variables, mut all) = (input_variables(routine, self.catalog), Vec::new());
        for statement in parse(&source_of(routine))? {
            let mut binder = self.for_reading().in_scope(Some(Scope::of_body(routine, &variables)));
            let query = binder.statement(&statement)?;
            all.extend(binder.expressions_of_query(query));
        }
        Ok(with_hidden_parts(all))
    }

    fn for_reading(&self) -> Binder<'_> {
        Binder { stored_depth: 0, ..self.for_stored().unrestricted() }
    }

    fn expressions_of_view(&self, view: &View) -> Result<Vec<Expr>> {
        let mut binder = self.for_reading();
        let query = binder.view(view)?;
        Ok(binder.expressions_of_query(query))
    }

    fn expressions_of_query(self, mut query: Query) -> Vec<Expr> {
        let mut all = Vec::from_iter(query.outputs.into_iter().map(|output| output.value));
        add_expressions(&mut query.plan, &mut all);
        for mut cte in self.ctes {
            add_expressions(&mut cte.plan, &mut all);
            all.extend(cte.outputs);
        }
        all
    }
}

/// Adds what no walk over arguments finds: subqueries, the bodies of inlined functions, and the checks of domains.
fn with_hidden_parts(mut all: Vec<Expr>) -> Vec<Expr> {
    let mut done = 0;
    while let Some(expr) = all.get(done).cloned() {
        expr.any(&mut |part| {
            match &part.op {
                Op::Subquery(subquery) => {
                    add_expressions(&mut subquery.plan.clone(), &mut all);
                    all.push(subquery.output.clone());
                }
                Op::Inline(inline) => all.push(inline.body.clone()),
                Op::Domain(test) => all.extend(test.checks.iter().map(|check| check.1.clone())),
                _ => {}
            }
            false
        });
        done += 1;
    }
    all
}

fn add_expressions(plan: &mut Plan, all: &mut Vec<Expr>) {
    plan.walk(&mut |plan| all.extend(plan.node.parts().expressions.iter().map(|expr| Expr::clone(expr))));
}
