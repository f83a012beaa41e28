//! Between a gateway and the *owner* of a sequence: the checker that has the key of its stored position.
//!
//! Gateways *reserve* numbers by committing a higher position, and *supply* them to the owner, which hands them out
//! from memory. Each commit of a position has a `turn`, which is one more than that of the last.

use crate::{Generation, Key};
use serde::{Deserialize, Serialize};

/// A request may arrive late or twice, so each kind says what it applies to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ToOwner {
    pub id: u64,
    pub key: Key,
    pub request: Request,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FromOwner {
    pub id: u64,
    /// The sender owned the sequence in this generation. It may have been replaced without knowing it.
    pub generation: Generation,
    pub answer: Answer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Takes up to this many numbers.
    Draw(u32),
    /// Returns the last numbers of the draw that had this id. It is ignored if anybody has drawn or peeked since.
    GiveBack { draw: u64, unused: Numbers },
    /// Answers a [`Shortage`] with numbers that were reserved at `turn`, when the position was `before`.
    Supply { ticket: u64, turn: u64, before: Progress, numbers: Numbers },
    /// Voids all that has been reserved up to `turn`, even if it has yet to arrive. It is answered like a `Peek`.
    Recall { turn: u64 },
    /// Asks how far the sequence has really got, given the `turn` of its stored position.
    Peek { turn: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// With a shortage, the asker is to reserve more. There is always one if the numbers are too few.
    Drawn(Numbers, Option<Shortage>),
    /// `None` if the owner knows no better than the stored position.
    Progress(Option<Progress>),
    Done,
    NotOwner,
}

/// An owner's call for more numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortage {
    /// Shows that a supply was reserved after the owner had become the owner.
    pub ticket: u64,
    /// The newest turn that the owner knows of.
    pub turn: u64,
    pub wanted: u32,
}

/// How far a sequence has got. `last` has been handed out if `called`, and is next if not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub last: i64,
    pub called: bool,
}

/// Consecutive numbers of a sequence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbers {
    pub first: i64,
    pub step: i64,
    pub count: u32,
}

impl Numbers {
    /// Only a number past the last can overflow, and none of those is handed out.
    pub fn nth(self, index: i64) -> i64 {
        self.first.wrapping_add(self.step.wrapping_mul(index))
    }

    pub fn last(self) -> i64 {
        self.nth(i64::from(self.count) - 1)
    }

    /// Splits off up to `most` from the front.
    pub fn take(&mut self, most: u32) -> Numbers {
        let taken = Numbers { count: most.min(self.count), ..*self };
        (self.first, self.count) = (self.nth(taken.count.into()), self.count - taken.count);
        taken
    }

    pub fn is_followed_by(self, next: Numbers) -> bool {
        self.last().checked_add(self.step) == Some(next.first)
    }
}
