//! Between a gateway and a checker.

use crate::message::append::Appended;
use crate::message::sequence::{FromOwner, ToOwner};
use crate::row::{Columns, Filter};
use crate::{AttemptId, Basis, Epoch, Generation, HashMap, Key, KeyRange, NodeId, TransactionId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToChecker {
    Check(Check),
    /// Gives back the intents of an attempt that was never sent to a journal, or is known to be void.
    Abandon(AttemptId),
    /// Answered by [`FromChecker::Reply`] with the same id.
    Ask {
        id: u64,
        question: Question,
    },
    /// Gives back some of a transaction's locks, or all of them.
    Release {
        transaction: TransactionId,
        keys: Option<Vec<Key>>,
        /// The id of the gateway's last question. A release that a later lock request has overtaken is ignored.
        after: u64,
    },
    /// Renews locks. Each transaction comes with the chain of those that it waits for.
    Renew(Vec<(TransactionId, Vec<TransactionId>)>),
    /// Answers [`FromChecker::Wanted`], once the holder's entry is in a journal.
    Preview {
        holder: TransactionId,
        waiter: TransactionId,
        id: u64,
        preview: Box<Preview>,
    },
    /// Takes back the upgrade of some locks, granted or not. The transaction keeps each in the mode given.
    Downgrade {
        transaction: TransactionId,
        keys: Vec<(Key, QueueMode)>,
        /// As for a release.
        after: u64,
    },
    /// From the checker that had some of the receiver's keys until now.
    Transfer(LockTransfer),
    /// Follows a transfer, for whoever comes to those keys later with an older snapshot. Nobody waits for it.
    InheritedHistory(Vec<LastChanges>),
    Sequence(ToOwner),
    /// Answers the [transfer](Self::Transfer) of this generation. Since version 10.
    TransferReceived(Generation),
    /// An `Abandon` of an attempt that was sent to a journal, and that the cuts up to this one have made void. Every
    /// later grant names that cut. Since version 10.
    AbandonVoid(AttemptId, Basis),
    /// A `Sequence`, which may pass on numbers that a commit up to this cut has reserved. Since version 10.
    BasedSequence(ToOwner, Basis),
}

/// A stretch of time in which one checker takes none of a transaction's queue entries away. Every lock grant and
/// every grant of a check names it, so a gateway that hears the same at both knows that the lock has been held
/// throughout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockLeaseId(pub u64);

/// All that goes with one key's lock to another checker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockQueue {
    /// Those who hold it or wait for it, in order. Each has had its queue entry without a break under these lease ids.
    pub entries: Vec<(TransactionId, QueueMode, Vec<LockLeaseId>)>,
    pub unchanged: Option<Unchanged>,
}

/// A stretch of epochs in which a key did not change.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Unchanged {
    pub after: Epoch,
    pub through: Epoch,
}

/// When each key in a range had last changed by `through`, at the latest. A lock's commit counts as a change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastChanges {
    pub range: KeyRange,
    pub through: Epoch,
    /// The keys that changed last.
    pub keys: HashMap<Key, Epoch>,
    /// For the others, by their bucket and table.
    pub tables: HashMap<u64, Epoch>,
    /// For all the rest. Nothing is known of the time up to this.
    pub start: Epoch,
}

