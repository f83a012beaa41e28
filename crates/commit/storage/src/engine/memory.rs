//! The engine in memory, with a disk's faults at the simulator's command.

use super::{
    BatchWriter, Complaint, Damage, Delay, Effort, Engine, Error, Lent, Result, Scratch, Snapshot,
    SortedFile, Space, Walk,
};
use bytes::Bytes;
use protocol::{Epoch, FileId, Key, KeyRange, codec};
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex, MutexGuard};

/// What outlives a process. Clones are handles to the same disk.
#[derive(Clone, Default)]
pub struct Disk(Arc<Mutex<Platter>>);

#[derive(Clone, Default)]
struct Platter {
    /// Every value that each key has had, by the number of its commit.
    keys: BTreeMap<Key, Vec<(u64, Option<Bytes>)>>,
    /// The size of each key that has a value now. In a long run most have been deleted.
    sizes: BTreeMap<Key, u64>,
    commits: u64,
    largest_commit_bytes: usize,
    durable: u64,
    /// The last commit that deleted a range.
    range_deleted: u64,
    flushing: Option<u64>,
    flushes_held: bool,
    is_compacting: bool,
    is_crowded: bool,
    /// How often a writer is found still at work, and how often the latest has been.
    writer_polls: (u32, u32),
    full: bool,
    /// Each with the commit that deleted a range around it, if any has. Later snapshots pass over the damage.
    corrupt: BTreeMap<Key, Option<u64>>,
    /// The keys of the file that has all the damage. Without it, the file ends at the outermost damaged keys.
    damaged_file: Option<KeyRange>,
    is_compaction_due: bool,
    has_corrupt_saved: bool,
    has_set_aside: bool,
    has_unlisted_files: bool,
    space: Option<Space>,
    /// Nothing writes to these, so copies of the disk can share them.
    saved: BTreeMap<Epoch, Disk>,
    lends: bool,
    kept_files: BTreeMap<FileId, Vec<(Key, Bytes)>>,
}

impl Disk {
    pub fn open(&self) -> Memory {
        Memory { disk: self.clone(), staged: Vec::new(), just_saved: None, compacts: true }
    }

    /// Another disk, with what this one would hold after a loss of power now.
    pub fn copy(&self) -> Disk {
        let mut platter = self.lock().clone();
        platter.roll_back(platter.durable);
        Disk(Arc::new(Mutex::new(platter)))
    }

    /// Loses the commits after some point since the last flush.
    pub fn crash(&self, random: &mut impl Rng) {
        let mut platter = self.lock();
        let flushed_by_itself = random.random_range(platter.durable..=platter.commits);
        let last = if random.random() { flushed_by_itself } else { platter.durable };
        platter.roll_back(last);
    }

    /// Damages one key, so that reading it fails its checksum.
    pub fn corrupt(&self, random: &mut impl Rng) {
        let mut platter = self.lock();
        let key = platter.keys.keys().choose(random).cloned();
        platter.corrupt.extend(key.map(|key| (key, None)));
    }

    /// Damages one key of a sound disk, in a file that has all the keys of `file`. Returns false if the key has never
    /// been written here. Then it goes bad as it is written.
    pub fn corrupt_key(&self, key: Key, file: KeyRange) -> bool {
        let mut platter = self.lock();
        let is_written = platter.keys.contains_key(&key);
        platter.corrupt.insert(key, None);
        platter.damaged_file = Some(file);
        is_written
    }

    /// Takes back the damage to keys that have still not been written, unless the engine has already met it.
    pub fn spare_unwritten_keys(&self) {
        let Platter { corrupt, keys, damaged_file, .. } = &mut *self.lock();
        corrupt.retain(|key, deleted| deleted.is_some() || keys.contains_key(key));
        damaged_file.take_if(|_| corrupt.is_empty());
    }

    /// Has the engine find its damage soon, although nobody reads it.
    pub fn compact(&self) {
        self.lock().is_compaction_due = true;
    }

