//! The part of a session that a running statement can see and change.

mod activity;
mod deferral;
mod exports;
mod newer_catalog;
mod packed_keys;
mod plan_cache_key;
mod refusal;
mod relations;
mod rerun;
mod rights;
mod temporary;

use std::cell::{Cell, Ref, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use catalog::{Catalog, FIRST_DATABASE, ForeignKey, Oid};
use futures_util::future::LocalBoxFuture;
use parser::Syntax;
use planner::plan::Program;
use protocol::{Seldom, Vacant};
use transaction::{Isolation, Transaction, Wait};
use types::{Error, Result, code};

pub use self::activity::{Activity, ShownProgress, Termination, Uninterruptible};
pub use self::deferral::{DeferredFiring, Obligation, Side, Turn};
pub use self::exports::{Exporter, Exports};
pub use self::packed_keys::PackedKeys;
pub use self::plan_cache_key::PlanCacheKey;
pub use self::rerun::Mark;
pub(crate) use self::rerun::SetToDo;
pub use self::rights::Borrowed;
pub use self::rights::Rights;
pub use self::temporary::{OnCommit, TemporarySchema};
use crate::environment::Introspection;
use crate::failure::Outcome;
use crate::notifications::Channels;
use crate::services::Services;
use crate::services::advisory::Locks;
use crate::services::leases::Lease;
use crate::settings::{self, Settings};

const DUMP_PROGRAMS: [&str; 3] = ["pg_dump", "pg_dumpall", "pg_restore"];

/// Runs a statement that is not the planner's, and returns how many rows it wrote, if it tells.
pub type RunUtility = for<'a> fn(
    &'a Context,
    &'a Transaction,
    &'a Syntax,
    planner::bind::Scope<'a>,
) -> LocalBoxFuture<'a, Outcome<Option<u64>>>;

pub struct Context {
    pub services: Rc<Services>,
    pub process_id: i32,
    pub user: String,
    /// The role that `user` logged in as.
    pub login: Oid,
    pub gave_password: bool,
    pub rights: Rights,
    /// A command such as `restore` or `upgrade` runs it in its own process, and no client sends its statements.
    pub is_commands_own: bool,
    /// See [`planner::bind::BindContext::imposed_rules`].
    pub imposed_rules: Option<catalog::Rules>,
    pub exports: Exports,
    pub activity: Activity,
    pub database: Oid,
    /// As the client asked for it.
    pub database_name: String,
    /// What RESET goes back to.
    pub initial_settings: Rc<Settings>,
    pub state: RefCell<Revocable>,
    /// Settings such as `app.tenant` that have ever been set. Once that is undone they are empty, not unknown.
    own_settings: RefCell<Rc<BTreeSet<String>>>,
    temporary_schema_number: RefCell<Option<u64>>,
    pub transaction_time: Cell<i64>,
    pub statement_time: Cell<i64>,
    /// The level as the client named it.
    pub isolation: Cell<&'static str>,
    /// If the running statement runs out of memory, that is for the number of its rows, and a rewrite would do.
    pub has_many_changes: Cell<bool>,
    /// When the running statement began, some cursor or portal had rows yet to make.
    pub has_cursors: Cell<bool>,
    /// The transaction has read something, so its level is fixed.
    pub has_snapshot: Cell<bool>,
    /// Only the first [`Revocable::obligations`] count.
    deferred: RefCell<Vec<Obligation>>,
    /// The running statement has come after a savepoint that still stands.
    pub has_savepoint: Cell<bool>,
    /// The tables that the loops of running routines are reading.
    pub looped_tables: RefCell<Vec<Oid>>,
    /// The tables of the cursors that this transaction has declared, and not closed.
    pub cursors_tables: RefCell<Vec<Oid>>,
    /// A query is making rows that may never be fetched.
    is_ahead_of_client: Cell<bool>,
    /// Counts the queries of volatile routines. Unlike any other, those see all writes up to the moment that they run.
    pub volatile_reads: Cell<u64>,
    newer_catalog: newer_catalog::NewerCatalog,

