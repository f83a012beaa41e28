//! Picks among a scan's [rival paths](Rivals) by trying them, since the indexes themselves know best what they hold.
//!
//! The *favourite*, which won last time, goes first. If it soon comes to its end, as it does as a rule, nothing else is
//! read. Otherwise each path gets the same budget in turn, and then four times as much, until one finishes. So a scan
//! costs at most a few times what its best path would, however skewed or new the values are.
//!
//! Invariant: only the favourite's reads count as the transaction's, so only its rows are handed out. Any other path
//! that wins becomes the favourite, and starts again.

use bytes::Bytes;
use context::failure::Outcome;
use context::pace;
use planner::expression::{Expr, Op};
use planner::plan::{Access, Path, Rivals, Scan};
use protocol::Key;
use smallvec::SmallVec;
use transaction::Reading;
use types::Value;
use types::key::Order;

use super::reader::{Reader, Stepping, WAVE_BYTES, fetch};
use crate::Execution;

/// Costs are in units of one index entry that is read. This is for a range that is asked for, or a row fetched by key.
const LOOKUP: usize = 16;
const SCANNED_ROW: usize = 4;
const BYTES_PER_UNIT: usize = 32;
const ROUND_TRIP: usize = 256;
const EVERY_BUCKET: usize = 256 * LOOKUP;
/// For a page that storage has ended early, after its filters had rejected many rows.
const FILTERED_PAGE: usize = 2048;

const FIRST_BUDGET: usize = 256 * LOOKUP;
/// If no path finishes within this, all lead to many rows, and the rules' choice stands. It also bounds the memory.
const LAST_BUDGET: usize = 64 * FIRST_BUDGET;

/// One path, as far as it has been tried.
struct Runner<'a> {
    path: &'a Path,
    /// One for each part.
    readers: Vec<Reader>,
    cost: usize,
    /// Present if the path may stop once so many rows have passed the filter. Otherwise it only gathers entries.
    wanted: Option<usize>,
    passed: Vec<(Key, Bytes)>,
    is_finished: bool,
}

/// What a lookup join reads many keys by at once.
pub(super) fn favoured_access(scan: &Scan) -> &Access {
    match scan.rivals.as_ref().map(|rivals| &rivals.paths[rivals.favourite.get()]) {
        Some(Path { parts, unless, is_doubtful: false })
            if parts.len() == 1 && unless.is_empty() && !parts[0].asks_every_bucket(scan) =>
        {
            &parts[0]
        }
        _ => &scan.access,
    }
}

