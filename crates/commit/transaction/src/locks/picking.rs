//! `SKIP LOCKED`: locking the first rows that are free.
//!
//! Invariant: a row is passed over only if somebody has held it at some time during the statement, or if enough other
//! rows are found and the snapshot cannot move to where the row is as it now stands.

use crate::locks::queue_entries::{MOST_KEYS_AT_ONCE, Standing};
use crate::state::buffer::Target;
use crate::{Error, Isolation, LockMode, Reading, Result, Transaction};
use futures_util::future::try_join_all;
use protocol::message::check::{LockRequest, Pick, Question, QueueMode, Reply};
use protocol::row::Columns;
use protocol::{Key, NodeId};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// What it means to a statement that a free row has changed since the snapshot.
#[derive(Clone, Default)]
pub(crate) enum Skipping {
    /// The snapshot is the statement's own. So whoever changed the row held it during the statement.
    #[default]
    Fresh,
    /// The snapshot is an earlier statement's or an imported one, and has to move.
    Stale,
    /// It could not, for this reason. The flag says that such a row has been passed over.
    Stuck(Box<Error>, bool),
}

/// What became of some candidates, by their indexes.
#[derive(Default)]
pub(super) struct Picked {
    pub taken: Vec<usize>,
    /// Nobody holds these, but they have changed since the snapshot.
    changed: Vec<usize>,
    /// Somebody holds these, as far as their checkers know.
    busy: Vec<usize>,
}

impl Transaction {
    /// Locks the first `want` rows whose keys are all free, and returns their indexes in order. Read the rows
    /// [`Reading::Candidates`]. It may fail with [`Error::Rerun`], and [`Self::check_none_is_missed`] must follow.
    ///
    /// If a rival takes one of them in the very moment of this call, its substitute is the next that the same
    /// checker has, and so perhaps not the next of all.
    pub async fn lock_free_rows(
        &self,
        rows: &[impl AsRef<[Key]>],
        want: usize,
        mode: LockMode,
    ) -> Result<Vec<usize>> {
        self.state().note_candidates(rows.iter().flat_map(AsRef::as_ref));
        let rows = Vec::from_iter(rows.iter().map(AsRef::as_ref).map(|row| {
            let state = self.state();
            let mut keys = state.staged.originals_of(row).map_or(Cow::Borrowed(row), Cow::Owned);
            if mode == LockMode::UpdateParent {
                // Rivals meet at the rows far more often than at their parent locks.
                let mut both = super::parents::with_parent_locks(&keys, &state);
                both.rotate_right(keys.len());
                keys = Cow::Owned(both);
            }
            keys
        }));
        let mut taken = self.state().taken_in_earlier_run(&rows, want, mode.queue_mode());
        let (mark, mut changed) = (self.state().queue_entries.mark(), Vec::new());
        let mut open: Vec<usize> = (0..rows.len()).collect();
        while taken.len() < want && !open.is_empty() {
            // A row is chosen by its first key, and then must get its others too.
            let batch = &open[..open.len().min(MOST_KEYS_AT_ONCE)];
            let firsts: Vec<_> = batch.iter().map(|&row| rows[row].as_ref().first()).collect();
            let (wanted, firsts) =
                (want - taken.len(), self.pick_rows(&firsts, want - taken.len(), mode.queue_mode()).await?);
            let others = |&place: &usize| {
                rows[batch[place]].as_ref().iter().skip(1).map(move |key| (place, Some(key)))
            };
            let (owners, others): (Vec<_>, Vec<_>) = firsts.taken.iter().flat_map(others).unzip();
            let others = self.pick_rows(&others, others.len(), mode.queue_mode()).await?;
            let missed = (0..owners.len()).filter(|index| others.taken.binary_search(index).is_err());
            let failed: BTreeSet<usize> = missed.map(|index| owners[index]).collect();
            taken.extend(
                firsts.taken.iter().filter(|place| !failed.contains(place)).map(|&place| batch[place]),
            );
            let indexes =
                firsts.changed.into_iter().chain(others.changed.into_iter().map(|index| owners[index]));
            changed.extend(indexes.map(|place| batch[place]));
            let mut tried: BTreeSet<usize> = firsts.taken.iter().map(|&place| batch[place]).collect();
            tried.extend(batch.iter().filter(|_| firsts.taken.len() < wanted));
            open.retain(|row| !tried.contains(row));
        }
        taken.sort_unstable();
        let is_too_few = taken.len() < want;
        if changed.iter().any(|row| is_too_few || Some(row) < taken.last()) {
            Box::pin(self.look_again_if_stale(mark)).await?;
        }
        if taken.len() < if is_too_few { rows.len() } else { taken.last().map_or(0, |last| last + 1) } {
            self.state().note_skip();
        }
        if self.holds_old_rows() {
            let keys = Vec::from_iter(taken.iter().flat_map(|&row| rows[row].iter().cloned()));
            Box::pin(self.require_unchanged_since_fetch(&keys)).await?;
        }
        for key in taken.iter().flat_map(|&row| rows[row].as_ref()) {
            if !self.state().staged.contains(key) {
                self.state().note(Reading::Columns(Columns::ALL), || Target::Key(key.clone()));
                self.note_locked(key, mode, Standing::Lock);
            }
        }
        self.leave_provisional_queues(&mut self.state(), mark);
        Ok(taken)
    }

