//! Portals: statements that have been given their parameters. A cursor is one too.
//!
//! Invariant: a portal's statement is run once in a transaction. Executing the portal again fetches more of its rows, or fails.

use std::collections::VecDeque;
use std::rc::Rc;

use context::Context;
use context::failure::{Failure, Outcome};
use context::settings::Settings;
use parser::{Syntax, ast, refuse};
use planner::plan::Program;
use transaction::Past;
use types::{Error, Result, Text, Value, code};

use super::draft::SentParameters;
use super::overtaken::Overtaken;
use super::rest::Rest;
use super::run::{MOST_PLANS, is_planned_whole, only_names_statements};
use super::sink::Sink;
use super::{Call, Prepared, Session, Statement, check_room};
use crate::{Client, Completion, Formats};

pub struct Portal {
    pub name: Text,
    pub prepared: Rc<Prepared>,
    pub bound: Bound,
    pub formats: Formats,
    pub progress: Progress,
    /// Present if its parameters may have to be read again.
    pub sent: Option<Rc<SentParameters>>,
    /// Where the answer to its latest Describe is in the output.
    pub described_at: Option<std::ops::Range<u64>>,
    /// Present until `log_statement` has had its line. By then its query may have been run ahead.
    pub parameters_to_log: Option<Rc<Vec<Value>>>,
    /// Its transaction has gone on to write while its query had to wait for its Execute.
    pub overtaken: Option<Box<Overtaken>>,
    /// It is a cursor WITH HOLD, which outlives its transaction.
    pub held: bool,
    /// The transaction that made it has committed.
    pub committed: bool,
    /// It is a cursor whose query reads a temporary table.
    pub reads_temporary: bool,
    /// The tables that a cursor's query opens.
    pub tables: Vec<catalog::Oid>,
    /// How many savepoints are older. Going back to one of those closes it.
    pub savepoints: usize,
}

/// What an Execute message asks for.
#[derive(Clone, Copy)]
pub struct Execute {
    /// Zero stands for all.
    pub max_rows: u32,
    /// See [`Call::is_last`].
    pub is_last: bool,
}

pub enum Progress {
    /// It has yet to run, with these parameters.
    Bound(Rc<Vec<Value>>),
    /// The present message is running it.
    Running,
    /// It has the rows that have not been fetched, and how its statement ended.
    Fetching(Rest, Completion),
    /// It has failed, or it has run and is not one that returns rows.
    Spent,
}

/// What PostgreSQL settles at a portal's Bind, where it plans the statement.
#[derive(Clone)]
pub struct Bound {
    pub settings: Rc<Settings>,
    /// Those that the statement used before its transaction could first change the schema. Empty until then.
    tables: Vec<catalog::Oid>,
    /// Such as `CREATE TABLE AS`. It looks names up at its Bind too, but has the policies of the role that executes it.
    is_utility: bool,
}

impl Bound {
    /// What `plan` gives for the role and the path of the Bind. Those decide its tables and their policies.
    pub(super) fn plan(
        &self,
        context: &Context,
        is_query: bool,
        plan: impl Fn() -> Result<Rc<Program>>,
    ) -> Result<Rc<Program>> {
        let present = context.settings().clone();
        let plan_under =
            |settings| with_settings(context, Rc::new(settings), || context::failure::stoppable(&plan));
        if self.is_utility {
            return plan_under(present.for_names_along(self.settings.search_path())?);
        }
        let program = plan_under(present.for_role_of(&self.settings)?)?;
        // PostgreSQL checks the rights of a write at its Execute.
        if (!is_query || program.changes_rows) && present.identity != self.settings.identity {
            let path = with_settings(context, self.settings.clone(), || context.search_path());
            plan_under(present.for_names_along(path)?)?;
        }
        // Two tables may have swapped their names, so the order counts. A new policy may name further ones.
        let mut named = program.nesting.named_relations.iter();
        let is_used = |oid: &catalog::Oid| named.any(|it| it == oid);
        refuse([(
            !self.tables.iter().all(is_used),
            "giving a table's name to another between Bind and Execute",
        )])?;
        Ok(program)
    }
}

pub fn with_settings<T>(context: &Context, settings: Rc<Settings>, work: impl FnOnce() -> T) -> T {
    let present = std::mem::replace(&mut context.state.borrow_mut().settings, settings);
    let done = work();
    context.state.borrow_mut().settings = present;
    done
}

