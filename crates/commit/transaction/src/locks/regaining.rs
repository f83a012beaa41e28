//! Taking back the locks that a fault took from a migration or a large write, which nobody can simply repeat.
//!
//! The rows and tables are locked again, so from then on nobody else has them. Then every thread of every gateway
//! [says](super::lockers) whether another transaction has had a lock in the same tables since this one began.
//!
//! Invariant: a loss is forgiven only if, from the transaction's first snapshot until it held all of its rows again, no
//! other was told of a lock in any of their tables. One that is told later has lost it, and cannot be forgiven in turn.
//! Only those who share the lock on a table itself, as its writers do, do not count against each other.
//!
//! One that has [nothing but such shares](Regained::tables_only_shared) and a load's new keys does without the word of a gateway that is gone.
//! Its caller must learn elsewhere whether a client of that gateway has asked to keep writers out.

use crate::locks::lockers::{Lockers, keeping_out, table_kept};
use crate::locks::queue_entries::MOST_KEYS_AT_ONCE;
use crate::stream::Stream;
use crate::{Database, Error, Result, Transaction};
use protocol::message::check::{LockLeaseId, LockRequest, Pick, Question, QueueMode, Reply};
use protocol::{Epoch, Key, Node, NodeId, TableId, Topology};
use std::time::Duration;

/// Some of a transaction's locks, which one checker is asked for at once.
struct Batch {
    checker: NodeId,
    mode: QueueMode,
    keys: Vec<Key>,
}

/// Locks that have been requested again. They still count as lost, until they are [kept](Transaction::keep_regained).
pub struct Regained {
    /// Nobody else may have had a lock in these.
    pub tables: Vec<TableId>,
    pub since: Epoch,
    /// No gateway that may have had one is newer than this version of the topology.
    pub topology_version: u64,
    /// The transaction's tables, if it has no lock on a row that others can see, and keeps no writer out.
    pub tables_only_shared: Option<Vec<TableId>>,
    batches: Vec<(Batch, LockLeaseId)>,
}

impl Database {
    /// How many of this thread's open transactions have had locks in these tables, each once for each table. `None` if
    /// one that has ended may have had any since that snapshot.
    pub fn lockers_since(&self, tables: &[TableId], snapshot: Epoch, must_know_all: bool) -> Option<usize> {
        let count =
            |it: &Lockers| it.are_free_from(tables, snapshot, must_know_all).then(|| it.open_in(tables));
        self.stream(|stream| count(&stream.lockers))
    }

    async fn fresh_topology_version(&self) -> Result<u64> {
        let (now, _) = self.fresh_epoch(Duration::ZERO).await?;
        self.reach(now).await?;
        Ok(self.topology().version)
    }
}

impl Transaction {
    /// Must come before the client hears of a lock on `key`.
    pub(super) fn count_as_locker(&self, key: &Key, mode: QueueMode) {
        let Some(table) = table_of_user(key) else { return };
        // A table's writers share its lock, and are no rivals. Those who keep them out count under a second id too.
        let keeping_out = keeping_out(table);
        let (own, rivals): (&[TableId], &[TableId]) = match (key.table(), mode) {
            (Some(TableId::TABLE_LOCKS), QueueMode::Share) => (&[table], &[keeping_out]),
            (Some(TableId::TABLE_LOCKS), _) => (&[table, keeping_out], &[table]),
            _ => (&[table], &[table]),
        };
        let queue_entries = &mut self.state().queue_entries;
        for &table in own {
            if !queue_entries.locked_tables.contains(&table) {
                queue_entries.locked_tables.push(table);
                self.database.lockers(|lockers| lockers.enter(table));
            }
        }
        for &table in rivals {
            if !queue_entries.tables_of_rivals.contains(&table) {
                queue_entries.tables_of_rivals.push(table);
            }
        }
    }

    /// Runs `lock`, which the client never hears of and on which no answer depends. So should that lock be lost, it does
    /// not matter who has passed it.
    pub async fn lock_unseen<T>(&self, lock: impl Future<Output = T>) -> T {
        let known = self.state().queue_entries.tables_of_rivals.len();
        let done = lock.await;
        self.state().queue_entries.tables_of_rivals.truncate(known);
        done
    }

    /// Runs `insert`, which locks only keys that it then puts. A rival who passes such a lock and leaves a row there
    /// conflicts with that write. So only the rivals that a gateway remembers count against the transaction.
    pub async fn lock_new_keys<T>(&self, insert: impl Future<Output = T>) -> T {
        let known = self.state().queue_entries.tables_of_rivals.len();
        let done = insert.await;
        let queue_entries = &mut self.state().queue_entries;
        for table in queue_entries.tables_of_rivals.drain(known..) {
            if !queue_entries.tables_of_new_keys.contains(&table) {
                queue_entries.tables_of_new_keys.push(table);
            }
        }
        done
    }

