//! The machines' switches, through which most writes between machines go, and what their faults do to those.
//!
//! The real switch is made of sockets, so this is a model of it. But the decisions are production's: which links use a
//! switch, when one has been silent for too long, and whether a link that is refused takes a bypass.
//!
//! Invariant: a switch that is well changes nothing. One that is not holds or loses writes, and an end of a link
//! learns of that only as it would: from its own switch, or when its peer dials it again.

use crate::dice::Dice;
use protocol::{HashMap, NodeId, Role, Time};
use runtime::silence::{self, Silence};
use std::collections::BTreeMap;

/// A machine, by its number here.
type Machine = usize;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    /// Its connections close at once.
    Killed,
    /// It says nothing, and goes on where it was if it wakes in time.
    Paused,
    /// Nothing crosses between it and the switch of this machine, though the two machines' nodes can dial each other.
    CutFrom(Machine),
}

/// What the world is to deliver.
pub enum Delivery {
    Write {
        from: NodeId,
        to: NodeId,
        write: Vec<u8>,
    },
    /// `node` is told that its connection to `peer` has broken.
    Hint {
        node: NodeId,
        peer: NodeId,
    },
}

pub struct Switches {
    pub dice: Dice,
    pub deliveries: Vec<Delivery>,
    pub counters: BTreeMap<&'static str, u64>,
    machines: HashMap<String, Machine>,
    /// A tool has none, and dials everybody directly.
    stations: HashMap<NodeId, Station>,
    troubles: Vec<(Machine, Trouble, Time)>,
    /// By their ends, the smaller first.
    links: BTreeMap<[NodeId; 2], Link>,
    silences: BTreeMap<Line, Silence>,
}

struct Station {
    machine: Machine,
    role: Option<Role>,
    direct_roles: &'static [Role],
}

/// A line on which an answer may be missed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Line {
    /// From a node to the switch of its machine.
    Local(NodeId, Machine),
    /// From one switch to another.
    Trunk(Machine, Machine),
}

#[derive(Default)]
struct Link {
    /// The ends that take their circuit to be open.
    open_at: Vec<NodeId>,
    /// Writes that are stuck on the way, with their senders.
    held: Vec<(NodeId, Vec<u8>)>,
    /// While it takes a bypass: when it next tries the switches.
    bypass_until: Option<Time>,
}

impl Switches {
    pub fn new(dice: Dice) -> Switches {
        let (deliveries, counters, machines, stations, troubles, links, silences) = Default::default();
        Switches { dice, deliveries, counters, machines, stations, troubles, links, silences }
    }

    pub fn machine(&mut self, name: &str) -> Machine {
        let next = self.machines.len();
        *self.machines.entry(name.to_owned()).or_insert(next)
    }

    /// A process has started, with no links yet. A visitor has no `role`.
    pub fn attach(&mut self, id: NodeId, machine: &str, role: Option<Role>, direct_roles: &'static [Role]) {
        let machine = self.machine(machine);
        self.stations.insert(id, Station { machine, role, direct_roles });
        self.links.retain(|ends, _| !ends.contains(&id));
        self.silences.remove(&Line::Local(id, machine));
    }

    /// It lasts until the first round after `until`.
    pub fn afflict(&mut self, machine: Machine, trouble: Trouble, until: Time) {
        self.troubles.push((machine, trouble, until));
        self.review_links();
    }

    pub fn mend(&mut self) {
        self.troubles.iter_mut().for_each(|(.., until)| *until = Time::ZERO);
    }

    pub fn are_well(&self) -> bool {
        self.troubles.is_empty()
    }

    /// To be called every [`silence::ROUND`] until all are well.
    pub fn end_round(&mut self, now: Time) {
        self.troubles.retain(|(.., until)| *until > now);
        let mut silences = std::mem::take(&mut self.silences);
        silences.retain(|line, _| self.is_silent(*line));
        silences.values_mut().for_each(|silence| _ = silence.count_round());
        self.silences = silences;
        self.review_links();
    }