impl Portal {
    /// Its statement, in which names mean what they did at its Bind, although it is planned later.
    pub fn as_bound(&self, context: &Context) -> Rc<Prepared> {
        let (Bound { settings: then, tables, .. }, now) = (&self.bound, context.settings());
        let is_same = || then.search_path() == now.search_path() && then.identity == now.identity;
        if tables.is_empty() && (Rc::ptr_eq(then, &now) || is_same()) {
            return self.prepared.clone();
        }
        Rc::new(Prepared { bound: Some(Box::new(self.bound.clone())), ..Prepared::clone(&self.prepared) })
    }

    /// Its statement, if that has yet to be planned for good, and its tables have not been noted.
    fn unnoted_statement(&self) -> Option<&Statement> {
        let is_due = matches!(self.progress, Progress::Bound(_)) && self.bound.tables.is_empty();
        self.prepared.statement.as_deref().filter(|it| is_due && is_planned_whole(&it.syntax))
    }

    /// Whether a write of the transaction could make a difference to the rows that are left.
    pub fn minds_writes(&self) -> bool {
        self.is_unstarted_query()
            || matches!(&self.progress, Progress::Fetching(rest, _) if rest.minds_writes())
    }

    /// Whether the text of its rows depends on the catalog.
    fn names_objects(&self) -> bool {
        let mut types =
            self.prepared.columns.as_deref().into_iter().flatten().map(|it| it.ty.element_or_self());
        types.any(|ty| {
            ty.user_id().is_some() || ty.is_record() || ty.is_object_name() || ty == types::Type::ACLITEM
        })
    }

    pub fn is_unstarted_query(&self) -> bool {
        matches!(self.progress, Progress::Bound(_))
            && self.overtaken.is_none()
            && self.prepared.statement.as_ref().is_some_and(|it| matches!(it.syntax, Syntax::SelectStmt(_)))
    }

    /// The size of the rows that were made ahead of their fetching.
    pub fn stored_bytes(&self) -> usize {
        if let Progress::Fetching(rest, _) = &self.progress { rest.stored_bytes() } else { 0 }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.progress, Progress::Running)
    }
}

/// The cursors of earlier transactions, as they were at some moment. No rollback moves or reopens those.
pub struct HeldCursors(Vec<Portal>);

impl HeldCursors {
    pub fn among(portals: &[Portal]) -> HeldCursors {
        let copy = |portal: &Portal| Portal {
            parameters_to_log: portal.parameters_to_log.clone(),
            name: portal.name.clone(),
            prepared: portal.prepared.clone(),
            bound: portal.bound.clone(),
            formats: portal.formats.clone(),
            progress: match &portal.progress {
                Progress::Fetching(rest, completion) => Progress::Fetching(rest.copy_of_held(), *completion),
                _ => Progress::Spent,
            },
            sent: None,
            described_at: None,
            overtaken: None,
            tables: Vec::new(),
            ..*portal
        };
        HeldCursors(portals.iter().filter(|portal| portal.committed).map(copy).collect())
    }

    /// For use between transactions, when there are no other `portals`.
    pub fn restore(&self, portals: &mut Vec<Portal>) {
        assert!(portals.iter().all(|portal| portal.committed), "a transaction's portals end with it");
        *portals = HeldCursors::among(&self.0).0;
    }
}

fn cannot_be_run(name: &str) -> Error {
    Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, format!("portal \"{name}\" cannot be run"))
}

impl Session {
    pub(super) fn find_portal(&self, name: &str) -> Result<usize> {
        let missing = || Error::new(code::INVALID_CURSOR_NAME, format!("portal \"{name}\" does not exist"));
        self.portals.iter().position(|portal| portal.name == name).ok_or_else(missing)
    }

    /// Fails if a named portal is in the way of a new one. The unnamed portal makes way.
    pub(super) fn make_room_for_portal(&mut self, name: &str) -> Result<()> {
        if name.is_empty() {
            self.close_portal(name);
        } else if self.portals.iter().any(|portal| portal.name == name) {
            return Err(Error::new(code::DUPLICATE_CURSOR, format!("cursor \"{name}\" already exists")));
        }
        check_room(self.portals.len(), "portals")
    }

