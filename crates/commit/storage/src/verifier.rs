//! Compares the order digests and the contents of every range's replicas at one epoch.
//!
//! It reads like any other client, so it can run during a sale. All storage nodes are asked at once. While the cluster
//! has clients, each has one short question at a time, and rests after it.
//!
//! A range that cannot be compared at that epoch, because it has moved or a replica was away, is left to a later *round*.
//!
//! Invariant: keys count as verified only if all the replicas that they had at one epoch gave the same answers for that epoch.

use protocol::message::probe::{Contents, Finding, Probe, ProbeReply, Question};
use protocol::message::read::Hold;
use protocol::message::traffic::{Clients, Traffic};
use protocol::{
    ClusterVersion, Context, Epoch, Fatal, KeyRange, KeySet, Message, Node, NodeId, RangeId, Report, Role,
    Time, Topology, timing,
};
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;
use subscriber::{Event, Subscriber};

const ASK_AGAIN_AFTER_SILENCE: Duration = timing::STEP_TIMEOUT;
const ASK_AGAIN_AFTER_REFUSAL: Duration = timing::STALL;
/// A round ends when nobody has answered for this long. A replica that restarted or is still being
/// copied may do better in the next round, at a newer epoch.
const ROUND_TIMEOUT: Duration = timing::LEASE;
/// A large store may take longer than the retention. So a round that has lasted this long holds its epoch, and renews that as often.
const HOLD_INTERVAL: Duration = timing::IDLE_TIMEOUT;
/// It gives up after this many rounds in a row that have verified nothing…
const MOST_ROUNDS: u32 = 10;
/// …or this many, while one of the ranges that are left is being copied.
const MOST_ROUNDS_BESIDE_COPIES: u32 = 60;
/// How many of its ranges a node reads at once, if the cluster has no clients.
const RANGES_AT_ONCE: usize = 4;
/// Beside clients, a node rests this many times as long as its answer took, up to the [`timing::FAILURE_TIMEOUT`].
const REST_BESIDE_CLIENTS: u32 = 5;

#[derive(Clone, Debug, Default)]
pub struct Verdict {
    /// That of the first round.
    pub epoch: Epoch,
    /// Empty if the cluster did not answer at all.
    pub ranges: Vec<RangeVerdict>,
}

#[derive(Clone, Debug)]
pub struct RangeVerdict {
    pub id: RangeId,
    /// The range, or those of its keys that no earlier round had verified.
    pub keys: KeyRange,
    pub epoch: Epoch,
    /// The order digest and the contents of each replica. `None` if it did not tell both.
    pub replicas: BTreeMap<NodeId, Option<(u64, Contents)>>,
}

impl RangeVerdict {
    pub fn agrees(&self) -> bool {
        !self.differs() && self.replicas.values().all(Option::is_some)
    }

    /// Whether two replicas gave different answers, which is worse than one giving none.
    pub fn differs(&self) -> bool {
        let answers = self.replicas.values().flatten();
        answers.clone().zip(answers.skip(1)).any(|(one, next)| one != next)
    }

    fn rows(&self) -> u64 {
        self.replicas.values().flatten().next().map_or(0, |(_, contents)| contents.rows)
    }
}

impl Verdict {
    pub fn agrees(&self) -> bool {
        !self.ranges.is_empty() && self.ranges.iter().all(RangeVerdict::agrees)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.ranges.is_empty() {
            return write!(formatter, "the cluster gave no epoch to compare replicas at");
        }
        for range in self.ranges.iter().filter(|range| !range.agrees()) {
            writeln!(formatter, "range {} ({:?}):", range.id, range.keys)?;
            for (node, answer) in &range.replicas {
                match answer {
                    Some((digest, Contents { rows, checksum })) => writeln!(
                        formatter,
                        "  {node}: order {digest:016x}, contents {checksum:016x}, {rows} rows"
                    )?,
                    None => writeln!(formatter, "  {node}: no answer")?,
                }
            }
        }
        let agreeing = self.ranges.iter().filter(|range| range.agrees()).count();
        let rows: u64 = self.ranges.iter().map(RangeVerdict::rows).sum();
        let (ranges, epoch) = (self.ranges.len(), self.epoch.0);
        write!(
            formatter,
            "the replicas of {agreeing} of {ranges} ranges agree at epoch {epoch} ({rows} rows)"
        )?;
        match self.ranges.iter().filter(|range| range.agrees() && range.epoch != self.epoch).count() {
            0 => Ok(()),
            later => write!(formatter, ", but for {later} that were compared at later epochs"),
        }
    }
}

