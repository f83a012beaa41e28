//! Requests to the owners of sequences. The draws from one sequence that wait for the same turn share one request.
//!
//! Invariant: a draw is answered only by a request that left after the draw began. So if the owner is still the
//! owner, the numbers follow all that had been handed out by then. [`Database::is_current`] decides whether it is.

use crate::oneshot::Sender;
use crate::{Config, Database, Error, Result, Transaction};
use flow::Backoff;
use futures_util::future::Either;
use protocol::message::check::ToChecker;
use protocol::message::sequence::{Answer, FromOwner, Request, ToOwner};
use protocol::{Basis, ClusterVersion, Context, Generation, Key, NodeId, Time, Topology};
use smallvec::{SmallVec, smallvec};
use std::collections::BTreeMap;

/// Each open request has a caller, which bounds them.
#[derive(Default)]
pub struct Owners {
    open: BTreeMap<u64, Open>,
    /// The ids of the draws that have yet to leave.
    unsent_draws: BTreeMap<Key, u64>,
    last_id: u64,
    pub requests: u64,
}

struct Open {
    key: Key,
    request: Request,
    /// Each with how many numbers it wants.
    callers: SmallVec<[(u32, Sender<Result<FromOwner>>); 1]>,
    began: Option<Time>,
    sent_to: Option<NodeId>,
    send_at: Time,
}

impl Owners {
    pub fn ask(&mut self, key: Key, request: Request, sender: Sender<Result<FromOwner>>) {
        self.last_id += 1;
        let mut wanted = 0;
        if let Request::Draw(count) = request {
            let id = *self.unsent_draws.entry(key.clone()).or_insert(self.last_id);
            if let Some(Open { request: Request::Draw(total), callers, .. }) = self.open.get_mut(&id) {
                *total = total.saturating_add(count);
                return callers.push((count, sender));
            }
            wanted = count;
        }
        let callers = smallvec![(wanted, sender)];
        self.open.insert(
            self.last_id,
            Open { key, request, callers, began: None, sent_to: None, send_at: Time::ZERO },
        );
    }

    /// An owner that is behind the `newest` generation may have been replaced, so it is asked again like one that says so.
    pub fn receive(&mut self, reply: FromOwner, newest: Generation, config: &Config, now: Time) {
        let Some(mut open) = self.open.remove(&reply.id) else { return };
        match if reply.generation < newest { Answer::NotOwner } else { reply.answer } {
            Answer::NotOwner => {
                let backoff = Backoff { first: config.retry_after, longest: config.ask_again_after };
                open.send_at = now + backoff.after_waiting(now - open.began.unwrap_or(now));
                self.open.insert(reply.id, open);
            }
            Answer::Drawn(mut numbers, shortage) => {
                for (wanted, caller) in open.callers {
                    caller.send(Ok(FromOwner {
                        answer: Answer::Drawn(numbers.take(wanted), shortage),
                        ..reply
                    }));
                }
            }
            Answer::Progress(_) | Answer::Done => {
                open.callers.into_iter().for_each(|(_, caller)| caller.send(Ok(reply)))
            }
        }
    }

    /// Sends what is new, overdue, or has another owner by now.
    pub fn tick(
        &mut self,
        topology: &Topology,
        basis: Basis,
        config: &Config,
        context: &mut Context,
    ) -> Time {
        let (now, mut next) = (context.now, Time::NEVER);
        self.unsent_draws.clear();
        self.open.retain(|&id, open| {
            let deadline = *open.began.get_or_insert(now) + config.read_timeout;
            if deadline <= now {
                for (_, caller) in open.callers.drain(..) {
                    caller.send(Err(Error::Unavailable("a checker")));
                }
                return false;
            }
            let owner = topology.checkers.get(&open.key).1.map(|it| it.node);
            if open.send_at <= now || owner != open.sent_to {
                (open.sent_to, open.send_at) = (owner, now + config.ask_again_after);
                if let Some(owner) = owner {
                    self.requests += 1;
                    let message = ToOwner { id, key: open.key.clone(), request: open.request };
                    match topology.cluster_version >= ClusterVersion::V10 {
                        true => context.send(owner, ToChecker::BasedSequence(message, basis)),
                        false => context.send(owner, ToChecker::Sequence(message)),
                    }
                }
            }
            next = next.min(open.send_at).min(deadline);
            open.callers.iter().any(|(_, caller)| !caller.is_abandoned())
        });
        next
    }
}

impl Transaction {
    /// Asks the owner of the sequence at `key` for up to `count` numbers. The request leaves without being awaited.
    /// `written` gives the relations for which others are shown the transaction as a writer.
    pub fn draw(
        &self,
        key: Key,
        count: u32,
        written: impl FnOnce() -> Vec<u32>,
    ) -> impl Future<Output = Result<FromOwner>> {
        match self.state().membership.has_company() {
            true => Either::Left(Box::pin(self.draw_in_group(key, count, written()))),
            false => Either::Right(self.ask_owner_to_draw(key, count)),
        }
    }

    pub(crate) fn ask_owner_to_draw(&self, key: Key, count: u32) -> impl Future<Output = Result<FromOwner>> {
        let answer = self.database.ask_owner(key, Request::Draw(count));
        async move {
            answer
                .await
                .inspect(|_| self.state().trace.note(format_args!("the sequence's owner has answered")))
        }
    }

    /// Makes its commit fail with a conflict once the checkers' `generation` has passed.
    pub fn commit_only_in(&self, generation: Generation) {
        self.state().last_generation = Some(generation);
    }
}

impl Database {
    /// Whether this gateway knows of no generation of checkers after `generation`. If it has had a fresh snapshot that
    /// was asked for after some moment, no later generation had begun by that moment.
    pub fn is_current(&self, generation: Generation) -> bool {
        self.stream(|stream| stream.newest_generation() <= generation)
    }

    /// Waits for a fresh snapshot, and so learns of every generation that has begun by now.
    pub async fn learn_generation(&self) -> Result<()> {
        self.fresh_epoch(std::time::Duration::ZERO).await.map(drop)
    }
}
