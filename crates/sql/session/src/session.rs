//! One connection: its prepared statements, portals and transaction.
//!
//! Invariant: a transaction is run again only if the client cannot tell. Either all of its output is
//! taken back, or the second run gives exactly the output of the first.

mod advisory;
mod alarm;
mod control;
mod copy;
mod draft;
mod engine;
mod exchange;
mod group;
mod limits;
mod listen;
mod literals;
mod locking;
mod login;
mod lowered;
mod overtaken;
mod pacing;
mod portal;
mod predict;
mod replay;
mod replication;
mod rest;
mod routines;
mod run;
mod single_read;
mod sink;
mod snapshot;
mod spill;
mod statement;
mod statement_log;
mod template;
mod termination;
mod trace;
mod utility;

use std::any::Any;
use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use context::activity::{Listing, shown_query};
use context::failure::{Failure, Outcome, after_commit};
use context::services::retries::Retries;
use context::settings::{Logged, REPORTED, Settings};
use context::survey::{Runner, Status};
use context::{Context, Mark};
use governor::boxed;
use introspection::CatalogFunctions;
use parser::{Syntax, syntax_error};
use planner::plan::{Program, TimeLiterals};
use protocol::{HashMap, Time};
use types::{Error, Result, Text, Type, Value, code};

use self::alarm::Alarm;
use self::control::Open;
use self::draft::{Counts, Draft, SentParameters, have_same_shape};
pub use self::engine::Engine;
pub use self::exchange::{Exchange, Exchangeable};
use self::literals::{Labels, Literals, plan_once};
pub use self::login::{Claim, Login};
use self::portal::{HeldCursors, Portal, Progress};
use self::replay::{History, Replaying};
use self::sink::Sink;
use self::statement::{Script, Statement};
pub use self::termination::Termination;
use crate::{Canceller, Client, Formats, OutputColumn};

/// The most prepared statements, or portals, that a session may have. One more is an error.
const MOST_NAMES: usize = 65_536;

/// Dropping it rolls its transaction back.
pub struct Session {
    engine: Rc<Engine>,
    context: Rc<Context>,
    status: Status,
    cadence: transaction::Cadence,
    open: Option<Open>,
    /// What the transaction has run, while that may all be run again: until the next Sync.
    history: Option<History>,
    /// Under READ COMMITTED: when the present request's lone statement found the rows for its deltas.
    run_with_deltas: Option<transaction::FirstRun>,
    /// Under READ COMMITTED: the snapshot to which the statement keeps, although it has been planned again.
    run_before_plan: std::cell::Cell<Option<transaction::FirstRun>>,
    /// The lone statement has left the level for their sake.
    has_left_level: bool,
    /// That of the checkers when its latest transaction began.
    first_generation: protocol::Generation,
    prepared: HashMap<Text, Rc<Prepared>>,
    counts: Counts,
    portals: Vec<Portal>,
    /// A Query message with several statements is being run. They count as a transaction block.
    is_in_script: bool,
    /// The time of its first statement, which is that of all.
    script_time: Option<i64>,
    /// What the transaction that is being tried again has lost so far.
    losses: Option<Rc<transaction::Losses>>,
    /// See [`Self::is_in_doubt`].
    is_in_doubt: bool,
    /// A write has been committed by the present message, or by the procedure that began the present transaction.
    has_committed: bool,
    /// See [`Self::take_news_of_commit`].
    has_tried_commit: bool,
    /// Holds a termination back from a commit to its answer, unless another transaction begins first.
    concluding: Option<context::Uninterruptible>,
    /// Present while earlier statements of a pipeline are run again.
    replaying: Option<Replaying>,
    /// Its transaction has given locks back since the client was last answered.
    has_released_locks: bool,
    /// Its block has failed for want of an answer from the cluster.
    has_failed_late: bool,
    canceller: Canceller,
    /// Present once it has logged in.
    listing: Option<Listing>,
    /// Present while it listens on any channel.
    listener: Option<Box<transaction::Listener>>,
    is_for_replication: bool,
    /// Keeps the snapshot of a new slot readable, for other sessions to import.
    exported_snapshot: Option<Box<transaction::Transaction>>,
    alarm: Alarm,
    governor: Rc<governor::Governor>,
    /// The governor's running time when the latest transaction began.
    running_time_before: Cell<std::time::Duration>,
    trace: transaction::Trace,
    reported: Option<Rc<Settings>>,
    /// The client has been told that the cluster takes no commits.
    has_reported_seal: bool,
    /// When the last provisional snapshot was waited for, if no statement has run since.
    preparation: Option<Range<Time>>,
    upcoming: predict::Upcoming,
    ending: group::Ending,
    /// Where the first answer begins that rests on a [group](group) which has not committed.
    unsettled_from: Option<u64>,
}