/// How far a verifier has got.
pub struct Progress {
    pub agreeing_ranges: usize,
    pub ranges: usize,
    /// At all replicas together.
    pub rows_read: u64,
    /// The nodes whose last question has been refused, or is overdue.
    pub awaited: Vec<NodeId>,
}

/// The questions to one node about one range.
struct Task {
    /// That of the range in the round's verdict.
    place: usize,
    /// For the digest first, and then for what is left of the rows.
    question: Question,
    answer: (u64, Contents),
    /// A question keeps its id when it is repeated, so that a slow answer still counts.
    id: Option<u64>,
    ask_at: Time,
    asked_at: Time,
}

/// The questioning of one node. Only the first few tasks are under way.
#[derive(Default)]
struct Interview {
    tasks: VecDeque<Task>,
    rests_until: Time,
    is_awaited: bool,
}

struct Round {
    verdict: Verdict,
    interviews: BTreeMap<NodeId, Interview>,
    /// For each range, how many digests are still to come.
    lacking_digests: Vec<usize>,
    /// A node that has read a range in vain reads it again only once all its replicas have answered. These wait for that.
    postponed: BTreeMap<usize, Vec<(NodeId, Task)>>,
    /// When each node may have to be asked. One of a thousand answers at a time, so the others are not looked at.
    due: BTreeMap<NodeId, Time>,
    next_hold: Time,
    rows_read: u64,
}

impl Round {
    fn new(topology: &Topology, verified: &KeySet, epoch: Epoch, now: Time) -> Round {
        let (mut ranges, mut interviews) = (Vec::new(), BTreeMap::<_, Interview>::new());
        for (whole, spec) in topology.ranges.pieces() {
            for keys in KeySet::from_iter([whole.clone()]).without(verified).ranges() {
                for node in &spec.replicas {
                    interviews.entry(*node).or_default().tasks.push_back(Task {
                        place: ranges.len(),
                        question: Question::Digest { keys: whole.clone(), since: spec.since },
                        answer: Default::default(),
                        id: None,
                        ask_at: now,
                        asked_at: now,
                    });
                }
                let replicas = spec.replicas.iter().map(|node| (*node, None)).collect();
                ranges.push(RangeVerdict { id: spec.id, keys: keys.clone(), epoch, replicas });
            }
        }
        Round {
            lacking_digests: ranges.iter().map(|range| range.replicas.len()).collect(),
            verdict: Verdict { epoch, ranges },
            postponed: BTreeMap::new(),
            due: interviews.keys().map(|node| (*node, now)).collect(),
            interviews,
            next_hold: now + HOLD_INTERVAL,
            rows_read: 0,
        }
    }

    /// Returns whether the reply told anything.
    fn receive(
        &mut self,
        from: NodeId,
        reply: ProbeReply,
        read_in_vain: &BTreeMap<NodeId, KeySet>,
        has_clients: bool,
        now: Time,
    ) -> bool {
        let Some(interview) = self.interviews.get_mut(&from) else { return false };
        let position = interview.tasks.iter().position(|task| task.id == Some(reply.id));
        let Some(mut task) = position.and_then(|position| interview.tasks.remove(position)) else {
            return false;
        };
        self.due.insert(from, now);
        let (place, range) = (task.place, &mut self.verdict.ranges[task.place]);
        let rest = (now - task.asked_at) * if has_clients { REST_BESIDE_CLIENTS } else { 0 };
        (task.id, task.ask_at) = (None, now);
        match reply.finding {
            Some(Finding::Digest(digest)) => {
                (task.answer.0, task.question) = (digest, Question::Contents(range.keys.clone()));
                self.lacking_digests[place] -= 1;
                match read_in_vain.get(&from).is_some_and(|keys| keys.covers(&range.keys)) {
                    true => self.postponed.entry(place).or_default().push((from, task)),
                    false => interview.tasks.push_front(task),
                }
            }
            Some(Finding::Contents { contents, rest }) => {
                task.answer.1.add(contents);
                self.rows_read += contents.rows;
                match rest {
                    Some(rest) => {
                        interview.tasks.push_front(Task { question: Question::Contents(rest), ..task })
                    }
                    None => _ = range.replicas.insert(from, Some(task.answer)),
                }
            }
            // Its other ranges need not wait for this one.
            _ => {
                interview.tasks.push_back(Task { ask_at: now + ASK_AGAIN_AFTER_REFUSAL, ..task });
                interview.is_awaited = true;
                return false;
            }
        }
        (interview.rests_until, interview.is_awaited) = (now + rest.min(timing::FAILURE_TIMEOUT), false);
        if self.lacking_digests[place] == 0 {
            for (node, task) in self.postponed.remove(&place).into_iter().flatten() {
                self.interviews.entry(node).or_default().tasks.push_back(task);
                self.due.insert(node, now);
            }
        }
        true
    }

