//! What the sessions of one thread share: the database, and caches of catalogs and statements.

use std::any::Any;
use std::cell::{Cell, OnceCell, RefCell};
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use datum::{Result, Type, Value};
use futures_util::future::{Either, select};
use protocol::{Epoch, HashMap, HashSet};
use transaction::{Database, Transaction};

use crate::Host;
use crate::bind;
use crate::catalog::{Catalog, Oid};
use crate::client::Signal;
use crate::context::Context;
use crate::execute::SequenceBlocks;
use crate::failure::Outcome;
use crate::parse::{Syntax, parse};
use crate::plan::Program;
use crate::session::Prepared;
use crate::session::foresight::Habits;
use crate::settings::Settings;

/// When the texts in the cache of statements come to this many bytes, it is emptied. Prepared
/// statements keep their plans regardless.
const CACHED_TEXT_BYTES: usize = 256 << 10;
/// For each database, and for all together. The one that was loaded first makes way.
const CACHED_VERSIONS: usize = 4;
const CACHED_CATALOGS: usize = 256;
const PLANS_PER_STATEMENT: usize = 4;
/// How often a transaction that nobody has seen is tried before its conflict is reported.
const ATTEMPTS: u32 = 64;
/// How many reads may time out before a change of schema gives up. Unlike a query, it can wait.
pub(crate) const TIMEOUTS: u32 = 15;

pub struct Engine {
    pub(crate) database: Database,
    pub(crate) host: Rc<dyn Host>,
    pub(crate) sequences: SequenceBlocks,
    pub(crate) rows_since_turn: Cell<u32>,
    /// Raised after a change of schema, for [`Self::tidy`].
    pub(crate) untidy: Signal,
    /// The advisory locks of each session that may have any.
    pub(crate) lock_holders: RefCell<std::collections::BTreeMap<u64, Rc<crate::advisory::Locks>>>,
    pub(crate) has_lock_holders: Signal,
    /// A buffer to borrow by taking it, and to put back.
    pub(crate) scratch: Cell<Vec<u8>>,
    /// By schema version, most recently loaded last.
    catalogs: RefCell<Vec<(Epoch, Rc<Catalog>)>>,
    /// After a change of schema, one session loads the catalog while the others wait.
    loading: futures_util::lock::Mutex<()>,
    statements: RefCell<HashMap<Box<str>, Script>>,
    /// Templates that have been tried, and cannot stand in for their statements.
    unfit: RefCell<HashSet<String>>,
    cached_text_bytes: Cell<usize>,
    /// What the last session to connect asked for, and the settings that it got.
    last_startup: RefCell<Option<(Startup, Rc<Settings>)>>,
    /// The last row id: a time that only rises, and this engine's own random number.
    row_id: Cell<(i64, u64)>,
}

type Startup = Vec<(String, String)>;
pub(crate) type Script = Rc<[Rc<Statement>]>;

pub(crate) struct Statement {
    pub syntax: Syntax,
    pub habits: Rc<Habits>,
    /// How a session last prepared it, which the next will share if it can.
    pub prepared: Cell<Weak<Prepared>>,
    /// For the caller's use. See [`crate::Session::note`].
    pub note: OnceCell<Rc<dyn Any>>,
    plans: RefCell<Vec<CachedPlan>>,
}

struct CachedPlan {
    catalog: Weak<Catalog>,
    settings: Rc<str>,
    /// A plan is also a permission, and a role may be dropped and its name reused.
    login: Option<u32>,
    declared: Vec<Type>,
    program: Rc<Program>,
}

impl Engine {
    /// Its sessions must run on a thread with [`crate::STACK_BYTES`] of stack.
    pub fn new(database: Database, host: Rc<dyn Host>) -> Rc<Engine> {
        Rc::new(Engine {
            database,
            row_id: Cell::new((0, host.random())),
            host,
            sequences: SequenceBlocks::default(),
            rows_since_turn: Cell::new(0),
            untidy: Signal::default(),
            lock_holders: RefCell::default(),
            has_lock_holders: Signal::default(),
            scratch: Cell::default(),
            catalogs: RefCell::default(),
            loading: Default::default(),
            statements: RefCell::default(),
            unfit: RefCell::default(),
            cached_text_bytes: Cell::new(0),
            last_startup: RefCell::default(),
        })
    }

    /// The row that has `key`, in words for an operator.
    pub fn name_row(&self, key: &protocol::Key) -> Option<String> {
        let describe = |(_, catalog): &(_, Rc<Catalog>)| {
            crate::failure::describe(key, catalog, &datum::Fixed::default())
        };
        let (table, key) = self.catalogs.borrow().iter().rev().find_map(describe)?;
        Some(format!("{table} {}", key.unwrap_or_default()))
    }

