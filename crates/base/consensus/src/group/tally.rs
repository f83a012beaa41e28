//! Lets a follower see for itself that an entry is committed, one message before its leader can say so.
//!
//! The leader, or every voter, tells the followers how far it has synced, and each follower counts as a leader does.
//!
//! Invariant: a follower commits only what its leader would, given the same acknowledgements: an
//! entry of the current term that a majority of the voters synced during that term, and in the processes
//! that we know. A change of voters is counted by the old ones, and what follows it by the new.

use super::Group;
use super::library::to_message;
use protocol::message::replication::{Body, Raft, Status, Transfer};
use protocol::{Context, NodeId, Position, Time};
use raft::StateRole;

impl Group {
    /// The log is durable through `last`. An entry of an earlier term may yet be replaced, on
    /// however many disks it is, so nobody need hear of that.
    pub(super) fn announce_sync(&mut self, last: Position, context: &mut Context) {
        let is_news = last.term == self.term() && last != self.announced;
        if self.recovery.is_some() || !is_news {
            return;
        }
        self.announced = last;
        if self.raft.state == StateRole::Leader || self.config.followers_announce {
            self.announce(context);
        }
    }

    fn announce(&self, context: &mut Context) {
        self.other_followers().for_each(|peer| self.send(peer, Body::Synced(self.announced), context));
    }

    /// The voters, and any that a pending change makes one.
    fn other_followers(&self) -> impl Iterator<Item = NodeId> {
        let promoted = self.latest_voters().iter().filter(|it| !self.voters().contains(it));
        let all = self.voters().iter().chain(promoted).copied();
        all.filter(|it| *it != self.config.me && Some(*it) != self.leader())
    }

    /// A reader needs a majority that agrees on the voters, so it also waits for a change that only some have.
    fn has_change_that_a_follower_may_lack(&self) -> bool {
        let change = self.log().last_change();
        let may_lack = |id| self.peers.get(&id).is_none_or(|peer| peer.synced.index < change);
        self.announced.term == self.term()
            && change <= self.announced.index
            && self.other_followers().any(may_lack)
    }

    /// Readers wait for an entry that one follower has, and that neither knows to be committed. If that lasts while the
    /// leader is silent, the followers make up for its lost messages and their own. Returns when to call again.
    pub(super) fn settle_among_followers(&mut self, context: &mut Context) -> Time {
        let is_open = |it: Position| it.term == self.term() && it.index > self.committed();
        let ahead = self.peers.iter().find(|(id, peer)| {
            Some(**id) != self.leader()
                && is_open(peer.synced)
                && self.term_at(peer.synced.index) != Some(self.term())
        });
        if !self.config.followers_announce || self.raft.state != StateRole::Follower {
            return Time::NEVER;
        }
        let has_news = is_open(self.announced) || self.has_change_that_a_follower_may_lack();
        if ahead.is_none() && !has_news {
            return Time::NEVER;
        }
        if context.now >= self.timers.settle_at {
            if let Some((&peer, _)) = ahead {
                self.send(peer, Body::Probe { copy_after: Some(self.committed()) }, context);
            }
            if has_news {
                self.announce(context);
            }
            self.put_off_settling(context.now);
        }
        self.timers.settle_at
    }

    pub(super) fn put_off_settling(&mut self, now: Time) {
        self.timers.settle_at = now + self.config.timing.heartbeat + self.distance;
    }

    /// A log that ends in our term is a prefix of the leader's. So a piece of it is as good as a late message from that.
    pub(super) fn take_from_follower(&mut self, from: NodeId, status: &Status, piece: Transfer) {
        if self.raft.state == StateRole::Follower
            && self.config.followers_announce
            && status.last.term == self.term()
            && matches!(piece, Transfer::Entries { .. })
            && !self.disk_is_behind()
        {
            let queued = self.raft.msgs.len();
            self.raft.handle_append_entries(&to_message(
                from,
                self.config.me,
                self.term(),
                Raft::Transfer(piece),
            ));
            self.raft.msgs.truncate(queued);
            self.settle(None);
        }
    }

    /// For a leader: whether a follower that has all the committed entries can tell by itself that they are.
    pub fn followers_see_commits(&self) -> bool {
        let two_are_a_majority = self.voters().len() <= 3;
        two_are_a_majority
            && self.announced.index >= self.committed()
            && self.log().pending_change().is_none()
    }

    pub(super) fn count_syncs(&mut self) {
        let term = self.term();
        if self.raft.state != StateRole::Follower || self.recovery.is_some() {
            return;
        }
        let synced = |voter: &NodeId| match self.peers.get(voter) {
            _ if *voter == self.config.me => self.announced,
            peer => peer.map_or(Position::default(), |peer| peer.synced),
        };
        let indexes = || self.voters().iter().map(synced).filter(|it| it.term == term).map(|it| it.index);
        let has_majority =
            |index: &u64| 2 * indexes().filter(|other| other >= index).count() > self.voters().len();
        // The others may be ahead of us. If our own entry is of this term, it is the one that they have.
        let index = indexes().filter(has_majority).max().unwrap_or(0).min(self.last().index);
        let limit = self.log().pending_change().unwrap_or(index);
        if self.raft.raft_log.maybe_commit(index.min(limit), term) {
            self.settle(None);
            if limit < index {
                self.count_syncs();
            }
        }
    }
}
