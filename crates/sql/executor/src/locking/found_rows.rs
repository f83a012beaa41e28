//! Finds all the rows of an `UPDATE`, a `DELETE` or a locking clause, and locks them.
//!
//! Under READ COMMITTED, one that has waited for a row looks again by itself, while the rest of its statement or routine
//! stands. As in PostgreSQL, it then keeps to the rows that it had found, and sees all other rows as it did at first.

use std::collections::VecDeque;

use context::failure::{Failure, Outcome};
use planner::expression::{Expr, Slot};
use planner::plan::{
    Action, JoinKind, KeyValues, Layout, Lock, LockScope, LockWait, Node, Plan, Scan, Update, Write,
};
use protocol::{Epoch, HashMap, Key};
use transaction::{FoundRows, Isolation, LockMode, Reading};

use super::{MOST_LOCKS, lock_rows_to_write};
use crate::Execution;
use crate::query::memory::Spool;

/// What wants the rows of one table.
#[derive(Clone, Copy)]
pub(crate) enum Finder<'a> {
    Write(&'a Write),
    Lock(&'a Lock),
}

impl<'a> Finder<'a> {
    fn table(self) -> (&'a Layout, Slot) {
        match self {
            Finder::Write(write) => (&write.layout, write.first),
            Finder::Lock(lock) => (&lock.tables[0].0, lock.tables[0].1),
        }
    }

    /// Whether it needs the changed rows of `input` [as they were found](super::as_found), and not only their keys.
    fn looks_back(self, input: &Plan) -> bool {
        let is_volatile = |update: &Update| update.assignments.iter().any(|it| it.1.is_volatile());
        makes_pairs(input)
            || match self {
                Finder::Write(write) => write.update().is_some_and(is_volatile),
                Finder::Lock(lock) => lock.draws_numbers || lock.scope == LockScope::Key,
            }
    }
}

/// The places of `keys`, in the order that they had among the `earlier`, which were `found`. `None` if some were not among those.
fn places_in_order_of(earlier: &[Key], found: &FoundRows, keys: &[Key]) -> Option<Vec<usize>> {
    if earlier.is_empty() {
        return None;
    }
    let mut ranks = HashMap::<&Key, VecDeque<usize>>::default();
    governor::paced(earlier)
        .filter_map(|key| found.key_now(key))
        .enumerate()
        .for_each(|(rank, key)| ranks.entry(key).or_default().push_back(rank));
    // A join may give a row several times, and more often than before.
    let next = |own: &mut VecDeque<usize>| if own.len() > 1 { own.pop_front() } else { own.front().copied() };
    let ranked = governor::paced(keys).map(|key| next(ranks.get_mut(key)?)).collect::<Option<Vec<_>>>()?;
    let mut places = Vec::from_iter(0..keys.len());
    places.sort_by_key(|&place| ranked[place]);
    Some(places)
}

/// Whether what `plan` makes of a changed row depends on the partners that the row had.
fn makes_pairs(plan: &Plan) -> bool {
    governor::work(1);
    let makes_them = match &plan.node {
        Node::Join(join) => join.kind != JoinKind::Anti || join.judges_once,
        Node::Filter(conjuncts) => conjuncts.iter().any(|it| it.joined_to_subquery().is_some()),
        Node::Scan(scan) => {
            let may_change = |slot| scan.layout.key_slots(scan.first).all(|key| key != slot);
            scan.filter.iter().filter_map(Expr::joined_to_subquery).any(|value| value.reads(may_change))
        }
        _ => false,
    };
    makes_them || plan.inputs.iter().any(makes_pairs)
}

impl Execution<'_> {
    /// Whether `finder` can look again by itself. What has been read at the old snapshot could not be told from what is
    /// read at the new, so it must be the first to read.
    pub(super) fn may_look_again(&self, finder: Finder) -> bool {
        let is_repeatable = match finder {
            Finder::Write(_) => self.program.nesting.may_find_rows_again,
            Finder::Lock(lock) => {
                let is_only_lock = lock.tables.len() == 1 && self.program.row_uses.len() == 1;
                is_only_lock
                    && lock.has_calm_input
                    && lock.wait != LockWait::Skip
                    && !self.program.changes_rows
            }
        };
        is_repeatable && self.transaction.isolation() == Isolation::ReadCommitted && !self.has_read.get()
    }

    /// Leaves the rows of `input` in `rows`, and returns their keys.
    pub(crate) async fn find_and_lock(
        &self,
        finder: Finder<'_>,
        input: &Plan,
        rows: &mut Spool<'_>,
    ) -> Outcome<Vec<Key>> {
        let (transaction, looks_again) = (self.transaction, self.may_look_again(finder));
        let outlasts_run = matches!(finder, Finder::Write(_)) && self.is_all_about_its_rows(input);
        let is_read_committed = transaction.isolation() == Isolation::ReadCommitted;
        let mut found = if outlasts_run { transaction.swap_found_rows(None) } else { None };
        let mut earlier = Vec::new();
        loop {
            let mut keys = self.find(finder, input, rows, found.as_mut()).await?;
            if matches!(finder, Finder::Lock(lock) if lock.is_ordered)
                && let Some(found) = &found
                && let Some(places) = places_in_order_of(&earlier, found, &keys)
            {
                rows.retain(&places)?;
                keys = places.iter().map(|&place| keys[place].clone()).collect();
            }
            let snapshot = transaction.working_snapshot().await?;
            let locked = match looks_again {
                true => Box::pin(transaction.lock_apart(self.lock_found(finder, &keys))).await,
                false if outlasts_run && !is_read_committed => self.lock_found(finder, &keys).await,
                false => Box::pin(self.keeping_to_its_rows(self.lock_found(finder, &keys))).await,
            };
            let is_rerun = locked.as_ref().is_err_and(Failure::is_rerun);
            let may_keep_to_them = keys.len() > 1 || is_read_committed;
            if is_rerun && (looks_again || outlasts_run) && may_keep_to_them {
                found = Some(governor::uncharged(|| transaction.found_rows(keys.clone(), snapshot, found)));
            }
            if !(is_rerun && looks_again) {
                if let Some(found) = found.as_ref().filter(|_| looks_again && locked.is_ok()) {
                    Box::pin(self.keep_to_first_look(finder, found.first_snapshot())).await?;
                }
                if outlasts_run {
                    transaction.swap_found_rows(found);
                }
                return locked.map(|()| keys);
            }
            if let Some(first) = self.snapshot_kept_to() {
                // A table may have been redefined during this wait.
                Box::pin(self.keep_to(&transaction.first_run_at(first))).await?;
            } else if let Some(found) = found.as_ref().filter(|_| finder.looks_back(input)) {
                Box::pin(self.keep_to_partners(found.first_snapshot())).await?;
            }
            keys.iter().for_each(|key| _ = self.changed.borrow_mut().remove(key));
            self.rescans.take();
            rows.clear();
            earlier = keys;
        }
    }

    /// Has the next look read [as a second run does](super::first_run), so that a changed row gets no new partner.
    async fn keep_to_partners(&self, snapshot: Epoch) -> Outcome<()> {
        let first_look = self.transaction.first_run_at(snapshot);
        if self.program.nesting.targets.len() == 1
            && self.repeated_statement().is_none()
            && self.try_to_keep_to(&first_look).await?
        {
            self.first_look.set(Some(first_look));
        }
        Ok(())
    }

    /// Has the rest of the statement, such as a subquery in `SET`, see the other rows as they were at first.
    async fn keep_to_first_look(&self, finder: Finder<'_>, snapshot: Epoch) -> Outcome<()> {
        // Rows that another of its parts is to lock must be read at the snapshot on which those locks rest.
        if self.program.nesting.targets.len() == 1 && self.had_same_tables_at(snapshot).await? {
            self.first_look.set(Some(self.transaction.first_run_at(snapshot)));
            self.second_look.set(Some((finder.table().1, snapshot)));
        }
        Ok(())
    }

    async fn find(
        &self,
        finder: Finder<'_>,
        input: &Plan,
        rows: &mut Spool<'_>,
        mut found: Option<&mut FoundRows>,
    ) -> Outcome<Vec<Key>> {
        let (layout, first) = finder.table();
        self.second_look.set(found.as_ref().map(|found| (first, found.first_snapshot())));
        let (mut cursor, mut keys, mut scratch) = (self.open(input), Vec::new(), Vec::new());
        while cursor.next().await? {
            let key = layout.row_key(&self.frame.borrow()[first..], &mut scratch);
            if let Some(found) = &mut found
                && !Box::pin(self.transaction.is_about(found, &key)).await?
            {
                continue;
            }
            let is_wanted = match finder {
                Finder::Write(_) => self.is_first_change(input, &key),
                Finder::Lock(_) => !self.is_overtaken_at(&key),
            };
            if is_wanted {
                keys.push(key);
                rows.push()?;
            }
            if matches!(finder, Finder::Write(write) if self.is_too_large(write, |most| rows.outgrows(most)))
            {
                return Err(Failure::TooManyRows);
            }
        }
        self.second_look.set(None);
        Ok(keys)
    }

    /// A join may find a row twice, and two parts of a statement may. It is changed once.
    pub(crate) fn is_first_change(&self, input: &Plan, key: &Key) -> bool {
        let may_repeat = !input.inputs.is_empty() || !self.program.ctes.is_empty();
        !may_repeat || self.changed.borrow_mut().insert(key.clone())
    }

    pub(crate) async fn lock_found(&self, finder: Finder<'_>, rows: &[Key]) -> Outcome<()> {
        let both;
        let (keys, mode) = match finder {
            _ if rows.is_empty() => return Ok(()),
            Finder::Lock(lock) => {
                let keys = [self.in_scope(rows.to_vec(), lock.scope)];
                return Box::pin(self.lock_first(lock, &keys, 1)).await.map(drop);
            }
            Finder::Write(Write { action: Action::Update(update), .. }) if !update.counters.is_empty() => {
                return Ok(());
            }
            Finder::Write(Write { action: Action::Delete, .. }) if self.context.locks_keys() => {
                // Asked for at once, a row is given back if whoever shares its key turns out to wait for it.
                both = self.in_scope(rows.to_vec(), LockScope::Both);
                (&both[..], LockMode::Update)
            }
            Finder::Write(_) => (rows, LockMode::Write),
        };
        Ok(lock_rows_to_write(self.transaction, keys, mode, self.context.lock_wait(), MOST_LOCKS).await?)
    }

    /// From a second look on, only the table whose rows are wanted is read at the newer snapshot.
    pub(crate) fn reading_of(&self, scan: &Scan) -> Reading {
        match self.second_look.get() {
            Some((wanted, _)) if wanted == scan.first => scan.reading,
            _ => self.snapshot_of_first_look().map_or(scan.reading, Reading::Earlier),
        }
    }

    /// The snapshot at which it goes on reading other rows, if it has waited for one.
    pub(crate) fn snapshot_before_waits(&self) -> Option<Epoch> {
        let of_clients_statement = || self.transaction.first_run().map(|run| run.snapshot);
        let of_first_run =
            self.repeated_statement().and_then(|it| it.snapshot_kept_to().or_else(of_clients_statement));
        of_first_run.into_iter().chain(self.snapshot_of_first_look()).min()
    }

    fn snapshot_of_first_look(&self) -> Option<Epoch> {
        let of_caller = || self.caller.filter(|it| !it.is_volatile)?.execution.snapshot_of_first_look();
        self.second_look.get().map(|(_, snapshot)| snapshot).or_else(of_caller)
    }

    /// Whether no other rows decide which rows the statement is about. Only then may a second run of all of it leave
    /// out those that the first did not find.
    fn is_all_about_its_rows(&self, input: &Plan) -> bool {
        let Node::Scan(scan) = &input.node else { return false };
        let bounds = scan.access.ranges.iter().flat_map(|bounds| {
            let prefix = bounds.prefix.iter().filter_map(|values| match values {
                KeyValues::One(value) | KeyValues::Any(value) => Some(value),
                KeyValues::Null => None,
            });
            prefix.chain(bounds.limits.iter().map(|limit| &limit.1)).chain(&bounds.pattern)
        });
        let is_plain = |condition: &Expr| !condition.waits() && !condition.is_volatile();
        self.caller.is_none()
            && self.program.ctes.is_empty()
            && scan.filter.iter().chain(bounds).all(is_plain)
    }
}
