//! A journal makes entries durable, and serves slices of them.
//!
//! Invariant: an append enters the log at most once, and the sequencer hears of it only when it is
//! durable on a quorum. Routers are sent it sooner, beside the followers, and may not use it until a
//! cut covers it. A journal never learns whether an entry committed: that is up to the cut. It waits
//! for nobody but its own replicas.

mod batch;
mod continuity;
mod delay;
mod intake;
mod kept_cuts;
mod outlet;
mod pacer;
mod report;
mod uncovered;

pub use batch::unpack_all;

use bytes::Bytes;
use consensus::{Disk, Group, Timing};
use continuity::Continuity;
use intake::Intake;
use kept_cuts::CutFinder;
use outlet::Outlet;
use protocol::message::admin::{Admin, FLUSH_REQUEST_INTERVAL};
use protocol::message::append::{Append, BasedAppend, KeepCut};
use protocol::message::cut::{FromSequencer, GetUncovered};
use protocol::message::tail::{BatchDigest, FromJournal, Tail, ToJournal, Trim};
use protocol::{
    Basis, Context, CutId, CutsSeen, Detours, Fatal, JournalId, Message, Node, NodeId, Report, Role, Time,
    Topology, codec, limits, timing,
};
use report::Reporter;
use std::sync::Arc;
use std::time::Duration;
use uncovered::Inquiry;

#[derive(Clone, Debug)]
pub struct Config {
    /// Its cluster and node are filled in by [`Journal::open`].
    pub group: consensus::Config,
    /// With more log than this, a journal stops keeping entries for laggards. If that is not
    /// enough, it refuses appends.
    pub disk_budget_bytes: u64,
    /// With more than this taken and not yet durable, a journal refuses appends.
    pub backlog_bytes: u64,
    /// While this many batches are on their way to a quorum, appends gather into the next.
    pub batches_in_flight: u64,
    /// The least time between batches that are neither full nor on the beat. `None` is the topology's spacing.
    pub batch_spacing: Option<Duration>,
    /// The most log that is put in one batch, or read for one slice.
    pub batch_bytes: u64,
    /// An entry that is larger is cut into pieces of about this size.
    pub piece_bytes: u64,
    /// How fast a replica reads old log for laggards while nothing is appended. Appends raise it.
    pub replay_bytes_per_second: u64,
    /// A tail that is not renewed for this long is dropped.
    pub tail_lifetime: Duration,
}

impl Default for Config {
    fn default() -> Config {
        let group = consensus::Config::new(0, NodeId::default(), Timing::RELAXED);
        Config {
            group: consensus::Config {
                return_leadership_after: Some(Duration::from_secs(5)),
                doze_after: Some(timing::DOZE_AFTER),
                ..group
            },
            disk_budget_bytes: 2 << 30,
            backlog_bytes: 32 << 20,
            batches_in_flight: 2,
            batch_spacing: None,
            batch_bytes: limits::CHUNK_BYTES as u64,
            piece_bytes: limits::CHUNK_BYTES as u64,
            replay_bytes_per_second: 256 << 20,
            tail_lifetime: timing::IDLE_TIMEOUT,
        }
    }
}

/// Founds the journal of which `me` is a replica in `topology`. See [`consensus::format`].
pub fn format(disk: &mut dyn Disk, topology: &Topology, me: NodeId) -> Result<(), Fatal> {
    let id =
        journal_of(me, topology).ok_or_else(|| Fatal(format!("{me} is not a replica of any journal")))?;
    consensus::format(disk, topology.cluster, me, &topology.journals[&id].replicas, Bytes::new())
}

fn journal_of(node: NodeId, topology: &Topology) -> Option<JournalId> {
    topology.journals.iter().find(|(_, spec)| spec.replicas.contains(&node)).map(|(id, _)| *id)
}

