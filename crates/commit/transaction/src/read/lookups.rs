//! Gets each lookup answered by some replica, going around those that are slow.
//!
//! A lookup at an epoch has one right answer, whoever gives it. So identical lookups share a
//! request, and asking a second replica is always safe. Whether it is wise, [`repeats`] decides. What slow stores mean for
//! new transactions is in [`congestion`].
//!
//! Invariant: a replica is the first choice of only so many unanswered lookups. The others are *held* here, where they
//! cost storage nothing, and where those are dropped that nobody waits for any more.

mod congestion;
mod repeats;

use crate::database::TIME_FOR_AN_ERROR;
use crate::oneshot::Sender;
use crate::read::holds::Holds;
use crate::read::homes::{Homes, Lane};
use crate::read::inflow::SharedInflow;
use crate::read::slow_machines::SlowMachines;
use crate::stopwatch::Stopwatch;
use crate::{Config, Error, Result};
use congestion::Congestion;
use flow::{RepeatBudget, ReplicaSelector};
use protocol::message::read::{Answer, Lookup, Read, ReadReply, Relayed, Scan, TimedRead};
use protocol::{
    ClusterVersion, Context, Epoch, HashMap, Key, KeyRange, Message, NodeId, RangeId, RangeSpec, Role, Time,
    Timeline, Topology, limits, timing,
};
use rand::Rng;
use smallvec::SmallVec;
use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

/// A lookup has timed out, and may well be answered if it is made again.
pub const STORAGE_IS_SLOW: Error = Error::Unavailable("storage");

/// How many lookups may be under way that were first sent to one replica.
const WINDOW: usize = limits::KEYS_PER_TURN;
/// While answers are long, the window holds only about this much of them, since they may all arrive in one turn.
const WINDOW_BYTES: usize = 8 << 20;

/// Many answers of this size fill a link too, so each counts as a piece. The driver tells of the pieces of long ones.
const SMALLEST_PIECE_BYTES: usize = 4 << 10;

/// A long answer may have to begin again this often.
const MOST_SETBACKS: u8 = 3;

/// Answers arrive between a statement's turns, where no limit on its memory is checked. So beyond this much for one
/// exchange, they are taken only while the process has room.
const LARGE_EXCHANGE_BYTES: usize = 16 << 20;

/// Readers have time to spare. So they sit out a stall of their own replica, and bother the writers' only after this long.
const READERS_WAIT: Duration = timing::HEARTBEAT;

/// Who waits for a lookup.
#[derive(Clone, Copy, PartialEq)]
pub enum Asker {
    SingleRead,
    Transaction,
    /// Nobody yet, so it may go [by a relay](super::far).
    Foresight,
    /// A transaction that may be holding up others.
    LockHolder,
}

#[derive(Default)]
pub struct Reads {
    /// The thread has lately had writers. Otherwise all its transactions count as readers.
    pub has_writers: bool,
    /// See [`Config::has_room`].
    has_room: Option<fn(usize) -> bool>,
    /// Bounded by the number of transactions, each of which has a bounded number in flight.
    pending: HashMap<u64, Box<Pending>>,
    /// The boxes of finished reads, for the next ones to use. Those beyond the most are freed.
    #[expect(clippy::vec_box, reason = "the allocations are what is kept")]
    free_boxes: Vec<Box<Pending>>,
    /// The latest pending read with each hash of snapshot and lookup.
    by_hash: HashMap<u64, u64>,
    /// New reads, and those that a replica has just turned down.
    to_send: Vec<u64>,
    /// When to look at each pending read again, soonest first.
    reviews: VecDeque<(Time, u64)>,
    /// By range, oldest first, each with the end of its timeout. They have no reviews.
    held: BTreeMap<RangeId, VecDeque<(Time, u64)>>,
    next_sweep: Time,
    /// How much of each replica's window is in use.
    under_way: HashMap<NodeId, usize>,
    /// A running mean of the sizes of the last few answers.
    answer_bytes: usize,
    /// Reads of which a spare copy may yet arrive, each with when it ended. Beyond the most, the oldest is forgotten.
    spare: VecDeque<(u64, Time, SharedInflow)>,
    /// The ids of trials, oldest first, each with that of the read that it is for. Beyond the most, the oldest is forgotten.
    trials: VecDeque<(u64, u64, SharedInflow)>,
    selector: ReplicaSelector<NodeId>,
    pub budget: RepeatBudget,
    congestion: Congestion,
    homes: Homes,
    slow_machines: SlowMachines,
    /// Oldest first. Beyond the most, only those of the oldest snapshots in use are kept.
    topologies: VecDeque<Arc<Topology>>,
    last_id: u64,
    /// The newest that the gateway has heard of. Every read names it.
    pub timeline: Timeline,
    /// Drawn afresh in each turn.
    shuffle: u64,
    /// The replica that was last chosen for a short lookup of each range, in this turn. The turn's others follow it.
    routes: HashMap<(RangeId, Lane), NodeId>,
    sent: u64,
    merged: u64,
    repeated: u64,
    pub stopwatch: Stopwatch,
}

