//! What the leader does: it listens to routers and journals, and decides the next cut.
//!
//! Nothing here is replicated, and a new leader learns it all again from their next reports.

use crate::Stored;
use crate::assignment::{LastLeader, PartitionAssignment};
use crate::clock::Clock;
use crate::continuity::Continuity;
use crate::digests::Digests;
use crate::history::{History, State};
use crate::pacer::Pacer;
use crate::recovery::Recovery;
use crate::retention::{Retention, Verdict};
use crate::roll_call::{self, RollCall};
use crate::watermark::Watermark;
use crate::{Config, proposal};
use consensus::Group;
use protocol::message::cut::{Awaited, Cut, FromSequencer, Holdings, Losses, Pace, Uncovered};
use protocol::message::stream::Progress;
use protocol::message::tail::{BatchDigest, Trim};
use protocol::{
    ClusterVersion, Context, CutId, Difference, Epoch, Era, Fatal, JournalId, NodeId, PartitionOwner,
    Position, RangeMap, Relation, Role, Time, Topology, timing,
};
use rand::Rng;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// With this many cuts uncommitted, the next waits, and the clock with it.
pub const MOST_CUTS_IN_FLIGHT: u64 = 5;
/// The longest sleep while commits are flowing, which is how much of a pause can go unnoticed.
const BUSY_SLEEP: Duration = timing::JITTER;

pub struct Leader {
    pub term: u64,
    config: Config,
    pub clock: Clock,
    /// The epoch at which the clock started.
    first_epoch: Epoch,
    /// As of the last cut that we proposed, which may not be committed yet.
    proposed: State,
    proposed_at: Time,
    tick: Duration,
    /// The version of the topology that it follows from.
    tick_of: Option<u64>,
    /// What the gateways that want the cuts allow.
    pub least_tick: Duration,
    pacer: Pacer,
    covered_at: Option<Time>,
    /// Routers or journals have spoken since we last looked for something to cover.
    has_news: bool,
    pub continuity: Continuity,
    digests: Digests,
    /// While there is one, no cut is made.
    recovery: Option<Recovery>,
    /// The next cut begins a generation, unless it ends a recovery. After a cold start the journals may be from a later
    /// moment than our log, and their entries of many lost epochs, void ones too, must not commit together in one.
    voids_entries: bool,
    /// The next cut lists the cold start, for the sake of backups.
    lists_start: bool,
    roll_call: RollCall,
    watermark: Watermark,
    assignment: PartitionAssignment,
    retention: Retention,
    verdict: Verdict,
    /// What the next cut brings in.
    next_topology: Option<Topology>,
    slot_changes: proposal::SlotChanges,
    review_at: Time,
    notify_at: Time,
    notices: usize,
}

/// What has happened since the last cut.
#[derive(Clone, Copy, PartialEq)]
pub enum Start {
    /// This replica has seen a leader make cuts.
    Warm,
    /// It has not, but a peer has vouched for its log.
    Vouched,
    /// An operator has had the group go on without a replica, which may have had the last cuts.
    Forced,
    /// All replicas that had the last cuts may be on old disks.
    Cold,
}

fn may_propose(group: &Group) -> bool {
    group.last().index - group.applied().index < MOST_CUTS_IN_FLIGHT && !group.is_handing_over()
}

