//! Everything that one node can say to another, with one module for each conversation.

pub mod admin;
pub mod append;
mod awaited;
pub mod check;
pub mod cut;
pub mod detour;
pub mod load;
mod losses;
pub mod probe;
pub mod read;
pub mod replication;
pub mod row_log;
pub mod sequence;
pub mod stream;
pub mod survey;
pub mod tail;
pub mod traffic;

use serde::{Deserialize, Serialize};

/// How far the sender of a stream may run ahead of its receiver, counted from the start of their session.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Credit {
    /// The cost of the messages that the receiver has dealt with.
    pub consumed_bytes: u64,
    /// The sender stops once it has sent this much more.
    pub window_bytes: u64,
}

macro_rules! messages {
    ($($variant:ident($body:ty),)*) => {
        #[derive(Clone, Debug, Serialize, Deserialize)]
        pub enum Message {
            $($variant($body),)*
        }

        /// How the encoding of a message begins.
        #[derive(Deserialize)]
        enum Kind {
            $($variant,)*
        }

        $(impl From<$body> for Message {
            fn from(body: $body) -> Message {
                Message::$variant(body)
            }
        })*
    };
}

messages! {
    Admin(admin::Admin),

    Append(append::Append),
    AppendReply(append::AppendReply),

    ToChecker(check::ToChecker),
    FromChecker(check::FromChecker),

    Read(read::Read),
    ReadReply(read::ReadReply),
    Hold(read::Hold),

    Probe(probe::Probe),
    ProbeReply(probe::ProbeReply),

    GetLoad(load::GetLoad),
    Load(load::Load),
    Replication(replication::Replication),

    ToJournal(tail::ToJournal),
    FromJournal(tail::FromJournal),

    ToSequencer(cut::ToSequencer),
    FromSequencer(cut::FromSequencer),

    ToRouter(stream::ToRouter),
    FromRouter(stream::FromRouter),

    Detour(detour::Detour),

    Survey(survey::Survey),

    Partitioning(load::Partitioning),

    KeepCut(append::KeepCut),

    BasedAppend(append::BasedAppend),

    Traffic(traffic::Traffic),

    Tables(load::Tables),

    Relayed(read::Relayed),

    Congested(read::Congested),
    TimedRead(read::TimedRead),
}

impl Message {
    /// The id of the [`read::ReadReply`] whose encoding begins with these bytes, if it is one.
    pub fn answered_read(beginning: &[u8]) -> Option<u64> {
        let ((kind, id), _) = postcard::take_from_bytes(beginning).ok()?;
        matches!(kind, Kind::ReadReply).then_some(id)
    }

    /// The read that it puts to a store, in either form.
    pub fn read(&self) -> Option<&read::Read> {
        match self {
            Message::Read(read) | Message::TimedRead(read::TimedRead { read, .. }) => Some(read),
            _ => None,
        }
    }

    /// These need not wake a node that [says so](crate::Node::may_defer).
    pub fn may_be_deferred(&self) -> bool {
        matches!(
            self,
            Message::FromRouter(stream::FromRouter::Batch(_))
                | Message::Append(append::Append { is_urgent: false, .. })
                | Message::BasedAppend(append::BasedAppend {
                    append: append::Append { is_urgent: false, .. },
                    ..
                })
                | Message::KeepCut(_)
        )
    }

    /// Drivers drop the rest. What members say is believed, so a visitor must not speak as one.
    pub fn may_come_from(&self, sender: crate::NodeId) -> bool {
        use Message::*;
        let is_for_members_only = matches!(
            self,
            Replication(_)
                | ToJournal(_)
                | FromJournal(_)
                | FromSequencer(_)
                | ToSequencer(
                    cut::ToSequencer::Join { .. }
                        | cut::ToSequencer::Holdings(_)
                        | cut::ToSequencer::Seen(_)
                        | cut::ToSequencer::Alarm(_)
                        | cut::ToSequencer::Pace(_)
                        | cut::ToSequencer::Leaving { .. }
                        | cut::ToSequencer::Vouch
                        | cut::ToSequencer::KeptLog
                        | cut::ToSequencer::Digests(..)
                        | cut::ToSequencer::Uncovered(_)
                )
                | FromRouter(_)
                | FromChecker(_)
                | ToChecker(
                    check::ToChecker::Transfer(_)
                        | check::ToChecker::InheritedHistory(_)
                        | check::ToChecker::TransferReceived(_)
                )
                | AppendReply(_)
                | Detour(detour::Detour::Passed { .. })
                | ReadReply(_)
                | Congested(_)
                | Relayed(
                    read::Relayed::Passed { .. }
                        | read::Relayed::Return { .. }
                        | read::Relayed::Returned { .. }
                )
                | ProbeReply(_)
                | Survey(_)
                | Tables(load::Tables::Sizes { .. })
                | Traffic(traffic::Traffic::Tell(_))
                | Partitioning(
                    load::Partitioning::Load { .. }
                        | load::Partitioning::Prepared { .. }
                        | load::Partitioning::StandBy { .. }
                )
        );
        !(is_for_members_only && sender.is_visitor())
    }
}