struct Pending {
    snapshot: Epoch,
    lookup: Lookup,
    hash: u64,
    timeout: Duration,
    /// Whether all its waiters may be holding up other transactions.
    blocks_others: bool,
    lane: Lane,
    /// All its waiters are [`Asker::Foresight`], and no replica has had anything else to say.
    is_foreseen: bool,
    began: Option<Time>,
    /// That of its first waiter.
    inflow: SharedInflow,
    /// The inflow's time when it `began`.
    inflow_time_before: Duration,
    /// How often the copy of its answer that had come furthest was lost with its connection, and when last.
    setbacks: Option<(u8, Time)>,
    /// No answer may ever arrive, so bytes excuse no waiting.
    keeps_breaking_off: bool,
    /// A replica has told it to ask again, so that is no repeat.
    is_invited: bool,
    /// The replica in whose window it counts. `None` until it has been sent.
    first_choice: Option<NodeId>,
    waiters: SmallVec<[Sender<Result<Answer>>; 1]>,
    /// One for each replica asked, the latest last.
    asks: SmallVec<[Ask; 2]>,
}

struct Ask {
    node: NodeId,
    sent: Time,
    state: AskState,
    /// How much of this replica's answer has come.
    bytes: usize,
    /// It was a repeat, and the budget has paid for it.
    was_paid_for: bool,
}

impl Ask {
    fn first(node: NodeId, sent: Time) -> Ask {
        Ask { node, sent, state: AskState::Waiting, bytes: 0, was_paid_for: false }
    }
}

impl Pending {
    fn begin(&mut self, now: Time) {
        (self.began, self.inflow_time_before) = (Some(now), self.inflow.borrow().time);
    }

    fn time_left(&self, now: Time) -> Duration {
        let arriving = self.inflow.borrow().time - self.inflow_time_before;
        let excused = if self.keeps_breaking_off { Duration::ZERO } else { arriving };
        (self.timeout + excused).saturating_sub(now - self.began.unwrap_or(now))
    }

    /// Puts `read` in the newest form that stores know.
    fn with_terms(&self, read: Read, is_repeat: bool, topology: &Topology, now: Time) -> Message {
        if topology.cluster_version < ClusterVersion::V11 {
            return read.into();
        }
        // It is given up only at a review, and until then its answer is welcome.
        let millis_left = (self.time_left(now) + timing::JITTER).as_millis().try_into().unwrap_or(u16::MAX);
        TimedRead { read, millis_left, holds_locks: self.blocks_others, is_repeat }.into()
    }

