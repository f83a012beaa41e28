//! One replica of a Raft group.
//!
//! Invariant: a vote, a request for one, or an acknowledgement of entries leaves only when all that
//! was written before it is durable. Other messages wait only for their term to be durable, so a
//! leader's sync overlaps its followers', and two followers can commit an entry while their
//! leader's disk is slow.

mod absence;
mod doze;
mod election;
mod incarnation;
mod library;
mod membership;
mod peer;
mod recovery;
mod rollback_counter;
mod sync_timer;
mod tally;

pub use incarnation::{PUT_BACK, REPLACED, SUPERSEDED};
pub(crate) use recovery::recency;

use crate::log::{Ballot, Log};
use crate::{Config, Disk};
use bytes::Bytes;
use library::{node_id, raft_id};
use peer::Peer;
use protocol::message::replication::{
    Base, Body, Content, Incarnation, LogEntry, Members, Raft, Replication, Stamp, Transfer,
};
use protocol::{Context, Fatal, NodeId, Position, Report, Time, limits};
use raft::{ProgressState, StateRole};
use rand::Rng;
use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Votes and acknowledgements that wait for a sync. Any more are dropped, as a network might.
const HELD_MESSAGES: usize = limits::BACKLOG;
/// A replica whose sync takes longer is no copy to count on, although it still answers.
const LONGEST_SYNC: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Forget everything, and go on from the `state` that was given to [`Group::trim`].
    Restore { position: Position, state: Bytes },
    /// The next entry. The group's own entries have no `data`.
    Commit { position: Position, data: Bytes },
}

pub struct Group {
    config: Config,
    /// What the timing allows for a round trip between regions.
    distance: Duration,
    raft: raft::Raft<Log>,
    process_nonce: OnceCell<u64>,
    peers: BTreeMap<NodeId, Peer>,
    /// Until this is gone, the replica takes no part in Raft.
    recovery: Option<recovery::Recovery>,
    /// The log has all that the recovery learned once it is synced up to this mark.
    rejoined_at: u64,
    /// The owner's next process is to start as after a reboot.
    pub withholds_witness: bool,
    /// Since when something has waited for the disk, with no sync finishing.
    syncing_since: Option<Time>,
    disk_hangs: bool,
    sync_timer: sync_timer::SyncTimer,
    /// The latest incarnation that our peers know of this replica.
    successor: Incarnation,
    rollback_counter: rollback_counter::RollbackCounter,
    contacts: absence::Contacts,
    timers: election::Timers,
    doze: doze::Doze,
    wanted: membership::Wanted,
    /// The membership that the library has been told.
    adopted: Members,
    /// Each waits until the log is synced up to its mark.
    held: VecDeque<(u64, NodeId, Body)>,
    has_unsent_entries: bool,
    /// How far we have told the followers that our log is synced.
    announced: Position,
    /// The end of the run of indexes that the owner has reserved, with its term.
    reserved: Position,
    applied: Position,
    /// The committed entries that follow `applied`, read ahead by at most one message's worth.
    unapplied: VecDeque<(Position, Bytes)>,
    counters: Counters,
}

#[derive(Default)]
struct Counters {
    syncs: u64,
    elections_won: u64,
    hand_overs: u64,
    rejoins: u64,
    pieces_copied: u64,
    bases_installed: u64,
    member_changes: u64,
}

