//! Opens a store although one of its table files cannot be opened.
//!
//! RocksDB then fails each read that needs the file, as it does for a bad block. So the repair is the same, and the store's
//! other rows stay in use. They may be the last copy.
//!
//! Invariant: RocksDB's strict checks are off only until the file is deleted, and nothing is compacted meanwhile.

use super::{Rocks, manifest};
use crate::engine::{Complaint, Error, FailedRead, Result};
use rocksdb::Options;
use std::fs::File;

impl Rocks {
    pub(super) fn open_around_damage(&mut self, mut options: Options) -> Result<()> {
        self.unopened_file = None;
        let complaint = match self.open_with(&options) {
            Err(Error::Corrupt(complaint)) if complaint.reason.contains(".sst") => complaint,
            opened => return opened,
        };
        let is_manifest_whole = manifest::is_known_whole(&self.directory);
        options.set_paranoid_checks(false);
        options.set_disable_auto_compactions(true);
        self.open_with(&options)?;
        let files = self.database().live_files()?;
        let paths = files.iter().map(|file| self.directory.join(file.name.trim_start_matches('/')));
        let missing = Vec::from_iter(paths.filter(|path| !path.exists()));
        // A file may be missing because the manifest has lost its end, and then the others are no whole store.
        let is_whole = is_manifest_whole || missing.is_empty();
        // Every scan needs every file of level 0.
        let damaged = files.iter().find(|file| complaint.reason.contains(&file.name) && file.level > 0);
        match damaged.and_then(|file| file.start_key.as_deref()).filter(|_| is_whole) {
            Some(first) => {
                // To RocksDB an empty file is damaged, while a missing one is a failure of the disk.
                missing.iter().try_for_each(|path| File::create_new(path).map(drop))?;
                let read = Some(Box::new(FailedRead::Key(first.into())));
                self.unopened_file = Some(Complaint { read, ..complaint });
                Ok(())
            }
            None => {
                self.close();
                Err(Error::Corrupt(complaint))
            }
        }
    }

    /// Has the repair begin, even if nobody reads the file.
    pub(super) fn check_all_opened(&self) -> Result<()> {
        let untold = self.unopened_file.as_ref().filter(|_| !self.has_damaged_file);
        untold.map_or(Ok(()), |complaint| Err(Error::Corrupt(complaint.clone())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::Engine;
    use std::fs;
    use std::path::Path;

    /// Has the rows `a` and `z` in a file each, and is opened after the first file has come to `harm`.
    fn open_after(harm: fn(&Path)) -> (Rocks, tempfile::TempDir) {
        let directory = tempfile::tempdir().unwrap();
        let mut rocks = Rocks::open(directory.path(), 32 << 20).unwrap();
        for key in [b"a", b"z"] {
            rocks.put(key, b"value");
            drop(rocks.commit().unwrap());
            rocks.flush_and_wait().unwrap();
            rocks.database().compact_range(Some(key), Some(key));
        }
        let files = rocks.database().live_files().unwrap();
        drop(rocks);
        let first = files.iter().find(|file| file.end_key.as_deref() == Some(b"a")).unwrap();
        harm(&directory.path().join(format!("rows{}", first.name)));
        (Rocks::open(directory.path(), 32 << 20).unwrap(), directory)
    }

    #[test]
    fn a_file_that_cannot_be_opened_costs_only_its_own_rows() {
        let harms: [fn(&Path); 3] = [
            |path| fs::remove_file(path).unwrap(),
            |path| fs::write(path, b"").unwrap(),
            |path| fs::write(path, vec![0; fs::read(path).unwrap().len()]).unwrap(),
        ];
        for harm in harms {
            let (mut rocks, _directory) = open_after(harm);
            assert!(rocks.database().get(b"a").is_err() && !rocks.has_set_aside());
            let Err(Error::Corrupt(complaint)) = rocks.is_congested() else { panic!("it is not reported") };
            let damage = rocks.locate_damage(&complaint).unwrap().unwrap();
            assert!(rocks.is_congested().is_ok());
            rocks.excise(&[damage.file]).unwrap();
            assert!(rocks.unopened_file.is_none());
            assert_eq!(rocks.database().get(b"z").unwrap().unwrap(), b"value");
        }
    }

    #[test]
    fn a_store_that_misses_a_file_is_set_aside_if_its_manifest_is_in_doubt() {
        let harm = |path: &Path| {
            [path, &path.with_file_name("SYNCED")].into_iter().try_for_each(fs::remove_file).unwrap()
        };
        assert!(open_after(harm).0.has_set_aside());
    }
}
