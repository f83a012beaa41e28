//! A cursor or a portal with `FOR UPDATE` or its kin. Its rows are made when it is opened, and each is locked when it is fetched.
//!
//! If one has changed by then, under READ COMMITTED it alone is rechecked. At the other levels the snapshot moves on, and
//! the cursor becomes the query at the new snapshot.
//!
//! Invariant: at those levels, all that has been fetched is what that query gives, or else the fetch fails. Under READ
//! COMMITTED it fails if a lock has been lost, since the newer rows could then show half of another's transaction.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use context::Context;
use context::failure::{Failure, Outcome};
use executor::{Candidate, Candidates, Execution, LockingQuery, Rechecked};
use planner::plan::{LockWait, Program};
use protocol::{Epoch, HashMap, Key};
use transaction::{FirstRun, Past, Transaction};
use types::Value;

use super::overtaken::Overtaken;

/// When the rows of a query with a `LIMIT` are made again, so many more are made at least.
const FEWEST_SPARE: usize = 64;

/// Under READ COMMITTED, a cursor whose rows are changing follows all of them this often. Otherwise checkers would forget
/// its snapshot, and each fetch would have storage go through its change log.
const FOLLOW_EVERY: Duration = Duration::from_secs(1);

pub struct Locking {
    program: Rc<Program>,
    parameters: Vec<Value>,
    /// The transaction when the cursor was opened.
    past: Past,
    /// Under READ COMMITTED: keeps the snapshot of its candidates readable.
    first_run: Option<FirstRun>,
    candidates: Candidates,
    /// That at which they have their keys, and what making them has put in the transaction's read set.
    snapshot: Epoch,
    reads: Range<usize>,
    /// How many of them are behind the cursor, and how many of those count for its `OFFSET` and `LIMIT`.
    passed: usize,
    counted: usize,
}

fn query_of(program: &Program) -> Option<LockingQuery<'_>> {
    LockingQuery::of_cursor(&program.plan, &program.outputs)
}

impl Locking {
    /// Whether the query does nothing but to wait for the rows that it returns.
    pub fn suits(program: &Program, context: &Context) -> bool {
        let locks_no_others = |query: LockingQuery| program.row_uses.len() <= query.lock.tables.len();
        query_of(program).is_some_and(|query| query.lock.wait != LockWait::Skip && locks_no_others(query))
            && !program.changes_rows
            && !program.nesting.has_effects
            && !context.state.borrow().staged.has_rows()
    }

    pub async fn open(
        context: &Context,
        transaction: &Transaction,
        program: &Rc<Program>,
        parameters: &[Value],
    ) -> Outcome<Locking> {
        let execution = Execution::new(context, transaction, program, parameters);
        let candidates = execution.candidates(query_of(program).expect("it suits"), 0).await?;
        let snapshot = candidates.found_at.unwrap_or(transaction.snapshot().await?);
        Ok(Locking {
            program: program.clone(),
            parameters: parameters.to_vec(),
            past: transaction.past(),
            first_run: candidates.found_at.map(|it| transaction.first_run_at(it)),
            candidates,
            snapshot,
            reads: transaction.reads_of_statement(),
            passed: 0,
            counted: 0,
        })
    }

    pub fn stored_bytes(&self) -> usize {
        self.candidates.bytes
    }

    /// The keys of each row that has yet to be fetched.
    pub fn keys_ahead(&self) -> impl Iterator<Item = &[Key]> {
        self.candidates.rows[self.passed..].iter().map(|row| &row.keys[..])
    }

    /// For each of those, whether the transaction has changed it.
    pub fn replaced_rows(&self, transaction: &Transaction) -> Vec<bool> {
        let is_replaced = |key| transaction.has_replaced_since(&self.past, key);
        self.keys_ahead().map(|keys| keys.iter().any(is_replaced)).collect()
    }

    /// See [`Rest::follow_spill`](super::rest::Rest::follow_spill). Its rows cannot be made again after that.
    pub fn follow_spill(
        &mut self,
        replaced: &[bool],
        new_key: impl Fn(&Key) -> Key,
        transaction: &Transaction,
    ) {
        let ahead = self.candidates.rows.split_off(self.passed);
        for (row, _) in ahead.into_iter().zip(replaced).filter(|it| !it.1) {
            self.candidates.rows.push(Candidate { keys: row.keys.iter().map(&new_key).collect(), ..row });
        }
        self.past = transaction.past();
    }