    /// The engine soon complains of it, as if somebody had read that snapshot.
    pub fn corrupt_saved_snapshot(&self) {
        self.lock().has_corrupt_saved = true;
    }

    /// Of the values in any one commit since this was last asked. A real engine holds those in memory.
    pub fn take_largest_commit_bytes(&self) -> usize {
        let platter = &mut *self.lock();
        let of_saved = platter.saved.values().map(Disk::take_largest_commit_bytes);
        of_saved.fold(std::mem::take(&mut platter.largest_commit_bytes), usize::max)
    }

    pub fn is_corrupt(&self) -> bool {
        !self.lock().corrupt.is_empty()
    }

    /// Until this is called, its engine lends no tables, and peers copy its rows by pages.
    pub fn lend_tables(&self) {
        self.lock().lends = true;
    }

    pub fn lose_kept_files(&self) {
        self.lock().kept_files.clear();
    }

    /// While the disk is full, flushes fail.
    pub fn set_full(&self, full: bool) {
        self.lock().full = full;
    }

    /// What the engine is to say of its disk, whatever it holds.
    pub fn set_space(&self, space: Space) {
        self.lock().space = Some(space);
    }

    pub fn add_unlisted_files(&self) {
        self.lock().has_unlisted_files = true;
    }

    pub fn has_unlisted_files(&self) -> bool {
        self.lock().has_unlisted_files
    }

    fn newest(&self) -> MemorySnapshot {
        MemorySnapshot { disk: self.clone(), commit: self.lock().commits }
    }

    /// While flushes are held, none finishes.
    pub fn hold_flushes(&self, held: bool) {
        self.lock().flushes_held = held;
    }

    /// Has its engine say that it is compacting.
    pub fn set_compacting(&self, is_compacting: bool) {
        self.lock().is_compacting = is_compacting;
    }

    /// Has its engine say that it is crowded.
    pub fn set_crowded(&self, is_crowded: bool) {
        self.lock().is_crowded = is_crowded;
    }

    /// From now on a flush frees the index's write buffer only after it has been asked so many times.
    pub fn slow_writers(&self, polls: u32) {
        self.lock().writer_polls.0 = polls;
    }

    fn lock(&self) -> MutexGuard<'_, Platter> {
        self.0.lock().expect("no thread panics while it holds the disk")
    }
}

impl Platter {
    fn write(&mut self, key: Key, value: Option<Bytes>, commit: u64) {
        match &value {
            Some(value) => self.sizes.insert(key.clone(), (key.len() + value.len()) as u64),
            None => self.sizes.remove(&key),
        };
        self.keys.entry(key).or_default().push((commit, value));
    }

    fn roll_back(&mut self, last: u64) {
        self.keys.retain(|_, values| {
            values.retain(|(commit, _)| *commit <= last);
            !values.is_empty()
        });
        let sizes = self.keys.iter().filter_map(|(key, values)| {
            Some((key.clone(), (key.len() + values.last()?.1.as_ref()?.len()) as u64))
        });
        self.sizes = sizes.collect();
        (self.commits, self.durable, self.flushing) = (last, last, None);
        self.range_deleted = self.range_deleted.min(last);
        self.corrupt.values_mut().for_each(|deleted| _ = deleted.take_if(|commit| *commit > last));
    }

    fn value(&self, key: &[u8], values: &[(u64, Option<Bytes>)], commit: u64) -> Result<Option<Bytes>> {
        if self.corrupt.get(key).is_some_and(|deleted| deleted.is_none_or(|deleted| commit < deleted)) {
            return Err(Error::corrupt(format!("checksum mismatch at {:?}", Key::from(key))));
        }
        let visible = &values[..values.partition_point(|(written, _)| *written <= commit)];
        Ok(visible.last().and_then(|(_, value)| value.clone()))
    }
}