impl Leader {
    pub fn new(
        term: u64,
        history: &History,
        last_leader: Option<LastLeader>,
        start: Start,
        config: &Config,
        context: &mut Context,
    ) -> Leader {
        let state = history.newest.clone();
        let journals = state.topology.journals.values().map(|journal| &journal.replicas);
        for &reporter in state.topology.shards.values().chain(journals).flatten() {
            context.send(reporter, FromSequencer::Leader { leader: context.me, term });
        }
        let Cut { epoch, unwanted, .. } = *state.cut;
        let (topology, is_cold) = (&state.topology, start != Start::Warm);
        let calls_roll = config.calls_roll && start == Start::Cold;
        // Even if no checker has been named yet, since the disks may be images of that moment.
        let may_have_entries = epoch > Epoch(0);
        let recovers = matches!(start, Start::Cold | Start::Forced)
            && may_have_entries
            && topology.cluster_version >= ClusterVersion::V10;
        Leader {
            term,
            config: Config { calls_roll, ..config.clone() },
            clock: Clock::start(context.now),
            first_epoch: epoch,
            proposed_at: Time::ZERO,
            tick: Duration::ZERO,
            tick_of: None,
            least_tick: Duration::ZERO,
            pacer: Pacer::default(),
            covered_at: None,
            has_news: false,
            continuity: Continuity::new(history.ancestry.clone(), term, context.random.random()),
            digests: Digests::new(&history.digests),
            recovery: recovers.then(|| Recovery::new(topology, calls_roll)),
            voids_entries: is_cold && may_have_entries || topology.has_just_recovered,
            lists_start: is_cold && may_have_entries,
            roll_call: RollCall::default(),
            watermark: Watermark::new(&state.topology, config.router_timeout),
            assignment: PartitionAssignment::new(&state.topology, epoch, last_leader, config),
            retention: Retention::new(epoch),
            verdict: Verdict { throttled: state.cut.throttled.clone(), unwanted, unneeded: unwanted },
            next_topology: None,
            slot_changes: Default::default(),
            review_at: Time::ZERO,
            notify_at: Time::ZERO,
            notices: 0,
            proposed: state,
        }
    }

    /// Lengthens the `usual` limits by the round trips that a report, or a ping, may need between regions.
    pub fn allow_for(&mut self, distance: Duration, usual: &Config) {
        let distance = distance.min(timing::STEP_TIMEOUT);
        self.config.checker_timeout = usual.checker_timeout + 2 * distance;
        self.watermark.timeout = usual.router_timeout + distance;
        self.assignment.paths.distance = distance;
    }

    pub fn join(&mut self, router: NodeId, seen: CutId, history: &History, context: &mut Context) {
        context.send(router, FromSequencer::Leader { leader: context.me, term: self.term });
        if matches!(self.continuity.check(router, seen), Relation::Ahead | Relation::Diverged) {
            return;
        }
        self.roll_call.hear(router, &self.proposed.topology);
        self.watermark.joined(router, &self.proposed.topology, self.clock.now);
        let State { cut, topology, .. } = history.newest.clone();
        let timelines = history.ancestry.timelines_through(cut.epoch).to_vec();
        let start = match history.digests.clone() {
            digests if digests.is_empty() => FromSequencer::Start { cut, topology, timelines },
            digests => FromSequencer::StartWithDigests { cut, topology, timelines, digests },
        };
        context.send(router, start);
    }

    pub fn hear(&mut self, router: NodeId, mut holdings: Holdings, context: &mut Context) {
        let mut known = std::mem::take(&mut holdings.unknown_cuts);
        known.retain(|(node, cut)| {
            let relation = self.continuity.check(*node, *cut);
            matches!(relation, Relation::Within | Relation::Overridden) && cut.epoch < holdings.seen.epoch
        });
        if self.continuity.check(router, holdings.seen) != Relation::Within {
            return;
        }
        self.roll_call.hear(router, &self.proposed.topology);
        if !known.is_empty() {
            context.send(router, FromSequencer::KnownCuts(known));
        }
        holdings
            .forgotten
            .iter()
            .for_each(|(journal, index)| self.continuity.suspect_journal(*journal, *index));
        let (now, topology) = (self.clock.now, &self.proposed.topology);
        for (node, progress) in std::mem::take(&mut holdings.progress) {
            match progress {
                Progress::Storage(ranges) => {
                    self.retention.hear(node, ranges, &self.config, self.proposed.cut.epoch)
                }
                Progress::Replayed => self.retention.hear_replayed(node, self.proposed.cut.epoch),
                Progress::Checker { incarnation, epoch, arriving_bytes, grace } => {
                    let streamed = self.watermark.streamed(topology, now).unwrap_or_default();
                    self.assignment.hear(
                        PartitionOwner { node, incarnation },
                        epoch,
                        arriving_bytes,
                        streamed,
                        &self.config,
                        now,
                    );
                    self.assignment.allow(node, grace);
                }
            }
        }
        self.has_news |= !holdings.positions.is_empty();
        self.watermark.hear(router, holdings, topology, now);
    }

