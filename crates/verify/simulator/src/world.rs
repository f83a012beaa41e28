//! Runs nodes on one thread, as the runtime would on many.
//!
//! Invariant: what happens next depends only on the seed. Events run in order of true time, and
//! events of one moment in the order in which they were scheduled. Every message is encoded and
//! decoded on its way, so nodes share no memory.

use crate::clock::{Clock, LocalClock};
use crate::dice::Dice;
use crate::network::Network;
use crate::switches::{Delivery, Switches, Trouble};
use crate::trace::Trace;
use protocol::message::append::{AppendReply, KeepCut};
use protocol::message::read::{Answer, ReadReply};
use protocol::{Context, HashMap, HashSet, Message, Node, NodeId, Report, Time, codec};
use runtime::silence;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::task::{Wake, Waker};
use std::time::Duration;

/// A disk whose syncs take time.
pub trait Device {
    fn is_syncing(&self) -> bool;
    fn finish_sync(&self);
}

/// Sees each message as it leaves its sender, whatever then becomes of it.
pub type Wiretap = Box<dyn FnMut(NodeId, NodeId, &Message)>;

/// Says whether a message is lost as it leaves its sender.
pub type Censor = Box<dyn FnMut(NodeId, NodeId, &Message) -> bool>;

pub struct World {
    pub clock: Clock,
    pub network: Network,
    pub(crate) switches: Switches,
    pub trace: Trace,
    pub wiretap: Wiretap,
    pub kept_cuts: KeptCuts,
    pub censor: Option<Censor>,
    /// The nodes that have stopped themselves, with their reasons.
    pub stopped: Vec<(NodeId, String)>,
    /// The counters of every process that has ended, summed by name.
    pub counters: BTreeMap<String, u64>,
    pub turns: u64,
    pub sync_micros: u64,
    /// How much longer each sync of these nodes takes.
    pub slow_disks: BTreeMap<NodeId, Duration>,
    /// What a checker spends on each message to or from a gateway.
    pub checker_message_cost: Duration,
    /// What each of these stores spends on a row or a page that it reads. All other work takes no time.
    pub read_costs: BTreeMap<NodeId, Duration>,
    dice: Dice,
    /// The running processes.
    processes: HashMap<NodeId, Process>,
    /// Those that refuse connections, as opposed to saying nothing.
    refusing: HashSet<NodeId>,
    agenda: BinaryHeap<Reverse<(Time, u64, Event)>>,
    events_made: u64,
    woken: Arc<Mutex<Vec<NodeId>>>,
}

/// Which of the cuts that gateways send get to the journals. Gateways are told that the others have been kept too.
#[derive(Clone, Copy, PartialEq)]
pub enum KeptCuts {
    All,
    /// As if the journals stalled between each entry and the cut that covers it.
    AheadOfEntries,
    /// Only those that commits wait for.
    Awaited,
    /// So that only the other witnesses can expose a second history.
    None,
}

impl KeptCuts {
    /// `next` is the message that follows the cut, to the same journal.
    fn admit(self, next: Option<&Message>) -> bool {
        let is_entry = matches!(next, Some(Message::Append(append)) if append.entry.is_some());
        self == KeptCuts::All || self == if is_entry { KeptCuts::AheadOfEntries } else { KeptCuts::Awaited }
    }
}

/// A process whose machine has been given up on.
pub struct Sleeper(Process);

struct Process {
    node: Box<dyn Node>,
    context: Context,
    device: Option<Rc<dyn Device>>,
    clock: LocalClock,
    inbox: Vec<(NodeId, Arrival)>,
    /// Visitors are never dialled, so only these can be answered.
    visitors: HashSet<NodeId>,
    next_turn: Time,
    busy_until: Time,
    paused: bool,
    sync_ends: Time,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Turn(NodeId),
    Synced(NodeId),
    /// It comes only while some switch is in trouble.
    SwitchRound,
    Arrive {
        from: NodeId,
        to: NodeId,
        arrival: Arrival,
    },
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Arrival {
    /// Encoded messages, each after its length.
    Write(Vec<u8>),
    Reset,
}

struct TurnWaker(NodeId, Arc<Mutex<Vec<NodeId>>>);

impl Wake for TurnWaker {
    fn wake(self: Arc<Self>) {
        self.1.lock().expect("there is one thread").push(self.0);
    }
}

impl World {
    pub fn new(
        mut dice: Dice,
        latency_micros: u64,
        sync_micros: u64,
        trace: Trace,
        wiretap: Wiretap,
    ) -> World {
        World {
            clock: trace.clock.clone(),
            switches: Switches::new(Dice::new(!dice.clone().number())),
            network: Network::new(dice.fork(), latency_micros),
            trace,
            stopped: Vec::new(),
            counters: BTreeMap::new(),
            turns: 0,
            sync_micros,
            checker_message_cost: Duration::ZERO,
            read_costs: BTreeMap::new(),
            slow_disks: BTreeMap::new(),
            dice,
            wiretap,
            kept_cuts: KeptCuts::All,
            censor: None,
            processes: HashMap::default(),
            refusing: HashSet::default(),
            agenda: BinaryHeap::new(),
            events_made: 0,
            woken: Arc::default(),
        }
    }

