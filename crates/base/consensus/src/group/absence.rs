//! The rule for a replica that has been out of touch.
//!
//! Its two peers may have committed meanwhile. If one of them has since been put back with its memory, to a moment within
//! that silence, no [rollback counter](super::rollback_counter) here shows it, and only the other peer could tell.
//!
//! Invariant: a replica that has been out of touch for [`crate::Config::longest_silence`] takes no part until it has heard
//! from every voter, as after a reboot. It is spared that if a voter had fallen silent well before the others, since
//! those could commit nothing without it. The clock decides only when to wait.

use super::Group;
use super::recovery::Recovery;
use protocol::message::replication::Body;
use protocol::{Context, NodeId, Time, timing};
use std::collections::BTreeMap;
use std::time::Duration;

/// Peers that fall silent within this time of each other count as lost together.
const TOGETHER: Duration = timing::STEP_TIMEOUT;

#[derive(Default)]
pub struct Contacts {
    /// When each voter will have been silent for too long. One that has never been heard has no entry.
    lapses: BTreeMap<NodeId, Time>,
    /// Likewise for whoever leads.
    leaders_lapse: Time,
    /// When to ask the voters whether they are there, unless one is heard first.
    probe_at: Time,
    has_read_witness: bool,
}

impl Group {
    /// There is word of `peer`: its own, or that of a leader which has heard more from it.
    pub(super) fn note_contact(&mut self, peer: NodeId, now: Time) {
        let Some(limit) = self.config.longest_silence else { return };
        self.contacts.probe_at = now + TOGETHER;
        if self.leader().is_some_and(|leader| leader == peer || leader == self.config.me) {
            self.contacts.leaders_lapse = now + limit;
        }
        if self.contacts.lapses.insert(peer, now + limit).is_none() {
            let voters = self
                .raft
                .store()
                .members_at(u64::MAX)
                .voters
                .iter()
                .chain(&self.raft.store().members().voters);
            self.contacts.lapses.retain(|it, _| *it == peer || voters.clone().any(|voter| voter == it));
        }
    }

    /// The first and the last of the other voters' lapses, if this is a voter that has heard of them all.
    fn lapses(&self) -> Option<(Time, Time)> {
        let (me, mut span) = (self.config.me, None);
        for peer in self.voters().iter().filter(|voter| **voter != me) {
            let lapse = *self.contacts.lapses.get(peer)?;
            span =
                Some(span.map_or((lapse, lapse), |(first, last): (Time, Time)| {
                    (first.min(lapse), last.max(lapse))
                }));
        }
        span.filter(|_| self.voters().contains(&me))
    }

    /// Whether all the other voters were there when the last was heard.
    pub(super) fn had_every_peer(&self) -> bool {
        self.lapses().is_some_and(|(first, last)| last - first <= TOGETHER)
    }

    /// To be called in each turn, and before a message from `sender` is read, since that may have waited in a buffer.
    pub fn watch_for_absence(&mut self, sender: Option<NodeId>, now: Time) {
        let Some(limit) = self.config.longest_silence else { return };
        if !std::mem::replace(&mut self.contacts.has_read_witness, true)
            && let Some(silence) = self.log().silence_since_every_peer()
        {
            // The silence goes on from where the last process left it.
            let lapse = now + limit.saturating_sub(silence);
            self.contacts.lapses = self.voters().iter().map(|voter| (*voter, lapse)).collect();
        }
        let (None, Some((first, last))) = (&self.recovery, self.lapses()) else { return };
        // A leader tells of every voter. Without one, a replica that has heard only a follower knows nothing of the third.
        let returner = sender.filter(|it| self.contacts.leaders_lapse <= now && self.voters().contains(it));
        let lapse = returner.and_then(|it| self.contacts.lapses.get(&it)).copied().unwrap_or(last);
        if [lapse, last].into_iter().any(|lapse| lapse <= now && lapse - first <= TOGETHER) {
            tracing::warn!("out of touch for {limit:?}, and so waiting to hear from every peer");
            self.raft.become_follower(self.term(), raft::INVALID_ID);
            self.raft.msgs.clear();
            self.held.clear();
            self.recovery = Some(Recovery::after_absence());
        }
    }

    /// A peer whose sync has stalled holds back its votes, and so has nothing to say once the leader is dead. It answers a
    /// probe all the same, which shows that it has outlasted the leader. Returns when to call again.
    pub(super) fn probe_silent_peers(&mut self, context: &mut Context) -> Time {
        if self.lapses().is_none() {
            return Time::NEVER;
        }
        if context.now >= self.contacts.probe_at {
            self.contacts.probe_at = context.now + self.config.timing.heartbeat;
            for &voter in self.voters().iter().filter(|voter| **voter != self.config.me) {
                self.send(voter, Body::Probe { copy_after: None }, context);
            }
        }
        self.contacts.probe_at
    }

    /// Whether it has led, or heard a leader, within [`crate::Config::longest_silence`].
    pub fn has_heard_a_leader(&self, now: Time) -> bool {
        now < self.contacts.leaders_lapse
    }

    /// Whether it waits for its peers although its process, or its witness, has lasted.
    pub fn was_out_of_touch(&self) -> bool {
        self.recovery.as_ref().is_some_and(|it| it.follows_absence)
    }

    /// Whether it stands for the latest incarnation that has taken part, as far as it knows.
    pub(super) fn has_taken_part(&self) -> bool {
        self.recovery.is_none() || self.was_out_of_touch()
    }
}
