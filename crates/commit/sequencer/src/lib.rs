//! The Raft group that puts everything in one order, without ever seeing a row.
//!
//! Its log is a chain of *cuts*, each a position in every journal. Invariant: cuts never move
//! back, and a snapshot is the epoch of a cut no older than any that was committed before it was
//! asked for. The topology changes only with a cut, so everyone sees it change at the same epoch.
//!
//! Every replica pushes each cut to the routers, and a follower usually knows first that it is
//! committed. So the leader's word alone says nothing about what clients may have seen.
//!
//! It hears from routers, journals and gateways' proxies, each of which sums up many transactions in a
//! message, so its load does not grow with the rate of commits.

mod alarm;
mod answers;
mod assignment;
mod audience;
mod clock;
mod config;
mod continuity;
mod delays;
mod digests;
mod full_links;
mod heirs;
mod history;
mod leader;
mod pacer;
mod paths;
mod proposal;
mod recovery;
mod retention;
mod roll_call;
mod stored;
mod watermark;

pub use config::Config;
pub use stored::Stored;

use alarm::Alarm;
use answers::HeldAnswers;
use assignment::LastLeader;
use audience::Audience;
use consensus::{Disk, Event, Group};
use digests::CoveredDigests;
use history::{History, State};
use leader::{Leader, MOST_CUTS_IN_FLIGHT, Start};
use protocol::message::admin::Admin;
use protocol::message::check::{FromChecker, Reply};
use protocol::message::cut::{Cut, FromSequencer, ReadIndex, ToSequencer};
use protocol::message::detour::Detour;
use protocol::message::replication::Body;
use protocol::message::stream::{FromRouter, ToRouter};
use protocol::{
    ClusterVersion, Context, CutsSeen, Detours, Difference, Epoch, Era, Fatal, Message, Node, NodeId,
    Position, Report, Time, Topology, limits,
};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

/// Beyond this many, requests for old cuts are dropped, and routers ask another replica.
const MOST_QUESTIONS: usize = limits::SHORT_QUEUE;

/// Prepares the disk of one of a new cluster's first replicas. One that joins later starts empty.
pub fn format(disk: &mut dyn Disk, topology: &Topology, me: NodeId) -> Result<(), Fatal> {
    let genesis = Cut {
        previous: topology.since,
        epoch: topology.since,
        era: topology.era(),
        generation: topology.generation,
        positions: topology.journals.keys().map(|journal| (*journal, Position::default())).collect(),
        schema_changed: topology.since,
        topology: Some(Arc::new(Difference::between(&Topology::empty(0), topology.clone()))),
        throttled: Default::default(),
        unwanted: Epoch(0),
        link: Default::default(),
    };
    consensus::format(disk, topology.cluster, me, &topology.sequencer, genesis.to_stored())
}

pub struct Sequencer {
    config: Config,
    group: Group,
    /// The newest that is committed, or the seed if that is newer.
    topology: Arc<Topology>,
    /// `None` until the log has been read or copied.
    history: Option<History>,
    leader: Option<Leader>,
    /// The last other replica that we have followed, and when it last spoke.
    followed: Option<(NodeId, Time)>,
    audience: Audience,
    alarm: Alarm,
    seen: CutsSeen,
    /// Its disk could have been an old copy when it started, and it has not seen a leader make a cut since.
    is_cold: bool,
    /// A fellow replica has said that the group has not restarted as a whole.
    is_vouched_for: bool,
    /// As the group last said.
    is_out_of_touch: bool,
    /// It has been out of touch, and has not seen a leader make a cut since. Both its peers may be on old disks.
    has_missed_cuts: bool,
    /// The voters that have said so since this replica started or lost touch, and in the second case itself.
    kept_logs: BTreeSet<NodeId>,
    /// The members that an operator has given up on, until the next cut. The word may come before there is a leader.
    given_up: BTreeSet<NodeId>,
    /// The leader's log has come from another history, and Raft has taken it for ours since the terms agree. This
    /// replica then takes no further part, and only keeps up the alarm.
    has_diverged: bool,
    /// Requests for old cuts. One is answered in each turn, so that they hold up no new cut.
    questions: VecDeque<(NodeId, u64, Epoch)>,
    /// Requests for snapshots, all answered at the end of the turn.
    askers: Vec<(NodeId, u64)>,
    held_answers: HeldAnswers,
    /// When the last cut was committed, and the one before.
    committed_at: [Time; 2],
    detours: Detours,
    trim_at: Time,
    cuts: u64,
    generations: u64,
}

