//! A builder's side of an [`Attachment`]: sends the file beforehand, and learns afterwards whether its rows are safe.
//!
//! Invariant: the builder must be able to make the file again until [`Database::is_attached_safely`] has said yes.
//! The commit alone does not show that, since a replica may have missed the file or lost its disk, and a range may move.

use crate::{Cost, Database, Error, Result, STORAGE_IS_SLOW};
use bytes::Bytes;
use futures_util::future::join_all;
use protocol::message::probe::{FilePiece, Finding, Question};
use protocol::{
    Attachment, ClusterVersion, Epoch, FileId, Key, KeyRange, KeySet, Node, NodeId, REPLICAS, RangeSpec,
    timing,
};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

const PIECE_BYTES: usize = 512 << 10;
/// The last piece is answered only once the whole file is on the disk.
const PIECE_TIMEOUT: Duration = Duration::from_secs(5);
/// For how long replicas may take to make room for files, to flush attached rows, or to copy them from each other.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(30);

enum Safety {
    Safe,
    /// Too many replicas have yet to answer for that epoch. Another attachment would only queue behind this one.
    Behind,
    /// Too many have yet to copy the rows.
    NotYet,
    Lost,
}

/// Makes a file for the cluster's stores, of rows whose keys rise. There must be some.
pub type PackFile = fn(&mut dyn Iterator<Item = (Key, Bytes)>) -> std::io::Result<Bytes>;

/// Sends one builder's files.
pub struct FileSender<'a> {
    database: &'a Database,
    /// The replicas that did not answer for the last file. They get little time, or each file would wait for them.
    silent: RefCell<BTreeSet<NodeId>>,
    /// Those that have stayed crowded for too long. They are not waited for again until they have had room.
    outwaited: RefCell<BTreeSet<NodeId>>,
    /// How long the silent ones have to show that they are there, and how long the others have.
    patience: (Duration, Duration),
}

