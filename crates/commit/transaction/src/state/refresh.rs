//! Moving a transaction to a later snapshot.
//!
//! Invariant: the snapshot moves only if all that the transaction has done would have gone just the
//! same there. Checkers vouch for the keys that have not changed. They do not know what a row was before,
//! so where they object, the row is read at both epochs: often it changed only in columns that do not matter.
//! If the gateway's cache has all the keys, it knows as much as both, and nobody is asked.

use crate::state::State;
use crate::state::buffer::{Read, Sharing, Target, Write};
use crate::state::snapshot::Grounds;
use crate::{Database, Error, Expected, Result, Transaction};
use cache::Budget;
use futures_util::future::try_join_all;
use governor::Pace;
use protocol::message::check::{Access, Counter, Question, RangeRead, ReadWriteSet, Refusal, Reply};
use protocol::message::read::{Answer, Lookup};
use protocol::row::{self, Cell, Columns};
use protocol::{Epoch, Key, KeyRange, NodeId, Time, limits};
use std::collections::BTreeMap;
use std::time::Duration;

/// Each costs two round trips. Further changed rows are compared only within the time limit of a read.
const ALWAYS_COMPARED: usize = 16;
/// More reads and writes than this would keep the gateway's thread busy for too long.
const MOST_CONFIRMED_IN_CACHE: usize = limits::KEYS_PER_TURN;

/// The rows that have changed harmlessly, each with its counters as of the new snapshot.
type Compared = BTreeMap<Key, Vec<Counter>>;

impl Transaction {
    /// Moves the snapshot to `to`, by when `key` had changed.
    pub(crate) async fn refresh(&self, key: Key, to: Epoch) -> Result<()> {
        if self.state().pinned || !self.state().reads.is_complete() || !self.state().searches.is_complete() {
            return Err(Error::Conflict(key));
        }
        let from = self.working_snapshot().await?;
        self.database.know_schema_through(to).await?;
        self.check_guards(from, to)?;
        let mut compared = Compared::new();
        let give_up = self.database.now() + self.database.config().read_timeout;
        let is_confirmed = self.is_unchanged_in_cache(&key, from, to).await?;
        while !is_confirmed && let Err(refusal) = self.confirm_unchanged(to, &compared).await? {
            match refusal {
                Refusal::Changed(key) => {
                    let has_time = compared.len() < ALWAYS_COMPARED || self.database.now() < give_up;
                    let counters = if has_time { self.compare(&key, to, &compared).await? } else { None };
                    compared.insert(key.clone(), counters.ok_or(Error::changed(key))?);
                }
                refusal => self.pause_after(refusal, give_up).await?,
            }
        }
        let mut state = self.state();
        compared.into_iter().for_each(|(key, counters)| state.writes.rebase(&key, counters));
        state.move_snapshot(to, Grounds::Confirmed);
        state.trace.note(format_args!("the snapshot is refreshed to {to}"));
        self.database.count(|counters| counters.refreshes += 1);
        Ok(())
    }

    /// For a commit that a checker has refused because of `key`: moves to the present, unless that change matters.
    pub(crate) async fn pass_harmless_change(&self, key: Key) -> Result<()> {
        if self.state().dependence_on(&key).is_none_or(|(reads, _)| reads.is_empty()) {
            return Err(Error::changed(key));
        }
        let to = self.present().await?.max(self.snapshot().await?);
        self.refresh(key, to).await
    }

    /// False if the cache cannot tell. Fails if it shows that what was read has changed, which as a rule is `suspect`.
    async fn is_unchanged_in_cache(&self, suspect: &Key, from: Epoch, to: Epoch) -> Result<bool> {
        let first = self.state().reads.iter().next().map(|read| read.target.start().clone());
        if first.is_some_and(|key| self.is_cached(&key)) {
            self.database.await_cache(to).await;
        }
        let (state, budget) = (self.state(), &mut Budget::default());
        let is_small = state.reads.mark() + state.writes.iter().len() <= MOST_CONFIRMED_IN_CACHE;
        let confirm = |cache: &mut cache::Reader| {
            // All are looked at, so that the cache hears of every key that it lacks.
            let mut is_unchanged = true;
            for (key, _) in state.writes.iter() {
                is_unchanged &=
                    cache.all_changes_pass(&KeyRange::only(key.clone()), (from, to), budget, |_, _, _| false);
            }
            let is_suspect = |read: &&Read| read.target.contains(suspect);
            let others = state.reads.iter().filter(|read| !is_suspect(read));
            for read in state.reads.iter().filter(is_suspect).chain(others) {
                let mut changed = None;
                let is_harmless = |key: &Key, old: Option<&[u8]>, new: Option<&[u8]>| {
                    let is_ignored = read.ignores_change(old, new);
                    // What a mere lock conflicts with is for the checker to say, and a gap may bear the change.
                    changed = (!is_ignored && old != new && !read.is_gap).then(|| key.clone());
                    is_ignored
                };
                is_unchanged &= cache.all_changes_pass(&read.target.range(), (from, to), budget, is_harmless);
                if let Some(key) = changed {
                    return Err(Error::changed(key));
                }
            }
            Ok(is_unchanged && state.searches.reads().is_empty())
        };
        // Only a checker knows whether the outcome that goes with an id has been declared.
        if !is_small || state.public_id.is_some() {
            return Ok(false);
        }
        self.database.cache(confirm).unwrap_or(Ok(false))
    }

