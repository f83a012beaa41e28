//! One question to a checker, however often it has to be asked.
//!
//! Silence may be a lost message, or a checker that is behind with its work, and then asking again
//! only puts it further behind. So the longer a question has waited the less often it is repeated,
//! and a late reply is as good as a prompt one.

use crate::locks::checkers::is_assigned;
use crate::oneshot::{self, Receiver};
use crate::{Config, Database, Error, Result};
use flow::Backoff;
use futures_util::FutureExt;
use futures_util::future::{Either, join_all, select};
use protocol::message::check::{LockLeaseId, News, Question, QueueMode, ReadWriteSet, Reply};
use protocol::{Epoch, Generation, Key, Node, NodeId, TransactionId, limits};
use smallvec::{SmallVec, smallvec};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

#[derive(Default)]
pub struct PendingRequest {
    /// One for each time that it has been asked since the last reply.
    replies: SmallVec<[Receiver<Reply>; 2]>,
    /// Who was asked last, in which generation, and the number of that question.
    latest: Option<(NodeId, Generation, u64)>,
}

impl PendingRequest {
    pub fn answered(reply: Reply) -> PendingRequest {
        PendingRequest { replies: smallvec![oneshot::ready(reply)], latest: None }
    }

    pub fn is_open(&self) -> bool {
        !self.replies.is_empty()
    }

    pub fn ask(&mut self, database: &Database, checker: NodeId, question: Question) {
        let (sender, receiver) = oneshot::channel();
        let number = database.checkers(|checkers| checkers.ask(checker, question, sender));
        self.latest = Some((checker, database.topology().generation, number));
        self.replies.push(receiver);
    }

    /// The reply, if it has come and tells of a change after `snapshot`.
    pub fn take_news(&mut self, snapshot: Epoch) -> Option<News> {
        let is_news = |reply: &Reply| matches!(reply, Reply::Changed(news) if news.epoch > snapshot);
        self.replies.last().filter(|reply| reply.holds(is_news))?;
        match self.reply().now_or_never()? {
            Reply::Changed(news) => Some(news),
            _ => None,
        }
    }

    /// Present if the latest asking has been answered with a grant.
    pub fn grant(&self) -> Option<LockLeaseId> {
        self.replies.last()?.peek(|reply| if let Reply::Granted(id) = reply { Some(*id) } else { None })?
    }

    /// The same, also if the grant has come with news.
    pub fn has_grant(&self) -> bool {
        let grants = |reply: &Reply| {
            matches!(reply, Reply::Granted(_) | Reply::Changed(News { lock_grant: Some(_), .. }))
        };
        self.replies.last().is_some_and(|reply| reply.holds(grants))
    }

    /// Prefers the reply to the latest asking.
    pub async fn reply(&mut self) -> Reply {
        let reply = poll_fn(|task| {
            let mut replies = self.replies.iter_mut().rev().map(|reply| reply.poll_unpin(task));
            replies.find(Poll::is_ready).unwrap_or(Poll::Pending)
        });
        let reply = reply.await;
        self.replies.clear();
        reply
    }

    pub async fn reply_within(&mut self, database: &Database, timeout: Duration) -> Option<Reply> {
        match select(pin!(self.reply()), pin!(async { database.sleep(timeout).await })).await {
            Either::Left((reply, _)) => Some(reply),
            Either::Right(_) => None,
        }
    }

    /// The checker has answered a later question, so this one has all but surely arrived.
    pub fn was_heard(&self, database: &Database) -> bool {
        self.latest.is_some_and(|(checker, _, number)| database.backlog(checker, |it| it.has_read(number)))
    }

    /// Whether it is unread at a checker that is being pinged. A ping's answer will show if it has been lost.
    pub fn is_in_backlog(&self, database: &Database) -> bool {
        self.latest.is_some_and(|(checker, _, number)| {
            database.backlog(checker, |it| it.limiter.has_waiters() && !it.has_read(number))
        })
    }

    pub fn is_one_of_a_crowd(&self, database: &Database) -> bool {
        self.latest.is_some_and(|(checker, ..)| database.backlog(checker, |it| it.limiter.is_crowded()))
    }

    /// The keys may have a new checker, which has not heard the question.
    pub fn has_moved(&self, database: &Database) -> bool {
        self.latest.is_some_and(|(_, generation, _)| generation != database.topology().generation)
    }
}

