//! Bind, Execute and Sync that have arrived together, which is how drivers run nearly every statement.
//!
//! Invariant: the client is answered as if the messages had been taken one by one.

use std::any::Any;
use std::rc::Rc;

use context::failure::{Outcome, stoppable};
use governor::boxed;
use parser::Syntax;
use planner::plan::TimeLiterals;
use smallvec::SmallVec;
use types::{Result, Type, Value};

use super::run::is_planned_whole;
use super::single_read::SinglePlan;
use super::statement::Statement;
use super::{Prepared, Session};
use crate::{Client, Formats};

/// A Bind of the unnamed portal, perhaps a Describe of it, an Execute of all its rows, and a Sync.
pub struct Exchange<'a> {
    pub statement: &'a str,
    pub parameters: SmallVec<[Option<&'a [u8]>; 4]>,
    pub parameter_formats: Formats,
    pub result_formats: Formats,
    pub describes: bool,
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
    pub fn exchangeable(&self, name: &str) -> Option<Exchangeable> {
        let prepared = self.prepared.get(name)?;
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
            client.bound();
            if exchange.describes {
                client.describe(plan.program.columns.as_deref().zip(Some(&exchange.result_formats)));
            }
            match self.read_singly(&plan, &parameters, (&exchange.result_formats, start), client).await {
                Ok(false) => {}
                Ok(true) => {
                    if target.0.is_deferred {
                        self.settle_deferred(exchange.statement, &target.0, &plan);
                    }
                    self.history = None;
                    self.await_client();
                    return Ok(());
                }
                Err(failure) => return self.conclude(Err(failure)),
            }
        }
        boxed(|| self.exchange_by_portal(exchange, client)).await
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
        let plan = self.begin_single_read(statement, &prepared.parameters)?;
        let (program, columns) = (&plan.program, plan.program.columns.as_ref()?);
        let is_as_told = match prepared.is_deferred {
            true => program.time_literals == TimeLiterals::None,
            false => {
                let is_same = |told: &Rc<_>| Rc::ptr_eq(told, columns) || told == columns;
                prepared.parameters == program.parameters && prepared.columns.as_ref().is_some_and(is_same)
            }
        };
        let fits = exchange.parameters.len() == program.parameters.len()
            && exchange.parameter_formats.fit(program.parameters.len())
            && exchange.result_formats.fit(columns.len());
        if !is_as_told || !fits {
            return None;
        }
        let values =
            self.read_parameters(&exchange.parameters, &program.parameters, &exchange.parameter_formats);
        let values = values.ok()?;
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

    /// The statement has now been planned at a snapshot, which fixes the types of its parameters and of its result.
    fn settle_deferred(&mut self, name: &str, deferred: &Prepared, SinglePlan { program, .. }: &SinglePlan) {
        let settled = Prepared {
            statement: deferred.statement.clone(),
            parameters: program.parameters.clone(),
            columns: program.columns.clone(),
            literals: Default::default(),
            is_deferred: false,
            literal_types: Vec::new(),
        };
        self.prepared.insert(name.into(), settled.shared());
    }

    async fn exchange_by_portal(&mut self, exchange: &Exchange<'_>, client: &mut dyn Client) -> Result<()> {
        let Exchange { statement, parameters, parameter_formats, result_formats, describes } = exchange;
        self.bind_portal("", statement, parameters, parameter_formats, result_formats.clone()).await?;
        client.bound();
        if *describes {
            client.describe(self.describe_portal("")?);
        }
        let done: Outcome<()> = self.run_portal("", 0, true, client).await;
        self.conclude_at_pace(done).await?;
        self.sync(client).await
    }
}
