//! Where the parts of an epoch wait that do not fit in memory.
//!
//! Nothing bounds an epoch's rows: a deletion is a few bytes to commit, and its row may have megabytes. So beyond a
//! budget they wait in a temporary file, and so do the runs of its [sorts](crate::sorter). While the disk is full they
//! stay in memory, whose own limits then apply.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use bytes::Bytes;
use context::client::Host;
use context::temporary::TemporaryFile;
use serde::{Deserialize, Serialize};
use types::{Error, Result, code};
use xxhash_rust::xxh3::xxh3_128;

/// A shorter row takes no more memory than a note of where it lies.
const SHORTEST_STOWED_BYTES: usize = 64;

/// One version of a row.
#[derive(Clone, Serialize, Deserialize)]
pub enum Image {
    Held(Bytes),
    /// With its hash.
    Stowed(Extent, [u8; 16]),
}

/// Where some bytes lie in an [`Overflow`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Extent {
    file: u32,
    length: u32,
    offset: u64,
}

impl Image {
    pub fn held_bytes(&self) -> usize {
        if let Image::Held(row) = self { row.len() } else { 0 }
    }

    fn hash(&self) -> [u8; 16] {
        match self {
            Image::Held(row) => hash(row),
            Image::Stowed(_, hash) => *hash,
        }
    }
}

fn hash(row: &[u8]) -> [u8; 16] {
    xxh3_128(row).to_le_bytes()
}

impl PartialEq for Image {
    fn eq(&self, other: &Image) -> bool {
        match (self, other) {
            (Image::Held(left), Image::Held(right)) => left == right,
            _ => self.hash() == other.hash(),
        }
    }
}

/// That of one epoch. As a rule it never has a file.
pub struct Overflow<'a> {
    host: &'a dyn Host,
    /// How much of its rows may still be held.
    room_bytes: Cell<usize>,
    files: RefCell<Vec<Arc<dyn TemporaryFile>>>,
    /// Of the last file. One that has failed may have taken part of a row, and so is not added to again.
    length: Cell<Option<u64>>,
}

impl<'a> Overflow<'a> {
    pub fn new(host: &'a dyn Host) -> Overflow<'a> {
        let room_bytes = Cell::new(host.bulk_sizes().buffer_bytes);
        Overflow { host, room_bytes, files: RefCell::default(), length: Cell::new(None) }
    }

    /// What each of the epoch's sorts may hold.
    pub fn sort_bytes(&self) -> usize {
        self.host.bulk_sizes().buffer_bytes / 4
    }

    pub fn take(&self, row: Bytes) -> Image {
        self.room_bytes.update(|room| room.saturating_sub(row.len()));
        if self.room_bytes.get() > 0 {
            return Image::Held(row);
        }
        let stowed = (row.len() >= SHORTEST_STOWED_BYTES).then(|| self.put(&row)).flatten();
        stowed.map_or_else(|| Image::Held(Bytes::copy_from_slice(&row)), |it| Image::Stowed(it, hash(&row)))
    }

    pub fn read(&self, image: &Image) -> Result<Bytes> {
        match image {
            Image::Held(row) => Ok(row.clone()),
            Image::Stowed(extent, _) => self.get(*extent).map(Bytes::from),
        }
    }

    /// `None` if the disk does not take them.
    pub fn put(&self, bytes: &[u8]) -> Option<Extent> {
        let (mut files, length) = (self.files.borrow_mut(), u32::try_from(bytes.len()).ok()?);
        let offset = self.length.take();
        if offset.is_some() {
            files.last()?.append(bytes).ok()?;
        } else {
            files.push(self.host.temporary_file().ok().filter(|file| file.append(bytes).is_ok())?);
        }
        let offset = offset.unwrap_or(0);
        self.length.set(Some(offset + u64::from(length)));
        Some(Extent { file: files.len() as u32 - 1, length, offset })
    }

    pub fn get(&self, Extent { file, length, offset }: Extent) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        self.files.borrow()[file as usize].read_at(offset, &mut bytes).map_err(unreadable)?;
        Ok(bytes)
    }
}

pub fn unreadable(error: impl std::fmt::Debug) -> Error {
    Error::new(code::IO_ERROR, format!("could not read a temporary file: {error:?}"))
}
