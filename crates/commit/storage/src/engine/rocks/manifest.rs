//! Finds the damage in a store's manifest that RocksDB does not report, and mends what it can.
//!
//! The manifest is a log of changes to the list of table files. RocksDB takes a record whose length is damaged for one
//! that a crash has torn. It opens the store as it was before that record, and deletes all later table files, which
//! may be the last copy of their rows. So the records are checked before RocksDB reads them.
//!
//! An end that is missing, or reads as zeros, looks just like a torn one. So each flush notes in another file how far the
//! manifest has been synced, and keeps a spare copy up to there. No other replica has this manifest, and without it no table file can be used.

use super::{saved, unlisted};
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
const END_BYTES: usize = 4096;
/// A copy of the manifest, up to the noted end.
const SPARE_FILE: &str = "SPARE";
const NAME_FILE: &str = "CURRENT";

struct Note {
    name: String,
    length: usize,
    checksum: u32,
}

impl Note {
    fn read(directory: &Path) -> Option<Note> {
        let note = fs::read_to_string(directory.join(END_FILE)).ok()?;
        let (note, own_checksum) = note.rsplit_once(' ')?;
        // A damaged note says nothing against the manifest.
        let note = (own_checksum.parse() == Ok(crc32c::crc32c(note.as_bytes()))).then_some(note)?;
        let (name, rest) = note.split_once(' ')?;
        let (length, checksum) = rest.split_once(' ')?;
        Some(Note { name: name.into(), length: length.parse().ok()?, checksum: checksum.parse().ok()? })
    }

    /// Whether the manifest has the noted end.
    fn fits(&self, manifest: &[u8]) -> bool {
        manifest.get(self.length.saturating_sub(END_BYTES)..self.length).map(crc32c::crc32c)
            == Some(self.checksum)
    }
}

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

/// Whether a sound note shows that the manifest has all that was flushed.
pub fn is_known_whole(directory: &Path) -> bool {
    Note::read(directory).is_some_and(|note| {
        current_name(directory).is_ok_and(|name| name == note.name)
            && fs::read(directory.join(&note.name)).is_ok_and(|manifest| note.fits(&manifest))
    })
}

/// Puts back from the spare what the manifest has lost, and its name if that is lost. Returns whether there was any need.
///
/// Records after the noted end cannot be put back. RocksDB then misses the files that they deleted, if any.
pub fn mend(directory: &Path) -> Result<bool> {
    let Some(note) = Note::read(directory) else { return Ok(false) };
    let path = directory.join(&note.name);
    let is_named = current_name(directory).is_ok_and(|name| name == note.name);
    let manifests =
        saved::entries(directory).filter(|it| it.file_name().to_string_lossy().starts_with("MANIFEST-"));
    if !is_named && !manifests.map(|it| it.path()).eq([path.clone()]) {
        // The note may be of an earlier manifest.
        return Ok(false);
    }
    let name = format!("{}\n", note.name);
    let lacks_name = read_if_any(&directory.join(NAME_FILE))? != name.as_bytes();
    if lacks_name {
        replace(directory, NAME_FILE, name.as_bytes())?;
    }
    let manifest = read_if_any(&path)?;
    let mut spare = fs::read(directory.join(SPARE_FILE)).unwrap_or_default();
    spare.truncate(note.length);
    let has_spare = note.fits(&spare);
    spare.extend(manifest.get(note.length..).unwrap_or_default());
    let needs_spare = (is_damaged(&manifest) || !note.fits(&manifest)) && has_spare && !is_damaged(&spare);
    if needs_spare {
        replace(directory, &note.name, &spare)?;
    }
    if lacks_name || needs_spare {
        tracing::error!(path = %path.display(), "a damaged manifest has been mended from its spare");
    }
    Ok(lacks_name || needs_spare)
}

/// Notes that no crash can take away what the manifest has now, and adds that to the spare.
pub fn note_end(directory: &Path) -> Result<()> {
    let name = current_name(directory)?;
    let manifest = match File::open(directory.join(&name)) {
        // RocksDB has just begun another.
        Err(_) if current_name(directory)? != name => return note_end(directory),
        opened => opened?,
    };
    let length = manifest.metadata()?.len() as usize;
    let spare = File::options().write(true).create(true).truncate(false).open(directory.join(SPARE_FILE))?;
    let noted = Note::read(directory).filter(|note| note.name == name).map_or(0, |note| note.length);
    let copied = noted.min(spare.metadata()?.len() as usize).min(length);
    let read_from = |start: usize| {
        let mut bytes = vec![0; length - start];
        manifest.read_exact_at(&mut bytes, start as u64).map(|()| bytes)
    };
    spare.write_all_at(&read_from(copied)?, copied as u64)?;
    spare.set_len(length as u64)?;
    spare.sync_data()?;
    // A compaction may be in the middle of a record.
    manifest.sync_data()?;
    let note = format!("{name} {length} {}", crc32c::crc32c(&read_from(length.saturating_sub(END_BYTES))?));
    replace(directory, END_FILE, format!("{note} {}", crc32c::crc32c(note.as_bytes())).as_bytes())
}

