//! The rule for a replica that comes back.
//!
//! A disk restored from an old copy cannot tell that it is old, so a replica without a [`crate::Witness`] starts by
//! assuming that it has forgotten votes and acknowledgements. It takes no part in Raft until:
//!
//! 1. Every other voter has granted it a new incarnation, and then told it its term and the end of its log.
//! 2. Its own disk is as up to date as the best of those. It copies from any peer that has as much, leader or not.
//! 3. It has taken the highest term as one in which it has voted.
//!
//! Every quorum that it was ever part of had another member, so (1) reveals whatever it has
//! forgotten. Recovering replicas answer one another, so a group that restarts all at once recovers
//! by itself. The rule assumes that fewer than a majority of disks are lost or old at one time.
//!
//! Only the disk with a voter's latest incarnation speaks for it. So a disk that is empty, or that has had a
//! successor, first hears from the others and copies, and claims an incarnation only then.
//!
//! A damaged log may go further than any peer's. Once a peer has filled the hole, its replica appends what lies beyond,
//! and the others copy that. So one that still has such remnants does not rejoin until the peers' logs have stopped growing.

use super::Group;
use super::library::to_message;
use super::rollback_counter::first_of_incarnation;
use crate::log::Log;
use protocol::message::replication::{Base, Body, Incarnation, Raft, Status, Transfer};
use protocol::{Context, NodeId, Position, Time, timing};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A source that leaves this many rounds of probes unanswered is left for another.
const SOURCE_TIMEOUT: u64 = 4;
/// For this many rounds of probes, a disk that has had a successor listens for word that this one still runs. A round
/// counts only if all the voters answer, since the successor may be with one that does not.
const SUCCESSOR_TIMEOUT: u32 = 8;
/// A replica gives up its remnants after this many rounds of probes in which no peer's log has changed.
const REMNANTS_TIMEOUT: u64 = 20;

#[derive(Default)]
pub struct Recovery {
    /// The replica has forgotten nothing that it knows of, and has only [been out of touch](super::absence).
    pub follows_absence: bool,
    /// The incarnation that this process has claimed. From then on, only the answers that grant it count.
    claim: Option<Incarnation>,
    /// For how many rounds an earlier disk has left the place to its successor.
    rounds_yielded: u32,
    /// Its successor has been heard since this process began.
    pub is_replaced: bool,
    /// The highest that our peers know of this replica, from any of its processes.
    pub rollback_counter_told: u64,
    answers: BTreeMap<NodeId, Status>,
    /// The end of each peer's log in its latest answer, and the round of probes in which that came.
    latest: BTreeMap<NodeId, (Position, u64)>,
    round: u64,
    /// The last round in which a peer's log was seen to change.
    changed_in_round: u64,
    /// For how long the answers have been too few, or from too few sound disks.
    pub awaited: Duration,
    source: Option<NodeId>,
    highest_term: u64,
    /// Our log is believed to match the one that we copy up to here.
    copied: u64,
    /// The last piece has arrived, so the next may be asked for without waiting for `ask_at`.
    wants_piece: bool,
    pub ask_at: Time,
    /// An operator has declared that those who are silent will not come back.
    overridden: bool,
    /// The value of `awaited` at which that lapses. It was said of the peers that answered then, not of any that may come.
    override_lapses: Duration,
}

/// Raft's order of logs.
pub fn recency(position: Position) -> (u64, u64) {
    (position.term, position.index)
}

fn status_of(log: &Log) -> Status {
    let mut electorates = vec![log.members().voters.clone(), log.members_at(u64::MAX).voters.clone()];
    electorates.dedup();
    electorates.retain(|voters| !voters.is_empty());
    let (term, last, commit) = (log.ballot().term, log.last(), log.commit());
    Status { term, last, commit, electorates, granted: Incarnation::default(), is_taken: false }
}

impl Recovery {
    pub fn after_absence() -> Recovery {
        Recovery { follows_absence: true, ..Recovery::default() }
    }

    pub fn stop_waiting(&mut self) {
        (self.overridden, self.override_lapses) = (true, self.awaited + timing::STEP_TIMEOUT);
    }