    pub fn hear_seen(&mut self, node: NodeId, cuts: [CutId; 2]) {
        let relations = cuts.map(|cut| self.continuity.check(node, cut));
        if relations.iter().all(|it| matches!(it, Relation::Within | Relation::Overridden)) {
            self.roll_call.hear(node, &self.proposed.topology);
        }
    }

    pub fn hear_uncovered(&mut self, replica: NodeId, answer: Uncovered) {
        let Uncovered { journal, timeline, through, later, seen } = answer;
        if timeline != self.continuity.timeline || !self.may_speak_for(replica, journal) {
            return;
        }
        self.hear_seen(replica, seen);
        let last = &self.proposed.cut;
        let is_dropped = |cut: &CutId| cut.timeline.era() == last.era && cut.epoch > last.epoch;
        if Era::of(self.term) > last.era && (later.is_some() || seen.iter().any(is_dropped)) {
            // `force-rejoin` has refused if this journal answered it. So the operator has given these commits up.
            if self.recovery.take().is_some() {
                tracing::warn!(%journal, "the override has dropped cuts, so all uncovered entries are void");
            }
        } else if let Some(recovery) = &mut self.recovery {
            later.into_iter().for_each(|basis| self.continuity.suspect_cut(replica, basis.epoch));
            recovery.hear_journal(journal, through);
        }
    }

    pub fn stop_waiting_for(&mut self, nodes: &BTreeSet<NodeId>) {
        self.recovery.iter_mut().for_each(|recovery| recovery.give_up(nodes, &self.proposed.topology));
    }

    pub fn awaited(&self) -> Awaited {
        self.recovery.as_ref().map(|recovery| recovery.awaited(&self.roll_call)).unwrap_or_default()
    }

    pub fn hear_restart(&mut self, node: NodeId) {
        self.roll_call.hear_restart(node, &self.proposed.topology);
    }

    pub fn hear_leaving(&mut self, node: NodeId, incarnation: u64) {
        self.assignment.note_leaving(PartitionOwner { node, incarnation });
    }

    pub fn hear_busy(&mut self, node: NodeId, real: Time) {
        self.clock.advance(real);
        self.assignment.note_busy(node, self.clock.now);
    }

    pub fn hear_pong(&mut self, from: NodeId, is_behind: bool) {
        self.assignment.paths.hear_pong(from, is_behind, self.clock.now);
    }

    pub fn hear_relayed_pong(&mut self, checker: NodeId, relay: NodeId) {
        self.assignment.full_links.hear(checker, relay, self.clock.now);
    }

    pub fn hear_pace(&mut self, from: NodeId, pace: Pace, context: &mut Context) {
        if self.proposed.topology.journals.contains_key(&pace.journal) {
            self.pacer.hear(pace, context.now);
        }
        if let Some(sent) = pace.sent {
            context.send(from, FromSequencer::Clock { sent, arrived: context.now });
        }
    }

    /// A replica that is being replaced is no longer listed with its journal, but may still lead it.
    fn may_speak_for(&self, replica: NodeId, journal: JournalId) -> bool {
        let topology = &self.proposed.topology;
        let is_replica = topology.nodes.get(&replica).is_some_and(|spec| spec.role == Role::Journal);
        is_replica && topology.journals.contains_key(&journal)
    }

    pub fn hear_digests(&mut self, replica: NodeId, journal: JournalId, digests: &[BatchDigest]) {
        if !self.may_speak_for(replica, journal) {
            return;
        }
        for digest in digests {
            if !self.digests.hear(journal, *digest) {
                self.continuity.suspect_journal(journal, digest.position.index);
            }
        }
    }

