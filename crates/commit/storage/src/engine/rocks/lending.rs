//! Lends the last level's table files to a peer, and takes in those of a peer.
//!
//! The files of the higher levels span far more keys than a peer wants. So each key that they have among the lent ones
//! is looked up, and goes into one more table, the *overlay*. So do their deletions of ranges.
//!
//! Invariant: the lent tables and the overlay give each key a value that it has had since the snapshot.

use super::file::{RocksFile, Table};
use super::scratch::ScratchFile;
use super::{DB, LAST_LEVEL, RocksSnapshot, extensions, families, long};
use crate::engine::{Effort, Error, Lent, Result, Scratch, Snapshot, Walk};
use protocol::codec::{Malformed, take_varint};
use protocol::{Key, KeyRange, KeySet, limits};
use rocksdb::{DEFAULT_COLUMN_FAMILY_NAME, IngestExternalFileOptions, LiveFile, Options, properties};
use std::collections::BTreeSet;
use std::fs::File;
use std::ops::ControlFlow::{Break, Continue};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Each is open at both ends of the loan.
const MOST_TABLES: usize = limits::SHORT_LIST;
/// If the higher levels have more keys than one for this many of the last level's, pages are as cheap.
const ROWS_PER_NEWER_KEY: u64 = 2;
/// A loan that is under this share of the size asked for is not worth its syncs.
const LEAST_SHARE: u64 = 64;

type Tables = Vec<Arc<dyn Scratch>>;
/// A key of a block, and its value.
type Entry = (Vec<u8>, Vec<u8>);

struct Listed {
    path: PathBuf,
    /// From its first key to just after its last.
    keys: KeyRange,
    bytes: u64,
    rows: u64,
}

/// What can be lent of the first of `keys`, which is about `most_bytes`.
pub fn lend(rows: &RocksSnapshot, keys: KeyRange, most_bytes: u64, options: Options) -> Result<Lent> {
    let database = rows.database();
    let nothing = |end: &Key| Ok(Lent::nothing(KeyRange { end: end.min(&keys.end).clone(), ..keys.clone() }));
    // What the snapshot has is then in the files that are listed next.
    if !are_write_buffers_empty(database)? {
        return nothing(&keys.end);
    }
    let files = database.live_files()?;
    let among = |keys: &KeyRange, is_wanted: &dyn Fn(&LiveFile) -> bool| {
        let listed =
            files.iter().filter(|file| is_wanted(file)).map(|file| Listed::of(file, database.path()));
        Vec::from_iter(listed.filter(|file| file.keys.intersection(keys).is_some()))
    };
    let is_short = |file: &LiveFile| file.column_family_name == DEFAULT_COLUMN_FAMILY_NAME;
    let mut last_level = among(&keys, &|file| is_short(file) && file.level as usize == LAST_LEVEL);
    last_level.sort_by(|left, right| left.keys.start.cmp(&right.keys.start));
    let (mut lent, mut bytes) = (Vec::new(), 0);
    let mut rest = last_level.into_iter().peekable();
    while let Some(file) =
        rest.next_if(|it| keys.covers(&it.keys) && bytes < most_bytes && lent.len() < MOST_TABLES)
    {
        bytes += file.bytes;
        lent.push(file);
    }
    let end = match (lent.last(), rest.peek()) {
        (_, None) => keys.end.clone(),
        (Some(last), Some(next)) if last.keys.end <= next.keys.start => next.keys.start.clone(),
        (_, Some(next)) => return nothing(&next.keys.end),
    };
    let keys = KeyRange { end, ..keys.clone() };
    if bytes < (most_bytes / LEAST_SHARE).max(1) || !among(&keys, &|file| !is_short(file)).is_empty() {
        return nothing(&keys.end);
    }
    let higher = among(&keys, &|file| is_short(file) && (file.level as usize) < LAST_LEVEL);
    // Any of them may just have been compacted away, or be damaged. Pages do without the first, and find the second.
    let Some((mut tables, newer, deleted)) = open(&lent, &higher, &keys) else { return nothing(&keys.end) };
    let ranges = Vec::from_iter(deleted.ranges().iter().map(|it| rocksdb::Range::new(&it.start, &it.end)));
    let is_mostly_deleted = 2 * database.get_approximate_sizes(&ranges).iter().sum::<u64>() > bytes;
    if is_mostly_deleted || !has_only(rows, &deleted, &newer)? {
        return nothing(&keys.end);
    }
    let directory = database.path().with_extension("incoming");
    std::fs::create_dir_all(&directory)?;
    let directory = tempfile::tempdir_in(directory)?;
    let mut overlay = Table::new(directory.path().join("overlay.sst"), options);
    // A file's range deletions leave its own rows alone.
    for KeyRange { start, end } in deleted.ranges() {
        overlay.add(|table| table.delete_range(&start[..], &end[..]))?;
    }
    for key in newer {
        match rows.get_with(&key, Effort::Disk) {
            Ok(Some(row)) if !long::is_long(&row) => overlay.add(|table| table.put(&key[..], &row))?,
            Ok(None) => overlay.add(|table| table.delete(&key[..]))?,
            Ok(Some(_)) | Err(Error::Slow(_)) => return nothing(&keys.end),
            Err(error) => return Err(error),
        }
    }
    if overlay.is_open {
        overlay.finish()?;
        tables.push(Arc::new(ScratchFile::open(&overlay.path)?));
    }
    Ok(Lent { keys, tables, has_overlay: overlay.is_open })
}

