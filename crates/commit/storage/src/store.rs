//! The rows that one node keeps, at every recent epoch.
//!
//! Invariants:
//! - The engine has the rows of the keys that are *held* as of `applied`. It has no others but those of [`gaps`].
//! - Each commit to the engine carries the bookkeeping that describes it, so whichever commit a
//!   crash falls back to, the stream can resume from there.
//!
//! The engine keeps one plain value for each key. Older versions are the engine's own snapshots,
//! one for each epoch that changed anything, so they need no encoding and no garbage collector.

mod ahead;
mod damage;
mod departures;
mod gaps;
mod large;
mod logging;

pub use ahead::Ahead;
pub use gaps::{Gap, PageLimit};
pub use large::{LargeEpoch, Progress};

use crate::Config;
use crate::cache::{Cache, Cached};
use crate::change_log::ChangeLog;
use crate::empty_ranges::EmptyRangeCache;
use crate::engine::{Engine, Error, Result, Snapshot, Walk};
use crate::fold::{Operations, Outcome, bring_up_to_date, by_key, emptied, fold};
use crate::holds::Holds;
use crate::record::Record;
use crate::row_log::RowLog;
use crate::version::Version;
use bytes::Bytes;
use gaps::Gaps;
use protocol::{
    Changes, CutId, Epoch, Era, Key, KeyRange, KeySet, NodeId, Operation, TableId, Time, Timeline, Topology,
    codec,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The suffix under which [`Store::history`] is kept beside the applied epoch.
const HISTORY: &[u8] = b"cut";

/// Whose disk this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub format: u16,
    pub cluster: u64,
    pub node: NodeId,
}

/// A range that the topology gives to this node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub keys: KeyRange,
    pub since: Epoch,
    /// Sums a hash of each epoch after `since`: its number, and its changes in their order. `None`
    /// until it is copied from a peer replica, if this node did not see them all.
    pub digest: Option<u64>,
}

impl Replica {
    /// Adds an epoch's changes to this range. Returns whether that changed the digest.
    fn absorb(&mut self, epoch: Epoch, changes: &Changes) -> bool {
        let Some(digest) = self.digest.as_mut().filter(|_| epoch > self.since && !changes.is_empty()) else {
            return false;
        };
        *digest = digest.wrapping_add(xxh3_64_with_seed(changes.as_bytes(), epoch.0));
        true
    }

    fn save(&self, engine: &mut impl Engine) {
        Record::Replica.write(&self.keys.start, self, engine);
    }
}

impl<S: Snapshot> Version<S> {
    pub fn digest(&self, keys: &KeyRange, since: Epoch) -> Result<Option<u64>> {
        let replica: Option<Replica> = Record::Replica.read(&keys.start, &self.rows)?;
        Ok(replica.filter(|replica| replica.keys == *keys && replica.since == since).and_then(|it| it.digest))
    }
}

type Shared<E> = Arc<Version<<E as Engine>::Snapshot>>;

pub struct Store<E: Engine> {
    pub engine: E,
    pub cache: Cache,
    pub empty_ranges: EmptyRangeCache,
    pub holds: Holds<E>,
    pub log: ChangeLog,
    pub row_log: RowLog,
    owner: Owner,
    applied: Epoch,
    /// All that is applied is of the history up to this cut, which may be a later one.
    pub history: CutId,
    /// What the disk had applied when it was opened. All earlier versions are lost, but for those of holds.
    loaded_at: Epoch,
    held: Arc<KeySet>,
    gaps: Gaps,
    /// Keys that have moved away, and may still take room in the cache.
    unswept: KeySet,
    /// In key order.
    replicas: Vec<Replica>,
    topology_version: Option<u64>,
    /// Oldest first. Empty only until the store is loaded. At most one for each epoch of the retention.
    versions: VecDeque<Shared<E>>,
    commits: u64,
    most_rows_deleted_singly: usize,
    logged_bytes_per_commit: usize,
    most_foreseen_keys: usize,
    most_foreseen_bytes: usize,
}