    /// For `currval`, with the most recently used sequence last.
    pub sequence_values: RefCell<Rc<Vec<(Oid, i64)>>>,
    /// The incarnations of sequences that the transaction has made and used. No rollback undoes their positions.
    pub own_positions: RefCell<BTreeSet<u64>>,
    pub effects: RefCell<rerun::NonTransactionalEffects>,
    pub(crate) serials: RefCell<crate::services::serials::Serials>,
    pub(crate) draws: RefCell<crate::sequence::Draws>,
    /// The running statement is all that its transaction has.
    pub is_alone: Cell<bool>,
    pub locks: Rc<Locks>,
    pub notices: RefCell<Vec<(&'static str, Error)>>,
    /// Those that the session is listening on now.
    pub committed_channels: RefCell<Channels>,
    /// How a routine changes the schema or a setting. Those statements are built on queries, so the session supplies it.
    pub run_utility: RunUtility,
    pub(crate) introspection: &'static dyn Introspection,
    /// The running statement would be planned afresh if it had to be run again.
    pub routines_may_change_schema: Cell<bool>,
    /// The statement whose routines are running is in a transaction block.
    pub is_in_block: Cell<bool>,
    /// Empty, except while a procedure is on its way out of a transaction or into the next.
    pub suspended: RefCell<crate::suspension::Frames>,
    /// The last change of schema was a rewrite that could also be made beside writers.
    pub could_rewrite_online: Cell<bool>,
}

/// What a rollback puts back.
#[derive(Clone)]
pub struct Revocable {
    /// The transaction's, or between transactions the last that the session saw. That of a new cluster stands in
    /// if it has seen none, or has [let go](Context::drop_catalog_unless) of it.
    pub catalog: Rc<Catalog>,
    pub settings: Rc<Settings>,
    /// The settings without those of SET LOCAL.
    pub lasting_settings: Rc<Settings>,
    pub read_only: bool,
    /// What SET CONSTRAINTS has said, in order: of which constraint or all, and whether it is deferred.
    pub constraint_modes: Seldom<Vec<(Option<Oid>, bool)>>,
    /// How many checks have been put off until commit.
    pub obligations: usize,
    /// For each constraint that has been checked ahead of the commit, how many obligations there were then.
    pub discharged: Seldom<BTreeMap<Oid, usize>>,
    pub staged: Seldom<Staged>,
    /// As they will be once the transaction commits.
    pub channels: Channels,
    pub temporary: Option<Rc<TemporarySchema>>,
    /// The names of the temporary schemas that it has discarded, and that may not have been removed yet.
    pub discarded_schemas: Seldom<Vec<String>>,
}

/// What a transaction has done to storage, beside its writes.
#[derive(Clone, Default)]
pub struct Staged {
    /// Its changes of the catalog, if the audit log is on.
    pub(crate) audited: Vec<Rc<crate::audit::Change>>,
    /// The storage that it has brought into the catalog, and which no other transaction can know of.
    pub own_storage: Vec<Oid>,
    /// Likewise the incarnations of sequences.
    pub own_incarnations: BTreeSet<u64>,
    /// The storage that it has taken from tables, each after its table. Its earlier statements may have read there.
    pub former_storage: BTreeSet<(Oid, Oid)>,
    /// It has made a change that others would notice, and of which they know nothing yet.
    pub has_redefined: bool,
    /// It has written without [enforcing](Context::enforces) some foreign key, and so may have made orphans.
    pub(crate) has_skipped_keys: bool,
    /// The tables of which PostgreSQL would by now have written every row anew.
    pub renewed_tables: BTreeSet<Oid>,
    /// The objects and indexes that it has created.
    pub own_objects: BTreeSet<Oid>,
    pub(crate) authors: rights::Authors,
    /// The labels that it has added, each by its enum and its rank.
    pub new_labels: Vec<(Oid, i64)>,
    /// On the part of its own storage whose rows have been committed ahead of the transaction.
    pub leases: Vec<Rc<Lease>>,
    /// The storage that its loads have replaced because it was empty.
    pub replaced: Vec<protocol::TableId>,
    /// What its last spill left in the write set.
    pub unspilled_bytes: usize,
    pub catalog_growth: Growth,
    /// Its changes of schema are only being tried, and will be undone. So they are not stored, and lock nothing.
    pub is_dry_run: bool,
}

/// How much a transaction has added to what each role has.
pub(crate) type Growth = BTreeMap<Oid, isize>;

impl Vacant for Staged {
    const VACANT: &'static Staged = &Staged {
        audited: Vec::new(),
        own_storage: Vec::new(),
        former_storage: BTreeSet::new(),
        has_redefined: false,
        has_skipped_keys: false,
        renewed_tables: BTreeSet::new(),
        own_incarnations: BTreeSet::new(),
        own_objects: BTreeSet::new(),
        authors: rights::Authors::NONE,
        new_labels: Vec::new(),
        leases: Vec::new(),
        replaced: Vec::new(),
        unspilled_bytes: 0,
        catalog_growth: Growth::new(),
        is_dry_run: false,
    };
}

