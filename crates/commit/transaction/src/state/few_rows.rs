//! Reading a few rows by their keys, which is what most statements do.
//!
//! As a rule each row is at hand: it has been written, read or prefetched already. Nothing is then built for a lookup.

use super::State;
use crate::oneshot::Receiver;
use crate::read::lookups::STORAGE_IS_SLOW;
use crate::read::prefetch::Row;
use crate::state::buffer::Target;
use crate::{Reading, Result, Transaction};
use bytes::Bytes;
use cache::{Budget, Found};
use protocol::message::read::{Answer, Lookup};
use protocol::row::Columns;
use protocol::{Epoch, Key, rarely};
use smallvec::SmallVec;

/// Lookups that are under way, each with the place of its key.
type Awaited = SmallVec<[(usize, Receiver<Result<Answer>>); 2]>;

impl Transaction {
    /// As [`Self::get`], at the present snapshot.
    pub(super) async fn get_few(&self, keys: &[Key], reading: Reading) -> Result<Vec<Option<Bytes>>> {
        self.state().check_may_go_on()?;
        let (mut give_up, mut may_await_cache) = (None, true);
        'lookups: loop {
            if self.is_tentative() && !self.may_get_tentatively(keys) {
                self.confirm_snapshot().await?;
            }
            let snapshot = self.working_snapshot().await?;
            let mark = self.state().writes.mark();
            let Some((mut rows, mut awaited)) = self.ask_for(keys, reading, snapshot, may_await_cache) else {
                may_await_cache = false;
                rarely(|| self.database.await_cache(snapshot)).await;
                continue;
            };
            if !awaited.is_empty() {
                let (began, inflow_time_before) = (self.database.now(), self.state().inflow.borrow().time);
                for (place, answer) in &mut awaited {
                    match answer.await {
                        Ok(Answer::Row(row)) => rows[*place] = row,
                        Ok(_) => {}
                        Err(error) if error == STORAGE_IS_SLOW && self.may_wait_longer(&mut give_up) => {
                            continue 'lookups;
                        }
                        Err(error) => return Err(error),
                    }
                }
                let state = &mut *self.state();
                let arriving = state.inflow.borrow().time - inflow_time_before;
                state.count_exchange(began..self.database.now(), arriving, keys.len());
                // A cursor may have been left waiting here while later statements ran.
                if state.snapshot() != Some(snapshot) || state.writes.mark() != mark {
                    continue;
                }
                for &(place, _) in awaited.iter().filter(|_| !state.tracking_stopped) {
                    state.nearby.keep(keys[place].clone(), rows[place].clone());
                }
            }
            if self.is_tentative() {
                self.confirm_catalog().await?;
                if self.state().snapshot() != Some(snapshot) || self.state().writes.mark() != mark {
                    continue;
                }
            }
            let state = &mut *self.state();
            let source = if awaited.is_empty() { "the gateway" } else { "storage" };
            state.trace.note(format_args!("{source} has answered {} lookups at {snapshot}", keys.len()));
            state.note_rows(keys, &mut rows, reading);
            return Ok(rows);
        }
    }

    fn may_get_tentatively(&self, keys: &[Key]) -> bool {
        let may_look_up = self.may_look_up(keys.iter().map(Some));
        if !may_look_up {
            self.read_ahead_if_quiet(keys.iter().map(Some));
        }
        may_look_up
    }

    /// The stored rows that are at hand, and the lookups of the others. `None` if the cache would answer once it has
    /// caught up, and the caller `may_wait` for that.
    fn ask_for(
        &self,
        keys: &[Key],
        reading: Reading,
        snapshot: Epoch,
        may_wait: bool,
    ) -> Option<(Vec<Option<Bytes>>, Awaited)> {
        let (state, mut budget) = (&mut *self.state(), Budget::default());
        let (mut rows, mut missing) = (Vec::with_capacity(keys.len()), 0u64);
        for (place, key) in keys.iter().enumerate() {
            rows.push(None);
            if state.writes.visible(None, key).overwrites(key) {
                continue;
            } else if let Some(row) = state.use_counted_row(key, reading, Columns::NONE) {
                rows[place] = row;
                continue;
            }
            let look = |cache: &mut cache::Reader| {
                let lookup = Lookup::Key(key.clone());
                let is_at_snapshot = state.staged.epoch_for(&lookup, snapshot) == snapshot;
                is_at_snapshot.then(|| cache.look_up(snapshot, &lookup, &mut budget))
            };
            match self.database.cache(look).flatten() {
                Some(Found::Answer(Answer::Row(row))) => rows[place] = row,
                Some(Found::Behind) if may_wait && !state.nearby.contains(key) => return None,
                _ => missing |= 1 << place,
            }
        }
        let mut awaited = Awaited::new();
        for (place, key) in keys.iter().enumerate().filter(|(place, _)| missing >> place & 1 == 1) {
            match state.nearby.find(key) {
                Some(Row::Known(row)) => rows[place] = row,
                Some(Row::Awaited(answer)) => awaited.push((place, answer)),
                None => awaited.push((place, self.start_lookup(state, key, snapshot))),
            }
        }
        Some((rows, awaited))
    }

    pub(crate) fn start_lookup(&self, state: &State, key: &Key, snapshot: Epoch) -> Receiver<Result<Answer>> {
        let lookup = Lookup::Key(key.clone());
        let epoch = state.staged.epoch_for(&lookup, snapshot);
        if epoch == snapshot
            && let Some(answer) = self.use_far_row(state, key, snapshot)
        {
            return answer;
        }
        self.database.read(epoch, lookup, state.waited, state.may_block_others(), &state.inflow)
    }
}

impl State {
    /// Counts the stored `rows` at `keys` as read, and lays the transaction's own writes over them.
    fn note_rows(&mut self, keys: &[Key], rows: &mut [Option<Bytes>], reading: Reading) {
        for (key, row) in keys.iter().zip(rows) {
            self.note(reading, || Target::Key(key.clone()));
            if let Some(row) = row.as_ref().filter(|_| self.statement_is_writing) {
                self.row_sizes.note(key, row);
            }
            if let Some(write) = self.writes.get(key) {
                *row = write.over(row.take());
            }
        }
    }
}
