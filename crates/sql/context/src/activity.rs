//! An engine's sessions as others see them: its answers to a survey, and the asking of one.

mod locks;
mod stop;
mod watch;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use catalog::{Catalog, FIRST_DATABASE, Oid};
use futures_util::future::join_all;
use protocol::Epoch;
use transaction::{Database, LockMode, Wait};
use types::{Error, Result, code};

pub use self::locks::Waits;
pub use self::stop::stop;
pub use self::watch::Waiter;
use crate::client::Canceller;
use crate::context::Context;
use crate::failure::Outcome;
use crate::services::Services;
use crate::survey::{
    Answer, CancelKey, Costs, Question, Runner, SessionReport, SlotUse, StatementReport, Status, Survey,
};

/// How much of a statement's text is shown, as with PostgreSQL's `track_activity_query_size`.
const SHOWN_QUERY_BYTES: usize = 1023;
/// Beyond this one is forgotten, which costs its next login a lock.
const MOST_OPEN_DATABASES: usize = 4096;
/// In milliseconds, between questions to threads that have yet to receive some notifications.
const PAUSES_FOR_LISTENERS: [u64; 6] = [1, 4, 16, 64, 256, 1024];

/// Those of one engine that have logged in.
#[derive(Default)]
pub struct Sessions {
    /// By process id.
    listed: RefCell<BTreeMap<i32, Listed>>,
    /// How many of those each role and each database has.
    counts: RefCell<BTreeMap<Counted, u32>>,
    /// Whoever drops one of these has yet to ask this engine, so a session that is listed now will be counted.
    open_databases: RefCell<BTreeSet<Oid>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Counted {
    Role(Oid),
    Database(Oid),
}

impl Counted {
    fn of(context: &Context) -> [Counted; 2] {
        [Counted::Role(context.login), Counted::Database(context.database)]
    }
}

/// A session that has logged in, as its engine knows it.
struct Listed {
    context: Rc<Context>,
    canceller: Canceller,
    key: CancelKey,
    started: i64,
}

/// Keeps a session in its engine's list until it is dropped.
pub struct Listing {
    sessions: Rc<Sessions>,
    pub key: CancelKey,
}

impl Drop for Listing {
    fn drop(&mut self) {
        let listed = self.sessions.listed.borrow_mut().remove(&self.key.process_id);
        let Some(Listed { context, .. }) = listed else { return };
        for counted in Counted::of(&context) {
            let counts = &mut *self.sessions.counts.borrow_mut();
            let others = counts.remove(&counted).expect("the session has been counted") - 1;
            counts.extend((others > 0).then_some((counted, others)));
        }
        context.audit_logout();
    }
}

/// As much of a statement as others are shown.
pub fn shown_query(text: &str) -> Rc<str> {
    text[..text.floor_char_boundary(SHOWN_QUERY_BYTES)].into()
}

/// Whether [`shown_query`] has surely cut nothing from the text that gave `shown`.
pub fn is_shown_whole(shown: &str) -> bool {
    shown.len() + char::MAX.len_utf8() <= SHOWN_QUERY_BYTES
}

impl Listed {
    fn slots(&self) -> Vec<SlotUse> {
        let (slots, process_id) = (self.context.activity.slots.borrow(), self.key.process_id);
        slots.iter().map(|(slot, &progress)| SlotUse { slot: slot.clone(), process_id, progress }).collect()
    }

    fn report(&self) -> SessionReport {
        SessionReport { waits_for_lock: self.awaited_lock(), ..self.brief_report() }
    }

    /// Leaves out the lock that it waits for.
    fn brief_report(&self) -> SessionReport {
        let (context, idle) = (&self.context, self.context.activity.idle.get());
        let query = context.activity.query.borrow();
        let is_in_transaction = idle.is_none_or(|(status, _)| status == Status::InTransaction);
        // The session may have been preempted in the middle of changing a setting.
        let state = context.state.try_borrow().ok();
        let application =
            state.and_then(|state| state.settings.get("application_name").ok().map(shown_query));
        // A time is zero until the session's first statement has got that far.
        let known = |time: i64| Some(time).filter(|&time| time != 0);
        SessionReport {
            key: self.key,
            database: context.database,
            database_name: context.database_name.clone(),
            role: context.login,
            user: context.user.clone(),
            application: application.unwrap_or_default().to_string(),
            client: context.activity.client.get(),
            started: self.started,
            transaction_started: known(context.transaction_time.get()).filter(|_| is_in_transaction),
            query_started: known(context.statement_time.get()),
            state_changed: idle.map_or(context.statement_time.get().max(self.started), |(_, since)| since),
            waits_for_client: idle.map(|(status, _)| status),
            waits_for_lock: None,
            query: query.as_deref().unwrap_or_default().into(),
            progress: context.activity.progress.get(),
        }
    }
}

impl Sessions {
    /// Takes from the sessions at rest each catalog that the thread no longer caches. A transaction loads its own.
    #[cold]
    pub fn drop_old_catalogs(&self, services: &Services) {
        let (cached, blank) = (services.cached_catalogs(), Rc::default());
        for listed in self.listed.borrow().values() {
            listed.context.drop_catalog_unless(|catalog| cached.contains(&catalog), &blank);
        }
    }

