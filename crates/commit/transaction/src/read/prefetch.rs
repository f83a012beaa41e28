//! The few stored rows that a transaction has just read, or has asked for ahead of need.
//!
//! Invariant: all of them are of the transaction's present snapshot.

use crate::Result;
use crate::oneshot::{self, Receiver};
use bytes::Bytes;
use protocol::Key;
use protocol::message::read::Answer;

/// Beyond this many, the oldest is forgotten.
pub const MOST_ROWS: usize = 32;

/// Oldest first.
#[derive(Default)]
pub struct Nearby(Vec<(Key, Row)>);

pub enum Row {
    Known(Option<Bytes>),
    Awaited(Receiver<Result<Answer>>),
}

impl Nearby {
    fn place_of(&self, key: &Key) -> Option<usize> {
        self.0.iter().rposition(|(known, _)| known == key)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.0.iter().map(|(key, _)| key)
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.place_of(key).is_some()
    }

    /// A copy of the row if it has arrived. Otherwise the wait for it is the caller's from now on.
    pub fn find(&mut self, key: &Key) -> Option<Row> {
        let place = self.place_of(key)?;
        let row = &mut self.0[place].1;
        let arrived = match row {
            Row::Known(stored) => return Some(Row::Known(stored.clone())),
            Row::Awaited(answer) => answer.try_take(),
        };
        if let Some(Ok(Answer::Row(stored))) = arrived {
            *row = Row::Known(stored.clone());
            return Some(Row::Known(stored));
        }
        // A guess that failed long ago is no reason to fail the statement.
        Some(self.0.remove(place).1).filter(|_| arrived.is_none())
    }

    pub fn take(&mut self, key: &Key) -> Option<Receiver<Result<Answer>>> {
        match self.0.remove(self.place_of(key)?).1 {
            Row::Known(stored) => Some(oneshot::ready(Ok(Answer::Row(stored)))),
            Row::Awaited(answer) => (!answer.holds(Result::is_err)).then_some(answer),
        }
    }

    pub fn expect(&mut self, key: Key, answer: Receiver<Result<Answer>>) {
        self.push(key, Row::Awaited(answer));
    }

    pub fn keep(&mut self, key: Key, row: Option<Bytes>) {
        self.push(key, Row::Known(row));
    }

    fn push(&mut self, key: Key, row: Row) {
        if self.0.capacity() == 0 {
            self.0 = Vec::with_capacity(crate::state::buffer::FEW_ENTRIES);
        } else if self.0.len() == MOST_ROWS {
            self.0.remove(0);
        }
        self.0.push((key, row));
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
