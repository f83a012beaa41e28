//! The cluster at one moment, and what is wrong with it.

use crate::losses::losses;
use crate::monitor::{State, Word};
use crate::sessions::Sessions;
use crate::warnings::warnings;
use crate::{Monitor, single_points};
use protocol::message::cut::Awaited;
use protocol::{ClusterVersion, Epoch, NodeId, REPLICAS, Report, Role, Topology};
use serde::Serialize;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

/// A node further than this behind the sequencer has not caught up.
const MAX_LAG_MS: u64 = 2000;
/// The sequencer holds back writes to a range whose second best replica is this far behind.
const THROTTLING_LAG_MS: u64 = 1000;
const MAX_NAMED: usize = 4;
/// A process with this many [recent stalls](Report::STALLS) is slow, and has not just been paused.
const MANY_STALLS: u64 = 10;

#[derive(Serialize)]
pub struct Status {
    /// Every group and range has all its replicas, caught up.
    pub healthy: bool,
    pub problems: Vec<String>,
    /// Those of the problems which say that commits have been forgotten. Only an operator can end them.
    pub losses: Vec<String>,
    /// The machines that their hosts starve, the worst first, and the processes that keep stalling. They are slow, but
    /// not unhealthy.
    pub starved: Vec<String>,
    /// Blocked sessions, disks that are slow or filling up, long snapshots, slots that are behind, maintenance and unfinished upgrades.
    pub warnings: Vec<String>,
    /// The zones and machines whose loss alone would now stop the cluster.
    pub single_points: Vec<String>,
    pub sessions: Sessions,
    pub console: Option<String>,
    pub cluster_version: ClusterVersion,
    pub topology_version: u64,
    pub epoch: Option<Epoch>,
    pub processes: Vec<Process>,
}

#[derive(Serialize)]
pub struct Process {
    pub node: NodeId,
    pub role: Role,
    /// Shared by the replicas of one Raft group.
    pub group: Option<String>,
    pub leader: bool,
    pub ready: bool,
    pub state: Condition,
    pub draining: bool,
    pub machine: String,
    pub address: String,
    pub ranges: Vec<String>,
    pub epoch: Option<Epoch>,
    /// How far behind the sequencer it was when it last reported.
    pub lag_ms: Option<u64>,
    pub pid: Option<u32>,
    pub data_dir: Option<String>,
    /// Where a gateway's clients connect.
    pub url: Option<String>,
    pub metrics: BTreeMap<String, u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    CatchingUp,
    Down,
    Lagging,
    NotAnswering,
    NotHeardFromYet,
    Ready,
    /// A restarted Raft replica, which does not vote until it has heard from its peers.
    Rejoining,
    /// A process of the sequencer that is none of its members, and has no log.
    Spare,
}

impl fmt::Display for Condition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Condition::CatchingUp => "catching up",
            Condition::Down => "down",
            Condition::Lagging => "lagging",
            Condition::NotAnswering => "not answering",
            Condition::NotHeardFromYet => "not heard from yet",
            Condition::Ready => "ready",
            Condition::Rejoining => "rejoining",
            Condition::Spare => "spare",
        })
    }
}

impl Serialize for Condition {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl Monitor {
    pub fn status(&self) -> Status {
        self.status_with(true)
    }

