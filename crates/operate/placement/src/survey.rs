//! What the nodes said in this round, and how long each has been silent.
//!
//! Silence is counted in rounds and not in time, so a pause or a leaping clock here condemns nobody.

use crate::zones::Zones;
use crate::{Config, groups};
use protocol::message::load::Load;
use protocol::{Epoch, HashSet, KeyRange, NodeId, NodeSpec, Report, Role, Slot, Topology};
use std::collections::BTreeMap;
use std::time::Duration;

/// A replica's durable epoch trails by its flush interval. One that trails by far more has started
/// over and not yet flushed what it has replayed.
const MOST_UNFLUSHED: Duration = Duration::from_secs(120);
/// For this many rounds after a storage node has lost its last range, gateways may yet ask it to hold their snapshots.
const ROUNDS_FOR_READERS: u32 = 3;
/// Gateways send a congested store less, so it is so only every other moment.
const ROUNDS_OF_CONGESTION: u32 = 3;

enum Word {
    Report { ready: bool, leader: bool, epoch: Option<Epoch> },
    Load(Load),
}

#[derive(Default)]
struct Contact {
    word: Option<Word>,
    /// Rises with each silent round and falls twice as fast with each answer, so a node that keeps
    /// crashing dies too, and one that comes back has to prove itself before it is given work.
    suspicion: u32,
    /// For storage: its last process.
    process_nonce: Option<u64>,
    /// Its last [`Report::CRASHES`]. Only its supervisor can tell a crash from a planned restart.
    crashes: u64,
    /// For so many more rounds it counts as congested, because it has said that reads keep waiting for it.
    congested_rounds: u32,
    /// It answers, but its disk does not.
    disk_hangs: bool,
    /// How long its log's syncs have lately taken, in microseconds.
    sync_micros: u64,
    /// Like `suspicion`, for the rounds in which those were far slower than its peers'.
    slow_disk_rounds: u32,
    /// For how many rounds in a row it has answered.
    answered_rounds: u32,
    draining_rounds: u32,
    relieved_rounds: u32,
    /// For a storage node that keeps no range: an epoch by which that was so. Its row log ends there or before.
    relieved_by: Option<Epoch>,
    /// Its troubles are planned, and it is to come back, so they do not count.
    is_in_maintenance: bool,
}

pub struct Survey {
    rounds_until_dead: u32,
    most_lag: Duration,
    contacts: BTreeMap<NodeId, Contact>,
    pub zones: Zones,
    /// See [`Config::other_ports`].
    pub other_ports: Vec<u16>,
    /// The sequencer's newest, when it was asked.
    pub epoch: Epoch,
    /// The furthest that any row log has been trimmed past a slot.
    row_log_overrun: Epoch,
}

impl Survey {
    pub fn new(config @ &Config { rounds_until_dead, most_lag, .. }: &Config) -> Survey {
        Survey {
            rounds_until_dead,
            most_lag,
            other_ports: config.other_ports.clone(),
            contacts: BTreeMap::new(),
            zones: Zones::new(config),
            epoch: Epoch(0),
            row_log_overrun: Epoch(0),
        }
    }

    pub fn open_round(&mut self, topology: &Topology) {
        self.contacts.retain(|node, _| topology.nodes.contains_key(node));
        for (node, spec) in &topology.nodes {
            let contact = self.contacts.entry(*node).or_default();
            contact.is_in_maintenance = !spec.draining && topology.maintenance.contains_key(&spec.machine);
            contact.draining_rounds =
                if spec.draining { contact.draining_rounds.saturating_add(1) } else { 0 };
        }
    }

    /// To be called after a plan, and not before the next round's questions. A node that is so hot
    /// that it always answers late is then still heard, a round behind.
    pub fn forget_answers(&mut self) {
        for contact in self.contacts.values_mut() {
            (contact.word, contact.congested_rounds) = (None, contact.congested_rounds.saturating_sub(1));
        }
    }

    /// For when the host gains or loses the lead. A follower asks storage other questions, and may miss topologies.
    pub fn keep_only_times(&mut self) {
        for contact in self.contacts.values_mut() {
            (contact.word, contact.process_nonce, contact.relieved_by) = (None, None, None);
            contact.relieved_rounds = 0;
        }
    }

    /// Whether some count of rounds is running, at whose end there will be something to do.
    pub fn is_timing(&self, topology: &Topology) -> bool {
        !topology.stand_ins.is_empty()
            || self.contacts.values().any(|contact| contact.suspicion > 0 || contact.slow_disk_rounds > 0)
    }

    pub fn hear_report(&mut self, node: NodeId, report: &Report) {
        let &Report { ready, leader, epoch, .. } = report;
        let Some(contact) = self.contacts.get_mut(&node) else { return };
        contact.crashes = report.metric(Report::CRASHES).unwrap_or(0);
        if contact.process_nonce.is_some() {
            // Storage is judged by its load.
            return;
        }
        contact.word = Some(Word::Report { ready, leader, epoch });
        contact.sync_micros = report.metric(Report::SYNC_TIME).unwrap_or(0);
        contact.disk_hangs = report.metric(Report::DISK_HANGS) == Some(1);
    }