/// Whether the snapshot has no other rows among `keys`. If it has, their deletion is newer, and may be of no commit.
fn has_only(rows: &RocksSnapshot, keys: &KeySet, known: &BTreeSet<Key>) -> Result<bool> {
    let (walk, mut are_known) = (Walk { keys_only: true, ..Walk::BULK }, true);
    for keys in keys.ranges() {
        rows.scan(keys, walk, |key, _| {
            are_known &= known.contains(key);
            if are_known { Continue(()) } else { Break(()) }
        })?;
    }
    Ok(are_known)
}

impl Listed {
    fn of(file: &LiveFile, directory: &Path) -> Listed {
        let [first, last] =
            [&file.start_key, &file.end_key].map(|key| Key::from(key.as_deref().unwrap_or_default()));
        Listed {
            path: directory.join(file.name.trim_start_matches('/')),
            keys: KeyRange { start: first, end: last.successor() },
            bytes: file.size as u64,
            rows: file.num_entries,
        }
    }
}

fn are_write_buffers_empty(database: &DB) -> Result<bool> {
    // In this order, since rows go from the first to the second.
    let buffers = [properties::NUM_ENTRIES_ACTIVE_MEM_TABLE, properties::NUM_IMMUTABLE_MEM_TABLE];
    families(database)
        .flat_map(|family| buffers.map(|name| database.property_int_value_cf(&family, name)))
        .try_fold(true, |are_empty, count| Ok(are_empty && count? == Some(0)))
}

/// The `lent` files, the keys that the `higher` ones have among `keys`, and the ranges of those that they delete.
/// `None` if the keys are too many.
fn open(lent: &[Listed], higher: &[Listed], keys: &KeyRange) -> Option<(Tables, BTreeSet<Key>, KeySet)> {
    let (mut tables, mut newer, mut wiped) = (Tables::new(), BTreeSet::new(), Vec::new());
    let most_keys = (lent.iter().map(|file| file.rows).sum::<u64>() / ROWS_PER_NEWER_KEY) as usize;
    for file in lent {
        tables.push(Arc::new(ScratchFile::open(&file.path).ok()?));
        deleted_ranges(&file.path).filter(Vec::is_empty)?;
    }
    for file in higher {
        let count = extensions::visit_keys(&file.path, keys, |key| {
            newer.insert(key.into());
            newer.len() <= most_keys
        })?;
        let deleted = deleted_ranges(&file.path).filter(|ranges| ranges.len() as u64 == count)?;
        wiped.extend(deleted.iter().filter_map(|range| range.intersection(keys)));
        if newer.len() > most_keys {
            return None;
        }
    }
    Some((tables, newer, wiped.into_iter().collect()))
}