impl Group {
    pub fn open(config: Config, disk: Box<dyn Disk>) -> Result<Group, Fatal> {
        let log = Log::open(&config, disk)?;
        let recovery = (!log.reaches_witness(config.me)).then(Default::default);
        let adopted = log.members().clone();
        let raft_config = raft::Config {
            id: raft_id(config.me),
            applied: log.commit(),
            pre_vote: true,
            check_quorum: true,
            max_size_per_msg: config.message_bytes,
            max_inflight_msgs: config.messages_in_flight,
            // Followers learn what is committed from the next entry or heartbeat.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let raft = raft::Raft::new(&raft_config, log, &slog::Logger::root(slog::Discard, slog::o!()));
        Ok(Group {
            config,
            distance: Duration::ZERO,
            raft: raft.map_err(|error| Fatal(error.to_string()))?,
            process_nonce: OnceCell::new(),
            peers: BTreeMap::new(),
            recovery,
            rejoined_at: 0,
            withholds_witness: false,
            syncing_since: None,
            disk_hangs: false,
            sync_timer: Default::default(),
            successor: Incarnation::default(),
            rollback_counter: Default::default(),
            contacts: Default::default(),
            timers: Default::default(),
            doze: Default::default(),
            wanted: Default::default(),
            adopted,
            held: VecDeque::new(),
            has_unsent_entries: false,
            announced: Position::default(),
            reserved: Position::default(),
            applied: Position::default(),
            unapplied: VecDeque::new(),
            counters: Counters::default(),
        })
    }

    /// Says who the replicas should be, the preferred leader first. Older versions are ignored.
    pub fn want(&mut self, version: u64, replicas: &[NodeId]) {
        if version >= self.wanted.version {
            let heartbeats = if self.wanted.replicas == replicas { self.wanted.heartbeats } else { 0 };
            self.wanted = membership::Wanted { version, replicas: replicas.to_vec(), heartbeats };
        }
    }

    /// Says how far apart the replicas may be. TCP takes a round trip to make up for a lost packet, or to widen its window
    /// for a burst, and a leader's heartbeats wait behind that.
    pub fn allow_for(&mut self, distance: Duration) {
        let allowed = std::mem::replace(&mut self.distance, distance.min(protocol::timing::STEP_TIMEOUT));
        self.config.timing.election = self.config.timing.election - 2 * allowed + 2 * self.distance;
    }

    /// Prepares for this process to stop: it passes on the leadership, and never takes it again.
    pub fn hand_over(&mut self) {
        self.timers.retiring = true;
    }

    /// Has a leader try once to pass the leadership to `heir`, if that is fit for it just now.
    pub fn hand_over_to(&mut self, heir: NodeId) {
        self.timers.heir = Some(heir);
    }

    /// An operator's override, for a restarted replica whose peer is gone for good: it rejoins on
    /// the word of those who answer. It has no effect on one that [`Self::has_forgotten`]. An old disk that cannot
    /// tell may lose commits by it. It lapses after a second in which too few answer.
    pub fn stop_waiting_for_peers(&mut self) {
        if let Some(recovery) = &mut self.recovery {
            tracing::warn!("rejoining without word from every peer, as an operator asked");
            recovery.stop_waiting();
        }
    }

    pub fn receive(&mut self, from: NodeId, message: Replication, context: &mut Context) {
        if from.is_visitor() || from == self.config.me {
            return;
        }
        self.watch_for_absence(Some(from), context.now);
        if !matches!(
            message.body,
            Body::Doze { .. }
                | Body::Raft {
                    message: Raft::Heartbeat { .. } | Raft::HeartbeatReply { .. } | Raft::Transfer(_),
                    ..
                }
        ) {
            self.rouse(context);
        }
        if self.peer(from).observe(message.from) {
            self.forget(from, context);
            self.peer(from).roll_sum = None;
        }
        let is_believed = message.to == Some(self.stamp_for(from, context));
        self.watch_for_duplicates(from, message.from.process_nonce, message.incarnation, is_believed);
        let is_put_back = self.compare_rollback_counters(from, &message);
        if !is_believed {
            // Any message tells the sender our stamp, and this one also answers a first probe.
            return self.answer_probe(from, None, context);
        }
        self.take_roll(from, message.incarnation, message.roll, context);
        let is_outdated = message.incarnation < self.incarnation_of(from);
        if !is_outdated {
            self.take_rollback_counters(from, message.rollback_counters, &message.body, context.now);
        }
        match message.body {
            Body::Probe { copy_after } => self.answer_probe(from, copy_after, context),
            Body::Status { .. } if is_outdated => {}
            Body::Status { status, copy: Some(piece) } if self.has_rejoined() && !is_put_back => {
                self.take_from_follower(from, &status, piece)
            }
            Body::Status { status, copy } => self.take_status(from, *status, copy),
            // The answer tells it that it has been replaced, or put back.
            _ if is_outdated || is_put_back => self.answer_probe(from, None, context),
            _ if !self.has_rejoined() => {}
            Body::Raft { term, message } => self.step(from, term, message, context),
            Body::Resign { term } if term == self.term() => self.disconnected(from, context),
            Body::Resign { .. } | Body::Rouse => {}
            Body::Doze { term } => self.hear_doze(from, term),
            Body::Synced(last) => self.peer(from).synced = last,
        }
    }

    pub fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        if self.peers.contains_key(&peer) {
            self.rouse(context);
        }
        if self.leader() == Some(peer) {
            self.expect_no_leader(self.config.timing.heartbeat / 4, context);
            self.raft.leader_id = raft::INVALID_ID;
        }
        if let Some(progress) = self.raft.mut_prs().get_mut(raft_id(peer))
            && progress.state == ProgressState::Replicate
        {
            progress.become_probe();
        }
    }

