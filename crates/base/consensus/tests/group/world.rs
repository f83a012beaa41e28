//! A few replicas on a network and disks that a test controls, in steps of a millisecond.
//!
//! Every step checks that no two replicas ever commit different things at one index, that no term
//! has two leaders, and that a leader whom a majority confirms has applied every commit.

use bytes::Bytes;
use consensus::{Config, Disk, Event, Group, MemoryDisk, Timing};
use protocol::message::replication::{Incarnation, Replication};
use protocol::{Context, Message, NodeId, Position, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::task::Waker;
use std::time::Duration;

pub const CLUSTER: u64 = 7;

pub struct Process {
    pub group: Group,
    context: Context,
    pub paused: bool,
    /// The commit index on its disk, until its first turn.
    to_replay: u64,
}

/// A second machine that stands for the same replica.
pub struct Duplicate {
    pub node: usize,
    pub process: Option<Process>,
    pub disk: MemoryDisk,
    /// The peers that are connected with it, and so not with the other.
    pub side: BTreeSet<usize>,
}

pub struct Packet {
    pub due: u64,
    pub from: usize,
    pub to: usize,
    pub message: Replication,
}

pub struct World {
    /// Commits that may have been lost. A process begins by replaying those that its disk knows of, as it must, since
    /// it has yet to hear from anybody. No replica may apply one at any other time.
    forgotten: Vec<(Position, Bytes)>,
    pub random: SmallRng,
    pub millis: u64,
    pub disks: Vec<MemoryDisk>,
    pub processes: Vec<Option<Process>>,
    pub duplicate: Option<Duplicate>,
    /// The highest that each replica has told anyone.
    incarnations: BTreeMap<usize, Incarnation>,
    /// The highest that was known of each replica when it was last put back.
    rollback_counters: BTreeMap<usize, u64>,
    /// Why replicas have stopped themselves.
    pub complaints: Vec<String>,
    /// Those of processes that had a successor, and so had to stop.
    pub complaints_of_the_replaced: Vec<String>,
    pub network: Vec<Packet>,
    /// Directed links that lose everything.
    pub cut: BTreeSet<(usize, usize)>,
    /// The chance that a message is lost, and again that it is repeated much later.
    pub mischief: f64,
    /// The chance that a sync finishes in a step.
    pub disk_speed: f64,
    pub hung_disk: Option<usize>,
    /// Directed links on which a message takes up to this many milliseconds longer.
    pub lags: BTreeMap<(usize, usize), u64>,
    pub wanted: (u64, Vec<NodeId>),
    pub committed: BTreeMap<u64, (Position, Bytes)>,
    leaders: BTreeMap<u64, (usize, Incarnation)>,
    /// The furthest that any replica has applied while it led, and so may have acknowledged.
    acknowledged: u64,
    followers_announce: bool,
}

pub fn ids(nodes: &[usize]) -> Vec<NodeId> {
    nodes.iter().map(|node| NodeId(*node as u64)).collect()
}

pub fn tiny(node: usize) -> Config {
    Config {
        segment_bytes: 600,
        cache_bytes: 200,
        message_bytes: 100,
        messages_in_flight: 4,
        ..Config::new(CLUSTER, NodeId(node as u64), Timing::URGENT)
    }
}

impl World {
    /// Replicas 0, 1 and 2, formatted and running.
    pub fn new(seed: u64) -> World {
        World::with(seed, false)
    }

    pub fn with(seed: u64, followers_announce: bool) -> World {
        let mut world = World {
            forgotten: Vec::new(),
            random: SmallRng::seed_from_u64(seed),
            millis: 0,
            disks: Vec::new(),
            processes: Vec::new(),
            duplicate: None,
            incarnations: BTreeMap::new(),
            rollback_counters: BTreeMap::new(),
            complaints: Vec::new(),
            complaints_of_the_replaced: Vec::new(),
            network: Vec::new(),
            cut: BTreeSet::new(),
            mischief: 0.0,
            disk_speed: 1.0,
            hung_disk: None,
            lags: BTreeMap::new(),
            wanted: (0, ids(&[0, 1, 2])),
            committed: BTreeMap::new(),
            leaders: BTreeMap::new(),
            acknowledged: 0,
            followers_announce,
        };
        for _ in 0..3 {
            let node = world.add_machine();
            consensus::format(
                &mut world.disks[node],
                CLUSTER,
                NodeId(node as u64),
                &world.wanted.1,
                Bytes::new(),
            )
            .unwrap();
            world.start(node);
        }
        world
    }

    pub fn add_machine(&mut self) -> usize {
        self.disks.push(MemoryDisk::default());
        self.processes.push(None);
        self.disks.len() - 1
    }

    pub fn start(&mut self, node: usize) {
        self.disks[node].hold_syncs(true);
        let config = Config { followers_announce: self.followers_announce, ..tiny(node) };
        let group = Group::open(config, Box::new(self.disks[node].clone())).unwrap();
        let context = Context::new(NodeId(node as u64), self.random.random(), Waker::noop().clone());
        self.processes[node] = Some(Process { to_replay: group.committed(), group, context, paused: false });
    }

    pub fn crash(&mut self, node: usize) {
        self.processes[node] = None;
        self.disks[node].crash(&mut self.random);
    }

    /// A crash that closes its connections.
    pub fn kill(&mut self, node: usize) {
        self.crash(node);
        for Process { group, context, .. } in self.processes.iter_mut().flatten() {
            group.disconnected(NodeId(node as u64), context);
        }
    }

    pub fn restart_on(&mut self, node: usize, disk: MemoryDisk) {
        self.crash(node);
        self.disks[node] = disk;
        self.start(node);
    }

    /// Restarts the process alone, so that the new one has the old one's witness, whatever its `disk`.
    pub fn restart_process_on(&mut self, node: usize, mut disk: MemoryDisk) {
        let witness = self.disks[node].witness();
        self.kill(node);
        disk.set_witness(witness).unwrap();
        self.disks[node] = disk;
        self.start(node);
    }

    /// A machine's disk and its memory, as far as the next process can tell.
    pub fn image_of(&self, node: usize) -> MemoryDisk {
        let mut image = self.disks[node].copy();
        image.set_witness(self.disks[node].witness()).unwrap();
        image
    }

    /// Puts the machine back to an [image](Self::image_of).
    pub fn put_back(&mut self, node: usize, image: MemoryDisk) {
        self.crash(node);
        let told =
            self.processes.iter().flatten().map(|it| it.group.rollback_counter_of(NodeId(node as u64)));
        self.rollback_counters.insert(node, told.max().unwrap_or(0));
        self.disks[node] = image;
        self.start(node);
    }

    /// Starts another machine on `disk`, under the same name. The old one runs on, and nobody hears it for now.
    pub fn replace(&mut self, node: usize, disk: MemoryDisk) {
        let (process, disk) = (self.processes[node].take(), std::mem::replace(&mut self.disks[node], disk));
        self.duplicate = Some(Duplicate { node, process, disk, side: BTreeSet::new() });
        self.start(node);
    }

    /// Does something with the duplicate in the place of the other machine.
    pub fn as_duplicate(&mut self, action: impl FnOnce(&mut World, usize)) {
        let swap = |world: &mut World| {
            let Duplicate { node, process, disk, .. } = world.duplicate.as_mut()?;
            std::mem::swap(process, &mut world.processes[*node]);
            std::mem::swap(disk, &mut world.disks[*node]);
            Some(*node)
        };
        if let Some(node) = swap(self) {
            action(self, node);
            swap(self);
        }
    }

    /// Whether it runs, no other process has claimed its place, and it is not behind where it was put back from.
    pub fn is_current(&self, node: usize) -> bool {
        let incarnation =
            self.processes[node].as_ref().map(|it| it.group.incarnation_of(NodeId(node as u64)));
        let rollback_counter =
            self.processes[node].as_ref().map(|it| it.group.rollback_counter_of(NodeId(node as u64)));
        incarnation.is_some()
            && incarnation >= self.incarnations.get(&node).copied()
            && rollback_counter >= self.rollback_counters.get(&node).copied()
    }

    /// For a story that goes beyond the fault model: what was committed so far may be lost.
    pub fn forget_commits(&mut self) {
        self.forgotten.extend(std::mem::take(&mut self.committed).into_values());
        self.acknowledged = 0;
    }

    pub fn isolate(&mut self, node: usize) {
        self.cut.extend((0..self.disks.len()).flat_map(|other| [(node, other), (other, node)]));
    }

    pub fn process(&mut self, node: usize) -> &mut Process {
        self.processes[node].as_mut().expect("the replica is running")
    }

    pub fn group(&mut self, node: usize) -> &mut Group {
        &mut self.process(node).group
    }

    pub fn is_ready(&self, node: usize) -> bool {
        self.processes[node].as_ref().is_some_and(|process| process.group.is_ready())
    }

    /// The leader of the newest term.
    pub fn leader(&self) -> Option<usize> {
        let term =
            |node: usize| self.processes[node].as_ref().filter(|process| !process.paused)?.group.leading();
        (0..self.processes.len()).filter(|node| term(*node).is_some()).max_by_key(|node| term(*node))
    }

    /// Whether a majority would tell a reader that this replica still leads.
    pub fn is_confirmed(&self, node: usize) -> bool {
        let group = |node: usize| self.processes[node].as_ref().map(|process| &process.group);
        let Some(leader) = group(node).filter(|group| group.leading().is_some()) else { return false };
        let voters = leader.voters().iter().map(|voter| voter.0 as usize);
        let voters = voters.filter(|voter| self.is_current(*voter)).filter_map(group);
        let terms = voters.filter(|voter| voter.has_rejoined()).map(Group::term);
        2 * terms.filter(|term| *term <= leader.term()).count() > leader.voters().len()
    }

    /// Whether a majority of this replica's voters would tell a reader that they have not synced `entry`.
    fn is_denied(&self, node: usize, entry: Position) -> bool {
        let group = |node: usize| self.processes[node].as_ref().map(|process| &process.group);
        let Some(voters) = group(node).map(Group::voters) else { return false };
        let holds = |it: &Group| it.synced() >= entry.index && it.term_at(entry.index) == Some(entry.term);
        let lacks = |it: &Group| it.committed() < entry.index && !holds(it);
        let witnesses = voters.iter().map(|voter| voter.0 as usize);
        let witnesses = witnesses.filter(|voter| self.is_current(*voter)).filter_map(group);
        2 * witnesses.filter(|it| it.has_rejoined() && it.voters() == voters && lacks(it)).count()
            > voters.len()
    }

    pub fn run(&mut self, millis: u64) {
        (0..millis).for_each(|_| self.step());
    }

    /// Returns how many milliseconds it took.
    #[track_caller]
    pub fn run_until(&mut self, mut done: impl FnMut(&mut World) -> bool) -> u64 {
        let start = self.millis;
        while !done(self) {
            assert!(self.millis < start + 20_000, "no progress");
            self.step();
        }
        self.millis - start
    }

    /// Proposes `data` until it is committed.
    #[track_caller]
    pub fn commit(&mut self, data: &str) -> Position {
        let data = Bytes::copy_from_slice(data.as_bytes());
        let mut proposed: Option<(Position, u64)> = None;
        self.run_until(|world| match proposed {
            Some((position, _))
                if world.committed.get(&position.index) == Some(&(position, data.clone())) =>
            {
                true
            }
            Some((_, at)) if world.millis < at + 1000 => false,
            _ => {
                let position = world.leader().and_then(|leader| world.group(leader).propose(data.clone()));
                proposed = position.map(|position| (position, world.millis));
                false
            }
        });
        proposed.unwrap().0
    }

    pub fn step(&mut self) {
        self.millis += 1;
        (0..self.processes.len()).for_each(|node| self.turn(node, false));
        self.as_duplicate(|world, node| world.turn(node, true));
        let newest =
            self.committed.last_key_value().map_or(Position::default(), |(_, (position, _))| *position);
        for node in 0..self.processes.len() {
            assert!(!self.is_denied(node, newest), "the voters of {node} would deny {newest:?}");
            assert!(
                !self.is_confirmed(node) || self.group(node).applied().index >= self.acknowledged,
                "{node} would read stale"
            );
            // Followers may know that an entry is committed before their leader does, but never lack it in its log.
            assert!(
                !self.is_confirmed(node)
                    || self.group(node).term_at(newest.index).is_none_or(|term| term == newest.term)
                        && self.group(node).last().index >= newest.index,
                "{node} leads without {newest:?}"
            );
        }
    }

    fn turn(&mut self, node: usize, is_duplicate: bool) {
        let side = self
            .duplicate
            .as_ref()
            .filter(|duplicate| duplicate.node == node)
            .map(|duplicate| duplicate.side.clone());
        let is_connected =
            |peer: usize| side.as_ref().is_none_or(|side| side.contains(&peer) == is_duplicate);
        if self.random.random_bool(self.disk_speed) && self.hung_disk != Some(node) {
            self.disks[node].complete_sync();
        }
        if self.processes[node].as_ref().is_some_and(|process| process.paused) {
            return;
        }
        let arrived: Vec<_> = self
            .network
            .extract_if(.., |packet| {
                packet.to == node && packet.due <= self.millis && is_connected(packet.from)
            })
            .collect();
        let Some(mut process) = self.processes[node].take() else { return };
        let Process { group, context, .. } = &mut process;
        context.now = Time::ZERO + Duration::from_millis(self.millis);
        group.want(self.wanted.0, &self.wanted.1);
        for packet in arrived {
            group.receive(NodeId(packet.from as u64), packet.message, context);
        }
        if let Err(fatal) = self.apply(node, &mut process) {
            if Some(&process.group.incarnation_of(NodeId(node as u64))) < self.incarnations.get(&node) {
                self.complaints_of_the_replaced.push(fatal.0.clone());
            }
            self.complaints.push(fatal.0);
            return self.crash(node);
        }
        process.group.flush(&mut process.context);
        for (to, message) in process.context.outbox.drain(..) {
            let Message::Replication(message) = message else { panic!("a group sent {message:?}") };
            let highest = self.incarnations.entry(node).or_default();
            *highest = message.incarnation.max(*highest);
            if is_connected(to.0 as usize) {
                self.send(node, to.0 as usize, message);
            }
        }
        self.processes[node] = Some(process);
    }

    fn apply(&mut self, node: usize, process: &mut Process) -> Result<(), protocol::Fatal> {
        let replayed = std::mem::take(&mut process.to_replay);
        let Process { group, context, .. } = process;
        group.poll(context)?;
        while let Some(event) = group.next_event()? {
            match event {
                Event::Commit { position, data }
                    if position.index <= replayed && self.forgotten.contains(&(position, data.clone())) =>
                {
                    assert!(!group.has_rejoined(), "replica {node} takes part with a lost commit");
                }
                Event::Commit { position, data } => {
                    let first = self.committed.entry(position.index).or_insert((position, data.clone()));
                    assert_eq!(*first, (position, data), "replica {node} committed something else");
                }
                Event::Restore { position, state } => {
                    assert_eq!(position, self.committed[&position.index].0);
                    assert_eq!(state, position.index.to_string());
                }
            }
        }
        if let Some(term) = group.leading() {
            let identity = (node, group.incarnation_of(context.me));
            assert_eq!(
                *self.leaders.entry(term).or_insert(identity),
                identity,
                "term {term} has two leaders"
            );
            self.acknowledged = self.acknowledged.max(group.applied().index);
        }
        Ok(())
    }

    fn send(&mut self, from: usize, to: usize, message: Replication) {
        if self.cut.contains(&(from, to)) || self.random.random_bool(self.mischief) {
            return;
        }
        if self.random.random_bool(self.mischief) {
            let due = self.millis + self.random.random_range(1..1500);
            self.network.push(Packet { due, from, to, message: message.clone() });
        }
        let lag = self.lags.get(&(from, to)).map_or(0, |lag| self.random.random_range(lag / 2..=*lag));
        self.network.push(Packet { due: self.millis + 1 + lag, from, to, message });
    }

    pub fn describe(&self) -> String {
        let groups = self.processes.iter().flatten().map(|Process { group, context, .. }| {
            let (leader, voters, last) = (group.leader(), group.voters(), group.last());
            format!("{}: {leader:?} leads {voters:?}, {last:?}, {:?}\n", context.me, &group.metrics()[..7])
        });
        format!("wanted: {:?}\n{}", self.wanted, groups.collect::<String>())
    }

    pub fn trim(&mut self, node: usize, index: u64) {
        self.group(node).trim(index, index.to_string().into());
    }
}
