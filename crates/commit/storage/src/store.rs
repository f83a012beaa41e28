//! The rows that one node keeps, at every recent epoch.
//!
//! Invariants:
//! - The index has the rows of the keys that are *held* as of `applied`. It has no others but those of [`gaps`].
//! - Each commit carries the bookkeeping that describes it, so whichever commit a crash falls back to, the stream can resume from there.
//!
//! All writes go to the [`Index`], which has the versions. The engine keeps one plain value for each key.

mod ahead;
mod apply;
mod attach;
mod damage;
mod departures;
mod gaps;
mod job;
mod logging;
mod salvage;

pub use ahead::Ahead;
pub use apply::{PendingEpoch, Progress};
pub use attach::Unsettled;
pub use gaps::{Gap, PageLimit};

use crate::Config;
use crate::change_log::ChangeLog;
use crate::empty_ranges::EmptyRangeCache;
use crate::engine::{Effort, Engine, Error, Result, Snapshot, Walk};
use crate::fold::{bring_up_to_date, by_key, emptied};
use crate::holds::Holds;
use crate::index::{Batch, Index, Rows, Stamp};
use crate::pace::Pace;
use crate::record::Record;
use crate::row_log::RowLog;
use bytes::Bytes;
use gaps::Gaps;
use protocol::{
    Changes, Context, CutId, Epoch, Era, Key, KeyRange, KeySet, NodeId, Operation, TableId, Time, Timeline,
    Topology, codec, timing,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;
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

    fn save(&self, index: &mut Index<impl Snapshot>) {
        Record::Replica.write(&self.keys.start, self, index);
    }
}

/// The store as of one epoch.
pub struct View<'a, S> {
    pub rows: Rows<'a, S>,
    /// The keys for which the rows are right.
    pub held: &'a KeySet,
}

impl<S: Snapshot> View<'_, S> {
    pub fn digest(&self, keys: &KeyRange, since: Epoch) -> Result<Option<u64>> {
        let replica: Option<Replica> = Record::Replica.read(&keys.start, &self.rows)?;
        Ok(replica.filter(|replica| replica.keys == *keys && replica.since == since).and_then(|it| it.digest))
    }
}

pub struct Store<E: Engine> {
    pub engine: E,
    pub index: Index<E::Snapshot>,
    pub empty_ranges: EmptyRangeCache,
    pub holds: Holds<E>,
    pub log: ChangeLog,
    pub row_log: RowLog,
    /// The keys that the row log follows, and that are not held.
    logged_without_rows: KeySet,
    owner: Owner,
    applied: Epoch,
    is_amid_epoch: bool,
    /// What that epoch is waiting for.
    job: Option<job::Job>,
    pub attaching: Option<attach::Attaching>,
    unsettled: Unsettled,
    /// From the beginning of a large epoch until the node has caught up.
    pub ahead: Option<Ahead>,
    /// All that is applied is of the history up to this cut, which may be a later one.
    pub history: CutId,
    /// Earlier versions have gone with a restart, or for lack of disk, but for those of holds.
    lost_before: Epoch,
    held: Arc<KeySet>,
    gaps: Gaps,
    /// In key order.
    replicas: Vec<Replica>,
    topology_version: Option<u64>,
    /// How many times the usual size a page for a peer has.
    peer_page_factor: usize,
    /// Earlier epochs can be read only if they are held…
    oldest: Epoch,
    /// …or if they are no earlier than this, since when nothing has changed.
    changed_at: Epoch,
    /// What has been held, from each epoch of the retention at which that changed. Empty only until the store is loaded.
    held_since: VecDeque<(Epoch, Arc<KeySet>)>,
    commits: u64,
    pub rows_written: u64,
    pub attached_files: u64,
    config: Config,
}

impl<E: Engine> Store<E> {
    pub fn new(engine: E, config: &Config, owner: Owner) -> Store<E> {
        let (held, held_since, replicas, gaps, log) = Default::default();
        Store {
            engine,
            index: Index::new(config),
            empty_ranges: EmptyRangeCache::new(config.least_empty_range_rows),
            owner,
            applied: Epoch(0),
            is_amid_epoch: false,
            job: None,
            attaching: None,
            unsettled: Unsettled::default(),
            ahead: None,
            history: CutId::default(),
            lost_before: Epoch(0),
            oldest: Epoch(0),
            changed_at: Epoch(0),
            held,
            held_since,
            replicas,
            topology_version: None,
            peer_page_factor: 1,
            gaps,
            log,
            row_log: RowLog::default(),
            logged_without_rows: KeySet::default(),
            holds: Holds::new(config.clone()),
            commits: 0,
            rows_written: 0,
            attached_files: 0,
            config: config.clone(),
        }
    }