    pub fn hear_journal(
        &mut self,
        replica: NodeId,
        journal: JournalId,
        position: Position,
        term_follows: Position,
    ) {
        if self.may_speak_for(replica, journal) {
            let covered = self.proposed.cut.position(journal);
            // The entries of a later term come after all committed entries of earlier ones.
            if position.term > covered.term
                && (term_follows.index < covered.index || term_follows.term < covered.term)
            {
                return self.continuity.suspect_journal(journal, covered.index);
            }
            self.has_news |= self.watermark.hear_journal(journal, position);
        }
    }

    pub fn consider(&mut self, topology: Arc<Topology>, oldest: &Cut) {
        if self.recovery.is_some() {
            return;
        }
        let (mut topology, State { topology: current, cut: newest, .. }) =
            (Arc::unwrap_or_clone(topology), &self.proposed);
        self.slot_changes.rebase(&mut topology, current);
        if !proposal::keep_journals(&mut topology, current, oldest, newest)
            || !self.retention.keep_needed_replicas(&mut topology, current, self.verdict.unneeded)
        {
            return;
        }
        match proposal::check(&topology, current, oldest, newest) {
            // Its proposer will repeat it.
            Ok(())
                if proposal::begins_generation(&topology, current)
                    && self.is_too_soon(&topology.checkers) =>
            {
                tracing::debug!(
                    version = topology.version,
                    "refused a topology: locks may still be on their way"
                )
            }
            Ok(()) => {
                self.next_topology = Some(match self.next_topology.take() {
                    Some(first) => proposal::combine(first, topology, current),
                    None => topology,
                });
                // Its partitions are put right before it is cut, or that would take a second generation.
                self.review_at = Time::ZERO;
            }
            Err(reason) => tracing::debug!(version = topology.version, "refused a topology: {reason}"),
        }
    }

    /// Whether a new generation with these `partitions` has to wait.
    fn is_too_soon(&self, partitions: &RangeMap<Option<PartitionOwner>>) -> bool {
        let current = &self.proposed.topology;
        self.assignment.is_too_soon(
            current,
            *partitions != current.checkers,
            self.next_epoch(),
            self.clock.now,
        )
    }

    fn next_epoch(&self) -> Epoch {
        self.first_epoch.after(self.clock.now - Time::ZERO).max(Epoch(self.proposed.cut.epoch.0 + 1))
    }

    pub fn note_commit(&mut self, cut: &Cut, losses: &mut Losses) {
        self.continuity.note_commit(cut.epoch, losses);
        let proposed = self.proposed.cut.epoch;
        assert!(
            cut.epoch <= proposed,
            "{} is committed under a leader that has proposed {proposed}",
            cut.epoch
        );
        if cut.topology.is_some() {
            self.notify_at = Time::ZERO;
        }
    }

    pub fn tick(
        &mut self,
        group: &mut Group,
        history: &History,
        losses: &mut Losses,
        context: &mut Context,
    ) -> Result<Time, Fatal> {
        if let Some(wake) = self.recover(group, history, losses, context)? {
            self.clock.stop();
            return Ok(wake);
        }
        if self.continuity.is_in_doubt() || !losses.cuts.is_empty() {
            // Nothing is ordered, moved or trimmed. The only cuts are those that settle a doubt.
            self.next_topology = None;
            if self.continuity.needs_a_cut() && may_propose(group) {
                self.cut(self.proposed.cut.positions.clone(), group);
            }
            self.clock.stop();
            return Ok(Time::NEVER);
        }
        let now = self.clock.now;
        if now >= self.review_at {
            self.review(context);
            // The heir is to find any new partitions in the log.
            if self.next_topology.is_none()
                && let Some(heir) = self.assignment.paths.heir(&self.proposed.topology, now)
            {
                group.hand_over_to(heir);
            }
        }
        if now >= self.notify_at {
            self.notify_journals(group, history, context)?;
        }
        if !may_propose(group) {
            self.clock.stop();
            return Ok(Time::NEVER);
        }
        let next_cut = self.cut_if_due(losses, group, context.now);
        let is_busy = self.covered_at.is_some_and(|at| now - at < Cut::IDLE_INTERVAL);
        Ok(self.clock.run_until(if is_busy { next_cut.min(now + BUSY_SLEEP) } else { next_cut }))
    }