#[derive(Clone)]
pub(crate) struct Prepared {
    /// `None` for an empty query.
    statement: Option<Rc<Statement>>,
    parameters: Vec<Type>,
    columns: Option<Rc<[OutputColumn]>>,
    /// Present if it has literals of dates or times. It is then not shared.
    literals: RefCell<Option<Rc<Literals>>>,
    labels: RefCell<Option<Rc<Labels>>>,
    /// See [`Program::domain_inputs`].
    domain_inputs: Vec<usize>,
    /// It has yet to be planned at a snapshot, and `parameters` are only those that the client declared.
    is_deferred: bool,
    /// For a template: the types that its literals have been read as. A plan that wants others cannot use the values.
    literal_types: Vec<Type>,
    /// For a portal's own copy: how things were at its Bind, if they may no longer be so.
    bound: Option<Box<portal::Bound>>,
    /// Present while it may yet be analyzed again. It is then not shared.
    draft: Option<Rc<Draft>>,
}

impl Prepared {
    /// One of which nothing has been worked out.
    fn new(statement: Option<Rc<Statement>>, parameters: Vec<Type>) -> Prepared {
        let (columns, literals, labels, domain_inputs, is_deferred, literal_types, bound, draft) =
            Default::default();
        Prepared {
            statement,
            parameters,
            columns,
            literals,
            labels,
            domain_inputs,
            is_deferred,
            literal_types,
            bound,
            draft,
        }
    }

    /// One copy for all of a thread's sessions stays in the processor's cache.
    fn shared(self) -> Rc<Prepared> {
        let is_private = self.is_deferred || self.draft.is_some() || self.literals.borrow().is_some();
        let Some(statement) = self.statement.clone().filter(|_| !is_private) else {
            return Rc::new(self);
        };
        let is_same = |known: &Rc<Prepared>| {
            known.parameters == self.parameters
                && known.columns == self.columns
                && known.labels == self.labels
                && known.domain_inputs == self.domain_inputs
        };
        let prepared = statement.prepared.take().upgrade().filter(is_same).unwrap_or_else(|| Rc::new(self));
        statement.prepared.set(Rc::downgrade(&prepared));
        prepared
    }

    /// The plan under the session's catalog and settings, but with literals as they were last read.
    fn plan(&self, statement: &Statement, context: &Context) -> Result<Rc<Program>> {
        let plan = || self.plan_by_present_path(statement, context);
        let Some(bound) = &self.bound else { return plan() };
        bound.plan(context, matches!(statement.syntax, Syntax::SelectStmt(_)), plan)
    }

    fn plan_by_present_path(&self, statement: &Statement, context: &Context) -> Result<Rc<Program>> {
        let mut parameters = std::borrow::Cow::from(&self.parameters);
        self.domain_inputs.iter().for_each(|&place| parameters.to_mut()[place] = Type::UNKNOWN);
        let parameters = &*parameters;
        let current = self.plan_by_present_labels(statement, parameters, context);
        let program = current.as_deref().ok();
        let has_changed = |labels: &Rc<Labels>| !program.is_some_and(|it| labels.are_those_of(it));
        let Some(labels) = self.labels.borrow().clone().filter(has_changed) else { return current };
        let kept = labels.plan(program, context, |labels| match self.literals.clone().into_inner() {
            Some(literals) => literals.plan(statement, parameters, labels, context),
            None => plan_once(statement, parameters, labels, context).map(Some),
        });
        kept.map_or_else(|| current.inspect(|it| _ = self.labels.replace(Labels::of(it, context))), Ok)
    }