    /// The work that belongs to no statement. It never returns: run it beside the sessions.
    pub async fn tidy(self: Rc<Self>) {
        futures_util::future::join(self.empty_retired(), self.tend_locks()).await;
    }

    /// A pool's sessions share theirs, which therefore stay in the processor's cache.
    pub(crate) fn settings_at_startup(
        &self,
        user: &str,
        startup: &[(String, String)],
    ) -> Result<Rc<Settings>> {
        let mut last = self.last_startup.borrow_mut();
        if let Some((_, settings)) = last.as_ref().filter(|(asked, _)| asked == startup) {
            return Ok(settings.clone());
        }
        Ok(last.insert((startup.to_vec(), Rc::new(Settings::at_startup(user, startup)?))).1.clone())
    }

    pub(crate) fn parse(&self, text: &str) -> Result<Script> {
        if let Some(statements) = self.statements.borrow().get(text) {
            return Ok(statements.clone());
        }
        let statements: Rc<[_]> = parse(text)?.into_iter().map(Statement::new).collect();
        if self.make_room_for(text) {
            self.statements.borrow_mut().insert(text.into(), statements.clone());
        }
        Ok(statements)
    }

    /// False if the text is too long to keep.
    fn make_room_for(&self, text: &str) -> bool {
        if text.len() > CACHED_TEXT_BYTES / 16 {
            return false;
        }
        self.cached_text_bytes.set(self.cached_text_bytes.get() + text.len());
        if self.cached_text_bytes.get() > CACHED_TEXT_BYTES {
            self.statements.borrow_mut().clear();
            self.unfit.borrow_mut().clear();
            self.cached_text_bytes.set(text.len());
        }
        true
    }

    pub(crate) fn is_unfit(&self, template: &str) -> bool {
        template.len() > CACHED_TEXT_BYTES / 16 || self.unfit.borrow().contains(template)
    }

    pub(crate) fn note_unfit(&self, template: String) {
        if self.make_room_for(&template) {
            self.unfit.borrow_mut().insert(template);
        }
    }

    /// The catalog at the snapshot of a transaction that has not changed it.
    pub(crate) async fn catalog(&self, transaction: &Transaction, database: Oid) -> Outcome<Rc<Catalog>> {
        let version = transaction.schema_version().await?;
        match self.cached_catalog(version, database) {
            Some(catalog) => Ok(catalog),
            None => Box::pin(self.load_catalog(transaction, version, database)).await,
        }
    }

    fn cached_catalog(&self, version: Epoch, database: Oid) -> Option<Rc<Catalog>> {
        let catalogs = self.catalogs.borrow();
        catalogs
            .iter()
            .rfind(|cached| cached.0 == version && cached.1.database == database)
            .map(|cached| cached.1.clone())
    }

    /// The wait for another session's load, and for our own, is part of the statement's wait.
    async fn load_catalog(
        &self,
        transaction: &Transaction,
        version: Epoch,
        database: Oid,
    ) -> Outcome<Rc<Catalog>> {
        let began = self.database.now();
        let patience = pin!(self.database.sleep(transaction.count_wait(Duration::ZERO)));
        let Either::Left((_turn, _)) = select(self.loading.lock(), patience).await else {
            return Err(transaction::Error::Unavailable("the catalog").into());
        };
        let turn_came = self.database.now();
        transaction.count_wait(turn_came - began);
        if let Some(catalog) = self.cached_catalog(version, database) {
            return Ok(catalog);
        }
        let catalog = Rc::new(Catalog::load(transaction, database).await?);
        transaction.count_wait(self.database.now() - turn_came);
        let mut catalogs = self.catalogs.borrow_mut();
        let versions: Vec<_> =
            (0..catalogs.len()).filter(|&place| catalogs[place].1.database == database).collect();
        if versions.len() == CACHED_VERSIONS || catalogs.len() == CACHED_CATALOGS {
            catalogs.remove(if versions.len() == CACHED_VERSIONS { versions[0] } else { 0 });
        }
        catalogs.push((version, catalog.clone()));
        Ok(catalog)
    }

    /// Runs `work` in a transaction of its own, as often as it takes to get past its rivals.
    pub(crate) async fn aside<T>(&self, mut work: impl AsyncFnMut(&Transaction) -> Outcome<T>) -> Outcome<T> {
        let mut attempt = 0;
        loop {
            let transaction = self.database.begin_errand();
            let done = loop {
                match work(&transaction).await {
                    Err(failure) if failure.is_rerun() => {}
                    Err(failure) => break Err(failure),
                    Ok(result) => match transaction.commit().await {
                        // 40003 would say that the client's own transaction may have committed.
                        Err(transaction::Error::OutcomeUnknown) => {
                            break Err(transaction::Error::Unavailable("a commit").into());
                        }
                        committed => break committed.map(|_| result).map_err(Into::into),
                    },
                }
            };
            drop(transaction);
            match done {
                Err(failure) if failure.is_conflict() && self.back_off(&mut attempt).await => {}
                done => return done,
            }
        }
    }