/// The locks on keys that have moved to another checker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockTransfer {
    /// The generation with which they moved.
    pub generation: Generation,
    pub queues: Vec<(Key, LockQueue)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromChecker {
    Checked {
        attempt: AttemptId,
        revision: u32,
        result: Result<Grant, Refusal>,
    },
    Reply {
        id: u64,
        reply: Reply,
    },
    /// Somebody waits for a row that `holder` has locked.
    Wanted {
        holder: TransactionId,
        waiter: Waiter,
    },
    /// What the reply to a lock request will be, if the previewed entry commits.
    Preview {
        id: u64,
        lock_grant: Option<LockLeaseId>,
        preview: Box<Preview>,
    },
    /// Locks of these transactions have been [transferred](LockTransfer), and are to be renewed or released at
    /// `to`. The old checker says so because the gateway may have no connection to the new one. The new one says so
    /// too, because a release may have reached it before the locks did.
    Transferred {
        to: NodeId,
        transactions: Vec<TransactionId>,
    },
    /// An [early](Check::is_early) check stands in the way of somebody who will not wait for a lock. Unless its
    /// transaction has begun to commit, the gateway is to revise it to nothing.
    Recall(AttemptId),
    Sequence(FromOwner),
    /// In place of a `Checked` that grants. No later cut than `basis` has freed any of its keys. Since version 10.
    Granted {
        attempt: AttemptId,
        revision: u32,
        grant: Grant,
        basis: Basis,
    },
    /// A `Sequence`, whose numbers no later cut than this has reserved. Since version 10.
    BasedSequence(FromOwner, Basis),
    /// Somebody has waited for a while for a lock of this transaction. From version 10 on.
    Awaited(TransactionId),
    /// Somebody wants a key that this transaction may have requested on a [guess](Precedence::Foreseen). The gateway is to release
    /// its guesses, and to say that it [holds](Question::Holds) the rest. From version 11.
    RecallLock(TransactionId),
}

/// A lock request whose reply a checker is holding back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waiter {
    pub transaction: TransactionId,
    /// The number of its question.
    pub id: u64,
    pub keys: Vec<Key>,
}

/// What an entry that is not yet committed would leave at some keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Preview {
    pub entry: Appended,
    pub rows: Vec<(Key, Image)>,
}

/// Asks for intents on this checker's part of an attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    pub attempt: AttemptId,
    /// A gateway may ask before it knows the attempt's read and write set for sure. A higher revision replaces a lower.
    pub revision: u32,
    pub transaction: TransactionId,
    pub deadline: Epoch,
    pub read_write_set: ReadWriteSet,
    /// It was sent before COMMIT, so the transaction may never do what it says.
    pub is_early: bool,
}

/// A checker's promise about a read and write set: no commit that conflicts with it is ordered after `snapshot` and by
/// `deadline`, in the read and write set's generation. It holds until the gateway revises or abandons the attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub snapshot: Epoch,
    pub deadline: Epoch,
    /// That of the transaction's locks at this checker, which lasts for as long as the grant does.
    pub lease_id: LockLeaseId,
}

/// What a transaction has done to one checker's keys since its snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadWriteSet {
    /// The generation by which the keys were divided among checkers.
    pub generation: Generation,
    pub snapshot: Epoch,
    pub keys: Vec<(Key, Access)>,
    pub ranges: Vec<RangeRead>,
    /// What some of the exclusive writes leave at their keys, in order of key. Such a write passes a
    /// [`RangeRead`] whose filters reject it. Any other write is taken to match.
    pub images: Vec<(Key, Image)>,
    pub counters: Vec<(Key, Counter)>,
    /// For deltas that are yet to be made, to keys that `keys` adds to.
    pub allowances: Vec<(Key, Allowance)>,
}

/// A row as a write leaves it, or `None` if the write deletes it.
pub type Image = Option<Bytes>;

/// A longer row is not shown to checkers, and so is taken to match every filter.
pub const LONGEST_IMAGE: usize = 1024;

/// A range that was read. It covers absent keys too.
///
/// With filters it is a *precision lock*, and says only that no row has come to match them. The rows that
/// matched at the snapshot must then be listed among the read and write set's keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeRead {
    pub range: KeyRange,
    /// They include those of the filters.
    pub columns: Columns,
    pub filters: Vec<Filter>,
}

impl RangeRead {
    /// A read of every row in the range.
    pub fn unfiltered(range: KeyRange, columns: Columns) -> RangeRead {
        RangeRead { range, columns, filters: Vec::new() }
    }