impl<E: Engine> Store<E> {
    pub fn new(engine: E, config: &Config, owner: Owner) -> Store<E> {
        let (held, unswept, replicas, versions, gaps, log) = Default::default();
        Store {
            engine,
            cache: Cache::new(config.cache_bytes, config.cache_block_bytes),
            empty_ranges: EmptyRangeCache::new(config.least_empty_range_rows),
            owner,
            applied: Epoch(0),
            history: CutId::default(),
            loaded_at: Epoch(0),
            held,
            unswept,
            replicas,
            topology_version: None,
            versions,
            gaps,
            log,
            row_log: RowLog::default(),
            holds: Holds::new(config.clone()),
            commits: 0,
            most_rows_deleted_singly: config.most_rows_deleted_singly,
            logged_bytes_per_commit: config.page_bytes,
            most_foreseen_keys: config.most_foreseen_keys,
            most_foreseen_bytes: config.most_foreseen_bytes,
        }
    }

    /// Resumes from what the engine has. Returns false if it has nothing.
    pub fn load(&mut self) -> Result<bool> {
        let rows = self.engine.commit()?;
        Record::refuse_unknown_kinds(&rows)?;
        match Record::Owner.read::<Owner>(&[], &rows)? {
            None => return Ok(false),
            Some(owner) if owner == self.owner => {}
            Some(other) => {
                return Err(Error::Failed(format!("the disk is {other:?}'s, not {:?}'s", self.owner)));
            }
        }
        self.applied = Record::Applied.read(&[], &rows)?.unwrap_or_default();
        self.loaded_at = self.applied;
        self.held = Record::Held.read(&[], &rows)?.unwrap_or_default();
        self.gaps = Gaps::new(Record::Gaps.read(&[], &rows)?.unwrap_or_default());
        self.log = ChangeLog::load(&rows)?;
        self.row_log = RowLog::load(&rows)?;
        self.topology_version = Record::TopologyVersion.read(&[], &rows)?;
        let of_format_7 =
            CutId { timeline: Timeline::default().in_era(self.era()), epoch: self.applied, digest: 0 };
        self.history = Record::Applied.read(HISTORY, &rows)?.unwrap_or(of_format_7);
        let mut replicas = Vec::new();
        rows.scan(&Record::Replica.all(), Walk::default(), |_, value| {
            replicas.push(codec::decode(value));
            ControlFlow::Continue(())
        })?;
        self.replicas = replicas.into_iter().collect::<std::result::Result<_, _>>()?;
        self.versions.push_back(Arc::new(Version { epoch: self.applied, rows, held: self.held.clone() }));
        Ok(true)
    }

    /// Must follow [`Self::load`], whatever that returned. A crash may have kept an ingested file, and lost the commit
    /// by which its keys were held.
    pub fn delete_stray_rows(&mut self) -> Result<()> {
        let (rows, all) = (self.engine.commit()?, KeySet::from_iter([KeyRange::all()]));
        for strays in all.without(&self.held).without(self.gaps.keys()).ranges() {
            if !rows.first_keys(strays, 1)?.is_empty() {
                tracing::info!(?strays, "deleting copied rows that a crash has left unaccounted for");
                self.engine.delete_range(strays);
            }
        }
        self.row_log.forget_after(self.applied, &mut self.engine);
        self.engine.commit().map(drop)
    }

    /// Forgets everything, until [`Self::begin`].
    pub fn erase(&mut self) -> Result<()> {
        self.unload();
        self.loaded_at = Epoch(0);
        self.engine.erase()
    }

    fn unload(&mut self) {
        self.engine.discard_staged();
        (self.held, self.replicas, self.versions, self.topology_version) = Default::default();
        (self.gaps, self.log, self.row_log) = Default::default();
        self.holds.unload();
        self.applied = Epoch(0);
        self.cache.forget(&KeyRange::all());
        self.empty_ranges.forget_all();
    }