    /// Drops what `peer` said under an earlier incarnation.
    pub fn forget(&mut self, peer: NodeId) {
        self.answers.remove(&peer);
        self.latest.remove(&peer);
    }

    /// The best log. It has every committed change of membership that any has.
    fn best<'a>(&'a self, own: &'a Status) -> &'a Status {
        let all = self.answers.values().chain([own]);
        all.max_by_key(|status| (recency(status.last), status.commit)).expect("we are among them")
    }

    /// Whom to copy from. Any log that is as recent as the `goal` holds all that is committed in that.
    fn choose_source(&mut self, goal: Position) -> Option<NodeId> {
        let candidates = self.latest.iter().filter(|(_, (last, _))| recency(*last) >= recency(goal));
        let source = candidates.max_by_key(|(peer, (_, round))| {
            (round + SOURCE_TIMEOUT >= self.round && self.source == Some(**peer), *round)
        });
        self.source = source.map(|(peer, _)| *peer);
        self.source
    }

    fn has_heard_enough(&self, me: NodeId, own: &Status, has_forgotten: bool) -> bool {
        let has_log = |voter: &NodeId| match *voter == me {
            true => Some(!has_forgotten),
            false => self.answers.get(voter).map(|status| !status.electorates.is_empty()),
        };
        let suffices = |voters: &Vec<NodeId>| {
            let heard = || voters.iter().filter_map(has_log);
            let with_a_log = heard().filter(|has_log| *has_log).count();
            // Each quorum must have a member that kept its log. A newcomer, which was never part of
            // one, needs no more than that, and can therefore replace a dead voter. Nor does one that has forgotten,
            // until it claims: another of four voters may have forgotten too, and has no say until it has claimed.
            let is_forced = self.overridden && !has_forgotten && 2 * with_a_log > voters.len();
            is_forced
                || 2 * with_a_log >= voters.len()
                    && (heard().count() == voters.len() || !voters.contains(&me) || has_forgotten)
        };
        let electorates = &self.best(own).electorates;
        !electorates.is_empty() && electorates.iter().all(suffices)
    }
}

impl Group {
    /// Any replica answers at any time, from memory: what it has not synced only asks more of the prober.
    pub(super) fn answer_probe(&self, to: NodeId, copy_after: Option<u64>, context: &mut Context) {
        let copy = copy_after.and_then(|index| self.piece_after(index));
        let (granted, is_taken) = (self.log().synced_incarnation(to), self.is_place_taken(to));
        let status = Box::new(Status { granted, is_taken, ..status_of(self.log()) });
        self.send(to, Body::Status { status, copy }, context);
    }

    fn piece_after(&self, index: u64) -> Option<Transfer> {
        let log = self.log();
        if index < log.base().position.index {
            return Some(Transfer::Base(log.base().clone().into()));
        }
        let index = index.min(log.last().index);
        let after = Position { index, term: log.term_at(index)? };
        let entries = log.entries(index + 1..=log.last().index, self.config.message_bytes);
        let entries = entries.map_err(|failure| log.failure.set(Some(failure))).ok()?;
        Some(Transfer::Entries { after, entries, commit: log.commit() })
    }

    pub(super) fn take_status(&mut self, from: NodeId, status: Status, copy: Option<Transfer>) {
        let (own, has_forgotten, is_earlier) =
            (status_of(self.log()), self.has_forgotten(), self.is_earlier_disk());
        let has_remnants = self.log().has_remnants();
        let Some(recovery) = &mut self.recovery else { return };
        recovery.highest_term = recovery.highest_term.max(status.term);
        recovery.is_replaced |= status.is_taken && is_earlier && recovery.claim.is_none();
        if recovery.claim.is_some_and(|claim| status.granted != claim) && !recovery.overridden {
            return;
        }
        let is_ahead = recency(status.last) > recency(own.last);
        let before = recovery.latest.insert(from, (status.last, recovery.round));
        if before.is_none_or(|(last, _)| last != status.last) {
            recovery.changed_in_round = recovery.round;
        }

        // Any answer from this process will do. Once there are enough, keep each peer's lowest, so
        // as not to chase a log that grows, nor wait for entries that a peer lost in a crash.
        let had_enough = recovery.has_heard_enough(self.config.me, &own, has_forgotten);
        let known = recovery.answers.get(&from);
        if !had_enough
            || has_remnants
            || known.is_none_or(|known| recency(status.last) <= recency(known.last))
        {
            recovery.answers.insert(from, status);
        }
        recovery.wants_piece |= !had_enough;

        // A better log holds all that is committed in ours, so it may overwrite ours.
        if let Some(piece) = copy.filter(|_| is_ahead) {
            self.copy(from, piece);
        }
    }