    fn lose_bytes_of(&mut self, peer: NodeId, now: Time) {
        let Some(ask) = self.asks.iter_mut().find(|ask| ask.node == peer) else { return };
        let lost = std::mem::take(&mut ask.bytes);
        if self.asks.iter().any(|ask| ask.bytes > lost) {
            return;
        }
        let count = match self.setbacks {
            None if lost > 0 => 1,
            // One fault may end several connections.
            Some((count, last)) if now - last >= timing::FAILURE_TIMEOUT => count.saturating_add(1),
            _ => return,
        };
        self.setbacks = Some((count, now));
        // Once an error could no longer come in time, there is less to gain by giving up.
        let can_fail_in_time = self.began.is_some_and(|began| now - began < self.timeout + TIME_FOR_AN_ERROR);
        self.keeps_breaking_off |= count > if can_fail_in_time { 1 } else { MOST_SETBACKS };
    }

    fn is_abandoned(&self) -> bool {
        self.waiters.iter().all(Sender::is_abandoned)
    }

    fn is_held(&self) -> bool {
        self.began.is_some() && self.first_choice.is_none()
    }
}

#[derive(Clone, Copy, PartialEq)]
enum AskState {
    Waiting,
    Declined,
    Busy,
    TooOld,
}

impl Reads {
    pub fn new(config: &Config) -> Reads {
        Reads { has_room: config.has_room, ..Reads::default() }
    }

    pub fn start(
        &mut self,
        snapshot: Epoch,
        lookup: Lookup,
        timeout: Duration,
        asker: Asker,
        inflow: &SharedInflow,
        sender: Sender<Result<Answer>>,
    ) {
        let blocks_others = asker == Asker::LockHolder;
        let is_foreseen = asker == Asker::Foresight;
        let may_write = blocks_others || is_foreseen || asker == Asker::Transaction && self.has_writers;
        let lane = if may_write { Lane::Writers } else { Lane::Readers };
        inflow.borrow_mut().unclaimed_bytes = 0;
        let hash = self.by_hash.hasher().hash_one((snapshot, &lookup));
        let duplicate = self.by_hash.get(&hash).and_then(|id| self.pending.get_mut(id));
        let duplicate = duplicate.filter(|duplicate| !duplicate.is_held() || duplicate.timeout <= timeout);
        if let Some(duplicate) =
            duplicate.filter(|duplicate| duplicate.snapshot == snapshot && duplicate.lookup == lookup)
        {
            duplicate.waiters.push(sender);
            duplicate.timeout = duplicate.timeout.min(timeout);
            duplicate.blocks_others &= blocks_others;
            duplicate.is_foreseen &= is_foreseen;
            self.merged += 1;
            return;
        }
        self.last_id += 1;
        let (waiters, asks) = (SmallVec::from_buf([sender]), SmallVec::new());
        let read = Pending {
            snapshot,
            lookup,
            hash,
            timeout,
            blocks_others,
            lane,
            is_foreseen,
            began: None,
            inflow: inflow.clone(),
            inflow_time_before: Duration::ZERO,
            setbacks: None,
            keeps_breaking_off: false,
            is_invited: false,
            first_choice: None,
            waiters,
            asks,
        };
        let read = match self.free_boxes.pop() {
            Some(mut free) => {
                *free = read;
                free
            }
            None => Box::new(read),
        };
        self.pending.insert(self.last_id, read);
        self.by_hash.insert(hash, self.last_id);
        self.to_send.push(self.last_id);
    }

    pub fn note_piece(&mut self, from: NodeId, id: u64, bytes: usize, now: Time) {
        if let Some(read) = self.pending.get_mut(&id) {
            read.asks.iter_mut().filter(|ask| ask.node == from).for_each(|ask| ask.bytes += bytes);
            read.inflow.borrow_mut().note_piece(bytes, read.began, now);
        } else if let Some((_, ended, inflow)) = self.spare.iter().rfind(|(spare, ..)| *spare == id) {
            // The transaction's next lookup may have to queue behind a copy, but a backlog of them must hide no outage.
            let excuses_since = Some(*ended).filter(|ended| now - *ended < timing::MAX_DELAY);
            inflow.borrow_mut().note_piece(bytes, excuses_since, now);
        }
    }