    /// Starts an empty store at `epoch`. Epoch 0 is the only one at which no rows is all the rows.
    pub fn begin(&mut self, epoch: Epoch, topology: &Topology) -> Result<()> {
        assert!(!self.has_begun(), "only an empty store can begin");
        self.applied = epoch;
        Record::Owner.write(&[], &self.owner, &mut self.engine);
        self.stage_assignment(topology);
        if epoch == Epoch(0) {
            self.set_held(self.assigned());
            self.held
                .ranges()
                .iter()
                .for_each(|keys| self.cache.cover(keys.clone(), std::iter::empty(), epoch));
        }
        self.publish(epoch)
    }

    pub fn loaded_at(&self) -> Epoch {
        self.loaded_at
    }

    pub fn applied(&self) -> Epoch {
        self.applied
    }

    /// The one in which it has got to [`Self::applied`].
    pub fn era(&self) -> Era {
        Era::of(self.topology_version.unwrap_or(0))
    }

    pub fn held(&self) -> &KeySet {
        &self.held
    }

    pub fn replicas(&self) -> &[Replica] {
        &self.replicas
    }

    pub fn assigned(&self) -> KeySet {
        self.replicas.iter().map(|replica| replica.keys.clone()).collect()
    }

    /// The keys whose changes it needs: the assigned ones, and those that empty the tables of their buckets.
    pub fn followed(&self) -> KeySet {
        let assigned = self.assigned();
        let buckets = assigned.ranges().iter().map(|keys| keys.start.bucket());
        assigned
            .union(&buckets.map(|it| KeyRange::with_prefix(Key::new(it, TableId::EMPTIED, &[]))).collect())
    }

    /// Whether it has both its rows and its digest.
    pub fn is_whole(&self, replica: &Replica) -> bool {
        replica.digest.is_some() && self.held.covers(&replica.keys)
    }

    pub fn whole(&self) -> KeySet {
        self.replicas.iter().filter(|it| self.is_whole(it)).map(|replica| replica.keys.clone()).collect()
    }

    pub fn has_begun(&self) -> bool {
        !self.versions.is_empty()
    }

    /// How many commits have changed it since it was opened.
    pub fn commits(&self) -> u64 {
        self.commits
    }

    pub fn version_count(&self) -> usize {
        self.versions.len()
    }

    /// The store as of `epoch`, if that is between the oldest kept and the newest applied.
    pub fn at(&self, epoch: Epoch) -> Option<&Shared<E>> {
        if epoch > self.applied {
            return None;
        }
        // Nearly every read is of one of the last few epochs.
        let recent = self.versions.iter().rev().take(8).find(|version| version.epoch <= epoch);
        recent.or_else(|| match self.versions.partition_point(|version| version.epoch <= epoch) {
            0 => self.holds.get(epoch),
            later => self.versions.get(later - 1),
        })
    }

    /// The rows of a version from [`Self::at`], through the cache.
    pub fn rows<'a>(&'a self, version: &'a Version<E::Snapshot>, epoch: Epoch) -> Cached<'a, E::Snapshot> {
        self.cache.over(&version.rows, epoch)
    }

    /// Looks up in the newest rows what would have spared this turn's readers some work.
    pub fn learn_from_reads(&mut self) -> Result<()> {
        let Some(newest) = self.versions.back() else { return Ok(()) };
        let held_from = |start: Key| Some(KeyRange { end: self.held.around(&start)?.end.clone(), start });
        if let Some(keys) = self.cache.take_wish().and_then(held_from) {
            self.cache.fill(keys, &newest.rows, newest.epoch)?;
        }
        if let Some((wished, filters)) = self.empty_ranges.take_wish()
            && let Some(keys) = held_from(wished.start.clone()).and_then(|held| held.intersection(&wished))
        {
            let now = self.applied.max(newest.epoch);
            self.empty_ranges.learn(keys, filters, &self.cache.over(&newest.rows, now), now)?;
        }
        Ok(())
    }