pub struct Memory {
    disk: Disk,
    staged: Vec<(Key, Option<Bytes>)>,
    just_saved: Option<Result<MemorySnapshot>>,
    compacts: bool,
}

impl Engine for Memory {
    type Snapshot = MemorySnapshot;
    type File = MemoryFile;
    type Writer = Memory;

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.staged.push((key.into(), Some(Bytes::copy_from_slice(value))));
    }

    fn delete(&mut self, key: &[u8]) {
        self.staged.push((key.into(), None));
    }

    fn delete_range(&mut self, keys: &KeyRange) {
        self.staged.retain(|(key, _)| !keys.contains(key));
        let mut platter = self.disk.lock();
        platter.range_deleted = platter.commits + 1;
        let commit = platter.range_deleted;
        for (_, deleted) in platter.corrupt.range_mut::<Key, _>(&keys.start..&keys.end) {
            deleted.get_or_insert(commit);
        }
        let doomed = platter.sizes.range::<Key, _>(&keys.start..&keys.end);
        self.staged.extend(doomed.map(|(key, _)| (key.clone(), None)));
    }

    fn commit(&mut self) -> Result<MemorySnapshot> {
        let mut platter = self.disk.lock();
        platter.commits += 1;
        let commit = platter.commits;
        let bytes = self.staged.iter().filter_map(|(_, value)| value.as_ref()).map(Bytes::len).sum();
        platter.largest_commit_bytes = platter.largest_commit_bytes.max(bytes);
        for (key, value) in self.staged.drain(..) {
            platter.write(key, value, commit);
        }
        Ok(MemorySnapshot { disk: self.disk.clone(), commit })
    }

    fn batch_writer(&mut self) -> Memory {
        self.disk.open()
    }

    fn new_scratch(&mut self) -> Result<Arc<dyn Scratch>> {
        Ok(Arc::new(MemoryScratch::default()))
    }

    fn new_file(&mut self) -> Self::File {
        MemoryFile::default()
    }

    fn ingest(&mut self, MemoryFile { rows: file, .. }: MemoryFile) -> Result<()> {
        let mut platter = self.disk.lock();
        let among = platter.keys.range::<Key, _>(&file[0].0..=&file[file.len() - 1].0);
        let last_write = among.filter_map(|(_, values)| Some(values.last()?.0)).max().unwrap_or(0);
        if last_write.max(platter.range_deleted) > platter.durable {
            platter.durable = platter.commits;
        }
        // As part of the last durable commit they outlive a crash. Snapshots since then see them too early, but
        // none of those holds these keys.
        let commit = platter.durable;
        for (key, row) in file {
            platter.write(key, Some(row), commit);
        }
        Ok(())
    }

    fn lend(
        &self,
        rows: Arc<MemorySnapshot>,
        keys: KeyRange,
        most_bytes: u64,
    ) -> Box<dyn FnOnce() -> Result<Lent> + Send> {
        let lends = self.disk.lock().lends;
        Box::new(move || {
            let (mut lent, mut bytes, mut end) = (Vec::<(Key, Bytes)>::new(), 0, keys.end.clone());
            if lends {
                rows.scan(&keys, Walk::BULK, |key, row| {
                    if bytes > most_bytes {
                        end = key.into();
                        return ControlFlow::Break(());
                    }
                    bytes += (key.len() + row.len()) as u64;
                    lent.push((key.into(), Bytes::copy_from_slice(row)));
                    ControlFlow::Continue(())
                })?;
            }
            let mut loan = Lent::nothing(KeyRange { end, ..keys });
            loan.tables.extend(
                (!lent.is_empty()).then(|| Arc::new(MemoryScratch(codec::encode(&lent).into())) as _),
            );
            Ok(loan)
        })
    }

    fn ingest_lent(&mut self, file: MemoryFile) -> Result<bool> {
        self.ingest(file).map(|()| true)
    }

    fn new_kept_file(&mut self, id: FileId) -> MemoryFile {
        MemoryFile { kept_as: Some((self.disk.clone(), id)), ..MemoryFile::default() }
    }

    fn kept_files(&self) -> Vec<FileId> {
        self.disk.lock().kept_files.keys().copied().collect()
    }

    fn discard_kept_file(&mut self, id: FileId) {
        self.disk.lock().kept_files.remove(&id);
    }

    fn start_flush(&mut self) -> Result<()> {
        let mut platter = self.disk.lock();
        platter.flushing = Some(platter.commits);
        Ok(())
    }

    fn is_writer_held(&self) -> bool {
        let (most, polls) = &mut self.disk.lock().writer_polls;
        *polls = if *polls < *most { *polls + 1 } else { 0 };
        *polls > 0
    }

    fn is_flushed(&mut self) -> Result<bool> {
        let mut platter = self.disk.lock();
        if platter.full {
            return Err(Error::Failed("no space left on device".into()));
        }
        if !platter.flushes_held {
            platter.durable = platter.flushing.take().unwrap_or_default().max(platter.durable);
        }
        Ok(platter.flushing.is_none())
    }

    fn flush_and_wait(&mut self) -> Result<()> {
        let mut platter = self.disk.lock();
        (platter.durable, platter.flushing) = (platter.commits, None);
        Ok(())
    }

    /// Compaction reads even the damage that readers pass over.
    fn is_congested(&mut self) -> Result<bool> {
        let platter = self.disk.lock();
        if platter.has_corrupt_saved {
            return Err(Error::corrupt("checksum mismatch in a saved snapshot"));
        }
        let is_read = |deleted: &Option<u64>| deleted.is_some() || platter.is_compaction_due;
        if self.compacts && platter.corrupt.values().any(is_read) {
            return Err(Error::corrupt("checksum mismatch in a compaction"));
        }
        Ok(false)
    }

    fn is_crowded(&self) -> Result<bool> {
        Ok(self.disk.lock().is_crowded)
    }

    fn is_compacting(&self) -> Result<bool> {
        Ok(self.disk.lock().is_compacting)
    }

    fn size_bytes(&self, keys: &KeyRange) -> u64 {
        self.disk.lock().sizes.range::<Key, _>(&keys.start..&keys.end).map(|(_, bytes)| bytes).sum()
    }

    fn space(&self) -> Option<Space> {
        self.disk.lock().space
    }

    fn start_saving(&mut self, epoch: Epoch, rewind: impl FnOnce(&mut Self) -> Result<()>) {
        let fork = {
            let mut platter = self.disk.lock();
            platter.durable = platter.commits;
            let (keys, sizes) = (platter.keys.clone(), platter.sizes.clone());
            Platter { keys, sizes, commits: platter.commits, ..Platter::default() }
        };
        let fork = Disk(Arc::new(Mutex::new(fork)));
        self.just_saved = Some(rewind(&mut fork.open()).map(|()| {
            self.disk.lock().saved.insert(epoch, fork.clone());
            fork.newest()
        }));
    }

    fn poll_saving(&mut self) -> Option<Result<MemorySnapshot>> {
        self.just_saved.take()
    }

    fn open_saved(&mut self) -> Vec<(Epoch, MemorySnapshot)> {
        self.disk.lock().saved.iter().map(|(epoch, fork)| (*epoch, fork.newest())).collect()
    }

    fn discard_saved(&mut self, epoch: Epoch) {
        self.disk.lock().saved.remove(&epoch);
    }

    /// All the damage is taken to be in one file.
    fn locate_damage(&mut self, complaint: &Complaint) -> Result<Option<Damage>> {
        self.staged.clear();
        let mut platter = self.disk.lock();
        if std::mem::take(&mut platter.has_corrupt_saved) {
            platter.saved.clear();
            return Ok(None);
        }
        (self.compacts, platter.is_compaction_due) = (false, false);
        let bounds = platter.corrupt.keys().next().zip(platter.corrupt.keys().next_back());
        let (first, last) = bounds.ok_or_else(|| Error::Corrupt(complaint.clone()))?;
        let unreadable = platter.corrupt.iter().filter(|(_, deleted)| deleted.is_none());
        Ok(Some(Damage {
            seams: Default::default(),
            file: platter
                .damaged_file
                .clone()
                .unwrap_or(KeyRange { start: first.clone(), end: last.successor() }),
            fences: unreadable.map(|(key, _)| KeyRange::only(key.clone())).collect(),
        }))
    }

    fn excise(&mut self, files: &[KeyRange]) -> Result<()> {
        self.flush_and_wait()?;
        self.compacts = true;
        let mut platter = self.disk.lock();
        let is_spared = |key: &Key| !files.iter().any(|file| file.contains(key));
        platter.keys.retain(|key, _| is_spared(key));
        platter.sizes.retain(|key, _| is_spared(key));
        platter.corrupt.retain(|key, _| is_spared(key));
        platter.damaged_file = None;
        Ok(())
    }

    fn set_aside(&mut self) -> Result<()> {
        self.disk.lock().has_set_aside = true;
        self.erase()
    }

    fn has_set_aside(&self) -> bool {
        self.disk.lock().has_set_aside
    }

    fn has_unlisted_files(&self) -> bool {
        self.disk.has_unlisted_files()
    }

    fn discard_unlisted_files(&mut self) {
        self.disk.lock().has_unlisted_files = false;
    }

    fn discard_set_aside(&mut self) {
        self.disk.lock().has_set_aside = false;
    }

    fn erase(&mut self) -> Result<()> {
        self.staged.clear();
        let mut platter = self.disk.lock();
        platter.keys.clear();
        platter.roll_back(0);
        (platter.corrupt, platter.damaged_file) = Default::default();
        platter.saved.clear();
        self.compacts = true;
        Ok(())
    }
}