    pub(crate) fn status_with(&self, may_see_keys: bool) -> Status {
        let state = self.0.borrow();
        let topology = &state.topology;
        let mut processes: BTreeMap<_, _> =
            topology.nodes.keys().map(|&it| (it, process(&state, it))).collect();
        let mut problems = Vec::new();
        for (name, replicas) in groups(topology) {
            for node in replicas {
                processes.entry(*node).and_modify(|process| process.group = Some(name.clone()));
            }
            if !replicas.iter().any(|node| processes.get(node).is_some_and(|it| it.leader)) {
                problems.push(format!("{name} has no leader"));
            } else if replicas.len() < REPLICAS {
                problems.push(format!("{name} has only {} replicas", replicas.len()));
            }
        }
        let losses = losses(topology, &processes);
        let wait = out_of_touch(topology, &processes).or_else(|| awaited(topology, &processes));
        problems.splice(..0, losses.iter().cloned().chain(wait.filter(|_| losses.is_empty())));
        for range in topology.ranges.values() {
            for node in &range.replicas {
                processes.entry(*node).and_modify(|process| process.ranges.push(range.id.to_string()));
            }
            if range.replicas.len() < REPLICAS {
                problems.push(format!("{} has only {} replicas", range.id, range.replicas.len()));
            }
        }
        problems.extend(throttled(topology, &processes));
        let full =
            topology.ranges.pieces().iter().find_map(|(keys, _)| topology.machines_too_full_for(&keys.start));
        problems.extend(
            full.map(|it| format!("rows are refused, because the disks of {} are full", it.join(", "))),
        );
        if topology.checkers.values().any(Option::is_none) {
            problems.push("some keys have no checker".to_owned());
        }
        let mut unwell = BTreeMap::<_, Vec<_>>::new();
        for process in processes.values().filter(|it| !it.ready && !it.is_spare(topology)) {
            unwell.entry((process.role, process.state)).or_default().push(process);
        }
        problems.extend(unwell.values().map(|alike| describe(alike)));
        problems.extend(processes.values().filter(|it| !it.is_spare(topology)).filter_map(crashing));
        let single_points = single_points(topology, |node| processes.get(&node).is_some_and(|it| it.ready));
        let mut processes: Vec<_> = processes.into_values().collect();
        let epoch = processes.iter().filter_map(|process| process.epoch).max();
        let mut sessions =
            Sessions::of(topology.nodes_in(Role::Gateway).filter_map(|node| state.report(node)));
        if !may_see_keys {
            processes.iter_mut().for_each(|it| it.metrics.retain(|name, _| !crate::keys::is_in_metric(name)));
            sessions.blockers.iter_mut().for_each(|it| crate::keys::leave_out(&mut it.wait.lock));
        }
        Status {
            healthy: problems.is_empty(),
            problems,
            losses,
            starved: starved(&state).into_iter().chain(processes.iter().filter_map(stalling)).collect(),
            single_points,
            warnings: sessions
                .warnings()
                .chain(warnings(topology, epoch.unwrap_or_default(), &processes))
                .collect(),
            sessions,
            console: None,
            cluster_version: topology.cluster_version,
            topology_version: topology.version,
            epoch,
            processes,
        }
    }
}

impl Process {
    /// It is rejoining, and knows that its disk is empty or old.
    pub fn has_forgotten(&self) -> bool {
        self.metrics.get("raft_forgotten") == Some(&1)
    }

    /// It is rejoining, because it had heard no peer for a while.
    pub fn was_out_of_touch(&self) -> bool {
        self.metrics.get(Report::OUT_OF_TOUCH) == Some(&1)
    }

    /// If it is a replica: it has not had to rejoin for a restart of its machine.
    pub fn has_lasted(&self) -> bool {
        self.state != Condition::Rejoining || self.was_out_of_touch()
    }

    /// It is rejoining, and damage has cut its log short of this term and index.
    pub fn end_before_damage(&self) -> Option<(u64, u64)> {
        let metric = |name| self.metrics.get(name).copied();
        metric("raft_damaged_term").zip(metric("raft_damaged_index").filter(|index| *index > 0))
    }

    /// It knows how far the sequencer had got, and not just from a disk.
    pub fn remembers_cuts(&self) -> bool {
        match self.role {
            Role::Sequencer => self.epoch.is_some() && self.group.is_some() && self.has_lasted(),
            Role::Router => self.metrics.get(Report::SEEN_EPOCH) > Some(&0),
            Role::Gateway | Role::Checker | Role::Journal | Role::Storage => false,
        }
    }

    /// Nothing depends on it. It may be new, or on a dead machine that has been relieved.
    pub(crate) fn is_spare(&self, topology: &Topology) -> bool {
        match self.role {
            Role::Gateway | Role::Checker => self.draining || topology.is_relief(self.node),
            Role::Journal | Role::Sequencer => self.group.is_none(),
            Role::Router => !topology.shards.values().any(|routers| routers.contains(&self.node)),
            Role::Storage => self.ranges.is_empty(),
        }
    }
}

/// Whom a start of the whole cluster still waits for.
pub fn awaited_by<'a>(topology: &Topology, processes: impl IntoIterator<Item = &'a Process>) -> Awaited {
    let replicas = processes.into_iter().filter(|it| it.role == Role::Sequencer);
    let mut awaited = Awaited::from_metrics(replicas.flat_map(|it| it.metrics.keys()));
    awaited.nodes.extend(&topology.awaited);
    awaited
}

