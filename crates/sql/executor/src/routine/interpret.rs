//! The interpreter of PL/pgSQL, which walks its tree.

use context::failure::Outcome;
use context::pace;
use context::suspension::{Frame, Rounds};
use futures_util::future::LocalBoxFuture;
use governor::pinned;
use parser::plpgsql::{
    Action, Block, Body, Branch, CASE_SUBJECT, Declaration, Into, Loop, Query, Sql, Statement, Target,
};
use parser::{Syntax, refuse, syntax_error};
use planner::bind::Reference;
use protocol::rarely;
use types::{Error, Result, Type, Value, code};

use super::activation::{Activation, Origin, Typed, convert};
use super::code::is_planned;
use super::fetch::RowLoop;
use super::query::{Answer, Wanted};

/// Where control goes after a statement.
pub enum Flow<'a> {
    Next,
    /// To the end of the loop or block with this label, or of the innermost loop.
    Leave {
        continues: bool,
        label: Option<&'a str>,
    },
    Return,
}

pub fn check_element_targets(targets: &[Target]) -> Result<()> {
    refuse([(targets.len() > 1, "FOREACH with several variables")])
}

impl<'a> Activation<'a> {
    pub async fn run_body(&mut self, body: &'a Body) -> Outcome<()> {
        let routine = &self.code.routine;
        if !self.is_resuming() {
            self.declare("found", Type::BOOL, false.into());
        }
        let done = self.block(&body.block).await;
        self.leaving(done, || Frame::Call {
            routine: routine.clone(),
            variables: self.variables.clone(),
            values: (0..self.values.len()).map(|variable| self.value_of(variable)).collect(),
            row_count: self.row_count.get(),
        })?;
        if let Some((given, origin)) = self.returned.take() {
            return Ok(self.give_value(given, &origin)?);
        } else if routine.returns_set {
            return Ok(());
        }
        if routine.result != Type::VOID && routine.outputs().next().is_none() {
            let message = "control reached end of function without RETURN";
            return Err(Error::new(code::FUNCTION_EXECUTED_NO_RETURN_STATEMENT, message).into());
        }
        Ok(self.give_outputs()?)
    }

    async fn block(&mut self, block: &'a Block) -> Outcome<Flow<'a>> {
        let mut outer = self.variables.len();
        self.label = block.label.as_str().into();
        if let Some(Frame::Scope(known)) = self.resumed() {
            outer = known;
        } else {
            for declaration in &block.declarations {
                self.declare_variable(declaration).await?;
            }
        }
        let flow = match block.handlers.is_empty() {
            true => self.statements(&block.body).await,
            false => rarely(|| self.guarded(block)).await,
        };
        let flow = self.leaving(flow, || Frame::Scope(outer))?;
        self.forget_beyond(outer);
        Ok(match flow {
            Flow::Leave { label: Some(label), .. } if label == block.label => Flow::Next,
            flow => flow,
        })
    }

    pub async fn declare_variable(&mut self, declaration: &Declaration) -> Outcome<()> {
        match declaration {
            Declaration::Alias { name, of } => {
                let Reference { variable, field } = self.find(of)?;
                refuse([(field.is_some(), "an alias for a field")])?;
                self.declare(name, Type::VOID, Value::Null).alias_of = Some(variable);
            }
            Declaration::Variable { name, ty, not_null, default } => {
                let initial = match default {
                    Some(default) => {
                        Some((self.evaluate(default).await?, self.origin_of_expression(default)?))
                    }
                    None => None,
                };
                self.push(self.variable_of_type(name, ty)?, Value::Null).not_null = *not_null;
                let reference = Reference { variable: self.variables.len() - 1, field: None };
                match (initial, self.variables[reference.variable].domain) {
                    (Some((given, origin)), _) => self.assign_evaluated(reference, given, &origin)?,
                    (None, Some(domain)) => {
                        types::Environment::check_domain(self.caller.context, domain, &Value::Null)?
                    }
                    (None, None) => {}
                }
            }
        }
        Ok(())
    }

    fn assign_evaluated(&mut self, target: Reference, given: Typed, origin: &Origin) -> Result<()> {
        if let (Value::Record(_), Type::RECORD, Some(fields)) = (&given.value, given.ty, &origin.fields) {
            self.adopt_fields(target, fields);
        }
        self.assign_from(target, given, origin)
    }

    pub fn statements<'s>(
        &'s mut self,
        statements: &'a [Statement],
    ) -> LocalBoxFuture<'s, Outcome<Flow<'a>>> {
        pinned(|| async move {
            // With no frame left, the statement at that place is the one that ended the transaction.
            let first = match self.resumed() {
                Some(Frame::Place(place)) => place + usize::from(!self.is_resuming()),
                _ => 0,
            };
            for (place, Statement { line, action }) in statements.iter().enumerate().skip(first) {
                pace(1);
                let mut done = self.statement(action).await;
                if self.may_need_newer_catalog() {
                    done = protocol::rarely(|| self.under_present_catalog(done)).await;
                }
                match self
                    .leaving(done, || Frame::Place(place))
                    .map_err(|failure| self.locate(failure, *line))?
                {
                    Flow::Next => {}
                    flow => return Ok(flow),
                }
            }
            Ok(Flow::Next)
        })
    }