    fn plan_by_present_labels(
        &self,
        statement: &Statement,
        parameters: &[Type],
        context: &Context,
    ) -> Result<Rc<Program>> {
        let Some(literals) = self.literals.borrow().clone() else {
            return statement.plan(parameters, context);
        };
        if let Some(program) = literals.plan(statement, parameters, &[], context)? {
            return Ok(program);
        }
        let program = statement.plan(parameters, context)?;
        self.literals.replace(Literals::of(&program, context));
        Ok(program)
    }

    /// Fails if the statement's result no longer has the columns that the client was told of.
    fn check_columns(&self, columns: Option<&Rc<[OutputColumn]>>) -> Result<()> {
        // asyncpg, JDBC and Rails know by the routine's name that they should prepare the statement again.
        have_same_shape(self.columns.as_ref(), columns).then_some(()).ok_or_else(|| {
            Error::new(code::FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
                .with_routine("RevalidateCachedQuery")
        })
    }
}

/// When the first Bind of a statement comes after its Parse.
#[derive(Clone, Copy, PartialEq)]
enum FirstUse {
    Next,
    Later,
}

/// A statement with what it needs in order to run.
#[derive(Clone, Copy)]
struct Call<'a> {
    statement: &'a Statement,
    /// What the client was told to expect, if the statement was prepared.
    prepared: Option<&'a Prepared>,
    parameters: &'a [Value],
    /// It ends the implicit transaction, if it runs in one.
    is_last: bool,
}

impl Session {
    /// Of `startup`, this reads only the user and the database. See [`Self::enter_database`].
    pub fn new(engine: Rc<Engine>, process_id: i32, startup: &[(String, String)]) -> Result<Session> {
        let context = Rc::new(Context::new(
            engine.services.clone(),
            process_id,
            startup,
            routines::run_utility,
            &CatalogFunctions,
        )?);
        let (open, history, prepared, portals, canceller, alarm, reported, preparation) = Default::default();
        Ok(Session {
            governor: limits::new_governor(&context, &canceller),
            engine,
            context,
            cadence: Default::default(),
            status: Status::Idle,
            open,
            history,
            run_with_deltas: None,
            run_before_plan: Default::default(),
            has_left_level: false,
            first_generation: Default::default(),
            prepared,
            counts: Counts::default(),
            portals,
            is_in_script: false,
            script_time: None,
            losses: None,
            is_in_doubt: false,
            has_committed: false,
            has_tried_commit: false,
            concluding: None,
            replaying: None,
            has_released_locks: false,
            has_failed_late: false,
            canceller,
            listing: None,
            listener: None,
            is_for_replication: replication::is_asked_for(startup)?,
            exported_snapshot: None,
            alarm,
            running_time_before: Cell::default(),
            trace: transaction::Trace::default(),
            reported,
            has_reported_seal: false,
            preparation,
            upcoming: Default::default(),
            ending: Default::default(),
            unsettled_from: None,
        })
    }

    pub fn status(&self) -> Status {
        self.status
    }

    /// Whether a commit whose outcome is unknown had changed its settings, channels, cursors or temporary tables.
    /// Neither the old ones nor the new are then known to be right, so the connection must end.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// Whether it has advisory locks, cursors, slots or temporary tables, which may outlast a transaction and would end with it.
    pub fn holds_locks_or_cursors(&self) -> bool {
        !self.context.locks.are_none()
            || !self.portals.is_empty()
            || self.is_for_replication
            || self.context.uses_slots()
            || self.context.state.borrow().temporary.is_some()
    }

    /// Whom its statements count toward in `pg_stat_statements`.
    #[inline]
    pub fn runner(&self) -> Runner {
        Runner { role: self.context.role(), database: self.context.database }
    }

    /// Whether a statement that took `time` is to be logged.
    #[inline]
    pub fn is_slow(&self, time: std::time::Duration) -> bool {
        self.context.settings().slow_statement_time.is_some_and(|least| time >= least)
    }

    /// Its process id, user and database, for a log.
    pub fn names(&self) -> (i32, &str, &str) {
        (self.context.process_id, &self.context.user, &self.context.database_name)
    }

    /// To be called before each wait for the client between two messages, so that an open transaction takes nobody's place.
    pub fn note_idle(&self) {
        self.open.iter().for_each(|open| open.transaction.note_idle());
    }

    pub fn canceller(&self) -> Canceller {
        self.canceller.clone()
    }