    pub(super) fn add_portal(
        &mut self,
        name: &str,
        prepared: Rc<Prepared>,
        formats: Formats,
        progress: Progress,
        held: bool,
    ) -> &mut Portal {
        let (name, savepoints) = (name.into(), self.savepoints());
        let is_utility = prepared.statement.as_deref().is_some_and(|it| !is_planned_whole(&it.syntax));
        let is_logged = self.context.settings().logged != context::settings::Logged::Nothing;
        let parameters_to_log = match &progress {
            Progress::Bound(parameters) if is_logged => Some(parameters.clone()),
            _ => None,
        };
        self.portals.push(Portal {
            parameters_to_log,
            name,
            prepared,
            bound: Bound { settings: self.context.settings().clone(), tables: Vec::new(), is_utility },
            formats,
            progress,
            sent: None,
            described_at: None,
            overtaken: None,
            held,
            committed: false,
            reads_temporary: false,
            tables: Vec::new(),
            savepoints,
        });
        self.portals.last_mut().expect("it has been added")
    }

    /// To be called before a change of schema, after which a name in a bound statement may mean another table.
    pub(super) async fn prepare_portals_for_change(&mut self) -> Outcome<()> {
        if self.portals.iter().any(|portal| portal.unnoted_statement().is_some()) {
            Box::pin(self.load_catalog()).await?;
            self.note_bound_tables();
        }
        self.run_portals_ahead().await
    }

    /// The catalog must be loaded. An error waits for its portal's Execute.
    pub(super) fn note_bound_tables(&mut self) {
        for portal in &mut self.portals {
            if let Some(statement) = portal.unnoted_statement()
                && let Ok(program) = portal.as_bound(&self.context).plan(statement, &self.context)
            {
                portal.bound.tables.clone_from(&program.nesting.named_relations);
            }
        }
    }

    /// A cursor of an earlier transaction has all its rows, and needs no table.
    pub(super) fn cursors_tables(&self) -> impl Iterator<Item = catalog::Oid> {
        let is_open = |portal: &&Portal| !portal.committed && !matches!(portal.progress, Progress::Spent);
        self.portals.iter().filter(is_open).flat_map(|portal| portal.tables.iter().copied())
    }

    pub fn close_portal(&mut self, name: &str) {
        for portal in self.portals.extract_if(.., |portal| portal.name == name) {
            self.history.iter_mut().for_each(|history| history.note_close(&portal));
        }
    }

    fn past_of(&self, place: usize) -> Result<Option<Past>> {
        self.portals[place].overtaken.as_ref().map(|overtaken| overtaken.past(&self.context)).transpose()
    }

    /// A held cursor keeps no catalog between transactions. As in PostgreSQL, its rows get the names of the time of the fetch.
    async fn load_names_for(&mut self, name: &str) -> Outcome<()> {
        let needs_names = |it: &Portal| it.committed && it.name == name && it.names_objects();
        if !self.context.has_snapshot.get() && self.portals.iter().any(needs_names) {
            protocol::rarely(|| self.preview_catalog()).await?;
        }
        Ok(())
    }

    /// Answers an Execute message.
    pub(super) async fn run_portal(
        &mut self,
        name: &str,
        max_rows: u32,
        sync_follows: bool,
        client: &mut dyn Client,
    ) -> Outcome<()> {
        let place = self.find_portal(name)?;
        let (prepared, formats) = (self.portals[place].prepared.clone(), self.portals[place].formats.clone());
        let Some(statement) = &prepared.statement else {
            client.empty();
            return Ok(());
        };
        self.context.activity.begin_statement(statement.shown.get().cloned());
        if self.portals[place].parameters_to_log.is_some() {
            protocol::rarely(|| self.log_portal(place)).await?;
        }
        self.check_not_failed(statement)?;
        let is_last = matches!(self.portals[place].progress, Progress::Bound(_))
            && match &statement.syntax {
                // A Sync that comes before the data is ignored.
                Syntax::CopyStmt(copy) if copy.is_from => false,
                // It is not run again, so the commit is left to the Sync.
                other if only_names_statements(other) => false,
                other => sync_follows || must_be_alone(other) && self.is_between_transactions(),
            };
        self.run_in_pipeline(place, statement, Execute { max_rows, is_last }, &formats, client).await
    }

