//! Running a first statement while its snapshot is still on its way.
//!
//! A fresh snapshot takes a round trip. A statement that locks rows by their keys need not wait for it. It reads
//! them at a *tentative* snapshot, a recent epoch that storage and the checkers have had time to apply, and sends a
//! check with its lock request. The rows, the grant and the fresh snapshot then come back together.
//!
//! A grant promises that its keys do not change from its snapshot to its deadline, within its generation. If
//! the fresh snapshot lies in that span, the statement would have read just the same there. So the transaction
//! moves to it, and from then on cannot be told from one that began there. No clock is involved.
//!
//! Invariant: nothing that is read at a tentative snapshot reaches the client before that move. Whatever lacks
//! a grant waits for the fresh snapshot, and the statement is run again if it has read anything unproven.
//! The statement itself gets no row until the fresh snapshot has shown that its catalog, and so its rights, still stand.

use crate::commit::grants::{Evidence, Grants};
use crate::oneshot::Receiver;
use crate::read::prefetch;
use crate::state::State;
use crate::state::snapshot::Grounds;
use crate::{Database, Error, Isolation, Result, Transaction};
use futures_util::future::{Either, select};
use protocol::{Epoch, Key, rarely};
use smallvec::SmallVec;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

/// Present for as long as the transaction's snapshot may be stale.
pub struct Tentative {
    /// The fresh snapshot, and how long it took.
    fresh: Receiver<Result<(Epoch, Duration)>>,
    /// Every key that has been looked up at the present snapshot.
    pub read: SmallVec<[Key; 2]>,
}

impl Transaction {
    /// Asks for the snapshot, and lets the first statement begin without it. The caller must show the client
    /// nothing until [`Self::confirm_snapshot`] has succeeded.
    pub async fn begin_tentatively(&self) -> Result<()> {
        if self.has_snapshot() || self.state().retry.is_some() || !self.database.hears_the_cluster() {
            return Ok(());
        }
        let waited = self.gain_admission().await?;
        let (mut state, newest) = (self.state(), self.database.stream(|stream| stream.newest_epoch()));
        state.waited = waited;
        if let Some(newest) = newest.filter(|_| state.snapshot().is_none() && !state.was_held_back) {
            let now = self.database.now();
            let epoch = self.database.stream(|stream| stream.tentative_epoch(newest, now));
            state.id = self.database.transaction_id(newest);
            state.move_snapshot(epoch, Grounds::First(&self.database));
            state.trace.note(format_args!("starts at the tentative snapshot {epoch}"));
            state.tentative =
                Some(Tentative { fresh: self.database.first_epoch(waited), read: SmallVec::new() });
        }
        Ok(())
    }

    /// Whether its snapshot may still be stale.
    pub fn is_tentative(&self) -> bool {
        self.state().tentative.is_some()
    }

    /// The snapshot as it stands, which may be tentative.
    pub async fn working_snapshot(&self) -> Result<Epoch> {
        let snapshot = self.state().snapshot();
        match snapshot {
            Some(snapshot) => Ok(snapshot),
            None => rarely(|| self.snapshot()).await,
        }
    }

    /// Makes the snapshot fresh, if it is tentative. Fails with [`Error::Rerun`] if the statement may have read
    /// stale rows, and with [`Error::SchemaChanged`] if it was planned under a stale catalog.
    pub async fn confirm_snapshot(&self) -> Result<()> {
        if self.is_tentative() { rarely(|| self.leave_tentative_snapshot()).await } else { Ok(()) }
    }

