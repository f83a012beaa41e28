//! Finds the refusals that binding leaves for later: those of a built-in function, for an argument such as a template.
//!
//! Each call is tried with its constant arguments, and with a sample in the place of every other. So the function
//! itself decides, and no list of what it lacks has to be kept in step with it.

use std::rc::Rc;

use catalog::{Holder, Object, Routine};
use types::{Category, Environment, Function, Kind, Result, Type, Value, Volatility, parse_text};

use super::{Binder, Query};
use crate::plan::expression::{Expr, Op};
use crate::plan::{Plan, Program};

/// A sample is the first of these that its type can read.
const SAMPLES: [&str; 3] = ["1", "2001-01-01 01:01:01", "{}"];
/// For text. It has enough numbers for `to_timestamp` to reach the end of a template.
const TEXT_SAMPLE: &str = "1 1 1 1 1 1 1 1";

/// A pass over bound SQL. It reads no table and runs no routine, but it does call `set_config`, which its user must undo.
pub struct DryRun<'a> {
    environment: &'a dyn Environment,
    /// The users' routines that the SQL calls.
    pub callees: Vec<Rc<Routine>>,
    /// A call could not be tried, because its pattern or template is no constant.
    pub has_unknown_pattern: bool,
}

impl Binder<'_> {
    /// Fails if a default, a check or another part of an object would be refused when it is used.
    pub fn dry_run(&self, object: &Object, holder: Holder) -> Result<()> {
        let (mut run, mut binder) = (DryRun::new(self.context), self.for_stored().unrestricted());
        let Query { mut plan, outputs } = match object {
            Object::View(view) => binder.view(view)?,
            Object::Table(table)
                if holder == Holder::Query
                    && let Some(view) = table.as_view() =>
            {
                binder.view(&view)?
            }
            _ => return binder.expressions_of(object, holder)?.iter().try_for_each(|it| run.expression(it)),
        };
        for cte in &mut binder.ctes {
            run.query(&mut cte.plan, &cte.outputs)?;
        }
        run.query(&mut plan, outputs.iter().map(|output| &output.value))
    }
}

impl<'a> DryRun<'a> {
    pub fn new(environment: &'a dyn Environment) -> Self {
        DryRun { environment, callees: Vec::new(), has_unknown_pattern: false }
    }

    /// Fails with the first refusal.
    pub fn program(&mut self, program: &mut Program) -> Result<()> {
        for cte in &mut program.ctes {
            self.query(&mut cte.plan, &cte.outputs)?;
        }
        self.query(&mut program.plan, &program.outputs)
    }

    /// What a text that is put together from constants may come to, with a plain name for every part that varies.
    pub fn sample_text(&self, text: &Expr) -> Option<String> {
        match &text.op {
            Op::Constant(Value::Text(text)) => Some(text.to_string()),
            Op::Call(function) if matches!(function.name, "||" | "concat") => {
                text.arguments.iter().map(|part| self.sample_text(part)).collect()
            }
            Op::Call(function) if function.name == "format" => {
                let parts = text.arguments.iter().map(|part| self.sample_text(part).map(Value::from));
                let parts: Vec<_> = parts.collect::<Option<_>>()?;
                let format = Function::resolve("format", &vec![Type::TEXT; parts.len()]).ok()?;
                Some(format.call(&parts, self.environment).ok()?.text().into())
            }
            _ => Some("x".into()),
        }
    }

    /// The value of an expression that its `parameters` decide. Those that are NULL count as unknown.
    pub fn foresee(&self, expr: &Expr, parameters: &[Value]) -> Option<Value> {
        if matches!(expr.op, Op::And | Op::Or) {
            let decisive = Some(Value::Bool(matches!(expr.op, Op::Or)));
            if expr.arguments.iter().any(|part| self.foresee(part, parameters) == decisive) {
                return decisive;
            }
        }
        let varies = expr.any(&mut |part| match &part.op {
            Op::Parameter(place) => parameters[*place].is_null(),
            Op::Call(function) => function.volatility != Volatility::Immutable,
            Op::Slot(_) => true,
            _ => false,
        });
        let is_decided =
            !varies && !expr.waits() && expr.any(&mut |part| matches!(part.op, Op::Parameter(_)));
        is_decided.then(|| expr.compute_with(&[], parameters, self.environment).ok())?
    }

