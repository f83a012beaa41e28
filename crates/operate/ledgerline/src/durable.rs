//! Changes to files that outlast a loss of power. A name is durable only once its directory has been synced.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

/// Writes a file in place, which keeps its owner and its permissions.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    sync_name(path)
}

pub fn remove_file(path: &Path) -> io::Result<()> {
    fs::remove_file(path)?;
    sync_name(path)
}

pub fn create_dir_all(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(&path)?;
    path.ancestors().take(missing).try_for_each(sync_name)
}

fn sync_name(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), |directory| File::open(directory)?.sync_all())
}