    /// Says that nothing is left to wait for before ReadyForQuery. A listener's notifications come first.
    pub fn note_ready(&self) {
        self.context.activity.owes_news_of_commit.set(false);
    }

    /// The exchange is over, and the session is idle from now on.
    fn await_client(&mut self) {
        self.ending = Default::default();
        (self.has_committed, self.upcoming) = (false, Default::default());
        if !self.is_listening() {
            self.note_ready();
        }
        self.counts.conclusions += 1;
        self.counts.rests += u64::from(self.status == Status::Idle);
        self.context.forget_effects();
        let is_open = self.status != Status::Idle && self.open.is_some();
        self.context.activity.await_client(self.status, is_open, self.context.services.host.now_micros());
    }

    /// The reported settings that have changed since the last call, or at first all of them.
    pub fn parameter_changes(&mut self) -> Vec<(&'static str, String)> {
        let settings = self.context.settings();
        // A driver chooses its host as it logs in, so a later seal is not looked for after each request.
        let is_sealed =
            (self.reported.is_none() || self.has_reported_seal) && self.context.services.is_sealed();
        let has_seal_changed = std::mem::replace(&mut self.has_reported_seal, is_sealed) != is_sealed;
        if !has_seal_changed && self.reported.as_ref().is_some_and(|reported| Rc::ptr_eq(reported, &settings))
        {
            return Vec::new();
        }
        let known = self.reported.replace(settings.clone());
        let changed = REPORTED.iter().filter(|&&name| {
            has_seal_changed && name == "in_hot_standby"
                || known.as_ref().is_none_or(|known| known.get(name) != settings.get(name))
        });
        changed.filter_map(|&name| Some((name, self.context.show(name).ok()?))).collect()
    }

    /// Runs every statement of a Query message.
    pub async fn simple(&mut self, text: &str, client: &mut dyn Client) -> Result<()> {
        self.begin_request();
        self.history = None;
        self.context.activity.begin_statement(Some(shown_query(text)));
        self.close_statement("");
        let is_answered = match self.text_as_single_read(text) {
            Some((plan, parameters)) => {
                let (formats, start) = (Formats::default(), client.position());
                plan.program.columns.iter().for_each(|columns| client.columns(columns, &formats));
                self.read_singly(&plan, &parameters, (&formats, start), client).await
            }
            None => Ok(false),
        };
        let done = match is_answered {
            Ok(true) => Ok(()),
            Ok(false) => boxed(|| self.run_text(text, client)).await,
            Err(failure) => self.conclude(Err(failure)),
        };
        self.await_client();
        done
    }

    async fn run_text(&mut self, text: &str, client: &mut dyn Client) -> Result<()> {
        if self.context.settings().logged != Logged::Nothing
            && let Err(error) = protocol::rarely(|| self.log_script(text)).await
        {
            return self.conclude(Err(error.into())).map_err(|error| in_characters(error, text));
        }
        let (mark, was_fresh) = (self.context.mark(), self.open.as_ref().map(|open| open.is_fresh));
        let mut done = self.run_script(text, client).await;
        if done.as_ref().is_err_and(|failure| self.start_afresh_after(failure)) {
            // Its literals were read under the stale catalog too.
            self.context.go_back_to(&mark);
            let open = self.open.as_mut().expect("it has just been given a new transaction");
            open.is_fresh = was_fresh.unwrap_or(true);
            if was_fresh.is_none() {
                // The mark has the mode of the transaction before.
                self.context.state.borrow_mut().read_only = open.before.read_only;
            }
            done = self.run_script(text, client).await;
        }
        (self.is_in_script, self.script_time) = (false, None);
        self.conclude_at_pace(done).await.map_err(|error| in_characters(error, text))
    }

    /// The statements of `text`. If it fits a template, its literals come as parameters, read under the present catalog.
    async fn read_script(&mut self, text: &str) -> Outcome<(Script, Option<Prepared>, Vec<Value>)> {
        Ok(match self.as_template(text).await? {
            Some((statements, prepared, parameters)) => (statements, Some(prepared), parameters),
            None => (self.engine.parse(text)?, None, Vec::new()),
        })
    }

