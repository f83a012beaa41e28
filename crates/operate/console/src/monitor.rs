//! A visitor that follows the topology, and keeps the latest word from the nodes in its scope.

use protocol::message::admin::Admin;
use protocol::{Context, Epoch, Fatal, Message, Node, NodeId, Report, Time, Topology};
use rand::seq::IteratorRandom;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// How often the sequencers are asked, which is how soon a new topology is noticed.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(200);
/// Every machine's supervisor asks them, so each waits this long for every machine, if that comes to more.
const FOLLOW_INTERVAL_PER_MACHINE: Duration = Duration::from_millis(2);
/// How often the other nodes are asked, once they have said that they are ready.
const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// A node that leaves a question open for this long is silent.
const TIMEOUT: Duration = Duration::from_secs(1);
/// How many nodes are called for the first time at once. A handshake takes milliseconds of this thread, and all advance
/// together, so of five hundred none would end within the timeout.
const MOST_AWAITED: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    /// Only as many nodes as it takes to follow the topology.
    Topology,
    Everyone,
}

/// A handle: one clone is driven as a [`Node`], and the others look on.
#[derive(Clone)]
pub struct Monitor(pub(crate) Rc<RefCell<State>>);

pub(crate) struct State {
    pub topology: Arc<Topology>,
    pub contacts: BTreeMap<NodeId, Contact>,
    scope: Scope,
    idle_scope: Scope,
    next_round: Time,
    last_survey: Time,
    next_survey: Time,
    /// When to ask the sequencers, if nobody else is being asked.
    next_follow: Time,
    /// The newest version that some node has been asked to send in this round.
    requested_version: u64,
    schema_changed: Epoch,
}

#[derive(Default)]
pub(crate) struct Contact {
    pub word: Word,
    /// When the oldest open question was asked.
    asked: Option<Time>,
}

impl Contact {
    fn is_overdue(&self, now: Time) -> bool {
        self.asked.is_some_and(|asked| now - asked >= TIMEOUT)
    }
}

#[derive(Default)]
pub(crate) enum Word {
    #[default]
    Awaited,
    Heard {
        report: Report,
        at: Time,
        pid: u32,
        lag_ms: Option<u64>,
    },
    /// It accepts no connection.
    Unreachable,
    /// It is frozen, overloaded or cut off.
    Silent,
}

impl Monitor {
    pub fn new(seed: Arc<Topology>, scope: Scope) -> Monitor {
        Monitor(Rc::new(RefCell::new(State {
            requested_version: seed.version,
            topology: seed,
            contacts: BTreeMap::new(),
            scope,
            idle_scope: scope,
            next_round: Time::ZERO,
            last_survey: Time::ZERO,
            next_survey: Time::ZERO,
            next_follow: Time::ZERO,
            schema_changed: Epoch::default(),
        })))
    }

    /// Takes a topology that was found in some other way, if it is a later one of the same cluster.
    pub fn learn(&self, topology: Arc<Topology>) {
        let state = &mut *self.0.borrow_mut();
        if topology.cluster == state.topology.cluster && topology.version > state.topology.version {
            state.adopt(topology);
        }
    }

    pub fn set_scope(&self, scope: Scope) {
        self.0.borrow_mut().scope = scope;
    }

    /// For while nobody visits the console. At first it is the scope that the monitor was made with.
    pub fn set_idle_scope(&self, scope: Scope) {
        self.0.borrow_mut().idle_scope = scope;
    }

    pub(crate) fn idle_scope(&self) -> Scope {
        self.0.borrow().idle_scope
    }

    pub fn scope(&self) -> Scope {
        self.0.borrow().scope
    }

    /// Waits until every node of the newest topology has answered or been given up on. The scope
    /// must be [`Scope::Everyone`].
    pub async fn hear_everyone(&self) {
        while !self.0.borrow().has_heard_everyone() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }

