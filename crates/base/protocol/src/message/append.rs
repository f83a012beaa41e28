//! Between a gateway and a journal.

use crate::message::cut::Cut;
use crate::{Basis, Changes, CutId, Epoch, Generation, JournalId, NodeId, Position};
use serde::{Deserialize, Serialize};
use std::time::Duration;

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

/// An entry that a journal's leader has put in its log. This is enough to read its verdict off the cuts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appended {
    pub journal: JournalId,
    pub position: Position,
    pub deadline: Epoch,
    pub generation: Generation,
}

/// What one cut shows of an [`Appended`] entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The cut does not reach it.
    NotYet,
    /// It is committed, in exactly the cut's epoch.
    Committed,
    /// It may be void, or have committed earlier. Only the stream can tell.
    Unclear,
}

impl Appended {
    /// Applies the verdict rule as every router is about to, if `cut`, heard next after `last`, allows that.
    pub fn verdict(&self, last: &Cut, cut: &Cut) -> Verdict {
        let covered = cut.position(self.journal);
        if covered.index < self.position.index {
            return Verdict::NotYet;
        }
        // In a later term, another leader may have put another entry at this index.
        let is_ours = covered.term == self.position.term;
        let is_first_to_cover = cut.follows(last) && last.position(self.journal).index < self.position.index;
        let is_in_time = cut.epoch <= self.deadline && cut.generation == self.generation;
        if is_ours && is_first_to_cover && is_in_time { Verdict::Committed } else { Verdict::Unclear }
    }
}

/// Sent once. Since the network may still repeat it, a journal's leader takes it only in the term
/// that it names, and only the first time that it sees this number from this gateway.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Append {
    /// Rises with each append of this gateway.
    pub number: u64,
    pub term: u64,
    /// `None` only asks whether the journal is taking entries.
    pub entry: Option<Entry>,
    /// The gateway hears the cuts, and so has a use for [`AppendReply::Placed`].
    pub wants_position: bool,
    /// How long the entry may wait for others to share its batch and its cut.
    pub patience: Duration,
    /// Another transaction waits for this one, so it is not held back. Unlike a short `patience`, that says nothing
    /// about the appends to come.
    pub is_urgent: bool,
}

/// An [`Append`] whose entry can be recovered if the sequencer forgets the cut that covers it. Since version 10.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BasedAppend {
    pub append: Append,
    /// It is stored in the entry's batch.
    pub basis: Basis,
    /// The newest that the gateway can name in full. It is kept as for a [`KeepCut`], with no answer.
    pub cut: CutId,
}

/// Asks a journal's leader to put this cut, or a later one, in its log. It may be repeated, and only
/// [`AppendReply::Kept`] answers it. Since version 9.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeepCut(pub CutId);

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
    /// The cut of a [`KeepCut`], or a later one, is on a quorum of the journal's disks. Since version 9.
    Kept(Epoch),
    /// In place of `Durable`, with how busy the journal is. Since version 10.
    DurableAfter {
        number: u64,
        term: u64,
        /// For how long the leader had the append of that number.
        held: Duration,
        /// How long entries have lately taken to become durable, beyond what their patience allowed. `None` if no
        /// batch has shown that of late.
        delay: Option<Duration>,
    },
}
