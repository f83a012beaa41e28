//! A machine's *pledge* that it will not go back to the older release, which `ledgerline upgrade` collects before it raises the version.
//!
//! A node asks for it by a file. The supervisor, who alone writes the topology's copies, then gives those the newest
//! format, which the older release refuses.
//!
//! Invariant: a node says that its machine is pledged only once both copies have that format.

use super::Directory;
use protocol::format::FORMAT_VERSION;
use std::fs;
use std::time::Duration;

pub(super) const FILE: &str = "pledge";
/// An `upgrade` that is killed takes no pledge back. One that runs has made its proposal well within this time.
const LIFETIME: Duration = Duration::from_secs(60);

impl Directory {
    /// Asks the supervisor for a pledge, or to take it back. Returns whether there is one by now.
    pub fn ask_for_pledge(&self, is_wanted: bool) -> bool {
        let path = self.root.join(FILE);
        let is_asked = is_wanted && fs::write(&path, []).is_ok();
        if !is_wanted {
            _ = fs::remove_file(path);
        }
        is_asked == is_wanted && self.has_only_format(FORMAT_VERSION)
    }

    pub fn is_pledge_wanted(&self) -> bool {
        let asked = fs::metadata(self.root.join(FILE)).and_then(|it| it.modified());
        asked.is_ok_and(|asked| asked.elapsed().unwrap_or_else(|ahead| ahead.duration()) < LIFETIME)
    }
}
