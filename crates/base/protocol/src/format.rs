//! Versions of what is stored and sent, and the forms that earlier releases stored.
//!
//! Invariant: no process writes or sends a form that is newer than its cluster's [version](crate::Topology::cluster_version).
//! Every process reads all the forms that it knows, whatever the version, since it may be the last to hear of a rise.
//! So two releases run side by side, and the older can come back, until `ledgerline upgrade` raises the version.

pub mod v7;

use serde::{Deserialize, Serialize};
use std::fmt;

/// The newest format of directories and backups that this release knows.
pub const FORMAT_VERSION: u16 = ClusterVersion::NEWEST.format();

/// The newest protocol between nodes that this release speaks.
pub const PROTOCOL_VERSION: u16 = ClusterVersion::NEWEST.protocol();

/// The format that gave a node's files their present layout, and so the oldest that opens in place. The headers of logs,
/// a store's owner and the labels of directories carry it. It does not rise with the forms that those files hold.
pub const LAYOUT_VERSION: u16 = 7;

/// Says which forms a cluster's processes may store and send. It is also the format of the cluster's directories.
///
/// A release that adds a form adds a version, and uses the form only if `topology.cluster_version` has reached it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u16")]
pub struct ClusterVersion(u16);

impl ClusterVersion {
    /// The oldest at which this release can run beside others. An older cluster is stopped whole, and opens at this one.
    ///
    /// So a version says what may be written, and not what has been: no step of an upgrade may be skipped for it.
    pub const OLDEST: ClusterVersion = Self::V9;
    /// That of a new cluster, and the one to which `ledgerline upgrade` raises an old one.
    pub const NEWEST: ClusterVersion = Self::V11;

    /// That of release 0.4.1.
    pub const V9: ClusterVersion = ClusterVersion(9);
    /// That of release 0.5.0.
    pub const V10: ClusterVersion = ClusterVersion(10);
    /// That of release 0.5.1.
    pub const V11: ClusterVersion = ClusterVersion(11);

    pub const fn format(self) -> u16 {
        self.0
    }

    /// What greetings call it. Protocols were numbered apart from formats up to format 7, whose protocol was 13.
    pub const fn protocol(self) -> u16 {
        self.0 + 6
    }
}

/// A topology that this release cannot follow is never decoded, so no process acts on one.
impl TryFrom<u16> for ClusterVersion {
    type Error = String;

    fn try_from(number: u16) -> Result<ClusterVersion, String> {
        match ClusterVersion(number) {
            version if version > Self::NEWEST => Err(format!(
                "the cluster has version {version}, and this release knows up to {}",
                Self::NEWEST
            )),
            version => Ok(version.max(Self::OLDEST)),
        }
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Topology, codec};

    #[test]
    fn the_topology_of_a_newer_cluster_is_not_decoded() {
        let at = |number| Topology { cluster_version: ClusterVersion(number), ..Topology::empty(1) };
        let round_trip = |topology| codec::named::decode::<Topology>(&codec::named::encode(&topology));
        assert_eq!(round_trip(at(FORMAT_VERSION)), Ok(at(FORMAT_VERSION)));
        let complaint = round_trip(at(FORMAT_VERSION + 1)).unwrap_err().to_string();
        assert!(complaint.contains("this release knows up to"), "{complaint}");
    }
}