    /// Frees a little of what the cache has of dropped ranges.
    pub fn sweep(&mut self, most_blocks: usize) {
        if let Some(keys) = self.unswept.ranges().first()
            && !self.cache.forget_some(keys, most_blocks)
        {
            self.unswept = self.unswept.without(&KeySet::from_iter([keys.clone()]));
        }
    }

    pub fn hold(&mut self, epoch: Epoch, now: Time) {
        if let Some(version) = self.at(epoch).cloned() {
            self.holds.renew(epoch, version, now);
        }
    }

    /// Takes on the ranges that a newer topology gives this node, and drops the others. Returns
    /// whether anything changed. The topology must come no later than the epochs that follow it.
    pub fn assign(&mut self, topology: &Topology) -> Result<bool> {
        if self.topology_version >= Some(topology.version) {
            return Ok(false);
        }
        if topology.has_lost(self.era(), self.applied) {
            return Err(Error::Forked);
        }
        let before = self.replicas.clone();
        self.stage_assignment(topology);
        let dropped = self.held.union(self.gaps.keys()).without(&self.assigned());
        dropped.ranges().iter().for_each(|keys| self.engine.delete_range(keys));
        let unswept: KeySet = dropped.ranges().iter().chain(self.unswept.ranges()).cloned().collect();
        self.unswept = unswept.without(&self.assigned());
        if !dropped.ranges().is_empty() {
            self.empty_ranges.forget_all();
        }
        self.set_held(self.held.without(&dropped));
        self.set_gaps(self.gaps.without(&dropped));
        self.publish_between_epochs()?;
        Ok(before != self.replicas)
    }

    fn stage_assignment(&mut self, topology: &Topology) {
        let (me, before) = (self.owner.node, std::mem::take(&mut self.replicas));
        before.iter().for_each(|replica| self.engine.delete(&Record::Replica.key(&replica.keys.start)));
        for (keys, spec) in topology.ranges.pieces() {
            if spec.all_replicas().any(|node| node == me) {
                let known = before.iter().find(|old| old.keys == *keys && old.since == spec.since);
                let digest = known.map_or((self.applied <= spec.since).then_some(0), |old| old.digest);
                let replica = Replica { keys: keys.clone(), since: spec.since, digest };
                replica.save(&mut self.engine);
                self.replicas.push(replica);
            }
        }
        self.topology_version = Some(topology.version);
        Record::TopologyVersion.write(&[], &topology.version, &mut self.engine);
        self.log.follow(&self.assigned(), self.applied, &mut self.engine);
        let oldest_slot = topology.slots.values().map(|slot| slot.after).min();
        self.row_log.want_after(oldest_slot, self.applied, &mut self.engine);
    }

    /// Applies all of one epoch's changes to the assigned keys, or none. Returns how many rows changed.
    pub fn apply(&mut self, epoch: Epoch, changes: &Changes) -> Result<u64> {
        assert!(self.applied < epoch, "{epoch} came after {}", self.applied);
        if self.row_log.is_wanted() {
            self.log_rows(epoch, changes)?;
        }
        let written = self.stage_rows(epoch, changes)?;
        self.stage_bookkeeping(epoch, changes);
        self.applied = epoch;
        self.publish(epoch).map(|()| written)
    }

    fn stage_rows(&mut self, epoch: Epoch, changes: &Changes) -> Result<u64> {
        let (mut written, caches_loads) = (0, self.cache.has_room_for_loads());
        // The last table and bucket that a load has put out of the cache, and whether all of its keys are held.
        let (mut uncached, mut is_held) = (&[][..], false);
        for (key, operations) in by_key(changes) {
            if let (&[Operation::Load(row)], Some(table)) =
                (&operations[..], key.first_chunk::<{ Key::PREFIX_LENGTH }>())
                && !caches_loads
            {
                if uncached != table {
                    let keys = KeyRange::with_prefix(table[..].into());
                    self.cache.forget(&keys);
                    (uncached, is_held) = (table, self.held.covers(&keys));
                }
                if is_held {
                    self.engine.put(key, row);
                    self.empty_ranges.write(key, row);
                    written += 1;
                    continue;
                }
            }
            if let Some(table) = emptied(key, &operations) {
                let stored = self.held.union(self.gaps.keys()).within(Some(table));
                stored.ranges().iter().try_for_each(|keys| self.empty(keys, epoch))?;
            }
            written += u64::from(self.write(key, operations, epoch)?);
        }
        Ok(written)
    }