impl BatchWriter for Memory {
    fn ingest_kept(mut self, files: &[FileId]) -> Result<()> {
        for id in files {
            let rows = self.disk.lock().kept_files.get(id).cloned();
            let rows = rows.ok_or_else(|| Error::Failed(format!("{id:?} is gone")))?;
            self.ingest(MemoryFile { rows, ..MemoryFile::default() })?;
        }
        Ok(())
    }

    fn write<'a>(
        mut self,
        wiped: &[KeyRange],
        rows: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> + Clone,
    ) -> Result<()> {
        assert!(rows.clone().is_sorted_by(|left, right| left.0 < right.0), "a batch's keys do not rise");
        wiped.iter().for_each(|keys| self.delete_range(keys));
        self.staged.extend(rows.map(|(key, row)| (key.into(), row.map(Bytes::copy_from_slice))));
        self.commit().map(drop)
    }
}

#[derive(Default)]
struct MemoryScratch(Mutex<Vec<u8>>);

impl MemoryScratch {
    fn lock(&self) -> MutexGuard<'_, Vec<u8>> {
        self.0.lock().expect("no thread panics while it holds the file")
    }
}

impl Scratch for MemoryScratch {
    fn append(&self, bytes: &[u8]) -> Result<()> {
        self.lock().extend_from_slice(bytes);
        Ok(())
    }

