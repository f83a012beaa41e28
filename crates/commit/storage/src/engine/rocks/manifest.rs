//! Finds the damage in a store's manifest that RocksDB does not report.
//!
//! The manifest is a log of changes to the list of table files. RocksDB takes a record whose length is damaged for one
//! that a crash has torn. It opens the store as it was before that record, and deletes all later table files, which
//! may be the last copy of their rows. So the records are checked before RocksDB reads them.
//!
//! An end that is missing, or reads as zeros, looks just like a torn one. So each flush notes in another file how far the
//! manifest has been synced.

use crate::engine::{Error, Result};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

/// No record crosses the end of a block. A remainder that is too short for a header is padding.
const BLOCK_BYTES: usize = 32 << 10;
/// A header has four bytes of checksum, two of length, and the record's kind.
const HEADER_BYTES: usize = 7;
/// The checksum covers the kind and the payload, but not the length.
const KIND_OFFSET: usize = 6;
/// Has the manifest's name, a length that is synced, a checksum of the bytes just before that, and one of the note itself.
const END_FILE: &str = "SYNCED";
const END_BYTES: u64 = 4096;

/// Fails as corrupt if the manifest of the store in `directory` is damaged. RocksDB itself reports one that is missing.
pub fn check(directory: &Path) -> Result<()> {
    let name = match current_name(directory) {
        Ok(name) => name,
        // RocksDB would begin a new store, and delete them.
        Err(error) if error.kind() == ErrorKind::NotFound && has_table_files(directory) => {
            return Err(Error::corrupt(format!("{} does not name its manifest", directory.display())));
        }
        Err(_) => return Ok(()),
    };
    let path = directory.join(&name);
    match fs::read(&path) {
        Ok(bytes) if is_damaged(&bytes) || has_lost_its_end(directory, &name, &bytes) => {
            Err(Error::corrupt(format!("{} is damaged", path.display())))
        }
        _ => Ok(()),
    }
}

/// Notes that no crash can take away what the manifest has now.
pub fn note_end(directory: &Path) -> Result<()> {
    let name = current_name(directory)?;
    let manifest = match File::open(directory.join(&name)) {
        // RocksDB has just begun another.
        Err(_) if current_name(directory)? != name => return note_end(directory),
        opened => opened?,
    };
    let length = manifest.metadata()?.len();
    let mut end = vec![0; length.min(END_BYTES) as usize];
    manifest.read_exact_at(&mut end, length.saturating_sub(END_BYTES))?;
    // A compaction may be in the middle of a record.
    manifest.sync_data()?;
    let draft = directory.join(END_FILE).with_extension("new");
    let mut file = File::create(&draft)?;
    let note = format!("{name} {length} {}", crc32c::crc32c(&end));
    file.write_all(format!("{note} {}", crc32c::crc32c(note.as_bytes())).as_bytes())?;
    file.sync_data()?;
    fs::rename(draft, directory.join(END_FILE))?;
    Ok(File::open(directory)?.sync_all()?)
}

fn has_lost_its_end(directory: &Path, name: &str, manifest: &[u8]) -> bool {
    let noted = || {
        let note = fs::read_to_string(directory.join(END_FILE)).ok()?;
        let (note, own_checksum) = note.rsplit_once(' ')?;
        // A damaged note says nothing against the manifest.
        let note = (own_checksum.parse() == Ok(crc32c::crc32c(note.as_bytes()))).then_some(note)?;
        let (length, checksum) = note.strip_prefix(name)?.strip_prefix(' ')?.split_once(' ')?;
        Some((length.parse::<usize>().ok()?, checksum.parse().ok()?))
    };
    noted().is_some_and(|(length, checksum)| {
        manifest.get(length.saturating_sub(END_BYTES as usize)..length).map(crc32c::crc32c) != Some(checksum)
    })
}

fn current_name(directory: &Path) -> io::Result<String> {
    Ok(fs::read_to_string(directory.join("CURRENT"))?.trim_end().into())
}

fn has_table_files(directory: &Path) -> bool {
    super::saved::entries(directory).any(|file| file.path().extension().is_some_and(|it| it == "sst"))
}

/// A crash leaves only the beginning of the last record, or zeros in its place. Anything else is damage.
fn is_damaged(manifest: &[u8]) -> bool {
    let rest = &manifest[sound_prefix(manifest)..];
    let is_complete = stated_length(rest).is_some_and(|length| length <= rest.len());
    (is_complete && rest.iter().any(|byte| *byte != 0))
        || has_right_checksum(rest)
        || (1..rest.len()).any(|offset| sound_length(&rest[offset..]).is_some())
}

