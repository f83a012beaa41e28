//! The one place at which rows that have been found get their locks.
//!
//! Under READ COMMITTED a wait only moves the transaction's snapshot. The statement goes on reading [as at first](super::first_run),
//! and its rows are followed to their present keys, locked there, and [rechecked](super::recheck) if they have changed.
//! At the other levels the whole statement runs again.
//!
//! Invariants: a row leaves here only as it is while its lock is held. One is left out unlocked only if no row follows
//! it, or the statement could meet a writer at a later row that has brought this one back.

use std::collections::VecDeque;

use context::failure::Outcome;
use protocol::{Epoch, Key};
use transaction::Reading;
use types::Value;

use super::recheck::{Fate, Target};
use crate::Execution;

/// Bounds the stored rows that are held for comparison.
const REREAD_AT_ONCE: usize = 1024;

/// Rows that have yet to be locked, in order. Each has an `R`: a key for each of the locked tables that it is made of.
pub(crate) struct Found<R> {
    keys: VecDeque<R>,
    /// Where each is kept.
    places: VecDeque<usize>,
    /// Under READ COMMITTED: the snapshot at which they were read, and that at which they have those keys.
    snapshots: Option<(Epoch, Epoch)>,
    /// A rival may have changed some between the two.
    pub(super) may_differ: bool,
    /// Its operator has found no others, and will find none.
    pub(crate) are_last: bool,
    /// One no longer meets its conditions.
    pub has_left_out: bool,
    /// Where a recheck cannot decide, its caller will [take the keys](Self::undecided) and look for the rows' matches again.
    pub(super) may_look_again: bool,
}

pub(crate) struct Locked<R> {
    pub place: usize,
    /// Those that it has now.
    pub keys: R,
    /// Present if it has changed: the values of the input's live slots as they are now.
    pub renewed: Option<Vec<Value>>,
}

impl<R> Found<R> {
    /// See [`Execution::snapshot_of_found_rows`] for `found_at`.
    pub fn new(found_at: Option<Epoch>, rows: impl IntoIterator<Item = (usize, R)>) -> Found<R> {
        let (places, keys) = rows.into_iter().unzip();
        Found {
            keys,
            places,
            snapshots: found_at.zip(found_at),
            may_differ: false,
            are_last: false,
            has_left_out: false,
            may_look_again: false,
        }
    }

    /// For rows whose keys are those at a `snapshot` that may be later than the one at which they were found.
    pub(super) fn followed_to(mut self, snapshot: Epoch) -> Found<R> {
        self.snapshots = self.snapshots.map(|(found_at, _)| (found_at, snapshot));
        Found { may_differ: self.snapshots.is_some_and(|it| it.0 != snapshot), ..self }
    }

    /// The keys of the rows that have been locked and not handed on.
    pub(super) fn undecided(&mut self) -> &[R] {
        self.keys.make_contiguous()
    }

    pub fn next_place(&self) -> Option<usize> {
        self.places.front().copied()
    }

    /// Keeps the rows for which `is_kept` holds, which is asked in order.
    fn retain(&mut self, mut is_kept: impl FnMut(&mut R) -> bool) {
        for (place, mut keys) in
            std::mem::take(&mut self.places).into_iter().zip(std::mem::take(&mut self.keys))
        {
            governor::work(1);
            if is_kept(&mut keys) {
                self.places.push_back(place);
                self.keys.push_back(keys);
            }
        }
    }
}