    /// For a statement that has found fewer free rows than it wanted. Fails if there may be more.
    pub fn check_none_is_missed(&self) -> Result<()> {
        self.state().note_search_is_exhausted();
        match &self.state().skipping {
            Skipping::Stuck(error, true) => Err(Error::clone(error)),
            _ => Ok(()),
        }
    }

    /// Takes `key` as a [hint](Self::hint) to write it, unless somebody has it or has changed it since the snapshot.
    pub async fn hint_if_free(&self, key: &Key) -> Result<bool> {
        let is_taken = !self.pick_some(&[Some(key)], 1, QueueMode::Exclusive).await?.taken.is_empty();
        if is_taken {
            self.state().note(Reading::Columns(Columns::ALL), || Target::Key(key.clone()));
            self.note_locked(key, LockMode::Write, Standing::Hint);
        }
        Ok(is_taken)
    }

    /// To be called when a free row is about to be passed over because it has changed.
    async fn look_again_if_stale(&self, mark: u64) -> Result<()> {
        let is_read_committed = self.isolation() == Isolation::ReadCommitted;
        match &mut self.state().skipping {
            Skipping::Stale if !is_read_committed => {}
            Skipping::Stuck(_, has_passed_over) => {
                *has_passed_over = true;
                return Ok(());
            }
            _ => return Ok(()),
        }
        self.leave_provisional_queues(&mut self.state(), mark);
        let rerun = self.restart_statement();
        let skipping = match self.take_fresh_snapshot().await {
            Ok(()) => Skipping::Fresh,
            Err(error @ (Error::Conflict(_) | Error::SnapshotTooOld)) => {
                Skipping::Stuck(Box::new(error), false)
            }
            Err(error) => return Err(error),
        };
        self.state().skipping = skipping;
        Err(rerun)
    }

    /// As [`Self::pick_some`], but passes over no row for a holder that ended before the statement began.
    ///
    /// A commit is acknowledged before its checkers see it and free its locks. A checker catches up with the snapshot
    /// before it calls a row busy, which is not enough if that is an earlier statement's.
    async fn pick_rows(&self, candidates: &[Option<&Key>], want: usize, mode: QueueMode) -> Result<Picked> {
        let mut picked = self.pick_some(candidates, want, mode).await?;
        let (mut passed, is_too_few) = (std::mem::take(&mut picked.busy), picked.taken.len() < want);
        passed.retain(|index| is_too_few || Some(index) < picked.taken.last());
        let is_fresh = matches!(self.state().skipping, Skipping::Fresh);
        if passed.is_empty() || is_fresh || self.isolation() == Isolation::ReadCommitted {
            return Ok(picked);
        }
        passed.sort_unstable();
        let keys = Vec::from_iter(passed.iter().map(|&index| candidates[index]));
        let mut one_of_each = BTreeMap::new();
        for &key in keys.iter().flatten() {
            one_of_each.insert(self.database.checker_of(key).await?, key);
        }
        try_join_all(one_of_each.values().map(|key| self.database.await_stream_of_checker(key))).await?;
        let again = Box::pin(self.pick_some(&keys, want, mode)).await?;
        picked.changed.extend(again.changed.into_iter().map(|index| passed[index]));
        picked.taken.extend(again.taken.into_iter().map(|index| passed[index]));
        picked.taken.sort_unstable();
        picked.taken.truncate(want);
        Ok(picked)
    }

