//! Merges the journals by the sequencer's cuts, and streams key ranges to subscribers.
//!
//! Invariant: every router of a shard yields the same stream, because that depends only on the
//! cuts and on the entries that they cover. So a router needs no disk, and may forget everything
//! at any time. Its memory is fixed, whatever its subscribers do.
//!
//! ```text
//! journals' leaders ── tails ──▶ merger ──▶ ring ────┐
//!       peer, replicas ── fetch ──┘ ▲                ├──▶ sessions ──▶ subscribers
//!             sequencer ◀─ uplink ─▶ cuts            │
//! old cuts, journals' followers ──▶ replay's chunks ─┘
//! ```

mod batches;
mod config;
mod digests;
mod fetch;
mod held;
mod listeners;
mod live;
mod majority;
mod merge;
mod packed;
mod proxy;
mod proxy_bypass;
mod relays;
mod replay;
mod run;
mod sessions;
mod snapshots;
mod spare;
mod tails;
mod uplink;

pub use config::Config;
pub use proxy::Proxy;
pub use proxy_bypass::{ProxyBypass, RequestCount};
pub use spare::Spare;

use live::{Live, MISSED_CUTS, TooFarBehind};
use protocol::message::cut::{Cut, DigestedCut, FromSequencer, ToSequencer};
use protocol::message::stream::{FromRouter, ToRouter};
use protocol::message::tail::{BatchDigest, Fetch, Fetched, FromJournal, Missing, Slice, ToJournal, Trim};
use protocol::{
    Ancestry, ClusterVersion, Context, CutId, Fatal, JournalId, KeyRange, Message, Node, NodeId, Relation,
    Report, Role, Scout, Time, Timeline, Topology, TopologyUpdate,
};
use replay::{Replay, Sources};
use sessions::Sessions;
use snapshots::Snapshots;
use std::sync::Arc;
use tails::{Shown, Tails};
use uplink::Uplink;

pub struct Router {
    me: NodeId,
    config: Config,
    /// At least as new as the one in force at any cut that the merger has.
    topology: Arc<Topology>,
    uplink: Uplink,
    scout: Scout,
    snapshots: Snapshots,
    /// The proxies that we relay the cuts to.
    listeners: listeners::Listeners,
    tails: Tails,
    /// `None` until the sequencer has told us where to start, and while we have no shard.
    live: Option<Live>,
    replay: Replay,
    sessions: Sessions,
    /// Some session may have something to be sent.
    stirred: bool,
    restarts: u64,
    saw_lost_commits: bool,
}

impl Router {
    pub fn new(me: NodeId, seed: Arc<Topology>, config: Config) -> Router {
        Router {
            me,
            replay: Replay::new(&config),
            config,
            topology: seed,
            uplink: Uplink::default(),
            scout: Scout::default(),
            snapshots: Snapshots::default(),
            listeners: Default::default(),
            tails: Tails::default(),
            live: None,
            sessions: Sessions::default(),
            stirred: false,
            restarts: 0,
            saw_lost_commits: false,
        }
    }

    fn shard(&self) -> Option<&KeyRange> {
        let mut shards = self.topology.shards.pieces().iter();
        shards.find(|(_, routers)| routers.contains(&self.me)).map(|(range, _)| range)
    }

    fn learn(&mut self, update: TopologyUpdate) {
        let Some(topology) = update.apply(&self.topology) else { return };
        if self.topology.contradicts(topology.version, topology.since, topology.generation) {
            return;
        }
        let seen = self.uplink.seen;
        self.saw_lost_commits |=
            seen != CutId::default() && topology.has_lost(seen.timeline.era(), seen.epoch);
        self.topology = topology;
        self.stirred = true;
        self.tails.review();
        if self.live.as_ref().is_some_and(|live| Some(&live.ring.range) != self.shard()) {
            self.restart();
        }
    }

    /// Forgets the live stream, and joins again. Subscribers go to the peer router or are replayed.
    fn restart(&mut self) {
        self.live = None;
        self.restarts += 1;
        self.tails.close_all();
        self.uplink.note_news();
    }

