//! Runs a pipeline's transaction again after a conflict, although its client may have had some of the answers.
//!
//! Invariant: the new transaction takes the old one's place only if every statement has given the same rows, count,
//! notices and COPY data, and the client has not been told of a lock. Otherwise nothing is left of either.
//! But if none of the answers has left the gateway, they are taken back, and the client is given the new ones.

use std::ops::Range;
use std::rc::Rc;

use executor::context::Mark;
use executor::failure::{Failure, Outcome};
use parser::{Syntax, ast};
use types::{Value, code};

use super::rest::Rest;
use super::run::can_repeat;
use super::sink::Sink;
use super::{Call, Prepared, Session, Status};
use crate::{Client, Completion, Formats};

/// A longer pipeline is not run again: its conflict goes to the client.
const LONGEST_HISTORY: usize = 4096;

/// What a pipeline's transaction has run.
pub struct History {
    beginning: Mark,
    steps: Vec<Step>,
    /// Where the answer starts of the first statement that took a lock for its own sake.
    first_lock: Option<u64>,
    /// Some message has done what other answers, or an earlier error, would have to undo.
    has_fixed_answers: bool,
    has_new_unnamed_statement: bool,
}

/// A statement of a pipeline, and what it gave.
struct Step {
    prepared: Rc<Prepared>,
    parameters: Vec<Value>,
    formats: Formats,
    result: (Completion, Option<u64>),
    /// Where that is in the output. Between two steps lie the answers to Parse, Bind and Describe.
    answer: Range<u64>,
}

impl History {
    /// A replay lets go of all locks. A client that has heard of one may be acting in the belief that it is alone.
    fn may_be_replayed(&self, client: &dyn Client) -> bool {
        self.first_lock.is_none_or(|position| client.sent_position() <= position)
    }

    /// Where the first step's answer starts, and all the output from there on.
    fn take_answers_back(&self, client: &mut dyn Client) -> Option<(u64, Vec<u8>)> {
        let start = self.steps.first().filter(|_| !self.has_fixed_answers)?.answer.start;
        Some((start, client.take_back(start)?))
    }

    /// To be called when a statement or a portal of this name is made or closed.
    pub fn note_name(&mut self, name: &str) {
        self.has_fixed_answers |= !name.is_empty();
    }

    pub fn note_statement(&mut self, name: &str) {
        self.note_name(name);
        self.has_new_unnamed_statement |= name.is_empty();
    }

    /// To be called once the last step's answer is whole.
    pub fn end_answer(&mut self, position: u64) {
        self.steps.last_mut().into_iter().for_each(|step| step.answer.end = position);
    }
}

impl Session {
    /// Runs a statement of the extended protocol, whose earlier results cannot be taken back.
    pub(super) async fn run_in_pipeline(
        &mut self,
        call: Call<'_>,
        prepared: &Rc<Prepared>,
        sink: &mut Sink<'_>,
    ) -> Outcome<Completion> {
        let (is_first, mut history) = (self.is_between_transactions(), self.history.take());
        if is_first || history.is_none() {
            self.context.forget_deeds();
        }
        if is_first {
            history = Some(History {
                beginning: self.context.mark(),
                steps: Vec::new(),
                first_lock: None,
                has_fixed_answers: false,
                has_new_unnamed_statement: false,
            });
        }
        let mut history = history.filter(|it| it.steps.len() < LONGEST_HISTORY && can_repeat(call.statement));
        sink.digest = (history.is_some() && !call.is_last).then_some(0);
        let mut attempt = 0;
        let completion = loop {
            match (self.run(call, sink).await, &mut history) {
                (Err(failure), Some(history))
                    if failure.is_conflict()
                        && history.may_be_replayed(sink.client)
                        && !self.open.as_ref().is_some_and(|open| open.has_started_portals)
                        && sink.retract() =>
                {
                    Box::pin(self.replay(failure, history, &mut attempt, sink.client)).await?;
                    sink.start = sink.client.position();
                }
                (done, _) => break done?,
            }
        };
        let is_rolled_back = matches!(&call.statement.syntax, Syntax::TransactionStmt(control) if control.kind() == ast::TransactionStmtKind::TransStmtRollbackTo);
        let is_paused = sink.rest.as_ref().is_some_and(Rest::is_running);
        self.history = history.filter(|_| !call.is_last && !is_rolled_back && !is_paused);
        match (&mut self.history, &self.open) {
            (Some(history), Some(open)) if !open.has_started_portals => {
                if history.first_lock.is_none() && open.transaction.has_asked_for_locks() {
                    history.first_lock = Some(sink.start);
                }
                // The rest of its rows may have been fetched by other messages.
                history.has_fixed_answers |= sink.unkept > 0;
                history.steps.push(Step {
                    prepared: prepared.clone(),
                    parameters: call.parameters.to_vec(),
                    formats: sink.formats.clone(),
                    result: (completion, sink.digest),
                    answer: sink.start..sink.start,
                });
            }
            (history, _) => *history = None,
        }
        Ok(completion)
    }