pub struct Journal {
    config: Config,
    topology: Arc<Topology>,
    /// A node that joined after its seed topology was written learns this from a router.
    id: Option<JournalId>,
    group: Group,
    /// The term in which the intake and the outlet last saw this replica lead.
    leading: Option<u64>,
    continuity: Continuity,
    inquiry: Inquiry,
    /// The newest goes to the disk after new entries and with each trim, so a journal that is newer than the sequencer
    /// shows that.
    seen: CutsSeen,
    cut_finder: CutFinder,
    /// The commit index when each of the last two cuts was heard of, the latest first.
    committed_when_seen: [u64; 2],
    intake: Intake,
    outlet: Outlet,
    reporter: Reporter,
    detours: Detours,
    trim: Trim,
    next_flush_request: Time,
    /// Appends are waiting for the time of their batch, and later ones would only join them.
    is_gathering: bool,
}

impl Journal {
    pub fn open(
        me: NodeId,
        seed: Arc<Topology>,
        mut disk: Box<dyn Disk>,
        config: Config,
    ) -> Result<Journal, Fatal> {
        // If the seed is stale, this is no worse than a disk restored from the day of the founding.
        if journal_of(me, &seed).is_some_and(|id| seed.journals[&id].founding) && disk.files()?.is_empty() {
            format(&mut *disk, &seed, me)?;
        }
        let group =
            Group::open(consensus::Config { cluster: seed.cluster, me, ..config.group.clone() }, disk)?;
        let (mut seen, mut cut_finder) = (CutsSeen::default(), CutFinder::default());
        // The state is empty until the first trim.
        let stated = codec::decode(group.base_state()).ok();
        stated.max(cut_finder.find(&group)?).into_iter().for_each(|cut| seen.note(cut));
        let mut journal = Journal {
            continuity: Continuity::default(),
            inquiry: Inquiry::default(),
            seen,
            cut_finder,
            committed_when_seen: [group.committed(); 2],
            topology: seed.clone(),
            id: None,
            group,
            leading: None,
            intake: Intake::new(&config),
            outlet: Outlet::new(&config),
            reporter: Reporter::default(),
            detours: Detours::default(),
            trim: Trim::default(),
            next_flush_request: Time::ZERO,
            is_gathering: false,
            config,
        };
        journal.adopt(me, seed);
        Ok(journal)
    }

    fn adopt(&mut self, me: NodeId, topology: Arc<Topology>) {
        let (old, new) = (self.topology.version, topology.version);
        assert!(old <= new, "topology {new} came after {old}");
        // A replica that has been replaced is no longer listed, but its fellow voters are.
        let mut known = [me].into_iter().chain(self.group.voters().iter().copied());
        self.id = self.id.or_else(|| known.find_map(|node| journal_of(node, &topology)));
        if let Some(spec) = self.id.and_then(|id| topology.journals.get(&id)) {
            self.group.want(topology.version, &spec.replicas);
            self.group.allow_for(topology.distance);
        }
        self.intake.pacer.adopt(&topology, self.config.batch_spacing);
        self.intake.cluster_version = topology.cluster_version;
        self.outlet.cluster_version = topology.cluster_version;
        self.topology = topology;
    }

    fn receive_tail(
        &mut self,
        router: NodeId,
        tail: Tail,
        digest: Option<BatchDigest>,
        context: &mut Context,
    ) {
        match self.id {
            Some(journal) if self.leading.is_some() && self.leading == self.group.leading() => {
                let proved = digest.map_or(0, |it| it.position.index);
                let unproved = proved.saturating_add(1)..=tail.covered.index;
                self.reporter.show_last_batch(journal, unproved, &self.group, &self.topology, context);
                match self.continuity.check(journal, router, &tail, digest, &mut self.group, context) {
                    true => self.outlet.tail(router, tail, context.now),
                    false => self.outlet.drop_tail(router),
                }
            }
            Some(journal) => {
                self.group.rouse(context);
                // A leader that is not ready yet will announce itself when it is.
                let leader = self.group.leader().filter(|leader| *leader != context.me);
                context.send(router, FromJournal::Leader { journal, leader, term: self.group.term() });
            }
            None => context.send(router, FromJournal::GetTopology { known: self.topology.version }),
        }
    }