    fn copy(&mut self, from: NodeId, piece: Transfer) {
        let Some(recovery) = &mut self.recovery else { return };
        assert_eq!(self.raft.state, raft::StateRole::Follower, "a replica took part before it had rejoined");
        // No log may hold an entry of a later term than its replica's.
        if recovery.highest_term > self.raft.term {
            self.raft.become_follower(recovery.highest_term, raft::INVALID_ID);
        }
        let (copied, base) = match &piece {
            Transfer::Base(base) => (base.position.index, Some(Base::clone(base))),
            Transfer::Entries { after, entries, .. }
                if self.raft.raft_log.match_term(after.index, after.term) =>
            {
                let overlaps_commit = after.index < self.raft.raft_log.committed;
                (if overlaps_commit { 0 } else { after.index + entries.len() as u64 }, None)
            }
            Transfer::Entries { .. } => (0, None),
        };
        // A repeated piece must not start a second chain of requests.
        recovery.wants_piece |= copied > recovery.copied;
        recovery.copied = copied;
        let mut message = to_message(from, self.config.me, self.raft.term, Raft::Transfer(piece));
        match base {
            Some(_) => _ = self.raft.restore(message.take_snapshot()),
            None => self.raft.handle_append_entries(&message),
        }
        self.raft.msgs.clear();
        self.settle(base);
        self.counters.pieces_copied += 1;
    }

    /// Appends the next of the entries that lie beyond the log's damage, if they fit. Returns whether it did.
    fn append_remnants(&mut self) -> bool {
        let (after, commit) = (self.last(), self.committed());
        let entries = self.raft.mut_store().take_remnants(self.config.message_bytes);
        let (Some(recovery), Some(last)) = (&mut self.recovery, entries.last()) else { return false };
        recovery.highest_term = recovery.highest_term.max(last.term);
        self.copy(self.config.me, Transfer::Entries { after, entries, commit });
        true
    }

    /// Whether this disk has stood for the replica, and another has since. An empty one is meant to take over.
    fn is_earlier_disk(&self) -> bool {
        self.is_superseded() && self.own_incarnation() > Incarnation::default()
    }