    fn size_bytes(&self) -> u64 {
        self.lock().len() as u64
    }

    fn read(&self, offset: u64, length: usize, _effort: Effort) -> Result<Bytes> {
        Ok(Bytes::copy_from_slice(&self.lock()[offset as usize..][..length]))
    }
}

/// Makes a file for these engines.
pub fn pack_file(rows: &mut dyn Iterator<Item = (Key, Bytes)>) -> std::io::Result<Bytes> {
    super::pack_rows(MemoryFile::default(), rows)
}

#[derive(Default)]
pub struct MemoryFile {
    rows: Vec<(Key, Bytes)>,
    packed: Vec<u8>,
    kept_as: Option<(Disk, FileId)>,
}

impl SortedFile for MemoryFile {
    fn append(&mut self, rows: &[(Key, Bytes)]) -> Result<()> {
        self.rows.extend_from_slice(rows);
        Ok(())
    }

    fn finish(&mut self) -> Result<()> {
        let rows = &self.rows;
        assert!(rows.is_sorted_by(|left, right| left.0 < right.0), "a file's keys do not rise: {rows:?}");
        Ok(())
    }

    fn pack(mut self) -> Result<Bytes> {
        self.finish()?;
        Ok(codec::encode(&self.rows).into())
    }

    fn append_packed(&mut self, bytes: &[u8]) -> Result<()> {
        self.packed.extend_from_slice(bytes);
        Ok(())
    }