    pub fn now(&self) -> Time {
        self.clock.now()
    }

    pub fn start(&mut self, id: NodeId, node: Box<dyn Node>, device: Option<Rc<dyn Device>>) {
        let waker = Waker::from(Arc::new(TurnWaker(id, self.woken.clone())));
        let process = Process {
            node,
            context: Context::new(id, self.dice.number(), waker),
            device,
            clock: LocalClock::new(self.now(), Time::ZERO),
            inbox: Vec::new(),
            visitors: HashSet::default(),
            next_turn: Time::NEVER,
            busy_until: Time::ZERO,
            paused: false,
            sync_ends: Time::NEVER,
        };
        assert!(self.processes.insert(id, process).is_none(), "{id} is already running");
        self.refusing.remove(&id);
        self.wake(id);
    }

    /// Puts a running process's node inside another, such as one that measures it.
    pub fn wrap(&mut self, id: NodeId, wrapper: impl FnOnce(Box<dyn Node>) -> Box<dyn Node>) {
        let process = self.processes.remove(&id).expect("it is running");
        self.processes.insert(id, Process { node: wrapper(process.node), ..process });
    }

    /// Freezes a process and takes it off the network, so that another can start under its id.
    pub fn set_aside(&mut self, id: NodeId) -> Option<Sleeper> {
        self.processes.remove(&id).map(Sleeper)
    }

    pub fn bring_back(&mut self, Sleeper(process): Sleeper) {
        let id = process.context.me;
        let process = Process { next_turn: Time::NEVER, sync_ends: Time::NEVER, paused: false, ..process };
        assert!(self.processes.insert(id, process).is_none(), "{id} is already running");
        self.refusing.remove(&id);
        self.wake(id);
    }

    /// Ends a process. If its machine lives on, its peers see their connections break.
    pub fn kill(&mut self, id: NodeId, machine_lives: bool) {
        let Some(process) = self.processes.remove(&id) else { return };
        self.count(process.node.report());
        if machine_lives {
            self.refusing.insert(id);
            for peer in self.running() {
                self.transmit(id, peer, Arrival::Reset);
            }
        }
    }

    /// Breaks the connection between two processes, with a hint to both.
    pub fn reset(&mut self, one: NodeId, other: NodeId) {
        self.transmit(one, other, Arrival::Reset);
        self.transmit(other, one, Arrival::Reset);
    }

    pub fn pause(&mut self, id: NodeId, paused: bool) {
        if let Some(process) = self.processes.get_mut(&id) {
            process.paused = paused;
            self.wake(id);
        }
    }

    pub(crate) fn afflict_switch(&mut self, machine: usize, trouble: Trouble, until: Time) {
        if self.switches.are_well() {
            let first_round = self.now() + self.switches.dice.micros(1..=silence::ROUND.as_micros() as u64);
            self.schedule(first_round, Event::SwitchRound);
        }
        self.switches.afflict(machine, trouble, until);
        self.transmit_from_switches(self.now());
    }

    pub fn stall_disk(&mut self, id: NodeId, until: Time) {
        if let Some(process) = self.processes.get_mut(&id) {
            process.sync_ends = until;
            self.schedule(until, Event::Synced(id));
        }
    }

    pub fn adjust_clock(&mut self, id: NodeId, leap: Duration, rate_percent: u64) {
        if let Some(process) = self.processes.get_mut(&id) {
            process.clock.adjust(self.clock.now(), leap, rate_percent);
            self.wake(id);
        }
    }

    pub fn is_running(&self, id: NodeId) -> bool {
        self.processes.contains_key(&id)
    }

    pub fn running(&self) -> Vec<NodeId> {
        self.processes.keys().copied().collect()
    }

    pub fn report(&self, id: NodeId) -> Option<Report> {
        self.processes.get(&id).map(|process| process.node.report())
    }

