//! What the sessions of one thread share: the executor's services, and a cache of statements.

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;
use std::rc::Rc;

use executor::activity::Sessions;
use executor::client::Host;
use executor::failure::stoppable;
use executor::services::Services;
use executor::survey::{Answer, Question};
use futures_util::future::{join, join3, join4};
use parser::parse;
use protocol::{HashMap, HashSet};
use transaction::Database;
use types::Result;

use super::pacing::Pacer;
use super::statement::{Script, Statement};

/// When the texts in the cache of statements come to this many bytes, it is emptied. Prepared
/// statements keep their plans regardless.
const CACHED_TEXT_BYTES: usize = 256 << 10;

/// It is also emptied once plans of this size have been made. A short text can fold into a huge constant.
const PLANNED_BYTES: usize = 16 << 20;

/// A text this short is parsed whatever its session holds, since it may be the one that lets go: `CLOSE ALL`, say.
const SHORT_TEXT_BYTES: usize = 128;

/// There is one for each thread that runs sessions.
pub struct Engine {
    pub(super) services: Rc<Services>,
    pub(super) sessions: Rc<Sessions>,
    pub(super) pacer: Pacer,
    statements: RefCell<HashMap<Box<str>, Script>>,
    /// Templates that have been tried, and cannot stand in for their statements.
    unfit: RefCell<HashSet<String>>,
    cached_text_bytes: Cell<usize>,
}

impl Engine {
    /// Its sessions must run on a thread with [`crate::STACK_BYTES`] of stack.
    pub fn new(database: Database, host: Rc<dyn Host>) -> Rc<Engine> {
        Rc::new(Engine {
            services: Services::new(database, host),
            sessions: Rc::default(),
            pacer: Pacer::default(),
            statements: RefCell::default(),
            unfit: RefCell::default(),
            cached_text_bytes: Cell::new(0),
        })
    }

    /// The row that has `key`, in words for an operator.
    pub fn name_row(&self, key: &protocol::Key) -> Option<String> {
        self.services.name_row(key)
    }

    /// What this engine has to say in a survey. See [`Host::survey`].
    pub fn answer(&self, question: &Question) -> Answer {
        match question {
            Question::Lease(key) => Answer::Lease { is_held: self.services.holds_lease(key) },
            _ => self.sessions.answer(question),
        }
    }

    /// The work that belongs to no statement. It never returns: run it beside the sessions.
    pub async fn tidy(self: Rc<Self>) {
        let services = &self.services;
        let leases = join3(services.renew_leases(), services.reclaim_leases(), services.reap_slots());
        let locks = join(services.tend_locks(), self.sessions.confirm_long_holders(&services.database));
        join4(services.empty_retired(), locks, leases, services.restock_sequences()).await;
    }

    pub(crate) fn parse(&self, text: &str) -> Result<Script> {
        if let Some(statements) = self.statements.borrow().get(text) {
            return Ok(statements.clone());
        }
        let of_text = foldhash::fast::FixedState::default().hash_one(text);
        let parse_all = || -> Result<Script> {
            let (parsed, bytes) = governor::measured(|| parse(text));
            let parsed = parsed?;
            let share = bytes / parsed.len().max(1);
            let numbered = |(syntax, place): (_, u64)| {
                Statement::new(parser::without_select_into(syntax), share, of_text.wrapping_add(place))
            };
            Ok(governor::paced(parsed).zip(0..).map(numbered).collect())
        };
        let statements = if text.len() <= SHORT_TEXT_BYTES { parse_all()? } else { stoppable(parse_all)? };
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
        if self.cached_text_bytes.get() + text.len() > CACHED_TEXT_BYTES {
            self.empty_cache();
        }
        self.cached_text_bytes.set(self.cached_text_bytes.get() + text.len());
        true
    }

    /// To be called after each request that may have made a plan.
    #[inline]
    pub(crate) fn limit_cached_plans(&self) {
        if self.services.planned_bytes.get() > PLANNED_BYTES {
            self.empty_cache();
        }
    }

    fn empty_cache(&self) {
        self.statements.borrow_mut().clear();
        self.unfit.borrow_mut().clear();
        self.cached_text_bytes.set(0);
        self.services.planned_bytes.set(0);
    }

    pub(crate) fn is_unfit(&self, template: &str) -> bool {
        template.len() > CACHED_TEXT_BYTES / 16 || self.unfit.borrow().contains(template)
    }

    pub(crate) fn note_unfit(&self, template: String) {
        if self.make_room_for(&template) {
            self.unfit.borrow_mut().insert(template);
        }
    }
}
