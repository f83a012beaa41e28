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
use protocol::HashMap;
use types::{Text, Value, code};

use super::portal::Portal;
use super::rest::Rest;
use super::run::can_repeat;
use super::sink::Sink;
use super::{Call, Prepared, Session, Status};
use crate::{Client, Completion, Formats};

/// A longer pipeline is not run again: its conflict goes to the client.
const LONGEST_HISTORY: usize = 4096;
/// The same, for its messages that make or close a statement. A Parse may do both.
const MOST_NAMINGS: usize = 4 * LONGEST_HISTORY;

/// What a pipeline's transaction has run.
pub struct History {
    beginning: Mark,
    steps: Vec<Step>,
    /// Where the answer starts of the first statement that took a lock for its own sake.
    first_lock: Option<u64>,
    /// Some message has done what other answers, or an earlier error, would have to undo.
    has_fixed_answers: bool,
    namings: Vec<Naming>,
    /// How many of those are in force. All are, but during a second run.
    namings_done: usize,
}

/// A message that has made or closed a prepared statement.
struct Naming {
    steps_before: usize,
    name: Text,
    /// What the name stood for before. While the message is undone, what it stood for after.
    other: Option<Rc<Prepared>>,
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

    /// Whether the client may yet be given other answers.
    fn is_unseen(&self, client: &dyn Client) -> bool {
        !self.has_fixed_answers
            && self.steps.first().is_some_and(|it| client.sent_position() <= it.answer.start)
    }

    /// Has the names of statements mean what they did when `step` ran.
    fn name_as_at(&mut self, step: usize, statements: &mut HashMap<Text, Rc<Prepared>>) {
        let wanted = self.namings.partition_point(|naming| naming.steps_before <= step);
        let done = std::mem::replace(&mut self.namings_done, wanted);
        for place in (wanted..done).rev().chain(done..wanted) {
            let Naming { name, other, .. } = &mut self.namings[place];
            *other = rename(statements, name, other.take());
        }
    }

    /// Where the first step's answer starts, and all the output from there on.
    fn take_answers_back(&self, client: &mut dyn Client) -> Option<(u64, Vec<u8>)> {
        let start = self.steps.first().filter(|_| !self.has_fixed_answers)?.answer.start;
        Some((start, client.take_back(start)?))
    }

    /// To be called when a portal is fetched from or closed. An earlier error would end any other with its transaction.
    pub fn note_use(&mut self, portal: &Portal) {
        self.has_fixed_answers |= portal.committed;
    }

    /// To be called once the last step's answer is whole.
    pub fn end_answer(&mut self, position: u64) {
        self.steps.last_mut().into_iter().for_each(|step| step.answer.end = position);
    }
}

/// Gives `name` a statement, or none. Returns the one that it had.
fn rename(
    statements: &mut HashMap<Text, Rc<Prepared>>,
    name: &str,
    statement: Option<Rc<Prepared>>,
) -> Option<Rc<Prepared>> {
    match statement {
        Some(statement) => statements.insert(name.into(), statement),
        None => statements.remove(name),
    }
}

impl Session {
    /// Makes or closes a prepared statement, in a way that a second run can undo.
    pub(super) fn name_statement(&mut self, name: &str, statement: Option<Rc<Prepared>>) {
        let other = rename(&mut self.prepared, name, statement);
        self.history.take_if(|history| history.namings.len() >= MOST_NAMINGS);
        if let Some(History { steps, namings, namings_done, .. }) = &mut self.history {
            namings.push(Naming { steps_before: steps.len(), name: name.into(), other });
            *namings_done = namings.len();
        }
    }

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
                namings: Vec::new(),
                namings_done: 0,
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
        let is_paused = sink.rest.as_ref().is_some_and(Rest::is_paused);
        let outlasts_error = self.portals.iter().any(|portal| portal.waits_behind(self.savepoints()));
        self.history = history.filter(|_| !call.is_last && !is_rolled_back && !is_paused);
        match (&mut self.history, &self.open) {
            (Some(history), Some(open)) if !open.has_started_portals => {
                if history.first_lock.is_none() && open.transaction.has_asked_for_locks() {
                    history.first_lock = Some(sink.start);
                }
                // The rest of its rows may have been fetched by other messages.
                history.has_fixed_answers |= sink.unkept > 0 && prepared.columns.is_some();
                history.has_fixed_answers |= outlasts_error;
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
            let (micros_left, is_unseen, mut reached) = (self.micros_left(), history.is_unseen(client), 0);
            let repeated = match &taken_back {
                Some((_, output)) => self.answer_afresh(history, output, client).await.map(|()| true),
                None => self.repeat(history, &mut reached, client).await,
            };
            // A client that has had the earlier answers counts all of this as the present statement's time.
            if is_unseen || taken_back.is_some() {
                self.resume_limits(micros_left);
            }
            let is_stop =
                |failure: &Failure| matches!(failure, Failure::Sql(it) if it.code == code::QUERY_CANCELED);
            match (repeated, &taken_back) {
                (Ok(true), _) => {
                    history.name_as_at(usize::MAX, &mut self.prepared);
                    self.portals = portals;
                    return Ok(());
                }
                (Err(failure), None) if failure.is_conflict() => continue,
                (Err(failure), Some((start, _))) if failure.is_conflict() && client.rewind(*start) => {
                    continue;
                }
                // To the client this step has failed, and the messages after it have been skipped.
                (Err(failure), _)
                    if taken_back.is_some()
                        || is_unseen
                            && is_stop(&failure)
                            && client.rewind(history.steps[reached].answer.start) =>
                {
                    self.portals.extend(portals.into_iter().filter(|portal| portal.committed));
                    return Err(failure);
                }
                (Err(failure), _) if is_stop(&failure) => conflict = failure,
                _ => taken_back = history.take_answers_back(client),
            }
            if taken_back.is_none() {
                break;
            }
        }
        history.name_as_at(usize::MAX, &mut self.prepared);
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
        for place in 0..history.steps.len() {
            history.name_as_at(place, &mut self.prepared);
            self.begin_limits();
            let Step { prepared, parameters, formats, answer, .. } = &history.steps[place];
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

    /// Runs the steps without a word to the client. False as soon as the one that it has `reached` gives something else.
    async fn repeat(
        &mut self,
        history: &mut History,
        reached: &mut usize,
        client: &mut dyn Client,
    ) -> Outcome<bool> {
        let (formats, is_unseen) = (Formats::default(), history.is_unseen(client));
        for place in 0..history.steps.len() {
            *reached = place;
            history.name_as_at(place, &mut self.prepared);
            if is_unseen {
                self.begin_limits();
            }
            let Step { prepared, parameters, result, .. } = &history.steps[place];
            let statement = prepared.statement.as_ref().expect("an empty query is never run");
            let call = Call { statement, prepared: Some(prepared), parameters, is_last: false };
            let mut sink = Sink::mute(client, &formats);
            self.context.note_replay(true);
            let completion = self.run(call, &mut sink).await;
            self.context.note_replay(false);
            if (completion?, sink.digest) != *result {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