impl Execution<'_> {
    /// Locks the next of the `found` rows, whose values are at `row_at` their places. It leaves out those that have been
    /// deleted, or no longer meet their conditions.
    ///
    /// `lock` is given the keys and the places of all, and returns the indexes of those that it has taken. If they are
    /// fewer than `wanted`, it has passed over all the others.
    pub(crate) async fn lock_and_recheck<'r, R: AsRef<[Key]> + AsMut<[Key]>>(
        &self,
        target: &Target<'_>,
        found: &mut Found<R>,
        wanted: usize,
        row_at: impl Fn(usize) -> &'r [Value],
        lock: impl AsyncFn(&[R], &[usize]) -> Outcome<Vec<usize>>,
    ) -> Outcome<Vec<Locked<R>>> {
        let (taken, mut fates) = loop {
            if found.snapshots.is_some() {
                Box::pin(self.follow(target, found)).await?;
            }
            if found.keys.is_empty() {
                return Ok(Vec::new());
            }
            let mut fates = Vec::new();
            if found.may_differ && target.is_rechecked_first && found.are_last && found.keys.len() <= wanted {
                let all = Vec::from_iter(0..found.keys.len());
                fates = Box::pin(self.recheck_all(target, found, &all, &row_at)).await?;
                if fates.iter().all(|fate| matches!(fate, Some(Fate::LeftOut))) {
                    found.retain(|_| false);
                    found.has_left_out = true;
                    continue;
                } else if found.snapshots.map(|it| it.1) != Some(self.transaction.snapshot().await?) {
                    // A subquery has waited for a lock of its own.
                    continue;
                }
            }
            let found_at = found.snapshots.map(|snapshots| snapshots.0);
            let locking = async {
                let (rows, places) = (&*found.keys.make_contiguous(), found.places.make_contiguous());
                let taken = lock(rows, places).await?;
                // Where the checkers have forgotten, a write's lock goes by the values alone.
                let present = self.transaction.present_if_snapshot_is_old();
                if let Some(present) = present.filter(|_| target.could_tell_of_any_write()) {
                    let keys = Vec::from_iter(taken.iter().flat_map(|&index| rows[index].as_ref()).cloned());
                    Box::pin(self.transaction.catch_up_if_forgotten(&keys, present)).await?;
                }
                Ok(taken)
            };
            match self.lock_or_wait(found_at, locking).await? {
                Some(taken) => break (taken, fates),
                None => found.may_differ = true,
            }
        };
        let is_verified = found.snapshots.is_some() && self.context.settings().verifies_rechecks;
        if fates.is_empty() && (found.may_differ || is_verified) {
            fates = Box::pin(self.recheck_all(target, found, &taken, &row_at)).await?;
        }
        assert!(
            fates.is_empty() || fates.len() == taken.len(),
            "{} rows were rechecked for {taken:?}",
            fates.len()
        );
        if let Some((_, now)) = found.snapshots.filter(|_| !taken.is_empty()) {
            if fates.iter().any(Option::is_none) {
                return if found.may_look_again { Ok(Vec::new()) } else { Err(self.start_afresh()) };
            }
            let has_news = fates.iter().any(|fate| matches!(fate, Some(Fate::Changed(_))));
            self.keep_locked_rows_consistent(now, has_news).await?;
        }
        let reached =
            taken.last().filter(|_| taken.len() == wanted).map_or(found.keys.len(), |last| last + 1);
        let mut locked = Vec::with_capacity(taken.len());
        let (mut taken, mut fates) = (taken.into_iter().peekable(), fates.into_iter().flatten());
        for (index, (place, keys)) in
            found.places.drain(..reached).zip(found.keys.drain(..reached)).enumerate()
        {
            match taken.next_if_eq(&index).map(|_| fates.next().unwrap_or(Fate::Same)) {
                Some(Fate::Same) => locked.push(Locked { place, keys, renewed: None }),
                Some(Fate::Changed(row)) => locked.push(Locked { place, keys, renewed: Some(row) }),
                Some(Fate::LeftOut) => found.has_left_out = true,
                None => {}
            }
        }
        Ok(locked)
    }

    /// Takes a `lock` on which no found row rests. Under READ COMMITTED, the statement goes on after a wait for it.
    pub(crate) async fn lock_and_go_on(
        &self,
        found_at: Option<Epoch>,
        lock: impl AsyncFn() -> Outcome<()>,
    ) -> Outcome<()> {
        while self.lock_or_wait(found_at, lock()).await?.is_none() {}
        Ok(())
    }

    /// `None` if it has moved the snapshot, and has to be tried again there.
    async fn lock_or_wait<T>(
        &self,
        found_at: Option<Epoch>,
        locking: impl Future<Output = Outcome<T>>,
    ) -> Outcome<Option<T>> {
        let Some(found_at) = found_at else { return locking.await.map(Some) };
        let snapshot = self.transaction.snapshot().await?;
        match Box::pin(self.transaction.lock_apart(locking)).await {
            Ok(locked) if self.transaction.snapshot().await? == snapshot => return Ok(Some(locked)),
            Err(failure) if failure.is_schema_change() => {
                return Box::pin(self.keep_to_rows_in_next_plan(found_at)).await.and(Err(failure));
            }
            Err(failure) if !failure.is_rerun() => return Err(failure),
            _ => Box::pin(self.go_on_reading_at(found_at)).await?,
        }
        Ok(None)
    }

    /// Gives the rows the keys that they have at the present snapshot. A lock there then tells of any later change.
    async fn follow<R: AsRef<[Key]> + AsMut<[Key]>>(
        &self,
        target: &Target<'_>,
        found: &mut Found<R>,
    ) -> Outcome<()> {
        let (transaction, now) = (self.transaction, self.transaction.snapshot().await?);
        let Some((found_at, followed_to)) = found.snapshots.filter(|it| it.1 != now) else { return Ok(()) };
        found.snapshots = Some((found_at, now));
        let keys = Vec::from_iter(governor::paced(&found.keys).flat_map(|row| row.as_ref()).cloned());
        if !found.may_differ && !transaction.may_have_changed(&keys, followed_to, now).await? {
            return Ok(());
        }
        found.may_differ = true;
        self.go_on_reading_at(found_at).await?;
        let mut present = transaction.follow_rows(&keys, followed_to).await?.into_iter();
        found.retain(|row| {
            let mut lasts = true;
            for (key, now) in row.as_mut().iter_mut().zip(&mut present) {
                match now.filter(|now| target.may_move(key, now)) {
                    Some(now) => *key = now,
                    None => lasts = false,
                }
            }
            lasts
        });
        Ok(())
    }

    /// [Rechecks](Self::recheck) the `found` rows at these `indexes`, as they are at the present snapshot.
    async fn recheck_all<'r, R: AsRef<[Key]>>(
        &self,
        target: &Target<'_>,
        found: &Found<R>,
        indexes: &[usize],
        row_at: impl Fn(usize) -> &'r [Value],
    ) -> Outcome<Vec<Option<Fate>>> {
        let (found_at, _) = found.snapshots.expect("only READ COMMITTED rechecks");
        let mut fates = Vec::with_capacity(indexes.len());
        for indexes in
            indexes.chunks(target.omitted.map_or(usize::MAX, |it| it.most_rows()).min(REREAD_AT_ONCE))
        {
            let mut whole = Vec::new();
            if let Some(omitted) = target.omitted {
                let rows = indexes.iter().map(|&index| (found.places[index], row_at(found.places[index])));
                whole = Box::pin(self.whole_rows(omitted, rows, found_at)).await?;
            }
            let mut whole = whole.into_iter();
            let keys = Vec::from_iter(indexes.iter().flat_map(|&index| found.keys[index].as_ref()).cloned());
            let stored =
                self.transaction.get_as_of(self.past.as_ref(), &keys, &[], Reading::Untracked).await?;
            let mut stored = &stored[..];
            for &index in indexes {
                let (whole, keys) = (whole.next().flatten(), found.keys[index].as_ref());
                let row = whole.as_deref().unwrap_or(row_at(found.places[index]));
                let own = stored.split_off(..keys.len()).expect("each key has been read");
                let mut fate = self.recheck(target, row, keys, own, found_at).await?;
                if self.context.settings().verifies_rechecks {
                    Box::pin(self.verify_recheck(target, row, keys, own, fate.as_ref(), found.may_differ))
                        .await?;
                }
                if let (Some(omitted), Some(Fate::Changed(row))) = (target.omitted, &mut fate) {
                    omitted.omit_from(row);
                }
                fates.push(fate);
            }
        }
        Ok(fates)
    }

    /// For rows that have been locked at the snapshot `now`. If it `has_news` of them, those could show the other half
    /// of a transaction that has changed earlier rows, unless the locks of these have lasted.
    async fn keep_locked_rows_consistent(&self, now: Epoch, has_news: bool) -> Outcome<()> {
        match self.runs.locks_known_at.get() {
            Some(known_at) if has_news && known_at < now => {
                Box::pin(self.transaction.confirm_locks_so_far()).await?
            }
            Some(_) => return Ok(()),
            None => {}
        }
        self.runs.locks_known_at.set(Some(now));
        Ok(())
    }
}
