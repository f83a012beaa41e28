//! The rows that one node keeps, at every recent epoch.
//!
//! Invariants:
//! - The engine has rows only for the keys that are *held*, and has those as of `applied`.
//! - Each commit to the engine carries the bookkeeping that describes it, so whichever commit a
//!   crash falls back to, the stream can resume from there.
//!
//! The engine keeps one plain value for each key. Older versions are the engine's own snapshots,
//! one for each epoch that changed anything, so they need no encoding and no garbage collector.

use crate::Config;
use crate::barren::Barren;
use crate::cache::{Cache, Cached};
use crate::engine::{Engine, Error, Result, Snapshot, Walk};
use crate::fold::{Outcome, by_key, fold};
use crate::key_set::KeySet;
use bytes::Bytes;
use protocol::{Changes, Epoch, Key, KeyRange, NodeId, Topology, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MOST_PINNED: usize = 16;

/// Bookkeeping is stored after the last key that a row can have.
#[derive(Clone, Copy)]
enum Record {
    Owner,
    Applied,
    Held,
    TopologyVersion,
    /// One for each range, under its first key.
    Replica,
}

impl Record {
    fn key(self, suffix: &[u8]) -> Key {
        let mut key = Key::end();
        key.extend(&[self as u8]);
        key.extend(suffix);
        key
    }

    fn all(self) -> KeyRange {
        KeyRange::with_prefix(self.key(&[]))
    }
}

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
    /// until it is copied from a sister, if this node did not see them all.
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
        engine.put(&Record::Replica.key(&self.keys.start), &codec::encode(self));
    }
}

/// The store from one epoch until the next version's.
pub struct Version<S> {
    pub epoch: Epoch,
    pub rows: S,
    pub held: Arc<KeySet>,
}

impl<S: Snapshot> Version<S> {
    pub fn digest(&self, keys: &KeyRange, since: Epoch) -> Result<Option<u64>> {
        let replica: Option<Replica> = read(&self.rows, &Record::Replica.key(&keys.start))?;
        Ok(replica.filter(|replica| replica.keys == *keys && replica.since == since).and_then(|it| it.digest))
    }
}

fn read<T: DeserializeOwned>(snapshot: &impl Snapshot, key: &[u8]) -> Result<Option<T>> {
    Ok(snapshot.get(key)?.map(|bytes| codec::decode(&bytes)).transpose()?)
}

type Shared<E> = Arc<Version<<E as Engine>::Snapshot>>;

pub struct Store<E: Engine> {
    pub engine: E,
    pub cache: Cache,
    pub barren: Barren,
    owner: Owner,
    applied: Epoch,
    held: Arc<KeySet>,
    /// Keys that have moved away, and may still take room in the cache.
    unswept: KeySet,
    /// In key order.
    replicas: Vec<Replica>,
    topology_version: Option<u64>,
    /// Oldest first. Empty only until the store is loaded. At most one for each epoch of the retention.
    versions: VecDeque<Shared<E>>,
    /// Snapshots that outlast the retention, each until some epoch. Beyond the most, none is added.
    pinned: BTreeMap<Epoch, (Shared<E>, Epoch)>,
    commits: u64,
}

impl<E: Engine> Store<E> {
    pub fn new(engine: E, config: &Config, owner: Owner) -> Store<E> {
        let (held, unswept, replicas, versions, pinned) = Default::default();
        Store {
            engine,
            cache: Cache::new(config.cache_bytes, config.cache_block_bytes),
            barren: Barren::new(config.least_barren_rows),
            owner,
            applied: Epoch(0),
            held,
            unswept,
            replicas,
            topology_version: None,
            versions,
            pinned,
            commits: 0,
        }
    }

