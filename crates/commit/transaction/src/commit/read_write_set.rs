//! A transaction's read and write set, divided among the checkers that must confirm it.

use crate::Config;
use crate::commit::outcome;
use crate::locks::lost::Holding;
use crate::state::State;
use crate::state::buffer::{Read, Target, Write};
use crate::state::schema::guard_key;
use governor::Pace;
use protocol::message::check::{Access, Allowance, RangeRead, ReadWriteSet};
use protocol::row::{Columns, Filter};
use protocol::{Epoch, Key, KeyRange, NodeId, PartitionOwner, TableId, Topology};
use smallvec::SmallVec;
use std::collections::BTreeMap;

const FEW_KEYS: usize = 24;

/// What a transaction has not done yet, and is expected to do before it commits.
#[derive(Clone, Debug, Default)]
pub struct Expected {
    /// Every key that it will write, and every key whose reading will be validated.
    pub keys: Vec<(Key, Access)>,
    /// One for each column to which it will add.
    pub allowances: Vec<(Key, Allowance)>,
    /// The tables whose definitions it will depend on.
    pub guarded: Vec<TableId>,
}

impl Expected {
    /// For one commit that does both.
    pub(crate) fn and(mut self, other: Expected) -> Expected {
        self.keys.extend(other.keys);
        self.keys = merged(self.keys);
        for (key, more) in other.allowances {
            let is_alike = |(known, it): &&mut (Key, Allowance)| {
                *known == key && it.column == more.column && (it.amount < 0) == (more.amount < 0)
            };
            match self.allowances.iter_mut().find(is_alike) {
                Some((_, known)) => known.amount = known.amount.saturating_add(more.amount),
                None => self.allowances.push((key, more)),
            }
        }
        self.guarded.extend(other.guarded);
        self.guarded.sort_unstable();
        self.guarded.dedup();
        self
    }
}

/// Gathers accesses, and then files each under its checker.
struct Divider<'a> {
    topology: &'a Topology,
    snapshot: Epoch,
    keys: Vec<(Key, Access)>,
    read_write_sets: BTreeMap<NodeId, ReadWriteSet>,
}

