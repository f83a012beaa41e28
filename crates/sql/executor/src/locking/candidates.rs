//! A locking query whose rows are made at once, and locked only as they are asked for.
//!
//! Invariant: nobody is given a candidate before it has been locked, and found unchanged or been rechecked.

use context::failure::Outcome;
use planner::expression::{Expr, Slot};
use planner::plan::{Cte, Lock, LockWait, Node, Plan};
use protocol::{Epoch, HashMap, Key};
use types::Value;

use super::MOST_CANDIDATES;
use super::recheck::Target;
use super::waiting::{Found, Locked};
use crate::Execution;

/// A query of which nothing but its `LIMIT` and its outputs depends on which rows have been locked.
#[derive(Clone, Copy)]
pub struct LockingQuery<'a> {
    plan: &'a Plan,
    outputs: &'a [Expr],
    pub lock: &'a Lock,
    /// They are then [computed](Execution::finish_candidate) only after the lock.
    has_volatile_outputs: bool,
}

/// The first rows of such a query, its `LIMIT` aside.
#[derive(Default)]
pub struct Candidates {
    pub rows: Vec<Candidate>,
    /// No other row comes after them.
    pub are_all: bool,
    /// How many of those that get locked are not returned, and how many get locked at most.
    pub bounds: (usize, usize),
    pub bytes: usize,
    /// Under READ COMMITTED: the snapshot at which they were read.
    pub found_at: Option<Epoch>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Candidate {
    /// Those of the rows that it is made of.
    pub keys: Vec<Key>,
    /// Its outputs, unless they are volatile.
    pub row: Vec<Value>,
    /// What the outputs are made of, if they are volatile or may have to be computed again.
    pub sources: Vec<Value>,
}

/// What has become of some candidates by the time of their locks.
pub struct Rechecked {
    /// Those that still meet the conditions, as they are now.
    pub kept: Vec<Candidate>,
    pub has_changed: bool,
    /// Checkers could not rule that out.
    pub were_followed: bool,
}

/// How far the readers of a WITH query that locks have got.
#[derive(Default)]
pub(crate) struct Progress {
    candidates: Candidates,
    /// How many of those have been tried.
    tried: usize,
    /// The places of those that were locked.
    taken: Vec<usize>,
    /// The outputs of those that had changed by their turn.
    changed: HashMap<usize, Vec<Value>>,
}

impl<'a> LockingQuery<'a> {
    pub fn of(plan: &'a Plan, outputs: &'a [Expr]) -> Option<LockingQuery<'a>> {
        Self::of_cursor(plan, outputs).filter(|query| !query.has_volatile_outputs)
    }

    /// Its outputs may be volatile too, if they read no table. That would be done at a later snapshot.
    pub fn of_cursor(plan: &'a Plan, outputs: &'a [Expr]) -> Option<LockingQuery<'a>> {
        let (mut below, mut computed) = (plan, Vec::from_iter(outputs));
        loop {
            match &below.node {
                Node::Lock(lock) => {
                    let has_volatile_outputs = computed.iter().any(|value| value.is_volatile());
                    let must_wait = has_volatile_outputs && computed.iter().any(|value| value.waits());
                    let query = LockingQuery { plan, outputs, lock, has_volatile_outputs };
                    return (lock.has_calm_input && !must_wait).then_some(query);
                }
                Node::Project(values) => computed.extend(values.iter().map(|(_, value)| value)),
                Node::Limit(_) if matches!(below.inputs[0].node, Node::Lock(_)) => {}
                Node::With { volatile: false, .. } => {}
                _ => return None,
            }
            below = &below.inputs[0];
        }
    }

    /// What makes the rows that it locks, and the operators above the lock, outermost first.
    fn parts(&self) -> (&'a Plan, Vec<&'a Node>) {
        let (mut plan, mut above) = (self.plan, Vec::new());
        while !matches!(plan.node, Node::Lock(_)) {
            above.push(&plan.node);
            plan = &plan.inputs[0];
        }
        (&plan.inputs[0], above)
    }
}