    pub(super) async fn commit_pipeline(&mut self, client: &mut dyn Client) -> Outcome<()> {
        let (mut history, mut attempt) = (self.history.take(), 0);
        loop {
            match (self.commit().await, &mut history) {
                (Err(failure), Some(history)) if failure.is_conflict() && history.may_be_replayed(client) => {
                    self.replay(failure, history, &mut attempt, client).await?
                }
                (done, _) => {
                    self.send_trace(client);
                    return done;
                }
            }
        }
    }

    /// Brings a new transaction to where the one that met `conflict` was. Fails with the conflict if
    /// a result is different and cannot be taken back.
    async fn replay(
        &mut self,
        mut conflict: Failure,
        history: &mut History,
        attempt: &mut u32,
        client: &mut dyn Client,
    ) -> Outcome<()> {
        // A commit that failed has ended its block already.
        let status = if self.status == Status::Idle { Status::Idle } else { Status::Failed };
        let (time, mut as_told) = (self.context.transaction_time.get(), None);
        let (portals, mut taken_back) = (std::mem::take(&mut self.portals), None::<(u64, Vec<u8>)>);
        while self.make_way(attempt).await {
            self.rollback();
            as_told.get_or_insert_with(|| self.context.mark());
            self.context.go_back_between_transactions(&history.beginning);
            self.begin();
            self.context.transaction_time.set(time);
            if let Some((start, output)) = &taken_back {
                match self.answer_afresh(history, output, client).await {
                    Ok(()) => self.portals = portals,
                    Err(failure) if failure.is_conflict() && client.rewind(*start) => continue,
                    // To the client this step has failed, and the messages after it have been skipped.
                    Err(failure) => {
                        if history.has_new_unnamed_statement {
                            self.close_statement("");
                        }
                        self.portals.extend(portals.into_iter().filter(|portal| portal.committed));
                        return Err(failure);
                    }
                }
                return Ok(());
            }
            self.context.note_replay(true);
            let repeated = self.repeat(&history.steps, client).await;
            self.context.note_replay(false);
            match repeated {
                Ok(true) => {
                    self.portals = portals;
                    return Ok(());
                }
                Err(failure) if failure.is_conflict() => continue,
                Err(Failure::Sql(error)) if error.code == code::QUERY_CANCELED => conflict = error.into(),
                _ => taken_back = history.take_answers_back(client),
            }
            if taken_back.is_none() {
                break;
            }
        }
        taken_back.iter().for_each(|(_, output)| client.put_back(output));
        if let Some(as_told) = as_told {
            // The client must not be able to roll back to a savepoint of the unfinished replay, and commit that.
            self.rollback();
            self.context.go_back_between_transactions(&as_told);
            self.status = status;
        }
        self.portals.extend(portals.into_iter().filter(|portal| portal.committed));
        Err(conflict)
    }

    /// Runs the steps, and writes the `output` that was taken back with their new answers in place of the old.
    async fn answer_afresh(
        &mut self,
        history: &mut History,
        output: &[u8],
        client: &mut dyn Client,
    ) -> Outcome<()> {
        let (start, mut results) = (history.steps[0].answer.start, Vec::new());
        let mut copied = 0;
        for Step { prepared, parameters, formats, answer, .. } in &history.steps {
            client.put_back(&output[copied..(answer.start - start) as usize]);
            copied = (answer.end - start) as usize;
            let statement = prepared.statement.as_ref().expect("an empty query is never run");
            let call = Call { statement, prepared: Some(prepared), parameters, is_last: false };
            let mut sink = Sink::new(client, formats, false);
            sink.digest = Some(0);
            let completion = self.run(call, &mut sink).await?;
            sink.complete(completion);
            results.push(((completion, sink.digest), sink.start..sink.position()));
        }
        client.put_back(&output[copied..]);
        history.steps.iter_mut().zip(results).for_each(|(step, new)| (step.result, step.answer) = new);
        history.first_lock = self.begin().transaction.has_asked_for_locks().then_some(start);
        Ok(())
    }

    /// Runs `steps` without a word to the client. False as soon as one gives something else than it did.
    async fn repeat(&mut self, steps: &[Step], client: &mut dyn Client) -> Outcome<bool> {
        let formats = Formats::default();
        for Step { prepared, parameters, result, .. } in steps {
            let statement = prepared.statement.as_ref().expect("an empty query is never run");
            let call = Call { statement, prepared: Some(prepared), parameters, is_last: false };
            let mut sink = Sink::mute(client, &formats);
            if (self.run(call, &mut sink).await?, sink.digest) != *result {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
