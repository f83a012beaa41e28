//! Drives the evaluation of an expression, and runs the subqueries and effects that it stops for.

use std::future::ready;

use context::failure::Outcome;
use futures_util::future::Either;
use governor::pinned;
use planner::expression::{Expr, Inputs, Notes, Op, Subquery, SubqueryKind, Suspended};
use protocol::{HashMap, rarely};
use types::{Error, Result, Value, code};

use crate::Execution;

/// What a subquery that [keeps all its answers](Subquery::keeps_all_answers) has said in one run of its query.
#[derive(Default)]
pub(crate) struct AnswersOfRun {
    run: Option<Value>,
    answers: HashMap<Vec<Value>, Value>,
}

impl Execution<'_> {
    /// Not an async function, so that the usual case costs no more than a call.
    #[inline]
    pub(crate) fn evaluate<'e>(&'e self, expr: &'e Expr) -> impl Future<Output = Outcome<Value>> {
        let attempted = match expr.op {
            Op::Slot(slot) => Ok(Ok(self.get(slot))),
            Op::Parameter(place) => Ok(Ok(self.parameters[place].clone())),
            _ => self.attempt(expr, Vec::new()),
        };
        match attempted {
            Ok(Ok(value)) => Either::Left(ready(Ok(value))),
            Ok(Err(suspended)) => Either::Right(rarely(|| self.resume(expr, suspended))),
            Err(error) => Either::Left(ready(Err(error.into()))),
        }
    }

    /// Replaces the contents of `values`.
    pub(crate) async fn evaluate_all(&self, exprs: &[Expr], values: &mut Vec<Value>) -> Outcome<()> {
        values.clear();
        values.reserve_exact(exprs.len());
        for expr in exprs {
            values.push(self.evaluate(expr).await?);
        }
        Ok(())
    }

    #[inline]
    pub(crate) async fn passes(&self, conjuncts: &[Expr]) -> Outcome<bool> {
        for conjunct in conjuncts {
            if !matches!(self.evaluate(conjunct).await?, Value::Bool(true)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    #[inline]
    pub(super) fn attempt<'e>(
        &self,
        expr: &'e Expr,
        notes: Notes<'e>,
    ) -> Result<std::result::Result<Value, Suspended<'e>>> {
        let inputs = Inputs {
            frame: &self.frame.borrow(),
            parameters: self.parameters,
            answers: Some(&self.answers),
            environment: self.context,
        };
        expr.attempt(inputs, notes)
    }

    async fn resume<'e>(&self, expr: &'e Expr, mut suspended: Suspended<'e>) -> Outcome<Value> {
        loop {
            let ((node, arguments), mut notes) = *suspended;
            let answer = match &node.op {
                Op::Subquery(subquery) if subquery.keeps_all_answers => {
                    pinned(|| self.remembered_subquery(subquery, arguments)).await?
                }
                Op::Subquery(subquery) => self.subquery(subquery, arguments).await?,
                Op::Effect(effect) => pinned(|| self.effect(*effect, &arguments)).await?,
                Op::Routine(callee) => {
                    pinned(|| self.call_routine(callee, &arguments)).await?.pop().unwrap_or_default()
                }
                other => unreachable!("{other:?} never waits"),
            };
            notes.push((node, answer));
            match self.attempt(expr, notes)? {
                Ok(value) => return Ok(value),
                Err(again) => suspended = again,
            }
        }
    }

    async fn remembered_subquery(&self, subquery: &Subquery, outer: Vec<Value>) -> Outcome<Value> {
        if let Some(answer) =
            self.all_answers.borrow().get(&subquery.id).and_then(|it| it.answers.get(&outer))
        {
            return Ok(answer.clone());
        }
        let answer = self.subquery(subquery, outer.clone()).await?;
        let mut all = self.all_answers.borrow_mut();
        let known = all.entry(subquery.id).or_default();
        if known.run.as_ref() != outer.last() {
            *known = AnswersOfRun { run: outer.last().cloned(), ..Default::default() };
        }
        known.answers.insert(outer, answer.clone());
        Ok(answer)
    }

    async fn subquery(&self, subquery: &Subquery, outer: Vec<Value>) -> Outcome<Value> {
        if subquery.kind == SubqueryKind::Exists && self.program.writes {
            self.expect_at_most(&subquery.plan, 1);
        }
        let (mut cursor, mut values, mut memory) =
            (self.open(&subquery.plan), Vec::new(), self.reservation());
        while cursor.next().await? {
            if subquery.kind == SubqueryKind::Scalar && !values.is_empty() {
                let message = "more than one row returned by a subquery used as an expression";
                return Err(Error::new(code::CARDINALITY_VIOLATION, message).into());
            }
            let value = self.evaluate(&subquery.output).await?;
            memory.add(value.size_bytes())?;
            values.push(value);
            if subquery.kind == SubqueryKind::Exists {
                break;
            }
        }
        let answer = match subquery.kind {
            SubqueryKind::Scalar => values.pop().unwrap_or_default(),
            SubqueryKind::Exists => Value::Bool(!values.is_empty()),
            SubqueryKind::Array if subquery.output.ty.element().is_some() => {
                Value::from_accumulated_arrays(values)?
            }
            SubqueryKind::Array => Value::new_array(values)?,
            SubqueryKind::Set => {
                values.sort_unstable();
                values.dedup();
                values.into()
            }
        };
        // Equal numbers can be written differently, as 1.0 and 1.00, and the answer may show which.
        let is_exact = |value: &Value| {
            matches!(value, Value::Null | Value::Bool(_) | Value::Int(_) | Value::Text(_) | Value::Bytes(_))
        };
        if outer.is_empty() || subquery.keeps_answer || !subquery.volatile && outer.iter().all(is_exact) {
            self.answers.of_subqueries.borrow_mut().insert(subquery.id, (outer, answer.clone()));
        }
        Ok(answer)
    }
}