    /// Whether a write within the range is known not to matter. `image` gives what it leaves, if that is known.
    pub fn ignores(&self, image: impl FnOnce() -> Option<Image>) -> bool {
        let is_rejected = |image: Image| image.is_none_or(|row| !Filter::all_may_pass(&self.filters, &row));
        !self.filters.is_empty() && image().is_some_and(is_rejected)
    }

    /// Whether all that conflicts with `other` also conflicts with this.
    fn includes(&self, other: &RangeRead) -> bool {
        self.range.covers(&other.range)
            && self.columns.includes(other.columns)
            && (self.filters.is_empty() || self.filters == other.filters)
    }
}

/// What the write of `key` leaves, if it is among `images`, which must be in order.
pub fn image_of(images: &[(Key, Image)], key: &Key) -> Option<Image> {
    images.binary_search_by(|(other, _)| other.cmp(key)).ok().map(|entry| images[entry].1.clone())
}

impl ReadWriteSet {
    /// What it costs a checker to judge, in keys. A range costs about as much as two.
    pub fn size(&self) -> usize {
        self.keys.len() + self.counters.len() + self.allowances.len() + 2 * self.ranges.len()
    }

    /// How it uses `key`. The keys must be in order.
    pub fn access(&self, key: &Key) -> Option<Access> {
        self.keys.binary_search_by(|(other, _)| other.cmp(key)).ok().map(|entry| self.keys[entry].1)
    }

    /// Whether a grant of this would promise all that a grant of `needed` would, their snapshots aside.
    pub fn covers(&self, needed: &ReadWriteSet) -> bool {
        let has_key =
            |(key, access): &(Key, Access)| self.access(key).is_some_and(|own| own.includes(*access));
        let has_range = |read: &RangeRead| self.ranges.iter().any(|own| own.includes(read));
        // Readers may have been let through on the strength of an image.
        let is_kept = |(key, image): &(Key, Image)| image_of(&needed.images, key).as_ref() == Some(image);
        let has_room = |(key, delta): (&Key, Allowance)| {
            self.access(key).is_some_and(|own| own.exclusive)
                || self.deltas().any(|(own, allowance)| own == key && allowance.includes(delta))
        };
        self.generation == needed.generation
            && (self.keys == needed.keys || needed.keys.iter().all(has_key))
            && needed.ranges.iter().all(has_range)
            && needed.deltas().all(has_room)
            && self.images.iter().all(is_kept)
    }

    fn deltas(&self) -> impl Iterator<Item = (&Key, Allowance)> {
        let made = self.counters.iter().map(|(key, counter)| (key, counter.allowance()));
        made.chain(self.allowances.iter().map(|(key, allowance)| (key, *allowance)))
    }
}

/// How a key is used. Any access depends on whether the row exists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    pub reads: Columns,
    pub adds: Columns,
    pub exclusive: bool,
}

impl Access {
    pub const EXCLUSIVE: Access = Access { reads: Columns::NONE, adds: Columns::NONE, exclusive: true };

    pub fn reading(reads: Columns) -> Access {
        Access { reads, ..Access::default() }
    }

    pub fn union(self, other: Access) -> Access {
        Access {
            reads: self.reads.union(other.reads),
            adds: self.adds.union(other.adds),
            exclusive: self.exclusive || other.exclusive,
        }
    }

    /// Whether all that conflicts with `other` also conflicts with this.
    pub fn includes(self, other: Access) -> bool {
        self.exclusive
            || !other.exclusive && self.reads.includes(other.reads) && self.adds.includes(other.adds)
    }

    pub fn changes(self) -> bool {
        self.exclusive || self.adds != Columns::NONE
    }

    /// Readers pass readers, and deltas pass deltas and the readers of other columns.
    pub fn conflicts_with(self, other: Access) -> bool {
        self.exclusive
            || other.exclusive
            || self.reads.overlaps(other.adds)
            || self.adds.overlaps(other.reads)
    }
}