    /// Returns when to look again, for as long as no other cut may be made.
    fn recover(
        &mut self,
        group: &mut Group,
        history: &History,
        losses: &mut Losses,
        context: &mut Context,
    ) -> Result<Option<Time>, Fatal> {
        let Some(recovery) = &mut self.recovery else { return Ok(None) };
        if recovery.settle_doubts(&mut self.continuity, group, losses) || !losses.cuts.is_empty() {
            return Ok(Some(Time::NEVER));
        }
        if !losses.is_empty() {
            // A journal has forgotten, so nothing more is covered. Empty cuts let the data be read.
            self.recovery = None;
            return Ok(None);
        }
        let awaited = recovery.awaited(&self.roll_call);
        if awaited.is_empty() && may_propose(group) {
            let positions = recovery.positions(&self.proposed.cut);
            self.cut(positions, group);
            return Ok(self.recovery.is_some().then_some(Time::NEVER));
        }
        if context.now < recovery.call_at {
            return Ok(Some(recovery.call_at));
        }
        recovery.call(&awaited, self.continuity.timeline, &self.proposed, &self.digests, context);
        let next_call = recovery.call_at;
        // A replica whose topology is old may not know whom to show its cut.
        self.notify_journals(group, history, context)?;
        Ok(Some(next_call))
    }

    fn review(&mut self, context: &mut Context) {
        let (now, State { cut, topology, .. }) = (self.clock.now, &self.proposed);
        self.review_at = now + Cut::IDLE_INTERVAL / 4;
        if self.tick_of.replace(topology.version) != Some(topology.version) {
            self.tick = self.config.tick.unwrap_or_else(|| topology.tick());
        }
        let mut verdict = self.retention.judge(topology, &self.config, cut.epoch);
        if self.next_topology.as_ref().is_some_and(|next| next.ranges != topology.ranges) {
            // The next cut may drop the replicas that this verdict counts on.
            (verdict.unwanted, verdict.unneeded) = (self.verdict.unwanted, self.verdict.unneeded);
        }
        if verdict.throttled != self.verdict.throttled {
            tracing::info!(keys = ?verdict.throttled.spans(), "holding back writes wherever two replicas are behind");
        }
        if verdict.unneeded > self.verdict.unneeded {
            // A full journal refuses appends until it hears of this.
            self.notify_at = Time::ZERO;
        }
        // What was once durable stays trimmable, even if a replica has since lost its disk.
        let unwanted = verdict.unwanted.max(self.verdict.unwanted);
        self.verdict = Verdict { unwanted, unneeded: verdict.unneeded.max(unwanted), ..verdict };
        if self.next_topology.is_none() {
            let words =
                self.retention.tend_stragglers(topology, self.verdict.unneeded, &self.config, cut.epoch);
            words.into_iter().for_each(|(node, word)| context.send(node, word));
        }
        if self.watermark.streamed(topology, now).is_none() {
            self.assignment.excuse_the_healthy(&self.config, now);
        }
        self.assignment.review_paths(topology, &self.config, now, context);
        let has_commits = self.covered_at.is_some_and(|at| now - at < timing::DOZE_AFTER);
        self.assignment.review_links(has_commits, topology, &self.config, now, context);
        self.assignment.review_heirs(topology, &self.config, now, context);
        if let Some(missing) = self.roll_call.call(topology, self.term, context) {
            self.next_topology
                .get_or_insert_with(|| Topology::clone(topology))
                .awaited
                .retain(|it| missing.contains(it));
        }
        let next = self.next_topology.as_ref().unwrap_or(topology);
        // Partitions that an accepted proposal has redrawn, or whose checkers it has removed, must be assigned in any case.
        let may_stay = next.checkers == topology.checkers
            && next.checkers.values().flatten().all(|owner| next.nodes.contains_key(&owner.node));
        if let Some(partitions) = self.assignment.review(next, now)
            && !(may_stay && self.is_too_soon(&partitions))
        {
            self.next_topology.get_or_insert_with(|| Topology::clone(topology)).checkers = partitions;
        }
        // While nothing commits, a slow checker keeps nobody waiting for long, and placement sees to it.
        if self.next_topology.is_none()
            && self.covered_at.is_some_and(|at| now - at < timing::STEP_TIMEOUT)
            && !self.assignment.is_too_soon(topology, true, self.next_epoch(), now)
            && let Some(checkers) = self.assignment.flee(topology, now)
        {
            tracing::info!("moving partitions to their heirs, because their checkers are slow to answer");
            self.next_topology = Some(Topology { checkers, ..Topology::clone(topology) });
        }
    }

