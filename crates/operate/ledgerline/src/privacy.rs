//! Keeps the machine's other users away from data, backups and keys.
//!
//! New files are private from the moment that they exist, by the process's umask. Those that an earlier
//! version or a careless copy left open are closed when they are next used.

use rustix::fs::Mode;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Every permission of a file's group and of the other users.
pub const ALL_BUT_OWNER: u32 = 0o077;
/// Every permission of the users who are not in a file's group.
pub const OUTSIDERS: u32 = 0o007;

/// From now on only its owner may use what this process and its children create.
pub fn create_files_privately() {
    rustix::process::umask(Mode::from_raw_mode(ALL_BUT_OWNER));
}

/// The permission bits of `path`, or none if it does not exist.
pub fn mode_of(path: &Path) -> u32 {
    fs::metadata(path).map_or(0, |metadata| metadata.permissions().mode() & 0o7777)
}

/// Takes the permissions in `unwanted` from `path`. Only its owner can, so anyone else gets a warning.
pub fn withhold(path: &Path, unwanted: u32) {
    let mode = mode_of(path);
    if mode & unwanted == 0 {
        return;
    }
    match fs::set_permissions(path, Permissions::from_mode(mode & !unwanted)) {
        Ok(()) => tracing::info!("{} had mode {mode:o}, and is now closed to other users", path.display()),
        Err(error) => {
            tracing::warn!(%error, "{} has mode {mode:o}, and stays open to other users", path.display())
        }
    }
}