impl Staged {
    /// Whether its commit has to be made by `ddl::commit_within_shares`.
    #[inline]
    pub fn has_changed_shares(&self) -> bool {
        !self.catalog_growth.is_empty()
    }

    /// Whether the transaction has to commit by way of `load::commit`.
    #[inline]
    pub fn has_rows(&self) -> bool {
        !self.leases.is_empty()
    }
}

pub struct AheadOfClient<'a>(&'a Context);

impl Drop for AheadOfClient<'_> {
    fn drop(&mut self) {
        self.0.is_ahead_of_client.set(false);
    }
}

/// Whether the database has PostgreSQL's READ COMMITTED.
pub fn locks_keys(catalog: &Catalog, database: Oid) -> bool {
    let mut defaults = catalog.database_by_oid(database).into_iter().flat_map(|it| &it.defaults);
    defaults.any(|(name, value)| name == settings::READ_COMMITTED && value.eq_ignore_ascii_case("postgresql"))
}

impl Context {
    pub fn new(
        services: Rc<Services>,
        process_id: i32,
        startup: &[(String, String)],
        run_utility: RunUtility,
        introspection: &'static dyn Introspection,
    ) -> Result<Context> {
        let given = |name: &str| startup.iter().find(|pair| pair.0 == name).map(|pair| pair.1.clone());
        let user = given("user").unwrap_or_default();
        let settings = Rc::new(Settings::new(&user)?);
        let (catalog, constraint_modes, deferred, sequence_values, notices) = Default::default();
        let state = Revocable {
            catalog,
            settings: settings.clone(),
            lasting_settings: settings.clone(),
            read_only: false,
            constraint_modes,
            obligations: 0,
            discharged: Seldom::default(),
            staged: Seldom::default(),
            channels: None,
            temporary: None,
            discarded_schemas: Seldom::default(),
        };
        Ok(Context {
            locks: Locks::new(services.host.random()),
            looped_tables: RefCell::default(),
            cursors_tables: RefCell::default(),
            has_savepoint: Cell::default(),
            services,
            process_id,
            login: settings.identity.session,
            gave_password: false,
            rights: Rights::default(),
            is_commands_own: false,
            imposed_rules: None,
            exports: Exports::default(),
            activity: Activity::default(),
            database: FIRST_DATABASE,
            database_name: given("database").filter(|name| !name.is_empty()).unwrap_or(user.clone()),
            user,
            isolation: Cell::new(settings.isolation),
            has_many_changes: Cell::new(false),
            has_cursors: Cell::new(false),
            initial_settings: settings,
            state: RefCell::new(state),
            own_settings: RefCell::default(),
            temporary_schema_number: RefCell::default(),
            transaction_time: Cell::new(0),
            statement_time: Cell::new(0),
            has_snapshot: Cell::new(false),
            deferred,
            is_ahead_of_client: Cell::new(false),
            volatile_reads: Cell::new(0),
            newer_catalog: Default::default(),
            sequence_values,
            own_positions: RefCell::default(),
            effects: RefCell::default(),
            serials: RefCell::default(),
            draws: RefCell::default(),
            is_alone: Cell::new(false),
            notices,
            committed_channels: RefCell::default(),
            run_utility,
            introspection,
            routines_may_change_schema: Cell::new(false),
            is_in_block: Cell::new(false),
            suspended: RefCell::default(),
            could_rewrite_online: Cell::new(false),
        })
    }

    /// To be called as a transaction ends, however it does.
    pub fn learn_from_inserts(&self) {
        self.serials.borrow_mut().end_transaction(&mut self.services.sequels.borrow_mut());
    }

    #[inline]
    pub fn catalog(&self) -> Rc<Catalog> {
        self.state.borrow().catalog.clone()
    }

    /// As [`transaction::Transaction::require_table`], unless nobody else can write `storage`. That takes a range in every
    /// bucket, which a long migration would send to the checkers each time that its snapshot moves.
    pub fn require_storage(&self, transaction: &transaction::Transaction, storage: protocol::TableId) {
        if !self.state.borrow().staged.own_storage.contains(&storage.0) {
            transaction.require_table(storage);
        }
    }

    /// If the session is at rest, replaces its catalog by `blank`, unless that or its original `is_cached`.
    pub(crate) fn drop_catalog_unless(
        &self,
        is_cached: impl Fn(*const Catalog) -> bool,
        blank: &Rc<Catalog>,
    ) {
        if !self.activity.is_at_rest.get() {
            return;
        }
        let Ok(mut state) = self.state.try_borrow_mut() else { return };
        let copy = state.temporary.as_ref().and_then(|temporary| temporary.keep_copy_if(&is_cached));
        if !is_cached(Rc::as_ptr(&state.catalog))
            && copy.is_none_or(|copy| !Rc::ptr_eq(&copy, &state.catalog))
        {
            state.catalog = blank.clone();
        }
    }

