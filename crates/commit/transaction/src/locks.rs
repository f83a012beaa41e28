//! Locking rows: waiting for a contested row, instead of doing all the work and aborting.
//!
//! A lock lasts until its transaction ends, unless a fault takes it away. No stored row depends on that, since
//! every write is checked at commit. A client may depend on it, and [`lost`] sees to that.

pub(crate) mod checkers;
pub(crate) mod hand_over;
pub(crate) mod intention;
mod lost;
pub(crate) mod positions;
pub(crate) mod request;
mod waiting;

use crate::admission::backlog::Backlog;
use crate::locks::positions::Ahead;
use crate::locks::request::Inquiry;
use crate::locks::waiting::Waited;
use crate::state::buffer::Target;
use crate::{Error, Isolation, LockMode, Reading, Result, Transaction};
use futures_util::future::try_join_all;
use protocol::message::check::{Claim, ClaimMode, News, Patience, Pick, Question, Reply};
use protocol::row::Columns;
use protocol::{Key, Node, NodeId, Topology};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    Forever,
    For(Duration),
    No,
}

impl Transaction {
    /// Says that the statement is about to read these rows, and to lock those that it wants. The
    /// claim then travels beside the read, which saves a round trip.
    pub fn claim_ahead(&self, keys: &[Key], mode: LockMode) {
        let (topology, mode) = (self.database.topology(), mode.claim_mode());
        let wanted = self.state().still_to_claim(keys, mode);
        let Some(keys) = by_seat(&wanted, &topology).next() else { return };
        let is_known = self.state().places.ahead.as_ref().is_some_and(|ahead| ahead.covers(keys, mode));
        let Some(seat) = topology.checkers.get(keys[0]).1.filter(|_| self.has_snapshot() && !is_known) else {
            return;
        };
        let is_newcomer = self.state().places.is_empty();
        // A checker that is behind hears only of the rows that turn out to be wanted.
        if is_newcomer && !self.database.backlog(seat.node, Backlog::try_admit) {
            return;
        }
        // Any other could be in a deadlock, and must hear at once whom it waits for.
        let wait = if is_newcomer { Patience::UntilChanged } else { Patience::None };
        let (claim, mut inquiry) = (self.enter_queues(seat.node, keys, mode), Inquiry::default());
        let check = self.check_with_claim(seat.node, keys, mode);
        inquiry.ask(&self.database, seat.node, Question::Claim { claim, wait, check });
        self.state().places.ahead = Some(Ahead::new(keys, mode, inquiry));
    }

    /// Takes back what was claimed ahead. Must come before a wait that no search for deadlocks can see.
    pub fn withdraw_claims(&self) {
        self.leave_unwanted_places(&mut self.state());
    }

    /// Waits its turn for rows that the statement has read. Fails with [`Error::Rerun`] if one has
    /// changed and the snapshot could follow, so call it before the client sees any result.
    pub async fn lock(&self, keys: &[Key], mode: LockMode, wait: Wait) -> Result<()> {
        // To give up on a row is an answer, which a tentative snapshot may not give.
        if wait == Wait::Forever {
            self.working_snapshot().await?
        } else {
            self.snapshot().await?
        };
        let generation = self.database.stream(|stream| stream.topology().generation);
        self.settle_intention_locks(|key| keys.contains(key));
        let mut last_awaited = None;
        while let Some(awaited) = self.lock_in_key_order(keys, mode.claim_mode(), wait).await? {
            // It waits for that row alone, so a cycle that remains is the client's own.
            self.claim(&awaited, mode.claim_mode(), wait).await?;
            // To keep the row puts it out of order with others who lock these rows at once. But if it has lost the
            // same row before, a queue of rivals may be waiting to take it in turn, each to end in a deadlock.
            if last_awaited.replace(awaited.clone()) != Some(awaited) {
                self.leave_unwritten_among(&mut self.state(), keys);
            }
        }
        if self.isolation() == Isolation::ReadCommitted && self.database.topology().generation != generation {
            // After a long wait, a new checker could not confirm writes that rest on the statement's snapshot.
            return Err(Box::pin(self.catch_up_with_sharers()).await);
        }
        keys.iter().for_each(|key| self.note_locked(key, mode));
        Ok(())
    }

    /// Returns the row that it was waiting for, if it had to give the others back.
    async fn lock_in_key_order(&self, statement: &[Key], mode: ClaimMode, wait: Wait) -> Result<Option<Key>> {
        let wanted = self.state().still_to_claim(statement, mode);
        let mut rest = &wanted[..];
        while !rest.is_empty() {
            let topology = self.database.seated_topology().await?;
            let keys = by_seat(rest, &topology).next().expect("some keys are left");
            match self.claim_among(keys, statement, mode, wait).await? {
                Waited::Granted => rest = &rest[keys.len()..],
                Waited::Divided => {}
                Waited::GaveWay(awaited) => return Ok(Some(awaited)),
                Waited::Changed(news) => {
                    self.prepare_rerun(keys, mode, news).await?;
                    return Err(Error::Rerun);
                }
            }
        }
        Ok(None)
    }

    /// Whether the transaction has locked `key` against all others.
    pub fn holds_exclusively(&self, key: &Key) -> bool {
        self.state().places.holds(key, ClaimMode::Exclusive)
    }

    /// How many keys the transaction has locked.
    pub fn locks_held(&self) -> usize {
        self.state().places.held()
    }

