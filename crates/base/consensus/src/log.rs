//! One replica's durable log.
//!
//! Invariant: a change shows in memory at once, and is durable when [`Log::synced`] reaches the
//! [`Log::written`] of that moment. Entries that are not yet durable are always in the cache.

mod index;
mod record;
mod remnants;
mod segments;

pub use record::{Ballot, Incarnations};

use crate::group::recency;
use crate::{Config, Disk, Operation, Witness};
use bytes::Bytes;
use index::Index;
use protocol::message::replication::{Base, Content, Incarnation, LogEntry, Members, Override};
use protocol::{Fatal, NodeId, Position};
use record::Record;
use segments::Segments;
use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::task::Waker;
use std::time::Duration;

pub struct Log {
    disk: Box<dyn Disk>,
    segments: Segments,
    index: Index,
    /// The last entries, each with the value of `written` just after it.
    cache: VecDeque<(LogEntry, u64)>,
    cache_bytes: u64,
    /// How many bytes of records this process has written, and how many of them are durable.
    written: u64,
    synced: u64,
    /// The value of `written` when the ballot last changed.
    ballot_written: u64,
    /// The commit index that [`Self::make_commit_durable`] has written, or else the one that the disk had.
    written_commit: u64,
    synced_incarnations: Incarnations,
    /// Where the durable part of the segments ends.
    synced_end: (u64, u64),
    witness: Option<Witness>,
    /// The highest that are known. The index has those that have been written.
    rollback_counters: BTreeMap<NodeId, u64>,
    syncing: Option<Sync>,
    /// A read that failed where Raft cannot take an error. The next poll reports it.
    pub failure: Cell<Option<Fatal>>,
}

/// What will be durable when the batch under way is.
struct Sync {
    written: u64,
    end: (u64, u64),
    last: Position,
    base_index: u64,
    base_sequence: u64,
    /// Only if they have changed.
    incarnations: Option<Incarnations>,
}

/// The writes that put a log of committed `entries` on an empty disk.
pub fn first_segment(config: &Config, entries: impl IntoIterator<Item = LogEntry>) -> Vec<Operation> {
    let (mut segments, mut log) = (Segments::new(config), Index::default());
    for (index, entry) in (1..).zip(entries) {
        log.ballot.term = entry.term;
        segments.write(&Record::Entry { index, commit: index, entry }, &mut log);
    }
    segments.take_batch()
}

impl Log {
    pub fn open(config: &Config, disk: Box<dyn Disk>) -> Result<Log, Fatal> {
        let (segments, index) = Segments::replay(config, &*disk)?;
        let witness = disk.witness();
        let mut log = Log {
            witness,
            rollback_counters: index.rollback_counters.clone(),
            disk,
            synced_end: segments.end(),
            segments,
            synced_incarnations: index.incarnations.clone(),
            written_commit: index.commit,
            index,
            cache: VecDeque::new(),
            cache_bytes: config.cache_bytes,
            written: 0,
            synced: 0,
            ballot_written: 0,
            syncing: None,
            failure: Cell::new(None),
        };
        for (replica, rollback_counter) in witness.iter().flat_map(|witness| witness.rollback_counters) {
            log.raise_rollback_counter(replica, rollback_counter);
        }
        Ok(log)
    }

    pub fn ballot(&self) -> Ballot {
        self.index.ballot
    }

    pub fn incarnations(&self) -> &Incarnations {
        &self.index.incarnations
    }

    pub fn synced_incarnation(&self, replica: NodeId) -> Incarnation {
        self.synced_incarnations.latest.get(&replica).copied().unwrap_or_default()
    }

    pub fn rollback_counter_of(&self, replica: NodeId) -> u64 {
        self.rollback_counters.get(&replica).copied().unwrap_or(0)
    }

    pub fn raise_rollback_counter(&mut self, replica: NodeId, rollback_counter: u64) {
        if rollback_counter > self.rollback_counter_of(replica) {
            self.rollback_counters.insert(replica, rollback_counter);
        }
    }