impl Sequencer {
    pub fn open(
        me: NodeId,
        seed: Arc<Topology>,
        disk: Box<dyn Disk>,
        config: Config,
    ) -> Result<Sequencer, Fatal> {
        let defaults = consensus::Config::new(seed.cluster, me, config.timing);
        // A journal needs no such rule, since a cut shows what it has forgotten.
        let longest_silence = config.calls_roll.then_some(protocol::timing::MAX_DELAY);
        let own = consensus::Config {
            segment_bytes: config.segment_bytes,
            followers_announce: true,
            longest_silence,
            ..defaults
        };
        let mut group = Group::open(own, disk)?;
        group.want(seed.version, &seed.sequencer);
        let (questions, mut audience) = (VecDeque::new(), Audience::default());
        audience.adopt(&seed, config.few_gateways);
        group.allow_for(seed.distance);
        Ok(Sequencer {
            alarm: Alarm::default(),
            seen: CutsSeen::default(),
            is_cold: !group.has_rejoined(),
            is_vouched_for: false,
            is_out_of_touch: false,
            has_missed_cuts: false,
            kept_logs: BTreeSet::new(),
            given_up: BTreeSet::new(),
            has_diverged: false,
            config,
            group,
            topology: seed,
            history: None,
            leader: None,
            followed: None,
            audience,
            questions,
            askers: Vec::new(),
            held_answers: HeldAnswers::default(),
            committed_at: Default::default(),
            detours: Detours::default(),
            trim_at: Time::ZERO,
            cuts: 0,
            generations: 0,
        })
    }

    fn hear_router(&mut self, from: NodeId, message: ToSequencer, context: &mut Context) {
        if let Some(spec) = self.topology.nodes.get(&from) {
            self.audience.hear(from, spec.role, matches!(message, ToSequencer::Listen), context.now);
        }
        match message {
            ToSequencer::Listen => {}
            // Any snapshot that we gave would lack commits that have been acknowledged.
            ToSequencer::GetSnapshot { .. } if !self.alarm.losses.cuts.is_empty() => {}
            ToSequencer::GetSnapshot { request } => self.askers.push((from, request)),
            ToSequencer::GetCuts { .. } if self.questions.len() == MOST_QUESTIONS => {}
            ToSequencer::GetCuts { request, after } => self.questions.push_back((from, request, after)),
            message => self.hear_as_leader(from, message, context),
        }
    }

    /// Whether all replicas that had the last cuts may have restarted, with no cut made since. One machine's fault never
    /// brings that about, since its replica rejoins by the word of peers that vouch for it. An operator who forces the group
    /// has vouched too.
    fn owes_roll_call(&self) -> bool {
        (self.is_cold || self.has_missed_cuts) && !self.is_vouched_for && !self.is_forced()
    }

    /// Only an override makes a term leap, and its first cut brings in the new era.
    fn is_forced(&self) -> bool {
        Era::of(self.group.term()) > self.topology.era()
    }

    fn awaits_roll_call(&self) -> bool {
        self.owes_roll_call() || self.is_forced() || !self.topology.awaited.is_empty()
    }

    /// It goes ahead of each answer by which `peer` can rejoin.
    fn vouch(&self, peer: NodeId, body: &Body, context: &mut Context) {
        if !matches!(body, Body::Probe { .. } | Body::Status { .. }) {
            return;
        }
        let is_sound = self.group.has_rejoined() && !self.owes_roll_call();
        let is_old = self.topology.cluster_version < ClusterVersion::V10;
        if is_sound && (is_old || self.group.has_heard_a_leader(context.now)) {
            context.send(peer, ToSequencer::Vouch);
        } else if is_sound || self.kept_logs.contains(&context.me) {
            context.send(peer, ToSequencer::KeptLog);
        }
    }

    /// A replica that has been out of touch needs to be vouched for, like one that has rebooted.
    fn note_absence(&mut self, me: NodeId) {
        let was_in_touch = !std::mem::replace(&mut self.is_out_of_touch, self.group.was_out_of_touch());
        let has_lost_touch = was_in_touch && self.is_out_of_touch;
        if has_lost_touch && self.topology.cluster_version >= ClusterVersion::V10 && !self.owes_roll_call() {
            (self.has_missed_cuts, self.is_vouched_for) = (true, false);
            self.kept_logs.clear();
            self.note_kept_log(me);
        }
    }

    /// Half of the voters vouch together, since no cut was committed without one of them.
    fn note_kept_log(&mut self, replica: NodeId) {
        let voters = self.group.voters();
        self.kept_logs.insert(replica);
        self.kept_logs.retain(|it| voters.contains(it));
        self.is_vouched_for |= !voters.is_empty() && 2 * self.kept_logs.len() >= voters.len();
    }

