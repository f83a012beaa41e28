//! Stands for a router that wants a snapshot, whose answers are given at different moments.

use crate::world::World;
use protocol::NodeId;
use rand::Rng;
use std::collections::BTreeMap;

pub struct Reader {
    /// The last command that was committed when it asked.
    published: u64,
    /// The chance that a replica answers in a step.
    haste: f64,
    /// Each replica's voters, and the last command that it had synced.
    said: BTreeMap<NodeId, (Vec<NodeId>, u64)>,
}

fn last_command(world: &World, through: u64) -> u64 {
    let mut committed = world.committed.range(..=through);
    committed.rfind(|(_, (_, data))| !data.is_empty()).map_or(0, |(index, _)| *index)
}

impl Reader {
    pub fn ask(world: &World, haste: f64) -> Reader {
        Reader { published: last_command(world, u64::MAX), haste, said: BTreeMap::new() }
    }

    pub fn listen(&mut self, world: &mut World) {
        for node in 0..world.processes.len() {
            let id = NodeId(node as u64);
            if self.said.contains_key(&id) || !world.random.random_bool(self.haste) {
                continue;
            }
            let group = world.processes[node].as_ref().map(|process| &process.group);
            let Some(group) = group.filter(|group| group.has_rejoined()) else { continue };
            let (applied, voters) = (group.applied().index, group.voters());
            let is_command = |index: &u64| {
                group.read(*index, 0).is_ok_and(|read| read.first().is_some_and(|(_, data)| !data.is_empty()))
            };
            let synced = (applied + 1..=group.synced()).rfind(is_command);
            self.said.insert(id, (voters.to_vec(), synced.unwrap_or_else(|| last_command(world, applied))));
            let answers = voters.iter().filter_map(|voter| self.said.get(voter));
            let denials = answers.filter(|(theirs, synced)| theirs == voters && *synced < self.published);
            assert!(
                2 * denials.count() <= voters.len(),
                "stale snapshot: {} {:?}",
                self.published,
                self.said
            );
        }
    }
}
