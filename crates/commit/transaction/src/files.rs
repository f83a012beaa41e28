//! A builder's side of an [`Attachment`]: sends the file beforehand, and learns afterwards whether its rows are safe.
//!
//! Invariant: the builder must be able to make the file again until [`Database::is_attached_safely`] has said yes.
//! The commit alone does not show that, since a replica may have missed the file or lost its disk, and a range may move.

use crate::{Cost, Database, Error, Result, STORAGE_IS_SLOW};
use bytes::Bytes;
use futures_util::future::{Either, join_all, select};
use protocol::message::probe::{FilePiece, Finding, Question};
use protocol::{
    Attachment, ClusterVersion, Epoch, FileId, Key, KeyRange, KeySet, Node, NodeId, REPLICAS, RangeSpec,
    Time, timing,
};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

const PIECE_BYTES: usize = 512 << 10;
/// For how long replicas may take to make room for files.
const ROOM_TIMEOUT: Duration = Duration::from_secs(30);

/// How long a builder waits for replicas.
struct Patience {
    /// For a sign of life from one that did not answer for the last file, and from any other.
    with_silent: Duration,
    with_others: Duration,
    /// The last piece is answered only once the whole file is on the disk.
    for_piece: Duration,
    /// For them to flush attached rows, or to copy them from each other.
    for_settling: Duration,
    /// Whether it waits for the slowest to have taken in all earlier files, or only for most.
    awaits_all: bool,
}

const BESIDE_CLIENTS: Patience = Patience {
    with_silent: timing::JITTER,
    with_others: timing::FAILURE_TIMEOUT,
    for_piece: Duration::from_secs(5),
    for_settling: Duration::from_secs(30),
    awaits_all: false,
};

/// Its machines are full, nobody's snapshot is waiting, and a replica that is passed over has to copy the rows.
const IN_CLOSED_CLUSTER: Patience = Patience {
    with_silent: timing::STALL,
    with_others: Duration::from_secs(5),
    for_piece: Duration::from_secs(120),
    for_settling: Duration::from_secs(90),
    awaits_all: true,
};

enum Safety {
    Safe,
    /// Too many replicas have yet to answer for that epoch. Another attachment would only queue behind this one.
    Behind,
    /// Too many have yet to copy the rows.
    NotYet,
    /// Most have answered, and none has them.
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
    patience: Patience,
}