    async fn run_script(&mut self, text: &str, client: &mut dyn Client) -> Outcome<()> {
        let (mut statements, mut prepared, mut parameters) = self.read_script(text).await?;
        if statements.is_empty() {
            self.end_implicit_transaction(client).await?;
            client.empty();
        }
        self.is_in_script = statements.len() > 1;
        // The statement that began the transaction, if it is in this script, where its output starts, and the session then.
        let (mut restart, mut attempt, mut next) = (None::<(usize, u64, Mark, HeldCursors)>, 0, 0);
        // The statement that last met a conflict, and the time that it had left.
        let mut interrupted = None;
        let mut retries = Retries::default();
        // Whether that transaction began with a Bind, which cannot be repeated, and what the names that it has given to statements stood for.
        let (mut had_portals, mut renamed) = (false, Vec::new());
        while let Some(statement) = statements.get(next) {
            // In PostgreSQL, each of these statements runs in the unnamed portal.
            self.check_not_failed(statement)?;
            self.close_portal("");
            if self.is_between_transactions() && restart.as_ref().is_none_or(|(first, ..)| *first != next) {
                self.context.forget_effects();
                self.ending = group::Ending::of(statements[next + 1..].iter().map(|it| &it.syntax));
                restart =
                    Some((next, client.position(), self.context.mark(), HeldCursors::among(&self.portals)));
                (had_portals, renamed) = (self.portals.iter().any(|portal| !portal.committed), Vec::new());
            } else if restart.is_none() {
                self.context.forget_effects();
            }
            if run::only_names_statements(&statement.syntax) {
                renamed.extend(self.names_at_stake(&statement.syntax));
            }
            let call = Call {
                statement,
                prepared: prepared.as_ref(),
                parameters: &parameters,
                is_last: next + 1 == statements.len(),
            };
            match (self.run(call, &mut Sink::new(client, &Formats::default(), true)).await, &restart) {
                (Ok(completion), _) => {
                    client.complete(completion);
                    next += 1;
                    if next < statements.len() {
                        self.check_between_statements()?;
                        match interrupted.take_if(|(place, _)| *place == next) {
                            Some((_, micros_left)) => self.resume_limits(micros_left),
                            None => self.begin_limits(),
                        }
                    }
                }
                (Err(Failure::LiteralsOutdated), _) => {
                    (statements, prepared, parameters) = Box::pin(self.read_script(text)).await?;
                }
                (Err(failure), &Some((first, position, ref beginning, ref held)))
                    if (self.has_lost(&failure, attempt)
                        || failure.is_timeout()
                            && statement.can_wait()
                            && retries.allow_another(&self.context.services.database))
                        && statements[first..=next]
                            .iter()
                            .all(|it| run::can_repeat(it) && !(had_portals && uses_portals(it)))
                        && self.make_way(&failure, &mut attempt).await?
                        && client.rewind(position) =>
                {
                    self.rollback();
                    self.unsettled_from = None;
                    self.context.go_back_between_transactions(beginning);
                    held.restore(&mut self.portals);
                    renamed.drain(..).rev().for_each(|(name, before)| self.name_statement(&name, before));
                    if first < next {
                        interrupted = Some((next, self.micros_left()));
                        self.begin_limits();
                    }
                    next = first;
                    // The transaction gets a new time, and no statement is older than its transaction.
                    self.script_time = None;
                    if prepared.is_some() {
                        // The conflict may have been with a change of the types that its literals were read as.
                        (statements, prepared, parameters) = Box::pin(self.read_script(text)).await?;
                    }
                }
                (Err(failure), _) => return Err(failure),
            }
        }
        Ok(())
    }

    /// The names that a `PREPARE` or a `DEALLOCATE` may change, and what they stand for now.
    fn names_at_stake(&self, statement: &Syntax) -> Vec<(Text, Option<Rc<Prepared>>)> {
        let names = match statement {
            Syntax::PrepareStmt(prepare) => vec![Text::from(&*prepare.name)],
            Syntax::DeallocateStmt(deallocate) if !deallocate.isall => vec![Text::from(&*deallocate.name)],
            _ => self.prepared.keys().cloned().collect(),
        };
        names.into_iter().map(|name| (name.clone(), self.prepared.get(&name).cloned())).collect()
    }