    /// Drops all that rests on what an earlier process of `peer` held.
    fn forget(&mut self, peer: NodeId, context: &mut Context) {
        self.disconnected(peer, context);
        self.peer(peer).synced = Position::default();
        self.raft.msgs.retain(|message| message.to != raft_id(peer));
        self.held.retain(|(_, to, _)| *to != peer);
        let next_index = self.last().index + 1;
        if let Some(progress) = self.raft.mut_prs().get_mut(raft_id(peer)) {
            *progress = raft::Progress::new(next_index, self.config.messages_in_flight);
        }
    }

    fn step(&mut self, from: NodeId, term: u64, message: Raft, context: &mut Context) {
        let base = match &message {
            // The library takes a message without a term for a command from its owner.
            _ if term == 0 => return,
            Raft::TakeOver if self.timers.retiring => return,
            Raft::Transfer(_) if self.disk_is_behind() => return,
            Raft::Transfer(Transfer::Base(base)) => Some(Base::clone(base)),
            _ => None,
        };
        self.before_step(from, &message, context);
        let message = library::to_message(from, self.config.me, term, message);
        let kind = message.msg_type;
        self.raft.step(message).expect("the library refuses only proposals");
        self.settle(base);
        self.after_step(from, term, kind, context);
    }

    /// Moves whatever the library has changed into the log. `base` is the one it was just offered.
    fn settle(&mut self, base: Option<Base>) {
        if let Some(change) = self.log().pending_change().filter(|_| self.raft.state == StateRole::Leader) {
            self.limit_commit(change);
        }
        let ballot = Ballot { term: self.raft.term, vote: node_id(self.raft.vote) };
        let raft_log = &mut self.raft.r.raft_log;
        raft_log.store.set_state(ballot, raft_log.store.commit());
        if let Some(base) = base.filter(|_| raft_log.unstable_snapshot().is_some()) {
            raft_log.stable_snap(base.position.index);
            raft_log.store.install(base);
            self.adopted = Members::default();
            self.counters.bases_installed += 1;
        }
        for entry in &raft_log.unstable.entries {
            raft_log.store.append(entry.index, library::from_entry(entry.clone()), raft_log.committed);
        }
        if !raft_log.unstable.entries.is_empty() {
            let last = raft_log.store.last();
            raft_log.stable_entries(last.index, last.term);
        }
        raft_log.store.set_state(ballot, raft_log.committed);
        // All that the library wants applied is the membership, and that happens right here.
        raft_log.applied = raft_log.committed;
        if self.adopted != *self.log().members() {
            self.adopt_members();
            self.settle(None);
        }
    }

    /// Notices a finished sync, and what that commits.
    pub fn poll(&mut self, context: &mut Context) -> Result<(), Fatal> {
        if self.has_another_history() && !self.raft.mut_store().make_commit_durable(self.config.me)? {
            // Were it to stop now, its next process would take the lost commits for entries that never counted.
            return Ok(());
        }
        self.watch_for_absence(None, context.now);
        let outcome = self.stop_if_superseded().and_then(|()| self.take_sync(context));
        self.advance_rollback_counter(context);
        // Whatever rests on that sync leaves only after this turn.
        let is_sound = outcome.is_ok() && self.recovery.is_none() && self.log().synced() >= self.rejoined_at;
        let had_every_peer = self.had_every_peer();
        self.raft.mut_store().bear_witness(
            self.config.me,
            is_sound && !self.withholds_witness,
            had_every_peer,
        )?;
        outcome?;
        if is_sound {
            self.raft.mut_store().dispose_of_stranded_files();
        }
        self.syncing_since =
            self.syncing_since.or(Some(context.now)).filter(|_| self.log().unsynced_bytes() > 0);
        self.disk_hangs = self.syncing_since.is_some_and(|since| context.now - since > LONGEST_SYNC);
        self.count_syncs();
        self.recover(context);
        Ok(())
    }

