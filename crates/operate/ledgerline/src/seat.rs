//! A gateway's *seat*, by which a process knows that an earlier one has ended, and so may give back its passes.
//!
//! One supervisor at a time has a directory, and starts a gateway only once its last process has ended. But a machine
//! with a copy of that directory, or of its whole disk, knows nothing of the original, which may only be frozen.
//!
//! Invariant: two processes have one seat only if they have both the same directory and the same machine.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

/// By this variable an operator vouches for a name that no other machine has.
pub const NAME_VARIABLE: &str = "LEDGERLINE_MACHINE_NAME";

/// Many boards have this where their makers were to put a number of their own.
const PLACEHOLDER_UUID: &str = "03000200-0400-0500-0006-000700080009";

/// `root` is where the kernel's `sys` and `proc` are. A seat that cannot be told is one that nobody else has.
pub fn seat(data: &Path, root: &Path, given_name: Option<String>) -> u64 {
    let machine = given_name.filter(|name| !name.is_empty()).map(|name| vec![name]).or_else(|| machine(root));
    let Some(identity) = directory(data).zip(machine) else { return rand::random() };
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
    // A clone may have been given its original's addresses, so every name counts. Only root may read the first of these,
    // unless the unit has changed that. EC2 has the instance's id in the last.
    let uuids = ["sys/class/dmi/id/product_uuid", "sys/hypervisor/uuid"].map(|it| read(&root.join(it)));
    let instance = read(&root.join("sys/class/dmi/id/board_asset_tag")).filter(|it| is_instance_id(it));
    names.extend(uuids.into_iter().flatten().filter(|it| is_drawn_uuid(it)).chain(instance));
    if names.is_empty() {
        names.push(read(&root.join("proc/sys/kernel/random/boot_id"))?);
    }
    names.sort();
    Some(names)
}

/// A made-up one, such as all zeros, has few different digits.
fn is_drawn_uuid(text: &str) -> bool {
    let digits = BTreeSet::from_iter(text.chars().filter(char::is_ascii_hexdigit));
    text.len() == PLACEHOLDER_UUID.len() && text != PLACEHOLDER_UUID && digits.len() >= 8
}

fn is_instance_id(text: &str) -> bool {
    text.strip_prefix("i-").is_some_and(|id| id.len() >= 8 && id.chars().all(|it| it.is_ascii_hexdigit()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seat_on(data: &Path, boot: &str, address: &str) -> u64 {
        seat_with(data, boot, address, ("sys/class/dmi/id/product_name", ""))
    }

    fn seat_with(data: &Path, boot: &str, address: &str, file: (&str, &str)) -> u64 {
        let root = tempfile::tempdir().unwrap();
        for (path, text) in [
            ("proc/sys/kernel/random/boot_id", boot),
            ("sys/class/net/eth0/address", address),
            ("sys/class/net/eth0/addr_assign_type", "0\n"),
            ("sys/class/net/eth0/device", ""),
            file,
        ] {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        seat(data, root.path(), None)
    }

    #[test]
    fn a_virtual_machine_keeps_its_seat_by_a_name_from_its_hypervisor() {
        let disk = tempfile::tempdir().unwrap();
        let has_births = directory(disk.path()).is_some();
        let (uuid, tag) = ("sys/class/dmi/id/product_uuid", "sys/class/dmi/id/board_asset_tag");
        let (own, other) = ("ec2f91c7-6b04-4d3a-85e1-7a90c4d2b6f3", "5b1d0e9a-27c3-4f86-b04d-e8a3917c62d5");
        let zeros = "00000000-0000-0000-0000-000000000000";
        for (path, first, second, is_same) in [
            (uuid, own, own, has_births),
            (uuid, own, other, false),
            (uuid, zeros, zeros, false),
            (uuid, PLACEHOLDER_UUID, PLACEHOLDER_UUID, false),
            ("sys/hypervisor/uuid", own, own, has_births),
            (tag, "i-0a1b2c3d4e5f60718", "i-0a1b2c3d4e5f60718", has_births),
            (tag, "i-0a1b2c3d4e5f60718", "i-0a1b2c3d4e5f60719", false),
            (tag, "Default string", "Default string", false),
        ] {
            let seats = [("a", first), ("b", second)]
                .map(|(boot, name)| seat_with(disk.path(), boot, "02:fc:00:00:00:01", (path, name)));
            assert_eq!(seats[0] == seats[1], is_same, "{first} and {second} in {path}");
        }
    }

    #[test]
    fn a_clone_with_its_originals_address_has_another_seat() {
        let (disk, card) = (tempfile::tempdir().unwrap(), "00:1b:21:00:00:01");
        let [original, clone] =
            ["ec2f91c7-6b04-4d3a-85e1-7a90c4d2b6f3", "5b1d0e9a-27c3-4f86-b04d-e8a3917c62d5"]
                .map(|uuid| seat_with(disk.path(), uuid, card, ("sys/class/dmi/id/product_uuid", uuid)));
        assert_ne!(original, clone);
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
