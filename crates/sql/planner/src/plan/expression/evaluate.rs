//! Evaluates expressions.
//!
//! Evaluation is synchronous, because nearly all of it can be. When it meets a subquery or a
//! sequence it stops and says what it needs. The answer is fetched and noted, and evaluation starts
//! over. Invariant: whatever could give another value the second time is noted too.

use std::cell::RefCell;
use std::cmp::Ordering;

use protocol::HashMap;
use smallvec::SmallVec;
use types::{Environment, Error, Field, Result, Value, Volatility};

use super::lists::{Lists, SHORTEST_SORTED, is_partial_row};
use super::{Comparison, DomainTest, Expr, Op, domain_violation};

/// What one run of a statement remembers from row to row.
#[derive(Default)]
pub struct Answers {
    /// For each subquery, the outer values of its last run and its answer.
    pub of_subqueries: RefCell<HashMap<usize, (Vec<Value>, Value)>>,
    /// By the number of each [`Op::Once`].
    computed: RefCell<HashMap<usize, Value>>,
    lists: RefCell<Lists>,
}

/// All that an expression may read without waiting.
pub struct Inputs<'a> {
    /// The value of each slot.
    pub frame: &'a [Value],
    /// The values of `$1`, `$2` and so on.
    pub parameters: &'a [Value],
    /// `None` outside a running statement.
    pub answers: Option<&'a Answers>,
    /// The session's time, time zone and names.
    pub environment: &'a dyn Environment,
}

/// The values that some nodes of one expression have had for the current row.
pub type Notes<'e> = Vec<(&'e Expr, Value)>;

struct Evaluator<'a, 'e> {
    frame: &'a [Value],
    environment: &'a dyn Environment,
    parameters: &'a [Value],
    answers: Option<&'a Answers>,
    notes: Notes<'e>,
    operand: Value,
    /// Why it stopped, if not for an error: this node needs waiting for, with these arguments.
    request: Option<(&'e Expr, Vec<Value>)>,
    /// It has failed in an [`Op::Uncaught`].
    is_past_handlers: bool,
}

/// The error is `None` if there is a request instead.
type Step<T> = std::result::Result<T, Option<Error>>;

/// The node that needs waiting for, with its arguments, and the notes for the next attempt.
pub type Suspended<'e> = Box<((&'e Expr, Vec<Value>), Notes<'e>)>;

impl Expr {
    /// For an expression that has no parameters and never waits.
    pub fn compute(&self, row: &[Value], environment: &dyn Environment) -> Result<Value> {
        self.compute_with(row, &[], environment)
    }

    /// A value that is already somewhere.
    #[inline]
    fn at_hand<'a>(&'a self, frame: &'a [Value], parameters: &'a [Value]) -> Option<&'a Value> {
        match &self.op {
            Op::Slot(slot) => Some(&frame[*slot]),
            Op::Constant(value) => Some(value),
            Op::Parameter(place) => parameters.get(*place),
            _ => None,
        }
    }

    /// Its value, if that is at hand or one test of values that are. Most expressions of short statements are such.
    #[inline(always)]
    pub fn compute_at_once(&self, frame: &[Value], parameters: &[Value]) -> Option<Value> {
        match (&self.op, &self.arguments[..]) {
            (Op::Compare(comparison), [left, right]) if left.ty != types::Type::RECORD => Some(compare(
                *comparison,
                left.at_hand(frame, parameters)?,
                right.at_hand(frame, parameters)?,
            )),
            (Op::IsNull, [operand]) => Some(operand.at_hand(frame, parameters)?.is_null().into()),
            _ => match self.at_hand(frame, parameters)? {
                Value::Int(number) => Some(Value::Int(*number)),
                other => Some(other.clone()),
            },
        }
    }

    /// For an expression that never waits.
    pub fn compute_with(
        &self,
        row: &[Value],
        parameters: &[Value],
        environment: &dyn Environment,
    ) -> Result<Value> {
        let mut evaluator = Evaluator {
            frame: row,
            environment,
            parameters,
            answers: None,
            notes: Vec::new(),
            operand: Value::Null,
            request: None,
            is_past_handlers: false,
        };
        evaluator.value(self).map_err(|error| error.expect("the binder lets nothing here wait"))
    }

    /// The value, or what must be fetched and added to `notes` before the next attempt.
    #[inline]
    pub fn attempt<'e>(
        &'e self,
        inputs: Inputs,
        notes: Notes<'e>,
    ) -> Result<std::result::Result<Value, Suspended<'e>>> {
        let Inputs { frame, parameters, answers, environment } = inputs;
        let mut evaluator = Evaluator {
            frame,
            environment,
            parameters,
            answers,
            notes,
            operand: Value::Null,
            request: None,
            is_past_handlers: false,
        };
        match evaluator.value(self) {
            Ok(value) => Ok(Ok(value)),
            Err(Some(error)) => Err(error),
            Err(None) => Ok(Err(Box::new((evaluator.request.expect("it stopped to ask"), evaluator.notes)))),
        }
    }
}

