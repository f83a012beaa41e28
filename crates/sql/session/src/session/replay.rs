//! Runs a pipeline's transaction again after a conflict, although its client may have had some of the answers.
//!
//! Invariant: the new transaction takes the old one's place only if every statement has given the same rows, count,
//! notices and COPY data, and the client has not been told of a lock. Otherwise nothing is left of either.
//! But if none of the answers has left the gateway, they are taken back, and the client is given the new ones.
//!
//! The transaction's portals end with it. The new one gets its own, from the same Bind, Execute and Close messages.
//! What a Parse or a Bind has worked out is [worked out again](super::draft).
//! The cursors of earlier transactions are put back where it had found them.

use std::ops::Range;
use std::rc::Rc;

use context::Mark;
use context::failure::{Failure, Outcome};
use parser::Syntax;
use planner::plan::Program;
use protocol::HashMap;
use types::{Error, Text, Value, code};

use super::draft::{Description, SentParameters};
use super::portal::{Execute, HeldCursors, Portal, Progress};
use super::rest::Rest;
use super::routines::Part;
use super::run::{can_repeat, only_names_statements};
use super::sink::Sink;
use super::statement::Statement;
use super::{Prepared, Session, Status};
use crate::{Client, Completion, Formats};

/// A longer pipeline is not run again: its conflict goes to the client.
const LONGEST_HISTORY: usize = 4096;
/// The same, for its messages that make or close a statement, or a portal. A Parse or a Bind may do both.
const MOST_NAMINGS: usize = 4 * LONGEST_HISTORY;

/// What a pipeline's transaction has run.
pub struct History {
    beginning: Mark,
    held: HeldCursors,
    steps: Vec<Step>,
    /// Where the answer starts of the first statement that took a lock for its own sake.
    first_lock: Option<u64>,
    namings: Vec<Naming>,
    /// How many of those are in force. All are, but during a second run.
    namings_done: usize,
    bindings: Vec<Binding>,
    /// Present if the first step is a procedure, of which only this last part belongs to the transaction.
    first_part: Option<Box<Part>>,
}

/// A second run of a history's steps.
pub struct Replaying {
    /// See [`History::first_part`]. The first step takes it.
    pub first_part: Option<Box<Part>>,
}

/// A message that has made or closed a portal.
struct Binding {
    steps_before: usize,
    name: Text,
    /// `None` for a Close.
    bound: Option<(Rc<Prepared>, Formats, Rc<Vec<Value>>)>,
    sent: Option<Rc<SentParameters>>,
}

impl Binding {
    /// `None` unless the portal has yet to run.
    fn of(portal: &Portal, steps_before: usize) -> Option<Binding> {
        let Progress::Bound(parameters) = &portal.progress else { return None };
        let bound = Some((portal.prepared.clone(), portal.formats.clone(), parameters.clone()));
        Some(Binding { steps_before, name: portal.name.clone(), bound, sent: portal.sent.clone() })
    }

    /// The same for a procedure that has gone on to this `part`, and whose Bind is therefore past.
    fn for_part(self, part: &Part) -> Binding {
        let bound = self.bound.map(|(prepared, formats, _)| {
            let (statement, Program { parameters, columns, .. }) =
                (prepared.statement.clone(), &*part.program);
            let prepared =
                Prepared { columns: columns.clone(), ..Prepared::new(statement, parameters.clone()) };
            (Rc::new(prepared), formats, Rc::new(part.parameters.clone()))
        });
        Binding { bound, sent: None, ..self }
    }
}

/// A message that has made or closed a prepared statement.
struct Naming {
    steps_before: usize,
    name: Text,
    /// What the name stood for before. While the message is undone, what it stood for after.
    other: Option<Rc<Prepared>>,
}

/// An Execute message, and what it gave.
struct Step {
    portal: Text,
    execute: Execute,
    formats: Formats,
    digest: Option<u64>,
    description: Option<Description>,
    /// Where that is in the output. Between two steps lie the answers to Parse, Bind and Describe.
    answer: Range<u64>,
}