    /// Answers a Parse whose statement may first be bound at any later time.
    pub async fn prepare(&mut self, name: &str, text: &str, parameter_oids: &[u32]) -> Result<()> {
        self.parse(name, text, parameter_oids, FirstUse::Later).await
    }

    /// Answers a Parse whose Bind is the next message, and has arrived.
    pub async fn prepare_to_bind(&mut self, name: &str, text: &str, parameter_oids: &[u32]) -> Result<()> {
        self.parse(name, text, parameter_oids, FirstUse::Next).await
    }

    async fn parse(
        &mut self,
        name: &str,
        text: &str,
        parameter_oids: &[u32],
        first_use: FirstUse,
    ) -> Result<()> {
        self.begin_request();
        if name.is_empty() {
            self.close_statement(name);
        }
        let done = async {
            let statements = self.engine.parse(text)?;
            if statements.len() > 1 {
                return Err(syntax_error("cannot insert multiple commands into a prepared statement").into());
            }
            let shown = statements.first().map(|it| it.shown.get_or_init(|| shown_query(text)).clone());
            self.context.activity.begin_statement(shown);
            let type_of = |&oid: &u32| match Type::from_oid(oid) {
                None if oid == 0 => Ok(Type::UNKNOWN),
                ty => {
                    ty.filter(|ty| ty.category() != types::Category::Pseudo || *ty == Type::VOID).ok_or_else(
                        || Error::unsupported(format_args!("a parameter of the type with OID {oid}")),
                    )
                }
            };
            let types = parameter_oids.iter().map(type_of).collect::<Result<_>>()?;
            self.define(name, statements.first().cloned(), types, Some(first_use)).await
        };
        let done = done.await;
        self.conclude(done).map_err(|error| in_characters(error, text))
    }

    /// A `PREPARE` has no `first_use`.
    async fn define(
        &mut self,
        name: &str,
        statement: Option<Rc<Statement>>,
        parameters: Vec<Type>,
        first_use: Option<FirstUse>,
    ) -> Outcome<()> {
        statement.iter().try_for_each(|statement| self.check_not_failed(statement))?;
        check_room(self.prepared.len(), "prepared statements")?;
        let mut prepared = Prepared::new(statement, parameters);
        let is_used_at_once = name.is_empty() && first_use == Some(FirstUse::Next);
        // A statement that others on this thread have just planned is known to be sound. It then needs no
        // snapshot until it is used, which saves the round trip to get one.
        prepared.is_deferred = first_use.is_some()
            && !self.context.has_snapshot.get()
            && prepared
                .statement
                .as_ref()
                .and_then(|it| it.current_plan(&prepared.parameters, &self.context))
                .is_some_and(|it| {
                    // One that is first used later must then have the types and the labels of now.
                    let is_fixed = it.labels.is_empty() && it.parameters == prepared.parameters;
                    it.time_literals == TimeLiterals::None && (is_used_at_once || is_fixed)
                });
        if first_use != Some(FirstUse::Next) && !prepared.is_deferred {
            self.await_changes_of_its_tables(&prepared).await?;
        }
        let prepared =
            if prepared.is_deferred { Rc::new(prepared) } else { self.make_draft(&prepared).await? };
        if self.prepared.contains_key(name) {
            let message = format!("prepared statement \"{name}\" already exists");
            return Err(Error::new(code::DUPLICATE_PREPARED_STATEMENT, message).into());
        }
        self.name_statement(name, Some(prepared));
        Ok(())
    }

    /// The first analysis of a statement.
    async fn make_draft(&mut self, prepared: &Prepared) -> Outcome<Rc<Prepared>> {
        let analyzed = self.analyze(prepared).await?;
        Ok(Prepared { draft: self.draft_of(&analyzed, &prepared.parameters), ..analyzed }.shared())
    }

