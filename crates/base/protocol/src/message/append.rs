//! Between a gateway and a journal.

use crate::{Changes, Epoch, Generation, NodeId};
use serde::{Deserialize, Serialize};

/// A transaction's whole write set, with its receipt and a mark for each checker that needs one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub deadline: Epoch,
    pub generation: Generation,
    pub changes: Changes,
}

impl Entry {
    /// The verdict rule: whether this entry commits if a cut of `epoch` and `generation` orders it.
    pub fn commits_at(&self, epoch: Epoch, generation: Generation) -> bool {
        epoch <= self.deadline && generation == self.generation
    }
}

/// Sent once. Since the network may still repeat it, a journal's leader takes it only in the term
/// that it names, and only the first time that it sees this number from this gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    /// Rises with each append of this gateway.
    pub number: u64,
    pub term: u64,
    /// `None` only asks whether the journal is taking entries.
    pub entry: Option<Entry>,
}

/// Steers the gateway's next appends. It never tells the fate of an attempt: only the stream does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AppendReply {
    /// All of this gateway's appends up to `number` that were taken are durable. One reply
    /// answers many appends, and also a question without an entry.
    Durable { number: u64, term: u64 },
    /// The append was not taken, because this is not the leader of that term or it is overloaded.
    Refused { number: u64, leader: Option<NodeId>, term: u64 },
}
