//! What a log holds, and where. Writing a record and replaying it change this in the same way.

use super::record::{Ballot, Header, Incarnations, Record};
use protocol::message::replication::{Base, Content, Members};
use protocol::{NodeId, Position};
use std::collections::{BTreeMap, VecDeque};

#[derive(Clone, Copy, Debug)]
pub struct Location {
    pub sequence: u64,
    pub offset: u64,
    pub length: u32,
}

#[derive(Clone, Copy)]
pub struct Slot {
    pub term: u64,
    pub location: Location,
    /// A running total of the lengths of the entries before this one.
    pub bytes_before: u64,
}

#[derive(Default)]
pub struct Index {
    pub ballot: Ballot,
    pub incarnations: Incarnations,
    pub rollback_counters: BTreeMap<NodeId, u64>,
    /// A lower bound after a restart. Never below the base.
    pub commit: u64,
    pub base: Base,
    /// The segment that holds the base's record.
    pub base_sequence: u64,
    /// The index before the first of `slots`. It is the base's, except in a replay that began in
    /// the middle of the log and has yet to reach the record that trimmed the beginning.
    before_slots: u64,
    slots: VecDeque<Slot>,
    /// The entries after the base that change the membership, by index.
    changes: Vec<(u64, Members)>,
}

impl Index {
    pub fn starting_at(header: &Header) -> Index {
        Index { ballot: header.ballot, before_slots: header.last_index, ..Index::default() }
    }

    /// Whether nothing is missing between the base and the entries.
    pub fn is_whole(&self) -> bool {
        self.before_slots == self.base.position.index
    }

    pub fn apply(&mut self, record: &Record, location: Location) {
        match record {
            Record::Entry { index, commit, entry } => {
                assert!(*index <= self.last().index + 1, "entry {index} follows {:?}", self.last());
                self.before_slots = self.before_slots.min(index - 1);
                self.slots.truncate((index - 1 - self.before_slots) as usize);
                self.slots.push_back(Slot { term: entry.term, location, bytes_before: self.bytes_end() });
                self.changes.retain(|(changed_at, _)| changed_at < index);
                if let Content::Members(members) = &entry.content {
                    self.changes.push((*index, members.clone()));
                }
                self.commit = self.commit.max(*commit);
            }
            Record::State { ballot, commit } => {
                (self.ballot, self.commit) = (*ballot, self.commit.max(*commit))
            }
            Record::Incarnations(incarnations) => self.incarnations = incarnations.clone(),
            Record::RollbackCounters(rollback_counters) => {
                self.rollback_counters.extend(rollback_counters.iter().copied())
            }
            Record::Trim(base) => self.rebase(base, location),
            Record::Install(base) => {
                self.slots.clear();
                self.changes.clear();
                self.before_slots = base.position.index;
                self.rebase(base, location);
            }
        }
    }

    fn rebase(&mut self, base: &Base, location: Location) {
        let index = base.position.index;
        self.slots.drain(..index.saturating_sub(self.before_slots) as usize);
        self.before_slots = self.before_slots.max(index);
        self.changes.retain(|(changed_at, _)| *changed_at > index);
        self.commit = self.commit.max(index);
        (self.base, self.base_sequence) = (base.clone(), location.sequence);
    }

    pub fn last(&self) -> Position {
        let term = self.slots.back().map_or(self.base.position.term, |slot| slot.term);
        Position { index: self.before_slots + self.slots.len() as u64, term }
    }

    pub fn slot(&self, index: u64) -> Option<&Slot> {
        self.slots.get(usize::try_from(index.checked_sub(self.before_slots + 1)?).ok()?)
    }

    fn bytes_end(&self) -> u64 {
        self.slots.back().map_or(0, |slot| slot.bytes_before + u64::from(slot.location.length))
    }

    /// The size of the entries after `index`.
    pub fn bytes_after(&self, index: u64) -> u64 {
        self.slot(index.max(self.before_slots).saturating_add(1))
            .map_or(0, |slot| self.bytes_end() - slot.bytes_before)
    }

    pub fn members_at(&self, index: u64) -> &Members {
        let change = self.changes.iter().rfind(|(changed_at, _)| *changed_at <= index);
        change.map_or(&self.base.members, |(_, members)| members)
    }

    /// The index of the newest change of membership, or 0.
    pub fn last_change(&self) -> u64 {
        self.changes.last().map_or(0, |(index, _)| *index)
    }
}