/// A delta, and the values of its column to which it may be added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counter {
    pub column: u16,
    pub amount: i128,
    pub low: i128,
    pub high: i128,
    /// The value at `as_of`, from which the checker works out the present one.
    pub base: i128,
    pub as_of: Epoch,
}

impl Counter {
    /// The least room that it needs.
    pub fn allowance(&self) -> Allowance {
        Allowance { column: self.column, amount: self.amount, low: self.low, high: self.high }
    }
}

/// Room for a delta whose row has not been read yet: any amount between zero and `amount`, added to a value
/// between `low` and `high`. A checker that does not know the counter's value takes the key exclusively instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    pub column: u16,
    pub amount: i128,
    pub low: i128,
    pub high: i128,
}

impl Allowance {
    pub fn includes(self, other: Allowance) -> bool {
        let amounts = self.amount.min(0)..=self.amount.max(0);
        self.column == other.column
            && amounts.contains(&other.amount)
            && other.low <= self.low
            && self.high <= other.high
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The key changed after the snapshot, or a counter has left its bounds.
    Changed(Key),
    /// The snapshot is older than this checker's history. Final.
    TooOld,
    /// An older attempt is pending on the key. Try again soon.
    Pending(Key),
    /// Others queue for the key. Lock it, then try again.
    Locked(Key),
    /// The generation has passed, or the checker is full. Try again soon.
    NotNow,
    /// The deadline has passed. Try again with more time.
    Late,
    /// The gateway's own objection to a grant: some lock was granted under another lease id. Ask whether it still
    /// [holds](Question::Holds), then try again.
    OtherLeaseId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// May the transaction move its snapshot up to `to`?
    Refresh { read_write_set: ReadWriteSet, to: Epoch },
    /// Takes an entry in each key's queue, or keeps the one that it has.
    ///
    /// A `check` is judged as soon as the lock is granted: from the epoch of the news if there is any, and with its
    /// deadline put off for as long as it waited. It is refused for the time being if it has to wait.
    Lock { request: LockRequest, wait: WaitLimit, check: Option<Box<Check>> },
    /// Locks up to `want` of the first `eligible` keys that are free and unchanged. No key is called busy until the
    /// checker has seen every commit up to the lock request's snapshot.
    Pick { request: LockRequest, eligible: u32, want: u32 },
    /// Its reply shows that every earlier question has been read.
    Ping,
    /// Has the transaction held these locks without a break since it was granted them, under `lease_id`?
    /// With no keys, it answers [`FromChecker::Transferred`] or [`FromChecker::RecallLock`]: the transaction lives, and will release its locks here.
    Holds { transaction: TransactionId, lease_id: LockLeaseId, keys: Vec<Key> },
    /// What first became of the row that was at each key at its epoch in `from`, by `to`? It is answered once the stream has reached `to`.
    Fates { keys: Vec<Key>, from: Vec<Epoch>, to: Epoch },
    /// Who holds or waits for each key, in order? It is only for showing.
    Queues { keys: Vec<Key> },
    /// Which attempts of this generation have been granted, and may yet commit? From version 11.
    Pending(Generation),
}

impl Question {
    /// The keys whose locks it is about, or that are about to be locked.
    pub fn locked_keys(&self) -> &[Key] {
        match self {
            Question::Lock { request, .. } | Question::Pick { request, .. } => &request.keys,
            Question::Holds { keys, .. } | Question::Fates { keys, .. } => keys,
            Question::Refresh { .. } | Question::Ping | Question::Queues { .. } | Question::Pending(_) => &[],
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockRequest {
    pub transaction: TransactionId,
    pub snapshot: Epoch,
    pub mode: QueueMode,
    pub keys: Vec<Key>,
    /// The transaction holds a row that it had to queue for, so others are likely to be waiting for it.
    pub holds_contested_row: bool,
    /// It will not wait, so it goes ahead of every [hint](QueueMode::Hint).
    pub passes_hints: bool,
    /// It is a gateway's own work, for which a client's transaction may be waiting.
    pub is_internal: bool,
    pub precedence: Precedence,
}

/// Whom a shared lock request may pass, once it has its position in a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Precedence {
    None,
    /// Those who wait for holders with which it could share the key. It seems to be in a cycle of waits.
    OverWaiters,
    /// Everybody. Its session has the lock in a durable form, so whoever was granted the key is waiting for that,
    /// and will ask again.
    OverAll,
    /// Nobody, and in any mode it lets others pass for a while. Its statement has lost some of its rows, and so is likely
    /// to give these back. From version 10.
    Last,
    /// Nobody. The transaction is only expected to want the keys, so it is [recalled](FromChecker::RecallLock) as soon as anybody
    /// else does. From version 11.
    Foreseen,
    /// Nobody. Its statement is reading the rows, and may reject them. So it is recalled for whoever will not wait, or has waited
    /// for long enough to ask again. From version 11.
    Expected,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueueMode {
    Share,
    Add,
    Exclusive,
    /// As `Exclusive` for those who wait, but no client has asked for it, so nobody is refused for its sake.
    Hint,
    /// As `Exclusive`, on every row that a table has in one bucket. The key has no columns. It is only ever picked, so
    /// nobody waits to get it.
    Table,
}

impl QueueMode {
    pub fn conflicts_with(self, other: QueueMode) -> bool {
        self != other || matches!(self, QueueMode::Exclusive | QueueMode::Hint | QueueMode::Table)
    }

    pub fn is_shared(self) -> bool {
        !self.conflicts_with(self)
    }

    /// Whether one who holds a key in this mode need not ask for it in the `other`.
    pub fn includes(self, other: QueueMode) -> bool {
        self == other || matches!(self, QueueMode::Exclusive | QueueMode::Table)
    }
}

/// How long a checker may hold back its reply to a lock request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WaitLimit {
    None,
    /// Until it is granted or until a key changes, since most who see the change will want it no more.
    UntilChanged,
    /// Until it is granted, or until it has waited long and comes near the head of the queue. It can then catch up with
    /// what it has missed, or find that it is lost, before the row has to wait for that.
    UntilNear,
    UntilGranted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Refreshed(Result<(), Refusal>),
    /// The keys are the transaction's, and unchanged since its snapshot.
    Granted(LockLeaseId),
    /// A key has changed. The transaction keeps its queue entries.
    Changed(News),
    /// It is still waiting for `key`: for the first of `chain`, which waits for the second, and so on.
    Blocked {
        key: Key,
        chain: Vec<TransactionId>,
    },
    /// What became of each key.
    Picked(Vec<Pick>, LockLeaseId),
    Pong {
        is_behind: bool,
    },
    /// The present lease id, or a key whose lock has been lost.
    Held(Result<LockLeaseId, Key>),
    /// A key's locks are another checker's or on their way, or there is no room for them. Ask its checker again soon.
    Moved,
    Fates(Vec<Fate>),
    Queues(Vec<Vec<(TransactionId, QueueMode)>>),
    Pending(Vec<(AttemptId, TransactionId)>),
}

/// What has become of a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Stays,
    /// No move of it is known. But its key has been deleted after the epoch that was asked about, which hides any earlier deletion.
    SeemsToStay,
    /// Or else it was moved by a commit that does not say where to.
    Deleted,
    Moved(Key, Epoch),
    /// The checker does not remember that far back.
    Unknown,
}

/// What a transaction needs to run its statement again without asking anyone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct News {
    /// The snapshot to move to. It is no earlier than the change.
    pub epoch: Epoch,
    /// Present if the keys are the transaction's once it has moved there.
    pub lock_grant: Option<LockLeaseId>,
    /// Some of the rows, as they are at `epoch`.
    pub rows: Vec<(Key, Option<Bytes>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pick {
    Taken,
    Free,
    Busy,
    /// It is free, but not what it was at the snapshot.
    Changed,
}
