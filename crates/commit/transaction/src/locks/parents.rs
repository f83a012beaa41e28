//! A new child's lock on its parent, which PostgreSQL takes as `FOR KEY SHARE`.
//!
//! It is on a [key of its own](Key::parent_lock), so updates and deltas of the parent never meet it. Children share that
//! key, and each one's commit leaves a mark there. `FOR UPDATE` takes it exclusively, before the row.
//!
//! A child pays no round trip for it. It asks for the key beside the read of its parent, as a hint, and waits for the
//! reply only if it had to wait for storage anyway, or if children have lately met such locks. One that runs alone, or whose checkers have been
//! [asked ahead](crate::commit), asks only then.
//!
//! Invariant: of a child and a `FOR UPDATE` of its parent that both commit, the later has seen the earlier's commit. The
//! checkers see to that at commit, with or without the hint.

use super::queue_entries::Standing;
use super::request::PendingRequest;
use super::waiting::Waited;
use super::{MOST_LOCKS_OF_BULK_WORK, by_partition};
use crate::state::buffer::{Read, Sharing, Target, Write};
use crate::state::{State, existence_key};
use crate::{Error, LockMode, Result, Transaction, Wait};
use protocol::message::check::{LockLeaseId, News, Question, QueueMode, Reply, WaitLimit};
use protocol::row::Columns;
use protocol::{Key, Node, rarely};
use smallvec::SmallVec;

/// The mode that goes with itself and with the commits of other children.
const SHARED: QueueMode = QueueMode::Add;

/// A request for some parent locks at one checker, whose reply has not been looked at.
pub(crate) struct Requested {
    /// In order.
    pub keys: Vec<Key>,
    pending: PendingRequest,
    /// How often the transaction had waited for storage by then.
    round_trips: u64,
}

impl State {
    /// The parent locks of `rows`, in order. It needs none for a row that it has locked or put, since its commit leaves a
    /// mark at the row itself.
    fn parent_locks_for(&self, rows: &[Key]) -> SmallVec<[Key; 2]> {
        let is_own = |row: &Key| {
            self.queue_entries.is_lock(row)
                || self.staged.contains(row)
                || matches!(self.writes.get(row), Some(Write::Put(_)))
        };
        let mut keys: SmallVec<[Key; 2]> =
            rows.iter().filter(|row| !is_own(row)).map(Key::parent_lock).collect();
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Whether the commit already depends on this parent lock. A [turn](super::turn) holds keys too, but exclusively.
    fn has_shared(&self, key: &Key) -> bool {
        self.queue_entries.is_hint(key) && self.queue_entries.has_only(key, Some(SHARED))
    }

    /// For a commit: it needs no parent lock either if it has locked the row only after adding the child. To wait for that
    /// lock now would make a cycle with a `FOR UPDATE` that holds it, and waits for the row.
    pub(crate) fn forget_locks_of_own_parents(&mut self) {
        let State { reads, queue_entries, .. } = self;
        if queue_entries.has_locks() {
            reads.retract_parent_locks(|key, sharing| {
                let may_only_queue = queue_entries.lease_id_of(key) == Some(LockLeaseId::default());
                (sharing == Sharing::AtCommit || may_only_queue) && queue_entries.is_lock(&key.locked_row())
            });
        }
    }
}

/// The keys that `FOR UPDATE` takes for rows that may have children.
pub(super) fn with_parent_locks(rows: &[Key], state: &State) -> Vec<Key> {
    let locks = rows.iter().filter(|row| !state.staged.contains(row)).map(Key::parent_lock);
    locks.chain(rows.iter().cloned()).collect()
}

impl Transaction {
    /// Joins the queues of the parent locks of `rows`, at all of their checkers at once.
    pub(super) fn request_parent_locks(&self, rows: &[Key]) {
        let (keys, topology) = (self.state().parent_locks_for(rows), self.database.topology());
        if !self.has_snapshot() || self.locks_held() + keys.len() > MOST_LOCKS_OF_BULK_WORK {
            return;
        }
        let is_wanted = |key: &&Key| {
            let has_entry = self.state().queue_entries.checker_of(key).is_some();
            !has_entry
                && self.is_granted_early(key).is_none_or(|is_granted| !is_granted && self.is_contested(key))
        };
        let wanted: SmallVec<[&Key; 2]> = keys.iter().filter(is_wanted).collect();
        let mut rest = &wanted[..];
        while let Some(keys) = by_partition(rest, &topology).next() {
            rest = &rest[keys.len()..];
            let Some(owner) = topology.checkers.get(keys[0]).1 else { continue };
            let (request, mut pending) =
                (self.enter_queues(owner.node, keys, SHARED), PendingRequest::default());
            pending.ask(
                &self.database,
                owner.node,
                Question::Lock { request, wait: WaitLimit::None, check: None },
            );
            let (keys, round_trips) = (keys.iter().copied().cloned().collect(), self.round_trips());
            self.state().queue_entries.for_parents.push(Requested { keys, pending, round_trips });
        }
    }

