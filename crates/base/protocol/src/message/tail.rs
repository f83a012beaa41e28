//! Between a router and a journal.
//!
//! A router *tails* each journal's leader for new entries, and *fetches* old ones from any replica
//! or from a peer router. Either way the entries are cut down to the keys that it names. A tail runs ahead of
//! the journal's replication, so what it brings may yet be replaced by another leader's entries.

use super::Credit;
use super::append::Entry;
use crate::{CutId, Epoch, JournalId, KeyRange, NodeId, Position, TopologyUpdate};
use serde::{Deserialize, Serialize};

/// All that a stretch of a journal holds for one key range.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    pub journal: JournalId,
    pub after: u64,
    /// Its term is 0 if the sender does not know it.
    pub through: Position,
    /// The sender knows that the entries up to here are committed. It is no further than `through`.
    pub committed: Position,
    /// By rising index. Entries with no change in the range are left out.
    pub entries: Vec<(u64, Entry)>,
    /// A large entry comes as several with consecutive indexes, and `through` is not the last of
    /// them. No cut may fall there.
    pub unfinished: bool,
}

impl Slice {
    /// What it costs in credit. Even an empty slice costs some, so that a frozen router is sent few.
    ///
    /// One that covers no index is free. Its loss would show as no gap, and so its credit would never come back.
    pub fn cost_bytes(&self) -> u64 {
        if self.through.index == self.after {
            return 0;
        }
        128 + self.entries.iter().map(|(_, entry)| entry.changes.cost_bytes()).sum::<u64>()
    }
}

/// Tells one batch of a journal's log from any other that a second history puts at its position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchDigest {
    pub position: Position,
    pub digest: u32,
}

/// Tells the history that a [`Slice`] is from. A batch counts whichever keys its entries have, and has no digest if it
/// has no entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceDigests {
    /// That of the last batch before the slice, if the sender knows it.
    pub follows: Option<BatchDigest>,
    /// Those of all its batches, by rising index.
    pub batches: Vec<BatchDigest>,
}

/// Opens a tail, or renews it (about once a second, and whenever credit runs low).
///
/// A leader keeps one cursor for each router. If `session` is not that cursor's, it starts a new one
/// at `after`. It pushes a slice, even an empty one, whenever its log goes past the cursor and it has
/// credit. It also answers each `Tail` with a slice, if only an empty one from the cursor, so that a
/// loss shows as a gap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tail {
    pub session: u64,
    pub range: KeyRange,
    pub after: u64,
    /// No cut up to this epoch covers anything past `after`. So an entry whose deadline is no later
    /// is void, and is left out. That way a backlog which has made entries late also clears quickly.
    pub passed: Epoch,
    /// The journal's position in the router's newest cut. A leader that lacks it sends no slice.
    pub covered: Position,
    /// The last entry that the router holds and knows to be committed. The same goes for that.
    pub settled: Position,
    /// In [`Slice::cost_bytes`].
    pub credit: Credit,
}

/// Answered by whoever has `through`, which some cut names, in its log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub id: u64,
    pub journal: JournalId,
    pub range: KeyRange,
    pub after: u64,
    pub through: Position,
    /// The answer may stop short of `through`, at about this size or when it has taken enough work,
    /// but always gets past `after`.
    pub limit_bytes: u64,
}

/// How much of a journal may go. Both are indexes, and `unwanted <= unneeded`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trim {
    /// Nobody is expected to ask for the entries up to here.
    pub unwanted: u64,
    /// Two replicas of every range have made the entries up to here durable. A journal that is
    /// short of disk trims this far, and a laggard must then copy a peer replica.
    pub unneeded: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToJournal {
    Tail(Tail),
    Fetch(Fetch),
    /// Sent to every replica whenever more can be trimmed, and at least once a second. One whose topology is older asks for this one.
    Notice {
        topology_version: u64,
        trim: Trim,
        /// The router's newest. An entry whose deadline is no later can never commit now.
        cut: CutId,
    },
    Topology(TopologyUpdate),
    /// A `Tail`, with the digest of a committed batch. A leader that has another there sends no slice. Since version 9.
    TailWithDigest(Tail, BatchDigest),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromJournal {
    Slice {
        session: u64,
        slice: Slice,
    },
    /// Whom to tail. The answer to a `Tail` at a replica that does not lead. A new leader also
    /// sends it to every router, naming itself, so that none has to wait for a timeout.
    Leader {
        journal: JournalId,
        leader: Option<NodeId>,
        term: u64,
    },
    /// The answer to a `Tail` that starts in the part of the log that is gone.
    Trimmed {
        journal: JournalId,
        session: u64,
    },
    Fetched {
        id: u64,
        slice: Result<Slice, Missing>,
    },
    /// A journal has no stream to tell it of changes. So it asks a router that seems to know more.
    GetTopology {
        known: u64,
    },
    /// The answer to a `Tail` whose `covered` position, at this index, the journal is sure to have lost.
    Forgotten {
        journal: JournalId,
        session: u64,
        index: u64,
    },
    /// A `Slice`, with the digest of its last batch that has entries, of whichever keys. Since version 9.
    SliceWithDigest {
        session: u64,
        slice: Slice,
        digest: BatchDigest,
        /// The last that was sent in this session, or 0. A router that has another opens a new session, and shows its own.
        previous_digest: u32,
    },
    /// A `Slice` that can be compared with the cuts, and with what the router holds. Since version 10.
    SliceWithDigests {
        session: u64,
        slice: Slice,
        digests: SliceDigests,
    },
    /// Likewise, a `Fetched` that has succeeded. Since version 10.
    FetchedWithDigests {
        id: u64,
        slice: Slice,
        digests: SliceDigests,
    },
}

/// What a [`Fetch`] brings. Before version 10 it has no digests.
pub type Fetched = Result<(Slice, Option<SliceDigests>), Missing>;

impl FromJournal {
    pub fn fetched(id: u64, answer: Fetched) -> FromJournal {
        match answer {
            Ok((slice, Some(digests))) => FromJournal::FetchedWithDigests { id, slice, digests },
            answer => FromJournal::Fetched { id, slice: answer.map(|(slice, _)| slice) },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Missing {
    /// The entry after `after` is gone from this replica.
    Trimmed,
    /// This replica does not have `through` yet, or has used up its quota. Ask another.
    Unavailable,
}