    fn stage_bookkeeping(&mut self, epoch: Epoch, changes: &Changes) {
        self.log.append(epoch, changes, &mut self.engine);
        let mut slice = changes.slicer();
        for replica in &mut self.replicas {
            if replica.absorb(epoch, &slice(&replica.keys)) {
                replica.save(&mut self.engine);
            }
        }
    }

    fn newest(&self) -> &E::Snapshot {
        &self.versions.back().expect("a store is loaded before it is used").rows
    }

    /// Returns whether a row changed.
    fn write(&mut self, key: &[u8], operations: Operations, epoch: Epoch) -> Result<bool> {
        let is_held = self.held.around(key).is_some();
        if !is_held && self.gaps.keys().around(key).is_none() {
            return Ok(false);
        }
        match fold(key, operations, || self.cache.over(self.newest(), epoch).get(key)) {
            Ok(Outcome::Unchanged) => return Ok(false),
            Ok(Outcome::Deleted) => self.delete(key, epoch),
            Ok(Outcome::Row(row)) => {
                self.engine.put(key, &row);
                self.cache.write(key, Some(&row), epoch);
                self.empty_ranges.write(key, &row);
            }
            // A delta that does not fit shows that the row changed in a gap, so a peer's will take its place.
            Err(Error::Misfit(_)) if !is_held => return Ok(false),
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    fn delete(&mut self, key: &[u8], epoch: Epoch) {
        self.engine.delete(key);
        self.cache.write(key, None, epoch);
    }

    /// Deletes the rows that `keys` had at the last commit, in a time that does not depend on how many are on disk.
    fn empty(&mut self, keys: &KeyRange, epoch: Epoch) -> Result<()> {
        let rows = self.newest().first_keys(keys, self.most_rows_deleted_singly + 1)?;
        if rows.len() <= self.most_rows_deleted_singly {
            rows.iter().for_each(|key| self.delete(key, epoch));
        } else {
            self.engine.delete_range(keys);
            self.cache.forget(keys);
        }
        Ok(())
    }

    /// Notes that nothing changed up to `epoch`, and lets go of the versions before `oldest`.
    pub fn advance(&mut self, epoch: Epoch, oldest: Epoch) {
        assert!(self.applied <= epoch, "{epoch} came after {}", self.applied);
        self.applied = epoch;
        self.empty_ranges.forget_unused(epoch);
        while self.versions.get(1).is_some_and(|next| next.epoch <= oldest) {
            self.versions.pop_front();
        }
    }

    /// Starts to hold `keys`, given their rows at some epoch and all that was applied after it.
    pub fn install_rows(
        &mut self,
        keys: KeyRange,
        rows: Vec<(Key, Bytes)>,
        missed: &[(Epoch, Changes)],
    ) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        assert!(
            !self.held.overlaps(&keys) && !self.gaps.keys().overlaps(&keys),
            "{keys:?} are copied over old rows"
        );
        let mut rows: BTreeMap<_, _> = rows.into_iter().map(|(key, row)| (key, Some(row))).collect();
        bring_up_to_date(&mut rows, |key| keys.contains(key), missed)?;
        let rows = rows.range::<Key, _>(&keys.start..&keys.end);
        let rows = rows.filter_map(|(key, row)| Some((key, row.as_ref()?)));
        rows.clone().for_each(|(key, row)| self.engine.put(key, row));
        // Blocks may be left from an earlier stay.
        self.cache.forget(&keys);
        if !self.cache.is_full() {
            self.cache.cover(keys.clone(), rows, self.applied);
        }
        self.set_held(self.held.with(keys));
        self.publish_between_epochs()
    }

    /// Like [`Self::install_rows`], for rows that are in a finished file, if there are any.
    pub fn install_file(
        &mut self,
        keys: KeyRange,
        file: Option<E::File>,
        missed: &[(Epoch, Changes)],
    ) -> Result<()> {
        let Some(file) = file else { return self.install_rows(keys, Vec::new(), missed) };
        let is_new = !self.held.overlaps(&keys) && !self.gaps.keys().overlaps(&keys);
        assert!(is_new, "a file of {keys:?} is copied over old rows");
        self.engine.ingest(file)?;
        let (copied, wanted) = (self.commit()?, KeySet::from_iter([keys.clone()]));
        let mut rows = BTreeMap::new();
        for (key, operations) in missed.iter().flat_map(|(_, changes)| by_key(changes)) {
            for table in wanted.within(emptied(key, &operations)).ranges() {
                self.engine.delete_range(table);
            }
            if keys.contains(key) && !rows.contains_key(key) {
                let needs_row = !matches!(operations[0], Operation::Put(_) | Operation::Load(_));
                rows.insert(Key::from(key), if needs_row { copied.get(key)? } else { None });
            }
        }
        bring_up_to_date(&mut rows, |key| keys.contains(key), missed)?;
        for (key, row) in rows {
            match row {
                Some(row) => self.engine.put(&key, &row),
                None => self.engine.delete(&key),
            }
        }
        // The cache may have blocks of them from an earlier stay.
        self.cache.forget(&keys);
        self.set_held(self.held.with(keys));
        self.publish_between_epochs()
    }

    /// Like [`Self::install_rows`], for the digest of the range with these keys.
    pub fn install_digest(
        &mut self,
        keys: &KeyRange,
        digest: u64,
        missed: &[(Epoch, Changes)],
    ) -> Result<()> {
        let replica = self.replicas.iter_mut().find(|replica| replica.keys == *keys);
        let replica = replica.expect("a copy is given up when the assignment changes");
        replica.digest = Some(digest);
        for (epoch, changes) in missed {
            replica.absorb(*epoch, &changes.slice(keys));
        }
        replica.save(&mut self.engine);
        self.publish_between_epochs()
    }

    /// Starts to make everything up to `applied` durable.
    pub fn start_flush(&mut self) -> Result<()> {
        self.commit()?;
        self.engine.start_flush()
    }

    fn set_held(&mut self, held: KeySet) {
        Record::Held.write(&[], &held, &mut self.engine);
        self.held = Arc::new(held);
        self.review_logged_keys();
    }

    fn commit(&mut self) -> Result<E::Snapshot> {
        Record::Applied.write(&[], &self.applied, &mut self.engine);
        Record::Applied.write(HISTORY, &self.history, &mut self.engine);
        self.engine.commit()
    }

    /// Commits a change of what is held, which shows from the next epoch on.
    fn publish_between_epochs(&mut self) -> Result<()> {
        let strays = self.held.union(self.gaps.keys()).without(&self.assigned());
        assert!(strays.is_empty(), "{strays:?} are kept, and not assigned");
        let both = self.held.intersection(self.gaps.keys());
        assert!(both.is_empty(), "{both:?} are held, and in a gap");
        self.publish(Epoch(self.applied.0 + 1))
    }

    fn publish(&mut self, epoch: Epoch) -> Result<()> {
        let last = self.versions.back().map_or(epoch, |last| last.epoch);
        assert!(last <= epoch, "a version of {epoch} came after one of {last}");
        let version = Version { epoch, rows: self.commit()?, held: self.held.clone() };
        self.versions.pop_back_if(|last| last.epoch == epoch);
        self.versions.push_back(Arc::new(version));
        self.commits += 1;
        Ok(())
    }
}
