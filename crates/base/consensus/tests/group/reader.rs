//! Stands for a router that wants a snapshot, whose answers are given at different moments.

use crate::world::World;
use protocol::NodeId;
use protocol::message::replication::Incarnation;
use rand::Rng;
use std::collections::BTreeMap;

/// A replica's voters, their incarnations and rollback counters, and the last command that it had synced.
type Reply = (Vec<NodeId>, Vec<(Incarnation, u64)>, u64);

pub struct Reader {
    /// The last command that was committed when it asked.
    published: u64,
    /// The chance that a replica answers in a step.
    haste: f64,
    said: BTreeMap<NodeId, Reply>,
}

fn last_command(world: &World, through: u64) -> u64 {
    let mut committed = world.committed.range(..=through);
    committed.rfind(|(_, (_, data))| !data.is_empty()).map_or(0, |(index, _)| *index)
}

impl Reader {
    pub fn ask(world: &World, haste: f64) -> Reader {
        Reader { published: last_command(world, u64::MAX), haste, said: BTreeMap::new() }
    }

    /// Whether it holds a reply that another replica gave before it had the commit, or had heard of `node` beyond
    /// `rollback_counter`.
    pub fn has_reply_from_before(&self, node: usize, rollback_counter: u64) -> bool {
        let id = NodeId(node as u64);
        let mut others = self.said.iter().filter(|(replica, _)| **replica != id);
        others.any(|(_, (voters, standings, synced))| {
            *synced < self.published
                && voters
                    .iter()
                    .zip(standings)
                    .any(|(voter, standing)| *voter == id && standing.1 <= rollback_counter)
        })
    }

    pub fn listen(&mut self, world: &mut World) {
        world.as_duplicate(|world, node| self.listen_to(world, node));
        (0..world.processes.len()).for_each(|node| self.listen_to(world, node));
    }

    fn listen_to(&mut self, world: &mut World, node: usize) {
        let id = NodeId(node as u64);
        if self.said.contains_key(&id) || !world.random.random_bool(self.haste) {
            return;
        }
        let group = world.processes[node].as_ref().map(|process| &process.group);
        let Some(group) = group.filter(|group| group.has_rejoined()) else { return };
        let (applied, voters) = (group.applied().index, group.latest_voters());
        let is_command = |index: &u64| {
            group.read(*index, 0).is_ok_and(|read| read.first().is_some_and(|(_, data)| !data.is_empty()))
        };
        let synced = (applied + 1..=group.synced()).rfind(is_command);
        let incarnations = voters
            .iter()
            .map(|voter| (group.incarnation_of(*voter), group.rollback_counter_of(*voter)))
            .collect();
        self.said.insert(
            id,
            (voters.to_vec(), incarnations, synced.unwrap_or_else(|| last_command(world, applied))),
        );
        let denies = |(place, voter): &(usize, &NodeId)| {
            let Some((theirs, incarnations, synced)) = self.said.get(voter) else { return false };
            let is_later = |(incarnation, rollback_counter)| {
                incarnation > incarnations[*place].0 || rollback_counter > incarnations[*place].1 + 1
            };
            let is_outdated = || self.said.values().any(|it| it.0 == voters && is_later(it.1[*place]));
            theirs == voters && *synced < self.published && !is_outdated()
        };
        let denials = voters.iter().enumerate().filter(denies);
        assert!(2 * denials.count() <= voters.len(), "stale snapshot: {} {:?}", self.published, self.said);
    }
}