impl<'e> Evaluator<'_, 'e> {
    #[inline]
    fn value(&mut self, expr: &'e Expr) -> Step<Value> {
        match expr.compute_at_once(self.frame, self.parameters) {
            Some(value) => Ok(value),
            None => self.compound(expr),
        }
    }

    fn values(&mut self, exprs: &'e [Expr]) -> Step<SmallVec<[Value; 3]>> {
        let mut values = SmallVec::with_capacity(exprs.len());
        for expr in exprs {
            values.push(self.value(expr)?);
        }
        Ok(values)
    }

    fn compound(&mut self, expr: &'e Expr) -> Step<Value> {
        governor::work(expr.arguments.len());
        let arguments = &expr.arguments[..];
        Ok(match &expr.op {
            Op::Constant(_) | Op::Parameter(_) | Op::Slot(_) => unreachable!("these are at hand"),
            Op::Call(function) if function.volatility == Volatility::Volatile => return self.noted(expr),
            Op::Subquery(_) | Op::Effect(_) | Op::Routine(_) => return self.noted(expr),
            Op::Call(function) => function.call(&self.values(arguments)?, self.environment)?,
            Op::Cast(cast) => cast.apply(self.value(&arguments[0])?, self.environment)?,
            Op::BoundOnInput { cast, is_upper } => {
                let bound = |result: &Value| cast.bound_on_input(result.int(), *is_upper, self.environment);
                self.value(&arguments[0])?.non_null().map(bound).into()
            }
            Op::Compare(comparison) => {
                let (left, right) = (self.value(&arguments[0])?, self.value(&arguments[1])?);
                require_alike(&expr.arguments[0], &left, &right)?;
                compare(*comparison, &left, &right)
            }
            Op::CompareRows(comparison) => {
                compare_rows(*comparison, &self.value(&arguments[0])?, &self.value(&arguments[1])?)
            }
            Op::And => decide(false, arguments.iter().map(|argument| self.value(argument)))?,
            Op::Or => decide(true, arguments.iter().map(|argument| self.value(argument)))?,
            Op::Not => self.value(&arguments[0])?.non_null().map(|truth| !truth.bool()).into(),
            Op::IsNull => self.value(&arguments[0])?.is_null().into(),
            Op::FieldsAreNull(wanted) => match self.value(&arguments[0])? {
                Value::Record(fields) => fields.iter().all(|field| field.value.is_null() == *wanted).into(),
                _ => (*wanted).into(),
            },
            Op::IsDistinct => {
                let (left, right) = (self.value(&arguments[0])?, self.value(&arguments[1])?);
                require_alike(&expr.arguments[0], &left, &right)?;
                (left != right).into()
            }
            Op::Case => {
                let (otherwise, branches) = arguments.split_last().expect("CASE has an ELSE");
                for branch in branches.chunks(2) {
                    if matches!(self.value(&branch[0])?, Value::Bool(true)) {
                        return self.value(&branch[1]);
                    }
                }
                self.value(otherwise)?
            }
            Op::Coalesce => {
                let mut values = arguments.iter().map(|argument| self.value(argument));
                values.find(|value| !matches!(value, Ok(Value::Null))).transpose()?.unwrap_or_default()
            }
            Op::Extreme(wanted) => {
                let present = self.values(arguments)?.into_iter().filter(|value| !value.is_null());
                present
                    .reduce(|best, next| if next.cmp(&best) == *wanted { next } else { best })
                    .unwrap_or_default()
            }
            Op::Let => {
                let operand = self.value(&arguments[0])?;
                let outer = std::mem::replace(&mut self.operand, operand);
                let value = self.value(&arguments[1]);
                self.operand = outer;
                value?
            }
            Op::Once(number) => self.once(*number, &arguments[0])?,
            Op::Broken(error) => return Err(Some(error.clone())),
            Op::Operand => self.operand.clone(),
            Op::Collate(_) => self.value(&arguments[0])?,
            Op::SortKey(collation) if *collation == types::Collation::C => {
                self.value(&arguments[0])?.unmarked(arguments[0].ty)?
            }
            Op::SortKey(collation) => collation.sort_key(&self.value(&arguments[0])?)?,
            Op::CollatedExtreme { wanted, collation, ignores_marks } => {
                let key = |value: &Value| match ignores_marks {
                    true => collation.sort_key(value)?.unmarked(arguments[0].ty),
                    false => collation.sort_key(value),
                };
                let present = self.values(arguments)?.into_iter().filter(|value| !value.is_null());
                let keyed = present.map(|value| Ok((key(&value)?, value))).collect::<Result<Vec<_>>>()?;
                let best = keyed
                    .into_iter()
                    .reduce(|best, next| if next.0.cmp(&best.0) == *wanted { next } else { best });
                best.map(|(_, value)| value).into()
            }
            Op::Inline(inline) => match self.values(arguments)? {
                values if inline.routine.strict && values.iter().any(Value::is_null) => Value::Null,
                values => match &inline.search_path {
                    None => inline.body.compute(&values, self.environment)?,
                    Some(path) => {
                        self.environment.along(path, || inline.body.compute(&values, self.environment))?
                    }
                },
            },
            Op::Catch(handlers) => match self.value(&arguments[0]) {
                Err(Some(error)) if !error.is_refusal() && !self.is_past_handlers => {
                    let place =
                        handlers.iter().position(|it| it.iter().any(|it| it.matches(error.code.as_str())));
                    self.value(&arguments[1 + place.ok_or(Some(error))?])?
                }
                value => value?,
            },
            Op::Uncaught => self.value(&arguments[0]).inspect_err(|_| self.is_past_handlers = true)?,
            Op::Domain(test) => test.pass(self.value(&arguments[0])?, self.environment)?,
            Op::Quantified { test, all, sorted } => {
                let (value, array) = (self.value(&arguments[0])?, self.value(&arguments[1])?);
                self.quantified(test, *all, *sorted, &value, &array)?
            }
            Op::Array | Op::Record(_) | Op::Field(_) | Op::Subscript | Op::Slice => {
                structure(expr, &self.values(arguments)?)?
            }
        })
    }

    fn once(&mut self, number: usize, expr: &'e Expr) -> Step<Value> {
        let Some(Answers { computed, .. }) = self.answers else { return self.value(expr) };
        if let Some(value) = computed.borrow().get(&number) {
            return Ok(value.clone());
        }
        let value = self.value(expr)?;
        computed.borrow_mut().insert(number, value.clone());
        Ok(value)
    }

    fn noted(&mut self, expr: &'e Expr) -> Step<Value> {
        governor::work(self.notes.len());
        if let Some((_, value)) = self.notes.iter().rfind(|(node, _)| std::ptr::eq(*node, expr)) {
            return Ok(value.clone());
        }
        let arguments = self.values(&expr.arguments)?;
        match (&expr.op, self.answers) {
            (Op::Call(function), _) => {
                let value = function.call(&arguments, self.environment)?;
                self.notes.push((expr, value.clone()));
                return Ok(value);
            }
            (Op::Subquery(subquery), Some(answers)) => {
                if let Some((_, answer)) =
                    answers.of_subqueries.borrow().get(&subquery.id).filter(|last| last.0 == arguments[..])
                {
                    return Ok(answer.clone());
                }
            }
            _ => {}
        }
        self.request = Some((expr, arguments.into_vec()));
        Err(None)
    }

    fn quantified(&self, test: &Op, all: bool, sorted: bool, value: &Value, array: &Value) -> Result<Value> {
        let Value::Array(items) = array else { return Ok(Value::Null) };
        let membership = if all { Comparison::NotEqual } else { Comparison::Equal };
        let is_flat = sorted || !matches!(items.first(), Some(Value::Array(_)));
        let met = || {
            let answers = self.answers.filter(|_| is_flat && items.len() >= SHORTEST_SORTED)?;
            answers.lists.borrow_mut().sorted(items, sorted)
        };
        let among = |items: &[Value]| {
            let found = items.binary_search(value).is_ok();
            (found || !items[items.len() - 1].is_null()).then_some(found != all).into()
        };
        match *test {
            _ if items.is_empty() => {}
            Op::Compare(_) if value.is_null() => return Ok(Value::Null),
            Op::Compare(comparison) if comparison == membership => {
                if sorted {
                    return Ok(among(items));
                } else if let Some(list) = met() {
                    return Ok(among(&list.items));
                }
            }
            Op::CompareRows(comparison)
                if comparison == membership && sorted && !value.is_null() && !is_partial_row(value) =>
            {
                if items.binary_search(value).is_ok() {
                    return Ok((!all).into());
                } else if let Some(list) = met() {
                    let rows = governor::paced(&list.partial_rows);
                    return decide(!all, rows.map(|row| Ok(compare_rows(comparison, value, row))));
                }
            }
            _ => {}
        }
        let flattened = (!is_flat).then(|| array.elements());
        let results = governor::paced(flattened.as_deref().unwrap_or(items)).map(|item| match test {
            Op::Compare(comparison) => Ok(compare(*comparison, value, item)),
            Op::CompareRows(comparison) => Ok(compare_rows(*comparison, value, item)),
            Op::Call(function) => function.call(&[value.clone(), item.clone()], self.environment),
            other => unreachable!("{other:?} is not a test"),
        });
        decide(!all, results)
    }
}