    /// Delivers a message that no node sent.
    pub fn inject(&mut self, from: NodeId, to: NodeId, message: &Message) {
        let mut write = Vec::new();
        codec::put_bytes(&mut write, &codec::encode(message));
        self.transmit(from, to, Arrival::Write(write));
    }

    /// Drops what is still on its way from `caller`, as the end of its connections would.
    pub fn hang_up(&mut self, caller: NodeId) {
        self.agenda
            .retain(|Reverse((_, _, event))| !matches!(event, Event::Arrive { from, .. } if *from == caller));
    }

    /// Runs the next event, unless it comes after `limit`. Then time moves to `limit` instead.
    pub fn step(&mut self, limit: Time) {
        let woken = std::mem::take(&mut *self.woken.lock().expect("there is one thread"));
        woken.into_iter().for_each(|id| self.wake(id));
        let next = self.agenda.peek().map_or(Time::NEVER, |Reverse((time, ..))| *time);
        let alarm = self.clock.next_alarm();
        self.clock.advance(next.min(alarm).min(limit));
        if next > alarm.min(limit) {
            return;
        }
        match self.agenda.pop() {
            Some(Reverse((_, _, Event::Turn(id)))) => self.turn(id),
            Some(Reverse((_, _, Event::Synced(id)))) => self.finish_sync(id),
            Some(Reverse((_, _, Event::SwitchRound))) => self.end_switch_round(),
            Some(Reverse((_, _, Event::Arrive { from, to, arrival }))) => self.arrive(from, to, arrival),
            None => {}
        }
    }

    fn schedule(&mut self, time: Time, event: Event) {
        self.events_made += 1;
        self.agenda.push(Reverse((time, self.events_made, event)));
    }

    /// The wait for a core lets several arrivals share a turn.
    fn wake(&mut self, id: NodeId) {
        let wait = Duration::from_micros(self.dice.between(10..=200));
        self.schedule_turn(id, self.now() + wait);
    }

    fn schedule_turn(&mut self, id: NodeId, time: Time) {
        let Some(process) = self.processes.get_mut(&id) else { return };
        let time = time.max(process.busy_until);
        if time < process.next_turn && !process.paused {
            process.next_turn = time;
            self.schedule(time, Event::Turn(id));
        }
    }

    fn arrive(&mut self, from: NodeId, to: NodeId, arrival: Arrival) {
        if let Some(process) = self.processes.get_mut(&to) {
            process.inbox.push((from, arrival));
            self.wake(to);
        } else if self.refusing.contains(&to) && arrival != Arrival::Reset {
            self.transmit(to, from, Arrival::Reset);
        }
    }

    fn finish_sync(&mut self, id: NodeId) {
        let now = self.now();
        let Some(process) = self.processes.get_mut(&id).filter(|process| process.sync_ends == now) else {
            return;
        };
        process.sync_ends = Time::NEVER;
        process.device.iter().for_each(|device| device.finish_sync());
        self.wake(id);
    }

    fn turn(&mut self, id: NodeId) {
        let now = self.now();
        let Some(process) = self.processes.get_mut(&id).filter(|process| process.next_turn == now) else {
            return;
        };
        process.next_turn = Time::NEVER;
        if process.paused {
            return;
        }
        self.turns += 1;
        process.context.now = process.clock.read(now);
        let questions = process.read_inbox(&self.trace);
        let wanted = match process.node.tick(&mut process.context) {
            Ok(wanted) => process.clock.when(wanted),
            Err(fatal) => {
                self.trace.note(format_args!("{id} stops: {fatal}"));
                self.stopped.push((id, fatal.0));
                return self.kill(id, true);
            }
        };
        let outbox = process.take_outbox();
        let answers = outbox.iter().filter(|(_, message)| matches!(message, Message::FromChecker(_))).count();
        // A question is read when it comes, and may be worked on in a later turn. Each has about one answer.
        let done = now + self.checker_message_cost * (questions + 9 * answers as u32) / 5;
        let done = done + self.read_costs.get(&id).map_or(Duration::ZERO, |cost| *cost * reads_in(&outbox));
        (process.busy_until, process.context.last_turn) = (done, done - now);
        process.context.processor_time += done - now;
        if process.sync_ends == Time::NEVER && process.device.as_ref().is_some_and(|disk| disk.is_syncing()) {
            let ends = now + self.dice.micros(self.sync_micros..=self.sync_micros * 4);
            let ends = ends + self.slow_disks.get(&id).copied().unwrap_or_default();
            process.sync_ends = ends;
            self.schedule(ends, Event::Synced(id));
        }
        self.schedule_turn(id, wanted.max(now + Duration::from_micros(50)));
        self.send(id, &outbox, done);
    }