fn replace(directory: &Path, name: &str, contents: &[u8]) -> Result<()> {
    let draft = directory.join(END_FILE).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(contents)?;
    file.sync_data()?;
    fs::rename(draft, directory.join(name))?;
    Ok(File::open(directory)?.sync_all()?)
}

fn read_if_any(path: &Path) -> io::Result<Vec<u8>> {
    fs::read(path)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(Vec::new()) } else { Err(error) })
}

fn has_lost_its_end(directory: &Path, name: &str, manifest: &[u8]) -> bool {
    Note::read(directory).is_some_and(|note| note.name == name && !note.fits(manifest))
}

fn current_name(directory: &Path) -> io::Result<String> {
    Ok(fs::read_to_string(directory.join(NAME_FILE))?.trim_end().into())
}

fn has_table_files(directory: &Path) -> bool {
    unlisted::table_files(directory).next().is_some()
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

    /// It is given the store's directory, its manifest, and that one's length before the only flush.
    type Harm = fn(&Path, &mut Vec<u8>, usize);
    const LOST_ENDS: [Harm; 2] =
        [|_, bytes, before| bytes[before..].fill(0), |_, bytes, before| bytes.truncate(before)];
    const LOST_NAME: Harm = |rows, _, _| fs::remove_file(rows.join(NAME_FILE)).unwrap();

    /// Flushes one row, does the harm, puts the `stale` files back as they were before the flush, and opens the store again.
    fn open_after(harm: Harm, stale: &[&str]) -> (Rocks, tempfile::TempDir) {
        let directory = tempfile::tempdir().unwrap();
        let (mut rocks, rows) =
            (Rocks::open(directory.path(), 32 << 20).unwrap(), directory.path().join("rows"));
        let path = rows.join(current_name(&rows).unwrap());
        let before = fs::read(&path).unwrap().len();
        let stale =
            Vec::from_iter(stale.iter().map(|name| (rows.join(name), fs::read(rows.join(name)).unwrap())));
        rocks.batch_writer().write(&[], [(&b"key"[..], Some(&b"value"[..]))].into_iter()).unwrap();
        drop(rocks);
        let mut bytes = fs::read(&path).unwrap();
        harm(&rows, &mut bytes, before);
        fs::write(&path, bytes).unwrap();
        stale.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        (Rocks::open(directory.path(), 32 << 20).unwrap(), directory)
    }

    #[test]
    fn a_synced_end_that_is_lost_costs_no_table_file() {
        let torn: Harm = |_, bytes, _| bytes.extend([0; 100]);
        for (harm, is_damage) in
            [(LOST_ENDS[0], true), (LOST_ENDS[1], true), (LOST_NAME, true), (torn, false)]
        {
            let (rocks, directory) = open_after(harm, &[SPARE_FILE]);
            assert_eq!(rocks.was_damaged, is_damage);
            let has_row = rocks.database().get(b"key").unwrap().is_some();
            assert!(has_row || is_damage && has_table_files(&directory.path().join("rows.damaged-1")));
        }
    }

    #[test]
    fn a_damaged_manifest_is_mended_from_its_spare() {
        let others: [Harm; 4] = [
            LOST_NAME,
            |rows, _, _| fs::write(rows.join(NAME_FILE), b"MANIFEST-\xff").unwrap(),
            |_, bytes, _| bytes[10] ^= 1,
            |_, bytes, _| bytes.clear(),
        ];
        for harm in LOST_ENDS.into_iter().chain(others) {
            let (rocks, _directory) = open_after(harm, &[]);
            assert!(rocks.was_damaged && !rocks.has_set_aside());
            assert_eq!(rocks.database().get(b"key").unwrap().unwrap(), b"value");
        }
    }

    #[test]
    fn an_end_that_is_lost_unnoticed_costs_no_table_file() {
        for harm in LOST_ENDS {
            let (mut rocks, directory) = open_after(harm, &[END_FILE, SPARE_FILE]);
            rocks.erase().unwrap();
            drop(rocks);
            assert!(Rocks::open(directory.path(), 32 << 20).unwrap().has_unlisted_files());
            assert!(has_table_files(&directory.path().join("rows.unlisted")));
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