    /// The routers take turns at telling the journals, so one that is cut off delays nothing for long.
    fn notify_journals(
        &mut self,
        group: &Group,
        history: &History,
        context: &mut Context,
    ) -> Result<(), Fatal> {
        self.notify_at = self.clock.now + self.config.trim_interval;
        let routers: Vec<_> = self.watermark.live_routers(self.clock.now).collect();
        let Some(turn) = self.notices.checked_rem(routers.len()) else { return Ok(()) };
        self.notices += 1;
        let unwanted = history.at(self.verdict.unwanted, group)?;
        let unneeded = history.at(self.verdict.unneeded, group)?;
        assert!(
            unwanted.epoch <= unneeded.epoch,
            "{} would be trimmed, with {} durable",
            unwanted.epoch,
            unneeded.epoch
        );
        let trim = |journal| Trim {
            unwanted: unwanted.position(journal).index,
            unneeded: unneeded.position(journal).index,
        };
        let trims = history.newest.topology.journals.keys().map(|&journal| (journal, trim(journal)));
        context.send(routers[turn], FromSequencer::Trim(trims.collect()));
        Ok(())
    }

    /// Returns when to look again.
    fn cut_if_due(&mut self, losses: &Losses, group: &mut Group, real_time: Time) -> Time {
        let (now, State { cut: last, topology, .. }) = (self.clock.now, &self.proposed);
        let latest = self.proposed_at + Cut::IDLE_INTERVAL;
        let must_cut = now >= latest || self.next_topology.is_some() || topology.has_just_recovered;
        if !must_cut && !self.has_news {
            return latest;
        }
        let tick = self.tick.max(self.least_tick);
        let is_open =
            |(journal, _): &(JournalId, u64)| topology.journals.get(journal).is_some_and(|it| it.open);
        let wait = self.pacer.wait(self.watermark.journals_beyond(last).filter(is_open), tick, real_time);
        let earliest = wait.map_or(self.proposed_at + tick, |wait| now + wait);
        // Between regions, cuts that came any faster would fill the pipeline, and the clock would mostly stand still.
        let spacing = topology.distance.min(timing::FAILURE_TIMEOUT) / (MOST_CUTS_IN_FLIGHT as u32 - 2);
        let earliest = earliest.max(self.proposed_at + spacing);
        if now < earliest {
            return earliest;
        }
        self.has_news = false;
        let is_waiting = self.voids_entries && self.config.calls_roll || !topology.awaited.is_empty();
        // If only a journal has forgotten, the cuts are still the true ones. They go on empty, so that the data can be read.
        let takes_commits =
            losses.is_empty() && topology.standing != protocol::Standing::Sealed && !is_waiting;
        let positions = match takes_commits && self.watermark.has_heard_every_shard {
            true => self.watermark.positions(last, topology, now),
            false => last.positions.clone(),
        };
        let covers_more = positions != last.positions;
        if covers_more {
            self.covered_at = Some(now);
            let moved = positions.iter().filter(|(journal, position)| last.position(*journal) != *position);
            self.pacer.note_cut(moved.count(), real_time);
        }
        if must_cut || covers_more {
            self.cut(positions, group);
        }
        self.proposed_at + Cut::IDLE_INTERVAL
    }