    /// Takes a write as it leaves its sender.
    pub fn carry(&mut self, now: Time, from: NodeId, to: NodeId, write: Vec<u8>) {
        if !self.is_switched(from, to) {
            return self.deliveries.push(Delivery::Write { from, to, write });
        }
        let (ends, obstacle) = ([from.min(to), from.max(to)], self.obstacle(from, to));
        let mut link = std::mem::take(self.links.entry(ends).or_default());
        if link.bypass_until.is_some_and(|until| now >= until && obstacle.is_none()) {
            // Going back loses what is on its way.
            self.count("bypasses_left_total");
            return self.deliveries.extend([hint(from, to), hint(to, from)]);
        }
        if link.bypass_until.is_none() && !link.open_at.contains(&from) && !to.is_visitor() {
            link = self.dial(now, from, to, link);
        }
        if let Some(line) = obstacle.filter(|_| link.open_at.contains(&from)) {
            self.silences.entry(line).or_default().expect_answer();
        }
        match (link.bypass_until, link.open_at.len(), obstacle) {
            (Some(_), ..) | (None, 2, None) => self.deliveries.push(Delivery::Write { from, to, write }),
            (None, 2, Some(_)) => link.held.push((from, write)),
            _ => {}
        }
        self.links.insert(ends, link);
    }

    /// Returns the link as it is after the call.
    fn dial(&mut self, now: Time, from: NodeId, to: NodeId, old: Link) -> Link {
        let is_refused = self.is_refused(from, to);
        if is_refused && !silence::calls_for_bypass(silence::BROKEN) {
            self.deliveries.push(hint(from, to));
            return old;
        }
        self.deliveries.extend(old.open_at.contains(&to).then(|| hint(to, from)));
        if !is_refused {
            return Link { open_at: vec![from, to], ..Link::default() };
        }
        self.count("bypasses_taken_total");
        // As shipped, few links would go back within a run.
        Link { bypass_until: Some(now + self.dice.millis(500..=15_000)), ..Link::default() }
    }

    /// Breaks circuits at the ends that have found out, and lets go what is no longer held up.
    fn review_links(&mut self) {
        let mut links = std::mem::take(&mut self.links);
        for (&[one, other], link) in &mut links {
            let peer_of = |end| if end == one { other } else { one };
            let is_clear = self.obstacle(one, other).is_none();
            let is_half_open = link.open_at.len() == 1;
            let knows = |end: &mut NodeId| is_clear && is_half_open || self.is_refused(*end, peer_of(*end));
            let told: Vec<_> =
                link.open_at.extract_if(.., knows).map(|end| hint(end, peer_of(end))).collect();
            if !told.is_empty() {
                link.held.clear();
            }
            self.deliveries.extend(told);
            if is_clear {
                let deliver = |(from, write)| Delivery::Write { from, to: peer_of(from), write };
                self.deliveries.extend(link.held.drain(..).map(deliver));
            }
        }
        self.links = links;
    }

    fn is_switched(&self, from: NodeId, to: NodeId) -> bool {
        let (Some(one), Some(other)) = (self.stations.get(&from), self.stations.get(&to)) else {
            return false;
        };
        let dials =
            |one: &Station, other: &Station| other.role.is_some_and(|it| one.direct_roles.contains(&it));
        one.machine != other.machine && !dials(one, other) && !dials(other, one)
    }

    /// The first line on the way that does not answer.
    fn obstacle(&self, from: NodeId, to: NodeId) -> Option<Line> {
        self.troubles.first()?;
        let [here, there] = [from, to].map(|node| self.stations[&node].machine);
        [Line::Local(from, here), Line::Trunk(here, there)].into_iter().find(|line| self.is_silent(*line))
    }

    fn is_silent(&self, line: Line) -> bool {
        self.troubles.iter().any(|&(machine, trouble, _)| match (trouble, line) {
            (Trouble::CutFrom(other), Line::Trunk(here, there)) => {
                [here, there] == [machine, other] || [there, here] == [machine, other]
            }
            (Trouble::CutFrom(_), Line::Local(..)) => false,
            (_, Line::Local(_, switch) | Line::Trunk(_, switch)) => switch == machine,
        })
    }

    /// Whether `from` is told that the way through the switches is broken.
    fn is_refused(&self, from: NodeId, to: NodeId) -> bool {
        self.obstacle(from, to).is_some_and(|line @ (Line::Local(_, switch) | Line::Trunk(_, switch))| {
            let is_dead = self.troubles.iter().any(|it| (it.0, it.1) == (switch, Trouble::Killed));
            is_dead || self.silences.get(&line).is_some_and(Silence::is_too_long)
        })
    }

    fn count(&mut self, path: &'static str) {
        *self.counters.entry(path).or_default() += 1;
    }
}

fn hint(node: NodeId, peer: NodeId) -> Delivery {
    Delivery::Hint { node, peer }
}
