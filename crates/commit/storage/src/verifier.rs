//! Compares the order digests and the contents of every range's replicas at one epoch.
//!
//! It reads like any other client, so it can run during a sale. Each storage node has one question
//! outstanding at a time, and rests after each while the cluster has clients.

use protocol::message::probe::{Contents, Finding, Probe, ProbeReply, Question};
use protocol::message::read::Hold;
use protocol::message::traffic::{Clients, Traffic};
use protocol::{
    ClusterVersion, Context, Epoch, Fatal, KeyRange, Message, Node, NodeId, RangeId, Report, Role, Time,
    Topology, timing,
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
const MOST_ROUNDS: u32 = 10;
/// Beside clients, a node rests this many times as long as its answer took, up to the [`timing::FAILURE_TIMEOUT`].
const REST_BESIDE_CLIENTS: u32 = 5;

#[derive(Clone, Debug, Default)]
pub struct Verdict {
    pub epoch: Epoch,
    /// Empty if the cluster did not answer at all.
    pub ranges: Vec<RangeVerdict>,
}

#[derive(Clone, Debug)]
pub struct RangeVerdict {
    pub id: RangeId,
    pub keys: KeyRange,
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
        )
    }
}

/// The questioning of one node.
#[derive(Default)]
struct Interview {
    /// What is still to be asked about each of its ranges, by their place in the verdict.
    questions: VecDeque<(usize, Question)>,
    /// Of the first range, so far.
    answer: (u64, Contents),
    /// A question keeps its id when it is repeated, so that a slow answer still counts.
    id: Option<u64>,
    ask_at: Time,
    asked_at: Time,
}

struct Round {
    verdict: Verdict,
    interviews: BTreeMap<NodeId, Interview>,
    next_hold: Time,
}

impl Round {
    fn new(topology: &Topology, epoch: Epoch, now: Time) -> Round {
        let (mut ranges, mut interviews) = (Vec::new(), BTreeMap::<_, Interview>::new());
        for (place, (keys, spec)) in topology.ranges.pieces().iter().enumerate() {
            for node in &spec.replicas {
                let question = Question::Digest { keys: keys.clone(), since: spec.since };
                interviews.entry(*node).or_default().questions.push_back((place, question));
            }
            let replicas = spec.replicas.iter().map(|node| (*node, None)).collect();
            ranges.push(RangeVerdict { id: spec.id, keys: keys.clone(), replicas });
        }
        Round { verdict: Verdict { epoch, ranges }, interviews, next_hold: now + HOLD_INTERVAL }
    }

    /// Returns whether the reply told anything.
    fn receive(&mut self, from: NodeId, reply: ProbeReply, has_clients: bool, now: Time) -> bool {
        let Some(interview) = self.interviews.get_mut(&from).filter(|it| it.id == Some(reply.id)) else {
            return false;
        };
        let (Some(finding), Some((place, question))) = (reply.finding, interview.questions.front_mut())
        else {
            interview.ask_at = now + ASK_AGAIN_AFTER_REFUSAL;
            return false;
        };
        let range = &mut self.verdict.ranges[*place];
        match finding {
            Finding::Digest(digest) => {
                interview.answer = (digest, Contents::default());
                *question = Question::Contents(range.keys.clone());
            }
            Finding::Contents { contents, rest } => {
                interview.answer.1.add(contents);
                if let Some(rest) = rest {
                    *question = Question::Contents(rest);
                } else {
                    range.replicas.insert(from, Some(interview.answer));
                    interview.questions.pop_front();
                }
            }
            Finding::Changed(_)
            | Finding::Forgotten(_)
            | Finding::RowLog(_)
            | Finding::Durable(_)
            | Finding::Room(_)
            | Finding::Loan(_)
            | Finding::NoLoan(_)
            | Finding::Piece(_)
            | Finding::Received => {
                return false;
            }
        }
        let rest = (now - interview.asked_at) * if has_clients { REST_BESIDE_CLIENTS } else { 0 };
        (interview.id, interview.ask_at) = (None, now + rest.min(timing::FAILURE_TIMEOUT));
        true
    }

    /// Returns when to ask again, or `None` if all is answered.
    fn ask(&mut self, subscriber: &Subscriber, context: &mut Context) -> Option<Time> {
        let (era, timeline) = (subscriber.topology().era(), subscriber.seen().timeline());
        self.interviews.retain(|_, interview| !interview.questions.is_empty());
        let now = context.now;
        if now >= self.next_hold {
            self.next_hold = now + HOLD_INTERVAL;
            self.interviews
                .keys()
                .for_each(|node| context.send(*node, Hold { snapshot: self.verdict.epoch }));
        }
        for (node, interview) in self.interviews.iter_mut().filter(|(_, it)| now >= it.ask_at) {
            let id = *interview.id.get_or_insert_with(|| context.random.random());
            (interview.asked_at, interview.ask_at) = (now, now + ASK_AGAIN_AFTER_SILENCE);
            let question = interview.questions[0].1.clone();
            context.send(*node, Probe { id, era, timeline, snapshot: self.verdict.epoch, question });
        }
        self.interviews.values().map(|interview| interview.ask_at).min()
    }
}

/// A visitor that is driven until it has given its verdict.
pub struct Verifier {
    subscriber: Subscriber,
    round: Option<Round>,
    rounds: u32,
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
            rounds: 0,
            last_progress: None,
            has_clients_until: Time::ZERO,
            next_survey: Time::ZERO,
            on_verdict: Some(Box::new(on_verdict)),
        }
    }

    fn end_round(&mut self, now: Time) {
        let verdict = self.round.take().map(|round| round.verdict).unwrap_or_default();
        self.rounds += 1;
        self.last_progress = Some(now);
        let differs = verdict.ranges.iter().any(RangeVerdict::differs);
        let is_final = verdict.agrees() || differs || self.rounds == MOST_ROUNDS;
        if let Some(call) = self.on_verdict.take_if(|_| is_final) {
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
                let progress = round.receive(from, reply, has_clients, context.now).then_some(context.now);
                self.last_progress = progress.or(self.last_progress);
            }
            (Message::Traffic(Traffic::Tell(Clients::Prompt | Clients::Late)), _) => {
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
                    self.round = Some(Round::new(self.subscriber.topology(), through, context.now));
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
        let deadline = *self.last_progress.get_or_insert(context.now) + ROUND_TIMEOUT;
        let next = self.round.as_mut().map_or(Some(deadline), |round| round.ask(&self.subscriber, context));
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
