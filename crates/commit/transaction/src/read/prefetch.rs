//! The few stored rows that a transaction has just read, or has asked for ahead of need.
//!
//! Invariant: all of them are of the transaction's present snapshot.

use crate::Result;
use crate::oneshot::{self, Receiver};
use bytes::Bytes;
use protocol::Key;
use protocol::message::read::Answer;
use std::collections::VecDeque;

/// Beyond this many, the oldest is forgotten.
pub const MOST_ROWS: usize = 32;

#[derive(Default)]
pub struct Nearby(VecDeque<(Key, Receiver<Result<Answer>>)>);

impl Nearby {
    pub fn contains(&self, key: &Key) -> bool {
        self.0.iter().any(|(known, _)| known == key)
    }

    pub fn take(&mut self, key: &Key) -> Option<Receiver<Result<Answer>>> {
        let (_, answer) = self.0.remove(self.0.iter().position(|(known, _)| known == key)?)?;
        // A guess that failed long ago is no reason to fail the statement.
        (!answer.holds(Result::is_err)).then_some(answer)
    }

    pub fn expect(&mut self, key: Key, answer: Receiver<Result<Answer>>) {
        if self.0.is_empty() {
            self.0.reserve(crate::state::buffer::FEW_ENTRIES);
        } else if self.0.len() == MOST_ROWS {
            self.0.pop_front();
        }
        self.0.push_back((key, answer));
    }

    pub fn keep(&mut self, key: Key, row: Option<Bytes>) {
        self.expect(key, oneshot::ready(Ok(Answer::Row(row))));
    }

    /// To be called when the snapshot moves, and only the rows at these keys are known to be the same.
    pub fn keep_only(&mut self, keys: &[Key]) {
        self.0.retain(|(key, _)| keys.contains(key));
    }

    /// To be called when the snapshot moves.
    pub fn clear(&mut self) {
        self.0.clear();
    }
}
