//! Between a gateway and a journal.

use crate::{Changes, Epoch, Generation, NodeId, Position};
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
    /// The gateway hears the cuts, and so has a use for [`AppendReply::Placed`].
    pub wants_position: bool,
}

/// None of these tells the fate of an attempt: only a cut does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AppendReply {
    /// These appends are at `position` in the leader's log, which is not durable yet.
    Placed { numbers: Vec<u64>, position: Position },
    /// All of this gateway's appends up to `number` that were taken are durable. One reply
    /// answers many appends, and also a question without an entry.
    Durable { number: u64, term: u64 },
    /// The append was not taken, because this is not the leader of that term or it is overloaded.
    Refused { number: u64, leader: Option<NodeId>, term: u64 },
}