    /// Runs the portal's statement, or fetches more of its rows, and ends the answer.
    pub(super) async fn execute_portal(
        &mut self,
        name: &str,
        Execute { max_rows, is_last }: Execute,
        sink: &mut Sink<'_>,
    ) -> Outcome<()> {
        self.load_names_for(name).await?;
        let place = self.find_portal(name)?;
        let mut prepared = self.portals[place].as_bound(&self.context);
        let statement = &prepared.statement.clone().expect("an empty query is never run");
        let progress = std::mem::replace(&mut self.portals[place].progress, Progress::Running);
        let done = async {
            let most = if max_rows == 0 { u64::MAX } else { max_rows.into() };
            let (mut rest, completion) = match progress {
                Progress::Bound(mut parameters) => {
                    sink.past = self.past_of(place)?;
                    if max_rows > 0 {
                        (sink.kept, sink.unkept) = (Some(VecDeque::new()), most);
                        sink.wanted = matches!(statement.syntax, Syntax::SelectStmt(_)).then_some(most);
                    }
                    let (reads, mut plans) = (self.context.volatile_reads.get(), 1);
                    prepared.note_run(&self.counts);
                    let completion = loop {
                        sink.mend_description(&prepared)?;
                        let call =
                            Call { statement, prepared: Some(&prepared), parameters: &parameters, is_last };
                        match self.run(call, sink).await {
                            Err(Failure::LiteralsOutdated) if plans < MOST_PLANS && sink.retract() => {
                                plans += 1
                            }
                            done => break done?,
                        }
                        (prepared, parameters) =
                            protocol::rarely(|| self.bind_again(name, parameters, true)).await?;
                    };
                    let Some(rows) = sink.kept.take().filter(|_| prepared.columns.is_some()) else {
                        let rest = sink.rest.take().unwrap_or_default();
                        if rest.is_paused() {
                            sink.suspended()
                        } else {
                            sink.complete(completion)
                        }
                        return Ok(match prepared.columns {
                            Some(_) => Progress::Fetching(rest, completion),
                            None => Progress::Spent,
                        });
                    };
                    let is_query = matches!(statement.syntax, Syntax::SelectStmt(_));
                    // The statement may have committed, so nothing that could fail is left to do.
                    end_part(sink.passed, most, completion, sink);
                    let rest = Rest::made(
                        rows,
                        std::mem::take(&mut sink.locked),
                        is_query && self.context.volatile_reads.get() > reads,
                    );
                    return Ok(Progress::Fetching(rest, completion));
                }
                Progress::Fetching(rest, completion) => {
                    self.context.statement_time.set(self.context.services.host.now_micros());
                    // A query that was started ahead of its Execute may have been bound again too.
                    if sink.description.is_some() {
                        sink.mend_description(&prepared)?;
                    }
                    (rest, completion)
                }
                Progress::Running | Progress::Spent => return Err(cannot_be_run(name).into()),
            };
            let count = Box::pin(self.fetch_rest(&mut rest, most, prepared.columns.as_deref(), sink)).await?;
            end_part(count, most, completion, sink);
            Ok(Progress::Fetching(rest, completion))
        };
        let done = done.await;
        self.context.settle_numbers_unless_followed(done.is_ok()).await;
        self.put_back(name, done)
    }