    /// Whether lookups of these `keys` may be made at the snapshot as it stands. If so, they count as made. `None` stands
    /// for a lookup of more than a key.
    pub(super) fn may_look_up<'k>(&self, keys: impl Iterator<Item = Option<&'k Key>>) -> bool {
        let State { tentative: Some(tentative), early_attempt, writes, predictor, .. } = &mut *self.state()
        else {
            return true;
        };
        if predictor.checks_all_at_once(true) {
            return false;
        }
        let is_reserved = |key: &&Key| {
            let reserves =
                |id| self.database.attempts(|it| it.early(id).is_some_and(|grants| grants.reserves(key)));
            early_attempt.is_some_and(reserves)
        };
        let earlier = tentative.read.len();
        for key in keys.filter(|key| !key.is_some_and(|key| writes.visible(None, key).overwrites(key))) {
            let Some(key) = key.filter(is_reserved) else {
                tentative.read.truncate(earlier);
                return false;
            };
            tentative.read.push(key.clone());
        }
        predictor.note_beginning();
        true
    }

    /// Sends lookups that have no grant beside the request for the snapshot. They are of use only if that turns out to
    /// be the tentative one, which is likely if it was so for the thread's last transaction.
    pub(super) fn read_ahead_if_quiet<'k>(&self, keys: impl ExactSizeIterator<Item = Option<&'k Key>>) {
        let has_head_start = self.state().predictor.checks_all_at_once(true);
        if keys.len() <= prefetch::MOST_ROWS
            && !has_head_start
            && self.database.stream(|stream| stream.was_current.get())
        {
            keys.flatten().for_each(|key| self.read_ahead(key.clone()));
        }
    }

    /// Due before a statement gets rows. Even the time that it takes over them would tell a role that has lost its right.
    #[inline]
    pub(super) async fn confirm_catalog(&self) -> Result<()> {
        if self.is_tentative() { rarely(|| self.await_fresh_snapshot()).await.map(drop) } else { Ok(()) }
    }

    /// Fails if it has another schema than the tentative one. `None` if that has been left meanwhile.
    async fn await_fresh_snapshot(&self) -> Result<Option<(Epoch, Duration)>> {
        let arrival = poll_fn(|task| match &self.state().tentative {
            Some(tentative) => tentative.fresh.poll_copy(task).map(Some),
            None => Poll::Ready(None),
        });
        let Some((fresh, waited)) = arrival.await.transpose()? else { return Ok(None) };
        if self.database.schema_log(|log| log.version(fresh)) > self.schema_version().await? {
            return Err(Error::SchemaChanged);
        }
        Ok(Some((fresh, waited)))
    }

    async fn leave_tentative_snapshot(&self) -> Result<()> {
        let mut head_start = self.take_head_start();
        let Some((fresh, waited)) = self.await_fresh_snapshot().await? else { return Ok(()) };
        let came = self.database.now();
        if let Some(start) = &mut head_start {
            Box::pin(self.await_head_start(start, self.patience_for_checkers(waited))).await;
        }
        let is_proven = self.await_evidence(fresh, waited).await == Evidence::Unchanged;
        let waited = waited + (self.database.now() - came);
        if !is_proven {
            // The checker has sent the newer rows, and as a rule has granted them from there. That spares two round trips.
            Box::pin(self.follow_unread_news()).await?;
        }
        let mut state = self.state();
        let Some(Tentative { read, .. }) = state.tentative.take() else { return Ok(()) };
        let was_current = state.snapshot() >= Some(fresh);
        self.database.stream(|stream| stream.was_current.set(state.id.began >= fresh));
        let snapshot = state.snapshot().map_or(fresh, |snapshot| snapshot.max(fresh));
        state.move_snapshot(snapshot, Grounds::Freshened);
        state.waited = state.waited.max(waited);
        let verdict = if is_proven { "confirms" } else { "may overtake" };
        state.trace.note(format_args!("the snapshot {fresh} has come, and {verdict} what was read"));
        if !is_proven {
            state.nearby.clear();
            state.undo_statement();
            self.database.count(|counters| counters.tentative_misses += 1);
            return Err(Error::Rerun);
        }
        if !was_current {
            state.nearby.keep_only(&read);
        }
        head_start.into_iter().for_each(|start| self.finish_head_start(&mut state, *start));
        self.database.count(|counters| counters.tentative_hits += u64::from(!read.is_empty()));
        drop(state);
        self.act_on_predictions();
        Ok(())
    }

    /// A checker answers at once, even if only to say that the rows are locked. A silent one is not waited for
    /// long, since storage can give the rows instead. The statement has already `waited` for part of a read's time limit.
    fn patience_for_checkers(&self, waited: Duration) -> Duration {
        let config = self.database.config();
        config.ask_again_after.min(config.read_timeout.saturating_sub(waited) / 2)
    }

    async fn await_evidence(&self, fresh: Epoch, waited: Duration) -> Evidence {
        let limit = self.patience_for_checkers(waited);
        let mut timeout = pin!(async { self.database.sleep(limit).await });
        loop {
            let (evidence, attempt) = (self.evidence(fresh), self.state().early_attempt);
            let (Evidence::Awaited, Some(attempt)) = (evidence, attempt) else { return evidence };
            if let Either::Right(_) = select(self.database.await_early(attempt), timeout.as_mut()).await {
                return self.evidence(fresh);
            }
        }
    }

    /// Whether all that has been read is the same at `fresh`.
    fn evidence(&self, fresh: Epoch) -> Evidence {
        let state = self.state();
        let (Some(tentative), Some(snapshot)) = (&state.tentative, state.snapshot()) else {
            return Evidence::None;
        };
        if snapshot >= fresh {
            return Evidence::Unchanged;
        }
        let generation = self.database.stream(|stream| stream.generation);
        self.database.attempts(|attempts| {
            let grants = state.early_attempt.and_then(|attempt| attempts.early(attempt));
            let of_key = |key| {
                grants.map_or(Evidence::None, |it: &Grants| it.evidence(key, snapshot, fresh, generation))
            };
            tentative
                .read
                .iter()
                .map(of_key)
                .find(|it| *it != Evidence::Unchanged)
                .unwrap_or(Evidence::Unchanged)
        })
    }
}

impl Database {
    /// A transaction to take the place of one whose first statement has failed at a tentative snapshot. If the fresh one has
    /// come, it begins there, since that was requested after the statement had arrived.
    pub fn begin_in_place_of(&self, failed: &Transaction) -> Rc<Transaction> {
        let (transaction, old) = (self.begin_shared(Isolation::Snapshot), &mut *failed.state());
        let fresh = old.tentative.as_ref().map(|it| it.fresh.poll_copy(&Context::from_waker(Waker::noop())));
        if let Some(Poll::Ready(Ok((fresh, waited)))) = fresh {
            let state = &mut *transaction.state();
            (state.permit, state.class) = (old.permit.take(), old.class);
            transaction.take_first_snapshot(state, fresh, waited);
        }
        transaction
    }
}