    /// So whoever has an entry remembers the rollback counter with which it came, even after a loss of power.
    fn write_rollback_counters(&mut self) {
        let risen = self.rollback_counters.iter().filter(|(replica, rollback_counter)| {
            self.index.rollback_counters.get(replica) != Some(rollback_counter)
        });
        let risen = Vec::from_iter(risen.map(|(replica, rollback_counter)| (*replica, *rollback_counter)));
        if !risen.is_empty() {
            self.write(&Record::RollbackCounters(risen));
        }
    }

    /// Whether the last process of `me` left a witness, and this log has all that it had synced.
    pub fn reaches_witness(&self, me: NodeId) -> bool {
        self.witness.is_some_and(|Witness { incarnation, end, .. }| {
            incarnation == self.synced_incarnation(me).number && end <= self.synced_end
        })
    }

    /// For how long the last process has heard nobody, if it had every peer until then. Any contact changes the witness.
    pub fn silence_since_every_peer(&self) -> Option<Duration> {
        self.witness.filter(|witness| witness.had_every_peer).map(|_| self.disk.witness_age())
    }

    /// Leaves the next process word of what is durable now, or else that it must hear from its peers.
    pub fn bear_witness(&mut self, me: NodeId, is_sound: bool, had_every_peer: bool) -> Result<(), Fatal> {
        let witness = is_sound.then(|| {
            let others = self.members_at(u64::MAX).voters.iter().copied().filter(|voter| *voter != me);
            let mut rollback_counters =
                [me].into_iter().chain(others).map(|replica| (replica, self.rollback_counter_of(replica)));
            let rollback_counters = std::array::from_fn(|_| rollback_counters.next().unwrap_or_default());
            Witness {
                incarnation: self.synced_incarnation(me).number,
                end: self.synced_end,
                rollback_counters,
                had_every_peer,
            }
        });
        if std::mem::replace(&mut self.witness, witness) != witness {
            self.disk.set_witness(witness)?;
        }
        Ok(())
    }

    /// To be called while the replica has caught up with its peers, and all that it copied from them is durable.
    pub fn dispose_of_stranded_files(&mut self) {
        if self.segments.has_stranded() {
            let index = self.synced_index();
            self.segments.dispose_of_stranded(Position { index, term: self.term_at(index).unwrap_or(0) });
        }
    }

    /// Leaves an operator a copy of the entries that another log may replace.
    pub fn set_aside_uncommitted(&mut self) {
        let (commit, last) = (self.commit(), self.last().index);
        let record = |(entry, index)| Record::Entry { index, commit, entry };
        match self.entries(commit + 1..=last, u64::MAX) {
            Ok(entries) => self.segments.set_aside(entries.into_iter().zip(commit + 1..).map(record)),
            Err(failure) => self.failure.set(Some(failure)),
        }
    }

    pub fn end_before_damage(&self) -> Option<Position> {
        self.segments.end_before_damage().filter(|end| recency(*end) > recency(self.last()))
    }

    /// Whether sound entries lie beyond damage, and are more recent than the log.
    pub fn has_remnants(&self) -> bool {
        recency(self.segments.remnants.end) > recency(self.last())
    }

    /// Those of them that continue the log as it now is. Each is given only once.
    pub fn take_remnants(&mut self, limit_bytes: u64) -> Vec<LogEntry> {
        self.segments.remnants.take_after(self.index.last(), limit_bytes, &*self.disk)
    }

    fn has_unsynced_incarnations(&self) -> bool {
        self.synced_incarnations != self.index.incarnations
    }

    pub fn commit(&self) -> u64 {
        self.index.commit
    }

    pub fn base(&self) -> &Base {
        &self.index.base
    }

    pub fn last(&self) -> Position {
        self.index.last()
    }

    pub fn term_at(&self, index: u64) -> Option<u64> {
        let base = self.base().position;
        if index == base.index { Some(base.term) } else { self.index.slot(index).map(|slot| slot.term) }
    }

    pub fn members_at(&self, index: u64) -> &Members {
        self.index.members_at(index)
    }