    pub fn receive(&mut self, from: NodeId, ReadReply { id, answer }: ReadReply, now: Time) {
        self.slow_machines.note_answer(from, now);
        if let Some(time) = self.selector.time_taken(from, id, now) {
            self.slow_machines.observe(from, time, now);
        }
        match answer {
            Answer::Elsewhere => self.selector.failed(from),
            _ => self.selector.answered(from, id, now),
        }
        let bytes = row_bytes(&answer);
        self.answer_bytes = (7 * self.answer_bytes + bytes) / 8;
        if (SMALLEST_PIECE_BYTES..=limits::FULL_BUFFER_BYTES).contains(&bytes) {
            self.note_piece(from, id, bytes, now);
        }
        let Some(pending) = self.pending.get_mut(&id) else { return self.end_trial(id, now) };
        let Some(ask) = pending.asks.iter_mut().find(|ask| ask.node == from) else { return };
        pending.is_foreseen = false;
        let was_paid_for = ask.was_paid_for;
        let state = match (&answer, &pending.lookup) {
            (Answer::Row(_), Lookup::Key(_))
            | (Answer::Page(_), Lookup::Scan(_) | Lookup::Merge(_))
            | (Answer::Departures { .. }, Lookup::Departures(_) | Lookup::Writes(_))
            | (Answer::Size { .. }, Lookup::Size(_)) => {
                self.stopwatch.add(now - pending.began.unwrap_or(now));
                if pending.asks.len() > 1 && pending.inflow.borrow().is_flowing(now) {
                    self.spare.drain(..self.spare.len().saturating_sub(limits::BACKLOG - 1));
                    self.spare.push_back((id, now, pending.inflow.clone()));
                }
                let earlier_bytes = pending.inflow.borrow().unclaimed_bytes;
                pending.inflow.borrow_mut().unclaimed_bytes += bytes;
                if earlier_bytes > LARGE_EXCHANGE_BYTES && self.has_room.is_some_and(|has_room| !has_room(0))
                {
                    return self.refuse_exchange_of(id);
                }
                self.budget.note_success();
                if was_paid_for {
                    self.settle_repeat(id, from, now);
                }
                return self.finish(id, Ok(answer));
            }
            (Answer::AskAgain, _) => {
                // That was a whole exchange with a replica that is working for us, so the time limit starts anew.
                pending.asks.retain(|ask| ask.node != from);
                pending.begin(now);
                pending.is_invited = true;
                return self.to_send.push(id);
            }
            (Answer::TooOld, _) => AskState::TooOld,
            (Answer::Busy, _) => AskState::Busy,
            _ => AskState::Declined,
        };
        if std::mem::replace(&mut ask.state, state) == AskState::Waiting {
            self.to_send.push(id);
        }
    }

    /// Fails all of the transaction's lookups, so that it lets go at once of the answers that it has.
    #[cold]
    fn refuse_exchange_of(&mut self, id: u64) {
        let inflow = self.pending[&id].inflow.clone();
        let own = self.pending.iter().filter(|(_, read)| std::rc::Rc::ptr_eq(&read.inflow, &inflow));
        for id in Vec::from_iter(own.map(|(id, _)| *id)) {
            self.finish(id, Err(Error::OutOfMemory));
        }
    }