    /// Works out the types of a statement's parameters and of its result, as things now stand.
    async fn analyze(&mut self, prepared: &Prepared) -> Outcome<Prepared> {
        let (mut parameters, mut columns, mut literals) = (prepared.parameters.clone(), None, None);
        let (mut labels, mut domain_inputs) = (None, Vec::new());
        if let Some(statement) = &prepared.statement {
            if statement.query().is_some() {
                self.check_may_grow()?;
                self.preview_catalog().await?;
                let program = prepared.plan(statement, &self.context)?;
                (parameters, columns) = (program.parameters.clone(), program.columns.clone());
                literals =
                    prepared.literals.borrow().clone().or_else(|| Literals::of(&program, &self.context));
                (labels, domain_inputs) =
                    (Labels::of(&program, &self.context), program.domain_inputs.clone());
            }
            if let Syntax::ExecuteStmt(execute) = &statement.syntax
                && self.prepared.get(&*execute.name).is_some_and(|other| other.is_deferred)
            {
                self.planned(&execute.name).await?;
            }
            columns = self.result_columns(statement, columns);
        }
        Ok(Prepared {
            columns,
            literals: RefCell::new(literals),
            labels: RefCell::new(labels),
            domain_inputs,
            ..Prepared::new(prepared.statement.clone(), parameters)
        })
    }

    async fn planned(&mut self, name: &str) -> Outcome<Rc<Prepared>> {
        self.finalize(name);
        let prepared = self.find_prepared(name)?.clone();
        if !prepared.is_deferred {
            return Ok(prepared);
        }
        let planned = Box::pin(self.make_draft(&prepared)).await?;
        self.prepared.insert(name.into(), planned.clone());
        Ok(planned)
    }

    /// Fails if a change of schema or of rights has made the statement's description untrue.
    async fn revalidate(&mut self, name: &str) -> Outcome<()> {
        let prepared = self.planned(name).await?;
        if prepared.columns.is_none() {
            return Ok(());
        }
        self.require_not_failed()?;
        if prepared.statement.as_ref().is_some_and(|statement| statement.query().is_some()) {
            prepared.check_columns(self.analyze(&prepared).await?.columns.as_ref())?;
        }
        Ok(())
    }

    /// The statement that a Bind names, with a catalog that is new enough to read its parameters.
    async fn bindable(&mut self, name: &str) -> Outcome<Rc<Prepared>> {
        let prepared = self.planned(name).await?;
        match self.status {
            Status::Failed => Ok(prepared),
            _ if prepared.borrows_columns() => {
                let prepared = self.brought_up_to_date(prepared, false, None).await?;
                Box::pin(self.make_draft(&prepared)).await
            }
            _ => self.brought_up_to_date(prepared, false, None).await,
        }
    }

    fn find_prepared(&self, name: &str) -> Result<&Rc<Prepared>> {
        let missing = || format!("prepared statement \"{name}\" does not exist");
        self.prepared
            .get(name)
            .map(Prepared::latest)
            .ok_or_else(|| Error::new(code::INVALID_SQL_STATEMENT_NAME, missing()))
    }

    pub async fn describe_statement(&mut self, name: &str) -> Result<(&[Type], Option<&[OutputColumn]>)> {
        self.begin_request();
        let valid = self.revalidate(name).await;
        self.conclude(valid)?;
        let prepared = self.find_prepared(name)?;
        prepared.note_telling(&self.counts);
        Ok((&prepared.parameters, prepared.columns.as_deref()))
    }

    /// A place for what the caller keeps about a prepared statement. Others with its text may share it.
    pub fn note(&self, name: &str) -> Option<&OnceCell<Rc<dyn Any>>> {
        Some(&self.prepared.get(name)?.statement.as_ref()?.note)
    }

    /// The [note](Self::note) of a portal's statement.
    pub fn note_of_portal(&self, name: &str) -> Option<&Rc<dyn Any>> {
        self.portals.iter().find(|portal| portal.name == name)?.prepared.statement.as_ref()?.note.get()
    }

    /// Whether it has tried to commit any writes since this was last asked.
    pub fn take_news_of_commit(&mut self) -> bool {
        std::mem::take(&mut self.has_tried_commit)
    }

    pub async fn bind(
        &mut self,
        portal: &str,
        statement: &str,
        parameters: &[Option<&[u8]>],
        parameter_formats: &Formats,
        result_formats: Formats,
    ) -> Result<()> {
        self.begin_request();
        self.bind_portal(portal, statement, parameters, parameter_formats, result_formats).await
    }