    async fn statement(&mut self, action: &'a Action) -> Outcome<Flow<'a>> {
        match action {
            Action::Block(block) => return self.block(block).await,
            Action::Choose { subject, branches, otherwise } => {
                return self.choose(subject.as_deref(), branches, otherwise.as_deref()).await;
            }
            Action::Loop { label, kind, body } => return pinned(|| self.repeat(label, kind, body)).await,
            Action::Leave { condition: Some(condition), .. } if !self.holds(condition).await? => {}
            Action::Leave { continues, label, .. } => {
                return Ok(Flow::Leave { continues: *continues, label: label.as_deref() });
            }
            Action::Return(None) => return Ok(Flow::Return),
            Action::Return(Some(value)) => {
                let given = self.evaluate(value).await?;
                self.check_composite(&given.value)?;
                self.returned = Some((given, self.origin_of_expression(value)?));
                return Ok(Flow::Return);
            }
            Action::ReturnNext(Some(value)) => {
                let given = self.evaluate(value).await?;
                self.give_value(given, &self.origin_of_expression(value)?)?
            }
            Action::ReturnNext(None) => self.give_outputs()?,
            Action::ReturnQuery(query) => rarely(|| self.return_query(query)).await?,
            Action::Assign { target, subscript: None, value } if self.append(target, value)? => {}
            Action::Assign { target, subscript: None, value } => {
                let (given, target) = (self.evaluate(value).await?, self.find(target)?);
                self.assign_evaluated(target, given, &self.origin_of_expression(value)?)?;
            }
            Action::Assign { target, subscript: Some(subscript), value } => {
                self.check_subscripted(target)?;
                let (index, value) =
                    (self.evaluate_as(subscript, Type::INT4).await?, self.evaluate(value).await?);
                self.assign_element(self.find(target)?, &index, value)?;
            }
            Action::Perform(query) => {
                let answer = pinned(|| self.run_sql(query, Wanted::None)).await?;
                self.note_count(answer.count, true);
            }
            Action::Run { query, into } => pinned(|| self.run(query, into.as_ref())).await?,
            Action::Raise(raise) => rarely(|| self.raise(raise)).await?,
            Action::EndTransaction { commits, chains } => self.end_transaction(*commits, *chains)?,
            Action::RaiseAgain => return Err(self.caught_error()?.clone().into()),
            Action::Assert { condition, message } => {
                rarely(|| self.assert(condition, message.as_deref())).await?
            }
            Action::Diagnostics { stacked, items } => self.get_diagnostics(*stacked, items)?,
        }
        Ok(Flow::Next)
    }

    async fn choose(
        &mut self,
        subject: Option<&Sql>,
        branches: &'a [Branch],
        otherwise: Option<&'a [Statement]>,
    ) -> Outcome<Flow<'a>> {
        let place = match self.resumed() {
            Some(Frame::Place(place)) => place,
            _ => self.place_of_branch(subject, branches).await?,
        };
        let chosen = branches.get(place).map(|branch| &branch.body[..]).or(otherwise);
        let flow =
            self.statements(chosen.ok_or_else(|| Error::new(code::CASE_NOT_FOUND, "case not found"))?).await;
        self.leaving(flow, || Frame::Place(place))
    }

    /// That of the first whose condition holds, or else the one after the last.
    async fn place_of_branch(&mut self, subject: Option<&Sql>, branches: &[Branch]) -> Outcome<usize> {
        let (outer, mut place) = (self.variables.len(), 0);
        if let Some(subject) = subject {
            let Typed { value, ty } = self.evaluate(subject).await?;
            self.declare(CASE_SUBJECT, ty, value);
        }
        while place < branches.len() && !self.holds(&branches[place].condition).await? {
            place += 1;
        }
        self.forget_beyond(outer);
        Ok(place)
    }

