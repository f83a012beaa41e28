//! Keeps commits from overrunning the stores, which must apply whatever commits, and stop if they cannot.
//!
//! The topology names the full disks, but only after about two seconds. That will do for small commits. A large one asks
//! the stores themselves once it has its [lanes](super::lanes), so their answers count the commits before it.

use crate::state::buffer::Write;
use crate::{Error, Result, Transaction};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use protocol::message::probe::{Finding, Question, Room};
use protocol::{JournalSpec, Key, Node, NodeId, Operation, Role, TableId, Topology, timing};
use std::collections::BTreeMap;
use std::time::Duration;

/// More than a store can be sent in [`timing::MAX_DELAY`]. While it has this much, it is asked only that often.
const AMPLE_BYTES: u64 = 4 << 30;

/// What the stores have answered.
struct Survey<'a> {
    topology: &'a Topology,
    /// The most that the commit adds to each store that it writes to.
    shares: BTreeMap<NodeId, u64>,
    entry_bytes: u64,
    frees_room: bool,
    rooms: BTreeMap<NodeId, Room>,
}

impl Survey<'_> {
    fn room_bytes(&self, room: &Room) -> u64 {
        room.free_bytes.saturating_sub(if self.frees_room {
            room.reserve_bytes / 2
        } else {
            room.reserve_bytes
        })
    }

    /// What the disk of `store` has yet to take, but for that store's earlier commits. Other stores and a journal may share it.
    fn needed_bytes(&self, store: NodeId, room: &Room) -> u64 {
        // Deletions come out of the reserve, or nothing could free the room.
        if self.shares[&store] == 0 {
            return 0;
        }
        let journaled_bytes = self.entry_bytes.min(self.shares.values().sum());
        let machine = |node: &NodeId| self.topology.nodes.get(node).map(|it| &it.machine);
        let is_beside = |node: &&NodeId| {
            self.rooms.get(node).map_or(machine(node) == machine(&store), |other| other.disk == room.disk)
        };
        let sharers = self.shares.keys().filter(is_beside);
        let others = self.rooms.iter().filter(|(node, _)| **node != store && is_beside(node));
        // Machines that share a disk are one machine, as those of `up` are. It then has all of a journal's replicas.
        let is_one_machine = sharers.clone().any(|node| machine(node) != machine(&store));
        let copies = |journal: &JournalSpec| {
            journal.replicas.iter().filter(|node| is_one_machine || machine(node) == machine(&store)).count()
                as u64
        };
        sharers.map(|node| self.shares[node]).sum::<u64>()
            + others.map(|(_, other)| other.unflushed_bytes).sum::<u64>()
            + journaled_bytes * self.topology.journals.values().map(copies).max().unwrap_or(0)
    }

    fn written_ranges(&self) -> impl Iterator<Item = &[NodeId]> {
        let all = self.topology.ranges.values().map(|range| &range.replicas[..]);
        all.filter(|replicas| replicas.iter().all(|node| self.shares.contains_key(node)))
    }

    /// A range can do without the few.
    fn holds_for_most(&self, replicas: &[NodeId], test: impl Fn(&Room) -> bool) -> bool {
        2 * replicas.iter().filter(|node| self.rooms.get(node).is_some_and(&test)).count() > replicas.len()
    }

    fn is_ample(&self) -> bool {
        let is_ample = |room: &Room| room.free_bytes.saturating_sub(room.reserve_bytes) > AMPLE_BYTES;
        self.topology.ranges.values().all(|range| self.holds_for_most(&range.replicas, is_ample))
    }

    fn are_most_ready(&self) -> bool {
        self.written_ranges().all(|it| self.holds_for_most(it, |room| !room.is_behind && !room.is_loaded))
    }

    /// Even if all stores and journals should turn out to share one disk.
    fn fits_on_most(&self) -> bool {
        let copies = self.topology.journals.values().map(|it| it.replicas.len() as u64).max().unwrap_or(0);
        let unflushed = self.rooms.values().map(|room| &room.unflushed_bytes);
        let most_bytes = self.shares.values().chain(unflushed).sum::<u64>() + copies * self.entry_bytes;
        self.written_ranges().all(|it| self.holds_for_most(it, |room| self.room_bytes(room) >= most_bytes))
    }

    fn verdict(&self) -> Result<()> {
        let is_full = |node: &&NodeId| {
            self.rooms.get(node).is_some_and(|it| self.room_bytes(it) < self.needed_bytes(**node, it))
        };
        let Some(replicas) =
            self.written_ranges().find(|it| 2 * it.iter().filter(is_full).count() > it.len())
        else {
            return Ok(());
        };
        let machines =
            replicas.iter().filter(is_full).filter_map(|node| Some(&*self.topology.nodes.get(node)?.machine));
        Err(Error::DisksFull(Vec::from_iter(machines).join(", ").into()))
    }
}

impl Transaction {
    /// Says that its rows are a smaller copy of some that will then be deleted, so they may take half of the stores' reserve.
    pub fn note_freeing_room(&self) {
        self.state().frees_room = true;
    }