    fn take_sync(&mut self, context: &mut Context) -> Result<(), Fatal> {
        if let Some((last, has_incarnations)) = self.raft.mut_store().poll()? {
            (self.timers.beats_without_sync, self.syncing_since) = (0, None);
            self.raft.on_persist_entries(last.index, last.term);
            self.settle(None);
            self.announce_sync(last, context);
            if has_incarnations {
                // Our own claim may now be told, or another's has been granted.
                self.peers.keys().for_each(|peer| self.answer_probe(*peer, None, context));
            }
        }
        Ok(())
    }

    pub fn next_event(&mut self) -> Result<Option<Event>, Fatal> {
        let Base { position, state, .. } = self.raft.store().base();
        if self.applied.index < position.index {
            self.applied = *position;
            self.unapplied.clear();
            return Ok(Some(Event::Restore { position: *position, state: state.clone() }));
        }
        if self.unapplied.is_empty() && self.applied.index < self.committed() {
            let indexes = self.applied.index + 1..=self.committed();
            self.unapplied = self.log().commands(indexes, self.config.message_bytes)?.into();
        }
        let Some((position, data)) = self.unapplied.pop_front() else { return Ok(None) };
        assert_eq!(position.index, self.applied.index + 1, "the committed entries have a gap");
        assert!(self.applied.term <= position.term, "{position:?} is committed after {:?}", self.applied);
        self.applied = position;
        Ok(Some(Event::Commit { position, data }))
    }

    /// For an owner that keeps no state: counts all that is committed as applied, without reading it.
    pub fn skip_events(&mut self) {
        let index = self.committed();
        assert!(self.applied.index <= index, "{:?} was applied, and only {index} is committed", self.applied);
        self.applied = Position { index, term: self.term_at(index).expect("the commit index is in the log") };
        self.unapplied.clear();
    }

    /// Appends a command, unless this replica does not lead or is handing over. It is committed if
    /// an [`Event::Commit`] names the same position.
    pub fn propose(&mut self, data: Bytes) -> Option<Position> {
        self.append(Content::Command(data))
    }

    /// Sets aside the next `count` indexes for the owner's proposals, and returns the last. While
    /// this replica leads, it puts no entry of its own among them and does not hand over.
    pub fn reserve(&mut self, count: u64) -> u64 {
        assert!(!self.has_reservation(), "the indexes up to {:?} are reserved already", self.reserved);
        self.reserved = Position { index: self.last().index + count, term: self.term() };
        self.reserved.index
    }

    /// Whether the owner has yet to fill indexes that it has [reserved](Self::reserve).
    pub fn has_reservation(&self) -> bool {
        self.reserved.term == self.term() && self.reserved.index > self.last().index
    }

    fn append(&mut self, content: Content) -> Option<Position> {
        let term = self.leading().filter(|_| !self.is_handing_over())?;
        let entry = library::to_entry(self.last().index + 1, LogEntry { term, content });
        assert!(self.raft.append_entry(&mut [entry]), "the library was given no limit");
        self.settle(None);
        self.has_unsent_entries = true;
        Some(self.last())
    }

    /// Ends the turn, and returns when the next is due.
    pub fn flush(&mut self, context: &mut Context) -> Time {
        let mut next = Time::NEVER;
        if self.recovery.is_none() && !self.has_another_history() {
            self.change_members();
            if std::mem::take(&mut self.has_unsent_entries) && self.raft.state == StateRole::Leader {
                self.raft.bcast_append();
            }
            self.run_timers(context);
            self.send_raft_messages(context);
            next = self.timers.next.min(self.settle_among_followers(context));
            next = next.min(self.probe_silent_peers(context));
        }
        let has_begun_sync = self.raft.mut_store().submit(&context.waker);
        self.counters.syncs += u64::from(has_begun_sync);
        self.sync_timer.observe(has_begun_sync, self.log().unsynced_bytes() > 0, context.now);
        self.recovery.as_ref().map_or(next, |recovery| recovery.ask_at)
    }