    /// To be called once all that is committed has been applied.
    fn answer_snapshot_requests(&mut self, context: &mut Context) -> Result<(), Fatal> {
        let askers = std::mem::take(&mut self.askers);
        if self.awaits_roll_call() {
            return Ok(());
        }
        let (true, Some(history), false) = (self.group.has_rejoined(), &self.history, askers.is_empty())
        else {
            return Ok(());
        };
        let reply = ReadIndex {
            voters: self.group.latest_voters().to_vec(),
            incarnations: self
                .group
                .latest_voters()
                .iter()
                .map(|voter| self.group.incarnation_of(*voter))
                .collect(),
            rollback_counters: self
                .group
                .latest_voters()
                .iter()
                .map(|voter| self.group.rollback_counter_of(*voter))
                .collect(),
            committed: history.newest.cut.snapshot(),
            synced: history.synced(&self.group)?.epoch,
        };
        assert!(
            reply.committed.epoch <= reply.synced,
            "a replica vouches for less than it has applied: {reply:?}"
        );
        let cuts_are_frequent = context.now - self.committed_at[1] < answers::LONGEST_WAIT * 3 / 2;
        for (asker, request) in askers {
            let awaits_cut = reply.committed.epoch < reply.synced
                || cuts_are_frequent && self.leader.is_none() && self.audience.is_one_of_many(asker);
            if awaits_cut && self.audience.is_wide && !self.audience.has_router(asker) {
                self.held_answers.hold(asker, request, reply.clone(), context.now);
            } else {
                context.send(asker, FromSequencer::ReadIndex { request, reply: reply.clone() });
            }
        }
        Ok(())
    }

    fn hear_as_leader(&mut self, from: NodeId, message: ToSequencer, context: &mut Context) {
        let (Some(leader), Some(history)) = (&mut self.leader, &self.history) else {
            if let Some(leader) = self.group.leader().filter(|leader| *leader != context.me) {
                context.send(from, FromSequencer::Leader { leader, term: self.group.term() });
            }
            return;
        };
        leader.clock.advance(context.now);
        match message {
            ToSequencer::Join { seen } => leader.join(from, seen, history, context),
            ToSequencer::Holdings(holdings) => leader.hear(from, *holdings, context),
            ToSequencer::Leaving { incarnation } => leader.hear_leaving(from, incarnation),
            ToSequencer::Propose(topology) => leader.consider(topology, &history.oldest.cut),
            ToSequencer::Listen
            | ToSequencer::GetSnapshot { .. }
            | ToSequencer::GetCuts { .. }
            | ToSequencer::Committed { .. }
            | ToSequencer::Seen(_)
            | ToSequencer::Pace(_)
            | ToSequencer::Vouch
            | ToSequencer::KeptLog
            | ToSequencer::Digests(..)
            | ToSequencer::Uncovered(_)
            | ToSequencer::Alarm(_) => {}
        }
    }

    fn apply(&mut self, event: Event, context: &mut Context) -> Result<(), Fatal> {
        match event {
            Event::Restore { state, .. } => {
                self.history = Some(History::beginning_with(State::from_stored(&state)?))
            }
            Event::Commit { data, .. } if data.is_empty() => {}
            Event::Commit { position, data } => {
                if self.group.leader().is_some() && position.term >= self.group.term() {
                    (self.is_cold, self.has_missed_cuts) = (false, false);
                    self.given_up.clear();
                }
                let (cut, digests) = Cut::from_stored_with_digests(&data)?;
                self.commit(Arc::new(cut), digests, position.index, context)
            }
        }
        let committed = self.history.as_ref().map(|history| &history.newest.topology);
        if let Some(topology) = committed.filter(|topology| topology.version > self.topology.version) {
            self.group.want(topology.version, &topology.sequencer);
            self.audience.adopt(topology, self.config.few_gateways);
            self.group.allow_for(topology.distance);
            self.topology = topology.clone();
        }
        Ok(())
    }