    /// Returns whether the node should also be asked for a report, with its count of crashes.
    pub fn hear_load(&mut self, node: NodeId, load: Load) -> bool {
        self.row_log_overrun = self.row_log_overrun.max(load.row_log_overrun);
        let Some(contact) = self.contacts.get_mut(&node) else { return false };
        let has_restarted =
            contact.process_nonce.replace(load.process_nonce).is_some_and(|it| it != load.process_nonce);
        contact.word = Some(Word::Load(load));
        has_restarted || contact.crashes > 0
    }

    pub fn hear_of_congestion(&mut self, node: NodeId) {
        self.contacts
            .get_mut(&node)
            .into_iter()
            .for_each(|contact| contact.congested_rounds = ROUNDS_OF_CONGESTION);
    }

    pub fn is_congested(&self, node: NodeId) -> bool {
        self.contacts.get(&node).is_some_and(|contact| contact.congested_rounds > 0)
    }

    /// Returns whether the round can be trusted. If most machines are silent, the fault is likelier
    /// to be ours than theirs.
    pub fn close_round(&mut self, sequencer: NodeId, topology: &Topology) -> bool {
        let Some(&Word::Report { epoch: Some(epoch), .. }) = self.word(sequencer) else { return false };
        // Machines that hold nothing, or are meant to be off, may be silent in any number.
        let holders = [Role::Sequencer, Role::Journal, Role::Storage]
            .into_iter()
            .flat_map(|it| groups::members(topology, it));
        let is_staying =
            |spec: &NodeSpec| !spec.draining && !topology.maintenance.contains_key(&spec.machine);
        let holders = holders.filter(|node| topology.nodes.get(node).is_some_and(is_staying));
        if !self.do_most_answer(topology.nodes.keys().copied(), topology)
            && !self.do_most_answer(holders, topology)
        {
            return false;
        }
        self.epoch = epoch;
        let replicas: HashSet<_> = topology.ranges.values().flat_map(|range| range.all_replicas()).collect();
        let answers = |node| self.contacts.get(&node).is_some_and(|contact| contact.word.is_some());
        self.zones.observe(topology, &replicas, answers);
        let awaited = self.zones.awaited_stores(topology, answers);
        self.compare_disks(topology);
        for (node, contact) in &mut self.contacts {
            contact.answered_rounds =
                contact.word.as_ref().map_or(0, |_| contact.answered_rounds.saturating_add(1));
            contact.relieved_by = contact.relieved_by.or(Some(epoch)).filter(|_| !replicas.contains(node));
            contact.relieved_rounds =
                contact.relieved_by.map_or(0, |_| contact.relieved_rounds.saturating_add(1));
            contact.suspicion = match contact.word {
                _ if contact.crashes >= Report::MOST_CRASHES.into() && !contact.is_in_maintenance => {
                    self.rounds_until_dead
                }
                Some(_) if !contact.disk_hangs => contact.suspicion.saturating_sub(2),
                _ if contact.is_in_maintenance => 0,
                None if awaited.contains(node) => contact.suspicion.max(1),
                _ => self.rounds_until_dead.min(contact.suspicion + 1),
            };
        }
        true
    }

    fn compare_disks(&mut self, topology: &Topology) {
        let mut slow = HashSet::default();
        for group in topology.journals.values().map(|it| &it.replicas).chain([&topology.sequencer]) {
            let micros = |node: &NodeId| self.word(*node).map(|_| self.contacts[node].sync_micros);
            slow.extend(group.iter().copied().filter(|node| {
                let of_peers = group.iter().filter(|peer| *peer != node).filter_map(micros);
                micros(node).is_some_and(|own| Report::is_disk_slow(own, of_peers))
            }));
        }
        // Also for those that have left their groups, or their machines would be shunned for good.
        for (node, contact) in &mut self.contacts {
            contact.slow_disk_rounds = match slow.contains(node) && !contact.is_in_maintenance {
                true => self.rounds_until_dead.min(contact.slow_disk_rounds + 1),
                false => contact.slow_disk_rounds.saturating_sub(2),
            };
        }
    }

    /// Whether most of the machines that have one of these `nodes` do.
    fn do_most_answer(&self, nodes: impl Iterator<Item = NodeId>, topology: &Topology) -> bool {
        let mut machines = BTreeMap::new();
        for node in nodes.filter(|node| !self.is_dead(*node)) {
            *machines.entry(&topology.nodes[&node].machine).or_insert(false) |= self.word(node).is_some();
        }
        2 * machines.values().filter(|answers| **answers).count() > machines.len()
    }

    fn word(&self, node: NodeId) -> Option<&Word> {
        self.contacts.get(&node)?.word.as_ref()
    }

