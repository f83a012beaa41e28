//! Between our types and the `raft` crate's. Its protobuf code never parses a byte.

use crate::log::Log;
use protocol::message::replication::{Base, Content, LogEntry, Members, Raft, Transfer};
use protocol::{NodeId, Position, codec};
use raft::eraftpb::{ConfState, Entry, EntryType, HardState, Message, MessageType, Snapshot};
use raft::{CAMPAIGN_TRANSFER, GetEntriesContext, RaftState, StorageError};

/// The library keeps 0 for "nobody".
pub fn raft_id(node: NodeId) -> u64 {
    node.0 + 1
}

pub fn node_id(raft_id: u64) -> Option<NodeId> {
    raft_id.checked_sub(1).map(NodeId)
}

pub fn to_entry(index: u64, LogEntry { term, content }: LogEntry) -> Entry {
    let (entry_type, data) = match content {
        Content::Command(data) => (EntryType::EntryNormal, data),
        Content::Members(members) => (EntryType::EntryConfChange, codec::encode(&members).into()),
    };
    Entry { entry_type, term, index, data, ..Entry::default() }
}

pub fn from_entry(entry: Entry) -> LogEntry {
    let content = match entry.entry_type {
        EntryType::EntryNormal => Content::Command(entry.data),
        _ => Content::Members(codec::decode(&entry.data).expect("`to_entry` encoded these")),
    };
    LogEntry { term: entry.term, content }
}

fn conf_state(members: &Members) -> ConfState {
    ConfState::from((
        members.voters.iter().copied().map(raft_id),
        members.learners.iter().copied().map(raft_id),
    ))
}

/// The library sees only a base's position and members. Its state goes around the library.
fn to_snapshot(base: &Base) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.index, metadata.term) = (base.position.index, base.position.term);
    metadata.set_conf_state(conf_state(&base.members));
    snapshot
}

pub fn to_message(from: NodeId, to: NodeId, term: u64, body: Raft) -> Message {
    let mut message = Message { from: raft_id(from), to: raft_id(to), term, ..Message::default() };
    message.msg_type = match body {
        Raft::Transfer(Transfer::Entries { after, entries, commit }) => {
            (message.index, message.log_term, message.commit) = (after.index, after.term, commit);
            let numbered = entries.into_iter().zip(1..);
            message.entries =
                numbered.map(|(entry, n)| to_entry(after.index.saturating_add(n), entry)).collect();
            MessageType::MsgAppend
        }
        Raft::Transfer(Transfer::Base(mut base)) => {
            // The library refuses a base that is older than the receiver's membership.
            if !base.members.voters.contains(&to) && !base.members.learners.contains(&to) {
                base.members.learners.push(to);
            }
            message.set_snapshot(to_snapshot(&base));
            MessageType::MsgSnapshot
        }
        Raft::Accepted { index, commit } => {
            (message.index, message.commit) = (index, commit);
            MessageType::MsgAppendResponse
        }
        Raft::Rejected { index, hint, commit } => {
            (message.index, message.commit, message.reject) = (index, commit, true);
            (message.reject_hint, message.log_term) = (hint.index, hint.term);
            MessageType::MsgAppendResponse
        }
        Raft::Heartbeat { commit } => {
            message.commit = commit;
            MessageType::MsgHeartbeat
        }
        Raft::HeartbeatReply { commit } => {
            message.commit = commit;
            MessageType::MsgHeartbeatResponse
        }
        Raft::RequestVote { trial, last, invited } => {
            (message.index, message.log_term) = (last.index, last.term);
            if invited {
                message.context = CAMPAIGN_TRANSFER.into();
            }
            if trial { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }
        }
        Raft::Vote { trial, granted } => {
            message.reject = !granted;
            if trial { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse }
        }
        Raft::TakeOver => MessageType::MsgTimeoutNow,
    };
    message
}

pub fn from_message(message: Message, log: &Log) -> Raft {
    let Message { index, commit, reject, .. } = message;
    let position = Position { index, term: message.log_term };
    match message.msg_type {
        MessageType::MsgAppend => {
            let entries = message.entries.into_iter().map(from_entry).collect();
            Raft::Transfer(Transfer::Entries { after: position, entries, commit })
        }
        MessageType::MsgSnapshot => Raft::Transfer(Transfer::Base(log.base().clone().into())),
        MessageType::MsgAppendResponse if reject => {
            Raft::Rejected { index, hint: Position { index: message.reject_hint, ..position }, commit }
        }
        MessageType::MsgAppendResponse => Raft::Accepted { index, commit },
        MessageType::MsgHeartbeat => Raft::Heartbeat { commit },
        MessageType::MsgHeartbeatResponse => Raft::HeartbeatReply { commit },
        MessageType::MsgRequestPreVote => Raft::RequestVote { trial: true, last: position, invited: false },
        MessageType::MsgRequestVote => {
            Raft::RequestVote { trial: false, last: position, invited: message.context == CAMPAIGN_TRANSFER }
        }
        MessageType::MsgRequestPreVoteResponse => Raft::Vote { trial: true, granted: !reject },
        MessageType::MsgRequestVoteResponse => Raft::Vote { trial: false, granted: !reject },
        MessageType::MsgTimeoutNow => Raft::TakeOver,
        other => unreachable!("nothing that we ask of the library makes it send {other:?}"),
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let (term, vote) = (self.ballot().term, self.ballot().vote.map_or(0, raft_id));
        let hard_state = HardState { term, vote, commit: self.commit(), ..HardState::default() };
        Ok(RaftState::new(hard_state, conf_state(self.members())))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        limit_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let entries =
            self.entries(low..=high - 1, limit_bytes.into().unwrap_or(u64::MAX)).map_err(|failure| {
                self.failure.set(Some(failure));
                StorageError::LogTemporarilyUnavailable
            })?;
        Ok(entries.into_iter().zip(low..).map(|(entry, index)| to_entry(index, entry)).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let error =
            if index > self.last().index { StorageError::Unavailable } else { StorageError::Compacted };
        Ok(self.term_at(index).ok_or(error)?)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base().position.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Ok(to_snapshot(self.base()))
    }
}
