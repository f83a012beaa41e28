//! The last of the stream, just as it came, so that those who wait for a row can be sent it, and so that a
//! changed row can be tested against a reader's filters.

use protocol::message::check::{Image, LONGEST_IMAGE};
use protocol::{Changes, Operation};
use std::collections::VecDeque;

/// About a tenth of a second of a busy checker's stream.
const MOST_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub struct Recent {
    /// Each with its offset in the stream.
    epochs: VecDeque<(u64, Changes)>,
    end: u64,
}

impl Recent {
    /// Returns their offset.
    pub fn push(&mut self, changes: &Changes) -> u64 {
        let start = self.end;
        self.end += changes.as_bytes().len() as u64;
        self.epochs.push_back((start, changes.clone()));
        while self.epochs.pop_front_if(|(start, _)| self.end - *start > MOST_BYTES).is_some() {}
        start
    }

    /// What the change at `offset` left of its row, if it says. A long row is left to storage, since a whole
    /// queue is sent it at once.
    pub fn row_at(&self, offset: u64) -> Option<Image> {
        let place = self.epochs.partition_point(|(start, _)| *start <= offset).checked_sub(1)?;
        let (start, changes) = &self.epochs[place];
        assert!(offset < self.end, "a change at byte {offset} is beyond the stream's end, {}", self.end);
        let rest = changes.between((offset - start) as usize..changes.as_bytes().len());
        match rest.iter().next()?.operation {
            Operation::Put(row) if row.len() <= LONGEST_IMAGE => Some(Some(rest.as_bytes().slice_ref(row))),
            Operation::Delete => Some(None),
            _ => None,
        }
    }
}