impl Execution<'_> {
    /// Makes as many as the query may return, and `spare` more.
    pub async fn candidates(&self, query: LockingQuery<'_>, spare: usize) -> Outcome<Candidates> {
        self.candidates_including(query, spare, &[]).await
    }

    /// The same, and also those of the rows `found` earlier that now come later.
    pub async fn candidates_including(
        &self,
        query: LockingQuery<'_>,
        spare: usize,
        found: &[&Candidate],
    ) -> Outcome<Candidates> {
        let (mut missing, mut left) = (HashMap::<&[Key], usize>::default(), found.len());
        found.iter().for_each(|row| *missing.entry(&row.keys).or_default() += 1);
        let (input, above) = query.parts();
        self.begin_with_queries(&above);
        let bounds = match above.last() {
            Some(Node::Limit(limit)) => self.bounds(limit).await?,
            _ => (0, usize::MAX),
        };
        let found_at = self.snapshot_of_found_rows().await?;
        let (mut cursor, mut rows, mut memory) = (self.open(input), Vec::new(), self.reservation());
        let (most, was_making) = (bounds.1.saturating_add(spare), self.makes_candidates.replace(true));
        while (rows.len() < most || left > 0) && cursor.next().await? {
            let mut candidate =
                Candidate { keys: self.locked_keys(query.lock), row: Vec::new(), sources: Vec::new() };
            match missing.get_mut(&candidate.keys[..]) {
                Some(count @ 1..) => (*count, left) = (*count - 1, left - 1),
                _ if rows.len() >= most => continue,
                _ => {}
            }
            if query.has_volatile_outputs || found_at.is_some() {
                self.save(&input.live, &mut candidate.sources);
                memory.add_row(&candidate.sources)?;
            }
            if !query.has_volatile_outputs {
                candidate.row = self.outputs_of(query, &above).await?;
                memory.add_row(&candidate.row)?;
            }
            rows.push(candidate);
        }
        self.makes_candidates.set(was_making);
        Ok(Candidates { are_all: rows.len() < most, rows, bounds, bytes: memory.bytes(), found_at })
    }

    /// What `query` returns for a candidate that has been locked.
    pub async fn finish_candidate(
        &self,
        query: LockingQuery<'_>,
        candidate: &Candidate,
    ) -> Outcome<Vec<Value>> {
        if !query.has_volatile_outputs {
            return Ok(candidate.row.clone());
        }
        let (input, above) = query.parts();
        self.restore(&input.live, &candidate.sources);
        self.outputs_of(query, &above).await
    }

    /// What `query` returns for the row in the frame, given the operators `above` its lock.
    async fn outputs_of(&self, query: LockingQuery<'_>, above: &[&Node]) -> Outcome<Vec<Value>> {
        for node in above.iter().rev() {
            if let Node::Project(values) = node {
                self.compute(values).await?;
            }
        }
        let mut row = Vec::new();
        self.evaluate_all(query.outputs, &mut row).await?;
        Ok(row)
    }

    fn begin_with_queries(&self, above: &[&Node]) {
        for node in above {
            if let Node::With { cte, generation, reads, .. } = node {
                self.begin_with(*cte, *generation, reads);
            }
        }
    }

    /// Locks all of `rows`, which were made at `snapshot`. Asks for a second run if one has changed since.
    pub async fn lock_candidates(&self, lock: &Lock, rows: &[&Candidate], snapshot: Epoch) -> Outcome<()> {
        let keys = Vec::from_iter(rows.iter().map(|row| self.in_scope(row.keys.clone(), lock.scope)));
        self.lock_first(lock, &keys, keys.len()).await?;
        if self
            .transaction
            .may_have_changed(&keys.concat(), snapshot, self.transaction.snapshot().await?)
            .await?
        {
            return Err(self.transaction.restart_statement().into());
        }
        Ok(())
    }

    /// The same under READ COMMITTED, for `rows` that were `found_at` one snapshot and have their keys at the other.
    /// Their cursor `has_locked` earlier rows, or has not.
    pub async fn lock_and_recheck_candidates(
        &self,
        query: LockingQuery<'_>,
        rows: &[&Candidate],
        (found_at, snapshot): (Epoch, Epoch),
        has_locked: bool,
    ) -> Outcome<Rechecked> {
        let (input, above) = query.parts();
        self.begin_with_queries(&above);
        self.runs.locks_known_at.update(|known_at| known_at.or(has_locked.then_some(found_at)));
        let keys = rows.iter().map(|row| row.keys.clone()).enumerate();
        let mut found = Found::new(Some(found_at), keys).followed_to(snapshot);
        if found.may_differ {
            self.go_on_reading_at(found_at).await?;
        }
        let (target, row_at) = (Target::of_lock(query.lock, input), |place: usize| &rows[place].sources[..]);
        let locked = self.lock_next(query.lock, &target, &mut found, usize::MAX, false, row_at).await?;
        let (has_changed, mut kept) =
            (found.has_left_out || locked.iter().any(|row| row.renewed.is_some()), Vec::new());
        for Locked { place, keys, renewed } in locked {
            match renewed {
                _ if keys.iter().any(|key| self.is_overtaken_at(key)) => {}
                None => kept.push(rows[place].clone()),
                Some(sources) if query.has_volatile_outputs => {
                    kept.push(Candidate { keys, row: Vec::new(), sources })
                }
                Some(sources) => {
                    self.restore(&input.live, &sources);
                    kept.push(Candidate { keys, row: self.outputs_of(query, &above).await?, sources });
                }
            }
        }
        Ok(Rechecked { kept, has_changed, were_followed: found.may_differ })
    }

    /// The WITH query as one that is locked in parts, if `reader` or an earlier one may not want all of it.
    pub(crate) fn locked_in_parts(&self, cte: usize, reader: &Plan) -> Option<(LockingQuery<'_>, usize)> {
        let Cte { plan, outputs, .. } = &self.program.ctes[cte];
        let step = self.lock_steps.borrow().get(&std::ptr::from_ref(reader)).copied();
        let step = step.or(self.partly_locked.borrow().contains_key(&cte).then_some(usize::MAX))?;
        let query = LockingQuery::of(plan, outputs).filter(|_| !self.ctes.borrow().contains_key(&cte))?;
        Some((query, step))
    }

    /// Gives the rows that earlier readers have locked, and then locks `step` more at a time.
    pub(crate) async fn scan_in_parts(
        &self,
        cte: usize,
        (query, step): (LockingQuery<'_>, usize),
        slots: &[Slot],
    ) -> Outcome<()> {
        for place in 0usize.. {
            let known = self.partly_locked.borrow_mut().remove(&cte);
            let mut progress = match known {
                Some(progress) => progress,
                None => Progress { candidates: self.candidates(query, 0).await?, ..Progress::default() },
            };
            let offset = progress.candidates.bounds.0;
            let (place, goal) =
                (place + offset, (place / step + 1).saturating_mul(step).saturating_add(offset));
            while progress.taken.len() <= place && self.lock_more(query, &mut progress, goal).await? {}
            let row_at = |place| progress.changed.get(place).unwrap_or(&progress.candidates.rows[*place].row);
            let row = progress.taken.get(place).map(row_at).cloned();
            self.partly_locked.borrow_mut().insert(cte, progress);
            let Some(row) = row else { break };
            self.emit_row(slots, &row).await;
        }
        Ok(())
    }

    /// Locks rows towards a `goal` of so many in all. False if there are no more to be had.
    async fn lock_more(
        &self,
        query: LockingQuery<'_>,
        progress: &mut Progress,
        goal: usize,
    ) -> Outcome<bool> {
        let Progress { candidates, tried, taken, changed } = progress;
        let (lock, wanted) = (query.lock, goal.min(candidates.bounds.1) - taken.len());
        if wanted > 0 && *tried == candidates.rows.len() && !candidates.are_all {
            *candidates = self.candidates(query, 4 * *tried).await?;
        }
        let has_turns = self.loop_first_batch.is_some();
        let batch = match lock.wait {
            LockWait::Skip if has_turns => (*tried + 1 - taken.len()).min(MOST_CANDIDATES),
            LockWait::Skip => wanted.saturating_add(*tried),
            _ => wanted,
        };
        let end = tried.saturating_add(batch).min(candidates.rows.len());
        if wanted == 0 || *tried >= end {
            if wanted > 0 && lock.wait == LockWait::Skip {
                self.transaction.check_none_is_missed()?;
            }
            return Ok(false);
        }
        let (rows, (input, above)) = (&candidates.rows, query.parts());
        let mut found =
            Found::new(candidates.found_at, (*tried..end).map(|place| (place, rows[place].keys.clone())));
        found.are_last = candidates.are_all && end == rows.len();
        let (target, row_at) = (Target::of_lock(lock, input), |place: usize| &rows[place].sources[..]);
        for Locked { place, keys, renewed } in
            self.lock_next(lock, &target, &mut found, wanted, has_turns, row_at).await?
        {
            if keys.iter().any(|key| self.is_overtaken_at(key)) {
                continue;
            } else if let Some(sources) = renewed {
                self.restore(&input.live, &sources);
                changed.insert(place, self.outputs_of(query, &above).await?);
            }
            taken.push(place);
        }
        *tried = found.next_place().unwrap_or(end);
        Ok(true)
    }
}
