//! Lets a routine fill a long array in time that grows with its length. An array's value has no room to grow, so its
//! elements move to a vector for as long as the routine only adds or replaces some.
//!
//! Invariant: while a variable is here, its place among the activation's values is stale, and is never read.

use std::cell::{OnceCell, RefCell};

use context::failure::Outcome;
use parser::plpgsql::{Sql, Target};
use planner::bind::Reference;
use planner::expression::{Expr, Op};
use planner::plan::Node;
use types::{NO_MODIFIER, Result, Value};

use super::activation::Activation;

/// A shorter array is copied for each change.
const SHORTEST: usize = 32;

/// The arrays that are being filled, by the places of their variables.
#[derive(Default)]
pub struct Filled(RefCell<Vec<(usize, Elements)>>);

struct Elements {
    all: Vec<Value>,
    /// The array of those, if it has been read since they last changed.
    whole: OnceCell<Value>,
}

impl Filled {
    pub fn forget(&mut self, is_gone: impl Fn(usize) -> bool) {
        self.0.get_mut().retain(|it| !is_gone(it.0));
    }
}

impl Activation<'_> {
    #[inline]
    pub fn value_of(&self, variable: usize) -> Value {
        match self.filled.0.borrow().iter().find(|it| it.0 == variable) {
            Some((_, Elements { all, whole })) => {
                whole.get_or_init(|| governor::paced(all).cloned().collect()).clone()
            }
            None => self.values[variable].clone(),
        }
    }

    /// The length of the `target`, if it is a long array of one dimension, which need not be tested as a whole.
    fn length_to_fill(&self, target: Reference) -> Option<usize> {
        if target.field.is_some() || self.variables[target.variable].domain.is_some() {
            return None;
        } else if let Some((_, elements)) = self.filled.0.borrow().iter().find(|it| it.0 == target.variable) {
            return Some(elements.all.len());
        }
        let Value::Array(all) = &self.values[target.variable] else { return None };
        let (ty, modifier) = self.scope().type_of(target);
        let is_plain = ty.element().is_some_and(|it| !it.is_record()) && modifier == NO_MODIFIER;
        (is_plain && all.len() >= SHORTEST && !matches!(all[0], Value::Array(_))).then_some(all.len())
    }

    /// Returns false if the `target` must be given a whole new array instead. `index` counts from 1.
    pub fn fill(&mut self, target: Reference, index: &Value, new: &Value) -> Result<bool> {
        let (Some(length), &Value::Int(index @ 1..)) = (self.length_to_fill(target), index) else {
            return Ok(false);
        };
        let (place, filled) = (index as usize - 1, self.filled.0.get_mut());
        if place > length {
            return Ok(false);
        }
        types::check_length(place * size_of::<Value>())?;
        let known = filled.iter().position(|it| it.0 == target.variable).unwrap_or_else(|| {
            let all = governor::paced(self.values[target.variable].array()).cloned().collect();
            filled.push((target.variable, Elements { all, whole: OnceCell::new() }));
            self.values[target.variable] = Value::Null;
            filled.len() - 1
        });
        let Elements { all, whole } = &mut filled[known].1;
        whole.take();
        match all.get_mut(place) {
            Some(old) => old.clone_from(new),
            None => all.push(new.clone()),
        }
        Ok(true)
    }

    /// Does `target := value` if that is `target || element`, or the same by `array_append`. Otherwise returns false.
    pub fn append(&mut self, target: &Target, value: &Sql) -> Outcome<bool> {
        if !self.values.iter().any(|it| matches!(it, Value::Array(all) if all.len() >= SHORTEST))
            && self.filled.0.get_mut().is_empty()
        {
            return Ok(false);
        }
        let Ok(target) = self.find(target) else { return Ok(false) };
        let Some(length) = self.length_to_fill(target) else { return Ok(false) };
        let plan = self.code.plan(value, self.scope(), self.caller.context)?;
        let is_target = |it: &Expr| matches!(it.op, Op::Parameter(place) if plan.inputs[place].0.variable == target.variable);
        let [Expr { op: Op::Call(function), arguments, ty }] = &plan.program.outputs[..] else {
            return Ok(false);
        };
        let [array, element] = &arguments[..] else { return Ok(false) };
        if !matches!(function.name, "||" | "array_append")
            || !is_target(array)
            || element.any(&mut |it| is_target(it))
            || *ty != self.scope().type_of(target).0
            || ty.element() != Some(element.ty)
            || element.waits()
            || plan.is_query
            || !matches!(plan.program.plan.node, Node::Unit)
        {
            return Ok(false);
        }
        let value_of =
            |input: Reference| if input.variable == target.variable { Value::Null } else { self.get(input) };
        let parameters = Vec::from_iter(plan.inputs.iter().map(|input| value_of(input.0)));
        let new = element.compute_with(&[], &parameters, self.caller.context)?;
        Ok(self.fill(target, &Value::Int(length as i64 + 1), &new)?)
    }
}