    /// Asks for whatever is still missing, or ends the recovery.
    pub(super) fn recover(&mut self, context: &mut Context) {
        if self.recovery.is_none() {
            return;
        }
        let (me, disk_is_behind, has_forgotten) =
            (self.config.me, self.disk_is_behind(), self.has_forgotten());
        let (is_superseded, is_earlier) = (self.is_superseded(), self.is_earlier_disk());
        let Some(recovery) = &mut self.recovery else { return };
        if is_superseded && recovery.claim.take().is_some() {
            recovery.rounds_yielded = 0;
        }
        // A process that claimed at the same time has raised its rollback counter from where we would start, so we
        // claim again.
        recovery.claim.take_if(|claim| recovery.rollback_counter_told >= first_of_incarnation(claim.number));
        let yields = is_earlier && recovery.rounds_yielded < SUCCESSOR_TIMEOUT;
        let own = status_of(self.raft.store());
        let has_heard_enough = recovery.has_heard_enough(me, &own, has_forgotten) && !yields;
        let best = recovery.best(&own).clone();
        let is_behind = best.last != own.last;
        let has_caught_up = !is_behind && self.raft.store().unsynced_bytes() == 0;
        if has_heard_enough && recovery.claim.is_none() && (has_caught_up || !has_forgotten) {
            self.claim(context);
            return self.recover(context);
        }
        if has_heard_enough && has_caught_up && self.append_remnants() {
            return self.recover(context);
        }
        let has_remnants = self.log().has_remnants();
        let Some(recovery) = &mut self.recovery else { return };
        let awaits_more = has_remnants && recovery.round < recovery.changed_in_round + REMNANTS_TIMEOUT;
        if has_heard_enough && has_caught_up && !awaits_more {
            let mut term = recovery.highest_term.max(own.term);
            let voters = best.electorates.iter().filter(|voters| voters.contains(&me)).flatten();
            let is_silent = |voter: &NodeId| *voter != me && !recovery.answers.contains_key(voter);
            let silent = Vec::from_iter(voters.copied().filter(is_silent).collect::<BTreeSet<_>>());
            if recovery.overridden && !silent.is_empty() {
                term = self.give_up_on(&silent, term, context);
            }
            return self.rejoin(term, context);
        }

        let is_due = context.now >= recovery.ask_at;
        let mut asked: BTreeSet<NodeId> = BTreeSet::new();
        if is_due {
            // With an empty disk, whoever has spoken to us may be the only lead we have.
            asked.extend(
                best.electorates.iter().flatten().chain(&self.wanted.replicas).chain(self.peers.keys()),
            );
            // Each word of ours takes the connection from a successor, which needs time to be heard in between.
            let timing = self.config.timing;
            recovery.ask_at = context.now + if yields { timing.election } else { timing.heartbeat };
            recovery.round += 1;
            recovery.awaited = if has_heard_enough {
                Duration::ZERO
            } else {
                recovery.awaited + (recovery.ask_at - context.now)
            };
            recovery.override_lapses = recovery.override_lapses.min(recovery.awaited + timing::STEP_TIMEOUT);
            if recovery.awaited > recovery.override_lapses && std::mem::take(&mut recovery.overridden) {
                tracing::warn!("the operator's override has lapsed, since too few peers answer");
                // Some may not have granted our claim.
                recovery.answers.clear();
            }
            if yields && recovery.has_heard_enough(me, &own, has_forgotten) {
                recovery.rounds_yielded += 1;
                recovery.answers.clear();
            }
        }
        let copies = has_heard_enough && is_behind && !disk_is_behind && (is_due || recovery.wants_piece);
        let copy_after = recovery.copied.max(own.commit);
        let source = copies.then(|| recovery.choose_source(best.last)).flatten();
        if let Some(source) = source {
            asked.insert(source);
            recovery.wants_piece = false;
        }
        for peer in asked.into_iter().filter(|peer| *peer != me) {
            let copy_after = (source == Some(peer)).then_some(copy_after);
            self.send(peer, Body::Probe { copy_after }, context);
        }
    }

    fn claim(&mut self, context: &mut Context) {
        let claim = self.successor.max(self.incarnation_of(self.config.me)).next(context.random.random());
        self.raft.mut_store().raise_incarnation(self.config.me, claim);
        let Some(recovery) = &mut self.recovery else { return };
        (recovery.claim, recovery.changed_in_round) = (Some(claim), recovery.round);
        // An earlier process may have helped to commit more since these were given.
        if !recovery.overridden {
            recovery.answers.clear();
        }
    }

    fn rejoin(&mut self, term: u64, context: &mut Context) {
        assert!(
            self.last().term <= term,
            "a replica rejoins in term {term} with {:?} in its log",
            self.last()
        );
        self.recovery = None;
        self.start_rollback_counter();
        self.raft.become_follower(term, raft::INVALID_ID);
        // A vote for ourselves in a term that we will never campaign in is a vote for nobody else.
        self.raft.vote = self.raft.id;
        self.settle(None);
        self.rejoined_at = self.log().written();
        // Replicas that start together rejoin up to a probe apart, and the preferred one should win.
        self.expect_no_leader(2 * self.config.timing.heartbeat, context);
        self.counters.rejoins += 1;
        tracing::info!(term, last = self.last().index, "caught up with the group");
    }
}