    fn send_raft_messages(&mut self, context: &mut Context) {
        for message in std::mem::take(&mut self.raft.msgs) {
            let (Some(to), term) = (node_id(message.to), message.term) else { continue };
            let message = library::from_message(message, self.log());
            let promises =
                matches!(message, Raft::Accepted { .. } | Raft::Vote { .. } | Raft::RequestVote { .. });
            let body = Body::Raft { term, message };
            let mark = if promises { self.log().written() } else { self.log().ballot_written() };
            if mark <= self.log().synced() && (!promises || self.held.is_empty()) {
                self.send(to, body, context);
            } else if self.held.len() < HELD_MESSAGES {
                self.held.push_back((mark, to, body));
            }
        }
        let synced = self.log().synced();
        while let Some((_, to, body)) = self.held.pop_front_if(|(mark, ..)| *mark <= synced) {
            self.send(to, body, context);
        }
    }

    fn send(&self, to: NodeId, body: Body, context: &mut Context) {
        let (from, stamp) = (self.stamp_for(to, context), self.peers.get(&to).and_then(|peer| peer.stamp));
        let (incarnation, roll) = (self.own_incarnation(), self.roll_for(to));
        let rollback_counters = self.rollback_counters_for(to, &body);
        context.send(to, Replication { from, to: stamp, incarnation, roll, rollback_counters, body });
    }

    fn stamp_for(&self, peer: NodeId, context: &mut Context) -> Stamp {
        let process_nonce = *self.process_nonce.get_or_init(|| context.random.random());
        Stamp { process_nonce, changes: self.peers.get(&peer).map_or(0, |peer| peer.changes) }
    }

    fn peer(&mut self, id: NodeId) -> &mut Peer {
        self.peers.entry(id).or_default()
    }

    fn log(&self) -> &Log {
        self.raft.store()
    }

    /// While it is, entries from other replicas are dropped, which bounds the memory they take.
    fn disk_is_behind(&self) -> bool {
        self.log().unsynced_bytes() > 4 * self.config.messages_in_flight as u64 * self.config.message_bytes
    }

    /// Replaces the log up to `index`, which has been applied, by the owner's `state` as of there.
    pub fn trim(&mut self, index: u64, state: Bytes) {
        assert!(index <= self.applied.index, "cannot trim to {index} with {:?} applied", self.applied);
        // Should the bad record be read rightly another time, the files beyond it need all those before it.
        let is_cut_short = self.recovery.is_some() && self.log().has_remnants();
        if index > self.base().index && !is_cut_short {
            self.raft.mut_store().trim(index, state);
        }
    }

    /// Replaces [`Self::base_state`] and trims nothing, for an owner whose state is no summary of the entries.
    /// The commit index reaches the disk with it.
    pub fn restate(&mut self, state: Bytes) {
        self.raft.mut_store().restate(state);
    }

    /// The entries from index `from` on, committed or not: the first, and as many more as fit in
    /// `limit_bytes`. Empty if the log does not hold that index.
    pub fn read(&self, from: u64, limit_bytes: u64) -> Result<Vec<(Position, Bytes)>, Fatal> {
        self.read_through(from, u64::MAX, limit_bytes)
    }

    /// Like [`Self::read`], but stops at index `through`.
    pub fn read_through(
        &self,
        from: u64,
        through: u64,
        limit_bytes: u64,
    ) -> Result<Vec<(Position, Bytes)>, Fatal> {
        let last =
            if from > self.base().index { through.min(self.last().index) } else { return Ok(Vec::new()) };
        self.log().commands(from..=last, limit_bytes)
    }

    /// The term that this replica leads, once it has applied everything from earlier terms.
    pub fn leading(&self) -> Option<u64> {
        (self.raft.state == StateRole::Leader && self.applied.term == self.term()).then_some(self.term())
    }

    pub fn is_handing_over(&self) -> bool {
        self.raft.lead_transferee.is_some()
    }