    /// Asks every node in the next round, and waits for those that have been answering.
    pub(crate) async fn hear_afresh(&self) {
        let before = self.0.borrow().last_survey;
        self.0.borrow_mut().next_survey = Time::ZERO;
        while self.0.borrow().last_survey == before {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        let began = self.0.borrow().last_survey;
        let is_due =
            |it: &Contact| matches!(it.word, Word::Heard { .. }) && it.asked.is_some_and(|at| at <= began);
        while self.0.borrow().contacts.values().any(is_due) {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }

    /// Waits until each of the sequencer's replicas has answered or been given up on.
    pub(crate) async fn hear_sequencer(&self) {
        let has_heard = |state: &State| state.topology.sequencer.iter().all(|node| state.is_settled(*node));
        while !has_heard(&self.0.borrow()) {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }

    /// Whether most of the sequencer's replicas answer, without which nothing can be read or written from here.
    pub(crate) fn reaches_sequencer(&self) -> bool {
        let state = self.0.borrow();
        let replicas = &state.topology.sequencer;
        replicas.iter().filter(|node| state.report(**node).is_some()).count() > replicas.len() / 2
    }

    /// No change of schema is later, as far as the sequencer has ever told.
    pub fn schema_changed(&self) -> Epoch {
        self.0.borrow().schema_changed
    }

    /// The replicas of the sequencer that last said that they lead.
    pub fn sequencer_leaders(&self) -> Vec<NodeId> {
        let state = self.0.borrow();
        let leads = |node: &NodeId| state.report(*node).is_some_and(|report| report.leader);
        state.topology.sequencer.iter().copied().filter(leads).collect()
    }

    /// Waits until some node answers, or returns false once all have turned us away.
    pub async fn hear_anyone(&self) -> bool {
        let any = |is: fn(&Word) -> bool| self.0.borrow().contacts.values().any(|contact| is(&contact.word));
        while !any(|word| matches!(word, Word::Heard { .. })) {
            if !any(|word| matches!(word, Word::Awaited | Word::Silent)) {
                return false;
            }
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        true
    }
}

impl State {
    fn adopt(&mut self, topology: Arc<Topology>) {
        self.contacts.retain(|node, _| topology.nodes.contains_key(node));
        self.topology = topology;
    }

    pub fn report(&self, node: NodeId) -> Option<&Report> {
        match &self.contacts.get(&node)?.word {
            Word::Heard { report, .. } => Some(report),
            _ => None,
        }
    }

    fn is_settled(&self, node: NodeId) -> bool {
        self.contacts.get(&node).is_some_and(|contact| !matches!(contact.word, Word::Awaited))
    }

    fn has_heard_everyone(&self) -> bool {
        self.requested_version <= self.topology.version
            && self.topology.nodes.keys().all(|node| self.is_settled(*node))
    }

    /// Where the sequencer should be by `now`, going by its last reports.
    fn epoch(&self, now: Time) -> Option<Epoch> {
        let projected = |node| match &self.contacts.get(node)?.word {
            Word::Heard { report, at, .. } => Some(report.epoch?.after((now - *at).min(FOLLOW_INTERVAL))),
            _ => None,
        };
        self.topology.sequencer.iter().filter_map(projected).max()
    }

    fn start_round(&mut self, context: &mut Context) {
        let topology = self.topology.clone();
        let metrics = topology.sequencer.iter().filter_map(|it| self.report(*it)).flat_map(|it| &it.metrics);
        let changes = metrics.filter(|(name, _)| name == Report::SCHEMA_CHANGED).map(|it| Epoch(it.1));
        self.schema_changed = changes.fold(self.schema_changed, Epoch::max);
        let survey_is_due = context.now >= self.next_survey;
        if survey_is_due {
            (self.last_survey, self.next_survey) = (context.now, context.now + SURVEY_INTERVAL);
        }
        let mut nodes = topology.sequencer.clone();
        if self.scope == Scope::Everyone {
            let is_due = |node: &NodeId| survey_is_due || !self.report(*node).is_some_and(|it| it.ready);
            nodes.extend(
                topology.nodes.keys().copied().filter(|it| !topology.sequencer.contains(it)).filter(is_due),
            );
        } else if context.now < self.next_follow {
            return;
        } else {
            let machines: BTreeSet<_> = topology.nodes.values().map(|spec| &spec.machine).collect();
            self.next_follow = context.now + FOLLOW_INTERVAL_PER_MACHINE * machines.len() as u32;
            self.contacts.retain(|node, _| nodes.contains(node));
            if !nodes.iter().any(|node| self.report(*node).is_some_and(|report| report.leader)) {
                // The sequencer may have moved since this topology, and anyone may know where. A replica that it
                // has left behind still answers, but never leads.
                nodes.extend(topology.nodes.keys().choose(&mut context.random));
            }
        }
        let mut awaited = self.contacts.keys().filter(|node| !self.is_settled(**node)).count();
        for node in nodes {
            let is_new = !self.contacts.contains_key(&node);
            if is_new && awaited >= MOST_AWAITED {
                continue;
            }
            awaited += usize::from(is_new);
            self.contacts.entry(node).or_default().asked.get_or_insert(context.now);
            context.send(node, Admin::Inspect);
        }
        self.requested_version = topology.version;
    }
}

impl Node for Monitor {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        let state = &mut *self.0.borrow_mut();
        match message {
            Message::Admin(Admin::Report { report, pid, topology_version }) => {
                let lag_ms =
                    state.epoch(context.now).zip(report.epoch).map(|(now, its)| now.0.saturating_sub(its.0));
                state.contacts.insert(
                    from,
                    Contact { word: Word::Heard { report, at: context.now, pid, lag_ms }, asked: None },
                );
                if topology_version > state.requested_version {
                    state.requested_version = topology_version;
                    context.send(from, Admin::GetUpdate { known: state.topology.version });
                }
            }
            Message::Admin(Admin::Update(update)) => {
                let Some(topology) = update.apply(&state.topology) else { return };
                state.adopt(topology);
            }
            _ => {}
        }
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        let state = &mut *self.0.borrow_mut();
        if context.now >= state.next_round {
            state.next_round = context.now + FOLLOW_INTERVAL;
            for contact in state.contacts.values_mut() {
                if contact.is_overdue(context.now) {
                    contact.word = Word::Silent;
                }
            }
            state.start_round(context);
        }
        Ok(state.next_round)
    }

    fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        if let Some(contact) = self.0.borrow_mut().contacts.get_mut(&peer) {
            let word = if contact.is_overdue(context.now) { Word::Silent } else { Word::Unreachable };
            *contact = Contact { word, asked: None };
        }
    }

    fn topology(&self) -> Arc<Topology> {
        self.0.borrow().topology.clone()
    }

    fn report(&self) -> Report {
        Report::default()
    }
}
