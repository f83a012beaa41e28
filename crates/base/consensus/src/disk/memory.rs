//! A disk in memory that fails on demand.

use super::{Disk, FileId, Operation, Witness};
use rand::Rng;
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Waker;
use std::time::Duration;

/// Much smaller than a real sector, so that small records tear too.
const SECTOR_BYTES: usize = 32;

/// A handle: its clones are the same disk, so a test keeps one across restarts.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

/// One bit of one file.
#[derive(Clone, Copy, Debug)]
pub struct Bit {
    pub file: FileId,
    pub offset: usize,
    pub mask: u8,
}

#[derive(Default)]
struct State {
    durable: BTreeMap<FileId, Vec<u8>>,
    /// The files that a failed sync has left different in the page cache, as they are there.
    cached: BTreeMap<FileId, Vec<u8>>,
    set_aside: Vec<Vec<u8>>,
    pending: Option<(Vec<Operation>, Waker)>,
    completion: Option<io::Result<()>>,
    holds_syncs: bool,
    fails_next_sync: bool,
    full: bool,
    witness: Option<Witness>,
    witness_age: Duration,
}

impl MemoryDisk {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of this lock panics")
    }

    /// While set, a batch waits for [`Self::complete_sync`]. Otherwise it is durable at once.
    pub fn hold_syncs(&self, hold: bool) {
        self.state().holds_syncs = hold;
    }

    pub fn has_pending_sync(&self) -> bool {
        self.state().pending.is_some()
    }

    pub fn complete_sync(&self) {
        let mut state = self.state();
        let Some((batch, waker)) = state.pending.take() else { return };
        state.completion = Some(state.execute(batch));
        drop(state);
        waker.wake();
    }

    /// As on Linux, what that sync should have written stays readable until the power fails, and is never written.
    pub fn fail_next_sync(&self) {
        self.state().fails_next_sync = true;
    }

    /// Makes room, and calls off a failure that has not happened yet.
    pub fn mend(&self) {
        let mut state = self.state();
        (state.full, state.fails_next_sync) = (false, false);
    }

    /// A full disk fails every write that makes a file longer.
    pub fn set_full(&self, full: bool) {
        self.state().full = full;
    }

    /// The contents of the files that have been [set aside](Operation::SetAside).
    pub fn files_set_aside(&self) -> Vec<Vec<u8>> {
        self.state().set_aside.clone()
    }

    /// So much time has passed without a process.
    pub fn age_witness(&self, by: Duration) {
        self.state().witness_age += by;
    }

    /// Loses power, and with it the witness and the page cache.
    pub fn crash(&self, random: &mut impl Rng) {
        self.lose_process(random);
        let mut state = self.state();
        (state.witness, state.cached) = Default::default();
    }

    /// Its process dies: none, some or all of the sectors of the unsynced batch survive.
    pub fn lose_process(&self, random: &mut impl Rng) {
        let mut state = self.state();
        state.completion = None;
        let Some((mut batch, _)) = state.pending.take() else { return };
        batch.truncate(random.random_range(0..=batch.len()));
        let survival = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        for operation in batch {
            match operation {
                Operation::Write { file, offset, bytes } => {
                    for (start, sector) in (offset..).step_by(SECTOR_BYTES).zip(bytes.chunks(SECTOR_BYTES)) {
                        if random.random_bool(survival) {
                            _ = state.write(file, start, sector);
                        }
                    }
                }
                removal => _ = state.apply(removal),
            }
        }
    }

    /// Flips one bit, in a byte that is not zero, since those are mostly padding. Returns which.
    pub fn corrupt(&self, random: &mut impl Rng) -> Option<Bit> {
        let state = self.state();
        let mut used = state.durable.iter().flat_map(|(file, contents)| {
            (0..contents.len()).filter(|offset| contents[*offset] != 0).map(|offset| (*file, offset))
        });
        let count = Some(used.clone().count()).filter(|count| *count > 0)?;
        let (file, offset) = used.nth(random.random_range(0..count))?;
        drop(state);
        let bit = Bit { file, offset, mask: 1 << random.random_range(0..8) };
        self.flip(bit);
        Some(bit)
    }

    /// Does nothing if the file is gone.
    pub fn flip(&self, Bit { file, offset, mask }: Bit) {
        self.state().durable.entry(file).and_modify(|contents| contents[offset] ^= mask);
    }

    /// Another disk, with what is durable on this one now.
    pub fn copy(&self) -> MemoryDisk {
        let state = self.state();
        let copy =
            State { durable: state.durable.clone(), holds_syncs: state.holds_syncs, ..State::default() };
        MemoryDisk(Arc::new(Mutex::new(copy)))
    }
}