    pub fn is_dead(&self, node: NodeId) -> bool {
        self.contacts.get(&node).is_some_and(|contact| contact.suspicion >= self.rounds_until_dead)
    }

    /// Whether it is no use to wait until it can be given work. One under maintenance never dies.
    pub fn is_away(&self, node: NodeId) -> bool {
        self.is_dead(node)
            || !self.is_sound(node) && self.contacts.get(&node).is_some_and(|it| it.is_in_maintenance)
    }

    /// Whether it answers, and has done so for long enough to be given work.
    pub fn is_sound(&self, node: NodeId) -> bool {
        self.contacts.get(&node).is_some_and(|contact| contact.word.is_some() && contact.suspicion == 0)
    }

    /// Whether it has answered for as long as a node that was dead needs to become sound, and `more` rounds.
    pub fn has_lasted(&self, node: NodeId, more: u32) -> bool {
        self.is_sound(node) && self.contacts[&node].answered_rounds >= self.rounds_until_dead / 2 + more
    }

    /// Whether its disk has been far slower than its peers' for as long as it takes a silent node to be dead.
    pub fn has_slow_disk(&self, node: NodeId) -> bool {
        self.contacts.get(&node).is_some_and(|contact| contact.slow_disk_rounds >= self.rounds_until_dead)
    }

    pub fn leads(&self, node: NodeId) -> bool {
        matches!(self.word(node), Some(Word::Report { leader: true, .. }))
    }

    pub fn is_ready(&self, node: NodeId) -> bool {
        matches!(self.word(node), Some(Word::Report { ready: true, .. }))
    }

    /// Whether a storage node has a past that some reader needs. A silent one is taken to, until it is dead.
    /// Even then it may only be paused or cut off, and may have the last copy of some row log. So it counts until every
    /// slot has passed the end of that, or has fallen out of the log's bounds, where nothing is promised.
    /// One that answers may leave sooner, once the replicas have all of the log.
    pub fn may_hold_history(&self, node: NodeId, topology: &Topology) -> bool {
        let relieved_by = self.contacts.get(&node).and_then(|contact| contact.relieved_by);
        let is_behind = |slot: &Slot| {
            slot.after >= self.row_log_overrun && relieved_by.is_none_or(|end| slot.after < end)
        };
        match self.word(node) {
            Some(Word::Load(load)) => {
                let has_log = topology.slots.values().any(is_behind) && !self.is_row_log_whole(topology);
                has_log || load.holds_history || self.contacts[&node].relieved_rounds <= ROUNDS_FOR_READERS
            }
            _ => !self.is_dead(node) || topology.slots.values().any(is_behind),
        }
    }

    /// Whether some slot is still within the bounds of the row log.
    pub fn has_live_slot(&self, topology: &Topology) -> bool {
        topology.slots.values().any(|slot| slot.after >= self.row_log_overrun)
    }

    /// Whether each replica of each range has just said that it has all that the slots need of it, and would after a crash.
    fn is_row_log_whole(&self, topology: &Topology) -> bool {
        topology.ranges.pieces().iter().all(|(keys, range)| {
            let has_log = |load: &Load| {
                load.applied >= topology.ranges_since
                    && load.ranges.iter().any(|kept| kept.keys == *keys)
                    && !load.lacks_log.overlaps(keys)
            };
            range.replicas.iter().all(|node| self.load(*node).is_some_and(has_log))
        })
    }

    pub fn draining_rounds(&self, node: NodeId) -> u32 {
        self.contacts.get(&node).map_or(0, |contact| contact.draining_rounds)
    }

    /// Whether a joiner has a whole and durable copy of `keys`, however far behind the stream it is.
    pub fn has_copied(&self, node: NodeId, keys: &KeyRange, topology: &Topology) -> bool {
        let Some(Word::Load(load)) = self.word(node) else { return false };
        // An older word could be about an earlier stay, whose rows it has since dropped.
        topology.ranges_since <= load.durable && load.ranges.iter().any(|kept| kept.keys == *keys)
    }

    /// The storage nodes that have no room. A silent one stays as it was, since it may have stopped for lack of room.
    pub fn full_disks(&self, topology: &Topology) -> Vec<NodeId> {
        let is_full = |node: &NodeId| match self.word(*node) {
            Some(Word::Load(load)) => load.room_bytes == Some(0),
            _ => topology.full_disks.contains(node),
        };
        topology.nodes_in(Role::Storage).filter(is_full).collect()
    }

    /// The load of a storage node that keeps up.
    pub fn load(&self, node: NodeId) -> Option<&Load> {
        let Some(Word::Load(load)) = self.word(node) else { return None };
        let keeps_up = self.epoch.since(load.applied) <= self.most_lag;
        (keeps_up && (load.ranges.is_empty() || self.epoch.since(load.durable) <= MOST_UNFLUSHED))
            .then_some(load)
    }
}