    async fn confirm_unchanged(
        &self,
        to: Epoch,
        except: &Compared,
    ) -> Result<std::result::Result<(), Refusal>> {
        let topology = self.database.assigned_topology().await?;
        let turns = self.state().turns_not_taken();
        let mut read_write_sets = {
            let state = self.state();
            let of_searches = state.read_sets_of(state.searches.reads(), &topology);
            let keys = turns.iter().map(|(turn, _)| (turn.clone(), Access::reading(Columns::ALL))).collect();
            let (further, config) = (Expected { keys, ..Expected::default() }, self.database.config());
            let mut own = state.read_write_sets_with(&further, &topology, true, config, &Pace::default());
            let not_yet_held = state.parent_locks_due_at_commit();
            for read_write_set in own.values_mut().filter(|_| !not_yet_held.is_empty()) {
                read_write_set.keys.retain(|(key, access)| access.exclusive || !not_yet_held.contains(key));
            }
            Vec::from_iter(own.into_iter().chain(of_searches))
        };
        for (_, read_write_set) in &mut read_write_sets {
            read_write_set.keys.retain(|(key, _)| !except.contains_key(key));
            read_write_set.counters.retain(|(key, _)| !except.contains_key(key));
            except.keys().for_each(|key| leave_out(key, &mut read_write_set.ranges));
        }
        let confirmed = self.database.confirm_read_write_sets(read_write_sets, to).await;
        if let Err(Refusal::Changed(key)) = &confirmed
            && let Some((_, row)) = turns.into_iter().find(|(turn, _)| turn == key)
        {
            return Err(Error::changed(row));
        }
        Ok(confirmed)
    }

    /// Waits before checkers are asked again, or fails if that is of no use.
    pub(crate) async fn pause_after(&self, refusal: Refusal, give_up: Time) -> Result<()> {
        match refusal {
            Refusal::Changed(key) => return Err(Error::changed(key)),
            Refusal::TooOld => return Err(Error::SnapshotTooOld),
            _ if self.database.now() >= give_up => return Err(Error::Unavailable("a checker")),
            _ => self.database.sleep(self.database.config().retry_after).await,
        }
        Ok(())
    }

    /// The row's counters as of `to`, or `None` if its change matters.
    async fn compare(&self, key: &Key, to: Epoch, compared: &Compared) -> Result<Option<Vec<Counter>>> {
        let Some((reads, counters)) = self.state().dependence_on(key) else { return Ok(None) };
        let is_in_gap = self.state().is_in_gap(key);
        if is_in_gap && !Box::pin(self.pass_in_gaps(key, &compared.keys().collect(), false)).await? {
            return Ok(None);
        }
        let searches = Vec::from_iter(self.state().searches.covering(key).cloned());
        let rows = [self.working_snapshot().await?, to];
        let [old, new] = rows.map(|at| {
            self.database.read(at, Lookup::Key(key.clone()), Duration::ZERO, true, &self.state().inflow)
        });
        let (Answer::Row(old), Answer::Row(new)) = (old.await?, new.await?) else { return Ok(None) };
        if searches.iter().any(|read| read.may_gain_candidate(old.as_deref(), new.as_deref())) {
            return Ok(None);
        }
        let (Some(old), Some(new)) = (old, new) else {
            let is_searched =
                is_in_gap || self.state().searches.reads().iter().any(|read| read.target.contains(key));
            return Ok((is_searched && reads.is_empty() && counters.is_empty()).then(Vec::new));
        };
        let rebased =
            |counter: Counter| match [&old, &new].map(|row| row::cells(row).nth(counter.column.into())) {
                [Some(Ok(Cell::Number { scale: known, .. })), Some(Ok(Cell::Number { mantissa, scale }))] => {
                    let fits = scale == known && (counter.low..=counter.high).contains(&mantissa);
                    fits.then_some(Counter { base: mantissa, as_of: to, ..counter })
                }
                _ => None,
            };
        let is_same = reads.iter().all(|read| read.ignores_change(Some(&old), Some(&new)));
        Ok(counters.into_iter().map(rebased).collect::<Option<_>>().filter(|_| is_same))
    }
}