impl DomainTest {
    fn pass(&self, value: Value, environment: &dyn Environment) -> Result<Value> {
        if self.not_null && value.is_null() {
            return Err(domain_violation(&self.name, None));
        }
        for (name, check) in &self.checks {
            if check.compute(std::slice::from_ref(&value), environment)? == Value::Bool(false) {
                return Err(domain_violation(&self.name, Some(name)));
            }
        }
        Ok(value)
    }
}
/// Builds an array or a record, or takes one apart.
fn structure(expr: &Expr, values: &[Value]) -> Result<Value> {
    Ok(match &expr.op {
        // Among arrays, NULL counts as an empty one.
        Op::Array
            if values.iter().all(Value::is_null)
                && expr.arguments.iter().any(|it| it.ty.element().is_some()) =>
        {
            Vec::<Value>::new().into()
        }
        Op::Array => Value::new_array(values.to_vec())?,
        Op::Record(names) => {
            let fields = names.iter().zip(&expr.arguments).zip(values);
            let field = |((name, argument), value): ((&types::Text, &Expr), &Value)| Field {
                name: name.clone(),
                ty: if argument.ty == types::Type::UNKNOWN { types::Type::TEXT } else { argument.ty },
                value: value.clone(),
            };
            Value::new_record(fields.map(field).collect())?
        }
        _ if values.iter().any(Value::is_null) => Value::Null,
        Op::Field(place) => match &values[0] {
            Value::Array(rows) => rows.iter().map(|row| row.record()[*place].value.clone()).collect(),
            row => row.record()[*place].value.clone(),
        },
        Op::Subscript => types::subscript(&values[0], expr.arguments[0].ty, &values[1..]),
        _ => {
            let bounds: Vec<_> = values[1..].chunks(2).map(|pair| (pair[0].int(), pair[1].int())).collect();
            types::slice(&values[0], expr.arguments[0].ty, &bounds)
        }
    })
}