    pub fn disconnected(&mut self, peer: NodeId, now: Time) {
        self.pending.values_mut().for_each(|read| read.lose_bytes_of(peer, now));
        let is_lost = |ask: &Ask| ask.node == peer && ask.state == AskState::Waiting;
        let lost = self.pending.iter().filter(|(_, read)| read.asks.iter().any(is_lost));
        for id in lost.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.receive(peer, ReadReply { id, answer: Answer::Elsewhere }, now);
        }
    }

    pub fn tick(
        &mut self,
        topology: &Arc<Topology>,
        holds: &Holds,
        config: &Config,
        context: &mut Context,
    ) -> Time {
        self.remember(topology, holds, config);
        self.shuffle = context.random.random();
        self.routes.clear();
        // Tables that a burst has grown would cost every later lookup a few cache misses.
        if self.pending.capacity() > limits::SHORT_QUEUE.max(16 * self.pending.len()) {
            self.pending.shrink_to(limits::SHORT_LIST.max(2 * self.pending.len()));
            self.by_hash.shrink_to(self.pending.capacity());
        }
        self.release_held(topology, config, context);
        let mut to_send = std::mem::take(&mut self.to_send);
        to_send.drain(..).for_each(|id| self.send_or_hold(id, topology, config, context));
        self.to_send = to_send;
        let next_review = self.review_due(topology, config, context);
        self.review_congestion(topology, context.now);
        if self.held.is_empty() { next_review } else { next_review.min(self.sweep_held(context.now)) }
    }

    fn send_or_hold(&mut self, id: u64, topology: &Topology, config: &Config, context: &mut Context) {
        let Some(read) = self.pending.get_mut(&id) else { return };
        if read.first_choice.is_some() {
            return self.send(id, topology, config, context);
        }
        read.begin(context.now);
        let (give_up, range) = (context.now + read.timeout, range_for(&read.lookup, topology).id);
        let is_behind_others = self.held.contains_key(&range);
        if let Some(&node) = self.routes.get(&(range, read.lane))
            && !(is_behind_others || read.is_foreseen || is_bulk(&read.lookup) || read.is_abandoned())
            && let Some(under_way) =
                self.under_way.get_mut(&node).filter(|count| window_has_room(**count, self.answer_bytes))
        {
            // The selector times one request to a replica at a time, and knows of this turn's first.
            (*under_way, self.sent, read.first_choice) = (*under_way + 1, self.sent + 1, Some(node));
            self.reviews.push_back((context.now + config.hedge_after, id));
            read.asks.push(Ask::first(node, context.now));
            let (snapshot, lookup) = (read.snapshot, read.lookup.clone());
            let request = Read { id, era: topology.era(), timeline: self.timeline, snapshot, lookup };
            context.send(node, read.with_terms(request, false, topology, context.now));
        } else if is_behind_others || !self.send_first(id, topology, config, context) {
            self.held.entry(range).or_default().push_back((give_up, id));
        }
    }

    /// False if it has to be held.
    fn send_first(&mut self, id: u64, topology: &Topology, config: &Config, context: &mut Context) -> bool {
        if self.pending[&id].is_abandoned() {
            self.finish(id, Err(STORAGE_IS_SLOW));
        }
        self.send(id, topology, config, context);
        self.pending.get(&id).is_none_or(|read| !read.is_held())
    }

    fn release_held(&mut self, topology: &Topology, config: &Config, context: &mut Context) {
        for (range, mut queue) in std::mem::take(&mut self.held) {
            while queue.pop_front_if(|(_, id)| self.send_first(*id, topology, config, context)).is_some() {}
            self.held.extend((!queue.is_empty()).then_some((range, queue)));
        }
    }

    /// Fails the held lookups whose timeout has passed. Returns when to do that again.
    fn sweep_held(&mut self, now: Time) -> Time {
        if now >= self.next_sweep {
            self.next_sweep = now + timing::JITTER;
            let mut late = Vec::new();
            self.held.retain(|_, queue| {
                late.extend(queue.iter().filter(|(give_up, _)| *give_up <= now).map(|(_, id)| *id));
                queue.retain(|(give_up, _)| *give_up > now);
                !queue.is_empty()
            });
            late.into_iter().for_each(|id| self.finish(id, Err(STORAGE_IS_SLOW)));
        }
        self.next_sweep
    }

    fn send(&mut self, id: u64, topology: &Topology, config: &Config, context: &mut Context) {
        let now = context.now;
        let Some(read) = self.pending.get(&id) else { return };
        let range = range_for(&read.lookup, topology);
        let mut replicas = self.replicas_for(read, range, topology);
        let ask_of = |node: NodeId| read.asks.iter().find(|ask| ask.node == node);
        let strangers = self.strangers_for(read, &replicas, topology, config, now);
        replicas.extend(strangers);
        if replicas.iter().all(|&node| ask_of(node).is_some_and(|ask| ask.state == AskState::TooOld)) {
            return self.finish(id, Err(Error::SnapshotTooOld));
        }
        if !read.asks.is_empty() {
            self.keep_those_to_ask_next(id, &mut replicas, topology, config, context);
        }
        let read = &self.pending[&id];
        if read.first_choice.is_none() {
            let has_room = |count: &usize| window_has_room(*count, self.answer_bytes);
            replicas.retain(|node| self.under_way.get(node).is_none_or(has_room));
        }
        let home = self.sort_by_preference(range.id, read, &mut replicas, now);
        // Latencies would send a whole wave of a bulk scan to whichever replica had been spared the last one.
        let is_alive = |node: &NodeId| self.selector.silence(*node, now) < config.ask_again_after;
        let preferred = is_bulk(&read.lookup).then(|| replicas.iter().copied().find(is_alive)).flatten();
        let preferred = preferred.or(home.filter(|home| self.keeps_to(*home, &replicas, now)));
        let Some(node) = preferred.or_else(|| self.selector.choose(&replicas, now)) else { return };
        let node =
            if read.asks.is_empty() { self.with_shortest_queue(node, &replicas, config, now) } else { node };
        let need = self.need_of_repeat(read, node, config, now);
        if need.is_some_and(|need| !self.budget.try_spend(need, now)) {
            return;
        }
        self.repeated += u64::from(need.is_some());
        let (snapshot, lookup) = (read.snapshot, read.lookup.clone());
        let request = Read { id, era: topology.era(), timeline: self.timeline, snapshot, lookup };
        match (read.is_foreseen && read.asks.is_empty()).then(|| self.relay_for(node, config, now)).flatten()
        {
            Some(relay) => context.send(relay, Relayed::Pass { to: node, read: Box::new(request) }),
            None => context.send(node, read.with_terms(request, need.is_some(), topology, now)),
        }
        self.selector.sent(node, id, now);
        self.slow_machines.note_request(node, now);
        self.sent += 1;
        if read.first_choice.is_none() && !is_bulk(&read.lookup) {
            self.routes.insert((range.id, read.lane), node);
            if self.is_full(range, node, topology.distance, now) {
                self.congestion.note_full(range, read.lane, now);
            }
        }

        // Probes keep to their lane.
        let is_readers = self.homes.is_readers(replicas[0]);
        replicas.retain(|other| *other == node || self.homes.is_readers(*other) == is_readers);
        if read.asks.is_empty()
            && let Some(other) = self.selector.choose_probe(&replicas, node, now)
        {
            // Not a copy of the lookup, whose answer may be huge. It still shows whether the replica keeps up.
            let first_key = piece_for(&read.lookup, topology).0.start.clone();
            let lookup = Lookup::Scan(Scan::whole(KeyRange::only(first_key)));
            self.last_id += 1;
            self.selector.probed(other, self.last_id, now);
            context.send(
                other,
                Read {
                    id: self.last_id,
                    era: topology.era(),
                    timeline: self.timeline,
                    snapshot: read.snapshot,
                    lookup,
                },
            );
        }
        let Pending { asks, first_choice, is_invited, .. } =
            &mut **self.pending.get_mut(&id).expect("found above");
        *is_invited = false;
        if first_choice.is_none() {
            *first_choice = Some(node);
            *self.under_way.entry(node).or_default() += 1;
            self.reviews.push_back((now + config.hedge_after, id));
        }
        let bytes = asks.iter().find(|ask| ask.node == node).map_or(0, |ask| ask.bytes);
        asks.retain(|ask| ask.node != node);
        asks.push(Ask { bytes, was_paid_for: need.is_some(), ..Ask::first(node, now) });
    }

    /// A store that is well, and that this gateway talks to anyway.
    fn relay_for(&self, node: NodeId, config: &Config, now: Time) -> Option<NodeId> {
        let answers = |relay: &NodeId| self.selector.expected(*relay, now) <= 2 * self.timeout(config);
        self.homes.relays(node).find(|relay| self.is_well(*relay, now) && answers(relay))
    }

    fn is_well(&self, node: NodeId, now: Time) -> bool {
        !self.slow_machines.is_shunned(node, now) && !self.slow_machines.is_stalled(node, now)
    }

    /// Whether to ask `home`, though it may seem a little slower than other `replicas`. With twenty stores on a machine,
    /// one of them always does, and for its sake the gateway would keep up a link to every machine.
    fn keeps_to(&self, home: NodeId, replicas: &[NodeId], now: Time) -> bool {
        let is_apart = self.homes.is_readers(home) || self.homes.is_cold(home);
        let margin = if is_apart { READERS_WAIT / 2 } else { timing::RESOLUTION };
        self.slow_machines.watches(home) && !self.selector.is_far_slower(home, replicas, margin, now)
    }

    /// Returns our home, if it is among the `replicas`. It comes first, and then its stand-in. The others are in an order that is the same for a whole turn, so that its reads share
    /// messages, and changes with each turn, so that the load is even.
    ///
    /// The pages of a bulk scan are large, so it is better to have all replicas work on them. Each bucket keeps to one.
    fn sort_by_preference(
        &self,
        range: RangeId,
        read: &Pending,
        replicas: &mut [NodeId],
        now: Time,
    ) -> Option<NodeId> {
        let (both, shuffle) = match &read.lookup {
            Lookup::Scan(scan) if scan.bulk => (None, scan.range.start.bucket().into()),
            _ => (self.homes.get(range, read.lane), self.shuffle),
        };
        let mut well = both.into_iter().flatten().filter(|node| self.is_well(*node, now));
        let (home, stand_in, hasher) = (well.next(), well.next(), self.routes.hasher());
        replicas.sort_unstable_by_key(|node| {
            (Some(*node) != home, Some(*node) != stand_in, hasher.hash_one((shuffle, node)))
        });
        home.filter(|home| replicas.first() == Some(home))
    }

    /// A replica that joined after a snapshot cannot read it, and one that left after it still can.
    /// The former replicas are tried as soon as a present one has declined.
    fn replicas_for(&self, read: &Pending, range: &RangeSpec, topology: &Topology) -> SmallVec<[NodeId; 8]> {
        let mut replicas = SmallVec::from_slice(&range.replicas);
        if read.asks.iter().any(|ask| matches!(ask.state, AskState::Declined | AskState::TooOld)) {
            let at_snapshot = self.topologies.iter().rfind(|topology| topology.since <= read.snapshot);
            let former =
                at_snapshot.or(self.topologies.front()).map(|it| &range_for(&read.lookup, it).replicas);
            let is_other =
                |node: &NodeId| !range.replicas.contains(node) && topology.nodes.contains_key(node);
            replicas.extend(former.into_iter().flatten().copied().filter(is_other));
        }
        replicas
    }

    /// Whom else to ask once all `replicas` have declined, if the snapshot is of a topology that this node has not seen.
    /// The range may have been on any storage node then. Each is asked until it has declined too, or been silent.
    fn strangers_for(
        &self,
        read: &Pending,
        replicas: &[NodeId],
        topology: &Topology,
        config: &Config,
        now: Time,
    ) -> Vec<NodeId> {
        let ask_of = |node: &NodeId| read.asks.iter().find(|ask| ask.node == *node);
        let has_declined = |node: &NodeId| {
            ask_of(node).is_some_and(|ask| matches!(ask.state, AskState::Declined | AskState::TooOld))
        };
        if read.snapshot >= topology.since || !replicas.iter().all(has_declined) {
            return Vec::new();
        }
        let later = self.topologies.partition_point(|known| known.since <= read.snapshot);
        let version = |place: usize| self.topologies.get(place).map(|known| known.version);
        if later.checked_sub(1).and_then(version).is_some_and(|it| Some(it + 1) == version(later)) {
            return Vec::new();
        }
        let may_have = |node: &NodeId| {
            ask_of(node)
                .is_none_or(|ask| ask.state == AskState::Waiting && now - ask.sent < config.ask_again_after)
        };
        topology.nodes_in(Role::Storage).filter(|node| !replicas.contains(node) && may_have(node)).collect()
    }

    fn remember(&mut self, topology: &Arc<Topology>, holds: &Holds, config: &Config) {
        if self.topologies.back().is_none_or(|last| last.version < topology.version) {
            self.topologies.push_back(topology.clone());
            let at = |snapshot| {
                self.topologies.iter().rfind(|it| it.since <= snapshot).or(self.topologies.front())
            };
            let in_use: Vec<u64> =
                holds.oldest().filter_map(|snapshot| Some(at(snapshot)?.version)).collect();
            let mut newer = self.topologies.len();
            self.topologies.retain(|topology| {
                newer -= 1;
                newer < limits::SHORT_LIST || in_use.contains(&topology.version)
            });
            let homes =
                config.machine.as_ref().map(|machine| Homes::new(topology, machine, config.few_gateways));
            self.homes = homes.unwrap_or_default();
            self.slow_machines = SlowMachines::new(topology, &self.homes);
        }
    }

    fn finish(&mut self, id: u64, result: Result<Answer>) {
        let Some(mut read) = self.pending.remove(&id) else { return };
        self.by_hash.remove(&read.hash);
        if let Some(node) = read.first_choice {
            *self.under_way.get_mut(&node).expect("it was counted when it was sent") -= 1;
        }
        let last = read.waiters.pop().expect("a read has a waiter");
        read.waiters.drain(..).for_each(|waiter| waiter.send(result.clone()));
        last.send(result);
        if self.free_boxes.len() < limits::SHORT_QUEUE {
            // A scan may carry a large condition, which must not stay in memory.
            read.lookup = Lookup::Key(Key::default());
            self.free_boxes.push(read);
        }
    }

    pub fn metrics(&self) -> [(&'static str, u64); 4] {
        [
            ("gateway_lookups_total", self.sent),
            ("gateway_lookups_merged_total", self.merged),
            ("gateway_lookups_hedged_total", self.repeated),
            ("gateway_lookups_pending", self.pending.len() as u64),
        ]
    }
}