    /// As [`Self::aside`], for long work that a slow moment should not throw away.
    pub(crate) async fn patiently<T>(
        &self,
        mut work: impl AsyncFnMut(&Transaction) -> Outcome<T>,
    ) -> Outcome<T> {
        for _ in 0..TIMEOUTS {
            match self.aside(&mut work).await {
                Err(failure) if failure.is_timeout() => self.database.sleep(Duration::from_millis(100)).await,
                done => return done,
            }
        }
        self.aside(work).await
    }

    /// Waits before another attempt, unless there have been enough.
    pub(crate) async fn back_off(&self, attempt: &mut u32) -> bool {
        *attempt += 1;
        if (2..ATTEMPTS).contains(attempt) {
            let most_micros = 250u64 << (*attempt).min(8);
            self.database.sleep(Duration::from_micros(self.host.random() % most_micros)).await;
        }
        *attempt < ATTEMPTS
    }

    /// Ids rise with time, so a table without a key tends to be read in the order it was written.
    pub(crate) fn row_id(&self) -> Value {
        let (last, own) = self.row_id.get();
        let time = (self.host.now_micros() << 8).max(last + 1);
        self.row_id.set((time, own));
        [time.to_be_bytes(), own.to_be_bytes()].as_flattened().into()
    }
}

impl Statement {
    pub fn new(syntax: Syntax) -> Rc<Statement> {
        let (habits, prepared, note, plans) = Default::default();
        Rc::new(Statement { syntax, habits, prepared, note, plans })
    }

    /// The query or write that this statement is, or is about.
    pub fn query(&self) -> Option<&Syntax> {
        match &self.syntax {
            Syntax::SelectStmt(_) | Syntax::InsertStmt(_) | Syntax::UpdateStmt(_) | Syntax::DeleteStmt(_) => {
                Some(&self.syntax)
            }
            Syntax::ExplainStmt(explain) => explain.query.as_ref()?.node.as_ref(),
            Syntax::DeclareCursorStmt(declare) => declare.query.as_ref()?.node.as_ref(),
            Syntax::CreateTableAsStmt(create) => create.query.as_ref()?.node.as_ref(),
            _ => None,
        }
    }

    /// Whether it is maintenance, which nobody expects to be answered at once.
    pub fn can_wait(&self) -> bool {
        matches!(
            self.syntax,
            Syntax::CreateStmt(_)
                | Syntax::AlterTableStmt(_)
                | Syntax::IndexStmt(_)
                | Syntax::DropStmt(_)
                | Syntax::TruncateStmt(_)
                | Syntax::VacuumStmt(_)
        )
    }

    fn cached_plan(
        &self,
        parameters: &[Type],
        catalog: &Rc<Catalog>,
        context: &Context,
    ) -> Option<Rc<Program>> {
        let settings = &context.settings().for_plans;
        let fits = |plan: &&CachedPlan| {
            plan.catalog.as_ptr() == Rc::as_ptr(catalog)
                && (plan.program.parameters == parameters || plan.declared == parameters)
                && plan.settings == *settings
                && plan.login == context.login.get()
        };
        self.plans.borrow().iter().rfind(fits).map(|plan| plan.program.clone())
    }

    /// Whether it has been planned under the newest schema that this thread has heard of.
    pub fn has_current_plan(&self, parameters: &[Type], context: &Context) -> bool {
        let engine = &context.engine;
        let catalog = engine
            .database
            .newest_schema_version()
            .and_then(|version| engine.cached_catalog(version, context.database));
        catalog.is_some_and(|catalog| self.cached_plan(parameters, &catalog, context).is_some())
    }

    /// The plan of [`Self::query`] under the session's catalog and settings.
    pub fn plan(&self, parameters: &[Type], context: &Context) -> Result<Rc<Program>> {
        let catalog = context.catalog();
        if let Some(program) = self.cached_plan(parameters, &catalog, context) {
            return Ok(program);
        }
        let program = Rc::new(bind::compile(self.query().unwrap_or(&self.syntax), parameters, context)?);
        let mut plans = self.plans.borrow_mut();
        if plans.len() == PLANS_PER_STATEMENT {
            plans.remove(0);
        }
        plans.push(CachedPlan {
            catalog: Rc::downgrade(&catalog),
            settings: context.settings().for_plans.clone(),
            login: context.login.get(),
            declared: parameters.to_vec(),
            program: program.clone(),
        });
        Ok(program)
    }
}
