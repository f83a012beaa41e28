//! What a router shows a journal to prove which entries it was given, until it has [all their digests](crate::batches).
//! That is after each start of its stream, and always before version 10.
//!
//! A group that has gone back in time may fill the same positions again, in the same term, with other entries.
//!
//! Invariant: a digest is shown only once its batch is committed. So a journal that has another batch there has forgotten.

use protocol::message::tail::BatchDigest;
use protocol::{Position, limits};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Digests {
    settled: Option<BatchDigest>,
    /// From the present session, by rising index. When it is full, the newest makes way.
    unsettled: VecDeque<BatchDigest>,
}

impl Digests {
    pub fn add(&mut self, digest: BatchDigest) {
        self.unsettled.truncate(limits::SHORT_QUEUE - 1);
        self.unsettled.push_back(digest);
    }

    /// A cut covers this batch, which we may never have been given.
    pub fn note_covered(&mut self, digest: BatchDigest) {
        if self.settled.is_none_or(|own| own.position.index < digest.position.index) {
            self.settled = Some(digest);
        }
    }

    /// What we hold is committed up to `position`. Returns the last digest that is known to be so.
    pub fn settle(&mut self, position: Position) -> Option<BatchDigest> {
        while let Some(digest) = self.unsettled.pop_front_if(|it| it.position.index <= position.index) {
            // An entry of another term may have been replaced.
            if digest.position.term == position.term {
                self.settled = Some(digest);
            }
        }
        self.settled
    }

    pub fn drop_unsettled(&mut self) {
        self.unsettled.clear();
    }
}