    fn hear_sequencer(&mut self, from: NodeId, message: FromSequencer, context: &mut Context) {
        match message {
            FromSequencer::Leader { leader, term } => {
                if self.uplink.follow(leader, term) {
                    self.snapshots.ask_again();
                }
            }
            FromSequencer::Start { cut, topology, timelines } => self.start(cut, topology, timelines, &[]),
            FromSequencer::StartWithDigests { cut, topology, timelines, digests } => {
                self.start(cut, topology, timelines, &digests)
            }
            FromSequencer::Cut(cut) => {
                self.hear_sequencer(from, FromSequencer::CutWithDigests(cut.into()), context)
            }
            FromSequencer::CutWithDigests(cut) => {
                self.uplink.note_cut_from(from, context.now);
                self.add_cut(from, cut, context);
            }
            FromSequencer::ReadIndex { request, reply } => {
                self.snapshots.hear(from, request, reply, context.now)
            }
            FromSequencer::Cuts { request, cuts } => {
                let cuts = cuts.into_iter().map(DigestedCut::from).collect();
                self.hear_sequencer(from, FromSequencer::CutsWithDigests { request, cuts }, context)
            }
            FromSequencer::CutsWithDigests { request: MISSED_CUTS, cuts } => {
                cuts.into_iter().for_each(|cut| self.add_cut(from, cut, context));
                self.live.iter_mut().for_each(|live| live.ask_for_missed_cuts(from, &self.config, context));
            }
            FromSequencer::CutsWithDigests { request, cuts } => {
                if let Some(live) = &self.live
                    && cuts.iter().all(|it| live.ancestry.relation_of(it.cut.id()) != Relation::Diverged)
                {
                    self.replay.receive_cuts(
                        request,
                        cuts,
                        &mut self.sessions,
                        &live.ring,
                        &self.config,
                        context,
                    );
                }
            }
            FromSequencer::Trim(trims) => self.notify_journals(&trims, context),
            FromSequencer::KnownCuts(cuts) => {
                cuts.into_iter().for_each(|(node, cut)| self.sessions.note_known(node, cut));
                self.stirred = true;
            }
            FromSequencer::Clock { .. }
            | FromSequencer::GetUncovered(_)
            | FromSequencer::GetUncoveredOf(..) => {}
        }
    }

    fn start(
        &mut self,
        cut: Arc<Cut>,
        topology: Arc<Topology>,
        timelines: Vec<Timeline>,
        digests: &[(JournalId, BatchDigest)],
    ) {
        // A peer, or our own machine, may have given us a topology of a lost history.
        if self.topology.contradicts(topology.version, topology.since, topology.generation) {
            self.topology = topology.clone();
            self.restart();
        }
        self.learn(TopologyUpdate::Whole(topology));
        if self.live.is_none() {
            self.uplink.seen = self.uplink.seen.max(cut.id());
            self.tails.note_covered(digests);
            self.live = self.shard().map(|shard| Live::after(cut, timelines, shard.clone()));
            self.sessions.unchecked().for_each(|(node, seen)| self.uplink.relay_unknown_cut(node, seen));
            self.uplink.note_news();
        }
    }

    fn add_cut(&mut self, from: NodeId, digested: DigestedCut, context: &mut Context) {
        let cut = &digested.cut;
        if let Some(next) = &cut.topology
            && self.topology.contradicts(next.version(), cut.epoch, cut.generation)
            && self.live.as_ref().is_some_and(|live| cut.follows(live.merger.newest()))
        {
            return self.restart();
        }
        // A difference that comes out of turn is ignored. So is its cut by the merger, which then asks for it again.
        cut.topology.iter().for_each(|difference| self.learn(difference.into()));
        self.snapshots.hear_cut(from, cut.snapshot(), context.now);
        self.listeners.forward(cut, context);
        if cut.era > self.topology.era() {
            // Our own cuts may have been lost, so this one must not be taken for their sequel.
            return context.send(from, ToRouter::GetTopology { known: self.topology.version });
        }
        let Some(live) = &mut self.live else { return };
        if let Err(TooFarBehind) = live.add_cut(from, digested, &self.config, context) {
            return self.restart();
        }
        self.uplink.seen = self.uplink.seen.max(live.ancestry.newest());
        let (known, newest) = (self.topology.generation, live.merger.newest());
        assert!(newest.generation <= known, "the cut of {} is ahead of the topology's {known}", newest.epoch);
    }

