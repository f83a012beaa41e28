//! The folder in which files wait until they have been attached, and the store has flushed that epoch.
//!
//! RocksDB gets a hard link, so a file can go in a second time after a crash.

use super::file::long_table_beside;
use super::{DB, long};
use crate::engine::Result;
use protocol::{FileId, NodeId};
use rocksdb::{IngestExternalFileOptions, Options};
use std::fs;
use std::path::{Path, PathBuf};

#[derive(Clone)]
pub struct KeptFiles(PathBuf);

impl KeptFiles {
    pub fn beside(store: &Path) -> KeptFiles {
        KeptFiles(store.with_extension("kept"))
    }

    /// Makes the folder, and removes the long values of files that a crash has left unfinished.
    pub fn open(&self) -> Result<()> {
        fs::create_dir_all(&self.0)?;
        let whole = self.list().into_iter().map(|id| self.path_of(id));
        let wanted = Vec::from_iter(whole.flat_map(|path| [long_table_beside(&path), path]));
        for entry in fs::read_dir(&self.0)?.flatten().filter(|entry| !wanted.contains(&entry.path())) {
            _ = fs::remove_file(entry.path());
        }
        Ok(())
    }

    pub fn path_of(&self, id: FileId) -> PathBuf {
        self.0.join(format!("{}-{}.sst", id.gateway.0, id.number))
    }

    pub fn list(&self) -> Vec<FileId> {
        let id_of = |entry: fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let (gateway, number) = name.strip_suffix(".sst")?.split_once('-')?;
            Some(FileId { gateway: NodeId(gateway.parse().ok()?), number: number.parse().ok()? })
        };
        fs::read_dir(&self.0).into_iter().flatten().flatten().filter_map(id_of).collect()
    }

    pub fn discard(&self, id: FileId) {
        let path = self.path_of(id);
        // If the first table stayed, it would pass for a file without long values.
        if fs::remove_file(&path).is_ok() && fs::exists(long_table_beside(&path)).unwrap_or(false) {
            _ = fs::File::open(&self.0)
                .and_then(|it| it.sync_all())
                .and_then(|()| fs::remove_file(long_table_beside(&path)));
        }
    }

    /// The names of the links begin with `links`.
    pub fn ingest(&self, files: &[FileId], links: &Path, database: &DB, options: &Options) -> Result<()> {
        fs::create_dir_all(links.parent().expect("they lie in a directory"))?;
        let (mut short, mut long) = (Vec::new(), Vec::new());
        let mut link_and_ingest = || {
            for (number, id) in files.iter().enumerate() {
                let (kept, link) = (self.path_of(*id), links.with_extension(format!("{number}.sst")));
                if fs::exists(long_table_beside(&kept))? {
                    fs::hard_link(long_table_beside(&kept), long_table_beside(&link))?;
                    long.push(long_table_beside(&link));
                }
                fs::hard_link(kept, &link)?;
                short.push(link);
            }
            let mut moving = IngestExternalFileOptions::default();
            moving.set_move_files(true);
            // The long values go first, or a crash could leave their stand-ins alone.
            if !long.is_empty() {
                database.ingest_external_file_cf_opts(
                    &long::family_or_new(database, options)?,
                    &moving,
                    long.clone(),
                )?;
            }
            Ok(database.ingest_external_file_opts(&moving, short.clone())?)
        };
        let outcome = link_and_ingest();
        short.iter().chain(&long).for_each(|link| _ = fs::remove_file(link));
        outcome
    }
}