    fn query<'e>(&mut self, plan: &mut Plan, outputs: impl IntoIterator<Item = &'e Expr>) -> Result<()> {
        self.plan(plan)?;
        outputs.into_iter().try_for_each(|output| self.expression(output))
    }

    fn plan(&mut self, plan: &mut Plan) -> Result<()> {
        plan.node.parts().expressions.iter().try_for_each(|expr| self.expression(expr))?;
        plan.inputs.iter_mut().try_for_each(|input| self.plan(input))
    }

    fn expression(&mut self, expr: &Expr) -> Result<()> {
        governor::work(1);
        expr.arguments.iter().try_for_each(|argument| self.expression(argument))?;
        match &expr.op {
            Op::Call(function) => self.call(function, &expr.arguments)?,
            Op::Quantified { test, .. } if let Op::Call(function) = &**test => {
                self.call_for_each(function, &expr.arguments)?
            }
            Op::Subquery(subquery) => self.query(&mut subquery.plan.clone(), [&subquery.output])?,
            Op::Inline(inline) => self.expression(&inline.body)?,
            Op::Routine(callee) if !self.callees.contains(&callee.routine) => {
                self.callees.push(callee.routine.clone());
            }
            _ => {}
        }
        Ok(())
    }

    /// For `ANY` and `ALL`.
    fn call_for_each(&mut self, function: &Function, arguments: &[Expr]) -> Result<()> {
        let [value, array] = arguments else { return Ok(()) };
        let known = (!varies(array)).then(|| array.compute(&[], self.environment).ok()).flatten();
        let mut unvisited = vec![known.map_or(Op::Operand, Op::Constant)];
        while let Some(element) = unvisited.pop() {
            if let Op::Constant(Value::Array(inner)) = &element {
                unvisited.extend(inner.iter().cloned().map(Op::Constant));
            } else {
                let element = Expr::new(element, Vec::new(), array.ty.element_or_self());
                self.call(function, &[value.clone(), element])?;
            }
        }
        Ok(())
    }

    fn call(&mut self, function: &Function, arguments: &[Expr]) -> Result<()> {
        self.has_unknown_pattern |= patterns_of(function, arguments).any(varies);
        let is_harmless =
            function.volatility != Volatility::Volatile || matches!(function.name, "gen_salt" | "set_config");
        let value = |(position, argument)| self.argument(function, position, argument);
        let values: Option<Vec<_>> = arguments.iter().enumerate().map(value).collect();
        let outcome = match (values.filter(|_| is_harmless), function.kind) {
            (Some(values), Kind::Scalar) => function.call(&values, self.environment).map(drop),
            (Some(values), Kind::Set) => function.rows(&values, self.environment).map(drop),
            _ => Ok(()),
        };
        // Any other error may be the sample's fault, or PostgreSQL's answer too.
        outcome.or_else(|error| if error.is_refusal() { Err(error) } else { Ok(()) })
    }

    fn argument(&self, function: &Function, position: usize, argument: &Expr) -> Option<Value> {
        if !varies(argument) {
            return argument.compute(&[], self.environment).ok();
        }
        let sample = |text| parse_text(argument.ty, text, self.environment).ok();
        if argument.ty.category() != Category::String {
            return SAMPLES.into_iter().filter(|_| argument.ty != Type::UNKNOWN).find_map(sample);
        }
        // Later text mostly names a template, an encoding or the like, so a sample might itself be refused.
        let is_data = position == 0 || matches!(function.name, "format" | "regexp_replace");
        sample(TEXT_SAMPLE).filter(|_| is_data)
    }
}

fn varies(argument: &Expr) -> bool {
    argument.any(&mut |part| matches!(part.op, Op::Slot(_) | Op::Parameter(_) | Op::Operand))
        || argument.waits()
        || argument.is_volatile()
}

/// The arguments that are a regular expression or its flags, a template of a date or a number, or a path in JSON.
fn patterns_of<'e>(function: &Function, arguments: &'e [Expr]) -> impl Iterator<Item = &'e Expr> {
    let takes_one = function.name.starts_with("regexp_")
        || matches!(
            function.name,
            "~" | "~*" | "!~" | "!~*" | "substring" | "to_char" | "to_date" | "to_timestamp"
        );
    let is_text = |it: &Expr| it.ty.category() == Category::String;
    let pattern = arguments.get(1).filter(|it| takes_one && is_text(it) || it.ty == Type::JSONPATH);
    let before_flags = if function.name == "regexp_replace" { 3 } else { 2 };
    let flags =
        arguments.iter().skip(before_flags).find(|it| function.name.starts_with("regexp_") && is_text(it));
    pattern.into_iter().chain(flags)
}