impl State {
    fn execute(&mut self, batch: Vec<Operation>) -> io::Result<()> {
        if !std::mem::take(&mut self.fails_next_sync) {
            return batch.into_iter().try_for_each(|operation| self.apply(operation));
        }
        // Each file is synced before the next is touched, so the batch gets no further than its first.
        if let Some(Operation::Write { file, offset, bytes }) = batch.first() {
            let durable = self.durable.entry(*file).or_default();
            let cached = self.cached.entry(*file).or_insert_with(|| durable.clone());
            overwrite(cached, *offset, bytes);
            durable.resize(cached.len(), 0);
        }
        Err(io::Error::other("the sync failed"))
    }

    fn apply(&mut self, operation: Operation) -> io::Result<()> {
        match operation {
            Operation::Write { file, offset, bytes } => self.write(file, offset, &bytes),
            Operation::Remove { file } => self.remove(file).map(drop),
            Operation::SetAside { file } => self.remove(file).map(|contents| self.set_aside.push(contents)),
        }
    }

    fn remove(&mut self, file: FileId) -> io::Result<Vec<u8>> {
        self.cached.remove(&file);
        Ok(self.durable.remove(&file).ok_or(io::ErrorKind::NotFound)?)
    }

    fn write(&mut self, file: FileId, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let contents = self.durable.entry(file).or_default();
        if self.full && offset as usize + bytes.len() > contents.len() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        overwrite(contents, offset, bytes);
        self.cached.entry(file).and_modify(|cached| overwrite(cached, offset, bytes));
        Ok(())
    }
}

fn overwrite(contents: &mut Vec<u8>, offset: u64, bytes: &[u8]) {
    let (start, end) = (offset as usize, offset as usize + bytes.len());
    contents.resize(end.max(contents.len()), 0);
    contents[start..end].copy_from_slice(bytes);
}

fn part_of(contents: Option<&Vec<u8>>, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let part = contents.ok_or(io::ErrorKind::NotFound)?.get(offset as usize..offset as usize + length);
    Ok(part.ok_or(io::ErrorKind::UnexpectedEof)?.to_vec())
}

impl Disk for MemoryDisk {
    fn files(&self) -> io::Result<Vec<(FileId, u64)>> {
        Ok(self.state().durable.iter().map(|(file, contents)| (*file, contents.len() as u64)).collect())
    }

    fn read(&self, file: FileId, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let state = self.state();
        part_of(state.cached.get(&file).or(state.durable.get(&file)), offset, length)
    }

    fn read_durable(&self, file: FileId, length: usize) -> io::Result<Vec<u8>> {
        part_of(self.state().durable.get(&file), 0, length)
    }

    fn execute(&mut self, batch: Vec<Operation>) -> io::Result<()> {
        self.state().execute(batch)
    }

    fn submit(&mut self, batch: Vec<Operation>, waker: &Waker) {
        let mut state = self.state();
        assert!(state.pending.is_none(), "one batch at a time: was the disk crashed before it was reopened?");
        state.pending = Some((batch, waker.clone()));
        if !state.holds_syncs {
            drop(state);
            self.complete_sync();
        }
    }

    fn take_completion(&mut self) -> io::Result<bool> {
        self.state().completion.take().transpose().map(|completion| completion.is_some())
    }

    fn witness(&self) -> Option<Witness> {
        self.state().witness
    }

    fn witness_age(&self) -> Duration {
        self.state().witness_age
    }

    fn set_witness(&mut self, witness: Option<Witness>) -> io::Result<()> {
        let mut state = self.state();
        (state.witness, state.witness_age) = (witness, Duration::ZERO);
        Ok(())
    }
}
