//! Asking the checkers before COMMIT, so that their grants are in hand when it comes.
//!
//! There are three occasions. A first statement's row locks carry a check of those rows, which is all that many
//! transactions need. And once every key that a transaction will use can be foreseen, all of them are checked
//! beside whatever it is reading then. If that is at its very start, it gets a [head start](crate::state::head_start).
//!
//! Invariant: a wrong guess costs time and changes no answer. The commit compares its real read and write set with what
//! was granted, and asks again wherever that falls short.

use crate::commit::grants::Grants;
use crate::commit::machine::Validation;
use crate::commit::read_write_set::Expected;
use crate::state::State;
use crate::{Isolation, Transaction};
use protocol::message::check::{Access, Check, QueueMode, ToChecker};
use protocol::{Key, Node, NodeId, Topology, limits};

/// A transaction that uses more keys than this waits for its checks at COMMIT. A round trip is then a small
/// part of its time, and its intents would be in many others' way.
const MOST_KEYS: usize = limits::SHORT_LIST;

impl Transaction {
    /// Says that the transaction is expected to do this much more, and then to commit promptly.
    pub fn check_ahead(&self, expected: &Expected) {
        if !self.is_tentative() {
            self.ask_ahead(expected);
        }
    }

    pub(crate) fn ask_ahead(&self, expected: &Expected) {
        if !self.state().membership.has_company() {
            self.ask_for_all(expected);
        }
    }

    /// In a [group](crate::group), `expected` is of all its members.
    pub(crate) fn ask_for_all(&self, expected: &Expected) {
        let (topology, state) = (self.database.topology(), &mut *self.state());
        let size = state.writes.iter().len() + state.reads.mark() + expected.keys.len();
        if size.max(state.queue_entries.held()) > MOST_KEYS || !state.can_be_checked(&topology) {
            return;
        }
        let adds = expected.keys.iter().any(|(_, access)| access.changes() && !access.exclusive);
        // A group's first follower will make it serializable.
        let isolation =
            if state.membership.has_company() { Isolation::Serializable } else { state.isolation };
        let validation = Validation::first(isolation, adds || state.writes.has_deltas());
        let mut read_write_sets = state.read_write_sets_with(
            expected,
            &topology,
            validation.covers_reads(),
            self.database.config(),
            &governor::Pace::default(),
        );
        if read_write_sets.keys().any(|checker| self.needs_permit_of(state, *checker)) {
            return;
        }
        self.database.filtered_tables(|it| it.show_images(state, expected, &mut read_write_sets));
        state.ask_lock_checkers(
            &state.holdings(&topology, &governor::Pace::default()),
            &topology,
            &mut read_write_sets,
        );
        for (checker, read_write_set) in read_write_sets {
            let ask = |grants: &mut Grants| {
                (!grants.expects(checker, &read_write_set)).then(|| grants.ask_early(checker, read_write_set))
            };
            if let Some(check) = self.early_grants(state, ask) {
                state.trace.note(format_args!("asks checker {checker} ahead of COMMIT"));
                self.database.checkers(|checkers| checkers.send(checker, ToChecker::Check(check)));
            }
        }
    }

    /// The check to send with a lock request for `keys`, if they are all that the transaction has used.
    pub(crate) fn check_with_lock_request(
        &self,
        checker: NodeId,
        keys: &[&Key],
        mode: QueueMode,
    ) -> Option<Box<Check>> {
        let (topology, state) = (self.database.topology(), &mut *self.state());
        let is_worthwhile = mode == QueueMode::Exclusive
            && keys.len() <= MOST_KEYS
            && state.is_first_statement()
            && !state.intentions.is_queueing
            && !state.predictor.checks_all_at_once(state.tentative.is_some());
        // At a checker that is behind, the grant would run out before it could be used.
        let is_behind = || self.database.backlog(checker, |backlog| backlog.limiter.is_crowded());
        if !is_worthwhile || state.was_held_back || is_behind() || !state.can_be_checked(&topology) {
            return None;
        }
        let keys = keys.iter().map(|&key| (key.clone(), Access::EXCLUSIVE)).collect();
        let read_write_set = state.read_write_set_of_only(keys, &topology).remove(&checker)?;
        Some(Box::new(self.early_grants(state, |grants| grants.ask_early(checker, read_write_set))))
    }

    /// Gives back the early grants, which stand in others' way for as long as they last.
    pub(crate) fn abandon_early_checks(&self, state: &mut State) {
        if let Some(attempt) = state.early_attempt.take() {
            self.database.abandon_early(attempt);
            state.predictor.forget_check();
        }
    }

    /// Runs beside a wait for `keys`, and never ends. A row's holder may need what a forecast has taken, and no search for
    /// deadlocks would show that. So that goes as soon as it is known to be in vain.
    pub(crate) async fn give_back_forecast_once_queued<T>(&self, keys: &[&Key], mode: QueueMode) -> T {
        // A row that it has only read so far is closed to its holder's commit.
        let is_only_read =
            |grants: &Grants, key: &Key| grants.promise(key).is_some() && !grants.reserves(key);
        let is_in_vain = |grants: &Grants| {
            grants.any_refused()
                || mode == QueueMode::Exclusive && keys.iter().any(|key| is_only_read(grants, key))
        };
        while self.state().predictor.has_checked_ahead()
            && let Some(attempt) = { self.state().early_attempt }
        {
            match self.database.attempts(|it| it.early(attempt).map(|it| (is_in_vain(it), it.is_open()))) {
                Some((true, _)) => self.abandon_early_checks(&mut self.state()),
                Some((false, true)) => self.database.await_early(attempt).await,
                _ => break,
            }
        }
        std::future::pending().await
    }

    fn early_grants<T>(&self, state: &mut State, change: impl FnOnce(&mut Grants) -> T) -> T {
        let attempt = *state.early_attempt.get_or_insert_with(|| self.database.attempt_id());
        self.database.attempts(|attempts| change(attempts.open_early(attempt, state.id)))
    }
}

impl State {
    fn can_be_checked(&self, topology: &Topology) -> bool {
        self.snapshot().is_some()
            && self.reads.is_complete()
            && topology.checkers.values().all(Option::is_some)
    }
}