    /// Locks and returns the next rows. They are fewer than `most` only at the end.
    pub async fn fetch(
        &mut self,
        most: usize,
        context: &Context,
        transaction: &Transaction,
    ) -> Outcome<VecDeque<Vec<Value>>> {
        let (mut is_outdated, mut starts_afresh, mut may_be_in_own_way) = (false, false, true);
        loop {
            if is_outdated {
                self.make_again(std::mem::take(&mut starts_afresh), context, transaction).await?;
                may_be_in_own_way = false;
            }
            match self.try_fetch(most, context, transaction).await {
                Ok(Some(rows)) => {
                    transaction.confirm_retraction();
                    return Ok(rows);
                }
                Ok(None) => {}
                Err(failure) if failure.is_rerun() => starts_afresh = true,
                // The snapshot cannot move past a change of what an earlier statement has read, as the cursor's was.
                Err(Failure::Transaction(error))
                    if may_be_in_own_way && matches!(*error, transaction::Error::Conflict(_)) => {}
                Err(failure) => return Err(failure),
            }
            is_outdated = true;
        }
    }

    /// `None` if too few rows have been made.
    async fn try_fetch(
        &mut self,
        most: usize,
        context: &Context,
        transaction: &Transaction,
    ) -> Outcome<Option<VecDeque<Vec<Value>>>> {
        let (Candidates { rows, are_all, bounds: (offset, end), .. }, counted) =
            (&self.candidates, self.counted);
        let skipped = offset.saturating_sub(counted);
        let wanted = most.saturating_add(skipped).min(end - counted);
        // As in PostgreSQL, a row that the transaction has changed meanwhile is passed over.
        let is_replaced = |key: &Key| transaction.has_replaced_since(&self.past, key);
        let mut ahead = (self.passed..rows.len()).filter(|&place| !rows[place].keys.iter().any(is_replaced));
        let mut execution = Execution::new(context, transaction, &self.program, &self.parameters);
        execution.past = Some(self.past.clone());
        let (query, mut passed, mut locked) =
            (query_of(&self.program).expect("it suits"), self.passed, Vec::new());
        let mut must_follow = false;
        while locked.len() < wanted {
            let places = Vec::from_iter(ahead.by_ref().take(wanted - locked.len()));
            if locked.len() + places.len() < wanted && !are_all {
                return Ok(None);
            }
            let Some(last) = places.last() else { break };
            let chosen = Vec::from_iter(places.iter().map(|&place| &rows[place]));
            passed = last + 1;
            let Some(first_run) = &self.first_run else {
                execution.lock_candidates(query.lock, &chosen, self.snapshot).await?;
                locked.extend(chosen.into_iter().cloned());
                continue;
            };
            let snapshots = (first_run.snapshot, self.snapshot);
            let Rechecked { kept, has_changed, were_followed } =
                Box::pin(execution.lock_and_recheck_candidates(query, &chosen, snapshots, counted > 0))
                    .await?;
            // Further candidates would come with the keys of the first snapshot.
            must_follow |= were_followed && *are_all;
            if has_changed {
                self.readable_past(context)?;
            }
            locked.extend(kept);
        }
        let mut fetched = VecDeque::new();
        for candidate in locked.iter().skip(skipped) {
            fetched.push_back(execution.finish_candidate(query, candidate).await?);
        }
        let now = transaction.snapshot().await?;
        if must_follow && now.since(self.snapshot) > FOLLOW_EVERY {
            let (mut behind, mut ahead) = (rows[..passed].to_vec(), rows[passed..].to_vec());
            Box::pin(follow(&mut behind, self.snapshot, transaction)).await?;
            Box::pin(follow(&mut ahead, self.snapshot, transaction)).await?;
            (passed, self.snapshot) = (behind.len(), now);
            self.candidates.rows = behind.into_iter().chain(ahead).collect();
        }
        (self.passed, self.counted) = (passed, counted + locked.len());
        Ok(Some(fetched))
    }

    /// Fails if the query can no longer read the transaction's writes as they were.
    fn readable_past(&self, context: &Context) -> types::Result<Past> {
        Overtaken::at(self.past.clone(), self.program.clone()).past(context)
    }