    /// The membership in force: a change counts once it is known to be committed.
    pub fn members(&self) -> &Members {
        self.members_at(self.commit())
    }

    /// The index of the last change of membership, committed or not.
    pub fn last_change(&self) -> u64 {
        self.index.last_change()
    }

    /// The index of a change of membership that is not known to be committed.
    pub fn pending_change(&self) -> Option<u64> {
        Some(self.index.last_change()).filter(|index| *index > self.commit())
    }

    pub fn bytes_after(&self, index: u64) -> u64 {
        self.index.bytes_after(index)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.segments.disk_bytes()
    }

    pub fn written(&self) -> u64 {
        self.written
    }

    pub fn ballot_written(&self) -> u64 {
        self.ballot_written
    }

    pub fn synced(&self) -> u64 {
        self.synced
    }

    /// The entries up to here are durable, or have been trimmed.
    pub fn synced_index(&self) -> u64 {
        let unsynced = self.cache.iter().rev().take_while(|(_, written)| *written > self.synced);
        self.last().index - unsynced.count() as u64
    }

    pub fn unsynced_bytes(&self) -> u64 {
        self.written - self.synced
    }

    fn write(&mut self, record: &Record) {
        self.written += u64::from(self.segments.write(record, &mut self.index).length);
    }

    /// Replaces the entries from `index` on. What is known of the commit index rides along, so that
    /// no log holds a change of membership without knowing that the one before is in force.
    pub fn append(&mut self, index: u64, entry: LogEntry, commit: u64) {
        assert!(index > self.commit(), "entry {index} would replace one committed by {}", self.commit());
        let terms = self.term_at(index - 1).unwrap_or(0)..=self.ballot().term;
        assert!(terms.contains(&entry.term), "entry {index} has term {}, not in {terms:?}", entry.term);
        let replaced = (self.last().index + 1 - index) as usize;
        self.cache.truncate(self.cache.len().saturating_sub(replaced));
        self.write(&Record::Entry { index, commit: commit.min(index), entry: entry.clone() });
        self.cache.push_back((entry, self.written));
    }

    /// A commit index alone is worth a sync only when it changes the membership.
    pub fn set_state(&mut self, ballot: Ballot, commit: u64) {
        assert!(self.ballot().term <= ballot.term, "term {} came after {}", ballot.term, self.ballot().term);
        let possible = self.commit()..=self.last().index;
        assert!(possible.contains(&commit), "the commit index {commit} is not in {possible:?}");
        if ballot != self.ballot() || (self.commit() + 1..=commit).contains(&self.index.last_change()) {
            self.write(&Record::State { ballot, commit });
            self.ballot_written = self.written;
        }
        self.index.commit = commit;
    }

    /// For a replica that is about to stop, and leaves no witness. It is to be called until it returns true.
    pub fn make_commit_durable(&mut self, me: NodeId) -> Result<bool, Fatal> {
        self.bear_witness(me, false, false)?;
        if std::mem::replace(&mut self.written_commit, self.index.commit) < self.commit() {
            self.write(&Record::State { ballot: self.ballot(), commit: self.commit() });
        }
        self.poll()?;
        Ok(self.unsynced_bytes() == 0)
    }

    pub fn raise_incarnation(&mut self, replica: NodeId, incarnation: Incarnation) {
        let mut incarnations = self.index.incarnations.clone();
        let known = incarnations.latest.insert(replica, incarnation);
        assert!(known < Some(incarnation), "{incarnation:?} of {replica} came after {known:?}");
        self.write(&Record::Incarnations(incarnations));
    }

    pub fn note_override(&mut self, forced: Override) {
        if !self.index.incarnations.overrides.contains(&forced) {
            let mut incarnations = self.index.incarnations.clone();
            incarnations.overrides.insert(forced);
            self.write(&Record::Incarnations(incarnations));
        }
    }

    pub fn trim(&mut self, index: u64, state: Bytes) {
        let term = self.term_at(index).expect("the new base is in the log");
        let members = self.members_at(index).clone();
        self.write(&Record::Trim(Base { position: Position { index, term }, members, state }));
        self.cache.drain(..self.cache.len().saturating_sub((self.last().index - index) as usize));
    }