    /// Has the commit depend on the parent locks of `rows`, and leave its marks there. If one is known to be taken, it
    /// waits and fails as [`Self::lock`] does, unless it may not `wait`.
    pub(super) async fn share_parents(&self, rows: &[Key], mode: LockMode, wait: Wait) -> Result<()> {
        let (mut keys, mut refused) = (self.state().parent_locks_for(rows), Vec::new());
        // A load comes to the same parents in each of its batches.
        keys.retain(|key| !self.state().has_shared(key));
        if wait != Wait::No && keys.first().is_some_and(|key| self.is_contested(key)) {
            self.request_parent_locks(rows);
        }
        if !self.state().queue_entries.for_parents.is_empty() {
            refused = rarely(|| self.hear_of_parent_locks(&keys, wait)).await;
        }
        let is_taken = |key: &&Key| {
            let queue_entries = &self.state().queue_entries;
            wait != Wait::No && queue_entries.checker_of(key).is_some() && !queue_entries.holds(key, SHARED)
        };
        let taken = Vec::from_iter(keys.iter().filter(is_taken).cloned());
        if !taken.is_empty() {
            rarely(|| self.await_keys(&taken, SHARED, false, wait)).await?;
        }
        for key in keys {
            self.state().queue_entries.raise(&key, Standing::Hint, SHARED);
            let is_late = mode == LockMode::ChildAtCommit || refused.binary_search(&key).is_ok();
            let sharing = if is_late { Sharing::AtCommit } else { Sharing::FromNow };
            let read = Read::new(Target::Key(key), Columns::NONE, true);
            self.state().reads.push(Read { is_of_lock: true, sharing: Some(sharing), ..read });
        }
        Ok(())
    }

    /// See [`LockMode::Removal`].
    pub(super) fn note_removals(&self, rows: &[Key]) {
        for row in rows {
            let read = Read::new(Target::Key(row.parent_lock()), Columns::ALL, true);
            self.state().reads.push(Read { is_of_removal: true, ..read });
        }
    }

    /// To be called when a commit fails after it has been refused at `key`.
    pub(crate) fn note_loss_to_parents_holder(&self, key: &Key) {
        if key.is_parent_lock() {
            self.note_delta_met_lock(&key.locked_row());
        }
    }

    /// Whether the statement has locked one of these `rows` without its parent lock, and could start again unnoticed. An update
    /// learns only from its row that it changes a unique key.
    pub(super) fn has_just_taken_rows_first(&self, rows: &[Key]) -> bool {
        let has_savepoint = self.has_made_savepoint();
        let state = self.state();
        let entries = &state.queue_entries;
        let is_first = |row: &Key| {
            entries.is_lock(row)
                && entries.is_of_statement(row)
                && !entries.holds(&row.parent_lock(), QueueMode::Exclusive)
        };
        rows.iter().any(is_first) && state.can_refresh() && !state.is_between_statements && !has_savepoint
    }

    /// Takes `keys`, which are [such rows](Self::has_just_taken_rows_first) and their parent locks. It holds no row while it waits,
    /// since a child or a `FOR UPDATE` may want that next. So after a wait the statement runs again.
    pub(super) async fn take_parent_locks_first(&self, keys: &[Key]) -> Result<()> {
        match self.await_keys(keys, QueueMode::Exclusive, false, Wait::No).await {
            Err(Error::LockNotAvailable(_)) => {}
            taken => return taken,
        }
        self.undo_statement();
        self.leave_unwritten_among(&mut self.state(), keys);
        loop {
            match self.await_keys(keys, QueueMode::Exclusive, false, Wait::Forever).await {
                // The next run would take the rows first again.
                Err(Error::Rerun) => {}
                awaited => return awaited.and(Err(Error::Rerun)),
            }
        }
    }