    fn commit(&mut self, cut: Arc<Cut>, digests: CoveredDigests, index: u64, context: &mut Context) {
        let Some(history) = &mut self.history else {
            let first = cut.topology.as_ref().and_then(|difference| difference.apply(&Topology::empty(0)));
            let topology = Arc::new(first.expect("the first cut brings the first topology"));
            self.history = Some(History::beginning_with(State { cut, topology, timelines: Vec::new() }));
            return;
        };
        if !cut.follows(&history.newest.cut) {
            self.alarm.losses.note_cut(context.me, history.newest.cut.epoch);
            (self.has_diverged, self.leader) = (true, None);
            return;
        }
        // A replica that is catching up has no news.
        if index + MOST_CUTS_IN_FLIGHT >= self.group.committed() {
            let follows = |voter: &NodeId| self.group.leader().is_some_and(|leader| leader != *voter);
            let followers = Vec::from_iter(self.group.voters().iter().copied().filter(follows));
            let digested = digests::for_routers(cut.clone(), &digests, &history.newest.cut);
            self.audience.publish(&digested, &followers, self.leader.is_some(), context);
            self.committed_at = [context.now, self.committed_at[0]];
        }
        if let Some(leader) = &mut self.leader {
            leader.note_commit(&cut, &mut self.alarm.losses);
            self.cuts += 1;
            if cut.generation != history.newest.cut.generation {
                tracing::info!(generation = %cut.generation, "the checkers' partitions have changed");
                self.generations += 1;
            }
        }
        history.push(cut, digests, index);
    }
}

/// If it answers a ping: whether its sender is behind with its work.
fn as_pong(message: &Message) -> Option<bool> {
    match message {
        Message::Detour(Detour::Pong) => Some(false),
        Message::FromChecker(FromChecker::Reply { reply: Reply::Pong { is_behind }, .. }) => Some(*is_behind),
        _ => None,
    }
}