    /// Resumes from what the engine has. Returns false if it has nothing.
    pub fn load(&mut self) -> Result<bool> {
        self.unload();
        let rows = self.engine.commit()?;
        Record::refuse_unknown_kinds(&rows)?;
        match Record::Owner.read::<Owner>(&[], &rows)? {
            None => {
                self.index.open(rows, Stamp::default());
                return Ok(false);
            }
            Some(owner) if owner == self.owner => {}
            Some(other) => {
                return Err(Error::Failed(format!("the disk is {other:?}'s, not {:?}'s", self.owner)));
            }
        }
        self.unsettled = Unsettled::read(&rows)?;
        let rows = self.unsettled.clear(rows, &mut self.engine)?;
        self.applied = Record::Applied.read(&[], &rows)?.unwrap_or_default();
        [self.lost_before, self.oldest, self.changed_at] = [self.applied; 3];
        self.held = Record::Held.read(&[], &rows)?.unwrap_or_default();
        self.gaps = Gaps::new(Record::Gaps.read(&[], &rows)?.unwrap_or_default());
        self.log = ChangeLog::load(&rows)?;
        self.row_log = RowLog::load(&rows)?;
        self.logged_without_rows = self.row_log.logged().without(&self.held);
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
        self.held_since.push_back((self.applied, self.held.clone()));
        self.index.open(rows, Stamp::of(self.applied));
        Ok(true)
    }

    /// Must follow [`Self::load`], whatever that returned. A crash may have kept an ingested file, and lost the commit
    /// by which its keys were held.
    pub fn delete_stray_rows(&mut self) -> Result<()> {
        let all = KeySet::from_iter([KeyRange::all()]);
        for strays in all.without(&self.held).without(self.gaps.keys()).ranges() {
            if !self.index.newest().first_keys(strays, 1)?.is_empty() {
                tracing::info!(?strays, "deleting copied rows that a crash has left unaccounted for");
                self.index.delete_range(strays);
            }
        }
        self.row_log.forget_after(self.applied, &mut self.index);
        self.index.commit();
        Ok(())
    }

    /// Forgets everything, until [`Self::begin`].
    pub fn erase(&mut self) -> Result<()> {
        self.unload();
        self.lost_before = Epoch(0);
        self.engine.erase()?;
        self.load().map(drop)
    }

    /// Returns what has been committed, and may not have reached the engine.
    fn unload(&mut self) -> Batch {
        self.job.take().into_iter().for_each(job::Job::abandon);
        let mut unflushed = std::mem::replace(&mut self.index, Index::new(&self.config)).close();
        if self.has_begun() {
            record_position((self.applied, self.history), &mut unflushed);
        }
        (self.held, self.replicas, self.held_since, self.topology_version) = Default::default();
        (self.gaps, self.log, self.row_log, self.ahead, self.is_amid_epoch) = Default::default();
        (self.attaching, self.unsettled, self.logged_without_rows) = Default::default();
        self.holds.unload();
        (self.applied, self.oldest) = Default::default();
        self.empty_ranges.forget_all();
        unflushed
    }

    /// Starts an empty store at `epoch`. Epoch 0 is the only one at which no rows is all the rows.
    pub fn begin(&mut self, epoch: Epoch, topology: &Topology) -> Result<()> {
        assert!(!self.has_begun(), "only an empty store can begin");
        (self.applied, self.oldest) = (epoch, epoch);
        self.index.enter(epoch);
        Record::Owner.write(&[], &self.owner, &mut self.index);
        self.stage_assignment(topology);
        if epoch == Epoch(0) {
            self.set_held(self.assigned());
            self.held.ranges().iter().for_each(|keys| self.index.note_empty(keys));
        }
        self.publish(epoch)
    }

    pub fn lost_before(&self) -> Epoch {
        self.lost_before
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
        !self.held_since.is_empty()
    }

    /// How many commits have changed it since it was opened.
    pub fn commits(&self) -> u64 {
        self.commits
    }

