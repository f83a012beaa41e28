//! Bind, Execute and Sync that have arrived together, which is how drivers run nearly every statement.
//!
//! Invariant: the client is answered as if the messages had been taken one by one.

use std::any::Any;
use std::rc::Rc;

use context::failure::{Outcome, stoppable};
use governor::boxed;
use parser::{Syntax, ast};
use planner::plan::TimeLiterals;
use smallvec::SmallVec;
use types::{Result, Type, Value};

use super::portal::Progress;
use super::rest::Rest;
use super::run::is_planned_whole;
use super::single_read::SinglePlan;
use super::sink::Sink;
use super::statement::Statement;
use super::{Call, Prepared, Session, Status, is_in_catalog};
use crate::{Client, Formats, OutputColumn};

/// A Bind of the unnamed portal, perhaps a Describe of it, an Execute of all its rows, and a Sync.
pub struct Exchange<'a> {
    pub statement: &'a str,
    pub parameters: SmallVec<[Option<&'a [u8]>; 4]>,
    pub parameter_formats: Formats,
    pub result_formats: Formats,
    pub describes: bool,
}

impl Exchange<'_> {
    fn fits(&self, parameters: &[Type], columns: Option<&[OutputColumn]>) -> bool {
        self.parameters.len() == parameters.len()
            && self.parameter_formats.fit(parameters.len())
            && columns.is_none_or(|columns| self.result_formats.fit(columns.len()))
    }

    /// Answers the messages before its Execute.
    fn acknowledge(&self, columns: Option<&[OutputColumn]>, client: &mut dyn Client) {
        client.bound();
        if self.describes {
            client.describe(columns.zip(Some(&self.result_formats)));
        }
    }
}

/// A prepared statement that can run in an [`Exchange`], since it reads nothing more from the client.
pub struct Exchangeable(Rc<Prepared>);

impl Exchangeable {
    fn statement(&self) -> &Statement {
        self.0.statement.as_ref().expect("it is not empty")
    }

    /// See [`Session::note`].
    pub fn note(&self) -> Option<&Rc<dyn Any>> {
        self.statement().note.get()
    }
}

impl Session {
    #[inline]
    pub fn exchangeable(&mut self, name: &str) -> Option<Exchangeable> {
        let mut prepared = self.prepared.get(name)?;
        if prepared.draft.is_some() {
            self.finalize(name);
            prepared = self.prepared.get(name)?;
        }
        let syntax = &prepared.statement.as_ref()?.syntax;
        let suits = is_planned_whole(syntax) || matches!(syntax, Syntax::TransactionStmt(_));
        suits.then(|| Exchangeable(prepared.clone()))
    }

    /// After an error, the Sync is still to be answered.
    pub async fn exchange(
        &mut self,
        target: &Exchangeable,
        exchange: &Exchange<'_>,
        client: &mut dyn Client,
    ) -> Result<()> {
        self.begin_request();
        if let Some((plan, parameters)) = self.bind_single_read(target, exchange) {
            let start = client.position();
            exchange.acknowledge(plan.program.columns.as_deref(), client);
            let read = self.read_singly(&plan, &parameters, (&exchange.result_formats, start), client).await;
            if target.0.is_deferred && !matches!(read, Ok(false)) {
                self.settle_deferred(exchange.statement, &target.0, &plan);
            }
            match read {
                Ok(false) => {}
                Ok(true) => {
                    self.history = None;
                    self.await_client();
                    return Ok(());
                }
                Err(failure) => return self.conclude(Err(failure)),
            }
        }
        if self.needs_portal(target, exchange) {
            boxed(|| self.exchange_by_portal(exchange, client)).await
        } else {
            boxed(|| self.exchange_directly(target, exchange, client)).await
        }
    }

    /// Whether the exchange is part of something larger, needs a catalog to be bound, may have to be bound again, or is wrong in some way.
    fn needs_portal(&self, target: &Exchangeable, exchange: &Exchange) -> bool {
        use ast::TransactionStmtKind::*;
        let Prepared { parameters, columns, is_deferred, draft, .. } = &*target.0;
        let is_plain = match &target.statement().syntax {
            Syntax::TransactionStmt(control) => {
                !control.chain
                    && matches!(
                        control.kind(),
                        TransStmtBegin | TransStmtStart | TransStmtCommit | TransStmtRollback
                    )
            }
            _ => true,
        };
        !is_plain
            || !self.context.settings().lowers
            || *is_deferred
            || draft.is_some()
            || self.status == Status::Failed
            || self.history.is_some()
            || self.portals.iter().any(|portal| !portal.name.is_empty())
            || parameters.iter().any(|&ty| is_in_catalog(ty))
            || !exchange.fits(parameters, columns.as_deref())
    }

