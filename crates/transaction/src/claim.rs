//! Waiting in one checker's queues, and noticing a deadlock or a silent checker meanwhile.
//!
//! A checker holds back its reply until there is something to tell. Silence is therefore a long queue
//! or a lost message, and every so often an impatient claim asks which.
//!
//! Or the checker is behind with its work, and then asking again only puts it further behind. So the
//! longer a claim has waited the less often it asks, and a late reply is as good as a prompt one.

use crate::oneshot::Receiver;
use crate::{Config, Error, Result, Transaction, Wait};
use futures_util::FutureExt;
use futures_util::future::{Either, OptionFuture, select};
use protocol::message::check::{ClaimMode, News, Patience, Question, Reply};
use protocol::{Key, Node, TransactionId};
use smallvec::SmallVec;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

/// How long a claim has waited, and how long it may.
struct Vigil<'a> {
    config: &'a Config,
    wait: Wait,
    waited: Duration,
    /// Since the checker last spoke.
    unanswered: Duration,
    /// It is known to be in a queue and holds nothing, so silence is no sign of a loss or a deadlock.
    is_at_ease: bool,
    /// All that have been asked since then.
    questions: SmallVec<[Receiver<Option<Reply>>; 2]>,
}

impl Vigil<'_> {
    fn timeout(&self) -> Duration {
        match self.wait {
            Wait::For(limit) if self.waited < limit => self.config.ask_again_after.min(limit - self.waited),
            _ => self.config.ask_again_after,
        }
    }

    /// How long to wait before the next question. Deadlocks and losses are found only by asking.
    fn gap(&self) -> Duration {
        let shortest = self.config.ask_again_after;
        if self.is_at_ease && self.unanswered.is_zero() {
            8 * shortest
        } else {
            (2 * self.waited).clamp(shortest, 4 * shortest)
        }
    }

    /// Prefers the reply to the latest question.
    async fn any_reply(&mut self) -> Reply {
        let reply = poll_fn(|task| {
            let mut replies = self.questions.iter_mut().rev().map(|question| question.poll_unpin(task));
            let reply = replies.find_map(|reply| if let Poll::Ready(reply) = reply { reply } else { None });
            reply.map_or(Poll::Pending, Poll::Ready)
        });
        let reply = reply.await;
        self.questions.clear();
        reply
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
        let came_back = self.state().places.saw_change(keys[0]);
        let wants_any = mode == ClaimMode::Add || came_back;
        let patient = if wants_any { Patience::UntilTurn } else { Patience::UntilChanged };
        let (waited, unanswered, questions) = Default::default();
        let holds_nothing = self.state().places.held() == 0;
        let is_at_ease = holds_nothing && came_back;
        let mut vigil =
            Vigil { config: self.database.config(), wait, waited, unanswered, is_at_ease, questions };
        let ahead = self.state().places.ahead.take().map(|ahead| ahead.reply_for(keys, mode));
        let mut reply = OptionFuture::from(ahead).await.flatten();
        if reply.is_none() {
            let patience = if wait == Wait::No { Patience::None } else { patient };
            reply = self.ask_for_turn(keys, mode, patience, &mut vigil).await?;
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
                    (vigil.unanswered, vigil.is_at_ease) = (Duration::ZERO, holds_nothing);
                    patient
                }
                _ => Patience::None,
            };
            reply = self.ask_for_turn(keys, mode, patience, &mut vigil).await?;
        }
    }

    /// `None` when it is time to ask again.
    async fn ask_for_turn(
        &self,
        keys: &[&Key],
        mode: ClaimMode,
        wait: Patience,
        vigil: &mut Vigil<'_>,
    ) -> Result<Option<Reply>> {
        let checker = self.database.checker_of(keys[0]).await?;
        let question = Question::Claim { claim: self.enter_queues(checker, keys, mode), wait };
        vigil.questions.push(self.database.ask(checker, question, vigil.config.read_patience));
        let (generation, due) = (self.database.topology().generation, vigil.waited + vigil.gap());
        loop {
            let silence = self.database.sleep(vigil.timeout());
            if let Either::Left((reply, _)) = select(pin!(vigil.any_reply()), pin!(silence)).await {
                return Ok(Some(reply));
            }
            vigil.note_silence()?;
            // A new checker has not heard the question.
            let has_moved = self.database.topology().generation != generation;
            if vigil.waited >= due || has_moved || vigil.is_over() && wait != Patience::None {
                return Ok(None);
            }
        }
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