    /// Fails if the transaction has locked rows, and its gateway left the topology so long ago that others do not ask it.
    pub(crate) fn check_locks_are_known(&self) -> Result<()> {
        if !self.state().queue_entries.locked_tables.is_empty() && self.database.stream(Stream::is_overlooked)
        {
            return Err(Error::Unavailable("a gateway that is still in the cluster"));
        }
        Ok(())
    }

    /// Locks all of its rows again, without waiting for any, after a commit has failed for the `lost` one. A lock
    /// that the client has asked for is never regained, and nor is one on anything but a row or a table.
    pub async fn regain_locks(&self, lost: &Key) -> Result<Regained> {
        if self.has_asked_for_locks() || table_of_user(lost).is_none() {
            return Err(Error::LockLost(lost.clone()));
        }
        let (mut batches, topology) = (Vec::new(), self.database.assigned_topology().await?);
        for batch in self.batches_of_locks(&topology)? {
            let lease_id = self.pick_again(&batch).await?;
            batches.push((batch, lease_id));
        }
        let (since, mut tables) = (self.id().began, self.state().queue_entries.tables_of_rivals.to_vec());
        let tables_only_shared = tables.iter().copied().map(table_kept).collect();
        tables.extend(self.state().queue_entries.tables_of_new_keys.iter());
        tables.sort_unstable();
        tables.dedup();
        Ok(Regained {
            tables,
            tables_only_shared,
            since,
            topology_version: self.database.fresh_topology_version().await?,
            batches,
        })
    }

    /// Forgives the loss if there has been no rival. `open` is the sum of what every thread has
    /// [said](Database::lockers_since) since the locks were regained. Returns whether it has.
    pub async fn keep_regained(&self, regained: Regained, open: Option<usize>) -> Result<bool> {
        // A gateway that was not asked because it had just left must show here.
        self.database.fresh_topology_version().await?;
        let Regained { tables, since, batches, tables_only_shared, .. } = regained;
        let own =
            tables.iter().filter(|table| self.state().queue_entries.locked_tables.contains(table)).count();
        let here = self.database.lockers_since(&tables, since, tables_only_shared.is_none());
        let is_alone = [open, here] == [Some(own); 2];
        if is_alone {
            let queue_entries = &mut self.state().queue_entries;
            for (Batch { keys, .. }, lease_id) in batches {
                keys.iter().for_each(|key| queue_entries.note_lease_id(key, lease_id));
            }
        }
        Ok(is_alone)
    }

    fn batches_of_locks(&self, topology: &Topology) -> Result<Vec<Batch>> {
        let mut batches = Vec::<Batch>::new();
        for (key, mode) in
            self.state().queue_entries.lock_modes().filter(|(key, _)| table_of_user(key).is_some())
        {
            let (range, owner) = topology.checkers.get(key);
            // Only one of its two checkers would grant it.
            if mode == QueueMode::Table && range.end < key.prefix_end() {
                return Err(Error::LockLost(key.clone()));
            }
            let checker = owner.expect("every partition has a checker").node;
            let most =
                if mode == QueueMode::Table { super::escalation::TABLES_AT_ONCE } else { MOST_KEYS_AT_ONCE };
            let has_room = |it: &&mut Batch| (it.checker, it.mode) == (checker, mode) && it.keys.len() < most;
            match batches.iter_mut().rfind(has_room) {
                Some(batch) => batch.keys.push(key.clone()),
                None => batches.push(Batch { checker, mode, keys: vec![key.clone()] }),
            }
        }
        Ok(batches)
    }

    async fn pick_again(&self, &Batch { checker, mode, ref keys }: &Batch) -> Result<LockLeaseId> {
        let request = self.enter_queues(checker, &Vec::from_iter(keys), mode);
        let (request, all) = (LockRequest { passes_hints: true, ..request }, keys.len() as u32);
        match self.database.ask_checker(checker, Question::Pick { request, eligible: all, want: all }).await {
            Some(Reply::Picked(picks, lease_id)) if picks.len() == keys.len() => {
                let missed = picks.iter().position(|pick| *pick != Pick::Taken);
                missed.map_or(Ok(lease_id), |place| Err(Error::LockLost(keys[place].clone())))
            }
            _ => Err(Error::Unavailable("a checker")),
        }
    }
}

/// The table that `key` is a row of, or a lock on.
fn table_of_user(key: &Key) -> Option<TableId> {
    let table = match key.table()? {
        TableId::TABLE_LOCKS => TableId(u32::from_be_bytes(*key.columns().first_chunk()?)),
        table => table,
    };
    Some(table).filter(|table| *table >= TableId::FIRST_FOR_USERS)
}