    /// Returns when to ask again, or `None` if all is answered.
    fn ask(&mut self, subscriber: &Subscriber, has_clients: bool, context: &mut Context) -> Option<Time> {
        let (topology, timeline) = (subscriber.topology(), subscriber.seen().timeline());
        let (now, era, snapshot) = (context.now, topology.era(), self.verdict.epoch);
        if now >= self.next_hold {
            self.next_hold = now + HOLD_INTERVAL;
            self.due.keys().for_each(|node| context.send(*node, Hold { snapshot }));
        }
        let sweeps = !has_clients && topology.cluster_version >= ClusterVersion::V10;
        self.due.retain(|node, due| {
            if now < *due {
                return true;
            }
            let Interview { tasks, rests_until, is_awaited } =
                self.interviews.get_mut(node).expect("it has had a task");
            *due = Time::NEVER;
            for task in tasks.iter_mut().take(if has_clients { 1 } else { RANGES_AT_ONCE }) {
                if now >= task.ask_at.max(*rests_until) {
                    *is_awaited |= task.id.is_some();
                    let id = *task.id.get_or_insert_with(|| context.random.random());
                    (task.asked_at, task.ask_at) = (now, now + ASK_AGAIN_AFTER_SILENCE);
                    let question = match task.question.clone() {
                        Question::Contents(keys) if sweeps => Question::Sweep(keys),
                        question => question,
                    };
                    context.send(*node, Probe { id, era, timeline, snapshot, question });
                }
                *due = task.ask_at.max(*rests_until).min(*due);
            }
            !tasks.is_empty()
        });
        self.due.values().copied().min()
    }
}

/// A visitor that is driven until it has given its verdict.
pub struct Verifier {
    subscriber: Subscriber,
    round: Option<Round>,
    /// The ranges of earlier rounds that agreed.
    verified: Verdict,
    read_in_vain: BTreeMap<NodeId, KeySet>,
    rows_read: u64,
    /// In a row.
    fruitless_rounds: u32,
    is_last_round: bool,
    on_progress: Option<Box<dyn FnMut(Progress) + Send>>,
    next_progress: Time,
    last_progress: Option<Time>,
    has_clients_until: Time,
    /// When a gateway is next asked about those.
    next_survey: Time,
    /// `None` once it has been called.
    on_verdict: Option<Box<dyn FnOnce(Verdict) + Send>>,
}

impl Verifier {
    pub fn new(seed: Arc<Topology>, on_verdict: impl FnOnce(Verdict) + Send + 'static) -> Verifier {
        let mut subscriber = Subscriber::new(seed, subscriber::Config::default());
        subscriber.subscribe(Vec::new(), None);
        Verifier {
            subscriber,
            round: None,
            verified: Verdict::default(),
            read_in_vain: BTreeMap::new(),
            rows_read: 0,
            fruitless_rounds: 0,
            is_last_round: false,
            on_progress: None,
            next_progress: Time::ZERO,
            last_progress: None,
            has_clients_until: Time::ZERO,
            next_survey: Time::ZERO,
            on_verdict: Some(Box::new(on_verdict)),
        }
    }

    /// Has it call `on_progress` about once a second.
    pub fn reporting(self, on_progress: impl FnMut(Progress) + Send + 'static) -> Verifier {
        Verifier { on_progress: Some(Box::new(on_progress)), ..self }
    }

    fn tell_progress(&mut self, now: Time) {
        let (Some(call), Some(round)) = (&mut self.on_progress, &self.round) else { return };
        if now >= self.next_progress {
            self.next_progress = now + timing::RENEWAL_INTERVAL;
            let ranges = self.verified.ranges.iter().chain(&round.verdict.ranges);
            call(Progress {
                agreeing_ranges: ranges.clone().filter(|range| range.agrees()).count(),
                ranges: ranges.count(),
                rows_read: self.rows_read + round.rows_read,
                awaited: round
                    .interviews
                    .iter()
                    .filter(|(_, it)| it.is_awaited)
                    .map(|(node, _)| *node)
                    .collect(),
            });
        }
    }

