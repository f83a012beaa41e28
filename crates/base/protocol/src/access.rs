//! How a statement reads and locks rows. The planner chooses, and a transaction carries it out.

use crate::message::check::QueueMode;
use crate::row::Columns;

/// Why a row is locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockMode {
    /// Before `put` or `delete`.
    Write,
    /// The same for what is left to a statement that can get only some of its rows. It lets others pass.
    WriteRest,
    /// Goes with a write elsewhere, and any number may hold it at once. As with `Write`, the commit does not depend on it.
    SharedWrite,
    /// `FOR UPDATE`: counts as a write of the row even if none follows.
    Update,
    /// `FOR UPDATE` of a row that may have children: as `Update`, on its [parent lock](crate::Key::parent_lock) too.
    UpdateParent,
    /// What a new child takes on its parent: it shares the row's parent lock, and leaves the row itself free.
    Child,
    /// The same for a child of which its client hears only with the commit, so that the lock may date from then.
    ChildAtCommit,
    /// What stands in for a lock at a parent that is being removed: the commit fails if it has had a new child since the
    /// snapshot, even one that is gone again. Nobody waits. It must go with each [`Reading::RequiredMatches`] of its children.
    Removal,
    /// The commit fails if the key changes first.
    Share,
    /// `FOR SHARE`: as `Share`, and whoever locks the row exclusively either sees the commit or fails.
    ShareAndMark,
    /// As `Update`, but any number may hold it at once. Unlike `Share` it leaves a record of the commit, so
    /// whoever locks the key exclusively either sees that commit or fails.
    SharedUpdate,
}

impl LockMode {
    /// What to ask the row's checker for.
    pub fn queue_mode(self) -> QueueMode {
        match self {
            LockMode::Write
            | LockMode::WriteRest
            | LockMode::Update
            | LockMode::UpdateParent
            | LockMode::Removal => QueueMode::Exclusive,
            LockMode::Share | LockMode::ShareAndMark | LockMode::SharedWrite => QueueMode::Share,
            LockMode::SharedUpdate | LockMode::Child | LockMode::ChildAtCommit => QueueMode::Add,
        }
    }
}

/// What the caller goes on to depend on. [`Columns`] converts to the usual case.
#[derive(Clone, Copy, Debug)]
pub enum Reading {
    /// Which rows exist, and these columns of them. A refresh may pass over a change to any other.
    Columns(Columns),
    /// The same, and the commit fails at any isolation level if they change: for a foreign key.
    Required(Columns),
    /// As `Required`, but only of the rows that pass the read's filters.
    RequiredMatches(Columns),
    /// Candidates for `SKIP LOCKED`, which may miss a row that it finds. A refresh must bring it no new one.
    Candidates(Columns),
    /// Nothing, since the caller checks the result in another way.
    Untracked,
    /// The catalog, which is read whole and mostly not used. No isolation level tracks this read, and
    /// the guards of tables stand in for it.
    Schema,
    /// Under READ COMMITTED, which tracks no read: the rows as they were at an earlier snapshot of the statement.
    Earlier(crate::Epoch),
}

impl From<Columns> for Reading {
    fn from(columns: Columns) -> Reading {
        Reading::Columns(columns)
    }
}