impl<'a> FileSender<'a> {
    pub fn new(database: &'a Database) -> FileSender<'a> {
        FileSender {
            database,
            silent: RefCell::default(),
            outwaited: RefCell::default(),
            patience: (timing::JITTER, timing::FAILURE_TIMEOUT),
        }
    }

    /// For a closed cluster. Its machines are full, nobody's snapshot is waiting, and a replica that is passed over has to copy the rows.
    pub fn patient(database: &'a Database) -> FileSender<'a> {
        FileSender { patience: (timing::STALL, timing::MAX_DELAY), ..FileSender::new(database) }
    }

    /// Sends a packed file, all of whose rows are among `keys`, to their replicas. Fails unless most of each range's take it.
    pub async fn send(&self, keys: &KeyRange, packed: &Bytes) -> Result<Attachment> {
        let database = self.database;
        assert!(database.cluster_version() >= ClusterVersion::V10, "older stores cannot take a file");
        let (topology, ranges) = (database.topology(), database.ranges_among(keys));
        if let Some(machines) =
            ranges.iter().find_map(|(keys, _)| topology.machines_too_full_for(&keys.start))
        {
            return Err(Error::DisksFull(machines.join(", ").into()));
        }
        // It takes about three times as long to make the file as to take it in.
        database.charge_step(Cost::of_writing(0, 4 * packed.len()));
        let (file, checksum) = (database.new_file_id(), xxh3_64(packed));
        let nodes = BTreeSet::from_iter(ranges.iter().flat_map(|(_, range)| range.all_replicas()));
        let sent = join_all(nodes.iter().map(|node| self.send_pieces(*node, file, packed, checksum))).await;
        let have_it = BTreeSet::from_iter(nodes.into_iter().zip(sent).filter(|it| it.1).map(|it| it.0));
        if !ranges.iter().all(|(_, range)| has_most(&have_it, range)) {
            self.silent.take();
            return Err(STORAGE_IS_SLOW);
        }
        Ok(Attachment { keys: keys.clone(), file: Some(file) })
    }

    /// Waits until the replicas can take `attachments` without holding up their streams, so that the builder waits and not
    /// the clients. None may be crowded, and most must have taken in the builder's last, which were attached at `after`.
    pub async fn await_room_for(&self, attachments: &[Attachment], after: Epoch) {
        let database = self.database;
        let (give_up, timeout) = (database.now() + SETTLING_TIMEOUT, timing::STALL + 2 * database.distance());
        loop {
            let ranges = Vec::from_iter(attachments.iter().flat_map(|it| database.ranges_among(&it.keys)));
            let nodes = BTreeSet::from_iter(ranges.iter().flat_map(|(_, it)| it.replicas.iter().copied()));
            let nodes = Vec::from_iter(nodes.difference(&self.silent.borrow()).copied());
            let findings = nodes.iter().map(|node| database.probe(*node, after, Question::Crowded, timeout));
            let findings = join_all(findings).await;
            let [crowded, ready] = [true, false].map(|is_crowded| {
                let saying =
                    nodes.iter().zip(&findings).filter(|it| *it.1 == Some(Finding::Crowded(is_crowded)));
                BTreeSet::from_iter(saying.map(|(node, _)| *node))
            });
            self.outwaited.borrow_mut().retain(|node| !ready.contains(node));
            if crowded.is_subset(&self.outwaited.borrow())
                && ranges.iter().all(|(_, it)| has_most(&ready, it))
            {
                return;
            } else if database.now() >= give_up {
                return self.outwaited.borrow_mut().extend(crowded);
            }
            database.sleep(timing::RETRY_INTERVAL).await;
        }
    }

    async fn send_pieces(&self, node: NodeId, file: FileId, packed: &Bytes, checksum: u64) -> bool {
        let database = self.database;
        // A piece may wait long for the disk. A question that needs none shows sooner whether the node is there at all.
        let patience = if self.silent.borrow().contains(&node) { self.patience.0 } else { self.patience.1 };
        if database.probe(node, Epoch(0), Question::Room, patience + 2 * database.distance()).await.is_none()
        {
            self.silent.borrow_mut().insert(node);
            return false;
        }
        self.silent.borrow_mut().remove(&node);
        for start in (0..packed.len()).step_by(PIECE_BYTES) {
            let end = packed.len().min(start + PIECE_BYTES);
            let checksum = (end == packed.len()).then_some(checksum);
            let piece = FilePiece { file, offset: start as u64, bytes: packed.slice(start..end), checksum };
            if database.probe(node, Epoch(0), Question::TakeFile(piece), PIECE_TIMEOUT).await
                != Some(Finding::Received)
            {
                return false;
            }
        }
        true
    }
}

/// Whether most of a range's replicas are among `nodes`.
fn has_most(nodes: &BTreeSet<NodeId>, range: &RangeSpec) -> bool {
    2 * range.replicas.iter().filter(|it| nodes.contains(it)).count() > range.replicas.len()
}

impl Database {
    /// Waits until the `keys` that were attached by `epoch` would outlast the loss of any machine. False if they must be attached again.
    /// After an error it may be asked once more.
    pub async fn is_attached_safely(&self, keys: &KeyRange, epoch: Epoch) -> Result<bool> {
        // Whoever joins a range after this has to copy the rows before it counts.
        self.present_topology_version().await?;
        let give_up = self.now() + SETTLING_TIMEOUT;
        loop {
            match self.safety(keys, epoch).await {
                Safety::Safe => return Ok(true),
                Safety::Behind | Safety::NotYet if self.now() < give_up => {
                    self.sleep(timing::RETRY_INTERVAL).await
                }
                Safety::Behind => return Err(STORAGE_IS_SLOW),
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
            let silent = findings.iter().filter(|finding| finding.is_none()).count();
            if lacking == findings.len() && silent == 0 {
                return Safety::Lost;
            } else if lacking > usize::from(range.replicas.len() >= REPLICAS) {
                return if lacking == silent { Safety::Behind } else { Safety::NotYet };
            }
        }
        Safety::Safe
    }

    /// Each with its part of `keys`.
    fn ranges_among(&self, keys: &KeyRange) -> Vec<(KeyRange, RangeSpec)> {
        self.topology().ranges.divide(keys).map(|(keys, range)| (keys, range.clone())).collect()
    }
}