    /// Shows a session to others, once no DROP DATABASE that has already counted the sessions can still commit.
    pub async fn admit(
        self: &Rc<Sessions>,
        context: Rc<Context>,
        canceller: Canceller,
        client: Option<SocketAddr>,
    ) -> Outcome<Listing> {
        let (services, database) = (&context.services, context.database);
        if database == FIRST_DATABASE || self.open_databases.borrow().contains(&database) {
            return Ok(self.list(context, canceller, client));
        }
        let holder = services.database.begin_internal();
        // No commit would make up for a hint that was skipped.
        holder
            .acquire_grant(&[crate::catalog_store::door_key(database)], LockMode::SharedWrite, Wait::Forever)
            .await?;
        // This fails if the database is gone.
        services.aside(async |internal| services.catalog(internal, database).await).await?;
        let open = &mut *self.open_databases.borrow_mut();
        if open.len() == MOST_OPEN_DATABASES {
            open.pop_first();
        }
        open.insert(database);
        Ok(self.list(context, canceller, client))
    }

    fn list(
        self: &Rc<Sessions>,
        context: Rc<Context>,
        canceller: Canceller,
        client: Option<SocketAddr>,
    ) -> Listing {
        let key = CancelKey { process_id: context.process_id, secret: context.services.host.random() as i32 };
        let started = context.services.host.now_micros();
        context.activity.client.set(client);
        context.activity.await_client(Status::Idle, false, started);
        context.audit_login();
        Counted::of(&context)
            .into_iter()
            .for_each(|it| *self.counts.borrow_mut().entry(it).or_default() += 1);
        let known =
            self.listed.borrow_mut().insert(key.process_id, Listed { context, canceller, key, started });
        assert!(known.is_none(), "two sessions have the process id {}", key.process_id);
        Listing { sessions: self.clone(), key }
    }

    /// Keeps the transactions that hold locks for long able to commit. Never returns.
    pub async fn confirm_long_holders(&self, database: &Database) {
        loop {
            database.await_long_holder().await;
            let transaction = |session: &Listed| session.context.activity.transaction.borrow().clone();
            let open: Vec<_> =
                self.listed.borrow().values().map(transaction).filter(|it| it.strong_count() > 0).collect();
            join_all(open.into_iter().map(|it| database.confirm_long_holder(it))).await;
        }
    }

    /// Speaks for this engine's sessions alone, and never waits.
    pub fn answer(&self, question: &Question) -> Answer {
        let sessions = self.listed.borrow();
        let count = |counted| self.counts.borrow().get(&counted).copied().unwrap_or(0);
        match *question {
            Question::Sessions(None) => Answer::Sessions(sessions.values().map(Listed::report).collect()),
            Question::Sessions(Some(process_id)) => {
                Answer::Sessions(sessions.get(&process_id).map(Listed::report).into_iter().collect())
            }
            Question::Slots => Answer::Slots(sessions.values().flat_map(Listed::slots).collect()),
            Question::Snapshot { process_id, secret } => Answer::Snapshot(
                sessions
                    .get(&process_id)
                    .and_then(|it| Some((it.context.database, it.context.exports.find(secret)?))),
            ),
            Question::Writers { ref tables, asker } => {
                let others = sessions.values().filter(|it| it.key.process_id != asker);
                Answer::Writers(others.filter_map(|it| it.as_writer_of(tables)).collect())
            }
            Question::Holders(ref keys) => self.holders(keys),
            Question::Locks => locks::answer(sessions.values()),
            Question::AwaitedLocks => locks::answer_about_waits(sessions.values(), None),
            Question::GrantedLocks(ref keys) => locks::answer_about_waits(sessions.values(), Some(keys)),
            Question::LocksAndRelations => locks::answer_with_relations(sessions.values()),
            Question::Count { role, database } => Answer::Count {
                of_role: count(Counted::Role(role)),
                of_database: count(Counted::Database(database)),
            },
            Question::Close { database } => {
                self.open_databases.borrow_mut().remove(&database);
                Answer::Count { of_role: 0, of_database: count(Counted::Database(database)) }
            }
            Question::Stop(key, how) => {
                if let Some(session) = sessions.get(&key.process_id).filter(|session| session.key == key) {
                    session.stop(how);
                }
                Answer::Done
            }
            // Only a gateway times statements, and leases and listeners belong to the engine. They answer these themselves.
            Question::Statements
            | Question::ResetStatements
            | Question::Lease(_)
            | Question::OldestSnapshot
            | Question::Lockers { .. }
            | Question::Unread(_)
            | Question::Heed { .. }
            | Question::RecallBlocks { .. } => Answer::Done,
        }
    }
}

impl Context {
    /// Asks every engine, and warns the client of what the answers lack.
    async fn survey(&self, question: Question) -> Vec<Answer> {
        self.answers_of(self.services.host.survey(&question).await)
    }