    async fn repeat(&mut self, label: &'a str, kind: &'a Loop, body: &'a [Statement]) -> Outcome<Flow<'a>> {
        let outer = if let Some(Frame::Scope(known)) = self.resumed() { known } else { self.variables.len() };
        self.label = label.into();
        let done = match kind {
            Loop::Rows { targets, query } if !self.is_resuming() => {
                rarely(|| self.loop_over(query, RowLoop { label, targets, body })).await
            }
            _ => self.go_round(label, kind, body).await,
        };
        let (flow, has_run) = self.leaving(done, || Frame::Scope(outer))?;
        self.forget_beyond(outer);
        if !matches!(kind, Loop::While(_)) {
            self.set_found(has_run);
        }
        Ok(flow)
    }

    /// Returns where control goes, and whether there was any round.
    async fn go_round(
        &mut self,
        label: &str,
        kind: &'a Loop,
        body: &'a [Statement],
    ) -> Outcome<(Flow<'a>, bool)> {
        let (mut rounds, mut has_run) = match self.resumed() {
            Some(Frame::Rounds(rounds)) => (rounds, true),
            _ => (self.rounds(kind).await?, false),
        };
        while self.is_resuming() || self.begin_round(kind, &mut rounds).await? {
            pace(1);
            has_run = true;
            let done = self.round(label, body).await;
            if let Some(flow) = self.leaving(done, || Frame::Rounds(rounds.clone()))? {
                return Ok((flow, true));
            }
        }
        Ok((Flow::Next, has_run))
    }

    /// Runs a loop's body once. Returns where control goes if that leaves the loop.
    pub async fn round(&mut self, own_label: &str, body: &'a [Statement]) -> Outcome<Option<Flow<'a>>> {
        Ok(match self.statements(body).await? {
            Flow::Leave { continues, label } if label.is_none_or(|label| label == own_label) => {
                (!continues).then_some(Flow::Next)
            }
            Flow::Next => None,
            flow => Some(flow),
        })
    }

    async fn rounds(&mut self, kind: &'a Loop) -> Outcome<Rounds> {
        Ok(match kind {
            Loop::While(_) => Rounds::While,
            Loop::Count { variable, reverse, from, to, step } => {
                let mut numbers = [1; 3];
                for (number, written) in numbers.iter_mut().zip([from, to].into_iter().chain(step)) {
                    let null =
                        || Error::new(code::NULL_VALUE_NOT_ALLOWED, "a bound of FOR loop cannot be null");
                    *number = self.evaluate_as(written, Type::INT4).await?.non_null().ok_or_else(null)?.int();
                }
                let [next, last, step] = numbers;
                if step <= 0 {
                    let message = "BY value of FOR loop must be greater than zero";
                    return Err(Error::new(code::INVALID_PARAMETER_VALUE, message).into());
                }
                self.declare(variable, Type::INT4, Value::Null);
                Rounds::Count { next, last, step: if *reverse { -step } else { step } }
            }
            Loop::Rows { .. } => unreachable!("a loop over rows has rounds only once it has been suspended"),
            Loop::Elements { targets, array } => {
                let Typed { value, ty } = self.evaluate(array).await?;
                let null = || Error::new(code::NULL_VALUE_NOT_ALLOWED, "FOREACH expression must not be null");
                let array = value.non_null().ok_or_else(null)?;
                let element = ty.element().ok_or_else(|| {
                    Error::new(
                        code::DATATYPE_MISMATCH,
                        format!("FOREACH expression must yield an array, not {ty}"),
                    )
                })?;
                check_element_targets(targets)?;
                Rounds::Elements { ty: element, values: array.elements().into(), next: 0 }
            }
        })
    }

    /// Sets the loop's variables for its next round, if there is one.
    async fn begin_round(&mut self, kind: &Loop, rounds: &mut Rounds) -> Outcome<bool> {
        Ok(match (kind, rounds) {
            (Loop::While(Some(condition)), _) => self.holds(condition).await?,
            (_, Rounds::Count { next, last, step }) => {
                let number = std::mem::replace(next, *next + *step);
                *self.values.last_mut().expect("the loop has a counter") = number.into();
                (*last - number) * step.signum() >= 0
            }
            (Loop::Elements { targets, .. }, Rounds::Elements { ty, values, next }) => {
                let Some(value) = values.get(*next).cloned() else { return Ok(false) };
                *next += 1;
                self.assign(self.find(&targets[0])?, Typed { value, ty: *ty }).map(|()| true)?
            }
            (Loop::Rows { targets, .. }, Rounds::Rows { columns, rows, next }) => {
                let Some(row) = rows.get(*next).cloned() else { return Ok(false) };
                *next += 1;
                self.assign_row(targets, columns, row).map(|()| true)?
            }
            _ => true,
        })
    }

    /// A statement of SQL, or `EXECUTE`.
    async fn run(&mut self, query: &Query, into: Option<&Into>) -> Outcome<()> {
        let is_static = matches!(query, Query::Static(_));
        let is_write = matches!(query, Query::Static(sql) if !matches!(sql.syntax, Syntax::SelectStmt(_)));
        let takes_one = into.is_some_and(|into| into.strict || is_write);
        let so_many = if is_static { Wanted::First } else { Wanted::Kept };
        let wanted = into.map_or(Wanted::None, |_| so_many(1 + usize::from(takes_one)));
        let Answer { columns, mut rows, count, .. } = self.run_query(query, wanted).await?;
        match query {
            Query::Static(sql) if matches!(sql.syntax, Syntax::CallStmt(_) | Syntax::DoStmt(_)) => {}
            Query::Static(sql) => self.note_count(count, is_planned(&sql.syntax)),
            Query::Dynamic { .. } => self.note_count(count, false),
        }
        match (into, columns) {
            (None, Some(_)) if is_static => {
                Err(syntax_error("query has no destination for result data").into())
            }
            (None, _) => Ok(()),
            (Some(_), None) => Err(syntax_error("INTO used with a command that cannot return data").into()),
            (Some(into), _) if into.strict && rows.is_empty() => {
                Err(Error::new(code::NO_DATA_FOUND, "query returned no rows").into())
            }
            _ if rows.len() > 1 => {
                Err(Error::new(code::TOO_MANY_ROWS, "query returned more than one row").into())
            }
            (Some(into), Some(columns)) => {
                Ok(self.assign_row(&into.targets, &columns, rows.pop().unwrap_or_default())?)
            }
        }
    }

    fn give_value(&mut self, mut given: Typed, origin: &Origin) -> Result<()> {
        given.value = self.as_member_of_set(given.value);
        self.check_shape(&given.value)?;
        self.give(given, origin)
    }

    async fn return_query(&mut self, query: &Query) -> Outcome<()> {
        let may_be_caught = self.atomic_depth.get() > 0;
        let answer =
            self.run_query(query, if may_be_caught { Wanted::EvenIfItFails } else { Wanted::All }).await;
        if let (Some(made), Err(_)) = (self.made_before_failure.take(), &answer) {
            self.give_answer(*made)?;
        }
        let answer = answer?;
        let count = answer.count;
        self.give_answer(answer)?;
        self.note_count(count, true);
        Ok(())
    }

    fn give_answer(&mut self, Answer { columns, rows, .. }: Answer) -> Result<()> {
        let columns =
            columns.ok_or_else(|| syntax_error("the query of RETURN QUERY does not return tuples"))?;
        let mut given = columns.iter().map(|column| column.ty);
        let fits = match (&self.result_fields, self.code.routine.result) {
            (Some(fields), _) => given.eq(fields.iter().map(|field| field.ty)),
            (None, result) => result == Type::RECORD || given.next() == Some(result) && columns.len() == 1,
        };
        if !fits {
            let message = "structure of query does not match function result type";
            return Err(Error::new(code::DATATYPE_MISMATCH, message));
        }
        rows.into_iter().try_for_each(|row| self.give_row(&columns, row))
    }

    pub fn check_subscripted(&self, target: &Target) -> Result<()> {
        let is_json = self.scope().type_of(self.find(target)?).0 == Type::JSONB;
        refuse([(is_json, "assigning to a subscript of a jsonb variable")])
    }

    fn assign_element(&mut self, reference: Reference, index: &Value, given: Typed) -> Result<()> {
        let (ty, modifier) = self.scope().type_of(reference);
        refuse([(ty == Type::JSONB, "assigning to part of a value of jsonb")])?;
        let element = ty.element().ok_or_else(|| {
            Error::new(code::DATATYPE_MISMATCH, format!("cannot subscript type {ty}, which is not an array"))
        })?;
        let new = convert(given, element, modifier, self.caller.context)?;
        if self.fill(reference, index, &new)? {
            return Ok(());
        }
        let value = types::with_element(&self.get(reference), &new, std::slice::from_ref(index))?;
        self.assign(reference, Typed { value, ty })
    }

    fn note_count(&mut self, count: Option<u64>, sets_found: bool) {
        self.row_count.set(count.unwrap_or(0));
        if let Some(count) = count.filter(|_| sets_found) {
            self.set_found(count > 0);
        }
    }

    /// `FOUND` is declared just before the body's own variables, one of which may hide it.
    fn set_found(&mut self, found: bool) {
        let beyond_parameters = self.variables.iter().enumerate().skip(self.code.routine.parameters.len());
        let place = beyond_parameters.into_iter().find(|(_, variable)| variable.name == "found");
        self.values[place.expect("every body has FOUND").0] = found.into();
    }
}