    fn notify_journals(&self, trims: &[(JournalId, Trim)], context: &mut Context) {
        let cut = self.live.as_ref().map(|live| live.ancestry.newest()).unwrap_or_default();
        let replicas =
            |journal| self.topology.journals.get(journal).into_iter().flat_map(|spec| &spec.replicas);
        let members = trims.iter().flat_map(|(journal, trim)| replicas(journal).map(|node| (*node, *trim)));
        // A replica that has been replaced may still lead, until it hears of that.
        let leavers = self.topology.nodes.iter().filter(|(_, it)| it.role == Role::Journal && it.draining);
        for (replica, trim) in members.chain(leavers.map(|(node, _)| (*node, Trim::default()))) {
            context.send(replica, ToJournal::Notice { topology_version: self.topology.version, trim, cut });
        }
    }

    fn hear_journal(&mut self, from: NodeId, message: FromJournal, context: &mut Context) {
        match (message, &mut self.live) {
            (FromJournal::GetTopology { known }, _) => {
                context.send(from, ToJournal::Topology(self.topology.update_from(known)))
            }
            (FromJournal::Slice { session, slice }, _) => {
                self.take_slice(session, slice, Shown::Nothing, context)
            }
            (FromJournal::SliceWithDigest { session, slice, digest, previous_digest }, _) => {
                self.take_slice(session, slice, Shown::Last(previous_digest, digest), context)
            }
            (FromJournal::SliceWithDigests { session, slice, digests }, _) => {
                self.take_slice(session, slice, Shown::All(digests), context)
            }
            (FromJournal::Leader { journal, leader: Some(leader), term }, _) => {
                self.tails.redirect(journal, leader, term, context)
            }
            (FromJournal::Trimmed { journal, session }, _) if self.tails.has_session(journal, session) => {
                self.restart()
            }
            (FromJournal::Forgotten { journal, session, index }, _)
                if self.tails.has_session(journal, session) =>
            {
                self.uplink.forgotten.insert(journal, index);
                self.uplink.note_news();
            }
            (FromJournal::Fetched { id, slice }, _) => {
                self.take_fetched(id, slice.map(|slice| (slice, None)))
            }
            (FromJournal::FetchedWithDigests { id, slice, digests }, _) => {
                self.take_fetched(id, Ok((slice, Some(digests))))
            }
            _ => {}
        }
    }

    fn take_fetched(&mut self, id: u64, answer: Fetched) {
        if let Some(live) = &mut self.live
            && let Some(answer) = live.fetcher.receive(id, answer, &mut live.merger)
        {
            self.replay.receive_slice(id, answer);
        }
    }

    fn take_slice(&mut self, session: u64, slice: Slice, shown: Shown, context: &mut Context) {
        let Some(live) = &mut self.live else { return };
        let (journal, before) = (slice.journal, live.merger.held(slice.journal));
        let is_large = slice.cost_bytes() >= protocol::limits::FULL_BUFFER_BYTES as u64;
        if is_large && !self.tails.has_session(journal, session) {
            self.tails.note_stray(journal, &self.config, context.now);
        }
        self.tails.receive(session, slice, shown, &mut live.merger, context);
        if live.merger.held(journal) != before {
            self.uplink.note_news();
        }
    }