impl<'a> Divider<'a> {
    fn new(state: &State, topology: &'a Topology, keys: Vec<(Key, Access)>) -> Divider<'a> {
        let snapshot = state.snapshot().expect("a snapshot is taken before any check");
        Divider { topology, snapshot, keys, read_write_sets: BTreeMap::new() }
    }

    fn of_checker(&mut self, checker: &Option<PartitionOwner>) -> &mut ReadWriteSet {
        let (generation, snapshot) = (self.topology.generation, self.snapshot);
        let blank = || ReadWriteSet { generation, snapshot, ..ReadWriteSet::default() };
        self.read_write_sets.entry(checker.expect("every partition has a checker").node).or_insert_with(blank)
    }

    fn of_key(&mut self, key: &Key) -> &mut ReadWriteSet {
        self.of_checker(&self.topology.checkers.get(key).1)
    }

    /// Most keys that are read are written too. While they are few, to find that out here is cheaper than to sort them twice.
    fn add(&mut self, key: &Key, access: Access) {
        let few = if self.keys.len() <= FEW_KEYS { &mut self.keys[..] } else { &mut [] };
        match few.iter_mut().find(|(known, _)| known == key) {
            Some((_, known)) => *known = known.union(access),
            None => self.keys.push((key.clone(), access)),
        }
    }

    fn read(&mut self, read: &Read) {
        let access = read.access();
        match (&read.target, &read.selection) {
            (Target::Key(key), None) => self.add(key, access),
            (Target::Range(range), None) => self.read_range(range, read.columns, &[]),
            (target, Some(selection)) => {
                self.keys.extend(selection.matches.iter().map(|key| (key.clone(), access)));
                self.read_range(&target.range(), Filter::columns(&selection.filters), &selection.filters);
            }
        }
    }

    fn read_range(&mut self, range: &KeyRange, columns: Columns, filters: &[Filter]) {
        for (range, checker) in self.topology.checkers.divide(range) {
            self.of_checker(checker).ranges.push(RangeRead { range, columns, filters: filters.to_vec() });
        }
    }

    /// A table has a guard in every bucket, so take one whose checker is asked anyway. The choice depends only
    /// on the keys that are changed, so it comes out the same whether they are expected or done.
    ///
    /// A bucket that is divided among checkers is hot, and its guards lie with only one of them. So any other is better.
    fn guard(&mut self, tables: impl Iterator<Item = TableId>) {
        let starts = self.topology.checkers.pieces().iter().map(|(range, _)| &range.start);
        let mut divided: SmallVec<[u8; 32]> =
            starts.filter(|start| start.len() > 1).map(Key::bucket).collect();
        divided.dedup();
        // The lowest rank for each table. A rank's last byte is the bucket.
        let mut lowest = SmallVec::<[_; 8]>::from_iter(tables.map(|table| (table, u32::MAX)));
        lowest.sort_unstable();
        lowest.dedup();
        // A key ranks a little higher for any table but its own.
        let mut of_others = u32::MAX;
        for (key, access) in &self.keys {
            let (own, is_divided) = (key.table(), divided.contains(&key.bucket()));
            let rank = u32::from_be_bytes([(!access.changes()).into(), is_divided.into(), 0, key.bucket()]);
            of_others = of_others.min(rank | 1 << 8);
            if let Ok(place) = lowest.binary_search_by_key(&own, |(table, _)| Some(*table)) {
                lowest[place].1 = lowest[place].1.min(rank);
            }
        }
        let ranks = lowest.into_iter().map(|(table, rank)| (table, rank.min(of_others)));
        for (table, rank) in ranks.filter(|(_, rank)| *rank != u32::MAX) {
            self.keys.push((guard_key(rank as u8, table), Access::reading(Columns::NONE)));
        }
    }

    /// Each read and write set has its keys in order, and each once.
    fn finish(self) -> BTreeMap<NodeId, ReadWriteSet> {
        self.finish_at(&Pace::default())
    }

    fn finish_at(mut self, pace: &Pace) -> BTreeMap<NodeId, ReadWriteSet> {
        let keys = merged_at(std::mem::take(&mut self.keys), pace);
        if let (Some((first, _)), Some((last, _))) = (keys.first(), keys.last())
            && let (partition, checker) = self.topology.checkers.get(first)
            && *last < partition.end
        {
            self.of_checker(checker).keys = keys;
            return self.read_write_sets;
        }
        let mut keys = keys.into_iter();
        while let Some((first, _)) = keys.as_slice().first() {
            let (partition, checker) = self.topology.checkers.get(first);
            let count = keys.as_slice().partition_point(|(key, _)| *key < partition.end).max(1);
            self.of_checker(checker).keys.extend(keys.by_ref().take(count));
        }
        self.read_write_sets
    }
}

/// In order, with the accesses of each key united.
pub fn merged(keys: Vec<(Key, Access)>) -> Vec<(Key, Access)> {
    merged_at(keys, &Pace::default())
}

fn merged_at(mut keys: Vec<(Key, Access)>, pace: &Pace) -> Vec<(Key, Access)> {
    keys.sort_by(|a, b| pace.compare(&a.0, &b.0));
    keys.dedup_by(|later, first| {
        let same = pace.compare(&later.0, &first.0).is_eq();
        if same {
            first.1 = first.1.union(later.1);
        }
        same
    });
    keys
}

impl State {
    /// What each checker must confirm: writes and required reads, and if `validated` every read.
    /// With it goes what the transaction is `expected` to do yet.
    pub(crate) fn read_write_sets_with(
        &self,
        expected: &Expected,
        topology: &Topology,
        validated: bool,
        config: &Config,
        pace: &Pace,
    ) -> BTreeMap<NodeId, ReadWriteSet> {
        let mut divider = Divider::new(self, topology, Vec::with_capacity(self.writes.iter().len() + 12));
        for (key, write) in pace.over(self.writes.iter()) {
            divider.keys.push((key.clone(), write.access(validated)));
            if let Write::Add { counters, .. } = write {
                divider.of_key(key).counters.extend(counters.iter().map(|counter| (key.clone(), *counter)));
            }
        }
        divider.keys.extend_from_slice(&expected.keys);
        for (key, allowance) in &expected.allowances {
            divider.of_key(key).allowances.push((key.clone(), *allowance));
        }
        // The id outlives the statement that asked for it, so no refresh may pass over its outcome.
        divider.keys.extend(self.public_id.map(|id| (outcome::key_of(id), Access::reading(Columns::ALL))));
        if let Some(change) = self.loaded.iter().next() {
            // It may have no other key, and its guards must be checked all the same.
            let guard = |table| (guard_key(change.key[0], table), Access::reading(Columns::NONE));
            divider.keys.extend(self.guarded_tables(validated).map(guard));
        }
        let is_new = |table: &TableId| self.guarded_tables(validated).all(|known| known != *table);
        divider.guard(self.guarded_tables(validated).chain(expected.guarded.iter().copied().filter(is_new)));
        let reads = self.summarised_reads(if validated { config.most_exact_reads } else { usize::MAX }, pace);
        pace.over(reads.iter()).filter(|read| validated || read.required).for_each(|read| divider.read(read));
        for RangeRead { range, columns, filters } in pace.over(self.absences()).filter(|_| validated) {
            divider.read_range(&range, columns, &filters);
        }
        divider.finish_at(pace)
    }