    /// Holds the first `want` candidates that are free, provisionally. One that is `None` needs no lock.
    pub(super) async fn pick_some(
        &self,
        candidates: &[Option<&Key>],
        want: usize,
        mode: QueueMode,
    ) -> Result<Picked> {
        let needs_lock = |key: &&Key| !self.state().staged.contains(key);
        let keyed =
            (0..candidates.len()).filter_map(|index| Some((index, candidates[index].filter(needs_lock)?)));
        let (indexes, keys): (Vec<usize>, Vec<&Key>) = keyed.unzip();
        let mut picked = Picked::default();
        if !keys.is_empty() {
            self.snapshot().await?;
            // No lapse must take away what is about to be picked.
            self.give_up_intention_locks(|key| keys.contains(&key));
        }
        let (mut open, mut seem_free, mut paused) = (Vec::from_iter(0..keys.len()), false, Duration::ZERO);
        while picked.taken.len() < want && !open.is_empty() {
            let picks = self.pick(&keys, &open, want - picked.taken.len(), seem_free, mode).await?;
            self.state().queue_entries.has_news = true;
            self.state().membership.forget_numbers();
            if picks.values().any(Option::is_none) {
                self.database.pause_for_move(&mut paused).await?;
            }
            let with = |wanted| {
                let is_wanted = move |pick: &Option<Pick>| pick.unwrap_or(Pick::Free) == wanted;
                picks.iter().filter(move |(_, pick)| is_wanted(pick)).map(|(index, _)| *index)
            };
            picked.taken.extend(with(Pick::Taken).map(|index| indexes[index]));
            picked.changed.extend(with(Pick::Changed).map(|index| indexes[index]));
            picked.busy.extend(with(Pick::Busy).map(|index| indexes[index]));
            (open, seem_free) = (with(Pick::Free).collect(), true);
        }
        picked.taken.extend((0..candidates.len()).filter(|index| indexes.binary_search(index).is_err()));
        picked.taken.sort_unstable();
        picked.taken.truncate(want);
        Ok(picked)
    }

    /// One exchange. The first takes only keys that are sure to be among the first `want` free ones, and
    /// learns about the others. Once the `open` ones `seem_free`, each checker is asked for as many as it has of
    /// the first `want`, and may substitute. Otherwise all rivals would ask for the same key, and only one
    /// would be served in each round trip. A key has no pick if it is between two checkers.
    async fn pick(
        &self,
        candidates: &[&Key],
        open: &[usize],
        want: usize,
        seem_free: bool,
        mode: QueueMode,
    ) -> Result<BTreeMap<usize, Option<Pick>>> {
        let mut groups = BTreeMap::<NodeId, Vec<usize>>::new();
        for &index in open {
            groups.entry(self.database.checker_of(candidates[index]).await?).or_default().push(index);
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
            let request = LockRequest { keys, passes_hints: true, ..self.enter_queues(checker, &[], mode) };
            let [eligible, want] = [eligible, want].map(|count| count.try_into().unwrap_or(u32::MAX));
            let question = Question::Pick { request, eligible, want };
            // Asked twice, it could take twice as many.
            let (picks, lease_id) = match self.database.ask_checker_once(checker, question).await {
                Some(Reply::Picked(picks, lease_id)) if picks.len() == indexes.len() => (picks, lease_id),
                Some(Reply::Moved) => return Ok(indexes.iter().copied().zip(vec![None; indexes.len()])),
                _ => return Err(Error::Unavailable("a checker")),
            };
            let state = &mut *self.state();
            for (&index, _) in indexes.iter().zip(&picks).filter(|(_, pick)| **pick == Pick::Taken) {
                state.queue_entries.queue(candidates[index], checker, mode);
                state.hold(candidates[index], mode, lease_id);
            }
            Ok(indexes.iter().copied().zip(picks.into_iter().map(Some).collect::<Vec<_>>()))
        });
        let (id, offered) = (self.id(), open.iter().map(|&index| candidates[index]));
        let mut given_back = self.database.checkers(|checkers| checkers.given_back_among(id, offered));
        let picks = try_join_all(asks).await;
        given_back.retain(|(key, kept)| self.state().queue_entries.has_only(key, *kept));
        if !given_back.is_empty() {
            self.database.checkers(|checkers| checkers.note_still_given_back(id, given_back));
        }
        Ok(picks?.into_iter().flatten().collect())
    }
}