    /// Resumes from what the engine has. Returns false if it has nothing.
    pub fn load(&mut self) -> Result<bool> {
        let rows = self.engine.commit()?;
        match read::<Owner>(&rows, &Record::Owner.key(&[]))? {
            None => return Ok(false),
            Some(owner) if owner == self.owner => {}
            Some(other) => {
                return Err(Error::Failed(format!("the disk is {other:?}'s, not {:?}'s", self.owner)));
            }
        }
        self.applied = read(&rows, &Record::Applied.key(&[]))?.unwrap_or_default();
        self.held = read(&rows, &Record::Held.key(&[]))?.unwrap_or_default();
        self.topology_version = read(&rows, &Record::TopologyVersion.key(&[]))?;
        let mut replicas = Vec::new();
        rows.scan(&Record::Replica.all(), Walk::default(), |_, value| {
            replicas.push(codec::decode(value));
            ControlFlow::Continue(())
        })?;
        self.replicas = replicas.into_iter().collect::<std::result::Result<_, _>>()?;
        self.versions.push_back(Arc::new(Version { epoch: self.applied, rows, held: self.held.clone() }));
        Ok(true)
    }

    /// Forgets everything, until [`Self::begin`].
    pub fn erase(&mut self) -> Result<()> {
        self.unload();
        self.engine.erase()
    }

    /// Stops holding the keys that `complaint` is about, and has to be loaded again. Fails as corrupt if
    /// the damage cannot be cut out.
    pub fn salvage(&mut self, complaint: &str) -> Result<()> {
        self.unload();
        let damage = self.engine.locate_damage(complaint)?;
        if damage.end > Key::end() || !self.load()? {
            return Err(Error::Corrupt("its bookkeeping may be damaged".into()));
        }
        self.set_held(self.held.without(&KeySet::from_iter([damage.clone()])));
        self.engine.delete_range(&damage);
        self.commit()?;
        self.unload();
        self.engine.excise(&damage)
    }

    fn unload(&mut self) {
        (self.held, self.replicas, self.versions, self.pinned, self.topology_version) = Default::default();
        self.applied = Epoch(0);
        self.cache.forget(&KeyRange::all());
        self.barren.forget_all();
    }

