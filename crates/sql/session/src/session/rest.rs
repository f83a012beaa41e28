//! The rows of a portal or cursor that have not been fetched. A query makes them as they are asked for.
//!
//! Invariant: a paused query never sees a later write of its transaction, since it is run ahead to its
//! end before one. The client cannot tell: an error waits for its row, and a side effect is refused.

use std::cell::{Cell, OnceCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use context::failure::{Failure, Outcome};
use context::settings::Settings;
use context::{Context, pace};
use executor::{Execution, Reservation};
use futures_util::future::LocalBoxFuture;
use parser::refuse;
use planner::plan::Program;
use protocol::{Key, TableId};
use transaction::{Past, RowVersion, Transaction};
use types::{Error, Value, code};

use super::locking::Locking;
use super::overtaken::Overtaken;
use super::portal::{Portal, Progress};
use super::sink::Sink;
use super::{Call, Session};
use crate::{Client, Completion, OutputColumn};

/// A snapshot lasts five minutes, so a query that is fetched for this long is run ahead.
const LONGEST_RUN_MICROS: i64 = 180_000_000;

#[derive(Default)]
pub struct Rest {
    rows: VecDeque<Vec<Value>>,
    /// For each of those, if the query locks: the rows that it was made of.
    locked: VecDeque<Vec<RowVersion>>,
    /// Worked out when it is first wanted, which is only after all have been made.
    stored_bytes: OnceCell<usize>,
    /// What comes after those.
    sequel: Option<Box<Sequel>>,
    /// Those under which rows were made ahead of time.
    settings: Option<Rc<Settings>>,
    /// The rows were made ahead of time by volatile routines that read, and that should see any later write.
    depends_on_writes: bool,
}

enum Sequel {
    /// The query puts a row in `row`, and is then pending until it is polled again.
    Running {
        query: LocalBoxFuture<'static, Outcome<()>>,
        row: Rc<Cell<Option<Vec<Value>>>>,
    },
    Locking(Box<Locking>),
    Held(Held),
    Failed(Failure),
}

/// The rows of a cursor that outlives its transaction. Its copies share them.
#[derive(Clone)]
struct Held {
    rows: Rc<VecDeque<Vec<Value>>>,
    bytes: usize,
    /// How many have been fetched. Never all.
    fetched: usize,
}

impl Rest {
    /// Of a statement that has run to its end.
    pub fn made(
        rows: VecDeque<Vec<Value>>,
        locked: VecDeque<Vec<RowVersion>>,
        depends_on_writes: bool,
    ) -> Rest {
        Rest { rows, locked, depends_on_writes, ..Rest::default() }
    }

    /// Of a program that neither writes nor locks rows.
    pub fn of(
        context: &Rc<Context>,
        transaction: &Rc<Transaction>,
        program: &Rc<Program>,
        parameters: &[Value],
        past: Option<Past>,
    ) -> Rest {
        let (context, transaction, program) = (context.clone(), transaction.clone(), program.clone());
        let (parameters, row) = (parameters.to_vec(), Rc::new(Cell::new(None)));
        let out = row.clone();
        let query = Box::pin(async move {
            let mut execution = Execution::new(&context, &transaction, &program, &parameters);
            execution.past = past;
            let mut cursor = execution.start();
            while cursor.next().await? {
                let mut row = Vec::new();
                execution.output(&mut row).await?;
                transaction.begin_answering();
                // Each row may be the last that is asked for.
                execution.finish().await?;
                out.set(Some(row));
                let mut is_taken = false;
                poll_fn(
                    |_| if std::mem::replace(&mut is_taken, true) { Poll::Ready(()) } else { Poll::Pending },
                )
                .await;
            }
            execution.finish().await
        });
        Rest { sequel: Some(Box::new(Sequel::Running { query, row })), ..Rest::default() }
    }

    /// For a cursor whose transaction has committed. Fetching from one of the two does not move the other.
    pub fn copy_of_held(&self) -> Rest {
        assert!(self.rows.is_empty() && !self.is_paused(), "its commit has stored its rows");
        let Some(Sequel::Held(held)) = self.sequel.as_deref() else { return Rest::default() };
        Rest::held(held.clone())
    }

    fn held(held: Held) -> Rest {
        Rest { sequel: (!held.rows.is_empty()).then(|| Box::new(Sequel::Held(held))), ..Rest::default() }
    }

    /// Whether there may be rows that have yet to be made or locked.
    pub fn is_paused(&self) -> bool {
        matches!(self.sequel.as_deref(), Some(Sequel::Running { .. } | Sequel::Locking(_)))
    }

    fn is_running(&self) -> bool {
        matches!(self.sequel.as_deref(), Some(Sequel::Running { .. }))
    }

    pub fn minds_writes(&self) -> bool {
        self.is_running() || self.depends_on_writes && !self.rows.is_empty()
    }

    async fn prepare_for_write(&mut self, context: &Context) -> Outcome<()> {
        if self.depends_on_writes && !std::mem::take(&mut self.rows).is_empty() {
            let what = "fetching after a write from a cursor whose volatile functions have queries";
            self.fail(Error::unsupported(what).into());
        }
        self.run_ahead(context).await
    }

    /// Fetched rows count until the last is gone.
    pub fn stored_bytes(&self) -> usize {
        match self.sequel.as_deref() {
            Some(Sequel::Locking(locking)) => return locking.stored_bytes(),
            Some(Sequel::Held(held)) => return held.bytes,
            _ => {}
        }
        let size = || self.rows.iter().flatten().map(Value::size_bytes).sum();
        if self.rows.is_empty() { 0 } else { *self.stored_bytes.get_or_init(size) }
    }

    pub fn fail(&mut self, failure: Failure) {
        self.sequel = Some(Box::new(Sequel::Failed(failure)));
    }

    /// The next row of the sequel.
    async fn make_row(&mut self) -> Outcome<Option<Vec<Value>>> {
        let made = match self.sequel.as_deref_mut() {
            None | Some(Sequel::Locking(_)) => return Ok(None),
            Some(Sequel::Held(Held { rows, fetched, .. })) => {
                let row = rows[*fetched].clone();
                *fetched += 1;
                if *fetched == rows.len() {
                    self.sequel = None;
                }
                return Ok(Some(row));
            }
            Some(Sequel::Failed(failure)) => return Err(std::mem::replace(failure, broken())),
            Some(Sequel::Running { query, row }) => {
                poll_fn(|task| match governor::stoppable(|| query.as_mut().poll(task)) {
                    // A query that has been stopped must never be polled again.
                    Err(stop) => Poll::Ready(Err(types::stopped(stop).into())),
                    Ok(Poll::Ready(ended)) => Poll::Ready(ended.map(|()| None)),
                    Ok(Poll::Pending) => row.take().map_or(Poll::Pending, |row| Poll::Ready(Ok(Some(row)))),
                })
            }
        };
        let made = made.await;
        if !matches!(made, Ok(Some(_))) {
            self.sequel = None;
        }
        made
    }

    /// Makes all the rows, as far as the memory limit lets it.
    async fn store(&mut self, context: &Context) -> Outcome<()> {
        let total = Cell::new(0);
        let mut memory = Reservation::new(&total, context);
        while let Some(row) = self.make_row().await? {
            memory.add_row(&row)?;
            self.rows.push_back(row);
        }
        Ok(())
    }

    async fn run_ahead(&mut self, context: &Context) -> Outcome<()> {
        if self.is_running() {
            let _ahead = context.get_ahead_of_client();
            self.settings = Some(context.settings().clone());
            if let Err(failure) = self.store(context).await {
                self.fail(failure);
            }
        }
        Ok(())
    }

    /// For each row ahead of a locking cursor, whether the transaction has changed it.
    pub fn replaced_rows(&self, transaction: &Transaction) -> Vec<bool> {
        if let Some(Sequel::Locking(locking)) = self.sequel.as_deref() {
            return locking.replaced_rows(transaction);
        }
        self.locked.iter().map(|versions| versions.iter().any(|it| transaction.has_replaced(it))).collect()
    }

    /// After a spill, the write set no longer tells which rows had been `replaced`, and a row may have a `new_key`.
    pub fn follow_spill(
        &mut self,
        replaced: &[bool],
        new_key: impl Fn(&Key) -> Key,
        transaction: &Transaction,
    ) {
        if let Some(Sequel::Locking(locking)) = self.sequel.as_deref_mut() {
            return locking.follow_spill(replaced, new_key, transaction);
        }
        let [mut of_rows, mut of_locked] = [replaced.iter(), replaced.iter()];
        self.rows.retain(|_| of_rows.next() != Some(&true));
        self.locked.retain(|_| of_locked.next() != Some(&true));
        for version in self.locked.iter_mut().flatten() {
            *version = transaction.version_of(new_key(version.key()));
        }
    }

    /// A statement that rewrites a table does not tell which of its rows it has changed.
    fn check_storage_of_locked_rows(&self, context: &Context) -> Outcome<()> {
        if !context.state.borrow().staged.has_rows() {
            return Ok(());
        }
        let next = match self.sequel.as_deref() {
            Some(Sequel::Locking(locking)) => Vec::from_iter(locking.keys_ahead().take(1).flatten()),
            _ => self.locked.iter().take(1).flatten().map(RowVersion::key).collect(),
        };
        let catalog = context.catalog();
        let is_in_use =
            |key: &Key| catalog.tables().any(|it| key.table() == Some(TableId(it.indexes[0].storage)));
        let what =
            "fetching from a cursor with FOR UPDATE or FOR SHARE after one statement has rewritten its table";
        Ok(refuse([(!next.into_iter().all(is_in_use), what)])?)
    }

    fn check_settings(&self, context: &Context) -> Outcome<()> {
        let differ =
            self.settings.as_ref().is_some_and(|then| !then.give_the_answers_of(&context.settings()));
        Ok(refuse([(differ, "fetching from a cursor after both a write and a change of settings")])?)
    }

    /// Takes up to `most` rows and counts them. They are sent if there are `columns`.
    async fn take(
        &mut self,
        most: u64,
        count: &mut u64,
        columns: Option<&[OutputColumn]>,
        sink: &mut Sink<'_>,
        context: &Context,
        transaction: Option<&Transaction>,
    ) -> Outcome<()> {
        self.check_settings(context)?;
        self.check_storage_of_locked_rows(context)?;
        let total = Cell::new(0);
        let mut memory = Reservation::new(&total, context);
        if let (Some(Sequel::Locking(locking)), Some(transaction), 1..) =
            (self.sequel.as_deref_mut(), transaction, most)
        {
            let most = most.try_into().unwrap_or(usize::MAX);
            self.rows = Box::pin(locking.fetch(most, context, transaction)).await?;
            self.sequel.take_if(|_| self.rows.len() < most);
        }
        columns.iter().for_each(|columns| sink.begin(columns));
        while *count < most {
            let row = if self.rows.is_empty() { self.make_row().await? } else { self.rows.pop_front() };
            let Some(row) = row else { break };
            // PostgreSQL locks a row as it is fetched, and passes over one that its own transaction has changed.
            let is_replaced = |it: &RowVersion| transaction.is_some_and(|own| own.has_replaced(it));
            if self.locked.pop_front().is_some_and(|locked| locked.iter().any(is_replaced)) {
                continue;
            }
            *count += 1;
            pace(1);
            let Some(columns) = columns else { continue };
            sink.send(&row, columns, context)?;
            if sink.kept.is_some() {
                memory.add_row(&row)?;
            } else if sink.is_full() {
                context.await_client(sink.client.flush()).await?;
                context.rights.note_news();
            }
        }
        Ok(())
    }
}

fn broken() -> Failure {
    Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has failed, and cannot be run").into()
}

impl Session {
    /// Starts a query whose first `most` rows are asked for, and leaves the rest in the sink.
    pub(super) async fn start_portal(
        &self,
        transaction: &Rc<Transaction>,
        program: &Rc<Program>,
        parameters: &[Value],
        most: u64,
        sink: &mut Sink<'_>,
    ) -> Outcome<u64> {
        let context = &self.context;
        sink.kept = None;
        self.as_statement(transaction, program, async |_| {
            sink.start_over()?;
            let (mut rest, mut count) =
                (Rest::of(context, transaction, program, parameters, sink.past.clone()), 0);
            match rest.take(most, &mut count, program.columns.as_deref(), sink, context, None).await {
                // What a row did cannot be done again.
                Err(failure) if failure.is_rerun() && count > 0 => {
                    return Err(failure.into_error(context).into());
                }
                taken => taken?,
            }
            if rest.is_running() {
                // Later statements may move the snapshot, but not past a change of what the query has yet to read.
                let definitions = program.nesting.tables.iter().flat_map(|layout| &layout.definitions);
                definitions.for_each(|&definition| transaction.use_schema(definition));
            }
            sink.rest = Some(rest);
            Ok(count)
        })
        .await
    }

    /// The same for a query that [locks](Locking::suits).
    pub(super) async fn start_locking_portal(
        &self,
        transaction: &Transaction,
        program: &Rc<Program>,
        parameters: &[Value],
        most: u64,
        sink: &mut Sink<'_>,
    ) -> Outcome<u64> {
        sink.kept = None;
        self.as_statement(transaction, program, async |_| {
            sink.start_over()?;
            let locking = Box::new(Locking::open(&self.context, transaction, program, parameters).await?);
            let (mut rest, mut count) =
                (Rest { sequel: Some(Box::new(Sequel::Locking(locking))), ..Rest::default() }, 0);
            rest.take(most, &mut count, program.columns.as_deref(), sink, &self.context, Some(transaction))
                .await?;
            sink.rest = Some(rest);
            Ok(count)
        })
        .await
    }

    pub(super) async fn fetch_rest(
        &mut self,
        rest: &mut Rest,
        most: u64,
        columns: Option<&[OutputColumn]>,
        sink: &mut Sink<'_>,
    ) -> Outcome<u64> {
        if matches!(rest.sequel.as_deref(), Some(Sequel::Locking(_))) {
            // A lock may move the snapshot, which the other cursors must not follow.
            self.for_each_rest(|_| true, Rest::run_ahead).await?;
        }
        let (context, transaction) = (&self.context, self.open.as_ref().map(|open| &*open.transaction));
        let taking = std::pin::pin!(async {
            if context.statement_time.get() - context.transaction_time.get() > LONGEST_RUN_MICROS {
                rest.run_ahead(context).await?;
            }
            let mut count = 0;
            rest.take(most, &mut count, columns, sink, context, transaction).await.map(|()| count)
        });
        match transaction {
            Some(transaction) => self.within_statement(transaction, taking).await,
            None => self.watch(taking).await,
        }
    }

    /// To be called before anything that may write.
    pub(super) async fn run_portals_ahead(&mut self) -> Outcome<()> {
        if self.portals.iter().any(Portal::is_unstarted_query) {
            Box::pin(self.start_bound_queries()).await?;
        }
        self.run_started_portals_ahead().await
    }

    pub(super) async fn run_started_portals_ahead(&mut self) -> Outcome<()> {
        self.for_each_rest(|_| true, Rest::prepare_for_write).await
    }

    /// A query does not see what is written after its Bind, although it starts only at its first Execute.
    async fn start_bound_queries(&mut self) -> Outcome<()> {
        let transaction = self.load_catalog().await?;
        transaction.confirm_snapshot().await?;
        for place in 0..self.portals.len() {
            let portal @ Portal { prepared, progress: Progress::Bound(parameters), .. } =
                &self.portals[place]
            else {
                continue;
            };
            let Some(statement) = prepared.statement.as_ref().filter(|_| portal.is_unstarted_query()) else {
                continue;
            };
            let prepared = portal.as_bound(&self.context);
            let call = Call { statement, prepared: Some(&prepared), parameters, is_last: false };
            let planned = self.program(call).and_then(|program| {
                prepared.check_columns(program.columns.as_ref())?;
                Ok(program)
            });
            let mut rest = Rest::default();
            match planned {
                Ok(program) if program.writes || program.nesting.has_effects => {
                    self.portals[place].overtaken = Overtaken::new(&transaction, program).map(Box::new);
                    continue;
                }
                Ok(program) => rest = Rest::of(&self.context, &transaction, &program, parameters, None),
                // Its Execute may be far off, so only a retry of the transaction can bind it again.
                Err(Failure::LiteralsOutdated) => rest.fail(transaction::Error::SchemaChanged.into()),
                Err(failure) => rest.fail(failure),
            }
            self.portals[place].progress =
                Progress::Fetching(rest, Completion { tag: "SELECT", rows: Some(0) });
        }
        Ok(())
    }

    /// As in PostgreSQL, the commit makes the rows of a cursor WITH HOLD, and fails if that does.
    pub(super) async fn store_held_portals(&mut self) -> Outcome<()> {
        let store = async |rest: &mut Rest, context: &Context| {
            rest.check_settings(context)?;
            rest.store(context).await?;
            let bytes = rest.stored_bytes();
            *rest = Rest::held(Held { rows: Rc::new(std::mem::take(&mut rest.rows)), bytes, fetched: 0 });
            Ok(())
        };
        self.for_each_rest(|portal| portal.held && !portal.committed, store).await
    }

    async fn for_each_rest(
        &mut self,
        is_chosen: impl Fn(&Portal) -> bool,
        work: impl AsyncFn(&mut Rest, &Context) -> Outcome<()>,
    ) -> Outcome<()> {
        let mut portals = std::mem::take(&mut self.portals);
        let done = self.interruptible(async {
            for portal in portals.iter_mut().filter(|portal| is_chosen(portal)) {
                if let Progress::Fetching(rest, _) = &mut portal.progress {
                    work(rest, &self.context).await?;
                }
            }
            Ok(())
        });
        let done = done.await;
        self.portals = portals;
        done
    }
}