/// How long a question that has `waited` is left before it is asked again.
pub fn gap(waited: Duration, config: &Config) -> Duration {
    Backoff { first: config.ask_again_after, longest: 4 * config.ask_again_after }.after_waiting(waited)
}

impl Database {
    /// Returns once the checker of `key` has seen every commit that was acknowledged before now, or may have been replaced.
    pub(crate) async fn await_stream_of_checker(&self, key: &Key) -> Result<()> {
        let (to, _) = self.fresh_epoch(Duration::ZERO).await?;
        let checker = self.checker_of(key).await?;
        let read_write_set =
            ReadWriteSet { generation: self.topology().generation, snapshot: to, ..ReadWriteSet::default() };
        self.ask_checker(checker, Question::Refresh { read_write_set, to }).await;
        Ok(())
    }

    /// Returns once the locks that this thread has given back are free for everybody, or else after `patience`.
    pub async fn await_releases(&self, patience: Duration) {
        let topology = self.topology();
        let ping = async |checker| {
            let mut pending = PendingRequest::default();
            pending.ask(self, checker, Question::Ping);
            pending.reply_within(self, patience).await
        };
        let checkers = self.checkers(|checkers| checkers.with_unread_releases());
        join_all(checkers.into_iter().filter(|&checker| is_assigned(checker, &topology)).map(ping)).await;
    }

    /// For operators: who holds or waits for each of `keys`, in order. A checker that does not answer is left out.
    pub async fn lock_queues(&self, keys: &[Key]) -> BTreeMap<Key, Vec<(TransactionId, QueueMode)>> {
        let topology = self.topology();
        let ask = async |keys: &[Key]| {
            let checker = topology.checkers.get(&keys[0]).1.as_ref()?.node;
            match self.ask_checker(checker, Question::Queues { keys: keys.to_vec() }).await? {
                Reply::Queues(queues) => Some(Vec::from_iter(keys.iter().cloned().zip(queues))),
                _ => None,
            }
        };
        let by_partition = keys.chunk_by(|first, next| topology.checkers.get(first).0.contains(next));
        let answers =
            join_all(by_partition.flat_map(|keys| keys.chunks(limits::KEYS_PER_TURN)).map(ask)).await;
        answers.into_iter().flatten().flatten().collect()
    }

    /// Waits before a question that met [`Reply::Moved`] is asked again, and adds that to the time `paused` so far.
    pub(crate) async fn pause_for_move(&self, paused: &mut Duration) -> Result<()> {
        let config = self.config();
        if *paused >= config.read_timeout {
            return Err(Error::Unavailable("a checker"));
        }
        // A transfer takes as long as its sender is late. Doubling the pause would add as much again.
        let pause = (config.retry_after + *paused / 4).min(config.ask_again_after);
        *paused += pause;
        self.sleep(pause).await;
        Ok(())
    }

    /// For a question that no process may hear twice. `None` if the checker stays silent. If it has been restarted, the
    /// question has died with it, which counts as [`Reply::Moved`].
    pub(crate) async fn ask_checker_once(&self, checker: NodeId, question: Question) -> Option<Reply> {
        let process = || self.topology().checkers.values().flatten().copied().find(|it| it.node == checker);
        let (config, asked, mut pending) = (self.config(), process(), PendingRequest::default());
        pending.ask(self, checker, question);
        let mut waited = Duration::ZERO;
        while waited < config.read_timeout && process() == asked {
            if let Some(reply) = pending.reply_within(self, config.ask_again_after).await {
                return Some(reply);
            }
            waited += config.ask_again_after;
        }
        if process() == asked {
            return None;
        }
        // The new process may have been the one to get it.
        Some(pending.reply_within(self, config.ask_again_after).await.unwrap_or(Reply::Moved))
    }

    /// For a question that does no harm if it is heard twice. `None` if the checker stays silent, or
    /// may have lost its partition.
    pub(crate) async fn ask_checker(&self, checker: NodeId, question: Question) -> Option<Reply> {
        let (config, mut pending) = (self.config(), PendingRequest::default());
        let (mut waited, mut due) = (Duration::ZERO, Duration::ZERO);
        while waited < config.read_timeout && !pending.has_moved(self) {
            if waited >= due {
                pending.ask(self, checker, question.clone());
                due = waited + gap(waited, config);
            }
            if let Some(reply) = pending.reply_within(self, config.ask_again_after).await {
                return Some(reply);
            }
            waited += config.ask_again_after;
        }
        None
    }
}
