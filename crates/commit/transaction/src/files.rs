//! A builder's side of an [`Attachment`]: sends the file beforehand, and learns afterwards whether its rows are safe.
//!
//! Invariant: the builder must be able to make the file again until [`Database::is_attached_safely`] has said yes.
//! The commit alone does not show that, since a replica may have missed the file or lost its disk, and a range may move.

use crate::{Database, Result};
use bytes::Bytes;
use futures_util::future::join_all;
use protocol::message::probe::{FilePiece, Finding, Question};
use protocol::{
    Attachment, ClusterVersion, Epoch, FileId, KeyRange, KeySet, Node, NodeId, REPLICAS, RangeSpec, timing,
};
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

const PIECE_BYTES: usize = 512 << 10;
/// The last piece is answered only once the whole file is on the disk.
const PIECE_TIMEOUT: Duration = Duration::from_secs(5);
/// For how long replicas may take to flush attached rows, or to copy them from each other.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(30);

enum Safety {
    Safe,
    NotYet,
    Lost,
}

impl Database {
    /// Sends a packed file, all of whose rows are among `keys`, to their replicas. `None` if too few have taken it.
    pub async fn send_file(&self, keys: &KeyRange, packed: &Bytes) -> Option<Attachment> {
        assert!(self.cluster_version() >= ClusterVersion::V10, "older stores cannot take a file");
        let (file, checksum, ranges) = (self.new_file_id(), xxh3_64(packed), self.ranges_among(keys));
        let mut nodes = Vec::from_iter(ranges.iter().flat_map(|(_, range)| range.all_replicas()));
        nodes.sort();
        nodes.dedup();
        let sent = join_all(nodes.iter().map(|node| self.send_pieces(*node, file, packed, checksum))).await;
        let has_it = |node: &NodeId| nodes.binary_search(node).is_ok_and(|index| sent[index]);
        let is_enough = |range: &RangeSpec| {
            2 * range.replicas.iter().filter(|it| has_it(it)).count() > range.replicas.len()
        };
        ranges
            .iter()
            .all(|(_, range)| is_enough(range))
            .then(|| Attachment { keys: keys.clone(), file: Some(file) })
    }

    async fn send_pieces(&self, node: NodeId, file: FileId, packed: &Bytes, checksum: u64) -> bool {
        for start in (0..packed.len()).step_by(PIECE_BYTES) {
            let end = packed.len().min(start + PIECE_BYTES);
            let checksum = (end == packed.len()).then_some(checksum);
            let piece = FilePiece { file, offset: start as u64, bytes: packed.slice(start..end), checksum };
            if self.probe(node, Epoch(0), Question::TakeFile(piece), PIECE_TIMEOUT).await
                != Some(Finding::Received)
            {
                return false;
            }
        }
        true
    }

    /// Waits until the `keys` that were attached by `epoch` would outlast the loss of any machine. False if they must be attached again.
    pub async fn is_attached_safely(&self, keys: &KeyRange, epoch: Epoch) -> Result<bool> {
        // Whoever joins a range after this has to copy the rows before it counts.
        self.present_topology_version().await?;
        let give_up = self.now() + SETTLING_TIMEOUT;
        loop {
            match self.safety(keys, epoch).await {
                Safety::Safe => return Ok(true),
                Safety::NotYet if self.now() < give_up => self.sleep(timing::RETRY_INTERVAL).await,
                Safety::NotYet | Safety::Lost => return Ok(false),
            }
        }
    }

    /// Those that are joining count too, since one may take the place of a replica before it has got to `epoch`.
    async fn safety(&self, keys: &KeyRange, epoch: Epoch) -> Safety {
        for (keys, range) in self.ranges_among(keys) {
            let ask = |node| {
                self.probe(node, epoch, Question::Holds(keys.clone()), timing::STALL + 2 * self.distance())
            };
            let holds = |finding: &Option<Finding>| match finding {
                Some(Finding::Durable(held)) => KeySet::from_iter(held.clone()).covers(&keys),
                _ => false,
            };
            let findings = join_all(range.all_replicas().map(ask)).await;
            let lacking = findings.iter().filter(|finding| !holds(finding)).count();
            if lacking == findings.len() && findings.iter().all(Option::is_some) {
                return Safety::Lost;
            } else if lacking > usize::from(range.replicas.len() >= REPLICAS) {
                return Safety::NotYet;
            }
        }
        Safety::Safe
    }

    /// Each with its part of `keys`.
    fn ranges_among(&self, keys: &KeyRange) -> Vec<(KeyRange, RangeSpec)> {
        self.topology().ranges.divide(keys).map(|(keys, range)| (keys, range.clone())).collect()
    }
}