    /// Starts an empty store at `epoch`. Epoch 0 is the only one at which no rows is all the rows.
    pub fn begin(&mut self, epoch: Epoch, topology: &Topology) -> Result<()> {
        assert!(!self.has_begun(), "only an empty store can begin");
        self.applied = epoch;
        self.engine.put(&Record::Owner.key(&[]), &codec::encode(&self.owner));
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

    pub fn applied(&self) -> Epoch {
        self.applied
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
            0 => self.pinned.get(&epoch).map(|(version, _)| version),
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
        if let Some((wished, filters)) = self.barren.take_wish()
            && let Some(keys) = held_from(wished.start.clone()).and_then(|held| held.intersection(&wished))
        {
            let now = self.applied.max(newest.epoch);
            self.barren.learn(keys, filters, &self.cache.over(&newest.rows, now), now)?;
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

    pub fn pin(&mut self, epoch: Epoch, until: Epoch) {
        let has_room = self.pinned.len() < MOST_PINNED || self.pinned.contains_key(&epoch);
        if let Some(version) = self.at(epoch).filter(|_| has_room) {
            self.pinned.insert(epoch, (version.clone(), until));
        }
    }

    /// Takes on the ranges that a newer topology gives this node, and drops the others. Returns
    /// whether anything changed. The topology must come no later than the epochs that follow it.
    pub fn assign(&mut self, topology: &Topology) -> Result<bool> {
        if self.topology_version >= Some(topology.version) {
            return Ok(false);
        }
        let before = self.replicas.clone();
        self.stage_assignment(topology);
        let dropped = self.held.without(&self.assigned());
        dropped.ranges().iter().for_each(|keys| self.engine.delete_range(keys));
        let unswept: KeySet = dropped.ranges().iter().chain(self.unswept.ranges()).cloned().collect();
        self.unswept = unswept.without(&self.assigned());
        if !dropped.ranges().is_empty() {
            self.barren.forget_all();
        }
        self.set_held(self.held.without(&dropped));
        self.publish_between_epochs()?;
        Ok(before != self.replicas)
    }

    fn stage_assignment(&mut self, topology: &Topology) {
        let (me, before) = (self.owner.node, std::mem::take(&mut self.replicas));
        before.iter().for_each(|replica| self.engine.delete(&Record::Replica.key(&replica.keys.start)));
        for (keys, spec) in topology.ranges.pieces() {
            if spec.keepers().any(|node| node == me) {
                let known = before.iter().find(|old| old.keys == *keys && old.since == spec.since);
                let digest = known.map_or((self.applied <= spec.since).then_some(0), |old| old.digest);
                let replica = Replica { keys: keys.clone(), since: spec.since, digest };
                replica.save(&mut self.engine);
                self.replicas.push(replica);
            }
        }
        self.topology_version = Some(topology.version);
        self.engine.put(&Record::TopologyVersion.key(&[]), &codec::encode(&topology.version));
    }

    /// Applies all of one epoch's changes to the assigned keys, or none. Returns how many rows changed.
    pub fn apply(&mut self, epoch: Epoch, changes: &Changes) -> Result<u64> {
        assert!(self.applied < epoch, "{epoch} came after {}", self.applied);
        let newest = &self.versions.back().expect("a store is loaded before it is used").rows;
        let mut written = 0;
        for (key, operations) in by_key(changes).filter(|(key, _)| self.held.around(key).is_some()) {
            match fold(key, operations, || self.cache.over(newest, epoch).get(key))? {
                Outcome::Unchanged => continue,
                Outcome::Deleted => {
                    self.engine.delete(key);
                    self.cache.write(key, None, epoch);
                }
                Outcome::Row(row) => {
                    self.engine.put(key, &row);
                    self.cache.write(key, Some(&row), epoch);
                    self.barren.write(key, &row);
                }
            }
            written += 1;
        }
        let mut slice = changes.slicer();
        for replica in &mut self.replicas {
            if replica.absorb(epoch, &slice(&replica.keys)) {
                replica.save(&mut self.engine);
            }
        }
        self.applied = epoch;
        self.publish(epoch).map(|()| written)
    }

    /// Notes that nothing changed up to `epoch`, and lets go of the versions before `oldest`.
    pub fn advance(&mut self, epoch: Epoch, oldest: Epoch) {
        assert!(self.applied <= epoch, "{epoch} came after {}", self.applied);
        self.applied = epoch;
        self.barren.forget_unused(epoch);
        self.pinned.retain(|_, (_, until)| epoch <= *until);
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
        let mut rows: BTreeMap<_, _> = rows.into_iter().collect();
        for (_, changes) in missed {
            for (key, operations) in by_key(&changes.slice(&keys)) {
                match fold(key, operations, || Ok(rows.get(key).cloned()))? {
                    Outcome::Unchanged => {}
                    Outcome::Deleted => _ = rows.remove(key),
                    Outcome::Row(row) => _ = rows.insert(key.into(), row.into_owned().into()),
                }
            }
        }
        let rows = rows.range::<Key, _>(&keys.start..&keys.end);
        rows.clone().for_each(|(key, row)| self.engine.put(key, row));
        // Blocks may be left from an earlier stay.
        self.cache.forget(&keys);
        self.cache.cover(keys.clone(), rows, self.applied);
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
        self.engine.put(&Record::Held.key(&[]), &codec::encode(&held));
        self.held = Arc::new(held);
    }

    fn commit(&mut self) -> Result<E::Snapshot> {
        self.engine.put(&Record::Applied.key(&[]), &codec::encode(&self.applied));
        self.engine.commit()
    }

    /// Commits a change of what is held, which shows from the next epoch on.
    fn publish_between_epochs(&mut self) -> Result<()> {
        self.publish(Epoch(self.applied.0 + 1))
    }

    fn publish(&mut self, epoch: Epoch) -> Result<()> {
        let version = Version { epoch, rows: self.commit()?, held: self.held.clone() };
        self.versions.pop_back_if(|last| last.epoch == epoch);
        self.versions.push_back(Arc::new(version));
        self.commits += 1;
        Ok(())
    }
}