impl History {
    /// At a transaction's first statement, which finds these `portals`.
    fn new(beginning: Mark, portals: &[Portal]) -> History {
        let (steps, namings, bindings) = Default::default();
        let mut history = History {
            beginning,
            held: HeldCursors::among(portals),
            steps,
            first_lock: None,
            namings,
            namings_done: 0,
            first_part: None,
            bindings,
        };
        portals.iter().for_each(|portal| history.note_bind(portal));
        history
    }

    /// A replay lets go of all locks. A client that has heard of one may be acting in the belief that it is alone.
    fn may_be_replayed(&self, client: &dyn Client) -> bool {
        self.first_lock.is_none_or(|position| client.sent_position() <= position)
    }

    /// Whether the client may yet be given other answers.
    fn is_unseen(&self, client: &dyn Client) -> bool {
        self.steps.first().is_some_and(|it| client.sent_position() <= it.answer.start)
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

    /// Where the first step's answer starts, or its description, and all the output from there on.
    fn take_answers_back(&self, client: &mut dyn Client) -> Option<(u64, Vec<u8>)> {
        let Step { answer, description, .. } = self.steps.first()?;
        let described =
            description.as_ref().and_then(|it| it.bytes_before_answer).map(|it| answer.start - it);
        let start = described.filter(|&start| start >= client.sent_position()).unwrap_or(answer.start);
        Some((start, client.take_back(start)?))
    }

    fn note_bind(&mut self, portal: &Portal) {
        self.bindings.extend(Binding::of(portal, self.steps.len()));
    }

    pub fn note_close(&mut self, portal: &Portal) {
        self.bindings.push(Binding {
            steps_before: self.steps.len(),
            name: portal.name.clone(),
            bound: None,
            sent: None,
        });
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

    /// To be called when a Bind has added its portal.
    pub(super) fn note_bind(&mut self) {
        self.history.take_if(|history| history.bindings.len() >= MOST_NAMINGS);
        if let (Some(history), Some(portal)) = (&mut self.history, self.portals.last()) {
            history.note_bind(portal);
        }
    }

    /// Executes the portal at `place`, although the results of earlier messages may have been sent.
    pub(super) async fn run_in_pipeline(
        &mut self,
        place: usize,
        statement: &Statement,
        execute: Execute,
        formats: &Formats,
        client: &mut dyn Client,
    ) -> Outcome<()> {
        let (name, is_committed) = (self.portals[place].name.clone(), self.portals[place].committed);
        let is_first = self.is_between_transactions() && !is_committed;
        if is_first || self.history.is_none() {
            self.context.forget_effects();
        }
        if is_first {
            self.history = Some(History::new(self.context.mark(), &self.portals));
        }
        if only_names_statements(&statement.syntax) {
            // No rollback undoes these, so they are no steps.
            let mut sink = Sink::new(client, formats, false);
            return Box::pin(self.execute_portal(&name, execute, &mut sink)).await;
        }
        let binding = matches!(statement.syntax, Syntax::CallStmt(_) | Syntax::DoStmt(_))
            .then(|| Binding::of(&self.portals[place], 0))
            .flatten();
        let may_repeat = can_repeat(statement);
        let mut history = self.history.take().filter(|it| may_repeat && it.steps.len() < LONGEST_HISTORY);
        let (mut attempt, mut description) = (0, self.description_before(place, client.position()));
        let (digest, answer) = loop {
            let mut sink = Sink::new(client, formats, false);
            sink.digest = (history.is_some() && !execute.is_last).then_some(0);
            sink.description = description;
            let done = self.execute_portal(&name, execute, &mut sink).await;
            description = sink.description.take();
            let failure = match done {
                Ok(()) => break (sink.digest, sink.start..sink.position()),
                Err(failure) => failure,
            };
            let may_replay =
                |it: &&mut History| self.has_lost(&failure, attempt) && it.may_be_replayed(sink.client);
            let Some(history) = history.as_mut().filter(may_replay).filter(|_| sink.retract()) else {
                return Err(failure);
            };
            drop(sink);
            Box::pin(self.replay(failure, history, &mut attempt, client)).await?;
        };
        if let Some(part) = self.open.as_mut().and_then(|open| open.last_part.take()) {
            // What came before has been committed or rolled back.
            history = binding.map(|binding| History {
                bindings: vec![binding.for_part(&part)],
                first_part: Some(part.clone()),
                ..History::new(part.mark, &self.portals)
            });
        }
        if let (Some(mut history), Some(open), false) = (history, &self.open, execute.is_last) {
            if history.first_lock.is_none() && open.transaction.has_asked_for_locks() {
                history.first_lock = Some(answer.start);
            }
            let formats = formats.clone();
            history.steps.push(Step { portal: name, execute, formats, digest, description, answer });
            self.history = Some(history);
        }
        Ok(())
    }

    /// Does again what the messages did that came just before `step`, or else before the present one.
    async fn come_to(&mut self, step: usize, history: &mut History) -> Outcome<()> {
        let undone = history.namings[history.namings_done..].iter().take_while(|it| it.steps_before <= step);
        let parsed = Vec::from_iter(undone.filter_map(|naming| naming.other.clone()));
        history.name_as_at(step, &mut self.prepared);
        for prepared in parsed {
            if self.is_of_lost_try(prepared.latest()) {
                self.parse_again(prepared.latest()).await?;
            }
        }
        let first = history.bindings.partition_point(|binding| binding.steps_before < step);
        for Binding { name, bound, sent, .. } in
            history.bindings[first..].iter().take_while(|it| it.steps_before == step)
        {
            self.portals.retain(|portal| portal.name != *name);
            let Some((prepared, formats, parameters)) = bound.clone() else { continue };
            let may_differ = sent.is_some() || prepared.draft.is_some();
            self.add_portal(name, prepared, formats, Progress::Bound(parameters.clone()), false).sent =
                sent.clone();
            if may_differ {
                let progress = match self.bind_again(name, parameters, false).await {
                    Ok((_, parameters)) => Progress::Bound(parameters),
                    // The Bind has been answered, so its error waits for the Execute.
                    Err(failure) => {
                        let mut rest = Rest::default();
                        rest.fail(failure);
                        Progress::Fetching(rest, Completion { tag: "SELECT", rows: None })
                    }
                };
                self.portals.last_mut().expect("it has been added").progress = progress;
            }
        }
        Ok(())
    }

    pub(super) async fn commit_pipeline(&mut self, client: &mut dyn Client) -> Outcome<()> {
        let (mut history, mut attempt) = (self.history.take(), 0);
        loop {
            match (self.commit().await, &mut history) {
                (Err(failure), Some(history))
                    if self.has_lost(&failure, attempt) && history.may_be_replayed(client) =>
                {
                    self.replay(failure, history, &mut attempt, client).await?
                }
                (done, _) => {
                    self.send_trace(client);
                    return done;
                }
            }
        }
    }

    /// The error to send for a message of a pipeline that has failed with this one. If the statements before it have run
    /// in a [group](super::group), they are first run again alone, since the client is owed their answers.
    pub async fn settle_answers_before(&mut self, error: Error, client: &mut dyn Client) -> Error {
        let Some(mut history) = self.history.take().filter(|_| self.unsettled_from.is_some()) else {
            return error;
        };
        let loss = transaction::Error::Conflict(Default::default()).into();
        let replayed = Box::pin(self.replay(loss, &mut history, &mut 0, client)).await;
        self.conclude_at_pace(replayed).await.err().unwrap_or(error)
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
        let mut taken_back = None::<(u64, Vec<u8>)>;
        let mut later_loss = None;
        loop {
            let made_way = self.make_way(later_loss.as_ref().unwrap_or(&conflict), attempt).await;
            if !matches!(made_way, Ok(true)) {
                conflict = made_way.err().unwrap_or(conflict);
                break;
            }
            self.rollback();
            as_told.get_or_insert_with(|| (self.context.mark(), HeldCursors::among(&self.portals)));
            self.context.go_back_between_transactions(&history.beginning);
            history.held.restore(&mut self.portals);
            self.begin();
            history.first_part.iter().for_each(|part| self.begin_part_again(part));
            self.context.transaction_time.set(time);
            self.replaying = Some(Replaying { first_part: history.first_part.clone() });
            let (micros_left, is_unseen, mut reached) = (self.micros_left(), history.is_unseen(client), 0);
            let repeated = match &taken_back {
                Some((start, output)) => {
                    self.answer_afresh(history, (*start, output), client).await.map(|()| true)
                }
                None => self.repeat(history, &mut reached, client).await,
            };
            self.replaying = None;
            // A client that has had the earlier answers counts all of this as the present statement's time.
            if is_unseen || taken_back.is_some() {
                self.resume_limits(micros_left);
            }
            let is_stop =
                |failure: &Failure| matches!(failure, Failure::Sql(it) if it.code == code::QUERY_CANCELED);
            match (repeated, &taken_back) {
                (Ok(true), _) => {
                    self.unsettled_from = None;
                    if self.come_to(history.steps.len(), history).await.is_ok() {
                        return Ok(());
                    }
                    taken_back = None;
                }
                (Err(failure), None) if self.has_lost(&failure, *attempt) => {
                    later_loss = Some(failure);
                    continue;
                }
                (Err(failure), Some((start, _)))
                    if self.has_lost(&failure, *attempt) && client.rewind(*start) =>
                {
                    later_loss = Some(failure);
                    continue;
                }
                // To the client this step has failed, and the messages after it have been skipped.
                (Err(failure), _)
                    if taken_back.is_some()
                        || is_unseen
                            && is_stop(&failure)
                            && client.rewind(history.steps[reached].answer.start) =>
                {
                    self.unsettled_from.take_if(|_| taken_back.is_some());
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
        if let Some((as_told, held)) = as_told {
            // The client must not be able to roll back to a savepoint of the unfinished replay, and commit that.
            self.rollback();
            self.context.go_back_between_transactions(&as_told);
            held.restore(&mut self.portals);
            self.status = status;
        }
        Err(conflict)
    }

    /// Runs the steps, and writes the `output` that was taken back with their new answers in place of the old.
    async fn answer_afresh(
        &mut self,
        history: &mut History,
        (start, output): (u64, &[u8]),
        client: &mut dyn Client,
    ) -> Outcome<()> {
        let (mut copied, mut results) = (0, Vec::new());
        for place in 0..history.steps.len() {
            let parsed = self.come_to(place, history).await;
            self.begin_limits();
            let Step { portal, execute, formats, description, answer, .. } = &history.steps[place];
            client.put_back(&output[copied..(answer.start - start) as usize]);
            copied = (answer.end - start) as usize;
            parsed?;
            let mut sink = Sink::new(client, formats, false);
            (sink.digest, sink.description) = (Some(0), description.clone());
            self.execute_portal(portal, *execute, &mut sink).await?;
            results.push((sink.digest, sink.start..sink.position(), sink.description));
        }
        client.put_back(&output[copied..]);
        for (step, new) in history.steps.iter_mut().zip(results) {
            (step.digest, step.answer, step.description) = new;
        }
        history.first_lock =
            self.begin().transaction.has_asked_for_locks().then_some(history.steps[0].answer.start);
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
            self.come_to(place, history).await?;
            if is_unseen {
                self.begin_limits();
            }
            let Step { portal, execute, digest, description, .. } = &history.steps[place];
            let mut sink = Sink::mute(client, &formats);
            sink.description = description.clone();
            self.context.note_replay(true);
            let done = self.execute_portal(portal, *execute, &mut sink).await;
            self.context.note_replay(false);
            done?;
            if sink.digest != *digest {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
