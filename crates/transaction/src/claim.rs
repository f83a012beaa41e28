//! Waiting in one checker's queues, and noticing a deadlock or a silent checker meanwhile.
//!
//! A checker holds back its reply until there is something to tell. Silence is therefore a long queue
//! or a lost message, and every so often an impatient claim asks which.

use crate::{Config, Error, Result, Transaction, Wait};
use futures_util::future::OptionFuture;
use protocol::message::check::{ClaimMode, News, Patience, Question, Reply};
use protocol::{Key, TransactionId};
use std::time::Duration;

/// How long a claim has waited, and how long it may.
struct Vigil<'a> {
    config: &'a Config,
    wait: Wait,
    waited: Duration,
    /// Since the checker last spoke.
    unanswered: Duration,
}

impl Vigil<'_> {
    fn timeout(&self) -> Duration {
        match self.wait {
            Wait::For(limit) if self.waited < limit => self.config.ask_again_after.min(limit - self.waited),
            _ => self.config.ask_again_after,
        }
    }

    fn is_over(&self) -> bool {
        self.wait == Wait::No || matches!(self.wait, Wait::For(limit) if self.waited >= limit)
    }

    fn note_silence(&mut self) -> Result<()> {
        if self.unanswered >= self.config.read_patience {
            return Err(Error::Unavailable("a checker"));
        }
        let timeout = self.timeout();
        (self.waited, self.unanswered) = (self.waited + timeout, self.unanswered + timeout);
        Ok(())
    }
}

impl Transaction {
    /// Queues for keys of one checker. Returns the news if the rows changed meanwhile.
    pub(crate) async fn claim(&self, keys: &[&Key], mode: ClaimMode, wait: Wait) -> Result<Option<News>> {
        let result = self.await_reply(keys, mode, wait).await;
        self.database.set_chain(self.id(), Vec::new());
        let state = &mut *self.state();
        match &result {
            Ok(None) => keys.iter().for_each(|key| state.places.hold(key, mode)),
            Ok(Some(_)) => {
                state.places.note_change(keys[0]);
                self.database.note_contention(keys[0]);
            }
            Err(error) => {
                if let Error::LockNotAvailable(key) | Error::Deadlock(key) = error {
                    self.database.note_contention(key);
                }
                self.leave_unwanted_places(state);
            }
        }
        result
    }

    async fn await_reply(&self, keys: &[&Key], mode: ClaimMode, wait: Wait) -> Result<Option<News>> {
        // One that saw a change and came back wants the row whatever it holds.
        let wants_any = mode == ClaimMode::Add || self.state().places.saw_change(keys[0]);
        let patient = if wants_any { Patience::UntilTurn } else { Patience::UntilChanged };
        let (waited, unanswered) = Default::default();
        let mut vigil = Vigil { config: self.database.config(), wait, waited, unanswered };
        let ahead = self.state().places.ahead.take().map(|ahead| ahead.reply_for(keys, mode));
        let mut reply = OptionFuture::from(ahead).await.flatten();
        if reply.is_none() {
            let patience = if wait == Wait::No { Patience::None } else { patient };
            reply = self.ask_for_turn(keys, mode, patience, vigil.timeout()).await?;
        }
        loop {
            let patience = match reply {
                Some(Reply::Turn) => return Ok(None),
                Some(Reply::Changed(news)) => return Ok(Some(news)),
                Some(Reply::Blocked { key, .. }) if vigil.is_over() => {
                    return Err(Error::LockNotAvailable(key));
                }
                Some(Reply::Blocked { key, chain }) => {
                    self.wait_behind(key, chain)?;
                    vigil.unanswered = Duration::ZERO;
                    patient
                }
                _ => {
                    vigil.note_silence()?;
                    Patience::None
                }
            };
            reply = self.ask_for_turn(keys, mode, patience, vigil.timeout()).await?;
        }
    }

    async fn ask_for_turn(
        &self,
        keys: &[&Key],
        mode: ClaimMode,
        wait: Patience,
        timeout: Duration,
    ) -> Result<Option<Reply>> {
        let checker = self.database.checker_of(keys[0]).await?;
        let claim = self.enter_queues(checker, keys, mode);
        Ok(self.database.ask(checker, Question::Claim { claim, wait }, timeout).await)
    }

    /// Fails if it is no use. Otherwise those who wait for this transaction will hear of the chain.
    fn wait_behind(&self, key: Key, chain: Vec<TransactionId>) -> Result<()> {
        // The checker may be as cut off as we are, and our other claims hold up the rest.
        if !self.database.hears_the_cluster() {
            return Err(Error::Unavailable("the stream"));
        }
        if is_victim(self.id(), &chain) {
            return Err(Error::Deadlock(key));
        }
        self.database.set_chain(self.id(), chain);
        Ok(())
    }
}

/// Everyone in a cycle finds it. Only the youngest gives up.
fn is_victim(me: TransactionId, chain: &[TransactionId]) -> bool {
    chain.iter().find(|&&other| other >= me) == Some(&me)
}
