//! What one thread remembers of who has locked rows of which table, since a checker that dies forgets it.
//!
//! Invariant: if a transaction of this thread, or of an earlier process of it, was told of a lock in a table and ended
//! after some snapshot had been given out, the table is not called [free](Lockers::are_free_from) from that snapshot.
//! An asker who need not know of all is told only of those that the thread remembers.
//!
//! A commit has an epoch. Any other end is *dated* by a snapshot that is asked for afterwards, so no clock is involved.

use protocol::{Epoch, HashMap, NodeId, Role, TableId, Time, Topology, limits, timing};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Beyond this many, the oldest table's epoch counts for every table.
const MOST_TABLES: usize = limits::BACKLOG;
const BETWEEN_DATINGS: Duration = timing::STALL;
/// A gateway that has left the topology is no longer asked, and may let its lock holders commit for this long.
const LAST_COMMITS: Duration = Duration::from_secs(5);

/// The id under which those count who keep the writers out of `table`. No table has it.
pub fn keeping_out(table: TableId) -> TableId {
    TableId(!table.0)
}

/// The inverse of [`keeping_out`], if `id` is such a one.
pub fn table_kept(id: TableId) -> Option<TableId> {
    Some(TableId(!id.0)).filter(|table| *table < id)
}

#[derive(Default)]
pub struct Lockers {
    /// How many open transactions have had a lock in each table.
    open: HashMap<TableId, usize>,
    /// Those that have ended did so before these snapshots.
    free_from: BTreeMap<TableId, Epoch>,
    /// The same, for all of which nothing is known.
    unknown_before: Epoch,
    undated: BTreeSet<Ending>,
    /// With the ticket of the snapshot that will date them.
    being_dated: Option<(u64, BTreeSet<Ending>)>,
    next_dating: Time,
    /// The last epoch at which this thread's gateway is known to have been in the topology.
    member_through: Epoch,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Ending {
    Transaction(TableId),
    /// Of the thread that this one may have taken the place of.
    EarlierProcess,
    /// Of another gateway, with all that it knew.
    Gateway,
}

impl Lockers {
    pub fn new() -> Lockers {
        Lockers { undated: [Ending::EarlierProcess].into(), ..Lockers::default() }
    }

    /// A transaction is told of its first lock in `table`.
    pub fn enter(&mut self, table: TableId) {
        *self.open.entry(table).or_default() += 1;
    }

    /// That transaction has ended, with a commit if there is an epoch.
    pub fn leave(&mut self, table: TableId, commit: Option<Epoch>) {
        let open = self.open.get_mut(&table).expect("it has entered");
        *open -= 1;
        if *open == 0 {
            self.open.remove(&table);
        }
        match commit {
            Some(epoch) => self.note_free(table, epoch),
            None => _ = self.undated.insert(Ending::Transaction(table)),
        }
    }

    fn note_free(&mut self, table: TableId, from: Epoch) {
        let known = self.free_from.entry(table).or_default();
        *known = from.max(*known);
        if self.free_from.len() > MOST_TABLES {
            let (&oldest, &epoch) = self.free_from.iter().min_by_key(|it| it.1).expect("there are many");
            self.free_from.remove(&oldest);
            self.unknown_before = self.unknown_before.max(epoch);
        }
    }

    /// Counts a transaction once for each of the tables.
    pub fn open_in(&self, tables: &[TableId]) -> usize {
        tables.iter().filter_map(|table| self.open.get(table)).sum()
    }

    /// Whether all that have ended, and had locks in these tables, did so before `snapshot` was given out.
    pub fn are_free_from(&self, tables: &[TableId], snapshot: Epoch, must_know_all: bool) -> bool {
        let matters = |ending: &Ending| match ending {
            Ending::Transaction(table) => tables.contains(table),
            Ending::EarlierProcess | Ending::Gateway => must_know_all,
        };
        let mut undated = self.being_dated.iter().flat_map(|(_, endings)| endings).chain(&self.undated);
        let mut epochs = tables.iter().filter_map(|table| self.free_from.get(table));
        !undated.any(matters)
            && (!must_know_all || self.unknown_before <= snapshot)
            && epochs.all(|from| *from <= snapshot)
    }

    /// Versions may have been skipped, so any node that has come and gone unseen is taken for a gateway.
    pub fn follow_topology(&mut self, old: &Topology, new: &Topology) {
        let (last_old, last_new) = (old.highest_ids().0, new.highest_ids().0);
        let seen = new.nodes.keys().filter(|id| **id > last_old).count() as u64;
        let has_missed_any = last_old.0 + seen < last_new.0;
        if has_missed_any || old.nodes_in(Role::Gateway).any(|id| !new.nodes.contains_key(&id)) {
            self.undated.insert(Ending::Gateway);
        }
    }