    #[inline]
    pub fn settings(&self) -> Ref<'_, Rc<Settings>> {
        Ref::map(self.state.borrow(), |state| &state.settings)
    }

    /// The level that is in force.
    pub fn isolation_level(&self) -> Isolation {
        match self.isolation.get() {
            "serializable" => Isolation::Serializable,
            "repeatable read" => Isolation::Snapshot,
            _ if self.settings().has_postgresql_read_committed => Isolation::ReadCommitted,
            _ => Isolation::Snapshot,
        }
    }

    /// Whether the client named READ COMMITTED or less, and has snapshot isolation.
    pub(crate) fn is_stricter_than_named(&self) -> bool {
        self.isolation_level() == Isolation::Snapshot && self.isolation.get() != "repeatable read"
    }

    /// Whether keys, foreign keys and tables are locked as in PostgreSQL, so that rivals wait at their statements
    /// instead of failing at commit. If any session of a database relies on that, all must do it.
    pub fn locks_keys(&self) -> bool {
        self.settings().has_postgresql_read_committed || self.database_locks_keys()
    }

    /// What the database says now, whatever it said when the session connected.
    pub fn database_locks_keys(&self) -> bool {
        locks_keys(&self.state.borrow().catalog, self.database)
    }

    /// False if the transaction has a snapshot to which it will keep. No table vanishes from that.
    pub fn must_lock_to_keep_tables(&self) -> bool {
        !self.has_snapshot.get() || self.isolation_level() == Isolation::ReadCommitted
    }

    /// How long a statement waits for a lock.
    pub fn lock_wait(&self) -> Wait {
        self.settings().lock_timeout.map_or(Wait::Forever, Wait::For)
    }

    pub fn show(&self, name: &str) -> Result<String> {
        Ok(match name.to_ascii_lowercase().as_str() {
            "transaction_isolation" if self.is_stricter_than_named() => "repeatable read".into(),
            "transaction_isolation" => self.isolation.get().into(),
            "transaction_read_only" => {
                settings::on_or_off(self.state.borrow().read_only || self.services.is_sealed())
            }
            "in_hot_standby" => settings::on_or_off(self.services.is_sealed()),
            "transaction_deferrable" => return Err(Error::unsupported("showing transaction_deferrable")),
            own if self.own_settings.borrow().contains(own) => {
                self.settings().get(name).unwrap_or_default().into()
            }
            _ => self.settings().get(name)?.into(),
        })
    }

    /// The full name of the object that a setting's value names, so that no later search path changes which one it is.
    pub fn pinned_value(&self, name: &str, value: &str, catalog: &Catalog) -> Option<String> {
        settings::names_object(name)
            .then(|| catalog.full_name_of_configuration(value, &self.search_path_in(catalog)))?
    }

    /// Without a value, resets.
    pub fn set(&self, name: &str, value: Option<&str>, local: bool) -> Result<()> {
        let too_late = |what: &str| {
            Err(Error::new(
                code::ACTIVE_SQL_TRANSACTION,
                format!("{what} must be set before any query or savepoint"),
            ))
        };
        let is_under_way = self.has_snapshot.get() || self.has_savepoint.get();
        if Context::is_identity(name) {
            return self.set_identity(name, value, local, &self.catalog());
        }
        let is_dump = || self.settings().get("application_name").is_ok_and(|it| DUMP_PROGRAMS.contains(&it));
        if (name, value) == ("idle_in_transaction_session_timeout", Some("0")) && is_dump() {
            // They lift all such limits, but this one only on a server that calls itself 17 or later.
            self.set("transaction_timeout", value, local)?;
        }
        let pinned = value.and_then(|it| self.pinned_value(name, it, &self.catalog()));
        let value = pinned.as_deref().or(value);
        let mut state = self.state.borrow_mut();
        match name.to_ascii_lowercase().as_str() {
            "transaction_isolation" => {
                let level = value.map_or(Ok(state.settings.isolation), settings::isolation_level)?;
                if is_under_way && level != self.isolation.get() {
                    return too_late("the isolation level");
                }
                self.isolation.set(level);
            }
            "transaction_read_only" => {
                let read_only = value.map_or(Ok(false), |value| settings::boolean(name, value))?;
                if is_under_way && state.read_only && !read_only {
                    return too_late("transaction read-write mode");
                }
                state.read_only = read_only;
            }
            // Every read-only transaction already has the safe snapshot that DEFERRABLE waits for.
            "transaction_deferrable" => {}
            _ => {
                let value = value.or(self.initial_settings.get(name).ok()).unwrap_or_default();
                Rc::make_mut(&mut state.settings).set(name, value)?;
                if name.contains('.') && self.own_settings.borrow().len() < settings::MOST_SETTINGS {
                    let name = name.to_ascii_lowercase();
                    if !self.own_settings.borrow().contains(&name) {
                        Rc::make_mut(&mut self.own_settings.borrow_mut()).insert(name);
                    }
                }
                if !local {
                    Rc::make_mut(&mut state.lasting_settings).set(name, value)?;
                    Rc::make_mut(&mut state.settings).imposed.retain(|it| !it.eq_ignore_ascii_case(name));
                }
            }
        }
        Ok(())
    }

    pub fn check_writable(&self, what: &str) -> Result<()> {
        if self.state.borrow().read_only {
            return Err(Error::new(
                code::READ_ONLY_SQL_TRANSACTION,
                format!("cannot execute {what} in a read-only transaction"),
            ));
        }
        Ok(())
    }

    /// A read-only transaction may still write the session's temporary tables and sequences.
    pub fn check_may_write_in(&self, schema: Oid, what: &str) -> Result<()> {
        if self.state.borrow().catalog.temporary_schema == Some(schema) {
            Ok(())
        } else {
            self.check_writable(what)
        }
    }

    /// Fails if a statement itself writes, and the transaction is read-only. Its routines' statements are asked in turn.
    /// Every statement that writes or locks comes here before it runs, and so others are shown its relations from here on.
    pub fn check_program(&self, program: &Program) -> Result<()> {
        self.activity.relations.note_statement(program);
        if !program.nesting.is_refused_if_read_only || !self.state.borrow().read_only {
            return Ok(());
        }
        let (catalog, what) = (self.catalog(), program.tag.trim_end_matches(" 0"));
        if program.row_uses.is_empty() {
            return self.check_writable(what);
        }
        program
            .row_uses
            .iter()
            .try_for_each(|(table, _)| self.check_may_write_in(catalog.table(*table).schema, what))
    }

    /// Side effects are refused until the guard is dropped.
    pub fn get_ahead_of_client(&self) -> AheadOfClient<'_> {
        self.is_ahead_of_client.set(true);
        AheadOfClient(self)
    }

    pub fn check_effect(&self) -> Result<()> {
        let what = "a side effect or SKIP LOCKED in a cursor whose rows must be made before they are fetched";
        if self.is_ahead_of_client.get() { Err(Error::unsupported(what)) } else { Ok(()) }
    }

    /// Whether writes to `table` are subject to its end of `key`. Every route of a write asks here.
    #[inline]
    pub fn enforces(&self, table: &catalog::Table, key: &ForeignKey, side: Side) -> bool {
        let is_off = self.settings().is_replica
            || self.state.borrow().catalog.is_key_end_off(table, key, side == Side::Parent);
        if is_off {
            self.state.borrow_mut().staged.has_skipped_keys = true;
        }
        !is_off
    }

    /// Whether the transaction may have made orphans, by writing with a key turned off.
    #[inline]
    pub fn has_skipped_keys(&self) -> bool {
        self.state.borrow().staged.has_skipped_keys
    }

    pub fn is_deferred(&self, key: &ForeignKey) -> bool {
        self.defers(key.oid, key.deferral())
    }

    pub fn notice(&self, message: String) {
        self.report("NOTICE", Error::new(code::SUCCESSFUL_COMPLETION, message));
    }

    /// Sends a message that is not an error, unless `client_min_messages` is against it.
    pub fn report(&self, severity: &'static str, message: Error) {
        const RISING: [&str; 5] = ["DEBUG", "LOG", "NOTICE", "WARNING", "ERROR"];
        let rank =
            |level: &str| RISING.iter().position(|known| level.to_ascii_uppercase().starts_with(known));
        let least = self.settings().get("client_min_messages").ok().and_then(rank);
        if severity == "INFO" || rank(severity) >= least {
            self.notices.borrow_mut().push((severity, message));
        }
    }

    pub fn warn(&self, code: &str, message: &str) {
        self.notices.borrow_mut().push(("WARNING", Error::new(code, message)));
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        self.abandon_positions(None);
        self.locks.abandon();
        if !self.activity.slots.get_mut().is_empty() {
            self.services.slot_released.raise();
        }
    }
}