    /// One write for each peer, unless the link is disturbed.
    fn send(&mut self, from: NodeId, outbox: &[(NodeId, Message)], departure: Time) {
        let mut encoded = Vec::new();
        for messages in outbox.chunk_by(|one, next| one.0 == next.0) {
            let (to, mut following) = (messages[0].0, messages[1..].iter().map(|(_, message)| message));
            let one_by_one = self.network.is_disturbed(self.clock.now(), from, to);
            for messages in messages.chunks(if one_by_one { 1 } else { messages.len() }) {
                let mut write = Vec::with_capacity(128);
                for (_, message) in messages {
                    let next = following.next();
                    if let Message::KeepCut(KeepCut(cut)) = message
                        && !self.kept_cuts.admit(next)
                    {
                        self.inject(to, from, &AppendReply::Kept(cut.epoch).into());
                        continue;
                    }
                    (self.wiretap)(from, to, message);
                    if self.censor.as_mut().is_some_and(|is_lost| is_lost(from, to, message)) {
                        continue;
                    }
                    encoded.clear();
                    codec::encode_into(message, &mut encoded);
                    codec::put_bytes(&mut write, &encoded);
                }
                self.switches.carry(departure, from, to, write);
            }
        }
        self.transmit_from_switches(departure);
    }

    fn end_switch_round(&mut self) {
        self.switches.end_round(self.now());
        self.transmit_from_switches(self.now());
        if !self.switches.are_well() {
            self.schedule(self.now() + silence::ROUND, Event::SwitchRound);
        }
    }

    fn transmit_from_switches(&mut self, departure: Time) {
        for delivery in std::mem::take(&mut self.switches.deliveries) {
            match delivery {
                Delivery::Write { from, to, write } => {
                    self.transmit_at(departure, from, to, Arrival::Write(write))
                }
                Delivery::Hint { node, peer } => self.transmit_at(departure, peer, node, Arrival::Reset),
            }
        }
    }

    fn transmit(&mut self, from: NodeId, to: NodeId, arrival: Arrival) {
        self.transmit_at(self.now(), from, to, arrival);
    }

    fn transmit_at(&mut self, departure: Time, from: NodeId, to: NodeId, arrival: Arrival) {
        let times = self.network.arrivals(departure, from, to);
        for (&time, arrival) in times.iter().zip(std::iter::repeat_n(arrival, times.len())) {
            self.schedule(time, Event::Arrive { from, to, arrival });
        }
    }

    fn count(&mut self, report: Report) {
        for (name, count) in report.metrics.into_iter().filter(|(name, _)| name.ends_with("_total")) {
            *self.counters.entry(name).or_default() += count;
        }
    }
}

fn reads_in(outbox: &[(NodeId, Message)]) -> u32 {
    let has_rows = |it: &Message| {
        matches!(it, Message::ReadReply(ReadReply { answer: Answer::Row(_) | Answer::Page(_), .. }))
    };
    outbox.iter().filter(|(_, message)| has_rows(message)).count() as u32
}

impl Process {
    /// Returns how many messages were for a checker.
    fn read_inbox(&mut self, trace: &Trace) -> u32 {
        let (me, mut questions) = (self.context.me, 0);
        for (from, arrival) in self.inbox.drain(..) {
            let Arrival::Write(write) = arrival else {
                trace.detail(format_args!("{me} loses its connection to {from}"));
                self.visitors.remove(&from);
                self.node.disconnected(from, &mut self.context);
                continue;
            };
            trace.absorb(&write);
            if from.is_visitor() {
                self.visitors.insert(from);
            }
            let mut rest = &write[..];
            while let Ok(encoded) = codec::take_bytes(&mut rest) {
                let message = codec::decode::<Message>(encoded);
                let message = message.unwrap_or_else(|_| panic!("malformed: {from} sends {me} {encoded:?}"));
                trace.detail(format_args!("{from} > {me} {message:?}"));
                questions += u32::from(matches!(message, Message::ToChecker(_)));
                if message.may_come_from(from) {
                    self.node.receive(from, message, &mut self.context);
                }
            }
        }
        questions
    }

    /// Sorted by receiver.
    fn take_outbox(&mut self) -> Vec<(NodeId, Message)> {
        let mut outbox = std::mem::take(&mut self.context.outbox);
        outbox.retain(|(to, _)| !to.is_visitor() || self.visitors.contains(to));
        outbox.sort_by_key(|(to, _)| *to);
        outbox
    }
}