fn awaited(topology: &Topology, processes: &BTreeMap<NodeId, Process>) -> Option<String> {
    let Awaited { nodes, journals } = awaited_by(topology, processes.values());
    if nodes.is_empty() {
        let names = Vec::from_iter(journals.iter().map(ToString::to_string)).join(", ");
        let problem = format!(
            "the sequencer has restarted, and nothing is served until each of the journals {names} has a leader, since it \
             may hold commits that the sequencer lacks. Name its rejoining replicas to `ledgerline force-rejoin`, or add \
             --trust-disks if two of its machines are gone"
        );
        return (!journals.is_empty()).then_some(problem);
    }
    let specs = nodes.iter().filter_map(|node| topology.nodes.get(node));
    let machines = Vec::from_iter(BTreeSet::from_iter(specs.map(|spec| &*spec.machine))).join(", ");
    let problem = format!(
        "the whole cluster has restarted, and serves nothing until it has heard from {machines}, which may have seen \
         later commits. If that is gone and no disk is an old image, run `ledgerline force-rejoin --trust-disks`"
    );
    (!machines.is_empty()).then_some(problem)
}

/// Names the sequencer's missing machine, if the other two replicas could go on but for their doubt.
fn out_of_touch(topology: &Topology, processes: &BTreeMap<NodeId, Process>) -> Option<String> {
    let replicas = topology.sequencer.iter().filter_map(|node| processes.get(node));
    let (present, missing): (Vec<_>, Vec<_>) = replicas.partition(|it| it.pid.is_some());
    let [missing] = missing[..] else { return None };
    let doubter = present.iter().find(|it| it.was_out_of_touch())?;
    let waiting = present.iter().filter(|it| it.state == Condition::Rejoining).map(|it| it.node.to_string());
    Some(format!(
        "the sequencer's replica on {} has been out of touch, so nothing is served until it has heard from {}, which may \
         have later commits. If that is gone and no machine was put back to a snapshot, run \
         `ledgerline force-rejoin --trust-disks {}`",
        doubter.machine,
        missing.machine,
        Vec::from_iter(waiting).join(" ")
    ))
}

/// One line for processes of one role in one state.
fn describe(alike: &[&Process]) -> String {
    let Process { role, state, .. } = alike[0];
    let names = alike.iter().take(MAX_NAMED).map(|process| {
        let group = process.group.as_ref().filter(|_| *role == Role::Journal);
        let group = group.map(|group| format!(" of {group}")).unwrap_or_default();
        format!("{}{group} on {}", process.node, process.machine)
    });
    let names = names.collect::<Vec<_>>().join(", ");
    match alike.len() {
        1 => format!("{role} {names} is {state}"),
        count @ ..=MAX_NAMED => format!("{count} {role} processes are {state}: {names}"),
        count => format!("{count} {role} processes are {state}: {names}, …"),
    }
}

/// A process that keeps crashing looks well for most of the time.
fn crashing(Process { role, node, machine, metrics, .. }: &Process) -> Option<String> {
    let crashes = metrics.get(Report::CRASHES).filter(|count| **count >= Report::MOST_CRASHES.into())?;
    Some(format!("{role} {node} on {machine} keeps crashing: {crashes} times in a row"))
}

fn stalling(Process { role, node, machine, metrics, .. }: &Process) -> Option<String> {
    let stalls = metrics.get(Report::STALLS).filter(|count| **count >= MANY_STALLS)?;
    let effect = if *role == Role::Gateway {
        ", so its clients wait behind all others for contested rows"
    } else {
        ""
    };
    Some(format!("{role} {node} on {machine} is slow: it has stalled {stalls} times in ten seconds{effect}"))
}

