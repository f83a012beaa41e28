//! Which protocols each end of a connection speaks, so that two releases can share a cluster.
//!
//! Nothing is negotiated: the cluster's version says which messages may be sent. The greeting only keeps out a
//! release that cannot follow that version.

use protocol::ClusterVersion;
use protocol::format::PROTOCOL_VERSION;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fmt, io};

/// A run of consecutive protocols.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Protocols {
    oldest: u16,
    newest: u16,
}

const _: () = assert!(PROTOCOL_VERSION <= u8::MAX as u16, "a greeting has one byte for it");

impl Protocols {
    /// Those of this release that a cluster of `version` still allows.
    pub fn since(version: ClusterVersion) -> Protocols {
        Protocols { oldest: version.protocol(), newest: PROTOCOL_VERSION }
    }

    /// How many follow the oldest, and then the oldest. A single protocol is thus its number, big-endian, which is what
    /// releases up to protocol 13 send.
    pub fn to_bytes(self) -> [u8; 2] {
        [(self.newest - self.oldest) as u8, self.oldest as u8]
    }

    pub fn from_bytes([more, oldest]: [u8; 2]) -> Protocols {
        Protocols { oldest: oldest.into(), newest: u16::from(oldest) + u16::from(more) }
    }

    /// Whether these are of a node whose cluster has a version before [`ClusterVersion::OLDEST`]. Its release may know a
    /// later one, but it does not yet do what we count on.
    pub fn is_outdated(self) -> bool {
        self.oldest < ClusterVersion::OLDEST.protocol()
    }

    /// Only the one that they use now, if they are a node's.
    pub fn in_use(self) -> Protocols {
        Protocols { newest: self.oldest, ..self }
    }

    /// Fails unless the two have a protocol in common.
    pub fn meet(self, theirs: Protocols) -> io::Result<()> {
        match self.oldest <= theirs.newest && theirs.oldest <= self.newest {
            true => Ok(()),
            false => Err(io::Error::new(io::ErrorKind::InvalidData, NoCommonProtocol { ours: self, theirs })),
        }
    }
}

impl fmt::Display for Protocols {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Protocols { oldest, newest } if oldest == newest => write!(formatter, "{oldest}"),
            Protocols { oldest, newest } => write!(formatter, "{oldest} to {newest}"),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the peer speaks protocol {theirs}, and we speak {ours}")]
pub struct NoCommonProtocol {
    ours: Protocols,
    theirs: Protocols,
}

impl NoCommonProtocol {
    /// Whether a call has failed because the peer's release is too old.
    pub fn is_peer_older(error: &io::Error) -> bool {
        let cause = error.get_ref().and_then(|cause| cause.downcast_ref::<NoCommonProtocol>());
        cause.is_some_and(|it| it.theirs.newest < it.ours.oldest)
    }
}

static OLDER_PEERS: AtomicU64 = AtomicU64::new(0);

/// Counts, while it lives, a connection from a release that lacks our newest protocol. Supervisors and backups are in no
/// topology, so this count is how `ledgerline upgrade` learns that one of them could not follow.
pub struct OlderPeer(());

impl OlderPeer {
    pub fn count(theirs: Protocols) -> Option<OlderPeer> {
        (theirs.newest < PROTOCOL_VERSION).then(|| {
            OLDER_PEERS.fetch_add(1, Relaxed);
            OlderPeer(())
        })
    }

    /// In the whole process.
    pub fn connections() -> u64 {
        OLDER_PEERS.load(Relaxed)
    }
}

impl Drop for OlderPeer {
    fn drop(&mut self) {
        OLDER_PEERS.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_older_release_is_let_in_until_the_version_is_raised() {
        let sent = |oldest, newest| Protocols::from_bytes(Protocols { oldest, newest }.to_bytes());
        let (old, new, raised) = (sent(14, 14), sent(14, 15), sent(15, 15));
        for (one, other) in [(old, new), (new, old), (new, raised), (raised, new)] {
            one.meet(other).unwrap();
        }
        assert!(NoCommonProtocol::is_peer_older(&raised.meet(old).unwrap_err()));
        assert!(!NoCommonProtocol::is_peer_older(&old.meet(raised).unwrap_err()));
        let refusal = new.meet(Protocols::from_bytes(13u16.to_be_bytes())).unwrap_err();
        assert_eq!(refusal.to_string(), "the peer speaks protocol 13, and we speak 14 to 15");
    }
}