    pub fn restate(&mut self, state: Bytes) {
        self.write(&Record::Trim(Base { state, ..self.base().clone() }));
        self.write(&Record::State { ballot: self.ballot(), commit: self.commit() });
    }

    pub fn install(&mut self, base: Base) {
        assert!(
            self.commit() <= base.position.index,
            "{:?} would undo commits up to {}",
            base.position,
            self.commit()
        );
        self.write(&Record::Install(base));
        self.cache.clear();
    }

    /// Starts to sync what has been written, unless a sync is under way.
    pub fn submit(&mut self, waker: &Waker) -> bool {
        let starts = self.syncing.is_none() && self.segments.has_batch();
        if starts {
            self.write_rollback_counters();
            let (base_index, base_sequence) = (self.base().position.index, self.index.base_sequence);
            let incarnations = self.has_unsynced_incarnations().then(|| self.index.incarnations.clone());
            self.syncing = Some(Sync {
                written: self.written,
                end: self.segments.end(),
                last: self.last(),
                base_index,
                base_sequence,
                incarnations,
            });
            self.disk.submit(self.segments.take_batch(), waker);
        }
        starts
    }

    /// If a sync has finished, returns the last position that it covered, and whether it had new incarnations.
    pub fn poll(&mut self) -> Result<Option<(Position, bool)>, Fatal> {
        if let Some(failure) = self.failure.take() {
            return Err(failure);
        }
        let finished = self.syncing.is_some() && self.disk.take_completion()?;
        let Some(sync) = self.syncing.take_if(|_| finished) else { return Ok(None) };
        (self.synced, self.synced_end) = (sync.written, sync.end);
        self.segments.release(sync.base_index, sync.base_sequence);
        let evictable = self.synced.saturating_sub(self.cache_bytes);
        self.cache.drain(..self.cache.partition_point(|(_, written)| *written <= evictable));
        let entries = self.last().index - self.base().position.index;
        assert!(self.cache.len() as u64 <= entries, "{} of {entries} entries are cached", self.cache.len());
        let has_incarnations =
            sync.incarnations.map(|incarnations| self.synced_incarnations = incarnations).is_some();
        Ok(Some((sync.last, has_incarnations)))
    }

    /// The first of the entries at `indexes`, and as many more as fit in `limit_bytes`.
    pub fn entries(&self, indexes: RangeInclusive<u64>, limit_bytes: u64) -> Result<Vec<LogEntry>, Fatal> {
        let first_cached = self.last().index + 1 - self.cache.len() as u64;
        let (mut cold, mut cached, mut bytes) = (Vec::new(), Vec::new(), 0);
        for index in indexes.clone() {
            let location = self.index.slot(index).expect("the entry is in the log").location;
            bytes += u64::from(location.length);
            if bytes > limit_bytes && index > *indexes.start() {
                break;
            }
            match index.checked_sub(first_cached) {
                Some(place) => cached.push(self.cache[place as usize].0.clone()),
                None => cold.push(location),
            }
        }
        let mut entries = Vec::new();
        for locations in cold.chunk_by(|one, next| one.sequence == next.sequence) {
            for record in self.segments.read(&*self.disk, locations)? {
                let Record::Entry { entry, .. } = record else { panic!("{record:?} is where an entry was") };
                entries.push(entry);
            }
        }
        cached.splice(..0, entries);
        Ok(cached)
    }

    /// Like [`Self::entries`], as the group's owner sees them: a change of membership is empty.
    pub fn commands(
        &self,
        indexes: RangeInclusive<u64>,
        limit_bytes: u64,
    ) -> Result<Vec<(Position, Bytes)>, Fatal> {
        let command = |(LogEntry { term, content }, index)| match content {
            Content::Command(data) => (Position { index, term }, data),
            Content::Members(_) => (Position { index, term }, Bytes::new()),
        };
        Ok(self.entries(indexes.clone(), limit_bytes)?.into_iter().zip(indexes).map(command).collect())
    }
}