/// RocksDB has no call that lists a table's deletions of ranges. They are in a block of their own, which is never
/// compressed, and which the block before the footer names.
fn deleted_ranges(path: &Path) -> Option<Vec<KeyRange>> {
    const FOOTER_BYTES: u64 = 53;
    /// It follows each block, with its compression and its checksum.
    const TRAILER_BYTES: u64 = 5;
    /// It follows each key, with its sequence number and its kind.
    const TAG_BYTES: usize = 8;
    let file = File::open(path).ok()?;
    let footer_at = file.metadata().ok()?.len().checked_sub(FOOTER_BYTES)?;
    let read = |offset: u64, length: u64| {
        let mut bytes = vec![0; Some(length).filter(|it| *it <= footer_at)? as usize];
        file.read_exact_at(&mut bytes, offset).ok().map(|()| bytes)
    };
    let footer = read(footer_at, FOOTER_BYTES).filter(|footer| footer[1..5] == [0x3e, 0, 0x7a, 0])?;
    let length = u64::from(u32::from_le_bytes(*footer[13..].first_chunk()?));
    let names = entries(&read(footer_at.checked_sub(TRAILER_BYTES + length)?, length)?).ok()?;
    let Some((_, handle)) = names.iter().find(|(name, _)| name == b"rocksdb.range_del") else {
        return Some(Vec::new());
    };
    let handle = &mut &handle[..];
    let block = entries(&read(take_varint(handle).ok()?, take_varint(handle).ok()?)?).ok()?;
    let range = |(start, end): &Entry| {
        Some(KeyRange { start: start[..start.len().checked_sub(TAG_BYTES)?].into(), end: end[..].into() })
    };
    block.iter().map(range).collect()
}

/// The keys and values of a block. Each key shares a beginning with the one before, and a list of offsets ends the block.
fn entries(block: &[u8]) -> std::result::Result<Vec<Entry>, Malformed> {
    /// The highest bits of their number are flags.
    const OFFSETS_MASK: u32 = (1 << 28) - 1;
    let (rest, offsets) = block.split_last_chunk().ok_or(Malformed)?;
    let offsets_bytes = 4 * (u32::from_le_bytes(*offsets) & OFFSETS_MASK) as usize;
    let mut rest = &rest[..rest.len().checked_sub(offsets_bytes).ok_or(Malformed)?];
    let (mut entries, mut key) = (Vec::new(), Vec::new());
    while !rest.is_empty() {
        let [shared, own, value] =
            [take_varint(&mut rest)?, take_varint(&mut rest)?, take_varint(&mut rest)?];
        key.truncate(shared as usize);
        key.extend(rest.split_off(..own as usize).ok_or(Malformed)?);
        entries.push((key.clone(), rest.split_off(..value as usize).ok_or(Malformed)?.to_vec()));
    }
    Ok(entries)
}

/// Returns false, and changes nothing, if the store has anything among the keys of the lent tables, even deleted rows.
pub fn ingest(file: &RocksFile, database: &DB) -> Result<bool> {
    let tables = Vec::from_iter(file.lent.iter().map(|table| table.path.as_path()));
    if let Err(reason) = extensions::ingest_lent(database, &tables) {
        tracing::info!(reason, "a peer's tables cannot be taken in as they are");
        return Ok(false);
    }
    if file.short.is_open {
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        database.ingest_external_file_opts(&options, vec![&file.short.path])?;
    }
    Ok(true)
}