    fn receive_from_router(&mut self, router: NodeId, message: ToJournal, context: &mut Context) {
        match message {
            ToJournal::Tail(tail) => self.receive_tail(router, tail, None, context),
            ToJournal::TailWithDigest(tail, digest) => self.receive_tail(router, tail, Some(digest), context),
            ToJournal::Fetch(fetch) => self.outlet.fetch(router, fetch, self.id, context),
            ToJournal::Notice { topology_version, trim, cut } => {
                self.note_cut(cut);
                self.trim.unwanted = self.trim.unwanted.max(trim.unwanted);
                self.trim.unneeded = self.trim.unneeded.max(trim.unneeded);
                self.intake.forget_through(cut.epoch);
                if topology_version > self.topology.version {
                    context.send(router, FromJournal::GetTopology { known: self.topology.version });
                }
            }
            ToJournal::Topology(update) => {
                if let Some(topology) =
                    update.apply(&self.topology).filter(|it| it.cluster == self.topology.cluster)
                {
                    self.adopt(context.me, topology);
                    self.group.rouse(context);
                }
            }
        }
    }

    /// The first cut after an entry may be too early to cover it, so the second is written too. An idle journal writes none.
    fn note_cut(&mut self, cut: CutId) {
        self.seen.note(cut);
        let ([latest, earlier], committed) = (self.committed_when_seen, self.group.committed());
        self.committed_when_seen = [committed, latest];
        if committed > earlier && self.group.has_rejoined() {
            self.group.restate(codec::encode(&self.seen.newest()).into());
        }
    }

    /// Returns whether the next batch will name `cut`, or a later one. A gateway of another history gets no answer.
    fn keep_cut(&mut self, asker: Option<NodeId>, cut: CutId, context: &mut Context) -> bool {
        self.group.rouse(context);
        let newest = self.seen.newest();
        let is_kept =
            self.leading.is_some() && !cut.timeline.contradicts(cut.epoch, newest.timeline, newest.epoch);
        if is_kept {
            self.intake.cuts.ask(asker, cut, newest);
        }
        is_kept
    }

    fn append(
        &mut self,
        gateway: NodeId,
        append: Append,
        named: Option<(Basis, CutId)>,
        context: &mut Context,
    ) {
        self.group.rouse(context);
        let is_open =
            !self.is_over_budget() && named.is_none_or(|(_, cut)| self.keep_cut(None, cut, context));
        let (basis, term) = (named.map(|(basis, _)| basis), self.leading.filter(|_| is_open));
        self.intake.receive(gateway, append, basis, term, &self.group, context);
    }

    /// A log that has forgotten gets no further entry, and gives no answer. The routers' tails expose it.
    fn hear_inquiry(&mut self, sequencer: NodeId, question: GetUncovered, context: &mut Context) {
        self.group.rouse(context);
        if self.leading.is_some()
            && self.continuity.lacking(question.covered, question.digest, &self.group).is_none()
        {
            self.inquiry.ask(sequencer, question);
        }
    }

    fn follow_leadership(&mut self, context: &mut Context) {
        // Until it knows which journal it leads, it cannot serve.
        let leading = self.group.leading().filter(|_| self.id.is_some());
        if leading == self.leading {
            return;
        }
        self.leading = leading;
        (self.continuity, self.inquiry) = Default::default();
        self.intake.reset(&self.group, context);
        self.outlet.drop_tails();
        if let (Some(term), Some(journal)) = (leading, self.id) {
            for router in self.topology.nodes_in(Role::Router) {
                context.send(router, FromJournal::Leader { journal, leader: Some(context.me), term });
            }
        }
    }

    fn is_over_budget(&self) -> bool {
        self.group.bytes_after(0) > self.config.disk_budget_bytes
    }

    fn trim(&mut self) {
        let index = if self.is_over_budget() { self.trim.unneeded } else { self.trim.unwanted };
        let index = index.min(self.group.applied().index);
        if index > self.group.base().index {
            self.group.trim(index, codec::encode(&self.seen.newest()).into());
        }
    }

    /// Log can go only once storage has flushed its rows. Were that left to storage's own timer, a bulk load could
    /// write no more than one budget in each interval.
    fn ask_for_flush_if_short_of_room(&mut self, context: &mut Context) {
        if self.leading.is_some()
            && context.now >= self.next_flush_request
            && self.group.bytes_after(self.trim.unneeded) > self.config.disk_budget_bytes / 2
        {
            self.next_flush_request = context.now + FLUSH_REQUEST_INTERVAL;
            self.topology.nodes_in(Role::Storage).for_each(|node| context.send(node, Admin::Flush));
        }
    }
}