/// How many bytes come before the first record that is not sound.
fn sound_prefix(manifest: &[u8]) -> usize {
    let mut end = 0;
    while let Some(length) = sound_length(&manifest[end..]) {
        end += length;
        if end.next_multiple_of(BLOCK_BYTES) - end < HEADER_BYTES {
            end = end.next_multiple_of(BLOCK_BYTES).min(manifest.len());
        }
    }
    end
}

/// The length of the record that `bytes` begin with, header included.
fn stated_length(bytes: &[u8]) -> Option<usize> {
    let [.., low, high, _kind] = *bytes.first_chunk::<HEADER_BYTES>()?;
    Some(HEADER_BYTES + usize::from(u16::from_le_bytes([low, high])))
}

fn sound_length(bytes: &[u8]) -> Option<usize> {
    stated_length(bytes).filter(|length| bytes.get(..*length).is_some_and(has_right_checksum))
}

fn has_right_checksum(record: &[u8]) -> bool {
    let masked = |covered| crc32c::crc32c(covered).rotate_right(15).wrapping_add(0xa282_ead8);
    record.len() >= HEADER_BYTES && record.starts_with(&masked(&record[KIND_OFFSET..]).to_le_bytes())
}

#[cfg(test)]
mod tests {
    use super::super::Rocks;
    use super::*;
    use crate::engine::{BatchWriter, Engine};

    /// A manifest as RocksDB writes it. It names each file's first and last key, so long keys make it long.
    fn manifest(key_bytes: usize) -> Vec<u8> {
        let directory = tempfile::tempdir().unwrap();
        let mut rocks = Rocks::open(directory.path(), 32 << 20).unwrap();
        for byte in 0..2 {
            rocks.put(&vec![byte; key_bytes], b"value");
            drop(rocks.commit().unwrap());
            rocks.flush_and_wait().unwrap();
        }
        drop(rocks);
        let rows = directory.path().join("rows");
        fs::read(rows.join(fs::read_to_string(rows.join("CURRENT")).unwrap().trim_end())).unwrap()
    }

    #[test]
    fn every_flipped_bit_is_damage() {
        let mut bytes = manifest(8);
        for bit in 0..8 * bytes.len() {
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(is_damaged(&bytes), "bit {bit}");
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
    }

    #[test]
    fn a_synced_end_that_is_lost_costs_no_table_file() {
        type Harm = fn(&Path, &mut Vec<u8>, usize);
        let harms: [(Harm, bool); 4] = [
            (|_, bytes, before| bytes[before..].fill(0), true),
            (|_, bytes, before| bytes.truncate(before), true),
            (|rows, _, _| fs::remove_file(rows.join("CURRENT")).unwrap(), true),
            (|_, bytes, _| bytes.extend([0; 100]), false),
        ];
        for (harm, is_damage) in harms {
            let directory = tempfile::tempdir().unwrap();
            let (mut rocks, rows) =
                (Rocks::open(directory.path(), 32 << 20).unwrap(), directory.path().join("rows"));
            let path = rows.join(current_name(&rows).unwrap());
            let before = fs::read(&path).unwrap().len();
            rocks.batch_writer().write(&[], [(&b"key"[..], Some(&b"value"[..]))].into_iter()).unwrap();
            drop(rocks);
            let mut bytes = fs::read(&path).unwrap();
            harm(&rows, &mut bytes, before);
            fs::write(&path, bytes).unwrap();
            assert_eq!(Rocks::open(directory.path(), 32 << 20).unwrap().was_damaged, is_damage);
            assert!(has_table_files(&if is_damage { rows.with_extension("damaged-1") } else { rows }));
        }
    }

    #[test]
    fn a_torn_end_is_no_damage() {
        let (mut short, long) = (manifest(8), manifest(BLOCK_BYTES / 2));
        assert!(long.len() > 2 * BLOCK_BYTES && sound_prefix(&long) == long.len());
        assert!((0..=short.len()).all(|length| !is_damaged(&short[..length])));
        assert!((0..long.len()).step_by(BLOCK_BYTES / 8).all(|length| !is_damaged(&long[..length])));
        short.extend([0; 100]);
        assert!(!is_damaged(&short));
    }
}