    /// Shows `visit` each key that it writes, with the room that this needs. SQL's own tables need none, or nothing could
    /// be dropped. A delta does, since storage writes its whole row again.
    fn visit_needs(&self, mut visit: impl FnMut(&Key, usize)) {
        let mut visit = |key: &Key, row_bytes: Option<usize>| {
            let is_users = key.table().is_some_and(|table| table >= TableId::FIRST_FOR_USERS);
            visit(key, row_bytes.filter(|_| is_users).map_or(0, |bytes| key.len() + bytes));
        };
        let state = self.state();
        for (key, write) in state.writes.iter() {
            match write {
                Write::Put(row) => visit(key, Some(row.len())),
                Write::Add { row_bytes, .. } => visit(key, Some(*row_bytes as usize)),
                Write::Delete => visit(key, None),
                Write::Touch | Write::SharedTouch => {}
            }
        }
        for change in state.loaded.iter() {
            if let Operation::Load(row) = change.operation {
                visit(&change.key.into(), Some(row.len()));
            }
        }
    }

    /// Fails if it needs room where the topology says that there is none.
    pub(super) fn ensure_room(&self) -> Result<()> {
        let (topology, mut full) = (self.database.topology(), None);
        if !topology.full_disks.is_empty() && !self.state().frees_room {
            self.visit_needs(|key, bytes| {
                if bytes > 0 && full.is_none() {
                    full = topology.machines_too_full_for(key);
                }
            });
        }
        full.map_or(Ok(()), |machines| Err(Error::DisksFull(machines.join(", ").into())))
    }

    /// Waits a while for the stores to digest earlier commits, and fails if their disks cannot take this one. Stores that
    /// stay silent or behind refuse nothing: that is for the sequencer's throttle.
    pub(super) async fn await_room(&self) -> Result<()> {
        let (database, is_huge) = (&self.database, self.is_huge());
        let (topology, began) = (database.topology(), database.now());
        if !is_huge && database.room_is_ample_until(|it| began < *it) {
            return Ok(());
        }
        let Ok((snapshot, _)) = database.fresh_epoch(Duration::ZERO).await else { return Ok(()) };
        // To go through millions of keys keeps the thread for long, and as a rule the whole commit would fit on each store.
        let whole = |node| (node, self.entry_bytes() as u64);
        let shares = if is_huge {
            topology.nodes_in(Role::Storage).map(whole).collect()
        } else {
            self.shares(&topology)
        };
        let (entry_bytes, frees_room) = (self.entry_bytes() as u64, self.state().frees_room);
        let mut survey =
            Survey { topology: &topology, shares, entry_bytes, frees_room, rooms: BTreeMap::new() };
        let (commit_timeout, timeout) =
            (database.config().commit_timeout, timing::FAILURE_TIMEOUT + 2 * database.distance());
        let mut give_up = began + if is_huge { 4 * commit_timeout } else { commit_timeout / 4 };
        loop {
            let ask =
                |node| database.probe(node, snapshot, Question::Room, timeout).map(move |it| (node, it));
            let mut answers = FuturesUnordered::from_iter(topology.nodes_in(Role::Storage).map(ask));
            while let Some((node, finding)) = answers.next().await {
                let Some(Finding::Room(room)) = finding else { continue };
                survey.rooms.insert(node, room);
                if !is_huge && survey.is_ample() {
                    database.room_is_ample_until(|until| *until = began + timing::MAX_DELAY);
                    return Ok(());
                } else if !is_huge && survey.are_most_ready() && survey.fits_on_most() {
                    return Ok(());
                }
            }
            let now = database.now();
            if survey.are_most_ready() {
                // The slowest would otherwise come to hold several huge commits at once.
                let has_straggler = survey.rooms.values().any(|room| room.is_loaded && !room.is_behind);
                give_up = give_up.min(if is_huge && has_straggler { now + commit_timeout } else { now });
            }
            if now >= give_up || survey.rooms.is_empty() {
                return survey
                    .verdict()
                    .or_else(|_| Survey { shares: self.shares(&topology), ..survey }.verdict());
            }
            database.sleep(timing::RETRY_INTERVAL).await;
        }
    }

    fn shares(&self, topology: &Topology) -> BTreeMap<NodeId, u64> {
        // Keys come in order, so most are in the range of the one before.
        let mut runs = Vec::<(&protocol::KeyRange, &[NodeId], usize)>::new();
        self.visit_needs(|key, bytes| match runs.last_mut().filter(|(keys, ..)| keys.contains(key)) {
            Some((.., sum)) => *sum += bytes,
            None => {
                let (keys, range) = topology.ranges.get(key);
                runs.push((keys, &range.replicas, bytes));
            }
        });
        let mut shares = BTreeMap::new();
        for (_, replicas, bytes) in runs {
            replicas.iter().for_each(|node| *shares.entry(*node).or_default() += bytes as u64);
        }
        shares
    }
}