    async fn exchange_directly(
        &mut self,
        target: &Exchangeable,
        exchange: &Exchange<'_>,
        client: &mut dyn Client,
    ) -> Result<()> {
        let (prepared, statement, formats) = (&target.0, target.statement(), &exchange.result_formats);
        self.portals.clear();
        governor::prefetch(&*self.begin().transaction);
        let parameters =
            self.read_parameters(&exchange.parameters, &prepared.parameters, &exchange.parameter_formats)?;
        exchange.acknowledge(prepared.columns.as_deref(), client);
        self.context.activity.begin_statement(statement.shown.get().cloned());
        self.context.forget_effects();
        // Only a statement that is all of its transaction can be run again unseen.
        let may_repeat = self.is_between_transactions() && is_planned_whole(&statement.syntax);
        let (beginning, mut attempt) = (may_repeat.then(|| self.context.mark()), 0);
        let call = Call { statement, prepared: Some(prepared), parameters: &parameters, is_last: true };
        let done = loop {
            let mut sink = Sink::new(client, formats, false);
            match (self.run(call, &mut sink).await, &beginning) {
                (Err(failure), Some(beginning)) if self.has_lost(&failure, attempt) && sink.retract() => {
                    match self.make_way(&failure, &mut attempt).await {
                        Ok(true) => {}
                        stop => break Err(stop.err().unwrap_or(failure)),
                    }
                    let time = self.context.transaction_time.get();
                    self.rollback();
                    self.unsettled_from = None;
                    self.context.go_back_between_transactions(beginning);
                    self.begin();
                    self.context.transaction_time.set(time);
                }
                (done, _) => break done.inspect(|&completion| sink.complete(completion)),
            }
        };
        if self.status != Status::Idle {
            // The client may yet execute or describe it again.
            let progress = match (&done, &prepared.columns) {
                (Ok(completion), Some(_)) => Progress::Fetching(Rest::default(), *completion),
                _ => Progress::Spent,
            };
            self.add_portal("", prepared.clone(), formats.clone(), progress, false);
        }
        self.conclude_at_pace(done.map(drop)).await?;
        if self.status == Status::Idle && self.open.is_some() {
            return protocol::rarely(|| self.sync(client)).await;
        }
        // The Sync has nothing left to commit.
        self.await_client();
        Ok(())
    }

    /// `None` for anything that is amiss, too. The general way finds the right error.
    fn bind_single_read(
        &self,
        target: &Exchangeable,
        exchange: &Exchange,
    ) -> Option<(SinglePlan, Vec<Value>)> {
        let (prepared, statement) = (&target.0, target.statement());
        let is_query = matches!(statement.syntax, Syntax::SelectStmt(_));
        if !is_query || !self.may_read_singly() || prepared.literals.borrow().is_some() {
            return None;
        }
        if prepared.draft.is_some() && !prepared.is_from_earlier_transaction(&self.counts) {
            return None;
        }
        let plan = self.begin_single_read(statement, &prepared.parameters)?;
        let (program, columns) = (&plan.program, plan.program.columns.as_ref()?);
        let is_as_told = match prepared.is_deferred {
            true => program.time_literals == TimeLiterals::None,
            false => {
                let is_same = |told: &Rc<_>| Rc::ptr_eq(told, columns) || told == columns;
                prepared.parameters == program.parameters
                    && prepared.columns.as_ref().is_some_and(is_same)
                    && prepared.labels.borrow().as_ref().is_none_or(|labels| labels.are_those_of(program))
            }
        };
        if !is_as_told || !exchange.fits(&program.parameters, Some(columns)) {
            return None;
        }
        let values =
            self.read_parameters(&exchange.parameters, &program.parameters, &exchange.parameter_formats);
        let values = values.ok()?;
        prepared.note_run(&self.counts);
        self.context.activity.begin_statement(statement.shown.get().cloned());
        Some((plan, values))
    }

    pub(super) fn read_parameters(
        &self,
        parameters: &[Option<&[u8]>],
        types: &[Type],
        formats: &Formats,
    ) -> Result<Vec<Value>> {
        let (context, mut values) = (&*self.context, Vec::with_capacity(parameters.len()));
        if parameters.is_empty() {
            return Ok(values);
        }
        stoppable(|| {
            for (place, (bytes, &ty)) in parameters.iter().zip(types).enumerate() {
                values.push(match bytes {
                    None => Value::Null,
                    Some(bytes) if formats.is_binary(place) => types::parse_binary(ty, bytes, context)?,
                    Some(bytes) => types::parse_text(ty, types::utf8(bytes)?, context)?,
                });
            }
            Ok(values)
        })
    }

    /// The statement has now been run, which fixes the types of its parameters and of its result.
    fn settle_deferred(&mut self, name: &str, deferred: &Prepared, SinglePlan { program, .. }: &SinglePlan) {
        let settled = Prepared {
            columns: program.columns.clone(),
            labels: super::Labels::of(program, &self.context).into(),
            domain_inputs: program.domain_inputs.clone(),
            ..Prepared::new(deferred.statement.clone(), program.parameters.clone())
        };
        self.prepared.insert(name.into(), settled.shared());
    }

    async fn exchange_by_portal(&mut self, exchange: &Exchange<'_>, client: &mut dyn Client) -> Result<()> {
        let Exchange { statement, parameters, parameter_formats, result_formats, describes } = exchange;
        self.bind_portal("", statement, parameters, parameter_formats, result_formats.clone()).await?;
        client.bound();
        if *describes {
            self.describe_portal("", client)?;
        }
        let done: Outcome<()> = self.run_portal("", 0, true, client).await;
        self.conclude_at_pace(done).await?;
        self.sync(client).await
    }
}