    /// The stream has reached `epoch`, under `topology` or an older one.
    pub fn follow_stream(&mut self, gateway: NodeId, topology: &Topology, epoch: Epoch) {
        if topology.nodes.contains_key(&gateway) {
            self.member_through = epoch;
        }
    }

    /// Whether others may by now take no account of the locks of this thread, whose gateway has left the topology.
    pub fn is_overlooked(&self, present: Epoch) -> bool {
        present.since(self.member_through) > LAST_COMMITS
    }

    /// Asks for a snapshot if some endings need a date. Returns when to look again.
    pub fn tick(&mut self, now: Time, request_snapshot: impl FnOnce() -> u64) -> Time {
        if self.undated.is_empty() || self.being_dated.is_some() {
            return Time::NEVER;
        }
        if now < self.next_dating {
            return self.next_dating;
        }
        self.next_dating = now + BETWEEN_DATINGS;
        self.being_dated = Some((request_snapshot(), std::mem::take(&mut self.undated)));
        Time::NEVER
    }

    /// `snapshot` answers every ticket up to this one.
    pub fn date(&mut self, ticket: u64, snapshot: Epoch) {
        let Some((_, endings)) = self.being_dated.take_if(|(own, _)| *own <= ticket) else { return };
        for ending in endings {
            let known_from = match ending {
                Ending::Transaction(table) => {
                    self.note_free(table, snapshot.next());
                    continue;
                }
                Ending::EarlierProcess => snapshot.next(),
                Ending::Gateway => snapshot.after(2 * LAST_COMMITS),
            };
            self.unknown_before = self.unknown_before.max(known_from);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::NodeSpec;

    const TABLE: TableId = TableId::FIRST_FOR_USERS;

    fn date_at(lockers: &mut Lockers, epoch: u64) {
        lockers.tick(lockers.next_dating, || 1);
        lockers.date(1, Epoch(epoch));
    }

    fn first_free_snapshot(lockers: &Lockers) -> Option<u64> {
        (0..100_000).find(|&epoch| lockers.are_free_from(&[TABLE], Epoch(epoch), true))
    }

    #[test]
    fn only_a_commit_needs_no_later_snapshot_to_date_it() {
        let mut lockers = Lockers::new();
        assert_eq!(first_free_snapshot(&lockers), None);
        date_at(&mut lockers, 10);
        assert_eq!(first_free_snapshot(&lockers), Some(11));
        (0..2).for_each(|_| lockers.enter(TABLE));
        lockers.leave(TABLE, Some(Epoch(20)));
        assert_eq!((lockers.open_in(&[TABLE]), first_free_snapshot(&lockers)), (1, Some(20)));
        lockers.leave(TABLE, None);
        assert_eq!((lockers.open_in(&[TABLE]), first_free_snapshot(&lockers)), (0, None));
        date_at(&mut lockers, 30);
        assert_eq!(first_free_snapshot(&lockers), Some(31));
    }

    #[test]
    fn a_table_that_is_forgotten_is_no_freer_for_it() {
        let mut lockers = Lockers::default();
        (0..=MOST_TABLES as u32).for_each(|n| lockers.note_free(TableId(TABLE.0 + n), Epoch(50 + n as u64)));
        assert_eq!((lockers.free_from.len(), first_free_snapshot(&lockers)), (MOST_TABLES, Some(50)));
    }

    #[test]
    fn a_gateway_that_has_left_is_allowed_for_until_it_commits_no_more() {
        let empty = Topology::empty(1);
        let mut joined = empty.clone();
        let gateway = joined.add_node(NodeSpec::new(Role::Gateway, "", ""));
        let left = Topology { spent: joined.highest_ids(), ..empty.clone() };
        let mut leaver = Lockers::default();
        leaver.follow_stream(gateway, &joined, Epoch(99));
        leaver.follow_stream(gateway, &left, Epoch(9_000));
        for before in [&joined, &empty] {
            let mut stayer = Lockers::default();
            stayer.follow_topology(before, &left);
            date_at(&mut stayer, 100);
            assert!(leaver.is_overlooked(Epoch(first_free_snapshot(&stayer).unwrap())));
        }
        assert!(!leaver.is_overlooked(Epoch(2_000)));
    }
}
