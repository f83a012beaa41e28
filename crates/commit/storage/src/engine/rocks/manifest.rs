//! Finds the damage in a store's manifest that RocksDB does not report.
//!
//! The manifest is a log of changes to the list of table files. RocksDB takes a record whose length is damaged for one
//! that a crash has torn. It opens the store as it was before that record, and deletes all later table files, which
//! may be the last copy of their rows. So the records are checked before RocksDB reads them.

use crate::engine::{Error, Result};
use std::fs;
use std::path::Path;

/// No record crosses the end of a block. A remainder that is too short for a header is padding.
const BLOCK_BYTES: usize = 32 << 10;
/// A header has four bytes of checksum, two of length, and the record's kind.
const HEADER_BYTES: usize = 7;
/// The checksum covers the kind and the payload, but not the length.
const KIND_OFFSET: usize = 6;

/// Fails as corrupt if the manifest of the store in `directory` is damaged. RocksDB itself reports one that is missing.
pub fn check(directory: &Path) -> Result<()> {
    let Ok(name) = fs::read_to_string(directory.join("CURRENT")) else { return Ok(()) };
    let path = directory.join(name.trim_end());
    match fs::read(&path) {
        Ok(bytes) if is_damaged(&bytes) => Err(Error::corrupt(format!("{} is damaged", path.display()))),
        _ => Ok(()),
    }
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
    use crate::engine::Engine;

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
    fn a_torn_end_is_no_damage() {
        let (mut short, long) = (manifest(8), manifest(BLOCK_BYTES / 2));
        assert!(long.len() > 2 * BLOCK_BYTES && sound_prefix(&long) == long.len());
        assert!((0..=short.len()).all(|length| !is_damaged(&short[..length])));
        assert!((0..long.len()).step_by(BLOCK_BYTES / 8).all(|length| !is_damaged(&long[..length])));
        short.extend([0; 100]);
        assert!(!is_damaged(&short));
    }
}
