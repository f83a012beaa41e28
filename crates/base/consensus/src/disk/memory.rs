//! A disk in memory that fails on demand.

use super::{Disk, FileId, Operation, Witness};
use rand::Rng;
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Waker;

/// Much smaller than a real sector, so that small records tear too.
const SECTOR_BYTES: usize = 32;

/// A handle: its clones are the same disk, so a test keeps one across restarts.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    durable: BTreeMap<FileId, Vec<u8>>,
    pending: Option<(Vec<Operation>, Waker)>,
    completion: Option<io::Result<()>>,
    holds_syncs: bool,
    fails_next_sync: bool,
    full: bool,
    witness: Option<Witness>,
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

    /// Loses power: none, some or all of the sectors of the unsynced batch survive.
    pub fn crash(&self, random: &mut impl Rng) {
        let mut state = self.state();
        (state.completion, state.witness) = (None, None);
        let Some((mut batch, _)) = state.pending.take() else { return };
        batch.truncate(random.random_range(0..=batch.len()));
        let survival = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        for operation in batch {
            match operation {
                Operation::Remove { file } => _ = state.durable.remove(&file),
                Operation::Write { file, offset, bytes } => {
                    for (start, sector) in (offset..).step_by(SECTOR_BYTES).zip(bytes.chunks(SECTOR_BYTES)) {
                        if random.random_bool(survival) {
                            _ = state.write(file, start, sector);
                        }
                    }
                }
            }
        }
    }

    /// Flips one bit, in a byte that is not zero, since those are mostly padding.
    pub fn corrupt(&self, random: &mut impl Rng) {
        let mut state = self.state();
        let mut used: Vec<_> = state.durable.values_mut().flatten().filter(|byte| **byte != 0).collect();
        if !used.is_empty() {
            let victim = random.random_range(0..used.len());
            *used[victim] ^= 1 << random.random_range(0..8);
        }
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
        if std::mem::take(&mut self.fails_next_sync) {
            return Err(io::Error::other("the sync failed"));
        }
        for operation in batch {
            match operation {
                Operation::Write { file, offset, bytes } => self.write(file, offset, &bytes)?,
                Operation::Remove { file } => {
                    _ = self.durable.remove(&file).ok_or(io::ErrorKind::NotFound)?
                }
            }
        }
        Ok(())
    }

    fn write(&mut self, file: FileId, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let contents = self.durable.entry(file).or_default();
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        if end > contents.len() {
            if self.full {
                return Err(io::ErrorKind::StorageFull.into());
            }
            contents.resize(end, 0);
        }
        contents[start..end].copy_from_slice(bytes);
        Ok(())
    }
}

impl Disk for MemoryDisk {
    fn files(&self) -> io::Result<Vec<(FileId, u64)>> {
        Ok(self.state().durable.iter().map(|(file, contents)| (*file, contents.len() as u64)).collect())
    }

    fn read(&self, file: FileId, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let state = self.state();
        let contents = state.durable.get(&file).ok_or(io::ErrorKind::NotFound)?;
        Ok(contents
            .get(offset as usize..offset as usize + length)
            .ok_or(io::ErrorKind::UnexpectedEof)?
            .to_vec())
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

    fn set_witness(&mut self, witness: Option<Witness>) -> io::Result<()> {
        self.state().witness = witness;
        Ok(())
    }
}
