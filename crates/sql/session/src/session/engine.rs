//! What the sessions of one thread share: the executor's services, and a cache of statements.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::rc::Rc;

use context::activity::Sessions;
use context::client::Host;
use context::failure::stoppable;
use context::services::Services;
use context::survey::{Answer, Question};
use ddl::abandoned::reclaim_leases;
use futures_util::future::{join, join3, join5};
use parser::parse;
use protocol::{HashMap, HashSet};
use transaction::Database;
use types::Result;

use super::pacing::Pacer;
use super::statement::{Script, Statement};

/// The cache of statements has two generations. Once the newer has taken in statements and plans of this size, the
/// older is dropped, but for what has been used meanwhile. Prepared statements keep their plans regardless.
const GENERATION_BYTES: usize = 16 << 20;
/// In a small gateway, it is one part in this many of a thread's memory instead.
const GENERATION_SHARE: usize = 8;

/// A longer text is not cached, since its tree alone may take a good part of a generation.
const LONGEST_CACHED_TEXT: usize = GENERATION_BYTES / 512;

/// A text this short is parsed whatever its session holds, since it may be the one that lets go: `CLOSE ALL`, say.
const SHORT_TEXT_BYTES: usize = 128;

/// There is one for each thread that runs sessions.
pub struct Engine {
    pub(super) services: Rc<Services>,
    pub(super) sessions: Rc<Sessions>,
    pub(super) pacer: Pacer,
    generation_bytes: usize,
    newer: RefCell<Generation>,
    older: RefCell<Generation>,
}

/// Part of the cache of statements.
#[derive(Default)]
struct Generation {
    statements: HashMap<Box<str>, Script>,
    /// Templates that have been tried, and cannot stand in for their statements.
    unfit: HashSet<String>,
}

impl Engine {
    /// Its sessions must run on a thread with [`crate::STACK_BYTES`] of stack.
    pub fn new(database: Database, host: Rc<dyn Host>) -> Rc<Engine> {
        Rc::new(Engine {
            generation_bytes: GENERATION_BYTES.min(host.thread_bytes() / GENERATION_SHARE),
            services: Services::new(database, host),
            sessions: Rc::default(),
            pacer: Pacer::default(),
            newer: RefCell::default(),
            older: RefCell::default(),
        })
    }

    /// The row that has `key`, in words for an operator.
    pub fn name_row(&self, key: &protocol::Key) -> Option<String> {
        self.services.name_row(key)
    }

    /// Why updates queue for that row, if that is known.
    pub fn advice_on(&self, key: &protocol::Key) -> Option<&'static str> {
        self.services.advice_on(key)
    }

    pub fn sessions(&self) -> &Sessions {
        &self.sessions
    }

    /// What this engine has to say in a survey. See [`Host::survey`].
    pub fn answer(&self, question: &Question) -> Answer {
        match question {
            Question::Lease(key) => Answer::Lease { is_held: self.services.holds_lease(key) },
            &Question::RecallBlocks { incarnation, turn } => {
                self.services.sequences.recall(incarnation, turn);
                Answer::Done
            }
            Question::Lockers { tables, since, must_know_all, .. } => {
                Answer::Lockers(self.services.database.lockers_since(tables, *since, *must_know_all))
            }
            &Question::Unread(epoch) => {
                let (share, is_complete) = self.services.database.fullest_queue(epoch);
                Answer::Unread { share, is_complete }
            }
            &Question::Heed { change, .. } => {
                self.services.database.heed_change(change);
                self.services.passes.heed();
                Answer::Done
            }
            Question::OldestSnapshot => Answer::OldestSnapshot(self.services.database.oldest_snapshot()),
            _ => self.sessions.answer(question),
        }
    }

    /// The work that belongs to no statement. It never returns: run it beside the sessions.
    pub async fn tidy(self: Rc<Self>) {
        let services = &self.services;
        let leases = join3(services.renew_leases(), reclaim_leases(services), services.reap_slots());
        let locks = join(services.tend_locks(), self.sessions.confirm_long_holders(&services.database));
        let sequences = join(services.restock_sequences(), services.watch_for_recalls());
        let retired = join(services.empty_retired(), services.delete_retired_rights());
        join5(retired, locks, leases, sequences, self.tend_passes()).await;
    }

    /// The part of that work which takes passes and gives them back.
    pub async fn tend_passes(&self) {
        self.services.tend_passes().await
    }

    /// Gives them back for good. Returns whether the process need wait for that no longer.
    pub fn retire_passes(&self) -> bool {
        self.services.retire_passes()
    }

    pub fn metrics(&self) -> Vec<(String, u64)> {
        self.services.passes.metrics()
    }

    /// The statements of a text that has been parsed lately.
    pub(crate) fn parsed(&self, text: &str) -> Option<Script> {
        self.newer.borrow().statements.get(Some(text).filter(|it| it.len() <= LONGEST_CACHED_TEXT)?).cloned()
    }

    /// For a text whose Parse is still to come. `None` if that would fail, or would have to do the work again.
    pub(crate) fn parse_ahead(&self, text: &str) -> Option<Script> {
        self.parse(Some(text).filter(|it| it.len() <= LONGEST_CACHED_TEXT)?).ok()
    }

    pub(crate) fn parse(&self, text: &str) -> Result<Script> {
        if let Some(statements) = self.parsed(text) {
            return Ok(statements);
        }
        let older = self.older.borrow_mut().statements.remove_entry(text);
        if let Some((text, statements)) = older {
            self.keep(text, statements.clone());
            return Ok(statements);
        }
        let of_text = foldhash::fast::FixedState::default().hash_one(text);
        let parse_all = || -> Result<Script> {
            let (parsed, bytes) =
                governor::measured(|| parse(text).and_then(|it| parser::check_numbers(text).map(|()| it)));
            let parsed = parsed?;
            let share = bytes / parsed.len().max(1);
            let numbered = |(syntax, place): (_, u64)| {
                Statement::new(parser::without_select_into(syntax), share, of_text.wrapping_add(place))
            };
            Ok(governor::paced(parsed).zip(0..).map(numbered).collect())
        };
        let statements = if text.len() <= SHORT_TEXT_BYTES { parse_all()? } else { stoppable(parse_all)? };
        if text.len() <= LONGEST_CACHED_TEXT {
            self.keep(text.into(), statements.clone());
        }
        Ok(statements)
    }

    fn keep(&self, text: Box<str>, statements: Script) {
        self.charge(text.len() + statements.iter().map(|statement| statement.bytes()).sum::<usize>());
        self.newer.borrow_mut().statements.insert(text, statements);
    }

    fn charge(&self, bytes: usize) {
        self.limit_cached_plans();
        self.services.cached_bytes.update(|cached| cached + bytes);
    }

    /// To be called after each request that may have made a plan. A short text can fold into a huge constant.
    #[inline]
    pub(crate) fn limit_cached_plans(&self) {
        if self.services.cached_bytes.get() > self.generation_bytes {
            self.begin_generation();
        }
    }

    fn begin_generation(&self) {
        // One huge plan must not outlast the request that made it.
        let is_bloated = self.services.cached_bytes.replace(0) > 2 * self.generation_bytes;
        let newer = self.newer.take();
        self.older.replace(if is_bloated { Generation::default() } else { newer });
    }

    pub(crate) fn is_unfit(&self, template: &str) -> bool {
        template.len() > LONGEST_CACHED_TEXT || self.newer.borrow().unfit.contains(template)
    }

    pub(crate) fn note_unfit(&self, template: String) {
        self.charge(template.len());
        self.newer.borrow_mut().unfit.insert(template);
    }
}