impl Database {
    /// Has each checker confirm that nothing in its read and write set changed between that set's snapshot and `to`.
    pub(crate) async fn confirm_read_write_sets(
        &self,
        read_write_sets: impl IntoIterator<Item = (NodeId, ReadWriteSet)>,
        to: Epoch,
    ) -> std::result::Result<(), Refusal> {
        let confirm = async |(checker, read_write_set)| {
            for read_write_set in in_parts(read_write_set, self.config().most_exact_reads) {
                match self.ask_checker(checker, Question::Refresh { read_write_set, to }).await {
                    Some(Reply::Refreshed(Ok(()))) => {}
                    Some(Reply::Refreshed(Err(last @ (Refusal::Changed(_) | Refusal::TooOld)))) => {
                        return Err(last);
                    }
                    _ => return Ok(false),
                }
            }
            Ok(true)
        };
        let confirmed = try_join_all(read_write_sets.into_iter().map(confirm)).await;
        confirmed.and_then(|each| if each.contains(&false) { Err(Refusal::NotNow) } else { Ok(()) })
    }
}

impl State {
    /// The reads that cover a row, but for [gaps](super::gaps), and its deltas. `None` if any change of it matters.
    fn dependence_on(&self, key: &Key) -> Option<(Vec<Read>, Vec<Counter>)> {
        let counters = match self.writes.get(key) {
            None => Vec::new(),
            Some(Write::Add { counters, locked: false, .. }) => counters.clone(),
            Some(_) => return None,
        };
        let reads: Vec<Read> =
            self.reads.iter().filter(|read| !read.is_gap && read.target.contains(key)).cloned().collect();
        (!reads.iter().any(Read::is_strict)).then_some((reads, counters))
    }
}

impl Read {
    /// This is how keys are guarded that conflict on being touched, whatever they hold.
    fn is_strict(&self) -> bool {
        self.columns == Columns::ALL && self.selection.is_none()
            || self.sharing == Some(Sharing::FromNow)
            || self.required && matches!(self.target, Target::Range(_))
    }

    /// Whether it would have gone the same, had one of its keys held the `new` row in place of the `old`.
    fn ignores_change(&self, old: Option<&[u8]>, new: Option<&[u8]>) -> bool {
        match [old, new].map(|row| row.filter(|row| self.selects(row))) {
            _ if self.is_strict() => false,
            [None, None] => self.selection.is_some(),
            [Some(old), Some(new)] => seen(old, self.columns).eq(seen(new, self.columns)),
            _ => false,
        }
    }
}

/// Cuts `key` out of every range that has it.
fn leave_out(key: &Key, reads: &mut Vec<RangeRead>) {
    let mut beyond = Vec::new();
    for read in reads.iter_mut().filter(|read| read.range.contains(key)) {
        let end = std::mem::replace(&mut read.range.end, key.clone());
        beyond.push(RangeRead { range: KeyRange { start: key.successor(), end }, ..read.clone() });
    }
    reads.append(&mut beyond);
}

/// A refresh leaves nothing behind at a checker, so it can be asked in parts, between which others are served.
fn in_parts(mut rest: ReadWriteSet, most: usize) -> impl Iterator<Item = ReadWriteSet> {
    fn take_last<T>(items: &mut Vec<T>, most: usize) -> Vec<T> {
        if items.len() <= most { std::mem::take(items) } else { items.split_off(items.len() - most) }
    }
    std::iter::from_fn(move || {
        (rest.size() > 0).then(|| ReadWriteSet {
            keys: take_last(&mut rest.keys, most),
            ranges: take_last(&mut rest.ranges, most),
            counters: take_last(&mut rest.counters, most),
            images: Vec::new(),
            allowances: Vec::new(),
            ..rest
        })
    })
}

pub(super) fn seen(row: &[u8], columns: Columns) -> impl Iterator<Item = (u16, Cell<'_>)> {
    (0..).zip(row::cells(row).flatten()).filter(move |(place, _)| columns.overlaps(Columns::only(*place)))
}