    pub fn leader(&self) -> Option<NodeId> {
        node_id(self.raft.leader_id)
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    /// Whether its term and its log are no older than any that it has vouched for, even on a lost disk.
    pub fn has_rejoined(&self) -> bool {
        self.recovery.is_none() && !self.is_superseded() && !self.rollback_counter.is_put_back
    }

    /// Whether it has yet to rejoin, and knows that its disk is empty or is not the last that stood for it.
    pub fn has_forgotten(&self) -> bool {
        self.recovery.is_some() && (self.is_superseded() || self.last().index == 0)
    }

    /// For one that has yet to rejoin: how far its log seems to have gone, if damage has cut it short.
    pub fn end_before_damage(&self) -> Option<Position> {
        self.recovery.as_ref().and_then(|_| self.log().end_before_damage())
    }

    /// Whether this is a voter that has caught up with a leader, in a group with the wanted members.
    pub fn is_ready(&self) -> bool {
        let members = self.log().members();
        let is_settled = |wanted: &Vec<NodeId>| members.voters.iter().all(|voter| wanted.contains(voter));
        self.recovery.is_none()
            && !self.disk_hangs
            && self.leader().is_some()
            && self.applied.term == self.term()
            && members.voters.contains(&self.config.me)
            && self.wanted.for_members(members).is_none_or(is_settled)
    }

    pub fn voters(&self) -> &[NodeId] {
        &self.log().members().voters
    }

    /// Those of the last change in the log, committed or not. A replica that has missed the commit of a change, and
    /// was then replaced, must not make a majority with the voter that the change removed.
    pub fn latest_voters(&self) -> &[NodeId] {
        &self.log().members_at(u64::MAX).voters
    }

    /// The last position that has been trimmed.
    pub fn base(&self) -> Position {
        self.log().base().position
    }

    /// The state that was given to [`Self::trim`] for [`Self::base`].
    pub fn base_state(&self) -> &[u8] {
        &self.log().base().state
    }

    pub fn applied(&self) -> Position {
        self.applied
    }

    pub fn committed(&self) -> u64 {
        self.log().commit()
    }

    pub fn last(&self) -> Position {
        self.log().last()
    }

    /// No entry past this has been counted as ours towards a commit.
    pub fn synced(&self) -> u64 {
        self.log().synced_index()
    }

    pub fn term_at(&self, index: u64) -> Option<u64> {
        self.log().term_at(index)
    }

    /// The size of the entries after `index`.
    pub fn bytes_after(&self, index: u64) -> u64 {
        self.log().bytes_after(index)
    }

    /// What has been proposed but is not yet both committed and synced here. The owner bounds it.
    pub fn backlog_bytes(&self) -> u64 {
        self.bytes_after(self.committed()).max(self.log().unsynced_bytes())
    }

    pub fn disk_bytes(&self) -> u64 {
        self.log().disk_bytes()
    }

    pub fn metrics(&self) -> Vec<(String, u64)> {
        let damaged = self.end_before_damage().unwrap_or_default();
        let metrics = [
            ("raft_term", self.term()),
            ("raft_base_index", self.base().index),
            ("raft_commit_index", self.committed()),
            ("raft_disk_bytes", self.disk_bytes()),
            ("raft_voters", self.voters().len() as u64),
            ("raft_recovering", self.recovery.is_some().into()),
            (Report::OUT_OF_TOUCH, self.was_out_of_touch().into()),
            ("raft_forgotten", self.has_forgotten().into()),
            ("raft_awaiting_peers_seconds", self.recovery.as_ref().map_or(0, |it| it.awaited.as_secs())),
            (Report::DISK_HANGS, self.disk_hangs.into()),
            (Report::SYNC_TIME, self.sync_timer.mean().as_micros() as u64),
            ("raft_last_index", self.last().index),
            ("raft_last_term", self.last().term),
            ("raft_damaged_index", damaged.index),
            ("raft_damaged_term", damaged.term),
            ("raft_syncs_total", self.counters.syncs),
            ("raft_written_bytes_total", self.log().written()),
            ("raft_elections_won_total", self.counters.elections_won),
            ("raft_hand_overs_total", self.counters.hand_overs),
            ("raft_rejoins_total", self.counters.rejoins),
            ("raft_pieces_copied_total", self.counters.pieces_copied),
            ("raft_bases_installed_total", self.counters.bases_installed),
            ("raft_member_changes_total", self.counters.member_changes),
        ];
        metrics.map(|(name, value)| (name.to_owned(), value)).into()
    }
}