    fn answers_of(&self, Survey { answers, silent }: Survey) -> Vec<Answer> {
        self.rights.note_news();
        for gateway in silent {
            self.warn(
                code::WARNING,
                &format!("gateway {gateway} did not answer, so its sessions may be left out"),
            );
        }
        answers
    }

    /// Those of all gateways, or the one with this process id.
    pub async fn sessions(&self, process_id: Option<i32>) -> Vec<SessionReport> {
        let answers = self.survey(Question::Sessions(process_id)).await.into_iter();
        answers
            .flat_map(|answer| if let Answer::Sessions(reports) = answer { reports } else { Vec::new() })
            .collect()
    }

    /// What each statement has cost on all gateways together.
    pub async fn statement_costs(&self) -> BTreeMap<(Runner, String), Costs> {
        let mut sums = BTreeMap::<_, Costs>::new();
        for answer in self.survey(Question::Statements).await {
            let Answer::Statements(reports) = answer else { continue };
            for StatementReport { runner, query, costs } in governor::paced(reports) {
                sums.entry((runner, query)).or_default().add(costs);
            }
        }
        sums
    }

    /// `pg_notification_queue_usage()`. Each listener has a queue of its own, so this is the fullest on any gateway.
    pub async fn notification_queue_usage(&self, snapshot: Epoch) -> f64 {
        let (mut fullest, mut pauses) = (0.0, PAUSES_FOR_LISTENERS.into_iter());
        loop {
            let mut has_all = true;
            for answer in self.survey(Question::Unread(snapshot)).await {
                if let Answer::Unread { share, is_complete } = answer {
                    (fullest, has_all) = (share.max(fullest), has_all && is_complete);
                }
            }
            let Some(pause) = pauses.next().filter(|_| !has_all) else { return fullest };
            self.services.database.sleep(Duration::from_millis(pause)).await;
        }
    }

    /// `pg_stat_statements_reset()`.
    pub async fn reset_statement_costs(&self) -> Result<()> {
        if !self.is_superuser(&self.catalog()) {
            return Err(catalog::denied("permission denied for function pg_stat_statements_reset"));
        }
        self.survey(Question::ResetStatements).await;
        Ok(())
    }

    /// Fails if this session, which is listed already, is one too many for its role or its database. Of two
    /// that log in at once at least one counts the other, so only a silent gateway lets a limit be passed.
    pub async fn check_connection_limits(&self, catalog: &Catalog) -> Result<()> {
        let role_limit = catalog.role(self.login).and_then(|role| role.connection_limit);
        let database_limit = catalog.database_by_oid(self.database).and_then(|it| it.connection_limit);
        if role_limit.or(database_limit).is_none() || catalog.is_superuser(self.login) {
            return Ok(());
        }
        let (mut in_role, mut in_database) = (0, 0);
        for answer in self
            .services
            .host
            .survey(&Question::Count { role: self.login, database: self.database })
            .await
            .answers
        {
            if let Answer::Count { of_role, of_database } = answer {
                in_role += of_role;
                in_database += of_database;
            }
        }
        let too_many = |kind, name| {
            Err(Error::new(code::TOO_MANY_CONNECTIONS, format!("too many connections for {kind} \"{name}\"")))
        };
        if role_limit.is_some_and(|limit| in_role > limit) {
            return too_many("role", &self.user);
        }
        if database_limit.is_some_and(|limit| in_database > limit) {
            return too_many("database", &self.database_name);
        }
        Ok(())
    }
}