    /// Leaves the rows and the turn where the statement will look for them, so that as a rule it
    /// runs again without a round trip. Everyone behind it in the queue is spared that wait too.
    async fn prepare_rerun(&self, keys: &[&Key], mode: ClaimMode, news: News) -> Result<()> {
        self.state().undo_statement();
        self.move_for_rerun(keys[0].clone(), news.epoch).await.inspect_err(|error| match error {
            Error::Conflict(key) if keys.contains(&key) => self.learn_from_loss(key),
            _ => {}
        })?;
        let mut state = self.state();
        news.rows.into_iter().for_each(|(key, row)| state.nearby.keep(key, row));
        let inquiry = if news.has_turn { Inquiry::answered(Reply::Turn) } else { Inquiry::default() };
        state.places.ahead = Some(Ahead::new(keys, mode, inquiry));
        Ok(())
    }

    fn note_locked(&self, key: &Key, mode: LockMode) {
        match mode {
            LockMode::Write | LockMode::SharedWrite => {}
            LockMode::Update => self.state().writes.touch(key),
            LockMode::Share => self.require(key.clone(), Columns::ALL),
            LockMode::SharedUpdate => self.state().writes.touch_shared(key),
        }
    }

    /// `SKIP LOCKED`: locks the first `want` candidates that nobody has claimed or changed since the
    /// snapshot, and returns their indexes in order. Read the candidates [`Reading::Untracked`].
    ///
    /// If a rival takes one of them in the very moment of this call, its substitute is the next that the same
    /// checker has, and so perhaps not the next of all.
    pub async fn lock_some(&self, candidates: &[Key], want: usize, mode: LockMode) -> Result<Vec<usize>> {
        if candidates.iter().all(|key| self.state().staged.contains(key)) {
            return Ok((0..want.min(candidates.len())).collect());
        }
        let mut open: Vec<usize> = (0..candidates.len()).collect();
        let mut taken = self.state().taken_in_earlier_run(candidates, want, mode.claim_mode());
        self.snapshot().await?;
        self.settle_intention_locks(|key| candidates.contains(key));
        let (mut seem_free, mut paused) = (false, Duration::ZERO);
        while taken.len() < want && !open.is_empty() {
            let wanted = want - taken.len();
            let picks = self.pick(candidates, &open, wanted, seem_free, mode.claim_mode()).await?;
            if picks.values().any(Option::is_none) {
                self.database.pause_for_move(&mut paused).await?;
            }
            let with = |wanted| {
                let is_wanted = move |pick: &Option<Pick>| pick.unwrap_or(Pick::Free) == wanted;
                picks.iter().filter(move |(_, pick)| is_wanted(pick)).map(|(index, _)| *index)
            };
            taken.extend(with(Pick::Taken));
            (open, seem_free) = (with(Pick::Free).collect(), true);
        }
        taken.sort_unstable();
        for key in taken.iter().map(|&index| &candidates[index]) {
            self.state().note(Reading::Columns(Columns::ALL), || Target::Key(key.clone()));
            self.note_locked(key, mode);
        }
        Ok(taken)
    }

    /// One exchange. The first takes only keys that are sure to be among the first `want` free ones, and
    /// learns about the others. Once the `open` ones `seem_free`, each checker is asked for as many as it has of
    /// the first `want`, and may substitute. Otherwise all rivals would ask for the same key, and only one
    /// would be served in each round trip. A key has no pick if it is between two checkers.
    async fn pick(
        &self,
        candidates: &[Key],
        open: &[usize],
        want: usize,
        seem_free: bool,
        mode: ClaimMode,
    ) -> Result<BTreeMap<usize, Option<Pick>>> {
        let mut groups = BTreeMap::<NodeId, Vec<usize>>::new();
        for &index in open {
            groups.entry(self.database.checker_of(&candidates[index]).await?).or_default().push(index);
        }
        let first = groups.values().find(|group| group[0] == open[0]).expect("every key is in a group");
        let leading_run = first.iter().zip(open).take_while(|(a, b)| a == b).count();
        let last_eligible = open[if seem_free { want } else { want.max(leading_run) }.min(open.len()) - 1];
        let asks = groups.iter().map(async |(&checker, indexes)| {
            let share = indexes.partition_point(|&index| index <= last_eligible);
            let (eligible, want) = if seem_free { (indexes.len(), share) } else { (share, want) };
            if want == 0 {
                return Ok(indexes.iter().copied().zip(vec![Some(Pick::Free); indexes.len()]));
            }
            let keys = indexes.iter().map(|&index| candidates[index].clone()).collect();
            let claim = Claim { keys, ..self.enter_queues(checker, &[], mode) };
            let [eligible, want] = [eligible, want].map(|count| count.try_into().unwrap_or(u32::MAX));
            let question = Question::Pick { claim, eligible, want };
            // Asked twice, it could take twice as many.
            let mut inquiry = Inquiry::default();
            inquiry.ask(&self.database, checker, question);
            let picks = match inquiry.reply_within(&self.database, self.database.config().read_patience).await
            {
                Some(Reply::Picked(picks)) if picks.len() == indexes.len() => picks,
                Some(Reply::Moved) => return Ok(indexes.iter().copied().zip(vec![None; indexes.len()])),
                _ => return Err(Error::Unavailable("a checker")),
            };
            let places = &mut self.state().places;
            for (&index, _) in indexes.iter().zip(&picks).filter(|(_, pick)| **pick == Pick::Taken) {
                places.queue(&candidates[index], checker, mode);
                places.hold(&candidates[index], mode);
            }
            Ok(indexes.iter().copied().zip(picks.into_iter().map(Some).collect::<Vec<_>>()))
        });
        Ok(try_join_all(asks).await?.into_iter().flatten().collect())
    }
}

/// Keys that are in order, in one group for each checker.
fn by_seat<'a>(keys: &'a [&'a Key], topology: &Topology) -> impl Iterator<Item = &'a [&'a Key]> {
    keys.chunk_by(|first, next| topology.checkers.get(first).0.contains(next))
}