    async fn bind_portal(
        &mut self,
        portal: &str,
        statement: &str,
        parameters: &[Option<&[u8]>],
        parameter_formats: &Formats,
        result_formats: Formats,
    ) -> Result<()> {
        let prepared = match self.bindable(statement).await {
            Ok(prepared) if prepared.has_former_types() && self.status != Status::Failed => {
                Box::pin(self.with_former_types(prepared, parameters, parameter_formats)).await
            }
            other => other,
        };
        let prepared = self.conclude(prepared)?;
        let (given, wanted) = (parameters.len(), prepared.parameters.len());
        if given != wanted {
            let message = format!(
                "bind message supplies {given} parameters, but prepared statement \"{statement}\" requires {wanted}"
            );
            return Err(Error::new(code::PROTOCOL_VIOLATION, message));
        }
        let wrong_formats =
            || Error::new(code::PROTOCOL_VIOLATION, "bind message has the wrong number of formats");
        if !parameter_formats.fit(given) {
            return Err(wrong_formats());
        }
        match &prepared.statement {
            Some(statement) => self.check_not_failed(statement)?,
            None => self.require_not_failed()?,
        }
        self.make_room_for_portal(portal)?;
        // A parameter may say 'now'.
        self.begin();
        let values = self.read_parameters(parameters, &prepared.parameters, parameter_formats)?;
        if prepared.columns.as_ref().is_some_and(|columns| !result_formats.fit(columns.len())) {
            return Err(wrong_formats());
        }
        let sent = SentParameters::of(parameters, parameter_formats, &prepared);
        self.add_portal(portal, prepared, result_formats, Progress::Bound(Rc::new(values)), false).sent =
            sent;
        self.note_bind();
        Ok(())
    }

    /// With `max_rows` of zero, sends all rows. If `sync_follows`, an implicit transaction commits now.
    pub async fn execute(
        &mut self,
        portal: &str,
        max_rows: u32,
        sync_follows: bool,
        client: &mut dyn Client,
    ) -> Result<()> {
        self.begin_request();
        let done = self.run_portal(portal, max_rows, sync_follows, client).await;
        self.conclude_at_pace(done).await
    }

    /// Commits the implicit transaction.
    pub async fn sync(&mut self, client: &mut dyn Client) -> Result<()> {
        let done = self.end_implicit_transaction(client).await;
        self.history = None;
        let done = self.conclude_at_pace(done).await;
        self.await_client();
        done
    }

    async fn end_implicit_transaction(&mut self, client: &mut dyn Client) -> Outcome<()> {
        if self.status == Status::Idle && self.open.is_some() {
            self.begin_limits();
            let done = Box::pin(self.commit_pipeline(client)).await;
            // Deferred triggers may have drawn some.
            self.context.settle_numbers().await;
            if matches!(done, Ok(()) | Err(Failure::Sql(_))) {
                Sink::new(client, &Formats::default(), false).send_notices(&self.context);
            }
            done?;
        }
        // Its client is about to hear of a transaction that stays open.
        Ok(self.open.iter().try_for_each(|open| open.transaction.grouping().leave())?)
    }

    pub fn close_statement(&mut self, name: &str) {
        self.name_statement(name, None);
    }

    fn conclude<T>(&mut self, done: Outcome<T>) -> Result<T> {
        self.engine.limit_cached_plans();
        (self.run_with_deltas, self.has_left_level, self.losses) = (None, false, None);
        let has_committed = self.has_committed;
        (self.has_committed, self.concluding) =
            (has_committed && done.is_ok() && self.follows_procedure(), None);
        done.map_err(|failure: Failure| {
            let error = failure.into_error(&self.context);
            self.fail();
            if has_committed { after_commit(error) } else { error }
        })
    }
}

/// Whether it takes the catalog to read a value of this type.
fn is_in_catalog(ty: Type) -> bool {
    let ty = ty.element_or_self();
    ty.user_id().is_some() || ty.is_object_name()
}

fn uses_portals(statement: &Statement) -> bool {
    matches!(statement.syntax, Syntax::FetchStmt(_) | Syntax::ClosePortalStmt(_))
}

fn check_room(count: usize, what: &str) -> Result<()> {
    if count < MOST_NAMES {
        Ok(())
    } else {
        Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, format!("too many {what}")))
    }
}

/// The parser counts bytes, and clients count characters.
fn in_characters(mut error: Error, text: &str) -> Error {
    error.position =
        error.position.and_then(|byte| Some(text.get(..byte as usize - 1)?.chars().count() as u32 + 1));
    error
}