    /// Under READ COMMITTED it reads at its own snapshot if it can, unless a recheck has asked that it `starts_afresh`.
    async fn make_again(
        &mut self,
        starts_afresh: bool,
        context: &Context,
        transaction: &Transaction,
    ) -> Outcome<()> {
        let mut execution = Execution::new(context, transaction, &self.program, &self.parameters);
        execution.past = Some(self.readable_past(context)?);
        let (passed, ahead) = self.candidates.rows.split_at(self.passed);
        let (mut passed, mut ahead, mut sorts_anew) = (passed.to_vec(), ahead.to_vec(), false);
        if let Some(first_run) = &self.first_run
            && (starts_afresh || !execution.try_to_keep_to(first_run).await?)
        {
            sorts_anew = true;
            transaction.set_first_run(None);
            Box::pin(follow(&mut ahead, self.snapshot, transaction)).await?;
            // `ROLLBACK TO` may have given their locks back, so that others have their keys by now.
            Box::pin(follow(&mut passed, self.snapshot, transaction)).await?;
        }
        let (passed, ahead) = (&passed[..], &ahead[..]);
        transaction.retract_reads(self.reads.clone(), self.passed > 0);
        let spare = FEWEST_SPARE.max(self.candidates.rows.len());
        let query = query_of(&self.program).expect("it suits");
        let found = Vec::from_iter(passed.iter().chain(ahead).filter(|_| sorts_anew));
        let mut new = execution.candidates_including(query, spare, &found).await?;
        let rest = match new.found_at {
            Some(found_at) => {
                if sorts_anew && self.counted > 0 {
                    Box::pin(transaction.confirm_locks_so_far()).await?;
                }
                self.first_run = Some(transaction.first_run_at(found_at));
                let newcomers =
                    if self.candidates.are_all { Newcomers::AreLeftOut } else { Newcomers::ComeLast };
                among_those_found(new.rows, passed, ahead, newcomers, sorts_anew)
            }
            None => after_the_same(new.rows, passed, query.lock.is_ordered)?,
        };
        new.rows = passed.iter().cloned().chain(rest).collect();
        self.snapshot = new.found_at.unwrap_or(transaction.snapshot().await?);
        (self.reads, self.candidates, self.passed) = (transaction.reads_of_statement(), new, passed.len());
        Ok(())
    }
}

/// Gives `rows`, which have their keys at `snapshot`, their present ones, and leaves out those that have been deleted.
async fn follow(rows: &mut Vec<Candidate>, snapshot: Epoch, transaction: &Transaction) -> Outcome<()> {
    let keys = Vec::from_iter(rows.iter().flat_map(|row| &row.keys).cloned());
    let mut keys = transaction.follow_rows(&keys, snapshot).await?.into_iter();
    rows.retain_mut(|row| {
        let count = row.keys.len();
        row.keys = keys.by_ref().take(count).flatten().collect();
        row.keys.len() == count
    });
    Ok(())
}

/// How often each item occurs.
fn count<T: std::hash::Hash + Eq>(items: impl Iterator<Item = T>) -> HashMap<T, usize> {
    let mut counts = HashMap::default();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}

fn count_off(count: Option<&mut usize>) -> bool {
    count.filter(|count| **count > 0).map(|count| *count -= 1).is_some()
}

fn conflict_at(row: &Candidate) -> Failure {
    transaction::Error::Conflict(row.keys.first().cloned().unwrap_or_default()).into()
}

/// What becomes of the rows that a cursor meets for the first time when it makes its rows again.
#[derive(Clone, Copy, PartialEq)]
enum Newcomers {
    AreLeftOut,
    /// It had stopped short of its query's end.
    ComeLast,
}

/// Those of the `new` rows that were `ahead`, and perhaps `newcomers`, but none that has been `passed`.
/// If it `restores_order`, each is put where it was.
fn among_those_found(
    new: Vec<Candidate>,
    passed: &[Candidate],
    ahead: &[Candidate],
    newcomers: Newcomers,
    restores_order: bool,
) -> Vec<Candidate> {
    let mut passed = count(passed.iter().map(|row| row.keys.clone()));
    // A join may give the same keys several times.
    let mut places = HashMap::<&[Key], Vec<usize>>::default();
    for (place, row) in ahead.iter().enumerate().rev() {
        places.entry(&row.keys).or_default().extend(restores_order.then_some(place));
    }
    let mut placed = Vec::new();
    for row in new.into_iter().filter(|row| !count_off(passed.get_mut(&row.keys[..]))) {
        let places = places.get_mut(&row.keys[..]);
        if places.is_some() || newcomers != Newcomers::AreLeftOut {
            placed.push((places.and_then(Vec::pop), row));
        }
    }
    placed.sort_by_key(|(place, _)| place.unwrap_or(ahead.len()));
    placed.into_iter().map(|(_, row)| row).collect()
}

/// The other `new` rows. Fails unless all that were `passed` are among them, and come first if the query `is_ordered`.
fn after_the_same(new: Vec<Candidate>, passed: &[Candidate], is_ordered: bool) -> Outcome<Vec<Candidate>> {
    let (mut missing, mut rest) = (count(passed.iter().cloned()), Vec::new());
    for candidate in new {
        let is_too_late = is_ordered && !rest.is_empty();
        if is_too_late || !count_off(missing.get_mut(&candidate)) {
            rest.push(candidate);
        }
    }
    match passed.iter().find(|row| missing[row] > 0) {
        Some(row) => Err(conflict_at(row)),
        None => Ok(rest),
    }
}