    /// Adds an empty read and write set for each checker that has only locks to answer for.
    pub(super) fn ask_lock_checkers(
        &self,
        holdings: &[Holding],
        topology: &Topology,
        read_write_sets: &mut BTreeMap<NodeId, ReadWriteSet>,
    ) {
        if holdings.iter().all(|holding| read_write_sets.contains_key(&holding.checker)) {
            return;
        }
        let mut divider = Divider {
            read_write_sets: std::mem::take(read_write_sets),
            ..Divider::new(self, topology, Vec::new())
        };
        holdings.iter().for_each(|holding| _ = divider.of_key(&holding.keys));
        *read_write_sets = divider.read_write_sets;
    }

    /// That of a transaction which uses these keys and the tables that this one has, and nothing else.
    pub(super) fn read_write_set_of_only(
        &self,
        keys: Vec<(Key, Access)>,
        topology: &Topology,
    ) -> BTreeMap<NodeId, ReadWriteSet> {
        let mut divider = Divider::new(self, topology, keys);
        divider.guard(self.guarded_tables(true));
        divider.finish()
    }

    /// That of a transaction which, from `snapshot` on, has used only these keys and made the required ones of these reads.
    pub(crate) fn read_write_sets_since(
        &self,
        snapshot: Epoch,
        keys: Vec<(Key, Access)>,
        reads: &[Read],
        topology: &Topology,
    ) -> BTreeMap<NodeId, ReadWriteSet> {
        self.read_write_sets_since_at(snapshot, keys, reads, topology, &Pace::default())
    }

    pub(crate) fn read_write_sets_since_at(
        &self,
        snapshot: Epoch,
        mut keys: Vec<(Key, Access)>,
        reads: &[Read],
        topology: &Topology,
        pace: &Pace,
    ) -> BTreeMap<NodeId, ReadWriteSet> {
        // Whatever a checker has seen change in a staged table is the transaction's own doing.
        keys.retain(|(key, _)| !self.staged.contains(key));
        let reads = pace.over(reads).filter(|read| !self.staged.contains(read.target.start()));
        let mut divider = Divider { snapshot, ..Divider::new(self, topology, keys) };
        reads.filter(|read| read.required).for_each(|read| divider.read(read));
        divider.finish_at(pace)
    }

    /// That of a transaction which has made only these reads.
    pub(crate) fn read_sets_of(&self, reads: &[Read], topology: &Topology) -> BTreeMap<NodeId, ReadWriteSet> {
        let mut divider = Divider::new(self, topology, Vec::new());
        reads.iter().for_each(|read| divider.read(read));
        divider.finish()
    }

    pub(crate) fn guarded_tables(&self, validated: bool) -> impl Iterator<Item = TableId> {
        let validated = validated || self.schema.guards_all;
        let guards = self.schema.guards.iter().filter(move |guard| validated || guard.required);
        guards.map(|guard| guard.table).chain(self.schema.conditionally_guarded())
    }
}
