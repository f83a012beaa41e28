//! What the nodes said in this round, and how long each has been silent.
//!
//! Silence is counted in rounds and not in time, so a pause or a leaping clock here condemns nobody.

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
    /// For storage: its last process, how many have followed each other closely, and how long this one has lasted.
    process_nonce: Option<u64>,
    restarts: u32,
    rounds_of_process: u32,
    /// It answers, but its disk does not.
    disk_hangs: bool,
    draining_rounds: u32,
    relieved_rounds: u32,
    /// For a storage node that keeps no range: an epoch by which that was so. Its row log ends there or before.
    relieved_by: Option<Epoch>,
    /// Its silence is planned, so it does not count.
    is_in_maintenance: bool,
}

pub struct Survey {
    rounds_until_dead: u32,
    most_lag: Duration,
    contacts: BTreeMap<NodeId, Contact>,
    /// The sequencer's newest, when it was asked.
    pub epoch: Epoch,
    /// The furthest that any row log has been trimmed past a slot.
    row_log_overrun: Epoch,
}

impl Survey {
    pub fn new(&Config { rounds_until_dead, most_lag, .. }: &Config) -> Survey {
        Survey {
            rounds_until_dead,
            most_lag,
            contacts: BTreeMap::new(),
            epoch: Epoch(0),
            row_log_overrun: Epoch(0),
        }
    }

    pub fn open_round(&mut self, topology: &Topology) {
        self.contacts.retain(|node, _| topology.nodes.contains_key(node));
        for (node, spec) in &topology.nodes {
            let contact = self.contacts.entry(*node).or_default();
            contact.is_in_maintenance = topology.maintenance.contains_key(&spec.machine);
            contact.draining_rounds =
                if spec.draining { contact.draining_rounds.saturating_add(1) } else { 0 };
        }
    }

    /// To be called after a plan, and not before the next round's questions. A node that is so hot
    /// that it always answers late is then still heard, a round behind.
    pub fn forget_answers(&mut self) {
        self.contacts.values_mut().for_each(|contact| contact.word = None);
    }

    pub fn hear_report(&mut self, node: NodeId, report: &Report) {
        let &Report { ready, leader, epoch, .. } = report;
        let Some(contact) = self.contacts.get_mut(&node) else { return };
        contact.word = Some(Word::Report { ready, leader, epoch });
        contact.disk_hangs = report.metric(Report::DISK_HANGS) == Some(1);
    }

    pub fn hear_load(&mut self, node: NodeId, load: Load) {
        self.row_log_overrun = self.row_log_overrun.max(load.row_log_overrun);
        let Some(contact) = self.contacts.get_mut(&node) else { return };
        if contact
            .process_nonce
            .replace(load.process_nonce)
            .is_some_and(|process_nonce| process_nonce != load.process_nonce)
            && !contact.is_in_maintenance
        {
            (contact.restarts, contact.rounds_of_process) = (contact.restarts.saturating_add(1), 0);
        }
        contact.word = Some(Word::Load(load));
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
        for (node, contact) in &mut self.contacts {
            contact.relieved_by = contact.relieved_by.or(Some(epoch)).filter(|_| !replicas.contains(node));
            contact.relieved_rounds =
                contact.relieved_by.map_or(0, |_| contact.relieved_rounds.saturating_add(1));
            contact.rounds_of_process = contact.rounds_of_process.saturating_add(1);
            if contact.rounds_of_process > self.rounds_until_dead {
                contact.restarts = 0;
            }
            contact.suspicion = match contact.word {
                _ if contact.restarts >= Report::MOST_CRASHES => self.rounds_until_dead,
                Some(_) if !contact.disk_hangs => contact.suspicion.saturating_sub(2),
                _ if contact.is_in_maintenance => 0,
                _ => self.rounds_until_dead.min(contact.suspicion + 1),
            };
        }
        true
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

    /// Whether it answers, and has done so for long enough to be given work.
    pub fn is_sound(&self, node: NodeId) -> bool {
        self.contacts.get(&node).is_some_and(|contact| contact.word.is_some() && contact.suspicion == 0)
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

    /// The load of a storage node that keeps up.
    pub fn load(&self, node: NodeId) -> Option<&Load> {
        let Some(Word::Load(load)) = self.word(node) else { return None };
        let keeps_up = self.epoch.since(load.applied) <= self.most_lag;
        (keeps_up && (load.ranges.is_empty() || self.epoch.since(load.durable) <= MOST_UNFLUSHED))
            .then_some(load)
    }
}