impl<'a> FileSender<'a> {
    pub fn new(database: &'a Database) -> FileSender<'a> {
        FileSender {
            database,
            silent: RefCell::default(),
            outwaited: RefCell::default(),
            patience: BESIDE_CLIENTS,
        }
    }

    /// For a closed cluster, where a replica that answers is waited for, however slow it is.
    pub fn patient(database: &'a Database) -> FileSender<'a> {
        FileSender { patience: IN_CLOSED_CLUSTER, ..FileSender::new(database) }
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
        let began = database.now();
        loop {
            let (timeout, pause) = database.polling_since(began);
            let ranges = Vec::from_iter(attachments.iter().flat_map(|it| database.ranges_among(&it.keys)));
            let nodes = BTreeSet::from_iter(ranges.iter().flat_map(|(_, it)| it.replicas.iter().copied()));
            let nodes = Vec::from_iter(nodes.difference(&self.silent.borrow()).copied());
            let findings = nodes.iter().map(|node| database.probe(*node, after, Question::Crowded, timeout));
            let findings = join_all(findings).await;
            let [mut crowded, ready] = [true, false].map(|is_crowded| {
                let saying =
                    nodes.iter().zip(&findings).filter(|it| *it.1 == Some(Finding::Crowded(is_crowded)));
                BTreeSet::from_iter(saying.map(|(node, _)| *node))
            });
            if self.patience.awaits_all {
                crowded.extend(nodes.iter().filter(|node| !ready.contains(node)));
            }
            self.outwaited.borrow_mut().retain(|node| !ready.contains(node));
            if crowded.is_subset(&self.outwaited.borrow())
                && ranges.iter().all(|(_, it)| has_most(&ready, it))
            {
                return;
            } else if database.now() - began >= ROOM_TIMEOUT {
                return self.outwaited.borrow_mut().extend(crowded);
            }
            database.sleep(pause).await;
        }
    }

    /// A piece may wait long for the disk. A question that needs none shows sooner whether the node is there at all.
    async fn is_there(&self, node: NodeId) -> bool {
        let (database, Patience { with_silent, with_others, .. }) = (self.database, &self.patience);
        let patience = if self.silent.borrow().contains(&node) { with_silent } else { with_others };
        let room = database.probe(node, Epoch(0), Question::Room, *patience + 2 * database.distance()).await;
        match room {
            Some(_) => self.silent.borrow_mut().remove(&node),
            None => self.silent.borrow_mut().insert(node),
        };
        room.is_some()
    }

    async fn send_piece(&self, node: NodeId, piece: FilePiece) -> bool {
        let database = self.database;
        let taken = database.probe(node, Epoch(0), Question::TakeFile(piece), self.patience.for_piece);
        let gone = async {
            loop {
                database.sleep(BESIDE_CLIENTS.for_piece).await;
                if !self.is_there(node).await {
                    return;
                }
            }
        };
        matches!(select(pin!(taken), pin!(gone)).await, Either::Left((Some(Finding::Received), _)))
    }

    async fn send_pieces(&self, node: NodeId, file: FileId, packed: &Bytes, checksum: u64) -> bool {
        if !self.is_there(node).await {
            return false;
        }
        for start in (0..packed.len()).step_by(PIECE_BYTES) {
            let end = packed.len().min(start + PIECE_BYTES);
            let checksum = (end == packed.len()).then_some(checksum);
            let piece = FilePiece { file, offset: start as u64, bytes: packed.slice(start..end), checksum };
            if !self.send_piece(node, piece).await {
                return false;
            }
        }
        true
    }

    /// [`Database::is_attached_safely`], with this sender's patience.
    pub async fn is_attached_safely(&self, keys: &KeyRange, epoch: Epoch) -> Result<bool> {
        let database = self.database;
        // Whoever joins a range after this has to copy the rows before it counts.
        database.present_topology_version().await?;
        let began = database.now();
        loop {
            let (timeout, pause) = database.polling_since(began);
            match database.safety(keys, epoch, timeout).await {
                Safety::Safe => return Ok(true),
                Safety::Behind | Safety::NotYet if database.now() - began < self.patience.for_settling => {
                    database.sleep(pause).await
                }
                Safety::Behind => return Err(STORAGE_IS_SLOW),
                Safety::NotYet | Safety::Lost => return Ok(false),
            }
        }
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
        FileSender::new(self).is_attached_safely(keys, epoch).await
    }

    /// How long to wait for an answer, and then until the next question. Both grow with the wait, since a slow store may
    /// have a hundred builders asking.
    fn polling_since(&self, began: Time) -> (Duration, Duration) {
        let waited = self.now() - began;
        let timeout = (waited / 2).clamp(timing::STALL, timing::MAX_DELAY) + 2 * self.distance();
        (timeout, (waited / 8).clamp(timing::RETRY_INTERVAL, timing::FAILURE_TIMEOUT))
    }

    /// Those that are joining count too, since one may take the place of a replica before it has got to `epoch`.
    async fn safety(&self, keys: &KeyRange, epoch: Epoch, timeout: Duration) -> Safety {
        for (keys, range) in self.ranges_among(keys) {
            let ask = |node| self.probe(node, epoch, Question::Holds(keys.clone()), timeout);
            let holds = |finding: &Option<Finding>| match finding {
                Some(Finding::Durable(held)) => KeySet::from_iter(held.clone()).covers(&keys),
                _ => false,
            };
            let findings = join_all(range.all_replicas().map(ask)).await;
            let lacking = findings.iter().filter(|finding| !holds(finding)).count();
            let silent = findings.iter().filter(|finding| finding.is_none()).count();
            let answering =
                range.all_replicas().zip(&findings).filter_map(|(node, it)| it.as_ref().map(|_| node));
            if lacking == findings.len() && has_most(&answering.collect(), &range) {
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