    /// Answers FETCH, or MOVE if no rows are to be sent.
    pub(super) async fn fetch_from(
        &mut self,
        name: &str,
        most: u64,
        sends_rows: bool,
        sink: &mut Sink<'_>,
    ) -> Outcome<u64> {
        self.load_names_for(name).await?;
        let place = self.find_portal(name)?;
        if self.portals[place].parameters_to_log.is_some() {
            protocol::rarely(|| self.log_portal(place)).await?;
        }
        let portal = &mut self.portals[place];
        if portal.is_running() {
            return Err(cannot_be_run(name).into());
        }
        let prepared = portal.as_bound(&self.context);
        let (progress, mut count) = (std::mem::replace(&mut portal.progress, Progress::Running), 0);
        let done = async {
            let (mut rest, completion) = match progress {
                Progress::Bound(parameters) => {
                    let past = self.past_of(place)?;
                    let statement = prepared.statement.as_deref().filter(|_| prepared.columns.is_some());
                    let statement = statement
                        .ok_or_else(|| Error::unsupported("FETCH from a portal that returns no rows"))?;
                    let call = Call {
                        statement,
                        prepared: Some(&prepared),
                        parameters: &parameters,
                        is_last: false,
                    };
                    match statement.syntax {
                        Syntax::SelectStmt(_) => self.open_cursor(call, past, sink.client).await?,
                        _ => Box::pin(self.run_for_fetch(call, sink.client)).await?,
                    }
                }
                Progress::Fetching(rest, completion) => (rest, completion),
                Progress::Running | Progress::Spent => return Err(cannot_be_run(name).into()),
            };
            count = self
                .fetch_rest(&mut rest, most, prepared.columns.as_deref().filter(|_| sends_rows), sink)
                .await?;
            Ok(Progress::Fetching(rest, completion))
        };
        let done = done.await.map_err(|failure| match failure {
            // That is about the portal's statement, and to read the FETCH again would not help.
            Failure::LiteralsOutdated => transaction::Error::SchemaChanged.into(),
            failure => failure,
        });
        self.put_back(name, done).map(|()| count)
    }

    /// Starts a query, and stops before its first row.
    pub(super) async fn open_cursor(
        &mut self,
        call: Call<'_>,
        past: Option<Past>,
        client: &mut dyn Client,
    ) -> Outcome<(Rest, Completion)> {
        let formats = Formats::default();
        let mut rows = Sink::new(client, &formats, false);
        (rows.kept, rows.wanted, rows.past) = (Some(VecDeque::new()), Some(0), past);
        let reads = self.context.volatile_reads.get();
        let completion = self.query(call, false, &mut rows).await?;
        let made =
            rows.kept.map(|kept| Rest::made(kept, rows.locked, self.context.volatile_reads.get() > reads));
        Ok((rows.rest.or(made).unwrap_or_default(), completion))
    }

    /// Runs a statement that cannot be paused, such as a write with `RETURNING`, and keeps all of its rows.
    async fn run_for_fetch(
        &mut self,
        call: Call<'_>,
        client: &mut dyn Client,
    ) -> Outcome<(Rest, Completion)> {
        let formats = Formats::default();
        let mut rows = Sink::new(client, &formats, false);
        rows.kept = Some(VecDeque::new());
        let completion = match &call.statement.syntax {
            // A chain of such portals would nest without a bound.
            Syntax::FetchStmt(_) | Syntax::ExecuteStmt(_) => {
                return Err(Error::unsupported("FETCH from a portal of FETCH or EXECUTE").into());
            }
            syntax if is_planned_whole(syntax) => self.query(call, false, &mut rows).await?,
            _ => self.utility(call, false, &mut rows).await?,
        };
        Ok((Rest::made(rows.kept.unwrap_or_default(), rows.locked, false), completion))
    }

    /// Records how far a running portal got, unless its statement has closed it by ending the transaction.
    fn put_back(&mut self, name: &str, done: Outcome<Progress>) -> Outcome<()> {
        let (progress, done) = match done {
            Ok(progress) => (progress, Ok(())),
            Err(failure) => (Progress::Spent, Err(failure)),
        };
        if let Some(portal) = self.portals.iter_mut().find(|portal| portal.name == name) {
            portal.progress = progress;
        }
        done
    }
}

/// Ends the answer to an Execute that asked for `most` rows and has been given `count`.
fn end_part(count: u64, most: u64, completion: Completion, client: &mut dyn Client) {
    if count == most {
        client.suspended();
    } else {
        client.complete(Completion { rows: completion.rows.map(|_| count), ..completion });
    }
}

/// Whether the statement can be no part of a larger transaction. It then commits without waiting for its Sync.
fn must_be_alone(statement: &Syntax) -> bool {
    match statement {
        Syntax::CreatedbStmt(_) | Syntax::DropdbStmt(_) => true,
        Syntax::DiscardStmt(discard) => discard.target() == ast::DiscardMode::DiscardAll,
        Syntax::VacuumStmt(vacuum) => vacuum.is_vacuumcmd,
        Syntax::IndexStmt(index) => index.concurrent,
        Syntax::DropStmt(drop) => drop.concurrent,
        Syntax::ReindexStmt(reindex) => ddl::reindex_must_be_alone(reindex),
        _ => false,
    }
}