impl Node for Journal {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        let Some((from, message)) = self.detours.receive(from, message, context) else { return };
        match message {
            Message::Append(append) => self.append(from, append, None, context),
            Message::BasedAppend(BasedAppend { append, basis, cut }) => {
                self.append(from, append, Some((basis, cut)), context)
            }
            Message::KeepCut(KeepCut(cut)) => _ = self.keep_cut(Some(from), cut, context),
            Message::Admin(Admin::Stop) => self.group.hand_over(),
            Message::Admin(Admin::StopWaitingForPeers) => self.group.stop_waiting_for_peers(),
            Message::Replication(message) => self.group.receive(from, message, context),
            Message::FromSequencer(FromSequencer::Leader { leader, term }) => {
                self.seen.show_soon();
                self.reporter.follow(leader, term)
            }
            Message::FromSequencer(FromSequencer::Clock { sent, arrived }) => {
                self.intake.pacer.hear_clock(from, sent, arrived, context.now)
            }
            Message::FromSequencer(FromSequencer::GetUncovered(question)) => {
                self.hear_inquiry(from, *question, context)
            }
            Message::FromSequencer(FromSequencer::GetUncoveredOf(journal, question))
                if self.id == Some(journal) =>
            {
                self.hear_inquiry(from, *question, context)
            }
            Message::ToJournal(message) => self.receive_from_router(from, message, context),
            _ => {}
        }
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        self.group.poll(context)?;
        // The log is all the state there is, so applying an entry takes no work.
        self.group.skip_events();
        if self.id.is_none() {
            self.adopt(context.me, self.topology.clone());
        }
        self.follow_leadership(context);
        self.cut_finder.find(&self.group)?.into_iter().for_each(|cut| self.seen.note(cut));
        self.trim();
        self.ask_for_flush_if_short_of_room(context);
        self.seen.tick(&self.topology.sequencer, context);
        if let Some(id) = self.id {
            self.inquiry.tick(id, &self.seen, &mut self.group, context)?;
        }
        let next_batch = match self.continuity.is_confirmed {
            true => self.intake.propose(&mut self.group, context),
            false => Time::NEVER,
        };
        self.is_gathering = next_batch < Time::NEVER;
        let mut next = self.group.flush(context).min(next_batch);
        if let Some(id) = self.id {
            self.outlet.keep_pace(&self.group, &self.topology);
            self.outlet.serve(id, self.intake.servable(&self.group), &self.group, context)?;
            next = next.min(self.reporter.tick(id, &self.group, &self.topology, context)?);
            self.intake.pacer.tick(id, self.group.committed(), self.reporter.sequencer, context);
        }
        // Each message costs its sender a wake-up of the receiver, so those that a commit waits for go first.
        context.outbox.sort_by_key(|(_, message)| match message {
            Message::ToSequencer(_) => 0,
            Message::Replication(_) => 1,
            _ => 2,
        });
        self.detours.reroute(context);
        Ok(next)
    }

    fn may_defer(&self) -> bool {
        self.is_gathering
    }

    fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        self.group.disconnected(peer, context);
    }

    fn topology(&self) -> Arc<Topology> {
        self.topology.clone()
    }

    fn report(&self) -> Report {
        let own = self.intake.metrics().into_iter().chain(self.outlet.metrics());
        let own = own.chain([
            ("journal_log_bytes", self.group.bytes_after(0)),
            // `force-rejoin` goes by this, and an override recovers nothing if an entry names a cut that it drops.
            self.seen.newest().metric(&self.topology).max(self.cut_finder.basis.metric(&self.topology)),
        ]);
        Report {
            ready: self.group.is_ready() && self.id.is_some(),
            leader: self.leading.is_some(),
            epoch: None,
            metrics: own.map(|(name, value)| (name.to_owned(), value)).chain(self.group.metrics()).collect(),
        }
    }
}