    /// For a `COPY` where keys are locked, and `FOR UPDATE` takes a parent's existence key in place of its parent lock. If that
    /// key has changed, the commit fails, since it requires the key to stay as it was.
    pub(super) async fn queue_for_existence(
        &self,
        parents: &[Key],
        mode: LockMode,
        wait: Wait,
    ) -> Result<()> {
        let is_exposed =
            |parent: &&Key| !self.holds_exclusively(parent) && !self.state().staged.contains(parent);
        let keys = Vec::from_iter(parents.iter().filter(is_exposed).map(existence_key));
        let most = self.database.config().most_loaded_parents;
        self.state().loaded_parents.note(&keys, most);
        if mode == LockMode::ChildAtCommit || self.locks_held() + keys.len() > most {
            return Ok(());
        }
        self.snapshot().await?;
        let wanted = self.still_to_request(&keys, QueueMode::Share, false);
        let mut rest = &wanted[..];
        while !rest.is_empty() {
            let topology = self.database.assigned_topology().await?;
            let keys = by_partition(rest, &topology).next().expect("some keys are left");
            let waited = match self.request_lock_among(keys, &[], QueueMode::Share, wait).await {
                // A load outlasts a checker.
                Err(Error::Unavailable(_)) => return Ok(()),
                waited => waited?,
            };
            match waited {
                Waited::Divided => continue,
                Waited::Changed(News { lock_grant: Some(lease_id), .. }) => {
                    keys.iter().for_each(|key| self.state().hold(key, QueueMode::Share, lease_id))
                }
                _ => self.leave_unwanted_queues(&mut self.state()),
            }
            keys.iter()
                .for_each(|key| self.state().queue_entries.raise(key, Standing::Hint, QueueMode::Share));
            rest = &rest[keys.len()..];
        }
        Ok(())
    }

    /// Looks at the replies to the requests for any of the `wanted` keys, and holds all but those that it is to wait for.
    /// A key that it holds with no lease id may only be queued for, which the commit then finds out.
    /// Returns, in order, those of which an exclusive holder is known to have come first.
    async fn hear_of_parent_locks(&self, wanted: &[Key], wait: Wait) -> Vec<Key> {
        let mut refused = Vec::new();
        let is_due = |it: &mut Requested| it.keys.iter().any(|key| wanted.binary_search(key).is_ok());
        let due = Vec::from_iter(self.state().queue_entries.for_parents.extract_if(.., is_due));
        for Requested { keys, mut pending, round_trips } in due {
            // The reply has travelled beside storage's, and so is about as near.
            let reply = match round_trips < self.round_trips()
                || wait == Wait::No
                || self.is_contested(&keys[0])
            {
                true => pending.reply_within(&self.database, self.database.config().ask_again_after).await,
                false => futures_util::FutureExt::now_or_never(pending.reply()),
            };
            let lease_id = match reply {
                Some(Reply::Granted(lease_id)) => lease_id,
                Some(Reply::Blocked { .. } | Reply::Changed(_)) => {
                    self.note_delta_met_lock(&keys[0].locked_row());
                    if wait != Wait::No {
                        continue;
                    }
                    refused.extend_from_slice(&keys);
                    LockLeaseId::default()
                }
                _ => LockLeaseId::default(),
            };
            keys.iter().for_each(|key| self.state().hold(key, SHARED, lease_id));
        }
        refused.sort_unstable();
        refused
    }

    /// Whether the answer about `key` is worth a round trip, since a child that goes on without it would probably fail.
    fn is_contested(&self, key: &Key) -> bool {
        self.has_met_lock_near(&key.locked_row())
    }

    /// See [`Grants::is_granted_early`](crate::commit::grants::Grants::is_granted_early). The intent of such a check holds
    /// `FOR UPDATE` up as a hint would.
    fn is_granted_early(&self, key: &Key) -> Option<bool> {
        let attempt = self.state().early_attempt?;
        self.database.attempts(|it| it.early(attempt)?.is_granted_early(key))
    }
}
