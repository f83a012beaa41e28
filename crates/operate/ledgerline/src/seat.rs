//! A gateway's *seat*, by which a process knows that an earlier one has ended, and so may give back its passes.
//!
//! One supervisor at a time has a directory, and starts a gateway only once its last process has ended. But a machine
//! with a copy of that directory, or of its whole disk, knows nothing of the original, which may only be frozen.
//!
//! Invariant: two processes have one seat only if they have both the same directory and the same machine.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

/// `root` is where the kernel's `sys` and `proc` are. A seat that cannot be told is one that nobody else has.
pub fn seat(data: &Path, root: &Path) -> u64 {
    let Some(identity) = directory(data).zip(machine(root)) else { return rand::random() };
    let mut hasher = DefaultHasher::new();
    identity.hash(&mut hasher);
    hasher.finish()
}

fn directory(path: &Path) -> Option<(u64, u128)> {
    let metadata = path.metadata().ok()?;
    let born = metadata.created().ok()?.duration_since(UNIX_EPOCH).ok().filter(|it| !it.is_zero())?;
    Some((metadata.ino(), born.as_nanos()))
}

/// Nothing on a disk will do. Where the hardware has no name of its own, a machine counts as another after each boot.
fn machine(root: &Path) -> Option<Vec<String>> {
    let read = |path: &Path| Some(std::fs::read_to_string(path).ok()?.trim().to_owned());
    let maker_given_address = |card: &Path| {
        let is_fixed = card.join("device").exists() && read(&card.join("addr_assign_type"))? == "0";
        let address = read(&card.join("address"))?;
        // Those with this bit are chosen locally, and some hypervisors give all their guests the same.
        (is_fixed && u8::from_str_radix(address.get(..2)?, 16).ok()? & 2 == 0).then_some(address)
    };
    let cards = root.join("sys/class/net").read_dir().into_iter().flatten().flatten();
    let mut names = Vec::from_iter(cards.filter_map(|card| maker_given_address(&card.path())));
    if names.is_empty() {
        names.push(read(&root.join("proc/sys/kernel/random/boot_id"))?);
    }
    names.sort();
    Some(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seat_on(data: &Path, boot: &str, address: &str) -> u64 {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in [
            ("proc/sys/kernel/random/boot_id", boot),
            ("sys/class/net/eth0/address", address),
            ("sys/class/net/eth0/addr_assign_type", "0\n"),
            ("sys/class/net/eth0/device", ""),
        ] {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        seat(data, root.path())
    }

    #[test]
    fn a_clone_of_a_disk_has_another_seat() {
        let [disk, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (disk, card, local_card) = (disk.path(), "00:1b:21:00:00:01", "02:fc:00:00:00:01");
        let has_births = directory(disk).is_some();
        for (what, first, second, is_same) in [
            ("a restarted process", ("a", local_card), (disk, "a", local_card), has_births),
            ("a rebooted machine", ("a", card), (disk, "b", card), has_births),
            ("a clone", ("a", card), (disk, "b", "00:1b:21:00:00:02"), false),
            ("a clone with an address that many have", ("a", local_card), (disk, "b", local_card), false),
            ("a copy of the directory", ("a", card), (copy.path(), "a", card), false),
        ] {
            let seats = [seat_on(disk, first.0, first.1), seat_on(second.0, second.1, second.2)];
            assert_eq!(seats[0] == seats[1], is_same, "{what}");
        }
    }
}