#[inline]
fn compare(comparison: Comparison, left: &Value, right: &Value) -> Value {
    if left.is_null() || right.is_null() {
        Value::Null
    } else {
        Value::Bool(comparison.holds(left.cmp(right)))
    }
}

/// Fails if these are anonymous records, and their comparison comes to two fields that differ in type.
#[inline]
pub fn require_alike(operand: &Expr, left: &Value, right: &Value) -> Result<()> {
    let (types::Type::RECORD, Value::Record(left), Value::Record(right)) = (operand.ty, left, right) else {
        return Ok(());
    };
    let mut pairs = left.iter().zip(right.iter());
    match pairs.find(|(left, right)| left.ty != right.ty || left.value != right.value) {
        Some((left, right)) if left.ty != right.ty => {
            Err(Error::new(types::code::DATATYPE_MISMATCH, "cannot compare records with dissimilar columns"))
        }
        _ => Ok(()),
    }
}

fn compare_rows(comparison: Comparison, left: &Value, right: &Value) -> Value {
    let mut unknown = false;
    for (left, right) in left.record().iter().zip(right.record()) {
        if left.value.is_null() || right.value.is_null() {
            if !matches!(comparison, Comparison::Equal | Comparison::NotEqual) {
                return Value::Null;
            }
            unknown = true;
        } else if left.value != right.value {
            return comparison.holds(left.value.cmp(&right.value)).into();
        }
    }
    (!unknown).then(|| comparison.holds(Ordering::Equal)).into()
}

/// OR if the `decisive` truth is true, and AND if it is false, with NULL as the unknown.
fn decide<E>(
    decisive: bool,
    truths: impl Iterator<Item = std::result::Result<Value, E>>,
) -> std::result::Result<Value, E> {
    let mut verdict = Value::Bool(!decisive);
    for truth in truths {
        match truth? {
            Value::Bool(truth) if truth == decisive => return Ok(Value::Bool(decisive)),
            Value::Null => verdict = Value::Null,
            _ => {}
        }
    }
    Ok(verdict)
}