/// Whether a replica may be sent another lookup while `count` are under way, whose answers have about this size.
fn window_has_room(count: usize, answer_bytes: usize) -> bool {
    count < WINDOW && count.saturating_sub(limits::SHORT_LIST) * answer_bytes < WINDOW_BYTES
}

fn row_bytes(answer: &Answer) -> usize {
    match answer {
        Answer::Row(Some(row)) => row.len(),
        Answer::Page(page) => page.rows.iter().map(|(key, row)| key.len() + row.len()).sum(),
        _ => 0,
    }
}

fn is_bulk(lookup: &Lookup) -> bool {
    matches!(lookup, Lookup::Scan(scan) if scan.bulk)
}

fn range_for<'a>(lookup: &Lookup, topology: &'a Topology) -> &'a RangeSpec {
    &piece_for(lookup, topology).1
}

/// The range that holds the first key in the lookup's direction.
fn piece_for<'a>(lookup: &Lookup, topology: &'a Topology) -> &'a (KeyRange, RangeSpec) {
    match lookup {
        Lookup::Key(key) => topology.ranges.get(key),
        Lookup::Departures(query) | Lookup::Writes(query) => topology.ranges.get(&query.keys.start),
        Lookup::Size(keys) => topology.ranges.get(&keys.start),
        Lookup::Merge(merge) if merge.scan.reverse => topology.ranges.get(&merge.scan.range.end),
        Lookup::Merge(merge) => topology.ranges.get(&merge.scan.range.start),
        Lookup::Scan(scan) if !scan.reverse => topology.ranges.get(&scan.range.start),
        Lookup::Scan(scan) => {
            let pieces = topology.ranges.pieces();
            let starts_before_end = |(piece, _): &(KeyRange, RangeSpec)| piece.start < scan.range.end;
            &pieces[pieces.partition_point(starts_before_end) - 1]
        }
    }
}