    fn cut(&mut self, mut positions: Vec<(JournalId, Position)>, group: &mut Group) {
        let State { cut: last, topology: current, .. } = &self.proposed;
        let recovers = self.recovery.is_some();
        // Whatever a forgotten cut has committed is in time for this epoch.
        let epoch = if recovers { last.epoch.next() } else { self.next_epoch() };
        for &(journal, new) in &positions {
            let old = last.position(journal);
            assert!(
                old.index <= new.index && old.term <= new.term,
                "a cut would take {journal} from {old:?} to {new:?}"
            );
        }
        let may_change_schema = positions != last.positions
            && (recovers || self.watermark.may_change_schema(current, self.clock.now));
        let schema_changed = if may_change_schema { epoch } else { last.schema_changed };
        // Only an override makes a term leap.
        let era = Era::of(self.term);
        if era > current.era() {
            let next = self.next_topology.get_or_insert_with(|| Topology::clone(current));
            next.past_eras.insert(current.era(), last.epoch);
        }
        let voids_entries = !recovers && std::mem::take(&mut self.voids_entries);
        if voids_entries {
            let next = self.next_topology.get_or_insert_with(|| Topology::clone(current));
            if self.config.calls_roll {
                next.awaited = roll_call::witnesses(current);
            }
        }
        let lists_start = std::mem::take(&mut self.lists_start);
        if lists_start || recovers {
            self.next_topology.get_or_insert_with(|| Topology::clone(current));
        }
        let topology = self.next_topology.take().map(|mut next| {
            proposal::stamp(&mut next, current, self.continuity.timeline, epoch, voids_entries);
            proposal::list_starts(&mut next, current, lists_start);
            next.has_just_recovered = recovers;
            next.succession = self.assignment.succession(current, &next, self.clock.now);
            positions.retain(|(journal, _)| next.journals.contains_key(journal));
            if next.checkers != current.checkers {
                self.assignment.moved_at = epoch;
            }
            if next.shards != current.shards {
                self.watermark.shards_changed();
            }
            next
        });
        let generation = topology.as_ref().unwrap_or(current).generation;
        let topology = topology.map(|next| Arc::new(Difference::between(current, next)));
        let Verdict { throttled, unwanted, .. } = self.verdict.clone();
        let cut = self.continuity.link(Cut {
            previous: last.epoch,
            epoch,
            era,
            generation,
            positions,
            schema_changed,
            topology,
            throttled,
            unwanted,
            link: Default::default(),
        });
        if group.propose(cut.to_stored_with(&self.digests.cover(&cut))).is_some() {
            self.continuity.note_proposal(&cut);
            // Whoever a recovery has heard is not called again.
            self.config.calls_roll &= self.recovery.take().is_none();
            let next = self.proposed.after(Arc::new(cut));
            if next.cut.topology.is_some() {
                self.slot_changes.note(&self.proposed.topology, &next.topology);
            }
            self.proposed = next;
        }
        self.proposed_at = self.clock.now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::NodeSpec;

    #[test]
    fn a_cold_start_calls_the_roll_although_its_topology_names_no_checker() {
        let mut topology = Topology { cluster_version: ClusterVersion::NEWEST, ..Topology::empty(1) };
        let gateway = topology.add_node(NodeSpec::new(Role::Gateway, "b:1", "b"));
        let start_at = |epoch| {
            let cut = Arc::new(Cut {
                previous: Epoch(0),
                epoch,
                era: Era::default(),
                generation: topology.generation,
                positions: Vec::new(),
                schema_changed: Epoch(0),
                topology: None,
                throttled: Default::default(),
                unwanted: Epoch(0),
                link: Default::default(),
            });
            let state = State { cut, topology: Arc::new(topology.clone()), timelines: Vec::new() };
            let config = Config { calls_roll: true, ..Config::default() };
            let mut context = Context::new(NodeId(9), 0, std::task::Waker::noop().clone());
            let leader =
                Leader::new(2, &History::beginning_with(state), None, Start::Cold, &config, &mut context);
            (leader.awaited().nodes, leader.voids_entries)
        };
        assert_eq!(start_at(Epoch(100)), (BTreeSet::from([gateway]), true));
        assert_eq!(start_at(Epoch(0)), (BTreeSet::new(), false), "a new cluster waits for nobody");
    }
}
