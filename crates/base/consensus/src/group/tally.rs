//! Lets a follower see for itself that an entry is committed, one message before its leader can say so.
//!
//! The leader, or every voter, tells the followers how far it has synced, and each follower counts as a leader does.
//!
//! Invariant: a follower commits only what its leader would, given the same acknowledgements: an
//! entry of the current term that a majority of the voters synced during that term, and in the processes
//! that we know. While the voters are changing, it waits for the leader's word.

use super::Group;
use protocol::message::replication::Body;
use protocol::{Context, NodeId, Position};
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
        if self.raft.state != StateRole::Leader && !self.config.followers_announce {
            return;
        }
        for &voter in self.voters() {
            if voter != self.config.me && Some(voter) != self.leader() {
                self.send(voter, Body::Synced(last), context);
            }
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
        if self.raft.state != StateRole::Follower
            || self.recovery.is_some()
            || self.log().pending_change().is_some()
        {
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
        if self.raft.raft_log.maybe_commit(index, term) {
            self.settle(None);
        }
    }
}