    fn append_lent(&mut self, _table: Option<usize>, bytes: &[u8]) -> Result<()> {
        self.append_packed(bytes)
    }

    fn finish_lent(&mut self) -> Result<()> {
        let rows = codec::decode::<Vec<_>>(&self.packed).ok().filter(|rows| !rows.is_empty());
        self.rows = rows.ok_or_else(|| Error::corrupt("a lent table makes no sense"))?;
        Ok(())
    }

    fn finish_packed(&mut self) -> Result<()> {
        let (disk, id) = self.kept_as.take().expect("only a file that is to be kept takes packed bytes");
        disk.lock().kept_files.insert(id, codec::decode(&self.packed)?);
        Ok(())
    }
}

pub struct MemorySnapshot {
    disk: Disk,
    commit: u64,
}

impl MemorySnapshot {
    /// The first row of `keys` in the walk's direction. `keys_passed` counts it, and the deleted ones before it.
    fn first_row(&self, keys: &KeyRange, walk: Walk, keys_passed: &mut u64) -> Result<Option<(Key, Bytes)>> {
        let platter = self.disk.lock();
        let mut rows = platter.keys.range::<Key, _>(&keys.start..&keys.end);
        loop {
            self.check_effort(walk.effort, *keys_passed)?;
            let Some((key, values)) = (if walk.reverse { rows.next_back() } else { rows.next() }) else {
                return Ok(None);
            };
            *keys_passed += 1;
            if let Some(value) = platter.value(key, values, self.commit)? {
                return Ok(Some((key.clone(), value)));
            }
        }
    }

    /// Some reads are taken to be slow, so that every way of reading is used: of some snapshots all of
    /// them, and of others the scans that get beyond a few keys.
    fn check_effort(&self, effort: Effort, keys_passed: u64) -> Result<()> {
        match (self.commit % 5, effort) {
            (0, Effort::Memory) => Err(Error::Slow(Delay::Disk)),
            (1, Effort::Memory) if keys_passed == 3 => Err(Error::Slow(Delay::Disk)),
            (2, Effort::Memory | Effort::Disk) if keys_passed == 16 => Err(Error::Slow(Delay::DeletedRows)),
            (3, Effort::Memory) if keys_passed == 0 && self.commit % 4 == 3 => {
                Err(Error::Slow(Delay::LongRow))
            }
            _ => Ok(()),
        }
    }
}

impl Snapshot for MemorySnapshot {
    fn get_with(&self, key: &[u8], effort: Effort) -> Result<Option<Bytes>> {
        self.check_effort(effort, 0)?;
        let platter = self.disk.lock();
        platter.keys.get(key).map_or(Ok(None), |values| platter.value(key, values, self.commit))
    }

    fn scan(
        &self,
        keys: &KeyRange,
        walk: Walk,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<()> {
        let (mut rest, mut keys_passed) = (keys.clone(), 0);
        // The disk is not locked during a visit, because the visitor may read another of its snapshots.
        while let Some((key, value)) = self.first_row(&rest, walk, &mut keys_passed)?
            && visit(&key, &value).is_continue()
        {
            if walk.reverse { rest.end = key } else { rest.start = key.successor() }
        }
        Ok(())
    }
}