/// Names the ranges whose writes the sequencer holds back.
fn throttled(topology: &Topology, processes: &BTreeMap<NodeId, Process>) -> Option<String> {
    processes.values().find(|it| it.leader && it.metrics.get("sequencer_throttled") == Some(&1))?;
    let keeps_up = |node: &&NodeId| {
        processes.get(node).is_some_and(|it| it.ready && it.lag_ms < Some(THROTTLING_LAG_MS))
    };
    let behind = topology.ranges.values().filter(|range| range.replicas.iter().filter(keeps_up).count() < 2);
    let names: Vec<_> = behind.map(|range| range.id.to_string()).collect();
    let which = match names.len() {
        0 => "a range".to_owned(),
        1..=MAX_NAMED => names.join(", "),
        count => format!("{count} ranges"),
    };
    Some(format!("writes to {which} wait, because two replicas have fallen behind"))
}

/// One line for each starved machine, with what it runs.
fn starved(state: &State) -> Vec<String> {
    let mut machines = BTreeMap::<_, (BTreeSet<_>, Option<_>)>::new();
    for (node, spec) in &state.topology.nodes {
        let (roles, lateness) = machines.entry(&spec.machine).or_default();
        roles.insert(spec.role.to_string());
        *lateness = lateness.or(state.report(*node).and_then(Report::lateness));
    }
    let line = |(machine, (roles, lateness)): (_, (_, Option<Duration>))| {
        let lateness = lateness.filter(|it| *it >= Report::STARVED)?;
        let (roles, ms) = (Vec::from_iter(roles).join(", "), lateness.as_secs_f64() * 1000.0);
        Some((
            Reverse(lateness),
            format!("{machine} ({roles}) is starved by its host, and wakes {ms:.1} ms late"),
        ))
    };
    let lines: BTreeSet<_> = machines.into_iter().filter_map(line).collect();
    lines.into_iter().map(|(_, line)| line).collect()
}

/// The Raft groups, by name.
fn groups(topology: &Topology) -> impl Iterator<Item = (String, &Vec<NodeId>)> {
    let journals = topology.journals.iter().map(|(id, journal)| (id.to_string(), &journal.replicas));
    std::iter::once(("sequencer".to_owned(), &topology.sequencer)).chain(journals)
}

fn process(state: &State, node: NodeId) -> Process {
    let spec = &state.topology.nodes[&node];
    let word = state.contacts.get(&node).map_or(&Word::Awaited, |contact| &contact.word);
    let report = state.report(node).cloned().unwrap_or_default();
    let is_rejoining = report.metrics.iter().any(|(name, value)| name == "raft_recovering" && *value > 0);
    let is_spare = spec.role == Role::Sequencer && !state.topology.sequencer.contains(&node);
    let (condition, pid, lag_ms) = match *word {
        Word::Awaited => (Condition::NotHeardFromYet, None, None),
        Word::Unreachable => (Condition::Down, None, None),
        Word::Silent => (Condition::NotAnswering, None, None),
        Word::Heard { pid, lag_ms, .. } if is_rejoining => (Condition::Rejoining, Some(pid), lag_ms),
        Word::Heard { pid, .. } if is_spare && report.epoch.is_none() => (Condition::Spare, Some(pid), None),
        Word::Heard { pid, lag_ms, .. } if !report.ready => (Condition::CatchingUp, Some(pid), lag_ms),
        Word::Heard { pid, lag_ms, .. } if lag_ms > Some(MAX_LAG_MS) => {
            (Condition::Lagging, Some(pid), lag_ms)
        }
        Word::Heard { pid, lag_ms, .. } => (Condition::Ready, Some(pid), lag_ms),
    };
    Process {
        node,
        role: spec.role,
        group: None,
        leader: report.leader,
        ready: condition == Condition::Ready,
        state: condition,
        draining: spec.draining,
        machine: spec.machine.clone(),
        address: spec.address.clone(),
        ranges: Vec::new(),
        epoch: report.epoch,
        lag_ms,
        pid,
        data_dir: None,
        url: None,
        metrics: report.metrics.into_iter().filter(|it| !runtime::notes::Note::is_metric(&it.0)).collect(),
    }
}