impl Node for Sequencer {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        if self.has_diverged {
            return;
        }
        if let (Some(is_behind), Some(leader)) = (as_pong(&message), &mut self.leader) {
            leader.clock.advance(context.now);
            return leader.hear_pong(from, is_behind);
        }
        if let Message::Detour(Detour::Passed { from: checker, letter }) = &message
            && !checker.is_visitor()
            && let Some(Message::Detour(Detour::Pong)) = Detour::open(*checker, letter)
        {
            if let Some(leader) = &mut self.leader {
                leader.clock.advance(context.now);
                leader.hear_relayed_pong(*checker, from);
            }
            return;
        }
        let Some((from, message)) = self.detours.receive(from, message, context) else { return };
        match message {
            Message::Admin(Admin::Stop) => self.group.hand_over(),
            Message::Admin(Admin::Busy(node)) => {
                self.leader.iter_mut().for_each(|leader| leader.hear_busy(node, context.now))
            }
            Message::Admin(Admin::HandOver(heir)) => self.group.hand_over_to(heir),
            Message::Admin(Admin::StopWaitingForPeers) => self.group.stop_waiting_for_peers(),
            Message::Admin(Admin::StopWaitingFor(nodes)) => {
                self.given_up.extend(nodes.into_iter().filter(|node| self.topology.nodes.contains_key(node)))
            }
            Message::Admin(Admin::CheckOrigin { origin, witness }) => {
                if let Some(leader) = &mut self.leader
                    && let Some(is_kept) = leader.continuity.check_origin(origin, witness)
                    && self.alarm.losses.cuts.is_empty()
                {
                    witness.into_iter().for_each(|node| leader.hear_restart(node));
                    context.send(from, Admin::OriginChecked { is_kept });
                }
            }
            Message::Replication(message) => {
                self.group.watch_for_absence(Some(from), context.now);
                self.note_absence(context.me);
                self.vouch(from, &message.body, context);
                self.group.receive(from, message, context);
                if self.group.leader() == Some(from) {
                    self.followed = Some((from, context.now));
                }
            }
            Message::ToSequencer(ToSequencer::Committed {
                journal,
                position,
                term_follows,
                sequencer_term,
            }) => {
                let Some(leader) = &mut self.leader else { return };
                leader.hear_journal(from, journal, position, term_follows);
                if sequencer_term < leader.term {
                    context.send(from, FromSequencer::Leader { leader: context.me, term: leader.term });
                }
            }
            Message::ToSequencer(ToSequencer::Digests(journal, digests)) => {
                self.leader.iter_mut().for_each(|leader| leader.hear_digests(from, journal, &digests))
            }
            Message::ToSequencer(ToSequencer::Uncovered(answer)) => {
                self.leader.iter_mut().for_each(|leader| leader.hear_uncovered(from, *answer))
            }
            Message::ToSequencer(ToSequencer::Pace(pace)) => {
                self.leader.iter_mut().for_each(|leader| leader.hear_pace(from, pace, context))
            }
            Message::ToSequencer(ToSequencer::Seen(cuts)) => {
                let Some(leader) = &mut self.leader else { return };
                leader.hear_seen(from, cuts);
            }
            Message::ToSequencer(ToSequencer::Vouch) => self.is_vouched_for = true,
            Message::ToSequencer(ToSequencer::KeptLog) => self.note_kept_log(from),
            Message::ToSequencer(ToSequencer::Alarm(losses)) => self.alarm.losses.merge(losses),
            Message::ToSequencer(message) => self.hear_router(from, message, context),
            Message::ToRouter(ToRouter::GetTopology { known }) if known < self.topology.version => {
                context.send(from, FromRouter::Topology(self.topology.update_from(known)));
            }
            _ => {}
        }
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        if self.has_diverged {
            self.alarm.tick(&self.topology.sequencer, context);
            return Ok(context.now + self.config.timing.heartbeat);
        }
        self.group.withholds_witness = self.owes_roll_call();
        self.group.poll(context)?;
        self.note_absence(context.me);
        self.leader.take_if(|leader| Some(leader.term) != self.group.leading());
        while let Some(event) = self.group.next_event()? {
            self.apply(event, context)?;
            if self.has_diverged {
                return Ok(context.now);
            }
        }
        self.answer_snapshot_requests(context)?;
        self.alarm.tick(&self.topology.sequencer, context);
        let start = match self.owes_roll_call() {
            true => Start::Cold,
            false if self.is_forced() => Start::Forced,
            false if self.is_cold => Start::Vouched,
            false => Start::Warm,
        };
        let Some(history) = &mut self.history else { return Ok(self.group.flush(context)) };
        self.seen.note(history.newest.cut.id());
        self.seen.tick(&self.topology.sequencer, context);
        let mut wake = self.held_answers.release(history.newest.cut.snapshot(), context);
        if let Some(term) = self.group.leading() {
            let leader = self.leader.get_or_insert_with(|| {
                let last =
                    self.followed.take().map(|(node, at)| LastLeader { node, silence: context.now - at });
                Leader::new(term, history, last, start, &self.config, context)
            });
            leader.clock.advance(context.now);
            leader.stop_waiting_for(&self.given_up);
            leader.least_tick = self.audience.least_tick();
            leader.allow_for(self.topology.distance, &self.config);
            wake = wake.min(leader.tick(&mut self.group, history, &mut self.alarm.losses, context)?);
        }
        if let Some((router, request, after)) = self.questions.pop_front() {
            let cuts = match after {
                // Only `force-rejoin` asks this. A replica that has restarted cannot tell whether its last cuts count.
                Epoch(u64::MAX) => vec![history.synced(&self.group)?.into()],
                _ => history.since(after, self.config.cuts_bytes, &self.group)?,
            };
            let answer = match self.audience.sends_digests && !router.is_visitor() {
                true => FromSequencer::CutsWithDigests { request, cuts },
                false => FromSequencer::Cuts { request, cuts: cuts.into_iter().map(|it| it.cut).collect() },
            };
            context.send(router, answer);
            wake = context.now;
        }
        if context.now >= self.trim_at {
            history.trim(&mut self.group)?;
            self.trim_at = context.now + self.config.trim_interval * 4;
        }
        self.detours.reroute(context);
        Ok(wake.min(self.group.flush(context)))
    }

    fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        self.group.disconnected(peer, context);
    }

    fn topology(&self) -> Arc<Topology> {
        self.topology.clone()
    }

    fn report(&self) -> Report {
        let newest = self.history.as_ref().map(|history| &history.newest.cut);
        let synced = self.history.as_ref().and_then(|history| history.synced(&self.group).ok());
        let metrics = [
            ("sequencer_synced_epoch", synced.map_or(0, |cut| cut.epoch.0)),
            ("sequencer_cuts_total", self.cuts),
            ("sequencer_generations_total", self.generations),
            ("sequencer_kept_cuts", self.history.as_ref().map_or(0, History::len) as u64),
            ("sequencer_throttled", newest.is_some_and(|cut| !cut.throttled.is_empty()).into()),
            (Report::SCHEMA_CHANGED, newest.map_or(0, |cut| cut.schema_changed.0)),
            ("sequencer_unwanted_epoch", newest.map_or(0, |cut| cut.unwanted.0)),
        ];
        let metrics = metrics.into_iter().map(|(name, value)| (name.to_owned(), value));
        let metrics = metrics.chain(self.leader.iter().flat_map(|leader| leader.awaited().metrics()));
        Report {
            ready: self.group.is_ready() && !self.has_diverged && !self.awaits_roll_call(),
            leader: self.leader.is_some(),
            epoch: newest.map(|cut| cut.epoch),
            metrics: metrics.chain(self.group.metrics()).chain(self.alarm.losses.metrics()).collect(),
        }
    }
}
