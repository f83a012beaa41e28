//! The epoch at which a transaction reads, and the one function that changes it.
//!
//! Invariant: the snapshot changes only in [`State::move_snapshot`], whose caller says on what [`Grounds`]. A lock
//! promises that its holder sees all that was done under it, and that rests on the checkers judging every key from the
//! snapshot on. So a move that skipped some epochs without grounds would break every lock at once.

use super::State;
use crate::Database;
use crate::read::holds::InUse;
use protocol::Epoch;

/// Empty until the transaction first reads. Storage keeps the epoch readable for as long as this lasts.
#[derive(Default)]
pub(crate) struct Snapshot(Option<(Epoch, InUse)>);

impl Snapshot {
    #[inline]
    pub fn epoch(&self) -> Option<Epoch> {
        self.0.as_ref().map(|(epoch, _)| *epoch)
    }
}

/// Why a transaction may read at another epoch from now on.
#[derive(Clone, Copy)]
pub(crate) enum Grounds<'a> {
    /// It has no snapshot yet.
    First(&'a Database),
    /// It has read nothing, and takes its catalog from the new snapshot. That may be an earlier one.
    NothingRead,
    /// The snapshot was [tentative](super::tentative). Grants vouch for what was read, or else the statement is undone.
    Freshened,
    /// Checkers or storage have confirmed that all which the commit depends on is the same at both epochs.
    Confirmed,
    /// Storage has shown that for an [insert](super::reread), whose [bases](super::read_committed) stay.
    Reread,
    /// All that it has done has a [base](super::read_committed), from which it is yet to be confirmed.
    Based,
    /// The same, and it goes back to the snapshot of [a routine's caller](super::nesting).
    Returned,
}

impl State {
    #[inline]
    pub fn snapshot(&self) -> Option<Epoch> {
        self.snapshot.epoch()
    }

    pub fn move_snapshot(&mut self, to: Epoch, grounds: Grounds<'_>) {
        let Some((epoch, in_use)) = &mut self.snapshot.0 else {
            let Grounds::First(database) = grounds else { panic!("there is no snapshot to move to {to}") };
            return self.snapshot.0 = Some((to, database.use_snapshot(to)));
        };
        let from = std::mem::replace(epoch, to);
        in_use.move_to(to);
        match grounds {
            Grounds::First(_) => panic!("{to} would be a second first snapshot, after {from}"),
            Grounds::NothingRead | Grounds::Reread => {}
            Grounds::Freshened => return assert!(from <= to, "the fresh snapshot {to} is before {from}"),
            Grounds::Confirmed | Grounds::Based => {
                assert!(from <= to, "the snapshot would move back from {from} to {to}");
                self.schema.catalog_epoch.get_or_insert(from);
            }
            Grounds::Returned => self.statements.newest = Some(from),
        }
        if matches!(grounds, Grounds::Confirmed) {
            self.statements.forget_bases();
        }
        self.fetched.note_move(to);
        self.nearby.clear();
        self.counted.clear();
        self.predictor.forget_reads();
        self.tentative.iter_mut().for_each(|tentative| tentative.read.clear());
    }
}