    fn end_round(&mut self, now: Time) {
        let (Verdict { epoch, ranges }, rows_read) =
            self.round.take().map(|round| (round.verdict, round.rows_read)).unwrap_or_default();
        let had_epoch = !ranges.is_empty();
        let (agreeing, left): (Vec<_>, Vec<_>) = ranges.into_iter().partition(RangeVerdict::agrees);
        self.fruitless_rounds = if agreeing.is_empty() { self.fruitless_rounds + 1 } else { 0 };
        (self.last_progress, self.rows_read) = (Some(now), self.rows_read + rows_read);
        if self.verified.ranges.is_empty() {
            self.verified.epoch = epoch;
        }
        self.verified.ranges.extend(agreeing);
        for range in &left {
            for (node, _) in range.replicas.iter().filter(|(_, answer)| answer.is_some()) {
                let keys = self.read_in_vain.entry(*node).or_default();
                *keys = keys.with(range.keys.clone());
            }
        }
        let is_copied = |range: &RangeVerdict| {
            let spec = &self.subscriber.topology().ranges.get(&range.keys.start).1;
            spec.all_replicas().count() > spec.replicas.len()
        };
        let most_rounds = if left.iter().any(is_copied) { MOST_ROUNDS_BESIDE_COPIES } else { MOST_ROUNDS };
        let is_final = had_epoch && left.is_empty()
            || left.iter().any(RangeVerdict::differs)
            || self.fruitless_rounds >= most_rounds && self.is_last_round;
        // The last round postpones nothing, so that its verdict names only those that do not answer.
        self.is_last_round = self.fruitless_rounds + 1 >= most_rounds;
        if self.is_last_round {
            self.read_in_vain.clear();
        }
        if let Some(call) = self.on_verdict.take_if(|_| is_final) {
            // Without an epoch, nothing says which ranges are left.
            let mut verdict = if had_epoch { std::mem::take(&mut self.verified) } else { Verdict::default() };
            verdict.ranges.extend(left);
            verdict.ranges.sort_by(|one, other| one.keys.start.cmp(&other.keys.start));
            call(verdict);
        }
    }
}

impl Node for Verifier {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        match (message, &mut self.round) {
            (Message::FromRouter(message), _) => self.subscriber.receive(from, message, context),
            (Message::ProbeReply(reply), Some(round)) => {
                let has_clients = context.now < self.has_clients_until;
                let progress = round
                    .receive(from, reply, &self.read_in_vain, has_clients, context.now)
                    .then_some(context.now);
                self.last_progress = progress.or(self.last_progress);
            }
            (Message::Traffic(Traffic::Tell(clients)), _) if clients != Clients::Absent => {
                self.has_clients_until = context.now + timing::MAX_DELAY;
            }
            _ => {}
        }
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        self.subscriber.check_history()?;
        if self.on_verdict.is_none() {
            return Ok(Time::NEVER);
        }
        while let Some(event) = self.subscriber.poll() {
            match event {
                Event::Batch { through, .. } if self.round.is_none() && through > self.topology().since => {
                    let verified = self.verified.ranges.iter().map(|range| range.keys.clone()).collect();
                    self.round =
                        Some(Round::new(self.subscriber.topology(), &verified, through, context.now));
                    self.last_progress = None;
                }
                Event::Trimmed { .. } => _ = self.subscriber.subscribe(Vec::new(), None),
                _ => {}
            }
        }
        let topology = self.subscriber.topology();
        if context.now >= self.next_survey && topology.cluster_version >= ClusterVersion::V10 {
            self.next_survey = context.now + timing::REVIEW_INTERVAL;
            if let Some(gateway) = topology.nodes_in(Role::Gateway).choose(&mut context.random) {
                context.send(gateway, Traffic::Ask { takes_more: false });
            }
        }
        self.tell_progress(context.now);
        let has_clients = context.now < self.has_clients_until;
        let deadline = *self.last_progress.get_or_insert(context.now) + ROUND_TIMEOUT;
        let next = self
            .round
            .as_mut()
            .map_or(Some(deadline), |round| round.ask(&self.subscriber, has_clients, context));
        let wake =
            next.filter(|_| context.now < deadline).map(|next| next.min(deadline)).unwrap_or_else(|| {
                self.end_round(context.now);
                context.now
            });
        Ok(wake.min(self.subscriber.tick(context)))
    }

    fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        self.subscriber.disconnected(peer, context);
    }

    fn topology(&self) -> Arc<Topology> {
        self.subscriber.topology().clone()
    }

    fn report(&self) -> Report {
        Report { ready: self.on_verdict.is_none(), ..Report::default() }
    }
}