    /// A subscriber is often a cut ahead of us, so only one that may be of another history is worth a report of its own.
    fn check_history(&mut self, subscriber: NodeId, seen: CutId) {
        let relation = self.live.as_ref().map(|live| live.ancestry.relation_of(seen));
        let is_too_old = self.live.as_ref().is_some_and(|live| live.ancestry.is_too_old(seen));
        if relation != Some(Relation::Within) || is_too_old {
            self.uplink.relay_unknown_cut(subscriber, seen);
        }
        if relation == Some(Relation::Diverged) || is_too_old {
            self.uplink.note_news();
        }
    }

    fn hear_subscriber(&mut self, from: NodeId, message: ToRouter, context: &mut Context) {
        match message {
            ToRouter::Subscribe(subscribe) => {
                self.check_history(from, subscribe.seen);
                let is_storage =
                    self.topology.nodes.get(&from).is_some_and(|spec| spec.role == Role::Storage);
                self.sessions.subscribe(from, subscribe, is_storage, &self.config, context.now);
                self.stirred = true;
            }
            ToRouter::Seen(cut) => self.check_history(from, cut),
            ToRouter::Unsubscribe { session } => self.sessions.unsubscribe(from, session),
            ToRouter::GetSnapshot { request, patience } => {
                self.snapshots.note_patience(patience, context.now);
                self.snapshots.ask(from, request)
            }
            ToRouter::Progress(progress) if self.topology.nodes.contains_key(&from) => {
                self.uplink.relay(from, progress)
            }
            ToRouter::GetTopology { known } if known < self.topology.version => {
                context.send(from, FromRouter::Topology(self.topology.update_from(known)));
            }
            ToRouter::Propose(topology) => {
                self.uplink
                    .leader
                    .into_iter()
                    .for_each(|leader| context.send(leader, ToSequencer::Propose(topology.clone())));
            }
            ToRouter::Progress(_) | ToRouter::GetTopology { .. } => {}
        }
    }

    fn answer_peer(&self, peer: NodeId, fetch: Fetch, context: &mut Context) {
        let slice = self.live.as_ref().and_then(|live| live.merger.slice_for_peer(&fetch));
        let reads_digests = self.topology.cluster_version >= ClusterVersion::V10;
        let answer = slice.map(|(slice, digests)| (slice, digests.filter(|_| reads_digests)));
        context.send(peer, FromJournal::fetched(fetch.id, answer.ok_or(Missing::Unavailable)));
    }

    fn stream(&mut self, context: &mut Context) -> Result<Time, TooFarBehind> {
        let Router { me, config, topology, uplink, tails, live, replay, sessions, stirred, .. } = self;
        let Some(live) = live else {
            // Whoever still comes to us must at least learn where to go instead.
            if std::mem::take(stirred) {
                sessions.serve(
                    std::iter::empty(),
                    (&Ancestry::default(), Default::default()),
                    topology,
                    context,
                );
            }
            return Ok(Time::NEVER);
        };
        live.make_room(sessions, config);
        if let bytes @ 1.. = live.merge(config) {
            replay.keep_pace(bytes);
            *stirred = true;
            tails.review();
        }
        let tailing = tails.tick(&mut live.merger, topology, config, context);

        let replicas = |journal| {
            let replicas = topology.journals.get(&journal).map_or(&[][..], |spec| &spec.replicas);
            followers_first(replicas, tails.leader(journal))
        };
        let shard = live.ring.range.start.clone();
        let peers = topology.shards.get(&shard).1.iter().copied().filter(|router| router != me);
        let repairing =
            live.repair(|journal| peers.clone().chain(replicas(journal)).collect(), config, context)?;

        let mut replaying = Time::NEVER;
        if *stirred || replay.is_busy() {
            let sequencers = followers_first(&uplink.live_replicas(topology, context.now), uplink.leader);
            replaying = replay.tick(
                sessions,
                &live.ring,
                &Sources { sequencers, replicas: &replicas },
                config,
                context,
            );
            if replay.is_busy() && topology.cluster_version >= ClusterVersion::V10 {
                uplink.replayed.extend(sessions.lagging_stores(&live.ring));
            }
            sessions.serve(
                std::iter::once(&live.ring).chain(replay.chunks()),
                (&live.ancestry, live.merger.newest().schema_changed),
                topology,
                context,
            );
            *stirred = false;
        }
        Ok(tailing.min(repairing).min(replaying))
    }
}

