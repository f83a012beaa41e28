//! Where the rows of an epoch wait until they are sent.
//!
//! An epoch is put in order as a whole, and nothing bounds its rows: a deletion is a few bytes to commit, and its row
//! may have megabytes. So beyond a budget they wait in a temporary file.

use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use executor::client::Host;
use executor::temporary::TemporaryFile;
use protocol::{Key, TableId};
use transaction::Arrival;
use types::{Error, Result, code};
use xxhash_rust::xxh3::xxh3_128;

/// A shorter row takes no more memory than a note of where it lies.
const SHORTEST_STOWED_BYTES: usize = 64;

pub type RowChange = transaction::RowChange<Image>;

/// One version of a row.
#[derive(Clone)]
pub enum Image {
    Held(Bytes),
    Stowed(Rc<Stowed>),
}

pub struct Stowed {
    file: Arc<dyn TemporaryFile>,
    offset: u64,
    length: usize,
    hash: u128,
}

impl Image {
    pub fn read(&self) -> Result<Bytes> {
        let stowed = match self {
            Image::Held(row) => return Ok(row.clone()),
            Image::Stowed(stowed) => stowed,
        };
        let mut row = vec![0; stowed.length];
        let failed = |error| Error::new(code::IO_ERROR, format!("could not read a temporary file: {error}"));
        stowed.file.read_at(stowed.offset, &mut row).map_err(failed)?;
        Ok(row.into())
    }

    fn hash(&self) -> u128 {
        match self {
            Image::Held(row) => xxh3_128(row),
            Image::Stowed(stowed) => stowed.hash,
        }
    }
}

impl PartialEq for Image {
    fn eq(&self, other: &Image) -> bool {
        match (self, other) {
            (Image::Held(left), Image::Held(right)) => left == right,
            _ => self.hash() == other.hash(),
        }
    }
}

/// The change with its rows in memory.
pub fn read(change: &RowChange) -> Result<transaction::RowChange> {
    let [before, after] =
        [&change.before, &change.after].map(|row| row.as_ref().map(Image::read).transpose());
    Ok(transaction::RowChange {
        key: change.key.clone(),
        attempt: change.attempt,
        before: before?,
        after: after?,
    })
}

/// Takes the rows of one batch of epochs. Its file goes with the last of them.
pub struct Hold<'a> {
    host: &'a dyn Host,
    room_bytes: usize,
    /// With its length.
    file: Option<(Arc<dyn TemporaryFile>, u64)>,
}

impl<'a> Hold<'a> {
    pub fn new(host: &'a dyn Host) -> Hold<'a> {
        Hold { host, room_bytes: host.bulk_sizes().buffer_bytes, file: None }
    }

    /// While the disk is full, rows stay in memory, whose own limits then apply.
    pub fn take(&mut self, Arrival { key, row, .. }: Arrival) -> Image {
        self.room_bytes = self.room_bytes.saturating_sub(row.len());
        if self.room_bytes > 0 {
            return Image::Held(row);
        }
        let is_users = Key::from(&key[..Key::PREFIX_LENGTH]).table() >= Some(TableId::FIRST_FOR_USERS);
        let stowed = (is_users && row.len() >= SHORTEST_STOWED_BYTES).then(|| self.stow(&row)).flatten();
        stowed.map_or_else(|| Image::Held(Bytes::copy_from_slice(&row)), |it| Image::Stowed(Rc::new(it)))
    }

    fn stow(&mut self, row: &[u8]) -> Option<Stowed> {
        // A file that has failed may have taken part of a row, and so is not added to again.
        let (file, offset) = self.file.take().or_else(|| Some((self.host.temporary_file().ok()?, 0)))?;
        file.append(row).ok()?;
        self.file = Some((file.clone(), offset + row.len() as u64));
        Some(Stowed { file, offset, length: row.len(), hash: xxh3_128(row) })
    }
}
