//! The two kinds of disk, under one set of misfortunes.

use crate::dice::Dice;
use crate::world::Device;
use consensus::{Disk as _, MemoryDisk, Witness};
use protocol::NodeId;

/// A handle, which outlives the processes that use the disk.
#[derive(Clone)]
pub enum Disk {
    Log(MemoryDisk),
    Rows(storage::memory::Disk),
}

impl Disk {
    pub fn empty_log() -> MemoryDisk {
        let disk = MemoryDisk::default();
        disk.hold_syncs(true);
        disk
    }

    pub fn log(&self) -> Option<&MemoryDisk> {
        if let Disk::Log(disk) = self { Some(disk) } else { None }
    }

    pub fn rows(&self) -> Option<&storage::memory::Disk> {
        if let Disk::Rows(disk) = self { Some(disk) } else { None }
    }

    pub fn emptied(&self) -> Disk {
        match self {
            Disk::Log(_) => Disk::Log(Disk::empty_log()),
            Disk::Rows(_) => Disk::Rows(Default::default()),
        }
    }

    /// Another disk, with what is durable on this one.
    pub fn copy(&self) -> Disk {
        let copy = match self {
            Disk::Log(disk) => Disk::Log(disk.copy()),
            Disk::Rows(disk) => Disk::Rows(disk.copy()),
        };
        copy.mend();
        copy
    }

    /// Drops or tears what has not been synced.
    pub fn lose_power(&self, dice: &mut Dice) {
        match self {
            Disk::Log(disk) => disk.crash(&mut dice.0),
            Disk::Rows(disk) => disk.crash(&mut dice.0),
        }
    }

    /// The same, but the machine keeps its page cache and the witness.
    pub fn lose_process(&self, dice: &mut Dice) {
        match self {
            Disk::Log(disk) => disk.lose_process(&mut dice.0),
            Disk::Rows(disk) => disk.crash(&mut dice.0),
        }
    }

    /// What the machine remembers of a log, for as long as it has power.
    pub fn witness(&self) -> Option<Witness> {
        self.log()?.witness()
    }

    /// The highest of `replica` that the witness has.
    pub fn rollback_counter_of(&self, replica: NodeId) -> u64 {
        let rollback_counters = self.witness().into_iter().flat_map(|witness| witness.rollback_counters);
        rollback_counters
            .filter(|(id, _)| *id == replica)
            .map(|(_, rollback_counter)| rollback_counter)
            .max()
            .unwrap_or(0)
    }

    pub fn set_witness(&self, witness: Option<Witness>) {
        self.log().into_iter().for_each(|disk| _ = disk.clone().set_witness(witness));
    }

    pub fn corrupt(&self, dice: &mut Dice) {
        match self {
            Disk::Log(disk) => _ = disk.corrupt(&mut dice.0),
            Disk::Rows(disk) => disk.corrupt(&mut dice.0),
        }
    }

    pub fn fill(&self) {
        match self {
            Disk::Log(disk) => disk.set_full(true),
            Disk::Rows(disk) => disk.set_full(true),
        }
    }

    pub fn mend(&self) {
        match self {
            Disk::Log(disk) => disk.mend(),
            Disk::Rows(disk) => {
                disk.set_full(false);
                disk.hold_flushes(false);
            }
        }
    }
}

impl Device for MemoryDisk {
    fn is_syncing(&self) -> bool {
        self.has_pending_sync()
    }

    fn finish_sync(&self) {
        self.complete_sync();
    }
}