    /// The store as of `epoch`, if that is between the oldest kept and the newest applied.
    #[inline]
    pub fn at(&self, epoch: Epoch) -> Option<View<'_, E::Snapshot>> {
        if epoch > self.applied {
            return None;
        }
        if epoch < self.oldest.min(self.changed_at) {
            return self.holds.view(epoch, &self.index);
        }
        let epoch = epoch.max(self.oldest);
        let later = self.held_since.partition_point(|(since, _)| *since <= epoch);
        let (_, held) = self.held_since.get(later.checked_sub(1)?)?;
        Some(View { rows: self.index.at(Stamp::of(epoch)), held })
    }

    /// As [`Self::at`], or else as far as it has looked ahead. That is only for rows, and not for the bookkeeping.
    #[inline]
    pub fn rows_at(&self, epoch: Epoch) -> Option<View<'_, E::Snapshot>> {
        match self.ahead.as_ref().filter(|ahead| self.applied < epoch && epoch <= ahead.through) {
            Some(ahead) => Some(View { rows: self.index.at(Stamp::of(epoch)), held: &ahead.known }),
            None => self.at(epoch),
        }
    }

    /// Looks up in the newest rows what would have spared this turn's readers some work.
    pub fn learn_from_reads(&mut self, pace: &Pace, context: &Context) -> Result<()> {
        self.index.learn_from_misses(&self.held, &self.engine, pace, context)?;
        // A row that has been written with a later stamp would never cut the stretch.
        if let Some((wished, filters)) = self.empty_ranges.take_wish()
            && !self.is_amid_epoch
            && self.ahead.is_none()
            && let Some(keys) = self.held.around(&wished.start).and_then(|held| held.intersection(&wished))
        {
            let now = self.held_since.back().map_or(self.applied, |(since, _)| self.applied.max(*since));
            self.empty_ranges.learn(keys, filters, &self.index.newest(), now)?;
        }
        Ok(())
    }

    /// Reads rows into the cache that nobody has asked for yet. Returns when it wants to go on.
    pub fn warm_up(&mut self, pace: &Pace, context: &Context) -> Time {
        self.index.warm_up(&self.held, &self.engine, pace, context)
    }

    pub fn hold(&mut self, epoch: Epoch, now: Time) {
        if let Some((stamp, held)) = self.at(epoch).map(|view| (view.rows.stamp(), view.held.clone())) {
            self.holds.renew(epoch, stamp, held, now);
        }
    }

    /// How many times the usual size a page for `asker` has. A peer that catches up asks for one at a time, so between
    /// regions they are larger. A gateway's are not, since its short reads would queue behind them.
    pub fn page_factor(&self, asker: NodeId) -> usize {
        if asker.is_visitor() { 1 } else { self.peer_page_factor }
    }

    /// Takes on the ranges that a newer topology gives this node, and drops the others. Returns
    /// whether anything changed. The topology must come no later than the epochs that follow it.
    pub fn assign(&mut self, topology: &Topology) -> Result<bool> {
        self.peer_page_factor =
            1 + topology.distance.min(timing::STALL).div_duration_f64(2 * timing::JITTER) as usize;
        if self.topology_version >= Some(topology.version) {
            return Ok(false);
        }
        if topology.has_lost(self.era(), self.applied) {
            return Err(Error::Forked);
        }
        let before = self.replicas.clone();
        self.stage_assignment(topology);
        let dropped = self.held.union(self.gaps.keys()).without(&self.assigned());
        for keys in dropped.ranges() {
            // A needless deletion has the last level compacted, and files that are attached meanwhile cannot get there.
            let first = self.index.newest().first_keys_with(keys, 1, Effort::Disk);
            if self.index.has_entries(keys) || !first.is_ok_and(|first| first.is_empty()) {
                self.index.delete_range(keys);
            }
        }
        if !dropped.ranges().is_empty() {
            self.empty_ranges.forget_all();
        }
        self.forget_unsettled(&self.unsettled.keys().without(&self.assigned()));
        self.set_held(self.held.without(&dropped));
        self.set_gaps(self.gaps.without(&dropped));
        self.publish_between_epochs()?;
        Ok(before != self.replicas)
    }

    fn stage_assignment(&mut self, topology: &Topology) {
        let (me, before) = (self.owner.node, std::mem::take(&mut self.replicas));
        before.iter().for_each(|replica| self.index.delete(&Record::Replica.key(&replica.keys.start)));
        for (keys, spec) in topology.ranges.pieces() {
            if spec.all_replicas().any(|node| node == me) {
                let known = before.iter().find(|old| old.keys == *keys && old.since == spec.since);
                let digest = known.map_or((self.applied <= spec.since).then_some(0), |old| old.digest);
                let replica = Replica { keys: keys.clone(), since: spec.since, digest };
                replica.save(&mut self.index);
                self.replicas.push(replica);
            }
        }
        self.topology_version = Some(topology.version);
        Record::TopologyVersion.write(&[], &topology.version, &mut self.index);
        self.log.follow(&self.assigned(), self.applied, &mut self.index);
        let oldest_slot = topology.slots.values().map(|slot| slot.after).min();
        self.row_log.want_after(oldest_slot, self.applied, &mut self.index);
    }

    /// Notes that nothing changed up to `epoch`, and stops answering for the epochs before `oldest`.
    pub fn advance(&mut self, epoch: Epoch, oldest: Epoch) {
        assert!(self.applied <= epoch, "{epoch} came after {}", self.applied);
        if self.applied < epoch {
            self.index.enter(epoch);
            self.index.commit();
        }
        (self.applied, self.oldest) = (epoch, self.oldest.max(oldest));
        self.empty_ranges.forget_unused(epoch);
    }

    /// Stops answering for the oldest epochs, so that the versions of the others take `bytes` and reach back `age` at
    /// most. The last moments stay, or no read could be answered.
    pub fn shorten_history(&mut self, bytes: u64, age: Duration) {
        let oldest = self.index.oldest_within(bytes).map_or(Epoch(0), Stamp::next_epoch);
        let oldest = oldest.max(self.applied.before(age)).min(self.applied.before(self.config.most_lag));
        if oldest > self.oldest {
            (self.oldest, self.lost_before) = (oldest, oldest);
        }
    }

    /// Frees what only the epochs need that can no longer be read.
    pub fn release_history(&mut self) {
        while self.held_since.get(1).is_some_and(|(since, _)| *since <= self.oldest) {
            self.held_since.pop_front();
        }
        let is_held = |stamps| self.holds.needs_history(stamps);
        self.index.release_history(Stamp::of(self.oldest), is_held, &self.engine);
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
        self.index.note_empty(&keys);
        rows.for_each(|(key, row)| self.index.put(key, row));
        self.set_held(self.held.with(keys));
        self.publish_between_epochs()
    }

    /// Like [`Self::install_rows`], for rows that are in a finished file, if there are any. See [`Index::can_ingest`].
    pub fn install_file(
        &mut self,
        keys: KeyRange,
        file: Option<E::File>,
        missed: &[(Epoch, Changes)],
    ) -> Result<()> {
        let Some(file) = file else { return self.install_rows(keys, Vec::new(), missed) };
        let is_new = !self.held.overlaps(&keys) && !self.gaps.keys().overlaps(&keys);
        assert!(is_new, "a file of {keys:?} is copied over old rows");
        assert!(self.index.can_ingest(&keys), "a file of {keys:?} comes at the wrong time");
        self.index.ingest(&keys, file, &mut self.engine)?;
        let (copied, wanted) = (self.index.next_stamp(), KeySet::from_iter([keys.clone()]));
        let mut rows = BTreeMap::new();
        for (key, operations) in missed.iter().flat_map(|(_, changes)| by_key(changes)) {
            for table in wanted.within(emptied(key, &operations)).ranges() {
                self.index.delete_range(table);
            }
            if keys.contains(key) && !rows.contains_key(key) {
                let needs_row = !matches!(operations[0], Operation::Put(_) | Operation::Load(_));
                rows.insert(Key::from(key), if needs_row { self.index.at(copied).get(key)? } else { None });
            }
        }
        bring_up_to_date(&mut rows, |key| keys.contains(key), missed)?;
        for (key, row) in rows {
            match row {
                Some(row) => self.index.put(&key, &row),
                None => self.index.delete(&key),
            }
        }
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
        replica.save(&mut self.index);
        self.publish_between_epochs()
    }

    /// Starts to hand the engine everything up to `applied`.
    pub fn start_flush(&mut self) -> Result<()> {
        let position = (self.applied, self.history);
        self.index.start_flush(&mut self.engine, |batch| record_position(position, batch))
    }

    fn set_held(&mut self, held: KeySet) {
        self.held = Arc::new(held);
        self.record_held();
        self.review_logged_keys();
    }

    fn record_held(&mut self) {
        Record::Held.write(&[], &self.recorded_as_held(), &mut self.index);
    }

    /// What a start would hold after the next flush.
    pub fn recorded_as_held(&self) -> KeySet {
        self.held.without(&self.unsettled.replaced)
    }

    fn commit(&mut self, shown_from: Epoch) {
        self.index.commit();
        self.changed_at = shown_from;
        self.commits += 1;
    }

    /// Commits a change of what is held, which shows from the next epoch on.
    fn publish_between_epochs(&mut self) -> Result<()> {
        let strays = self.held.union(self.gaps.keys()).without(&self.assigned());
        assert!(strays.is_empty(), "{strays:?} are kept, and not assigned");
        let both = self.held.intersection(self.gaps.keys());
        assert!(both.is_empty(), "{both:?} are held, and in a gap");
        self.publish(Epoch(self.applied.0 + 1))
    }

    /// Commits, and shows readers what is held now from `epoch` on.
    fn publish(&mut self, epoch: Epoch) -> Result<()> {
        let last = self.held_since.back().map_or(epoch, |(since, _)| *since);
        assert!(last <= epoch, "a version of {epoch} came after one of {last}");
        self.held_since.pop_back_if(|(since, _)| *since == epoch);
        self.held_since.push_back((epoch, self.held.clone()));
        self.commit(epoch);
        Ok(())
    }
}

/// Tells whoever finds `batch` as the engine's last where the stream resumes.
fn record_position((applied, history): (Epoch, CutId), batch: &mut Batch) {
    batch.put(&Record::Applied.key(&[]), &codec::encode(&applied));
    batch.put(&Record::Applied.key(HISTORY), &codec::encode(&history));
}