/// Leaders have the commit path to look after.
fn followers_first(replicas: &[NodeId], leader: Option<NodeId>) -> Vec<NodeId> {
    let mut replicas = replicas.to_vec();
    replicas.sort_by_key(|replica| Some(*replica) == leader);
    replicas
}

impl Node for Router {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        let Some((from, message)) = self.scout.receive(from, message, context.now) else { return };
        match message {
            Message::FromSequencer(message) => self.hear_sequencer(from, message, context),
            Message::FromJournal(message) => self.hear_journal(from, message, context),
            Message::ToSequencer(ToSequencer::Listen) if self.topology.nodes.contains_key(&from) => {
                self.listeners.add(from, context.now)
            }
            Message::ToRouter(message) => self.hear_subscriber(from, message, context),
            Message::ToJournal(ToJournal::Fetch(fetch)) => self.answer_peer(from, fetch, context),
            Message::FromRouter(FromRouter::Topology(update)) => self.learn(update),
            _ => {}
        }
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        if self.saw_lost_commits {
            return Err(Fatal::saw_lost_commits());
        }
        self.config.distance = self.topology.distance;
        self.snapshots.answer(context);
        let askers = self.topology.shards.values().map(Vec::len).sum();
        let standing = snapshots::Standing { askers, ..Default::default() };
        let snapshots = self.snapshots.tick(standing, &self.topology, &self.config, context);
        let streaming = self.stream(context).unwrap_or_else(|TooFarBehind| {
            self.restart();
            Time::NEVER
        });
        let merger = self.live.as_ref().map(|live| &live.merger);
        let reporting = self.uplink.tick(merger, &self.topology, &self.config, context);
        Ok(snapshots.min(streaming).min(reporting).min(self.scout.tick(&self.topology, context)))
    }

    fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        self.sessions.drop_node(peer);
        self.tails.lost(peer, &self.config, context.now);
    }

    fn topology(&self) -> Arc<Topology> {
        self.topology.clone()
    }

    fn report(&self) -> Report {
        let live = self.live.as_ref();
        let of_live = |measure: fn(&Live) -> u64| live.map_or(0, measure);
        let metrics = [
            self.uplink.seen.metric(&self.topology),
            ("router_sessions", self.sessions.len() as u64),
            ("router_laggards", live.map_or(0, |live| self.sessions.laggards(&live.ring).count() as u64)),
            ("router_ring_bytes", of_live(|live| live.ring.size_bytes)),
            ("router_waiting_cuts", of_live(|live| live.merger.waiting().len() as u64)),
            ("router_void_entries_total", of_live(|live| live.merger.void_entries)),
            ("router_replaced_entries_total", of_live(|live| live.merger.replaced_entries())),
            (
                "router_contradictions_total",
                of_live(|live| live.merger.contradictions()) + self.replay.contradictions,
            ),
            ("router_repairs_total", of_live(|live| live.fetcher.slices)),
            ("router_batches_total", self.sessions.batches),
            ("router_sent_bytes_total", self.sessions.sent_bytes),
            ("router_trimmed_sessions_total", self.sessions.trimmed),
            ("router_replay_chunks_total", self.replay.chunks_built),
            ("router_replay_bytes_total", self.replay.replayed_bytes),
            ("router_snapshot_requests_total", self.snapshots.requests),
            ("router_detours_total", self.scout.detours_taken),
            ("router_restarts_total", self.restarts),
        ];
        Report {
            ready: live.is_some(),
            leader: false,
            epoch: live.map(|live| live.ring.through()),
            metrics: metrics.into_iter().map(|(name, value)| (name.to_owned(), value)).collect(),
        }
    }
}