impl Execution<'_> {
    /// A reader of the path that is best for the values in the frame.
    pub(crate) async fn contest(&self, scan: &Scan, rivals: &Rivals) -> Outcome<Reader> {
        let (favourite, is_review) = (rivals.favourite.get(), rivals.count_run());
        let mut places = SmallVec::<[usize; 16]>::from_iter(0..rivals.paths.len());
        places.sort_by_key(|&place| (rivals.paths[place].asks_every_bucket(scan), place != favourite));
        let mut runners = SmallVec::<[(usize, Option<Runner>); 2]>::new();
        let (mut budget, mut best) = (FIRST_BUDGET, None::<(usize, usize)>);
        while best.is_none() && budget <= LAST_BUDGET {
            for &place in &places {
                let path = &rivals.paths[place];
                let limit = best.map_or(budget, |(_, cost)| cost / 2);
                let entrance_fee = match path.asks_every_bucket(scan) {
                    _ if place == favourite && best.is_none() => 0,
                    true => ROUND_TRIP + EVERY_BUCKET,
                    false if is_review => 2 * LOOKUP,
                    false if best.is_some() => ROUND_TRIP.max(rivals.winning_cost.get().min(FIRST_BUDGET)),
                    false => 0,
                };
                if limit < entrance_fee {
                    continue;
                }
                if runners.iter().all(|runner| runner.0 != place) {
                    runners.push((place, self.runner(scan, rivals, path, place == favourite).await?));
                }
                let Some((_, Some(runner))) = runners.iter_mut().find(|runner| runner.0 == place) else {
                    continue;
                };
                self.run(scan, runner, limit).await?;
                if runner.is_finished && best.is_none_or(|(_, cost)| runner.cost < cost) {
                    best = Some((place, runner.cost));
                }
            }
            budget *= 4;
        }
        if runners.len() > 1 {
            rivals.winning_cost.set(best.map_or(0, |best| best.1));
        }
        // Many rows are neither united nor sorted in memory.
        let streams = |path: &Path| path.parts.len() == 1 && (path.is_ordered() || rivals.order.is_empty());
        let streaming = runners
            .iter()
            .filter(|(_, runner)| runner.as_ref().is_some_and(|it| streams(it.path) && !it.path.is_doubtful));
        let winner = best.map(|best| best.0).or(streaming.map(|runner| runner.0).min());
        self.measure(scan, |measures| measures.path = winner);
        let Some(winner) = winner else {
            return self.reader_through(scan, &scan.access, 1).await;
        };
        rivals.favourite.set(winner);
        let tracked = runners.into_iter().find(|runner| runner.0 == winner && winner == favourite);
        let runner = match tracked.and_then(|runner| runner.1) {
            Some(runner) => runner,
            None => {
                let Some(mut runner) = self.runner(scan, rivals, &rivals.paths[winner], true).await? else {
                    return self.reader_through(scan, &scan.access, 1).await;
                };
                if runner.readers.len() > 1 {
                    self.run(scan, &mut runner, usize::MAX).await?;
                }
                runner
            }
        };
        self.reader_after(scan, rivals, runner).await
    }

    /// `None` if the path is closed.
    async fn runner<'p>(
        &self,
        scan: &Scan,
        rivals: &Rivals,
        path: &'p Path,
        is_tracked: bool,
    ) -> Outcome<Option<Runner<'p>>> {
        for guard in &path.unless {
            // If it fails, so will the filter, but only where a row gets that far.
            if !matches!(self.evaluate(guard).await, Ok(Value::Bool(false) | Value::Null)) {
                return Ok(None);
            }
        }
        let streams = path.parts.len() == 1 && (path.is_ordered() || rivals.order.is_empty());
        let wanted = Some(self.rows_expected_of(scan).await?).filter(|&rows| streams && rows < usize::MAX);
        let (mut readers, mut cost) = (Vec::with_capacity(path.parts.len()), 0);
        for part in &path.parts {
            let mut reader = self.reader_through(scan, part, 1).await?;
            reader.stepping = if wanted.is_some() { Stepping::ByWaves } else { Stepping::ByEntries };
            if !is_tracked {
                reader.reading = Reading::Schema;
            }
            if !streams || part.asks_every_bucket(scan) {
                // Storage would drop the rows' keys, or go through a whole table in one wave.
                reader.reduction = None;
            }
            match part.asks_every_bucket(scan) {
                true if part.index == 0 => reader.held_filters = std::mem::take(&mut reader.filters),
                true => {}
                false => cost += LOOKUP * reader.lookups(),
            }
            readers.push(reader);
        }
        Ok(Some(Runner { path, readers, cost, wanted, passed: Vec::new(), is_finished: false }))
    }

    /// Goes on until the path has finished, or has cost more than `limit`.
    async fn run(&self, scan: &Scan, runner: &mut Runner<'_>, limit: usize) -> Outcome<()> {
        if let Some(wanted) = runner.wanted {
            return self.run_for_rows(scan, runner, wanted, limit).await;
        }
        for reader in &mut runner.readers {
            let each = reader.cost_of_a_row();
            // Keys of the table itself need no looking up to be counted.
            while !reader.ranges.is_empty() || reader.indirect && reader.lookups() > 0 {
                let Some(left) = limit.checked_sub(runner.cost) else { return Ok(()) };
                let (before, asked) = (reader.waiting().len(), reader.ask_for(left / each + 1));
                fetch(self.transaction, std::slice::from_mut(reader)).await?;
                let new = &reader.waiting()[before..];
                let bytes: usize = new.iter().map(|(key, row)| key.len() + row.len()).sum();
                runner.cost += (each * new.len()).max(bytes / BYTES_PER_UNIT);
                if new.len() < asked && !reader.ranges.is_empty() {
                    runner.cost += FILTERED_PAGE;
                }
            }
        }
        runner.is_finished = true;
        Ok(())
    }

    /// Only the rows that fail the filter count, since any path has to fetch the others.
    async fn run_for_rows(
        &self,
        scan: &Scan,
        runner: &mut Runner<'_>,
        wanted: usize,
        limit: usize,
    ) -> Outcome<()> {
        let reader = &mut runner.readers[0];
        while runner.passed.len() < wanted {
            if let Some((key, stored)) = reader.take_ready_with_key() {
                if self.may_pass(scan, &stored).await? {
                    runner.cost += stored.len() / (8 * BYTES_PER_UNIT);
                    runner.passed.push((key, stored));
                } else {
                    runner.cost += reader.cost_of_a_row();
                }
            } else if reader.is_exhausted() {
                break;
            } else if runner.cost > limit {
                return Ok(());
            } else if reader.advance(self.transaction).await?
                && reader.is_empty_handed()
                && !reader.ranges.is_empty()
            {
                runner.cost += FILTERED_PAGE;
            }
        }
        runner.is_finished = true;
        Ok(())
    }

    /// Leaves the row in the frame. Conditions that would wait for each row are left for when it is handed out.
    async fn may_pass(&self, scan: &Scan, stored: &[u8]) -> Outcome<bool> {
        pace(1);
        self.decode(scan, stored)?;
        let depends_on_row = |part: &Expr| part.reads(|slot| scan.slots().contains(&slot));
        let waits_for_row = |part: &Expr| match part.op {
            Op::Subquery(_) | Op::Routine(_) => depends_on_row(part) || part.is_volatile(),
            _ => matches!(part.op, Op::Effect(_)),
        };
        let is_cheap =
            |it: &&Expr| it.sought_in_subquery().is_some() || !it.any(&mut |part| waits_for_row(part));
        for conjunct in scan.filter.iter().take_while(is_cheap) {
            if !self.passes(std::slice::from_ref(conjunct)).await? {
                self.measure(scan, |measures| {
                    (measures.read, measures.removed) = (measures.read + 1, measures.removed + 1)
                });
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// An ordinary reader, which goes on from where the winner has got to.
    async fn reader_after(&self, scan: &Scan, rivals: &Rivals, mut runner: Runner<'_>) -> Outcome<Reader> {
        let united = (runner.readers.len() > 1).then(|| row_keys(&mut runner.readers)).transpose()?;
        let mut reader = runner.readers.swap_remove(0);
        reader.stop_stepping(runner.passed);
        let needs_sorting = !rivals.order.is_empty() && !runner.path.is_ordered();
        if let Some(keys) = united {
            reader.read_only(keys);
        } else if runner.wanted.is_none() && reader.order.is_none() && !reader.waiting().is_empty() {
            // This follows the entries that it has gathered.
            fetch(self.transaction, std::slice::from_mut(&mut reader)).await?;
        }
        if needs_sorting {
            Box::pin(self.put_in_order(scan, rivals, &mut reader)).await?;
        }
        Ok(reader)
    }

    /// Reads all that `reader` has, and has it give that in the scan's order. Of wide rows it keeps only the keys.
    async fn put_in_order(&self, scan: &Scan, rivals: &Rivals, reader: &mut Reader) -> Outcome<()> {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while reader.advance(self.transaction).await? {
            while let Some((key, stored)) = reader.take_ready_with_key() {
                if !self.may_pass(scan, &stored).await? {
                    continue;
                }
                let mut rank = Vec::new();
                for part in &rivals.order {
                    let value = self.get(part.slot);
                    let collation = part.collation.filter(|_| !value.is_null());
                    let value = collation.map(|it| it.sort_key(&value)).transpose()?.unwrap_or(value);
                    Order::new(part.descending, part.nulls_first).encode(&value, &mut rank);
                }
                if reader.may_put_off && reader.covering.is_none() {
                    bytes += stored.len();
                }
                rows.push((rank, key, if bytes > WAVE_BYTES { Bytes::new() } else { stored }));
            }
        }
        rows.sort_by(|left, right| left.0.cmp(&right.0));
        match bytes > WAVE_BYTES {
            true => reader.fetch_later(rows.into_iter().map(|row| row.1)),
            false => rows.into_iter().for_each(|(_, key, row)| reader.make_ready(key, row)),
        }
        Ok(())
    }
}

impl Reader {
    fn cost_of_a_row(&self) -> usize {
        if self.indirect && self.covering.is_none() { LOOKUP } else { SCANNED_ROW }
    }
}

/// Takes the keys of the rows that any of these finished readers leads to, each once.
fn row_keys(readers: &mut [Reader]) -> Outcome<Vec<Key>> {
    let mut keys = Vec::new();
    for reader in readers {
        keys.append(&mut reader.take_row_keys()?);
    }
    keys.sort_unstable();
    keys.dedup();
    Ok(keys)
}
